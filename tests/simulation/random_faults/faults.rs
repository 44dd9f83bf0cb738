//! Breaking things, several at a time. Each fault lasts a while, and is then mended.
//!
//! Each seed uses only some kinds, because a cluster that is always down gets into few interesting states. The one
//! rule is Silt's own: no second log disk is lost until the first one's node is up.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use silt_core::catalog::MemberState;
use silt_host::Disk;
use silt_host::simulated::MemoryDisk;
use tokio::time::{Instant, sleep, sleep_until};

use super::clients::Workload;
use super::query_node::query_node;
use super::seeds::FAILING_DISKS;
use crate::harness::{FaultModel, LOG_NODES, Machines};

const FAULTS: usize = 20;
const MOST_DELTA_NODES: usize = 4;
const STALL: Duration = Duration::from_secs(2);
const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerCut,
    /// The log's disks stall, and then lose power with writes still queued.
    Brownout,
    /// One log node falls behind, then all lose power, and another comes back without what only two had.
    Amnesia,
    Pause,
    OneWayCut,
    Cut,
    Isolation,
    /// The leader and some others on one side, and the rest of the log on the other.
    Stranding,
    LostMessages,
    SlowNetwork,
    ClockJump,
    StoreOutage,
    FlakyStore,
    SlowDisk,
    /// Its writes or syncs fail, and then it crashes. This is what tears a log's tail.
    FailingDisk,
    /// Wiped, rolled back, or with a bit flipped.
    LostDisk,
    DeltaJoins,
    DeltaLost,
    /// These two are in order, but may be cut short.
    DeltaRetires,
    Handover,
}

#[rustfmt::skip]
const KINDS: [Fault; 21] = {
    use Fault::*;
    [
        Crash, PowerCut, Brownout, Amnesia, Pause, OneWayCut, Cut, Isolation, Stranding, LostMessages, SlowNetwork,
        ClockJump, StoreOutage, FlakyStore, SlowDisk, FailingDisk, LostDisk, DeltaJoins, DeltaLost, DeltaRetires, Handover,
    ]
};

#[derive(Debug)]
enum Repair {
    Start(String),
    Stop(String),
    Restart(String),
    Resume(String),
    /// Each is from one node to another.
    Cuts(Vec<(String, String)>),
    Network,
    Store,
    Speed(String),
}

/// How things are between faults.
#[derive(Clone, Copy)]
pub struct Calm {
    pub network_delay: Duration,
    pub slowness: Duration,
}

pub struct FaultInjector<'a> {
    machines: &'a mut Machines,
    workload: Workload,
    calm: Calm,
    random: StdRng,
    repairs: Vec<(Instant, Repair)>,
    delta_nodes: Vec<String>,
    delta_nodes_ever: usize,
    /// Copies, to roll back to.
    old_disks: BTreeMap<String, MemoryDisk>,
    /// The log node that has lost its disk, and has not been up since.
    recovering: Option<String>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(machines: &'a mut Machines, workload: Workload, calm: Calm, random: StdRng) -> Self {
        let (delta_nodes, (repairs, old_disks, recovering)) = (machines.running("delta"), Default::default());
        let delta_nodes_ever = delta_nodes.len();
        Self { machines, workload, calm, random, repairs, delta_nodes, delta_nodes_ever, old_disks, recovering }
    }

    /// Starts the clients, and returns once the last fault is mended.
    pub async fn blow(mut self) {
        self.workload.query_nodes().into_iter().for_each(|name| self.start(name));
        for name in self.nodes() {
            self.repair(Repair::Speed(name)).await;
        }
        self.repair(Repair::Network).await;
        let count = self.random.random_range(2..=KINDS.len());
        let kinds = Vec::from_iter(KINDS.choose_multiple(&mut self.random, count).copied());
        for _ in 0..FAULTS {
            let gap = self.up_to(3000);
            self.mend_until(Instant::now() + gap).await;
            // A few outlast every timeout.
            let longest_ms = if self.random.random_bool(0.02) { 45_000 } else { 6000 };
            let (fault, lasts) = (*kinds.choose(&mut self.random).unwrap(), self.up_to(longest_ms));
            let repairs = self.strike(fault).await;
            tracing::info!(?fault, ?lasts, ?repairs);
            self.repairs.extend(repairs.into_iter().map(|repair| (Instant::now() + lasts, repair)));
            self.repairs.sort_by_key(|(due, _)| *due);
            self.workload.oracle.lock().note("faults", fault as u8);
        }
        self.mend_until(self.repairs.last().map_or_else(Instant::now, |(due, _)| *due)).await;
    }

    /// Short times are likelier than long ones.
    fn up_to(&mut self, longest_ms: u64) -> Duration {
        Duration::from_millis((longest_ms as f64 * self.random.random::<f64>().powi(2)) as u64)
    }

    fn nodes(&self) -> Vec<String> {
        LOG_NODES
            .into_iter()
            .chain(self.workload.query_nodes())
            .map(String::from)
            .chain(self.delta_nodes.clone())
            .collect()
    }

    fn leader(&self) -> Option<String> {
        let leads = |name: &&str| self.machines.log_node(name).is_some_and(|node| *node.leading().borrow());
        LOG_NODES.into_iter().find(leads).map(String::from)
    }

    fn victim(&mut self) -> String {
        let anyone = self.nodes().choose(&mut self.random).unwrap().clone();
        self.leader().filter(|_| self.random.random_bool(0.25)).unwrap_or(anyone)
    }

    async fn strike(&mut self, fault: Fault) -> Vec<Repair> {
        self.take_stock();
        let (victim, other, nodes) = (self.victim(), self.victim(), self.nodes());
        let network = self.machines.world.network.clone();
        let repair = match fault {
            Fault::Crash => return self.crash([victim]).await,
            Fault::PowerCut => {
                let prefix = *["log", "delta", ""].choose(&mut self.random).unwrap();
                return self.crash(nodes.into_iter().filter(|name| name.starts_with(prefix))).await;
            }
            Fault::Brownout => {
                LOG_NODES.iter().for_each(|name| self.machines.machine(name).quirks.lock().slowness = STALL);
                sleep(self.up_to(1000)).await;
                for name in LOG_NODES {
                    self.repair(Repair::Speed(name.into())).await;
                }
                return self.crash(LOG_NODES.map(String::from)).await;
            }
            Fault::Amnesia if self.recovering.is_none() => {
                let mut log = LOG_NODES.map(String::from);
                log.shuffle(&mut self.random);
                let cut = self.partition(&log[..1], &log);
                sleep(self.up_to(3000)).await;
                let repairs = self.crash(log.clone()).await;
                self.lose_disk(log[1].clone());
                self.repair(cut).await;
                return repairs;
            }
            Fault::Pause => {
                self.machines.process(&victim).inspect(|process| process.set_paused(true));
                Repair::Resume(victim)
            }
            Fault::OneWayCut => {
                let others = nodes.into_iter().filter(|name| *name == other || self.random.random_bool(0.3));
                let pairs = Vec::from_iter(others.map(|name| (victim.clone(), name)));
                let is_deaf = self.random.random();
                self.cut(pairs.into_iter().map(|(a, b)| if is_deaf { (b, a) } else { (a, b) }).collect())
            }
            Fault::Cut => self.partition(&[victim], &[other]),
            Fault::Isolation => self.partition(&[victim], &nodes),
            Fault::Stranding => {
                let leader = self.leader().unwrap_or(victim);
                let stays = |name: &String| *name == leader || !name.starts_with("log") && self.random.random();
                let (stranded, rest): (Vec<_>, Vec<_>) = nodes.into_iter().partition(stays);
                self.partition(&stranded, &rest)
            }
            Fault::LostMessages => {
                network.set_loss(self.random.random_range(0.01..0.3));
                Repair::Network
            }
            Fault::SlowNetwork => {
                network.set_max_delay(self.up_to(800));
                Repair::Network
            }
            Fault::ClockJump => {
                // Markers expire by the clock, after eight days. The model keeps them for ever.
                self.machines.machine(&victim).quirks.lock().clock_error_ms = self.random.random_range(-DAY_MS..DAY_MS);
                return Vec::new();
            }
            Fault::StoreOutage => {
                let late = *[0.0, 1.0].choose(&mut self.random).unwrap();
                self.machines.bucket.set_weather(Some(FaultModel { refused: 1.0, late, ..FaultModel::default() }));
                Repair::Store
            }
            Fault::FlakyStore => {
                let [refused, unanswered, late] = [(); 3].map(|()| self.random.random_range(0.0..0.4));
                self.machines.bucket.set_weather(Some(FaultModel { refused, unanswered, late }));
                Repair::Store
            }
            Fault::SlowDisk => {
                self.machines.machine(&victim).quirks.lock().slowness = self.up_to(3000);
                Repair::Speed(victim)
            }
            Fault::FailingDisk if self.machines.process(&victim).is_some() => {
                let disk = &self.machines.machine(&victim).disk;
                if self.random.random() {
                    disk.fail_writes(true)
                } else {
                    disk.fail_syncs(true)
                }
                FAILING_DISKS.lock().insert(victim.clone());
                Repair::Restart(victim)
            }
            Fault::LostDisk if self.recovering.is_none() || !victim.starts_with("log") => {
                let repairs = self.crash([victim.clone()]).await;
                self.lose_disk(victim);
                return repairs;
            }
            Fault::DeltaJoins if self.delta_nodes.len() < MOST_DELTA_NODES => self.new_delta_node(),
            Fault::DeltaLost | Fault::DeltaRetires => {
                let leaver = self.delta_nodes.remove(self.random.random_range(0..self.delta_nodes.len()));
                match self.machines.delta_node(&leaver).filter(|_| matches!(fault, Fault::DeltaRetires)) {
                    Some(node) => node.retire(),
                    None => drop(self.crash([leaver.clone()]).await),
                }
                let heir = (self.delta_nodes.len() < 2).then(|| self.new_delta_node());
                return heir.into_iter().chain([Repair::Stop(leaver)]).collect();
            }
            Fault::Handover => {
                let Some(leader) = self.leader() else { return Vec::new() };
                let node = self.machines.log_node(&leader).unwrap().clone();
                self.machines.process(&leader).unwrap().runtime.spawn(async move { node.hand_over().await });
                Repair::Restart(leader)
            }
            Fault::Amnesia | Fault::FailingDisk | Fault::LostDisk | Fault::DeltaJoins => return Vec::new(),
        };
        vec![repair]
    }

    fn take_stock(&mut self) {
        let is_up = |name: &str| self.machines.log_node(name).is_some_and(|node| node.state() == MemberState::Up);
        self.recovering.take_if(|name| is_up(name));
        for name in self.nodes() {
            if !self.old_disks.contains_key(&name) || self.random.random_bool(0.2) {
                self.old_disks.insert(name.clone(), self.machines.machine(&name).disk.copy());
            }
        }
    }

    async fn crash(&mut self, names: impl IntoIterator<Item = String>) -> Vec<Repair> {
        let mut repairs = Vec::new();
        for name in names {
            if self.machines.process(&name).is_some() {
                self.machines.kill(&name).await;
                repairs.push(Repair::Start(name));
            }
        }
        repairs
    }

    fn lose_disk(&mut self, name: String) {
        let (blank, random) = (self.machines.world.disk(), &mut self.random);
        let disk = &mut self.machines.machine(&name).disk;
        match (random.random_range(0..3), disk.list().unwrap().choose(random)) {
            (0, Some(file)) => disk.flip_bit(file, random.random_range(0..=disk.read(file).unwrap().unwrap().len())),
            (1, _) => *disk = self.old_disks[&name].copy(),
            _ => *disk = blank,
        }
        if name.starts_with("log") {
            self.recovering = Some(name);
        }
    }

    fn new_delta_node(&mut self) -> Repair {
        self.delta_nodes_ever += 1;
        let name = format!("delta-{}", self.delta_nodes_ever);
        self.machines.machine(&name).quirks.lock().slowness = self.calm.slowness;
        self.delta_nodes.push(name.clone());
        Repair::Start(name)
    }

    fn partition(&self, one: &[String], other: &[String]) -> Repair {
        let pairs = itertools::iproduct!(one, other).flat_map(|(a, b)| [(a, b), (b, a)]);
        self.cut(pairs.map(|(from, to)| (from.clone(), to.clone())).collect())
    }

    fn cut(&self, mut pairs: Vec<(String, String)>) -> Repair {
        pairs.retain(|(from, to)| from != to);
        pairs.iter().for_each(|(from, to)| self.machines.world.network.cut_one_way(from, to));
        Repair::Cuts(pairs)
    }

    async fn mend_until(&mut self, end: Instant) {
        while let Some(&(due, _)) = self.repairs.first().filter(|(due, _)| *due <= end) {
            sleep_until(due).await;
            let (_, repair) = self.repairs.remove(0);
            tracing::info!(?repair);
            self.repair(repair).await;
        }
        sleep_until(end).await;
    }

    async fn repair(&mut self, repair: Repair) {
        let network = self.machines.world.network.clone();
        match repair {
            Repair::Start(name) => self.start(&name),
            Repair::Stop(name) => drop(self.crash([name]).await),
            Repair::Restart(name) => {
                self.crash([name.clone()]).await;
                FAILING_DISKS.lock().remove(&name);
                self.start(&name);
            }
            Repair::Resume(name) => _ = self.machines.process(&name).inspect(|process| process.set_paused(false)),
            Repair::Cuts(_) => {
                network.heal();
                for (_, repair) in &self.repairs {
                    let Repair::Cuts(pairs) = repair else { continue };
                    pairs.iter().for_each(|(from, to)| network.cut_one_way(from, to));
                }
            }
            Repair::Network => {
                network.set_loss(0.0);
                network.set_max_delay(self.calm.network_delay);
            }
            Repair::Store => self.machines.bucket.set_weather(None),
            Repair::Speed(name) => self.machines.machine(&name).quirks.lock().slowness = self.calm.slowness,
        }
    }

    /// Unless it is running, or lost for good.
    fn start(&mut self, name: &str) {
        if self.machines.process(name).is_some() || !self.nodes().iter().any(|node| node == name) {
            return;
        }
        match self.workload.query_nodes().contains(&name) {
            true => self.machines.run(name, |equipment| query_node(equipment, self.workload.clone())),
            false => self.machines.start(name),
        }
    }
}
