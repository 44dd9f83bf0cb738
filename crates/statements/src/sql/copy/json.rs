//! `COPY`'s JSON format: an object for each row, whose members are matched with columns by name.
//!
//! A string is read as the text of its column's type, and
//! so is a number, so that no digit is lost on the way. A column of type `JSON` or `JSONB` takes any value as it is.

use hashbrown::{HashMap, HashSet};
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::{ColumnDefault, ColumnType, Error, Result};
use silt_files::json::{JsonReader, JsonRow, JsonString};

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
    /// For each field, the value that the file's path gives to the rows that lack it.
    in_path: Vec<Option<Option<String>>>,
    pub reader: JsonReader,
}

impl JsonDecoder {
    pub fn new(row: &CopyRow, has_list: bool, in_path: &[(String, Option<String>)]) -> Self {
        let given = |field| in_path.iter().find(|(name, _)| name == row.name_of(field)).map(|(_, value)| value.clone());
        let fields = HashMap::from_iter((0..row.columns.len()).map(|field| (row.name_of(field).to_owned(), field)));
        let names = row.writer.table.schema.columns.iter().map(|column| column.name.clone());
        Self {
            unlisted_columns: names.filter(|name| !fields.contains_key(name)).collect(),
            fields,
            has_list,
            seen: vec![false; row.columns.len()],
            seen_exactly: Vec::new(),
            in_path: (0..row.columns.len()).map(given).collect(),
            reader: JsonReader::default(),
        }
    }

    /// Takes one object if it is whole, or else what lies before one. Returns how many bytes that was.
    pub fn take(&mut self, input: &[u8], is_last: bool, row: &mut CopyRow) -> Result<usize> {
        let (taken, object) = self.reader.take(input, is_last).map_err(|error| row.at(None, error))?;
        let Some(JsonRow(members)) = object else { return Ok(taken) };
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
                    let message =
                        format!("the table has no column \"{}\"; list the columns (--columns) to ignore it", name.0);
                    return Err(row.writer.at(None, Error::invalid(SqlState::UNDEFINED_COLUMN, message)));
                }
            }
        }
        let is_deleted = row.is_deleted && row.columns.iter().zip(&self.seen).any(|(it, &seen)| it.is_none() && seen);
        for field in (0..self.seen.len()).filter(|&field| !self.seen[field]) {
            match &self.in_path[field] {
                Some(value) => row.set(field, value.as_deref().map(str::as_bytes), false),
                // A delete must not take its key or its version from a default.
                None if is_deleted => row.set(field, None, false),
                None => set_default(row, field),
            }?;
        }
        row.end(self.seen.len())?;
        Ok(taken)
    }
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
        let JsonString(text) =
            serde_json::from_str(text).map_err(|error| row.malformed(Some(field), &error.to_string()))?;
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
            quoted if quoted.starts_with('"') && !holds_json => serde_json::from_str::<JsonString<'_>>(quoted)?.0,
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
