//! Writing a file. Blocks are encoded apart from the file, so that several cores can work on one.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;
use silt_core::catalog::ColumnStats;
use silt_core::{ColumnType, Error, Result, Schema};

use super::pages::{self, Pages};
use super::{CONTENTS_KEY, StoredVector, TableOfContents};
use crate::vector::Values;
use crate::{BLOCK_ROWS, Bounds, Vector, arrow_type};

/// Parquet abandons a column's dictionary at this size. It is low, because most dictionaries that reach it keep growing.
const DICTIONARY_PAGE_BYTES: usize = 128 << 10;

pub struct FileWriter {
    parquet: SerializedFileWriter<Vec<u8>>,
    encoder: BlockEncoder,
    contents: TableOfContents,
    rows: u32,
    /// How much of the file [`Self::take_bytes`] has handed out.
    taken_bytes: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct BlockEncoder {
    columns: Arc<ArrowRowGroupWriterFactory>,
    schema: SchemaRef,
    stored: SchemaDescriptor,
    types: Arc<[ColumnType]>,
}

pub struct EncodedBlock {
    rows: u32,
    columns: Vec<(EncodedColumn, Bounds, bool)>,
}

enum EncodedColumn {
    Ours(Pages),
    Library(ArrowColumnChunk),
}

/// A finished file, and what the catalog should say of it.
pub struct WrittenFile {
    /// All that [`FileWriter::take_bytes`] has not handed out.
    pub bytes: Bytes,
    pub rows: u32,
    /// It ends the file.
    pub footer: std::ops::Range<u64>,
    pub footer_checksum: u32,
    pub columns: Vec<ColumnStats>,
}

impl FileWriter {
    pub fn new(schema: &Schema) -> Result<Self> {
        let fields = schema.columns.iter().map(|column| {
            let id = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), column.id.to_string())]);
            Field::new(&column.name, arrow_type(column.ty), true).with_metadata(id)
        });
        let arrow_schema = Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()));
        let options = ArrowWriterOptions::new().with_properties(properties()).with_skip_arrow_metadata(true);
        let (parquet, columns) = ArrowWriter::try_new_with_options(Vec::new(), arrow_schema.clone(), options)
            .and_then(ArrowWriter::into_serialized_writer)
            .map_err(Error::internal)?;
        let types = schema.columns.iter().map(|column| column.ty).collect();
        let stored = parquet.schema_descr().clone();
        let encoder = BlockEncoder { columns: Arc::new(columns), schema: arrow_schema, stored, types };
        let columns = schema.columns.iter().map(|column| (column.id, column.ty)).collect();
        Ok(Self {
            parquet,
            encoder,
            contents: TableOfContents { columns, blocks: Vec::new() },
            rows: 0,
            taken_bytes: 0,
        })
    }

    /// Its blocks suit any file of the same schema.
    pub fn encoder(&self) -> BlockEncoder {
        self.encoder.clone()
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    pub fn size_bytes(&self) -> u64 {
        self.parquet.bytes_written() as u64
    }

    /// Makes room for a file of this size, which then never has to be moved. Room that is not used costs no memory.
    pub fn reserve(&mut self, size_bytes: u64) {
        self.parquet.inner_mut().reserve_exact(size_bytes as usize);
    }

    /// Encodes and appends a block: a vector for each column, in schema order.
    pub fn write_block(&mut self, vectors: &[Vector]) -> Result<()> {
        self.append(self.encoder.encode(vectors)?)
    }

    /// Only a file's last block may be short of [`BLOCK_ROWS`].
    pub fn append(&mut self, block: EncodedBlock) -> Result<()> {
        assert!(self.rows.is_multiple_of(BLOCK_ROWS), "a block follows one that was not full");
        let mut group = self.parquet.next_row_group().map_err(Error::internal)?;
        let mut described = Vec::new();
        for (chunk, bounds, is_dictionary) in block.columns {
            let appended = match chunk {
                EncodedColumn::Ours(pages) => group.append_column(&pages.bytes, pages.described),
                EncodedColumn::Library(chunk) => chunk.append_to_row_group(&mut group),
            };
            appended.map_err(Error::internal)?;
            described.push((bounds, is_dictionary));
        }
        let group = group.close().map_err(Error::internal)?;
        self.parquet.flush()?;
        let stored = group.columns().iter().zip(described).map(|(chunk, (bounds, is_dictionary))| {
            let (start, len) = chunk.byte_range();
            let written = &self.parquet.inner()[(start - self.taken_bytes) as usize..][..len as usize];
            StoredVector { bytes: start..start + len, checksum: crc32fast::hash(written), bounds, is_dictionary }
        });
        self.contents.blocks.push(stored.collect());
        self.rows += block.rows;
        Ok(())
    }

    /// The bytes written since the last call, for a caller that uploads as it goes.
    pub fn take_bytes(&mut self) -> Bytes {
        let bytes = std::mem::take(self.parquet.inner_mut());
        self.taken_bytes += bytes.len() as u64;
        bytes.into()
    }

    pub fn finish(mut self) -> Result<WrittenFile> {
        self.parquet.append_key_value_metadata(KeyValue::new(CONTENTS_KEY.to_owned(), self.contents.to_text()));
        let footer_start = self.size_bytes();
        let bytes = Bytes::from(self.parquet.into_inner().map_err(Error::internal)?);
        let columns = self.contents.columns.iter().enumerate().map(|(index, &(id, ty))| {
            let mut bounds = Bounds::EMPTY;
            self.contents.blocks.iter().for_each(|block| bounds.include(&block[index].bounds));
            bounds.into_stats(id, ty)
        });
        Ok(WrittenFile {
            rows: self.rows,
            footer: footer_start..self.taken_bytes + bytes.len() as u64,
            footer_checksum: crc32fast::hash(&bytes[(footer_start - self.taken_bytes) as usize..]),
            columns: columns.collect(),
            bytes,
        })
    }
}

impl BlockEncoder {
    pub fn encode(&self, vectors: &[Vector]) -> Result<EncodedBlock> {
        let rows = vectors[0].len();
        assert!(rows > 0 && rows <= BLOCK_ROWS as usize, "a block of {rows} rows");
        assert!(vectors.len() == self.types.len() && vectors.iter().all(|vector| vector.len() == rows));
        let writers = self.columns.create_column_writers(0).map_err(Error::internal)?;
        let columns = writers.into_iter().enumerate().map(|(index, mut writer)| {
            let vector = &vectors[index];
            let ty = self.types[index];
            let bounds = vector.bounds();
            let is_dictionary = matches!(vector.values(), Values::Dictionary { .. });
            vector.check_text(ty)?;
            if let Some(pages) = pages::encode(vector, &bounds, self.stored.column(index)) {
                return Ok((EncodedColumn::Ours(pages.map_err(Error::internal)?), bounds, is_dictionary));
            }
            for leaf in compute_leaves(self.schema.field(index), &vector.to_arrow(ty)?).map_err(Error::internal)? {
                writer.write(&leaf).map_err(Error::internal)?;
            }
            Ok((EncodedColumn::Library(writer.close().map_err(Error::internal)?), bounds, is_dictionary))
        });
        Ok(EncodedBlock { rows: rows as u32, columns: columns.collect::<Result<_>>()? })
    }
}

fn properties() -> WriterProperties {
    WriterProperties::builder()
        .set_compression(Compression::LZ4_RAW)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
        .set_data_page_row_count_limit(BLOCK_ROWS as usize)
        .set_dictionary_page_size_limit(DICTIONARY_PAGE_BYTES)
        .build()
}
