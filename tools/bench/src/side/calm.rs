//! `calm`: what reusing aggregates saves when rows change at their real pace.
//!
//! The analysts ask only their week and whole-table tiles that count and sum: with reuse for the first half of the
//! measured time, and without it for the second. All of the query nodes' CPU is charged to those tiles.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::{Script, announce};
use crate::drive::DriverState;
use crate::report::{Evidence, Verdict};
use crate::workload::Micros;

pub async fn perform(run: &DriverState) -> Script {
    let Range { start, end } = run.plan.measured_period();
    let middle = start.midpoint(end);
    run.sleep_until(middle).await;
    announce(run, "turning reuse off");
    run.reuse_aggregates.store(false, Relaxed);
    Script::judged_by(move |evidence| {
        let (on, off) = (cpu_ms_a_tile(evidence, start..middle), cpu_ms_a_tile(evidence, middle..end));
        let detail = format!("{on:.1} ms a tile with it, {off:.1} ms without");
        vec![Verdict::new("Reuse takes a tenth of the CPU", on <= off / 10.0, detail)]
    })
}

fn cpu_ms_a_tile(evidence: &Evidence, period: Range<Micros>) -> f64 {
    let tiles = evidence.history.answers.iter().filter(|answer| period.contains(&answer.due)).count();
    1e3 * evidence.observations.cpu_seconds("query", period.start, period.end) / tiles as f64
}
