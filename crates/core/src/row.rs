//! One row as bytes, the way it travels in the log.
//!
//! Most writes bring a table only a row or two, for which columnar batches would be nearly all overhead. So a
//! transaction holds rows, and only a table that has many in one proposal is sent [by column](crate::row_columns).
//!
//! ```text
//! (7, NULL, 'ab')   →   0b010   14   2 'a' 'b'
//!                       nulls   the other values, in schema order
//! ```

use crate::{Class, Datum, Result, Schema, varint};

/// Appends a row. The values must be in schema order, each null or of its column's class.
#[inline]
pub fn encode<'a>(values: impl ExactSizeIterator<Item = Datum<'a>>, out: &mut Vec<u8>) {
    let nulls_at = out.len();
    out.resize(nulls_at + values.len().div_ceil(8), 0);
    for (index, value) in values.enumerate() {
        append_at(nulls_at, index, value, out);
    }
}

/// Replaces `out` with the start of a row of so many columns. Each must then be given to [`append`], in order.
#[inline]
pub fn begin(columns: usize, out: &mut Vec<u8>) {
    out.clear();
    out.resize(columns.div_ceil(8), 0);
}

#[inline(always)]
pub fn append(index: usize, value: Datum<'_>, row: &mut Vec<u8>) {
    append_at(0, index, value, row);
}

#[inline(always)]
fn append_at(nulls_at: usize, index: usize, value: Datum<'_>, out: &mut Vec<u8>) {
    match value {
        Datum::Null => out[nulls_at + index / 8] |= 1 << (index % 8),
        Datum::Int(int) => varint::put_signed(out, int),
        Datum::Float(float) => out.extend_from_slice(&float.to_le_bytes()),
        Datum::Decimal(decimal) => out.extend_from_slice(&decimal.to_le_bytes()),
        Datum::Bytes(bytes) => varint::put_bytes(out, bytes),
        Datum::Numeric(encoded) => varint::put_bytes(out, encoded.as_bytes()),
    }
}

/// Replaces `values` with the row's, in schema order.
pub fn decode<'a>(schema: &Schema, row: &'a [u8], values: &mut Vec<Datum<'a>>) -> Result<()> {
    values.clear();
    let mut reader = RowReader::new(row, schema.columns.len())?;
    for (index, column) in schema.columns.iter().enumerate() {
        values.push(reader.next(index, column.ty.class())?);
    }
    Ok(())
}

/// The value of the schema's `index`th column.
pub fn value<'a>(schema: &Schema, row: &'a [u8], index: usize) -> Result<Datum<'a>> {
    let mut reader = RowReader::new(row, schema.columns.len())?;
    (0..=index).try_fold(Datum::Null, |_, at| reader.next(at, schema.columns[at].ty.class()))
}

pub const SHORT_WORD_BYTES: usize = 15;

/// The first `len` of `bytes` as one integer: those bytes, then zeros, then the length. It is quicker if more follow.
#[inline(always)]
pub fn short_word(bytes: &[u8], len: usize) -> u128 {
    let padded = match bytes.first_chunk() {
        Some(&bytes) => u128::from_le_bytes(bytes) & ((1 << (8 * len)) - 1),
        None => bytes[..len].iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)),
    };
    padded | (len as u128) << (8 * SHORT_WORD_BYTES)
}

/// A row that is being read, one column after another.
pub struct RowReader<'a> {
    nulls: &'a [u8],
    rest: &'a [u8],
}

impl<'a> RowReader<'a> {
    #[inline]
    pub fn new(mut row: &'a [u8], columns: usize) -> Result<Self> {
        Ok(Self { nulls: varint::take_slice(&mut row, columns.div_ceil(8))?, rest: row })
    }

    #[inline]
    pub(crate) fn resume(nulls: &'a [u8], rest: &'a [u8]) -> Self {
        Self { nulls, rest }
    }

    /// The value of the next column, which is the schema's `index`th.
    #[inline(always)]
    pub fn next(&mut self, index: usize, class: Class) -> Result<Datum<'a>> {
        let rest = &mut self.rest;
        Ok(match class {
            _ if self.nulls[index / 8] & (1 << (index % 8)) != 0 => Datum::Null,
            Class::Int => Datum::Int(varint::take_signed(rest)?),
            Class::Float => Datum::Float(f64::from_le_bytes(varint::take_array(rest)?)),
            Class::Decimal => Datum::Decimal(i128::from_le_bytes(varint::take_array(rest)?)),
            Class::Bytes => Datum::Bytes(varint::take_bytes(rest)?),
            Class::Numeric => Datum::Numeric(varint::take_bytes(rest)?.into()),
        })
    }

    /// What has not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::ColumnType::{BigInt, Bytea, Numeric};

    proptest! {
        #[test]
        fn a_row_comes_back_whole_or_not_at_all(int: i64, decimal: Option<i128>, bytes: Vec<u8>) {
            let schema = Schema::new(&[("a", BigInt), ("b", Numeric { precision: 38, scale: 0 }), ("c", Bytea)], 1);
            let values = [Datum::Int(int), decimal.map_or(Datum::Null, Datum::Decimal), Datum::Bytes(&bytes)];
            let (mut row, mut decoded) = (Vec::new(), Vec::new());
            encode(values.into_iter(), &mut row);
            decode(&schema, &row, &mut decoded).unwrap();
            prop_assert_eq!(&decoded[..], &values[..]);
            for len in 0..row.len() {
                prop_assert!(decode(&schema, &row[..len], &mut decoded).is_err());
            }
        }
    }
}
