//! Turns PostgreSQL's rows into steps of a transaction.
//!
//! Changes are gathered by key, so that many small transactions become one step for each table. An update leaves out the large
//! values that it did not change. They come from the row that it replaced, which may have had another key.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result, row};
use silt_sql::types::TimeZone;
use silt_txn::checks;
use silt_txn::overlay::RowsByKey;
use silt_txn::table_write::{TableWrite, keys_of};
use silt_txn::values::rows::RowWriter;
use silt_txn::workspace::Workspace;

use crate::connection::malformed;
use crate::pgoutput::{SentRow, SentValue};

/// One step of a transaction, made of rows of text.
pub(crate) struct MirrorWrite {
    rows: RowWriter,
    write: TableWrite,
}

impl MirrorWrite {
    pub fn new(workspace: &Workspace, table: &Arc<Table>) -> Self {
        let columns = Vec::from_iter(0..table.schema.columns.len());
        let rows = RowWriter::new(table, &columns, &TimeZone::utc(), &workspace.resources().settings);
        Self { rows, write: TableWrite::new(table, None) }
    }

    pub fn set(&mut self, column: usize, text: Option<&[u8]>) -> Result<()> {
        match text {
            Some([b'[', ..]) if matches!(self.write.table.schema.columns[column].ty, ColumnType::Array(_)) => {
                Err(self.rows.at(Some(column), Error::unsupported("an array must begin at 1")))
            }
            Some(text) => self.rows.set_text(column, text),
            None => {
                self.rows.set(column, silt_core::Datum::Null);
                Ok(())
            }
        }
    }

    fn delete(&mut self, columns: &[usize], key: &[Bytes]) -> Result<()> {
        columns.iter().zip(key).try_for_each(|(&column, text)| self.set(column, Some(text)))?;
        self.rows.delete()
    }

    pub async fn upsert(&mut self, workspace: &mut Workspace) -> Result<()> {
        self.rows.upsert()?;
        self.make_room(workspace).await
    }

    async fn make_room(&mut self, workspace: &mut Workspace) -> Result<()> {
        if self.rows.is_full() {
            workspace.keep(&mut self.write, self.rows.take_batch()).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub async fn finish(mut self, workspace: &mut Workspace) -> Result<()> {
        workspace.keep(&mut self.write, self.rows.take_batch()).await?;
        checks::push(workspace, self.write).await.map(drop)
    }
}

/// The text of each column of a key.
type SentKey = Vec<Bytes>;

struct GatheredRow {
    values: SentRow,
    /// The key under which the workspace has the values that are still `Unchanged`.
    stored_as: Option<SentKey>,
}

/// The changes to one table that the workspace does not have yet.
pub(crate) struct GatheredChanges {
    pub table: Arc<Table>,
    key_columns: Vec<usize>,
    /// `None` is a delete.
    rows: HashMap<SentKey, Option<GatheredRow>>,
}

impl GatheredChanges {
    pub fn new(table: &Arc<Table>) -> Self {
        let key_columns = table.schema.key.iter().filter_map(|&id| table.schema.index_of(id)).collect();
        Self { table: table.clone(), key_columns, rows: HashMap::new() }
    }

    fn key_of(&self, row: &SentRow) -> Result<SentKey> {
        let text = |&column: &usize| match &row[column] {
            SentValue::Text(text) => Ok(text.clone()),
            _ => Err(Error::unsupported(format!("a change to table \"{}\" came without its key", self.table.name))),
        };
        self.key_columns.iter().map(text).collect()
    }

    fn row_is_missing(&self) -> Error {
        let message = format!("table \"{}\" lacks a row that PostgreSQL has updated", self.table.name);
        Error::invalid(SqlState::DATA_EXCEPTION, message)
    }

    pub fn add(&mut self, old: Option<SentRow>, new: Option<SentRow>) -> Result<()> {
        if old.iter().chain(&new).any(|row| row.len() != self.table.schema.columns.len()) {
            return Err(malformed());
        }
        let old_key = self.key_of(old.as_ref().or(new.as_ref()).ok_or_else(malformed)?)?;
        let replaced = self.rows.insert(old_key.clone(), None);
        let Some(mut values) = new else { return Ok(()) };
        for (&column, text) in self.key_columns.iter().zip(&old_key) {
            if values[column] == SentValue::Unchanged {
                values[column] = SentValue::Text(text.clone());
            }
        }
        let stored_as = match replaced {
            _ if !values.contains(&SentValue::Unchanged) => None,
            None => Some(old_key),
            Some(None) => return Err(self.row_is_missing()),
            Some(Some(replaced)) => {
                let unchanged = values.iter_mut().zip(replaced.values).filter(|(new, _)| **new == SentValue::Unchanged);
                unchanged.for_each(|(new, old)| *new = old);
                replaced.stored_as
            }
        };
        self.rows.insert(self.key_of(&values)?, Some(GatheredRow { values, stored_as }));
        Ok(())
    }

    /// Moves the changes to the workspace. No read set is needed, since nobody else may write to the table.
    pub async fn write(self, workspace: &mut Workspace) -> Result<()> {
        let (mut out, mut wanted) =
            (MirrorWrite::new(workspace, &self.table), MirrorWrite::new(workspace, &self.table));
        // Deletes come first, because two texts can be one key, as 1.0 and 1.00 are.
        for (key, row) in &self.rows {
            match row {
                None => out.delete(&self.key_columns, key)?,
                Some(GatheredRow { stored_as: Some(key), .. }) => wanted.delete(&self.key_columns, key)?,
                Some(_) => {}
            }
            out.make_room(workspace).await?;
        }
        let keys = keys_of(&wanted.rows.take_batch())?;
        let snapshot = workspace.snapshot().await?;
        let mut stored_rows = RowsByKey::new(workspace.writes().len(), &self.table, &snapshot, &keys);
        for GatheredRow { values, stored_as } in self.rows.values().flatten() {
            let (stored_row, mut stored);
            stored = Vec::new();
            if stored_as.is_some() {
                stored_row = stored_rows.next(workspace.overlay()).await?.row.ok_or_else(|| self.row_is_missing())?;
                row::decode(&self.table.schema, &stored_row, &mut stored)?;
            }
            for (column, value) in values.iter().enumerate() {
                match value {
                    SentValue::Null => out.set(column, None)?,
                    SentValue::Text(text) => out.set(column, Some(text))?,
                    SentValue::Unchanged => out.rows.set(column, stored[column]),
                }
            }
            out.upsert(workspace).await?;
        }
        out.finish(workspace).await
    }
}
