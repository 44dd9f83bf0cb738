//! Finds keys in a tablet's files, a batch at a time.
//!
//! Files are asked newest first, as the likeliest. But a compaction puts old rows in a new file, so a dead row does not end
//! the search; only a live one does. A key has at most one of those, so neither the order nor asking twice changes the answer.
//!
//! Files that are in the [merged index](super::merged) come last. A key that few of them span is tested against their filters
//! for as long as those are in memory, as they are where keys rise with time. For any other key the merged index says which to ask.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use silt_core::{FileId, Lsn, Position, Result};
use silt_part::index::{Entry, Key, TreeLevel};

use super::DeltaTablet;
use super::files::BaseFile;
use super::merged::{LOOK_UPS_PER_FILTER_READ, MAX_FILTER_TESTS, MergedIndex, Waste};
use super::partition::Partition;

/// Past everything that has been applied.
pub const NOW: Lsn = Lsn(u64::MAX);
/// Replaces a key's number once it is to be sought no further in this pass.
const SETTLED: usize = usize::MAX;

/// What the files have said of one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probe {
    pub live: Option<(FileId, Position)>,
    /// The live row's version, or else the highest of any dead row or marker.
    pub version: Option<i64>,
}

impl DeltaTablet {
    pub(super) fn probe(&self, at: Lsn, keys: &[Key<'_>]) -> Result<Vec<Probe>> {
        probe(&self.files, &self.merged, self.keys.partition(), at, keys)
    }
}

/// Looks for the row of each key that is live at `at`.
///
/// The folds of a tablet that is being split write a file for each split range. So the keys are divided by `partition`,
/// and each file is asked only for those of the ranges that it overlaps.
pub fn probe(
    files: &BTreeMap<FileId, BaseFile>,
    merged: &MergedIndex,
    partition: &Partition,
    at: Lsn,
    keys: &[Key<'_>],
) -> Result<Vec<Probe>> {
    let mut search = FileSearch {
        keys,
        partition,
        at,
        probes: vec![Probe::default(); keys.len()],
        found: Vec::new(),
        unanswered: Vec::new(),
        put_off: Vec::new(),
        waste: Waste::default(),
    };
    let files_where = |is_merged: bool| {
        let wanted = merged.classify(files).filter(move |(base, is)| *is == is_merged && base.life.contains(at));
        wanted.map(|(base, _)| base)
    };
    let mut sought = search.divide(0..keys.len());
    search.look_in_each(files_where(false), &mut sought, 0)?;
    let waste = std::mem::take(&mut search.waste);

    if !merged.is_empty() {
        let most_files = search.put_off_widely_spanned(merged, &mut sought);
        search.look_in_each(files_where(true), &mut sought, most_files * LOOK_UPS_PER_FILTER_READ)?;
    }
    let put_off = std::mem::take(&mut search.put_off);
    merged.note_waste(&waste, keys.len() - put_off.len());
    if put_off.is_empty() {
        return Ok(search.probes);
    }
    match merged.candidates(put_off.iter().map(|&number| keys[number].hash)) {
        Some(candidates) => search.look_in_candidates(files, candidates, &put_off)?,
        None => search.look_in_each(files_where(true), &mut search.divide(put_off.into_iter()), 0)?,
    }
    Ok(search.probes)
}

/// One call of [`probe`]. A key's *number* is its place in `keys`.
struct FileSearch<'a> {
    keys: &'a [Key<'a>],
    partition: &'a Partition,
    at: Lsn,
    probes: Vec<Probe>,
    /// These two are only buffers.
    found: Vec<(usize, Entry)>,
    unanswered: Vec<usize>,
    /// The numbers of the keys that are left to the merged index.
    put_off: Vec<usize>,
    waste: Waste,
}

/// The keys whose live rows have yet to be found, in order, and the number of each.
#[derive(Default)]
struct SoughtKeys<'a> {
    keys: Vec<Key<'a>>,
    numbers: Vec<usize>,
}

impl<'a> FileSearch<'a> {
    /// The keys of each range of the partition. Once sorted, the keys in a file's range are adjacent, and each index page is read
    /// once even if it cannot be cached.
    fn divide(&self, numbers: impl Iterator<Item = usize>) -> Vec<SoughtKeys<'a>> {
        let keys = self.keys;
        let mut order = Vec::from_iter(numbers.map(|number| (keys[number].head, number)));
        order.sort_unstable_by_key(|&(head, _)| head);
        for ties in order.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by_key(|&(_, number)| keys[number].bytes);
        }
        let share = order.len() / self.partition.ranges();
        let empty = |_| SoughtKeys { keys: Vec::with_capacity(share), numbers: Vec::with_capacity(share) };
        let mut divided = Vec::from_iter((0..self.partition.ranges()).map(empty));
        for (_, number) in order {
            divided[self.partition.range_of(keys[number].hash)].push(keys[number], number);
        }
        divided
    }

    /// Leaves in `sought` the keys that are in the ranges of a few merged files, and returns the most that any of those is in.
    fn put_off_widely_spanned(&mut self, merged: &MergedIndex, sought: &mut [SoughtKeys<'_>]) -> usize {
        let mut most_files = 0;
        for sought in sought {
            for (key, number) in sought.keys.iter().zip(&mut sought.numbers) {
                match merged.files_spanning(key.head) {
                    0 => *number = SETTLED,
                    files @ ..=MAX_FILTER_TESTS => most_files = most_files.max(files),
                    _ => self.put_off.push(std::mem::replace(number, SETTLED)),
                }
            }
            sought.remove_settled(0);
        }
        most_files
    }

    fn look_in_each<'f>(
        &mut self,
        files: impl Iterator<Item = &'f BaseFile>,
        sought: &mut [SoughtKeys<'_>],
        keys_per_read: usize,
    ) -> Result<()> {
        for base in files {
            if sought.iter().all(|sought| sought.keys.is_empty()) {
                break;
            }
            for sought in &mut sought[self.partition.overlapping(base.hashes)] {
                self.look_in(base, sought, keys_per_read)?;
            }
        }
        Ok(())
    }

    /// Each candidate has a place in `numbers`.
    fn look_in_candidates(
        &mut self,
        files: &BTreeMap<FileId, BaseFile>,
        mut candidates: Vec<(FileId, usize)>,
        numbers: &[usize],
    ) -> Result<()> {
        candidates.sort_unstable_by_key(|&(file, place)| (Reverse(file), self.keys[numbers[place]].head));
        let by_file = candidates.chunk_by(|a, b| a.0 == b.0).filter_map(|same_file| {
            Some((files.get(&same_file[0].0).filter(|base| base.life.contains(self.at))?, same_file))
        });
        let by_file = Vec::from_iter(by_file);
        if by_file.len() > 1 && by_file[0].0.index()?.is_cold() {
            for level in [TreeLevel::Root, TreeLevel::Branch, TreeLevel::Leaf] {
                for (base, same_file) in &by_file {
                    let keys = Vec::from_iter(same_file.iter().map(|&(_, place)| self.keys[numbers[place]]));
                    base.index()?.will_get(&keys, level);
                }
            }
        }
        let mut sought = SoughtKeys::default();
        for (base, same_file) in by_file {
            sought.keys.clear();
            sought.numbers.clear();
            let numbers = same_file.iter().map(|&(_, place)| numbers[place]);
            for number in numbers.filter(|&number| self.probes[number].live.is_none()) {
                sought.push(self.keys[number], number);
            }
            self.look_in(base, &mut sought, 0)?;
        }
        Ok(())
    }

    /// A filter that is not in memory is read only if `keys_per_read` need it. Otherwise they are put off.
    #[inline]
    fn look_in(&mut self, base: &BaseFile, sought: &mut SoughtKeys<'_>, keys_per_read: usize) -> Result<()> {
        let SoughtKeys { keys, numbers } = sought;
        let start = keys.partition_point(|key| key.head < base.heads.0);
        let spanned = &keys[start..keys.partition_point(|key| key.head <= base.heads.1).max(start)];
        if spanned.is_empty() {
            return Ok(());
        }
        self.found.clear();
        let reads = base.index()?.get_some(spanned, keys_per_read, &mut self.found, &mut self.unanswered);
        let reads = reads.map_err(|error| error.context(&base.file.index.object))?;
        self.waste.filter_tests += spanned.len() - self.found.len();
        self.waste.filter_reads += reads.saturating_sub(self.found.len());

        for (_, entry) in &self.found {
            if let Entry::Row { position, .. } = entry {
                base.tombstones.dead.fetch(position.0)?;
                base.tombstones.dead.prefetch(position.0);
            }
        }
        let is_dead = base.tombstones.dead_at(self.at);
        let mut first_settled = keys.len();
        for &(place, entry) in &self.found {
            let probe = &mut self.probes[numbers[start + place]];
            match entry {
                Entry::Row { position, version } if !is_dead(position) => {
                    *probe = Probe { live: Some((base.file.id, position)), version: Some(version) };
                    numbers[start + place] = SETTLED;
                    first_settled = first_settled.min(start + place);
                }
                Entry::Row { version, .. } | Entry::Marker { version, .. } => {
                    probe.version = probe.version.max(Some(version));
                }
            }
        }
        for place in self.unanswered.drain(..) {
            self.put_off.push(std::mem::replace(&mut numbers[start + place], SETTLED));
            first_settled = first_settled.min(start + place);
        }
        sought.remove_settled(first_settled);
        Ok(())
    }
}

impl<'a> SoughtKeys<'a> {
    #[inline]
    fn push(&mut self, key: Key<'a>, number: usize) {
        self.keys.push(key);
        self.numbers.push(number);
    }

    /// None is before `first`. The loop has no branch, which would often be mispredicted.
    #[inline]
    fn remove_settled(&mut self, first: usize) {
        let (Self { keys, numbers }, mut kept) = (self, first);
        for place in first..keys.len() {
            (keys[kept], numbers[kept]) = (keys[place], numbers[place]);
            kept += usize::from(numbers[kept] != SETTLED);
        }
        keys.truncate(kept);
        numbers.truncate(kept);
    }
}
