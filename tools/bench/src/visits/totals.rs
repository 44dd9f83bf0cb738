//! Counting, summing and grouping, as the expected answers need them.

use std::collections::BTreeMap;

use itertools::Itertools;
use rayon::prelude::*;

use super::model::{self, Visit, or_null};

/// A count of visits, and the sum of a column that may be null in all of them.
#[derive(Clone, Copy, Default)]
pub struct CountAndSum(pub u64, pub Option<u64>);

impl CountAndSum {
    pub const ONE: Self = Self(1, None);

    pub fn of_revenue(visit: &Visit) -> Self {
        Self(1, visit.revenue_cents.map(u64::from))
    }

    pub fn plus(self, Self(count, sum): Self) -> Self {
        Self(self.0 + count, [self.1, sum].into_iter().flatten().reduce(|a, b| a + b))
    }

    pub fn with_money(self) -> String {
        format!("{}\t{}", self.0, or_null(self.1.map(model::money)))
    }

    pub fn with_number(self) -> String {
        format!("{}\t{}", self.0, or_null(self.1.map(|sum| sum.to_string())))
    }
}

pub fn totals<K: Ord + Send>(rows: impl ParallelIterator<Item = (K, CountAndSum)>) -> BTreeMap<K, CountAndSum> {
    let add = |mut totals: BTreeMap<K, CountAndSum>, (key, more)| {
        let total = totals.entry(key).or_default();
        *total = total.plus(more);
        totals
    };
    rows.fold(BTreeMap::new, add).reduce(BTreeMap::new, |a, b| b.into_iter().fold(a, add))
}

/// How often each number occurs, and the number, in rising order of the numbers.
pub fn frequencies(numbers: impl ParallelIterator<Item = u32>) -> impl Iterator<Item = (usize, u32)> {
    let mut numbers: Vec<_> = numbers.collect();
    numbers.par_sort_unstable();
    numbers.into_iter().dedup_with_count()
}

pub fn distinct(numbers: impl ParallelIterator<Item = u32>) -> usize {
    frequencies(numbers).count()
}
