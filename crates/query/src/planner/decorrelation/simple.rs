//! The subqueries that are left to DataFusion, because it joins them to their outer rows without reading those twice.
//!
//! Such a subquery stands in a filter or a select list, and refers only to that node's input, from its own `WHERE`:
//!
//! | subquery | may be matched to the outer row by |
//! |---|---|
//! | `EXISTS` or `IN` of plain rows, as one of a filter's conditions | any condition |
//! | the same anywhere else, and a scalar subquery of plain rows, of one total, or with `LIMIT 1` | equalities |
//!
//! DataFusion accepts many more, and answers some of them wrongly. [`crate::planner::workarounds::correlated`] recasts
//! the ones above as it needs them.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::{merge_schema, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, Operator};
use itertools::Itertools;
use silt_sql::plan_walk::{Walk, WalkPlan};

use super::references::{
    draws_for_each_row, each_subexpression, free_references, has_fallible_subquery, is_correlated, is_risky, provides,
    subqueries_of, subquery_in,
};

/// Whether all the subqueries of a plan are simple.
pub(crate) fn are_all_simple(plan: &LogicalPlan) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && plan.inputs().into_iter().all(are_all_simple)
        && subqueries_of(plan).iter().all(|expr| is_simple(expr, plan))
}

/// Whether DataFusion could meet an error that the query keeps away. It computes a subquery for every key that its tables have,
/// and the outer side of its conditions for every outer row, whatever `CASE` it is in.
pub(crate) fn has_risks(plan: &LogicalPlan) -> bool {
    let found = plan.apply_throughout(|node| {
        let subqueries = subqueries_of(node);
        if subqueries.is_empty() {
            return Ok(TreeNodeRecursion::Continue);
        }
        let schema = merge_schema(&node.inputs());
        let mut is_found = subqueries.iter().any(|expr| is_risky(expr, &schema));
        each_subexpression(node, |expr| {
            is_found |= guarded_operands(expr).into_iter().any(|it| has_fallible_subquery(it, &schema));
        });
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop)
}

/// The operands of a `CASE` or a `coalesce` that only some rows reach.
fn guarded_operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(case) => {
            let branches = case.when_then_expr.iter().flat_map(|(when, then)| [when, then]);
            branches.skip(1).chain(&case.else_expr).map(|operand| &**operand).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => call.args.iter().skip(1).collect(),
        _ => Vec::new(),
    }
}

fn is_simple(expr: &Expr, node: &LogicalPlan) -> bool {
    let query = &*subquery_in(expr).expect("it holds a subquery").subquery;
    let references = free_references(query);
    let is_scalar = matches!(expr, Expr::ScalarSubquery(_));
    if !are_all_simple(query) || !references.keys().all(|column| provides(node, column)) {
        return false;
    }
    if is_scalar && references.is_empty() {
        return true;
    }
    if !references.is_empty() && node.exists(|below| Ok(mixes_types(below))).unwrap_or(true) {
        return false;
    }
    // DataFusion would draw once for all the outer rows with one key, and it loses a reference that has no type.
    if draws_for_each_row(query) || references.values().any(|reference| reference.field.data_type().is_null()) {
        return false;
    }
    let is_condition = match node {
        LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate).contains(&expr),
        LogicalPlan::Projection(_) => false,
        _ => return false,
    };
    match expr {
        Expr::InSubquery(within) if has_subquery(&within.expr) => false,
        Expr::InSubquery(within) if !references.is_empty() && has_namesake(&within.expr, query) => false,
        Expr::SetComparison(set) => references.is_empty() && is_condition && !has_subquery(&set.expr),
        _ => references.is_empty() || has_simple_shape(expr, query, is_condition && !is_scalar),
    }
}

/// Whether the subquery has a column with the table and the name of one in the value before `IN`. DataFusion would test that one.
fn has_namesake(value: &Expr, query: &LogicalPlan) -> bool {
    let columns = value.column_refs();
    query.exists(|node| Ok(columns.iter().any(|column| node.schema().has_column(column)))).unwrap_or(true)
}

/// A reference to a column of such a union has its first side's type, and DataFusion never corrects it.
fn mixes_types(node: &LogicalPlan) -> bool {
    let LogicalPlan::Union(union) = node else { return false };
    let types = |side: &LogicalPlan| side.schema().fields().iter().map(|field| field.data_type().clone()).collect_vec();
    !union.inputs.iter().map(|side| types(side)).all_equal()
}

fn has_simple_shape(expr: &Expr, query: &LogicalPlan, takes_any_condition: bool) -> bool {
    use LogicalPlan::*;
    let is_scalar = matches!(expr, Expr::ScalarSubquery(_));
    let mut nodes = vec![query];
    while let [.., last @ (Limit(_) | Projection(_) | Sort(_) | Aggregate(_))] = nodes[..] {
        let mut is_plain = true;
        each_subexpression(last, |it| {
            is_plain &= !matches!(it, Expr::OuterReferenceColumn(..)) && subquery_in(it).is_none()
        });
        if !is_plain {
            return false;
        }
        nodes.push(last.inputs()[0]);
    }
    let filter = match nodes[..] {
        [Projection(_), Filter(filter)] => filter,
        [Projection(_), Aggregate(totals), Filter(filter)] if is_scalar && totals.group_expr.is_empty() => filter,
        [Limit(limit), Projection(_), Filter(filter)]
        | [Limit(limit), Sort(_), Projection(_), Filter(filter)]
        | [Limit(limit), Projection(_), Sort(_), Projection(_), Filter(filter)]
            if is_scalar
                && limit.skip.is_none()
                && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(1)))) =>
        {
            filter
        }
        _ => return false,
    };
    // Below `LIMIT 1`, and in an `IN` that is recast as counts, only a plain column can be matched.
    let needs_column = matches!(query, Limit(_)) || matches!(expr, Expr::InSubquery(_));
    let mut matching = split_conjunction(&filter.predicate).into_iter().filter(|condition| condition.contains_outer());
    !is_correlated(&filter.input)
        && matching.all(|condition| {
            !has_subquery(condition)
                && !is_hidden_by_alias(condition, &nodes)
                && !mentions_result_of_in(condition, expr)
                && (takes_any_condition || is_equality(condition, needs_column))
        })
}

/// DataFusion moves the columns of the condition up through these nodes, and fails if an alias there has the name of one.
fn is_hidden_by_alias(condition: &Expr, nodes: &[&LogicalPlan]) -> bool {
    let columns = condition.column_refs();
    let hides = |item: &Expr| matches!(item, Expr::Alias(alias) if columns.iter().any(|it| it.name == alias.name));
    nodes.iter().any(|node| matches!(node, LogicalPlan::Projection(projection) if projection.expr.iter().any(hides)))
}

/// DataFusion may cast the result of an `IN` subquery, and fails if it then moves the same column up beside that cast.
fn mentions_result_of_in(condition: &Expr, subquery: &Expr) -> bool {
    let Expr::InSubquery(within) = subquery else { return false };
    let columns = condition.column_refs();
    within.subquery.subquery.expressions().iter().flat_map(Expr::column_refs).any(|column| columns.contains(column))
}

/// Whether it equates something of the subquery's rows with something of the outer row.
fn is_equality(condition: &Expr, needs_column: bool) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return false };
    let is_inner = |side: &Expr| if needs_column { side.try_as_col().is_some() } else { !side.contains_outer() };
    [(left, right), (right, left)].iter().any(|(inner, outer)| is_inner(inner) && !outer.any_column_refs())
}

fn has_subquery(root: &Expr) -> bool {
    root.exists(|expr| Ok(subquery_in(expr).is_some())).expect("the search cannot fail")
}
