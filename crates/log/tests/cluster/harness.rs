//! A cluster to break, and a table to write to.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use silt_core::catalog::{Checkpoint, Member, MemberState, Role};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnType, Lsn, ObjectName, Result, Schema, SchemaVersion, TableId};
use silt_host::simulated::{MemoryDisk, Serving, World};
use silt_host::{Cores, Host};
use silt_log::{CommitRequest, Ddl, Feed, LogClient, LogNode, LogSettings, Maintenance, Op, Outcome, Record, Step};
use silt_store::Store;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing_subscriber::fmt::format::Writer;

pub const TABLE: TableId = TableId(1);
pub const OTHER_TABLE: TableId = TableId(2);

pub struct Cluster<const VOTERS: usize = 3> {
    pub world: World,
    pub store: Store,
    bucket: Arc<ThrottledStore<InMemory>>,
    pub settings: LogSettings,
    pub addresses: [String; VOTERS],
    pub disks: [MemoryDisk; VOTERS],
    pub nodes: [Option<Process>; VOTERS],
}

pub struct Process {
    pub node: LogNode,
    pub task: AbortOnDropHandle<Result<()>>,
    _serving: Serving,
}

impl Process {
    /// Waits for it to stop by itself, and returns its reason.
    pub async fn end(&mut self) -> String {
        timeout(secs(30), &mut self.task).await.expect("it is still running").unwrap().unwrap_err().message
    }
}

/// So small that a test crosses every boundary.
pub fn tiny() -> LogSettings {
    let (segment_bytes, tail_bytes, message_bytes) = (600, 1000, 2000);
    LogSettings {
        segment_bytes,
        tail_bytes,
        message_bytes,
        retention_bytes: 0,
        proposal_bytes: 4000,
        ..LogSettings::default()
    }
}

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn member(name: &str, role: Role, rpc: &str) -> Member {
    Member {
        name: name.into(),
        role,
        state: MemberState::Up,
        rpc: rpc.into(),
        http: String::new(),
        sql: None,
        zone: None,
        pool: <_>::default(),
    }
}

pub async fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(secs(30), poll).await.unwrap_or_else(|_| panic!("still waiting for {what}"));
}

impl Cluster {
    /// Nothing runs yet.
    pub fn blank(seed: u64, settings: LogSettings) -> Self {
        Self::blank_of_any_size(seed, settings)
    }

    /// Up, with two tables.
    pub async fn start(seed: u64, settings: LogSettings) -> (Self, LogClient) {
        Self::start_of_any_size(seed, settings).await
    }
}

impl<const VOTERS: usize> Cluster<VOTERS> {
    fn blank_of_any_size(seed: u64, settings: LogSettings) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        let clock: fn(&mut Writer<'_>) -> std::fmt::Result = |out| write!(out, "{:?}", tokio::time::Instant::now());
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(clock).with_test_writer().try_init().ok();
        let world = World::new(seed);
        world.network.set_max_delay(Duration::from_millis(2));
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        Self {
            store: Store::new(bucket.clone(), world.random.clone()),
            bucket,
            settings,
            addresses: std::array::from_fn(|index| format!("log-{index}:1")),
            disks: [(); VOTERS].map(|()| world.disk()),
            nodes: [const { None }; VOTERS],
            world,
        }
    }

    pub async fn start_of_any_size(seed: u64, settings: LogSettings) -> (Self, LogClient) {
        let mut cluster = Self::blank_of_any_size(seed, settings);
        (0..VOTERS).for_each(|index| cluster.run(index));
        cluster.all_up().await;
        let client = cluster.client("client").await;
        for name in ["t", "other"] {
            let create = Ddl::create_table(name, Schema::new(&[("k", ColumnType::BigInt)], 1), 1);
            client.commit(CommitRequest::of([create.into()])).await.unwrap();
        }
        (cluster, client)
    }

    pub fn run(&mut self, index: usize) {
        self.nodes[index] = Some(self.spawn(index, &self.addresses[index], &self.disks[index], Cores::inline()));
    }

    pub fn spawn(&self, index: usize, address: &str, disk: &MemoryDisk, cores: Cores) -> Process {
        let host = Host { cores, ..self.world.host(address, disk) };
        let (me, mut routes) = (member(&format!("log-{index}"), Role::Log, address), host.rpc.routes());
        let (join, settings) = (self.addresses.to_vec(), self.settings.clone());
        let (node, running) = LogNode::start(host, self.store.clone(), me, join, settings, &mut routes);
        let task = AbortOnDropHandle::new(tokio::spawn(running));
        Process { node, task, _serving: self.world.network.serve(address, routes) }
    }

    /// A power cut.
    pub fn kill(&mut self, index: usize) {
        self.nodes[index] = None;
        self.disks[index] = self.disks[index].crash();
    }

    pub fn is_up(&self, index: usize) -> bool {
        self.nodes[index].as_ref().is_some_and(|process| process.node.state() == MemberState::Up)
    }

    pub async fn all_up(&self) {
        let states = || self.nodes.each_ref().map(|process| process.as_ref().map(|it| it.node.state()));
        let mut logged = None;
        eventually("every node to be up", || {
            if logged.replace(states()) != Some(states()) {
                tracing::info!(states = ?states(), "waiting");
            }
            (0..VOTERS).all(|index| self.is_up(index))
        })
        .await;
    }

    pub fn leaders(&self) -> Vec<usize> {
        (0..VOTERS).filter(|&index| self.nodes[index].as_ref().is_some_and(|it| *it.node.leading().borrow())).collect()
    }

    /// The leader, then the followers.
    pub async fn roles(&self) -> [usize; VOTERS] {
        eventually("one leader", || self.leaders().len() == 1).await;
        std::array::from_fn(|offset| (self.leaders()[0] + offset) % VOTERS)
    }

    pub fn cut(&self, a: usize, b: usize) {
        self.world.network.cut(&self.addresses[a], &self.addresses[b]);
    }

    /// Each request to the store that begins from now on takes this long.
    pub fn set_store_delay(&self, delay: Duration) {
        self.bucket.config_mut(|config| (config.wait_get_per_call, config.wait_put_per_call) = (delay, delay));
    }

    pub async fn client(&self, address: &str) -> LogClient {
        LogClient::connect(&self.world.host(address, &self.world.disk()), &self.addresses, self.settings.clone()).await
    }

    /// One that can reach only this node.
    pub async fn client_of(&self, index: usize) -> LogClient {
        let address = format!("client-of-{index}");
        (0..VOTERS)
            .filter(|&it| it != index)
            .for_each(|other| self.world.network.cut(&address, &self.addresses[other]));
        self.client(&address).await
    }
}

pub fn batch(table: TableId, keys: impl IntoIterator<Item = u64>) -> Batch {
    let mut builder = BatchBuilder::default();
    for key in keys {
        let key = key.to_be_bytes();
        builder.push(Change { key: &key, version: None, action: Action::Upsert { row: &key } });
    }
    builder.finish(table, SchemaVersion::ZERO)
}

pub fn upsert(table: TableId, keys: impl IntoIterator<Item = u64>) -> CommitRequest {
    CommitRequest::of([Op::Write(batch(table, keys))])
}

pub async fn write(client: &LogClient, key: u64) -> Lsn {
    match client.commit(upsert(TABLE, [key])).await {
        Ok(Outcome::Committed(lsn)) => lsn,
        other => panic!("writing {key} gave {other:?}"),
    }
}

pub async fn checkpoint(client: &LogClient) -> Result<Lsn> {
    let checkpoint_lsn = client.propose(Maintenance::BeginCheckpoint).await?.lsn;
    client
        .propose(Maintenance::FinishCheckpoint(Checkpoint { lsn: checkpoint_lsn, manifest: ObjectName::from("m") }))
        .await?;
    Ok(checkpoint_lsn)
}

pub async fn records(client: &LogClient, mut after: Lsn, until: Lsn) -> Vec<Record> {
    let mut all = Vec::new();
    let follow = async {
        while after < until {
            let Feed::Records { records, through, .. } = client.follow(after).await.unwrap() else {
                panic!("the log after {after} is gone")
            };
            all.extend(records.into_iter().filter(|record| record.lsn <= until));
            after = through;
        }
    };
    timeout(secs(120), follow).await.expect("the feed stopped short");
    all
}

/// The keys that these records write, in order.
pub fn keys(records: &[Record]) -> Vec<u64> {
    let (mut written, mut staged) = (Vec::new(), Vec::new());
    for step in records.iter().flat_map(|record| &record.steps) {
        match step {
            Step::Write(batch) => written.push(batch),
            Step::Stage { id, batch } => staged.push((id, batch)),
            Step::CommitStaged { id, .. } => written.extend(staged.iter().filter(|it| it.0 == id).map(|it| it.1)),
            Step::Edit(_) | Step::AbortStaged { .. } => {}
            Step::WriteColumns(_) => unreachable!("these readers ask for rows"),
        }
    }
    let changes = written.into_iter().flat_map(Batch::iter);
    changes.map(|change| u64::from_be_bytes(change.unwrap().1.key.try_into().unwrap())).collect()
}

pub async fn keys_after(client: &LogClient, after: Lsn) -> Vec<u64> {
    keys(&records(client, after, client.snapshot().await.unwrap().lsn).await)
}
