//! Adding a snapshot to a backup.
//!
//! A snapshot takes its number before it looks at anything else, and commits by a conditional put. So it is built on the entry just
//! before it, and of two backups that overlap only one commits.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::version::DATA_VERSION;
use silt_core::{Error, ErrorKind, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_fold::soundness::{Expected, expected_by};
use silt_store::{PutOutcome, Store};

use super::{
    BACKUP_ENTRY, Backup, BackupEntry, BackupSource, Fingerprint, entry_name, is_of_a_cluster, number_of_copy, refusal,
};
use crate::ObjectTransfer;

/// A snapshot whose objects are all in the backup.
pub struct NewSnapshot {
    pub number: u64,
    pub entry: BackupEntry,
    pub copied_bytes: u64,
    pub(super) keep: Option<NonZeroUsize>,
}

impl Backup {
    /// Copies what it lacks of a checkpoint. The caller then [commits](Self::commit) that, and [prunes](Self::prune) the backup to `keep`
    /// snapshots. A damaged object is never copied, so that it cannot come to displace a sound backup.
    pub async fn copy(
        &self,
        source: &BackupSource<'_>,
        keep: Option<NonZeroUsize>,
        transfer: &ObjectTransfer,
    ) -> Result<NewSnapshot> {
        let (checkpoint, numbers) = (source.checkpoint, self.numbers().await?);
        let number = numbers.last().map_or(1, |last| last + 1);
        let (latest_number, latest) = self.last_sound_entry(&numbers).await?.unzip();
        let manifest = Manifest::read_as_history(source.store, &transfer.cores, checkpoint).await?;
        if manifest.version < DATA_VERSION {
            return Err(refusal(format!(
                "the cluster runs an older build, of data version {}, which could not restore this build's backup. Use that \
                 build's `silt backup` until the cluster is upgraded",
                manifest.version
            )));
        }
        let mut entry = BackupEntry {
            checkpoint: checkpoint.clone(),
            at: manifest.state.at.unwrap_or(UnixMillis::ZERO),
            objects: BTreeMap::new(),
            copied_again: BTreeMap::new(),
            frontier: latest.as_ref().map(|it| it.frontier.clone()).unwrap_or_default(),
            ownership: self.claim(source, &manifest.state, latest_number.zip(latest.as_ref()), number).await?,
        };
        let (inherited, copied_before) = latest.map(|it| (it.objects, it.copied_again)).unwrap_or_default();
        let (needed, present) = (expected_by(&manifest), self.sizes().await?);
        for name in needed.keys().chain([&checkpoint.manifest]) {
            let has_returned = !inherited.contains_key(name) && entry.frontier.has_passed(name);
            let copier = if has_returned { Some(number) } else { copied_before.get(name).copied() };
            entry.copied_again.extend(copier.map(|copier| (name.clone(), copier)));
        }

        let (to, mut steps) = (self.store_of(&entry), Vec::new());
        for (name, expected) in needed {
            let size_bytes = present.get(&entry.stored_name(&name));
            match inherited.get(&name).filter(|it| size_bytes == Some(&it.size_bytes)) {
                Some(&fingerprint) => drop(entry.objects.insert(name, fingerprint)),
                None => {
                    let is_present = size_bytes.is_some();
                    steps.push((
                        expected.size_bytes(),
                        copy_object(source.store, &to, name, expected, is_present, transfer),
                    ));
                }
            }
        }
        let mut copied_bytes = 0;
        for (name, fingerprint, is_copied) in transfer.run(steps).await? {
            copied_bytes += if is_copied { fingerprint.size_bytes } else { 0 };
            entry.objects.insert(name, fingerprint);
        }
        let bytes = Bytes::from(manifest.encode());
        entry.objects.insert(checkpoint.manifest.clone(), Fingerprint::of(&bytes, &transfer.cores).await);
        copied_bytes += bytes.len() as u64;
        to.put(&checkpoint.manifest, bytes).await?;

        if keep.is_some() {
            let catalog = &manifest.state.catalog;
            let first_unfinished = catalog.jobs.keys().next().unwrap_or(&catalog.next.job);
            entry.frontier.advance(catalog.epoch, *first_unfinished, checkpoint.lsn.next());
            let of_other_clusters = present.keys().filter(|name| name.epoch() != Some(catalog.epoch));
            of_other_clusters.chain(inherited.keys()).for_each(|name| entry.frontier.pass(name));
        }
        Ok(NewSnapshot { number, entry, copied_bytes, keep })
    }

    /// Makes it the latest snapshot, unless another has been added since it began.
    pub async fn commit(&self, NewSnapshot { number, entry, .. }: &NewSnapshot) -> Result<()> {
        let overtaken = || Err(refusal("another backup to this place has just finished"));
        let is_overtaken = async || Ok::<_, Error>(self.numbers().await?.last() > Some(number));
        let present = self.sizes().await?;
        if is_overtaken().await? {
            return overtaken();
        } else if let Some(name) = entry.stored_names().find(|name| !present.contains_key(name)) {
            return Err(Error::retry(format!("{name} has just been deleted from the backup; run it again")));
        }
        match self.store.put_if_absent(&entry_name(*number), BACKUP_ENTRY.encode(entry).into()).await? {
            // The number may have been free only because later backups had taken it, and dropped it again.
            PutOutcome::Won if is_overtaken().await? => {
                self.store.delete(&[entry_name(*number)]).await.and(overtaken())
            }
            PutOutcome::Won => Ok(()),
            PutOutcome::Lost(_) => overtaken(),
        }
    }

    /// By the names that they have here. Whatever else lies in the place is not the backup's.
    pub(super) async fn sizes(&self) -> Result<BTreeMap<ObjectName, u64>> {
        let listed = self.store.list(&"".into()).await?.into_iter();
        let ours = listed.filter(|it| is_of_a_cluster(&it.name) || number_of_copy(&it.name).is_some());
        Ok(ours.map(|it| (it.name, it.size_bytes)).collect())
    }

    async fn last_sound_entry(&self, numbers: &[u64]) -> Result<Option<(u64, BackupEntry)>> {
        for &number in numbers.iter().rev() {
            match self.entry(number).await {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {}
                entry => return Ok(Some((number, entry?))),
            }
        }
        Ok(None)
    }
}

/// Also says whether it was copied. One that an interrupted backup has left is only verified.
async fn copy_object(
    from: &Store,
    to: &Store,
    name: ObjectName,
    expected: Arc<Expected>,
    is_present: bool,
    ObjectTransfer { cores, .. }: &ObjectTransfer,
) -> Result<(ObjectName, Fingerprint, bool)> {
    if is_present {
        match expected.read(to, cores, &name).await {
            Err(damage) if damage.kind == ErrorKind::Corrupt => to.delete(std::slice::from_ref(&name)).await?,
            left => return Ok((name, Fingerprint::of(&left?, cores).await, false)),
        }
    }
    let bytes = expected.read(from, cores, &name).await.map_err(|error| error.context("in the cluster's store"))?;
    let (fingerprint, put) = futures::join!(Fingerprint::of(&bytes, cores), to.put(&name, bytes.clone()));
    put.map(|()| (name, fingerprint, true))
}
