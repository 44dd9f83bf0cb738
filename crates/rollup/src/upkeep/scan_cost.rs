//! What a scan in place of a rollup would cost, by how many rows it visits and where their blocks are cached.
//!
//! A holder knows only its own cache. But its blocks are a random sample of the table's, and the other nodes are taken to be like it.
//! The scan is taken to read all of the rollup's columns. No answer depends on any of this.

use std::ops::Bound::{self, Excluded, Included};
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use itertools::Itertools;
use silt_cells::{SliceRequest, ValueSet};
use silt_core::catalog::{ColumnStats, File};
use silt_core::{Column, ColumnId, ColumnType, Lsn, TabletId, Value};
use silt_part::BLOCK_ROWS;
use silt_scan::reader::{BlockId, Part, ReadContext, ReadCounters};

use super::{RollupStanding, Upkeep};

/// The CPU that a scan takes to start, and for each row. The first is high because a table that rollups serve has few of its chunks cached.
const SCAN_START: Duration = Duration::from_millis(20);
const NANOS_PER_ROW: u64 = 4;
/// What it takes to bring a byte of a vector into memory, and to push another out. See journal/larger-than-memory.md.
const NANOS_PER_DISK_BYTE: u64 = 2;
const NANOS_PER_STORE_BYTE: u64 = 4;
/// A scan waits for the slowest of its requests to the store, however many cores it has.
const STORE_WAIT: Duration = Duration::from_millis(100);
const SAMPLED_BLOCKS: usize = 32;
/// The size of a value in a file whose footer is not at hand.
const GUESSED_VALUE_BYTES: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct ScanCost {
    pub rows: u64,
    /// What it must read from the disk cache, and from the store, by its size in memory.
    pub disk_bytes: u64,
    pub store_bytes: u64,
}

impl ScanCost {
    pub fn in_memory(rows: u64) -> Self {
        Self { rows, ..Self::default() }
    }

    pub fn cpu(self) -> Duration {
        let nanos =
            self.rows * NANOS_PER_ROW + self.disk_bytes * NANOS_PER_DISK_BYTE + self.store_bytes * NANOS_PER_STORE_BYTE;
        SCAN_START + Duration::from_nanos(nanos)
    }

    pub fn wait(self) -> Duration {
        if self.store_bytes > 0 { STORE_WAIT } else { Duration::ZERO }
    }

    /// That of so many rows, of which these are a sample.
    fn scaled_to(self, rows: u64) -> Self {
        let scaled = |bytes: u64| (bytes as f64 * rows as f64 / self.rows.max(1) as f64) as u64;
        Self { rows, disk_bytes: scaled(self.disk_bytes), store_bytes: scaled(self.store_bytes) }
    }

    fn add_block(&mut self, reading: &ReadContext, part: Arc<Part>, block: u32, columns: &[Column]) {
        let id = BlockId { rows: part.block_rows(block), footer: reading.footer_if_cached(&part), part, block };
        self.rows += u64::from(id.rows);
        let Some(footer) = &id.footer else {
            self.store_bytes += u64::from(id.rows) * columns.len() as u64 * GUESSED_VALUE_BYTES;
            return;
        };
        for column in columns {
            let size_bytes = footer.layout.vector_bytes(block, column.id).unwrap_or(0);
            if reading.needs_store(&id, std::slice::from_ref(column)) {
                self.store_bytes += size_bytes;
            } else if !reading.is_in_memory(&id, std::slice::from_ref(column)) {
                self.disk_bytes += size_bytes;
            }
        }
    }
}

/// The first and the last time that a request wants, in microseconds.
#[derive(Clone, Copy)]
struct TimeWindow([i64; 2]);

impl TimeWindow {
    fn of(request: &SliceRequest, key: usize, is_date: bool) -> Self {
        let micros = |bound: &Bound<Value>| match bound {
            Included(value) | Excluded(value) => micros_of(value, is_date),
            Bound::Unbounded => None,
        };
        let narrowed = |[first, last]: [i64; 2], ValueSet { ranges, .. }: &ValueSet| {
            let from = ranges.iter().map(|(from, _)| micros(from).unwrap_or(i64::MIN)).min();
            let to = ranges.iter().map(|(_, to)| micros(to).unwrap_or(i64::MAX)).max();
            [first.max(from.unwrap_or(first)), last.min(to.unwrap_or(last))]
        };
        let conditions = request.conditions.iter().filter(|(of, _)| *of == key).map(|(_, values)| values);
        Self(conditions.fold([i64::MIN, i64::MAX], narrowed))
    }

    fn overlaps(self, stats: &ColumnStats) -> bool {
        let [min, max] = [&stats.min, &stats.max].map(|value| micros_of(value, stats.ty == ColumnType::Date));
        min.is_none_or(|min| min <= self.0[1]) && max.is_none_or(|max| self.0[0] <= max)
    }
}

fn micros_of(value: &Value, is_date: bool) -> Option<i64> {
    let &Value::Int(time) = value else { return None };
    Some(if is_date { time.saturating_mul(MICROSECONDS_IN_DAY) } else { time })
}

impl Upkeep {
    /// The key that is a bucket of time, and its column, if the table is sorted so that a scan would skip the other times.
    fn sorted_time(&self) -> Option<(usize, ColumnId)> {
        let definition = &self.recipe.definition;
        let (time, _) = definition.shape().period?;
        let catalog = self.context.reader.latest_catalog();
        let schema = &catalog.tables.get(&definition.table)?.schema;
        let sorted_by = schema.column(*schema.order_by.first()?)?;
        let reads_it = definition.shape().keys[time].column_refs().iter().any(|column| column.name == sorted_by.name);
        reads_it.then_some((time, sorted_by.id))
    }

    /// The share of the cells that lie in the request's window, if a scan would skip the rest.
    pub(super) fn share_scanned(&self, request: &SliceRequest) -> Option<f64> {
        let (time, _) = self.sorted_time()?;
        let RollupStanding::Held { versions, .. } = self.standing() else { return None };
        let mut window = request.clone();
        window.conditions.retain(|&(key, _)| key == time);
        let cells = versions.newest();
        (cells.cells() > 0).then(|| cells.cells_visited(&window) as f64 / cells.cells() as f64)
    }

    /// The cost of so many rows, by a sample of this node's blocks in the files that overlap the request's window.
    pub(super) fn cost_of_scan(&self, rows: u64, request: &SliceRequest, at: Lsn) -> ScanCost {
        let (reader, fleet, definition) = (&self.context.reader, &self.context.fleet, &self.recipe.definition);
        let window = self.sorted_time().map(|(key, column)| {
            (column, TimeWindow::of(request, key, *definition.schema().field(key).data_type() == DataType::Date32))
        });
        let is_scanned = |file: &File| {
            window.is_none_or(|(column, window)| file.columns.get(column).is_none_or(|stats| window.overlaps(stats)))
        };
        let catalog = reader.latest_catalog();
        let tablets = catalog.tables.get(&definition.table).into_iter().flat_map(|table| catalog.tablets_of(table));
        let files = tablets.flat_map(|tablet| tablet.files.values().map(move |file| (tablet.id, &**file)));
        let files: Vec<(TabletId, &File)> = files.filter(|(_, file)| is_scanned(file)).collect_vec();

        let router = fleet.router();
        let count: usize = files.iter().map(|(_, file)| file.rows.div_ceil(BLOCK_ROWS) as usize).sum();
        let stride = (count / (SAMPLED_BLOCKS * router.members().len())).max(1);
        let blocks = files
            .into_iter()
            .flat_map(|(tablet, file)| (0..file.rows.div_ceil(BLOCK_ROWS)).map(move |block| (tablet, file, block)));
        let (reading, mut sample) = (reader.read_context(at, ReadCounters::default()), ScanCost::default());
        for (tablet, file, block) in blocks.step_by(stride) {
            let is_own = |part: &Part| router.owner_of(part, block).is_some_and(|owner| fleet.is_me(owner));
            if let Some(part) = Part::of_file(tablet, file, 0).filter(is_own) {
                sample.add_block(&reading, Arc::new(part), block, &definition.columns);
            }
        }
        let cost = sample.scaled_to(rows);
        metrics::counter!("silt_rollup_weighed_bytes_total", "source" => "disk").increment(cost.disk_bytes);
        metrics::counter!("silt_rollup_weighed_bytes_total", "source" => "store").increment(cost.store_bytes);
        cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_stands_for_all_the_rows_and_an_empty_one_for_rows_in_memory() {
        let sample = ScanCost { rows: 100, disk_bytes: 300, store_bytes: 50 };
        assert_eq!(sample.scaled_to(1000), ScanCost { rows: 1000, disk_bytes: 3000, store_bytes: 500 });
        assert_eq!(ScanCost::default().scaled_to(1000), ScanCost::in_memory(1000));
    }

    #[test]
    fn a_window_of_days_leaves_out_the_files_of_other_times() {
        let days = |from, to| ValueSet { has_null: false, ranges: vec![(from, to)] };
        let conditions = vec![
            (0, days(Included(Value::Int(50)), Included(Value::Int(50)))),
            (1, days(Included(Value::Int(3)), Bound::Unbounded)),
            (1, days(Bound::Unbounded, Included(Value::Int(5)))),
        ];
        let window = TimeWindow::of(&SliceRequest { conditions, ..SliceRequest::default() }, 1, true);
        let overlaps = |ty, min, max| window.overlaps(&ColumnStats { id: ColumnId(0), ty, min, max, nulls: 0 });
        for (ty, unit) in [(ColumnType::Date, 1), (ColumnType::Timestamp, MICROSECONDS_IN_DAY)] {
            let files = [(0, 2), (2, 3), (0, 9), (5, 6), (6, 9)];
            let found = files.map(|(min, max)| overlaps(ty, Value::Int(min * unit), Value::Int(max * unit)));
            assert_eq!(found, [false, true, true, true, false]);
            assert!(overlaps(ty, Value::Null, Value::Null));
        }
    }
}
