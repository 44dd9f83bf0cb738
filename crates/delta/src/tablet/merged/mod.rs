//! A tablet's merged index: which of its files may have a key, in at most two reads however many they are.
//!
//! A random key lies in the range of every file, and the filters of a large tablet do not fit in memory. So the hashes of its
//! files' keys are merged into one or two *levels* on local disk. Each has an entry for every key of its files, live or dead.
//!
//! ```text
//! large level   f1 f2 f3 … f900    rewritten once the small one has cost as much in rewrites
//! small level   f901 … f990        rewritten, with the unmerged files, once those have cost as much in searches
//! unmerged      f991 f992          searched one by one
//! ```
//!
//! It only narrows a search: the files that it names are then asked as any others are. It is a function of indexes that never change,
//! so no write touches it, and it cannot be out of date. Replicas may have different ones or none, and no answer depends on that (I3).
//! It is never stored or kept across a restart, and one that is damaged is passed over until it has been made again.

mod build;
mod pages;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use itertools::Itertools;
use silt_core::{FileId, KeyHash, Result};

pub use self::build::IndexMerge;
pub use self::pages::LevelFile;
use self::pages::{HashPages, MAX_FILES, short_hash};
use super::DeltaTablet;
use super::files::BaseFile;

// Roughly what things cost, in nanoseconds. Only their proportions matter.
const FILTER_TEST_COST: u64 = 20;
const FILTER_READ_COST: u64 = 3_000;
const LOOK_UP_COST: u64 = 1_300;
const MERGE_COST: u64 = 200_000;
const REWRITTEN_ENTRY_COST: u64 = 10;
/// A sixteenth of the truth. A file is added once however long that is put off, so this only keeps a few look-ups from starting it.
const ADDED_ENTRY_COST: u64 = 4;

/// For a key in the ranges of more files than this, the merged index is quicker even than filters that are in memory.
pub const MAX_FILTER_TESTS: usize = (LOOK_UP_COST / FILTER_TEST_COST) as usize;
/// Reading a filter costs about as much as looking this many keys up.
pub const LOOK_UPS_PER_FILTER_READ: usize = FILTER_READ_COST.div_ceil(LOOK_UP_COST) as usize;

#[derive(Default)]
pub struct MergedIndex {
    /// The large one is first.
    levels: Vec<IndexLevel>,
    /// The files of all levels, in order, and the heads of their first and last keys, each in order too.
    files: Vec<FileId>,
    first_heads: Vec<u64>,
    last_heads: Vec<u64>,
    /// How many entries have been written to small levels since the large one was.
    rewritten_entries: u64,
    /// What searches would have saved if the unmerged files had been in it.
    wasted_cost: AtomicU64,
    is_damaged: AtomicBool,
}

#[derive(Clone)]
struct IndexLevel {
    pages: Arc<HashPages>,
    /// In order. An entry has its file's place here.
    files: Arc<[MergedFile]>,
}

#[derive(Clone, Copy)]
struct MergedFile {
    id: FileId,
    keys: u64,
    heads: (u64, u64),
}

impl MergedFile {
    fn of(base: &BaseFile) -> Self {
        let keys = u64::from(base.file.rows) + u64::from(base.file.index.markers);
        Self { id: base.file.id, keys, heads: base.heads }
    }
}

/// What one search has asked of files that did not have the keys.
#[derive(Default)]
pub struct Waste {
    pub filter_tests: usize,
    pub filter_reads: usize,
}

/// When to merge.
#[derive(Clone, Copy)]
pub struct MergeTerms {
    /// As the setting `merge_indexes_ratio`.
    pub waste_ratio: f64,
    /// Whether to leave no hash of any file that has retired.
    pub is_purge: bool,
    /// A merge sorts this much in memory, or else one file's hashes.
    pub memory_bytes: u64,
}

impl MergedIndex {
    fn new(levels: Vec<IndexLevel>, rewritten_entries: u64) -> Self {
        let all = || levels.iter().flat_map(|level| level.files.iter());
        Self {
            files: all().map(|file| file.id).sorted_unstable().collect(),
            first_heads: all().map(|file| file.heads.0).sorted_unstable().collect(),
            last_heads: all().map(|file| file.heads.1).sorted_unstable().collect(),
            levels,
            rewritten_entries,
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.levels.is_empty()
    }

    pub fn size_bytes(&self) -> u64 {
        self.levels.iter().map(|level| level.pages.size_bytes()).sum()
    }

    /// Each of `files`, newest first, and whether it is merged.
    pub(super) fn classify<'a>(
        &'a self,
        files: &'a BTreeMap<FileId, BaseFile>,
    ) -> impl Iterator<Item = (&'a BaseFile, bool)> {
        let mut merged = self.files.iter().rev().peekable();
        files.iter().rev().map(move |(id, base)| {
            while merged.next_if(|&later| later > id).is_some() {}
            (base, merged.peek() == Some(&id))
        })
    }

    /// How many of its files have a key with this head in their ranges.
    pub(super) fn files_spanning(&self, head: u64) -> usize {
        self.first_heads.partition_point(|&first| first <= head) - self.last_heads.partition_point(|&last| last < head)
    }

    /// Each of its files that may have one of the keys, with that key's place, in no order. It is `None` if it cannot tell.
    pub(super) fn candidates(&self, hashes: impl Iterator<Item = KeyHash>) -> Option<Vec<(FileId, usize)>> {
        if self.is_damaged.load(Relaxed) {
            return None;
        }
        let (short_hashes, places): (Vec<_>, Vec<_>) = hashes.map(short_hash).zip(0_usize..).sorted_unstable().unzip();
        metrics::counter!("silt_delta_merged_index_lookups_total").increment(places.len() as u64);
        let mut candidates = Vec::with_capacity(places.len());
        for IndexLevel { pages, files } in &self.levels {
            let found = |at: usize, file: u32| candidates.push((files[file as usize].id, places[at]));
            if let Err(error) = pages.find(&short_hashes, found) {
                tracing::warn!(%error, "passing over a merged index, until it has been made again");
                self.is_damaged.store(true, Relaxed);
                return None;
            }
        }
        Some(candidates)
    }

    /// Notes a search of unmerged files. With them merged, `more_look_ups` of its keys would have needed this index too.
    pub(super) fn note_waste(&self, waste: &Waste, more_look_ups: usize) {
        let cost = waste.filter_tests as u64 * FILTER_TEST_COST + waste.filter_reads as u64 * FILTER_READ_COST;
        if let Some(cost @ 1..) = cost.checked_sub(more_look_ups as u64 * LOOK_UP_COST) {
            self.wasted_cost.fetch_add(cost, Relaxed);
        }
    }
}

impl DeltaTablet {
    /// The work that its merged index needs now, if any. Nothing is merged until searches have lost about as much as that costs, so a
    /// tablet that is idle, or whose filters are few and in memory, has none.
    pub fn plan_index_merge(&self, terms: MergeTerms) -> Result<Option<IndexMerge>> {
        let MergedIndex { levels, rewritten_entries, wasted_cost, is_damaged, .. } = &self.merged;
        if is_damaged.load(Relaxed) {
            return Ok(Some(IndexMerge::new(&[], &[], Vec::new(), Vec::new(), 0, 0)));
        }
        let is_alive = |file: &&MergedFile| self.files.get(&file.id).is_some_and(|base| base.life.is_alive());
        let live_entries = |level: &IndexLevel| level.files.iter().filter(is_alive).map(|file| file.keys).sum::<u64>();
        let unmerged = self.merged.classify(&self.files).filter(|(base, is_merged)| !is_merged && base.life.is_alive());
        let mut added = Vec::from_iter(unmerged.map(|(base, _)| base).take(MAX_FILES - self.merged.files.len()));
        let added_entries = added.iter().map(|base| MergedFile::of(base).keys).sum::<u64>();
        let small_entries = levels.get(1).map_or(0, live_entries);

        let cost = MERGE_COST + small_entries * REWRITTEN_ENTRY_COST + added_entries * ADDED_ENTRY_COST;
        let is_worth_it = wasted_cost.load(Relaxed) as f64 >= terms.waste_ratio * cost as f64;
        if !is_worth_it || added.len() + levels.len() < 2 {
            added.clear();
        }
        let rewritten_entries = rewritten_entries + small_entries + if added.is_empty() { 0 } else { added_entries };
        let for_additions = (!added.is_empty())
            .then(|| usize::from(levels.first().is_some_and(|large| rewritten_entries < live_entries(large))));
        let for_garbage = levels.iter().position(|level| {
            let (all, live) = (level.pages.entries(), live_entries(level));
            live < if terms.is_purge { all } else { all.div_ceil(2) }
        });
        let Some(first_rewritten) = for_additions.into_iter().chain(for_garbage).min() else { return Ok(None) };

        let (kept, old) = levels.split_at(first_rewritten);
        let added = added.iter().map(|base| Ok((MergedFile::of(base), base.index()?.clone())));
        let added = added.collect::<Result<Vec<_>>>()?;
        let files = old.iter().flat_map(|level| level.files.iter()).filter(is_alive);
        let files = files.chain(added.iter().map(|(file, _)| file)).copied().collect();
        let rewritten_entries = if kept.is_empty() { 0 } else { rewritten_entries };
        Ok(Some(IndexMerge::new(kept, old, files, added, rewritten_entries, terms.memory_bytes)))
    }

    /// Returns the old one, whose files take long to remove.
    #[must_use]
    pub fn replace_merged_index(&mut self, merged: MergedIndex) -> MergedIndex {
        std::mem::replace(&mut self.merged, merged)
    }

    pub fn has_merged_index(&self) -> bool {
        !self.merged.is_empty()
    }
}
