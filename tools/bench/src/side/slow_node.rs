//! `slow-node`: one slow query node must not be noticed.
//!
//! The victim has no clients, so only the other nodes' queries can wait for it. The measured time has four equal parts.
//! The first is undisturbed, and gives the usual p99. In the others the victim stalls, crawls, and is dead. Dashboards
//! that fall due in the last moments of a part are not judged, because the next part's fault may be what they meet.

use std::ops::Range;

use nix::sys::signal::Signal;

use super::{Paused, Script, announce, goes_unnoticed};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::fleet::Fleet;
use crate::report::{Evidence, Stretch};
use crate::status::NodeStatus;
use crate::workload::{Micros, SECOND};

const MILLISECOND: Micros = SECOND / 1000;
const GAP: Micros = 2 * SECOND;

#[derive(Clone, Copy)]
enum Harm {
    /// The process is stopped for the first of these times in every period of the second.
    Stopped(Micros, Micros),
    Killed,
}

const HARMS: [(&str, Harm); 3] = [
    ("stopped for 0.9 s in 3", Harm::Stopped(900 * MILLISECOND, 3 * SECOND)),
    ("ten times slower", Harm::Stopped(90 * MILLISECOND, 100 * MILLISECOND)),
    ("killed", Harm::Killed),
];

/// Keeps the clients away from the victim.
pub fn spare_the_victim(fleet: &Fleet, cluster: &Cluster) -> anyhow::Result<()> {
    let status = cluster.last_status();
    let (victim, mut others) = (status.victim("query")?, status.sql_addresses());
    others.retain(|address| Some(address) != victim.sql.as_ref());
    anyhow::ensure!(!others.is_empty(), "this side run needs at least two query nodes");
    fleet.set(others);
    Ok(())
}

pub async fn perform(run: &DriverState, cluster: &Cluster) -> anyhow::Result<Script> {
    let victim = cluster.last_status().victim("query")?;
    let length = run.plan.measured / 4;
    let part =
        move |start: Micros, index: u64| start + index * length..start + (index + 1) * length - GAP.min(length / 2);
    let mut stretches = vec![Stretch::new("undisturbed", part(run.plan.warm_up, 0))];
    for (index, (name, harm)) in (1..).zip(HARMS) {
        let period = part(run.plan.warm_up, index);
        run.sleep_until(period.start).await;
        announce(run, format!("{} is {name}", victim.name));
        inflict(run, &victim, harm, &period).await?;
        stretches.push(Stretch::new(name, period));
    }
    let parts = stretches.clone();
    let judge = move |evidence: &Evidence| {
        let usual = evidence.dashboards(parts[0].period.clone());
        let unnoticed = |part: &Stretch| {
            let harmed = evidence.dashboards(part.period.clone());
            goes_unnoticed(format!("The p99 with a node {}", part.name), usual, harmed, |it| it.p99_ms)
        };
        parts[1..].iter().map(unnoticed).collect()
    };
    Ok(Script { stretches, ..Script::judged_by(judge) })
}

async fn inflict(run: &DriverState, victim: &NodeStatus, harm: Harm, period: &Range<Micros>) -> anyhow::Result<()> {
    let Harm::Stopped(stopped, every) = harm else { return victim.signal(Signal::SIGKILL) };
    for begins in period.clone().step_by(every as usize) {
        run.sleep_until(begins).await;
        let _paused = Paused::new(victim)?;
        run.sleep_until(begins + stopped).await;
    }
    Ok(())
}
