//! The rows whose keys are in an open chunk, but whose values are not yet. They are appended together, a column at a time.

use silt_core::row::{self, RowReader};
use silt_core::row_columns::RowColumns;
use silt_core::{Result, Schema};
use silt_part::prefetch;

use super::chunk::{Chunk, as_version};

/// This many pending rows are appended together.
const ROWS_AT_ONCE: usize = 256;

/// The row of an upsert.
#[derive(Clone, Copy)]
pub enum NewRow<'a> {
    Encoded(&'a [u8]),
    InColumns(&'a RowColumns, u32),
}

impl<'a> NewRow<'a> {
    /// `columns` are those of the change's batch, if it has any.
    #[inline]
    pub fn of(row: &'a [u8], columns: Option<&'a RowColumns>) -> Self {
        columns.map_or(Self::Encoded(row), |columns| Self::InColumns(columns, RowColumns::number(row)))
    }

    /// The value of its version column, which is the schema's `index`th.
    pub fn version(self, schema: &Schema, index: usize) -> Result<i64> {
        Ok(as_version(match self {
            Self::Encoded(row) => row::value(schema, row, index)?,
            Self::InColumns(columns, number) => columns.columns[index].get(number),
        }))
    }
}

#[derive(Default)]
pub struct PendingRows<'a> {
    /// The stretches of rows that lie in the same columns, or are encoded, and their lengths.
    stretches: Vec<(Option<&'a RowColumns>, usize)>,
    encoded: Vec<RowReader<'a>>,
    numbers: Vec<u32>,
    /// An upper bound on how much these rows will add to the chunk.
    pub most_bytes: u64,
}

impl<'a> PendingRows<'a> {
    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.encoded.len() + self.numbers.len() >= ROWS_AT_ONCE
    }

    #[inline]
    pub fn push(&mut self, row: NewRow<'a>, chunk: &Chunk) -> Result<()> {
        let (columns, text_bytes) = match row {
            NewRow::Encoded(row) => {
                prefetch(&row[..row.len().min(256)]);
                self.encoded.push(RowReader::new(row, chunk.column_types.len())?);
                (None, row.len())
            }
            NewRow::InColumns(columns, number) => {
                self.numbers.push(number);
                (Some(columns), columns.most_text_bytes)
            }
        };
        self.most_bytes += chunk.row_bytes(text_bytes);
        match self.stretches.last_mut() {
            Some((last, rows)) if last.map(std::ptr::from_ref) == columns.map(std::ptr::from_ref) => *rows += 1,
            _ => self.stretches.push((columns, 1)),
        }
        Ok(())
    }

    pub fn flush(&mut self, chunk: &mut Chunk) -> Result<()> {
        let (mut encoded, mut numbers) = (&mut self.encoded[..], &self.numbers[..]);
        for (columns, rows) in self.stretches.drain(..) {
            match columns {
                None => chunk.push_rows(encoded.split_off_mut(..rows).expect("the stretches count them"))?,
                Some(columns) => {
                    chunk.push_picked(columns, numbers.split_off(..rows).expect("the stretches count them"))
                }
            }
        }
        self.encoded.clear();
        self.numbers.clear();
        self.most_bytes = 0;
        Ok(())
    }
}
