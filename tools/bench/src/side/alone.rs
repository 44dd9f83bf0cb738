//! `alone`: what the stream costs a tile that has the cluster to itself.
//!
//! Every tile of the dashboards is asked in turn, under each of a few filters, round and round: first with no stream,
//! once the preload's folds and compactions have ended, and then with it. The table only grows in between, which
//! counts against the stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::Script;
use crate::drive::{DriverState, rest};
use crate::fleet::Fleet;
use crate::history::{Answer, NEVER};
use crate::latency::Latency;
use crate::plan::Plan;
use crate::report::{Evidence, Verdict};
use crate::workload::tiles::{Analysts, Filter, Kind, Load, Window};
use crate::workload::{Micros, Workload};

const PATIENCE: Duration = Duration::from_secs(120);
const TARGET: f64 = 1.3;

/// Without the stream, and with it.
type Waits = [Vec<Micros>; 2];

/// The answers without the stream, each moved to time 0. They get half as long as those with it.
pub async fn at_rest(plan: &Plan, workload: &Arc<Workload>, fleet: &Arc<Fleet>) -> anyhow::Result<Vec<Answer>> {
    eprintln!("Asking each tile with no stream, once no job is left");
    rest::until_no_job_is_left(plan, fleet, PATIENCE).await?;
    let run = DriverState::new(plan.clone(), workload.clone(), fleet.clone(), Instant::now(), NEVER);
    let warm = (plan.warm_up - plan.resumed_at) / 2;
    ask_in_turn(&run, warm + plan.measured / 2, || plan.resumed_at).await;
    let answers = std::mem::take(&mut run.history.lock().answers).into_iter().filter(|answer| answer.due >= warm);
    Ok(answers.map(|answer| Answer { due: 0, sent: 0, received: answer.received - answer.sent, ..answer }).collect())
}

pub async fn perform(run: &Arc<DriverState>) -> Script {
    run.sleep_until(run.plan.resumed_at + 1).await;
    ask_in_turn(run, run.end(), || run.now()).await;
    Script::judged_by(judge)
}

async fn ask_in_turn(run: &Arc<DriverState>, end: Micros, stream_time: impl Fn() -> Micros) {
    let mut analysts = Analysts::new(&run.workload, 0);
    for (kind, window, filter) in analysts.every_tile().into_iter().cycle().take_while(|_| run.now() < end) {
        let tiles = vec![analysts.tile(kind, window, filter, stream_time())];
        run.clone().show(Load { due: run.now(), is_dashboard: false, tiles }).await;
    }
}

fn judge(evidence: &Evidence) -> Vec<Verdict> {
    let mut waits: BTreeMap<(Kind, Window), BTreeMap<Filter, Waits>> = BTreeMap::new();
    let counts = |answer: &&Answer| answer.due == 0 || evidence.plan.measured_period().contains(&answer.due);
    for Answer { tile, due, sent, received, .. } in evidence.history.answers.iter().filter(counts) {
        let phases = waits.entry((tile.kind, tile.window)).or_default().entry(tile.filter).or_default();
        phases[usize::from(*due > 0)].push(received - sent);
    }
    let (mut detail, mut ratios) = (String::new(), Vec::new());
    for ((kind, window), by_filter) in waits {
        let in_both = || by_filter.values().filter(|phases| phases.iter().all(|waits| !waits.is_empty()));
        let [without, with] =
            [0, 1].map(|phase| geometric_mean(in_both().map(|phases| Latency::of(phases[phase].clone()).p50_ms)));
        ratios.push(with / without);
        detail += &format!("\n        {:20} {without:7.1} ms, then {with:7.1}", format!("{kind:?}/{window:?}"));
    }
    let ratio = geometric_mean(ratios.into_iter());
    let name = format!("With the stream, a tile alone takes at most {TARGET} times as long");
    vec![Verdict::new(name, ratio <= TARGET, format!("{ratio:.2} times, as the geometric mean of{detail}"))]
}

fn geometric_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, logarithms) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value.ln()));
    (logarithms / count).exp()
}
