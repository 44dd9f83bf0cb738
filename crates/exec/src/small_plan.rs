//! Runs a physical plan over a few rows that are in memory, without starting its operators.
//!
//! To copy a few operators, start them and drop them costs many times what they then do with a hundred rows. So the plan serves only as a
//! description here: its expressions and accumulators are applied to one batch, and any number of queries can share it.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays as evaluate;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::{FilterExec, batch_filter};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::{SortExec, sort_batch};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use itertools::Itertools;
use silt_scan::known_order::KnownOrderExec;

use crate::Plan;

/// Each step has the schema of its result.
pub struct SmallPlan(Vec<(SmallStep, SchemaRef)>);

enum SmallStep {
    Project(Vec<Arc<dyn PhysicalExpr>>),
    Filter(Arc<dyn PhysicalExpr>, Option<Vec<usize>>),
    Total(Box<AggregateExec>),
    Group { aggregate: Box<AggregateExec>, keys: SchemaRef },
    Sort(LexOrdering),
    Limit { skip: usize, fetch: usize },
}

impl SmallPlan {
    /// It does not yield, and holds all of each step's rows at once.
    pub const MAX_ROWS: usize = 2048;

    /// `None` unless the plan is a chain of simple operators above a leaf of the type `Leaf`, and may safely be run again.
    pub fn of<Leaf: ExecutionPlan>(plan: &Plan) -> Option<Self> {
        if plan.is::<Leaf>() {
            return Some(Self(Vec::new()));
        }
        let mut input = plan.children().into_iter().exactly_one().ok()?;
        let step = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            Some(SmallStep::Project(projection.expr().iter().map(|column| column.expr.clone()).collect()))
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            Some(SmallStep::Filter(filter.predicate().clone(), filter.projection().as_ref().map(|kept| kept.to_vec())))
        } else if let Some(last) = plan.downcast_ref::<AggregateExec>() {
            let aggregate = first_step_of(last)?;
            input = aggregate.input();
            Some(SmallStep::of_aggregate(aggregate)?)
        } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
            // Arrow's two ways of sorting need not agree on where the nulls inside an array go.
            let is_flat =
                sort.expr().iter().all(|key| key.expr.data_type(&sort.schema()).is_ok_and(|ty| !ty.is_nested()));
            Some(is_flat.then(|| SmallStep::Sort(sort.expr().clone()))?)
        } else if plan.is::<KnownOrderExec>() || plan.is::<GlobalLimitExec>() || plan.is::<LocalLimitExec>() {
            None
        } else {
            return None;
        };
        if input.output_partitioning().partition_count() != 1 || has_volatile_call(&**plan) {
            return None;
        }
        let skip = plan.downcast_ref().map_or(0, GlobalLimitExec::skip);
        let limit = SmallStep::Limit { skip, fetch: plan.fetch().unwrap_or(usize::MAX) };
        let steps = step.into_iter().chain((skip > 0 || plan.fetch().is_some()).then_some(limit));
        let mut small = Self::of::<Leaf>(input)?;
        small.0.extend(steps.map(|step| (step, plan.schema())));
        Some(small)
    }

    /// The plan's result, if its leaf has these rows.
    pub fn run(&self, rows: RecordBatch) -> Result<RecordBatch> {
        self.0.iter().try_fold(rows, |rows, (step, schema)| step.run(&rows, schema))
    }
}

/// The step of an aggregate that reads its input's rows. With one partition, it can as well give the results.
fn first_step_of(last: &AggregateExec) -> Option<&AggregateExec> {
    let mut below = last.input();
    while below.is::<KnownOrderExec>() {
        below = below.children()[0];
    }
    match last.mode() {
        AggregateMode::Single => Some(last),
        AggregateMode::Final => below.downcast_ref().filter(|it: &&AggregateExec| *it.mode() == AggregateMode::Partial),
        _ => None,
    }
}

fn has_volatile_call(plan: &dyn ExecutionPlan) -> bool {
    let mut found = false;
    let walked = plan.apply_expressions(&mut |root| {
        found |= is_volatile(root);
        Ok(TreeNodeRecursion::Continue)
    });
    found || walked.is_err()
}

impl SmallStep {
    fn of_aggregate(aggregate: &AggregateExec) -> Option<Self> {
        let calls = aggregate.aggr_expr();
        let groups = aggregate.group_expr();
        if groups.has_grouping_set()
            || calls.iter().any(|call| !call.order_bys().is_empty())
            || has_volatile_call(aggregate)
        {
            return None;
        }
        if groups.is_true_no_grouping() {
            return Some(Self::Total(Box::new(aggregate.clone())));
        }
        let keys = groups.group_schema(&aggregate.input().schema()).ok()?;
        let are_grouped = calls.iter().all(|call| call.groups_accumulator_supported());
        are_grouped.then(|| Self::Group { aggregate: Box::new(aggregate.clone()), keys })
    }

    fn run(&self, rows: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
        let (columns, count) = match self {
            Self::Total(aggregate) => (totals(aggregate, rows)?, 1),
            // A constant that fails must do so only if some row needs it.
            _ if rows.num_rows() == 0 => return Ok(RecordBatch::new_empty(schema.clone())),
            Self::Project(exprs) => (evaluate(exprs, rows)?, rows.num_rows()),
            Self::Group { aggregate, keys } => groups(aggregate, keys, rows)?,
            Self::Filter(condition, None) => return batch_filter(rows, condition),
            Self::Filter(condition, Some(kept)) => return Ok(batch_filter(rows, condition)?.project(kept)?),
            Self::Sort(order) => return sort_batch(rows, order, None),
            &Self::Limit { skip, fetch } => {
                let skip = skip.min(rows.num_rows());
                return Ok(rows.slice(skip, fetch.min(rows.num_rows() - skip)));
            }
        };
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
    }
}

fn totals(aggregate: &AggregateExec, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    let mut columns = Vec::new();
    for (call, filter) in aggregate.aggr_expr().iter().zip(aggregate.filter_expr()) {
        let filter = filter.as_ref().filter(|_| rows.num_rows() > 0);
        let filtered = filter.map(|filter| batch_filter(rows, filter)).transpose()?;
        let rows = filtered.as_ref().unwrap_or(rows);
        let mut total = call.create_accumulator()?;
        if rows.num_rows() > 0 {
            total.update_batch(&evaluate(&call.expressions(), rows)?)?;
        }
        columns.push(total.evaluate()?.to_array()?);
    }
    Ok(columns)
}

fn groups(aggregate: &AggregateExec, keys: &SchemaRef, rows: &RecordBatch) -> Result<(Vec<ArrayRef>, usize)> {
    let mut groups = new_group_values(keys.clone(), &GroupOrdering::None)?;
    let mut numbers = Vec::with_capacity(rows.num_rows());
    groups.intern(&evaluate(aggregate.group_expr().expr().iter().map(|(key, _)| key), rows)?, &mut numbers)?;
    let count = groups.len();
    let mut columns = groups.emit(EmitTo::All)?;
    for (call, filter) in aggregate.aggr_expr().iter().zip(aggregate.filter_expr()) {
        let passes = evaluate(filter, rows)?;
        let passes = passes.first().map(|passes| as_boolean_array(passes)).transpose()?;
        let mut totals = call.create_groups_accumulator()?;
        totals.update_batch(&evaluate(&call.expressions(), rows)?, &numbers, passes, count)?;
        columns.push(totals.evaluate(EmitTo::All)?);
    }
    Ok((columns, count))
}
