//! Deleting what [`garbage`] names.
//!
//! A delta node that is rebuilding, or is behind, may still need an earlier checkpoint's packs and the key indexes of
//! retired files. Those are spared until it has got past them. That only saves it from starting again: no answer depends
//! on it.
//!
//! In a bucket that keeps versions, a listing pays for every deleted name that it passes. So retired objects are deleted by
//! name, and the sweep after each checkpoint lists only what is new since the last.
//!
//! An object that history keeps is forgotten by the catalog like any other. When its last manifest expires it is judged as an orphan,
//! at once if this leader has read that manifest, and otherwise by the sweep of the whole bucket.

use std::collections::BTreeSet;

use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::object::Publisher;
use silt_core::{ErrorKind, Lsn, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_log::{Maintenance, Snapshot};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::kept_objects::KeptObjects;
use super::{Housekeeping, note_failure};
use crate::plan::garbage;
use crate::{Context, FoldSettings};

/// One leader's collector. Whatever it deletes has passed [`Self::delete`], which spares what history keeps.
pub struct Collector<'a> {
    context: &'a Context,
    kept: Mutex<KeptObjects>,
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

fn last_checkpoint(catalog: &Catalog) -> Lsn {
    catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn)
}

/// Whether a node may be reading a checkpoint that this catalog has superseded.
fn is_behind(catalog: &Catalog, needs_after: Option<Lsn>) -> bool {
    needs_after.is_some_and(|lsn| lsn < last_checkpoint(catalog))
}

impl<'a> Collector<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, kept: Mutex::default() }
    }

    /// The sweep of the whole bucket may take long, or fail for good, and so has a loop of its own.
    pub(super) async fn run(&self, housekeeping: &Housekeeping) {
        futures::join!(self.keep_collecting(housekeeping), self.keep_sweeping());
    }

    async fn keep_collecting(&self, housekeeping: &Housekeeping) {
        let unlisted_from = last_checkpoint(&self.context.log.latest().catalog);
        let mut packs = SweptPacks { checkpoints: Vec::new(), unlisted_from, spared: BTreeSet::new() };
        loop {
            sleep(self.context.settings.gc_interval).await;
            if let Err(error) = self.collect(housekeeping, &mut packs).await {
                note_failure("garbage", &error);
            }
        }
    }

    /// Only this finds what a failed job has left, and an upload that has landed after its checkpoint was swept. So it is
    /// with what an ancestor wrote after the checkpoint that was restored.
    async fn keep_sweeping(&self) {
        let FoldSettings { gc_interval, sweep_interval, .. } = *self.context.settings;
        let mut pause = gc_interval;
        loop {
            sleep(pause).await;
            let catalog = self.context.log.latest().catalog;
            let began = Instant::now();
            let swept = async {
                let mut is_done = true;
                for &epoch in [&catalog.epoch].into_iter().chain(&catalog.ancestors) {
                    let needs_after = self.context.log.reports().await?.needs_after;
                    is_done &= self.sweep(&ObjectName::epoch_prefix(epoch), needs_after).await?;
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

    async fn collect(&self, housekeeping: &Housekeeping, packs: &mut SweptPacks) -> Result<()> {
        let needs_after = self.context.log.reports().await?.needs_after;
        if let Some(through) = self.collect_retired(needs_after).await? {
            housekeeping.propose(self.context, Maintenance::ForgetRetired { through }).await?;
        }
        let catalog = self.context.log.latest().catalog;
        let checkpoints = Vec::from_iter(catalog.checkpoints().map(|checkpoint| checkpoint.lsn));
        let released = self.kept.lock().await.released_by(&catalog);
        if (packs.checkpoints == checkpoints && released.is_empty()) || is_behind(&catalog, needs_after) {
            return Ok(());
        }
        let start = ObjectName::checkpoint_prefix(catalog.epoch, packs.unlisted_from);
        let listed =
            self.context.store.list_after(&ObjectName::checkpoints_prefix(catalog.epoch), Some(&start)).await?;
        let suspects =
            listed.into_iter().map(|listed| listed.name).chain(packs.spared.iter().cloned()).chain(released).collect();
        if let Some(mut spared) = self.delete_orphans(suspects, needs_after).await? {
            spared.retain(|name| matches!(name.publisher(), Some(Publisher::Checkpoint { .. })));
            self.kept.lock().await.forget_released();
            *packs = SweptPacks { checkpoints, unlisted_from: last_checkpoint(&catalog), spared };
        }
        Ok(())
    }

    /// Deletes the retired objects that nothing needs, and returns the LSN through which they may be forgotten. Those that
    /// were retired after `needs_after` are spared.
    pub async fn collect_retired(&self, needs_after: Option<Lsn>) -> Result<Option<Lsn>> {
        let latest = self.context.log.latest();
        let Some((mut garbage, through)) = garbage::retired(&latest.catalog, needs_after) else {
            return Ok(None);
        };
        // What is spared here becomes an orphan once its tablet is mended or dropped.
        for checkpoint in Vec::from_iter(latest.catalog.checkpoints()) {
            let manifest = self.read_manifest(&latest.catalog, checkpoint).await?;
            let needed = BTreeSet::from_iter(manifest.files_to_replay().flat_map(|file| file.objects()));
            garbage.retain(|name| !needed.contains(name));
        }
        self.delete(garbage, &latest, "retired").await?;
        Ok(Some(through))
    }

    /// Deletes the objects below `prefix` that were never published, and the packs and manifests that are superseded. It
    /// does nothing, and returns false, if `needs_after` shows that a node may be reading a superseded checkpoint.
    pub async fn sweep(&self, prefix: &ObjectName, needs_after: Option<Lsn>) -> Result<bool> {
        if is_behind(&self.context.log.latest().catalog, needs_after) {
            return Ok(false);
        }
        let listed = self.context.store.list(prefix).await?.into_iter().map(|listed| listed.name).collect();
        Ok(self.delete_orphans(listed, needs_after).await?.is_some())
    }

    /// Returns the rest of the `suspects` together with all that the checkpoints need, or nothing if some node [`is_behind`].
    async fn delete_orphans(
        &self,
        suspects: BTreeSet<ObjectName>,
        needs_after: Option<Lsn>,
    ) -> Result<Option<BTreeSet<ObjectName>>> {
        // After the listing, so that the catalog knows of every job and checkpoint that wrote what was listed.
        let snapshot = self.context.log.snapshot().await?;
        if is_behind(&snapshot.catalog, needs_after) {
            return Ok(None);
        }
        let mut needed = BTreeSet::new();
        for checkpoint in Vec::from_iter(snapshot.catalog.checkpoints()) {
            needed.extend(self.read_manifest(&snapshot.catalog, checkpoint).await?.objects());
            needed.insert(checkpoint.manifest.clone());
        }
        let orphans = garbage::orphans(suspects.iter().cloned().collect(), &snapshot.catalog, snapshot.lsn, &needed);
        self.delete(orphans.clone(), &snapshot, "orphan").await?;
        needed.extend(suspects.difference(&orphans.into_iter().collect()).cloned());
        Ok(Some(needed))
    }

    async fn read_manifest(&self, catalog: &Catalog, checkpoint: &Checkpoint) -> Result<Manifest> {
        let manifest = Manifest::read(&self.context.store, checkpoint).await;
        let is_lost = manifest.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt);
        if is_lost && catalog.checkpoint.as_ref() == Some(checkpoint) && catalog.open_checkpoint.is_none() {
            // Only the replicas have the delta now, and an idle cluster would take no other checkpoint.
            self.context.log.propose(Maintenance::BeginCheckpoint).await?;
        }
        manifest
    }

    /// The catalog at `judged_at` has made these garbage, unless its history keeps them. They may not be so to a copy of the log, until
    /// the bucket has shut out every copy that lacks that entry.
    async fn delete(&self, mut garbage: Vec<ObjectName>, judged_at: &Snapshot, kind: &'static str) -> Result<()> {
        self.kept.lock().await.spare(self.context, &judged_at.catalog, &mut garbage).await?;
        if !garbage.is_empty() {
            self.context.fence().cover(judged_at.lsn).await?;
        }
        self.context.store.delete(&garbage).await?;
        metrics::counter!("silt_objects_collected_total", "kind" => kind).increment(garbage.len() as u64);
        Ok(())
    }
}
