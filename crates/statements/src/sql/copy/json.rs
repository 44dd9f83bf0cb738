//! `COPY`'s JSON format: an object for each row, whose members are matched with columns by name.
//!
//! The objects are usually one to a line, but they may be in an array. A string is read as the text of its column's type, and
//! so is a number, so that no digit is lost on the way. A column of type `JSON` or `JSONB` takes any value as it is.

use std::borrow::Cow;
use std::fmt;

use hashbrown::{HashMap, HashSet};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::{ColumnDefault, ColumnType, Error, Result};

use super::row::CopyRow;

pub(super) struct JsonDecoder {
    fields: HashMap<String, usize>,
    unlisted_columns: HashSet<String>,
    /// Whether the statement lists its columns. Other members are then ignored, and are otherwise an error.
    has_list: bool,
    /// Which fields the present row has had.
    seen: Vec<bool>,
    /// Which of those it has had under their very names.
    seen_exactly: Vec<bool>,
    /// How long the input was when it last ended within an object. Parsing starts again only when it is half as long
    /// again, so that a long row in small messages does not take quadratic time.
    tried_bytes: usize,
    is_in_array: bool,
    /// Whether an array that this input leaves open is closed by a later section of its object.
    pub is_closed_later: bool,
}

impl JsonDecoder {
    pub fn new(row: &CopyRow, has_list: bool) -> Self {
        let fields = HashMap::from_iter((0..row.columns.len()).map(|field| (row.name_of(field).to_owned(), field)));
        let names = row.writer.table.schema.columns.iter().map(|column| column.name.clone());
        Self {
            unlisted_columns: names.filter(|name| !fields.contains_key(name)).collect(),
            fields,
            has_list,
            seen: vec![false; row.columns.len()],
            seen_exactly: Vec::new(),
            tried_bytes: 0,
            is_in_array: false,
            is_closed_later: false,
        }
    }

    /// Takes one object if it is whole, or else what lies before one. Returns how many bytes that was.
    pub fn take(&mut self, input: &[u8], is_last: bool, row: &mut CopyRow) -> Result<usize> {
        let between = input.iter().take_while(|byte| byte.is_ascii_whitespace() || b"[,]".contains(byte)).count();
        if let Some(&bracket) = input[..between].iter().rfind(|byte| b"[]".contains(byte)) {
            self.is_in_array = bracket == b'[';
        }
        if is_last && input.is_empty() && self.is_in_array && !self.is_closed_later {
            return Err(row.malformed(None, "the array of rows is cut short"));
        }
        if between > 0 || input.is_empty() || (!is_last && input.len() < self.tried_bytes + self.tried_bytes / 2) {
            return Ok(between);
        }
        if input[0] != b'{' {
            return Err(row.malformed(None, "each row must be a JSON object"));
        }
        let mut objects = serde_json::Deserializer::from_slice(input).into_iter();
        let JsonMembers(members) = match objects.next().expect("the input is not blank") {
            Ok(members) => members,
            // A number that is cut short, such as `1e`, is a syntax error at the end of the input.
            Err(error) if !is_last && (error.is_eof() || is_at_end(&error, input)) => {
                self.tried_bytes = input.len();
                return Ok(0);
            }
            Err(error) => return Err(row.malformed(None, &format!("it is not valid JSON: {error}"))),
        };
        self.tried_bytes = 0;
        self.seen.fill(false);
        let mut others = Vec::new();
        for (name, value) in members {
            match self.fields.get(&*name.0) {
                Some(&field) => {
                    self.seen[field] = true;
                    set(row, field, value)?;
                }
                None => others.push((name, value)),
            }
        }
        // SQL folds the names that were not quoted. But `"T"` does not stand for `t` where the row or the table has both.
        self.seen_exactly.clone_from(&self.seen);
        for (name, value) in others {
            let is_free = |&&field: &&usize| !self.seen_exactly[field] && !self.unlisted_columns.contains(&*name.0);
            match self.fields.get(&name.0.to_ascii_lowercase()).filter(is_free) {
                Some(&field) if self.seen[field] => {
                    return Err(row.malformed(Some(field), "the row has it twice, in other cases of letters"));
                }
                Some(&field) => {
                    self.seen[field] = true;
                    set(row, field, value)?;
                }
                None if self.has_list => {}
                None => {
                    let message = format!("the table has no column \"{}\"; list the columns to ignore it", name.0);
                    return Err(row.writer.at(None, Error::invalid(SqlState::UNDEFINED_COLUMN, message)));
                }
            }
        }
        let is_deleted = row.is_deleted && row.columns.iter().zip(&self.seen).any(|(it, &seen)| it.is_none() && seen);
        for field in (0..self.seen.len()).filter(|&field| !self.seen[field]) {
            // A delete must not take its key or its version from a default.
            if is_deleted { row.set(field, None, false) } else { set_default(row, field) }?;
        }
        row.end(self.seen.len())?;
        Ok(objects.byte_offset())
    }
}

fn is_at_end(error: &serde_json::Error, input: &[u8]) -> bool {
    let mut lines = input.split(|&byte| byte == b'\n').skip(error.line().saturating_sub(1));
    lines.next().is_none_or(|line| error.column() >= line.len()) && lines.next().is_none()
}

fn set(row: &mut CopyRow, field: usize, value: &RawValue) -> Result<()> {
    let text = value.get();
    let ty = row.columns[field].map(|column| row.writer.table.schema.columns[column].ty);
    let holds_json = ty.is_some_and(|ty| matches!(ty.item(), ColumnType::Json | ColumnType::Jsonb));
    if text == "null" {
        row.set(field, None, false)
    } else if text.starts_with('[') && matches!(ty, Some(ColumnType::Array(_))) {
        let literal =
            array_literal(text, holds_json).map_err(|error| row.malformed(Some(field), &error.to_string()))?;
        row.set(field, Some(literal.as_bytes()), false)
    } else if text.starts_with('"') && !matches!(ty, Some(ColumnType::Json | ColumnType::Jsonb)) {
        let Text(text) = serde_json::from_str(text).map_err(|error| row.malformed(Some(field), &error.to_string()))?;
        row.set(field, Some(text.as_bytes()), false)
    } else {
        row.set(field, Some(text.as_bytes()), false)
    }
}

/// Spells a JSON array as SQL spells one. An item that is to stay JSON keeps its quotes.
fn array_literal(json: &str, holds_json: bool) -> serde_json::Result<String> {
    let spell = |item: &RawValue| {
        let text = match item.get() {
            "null" => return Ok("NULL".to_owned()),
            quoted if quoted.starts_with('"') && !holds_json => serde_json::from_str::<Text<'_>>(quoted)?.0,
            other => other.into(),
        };
        Ok(format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")))
    };
    let items = serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().map(spell);
    Ok(format!("{{{}}}", items.collect::<serde_json::Result<Vec<_>>>()?.join(",")))
}

/// Gives a field that the row lacks its column's default.
fn set_default(row: &mut CopyRow, field: usize) -> Result<()> {
    let Some(column) = row.columns[field] else { return row.set(field, None, false) };
    let ColumnDefault::Constant(value) = &row.writer.table.schema.columns[column].default else {
        let why = "the row lacks it; to have its default computed, list the other columns";
        return Err(row.malformed(Some(field), why));
    };
    let value = value.clone();
    row.writer.set(column, value.as_datum());
    Ok(())
}

/// A string, which is borrowed from the input unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The members of one object, in order, with their values unparsed.
struct JsonMembers<'a>(Vec<(Text<'a>, &'a RawValue)>);

impl<'de> Deserialize<'de> for JsonMembers<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(JsonMembers(Vec::with_capacity(32)))
    }
}

impl<'de> Visitor<'de> for JsonMembers<'de> {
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
