//! What a reader asks of a rollup.

use std::ops::Bound;

use serde::{Deserialize, Serialize};
use silt_core::Value;

/// The sums of some measures, grouped by some keys, over the cells that meet every condition. Keys and measures are named by
/// their positions in the layout.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SliceRequest {
    pub conditions: Vec<(usize, ValueSet)>,
    pub keys: Vec<usize>,
    /// Measure 0 is the count of rows.
    pub measures: Vec<usize>,
    /// Among the groups that differ only in the last key, those between its least and its greatest value may be left out.
    pub needs_only_ends: bool,
}

/// The values that a key may have, as [`Datum::total_cmp`](silt_core::Datum::total_cmp) orders them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueSet {
    pub has_null: bool,
    /// They may come in any order, and overlap. No bound is null.
    pub ranges: Vec<(Bound<Value>, Bound<Value>)>,
}

impl SliceRequest {
    /// The measures that are added up to answer it: the count of rows, which says whether a group exists, and then the others.
    pub(crate) fn summed_measures(&self) -> impl Iterator<Item = usize> + Clone {
        [0].into_iter().chain(self.measures.iter().copied().filter(|&measure| measure != 0))
    }
}
