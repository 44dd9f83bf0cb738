//! A checkpoint that is wholly in a store, and how it becomes the origin of a cluster there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silt_core::catalog::{Checkpoint, HistoryEdit, KeptHistory, LogTime};
use silt_core::error::SqlState;
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, ErrorKind, Lsn, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_fence::Spared;
use silt_host::{Cores, Random};
use silt_log::{CheckpointState, put_origin};
use silt_store::Store;

use crate::{snapshots, successor};

pub struct RestorePoint {
    checkpoint: Checkpoint,
    manifest: Manifest,
    /// It has every commit up to this time of the log's clock, and none after.
    at: UnixMillis,
    /// Whether the cluster that made it can never run again, so that its successor may follow its sources' slots.
    pub(crate) hands_over_slots: bool,
}

impl RestorePoint {
    /// Fails, and names an object, unless the store has all that the checkpoint needs. It reads only manifests.
    ///
    /// It keeps the history that the old log has `spared`, whatever that lacks: damage fails only the tables that it touches, and may yet
    /// be mended. A backup has no history.
    pub async fn read(store: &Store, cores: &Cores, checkpoint: &Checkpoint, spared: Option<&Spared>) -> Result<Self> {
        let mut manifest = Manifest::read_as_history(store, cores, checkpoint).await?;
        let mut needed = manifest.objects();
        needed.insert(checkpoint.manifest.clone());
        let mut present = BTreeMap::new();
        let catalog = Arc::make_mut(&mut manifest.state.catalog);
        for &epoch in catalog.ancestors.iter().chain([&catalog.epoch]) {
            let listed = store.list(&ObjectName::epoch_prefix(epoch)).await?;
            present.extend(listed.into_iter().map(|listed| (listed.name, listed.written_at)));
        }
        let missing = Vec::from_iter(needed.iter().filter(|name| !present.contains_key(name)).cloned());
        // A backup may have an object under another name, which no listing of its epoch shows.
        if let Some(first) = store.first_missing(&missing).await? {
            return Err(Error::corrupt(format!(
                "the checkpoint at LSN {} lacks {} of its {} objects, such as {first}. Nothing was restored",
                checkpoint.lsn,
                missing.len(),
                needed.len()
            )));
        }
        let mut kept = BTreeSet::new();
        if let Some(spared) = spared {
            for (manifest, tables) in spared.departed.clone() {
                let (saved, damaged) = (Checkpoint { lsn: checkpoint.lsn, manifest }, BTreeMap::new());
                catalog.history.apply(checkpoint.lsn, &HistoryEdit::SaveDeparted { saved, tables, damaged });
            }
            // An older mark does not say what it spares. A manifest that is absent has then most likely been deleted.
            let is_spared = |name: &&ObjectName| spared.includes(name).unwrap_or_else(|| present.contains_key(name));
            find_departed(store, &mut catalog.history, checkpoint, present.keys().filter(is_spared)).await?;
            kept.extend(catalog.history.manifests().map(|it| &it.manifest).filter(is_spared).cloned());
        }
        successor::keep_only(&mut catalog.history, &kept);
        // Before data version 16, a manifest did not say when its checkpoint began.
        let at = manifest.state.at.or(present.get(&checkpoint.manifest).copied()).unwrap_or(UnixMillis::ZERO);
        Ok(Self { checkpoint: checkpoint.clone(), manifest, at, hands_over_slots: false })
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn state(&self) -> &CheckpointState {
        &self.manifest.state
    }

    /// Makes it the origin of a cluster with a new epoch, which takes over all the objects of `ancestors`. No log of theirs may be
    /// able to delete anything in this store. The last put decides, so a call that is cut short has no effect.
    pub async fn bequeath(self, store: &Store, ancestors: Vec<Epoch>, random: &Random) -> Result<()> {
        let Self { checkpoint: source, mut manifest, at, hands_over_slots } = self;
        let lsn = source.lsn;
        // A checkpoint is offered to a backup only after its own catalog was saved.
        Arc::make_mut(&mut manifest.state.catalog).history.offer("origin", &source);
        // Under an epoch that every successor sweeps, in case this one never comes to be.
        let folder = *ancestors.last().expect("some cluster made the checkpoint");
        let name = ObjectName::new(folder, Publisher::Checkpoint { lsn }, random.next_u64(), 0, "manifest");
        let (epoch, checkpoint) = (Epoch(random.next_u64()), Checkpoint { lsn, manifest: name.clone() });
        if hands_over_slots {
            let catalog = Arc::make_mut(&mut manifest.state.catalog);
            catalog.sources.inherit(catalog.epoch, epoch);
        }
        let taken = LogTime { wall: at, steady: manifest.state.steady_time.unwrap_or(at) };
        successor::begin(Arc::make_mut(&mut manifest.state.catalog), epoch, ancestors, checkpoint, taken);
        manifest.state.at = Some(at);
        store.put(&name, manifest.encode().into()).await?;
        if put_origin(store, &manifest.state).await? {
            return Ok(());
        }
        Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, "another restore has just taken this store"))
    }
}

/// The log learns that a checkpoint has saved its departed tables only after the checkpoint's own LSN. So its catalog has them as
/// unsaved, and their manifest is looked for beside its own.
pub(crate) async fn find_departed(
    store: &Store,
    history: &mut KeptHistory,
    checkpoint: &Checkpoint,
    present: impl Iterator<Item = &ObjectName>,
) -> Result<()> {
    let own = &checkpoint.manifest;
    let is_beside =
        |name: &&ObjectName| *name != own && (name.epoch(), name.publisher()) == (own.epoch(), own.publisher());
    for name in Vec::from_iter(present.filter(is_beside).filter(|name| is_manifest(name))) {
        if history.unsaved().next().is_none() {
            break;
        }
        let saved = Checkpoint { lsn: checkpoint.lsn, manifest: name.clone() };
        let found = match Manifest::read(store, &saved).await {
            // So it is with a pin's, which has another LSN.
            Err(error) if error.kind == ErrorKind::Corrupt => continue,
            read => read?.state.catalog,
        };
        let there =
            history.unsaved().filter(|(_, it)| it.tablets.iter().all(|tablet| found.tablets.contains_key(&tablet.id)));
        let tables = there.map(|(departed, _)| departed.stand_in).collect();
        history.apply(checkpoint.lsn, &HistoryEdit::SaveDeparted { saved, tables, damaged: BTreeMap::new() });
    }
    Ok(())
}

pub(crate) fn is_manifest(name: &ObjectName) -> bool {
    name.as_str().ends_with(".manifest")
}

/// Up to where a checkpoint goes.
pub(crate) fn write_moment(out: &mut std::fmt::Formatter<'_>, at: UnixMillis, lsn: Lsn) -> std::fmt::Result {
    write!(out, "{}, at LSN {lsn}", snapshots::shown(at).replace("+00", " UTC"))
}

impl std::fmt::Display for RestorePoint {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write_moment(out, self.at, self.checkpoint.lsn)
    }
}
