//! The groups of some of a node's rows, and which rows those are.
//!
//! A summary has no LSN. For each file it has ranges of positions, and the prefix of the file's tombstones that it has
//! counted. A query that wants other rows takes the difference:
//!
//! ```text
//!            file 7                        file 8                file 9
//! counted    0..300, 40 tombstones         0..100, none
//! wanted     100..300, 45 tombstones                             0..200, none
//!            − 0..100, − five dead rows    − 0..100              is scanned
//! ```
//!
//! That one rule covers a later snapshot, an earlier one, a fold, a compaction, a window that has slid, and stripes
//! that now go to another node.

use std::ops::Range;
use std::sync::Arc;

use super::recipe::GroupRun;
use super::rows::{Coverage, FileAt, FilesAt, RowRanges};
use crate::leaf::ResolvedSlice;

#[derive(Default)]
pub struct Summary {
    /// It has every file of `counted`. All the summaries of a table share it.
    pub files: Arc<FilesAt>,
    pub counted: Coverage,
    /// They add up to the groups of the counted rows that are live in `files`. The oldest is first.
    pub runs: Vec<GroupRun>,
}

/// What takes a summary to those of a query's rows that it has counted.
#[derive(Default)]
pub struct Difference {
    pub shared: Vec<SharedRows>,
    /// The rows that it has counted and the query does not want.
    pub surplus: Vec<(FileAt, RowRanges)>,
}

/// Positions of one file that are both counted and wanted.
pub struct SharedRows {
    /// The query's slice that has them.
    pub slice: usize,
    pub ranges: RowRanges,
    pub counted: FileAt,
    pub wanted: FileAt,
}

impl Summary {
    pub fn groups(&self) -> usize {
        self.runs.iter().map(GroupRun::groups).sum()
    }

    pub fn size_bytes(&self) -> usize {
        self.counted.size_bytes() + self.runs.iter().map(GroupRun::size_bytes).sum::<usize>()
    }

    /// `wanted` must be within the slices.
    pub fn difference(&self, slices: &[ResolvedSlice], wanted: &Coverage) -> Difference {
        let mut difference = Difference::default();
        for (id, counted) in &self.counted.0 {
            let surplus = counted.without(wanted.of(*id));
            difference.surplus.extend((!surplus.is_empty()).then(|| (self.files[id].clone(), surplus)));
        }
        for (slice, resolved) in slices.iter().enumerate() {
            let id = resolved.slice.part.id;
            let ranges = self.counted.of(id).within(wanted.of(id));
            if !ranges.is_empty() {
                let wanted = FileAt::of(resolved).expect("only files are counted");
                difference.shared.push(SharedRows { slice, ranges, counted: self.files[&id].clone(), wanted });
            }
        }
        difference
    }
}

impl Difference {
    pub fn shared_rows(&self) -> u64 {
        self.shared.iter().map(|it| it.ranges.rows()).sum()
    }

    pub fn surplus_rows(&self) -> u64 {
        self.surplus.iter().map(|(_, ranges)| ranges.rows()).sum()
    }

    /// About how many of the shared rows have died, or have yet to.
    pub fn changed_rows(&self) -> u64 {
        self.shared.iter().map(SharedRows::changed_rows).sum()
    }

    /// Divides `shared` into at least one range and at most `count`, with about as many changes in each.
    pub fn portions(&self, count: u64) -> Vec<Range<usize>> {
        let most_rows = self.changed_rows() / count + 1;
        let (mut portions, mut start, mut rows) = (Vec::new(), 0, 0);
        for (place, shared) in self.shared.iter().enumerate() {
            if rows >= most_rows {
                portions.push(start..place);
                (start, rows) = (place, 0);
            }
            rows += shared.changed_rows();
        }
        portions.push(start..self.shared.len());
        portions
    }
}

impl SharedRows {
    fn changed_rows(&self) -> u64 {
        self.wanted.changes_from(&self.counted, &self.ranges)
    }
}
