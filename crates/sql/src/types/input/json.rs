//! `JSON` is kept as it was sent. `JSONB` is kept as PostgreSQL prints it, so that equal values have equal bytes:
//!
//! ```text
//! {"bb":1e2,"c":[ "\u0041" ],"bb":1.50}   →   {"c": ["A"], "bb": 1.50}
//! ```
//!
//! Numbers never pass through a float, so none loses digits.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::numeric::Spelling;
use silt_core::{ColumnType, Error, Result};

use super::{not_a, out_of_range, utf8};

/// Bounds the stack, and the work: each level reads its contents again.
const MAX_DEPTH: usize = 128;
/// A little more than any double needs. It bounds how much longer a number can get.
const MAX_EXPONENT: u32 = 400;

pub(super) fn check(input: &[u8]) -> Result<&RawValue> {
    utf8(input)?;
    serde_json::from_slice(input).map_err(|_| not_a(ColumnType::Json, input))
}

pub(super) fn normalise<'a>(input: &[u8], out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    out.clear();
    write(check(input)?, 0, out)?;
    Ok(out)
}

fn write(value: &RawValue, depth: usize, out: &mut Vec<u8>) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, format!("JSONB may be nested {MAX_DEPTH} deep at most")));
    }
    let text = value.get();
    if text.starts_with(['{', '[']) {
        crate::cancel::check()?;
    }
    let broken = |_| not_a(ColumnType::Jsonb, text.as_bytes());
    let separate = |index, out: &mut Vec<u8>| {
        out.extend_from_slice(if index == 0 { b"" } else { b", " });
        crate::cancel::check_at(index)
    };
    match text.as_bytes() {
        [b'{', ..] => {
            let members: BTreeMap<String, &RawValue> = serde_json::from_str(text).map_err(broken)?;
            out.push(b'{');
            for (index, (name, member)) in members.iter().sorted_by_key(|(name, _)| name.len()).enumerate() {
                separate(index, out)?;
                write_string(name, out)?;
                out.extend_from_slice(b": ");
                write(member, depth + 1, out)?;
            }
            out.push(b'}');
        }
        [b'[', ..] => {
            out.push(b'[');
            for (index, item) in serde_json::from_str::<Vec<&RawValue>>(text).map_err(broken)?.iter().enumerate() {
                separate(index, out)?;
                write(item, depth + 1, out)?;
            }
            out.push(b']');
        }
        [b'"', ..] => write_string(&serde_json::from_str::<String>(text).map_err(broken)?, out)?,
        word @ [b't' | b'f' | b'n', ..] => out.extend_from_slice(word),
        number => write_number(number, out)?,
    }
    Ok(())
}

fn write_string(string: &str, out: &mut Vec<u8>) -> Result<()> {
    utf8(string.as_bytes())?;
    serde_json::to_writer(out, string).map_err(Error::internal)
}

/// Without an exponent, and with the zeros that it had after the point.
fn write_number(text: &[u8], out: &mut Vec<u8>) -> Result<()> {
    let number = Spelling::read(text).filter(|number| number.exponent.unsigned_abs() <= MAX_EXPONENT);
    let number = number.ok_or_else(|| out_of_range(ColumnType::Jsonb, text))?;
    let digits = || number.whole.iter().chain(number.fraction).copied().skip_while(|&digit| digit == b'0');
    let zeros = |count: i64| std::iter::repeat_n(b'0', count.max(0) as usize);
    let (count, scale) = (digits().count() as i64, number.scale());
    if number.negative && count > 0 {
        out.push(b'-');
    }
    out.extend(zeros(scale.max(0) + 1 - count).chain(digits()).chain(zeros(if count > 0 { -scale } else { 0 })));
    if scale > 0 {
        out.insert(out.len() - scale as usize, b'.');
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cancel::assert_stops_midway;

    #[test]
    fn a_long_array_or_object_stops_once_it_is_cancelled() {
        let array = format!("[{}]", (0..20_000).format(","));
        let object = format!("{{{}}}", (0..20_000).map(|name| format!("\"{name}\":1")).format(","));
        for json in [array, object] {
            assert_stops_midway(|| normalise(json.as_bytes(), &mut Vec::new()).map(drop));
        }
    }
}
