//! The cheapest pieces, of rollups and of the table, from which one query can have its subtotals.
//!
//! A rollup gives the whole buckets of a window. What is left at each edge goes to rollups with finer buckets, and at last to a scan:
//!
//! ```text
//! Mon 09:41       10:00                  Tue 00:00
//!     |── scan ─────|──── hourly rollup ─────|──────── daily rollup ────────▶
//! ```
//!
//! Costs are in rows scanned. They come from the catalog and the rollups alone, so choosing asks no other node.

use std::cell::OnceCell;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::BoxFuture;
use futures::stream;
use silt_cells::SliceRequest;
use silt_core::catalog::Catalog;
use silt_core::{Error, Result, TableId, Value};
use silt_rollup::Rollup;
use silt_scan::leaf::SiltTable;

use crate::buckets::{Grid, TimeSpan};
use crate::conditions::TimeWindow;
use crate::fit::Fit;
use crate::split::{Branch, SplitAggregate};
use crate::wanted::{BUCKET_UNITS, Expense, WantedRollup};

/// A cell costs about as much as this many rows of a scan, which has narrower columns and runs on all cores.
pub const CELL_COST: u64 = 4;
/// Between rollups of a few cells, this prefers the one that has nothing to spare, such as that of the view that is read.
const COLUMN_COST: u64 = 32;
/// What it takes to plan and start one more scan.
pub const SCAN_START_COST: u64 = 1 << 17;
/// What it takes to ask for one more slice, and to add its subtotals to others.
const SLICE_START_COST: u64 = 1 << 16;
/// An aggregate that costs less is not worth a new rollup.
pub(crate) const DEAR_COST: u64 = 3 * SCAN_START_COST;
/// Any way through so few rows is quick. A rollup of such a table is always used, so that a view can be tried on a sample.
const FEW_ROWS: u64 = 1 << 20;
/// The most sizes of bucket that are used for one window. The search is exponential in it.
const MAX_LEVELS: usize = 3;

/// A rollup, and the name of its view.
pub type NamedRollup = (Arc<str>, Arc<Rollup>);

#[derive(Default)]
pub struct ChosenPieces {
    pub pieces: Vec<Piece>,
    pub(crate) cost: u64,
}

pub enum Piece {
    Slice(RollupSlice),
    Edge(Edge),
}

pub struct RollupSlice {
    pub(crate) rollup: NamedRollup,
    pub(crate) branch: usize,
    fit: Arc<Fit>,
    request: SliceRequest,
    pub(crate) buckets: TimeSpan,
    pub(crate) cells: u64,
}

/// A scan of part of a window.
pub struct Edge {
    /// The places of its branch and its window, which decide its plan.
    pub kind: (usize, usize),
    /// The values for its plan's last two placeholders.
    pub ends: [ScalarValue; 2],
    pub(crate) span: TimeSpan,
}

impl ChosenPieces {
    pub(crate) fn and(mut self, other: Self) -> Self {
        self.pieces.extend(other.pieces);
        Self { cost: self.cost.saturating_add(other.cost), ..self }
    }
}

impl RollupSlice {
    pub(crate) fn read<'a>(
        &'a self,
        (split, branch): (Arc<SplitAggregate>, Branch),
        table: Arc<SiltTable>,
        values: &'a [ScalarValue],
    ) -> BoxFuture<'a, Result<SendableRecordBatchStream>> {
        Box::pin(async move {
            let cells = self.rollup.1.slice(table, &self.request).await?;
            let cells = cells.ok_or_else(|| Error::retry("a rollup cannot be read at this snapshot"))?;
            let (fit, values, schema) = (Arc::clone(&self.fit), values.to_vec(), Arc::clone(&split.schema));
            let subtotals = cells.into_iter().filter_map(move |cells| {
                Some(fit.subtotals(&cells, &values).transpose()?.and_then(|columns| split.padded(&branch, &columns)))
            });
            Ok(Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(subtotals))) as _)
        })
    }
}

/// Weighs the ways to answer one aggregate of one query.
pub(crate) struct PieceChooser<'a> {
    table: &'a SiltTable,
    values: &'a [ScalarValue],
    windows: Vec<(&'a TimeWindow, Option<TimeSpan>, OnceCell<FileTimes>)>,
    table_rows: OnceCell<u64>,
}

impl<'a> PieceChooser<'a> {
    pub fn new(table: &'a SiltTable, windows: &'a [TimeWindow], values: &'a [ScalarValue]) -> Self {
        let windows = windows.iter().map(|window| (window, window.span(values), OnceCell::new())).collect();
        Self { table, values, windows, table_rows: OnceCell::new() }
    }

    /// The cheapest way to have a branch that uses some of these rollups.
    pub fn for_branch(&self, branch: usize, fits: &[(&NamedRollup, Arc<Fit>)]) -> Option<ChosenPieces> {
        let ways = fits.iter().filter_map(|first| {
            let span = first.1.window.as_ref().map_or(Some(TimeSpan::default()), |key| self.windows[key.window].1)?;
            self.starting_with(first, span, branch, fits, MAX_LEVELS)
        });
        ways.min_by_key(|way| way.cost)
    }

    fn starting_with(
        &self,
        (rollup, fit): &(&NamedRollup, Arc<Fit>),
        span: TimeSpan,
        branch: usize,
        fits: &[(&NamedRollup, Arc<Fit>)],
        levels: usize,
    ) -> Option<ChosenPieces> {
        let buckets = fit.window.as_ref().map_or(Some(span), |key| span.within(key.covers).whole_buckets(key.grid))?;
        let request = fit.request(self.values, buckets)?;
        let cells = rollup.1.cells_visited(&request)?;
        let cost = cells.saturating_mul(CELL_COST) + rollup.1.definition().schema().fields().len() as u64 * COLUMN_COST;
        let slice =
            RollupSlice { rollup: NamedRollup::clone(rollup), branch, fit: Arc::clone(fit), request, buckets, cells };
        let first = ChosenPieces { pieces: vec![Piece::Slice(slice)], cost };
        let Some(key) = &fit.window else { return Some(first) };
        let cheapest = |span: TimeSpan| {
            let edge = Edge { kind: (branch, key.window), ends: span.ends(&self.windows[key.window].0.ty), span };
            let cost = self.edge_cost(key.window, span);
            let others = fits.iter().filter(|(_, other)| {
                levels > 1
                    && !Arc::ptr_eq(other, fit)
                    && other.window.as_ref().is_some_and(|it| it.window == key.window)
            });
            let ways = others.filter_map(|other| self.starting_with(other, span, branch, fits, levels - 1));
            let start = SLICE_START_COST.min(self.table_rows() / 64);
            let ways = ways.map(|way| ChosenPieces { cost: way.cost.saturating_add(start), ..way });
            ways.fold(ChosenPieces { pieces: vec![Piece::Edge(edge)], cost }, |best, way| {
                std::cmp::min_by_key(best, way, |it| it.cost)
            })
        };
        Some(span.edges_around(buckets).map(cheapest).fold(first, ChosenPieces::and))
    }

    /// Whether to scan instead. `counts_all` says that the query only counts the table's rows, which a scan does without reading them.
    pub fn prefers_scan(&self, choice: &ChosenPieces, counts_all: bool) -> bool {
        let scanned = || if counts_all { 0 } else { self.rows_scanned() };
        choice.cost >= SCAN_START_COST
            && self.table_rows() > FEW_ROWS
            && choice.cost >= scanned() + SCAN_START_COST - SLICE_START_COST
    }

    pub fn rows_scanned(&self) -> u64 {
        let windows = self.windows.iter().enumerate().filter_map(|(at, window)| Some(self.rows_in(at, window.1?)));
        windows.fold(self.table_rows(), u64::min)
    }

    /// `best` is the cheapest way to have the branch from the rollups that there are.
    pub fn expense(
        &self,
        wanted: Arc<WantedRollup>,
        for_its_values: Option<WantedRollup>,
        best: Option<ChosenPieces>,
    ) -> Expense {
        let window =
            self.windows.iter().position(|(window, ..)| wanted.time.as_ref().is_some_and(|it| it.0 == window.column));
        let edges = BUCKET_UNITS.map(|(_, stride)| {
            let Some((window, span)) = window.and_then(|at| Some((at, self.windows[at].1?))) else { return 0 };
            match span.whole_buckets(Grid::Every { stride, origin: 0 }) {
                Some(buckets) => span.edges_around(buckets).map(|edge| self.edge_cost(window, edge)).sum(),
                None => self.edge_cost(window, span),
            }
        });
        let rows = self.rows_scanned();
        let cost = best.map(|best| best.cost).filter(|&cost| cost < rows + SCAN_START_COST);
        Expense {
            wanted,
            for_its_values,
            rows,
            paid: cost.unwrap_or(rows + SCAN_START_COST),
            used_rollups: cost.is_some(),
            edges,
        }
    }

    /// Whether these tables have so many rows that the joins, and not the table's scan, are the work.
    pub fn is_outweighed_by(&self, others: &[TableId]) -> bool {
        let rows: u64 = others.iter().map(|&other| rows_in_files(self.table.snapshot().catalog(), other)).sum();
        rows > SCAN_START_COST && rows > self.table_rows()
    }

    fn edge_cost(&self, window: usize, span: TimeSpan) -> u64 {
        self.rows_in(window, span) + SCAN_START_COST.min(self.table_rows() / 16)
    }

    fn table_rows(&self) -> u64 {
        *self.table_rows.get_or_init(|| rows_in_files(self.table.snapshot().catalog(), self.table.id()))
    }

    fn rows_in(&self, window: usize, span: TimeSpan) -> u64 {
        let (window, _, files) = &self.windows[window];
        files
            .get_or_init(|| FileTimes::of(self.table, window).unwrap_or_default())
            .rows_in(span.stored_ends(&window.ty))
    }
}

/// Whether a scan of the table can be so dear that Silt might make a rollup for it.
pub fn is_worth_learning(table: &SiltTable) -> bool {
    let mut files = file_rows(table.snapshot().catalog(), table.id());
    files.try_fold(DEAR_COST, u64::checked_sub).is_none()
}

fn rows_in_files(catalog: &Catalog, table: TableId) -> u64 {
    file_rows(catalog, table).sum()
}

fn file_rows(catalog: &Catalog, table: TableId) -> impl Iterator<Item = u64> {
    let tablets = catalog.tables.get(&table).into_iter().flat_map(|table| catalog.tablets_of(table));
    tablets.flat_map(|tablet| tablet.files.values()).map(|file| u64::from(file.rows))
}

/// The first and last time of each of a table's files, and its rows. The delta is left out, being a small part of a big table.
#[derive(Default)]
struct FileTimes {
    files: Vec<([i64; 2], u32)>,
    /// Whether a scan can skip the blocks of a file that it needs only in part.
    is_sorted: bool,
}

impl FileTimes {
    fn of(table: &SiltTable, window: &TimeWindow) -> Option<Self> {
        let catalog = table.snapshot().catalog();
        let table = catalog.tables.get(&table.id())?;
        let column = table.schema.column_named(&window.column.name)?.id;
        let files = catalog.tablets_of(table).flat_map(|tablet| tablet.files.values());
        let files = files.filter_map(|file| match file.columns.get(column).map(|stats| (&stats.min, &stats.max))? {
            (&Value::Int(first), &Value::Int(last)) => Some(([first, last], file.rows)),
            _ => None,
        });
        Some(Self { files: files.collect(), is_sorted: table.schema.order_by.contains(&column) })
    }

    fn rows_in(&self, [from, to]: [i64; 2]) -> u64 {
        let overlapping = self.files.iter().filter(|([first, last], _)| *first <= to && from <= *last);
        let rows = overlapping.map(|&([first, last], rows)| {
            let length = |first: i64, last: i64| last.abs_diff(first) as f64 + 1.0;
            let share = if self.is_sorted { length(first.max(from), last.min(to)) / length(first, last) } else { 1.0 };
            share * f64::from(rows)
        });
        rows.sum::<f64>() as u64
    }
}
