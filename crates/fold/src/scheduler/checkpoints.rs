//! Checkpoints, which let the log be truncated and retired objects be deleted.
//!
//! An open cut keeps all that was in the delta then, until it has been packed. A load can fold those gigabytes sooner,
//! and then stand still for a budget that is full of rows which are already in files. So such a cut is replaced by a
//! later one, which needs none of them. That is never done twice in a row, or no checkpoint might ever finish.
//!
//! A finished checkpoint takes away what a delta node that is behind its cut still needs. So it waits for those that the
//! log's leader finds worth waiting for ([`Reports::awaited`]), while the leader throttles the writers.

use std::time::Duration;

use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::{Error, Lsn, Result};
use silt_delta::checkpoint::write_pin;
use silt_log::{Maintenance, Reports};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Housekeeping, backoff, escalating_timeout, note_failure};
use crate::Context;

/// Once the log has used this fraction of its budget, a checkpoint is taken at once.
const URGENT_LOG_RATIO: f64 = 0.25;
const SLOWEST_BYTES_PER_SECOND: u64 = 16 << 20;

pub(super) async fn run(context: &Context, housekeeping: &Housekeeping) {
    let (mut last_cut, mut failures, mut timeouts) = (Instant::now(), 0, 0);
    loop {
        sleep(backoff(failures, &context.settings)).await;
        let started = Instant::now();
        match cut_if_due(context, housekeeping, last_cut, &mut timeouts).await {
            Ok(true) => (last_cut, failures, timeouts) = (started, 0, 0),
            Ok(false) => (failures, timeouts) = (0, 0),
            Err(error) => {
                note_failure("cut", &error);
                failures += 1;
            }
        }
    }
}

/// Only running out of time earns the next try more. After refusals, a request that is lost must still be missed soon.
async fn cut_if_due(
    context: &Context,
    housekeeping: &Housekeeping,
    last_cut: Instant,
    timeouts: &mut u32,
) -> Result<bool> {
    let Context { log, delta, store, settings, .. } = context;
    let (reports, catalog) = (log.reports().await?, log.snapshot().await?.catalog);
    let lacks = |lsn| catalog.checkpoint.as_ref().is_none_or(|checkpoint| checkpoint.lsn < lsn);
    let is_due = last_cut.elapsed() >= settings.checkpoint_interval && lacks(reports.last_change);
    let is_pin_costly = reports.delta_pressure >= settings.pressure_ratio
        && catalog.oldest_unsaved_pin().is_some_and(|at| at <= catalog.horizon);
    let is_urgent = reports.log_pressure >= URGENT_LOG_RATIO && lacks(housekeeping.last_real_entry(reports.lsn));
    // An open cut that is not ours will never be finished, and delta nodes keep what it needs until another replaces it.
    if !(is_due || is_urgent || is_pin_costly || catalog.open_checkpoint.is_some()) {
        return Ok(false);
    }
    // A rebuild may take minutes, and an open cut that waited for it would fill the delta.
    if is_being_read(&catalog, &reports) && !is_pin_costly && catalog.open_checkpoint.is_none() {
        return Ok(false);
    }
    let started = Instant::now();
    let cut = housekeeping.propose(context, Maintenance::BeginCheckpoint).await?;
    let write = silt_delta::checkpoint::write(delta, store, log.checkpoint_state(cut).await?);
    let allowed = settings.reply_timeout + Duration::from_secs(reports.untruncated_bytes / SLOWEST_BYTES_PER_SECOND);
    let allowed = escalating_timeout(allowed, *timeouts);
    let mut too_slow = |_| {
        *timeouts += 1;
        Error::retry(format!("the checkpoint at {cut} took too long"))
    };
    let checkpoint = tokio::select! {
        biased;
        written = timeout(allowed, write) => written.map_err(&mut too_slow)??,
        () = until_overtaken(context, cut), if catalog.open_checkpoint.is_none() => {
            tracing::info!(%cut, "folds have overtaken a checkpoint, which gives way to a later one");
            return Ok(false);
        }
    };
    metrics::histogram!("silt_checkpoint_seconds").record(started.elapsed());
    if !is_urgent {
        // A snapshot from just before the cut may be about to be pinned.
        sleep_until(started + settings.horizon_lag / 3).await;
    }
    wait_for_replicas(context, &catalog, cut).await?;
    let mut last_saved = None;
    // Each pin that is saved is progress that lasts, so each has the whole time.
    while let Some(at) = log.snapshot().await?.catalog.oldest_unsaved_pin().filter(|&at| at < cut) {
        let saving = save_pin(context, at, &checkpoint, last_saved);
        last_saved = Some(timeout(allowed, saving).await.map_err(&mut too_slow)??);
    }
    housekeeping.propose(context, Maintenance::FinishCheckpoint(checkpoint)).await?;
    Ok(true)
}

/// Whether a delta node is rebuilding from the last checkpoint, and has yet to get past its cut.
fn is_being_read(catalog: &Catalog, reports: &Reports) -> bool {
    let last_cut = catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.lsn);
    reports.awaited.zip(last_cut).is_some_and(|(awaited, last_cut)| awaited <= last_cut)
}

/// Waits until no delta node that is worth waiting for needs anything from before the cut.
async fn wait_for_replicas(context: &Context, catalog: &Catalog, cut: Lsn) -> Result<()> {
    loop {
        let reports = context.log.reports().await?;
        let have_passed = reports.complete && reports.awaited.is_none_or(|awaited| awaited >= cut);
        // This rebuild has only just begun. It loses little by starting again, and the next cut will wait for it.
        let costs_too_much =
            is_being_read(catalog, &reports) && reports.delta_pressure >= context.settings.pressure_ratio;
        if have_passed || costs_too_much {
            return Ok(());
        }
        sleep(context.settings.scheduler_interval / 4).await;
    }
}

async fn until_overtaken(context: &Context, cut: Lsn) {
    loop {
        sleep(context.settings.scheduler_interval).await;
        if let Ok(reports) = context.log.reports().await
            && reports.delta_pressure >= context.settings.unpin_ratio
            && heaviest_has_folded(&reports, &context.log.latest().catalog, cut)
        {
            return;
        }
    }
}

/// Whether the table that takes the most of any delta node has folded all that it had at the cut.
fn heaviest_has_folded(reports: &Reports, catalog: &Catalog, cut: Lsn) -> bool {
    let tables = reports.members.iter().filter_map(|report| report.delta.as_ref()).flat_map(|delta| &delta.heaviest);
    let heaviest = tables.max_by_key(|(_, bytes)| bytes).and_then(|(table, _)| catalog.tables.get(table));
    heaviest.is_some_and(|table| catalog.tablets_of(table).all(|tablet| tablet.folded_through > cut))
}

/// What it needs was mostly there at the pin or checkpoint before it, or is still there at the open cut.
pub async fn save_pin(
    context: &Context,
    at: Lsn,
    open: &Checkpoint,
    last_saved: Option<Checkpoint>,
) -> Result<Checkpoint> {
    let Context { log, delta, store, .. } = context;
    let latest = log.latest().catalog;
    let others = last_saved.or(latest.checkpoint.clone()).into_iter().chain([open.clone()]).collect();
    let saved = write_pin(delta, store, &latest, (at, log.catalog_at(at).await?), open.lsn, others).await?;
    log.propose(Maintenance::SavePin { saved: saved.clone(), open_checkpoint: open.lsn }).await?;
    metrics::counter!("silt_pins_saved_total").increment(1);
    Ok(saved)
}
