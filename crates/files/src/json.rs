//! JSON files: an object for each row. They are usually one to a line, but they may be in an array.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use silt_core::Result;

use crate::malformed;
use crate::text::Patience;

#[derive(Default)]
pub struct JsonReader {
    patience: Patience,
    is_in_array: bool,
    /// Whether an array that this input leaves open is closed by a later section of its file.
    pub is_closed_later: bool,
}

/// The members of one object, in order, with their values unparsed.
pub struct JsonRow<'a>(pub Vec<(JsonString<'a>, &'a RawValue)>);

/// It is borrowed from the input unless it has escapes.
#[derive(Deserialize)]
pub struct JsonString<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl JsonReader {
    /// Takes one object if it is whole, or else what lies before one. Also returns how many bytes that was.
    pub fn take<'a>(&mut self, input: &'a [u8], is_last: bool) -> Result<(usize, Option<JsonRow<'a>>)> {
        let between = input.iter().take_while(|byte| byte.is_ascii_whitespace() || b"[,]".contains(byte)).count();
        if let Some(&bracket) = input[..between].iter().rfind(|byte| b"[]".contains(byte)) {
            self.is_in_array = bracket == b'[';
        }
        if is_last && input.is_empty() && self.is_in_array && !self.is_closed_later {
            return Err(malformed("the array of rows is cut short"));
        }
        if between > 0 || input.is_empty() || !self.patience.is_worth_trying(input, is_last) {
            return Ok((between, None));
        }
        if input[0] != b'{' {
            return Err(malformed("each row must be a JSON object"));
        }
        let mut objects = serde_json::Deserializer::from_slice(input).into_iter();
        let row = match objects.next().expect("the input is not blank") {
            Ok(row) => Some(row),
            // A number that is cut short, such as `1e`, is a syntax error at the end of the input.
            Err(error) if !is_last && (error.is_eof() || is_at_end(&error, input)) => None,
            Err(error) => return Err(malformed(format!("it is not valid JSON: {error}"))),
        };
        self.patience.note(input, row.is_some());
        Ok((if row.is_some() { objects.byte_offset() } else { 0 }, row))
    }
}

fn is_at_end(error: &serde_json::Error, input: &[u8]) -> bool {
    let mut lines = input.split(|&byte| byte == b'\n').skip(error.line().saturating_sub(1));
    lines.next().is_none_or(|line| error.column() >= line.len()) && lines.next().is_none()
}

impl<'de> Deserialize<'de> for JsonRow<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(JsonRow(Vec::with_capacity(32)))
    }
}

impl<'de> Visitor<'de> for JsonRow<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
