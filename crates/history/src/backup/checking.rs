//! Checks a backup, while other commands may add snapshots to it and drop them.
//!
//! An entry is deleted before its objects. So what a snapshot lacks is damage only if the snapshot is still there afterwards.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::FutureExt;
use silt_core::{Epoch, ErrorKind, ObjectName, Result};
use silt_delta::checkpoint::Manifest;

use super::{Backup, BackupEntry, LINEAGE, refusal};
use crate::ObjectTransfer;
use crate::check::{Findings, ObjectCheck};

/// What is wrong with each object that has been read, if anything, by the name that it has in the backup.
type Verdicts = BTreeMap<ObjectName, Option<String>>;

impl Backup {
    /// Verifies every object of every snapshot, and then the rows of the latest. Also gives the numbers of the snapshots that it has read.
    pub async fn check(&self, transfer: &ObjectTransfer) -> Result<(Findings, Vec<u64>)> {
        let mut verdicts = Verdicts::new();
        loop {
            let (mut found, mut latest) = (BTreeMap::new(), None);
            for number in self.numbers().await? {
                let mut findings = Findings::default();
                latest = findings.note(self.entry_if_present(number).await)?.flatten();
                if let Some(entry) = &latest {
                    findings.problems = self.damage_in(entry, &mut verdicts, transfer).await?;
                }
                found.insert(number, findings);
            }
            let (&last, of_last) =
                found.iter_mut().next_back().ok_or_else(|| refusal("it holds no finished backup"))?;
            if let Some(entry) = latest.filter(|_| of_last.problems.is_empty()) {
                *of_last = self.check_rows(&entry, transfer).await?;
            }
            let (live_rows, undecoded) = (of_last.live_rows, std::mem::take(&mut of_last.undecoded));

            let remaining = self.numbers().await?;
            if !remaining.contains(&last) {
                // A later backup has taken the place of all that was read. It shares most of their objects.
                verdicts.retain(|_, damage| damage.is_none());
                continue;
            }
            found.retain(|number, _| remaining.contains(number));
            let numbers = found.keys().copied().collect();
            let mut findings =
                Findings { live_rows, undecoded, problems: found.into_values().flat_map(|it| it.problems).collect() };
            let name = ObjectName::backup();
            let decode = |bytes: Bytes| LINEAGE.decode::<Epoch>(&bytes).map_err(|error| error.context(&name));
            findings.note(self.store.get(&name).await.and_then(decode))?;
            return Ok((findings, numbers));
        }
    }

    async fn damage_in(
        &self,
        entry: &BackupEntry,
        verdicts: &mut Verdicts,
        transfer: &ObjectTransfer,
    ) -> Result<BTreeSet<String>> {
        let objects = Vec::from_iter(entry.stored_names().zip(entry.objects.values().copied()));
        let reads = objects.iter().filter(|(name, _)| !verdicts.contains_key(name)).map(|(name, fingerprint)| {
            let verdict = |outcome: Result<Bytes>| match outcome {
                Err(error) if error.kind != ErrorKind::Corrupt => Err(error),
                outcome => Ok((name.clone(), outcome.err().map(|damage| damage.message))),
            };
            (fingerprint.size_bytes, self.read(name, *fingerprint, &transfer.cores).map(verdict))
        });
        let read = transfer.run(reads.collect()).await?;
        verdicts.extend(read);
        Ok(objects.iter().filter_map(|(name, _)| verdicts[name].clone()).collect())
    }

    async fn check_rows(&self, entry: &BackupEntry, transfer: &ObjectTransfer) -> Result<Findings> {
        let (store, mut findings) = (self.store_of(entry), Findings::default());
        match findings.note(Manifest::read(&store, &entry.checkpoint).await)? {
            Some(manifest) => ObjectCheck::new(&store, transfer).rows(&manifest).await,
            None => Ok(findings),
        }
    }
}
