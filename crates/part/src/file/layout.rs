//! Reading a file without doing I/O: the footer says which bytes to fetch, and turns them into vectors.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema as ArrowSchema};
use bytes::{Buf, Bytes};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::basic::Encoding;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::{ChunkReader, Length};
use silt_core::error::contain_panics;
use silt_core::{Class, ColumnId, ColumnType, Error, Result, Value};

use super::{CONTENTS_KEY, StoredVector, TableOfContents, arrays, dictionary_type, field_of, leaves_of};
use crate::{Bounds, Vector};

/// A parsed footer. Columns go by id; one that the file was written without has no type, bytes or bounds.
#[derive(Debug)]
pub struct FileLayout {
    contents: TableOfContents,
    /// Where each column's leaves start among Parquet's columns, and where the last end.
    first_leaves: Vec<usize>,
    /// The same footer, set up to read text as plain strings and as dictionaries.
    plain: ArrowReaderMetadata,
    dictionary: ArrowReaderMetadata,
}

impl FileLayout {
    /// Takes the bytes and checksum that the catalog gives for the file's footer.
    pub fn parse(footer: Bytes, checksum: u32) -> Result<Self> {
        if crc32fast::hash(&footer) != checksum {
            return Err(Error::corrupt("a file's footer fails its checksum"));
        }
        contain_panics("a file's footer", || Self::parse_intact(&footer))
    }

    fn parse_intact(footer: &Bytes) -> Result<Self> {
        let parquet = Arc::new(ParquetMetaDataReader::new().parse_and_finish(footer).map_err(Error::corrupt)?);
        let mut keys = parquet.file_metadata().key_value_metadata().into_iter().flatten();
        let contents = keys.find(|entry| entry.key == CONTENTS_KEY).and_then(|entry| entry.value.as_deref());
        let contents = TableOfContents::from_text(contents.unwrap_or_default())?;
        let columns = contents.columns.len();
        let mut first_leaves = vec![0];
        for (index, &(_, ty)) in contents.columns.iter().enumerate() {
            first_leaves.push(first_leaves[index] + leaves_of(ty).len());
        }
        if contents.blocks.len() != parquet.num_row_groups()
            || first_leaves[columns] != parquet.file_metadata().schema_descr().num_columns()
            || contents.blocks.iter().any(|block| block.len() != columns || block.is_empty())
        {
            return Err(Error::corrupt("a file's table of contents disagrees with its footer"));
        }
        Ok(Self {
            plain: reader_metadata(&parquet, &contents, &DataType::Utf8View)?,
            dictionary: reader_metadata(&parquet, &contents, &dictionary_type())?,
            contents,
            first_leaves,
        })
    }

    /// The memory that it holds.
    pub fn size_bytes(&self) -> usize {
        self.plain.metadata().memory_size()
            + self.blocks() as usize * self.contents.columns.len() * size_of::<StoredVector>()
    }

    pub fn blocks(&self) -> u32 {
        self.contents.blocks.len() as u32
    }

    /// The rows in a block. Its first is at position `block * BLOCK_ROWS`.
    pub fn block_rows(&self, block: u32) -> u32 {
        self.contents.blocks[block as usize][0].bounds.rows
    }

    /// The type that a column was written as.
    pub fn column_type(&self, column: ColumnId) -> Option<ColumnType> {
        self.index_of(column).map(|index| self.contents.columns[index].1)
    }

    /// Which bytes of the object [`Self::decode`] needs.
    pub fn byte_range(&self, block: u32, column: ColumnId) -> Option<Range<u64>> {
        self.stored(block, column).map(|(_, stored)| stored.bytes.clone())
    }

    /// How large those bytes are once they are decompressed, by the footer's account, with four for the length of each text.
    pub fn uncompressed_bytes(&self, block: u32, column: ColumnId) -> Option<u64> {
        let chunks = self.plain.metadata().row_groups().get(block as usize)?.columns();
        let chunks = chunks.get(self.leaves(self.index_of(column)?))?;
        let size_bytes = |chunk: &ColumnChunkMetaData| {
            let has_packed_lengths = chunk.encodings().any(|it| it == Encoding::DELTA_LENGTH_BYTE_ARRAY);
            let length_bytes = if has_packed_lengths { 4 * u64::from(self.block_rows(block)) } else { 0 };
            chunk.uncompressed_size().clamp(0, u32::MAX.into()) as u64 + length_bytes
        };
        Some(chunks.iter().map(size_bytes).sum())
    }

    /// In the type that the column was written as.
    pub fn bounds(&self, block: u32, column: ColumnId) -> Option<&Bounds> {
        self.stored(block, column).map(|(_, stored)| &stored.bounds)
    }

    /// About how much memory the result of [`Self::decode`] holds. It is exact enough for integers, and a guess for text.
    pub fn vector_bytes(&self, block: u32, column: ColumnId) -> Option<u64> {
        let (index, StoredVector { bounds, is_dictionary, .. }) = self.stored(block, column)?;
        let rows = u64::from(bounds.rows);
        let code_bytes = |highest: u128| (u64::from(highest.checked_ilog2().unwrap_or(0)) / 8 + 1).next_power_of_two();
        let unpacked = || self.uncompressed_bytes(block, column).unwrap_or(0);
        let values = match (self.contents.columns[index].1.class(), &bounds.min, &bounds.max) {
            (Class::Bytes, ..) if *is_dictionary => unpacked().max(rows),
            (Class::Bytes, ..) => unpacked().max(4 * rows),
            (_, Value::Int(min), Value::Int(max)) => rows * code_bytes(max.abs_diff(*min).into()),
            (_, Value::Decimal(min), Value::Decimal(max)) => rows * code_bytes(max.abs_diff(*min)),
            (Class::Numeric, ..) => unpacked().max(4 * rows),
            (Class::Float, ..) => rows * 8,
            _ => rows,
        };
        Some(values + if bounds.nulls > 0 { rows / 8 } else { 0 })
    }

    /// Checks every column of every block of the whole object, and decodes none.
    pub fn verify(&self, object: &[u8]) -> Result<()> {
        for (block, &(column, _)) in
            (0..self.blocks()).flat_map(|block| self.contents.columns.iter().map(move |it| (block, it)))
        {
            let is_sound = self.stored(block, column).is_some_and(|(_, stored)| {
                object.get(stored.bytes.start as usize..stored.bytes.end as usize).map(crc32fast::hash)
                    == Some(stored.checksum)
            });
            if !is_sound {
                return Err(Error::corrupt(format!("block {block}, column {column}: fails its checksum")));
            }
        }
        Ok(())
    }

    /// Checks and decodes the bytes of [`Self::byte_range`]. The vector does not keep them alive.
    pub fn decode(&self, block: u32, column: ColumnId, bytes: Bytes) -> Result<Vector> {
        let corrupt = |why: &dyn std::fmt::Display| Error::corrupt(format!("block {block}, column {column}: {why}"));
        let (index, stored) = self.stored(block, column).ok_or_else(|| corrupt(&"not in this file"))?;
        if crc32fast::hash(&bytes) != stored.checksum {
            return Err(corrupt(&"fails its checksum"));
        }
        let metadata = if stored.is_dictionary { &self.dictionary } else { &self.plain };
        let slice = FileSlice { start: stored.bytes.start, bytes };
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(slice, metadata.clone())
            .with_projection(ProjectionMask::leaves(metadata.parquet_schema(), self.leaves(index)))
            .with_row_groups(vec![block as usize]);
        let read = || {
            let items = metadata.metadata().row_group(block as usize).column(self.first_leaves[index]).num_values();
            arrays::decode_in_slices(
                reader,
                stored.bounds.rows as usize,
                items as usize,
                self.contents.columns[index].1,
            )
        };
        contain_panics("a page", read).map_err(|error| corrupt(&error))
    }

    fn leaves(&self, index: usize) -> Range<usize> {
        self.first_leaves[index]..self.first_leaves[index + 1]
    }

    pub fn column_count(&self) -> usize {
        self.contents.columns.len()
    }

    /// A column's place among those that the file has.
    pub fn index_of(&self, column: ColumnId) -> Option<usize> {
        self.contents.columns.iter().position(|&(id, _)| id == column)
    }

    fn stored(&self, block: u32, column: ColumnId) -> Option<(usize, &StoredVector)> {
        let index = self.index_of(column)?;
        Some((index, &self.contents.blocks.get(block as usize)?[index]))
    }
}

fn reader_metadata(
    parquet: &Arc<ParquetMetaData>,
    contents: &TableOfContents,
    text: &DataType,
) -> Result<ArrowReaderMetadata> {
    let stored = parquet.file_metadata().schema_descr().root_schema().get_fields().iter();
    let fields = stored.zip(&contents.columns).map(|(stored, &(_, ty))| field_of(stored.name(), ty, text));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>())));
    ArrowReaderMetadata::try_new(parquet.clone(), options).map_err(Error::corrupt)
}

/// Some bytes of a file, which the Parquet reader addresses by their offsets in the whole file.
struct FileSlice {
    start: u64,
    bytes: Bytes,
}

impl FileSlice {
    fn offset(&self, start: u64) -> Result<u64, ParquetError> {
        start.checked_sub(self.start).ok_or_else(|| ParquetError::EOF("a read before the column's start".into()))
    }
}

impl Length for FileSlice {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for FileSlice {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        let offset = self.offset(start)?;
        Ok(self.bytes.get_bytes(offset, self.bytes.len().saturating_sub(offset as usize))?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.bytes.get_bytes(self.offset(start)?, length)
    }
}

/// Both fuzz targets recompute the checksums, so that the damage reaches the Parquet library.
#[cfg(test)]
mod tests {
    use silt_core::{Datum, Numeric, Schema};

    use super::*;
    use crate::{FileWriter, WrittenFile};

    fn file() -> (Schema, WrittenFile) {
        let short = |number: Numeric| Datum::Numeric(number.encode_short().unwrap().into());
        let columns = [
            (ColumnType::BigInt, [Datum::Int(-5), Datum::Null, Datum::Int(70_000)]),
            (ColumnType::Double, [Datum::Float(1.5), Datum::Float(2.0), Datum::Null]),
            (ColumnType::Numeric { precision: 38, scale: 0 }, [Datum::Decimal(1 << 100); 3]),
            (ColumnType::Text, [Datum::Bytes(b"one"), Datum::Null, Datum::Bytes(b"one")]),
            (ColumnType::AnyNumeric, [short(Numeric::new(1250, 2)), Datum::Null, short(Numeric::NAN)]),
        ];
        let schema = Schema::new(&columns.map(|(ty, _)| ("column", ty)), 1);
        let mut writer = FileWriter::new(&schema).unwrap();
        writer.write_block(&columns.map(|(ty, rows)| Vector::from_datums(ty.class(), rows.repeat(9)))).unwrap();
        (schema, writer.finish().unwrap())
    }

    fn slice(file: &WrittenFile, range: Range<u64>) -> Bytes {
        file.bytes.slice(range.start as usize..range.end as usize)
    }

    #[test]
    fn fuzz_parquet_footer() {
        let (schema, file) = file();
        silt_fuzz::fuzz(&[slice(&file, file.footer.clone()).into()], |input| {
            let Ok(layout) = FileLayout::parse(Bytes::copy_from_slice(input), crc32fast::hash(input)) else { return };
            for column in &schema.columns {
                let Some(range) = layout.byte_range(0, column.id) else { continue };
                layout.decode(0, column.id, slice(&file, range)).ok();
            }
        });
    }

    #[test]
    fn fuzz_parquet_pages() {
        let (schema, file) = file();
        let mut layout = FileLayout::parse(slice(&file, file.footer.clone()), file.footer_checksum).unwrap();
        let example =
            |(index, stored): (u8, &StoredVector)| [&[index], &slice(&file, stored.bytes.clone())[..]].concat();
        let examples = Vec::from_iter((0..).zip(&layout.contents.blocks[0]).map(example));
        silt_fuzz::fuzz(&examples, |input| {
            let Some((&selector, pages)) = input.split_first() else { return };
            let index = usize::from(selector) % schema.columns.len();
            layout.contents.blocks[0][index].checksum = crc32fast::hash(pages);
            layout.decode(0, schema.columns[index].id, Bytes::copy_from_slice(pages)).ok();
        });
    }
}
