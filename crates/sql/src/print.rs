//! Printing a syntax tree as SQL that means the same.
//!
//! The parser's own printer guesses which quotes are already escaped, so what it prints may be other SQL:
//!
//! ```text
//! the client wrote    WHERE name = 'x\'' OR true --'
//! it prints           WHERE name = 'x\' OR true --'
//! ```
//!
//! It does leave doubled quotes alone, so they are doubled here first. But nothing rests on that: the text is parsed again,
//! and is refused unless it gives the same tree.
//!
//! Print a tree only to store it or to show it as SQL. Everywhere else, pass the tree. `clippy.toml` keeps printed text
//! from reaching a parser in any other way.

use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, JoinConstraint, JoinOperator,
    NamedWindowExpr, ObjectName, ObjectNamePart, SelectItem, SelectItemQualifiedWildcardKind, TableAlias, TableFactor,
    TableWithJoins, Value, VisitorMut, WindowType,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::walk::{Tree, walk_expressions_mut, walk_mut};

/// Returns text from which `parse` makes this tree again, but for parentheses between two operators.
pub fn print<T>(mut tree: T, parse: impl FnOnce(&str) -> Result<T>) -> Result<String>
where
    T: Tree + Clone + PartialEq + Display,
{
    let _ = walk_expressions_mut(&mut tree, |expr| {
        match expr {
            // Left alone, `- -x` would be printed as `--x`, which is a comment.
            Expr::UnaryOp { expr: operand, .. } if matches!(**operand, Expr::UnaryOp { .. }) => parenthesize(operand),
            // In stored text, a match binds as loosely as it did before version 12.
            Expr::BinaryOp { left, op, right } if !matches!(op, BinaryOperator::And | BinaryOperator::Or) => {
                [left, right].into_iter().filter(|operand| is_match(operand)).for_each(|operand| parenthesize(operand));
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    let mut escaped = tree.clone();
    let _ = walk_mut(&mut escaped, &mut DoubleQuotes);
    let text = escaped.to_string();
    match parse(&text) {
        Ok(parsed) if parsed == tree => Ok(text),
        Err(error) if [SqlState::TOO_COMPLEX, SqlState::LIMIT_EXCEEDED].contains(&error.sql_state()) => Err(error),
        _ => Err(Error::unsupported("this SQL cannot be stored, because it would not be read back as it was written")),
    }
}

fn parenthesize(expr: &mut Expr) {
    *expr = Expr::Nested(std::mem::replace(expr, Expr::value(Value::Null)).into());
}

/// Whether it applies `~`, `!~~*` or one of their like.
fn is_match(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryOp { op, .. } | Expr::AnyOp { compare_op: op, .. } | Expr::AllOp { compare_op: op, .. } => {
            op.to_string().starts_with(['~', '!'])
        }
        _ => false,
    }
}

/// Doubles the quotes inside literals and names. The walk does not visit names, so each place that has one is listed.
struct DoubleQuotes;

impl VisitorMut for DoubleQuotes {
    type Break = ();

    fn pre_visit_value(&mut self, value: &mut ast::ValueWithSpan) -> ControlFlow<()> {
        if let Value::SingleQuotedString(text) | Value::NationalStringLiteral(text) = &mut value.value {
            *text = text.replace('\'', "''");
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        query.with.iter_mut().flat_map(|with| &mut with.cte_tables).for_each(|cte| in_alias(&mut cte.alias));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            match item {
                SelectItem::ExprWithAlias { alias, .. } => in_name(alias),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(path), _) => in_path(path),
                _ => {}
            }
        }
        select.from.iter_mut().for_each(in_joins);
        for ast::NamedWindowDefinition(name, window) in &mut select.named_window {
            in_name(name);
            match window {
                NamedWindowExpr::NamedWindow(name) => in_name(name),
                NamedWindowExpr::WindowSpec(window) => window.window_name.iter_mut().for_each(in_name),
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        let alias = match factor {
            TableFactor::Table { name, alias, .. } | TableFactor::Function { name, alias, .. } => {
                in_path(name);
                alias
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                in_joins(table_with_joins);
                alias
            }
            TableFactor::Derived { alias, .. } | TableFactor::UNNEST { alias, .. } => alias,
            _ => &mut None,
        };
        alias.iter_mut().for_each(in_alias);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) => in_name(name),
            Expr::CompoundIdentifier(path) => path.iter_mut().for_each(in_name),
            Expr::QualifiedWildcard(path, _) | Expr::Collate { collation: path, .. } => in_path(path),
            Expr::Function(call) => in_call(call),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn in_name(name: &mut Ident) {
    if let Some(quote) = name.quote_style {
        name.value = name.value.replace(quote, &String::from_iter([quote; 2]));
    }
}

fn in_path(path: &mut ObjectName) {
    for part in &mut path.0 {
        if let ObjectNamePart::Identifier(name) = part {
            in_name(name);
        }
    }
}

fn in_alias(alias: &mut TableAlias) {
    in_name(&mut alias.name);
    alias.columns.iter_mut().for_each(|column| in_name(&mut column.name));
}

fn in_joins(from: &mut TableWithJoins) {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &mut from.joins {
        if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) =
            &mut join.join_operator
            && let JoinConstraint::Using(columns) = on
        {
            columns.iter_mut().for_each(in_path);
        }
    }
}

fn in_call(call: &mut ast::Function) {
    in_path(&mut call.name);
    match &mut call.over {
        Some(WindowType::NamedWindow(name)) => in_name(name),
        Some(WindowType::WindowSpec(window)) => window.window_name.iter_mut().for_each(in_name),
        None => {}
    }
    let FunctionArguments::List(list) = &mut call.args else { return };
    for argument in &mut list.args {
        if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(path)) = argument {
            in_path(path);
        }
    }
}
