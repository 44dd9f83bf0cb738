//! How one rollup gives one branch of an aggregate's subtotals, or why it cannot.
//!
//! The query's conditions must imply the rollup's. Each of them then becomes a window, a slice of a key, or a test of the
//! slice's rows. A fit is right for any values of the query's placeholders.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{DFSchema, Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;
use silt_cells::SliceRequest;
use silt_rollup::RollupDefinition;
use silt_sql::TimeZone;

use crate::bins::Bins;
use crate::buckets::ValueSpan;
use crate::cell_columns::{CellColumns, CellReader};
use crate::conditions::{Comparison, with_values};
use crate::guards::Guard;
use crate::split::{Branch, SplitAggregate};
use crate::subtotals::{Additive, Grouped, Subtotal, SubtotalKind, unguarded};
use crate::thresholds::Threshold;
use crate::windows::{KeyBuckets, Window, WindowKey};

/// The settings that a plan's expressions are computed with.
pub(crate) struct PlanSettings {
    pub zone: TimeZone,
    pub properties: ExecutionProps,
}

pub(crate) struct Fit {
    /// For each of the rollup's conditions, the ways in which the query may imply it.
    guards: Vec<Vec<Guard>>,
    /// One more of its conditions, which the query need not imply.
    threshold: Option<(Threshold, Vec<Guard>)>,
    /// In the order of the aggregate's windows.
    pub windows: Vec<WindowKey>,
    comparisons: Vec<(usize, Comparison)>,
    request: SliceRequest,
    columns: CellColumns,
    schema: DFSchema,
    /// Those that have no placeholders are compiled.
    tests: Vec<(Expr, Option<Arc<dyn PhysicalExpr>>)>,
    outputs: Vec<Arc<dyn PhysicalExpr>>,
    settings: Arc<PlanSettings>,
}

impl Fit {
    /// The error lists what the rollup lacks.
    pub fn new(
        split: &SplitAggregate,
        windows: &[Window],
        branch: &Branch,
        definition: &RollupDefinition,
        settings: &Arc<PlanSettings>,
    ) -> Result<Self, Vec<String>> {
        let (schema, PlanSettings { zone, properties }) = (&split.rows.schema, &**settings);
        let mut reader = CellReader { definition, schema, zone, columns: CellColumns::default() };
        let mut lacks = Vec::new();

        // These are the conditions that are yet to be dealt with.
        let mut asked = split.rows.conditions.iter().map(Some).collect_vec();
        let mut kept = definition.shape().conditions.iter().map(Some).collect_vec();
        let mut keyed = windows.iter().enumerate().filter_map(|it| key_of_times(it, &reader)).collect_vec();
        for key in &mut keyed {
            let window = &windows[key.window];
            window.conditions.iter().for_each(|&at| asked[at] = None);
            let bounded = Window::all_in(&definition.shape().conditions, schema, &TimeZone::utc());
            if let Some(bounded) = bounded.iter().find(|it| it.column == window.column)
                && let Some(covers) = bounded.span(&[])
            {
                key.covers = covers;
                bounded.conditions.iter().for_each(|&at| kept[at] = None);
            }
        }
        let (mut guards, mut threshold) = (Vec::new(), None);
        for kept in kept.into_iter().flatten() {
            let ways = ways_to_imply(kept, &split.rows.conditions, &mut asked, &reader, properties);
            if threshold.is_none()
                && reader.means_the_same(kept)
                && let Some(own) = Threshold::of(kept, &definition.shape().keys, split, branch)
            {
                threshold = Some((own, ways));
                continue;
            } else if ways.is_empty() {
                lacks.push(format!("its condition on {} leaves out rows that the query needs", names_in(kept)));
            }
            guards.push(ways);
        }
        for (at, window) in windows.iter().enumerate().filter(|(_, window)| !window.is_of_times()) {
            let left = window.conditions.iter().filter_map(|&at| asked[at]).collect_vec();
            if let Some((key, buckets)) = key_of_numbers(window, &left, &reader, properties) {
                window.conditions.iter().for_each(|&at| asked[at] = None);
                keyed.push(WindowKey { window: at, key, buckets, covers: ValueSpan::default() });
            }
        }

        let (mut comparisons, mut tests, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for condition in asked.into_iter().flatten() {
            let comparison = Comparison::of(condition, schema);
            if let Some(sliced) = comparison.and_then(|it| Some((reader.key(&it.subject)?, it))) {
                comparisons.push(sliced);
            } else if let Some(test) = reader.shared(condition) {
                tests.push(test);
            } else {
                lacks.push(missing_keys(condition, &reader));
            }
        }
        for Subtotal { kind, expr } in branch.iter().map(|&at| &split.subtotals[at]) {
            let output = match kind {
                SubtotalKind::Additive(additive) => reader.total(additive, expr).ok_or_else(|| {
                    let function = if *additive == Additive::Count { "count" } else { "sum" };
                    let whole = if expr.try_as_col().is_some() { "" } else { "that expression of " };
                    format!("it has no {function} of {whole}{}", names_in(expr))
                }),
                _ => reader.shared(expr).ok_or_else(|| missing_keys(expr, &reader)),
            };
            match output {
                Ok(output) => outputs.push(output),
                Err(lack) => lacks.push(lack),
            }
        }
        if !lacks.is_empty() {
            return Err(lacks.into_iter().unique().collect());
        }

        let columns = reader.columns;
        let mut request = columns.request();
        let subtotals = branch.iter().map(|&at| &split.subtotals[at].kind).zip(&outputs);
        request.needs_only_ends = request.keys.last().is_some_and(|&key| {
            let reads_key = |expr: &Expr| columns.reads_key(expr, key);
            !tests.iter().any(reads_key) && subtotals.into_iter().all(|(kind, it)| needs_only_ends(kind, it, reads_key))
        });
        let compiled = || {
            let schema = columns.schema()?;
            let compile = |expr: &Expr| create_physical_expr(expr, &schema, properties, &Default::default());
            let outputs = outputs.iter().map(compile).try_collect()?;
            let with_compiled =
                |test: Expr| Ok((test.clone(), with_values(&test, &[]).as_ref().map(compile).transpose()?));
            let tests = tests.into_iter().map(with_compiled).collect::<Result<_>>()?;
            let settings = Arc::clone(settings);
            Result::Ok(Self {
                guards,
                threshold,
                windows: keyed,
                comparisons,
                request,
                columns,
                schema,
                tests,
                outputs,
                settings,
            })
        };
        compiled().map_err(|error: datafusion::common::DataFusionError| vec![error.to_string()])
    }

    /// Whether the rollup has the rows that the query wants, within what it covers of the windows and but for its threshold.
    pub fn has_rows(&self, values: &[ScalarValue]) -> bool {
        self.guards.iter().all(|ways| ways.iter().any(|guard| guard.holds(values)))
    }

    /// The rollup's threshold, if that may leave out rows that the query wants.
    pub fn threshold(&self, values: &[ScalarValue]) -> Option<&Threshold> {
        let (threshold, ways) = self.threshold.as_ref()?;
        (!ways.iter().any(|guard| guard.holds(values))).then_some(threshold)
    }

    /// The slice for a region of whole buckets.
    pub fn request(&self, values: &[ScalarValue], region: &[ValueSpan]) -> Option<SliceRequest> {
        let mut request = self.request.clone();
        for (key, comparison) in &self.comparisons {
            request.conditions.push((*key, comparison.value_set(values)?));
        }
        for key in &self.windows {
            request.conditions.push((key.key, key.values_in(region[key.window])?));
        }
        Some(request)
    }

    /// The branch's columns for a batch of such a slice, unless none of its rows passes.
    pub fn subtotals(&self, slice: &RecordBatch, values: &[ScalarValue]) -> Result<Option<Vec<ArrayRef>>> {
        let columns = self.columns.read(&self.request, slice, &self.settings.zone)?;
        let options = RecordBatchOptions::new().with_row_count(Some(slice.num_rows()));
        let mut cells = RecordBatch::try_new_with_options(Arc::clone(self.schema.inner()), columns, &options)?;
        // A constant that fails must do so only if some row needs it.
        for (test, compiled) in &self.tests {
            if cells.num_rows() > 0 {
                let compile = || {
                    let test =
                        with_values(test, values).ok_or_else(|| internal_datafusion_err!("a value is missing"))?;
                    create_physical_expr(&test, &self.schema, &self.settings.properties, &Default::default())
                };
                let passes = compiled.clone().map_or_else(compile, Ok)?.evaluate(&cells)?;
                cells = filter_record_batch(&cells, as_boolean_array(&passes.into_array(cells.num_rows())?)?)?;
            }
        }
        let outputs = self.outputs.iter().map(|output| output.evaluate(&cells)?.into_array(cells.num_rows()));
        (cells.num_rows() > 0).then(|| outputs.collect()).transpose()
    }
}

/// Whether a subtotal is the same without the cells that lie between the least and the greatest value of a key.
fn needs_only_ends(kind: &SubtotalKind, output: &Expr, reads_key: impl Fn(&Expr) -> bool) -> bool {
    match (kind, unguarded(output)) {
        (SubtotalKind::Additive(_), _) => false,
        (SubtotalKind::Extreme(function), (Expr::Column(_), filter)) if matches!(function.name(), "min" | "max") => {
            !filter.is_some_and(reads_key)
        }
        _ => !reads_key(output),
    }
}

/// The rollup's finest buckets of a window's column.
fn key_of_times((window, Window { column, .. }): (usize, &Window), reader: &CellReader<'_>) -> Option<WindowKey> {
    let (key, grid) =
        reader.buckets_of(column).reduce(|best, next| if next.1.divides(best.1) { next } else { best })?;
    let ty = reader.definition.schema().field(key).data_type().clone();
    Some(WindowKey { window, key, buckets: KeyBuckets::Times(grid, ty), covers: ValueSpan::default() })
}

/// The key for those of a window's conditions that are `left`: its column, or else bins of it if nothing else can test them.
fn key_of_numbers(
    window: &Window,
    left: &[&Expr],
    reader: &CellReader<'_>,
    properties: &ExecutionProps,
) -> Option<(usize, KeyBuckets)> {
    if let Some(key) = reader.key(&window.column.clone().into()).filter(|_| !left.is_empty()) {
        return Some((key, KeyBuckets::Numbers(window.ty.clone())));
    }
    left.iter().find(|condition| reader.clone().shared(condition).is_none())?;
    let bins = |(at, key)| Some((at, KeyBuckets::Bins(Bins::of(key, &window.column, reader.schema, properties)?)));
    reader.definition.shape().keys.iter().enumerate().find_map(bins)
}

/// The ways in which the query's conditions may imply `kept`. One that need not or cannot be tested again is taken out of `left`.
fn ways_to_imply(
    kept: &Expr,
    conditions: &[Expr],
    left: &mut [Option<&Expr>],
    reader: &CellReader<'_>,
    properties: &ExecutionProps,
) -> Vec<Guard> {
    if !reader.means_the_same(kept) {
        return Vec::new();
    }
    for place in left {
        if let Some(asked) = *place
            && let Some(guard) = Guard::same(asked, kept)
            && (asked == kept || reader.clone().shared(asked).is_none())
        {
            *place = None;
            return vec![guard];
        }
    }
    let ways = |asked| [Guard::same(asked, kept), Guard::narrower(asked, kept, reader.schema, properties)];
    conditions.iter().flat_map(ways).flatten().collect()
}

fn names_in(expr: &Expr) -> String {
    expr.column_refs().into_iter().map(|column| &column.name).sorted().join(", ")
}

fn missing_keys(expr: &Expr, reader: &CellReader<'_>) -> String {
    let missing = expr.column_refs().into_iter().filter(|&column| reader.key(&Expr::Column(column.clone())).is_none());
    let reason = |column: &datafusion::common::Column| match reader.buckets_of(column).next() {
        Some(_) => format!("its buckets of {} do not fit the query's", column.name),
        None => format!("it does not group by {}", column.name),
    };
    missing.sorted().map(reason).join("; ")
}
