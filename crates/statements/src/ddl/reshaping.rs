//! A change to the columns of a table or a view, and what it does to a view that reads them.
//!
//! A view that might come to mean something else is rewritten, so that it sees the relation with the columns that it had:
//!
//! ```text
//! SELECT * FROM t      after RENAME a TO b and ADD c      SELECT * FROM (SELECT "id", "b" AS "a" FROM t) AS t
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, TableAlias, TableFactor, VisitorMut};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Table, View};
use silt_core::names::WrittenName;
use silt_core::{Column, ColumnType, Error, RelationName, Result};
use silt_query::{AS_ALTERED, ResultColumn};
use silt_sql::walk::{walk_expressions, walk_mut};
use silt_txn::values::stored;
use silt_txn::values::syntax::{self, derived, quoted};

use super::column_uses::{ColumnUses, VisibleColumn};
use super::with_scopes::{WithScopes, known_columns};

pub(super) struct Reshaping {
    relation: RelationName,
    /// Each column that it had, in order, with the name that it now has, unless it has been dropped.
    columns: Vec<(String, Option<String>)>,
    /// Those that have become another kind of number, or are padded in another way. Expressions would compute other values.
    retyped: BTreeSet<String>,
    /// The names of the columns that have been added or renamed.
    new_names: BTreeSet<String>,
    /// Whether a column may have another place, though none before it has been dropped.
    moves_columns: bool,
    /// Whether a whole row must keep its columns. Under `ALTER TABLE` it follows its table, as in PostgreSQL.
    keeps_rows: bool,
}

pub(super) enum Effect {
    None,
    /// One of the view's names or wildcards could come to mean another column, unless it is rewritten.
    Rebinds,
    /// The view uses a column that is gone, or retyped.
    Breaks,
}

impl Reshaping {
    pub fn of_table(before: &Table, after: &Table) -> Self {
        let old = before.schema.visible_columns().iter().map(|old| (old, after.schema.column(old.id)));
        let retyped = old.clone().filter(|(old, new)| new.is_some_and(|new| !computes_alike(old.ty, new.ty)));
        let new = after.schema.visible_columns().iter();
        let was_shown = |old: &&Column| !before.schema.is_unshown(old.id);
        let new =
            new.filter(|new| before.schema.column(new.id).filter(was_shown).is_none_or(|old| old.name != new.name));
        Self {
            relation: before.name.clone(),
            retyped: retyped.map(|(old, _)| old.name.clone()).collect(),
            columns: old.map(|(old, new)| (old.name.clone(), new.map(|new| new.name.clone()))).collect(),
            new_names: new.map(|new| new.name.clone()).collect(),
            moves_columns: !before.schema.unshown_columns().is_empty(),
            keeps_rows: false,
        }
    }

    /// What it would be to drop the column.
    pub fn of_drop(table: &Table, column: &str) -> Self {
        let mut reshaping = Self::of_table(table, table);
        reshaping.columns.iter_mut().filter(|(old, _)| old == column).for_each(|(_, new)| *new = None);
        reshaping
    }

    /// A source's new copy may have its columns in any order. Its views take a wider `NUMERIC`, since the server has already done so.
    pub fn of_mirror(before: &Table, after: &Table) -> Self {
        let mut reshaping = Self { moves_columns: true, ..Self::of_table(before, after) };
        let is_numeric =
            |name: &str| before.schema.column_named(name).is_some_and(|it| matches!(it.ty, ColumnType::Numeric { .. }));
        reshaping.retyped.retain(|name| !is_numeric(name));
        reshaping
    }

    /// That from a table of today to the one that its name means in the past, which may be another table with any columns. It works forwards too.
    pub fn of_past(today: &Table, then: &Table) -> Self {
        let matched = today.columns_in(then);
        // A date and an integer are held alike too, but no `ALTER TABLE` makes one of the other.
        let is_alike =
            |one: ColumnType, other| computes_alike(one, other) && (one.widens_to(other) || other.widens_to(one));
        let retyped =
            matched.iter().filter(|(new, old)| old.is_some_and(|old| old.ty != new.ty && !is_alike(old.ty, new.ty)));
        let returning =
            then.columns_in(today).into_iter().filter(|(old, new)| new.is_none_or(|new| new.name != old.name));
        let mut places = matched.iter().zip(then.schema.visible_columns());
        Self {
            relation: today.name.clone(),
            retyped: retyped.map(|(new, _)| new.name.clone()).collect(),
            columns: matched.iter().map(|(new, old)| (new.name.clone(), old.map(|old| old.name.clone()))).collect(),
            new_names: returning.map(|(old, _)| old.name.clone()).collect(),
            moves_columns: places.any(|((_, old), at_its_place)| old.is_some_and(|old| old.id != at_its_place.id)),
            keeps_rows: true,
        }
    }

    /// That of a view which had the first `kept` of these columns.
    pub fn of_view(name: &RelationName, columns: &[ResultColumn], kept: usize) -> Self {
        Self {
            relation: name.clone(),
            columns: columns[..kept].iter().map(|old| (old.name.clone(), Some(old.name.clone()))).collect(),
            retyped: BTreeSet::new(),
            new_names: columns[kept..].iter().map(|new| new.name.clone()).collect(),
            moves_columns: false,
            keeps_rows: false,
        }
    }

    /// The columns that are gone or retyped, by the names that they had.
    pub fn lost_columns(&self) -> impl Iterator<Item = &String> {
        self.columns.iter().filter(|(_, new)| new.is_none()).map(|(old, _)| old).chain(&self.retyped)
    }

    /// Whether a column has been added, dropped or renamed.
    pub fn changes_names(&self) -> bool {
        !self.new_names.is_empty() || self.columns.iter().any(|(_, new)| new.is_none())
    }

    /// `catalog` is from before the change.
    pub fn effect_on(&self, view: &View, catalog: &Catalog) -> Result<Effect> {
        let bound_names = view.bindings();
        let query = stored::query_of(view)?;
        let uses = ColumnUses::of(query, &|factor, with| self.columns_in(factor, with, &bound_names, catalog));
        // No rewrite helps, since the planner makes a whole row from the table that is under it.
        if self.keeps_rows
            && uses.takes_rows
            && (self.changes_names() || self.moves_columns || !self.retyped.is_empty())
        {
            return Ok(Effect::Breaks);
        }
        let used = || self.columns.iter().filter(|(old, _)| uses.columns.contains(old));
        Ok(if used().any(|(old, new)| new.is_none() || self.retyped.contains(old)) {
            Effect::Breaks
        } else if used().any(|(old, new)| new.as_ref() != Some(old))
            // An earlier rewrite names columns that the view does not use.
            || (view.query.contains(AS_ALTERED) && self.columns.iter().any(|(old, new)| new.as_ref() != Some(old)))
            || self.new_names.iter().any(|new| uses.takes_all || uses.open_names.contains(new))
            || (self.moves_columns && (uses.takes_all || uses.counts_places))
            // Uses are found by the relation's columns, so they say nothing if it had none.
            || (self.columns.is_empty() && self.changes_names())
        {
            Effect::Rebinds
        } else {
            Effect::None
        })
    }

    /// The columns of an item of `FROM`, as far as they can be told without planning it.
    fn columns_in(
        &self,
        factor: &TableFactor,
        with: &WithScopes,
        bound_names: &BoundNames,
        catalog: &Catalog,
    ) -> Vec<VisibleColumn> {
        let as_created = AsCreated { reshaping: self, bound_names, with };
        let unwatched = |names: Vec<String>| Vec::from_iter(names.into_iter().map(|name| (name, None)));
        let (label, alias, columns): (_, _, Vec<_>) = match factor {
            TableFactor::Table { name, alias, .. } => {
                let Ok(written) = syntax::written(name) else { return Vec::new() };
                let columns = match bound_names.get(&written) {
                    _ if let Some(columns) = with.columns_of(factor) => unwatched(columns.to_vec()),
                    // The rewrite names every column, and the view may still use none.
                    Some(meant) if *meant == self.relation => {
                        let is_read = !as_created.is_marked(factor);
                        self.columns.iter().map(|(old, _)| (old.clone(), is_read.then(|| old.clone()))).collect()
                    }
                    Some(meant) if let Some(other) = catalog.table_named(meant) => {
                        other.schema.visible_columns().iter().map(|column| (column.name.clone(), None)).collect()
                    }
                    Some(meant)
                        if let Some(Ok(query)) = catalog.view_named(meant).map(|view| stored::query_of(view)) =>
                    {
                        unwatched(known_columns(&query))
                    }
                    _ => Vec::new(),
                };
                (written.name, alias, columns)
            }
            TableFactor::Derived { subquery, alias, .. }
                if let SetExpr::Select(select) = &*subquery.body
                    && select.from.first().is_some_and(|from| as_created.is_marked(&from.relation)) =>
            {
                let shown = select.projection.iter().filter_map(|item| match item {
                    SelectItem::ExprWithAlias { expr: Expr::Identifier(column), alias } => {
                        Some((alias.value.clone(), Some(column.value.clone())))
                    }
                    _ => None,
                });
                (String::new(), alias, shown.collect())
            }
            TableFactor::Derived { subquery, alias, .. } => (String::new(), alias, unwatched(known_columns(subquery))),
            _ => return Vec::new(),
        };
        let label = alias.as_ref().map_or(label, |alias| syntax::name(&alias.name));
        let visible = columns.into_iter().enumerate().map(|(at, (name, watched))| {
            let by_position = alias.as_ref().and_then(|alias| alias.columns.get(at)).map(|it| syntax::name(&it.name));
            let is_named_by_position = by_position.is_some();
            VisibleColumn { table: label.clone(), name: by_position.unwrap_or(name), watched, is_named_by_position }
        });
        visible.collect()
    }

    /// The view's query, which is shown the relation with the columns that it had, as far as they still exist.
    pub fn rewritten(&self, view: &View) -> Result<ast::Query> {
        let mut query = stored::query_of(view)?;
        let mut rewriter = ViewRewriter { reshaping: self, bound_names: view.bindings(), with: WithScopes::default() };
        match walk_mut(&mut query, &mut rewriter) {
            ControlFlow::Break(error) => Err(error),
            ControlFlow::Continue(()) => Ok(query),
        }
    }
}

/// The view with a text that means what it did before `relation` was reshaped, if there can be one.
pub(super) fn rewritten(view: &View, reshaping: &Reshaping, relation: &RelationName) -> Result<Option<View>> {
    // The rewritten table goes by an alias, so a column's schema could no longer tell it from a namesake.
    let bound_names = view.bindings();
    let spellings =
        bound_names.iter().filter(|(_, meant)| *meant == relation).map(|(written, _)| &written.name).collect_vec();
    if bound_names.iter().any(|(written, meant)| meant != relation && spellings.contains(&&written.name))
        && has_column_with_schema(view)?
    {
        return Ok(None);
    }
    let View { is_barrier, is_materialized, is_invoker, .. } = *view;
    Ok(Some(View { is_barrier, is_materialized, is_invoker, ..stored::view(reshaping.rewritten(view)?, bound_names)? }))
}

fn has_column_with_schema(view: &View) -> Result<bool> {
    let found = walk_expressions(&stored::query_of(view)?, |expr| match expr {
        Expr::CompoundIdentifier(path) if path.len() > 2 => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    Ok(found.is_break())
}

fn computes_alike(old: ColumnType, new: ColumnType) -> bool {
    let is_padded = |ty: ColumnType| matches!(ty.item(), ColumnType::Char { .. });
    if is_padded(old) || is_padded(new) { old == new } else { old.is_held_like(new) }
}

type BoundNames = BTreeMap<WrittenName, RelationName>;

struct AsCreated<'a> {
    reshaping: &'a Reshaping,
    bound_names: &'a BoundNames,
    with: &'a WithScopes,
}

impl AsCreated<'_> {
    /// The name that the view has for the relation, and its alias, if this is the relation.
    fn alias_in<'a>(&self, factor: &'a TableFactor) -> Option<(&'a ast::ObjectName, Option<&'a TableAlias>)> {
        let is_meant = |name: WrittenName| self.bound_names.get(&name) == Some(&self.reshaping.relation);
        match factor {
            _ if self.with.columns_of(factor).is_some() => None,
            TableFactor::Table { name, alias, .. } if syntax::written(name).is_ok_and(is_meant) => {
                Some((name, alias.as_ref()))
            }
            _ => None,
        }
    }

    /// A rewritten relation is recognised by its alias, so that rewrites do not pile up.
    fn is_marked(&self, factor: &TableFactor) -> bool {
        self.alias_in(factor).and_then(|(_, alias)| alias).is_some_and(|alias| alias.name.value == AS_ALTERED)
    }

    fn rewrite(&self, factor: &mut TableFactor) -> Result<()> {
        let columns = &self.reshaping.columns;
        if let Some((table, alias)) = self.alias_in(factor).filter(|_| !self.is_marked(factor)) {
            let mut listed =
                syntax::select_all(silt_query::table_named(table.clone(), Some(syntax::alias(AS_ALTERED))));
            let item =
                |name: &str| SelectItem::ExprWithAlias { expr: Expr::Identifier(quoted(name)), alias: quoted(name) };
            syntax::select_of(&mut listed).projection = columns.iter().map(|(old, _)| item(old)).collect();
            let bare = syntax::alias(&syntax::written(table)?.name);
            *factor = derived(listed, alias.cloned().unwrap_or(bare));
        }
        if let TableFactor::Derived { subquery, .. } = factor
            && let SetExpr::Select(select) = &mut *subquery.body
            && select.from.first().is_some_and(|from| self.is_marked(&from.relation))
        {
            select.projection.retain_mut(|item| {
                let SelectItem::ExprWithAlias { expr: Expr::Identifier(name), .. } = item else { return true };
                let new = columns.iter().find(|(old, _)| *old == name.value).and_then(|(_, new)| new.as_ref());
                new.map(|new| *name = quoted(new)).is_some()
            });
        }
        Ok(())
    }
}

struct ViewRewriter<'a> {
    reshaping: &'a Reshaping,
    bound_names: BoundNames,
    with: WithScopes,
}

impl VisitorMut for ViewRewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.with.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.with.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let as_created = AsCreated { reshaping: self.reshaping, bound_names: &self.bound_names, with: &self.with };
        as_created.rewrite(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
