//! Adding a snapshot to a backup, and dropping old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::{Epoch, Error, ErrorKind, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_store::{PutOutcome, Store};

use super::{BACKUP_ENTRY, Backup, BackupEntry, Fingerprint, LINEAGE, entry_name, refusal};
use crate::ObjectTransfer;
use crate::soundness::{Expected, expected_by};

impl Backup {
    /// Copies what it lacks of a checkpoint, which the cluster must keep meanwhile. Returns the entry to [commit](Self::commit), and
    /// how many bytes were copied. A damaged object is never copied, so that it cannot come to displace a sound backup.
    pub async fn copy(
        &self,
        from: &Store,
        checkpoint: &Checkpoint,
        transfer: &ObjectTransfer,
    ) -> Result<(BackupEntry, u64)> {
        let manifest = Manifest::read_as_history(from, &transfer.cores, checkpoint).await?;
        self.claim(&manifest.state.catalog).await?;
        let present = self.sizes().await?;
        let mut vouched = self.last_sound_entry().await?.map(|entry| entry.objects).unwrap_or_default();
        vouched.retain(|name, fingerprint| present.get(name) == Some(&fingerprint.size_bytes));

        let (mut objects, mut steps) = (BTreeMap::new(), Vec::new());
        for (name, expected) in expected_by(&manifest) {
            match vouched.get(&name) {
                Some(&fingerprint) => drop(objects.insert(name, fingerprint)),
                None => {
                    let is_present = present.contains_key(&name);
                    steps.push((expected.size_bytes(), self.copy_object(from, name, expected, is_present, transfer)));
                }
            }
        }
        let mut copied_bytes = 0;
        for (name, fingerprint, is_copied) in transfer.run(steps).await? {
            copied_bytes += if is_copied { fingerprint.size_bytes } else { 0 };
            objects.insert(name, fingerprint);
        }
        let bytes = Bytes::from(manifest.encode());
        objects.insert(checkpoint.manifest.clone(), Fingerprint::of(&bytes, &transfer.cores).await);
        copied_bytes += bytes.len() as u64;
        self.store.put(&checkpoint.manifest, bytes).await?;
        let at = manifest.state.at.unwrap_or(UnixMillis::ZERO);
        Ok((BackupEntry { checkpoint: checkpoint.clone(), at, objects }, copied_bytes))
    }

    /// Also says whether it was copied. One that an interrupted backup has left is only verified.
    async fn copy_object(
        &self,
        from: &Store,
        name: ObjectName,
        expected: Arc<Expected>,
        is_present: bool,
        ObjectTransfer { cores, .. }: &ObjectTransfer,
    ) -> Result<(ObjectName, Fingerprint, bool)> {
        if is_present {
            match expected.read(&self.store, cores, &name).await {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {
                    self.store.delete(std::slice::from_ref(&name)).await?
                }
                left => return Ok((name, Fingerprint::of(&left?, cores).await, false)),
            }
        }
        let bytes = expected.read(from, cores, &name).await.map_err(|error| error.context("in the cluster's store"))?;
        let (fingerprint, put) = futures::join!(Fingerprint::of(&bytes, cores), self.store.put(&name, bytes.clone()));
        put.map(|()| (name, fingerprint, true))
    }

    /// Makes the entry the latest snapshot, and returns its number.
    pub async fn commit(&self, entry: &BackupEntry) -> Result<u64> {
        let present = self.sizes().await?;
        if let Some(name) = entry.objects.keys().find(|name| !present.contains_key(name)) {
            return Err(Error::retry(format!("{name} has just been deleted from the backup; run it again")));
        }
        let number = self.numbers().await?.last().map_or(1, |last| last + 1);
        match self.store.put_if_absent(&entry_name(number), BACKUP_ENTRY.encode(entry).into()).await? {
            PutOutcome::Won => Ok(number),
            PutOutcome::Lost(_) => Err(refusal("another backup to this place has just finished")),
        }
    }

    /// Drops all but the latest snapshots, and deletes the objects that those do not need. Returns how many it dropped. A backup
    /// that is being copied meanwhile may lose objects, and then does not commit.
    pub async fn keep_latest(&self, count: usize) -> Result<usize> {
        let (present, numbers) = (self.sizes().await?, self.numbers().await?);
        let (old, kept) = numbers.split_at(numbers.len().saturating_sub(count));
        let mut needed = BTreeSet::new();
        for &number in kept {
            needed.extend(self.entry(number).await?.objects.into_keys());
        }
        self.store.delete(&Vec::from_iter(old.iter().copied().map(entry_name))).await?;
        self.store.delete(&Vec::from_iter(present.into_keys().filter(|name| !needed.contains(name)))).await?;
        Ok(old.len())
    }

    /// Refuses a place that is a cluster's store, or the backup of an unrelated cluster. Dropping snapshots would destroy either.
    async fn claim(&self, catalog: &Catalog) -> Result<()> {
        if self.store.get_if_present(&ObjectName::cluster()).await?.is_some() {
            return Err(refusal("it is the store of a cluster"));
        }
        let lineage = catalog.ancestors.first().unwrap_or(&catalog.epoch);
        match self.store.put_if_absent(&ObjectName::backup(), LINEAGE.encode(lineage).into()).await? {
            PutOutcome::Lost(theirs)
                if LINEAGE.decode_unless_damaged::<Epoch>(&theirs)?.is_some_and(|it| it != *lineage) =>
            {
                Err(refusal("it holds the backup of another cluster"))
            }
            _ => Ok(()),
        }
    }

    /// Of the objects that a job or a checkpoint named. Whatever else lies in the place is not the backup's.
    async fn sizes(&self) -> Result<BTreeMap<ObjectName, u64>> {
        let listed = self.store.list(&"".into()).await?.into_iter();
        let ours = listed.filter(|it| it.name.epoch().is_some() && it.name.publisher().is_some());
        Ok(ours.map(|it| (it.name, it.size_bytes)).collect())
    }

    async fn last_sound_entry(&self) -> Result<Option<BackupEntry>> {
        for number in self.numbers().await?.into_iter().rev() {
            match self.entry(number).await {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {}
                entry => return entry.map(Some),
            }
        }
        Ok(None)
    }
}
