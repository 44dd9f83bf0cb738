//! Turns any correlated subquery, and any `LATERAL` join, into ordinary joins.
//!
//! DataFusion can do this for a few shapes, which [`simple`] recognises and leaves to it. All others are unnested as in
//! Neumann and Kemper's "Unnesting Arbitrary Queries". The *domain* of a subquery is the set of distinct values that
//! the outer rows have in the columns that it refers to. The subquery is computed once for the whole domain, and its
//! results are joined back to the outer rows:
//!
//! ```text
//! SELECT a.id, (SELECT max(b.v) FROM b WHERE b.k < a.k) FROM a
//!
//! domain   SELECT DISTINCT k FROM a
//! results  SELECT domain.k, max(b.v) FROM domain JOIN b ON b.k < domain.k GROUP BY domain.k
//! query    SELECT a.id, results.max FROM a LEFT JOIN results ON results.k IS NOT DISTINCT FROM a.k
//! ```
//!
//! This pass runs after every expression has its type and has been made strict, so what it builds is never coerced. It
//! works from the root down, so the node at hand never refers to a query outside itself. Each node keeps the names and
//! the types of its columns.

mod domain;
mod push;
mod references;
pub(super) mod simple;

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::expr::{Case, SetQuantifier};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, DistinctOn, Expr, ExprSchemable, FetchType, Filter, Join, JoinType, LogicalPlan,
    LogicalPlanBuilder, Operator, binary_expr, lit, not, when,
};
use silt_sql::error::to_datafusion;
use silt_sql::functions::limits::ONLY_ROW;
use silt_sql::plan_walk::Walk;
use silt_syntax::checks::allow;

use self::domain::{Domain, FreshNames, column, columns_of, filtered, has_rows, joined, projected, relabelled};
pub(super) use self::domain::{is_repeatable_step, reads_work_table};
pub(super) use self::references::{MarksLateral, is_correlated};
use self::references::{as_lateral, as_outer, subquery_in};
use super::rewrite::each_root;

pub(super) fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    Decorrelator { names: FreshNames::default() }.rewrite(plan)
}

struct Decorrelator {
    names: FreshNames,
}

impl Decorrelator {
    /// A plan that has nothing to unnest is returned untouched, so its scalar subqueries keep their addresses.
    fn rewrite(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        if !has_work(&node) {
            return Ok(node);
        }
        // Each domain is a copy of a part of the plan, so nested subqueries can make it grow very fast.
        allow::check(&node).map_err(to_datafusion)?;
        let has_subqueries = node.expressions().iter().any(needs_unnesting);
        match node {
            LogicalPlan::Subquery(lateral) => self.rewrite(Arc::unwrap_or_clone(lateral.subquery)),
            LogicalPlan::Filter(filter) => self.filter(filter),
            LogicalPlan::Join(join) if has_subqueries => self.rewrite(without_subqueries_in_condition(join)?),
            LogicalPlan::Join(join) if is_correlated(&join.right) => self.lateral_join(join),
            LogicalPlan::Distinct(Distinct::On(on)) if has_subqueries => {
                let windowed = push::distinct_on_as_window(on, &self.names)?;
                self.rewrite(windowed)
            }
            LogicalPlan::Values(values) if has_subqueries => {
                let selected = push::values_over(one_row()?, &values, &self.names)?;
                self.rewrite(projected(selected, columns_of(&values.schema))?)
            }
            node => {
                let columns = columns_of(node.schema());
                // Once a select list has been rewritten, the columns that it drops are out of reach.
                let node = if has_subqueries { references::with_hidden_sort_columns(node)? } else { node };
                let node = node.map_children(|input| self.rewrite(input).map(Transformed::yes))?.data;
                let node = with_fresh_schema(node)?;
                if has_subqueries {
                    self.attach_subqueries(node, columns)
                } else {
                    self.rewrite_within_subqueries(node)
                }
            }
        }
    }

    /// Rewrites the insides of the uncorrelated subqueries that stay in a node's expressions.
    fn rewrite_within_subqueries(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let rewritten = node.map_subqueries(|subquery| {
            let LogicalPlan::Subquery(mut query) = subquery else { unreachable!("a subquery is shown as this node") };
            if has_work(&query.subquery) {
                query.subquery = Arc::new(self.rewrite(Arc::unwrap_or_clone(query.subquery))?);
            }
            Ok(Transformed::yes(LogicalPlan::Subquery(query)))
        })?;
        Ok(rewritten.data)
    }

    /// The conditions that need no unnesting are applied first. That makes the domains smaller, and spares a subquery
    /// the rows on which it would fail, as with `WHERE jsonb_typeof(j) = 'array'`.
    fn filter(&mut self, filter: Filter) -> Result<LogicalPlan> {
        let (late, mut early): (Vec<_>, Vec<_>) =
            split_conjunction_owned(filter.predicate).into_iter().partition(condition_needs_unnesting);
        let mut rows = Arc::unwrap_or_clone(filter.input);
        if let LogicalPlan::Join(join) = &mut rows
            && matches!(join.join_type, JoinType::Inner | JoinType::Left)
        {
            let is_of_left = |condition: &mut Expr| {
                let columns = condition.column_refs();
                !condition.is_volatile() && columns.iter().all(|column| join.left.schema().has_column(column))
            };
            if let Some(condition) = conjunction(early.extract_if(.., is_of_left).collect::<Vec<_>>()) {
                join.left = Arc::new(filtered(LogicalPlan::clone(&join.left), condition)?);
            }
        }
        rows = self.rewrite(rows)?;
        if let Some(condition) = conjunction(early) {
            rows = self.rewrite_within_subqueries(filtered(rows, condition)?)?;
        }
        match conjunction(late) {
            Some(condition) => {
                let columns = columns_of(rows.schema());
                self.attach_subqueries(filtered(rows, condition)?, columns)
            }
            None => Ok(rows),
        }
    }

    fn lateral_join(&mut self, join: Join) -> Result<LogicalPlan> {
        if !matches!(join.join_type, JoinType::Inner | JoinType::Left) {
            return not_impl_err!("only an inner or a left join can refer from one side to the other");
        }
        let mut outer = self.rewrite(Arc::unwrap_or_clone(join.left))?;
        let inner = Arc::unwrap_or_clone(join.right);
        let rows = if join.join_type == JoinType::Inner && push::treats_rows_singly(&inner) {
            // The outer rows themselves can pass through the subquery, so there is nothing to join back.
            let (domain, restored) = Domain::of_all_rows(outer, &inner, &self.names)?;
            let own_columns = columns_of(inner.schema());
            let rows = projected(push::through(inner, &domain, &self.names)?, [restored, own_columns].concat())?;
            join.filter.into_iter().try_fold(rows, filtered)?
        } else {
            let domain = Domain::of_distinct_values(&mut outer, &inner, None, &self.names)?;
            let results = push::through(inner, &domain, &self.names)?;
            let rows = joined(outer, results, join.join_type, domain.matches_outer_row().chain(join.filter))?;
            projected(rows, columns_of(&join.schema))?
        };
        self.rewrite(rows)
    }

    /// Joins the result of each of a node's subqueries to its input, as columns that take the subquery's place. The
    /// result has only `columns`.
    fn attach_subqueries(&mut self, node: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
        let mut rows = match &node.inputs()[..] {
            [input] => LogicalPlan::clone(input),
            _ => return not_impl_err!("a subquery is not supported in this place"),
        };
        // A key of several grouping sets is written in each of them, and must stay one key.
        let is_grouping = matches!(node, LogicalPlan::Aggregate(_));
        let mut keys: Vec<(Expr, Expr)> = Vec::new();
        let attach_once = |root: Expr| {
            if let Some((_, attached)) = keys.iter().find(|(key, _)| *key == root) {
                return Ok(attached.clone());
            }
            let key = (is_grouping && needs_unnesting(&root)).then(|| root.clone());
            let attached = self.attach(root, &mut rows, None)?;
            keys.extend(key.map(|key| (key, attached.clone())));
            Ok(attached)
        };
        let node = each_root(node, attach_once)?.data;
        let node = node.map_children(|_| Ok(Transformed::yes(rows.clone())))?.data.recompute_schema()?;
        projected(self.rewrite_within_subqueries(node)?, columns)
    }

    /// Returns what to compute in place of `expr`. Only the rows for which `guard` is true will use the result.
    fn attach(&mut self, expr: Expr, rows: &mut LogicalPlan, guard: Option<&Expr>) -> Result<Expr> {
        if !needs_unnesting(&expr) {
            return Ok(expr);
        }
        let expr = match expr {
            Expr::Case(case) => return self.attach_in_case(case, rows, guard).map(Expr::Case),
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if op.is_logic_operator() && has_risky_subquery(&right, rows) =>
            {
                let left = self.attach(*left, rows, guard)?;
                let is_open = binary_expr(left.clone(), Operator::IsDistinctFrom, lit(op == Operator::Or));
                let right = self.attach(*right, rows, narrowed(guard, is_open)?.as_ref())?;
                return Ok(binary_expr(left, op, right));
            }
            Expr::ScalarFunction(mut call)
                if call.name() == "coalesce"
                    && call.args[1..].iter().any(|it| references::has_fallible_subquery(it, rows.schema())) =>
            {
                let mut guard = guard.cloned();
                for operand in &mut call.args {
                    *operand = self.attach(std::mem::take(operand), rows, guard.as_ref())?;
                    guard = narrowed(guard.as_ref(), operand.clone().is_null())?;
                }
                return Ok(Expr::ScalarFunction(call));
            }
            expr => expr.map_children(|operand| self.attach(operand, rows, guard).map(Transformed::yes))?.data,
        };
        let negate = |negated, test| if negated { not(test) } else { test };
        match expr {
            Expr::ScalarSubquery(query) => self.scalar(Arc::unwrap_or_clone(query.subquery), rows, guard),
            Expr::Exists(exists) => {
                Ok(negate(exists.negated, self.exists(Arc::unwrap_or_clone(exists.subquery.subquery), rows, guard)?))
            }
            Expr::InSubquery(within) => {
                let any = self.any(*within.expr, Operator::Eq, &within.subquery.subquery, rows, guard)?;
                Ok(negate(within.negated, any))
            }
            Expr::SetComparison(set) => {
                // A comparison holds for all rows if its opposite holds for none.
                let is_all = set.quantifier == SetQuantifier::All;
                let Some(op) = (if is_all { set.op.negate() } else { Some(set.op) }) else {
                    return not_impl_err!("{} ALL is not supported with a subquery", set.op);
                };
                Ok(negate(is_all, self.any(*set.expr, op, &set.subquery.subquery, rows, guard)?))
            }
            other => Ok(other),
        }
    }

    /// A subquery in a branch is computed only for the rows that take the branch.
    fn attach_in_case(&mut self, mut case: Case, rows: &mut LogicalPlan, guard: Option<&Expr>) -> Result<Case> {
        if let Some(subject) = &mut case.expr {
            **subject = self.attach(std::mem::take(subject), rows, guard)?;
        }
        let subject = case.expr.clone();
        // The branches so far, each with the result that the row does not get past it.
        let mut passed: Vec<(Box<Expr>, Box<Expr>)> = Vec::new();
        let reaches = |branches: Vec<_>, otherwise: bool| -> Result<Option<Expr>> {
            if branches.is_empty() {
                return Ok(guard.cloned());
            }
            narrowed(guard, Expr::Case(Case::new(subject.clone(), branches, Some(lit(otherwise).into()))))
        };
        for (condition, result) in &mut case.when_then_expr {
            **condition = self.attach(std::mem::take(condition), rows, reaches(passed.clone(), true)?.as_ref())?;
            let taken = [passed.clone(), vec![(condition.clone(), lit(true).into())]].concat();
            **result = self.attach(std::mem::take(result), rows, reaches(taken, false)?.as_ref())?;
            passed.push((condition.clone(), lit(false).into()));
        }
        if let Some(result) = &mut case.else_expr {
            **result = self.attach(std::mem::take(result), rows, reaches(passed, true)?.as_ref())?;
        }
        Ok(case)
    }

    fn scalar(&mut self, query: LogicalPlan, rows: &mut LogicalPlan, guard: Option<&Expr>) -> Result<Expr> {
        let (value, row_count) = (self.names.fresh("value"), self.names.fresh("count"));
        let first_column = columns_of(query.schema()).swap_remove(0);
        if has_at_most_one_row(&query) {
            self.join_results(projected(query, [first_column.alias(&value)])?, Vec::new(), rows, guard)?;
            return Ok(column(&value));
        }
        let totals = vec![first_value(first_column, Vec::new()).alias(&value), count(lit(1)).alias(&row_count)];
        self.join_results(query, totals, rows, guard)?;
        Ok(ONLY_ROW.call(vec![column(&value), column(&row_count)]))
    }

    fn exists(&mut self, query: LogicalPlan, rows: &mut LogicalPlan, guard: Option<&Expr>) -> Result<Expr> {
        if !is_correlated(&query) {
            return has_rows(query, &self.names);
        }
        let row_count = self.names.fresh("count");
        self.join_results(query, vec![count(lit(1)).alias(&row_count)], rows, guard)?;
        Ok(column(&row_count).is_not_null())
    }

    /// `needle op ANY (query)` is true if it holds for some row. Otherwise it is null if it might have held, because
    /// one side is null.
    fn any(
        &mut self,
        needle: Expr,
        op: Operator,
        query: &LogicalPlan,
        rows: &mut LogicalPlan,
        guard: Option<&Expr>,
    ) -> Result<Expr> {
        // Each test below runs the subquery again.
        if query.schema().field(0).is_nullable() && references::draws_for_each_row(query) {
            return not_impl_err!("random values are not supported in this correlated subquery");
        }
        let name = self.names.fresh("item");
        let items = projected(query.clone(), [columns_of(query.schema()).swap_remove(0).alias(&name)])?;
        let holds = binary_expr(as_outer(needle.clone(), rows.schema())?, op, column(&name));
        let is_true = self.exists(filtered(items.clone(), holds)?, rows, guard)?;
        let has_null = self.exists(filtered(items.clone(), column(&name).is_null())?, rows, guard)?;
        let mut might_hold = has_null;
        if needle.nullable(rows.schema())? {
            might_hold = might_hold.or(needle.is_null().and(self.exists(items, rows, guard)?));
        }
        when(is_true, lit(true)).when(might_hold, lit(ScalarValue::Boolean(None))).otherwise(lit(false))
    }

    /// Adds columns to `rows`: these aggregates of the subquery or, if there are none, the columns of its one row. They
    /// are null where it has no row.
    fn join_results(
        &mut self,
        query: LogicalPlan,
        totals: Vec<Expr>,
        rows: &mut LogicalPlan,
        guard: Option<&Expr>,
    ) -> Result<()> {
        let domain = Domain::of_distinct_values(rows, &query, guard, &self.names)?;
        // What does not depend on the outer row would be computed even for an empty domain.
        let may_fail_unasked = guard.is_some() && references::may_fail_in(&query, |node| !is_correlated(node));
        let mut results = push::through(query, &domain, &self.names)?;
        if !totals.is_empty() {
            results = LogicalPlanBuilder::from(results).aggregate(domain.columns(), totals)?.build()?;
        }
        results = self.rewrite(results)?;
        if may_fail_unasked {
            results = filtered(results, has_rows(domain.rows.clone(), &self.names)?)?;
        }
        *rows = joined(rows.clone(), results, JoinType::Left, domain.matches_outer_row())?;
        Ok(())
    }
}

/// A guard for those of the guarded rows that pass a test. A volatile test would pass other rows when it is computed again.
fn narrowed(guard: Option<&Expr>, test: Expr) -> Result<Option<Expr>> {
    match guard {
        _ if test.is_volatile() => Ok(guard.cloned()),
        Some(guard) => when(guard.clone(), test).otherwise(lit(false)).map(Some),
        None => Ok(Some(test)),
    }
}

fn has_risky_subquery(root: &Expr, rows: &LogicalPlan) -> bool {
    root.exists(|expr| Ok(references::is_risky(expr, rows.schema()))).expect("the search cannot fail")
}

/// An equivalent of a join whose condition has subqueries, with that condition in a filter.
fn without_subqueries_in_condition(mut join: Join) -> Result<LogicalPlan> {
    let condition = join.filter.take().expect("only a join's filter can have subqueries");
    let (left, right) = (LogicalPlan::clone(&join.left), LogicalPlan::clone(&join.right));
    let (kept, optional) = match join.join_type {
        JoinType::Inner => return filtered(LogicalPlan::Join(join), condition),
        JoinType::Left => (left, right),
        JoinType::Right => (right, left),
        _ => return not_impl_err!("this subquery is not supported in the condition of a full join"),
    };
    let partners = as_lateral(filtered(optional, as_outer(condition, kept.schema())?)?);
    projected(joined(kept, partners, JoinType::Left, [])?, columns_of(&join.schema))
}

fn one_row() -> Result<LogicalPlan> {
    LogicalPlanBuilder::empty(true).build()
}

/// A column that came from a subquery may have been declared never to be null, and now comes from an outer join.
fn with_fresh_schema(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Union(union) = node else { return node.recompute_schema() };
    let sides = union.inputs.iter().map(|side| Ok((push::with_own_names(side)?, side.schema().columns())));
    push::union_of(sides.collect::<Result<Vec<_>>>()?.into_iter(), &[])
        .and_then(|sides| relabelled(sides.clone(), sides.schema().columns(), &union.schema, Vec::new()))
}

fn has_at_most_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(totals) => totals.group_expr.is_empty(),
        LogicalPlan::Limit(limit) if matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1)))) => true,
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_) => {
            has_at_most_one_row(plan.inputs()[0])
        }
        _ => false,
    }
}

/// Whether an expression has a subquery other than an uncorrelated scalar one, which the engine runs beforehand.
fn needs_unnesting(root: &Expr) -> bool {
    let is_one = |expr: &Expr| match expr {
        Expr::ScalarSubquery(query) => Ok(is_correlated(&query.subquery)),
        other => Ok(subquery_in(other).is_some()),
    };
    root.exists(is_one).expect("the search cannot fail")
}

/// As one of a filter's conditions, an uncorrelated `IN` is left to DataFusion, which makes a semi-join of it.
fn condition_needs_unnesting(condition: &Expr) -> bool {
    match condition {
        Expr::InSubquery(within) if !within.negated => {
            is_correlated(&within.subquery.subquery) || needs_unnesting(&within.expr)
        }
        other => needs_unnesting(other),
    }
}

fn has_work(plan: &LogicalPlan) -> bool {
    let has_own = match plan {
        LogicalPlan::Subquery(_) => true,
        LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate).into_iter().any(condition_needs_unnesting),
        node => node.expressions().iter().any(needs_unnesting),
    };
    has_own
        || plan.inputs().into_iter().any(has_work)
        || references::subqueries_of(plan).iter().any(|expr| subquery_in(expr).is_some_and(|it| has_work(&it.subquery)))
}

/// For a `DISTINCT ON` whose subqueries have been unnested.
pub(super) fn distinct_on_as_window(on: DistinctOn) -> Result<LogicalPlan> {
    let names = FreshNames::after(
        on.input.schema().fields().iter().chain(on.schema.fields()).map(|field| field.name().as_str()),
    );
    push::distinct_on_as_window(on, &names)
}
