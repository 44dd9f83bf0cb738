//! `GROUP BY` a table's primary key lets the query select the table's other columns.
//!
//! Such a column has one value in each group, so adding it to the `GROUP BY` changes no group. Only the columns that are
//! used outside an aggregate are added, since each one makes the grouping slower. If there are grouping sets, each must have the key.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    TableFactor, TableWithJoins, Value, Visitor, VisitorMut,
};
use itertools::Itertools;
use silt_core::HIDDEN_KEY;
use silt_sql::walk::{walk, walk_expressions, walk_mut};

use crate::tree::columns::{NameLookup, factors_of, label, renamed};
use crate::tree::names;
use crate::tree::syntax::{last_name, literal, name_of, quoted};

/// The alias of a table in the subquery that shows it to a view with the columns that it had before an `ALTER`. That
/// subquery keeps the table's key.
pub const AS_ALTERED: &str = "as altered";
/// A constant column of the subquery that adds a table's whole row to its columns. That subquery keeps the key too.
pub(super) const PRESENCE_COLUMN: &str = "row is present";

/// Whether this is the subquery of an altered table.
pub(super) fn shows_altered_table(select: &Select) -> bool {
    only_table(select).is_some_and(|(name, _)| name == AS_ALTERED)
}

fn only_table(select: &Select) -> Option<(String, &TableFactor)> {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return None };
    label(relation).zip(joins.is_empty().then_some(relation))
}

pub fn spell_out(query: &mut Query, relations: &dyn NameLookup) {
    let _ = walk_mut(query, &mut KeyGrouper { relations });
}

struct KeyGrouper<'a> {
    relations: &'a dyn NameLookup,
}

impl VisitorMut for KeyGrouper<'_> {
    type Break = ();

    /// `ORDER BY` lies outside its `SELECT` in the tree.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &query.order_by) {
            self.add_dependent_columns(select, Some(order));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.add_dependent_columns(select, None);
        ControlFlow::Continue(())
    }
}

impl KeyGrouper<'_> {
    fn add_dependent_columns(&self, select: &mut Select, order: Option<&OrderBy>) {
        let GroupByExpr::Expressions(keys, _) = &select.group_by else { return };
        let sets = match &keys[..] {
            [] => return,
            [Expr::GroupingSets(sets)] => &sets[..],
            _ => std::slice::from_ref(keys),
        };
        let items = self.with_wildcards_listed(select);
        let columns_of = |set: &[Expr], column_of: fn(&Expr, &[SelectItem]) -> Option<Mention>| {
            Vec::from_iter(set.iter().filter_map(|key| column_of(key, &items)))
        };
        let grouped = Vec::from_iter(sets.iter().map(|set| columns_of(set, grouped_column)));
        let aliased = Vec::from_iter(sets.iter().map(|set| columns_of(set, aliased_column)));
        // A key that only some sets have is null in the others, and would not be if its column were added to them.
        let left_alone = match sets {
            [only] => columns_of(only, grouped_column),
            _ => columns_in_keys(sets, &select.projection),
        };
        let mut added = Vec::new();
        for factor in select.from.iter().flat_map(factors_of) {
            let Some((table, (key, columns))) = label(factor).zip(self.key_and_columns(factor)) else { continue };
            let is_among = |mentions: &[Mention], column: &str| mentions.iter().any(|it| it.means(&table, column));
            let has_key = |(grouped, aliased): (&Vec<_>, &Vec<_>)| {
                key.iter().all(|column| is_among(grouped, column) || is_among(aliased, column))
            };
            if !grouped.iter().zip(&aliased).all(has_key) {
                continue;
            }
            let used = self.used_columns(select, order);
            let others = columns.into_iter().filter(|column| !key.contains(column));
            let wanted = others.filter(|column| is_among(&used, column) && !is_among(&left_alone, column));
            added.extend(wanted.map(|column| Expr::CompoundIdentifier(vec![quoted(&table), quoted(column)])));
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            match &mut keys[..] {
                [Expr::GroupingSets(sets)] => sets.iter_mut().for_each(|set| set.extend(added.iter().cloned())),
                _ => keys.extend(added),
            }
        }
    }

    /// The items, with its columns in place of each wildcard of tables that have keys, so that a position can count them.
    fn with_wildcards_listed(&self, select: &Select) -> Vec<SelectItem> {
        let of_factor = |factor: &TableFactor| {
            let (table, (_, columns)) = label(factor).zip(self.key_and_columns(factor))?;
            let item = |name| SelectItem::UnnamedExpr(Expr::CompoundIdentifier(vec![quoted(&table), quoted(name)]));
            let are_shown = columns.iter().all(|name| name != HIDDEN_KEY && name != PRESENCE_COLUMN);
            are_shown.then(|| columns.into_iter().map(item).collect_vec())
        };
        let listed = |item: &SelectItem| {
            let mut factors = select.from.iter().flat_map(factors_of);
            match item {
                SelectItem::Wildcard(_) => factors.map(of_factor).collect::<Option<Vec<_>>>().map(|it| it.concat()),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    of_factor(factors.find(|factor| label(factor) == Some(last_name(table)))?)
                }
                _ => None,
            }
        };
        select.projection.iter().flat_map(|item| listed(item).unwrap_or_else(|| vec![item.clone()])).collect()
    }

    /// The names of a table's key and of all its columns.
    fn key_and_columns(&self, factor: &TableFactor) -> Option<(Vec<String>, Vec<String>)> {
        match factor {
            TableFactor::Table { name, args: None, alias: Some(alias), .. } if !alias.columns.is_empty() => {
                let (key, columns) = self.relations.key_names(name).zip(self.relations.column_names(name))?;
                let shown = renamed(columns.clone(), alias.columns.iter().map(|column| &column.name));
                let shown_as = |name: &String| shown.get(columns.iter().position(|column| column == name)?).cloned();
                let key = key.iter().map(shown_as).collect::<Option<_>>()?;
                shown.iter().all_unique().then_some((key, shown))
            }
            TableFactor::Derived { alias: Some(alias), .. } if !alias.columns.is_empty() => None,
            TableFactor::Table { name, args: None, .. } => {
                self.relations.key_names(name).zip(self.relations.column_names(name))
            }
            TableFactor::Derived { subquery, .. } => {
                let select = subquery.body.as_select()?;
                let columns = Vec::from_iter(select.projection.iter().filter_map(names::of_item));
                let keeps_key = shows_altered_table(select) || columns.iter().any(|name| name == PRESENCE_COLUMN);
                let (table, relation) = only_table(select).filter(|_| keeps_key)?;
                let shown_as = |column: &String| {
                    select.projection.iter().find_map(|item| match item {
                        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
                            if Mention::of(expr)?.means(&table, column) =>
                        {
                            names::of_item(item)
                        }
                        _ => None,
                    })
                };
                let key = self.key_and_columns(relation)?.0.iter().map(shown_as).collect::<Option<_>>()?;
                Some((key, columns))
            }
            _ => None,
        }
    }

    fn used_columns(&self, select: &Select, order: Option<&OrderBy>) -> Vec<Mention> {
        let mut finder =
            UngroupedColumns { relations: self.relations, open_aggregates: 0, open_queries: 0, found: Vec::new() };
        let _ = walk(&select.projection, &mut finder);
        select.having.iter().for_each(|having| _ = walk(having, &mut finder));
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order {
            let results = Vec::from_iter(select.projection.iter().filter_map(names::of_item));
            let is_result = |key: &Expr| matches!(key, Expr::Identifier(name) if results.contains(&name_of(name)));
            keys.iter().filter(|key| !is_result(&key.expr)).for_each(|key| _ = walk(key, &mut finder));
        }
        finder.found.extend(select.projection.iter().filter_map(|item| match item {
            SelectItem::Wildcard(_) => Some(Mention { table: None, column: None }),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                Some(Mention { table: Some(last_name(table)), column: None })
            }
            _ => None,
        }));
        finder.found
    }
}

/// A column as a query names it. A wildcard leaves out the column, and a bare name the table.
struct Mention {
    table: Option<String>,
    column: Option<String>,
}

impl Mention {
    fn of(expr: &Expr) -> Option<Self> {
        match expr {
            Expr::Nested(inner) => Self::of(inner),
            Expr::Identifier(column) => Some(Self { table: None, column: Some(name_of(column)) }),
            Expr::CompoundIdentifier(parts) if let [.., table, column] = &parts[..] => {
                Some(Self { table: Some(name_of(table)), column: Some(name_of(column)) })
            }
            _ => None,
        }
    }

    fn means(&self, table: &str, column: &str) -> bool {
        self.table.as_deref().is_none_or(|it| it == table) && self.column.as_deref().is_none_or(|it| it == column)
    }
}

/// The column that a key of `GROUP BY` is, either itself or by its position in the select list.
fn grouped_column(key: &Expr, items: &[SelectItem]) -> Option<Mention> {
    let Some(Value::Number(digits, _)) = literal(key) else { return Mention::of(key) };
    let before =
        items.get(..digits.parse().ok()?).filter(|items| items.iter().all(|it| names::of_item(it).is_some()))?;
    match before.last()? {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Mention::of(expr),
        _ => None,
    }
}

/// The column that has this key for its alias. If the key means a table's column instead, that item is not grouped and is refused.
fn aliased_column(key: &Expr, items: &[SelectItem]) -> Option<Mention> {
    let Expr::Identifier(name) = key else { return None };
    items.iter().find_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if name_of(alias) == name_of(name) => Mention::of(expr),
        _ => None,
    })
}

/// Every column that a key mentions, itself or through the alias of an item.
fn columns_in_keys(sets: &[Vec<Expr>], items: &[SelectItem]) -> Vec<Mention> {
    let keys = Vec::from_iter(sets.iter().flatten().unique());
    let is_key =
        |alias| keys.iter().any(|key| matches!(key, Expr::Identifier(name) if name_of(name) == name_of(alias)));
    let aliased = items.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if is_key(alias) => Some(expr),
        _ => None,
    });
    let mut found = Vec::new();
    for key in keys.iter().copied().chain(aliased) {
        let _ = walk_expressions(key, |part| {
            found.extend(Mention::of(part));
            ControlFlow::<()>::Continue(())
        });
    }
    found
}

/// Finds the columns that are not inside one of the query's own aggregates.
struct UngroupedColumns<'a> {
    relations: &'a dyn NameLookup,
    open_aggregates: usize,
    open_queries: usize,
    found: Vec<Mention>,
}

impl UngroupedColumns<'_> {
    fn is_own_aggregate(&self, expr: &Expr) -> bool {
        let Expr::Function(call) = expr else { return false };
        self.open_queries == 0 && call.over.is_none() && self.relations.is_aggregate(&last_name(&call.name))
    }
}

impl Visitor for UngroupedColumns<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.open_aggregates += usize::from(self.is_own_aggregate(expr));
        self.found.extend(Mention::of(expr).filter(|_| self.open_aggregates == 0));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.open_aggregates -= usize::from(self.is_own_aggregate(expr));
        ControlFlow::Continue(())
    }
}
