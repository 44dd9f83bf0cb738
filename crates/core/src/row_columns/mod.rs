//! Many changes to one table, with their rows kept by column. A large proposal has this form, and a tablet appends the columns to
//! its chunk without making rows of them again.
//!
//! A table is written to two streams. What is [packed](ints) is final, and only what is *loose* is worth compressing:
//!
//! ```text
//! table     classes | the key's columns | tags | column … | versions | keys | named
//! column    how many values | a bit for each row, unless all or none have one | the values
//!
//!           packed                                  loose
//! integers  minimum, width, offsets
//! texts     spelling, any codes, lengths            the texts or the dictionary's words, end to end
//! floats                                            8 bytes each
//! ```
//!
//! A key is left out if its row's columns make it. Integers are read where they lie, so opening a table costs almost nothing
//! for them, and a tablet that wants one row in eight reads only that one.
//!
//! The changes come back byte for byte. Rows that could not, because they are not of the schema, are refused by the writer.

mod column;
mod ints;
mod read;
#[cfg(test)]
mod tests;
mod write;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::column::RowColumn;
pub use self::ints::PackedInts;
pub use self::read::{ColumnReader, PackedChanges};
pub use self::write::ColumnWriter;
use crate::change::{Action, Batch, BatchBuilder, Change};
use crate::{Class, Datum, Schema, row};

/// The low bits of a tag are the change's action.
const ACTION_BITS: u8 = 3;
/// Its key is stored although it has a row. That of a delete always is.
const ODD_KEY: u8 = 4;
const VERSIONED: u8 = 8;

/// The bits of a text column's spelling.
const HAS_DICTIONARY: u8 = 1;
/// Each loose byte is two lower-case hexadecimal digits.
const IS_HEX: u8 = 2;

/// A class is stored as its place in this list.
const CLASSES: [Class; 5] = [Class::Int, Class::Float, Class::Decimal, Class::Bytes, Class::Numeric];

/// The rows that one proposal has for one table.
#[derive(Debug, PartialEq)]
pub struct RowColumns {
    pub columns: Vec<RowColumn>,
    /// No row's values of any length come to more than this.
    pub most_text_bytes: usize,
}

impl RowColumns {
    /// The row that a change of a [`ColumnBatch`] refers to.
    #[inline]
    pub fn number(row: &[u8]) -> u32 {
        u32::from_le_bytes(row.try_into().expect("it is a change of a batch by column"))
    }

    pub fn values(&self, number: u32) -> impl ExactSizeIterator<Item = Datum<'_>> {
        self.columns.iter().map(move |column| column.get(number))
    }

    pub fn fit(&self, schema: &Schema) -> bool {
        self.columns.iter().map(|column| column.class).eq(schema.columns.iter().map(|column| column.ty.class()))
    }
}

/// A batch whose rows may lie in columns. It is stored and sent as the plain batch that it stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Batch", into = "Batch")]
pub struct ColumnBatch {
    /// If there are `columns`, each of its rows is only a [number](RowColumns::number).
    pub outline: Batch,
    pub columns: Option<Arc<RowColumns>>,
    /// The size of the plain batch.
    pub size_bytes: usize,
}

impl From<Batch> for ColumnBatch {
    fn from(batch: Batch) -> Self {
        Self { size_bytes: batch.size_bytes(), outline: batch, columns: None }
    }
}

impl From<ColumnBatch> for Batch {
    fn from(ColumnBatch { outline, columns, .. }: ColumnBatch) -> Self {
        let Some(columns) = columns else { return outline };
        let (mut batch, mut new, mut old) = (BatchBuilder::default(), Vec::new(), Vec::new());
        let spell = |row: &[u8], out: &mut Vec<u8>| {
            out.clear();
            row::encode(columns.values(RowColumns::number(row)), out);
        };
        for change in outline.iter() {
            let (hash, change) = change.expect("this process made the outline");
            let action = match change.action {
                Action::Delete => Action::Delete,
                Action::Upsert { row } => {
                    spell(row, &mut new);
                    Action::Upsert { row: &new }
                }
                Action::Merge { row, named, hint } => {
                    spell(row, &mut new);
                    hint.inspect(|hint| spell(hint, &mut old));
                    Action::Merge { row: &new, named, hint: hint.map(|_| &old[..]) }
                }
            };
            batch.push_hashed(hash, Change { action, ..change });
        }
        batch.finish(outline.table, outline.schema)
    }
}
