//! Writing a file. Blocks are encoded apart from the file, so that several cores can work on one.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::ColumnPath;
use silt_core::catalog::ColumnStats;
use silt_core::{Class, ColumnType, Error, Result, Schema};

use super::{CONTENTS_KEY, Contents, StoredVector};
use crate::vector::Values;
use crate::{BLOCK_ROWS, Bounds, Vector, arrow_type};

/// Past this, Parquet gives up on a column's dictionary. Soon is better, since most that get so far never stop.
const DICTIONARY_PAGE_BYTES: usize = 128 << 10;

pub struct FileWriter {
    parquet: SerializedFileWriter<Vec<u8>>,
    encoder: BlockEncoder,
    contents: Contents,
    rows: u32,
    /// How much of the file [`Self::take_bytes`] has handed out.
    taken_bytes: u64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct BlockEncoder {
    columns: Arc<ArrowRowGroupWriterFactory>,
    schema: SchemaRef,
    types: Arc<[ColumnType]>,
}

pub struct EncodedBlock {
    rows: u32,
    columns: Vec<(ArrowColumnChunk, Bounds, bool)>,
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
        let options = ArrowWriterOptions::new().with_properties(properties(schema)).with_skip_arrow_metadata(true);
        let (parquet, columns) = ArrowWriter::try_new_with_options(Vec::new(), arrow_schema.clone(), options)
            .and_then(ArrowWriter::into_serialized_writer)
            .map_err(Error::internal)?;
        let types = schema.columns.iter().map(|column| column.ty).collect();
        let encoder = BlockEncoder { columns: Arc::new(columns), schema: arrow_schema, types };
        let columns = schema.columns.iter().map(|column| (column.id, column.ty)).collect();
        Ok(Self { parquet, encoder, contents: Contents { columns, blocks: Vec::new() }, rows: 0, taken_bytes: 0 })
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
            chunk.append_to_row_group(&mut group).map_err(Error::internal)?;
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
            let array = vector.to_arrow(self.types[index])?;
            for leaf in compute_leaves(self.schema.field(index), &array).map_err(Error::internal)? {
                writer.write(&leaf).map_err(Error::internal)?;
            }
            let is_dictionary = matches!(vector.values(), Values::Dictionary { .. });
            Ok((writer.close().map_err(Error::internal)?, vector.bounds(), is_dictionary))
        });
        Ok(EncodedBlock { rows: rows as u32, columns: columns.collect::<Result<_>>()? })
    }
}

fn properties(schema: &Schema) -> WriterProperties {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::LZ4_RAW)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
        .set_data_page_row_count_limit(BLOCK_ROWS as usize)
        .set_dictionary_page_size_limit(DICTIONARY_PAGE_BYTES);
    for column in &schema.columns {
        if column.ty.class() == Class::Int && column.ty != ColumnType::Boolean {
            // Packed differences are about as small as a dictionary, need no hashing, and gain little from LZ4.
            let path = ColumnPath::from(column.name.as_str());
            properties = properties
                .set_column_dictionary_enabled(path.clone(), false)
                .set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
        }
    }
    properties.build()
}
