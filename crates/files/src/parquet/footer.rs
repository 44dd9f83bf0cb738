//! The end of a Parquet file, which has its schema and says where its rows are.

use std::ops::Range;

use arrow::datatypes::Fields;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, FooterTail, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use silt_core::{Error, Result};

use super::decoding;
use super::pages::too_large;
use super::range_index::RangeIndex;
use super::thrift::check_footer;
use super::values::{exact_footer, note};
use crate::{InputFile, MatchedColumns, Target, malformed};

/// Most footers are within this much of their file's end, and then take one request.
const TAIL_BYTES: u64 = 128 << 10;
/// A parsed footer is several times its stored size, so one may be only this fraction of the memory for loads.
const FOOTER_FRACTION: u64 = 16;

#[derive(Clone)]
pub struct ParquetFooter(pub(super) ArrowReaderMetadata);

/// Some consecutive row groups.
#[derive(Clone)]
pub struct RowGroups {
    pub numbers: Range<u32>,
    /// Where the columns that are to be read lie in the file.
    pub bytes: Range<u64>,
    pub rows_before: u64,
}

impl ParquetFooter {
    /// The bytes to [parse](Self::parse).
    pub async fn fetch(file: &InputFile, max_memory_bytes: u64) -> Result<Bytes> {
        let end = file.size_bytes();
        let mut tail = file.read(end.saturating_sub(TAIL_BYTES)..end).await?;
        let footer_bytes = footer_bytes(&tail, end).map_err(|error| file.locate(error))?;
        if footer_bytes > TAIL_BYTES.max(max_memory_bytes / FOOTER_FRACTION) {
            return Err(file.locate(too_large("its footer", footer_bytes)));
        } else if footer_bytes > TAIL_BYTES {
            tail = file.read(end - footer_bytes..end).await?;
        }
        Ok(tail.slice(tail.len() - footer_bytes as usize..))
    }

    pub fn parse(footer: &[u8]) -> Result<Self> {
        decoding(|| {
            let footer = &footer[..footer.len() - FOOTER_SIZE];
            check_footer(footer)?;
            let metadata = ParquetMetaDataReader::decode_metadata(footer).map_err(Error::corrupt)?;
            exact_footer(recounted(metadata)?).map(Self)
        })
    }

    pub fn fields(&self) -> &Fields {
        self.0.schema().fields()
    }

    pub fn rows(&self) -> u64 {
        self.0.metadata().file_metadata().num_rows() as u64
    }

    /// Its columns are matched with the table's by name.
    pub fn columns(&self, path: &str, target: &Target) -> Result<MatchedColumns> {
        let stored = self.fields().iter().map(|field| field.name().clone());
        let names = Vec::from_iter(stored.chain(self.range_index().map(|index| index.name)));
        if let Some(RangeIndex { name, fits: false, .. }) = self.range_index()
            && (target.listed.is_empty() || target.wanted(&name, |it| self.fields().find(it).is_some()).is_some())
        {
            return Err(malformed(format!(
                "pandas kept its index \"{name}\" only as a range of another length than the file, so no row's value is known; \
                 write it with to_parquet(index=True), or list the other columns (--columns) to ignore it"
            )));
        }
        let mut columns = target.match_names(path, &names, &[])?;
        columns.has_range_index = columns.read.pop_if(|last| *last == self.fields().len()).is_some();
        if columns.read.is_empty() {
            return Err(malformed("it has none of the columns but its index"));
        }
        Ok(columns)
    }

    pub(crate) fn range_index(&self) -> Option<RangeIndex> {
        let index = RangeIndex::in_note(note(self.0.metadata().file_metadata(), "pandas")?, self.rows())?;
        self.fields().find(&index.name).is_none().then_some(index)
    }

    /// Says of each column whether the statistics show that it has only nulls.
    pub(crate) fn null_columns(&self) -> Vec<bool> {
        let mut are_null = Vec::from_iter(self.fields().iter().map(|field| !field.data_type().is_nested()));
        for group in self.0.metadata().row_groups() {
            for (leaf, column) in group.columns().iter().enumerate() {
                let nulls = column.statistics().and_then(|statistics| statistics.null_count_opt());
                are_null[self.root_of(leaf)] &= nulls == Some(group.num_rows() as u64);
            }
        }
        are_null
    }

    /// Divides the file into runs of at most `run_bytes`, or else of one row group. None may be larger than `max_memory_bytes`.
    pub fn divide(
        &self,
        file_bytes: u64,
        columns: &MatchedColumns,
        run_bytes: u64,
        max_memory_bytes: u64,
    ) -> Result<Vec<RowGroups>> {
        decoding(|| {
            let (mut runs, mut rows_before) = (Vec::<RowGroups>::new(), 0);
            for (group, number) in self.0.metadata().row_groups().iter().zip(0..) {
                let ranges = self.leaves(group, &columns.read).map(|(_, column)| column.byte_range());
                let ranges = ranges.map(|(start, size_bytes)| start..start.saturating_add(size_bytes));
                let bytes = ranges.reduce(|all, next| spanning(&all, &next)).filter(|bytes| bytes.end <= file_bytes);
                let bytes = bytes.ok_or_else(|| Error::corrupt("a row group lies outside the file"))?;
                if bytes.end - bytes.start > max_memory_bytes {
                    return Err(too_large("a row group", bytes.end - bytes.start));
                }
                match runs.last_mut().map(|last| (spanning(&last.bytes, &bytes), last)) {
                    Some((joined, last)) if joined.end - joined.start <= run_bytes.min(max_memory_bytes) => {
                        last.bytes = joined;
                        last.numbers.end += 1;
                    }
                    _ => runs.push(RowGroups { numbers: number..number + 1, bytes, rows_before }),
                }
                rows_before += group.num_rows() as u64;
            }
            Ok(runs)
        })
    }

    pub(super) fn groups(&self, run: &RowGroups) -> &[RowGroupMetaData] {
        &self.0.metadata().row_groups()[run.numbers.start as usize..run.numbers.end as usize]
    }

    /// The leaves of a row group that are under these columns, which are in order.
    pub(super) fn leaves<'a>(
        &'a self,
        group: &'a RowGroupMetaData,
        roots: &'a [usize],
    ) -> impl Iterator<Item = (usize, &'a ColumnChunkMetaData)> {
        group.columns().iter().enumerate().filter(|&(leaf, _)| roots.binary_search(&self.root_of(leaf)).is_ok())
    }

    fn root_of(&self, leaf: usize) -> usize {
        self.0.parquet_schema().get_column_root_idx(leaf)
    }
}

fn spanning(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

/// The size of the footer that ends `tail`, with its length and the magic that follow it.
pub(super) fn footer_bytes(tail: &[u8], file_bytes: u64) -> Result<u64> {
    decoding(|| {
        let last = tail.last_chunk().ok_or_else(|| Error::corrupt("it is too short"))?;
        let footer_bytes = (FooterTail::try_new(last).map_err(Error::corrupt)?.metadata_length() + FOOTER_SIZE) as u64;
        if footer_bytes > file_bytes { Err(Error::corrupt("it is cut short")) } else { Ok(footer_bytes) }
    })
}

/// An early writer left the file's count of rows at zero, and the library then reads none. The row groups have the last word.
fn recounted(metadata: ParquetMetaData) -> Result<ParquetMetaData> {
    let add = |sum: i64, group: &RowGroupMetaData| sum.checked_add(group.num_rows()).filter(|&more| more >= sum);
    let rows =
        metadata.row_groups().iter().try_fold(0, add).ok_or_else(|| Error::corrupt("a count of rows is absurd"))?;
    let file = metadata.file_metadata();
    if file.num_rows() > rows {
        return Err(Error::corrupt(format!("it counts {} rows, but its row groups have {rows}", file.num_rows())));
    }
    let (writer, notes) = (file.created_by().map(str::to_owned), file.key_value_metadata().cloned());
    let file = FileMetaData::new(file.version(), rows, writer, notes, file.schema_descr_ptr(), None);
    Ok(ParquetMetaData::new(file, metadata.into_builder().take_row_groups()))
}
