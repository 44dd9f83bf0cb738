//! Pairs deaths with births, so that a rollup can skip the updates that leave its own columns as they were.
//!
//! ```text
//! LSN  change  game  cents  status
//!  12  died       7    300  paid        a rollup of cents by game skips both rows
//!  12  born       7    300  shipped     one by status sums them
//! ```
//!
//! Any death may be paired with any birth of the same LSN, because their values are then compared. So no key is read, and a wrong
//! pair costs only time. Rows are paired by a hash of those columns that have lately made the best pairs.

use std::cmp::Reverse;
use std::time::Duration;

use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::Datum;
use silt_part::vector::{Code, Codes, Values};
use silt_part::{Vector, with_codes};
use tokio::time::Instant;

use super::rows::ChangedRows;

/// The columns are chosen for each of the first few steps in each interval. So a rare statement gets its own, and a stream pays little.
const CHOICE_INTERVAL: Duration = Duration::from_secs(8);
const CHOICES_PER_INTERVAL: u32 = 4;
/// The columns are chosen on about this many rows. A sample has whole LSNs, and is not used if that makes it larger than the second.
const SAMPLE_ROWS: u64 = 1024;
const MAX_SAMPLE_ROWS: usize = 1 << 15;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
const NO_ROW: u32 = u32::MAX;

/// Some of a feed's columns. The highest bit stands for the row itself, which every rollup counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct ColumnSet(u64);

impl ColumnSet {
    pub const ALL: Self = Self(u64::MAX);
    /// The columns from this place on share one bit, and are never found to be unchanged.
    const COMPARED: usize = 62;

    pub fn of(places: impl IntoIterator<Item = usize>) -> Self {
        Self(places.into_iter().fold(1 << 63, |bits, place| bits | 1 << place.min(Self::COMPARED)))
    }

    pub fn includes(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

#[derive(Default)]
pub struct Pairing(Mutex<PairingChoice>);

#[derive(Clone, Default)]
struct PairingChoice {
    /// The places of the columns by which rows are paired.
    columns: Vec<usize>,
    interval_began: Option<Instant>,
    choices: u32,
}

impl Pairing {
    /// For each row, the columns in which it equals its pair.
    pub fn unchanged(&self, rows: &ChangedRows) -> Vec<ColumnSet> {
        if rows.stamps.iter().map(|stamp| stamp.is_birth()).all_equal() {
            return vec![ColumnSet::default(); rows.stamps.len()];
        }
        let mut choice = self.0.lock().clone();
        if choice.interval_began.is_none_or(|at| at.elapsed() >= CHOICE_INTERVAL) {
            choice.interval_began = Some(Instant::now());
            choice.choices = 0;
        }
        if choice.choices < CHOICES_PER_INTERVAL
            && let Some(sample) = sample_of(rows)
        {
            choice.columns = best_columns(&sample);
            choice.choices += 1;
            *self.0.lock() = choice.clone();
        }
        let all = ColumnSet::of(0..rows.vectors.len());
        compare(rows, &choice.columns).into_iter().map(|same| if same == all { ColumnSet::ALL } else { same }).collect()
    }
}

fn sample_of(rows: &ChangedRows) -> Option<ChangedRows> {
    let deaths = rows.stamps.iter().filter(|stamp| !stamp.is_birth());
    let (first, last) = deaths.map(|stamp| stamp.lsn().0).minmax().into_option()?;
    let lsns = first..=first + (last - first).saturating_mul(SAMPLE_ROWS) / rows.stamps.len() as u64;
    let sampled = rows.stamps.iter().positions(|stamp| lsns.contains(&stamp.lsn().0));
    let sampled = sampled.map(|row| row as u32).collect_vec();
    (sampled.len() <= MAX_SAMPLE_ROWS).then(|| rows.take(&sampled))
}

/// Tries the columns from the one that is best alone, and keeps each that makes more values equal.
fn best_columns(sample: &ChangedRows) -> Vec<usize> {
    let score = |columns: &[usize]| compare(sample, columns).iter().map(|same| same.0.count_ones()).sum::<u32>();
    let (mut best, mut best_score) = (Vec::new(), 0);
    let coded = sample.vectors.iter().take(ColumnSet::COMPARED).positions(|vector| codes_of(vector).is_some());
    for column in coded.sorted_by_cached_key(|&column| Reverse(score(&[column]))) {
        let more = [&best[..], &[column]].concat();
        let its_score = score(&more);
        if its_score > best_score {
            best = more;
            best_score = its_score;
        }
    }
    best
}

fn compare(rows: &ChangedRows, paired_by: &[usize]) -> Vec<ColumnSet> {
    let pairs = pairs_by(rows, paired_by);
    let mut same = vec![ColumnSet::of([]); pairs.len()];
    for (place, vector) in rows.vectors.iter().enumerate().take(ColumnSet::COMPARED) {
        let pairs = same.iter_mut().zip(&pairs).map(|(same, &(died, born))| (same, died as usize, born as usize));
        match codes_of(vector) {
            Some(codes) => with_codes!(codes, codes => pairs.for_each(|(same, died, born)| {
                let is_null = vector.is_null(died);
                let is_same = (is_null == vector.is_null(born)) & (is_null | (codes[died] == codes[born]));
                same.0 |= u64::from(is_same) << place;
            })),
            None => pairs.for_each(|(same, died, born)| {
                same.0 |= u64::from(is_identical(vector.get(died), vector.get(born))) << place;
            }),
        }
    }
    let mut unchanged = vec![ColumnSet::default(); rows.stamps.len()];
    for (same, (died, born)) in same.into_iter().zip(pairs) {
        unchanged[died as usize] = same;
        unchanged[born as usize] = same;
    }
    unchanged
}

/// Each pair is a death and a birth of one LSN. No row is in two.
fn pairs_by(rows: &ChangedRows, columns: &[usize]) -> Vec<(u32, u32)> {
    let mut hashes = vec![0_u64; rows.stamps.len()];
    for codes in columns.iter().filter_map(|&column| codes_of(&rows.vectors[column])) {
        with_codes!(codes, codes => for (hash, code) in hashes.iter_mut().zip(codes) {
            *hash = (hash.rotate_left(26) ^ code.wide()).wrapping_mul(GOLDEN_RATIO);
        });
    }
    // The deaths with one hash form a list, from the first.
    let mut first_deaths = HashMap::with_capacity(hashes.len() / 2);
    let mut next_deaths = vec![NO_ROW; hashes.len()];
    for (row, stamp) in rows.stamps.iter().enumerate().rev().filter(|(_, stamp)| !stamp.is_birth()) {
        next_deaths[row] = first_deaths.insert((stamp.lsn().0, hashes[row]), row as u32).unwrap_or(NO_ROW);
    }
    let births = rows.stamps.iter().enumerate().filter(|(_, stamp)| stamp.is_birth());
    let pairs = births.filter_map(|(row, stamp)| {
        let first = first_deaths.get_mut(&(stamp.lsn().0, hashes[row])).filter(|first| **first != NO_ROW)?;
        Some((std::mem::replace(first, next_deaths[*first as usize]), row as u32))
    });
    pairs.collect()
}

/// Rows with the same code have the same value, unless one is null.
fn codes_of(vector: &Vector) -> Option<&Codes> {
    match vector.values() {
        Values::Ints { offsets: codes, .. } | Values::Dictionary { codes, .. } => Some(codes),
        _ => None,
    }
}

/// An expression can tell 1.0 from 1.00, and 0 from -0.
fn is_identical(one: Datum<'_>, other: Datum<'_>) -> bool {
    match (one, other) {
        (Datum::Numeric(one), Datum::Numeric(other)) => one.as_bytes() == other.as_bytes(),
        _ => one.is_same(other),
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Lsn};
    use silt_delta::ChangeStamp;

    use super::*;

    fn rows_of(rows: &[(ChangeStamp, [Option<i64>; 3])]) -> ChangedRows {
        let column = |at: usize| rows.iter().map(move |(_, values)| values[at].map_or(Datum::Null, Datum::Int));
        ChangedRows {
            stamps: rows.iter().map(|(stamp, _)| *stamp).collect(),
            vectors: (0..3).map(|at| Vector::from_datums(Class::Int, column(at))).collect(),
        }
    }

    #[test]
    fn updates_are_paired_by_the_columns_that_they_leave_alone() {
        let row = |id: i64, status| [Some((id + status) % 3), Some(id % 20), Some(id / 20)];
        let died = (0..400).map(|id| (ChangeStamp::death(Lsn(5)), row(id, 0)));
        let born = (0..440).rev().map(|id| (ChangeStamp::birth(Lsn(5)), row(id, 1)));
        let counts = Pairing::default().unchanged(&rows_of(&died.chain(born).collect_vec())).into_iter().counts();
        assert_eq!(counts, [(ColumnSet::of([1, 2]), 800), (ColumnSet::default(), 40)].into());
    }

    #[test]
    fn a_pair_has_one_lsn_and_a_null_equals_only_a_null() {
        let rows = rows_of(&[
            (ChangeStamp::death(Lsn(1)), [Some(1), None, None]),
            (ChangeStamp::birth(Lsn(2)), [Some(1), None, None]),
            (ChangeStamp::death(Lsn(3)), [Some(1), None, Some(0)]),
            (ChangeStamp::birth(Lsn(3)), [Some(1), None, None]),
            (ChangeStamp::death(Lsn(4)), [Some(1), Some(2), None]),
            (ChangeStamp::birth(Lsn(4)), [Some(1), Some(2), None]),
        ]);
        let expected = [ColumnSet::default(), ColumnSet::of([0, 1]), ColumnSet::ALL].map(|same| [same; 2]);
        assert_eq!(Pairing::default().unchanged(&rows), expected.concat());
        assert!(!ColumnSet::default().includes(ColumnSet::of([])), "even a bare count needs a row with no pair");
    }
}
