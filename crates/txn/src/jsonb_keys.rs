//! Primary keys with a `JSONB` column, which only tables from before data version 12 have.
//!
//! Keys are told apart by their bytes, but `2.0` equals `2`. So a key that has no row yet must be in its shortest spelling, with no
//! zero at the end of a fraction, and no row may have it in a longer one. Since no longer spelling is ever added, two transactions
//! cannot each add their own. A row that exists can still be changed and deleted, however it is spelled.

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnType, Datum, Error, Result, Schema, Value, key};

use crate::values::syntax;

fn key_columns(schema: &Schema) -> impl Iterator<Item = &Column> {
    schema.key.iter().filter_map(|&id| schema.column(id))
}

pub fn is_in(schema: &Schema) -> bool {
    key_columns(schema).any(|column| column.ty == ColumnType::Jsonb)
}

/// The keys that a batch gives rows to and that may have another spelling, each with its shortest one.
pub(crate) fn with_numbers(schema: &Schema, batch: &Batch) -> Result<Vec<(Bytes, Vec<u8>)>> {
    let classes = key_columns(schema).map(|column| column.ty.class()).collect_vec();
    let mut keys = Vec::new();
    for change in batch.iter() {
        let (_, change) = change?;
        if !matches!(change.action, Action::Delete) {
            let values = key::decode(&classes, change.key)?;
            let shortest = shortest_key(schema, values.iter().map(Value::as_datum));
            keys.extend(shortest.map(|shortest| (batch.changes.slice_ref(change.key), shortest)));
        }
    }
    Ok(keys)
}

/// The encoded key in its shortest spelling, or `None` if its JSON has no number.
pub(crate) fn shortest_key<'a>(schema: &Schema, values: impl Iterator<Item = Datum<'a>>) -> Option<Vec<u8>> {
    let mut has_number = false;
    let shorten = |(column, value): (&Column, Datum<'_>)| match value {
        Datum::Bytes(json) if column.ty == ColumnType::Jsonb => {
            let shortest = shortest_json(json);
            has_number |= shortest.is_some();
            shortest.map_or_else(|| value.to_value(), |json| Datum::Bytes(&json).to_value())
        }
        _ => value.to_value(),
    };
    let values = key_columns(schema).zip(values).map(shorten).collect_vec();
    let mut encoded = Vec::new();
    key::encode(values.iter().map(Value::as_datum), &mut encoded);
    has_number.then_some(encoded)
}

/// The text is in the normal form of `JSONB`, whose numbers have no exponents.
fn shortest_json(mut json: &[u8]) -> Option<Vec<u8>> {
    let (mut shortest, mut has_number) = (Vec::new(), false);
    while let Some(&first) = json.first() {
        let length = match first {
            b'0'..=b'9' => json.iter().take_while(|byte| matches!(byte, b'0'..=b'9' | b'.')).count(),
            b'"' => {
                let mut end = 1;
                while let Some(&byte) = json.get(end).filter(|&&byte| byte != b'"') {
                    end += if byte == b'\\' { 2 } else { 1 };
                }
                json.len().min(end + 1)
            }
            _ => 1,
        };
        let mut token = json.split_off(..length)?;
        has_number |= first.is_ascii_digit();
        while first.is_ascii_digit() && token.contains(&b'.') && matches!(token.last(), Some(b'0' | b'.')) {
            token.split_off_last();
        }
        shortest.extend_from_slice(token);
    }
    has_number.then_some(shortest)
}

/// A query of the keys that may not be in their shortest spelling.
pub(crate) fn search(table: &Table) -> ast::Query {
    let may_be_longer = |column: &Column| Expr::Like {
        negated: false,
        any: false,
        expr: Box::new(Expr::Cast {
            kind: ast::CastKind::Cast,
            expr: syntax::field("searched", column).into(),
            data_type: ast::DataType::Text,
            array: false,
            format: None,
        }),
        pattern: Expr::value(ast::Value::SingleQuotedString("%.%0%".into())).into(),
        escape_char: None,
    };
    let tests = key_columns(&table.schema).filter(|column| column.ty == ColumnType::Jsonb).map(may_be_longer);
    let filter = tests.reduce(|a, b| Expr::BinaryOp { left: a.into(), op: BinaryOperator::Or, right: b.into() });
    let fields = key_columns(&table.schema).map(|column| syntax::field("searched", column)).collect();
    syntax::select(fields, vec![syntax::from(&table.name, "searched")], filter)
}

pub(crate) fn not_shortest(table: &Table) -> Error {
    Error::unsupported(format!("a new JSONB key of {} cannot have a fraction that ends in zero", table.name))
        .with_hint("Write 2 for 2.0, and 1.5 for 1.50.")
}

pub(crate) fn spelled_otherwise(table: &Table) -> Error {
    let message = format!("{} has a row with this JSONB key, spelled with more zeros; nothing was written", table.name);
    Error::invalid(SqlState::UNIQUE_VIOLATION, message).with_hint("Spell the key as that row does, or delete the row.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_zeros_that_end_the_fraction_of_a_number_are_dropped() {
        let shortest = |json: &str| shortest_json(json.as_bytes()).map(|json| String::from_utf8(json).unwrap());
        let long = r#"{"1.0": [100, 100.00, -0.50, 0.0, 1.05, "\"2.0", "\\", 3.0]}"#;
        assert_eq!(shortest(long).unwrap(), r#"{"1.0": [100, 100, -0.5, 0, 1.05, "\"2.0", "\\", 3]}"#);
        assert_eq!(shortest(r#"["2.0", true]"#), None);
    }
}
