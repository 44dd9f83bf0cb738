//! Gives a fresh table the dead rows that seventeen days of the stream would have left in its files.
//!
//! Orders are written again just as they are. That kills their stored rows and changes no answer, so the checker need not know of
//! it, and still sees a dead row that comes back or a new one that is lost. They are drawn evenly from all of history: young files
//! lose rows faster, but are also compacted sooner, and the two cancel (journal/measuring-ten-billion-rows.md).
//!
//! Compaction removes some of those rows again, so it takes rounds.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hashbrown::HashSet;

use super::{DriverState, ending, preload, rest};
use crate::fleet::Fleet;
use crate::plan::Driver;
use crate::workload::{Purpose, SplitMix};

/// The share of the stored rows that must be dead.
pub const DEAD_SHARE: f64 = 1.0 / 7.0;
/// A round aims this much higher, so that one is usually enough.
const MARGIN: f64 = 1.1;
const MOST_ROUNDS: u64 = 6;
const PATIENCE: Duration = Duration::from_secs(1800);

/// The live and the dead rows of `orders`.
async fn stored_rows(fleet: &Fleet) -> anyhow::Result<(f64, f64)> {
    let rows = fleet.query("SELECT live_rows, dead_rows FROM silt.tables WHERE name = 'orders'").await?;
    let row = rows.first().context("there is no table of orders")?;
    Ok((row[0].parse()?, row[1].parse()?))
}

pub async fn dead_share(fleet: &Fleet) -> anyhow::Result<f64> {
    stored_rows(fleet).await.map(|(live, dead)| dead / (live + dead))
}

/// The stream must not be running. A table that an earlier run has aged is left as it is.
pub async fn age(run: &DriverState, connections: usize) -> anyhow::Result<()> {
    let DriverState { plan, workload, fleet, .. } = run;
    // What an earlier run's stream has changed is no longer as the preload has it.
    let mut changed = HashSet::new();
    for (source, played) in (0..).zip(ending::progress(workload, fleet).await?) {
        (1..=played).for_each(|sequence| workload.order_changes(source, sequence, |it| _ = changed.insert(it.id)));
    }
    let (changed, seed) = (Arc::new(changed), plan.shape.seed);
    for round in 0..=MOST_ROUNDS {
        rest::until_no_job_is_left(plan, fleet, PATIENCE).await?;
        let (live, dead) = stored_rows(fleet).await?;
        eprintln!("{:.1}% of the stored orders are dead", 100.0 * dead / (live + dead));
        let needed = live * DEAD_SHARE / (1.0 - DEAD_SHARE);
        if dead >= needed * MARGIN.sqrt() || round == MOST_ROUNDS {
            break;
        }
        let (share, changed) = ((needed * MARGIN - dead) / live, changed.clone());
        let is_chosen =
            move |id| SplitMix::new(seed, Purpose::Ageing, id, round).unit() < share && !changed.contains(&id);
        preload::copy_orders(workload, fleet, Driver::ONLY, connections, is_chosen).await.context("ageing orders")?;
        fleet.query("CHECKPOINT").await.context("folding the aged orders")?;
    }
    Ok(())
}
