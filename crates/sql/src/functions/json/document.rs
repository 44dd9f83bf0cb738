//! A JSON value, read one level at a time. Its members stay as the text that they were.
//!
//! A member of a `JSONB` value in normal form is itself in normal form, so a changed value needs only its changed
//! levels written again.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub(super) enum Level<'a> {
    /// Of several members with one name, the last counts.
    Object(BTreeMap<String, &'a str>),
    Array(Vec<&'a str>),
    Scalar(&'a str),
}

pub(super) fn unreadable(error: serde_json::Error) -> Error {
    Error::invalid(SqlState::INVALID_TEXT, format!("invalid JSON: {error}"))
}

impl<'a> Level<'a> {
    pub(super) fn read(json: &'a str) -> Result<Self> {
        // Whatever goes over a document more than once does so through this, or through its members in order.
        crate::cancel::check()?;
        let json = json.trim_ascii();
        Ok(match json.as_bytes().first() {
            Some(b'{') => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(json).map_err(unreadable)?;
                Self::Object(members.into_iter().map(|(name, member)| (name, member.get())).collect())
            }
            Some(b'[') => {
                let elements: Vec<&RawValue> = serde_json::from_str(json).map_err(unreadable)?;
                Self::Array(elements.into_iter().map(RawValue::get).collect())
            }
            _ => Self::Scalar(json),
        })
    }
}

/// Where an index falls in an array of this length. A negative one counts from the end.
pub(super) fn place(index: i32, length: usize) -> Option<usize> {
    let place = if index < 0 { length.checked_sub(index.unsigned_abs() as usize)? } else { index as usize };
    (place < length).then_some(place)
}

/// The text of a JSON string, or any other value as it is written. A JSON null is no text at all.
pub(super) fn as_text(spaced: &str) -> Result<Option<String>> {
    let json = spaced.trim_ascii_start();
    if !json.starts_with('"') {
        return Ok((json != "null").then(|| spaced.to_owned()));
    }
    if let Some(plain) = json[1..].strip_suffix('"').filter(|text| !text.contains('\\')) {
        return Ok(Some(plain.to_owned()));
    }
    let text: String = serde_json::from_str(json).map_err(unreadable)?;
    if text.contains('\0') {
        return Err(Error::invalid(SqlState::INVALID_TEXT, "\\u0000 cannot be converted to text"));
    }
    Ok(Some(text))
}

pub(super) fn string(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// The normal form of `JSONB`, in which shorter names come first.
impl fmt::Display for Level<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(members) => {
                let members = members.iter().sorted_by_key(|(name, _)| name.len());
                write!(f, "{{{}}}", members.map(|(name, member)| format!("{}: {member}", string(name))).format(", "))
            }
            Self::Array(elements) => write!(f, "[{}]", elements.iter().format(", ")),
            Self::Scalar(json) => f.write_str(json),
        }
    }
}
