//! The forms in which rows go to a client. Each row is one message.

use std::ops::Range;

use silt_sql::types::output::Printer;
use silt_statements::{CopyFormat, CopyOptions};

use crate::wire::ReplyBuffer;

/// A signature, then no flags and no extension.
pub(super) const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub(super) enum RowFormat {
    /// It says of each column whether it is in binary.
    DataRows(Vec<bool>),
    BinaryCopy,
    /// It says of each column whether it must be in quotes.
    CopyLines(Box<LineWriter>, Vec<bool>),
}

impl RowFormat {
    /// `are_first` says that the statement has sent no row before these.
    pub fn write(&self, printers: &[Printer], rows: Range<usize>, are_first: bool, replies: &mut ReplyBuffer) {
        // Drivers expect the binary header in the same message as the first row.
        let mut header = if are_first { BINARY_HEADER } else { &[] };
        for row in rows {
            match self {
                Self::DataRows(is_binary) => replies.row(|out| write_fields(printers, row, |at| is_binary[at], out)),
                Self::BinaryCopy => replies.copy_data(|out| {
                    out.extend_from_slice(std::mem::take(&mut header));
                    write_fields(printers, row, |_| true, out);
                }),
                Self::CopyLines(lines, forced) => replies.copy_data(|out| {
                    lines.write(forced, out, |at, out| {
                        (!printers[at].is_null(row)).then(|| printers[at].text(row, out))
                    });
                }),
            }
        }
    }
}

/// Writes the number of fields, and then each field's length and value.
fn write_fields(printers: &[Printer], row: usize, is_binary: impl Fn(usize) -> bool, out: &mut Vec<u8>) {
    out.extend((printers.len() as u16).to_be_bytes());
    printers.iter().enumerate().for_each(|(column, printer)| printer.field(row, is_binary(column), out));
}

/// It never stops early, so that it can be compiled to look at many bytes at once.
fn has_any(text: &[u8], is_special: impl Fn(u8) -> bool) -> bool {
    text.iter().fold(false, |found, &byte| found | is_special(byte))
}

/// Writes the lines of `COPY … TO` in the text and CSV formats.
pub(super) struct LineWriter {
    pub options: CopyOptions,
}

impl LineWriter {
    /// `write` appends a column's plain text, or returns `None` for null. Most text needs no escaping, and stays put.
    pub fn write(&self, forced: &[bool], out: &mut Vec<u8>, write: impl Fn(usize, &mut Vec<u8>) -> Option<()>) {
        for (column, &is_forced) in forced.iter().enumerate() {
            if column > 0 {
                out.push(self.options.delimiter);
            }
            let start = out.len();
            match write(column, out) {
                None => out.extend(self.options.null.bytes()),
                Some(()) if self.options.format == CopyFormat::Csv => self.quote_from(start, is_forced, out),
                Some(()) => self.escape_from(start, out),
            }
        }
        out.push(b'\n');
    }

    fn quote_from(&self, start: usize, is_forced: bool, out: &mut Vec<u8>) {
        let text = &out[start..];
        let CopyOptions { delimiter, quote, .. } = self.options;
        let is_special = |byte| (byte == delimiter) | (byte == quote) | (byte == b'\n') | (byte == b'\r');
        if is_forced || text == self.options.null.as_bytes() || text == b"\\." || has_any(text, is_special) {
            let text = out.split_off(start);
            out.push(self.options.quote);
            for byte in text {
                if byte == self.options.quote || byte == self.options.escape {
                    out.push(self.options.escape);
                }
                out.push(byte);
            }
            out.push(self.options.quote);
        }
    }

    fn escape_from(&self, start: usize, out: &mut Vec<u8>) {
        let escaped = |byte: u8| match byte {
            8..=13 => Some(b"btnvfr"[usize::from(byte - 8)]),
            _ => (byte == b'\\' || byte == self.options.delimiter).then_some(byte),
        };
        let delimiter = self.options.delimiter;
        if has_any(&out[start..], |byte| (8..=13).contains(&byte) | (byte == b'\\') | (byte == delimiter)) {
            for byte in out.split_off(start) {
                match escaped(byte) {
                    Some(letter) => out.extend([b'\\', letter]),
                    None => out.push(byte),
                }
            }
        }
    }
}
