//! Reads the heat map: which tables are worth loading, and which columns of a range of rows.
//!
//! Not all that was scanned is worth it. One export of a whole table should not make every new node load all of it. So
//! rows and columns are *hot* only if more than one scan has read them, and at least one in a thousand of their table's.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, ColumnStats, File, Heat, Pool, SCAN_HEAT, SortKeyRange, Table, TableHeat};
use silt_core::{Column, ColumnId, Datum, TableId, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::leaf::SMALL_TABLE_ROWS;
use crate::reader::{BlockId, newest_value};

const RAREST_SCANS: u64 = 1000;
/// Every node loads the whole of a small table and follows its changes, so only the hottest few are worth that, and only
/// if they are not rare beside the big ones.
pub(super) const MAX_SMALL_TABLES: usize = 16;

pub(super) struct HotTable {
    pub table: Arc<Table>,
    /// Whether its files are too many rows for each node to read whole.
    pub is_big: bool,
    heat: Arc<TableHeat>,
    min_heat: u64,
    /// The highest value of its sort key, going by its files alone. That trails the delta, which widens sliding ranges.
    newest: Option<i64>,
    /// The result for each set of ranges, as a mask of bits. Most blocks overlap one of a few sets.
    known: Mutex<HashMap<u64, Option<HotColumns>>>,
}

/// The hot columns of some rows. There are none if the rows are only counted.
#[derive(Clone)]
pub(super) struct HotColumns {
    pub heat: u64,
    pub columns: Arc<[Column]>,
    pub hash_of_columns: u64,
}

impl HotTable {
    /// The tables that are worth loading, the hottest first.
    pub fn all(Pool { catalog, heat, .. }: Pool<'_>) -> Vec<Self> {
        let by_heat = heat.tables.iter().sorted_by_cached_key(|(_, heat)| Reverse(heat.total()));
        let mut tables = Vec::new();
        let mut small_tables = 0;
        let mut hottest_big_table = 0;
        for (id, heat) in by_heat.take_while(|(_, heat)| heat.total() > SCAN_HEAT) {
            let Some(table) = catalog.tables.get(id) else { continue };
            let is_big = is_big(catalog, table);
            if is_big {
                hottest_big_table = hottest_big_table.max(heat.total());
            } else {
                small_tables += 1;
            }
            if is_big || small_tables <= MAX_SMALL_TABLES && heat.total() >= hottest_big_table / RAREST_SCANS {
                tables.push(Self::new(catalog, table, heat.clone()));
            }
        }
        tables
    }

    /// A table of which nothing is hot.
    pub fn cold(catalog: &Catalog, table: TableId) -> Option<Self> {
        Some(Self::new(catalog, catalog.tables.get(&table)?, Arc::default()))
    }

    /// Makes every row of these columns hot, whatever the heat map says.
    pub fn include(&mut self, columns: &[ColumnId]) {
        let columns = columns.iter().map(|&column| (column, self.min_heat)).collect();
        Arc::make_mut(&mut self.heat).ranges.push((SortKeyRange::EVERYTHING, Heat { rows: self.min_heat, columns }));
        self.known.get_mut().clear();
    }

    fn new(catalog: &Catalog, table: &Arc<Table>, heat: Arc<TableHeat>) -> Self {
        let sort_column = table.schema.order_by.first().copied();
        let highest = catalog.tablets_of(table).map(|tablet| {
            tablet.files.values().filter_map(|file| file.columns.get(sort_column?)).map(|stats| &stats.max)
        });
        Self {
            table: table.clone(),
            is_big: is_big(catalog, table),
            min_heat: (heat.total() / RAREST_SCANS).max(SCAN_HEAT + 1),
            newest: newest_value(highest),
            heat,
            known: Mutex::default(),
        }
    }

    pub fn sort_column(&self) -> Option<ColumnId> {
        self.table.schema.order_by.first().copied()
    }

    /// The most that any block of this file can have.
    pub fn of_file(&self, file: &File) -> Option<HotColumns> {
        self.of_part(self.sort_column().and_then(|column| file.columns.get(column)))
    }

    /// The same for any part, given the statistics of its sort column.
    pub fn of_part(&self, stats: Option<&ColumnStats>) -> Option<HotColumns> {
        self.between(stats.map(|stats| [&stats.min, &stats.max]))
    }

    /// It needs the block's footer.
    pub fn of_block(&self, id: &BlockId) -> Option<HotColumns> {
        let bounds = id.footer.as_ref().and_then(|footer| footer.layout.bounds(id.block, self.sort_column()?));
        self.between(bounds.map(|bounds| [&bounds.min, &bounds.max]))
    }

    fn between(&self, bounds: Option<[&Value; 2]>) -> Option<HotColumns> {
        let [min, max] = bounds.map_or([Datum::Null; 2], |bounds| bounds.map(Value::as_datum));
        let ranges = &self.heat.ranges;
        let overlapping = || ranges.iter().positions(|(range, _)| range.overlaps(min, max, self.newest));
        let sum = || {
            let mut sum = Heat::default();
            overlapping().for_each(|index| sum.add(&ranges[index].1));
            let is_hot = |column: &&Column| sum.columns.get(&column.id) >= Some(&self.min_heat);
            let columns: Arc<[_]> = self.table.schema.columns.iter().filter(is_hot).cloned().collect();
            let hash_of_columns = columns.iter().fold(0, |hash, it| xxh3_64_with_seed(&it.id.0.to_le_bytes(), hash));
            (sum.rows >= self.min_heat).then_some(HotColumns { heat: sum.rows, columns, hash_of_columns })
        };
        assert!(ranges.len() <= 64, "the heat map has fewer ranges for a table than a mask has bits");
        self.known.lock().entry(overlapping().map(|index| 1 << index).sum()).or_insert_with(sum).clone()
    }
}

pub(super) fn is_big(catalog: &Catalog, table: &Table) -> bool {
    let files = catalog.tablets_of(table).flat_map(|tablet| tablet.files.values());
    files.map(|file| u64::from(file.rows - file.published_dead())).sum::<u64>() > SMALL_TABLE_ROWS
}
