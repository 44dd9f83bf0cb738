//! Vectors to and from Arrow arrays, which is how DataFusion and Parquet see them.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, ListArray, PrimitiveArray,
    StringViewArray, make_view,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::*;
use silt_core::{Class, ColumnType, Datum, Error, Result};

use super::composite::{decode_interval, encode_interval, items_of, push_item};
use super::{Code, Codes, Strings, Unaligned, Values, Vector};
use crate::numeric::NumericBuilder;
use crate::with_codes;

const UUID_BYTES: i32 = 16;

/// The Arrow type in which a column is scanned.
pub fn arrow_type(ty: ColumnType) -> DataType {
    match ty {
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::SmallInt => DataType::Int16,
        ColumnType::Int => DataType::Int32,
        ColumnType::BigInt => DataType::Int64,
        ColumnType::Real => DataType::Float32,
        ColumnType::Double => DataType::Float64,
        ColumnType::Numeric { precision, scale } => DataType::Decimal128(precision, scale as i8),
        ColumnType::AnyNumeric => DataType::BinaryView,
        ColumnType::Text
        | ColumnType::Varchar { .. }
        | ColumnType::Char { .. }
        | ColumnType::Json
        | ColumnType::Jsonb => DataType::Utf8View,
        ColumnType::Bytea => DataType::Binary,
        ColumnType::Uuid => DataType::FixedSizeBinary(UUID_BYTES),
        ColumnType::Date => DataType::Date32,
        ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        ColumnType::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        ColumnType::Time => DataType::Time64(TimeUnit::Nanosecond),
        ColumnType::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        ColumnType::Array(item) => DataType::new_list(arrow_type(item.into()), true),
    }
}

impl Vector {
    /// Every row, as an array of [`arrow_type`]. The vector must be [held like](ColumnType::is_held_like) `ty`.
    pub fn to_arrow(&self, ty: ColumnType) -> Result<ArrayRef> {
        self.gather_arrow(ty, 0..self.len(), self.nulls.clone())
    }

    /// Only these rows. Text is not copied: the array shares the vector's memory.
    pub fn to_arrow_at(&self, ty: ColumnType, rows: &[u32]) -> Result<ArrayRef> {
        let nulls = self.nulls.as_ref().map(|nulls| {
            NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), |index| nulls.is_valid(rows[index] as usize)))
        });
        self.gather_arrow(ty, rows.iter().map(|&row| row as usize), nulls)
    }

    /// Fails if `ty` is a kind of text, and any string is not UTF-8.
    pub(crate) fn check_text(&self, ty: ColumnType) -> Result<()> {
        match (&self.values, arrow_type(ty)) {
            (Values::Dictionary { words: strings, .. } | Values::Strings(strings), DataType::Utf8View) => {
                check(strings)
            }
            _ => Ok(()),
        }
    }

    /// An array of these values, for which no dictionary is worth making.
    pub fn arrow_of<'a>(ty: ColumnType, datums: impl Iterator<Item = Datum<'a>> + Clone) -> Result<ArrayRef> {
        if ty.class() != Class::Bytes {
            return Self::from_datums(ty.class(), datums).to_arrow(ty);
        }
        let strings = datums.clone().map(|datum| if let Datum::Bytes(bytes) = datum { bytes } else { &[][..] });
        let nulls = datums.map(|datum| !datum.is_null()).collect();
        Self::new(Class::Bytes, Some(nulls), Values::Strings(strings.collect())).to_arrow(ty)
    }

    fn gather_arrow(
        &self,
        column_type: ColumnType,
        rows: impl ExactSizeIterator<Item = usize>,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        let ty = &arrow_type(column_type);
        macro_rules! ints {
            ($arrow:ty, $min:expr, $offsets:expr) => {{
                let int = |offset: u64| $min.wrapping_add_unsigned(offset) as _;
                let ints = with_codes!($offsets, offsets => rows.map(|row| int(offsets[row].wide())).collect());
                primitive::<$arrow>(ty, ints, nulls)
            }};
        }
        let bytes = |row| match self.get(row) {
            Datum::Bytes(bytes) => Some(bytes),
            _ => None,
        };
        Ok(match (&self.values, ty) {
            (Values::Ints { .. }, DataType::Boolean) => {
                Arc::new(BooleanArray::new(rows.map(|row| self.get(row) == Datum::Int(1)).collect(), nulls))
            }
            (Values::Ints { min, offsets, .. }, DataType::Int16) => ints!(Int16Type, min, offsets),
            (Values::Ints { min, offsets, .. }, DataType::Int32) => ints!(Int32Type, min, offsets),
            (Values::Ints { min, offsets, .. }, DataType::Int64) => ints!(Int64Type, min, offsets),
            (Values::Ints { min, offsets, .. }, DataType::Date32) => ints!(Date32Type, min, offsets),
            (Values::Ints { min, offsets, .. }, DataType::Timestamp(..)) => {
                ints!(TimestampMicrosecondType, min, offsets)
            }
            (Values::Ints { min, offsets, .. }, DataType::Time64(_)) => ints!(Time64NanosecondType, min, offsets),
            (Values::Ints { min, offsets, .. }, DataType::Decimal128(..)) => ints!(Decimal128Type, min, offsets),
            (Values::Decimals(decimals), DataType::Decimal128(..)) => {
                primitive::<Decimal128Type>(ty, rows.map(|row| decimals[row]).collect(), nulls)
            }
            (Values::Numerics(numerics), DataType::BinaryView) if numerics.exceptions.is_none() => {
                let pack = |row, offset| numerics.pack(offset, numerics.shown_at(row));
                Arc::new(with_codes!(&numerics.offsets, offsets => {
                    crate::numeric::from_packed(rows.map(|row| pack(row, offsets[row].wide())), nulls)
                }))
            }
            (Values::Numerics(_) | Values::EncodedNumerics(_), DataType::BinaryView) => {
                let mut numbers = NumericBuilder::with_capacity(rows.len());
                rows.for_each(|row| match self.get(row) {
                    Datum::Numeric(encoded) => numbers.push_encoded(Some(encoded.as_bytes())),
                    _ => numbers.push_encoded(None),
                });
                Arc::new(numbers.finish())
            }
            (Values::Floats(floats), DataType::Float32) => {
                primitive::<Float32Type>(ty, rows.map(|row| floats[row] as f32).collect(), nulls)
            }
            (Values::Floats(floats), DataType::Float64) => {
                primitive::<Float64Type>(ty, rows.map(|row| floats[row]).collect(), nulls)
            }
            (Values::Dictionary { words, codes }, DataType::Utf8View) if words.len() <= rows.len() => {
                let views: Vec<_> = (0..words.len()).map(|word| view(words, word)).collect();
                text(words, with_codes!(codes, codes => rows.map(|row| views[codes[row].as_usize()]).collect()), nulls)?
            }
            (Values::Dictionary { words, codes }, DataType::Utf8View) => {
                text(words, rows.map(|row| view(words, codes.get(row) as usize)).collect(), nulls)?
            }
            (Values::Strings(strings), DataType::Utf8View) => {
                text(strings, rows.map(|row| view(strings, row)).collect(), nulls)?
            }
            (Values::Dictionary { .. } | Values::Strings(_), DataType::Binary) => {
                Arc::new(rows.map(bytes).collect::<BinaryArray>())
            }
            (Values::Dictionary { .. } | Values::Strings(_), DataType::FixedSizeBinary(size)) => Arc::new(
                FixedSizeBinaryArray::try_from_sparse_iter_with_size(rows.map(bytes), *size).map_err(Error::corrupt)?,
            ),
            (Values::Dictionary { .. } | Values::Strings(_), DataType::Interval(_)) => {
                let intervals = rows.map(|row| decode_interval(bytes(row).unwrap_or_default()));
                primitive::<IntervalMonthDayNanoType>(ty, intervals.collect::<Result<_>>()?, nulls)
            }
            (Values::Dictionary { .. } | Values::Strings(_), DataType::List(_)) => {
                list(column_type.item(), rows.map(|row| bytes(row).unwrap_or_default()).collect(), nulls)?
            }
            _ => return Err(Error::corrupt(format!("a vector of {:?} cannot be read as {ty}", self.class))),
        })
    }

    /// Takes any [`arrow_type`], and the other layouts of text.
    pub fn from_arrow(array: &dyn Array) -> Result<Self> {
        let nulls = array.logical_nulls();
        macro_rules! ints {
            ($arrow:ty) => {
                Self::from_ints(Class::Int, array.as_primitive::<$arrow>().values(), nulls)
            };
        }
        macro_rules! strings {
            ($strings:expr) => {{
                let strings = $strings;
                let bytes = |row| if array.is_null(row) { &[][..] } else { strings.value(row).as_ref() };
                Self::from_strings((0..array.len()).map(bytes), nulls)
            }};
        }
        let floats = |floats: Vec<f64>, nulls| Self::new(Class::Float, nulls, Values::Floats(floats.into()));
        Ok(match array.data_type() {
            DataType::Boolean => Self::from_ints(Class::Int, &Vec::from_iter(array.as_boolean().values()), nulls),
            DataType::Int16 => ints!(Int16Type),
            DataType::Int32 => ints!(Int32Type),
            DataType::Int64 => ints!(Int64Type),
            DataType::Date32 => ints!(Date32Type),
            DataType::Timestamp(TimeUnit::Microsecond, _) => ints!(TimestampMicrosecondType),
            DataType::Time64(TimeUnit::Nanosecond) => ints!(Time64NanosecondType),
            DataType::Interval(IntervalUnit::MonthDayNano) => {
                let intervals = array.as_primitive::<IntervalMonthDayNanoType>();
                Self::from_encodings(array, |row, out| encode_interval(intervals.value(row), out))
            }
            DataType::List(_) => {
                let lists = array.as_list::<i32>();
                let (items, offsets) = (Self::from_arrow(lists.values())?, lists.value_offsets());
                Self::from_encodings(array, |row, out| {
                    (offsets[row]..offsets[row + 1]).for_each(|item| push_item(items.get(item as usize), out));
                })
            }
            DataType::Float32 => {
                floats(array.as_primitive::<Float32Type>().values().iter().map(|&real| real.into()).collect(), nulls)
            }
            DataType::Float64 => floats(array.as_primitive::<Float64Type>().values().to_vec(), nulls),
            DataType::Decimal128(..) => Self::from_decimals(array.as_primitive::<Decimal128Type>().values(), nulls),
            DataType::Utf8View => strings!(array.as_string_view()),
            DataType::Utf8 => strings!(array.as_string::<i32>()),
            DataType::LargeUtf8 => strings!(array.as_string::<i64>()),
            DataType::BinaryView => {
                let mut numbers = Unaligned::with_capacity(array.len());
                array.as_binary_view().iter().for_each(|encoded| match encoded {
                    Some(encoded) => numbers.push(encoded),
                    None => numbers.push_null(),
                });
                numbers.finish()
            }
            DataType::Binary => strings!(array.as_binary::<i32>()),
            DataType::FixedSizeBinary(_) => strings!(array.as_fixed_size_binary()),
            DataType::Dictionary(key, word) if (&**key, &**word) == (&DataType::Int32, &DataType::Utf8) => {
                let array = array.as_dictionary::<Int32Type>();
                let words = array.values().as_string::<i32>().iter().map(|word| word.unwrap_or("").as_bytes());
                let words: Strings = words.chain(array.values().is_empty().then_some(&[][..])).collect();
                let last = words.len() as u64 - 1;
                let codes = Codes::narrowest(last, array.keys().values().iter().map(|&key| (key as u64).min(last)));
                Self::new(Class::Bytes, nulls, Values::Dictionary { words, codes })
            }
            other => return Err(Error::internal(format!("no column is of the type {other}"))),
        })
    }

    /// `encode` appends the bytes of a row that is not null.
    fn from_encodings(array: &dyn Array, encode: impl Fn(usize, &mut Vec<u8>)) -> Self {
        let (mut bytes, mut ends) = (Vec::new(), vec![0]);
        for row in 0..array.len() {
            if array.is_valid(row) {
                encode(row, &mut bytes);
            }
            ends.push(bytes.len());
        }
        Self::from_strings((0..array.len()).map(|row| &bytes[ends[row]..ends[row + 1]]), array.logical_nulls())
    }
}

fn list(item: ColumnType, arrays: Vec<&[u8]>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    // The items are decoded twice, since a list of them would take thirty times the memory of the arrays.
    let lengths =
        arrays.iter().map(|array| items_of(item.class(), array).try_fold(0, |count, it| it.map(|_| count + 1)));
    let offsets = OffsetBuffer::from_lengths(lengths.collect::<Result<Vec<_>>>()?);
    let field = Arc::new(Field::new_list_field(arrow_type(item), true));
    let items = Vector::arrow_of(item, arrays.iter().flat_map(|array| items_of(item.class(), array).flatten()))?;
    Ok(Arc::new(ListArray::try_new(field, offsets, items, nulls).map_err(Error::corrupt)?))
}

fn primitive<T: ArrowPrimitiveType>(ty: &DataType, values: Vec<T::Native>, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(ty.clone()))
}

#[inline]
fn view(strings: &Strings, index: usize) -> u128 {
    make_view(strings.get(index), 0, strings.offsets()[index] as u32)
}

fn check(strings: &Strings) -> Result<()> {
    if strings.is_text() { Ok(()) } else { Err(Error::corrupt("a vector of text is not UTF-8")) }
}

fn text(strings: &Strings, views: Vec<u128>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    check(strings)?;
    // SAFETY: each view was made by `view` from one whole string of `strings`, which are all UTF-8.
    Ok(Arc::new(unsafe { StringViewArray::new_unchecked(views.into(), vec![strings.data().clone()], nulls) }))
}
