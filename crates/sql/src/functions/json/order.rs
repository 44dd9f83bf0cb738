//! PostgreSQL's order and equality of `JSONB`, as keys whose bytes compare in that order.
//!
//! The normal text will not do. It keeps the zeros that end a fraction, although `1.0` equals `1`, and it puts `10`
//! before `9`. The order is: null, strings, numbers, booleans, arrays and then objects. Among arrays or objects, the one
//! with fewer members comes first, and those of one size compare member by member.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, ListArray, StructArray, UInt32Array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, Fields};
use itertools::Itertools;
use silt_core::Result;

use super::document::{Level, as_text};
use super::without_zeros;
use crate::error::from_arrow;
use crate::functions::aggregates::collected::{item_type, mode};
use crate::functions::arrays::{comparator, replace_equal};
use crate::functions::rowwise::Row;
use crate::functions::{Call, Function, LazyUdf, Nulls, array_order};
use crate::types::convert::plain;

/// `jsonb_key(value)`: the key of a value, or the keys of an array's elements.
pub static JSONB_KEY: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().map(|ty| key_type(ty));
    Function::udf("jsonb_key", Nulls::IfFirstArgumentIs, returns, |call| keys(&call.array(0)?))
});

/// `jsonb_row_key(row, marks)`: the same row, or array of rows, with keys for its texts. `marks` has a bit for each of its
/// [leaves](count_leaves), and those that are not marked there as `JSONB` have their own bytes for a key.
pub static JSONB_ROW_KEY: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| match types {
        [rows, DataType::Decimal128(..)] => Some(row_key_type(rows)),
        _ => None,
    };
    Function::udf("jsonb_row_key", Nulls::IfFirstArgumentIs, returns, |call| row_keys(&call.array(0)?, marks(call)?))
});

/// `nullif_row(row, other, marks)`.
pub static NULLIF_ROW: LazyUdf = LazyUdf::new(|| {
    Function::udf("nullif_row", Nulls::Whenever, array_order::first, |call| {
        array_order::unless_equal(call, |rows| array_order::keys(&row_keys(rows, marks(call)?)?))
    })
});

/// `mode_of_rows(sorted array, marks)`.
pub static MODE_OF_ROWS: LazyUdf = LazyUdf::new(|| {
    Function::udf("mode_of_rows", Nulls::Whenever, item_type, |call| {
        mode(call, |rows| array_order::comparable(&row_keys(rows, marks(call)?)?))
    })
});

/// `replace_rows(array, row, other, marks)` is `array_replace`. Without the third argument it is `array_remove`.
pub static REPLACE_ROWS: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| Some(DataType::new_list(item_type(types)?, true));
    Function::udf("replace_rows", Nulls::IfFirstArgumentIs, returns, |call| {
        let arrays = call.array(0)?;
        let (arrays, marks) = (arrays.as_list::<i32>(), marks(call)?);
        let row = |argument| call.array_as(argument, &arrays.value_type());
        let compare = comparator(&row_keys(arrays.values(), marks)?, &row_keys(&row(1)?, marks)?)?;
        replace_equal(call, arrays, &compare, (call.argument_count() > 3).then(|| row(2)).transpose()?.as_deref())
    })
});

/// [`sort`] for arrays of rows, with their marks as a last argument.
pub static SORT_ROWS: LazyUdf = LazyUdf::new(|| {
    Function::udf("sort_rows", Nulls::IfFirstArgumentIs, array_order::first, |call| {
        let arrays = call.array(0)?;
        let keys = array_order::keys(&row_keys(arrays.as_list::<i32>().values(), marks(call)?)?)?;
        sort_by(call, arrays.as_list(), &keys)
    })
});

/// [`SORT_ROWS`] for arrays of pairs, each of a row and its JSON. It sorts by the rows, and gives the JSON.
pub static JSON_OF_DISTINCT_ROWS: LazyUdf = LazyUdf::new(|| {
    let returns = |_: &[&DataType]| Some(DataType::new_list(DataType::Utf8View, true));
    Function::udf("json_of_distinct_rows", Nulls::IfFirstArgumentIs, returns, |call| {
        let (_, offsets, pairs, nulls) = call.array(0)?.as_list::<i32>().clone().into_parts();
        let keys = array_order::keys(&row_keys(pairs.as_struct().column(0), marks(call)?)?)?;
        let texts = plain(pairs.as_struct().column(1), &DataType::Utf8View)?;
        sort_by(
            call,
            &ListArray::new(Field::new_list_field(DataType::Utf8View, true).into(), offsets, texts, nulls),
            &keys,
        )
    })
});

pub(super) fn marks(call: &Call) -> Result<i128> {
    let marks = call.array(call.argument_count() - 1)?;
    Ok(marks.as_primitive::<Decimal128Type>().iter().flatten().next().unwrap_or(0))
}

/// The fields of a row, or of the rows in an array.
pub fn fields_of_rows(ty: &DataType) -> Option<&Fields> {
    match ty {
        DataType::List(item) => fields_of_rows(item.data_type()),
        DataType::Struct(fields) => Some(fields),
        _ => None,
    }
}

/// How many fields a row has, if those of each inner row are counted in its place. Any other value is one.
pub fn count_leaves(ty: &DataType) -> u32 {
    fields_of_rows(ty).map_or(1, |fields| fields.iter().map(|field| count_leaves(field.data_type())).sum())
}

fn row_key_type(ty: &DataType) -> DataType {
    match ty {
        DataType::List(item) => DataType::new_list(row_key_type(item.data_type()), true),
        DataType::Struct(fields) => DataType::Struct(
            fields.iter().map(|it| Field::new(it.name(), row_key_type(it.data_type()), true)).collect(),
        ),
        _ if ty.is_string() => DataType::Binary,
        _ => ty.clone(),
    }
}

fn row_keys(values: &ArrayRef, mut marks: i128) -> Result<ArrayRef> {
    Ok(match row_key_type(values.data_type()) {
        DataType::List(item) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(item, offsets, row_keys(&items, marks)?, nulls))
        }
        DataType::Struct(fields) => {
            let key = |field: &ArrayRef| {
                let rest = marks.checked_shr(count_leaves(field.data_type())).unwrap_or(0);
                row_keys(field, std::mem::replace(&mut marks, rest))
            };
            let columns = values.as_struct().columns().iter().map(key).try_collect()?;
            Arc::new(StructArray::new(fields, columns, values.nulls().cloned()))
        }
        _ if values.data_type().is_string() && marks & 1 == 1 => keys(values)?,
        ty => plain(values, &ty)?,
    })
}

/// The first byte of the key of each kind of value.
enum Rank {
    /// PostgreSQL puts an empty array before everything else, unless it is inside another value.
    LoneEmptyArray,
    Null,
    String,
    Negative,
    NotNegative,
    False,
    True,
    Array,
    Object,
}

fn key_type(ty: &DataType) -> DataType {
    if let DataType::List(item) = ty { DataType::new_list(key_type(item.data_type()), true) } else { DataType::Binary }
}

fn keys(values: &ArrayRef) -> Result<ArrayRef> {
    if let Some(arrays) = values.as_list_opt::<i32>() {
        let keys = keys(arrays.values())?;
        let field = Arc::new(Field::new_list_field(keys.data_type().clone(), true));
        return Ok(Arc::new(ListArray::new(field, arrays.offsets().clone(), keys, arrays.nulls().cloned())));
    }
    let texts = plain(values, &DataType::Utf8View)?;
    let keys = texts.as_string_view().iter().map(|json| json.map(key).transpose());
    Ok(Arc::new(keys.collect::<Result<BinaryArray>>()?))
}

pub(super) fn key(json: &str) -> Result<Vec<u8>> {
    if json == "[]" {
        return Ok(vec![Rank::LoneEmptyArray as u8]);
    }
    let mut key = Vec::with_capacity(json.len() + 8);
    write_key(json, &mut key).map(|()| key)
}

/// No key is a prefix of another, so the keys of members can follow each other.
fn write_key(json: &str, key: &mut Vec<u8>) -> Result<()> {
    let begin = |key: &mut Vec<u8>, rank: Rank, length: usize| {
        key.push(rank as u8);
        key.extend((length as u32).to_be_bytes());
    };
    match Level::read(json)? {
        Level::Object(members) => {
            begin(key, Rank::Object, members.len());
            for (name, member) in members.iter().sorted_by_key(|(name, _)| name.len()) {
                key.extend(name.bytes().chain([0]));
                write_key(member, key)?;
            }
        }
        Level::Array(elements) => {
            begin(key, Rank::Array, elements.len());
            elements.iter().try_for_each(|element| write_key(element, key))?;
        }
        Level::Scalar("null") => key.push(Rank::Null as u8),
        Level::Scalar("false") => key.push(Rank::False as u8),
        Level::Scalar("true") => key.push(Rank::True as u8),
        Level::Scalar(string) if string.starts_with('"') => {
            key.push(Rank::String as u8);
            key.extend(as_text(string)?.unwrap_or_default().bytes().chain([0]));
        }
        Level::Scalar(number) => {
            let (digits, start) = (without_zeros(number.trim_start_matches('-')), key.len() + 1);
            let is_negative = number.starts_with('-');
            let rank = if is_negative { Rank::Negative } else { Rank::NotNegative };
            begin(key, rank, digits.find('.').unwrap_or(digits.len()));
            key.extend(digits.bytes().chain([0]));
            if is_negative {
                key[start..].iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
    }
    Ok(())
}

pub(crate) fn null_if_equal<'a>(row: Row<'a>) -> Result<Option<&'a str>> {
    let is_equal = row.optional_text(1).map(key).transpose()? == Some(key(row.text(0))?);
    Ok((!is_equal).then_some(row.text(0)))
}

/// `sort_by_keys(array, direction, place of nulls, is_distinct)`, whose first three arguments are those of `array_sort`.
pub(crate) fn sort(call: &Call) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    // Arrays of intervals and of floats are sorted in the same way as those of `JSONB`.
    let keys = match arrays.value_type() {
        ty if ty.is_string() => keys(arrays.values())?,
        DataType::List(item) if item.data_type().is_string() => Arc::new(array_order::keys(&keys(arrays.values())?)?),
        _ => Arc::new(array_order::keys(arrays.values())?),
    };
    sort_by(call, arrays, keys.as_binary())
}

/// As [`sort`], for arrays of rows or of arrays whose texts are not `JSONB`.
pub(crate) fn sort_nested(call: &Call) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    sort_by(call, arrays, &array_order::keys(arrays.values())?)
}

/// [`sort`], given a key for each element of the arrays.
pub(crate) fn sort_by(call: &Call, arrays: &ListArray, keys: &BinaryArray) -> Result<ArrayRef> {
    let (keys, mut picked, mut lengths) = (Vec::from_iter(keys), Vec::new(), Vec::new());
    let says = |argument, word: &str| -> Result<bool> {
        let words = call.array_as(argument, &DataType::Utf8View)?;
        Ok(words.as_string_view().iter().flatten().next().is_some_and(|it| it.eq_ignore_ascii_case(word)))
    };
    let (descends, nulls_first, is_distinct) = (says(1, "DESC")?, says(2, "NULLS FIRST")?, says(3, "DISTINCT")?);
    for bounds in arrays.value_offsets().windows(2) {
        let mut places = Vec::from_iter(bounds[0] as u32..bounds[1] as u32);
        let key = |&place: &u32| keys[place as usize];
        places.sort_by(|a, b| {
            let by_value = if descends { key(b).cmp(&key(a)) } else { key(a).cmp(&key(b)) };
            (key(a).is_none() != nulls_first).cmp(&(key(b).is_none() != nulls_first)).then(by_value)
        });
        places.dedup_by(|a, b| is_distinct && key(a) == key(b));
        lengths.push(places.len());
        picked.extend(places);
    }
    let values = take(arrays.values(), &UInt32Array::from(picked), None).map_err(|error| from_arrow(&error))?;
    let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), values, arrays.nulls().cloned())))
}
