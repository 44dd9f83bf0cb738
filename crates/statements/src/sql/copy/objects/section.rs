//! The unit into which a load's input is divided.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_store::ExternalObject;

/// Some whole rows of one object, which can be decoded without the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Section {
    pub object: ExternalObject,
    pub bytes: Range<u64>,
    /// How many of the object's rows come before it, so that an error can name its row.
    pub rows_before: u64,
    /// The row groups that lie in those bytes, if the object is Parquet.
    pub row_groups: Range<u32>,
}

impl Section {
    pub fn size_bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}
