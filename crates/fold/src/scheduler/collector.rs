//! Deleting what [`garbage`] names.
//!
//! A delta node that is rebuilding, or is behind, may still need an earlier checkpoint's packs and the key indexes of
//! retired files. Those are spared until it has got past them. That only saves it from starting again: no answer depends
//! on it.
//!
//! In a bucket that keeps versions, a listing pays for every deleted name that it passes. So retired objects are deleted by
//! name, and the sweep after each checkpoint lists only what is new since the last.

use std::collections::BTreeSet;

use silt_core::catalog::Catalog;
use silt_core::object::Publisher;
use silt_core::{ErrorKind, Lsn, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use super::{Housekeeping, note_failure};
use crate::plan::garbage;
use crate::{Context, FoldSettings};

/// The sweep of the whole bucket may take long, or fail for good, and so has a loop of its own.
pub(super) async fn run(context: &Context, housekeeping: &Housekeeping) {
    futures::join!(keep_collecting(context, housekeeping), keep_sweeping(context));
}

async fn keep_collecting(context: &Context, housekeeping: &Housekeeping) {
    let unlisted_from = last_checkpoint(&context.log.latest().catalog);
    let mut packs = SweptPacks { checkpoints: Vec::new(), unlisted_from, spared: BTreeSet::new() };
    loop {
        sleep(context.settings.gc_interval).await;
        if let Err(error) = collect(context, housekeeping, &mut packs).await {
            note_failure("garbage", &error);
        }
    }
}

/// Only this finds what a failed job has left, and an upload that has landed after its checkpoint was swept. So it is
/// with what an ancestor wrote after the checkpoint that was restored.
async fn keep_sweeping(context: &Context) {
    let FoldSettings { gc_interval, sweep_interval, .. } = *context.settings;
    let mut pause = gc_interval;
    loop {
        sleep(pause).await;
        let catalog = context.log.latest().catalog;
        let began = Instant::now();
        let swept = async {
            let mut is_done = true;
            for &epoch in [&catalog.epoch].into_iter().chain(&catalog.ancestors) {
                let needs_after = context.log.reports().await?.needs_after;
                is_done &= sweep(context, &ObjectName::epoch_prefix(epoch), needs_after).await?;
            }
            Ok(is_done)
        };
        pause = match swept.await {
            Ok(true) => sweep_interval.max(gc_interval),
            Ok(false) => gc_interval,
            Err(error) => {
                note_failure("garbage", &error);
                // The store may still be working on the listing that has timed out.
                began.elapsed().max(gc_interval)
            }
        };
    }
}

/// What the last sweep of the packs has left for the next.
struct SweptPacks {
    /// The LSNs of the checkpoints that were needed.
    checkpoints: Vec<Lsn>,
    /// Checkpoints before this one had ended when their objects were listed.
    unlisted_from: Lsn,
    /// The packs and manifests that were not garbage.
    spared: BTreeSet<ObjectName>,
}

async fn collect(context: &Context, housekeeping: &Housekeeping, packs: &mut SweptPacks) -> Result<()> {
    let needs_after = context.log.reports().await?.needs_after;
    if let Some(through) = collect_retired(context, needs_after).await? {
        housekeeping.propose(context, Maintenance::ForgetRetired { through }).await?;
    }
    let catalog = context.log.latest().catalog;
    let checkpoints = Vec::from_iter(catalog.checkpoints().map(|checkpoint| checkpoint.lsn));
    if packs.checkpoints == checkpoints || is_behind(&catalog, needs_after) {
        return Ok(());
    }
    let start = ObjectName::checkpoint_prefix(catalog.epoch, packs.unlisted_from);
    let listed = context.store.list_after(&ObjectName::checkpoints_prefix(catalog.epoch), Some(&start)).await?;
    let suspects = listed.into_iter().map(|listed| listed.name).chain(packs.spared.iter().cloned()).collect();
    if let Some(mut spared) = delete_orphans(context, suspects, needs_after).await? {
        spared.retain(|name| matches!(name.publisher(), Some(Publisher::Checkpoint { .. })));
        *packs = SweptPacks { checkpoints, unlisted_from: last_checkpoint(&catalog), spared };
    }
    Ok(())
}

fn last_checkpoint(catalog: &Catalog) -> Lsn {
    catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn)
}

/// Whether a node may be reading a checkpoint that this catalog has superseded.
fn is_behind(catalog: &Catalog, needs_after: Option<Lsn>) -> bool {
    needs_after.is_some_and(|lsn| lsn < last_checkpoint(catalog))
}

/// Deletes the retired objects that nothing needs, and returns the LSN through which they may be forgotten. Those that
/// were retired after `needs_after` are spared.
pub async fn collect_retired(context: &Context, needs_after: Option<Lsn>) -> Result<Option<Lsn>> {
    let latest = context.log.latest();
    let Some((garbage, through)) = garbage::retired(&latest.catalog, needs_after) else {
        return Ok(None);
    };
    delete(context, &garbage, latest.lsn, "retired").await?;
    Ok(Some(through))
}

/// Deletes the objects below `prefix` that were never published, and the packs and manifests that are superseded. It
/// does nothing, and returns false, if `needs_after` shows that a node may be reading a superseded checkpoint.
pub async fn sweep(context: &Context, prefix: &ObjectName, needs_after: Option<Lsn>) -> Result<bool> {
    if is_behind(&context.log.latest().catalog, needs_after) {
        return Ok(false);
    }
    let listed = context.store.list(prefix).await?.into_iter().map(|listed| listed.name).collect();
    Ok(delete_orphans(context, listed, needs_after).await?.is_some())
}

/// Returns the rest of the `suspects` together with all that the checkpoints need, or nothing if some node [`is_behind`].
async fn delete_orphans(
    context: &Context,
    suspects: BTreeSet<ObjectName>,
    needs_after: Option<Lsn>,
) -> Result<Option<BTreeSet<ObjectName>>> {
    // After the listing, so that the catalog knows of every job and checkpoint that wrote what was listed.
    let snapshot = context.log.snapshot().await?;
    if is_behind(&snapshot.catalog, needs_after) {
        return Ok(None);
    }
    let mut needed = BTreeSet::new();
    for checkpoint in Vec::from_iter(snapshot.catalog.checkpoints()) {
        let manifest = Manifest::read(&context.store, checkpoint).await;
        let is_lost = manifest.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt);
        if is_lost
            && snapshot.catalog.checkpoint.as_ref() == Some(checkpoint)
            && snapshot.catalog.open_checkpoint.is_none()
        {
            // Only the replicas have the delta now, and an idle cluster would take no other checkpoint.
            context.log.propose(Maintenance::BeginCheckpoint).await?;
        }
        needed.extend(manifest?.objects());
        needed.insert(checkpoint.manifest.clone());
    }
    let orphans = garbage::orphans(suspects.iter().cloned().collect(), &snapshot.catalog, snapshot.lsn, &needed);
    delete(context, &orphans, snapshot.lsn, "orphan").await?;
    needed.extend(suspects.difference(&orphans.into_iter().collect()).cloned());
    Ok(Some(needed))
}

/// The catalog at `judged_at` has made these garbage. They may not be so to a copy of the log, until the bucket has shut out
/// every copy that lacks that entry.
async fn delete(context: &Context, garbage: &[ObjectName], judged_at: Lsn, kind: &'static str) -> Result<()> {
    if !garbage.is_empty() {
        context.fence().cover(judged_at).await?;
    }
    context.store.delete(garbage).await?;
    metrics::counter!("silt_objects_collected_total", "kind" => kind).increment(garbage.len() as u64);
    Ok(())
}
