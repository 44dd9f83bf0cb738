//! Three log nodes, some delta nodes and one client. Each node is a task, and aborting it is a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, Lsn, ObjectName, UnixMillis};
use silt_delta::{DeltaClient, DeltaNode};
use silt_fold::{Context, Steward};
use silt_host::simulated::{MemoryDisk, World};
use silt_host::{Clock, Host};
use silt_log::{LogClient, LogNode, Report, Snapshot};
use silt_store::Store;
use tokio_util::task::AbortOnDropHandle;

use super::eventually;

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

#[derive(Clone, Default)]
pub struct Settings {
    pub log: silt_log::Settings,
    pub delta: silt_delta::Settings,
    pub fold: silt_fold::Settings,
    /// Leaves every job, cut and collection to the test.
    pub has_no_steward: bool,
}

pub struct Cluster {
    /// The client's view of it.
    pub client: Context,
    pub machines: Machines,
    /// The client reports the oldest that is still alive, as a query node does.
    pins: Arc<Mutex<Vec<Weak<Lsn>>>>,
    _reporting: AbortOnDropHandle<()>,
}

pub struct Machines {
    pub world: World,
    settings: Settings,
    objects: Arc<ThrottledStore<InMemory>>,
    clock_skew_ms: Arc<AtomicU64>,
    disks: BTreeMap<String, MemoryDisk>,
    processes: BTreeMap<String, AbortOnDropHandle<()>>,
}

impl Cluster {
    /// Returns once two delta nodes are up.
    pub async fn start(seed: u64, settings: Settings) -> Self {
        let mut machines = Machines {
            world: World::new(seed),
            settings,
            objects: Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default())),
            clock_skew_ms: Arc::default(),
            disks: BTreeMap::new(),
            processes: BTreeMap::new(),
        };
        LOG_NODES.into_iter().chain(["delta-1", "delta-2"]).for_each(|name| machines.start(name));
        let (host, store) = machines.equip("query-1");
        let client = connect("query-1", host, store, &machines.settings).await;

        let (log, pins) = (client.log.clone(), Arc::<Mutex<Vec<Weak<Lsn>>>>::default());
        let me = Member { state: MemberState::Up, ..member("query-1", Role::Query) };
        let reported = pins.clone();
        let oldest_pin = move || reported.lock().iter().filter_map(|pin| Some(*pin.upgrade()?)).min();
        let report = move || Report { oldest_pinned: oldest_pin(), ..Report::new(me.clone()) };
        let reporting = AbortOnDropHandle::new(tokio::spawn(async move { match log.keep_reporting(report).await {} }));
        let cluster = Self { client, machines, pins, _reporting: reporting };
        cluster.await_up().await;
        cluster
    }

    pub async fn snapshot(&self) -> Snapshot {
        eventually("a snapshot", async || self.client.log.snapshot().await).await
    }

    /// The pin lasts until the last clone is dropped.
    pub fn pin(&self, lsn: Lsn) -> Arc<Lsn> {
        let (pin, mut pins) = (Arc::new(lsn), self.pins.lock());
        pins.retain(|pin| pin.strong_count() > 0);
        pins.push(Arc::downgrade(&pin));
        pin
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Catalog) -> bool) -> Arc<Catalog> {
        let check = async || {
            let catalog = self.client.log.snapshot().await?.catalog;
            if holds(&catalog) { Ok(catalog) } else { Err(Error::retry("it never happened")) }
        };
        eventually(what, check).await
    }

    /// Waits until every running node is up, and is known to be by news from after its start.
    pub async fn await_up(&self) {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_up = |catalog: &Catalog, name: &String| {
            catalog.members.get(&name.as_str().into()).is_some_and(|member| member.state == MemberState::Up)
        };
        self.until("every node is up", |catalog| self.machines.processes.keys().all(|name| is_up(catalog, name))).await;
    }

    pub async fn leader(&self) -> String {
        self.snapshot().await;
        self.client.log.leader().expect("it has just answered").to_string()
    }

    /// `CHECKPOINT`.
    pub async fn fold_everything(&self) {
        eventually("CHECKPOINT", async || self.client.log.fold_everything().await).await;
    }

    /// Every object of this epoch.
    pub async fn objects(&self) -> BTreeSet<ObjectName> {
        let prefix = ObjectName::epoch_prefix(self.client.log.latest().catalog.epoch);
        self.client.store.list(&prefix).await.unwrap().into_iter().map(|listed| listed.name).collect()
    }
}

impl Machines {
    /// Starts a node on what its disk holds, in the role that its name begins with.
    pub fn start(&mut self, name: &str) {
        let ((host, store), settings) = (self.equip(name), self.settings.clone());
        let (world, name) = (self.world.clone(), name.to_owned());
        let process = match LOG_NODES.contains(&&*name) {
            true => tokio::spawn(log_node(name.clone(), world, host, store, settings)),
            false => tokio::spawn(delta_node(name.clone(), world, host, store, settings)),
        };
        assert!(self.processes.insert(name, AbortOnDropHandle::new(process)).is_none(), "it is running already");
    }

    /// Its disk loses what was not synced.
    pub async fn kill(&mut self, name: &str) {
        let process = self.processes.remove(name).expect("it is running");
        process.abort();
        assert!(process.await.is_err_and(|error| error.is_cancelled()), "{name} had stopped by itself");
        self.disks.entry(name.to_owned()).and_modify(|disk| *disk = disk.crash());
    }

    /// Kills all the nodes whose names begin with `prefix`, and then starts them again.
    pub async fn restart(&mut self, prefix: &str) {
        let names: Vec<_> = self.processes.keys().filter(|name| name.starts_with(prefix)).cloned().collect();
        for name in &names {
            self.kill(name).await;
        }
        names.iter().for_each(|name| self.start(name));
    }

    /// How long each request to the store takes, from now on.
    pub fn set_store_latency(&self, latency: Duration) {
        self.objects.config_mut(|config| {
            (config.wait_get_per_call, config.wait_put_per_call) = (latency, latency);
            (config.wait_list_per_call, config.wait_delete_per_call) = (latency, latency / 100);
        });
    }

    /// Moves every wall clock forward. Timers are not affected.
    pub fn jump_clocks(&self, by: Duration) {
        self.clock_skew_ms.fetch_add(by.as_millis() as u64, Ordering::Relaxed);
    }

    fn equip(&mut self, name: &str) -> (Host, Store) {
        let host = self.world.host(name, self.disks.entry(name.to_owned()).or_insert_with(|| self.world.disk()));
        let (clock, skew) = (host.clock.clone(), self.clock_skew_ms.clone());
        let clock = Clock::new(move || UnixMillis(clock.now().0 + skew.load(Ordering::Relaxed)));
        let store = Store::new(self.objects.clone(), host.random.clone());
        (Host { clock, ..host }, store)
    }
}

async fn log_node(name: String, world: World, host: Host, store: Store, settings: Settings) {
    let (me, mut routes) = (member(&name, Role::Log), host.rpc.routes());
    let (node, run) = LogNode::start(host.clone(), store.clone(), me, join(), settings.log.clone(), &mut routes);
    let steward = Steward::new(node.leading(), &mut routes);
    let _serving = world.network.serve(&name, routes);
    let stewardship = async {
        if !settings.has_no_steward {
            steward.run(connect(&name, host, store, &settings).await).await;
        }
    };
    futures::join!(async { run.await.unwrap() }, stewardship);
}

async fn delta_node(name: String, world: World, host: Host, store: Store, settings: Settings) {
    let (me, mut routes) = (member(&name, Role::Delta), host.rpc.routes());
    let context = connect(&name, host.clone(), store.clone(), &settings).await;
    let (_node, run) = DeltaNode::start(&host, store, context.log.clone(), me, settings.delta, &mut routes);
    silt_fold::serve_jobs(&context, &mut routes);
    let _serving = world.network.serve(&name, routes);
    run.await;
}

async fn connect(name: &str, host: Host, store: Store, settings: &Settings) -> Context {
    let log = LogClient::connect(&host, &join(), settings.log.clone()).await;
    let delta = DeltaClient::new(&host, Default::default());
    Context { name: name.into(), host, log, delta, store, settings: Arc::new(settings.fold.clone()) }
}

fn join() -> Vec<String> {
    LOG_NODES.map(String::from).into()
}

/// A node's address is its name.
fn member(name: &str, role: Role) -> Member {
    Member { name: name.into(), role, state: MemberState::Starting, rpc: name.into(), http: String::new(), sql: None }
}
