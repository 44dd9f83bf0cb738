//! Decodes row groups that have been checked.
//!
//! What that will take has been worked out from their pages, and reserved. But a page's own contents can ask for more, as one
//! array of a billion nulls does. So the reader also has a memory account, as a query has.

use std::sync::Arc;

use arrow::array::{StringViewArray, new_null_array};
use arrow::datatypes::DataType;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_host::memory::MemoryAccount;
use silt_sql::types::TimeZone;

use super::decoding;
use super::footer::{ParquetFooter, RowGroups};
use super::groups::CheckedGroups;
use super::range_index::RangeIndex;
use super::values::{TypedValues, has_nanoseconds, values_for};
use crate::{InputFile, MatchedColumns, Target, TargetColumn};

/// What a decoder may allocate beyond the memory for loads, or beyond what its pages need.
const SPARE_MEMORY_BYTES: u64 = 64 << 20;

/// It does no I/O.
pub struct ParquetReader {
    decoder: ParquetPushDecoder,
    account: MemoryAccount,
    columns: Vec<TargetColumn>,
    range_index: Option<RangeIndex>,
    in_path: Vec<Option<String>>,
    zone: TimeZone,
    /// By the footer.
    rows_left: i64,
}

impl ParquetReader {
    pub fn new(checked: CheckedGroups, target: &Target, zone: &TimeZone) -> Result<Self> {
        let account = MemoryAccount::new(checked.max_memory_bytes.max(checked.decoding_bytes()) + SPARE_MEMORY_BYTES);
        let names = &checked.columns.names[..checked.columns.read.len()];
        let columns = names.iter().map(|name| target.column(name).cloned().ok_or_else(|| target.lacks(name)));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let rows_left = checked.footer.groups(&checked.run).iter().map(|group| group.num_rows()).sum();
        let in_path = checked.columns.in_path.clone();
        let mut range_index = checked.columns.has_range_index.then(|| checked.footer.range_index()).flatten();
        if let Some(index) = &mut range_index {
            index.skip(checked.run.rows_before);
        }
        let decoder = decoding_on(&account, || {
            for (&root, column) in checked.columns.read.iter().zip(&columns).filter(|(_, column)| column.is_exact) {
                if checked.has_int96_nanoseconds(root).map_err(Error::corrupt)? {
                    return Err(in_column(column, has_nanoseconds()));
                }
            }
            let batch_rows = checked.batch_rows();
            let CheckedGroups { footer, run, bytes, columns, .. } = checked;
            let builder = ParquetPushDecoderBuilder::new_with_metadata(footer.0);
            let projection = ProjectionMask::roots(builder.parquet_schema(), columns.read);
            let builder =
                builder.with_projection(projection).with_row_groups(run.numbers.map(|it| it as usize).collect());
            let mut decoder = builder.with_batch_size(batch_rows).build().map_err(Error::corrupt)?;
            decoder.push_range(run.bytes, bytes).map_err(Error::corrupt)?;
            Ok(decoder)
        })?;
        Ok(Self { decoder, account, columns, range_index, in_path, zone: zone.clone(), rows_left })
    }

    /// Gives the next batch to `take`, which also runs on the reader's account. It has a column for each of [`MatchedColumns::names`].
    pub fn next<T>(&mut self, take: impl FnOnce(Vec<TypedValues>) -> Result<T>) -> Result<Option<T>> {
        decoding_on(&self.account, || {
            let batch = match self.decoder.try_decode().map_err(Error::corrupt)? {
                DecodeResult::Data(batch) => batch,
                DecodeResult::Finished if self.rows_left == 0 => return Ok(None),
                DecodeResult::Finished => {
                    return Err(Error::corrupt("its pages and its footer count their rows differently"));
                }
                DecodeResult::NeedsData(_) => return Err(Error::corrupt("a column lies outside its row group")),
            };
            let rows = batch.num_rows();
            self.rows_left -= rows as i64;
            let stored = batch.schema_ref().fields().iter().zip(batch.columns()).zip(&self.columns);
            let stored = stored.map(|((field, values), to)| {
                values_for(field, values, to, &self.zone).map_err(|error| in_column(to, error))
            });
            let in_path = self.in_path.iter().map(|value| {
                let values = match value {
                    Some(text) => Arc::new(StringViewArray::from_iter_values(std::iter::repeat_n(text, rows))),
                    None => new_null_array(&DataType::Utf8View, rows),
                };
                Ok(TypedValues { ty: ColumnType::Text, values })
            });
            let index = self.range_index.as_mut().map(|index| Ok(index.take(rows)));
            take(stored.chain(index).chain(in_path).collect::<Result<_>>()?).map(Some)
        })
    }
}

fn in_column(column: &TargetColumn, error: Error) -> Error {
    error.context(format_args!("column \"{}\"", column.name))
}

/// As [`decoding`], on a decoder's account. That may also fail because others have filled the node, which a load outlasts.
fn decoding_on<T>(account: &MemoryAccount, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    let decoded = account.charge(|| decoding(decode));
    match account.check() {
        Err(error) if error.sql_state() == SqlState::OUT_OF_MEMORY => Err(error),
        _ => decoded,
    }
}

/// A file that one thread reads from start to end, a row group at a time.
pub struct ParquetFile<'a> {
    file: &'a InputFile,
    target: &'a Target,
    pub footer: ParquetFooter,
    pub columns: MatchedColumns,
    runs: std::vec::IntoIter<RowGroups>,
    max_memory_bytes: u64,
}

impl<'a> ParquetFile<'a> {
    pub async fn open(file: &'a InputFile, target: &'a Target, max_memory_bytes: u64) -> Result<Self> {
        let footer = ParquetFooter::parse(&ParquetFooter::fetch(file, max_memory_bytes).await?)?;
        let columns = footer.columns(&file.name(), target)?;
        let runs = footer.divide(file.size_bytes(), &columns, 0, max_memory_bytes)?.into_iter();
        Ok(Self { file, target, footer, columns, runs, max_memory_bytes })
    }

    pub async fn next_group(&mut self, zone: &TimeZone) -> Result<Option<ParquetReader>> {
        let Some(run) = self.runs.next() else { return Ok(None) };
        let bytes = self.file.read(run.bytes.clone()).await?;
        let checked = CheckedGroups::new(self.footer.clone(), run, bytes, self.columns.clone(), self.max_memory_bytes)?;
        ParquetReader::new(checked, self.target, zone).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
    use bytes::Bytes;
    use parquet::arrow::ArrowWriter;
    use parquet::basic::Compression;
    use parquet::file::properties::WriterProperties;
    use silt_core::ErrorKind;

    use super::*;
    use crate::parquet::footer::footer_bytes;

    fn footer_of(file: &[u8]) -> Result<ParquetFooter> {
        ParquetFooter::parse(&file[file.len() - footer_bytes(file, file.len() as u64)? as usize..])
    }

    /// How many rows a file has, by way of everything that a load does with its bytes.
    fn load(file: &[u8]) -> Result<u64> {
        let column = |(name, ty): (&str, _)| TargetColumn { name: name.into(), ty, is_exact: true };
        let columns = [("id", ColumnType::BigInt), ("name", ColumnType::Text)].map(column).into();
        let (target, footer, mut rows) = (Target { columns, ..Target::default() }, footer_of(file)?, 0);
        let columns = footer.columns("", &target)?;
        for run in footer.divide(file.len() as u64, &columns, 1, u64::MAX)? {
            let bytes = Bytes::copy_from_slice(&file[run.bytes.start as usize..run.bytes.end as usize]);
            let checked = CheckedGroups::new(footer.clone(), run, bytes, columns.clone(), 0)?;
            let mut reader = ParquetReader::new(checked, &target, &TimeZone::utc())?;
            while let Some(batch) = reader.next(|batch| Ok(batch[0].values.len() as u64))? {
                rows += batch;
            }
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
            let footer = footer_of(&file).unwrap().0;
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
