//! Functions of `TEXT` and `BYTEA` that DataFusion lacks, or has with another meaning.
//!
//! Positions count from 1: in characters for text, and in bytes for `BYTEA`.

pub(super) mod encodings;
pub(super) mod format;
pub(super) mod like;

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray, StringViewBuilder};
use datafusion::arrow::datatypes::{DataType, Field, Int32Type};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::names::split_names;
use silt_core::{Error, Result};

use super::Call;
use super::limits::check_size;
use super::rowwise::{Row, TextArray};
use crate::types::convert::plain;
use crate::types::declared::MAX_NAME_BYTES;

/// Going through a text of up to this length, once for each letter of another, is quick enough.
const SHORT_LIST_BYTES: usize = 128;

pub(super) fn invalid_argument(message: impl std::fmt::Display) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, message)
}

/// A length or a position, as an `INT`.
pub(super) fn int(count: usize) -> Result<i32> {
    i32::try_from(count).map_err(|_| Error::invalid(SqlState::OUT_OF_RANGE, "integer out of range"))
}

/// DataFusion's takes as long as the text times what is wanted, and cannot be cancelled.
pub(super) fn position(text: &str, wanted: &str) -> Result<i32> {
    int(memchr::memmem::find(text.as_bytes(), wanted.as_bytes()).map_or(0, |start| text[..start].chars().count() + 1))
}

pub(super) fn position_in_bytes(bytes: &[u8], wanted: &[u8]) -> Result<i32> {
    int(memchr::memmem::find(bytes, wanted).map_or(0, |start| start + 1))
}

pub(super) fn substring<'a>(row: Row<'a>) -> Result<&'a str> {
    Ok(characters(row.text(0), span(row)?))
}

pub(super) fn substring_of_bytes<'a>(row: Row<'a>) -> Result<&'a [u8]> {
    Ok(clamped(row.bytes(0), span(row)?))
}

pub(super) fn overlay(row: Row) -> Result<String> {
    let (before, after) = around_overlay(row, row.text(1).chars().count())?;
    Ok([characters(row.text(0), before), row.text(1), characters(row.text(0), after)].concat())
}

pub(super) fn overlay_bytes(row: Row) -> Result<Vec<u8>> {
    let (before, after) = around_overlay(row, row.bytes(1).len())?;
    Ok([clamped(row.bytes(0), before), row.bytes(1), clamped(row.bytes(0), after)].concat())
}

/// What `substring(value, start, length)` asks for, counted from 0. Positions before the first use up length.
fn span(row: Row) -> Result<Range<usize>> {
    let start = row.int(1) - 1;
    let end = match row.optional_int(2) {
        Some(..0) => return Err(negative_length()),
        Some(length) => (start + length).max(0) as usize,
        None => usize::MAX,
    };
    Ok(start.max(0) as usize..end)
}

/// The two spans that `overlay(value, new, start, length)` keeps.
fn around_overlay(row: Row, new_length: usize) -> Result<(Range<usize>, Range<usize>)> {
    let start = usize::try_from(row.int(2) - 1).map_err(|_| negative_length())?;
    let resumed = row.int(2) + row.optional_int(3).unwrap_or(new_length as i64);
    Ok((0..start, int(resumed.max(1) as usize)? as usize - 1..usize::MAX))
}

fn negative_length() -> Error {
    Error::invalid(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

fn clamped(bytes: &[u8], span: Range<usize>) -> &[u8] {
    &bytes[span.start.min(bytes.len())..span.end.min(bytes.len())]
}

fn characters(text: &str, span: Range<usize>) -> &str {
    let offset = |text: &str, count: usize| match text.as_bytes().get(..count) {
        None => text.len(),
        Some(start) if start.is_ascii() => count,
        Some(_) => text.char_indices().nth(count).map_or(text.len(), |(offset, _)| offset),
    };
    let rest = &text[offset(text, span.start)..];
    &rest[..offset(rest, span.end - span.start)]
}

pub(super) fn get_byte(bytes: &[u8], index: i32) -> Result<i32> {
    let byte = usize::try_from(index).ok().and_then(|index| bytes.get(index));
    let outside = || Error::invalid(SqlState::ARRAY_SUBSCRIPT, format!("index {index} is out of range"));
    Ok((*byte.ok_or_else(outside)?).into())
}

/// Takes the unwanted bytes off the start, the end, or both.
pub(super) fn trim_bytes<'a>(bytes: &'a [u8], unwanted: &[u8], [start, end]: [bool; 2]) -> &'a [u8] {
    let is_unwanted = member_of(unwanted.iter().copied(), unwanted.len());
    let bytes = &bytes[bytes.iter().take_while(|&&byte| start && is_unwanted(byte)).count()..];
    &bytes[..bytes.len() - bytes.iter().rev().take_while(|&&byte| end && is_unwanted(byte)).count()]
}

pub(super) fn trim<'a>(text: &'a str, unwanted: &str, [start, end]: [bool; 2]) -> &'a str {
    let is_unwanted = member_of(unwanted.chars(), unwanted.len());
    text.trim_start_matches(|letter| start && is_unwanted(letter)).trim_end_matches(|letter| end && is_unwanted(letter))
}

/// A test for these items, which takes a bounded time however many they are.
fn member_of<T: Copy + Eq + Hash>(items: impl Iterator<Item = T> + Clone, size_bytes: usize) -> impl Fn(T) -> bool {
    let set: Option<HashSet<T>> = (size_bytes > SHORT_LIST_BYTES).then(|| items.clone().unique().collect());
    move |item| set.as_ref().map_or_else(|| items.clone().any(|other| other == item), |set| set.contains(&item))
}

/// The last `count` characters, or all but the first `-count`. PostgreSQL skips none for the least count, which it cannot
/// negate.
pub(super) fn right(text: &str, count: i32) -> Result<&str> {
    let start = match count {
        i32::MIN => Some(0),
        _ if count < 0 => text.char_indices().nth(count.unsigned_abs() as usize).map(|(at, _)| at),
        0 => None,
        _ => Some(text.char_indices().nth_back(count as usize - 1).map_or(0, |(at, _)| at)),
    };
    Ok(start.map_or("", |start| &text[start..]))
}

pub(super) fn split_part<'a>(text: &'a str, separator: &str, field: i32) -> Result<&'a str> {
    let part = match field {
        0 => return Err(invalid_argument("field position must not be zero")),
        _ if separator.is_empty() => (field.unsigned_abs() == 1).then_some(text),
        1.. => text.split(separator).nth(field as usize - 1),
        // Separators that overlap are found from the left, even when fields are counted from the right.
        _ => {
            let index = text.split(separator).count().checked_sub(field.unsigned_abs() as usize);
            index.and_then(|index| text.split(separator).nth(index))
        }
    };
    Ok(part.unwrap_or_default())
}

/// `string_to_array(text, separator, null_text)`. A null separator splits the text into its characters.
pub(super) fn string_to_array(call: &Call) -> Result<ArrayRef> {
    call.map_arguments_if_first(|row| {
        let text = row.text(0);
        let parts: Vec<_> = match row.optional_text(1) {
            _ if text.is_empty() => vec![],
            None => text.split_inclusive(|_| true).collect(),
            Some("") => vec![text],
            Some(separator) => text.split(separator).collect(),
        };
        Ok(parts
            .into_iter()
            .map(|part| Some(part).filter(|&part| Some(part) != row.optional_text(2)))
            .collect::<TextArray>())
    })
}

/// The parts of a name such as `shop."Visit Log"`.
pub(super) fn parse_identifier(call: &Call) -> Result<ArrayRef> {
    call.map_arguments_if_first(|row| {
        let text = row.text(0);
        // Outside quotes, a part does not begin with a digit, and has no punctuation.
        let mut bare_parts = text.split('"').step_by(2).flat_map(|run| run.split('.')).map(str::trim);
        let is_word = |part: &str| {
            !part.starts_with(|first: char| first.is_ascii_digit() || first == '$')
                && part.chars().all(|it| !it.is_ascii() || it.is_ascii_alphanumeric() || it == '_' || it == '$')
        };
        let parts = split_names(text, '.').filter(|parts| !parts.is_empty() && !parts.contains(&String::new()));
        let parts = parts.filter(|_| bare_parts.all(is_word));
        let parts = parts.ok_or_else(|| invalid_argument(format!("string is not a valid identifier: \"{text}\"")))?;
        Ok(Vec::from_iter(parts.into_iter().map(Some)))
    })
}

/// `lpad` and `rpad`, which cut a text that is longer than they are asked for.
pub(super) fn pad(row: Row, is_left: bool) -> Result<String> {
    let length = row.int(1).max(0) as usize;
    check_size(length)?;
    let text = characters(row.text(0), 0..length);
    let padding = row.optional_text(2).unwrap_or(" ").chars().cycle().take(length - text.chars().count());
    Ok(if is_left { padding.chain(text.chars()).collect() } else { text.chars().chain(padding).collect() })
}

pub(super) fn upper(call: &Call) -> Result<ArrayRef> {
    recased(call, str::make_ascii_uppercase, upper_letter)
}

pub(super) fn lower(call: &Call) -> Result<ArrayRef> {
    recased(call, str::make_ascii_lowercase, lower_letter)
}

/// Every row is written through one buffer, since allocating would take longer than changing its case.
fn recased(call: &Call, in_ascii: impl Fn(&mut str), letter: impl Fn(char) -> char) -> Result<ArrayRef> {
    let texts = call.borrowed_array(0)?.as_string_view();
    check_size(texts.iter().flatten().map(str::len).sum())?;
    let (mut results, mut result) = (StringViewBuilder::with_capacity(texts.len()), String::new());
    for text in texts {
        result.clear();
        match text {
            Some(text) if text.is_ascii() => {
                result.push_str(text);
                in_ascii(&mut result);
            }
            Some(text) => {
                crate::cancel::check()?;
                result.extend(text.chars().map(&letter));
            }
            None => {}
        }
        results.append_option(text.map(|_| &result));
    }
    Ok(Arc::new(results.finish()))
}

/// PostgreSQL maps one character to one, so `ß` does not become `SS`.
pub(super) fn upper_letter(letter: char) -> char {
    let mut mapped = letter.to_uppercase();
    let shifted = |by| char::from_u32(u32::from(letter) + by).unwrap_or(letter);
    match letter {
        // Only these have both a capital of several letters and one of a single letter.
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => shifted(8),
        'ᾳ' | 'ῃ' | 'ῳ' => shifted(9),
        _ if mapped.len() == 1 => mapped.next().unwrap_or(letter),
        _ => letter,
    }
}

pub(super) fn lower_letter(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

pub(super) fn initcap(text: &str) -> Result<String> {
    let mut is_in_word = false;
    let letters = text.chars().map(|letter| {
        let recased = if is_in_word { lower_letter(letter) } else { upper_letter(letter) };
        is_in_word = letter.is_alphabetic() || letter.is_ascii_digit();
        recased
    });
    Ok(letters.collect())
}

pub(super) fn replace<'a>(text: &'a str, old: &str, new: &str) -> Result<Cow<'a, str>> {
    if old.is_empty() || !text.contains(old) {
        return Ok(text.into());
    }
    if new.len() > old.len() {
        check_size(text.matches(old).count().saturating_mul(new.len()))?;
    }
    Ok(text.replace(old, new).into())
}

pub(super) fn translate(text: &str, old: &str, new: &str) -> Result<String> {
    let pairs = || old.chars().zip(new.chars().map(Some).chain(std::iter::repeat(None)));
    if old.len() <= SHORT_LIST_BYTES {
        let translated = |letter| pairs().find(|&(old, _)| old == letter).map_or(Some(letter), |(_, new)| new);
        return Ok(text.chars().filter_map(translated).collect());
    }
    let table: HashMap<_, _> = pairs().unique_by(|&(old, _)| old).collect();
    Ok(text.chars().filter_map(|letter| table.get(&letter).map_or(Some(letter), |&new| new)).collect())
}

pub(super) fn levenshtein(left: &str, right: &str) -> Result<i32> {
    check_size(right.len() * size_of::<u32>())?;
    // The distance from the letters of `left` so far to each prefix of `right`.
    let mut distances: Vec<u32> = (0..).take(right.chars().count() + 1).collect();
    for letter in left.chars() {
        if right.len() > SHORT_LIST_BYTES {
            crate::cancel::check()?;
        }
        let mut diagonal = distances[0];
        distances[0] += 1;
        for (index, other) in right.chars().enumerate() {
            let replaced = diagonal + u32::from(letter != other);
            diagonal = distances[index + 1];
            distances[index + 1] = replaced.min(diagonal + 1).min(distances[index] + 1);
        }
    }
    int(distances[distances.len() - 1] as usize)
}

pub(super) fn chr(code: i32) -> Result<String> {
    let code = u32::try_from(code).map_err(|_| invalid_argument("character number must be positive"))?;
    let letter = char::from_u32(code).filter(|&letter| letter != '\0');
    let refusal = || Error::invalid(SqlState::LIMIT_EXCEEDED, format!("text cannot hold character number {code}"));
    Ok(letter.ok_or_else(refusal)?.to_string())
}

/// The escape character of a `LIKE` or a `SIMILAR TO`. An empty text means that there is none.
pub(super) fn escape_character(text: &str) -> Result<Option<char>> {
    let mut letters = text.chars();
    match (letters.next(), letters.next()) {
        (escape, None) => Ok(escape),
        _ => Err(Error::invalid(SqlState::INVALID_ESCAPE, "an escape string must be empty or one character")),
    }
}

/// The same pattern of `LIKE`, with a backslash as its escape character.
pub(super) fn like_escape(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    // PostgreSQL fails too, but only if a match gets that far.
    let unfinished = || Error::unsupported("a LIKE pattern must not end with its escape character");
    let mut respelled = String::new();
    let mut letters = pattern.chars();
    while let Some(letter) = letters.next() {
        let is_escape = Some(letter) == escape;
        let letter = if is_escape { letters.next().ok_or_else(unfinished)? } else { letter };
        if letter == '\\' || (is_escape && matches!(letter, '%' | '_')) {
            respelled.push('\\');
        }
        respelled.push(letter);
    }
    Ok(respelled)
}

/// Each byte as one character, so that `LIKE` can match a `BYTEA`.
pub(super) fn bytes_as_characters(bytes: &[u8]) -> String {
    bytes.iter().map(|&byte| char::from(byte)).collect()
}

/// Strings, or arrays of them, with just the trailing spaces that bring each to this many characters. None is cut.
pub fn padded(values: &ArrayRef, length: usize) -> Result<ArrayRef> {
    let mut texts = values;
    while let Some(arrays) = texts.as_list_opt::<i32>() {
        texts = arrays.values();
    }
    check_size((texts.len() - texts.logical_null_count()).saturating_mul(length))?;
    map_texts(values, &|text| {
        let text = text.trim_end_matches(' ');
        text.to_owned() + &" ".repeat(length.saturating_sub(text.chars().count()))
    })
}

/// Changes each text, or each element of arrays of them.
pub(super) fn map_texts(values: &ArrayRef, change: &dyn Fn(&str) -> String) -> Result<ArrayRef> {
    if let Some(arrays) = values.as_list_opt::<i32>() {
        let (field, offsets, items, nulls) = arrays.clone().into_parts();
        return Ok(Arc::new(ListArray::new(field, offsets, map_texts(&items, change)?, nulls)));
    }
    let texts = plain(values, &DataType::Utf8View)?;
    let changed: StringViewArray = texts.as_string_view().iter().map(|text| text.map(change)).collect();
    plain(&(Arc::new(changed) as ArrayRef), values.data_type())
}

/// `padded(value, length)`. The length is a constant.
pub(super) fn pad_to_constant(call: &Call) -> Result<ArrayRef> {
    let length = call.array(1)?.as_primitive::<Int32Type>().iter().flatten().next().unwrap_or(0);
    padded(&call.array(0)?, length as usize)
}

/// A cast to `name`, or to an array of them, keeps the whole characters in the first 63 bytes.
pub(super) fn cut_names(call: &Call) -> Result<ArrayRef> {
    map_texts(&call.array(0)?, &|text| text[..text.floor_char_boundary(MAX_NAME_BYTES)].to_owned())
}

/// A cast of a text to `"char"`, which keeps its first byte. One beyond ASCII is written in octal, and may be given so.
pub(super) fn first_byte(text: &str) -> Result<String> {
    Ok(spelled_byte(byte_code(text)? as u8))
}

/// A cast of an array of texts or of numbers to `"char"[]`.
pub(super) fn one_byte_each(call: &Call) -> Result<ArrayRef> {
    let (field, offsets, items, nulls) = call.array(0)?.as_list::<i32>().clone().into_parts();
    let has_numbers = field.data_type().is_integer();
    let byte =
        |item: &str| if has_numbers { byte_numbered(item.parse().unwrap_or(i32::MAX)) } else { first_byte(item) };
    let texts = crate::types::convert::cast(&items, &DataType::Utf8View, &call.zone()?)?;
    let bytes: StringViewArray =
        texts.as_string_view().iter().map(|item| item.map(byte).transpose()).collect::<Result<_>>()?;
    let field = Field::new_list_field(DataType::Utf8View, true);
    Ok(Arc::new(ListArray::new(field.into(), offsets, Arc::new(bytes), nulls)))
}

/// A cast of a `"char"` to a number.
pub(super) fn byte_code(text: &str) -> Result<i32> {
    let octal =
        text.strip_prefix('\\').filter(|digits| digits.len() == 3 && digits.bytes().all(|it| it.is_ascii_digit()));
    let octal = octal.and_then(|digits| u16::from_str_radix(digits, 8).ok());
    Ok((octal.map_or(text.bytes().next().unwrap_or(0), |code| code as u8) as i8).into())
}

/// A cast of a number to `"char"`.
pub(super) fn byte_numbered(code: i32) -> Result<String> {
    let code = i8::try_from(code).map_err(|_| Error::invalid(SqlState::OUT_OF_RANGE, "\"char\" out of range"))?;
    Ok(spelled_byte(code as u8))
}

fn spelled_byte(byte: u8) -> String {
    match byte {
        0 => String::new(),
        1..=127 => char::from(byte).into(),
        _ => format!("\\{byte:03o}"),
    }
}
