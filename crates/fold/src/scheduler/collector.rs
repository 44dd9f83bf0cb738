//! Deleting what [`garbage`] names.
//!
//! A delta node that is rebuilding, or is behind, may still need an earlier checkpoint's packs and the key indexes of
//! retired files. Those are spared until it has got past them. That only saves it from starting again: no answer depends
//! on it.

use std::collections::BTreeSet;

use silt_core::catalog::Catalog;
use silt_core::{ErrorKind, Lsn, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use super::{Housekeeping, note_failure};
use crate::Context;
use crate::line::Line;
use crate::plan::garbage;

pub(super) async fn run(context: &Context, housekeeping: &Housekeeping) {
    let mut swept = Swept::default();
    loop {
        sleep(context.settings.gc_interval).await;
        if let Err(error) = collect(context, housekeeping, &mut swept).await {
            note_failure("garbage", &error);
        }
    }
}

#[derive(Default)]
struct Swept {
    /// When the whole bucket last was.
    everything: Option<Instant>,
    /// The LSNs of the checkpoints that were needed when the packs last were.
    packs: Vec<Lsn>,
}

async fn collect(context: &Context, housekeeping: &Housekeeping, swept: &mut Swept) -> Result<()> {
    let needs_after = context.log.reports().await?.needs_after;
    if let Some(through) = collect_retired(context, needs_after).await? {
        housekeeping.propose(context, Maintenance::ForgetRetired { through }).await?;
    }
    let catalog = context.log.latest().catalog;
    let checkpoint_lsns = Vec::from_iter(catalog.checkpoints().map(|checkpoint| checkpoint.lsn));
    if swept.everything.is_none_or(|at| at.elapsed() >= context.settings.sweep_interval) {
        if sweep(context, &ObjectName::epoch_prefix(catalog.epoch), needs_after).await? {
            *swept = Swept { everything: Some(Instant::now()), packs: checkpoint_lsns };
        }
    } else if swept.packs != checkpoint_lsns
        && sweep(context, &ObjectName::checkpoints_prefix(catalog.epoch), needs_after).await?
    {
        swept.packs = checkpoint_lsns;
    }
    Ok(())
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
    let is_behind = |catalog: &Catalog| {
        needs_after.zip(catalog.checkpoint.as_ref()).is_some_and(|(lsn, checkpoint)| lsn < checkpoint.lsn)
    };
    if is_behind(&context.log.latest().catalog) {
        return Ok(false);
    }
    let listed = context.store.list(prefix).await?.into_iter().map(|listed| listed.name).collect();
    // After the listing, so that the catalog knows of every job and checkpoint that wrote what was listed.
    let snapshot = context.log.snapshot().await?;
    if is_behind(&snapshot.catalog) {
        return Ok(false);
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
    }
    delete(context, &garbage::orphans(listed, &snapshot.catalog, snapshot.lsn, &needed), snapshot.lsn, "orphan")
        .await?;
    Ok(true)
}

/// The catalog at `judged_at` has made these garbage. They may not be so to a copy of the log, until the bucket has shut out
/// every copy that lacks that entry.
async fn delete(context: &Context, garbage: &[ObjectName], judged_at: Lsn, kind: &'static str) -> Result<()> {
    if !garbage.is_empty() {
        Line::cover(context, judged_at).await?;
    }
    context.store.delete(garbage).await?;
    metrics::counter!("silt_objects_collected_total", "kind" => kind).increment(garbage.len() as u64);
    Ok(())
}
