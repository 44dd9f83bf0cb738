//! Records the columns that this node has scanned recently, whether or not the heat map knows of them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{ColumnId, TableId};
use tokio::time::Instant;

const RECENT_WINDOW: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct ColumnUsage(Mutex<BTreeMap<TableId, Scanned>>);

#[derive(Default)]
struct Scanned {
    columns: BTreeMap<ColumnId, Instant>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TableUse {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
}

impl ColumnUsage {
    pub fn record(&self, table: TableId, columns: impl Iterator<Item = ColumnId>) {
        let now = Instant::now();
        let mut tables = self.0.lock();
        let scanned = tables.entry(table).or_default();
        scanned.columns.extend(columns.map(|column| (column, now)));
    }

    pub fn of(&self, table: TableId) -> Option<TableUse> {
        let tables = self.0.lock();
        let scanned = tables.get(&table)?;
        let columns =
            scanned.columns.iter().filter(|(_, used)| used.elapsed() < RECENT_WINDOW).map(|(&column, _)| column);
        let used = TableUse { table, columns: columns.collect() };
        (!used.columns.is_empty()).then_some(used)
    }

    pub(super) fn sweep(&self) {
        self.0.lock().retain(|_, scanned| scanned.columns.values().any(|used| used.elapsed() < RECENT_WINDOW));
    }
}
