//! One column of a proposal's rows, as it is read.

use bytes::Bytes;

use super::PackedInts;
use crate::{Class, Datum};

#[derive(Debug, PartialEq)]
pub struct RowColumn {
    pub class: Class,
    /// Absent if no row is null, and empty if all are.
    pub(super) present: Option<Vec<PresentRows>>,
    /// Those that are not null.
    pub(super) values: ColumnValues,
}

/// Which of 64 rows have values, and how many earlier rows do.
#[derive(Debug, PartialEq)]
pub(super) struct PresentRows {
    pub bits: u64,
    pub before: u32,
}

#[derive(Debug, PartialEq)]
pub(super) enum ColumnValues {
    /// Decimals are kept so too, if all of them fit.
    Ints(PackedInts),
    Floats(Bytes),
    Decimals(Bytes),
    Texts(Texts),
}

#[derive(Debug, PartialEq)]
pub(super) struct Texts {
    /// If there are any, each value is the word of that number.
    pub codes: Option<PackedInts>,
    /// Where each word starts, and where the last one ends.
    pub starts: Vec<u32>,
    /// It may go on after that.
    pub data: Bytes,
    pub longest_bytes: usize,
}

impl Texts {
    /// The bytes from a value's start on, and its length.
    #[inline(always)]
    fn with_rest(&self, index: usize) -> (&[u8], usize) {
        let word = self.codes.as_ref().map_or(index, |codes| codes.get(index) as usize);
        let &[start, end] = self.starts[word..].first_chunk().expect("the codes were checked");
        (&self.data[start as usize..], end.wrapping_sub(start) as usize)
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        let (bytes, len) = self.with_rest(index);
        &bytes[..len]
    }
}

impl RowColumn {
    /// The place of a row's value among the values, unless it is null.
    #[inline(always)]
    fn index_of(&self, row: u32) -> Option<usize> {
        let Some(present) = &self.present else { return Some(row as usize) };
        let (rows, bit) = (present.get(row as usize / 64)?, 1_u64 << (row % 64));
        (rows.bits & bit != 0).then(|| (rows.before + (rows.bits & (bit - 1)).count_ones()) as usize)
    }

    #[inline]
    pub fn get(&self, row: u32) -> Datum<'_> {
        let Some(index) = self.index_of(row) else { return Datum::Null };
        match &self.values {
            ColumnValues::Ints(ints) if self.class == Class::Int => Datum::Int(ints.get(index)),
            ColumnValues::Ints(ints) => Datum::Decimal(ints.get(index).into()),
            ColumnValues::Floats(bytes) => Datum::Float(f64::from_le_bytes(bytes.as_chunks().0[index])),
            ColumnValues::Decimals(bytes) => Datum::Decimal(i128::from_le_bytes(bytes.as_chunks().0[index])),
            ColumnValues::Texts(texts) if self.class == Class::Bytes => Datum::Bytes(texts.get(index)),
            ColumnValues::Texts(texts) => Datum::Numeric(texts.get(index).into()),
        }
    }

    /// Its values by their rows, if they are integers and none is null.
    pub fn as_ints(&self) -> Option<&PackedInts> {
        match &self.values {
            ColumnValues::Ints(ints) if self.class == Class::Int && self.present.is_none() => Some(ints),
            _ => None,
        }
    }

    /// For a column of texts, the bytes from the start of a row's value on, and its length. `None` is null.
    #[inline(always)]
    pub fn text_with_rest(&self, row: u32) -> Option<(&[u8], usize)> {
        let ColumnValues::Texts(texts) = &self.values else { panic!("the column does not have texts") };
        Some(texts.with_rest(self.index_of(row)?))
    }
}
