//! The page directory of one block: all that it takes to read one row, without the file's footer.
//!
//! A reader that began at the footer would wait for the store twice, once for the footer and once for the pages. So the
//! directories are kept in the file's key index, which delta nodes have on their disks. A directory has the place and
//! the checksum of each page, so a look-up fetches one page of each column, all at once.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema as ArrowSchema};
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData};
use serde::{Deserialize, Serialize};
use silt_core::error::contain_panics;
use silt_core::{ColumnId, ColumnType, Error, Result};

use super::codec::PageCodec;
use crate::index::DIRECTORY;
use crate::{BLOCK_ROWS, Vector};

#[derive(Debug, Serialize, Deserialize)]
pub struct PageDirectory {
    pub(super) columns: Vec<ColumnPages>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnPages {
    pub(super) id: ColumnId,
    pub(super) ty: ColumnType,
    #[serde(deserialize_with = "PageCodec::of_any_version")]
    pub(super) codec: PageCodec,
    /// Whether it has few enough distinct strings to be read straight into a dictionary.
    pub(super) is_dictionary: bool,
    /// Where its first page starts in the file. The others follow with no gaps.
    pub(super) start: u64,
    /// Parquet's dictionary page, which comes first, and which each of the others needs.
    pub(super) dictionary: Option<StoredPage>,
    pub(super) pages: Vec<StoredPage>,
    /// Empty unless Parquet has several columns for this one. Their pages do not line up, so all of them count as one page.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub(super) leaves: Vec<StoredLeaf>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StoredLeaf {
    pub size_bytes: u32,
    #[serde(deserialize_with = "PageCodec::of_any_version")]
    pub codec: PageCodec,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredPage {
    pub rows: u32,
    /// It includes the page's header.
    pub size_bytes: u32,
    pub checksum: u32,
}

/// One page of a column, and the bytes of the file that it is decoded from.
#[derive(Clone, Debug)]
pub struct PageLocation {
    pub rows: Range<u32>,
    pub bytes: Range<u64>,
    /// It is empty if the column has no dictionary page.
    pub dictionary_bytes: Range<u64>,
    index: usize,
}

impl PageDirectory {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let directory: Self = DIRECTORY.decode(bytes)?;
        let is_sound = |column: &ColumnPages| {
            let rows: u64 = column.pages.iter().map(|page| u64::from(page.rows)).sum();
            rows <= BLOCK_ROWS.into() && column.start <= u64::MAX / 2
        };
        if !directory.columns.iter().all(is_sound) {
            return Err(Error::corrupt("a page directory describes no possible block"));
        }
        Ok(directory)
    }

    pub fn encode(&self) -> Vec<u8> {
        DIRECTORY.encode(self)
    }

    /// The memory that it holds.
    pub fn size_bytes(&self) -> usize {
        self.columns
            .iter()
            .map(|column| size_of_val(column) + size_of_val(&column.pages[..]) + size_of_val(&column.leaves[..]))
            .sum()
    }

    /// Returns `None` for a column that the file was written without.
    pub fn column(&self, id: ColumnId) -> Option<&ColumnPages> {
        self.columns.iter().find(|column| column.id == id)
    }
}

impl ColumnPages {
    /// The type that the column was written as.
    pub fn column_type(&self) -> ColumnType {
        self.ty
    }

    /// The page that holds this row of the block.
    pub fn page_of(&self, row: u32) -> Result<PageLocation> {
        let dictionary_bytes = self.start..self.start + self.dictionary.as_ref().map_or(0, |it| it.size_bytes.into());
        let (mut first_row, mut start) = (0, dictionary_bytes.end);
        for (index, page) in self.pages.iter().enumerate() {
            let (rows, bytes) = (first_row..first_row + page.rows, start..start + u64::from(page.size_bytes));
            if rows.contains(&row) {
                return Ok(PageLocation { rows, bytes, dictionary_bytes, index });
            }
            (first_row, start) = (rows.end, bytes.end);
        }
        Err(Error::corrupt(format!("no page of column {} has row {row}", self.id)))
    }

    /// Checks and decodes the bytes that `location` names. The vector has only that page's rows.
    pub fn decode(&self, location: &PageLocation, dictionary: &[u8], page: &[u8]) -> Result<Vector> {
        let corrupt = |why: &dyn std::fmt::Display| Error::corrupt(format!("a page of column {}: {why}", self.id));
        let stored = &self.pages[location.index];
        let is_dictionary_intact = self.dictionary.as_ref().is_none_or(|it| crc32fast::hash(dictionary) == it.checksum);
        if crc32fast::hash(page) != stored.checksum || !is_dictionary_intact {
            return Err(corrupt(&"fails its checksum"));
        }
        let read = || {
            let metadata = self.metadata_of(stored.rows, dictionary.len(), page.len()).map_err(Error::corrupt)?;
            let bytes = Bytes::from([dictionary, page].concat());
            let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, metadata);
            let mut reader = reader.with_batch_size(stored.rows as usize).build().map_err(Error::corrupt)?;
            match reader.next().transpose().map_err(Error::corrupt)? {
                Some(batch) if batch.num_rows() == stored.rows as usize => {
                    super::numerics::from_stored(batch.column(0), self.ty)
                }
                _ => Err(Error::corrupt("has the wrong number of rows")),
            }
        };
        contain_panics("a page", read).map_err(|error| corrupt(&error))
    }

    /// The footer that a file would have if it held nothing but the dictionary page and one other.
    fn metadata_of(
        &self,
        rows: u32,
        dictionary_bytes: usize,
        page_bytes: usize,
    ) -> Result<ArrowReaderMetadata, ParquetError> {
        let schema_of = |text: &DataType| ArrowSchema::new(vec![super::field_of("column", self.ty, text)]);
        let stored = Arc::new(ArrowSchemaConverter::new().convert(&schema_of(&DataType::Utf8View))?);
        let whole = [StoredLeaf { size_bytes: (dictionary_bytes + page_bytes) as u32, codec: self.codec }];
        let (mut start, mut chunks) = (0, Vec::new());
        for (leaf, column) in
            if self.leaves.is_empty() { &whole[..] } else { &self.leaves }.iter().zip(stored.columns())
        {
            let chunk = ColumnChunkMetaData::builder(column.clone())
                .set_compression(leaf.codec.in_parquet())
                .set_num_values(rows.into())
                .set_total_compressed_size(leaf.size_bytes.into())
                .set_dictionary_page_offset(self.dictionary.as_ref().map(|_| start))
                .set_data_page_offset(start + dictionary_bytes as i64);
            chunks.push(chunk.build()?);
            start += i64::from(leaf.size_bytes);
        }
        let group = RowGroupMetaData::builder(stored.clone()).set_num_rows(rows.into());
        let group = group.set_column_metadata(chunks).build()?;
        let file = FileMetaData::new(1, rows.into(), None, None, stored, None);
        let text = if self.is_dictionary { super::dictionary_type() } else { DataType::Utf8View };
        let options = ArrowReaderOptions::new().with_schema(Arc::new(schema_of(&text)));
        ArrowReaderMetadata::try_new(Arc::new(ParquetMetaData::new(file, vec![group])), options)
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Datum, Schema};

    use super::*;
    use crate::FileWriter;
    use crate::index::{IndexReader, IndexWriter};

    fn one_block() -> (PageDirectory, Bytes) {
        let schema = Schema::new(&[("number", ColumnType::BigInt), ("word", ColumnType::Text)], 1);
        let numbers = Vector::from_datums(Class::Int, [Datum::Int(-5), Datum::Null].repeat(9));
        let words = Vector::from_datums(Class::Bytes, [Datum::Bytes(b"one"), Datum::Null].repeat(9));
        let mut writer = FileWriter::new(&schema).unwrap();
        (writer.write_block(&[numbers, words]).unwrap(), writer.finish().unwrap().bytes)
    }

    #[test]
    fn a_key_index_carries_directories_unless_it_was_given_none() {
        let index_with = |directories| {
            let mut writer = IndexWriter::default();
            writer.set_directories(directories);
            writer.finish("index".into()).0
        };
        let bytes = index_with(vec![one_block().0.encode(); 2]);
        let index = IndexReader::from_bytes(bytes.clone()).unwrap();
        assert_eq!(index.page_directory(1).unwrap().unwrap(), one_block().0.encode());
        assert_eq!(IndexReader::from_bytes(index_with(Vec::new())).unwrap().page_directory(0).unwrap(), None);

        let mut damaged = bytes.to_vec();
        damaged[10] ^= 1;
        assert!(IndexReader::from_bytes(damaged.into()).unwrap().verify().is_err());
    }

    /// The checksums are recomputed, so that the damage reaches the Parquet library.
    #[test]
    fn fuzz_single_page() {
        let (mut directory, file) = one_block();
        let read = |range: Range<u64>| &file[range.start as usize..range.end as usize];
        let example = |(index, column): (u8, &ColumnPages)| [&[index], read(column.page_of(0).unwrap().bytes)].concat();
        let examples = Vec::from_iter((0..).zip(&directory.columns).map(example));
        silt_fuzz::fuzz(&examples, |input| {
            let Some((&selector, page)) = input.split_first() else { return };
            let column = &mut directory.columns[usize::from(selector) % 2];
            column.pages[0].checksum = crc32fast::hash(page);
            let location = column.page_of(0).unwrap();
            column.decode(&location, read(location.dictionary_bytes.clone()), page).ok();
        });
    }
}
