//! `(t.*)`, which lists the columns of `t` in a client's text, and is one value in that of an older view.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    Delete, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Insert, ObjectName, Query, Select,
    SelectItem, SelectItemQualifiedWildcardKind, Statement, Update, VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use silt_sql::walk::walk_mut;

use super::names;
use super::syntax::{arguments, call, last_name, quoted, take};

pub(super) fn has_star_before_parenthesis(tokens: &[TokenWithSpan]) -> bool {
    let solid = tokens.iter().map(|it| &it.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    solid.tuple_windows().any(|three| matches!(three, (Token::Period, Token::Mul, Token::RParen)))
}

/// The parser takes no cast after a wildcard, and PostgreSQL dumps a whole row as `t.*::record`. It becomes `coalesce(t.*)`,
/// which is never opened, or `(t.*)` for a function of JSON, which needs the names of its fields.
pub(super) fn with_cast_wildcards_closed(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Token::*;
    let is_cast =
        |four: &[TokenWithSpan]| matches!([0, 1, 2, 3].map(|at| &four[at].token), [Word(_), Period, Mul, DoubleColon]);
    if !tokens.windows(4).any(is_cast) {
        return tokens;
    }
    let (mut closed, mut rest) = (Vec::new(), tokens.into_iter().peekable());
    let mut makes_json = Vec::new();
    while let Some(token) = rest.next() {
        match (closed.last().map(|it: &TokenWithSpan| &it.token), &token.token) {
            (name, LParen) => {
                makes_json.push(matches!(name, Some(Word(name)) if name.value.to_lowercase().contains("json")))
            }
            (_, RParen) => drop(makes_json.pop()),
            _ => {}
        }
        closed.push(token);
        let Some(mut start) = closed.len().checked_sub(4).filter(|&start| is_cast(&closed[start..])) else { continue };
        while start >= 2 && closed[start - 1].token == Period {
            start -= 2;
        }
        closed.insert(closed.len() - 1, TokenWithSpan::wrap(RParen));
        let name = (makes_json.last() != Some(&true)).then(|| Token::make_word("coalesce", None));
        closed.splice(start..start, name.into_iter().chain([LParen]).map(TokenWithSpan::wrap));
        if rest.next_if(|it| matches!(&it.token, Word(word) if word.value.eq_ignore_ascii_case("record"))).is_some() {
            closed.pop();
        }
    }
    closed
}

/// An item such as that of `SELECT DISTINCT (t.*)` lists the columns of `t`, and so does one of `RETURNING` or a field of a row.
/// The parser takes it for one value, the row.
pub(super) struct WildcardOpener;

impl VisitorMut for WildcardOpener {
    type Break = ();

    fn pre_visit_statement(&mut self, statement: &mut Statement) -> ControlFlow<()> {
        if let Statement::Insert(Insert { returning, .. })
        | Statement::Update(Update { returning, .. })
        | Statement::Delete(Delete { returning, .. }) = statement
        {
            returning.iter_mut().flatten().for_each(open_item);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.projection.iter_mut().for_each(open_item);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Tuple(fields) => {
                for field in fields {
                    if let Some(table) = enclosed_wildcard(field) {
                        *field = Expr::QualifiedWildcard(table, AttachedToken::empty());
                    }
                }
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) if last_name(name) == "row" => {
                for field in &mut list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = field
                        && let Some(table) = enclosed_wildcard(value)
                    {
                        *field = FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table));
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn open_item(item: &mut SelectItem) {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
        && let Some(table) = enclosed_wildcard(expr)
    {
        *item = SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), Default::default());
    }
}

/// An older view takes `(t.*)` for one value in those places too. Its text is shown with `coalesce(t.*)`, which means that in a client's text.
pub(crate) fn keep_wildcards_closed(query: &mut Query) {
    fn close(value: &mut Expr) {
        if let (Expr::Nested(_), Some(table)) = (&*value, enclosed_wildcard(value))
            && let Expr::Function(mut coalesce) = call("coalesce", [])
            && let FunctionArguments::List(list) = &mut coalesce.args
        {
            list.args.push(FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)));
            *value = Expr::Function(coalesce);
        }
    }
    struct WildcardCloser;
    impl VisitorMut for WildcardCloser {
        type Break = ();

        fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
            for item in &mut select.projection {
                if let (Some(name), SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) =
                    (names::of_item(item), &mut *item)
                    && enclosed_wildcard(expr).is_some()
                {
                    close(expr);
                    *item = SelectItem::ExprWithAlias { expr: take(expr), alias: quoted(name) };
                }
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            match expr {
                Expr::Tuple(fields) => fields.iter_mut().for_each(close),
                Expr::Function(row) if last_name(&row.name) == "row" => arguments(row).for_each(close),
                _ => {}
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(query, &mut WildcardCloser);
}

/// The `t` of `t.*`, in any number of parentheses.
fn enclosed_wildcard(expr: &Expr) -> Option<ObjectName> {
    match expr {
        Expr::Nested(inner) => enclosed_wildcard(inner),
        Expr::QualifiedWildcard(table, _) => Some(table.clone()),
        _ => None,
    }
}
