//! A plain `NUMERIC` is written to Parquet as its text, because a decimal there has one scale for the whole file.
//!
//! A number such as `1e100000` has few bytes and a very long text. So that a block stays near its size in memory, it is
//! written as `\x` and its bytes in hexadecimal.

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int32Type;
use silt_core::numeric::Encoded;
use silt_core::{Class, ColumnType, Datum, Error, Numeric, Result};

use crate::vector::composite::{items_of, push_item};
use crate::vector::{Unaligned, Values};
use crate::{Vector, VectorBuilder};

/// A number whose text would be longer than this, and three characters for each of its bytes, is written in hexadecimal.
const FREE_CHARACTERS: usize = 64;

/// The vector that Parquet is given for a column of this type, unless that is the column's own.
pub(super) fn to_stored(vector: &Vector, ty: ColumnType) -> Result<Option<Vector>> {
    let mut text = Vec::new();
    match ty {
        ColumnType::AnyNumeric => {
            let mut texts = VectorBuilder::new(Class::Bytes);
            for row in 0..vector.len() {
                texts.push(match vector.values() {
                    Values::Numerics(numerics)
                        if let Some(number) = numerics.coded(row).filter(|_| !vector.is_null(row)) =>
                    {
                        text.clear();
                        number.write(&mut text);
                        Datum::Bytes(&text)
                    }
                    _ => spell(vector.get(row), &mut text)?,
                });
            }
            Ok(Some(texts.finish()))
        }
        _ if ty.item() == ColumnType::AnyNumeric => {
            map_items(vector, Class::Numeric, |item, out| spell(item, &mut text).map(|item| push_item(item, out)))
                .map(Some)
        }
        _ => Ok(None),
    }
}

/// The vector of a column of this type, from what Parquet has given.
pub(super) fn from_stored(array: &dyn Array, ty: ColumnType) -> Result<Vector> {
    if ty != ColumnType::AnyNumeric {
        let (vector, mut scratch) = (Vector::from_arrow(array)?, Vec::new());
        if ty.item() != ColumnType::AnyNumeric {
            return Ok(vector);
        }
        return map_items(&vector, Class::Bytes, |item, out| {
            let number = if let Datum::Bytes(text) = item { Some(read(text)?) } else { None };
            push_item(number.map_or(Datum::Null, |number| Datum::Numeric(Encoded::of(&number, &mut scratch))), out);
            Ok(())
        });
    }
    let mut numbers = Unaligned::with_capacity(array.len());
    if let Some(dictionary) = array.as_dictionary_opt::<Int32Type>() {
        // The word of a null row is empty.
        let words = dictionary.values().as_string::<i32>().iter().map(|word| read(word?.as_bytes()).ok());
        let words = Vec::from_iter(words);
        for code in dictionary.keys() {
            match code.map(|code| words.get(code as usize)) {
                None => numbers.push_null(),
                Some(Some(Some(number))) => numbers.push_number(number),
                Some(_) => return Err(malformed()),
            }
        }
    } else {
        for text in array.as_string_view_opt().ok_or_else(malformed)? {
            match text {
                None => numbers.push_null(),
                Some(text) => numbers.push_number(&read(text.as_bytes())?),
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
