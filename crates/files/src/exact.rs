//! Whether a column would hold a text's value as it is.
//!
//! SQL rounds a value to fit its column. In a key that makes two rows one, and in a version it lets the older row win. So a
//! load refuses such a value there, whether or not it can see the other row.

use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_sql::types::{TimeZone, input};

use crate::shown;

/// Whether [`check_text`] can fail for this type.
pub fn may_round(ty: ColumnType) -> bool {
    use ColumnType::*;
    matches!(ty, Numeric { .. } | Real | Double | Date | Timestamp | TimestampTz | Time | Interval | Array(_))
        || matches!(ty, Varchar { max_chars: Some(_) })
}

/// `stored` is what the column has made of `text`.
pub fn check_text(ty: ColumnType, text: &[u8], stored: Datum<'_>, zone: &TimeZone) -> Result<()> {
    use ColumnType::*;
    let lost = match (ty, stored) {
        (Numeric { scale, .. }, _) if Digits::of(text).places() > scale.into() => "decimal places",
        (Real, Datum::Float(float)) if !is_shown_by(text, float as f32) => "digits",
        (Double, Datum::Float(float)) if !is_shown_by(text, float) => "digits",
        (Date | Timestamp | TimestampTz | Time, _) if let Some(part) = input::time::dropped_part(ty, text, zone) => {
            part
        }
        (Date | Timestamp | TimestampTz | Time | Interval, _) if has_nanoseconds(text) => "nanoseconds",
        (Varchar { .. }, Datum::Bytes(kept)) if kept.len() < text.len() => "trailing spaces",
        (Array(_), _) => {
            for item in input::array_items(&String::from_utf8_lossy(text))?.iter().flatten() {
                check_text(
                    ty.item(),
                    item.as_bytes(),
                    input::text(ty.item(), item.as_bytes(), zone, &mut Vec::new())?,
                    zone,
                )?;
            }
            return Ok(());
        }
        _ => return Ok(()),
    };
    Err(would_round(&format!("\"{}\" has {lost}", shown(text)), ty))
}

/// `what` says what a value has that its column, which is a key or a version, lacks.
#[cold]
pub fn would_round(what: &str, ty: impl std::fmt::Display) -> Error {
    let message = format!(
        "{what} that this key or version of type {ty} cannot hold, so one row could wrongly replace another; \
         give the column another type, or accept that with --round-keys"
    );
    Error::invalid(SqlState::OUT_OF_RANGE, message)
}

pub(crate) fn has_nanoseconds(time: &[u8]) -> bool {
    let is_finer = |fraction: &[u8]| fraction.iter().take_while(|it| it.is_ascii_digit()).skip(6).any(|&it| it != b'0');
    time.split(|&byte| byte == b'.').skip(1).any(is_finer)
}

/// Whether a float is shown with the same digits, either here or by a program that prints more of them, as NumPy does.
pub(crate) fn is_shown_by<F: std::fmt::LowerExp + Into<f64> + Copy>(number: &[u8], float: F) -> bool {
    let digits = Digits::of(number);
    let places = digits.significant.len().saturating_sub(1);
    // A long whole number is more likely a code than a float that was printed in full.
    let is_printed = float.into().fract() != 0.0 || number.iter().any(|byte| b"eE".contains(byte));
    Digits::of(format!("{float:e}").as_bytes()) == digits
        || is_printed && Digits::of(format!("{float:.places$e}").as_bytes()) == digits
}

/// A number without its sign, as `significant × 10^exponent`, with no zeros at either end of its digits.
#[derive(PartialEq)]
struct Digits {
    significant: Vec<u8>,
    exponent: i64,
}

impl Digits {
    fn of(number: &[u8]) -> Self {
        let mut parts = number.trim_ascii().splitn(2, |byte| b"eE".contains(byte));
        let mantissa = parts.next().unwrap_or_default();
        let power = parts.next().and_then(|power| str::from_utf8(power).ok()?.parse::<i32>().ok()).unwrap_or(0);
        let places = mantissa.iter().skip_while(|&&byte| byte != b'.').filter(|byte| byte.is_ascii_digit()).count();
        let digits = mantissa.iter().copied().filter(u8::is_ascii_digit);
        let mut significant = Vec::from_iter(digits.skip_while(|&digit| digit == b'0'));
        let zeros = significant.iter().rev().take_while(|&&digit| digit == b'0').count();
        significant.truncate(significant.len() - zeros);
        let exponent = if significant.is_empty() { 0 } else { i64::from(power) + zeros as i64 - places as i64 };
        Self { significant, exponent }
    }

    fn places(&self) -> i64 {
        -self.exponent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_value_that_would_change_is_refused() {
        use ColumnType::*;
        let cents = Numeric { precision: 9, scale: 2 };
        let cases = [
            (cents, ["1.250", "125e-2", "0.000"], ["1.251", "1e-3"]),
            (Real, ["0.1", "16777216", "NaN"], ["16777217", "0.123456789"]),
            (Double, ["0.10000000000000001", "1e300", "-0"], ["9007199254740993", "0.100000000000000000001"]),
            (Date, ["2026-03-04", "2026-03-04 00:00", "March 4, 2026"], ["2026-03-04 00:00:01", "2026-03-04T10:00Z"]),
            (
                Timestamp,
                ["2026-03-04 10:00:00.123456000", "2026-03-04T10:00:00Z", "04.03.2026 10:00"],
                ["2026-03-04 10:00:00.0000001", "2026-03-04 10:00:00-02"],
            ),
            (Date, ["2026-03-04Z", "9999-12-31", "infinity"], ["2026-03-04+02", "2026-03-04 00:00:00.0000001"]),
            (Time, ["10:00", "10:00Z", "allballs"], ["2026-03-04 10:00", "10:00 EST"]),
            (
                TimestampTz,
                ["2026-03-04+02", "20260304T100000.5", "epoch"],
                ["2016-12-31 23:59:60", "20260304T100000.0000001"],
            ),
            (Varchar { max_chars: Some(2) }, ["ab", "a ", ""], ["ab ", "   "]),
            (cents.array(), ["{}", "{1.5,NULL}", "{1}"], ["{1.001}", "{1,2.555}"]),
        ];
        for (ty, kept, changed) in cases {
            for text in kept.iter().chain(&changed) {
                let (zone, mut scratch) = (TimeZone::utc(), Vec::new());
                let stored = input::text(ty, text.as_bytes(), &zone, &mut scratch).unwrap();
                assert_eq!(
                    check_text(ty, text.as_bytes(), stored, &zone).is_ok(),
                    kept.contains(text),
                    "{text} as {ty}"
                );
            }
        }
    }
}
