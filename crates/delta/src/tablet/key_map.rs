//! The delta's key index: a hash table from each key to its live row in the tablet's chunks.
//!
//! It stores no keys. An entry is a hash and a row pointer, 16 bytes in all, and a match is confirmed against the key
//! list of the chunk that it points into. A key of eight bytes needs no confirming, since [no other](has_unique_hash) of that
//! length has its hash. Collisions are resolved by linear probing.
//!
//! A library's table would not do, because apply needs three things. An entry's cache line can be prefetched. No call
//! rehashes more than one small shard, however big the delta is. And neither a swap nor a split visits any entry:
//!
//! - The map is a few *generations*, each for a run of chunks. A fold of all chunks usually starts a new one, and the
//!   older ones are then dropped whole.
//! - Any other entry of a folded chunk is *stale*. Look-ups ignore it, and [sweeps](super::sweep) remove it later.
//! - A split starts a generation that has a table for each child.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use silt_core::{KeyHash, Position};
use silt_part::{prefetch, prefetch_at};

use super::chunk::Chunk;
use super::partition::Partition;

/// A table is one shard until it has this many entries, and then that many shards.
const SHARD_FROM: usize = 8192;
const SHARDS: usize = 128;
const FEWEST_SLOTS: usize = 8;
/// An estimate, which includes the average share of empty slots.
const ENTRY_BYTES: u64 = 30;
/// A pass visits every entry, so it begins only when there are at most this many for each stale one.
const ENTRIES_PER_STALE: usize = 8;
/// A sweep stops at the end of the shard in which it has visited this many entries.
const ENTRIES_PER_SWEEP: usize = 1 << 18;

/// Every step of the hash function can be undone for a key of eight bytes, such as one integer. A test does so.
#[inline]
pub fn has_unique_hash(key: &[u8]) -> bool {
    key.len() == 8
}

/// A row of the delta: its chunk's serial, whether its key has a unique hash, and 16 bits of position. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPointer(NonZeroU64);

impl RowPointer {
    #[inline]
    pub fn new(serial: u64, position: Position, key: &[u8]) -> Self {
        let bits = (serial + 1) << 17 | u64::from(has_unique_hash(key)) << 16 | u64::from(position.0);
        Self(NonZeroU64::new(bits).expect("serials are small"))
    }

    #[inline]
    pub fn serial(self) -> u64 {
        (self.0.get() >> 17) - 1
    }

    #[inline]
    pub fn position(self) -> Position {
        Position(self.0.get() as u16 as u32)
    }

    /// Whether its row has this key, given that their hashes are equal.
    #[inline]
    fn has_key(self, key: &[u8], chunks: &BTreeMap<u64, Chunk>) -> bool {
        match has_unique_hash(key) {
            true => self.0.get() >> 16 & 1 == 1,
            false => chunks[&self.serial()].keys.get(self.position()) == key,
        }
    }
}

#[derive(Default)]
pub struct KeyMap {
    /// The generation that new rows go to.
    newest: Generation,
    /// Earlier generations that may have live rows, oldest first. There are at most two.
    older: Vec<Generation>,
    /// Generations whose entries are all stale, until they are [given up](Self::give_up_before).
    folded: Vec<Generation>,
    /// How many entries are not stale.
    live: usize,
    /// The entries of the chunks before this serial are stale.
    stale_before: u64,
    /// The entries of the chunks before this serial may be removed.
    given_up_before: u64,
    /// The serial before which the current or last pass of sweeps removes entries.
    pass_before: u64,
    is_in_pass: bool,
}

/// The entries of the chunks from `first_serial` up to the next generation's.
struct Generation {
    first_serial: u64,
    partition: Partition,
    /// One for each range of the partition.
    tables: Vec<HashTable>,
}

impl Default for Generation {
    fn default() -> Self {
        Self::new(0, Partition::default())
    }
}

impl Generation {
    fn new(first_serial: u64, partition: Partition) -> Self {
        let tables = (0..partition.ranges()).map(|_| HashTable::default()).collect();
        Self { first_serial, partition, tables }
    }

    #[inline]
    fn table(&self, hash: KeyHash) -> &HashTable {
        &self.tables[self.partition.range_of(hash)]
    }

    fn entries(&self) -> usize {
        self.tables.iter().map(|table| table.len).sum()
    }

    /// Moves one of its tables out, as a generation of its own.
    fn take_range(&mut self, range: usize) -> Self {
        let tables = vec![std::mem::take(&mut self.tables[range])];
        Self { first_serial: self.first_serial, partition: Partition::default(), tables }
    }
}

impl KeyMap {
    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        self.newest.table(hash).prefetch(hash);
        self.older.iter().for_each(|generation| generation.table(hash).prefetch(hash));
    }

    /// Asks only for what [`Self::get_again`] and [`Self::update`] will need.
    #[inline]
    pub fn prefetch_again(&self, hash: KeyHash, earlier: Option<RowPointer>) {
        self.newest.table(hash).prefetch(hash);
        if self.is_in_older(earlier) {
            self.older.iter().for_each(|generation| generation.table(hash).prefetch(hash));
        }
    }

    /// Call it once the entry has had time to arrive. It fetches the key with which [`Self::get`] will compare.
    #[inline]
    pub fn prefetch_key(&self, hash: KeyHash, chunks: &BTreeMap<u64, Chunk>) {
        if let Some(place) = self.find_live(hash, true, |_| true) {
            chunks[&place.serial()].keys.get(place.position()).first().into_iter().for_each(prefetch);
        }
    }

    /// The key's live row.
    #[inline]
    pub fn get(&self, hash: KeyHash, key: &[u8], chunks: &BTreeMap<u64, Chunk>) -> Option<RowPointer> {
        self.find_live(hash, true, |place| place.has_key(key, chunks))
    }

    /// The same, but quicker. [`Self::get`] has returned `earlier`, and nothing but writes has happened since.
    #[inline]
    pub fn get_again(
        &self,
        hash: KeyHash,
        key: &[u8],
        earlier: Option<RowPointer>,
        chunks: &BTreeMap<u64, Chunk>,
    ) -> Option<RowPointer> {
        self.find_live(hash, self.is_in_older(earlier), |place| Some(place) == earlier || place.has_key(key, chunks))
    }

    #[inline]
    fn is_in_older(&self, place: Option<RowPointer>) -> bool {
        place.is_some_and(|place| place.serial() < self.newest.first_serial)
    }

    #[inline(always)]
    fn find_live(&self, hash: KeyHash, may_be_older: bool, is_it: impl Fn(RowPointer) -> bool) -> Option<RowPointer> {
        let is_it = |place: RowPointer| place.serial() >= self.stale_before && is_it(place);
        let found = self.newest.table(hash).find(hash, is_it);
        if found.is_some() || !may_be_older {
            return found;
        }
        self.older.iter().find_map(|generation| generation.table(hash).find(hash, is_it))
    }

    /// Searches the stale entries too, whose chunks may be gone.
    pub fn find(&self, hash: KeyHash, is_it: impl Fn(RowPointer) -> bool) -> Option<RowPointer> {
        self.generations().find_map(|generation| generation.table(hash).find(hash, &is_it))
    }

    /// Records that the key that was at `old`, if anywhere, is now at `new`, if anywhere.
    #[inline]
    pub fn update(&mut self, hash: KeyHash, old: Option<RowPointer>, new: Option<RowPointer>) {
        if let Some(old) = old {
            // A row that replaces another is always in the newest generation.
            if let Some(new) = new.filter(|_| old.serial() >= self.newest.first_serial) {
                return self.table_of(hash, old).repoint(hash, old, new);
            }
            self.table_of(hash, old).remove(hash, old);
            self.live -= 1;
        }
        if let Some(new) = new {
            self.table_of(hash, new).insert(hash, new);
            self.live += 1;
        }
    }

    /// Notes that a fold has taken every chunk. `serial` is that of the next.
    pub fn begin_fold(&mut self, serial: u64) {
        // Each generation costs a write a cache miss, and folds may be aborted any number of times.
        if self.older.is_empty() && self.live > 0 {
            self.begin_generation(serial, self.newest.partition.clone());
        }
    }

    /// Keeps the entries of the chunks from `serial` on apart from earlier ones, and each range's apart from the others'.
    pub fn begin_generation(&mut self, serial: u64, partition: Partition) {
        self.older.push(std::mem::replace(&mut self.newest, Generation::new(serial, partition)));
    }

    pub fn partition(&self) -> &Partition {
        &self.newest.partition
    }

    /// Makes the entries of the chunks before `serial` stale. They had `live_rows` until now.
    pub fn end_fold(&mut self, serial: u64, live_rows: usize) {
        self.stale_before = serial;
        self.live -= live_rows;
        while !self.older.is_empty() && self.older.get(1).unwrap_or(&self.newest).first_serial <= serial {
            self.folded.push(self.older.remove(0));
        }
    }

    /// Moves out the map of one child of a split, which has `live_rows`.
    pub fn take_child(&mut self, range: usize, live_rows: usize) -> Self {
        let divided = self.older.iter_mut().filter(|generation| generation.partition == self.newest.partition);
        Self {
            older: divided.map(|generation| generation.take_range(range)).collect(),
            newest: self.newest.take_range(range),
            live: live_rows,
            stale_before: self.stale_before,
            given_up_before: self.stale_before,
            ..Self::default()
        }
    }

    /// Lets the stale entries of the chunks before `serial` go, and returns those that fill whole generations.
    pub fn give_up_before(&mut self, serial: u64) -> impl Send + Sync + use<> {
        self.given_up_before = serial;
        let successors = self.folded.iter().chain(&self.older).chain([&self.newest]).skip(1);
        let count = successors.take(self.folded.len()).take_while(|next| next.first_serial <= serial).count();
        Vec::from_iter(self.folded.drain(..count))
    }

    pub fn needs_sweeping(&self) -> bool {
        let is_worth_a_pass = || {
            let entries = self.newest.entries() + self.older.iter().map(Generation::entries).sum::<usize>();
            entries > self.live && (entries - self.live) * ENTRIES_PER_STALE >= entries
        };
        self.is_in_pass || (self.pass_before < self.given_up_before && is_worth_a_pass())
    }

    /// Removes some of the entries that have been given up.
    pub fn sweep(&mut self) {
        if !self.needs_sweeping() {
            return;
        } else if !self.is_in_pass {
            self.pass_before = self.given_up_before;
        }
        let mut visits = ENTRIES_PER_SWEEP;
        let mut tables = self.older.iter_mut().chain([&mut self.newest]).flat_map(|generation| &mut generation.tables);
        self.is_in_pass = !tables.all(|table| table.sweep(self.pass_before, self.given_up_before, &mut visits));
    }

    /// How many live rows there are.
    pub fn len(&self) -> usize {
        self.live
    }

    /// The bytes of the live entries, and of the stale ones.
    pub fn size_bytes(&self) -> (u64, u64) {
        let stale = self.generations().map(Generation::entries).sum::<usize>() - self.live;
        (ENTRY_BYTES * self.live as u64, ENTRY_BYTES * stale as u64)
    }

    fn generations(&self) -> impl Iterator<Item = &Generation> {
        [&self.newest].into_iter().chain(&self.older).chain(&self.folded)
    }

    #[inline]
    fn table_of(&mut self, hash: KeyHash, place: RowPointer) -> &mut HashTable {
        let has_it = |generation: &Generation| generation.first_serial <= place.serial();
        let generation = match has_it(&self.newest) {
            true => &mut self.newest,
            false => self.older.iter_mut().rfind(|generation| has_it(generation)).expect("a live row has a generation"),
        };
        &mut generation.tables[generation.partition.range_of(hash)]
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
            prefetch_at(&shard.slots, home);
            prefetch_at(&shard.slots, home + 2);
        }
    }

    #[inline(always)]
    fn find(&self, hash: KeyHash, is_it: impl Fn(RowPointer) -> bool) -> Option<RowPointer> {
        let shard = self.shards.get(self.shard_of(hash))?;
        shard.find(hash, is_it).map(|(_, place)| place)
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
        self.shards[shard].insert([hash.0, place.0.get()]);
        self.len += 1;
    }

    #[inline]
    fn repoint(&mut self, hash: KeyHash, old: RowPointer, new: RowPointer) {
        let (shard, at) = self.slot_of(hash, old);
        shard.slots[at][1] = new.0.get();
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
        let (at, _) = self.shards[shard].find(hash, |other| other == place).expect("a live row is in the map");
        (&mut self.shards[shard], at)
    }

    /// Removes the entries of the chunks before `serial` from each shard that has not been swept as far as `due_before`,
    /// until it has used up `visits`. Returns whether no such shard is left.
    fn sweep(&mut self, due_before: u64, serial: u64, visits: &mut usize) -> bool {
        for shard in self.shards.iter_mut().filter(|shard| shard.swept_before < due_before) {
            if *visits == 0 {
                return false;
            }
            *visits = visits.saturating_sub(shard.len);
            self.len -= shard.len;
            shard.remove_before(serial);
            self.len += shard.len;
        }
        true
    }

    fn iter(&self) -> impl Iterator<Item = (KeyHash, RowPointer)> {
        let slots = self.shards.iter().flat_map(|shard| &shard.slots);
        slots.filter_map(|&[hash, place]| Some((KeyHash(hash), RowPointer(NonZeroU64::new(place)?))))
    }
}

/// An entry lies at its hash's home, or after it with no empty slot between. At least a quarter of them are empty.
struct Shard {
    slots: Box<[MapEntry]>,
    len: usize,
    /// It has no entry of a chunk before this serial.
    swept_before: u64,
}

/// A hash and a place.
type MapEntry = [u64; 2];
const EMPTY: MapEntry = [0; 2];

impl Shard {
    fn of(slots: usize) -> Self {
        Self { slots: vec![EMPTY; slots].into(), len: 0, swept_before: 0 }
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.slots.len() - 1)
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        self.wrap(hash as usize / SHARDS)
    }

    #[inline(always)]
    fn find(&self, hash: KeyHash, is_it: impl Fn(RowPointer) -> bool) -> Option<(usize, RowPointer)> {
        let mut at = self.home(hash.0);
        loop {
            let [other, place] = self.slots[at];
            let place = RowPointer(NonZeroU64::new(place)?);
            if other == hash.0 && is_it(place) {
                return Some((at, place));
            }
            at = self.wrap(at + 1);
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
        let old = std::mem::replace(self, Self { swept_before: self.swept_before, ..Self::of(2 * self.slots.len()) });
        old.slots.iter().filter(|slot| **slot != EMPTY).for_each(|&entry| self.put(entry));
    }

    /// Removes the entries of the chunks before `serial`, and shrinks to fit the rest.
    fn remove_before(&mut self, serial: u64) {
        let first = RowPointer::new(serial, Position(0), &[]);
        let kept = || self.slots.iter().filter(|[_, place]| *place >= first.0.get());
        let slots = (kept().count() * 3 / 2).next_power_of_two().clamp(FEWEST_SLOTS, self.slots.len());
        let mut swept = Self { swept_before: serial, ..Self::of(slots) };
        kept().for_each(|&entry| swept.put(entry));
        *self = swept;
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
    use std::sync::Arc;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use silt_core::{ChunkId, HashRange, Lsn, TabletId};

    use super::*;

    #[test]
    fn a_key_of_eight_bytes_can_be_had_back_from_its_hash() {
        const FACTOR: u64 = 0x9fb2_1c65_1e98_df25;
        let inverse = (0..5).fold(FACTOR, |it, _| it.wrapping_mul(2_u64.wrapping_sub(FACTOR.wrapping_mul(it))));
        let unmix = |key: u64| {
            let KeyHash(hash) = KeyHash::of(&key.to_le_bytes());
            let mixed = (hash ^ (hash >> 28) ^ (hash >> 56)).wrapping_mul(inverse);
            let mixed = (mixed ^ ((mixed >> 35) + 8)).wrapping_mul(inverse);
            // Doing the first step 64 times changes nothing.
            (0..63).fold(mixed, |it, _| it ^ it.rotate_left(49) ^ it.rotate_left(24)).rotate_left(32)
        };
        let mut random = SmallRng::seed_from_u64(1);
        assert!((0..10_000).map(|_| random.random()).all(|key| unmix(key) ^ unmix(0) == key));
    }

    #[test]
    fn a_key_of_eight_bytes_is_not_taken_for_a_longer_one_with_its_hash() {
        let (mut map, long, short) = (KeyMap::default(), b"nine byte", b"eight by");
        let (hash, id) = (KeyHash::of(short), ChunkId { tablet: TabletId(1), serial: 0 });
        let mut chunk = Chunk::open(id, HashRange::ALL, Lsn(1), Arc::default());
        let places = [&long[..], short].map(|key| RowPointer::new(0, chunk.push_key(Lsn(1), key, None), key));
        let chunks = BTreeMap::from([(0, chunk)]);
        map.update(hash, None, Some(places[0]));
        assert_eq!(map.get(hash, short, &chunks), None);
        map.update(hash, None, Some(places[1]));
        map.update(hash, Some(places[0]), None);
        assert_eq!([map.get(hash, long, &chunks), map.get(hash, short, &chunks)], [None, Some(places[1])]);
    }

    #[test]
    fn a_table_keeps_what_a_list_does_through_collisions_growth_and_sharding() {
        let (mut random, mut table, mut list) = (SmallRng::seed_from_u64(1), HashTable::default(), Vec::new());
        for serial in 0..60_000 {
            if !list.is_empty() && random.random_ratio(2, 5) {
                let (hash, place) = list.swap_remove(random.random_range(0..list.len()));
                table.remove(hash, place);
                assert_eq!(table.find(hash, |other| other == place), None);
            } else {
                list.push((
                    KeyHash::of(&random.random::<u16>().to_le_bytes()),
                    RowPointer::new(serial, Position(0), &[]),
                ));
                table.insert(list[list.len() - 1].0, list[list.len() - 1].1);
            }
        }
        assert!(list.iter().all(|&(hash, place)| table.find(hash, |other| other == place) == Some(place)));
        assert_eq!((table.shards.len(), table.len, table.iter().count()), (SHARDS, list.len(), list.len()));
    }
}
