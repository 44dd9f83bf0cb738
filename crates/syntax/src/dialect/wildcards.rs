//! Select lists that have a wildcard beside other items, and `t.*` of an outer query.
//!
//! DataFusion refuses a column that two wildcards have, and cannot expand that of an outer query. So those are spelled out:
//!
//! ```text
//! SELECT a.*, * FROM a, b        SELECT a.x AS "x 0", a.y AS "y 1", * FROM a, b
//! ```
//!
//! So are the wildcards of a side of `UNION` or its like, if it has two columns of one name.
//!
//! A column that is listed beside a wildcard has been [given a suffix](names::name_columns), in case the wildcard has it too.
//! If none does, it gets its name back here, so that an outer query or `ORDER BY` can find it.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor,
    TableWithJoins, Visitor, VisitorMut,
};
use itertools::Itertools;
use silt_core::{HIDDEN_KEY, Result};
use silt_sql::walk::{walk, walk_mut};

use super::set_returning;
use crate::tree::columns::{MergedType, NameLookup, Visible, VisibleColumns, label};
use crate::tree::names;
use crate::tree::scopes::Scopes;
use crate::tree::syntax::{last_name, quoted, take};

/// A wildcard whose columns cannot be listed is left as it is. The unions of a stored view keep the names that they had.
pub fn spell_out(query: &mut Query, is_view: bool, relations: &dyn NameLookup) {
    let mut survey = WildcardSurvey::default();
    let _ = walk(query, &mut survey);
    let minds_sides = survey.has_wildcard && survey.has_set_operation && !is_view;
    if survey.has_neighbour || survey.has_outer || minds_sides {
        let (columns, has_outer) = (VisibleColumns::new(relations), survey.has_outer);
        let mut speller =
            WildcardSpeller { columns, scopes: Scopes::default(), has_outer, minds_sides, holds_sides: Vec::new() };
        let _ = walk_mut(query, &mut speller);
    }
}

/// Whether it has a `t.*` of an outer query, whose columns can be listed only once it has been spelled out.
pub(super) fn has_outer(query: &Query) -> bool {
    let mut survey = WildcardSurvey::default();
    let _ = walk(query, &mut survey);
    survey.has_outer
}

/// Gives an item such as `(SELECT * FROM t)` the name of its subquery's column.
pub fn name_subqueries(query: &mut Query, relations: &dyn NameLookup) {
    let mut survey = WildcardSurvey::default();
    let _ = walk(query, &mut survey);
    if survey.has_nameless_subquery {
        let _ = walk_mut(query, &mut SubqueryNamer(VisibleColumns::new(relations)));
    }
}

struct SubqueryNamer<'a>(VisibleColumns<'a>);

impl SubqueryNamer<'_> {
    /// The columns of a function can be listed only once it has been respelled.
    fn columns_of(&mut self, mut query: Query) -> Result<Vec<String>> {
        if let SetExpr::Select(select) = &mut *query.body {
            select.from.iter_mut().try_for_each(|from| set_returning::respell_factor(&mut from.relation))?;
        }
        self.0.of_query(&query)
    }
}

impl VisitorMut for SubqueryNamer<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.0.enter(query).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(Ok(columns)) = names::subquery_of_wildcard(expr).map(|query| self.columns_of(query.clone()))
                && let Ok(name) = columns.iter().filter(|name| *name != HIDDEN_KEY).exactly_one()
            {
                *item = SelectItem::ExprWithAlias { expr: take(expr), alias: quoted(names::shown(name)) };
            }
        }
        ControlFlow::Continue(())
    }
}

/// Most queries have no such wildcard, and are spared the listing of their columns.
#[derive(Default)]
struct WildcardSurvey {
    has_nameless_subquery: bool,
    has_neighbour: bool,
    has_outer: bool,
    has_wildcard: bool,
    has_set_operation: bool,
}

impl Visitor for WildcardSurvey {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.has_set_operation |= matches!(*query.body, SetExpr::SetOperation { .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_nameless = |item: &SelectItem| matches!(item, SelectItem::UnnamedExpr(it) if names::subquery_of_wildcard(it).is_some());
        self.has_nameless_subquery |= select.projection.iter().any(is_nameless);
        for table in select.projection.iter().filter_map(table_of) {
            self.has_wildcard = true;
            self.has_neighbour |= select.projection.len() > 1;
            self.has_outer |= table.is_some_and(|table| factor_named(&table, &select.from).is_none());
        }
        ControlFlow::Continue(())
    }
}

struct WildcardSpeller<'a> {
    columns: VisibleColumns<'a>,
    /// The `FROM` clause of each enclosing `SELECT`, innermost last. They are empty unless a wildcard `has_outer`.
    scopes: Scopes<Vec<TableWithJoins>>,
    has_outer: bool,
    minds_sides: bool,
    /// For each enclosing query and `SELECT`, innermost last: whether a `SELECT` just inside it is a side of a set operation.
    holds_sides: Vec<bool>,
}

impl VisitorMut for WildcardSpeller<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let combines = self.minds_sides && matches!(*query.body, SetExpr::SetOperation { .. });
        self.holds_sides.push(combines || self.holds_sides.last() == Some(&true));
        self.columns.enter(query).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.holds_sides.pop();
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        self.scopes.enter_item(factor, Vec::clone);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        self.scopes.leave_item(factor);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.holds_sides.push(false);
        self.scopes.push(if self.has_outer { select.from.clone() } else { Vec::new() });
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.scopes.pop();
        self.holds_sides.pop();
        if select.projection.iter().any(|item| table_of(item).is_some()) {
            let expands_all = self.holds_sides.last() == Some(&true)
                && self.columns.of_select(select).is_ok_and(|names| !names.iter().all_unique());
            self.expand(select, expands_all);
            self.restore_names(select);
        }
        ControlFlow::Continue(())
    }
}

impl WildcardSpeller<'_> {
    /// Every column that it spells out has a suffix.
    fn expand(&mut self, select: &mut Select, expands_all: bool) {
        // A string that has the left side's type mentions that side, which a `GROUP BY` may lack.
        let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        self.columns.merged_type = if is_grouped { MergedType::Common } else { MergedType::OfLeftString };
        let has_star = select.projection.iter().any(|item| table_of(item) == Some(None));
        let mut seen = HashSet::new();
        for item in std::mem::take(&mut select.projection) {
            let columns = table_of(&item).and_then(|table| {
                let repeats = !seen.insert(table.clone()) || (has_star && table.is_some());
                match table {
                    Some(table) if factor_named(&table, &select.from).is_none() => self.of_outer_table(&table),
                    _ if repeats || expands_all => self.of_wildcard(table, &select.from),
                    _ => None,
                }
            });
            let Some(columns) = columns.filter(|columns| columns.iter().map(|it| &it.expr).all_unique()) else {
                select.projection.push(item);
                continue;
            };
            let repeated: HashSet<_> = columns.iter().map(|it| it.name.clone()).duplicates().collect();
            for Visible { name, expr, is_merged, .. } in columns.into_iter().filter(|it| it.name != HIDDEN_KEY) {
                // The pass for `USING` comes later, and chooses the type of a merged column, if its name can find it.
                let expr = if is_merged && !repeated.contains(&name) { Expr::Identifier(quoted(&name)) } else { expr };
                // The other items have suffixes for the positions that they had before.
                let alias = format!("{}*", names::repeated(&name, select.projection.len()));
                select.projection.push(SelectItem::ExprWithAlias { expr, alias: quoted(alias) });
            }
        }
    }

    fn restore_names(&mut self, select: &mut Select) {
        let mut taken: HashSet<_> = select.projection.iter().filter_map(names::of_item).collect();
        if taken.iter().all(|name| names::shown(name) == name) {
            return;
        }
        for table in select.projection.iter().filter_map(table_of) {
            let Some(columns) = self.of_wildcard(table, &select.from) else { return };
            taken.extend(columns.iter().map(|column| names::shown(&column.name).to_owned()));
        }
        for item in &mut select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && let name = names::shown(&alias.value).to_owned()
                && taken.insert(name.clone())
            {
                *item = names::item(take(expr), name);
            }
        }
    }

    fn of_wildcard(&mut self, table: Option<String>, from: &[TableWithJoins]) -> Option<Vec<Visible>> {
        let mut of_factor =
            |factor: &TableFactor| self.columns.of_factor(&mut factor.clone()).ok().filter(|it| !it.is_empty());
        match table {
            Some(table) => of_factor(factor_named(&table, from)?),
            None if factors(from).into_iter().all(|it| of_factor(it).is_some()) => {
                self.columns.of_from(&mut from.to_vec()).ok()
            }
            None => None,
        }
    }

    fn of_outer_table(&mut self, table: &str) -> Option<Vec<Visible>> {
        let from = self.scopes.iter().rev().find(|from| factor_named(table, from).is_some())?.clone();
        self.of_wildcard(Some(table.to_owned()), &from)
    }
}

/// For a wildcard, the table that it names, if any.
fn table_of(item: &SelectItem) -> Option<Option<String>> {
    match item {
        SelectItem::Wildcard(_) => Some(None),
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            Some(Some(last_name(table)))
        }
        _ => None,
    }
}

fn factors(from: &[TableWithJoins]) -> Vec<&TableFactor> {
    let items = from.iter().flat_map(|it| [&it.relation].into_iter().chain(it.joins.iter().map(|join| &join.relation)));
    let listed = items.flat_map(|item| match item {
        TableFactor::NestedJoin { table_with_joins, .. } => factors(std::slice::from_ref(table_with_joins)),
        other => vec![other],
    });
    listed.collect()
}

fn factor_named<'a>(table: &str, from: &'a [TableWithJoins]) -> Option<&'a TableFactor> {
    factors(from).into_iter().find(|factor| label(factor).as_deref() == Some(table))
}
