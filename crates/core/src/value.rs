//! Single values.
//!
//! Below the SQL layer there are only four kinds of value, whatever a column's type: see [`Class`]. So widening
//! `INT` to `BIGINT` changes nothing that is stored, hashed or compared.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The physical representation of a column type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Integers; booleans as 0 and 1; dates in days and timestamps in microseconds, both since 1970; times of
    /// day in nanoseconds.
    Int,
    /// A `REAL` is held as the double that equals it.
    Float,
    /// Unscaled: the column's type has the scale.
    Decimal,
    /// Text and JSON as UTF-8, `BYTEA`, a UUID's 16 bytes, and the encodings of intervals and arrays.
    Bytes,
}

/// A borrowed value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Datum<'a> {
    Null,
    Int(i64),
    Float(f64),
    Decimal(i128),
    Bytes(&'a [u8]),
}

/// An owned value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Null,
    Int(i64),
    Float(f64),
    Decimal(i128),
    Bytes(Bytes),
}

/// A NaN equals a NaN, as it does in SQL. Otherwise a schema that has one as a default would differ from itself.
impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Float(ours), Self::Float(theirs)) if ours.is_nan() => theirs.is_nan(),
            _ => self.as_datum() == other.as_datum(),
        }
    }
}

impl Datum<'_> {
    pub fn is_null(self) -> bool {
        matches!(self, Self::Null)
    }

    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Int(int) => Value::Int(int),
            Self::Float(float) => Value::Float(float),
            Self::Decimal(decimal) => Value::Decimal(decimal),
            Self::Bytes(bytes) => Value::Bytes(Bytes::copy_from_slice(bytes)),
        }
    }

    /// Orders two values of one column: nulls last, and floats in IEEE total order, as Arrow does.
    pub fn total_cmp(self, other: Datum<'_>) -> Ordering {
        match (self, other) {
            (Self::Int(a), Datum::Int(b)) => a.cmp(&b),
            (Self::Float(a), Datum::Float(b)) => a.total_cmp(&b),
            (Self::Decimal(a), Datum::Decimal(b)) => a.cmp(&b),
            (Self::Bytes(a), Datum::Bytes(b)) => a.cmp(b),
            (a, b) => a.is_null().cmp(&b.is_null()),
        }
    }
}

impl Value {
    pub fn as_datum(&self) -> Datum<'_> {
        match self {
            Self::Null => Datum::Null,
            Self::Int(int) => Datum::Int(*int),
            Self::Float(float) => Datum::Float(*float),
            Self::Decimal(decimal) => Datum::Decimal(*decimal),
            Self::Bytes(bytes) => Datum::Bytes(bytes),
        }
    }
}
