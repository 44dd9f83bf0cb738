//! The catalog functions that need a query to answer, respelled with that query.
//!
//! A function cannot wait for other nodes, but a scan of a `silt` table can. So `pg_table_size(t)`, which knows the size of
//! the base files, is given the size of the delta as a subquery. A function that returns rows becomes its query. In each,
//! `$1` stands for the argument, and every name that the argument could see has a space in it, so that it captures none.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, TableAlias, TableFactor, Value, VisitorMut,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::{walk_expressions, walk_mut};

use crate::tree::parse::{parse, too_complex};
use crate::tree::relation_arguments::relation_argument;
use crate::tree::syntax::{MAX_COPIED_BYTES, arguments, call, cast, flow, last_name, literal, outcome, quoted, take};

const DELTA_OF_TABLE: &str = r#"
    SELECT sum("delta bytes") FROM (SELECT oid, delta_bytes FROM silt.tables) AS "delta sizes" ("table oid", "delta bytes")
    WHERE "table oid" = ($1)::regclass"#;

const DELTA_OF_DATABASE: &str = "SELECT sum(delta_bytes) FROM silt.tables";

const KEYWORDS: &str = "SELECT word, 'R' AS catcode, false AS barelabel, 'reserved' AS catdesc FROM silt.keywords";

const OPTIONS: &str = "
    SELECT split_part(item, '=', 1) AS option_name, substr(item, strpos(item, '=') + 1) AS option_value
    FROM unnest($1) AS options (item)";

const GRANTS: &str = "
    SELECT to_regrole(split_part(item, '/', -1))::oid AS grantor,
           coalesce(to_regrole(nullif(split_part(item, '=', 1), ''))::oid, 0) AS grantee, privilege_type, false AS is_grantable
    FROM unnest($1) AS items (item),
         (VALUES ('a', 'INSERT'), ('r', 'SELECT'), ('w', 'UPDATE'), ('d', 'DELETE'), ('D', 'TRUNCATE'), ('x', 'REFERENCES'),
                 ('t', 'TRIGGER'), ('X', 'EXECUTE'), ('U', 'USAGE'), ('C', 'CREATE'), ('T', 'TEMPORARY'), ('c', 'CONNECT'))
         AS privileges (letter, privilege_type)
    WHERE strpos(split_part(split_part(item, '=', -1), '/', 1), letter) > 0";

pub fn spell_out(query: &mut ast::Query) -> Result<()> {
    struct Calls;
    impl VisitorMut for Calls {
        type Break = Error;

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
            flow(add_delta(expr))
        }

        fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
            flow(respell_factor(factor))
        }
    }
    outcome(walk_mut(query, &mut Calls))
}

fn add_delta(expr: &mut Expr) -> Result<()> {
    let Expr::Function(function) = expr else { return Ok(()) };
    // Digits are an OID only in a quoted literal, and the cast knows that.
    if let Some(relation) = relation_argument(function).filter(|it| literal(it).is_none()) {
        *relation = cast(take(relation), ast::DataType::Regclass);
    }
    let name = last_name(&function.name);
    let body = match &*name {
        "pg_table_size" | "pg_relation_size" | "pg_total_relation_size" => DELTA_OF_TABLE,
        "pg_database_size" | "pg_tablespace_size" => DELTA_OF_DATABASE,
        _ => return Ok(()),
    };
    let object = arguments(function).next().map(take).ok_or_else(|| wrong_arguments(&name))?;
    if object.to_string().len() > MAX_COPIED_BYTES {
        return Err(too_complex());
    }
    let delta = Expr::Subquery(with_argument(body, Some(&object))?);
    *expr = call(&name, [object, delta]);
    Ok(())
}

fn respell_factor(factor: &mut TableFactor) -> Result<()> {
    let (TableFactor::Table { name, args: Some(ast::TableFunctionArgs { args, .. }), alias, with_ordinality, .. }
    | TableFactor::Function { name, args, alias, with_ordinality, .. }) = factor
    else {
        return Ok(());
    };
    let name = last_name(name);
    let (body, argument) = match (&*name, &args[..]) {
        _ if *with_ordinality => return Ok(()),
        ("pg_get_keywords", []) => (KEYWORDS, None),
        ("pg_options_to_table", [FunctionArg::Unnamed(FunctionArgExpr::Expr(options))]) => (OPTIONS, Some(options)),
        ("aclexplode", [FunctionArg::Unnamed(FunctionArgExpr::Expr(acl))]) => (GRANTS, Some(acl)),
        _ => return Ok(()),
    };
    let varies = |expr: &Expr| match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let lateral = argument.is_some_and(|argument| walk_expressions(argument, varies).is_break());
    let subquery = with_argument(body, argument)?;
    let alias = alias.take().unwrap_or(TableAlias { explicit: true, name: quoted(name), columns: vec![], at: None });
    *factor = TableFactor::Derived { lateral, subquery, alias: Some(alias), sample: None };
    Ok(())
}

fn with_argument(body: &str, argument: Option<&Expr>) -> Result<Box<ast::Query>> {
    struct Substitution<'a>(Option<&'a Expr>);
    impl VisitorMut for Substitution<'_> {
        type Break = Error;

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
            if let (Expr::Value(_), Some(Value::Placeholder(_)), Some(argument)) = (&*expr, literal(expr), self.0) {
                *expr = argument.clone();
            }
            ControlFlow::Continue(())
        }
    }
    #[expect(clippy::disallowed_methods, reason = "the text is fixed")]
    let ast::Statement::Query(mut query) = parse(body)? else { unreachable!("each body is a query") };
    outcome(walk_mut(&mut query, &mut Substitution(argument))).map(|()| query)
}

fn wrong_arguments(function: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_FUNCTION, format!("function {function}() does not exist"))
}
