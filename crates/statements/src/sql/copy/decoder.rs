//! Turns a stream of bytes into changes, in any format but Parquet.
//!
//! The bytes may be split anywhere, so they are gathered in one buffer, from whose front a format's decoder takes whole rows.

use std::sync::Arc;

use silt_core::catalog::Table;
use silt_core::{Error, Result};
use silt_files::csv::{CsvLayout, SAMPLE_BYTES};
use silt_files::text::Transcoder;
use silt_sql::types::TimeZone;
use silt_txn::TxnSettings;

use super::binary::BinaryDecoder;
use super::csv_file::CsvFileDecoder;
use super::delimited::DelimitedDecoder;
use super::direct::DirectLoader;
use super::file::FileLoad;
use super::json::JsonDecoder;
use super::options::CopyFormat;
use super::row::CopyRow;
use super::statement::CopyStatement;

/// It does no I/O.
pub struct CopyDecoder {
    transcoder: Transcoder,
    input: Vec<u8>,
    consumed: usize,
    max_input_bytes: usize,
    decoder: Decoder,
    /// The start of a CSV file replaces it, before any row has been written.
    pub row: CopyRow,
}

enum Decoder {
    Delimited(DelimitedDecoder),
    Binary(BinaryDecoder),
    Json(JsonDecoder),
    /// Until enough of a CSV file has come to show its layout.
    CsvStart(Box<(FileLoad, FilePiece)>),
    CsvFile(CsvFileDecoder),
}

/// Some whole rows of a file.
#[derive(Default)]
pub(super) struct FilePiece {
    pub path: String,
    pub is_past_start: bool,
    /// Whether a JSON array that it leaves open is closed by a later piece.
    pub is_closed_later: bool,
    /// That of CSV, if it is known already.
    pub layout: Option<CsvLayout>,
}

impl CopyDecoder {
    /// For what a client sends.
    pub fn new(
        statement: &Arc<CopyStatement>,
        table: &Arc<Table>,
        zone: &TimeZone,
        settings: &TxnSettings,
    ) -> Result<Self> {
        if let Some(path) = statement.options.file.path.clone() {
            return Self::of_file(
                &FileLoad::new(statement, table, zone, settings),
                FilePiece { path, ..<_>::default() },
            );
        }
        let row = CopyRow::new(table, &statement.columns, zone, settings)?;
        let decoder = match statement.options.format {
            CopyFormat::Binary => Decoder::Binary(BinaryDecoder::new(&[], &row)?),
            CopyFormat::Json => Decoder::Json(JsonDecoder::new(&row, !statement.columns.is_empty(), &[])),
            _ => Decoder::Delimited(DelimitedDecoder::new(&statement.options, &row, false)?),
        };
        Ok(Self::with(Transcoder::none(), decoder, row, settings))
    }

    pub(super) fn of_file(load: &FileLoad, piece: FilePiece) -> Result<Self> {
        let CopyStatement { columns, options, .. } = &*load.statement;
        let row = load.row(columns)?;
        let is_as_stored = piece.is_past_start || options.format == CopyFormat::Binary;
        let transcoder = if is_as_stored { Transcoder::none() } else { Transcoder::new(options.file.charset) };
        let decoder = match options.format {
            CopyFormat::Binary => Decoder::Binary(BinaryDecoder::new(&options.file.types, &row)?),
            CopyFormat::Json => {
                let mut decoder = JsonDecoder::new(&row, !columns.is_empty(), &load.target.in_path(&piece.path)?);
                decoder.reader.is_closed_later = piece.is_closed_later;
                Decoder::Json(decoder)
            }
            CopyFormat::Text => Decoder::Delimited(DelimitedDecoder::new(options, &row, true)?),
            CopyFormat::Csv => Decoder::CsvStart(Box::new((load.clone(), piece))),
            CopyFormat::Parquet => return Err(Error::internal("Parquet is not a stream of rows")),
        };
        Ok(Self::with(transcoder, decoder, row, &load.settings))
    }

    fn with(transcoder: Transcoder, decoder: Decoder, row: CopyRow, settings: &TxnSettings) -> Self {
        // Escapes can make a row's text several times as long as the row.
        Self { transcoder, input: Vec::new(), consumed: 0, max_input_bytes: 5 * settings.max_row_bytes, decoder, row }
    }

    /// Goes on from a [direct loader](super::direct), which must have no batch left.
    pub(super) fn follow(&mut self, direct: &DirectLoader) -> Result<()> {
        self.row.writer.rows_ended = direct.rows;
        if let Decoder::Delimited(decoder) = &mut self.decoder {
            decoder.ends_in_return = (direct.rows > 0).then_some(false);
        }
        self.push(&direct.unloaded)
    }

    /// For comparing the two ways of reading a line.
    #[cfg(test)]
    pub(super) fn read_by_field(&mut self) {
        if let Decoder::Delimited(decoder) = &mut self.decoder {
            decoder.field_ends.clear();
        }
    }

    pub fn is_binary(&self) -> bool {
        matches!(self.decoder, Decoder::Binary(_))
    }

    pub fn push(&mut self, data: &[u8]) -> Result<()> {
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.transcoder.push(data, false, &mut self.input)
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
        if is_last {
            self.transcoder.push(&[], true, &mut self.input)?;
        }
        if self.input.len() > SAMPLE_BYTES || is_last {
            self.begin_csv(is_last)?;
        }
        self.row.writer.expect(self.input.len() - self.consumed);
        while !self.row.writer.needs_refill() {
            let input = &self.input[self.consumed..];
            let taken = match &mut self.decoder {
                Decoder::Delimited(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::Binary(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::Json(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::CsvFile(decoder) => decoder.take(input, is_last, &mut self.row)?,
                Decoder::CsvStart(_) => return Ok(true),
            };
            match taken {
                0 if input.len() > self.max_input_bytes => return Err(self.row.writer.too_long()),
                0 if is_last => return self.row.end_file().map(|()| true),
                0 => return Ok(true),
                _ => self.consumed += taken,
            }
        }
        Ok(false)
    }

    fn begin_csv(&mut self, is_last: bool) -> Result<()> {
        let Decoder::CsvStart(start) = &mut self.decoder else { return Ok(()) };
        let (load, FilePiece { path, layout, .. }) = &mut **start;
        let layout = match layout.take() {
            Some(layout) => layout,
            None => CsvLayout::of(path, &self.input, is_last, &load.statement.options.file.csv, Some(&load.target))?,
        };
        let (decoder, mut row) = CsvFileDecoder::new(load, path, &layout)?;
        row.writer.rows_ended = self.row.writer.rows_ended;
        (self.decoder, self.row, self.consumed) = (Decoder::CsvFile(decoder), row, layout.rows_start);
        Ok(())
    }
}
