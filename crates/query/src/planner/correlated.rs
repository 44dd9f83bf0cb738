//! Subqueries in shapes that DataFusion cannot run, recast as the one that it runs best: an aggregate, matched to the
//! outer row by equalities on plain columns.
//!
//! | written | becomes |
//! |---|---|
//! | `(SELECT v …)` | `only_row((SELECT max(v) …), (SELECT count(*) …))` |
//! | `(SELECT v … ORDER BY t LIMIT 1)` | `(SELECT first_value(v ORDER BY t) …)` |
//! | `EXISTS (…)`, outside `WHERE` | `(SELECT count(*) …) > 0` |
//! | `x IN (SELECT v …)`, outside `WHERE` | counts of the rows that match, and of those that might |

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::functions_aggregate::expr_fn::{count, first_value, max};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, Subquery, lit,
    not, when,
};

use crate::functions::guards::ONLY_ROW;

/// `schema` is what `expr` reads. In a filter, DataFusion has better plans for `EXISTS` and `IN` than these.
pub(super) fn recast(expr: Expr, schema: &DFSchema, is_in_filter: bool) -> Result<Expr> {
    match expr {
        Expr::ScalarSubquery(query) if !query.outer_ref_columns.is_empty() => scalar(query),
        Expr::Exists(Exists { subquery, negated }) if !is_in_filter => {
            let rows = match &*subquery.subquery {
                LogicalPlan::Projection(projection) => &projection.input,
                other => other,
            };
            let exists = aggregate(rows.clone(), count(lit(1)), &subquery)?.gt(lit(0_i64));
            Ok(if negated { not(exists) } else { exists })
        }
        Expr::InSubquery(InSubquery { expr, subquery, negated })
            if !is_in_filter && subquery.subquery.schema().fields().len() == 1 =>
        {
            let within = is_within(*expr, schema, &subquery)?;
            Ok(if negated { not(within) } else { within })
        }
        other => Ok(other),
    }
}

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
                let rows = LogicalPlanBuilder::from(on_columns((*totals.input).clone())?);
                let totals = rows.aggregate(Vec::<Expr>::new(), totals.aggr_expr.clone())?;
                let subquery = Arc::new(totals.project(projection.expr.clone())?.build()?);
                return Ok(Expr::ScalarSubquery(Subquery { subquery, ..query }));
            }
            rows if rows.max_rows().is_none_or(|rows| rows > 1) => {
                let value = aggregate(rows.clone(), max(projection.expr[0].clone().unalias()), &query)?;
                return Ok(ONLY_ROW.call(vec![value, aggregate(rows.clone(), count(lit(1)), &query)?]));
            }
            _ => {}
        },
        _ => {}
    }
    Ok(Expr::ScalarSubquery(query))
}

/// True if a row matches. Otherwise null if one might have, because either side is null, and else false.
fn is_within(needle: Expr, schema: &DFSchema, query: &Subquery) -> Result<Expr> {
    // Under a name of its own, because it may be the very column that the needle is.
    let item = Expr::Column(query.subquery.schema().qualified_field(0).into());
    let items = LogicalPlanBuilder::from(Arc::clone(&query.subquery)).project([item.alias("__item")])?;
    let item = Expr::Column(Column::new_unqualified("__item"));
    let outer = needle.clone().transform(|expr| match &expr {
        Expr::Column(column) => {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(expr.to_field(schema)?.1, column.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    })?;
    let any = |condition: Expr| {
        let rows = items.clone().filter(condition)?.build()?;
        aggregate(rows, count(lit(1)), query).map(|rows| rows.gt(lit(0_i64)))
    };
    let might = any(item.clone().is_null())?.or(needle.is_null().and(any(lit(true))?));
    when(any(item.eq(outer.data))?, lit(true)).when(might, lit(ScalarValue::Boolean(None))).otherwise(lit(false))
}

fn aggregate(rows: LogicalPlan, function: Expr, like: &Subquery) -> Result<Expr> {
    let plan = LogicalPlanBuilder::from(on_columns(rows)?).aggregate(Vec::<Expr>::new(), [function])?.build()?;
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
        let name = format!("__matched_{}", computed.len());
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
