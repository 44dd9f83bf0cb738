//! `slope`: what a dashboard's CPU gains for each row that is stored.
//!
//! At each of two sizes, all the nodes' CPU is measured with the stream alone, and then with any views and the analysts.
//! The first is the *baseline*. It waits until the preload's jobs are done, and then until the stream's cost has stopped falling.
//! The difference is charged to the dashboards, so it includes the upkeep of rollups. Both sizes get the same dashboards, in
//! whole rounds of each one under each kind of filter.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use tokio::task::JoinSet;

use super::{Script, announce};
use crate::drive::{DriverState, rest, views};
use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::report::{ByRole, ROLES, Report, Stretch, Verdict};
use crate::status::Status;
use crate::watch::total;
use crate::workload::Micros;
use crate::workload::tiles::Analysts;

const GROWTH: u64 = 4;
const TARGET_NS: f64 = 0.2;
/// No role gets cheaper with more rows, so a part below this is more than noise, and shows a bad baseline.
const LEAST_PART_NS: f64 = -TARGET_NS / 4.0;
const REST_PATIENCE: Duration = Duration::from_secs(1800);
/// The stream's cost has settled when two periods in a row differ by under this share of it, or by under this many cores.
const SETTLED_SHARE: f64 = 0.1;
const SETTLED_CORES: f64 = 0.01;
const MOST_PERIODS: usize = 20;

/// Returns the report of the larger size, which has the other inside it.
pub async fn at_two_sizes<Trial>(plan: Plan, run: impl Fn(Plan) -> Trial) -> anyhow::Result<Report>
where
    Trial: Future<Output = anyhow::Result<Report>>,
{
    let mut grown = plan.clone();
    grown.resize(GROWTH * plan.shape.orders, plan.shape.changes_per_second);
    let more_orders = grown.shape.orders - plan.shape.orders;
    let smaller = run(plan).await?;
    println!("{smaller}");
    let mut larger = run(grown).await?;

    let [before, after] = [&smaller, &larger].map(cpu_ms_a_dashboard);
    let part =
        |role: &str| Some(1e6 * (after.as_ref()?.roles[role] - before.as_ref()?.roles[role]) / more_orders as f64);
    let slope = ByRole::of(&ROLES, part);
    let detail = match (&slope, before, after) {
        (Some(slope), Some(before), Some(after)) => format!(
            "{:.3} ns ({slope:.3}), from {:.1} ms ({before:.1}) to {:.1} ({after:.1})",
            slope.total, before.total, after.total
        ),
        _ => "it could not be measured".to_owned(),
    };
    let least = slope.as_ref().and_then(|slope| slope.roles.values().copied().reduce(f64::min)).unwrap_or(f64::NAN);
    larger.targets.push(Verdict::new(
        "No role's part is negative",
        least > LEAST_PART_NS,
        format!("the least is {least:.3} ns"),
    ));
    let (slope_ns_a_row, slope_ns_a_row_by_role) = slope.map(|slope| (slope.total, slope.roles)).unzip();
    let is_flat = slope_ns_a_row.is_some_and(|ns| ns < TARGET_NS);
    larger.targets.push(Verdict::new("A dashboard gains under 0.2 ns for each row", is_flat, detail));
    Ok(Report { smaller: Some(Box::new(smaller)), slope_ns_a_row, slope_ns_a_row_by_role, ..larger })
}

fn cpu_ms_a_dashboard(report: &Report) -> Option<ByRole> {
    let [alone, asked] = &report.stretches[..] else { return None };
    let seconds_each = (asked.seconds.end - asked.seconds.start) / asked.dashboards.count as f64;
    ByRole::of(&ROLES, |role| Some(1e3 * (asked.cores.get(role)? - alone.cores.get(role)?) * seconds_each))
}

pub async fn until_at_rest(plan: &Plan, fleet: &Fleet) -> anyhow::Result<()> {
    eprintln!("Waiting for the preload's compactions");
    ensure!(rest::until_no_job_is_left(plan, fleet, REST_PATIENCE).await?, "the preload's compactions did not end");
    Ok(())
}

/// Lets the stream run alone until it costs the same in two periods. Returns the last two, and whether it did.
///
/// At the usual length of a run, a period has one checkpoint and two rounds of folds.
async fn take_baseline(run: &DriverState) -> anyhow::Result<(Range<Micros>, Verdict)> {
    let (length, status) = (run.plan.measured / 6, Status::of_remote(&run.fleet, None).await?);
    let cpu_seconds_at = async |at| {
        run.sleep_until(at).await;
        status.scrape().await.iter().map(|(_, all)| total(all, "process_cpu_seconds_total", "")).sum::<f64>()
    };
    let (mut end, mut cores) = (run.plan.warm_up, Vec::new());
    let mut so_far = cpu_seconds_at(end).await;
    while !has_settled(&cores) && cores.len() < MOST_PERIODS {
        end += length;
        let before = std::mem::replace(&mut so_far, cpu_seconds_at(end).await);
        cores.push((so_far - before) / (length as f64 / 1e6));
    }
    let detail = format!("the stream took {cores:.3?} cores, in periods of {} s", length as f64 / 1e6);
    Ok((end - 2 * length..end, Verdict::new("The baseline has settled", has_settled(&cores), detail)))
}

fn has_settled(cores: &[f64]) -> bool {
    matches!(cores, [.., before, last] if (before - last).abs() < SETTLED_CORES.max(SETTLED_SHARE * last))
}

pub async fn perform(run: &Arc<DriverState>) -> anyhow::Result<Script> {
    let (alone, has_settled) = take_baseline(run).await?;
    views::declare(&run.plan, &run.fleet).await?;
    announce(run, "the analysts begin");
    ask_in_rounds(run, 0, run.plan.learning).await;
    announce(run, "measuring their dashboards");
    let (asked, all_answered) = ask_in_rounds(run, 1, run.plan.measured * 2 / 3).await;
    run.end_at(asked.end);
    let stretches = vec![Stretch::new("the stream alone", alone), Stretch::new("with the analysts", asked)];
    let detail = if all_answered { "yes" } else { "some failed, and so cost too little" };
    let verdict = Verdict::new("Every dashboard is answered", all_answered, detail.to_owned());
    Ok(Script { stretches, ..Script::judged_by(|_| vec![has_settled, verdict]) })
}

/// Asks dashboards at an even pace for at least `length`. Returns when, and whether all were answered.
async fn ask_in_rounds(run: &Arc<DriverState>, group: u32, length: Micros) -> (Range<Micros>, bool) {
    let gap = (1e6 / run.plan.dashboards_per_second) as Micros;
    let began = run.now();
    let mut analysts = Analysts::new(&run.workload, group);
    let mut dashboards = JoinSet::new();
    for turn in 0..(length / gap).next_multiple_of(Analysts::turns_in_a_round()) {
        let due = began + turn * gap;
        dashboards.spawn(run.clone().show(analysts.dashboard_in_turn(turn, due)));
        run.sleep_until(due + gap).await;
    }
    let all_answered = dashboards.join_all().await.into_iter().all(|answered| answered);
    (began..run.now(), all_answered)
}
