//! Base files: ordinary Parquet, which other engines can read, with one row group for each block.
//!
//! Columns carry their ids as field ids. One key of the footer's metadata adds what Silt needs and Parquet's writer
//! does not give: a checksum for each column of each block, and bounds that stay true when there are NaNs. The
//! catalog holds the checksum of the footer, so every byte that is read is checked before it is decoded.
//!
//! Scans start from the footer ([`layout`]). Look-ups read single pages, and start from a [`directory`] instead.

mod arrays;
mod codec;
mod directory;
mod layout;
mod numerics;
mod packing;
mod pages;
mod writer;

use arrow::datatypes::{DataType, Field};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use silt_core::envelope::Format;
use silt_core::{ColumnId, ColumnType, Error, Result};

pub use self::directory::{ColumnPages, PageDirectory, PageLocation};
pub use self::layout::FileLayout;
pub use self::writer::{BlockEncoder, EncodedBlock, FileWriter, WrittenFile};
use crate::{Bounds, arrow_type};

pub(crate) const CONTENTS_KEY: &str = "silt.contents";
pub(crate) const CONTENTS: Format = Format { name: "a file's table of contents", magic: *b"SFIL" };

/// The most rows in a page of numbers. Smaller pages would save a look-up few bytes, because it reads the gaps between
/// pages that are close together.
const PAGE_ROWS: usize = 1 << 14;

/// How text with few distinct values is read.
fn dictionary_type() -> DataType {
    DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8))
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TableOfContents {
    columns: Vec<(ColumnId, ColumnType)>,
    /// By block, then by column.
    blocks: Vec<Vec<StoredVector>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StoredVector {
    bytes: std::ops::Range<u64>,
    checksum: u32,
    bounds: Bounds,
    /// Whether it has few enough distinct strings to be read straight into a dictionary.
    is_dictionary: bool,
}

impl TableOfContents {
    fn to_text(&self) -> String {
        BASE64_STANDARD.encode(CONTENTS.encode(self))
    }

    fn from_text(text: &str) -> Result<Self> {
        CONTENTS.decode(&BASE64_STANDARD.decode(text).map_err(Error::corrupt)?)
    }
}

/// A column as Parquet's writer and reader are told of it. `text` is the type in which a column of text is wanted.
fn field_of(name: &str, ty: ColumnType, text: &DataType) -> Field {
    if ty == ColumnType::AnyNumeric {
        let leaves = numerics::LEAVES.map(|(name, ty)| Field::new(name, arrow_type(ty), true));
        return Field::new_struct(name, leaves.to_vec(), false);
    }
    let ty = arrow_type(parquet_form(ty));
    Field::new(name, if ty == DataType::Utf8View { text.clone() } else { ty }, true)
}

/// The types of the columns that Parquet has for one of a table's. They lie end to end in each row group.
fn leaves_of(ty: ColumnType) -> Vec<ColumnType> {
    if ty == ColumnType::AnyNumeric { numerics::LEAVES.map(|(_, ty)| ty).to_vec() } else { vec![parquet_form(ty)] }
}

/// The type that a column is written to Parquet as. Parquet's own interval has neither signs nor microseconds, so an
/// interval is written as its text in ISO 8601, which is what its vector holds.
fn parquet_form(ty: ColumnType) -> ColumnType {
    match ty {
        ColumnType::Interval | ColumnType::AnyNumeric => ColumnType::Text,
        ColumnType::Array(item) => parquet_form(item.into()).array(),
        _ => ty,
    }
}
