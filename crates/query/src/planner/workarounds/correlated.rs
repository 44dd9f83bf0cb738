//! Recasts the simple subqueries, which are left to DataFusion, as the shape that it runs best: an aggregate that is
//! matched to the outer row by equalities on plain columns. `decorrelation/simple.rs` says which those are.
//!
//! | written | becomes |
//! |---|---|
//! | `(SELECT v …)` | `only_row((SELECT max(v) …), (SELECT count(*) …))` |
//! | `(SELECT v … ORDER BY t LIMIT 1)` | `(SELECT first_value(v ORDER BY t) …)` |
//! | `(SELECT f(count(*), max(v)) …)` | `f((SELECT count(*) …), (SELECT max(v) …))` |
//! | `EXISTS (…)`, outside `WHERE` | `(SELECT count(*) …) > 0` |
//! | `x IN (SELECT v …)`, where null is not as good as false | counts of the rows that match, and of those that might |
//!
//! The tests in `subqueries.slt` show when this can go.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::functions_aggregate::expr_fn::{count, first_value, max};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, FetchType, Filter, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, Subquery,
    binary_expr, cast, lit, not, when,
};

use silt_exec::materialized::as_marked;
use silt_sql::functions::array_order::{ARRAY_KEY, WITH_ONE_ZERO, is_row_with_key};
use silt_sql::functions::intervals::INTERVAL_KEY;
use silt_sql::functions::limits::ONLY_ROW;
use silt_sql::functions::numeric::NUMERIC_KEY;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::NUMERIC;
use silt_syntax::numbers::{MaxDigits, compared_with_plain, is_numeric, share_a_decimal};

const ITEM: &str = "__item";
const TOTAL: &str = "__total";

/// Who turns the subqueries of a query into joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unnester {
    DataFusion,
    Silt,
}

/// `schema` is what `expr` reads. In a filter, DataFusion has better plans for `EXISTS` and `IN` than these.
pub(crate) fn recast(expr: Expr, schema: &DFSchema, is_in_filter: bool) -> Result<Expr> {
    let negate = |negated, expr| if negated { not(expr) } else { expr };
    match by_length(expr, schema)? {
        Expr::ScalarSubquery(query) if !query.outer_ref_columns.is_empty() => scalar(query),
        Expr::SetComparison(mut comparison) => {
            comparison.subquery.subquery = Arc::new(renamed(&comparison.subquery)?.build()?);
            Ok(Expr::SetComparison(comparison))
        }
        Expr::Exists(Exists { subquery, negated }) if !is_in_filter => {
            let rows = match &*subquery.subquery {
                LogicalPlan::Projection(projection) => &projection.input,
                other => other,
            };
            Ok(negate(negated, aggregate(rows.clone(), count(lit(1)), &subquery)?.gt(lit(0_i64))))
        }
        // Under an `OR`, DataFusion panics if the subquery has no column.
        Expr::Exists(mut exists) if exists.subquery.subquery.schema().fields().is_empty() => {
            let rows = match &*exists.subquery.subquery {
                LogicalPlan::Projection(projection) => &projection.input,
                _ => &exists.subquery.subquery,
            };
            exists.subquery.subquery = Arc::new(LogicalPlanBuilder::from(Arc::clone(rows)).project([lit(1)])?.build()?);
            Ok(Expr::Exists(exists))
        }
        Expr::InSubquery(within) if !is_in_filter => by_counts(within, schema),
        // Under an `OR`, DataFusion may select the subquery's column twice if that belongs to no table.
        Expr::InSubquery(mut within)
            if within.subquery.outer_ref_columns.is_empty()
                && matches!(within.subquery.subquery.schema().columns()[..], [Column { relation: None, .. }]) =>
        {
            within.subquery.subquery = Arc::new(renamed(&within.subquery)?.alias(ITEM)?.build()?);
            Ok(Expr::InSubquery(within))
        }
        other => Ok(other),
    }
}

/// The type in which `=` compares these two, if DataFusion would choose another for a subquery. It rounds a number to a decimal or
/// to a `REAL`, and it makes nanoseconds of a date, which end in 2262. It cannot unnest a subquery whose local times are put in a
/// zone only as they are compared.
fn compared_as(a: &DataType, b: &DataType) -> Option<DataType> {
    match (a, b) {
        (DataType::Float32 | DataType::Float64, DataType::Decimal128(..)) => Some(DataType::Float64),
        (DataType::Float32, _) if b.is_integer() => Some(DataType::Float64),
        (DataType::Timestamp(..), DataType::Date32) => Some(a.clone()),
        (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, None)) => Some(a.clone()),
        _ if !share_a_decimal([a, b].into_iter().filter_map(MaxDigits::of)) => Some(NUMERIC),
        _ => None,
    }
}

/// Makes `IN` and `ANY` compare intervals by their whole lengths, numbers, arrays and rows by their keys, and unlike types as `=` does.
pub(crate) fn by_length(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    // Arrow would take a null field for the least value, and PostgreSQL takes it for the greatest.
    let orders_rows = matches!(&expr, Expr::SetComparison(set)
        if !matches!(set.op, Operator::Eq | Operator::NotEq) && matches!(set.expr.get_type(schema), Ok(DataType::Struct(_))));
    if let Expr::InSubquery(InSubquery { expr: needle, subquery, .. })
    | Expr::SetComparison(SetComparison { expr: needle, subquery, .. }) = &mut expr
        && let Ok(ty) = needle.get_type(schema)
        && let [item] = &subquery.subquery.schema().columns()[..]
        && let item_type = subquery.subquery.schema().field(0).data_type()
        && let plain = compared_with_plain(&ty, item_type)
        && let wider = plain.or_else(|| compared_as(&ty, item_type)).or_else(|| compared_as(item_type, &ty))
        && (orders_rows
            || wider.is_some()
            || matches!(ty, DataType::Interval(_) | DataType::Duration(_) | DataType::List(_))
            || [&ty, item_type].into_iter().any(is_row_with_key))
    {
        let common = comparison_coercion(&ty, item_type).unwrap_or(ty);
        let length = |value| match common {
            _ if let Some(wider) = &wider => match wider {
                &NUMERIC => NUMERIC_KEY.call(vec![cast(value, NUMERIC)]),
                DataType::List(_) => ARRAY_KEY.call(vec![cast(value, wider.clone())]),
                _ => cast(value, wider.clone()),
            },
            DataType::Struct(_) if !orders_rows => INTERVAL_KEY.call(vec![WITH_ONE_ZERO.call(vec![value])]),
            DataType::Struct(_) | DataType::List(_) => ARRAY_KEY.call(vec![cast(value, common.clone())]),
            _ => cast(value, DataType::Duration(TimeUnit::Microsecond)),
        };
        let (rows, item) = match &*subquery.subquery {
            LogicalPlan::Projection(projection) => (&projection.input, projection.expr[0].clone().unalias()),
            _ => (&subquery.subquery, Expr::Column(item.clone())),
        };
        subquery.subquery =
            Arc::new(LogicalPlanBuilder::from(Arc::clone(rows)).project([length(item).alias("__length")])?.build()?);
        **needle = length(std::mem::take(needle));
    }
    Ok(expr)
}

/// In a filter DataFusion takes an `IN` that is null for one that is false. That is harmless under `AND` and `OR`,
/// and it does have a right plan for a column that is `NOT IN` an uncorrelated subquery, if that stands alone. This
/// recasts the others.
pub(crate) fn mind_nulls(condition: Expr, schema: &DFSchema, stands_alone: bool) -> Result<Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let side = |side: Box<Expr>| mind_nulls(*side, schema, stands_alone && op == Operator::And);
            Ok(binary_expr(side(left)?, op, side(right)?))
        }
        Expr::Not(ref test) if let Expr::InSubquery(within) = &**test => mind_nulls(
            Expr::InSubquery(InSubquery { negated: !within.negated, ..within.clone() }),
            schema,
            stands_alone,
        ),
        Expr::InSubquery(within) => {
            let is_correlated = !within.subquery.outer_ref_columns.is_empty();
            let has_right_plan = stands_alone && matches!(*within.expr, Expr::Column(_));
            if !within.negated || (!is_correlated && (has_right_plan || !may_be_null(&within, schema)?)) {
                return Ok(Expr::InSubquery(within));
            }
            if !is_correlated {
                return by_counts(within, schema);
            }
            let (items, item, needle) = sides(&within, schema)?;
            let rows =
                items.filter(item.clone().eq(needle.clone()).or(item.is_null()).or(needle.is_null()))?.build()?;
            let outer_ref_columns = rows.all_out_ref_exprs();
            let subquery = Subquery { subquery: Arc::new(rows), outer_ref_columns, ..within.subquery };
            Ok(Expr::Exists(Exists { subquery, negated: true }))
        }
        other => Ok(other
            .transform_up(|expr| match expr {
                Expr::InSubquery(within)
                    if !within.subquery.outer_ref_columns.is_empty() || may_be_null(&within, schema)? =>
                {
                    by_counts(within, schema).map(Transformed::yes)
                }
                other => Ok(Transformed::no(other)),
            })?
            .data),
    }
}

fn may_be_null(within: &InSubquery, schema: &DFSchema) -> Result<bool> {
    let has_null_items = within.subquery.subquery.schema().fields().iter().any(|field| field.is_nullable());
    Ok(has_null_items || within.expr.nullable(schema)?)
}

/// Recasts a correlated scalar subquery as in the table above.
fn scalar(query: Subquery) -> Result<Expr> {
    let first_column = |plan: &LogicalPlan| Expr::Column(plan.schema().qualified_field(0).into());
    match &*query.subquery {
        plan if plan.schema().fields().len() != 1 => {}
        LogicalPlan::Limit(limit)
            if matches!(
                (limit.get_skip_type()?, limit.get_fetch_type()?),
                (SkipType::Literal(0), FetchType::Literal(Some(1)))
            ) =>
        {
            // A projection above the sort drops the keys that were not asked for.
            let sorted = match &*limit.input {
                LogicalPlan::Projection(projection) if matches!(*projection.input, LogicalPlan::Sort(_)) => {
                    &projection.input
                }
                other => other,
            };
            let (rows, order) = match sorted {
                LogicalPlan::Sort(sort) => (&*sort.input, sort.expr.clone()),
                unsorted => (unsorted, Vec::new()),
            };
            return aggregate(rows.clone(), first_value(first_column(&limit.input), order), &query);
        }
        LogicalPlan::Projection(projection) => match &*projection.input {
            LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty() => {
                // DataFusion can be trusted with the value of a total of no rows, but not with what is computed from it.
                let item = projection.expr[0].clone().unalias_nested().data.transform_up(|expr| match &expr {
                    Expr::Column(column) => {
                        let total = totals.aggr_expr[totals.schema.index_of_column(column)?].clone();
                        aggregate((*totals.input).clone(), total, &query).map(Transformed::yes)
                    }
                    _ => Ok(Transformed::no(expr)),
                })?;
                return Ok(item.data);
            }
            rows if may_have_several_rows(rows)? => {
                let value = aggregate(rows.clone(), max(projection.expr[0].clone().unalias()), &query)?;
                return Ok(ONLY_ROW.call(vec![value, aggregate(rows.clone(), count(lit(1)), &query)?]));
            }
            _ => {}
        },
        _ => {}
    }
    Ok(Expr::ScalarSubquery(query))
}

/// A `WITH` query that is computed once becomes a scan, whose number of rows DataFusion will not know.
fn may_have_several_rows(rows: &LogicalPlan) -> Result<bool> {
    let most = rows.clone().transform_up(super::dependencies::forget)?.data.max_rows();
    Ok(most.is_none_or(|most| most > 1) || rows.exists(|node| Ok(as_marked(node).is_some()))?)
}

/// DataFusion moves the columns that are matched with the outer row up beside the subquery's own, and there goes by
/// their bare names. So in `SELECT a.id FROM a, b WHERE b.id = outer.n`, `b.id` gets a name that nothing else has.
pub(crate) fn tell_apart(filter: &Filter) -> Result<Option<LogicalPlan>> {
    let schema = filter.input.schema();
    let matched = split_conjunction(&filter.predicate).into_iter().filter(|condition| condition.contains_outer());
    let has_namesake = |column: &&Column| schema.fields_with_unqualified_name(&column.name).len() > 1;
    let columns: BTreeSet<_> = matched.flat_map(Expr::column_refs).filter(has_namesake).collect();
    if columns.is_empty() {
        return Ok(None);
    }
    let name = |column: &Column| format!("__matched {}", column.flat_name());
    let renamed = columns.iter().map(|&column| Expr::Column(column.clone()).alias(name(column)));
    let all = schema.columns().into_iter().map(Expr::Column).chain(renamed);
    let predicate = filter.predicate.clone().transform_up(|expr| match &expr {
        Expr::Column(column) if columns.contains(column) => {
            Ok(Transformed::yes(Column::new_unqualified(name(column)).into()))
        }
        _ => Ok(Transformed::no(expr)),
    })?;
    LogicalPlanBuilder::from(Arc::clone(&filter.input)).project(all)?.filter(predicate.data)?.build().map(Some)
}

/// A subquery knows an outer column by the type that it had when the subquery was planned. A union or a quotient may
/// have changed it since, and a join would then compare decimals of different scales by their digits.
pub(crate) fn check_outer_types(plan: &LogicalPlan) -> Result<()> {
    let check = |subquery: &LogicalPlan, outer: &DFSchema| {
        for reference in subquery.all_out_ref_exprs() {
            if let Expr::OuterReferenceColumn(known, column) = reference
                && let Ok((_, actual)) = outer.qualified_field_from_column(&column)
                && let (was, is) = (known.data_type(), actual.data_type())
                && was != is
                && (is_numeric(is) || is.is_floating() || is.is_temporal())
            {
                return not_impl_err!("a subquery cannot refer to {column} here: cast it where it is made");
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    let checked =
        plan.apply_throughout(|node| node.apply_subqueries(|subquery| check(subquery, &merge_schema(&node.inputs()))));
    checked.map(drop)
}

/// With its one column under a name of its own. It may be the very column of the very table that it is compared
/// with, and once they are joined, DataFusion could not tell them apart.
fn renamed(query: &Subquery) -> Result<LogicalPlanBuilder> {
    let [item] = &query.subquery.schema().columns()[..] else { return plan_err!("the subquery must have one column") };
    LogicalPlanBuilder::from(Arc::clone(&query.subquery)).project([Expr::Column(item.clone()).alias(ITEM)])
}

/// The subquery, its one column, and what is looked for as the subquery would refer to it.
fn sides(within: &InSubquery, schema: &DFSchema) -> Result<(LogicalPlanBuilder, Expr, Expr)> {
    let needle = (*within.expr).clone().transform_up(|expr| match &expr {
        Expr::Column(column) => {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(expr.to_field(schema)?.1, column.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    })?;
    Ok((renamed(&within.subquery)?, Expr::Column(Column::new_unqualified(ITEM)), needle.data))
}

/// `IN` is true if a row matches. Otherwise it is null if one might have, because either side is null.
fn by_counts(within: InSubquery, schema: &DFSchema) -> Result<Expr> {
    let (items, item, needle) = sides(&within, schema)?;
    let any = |condition: Expr| {
        let rows = items.clone().filter(condition)?.build()?;
        aggregate(rows, count(lit(1)), &within.subquery).map(|rows| rows.gt(lit(0_i64)))
    };
    let might = any(item.clone().is_null())?.or((*within.expr).clone().is_null().and(any(lit(true))?));
    let mut cases = when(any(item.eq(needle))?, lit(!within.negated));
    cases.when(might, lit(ScalarValue::Boolean(None))).otherwise(lit(within.negated))
}

/// The result has a name of its own, since it will be joined to outer rows that may have a `count(*)` too.
fn aggregate(rows: LogicalPlan, function: Expr, like: &Subquery) -> Result<Expr> {
    let total = LogicalPlanBuilder::from(on_columns(rows)?).aggregate(Vec::<Expr>::new(), [function])?;
    let result = Expr::from(total.schema().qualified_field(0)).alias(TOTAL);
    let plan = total.project([result])?.build()?;
    let outer_ref_columns = plan.all_out_ref_exprs();
    Ok(Expr::ScalarSubquery(Subquery { subquery: Arc::new(plan), outer_ref_columns, spans: like.spans.clone() }))
}

/// In `WHERE k % 7 = outer.n AND outer.flag`, computes `k % 7` and `true` below the filter, so that each condition
/// equates a column with something of the outer row.
fn on_columns(rows: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(filter) = &rows else { return Ok(rows) };
    let is_outer = |expr: &Expr| expr.contains_outer() && !expr.any_column_refs();
    let needs_column = |expr: &Expr| !expr.contains_outer() && !matches!(expr, Expr::Column(_));
    let mut computed = Vec::new();
    let conditions = split_conjunction_owned(filter.predicate.clone()).into_iter().map(|condition| {
        let (inner, outer) = match condition {
            _ if is_outer(&condition) => (lit(true), condition),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                if needs_column(&left) && is_outer(&right) =>
            {
                (*left, *right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                if needs_column(&right) && is_outer(&left) =>
            {
                (*right, *left)
            }
            other => return other,
        };
        // A subquery of this one may have such columns too.
        let name = format!("__matched_{} {inner}", computed.len());
        computed.push(inner.alias(&name));
        Expr::Column(Column::new_unqualified(name)).eq(outer)
    });
    match conjunction(conditions.collect::<Vec<_>>()) {
        Some(predicate) if !computed.is_empty() => {
            let columns = filter.input.schema().columns().into_iter().map(Expr::Column).chain(computed);
            LogicalPlanBuilder::from(Arc::clone(&filter.input)).project(columns)?.filter(predicate)?.build()
        }
        _ => Ok(rows),
    }
}
