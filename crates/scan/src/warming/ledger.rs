//! What the last pass found in each file, so that the next need not look again.
//!
//! A share may have millions of vectors, and nearly all of them are where they were ten seconds ago. So a pass visits a file only
//! if it is new, or if what is wanted of it has changed. The cache does not say what it loses, so each pass also *rechecks* some of
//! the other files, in [turn](RecheckTurn). A mistake here leaves rows cold for a while, and no answer depends on it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::{FileId, TabletId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::plan::HotBlock;

/// What is known of some files, under one version of the rosters.
pub(super) struct Ledger<T> {
    rosters: u64,
    passes: u64,
    pub files: HashMap<FileId, T>,
}

impl<T> Default for Ledger<T> {
    fn default() -> Self {
        Self { rosters: 0, passes: 0, files: HashMap::new() }
    }
}

impl<T> Ledger<T> {
    /// Other rosters give this node other blocks, so nothing is known under them.
    pub fn get(&self, rosters: u64, file: FileId) -> Option<&T> {
        self.files.get(&file).filter(|_| self.rosters == rosters)
    }

    /// Which files the next pass rechecks, if it can afford about `most` of the `total` that rechecking all would cost.
    pub fn turn(&self, total: u64, most: u64) -> RecheckTurn {
        // A power of two seldom changes, and each change begins the rotation afresh.
        let period = total.div_ceil(most.max(1)).next_power_of_two();
        RecheckTurn { period, pass: self.passes }
    }

    pub fn followed_by(&self, rosters: u64, files: HashMap<FileId, T>) -> Arc<Self> {
        Arc::new(Self { rosters, passes: self.passes + 1, files })
    }
}

/// A random sample of the files. So many passes in a row have every file once between them.
#[derive(Clone, Copy)]
pub(super) struct RecheckTurn {
    period: u64,
    pass: u64,
}

impl RecheckTurn {
    pub fn includes(self, file: FileId) -> bool {
        xxh3_64_with_seed(&file.job.0.to_le_bytes(), file.serial.into()) % self.period == self.pass % self.period
    }

    pub fn includes_all(self) -> bool {
        self.period == 1
    }
}

/// What is wanted of a file, as far as the catalog can tell without its footer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WantedOfFile {
    pub tablet: TabletId,
    pub is_of_big_table: bool,
    /// A hash of the columns that are hot in any of its rows.
    pub columns: u64,
}

/// This node's hot blocks of one file, as its last visit found them.
#[derive(Clone)]
pub(super) struct Visit {
    pub wanted: WantedOfFile,
    /// The file's heat then. Heat keeps growing and halving, and that of the blocks is taken to keep in step.
    file_heat: u64,
    /// The heat and the size of each stretch of equally hot blocks.
    stretches: Arc<[(u64, u64)]>,
    pub vectors: u64,
    /// The rows of all this node's blocks, hot or not. It is zero if the footer could not be had.
    pub own_rows: u64,
    pub cached_bytes: u64,
}

impl Visit {
    pub fn new(wanted: WantedOfFile, file_heat: u64, own_rows: u64, blocks: &[HotBlock]) -> Self {
        let stretches = blocks.chunk_by(|a, b| a.heat == b.heat);
        let stretches = stretches.map(|all| (all[0].heat, all.iter().map(|block| block.size_bytes).sum())).collect();
        let vectors = blocks.iter().map(|block| block.vectors.len() as u64).sum();
        Self { wanted, file_heat, stretches, vectors, own_rows, cached_bytes: 0 }
    }

    pub fn size_bytes(&self) -> u64 {
        self.stretches.iter().map(|(_, size_bytes)| size_bytes).sum()
    }
}

/// How many bytes of each file are among the hottest that fit in the budget. Each comes with its present heat.
pub(super) fn fitting_bytes(files: &[(u64, &Visit)], budget_bytes: u64) -> Vec<u64> {
    let stretches = files.iter().enumerate().flat_map(|(index, &(file_heat, visit))| {
        let present = move |heat| u128::from(heat) * u128::from(file_heat) / u128::from(visit.file_heat.max(1));
        visit.stretches.iter().map(move |&(heat, size_bytes)| (present(heat), index, size_bytes))
    });
    let (mut fitting, mut left_bytes) = (vec![0; files.len()], budget_bytes);
    for (_, index, size_bytes) in stretches.sorted_by_key(|&(heat, ..)| Reverse(heat)) {
        fitting[index] += size_bytes.min(left_bytes);
        left_bytes = left_bytes.saturating_sub(size_bytes);
    }
    fitting
}

#[cfg(test)]
mod tests {
    use silt_core::JobId;

    use super::*;

    #[test]
    fn a_pass_rechecks_no_more_of_many_files_than_of_few_and_each_has_its_turn() {
        for count in [1000, 10_000, 40_000] {
            let files = Vec::from_iter((0..count).map(|n| FileId { job: JobId(n / 4), serial: (n % 4) as _ }));
            let (mut ledger, mut seen) = (Arc::new(Ledger::<()>::default()), Vec::<&FileId>::new());
            for _ in 0..2 * count / 1000 {
                let turn = ledger.turn(count, 1000);
                let rechecked = Vec::from_iter(files.iter().filter(|file| turn.includes(**file)));
                assert!(rechecked.len() <= 1000, "{} of {count}", rechecked.len());
                seen.extend(rechecked);
                ledger = ledger.followed_by(0, HashMap::new());
            }
            assert_eq!(seen.into_iter().unique().count(), files.len());
        }
    }

    #[test]
    fn files_that_were_visited_at_different_times_are_ranked_by_their_present_heat() {
        let visit = |file_heat, stretches: &[(u64, u64)]| Visit {
            stretches: stretches.into(),
            ..Visit::new(WantedOfFile { tablet: TabletId(1), is_of_big_table: true, columns: 0 }, file_heat, 0, &[])
        };
        let (long_ago, just_now) = (visit(10, &[(1, 100), (10, 100)]), visit(500, &[(500, 100)]));
        let within = |budget_bytes| fitting_bytes(&[(1000, &long_ago), (500, &just_now)], budget_bytes);
        assert_eq!([50, 150, 250, 400].map(within), [[50, 0], [100, 50], [150, 100], [200, 100]]);
    }
}
