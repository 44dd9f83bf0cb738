//! Raising the horizon, which frees retired chunks and published tombstones in the delta, and ending pins.

use std::time::Duration;

use silt_core::Result;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use super::{Chores, note_failure};
use crate::Context;
use crate::plan::horizon::{Trail, oldest_in_use};

pub(super) async fn run(context: &Context, chores: &Chores) {
    let (started, mut trail) = (Instant::now(), Trail::default());
    loop {
        if let Err(error) = raise(context, chores, &mut trail, || started.elapsed()).await {
            note_failure("horizon", &error);
        }
        sleep(context.settings.tick).await;
    }
}

async fn raise(context: &Context, chores: &Chores, trail: &mut Trail, now: impl Fn() -> Duration) -> Result<()> {
    // However long the reports take, they are no older than `asked`, and their LSN was reached by the time they came.
    let asked = now();
    let reports = context.log.reports().await?;
    trail.note(now(), chores.last_news(reports.lsn), &context.settings);
    if !reports.complete {
        return Ok(());
    }
    let catalog = context.log.latest().catalog;
    let ended = trail.ended_pins(asked, &catalog, &reports, &context.settings);
    if !ended.is_empty() {
        chores.propose(context, Maintenance::Unpin(ended)).await?;
    }
    let allowed = trail.horizon(asked, reports.oldest_pin, reports.delta_pressure, &context.settings);
    let to = oldest_in_use(&catalog, reports.delta_pressure, &context.settings).map_or(allowed, |it| it.min(allowed));
    if to > catalog.horizon {
        chores.propose(context, Maintenance::RaiseHorizon { to }).await?;
    }
    Ok(())
}
