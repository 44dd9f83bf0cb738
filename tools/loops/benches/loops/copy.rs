//! `COPY`'s decoder: from a client's text to batches of encoded changes. Compressing them for the log is left out.
//!
//! The floor cuts the same text into fields, and writes integers and words to one buffer. It knows no escapes, and validates nothing.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Result, ensure};
use chrono::{DateTime, NaiveDate};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::Batch;
use silt_core::{ColumnType, Datum, TableId};
use silt_sql::types::TimeZone;
use silt_statements::{CopyDecoder, CopyStatement};
use silt_txn::TxnSettings;

use crate::orders::{COLUMNS, Order, Orders, all_columns, schema_of, upserts};
use crate::timing::compare;

const ROWS: usize = 200_000;
const MESSAGE_BYTES: usize = 32 << 10;
const TIMESTAMP_BYTES: usize = "2026-01-01 00:00:00.000000".len();

pub fn run(seed: u64) -> Result<()> {
    let (orders, columns) = (Orders::new(seed, ROWS).changes(ROWS), all_columns());
    let table = Arc::new(Table::new(TableId(1), "orders".into(), Arc::new(schema_of(&columns))));
    let statement = Arc::new(CopyStatement::parse("COPY orders FROM STDIN")?);
    let (text, sum_of_integers) = text_of(&orders)?;
    let expected = upserts(table.id, &columns, &orders);
    let mut buffer = Vec::new();
    compare(
        "copy/text",
        ROWS,
        |watch| {
            let batches = watch.time(|| decode(&statement, &table, &text))?;
            let changes = batches.iter().flat_map(|batch| batch.changes.iter());
            ensure!(changes.eq(expected.changes.iter()), "the changes differ from the rows that were sent");
            Ok(sum_of_integers)
        },
        |watch| watch.time(|| floor(&text, &mut buffer)),
    )
}

/// Also returns the wrapping sum of all its integers and timestamps.
fn text_of(orders: &[Order]) -> Result<(Vec<u8>, i64)> {
    let (mut text, mut sum, columns) = (Vec::new(), 0_i64, all_columns());
    let mut spell = |(value, (_, ty)): (&Datum<'_>, (&str, ColumnType))| match *value {
        Datum::Int(int) => {
            sum = sum.wrapping_add(int);
            match DateTime::from_timestamp_micros(int).filter(|_| ty == ColumnType::Timestamp) {
                Some(time) => time.format("%F %T%.6f").to_string(),
                None => int.to_string(),
            }
        }
        Datum::Bytes(word) => String::from_utf8_lossy(word).into_owned(),
        _ => r"\N".into(),
    };
    for order in orders {
        let line = order.with_values(&columns, |values| values.iter().zip(COLUMNS).map(&mut spell).join("\t"));
        writeln!(text, "{line}")?;
    }
    Ok((text, sum))
}

fn decode(statement: &Arc<CopyStatement>, table: &Arc<Table>, text: &[u8]) -> Result<Vec<Batch>> {
    let mut decoder = CopyDecoder::new(statement, table, &TimeZone::utc(), &TxnSettings::default())?;
    let mut batches = Vec::new();
    for message in text.chunks(MESSAGE_BYTES).chain([&[][..]]) {
        decoder.push(message)?;
        while !decoder.load(message.is_empty())? {
            batches.push(decoder.row.writer.take_batch());
        }
    }
    batches.push(decoder.row.writer.take_batch());
    Ok(batches)
}

fn floor(mut text: &[u8], buffer: &mut Vec<u8>) -> i64 {
    let mut sum = 0_i64;
    buffer.clear();
    while !text.is_empty() {
        for &(_, ty) in &COLUMNS {
            let (int, length) = match ty {
                ColumnType::Text => {
                    let length = memchr::memchr(b'\t', text).expect("no line ends with a word");
                    buffer.extend_from_slice(&text[..=length]);
                    text = &text[length + 1..];
                    continue;
                }
                ColumnType::Timestamp => (micros_of(text.first_chunk().expect("it is whole")), TIMESTAMP_BYTES),
                _ => {
                    let digits = text.iter().take_while(|&&byte| byte >= b'0');
                    digits.fold((0, 0), |(int, length), byte| (int * 10 + i64::from(byte & 15), length + 1))
                }
            };
            buffer.extend_from_slice(&int.to_le_bytes());
            sum = sum.wrapping_add(int);
            text = &text[length + 1..];
        }
    }
    sum
}

fn micros_of(text: &[u8; TIMESTAMP_BYTES]) -> i64 {
    let number = |start, end| text[start..end].iter().fold(0, |int, byte| int * 10 + u32::from(byte & 15));
    let date = NaiveDate::from_ymd_opt(number(0, 4) as i32, number(5, 7), number(8, 10)).unwrap_or_default();
    let seconds = number(11, 13) * 3600 + number(14, 16) * 60 + number(17, 19);
    (i64::from(date.to_epoch_days()) * 86_400 + i64::from(seconds)) * 1_000_000 + i64::from(number(20, 26))
}
