//! How the state machine refuses a command that is stale or malformed.

use std::collections::BTreeSet;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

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
