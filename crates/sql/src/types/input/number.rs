//! Integers, floats and decimals.

use std::io::Write;

use silt_core::error::SqlState;
use silt_core::numeric::split_sign;
use silt_core::{ColumnType, Numeric, Result};

use super::{not_a, not_binary, out_of_range};

#[inline]
pub(super) fn int(ty: ColumnType, input: &[u8]) -> Result<i64> {
    let (negative, digits) = split_sign(input.trim_ascii());
    let (mut value, mut valid) = (0_i64, !digits.is_empty());
    for &digit in digits {
        valid &= digit.is_ascii_digit();
        value = value.wrapping_mul(10).wrapping_add(i64::from(digit & 0xf));
    }
    match digits.len() {
        _ if !valid => Err(not_a(ty, input)),
        // Too short to have wrapped.
        ..=18 => check_int(ty, if negative { -value } else { value }),
        _ => check_int(ty, String::from_utf8_lossy(input.trim_ascii()).parse().map_err(|_| out_of_range(ty, input))?),
    }
}

/// Refuses an integer that is too large for its type.
#[inline]
pub fn check_int(ty: ColumnType, value: i64) -> Result<i64> {
    let fits = match ty {
        ColumnType::SmallInt => i16::try_from(value).is_ok(),
        ColumnType::Int => i32::try_from(value).is_ok(),
        _ => true,
    };
    if fits { Ok(value) } else { Err(out_of_range(ty, value.to_string().as_bytes())) }
}

pub(super) fn float(ty: ColumnType, input: &[u8]) -> Result<f64> {
    let text = std::str::from_utf8(input.trim_ascii()).map_err(|_| not_a(ty, input))?;
    let value = if ty == ColumnType::Real { text.parse::<f32>().map(f64::from) } else { text.parse() };
    let value = value.map_err(|_| not_a(ty, input))?;
    let has_magnitude = || text.bytes().take_while(|byte| byte | 0x20 != b'e').any(|byte| matches!(byte, b'1'..=b'9'));
    if (value.is_infinite() || value == 0.0) && has_magnitude() {
        return Err(out_of_range(ty, input));
    }
    Ok(one_nan(value))
}

/// Arrow would sort a negative NaN first, and tell NaNs apart. SQL has just one.
pub(super) fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN.abs() } else { value }
}

/// A number with its own scale. `ty` is the type that it is wanted for.
#[inline]
pub(super) fn numeric(ty: ColumnType, input: &[u8]) -> Result<Numeric> {
    Numeric::parse(input).map_err(|error| match error.sql_state() {
        SqlState::INVALID_TEXT => not_a(ty, input),
        _ => out_of_range(ty, input),
    })
}

/// The unscaled value of a number, whatever digits it loses.
#[inline]
pub fn rounded_decimal(input: &[u8], precision: u8, scale: u8) -> Result<i128> {
    let ty = ColumnType::Numeric { precision, scale };
    numeric(ty, input)?.to_decimal(precision, scale).map_err(|_| out_of_range(ty, input))
}

/// Spells out a binary `NUMERIC`: a count, a weight, a sign, a scale, then digits in base 10,000.
pub(super) fn binary_as_text<'a>(input: &[u8], out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    let broken = || not_binary(ColumnType::AnyNumeric, input);
    let ([count, weight, sign, scale, groups @ ..], []) = input.as_chunks::<2>() else { return Err(broken()) };
    if groups.len() != usize::from(u16::from_be_bytes(*count)) {
        return Err(broken());
    }
    out.clear();
    match u16::from_be_bytes(*sign) {
        0 => out.push(b'0'),
        0x4000 => out.extend_from_slice(b"-0"),
        0xc000 => return Ok(b"NaN"),
        0xd000 => return Ok(b"Infinity"),
        0xf000 => return Ok(b"-Infinity"),
        _ => return Err(broken()),
    }
    for &group in groups {
        let group = Some(u16::from_be_bytes(group)).filter(|&group| group < 10_000).ok_or_else(broken)?;
        out.extend([group / 1000, group / 100 % 10, group / 10 % 10, group % 10].map(|digit| b'0' + digit as u8));
    }
    // Zeros are added or dropped at the end until the spelling has the scale that was declared.
    let scale = Some(u16::from_be_bytes(*scale)).filter(|&scale| scale <= Numeric::MAX_SCALE).ok_or_else(broken)?;
    let zeros = i32::from(scale) + 4 * (i32::from(i16::from_be_bytes(*weight)) + 1 - groups.len() as i32);
    let start = out.len() - 4 * groups.len();
    out.resize(out.len().saturating_add_signed(zeros as isize).max(start), b'0');
    write!(out, "e-{scale}")?;
    Ok(out)
}
