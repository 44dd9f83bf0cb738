//! Row groups that have been fetched, and what their [pages](super::pages) say that decoding them will take.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArrayType, Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use silt_core::Result;

use super::decoding;
use super::footer::{ParquetFooter, RowGroups};
use super::pages::{PageSizes, bad_page, too_large};
use crate::MatchedColumns;

/// Rows are decoded about this many bytes at a time.
const BATCH_BYTES: u64 = 2 << 20;
const MAX_BATCH_ROWS: u64 = 8192;
/// A column that is this large, and compressed this well, may have long strings among so many short ones that their average hides them.
const DENSE_BYTES: u64 = 64 << 20;
const DENSE_RATIO: u64 = 8;
/// The strings of such a column are measured this many rows at a time.
const ROWS_MEASURED: usize = 4;
/// What decoding takes beside the row groups and its pages: a batch in two forms.
const BATCHES_MEMORY_BYTES: u64 = 2 * BATCH_BYTES;
/// What decoding takes beside the row groups, unless its pages are unusually large or many.
pub const DECODING_MEMORY_BYTES: u64 = 16 << 20;
/// The pages in hand may take this many times the memory for loads, since DuckDB writes pages of 100 MB. Their task then runs alone,
/// and the cache gives way to it.
const PAGES_FACTOR: u64 = 2;

pub struct CheckedGroups {
    pub(super) footer: ParquetFooter,
    pub(super) run: RowGroups,
    pub(super) bytes: Bytes,
    pub columns: MatchedColumns,
    /// For each row group, the leaves under the columns that are read.
    leaves: Vec<Vec<(usize, PageSizes)>>,
    pub(super) max_memory_bytes: u64,
}

impl CheckedGroups {
    /// `bytes` are those of the run.
    pub fn new(
        footer: ParquetFooter,
        run: RowGroups,
        bytes: Bytes,
        columns: MatchedColumns,
        max_memory_bytes: u64,
    ) -> Result<Self> {
        let max_memory_bytes = max_memory_bytes.max(DECODING_MEMORY_BYTES);
        let measure = |column: &ColumnChunkMetaData, rows: u64| {
            let (start, size_bytes) = column.byte_range();
            let pages = &bytes[(start - run.bytes.start) as usize..][..size_bytes as usize];
            let sizes = PageSizes::of(column, pages, max_memory_bytes)?;
            // A list has a value for each item, so only its decoding can count its rows.
            let is_list = column.column_descr().max_rep_level() > 0 && rows > 0;
            match sizes.values == rows || is_list && sizes.values > rows {
                true => Ok(sizes),
                false => Err(bad_page(
                    column,
                    &format!("is missing or extra: it has {} values for {rows} rows", sizes.values),
                )),
            }
        };
        let of_group = |group: &RowGroupMetaData| {
            let leaves = footer.leaves(group, &columns.read);
            leaves.map(|(leaf, column)| Ok((leaf, measure(column, group.num_rows() as u64)?))).collect()
        };
        let leaves = decoding(|| footer.groups(&run).iter().map(of_group).collect())?;
        let checked = Self { footer, run, bytes, columns, leaves, max_memory_bytes };
        match checked.pages_bytes() {
            bytes if bytes > PAGES_FACTOR * max_memory_bytes => {
                Err(too_large("a set of one page of each column", bytes))
            }
            _ => Ok(checked),
        }
    }

    pub(super) fn batch_rows(&self) -> usize {
        (BATCH_BYTES / self.row_bytes()).clamp(1, MAX_BATCH_ROWS) as usize
    }

    /// Whether a column has an `INT96` with nanoseconds. Those are read as microseconds, which would not show it.
    pub(super) fn has_int96_nanoseconds(&self, root: usize) -> Result<bool, ParquetError> {
        let is_fine = |time: Int96| (u64::from(time.data()[1]) << 32 | u64::from(time.data()[0])) % 1000 != 0;
        let roots = [root];
        let leaves = self.footer.groups(&self.run).iter().flat_map(|group| self.footer.leaves(group, &roots));
        for (_, column) in leaves.filter(|(_, column)| column.column_type() == PhysicalType::INT96) {
            let mut reader =
                ColumnReaderImpl::<Int96Type>::new(column.column_descr_ptr(), Box::new(self.pages_of(column)?));
            let mut times = Vec::new();
            while reader
                .read_records(MAX_BATCH_ROWS as usize, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut times)?
                .0
                > 0
            {
                if times.drain(..).any(is_fine) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn pages_of(&self, column: &ColumnChunkMetaData) -> Result<SerializedPageReader<Bytes>, ParquetError> {
        let start = (column.byte_range().0 - self.run.bytes.start) as i64;
        let within =
            column.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(start).build()?;
        SerializedPageReader::new(Arc::new(self.bytes.clone()), &within, 0, None)
    }

    /// What decoding will take beside the row groups themselves.
    pub fn decoding_bytes(&self) -> u64 {
        // A column's next page is decompressed while it still holds the last.
        let largest_bytes = self.leaves.iter().flatten().map(|(_, pages)| pages.largest_bytes).max().unwrap_or(0);
        self.pages_bytes() + largest_bytes + BATCHES_MEMORY_BYTES
    }

    /// The decoder holds the dictionary and one page of each column.
    fn pages_bytes(&self) -> u64 {
        let held_bytes = |(_, pages): &(usize, PageSizes)| pages.dictionary_bytes + pages.largest_bytes;
        self.leaves.iter().map(|leaves| leaves.iter().map(held_bytes).sum()).max().unwrap_or(0)
    }

    /// How wide a decoded row may be. A dictionary or a shared prefix is stored once, and may be in every row.
    fn row_bytes(&self) -> u64 {
        let of_group = |(group, leaves): (&RowGroupMetaData, &Vec<(usize, PageSizes)>)| {
            let rows = group.num_rows().max(1) as u64;
            let of_leaf = |(leaf, pages): &(usize, PageSizes)| {
                let word_bytes = self.longest_word_bytes(group.column(*leaf), pages);
                let repeated_bytes =
                    word_bytes.unwrap_or(size_of::<u64>() as u64).saturating_mul((pages.values / rows).max(1));
                repeated_bytes.saturating_add(pages.total_bytes / rows)
            };
            leaves.iter().map(of_leaf).fold(0, u64::saturating_add)
        };
        self.footer.groups(&self.run).iter().zip(&self.leaves).map(of_group).fold(1, u64::max)
    }

    /// The longest string in a column, if it may be far longer than what is stored of it. What is malformed is left for the decoder to refuse.
    fn longest_word_bytes(&self, column: &ColumnChunkMetaData, sizes: &PageSizes) -> Option<u64> {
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
        let mut pages = self.pages_of(column).ok()?;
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
}
