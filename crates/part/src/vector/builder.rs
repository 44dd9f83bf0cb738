//! A column that is still growing: the open chunk's. Pushing is cheap, and narrowing waits until it is read.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use silt_core::row_columns::RowColumn;
use silt_core::{Class, Datum, Result, Value, row};

use super::short_words::ShortWords;
use super::{Bounds, Strings, Unaligned, Values, Vector, strings};

#[derive(Clone, Debug)]
pub struct VectorBuilder {
    values: Plain,
    nulls: NullsBuilder,
}

#[derive(Clone, Debug, Default)]
struct NullsBuilder {
    /// Ends at the last null, so a column without any pays nothing.
    is_null: Vec<bool>,
    count: u32,
}

impl NullsBuilder {
    #[inline]
    fn add(&mut self, row: usize) {
        if self.is_null.len() < row {
            self.is_null.resize(row, false);
        }
        self.is_null.push(true);
        self.count += 1;
    }
}

#[derive(Clone, Debug)]
enum Plain {
    Ints {
        ints: Vec<i64>,
        min: i64,
        max: i64,
    },
    Floats(Vec<f64>),
    Decimals(Vec<i128>),
    Numerics(Unaligned),
    /// Text starts as this, and becomes `Strings` when it no longer fits.
    Words(ShortWords),
    Strings {
        ends: Vec<u32>,
        data: Vec<u8>,
    },
}

impl VectorBuilder {
    pub fn new(class: Class) -> Self {
        let values = match class {
            Class::Int => Plain::Ints { ints: Vec::new(), min: i64::MAX, max: i64::MIN },
            Class::Float => Plain::Floats(Vec::new()),
            Class::Decimal => Plain::Decimals(Vec::new()),
            Class::Numeric => Plain::Numerics(Unaligned::default()),
            Class::Bytes => Plain::Words(ShortWords::default()),
        };
        Self { values, nulls: NullsBuilder::default() }
    }

    /// Forgets its rows, but keeps its memory.
    pub fn clear(&mut self) {
        self.nulls.is_null.clear();
        self.nulls.count = 0;
        match &mut self.values {
            Plain::Ints { ints, min, max } => {
                ints.clear();
                (*min, *max) = (i64::MAX, i64::MIN);
            }
            Plain::Floats(floats) => floats.clear(),
            Plain::Decimals(decimals) => decimals.clear(),
            Plain::Numerics(numerics) => numerics.clear(),
            Plain::Words(words) => *words = ShortWords::default(),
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
            Plain::Numerics(numerics) => numerics.len(),
            Plain::Words(words) => words.len(),
            Plain::Strings { ends, .. } => ends.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it holds, including its room to grow.
    pub fn size_bytes(&self) -> usize {
        let values = match &self.values {
            Plain::Ints { ints, .. } => 8 * ints.capacity(),
            Plain::Floats(floats) => 8 * floats.capacity(),
            Plain::Decimals(decimals) => 16 * decimals.capacity(),
            Plain::Numerics(numerics) => numerics.size_bytes(),
            Plain::Words(words) => words.size_bytes(),
            Plain::Strings { ends, data } => 4 * ends.capacity() + data.capacity(),
        };
        size_of::<Self>() + values + self.nulls.is_null.capacity()
    }

    /// The datum must be null or of the builder's class.
    #[inline(always)]
    pub fn push(&mut self, datum: Datum<'_>) {
        match (&mut self.values, datum) {
            (Plain::Ints { ints, min, max }, Datum::Int(int)) => {
                ints.push(int);
                (*min, *max) = (int.min(*min), int.max(*max));
            }
            (Plain::Floats(floats), Datum::Float(float)) => floats.push(float),
            (Plain::Decimals(decimals), Datum::Decimal(decimal)) => decimals.push(decimal),
            (Plain::Numerics(numerics), Datum::Numeric(encoded)) => numerics.push(encoded.as_bytes()),
            (_, Datum::Bytes(bytes)) => self.push_bytes(bytes, bytes.len()),
            (_, Datum::Null) => self.push_null(),
            (_, datum) => panic!("{datum:?} is not of its column's class"),
        }
    }

    /// Takes the next value of each row, which is of their `index`th column. Returns how many bytes of text that was.
    ///
    /// Rows become columns several times faster this way than a row at a time: each turn of a loop is like the last, and
    /// none waits for another.
    pub fn push_from(&mut self, rows: &mut [row::RowReader<'_>], index: usize) -> Result<usize> {
        let mut text_bytes = 0;
        match &mut self.values {
            Plain::Ints { ints, min, max } => {
                let (start, mut bounds) = (ints.len(), (*min, *max));
                ints.resize(start + rows.len(), 0);
                for ((row, int), at) in rows.iter_mut().zip(&mut ints[start..]).zip(start..) {
                    match row.next(index, Class::Int)? {
                        Datum::Int(value) => (*int, bounds) = (value, (value.min(bounds.0), value.max(bounds.1))),
                        _ => self.nulls.add(at),
                    }
                }
                (*min, *max) = bounds;
            }
            Plain::Floats(_) => self.push_each(rows, index, Class::Float)?,
            Plain::Decimals(_) => self.push_each(rows, index, Class::Decimal)?,
            Plain::Numerics(_) => {
                for row in rows {
                    let datum = row.next(index, Class::Numeric)?;
                    text_bytes += datum.length_bytes();
                    self.push(datum);
                }
            }
            Plain::Words(_) | Plain::Strings { .. } => {
                for row in rows {
                    let before = row.rest();
                    let Datum::Bytes(text) = row.next(index, Class::Bytes)? else {
                        self.push_null();
                        continue;
                    };
                    self.push_bytes(&before[before.len() - row.rest().len() - text.len()..], text.len());
                    text_bytes += text.len();
                }
            }
        }
        Ok(text_bytes)
    }

    /// Takes these rows of a column of its class. Returns how many bytes of text that was.
    pub fn push_picked(&mut self, column: &RowColumn, rows: &[u32]) -> usize {
        let mut text_bytes = 0;
        match (&mut self.values, column.as_ints()) {
            (Plain::Ints { ints, min, max }, Some(packed)) => {
                let mut bounds = (*min, *max);
                ints.extend(rows.iter().map(|&row| {
                    let int = packed.get(row as usize);
                    bounds = (int.min(bounds.0), int.max(bounds.1));
                    int
                }));
                (*min, *max) = bounds;
            }
            (Plain::Words(_) | Plain::Strings { .. }, _) => {
                for &row in rows {
                    let Some((bytes, len)) = column.text_with_rest(row) else {
                        self.push_null();
                        continue;
                    };
                    self.push_bytes(bytes, len);
                    text_bytes += len;
                }
            }
            _ => {
                for datum in rows.iter().map(|&row| column.get(row)) {
                    text_bytes += datum.length_bytes();
                    self.push(datum);
                }
            }
        }
        text_bytes
    }

    #[inline(always)]
    fn push_each(&mut self, rows: &mut [row::RowReader<'_>], index: usize, class: Class) -> Result<()> {
        rows.iter_mut().try_for_each(|row| row.next(index, class).map(|datum| self.push(datum)))
    }

    /// Only the first `len` bytes. It is quicker if more follow.
    #[inline(always)]
    fn push_bytes(&mut self, bytes: &[u8], len: usize) {
        match &mut self.values {
            Plain::Words(words) => {
                if !words.push(bytes, len) {
                    self.spell_out(&bytes[..len]);
                }
            }
            Plain::Strings { ends, data } => {
                data.extend_from_slice(&bytes[..len]);
                ends.push(data.len() as u32);
            }
            _ => panic!("text is not of its column's class"),
        }
    }

    /// Gives up the dictionary, for a `last` string that does not fit it.
    #[cold]
    fn spell_out(&mut self, last: &[u8]) {
        let strings = Plain::Strings { ends: Vec::new(), data: Vec::new() };
        let Plain::Words(words) = std::mem::replace(&mut self.values, strings) else { unreachable!("it had words") };
        (0..words.len()).map(|row| words.get(row)).chain([last]).for_each(|text| self.push_bytes(text, text.len()));
    }

    fn push_null(&mut self) {
        self.nulls.add(self.len());
        match &mut self.values {
            Plain::Ints { ints, .. } => ints.push(0),
            Plain::Floats(floats) => floats.push(0.0),
            Plain::Decimals(decimals) => decimals.push(0),
            Plain::Numerics(numerics) => numerics.push_null(),
            Plain::Words(_) | Plain::Strings { .. } => self.push_bytes(&[0; 16], 0),
        }
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.is_null.get(row) == Some(&true)
    }

    #[inline]
    pub fn get(&self, row: usize) -> Datum<'_> {
        match &self.values {
            _ if self.is_null(row) => Datum::Null,
            Plain::Ints { ints, .. } => Datum::Int(ints[row]),
            Plain::Floats(floats) => Datum::Float(floats[row]),
            Plain::Decimals(decimals) => Datum::Decimal(decimals[row]),
            Plain::Numerics(numerics) => Datum::Numeric(numerics.get(row)),
            Plain::Words(words) => Datum::Bytes(words.get(row)),
            Plain::Strings { ends, data } => Datum::Bytes(string(ends, data, row)),
        }
    }

    /// Bounds on every row so far, and so on the values of any prefix. Only those of integers are known.
    pub fn bounds(&self) -> Bounds {
        let (min, max) = match self.values {
            Plain::Ints { min, max, .. } if min <= max => (Value::Int(min), Value::Int(max)),
            _ => (Value::Null, Value::Null),
        };
        Bounds { min, max, nulls: self.nulls.count, rows: self.len() as u32 }
    }

    /// A narrow copy of some rows.
    pub fn slice(&self, rows: Range<usize>) -> Vector {
        let valid = || BooleanBuffer::collect_bool(rows.len(), |row| !self.is_null(rows.start + row));
        let nulls = (self.nulls.is_null.len() > rows.start).then(|| NullBuffer::new(valid()));
        match &self.values {
            Plain::Ints { ints, .. } => Vector::from_ints(Class::Int, &ints[rows], nulls),
            Plain::Floats(floats) => Vector::new(Class::Float, nulls, Values::Floats(floats[rows].to_vec().into())),
            Plain::Decimals(decimals) => Vector::from_decimals(&decimals[rows], nulls),
            Plain::Numerics(numerics) => numerics.slice(rows),
            Plain::Words(words) => words.slice(rows, nulls),
            Plain::Strings { ends, data } => {
                let values = match strings::dictionary(rows.clone().map(|row| string(ends, data, row))) {
                    Some((words, codes)) => Values::Dictionary { words, codes },
                    None => Values::Strings(Strings::copied(data, start_of(ends, rows.start), &ends[rows])),
                };
                Vector::new(Class::Bytes, nulls, values)
            }
        }
    }

    pub fn finish(&self) -> Vector {
        self.slice(0..self.len())
    }
}

#[inline]
fn string<'a>(ends: &[u32], data: &'a [u8], row: usize) -> &'a [u8] {
    &data[start_of(ends, row) as usize..ends[row] as usize]
}

#[inline]
fn start_of(ends: &[u32], row: usize) -> u32 {
    if row == 0 { 0 } else { ends[row - 1] }
}
