//! What runs in each role, in the binary and in the simulation alike. A new service is started here.
//!
//! ```text
//! log     LogNode    + the scheduler, which plans folds while this node leads
//! delta   DeltaNode  + the runner of those folds
//! query   TableReader ─▶ Engine ─▶ TransactionManager, and the tasks of loads
//! ```
//!
//! Each role adds its handlers to the `routes`, and gives back the futures that do its work. The caller serves the one and polls the
//! others, together with [`Node::check_store`]. Nothing here may reach the machine except through the [`Host`], and each `select!`
//! is biased, or a seed would not replay.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::catalog::Member;
use silt_core::{Error, Result};
use silt_delta::{DeltaClient, DeltaNode, LogFeed};
use silt_fence::StoreCheck;
use silt_fold::Scheduler;
use silt_fold::load::TableLoader;
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_host::sealing::SealingKeys;
use silt_log::{LogClient, LogNode, TaskWorkers};
use silt_query::{Engine, Fleet};
use silt_scan::reader::TableReader;
use silt_store::{ExternalStores, Store};
use silt_txn::TransactionManager;

use crate::settings::Settings;
use crate::store_link;

/// What a node of any role is made from.
#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub member: Member,
    /// The addresses of the log nodes.
    pub join: Vec<String>,
    pub settings: Settings,
    /// Its puts and deletes wait until the store is known to be the cluster's.
    pub store: Store,
    store_check: Arc<StoreCheck>,
}

pub struct LogRole {
    pub node: LogNode,
    /// It ends if the node's disk fails.
    pub running: BoxFuture<'static, Result<()>>,
    /// It ends with the reason why the node must stop.
    pub scheduling: BoxFuture<'static, Error>,
}

pub struct DeltaRole {
    pub node: DeltaNode,
    pub running: BoxFuture<'static, Infallible>,
}

pub struct QueryRole {
    pub engine: Engine,
    pub fleet: Fleet,
    pub transactions: TransactionManager,
    pub running: BoxFuture<'static, Infallible>,
}

/// What a query node has of its machine, beside the [`Host`].
pub struct QueryResources {
    pub spill_folder: Option<PathBuf>,
    pub external_stores: Arc<ExternalStores>,
    /// How many cores its loads may use, at a lower priority than queries.
    pub load_cores: usize,
    pub source_keys: Arc<SealingKeys>,
}

impl Node {
    pub fn new(host: Host, member: Member, join: Vec<String>, settings: Settings, store: Store) -> Self {
        let store_check = Arc::new(StoreCheck::new(&host, &member, store));
        Self { host, member, join, settings, store: store_check.store(), store_check }
    }

    /// Ends with the reason why the node must not use its store. Nothing is written there unless this is being polled.
    pub fn check_store(&self) -> BoxFuture<'static, Error> {
        let store_check = self.store_check.clone();
        async move { store_check.run().await.into() }.boxed()
    }

    /// Waits for a log node to answer, and for a first look at the store.
    pub async fn connect(&self) -> LogClient {
        let log = LogClient::connect(&self.host, &self.join, self.settings.log.clone()).await;
        self.store_check.joined(&log).await;
        log
    }

    pub fn start_log(&self, routes: &mut Routes) -> LogRole {
        let (Self { host, member, join, settings, .. }, store) = (self.clone(), self.store_check.store_to_bootstrap());
        let (node, running) = LogNode::start(host, store, member, join, settings.log, routes);
        let scheduler = Scheduler::new(node.leading(), routes);
        self.store_check.serve(routes);
        // The scheduler is a client of the log like any other, so it can connect only once the log is being served.
        let (me, its_node) = (self.clone(), node.clone());
        let store_check = self.store_check.clone();
        node.replace_only_after(async move { store_check.passed().await }.boxed());
        let scheduling = async move {
            let context = me.fold_context(me.connect().await);
            tokio::select! {
                biased;
                outcome = scheduler.run(context.clone(), settings.rosters, settings.history) => {
                    outcome.err().unwrap_or_else(|| Error::internal("the scheduler has stopped"))
                }
                never = store_link::watch(&its_node, &context) => match never {},
            }
        };
        LogRole { node, running, scheduling: scheduling.boxed() }
    }

    /// The tablets follow `feed`, which is `log` itself unless a test is listening in.
    pub fn start_delta(&self, log: LogClient, feed: impl LogFeed, routes: &mut Routes) -> DeltaRole {
        let Self { host, member, settings, store, .. } = self.clone();
        let (node, running) = DeltaNode::start(&host, store, feed, member, settings.delta, routes);
        silt_fold::serve_jobs(&self.fold_context(log), node.clone(), routes);
        self.store_check.serve(routes);
        DeltaRole { node, running: running.boxed() }
    }

    pub async fn open_reader(&self, log: LogClient, cache_folder: &Path) -> TableReader {
        let (store, delta) = (self.store.clone(), self.delta_client());
        let reader = TableReader::open(&self.host, store, log, delta, cache_folder, self.settings.cache).await;
        reader.in_pool(self.member.pool.clone())
    }

    pub fn start_query(
        &self,
        log: LogClient,
        reader: TableReader,
        resources: QueryResources,
        routes: &mut Routes,
    ) -> Result<QueryRole> {
        let Settings { engine, txn, .. } = self.settings.clone();
        let fleet =
            Fleet::new(self.host.rpc.clone(), self.member.clone(), reader.clone(), engine.worker_timeout, routes);
        let engine = Engine::new(reader.clone(), log.clone(), self.delta_client(), engine, resources.spill_folder)?;
        let transactions = TransactionManager::new(engine.clone(), self.host.clone(), txn);
        let loader = self.loader(log.clone(), resources.load_cores);
        silt_statements::serve_loads(&transactions, loader, resources.external_stores, routes);
        let (me, mut workers) = (self.member.clone(), TaskWorkers::default());
        let rules = silt_source::TableRules {
            alter_table: |transaction, ddl| silt_statements::apply_ddl(transaction, ddl).boxed(),
            policy_using: silt_statements::policy_using,
        };
        let sources = silt_source::serve(&mut workers, transactions.clone(), resources.source_keys, rules);
        let keeping_rollups = engine.clone().keep_rollups(fleet.clone(), routes);
        let keeping_summaries = engine.keep_summaries();
        let watching_zones = fleet.clone().watch_other_zones();
        let advice = engine.clone().advise(self.host.clock.clone());
        let expiring = silt_statements::keep_expiring(transactions.clone(), me.name.clone()).boxed();
        let running = async move {
            tokio::select! {
                biased;
                never = reader.sweep() => never,
                never = keeping_rollups => never,
                never = keeping_summaries => never,
                never = advice => never,
                never = watching_zones => never,
                never = sources => never,
                never = expiring => never,
                never = log.keep_running_tasks(&me, workers) => never,
            }
        };
        Ok(QueryRole { engine, fleet, transactions, running: running.boxed() })
    }

    pub fn loader(&self, log: LogClient, cores: usize) -> TableLoader {
        let mut context = self.fold_context(log);
        context.host.cores = context.host.cores.with_background_threads(cores);
        TableLoader::new(context, self.settings.load.clone())
    }

    pub fn fold_context(&self, log: LogClient) -> silt_fold::Context {
        silt_fold::Context {
            local: None,
            name: self.member.name.clone(),
            host: self.host.clone(),
            log,
            delta: self.delta_client(),
            store: self.store.background(),
            settings: Arc::new(self.settings.fold.clone()),
            fence_memory: self.store_check.memory(),
        }
    }

    fn delta_client(&self) -> DeltaClient {
        DeltaClient::in_zone(&self.host, self.settings.delta_client.clone(), self.member.zone.clone())
    }
}
