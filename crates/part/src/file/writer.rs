//! Writing a file. Blocks are encoded apart from the file, so that several cores can work on one.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema as ArrowSchema, SchemaRef};
use bytes::Bytes;
use itertools::izip;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::Compression;
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;
use silt_core::catalog::ColumnStats;
use silt_core::version::DATA_VERSION;
use silt_core::{ColumnType, Error, Result, Schema};

use super::codec::PageCodec;
use super::directory::{ColumnPages, PageDirectory, StoredLeaf, StoredPage};
use super::pages::{self, PageSize, Pages};
use super::{CONTENTS_KEY, PAGE_ROWS, StoredVector, TableOfContents, arrays, field_of, leaves_of, numerics};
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
    version: u16,
}

pub struct EncodedBlock {
    rows: u32,
    /// The leaves of each column, its bounds, and whether it is a dictionary.
    columns: Vec<(Vec<EncodedLeaf>, Bounds, bool)>,
}

enum EncodedLeaf {
    Ours(Pages),
    Library(ArrowColumnChunk, Vec<PageSize>),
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
            field_of(&column.name, column.ty, &DataType::Utf8View).with_metadata(id)
        });
        let arrow_schema = Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()));
        let options = ArrowWriterOptions::new().with_properties(properties()).with_skip_arrow_metadata(true);
        let (parquet, columns) = ArrowWriter::try_new_with_options(Vec::new(), arrow_schema.clone(), options)
            .and_then(ArrowWriter::into_serialized_writer)
            .map_err(Error::internal)?;
        let types = schema.columns.iter().map(|column| column.ty).collect();
        let stored = parquet.schema_descr().clone();
        let encoder =
            BlockEncoder { columns: Arc::new(columns), schema: arrow_schema, stored, types, version: DATA_VERSION };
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
    pub fn write_block(&mut self, vectors: &[Vector]) -> Result<PageDirectory> {
        self.append(self.encoder.encode(vectors)?)
    }

    /// Only a file's last block may be short of [`BLOCK_ROWS`]. The directory that it returns belongs in the key index.
    pub fn append(&mut self, block: EncodedBlock) -> Result<PageDirectory> {
        assert!(self.rows.is_multiple_of(BLOCK_ROWS), "a block follows one that was not full");
        let mut group = self.parquet.next_row_group().map_err(Error::internal)?;
        let mut described = Vec::new();
        for (leaves, bounds, is_dictionary) in block.columns {
            let sizes = leaves.into_iter().map(|leaf| match leaf {
                EncodedLeaf::Ours(pages) => group.append_column(&pages.bytes, pages.described).map(|()| pages.sizes),
                EncodedLeaf::Library(chunk, sizes) => chunk.append_to_row_group(&mut group).map(|()| sizes),
            });
            described.push((bounds, is_dictionary, sizes.collect::<Result<Vec<_>, _>>().map_err(Error::internal)?));
        }
        let group = group.close().map_err(Error::internal)?;
        self.parquet.flush()?;
        let mut vectors = Vec::new();
        let mut columns = Vec::new();
        let mut chunks = group.columns();
        for ((bounds, is_dictionary, sizes), &(id, ty)) in described.into_iter().zip(&self.contents.columns) {
            let own = chunks.split_off(..sizes.len()).expect("each leaf has a chunk");
            let (start, len) = (own[0].byte_range().0, own.iter().map(|chunk| chunk.byte_range().1).sum::<u64>());
            let written = &self.parquet.inner()[(start - self.taken_bytes) as usize..][..len as usize];
            let checksum = crc32fast::hash(written);
            vectors.push(StoredVector { bytes: start..start + len, checksum, bounds, is_dictionary });
            let leaf = |chunk: &ColumnChunkMetaData| StoredLeaf {
                size_bytes: chunk.byte_range().1 as u32,
                codec: PageCodec::of(chunk.compression()),
            };
            let whole = [PageSize { rows: block.rows, size_bytes: len as u32 }];
            let (sizes, leaves) =
                if own.len() == 1 { (&sizes[0][..], Vec::new()) } else { (&whole[..], own.iter().map(leaf).collect()) };
            let (dictionary, pages) = stored_pages(written, sizes);
            let codec = leaf(&own[0]).codec;
            columns.push(ColumnPages { id, ty, codec, is_dictionary, start, dictionary, pages, leaves });
        }
        self.contents.blocks.push(vectors);
        self.rows += block.rows;
        Ok(PageDirectory { columns })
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
    /// An encoder that gives the bytes which this data version wrote, for making a lost file again.
    #[must_use]
    pub fn as_of(self, version: u16) -> Self {
        Self { version, ..self }
    }

    pub fn encode(&self, vectors: &[Vector]) -> Result<EncodedBlock> {
        let rows = vectors[0].len();
        assert!(rows > 0 && rows <= BLOCK_ROWS as usize, "a block of {rows} rows");
        assert!(vectors.len() == self.types.len() && vectors.iter().all(|vector| vector.len() == rows));
        let mut writers = self.columns.create_column_writers(0).map_err(Error::internal)?.into_iter().enumerate();
        let columns = izip!(vectors, self.types.iter(), self.schema.fields()).map(|(vector, &ty, field)| {
            let bounds = vector.bounds();
            let leaves = izip!(numerics::to_leaves(vector, ty)?, leaves_of(ty), writers.by_ref());
            let leaves = leaves.map(|(leaf, leaf_type, (index, writer))| {
                let own_bounds = (leaf_type != ty).then(|| leaf.bounds());
                leaf.check_text(leaf_type)?;
                match pages::encode(
                    &leaf,
                    own_bounds.as_ref().unwrap_or(&bounds),
                    self.stored.column(index),
                    self.version,
                ) {
                    Some(pages) => pages.map(EncodedLeaf::Ours).map_err(Error::internal),
                    None => encode_by_library(&leaf, leaf_type, field, writer),
                }
            });
            Ok((leaves.collect::<Result<_>>()?, bounds, matches!(vector.values(), Values::Dictionary { .. })))
        });
        Ok(EncodedBlock { rows: rows as u32, columns: columns.collect::<Result<_>>()? })
    }
}

fn encode_by_library(
    vector: &Vector,
    ty: ColumnType,
    field: &Field,
    mut writer: ArrowColumnWriter,
) -> Result<EncodedLeaf> {
    let mut write = |array: ArrayRef| {
        let leaves = compute_leaves(field, &array).map_err(Error::internal)?;
        leaves.iter().try_for_each(|leaf| writer.write(leaf)).map_err(Error::internal)
    };
    if matches!(arrow_type(ty), DataType::List(_)) {
        arrays::encode_in_slices(vector, ty, write)?;
    } else {
        write(vector.to_arrow(ty)?)?;
    }
    let mut chunk = writer.close().map_err(Error::internal)?;
    let sizes = take_page_sizes(&mut chunk, vector.len() as u32);
    Ok(EncodedLeaf::Library(chunk, sizes))
}

/// Takes the library's offset index out of a column, because the page directory has the same and the checksums too.
fn take_page_sizes(chunk: &mut ArrowColumnChunk, rows: u32) -> Vec<PageSize> {
    let index = chunk.close_mut().offset_index.take().expect("the writer's properties ask for an offset index");
    let ends = index.page_locations.iter().skip(1).map(|next| next.first_row_index as u32).chain([rows]);
    let sizes = index.page_locations.iter().zip(ends).map(|(page, end)| PageSize {
        rows: end - page.first_row_index as u32,
        size_bytes: page.compressed_page_size as u32,
    });
    sizes.collect()
}

/// Divides a column's bytes into its dictionary page, if it has one, and its other pages.
fn stored_pages(column: &[u8], sizes: &[PageSize]) -> (Option<StoredPage>, Vec<StoredPage>) {
    let stored =
        |rows, bytes: &[u8]| StoredPage { rows, size_bytes: bytes.len() as u32, checksum: crc32fast::hash(bytes) };
    let page_bytes: usize = sizes.iter().map(|page| page.size_bytes as usize).sum();
    let (dictionary, mut rest) = column.split_at(column.len() - page_bytes);
    let pages = sizes.iter().map(|page| {
        stored(page.rows, rest.split_off(..page.size_bytes as usize).expect("the sizes add up to what is left"))
    });
    ((!dictionary.is_empty()).then(|| stored(0, dictionary)), pages.collect())
}

fn properties() -> WriterProperties {
    WriterProperties::builder()
        .set_compression(Compression::LZ4_RAW)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_dictionary_page_size_limit(DICTIONARY_PAGE_BYTES)
        .build()
}
