//! Reads the values of a Parquet file as it holds them.
//!
//! The library's own choice of Arrow types changes some values without an error:
//!
//! | in the file | the library | here |
//! |---|---|---|
//! | `INT96`, which Spark and Hive write | nanoseconds, which wrap outside 1677 to 2262 | microseconds |
//! | `INTERVAL` | drops the months | all twelve bytes |
//! | an infinity or a far date inside a struct | null, or the text of an error | a string, or an error |
//! | a UUID, bytes or JSON inside a struct, list or map | bare digits, or a string | as `to_json` gives them |
//! | a dictionary of other things than strings | often an error | its values |
//! | a plain `NUMERIC` of an export | text | numbers |
//! | `VARIANT` | a struct of its encoded bytes | an error |

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, StringBuilder, new_null_array};
use arrow::datatypes::{
    DataType, Field, FieldRef, IntervalMonthDayNano, IntervalUnit, Schema as ArrowSchema, TimeUnit,
};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type, TypePtr};
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::convert::plain;
use silt_sql::types::{self, PgType, TimeZone};

use super::times::{with_own_infinity, with_whole_microseconds};
use crate::TargetColumn;
use crate::exact::would_round;
use crate::exports::NUMERIC_COLUMNS;

/// The key in a field's metadata which says that its bytes are an interval.
const INTERVAL_MARK: &str = "silt:interval";
const INTERVAL_BYTES: i32 = 12;
/// The key which says that a column is a `VARIANT`, or has one inside.
const VARIANT_MARK: &str = "silt:variant";
/// The key which says that a column's texts are numbers.
const NUMERIC_MARK: &str = "silt:numeric";

/// The keys which say that a field inside a column is a UUID, or JSON.
const UUID_MARK: &str = "silt:uuid";
const JSON_MARK: &str = "silt:json";

/// One column of a batch of rows.
pub struct TypedValues {
    pub ty: ColumnType,
    pub values: ArrayRef,
}

/// A footer under which the library changes no value. The columns that it gives must then go through [`values_for`].
pub(super) fn exact_footer(metadata: ParquetMetaData) -> Result<ArrowReaderMetadata> {
    let mut metadata = Arc::new(metadata);
    let stored = ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new()).map_err(Error::corrupt)?;
    let leaves = stored.parquet_schema().columns();
    let mut leaves_left = leaves.iter();
    let numeric_columns = note(metadata.file_metadata(), NUMERIC_COLUMNS);
    let numeric_columns: HashSet<String> =
        numeric_columns.and_then(|names| serde_json::from_str(names).ok()).unwrap_or_default();
    let exact = |(field, root): (&FieldRef, &TypePtr)| {
        let mut field = exact_field(field, &mut leaves_left);
        if has_variant(root) {
            field.metadata_mut().insert(VARIANT_MARK.into(), String::new());
        }
        if numeric_columns.contains(field.name()) && PgType::of(field.data_type()).stored().item() == ColumnType::Text {
            field.metadata_mut().insert(NUMERIC_MARK.into(), String::new());
        }
        // A long string may be stored once for thousands of rows. Views share it, where plain strings would copy it.
        let is_string = matches!(field.data_type(), DataType::Utf8 | DataType::LargeUtf8);
        if is_string { field.with_data_type(DataType::Utf8View) } else { field }
    };
    let roots = stored.parquet_schema().root_schema().get_fields();
    let schema = Arc::new(ArrowSchema::new(Vec::from_iter(stored.schema().fields().iter().zip(roots).map(exact))));
    if leaves.iter().any(|leaf| leaf.converted_type() == ConvertedType::INTERVAL) {
        let file = metadata.file_metadata();
        let root = with_intervals_as_bytes(&file.schema_descr().root_schema_ptr()).map_err(Error::corrupt)?;
        let columns = Arc::new(SchemaDescriptor::new(root));
        let file = FileMetaData::new(file.version(), file.num_rows(), None, None, columns, None);
        metadata = Arc::new(ParquetMetaData::new(file, metadata.row_groups().to_vec()));
    }
    ArrowReaderMetadata::try_new(metadata, ArrowReaderOptions::new().with_schema(schema)).map_err(Error::corrupt)
}

/// What the file's writer has noted under this key.
pub(super) fn note<'a>(file: &'a FileMetaData, key: &str) -> Option<&'a str> {
    file.key_value_metadata()?.iter().find(|note| note.key == key)?.value.as_deref()
}

/// The type that a column of an [`exact_footer`] stands for.
pub(crate) fn meant_type(field: &Field) -> DataType {
    match field.data_type() {
        _ if is_interval(field) => DataType::Interval(IntervalUnit::MonthDayNano),
        DataType::Utf8View if field.metadata().contains_key(NUMERIC_MARK) => types::NUMERIC,
        DataType::List(_) if field.metadata().contains_key(NUMERIC_MARK) => DataType::new_list(types::NUMERIC, true),
        ty => ty.clone(),
    }
}

/// `leaves` are the file's columns from this field's first on.
fn exact_field(field: &FieldRef, leaves: &mut std::slice::Iter<'_, ColumnDescPtr>) -> Field {
    let mut exact = Field::clone(field);
    let mut inner = |field| Arc::new(exact_field(field, leaves));
    let ty = match field.data_type() {
        DataType::List(item) => DataType::List(inner(item)),
        DataType::LargeList(item) => DataType::LargeList(inner(item)),
        DataType::ListView(item) => DataType::ListView(inner(item)),
        DataType::LargeListView(item) => DataType::LargeListView(inner(item)),
        DataType::FixedSizeList(item, len) => DataType::FixedSizeList(inner(item), *len),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        DataType::Dictionary(_, ty) if !has_any_length(ty) => {
            return exact_field(&Arc::new(exact.with_data_type(DataType::clone(ty))), leaves);
        }
        ty => match leaves.next() {
            Some(leaf) if leaf.physical_type() == PhysicalType::INT96 => {
                let zone = if let DataType::Timestamp(_, zone) = ty { zone.clone() } else { None };
                DataType::Timestamp(TimeUnit::Microsecond, zone)
            }
            Some(leaf) if leaf.converted_type() == ConvertedType::INTERVAL => {
                exact.metadata_mut().insert(INTERVAL_MARK.into(), String::new());
                DataType::FixedSizeBinary(INTERVAL_BYTES)
            }
            Some(leaf) if leaf.logical_type_ref() == Some(&LogicalType::Uuid) => {
                exact.metadata_mut().insert(UUID_MARK.into(), String::new());
                ty.clone()
            }
            Some(leaf) if leaf.converted_type() == ConvertedType::JSON => {
                exact.metadata_mut().insert(JSON_MARK.into(), String::new());
                ty.clone()
            }
            // To the rest of Silt, views of bytes are numbers.
            _ if *ty == DataType::BinaryView => DataType::Binary,
            _ => ty.clone(),
        },
    };
    exact.with_data_type(ty)
}

fn has_any_length(ty: &DataType) -> bool {
    ty.is_string() || matches!(ty, DataType::Binary | DataType::LargeBinary | DataType::BinaryView)
}

fn has_variant(ty: &TypePtr) -> bool {
    matches!(ty.get_basic_info().logical_type_ref(), Some(LogicalType::Variant(_)))
        || ty.is_group() && ty.get_fields().iter().any(has_variant)
}

fn with_intervals_as_bytes(ty: &TypePtr) -> Result<TypePtr, ParquetError> {
    Ok(Arc::new(match &**ty {
        Type::GroupType { basic_info, fields } => Type::GroupType {
            basic_info: basic_info.clone(),
            fields: fields.iter().map(with_intervals_as_bytes).collect::<Result<_, _>>()?,
        },
        Type::PrimitiveType { basic_info: info, .. } if info.converted_type() == ConvertedType::INTERVAL => {
            let bytes = Type::primitive_type_builder(info.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
            bytes.with_repetition(info.repetition()).with_length(INTERVAL_BYTES).build()?
        }
        other => other.clone(),
    }))
}

/// A file's column as values of a SQL type, which an assignment then takes to the column `to`.
pub(super) fn values_for(field: &Field, values: &ArrayRef, to: &TargetColumn, zone: &TimeZone) -> Result<TypedValues> {
    let values = as_meant(field, values, to)?;
    let ty = match values.data_type() {
        // No column can hold an array of several dimensions, but its text can still be stored.
        DataType::List(item) if matches!(item.data_type(), DataType::List(_)) => ColumnType::Text,
        other => PgType::of(other).stored(),
    };
    let values = match values.data_type() {
        DataType::Null => new_null_array(&PgType::from(ty).arrow(), values.len()),
        _ => types::convert(&values, ty.into(), zone)?,
    };
    Ok(TypedValues { ty, values })
}

/// A file's column, in an Arrow type that says what it stands for in this column of a table.
fn as_meant(field: &Field, values: &ArrayRef, column: &TargetColumn) -> Result<ArrayRef> {
    let to = column.ty;
    let is_json = matches!(to, ColumnType::Json | ColumnType::Jsonb);
    // SQL has no spelling of a map or of a list view, so the text of whatever holds one is JSON.
    let lacks_spelling = lacks_spelling(values.data_type());
    if is_interval(field) {
        return intervals(values);
    } else if field.metadata().contains_key(NUMERIC_MARK) && !is_json {
        return types::convert::cast(values, &meant_type(field), &TimeZone::utc());
    } else if leaves_of(field).into_iter().any(is_interval) {
        return Err(Error::unsupported("an interval inside a Parquet list, struct or map is not supported"));
    } else if field.metadata().contains_key(VARIANT_MARK) {
        return Err(Error::unsupported("a Parquet VARIANT is not supported; write it as JSON"));
    } else if is_json && values.data_type().is_nested() || lacks_spelling && is_text(to) {
        return nested_as_json(values);
    } else if lacks_spelling && is_text(to.item()) {
        return Err(Error::unsupported("Parquet maps and list views cannot be loaded into an array; use JSONB"));
    }
    let is_in_nanoseconds = |leaf: &Field| {
        matches!(
            leaf.data_type(),
            DataType::Timestamp(TimeUnit::Nanosecond, _)
                | DataType::Time64(TimeUnit::Nanosecond)
                | DataType::Duration(TimeUnit::Nanosecond)
        )
    };
    let cut = leaves_of(field).into_iter().any(is_in_nanoseconds).then(|| with_whole_microseconds(values));
    let cut = cut.transpose()?;
    if column.is_exact && cut.as_ref().is_some_and(|cut| cut != values) {
        return Err(has_nanoseconds());
    }
    let values = &with_own_infinity(cut.as_ref().unwrap_or(values))?;
    let from = PgType::of(values.data_type());
    let [leaf] = leaves_of(field)[..] else { return Ok(values.clone()) };
    if from.is_array != matches!(to, ColumnType::Array(_)) {
        return Ok(values.clone());
    }
    let cast = |values: &ArrayRef, item: DataType| {
        plain(values, &if from.is_array { DataType::new_list(item, true) } else { item })
    };
    match (leaf.data_type(), from.stored().item(), to.item()) {
        // The upper half of this type's range does not fit the `BIGINT` that it is otherwise taken for.
        (DataType::UInt64, _, to) if !is_integer(to) => cast(values, DataType::Decimal128(20, 0)),
        // No `NUMERIC` has so many digits, so they go straight to the column's type.
        (DataType::Decimal256(39.., _), _, to) if is_integer(to) => {
            let whole = cast(values, DataType::Decimal128(38, 0))?;
            if column.is_exact && cast(&whole, leaf.data_type().clone())? != cast(values, leaf.data_type().clone())? {
                return Err(would_round("it has decimal places", to));
            }
            Ok(whole)
        }
        (DataType::Decimal256(39.., _), ..) => cast(values, DataType::Utf8),
        // Some writers do not mark their strings as text, and none can say that sixteen bytes are not a UUID.
        (_, ColumnType::Bytea, to) if is_json || is_text(to) => cast(&cast(values, DataType::Binary)?, DataType::Utf8),
        (_, ColumnType::Uuid, ColumnType::Bytea) => cast(values, DataType::Binary),
        // An assignment would keep only 6 or 15 digits. The shortest text that gives the float back has all that it says.
        (_, ColumnType::Real | ColumnType::Double, ColumnType::Numeric { .. } | ColumnType::AnyNumeric) => {
            cast(values, DataType::Utf8)
        }
        _ => Ok(values.clone()),
    }
}

pub(super) fn has_nanoseconds() -> Error {
    let message = "it has nanoseconds, which no column can hold. It is a key or a version, so one row could wrongly replace \
                   another; choose another key or version, or accept that with --round-keys";
    Error::invalid(SqlState::OUT_OF_RANGE, message)
}

fn is_text(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. })
}

fn is_integer(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::SmallInt | ColumnType::Int | ColumnType::BigInt)
}

fn is_interval(field: &Field) -> bool {
    field.metadata().contains_key(INTERVAL_MARK) && *field.data_type() == DataType::FixedSizeBinary(INTERVAL_BYTES)
}

fn lacks_spelling(ty: &DataType) -> bool {
    use DataType::*;
    match ty {
        List(item) | LargeList(item) | FixedSizeList(item, _) => lacks_spelling(item.data_type()),
        Struct(fields) => fields.iter().any(|field| lacks_spelling(field.data_type())),
        _ => matches!(ty, Map(..) | ListView(_) | LargeListView(_)),
    }
}

fn leaves_of(field: &Field) -> Vec<&Field> {
    use DataType::*;
    match field.data_type() {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) | Map(item, _) => {
            leaves_of(item)
        }
        Struct(fields) => fields.iter().flat_map(|field| leaves_of(field)).collect(),
        _ => vec![field],
    }
}

/// Each is three unsigned numbers: months, days and milliseconds.
fn intervals(values: &ArrayRef) -> Result<ArrayRef> {
    let read = |bytes: &[u8]| {
        let [months, days, millis] = [0, 1, 2].map(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
        let (Ok(months), Ok(days)) = (months.try_into(), days.try_into()) else {
            return Err(Error::invalid(SqlState::INTERVAL_OVERFLOW, "an interval is out of range"));
        };
        Ok(IntervalMonthDayNano::new(months, days, i64::from(millis) * 1_000_000))
    };
    let intervals = values.as_fixed_size_binary().iter().map(|bytes| bytes.map(read).transpose());
    Ok(Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray>>()?))
}

/// Spells the values of a column of structs, lists or maps as JSON.
fn nested_as_json(values: &ArrayRef) -> Result<ArrayRef> {
    let field = Arc::new(Field::new("", values.data_type().clone(), true));
    let options = EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(ExactJson));
    let mut encoder = make_encoder(&field, values, &options).map_err(Error::unsupported)?;
    let (mut texts, mut text) = (StringBuilder::new(), Vec::new());
    for row in 0..values.len() {
        if encoder.is_null(row) {
            texts.append_null();
        } else {
            text.clear();
            encoder.encode(row, &mut text);
            texts.append_value(String::from_utf8_lossy(&text));
        }
    }
    Ok(Arc::new(texts.finish()))
}

/// Steps in for the values that Arrow's JSON encoder would replace.
#[derive(Debug)]
struct ExactJson;

impl EncoderFactory for ExactJson {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        values: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        use DataType::*;
        // Arrow shows the items of a list or a map with the field of the whole, which lacks their marks.
        // So a list comes here again with the field of its items, whose marks are not its own.
        if let List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) =
            values.data_type()
            && !Arc::ptr_eq(item, field)
        {
            return make_encoder(item, values, options).map(Some);
        }
        let formatter = || ArrayFormatter::try_new(values, &FormatOptions::new().with_display_error(false));
        let spelled =
            |spell| Ok(Some(NullableEncoder::new(Box::new(TextEncoder(formatter()?, spell)), values.logical_nulls())));
        if values.data_type().is_floating() {
            return spelled(float_as_json);
        } else if field.metadata().contains_key(UUID_MARK) && *values.data_type() == FixedSizeBinary(16) {
            return spelled(uuid_as_json);
        } else if field.metadata().contains_key(JSON_MARK) && !values.data_type().is_nested() {
            // Text that is not one whole value could add members to the object around it.
            let formatter = formatter()?;
            for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
                serde_json::from_str::<&RawValue>(&formatter.value(row).try_to_string()?)
                    .map_err(|error| ArrowError::JsonError(error.to_string()))?;
            }
            return spelled(|json| json);
        } else if values.data_type().is_binary() {
            return spelled(|digits| format!(r#""\\x{digits}""#));
        } else if let Some(maps) = values.as_map_opt()
            && let Map(entries, _) = maps.data_type()
            && let Struct(fields) = entries.data_type()
        {
            let encoder = MapEncoder {
                offsets: maps.value_offsets(),
                // A key that is marked as JSON keeps its own text as the name.
                keys: make_encoder(if maps.key_type().is_string() { field } else { &fields[0] }, maps.keys(), options)?,
                values: make_encoder(&fields[1], maps.values(), options)?,
            };
            return Ok(Some(NullableEncoder::new(Box::new(encoder), maps.logical_nulls())));
        } else if values.data_type().is_temporal() {
            let formatter = formatter()?;
            (0..values.len()).try_for_each(|row| formatter.value(row).try_to_string().map(drop))?;
        }
        Ok(None)
    }
}

/// Makes JSON of the text that Arrow has for each value.
struct TextEncoder<'a>(ArrayFormatter<'a>, fn(String) -> String);

impl Encoder for TextEncoder<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(self.1(self.0.value(row).to_string()).as_bytes());
    }
}

/// Spells a map, whatever its keys are. The name of each member is the JSON of its key, in quotes if it lacks them.
struct MapEncoder<'a> {
    offsets: &'a [i32],
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for MapEncoder<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let json_of = |encoder: &mut NullableEncoder<'_>, entry, out: &mut Vec<u8>| {
            if encoder.is_null(entry) { out.extend_from_slice(b"null") } else { encoder.encode(entry, out) }
        };
        out.push(b'{');
        for (index, entry) in (self.offsets[row] as usize..self.offsets[row + 1] as usize).enumerate() {
            out.extend((index > 0).then_some(b','));
            let mut key = Vec::new();
            json_of(&mut self.keys, entry, &mut key);
            if !key.starts_with(b"\"") {
                key = serde_json::Value::from(String::from_utf8_lossy(&key)).to_string().into_bytes();
            }
            out.extend(key);
            out.push(b':');
            json_of(&mut self.values, entry, out);
        }
        out.push(b'}');
    }
}

/// JSON has no numbers that are not finite, so those become strings, as in `to_json`.
fn float_as_json(text: String) -> String {
    match &*text {
        "inf" => "\"Infinity\"".into(),
        "-inf" => "\"-Infinity\"".into(),
        "NaN" => "\"NaN\"".into(),
        _ => text,
    }
}

fn uuid_as_json(digits: String) -> String {
    format!("\"{}\"", [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-"))
}
