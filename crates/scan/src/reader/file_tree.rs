//! Finds a tablet's files by the sort key, so that a scan of an hour does not look at the files of years.
//!
//! The files are put in order of their highest values, and grouped by eights into a tree. Each branch has bounds that cover all of
//! its files, so the test that prunes a file prunes a branch too. A tree lasts until its tablet's files change.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{ColumnStats, File, Tablet};
use silt_core::{ColumnId, Datum, Value};

const FANOUT: usize = 8;

/// The files of one tablet that have rows.
pub(super) struct FileTree {
    root: FileBranch,
    pub files: usize,
    /// Less those that their published bitmaps have.
    pub rows: u64,
    /// The highest known bound of the sort column.
    pub newest: Option<Value>,
}

struct FileBranch {
    /// Absent unless every file has both bounds of the sort column, as the same type.
    bounds: Option<ColumnStats>,
    branches: Vec<FileBranch>,
    files: Vec<Arc<File>>,
}

impl FileTree {
    pub fn new(tablet: &Tablet, sort_column: Option<ColumnId>) -> Self {
        fn highest(file: &File, column: Option<ColumnId>) -> Datum<'_> {
            column.and_then(|column| file.columns.get(column)).map_or(Datum::Null, |stats| stats.max.as_datum())
        }
        let mut files = tablet.files.values().filter(|file| file.rows > 0).collect_vec();
        files.sort_by(|a, b| highest(a, sort_column).total_cmp(highest(b, sort_column)));
        let leaf = |files: &[&Arc<File>]| FileBranch {
            bounds: covering(files.iter().map(|file| file.columns.get(sort_column?))),
            branches: Vec::new(),
            files: files.iter().copied().cloned().collect(),
        };
        let fork = |branches: Vec<FileBranch>| FileBranch {
            bounds: covering(branches.iter().map(|branch| branch.bounds.as_ref())),
            branches,
            files: Vec::new(),
        };
        let mut level = files.chunks(FANOUT).map(leaf).collect_vec();
        while level.len() > 1 {
            level = level.into_iter().chunks(FANOUT).into_iter().map(|branches| fork(branches.collect())).collect();
        }
        Self {
            root: level.pop().unwrap_or_else(|| leaf(&[])),
            files: files.len(),
            rows: files.iter().map(|file| u64::from(file.rows - file.published_dead())).sum(),
            newest: files
                .iter()
                .map(|file| highest(file, sort_column))
                .rfind(|it| !it.is_null())
                .map(|it| it.to_value()),
        }
    }

    /// In order of id, at least those files whose bounds of the sort column `may_match`.
    pub fn find(&self, may_match: &dyn Fn(&ColumnStats) -> bool) -> Vec<&File> {
        let mut found = Vec::new();
        self.root.collect(may_match, &mut found);
        found.sort_unstable_by_key(|file| file.id);
        found
    }
}

impl FileBranch {
    fn collect<'a>(&'a self, may_match: &dyn Fn(&ColumnStats) -> bool, found: &mut Vec<&'a File>) {
        if self.bounds.as_ref().is_none_or(may_match) {
            found.extend(self.files.iter().map(|file| &**file));
            self.branches.iter().for_each(|branch| branch.collect(may_match, found));
        }
    }
}

fn covering<'a>(mut all: impl Iterator<Item = Option<&'a ColumnStats>>) -> Option<ColumnStats> {
    let is_bounded = |stats: &&ColumnStats| stats.min != Value::Null && stats.max != Value::Null;
    let mut sum = all.next()?.filter(is_bounded)?.clone();
    for stats in all {
        let stats = stats.filter(|stats| is_bounded(stats) && stats.ty == sum.ty)?;
        if stats.min.as_datum().total_cmp(sum.min.as_datum()).is_lt() {
            sum.min = stats.min.clone();
        }
        if stats.max.as_datum().total_cmp(sum.max.as_datum()).is_gt() {
            sum.max = stats.max.clone();
        }
        sum.nulls = sum.nulls.saturating_add(stats.nulls);
    }
    Some(sum)
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::KeyIndex;
    use silt_core::{ColumnType, FileId, HashRange, JobId, Lsn, ObjectName, TableId, TabletId};

    use super::*;

    const TIME: ColumnId = ColumnId(1);

    fn file(job: u64, bounds: Option<(ColumnType, Value, Value)>) -> (FileId, Arc<File>) {
        let id = FileId { job: JobId(job), serial: 0 };
        let (size_bytes, markers, first_key, last_key, digest) = Default::default();
        let index = KeyIndex { object: ObjectName::cluster(), size_bytes, markers, first_key, last_key, digest };
        let columns =
            Vec::from_iter(bounds.map(|(ty, min, max)| ColumnStats { id: TIME, ty, min, max, nulls: 0 })).into();
        let (block_bytes, footer, footer_checksum, bitmap) = Default::default();
        (
            id,
            Arc::new(File {
                id,
                hashes: HashRange::ALL,
                rows: 2,
                block_bytes,
                footer,
                footer_checksum,
                index,
                columns,
                bitmap,
                sorted_by: Vec::new(),
            }),
        )
    }

    #[test]
    fn a_narrow_range_finds_its_files_and_those_of_unknown_bounds_and_looks_at_few_others() {
        let between = |ty, low, high| Some((ty, Value::Int(low), Value::Int(high)));
        let start_of = |job| job as i64 * 7919 % 10_000 * 10;
        let in_turn = (0..10_000).map(|job| file(job, between(ColumnType::BigInt, start_of(job), start_of(job) + 9)));
        let odd = [
            file(10_000, between(ColumnType::BigInt, 0, 90_000)),
            file(10_001, between(ColumnType::Int, 0, 70_000)),
            file(10_002, Some((ColumnType::BigInt, Value::Null, Value::Int(60_000)))),
            file(10_003, None),
        ];
        let (files, hashes) = (in_turn.chain(odd).collect(), HashRange::ALL);
        let (id, table, born, folded_through) = (TabletId(1), TableId(1), Lsn::ZERO, Lsn::ZERO);
        let (parent, replicas, last_step, split) = Default::default();
        let tablet = Tablet { id, table, hashes, born, parent, replicas, files, folded_through, last_step, split };
        let tree = FileTree::new(&tablet, Some(TIME));
        assert_eq!((tree.files, tree.rows, &tree.newest), (10_004, 20_008, &Some(Value::Int(99_999))));

        let found = tree.find(&|bounds| {
            bounds.min.as_datum().total_cmp(Datum::Int(50_199)).is_le()
                && bounds.max.as_datum().total_cmp(Datum::Int(50_000)).is_ge()
        });
        let found = found.iter().map(|file| file.id.job.0).collect_vec();
        let mut wanted = (0..10_000).filter(|&job| (50_000..50_200).contains(&start_of(job))).chain(10_000..10_004);
        assert!(wanted.all(|job| found.contains(&job)) && found.is_sorted() && found.len() < 70, "{found:?}");
    }
}
