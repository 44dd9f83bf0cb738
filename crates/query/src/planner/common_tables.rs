//! Makes the readers of a `WITH` query agree about its rows.
//!
//! DataFusion copies a `WITH` query to each place that reads it, and PostgreSQL runs it once. The difference shows if the
//! query is not repeatable: a limit may break its ties in another way, and a sum of floats may round otherwise. Such a
//! query is [`Materialized`]. Any other is still copied, so that filters reach its scans.
//!
//! The copies are alike only in the first plan, so they are [marked](mark) there. They then go through the other passes,
//! which give them their final types, and only then are they [replaced](materialize).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, TableReference, not_impl_err};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, SubqueryAlias};
use datafusion::sql::sqlparser::ast::{Query, TableAlias, TableFactor, Visitor};
use itertools::Itertools;
use silt_sql::walk::{walk, walk_relations};

use super::decorrelation::{is_correlated, is_repeatable_step, reads_work_table};
use super::tree::syntax::{last_name, name_of};
use crate::materialized::Materialized;

/// A mark is an alias in this schema. A client's aliases have no schema, so none can pass for a mark.
const MARKS: &str = "WITH";

/// The names of all the `WITH` queries in a query.
#[derive(Default)]
pub(super) struct DeclaredNames {
    /// For each, the relations that are read by every query of that name, be it in `WITH` or in `FROM`.
    sources: BTreeMap<String, Vec<BTreeSet<String>>>,
}

impl DeclaredNames {
    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    /// Equal plans are copies of one query, unless two read the same relations. Then those are copies that share their input.
    fn are_copies(&self, a: &SubqueryAlias, b: &SubqueryAlias) -> bool {
        a == b && (share_a_node(&a.input, &b.input) || self.sources[a.alias.table()].iter().all_unique())
    }

    fn note(&mut self, alias: &TableAlias, query: &Query) {
        let mut read = BTreeSet::new();
        let _ = walk_relations(query, |name| {
            read.insert(last_name(name));
            ControlFlow::<()>::Continue(())
        });
        self.sources.entry(name_of(&alias.name)).or_default().push(read);
    }
}

/// Settling the types of a union builds its top nodes again. What lies under another name may be shared by different queries.
fn share_a_node(a: &LogicalPlan, b: &LogicalPlan) -> bool {
    std::ptr::eq(a, b)
        || !matches!(a, LogicalPlan::SubqueryAlias(_))
            && a.inputs().into_iter().zip(b.inputs()).any(|(a, b)| share_a_node(a, b))
}

impl Visitor for DeclaredNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        query.with.iter().flat_map(|with| &with.cte_tables).for_each(|table| self.note(&table.alias, &table.query));
        ControlFlow::Continue(())
    }
}

/// Adds the subqueries that have the name of a `WITH` query, which may be declared after them.
struct NamesakeFinder(DeclaredNames);

impl Visitor for NamesakeFinder {
    type Break = ();

    fn pre_visit_table_factor(&mut self, item: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { subquery, alias: Some(alias), .. } = item
            && self.0.sources.contains_key(&name_of(&alias.name))
        {
            self.0.note(alias, subquery);
        }
        ControlFlow::Continue(())
    }
}

pub(super) fn names_in(query: &Query) -> DeclaredNames {
    let mut finder = NamesakeFinder(DeclaredNames::default());
    let _ = walk(query, &mut finder.0);
    if !finder.0.is_empty() {
        let _ = walk(query, &mut finder);
    }
    finder.0
}

/// Marks each copy of the `WITH` queries that are to be computed once. `marks` counts them for the whole statement.
pub(super) fn mark(plan: LogicalPlan, names: &DeclaredNames, marks: &Cell<usize>) -> Result<LogicalPlan> {
    if names.is_empty() {
        return Ok(plan);
    }
    let mut reads = Vec::new();
    count_reads(&plan, names, false, &mut reads)?;
    let mut shared = Vec::new();
    for Reads { table, is_read_again } in reads {
        if !is_read_again || reads_work_table(&table.input) || is_repeatable(&table.input)? {
            continue;
        }
        if is_correlated(&table.input) {
            return not_impl_err!(
                "\"{}\" refers to an outer query and need not give the same rows twice, so it can be read only once",
                table.alias
            );
        }
        marks.update(|count| count + 1);
        shared.push((table, TableReference::partial(MARKS, marks.get().to_string())));
    }
    if shared.is_empty() {
        return Ok(plan);
    }
    let marked = plan.transform_down_with_subqueries(|node| match node {
        LogicalPlan::SubqueryAlias(copy)
            if let Some((_, mark)) = shared.iter().find(|(table, _)| names.are_copies(table, &copy)) =>
        {
            Ok(Transformed::yes(aliased(aliased(Arc::unwrap_or_clone(copy.input), mark.clone())?, copy.alias)?))
        }
        other => Ok(Transformed::no(other)),
    })?;
    Ok(marked.data)
}

struct Reads {
    table: SubqueryAlias,
    is_read_again: bool,
}

/// `repeats` says whether the plan is in a recursion, which runs it again in each round.
fn count_reads(plan: &LogicalPlan, names: &DeclaredNames, repeats: bool, reads: &mut Vec<Reads>) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        match node {
            LogicalPlan::RecursiveQuery(recursion) => {
                count_reads(&recursion.static_term, names, repeats, reads)?;
                count_reads(&recursion.recursive_term, names, true, reads)?;
            }
            LogicalPlan::SubqueryAlias(table) if names.sources.contains_key(table.alias.table()) => {
                // Its inside is counted once. If that is not repeatable then neither is this, which is then run once.
                if let Some(earlier) = reads.iter_mut().find(|earlier| names.are_copies(&earlier.table, table)) {
                    earlier.is_read_again = true;
                } else {
                    reads.push(Reads { table: table.clone(), is_read_again: repeats });
                    count_reads(&table.input, names, false, reads)?;
                }
            }
            _ => return Ok(TreeNodeRecursion::Continue),
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(())
}

fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    let walked = plan.apply_with_subqueries(|node| {
        Ok(if is_repeatable_step(node) { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    })?;
    Ok(walked != TreeNodeRecursion::Stop)
}

/// Replaces the marked copies with scans. `finish` runs the remaining passes, on the plan and on each query that is
/// taken out of it.
pub(super) fn materialize(
    plan: LogicalPlan,
    finish: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    // A reader that depends on the order of its copy has given it more columns, with the sort's keys.
    let mut widest = BTreeMap::<TableReference, Arc<LogicalPlan>>::new();
    plan.apply_with_subqueries(|node| {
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
    Replacer { widest, made: BTreeMap::new(), finish }.replace(plan)
}

struct Replacer<'a> {
    widest: BTreeMap<TableReference, Arc<LogicalPlan>>,
    made: BTreeMap<TableReference, Arc<Materialized>>,
    finish: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
}

impl Replacer<'_> {
    fn replace(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let replaced = plan.transform_down_with_subqueries(|node| {
            let Some(copy) = as_marked(&node) else { return Ok(Transformed::no(node)) };
            let rows =
                LogicalPlanBuilder::scan(copy.alias.clone(), provider_as_source(self.table(&copy.alias)?), None)?;
            Ok(Transformed::yes(rows.project(copy.schema.columns().into_iter().map(Expr::Column))?.build()?))
        })?;
        // The columns of the scans may all be null.
        let plan = replaced.data.transform_up_with_subqueries(|node| node.recompute_schema().map(Transformed::yes))?;
        (self.finish)(plan.data)
    }

    fn table(&mut self, mark: &TableReference) -> Result<Arc<Materialized>> {
        if !self.made.contains_key(mark) {
            let query = self.replace(LogicalPlan::clone(&self.widest[mark]))?;
            self.made.insert(mark.clone(), Arc::new(Materialized::new(query)));
        }
        Ok(self.made[mark].clone())
    }
}

fn as_marked(node: &LogicalPlan) -> Option<&SubqueryAlias> {
    match node {
        LogicalPlan::SubqueryAlias(copy) if copy.alias.schema() == Some(MARKS) => Some(copy),
        _ => None,
    }
}

fn aliased(plan: LogicalPlan, alias: TableReference) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(Arc::new(plan), alias).map(LogicalPlan::SubqueryAlias)
}
