//! Subqueries and unions that have two columns of one name, as `SELECT * FROM a JOIN b ON …` often has.
//!
//! DataFusion renames the second to `id:1` or `id_1`. So it would take `id` for the first, where PostgreSQL finds it ambiguous,
//! and a client would be shown a name that the query does not have.

use std::ops::ControlFlow;

use datafusion::common::Column;
use datafusion::logical_expr::{self as logical, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, Visitor};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::walk::walk;

use crate::planner::tree::columns::{NameLookup, VisibleColumns};
use crate::planner::tree::names;
use crate::planner::tree::syntax::{name_of, outcome};

/// Refuses a query that uses a name that two columns of one of its subqueries have.
pub(crate) fn refuse_ambiguous(query: &Query, relations: &dyn NameLookup) -> Result<()> {
    outcome(walk(query, &mut Selects(VisibleColumns::new(relations))))
}

struct Selects<'a>(VisibleColumns<'a>);

impl Selects<'_> {
    /// What finds the repeated names of this `SELECT`'s tables, if they have any.
    fn uses_in(&mut self, select: &Select) -> Option<Uses> {
        let columns = self.0.of_from(&mut select.from.clone()).ok()?;
        let repeated = columns.into_iter().filter_map(|column| Some((column.table?, column.name))).duplicates();
        Some(Uses { repeated: repeated.collect(), means_columns: true, depth: 0 }).filter(|it| !it.repeated.is_empty())
    }
}

impl Visitor for Selects<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        // What cannot be listed is not refused.
        self.0.enter(query).ok();
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &query.order_by
            && let Some(select) = query.body.as_select()
            && let Some(mut uses) = self.uses_in(select)
        {
            let results = Vec::from_iter(select.projection.iter().filter_map(names::of_item));
            let is_result = |key: &Expr| matches!(key, Expr::Identifier(name) if results.contains(&name_of(name)));
            keys.iter().filter(|key| !is_result(&key.expr)).try_for_each(|key| walk(key, &mut uses))?;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.0.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        let Some(mut uses) = self.uses_in(select) else { return ControlFlow::Continue(()) };
        let keys = if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
        walk(&select.projection, &mut uses)?;
        select.selection.iter().chain(keys).chain(&select.having).try_for_each(|expr| walk(expr, &mut uses))?;
        // Elsewhere a bare name may mean a result, or a column of an earlier table.
        uses.means_columns = false;
        walk(select, &mut uses)
    }
}

/// Breaks at a repeated name among one query's own expressions.
struct Uses {
    /// The tables and names of the repeated columns.
    repeated: Vec<(String, String)>,
    /// Whether a bare name is sure to be looked up in all the tables.
    means_columns: bool,
    /// How many subqueries and field accesses the walk is in. A name may mean something else there.
    depth: usize,
}

impl Visitor for Uses {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.depth += usize::from(matches!(expr, Expr::CompoundFieldAccess { .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.depth -= usize::from(matches!(expr, Expr::CompoundFieldAccess { .. }));
        let (table, name) = match expr {
            Expr::Identifier(name) if self.means_columns => (None, name_of(name)),
            Expr::CompoundIdentifier(path) if let [table, name] = &path[..] => (Some(name_of(table)), name_of(name)),
            _ => return ControlFlow::Continue(()),
        };
        let is_it = |column: &(String, String)| column.1 == name && table.as_ref().is_none_or(|it| *it == column.0);
        if self.depth == 0 && self.repeated.iter().any(is_it) {
            let message = format!("column reference \"{name}\" is ambiguous");
            return ControlFlow::Break(Error::invalid(SqlState::AMBIGUOUS_COLUMN, message));
        }
        ControlFlow::Continue(())
    }
}

/// Gives the results that DataFusion has renamed the names that are `written` for them.
pub(crate) fn restore(plan: LogicalPlan, written: &[String]) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    let is_renamed = |(column, name): (&Column, &String)| {
        column.name.strip_prefix(name).is_some_and(|suffix| suffix.starts_with([':', '_']))
    };
    if columns.len() != written.len() || !columns.iter().zip(written).any(is_renamed) {
        return Ok(plan);
    }
    let items = columns.iter().zip(written).enumerate().map(|(index, (column, name))| {
        let item = logical::Expr::Column(column.clone());
        // One suffix might be that of another result.
        if is_renamed((column, name)) { item.alias(names::repeated(&names::repeated(name, 0), index)) } else { item }
    });
    LogicalPlanBuilder::from(plan).project(items).and_then(LogicalPlanBuilder::build).map_err(from_datafusion)
}
