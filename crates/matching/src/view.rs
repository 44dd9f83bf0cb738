//! A materialized view's rollups, or why it can have none.
//!
//! They hold the subtotals of the view's innermost aggregate. Everything else, such as a join, `HAVING` or a sort, is computed
//! by each reader, at its snapshot. So a change to a joined table costs the rollups nothing.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result as DataFusionResult};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, TableScan, Volatility, lit};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::{Error, Result};
use silt_rollup::{RollupDefinition, RollupShape, is_plain};
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::{Walk, WalkPlan};

use crate::buckets::{Bucketing, Grid};
use crate::rows::{RowStep, TableRows, expanded, scans_under};
use crate::split::{Branch, SplitAggregate};
use crate::subtotals::{Additive, Subtotal, SubtotalKind, every_row, unguarded};

const NOT_A_TABLE: &str = "only filters, expressions and joins of tables may come before its GROUP BY";
/// A rollup's cells are clustered by periods of this many buckets.
const BUCKETS_PER_PERIOD: i64 = 24;

/// The catalog's entry for the table that a scan reads.
type TableOf<'a> = &'a dyn Fn(&TableScan) -> Option<Arc<Table>>;

pub struct ViewRollups {
    pub definitions: Vec<RollupDefinition>,
    /// The columns of which they keep each value in each of the view's groups, so that a read costs more than its groups.
    pub itemized: Vec<String>,
}

pub fn cannot_keep(reason: impl std::fmt::Display) -> Error {
    Error::unsupported(format!("this materialized view cannot be kept exact: {reason}"))
        .with_hint("CREATE VIEW takes any query, and computes it each time that it is read.")
}

/// Fails with `0A000` and the reason, unless a view with this plan can have rollups. `optimise` must give a plan that can be
/// run, with the settings that `properties` has.
pub fn rollups_of_view(
    view: &LogicalPlan,
    table_of: TableOf<'_>,
    optimise: &dyn Fn(LogicalPlan) -> DataFusionResult<LogicalPlan>,
    properties: &ExecutionProps,
) -> Result<ViewRollups> {
    let aggregate = aggregate_of(view)?;
    // The operands are optimised as a query's would be, but without the aggregate, which the optimiser might take apart.
    let mut exprs = aggregate.group_expr.iter().chain(&aggregate.aggr_expr).cloned().map(unaliased).collect_vec();
    let inputs = operands(&mut exprs).enumerate().map(|(at, it)| it.clone().alias(format!("input {at}")));
    let inputs = Projection::try_new(inputs.collect(), Arc::clone(&aggregate.input));
    let inputs = inputs.map(LogicalPlan::Projection).and_then(optimise).map_err(from_datafusion)?;

    let define = |table: &Table, shape| RollupDefinition::new(table, shape, properties).map_err(from_datafusion);
    if matches!(inputs, LogicalPlan::EmptyRelation(_)) {
        let table =
            scans_under(&aggregate.input).into_iter().find_map(table_of).ok_or_else(|| cannot_keep(NOT_A_TABLE))?;
        let empty = define(&table, RollupShape { conditions: vec![lit(false)], ..Default::default() })?;
        return Ok(ViewRollups { definitions: vec![empty], itemized: Vec::new() });
    }
    let ways = scans_under(&inputs).into_iter().filter_map(|scan| table_of(scan).zip(TableRows::of(&inputs, scan)));
    let ways = ways.collect_vec();
    ways.first().ok_or_else(|| cannot_keep(NOT_A_TABLE))?;
    let keep = |(table, (rows, columns)): (Arc<Table>, (TableRows, Vec<Expr>))| {
        let mut exprs = exprs.clone();
        operands(&mut exprs).zip(columns).for_each(|(operand, column)| *operand = column);
        let split = SplitAggregate::new(aggregate, rows, &exprs, None).map_err(cannot_keep)?;
        let mut shapes: Vec<RollupShape> = Vec::new();
        for branch in split.narrow_branches() {
            let shape = shape_of(&split, &branch);
            // The first has all the measures.
            if !shapes.iter().any(|earlier| earlier.keys == shape.keys) {
                shapes.push(shape);
            }
        }
        let definitions = shapes.into_iter().map(|shape| define(&table, shape)).collect::<Result<_>>()?;
        Ok(ViewRollups { definitions, itemized: itemized(&split, &exprs[..aggregate.group_expr.len()]) })
    };
    let joins_by = |rows: &TableRows, keys| rows.steps.iter().all(|step| has_one_partner(step, table_of, keys));
    let (certain, others): (Vec<_>, Vec<_>) =
        ways.into_iter().partition(|(_, (rows, _))| joins_by(rows, Keys::Declared));
    let possible = others.into_iter().filter(|(_, (rows, _))| joins_by(rows, Keys::YetToCome));
    let kept = certain.into_iter().next().map(keep).or_else(|| possible.map(keep).find_or_first(Result::is_ok));
    kept.unwrap_or_else(|| Err(cannot_keep("its table may be joined to others only by their whole primary keys")))
}

/// The columns of distinct counts and extremes, and those that only a join needs as keys.
fn itemized(split: &SplitAggregate, groups: &[Expr]) -> Vec<String> {
    let grouped = groups.iter().flat_map(Expr::column_refs).collect_vec();
    let mut names = Vec::new();
    for Subtotal { kind, expr } in &split.subtotals {
        let is_key = match kind {
            SubtotalKind::Additive(_) => continue,
            SubtotalKind::Key => true,
            SubtotalKind::Extreme(function) => function.name() == "first_value",
            SubtotalKind::Distinct => false,
        };
        let value = if is_key { expr } else { unguarded(expr).0 };
        if value.get_type(&split.rows.schema).is_ok_and(|ty| ty != DataType::Boolean) {
            let columns = value.column_refs().into_iter().filter(|column| !is_key || !grouped.contains(column));
            names.extend(columns.map(|column| column.name.clone()));
        }
    }
    names.into_iter().sorted().dedup().collect()
}

/// Keys only say which table is worth a rollup. No answer depends on them, and the choice is made again when they change.
#[derive(Clone, Copy, PartialEq)]
enum Keys {
    Declared,
    /// A table with no primary key may be joined by any columns, since a dump adds the keys after its views.
    YetToCome,
}

fn unaliased(expr: Expr) -> Expr {
    expr.unalias_nested().data
}

/// Each key, and each argument and filter of each call.
fn operands(exprs: &mut [Expr]) -> impl Iterator<Item = &mut Expr> {
    exprs.iter_mut().flat_map(|expr| match expr {
        Expr::AggregateFunction(call) => call.params.args.iter_mut().chain(call.params.filter.as_deref_mut()).collect(),
        key => vec![key],
    })
}

pub(crate) fn shape_of(split: &SplitAggregate, branch: &Branch) -> RollupShape {
    let mut shape = RollupShape { conditions: split.rows.conditions.clone(), ..Default::default() };
    for Subtotal { kind, expr } in branch.iter().map(|&at| &split.subtotals[at]) {
        match kind {
            SubtotalKind::Key => shape.keys.push(expr.clone()),
            // What cannot be subtracted becomes a key, whose rows are counted.
            SubtotalKind::Distinct | SubtotalKind::Extreme(_) => {
                let (value, filter) = unguarded(expr);
                shape.keys.extend(filter.into_iter().chain([value]).cloned());
            }
            SubtotalKind::Additive(Additive::Count) if *expr == every_row() => {}
            SubtotalKind::Additive(Additive::Count) => shape.counts.push(expr.clone()),
            SubtotalKind::Additive(Additive::Sum(_)) => shape.sums.push(expr.clone()),
        }
    }
    shape.keys = shape.keys.into_iter().filter(Expr::any_column_refs).unique().collect();
    shape.period = period_of(&shape.keys, &split.rows.schema);
    shape
}

/// The [period](RollupShape::period) of a rollup with these keys.
pub fn period_of(keys: &[Expr], schema: &DFSchema) -> Option<(usize, i64)> {
    keys.iter().enumerate().find_map(|(at, key)| match Bucketing::of(key, schema)? {
        Bucketing { grid: Grid::Every { stride, .. }, is_start: true, .. } if stride > 1 => {
            Some((at, stride * BUCKETS_PER_PERIOD))
        }
        _ => None,
    })
}

/// Whether the step is a filter, or finds at most one row of another table for each row.
fn has_one_partner(step: &RowStep, table_of: TableOf<'_>, keys: Keys) -> bool {
    let RowStep::Join { join, is_table_left } = step else { return true };
    let other = if *is_table_left { &join.right } else { &join.left };
    let is_found_by_key = |scan| {
        let (table, (rows, columns)) = table_of(scan).zip(TableRows::of(other, scan))?;
        let joined = join.on.iter().map(|(left, right)| if *is_table_left { right } else { left });
        let joined = joined.filter_map(|key| expanded(key, other.schema(), &columns)).collect_vec();
        // A key may be inside a cast, or inside the function by which its type is compared.
        let joined = joined.iter().filter_map(|key| key.column_refs().into_iter().exactly_one().ok());
        let joined = joined.filter(|it| it.relation.is_none()).filter_map(|it| table.schema.column_named(&it.name));
        let joined = joined.map(|column| column.id).collect_vec();
        let has_key = table.schema.key.iter().all(|id| joined.contains(id))
            || keys == Keys::YetToCome && table.schema.has_hidden_key() && !joined.is_empty();
        Some(has_key && rows.steps.iter().all(|step| has_one_partner(step, table_of, keys)))
    };
    scans_under(other).into_iter().any(|scan| is_found_by_key(scan) == Some(true))
}

/// Whether it calls a function that may give another result for the same arguments.
pub(crate) fn may_change(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable)
}

fn aggregate_of(view: &LogicalPlan) -> Result<&Aggregate> {
    if has_expr(view, &may_change) {
        return Err(cannot_keep("it depends on the time, on the connection or on chance"));
    }
    let mut found = Vec::new();
    collect_innermost(view, &mut found);
    let [aggregate] = found[..] else {
        let reason = if found.is_empty() { "it has no GROUP BY or aggregate" } else { "it aggregates several inputs" };
        return Err(cannot_keep(reason));
    };
    let is_subquery = |expr: &Expr| {
        matches!(expr, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
    };
    if has_expr(&LogicalPlan::Aggregate(aggregate.clone()), &is_subquery) {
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

fn has_expr(plan: &LogicalPlan, is_wanted: &dyn Fn(&Expr) -> bool) -> bool {
    let stop_at = |found| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let walked = plan.apply_throughout(|node| node.apply_exprs(|it| it.exists(|it| Ok(is_wanted(it))).map(stop_at)));
    !matches!(walked, Ok(TreeNodeRecursion::Continue))
}
