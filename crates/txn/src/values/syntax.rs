//! Reading names out of parsed statements, and putting together the queries that writes run.
//!
//! Those are built as trees, never as text: printing a tree and parsing it again does not always give it back.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, ObjectName, SelectItem, SetExpr, Statement, TableWithJoins};
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, no_such_relation};
use silt_core::{Column, Error, RelationName, Result, SequenceKind};
use silt_sql::walk::walk_expressions;

pub fn refuse(is_used: bool, feature: impl std::fmt::Display) -> Result<()> {
    if is_used { Err(unsupported(feature)) } else { Ok(()) }
}

pub fn unsupported(feature: impl std::fmt::Display) -> Error {
    Error::unsupported(format!("{feature} is not supported"))
}

/// Refuses a feature that names rows by their keys, if the table has no primary key.
pub fn require_key(table: &Table, feature: &str) -> Result<()> {
    let refusal = || Error::unsupported(format!("{feature} needs a primary key, and {} has none", table.name));
    if table.schema.has_hidden_key() { Err(refusal()) } else { Ok(()) }
}

pub fn syntax_error(message: impl ToString) -> Error {
    Error::invalid(SqlState::SYNTAX_ERROR, message)
}

/// Names that are not quoted are lower case.
pub fn name(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub fn parts(object: &ObjectName) -> Vec<String> {
    object.0.iter().filter_map(|part| part.as_ident().map(name)).collect()
}

pub fn written(object: &ObjectName) -> Result<WrittenName> {
    WrittenName::from_parts(&parts(object))
}

pub fn table(catalog: &Catalog, name: &RelationName) -> Result<Arc<Table>> {
    match catalog.names.get(name) {
        Some(Relation::Table(id)) => Ok(catalog.tables[id].clone()),
        Some(Relation::View(_)) => Err(unsupported(format_args!("writing to the view \"{name}\""))),
        None => Err(no_such_relation(name)),
    }
}

/// A column's index.
pub fn column(table: &Table, name: &str) -> Result<usize> {
    let mut unshown = table.schema.unshown_columns().iter().filter(|column| column.name == name);
    unshown.try_for_each(|column| table.check_not_held(column))?;
    table
        .schema
        .visible_columns()
        .iter()
        .position(|column| column.name == name)
        .ok_or_else(|| no_such_column(&table.name, name))
}

pub fn no_such_column(relation: &RelationName, name: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{relation}\" does not exist"))
}

pub fn columns(table: &Table, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        // They usually come in the table's order.
        let (name, next) = (name.as_ref(), indexes.last().map_or(0, |last| last + 1));
        let is_next = table.schema.visible_columns().get(next).is_some_and(|column| column.name == name);
        let index = if is_next { next } else { column(table, name)? };
        if indexes.contains(&index) {
            let message = format!("column \"{name}\" of relation \"{}\" is given more than once", table.name);
            return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, message));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

/// The same for a source, which may also name its table's [hidden columns](silt_core::marks).
pub fn stored_columns(table: &Table, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Vec<usize>> {
    let (columns, mut next) = (&table.schema.columns, 0);
    let mut find = |name: &str| {
        let index = (next..columns.len()).chain(0..next).find(|&index| columns[index].name == name);
        index.inspect(|index| next = index + 1).ok_or_else(|| no_such_column(&table.name, name))
    };
    names.into_iter().map(|name| find(name.as_ref())).collect()
}

/// `SET a = x, (b, c) = (y, z)` as column indexes and expressions.
pub fn assignments<'a>(table: &Table, list: &'a [ast::Assignment]) -> Result<Vec<(usize, &'a Expr)>> {
    let mut pairs = Vec::new();
    for assignment in list {
        match (&assignment.target, &assignment.value) {
            (ast::AssignmentTarget::ColumnName(name), value) => pairs.push((name, value)),
            (ast::AssignmentTarget::Tuple(names), Expr::Tuple(values)) if names.len() == values.len() => {
                pairs.extend(names.iter().zip(values));
            }
            _ => return Err(unsupported("assigning several columns from anything but as many expressions")),
        }
    }
    let indexes = columns(table, pairs.iter().map(|(name, _)| parts(name).join(".")))?;
    let assignments: Vec<_> = indexes.into_iter().zip(pairs.into_iter().map(|(_, value)| value)).collect();
    for &(index, value) in &assignments {
        require_one_row(value, "SET")?;
        let column = &table.schema.columns[index];
        if column.counter().is_some_and(|it| it.kind == SequenceKind::Always) && !is_default_keyword(value) {
            return Err(generated_always(column));
        }
    }
    Ok(assignments)
}

/// Refuses a function that would make several rows of the one that is being written, or that would read the others. A write
/// takes its rows a batch at a time, and computes some of them again after a conflict.
pub fn require_one_row(value: &Expr, clause: &str) -> Result<()> {
    refuse_aggregates(value, clause)?;
    let refusal = || Error::unsupported(format!("set-returning functions are not allowed in {clause}"));
    if silt_query::returns_set(value) { Err(refusal()) } else { Ok(()) }
}

/// Refuses an aggregate or a window function, which would see whatever rows happen to be computed together.
pub fn refuse_aggregates(value: &Expr, clause: &str) -> Result<()> {
    let refusal = |state, kind| Err(Error::invalid(state, format!("{kind} functions are not allowed in {clause}")));
    if silt_query::has_own_call(value, |call| call.over.is_some()) {
        refusal(SqlState::WINDOWING_ERROR, "window")
    } else if silt_query::has_own_call(value, silt_query::is_aggregate) {
        refusal(SqlState::GROUPING_ERROR, "aggregate")
    } else {
        Ok(())
    }
}

/// Whether it may give another value each time that it is computed.
pub fn is_volatile(expr: &Expr) -> bool {
    let functions = ["random", "gen_random_uuid", "clock_timestamp"];
    let found = walk_expressions(expr, |part| match part {
        Expr::Function(call) if parts(&call.name).last().is_some_and(|name| functions.contains(&&**name)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

pub fn generated_always(column: &Column) -> Error {
    let message = format!("column \"{}\" is GENERATED ALWAYS, so it can only be given DEFAULT", column.name);
    Error::invalid(SqlState::GENERATED_ALWAYS, message)
}

pub fn is_default_keyword(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn field(relation: &str, column: &Column) -> Expr {
    Expr::CompoundIdentifier(vec![quoted(relation), quoted(&column.name)])
}

/// Parses a query whose text is fixed. Names and values are then put in its tree.
#[expect(clippy::disallowed_methods, reason = "the text is fixed")]
pub fn query(sql: &'static str) -> ast::Query {
    match silt_query::parse(sql) {
        Ok(Statement::Query(query)) => *query,
        _ => panic!("{sql} is not a query"),
    }
}

pub fn select_of(query: &mut ast::Query) -> &mut ast::Select {
    match &mut *query.body {
        SetExpr::Select(select) => select,
        _ => panic!("the queries that writes build are plain SELECTs"),
    }
}

/// `relation AS alias`, for a `FROM`. The name has its schema, so neither a `WITH` query nor the search path can hide it.
pub fn from(relation: impl Into<RelationName>, alias: &str) -> TableWithJoins {
    let relation = relation.into();
    silt_query::table_named(vec![quoted(relation.schema()), quoted(relation.name())].into(), Some(self::alias(alias)))
}

/// The name of rows that a statement hands to its own query. It is in a schema where no table can be, so no view is bound to it.
pub fn private_name(name: &str) -> RelationName {
    RelationName::new("silt", name)
}

pub fn alias(name: &str) -> ast::TableAlias {
    ast::TableAlias { explicit: true, name: quoted(name), columns: Vec::new(), at: None }
}

/// `(query) AS alias`.
pub fn derived(query: ast::Query, alias: ast::TableAlias) -> ast::TableFactor {
    ast::TableFactor::Derived { lateral: false, subquery: query.into(), alias: Some(alias), sample: None }
}

/// `SELECT * FROM from`.
pub fn select_all(from: TableWithJoins) -> ast::Query {
    let mut query = query("SELECT *");
    select_of(&mut query).from.push(from);
    query
}

pub fn select(outputs: Vec<Expr>, from: Vec<TableWithJoins>, filter: Option<Expr>) -> ast::Query {
    static BARE: LazyLock<ast::Query> = LazyLock::new(|| query("SELECT 1"));
    let mut query = BARE.clone();
    let select = select_of(&mut query);
    // The same expression may come twice, and DataFusion wants names to differ.
    let item = |(index, expr)| SelectItem::ExprWithAlias { expr, alias: quoted(&format!("output {index}")) };
    (select.projection, select.from, select.selection) =
        (outputs.into_iter().enumerate().map(item).collect(), from, filter);
    query
}
