//! From values, in whatever order a statement gives them, to encoded changes.
//!
//! Set each given column, then end the row. This is the loop under `COPY`, so it reuses all its buffers.

use std::sync::Arc;

use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::error::SqlState;
use silt_core::{Class, ColumnDefault, ColumnType, Datum, Error, RelationName, Result, Value, key, row};
use silt_sql::types::{TimeZone, input};

use super::assign;
use super::hidden_keys::HiddenKeys;
use crate::TxnSettings;

/// The pseudo-column of `COPY` that makes a row a delete.
pub(crate) const DELETED: &str = "_deleted";

pub(crate) struct RowWriter {
    pub table: Arc<Table>,
    pub zone: TimeZone,
    key: Vec<usize>,
    version: Option<usize>,
    /// The columns in which a null is refused.
    required: Vec<usize>,
    /// Left-out columns whose default differs from row to row, and values drawn for them in advance.
    pub drawn: Vec<(usize, Vec<Value>)>,
    /// Whether the table has a hidden key that the rows leave out.
    makes_keys: bool,
    pub hidden_keys: Option<HiddenKeys>,

    current: PartialRow,
    /// The values of constant defaults are set once, and their bytes stay at the front.
    kept_bytes: usize,
    scratch: Vec<u8>,
    key_bytes: Vec<u8>,
    row_bytes: Vec<u8>,

    batch: BatchBuilder,
    batch_bytes: usize,
    max_row_bytes: usize,
    pub rows_ended: u64,
}

/// The row so far, in schema order.
struct PartialRow {
    values: Vec<RowValue>,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
enum RowValue {
    Scalar(Datum<'static>),
    Bytes { start: usize, end: usize },
}

impl PartialRow {
    #[inline]
    fn set(&mut self, column: usize, datum: Datum<'_>) {
        self.values[column] = match datum {
            Datum::Null => RowValue::Scalar(Datum::Null),
            Datum::Int(int) => RowValue::Scalar(Datum::Int(int)),
            Datum::Float(float) => RowValue::Scalar(Datum::Float(float)),
            Datum::Decimal(decimal) => RowValue::Scalar(Datum::Decimal(decimal)),
            Datum::Bytes(bytes) => {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(bytes);
                RowValue::Bytes { start, end: self.bytes.len() }
            }
        };
    }

    #[inline]
    fn get(&self, column: usize) -> Datum<'_> {
        match self.values[column] {
            RowValue::Scalar(datum) => datum,
            RowValue::Bytes { start, end } => Datum::Bytes(&self.bytes[start..end]),
        }
    }
}

impl RowWriter {
    /// `given` are the columns that every row will set. The others take their defaults.
    pub fn new(table: &Arc<Table>, given: &[usize], zone: &TimeZone, settings: &TxnSettings) -> Self {
        let schema = &table.schema;
        let count = schema.columns.len();
        let mut current = PartialRow { values: vec![RowValue::Scalar(Datum::Null); count], bytes: Vec::new() };
        let mut drawn = Vec::new();
        for (index, column) in schema.columns.iter().enumerate().filter(|(index, _)| !given.contains(index)) {
            match &column.default {
                ColumnDefault::Constant(value) => current.set(index, value.as_datum()),
                ColumnDefault::Expression(_) => drawn.push((index, Vec::new())),
            }
        }
        Self {
            table: table.clone(),
            zone: zone.clone(),
            key: schema.key.iter().filter_map(|&id| schema.index_of(id)).collect(),
            version: schema.version_column.and_then(|id| schema.index_of(id)),
            required: (0..count).filter(|&index| !schema.columns[index].nullable).collect(),
            drawn,
            makes_keys: schema.has_hidden_key() && !given.contains(&(count - 1)),
            hidden_keys: None,
            kept_bytes: current.bytes.len(),
            current,
            scratch: Vec::new(),
            key_bytes: Vec::new(),
            row_bytes: Vec::new(),
            batch: BatchBuilder::default(),
            batch_bytes: settings.batch_bytes,
            max_row_bytes: settings.max_row_bytes,
            rows_ended: 0,
        }
    }

    /// Lets these columns be null after all, in rows that are only proposed.
    pub fn excuse(&mut self, columns: &[usize]) {
        self.required.retain(|column| !columns.contains(column));
    }

    /// The datum must be of the column's type.
    #[inline]
    pub fn set(&mut self, column: usize, datum: Datum<'_>) {
        self.current.set(column, datum);
    }

    #[inline]
    pub fn set_text(&mut self, column: usize, text: &[u8]) -> Result<()> {
        match input::text(self.table.schema.columns[column].ty, text, &self.zone, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    #[inline]
    pub fn set_binary(&mut self, column: usize, bytes: &[u8]) -> Result<()> {
        match input::binary(self.table.schema.columns[column].ty, bytes, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    pub fn set_from(&mut self, column: usize, from: ColumnType, datum: Datum<'_>) -> Result<()> {
        match assign::value(from, datum, self.table.schema.columns[column].ty, &self.zone, &mut self.scratch) {
            Ok(datum) => self.current.set(column, datum),
            Err(error) => return Err(self.at(Some(column), error)),
        }
        Ok(())
    }

    /// Sets a value that claims to be of the column's type, but comes from outside and so must be checked.
    pub fn set_checked(&mut self, column: usize, datum: Datum<'_>) -> Result<()> {
        let ty = self.table.schema.columns[column].ty;
        match (datum, ty.class(), ty) {
            (Datum::Bytes(bytes), _, ColumnType::Bytea | ColumnType::Uuid) => self.set_binary(column, bytes),
            (Datum::Bytes(text), Class::Bytes, _) => self.set_text(column, text),
            (Datum::Float(_), Class::Float, _) => self.set_from(column, ColumnType::Double, datum),
            (Datum::Int(..0 | 2..), _, ColumnType::Boolean) => self.set_from(column, ColumnType::BigInt, datum),
            (Datum::Null, ..) | (Datum::Int(_), Class::Int, _) | (Datum::Decimal(_), Class::Decimal, _) => {
                self.set_from(column, ty, datum)
            }
            _ => {
                Err(self
                    .at(Some(column), Error::invalid(SqlState::DATATYPE_MISMATCH, format!("the value is not a {ty}"))))
            }
        }
    }

    /// Ends the row as an upsert. Its key is then [`Self::last_key`].
    pub fn upsert(&mut self) -> Result<()> {
        for (column, values) in &mut self.drawn {
            self.current.set(*column, values.pop().expect("defaults are drawn before each row").as_datum());
        }
        if let Some(keys) = &mut self.hidden_keys {
            self.current.set(self.current.values.len() - 1, Datum::Bytes(&keys.take()));
        }
        self.refuse_nulls(self.required.iter().copied())?;
        self.row_bytes.clear();
        row::encode((0..self.current.values.len()).map(|column| self.current.get(column)), &mut self.row_bytes);
        self.end_row(false)
    }

    /// Ends the row as a delete of its key.
    pub fn delete(&mut self) -> Result<()> {
        // A drawn key or version would name a row by chance.
        self.drawn.iter().for_each(|(column, _)| self.current.set(*column, Datum::Null));
        self.refuse_nulls(self.key.iter().copied().chain(self.version))?;
        self.row_bytes.clear();
        self.end_row(true)
    }

    #[inline]
    fn end_row(&mut self, is_delete: bool) -> Result<()> {
        self.key_bytes.clear();
        key::encode(self.key.iter().map(|&column| self.current.get(column)), &mut self.key_bytes);
        if self.key_bytes.len() + self.row_bytes.len() > self.max_row_bytes {
            return Err(self.too_long());
        }
        let version = self.version();
        let action = if is_delete { Action::Delete } else { Action::Upsert { row: &self.row_bytes } };
        self.batch.push(Change { key: &self.key_bytes, version, action });
        self.current.bytes.truncate(self.kept_bytes);
        self.rows_ended += 1;
        Ok(())
    }

    #[inline]
    fn refuse_nulls(&self, mut columns: impl Iterator<Item = usize>) -> Result<()> {
        match columns.find(|&column| matches!(self.current.values[column], RowValue::Scalar(Datum::Null))) {
            Some(column) => {
                Err(self.at(Some(column), Error::invalid(SqlState::NOT_NULL_VIOLATION, "it may not be null")))
            }
            None => Ok(()),
        }
    }

    /// Of the row so far.
    #[inline]
    pub fn version(&self) -> Option<i64> {
        if let Datum::Int(version) = self.current.get(self.version?) { Some(version) } else { None }
    }

    /// Ends the row as no change.
    pub fn skip(&mut self) {
        self.current.bytes.truncate(self.kept_bytes);
    }

    pub fn last_key(&self) -> &[u8] {
        &self.key_bytes
    }

    pub fn is_full(&self) -> bool {
        self.batch.size_bytes() >= self.batch_bytes
    }

    /// If so, [`refill`](crate::defaults::refill) must be called before the next row.
    #[inline]
    pub fn needs_refill(&self) -> bool {
        self.is_full() || self.lacks_hidden_keys() || self.drawn.iter().any(|(_, values)| values.is_empty())
    }

    #[inline]
    pub fn lacks_hidden_keys(&self) -> bool {
        self.makes_keys && self.hidden_keys.is_none()
    }

    pub fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch).finish(self.table.id, self.table.schema.version)
    }

    pub fn too_long(&self) -> Error {
        let message = format!("a row may have at most {} bytes", self.max_row_bytes);
        self.at(None, Error::invalid(SqlState::LIMIT_EXCEEDED, message))
    }

    /// Says that the error is in the present row.
    #[cold]
    pub fn at(&self, column: Option<usize>, error: Error) -> Error {
        let name = column.map(|column| self.table.schema.columns[column].name.as_str());
        locate(&self.table.name, name, self.rows_ended + 1, error)
    }
}

pub(crate) fn locate(table: &RelationName, column: Option<&str>, row: u64, error: Error) -> Error {
    let column = column.map_or(String::new(), |name| format!(".{name}"));
    Error::new(error.kind, format!("{table}{column}, row {row}: {}; nothing was written", error.message))
}
