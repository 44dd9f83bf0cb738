//! The aggregates of a whole plan that rollups might answer, and what has been found out about each rollup.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result as DataFusionResult, ScalarValue, internal_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan};
use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::{Error, Result, TableId};
use silt_rollup::RollupDefinition;
use silt_scan::leaf::SiltTable;
use silt_sql::TimeZone;
use silt_sql::error::from_datafusion;
use silt_sql::functions::bitmaps::BITMAP_COUNT;
use silt_sql::plan_walk::Walk;

use crate::buckets::ValueSpan;
use crate::choice::{ChosenPieces, DEAR_COST, Edge, NamedRollup, Piece, PieceChooser, RollupSlice};
use crate::fit::{Fit, PlanSettings};
use crate::leaf::SubtotalsTable;
use crate::rows::{TableRows, expanded, scans_under};
use crate::split::{Branch, SplitAggregate, call_in};
use crate::subtotals::every_row;
use crate::thresholds::{LoneExtreme, reach_every_group};
use crate::wanted::{Expense, WantedRollup};
use crate::windows::Window;

/// `EXPLAIN` gives reasons for this many views, those that lack least.
const MAX_REASONS: usize = 3;

/// It holds no snapshot if the plan holds none, and it is right for any values of the plan's placeholders.
pub struct Matches {
    /// One that is inside another comes after it.
    pub aggregates: Vec<MatchedAggregate>,
}

/// An aggregate, split at one of its tables.
pub struct MatchedAggregate {
    /// Its place in the list.
    pub index: usize,
    /// Which input to take at each node, from the plan's root.
    path: Vec<usize>,
    pub table: TableId,
    joined: Vec<TableId>,
    split: Arc<SplitAggregate>,
    windows: Vec<Window>,
    /// The first has all the subtotals.
    branches: Vec<Branch>,
    /// These have them all between them. If each is a minimum or a maximum, one more follows, which only lists the groups.
    narrowest: Range<usize>,
    settings: Arc<PlanSettings>,
    fits: Mutex<Vec<(Weak<RollupDefinition>, FitOfEachBranch)>>,
    /// The rollup that would suit each of the narrowest branches.
    wanted: OnceLock<Vec<(usize, Arc<WantedRollup>)>>,
}

type FitOfEachBranch = Arc<[Result<Arc<Fit>, Vec<String>>]>;

impl Matches {
    /// `table_of` gives the stored table that a scan reads. The plan must be optimised.
    pub fn find(
        plan: &LogicalPlan,
        table_of: &dyn Fn(&TableScan) -> Option<TableId>,
        zone: &TimeZone,
        properties: &ExecutionProps,
    ) -> Self {
        let settings = Arc::new(PlanSettings { zone: zone.clone(), properties: properties.clone() });
        let mut aggregates = Vec::new();
        let mut nodes = vec![(plan, Vec::new(), None)];
        while let Some((node, path, above)) = nodes.pop() {
            let above_inputs = match node {
                LogicalPlan::Aggregate(aggregate) => Some(aggregate),
                LogicalPlan::Projection(it) if it.expr.iter().all(|column| column.try_as_col().is_some()) => above,
                // Its inputs are run again for each round.
                LogicalPlan::RecursiveQuery(_) => continue,
                _ => None,
            };
            let inputs = node.inputs().into_iter().enumerate();
            nodes.extend(inputs.map(|(at, input)| (input, [&path[..], &[at]].concat(), above_inputs)));
            let LogicalPlan::Aggregate(aggregate) = node else { continue };
            let scans = scans_under(&aggregate.input);
            for (at, &scan) in scans.iter().enumerate() {
                let Some((table, split)) = table_of(scan).and_then(|it| Some((it, split(aggregate, scan, above)?)))
                else {
                    continue;
                };
                let joined = scans.iter().enumerate().filter(|(other, _)| *other != at);
                let (branches, narrowest) = branches_of(&split);
                aggregates.push(MatchedAggregate {
                    index: aggregates.len(),
                    path: path.clone(),
                    table,
                    joined: joined.filter_map(|(_, scan)| table_of(scan)).collect(),
                    windows: Window::all_in(&split.rows.conditions, &split.rows.schema, zone),
                    branches,
                    narrowest,
                    split: Arc::new(split),
                    settings: Arc::clone(&settings),
                    fits: Mutex::default(),
                    wanted: OnceLock::new(),
                });
            }
        }
        Self { aggregates }
    }

    /// The plan that they were found in, with each of these subtotals added up in place of its aggregate.
    pub fn answered(&self, plan: &LogicalPlan, subtotals: &[SubtotalsTable]) -> DataFusionResult<LogicalPlan> {
        subtotals.iter().try_fold(plan.clone(), |plan, subtotals| {
            let aggregate = &self.aggregates[subtotals.aggregate];
            replaced(plan, &aggregate.path, aggregate.split.totals_plan(subtotals.clone())?)
        })
    }
}

fn branches_of(split: &SplitAggregate) -> (Vec<Branch>, Range<usize>) {
    let narrow = Some(split.narrow_branches()).filter(|narrow| narrow.len() > 1);
    let mut branches = [split.whole_branch()].into_iter().chain(narrow.into_iter().flatten()).collect_vec();
    let narrowest = usize::from(branches.len() > 1)..branches.len();
    if branches[narrowest.clone()].iter().all(|branch| LoneExtreme::of(split, branch).is_some()) {
        branches.extend(Some(split.groups()).filter(|groups| !groups.is_empty()));
    }
    (branches, narrowest)
}

fn split(aggregate: &Aggregate, scan: &TableScan, above: Option<&Aggregate>) -> Option<SplitAggregate> {
    let (rows, columns) = TableRows::of(&aggregate.input, scan)?;
    let exprs = aggregate.group_expr.iter().chain(&aggregate.aggr_expr);
    let exprs: Vec<_> = exprs.map(|expr| expanded(expr, aggregate.input.schema(), &columns)).collect::<Option<_>>()?;
    if exprs.len() != aggregate.schema.fields().len() {
        return None;
    }
    SplitAggregate::new(aggregate, rows, &exprs, above.and_then(|outer| distinct_key(aggregate, outer))).ok()
}

/// The optimiser takes a distinct count in two steps, and takes the calls beside it along. This finds the key that the first step
/// has for that. The other calls come to the same if their rows have a null for it, so their rollups need not have that key.
fn distinct_key(inner: &Aggregate, outer: &Aggregate) -> Option<usize> {
    let place = |expr: &Expr| inner.schema.maybe_index_of_column(expr.clone().unalias().try_as_col()?);
    let grouped: BTreeSet<usize> = outer.group_expr.iter().map(place).collect::<Option<_>>()?;
    let keys = inner.group_expr.len();
    let key = (0..keys).filter(|key| !grouped.contains(key)).exactly_one().ok()?;
    let is_second_step = |call: &Expr| {
        let call = call_in(call).filter(|it| it.params.filter.is_none() && !it.params.distinct)?;
        let at = match &call.params.args[..] {
            [Expr::ScalarFunction(bits)] if bits.func == *BITMAP_COUNT => return Some(true),
            [argument] => place(argument)?,
            _ => return None,
        };
        let Some(first) = at.checked_sub(keys) else { return Some(at == key && call.func.name() == "count") };
        let first = call_in(&inner.aggr_expr[first]).filter(|it| !it.params.distinct)?;
        Some(matches!(
            (first.func.name(), call.func.name()),
            ("count" | "sum", "sum") | ("min", "min") | ("max", "max")
        ))
    };
    (grouped.len() + 1 == keys && outer.aggr_expr.iter().all(|call| is_second_step(call) == Some(true))).then_some(key)
}

fn replaced(node: LogicalPlan, path: &[usize], new: LogicalPlan) -> DataFusionResult<LogicalPlan> {
    let Some((&wanted, rest)) = path.split_first() else {
        let types = |plan: &LogicalPlan| plan.schema().fields().iter().map(|it| it.data_type().clone()).collect_vec();
        return if types(&node) == types(&new) { Ok(new) } else { internal_err!("the totals have other types") };
    };
    let (mut inputs, mut new) = (0.., Some(new));
    let node = node.map_children(|input| match new.take_if(|_| inputs.next() == Some(wanted)) {
        Some(new) => replaced(input, rest, new).map(Transformed::yes),
        None => Ok(Transformed::no(input)),
    });
    // The key of a distinct count may now be null.
    match node.data()? {
        node @ LogicalPlan::Projection(_) if rest.is_empty() => node.recompute_schema(),
        node => Ok(node),
    }
}

impl MatchedAggregate {
    /// Whether to answer `other` does away with this one.
    pub fn is_within(&self, other: &Self) -> bool {
        self.path.starts_with(&other.path)
    }

    fn fits_of(&self, definition: &Arc<RollupDefinition>) -> FitOfEachBranch {
        let mut fits = self.fits.lock();
        if let Some((_, known)) = fits.iter().find(|(known, _)| known.as_ptr() == Arc::as_ptr(definition)) {
            return Arc::clone(known);
        }
        let fit = |branch| Fit::new(&self.split, &self.windows, branch, definition, &self.settings).map(Arc::new);
        let found: FitOfEachBranch = self.branches.iter().map(fit).collect();
        fits.retain(|(known, _)| known.strong_count() > 0);
        fits.push((Arc::downgrade(definition), Arc::clone(&found)));
        found
    }

    /// Where a query with these values should have the subtotals from. `None` says to scan. The rollups must fit the table.
    /// If that is dear either way, `learn` is told what would have helped. A choice with thresholds must be [checked](Self::check).
    pub fn choose(
        &self,
        table: &SiltTable,
        rollups: &[NamedRollup],
        values: &[ScalarValue],
        allows_thresholds: bool,
        learn: Option<&dyn Fn(Expense)>,
    ) -> Option<ChosenPieces> {
        let chooser = PieceChooser::new(table, &self.windows, values);
        if chooser.is_outweighed_by(&self.joined) {
            return None;
        }
        let fits = rollups.iter().map(|rollup| (rollup, self.fits_of(rollup.1.definition()))).collect_vec();
        let for_branch = |branch: usize| {
            let fits =
                fits.iter().filter_map(|(rollup, fits)| Some((*rollup, Arc::clone(fits[branch].as_ref().ok()?))));
            let will_do = |fit: &Fit| fit.has_rows(values) && (allows_thresholds || fit.threshold(values).is_none());
            chooser.for_branch(branch, &fits.filter(|(_, fit)| will_do(fit)).collect_vec())
        };
        let with_groups = |choice: ChosenPieces| match self.branches.get(self.narrowest.end) {
            Some(_) if choice.has_thresholds => Some(choice.and(for_branch(self.narrowest.end)?)),
            _ => Some(choice),
        };
        let counts_all =
            self.split.rows.conditions.is_empty() && self.split.subtotals.iter().all(|it| it.expr == every_row());
        let apart = (1..self.narrowest.end).map(for_branch).reduce(|a, b| Some(a?.and(b?))).flatten();
        let cheapest = for_branch(0).into_iter().chain(apart).filter_map(with_groups).min_by_key(|choice| choice.cost);
        let mut choice = cheapest.filter(|choice| !chooser.prefers_scan(choice, counts_all));
        if let Some(choice) = choice.as_mut().filter(|it| !counts_all && it.automatic_rollups().next().is_some()) {
            choice.saved = chooser.saving_of(choice);
        }
        if let Some(learn) = learn.filter(|_| !counts_all)
            && choice.as_ref().map_or_else(|| chooser.rows_scanned(), |choice| choice.cost) >= DEAR_COST
        {
            for (branch, wanted) in self.wanted() {
                let for_its_values = self.wanted_for(*branch, Some(values));
                learn(chooser.expense(Arc::clone(wanted), for_its_values, for_branch(*branch)));
            }
        }
        choice
    }

    /// Fails if a threshold may have left out some group's minimum or maximum. `subtotals` are those of each piece.
    pub fn check(&self, choice: &ChosenPieces, subtotals: &[Vec<RecordBatch>], values: &[ScalarValue]) -> Result<()> {
        if !choice.has_thresholds {
            return Ok(());
        }
        let pieces_of = |branch| choice.pieces.iter().zip(subtotals).filter(move |(piece, _)| piece.branch() == branch);
        let thresholds_of = |branch| {
            let slices =
                pieces_of(branch).filter_map(|it| if let Piece::Slice(slice) = it.0 { Some(slice) } else { None });
            (branch, slices.filter_map(|slice| slice.fit.threshold(values)).collect_vec())
        };
        let branches = choice.pieces.iter().map(Piece::branch).dedup().map(thresholds_of);
        let (whole, partial): (Vec<_>, Vec<_>) = branches.partition(|(_, thresholds)| thresholds.is_empty());
        assert!(!whole.is_empty() || self.split.groups().is_empty(), "some branch lists the groups");
        for (branch, thresholds) in partial {
            let is_scanned_too = |piece: &Piece| {
                let is_same =
                    |own: &Piece| matches!((own, piece), (Piece::Edge(a), Piece::Edge(b)) if a.region == b.region);
                pieces_of(branch).any(|(own, _)| is_same(own))
            };
            let listing = whole.iter().take(1).flat_map(|&(whole, _)| pieces_of(whole));
            let listed = listing.filter(|(piece, _)| !is_scanned_too(piece)).flat_map(|(_, rows)| rows).collect();
            let found = pieces_of(branch).flat_map(|(_, rows)| rows).collect();
            if !reach_every_group(&thresholds, &self.split, found, listed).map_err(from_datafusion)? {
                return Err(Error::retry("some group has no value past a rollup's threshold"));
            }
        }
        Ok(())
    }

    fn wanted_for(&self, branch: usize, values: Option<&[ScalarValue]>) -> Option<WantedRollup> {
        let (branch, has_only_extremes) = (&self.branches[branch], self.narrowest.end < self.branches.len());
        // A threshold is of no use unless another rollup lists the groups.
        let extreme = LoneExtreme::of(&self.split, branch).filter(|_| !has_only_extremes);
        WantedRollup::of(&self.split, &self.windows, branch, extreme, &self.settings.zone, values)
    }

    fn wanted(&self) -> &[(usize, Arc<WantedRollup>)] {
        let wanted = |at| Some((at, Arc::new(self.wanted_for(at, None)?)));
        self.wanted.get_or_init(|| self.narrowest.clone().map(wanted).collect::<Option<_>>().unwrap_or_default())
    }

    /// The subtotals of one slice, at the table's snapshot.
    pub fn read<'a>(
        &self,
        slice: &'a RollupSlice,
        table: Arc<SiltTable>,
        values: &'a [ScalarValue],
    ) -> BoxFuture<'a, Result<SendableRecordBatchStream>> {
        slice.read((Arc::clone(&self.split), self.branches[slice.branch].clone()), table, values)
    }

    /// The plan for edges of this kind, in a query that has so many placeholders. Its rows are for [`Self::subtotals_of`].
    pub fn edge_plan(&self, edge: &Edge, placeholders: usize) -> DataFusionResult<LogicalPlan> {
        let ends = edge.comparisons(self.windows.len()).map(|(at, op)| (&self.windows[at], op)).collect_vec();
        self.split.edge_plan(&self.branches[edge.kind.0], &ends, placeholders)
    }

    pub fn subtotals_of(&self, edge: &Edge, rows: &RecordBatch) -> DataFusionResult<RecordBatch> {
        self.split.padded(&self.branches[edge.kind.0], rows.columns())
    }

    pub fn no_subtotals(&self) -> SubtotalsTable {
        SubtotalsTable::empty(self.index, Arc::clone(&self.split.schema))
    }

    /// The lines of `EXPLAIN` for a choice.
    pub fn describe(&self, choice: &ChosenPieces) -> Vec<String> {
        let span = |region: &[ValueSpan], at: usize| match &self.windows[at] {
            window if at == 0 && window.is_of_times() => window.describe(region[at]),
            window => format!(", for {}{}", window.column.name, window.describe(region[at])),
        };
        let line = |piece: &Piece| match piece {
            Piece::Slice(RollupSlice { rollup: (view, _), fit, region, cells, .. }) => {
                let spans = fit.windows.iter().map(|key| span(region, key.window)).join("");
                format!("Rollup {view} is used{spans}: about {cells} cells")
            }
            Piece::Edge(edge) => {
                let spans = (0..self.windows.len()).map(|at| span(&edge.region, at)).join("");
                format!("Edge of {} is scanned{spans}", self.split.rows.scan.table_name)
            }
        };
        choice.pieces.iter().map(line).collect()
    }

    /// The lines of `EXPLAIN` if there was no choice.
    pub fn reasons(&self, table: &SiltTable, rollups: &[NamedRollup], values: &[ScalarValue]) -> Vec<String> {
        let chooser = PieceChooser::new(table, &self.windows, values);
        let everything = vec![ValueSpan::default(); self.windows.len()];
        let lacks_in_branch = |branch: usize, rollup: &NamedRollup| match &self.fits_of(rollup.1.definition())[branch] {
            Err(lacks) => lacks.clone(),
            Ok(fit) if !fit.has_rows(values) || fit.threshold(values).is_some() => {
                vec!["its conditions leave out rows that the query needs".to_owned()]
            }
            Ok(fit) => match fit.request(values, &everything).and_then(|all| rollup.1.cells_visited(&all)) {
                None => vec!["it is being built, or is suspended".to_owned()],
                Some(_) if chooser.for_branch(branch, &[(rollup, Arc::clone(fit))]).is_none() => {
                    vec!["the window holds none of its buckets whole".to_owned()]
                }
                Some(_) => Vec::new(),
            },
        };
        let lacks_of = |view: &Arc<str>| {
            let own = || rollups.iter().filter(|rollup| rollup.0 == *view);
            let lacks = self
                .narrowest
                .clone()
                .filter_map(|branch| own().map(|it| lacks_in_branch(branch, it)).min_by_key(Vec::len));
            lacks.flatten().unique().collect_vec()
        };
        let views = rollups.iter().map(|(view, _)| view).unique().map(|view| (view, lacks_of(view)));
        let line = |(view, lacks): (_, Vec<String>)| {
            let reason = if lacks.is_empty() { "a scan is cheaper".to_owned() } else { lacks.join("; ") };
            format!("Rollup {view} is not used: {reason}")
        };
        views.sorted_by_key(|(_, lacks)| lacks.len()).take(MAX_REASONS).map(line).collect()
    }
}
