//! The row that `COPY` is reading. Fields go straight into a [`RowWriter`], so nothing is allocated for a row.

use std::sync::Arc;

use silt_core::access::Privileges;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_sql::types::{TimeZone, input};
use silt_txn::TxnSettings;
use silt_txn::values::rows::{self, DELETED, RowWriter};
use silt_txn::values::{assign, syntax};

use super::checks::FieldChecks;
use super::plain_line::quick_value;

/// Where a decoder puts a row's fields.
pub struct CopyRow {
    pub writer: RowWriter,
    /// Each field's column. `None` is [`DELETED`].
    pub columns: Vec<Option<usize>>,
    pub is_deleted: bool,
    /// Those of each field. It is empty unless a file is being read.
    pub(super) checks: Vec<Option<FieldChecks>>,
    /// How many of the writer's rows were only blank lines. They are counted so that a row has one number however its file is divided.
    pub blank_rows: u64,
}

impl CopyRow {
    /// `names` are the fields' columns, or are empty for all the table's.
    pub fn new(table: &Arc<Table>, names: &[String], zone: &TimeZone, settings: &TxnSettings) -> Result<Self> {
        let given = match names.is_empty() {
            true => (0..table.schema.visible_columns().len()).collect(),
            false => syntax::columns(table, names.iter().filter(|&name| name != DELETED))?,
        };
        let mut columns: Vec<_> = given.iter().copied().map(Some).collect();
        if let Some(field) = names.iter().position(|name| name == DELETED) {
            syntax::require_key(table, DELETED)?;
            columns.insert(field, None);
        }
        Ok(Self {
            writer: RowWriter::new(table, &given, zone, settings),
            columns,
            is_deleted: false,
            checks: Vec::new(),
            blank_rows: 0,
        })
    }

    pub fn may_delete(&self) -> bool {
        self.columns.contains(&None)
    }

    /// The columns that it leaves out, and that therefore take the values of their sequences.
    pub fn generated_columns(&self) -> Vec<usize> {
        let columns = &self.writer.table.schema.columns;
        let is_generated = |&index: &usize| columns[index].counter().is_some() && !self.columns.contains(&Some(index));
        (0..columns.len()).filter(is_generated).collect()
    }

    /// What the statement needs on its table.
    pub fn privileges(&self) -> Privileges {
        if self.may_delete() { Privileges::INSERT | Privileges::DELETE } else { Privileges::INSERT }
    }

    #[inline]
    pub fn set(&mut self, field: usize, value: Option<&[u8]>, is_binary: bool) -> Result<()> {
        match (self.columns.get(field), value) {
            (Some(&Some(column)), Some(bytes)) if is_binary => self.writer.set_binary(column, bytes)?,
            (Some(&Some(column)), Some(text)) if self.checks.is_empty() => self.writer.set_text(column, text)?,
            (Some(&Some(column)), Some(text)) => self.set_file_text(field, column, text)?,
            (Some(&Some(column)), None) => self.writer.set(column, Datum::Null),
            (Some(None), None | Some(b"f")) if !is_binary => self.is_deleted = false,
            (Some(None), value) => self.is_deleted = self.truth(value, is_binary)?,
            (None, _) => return Err(self.malformed(None, "there is data after the last column")),
        }
        Ok(())
    }

    /// As [`Self::set`], for a text that is the first `len` of `bytes`. It is quicker for the commonest types.
    #[inline(always)]
    pub(super) fn set_in_line(&mut self, field: usize, bytes: &[u8], len: usize, is_ascii: bool) -> Result<()> {
        if let (Some(column), []) = (self.columns[field], &self.checks[..])
            && let Some(datum) = quick_value(self.writer.table.schema.columns[column].ty, bytes, len, is_ascii)
        {
            self.writer.set(column, datum);
            return Ok(());
        }
        self.set(field, Some(&bytes[..len]), false)
    }

    #[inline]
    fn set_file_text(&mut self, field: usize, column: usize, text: &[u8]) -> Result<()> {
        let writer = &mut self.writer;
        if let Some(checks) = &mut self.checks[field] {
            let checked =
                checks.check_text(&writer.table.schema.columns[column], text, &writer.zone, writer.rows_ended + 1);
            checked.map_err(|error| writer.at(Some(column), error))?;
        }
        writer.set_text(column, text).map_err(|error| silt_files::text::advise_on_encoding(error, text))
    }

    /// Sets a field of a file whose values have types of their own.
    #[inline]
    pub fn set_value(&mut self, field: usize, from: ColumnType, datum: Datum<'_>) -> Result<()> {
        match (self.columns[field], datum) {
            (_, Datum::Bytes(text)) if from == ColumnType::Text => return self.set(field, Some(text), false),
            (Some(column), _) => {
                if let Some(checks) = &self.checks[field] {
                    let checked =
                        checks.check_value(&self.writer.table.schema.columns[column], from, datum, &self.writer.zone);
                    checked.map_err(|error| self.writer.at(Some(column), error))?;
                }
                self.writer.set_from(column, from, datum)?;
            }
            (None, _) if from == ColumnType::Boolean || datum == Datum::Null => {
                self.is_deleted = datum == Datum::Int(1)
            }
            (None, _) => return Err(self.at(Some(field), assign::mismatch(from, ColumnType::Boolean))),
        }
        Ok(())
    }

    pub fn pass_over(&mut self) {
        self.writer.rows_ended += 1;
        self.blank_rows += 1;
    }

    /// Fails if the file has left a date in doubt.
    pub fn end_file(&self) -> Result<()> {
        for (field, checks) in self.checks.iter().enumerate() {
            if let Some((error, row)) = checks.as_ref().and_then(|checks| checks.dates.as_ref()?.doubt()) {
                return Err(rows::locate(&self.writer.table.name, Some(self.name_of(field)), row, error));
            }
        }
        Ok(())
    }

    fn truth(&self, value: Option<&[u8]>, is_binary: bool) -> Result<bool> {
        let mut scratch = Vec::new();
        let truth = match value {
            None => Ok(Datum::Null),
            Some(bytes) if is_binary => input::binary(ColumnType::Boolean, bytes, &mut scratch),
            Some(text) => input::text(ColumnType::Boolean, text, &self.writer.zone, &mut scratch),
        };
        let located = |error| rows::locate(&self.writer.table.name, Some(DELETED), self.writer.rows_ended + 1, error);
        Ok(truth.map_err(located)? == Datum::Int(1))
    }

    #[inline]
    pub fn end(&mut self, fields: usize) -> Result<()> {
        match self.columns.get(fields) {
            Some(_) => Err(self.malformed(Some(fields), "the row ends before this column")),
            None if self.is_deleted => self.writer.delete(),
            None => self.writer.upsert(),
        }
    }

    pub fn name_of(&self, field: usize) -> &str {
        self.columns[field].map_or(DELETED, |column| &self.writer.table.schema.columns[column].name)
    }

    #[cold]
    pub fn malformed(&self, field: Option<usize>, why: &str) -> Error {
        self.at(field, Error::invalid(SqlState::BAD_COPY_FORMAT, why))
    }

    /// Says that the error is in the present row.
    #[cold]
    pub fn at(&self, field: Option<usize>, error: Error) -> Error {
        rows::locate(&self.writer.table.name, field.map(|field| self.name_of(field)), self.writer.rows_ended + 1, error)
    }
}
