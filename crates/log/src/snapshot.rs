//! The catalog at one LSN, and how a copy of it is brought up to date.

use std::mem::replace;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Edit};
use silt_core::{Error, Lsn, Result, TableId, TabletId};

use crate::compression::{Compression, decompress, plain_size};

/// An MVCC snapshot: one LSN for all tables, with the catalog as of that LSN. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub lsn: Lsn,
    pub catalog: Arc<Catalog>,
    last_writes: OrdMap<TableId, Lsn>,
}

impl Snapshot {
    /// The last entry that wrote to the table, loaded it or truncated it, or zero. Its rows have been the same ever since, though
    /// a swap may have moved them.
    pub fn last_write(&self, table: TableId) -> Lsn {
        self.last_writes.get(&table).copied().unwrap_or(Lsn::ZERO)
    }

    /// The tables whose last write differs. The cost follows their number, if this grew out of `earlier`.
    pub fn written_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = TableId> {
        changed(&earlier.last_writes, &self.last_writes)
    }

    /// The same for the tables that have come, gone or changed in the catalog.
    pub fn tables_changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = TableId> {
        changed(&earlier.catalog.tables, &self.catalog.tables)
    }

    /// The same for the tablets that have come, gone or changed in the catalog.
    pub fn tablets_changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = TabletId> {
        changed(&earlier.catalog.tablets, &self.catalog.tablets)
    }

    /// The snapshot at which a checkpoint began. That entry writes nothing, so no other snapshot has the same last writes.
    pub fn of_checkpoint(lsn: Lsn, catalog: Arc<Catalog>) -> Self {
        Self::new(lsn, catalog.clone(), catalog.tables.keys().map(|&table| (table, lsn)))
    }

    pub(crate) fn new(lsn: Lsn, catalog: Arc<Catalog>, last_writes: impl IntoIterator<Item = (TableId, Lsn)>) -> Self {
        Self { lsn, catalog, last_writes: last_writes.into_iter().collect() }
    }

    /// Moves this snapshot forward. Edits must have been requested at or before this snapshot's LSN.
    pub(crate) fn advance(&mut self, download: CatalogDownload) {
        match download {
            CatalogDownload::Whole { lsn, catalog, last_writes } if lsn > self.lsn => {
                *self = Self::new(lsn, catalog, last_writes.unpack(lsn));
            }
            CatalogDownload::Edits(update) if update.lsn > self.lsn => {
                for (lsn, edit) in update.edits.iter().filter(|(lsn, _)| *lsn > self.lsn) {
                    Arc::make_mut(&mut self.catalog).apply(*lsn, edit);
                    if let Edit::DropTable { table } = edit {
                        self.last_writes.remove(table);
                    }
                }
                self.last_writes.extend(update.last_writes.unpack(update.lsn));
                self.lsn = update.lsn;
            }
            _ => {}
        }
    }
}

fn changed<'a, K: Ord + Copy, V: PartialEq>(old: &'a OrdMap<K, V>, new: &'a OrdMap<K, V>) -> impl Iterator<Item = K> {
    old.diff(new).map(|item| match item {
        DiffItem::Add(key, _) | DiffItem::Remove(key, _) | DiffItem::Update { new: (key, _), .. } => *key,
    })
}

/// What has changed between the asker's LSN and `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotUpdate {
    pub lsn: Lsn,
    pub edits: Vec<(Lsn, Edit)>,
    pub last_writes: LastWrites,
}

/// What a read or a poll says of the catalog. It is small, since it shares its lane and its deadline with heartbeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    Update(SnapshotUpdate),
    /// The log has reached this LSN, and the asker needs a [`CatalogDownload`] to follow it.
    TooMuch(Lsn),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatalogDownload {
    Edits(SnapshotUpdate),
    /// For a client that has no catalog, or whose edits the log no longer has.
    Whole {
        lsn: Lsn,
        catalog: Arc<Catalog>,
        last_writes: LastWrites,
    },
}

impl CatalogDownload {
    pub fn into_snapshot(self) -> Result<Snapshot> {
        let Self::Whole { lsn, catalog, last_writes } = self else {
            return Err(Error::corrupt("a snapshot has no catalog"));
        };
        Ok(Snapshot::new(lsn, catalog, last_writes.unpack(lsn)))
    }
}

/// Some tables, each with its last write.
///
/// A stream to thousands of tables puts hundreds of them in every snapshot that the leader sends. So each is stored as
/// two small differences, which take a byte or two apiece: from the table before it, and from the update's LSN.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LastWrites(Vec<(u32, u64)>);

impl LastWrites {
    /// The tables must be in order, and no write may be later than `lsn`.
    pub fn pack(writes: Vec<(TableId, Lsn)>, lsn: Lsn) -> Self {
        let mut previous = 0;
        let differences = |(table, last): (TableId, Lsn)| (table.0 - replace(&mut previous, table.0), lsn.0 - last.0);
        Self(writes.into_iter().map(differences).collect())
    }

    fn unpack(self, lsn: Lsn) -> impl Iterator<Item = (TableId, Lsn)> {
        self.0.into_iter().scan(0_u32, move |table, (gap, age)| {
            *table = table.saturating_add(gap);
            Some((TableId(*table), Lsn(lsn.0.saturating_sub(age))))
        })
    }
}

/// A compressed [`CatalogDownload`]. It is cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackedDownload(Bytes);

impl PackedDownload {
    pub fn pack(download: &CatalogDownload) -> Self {
        Self(Compression::Zstd.compress(&postcard::to_io(download, Vec::new()).expect("writing to memory cannot fail")))
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn unpack(&self) -> Result<CatalogDownload> {
        postcard::from_bytes(&decompress(&self.0, plain_size(&self.0)?)?).map_err(Error::corrupt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two maps share all the nodes that the changes leave alone, and the comparison skips those.
    #[test]
    fn every_change_to_a_copy_of_a_map_is_found() {
        for len in [1, 40, 700] {
            let old: OrdMap<u32, u32> = (0..len).map(|key| (key, 0_u32)).collect();
            for key in 0..=len {
                let (mut written, mut dropped) = (old.clone(), old.clone());
                written.insert(key, 1);
                assert_eq!(Vec::from_iter(changed(&old, &written)), [key]);
                assert!(old != written, "{key} of {len}");

                let other = key * 7 % len;
                dropped.insert(key, 1);
                dropped.remove(&other);
                let both = std::collections::BTreeSet::from([key, other]);
                assert_eq!(Vec::from_iter(changed(&old, &dropped)), Vec::from_iter(both));
            }
        }
    }

    #[test]
    fn fuzz_packed_snapshot() {
        let catalog = Arc::new(Catalog::new(silt_core::Epoch(7)));
        let last_writes = LastWrites::pack(Default::default(), Lsn(9));
        let packed = PackedDownload::pack(&CatalogDownload::Whole { lsn: Lsn(9), catalog, last_writes });
        assert_eq!(packed.unpack().unwrap().into_snapshot().unwrap().lsn, Lsn(9));
        let plain = decompress(&packed.0, plain_size(&packed.0).unwrap()).unwrap();
        silt_fuzz::fuzz(&[plain.into(), packed.0.into()], |input| {
            PackedDownload(Bytes::copy_from_slice(input)).unpack().and_then(CatalogDownload::into_snapshot).ok();
            PackedDownload(Compression::Zstd.compress(input)).unpack().and_then(CatalogDownload::into_snapshot).ok();
        });
    }
}
