//! Intervals and arrays, each value of which is held as one string of bytes.
//!
//! So rows, vectors and the delta need to know nothing of them. These bytes do not sort as the values do, and no scan
//! compares them: only nulls are ever looked for in their zone maps.
//!
//! ```text
//! 1 year 2 days -0.5 seconds     P12M2DT-0.500000S      ISO 8601, which is also what Parquet holds
//! {7, NULL}                      0 14   1               each item as a row of one column; Parquet holds a list
//! ```
//!
//! A null row of a vector has no bytes, so the empty string must decode too.

use std::io::Write;

use arrow::datatypes::IntervalMonthDayNano;
use silt_core::row::{self, RowReader};
use silt_core::{Class, Datum, Error, Result};

/// Appends an interval, to the microsecond.
pub fn encode_interval(interval: IntervalMonthDayNano, out: &mut Vec<u8>) {
    let IntervalMonthDayNano { months, days, nanoseconds } = interval;
    let sign = if nanoseconds / 1000 < 0 { "-" } else { "" };
    let micros = nanoseconds.unsigned_abs() / 1000;
    write!(out, "P{months}M{days}DT{sign}{}.{:06}S", micros / 1_000_000, micros % 1_000_000).expect("it is in memory");
}

pub fn decode_interval(bytes: &[u8]) -> Result<IntervalMonthDayNano> {
    let read = || {
        let (months, rest) = std::str::from_utf8(bytes).ok()?.strip_prefix('P')?.strip_suffix('S')?.split_once('M')?;
        let (days, seconds) = rest.split_once("DT")?;
        let (whole, fraction) = seconds.split_once('.')?;
        let fraction = i64::from(fraction.parse::<u32>().ok()?) * if whole.starts_with('-') { -1 } else { 1 };
        let micros = whole.parse::<i64>().ok()?.checked_mul(1_000_000)?.checked_add(fraction)?;
        Some(IntervalMonthDayNano::new(months.parse().ok()?, days.parse().ok()?, micros.checked_mul(1000)?))
    };
    if bytes.is_empty() {
        return Ok(IntervalMonthDayNano::ZERO);
    }
    read().ok_or_else(|| Error::corrupt("a stored interval is malformed"))
}

/// Appends an item to an array.
pub fn push_item(item: Datum<'_>, array: &mut Vec<u8>) {
    row::encode([item].into_iter(), array);
}

/// Appends an array's items to `items`, and returns how many there were.
pub fn decode_items<'a>(class: Class, array: &'a [u8], items: &mut Vec<Datum<'a>>) -> Result<usize> {
    let before = items.len();
    for item in items_of(class, array) {
        items.push(item?);
    }
    Ok(items.len() - before)
}

/// An array's items, up to the first that is damaged.
pub(crate) fn items_of(class: Class, mut array: &[u8]) -> impl Iterator<Item = Result<Datum<'_>>> + Clone {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut array)).filter(|rest| !rest.is_empty())?;
        Some(RowReader::new(rest, 1).and_then(|mut reader| {
            let item = reader.next(0, class)?;
            array = reader.rest();
            Ok(item)
        }))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_interval_comes_back(months: i32, days: i32, nanos in prop_oneof![any::<i64>(), -2_000_000_000..2_000_000_000_i64]) {
            let (interval, mut bytes) = (IntervalMonthDayNano::new(months, days, nanos / 1000 * 1000), Vec::new());
            encode_interval(interval, &mut bytes);
            prop_assert_eq!(decode_interval(&bytes), Ok(interval));
        }
    }

    #[test]
    fn fuzz_interval_and_array() {
        silt_fuzz::fuzz(&[b"P12M2DT-0.500000S".to_vec(), vec![0, 14, 1]], |input| {
            decode_interval(input).ok();
            for class in [Class::Int, Class::Float, Class::Decimal, Class::Bytes, Class::Numeric] {
                decode_items(class, input, &mut Vec::new()).ok();
            }
        });
    }
}
