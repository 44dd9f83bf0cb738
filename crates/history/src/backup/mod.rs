//! A backup: kept checkpoints in another store, which share the objects that they have in common.
//!
//! ```text
//! silt-backup           says whose backup this is
//! snapshots/{n}         an entry: a manifest's name, and the size and checksum of each object that it needs
//! {epoch}/…             those objects, under the names that the cluster gave them
//! again/{n}/{epoch}/…   those that snapshot n needed after an earlier one had [let them go](pruning)
//! ```
//!
//! A name is never reused, so an object that is there need not be copied. An entry is put last and deleted first, so whenever a
//! backup is interrupted, each entry has all its objects.

mod adding;
mod checking;
mod continuity;
mod ownership;
mod pruning;
mod restoring;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Checkpoint;
use silt_core::envelope::Format;
use silt_core::error::SqlState;
use silt_core::{Epoch, Error, ObjectName, Result, UnixMillis};
use silt_host::Cores;
use silt_store::Store;

pub use self::adding::NewSnapshot;
pub use self::continuity::{DAYS_SPARED, RunIds};
pub use self::ownership::Home;
use self::ownership::Ownership;
use self::pruning::Frontier;
pub use self::pruning::Pruned;
use crate::restore_point::write_moment;

pub(crate) const BACKUP_ENTRY: Format = Format { name: "an entry of a backup", magic: *b"SBAK" };
/// The epoch of the first cluster of those that were restored one from another.
pub(crate) const LINEAGE: Format = Format { name: "the lineage of a backup", magic: *b"SLIN" };
pub(crate) const ENTRIES: &str = "snapshots";
pub(crate) const COPIES: &str = "again";

pub struct Backup {
    store: Store,
}

/// A checkpoint to back up, which its cluster must keep meanwhile.
pub struct BackupSource<'a> {
    pub store: &'a Store,
    pub home: Home,
    /// Those of its log nodes.
    pub runs: RunIds,
    pub checkpoint: &'a Checkpoint,
    /// Whether an operator says that the other copies of the cluster are gone, so that their snapshots are now this one's.
    pub takes_over: bool,
}

/// One snapshot in a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupEntry {
    pub checkpoint: Checkpoint,
    at: UnixMillis,
    objects: BTreeMap<ObjectName, Fingerprint>,
    /// The objects that are not under their own names, each with the number of the snapshot that copied it.
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    copied_again: BTreeMap<ObjectName, u64>,
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    frontier: Frontier,
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    ownership: Ownership,
}

impl BackupEntry {
    /// That of the cluster that made it.
    fn epoch(&self) -> Epoch {
        self.checkpoint.manifest.epoch().unwrap_or(Epoch(0))
    }

    fn stored_name(&self, name: &ObjectName) -> ObjectName {
        let copy = |number| format!("{COPIES}/{number:08}/{name}").as_str().into();
        self.copied_again.get(name).map_or_else(|| name.clone(), copy)
    }

    fn stored_names(&self) -> impl Iterator<Item = ObjectName> {
        self.objects.keys().map(|name| self.stored_name(name))
    }
}

/// The snapshot in the name of an object that was copied again.
fn number_of_copy(stored: &ObjectName) -> Option<u64> {
    let (number, name) = stored.as_str().strip_prefix(COPIES)?.strip_prefix('/')?.split_once('/')?;
    number.parse().ok().filter(|_| is_of_a_cluster(&name.into()))
}

/// Whether a job or a checkpoint gave this name.
fn is_of_a_cluster(name: &ObjectName) -> bool {
    name.epoch().is_some() && name.publisher().is_some()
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

    /// The snapshot with this number, or else the latest, unless that may be a rehearsal's.
    pub async fn choose(&self, wanted: Option<u64>) -> Result<(u64, BackupEntry)> {
        let (number, entry) = self.numbered_or_latest(wanted).await?;
        if wanted.is_none() {
            entry.check_undisputed(number)?;
        }
        Ok((number, entry))
    }

    async fn numbered_or_latest(&self, number: Option<u64>) -> Result<(u64, BackupEntry)> {
        let numbers = self.numbers().await?;
        let latest = numbers.last().ok_or_else(|| refusal("it holds no finished backup"))?;
        let number = number.unwrap_or(*latest);
        if !numbers.contains(&number) {
            return Err(refusal(format!("it has no snapshot {number}, only those from {} to {latest}", numbers[0])));
        }
        Ok((number, self.entry(number).await?))
    }

    async fn entry(&self, number: u64) -> Result<BackupEntry> {
        let dropped = || Error::retry(format!("another backup has just dropped snapshot {number}; run it again"));
        self.entry_if_present(number).await?.ok_or_else(dropped)
    }

    async fn entry_if_present(&self, number: u64) -> Result<Option<BackupEntry>> {
        let name = entry_name(number);
        let decode = |bytes: Bytes| BACKUP_ENTRY.decode(&bytes).map_err(|error| error.context(&name));
        self.store.get_if_present(&name).await?.map(decode).transpose()
    }

    /// The backup as a store that has a snapshot's objects under their own names.
    fn store_of(&self, entry: &BackupEntry) -> Store {
        self.store.with_aliases(entry.copied_again.keys().map(|name| (name.clone(), entry.stored_name(name))).collect())
    }

    async fn read(&self, name: &ObjectName, expected: Fingerprint, cores: &Cores) -> Result<Bytes> {
        let bytes = self.store.get(name).await?;
        if Fingerprint::of(&bytes, cores).await != expected {
            return Err(Error::corrupt(format!("{name} is not as it was when it was backed up")));
        }
        Ok(bytes)
    }
}
