//! The least and greatest values of a vector, by which a scan skips it.

use serde::{Deserialize, Serialize};
use silt_core::catalog::ColumnStats;
use silt_core::{ColumnId, ColumnType, Datum, Value};

use super::{Values, Vector};
use crate::index::head;

/// Longer strings are not worth keeping as bounds.
const MAX_BOUND_BYTES: usize = 64;

/// No value is below `min` or above `max`, in [`Datum::total_cmp`] order. A bound that is not known is null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    pub min: Value,
    pub max: Value,
    pub nulls: u32,
    pub rows: u32,
}

impl Bounds {
    pub const EMPTY: Self = Self { min: Value::Null, max: Value::Null, nulls: 0, rows: 0 };

    /// Widens these bounds to cover `other`'s rows too.
    pub fn include(&mut self, other: &Self) {
        if self.nulls == self.rows {
            (self.min, self.max) = (other.min.clone(), other.max.clone());
        } else if other.nulls < other.rows {
            let widen = |ours: &mut Value, theirs: &Value, outward| {
                if *ours != Value::Null
                    && (*theirs == Value::Null || theirs.as_datum().total_cmp(ours.as_datum()) == outward)
                {
                    *ours = theirs.clone();
                }
            };
            widen(&mut self.min, &other.min, std::cmp::Ordering::Less);
            widen(&mut self.max, &other.max, std::cmp::Ordering::Greater);
        }
        self.nulls += other.nulls;
        self.rows += other.rows;
    }

    pub fn into_stats(self, id: ColumnId, ty: ColumnType) -> ColumnStats {
        ColumnStats { id, ty, min: self.min, max: self.max, nulls: self.nulls }
    }
}

impl Vector {
    /// Free for integers; otherwise it reads the values.
    pub fn bounds(&self) -> Bounds {
        let (nulls, rows) = (self.null_count() as u32, self.len() as u32);
        let (min, max) = match &self.values {
            _ if nulls == rows => (Datum::Null, Datum::Null),
            Values::Ints { min, max, .. } => (self.int_datum(*min), self.int_datum(*max)),
            Values::Numerics(numerics) => extremes(numerics.extremes().map(Datum::Numeric)),
            Values::Dictionary { words, .. } => extremes_of_text(words.iter()),
            Values::Strings(strings) if nulls == 0 => extremes_of_text(strings.iter()),
            _ => extremes(self.iter().filter(|datum| !datum.is_null())),
        };
        let keep =
            |bound: Datum<'_>| if bound.length_bytes() > MAX_BOUND_BYTES { Value::Null } else { bound.to_value() };
        Bounds { min: keep(min), max: keep(max), nulls, rows }
    }
}

fn extremes<'a>(datums: impl Iterator<Item = Datum<'a>>) -> (Datum<'a>, Datum<'a>) {
    use itertools::Itertools;
    datums.minmax_by(|a, b| a.total_cmp(*b)).into_option().unwrap_or((Datum::Null, Datum::Null))
}

/// Nearly every string is ruled out by its first eight bytes.
fn extremes_of_text<'a>(mut strings: impl Iterator<Item = &'a [u8]>) -> (Datum<'a>, Datum<'a>) {
    let Some(first) = strings.next().map(|string| (head(string), string)) else { return (Datum::Null, Datum::Null) };
    let (mut min, mut max) = (first, first);
    for string in strings.map(|string| (head(string), string)) {
        if string.0 <= min.0 || string.0 >= max.0 {
            (min, max) = (min.min(string), max.max(string));
        }
    }
    (Datum::Bytes(min.1), Datum::Bytes(max.1))
}
