//! How the state machine refuses a command that is stale or malformed.

use std::collections::BTreeSet;

use silt_core::error::SqlState;
use silt_core::{Error, HashRange, Result};

pub(super) fn distinct(items: impl IntoIterator<Item: Ord>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
}

pub(super) fn require(condition: bool, otherwise: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(refusal(otherwise)) }
}

pub(super) fn refusal(why: &str) -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, why)
}

pub(super) fn divides(split_ranges: &[HashRange], whole: HashRange) -> bool {
    let [first, .., last] = split_ranges else { return false };
    (first.first, last.last) == (whole.first, whole.last)
        && split_ranges.iter().all(|range| range.first <= range.last)
        && split_ranges.windows(2).all(|pair| pair[0].last.0.checked_add(1) == Some(pair[1].first.0))
}
