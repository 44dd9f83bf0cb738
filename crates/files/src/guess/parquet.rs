//! The columns of a new table, from Parquet files.
//!
//! A column's type often differs among the files: pandas writes integers for one day's prices, and floats for the next.

use std::collections::HashSet;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use futures::{StreamExt, TryStreamExt, stream};
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::{DateOrder, PgType, TimeZone};

use super::text::TextGuess;
use super::{GuessedColumn, position};
use crate::parquet::{ParquetFile, ParquetFooter, TypedValues, meant_type};
use crate::{InputFile, Target, TargetColumn};

const FOOTERS_AT_ONCE: usize = 16;
const MAX_DIGITS: u8 = 38;

/// One column of one file.
struct FileColumn<'a> {
    file: &'a InputFile,
    name: String,
    ty: DataType,
    is_null: bool,
    max_memory_bytes: u64,
}

/// `key` names the columns of the new table's primary key, and `is_exact` says whether it is an error to round them.
pub async fn guess_parquet(
    files: &[InputFile],
    (key, is_exact): (&[String], bool),
    date_order: Option<DateOrder>,
    max_memory_bytes: u64,
) -> Result<Vec<GuessedColumn>> {
    let reads = files.iter().map(|file| async move {
        ParquetFooter::parse(&ParquetFooter::fetch(file, max_memory_bytes).await?).map_err(|error| file.locate(error))
    });
    let mut footers = stream::iter(reads).buffered(FOOTERS_AT_ONCE);
    let mut columns = Vec::<(String, Vec<FileColumn<'_>>)>::new();
    let mut ranges = HashSet::new();
    let mut in_paths = TextGuess::new(key, date_order);
    for (number, file) in files.iter().enumerate() {
        let footer = footers.try_next().await?.expect("each file has a footer");
        if number == 0 {
            columns.extend(footer.fields().iter().map(|field| (field.name().clone(), Vec::new())));
            columns.extend(footer.range_index().map(|index| (index.name, Vec::new())));
        }
        for (field, is_null) in footer.fields().iter().zip(footer.null_columns()) {
            if let Some(column) = position(columns.iter().map(|(name, _)| &**name), field.name()) {
                let (name, ty) = (field.name().clone(), meant_type(field));
                columns[column].1.push(FileColumn { file, name, ty, is_null, max_memory_bytes });
            }
        }
        ranges.extend(footer.range_index().map(|index| index.name));
        in_paths.add_path(&file.name())?;
    }
    let mut guessed = Vec::new();
    for (name, in_files) in columns {
        // The load would refuse nanoseconds in a key too, but only after the table had been made.
        for column in
            in_files.iter().filter(|column| is_exact && key.contains(&name) && may_have_nanoseconds(&column.ty))
        {
            column.all(true, |_| Ok(true)).await?;
        }
        let ty = match type_for_all(&in_files).await? {
            Some(ty) if ranges.contains(&name) => common_type(ty, ColumnType::BigInt),
            ty => ty.unwrap_or(ColumnType::BigInt),
        };
        guessed.push(GuessedColumn { name, ty, note: None });
    }
    let mut in_paths = in_paths.finish();
    in_paths.retain(|it| guessed.iter().all(|stored| !stored.name.eq_ignore_ascii_case(&it.name)));
    Ok(guessed.into_iter().chain(in_paths).collect())
}

/// An `INT96` is read as microseconds.
fn may_have_nanoseconds(ty: &DataType) -> bool {
    use TimeUnit::*;
    matches!(ty, DataType::Timestamp(Nanosecond | Microsecond, _) | DataType::Time64(Nanosecond))
}

/// `None` if no file has the column in its pages.
async fn type_for_all(in_files: &[FileColumn<'_>]) -> Result<Option<ColumnType>> {
    // A column that has only nulls fits any type, whichever its writer has given it.
    let is_typed = |column: &&FileColumn<'_>| match &column.ty {
        _ if column.is_null => false,
        DataType::List(item) | DataType::LargeList(item) => !item.data_type().is_null(),
        ty => !ty.is_null(),
    };
    let types = in_files.iter().filter(is_typed).map(|column| column_type(&column.ty));
    let ty = types.reduce(common_type).or(in_files.first().map(|column| column_type(&column.ty)));
    if ty.is_some_and(|ty| ty.item() == ColumnType::Double) {
        for column in in_files.iter().filter(|column| column_type(&column.ty).item() == ColumnType::BigInt) {
            if !column.all(false, fit_doubles).await? {
                return Ok(Some(ColumnType::Text));
            }
        }
    }
    Ok(ty)
}

fn fit_doubles(integers: &TypedValues) -> Result<bool> {
    // A value that is no list becomes a list of one.
    let lists = cast(&integers.values, &DataType::new_list(DataType::Int64, true)).map_err(Error::corrupt)?;
    let items = lists.as_list::<i32>().values().as_primitive::<Int64Type>();
    Ok(items.iter().flatten().all(|int| int.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS))
}

fn column_type(ty: &DataType) -> ColumnType {
    match ty {
        DataType::List(item) | DataType::LargeList(item) if !item.data_type().is_nested() => {
            column_type(item.data_type()).array()
        }
        _ if ty.is_nested() => ColumnType::Jsonb,
        // No `NUMERIC` has so many digits.
        DataType::Decimal256(39.., _) => ColumnType::Text,
        DataType::Dictionary(_, values) => column_type(values),
        DataType::UInt64 => ColumnType::Numeric { precision: 20, scale: 0 },
        _ => PgType::of(ty).stored(),
    }
}

/// A type that holds the values of both, except that a float may be too short for some `BIGINT`s.
fn common_type(a: ColumnType, b: ColumnType) -> ColumnType {
    use ColumnType::*;
    let digits = |ty| match ty {
        SmallInt | Int | BigInt => Some((19, 0)),
        Numeric { precision, scale } => Some((precision.saturating_sub(scale), scale)),
        _ => None,
    };
    match (a, b) {
        _ if a == b => a,
        (Array(_), Array(_)) => common_type(a.item(), b.item()).array(),
        _ if a.widens_to(b) => b,
        _ if b.widens_to(a) => a,
        (SmallInt | Int | BigInt | Real | Double, SmallInt | Int | BigInt | Real | Double) => Double,
        (AnyNumeric, Real | Double) | (Real | Double, AnyNumeric) => AnyNumeric,
        (Date | Timestamp, Date | Timestamp) => Timestamp,
        (Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz) => TimestampTz,
        (Uuid | Bytea, Uuid | Bytea) => Bytea,
        (Jsonb, _) | (_, Jsonb) => Jsonb,
        _ => match digits(a).zip(digits(b)).map(|(a, b)| (a.0.max(b.0), a.1.max(b.1))) {
            Some((whole, scale)) if whole + scale <= MAX_DIGITS => Numeric { precision: whole + scale, scale },
            _ => Text,
        },
    }
}

impl FileColumn<'_> {
    /// Whether all its batches pass `test`, when it is read as for a column of its own type.
    async fn all(&self, is_exact: bool, test: fn(&TypedValues) -> Result<bool>) -> Result<bool> {
        let column = TargetColumn { name: self.name.clone(), ty: column_type(&self.ty), is_exact };
        let target = Target { columns: vec![column], listed: vec![self.name.clone()], ..Target::default() };
        let read = async {
            let mut file = ParquetFile::open(self.file, &target, self.max_memory_bytes).await?;
            while let Some(mut reader) = file.next_group(&TimeZone::utc()).await? {
                while let Some(passes) = reader.next(|batch| test(&batch[0]))? {
                    if !passes {
                        return Ok(false);
                    }
                }
            }
            Ok(true)
        };
        read.await.map_err(|error| self.file.locate(error))
    }
}
