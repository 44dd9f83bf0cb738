//! A plain `NUMERIC` in Parquet, whose own decimal has one scale for the whole file. It is a group of three columns:
//!
//! ```text
//!            unscaled   scale   text
//! 12.50      1250       2       null
//! NaN        null       null    NaN       and so is any number with more digits than 64 bits hold
//! ```
//!
//! The first two are packed as integers are, so a scale that never changes takes next to nothing. An array is a list of texts.
//!
//! A number such as `1e100000` has few bytes and a very long text. So that a block stays near its size in memory, its text is
//! `\x` and its bytes in hexadecimal.

use arrow::array::{Array, AsArray, StructArray};
use arrow::datatypes::{Int32Type, Int64Type};
use silt_core::numeric::NumericBytes;
use silt_core::{Class, ColumnType, Datum, Error, Numeric, Result};

use crate::vector::Unaligned;
use crate::vector::composite::{items_of, push_item};
use crate::{Vector, VectorBuilder};

pub(super) const LEAVES: [(&str, ColumnType); 3] =
    [("unscaled", ColumnType::BigInt), ("scale", ColumnType::Int), ("text", ColumnType::Text)];

/// A number whose text would be longer than this, and three characters for each of its bytes, is written in hexadecimal.
const FREE_CHARACTERS: usize = 64;

/// A vector for each of the [leaves](super::leaves_of) of a column of this type.
pub(super) fn to_leaves(vector: &Vector, ty: ColumnType) -> Result<Vec<Vector>> {
    let mut text = Vec::new();
    if ty.item() != ColumnType::AnyNumeric {
        return Ok(vec![vector.clone()]);
    }
    if ty != ColumnType::AnyNumeric {
        let push = |item: Datum<'_>, out: &mut _| spell(item, &mut text).map(|item| push_item(item, out));
        return Ok(vec![map_items(vector, Class::Numeric, push)?]);
    }
    let mut numbers = Unaligned::with_capacity(vector.len());
    (0..vector.len()).for_each(|row| numbers.push_row(vector, row));
    let [unscaled, scales] = numbers.parts();
    if unscaled.null_count() == vector.null_count() {
        return Ok(vec![unscaled, scales, Vector::constant(Class::Bytes, Datum::Null, vector.len())]);
    }
    let mut texts = VectorBuilder::new(Class::Bytes);
    for row in 0..vector.len() {
        texts.push(if unscaled.is_null(row) { spell(vector.get(row), &mut text)? } else { Datum::Null });
    }
    Ok(vec![unscaled, scales, texts.finish()])
}

/// The vector of a column of this type, from what Parquet has given.
pub(super) fn from_stored(array: &dyn Array, ty: ColumnType) -> Result<Vector> {
    if let Some(group) = array.as_struct_opt() {
        return from_group(group);
    }
    let (vector, mut scratch) = (Vector::from_arrow(array)?, Vec::new());
    if ty.item() != ColumnType::AnyNumeric {
        return Ok(vector);
    }
    map_items(&vector, Class::Bytes, |item, out| {
        let number = if let Datum::Bytes(text) = item { Some(read(text)?) } else { None };
        push_item(number.map_or(Datum::Null, |number| Datum::Numeric(NumericBytes::of(&number, &mut scratch))), out);
        Ok(())
    })
}

fn from_group(group: &StructArray) -> Result<Vector> {
    let [unscaled, scales, texts] = group.columns() else { return Err(malformed()) };
    let (unscaled, scales) = (unscaled.as_primitive::<Int64Type>(), scales.as_primitive::<Int32Type>());
    let mut numbers = Unaligned::of_parts(unscaled, scales).ok_or_else(malformed)?;
    if texts.null_count() < texts.len() {
        for (row, text) in texts.as_string_view().iter().enumerate() {
            if let Some(text) = text {
                numbers.set_other(row, &read(text.as_bytes())?);
            }
        }
    }
    Ok(numbers.finish())
}

fn map_items(
    arrays: &Vector,
    class: Class,
    mut push: impl FnMut(Datum<'_>, &mut Vec<u8>) -> Result<()>,
) -> Result<Vector> {
    let (mut mapped, mut bytes) = (VectorBuilder::new(Class::Bytes), Vec::new());
    for array in arrays.iter() {
        let Datum::Bytes(array) = array else {
            mapped.push(Datum::Null);
            continue;
        };
        bytes.clear();
        items_of(class, array).try_for_each(|item| push(item?, &mut bytes))?;
        mapped.push(Datum::Bytes(&bytes));
    }
    Ok(mapped.finish())
}

fn spell<'a>(datum: Datum<'_>, text: &'a mut Vec<u8>) -> Result<Datum<'a>> {
    let Datum::Numeric(encoded) = datum else { return Ok(Datum::Null) };
    text.clear();
    if encoded.text_bytes() <= FREE_CHARACTERS + 3 * encoded.as_bytes().len() {
        encoded.decode()?.write(text);
    } else {
        let digits = encoded.as_bytes().iter().flat_map(|byte| [byte >> 4, byte & 15]);
        text.extend(b"\\x".iter().copied().chain(digits.map(|digit| b"0123456789abcdef"[usize::from(digit)])));
    }
    Ok(Datum::Bytes(text))
}

#[inline]
fn read(text: &[u8]) -> Result<Numeric> {
    let Some(hex) = text.strip_prefix(b"\\x") else { return Numeric::parse(text).map_err(|_| malformed()) };
    let byte = |pair| u8::from_str_radix(std::str::from_utf8(pair).ok()?, 16).ok();
    Numeric::decode(&hex.chunks(2).map(byte).collect::<Option<Vec<_>>>().ok_or_else(malformed)?)
}

#[cold]
fn malformed() -> Error {
    Error::corrupt("a stored NUMERIC is malformed")
}
