//! A backup: kept checkpoints in another store, which share the objects that they have in common.
//!
//! ```text
//! silt-backup           says whose backup this is
//! snapshots/{n}         an entry: a manifest's name, and the size and checksum of each object that it needs
//! {epoch}/…             those objects, under the names that the cluster gave them
//! ```
//!
//! A name is never reused, so an object that is there need not be copied. An entry is put last and deleted first, so whenever a
//! backup is interrupted, each entry has all its objects.

mod adding;
mod restoring;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Checkpoint;
use silt_core::envelope::Format;
use silt_core::error::SqlState;
use silt_core::{Error, ObjectName, Result, UnixMillis};
use silt_delta::checkpoint::Manifest;
use silt_host::Cores;
use silt_store::Store;

use crate::ObjectTransfer;
use crate::check::Findings;
use crate::restore_point::write_moment;

pub(crate) const BACKUP_ENTRY: Format = Format { name: "an entry of a backup", magic: *b"SBAK" };
/// The epoch of the first cluster of those that were restored one from another.
pub(crate) const LINEAGE: Format = Format { name: "the lineage of a backup", magic: *b"SLIN" };
pub(crate) const ENTRIES: &str = "snapshots";

pub struct Backup {
    store: Store,
}

/// One snapshot in a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupEntry {
    pub checkpoint: Checkpoint,
    at: UnixMillis,
    objects: BTreeMap<ObjectName, Fingerprint>,
}

impl std::fmt::Display for BackupEntry {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write_moment(out, self.at, self.checkpoint.lsn)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fingerprint {
    size_bytes: u64,
    checksum: u64,
}

impl Fingerprint {
    async fn of(bytes: &Bytes, cores: &Cores) -> Self {
        let (size_bytes, bytes) = (bytes.len() as u64, bytes.clone());
        Self { size_bytes, checksum: cores.background(move || xxhash_rust::xxh3::xxh3_64(&bytes)).await }
    }
}

fn entry_name(number: u64) -> ObjectName {
    format!("{ENTRIES}/{number:08}").as_str().into()
}

fn refusal(why: impl ToString) -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, why)
}

impl Backup {
    pub fn new(store: Store) -> Self {
        Self { store }
    }

    /// The numbers of its snapshots, oldest first.
    pub async fn numbers(&self) -> Result<Vec<u64>> {
        let listed = self.store.list(&ENTRIES.into()).await?;
        Ok(listed
            .iter()
            .filter_map(|it| it.name.as_str().strip_prefix(ENTRIES)?.strip_prefix('/')?.parse().ok())
            .collect())
    }

    /// The snapshot with this number, or else the latest.
    pub async fn choose(&self, number: Option<u64>) -> Result<(u64, BackupEntry)> {
        let numbers = self.numbers().await?;
        let latest = numbers.last().ok_or_else(|| refusal("it holds no finished backup"))?;
        let number = number.unwrap_or(*latest);
        if !numbers.contains(&number) {
            return Err(refusal(format!("it has no snapshot {number}, only those from {} to {latest}", numbers[0])));
        }
        Ok((number, self.entry(number).await?))
    }

    async fn entry(&self, number: u64) -> Result<BackupEntry> {
        let name = entry_name(number);
        BACKUP_ENTRY.decode(&self.store.get(&name).await?).map_err(|error| error.context(&name))
    }

    async fn read(&self, name: &ObjectName, expected: Fingerprint, cores: &Cores) -> Result<Bytes> {
        let bytes = self.store.get(name).await?;
        if Fingerprint::of(&bytes, cores).await != expected {
            return Err(Error::corrupt(format!("{name} is not as it was when it was backed up")));
        }
        Ok(bytes)
    }

    /// Verifies every object of every snapshot, and then the rows of the latest.
    pub async fn check(&self, transfer: &ObjectTransfer) -> Result<Findings> {
        let (mut findings, mut objects) = (Findings::default(), BTreeMap::new());
        for number in self.numbers().await? {
            objects.extend(findings.note(self.entry(number).await)?.into_iter().flat_map(|entry| entry.objects));
        }
        let reads = objects
            .iter()
            .map(|(name, &it)| (it.size_bytes, self.read(name, it, &transfer.cores).map(|it| Ok(it.map(drop)))));
        for outcome in transfer.run(reads.collect()).await? {
            findings.note(outcome)?;
        }
        if findings.problems.is_empty() {
            let manifest = Manifest::read(&self.store, &self.choose(None).await?.1.checkpoint).await?;
            findings.check_rows(&self.store, &manifest, transfer).await?;
        }
        Ok(findings)
    }
}
