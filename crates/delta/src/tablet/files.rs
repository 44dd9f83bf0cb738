//! A tablet's files, as apply sees them: an index to probe, and tombstones. It never reads their rows.

use std::sync::Arc;

use silt_core::catalog::File;
use silt_core::{Error, FileId, HashRange, JobId, Lsn, Position, Result};
use silt_part::index::{Entry, IndexReader, Key, head};

use super::partition::Partition;
use super::tombstones::Tombstones;
use super::versioned::{Lifetime, VersionedCount};

/// Past everything that has been applied.
pub const NOW: Lsn = Lsn(u64::MAX);
/// Replaces a key's number once its live row has been found.
const SETTLED: usize = usize::MAX;

#[derive(Clone)]
pub struct BaseFile {
    pub file: Arc<File>,
    index: Option<Arc<IndexReader>>,
    pub life: Lifetime,
    pub tombstones: Tombstones,
    /// How many of its tombstones a bitmap in the store covers.
    pub published: VersionedCount,
    /// The open job that has taken it.
    pub job: Option<JobId>,
    /// The leading bytes of its first and last keys, which rule out most keys without a probe.
    heads: (u64, u64),
    hashes: HashRange,
}

impl BaseFile {
    /// `tombstones` are the published ones.
    pub fn new(file: Arc<File>, index: Arc<IndexReader>, born: Lsn, tombstones: Tombstones) -> Self {
        let published = VersionedCount::new(tombstones.count());
        let heads = (head(&file.index.first_key), head(&file.index.last_key));
        let index = Some(index);
        Self { hashes: file.hashes, file, index, life: Lifetime::from(born), tombstones, published, job: None, heads }
    }

    pub fn index(&self) -> Result<&IndexReader> {
        self.index.as_deref().ok_or_else(|| Error::retry("this copy of the tablet has let go of its key indexes"))
    }

    pub fn forget_index(&mut self) {
        self.index = None;
    }
}

/// What the files have said of one key.
#[derive(Clone, Copy, Default)]
pub struct Probe {
    pub live: Option<(FileId, Position)>,
    /// The live row's version, or else the highest of any dead row or marker.
    pub version: Option<i64>,
}

/// Looks for the row of each key that is live at `at`, a file at a time.
///
/// The newest file goes first, as the likeliest. But a compaction puts old rows in a new file, so a dead row does not
/// end the search; only a live one does.
///
/// The folds of a tablet that is being split write a file for each split range. So the keys are divided by `partition`,
/// and each file is asked only for those of the ranges that it overlaps.
pub fn probe<'a>(
    files: impl DoubleEndedIterator<Item = &'a BaseFile>,
    partition: &Partition,
    at: Lsn,
    keys: &[Key<'_>],
) -> Result<Vec<Probe>> {
    let mut probes = vec![Probe::default(); keys.len()];
    // Once sorted, the keys in a file's range are adjacent, and each index page is read once even if it cannot be
    // cached.
    let mut order = Vec::from_iter(keys.iter().map(|key| key.head).zip(0_usize..));
    order.sort_unstable_by_key(|&(head, _)| head);
    order.chunk_by_mut(|a, b| a.0 == b.0).for_each(|ties| ties.sort_unstable_by_key(|&(_, number)| keys[number].bytes));
    let share = keys.len() / partition.ranges();
    let empty = |_| SoughtKeys { sought: Vec::with_capacity(share), numbers: Vec::with_capacity(share) };
    let mut searches = Vec::from_iter((0..partition.ranges()).map(empty));
    for (_, number) in order {
        let search = &mut searches[partition.range_of(keys[number].hash)];
        search.sought.push(keys[number]);
        search.numbers.push(number);
    }

    let mut found = Vec::new();
    for base in files.rev().filter(|base| base.life.contains(at)) {
        for search in &mut searches[partition.overlapping(base.hashes)] {
            search.look_in(base, at, &mut found, &mut probes)?;
        }
    }
    Ok(probes)
}

/// The keys whose live rows have yet to be found, in order, and the number of each one's probe.
struct SoughtKeys<'a> {
    sought: Vec<Key<'a>>,
    numbers: Vec<usize>,
}

impl SoughtKeys<'_> {
    /// `found` is only a buffer.
    #[inline]
    fn look_in(
        &mut self,
        base: &BaseFile,
        at: Lsn,
        found: &mut Vec<(usize, Entry)>,
        probes: &mut [Probe],
    ) -> Result<()> {
        let Self { sought, numbers } = self;
        let start = sought.partition_point(|key| key.head < base.heads.0);
        let spanned = &sought[start..sought.partition_point(|key| key.head <= base.heads.1).max(start)];
        if spanned.is_empty() {
            return Ok(());
        }
        found.clear();
        base.index()?.get_all(spanned, found).map_err(|error| error.context(&base.file.index.object))?;
        let is_dead = base.tombstones.dead_at(at);
        let mut first_settled = sought.len();
        for &(place, entry) in &*found {
            if let Entry::Row { position, .. } = entry {
                base.tombstones.dead.fetch(position.0)?;
            }
            let probe = &mut probes[numbers[start + place]];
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
        // Remove the keys that have been found. The loop has no branch, which would often be mispredicted.
        let mut kept = first_settled;
        for place in first_settled..sought.len() {
            (sought[kept], numbers[kept]) = (sought[place], numbers[place]);
            kept += usize::from(numbers[kept] != SETTLED);
        }
        sought.truncate(kept);
        numbers.truncate(kept);
        Ok(())
    }
}
