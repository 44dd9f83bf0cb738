//! A checkpoint that is wholly in a store, and how it becomes the origin of a cluster there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silt_core::catalog::Checkpoint;
use silt_core::error::SqlState;
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_host::Random;
use silt_log::{CheckpointState, put_origin};
use silt_store::Store;

use crate::successor;

pub struct RestorePoint {
    checkpoint: Checkpoint,
    manifest: Manifest,
    at: UnixMillis,
    /// Whether the cluster that made it can never run again, so that its successor may follow its sources' slots.
    pub(crate) hands_over_slots: bool,
}

impl RestorePoint {
    /// Fails, and names an object, unless the store has all that the checkpoint needs. It reads only the manifest.
    pub async fn read(store: &Store, checkpoint: &Checkpoint) -> Result<Self> {
        let mut manifest = Manifest::read(store, checkpoint).await?;
        successor::drop_unpublished(Arc::make_mut(&mut manifest.state.catalog));
        let mut needed = manifest.objects();
        needed.insert(checkpoint.manifest.clone());
        let mut present = BTreeMap::new();
        for epoch in BTreeSet::from_iter(needed.iter().filter_map(ObjectName::epoch)) {
            let listed = store.list(&ObjectName::epoch_prefix(epoch)).await?;
            present.extend(listed.into_iter().map(|listed| (listed.name, listed.written_at)));
        }
        let missing = Vec::from_iter(needed.iter().filter(|name| !present.contains_key(name)));
        if let Some(first) = missing.first() {
            return Err(Error::corrupt(format!(
                "the checkpoint at LSN {} lacks {} of its {} objects, such as {first}. Nothing was restored",
                checkpoint.lsn,
                missing.len(),
                needed.len()
            )));
        }
        // Before data version 16, a manifest did not say when its checkpoint began.
        let at = manifest.state.at.unwrap_or(present[&checkpoint.manifest]);
        Ok(Self { checkpoint: checkpoint.clone(), manifest, at, hands_over_slots: false })
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// It has every commit up to this time of the log's clock, and none after.
    pub fn at(&self) -> UnixMillis {
        self.at
    }

    pub fn state(&self) -> &CheckpointState {
        &self.manifest.state
    }

    /// Makes it the origin of a cluster with a new epoch, which takes over all the objects of `ancestors`. No log of theirs may be
    /// able to delete anything in this store. The last put decides, so a call that is cut short has no effect.
    pub async fn bequeath(self, store: &Store, ancestors: Vec<Epoch>, random: &Random) -> Result<()> {
        let Self { checkpoint: Checkpoint { lsn, .. }, mut manifest, at, hands_over_slots } = self;
        // Under an epoch that every successor sweeps, in case this one never comes to be.
        let folder = *ancestors.last().expect("some cluster made the checkpoint");
        let name = ObjectName::new(folder, Publisher::Checkpoint { lsn }, random.next_u64(), 0, "manifest");
        let (epoch, checkpoint) = (Epoch(random.next_u64()), Checkpoint { lsn, manifest: name.clone() });
        if hands_over_slots {
            let catalog = Arc::make_mut(&mut manifest.state.catalog);
            catalog.sources.inherit(catalog.epoch, epoch);
        }
        successor::begin(Arc::make_mut(&mut manifest.state.catalog), epoch, ancestors, checkpoint);
        manifest.state.at = Some(at);
        store.put(&name, manifest.encode().into()).await?;
        if put_origin(store, &manifest.state).await? {
            return Ok(());
        }
        Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, "another restore has just taken this store"))
    }
}
