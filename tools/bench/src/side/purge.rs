//! `purge`: statements that delete and update by predicate, while folds rewrite the rows that they hit.
//!
//! The statements are part of the workload. This script turns folding off for the last quarter, for comparison, and
//! notes when a job was rewriting `orders`. A statement's thousand rows lie in every tablet and all over the last day,
//! so it is taken to hit any such job.

use std::ops::Range;

use super::{Script, announce, set_folding};
use crate::drive::DriverState;
use crate::history::NEVER;
use crate::latency::Latency;
use crate::report::{Evidence, Verdict};
use crate::watch::total;
use crate::workload::{Micros, TICK};

const RACES_WANTED: usize = 100;

pub async fn perform(run: &DriverState) -> anyhow::Result<Script> {
    let Range { start, end } = run.plan.measured_period();
    let switch = end - (end - start) / 4;
    let mut jobs: Vec<(Micros, bool)> = Vec::new();
    run.sleep_until(start).await;
    while run.now() < switch {
        let open = run.fleet.query("SELECT count(*) FROM silt.jobs WHERE table_name = 'orders'").await?;
        jobs.push((run.now(), open != [["0"]]));
        run.sleep_until(run.now() + TICK).await;
    }
    announce(run, "turning folding off");
    set_folding(&run.fleet, "off").await?;
    run.sleep_until(end).await;
    set_folding(&run.fleet, "on").await?;

    Ok(Script::judged_by(move |evidence| {
        let (folding, still) = (statements(evidence, start..switch), statements(evidence, switch..end));
        // It raced if a job was seen open both last before it was sent, and next after.
        let raced = |&&(sent, _): &&(Micros, Micros)| {
            let next = jobs.partition_point(|&(at, _)| at < sent);
            next > 0 && jobs[next - 1].1 && jobs.get(next).is_some_and(|&(_, open)| open)
        };
        let races = folding.iter().filter(raced).count();
        let [with, without] = [folding, still].map(|sent| Latency::of(sent.iter().map(|&(_, took)| took)).p99_ms);
        let errors = evidence.history.errors.iter().filter(|(what, _)| what.starts_with("purge"));
        let refused: u64 = errors.map(|(_, errors)| errors.count).sum();
        let failed_jobs = total(&evidence.observations.metrics_growth("log"), "silt_jobs_total", "failed");
        vec![
            Verdict::new("No statement fails", refused == 0, format!("{refused} did")),
            Verdict::new("No fold fails", failed_jobs == 0.0, format!("{failed_jobs} did")),
            Verdict::new("100 statements meet an open job", races >= RACES_WANTED, format!("{races} did")),
            Verdict::new(
                "Their p99 is within 1.5 times that with folding off",
                with.is_finite() && with <= 1.5 * without,
                format!("{with:.0} ms against {without:.0} ms"),
            ),
        ]
    }))
}

/// When each statement of a period was sent, and how long its transaction took.
fn statements(evidence: &Evidence, period: Range<Micros>) -> Vec<(Micros, Micros)> {
    let purges = evidence.history.all_writes().filter(|&(source, n, _)| evidence.workload.purge(source, n).is_some());
    let sent =
        purges.filter_map(|(.., write)| Some((write.sent.filter(|at| period.contains(at))?, write.acknowledged)));
    sent.map(|(sent, acknowledged)| (sent, acknowledged.map_or(NEVER, |at| at - sent))).collect()
}
