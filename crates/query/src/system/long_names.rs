//! The cast to `name` in a query that asks a catalog.
//!
//! PostgreSQL cuts both a new object's name and a cast to `name` at 63 bytes, so the one finds the other. Silt keeps a longer
//! name whole. So must the cast, if its text is the name of an object.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use silt_sql::functions::{Function, Nulls};
use silt_sql::types::declared::MAX_NAME_BYTES;

use super::aliases::{map_items, shaped};
use super::names::{ListedRelation, NameContext, namespaces};

/// `cut_unknown_name(text)` takes a text, or an array of them.
pub(super) fn cut_unknown(name: &'static str, context: NameContext) -> Arc<ScalarUDF> {
    let known = OnceLock::new();
    Function::stable(name, Nulls::IfFirstArgumentIs, shaped(DataType::Utf8View), move |call| {
        let is_kept = |text: &str| text.len() <= MAX_NAME_BYTES || known.get_or_init(|| all(&context)).contains(text);
        map_items(call, &DataType::Utf8View, |texts| {
            let names = texts.as_string_view().iter().map(|text| {
                text.map(|text| if is_kept(text) { text } else { &text[..text.floor_char_boundary(MAX_NAME_BYTES)] })
            });
            Ok(Arc::new(names.collect::<StringViewArray>()))
        })
    })
}

/// The long names of schemas, relations, columns and constraints.
fn all(context: &NameContext) -> HashSet<String> {
    let mut names = HashSet::new();
    let mut add = |name: &str| names.extend((name.len() > MAX_NAME_BYTES).then(|| name.to_owned()));
    namespaces(&context.catalog).for_each(|(_, name)| add(name));
    for relation in context.relations() {
        add(relation.name().name());
        match relation {
            ListedRelation::Table(table) => {
                table.schema.columns.iter().for_each(|column| add(&column.name));
                table.schema.constraints.iter().for_each(|constraint| add(&constraint.name));
            }
            // A view's columns are known only by planning it. But a long name of one is a table's, or a word of some view.
            ListedRelation::View(_, view) => {
                for token in Tokenizer::new(&PostgreSqlDialect {}, &view.query).tokenize().unwrap_or_default() {
                    match token {
                        Token::Word(word) if word.quote_style.is_some() => add(&word.value),
                        Token::Word(word) => add(&word.value.to_ascii_lowercase()),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }
    names
}
