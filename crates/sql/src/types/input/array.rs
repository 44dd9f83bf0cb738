//! Splitting an array, as a client sends it, into its items.

use bytes::Buf;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub(crate) fn several_dimensions() -> Error {
    Error::unsupported("an array of several dimensions, or with other bounds than 1, cannot be cast or read from text")
}

/// The items of `{1,"a b",NULL}`.
pub fn array_items(text: &str) -> Result<Vec<Option<String>>> {
    let malformed = || Error::invalid(SqlState::INVALID_TEXT, format!("malformed array literal: \"{text}\""));
    let braced = text.trim_ascii();
    let inside = braced.strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    if braced.starts_with('[') || inside.is_some_and(|inside| inside.trim_ascii_start().starts_with('{')) {
        return Err(several_dimensions());
    }
    let mut rest = inside.filter(|inside| !inside.trim_ascii().is_empty());
    let mut items = Vec::new();
    inside.ok_or_else(malformed)?;
    while let Some(text) = rest {
        crate::cancel::check_at(items.len())?;
        let (item, after) = array_item(text.trim_ascii_start()).ok_or_else(malformed)?;
        items.push(item);
        rest = if after.is_empty() { None } else { Some(after.strip_prefix(',').ok_or_else(malformed)?) };
    }
    Ok(items)
}

/// The first item, and what follows it. White space around an item is dropped, unless it is quoted or escaped.
fn array_item(text: &str) -> Option<(Option<String>, &str)> {
    let is_quoted = text.starts_with('"');
    let mut letters = text[usize::from(is_quoted)..].chars();
    let mut item = String::new();
    let mut escaped_bytes = 0;
    loop {
        let rest = letters.as_str();
        match letters.next() {
            Some('\\') => {
                item.push(letters.next()?);
                escaped_bytes = item.len();
            }
            Some('"') if is_quoted => return Some((Some(item), letters.as_str().trim_ascii_start())),
            None | Some(',') if !is_quoted && !item.is_empty() => {
                item.truncate(item.trim_ascii_end().len().max(escaped_bytes));
                return Some((Some(item).filter(|item| escaped_bytes > 0 || !item.eq_ignore_ascii_case("null")), rest));
            }
            Some(',' | '"' | '{' | '}') if !is_quoted => return None,
            letter => item.push(letter?),
        }
    }
}

/// The OID of a binary array's items, and the items, of which `None` is null.
pub(crate) fn binary_items(mut bytes: &[u8]) -> Result<(u32, Vec<Option<&[u8]>>)> {
    let malformed = || Error::invalid(SqlState::INVALID_BINARY, "a binary array is malformed");
    let int = |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed());
    let (dimensions, _has_nulls, oid) = (int(&mut bytes)?, int(&mut bytes)?, int(&mut bytes)?);
    let count = match dimensions {
        0 => 0,
        1 => match (int(&mut bytes)?, int(&mut bytes)?) {
            (count @ 0, _) | (count, 1) => count,
            _ => return Err(several_dimensions()),
        },
        _ => return Err(several_dimensions()),
    };
    let mut items = Vec::new();
    for _ in 0..count {
        items.push(match int(&mut bytes)? {
            -1 => None,
            length => Some(bytes.split_off(..length as u32 as usize).ok_or_else(malformed)?),
        });
    }
    if bytes.is_empty() && count >= 0 { Ok((oid as u32, items)) } else { Err(malformed()) }
}
