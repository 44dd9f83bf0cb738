//! Which of a tablet's files to rewrite together.
//!
//! There are three reasons, tried in this order:
//!
//! - **Dead rows.** A scan pays for them as for live ones. Files that are past `max_dead_ratio` are rewritten, neighbours
//!   in the sort order together.
//! - **Small files.** `fan_in` small files of like size become one.
//! - **Overlap.** `fan_in` big files of like width that share a point of the sort order become as many narrow ones.
//!
//! Like is only ever merged with like, so a row is rewritten once for each factor of `fan_in` by which its file
//! grows or narrows. In particular a fresh file, which a few late updates stretch over all of history, never drags
//! the settled files that it overlaps into a job.

use std::cmp::Ordering;

use itertools::Itertools;
use silt_core::catalog::File;
use silt_core::{ColumnId, Datum, FileId, Schema};

use crate::FoldSettings;

const MOST_INPUTS: usize = 24;
/// A job reads at most this many files' worth of live bytes, so that it ends soon.
const MOST_OUTPUTS: u64 = 8;
/// About the memory that a job needs for one marker.
const MARKER_BYTES: u64 = 128;

/// A file as the planner sees it.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub id: FileId,
    pub size_bytes: u64,
    pub block_bytes: u64,
    /// Its rows and markers, and its markers alone.
    pub keys: u64,
    pub markers: u64,
    pub dead_fraction: f64,
    /// Its bounds on the first column of the sort order. Both are null unless both are known.
    pub min: Datum<'a>,
    pub max: Datum<'a>,
}

impl<'a> Candidate<'a> {
    pub fn new(file: &'a File, dead: u32, schema: &Schema) -> Self {
        let bounds = |id: &ColumnId| {
            let (stats, column) = (file.columns.get(*id)?, schema.column(*id)?);
            Some((column.widen(stats.ty, stats.min.as_datum()), column.widen(stats.ty, stats.max.as_datum())))
        };
        let bounds = schema.order_by.first().and_then(bounds).filter(|(min, max)| !min.is_null() && !max.is_null());
        let (min, max) = bounds.unwrap_or((Datum::Null, Datum::Null));
        // Markers are live entries: a file of many markers and one dead row is not worth rewriting.
        let markers = u64::from(file.index.markers);
        let keys = u64::from(file.rows) + markers;
        let dead_fraction = f64::from(dead) / keys.max(1) as f64;
        let size_bytes = file.size_bytes() + file.index.size_bytes;
        Self { id: file.id, size_bytes, block_bytes: file.block_bytes, keys, markers, dead_fraction, min, max }
    }

    pub fn live_bytes(&self) -> u64 {
        (self.size_bytes as f64 * (1.0 - self.dead_fraction)) as u64
    }

    /// Whether two such files would fit in one. Wide rows and narrow ones each end a file short of its bytes.
    pub fn is_small(&self, file_bytes: u64, settings: &FoldSettings) -> bool {
        let limits = [
            (self.size_bytes, file_bytes),
            (self.block_bytes, settings.max_block_bytes),
            (self.keys, settings.max_file_keys),
        ];
        limits.iter().all(|&(has, limit)| has as f64 * (1.0 - self.dead_fraction) < limit as f64 / 2.0)
    }

    /// Files that only touch, as the consecutive outputs of one job do, do not overlap.
    fn overlaps(&self, other: &Self) -> bool {
        self.min.total_cmp(other.max).is_lt() && other.min.total_cmp(self.max).is_lt()
    }

    fn by_range(a: &Self, b: &Self) -> Ordering {
        a.max.total_cmp(b.max).then(a.min.total_cmp(b.min))
    }
}

/// The size at which a tablet's jobs end each output file. Small files let old rows part from those that still change.
pub fn file_bytes(tablet_bytes: u64, settings: &FoldSettings) -> u64 {
    (tablet_bytes / 64).clamp(settings.min_file_bytes, settings.max_file_bytes)
}

/// The inputs of the most useful compaction among `files`, which no open job has taken. Empty if none is worth it.
pub fn choose(files: &[Candidate<'_>], file_bytes: u64, settings: &FoldSettings) -> Vec<FileId> {
    let mut files = files.to_vec();
    files.sort_by(Candidate::by_range);
    let (small, big): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.is_small(file_bytes, settings));
    let inputs = mostly_dead(&files, settings)
        .or_else(|| small_and_alike(&small, file_bytes, settings))
        .or_else(|| overlapping_and_alike(&big, settings));
    one_job(inputs.unwrap_or_default(), file_bytes, settings)
}

/// As many of the first of `files` as one job should read. It holds a block of each at once.
pub fn one_job<'a>(
    files: impl IntoIterator<Item = Candidate<'a>>,
    file_bytes: u64,
    settings: &FoldSettings,
) -> Vec<FileId> {
    let (mut count, mut bytes, mut memory) = (0, 0, 0);
    let fits = |file: &Candidate<'_>| {
        (count, bytes) = (count + 1, bytes + file.live_bytes());
        memory += file.block_bytes + file.markers * MARKER_BYTES;
        // Fewer than two would merge nothing, and be chosen again for ever.
        count <= 2
            || (count <= MOST_INPUTS && bytes <= file_bytes * MOST_OUTPUTS && memory <= settings.sort_buffer_bytes)
    };
    files.into_iter().take_while(fits).map(|file| file.id).collect()
}

/// Files that are nearly due come along, which makes for fewer jobs and fewer, narrower files.
fn mostly_dead<'a>(files: &[Candidate<'a>], settings: &FoldSettings) -> Option<Vec<Candidate<'a>>> {
    let is_worth_it = |file: &&Candidate<'_>| file.size_bytes - file.live_bytes() >= settings.min_dead_bytes;
    let due = files.iter().filter(|file| file.dead_fraction >= settings.max_dead_ratio).filter(is_worth_it);
    let worst = due.max_by(|a, b| a.dead_fraction.total_cmp(&b.dead_fraction))?;
    let nearly_due =
        |file: &&Candidate<'_>| file.id != worst.id && file.dead_fraction >= settings.max_dead_ratio * 2.0 / 3.0;
    let company = files.iter().filter(nearly_due).filter(|file| file.overlaps(worst));
    Some(std::iter::once(worst).chain(company).copied().collect())
}

fn small_and_alike<'a>(
    small: &[Candidate<'a>],
    file_bytes: u64,
    settings: &FoldSettings,
) -> Option<Vec<Candidate<'a>>> {
    let tier = |file: &Candidate<'_>| (file_bytes / 2 / file.live_bytes().max(1)).max(1).ilog(settings.fan_in as u64);
    let members = |of: u32| small.iter().filter(|file| tier(file) == of).copied().collect_vec();
    small.iter().map(tier).sorted().rev().dedup().map(members).find(|members| members.len() >= settings.fan_in)
}

fn overlapping_and_alike<'a>(big: &[Candidate<'a>], settings: &FoldSettings) -> Option<Vec<Candidate<'a>>> {
    // A file's width is how many files end within it, which needs no notion of distance between values.
    let ending_by = |value: Datum<'_>| big.partition_point(|file| file.max.total_cmp(value).is_le());
    let tier =
        |file: &Candidate<'_>| ending_by(file.max).saturating_sub(ending_by(file.min)).checked_ilog(settings.fan_in);
    let tiers = big.iter().filter_map(|file| Some((tier(file)?, *file))).sorted_by_key(|(tier, _)| *tier).collect_vec();
    let deepest = |tier: &[(u32, Candidate<'a>)]| {
        // They are in the order of their ends, so the later files that overlap one all hold its last value.
        let pile = |first: usize| {
            tier[first..].iter().map(|(_, file)| *file).filter(move |file| file.overlaps(&tier[first].1))
        };
        pile((0..tier.len()).max_by_key(|&first| pile(first).count()).unwrap_or(0)).collect_vec()
    };
    tiers.chunk_by(|a, b| a.0 == b.0).rev().map(deepest).find(|pile| pile.len() >= settings.fan_in)
}

#[cfg(test)]
mod tests {
    use silt_core::JobId;

    use super::*;

    const FULL: u64 = 1 << 26;

    /// Which of these `(size, dead fraction, min, max)` are chosen.
    fn chosen(files: impl IntoIterator<Item = (u64, f64, i64, i64)>) -> Vec<u32> {
        let candidate = |((size_bytes, dead_fraction, min, max), serial)| {
            let id = FileId { job: JobId(1), serial };
            Candidate {
                id,
                size_bytes,
                block_bytes: 1,
                keys: 1,
                markers: 0,
                dead_fraction,
                min: Datum::Int(min),
                max: Datum::Int(max),
            }
        };
        let files = files.into_iter().zip(0..).map(candidate).collect_vec();
        choose(&files, FULL, &FoldSettings { fan_in: 6, ..FoldSettings::default() })
            .iter()
            .map(|id| id.serial)
            .sorted()
            .collect()
    }

    fn history() -> impl Iterator<Item = (u64, f64, i64, i64)> {
        (0..40).map(|day| (FULL, 0.05, day * 10, day * 10 + 10))
    }

    #[test]
    fn settled_files_are_left_alone() {
        assert!(chosen(history()).is_empty());
        assert!(chosen([(FULL, 0.0, 0, 400); 5].into_iter().chain(history())).is_empty());
    }

    #[test]
    fn wide_files_merge_with_each_other_and_not_with_history() {
        assert_eq!(chosen([(FULL, 0.0, 0, 400); 6].into_iter().chain(history())), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_dead_file_brings_along_those_nearly_due_that_it_overlaps() {
        assert_eq!(chosen([(FULL, 0.5, 0, 9), (FULL, 0.3, 5, 15), (FULL, 0.3, 20, 30), (FULL, 0.1, 0, 9)]), [0, 1]);
    }

    #[test]
    fn small_files_merge_only_with_their_like() {
        let tiny = (0..6).map(|day| (1000, 0.0, day, day));
        assert_eq!(chosen([(FULL / 4, 0.0, 0, 9)].into_iter().chain(tiny.clone())), [1, 2, 3, 4, 5, 6]);
        assert!(chosen([(FULL / 4, 0.0, 0, 9)].into_iter().chain(tiny.skip(1))).is_empty());
    }

    #[test]
    fn files_of_one_value_are_not_merged_for_ever() {
        assert!(chosen([(FULL, 0.0, 7, 7); 20]).is_empty());
    }
}
