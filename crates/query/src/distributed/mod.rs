//! Queries that run on several nodes. Only this module knows of datafusion-distributed.
//!
//! Query nodes own nothing, so all of this is about cost: every attempt, on any nodes, reads the same parts at the same
//! counts and gives the same answer. That is why a query that loses a worker can simply be run again.
//!
//! - [`routing`] says which node reads which rows, and [`crew`] which nodes a query is worth.
//! - [`gather`] cuts the common kind of plan, and each node runs its [`share`] and sends back [`pages`] of rows.
//!   The coordinator [`merge`]s their groups.
//! - [`stages`] cuts any other, and [`channels`] carry it to each [`worker`]. [`codec`] encodes both kinds.
//! - [`attempt`] watches the workers from the coordinator. [`lease`] and [`guard`] watch the coordinator from them.
//! - [`warming`] fetches rows before they are needed.

mod attempt;
mod channels;
mod codec;
mod crew;
#[cfg(test)]
mod formats;
mod gather;
mod guard;
mod lease;
mod merge;
mod pages;
mod routing;
mod share;
mod stages;
mod warming;
mod worker;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion_distributed::{DistributedExec, DistributedExt, DistributedMetricsFormat, Worker};
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{NodeName, Result};
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_scan::leaf::Estimate;
use silt_scan::reader::TableReader;
use silt_sql::error::from_datafusion;
use tokio::runtime::Handle;
use tokio::time::Instant;

pub(crate) use self::attempt::{Attempt, Failure};
use self::channels::Channels;
use self::codec::{Codec, Divided};
pub(crate) use self::crew::Crew;
use self::gather::GatherExec;
use self::lease::{AttemptId, Keep, Leases};
use self::routing::Fleet;
use self::share::{Dispatch, Parked};
use self::stages::{Stager, url_of};
use self::warming::ScannedLately;
use self::worker::{Briefing, TaskSessions};
use crate::activity::{ListQueries, RunningQuery};
use crate::runtime::{QueryId, Sessions, TaskThreads};
use crate::settings::{Distribute, QuerySettings};

/// By then the log has marked a silent worker `Down`, unless it is only this node that cannot reach it.
const AVOID_FOR: Duration = Duration::from_secs(3);
const LONGEST_DRAIN: Duration = Duration::from_secs(20);
const DRAIN_POLL: Duration = Duration::from_millis(100);

/// This node's part in distributed queries, as coordinator and as worker. Cheap to clone.
#[derive(Clone)]
pub struct Distribution(Arc<Node>);

struct Node {
    host: Host,
    me: Arc<Member>,
    reader: TableReader,
    network: Handle,
    threads: TaskThreads,
    sessions: Sessions,
    parked: Parked,
    stager: Stager,
    worker: Worker,
    channels: Channels,
    leases: Arc<Leases>,
    avoided_until: Mutex<HashMap<NodeName, Instant>>,
    warming: warming::Turns,
}

impl Distribution {
    /// Call it on the runtime that serves the network.
    pub(crate) fn new(
        host: Host,
        me: Member,
        reader: TableReader,
        sessions: Sessions,
        threads: TaskThreads,
        routes: &mut Routes,
    ) -> Self {
        let (network, leases) = (Handle::current(), Arc::new(Leases::default()));
        let channels = Channels::new(network.clone());
        routes.on(&leases, |leases, keep: Keep| async move {
            leases.keep(keep);
            Ok(())
        });
        reader.lend_to_peers(routes);
        routes.on(&reader, |reader, ScannedLately| async move { Ok(reader.usage().lately()) });
        let tasks = TaskSessions {
            sessions: sessions.clone(),
            reader: reader.clone(),
            leases: leases.clone(),
            channels: channels.clone(),
        };
        let (worker, stager, avoided_until) = (Worker::from_session_builder(tasks), Stager::new(), Mutex::default());
        let this = Self(Arc::new(Node {
            host,
            me: Arc::new(me),
            reader,
            network,
            threads,
            sessions,
            parked: Parked::default(),
            stager,
            worker,
            channels,
            leases,
            avoided_until,
            warming: warming::Turns::default(),
        }));
        routes.on(&this, Self::warm_output);
        routes.on(&this, Self::run_share);
        routes.on(&this, Self::next_page);
        this
    }

    /// This node's queries, and those of every peer that answers soon.
    pub(crate) async fn running(&self, own: Vec<RunningQuery>) -> Vec<(NodeName, Vec<RunningQuery>)> {
        let (Node { host, me, reader, .. }, wait) = (&*self.0, Duration::from_secs(1));
        let catalog = reader.latest_catalog();
        let peers = catalog.members_with(Role::Query).filter(|it| it.name != me.name && it.state != MemberState::Down);
        let asks = Vec::from_iter(peers.cloned().map(|peer| {
            let rpc = host.rpc.clone();
            // Connections belong to the runtime that makes them.
            self.0
                .network
                .spawn(async move { Some((peer.name.clone(), rpc.call(&peer.rpc, &ListQueries, wait).await.ok()?)) })
        }));
        futures::future::join_all(asks).await.into_iter().flatten().flatten().chain([(me.name.clone(), own)]).collect()
    }

    /// To be served at this node's `rpc` address, beside its routes.
    pub fn service(&self) -> tonic::service::Routes {
        worker::service(self.0.worker.clone(), self.0.threads.clone())
    }

    /// Waits until this node is known not to be `Up`, and has no task of any query. Past a limit, those that it still
    /// has are left to be run again elsewhere.
    pub async fn drain(&self) {
        let (node, started) = (&self.0, Instant::now());
        let is_up = || Fleet::up_in(&node.reader.latest_catalog()).any(|member| member.name == node.me.name);
        while (is_up() && started.elapsed() < AVOID_FOR || node.leases.any_running())
            && started.elapsed() < LONGEST_DRAIN
        {
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }

    /// The nodes to run a query on, unless this one had better run it alone.
    pub(crate) fn crew(&self, forecast: &Estimate, mode: Distribute) -> Option<Crew> {
        let available = || {
            let (catalog, now) = (self.0.reader.latest_catalog(), Instant::now());
            let mut avoided = self.0.avoided_until.lock();
            avoided.retain(|_, until| *until > now);
            Fleet::new(Fleet::up_in(&catalog).filter(|member| !avoided.contains_key(&member.name)))
        };
        Crew::choose(available, &self.0.me, forecast, mode)
    }

    pub(crate) fn new_query_id(&self) -> QueryId {
        QueryId(self.0.host.random.next_u64())
    }

    /// Cuts a plan that was [made](Estimate::configure) for this crew. `None` if all of it has to run here after all.
    pub(crate) async fn attempt(
        &self,
        query: QueryId,
        plan: Arc<dyn ExecutionPlan>,
        crew: Crew,
        state: SessionState,
        context: &Arc<TaskContext>,
        with_metrics: bool,
    ) -> Result<Option<Attempt>> {
        // A limit is sent as 32 bits, whatever it is.
        let has_huge_limit = plan.exists(|node| Ok(node.fetch().is_some_and(|rows| u32::try_from(rows).is_err())));
        if has_huge_limit.map_err(from_datafusion)? {
            return Ok(None);
        }
        let dispatch = Arc::new(Dispatch {
            distribution: self.clone(),
            query,
            attempt: AttemptId(self.0.host.random.next_u64()),
            settings: state.config().get_extension::<QuerySettings>().unwrap_or_default(),
            with_metrics,
            undelivered: Arc::default(),
            awaited: Mutex::default(),
        });
        let crew = Arc::new(crew);
        // If it cannot be encoded, the stages find that out too, and know what to do.
        let gathered = crew.may_gather().then(|| gather::cut(&plan, &crew, &dispatch).ok().flatten()).flatten();
        let cut = match gathered {
            Some(plan) => Some((plan, context.clone())),
            None => self.stages(plan, &crew, &dispatch, state, context).await?,
        };
        Ok(cut.map(|(plan, context)| Attempt { dispatch, plan, context, rows: Arc::default(), is_under_way: false }))
    }

    async fn stages(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        crew: &Arc<Crew>,
        dispatch: &Dispatch,
        mut state: SessionState,
        context: &TaskContext,
    ) -> Result<Option<(Arc<dyn ExecutionPlan>, Arc<TaskContext>)>> {
        // A recursion runs its plan again for each round, and a stage's rows can be read only once.
        if plan.exists(|node| Ok(node.is::<RecursiveQueryExec>())).map_err(from_datafusion)? {
            return Ok(None);
        }
        let (node, settings) = (&self.0, dispatch.settings.clone());
        dispatch.awaited.lock().extend(crew.others().cloned());
        let headers = Briefing {
            epoch: node.reader.latest_catalog().epoch,
            query: dispatch.query,
            attempt: dispatch.attempt,
            settings,
        }
        .to_headers()?;
        let cut = async {
            let config = state.config_mut();
            config.set_distributed_user_codec(self.codec(Divided::None));
            config.set_distributed_channel_resolver(node.channels.reporting_to(dispatch.undelivered.clone()));
            config.set_distributed_local_worker_context(node.worker.to_local_worker_context(url_of(&node.me)?));
            config.set_distributed_passthrough_headers(headers)?;
            config.set_distributed_metrics_collection(dispatch.with_metrics)?;
            // LZ4 sets up megabytes of buffers for each array, however small, and does it on the network's threads.
            config.set_distributed_compression(None)?;
            node.stager.cut(plan, crew, &mut state).await
        };
        let plan = cut.await.map_err(from_datafusion)?;
        let context = || Arc::new(TaskContext::from(&state).with_runtime(context.runtime_env()));
        Ok(plan.is::<DistributedExec>().then(|| (plan, context())))
    }

    fn codec(&self, divided: Divided) -> Codec {
        Codec { reader: self.0.reader.clone(), functions: self.0.sessions.functions().clone(), divided }
    }

    fn avoid(&self, worker: &NodeName) {
        self.0.avoided_until.lock().insert(worker.clone(), Instant::now() + AVOID_FOR);
    }

    /// Closes the connections to nodes that have left the cluster.
    fn forget_strangers(&self, catalog: &Catalog) {
        let known: Vec<_> = catalog.members_with(Role::Query).filter_map(|member| url_of(member).ok()).collect();
        self.0.channels.retain(|url| known.contains(url));
    }
}

/// A plan as `EXPLAIN` shows it, with the parts that run on other nodes.
pub(crate) async fn explain(plan: &Arc<dyn ExecutionPlan>, has_run: bool) -> Result<String> {
    if plan.is::<DistributedExec>() && has_run {
        let explained = datafusion_distributed::explain_analyze(plan.clone(), DistributedMetricsFormat::PerTask);
        return explained.await.map_err(from_datafusion);
    } else if plan.is::<DistributedExec>() {
        return Ok(datafusion_distributed::display_plan_ascii(&**plan, false));
    }
    let display = if has_run { DisplayableExecutionPlan::with_metrics } else { DisplayableExecutionPlan::new };
    let mut text = display(&**plan).indent(false).to_string();
    let walked = plan.apply(|node| {
        text.extend(node.downcast_ref::<GatherExec>().map(GatherExec::explain));
        Ok(TreeNodeRecursion::Continue)
    });
    walked.map(|_| text).map_err(from_datafusion)
}
