//! The columns of a new table, from Parquet files.
//!
//! The first file says which columns there are, but each takes a type that fits it in all the files. Those often differ: pandas writes
//! integers for one day's prices, and floats for the next.

use anyhow::{Context, Result, bail, ensure};
use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, Schema, TimeUnit};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::DecodeResult;
use parquet::arrow::push_decoder::ParquetPushDecoderBuilder;
use parquet::arrow::{ProjectionMask, parquet_to_arrow_schema};
use silt_core::ColumnType;

use super::inference::{InferredColumns, type_of};
use super::input::InputFile;

const FOOTERS_AT_ONCE: usize = 16;
const MAX_DIGITS: u8 = 38;

/// One column of one file.
struct FileColumn<'a> {
    file: &'a InputFile,
    index: usize,
    ty: DataType,
    is_null: bool,
}

/// `key` names the columns of the new table's primary key.
pub async fn infer(files: &[InputFile], key: &[String]) -> Result<InferredColumns> {
    let reads = files.iter().map(|file| async move { schema_of(file).await.with_context(|| file.name()) });
    let mut schemas = stream::iter(reads).buffered(FOOTERS_AT_ONCE);
    let mut columns = Vec::<(String, Vec<FileColumn<'_>>)>::new();
    for (number, file) in files.iter().enumerate() {
        let (schema, are_null) = schemas.try_next().await?.expect("each file has a schema");
        if number == 0 {
            columns.extend(schema.fields().iter().map(|field| (field.name().clone(), Vec::new())));
        }
        for (index, field) in schema.fields().iter().enumerate() {
            let find = |name: &str| columns.iter().position(|(known, _)| known == name);
            if let Some(column) = find(field.name()).or_else(|| find(&field.name().to_ascii_lowercase())) {
                columns[column].1.push(FileColumn {
                    file,
                    index,
                    ty: field.data_type().clone(),
                    is_null: are_null[index],
                });
            }
        }
    }
    let mut inferred = Vec::new();
    for (name, in_files) in columns {
        if key.contains(&name) {
            refuse_nanoseconds(&name, &in_files).await?;
        }
        inferred.push((name, type_for_all(&in_files).await?.to_string()));
    }
    Ok(inferred)
}

/// Also says of each column whether the statistics show that it has only nulls.
async fn schema_of(file: &InputFile) -> Result<(Schema, Vec<bool>)> {
    let footer = file.parquet_footer().await?;
    let leaves = footer.file_metadata().schema_descr();
    let schema = parquet_to_arrow_schema(leaves, footer.file_metadata().key_value_metadata())?;
    let mut are_null = vec![true; schema.fields().len()];
    for group in footer.row_groups() {
        for (leaf, column) in group.columns().iter().enumerate() {
            let nulls = column.statistics().and_then(|statistics| statistics.null_count_opt());
            let root = leaves.get_column_root_idx(leaf);
            are_null[root] &= !schema.field(root).data_type().is_nested() && nulls == Some(group.num_rows() as u64);
        }
    }
    Ok((schema, are_null))
}

/// A timestamp has only microseconds, so two such keys could become one.
async fn refuse_nanoseconds(name: &str, in_files: &[FileColumn<'_>]) -> Result<()> {
    let has_nanoseconds = |ty: &DataType| match ty {
        DataType::Dictionary(_, values) => matches!(**values, DataType::Timestamp(TimeUnit::Nanosecond, _)),
        _ => matches!(ty, DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond)),
    };
    for column in in_files {
        ensure!(
            column.all_integers(has_nanoseconds, |nanos| nanos % 1000 == 0).await?,
            "{}: the key {name} has nanoseconds, and rows that differ only in those would replace each other; \
             leave out --key to keep every row, or make the table yourself and leave out --create",
            column.file.name()
        );
    }
    Ok(())
}

async fn type_for_all(in_files: &[FileColumn<'_>]) -> Result<ColumnType> {
    // A column that has only nulls fits any type, whichever its writer has given it.
    let is_typed = |column: &&FileColumn<'_>| match &column.ty {
        _ if column.is_null => false,
        DataType::List(item) | DataType::LargeList(item) => !item.data_type().is_null(),
        ty => !ty.is_null(),
    };
    let types = in_files.iter().filter(is_typed).map(|column| column_type(&column.ty));
    let ty = types.reduce(common_type).or(in_files.first().map(|column| column_type(&column.ty)));
    let ty = ty.unwrap_or(ColumnType::Text);
    if ty.item() == ColumnType::Double {
        let is_long = |ty: &DataType| column_type(ty).item() == ColumnType::BigInt;
        for column in in_files {
            if !column.all_integers(is_long, |int| int.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS).await? {
                return Ok(ColumnType::Text);
            }
        }
    }
    Ok(ty)
}

fn column_type(ty: &DataType) -> ColumnType {
    match ty {
        DataType::List(item) | DataType::LargeList(item) if !item.data_type().is_nested() => type_of(ty).stored(),
        _ if ty.is_nested() => ColumnType::Jsonb,
        // No `NUMERIC` has so many digits.
        DataType::Decimal256(39.., _) => ColumnType::Text,
        DataType::Dictionary(_, values) => column_type(values),
        _ => type_of(ty).stored(),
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
    /// Whether all its values or items pass `test` as integers. It is read only if `needs_reading` says so of its type.
    async fn all_integers(&self, needs_reading: impl Fn(&DataType) -> bool, test: fn(i64) -> bool) -> Result<bool> {
        if !needs_reading(&self.ty) {
            return Ok(true);
        }
        let footer = silt_statements::exact_footer(self.file.parquet_footer().await?)?;
        // An `INT96` is read in microseconds.
        if !needs_reading(footer.schema().field(self.index).data_type()) {
            return Ok(true);
        }
        let builder = ParquetPushDecoderBuilder::new_with_metadata(footer);
        let projection = ProjectionMask::roots(builder.parquet_schema(), [self.index]);
        let (mut decoder, size_bytes) = (builder.with_projection(projection).build()?, self.file.size_bytes()?);
        loop {
            let batch = match decoder.try_decode()? {
                DecodeResult::Data(batch) => batch,
                DecodeResult::Finished => return Ok(true),
                DecodeResult::NeedsData(ranges) if ranges.iter().any(|bytes| bytes.end > size_bytes) => {
                    bail!("{}: a column lies outside the file", self.file.name())
                }
                DecodeResult::NeedsData(ranges) => {
                    for bytes in ranges {
                        decoder.push_range(bytes.clone(), self.file.read(bytes).await?)?;
                    }
                    continue;
                }
            };
            // A value that is no list becomes a list of one.
            let lists = cast(batch.column(0), &DataType::new_list(DataType::Int64, true))?;
            if !lists.as_list::<i32>().values().as_primitive::<Int64Type>().iter().flatten().all(test) {
                return Ok(false);
            }
        }
    }
}
