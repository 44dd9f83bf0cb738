//! Values as clients send them, in PostgreSQL's text and binary forms.
//!
//! Every value that is written passes through here, so the common spellings are read in one pass and allocate
//! nothing. A value comes out exactly as its column holds it (rounded to the scale, JSONB normalised), so equal keys
//! have equal bytes. The messages name the value; the caller adds the table, column and row.

mod array;
mod json;
mod number;
#[cfg(test)]
mod tests;
pub mod time;

use bytes::Buf;
use silt_core::error::SqlState;
use silt_core::numeric::NumericBytes;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_part::vector::composite::{encode_interval, push_item};

pub use self::array::array_items;
pub(super) use self::array::{binary_items, several_dimensions};
use self::number::binary_as_text;
pub use self::number::{check_int, rounded_decimal};
use super::calendar::{DAY_MICROS, POSTGRES_EPOCH_DAYS, overflow};
pub use super::calendar::{check_date, check_timestamp, day_of, midnight_of, unless_infinite};
use super::{PgType, TimeZone};

/// Reads a value's text form. `scratch` holds the result when it is not a piece of the input.
#[inline]
pub fn text<'a>(ty: ColumnType, input: &'a [u8], zone: &TimeZone, scratch: &'a mut Vec<u8>) -> Result<Datum<'a>> {
    use ColumnType::*;
    Ok(match ty {
        SmallInt | Int | BigInt => Datum::Int(number::int(ty, input)?),
        Text | Varchar { max_chars: None } | ColumnType::BPCHAR => Datum::Bytes(utf8(input).map(|()| input)?),
        Varchar { max_chars: Some(max_chars) } => Datum::Bytes(varchar(input, max_chars)?),
        Char { max_chars } => Datum::Bytes(unpadded(varchar(input, max_chars)?)),
        Boolean => Datum::Int(boolean(input).ok_or_else(|| not_a(ty, input))?.into()),
        Real | Double => Datum::Float(number::float(ty, input)?),
        Numeric { precision, scale } => Datum::Decimal(rounded_decimal(input, precision, scale)?),
        AnyNumeric => Datum::Numeric(NumericBytes::of(&number::numeric(ty, input)?, scratch)),
        Date => Datum::Int(time::date(input, zone.date_order)?),
        Timestamp | TimestampTz => Datum::Int(time::timestamp(ty, input, zone)?),
        Json => Datum::Bytes(json::check(input).map(|_| input)?),
        Jsonb => Datum::Bytes(json::normalise(input, scratch)?),
        Bytea => Datum::Bytes(bytea(input, scratch).ok_or_else(|| not_a(ty, input))?),
        Uuid => Datum::Bytes(uuid(input, scratch).ok_or_else(|| not_a(ty, input))?),
        Time => Datum::Int(time::time_of_day(as_str(input)?)? * 1000),
        Interval => stored_interval(time::interval(as_str(input)?, time::Qualifier::default())?, scratch),
        Array(item) => {
            let items = array_items(as_str(input)?)?;
            stored_array(item.into(), items.iter().map(|item| item.as_deref().map(str::as_bytes)), Some(zone), scratch)?
        }
    })
}

/// Reads a value's binary form.
#[inline]
pub fn binary<'a>(ty: ColumnType, input: &'a [u8], scratch: &'a mut Vec<u8>) -> Result<Datum<'a>> {
    use ColumnType::*;
    Ok(match ty {
        Boolean => Datum::Int((exactly(ty, input)? != [0]).into()),
        SmallInt => Datum::Int(i16::from_be_bytes(exactly(ty, input)?).into()),
        Int => Datum::Int(i32::from_be_bytes(exactly(ty, input)?).into()),
        BigInt => Datum::Int(i64::from_be_bytes(exactly(ty, input)?)),
        Real => Datum::Float(number::one_nan(f32::from_be_bytes(exactly(ty, input)?).into())),
        Double => Datum::Float(number::one_nan(f64::from_be_bytes(exactly(ty, input)?))),
        Numeric { precision, scale } => {
            Datum::Decimal(rounded_decimal(binary_as_text(input, scratch)?, precision, scale)?)
        }
        AnyNumeric => Datum::Numeric(NumericBytes::of(&number::numeric(ty, binary_as_text(input, scratch)?)?, scratch)),
        Date => Datum::Int(match i32::from_be_bytes(exactly(ty, input)?) {
            infinity @ (i32::MIN | i32::MAX) => infinity.into(),
            days => check_date(i64::from(days) + POSTGRES_EPOCH_DAYS)?,
        }),
        Timestamp | TimestampTz => {
            let micros = i64::from_be_bytes(exactly(ty, input)?);
            Datum::Int(unless_infinite(micros, || Ok(micros.saturating_add(POSTGRES_EPOCH_DAYS * DAY_MICROS)))?)
        }
        Text | Varchar { max_chars: None } | ColumnType::BPCHAR => Datum::Bytes(utf8(input).map(|()| input)?),
        Varchar { max_chars: Some(max_chars) } => Datum::Bytes(varchar(input, max_chars)?),
        Char { max_chars } => Datum::Bytes(unpadded(varchar(input, max_chars)?)),
        Bytea => Datum::Bytes(input),
        Uuid => Datum::Bytes(exactly::<16>(ty, input).map(|_| input)?),
        Json => Datum::Bytes(json::check(input).map(|_| input)?),
        Jsonb => match input {
            [1, text @ ..] => Datum::Bytes(json::normalise(text, scratch)?),
            _ => return Err(not_binary(ty, input)),
        },
        Time => match i64::from_be_bytes(exactly(ty, input)?) {
            micros @ 0..=DAY_MICROS => Datum::Int(micros * 1000),
            _ => return Err(overflow("the time")),
        },
        Interval => {
            let mut fields = &exactly::<16>(ty, input)?[..];
            let (micros, days, months) = (fields.get_i64(), fields.get_i32(), fields.get_i32());
            stored_interval(super::interval::Interval::new(months.into(), days.into(), micros)?, scratch)
        }
        Array(item) => {
            let (oid, items) = binary_items(input)?;
            let is_text = |ty: PgType| matches!(ty.stored(), Text | Varchar { .. } | Char { .. });
            let wanted = PgType::from(ColumnType::from(item));
            if !PgType::from_oid(oid).is_some_and(|sent| sent.oid() == wanted.oid() || is_text(sent) && is_text(wanted))
            {
                return Err(Error::invalid(SqlState::DATATYPE_MISMATCH, format!("the binary array is not a {ty}")));
            }
            stored_array(item.into(), items.into_iter(), None, scratch)?
        }
    })
}

fn stored_interval(interval: super::interval::Interval, out: &mut Vec<u8>) -> Datum<'_> {
    out.clear();
    encode_interval(interval.into(), out);
    Datum::Bytes(out)
}

/// The items are text if there is a zone to read them in, and otherwise binary.
fn stored_array<'a, 'b>(
    ty: ColumnType,
    items: impl Iterator<Item = Option<&'b [u8]>>,
    zone: Option<&TimeZone>,
    out: &'a mut Vec<u8>,
) -> Result<Datum<'a>> {
    let mut scratch = Vec::new();
    out.clear();
    for item in items {
        let item = match (item, zone) {
            (None, _) => Datum::Null,
            (Some(item), Some(zone)) => text(ty, item, zone, &mut scratch)?,
            (Some(item), None) => binary(ty, item, &mut scratch)?,
        };
        push_item(item, out);
    }
    Ok(Datum::Bytes(out))
}

fn as_str(input: &[u8]) -> Result<&str> {
    utf8(input).map(|()| std::str::from_utf8(input).expect("it was checked"))
}

#[inline]
fn exactly<const N: usize>(ty: ColumnType, input: &[u8]) -> Result<[u8; N]> {
    input.try_into().map_err(|_| not_binary(ty, input))
}

#[inline]
fn utf8(input: &[u8]) -> Result<()> {
    // No early exit, so that the loop is vectorised.
    let plain = input.iter().fold(true, |plain, &byte| plain & (byte as i8 > 0));
    if plain || (std::str::from_utf8(input).is_ok() && !input.contains(&0)) {
        return Ok(());
    }
    Err(Error::invalid(SqlState::INVALID_ENCODING, format!("{} is not UTF-8, or has a zero byte", quoted(input))))
}

/// As the standard demands, spaces past the limit are dropped and anything else is an error.
fn varchar(input: &[u8], max_chars: u32) -> Result<&[u8]> {
    utf8(input)?;
    if input.len() <= max_chars as usize {
        return Ok(input);
    }
    let mut starts = input.iter().enumerate().filter(|&(_, byte)| byte & 0xc0 != 0x80);
    let (kept, excess) = input.split_at(starts.nth(max_chars as usize).map_or(input.len(), |(at, _)| at));
    if excess.iter().all(|&byte| byte == b' ') {
        return Ok(kept);
    }
    Err(Error::invalid(SqlState::STRING_TOO_LONG, format!("{} is too long for a VARCHAR({max_chars})", quoted(input))))
}

pub fn unpadded(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
}

fn boolean(input: &[u8]) -> Option<bool> {
    let input = input.trim_ascii();
    let begins = |word: &[u8]| word.get(..input.len()).is_some_and(|start| start.eq_ignore_ascii_case(input));
    let is_true = [&b"true"[..], b"yes", b"on", b"1"].into_iter().any(begins);
    let is_false = [&b"false"[..], b"no", b"off", b"0"].into_iter().any(begins);
    (is_true != is_false).then_some(is_true)
}

fn hex_pair(input: &mut &[u8]) -> Option<u8> {
    let (&[high, low], rest) = input.split_first_chunk()?;
    *input = rest;
    Some((char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?) as u8)
}

/// `\x` and hex digits, or else bytes as they are, with `\\` and `\ooo`.
fn bytea<'a>(mut input: &[u8], out: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    out.clear();
    if let Some(hex) = input.strip_prefix(b"\\x") {
        input = hex.trim_ascii_start();
        while !input.is_empty() {
            out.push(hex_pair(&mut input)?);
            input = input.trim_ascii_start();
        }
    }
    loop {
        let byte;
        (byte, input) = match *input {
            [] => return Some(out),
            [b'\\', b'\\', ref rest @ ..] => (b'\\', rest),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ref rest @ ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, rest)
            }
            [b'\\', ..] => return None,
            [byte, ref rest @ ..] => (byte, rest),
        };
        out.push(byte);
    }
}

/// 32 hex digits, perhaps in braces, and with a hyphen after any group of four.
fn uuid<'a>(input: &[u8], out: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let mut input = input.strip_prefix(b"{").map_or(Some(input), |inner| inner.strip_suffix(b"}"))?;
    out.clear();
    for index in 0..16 {
        if index > 0 && index % 2 == 0 {
            input = input.strip_prefix(b"-").unwrap_or(input);
        }
        out.push(hex_pair(&mut input)?);
    }
    input.is_empty().then_some(out)
}

/// The start of a value, fit for a message.
fn quoted(input: &[u8]) -> String {
    const SHOWN_BYTES: usize = 64;
    let shown = String::from_utf8_lossy(&input[..input.len().min(SHOWN_BYTES)]).replace('\0', "\\0");
    format!("\"{shown}{}\"", if input.len() > SHOWN_BYTES { "…" } else { "" })
}

fn article(ty: ColumnType) -> &'static str {
    if ty == ColumnType::Int { "an" } else { "a" }
}

#[cold]
fn not_a(ty: ColumnType, input: &[u8]) -> Error {
    Error::invalid(SqlState::INVALID_TEXT, format!("{} is not {} {ty}", quoted(input), article(ty)))
}

#[cold]
fn not_binary(ty: ColumnType, input: &[u8]) -> Error {
    Error::invalid(SqlState::INVALID_BINARY, format!("these {} bytes are not a binary {ty}", input.len()))
}

#[cold]
fn out_of_range(ty: ColumnType, input: &[u8]) -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, format!("{} is out of range for {} {ty}", quoted(input), article(ty)))
}
