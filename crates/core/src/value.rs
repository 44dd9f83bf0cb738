//! Single values.
//!
//! Below the SQL layer there are only five kinds of value, whatever a column's type: see [`Class`]. So widening
//! `INT` to `BIGINT` changes nothing that is stored, hashed or compared.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Numeric;
use crate::numeric::{NumericBytes, key_of};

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
    /// A plain `NUMERIC`. Since data version 16.
    Numeric,
}

impl Class {
    /// Whether a value can have any length.
    pub fn has_any_length(self) -> bool {
        matches!(self, Self::Bytes | Self::Numeric)
    }
}

/// A borrowed value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Datum<'a> {
    Null,
    Int(i64),
    Float(f64),
    Decimal(i128),
    Bytes(&'a [u8]),
    Numeric(NumericBytes<'a>),
}

const _: () = assert!(size_of::<Datum<'_>>() == 32, "rows are passed around as these");

/// An owned value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Null,
    Int(i64),
    Float(f64),
    Decimal(i128),
    Bytes(Bytes),
    /// Its [bytes](Numeric::encode).
    Numeric(Bytes),
}

impl From<&Numeric> for Value {
    fn from(number: &Numeric) -> Self {
        Self::Numeric(number.to_bytes().into())
    }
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

    /// The length of a value that [can have any](Class::has_any_length), and otherwise zero.
    #[inline]
    pub fn length_bytes(self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Numeric(encoded) => encoded.as_bytes().len(),
            _ => 0,
        }
    }

    /// Whether nothing can tell the two apart. So `1.0` is not the same as `1.00`, nor one zero of a float as the other.
    pub fn is_same(self, other: Datum<'_>) -> bool {
        match (self, other) {
            (Self::Float(ours), Datum::Float(theirs)) => ours.to_bits() == theirs.to_bits(),
            _ => self == other,
        }
    }

    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Int(int) => Value::Int(int),
            Self::Float(float) => Value::Float(float),
            Self::Decimal(decimal) => Value::Decimal(decimal),
            Self::Bytes(bytes) => Value::Bytes(Bytes::copy_from_slice(bytes)),
            Self::Numeric(encoded) => Value::Numeric(Bytes::copy_from_slice(encoded.as_bytes())),
        }
    }

    /// Orders two values of one column: nulls last, floats in IEEE total order as Arrow does, and numerics whatever
    /// their scales.
    pub fn total_cmp(self, other: Datum<'_>) -> Ordering {
        match (self, other) {
            (Self::Int(a), Datum::Int(b)) => a.cmp(&b),
            (Self::Float(a), Datum::Float(b)) => a.total_cmp(&b),
            (Self::Decimal(a), Datum::Decimal(b)) => a.cmp(&b),
            (Self::Bytes(a), Datum::Bytes(b)) => a.cmp(b),
            (Self::Numeric(a), Datum::Numeric(b)) => key_of(a.as_bytes()).cmp(key_of(b.as_bytes())),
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
            Self::Numeric(bytes) => Datum::Numeric(bytes[..].into()),
        }
    }
}
