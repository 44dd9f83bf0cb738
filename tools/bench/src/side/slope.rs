//! `slope`: what a dashboard's CPU gains for each row that is stored.
//!
//! At each of two sizes, all the nodes' CPU is measured with the stream alone, and then with any views and the analysts.
//! The difference is charged to the dashboards, so it includes the upkeep of rollups. Both sizes get the same dashboards, in
//! whole rounds of each one under each kind of filter.

use std::ops::Range;
use std::sync::Arc;

use tokio::task::JoinSet;

use super::{Script, announce};
use crate::drive::{DriverState, views};
use crate::plan::Plan;
use crate::report::{ROLES, Report, Stretch, Verdict};
use crate::workload::Micros;
use crate::workload::tiles::Analysts;

const GROWTH: u64 = 4;
const TARGET_NS: f64 = 0.2;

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
    let slope_ns = 1e6 * (after - before) / more_orders as f64;
    let detail = format!("{slope_ns:.3} ns, from {before:.1} ms to {after:.1}");
    larger.targets.push(Verdict::new("A dashboard gains under 0.2 ns for each row", slope_ns < TARGET_NS, detail));
    Ok(Report { smaller: Some(Box::new(smaller)), slope_ns_a_row: Some(slope_ns), ..larger })
}

fn cpu_ms_a_dashboard(report: &Report) -> f64 {
    let [alone, asked] = &report.stretches[..] else { return f64::NAN };
    let more_cores = ROLES.iter().map(|&role| Some(asked.cores.get(role)? - alone.cores.get(role)?));
    let seconds = asked.seconds.end - asked.seconds.start;
    1e3 * more_cores.sum::<Option<f64>>().unwrap_or(f64::NAN) * seconds / asked.dashboards.count as f64
}

pub async fn perform(run: &Arc<DriverState>) -> anyhow::Result<Script> {
    let alone = run.plan.warm_up..run.plan.warm_up + run.plan.measured / 3;
    run.sleep_until(alone.end).await;
    views::declare(&run.plan, &run.fleet).await?;
    announce(run, "the analysts begin");
    ask_in_rounds(run, 0, run.plan.learning).await;
    announce(run, "measuring their dashboards");
    let (asked, all_answered) = ask_in_rounds(run, 1, run.plan.measured * 2 / 3).await;
    run.end_at(asked.end);
    let stretches = vec![Stretch::new("the stream alone", alone), Stretch::new("with the analysts", asked)];
    let detail = if all_answered { "yes" } else { "some failed, and so cost too little" };
    let verdict = Verdict::new("Every dashboard is answered", all_answered, detail.to_owned());
    Ok(Script { stretches, ..Script::judged_by(|_| vec![verdict]) })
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
