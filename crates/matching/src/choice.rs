//! The cheapest pieces, of rollups and of the table, from which one query can have its subtotals.
//!
//! A rollup gives the whole buckets of a window. What is left at each edge goes to rollups with finer buckets, and at last to a scan:
//!
//! ```text
//! Mon 09:41       10:00                  Tue 00:00
//!     |── scan ─────|──── hourly rollup ─────|──────── daily rollup ────────▶
//! ```
//!
//! So it goes with each of [several windows](crate::windows). Costs are in rows scanned. They come from the catalog and the rollups alone, so choosing asks no other node.

use std::cell::OnceCell;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::Operator;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::BoxFuture;
use futures::stream;
use itertools::Itertools;
use silt_cells::SliceRequest;
use silt_core::catalog::Catalog;
use silt_core::{Error, Result, TableId};
use silt_rollup::Rollup;
use silt_scan::leaf::SiltTable;

use crate::buckets::{Grid, ValueSpan};
use crate::file_ranges::{FileRanges, file_rows};
use crate::fit::Fit;
use crate::split::{Branch, SplitAggregate};
use crate::wanted::{BUCKET_UNITS, Expense, WantedRollup};
use crate::windows::{Region, Window};

/// A cell costs about as much as this many rows of a scan, which has narrower columns and runs on all cores.
pub const CELL_COST: u64 = 4;
/// Between rollups of a few cells, this prefers the one that has nothing to spare, such as that of the view that is read.
const COLUMN_COST: u64 = 32;
/// What it takes to plan and start one more scan.
pub const SCAN_START_COST: u64 = 1 << 17;
/// What it takes to ask for one more slice, and to add its subtotals to others.
const SLICE_START_COST: u64 = 1 << 16;
/// A scan that finds the few rows of a cut bin reads one column, and does little else. So it is about this many times quicker.
const SIFTING_SPEEDUP: u64 = 4;
/// One read in this many of a rollup with a threshold is taken to be in vain.
const READS_PER_MISSED_THRESHOLD: u64 = 32;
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
    /// Whether some slice has only the values past a threshold, and so may turn out not to be enough.
    pub has_thresholds: bool,
    /// How much less it costs than a scan. That is worked out only if it reads one of Silt's own rollups.
    pub saved: u64,
}

pub enum Piece {
    Slice(RollupSlice),
    Edge(Edge),
}

pub struct RollupSlice {
    pub rollup: NamedRollup,
    pub(crate) branch: usize,
    pub(crate) fit: Arc<Fit>,
    request: SliceRequest,
    pub(crate) region: Region,
    pub(crate) cells: u64,
}

/// A scan of a region.
pub struct Edge {
    /// The place of its branch, and a bit for each end of each window that it bounds anew. They decide its plan.
    pub kind: (usize, usize),
    /// Those ends, for its plan's last placeholders.
    pub ends: Vec<ScalarValue>,
    pub(crate) region: Region,
}

impl Edge {
    /// The window and the comparison of each of its ends.
    pub(crate) fn comparisons(&self, windows: usize) -> impl Iterator<Item = (usize, Operator)> {
        let all = (0..windows).cartesian_product([Operator::GtEq, Operator::LtEq]);
        all.enumerate().filter(|(bit, _)| self.kind.1 >> bit & 1 == 1).map(|(_, end)| end)
    }
}

impl Piece {
    pub(crate) fn branch(&self) -> usize {
        match self {
            Self::Slice(slice) => slice.branch,
            Self::Edge(edge) => edge.kind.0,
        }
    }
}

impl ChosenPieces {
    /// The name of each slice's rollup, if Silt made that by itself.
    pub fn automatic_rollups(&self) -> impl Iterator<Item = &Arc<str>> {
        self.pieces.iter().filter_map(|piece| match piece {
            Piece::Slice(RollupSlice { rollup: (name, rollup), .. }) if rollup.is_automatic() => Some(name),
            _ => None,
        })
    }

    pub(crate) fn and(mut self, other: Self) -> Self {
        self.pieces.extend(other.pieces);
        let has_thresholds = self.has_thresholds || other.has_thresholds;
        Self { cost: self.cost.saturating_add(other.cost), has_thresholds, ..self }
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

pub(crate) type FittingRollup<'a> = (&'a NamedRollup, Arc<Fit>);

/// Weighs the ways to answer one aggregate of one query.
pub(crate) struct PieceChooser<'a> {
    table: &'a SiltTable,
    values: &'a [ScalarValue],
    windows: Vec<(&'a Window, Option<ValueSpan>, OnceCell<FileRanges>)>,
    table_rows: OnceCell<u64>,
}

impl<'a> PieceChooser<'a> {
    pub fn new(table: &'a SiltTable, windows: &'a [Window], values: &'a [ScalarValue]) -> Self {
        let windows = windows.iter().map(|window| (window, window.span(values), OnceCell::new())).collect();
        Self { table, values, windows, table_rows: OnceCell::new() }
    }

    /// All that the query wants.
    fn whole_region(&self) -> Region {
        self.windows.iter().map(|window| window.1.unwrap_or_default()).collect()
    }

    /// The windows of which a region has only a part.
    fn cut_in(&self, region: &[ValueSpan]) -> impl Iterator<Item = usize> + Clone {
        (0..region.len()).filter(move |&at| region[at] != self.windows[at].1.unwrap_or_default())
    }

    /// The cheapest way to have a branch that uses some of these rollups.
    pub fn for_branch(&self, branch: usize, fits: &[FittingRollup<'_>]) -> Option<ChosenPieces> {
        self.cheapest(&self.whole_region(), branch, fits, MAX_LEVELS, u64::MAX)
    }

    /// The same for a region, if it costs less than `limit`.
    fn cheapest(
        &self,
        region: &[ValueSpan],
        branch: usize,
        fits: &[FittingRollup<'_>],
        levels: usize,
        limit: u64,
    ) -> Option<ChosenPieces> {
        let start = SLICE_START_COST.min(self.table_rows() / 64);
        let mut best: Option<ChosenPieces> = None;
        for first in fits.iter().filter(|_| levels > 0) {
            let limit = best.as_ref().map_or(limit, |best| best.cost);
            let Some((slice, rests)) = self.slice_of(first, region, branch) else { continue };
            let with_rest = |way: ChosenPieces, rest: Region| {
                let edge = self.edge_of(&rest, branch);
                let limit = edge.cost.min(limit.checked_sub(way.cost)?);
                let finer = limit.checked_sub(start).and_then(|it| self.cheapest(&rest, branch, fits, levels - 1, it));
                Some(way.and(finer.map_or(edge, |finer| ChosenPieces { cost: finer.cost + start, ..finer })))
            };
            best = rests.into_iter().try_fold(slice, with_rest).filter(|way| way.cost < limit).or(best);
        }
        best
    }

    /// A rollup's whole buckets of a region, and the regions that are left around them.
    fn slice_of(
        &self,
        (rollup, fit): &FittingRollup<'_>,
        region: &[ValueSpan],
        branch: usize,
    ) -> Option<(ChosenPieces, Vec<Region>)> {
        if !self.cut_in(region).all(|at| fit.windows.iter().any(|key| key.window == at)) {
            return None;
        }
        let (mut region, mut rests) = (region.to_vec(), Vec::new());
        for key in &fit.windows {
            let span = self.windows[key.window].1.and(Some(region[key.window]))?;
            let buckets = key.whole_buckets(span)?;
            for edge in span.edges_around(buckets) {
                region[key.window] = edge;
                rests.push(region.clone());
            }
            region[key.window] = buckets;
        }
        let request = fit.request(self.values, &region)?;
        let (cells, has_thresholds) = (rollup.1.cells_visited(&request)?, fit.threshold(self.values).is_some());
        let cost = cells.saturating_mul(CELL_COST)
            + rollup.1.definition().schema().fields().len() as u64 * COLUMN_COST
            + if has_thresholds { self.rows_in(&region) / READS_PER_MISSED_THRESHOLD } else { 0 };
        let slice =
            RollupSlice { rollup: NamedRollup::clone(rollup), branch, fit: Arc::clone(fit), request, region, cells };
        Some((ChosenPieces { pieces: vec![Piece::Slice(slice)], cost, has_thresholds, saved: 0 }, rests))
    }

    fn edge_of(&self, region: &[ValueSpan], branch: usize) -> ChosenPieces {
        let mut edge = Edge { kind: (branch, 0), ends: Vec::new(), region: region.to_vec() };
        for at in self.cut_in(region) {
            for (side, end) in self.windows[at].0.ends(region[at]).into_iter().enumerate() {
                edge.kind.1 |= usize::from(end.is_some()) << (2 * at + side);
                edge.ends.extend(end);
            }
        }
        ChosenPieces { pieces: vec![Piece::Edge(edge)], cost: self.edge_cost(region), ..ChosenPieces::default() }
    }

    /// Whether to scan instead. `counts_all` says that the query only counts the table's rows, which a scan does without reading them.
    pub fn prefers_scan(&self, choice: &ChosenPieces, counts_all: bool) -> bool {
        let scanned = || if counts_all { 0 } else { self.rows_scanned() };
        choice.cost >= SCAN_START_COST
            && self.table_rows() > FEW_ROWS
            && choice.cost >= scanned() + SCAN_START_COST - SLICE_START_COST
    }

    pub fn saving_of(&self, choice: &ChosenPieces) -> u64 {
        (self.rows_scanned() + SCAN_START_COST).saturating_sub(choice.cost)
    }

    pub fn rows_scanned(&self) -> u64 {
        self.rows_in(&self.whole_region())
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
        let window = window.and_then(|at| Some((at, self.windows[at].1?)));
        let edges = BUCKET_UNITS.map(|(_, stride)| {
            let Some((at, span)) = window else { return 0 };
            let cost = |edge| {
                let mut region = self.whole_region();
                region[at] = edge;
                self.edge_cost(&region)
            };
            let buckets = span.whole_buckets(Grid::Every { stride, origin: 0 });
            buckets.map_or_else(|| cost(span), |buckets| span.edges_around(buckets).map(cost).sum())
        });
        let rows = self.rows_scanned();
        let ranges = self.windows.iter().filter(|(window, ..)| wanted.ranged.contains(&window.column));
        let ends = ranges.filter_map(|window| window.1).flat_map(|span| [span.from, span.until]).flatten();
        let cuts = ends.count() as u64 * (rows / SIFTING_SPEEDUP + self.scan_start_cost());
        let cost = best.map(|best| best.cost).filter(|&cost| cost < rows + SCAN_START_COST);
        Expense {
            wanted,
            for_its_values,
            rows,
            paid: cost.unwrap_or(rows + SCAN_START_COST),
            used_rollups: cost.is_some(),
            edges,
            cuts,
            since: window.and_then(|(_, span)| span.from),
        }
    }

    /// Whether these tables have so many rows that the joins, and not the table's scan, are the work.
    pub fn is_outweighed_by(&self, others: &[TableId]) -> bool {
        let rows: u64 = others.iter().map(|&other| rows_in_files(self.table.snapshot().catalog(), other)).sum();
        rows > SCAN_START_COST && rows > self.table_rows()
    }

    fn edge_cost(&self, region: &[ValueSpan]) -> u64 {
        let is_narrow =
            |at: usize| region[at].from.is_some() && region[at].until.is_some() && !self.files(at).is_sorted;
        let speedup = if self.cut_in(region).any(is_narrow) { SIFTING_SPEEDUP } else { 1 };
        self.rows_in(region) / speedup + self.scan_start_cost()
    }

    fn scan_start_cost(&self) -> u64 {
        SCAN_START_COST.min(self.table_rows() / 16)
    }

    fn table_rows(&self) -> u64 {
        *self.table_rows.get_or_init(|| rows_in_files(self.table.snapshot().catalog(), self.table.id()))
    }

    /// How many rows a scan of a region must visit.
    fn rows_in(&self, region: &[ValueSpan]) -> u64 {
        let in_window =
            |(at, span): (usize, &ValueSpan)| self.files(at).rows_in(span.stored_ends(&self.windows[at].0.ty));
        region.iter().enumerate().map(in_window).fold(self.table_rows(), u64::min)
    }

    fn files(&self, window: usize) -> &FileRanges {
        let (window, _, files) = &self.windows[window];
        files.get_or_init(|| FileRanges::of(self.table, &window.column.name).unwrap_or_default())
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
