//! Which query each outer reference belongs to.
//!
//! DataFusion records only the name of the column. As in SQL, the innermost enclosing query that has such a column is
//! the one that is meant. A subquery in an expression sees the input of its node, and a `LATERAL` subquery sees the
//! left side of its join. A reference is *free* in a plan if nothing inside that plan provides its column.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, Spans};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, Projection, Subquery};
use datafusion::sql::sqlparser::ast::TableFactor;
use silt_sql::functions::arithmetic::{FLOAT_DIV, FLOAT_REM, NUMERIC_REM};
use silt_sql::functions::numeric::{NUMERIC_DIV, NUMERIC_MOD};
use silt_sql::plan_walk::{Walk, WalkPlan};

use crate::planner::rewrite::each_expr;
use crate::planner::workarounds::draws::has_volatile_expression;
use crate::planner::workarounds::filters::may_fail;

pub(super) struct Reference {
    /// The column's type when the subquery was planned.
    pub field: FieldRef,
    /// Whether it is made in a `LATERAL` subquery, and so may mean an earlier item of the same `FROM` clause.
    is_lateral: bool,
}

pub(super) fn free_references(plan: &LogicalPlan) -> BTreeMap<Column, Reference> {
    let mut free = BTreeMap::new();
    match plan {
        LogicalPlan::Join(join) => {
            free = free_references(&join.right);
            free.retain(|column, reference| !is_of_left_side(join, column, reference));
            free.extend(free_references(&join.left));
        }
        _ => free.extend(plan.inputs().into_iter().flat_map(free_references)),
    }
    let mut add = |column: Column, field| _ = free.entry(column).or_insert(Reference { field, is_lateral: false });
    each_subexpression(plan, |expr| {
        if let Expr::OuterReferenceColumn(field, column) = expr {
            add(column.clone(), Arc::clone(field));
        }
        let nested = subquery_in(expr).map(|query| free_references(&query.subquery)).unwrap_or_default();
        nested.into_iter().filter(|(column, _)| !provides(plan, column)).for_each(|(column, it)| add(column, it.field));
    });
    if matches!(plan, LogicalPlan::Subquery(_)) {
        free.values_mut().for_each(|reference| reference.is_lateral = true);
    }
    free
}

pub(crate) fn is_correlated(plan: &LogicalPlan) -> bool {
    !free_references(plan).is_empty()
}

/// Whether a subquery has a volatile expression that is computed again for each outer row.
pub(super) fn draws_for_each_row(subquery: &LogicalPlan) -> bool {
    let found = subquery.apply_throughout(|node| {
        let draws = has_volatile_expression(node) && is_correlated(node);
        Ok(if draws { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop) && is_correlated(subquery)
}

/// Whether an expression is a subquery that computes something for each outer row which queries are wont to keep some rows from.
pub(super) fn is_risky(expr: &Expr, outer: &DFSchema) -> bool {
    let Some(query) = subquery_in(expr).map(|query| &query.subquery) else { return false };
    let found = query.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        let is_found = node.expressions().iter().any(|root| divides_or_parses(root, &schema)) && is_correlated(node);
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    (found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop) && is_correlated(query))
        || matches!(expr, Expr::InSubquery(InSubquery { expr: needle, .. }) | Expr::SetComparison(SetComparison { expr: needle, .. })
            if divides_or_parses(needle, outer))
}

/// Whether an expression has a subquery that could fail in any way. The engine itself guards an uncorrelated scalar one.
pub(super) fn has_fallible_subquery(root: &Expr, outer: &DFSchema) -> bool {
    let is_one = |expr: &Expr| match expr {
        Expr::ScalarSubquery(query) => is_correlated(&query.subquery) && may_fail_in(&query.subquery, |_| true),
        _ => subquery_in(expr).is_some_and(|query| may_fail(expr, outer) || may_fail_in(&query.subquery, |_| true)),
    };
    root.exists(|expr| Ok(is_one(expr))).expect("the search cannot fail")
}

/// Whether one of the chosen nodes of a plan, or of its subqueries, could fail for some row.
pub(super) fn may_fail_in(plan: &LogicalPlan, is_chosen: impl Fn(&LogicalPlan) -> bool) -> bool {
    let found = plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        let is_found = node.expressions().iter().any(|root| may_fail(root, &schema)) && is_chosen(node);
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop)
}

fn divides_or_parses(root: &Expr, schema: &DFSchema) -> bool {
    const PARSERS: [&str; 7] = ["pg_cast", "numeric", "json", "jsonb", "to_date", "to_timestamp", "to_number"];
    let varies = |value: &Expr| value.any_column_refs() || value.contains_outer();
    let is_text = |value: &Expr| varies(value) && value.get_type(schema).is_ok_and(|ty| ty.is_string());
    let is_one = |expr: &Expr| match expr {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => varies(right),
        Expr::Cast(cast) => is_text(&cast.expr) && !cast.field.data_type().is_string(),
        Expr::ScalarFunction(call)
            if [&NUMERIC_DIV, &NUMERIC_MOD, &NUMERIC_REM, &FLOAT_DIV, &FLOAT_REM]
                .iter()
                .any(|it| ***it == call.func) =>
        {
            varies(&call.args[1])
        }
        // An overload is named for its signature.
        Expr::ScalarFunction(call) => {
            call.name().split('(').next().is_some_and(|name| PARSERS.contains(&name))
                && call.args.first().is_some_and(is_text)
        }
        _ => false,
    };
    root.exists(|expr| Ok(is_one(expr))).expect("the search cannot fail")
}

fn is_of_left_side(join: &Join, column: &Column, reference: &Reference) -> bool {
    reference.is_lateral && join.left.schema().has_column(column)
}

/// Whether the right side of a join refers to its left side.
pub(super) fn is_lateral(join: &Join) -> bool {
    free_references(&join.right).iter().any(|(column, reference)| is_of_left_side(join, column, reference))
}

/// Whether a subquery in one of the node's expressions finds this column in the node's input.
pub(super) fn provides(node: &LogicalPlan, column: &Column) -> bool {
    node.inputs().iter().any(|input| input.schema().has_column(column))
        || select_list_below_sort(node).is_some_and(|list| list.input.schema().has_column(column))
}

fn select_list_below_sort(node: &LogicalPlan) -> Option<&Projection> {
    let LogicalPlan::Sort(sort) = node else { return None };
    if let LogicalPlan::Projection(projection) = &*sort.input { Some(projection) } else { None }
}

/// A subquery in `ORDER BY` may refer to columns that the select list drops, so those are added to the input of a sort.
pub(super) fn with_hidden_sort_columns(node: LogicalPlan) -> Result<LogicalPlan> {
    let Some(list) = select_list_below_sort(&node) else { return Ok(node) };
    let mut wanted = BTreeMap::new();
    each_subexpression(&node, |expr| {
        wanted.extend(subquery_in(expr).into_iter().flat_map(|it| free_references(&it.subquery)))
    });
    let hidden = wanted.into_keys().filter(|it| !list.schema.has_column(it) && list.input.schema().has_column(it));
    let columns = list.expr.iter().cloned().chain(hidden.map(Expr::Column)).collect();
    let mut wider = LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(&list.input))?);
    Ok(node.map_children(|_| Ok(Transformed::yes(std::mem::take(&mut wider))))?.data)
}

/// Replaces some of the references that are free in a plan with other expressions.
pub(super) fn rename(plan: LogicalPlan, names: &BTreeMap<Column, Expr>) -> Result<LogicalPlan> {
    let only = |keep: &dyn Fn(&Column) -> bool| -> BTreeMap<_, _> {
        names.iter().filter(|(column, _)| keep(column)).map(|(old, new)| (old.clone(), new.clone())).collect()
    };
    if !free_references(&plan).keys().any(|column| names.contains_key(column)) {
        return Ok(plan);
    }
    let in_subqueries = only(&|column| !provides(&plan, column));
    let plan = match plan {
        LogicalPlan::Join(mut join) => {
            let of_right = free_references(&join.right);
            let in_right = only(&|column| of_right.get(column).is_some_and(|it| !is_of_left_side(&join, column, it)));
            join.left = Arc::new(rename(Arc::unwrap_or_clone(join.left), names)?);
            join.right = Arc::new(rename(Arc::unwrap_or_clone(join.right), &in_right)?);
            LogicalPlan::Join(join)
        }
        other => other.map_children(|input| rename(input, names).map(Transformed::yes))?.data,
    };
    let renamed = each_expr(plan, |mut expr| {
        if let Expr::OuterReferenceColumn(_, column) = &expr
            && let Some(new) = names.get(column)
        {
            return Ok(new.clone());
        }
        if let Some(query) = subquery_in_mut(&mut expr).filter(|query| is_correlated(&query.subquery)) {
            query.subquery = Arc::new(rename(LogicalPlan::clone(&query.subquery), &in_subqueries)?);
        }
        Ok(expr)
    })?;
    Ok(renamed.data)
}

/// The expression as a subquery would write it, to which the columns of `outer` are outer references.
pub(super) fn as_outer(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    let converted = expr.transform_up(|expr| match &expr {
        Expr::Column(column) if let Ok((_, field)) = outer.qualified_field_from_column(column) => {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(Arc::clone(field), column.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    })?;
    Ok(converted.data)
}

fn subquery(plan: LogicalPlan) -> Subquery {
    Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: Arc::new(plan), spans: Spans::new() }
}

pub(super) fn as_lateral(plan: LogicalPlan) -> LogicalPlan {
    LogicalPlan::Subquery(subquery(plan))
}

pub(super) fn scalar_subquery(plan: LogicalPlan) -> Expr {
    Expr::ScalarSubquery(subquery(plan))
}

pub(super) fn subquery_in(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(query) => Some(query),
        Expr::Exists(exists) => Some(&exists.subquery),
        Expr::InSubquery(within) => Some(&within.subquery),
        Expr::SetComparison(set) => Some(&set.subquery),
        _ => None,
    }
}

fn subquery_in_mut(expr: &mut Expr) -> Option<&mut Subquery> {
    match expr {
        Expr::ScalarSubquery(query) => Some(query),
        Expr::Exists(exists) => Some(&mut exists.subquery),
        Expr::InSubquery(within) => Some(&mut within.subquery),
        Expr::SetComparison(set) => Some(&mut set.subquery),
        _ => None,
    }
}

/// Those of a node's expressions, at any depth, that hold a subquery.
pub(super) fn subqueries_of(node: &LogicalPlan) -> Vec<Expr> {
    let mut found = Vec::new();
    each_subexpression(node, |expr| found.extend(subquery_in(expr).map(|_| expr.clone())));
    found
}

/// Shows every part of a node's own expressions to `look`. It does not enter subqueries.
pub(super) fn each_subexpression(node: &LogicalPlan, mut look: impl FnMut(&Expr)) {
    let mut visit = |expr: &Expr| {
        look(expr);
        Ok(TreeNodeRecursion::Continue)
    };
    node.apply_exprs(|root| root.apply(&mut visit)).expect("the walk cannot fail");
}

/// DataFusion marks a `LATERAL` subquery as such only if it finds an outer reference in it, and it does not look in
/// nested subqueries. This marks the others.
#[derive(Debug)]
pub(crate) struct MarksLateral;

impl RelationPlanner for MarksLateral {
    fn plan_relation(
        &self,
        mut item: TableFactor,
        planner: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let TableFactor::Derived { lateral: lateral @ true, .. } = &mut item else {
            return Ok(RelationPlanning::Original(Box::new(item)));
        };
        *lateral = false;
        let plan = planner.plan(item)?;
        let is_overlooked = plan.all_out_ref_exprs().is_empty() && is_correlated(&plan);
        let plan = if is_overlooked { as_lateral(plan) } else { plan };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}
