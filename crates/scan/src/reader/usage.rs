//! Records the columns that this node has scanned recently, which are the ones worth prefetching from new files.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{ColumnId, TableId};
use tokio::time::Instant;

const RECENT_WINDOW: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct ColumnUsage(Mutex<BTreeMap<TableId, Scanned>>);

#[derive(Default)]
struct Scanned {
    columns: BTreeMap<ColumnId, Instant>,
    is_spread: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableUse {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    /// Whether the table is big enough that each node reads only the blocks that route to it.
    pub is_spread: bool,
}

impl ColumnUsage {
    pub fn record(&self, table: TableId, columns: impl Iterator<Item = ColumnId>, is_spread: bool) {
        let now = Instant::now();
        let mut tables = self.0.lock();
        let scanned = tables.entry(table).or_default();
        scanned.columns.extend(columns.map(|column| (column, now)));
        scanned.is_spread = is_spread;
    }

    pub fn of(&self, table: TableId) -> Option<TableUse> {
        let tables = self.0.lock();
        let scanned = tables.get(&table)?;
        let columns =
            scanned.columns.iter().filter(|(_, used)| used.elapsed() < RECENT_WINDOW).map(|(&column, _)| column);
        let used = TableUse { table, columns: columns.collect(), is_spread: scanned.is_spread };
        (!used.columns.is_empty()).then_some(used)
    }

    pub fn lately(&self) -> Vec<TableUse> {
        let tables: Vec<_> = self.0.lock().keys().copied().collect();
        tables.into_iter().filter_map(|table| self.of(table)).collect()
    }

    pub(super) fn sweep(&self) {
        self.0.lock().retain(|_, scanned| scanned.columns.values().any(|used| used.elapsed() < RECENT_WINDOW));
    }
}
