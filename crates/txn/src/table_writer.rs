//! One call of the typed API: rows or an Arrow batch for one table, which join the write set only if all are valid.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use silt_core::access::Privileges;
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result, Value};

use crate::defaults::refill;
use crate::table_write::TableWrite;
use crate::values::literal::Bindings;
use crate::values::rows::RowWriter;
use crate::values::{assign, syntax};
use crate::workspace::Workspace;
use crate::{checks, convert, generated_keys, partial_update};

/// What a row does to its key. It must always have the key's columns, and the version column if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// Replaces the whole row, if the role has `UPDATE`. Columns that are left out take their defaults.
    Upsert,
    /// Sets the given columns and keeps the others. If the key is new, the others take their defaults.
    PartialUpdate,
    Delete,
}

pub struct TableWriter<'a> {
    workspace: &'a mut Workspace,
    mode: WriteMode,
    columns: Vec<usize>,
    /// For a partial update, the columns that it sets.
    named: Vec<u8>,
    /// For a partial update, the columns that it lacks and that a new row would need.
    missing: Vec<usize>,
    rows: RowWriter,
    write: TableWrite,
    bindings: Bindings,
}

impl<'a> TableWriter<'a> {
    pub async fn begin(
        workspace: &'a mut Workspace,
        table: &RelationName,
        mode: WriteMode,
        columns: &[&str],
    ) -> Result<Self> {
        let bindings = workspace.begin_statement(&[], &Arc::default());
        Self::within(workspace, bindings, table, mode, columns).await
    }

    /// Begins a write that is part of a statement which has already begun.
    pub async fn within(
        workspace: &'a mut Workspace,
        bindings: Bindings,
        table: &RelationName,
        mode: WriteMode,
        columns: &[&str],
    ) -> Result<Self> {
        let table = syntax::table(&*workspace.fresh_catalog().await?, table)?;
        let columns = match workspace.claim {
            Some(_) => syntax::stored_columns(&table, columns)?,
            None => syntax::columns(&table, columns)?,
        };
        if mode != WriteMode::Upsert {
            syntax::require_key(&table, "changing rows by key")?;
        }
        let needed = match mode {
            WriteMode::Upsert => Privileges::INSERT,
            WriteMode::PartialUpdate => Privileges::INSERT | Privileges::UPDATE,
            WriteMode::Delete => Privileges::DELETE,
        };
        workspace.authorize(&table, needed).await?;
        let schema = &table.schema;
        let generates_key = |index: usize| {
            schema.columns[index].counter().is_some()
                && schema.key.contains(&schema.columns[index].id)
                && !columns.contains(&index)
        };
        syntax::refuse(
            mode == WriteMode::PartialUpdate && (0..schema.columns.len()).any(generates_key),
            "a partial update of a generated key",
        )?;
        let named = partial_update::named_columns(schema, |index| columns.contains(&index));
        let is_missing = |&index: &usize| {
            mode == WriteMode::PartialUpdate
                && !convert::is_named(&named, index)
                && partial_update::is_required(&schema.columns[index])
        };
        let missing: Vec<_> = (0..schema.columns.len()).filter(is_missing).collect();
        let mut rows = RowWriter::new(&table, &columns, bindings.zone(), &workspace.resources().settings);
        rows.excuse(&missing);
        Ok(Self { workspace, mode, columns, named, missing, rows, write: TableWrite::new(&table, None), bindings })
    }

    pub async fn write_row(&mut self, values: &[Value]) -> Result<()> {
        if values.len() != self.columns.len() {
            let message = format!("it has {} values for {} columns", values.len(), self.columns.len());
            return Err(self.rows.at(None, Error::invalid(SqlState::INVALID_PARAMETER, message)));
        }
        self.begin_row().await?;
        for (&column, value) in self.columns.iter().zip(values) {
            self.rows.set_checked(column, value.as_datum())?;
        }
        self.end_row()
    }

    pub async fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let outputs = assign::outputs(batch, self.bindings.zone())?;
        for row in 0..batch.num_rows() {
            self.begin_row().await?;
            for (&column, output) in self.columns.iter().zip(&outputs) {
                self.rows.set_from(column, output.ty, output.values.get(row))?;
            }
            self.end_row()?;
        }
        Ok(())
    }

    async fn begin_row(&mut self) -> Result<()> {
        if self.rows.needs_refill() {
            refill(self.workspace, &mut self.rows, &mut self.write, &self.bindings).await?;
        }
        Ok(())
    }

    fn end_row(&mut self) -> Result<()> {
        if self.mode == WriteMode::Delete { self.rows.delete() } else { self.rows.upsert() }
    }

    /// Returns the number of rows.
    pub async fn finish(mut self) -> Result<u64> {
        self.workspace.keep(&mut self.write, self.rows.take_batch()).await?;
        if self.mode == WriteMode::Upsert {
            generated_keys::require_new(self.workspace, self.rows.take_generated_keys(), &mut self.write).await?;
        }
        if self.mode == WriteMode::PartialUpdate {
            let missing = self.missing.first().map(|&index| self.write.table.schema.columns[index].id);
            let steps = self.workspace.writes().len();
            self.write = partial_update::hint(self.workspace, &self.write, &self.named, missing, steps).await?;
        }
        checks::push(self.workspace, self.write).await?;
        Ok(self.rows.rows_ended)
    }
}
