//! `big-delta`: with folding off, the delta grows, is scanned fifty times at once, reaches its budget, and drains.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;

use super::{Script, announce, set_folding, stream_catches_up};
use crate::drive::DriverState;
use crate::plan::Plan;
use crate::report::{Evidence, Verdict};
use crate::status::{Status, by_role};
use crate::watch::{Tables, total};
use crate::workload::tiles::{Analysts, Filter, Kind, Load, Window};
use crate::workload::{Micros, SECOND};

const QUERIES: usize = 50;
const ROUNDS: usize = 5;
/// How long the cluster is left at its budget.
const AT_BUDGET: Micros = 20 * SECOND;
/// How long writes may go on being refused once folding has resumed.
const REFUSED_AFTER_RESUMING: Micros = 10 * SECOND;
const RECOVERY: Micros = 600 * SECOND;

/// Room for the versions at 200 bytes each with half as much again, and for the million players. A cluster that was
/// started by hand should be given this too.
pub fn budget_bytes(plan: &Plan) -> u64 {
    plan.delta_versions * 300 + (32 << 20)
}

pub async fn perform(run: &Arc<DriverState>) -> anyhow::Result<Script> {
    // The smaller tables were folded after their preload, and jobs read as queries do.
    let sent_to_folds = sent_bytes(run).await?;
    let first_refusal = || run.history.lock().errors.get("write 53000").map(|errors| errors.first_at);
    // From empty tables the stream starts at a fifth of its rate, and how versions are stored is the engine's affair.
    let deadline = (20.0 * budget_bytes(&run.plan) as f64 / 200.0 / run.plan.shape.changes_per_second * 1e6) as Micros;
    let wait_for = async |what: &str, done: &dyn Fn() -> bool| {
        while !done() {
            ensure!(run.now() < deadline, "gave up waiting for {what}");
            run.sleep_until(run.now() + SECOND / 4).await;
        }
        Ok(())
    };
    let versions = || run.changes_acknowledged.load(Relaxed);
    wait_for("the delta to fill", &|| versions() >= run.plan.delta_versions || first_refusal().is_some()).await?;
    ensure!(first_refusal().is_none(), "the budget was reached after only {} versions", versions());

    let scans_began = announce(run, format!("{QUERIES} queries at a time scan {} versions", versions()));
    let (mut analysts, mut answered) = (Analysts::new(&run.workload, u32::MAX), true);
    for _ in 0..ROUNDS {
        let due = run.now();
        let kinds = [Kind::Totals, Kind::ByStatus].into_iter().cycle().take(QUERIES);
        let tiles = kinds.map(|kind| analysts.tile(kind, Window::All, Filter::Everything, due)).collect();
        answered &= run.clone().show(Load { due, is_dashboard: false, tiles }).await;
    }
    let sent = sent_bytes(run).await? - sent_to_folds;
    let held = Tables::read(&run.fleet).await?.delta_bytes as f64;

    wait_for("the budget", &|| first_refusal().is_some()).await?;
    let refused = first_refusal().unwrap_or_default();
    announce(run, "writes are being refused");
    run.sleep_until(refused + AT_BUDGET).await;
    let resumed = announce(run, "turning folding on");
    set_folding(&run.fleet, "on").await?;
    let refusals = || run.history.lock().errors.get("write 53000").map_or(0, |errors| errors.count);
    let (recovered, refusals_by_then) =
        tokio::join!(async { stream_catches_up(run, RECOVERY).await.then(|| run.now()) }, async {
            run.sleep_until(resumed + REFUSED_AFTER_RESUMING).await;
            refusals()
        });
    let late_refusals = refusals() - refusals_by_then;
    let excused = std::iter::once(scans_began..run.now()).collect();
    run.end_at(run.now().max(run.plan.warm_up) + 10 * SECOND);

    let judge = move |evidence: &Evidence| {
        let took = |from: Micros, to: Micros| {
            let spans = evidence.history.all_writes().filter_map(|(.., write)| write.sent.zip(write.acknowledged));
            let within = spans.filter(|(_, acknowledged)| (from..to).contains(acknowledged));
            crate::latency::Latency::of(within.map(|(sent, acknowledged)| acknowledged - sent)).p50_ms
        };
        let (usual, slowed) = (took(0, scans_began), took(refused.saturating_sub(3 * SECOND), refused));
        let memory = |from, to| evidence.observations.peak_memory("delta", from, to) as f64 / f64::from(1 << 20);
        let (early, late) = (memory(0, refused + AT_BUDGET / 4), memory(refused + AT_BUDGET / 4, resumed));
        let recovery =
            recovered.map_or("not in ten minutes".to_owned(), |at| format!("after {} s", (at - resumed) / SECOND));
        vec![
            Verdict::new("Every scan is answered", answered, format!("{ROUNDS} rounds of {QUERIES}")),
            Verdict::new(
                "Readers are sent under twice the delta",
                0.0 < sent && sent < 2.0 * held,
                format!("{sent} bytes of {held}"),
            ),
            Verdict::new(
                "Writes slow before they are refused",
                slowed > 2.0 * usual,
                format!("p50 {usual:.0} ms, then {slowed:.0} ms"),
            ),
            Verdict::new("Memory stops growing", late <= 1.05 * early, format!("{early:.0} MiB, then {late:.0} MiB")),
            Verdict::new(
                "Refusals end soon after folding resumes",
                late_refusals == 0,
                format!("{late_refusals} after the first 10 s"),
            ),
            Verdict::new("It recovers by itself", recovered.is_some(), recovery),
        ]
    };
    Ok(Script { excused, ..Script::judged_by(judge) })
}

async fn sent_bytes(run: &DriverState) -> anyhow::Result<f64> {
    let metrics = by_role(&Status::of_remote(&run.fleet, None).await?.scrape().await);
    Ok(metrics.get("delta").map_or(0.0, |delta| total(delta, "silt_delta_sent_bytes_total", "")))
}
