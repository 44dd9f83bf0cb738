//! What a view's rollup holds, or why it cannot have one.
//!
//! It stands for the innermost aggregate of the view's plan. Below that there may be only filters and projections of one
//! table. Whatever is above it, such as `HAVING`, a sort or a join, is computed by each reader.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result as DataFusionResult, internal_err};
use datafusion::datasource::source_as_provider;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalTableSource, Projection, Volatility, lit,
};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr, expressions};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use futures::stream::BoxStream;
use silt_core::{Column, Error, Result, TableId};
use silt_scan::leaf::SiltTable;
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::scratch;

use crate::measure::{MeasureKind, RollupMeasure, is_plain};

/// What a function may build for one batch. One that needs more suspends the rollup.
const MAX_SCRATCH_BYTES: usize = 64 << 20;

pub fn cannot_keep(reason: impl std::fmt::Display) -> Error {
    Error::unsupported(format!("this materialized view cannot be kept exact: {reason}"))
        .with_hint("CREATE VIEW takes any query, and computes it each time that it is read.")
}

/// One operator between the table and the aggregate.
enum RowStep {
    Filter(Arc<dyn PhysicalExpr>),
    Project(Vec<Arc<dyn PhysicalExpr>>, SchemaRef),
}

pub struct RollupDefinition {
    /// The aggregate, as the planner gives it before optimising. Its scan has no table, so it pins no snapshot.
    shape: LogicalPlan,
    pub(crate) table: TableId,
    /// All of the table's columns, and those that are read.
    table_columns: Vec<Column>,
    pub(crate) columns: Vec<Column>,
    /// It is kept in UTC, so it may answer a reader in another zone only if this is false.
    pub(crate) uses_zone: bool,
    steps: Vec<RowStep>,
    pub(crate) key_count: usize,
    pub(crate) keys: RowConverter,
    pub(crate) measures: Vec<RollupMeasure>,
}

impl RollupDefinition {
    /// Fails with `0A000` and the reason, unless a view with this plan can have a rollup.
    pub fn check(view: &LogicalPlan) -> Result<()> {
        measures_of(aggregate_of(view)?).map(drop)
    }

    /// `optimise` must give a plan that can be run, with the settings that `properties` has.
    pub fn new(
        view: &LogicalPlan,
        optimise: &dyn Fn(LogicalPlan) -> DataFusionResult<LogicalPlan>,
        properties: &ExecutionProps,
    ) -> Result<Self> {
        let aggregate = aggregate_of(view)?;
        let table = table_under(&aggregate.input).ok_or_else(|| cannot_keep("it does not aggregate a stored table"))?;
        let measures = measures_of(aggregate)?;
        let define = || {
            let mut inputs = aggregate.group_expr.clone();
            for call in aggregate.aggr_expr.iter().filter_map(call_in) {
                inputs
                    .extend([call.params.args[0].clone(), call.params.filter.as_deref().cloned().unwrap_or(lit(true))]);
            }
            let inputs = inputs.into_iter().enumerate().map(|(at, it)| it.unalias().alias(format!("input {at}")));
            let rows = LogicalPlan::Projection(Projection::try_new(inputs.collect(), Arc::clone(&aggregate.input))?);
            let mut steps = Vec::new();
            let columns = compile(&optimise(rows)?, &table, properties, &mut steps)?;
            let key_count = aggregate.group_expr.len();
            let keys = aggregate.schema.fields()[..key_count].iter().map(|it| SortField::new(it.data_type().clone()));
            let shape = LogicalPlan::Aggregate(aggregate.clone());
            Ok(Self {
                uses_zone: find_expr(&shape, &may_use_zone),
                shape: without_table(shape)?,
                table: table.id(),
                table_columns: table.columns().to_vec(),
                columns,
                steps,
                key_count,
                keys: RowConverter::new(keys.collect())?,
                measures,
            })
        };
        define().map_err(from_datafusion)
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.table == other.table && self.table_columns == other.table_columns && self.shape == other.shape
    }

    /// Whether the names in the definition mean the same in this snapshot of a table.
    pub(crate) fn fits(&self, table: &SiltTable) -> bool {
        self.table == table.id() && self.table_columns == table.columns()
    }

    /// The table that this node of a query aggregates, if it does so exactly as the definition does.
    pub(crate) fn table_of(&self, node: &LogicalPlan) -> Option<Arc<SiltTable>> {
        let LogicalPlan::Aggregate(aggregate) = node else { return None };
        table_under(&aggregate.input).filter(|table| self.fits(table) && self.shape == *node)
    }

    pub(crate) fn schema(&self) -> SchemaRef {
        Arc::clone(self.shape.schema().inner())
    }

    /// For the rows that pass the filters: the keys, and then each measure's argument and filter.
    pub(crate) fn inputs(
        self: &Arc<Self>,
        rows: BoxStream<'static, Result<RecordBatch>>,
    ) -> DataFusionResult<SendableRecordBatchStream> {
        let definition = Arc::clone(self);
        let inputs = rows.map(move |batch| definition.inputs_of(batch.map_err(to_datafusion)?));
        // Nothing asks the stream for its schema.
        let inputs = RecordBatchStreamAdapter::new(Arc::new(Schema::empty()), inputs);
        let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(MAX_SCRATCH_BYTES));
        scratch::counted_in(&pool, Arc::new(BatchRowLimit::new(MAX_SCRATCH_BYTES, 1)), || Ok(Box::pin(inputs)))
    }

    fn inputs_of(&self, mut batch: RecordBatch) -> DataFusionResult<RecordBatch> {
        for step in &self.steps {
            let evaluate = |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(&batch)?.into_array(batch.num_rows());
            batch = match step {
                RowStep::Filter(predicate) => filter_record_batch(&batch, as_boolean_array(&evaluate(predicate)?)?)?,
                RowStep::Project(exprs, schema) => {
                    let columns = exprs.iter().map(evaluate).collect::<DataFusionResult<Vec<ArrayRef>>>()?;
                    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
                    RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?
                }
            };
            // A constant that fails must do so only if some row needs it.
            if batch.num_rows() == 0 {
                break;
            }
        }
        Ok(batch)
    }
}

fn aggregate_of(view: &LogicalPlan) -> Result<&Aggregate> {
    let may_change = |expr: &Expr, _: &DFSchema| match expr {
        Expr::ScalarFunction(call) => call.func.signature().volatility != Volatility::Immutable,
        _ => false,
    };
    if find_expr(view, &may_change) {
        return Err(cannot_keep("it depends on the time, on the connection or on chance"));
    }
    let mut found = Vec::new();
    collect_innermost(view, &mut found);
    let [aggregate] = found[..] else {
        let reason = if found.is_empty() { "it has no GROUP BY or aggregate" } else { "it aggregates several inputs" };
        return Err(cannot_keep(reason));
    };
    let mut node = &*aggregate.input;
    while !matches!(node, LogicalPlan::TableScan(_)) {
        node = match node {
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => node.inputs()[0],
            LogicalPlan::Join(_) => return Err(cannot_keep("it aggregates a join, so join its groups instead")),
            _ => return Err(cannot_keep("only filters and expressions of one table may come before its GROUP BY")),
        };
    }
    let is_subquery = |expr: &Expr, _: &DFSchema| {
        matches!(expr, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
    };
    if find_expr(&LogicalPlan::Aggregate(aggregate.clone()), &is_subquery) {
        return Err(cannot_keep("it has a subquery in a filter, a key or an aggregate"));
    }
    if aggregate.group_expr.iter().any(|key| matches!(key.clone().unalias(), Expr::GroupingSet(_))) {
        return Err(cannot_keep("it has ROLLUP, CUBE or GROUPING SETS"));
    }
    if !aggregate.schema.fields()[..aggregate.group_expr.len()].iter().all(|key| is_plain(key.data_type())) {
        return Err(cannot_keep("it groups by a float, an interval, an array or a row"));
    }
    Ok(aggregate)
}

fn collect_innermost<'a>(node: &'a LogicalPlan, found: &mut Vec<&'a Aggregate>) {
    let before = found.len();
    node.inputs().into_iter().for_each(|input| collect_innermost(input, found));
    if let LogicalPlan::Aggregate(aggregate) = node
        && found.len() == before
    {
        found.push(aggregate);
    }
}

fn measures_of(aggregate: &Aggregate) -> Result<Vec<RollupMeasure>> {
    let measure = |expr: &Expr| {
        let call = call_in(expr).ok_or_else(|| cannot_keep("one of its aggregates is not a plain call"))?;
        let ty = call.params.args.first().map(|it| it.get_type(aggregate.input.schema()));
        let ty = ty.transpose().map_err(from_datafusion)?.unwrap_or(DataType::Null);
        RollupMeasure::new(MeasureKind::of(call, &ty).map_err(cannot_keep)?, call, ty).map_err(from_datafusion)
    };
    aggregate.aggr_expr.iter().map(measure).collect()
}

fn call_in(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(alias) => call_in(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

fn table_under(node: &LogicalPlan) -> Option<Arc<SiltTable>> {
    match node {
        LogicalPlan::TableScan(scan) => SiltTable::from_provider(source_as_provider(&scan.source).ok()?),
        _ => table_under(node.inputs().first()?),
    }
}

/// Plans are compared without their tables, so the result is still equal to the original.
fn without_table(plan: LogicalPlan) -> DataFusionResult<LogicalPlan> {
    let emptied = plan.transform_up(|mut node| {
        if let LogicalPlan::TableScan(scan) = &mut node {
            scan.source = Arc::new(LogicalTableSource::new(scan.source.schema()));
        }
        Ok(Transformed::yes(node))
    });
    Ok(emptied?.data)
}

/// Whether any part of any expression is wanted. The test is also given the schema of the expression's input.
fn find_expr(plan: &LogicalPlan, is_wanted: &dyn Fn(&Expr, &DFSchema) -> bool) -> bool {
    let stop_at = |found| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let walked = plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_exprs(|root| root.exists(|expr| Ok(is_wanted(expr, &schema))).map(stop_at))
    });
    !matches!(walked, Ok(TreeNodeRecursion::Continue))
}

/// Whether it computes with a `TIMESTAMPTZ`. To pass one on, to group by it or to aggregate it needs no zone.
fn may_use_zone(expr: &Expr, schema: &DFSchema) -> bool {
    let is_zoned = |part: &Expr| {
        Ok(part.get_type(schema).map_or(true, |ty| ty.is_nested() || matches!(ty, DataType::Timestamp(_, Some(_)))))
    };
    !matches!(expr, Expr::Column(_) | Expr::Alias(_) | Expr::AggregateFunction(_))
        && expr.exists(is_zoned).unwrap_or(true)
}

/// Adds the steps of an optimised plan, from its scan upwards, and returns the columns that it scans.
fn compile(
    node: &LogicalPlan,
    table: &SiltTable,
    properties: &ExecutionProps,
    steps: &mut Vec<RowStep>,
) -> DataFusionResult<Vec<Column>> {
    let input = match node {
        // The scan's filters are inexact, so a filter above it has them too.
        LogicalPlan::TableScan(scan) => {
            let all = table.columns();
            return Ok(scan
                .projection
                .as_ref()
                .map_or(all.to_vec(), |it| it.iter().map(|&at| all[at].clone()).collect()));
        }
        // The optimiser has found that no row can pass.
        LogicalPlan::EmptyRelation(empty) if !empty.produce_one_row => {
            steps.push(RowStep::Filter(expressions::lit(false)));
            return Ok(Vec::new());
        }
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => node.inputs()[0],
        _ => return internal_err!("the optimiser has left more than filters and projections"),
    };
    let columns = compile(input, table, properties, steps)?;
    let physical = |expr| create_physical_expr(expr, input.schema(), properties, &Default::default());
    match node {
        LogicalPlan::Filter(filter) => steps.push(RowStep::Filter(physical(&filter.predicate)?)),
        LogicalPlan::Projection(Projection { expr, schema, .. }) => {
            let exprs = expr.iter().map(physical).collect::<DataFusionResult<_>>()?;
            steps.push(RowStep::Project(exprs, Arc::clone(schema.inner())));
        }
        _ => {}
    }
    Ok(columns)
}
