//! The columns that this node has scanned lately, which are the ones worth fetching ahead of need.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{ColumnId, TableId};
use tokio::time::Instant;

const LATELY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Usage(Mutex<BTreeMap<TableId, Scanned>>);

#[derive(Default)]
struct Scanned {
    columns: BTreeMap<ColumnId, Instant>,
    is_spread: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableUse {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    /// Whether each node reads only its share of the table.
    pub is_spread: bool,
}

impl Usage {
    pub fn record(&self, table: TableId, columns: impl Iterator<Item = ColumnId>, is_spread: bool) {
        let (now, mut tables) = (Instant::now(), self.0.lock());
        let scanned = tables.entry(table).or_default();
        scanned.columns.extend(columns.map(|column| (column, now)));
        scanned.is_spread = is_spread;
    }

    /// Forgets the rest.
    pub fn lately(&self) -> Vec<TableUse> {
        let (now, mut tables) = (Instant::now(), self.0.lock());
        tables.retain(|_, scanned| {
            scanned.columns.retain(|_, used| now - *used < LATELY);
            !scanned.columns.is_empty()
        });
        let table_use = |(&table, scanned): (&TableId, &Scanned)| TableUse {
            table,
            columns: scanned.columns.keys().copied().collect(),
            is_spread: scanned.is_spread,
        };
        tables.iter().map(table_use).collect()
    }
}
