//! Which keys were written lately, for validating read sets. It is a bounded ring of the hashes that batches already
//! carry.
//!
//! A write only appends to the ring. Validation does the comparing, and only with the batches after the read set's
//! `since`:
//!
//! ```text
//! ring       … 40: orders{a, b}   41: games{c}   43: orders{d}
//! read set   orders since 40, keys {a, d}        conflicting keys {d}
//! ```
//!
//! It may report a false conflict, because hashes collide, and a change that lost to a newer version still counts. It
//! never misses a true one: each table remembers the last of its writes that the ring has dropped, and a read set that
//! is older than that write conflicts on all its keys.

use std::collections::BTreeMap;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, Lsn, TableId};

/// What a batch costs the ring beyond its hashes.
const BATCH_BYTES: usize = 96;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecentWrites {
    ring: Vector<(Lsn, TableId, KeyHashes)>,
    size_bytes: usize,
    capacity_bytes: usize,
    tables: BTreeMap<TableId, Marks>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Marks {
    last_write: Lsn,
    lost_through: Lsn,
}

fn size_bytes(hashes: &KeyHashes) -> usize {
    BATCH_BYTES + hashes.len() * size_of::<KeyHash>()
}

impl RecentWrites {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { ring: Vector::new(), size_bytes: 0, capacity_bytes, tables: BTreeMap::new() }
    }

    /// The most keys of one transaction that are worth keeping. More would push out those of every other transaction.
    pub fn max_keys(&self) -> usize {
        self.capacity_bytes / size_of::<KeyHash>() / 4
    }

    pub fn last_writes(&self) -> impl Iterator<Item = (TableId, Lsn)> {
        self.tables.iter().map(|(table, marks)| (*table, marks.last_write))
    }

    pub fn last_write(&self, table: TableId) -> Lsn {
        self.tables.get(&table).map_or(Lsn::ZERO, |marks| marks.last_write)
    }

    pub fn note_keys(&mut self, lsn: Lsn, table: TableId, hashes: KeyHashes) {
        assert!(self.ring.back().is_none_or(|(last, ..)| *last <= lsn), "the ring is in LSN order");
        let marks = self.tables.entry(table).or_insert(Marks { last_write: lsn, lost_through: Lsn::ZERO });
        marks.last_write = lsn;
        self.size_bytes += size_bytes(&hashes);
        self.ring.push_back((lsn, table, hashes));
        self.forget_through(Lsn::ZERO);
    }

    /// Drops the batches up to `stale`, and as many more as it takes to fit the capacity.
    pub fn forget_through(&mut self, stale: Lsn) {
        while self.ring.front().is_some_and(|(lsn, ..)| *lsn <= stale || self.size_bytes > self.capacity_bytes)
            && let Some((lsn, table, hashes)) = self.ring.pop_front()
        {
            self.size_bytes -= size_bytes(&hashes);
            if let Some(marks) = self.tables.get_mut(&table) {
                marks.lost_through = marks.lost_through.max(lsn);
            }
        }
    }

    pub fn note_every_key(&mut self, lsn: Lsn, table: TableId) {
        self.tables.insert(table, Marks { last_write: lsn, lost_through: lsn });
    }

    pub fn drop_table(&mut self, table: TableId) {
        self.tables.remove(&table);
    }

    /// Those of `keys` (or of all keys) that may have been written after `since`, sorted. `None` if it cannot tell.
    pub fn conflicting_keys(&self, table: TableId, since: Lsn, keys: Option<&KeyHashes>) -> Option<KeyHashes> {
        if keys.is_some_and(KeyHashes::is_empty) {
            return Some(KeyHashes::default());
        }
        let Some(marks) = self.tables.get(&table).filter(|marks| marks.last_write > since) else {
            return Some(KeyHashes::default());
        };
        if marks.lost_through > since {
            return None;
        }
        let batches = self.ring.iter().rev().take_while(|(lsn, ..)| *lsn > since);
        let written = batches.filter(|(_, written, _)| *written == table).flat_map(|(.., hashes)| hashes.iter());
        let mut conflicting_keys: Vec<_> = match keys {
            Some(keys) => {
                let keys: hashbrown::HashSet<_> = keys.iter().collect();
                written.filter(|hash| keys.contains(hash)).collect()
            }
            None => written.collect(),
        };
        conflicting_keys.sort_unstable();
        conflicting_keys.dedup();
        Some(conflicting_keys.into_iter().collect())
    }
}
