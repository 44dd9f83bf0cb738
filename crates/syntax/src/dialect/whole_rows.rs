//! A table's whole row as a value: `t.*` inside an expression, or a bare `t` where no column has that name.
//!
//! The row that an outer join makes up for a missing partner is null, which differs from a row whose fields are all
//! null. So the value is made below the joins, as one more column of the table:
//!
//! ```text
//! SELECT max(b::text)        FROM a LEFT JOIN b ON …
//! SELECT max(b."row"::text)  FROM a LEFT JOIN (SELECT *, ROW(b.id, b.v) AS "row" FROM b) AS b ON …
//! ```
//!
//! `count(b.*)` only asks whether the row is there, so it reads a constant instead. Inside a row, `ROW(b.*, 1)`
//! stands for the list of `b`'s columns. A row value does not know the names of its fields, so a function that makes
//! JSON of one reads a column that has the row as JSON already. The row of a function of one column is that column.
//!
//! A view sees a table that has been altered through a subquery of its old columns. The whole row still has the present ones.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    DataType, Distinct, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
    GroupByExpr, OrderByKind, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableAlias,
    TableFactor, TableWithJoins, Value, Visitor, VisitorMut,
};
use itertools::Itertools;
use silt_core::{Error, HIDDEN_KEY, Result};
use silt_sql::walk::{walk, walk_expressions_mut, walk_mut};

use super::key_groups::{PRESENCE_COLUMN, shows_altered_table};
use super::namesakes::as_written;
use super::{inner_names, rows};
use crate::tree::columns::{NameLookup, Visible, VisibleColumns, columns_before, label};
use crate::tree::names;
use crate::tree::scopes::Scopes;
use crate::tree::syntax::{
    arguments, call, cast, flow, is_volatile, last_name, name_of, outcome, quoted, select_from, string, string_in, take,
};

const ROW_COLUMN: &str = "whole row";
const JSON_COLUMN: &str = "row as json";

fn may_have_one(query: &Query) -> bool {
    let mut survey = Survey::default();
    let _ = walk(query, &mut survey);
    survey.has_wildcard || !survey.tables.is_disjoint(&survey.bare_names)
}

pub fn spell_out(query: &mut Query, relations: &dyn NameLookup) -> Result<()> {
    if !may_have_one(query) {
        return Ok(());
    }
    let mut rewriter = WholeRowRewriter {
        columns: VisibleColumns::new(relations),
        scopes: Scopes::default(),
        misplaced: HashSet::new(),
    };
    outcome(walk_mut(query, &mut rewriter))?;
    outcome(walk_expressions_mut(query, |expr| match field_access(expr) {
        Some((_, name)) if rewriter.misplaced.contains(name) => ControlFlow::Break(Error::unsupported(format!(
            "the column \"{name}\" of a whole row can be read only in the query that reads its table"
        ))),
        _ => ControlFlow::Continue(()),
    }))
}

/// The row and the name in `(row).name`.
fn field_access(expr: &mut Expr) -> Option<(&Expr, &str)> {
    let Expr::Function(function) = expr else { return None };
    let is_access = last_name(&function.name) == "get_field";
    let (row, name) = arguments(function).collect_tuple().filter(|_| is_access)?;
    Some((row, string_in(name)?))
}

/// What shows that a query may use a whole row. Most do not, and are spared the listing of their columns.
#[derive(Default)]
struct Survey {
    has_wildcard: bool,
    tables: HashSet<String>,
    bare_names: HashSet<String>,
}

impl Visitor for Survey {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.tables.extend(label(factor).into_iter().flat_map(|label| [as_written(&label).to_owned(), label]));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(ident) => self.bare_names.extend([name_of(ident)]),
            Expr::Function(function) if makes_json(function) => self.has_wildcard = true,
            other => self.has_wildcard |= rows::has_table_wildcard(other),
        }
        ControlFlow::Continue(())
    }
}

struct WholeRowRewriter<'a> {
    columns: VisibleColumns<'a>,
    /// The columns of each enclosing `SELECT`, innermost last, or `None` where they cannot be listed.
    scopes: Scopes<Option<Vec<Visible>>>,
    /// The names of columns, such as `f1`, that the value of their row has for another field.
    misplaced: HashSet<String>,
}

impl VisitorMut for WholeRowRewriter<'_> {
    type Break = Error;

    /// `ORDER BY` lies outside its `SELECT` in the tree, so the two are spelled out together here.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        // A query has no columns of its own. If those of its `WITH` cannot be listed, no name in it is certain.
        self.scopes.push(self.columns.enter(query).ok().map(|()| Vec::new()));
        if let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by)
            && let OrderByKind::Expressions(keys) = &mut order.kind
        {
            flow(self.enter(select, keys.iter_mut().map(|key| &mut key.expr).collect()))?;
            self.scopes.pop();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.columns.leave();
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.scopes.enter_item(factor, |columns| columns.as_ref().map(|columns| columns_before(factor, columns)));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.scopes.leave_item(factor);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(self.enter(select, Vec::new()))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }
}

impl WholeRowRewriter<'_> {
    /// Opens the scope of a `SELECT`, and spells out the whole rows of its own tables.
    fn enter(&mut self, select: &mut Select, order: Vec<&mut Expr>) -> Result<()> {
        self.scopes.push(self.columns.of_from(&mut select.from).ok());
        let Some(scopes) = self.scopes.iter().map(Option::as_deref).collect::<Option<Vec<_>>>() else { return Ok(()) };
        let own = scopes[scopes.len() - 1];
        let mut references = References {
            own,
            scopes: &scopes,
            lister: &mut self.columns,
            subquery_depth: 0,
            hidden: None,
            used: HashSet::new(),
            uses_json: false,
        };

        // As a key, a bare name means a result column before it means a table.
        let results: HashSet<_> = select.projection.iter().filter_map(names::of_item).collect();
        let mut keys = order;
        if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
            keys.extend(groups);
        }
        if let Some(Distinct::On(distinct)) = &mut select.distinct {
            keys.extend(distinct);
        }
        keys.retain(|key| !matches!(key, Expr::Identifier(ident) if results.contains(&name_of(ident))));
        for expr in keys.into_iter().chain(&mut select.selection).chain(&mut select.having) {
            outcome(walk_mut(expr, &mut references))?;
        }
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(table) = references.table_named_by(expr)
            {
                *item = SelectItem::ExprWithAlias { expr: take(expr), alias: quoted(as_written(&table)) };
            }
            outcome(walk_mut(item, &mut references))?;
        }
        outcome(walk_mut(&mut select.from, &mut references))?;

        for table in &references.used {
            let names = Vec::from_iter(references.fields_of(table).map(|column| &column.name));
            let fields = names.iter().zip(1..).map(|(&name, number)| (name, format!("f{number}")));
            let misplaced = fields.filter(|(name, field)| *name != field && names.contains(&field));
            self.misplaced.extend(misplaced.map(|(_, field)| field));
        }
        if !references.used.is_empty() {
            list_wildcards(&mut select.projection, own);
            select.from.iter_mut().try_for_each(|joins| add_rows(joins, &mut references))?;
        }
        Ok(())
    }
}

/// Replaces the whole rows that one `SELECT` and its subqueries mention of its tables.
struct References<'a, 'r> {
    own: &'a [Visible],
    scopes: &'a [&'a [Visible]],
    lister: &'a mut VisibleColumns<'r>,
    subquery_depth: usize,
    /// In a subquery that may mention such a row: the names that have another meaning somewhere in it.
    hidden: Option<HashSet<String>>,
    /// The tables that need the extra columns.
    used: HashSet<String>,
    uses_json: bool,
}

impl References<'_, '_> {
    fn is_hidden(&self, name: &str) -> bool {
        self.hidden.as_ref().is_some_and(|hidden| hidden.contains(name))
    }

    fn table_named_by(&self, expr: &Expr) -> Option<String> {
        let is_column = |name: &str| self.scopes.iter().copied().flatten().any(|column| column.name == name);
        let name = match expr {
            Expr::QualifiedWildcard(table, _) => last_name(table),
            Expr::Identifier(ident) if !is_column(&name_of(ident)) => name_of(ident),
            _ => return None,
        };
        if self.is_hidden(&name) {
            return None;
        }
        // A bare name has been left as it was written, since it might have been a column's.
        let tables = self.own.iter().filter_map(|column| column.table.as_ref());
        tables.filter(|table| **table == name || as_written(table) == name).all_equal_value().ok().cloned()
    }

    /// The target of an `UPDATE` or a `DELETE` shows its hidden key, which is still no part of its rows.
    fn hidden_key_of(&self, table: &str) -> Option<Expr> {
        let is_it = |column: &&Visible| column.table.as_deref() == Some(table) && column.name == HIDDEN_KEY;
        self.own.iter().find(is_it).map(|column| column.expr.clone())
    }

    fn fields_of(&self, table: &str) -> impl Iterator<Item = &Visible> + Clone {
        self.own.iter().filter(move |column| column.table.as_deref() == Some(table) && column.name != HIDDEN_KEY)
    }

    fn columns_of(&self, table: &str) -> Result<Vec<Expr>> {
        let columns = self.fields_of(table);
        if !columns.clone().map(|column| &column.name).all_unique() {
            return Err(Error::unsupported(format!(
                "the row of \"{table}\" is no value, as its columns' names repeat"
            )));
        }
        Ok(columns.map(|column| column.expr.clone()).collect())
    }

    /// The column that a bare name means, if it is the name of a function of one column.
    fn scalar_named_by(&self, expr: &Expr) -> Option<Expr> {
        let Expr::Identifier(ident) = expr else { return None };
        let (name, mut columns) = (name_of(ident), self.scopes.iter().rev().copied().flatten());
        if self.is_hidden(&name) || columns.clone().any(|column| column.name == name) {
            return None;
        }
        columns.find(|column| column.table.as_ref() == Some(&name)).filter(|it| it.is_scalar).map(|it| it.expr.clone())
    }

    /// The column that `(t).name` means.
    fn field_named_by(&self, expr: &mut Expr) -> Option<Expr> {
        let (row, name) = field_access(expr)?;
        let table = self.table_named_by(row)?;
        self.fields_of(&table).find(|column| column.name == name && !column.is_scalar).map(|column| column.expr.clone())
    }

    /// Makes JSON of the row that an argument is, or that it collects. Returns whether there was one.
    fn replace_with_json(&mut self, argument: &mut Expr) -> bool {
        const COLLECTORS: [&str; 4] = ["array_agg", "array_sort", "rectangular", "named_cast"];
        spell_table_arguments(argument);
        // Distinct rows are told apart and sorted as rows, and not by the texts of their JSON.
        if let Some(json) =
            collected_if_distinct(argument).filter(|it| !is_volatile(it) && !matches!(it, Expr::Array(_)))
        {
            let row = json.clone();
            if !self.replace_with_json(json) {
                return false;
            }
            *json = call("record", [row, cast(take(json), DataType::Text)]);
            let sort = first_argument(argument, "named_cast").map(take);
            let Some(Expr::Function(mut sort)) = sort else { unreachable!("it was matched above") };
            *argument = call("json_of_distinct_rows", arguments(&mut sort).map(take).chain([string("DISTINCT")]));
            return true;
        }
        match argument {
            _ if self.scalar_named_by(argument).is_some() => false,
            _ if self.table_named_by(argument).is_some() => {
                self.uses_json = true;
                self.replace(argument, JSON_COLUMN);
                true
            }
            Expr::Nested(inner) => self.replace_with_json(inner),
            Expr::Array(array) => {
                array.elem.iter_mut().fold(false, |any, element| self.replace_with_json(element) | any)
            }
            Expr::Function(function) if COLLECTORS.contains(&&*last_name(&function.name)) => {
                arguments(function).next().is_some_and(|collected| self.replace_with_json(collected))
            }
            _ => {
                let Some(fields) = rows::fields_of(argument) else { return false };
                if fields.iter().any(|field| matches!(field, Expr::QualifiedWildcard(..))) {
                    return false;
                }
                let named = (1..).zip(fields).map(|(number, field)| (format!("f{number}"), take(field)));
                *argument = json_of_row(named.collect());
                true
            }
        }
    }

    fn replace(&mut self, expr: &mut Expr, column: &str) {
        if let Some(scalar) = self.scalar_named_by(expr) {
            *expr = scalar;
        } else if let Some(table) = self.table_named_by(expr) {
            *expr = Expr::CompoundIdentifier(vec![quoted(&table), quoted(column)]);
            self.used.insert(table);
        }
    }

    fn spell(&mut self, expr: &mut Expr) -> Result<()> {
        spell_table_arguments(expr);
        if let Some(column) = self.field_named_by(expr) {
            *expr = column;
        }
        if let Expr::Function(function) = expr
            && makes_json(function)
            && arguments(function).fold(false, |any, argument| self.replace_with_json(argument) | any)
            && last_name(&function.name) == "json_from_collected"
        {
            function.name = quoted("json_from_collected_rows").into();
        }
        if let Expr::Function(function) = expr
            && let FunctionArguments::List(list) = &mut function.args
        {
            let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
            if last_name(&function.name) == "count" && !is_distinct {
                arguments(function).for_each(|counted| self.replace(counted, PRESENCE_COLUMN));
            }
        }
        if let Some(fields) = rows::fields_of(expr)
            && fields.iter().any(|field| matches!(field, Expr::QualifiedWildcard(..)))
        {
            let listed = fields.into_iter().map(|field| match self.table_named_by(field) {
                Some(table) if matches!(field, Expr::QualifiedWildcard(..)) => self.columns_of(&table),
                _ => Ok(vec![take(field)]),
            });
            *expr = Expr::Tuple(listed.flatten_ok().try_collect()?);
        }
        self.replace(expr, ROW_COLUMN);
        Ok(())
    }
}

/// The `x` of what `collectors.rs` has made of `array_agg(DISTINCT x)`.
fn collected_if_distinct(expr: &mut Expr) -> Option<&mut Expr> {
    first_argument(first_argument(first_argument(expr, "named_cast")?, "array_sort")?, "array_agg")
}

fn first_argument<'a>(expr: &'a mut Expr, function: &str) -> Option<&'a mut Expr> {
    match expr {
        Expr::Function(call) if last_name(&call.name) == function => arguments(call).next(),
        _ => None,
    }
}

/// The parser has another form for `t.*` as an argument. This gives it the usual one.
fn spell_table_arguments(expr: &mut Expr) {
    if let Expr::Function(function) = expr {
        spell_tables_in(function);
    }
}

pub(super) fn spell_tables_in(function: &mut Function) {
    let FunctionArguments::List(list) = &mut function.args else { return };
    for argument in &mut list.args {
        if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) = argument {
            let wildcard = Expr::QualifiedWildcard(table.clone(), AttachedToken::empty());
            *argument = FunctionArg::Unnamed(FunctionArgExpr::Expr(wildcard));
        }
    }
}

fn makes_json(function: &Function) -> bool {
    let name = last_name(&function.name);
    ["to_json", "to_jsonb", "row_to_json", "array_to_json", "json_from_collected", "json_of_row"].contains(&&*name)
        || name.starts_with("json_build_")
        || name.starts_with("jsonb_build_")
}

fn json_of_row(fields: Vec<(String, Expr)>) -> Expr {
    call("json_of_row", fields.into_iter().flat_map(|(name, value)| [string(names::shown(&name)), value]))
}

impl VisitorMut for References<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if self.subquery_depth == 0 {
            let mut survey = Survey::default();
            let _ = walk(query, &mut survey);
            let mut rows = &survey.bare_names - &survey.tables;
            rows.retain(|name| {
                let name = Expr::Identifier(quoted(name));
                self.table_named_by(&name).is_some() && self.scalar_named_by(&name).is_none()
            });
            if !rows.is_empty() {
                let columns = inner_names::of(query, self.lister).filter(|columns| !rows.is_subset(columns));
                self.hidden = columns.map(|columns| &columns | &survey.tables);
            }
        }
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.subquery_depth -= 1;
        self.hidden.take_if(|_| self.subquery_depth == 0);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if self.subquery_depth == 0 || self.hidden.is_some() {
            flow(self.spell(expr))
        } else {
            ControlFlow::Continue(())
        }
    }
}

/// Replaces `*` and `t.*` in a select list by the columns that they meant before any were added.
fn list_wildcards(items: &mut Vec<SelectItem>, columns: &[Visible]) {
    for item in std::mem::take(items) {
        let table = match &item {
            SelectItem::Wildcard(_) => None,
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _)
                if columns.iter().any(|column| column.table == Some(last_name(table))) =>
            {
                Some(last_name(table))
            }
            _ => {
                items.push(item);
                continue;
            }
        };
        let listed = columns.iter().filter(|column| table.is_none() || column.table == table);
        items.extend(listed.map(|column| SelectItem::UnnamedExpr(column.expr.clone())));
    }
}

/// Wraps each table whose whole row is used in a subquery that adds the extra columns.
fn add_rows(joins: &mut TableWithJoins, references: &mut References<'_, '_>) -> Result<()> {
    for factor in std::iter::once(&mut joins.relation).chain(joins.joins.iter_mut().map(|join| &mut join.relation)) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            add_rows(table_with_joins, references)?;
        }
        let Some(table) = label(factor).filter(|table| references.used.contains(table)) else { continue };
        if let TableFactor::Derived { subquery, .. } = factor
            && let SetExpr::Select(select) = &mut *subquery.body
            && shows_altered_table(select)
        {
            let fields = references.lister.of_from(&mut select.from)?;
            select.projection.extend(row_columns(fields.iter(), references.uses_json));
            continue;
        }
        let columns = references.columns_of(&table)?;
        // PostgreSQL would name the fields as the table does, and not as the alias does.
        if references.uses_json
            && matches!(factor, TableFactor::Table { alias: Some(alias), .. } if !alias.columns.is_empty())
        {
            return Err(Error::unsupported(format!("to make JSON of \"{table}\", rename its columns in a subquery")));
        }
        let added = row_columns(references.fields_of(&table), references.uses_json);
        let columns = columns.into_iter().chain(references.hidden_key_of(&table));
        let mut inner = factor.clone();
        let lateral =
            if let TableFactor::Derived { lateral, .. } = &mut inner { std::mem::take(lateral) } else { false };
        *factor = TableFactor::Derived {
            lateral,
            subquery: select_from(columns.map(SelectItem::UnnamedExpr).chain(added).collect(), inner)?,
            alias: Some(TableAlias { explicit: true, name: quoted(table), columns: Vec::new(), at: None }),
            sample: None,
        };
    }
    Ok(())
}

/// The extra columns of a table that has these fields.
fn row_columns<'a>(fields: impl Iterator<Item = &'a Visible> + Clone, with_json: bool) -> Vec<SelectItem> {
    let row = Expr::Tuple(fields.clone().map(|field| field.expr.clone()).collect());
    let mut added = vec![(row, ROW_COLUMN), (Expr::value(Value::Boolean(true)), PRESENCE_COLUMN)];
    if with_json {
        added.push((json_of_row(fields.map(|field| (field.name.clone(), field.expr.clone())).collect()), JSON_COLUMN));
    }
    added.into_iter().map(|(expr, name)| SelectItem::ExprWithAlias { expr, alias: quoted(name) }).collect()
}
