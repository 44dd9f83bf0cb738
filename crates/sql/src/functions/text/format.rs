//! Functions that build text from values of any type: `concat`, `format` and the quoting functions.
//!
//! Each value appears as it would in a result, so a boolean is `t` and an instant is in the session's zone.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::invalid_argument;
use crate::functions::Call;
use crate::functions::limits::check_size;
use crate::types::convert::output_text;

/// The words that PostgreSQL 15 does not allow as a name in every place.
pub const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze \
    from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval \
    into is isnull join lateral leading least left like limit localtime localtimestamp national natural nchar none \
    normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
    precision primary real references returning right row select session_user setof similar smallint some substring \
    symmetric table tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest \
    xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub fn concat(call: &Call) -> Result<ArrayRef> {
    build_each(call, |values| joined(values, "").map(Some))
}

pub(crate) fn concat_with_separator(call: &Call) -> Result<ArrayRef> {
    build_each(call, |values| values[0].map(|separator| joined(&values[1..], separator)).transpose())
}

/// One long value may be given thousands of times, so the result is measured before it is built.
fn joined(values: &[Option<&str>], separator: &str) -> Result<String> {
    let bytes: usize = values.iter().flatten().map(|value| value.len() + separator.len()).sum();
    check_size(bytes.saturating_sub(separator.len()))?;
    Ok(values.iter().flatten().join(separator))
}

pub fn format(call: &Call) -> Result<ArrayRef> {
    build_each(call, |values| values[0].map(|template| fill(template, &values[1..])).transpose())
}

/// `quote_literal` and `quote_nullable` cast their value to text, so a boolean is spelled out.
pub fn quote(call: &Call, if_null: Option<&str>) -> Result<ArrayRef> {
    let texts = call.array_as(0, &DataType::Utf8View)?;
    let quoted =
        texts.as_string_view().iter().map(|text| text.map(quote_literal).or_else(|| if_null.map(String::from)));
    Ok(Arc::new(quoted.collect::<StringViewArray>()))
}

fn build_each(call: &Call, build: fn(&[Option<&str>]) -> Result<Option<String>>) -> Result<ArrayRef> {
    let zone = call.zone()?;
    let columns = (0..call.argument_count()).map(|index| output_text(&call.array(index)?, &zone));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    let mut values = Vec::new();
    let mut built_bytes = 0;
    let texts = (0..call.rows()).map(|row| {
        values.clear();
        values.extend(columns.iter().map(|column| column.is_valid(row).then(|| column.value(row))));
        let text = build(&values)?;
        built_bytes += text.as_ref().map_or(0, String::len);
        check_size(built_bytes)?;
        Ok(text)
    });
    Ok(Arc::new(texts.collect::<Result<StringViewArray>>()?))
}

pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').contains(&name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// A specifier is `%[position$][-][width]type`, where the width is a number, `*` or `*position$`.
fn fill(template: &str, values: &[Option<&str>]) -> Result<String> {
    let mut next_value = 0;
    let mut take_value = |position: Option<usize>| {
        next_value = position.unwrap_or(next_value + 1);
        let index =
            next_value.checked_sub(1).ok_or_else(|| invalid_argument("format() numbers its arguments from 1"))?;
        values.get(index).copied().ok_or_else(|| invalid_argument("too few arguments for format()"))
    };
    let mut out = String::new();
    let mut rest = template;
    while let Some((plain, specifier)) = rest.split_once('%') {
        out.push_str(plain);
        rest = specifier;
        if skip(&mut rest, '%') {
            out.push('%');
            continue;
        }
        let position = read_position(&mut rest)?;
        let mut is_left_aligned = false;
        while skip(&mut rest, '-') {
            is_left_aligned = true;
        }
        let width = if skip(&mut rest, '*') {
            let width = take_value(read_position(&mut rest)?)?.unwrap_or("0").trim();
            let width: i32 = width
                .parse()
                .map_err(|_| Error::invalid(SqlState::INVALID_TEXT, format!("\"{width}\" is not a width")))?;
            is_left_aligned |= width < 0;
            width.unsigned_abs() as usize
        } else {
            read_number(&mut rest)?.unwrap_or(0)
        };
        let text = if skip(&mut rest, 's') {
            Cow::from(take_value(position)?.unwrap_or_default())
        } else if skip(&mut rest, 'L') {
            take_value(position)?.map_or("NULL".into(), |text| quote_literal(text).into())
        } else if skip(&mut rest, 'I') {
            let is_null = || Error::invalid(SqlState::NULL_NOT_ALLOWED, "a null cannot be formatted as an identifier");
            quote_identifier(take_value(position)?.ok_or_else(is_null)?)
        } else {
            return Err(invalid_argument("a format() specifier must end with s, I or L"));
        };
        check_size(out.len() + width.max(text.len()))?;
        let padding = " ".repeat(width.saturating_sub(text.chars().count()));
        out.extend(if is_left_aligned { [&*text, &*padding] } else { [&*padding, &*text] });
    }
    Ok(out + rest)
}

fn skip(rest: &mut &str, letter: char) -> bool {
    let after = rest.strip_prefix(letter);
    *rest = after.unwrap_or(rest);
    after.is_some()
}

fn read_number(rest: &mut &str) -> Result<Option<usize>> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    if digits.is_empty() {
        return Ok(None);
    }
    let number = digits.parse::<i32>().map_err(|_| Error::invalid(SqlState::OUT_OF_RANGE, "number is out of range"))?;
    Ok(Some(number as usize))
}

/// Reads a number only if a `$` follows it.
fn read_position(rest: &mut &str) -> Result<Option<usize>> {
    let mut ahead = *rest;
    let position = read_number(&mut ahead)?.filter(|_| skip(&mut ahead, '$'));
    if position.is_some() {
        *rest = ahead;
    }
    Ok(position)
}
