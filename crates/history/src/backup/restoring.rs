//! A cluster from a backup, in a store of its own. The backup is only read.
//!
//! The store's `cluster` comes first, and names the snapshot in place of any voters. So no log can found a cluster on half of the
//! objects, and a restore that is run again knows the store for its own. The origin comes last, and alone decides which
//! snapshot the cluster has. So a later attempt may choose another, and what the earlier one copied is only garbage.

use bytes::Bytes;
use silt_core::{Epoch, ErrorKind, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_host::Random;
use silt_log::{count_restores, epoch_of, read_origin};
use silt_store::{PutOutcome, Store};

use super::{Backup, BackupEntry, is_of_a_cluster, refusal};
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
        RestorePoint::read(&self.store_of(entry), &transfer.cores, &entry.checkpoint, None).await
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
        let catalog = Manifest::read(&self.store_of(entry), &entry.checkpoint).await?.state.catalog;
        let ancestors = Vec::from_iter(catalog.ancestors.iter().copied().chain([catalog.epoch]));
        let claim = Bytes::from(format!("{CLAIM}{}\n", entry.checkpoint.manifest));
        let mut relatives = Vec::new();
        if let PutOutcome::Lost(theirs) = to.put_if_absent(&ObjectName::cluster(), claim.clone()).await?
            && theirs != claim
        {
            relatives = self.epochs().await?;
            let claimed = str::from_utf8(&theirs).ok().and_then(|it| ObjectName::from(it.strip_prefix(CLAIM)?).epoch());
            if !claimed.is_some_and(|epoch| ancestors.contains(&epoch) || relatives.contains(&epoch)) {
                return Err(refusal(
                    "the new cluster's store holds a cluster already, or part of another backup, and must be empty",
                ));
            }
        }
        if count_restores(to).await? > 0 {
            return check_awaits_founders(to, entry).await;
        }
        let copy = async |name, fingerprint| {
            if to.first_missing(std::slice::from_ref(name)).await?.is_none() {
                return Ok(());
            }
            to.put(name, self.read(&entry.stored_name(name), fingerprint, &transfer.cores).await?).await
        };
        let mut steps = Vec::from_iter(entry.objects.iter().map(|(name, &it)| (it.size_bytes, copy(name, it))));
        // Nodes that begin at different places share the work.
        steps.rotate_left(random.next_u64() as usize % entry.objects.len().max(1));
        transfer.run(steps).await?;

        let point = RestorePoint::read(to, &transfer.cores, &entry.checkpoint, None).await?;
        // A snapshot with more ancestors would take a later number, and so displace the cluster of a restore that was quicker.
        if count_restores(to).await? > 0 {
            return check_awaits_founders(to, entry).await;
        }
        point.bequeath(to, ancestors.clone(), random).await?;
        check_origin(to, entry).await?;
        // The cluster sweeps only its ancestors' objects.
        for epoch in relatives.into_iter().filter(|epoch| !ancestors.contains(epoch)) {
            let left = to.list(&ObjectName::epoch_prefix(epoch)).await?.into_iter().map(|listed| listed.name);
            to.delete(&Vec::from_iter(left.filter(is_of_a_cluster))).await?;
        }
        Ok(())
    }

    /// Those of the clusters that made its snapshots.
    async fn epochs(&self) -> Result<Vec<Epoch>> {
        let mut epochs = Vec::new();
        for number in self.numbers().await? {
            match self.entry_if_present(number).await {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {}
                entry => epochs.extend(entry?.map(|entry| entry.epoch())),
            }
        }
        epochs.dedup();
        Ok(epochs)
    }
}

/// Succeeds if an earlier attempt has finished with this snapshot, and no cluster has started from it.
async fn check_awaits_founders(store: &Store, entry: &BackupEntry) -> Result<()> {
    if epoch_of(store, count_restores(store).await?).await?.is_some() {
        return Err(refusal("the new cluster's store holds a cluster already, and must be empty"));
    }
    check_origin(store, entry).await
}

async fn check_origin(store: &Store, entry: &BackupEntry) -> Result<()> {
    let origin = read_origin(store, count_restores(store).await?).await?;
    if (origin.lsn, origin.catalog.ancestors.last()) == (entry.checkpoint.lsn, Some(&entry.epoch())) {
        return Ok(());
    }
    Err(refusal(format!(
        "another snapshot, at LSN {}, has been wholly restored to the new cluster's store. Start that with `silt up` and the same \
         options, or give an empty store",
        origin.lsn
    )))
}
