//! Real delta nodes on simulated machines, behind a log that is only a state machine and a list of its records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use silt_core::catalog::{Catalog, Member, MemberState, Role, Rules};
use silt_core::{Epoch, Lsn, ObjectName, Result};
use silt_delta::checkpoint::{self, Manifest};
use silt_delta::{DeltaClient, DeltaClientSettings, DeltaNode, DeltaSettings, LogFeed};
use silt_host::simulated::{MemoryDisk, Serving, World};
use silt_host::watch;
use silt_log::{
    Accepted, CheckpointState, CommitRequest, Feed, Limits, Maintenance, Outcome, Record, Report, StateMachine,
};
use silt_store::Store;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

pub struct LogState {
    pub state: StateMachine,
    records: Vec<Record>,
    truncated_through: Lsn,
    reports: BTreeMap<String, Report>,
}

#[derive(Clone)]
struct Log(watch::Sender<LogState>);

impl LogFeed for Log {
    fn catalog(&self) -> Arc<Catalog> {
        self.0.borrow().state.catalog().clone()
    }

    async fn follow(&self, after: Lsn) -> Result<Feed> {
        let mut log = self.0.subscribe();
        let _ = timeout(Duration::from_millis(200), log.wait_for(|log| log.state.lsn() > after)).await;
        sleep(Duration::from_millis(1)).await;
        let log = log.borrow();
        if after < log.truncated_through {
            return Ok(Feed::Truncated);
        }
        let records = Vec::from_iter(log.records.iter().skip(after.0 as usize).take(7).cloned());
        let through = records.last().map_or(after, |record| record.lsn);
        Ok(Feed::Records { records, through, committed: log.state.lsn() })
    }

    async fn keep_reporting(&self, mut report: impl FnMut() -> Report + Send) -> Infallible {
        loop {
            let report = report();
            self.0.send_modify(|log| drop(log.reports.insert(report.member.name.to_string(), report)));
            sleep(Duration::from_millis(100)).await;
        }
    }
}

pub struct Running {
    pub disk: MemoryDisk,
    pub node: DeltaNode,
    _serving: Serving,
    _task: AbortOnDropHandle<Infallible>,
}

pub struct Cluster {
    pub world: World,
    pub store: Store,
    pub client: DeltaClient,
    pub nodes: BTreeMap<&'static str, Running>,
    objects: Arc<InMemory>,
    settings: DeltaSettings,
    log: Log,
}

impl Cluster {
    pub fn start(seed: u64, names: &[&'static str], settings: DeltaSettings, rules: Rules) -> Self {
        let world = World::new(seed);
        let objects = Arc::new(InMemory::new());
        let store = Store::new(objects.clone(), world.random.clone());
        let client = DeltaClient::new(&world.host("reader", &world.disk()), DeltaClientSettings::default());
        let (state, reports) =
            (StateMachine::with_limits(Epoch(1), Limits { rules, ..Limits::default() }), BTreeMap::new());
        let log = Log(watch::Sender::new(LogState { state, records: vec![], truncated_through: Lsn::ZERO, reports }));
        let mut cluster = Self { world, store, client, nodes: BTreeMap::new(), objects, settings, log };
        for name in names {
            cluster.propose(Maintenance::PutMember(member(name))).unwrap();
            cluster.run(name, cluster.world.disk());
        }
        cluster
    }

    /// In place of any node of that name.
    pub fn run(&mut self, name: &'static str, disk: MemoryDisk) {
        self.run_with_latency(name, disk, Duration::ZERO);
    }

    /// Each of its reads of the store takes this long.
    pub fn run_with_latency(&mut self, name: &'static str, disk: MemoryDisk, latency: Duration) {
        self.run_throttled(name, disk, ThrottleConfig { wait_get_per_call: latency, ..ThrottleConfig::default() });
    }

    pub fn run_throttled(&mut self, name: &'static str, disk: MemoryDisk, slowness: ThrottleConfig) {
        let store =
            Store::new(Arc::new(ThrottledStore::new(self.objects.clone(), slowness)), self.world.random.clone());
        self.nodes.remove(name);
        let host = self.world.host(name, &disk);
        let mut routes = host.rpc.routes();
        let (log, settings) = (self.log.clone(), self.settings.clone());
        let (node, running) = DeltaNode::start(&host, store, log, member(name), settings, &mut routes);
        let (_serving, _task) = (self.world.network.serve(name, routes), AbortOnDropHandle::new(tokio::spawn(running)));
        self.nodes.insert(name, Running { disk, node, _serving, _task });
    }

    pub fn append<T>(&self, decide: impl FnOnce(&mut StateMachine) -> (T, Record)) -> T {
        let mut outcome = None;
        self.log.0.send_modify(|log| {
            let (decided, record) = decide(&mut log.state);
            log.records.push(record);
            outcome = Some(decided);
        });
        outcome.unwrap()
    }

    pub fn commit(&self, transaction: CommitRequest) {
        let outcome = self.append(|state| state.commit(transaction));
        assert!(matches!(outcome, Ok(Outcome::Committed(_))), "{outcome:?}");
    }

    pub fn propose(&self, command: Maintenance) -> Result<Accepted> {
        self.append(|state| state.propose(command))
    }

    pub fn lsn(&self) -> Lsn {
        self.log.0.borrow().state.lsn()
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.log.catalog()
    }

    pub fn used_bytes(&self, name: &str) -> u64 {
        self.log.0.borrow().reports[name].delta.as_ref().unwrap().used_bytes
    }

    pub fn begin_checkpoint(&self) -> CheckpointState {
        self.propose(Maintenance::BeginCheckpoint).unwrap();
        self.log.0.borrow().state.checkpoint_state()
    }

    /// Finishes the checkpoint, truncates the log, and deletes every pack that is no longer needed.
    pub async fn checkpoint(&self, state: CheckpointState) -> Result<()> {
        let checkpoint = checkpoint::write(&self.client, &self.store, state).await?;
        self.propose(Maintenance::FinishCheckpoint(checkpoint.clone())).unwrap();
        self.log.0.send_modify(|log| log.truncated_through = checkpoint.lsn);
        let needed = Manifest::read(&self.store, &checkpoint).await?.objects();
        self.store.delete(&Vec::from_iter(self.packs().await.into_iter().filter(|pack| !needed.contains(pack)))).await
    }

    pub async fn packs(&self) -> Vec<ObjectName> {
        let listed = self.store.list(&ObjectName::epoch_prefix(Epoch(1))).await.unwrap();
        listed.into_iter().map(|object| object.name).filter(|name| name.as_str().ends_with(".pack")).collect()
    }

    /// Waits until every node is up, has applied the whole log, and has said so.
    pub async fn settle(&self) {
        let is_settled = |running: &Running| running.node.is_up() && running.node.applied() == self.lsn();
        for _ in 0..100 {
            sleep(Duration::from_millis(300)).await;
            if self.nodes.values().all(is_settled) {
                return sleep(Duration::from_millis(300)).await;
            }
        }
        panic!("the nodes never caught up");
    }
}

pub fn member(name: &str) -> Member {
    let (role, state) = (Role::Delta, MemberState::Up);
    Member {
        name: name.into(),
        role,
        state,
        rpc: name.into(),
        http: String::new(),
        sql: None,
        zone: None,
        pool: <_>::default(),
    }
}
