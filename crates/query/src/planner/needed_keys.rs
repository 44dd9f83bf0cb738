//! Which primary keys a view needs, because it groups by one and selects other columns of its table.
//!
//! `pg_dump` adds keys last, and must be told to create such a view later still. The answer comes from the view's text alone, so
//! a key may be listed that it could do without.
//!
//! Meanwhile a dump has a placeholder, which PostgreSQL replaces only by a view of the same types and collations. Silt lists a `name`
//! or a `regclass` as a text, and follows no collation. So a view that may have one is shown in a form that needs no key.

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
use silt_sql::walk::{Tree, walk_mut};

use super::dialect::collectors::are_alike;
use super::dialect::{key_groups, row_in};
use super::query_of;
use super::tree::columns::NameLookup;
use super::tree::parse::parse_stored;
use super::tree::syntax::{literal, name_of, number, quoted};
use super::workarounds::grouping;

/// What a view's text has, in lower case, if an item may be a `name` or an alias of `oid`, or have a collation.
const SIGNS_OF_UNLISTED_TYPES: [&str; 17] = [
    "collate",
    "::name",
    " as name)",
    "name '",
    "::reg",
    " as reg",
    "to_reg",
    "regclass",
    "pg_",
    "information_schema",
    "current_user",
    "current_role",
    "session_user",
    "current_schema",
    "current_database",
    "current_catalog",
    " user ",
];

/// The tables whose keys the view needs, as it is shown.
pub(crate) fn needed_keys(view: &View, catalog: &Catalog) -> Vec<RelationName> {
    if text_without_keys(view, catalog).is_some() { Vec::new() } else { keys_as_written(view, catalog) }
}

/// The view's query with the columns that its keys stand for in its `GROUP BY`, if no placeholder could stand for it.
pub(crate) fn text_without_keys(view: &View, catalog: &Catalog) -> Option<String> {
    let keyed = keys_as_written(view, catalog);
    if keyed.is_empty() || !may_have_unlisted_type(view, catalog) {
        return None;
    }
    let (mut query, bindings) = (parse_grouped(&view.query).ok()?, view.bindings());
    let tables = Vec::from_iter(keyed.iter().filter_map(|name| catalog.table_named(name)));
    tables.iter().for_each(|table| key_groups::spell_out(&mut query, &OneTable { table, bindings: &bindings }));
    let text = print(query, parse_grouped).ok()?;
    // PostgreSQL cannot group by a `JSON`, and lacks the function that marks a constant key.
    let jsons = tables.iter().flat_map(|it| it.schema.columns.iter()).filter(|it| it.ty.item() == ColumnType::Json);
    let mut unfit = jsons.map(|column| format!(".{}", quoted(&column.name))).chain(["named_cast".to_owned()]);
    unfit.all(|word| text.matches(&word).count() == view.query.matches(&word).count()).then_some(text)
}

/// Whether its text, or that of a view behind it, has a word that may give an item a type or a collation that Silt does not list.
fn may_have_unlisted_type(view: &View, catalog: &Catalog) -> bool {
    let (mut pending, mut seen) = (vec![view], BTreeSet::new());
    while let Some(view) = pending.pop() {
        let text = view.query.to_lowercase().replace('"', "");
        if SIGNS_OF_UNLISTED_TYPES.iter().any(|sign| text.contains(sign)) {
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
