//! A column that is still growing: the open chunk's. Pushing is cheap, and narrowing waits until it is read.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use silt_core::{Class, Datum, Value};

use super::{Bounds, Values, Vector};

#[derive(Clone, Debug)]
pub struct VectorBuilder {
    values: Plain,
    /// Ends at the last null, so a column without any pays nothing.
    is_null: Vec<bool>,
    nulls: u32,
}

#[derive(Clone, Debug)]
enum Plain {
    Ints { ints: Vec<i64>, min: i64, max: i64 },
    Floats(Vec<f64>),
    Decimals(Vec<i128>),
    Strings { ends: Vec<u32>, data: Vec<u8> },
}

impl VectorBuilder {
    pub fn new(class: Class) -> Self {
        let values = match class {
            Class::Int => Plain::Ints { ints: Vec::new(), min: i64::MAX, max: i64::MIN },
            Class::Float => Plain::Floats(Vec::new()),
            Class::Decimal => Plain::Decimals(Vec::new()),
            Class::Bytes => Plain::Strings { ends: Vec::new(), data: Vec::new() },
        };
        Self { values, is_null: Vec::new(), nulls: 0 }
    }

    /// Forgets its rows, but keeps its memory.
    pub fn clear(&mut self) {
        self.is_null.clear();
        self.nulls = 0;
        match &mut self.values {
            Plain::Ints { ints, min, max } => {
                ints.clear();
                (*min, *max) = (i64::MAX, i64::MIN);
            }
            Plain::Floats(floats) => floats.clear(),
            Plain::Decimals(decimals) => decimals.clear(),
            Plain::Strings { ends, data } => {
                ends.clear();
                data.clear();
            }
        }
    }

    pub fn len(&self) -> usize {
        match &self.values {
            Plain::Ints { ints, .. } => ints.len(),
            Plain::Floats(floats) => floats.len(),
            Plain::Decimals(decimals) => decimals.len(),
            Plain::Strings { ends, .. } => ends.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes of its values. It depends only on what was pushed, so replicas agree on it.
    pub fn size_bytes(&self) -> usize {
        match &self.values {
            Plain::Ints { .. } | Plain::Floats(_) => 8 * self.len(),
            Plain::Decimals(_) => 16 * self.len(),
            Plain::Strings { ends, data } => 4 * ends.len() + data.len(),
        }
    }

    /// The datum must be null or of the builder's class.
    #[inline]
    pub fn push(&mut self, datum: Datum<'_>) {
        match (&mut self.values, datum) {
            (Plain::Ints { ints, min, max }, Datum::Int(int)) => {
                ints.push(int);
                (*min, *max) = (int.min(*min), int.max(*max));
            }
            (Plain::Floats(floats), Datum::Float(float)) => floats.push(float),
            (Plain::Decimals(decimals), Datum::Decimal(decimal)) => decimals.push(decimal),
            (Plain::Strings { ends, data }, Datum::Bytes(bytes)) => {
                data.extend_from_slice(bytes);
                ends.push(data.len() as u32);
            }
            (_, Datum::Null) => self.push_null(),
            (_, datum) => panic!("{datum:?} is not of its column's class"),
        }
    }

    fn push_null(&mut self) {
        self.is_null.resize(self.len(), false);
        self.is_null.push(true);
        self.nulls += 1;
        match &mut self.values {
            Plain::Ints { ints, .. } => ints.push(0),
            Plain::Floats(floats) => floats.push(0.0),
            Plain::Decimals(decimals) => decimals.push(0),
            Plain::Strings { ends, data } => ends.push(data.len() as u32),
        }
    }

    fn is_null(&self, row: usize) -> bool {
        self.is_null.get(row) == Some(&true)
    }

    #[inline]
    pub fn get(&self, row: usize) -> Datum<'_> {
        match &self.values {
            _ if self.is_null(row) => Datum::Null,
            Plain::Ints { ints, .. } => Datum::Int(ints[row]),
            Plain::Floats(floats) => Datum::Float(floats[row]),
            Plain::Decimals(decimals) => Datum::Decimal(decimals[row]),
            Plain::Strings { ends, data } => Datum::Bytes(string(ends, data, row)),
        }
    }

    /// Bounds on every row so far, and so on the values of any prefix. Only those of integers are known.
    pub fn bounds(&self) -> Bounds {
        let (min, max) = match self.values {
            Plain::Ints { min, max, .. } if min <= max => (Value::Int(min), Value::Int(max)),
            _ => (Value::Null, Value::Null),
        };
        Bounds { min, max, nulls: self.nulls, rows: self.len() as u32 }
    }

    /// A narrow copy of some rows.
    pub fn slice(&self, rows: Range<usize>) -> Vector {
        let valid = || BooleanBuffer::collect_bool(rows.len(), |row| !self.is_null(rows.start + row));
        let nulls = (self.is_null.len() > rows.start).then(|| NullBuffer::new(valid()));
        match &self.values {
            Plain::Ints { ints, .. } => Vector::from_ints(Class::Int, &ints[rows], nulls),
            Plain::Floats(floats) => Vector::new(Class::Float, nulls, Values::Floats(floats[rows].to_vec().into())),
            Plain::Decimals(decimals) => Vector::from_decimals(&decimals[rows], nulls),
            Plain::Strings { ends, data } => Vector::from_strings(rows.map(|row| string(ends, data, row)), nulls),
        }
    }

    pub fn finish(&self) -> Vector {
        self.slice(0..self.len())
    }
}

#[inline]
fn string<'a>(ends: &[u32], data: &'a [u8], row: usize) -> &'a [u8] {
    let start = if row == 0 { 0 } else { ends[row - 1] };
    &data[start as usize..ends[row] as usize]
}
