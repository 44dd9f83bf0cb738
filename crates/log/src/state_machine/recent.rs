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
//! One [`Search`] of the ring serves all the read sets of an entry, so that deciding it never costs their number times the
//! size of the ring.
//!
//! It may report a false conflict, because hashes collide, and a change that lost to a newer version still counts. It
//! never misses a true one: each table remembers the last of its writes that the ring has dropped, and a read set that
//! is older than that write conflicts on all its keys.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use imbl::Vector;
use serde::{Deserialize, Serialize};
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, Lsn, TableId};

use crate::ReadSet;

/// What a batch costs the ring beyond its hashes.
const BATCH_BYTES: usize = 96;
/// A conflict on more keys than this does not name them, because all commits would wait while they were sorted.
const MAX_LISTED_KEYS: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecentWrites {
    ring: Vector<(Lsn, TableId, KeyHashes)>,
    size_bytes: usize,
    capacity_bytes: usize,
    tables: BTreeMap<TableId, Marks>,
    /// No table has lost a later write since this was loaded. It only spares a look at every table.
    #[serde(skip)]
    last_loss: Option<Lsn>,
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
        Self { ring: Vector::new(), size_bytes: 0, capacity_bytes, tables: BTreeMap::new(), last_loss: None }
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
            self.last_loss = self.last_loss.max(Some(lsn));
            if let Some(marks) = self.tables.get_mut(&table) {
                marks.lost_through = marks.lost_through.max(lsn);
            }
        }
    }

    pub fn note_every_key(&mut self, lsn: Lsn, table: TableId) {
        self.tables.insert(table, Marks { last_write: lsn, lost_through: lsn });
        self.last_loss = Some(lsn);
    }

    /// The writes of the latest entry, which is `lsn`. `None` stands for every key of its table.
    pub fn written_at(&self, lsn: Lsn) -> impl Iterator<Item = (TableId, Option<&KeyHashes>)> {
        let kept = self.after(Lsn(lsn.0 - 1)).map(|(_, table, hashes)| (*table, Some(hashes)));
        let tables = (self.last_loss == Some(lsn)).then_some(&self.tables).into_iter().flatten();
        kept.chain(tables.filter(move |(_, marks)| marks.lost_through == lsn).map(|(table, _)| (*table, None)))
    }

    pub fn drop_table(&mut self, table: TableId) {
        self.tables.remove(&table);
    }

    /// Finds the last writes of the keys of all these read sets, in one pass over the ring.
    pub fn search<'a>(&self, read_sets: impl Iterator<Item = &'a ReadSet>) -> Search {
        let mut search = Search { tables: BTreeMap::new(), listing_bytes: self.capacity_bytes };
        let mut since = Lsn(u64::MAX);
        for read_set in read_sets {
            let keys = read_set.keys.iter().flat_map(KeyHashes::iter);
            let unwritten = LastKeyWrites { any_key: Lsn::ZERO, keys: HashMap::new() };
            search.tables.entry(read_set.table).or_insert(unwritten).keys.extend(keys.map(|hash| (hash, Lsn::ZERO)));
            if self.last_write(read_set.table) > read_set.since {
                since = since.min(read_set.since);
            }
        }
        self.after(since).for_each(|(lsn, table, hashes)| search.note(*lsn, *table, hashes));
        search
    }

    fn after(&self, since: Lsn) -> impl Iterator<Item = &(Lsn, TableId, KeyHashes)> {
        self.ring.iter().rev().take_while(move |(lsn, ..)| *lsn > since)
    }

    /// Those of a read set's keys that may have been written since, sorted. `None` if it cannot tell. The read set must be
    /// among those that were searched for.
    pub fn conflicting_keys(&self, read_set: &ReadSet, search: &mut Search) -> Option<KeyHashes> {
        let &ReadSet { table, since, ref keys, .. } = read_set;
        if keys.as_ref().is_some_and(KeyHashes::is_empty) {
            return Some(KeyHashes::default());
        }
        let Some(marks) = self.tables.get(&table).filter(|marks| marks.last_write > since) else {
            return Some(KeyHashes::default());
        };
        if marks.lost_through > since {
            return None;
        }
        let found = search.tables.get(&table)?;
        let mut conflicting_keys = Vec::new();
        if let Some(keys) = keys {
            conflicting_keys.extend(keys.iter().filter(|hash| found.keys.get(hash).is_none_or(|last| *last > since)));
        } else if found.any_key > since {
            for (_, written, hashes) in self.after(since) {
                let cost_bytes = if *written == table { size_bytes(hashes) } else { BATCH_BYTES };
                search.listing_bytes = search.listing_bytes.checked_sub(cost_bytes)?;
                conflicting_keys.extend(hashes.iter().take(if *written == table { usize::MAX } else { 0 }));
                if conflicting_keys.len() > MAX_LISTED_KEYS {
                    return None;
                }
            }
        }
        conflicting_keys.sort_unstable();
        conflicting_keys.dedup();
        Some(conflicting_keys.into_iter().collect())
    }
}

/// When the keys of one entry's read sets were last written.
pub(super) struct Search {
    tables: BTreeMap<TableId, LastKeyWrites>,
    /// How much more of the ring may be read to list the keys that conflict with read sets of whole tables.
    listing_bytes: usize,
}

struct LastKeyWrites {
    any_key: Lsn,
    keys: HashMap<KeyHash, Lsn>,
}

impl Search {
    /// It must be told of every batch that is written while it is in use.
    pub fn note(&mut self, lsn: Lsn, table: TableId, hashes: &KeyHashes) {
        let Some(found) = self.tables.get_mut(&table).filter(|_| !hashes.is_empty()) else { return };
        found.any_key = found.any_key.max(lsn);
        if !found.keys.is_empty() {
            for hash in hashes.iter() {
                if let Some(last) = found.keys.get_mut(&hash) {
                    *last = lsn.max(*last);
                }
            }
        }
    }
}
