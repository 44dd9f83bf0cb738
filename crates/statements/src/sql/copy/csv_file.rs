//! The rows of a CSV file. [`silt_files::csv`] says how that differs from the CSV of `COPY … FROM STDIN`.

use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_files::MatchedColumns;
use silt_files::csv::{CsvField, CsvHeader, CsvLayout, CsvReader};
use silt_files::text::spells_null;
use silt_txn::values::assign;

use super::file::FileLoad;
use super::options::Forced;
use super::row::CopyRow;

pub(super) struct CsvFileDecoder {
    reader: CsvReader,
    width: usize,
    fields: Vec<FieldRule>,
    in_path: Vec<Option<String>>,
    /// The fields that have no name and no column, and so must have no value.
    unnamed: Vec<usize>,
    null: String,
}

struct FieldRule {
    /// Among the fields of the file.
    index: usize,
    forced: Forced,
    /// Otherwise a blank can only mean null, even in quotes.
    holds_blanks: bool,
    is_required: bool,
}

impl CsvFileDecoder {
    /// Also makes the row for the columns that the file has.
    pub fn new(load: &FileLoad, path: &str, layout: &CsvLayout) -> Result<(Self, CopyRow)> {
        let options = &load.statement.options;
        let MatchedColumns { read, in_path, names, .. } = layout.columns(path, &options.file.csv, &load.target)?;
        let row = load.row(&names)?;
        let forced = options.forced(names.iter().cloned())?;
        let rule = |(field, &index): (usize, &usize)| {
            let column = row.columns[field].map(|column| &row.writer.table.schema.columns[column]);
            FieldRule {
                index,
                forced: forced.get(field).copied().unwrap_or_default(),
                holds_blanks: column.is_some_and(|it| assign::is_text(it.ty) || it.ty == ColumnType::Bytea),
                is_required: column.is_some_and(|it| !it.nullable),
            }
        };
        let is_by_name = options.file.csv.header == CsvHeader::Followed;
        let mut unnamed = layout.unnamed();
        unnamed.retain(|index| is_by_name && load.target.listed.is_empty() && read.binary_search(index).is_err());
        let decoder = Self {
            reader: CsvReader::new(layout.dialect),
            width: if is_by_name { layout.width(&options.file.csv) } else { read.len() },
            fields: read.iter().enumerate().map(rule).collect(),
            in_path,
            unnamed,
            null: options.null.clone(),
        };
        Ok((decoder, row))
    }

    /// Takes one record, if it is whole. Returns how many bytes that was.
    pub fn take(&mut self, input: &[u8], is_last: bool, row: &mut CopyRow) -> Result<usize> {
        let taken = self.reader.take(input, is_last).map_err(|error| row.writer.at(None, error))?;
        if taken == 0 {
            return Ok(0);
        }
        let value = |rule: &FieldRule| {
            let CsvField { text, is_quoted } = self.reader.field(input, rule.index);
            let is_null = spells_null(text, &self.null);
            let is_null = rule.forced.is_null(is_quoted, is_null, is_null && !is_quoted);
            (!is_null && (rule.holds_blanks || !text.trim_ascii_start().is_empty())).then_some(text)
        };
        // Spreadsheets end with lines of bare delimiters. Those are rows of nulls only for a table that can have such a row.
        if !self.reader.is_row(input, self.width).map_err(|error| row.writer.at(None, error))?
            || self.reader.is_blank(input) && self.fields.iter().any(|rule| rule.is_required && value(rule).is_none())
        {
            row.pass_over();
            return Ok(taken);
        }
        if let Some(index) = self.unnamed.iter().find(|&&index| !self.reader.field(input, index).text.is_empty()) {
            let message =
                format!("the header has no name for field {}; list the columns (--columns) to ignore it", index + 1);
            return Err(row.writer.at(None, Error::invalid(SqlState::UNDEFINED_COLUMN, message)));
        }
        for (field, rule) in self.fields.iter().enumerate() {
            row.set(field, value(rule), false)?;
        }
        for (value, field) in self.in_path.iter().zip(self.fields.len()..) {
            row.set(field, value.as_deref().map(str::as_bytes), false)?;
        }
        row.end(row.columns.len()).map(|()| taken)
    }
}
