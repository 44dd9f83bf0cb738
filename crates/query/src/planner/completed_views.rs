//! A view as it is shown, with the columns that its grouped keys stand for written into `GROUP BY`.
//!
//! ```text
//! SELECT c.name, c.doc, sum(n)             FROM c JOIN o ON … GROUP BY c.id                          as it was made
//! SELECT c.name, c.doc::text::json, sum(n) FROM c JOIN o ON … GROUP BY c.id, c.name, c.doc::text     as it is shown
//! ```
//!
//! `pg_dump` adds primary keys last. For a view that depends on one it first writes a placeholder, which has one row of nulls, and
//! which stays if the real view is then refused. So Silt lists no view as depending on a key, and shows a text that needs none.
//!
//! All that is added has one value in each group, and so changes no result. If something is missed, the restore fails and leaves no view.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, JoinConstraint,
    JoinOperator, NamedWindowExpr, ObjectName, OrderBy, OrderByKind, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, VisitorMut, helpers::attached_token::AttachedToken,
};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Table, View};
use silt_core::names::WrittenName;
use silt_core::{ColumnType, RelationName, Result};
use silt_sql::print::print;
use silt_sql::walk::{walk_expressions, walk_mut};
use silt_syntax::dialect::{key_groups, row_in};
use silt_syntax::tree::columns::{NameLookup, condition_of, factors_of, label, renamed};
use silt_syntax::tree::names;
use silt_syntax::tree::parse::parse_stored;
use silt_syntax::tree::syntax::{arguments, cast, data_type, last_name, name_of, quoted, select_of, take};

use super::query_of;
use super::workarounds::grouping;

/// The text of a view that selects a column through its table's grouped key. `None` for any other.
pub(crate) fn completed_text(view: &View, catalog: &Catalog) -> Option<String> {
    let written = view.query.contains("GROUP BY").then(|| parse(&view.query).ok())??;
    let (mut query, bindings) = (written.clone(), view.bindings());
    // A column is matched to its table by the table's name alone, so a schema must not be what tells two apart.
    let has_schema = |expr: &Expr| match expr {
        Expr::CompoundIdentifier(path) if path.len() > 2 => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let has_namesakes = !bindings.iter().map(|(it, meant)| (&it.name, meant)).unique().map(|it| it.0).all_unique();
    if has_namesakes && walk_expressions(&query, has_schema).is_break() {
        return None;
    }
    let _ = walk_mut(&mut query, &mut Completer { catalog, bindings, scopes: Vec::new() });
    (query != written).then(|| print(query, parse).ok())?
}

fn parse(text: &str) -> Result<Box<Query>> {
    #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
    Ok(parse_stored(text).and_then(query_of)?.0)
}

struct Completer<'a> {
    catalog: &'a Catalog,
    bindings: BTreeMap<WrittenName, RelationName>,
    /// For each enclosing query, the names of its `WITH` queries, and how many of those can be named so far.
    scopes: Vec<(Vec<String>, usize)>,
}

impl VisitorMut for Completer<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let names = tables.map(|table| name_of(&table.alias.name)).collect_vec();
        let visible = if query.with.as_ref().is_some_and(|with| with.recursive) { names.len() } else { 0 };
        self.scopes.push((names, visible));
        ControlFlow::Continue(())
    }

    /// `ORDER BY` lies outside its `SELECT` in the tree, and may be outside its parentheses too.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let (SetExpr::Select(select), Some(order)) = (query_body(&mut query.body), &mut query.order_by) {
            self.complete(select, Some(order));
        }
        self.scopes.pop();
        // The `WITH` queries are the first that a walk meets in a query.
        self.scopes.last_mut().into_iter().for_each(|(_, visible)| *visible += 1);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.complete(select, None);
        ControlFlow::Continue(())
    }
}

/// The body inside any parentheses that have no `WITH` of their own.
fn query_body(body: &mut SetExpr) -> &mut SetExpr {
    if !matches!(body, SetExpr::Query(inner) if inner.with.is_none()) {
        return body;
    }
    if let SetExpr::Query(inner) = body { query_body(&mut inner.body) } else { body }
}

impl Completer<'_> {
    fn complete(&self, select: &mut Select, mut order: Option<&mut OrderBy>) {
        let rows = whole_rows(select);
        let missing = self.missing_columns(select, order.as_deref(), &rows).unwrap_or_default();
        for (table, columns) in &missing.into_iter().chunk_by(|(table, _)| table.clone()) {
            let is_it = |factor: &&TableFactor| label(factor).as_ref() == Some(&table);
            let Some(factor) = select.from.iter().flat_map(factors_of).find(is_it).cloned() else { continue };
            let mut has_json = false;
            for (_, column) in columns {
                let value = Expr::CompoundIdentifier(vec![quoted(&table), quoted(&column)]);
                match self.type_of(&factor, &column).filter(|ty| ty.item() == ColumnType::Json) {
                    Some(json) => {
                        let ty = if json == ColumnType::Json { "json" } else { "json[]" };
                        self.list_wildcards(select, &factor);
                        group_as_text(select, order.as_deref_mut(), value, ty, |expr| is_column(expr, &table, &column));
                        has_json = true;
                    }
                    None => _ = add_key(select, value),
                }
            }
            // PostgreSQL would give the row of an altered table the old columns of its subquery.
            if rows.contains(&table) && matches!(factor, TableFactor::Table { .. }) {
                add_row(select, &table, has_json);
            }
        }
    }

    /// Writes out the columns that a wildcard takes from this table, so that one of them can be replaced.
    fn list_wildcards(&self, select: &mut Select, factor: &TableFactor) -> Option<()> {
        let (table, columns) = label(factor).zip(self.columns_of(factor))?;
        let mut joins = select.from.iter_mut().flat_map(|from| &mut from.joins);
        let merges_none = joins.all(|join| is_plain(&mut join.join_operator));
        let is_nested = |factor: &TableFactor| matches!(factor, TableFactor::NestedJoin { .. });
        let factors = select.from.iter().flat_map(|it| it.joins.iter().map(|it| &it.relation).chain([&it.relation]));
        let is_flat = merges_none && !factors.into_iter().any(is_nested);
        let tables: Option<Vec<_>> = select.from.iter().flat_map(factors_of).map(label).collect();
        let listed = |item: SelectItem| match &item {
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _)
                if last_name(name) == table =>
            {
                let value = |column| Expr::CompoundIdentifier(vec![quoted(&table), quoted(column)]);
                columns.iter().map(value).map(SelectItem::UnnamedExpr).collect()
            }
            _ => vec![item],
        };
        let by_table = |item: SelectItem| match (&item, &tables) {
            (SelectItem::Wildcard(_), Some(tables)) if is_flat => tables.iter().map(|table| all_of(table)).collect(),
            _ => vec![item],
        };
        select.projection = select.projection.drain(..).flat_map(by_table).flat_map(listed).collect();
        Some(())
    }

    /// The names by which the view knows a table's columns.
    fn columns_of(&self, factor: &TableFactor) -> Option<Vec<String>> {
        match factor {
            TableFactor::Table { name, alias, .. } => {
                let new_names = alias.iter().flat_map(|alias| &alias.columns).map(|column| &column.name);
                Some(renamed(self.column_names(name)?, new_names))
            }
            TableFactor::Derived { subquery, .. } => {
                subquery.body.as_select()?.projection.iter().map(names::of_item).collect()
            }
            _ => None,
        }
    }

    /// The tables and columns that the planner would add to `GROUP BY`, on a copy that has all their uses in its select list.
    fn missing_columns(
        &self,
        select: &Select,
        order: Option<&OrderBy>,
        rows: &[String],
    ) -> Option<Vec<(String, String)>> {
        fn keys_of(query: &Query) -> Option<&[Expr]> {
            let GroupByExpr::Expressions(keys, _) = &query.body.as_select()?.group_by else { return None };
            if let [Expr::GroupingSets(sets)] = &keys[..] { sets.first().map(Vec::as_slice) } else { Some(keys) }
        }
        if matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
            return None;
        }
        let mut copy = select.clone();
        copy.projection.extend(hidden_uses(select, order).into_iter().map(SelectItem::UnnamedExpr));
        copy.projection.extend(rows.iter().map(|table| all_of(table)));
        let mut query = select_of(Vec::new()).ok()?;
        (*query.body, query.order_by) = (SetExpr::Select(Box::new(copy)), order.cloned());
        grouping::spell_out(&mut query, true).ok()?;
        let written = keys_of(&query)?.len();
        key_groups::spell_out(&mut query, self);
        let names = |key: &Expr| match key {
            Expr::CompoundIdentifier(path) => path.iter().map(name_of).collect_tuple(),
            _ => None,
        };
        Some(keys_of(&query)?[written..].iter().filter_map(names).collect())
    }

    fn table(&self, name: &ObjectName) -> Option<&Table> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(name_of));
        let mut with_names = self.scopes.iter().flat_map(|(names, visible)| names.iter().take(*visible));
        if matches!(&parts[..], [name] if with_names.contains(name)) {
            return None;
        }
        let table = self.catalog.table_named(self.bindings.get(&WrittenName::from_parts(&parts).ok()?)?)?;
        Some(&**table).filter(|table| !table.schema.has_hidden_key())
    }

    /// The type of a table's column, which the view may know by another name.
    fn type_of(&self, factor: &TableFactor, column: &str) -> Option<ColumnType> {
        match factor {
            TableFactor::Table { name, .. } => {
                let at = self.columns_of(factor)?.iter().position(|it| it == column)?;
                Some(self.table(name)?.schema.visible_columns().get(at)?.ty)
            }
            TableFactor::Derived { subquery, .. } => {
                let select = subquery.body.as_select()?;
                let item = select.projection.iter().find(|item| names::of_item(item).is_some_and(|it| it == column))?;
                let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
                    return None;
                };
                let inner = match expr {
                    Expr::Identifier(name) => name,
                    Expr::CompoundIdentifier(path) => path.iter().next_back()?,
                    _ => return None,
                };
                self.type_of(&select.from.first()?.relation, &name_of(inner))
            }
            _ => None,
        }
    }
}

impl NameLookup for Completer<'_> {
    fn column_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        Some(self.table(name)?.schema.visible_columns().iter().map(|column| column.name.clone()).collect())
    }

    fn key_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        let schema = &self.table(name)?.schema;
        schema.key.iter().map(|&id| Some(schema.column(id)?.name.clone())).collect()
    }

    fn is_aggregate(&self, name: &str) -> bool {
        row_in::names_aggregate(name)
    }

    fn is_scalar_function(&self, _: &str) -> bool {
        false
    }
}

fn all_of(table: &str) -> SelectItem {
    let name = SelectItemQualifiedWildcardKind::ObjectName(vec![quoted(table)].into());
    SelectItem::QualifiedWildcard(name, Default::default())
}

/// Whether a join shows all the columns of both sides, as one with `USING` does not.
fn is_plain(join: &mut JoinOperator) -> bool {
    matches!(join, JoinOperator::CrossJoin(JoinConstraint::None)) || condition_of(join).is_some()
}

/// Adds a key to every grouping set, and says whether it is new.
fn add_key(select: &mut Select, key: Expr) -> bool {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return false };
    let is_new = !keys.iter().any(|it| it.to_string() == key.to_string());
    keys.extend(is_new.then_some(key));
    is_new
}

/// PostgreSQL cannot group by a `JSON`, but its text is the whole of it. So each use of the value is read back from that text.
fn group_as_text(
    select: &mut Select,
    order: Option<&mut OrderBy>,
    value: Expr,
    ty: &str,
    is_use: impl Fn(&Expr) -> bool,
) {
    let (text, Ok(ty)) = (cast(value, DataType::Text), data_type(ty)) else { return };
    let read_back = |expr: &mut Expr| {
        if is_use(expr) {
            *expr = cast(text.clone(), ty.clone());
        }
    };
    if add_key(select, text.clone()) {
        each_ungrouped(select, read_back);
    }
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order {
        // A JSON has no order, so a key that is only its name means an item of the select list.
        for key in keys.iter_mut().filter(|key| !is_name(&key.expr)) {
            let _ = walk_mut(&mut key.expr, &mut Ungrouped { visit: read_back, depth: 0 });
        }
    }
}

fn is_name(expr: &Expr) -> bool {
    if let Expr::Nested(inner) = expr { is_name(inner) } else { matches!(expr, Expr::Identifier(_)) }
}

/// Groups by the JSON that is made of a table's whole row, and by the row itself if that has another use and can be compared.
fn add_row(select: &mut Select, table: &str, has_json: bool) {
    // The row may already be a key of only some sets.
    let has_sets = |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    if matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.iter().any(has_sets)) {
        return;
    }
    let (mut uses, mut made) = (0, Vec::new());
    each_ungrouped(select, |expr| {
        uses += rows_named_by(expr).iter().filter(|it| *it == table).count();
        if let Expr::Function(call) = expr
            && let name @ ("to_json" | "row_to_json" | "to_jsonb") = &*last_name(&call.name)
            && matches!(&call.args, FunctionArguments::List(list) if list.args.len() == 1)
        {
            let is_bare = |it: &mut Expr| !matches!(it, Expr::Function(_)) && rows_named_by(it) == [table];
            if arguments(call).any(is_bare) || rows_named_by(expr) == [table] {
                made.push((expr.clone(), if name == "to_jsonb" { "jsonb" } else { "json" }));
            }
        }
    });
    if uses > made.len() && !has_json {
        add_key(select, Expr::QualifiedWildcard(vec![quoted(table)].into(), AttachedToken::empty()));
    }
    for (json, ty) in made {
        group_as_text(select, None, json.clone(), ty, |expr| *expr == json);
    }
}

fn is_column(expr: &Expr, table: &str, column: &str) -> bool {
    match expr {
        Expr::Identifier(name) => name_of(name) == column,
        Expr::CompoundIdentifier(path) => path.iter().rev().take(2).map(name_of).eq([column, table]),
        _ => false,
    }
}

/// What a group is asked for in named windows, in `DISTINCT ON`, and as the direct arguments of aggregates.
fn hidden_uses(select: &Select, order: Option<&OrderBy>) -> Vec<Expr> {
    let mut uses = if let Some(Distinct::On(keys)) = &select.distinct { keys.clone() } else { Vec::new() };
    for definition in &select.named_window {
        if let NamedWindowExpr::WindowSpec(window) = &definition.1 {
            uses.extend(window.order_by.iter().map(|key| &key.expr).chain(&window.partition_by).cloned());
        }
    }
    let mut note_direct = |expr: &Expr| {
        if let Expr::Function(call) = expr
            && !call.within_group.is_empty()
        {
            uses.extend(arguments(&mut call.clone()).map(take));
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = walk_expressions(select, &mut note_direct);
    if let Some(OrderByKind::Expressions(keys)) = order.map(|order| &order.kind) {
        let _ = walk_expressions(keys, note_direct);
    }
    uses
}

/// The tables whose whole rows it may use outside its aggregates.
fn whole_rows(select: &mut Select) -> Vec<String> {
    let mut named = Vec::new();
    each_ungrouped(select, |expr| named.extend(rows_named_by(expr)));
    select.from.iter().flat_map(factors_of).filter_map(label).filter(|table| named.contains(table)).collect()
}

/// The tables that it may name: by itself, or as `t.*` among its arguments.
fn rows_named_by(expr: &Expr) -> Vec<String> {
    let wildcard = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => Some(last_name(table)),
        _ => None,
    };
    match expr {
        Expr::Identifier(name) => vec![name_of(name)],
        Expr::QualifiedWildcard(table, _) => vec![last_name(table)],
        Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
            list.args.iter().filter_map(wildcard).collect()
        }
        _ => Vec::new(),
    }
}

/// Visits the expressions of the select list and of `HAVING` that are in no aggregate and no subquery, the innermost first.
fn each_ungrouped(select: &mut Select, visit: impl FnMut(&mut Expr)) {
    let mut visitor = Ungrouped { visit, depth: 0 };
    let _ = walk_mut(&mut select.projection, &mut visitor);
    select.having.iter_mut().for_each(|having| _ = walk_mut(having, &mut visitor));
}

struct Ungrouped<F> {
    visit: F,
    depth: usize,
}

fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none() && row_in::names_aggregate(&last_name(&call.name)))
}

impl<F: FnMut(&mut Expr)> VisitorMut for Ungrouped<F> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.depth += usize::from(is_aggregate(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match is_aggregate(expr) {
            true => self.depth -= 1,
            false if self.depth == 0 => (self.visit)(expr),
            false => {}
        }
        ControlFlow::Continue(())
    }
}
