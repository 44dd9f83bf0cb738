//! What runs in each role.
//!
//! ```text
//! log     LogNode    + the scheduler, which plans folds while this node leads
//! delta   DeltaNode  + the runner of those folds
//! query   Reader ─▶ Engine ─▶ the PostgreSQL server
//! ```
//!
//! When told to stop, a node first gives up whatever only it has. A query node finishes what its clients have begun, and
//! works on others' queries until its heirs have loaded its share. The log's leader hands over. A delta node has nothing
//! of the kind, and is expected back, so it just stops; only one that is told to *retire* has its tablets moved.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use silt_core::NodeName;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_delta::{DeltaClient, DeltaNode};
use silt_fold::Scheduler;
use silt_fold::load::TableLoader;
use silt_host::memory::{Governor, QueryNodeMemory};
use silt_host::{Host, disk, grpc};
use silt_log::{LogClient, LogNode, Maintenance, Report};
use silt_query::Engine;
use silt_scan::reader::TableReader;
use silt_store::{ExternalStores, Store};
use silt_txn::TransactionManager;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::credentials::{Credentials, set_first_password};
use crate::memory::MemoryLimit;
use crate::settings::{Settings, report};
use crate::store_check::StoreCheck;
use crate::store_link;
use crate::vitals::{NodeStatus, Vitals};

const FAREWELL_TIMEOUT: Duration = Duration::from_secs(2);
/// A delta node leaves this in its folder when it has retired, which tells that from a crash.
pub const RETIRED_FILE: &str = "retired";

pub struct RunningNode {
    pub host: Host,
    pub store: Store,
    pub store_check: Arc<StoreCheck>,
    pub external_stores: Arc<ExternalStores>,
    pub member: Member,
    pub memory: MemoryLimit,
    /// Returns the allocator's free memory to the kernel.
    pub purge: fn(),
    pub join: Vec<String>,
    pub folder: PathBuf,
    pub settings: Settings,
    pub credentials: Credentials,
    pub vitals: Vitals,
    pub stop: CancellationToken,
    pub retire: CancellationToken,
}

impl RunningNode {
    pub async fn run(self, rpc: TcpListener, sql: Option<TcpListener>) -> Result<()> {
        match (self.member.role, sql) {
            (_, Some(sql)) => self.query(rpc, sql).await,
            (Role::Log, None) => self.log(rpc).await,
            (_, None) => self.stop.run_until_cancelled(self.delta(rpc)).await.unwrap_or(Ok(())),
        }
    }

    async fn log(&self, rpc: TcpListener) -> Result<()> {
        Governor::start(self.memory.bytes(), self.purge, None)?;
        let mut routes = self.host.rpc.routes();
        let (host, store, settings) =
            (self.host.clone(), self.store_check.store_to_bootstrap(), self.settings.log.clone());
        let (node, running) =
            LogNode::start(host, store, self.member.clone(), self.join.clone(), settings, &mut routes);
        let scheduler = Scheduler::new(node.leading(), &mut routes);
        self.store_check.serve(&mut routes);
        let probe = node.clone();
        self.vitals.follow(move || NodeStatus { leader: *probe.leading().borrow(), ..probe.state().into() });
        // The scheduler is a client of the log like any other, so it can connect only once the log is being served.
        let scheduling = async {
            let context = self.fold_context(self.connect().await);
            tokio::select! {
                outcome = scheduler.run(context.clone(), self.settings.rosters.clone()) => outcome,
                never = store_link::watch(&node, &context) => match never {},
            }
        };
        let stopping = async {
            self.stop.cancelled().await;
            node.hand_over().await;
        };
        tokio::select! {
            () = stopping => Ok(()),
            outcome = scheduling => bail!(outcome.err().map_or("the scheduler has stopped".into(), |it| it.message)),
            outcome = running => Ok(outcome?),
            outcome = grpc::serve(rpc, routes, <_>::default()) => Ok(outcome?),
        }
    }

    async fn delta(&self, rpc: TcpListener) -> Result<()> {
        Governor::start(self.memory.bytes(), self.purge, None)?;
        let (log, mut routes) = (self.connect().await, self.host.rpc.routes());
        let disk_bytes = disk::spill_capacity_bytes(&self.folder.join("disk")).unwrap_or(u64::MAX);
        let (store, settings) = (self.store.clone(), self.settings.delta.clone().within_disk(disk_bytes));
        let (node, running) =
            DeltaNode::start(&self.host, store, log.clone(), self.member.clone(), settings, &mut routes);
        silt_fold::serve_jobs(&self.fold_context(log.clone()), node.clone(), &mut routes);
        self.store_check.serve(&mut routes);
        let (probe, me, catalogs) = (node.clone(), self.member.clone(), log.watch());
        self.vitals.follow(move || {
            let me = Member { state: probe.state(), ..me.clone() };
            catalogs.borrow().shown_state(&me).into()
        });
        let proof = self.folder.join(RETIRED_FILE);
        std::fs::remove_file(&proof).ok();
        let retiring = async {
            self.retire.cancelled().await;
            tracing::info!("retiring, once two other delta nodes hold each of its tablets");
            node.retire();
            // It may be given a tablet that was planned just before. Then the log refuses to let it go.
            let (mut catalog, name) = (log.watch(), &self.member.name);
            while catalog.wait_for(|catalog| has_retired(catalog, name)).await.is_ok()
                && log.propose(Maintenance::RemoveMember { name: name.clone() }).await.is_err()
            {
                tokio::time::sleep(FAREWELL_TIMEOUT / 10).await;
            }
        };
        tokio::select! {
            () = retiring => std::fs::write(proof, "")?,
            never = running => match never {},
            outcome = grpc::serve(rpc, routes, <_>::default()) => outcome?,
        }
        Ok(())
    }

    async fn query(&self, rpc: TcpListener, sql: TcpListener) -> Result<()> {
        let Some(log) = self.stop.run_until_cancelled(self.connect()).await else { return Ok(()) };
        let (delta, mut routes) = (self.delta_client(), self.host.rpc.routes());
        let (store, cache) = (self.store.clone(), self.folder.join("cache"));
        let reader =
            TableReader::open(&self.host, store, log.clone(), delta.clone(), &cache, self.settings.cache).await;
        self.govern_query_node(&reader)?;
        let spill_folder = Some(self.folder.join("spill"));
        let engine = Engine::new(reader.clone(), log.clone(), delta, self.settings.engine.clone(), spill_folder)?;
        engine.fetch_settings_with(report::fetcher()?);
        let distribution = engine.distribute(&self.host, self.member.clone(), &mut routes);

        let member = {
            let (me, stop, distribution) = (self.member.clone(), self.stop.clone(), distribution.clone());
            move || {
                let state = match (stop.is_cancelled(), distribution.has_loaded()) {
                    (true, _) => MemberState::Draining,
                    (false, true) => MemberState::Up,
                    (false, false) => MemberState::Starting,
                };
                Member { state, ..me.clone() }
            }
        };
        let report = || {
            let waiting = engine.queries_waiting();
            metrics::gauge!("silt_queries_waiting").set(waiting);
            let cache = Some(distribution.cache_report(self.settings.cache.memory_bytes));
            Report { oldest_pinned: reader.oldest_pin(), load: waiting.round() as u32, cache, ..Report::new(member()) }
        };
        let (probe, catalogs) = (member.clone(), log.watch());
        self.vitals.follow(move || {
            let (me, catalog) = (probe(), catalogs.borrow().clone());
            NodeStatus { group: catalog.rosters.duty_of(&me.name), ..catalog.shown_state(&me).into() }
        });
        let Settings { postgres, txn, rosters, .. } = self.settings.clone();
        let transactions = TransactionManager::new(engine.clone(), self.host.clone(), txn);
        silt_statements::serve_loads(
            &transactions,
            self.loader(log.clone()),
            self.external_stores.clone(),
            &mut routes,
        );
        if let Some(password) = &self.credentials.first_password {
            self.stop.run_until_cancelled(set_first_password(&transactions, password)).await.transpose()?;
        }
        let serving = async {
            let security = self.credentials.clients.clone();
            let clients = silt_postgres::serve(
                sql,
                self.member.name.clone(),
                engine.clone(),
                transactions,
                postgres,
                security,
                self.stop.clone(),
            );
            let peers = async {
                self.stop.cancelled().await;
                distribution.hand_over(rosters.leave_timeout).await;
            };
            tokio::join!(clients, peers);
            distribution.finish_tasks().await;
        };
        tokio::select! {
            () = serving => {}
            outcome = grpc::serve(rpc, routes, distribution.service()) => outcome?,
            never = distribution.follow_rosters(rosters.load_timeout) => match never {},
            never = distribution.keep_warm() => match never {},
            never = distribution.release_ended_tasks() => match never {},
            never = log.keep_reporting(report) => match never {},
            never = reader.sweep() => match never {},
        }
        self.leave(&log).await;
        Ok(())
    }

    /// Without this it stays listed for a while, as down; that is no reason to wait for a quorum.
    async fn leave(&self, log: &LogClient) {
        if log.latest().catalog.twin_of(&self.member).is_some() {
            return;
        }
        timeout(FAREWELL_TIMEOUT, log.propose(Maintenance::RemoveMember { name: self.member.name.clone() })).await.ok();
    }

    fn govern_query_node(&self, reader: &TableReader) -> Result<()> {
        let memory = QueryNodeMemory {
            cache: reader.elastic_cache(),
            overflow_folder: self.folder.clone(),
            overflow_bytes: self.settings.engine.spill_bytes,
        };
        Ok(Governor::start(self.memory.bytes(), self.purge, Some(memory))?)
    }

    fn fold_context(&self, log: LogClient) -> silt_fold::Context {
        silt_fold::Context {
            local: None,
            name: self.member.name.clone(),
            host: self.host.clone(),
            log,
            delta: self.delta_client(),
            store: self.store.background(),
            settings: Arc::new(self.settings.fold.clone()),
            objectors: Default::default(),
            listings: self.store_check.listings.clone(),
        }
    }

    /// A load may use every core, at a lower priority than queries.
    fn loader(&self, log: LogClient) -> TableLoader {
        let mut context = self.fold_context(log);
        context.host.cores = context.host.cores.with_background_threads(self.memory.cores());
        TableLoader::new(context, self.settings.load.clone())
    }

    fn delta_client(&self) -> DeltaClient {
        DeltaClient::new(&self.host, self.settings.delta_client.clone())
    }

    async fn connect(&self) -> LogClient {
        let log = LogClient::connect(&self.host, &self.join, self.settings.log.clone()).await;
        self.store_check.joined(&log).await;
        log
    }
}

/// Whether a delta node has no work left, and is known to want no more.
fn has_retired(catalog: &Catalog, name: &NodeName) -> bool {
    catalog.members.get(name).is_none_or(|member| member.state == MemberState::Draining)
        && catalog.tablets.values().all(|tablet| !tablet.replicas.contains(name))
        && catalog.jobs.values().all(|job| job.runner != *name)
}
