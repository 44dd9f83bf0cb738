//! Takes checkpoints, which let the log be truncated and retired objects be deleted.
//!
//! While a checkpoint is open, the delta keeps everything that it held at the checkpoint LSN. A bulk load can fold
//! those gigabytes before they are packed, and then stall on a budget full of rows that are already in files. Such a
//! checkpoint is abandoned for a later one, which needs none of them. That never happens twice in a row, or none might
//! ever finish.
//!
//! Finishing a checkpoint truncates the log. So it waits until the delta nodes have read the entries that would go
//! ([`Reports::read_through`]), while the log's leader applies backpressure to writers. It does not wait for a rebuild to
//! end: that keeps its own copy of the log, and the collector spares the objects that it needs.

use std::collections::BTreeSet;
use std::time::Duration;

use silt_core::catalog::{Catalog, Checkpoint, Tablet};
use silt_core::{Error, ErrorKind, Lsn, Result};
use silt_delta::checkpoint::{CarriedTablets, Manifest, write_carrying, write_pin};
use silt_fence::Confirmed;
use silt_log::{HistoryCommand, Maintenance, Reports};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::departed::DepartedSaver;
use super::loads::SeenLoads;
use super::lost_objects::{LostObjects, verify_packs};
use super::{Housekeeping, backoff, escalating_timeout, note_failure};
use crate::Context;

/// Once the log has used this fraction of its budget, a checkpoint is taken at once.
const URGENT_LOG_RATIO: f64 = 0.25;
/// Saved logs may be this fraction of a delta node's smaller budget. A short row takes several times its size once it is applied.
const SAVED_LOG_DIVISOR: u64 = 8;
const SLOWEST_BYTES_PER_SECOND: u64 = 16 << 20;

/// What the attempts since the last checkpoint have learned about the rows that only the log has.
struct UnsavedRows {
    departed: DepartedSaver,
    lost: LostObjects,
}

pub(super) async fn run(context: &Context, housekeeping: &Housekeeping, loads: &SeenLoads) {
    let (mut last_checkpoint, mut failures, mut timeouts) = (Instant::now(), 0, 0);
    let afresh = || UnsavedRows { departed: DepartedSaver::default(), lost: LostObjects::new(loads) };
    let mut unsaved = afresh();
    let mut has_saved_log = false;
    loop {
        sleep(backoff(failures, &context.settings)).await;
        let started = Instant::now();
        match checkpoint_if_due(context, housekeeping, last_checkpoint, &mut timeouts, &mut has_saved_log, &mut unsaved)
            .await
        {
            Ok(true) => (last_checkpoint, failures, timeouts, unsaved) = (started, 0, 0, afresh()),
            Ok(false) => (failures, timeouts) = (0, 0),
            Err(error) => {
                note_failure("checkpoint", &error);
                failures += 1;
            }
        }
    }
}

/// Takes a checkpoint if one is due, and says whether it did. Only a timeout lengthens the next attempt's timeout, so
/// that a lost request is still noticed quickly after other failures.
async fn checkpoint_if_due(
    context: &Context,
    housekeeping: &Housekeeping,
    last_checkpoint: Instant,
    timeouts: &mut u32,
    has_saved_log: &mut bool,
    UnsavedRows { departed, lost }: &mut UnsavedRows,
) -> Result<bool> {
    let Context { log, delta, store, settings, .. } = context;
    let (reports, catalog) = (log.reports().await?, log.snapshot().await?.catalog);
    let lacks = |lsn| catalog.checkpoint.as_ref().is_none_or(|checkpoint| checkpoint.lsn < lsn);
    // Nothing in the log shows that a damaged table has been mended.
    let awaits_mending = *has_saved_log || !catalog.backlogged.is_empty();
    let is_due =
        last_checkpoint.elapsed() >= settings.checkpoint_interval && (lacks(reports.last_change) || awaits_mending);
    let is_pin_costly = reports.delta_pressure >= settings.pressure_ratio
        && catalog.oldest_unsaved_pin().is_some_and(|at| at <= catalog.horizon);
    let is_departed_costly = reports.delta_pressure >= settings.pressure_ratio
        && catalog.history.departed.values().any(|departed| departed.passed.is_none());
    let is_asked = catalog.history.awaits_checkpoint_after(catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn));
    let is_urgent = reports.log_pressure >= URGENT_LOG_RATIO && lacks(housekeeping.last_real_entry(reports.lsn));
    // An abandoned checkpoint will never finish, and delta nodes keep what it needs until another replaces it.
    if !(is_due || is_urgent || is_pin_costly || is_departed_costly || is_asked || catalog.open_checkpoint.is_some()) {
        return Ok(false);
    }
    if catalog.history.last_old_checkpoint.is_none() {
        housekeeping.propose(context, Maintenance::History(HistoryCommand::NoteUpgrade)).await?;
    }
    if catalog.history.is_crowded() {
        housekeeping.propose(context, Maintenance::History(HistoryCommand::Thin)).await?;
    }
    let started = Instant::now();
    let checkpoint_lsn = housekeeping.propose(context, Maintenance::BeginCheckpoint).await?;
    let state = log.checkpoint_state(checkpoint_lsn).await?;
    let write = write_carrying(delta, store, log, state.clone());
    let allowed = settings.reply_timeout + Duration::from_secs(reports.untruncated_bytes / SLOWEST_BYTES_PER_SECOND);
    let allowed = escalating_timeout(allowed, *timeouts);
    let mut too_slow = |_| {
        *timeouts += 1;
        Error::retry(format!("the checkpoint at {checkpoint_lsn} took too long"))
    };
    let written = tokio::select! {
        biased;
        written = timeout(allowed, write) => written.map_err(&mut too_slow)?,
        () = until_overtaken(context, checkpoint_lsn), if catalog.open_checkpoint.is_none() => {
            tracing::info!(%checkpoint_lsn, "folds have overtaken a checkpoint, which gives way to a later one");
            return Ok(false);
        }
    };
    let (checkpoint, carried) = written?;
    metrics::histogram!("silt_checkpoint_seconds").record(started.elapsed());
    let verify = async {
        lost.verify_carried(context, &state.catalog, &carried).await?;
        lost.verify_files(context, &state.catalog).await
    };
    match verify.await {
        Err(damage) if damage.kind == ErrorKind::Corrupt => {
            return Err(mend(context, &state.catalog, lost, damage).await);
        }
        verified => verified?,
    }
    if !is_urgent {
        // A snapshot from just before the checkpoint LSN may be about to be pinned.
        sleep_until(started + settings.horizon_lag / 3).await;
    }
    wait_for_replicas(context, checkpoint_lsn).await?;
    lost.verify_packs(context, &Manifest::read(store, &checkpoint).await?).await?;
    let fence = context.fence();
    let excused = if is_urgent { lost.never_logged.clone() } else { BTreeSet::new() };
    let checkpoint = match fence.confirm_checkpoint(checkpoint, catalog.checkpoint.as_ref(), &excused).await {
        Ok(confirmed) => confirmed,
        Err(doubt) => return Err(mend(context, &state.catalog, lost, doubt).await),
    };
    departed.save(context, &state, allowed, lost).await?;
    let mut last_saved = None;
    // Each pin that is saved is progress that lasts, so each has the whole time.
    while let Some(at) = log.snapshot().await?.catalog.oldest_unsaved_pin().filter(|&at| at < checkpoint_lsn) {
        let saving = save_pin(context, at, &checkpoint, last_saved.clone(), &carried, lost.failures);
        let saved = timeout(allowed, saving).await.map_err(&mut too_slow).flatten();
        lost.failures += u32::from(saved.is_err());
        match saved {
            // It needs a damaged table that the checkpoint does not. Its transactions can be run again.
            Err(error) if error.kind == ErrorKind::Corrupt => {
                tracing::warn!(%error, "the snapshot at {at} cannot be saved, so the transactions that read it will fail");
                let pins = log.latest().catalog.pins.clone().into_iter().filter(|(_, pin)| pin.at == at);
                log.propose(Maintenance::Unpin(pins.map(|(made, _)| made).collect())).await?;
            }
            saved => last_saved = Some(saved?),
        }
    }
    limit_saved_logs(context, housekeeping, &carried).await?;
    // A rebuild may have begun meanwhile, from the last checkpoint.
    wait_for_replicas(context, checkpoint_lsn).await?;
    housekeeping.note(fence.finish_checkpoint(checkpoint).await?);
    *has_saved_log = carried.log_bytes() > 0;
    lost.loads.forget_closed_in(&state.catalog);
    Ok(true)
}

/// Closes the damaged tables to writes while their saved logs are large, since a delta node must be able to apply them with no fold.
async fn limit_saved_logs(context: &Context, housekeeping: &Housekeeping, carried: &CarriedTablets) -> Result<()> {
    let mut backlogged = BTreeSet::new();
    if carried.log_bytes() > 0 {
        let reports = context.log.reports().await?;
        let deltas = reports.members.iter().filter_map(|report| report.delta.as_ref());
        let budgets = deltas.map(|it| it.budget_bytes.min(it.unspillable_budget_bytes)).filter(|&bytes| bytes > 0);
        if carried.log_bytes() > budgets.min().unwrap_or(0) / SAVED_LOG_DIVISOR {
            backlogged = carried.ids();
        }
    }
    if backlogged != *context.log.latest().catalog.backlogged {
        housekeeping.propose(context, Maintenance::SetBacklogged(backlogged)).await?;
    }
    Ok(())
}

/// A checkpoint has failed with `error`, perhaps for lack of a new file. This has such files made again for the next attempt.
async fn mend(context: &Context, catalog: &Catalog, lost: &mut LostObjects, error: Error) -> Error {
    let is_live = |catalog: &Catalog, tablet: &Tablet| catalog.tablets.contains_key(&tablet.id);
    if let Err(error) = lost.remake(context, catalog, catalog.tablets.values().cloned().collect(), is_live).await {
        note_failure("checkpoint", &error);
    }
    error
}

/// Waits until every delta node that is worth waiting for has read the log up to the checkpoint LSN.
async fn wait_for_replicas(context: &Context, checkpoint_lsn: Lsn) -> Result<()> {
    loop {
        let reports = context.log.reports().await?;
        if reports.complete && reports.read_through.is_none_or(|through| through >= checkpoint_lsn) {
            return Ok(());
        }
        sleep(context.settings.scheduler_interval / 4).await;
    }
}

async fn until_overtaken(context: &Context, checkpoint_lsn: Lsn) {
    loop {
        sleep(context.settings.scheduler_interval).await;
        if let Ok(reports) = context.log.reports().await
            && reports.delta_pressure >= context.settings.unpin_ratio
            && heaviest_has_folded(&reports, &context.log.latest().catalog, checkpoint_lsn)
        {
            return;
        }
    }
}

/// Whether the table that takes the most of any delta node has folded all that it had at the checkpoint LSN.
fn heaviest_has_folded(reports: &Reports, catalog: &Catalog, checkpoint_lsn: Lsn) -> bool {
    let tables = reports.members.iter().filter_map(|report| report.delta.as_ref()).flat_map(|delta| &delta.heaviest);
    let heaviest = tables.max_by_key(|(_, bytes)| bytes).and_then(|(table, _)| catalog.tables.get(table));
    heaviest.is_some_and(|table| catalog.tablets_of(table).all(|tablet| tablet.folded_through > checkpoint_lsn))
}

/// Writes a manifest for the pin at `at`. It reuses the spans of the previous pin or checkpoint, and of the open one.
pub async fn save_pin(
    context: &Context,
    at: Lsn,
    open: &Confirmed<Checkpoint>,
    last_saved: Option<Checkpoint>,
    carried: &CarriedTablets,
    failures: u32,
) -> Result<Checkpoint> {
    let Context { log, delta, store, .. } = context;
    let latest = log.latest().catalog;
    let others = last_saved.or(latest.checkpoint.clone()).into_iter().chain([Checkpoint::clone(open)]).collect();
    let saved = write_pin(delta, store, &latest, (at, log.catalog_at(at).await?), open.lsn, others, carried).await?;
    let manifest = Manifest::read(store, &saved).await.map_err(Error::retry)?;
    verify_packs(context, &manifest, open.lsn, failures).await?;
    context.fence().save_pin(saved.clone(), open).await?;
    metrics::counter!("silt_pins_saved_total").increment(1);
    Ok(saved)
}
