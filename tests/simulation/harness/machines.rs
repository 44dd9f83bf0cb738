//! The machines that nodes run on, and the ways to break them.
//!
//! A node is a task, and aborting it is a crash. In [`Lockstep`] it is a whole process, which can also be paused. That
//! costs something for each tick, so tests that let hours pass do without.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, UnixMillis};
use silt_delta::DeltaNode;
use silt_host::simulated::{Lockstep, MemoryDisk, Process, World};
use silt_host::{Clock, Cores, Host};
use silt_log::LogNode;
use silt_store::Store;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::bucket::{Bucket, Endpoint};
use super::{ClusterSettings, Equipment, LOG_NODES};

pub struct Machines {
    pub world: World,
    pub bucket: Bucket,
    settings: ClusterSettings,
    lockstep: Option<Lockstep>,
    clock: Clock,
    /// How far every clock has jumped.
    jumped_ms: Arc<Mutex<i64>>,
    machines: BTreeMap<String, Machine>,
    runs: BTreeMap<String, Run>,
}

pub struct Machine {
    pub disk: MemoryDisk,
    pub quirks: Arc<Mutex<Quirks>>,
    /// How much longer its reads of the store take than those of other machines, from its next start.
    pub store_delay: Duration,
    pub is_cut_off_from_store: Arc<AtomicBool>,
    pub endpoint: Endpoint,
    /// What its node calls the store, from its next start.
    pub store_address: &'static str,
}

#[derive(Default)]
pub struct Quirks {
    pub clock_error_ms: i64,
    /// The longest that a piece of disk work or computation takes.
    pub slowness: Duration,
}

struct Run {
    task: AbortOnDropHandle<()>,
    process: Option<Process>,
    handles: Arc<Handles>,
}

#[derive(Default)]
struct Handles {
    /// One of these two is set once the node has started.
    log: OnceLock<LogNode>,
    delta: OnceLock<DeltaNode>,
    refusal: OnceLock<Error>,
}

impl Machines {
    pub fn new(seed: u64, settings: ClusterSettings, lockstep: Option<Lockstep>) -> Self {
        let world = World::new(seed);
        let mut clock = world.clock();
        if let Some(lockstep) = &lockstep {
            let (dawn, stopwatch) = (clock.now(), lockstep.stopwatch());
            clock = Clock::new(move || UnixMillis(dawn.0 + stopwatch().as_millis() as u64));
        }
        let (jumped_ms, machines, runs) = Default::default();
        Self { world, bucket: Bucket::new(seed), settings, lockstep, clock, jumped_ms, machines, runs }
    }

    /// Starts a log or delta node, as its name says, on what its disk holds.
    pub fn start(&mut self, name: &str) {
        let handles = Arc::<Handles>::default();
        let its = handles.clone();
        self.run(name, async move |equipment| {
            let (name, has_wrong_stores) = (equipment.name.clone(), equipment.settings.has_wrong_stores);
            let refusal = match LOG_NODES.contains(&name.as_str()) {
                true => equipment.log_node(|node| drop(its.log.set(node))).await,
                false => equipment.delta_node(|node| drop(its.delta.set(node))).await,
            };
            if let Some(refusal) = refusal {
                assert!(has_wrong_stores, "{name} has refused its store: {refusal}");
                its.refusal.get_or_init(|| refusal);
                std::future::pending().await
            }
        });
        self.runs.get_mut(name).unwrap().handles = handles;
    }

    pub fn run<F: Future<Output = ()> + Send + 'static>(&mut self, name: &str, program: impl FnOnce(Equipment) -> F) {
        let process = self.lockstep.as_ref().map(|lockstep| lockstep.process(name));
        let runtime = process.as_ref().map_or_else(Handle::current, |process| process.runtime.clone());
        let task = AbortOnDropHandle::new(runtime.spawn(program(self.equip(name))));
        let run = Run { task, process, handles: Arc::default() };
        assert!(self.runs.insert(name.to_owned(), run).is_none(), "{name} is running already");
    }

    /// Its disk loses what was not synced.
    pub async fn kill(&mut self, name: &str) {
        let Run { task, process, .. } = self.runs.remove(name).expect("it is running");
        if process.is_none() {
            task.abort();
            assert!(task.await.is_err_and(|error| error.is_cancelled()), "{name} had stopped by itself");
        }
        let disk = &mut self.machine(name).disk;
        *disk = disk.crash();
    }

    /// Kills all the nodes whose names begin with `prefix`, and then starts them again.
    pub async fn restart(&mut self, prefix: &str) {
        let names = self.running(prefix);
        for name in &names {
            self.kill(name).await;
        }
        names.iter().for_each(|name| self.start(name));
    }

    /// The nodes whose names begin with `prefix`, and that have not been killed.
    pub fn running(&self, prefix: &str) -> Vec<String> {
        self.runs.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    pub fn log_node(&self, name: &str) -> Option<&LogNode> {
        self.runs.get(name)?.handles.log.get()
    }

    pub fn delta_node(&self, name: &str) -> Option<&DeltaNode> {
        self.runs.get(name)?.handles.delta.get()
    }

    /// Why the node has stopped, if it has refused its store.
    pub fn refusal(&self, name: &str) -> Option<&Error> {
        self.runs.get(name)?.handles.refusal.get()
    }

    pub fn process(&self, name: &str) -> Option<&Process> {
        self.runs.get(name)?.process.as_ref()
    }

    pub fn machine(&mut self, name: &str) -> &mut Machine {
        let blank = || Machine {
            disk: self.world.disk(),
            quirks: Arc::default(),
            store_delay: Duration::ZERO,
            is_cut_off_from_store: Arc::default(),
            endpoint: Endpoint::default(),
            store_address: "bucket",
        };
        self.machines.entry(name.to_owned()).or_insert_with(blank)
    }

    /// How long each request to the store takes, from now on.
    pub fn set_store_latency(&self, latency: Duration) {
        self.bucket.set_latency(latency);
    }

    /// Moves every wall clock forward. Timers are not affected.
    pub fn jump_clocks(&self, by: Duration) {
        *self.jumped_ms.lock() += by.as_millis() as i64;
    }

    pub fn equip(&mut self, name: &str) -> Equipment {
        let Machine { disk, quirks, store_delay, is_cut_off_from_store, endpoint, store_address } = self.machine(name);
        let (endpoint, address) = (endpoint.clone(), *store_address);
        let (store_delay, is_cut_off) = (*store_delay, is_cut_off_from_store.clone());
        let (disk, quirks, slow) = (disk.clone(), quirks.clone(), quirks.clone());
        let host = self.world.host(name, &disk);
        let (clock, jumped_ms, random) = (self.clock.clone(), self.jumped_ms.clone(), host.random.clone());
        let error_ms = move || *jumped_ms.lock() + quirks.lock().clock_error_ms;
        let clock = Clock::new(move || UnixMillis(clock.now().0.strict_add_signed(error_ms())));
        let cores = Cores::simulated(move || match slow.lock().slowness.as_micros() as u64 {
            0 => Duration::ZERO,
            longest => Duration::from_micros(random.next_u64() % longest),
        });
        let objects = self.bucket.behind_link(name, is_cut_off, endpoint).with_read_delay(store_delay);
        Equipment {
            store: Store::new(objects, host.random.clone()).with_address(address),
            name: name.to_owned(),
            host: Host { clock, cores, ..host },
            network: self.world.network.clone(),
            settings: self.settings.clone(),
        }
    }
}
