//! The delta's key index: a hash table from each key to its live row in the tablet's chunks.
//!
//! It stores no keys. An entry is a hash and a row pointer, 16 bytes in all, and a match is confirmed against the key
//! list of the chunk that it points into. Collisions are resolved by linear probing.
//!
//! A library's table would not do, because apply needs three things. An entry's cache line can be prefetched. No call
//! rehashes more than one small shard, however big the delta is. And the entries for the rows that a fold has taken are
//! *frozen* in a separate table, so that the swap can drop them all at once.

use std::collections::BTreeMap;

use silt_core::{KeyHash, Position};
use silt_part::prefetch;

use super::chunk::Chunk;

/// A table is one shard until it has this many entries, and then that many shards.
const SHARD_FROM: usize = 8192;
const SHARDS: usize = 128;
const FEWEST_SLOTS: usize = 8;

/// A row of the delta: its chunk's serial, and 16 bits of position. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPointer(u64);

impl RowPointer {
    pub fn new(serial: u64, position: Position) -> Self {
        Self((serial + 1) << 16 | u64::from(position.0))
    }

    pub fn serial(self) -> u64 {
        (self.0 >> 16) - 1
    }

    pub fn position(self) -> Position {
        Position(self.0 as u16 as u32)
    }
}

#[derive(Default)]
pub struct KeyMap {
    /// The rows of chunks before `fresh_from`, which a fold has taken, or once took.
    taken: HashTable,
    fresh: HashTable,
    fresh_from: u64,
}

impl KeyMap {
    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        self.fresh.prefetch(hash);
        self.taken.prefetch(hash);
    }

    #[inline]
    pub fn get(&self, hash: KeyHash, key: &[u8], chunks: &BTreeMap<u64, Chunk>) -> Option<RowPointer> {
        let is_it = |place: RowPointer| chunks[&place.serial()].keys.get(place.position()) == key;
        self.fresh.find(hash, is_it).or_else(|| self.taken.find(hash, is_it))
    }

    /// Records that the key that was at `old`, if anywhere, is now at `new`, if anywhere.
    #[inline]
    pub fn update(&mut self, hash: KeyHash, old: Option<RowPointer>, new: Option<RowPointer>) {
        if let Some(old) = old {
            // A row that replaces another is always in a fresh chunk.
            if let Some(new) = new.filter(|_| old.serial() >= self.fresh_from) {
                return self.fresh.repoint(hash, old, new);
            }
            self.table_of(old).remove(hash, old);
        }
        if let Some(new) = new {
            self.table_of(new).insert(hash, new);
        }
    }

    /// Freezes all entries, because a fold has taken every chunk. `serial` is one past the last of those chunks.
    pub fn freeze(&mut self, serial: u64) {
        // There are frozen entries already only if an earlier fold was aborted. The smaller table joins the larger.
        let mut smaller = std::mem::take(&mut self.fresh);
        if smaller.len > self.taken.len {
            std::mem::swap(&mut smaller, &mut self.taken);
        }
        smaller.iter().for_each(|(hash, place)| self.taken.insert(hash, place));
        self.fresh_from = serial;
    }

    pub fn drop_frozen(&mut self) {
        self.taken = HashTable::default();
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyHash, RowPointer)> {
        self.taken.iter().chain(self.fresh.iter())
    }

    pub fn len(&self) -> usize {
        self.taken.len + self.fresh.len
    }

    /// An estimate, which includes the average share of empty slots.
    pub fn size_bytes(&self) -> u64 {
        30 * self.len() as u64
    }

    #[inline]
    fn table_of(&mut self, place: RowPointer) -> &mut HashTable {
        if place.serial() < self.fresh_from { &mut self.taken } else { &mut self.fresh }
    }
}

#[derive(Default)]
struct HashTable {
    /// None, one, or [`SHARDS`]. A hash's lowest bits choose: all the keys of a tablet share its highest.
    shards: Vec<Shard>,
    len: usize,
}

impl HashTable {
    #[inline]
    fn shard_of(&self, hash: KeyHash) -> usize {
        hash.0 as usize & self.shards.len().wrapping_sub(1)
    }

    #[inline]
    fn prefetch(&self, hash: KeyHash) {
        if let Some(shard) = self.shards.get(self.shard_of(hash)) {
            let home = shard.home(hash.0);
            prefetch(&shard.slots[home..shard.slots.len().min(home + 3)]);
        }
    }

    #[inline]
    fn find(&self, hash: KeyHash, is_it: impl Fn(RowPointer) -> bool) -> Option<RowPointer> {
        let shard = self.shards.get(self.shard_of(hash))?;
        shard.find(hash, is_it).map(|at| RowPointer(shard.slots[at][1]))
    }

    #[inline]
    fn insert(&mut self, hash: KeyHash, place: RowPointer) {
        if self.shards.is_empty() {
            self.shards.push(Shard::of(FEWEST_SLOTS));
        } else if self.len == SHARD_FROM && self.shards.len() == 1 {
            let shards = (0..SHARDS).map(|_| Shard::of(4 * SHARD_FROM / SHARDS)).collect();
            let whole = std::mem::replace(self, Self { shards, len: 0 });
            whole.iter().for_each(|(hash, place)| self.insert(hash, place));
        }
        let shard = self.shard_of(hash);
        self.shards[shard].insert([hash.0, place.0]);
        self.len += 1;
    }

    #[inline]
    fn repoint(&mut self, hash: KeyHash, old: RowPointer, new: RowPointer) {
        let (shard, at) = self.slot_of(hash, old);
        shard.slots[at][1] = new.0;
    }

    #[inline]
    fn remove(&mut self, hash: KeyHash, place: RowPointer) {
        let (shard, at) = self.slot_of(hash, place);
        shard.remove(at);
        self.len -= 1;
    }

    #[inline]
    fn slot_of(&mut self, hash: KeyHash, place: RowPointer) -> (&mut Shard, usize) {
        let shard = self.shard_of(hash);
        let at = self.shards[shard].find(hash, |other| other == place).expect("a live row is in the map");
        (&mut self.shards[shard], at)
    }

    fn iter(&self) -> impl Iterator<Item = (KeyHash, RowPointer)> {
        let slots = self.shards.iter().flat_map(|shard| &shard.slots);
        slots.filter(|slot| **slot != EMPTY).map(|&[hash, place]| (KeyHash(hash), RowPointer(place)))
    }
}

/// An entry lies at its hash's home, or after it with no empty slot between. At least a quarter of them are empty.
struct Shard {
    slots: Box<[MapEntry]>,
    len: usize,
}

/// A hash and a place.
type MapEntry = [u64; 2];
const EMPTY: MapEntry = [0; 2];

impl Shard {
    fn of(slots: usize) -> Self {
        Self { slots: vec![EMPTY; slots].into(), len: 0 }
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.slots.len() - 1)
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        self.wrap(hash as usize / SHARDS)
    }

    #[inline]
    fn find(&self, hash: KeyHash, is_it: impl Fn(RowPointer) -> bool) -> Option<usize> {
        let mut at = self.home(hash.0);
        loop {
            match self.slots[at] {
                [_, 0] => return None,
                [other, place] if other == hash.0 && is_it(RowPointer(place)) => return Some(at),
                _ => at = self.wrap(at + 1),
            }
        }
    }

    #[inline]
    fn insert(&mut self, entry: MapEntry) {
        if 4 * (self.len + 1) > 3 * self.slots.len() {
            self.grow();
        }
        self.put(entry);
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Self::of(2 * self.slots.len()));
        old.slots.iter().filter(|slot| **slot != EMPTY).for_each(|&entry| self.put(entry));
    }

    #[inline]
    fn put(&mut self, entry: MapEntry) {
        let mut at = self.home(entry[0]);
        while self.slots[at][1] != 0 {
            at = self.wrap(at + 1);
        }
        self.slots[at] = entry;
        self.len += 1;
    }

    /// Deletes by backward shifting: each later entry that a probe would no longer reach is moved into the gap.
    #[inline]
    fn remove(&mut self, mut gap: usize) {
        let mut at = self.wrap(gap + 1);
        while self.slots[at][1] != 0 {
            if self.wrap(at.wrapping_sub(self.home(self.slots[at][0]))) >= self.wrap(at.wrapping_sub(gap)) {
                self.slots[gap] = self.slots[at];
                gap = at;
            }
            at = self.wrap(at + 1);
        }
        self.slots[gap] = EMPTY;
        self.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_table_keeps_what_a_list_does_through_collisions_growth_and_sharding() {
        let (mut random, mut table, mut list) = (SmallRng::seed_from_u64(1), HashTable::default(), Vec::new());
        for serial in 0..60_000 {
            if !list.is_empty() && random.random_ratio(2, 5) {
                let (hash, place) = list.swap_remove(random.random_range(0..list.len()));
                table.remove(hash, place);
                assert_eq!(table.find(hash, |other| other == place), None);
            } else {
                list.push((KeyHash::of(&random.random::<u16>().to_le_bytes()), RowPointer::new(serial, Position(0))));
                table.insert(list[list.len() - 1].0, list[list.len() - 1].1);
            }
        }
        assert!(list.iter().all(|&(hash, place)| table.find(hash, |other| other == place) == Some(place)));
        assert_eq!((table.shards.len(), table.len, table.iter().count()), (SHARDS, list.len(), list.len()));
    }
}
