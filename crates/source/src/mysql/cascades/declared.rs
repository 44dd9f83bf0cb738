//! Finds the foreign keys whose cascades can reach a table.
//!
//! A user who may only read is not shown constraints in `information_schema`, so they come from `SHOW CREATE TABLE`.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::ast::{Ident, ReferentialAction};
use datafusion::sql::sqlparser::dialect::MySqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use silt_core::Result;
use silt_core::catalog::{CascadeColumn, KeyAction, KeyComparison, OriginCascade};

use crate::mysql::connection::{MysqlConnection, identifier, literal};

/// In these, two plain texts are equal only if they differ by nothing but case and trailing spaces. Some languages' have more rules.
const USUAL_COLLATIONS: [&str; 13] = [
    "bin",
    "nopad_bin",
    "general_ci",
    "swedish_ci",
    "unicode_ci",
    "unicode_520_ci",
    "0900_ai_ci",
    "0900_as_ci",
    "0900_as_cs",
    "0900_bin",
    "uca1400_ai_ci",
    "uca1400_as_ci",
    "uca1400_as_cs",
];

#[derive(Debug, PartialEq)]
struct WrittenKey {
    columns: Vec<String>,
    parent: [String; 2],
    parent_columns: Vec<String>,
    on_delete: KeyAction,
    on_update: KeyAction,
}

/// Its name, the name of its type, its type in full, and its collation.
type CatalogColumn = [String; 4];

/// Adds to `obstacles` whatever keeps them from being known.
pub(in crate::mysql) async fn reaching(
    origin: &mut MysqlConnection,
    table: [String; 2],
    obstacles: &mut Vec<String>,
) -> Result<Vec<OriginCascade>> {
    let (mut cascades, mut seen) = (BTreeSet::new(), BTreeSet::from([table.clone()]));
    let mut unread = vec![table];
    while let Some(child) = unread.pop() {
        let sql = format!("SHOW CREATE TABLE {}.{}", identifier(&child[0]), identifier(&child[1]));
        let [_, definition] = origin.query_one(&sql).await?;
        // MariaDB logs the delete of a versioned row as an update, though it cascades as a delete.
        if definition.lines().any(|line| line.starts_with(')') && line.contains("WITH SYSTEM VERSIONING")) {
            obstacles.push(format!("depends on \"{}\", whose system versioning hides its deletes", child[1]));
        }
        let keys = cascading_keys(&definition, &child[0]).unwrap_or_else(|error| {
            obstacles.push(format!("depends on the foreign keys of \"{}\", which cannot be read ({error})", child[1]));
            Vec::new()
        });
        for WrittenKey { columns, parent, parent_columns, on_delete, on_update } in keys {
            let (of_child, of_parent) = (columns_of(origin, &child).await?, columns_of(origin, &parent).await?);
            let pair = |(own, other): (&String, &String)| {
                let (in_child, in_parent) = (position(&of_child, own)?, position(&of_parent, other)?);
                let comparison = comparison(&of_child[in_child], &of_parent[in_parent]);
                Some(CascadeColumn { in_child, in_parent, comparison })
            };
            let Some(columns) = columns.iter().zip(&parent_columns).map(pair).collect() else {
                obstacles.push(format!(
                    "can be changed by a cascade from \"{}\".\"{}\", which does not exist, or the user lacks SELECT on it",
                    parent[0], parent[1]
                ));
                continue;
            };
            if seen.insert(parent.clone()) {
                unread.push(parent.clone());
            }
            cascades.insert(OriginCascade { child: child.clone(), parent, columns, on_delete, on_update });
        }
    }
    Ok(Vec::from_iter(cascades))
}

async fn columns_of(origin: &mut MysqlConnection, [schema, name]: &[String; 2]) -> Result<Vec<CatalogColumn>> {
    let sql = format!(
        "SELECT column_name, data_type, column_type, collation_name FROM information_schema.columns
        WHERE table_schema = {} AND table_name = {} ORDER BY ordinal_position",
        literal(schema),
        literal(name)
    );
    origin.query(&sql).await
}

fn position(columns: &[CatalogColumn], name: &str) -> Option<usize> {
    columns.iter().position(|[own, ..]| own.to_lowercase() == name.to_lowercase())
}

fn comparison([_, ty, declared, collation]: &CatalogColumn, parent: &CatalogColumn) -> KeyComparison {
    let is_usual = collation.split_once('_').is_some_and(|(_, rules)| USUAL_COLLATIONS.contains(&rules));
    match &**ty {
        _ if *ty != parent[1] || *collation != parent[3] => KeyComparison::Unknown,
        _ if declared.contains("unsigned") != parent[2].contains("unsigned") => KeyComparison::Unknown,
        "char" | "varchar" if is_usual => KeyComparison::Collated,
        "tinyint" | "smallint" | "mediumint" | "int" | "bigint" | "varbinary" => KeyComparison::Exact,
        "char" | "varchar" | "float" | "double" => KeyComparison::Unknown,
        _ if *declared == parent[2] => KeyComparison::Exact,
        _ => KeyComparison::Unknown,
    }
}

fn cascading_keys(definition: &str, schema: &str) -> Result<Vec<WrittenKey>, ParserError> {
    if !definition.contains(" FOREIGN KEY ") {
        return Ok(Vec::new());
    }
    let tokens = Tokenizer::new(&MySqlDialect {}, definition).tokenize()?;
    let (mut parser, mut keys) = (Parser::new(&MySqlDialect {}).with_tokens(tokens), Vec::new());
    while parser.next_token() != Token::EOF {
        if parser.parse_keywords(&[Keyword::FOREIGN, Keyword::KEY]) {
            keys.push(written_key(&mut parser, schema)?);
        }
    }
    keys.retain(|key| [key.on_delete, key.on_update] != [KeyAction::Refuse; 2]);
    Ok(keys)
}

fn written_key(parser: &mut Parser, schema: &str) -> Result<WrittenKey, ParserError> {
    let names = |names: Vec<Ident>| Vec::from_iter(names.into_iter().map(|name| name.value));
    let columns = names(parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?);
    parser.expect_keyword(Keyword::REFERENCES)?;
    let first = parser.parse_identifier()?.value;
    let parent = match parser.consume_token(&Token::Period) {
        true => [first, parser.parse_identifier()?.value],
        false => [schema.to_owned(), first],
    };
    let parent_columns = names(parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?);
    let mut action = |event| {
        let written = parser.parse_keywords(&[Keyword::ON, event]).then(|| parser.parse_referential_action());
        match written.transpose()? {
            Some(ReferentialAction::Cascade) => Ok(KeyAction::Cascade),
            Some(ReferentialAction::SetNull) => Ok(KeyAction::SetNull),
            // InnoDB takes `SET DEFAULT` for `RESTRICT`.
            _ => Ok::<_, ParserError>(KeyAction::Refuse),
        }
    };
    let on_delete = action(Keyword::DELETE)?;
    Ok(WrittenKey { columns, parent, parent_columns, on_delete, on_update: action(Keyword::UPDATE)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_real_keys_that_change_rows_are_found() {
        let definition = "CREATE TABLE `t` (
          `a` int DEFAULT b'1' COMMENT 'it''s a \\\\ FOREIGN KEY (`a`) REFERENCES `x` (`y`) ON DELETE CASCADE',
          CONSTRAINT `plain` FOREIGN KEY (`a`) REFERENCES `p` (`id`) ON DELETE NO ACTION,
          CONSTRAINT `odd` FOREIGN KEY (`a`, `b``c`) REFERENCES `other`.`p.q` (`x`, `y`) ON UPDATE SET NULL
        ) ENGINE=InnoDB /*!80016 ENCRYPTION='N' */";
        let expected = WrittenKey {
            columns: vec!["a".into(), "b`c".into()],
            parent: ["other".into(), "p.q".into()],
            parent_columns: vec!["x".into(), "y".into()],
            on_delete: KeyAction::Refuse,
            on_update: KeyAction::SetNull,
        };
        assert_eq!(cascading_keys(definition, "shop").unwrap(), [expected]);
    }
}
