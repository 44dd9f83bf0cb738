//! `peak`: how long a failure lasts for the clients of a busy cluster in three zones.
//!
//! Each query node has one core, so that to lose one is to lose capacity. The fleet is saturated to find that capacity, and is then
//! offered 60% of it. After an undisturbed part, the log's leader, a delta node, a query node and the leader's zone are each killed,
//! paused and cut off. Every fault has a part of the measured time, and the next begins once all nodes are up and the stream is held.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use nix::sys::signal::Signal;
use tokio::task::JoinSet;

use super::cuts::Firewall;
use super::{Paused, Script, announce, stream_catches_up};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::latency::{ACK_LIMIT, Latency};
use crate::report::{Evidence, Stretch, Verdict};
use crate::status::{NodeStatus, Status};
use crate::workload::tiles::Analysts;
use crate::workload::{Micros, SECOND};

const LOAD_RATIO: f64 = 0.6;
const DASHBOARDS_AT_ONCE: u32 = 8;
/// Two to find the capacity, one undisturbed, and one for each fault.
const PARTS: u64 = 15;
const ABSENCE: Micros = 8 * SECOND;
const RECOVERY: Micros = 60 * SECOND;
const MAX_WRITE_MS: f64 = 1500.0;
const MAX_DASHBOARD_MS: f64 = 3000.0;
const NORMAL_WITHIN: Micros = 10 * SECOND;
/// The p99 is taken over windows of this length, which begin a second apart.
const WINDOW: Micros = 5 * SECOND;

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    Killed,
    Paused,
    CutOff,
}

const HARMS: [(Harm, &str); 3] = [(Harm::Killed, "killed"), (Harm::Paused, "paused"), (Harm::CutOff, "cut off")];
/// Each with the role of its node, and whether the rest of that node's zone goes with it.
const VICTIMS: [(&str, &str, bool); 4] = [
    ("the log's leader", "log", false),
    ("a delta node", "delta", false),
    ("a query node", "query", false),
    ("the leader's zone", "log", true),
];

struct Fault {
    name: String,
    absence: Range<Micros>,
    watched_until: Micros,
}

struct Peak<'a> {
    run: &'a Arc<DriverState>,
    cluster: &'a Cluster,
    /// Or why there is none.
    firewall: anyhow::Result<Firewall>,
    part: Micros,
}

pub async fn perform(run: &Arc<DriverState>, cluster: &Cluster) -> anyhow::Result<Script> {
    let firewall = Firewall::open(&cluster.last_status());
    let peak = Peak { run, cluster, firewall, part: run.plan.measured / PARTS };
    let began = announce(run, "giving each query node one core");
    peak.restart_all().await?;
    run.sleep_until(run.plan.warm_up).await;
    let rate = if run.plan.dashboards_per_second > 0.0 { 0.0 } else { LOAD_RATIO * peak.capacity().await? };
    stream_catches_up(run, RECOVERY).await;
    let prepared = began.saturating_sub(ACK_LIMIT)..run.now();
    let dealing = async {
        let script = peak.deal_faults().await;
        run.end_at(run.now());
        script
    };
    let mut script = tokio::join!(dealing, offer(run, rate)).0?;
    script.excused.push(prepared);
    Ok(script)
}

/// Asks for dashboards at random times until the run ends, and waits for them all.
async fn offer(run: &Arc<DriverState>, per_second: f64) {
    let (began, mut loads) = (run.now(), JoinSet::new());
    let arrivals = Analysts::new(&run.workload, 0).arrivals(per_second, false).skip_while(|load| load.due < began);
    for load in arrivals.take_while(|load| load.due < run.end()) {
        run.sleep_until(load.due).await;
        loads.spawn(run.clone().show(load));
    }
    loads.join_all().await;
}

impl Peak<'_> {
    async fn restart_all(&self) -> anyhow::Result<()> {
        let status = self.cluster.last_status();
        for node in status.nodes.iter().filter(|node| node.role == "query" || self.firewall.is_ok()) {
            node.signal(Signal::SIGTERM)?;
            self.cluster.wait_until_gone(&node.name).await?;
            self.start(node).await?;
            self.cluster.wait_until_all_are_up().await?;
        }
        Ok(())
    }

    async fn start(&self, node: &NodeStatus) -> anyhow::Result<()> {
        let status = self.cluster.last_status();
        let turn = status.nodes.iter().filter(|it| it.role == "query").position(|it| it.name == node.name);
        self.cluster.start_as(&node.name, turn, self.firewall.as_ref().ok().map(|it| it.group_of(node))).await
    }

    /// The dashboards a second that the fleet answers once it is warm.
    async fn capacity(&self) -> anyhow::Result<f64> {
        let began = announce(self.run, "saturating the fleet");
        let counted = began + self.part..began + 2 * self.part;
        self.run.saturate(0..DASHBOARDS_AT_ONCE, counted.end).await;
        let waits = self.run.history.lock().waits.clone();
        let answered = waits.iter().filter(|wait| wait.finished.is_some_and(|at| counted.contains(&at))).count();
        anyhow::ensure!(answered > 0, "the saturated fleet answered no dashboard");
        let capacity = answered as f64 / (self.part as f64 / 1e6);
        announce(self.run, format!("it answers {capacity:.1} dashboards a second"));
        Ok(capacity)
    }

    async fn deal_faults(&self) -> anyhow::Result<Script> {
        let undisturbed = announce(self.run, "undisturbed")..self.run.now() + self.part;
        let mut script = Script { stretches: vec![Stretch::new("undisturbed", undisturbed.clone())], ..<_>::default() };
        self.run.sleep_until(undisturbed.end + WINDOW.min(self.part)).await;
        let mut faults = Vec::new();
        for ((who, role, is_zone), (harm, what)) in VICTIMS.into_iter().cartesian_product(HARMS) {
            if harm == Harm::CutOff && self.firewall.is_err() {
                continue;
            }
            let (name, nodes) = (format!("{who} is {what}"), victims(&self.cluster.status().await?, role, is_zone)?);
            let began = announce(self.run, format!("{name}: {}", nodes.iter().map(|node| &node.name).join(", ")));
            self.inflict(harm, &nodes, began + ABSENCE.min(self.part / 4)).await?;
            let absence = began..self.run.now();
            let watched_until = absence.end + self.part / 4 * 3;
            self.run.sleep_until(watched_until).await;
            self.cluster.wait_until_all_are_up().await?;
            stream_catches_up(self.run, RECOVERY).await;
            // The three calm seconds that end the wait are not excused.
            script.excused.push(began.saturating_sub(ACK_LIMIT)..self.run.now() - 3 * SECOND);
            let label = format!("{} {what}", if is_zone { "zone" } else { role });
            script.stretches.push(Stretch::new(label, began..watched_until));
            faults.push(Fault { name, absence, watched_until });
        }
        let no_cuts =
            self.firewall.as_ref().err().map(|why| Verdict::new("Nodes are cut off", false, format!("{why:#}")));
        let judge = move |evidence: &Evidence| {
            faults.iter().map(|fault| is_short(evidence, &undisturbed, fault)).chain(no_cuts).collect()
        };
        Ok(Script { judge: Some(Box::new(judge)), ..script })
    }

    /// Returns once the nodes run again and can be reached, though they may not serve yet.
    async fn inflict(&self, harm: Harm, nodes: &[NodeStatus], until: Micros) -> anyhow::Result<()> {
        let (_paused, _cut): (Vec<_>, _) = match harm {
            Harm::Killed => nodes.iter().try_for_each(|node| node.signal(Signal::SIGKILL)).map(|()| <_>::default())?,
            Harm::Paused => (nodes.iter().map(Paused::new).try_collect()?, None),
            Harm::CutOff => (Vec::new(), self.firewall.as_ref().ok().map(|it| it.cut_off(nodes)).transpose()?),
        };
        self.run.sleep_until(until).await;
        try_join_all(nodes.iter().filter(|_| harm == Harm::Killed).map(|node| self.start(node))).await.map(drop)
    }
}

fn victims(status: &Status, role: &str, is_zone: bool) -> anyhow::Result<Vec<NodeStatus>> {
    let first = status.victim(role)?;
    anyhow::ensure!(first.zone.is_some(), "the cluster has no zones");
    let goes_too = |node: &&NodeStatus| node.name == first.name || (is_zone && node.zone == first.zone);
    Ok(status.nodes.iter().filter(goes_too).cloned().collect())
}

fn is_short(evidence: &Evidence, undisturbed: &Range<Micros>, fault: &Fault) -> Verdict {
    let waits = |due: Range<Micros>| [evidence.acknowledgments(due.clone()), evidence.dashboards(due)];
    let Fault { name, absence, watched_until } = fault;
    // What was in flight when the fault came counts too.
    let [writes, dashboards] = waits(absence.start.saturating_sub(SECOND)..*watched_until);
    let normal_after = time_until_normal(waits(undisturbed.clone()), waits, absence.end..*watched_until);
    let passed = writes.count.min(dashboards.count) > 0
        && writes.worst_ms <= MAX_WRITE_MS
        && dashboards.worst_ms <= MAX_DASHBOARD_MS
        && normal_after.is_some_and(|after| after <= NORMAL_WITHIN);
    let recovery = match normal_after {
        Some(after) => format!("normal {} s after its end", after / SECOND),
        None => format!("not normal {} s after its end", (watched_until - absence.end) / SECOND),
    };
    let (write_ms, dashboard_ms) = (writes.worst_ms, dashboards.worst_ms);
    let detail = format!("worst write {write_ms:.0} ms, worst dashboard {dashboard_ms:.0} ms, p99 {recovery}");
    Verdict::new(format!("The failure is short when {name}"), passed, detail)
}

/// How long after the start of `watched` every later window has each p99 within twice the usual plus 100 ms.
fn time_until_normal(
    usual: [Latency; 2],
    waits: impl Fn(Range<Micros>) -> [Latency; 2],
    watched: Range<Micros>,
) -> Option<Micros> {
    let is_normal = |start: &Micros| {
        let window = waits(*start..watched.end.min(start + WINDOW));
        usual.iter().zip(window).all(|(usual, it)| usual.p99_ms.is_finite() && it.p99_ms <= 2.0 * usual.p99_ms + 100.0)
    };
    let last_start = watched.end.saturating_sub(WINDOW).max(watched.start);
    let starts = Vec::from_iter((watched.start..=last_start).step_by(SECOND as usize));
    starts.into_iter().rev().take_while(is_normal).last().map(|start| start - watched.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_normal_only_after_the_last_slow_second() {
        let normal_after = |slow_seconds: &[u64]| {
            let wait_at = |at: Micros| if slow_seconds.contains(&(at / SECOND)) { SECOND } else { SECOND / 100 };
            let waits = |due: Range<Micros>| [Latency::of([0]), Latency::of(due.step_by(100_000).map(wait_at))];
            time_until_normal(waits(0..10 * SECOND), waits, 100 * SECOND..124 * SECOND).map(|after| after / SECOND)
        };
        assert_eq!([normal_after(&[99]), normal_after(&[100, 101]), normal_after(&[100, 112])], [0, 2, 13].map(Some));
        assert_eq!(normal_after(&[121]), None);
    }
}
