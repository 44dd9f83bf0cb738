//! The row that `COPY` is reading. Fields go straight into a [`RowWriter`], so nothing is allocated for a row.

use std::sync::Arc;

use silt_core::access::Privileges;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_sql::types::{TimeZone, input};
use silt_txn::TxnSettings;
use silt_txn::values::rows::{self, DELETED, RowWriter};
use silt_txn::values::syntax;

/// Where a decoder puts a row's fields.
pub(super) struct CopyRow {
    pub writer: RowWriter,
    /// Each field's column. `None` is [`DELETED`].
    pub columns: Vec<Option<usize>>,
    pub is_deleted: bool,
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
        Ok(Self { writer: RowWriter::new(table, &given, zone, settings), columns, is_deleted: false })
    }

    pub fn may_delete(&self) -> bool {
        self.columns.contains(&None)
    }

    /// The columns that it leaves out, and that therefore take the values of their sequences.
    pub fn generated_columns(&self) -> Vec<usize> {
        let columns = &self.writer.table.schema.columns;
        let is_generated = |&index: &usize| columns[index].sequence().is_some() && !self.columns.contains(&Some(index));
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
            (Some(&Some(column)), Some(text)) => self.writer.set_text(column, text)?,
            (Some(&Some(column)), None) => self.writer.set(column, Datum::Null),
            (Some(None), None | Some(b"f")) if !is_binary => self.is_deleted = false,
            (Some(None), value) => self.is_deleted = self.truth(value, is_binary)?,
            (None, _) => return Err(self.malformed(None, "there is data after the last column")),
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
        let (column, error) = (field.map(|field| self.name_of(field)), Error::invalid(SqlState::BAD_COPY_FORMAT, why));
        rows::locate(&self.writer.table.name, column, self.writer.rows_ended + 1, error)
    }
}
