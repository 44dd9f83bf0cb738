//! Makes the readers of a `WITH` query agree about its rows.
//!
//! DataFusion copies a `WITH` query to each place that reads it, and PostgreSQL runs it once. The difference shows if the
//! query is not repeatable: a limit may break its ties in another way, and a sum of floats may round otherwise. Such a
//! query is [`Materialized`]. Any other is still copied, so that filters reach its scans.
//!
//! The copies are [marked](mark) in the first plan. They then go through the other passes, which give them their final types,
//! and only then are they [replaced](materialize). The [subqueries](mark_subqueries) of a write go the same way.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, Result, TableReference, not_impl_err};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Distinct, DistinctOn, Expr, LogicalPlan, LogicalPlanBuilder, SubqueryAlias};
use silt_exec::materialized::{MARKS, Materialized, STATEMENT_MARKS, as_marked};
use silt_exec::statement::StatementValues;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_syntax::dialect::with_names::Declarations;

use super::decorrelation::{is_correlated, is_repeatable_step, reads_work_table};
use super::workarounds::draws::has_volatile_expression;
use super::workarounds::ordering;

/// Marks each copy of the `WITH` queries that are to be computed once. `numbers` counts the marks for the whole query.
/// If `is_of_write`, those of the outermost `WITH` have their rows kept for the other parts of the write, before which it also stands.
pub(super) fn mark(
    plan: LogicalPlan,
    declared: &Declarations,
    is_of_write: bool,
    numbers: &Cell<usize>,
) -> Result<LogicalPlan> {
    if declared.is_empty() {
        return Ok(plan);
    }
    let mut reads = BTreeMap::new();
    count_reads(&plan, declared, false, &mut reads)?;
    let mut marks = BTreeMap::new();
    for (alias, Reads { query, is_read_again }) in reads {
        let declaration = &declared[alias.table()];
        let (name, is_shared) = (&*declaration.written_name, is_of_write && declaration.is_outermost);
        if !(is_read_again || is_shared) || reads_work_table(&query) || is_repeatable(&query)? {
            continue;
        }
        if is_correlated(&query) {
            return not_impl_err!(
                "\"{name}\" refers to an outer query and need not give the same rows twice, so it can be read only once"
            );
        }
        marks.insert(alias, if is_shared { TableReference::partial(STATEMENT_MARKS, name) } else { new_mark(numbers) });
    }
    if marks.is_empty() {
        return Ok(plan);
    }
    let marked = plan.transform_down_throughout(|node| match node {
        LogicalPlan::SubqueryAlias(copy) if let Some(mark) = marks.get(&copy.alias) => {
            Ok(Transformed::yes(aliased(aliased(Arc::unwrap_or_clone(copy.input), mark.clone())?, copy.alias)?))
        }
        other => Ok(Transformed::no(other)),
    })?;
    Ok(marked.data)
}

/// Marks the subqueries, derived tables and views of a query that its write runs again for each batch of rows.
/// Each that refers to no outer query and is not repeatable then has its rows kept. So has each such part of a correlated one.
///
/// They go by their order in the plan. It is the same in every run.
pub(super) fn mark_subqueries(plan: LogicalPlan, query: &str) -> Result<Transformed<LogicalPlan>> {
    let mut count = 0;
    plan.transform_down_throughout(|mut node| {
        if is_kept_for_statement(&node) {
            return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
        }
        let parts = match &mut node {
            LogicalPlan::Subquery(subquery) => std::slice::from_mut(&mut subquery.subquery),
            LogicalPlan::SubqueryAlias(table) => std::slice::from_mut(&mut table.input),
            LogicalPlan::Union(union) => &mut union.inputs[..],
            _ => return Ok(Transformed::no(node)),
        };
        let (mut is_kept, mut next) = (false, TreeNodeRecursion::Jump);
        for rows in parts {
            if is_correlated(rows) || reads_work_table(rows) {
                next = TreeNodeRecursion::Continue;
            } else if !is_repeatable_but_for(rows, is_kept_for_statement)? {
                is_kept = true;
                count += 1;
                // No name in a `WITH` can have a zero byte.
                let mark = TableReference::partial(STATEMENT_MARKS, format!("\0{query} {count}"));
                let marked = aliased(LogicalPlan::clone(rows), mark)?;
                // The mark may gain the keys of a sort, which its reader must not see.
                let columns = marked.schema().columns();
                *rows = Arc::new(LogicalPlanBuilder::from(marked).project(columns)?.build()?);
            }
        }
        // DataFusion lists those of its own lateral items too.
        if is_kept && let LogicalPlan::Subquery(subquery) = &mut node {
            subquery.outer_ref_columns.clear();
        }
        Ok(Transformed::new(node, is_kept, next))
    })
}

/// A key of `DISTINCT ON` is copied to the sort and to the select list. If it has a subquery that is not repeatable, this computes it
/// once, in a projection below.
pub(super) fn share_distinct_keys(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Distinct(Distinct::On(on)) = &node else { return Ok(node) };
    let may_differ = |part: &Expr| match part {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => Ok(!is_repeatable(&subquery.subquery)?),
        _ => Ok(false),
    };
    let mut keys = Vec::new();
    for key in on.on_expr.iter().chain(on.sort_expr.iter().flatten().map(|key| &key.expr)) {
        if key.exists(may_differ)? && !keys.contains(&key.clone().unalias()) {
            keys.push(key.clone().unalias());
        }
    }
    if keys.is_empty() {
        return Ok(node);
    }
    let name = |index: usize| format!("__distinct_key_{}", on.input.schema().fields().len() + index);
    let shared = |value: &Expr| {
        let index = keys.iter().position(|key| *key == value.clone().unalias())?;
        Some(Expr::Column(Column::new_unqualified(name(index))))
    };
    let columns = on.input.schema().columns().into_iter().map(Expr::Column);
    let computed = keys.iter().enumerate().map(|(index, key)| key.clone().alias(name(index)));
    let rows = LogicalPlanBuilder::from(Arc::clone(&on.input)).project(columns.chain(computed))?.build()?;
    let as_key = |key: &Expr| shared(key).unwrap_or_else(|| key.clone());
    let items = on.select_expr.iter().zip(on.schema.fields());
    let items =
        items.map(|(item, field)| shared(item).map_or_else(|| item.clone(), |column| column.alias(field.name())));
    let order = on.sort_expr.as_ref().map(|keys| keys.iter().map(|key| key.with_expr(as_key(&key.expr))).collect());
    let on = DistinctOn::try_new(on.on_expr.iter().map(as_key).collect(), items.collect(), order, Arc::new(rows))?;
    Ok(LogicalPlan::Distinct(Distinct::On(on)))
}

fn is_kept_for_statement(node: &LogicalPlan) -> bool {
    as_marked(node).is_some_and(|copy| copy.alias.schema() == Some(STATEMENT_MARKS))
}

fn new_mark(numbers: &Cell<usize>) -> TableReference {
    numbers.update(|count| count + 1);
    TableReference::partial(MARKS, numbers.get().to_string())
}

/// A view is planned once, but each reading of it draws its own random values. So if it has any, this gives it new marks.
pub(super) fn for_another_reading(view: &LogicalPlan, numbers: &Cell<usize>) -> Result<Option<LogicalPlan>> {
    let mut marks = BTreeMap::new();
    let mut is_volatile = false;
    view.apply_throughout(|node| {
        marks.extend(as_marked(node).map(|copy| (copy.alias.clone(), new_mark(numbers))));
        is_volatile |= has_volatile_expression(node);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if marks.is_empty() || !is_volatile {
        return Ok(None);
    }
    let marked = view.clone().transform_down_throughout(|node| match node {
        LogicalPlan::SubqueryAlias(copy) if let Some(mark) = marks.get(&copy.alias) => {
            aliased(Arc::unwrap_or_clone(copy.input), mark.clone()).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })?;
    Ok(Some(marked.data))
}

/// A later query of the statement may depend on the order of a copy, so the rows are always kept with their sort keys.
pub(super) fn keep_order(node: LogicalPlan) -> Result<LogicalPlan> {
    if is_kept_for_statement(&node) { ordering::with_unread_sort_keys(node) } else { Ok(node) }
}

struct Reads {
    query: Arc<LogicalPlan>,
    is_read_again: bool,
}

/// `repeats` says whether the plan is in a recursion, which runs it again in each round.
fn count_reads(
    plan: &LogicalPlan,
    declared: &Declarations,
    repeats: bool,
    reads: &mut BTreeMap<TableReference, Reads>,
) -> Result<()> {
    plan.apply_throughout(|node| {
        match node {
            LogicalPlan::RecursiveQuery(recursion) => {
                count_reads(&recursion.static_term, declared, repeats, reads)?;
                count_reads(&recursion.recursive_term, declared, true, reads)?;
            }
            LogicalPlan::SubqueryAlias(table) if declared.contains_key(table.alias.table()) => {
                // Its inside is counted once. If that is not repeatable then neither is this, which is then run once.
                if let Some(earlier) = reads.get_mut(&table.alias) {
                    earlier.is_read_again = true;
                } else {
                    reads.insert(table.alias.clone(), Reads { query: table.input.clone(), is_read_again: repeats });
                    count_reads(&table.input, declared, false, reads)?;
                }
            }
            _ => return Ok(TreeNodeRecursion::Continue),
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(())
}

fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    is_repeatable_but_for(plan, |_| false)
}

fn is_repeatable_but_for(plan: &LogicalPlan, is_kept: fn(&LogicalPlan) -> bool) -> Result<bool> {
    let walked = plan.apply_throughout(|node| {
        Ok(match node {
            _ if is_kept(node) => TreeNodeRecursion::Jump,
            _ if is_repeatable_step(node) => TreeNodeRecursion::Continue,
            _ => TreeNodeRecursion::Stop,
        })
    })?;
    Ok(walked != TreeNodeRecursion::Stop)
}

/// Replaces the marked copies with scans. `finish` runs the remaining passes, on the plan and on each query that is
/// taken out of it.
pub(super) fn materialize(
    plan: LogicalPlan,
    statement: &StatementValues,
    finish: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    // A reader that depends on the order of its copy has given it more columns, with the sort's keys.
    let mut widest = BTreeMap::<TableReference, Arc<LogicalPlan>>::new();
    plan.apply_throughout(|node| {
        if let Some(copy) = as_marked(node) {
            let width = |plan: &LogicalPlan| plan.schema().fields().len();
            if widest.get(&copy.alias).is_none_or(|other| width(other) < width(&copy.input)) {
                widest.insert(copy.alias.clone(), copy.input.clone());
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    if widest.is_empty() {
        return finish(plan);
    }
    Replacer { widest, made: BTreeMap::new(), statement, finish }.replace(plan)
}

struct Replacer<'a> {
    widest: BTreeMap<TableReference, Arc<LogicalPlan>>,
    made: BTreeMap<TableReference, Arc<Materialized>>,
    statement: &'a StatementValues,
    finish: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
}

impl Replacer<'_> {
    fn replace(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let replaced = plan.transform_down_throughout(|node| {
            let Some(copy) = as_marked(&node) else { return Ok(Transformed::no(node)) };
            let rows =
                LogicalPlanBuilder::scan(copy.alias.clone(), provider_as_source(self.table(&copy.alias)?), None)?;
            Ok(Transformed::yes(rows.project(copy.schema.columns().into_iter().map(Expr::Column))?.build()?))
        })?;
        // The columns of the scans may all be null.
        let plan = replaced.data.transform_up_throughout(|node| node.recompute_schema().map(Transformed::yes))?;
        (self.finish)(plan.data)
    }

    fn table(&mut self, mark: &TableReference) -> Result<Arc<Materialized>> {
        if !self.made.contains_key(mark) {
            let query = self.replace(LogicalPlan::clone(&self.widest[mark]))?;
            let mut table = Arc::new(Materialized::new(query));
            if mark.schema() == Some(STATEMENT_MARKS) {
                table = self.statement.common_table(mark.table(), table)?;
            }
            self.made.insert(mark.clone(), table);
        }
        Ok(self.made[mark].clone())
    }
}

fn aliased(plan: LogicalPlan, alias: TableReference) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(Arc::new(plan), alias).map(LogicalPlan::SubqueryAlias)
}
