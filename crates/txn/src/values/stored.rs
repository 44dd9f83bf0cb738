//! The SQL that the catalog keeps as text: the queries of views, and defaults.
//!
//! Text is stored only if the function that reads it back gives the tree from which it was [printed](silt_sql::print).

#![expect(clippy::disallowed_methods, reason = "what is parsed here was checked when it was printed")]

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, Statement, TableFactor};
use silt_core::catalog::View;
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{ColumnDefault, ColumnType, Error, RelationName, Result};
use silt_sql::print::print;
use silt_sql::types::declared::MAX_VARCHAR;
use silt_sql::walk::{walk, walk_expressions_mut};

pub fn view(query: ast::Query, bound_names: BTreeMap<WrittenName, RelationName>) -> Result<View> {
    Ok(View::new(print(query, query_in)?, bound_names))
}

pub fn query_of(view: &View) -> Result<ast::Query> {
    query_in(&view.query)
}

pub fn default(expr: Expr) -> Result<ColumnDefault> {
    text_of(expr).map(ColumnDefault::Expression)
}

/// The text that [`expression`] reads back.
pub fn text_of(expr: Expr) -> Result<String> {
    if without_refused_sizes(expr.clone())? != expr {
        return Err(Error::invalid(
            SqlState::INVALID_PARAMETER,
            "a cast in the expression has a bad length or precision",
        ));
    }
    print(expr, expression_in)
}

/// A default that ends in spaces, which keeps the kind of string that it was written for. That decides whether a column of
/// another type gets the spaces.
pub fn spaced_default(text: &[u8], written_for: ColumnType) -> Result<ColumnDefault> {
    let mut cast =
        expression_in(if matches!(written_for, ColumnType::Char { .. }) { "''::bpchar" } else { "''::text" })?;
    if let Expr::Cast { expr, .. } = &mut cast {
        **expr = Expr::value(ast::Value::SingleQuotedString(String::from_utf8_lossy(text).into_owned()));
    }
    default(cast)
}

/// Parses the text of a [`ColumnDefault::Expression`]. A default is computed with the names and the rights of whoever
/// writes, so it must name no relation. No new one can, but an old one may have an `ARRAY(SELECT …)`.
pub fn expression(sql: &str) -> Result<Expr> {
    struct RelationFinder;
    impl ast::Visitor for RelationFinder {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
            match factor {
                TableFactor::Table { args: None, .. } => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            }
        }
    }
    let expr = expression_in(sql)?;
    if walk(&expr, &mut RelationFinder).is_break() {
        let refusal = Error::unsupported("a default that reads a table is not supported");
        return Err(refusal.with_hint("Give the column a value, or change its default."));
    }
    without_refused_sizes(expr)
}

fn without_refused_sizes(mut expr: Expr) -> Result<Expr> {
    let respell = |part: &mut Expr| respell_refused_size(part).map_or_else(ControlFlow::Break, ControlFlow::Continue);
    let failure = walk_expressions_mut(&mut expr, respell).break_value();
    failure.map_or(Ok(expr), Err)
}

/// An old default may have a cast to a size that is now refused. This says the same in another way.
fn respell_refused_size(expr: &mut Expr) -> Result<()> {
    use ast::DataType::{CharacterVarying, DoublePrecision, Float, Real, Varchar};
    let Expr::Cast { expr: value, data_type, .. } = expr else { return Ok(()) };
    match data_type {
        Float(ast::ExactNumberInfo::Precision(0)) => *data_type = Real,
        Float(ast::ExactNumberInfo::Precision(54..)) => *data_type = DoublePrecision,
        Varchar(Some(ast::CharacterLength::IntegerLength { length, .. }))
        | CharacterVarying(Some(ast::CharacterLength::IntegerLength { length, .. })) => match *length {
            0 => {
                let mut emptied = expression_in("left(CAST(x AS TEXT), 0)")?;
                let _ = walk_expressions_mut(&mut emptied, |part| {
                    if matches!(part, Expr::Identifier(_)) {
                        std::mem::swap(part, &mut **value);
                    }
                    ControlFlow::<()>::Continue(())
                });
                (**value, *data_type) = (emptied, Varchar(None));
            }
            length if length > MAX_VARCHAR => *data_type = Varchar(None),
            _ => {}
        },
        _ => {}
    }
    Ok(())
}

fn expression_in(sql: &str) -> Result<Expr> {
    if let SetExpr::Select(mut select) = *query_in(&format!("SELECT {sql}"))?.body
        && let Some(SelectItem::UnnamedExpr(expr)) = select.projection.pop()
    {
        return Ok(expr);
    }
    Err(Error::corrupt(format!("{sql} is not an expression")))
}

pub fn query_in(sql: &str) -> Result<ast::Query> {
    match silt_query::parse_stored(sql)? {
        Statement::Query(query) => Ok(*query),
        _ => Err(Error::corrupt(format!("{sql} is not a query"))),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// `@n` stands for a name, and `@s`, `@e` and `@u` for the ways to write a string.
    const QUERIES: &[&str] = &[
        "SELECT @n, @n.@n AS @n, @n.*, count(@n.*), (@n).@n FROM @n.@n AS @n (@n, b) WHERE @n = @s",
        "WITH @n (@n) AS (VALUES (@e), (@u), (N@s)) SELECT * FROM (SELECT 1) @n (@n) ORDER BY @n COLLATE @n",
        "SELECT 1 FROM a JOIN b USING (@n) LEFT JOIN (c FULL JOIN d USING (@n, k)) AS @n ON @n LIKE @s ESCAPE @s",
        "SELECT @n(@s) OVER @n, sum(1) OVER (@n ORDER BY @n) FROM t WINDOW @n AS (PARTITION BY @n), w AS (@n)",
        "SELECT * FROM unnest(ARRAY[@s]) @n (@n), LATERAL @n(@s) @n, json_to_record(@s) AS @n (@n text)",
        "SELECT DATE @s, INTERVAL @s, @s::text, trim(BOTH @s FROM @n), @n AT TIME ZONE @s, @n -> @s ->> @e",
        "SELECT CASE @n WHEN @s THEN @e END FROM t WHERE @n IN (@s, @u) UNION SELECT (SELECT @s AS @n)",
    ];

    fn hostile() -> impl Strategy<Value = String> {
        let pieces = ["'", "\"", "\\", "''", "\"\"", "--", "/*", "*/", "$$", ";", " ", "\n", ")", "a", "é", " OR true"];
        prop::collection::vec(prop::sample::select(pieces.to_vec()), 1..7).prop_map(|pieces| pieces.concat())
    }

    fn filled(template: &str, name: &str, text: &str) -> String {
        let escaped = text.replace('\\', "\\\\").replace('\'', "''");
        template
            .replace("@n", &format!("\"{}\"", name.replace('"', "\"\"")))
            .replace("@s", &format!("'{}'", text.replace('\'', "''")))
            .replace("@e", &format!("E'{escaped}'"))
            .replace("@u", &format!("U&'{escaped}'"))
    }

    proptest! {
        #[test]
        fn hostile_names_and_literals_are_stored_as_they_were_written(name in hostile(), text in hostile()) {
            for template in QUERIES {
                let sql = filled(template, &name, &text);
                let query = query_in(&sql).expect(&sql);
                let stored = view(query.clone(), BTreeMap::new()).expect(&sql);
                prop_assert_eq!(query_of(&stored).unwrap(), query);
            }
            let expr = expression(&filled("lower(@s) || @e || @u", &name, &text)).unwrap();
            let ColumnDefault::Expression(sql) = default(expr.clone()).unwrap() else { panic!() };
            prop_assert_eq!(expression(&sql).unwrap(), expr);
        }
    }

    #[test]
    fn text_that_would_mean_something_else_is_refused() {
        // No type has such a name, so its quotes are not doubled.
        let query = query_in(r#"SELECT 1::"a\"" FROM secrets --""#).unwrap();
        assert_eq!(view(query, BTreeMap::new()).unwrap_err().sql_state().as_str(), "0A000");
    }

    #[test]
    fn a_default_that_is_already_stored_names_no_relation() {
        assert_eq!(expression("ARRAY(SELECT word FROM secrets)").unwrap_err().sql_state().as_str(), "0A000");
        expression("ARRAY(SELECT n FROM generate_series(1, 3) AS n)").unwrap();
    }

    #[test]
    fn text_that_an_earlier_version_stored_keeps_its_meaning() {
        expression("X'41'").unwrap();
        let Expr::BinaryOp { op, .. } = expression("a ~ '^' || b").unwrap() else { panic!() };
        assert_eq!(op, ast::BinaryOperator::PGRegexMatch);
    }

    #[test]
    fn an_old_default_has_no_size_that_is_refused() {
        for (old, read) in [
            ("1::float(0) + 2::float(64) + 3::float(53)", "1::real + 2::double precision + 3::float(53)"),
            ("a::varchar(20000000) || b::varchar(1)", "a::varchar || b::varchar(1)"),
            ("CAST(lower(a) AS varchar(0))", "CAST(left(CAST(lower(a) AS TEXT), 0) AS varchar)"),
        ] {
            assert_eq!(expression(old).unwrap(), expression_in(read).unwrap());
            assert!(default(expression_in(old).unwrap()).is_err());
        }
    }

    /// The refusal must not meet ordinary SQL, whatever the parser learns to read.
    #[test]
    fn every_query_of_the_sql_tests_can_be_stored() {
        let mut count = 0;
        let mut refused = Vec::new();
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../silt/tests/sql")).unwrap() {
            for record in std::fs::read_to_string(file.unwrap().path()).unwrap().split("\n\n") {
                let mut lines = record.lines().skip_while(|line| !line.starts_with("query "));
                let succeeds = lines.next().is_some_and(|heading| !heading.starts_with("query error"));
                let sql = Vec::from_iter(lines.take_while(|&line| line != "----")).join("\n");
                let (true, Ok(Statement::Query(query))) = (succeeds, silt_query::parse(&sql)) else { continue };
                count += 1;
                let writes = matches!(*query.body, SetExpr::Insert(_) | SetExpr::Merge(_));
                refused.extend((!writes && view(*query, BTreeMap::new()).is_err()).then_some(sql));
            }
        }
        assert!(count > 500 && refused.is_empty(), "of {count} queries, these are refused: {refused:#?}");
    }
}
