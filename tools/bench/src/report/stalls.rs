//! The seconds in which acknowledgments were slow, each beside what the disk and the cores were doing then.

use serde::Serialize;

use super::{Evidence, ROLES};
use crate::history::NEVER;
use crate::watch::MachineSample;
use crate::workload::Micros;

const STALL: Micros = 150_000;
const STALLS_KEPT: usize = 100;

#[derive(Serialize)]
pub struct Stall {
    /// From the start of the stream to the end of this second.
    pub second: f64,
    /// Of the transactions that were sent in it, from their sending.
    pub worst_ms: f64,
    /// Of all the nodes.
    pub cores: f64,
    pub disk: Option<DiskUse>,
}

#[derive(Serialize)]
pub struct DiskUse {
    pub written_bytes_per_second: f64,
    pub discarded_bytes_per_second: f64,
    pub busy_ratio: f64,
    /// How many requests it had, on average.
    pub queue: f64,
    /// How much the machine's unwritten pages grew. A large fall means that they were written at once, or deleted.
    pub dirty_growth_bytes: f64,
}

impl DiskUse {
    pub fn between(before: &MachineSample, now: &MachineSample) -> Option<DiskUse> {
        let (seconds, before, now) = (now.at.checked_sub(before.at)? as f64 / 1e6, before.device?, now.device?);
        Some(DiskUse {
            written_bytes_per_second: (now.written_bytes - before.written_bytes) / seconds,
            discarded_bytes_per_second: (now.discarded_bytes - before.discarded_bytes) / seconds,
            busy_ratio: (now.busy_seconds - before.busy_seconds) / seconds,
            queue: (now.queued_seconds - before.queued_seconds) / seconds,
            dirty_growth_bytes: now.dirty_bytes - before.dirty_bytes,
        })
    }
}

/// The worst come first.
pub fn of(Evidence { observations, history, plan, .. }: &Evidence) -> Vec<Stall> {
    let samples = &observations.machine;
    let mut worst = vec![0; samples.len() + 1];
    for (sent, acknowledged) in history.all_writes().filter_map(|(.., write)| Some((write.sent?, write.acknowledged))) {
        let worst = &mut worst[samples.partition_point(|sample| sample.at <= sent)];
        *worst = acknowledged.map_or(NEVER, |at| at.saturating_sub(sent)).max(*worst);
    }
    let stall = |(pair, &worst): (&[MachineSample], &Micros)| {
        let (before, now) = (&pair[0], &pair[1]);
        let cpu_seconds = |at: &MachineSample| ROLES.iter().filter_map(|&role| at.cpu_seconds.get(role)).sum::<f64>();
        (STALL..NEVER).contains(&worst).then(|| Stall {
            second: now.at.saturating_sub(plan.resumed_at) as f64 / 1e6,
            worst_ms: worst as f64 / 1e3,
            cores: (cpu_seconds(now) - cpu_seconds(before)) / ((now.at - before.at) as f64 / 1e6),
            disk: DiskUse::between(before, now),
        })
    };
    let mut stalls = Vec::from_iter(samples.windows(2).zip(&worst[1..]).filter_map(stall));
    stalls.sort_by(|a, b| b.worst_ms.total_cmp(&a.worst_ms));
    stalls.truncate(STALLS_KEPT);
    stalls
}
