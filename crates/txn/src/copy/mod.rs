//! `COPY … FROM STDIN`: the hot path.
//!
//! Messages may split the data anywhere, so they are gathered in one buffer, from whose front a decoder takes whole
//! rows. Fields go from there straight into a [`RowWriter`]; nothing is allocated for a row.

mod binary;
mod delimited;
mod statement;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result};
use silt_query::QuerySettings;
use silt_sql::types::{TimeZone, input};

use self::binary::BinaryDecoder;
use self::delimited::DelimitedDecoder;
pub(super) use self::statement::CopyStatement;
use self::statement::Format;
use super::literal::Bindings;
use super::rows::{self, RowWriter};
use super::run::Run;
use super::{Gateway, Transaction, TxnSettings, syntax};

/// The pseudo-column that makes a row a delete.
pub(super) const DELETED: &str = "_deleted";

/// A `COPY` in progress. It joins its transaction only when it is done.
pub struct CopyIn {
    loader: Loader,
    run: Run,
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
}

impl Gateway {
    /// Whether a `COPY` is binary, and how many columns it names. Its table need not exist.
    pub fn copy_format(&self, sql: &str) -> Result<(bool, usize)> {
        let statement = self.0.parsed.copy(sql)?;
        Ok((statement.format == Format::Binary, statement.columns.len()))
    }
}

impl Transaction {
    pub async fn copy_in(&mut self, sql: &str, settings: &Arc<QuerySettings>) -> Result<CopyIn> {
        let (statement, bindings) = (self.shared.parsed.copy(sql)?, self.begin_statement(&[], settings));
        let shared = self.shared.clone();
        let open = |catalog: Arc<_>| {
            Loader::new(&statement, &syntax::table(&catalog, &statement.table)?, bindings.zone(), &shared.settings)
        };
        let mut loader = open(self.catalog().await?);
        if self.may_be_stale(&loader) {
            loader = open(Box::pin(self.refresh()).await?);
        }
        let loader = loader?;
        Ok(CopyIn { run: Run::new(&loader.row.writer.table, None), loader, bindings })
    }

    pub async fn copy_data(&mut self, copy: &mut CopyIn, data: Bytes) -> Result<()> {
        // A piece at a time, so that a huge message is not held twice.
        for data in data.chunks(self.shared.settings.batch_bytes.max(1)) {
            copy.loader.push(data);
            self.load(copy, false).await?;
        }
        Ok(())
    }

    /// Returns the number of rows.
    pub async fn copy_done(&mut self, mut copy: CopyIn) -> Result<u64> {
        self.load(&mut copy, true).await?;
        let writer = &mut copy.loader.row.writer;
        self.keep(&mut copy.run, writer.take_batch()).await?;
        self.push_run(copy.run);
        metrics::counter!("silt_gateway_copied_rows_total").increment(writer.rows_ended);
        Ok(writer.rows_ended)
    }

    async fn load(&mut self, copy: &mut CopyIn, is_last: bool) -> Result<()> {
        while !copy.loader.load(is_last)? {
            self.tend(&mut copy.loader.row.writer, &mut copy.run, &copy.bindings).await?;
        }
        Ok(())
    }
}

/// Bytes in, changes out, and no I/O.
struct Loader {
    input: Vec<u8>,
    consumed: usize,
    max_input_bytes: usize,
    decoder: Decoder,
    row: Row,
}

enum Decoder {
    Delimited(DelimitedDecoder),
    Binary(BinaryDecoder),
}

impl Loader {
    fn new(
        statement: &Arc<CopyStatement>,
        table: &Arc<Table>,
        zone: &TimeZone,
        settings: &TxnSettings,
    ) -> Result<Self> {
        let names = &statement.columns;
        let given = match names.is_empty() {
            true => (0..table.schema.columns.len()).collect(),
            false => syntax::columns(table, names.iter().filter(|&name| name != DELETED))?,
        };
        let mut columns: Vec<_> = given.iter().copied().map(Some).collect();
        if let Some(field) = names.iter().position(|name| name == DELETED) {
            columns.insert(field, None);
        }
        let row = Row { writer: RowWriter::new(table, &given, zone, settings), columns, is_deleted: false };
        let decoder = match statement.format {
            Format::Binary => Decoder::Binary(BinaryDecoder::default()),
            Format::Text | Format::Csv => Decoder::Delimited(DelimitedDecoder::new(statement, &row)?),
        };
        // Escapes can make a row's text several times as long as the row.
        Ok(Self { input: Vec::new(), consumed: 0, max_input_bytes: 5 * settings.max_row_bytes, decoder, row })
    }

    fn push(&mut self, data: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.input.extend_from_slice(data);
    }

    /// Loads the whole rows that have come. Returns false if it had to stop because the writer needs tending.
    fn load(&mut self, is_last: bool) -> Result<bool> {
        while !self.row.writer.needs_tending() {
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
struct Row {
    writer: RowWriter,
    /// Each field's column. `None` is [`DELETED`].
    columns: Vec<Option<usize>>,
    is_deleted: bool,
}

impl Row {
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
