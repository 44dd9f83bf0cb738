//! Integers and text as Parquet pages, straight from their vectors.
//!
//! The library's writer takes plain values. It would find again the dictionary and the bounds that a vector already
//! has, and that was most of a fold's work. So only the rarer types go through it. Its reader checks all of them.

use bytes::Bytes;
use parquet::basic::{Encoding, Type};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use silt_core::{Class, Value};

use super::codec::{PageCodec, ZSTD_VERSION};
use super::{PAGE_ROWS, packing};
use crate::vector::{Code, Codes, Strings, Values};
use crate::{Bounds, Vector, with_codes};

/// A page of text is compressed while it is still in the processor's cache.
const TEXT_PAGE_BYTES: usize = 128 << 10;
/// A column is compressed only if its first so many bytes shrink by an eighth.
const TRIAL_BYTES: usize = 64 << 10;
/// Less text than this is not worth the tables that Zstandard stores, and that each reader must build.
const MIN_ZSTD_BYTES: usize = 32 << 10;

/// One column of a block.
pub struct Pages {
    pub bytes: Bytes,
    pub described: ColumnCloseResult,
    pub sizes: Vec<PageSize>,
}

/// The size of a page of rows, with its header. These pages end their column, after any dictionary page.
pub struct PageSize {
    pub rows: u32,
    pub size_bytes: u32,
}

/// `None` if the column is not of a type that is written here.
pub fn encode(vector: &Vector, bounds: &Bounds, column: ColumnDescPtr, version: u16) -> Option<Result<Pages>> {
    Some(match (vector.values(), column.physical_type()) {
        // The vector has whole arrays, and the column has their items.
        _ if column.max_rep_level() > 0 => return None,
        (Values::Ints { min, offsets, .. }, ty @ (Type::INT32 | Type::INT64)) if vector.class() == Class::Int => {
            let ints = not_null(vector, offsets, |offset| min.wrapping_add_unsigned(offset));
            write(int_pages(vector, &ints, ty), PageCodec::Lz4, vector, bounds, column)
        }
        (Values::Dictionary { words, codes }, Type::BYTE_ARRAY) => {
            let mut buf = Vec::new();
            put_strings(words.iter(), &mut buf);
            let (buf, num_values) = (buf.into(), words.len() as u32);
            let dictionary = Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
            let put = |out: &mut _| packing::put_codes(not_null(vector, codes, |code| code), words.len(), out);
            let codes = data_page(vector, 0..vector.len(), Encoding::RLE_DICTIONARY, &put);
            write([dictionary, codes].into_iter(), PageCodec::Lz4, vector, bounds, column)
        }
        (Values::Strings(strings), Type::BYTE_ARRAY) => {
            let (encoding, codec) = if version >= ZSTD_VERSION && vector.size_bytes() >= MIN_ZSTD_BYTES {
                (Encoding::DELTA_LENGTH_BYTE_ARRAY, PageCodec::Zstd)
            } else {
                (Encoding::PLAIN, PageCodec::Lz4)
            };
            write(text_pages(vector, strings, encoding), codec, vector, bounds, column)
        }
        _ => return None,
    })
}

fn not_null<T>(vector: &Vector, codes: &Codes, value: impl Fn(u64) -> T) -> Vec<T> {
    with_codes!(codes, codes => match vector.nulls() {
        None => codes.iter().map(|code| value(code.wide())).collect(),
        Some(nulls) => nulls.valid_indices().map(|row| value(codes[row].wide())).collect(),
    })
}

/// `ints` are the values of the rows that are not null.
fn int_pages(vector: &Vector, mut ints: &[i64], ty: Type) -> impl Iterator<Item = Page> {
    (0..vector.len()).step_by(PAGE_ROWS).map(move |start| {
        let rows = start..(start + PAGE_ROWS).min(vector.len());
        let nulls = vector.nulls().map_or(0, |nulls| nulls.slice(start, rows.len()).null_count());
        let own = ints.split_off(..rows.len() - nulls).expect("each row is null or has a value");
        data_page(vector, rows, Encoding::DELTA_BINARY_PACKED, &|out| match ty {
            Type::INT32 => packing::put_deltas(own, subtract_in_32_bits, out),
            _ => packing::put_deltas(own, i64::wrapping_sub, out),
        })
    })
}

fn text_pages(vector: &Vector, strings: &Strings, encoding: Encoding) -> impl Iterator<Item = Page> {
    let rows_each = (vector.len() * TEXT_PAGE_BYTES / vector.size_bytes()).max(1);
    (0..vector.len()).step_by(rows_each).map(move |start| {
        let rows = start..(start + rows_each).min(vector.len());
        data_page(vector, rows.clone(), encoding, &|out| {
            out.reserve(vector.size_bytes().min(TEXT_PAGE_BYTES) * 9 / 8);
            let strings = rows.clone().filter(|&row| !vector.is_null(row)).map(|row| strings.get(row));
            if encoding == Encoding::PLAIN { put_strings(strings, out) } else { put_lengths_first(strings, out) }
        })
    })
}

fn put_strings<'a>(strings: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
    for string in strings {
        out.extend_from_slice(&(string.len() as u32).to_le_bytes());
        out.extend_from_slice(string);
    }
}

/// With no lengths among them, the bytes of such text as digests have fewer values to code.
fn put_lengths_first<'a>(strings: impl Iterator<Item = &'a [u8]> + Clone, out: &mut Vec<u8>) {
    packing::put_deltas(&Vec::from_iter(strings.clone().map(|string| string.len() as i64)), subtract_in_32_bits, out);
    strings.for_each(|string| out.extend_from_slice(string));
}

fn subtract_in_32_bits(a: i64, b: i64) -> i64 {
    (a as i32).wrapping_sub(b as i32).into()
}

fn data_page(vector: &Vector, rows: std::ops::Range<usize>, encoding: Encoding, put: &dyn Fn(&mut Vec<u8>)) -> Page {
    let nulls = vector.nulls().map(|nulls| nulls.slice(rows.start, rows.len()));
    let mut buf = Vec::new();
    packing::put_definition_levels(nulls.as_ref(), rows.len(), &mut buf);
    put(&mut buf);
    Page::DataPage {
        buf: buf.into(),
        num_values: rows.len() as u32,
        encoding,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    }
}

/// Writes the pages as one column chunk. Compression is tried on the first pages, and used for all of them or none.
fn write(
    mut pages: impl Iterator<Item = Page>,
    codec: PageCodec,
    vector: &Vector,
    bounds: &Bounds,
    column: ColumnDescPtr,
) -> Result<Pages> {
    let (mut tried, mut plain_bytes, mut shrunk_bytes) = (Vec::new(), 0, 0);
    while plain_bytes < TRIAL_BYTES
        && let Some(page) = pages.next()
    {
        let shrunk = compress(&page, codec)?;
        plain_bytes += page.buffer().len();
        shrunk_bytes += shrunk.data().len();
        tried.push((page, shrunk));
    }
    let should_compress = shrunk_bytes <= plain_bytes - plain_bytes / 8;
    let tried = tried.into_iter().map(|(page, shrunk)| Ok(if should_compress { shrunk } else { uncompressed(page) }));
    let rest = pages.map(|page| if should_compress { compress(&page, codec) } else { Ok(uncompressed(page)) });

    let mut sink = TrackedWrite::new(Vec::with_capacity(vector.size_bytes() + vector.size_bytes() / 8));
    let mut writer = SerializedPageWriter::new(&mut sink);
    let mut encodings = vec![Encoding::RLE];
    let mut uncompressed_bytes = 0;
    let mut dictionary_bytes = None;
    let mut sizes = Vec::new();
    for page in tried.chain(rest) {
        let page = page?;
        let is_dictionary = page.compressed_page().is_dictionary_page();
        encodings.push(page.encoding());
        let written = writer.write_page(page)?;
        uncompressed_bytes += written.uncompressed_size;
        dictionary_bytes = dictionary_bytes.or(is_dictionary.then_some(written.bytes_written));
        if !is_dictionary {
            sizes.push(PageSize { rows: written.num_values, size_bytes: written.bytes_written as u32 });
        }
    }
    let bytes = Bytes::from(sink.into_inner()?);
    let metadata = ColumnChunkMetaData::builder(column.clone())
        .set_encodings(encodings)
        .set_compression(if should_compress { codec } else { PageCodec::None }.in_parquet())
        .set_num_values(vector.len() as i64)
        .set_total_compressed_size(bytes.len() as i64)
        .set_total_uncompressed_size(uncompressed_bytes as i64)
        .set_dictionary_page_offset(dictionary_bytes.map(|_| 0))
        .set_data_page_offset(dictionary_bytes.unwrap_or(0) as i64)
        .set_statistics(statistics(bounds, column.physical_type()))
        .build()?;
    let described = ColumnCloseResult {
        bytes_written: bytes.len() as u64,
        rows_written: vector.len() as u64,
        metadata,
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    Ok(Pages { bytes, described, sizes })
}

fn uncompressed(page: Page) -> CompressedPage {
    let size_bytes = page.buffer().len();
    CompressedPage::new(page, size_bytes)
}

fn compress(page: &Page, codec: PageCodec) -> Result<CompressedPage> {
    let mut shrunk = page.clone();
    let (Page::DataPage { buf, .. } | Page::DataPageV2 { buf, .. } | Page::DictionaryPage { buf, .. }) = &mut shrunk;
    *buf = codec.compress(buf)?.into();
    Ok(CompressedPage::new(shrunk, page.buffer().len()))
}

/// Parquet's own statistics, which only other engines read. A dictionary may hold a word that only null rows use, so the
/// bounds of text are not exact.
fn statistics(bounds: &Bounds, ty: Type) -> Statistics {
    let ends = [&bounds.min, &bounds.max];
    let nulls = Some(bounds.nulls.into());
    let [min, max] = ends.map(|end| if let Value::Int(int) = end { Some(*int) } else { None });
    match ty {
        Type::INT32 => Statistics::int32(min.map(|min| min as i32), max.map(|max| max as i32), None, nulls, false),
        Type::INT64 => Statistics::int64(min, max, None, nulls, false),
        _ => {
            let text =
                |end: &Value| if let Value::Bytes(bytes) = end { Some(ByteArray::from(bytes.clone())) } else { None };
            let (min, max) = text(ends[0]).zip(text(ends[1])).unzip();
            let statistics = ValueStatistics::new(min, max, None, nulls, false);
            Statistics::ByteArray(statistics.with_min_is_exact(false).with_max_is_exact(false))
        }
    }
}
