//! Everything that a node needs to run a scan, in a form that can be sent to it.
//!
//! A spec does not refer to the catalog. It carries each part's two counts, of rows and of tombstones, which define the
//! part at the snapshot. So a worker reads the same rows whether its own catalog is older or newer than the query's.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::{Column, Lsn, TableId};

use super::condition::Condition;
use super::key_filter::KeyFilter;
use crate::reader::Part;

/// A table of up to this many live rows is read whole by each node that needs it. A bigger one is spread over the nodes.
pub const SMALL_TABLE_ROWS: u64 = 1 << 21;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanSpec {
    pub table: TableId,
    pub table_name: String,
    /// The table's live rows, pruned or not, so that no update changes its plans. Zero for a look-up by key.
    pub table_rows: u64,
    /// The highest value of the sort key, if the filters bound that from below. Only the coordinator knows it.
    #[serde(skip)]
    pub newest: Option<i64>,
    /// Whether some column that it reads seems to have long values. Only the coordinator knows it.
    #[serde(skip)]
    pub has_long_values: bool,
    pub at: Lsn,
    pub columns: Vec<Column>,
    /// The table's primary key.
    pub key: Vec<silt_core::ColumnId>,
    pub condition: Condition,
    /// Runtime filters from joins, each with the index in `columns` of the column that it tests.
    pub key_filters: Vec<(usize, Arc<KeyFilter>)>,
    /// How many rows are expected to pass the key filters and the query's own filters, if join planning has estimated
    /// it.
    pub expected_rows: Option<u64>,
    /// The rows to read. There is at most one slice for each part.
    pub slices: Vec<PartSlice>,
    /// How many parts the planner ruled out.
    pub parts_pruned: usize,
    pub partitions: usize,
}

/// Some rows of one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSlice {
    pub part: Arc<Part>,
    pub rows: SliceRows,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SliceRows {
    /// The live rows in these ranges of positions, which are neither empty nor overlapping.
    LiveIn(Vec<Range<u32>>),
    /// The rows at these ascending positions, which the key index says are live.
    At(Vec<u32>),
}

impl PartSlice {
    pub fn whole(part: &Arc<Part>) -> Self {
        Self { part: part.clone(), rows: SliceRows::LiveIn(std::iter::once(0..part.rows).collect()) }
    }

    /// How many rows it visits, dead or alive.
    pub fn rows_visited(&self) -> u64 {
        match &self.rows {
            SliceRows::LiveIn(ranges) => ranges.iter().map(|range| range.len() as u64).sum(),
            SliceRows::At(positions) => positions.len() as u64,
        }
    }

    /// The number of its live rows. It is exact for a whole part and for listed positions, and otherwise an estimate.
    pub fn live_rows(&self) -> u64 {
        match &self.rows {
            SliceRows::LiveIn(_) => self.rows_visited() * u64::from(self.part.live_rows()) / u64::from(self.part.rows),
            SliceRows::At(_) => self.rows_visited(),
        }
    }
}

impl ScanSpec {
    /// The same scan, of only these slices.
    pub fn of(&self, slices: Vec<PartSlice>) -> Self {
        let table_name = self.table_name.clone();
        let columns = self.columns.clone();
        let condition = self.condition.clone();
        let key_filters = self.key_filters.clone();
        Self { table_name, columns, key: self.key.clone(), condition, key_filters, slices, ..*self }
    }

    pub fn rows_visited(&self) -> u64 {
        self.slices.iter().map(PartSlice::rows_visited).sum()
    }

    pub fn live_rows(&self) -> u64 {
        self.slices.iter().map(PartSlice::live_rows).sum()
    }

    pub fn is_of_big_table(&self) -> bool {
        self.table_rows > SMALL_TABLE_ROWS
    }

    /// Whether it reads only rows that were found by primary key. That is also true of a scan of nothing.
    pub fn is_lookup(&self) -> bool {
        self.slices.iter().all(|slice| matches!(slice.rows, SliceRows::At(_)))
    }
}
