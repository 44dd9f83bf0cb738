//! Turns a stream of bytes into changes, in any format but Parquet.
//!
//! The bytes may be split anywhere, so they are gathered in one buffer, from whose front a format's decoder takes whole rows.

use std::sync::Arc;

use silt_core::catalog::Table;
use silt_core::{Error, Result};
use silt_sql::types::TimeZone;
use silt_txn::TxnSettings;

use super::binary::BinaryDecoder;
use super::delimited::DelimitedDecoder;
use super::json::JsonDecoder;
use super::options::CopyFormat;
use super::row::CopyRow;
use super::statement::CopyStatement;

/// It does no I/O.
pub(super) struct CopyDecoder {
    input: Vec<u8>,
    consumed: usize,
    max_input_bytes: usize,
    decoder: Decoder,
    pub row: CopyRow,
}

enum Decoder {
    Delimited(DelimitedDecoder),
    Binary(BinaryDecoder),
    Json(JsonDecoder),
}

impl CopyDecoder {
    pub fn new(
        statement: &Arc<CopyStatement>,
        table: &Arc<Table>,
        zone: &TimeZone,
        settings: &TxnSettings,
    ) -> Result<Self> {
        let row = CopyRow::new(table, &statement.columns, zone, settings)?;
        let decoder = match statement.options.format {
            CopyFormat::Binary => Decoder::Binary(BinaryDecoder::default()),
            CopyFormat::Json => Decoder::Json(JsonDecoder::new(&row, !statement.columns.is_empty())),
            CopyFormat::Parquet => return Err(Error::internal("Parquet is not a stream of rows")),
            CopyFormat::Text | CopyFormat::Csv => Decoder::Delimited(DelimitedDecoder::new(&statement.options, &row)?),
        };
        // Escapes can make a row's text several times as long as the row.
        Ok(Self { input: Vec::new(), consumed: 0, max_input_bytes: 5 * settings.max_row_bytes, decoder, row })
    }

    pub fn is_binary(&self) -> bool {
        matches!(self.decoder, Decoder::Binary(_))
    }

    /// Readies it for whole rows of an object, which may not be its first. `is_closed_later` says that they may leave a JSON
    /// array open.
    pub fn read_object(&mut self, is_at_start: bool, is_closed_later: bool) {
        match &mut self.decoder {
            Decoder::Delimited(decoder) => decoder.read_object(is_at_start),
            Decoder::Json(decoder) => decoder.is_closed_later = is_closed_later,
            Decoder::Binary(_) => {}
        }
    }

    pub fn push(&mut self, data: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.input.extend_from_slice(data);
    }

    /// Lets go of the memory of a long row that has ended, and returns how much has come of the next row.
    pub fn unfinished_bytes(&mut self, usual_bytes: usize) -> usize {
        let bytes = self.input.len() - self.consumed;
        if self.input.capacity() > 4 * bytes.max(usual_bytes) {
            self.input = self.input.split_off(std::mem::take(&mut self.consumed));
        }
        bytes
    }

    /// Loads the whole rows that have come. Returns false if it had to stop because the writer needs a refill.
    pub fn load(&mut self, is_last: bool) -> Result<bool> {
        while !self.row.writer.needs_refill() {
            let input = &self.input[self.consumed..];
            let taken = match &mut self.decoder {
                Decoder::Delimited(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::Binary(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::Json(decoder) => decoder.take(input, is_last, &mut self.row)?,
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
