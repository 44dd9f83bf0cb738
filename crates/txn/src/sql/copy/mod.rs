//! `COPY … FROM STDIN`: the hot path.
//!
//! Messages may split the data anywhere, so they are gathered in one buffer, from whose front a decoder takes whole
//! rows. Fields go from there straight into a [`RowWriter`]; nothing is allocated for a row.

mod binary;
mod delimited;
mod options;
mod statement;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use silt_core::access::Privileges;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_query::QuerySettings;
use silt_sql::types::{TimeZone, input};

use self::binary::BinaryDecoder;
use self::delimited::DelimitedDecoder;
pub use self::options::{CopyFormat, CopyHeader, CopyOptions};
pub(super) use self::statement::CopyStatement;
use crate::TxnSettings;
use crate::defaults::refill;
use crate::generated_keys;
use crate::table_write::TableWrite;
use crate::transaction::Transaction;
use crate::values::literal::Bindings;
use crate::values::rows::{self, DELETED, RowWriter};
use crate::values::syntax;
use crate::workspace::Workspace;

/// A `COPY` in progress. It joins its transaction only when it is done.
pub struct CopyIn {
    loader: CopyDecoder,
    write: TableWrite,
    bindings: Bindings,
}

impl CopyIn {
    pub fn is_binary(&self) -> bool {
        matches!(self.loader.decoder, Decoder::Binary(_))
    }

    /// How many fields a row has.
    pub fn columns(&self) -> usize {
        self.loader.row.columns.len()
    }

    pub(super) async fn begin(
        transaction: &mut Transaction,
        statement: &Arc<CopyStatement>,
        settings: &Arc<QuerySettings>,
    ) -> Result<Self> {
        let workspace = transaction.workspace();
        let bindings = workspace.begin_statement(&[], settings);
        let resources = workspace.resources().clone();
        let loader = workspace
            .bind(|catalog| {
                CopyDecoder::new(
                    statement,
                    &syntax::table(catalog, &bindings.existing(catalog, &statement.table)?)?,
                    bindings.zone(),
                    &resources.settings,
                )
            })
            .await?;
        let may_delete = loader.row.columns.contains(&None);
        let needed = if may_delete { Privileges::INSERT | Privileges::DELETE } else { Privileges::INSERT };
        workspace.authorize(&loader.row.writer.table, needed).await?;
        Ok(Self { write: TableWrite::new(&loader.row.writer.table, None), loader, bindings })
    }

    /// Takes more of the data, which may end anywhere, even within a field.
    pub async fn write(&mut self, transaction: &mut Transaction, data: Bytes) -> Result<()> {
        let workspace = transaction.workspace();
        // A huge message is taken a little at a time, so that it is not held twice.
        for data in data.chunks(workspace.resources().settings.batch_bytes.max(1)) {
            self.loader.push(data);
            self.load(workspace, false).await?;
        }
        Ok(())
    }

    /// Adds the rows to the transaction's write set, and returns their number.
    pub async fn finish(mut self, transaction: &mut Transaction) -> Result<u64> {
        let workspace = transaction.workspace();
        self.load(workspace, true).await?;
        let writer = &mut self.loader.row.writer;
        workspace.keep(&mut self.write, writer.take_batch()).await?;
        generated_keys::require_new(workspace, writer, &mut self.write).await?;
        workspace.writes_mut().push(self.write);
        metrics::counter!("silt_txn_copied_rows_total").increment(writer.rows_ended);
        Ok(writer.rows_ended)
    }

    async fn load(&mut self, workspace: &mut Workspace, is_last: bool) -> Result<()> {
        while !self.loader.load(is_last)? {
            refill(workspace, &mut self.loader.row.writer, &mut self.write, &self.bindings).await?;
        }
        Ok(())
    }
}

/// Turns bytes into changes. It does no I/O.
struct CopyDecoder {
    input: Vec<u8>,
    consumed: usize,
    max_input_bytes: usize,
    decoder: Decoder,
    row: CopyRow,
}

enum Decoder {
    Delimited(DelimitedDecoder),
    Binary(BinaryDecoder),
}

impl CopyDecoder {
    fn new(
        statement: &Arc<CopyStatement>,
        table: &Arc<Table>,
        zone: &TimeZone,
        settings: &TxnSettings,
    ) -> Result<Self> {
        let names = &statement.columns;
        let given = match names.is_empty() {
            true => (0..table.schema.visible_columns().len()).collect(),
            false => syntax::columns(table, names.iter().filter(|&name| name != DELETED))?,
        };
        let mut columns: Vec<_> = given.iter().copied().map(Some).collect();
        if let Some(field) = names.iter().position(|name| name == DELETED) {
            syntax::require_key(table, DELETED)?;
            columns.insert(field, None);
        }
        let row = CopyRow { writer: RowWriter::new(table, &given, zone, settings), columns, is_deleted: false };
        let decoder = match statement.options.format {
            CopyFormat::Binary => Decoder::Binary(BinaryDecoder::default()),
            CopyFormat::Text | CopyFormat::Csv => Decoder::Delimited(DelimitedDecoder::new(&statement.options, &row)?),
        };
        // Escapes can make a row's text several times as long as the row.
        Ok(Self { input: Vec::new(), consumed: 0, max_input_bytes: 5 * settings.max_row_bytes, decoder, row })
    }

    fn push(&mut self, data: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.input.extend_from_slice(data);
    }

    /// Loads the whole rows that have come. Returns false if it had to stop because the writer needs a refill.
    fn load(&mut self, is_last: bool) -> Result<bool> {
        while !self.row.writer.needs_refill() {
            let input = &self.input[self.consumed..];
            let taken = match &mut self.decoder {
                Decoder::Delimited(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::Binary(decoder) => decoder.take(input, is_last, &mut self.row)?,
            };
            match taken {
                0 if input.len() > self.max_input_bytes => return Err(self.row.writer.too_long()),
                0 => return Ok(true),
                _ => self.consumed += taken,
            }
        }
        Ok(false)
    }
}

/// Where a decoder puts a row's fields.
struct CopyRow {
    writer: RowWriter,
    /// Each field's column. `None` is [`DELETED`].
    columns: Vec<Option<usize>>,
    is_deleted: bool,
}

impl CopyRow {
    #[inline]
    fn set(&mut self, field: usize, value: Option<&[u8]>, is_binary: bool) -> Result<()> {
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
    fn end(&mut self, fields: usize) -> Result<()> {
        match self.columns.get(fields) {
            Some(_) => Err(self.malformed(Some(fields), "the row ends before this column")),
            None if self.is_deleted => self.writer.delete(),
            None => self.writer.upsert(),
        }
    }

    fn name_of(&self, field: usize) -> &str {
        self.columns[field].map_or(DELETED, |column| &self.writer.table.schema.columns[column].name)
    }

    #[cold]
    fn malformed(&self, field: Option<usize>, why: &str) -> Error {
        let (column, error) = (field.map(|field| self.name_of(field)), Error::invalid(SqlState::BAD_COPY_FORMAT, why));
        rows::locate(&self.writer.table.name, column, self.writer.rows_ended + 1, error)
    }
}
