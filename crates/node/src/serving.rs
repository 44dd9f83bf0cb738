//! Runs a [role](crate::roles) in a process: on real sockets, under a limit on memory, and until it is told to stop.
//!
//! When told to stop, a node first gives up whatever only it has. A query node finishes what its clients have begun, and
//! works on others' queries until its heirs have loaded its share. The log's leader hands over. A delta node has nothing
//! of the kind, and is expected back, so it just stops; only one that is told to *retire* has its tablets moved.
//!
//! The task that accepts connections, and a node's heartbeats, do a fixed amount of work. Whatever grows with the data is given a
//! [thread of its own](crate::own_thread).

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::BoxFuture;
use silt_activity::{ClusterSessions, QueryHistory};
use silt_core::NodeName;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_host::grpc;
use silt_host::memory::{Governor, QueryNodeMemory};
use silt_host::rpc::Routes;
use silt_log::{LogClient, Maintenance, Report, Snapshot};
use silt_postgres::SessionServices;
use silt_query::Engine;
use silt_scan::reader::TableReader;
use silt_store::ExternalStores;
use silt_txn::TransactionManager;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::credentials::{Credentials, set_first_password};
use crate::memory::MemoryLimit;
use crate::node_metrics::NodeMetrics;
use crate::own_thread::on_own_thread;
use crate::roles::{DeltaRole, LogRole, Node, QueryResources, QueryRole};
use crate::settings::{Settings, report};
use crate::vitals::{NodeStatus, Vitals};

const FAREWELL_TIMEOUT: Duration = Duration::from_secs(2);
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// A delta node leaves this in its folder when it has retired, which tells that from a crash.
pub const RETIRED_FILE: &str = "retired";

pub struct RunningNode {
    pub node: Node,
    pub external_stores: Arc<ExternalStores>,
    pub memory: MemoryLimit,
    /// Returns the allocator's free memory to the kernel.
    pub purge: fn(),
    pub folder: PathBuf,
    pub credentials: Credentials,
    pub vitals: Vitals,
    pub stop: CancellationToken,
    pub retire: CancellationToken,
}

impl RunningNode {
    /// The future is boxed so that it is compiled here, and not in the binary.
    pub fn run(
        self,
        rpc: TcpListener,
        sql: Option<TcpListener>,
        console: Option<TcpListener>,
    ) -> BoxFuture<'static, Result<()>> {
        let running = async move {
            match (self.node.member.role, sql) {
                (_, Some(sql)) => self.query(rpc, sql, console).await,
                (Role::Log, None) => self.log(rpc).await,
                (_, None) => self.stop.run_until_cancelled(self.delta(rpc)).await.unwrap_or(Ok(())),
            }
        };
        running.boxed()
    }

    async fn log(&self, rpc: TcpListener) -> Result<()> {
        Governor::start(self.memory.bytes(), self.purge, None)?;
        let mut routes = self.node.host.rpc.routes();
        let LogRole { node, running, scheduling } = self.node.start_log(&mut routes);
        let probe = node.clone();
        self.vitals.follow(move || {
            let leader = *probe.leading().borrow();
            NodeStatus { leader, ..probe.state().into() }.provided(probe.is_caught_up())
        });
        let stopping = async {
            self.stop.cancelled().await;
            node.hand_over().await;
        };
        tokio::select! {
            () = stopping => Ok(()),
            error = on_own_thread("scheduler", scheduling) => bail!(error.message),
            outcome = running => Ok(outcome?),
            outcome = grpc::serve(rpc, routes, <_>::default()) => Ok(outcome?),
        }
    }

    async fn delta(&self, rpc: TcpListener) -> Result<()> {
        Governor::start(self.memory.bytes(), self.purge, None)?;
        let (log, mut routes) = (self.node.connect().await, self.node.host.rpc.routes());
        let DeltaRole { node, running } = self.node.start_delta(log.clone(), log.clone(), &mut routes);
        let (probe, me, catalogs, ends) = (node.clone(), self.node.member.clone(), log.watch(), log.recent_ends());
        self.vitals.follow(move || {
            let me = Member { state: probe.state(), ..me.clone() };
            let status = NodeStatus::from(catalogs.borrow().shown_state(&me));
            status.provided(ends.is_reached_by(probe.served_through()))
        });
        let proof = self.folder.join(RETIRED_FILE);
        std::fs::remove_file(&proof).ok();
        let retiring = async {
            self.retire.cancelled().await;
            tracing::info!("retiring, once two other delta nodes hold each of its tablets");
            node.retire();
            // It may be given a tablet that was planned just before. Then the log refuses to let it go.
            let (mut catalog, name) = (log.watch(), &self.node.member.name);
            while catalog.wait_for(|catalog| has_retired(catalog, name)).await.is_ok()
                && log.propose(Maintenance::RemoveMember { name: name.clone() }).await.is_err()
            {
                tokio::time::sleep(FAREWELL_TIMEOUT / 10).await;
            }
        };
        tokio::select! {
            () = retiring => std::fs::write(proof, "")?,
            never = on_own_thread("delta", running) => match never {},
            outcome = grpc::serve(rpc, routes, <_>::default()) => outcome?,
        }
        Ok(())
    }

    async fn query(&self, rpc: TcpListener, sql: TcpListener, console: Option<TcpListener>) -> Result<()> {
        let Some(log) = self.stop.run_until_cancelled(self.node.connect()).await else { return Ok(()) };
        let reader = self.node.open_reader(log.clone(), &self.folder.join("cache")).await;
        self.govern_query_node(&reader)?;
        let resources = QueryResources {
            spill_folder: Some(self.folder.join("spill")),
            external_stores: self.external_stores.clone(),
            load_cores: self.memory.cores(),
            source_keys: self.credentials.source_keys.clone(),
        };
        let mut routes = self.node.host.rpc.routes();
        let QueryRole { engine, fleet, transactions, running } =
            self.node.start_query(log.clone(), reader.clone(), resources, &mut routes)?;
        engine.fetch_settings_with(report::fetcher()?);
        let services = self.session_services(&engine, &transactions, &mut routes)?;
        let query_history = services.query_history.clone();
        let distribution = engine.distribute(&self.node.host, fleet, &mut routes);

        let member = {
            let (me, stop, distribution) = (self.node.member.clone(), self.stop.clone(), distribution.clone());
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
            let cache = Some(distribution.cache_report(self.node.settings.cache.memory_bytes));
            Report { oldest_pinned: reader.oldest_pin(), load: waiting.round() as u32, cache, ..Report::new(member()) }
        };
        let (probe, client, ends) = (member.clone(), log.clone(), log.recent_ends());
        self.vitals.follow(move || {
            let (me, Snapshot { lsn, catalog, .. }) = (probe(), client.latest());
            NodeStatus { group: catalog.pool(&me.pool).rosters.duty_of(&me.name), ..catalog.shown_state(&me).into() }
                .provided(ends.is_reached_by(lsn))
        });
        let Settings { postgres, rosters, .. } = self.node.settings.clone();
        if let Some(password) = &self.credentials.first_password {
            self.stop.run_until_cancelled(set_first_password(&transactions, password)).await.transpose()?;
        }
        let serving = async {
            let security = self.credentials.clients.clone();
            let (_console, relayed) = crate::console::start(console, &self.node.member, &security);
            let clients = silt_postgres::serve(sql, relayed, services, postgres, security, self.stop.clone());
            let peers = async {
                self.stop.cancelled().await;
                distribution.hand_over(rosters.leave_timeout).await;
            };
            tokio::join!(clients, peers);
            timeout(LAST_WRITE_TIMEOUT, query_history.finish()).await.ok();
            distribution.finish_tasks().await;
        };
        let history = query_history.clone();
        let writing_history = AbortOnDropHandle::new(tokio::spawn(async move { history.keep_writing().await }));
        let warming = {
            let distribution = distribution.clone();
            async move {
                tokio::select! {
                    never = distribution.follow_rosters(rosters.load_timeout) => never,
                    never = distribution.keep_warm() => never,
                }
            }
        };
        let upkeep = {
            let (distribution, log) = (distribution.clone(), log.clone());
            async move {
                tokio::select! {
                    never = distribution.release_ended_tasks() => never,
                    never = crate::cluster_gauges::keep_measuring(&log) => never,
                    never = running => never,
                }
            }
        };
        tokio::select! {
            () = serving => {}
            outcome = grpc::serve(rpc, routes, distribution.service()) => outcome?,
            never = log.keep_reporting(report) => match never {},
            Ok(never) = writing_history => match never {},
            never = on_own_thread("warming", warming) => match never {},
            never = on_own_thread("upkeep", upkeep) => match never {},
        }
        self.leave(&log).await;
        Ok(())
    }

    fn session_services(
        &self,
        engine: &Engine,
        transactions: &TransactionManager,
        routes: &mut Routes,
    ) -> Result<SessionServices> {
        let Node { host, member, settings, .. } = self.node.clone();
        let node = member.name.clone();
        let cluster_sessions = ClusterSessions::serve(host, member, engine.log().clone(), routes);
        engine.supply_tables(vec![
            ("sessions", Box::new(cluster_sessions.clone())),
            ("metrics", Box::new(NodeMetrics::new()?)),
        ]);
        let query_history = QueryHistory::new(node.clone(), transactions.clone(), settings.query_history);
        Ok(SessionServices {
            node,
            engine: engine.clone(),
            transactions: transactions.clone(),
            cluster_sessions,
            query_history,
        })
    }

    /// Without this it stays listed for a while, as down; that is no reason to wait for a quorum.
    async fn leave(&self, log: &LogClient) {
        if log.latest().catalog.twin_of(&self.node.member).is_some() {
            return;
        }
        timeout(FAREWELL_TIMEOUT, log.propose(Maintenance::RemoveMember { name: self.node.member.name.clone() }))
            .await
            .ok();
    }

    fn govern_query_node(&self, reader: &TableReader) -> Result<()> {
        let memory = QueryNodeMemory {
            cache: reader.elastic_cache(),
            overflow_folder: self.folder.clone(),
            overflow_bytes: self.node.settings.engine.spill_bytes,
        };
        Ok(Governor::start(self.memory.bytes(), self.purge, Some(memory))?)
    }
}

/// Whether a delta node has no work left, and is known to want no more.
fn has_retired(catalog: &Catalog, name: &NodeName) -> bool {
    catalog.members.get(name).is_none_or(|member| member.state == MemberState::Draining)
        && catalog.tablets.values().all(|tablet| !tablet.replicas.contains(name))
        && catalog.jobs.values().all(|job| job.runner != *name)
}
