//! Parquet objects: dividing them into sections of whole row groups, and decoding those.
//!
//! A file's columns are matched with the table's by name, and its values are converted by SQL's assignment casts. The
//! library panics on some malformed files, so every call into it is contained.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::Field;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::ByteArrayType;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, FooterTail, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use silt_core::catalog::Table;
use silt_core::error::{SqlState, contain_panics};
use silt_core::{ColumnType, Datum, Error, ErrorKind, Result};
use silt_fold::load::TableLoader;
use silt_sql::types::TimeZone;
use silt_store::{ExternalObject, ExternalStore};

use super::page_checksums::check_page_checksums;
use super::parquet_types::{exact_footer, parquet_values};
use super::section::Section;
use super::thrift::check_footer;
use crate::TxnSettings;
use crate::sql::copy::row::CopyRow;
use crate::values::assign::{self, OutputColumn};

/// Most footers are within this much of their object's end, and then take one request.
const TAIL_BYTES: u64 = 128 << 10;
/// A parsed footer is several times its stored size, so one may be only this fraction of the memory for loads.
const FOOTER_FRACTION: u64 = 16;
/// Rows are decoded about this many bytes at a time.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_BATCH_ROWS: u64 = 8192;
/// A column that is this large, and compressed this well, may have long strings among so many short ones that their average hides them.
const DENSE_BYTES: i64 = 64 << 20;
const DENSE_RATIO: i64 = 8;
/// The strings of such a column are measured this many rows at a time.
const ROWS_MEASURED: usize = 4;
/// What decoding takes beside the section itself: a batch in two forms, and a page and a dictionary of each column.
pub(super) const DECODING_MEMORY_BYTES: u64 = 16 << 20;

/// Runs the library on bytes from outside. Whatever goes wrong is the fault of those bytes.
fn decoding<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    contain_panics("it", decode).map_err(|error| match error.kind {
        ErrorKind::Invalid(_) => error,
        _ => Error::invalid(SqlState::BAD_COPY_FORMAT, format!("cannot read it as Parquet: {error}")),
    })
}

pub(super) async fn read_footer(
    loader: &TableLoader,
    store: &ExternalStore,
    object: &ExternalObject,
) -> Result<ArrowReaderMetadata> {
    let end = object.size_bytes;
    let located = |error: Error| error.context(store.url_of(&object.key));
    let mut tail = store.read(object, end.saturating_sub(TAIL_BYTES)..end).await?;
    let footer_bytes = footer_bytes(&tail, end).map_err(located)?;
    if footer_bytes > TAIL_BYTES.max(loader.settings.memory_bytes / FOOTER_FRACTION) {
        return Err(located(too_large("its footer", footer_bytes)));
    } else if footer_bytes > TAIL_BYTES {
        tail = store.read(object, end - footer_bytes..end).await?;
    }
    let footer = tail.slice(tail.len() - footer_bytes as usize..);
    loader.context.host.cores.background(move || parse_footer(&footer)).await.map_err(located)
}

/// The size of the footer that ends `tail`, with its length and the magic that follow it.
fn footer_bytes(tail: &[u8], object_bytes: u64) -> Result<u64> {
    decoding(|| {
        let last = tail.last_chunk().ok_or_else(|| Error::corrupt("it is too short"))?;
        let footer_bytes = (FooterTail::try_new(last).map_err(Error::corrupt)?.metadata_length() + FOOTER_SIZE) as u64;
        if footer_bytes > object_bytes { Err(Error::corrupt("it is cut short")) } else { Ok(footer_bytes) }
    })
}

fn parse_footer(footer: &[u8]) -> Result<ArrowReaderMetadata> {
    decoding(|| {
        let footer = &footer[..footer.len() - FOOTER_SIZE];
        check_footer(footer)?;
        let metadata = ParquetMetaDataReader::decode_metadata(footer);
        exact_footer(metadata.map_err(Error::corrupt)?)
    })
}

pub(super) fn too_large(what: &str, size_bytes: u64) -> Error {
    let message = format!("{what} has {size_bytes} bytes, which is too large for this node's memory");
    Error::invalid(SqlState::OUT_OF_MEMORY, message)
}

/// Divides an object into sections of at most `max_bytes`, or else of one row group. Also returns its number of rows.
pub(super) fn divide(
    object: &ExternalObject,
    footer: &ArrowReaderMetadata,
    max_bytes: u64,
) -> Result<(Vec<Section>, u64)> {
    decoding(|| {
        let mut sections = Vec::<Section>::new();
        let mut rows: u64 = 0;
        for (group, number) in footer.metadata().row_groups().iter().zip(0..) {
            let bytes = bytes_of(group).filter(|bytes| bytes.end <= object.size_bytes);
            let bytes = bytes.ok_or_else(|| Error::corrupt("a row group lies outside the object"))?;
            let joined = |last: &Section| last.bytes.start.min(bytes.start)..last.bytes.end.max(bytes.end);
            match sections.last_mut().map(|last| (joined(last), last)) {
                Some((joined, last)) if joined.end - joined.start <= max_bytes => {
                    last.bytes = joined;
                    last.row_groups.end += 1;
                }
                _ => sections.push(Section {
                    object: object.clone(),
                    bytes,
                    rows_before: rows,
                    row_groups: number..number + 1,
                }),
            }
            rows = rows.saturating_add(u64::try_from(group.num_rows()).map_err(Error::corrupt)?);
        }
        Ok((sections, rows))
    })
}

fn bytes_of(group: &RowGroupMetaData) -> Option<Range<u64>> {
    let columns = group.columns().iter().map(|column| column.byte_range());
    let ranges = columns.map(|(start, size_bytes)| start..start.saturating_add(size_bytes));
    ranges.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
}

/// `bytes` are the section's.
pub(super) fn check_section(footer: &ArrowReaderMetadata, section: &Section, bytes: &Bytes) -> Result<()> {
    decoding(|| {
        let groups =
            &footer.metadata().row_groups()[section.row_groups.start as usize..section.row_groups.end as usize];
        let within = |offset: u64| (offset - section.bytes.start) as usize;
        check_page_checksums(groups, |range| Ok(bytes.slice(within(range.start)..within(range.end))))
    })
}

/// How wide a decoded row of the columns under `roots` may be. A dictionary or a shared prefix is stored once, and may be in every row.
fn row_bytes(group: &RowGroupMetaData, roots: &[usize], section: &Section, bytes: &Bytes) -> u64 {
    let rows = group.num_rows().max(1);
    let is_read = |leaf: usize| roots.contains(&group.schema_descr().get_column_root_idx(leaf));
    let columns = group.columns().iter().enumerate().filter(|&(leaf, _)| is_read(leaf));
    let repeated = columns.map(|(_, column)| {
        let values_in_a_row = (column.num_values() / rows).max(1) as u64;
        longest_word_bytes(column, section, bytes).unwrap_or(0).saturating_mul(values_in_a_row)
    });
    repeated.fold((group.total_byte_size() / rows).max(1) as u64, u64::saturating_add)
}

/// The longest string in a column, if it may be far longer than what is stored of it. What is malformed is left for the decoder to refuse.
fn longest_word_bytes(column: &ColumnChunkMetaData, section: &Section, bytes: &Bytes) -> Option<u64> {
    match column.column_type() {
        PhysicalType::BYTE_ARRAY => {}
        PhysicalType::FIXED_LEN_BYTE_ARRAY => return column.column_descr().type_length().try_into().ok(),
        _ => return None,
    }
    let is_dense = column.uncompressed_size() > column.compressed_size().saturating_mul(DENSE_RATIO).max(DENSE_BYTES);
    let needs_reading = is_dense || column.encodings().any(|encoding| encoding == Encoding::DELTA_BYTE_ARRAY);
    let start = (column.byte_range().0 - section.bytes.start) as i64;
    let within =
        column.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(start).build().ok()?;
    let mut pages = SerializedPageReader::new(Arc::new(bytes.clone()), &within, 0, None).ok()?;
    if needs_reading {
        let mut reader = ColumnReaderImpl::<ByteArrayType>::new(column.column_descr_ptr(), Box::new(pages));
        let (mut defined, mut repeated, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let lengths = std::iter::from_fn(|| {
            defined.clear();
            repeated.clear();
            let (rows, ..) =
                reader.read_records(ROWS_MEASURED, Some(&mut defined), Some(&mut repeated), &mut values).ok()?;
            (rows > 0).then(|| values.drain(..).map(|value| value.len() as u64).max())
        });
        return lengths.max()?;
    }
    let Page::DictionaryPage { buf, .. } = pages.get_next_page().ok()?? else { return None };
    let mut rest = &buf[..];
    let lengths = std::iter::from_fn(|| {
        let length = rest.try_get_u32_le().ok()?;
        rest.split_off(..length as usize).map(|_| length.into())
    });
    lengths.max()
}

/// Turns the row groups of one section into changes. It does no I/O.
pub(super) struct ParquetDecoder {
    decoder: ParquetPushDecoder,
    pub row: CopyRow,
    /// The batch that is being written, and those of its rows that are still to come.
    columns: Vec<OutputColumn>,
    rows: Range<usize>,
}

impl ParquetDecoder {
    /// `listed` are the columns that the statement names, if any. `bytes` are the section's.
    pub fn new(
        footer: ArrowReaderMetadata,
        (section, bytes): (&Section, Bytes),
        (table, listed): (&Arc<Table>, &[String]),
        zone: &TimeZone,
        settings: &TxnSettings,
    ) -> Result<Self> {
        let (roots, names) = match_columns(&footer, table, listed)?;
        let row = CopyRow::new(table, &names, zone, settings)?;
        decoding(|| {
            let numbers = section.row_groups.start as usize..section.row_groups.end as usize;
            let groups = &footer.metadata().row_groups()[numbers.clone()];
            let widest = groups.iter().map(|group| row_bytes(group, &roots, section, &bytes)).max().unwrap_or(1);
            let builder = ParquetPushDecoderBuilder::new_with_metadata(footer);
            let projection = ProjectionMask::roots(builder.parquet_schema(), roots);
            let builder = builder.with_projection(projection).with_row_groups(numbers.collect());
            let builder = builder.with_batch_size((BATCH_BYTES / widest).clamp(1, MAX_BATCH_ROWS) as usize);
            let mut decoder = builder.build().map_err(Error::corrupt)?;
            decoder.push_range(section.bytes.clone(), bytes).map_err(Error::corrupt)?;
            Ok(Self { decoder, row, columns: Vec::new(), rows: 0..0 })
        })
    }

    /// Decodes the remaining rows. Returns false if it had to stop because the writer needs a refill.
    pub fn load(&mut self) -> Result<bool> {
        while !self.row.writer.needs_refill() {
            match self.rows.next() {
                Some(row) => self.write_row(row)?,
                None if decoding(|| self.next_batch())? => {}
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    fn write_row(&mut self, row: usize) -> Result<()> {
        let CopyRow { writer, columns, is_deleted } = &mut self.row;
        for (column, OutputColumn { ty, values, .. }) in columns.iter().zip(&self.columns) {
            match *column {
                Some(column) => writer.set_from(column, *ty, values.get(row))?,
                None => *is_deleted = values.get(row) == Datum::Int(1),
            }
        }
        self.row.end(self.columns.len())
    }

    /// Returns false at the end.
    fn next_batch(&mut self) -> Result<bool> {
        let batch = match self.decoder.try_decode().map_err(Error::corrupt)? {
            DecodeResult::Data(batch) => batch,
            DecodeResult::Finished => return Ok(false),
            DecodeResult::NeedsData(_) => return Err(Error::corrupt("a column lies outside its row group")),
        };
        let column = |(field, values): (usize, &ArrayRef)| {
            let schema = &self.row.writer.table.schema;
            let to = self.row.columns[field].map_or(ColumnType::Boolean, |column| schema.columns[column].ty);
            let column =
                output_for(batch.schema_ref().field(field), values, to, &self.row.writer.zone).and_then(|output| {
                    let is_fit = self.row.columns[field].is_some() || output.ty == ColumnType::Boolean;
                    if is_fit { Ok(output) } else { Err(assign::mismatch(output.ty, to)) }
                });
            column.map_err(|error| error.context(format_args!("column \"{}\"", self.row.name_of(field))))
        };
        self.columns = batch.columns().iter().enumerate().map(column).collect::<Result<_>>()?;
        self.rows = 0..batch.num_rows();
        Ok(true)
    }
}

/// The file's columns that are to be read, in its own order, and the name of each in the table. Without a list it is all of
/// them, so that no value is dropped unnoticed.
pub(super) fn match_columns(
    footer: &ArrowReaderMetadata,
    table: &Table,
    listed: &[String],
) -> Result<(Vec<usize>, Vec<String>)> {
    let is_wanted = |name: &String| match listed {
        [] => table.schema.column_named(name).is_some(),
        _ => listed.contains(name),
    };
    let mut matched = Vec::new();
    for (root, field) in footer.schema().fields().iter().enumerate() {
        // SQL folds the names that were not quoted.
        match [field.name().clone(), field.name().to_ascii_lowercase()].into_iter().find(is_wanted) {
            Some(name) => matched.push((root, name)),
            None if listed.is_empty() => {
                let message =
                    format!("{} has no column \"{}\"; list the columns to ignore it", table.name, field.name());
                return Err(Error::invalid(SqlState::UNDEFINED_COLUMN, message));
            }
            None => {}
        }
    }
    if let Some(missing) = listed.iter().find(|&name| matched.iter().all(|(_, found)| found != name)) {
        return Err(Error::invalid(SqlState::UNDEFINED_COLUMN, format!("it has no column \"{missing}\"")));
    } else if matched.is_empty() {
        return Err(Error::invalid(SqlState::BAD_COPY_FORMAT, "it has no columns"));
    }
    Ok(matched.into_iter().unzip())
}

/// A file's column, as what it stands for in a column of the type `to`.
fn output_for(field: &Field, values: &ArrayRef, to: ColumnType, zone: &TimeZone) -> Result<OutputColumn> {
    let batch = RecordBatch::try_from_iter([("", parquet_values(field, values, to)?)]).map_err(Error::corrupt)?;
    Ok(assign::outputs(&batch, zone)?.remove(0))
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Int64Array, StringArray};
    use parquet::arrow::ArrowWriter;
    use silt_core::{Schema, TableId};

    use super::*;

    /// How many rows an object has, by way of everything that a load does with its bytes.
    fn load(bytes: &[u8]) -> Result<u64> {
        let schema = Arc::new(Schema::new(&[("id", ColumnType::BigInt), ("name", ColumnType::Text)], 1));
        let table = Arc::new(Table::new(TableId(1), "t".into(), schema));
        let object = serde_json::json!({"key": "x", "size_bytes": bytes.len(), "e_tag": ""});
        let object: ExternalObject = serde_json::from_value(object).unwrap();
        let footer = parse_footer(&bytes[bytes.len() - footer_bytes(bytes, object.size_bytes)? as usize..])?;
        let mut rows = 0;
        for section in divide(&object, &footer, 1)?.0 {
            let part = Bytes::copy_from_slice(&bytes[section.bytes.start as usize..section.bytes.end as usize]);
            check_section(&footer, &section, &part)?;
            let (zone, settings) = (TimeZone::utc(), TxnSettings::default());
            let mut decoder = ParquetDecoder::new(footer.clone(), (&section, part), (&table, &[]), &zone, &settings)?;
            decoder.load()?;
            rows += decoder.row.writer.rows_ended;
        }
        Ok(rows)
    }

    #[test]
    fn fuzz_loaded_parquet() {
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
        let names: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None]));
        let batch = RecordBatch::try_from_iter([("ID", ids), ("name", names)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        for _ in 0..2 {
            writer.write(&batch).and_then(|()| writer.flush()).unwrap();
        }
        let file = writer.into_inner().unwrap();
        assert_eq!(load(&file), Ok(4));
        silt_fuzz::fuzz(&[file], |input| {
            assert!(load(input).err().is_none_or(|error| matches!(error.kind, ErrorKind::Invalid(_))));
        });
    }
}
