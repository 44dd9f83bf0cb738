//! Compares keys as MySQL does, and finds the mirror's rows that refer to some.
//!
//! MySQL compares texts by a collation, which Silt lacks. A text is *plain* if it is all printable ASCII. Under the usual collations,
//! two plain texts can be equal only if they differ by nothing but case and trailing spaces. So a search returns all those, and all
//! that are not plain, and its caller gives up if any of them is not the very text that it wanted.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::TryStreamExt;
use silt_core::catalog::{KeyComparison, OriginCascade, OriginTable};
use silt_core::{Result, key};
use silt_sql::types::output::Printer;
use silt_sql::types::{TimeZone, input};
use silt_txn::values::syntax;

use crate::apply::ChangeApplier;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::table_in;
use crate::shards;
use crate::socket::malformed;

/// It is the same however the values were spelled.
pub(super) type EncodedKey = Vec<u8>;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum ReferenceKey {
    /// Its texts are in lower case, with no trailing spaces.
    Plain(EncodedKey),
    NotPlain,
}

fn encode(table: &OriginTable, column: usize, text: &[u8], out: &mut EncodedKey) -> Result<()> {
    let (column, mut scratch) = (&table.columns[column], Vec::new());
    let value = input::text(column.held_as, text, &TimeZone::utc(), &mut scratch);
    key::encode([value.map_err(|error| error.context(format!("{}.{}", table.name, column.name)))?].into_iter(), out);
    out.extend((out.len() as u32).to_le_bytes());
    Ok(())
}

pub(super) fn primary_key(table: &OriginTable, row: &SentRow) -> Result<EncodedKey> {
    let mut key = Vec::new();
    for column in (0..row.len()).filter(|&column| table.columns[column].key_place.is_some()) {
        let SentValue::Text(text) = &row[column] else { return Err(malformed()) };
        encode(table, column, text, &mut key)?;
    }
    Ok(key)
}

fn folded(text: &[u8]) -> Vec<u8> {
    text.trim_ascii_end().to_ascii_lowercase()
}

/// Values of which one is null refer to nothing.
pub(super) fn reference_key(
    cascade: &OriginCascade,
    child: &OriginTable,
    values: &SentRow,
) -> Result<Option<ReferenceKey>> {
    let (mut key, mut is_plain) = (Vec::new(), true);
    for (column, value) in cascade.columns.iter().zip(values) {
        let SentValue::Text(text) = value else { return Ok(None) };
        if column.comparison == KeyComparison::Collated {
            is_plain &= text.iter().all(|byte| (b' '..=b'~').contains(byte));
            key.extend(folded(text).into_iter().chain([0]));
        } else {
            encode(child, column.in_child, text, &mut key)?;
        }
    }
    Ok(Some(if is_plain { ReferenceKey::Plain(key) } else { ReferenceKey::NotPlain }))
}

pub(super) fn size_bytes(row: &SentRow) -> usize {
    let text_bytes = |value: &SentValue| if let SentValue::Text(text) = value { text.len() } else { 0 };
    size_of_val(&row[..]) + row.iter().map(text_bytes).sum::<usize>()
}

fn literal(text: &[u8]) -> Expr {
    Expr::value(ast::Value::SingleQuotedString(String::from_utf8_lossy(text).into_owned()))
}

fn joined(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Expr::BinaryOp { left: left.into(), op, right: right.into() }.into())
}

fn call(name: &str, argument: Expr) -> Expr {
    let args = vec![ast::FunctionArg::Unnamed(argument.into())];
    Expr::Function(ast::Function {
        name: vec![ast::Ident::new(name)].into(),
        args: ast::FunctionArguments::List(ast::FunctionArgumentList {
            args,
            duplicate_treatment: None,
            clauses: vec![],
        }),
        parameters: ast::FunctionArguments::None,
        uses_odbc_syntax: false,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

fn may_be_among<'a>(field: Expr, comparison: KeyComparison, values: impl Iterator<Item = &'a SentValue>) -> Expr {
    let texts = values.filter_map(|value| if let SentValue::Text(text) = value { Some(&text[..]) } else { None });
    let texts = BTreeSet::from_iter(texts).into_iter();
    if comparison != KeyComparison::Collated {
        return Expr::InList { expr: field.into(), list: texts.map(literal).collect(), negated: false };
    }
    let list = texts.map(|text| literal(&folded(text))).collect();
    let is_alike = Expr::InList { expr: call("lower", call("rtrim", field.clone())).into(), list, negated: false };
    joined(is_alike, BinaryOperator::Or, joined(field, BinaryOperator::PGRegexMatch, literal(b"[^ -~]")))
}

/// The rows that may refer to the `wanted` keys, as the changes so far leave them. Returns `None` if there is no room for them.
pub(super) async fn children(
    applier: &mut ChangeApplier<'_>,
    place: usize,
    cascade: &OriginCascade,
    wanted: &HashMap<ReferenceKey, SentRow>,
    room_bytes: &mut usize,
) -> Result<Option<Vec<SentRow>>> {
    let source = applier.run.source.clone();
    let table = &source.tables[place];
    let workspace = applier.settled_workspace().await?;
    let mirror = table_in(workspace, table.target()).await?;
    let targets = syntax::columns(&mirror, table.origin.columns.iter().map(|column| &column.name))?;
    let field = |column: usize| shards::field(&mirror.schema.columns[column]);
    let of_shard = source.options.shard_column.iter();
    let of_shard = of_shard.map(|_| joined(field(0), BinaryOperator::Eq, literal(source.name.as_bytes())));
    let of_keys = cascade.columns.iter().enumerate().map(|(at, column)| {
        may_be_among(field(targets[column.in_child]), column.comparison, wanted.values().map(|values| &values[at]))
    });
    let filter = of_shard.chain(of_keys).reduce(|a, b| joined(a, BinaryOperator::And, b)).ok_or_else(malformed)?;
    let outputs = targets.iter().map(|&column| field(column)).collect();
    metrics::counter!("silt_source_cascade_searches_total").increment(1);
    let mut batches = shards::search(workspace, &mirror, outputs, filter).await?;

    let (mut rows, mut text) = (Vec::new(), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        let columns = batches.columns().iter().zip(batch.columns());
        let printers = columns.map(|(column, values)| Printer::new(column.ty, values, &TimeZone::utc()));
        let printers = printers.collect::<Result<Vec<_>>>()?;
        for at in 0..batch.num_rows() {
            let mut value = |printer: &Printer| {
                if printer.is_null(at) {
                    return SentValue::Null;
                }
                text.clear();
                printer.text(at, &mut text);
                SentValue::Text(Bytes::copy_from_slice(&text))
            };
            // With several columns, the filter lets through every mixture of the wanted keys.
            let own = cascade.columns.iter().map(|column| value(&printers[column.in_child])).collect();
            let key = reference_key(cascade, &table.origin, &own)?;
            if key.is_some_and(|key| key == ReferenceKey::NotPlain || wanted.contains_key(&key)) {
                let row = printers.iter().map(value).collect();
                let Some(left) = room_bytes.checked_sub(size_bytes(&row)) else { return Ok(None) };
                *room_bytes = left;
                rows.push(row);
            }
        }
    }
    Ok(Some(rows))
}
