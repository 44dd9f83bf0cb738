//! Raising the horizon, which frees retired chunks and published tombstones in the delta, and ending pins.

use std::time::Duration;

use silt_core::Result;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use super::{Housekeeping, note_failure};
use crate::Context;
use crate::plan::horizon::{LsnTimeline, oldest_in_use};

pub(super) async fn run(context: &Context, housekeeping: &Housekeeping) {
    let (started, mut timeline) = (Instant::now(), LsnTimeline::default());
    loop {
        if let Err(error) = raise(context, housekeeping, &mut timeline, || started.elapsed()).await {
            note_failure("horizon", &error);
        }
        sleep(context.settings.scheduler_interval).await;
    }
}

async fn raise(
    context: &Context,
    housekeeping: &Housekeeping,
    timeline: &mut LsnTimeline,
    now: impl Fn() -> Duration,
) -> Result<()> {
    // However long the reports take, they are no older than `asked`, and their LSN was reached by the time they came.
    let asked = now();
    let reports = context.log.reports().await?;
    timeline.note(now(), housekeeping.last_real_entry(reports.lsn), &context.settings);
    if !reports.complete {
        return Ok(());
    }
    let catalog = context.log.latest().catalog;
    let ended = timeline.ended_pins(asked, &catalog, &reports, &context.settings);
    if !ended.is_empty() {
        housekeeping.propose(context, Maintenance::Unpin(ended)).await?;
    }
    let allowed = timeline.horizon(asked, reports.oldest_pin, reports.delta_pressure, &context.settings);
    let to = oldest_in_use(&catalog, reports.delta_pressure, &context.settings).map_or(allowed, |it| it.min(allowed));
    if to > catalog.horizon {
        housekeeping.propose(context, Maintenance::RaiseHorizon { to }).await?;
    }
    Ok(())
}
