//! Which primary keys a view needs, because it groups by one and selects other columns of its table.
//!
//! `pg_dump` adds keys last, and must be told to create such a view later still. The answer comes from the view's text alone, so
//! a key may be listed that it could do without.
//!
//! Meanwhile a dump has a placeholder, which PostgreSQL replaces only by a view of the same types and collations. Silt lists a `name`
//! or a `regclass` as a text, and follows no collation. So a view that may have one is shown in a form that needs no key.
//! So is one that sees an altered table through a subquery, which keeps the key only in Silt. Either is shown as it was written
//! if it has [a form](ViewForms) that only the planner can complete.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, ObjectName, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Value, VisitorMut,
};
use silt_core::catalog::{Catalog, Relation, Table, View};
use silt_core::names::WrittenName;
use silt_core::{ColumnId, ColumnType, RelationName, Result};
use silt_sql::print::print;
use silt_sql::view_forms::{ViewForms, show_hidden_columns};
use silt_sql::walk::{Tree, walk_mut};

use super::dialect::collectors::are_alike;
use super::dialect::key_groups::{self, AS_ALTERED};
use super::dialect::{row_in, whole_rows};
use super::query_of;
use super::tree::columns::NameLookup;
use super::tree::parse::parse_stored;
use super::tree::syntax::{literal, name_of, number, quoted};
use super::workarounds::grouping;

/// The tables whose keys the view needs, as it is shown.
pub(crate) fn needed_keys(view: &View, catalog: &Catalog) -> Vec<RelationName> {
    if completed(view, catalog).is_some_and(|it| it.is_free) { Vec::new() } else { keys_as_written(view, catalog) }
}

/// The view's query with the columns that its keys stand for in its `GROUP BY`, if PostgreSQL could not restore it otherwise.
pub(crate) fn text_without_keys(view: &View, catalog: &Catalog) -> Option<String> {
    completed(view, catalog).map(|it| it.text)
}

struct Completed {
    text: String,
    /// Whether it is listed as needing no key, so that it gets no placeholder.
    is_free: bool,
}

fn completed(view: &View, catalog: &Catalog) -> Option<Completed> {
    let keyed = Some(keys_as_written(view, catalog)).filter(|keyed| !keyed.is_empty())?;
    let (mut query, bindings) = (parse_grouped(&view.query).ok()?, view.bindings());
    let forms = ViewForms::of(&query);
    let is_free = !forms.hides_columns && !whole_rows::may_have_one(&query) && may_have_unlisted_type(view, catalog);
    // Tables are known here by their names alone.
    let has_namesake = |(written, meant): (&WrittenName, &RelationName)| {
        forms.with_names.contains(&written.name)
            || bindings.iter().any(|(it, other)| it.name == written.name && other != meant)
    };
    if !(is_free || forms.aliases.contains(AS_ALTERED)) || forms.renames_columns || bindings.iter().any(has_namesake) {
        return None;
    }
    for table in keyed.iter().filter_map(|name| catalog.table_named(name)) {
        // PostgreSQL cannot group by a `JSON`.
        let jsons = table.schema.columns.iter().filter(|column| column.ty.item() == ColumnType::Json);
        let jsons = Vec::from_iter(jsons.map(|column| format!(".{}", quoted(&column.name))));
        let uses = |text: String| jsons.iter().map(|json| text.matches(json).count()).sum::<usize>();
        let before = uses(query.to_string());
        key_groups::spell_out(&mut query, &OneTable { table, bindings: &bindings });
        if uses(query.to_string()) != before {
            return None;
        }
    }
    let text = print(query, parse_grouped).ok()?;
    // It also lacks the function that marks a constant key.
    (text.matches("named_cast").count() == view.query.matches("named_cast").count())
        .then_some(Completed { text, is_free })
}

/// Whether it, or a view behind it, may give an item a type or a collation that Silt does not list.
fn may_have_unlisted_type(view: &View, catalog: &Catalog) -> bool {
    let (mut pending, mut seen) = (vec![view], BTreeSet::new());
    while let Some(view) = pending.pop() {
        if parse_grouped(&view.query).is_ok_and(|query| ViewForms::of(&query).has_unlisted_type) {
            return true;
        }
        pending.extend(view.depends_on.iter().filter(|&name| seen.insert(name)).filter_map(|name| {
            if let Relation::View(behind) = catalog.names.get(name)? { Some(&**behind) } else { None }
        }));
    }
    false
}

fn parse_grouped(text: &str) -> Result<Box<Query>> {
    #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
    let (mut query, _) = parse_stored(text).and_then(query_of)?;
    grouping::spell_out(&mut query, true).map(|_| query)
}

fn keys_as_written(view: &View, catalog: &Catalog) -> Vec<RelationName> {
    let Some(Ok(query)) = view.query.contains("GROUP BY").then(|| parse_grouped(&view.query)) else {
        return Vec::new();
    };
    let bindings = view.bindings();
    let is_needed = |name: &&RelationName| {
        let Some(table) = catalog.table_named(*name).filter(|table| !table.schema.has_hidden_key()) else {
            return false;
        };
        let mut query = query.clone();
        let columns = Vec::from_iter(table.schema.visible_columns().iter().map(|column| column.name.as_str()));
        show_hidden_columns(&mut query, &columns);
        let _ = walk_mut(&mut query, &mut ComputedKeys { table });
        let mut completed = query.clone();
        key_groups::spell_out(&mut completed, &OneTable { table, bindings: &bindings });
        completed != query
    };
    view.depends_on.iter().filter(is_needed).cloned().collect()
}

/// Puts a constant in the place of each use of a key such as `lower(name)`, whose columns need no primary key.
struct ComputedKeys<'a> {
    table: &'a Table,
}

impl ComputedKeys<'_> {
    fn of(&self, select: &Select) -> Vec<Expr> {
        let GroupByExpr::Expressions(keys, _) = &select.group_by else { return Vec::new() };
        let keys = match &keys[..] {
            [Expr::GroupingSets(sets)] => Vec::from_iter(sets.iter().flatten()),
            keys => Vec::from_iter(keys),
        };
        let meant = keys.into_iter().map(|key| bare(self.item_named(key, &select.projection).unwrap_or(key)));
        meant.filter(|key| !matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_))).cloned().collect()
    }

    /// The item whose position or alias this key is. A table's column comes before an alias.
    fn item_named<'a>(&self, key: &Expr, items: &'a [SelectItem]) -> Option<&'a Expr> {
        let items = items.iter().map(|item| match item {
            SelectItem::UnnamedExpr(expr) => Some((expr, None)),
            SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(name_of(alias)))),
            _ => None,
        });
        let found = if let Some(Value::Number(digits, _)) = literal(key) {
            items.map_while(|item| item).nth(digits.parse::<usize>().ok()?.checked_sub(1)?)
        } else {
            let Expr::Identifier(name) = key else { return None };
            let name = name_of(name);
            let is_column = self.table.schema.visible_columns().iter().any(|column| column.name == name);
            items.flatten().find(|(_, alias)| !is_column && alias.as_ref() == Some(&name))
        };
        found.map(|(expr, _)| expr)
    }
}

fn bare(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// It goes from the outside in, since one key may be part of another.
fn blank(part: &mut impl Tree, keys: &[Expr]) {
    struct Blanker<'a>(&'a [Expr]);
    impl VisitorMut for Blanker<'_> {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.0.iter().any(|key| discriminant(key) == discriminant(expr) && are_alike(key, expr)) {
                *expr = number(0);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(part, &mut Blanker(keys));
}

impl VisitorMut for ComputedKeys<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let SetExpr::Select(select) = &*query.body
            && let Some(OrderBy { kind: OrderByKind::Expressions(order), .. }) = &mut query.order_by
        {
            blank(order, &self.of(select));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let keys = self.of(select);
        blank(&mut select.projection, &keys);
        select.having.iter_mut().for_each(|having| blank(having, &keys));
        ControlFlow::Continue(())
    }
}

/// Knows the columns and the key of no other relation.
struct OneTable<'a> {
    table: &'a Table,
    bindings: &'a BTreeMap<WrittenName, RelationName>,
}

impl OneTable<'_> {
    fn columns(&self, name: &ObjectName, is_wanted: impl Fn(ColumnId) -> bool) -> Option<Vec<String>> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(name_of));
        let meant = self.bindings.get(&WrittenName::from_parts(&parts).ok()?)?;
        let columns = self.table.schema.visible_columns().iter().filter(|column| is_wanted(column.id));
        (*meant == self.table.name).then(|| columns.map(|column| column.name.clone()).collect())
    }
}

impl NameLookup for OneTable<'_> {
    fn column_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        self.columns(name, |_| true)
    }

    fn key_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        self.columns(name, |id| self.table.schema.key.contains(&id))
    }

    fn is_aggregate(&self, name: &str) -> bool {
        row_in::names_aggregate(name)
    }

    fn is_scalar_function(&self, _: &str) -> bool {
        false
    }
}
