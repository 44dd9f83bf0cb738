//! Parquet objects: dividing them into sections of whole row groups, and decoding those.
//!
//! A file's columns are matched with the table's by name, and its values are converted by SQL's assignment casts. The
//! library panics on some malformed files, so every call into it is contained.
//!
//! What decoding will take is worked out from the [pages](super::pages), and reserved. But a page's own contents can ask for more, as
//! one array of a billion nulls does. So the decoder also has a memory account, as a query has.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::Field;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use parquet::basic::Type as PhysicalType;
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
use silt_host::memory::MemoryAccount;
use silt_sql::types::TimeZone;
use silt_store::{ExternalObject, ExternalStore};
use silt_txn::TxnSettings;
use silt_txn::values::assign::{self, OutputColumn};

use super::pages::{PageSizes, check_page_checksums, too_large};
use super::parquet_types::{exact_footer, parquet_values};
use super::section::Section;
use super::thrift::check_footer;
use crate::sql::copy::row::CopyRow;

/// Most footers are within this much of their object's end, and then take one request.
const TAIL_BYTES: u64 = 128 << 10;
/// A parsed footer is several times its stored size, so one may be only this fraction of the memory for loads.
const FOOTER_FRACTION: u64 = 16;
/// Rows are decoded about this many bytes at a time.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_BATCH_ROWS: u64 = 8192;
/// A column that is this large, and compressed this well, may have long strings among so many short ones that their average hides them.
const DENSE_BYTES: u64 = 64 << 20;
const DENSE_RATIO: u64 = 8;
/// The strings of such a column are measured this many rows at a time.
const ROWS_MEASURED: usize = 4;
/// What decoding takes beside the section and its pages: a batch in two forms.
const BATCHES_MEMORY_BYTES: u64 = 2 * BATCH_BYTES;
/// What decoding takes beside the section, unless its pages are unusually large or many.
pub(super) const DECODING_MEMORY_BYTES: u64 = 16 << 20;
/// The pages in hand may take this many times the memory for loads, since DuckDB writes pages of 100 MB. Their task then runs alone,
/// and the cache gives way to it.
const PAGES_FACTOR: u64 = 2;
/// What a decoder may allocate beyond the memory for loads, or beyond what its pages need.
const SPARE_MEMORY_BYTES: u64 = 64 << 20;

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

/// A section that has been fetched, and whose pages have been looked at.
pub(super) struct CheckedSection {
    footer: ArrowReaderMetadata,
    section: Section,
    bytes: Bytes,
    /// The file's columns that are to be read, and their names in the table.
    roots: Vec<usize>,
    names: Vec<String>,
    /// For each row group, the leaves under those columns.
    groups: Vec<Vec<(usize, PageSizes)>>,
    max_memory_bytes: u64,
}

impl CheckedSection {
    /// `listed` are the columns that the statement names, if any. `bytes` are the section's.
    pub fn new(
        footer: ArrowReaderMetadata,
        (section, bytes): (Section, Bytes),
        (table, listed): (&Table, &[String]),
        max_memory_bytes: u64,
    ) -> Result<Self> {
        let (roots, names) = match_columns(&footer, table, listed)?;
        let max_memory_bytes = max_memory_bytes.max(DECODING_MEMORY_BYTES);
        let groups = decoding(|| {
            let within = |offset: u64| (offset - section.bytes.start) as usize;
            let groups = groups_of(&footer, &section);
            check_page_checksums(groups, |range| Ok(bytes.slice(within(range.start)..within(range.end))))?;
            let is_read = |leaf: usize| roots.contains(&footer.parquet_schema().get_column_root_idx(leaf));
            let measure = |(leaf, column): (usize, &ColumnChunkMetaData)| {
                let (start, size_bytes) = column.byte_range();
                let pages = &bytes[within(start)..][..size_bytes as usize];
                Ok((leaf, PageSizes::of(column, pages, max_memory_bytes)?))
            };
            let leaves = |group: &RowGroupMetaData| {
                group.columns().iter().enumerate().filter(|&(leaf, _)| is_read(leaf)).map(measure).collect()
            };
            groups.iter().map(leaves).collect()
        })?;
        let checked = Self { footer, section, bytes, roots, names, groups, max_memory_bytes };
        match checked.pages_bytes() {
            bytes if bytes > PAGES_FACTOR * max_memory_bytes => {
                Err(too_large("a set of one page of each column", bytes))
            }
            _ => Ok(checked),
        }
    }

    /// What decoding will take beside the section itself.
    pub fn decoding_bytes(&self) -> u64 {
        // A column's next page is decompressed while it still holds the last.
        let largest_bytes = self.groups.iter().flatten().map(|(_, pages)| pages.largest_bytes).max().unwrap_or(0);
        self.pages_bytes() + largest_bytes + BATCHES_MEMORY_BYTES
    }

    /// The decoder holds the dictionary and one page of each column.
    fn pages_bytes(&self) -> u64 {
        let held_bytes = |(_, pages): &(usize, PageSizes)| pages.dictionary_bytes + pages.largest_bytes;
        self.groups.iter().map(|leaves| leaves.iter().map(held_bytes).sum()).max().unwrap_or(0)
    }

    /// How wide a decoded row may be. A dictionary or a shared prefix is stored once, and may be in every row.
    fn row_bytes(&self) -> u64 {
        let of_group = |(group, leaves): (&RowGroupMetaData, &Vec<(usize, PageSizes)>)| {
            let rows = group.num_rows().max(1) as u64;
            let of_leaf = |(leaf, pages): &(usize, PageSizes)| {
                let word_bytes = longest_word_bytes(group.column(*leaf), pages, &self.section, &self.bytes);
                let repeated_bytes =
                    word_bytes.unwrap_or(size_of::<u64>() as u64).saturating_mul((pages.values / rows).max(1));
                repeated_bytes.saturating_add(pages.total_bytes / rows)
            };
            leaves.iter().map(of_leaf).fold(0, u64::saturating_add)
        };
        groups_of(&self.footer, &self.section).iter().zip(&self.groups).map(of_group).fold(1, u64::max)
    }
}

fn groups_of<'a>(footer: &'a ArrowReaderMetadata, section: &Section) -> &'a [RowGroupMetaData] {
    &footer.metadata().row_groups()[section.row_groups.start as usize..section.row_groups.end as usize]
}

/// As [`decoding`], on a decoder's account. That may also fail because others have filled the node, which a load outlasts.
fn decoding_on<T>(account: &MemoryAccount, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    let decoded = account.charge(|| decoding(decode));
    match account.check() {
        Err(error) if error.sql_state() == SqlState::OUT_OF_MEMORY => Err(error),
        _ => decoded,
    }
}

/// The longest string in a column, if it may be far longer than what is stored of it. What is malformed is left for the decoder to refuse.
fn longest_word_bytes(
    column: &ColumnChunkMetaData,
    sizes: &PageSizes,
    section: &Section,
    bytes: &Bytes,
) -> Option<u64> {
    match column.column_type() {
        PhysicalType::BYTE_ARRAY => {}
        PhysicalType::FIXED_LEN_BYTE_ARRAY => return column.column_descr().type_length().try_into().ok(),
        _ => return None,
    }
    let is_dense = sizes.total_bytes > column.byte_range().1.saturating_mul(DENSE_RATIO).max(DENSE_BYTES);
    let needs_reading = is_dense || sizes.shares_prefixes;
    if !needs_reading && sizes.dictionary_bytes == 0 {
        return None;
    }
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
    account: MemoryAccount,
    pub row: CopyRow,
    /// The batch that is being written, and those of its rows that are still to come.
    columns: Vec<OutputColumn>,
    rows: Range<usize>,
}

impl ParquetDecoder {
    pub fn new(checked: CheckedSection, table: &Arc<Table>, zone: &TimeZone, settings: &TxnSettings) -> Result<Self> {
        let row = CopyRow::new(table, &checked.names, zone, settings)?;
        let account = MemoryAccount::new(checked.max_memory_bytes.max(checked.decoding_bytes()) + SPARE_MEMORY_BYTES);
        let decoder = decoding_on(&account, || {
            let batch_rows = (BATCH_BYTES / checked.row_bytes()).clamp(1, MAX_BATCH_ROWS);
            let CheckedSection { footer, section, bytes, roots, .. } = checked;
            let builder = ParquetPushDecoderBuilder::new_with_metadata(footer);
            let projection = ProjectionMask::roots(builder.parquet_schema(), roots);
            let numbers = section.row_groups.map(|number| number as usize).collect();
            let builder = builder.with_projection(projection).with_row_groups(numbers);
            let mut decoder = builder.with_batch_size(batch_rows as usize).build().map_err(Error::corrupt)?;
            decoder.push_range(section.bytes, bytes).map_err(Error::corrupt)?;
            Ok(decoder)
        })?;
        Ok(Self { decoder, account, row, columns: Vec::new(), rows: 0..0 })
    }

    /// Decodes the remaining rows. Returns false if it had to stop because the writer needs a refill.
    pub fn load(&mut self) -> Result<bool> {
        while !self.row.writer.needs_refill() {
            match self.rows.next() {
                Some(row) => self.write_row(row)?,
                None if decoding_on(&self.account.clone(), || self.next_batch())? => {}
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
        self.columns.clear();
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
        // SQL folds the names that were not quoted. But `"T"` does not stand for `t` where the file or the table has both.
        let folded = Some(field.name().to_ascii_lowercase()).filter(|folded| {
            footer.schema().column_with_name(folded).is_none() && table.schema.column_named(field.name()).is_none()
        });
        match std::iter::once(field.name().clone()).chain(folded).find(is_wanted) {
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
    use parquet::basic::Compression;
    use parquet::file::properties::WriterProperties;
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
            let checked = CheckedSection::new(footer.clone(), (section, part), (&table, &[]), 0)?;
            let (zone, settings) = (TimeZone::utc(), TxnSettings::default());
            let mut decoder = ParquetDecoder::new(checked, &table, &zone, &settings)?;
            decoder.load()?;
            rows += decoder.row.writer.rows_ended;
        }
        Ok(rows)
    }

    /// A file with one page of names, which has this many megabytes once it is decompressed.
    fn one_page(megabytes: usize, compression: Compression) -> Vec<u8> {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..megabytes as i64 * 4));
        let names: ArrayRef = Arc::new(StringArray::from(vec!["x".repeat(250_000); ids.len()]));
        let batch = RecordBatch::try_from_iter([("id", ids), ("name", names)]).unwrap();
        let properties = WriterProperties::builder().set_compression(compression).set_dictionary_enabled(false);
        let properties = properties.set_data_page_size_limit(1 << 30).build();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    #[test]
    fn a_page_that_is_too_large_for_the_memory_is_refused() {
        let file = one_page(20, Compression::ZSTD(<_>::default()));
        assert_eq!(load(&file).unwrap_err().sql_state(), SqlState::OUT_OF_MEMORY);
    }

    #[test]
    fn a_page_that_understates_its_size_is_refused_before_the_library_decompresses_it() {
        for compression in [Compression::GZIP(<_>::default()), Compression::BROTLI(<_>::default())] {
            let mut file = one_page(3, compression);
            assert!(load(&file).is_ok());
            let footer = parse_footer(&file[file.len() - footer_bytes(&file, u64::MAX).unwrap() as usize..]).unwrap();
            // The header begins with the kind of page, and then has the size in four bytes.
            let size_end = footer.metadata().row_group(0).column(1).data_page_offset() as usize + 6;
            file[size_end] = 1;
            assert!(load(&file).unwrap_err().message.ends_with("is larger than it says"));
        }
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
