//! How many rows lie in a range of a column, by the catalog alone. The delta is left out, being a small part of a big table.

use silt_core::catalog::Catalog;
use silt_core::{TableId, Value};
use silt_scan::leaf::SiltTable;

pub(crate) fn file_rows(catalog: &Catalog, table: TableId) -> impl Iterator<Item = u64> {
    let tablets = catalog.tables.get(&table).into_iter().flat_map(|table| catalog.tablets_of(table));
    tablets.flat_map(|tablet| tablet.files.values()).map(|file| u64::from(file.rows))
}

/// The least and the greatest time or number in each of a table's files, and its rows.
#[derive(Default)]
pub struct FileRanges {
    files: Vec<([i64; 2], u32)>,
    /// Whether a scan can skip the blocks of a file that it needs only in part.
    pub(crate) is_sorted: bool,
}

impl FileRanges {
    pub fn of(table: &SiltTable, column: &str) -> Option<Self> {
        let catalog = table.snapshot().catalog();
        let table = catalog.tables.get(&table.id())?;
        let column = table.schema.column_named(column)?.id;
        let stored = |value: &Value| match *value {
            Value::Int(stored) => Some(stored),
            Value::Decimal(digits) => Some(digits.clamp(i64::MIN.into(), i64::MAX.into()) as i64),
            _ => None,
        };
        let files = catalog.tablets_of(table).flat_map(|tablet| tablet.files.values());
        let files = files.filter_map(|file| match file.columns.get(column) {
            Some(stats) => Some(([stored(&stats.min)?, stored(&stats.max)?], file.rows)),
            None => Some(([i64::MIN, i64::MAX], file.rows)),
        });
        Some(Self { files: files.collect(), is_sorted: table.schema.order_by.contains(&column) })
    }

    pub fn rows_in(&self, [from, to]: [i64; 2]) -> u64 {
        let overlapping = self.files.iter().filter(|([first, last], _)| *first <= to && from <= *last);
        let rows = overlapping.map(|&([first, last], rows)| {
            let length = |first: i64, last: i64| last.abs_diff(first) as f64 + 1.0;
            let share = if self.is_sorted { length(first.max(from), last.min(to)) / length(first, last) } else { 1.0 };
            share * f64::from(rows)
        });
        rows.sum::<f64>() as u64
    }

    /// The latest finite time.
    pub fn newest(&self) -> Option<i64> {
        self.files.iter().map(|&([_, last], _)| last).filter(|&last| last < i64::MAX).max()
    }
}
