//! The faults. Each is done, lasts a few seconds, and is undone. Several run at once, on different nodes.
//!
//! Only one thing is ruled out: a log node's disk is not lost until the last one that lost its disk is `up` again.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Node, Role};
use crate::history::History;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Cut,
    Wipe,
    RollBack,
    Rescale,
    Store,
    KillAll,
}

const WEIGHTS: [(Fault, u32); 8] = [
    (Fault::Kill, 4),
    (Fault::Pause, 3),
    (Fault::Cut, 5),
    (Fault::Wipe, 2),
    (Fault::RollBack, 2),
    (Fault::Rescale, 3),
    (Fault::Store, 2),
    (Fault::KillAll, 1),
];
const LONGEST_FAULT_MS: u64 = 6000;
const LONGEST_CALM_MS: u64 = 12_000;

pub struct Faults<'a> {
    cluster: &'a Cluster,
    history: &'a History,
    /// The nodes, and perhaps the store, that a fault is working on.
    taken: Mutex<Vec<&'a str>>,
    /// Held while a log disk is being lost. It names the node that lost one last.
    lost_log_disk: tokio::sync::Mutex<Option<&'a Node>>,
}

struct Taken<'f, 'a>(&'f Faults<'a>, Vec<&'a str>);

impl Drop for Taken<'_, '_> {
    fn drop(&mut self) {
        self.0.taken.lock().retain(|name| !self.1.contains(name));
    }
}

impl<'a> Faults<'a> {
    /// Runs up to `at_once` faults at a time, and returns when the last has been undone.
    pub async fn inflict(
        cluster: &'a Cluster,
        history: &'a History,
        seed: u64,
        at_once: u64,
        until: Instant,
    ) -> Result<()> {
        let faults = &Self { cluster, history, taken: Mutex::default(), lost_log_disk: None.into() };
        let lane = |lane: u64| async move {
            let mut random = StdRng::seed_from_u64(seed ^ (lane + 1) << 32);
            loop {
                sleep(Duration::from_millis(random.random_range(0..LONGEST_CALM_MS))).await;
                if Instant::now() >= until {
                    return anyhow::Ok(());
                }
                while !faults.try_one(&mut random).await? {
                    sleep(Duration::from_millis(50)).await;
                }
            }
        };
        futures::future::try_join_all((0..at_once).map(lane)).await.map(drop)
    }

    /// Draws a fault, and says whether it could be done now.
    async fn try_one(&self, random: &mut StdRng) -> Result<bool> {
        let fault = WEIGHTS.choose_weighted(random, |(_, weight)| *weight)?.0;
        let lasts = Duration::from_millis(random.random_range(0..LONGEST_FAULT_MS));
        let node = self.choose_node(fault, random).await;
        let needs = match fault {
            Fault::Store => vec!["store"],
            Fault::KillAll => self.cluster.nodes.iter().map(|node| &*node.name).collect(),
            _ => vec![&*node.name],
        };
        let Some(_taken) = self.take(needs) else { return Ok(false) };
        let tell = |kind, detail: &str| self.history.fault(kind, format!("{detail}, for {lasts:.1?}"));
        match fault {
            Fault::Store => {
                let faults = if random.random() { json!({ "outage": true }) } else { json!({ "latency_factor": 10 }) };
                tell("store", &faults.to_string());
                self.cluster.set_store_faults(faults).await?;
                sleep(lasts).await;
                self.cluster.set_store_faults(json!({})).await?;
            }
            Fault::KillAll => {
                tell("kill all", "every node");
                restart(&self.cluster.running().collect::<Vec<_>>(), lasts, || Ok(())).await?;
            }
            Fault::Rescale if node.is_running() => {
                self.history.fault("remove", node.name.clone());
                node.drain().await?;
            }
            Fault::Rescale => {
                self.history.fault("add", node.name.clone());
                node.start()?;
            }
            _ if !node.is_running() => return Ok(false),
            Fault::Kill => {
                tell("kill", &node.name);
                restart(&[node], lasts, || Ok(())).await?;
            }
            Fault::Pause => {
                tell("pause", &node.name);
                node.signal(SIGSTOP)?;
                sleep(lasts).await;
                node.signal(SIGCONT)?;
            }
            Fault::Cut => self.cut(node, random, lasts).await?,
            Fault::Wipe | Fault::RollBack => {
                return self.lose_disk(node, matches!(fault, Fault::RollBack), lasts).await;
            }
        }
        Ok(true)
    }

    /// The log's leader is the most interesting victim, so it gets a quarter of all faults.
    async fn choose_node(&self, fault: Fault, random: &mut StdRng) -> &'a Node {
        let rescale = matches!(fault, Fault::Rescale);
        if !rescale && random.random_bool(0.25) {
            for node in self.cluster.nodes.iter().filter(|node| node.role == Role::Log) {
                if node.is_leader().await {
                    return node;
                }
            }
        }
        let nodes: Vec<_> = self.cluster.nodes.iter().filter(|node| node.is_spare || !rescale).collect();
        nodes[random.random_range(0..nodes.len())]
    }

    fn take(&self, names: Vec<&'a str>) -> Option<Taken<'_, 'a>> {
        let mut taken = self.taken.lock();
        let free = !names.iter().any(|name| taken.contains(name));
        free.then(|| {
            taken.extend(&names);
            Taken(self, names)
        })
    }

    /// From all other nodes or from some, and both ways or one.
    async fn cut(&self, node: &Node, random: &mut StdRng, lasts: Duration) -> Result<()> {
        let share = if random.random() { 1.0 } else { 0.5 };
        let (kind, outward, inward) =
            [("cut", true, true), ("cut outward", true, false), ("cut inward", false, true)][random.random_range(0..3)];
        let others = self.cluster.nodes.iter().filter(|other| other.name != node.name && random.random_bool(share));
        let others: Vec<_> = others.collect();
        let names: Vec<_> = others.iter().map(|other| &*other.name).collect();
        self.history.fault(kind, format!("{} from {}, for {lasts:.1?}", node.name, names.join(" ")));
        let links = others.iter().flat_map(|other| {
            [outward.then_some((node.machine, other.machine)), inward.then_some((other.machine, node.machine))]
        });
        let links: Vec<_> = links.flatten().collect();
        links.iter().try_for_each(|(from, to)| from.cut(*to))?;
        sleep(lasts).await;
        links.iter().try_for_each(|(from, to)| from.mend(*to))
    }

    /// Brings the node back with an empty disk, or with a copy from a few seconds before it died.
    async fn lose_disk(&self, node: &'a Node, roll_back: bool, lasts: Duration) -> Result<bool> {
        let mut turn = None;
        if node.role == Role::Log {
            let Ok(mut last) = self.lost_log_disk.try_lock() else { return Ok(false) };
            if let Some(last) = *last
                && !last.is_up().await
            {
                return Ok(false);
            }
            *last = Some(node);
            turn = Some(last);
        }
        let kind = if roll_back { "roll back" } else { "wipe" };
        self.history.fault(kind, format!("{}, for {lasts:.1?}", node.name));
        let copy = node.folder.with_extension("old");
        std::fs::create_dir_all(&node.folder)?;
        if roll_back {
            node.signal(SIGSTOP)?;
            sleep(Duration::from_millis(50)).await;
            copy_folder(&node.folder, &copy).await?;
            node.signal(SIGCONT)?;
            sleep(lasts).await;
        }
        restart(&[node], lasts / 2, || {
            std::fs::remove_dir_all(&node.folder)?;
            Ok(if roll_back { std::fs::rename(&copy, &node.folder) } else { Ok(()) }?)
        })
        .await?;
        drop(turn);
        Ok(true)
    }
}

async fn restart(nodes: &[&Node], after: Duration, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    nodes.iter().try_for_each(|node| node.kill())?;
    meanwhile()?;
    sleep(after).await;
    nodes.iter().try_for_each(|node| node.start())
}

async fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let status = tokio::process::Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status().await?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
