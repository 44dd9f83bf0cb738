//! A cluster from a backup, in a store of its own. The backup is only read.
//!
//! The store's `cluster` comes first, and names the snapshot in place of any voters. So no log can found a cluster on half of the
//! objects, and a restore that is run again knows the store for its own. The origin comes last.

use bytes::Bytes;
use silt_core::{ObjectName, Result};
use silt_host::Random;
use silt_log::count_restores;
use silt_store::{PutOutcome, Store};

use super::{Backup, BackupEntry, refusal};
use crate::{ObjectTransfer, RestorePoint};

const CLAIM: &str = "This store was restored from a backup of ";

impl Backup {
    /// Whether a restore from some backup has finished in this store.
    pub async fn has_filled(store: &Store) -> Result<bool> {
        let record = store.get_if_present(&ObjectName::cluster()).await?;
        Ok(record.is_some_and(|it| it.starts_with(CLAIM.as_bytes())) && count_restores(store).await? > 0)
    }

    /// Fails, and names an object, if the backup lacks any of the snapshot's.
    pub async fn point(&self, entry: &BackupEntry, transfer: &ObjectTransfer) -> Result<RestorePoint> {
        RestorePoint::read(&self.store, &transfer.cores, &entry.checkpoint).await
    }

    /// Fills an empty store, so that the next blank log nodes found a cluster there. Several nodes may do this together.
    pub async fn restore(
        &self,
        entry: &BackupEntry,
        to: &Store,
        random: &Random,
        transfer: &ObjectTransfer,
    ) -> Result<()> {
        if to.get_if_present(&ObjectName::backup()).await?.is_some() {
            return Err(refusal("the new cluster's store holds a backup, and must be empty"));
        }
        let claim = Bytes::from(format!("{CLAIM}{}\n", entry.checkpoint.manifest));
        let outcome = to.put_if_absent(&ObjectName::cluster(), claim.clone()).await?;
        if matches!(outcome, PutOutcome::Lost(theirs) if theirs != claim) || count_restores(to).await? > 0 {
            return Err(refusal(
                "the new cluster's store holds a cluster already, or part of another snapshot, and must be empty",
            ));
        }
        let copy = async |name, fingerprint| {
            if to.first_missing(std::slice::from_ref(name)).await?.is_none() {
                return Ok(());
            }
            to.put(name, self.read(name, fingerprint, &transfer.cores).await?).await
        };
        let mut steps = Vec::from_iter(entry.objects.iter().map(|(name, &it)| (it.size_bytes, copy(name, it))));
        // Nodes that begin at different places share the work.
        steps.rotate_left(random.next_u64() as usize % entry.objects.len().max(1));
        transfer.run(steps).await?;

        let point = RestorePoint::read(to, &transfer.cores, &entry.checkpoint).await?;
        let catalog = &point.state().catalog;
        let ancestors = catalog.ancestors.iter().copied().chain([catalog.epoch]).collect();
        point.bequeath(to, ancestors, random).await
    }
}
