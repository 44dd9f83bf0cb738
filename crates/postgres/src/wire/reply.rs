//! What the server sends, written straight into the buffer that goes to the socket.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::BufMut;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::ResultColumn;

use super::Formats;

/// A message may quote a value, and a value may be megabytes long.
const MAX_ERROR_BYTES: usize = 4_000;
/// The message for a prepared statement whose result is no longer as it was described.
pub(crate) const CHANGED_RESULT: &str = "cached plan must not change result type";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Severity {
    Error,
    /// The connection is about to close.
    Fatal,
}

#[derive(Default)]
pub(crate) struct ReplyBuffer {
    bytes: Vec<u8>,
    sent_bytes: usize,
}

impl ReplyBuffer {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), sent_bytes: 0 }
    }

    pub fn append(&mut self, later: Self) {
        if self.bytes.is_empty() { *self = later } else { self.bytes.extend_from_slice(later.unsent()) }
    }

    pub(super) fn unsent(&self) -> &[u8] {
        &self.bytes[self.sent_bytes..]
    }

    pub(super) fn sent(&mut self, bytes: usize, keep_capacity: usize) {
        self.sent_bytes += bytes;
        if self.sent_bytes == self.bytes.len() {
            self.sent_bytes = 0;
            self.bytes.clear();
            self.bytes.shrink_to(keep_capacity);
        }
    }

    pub(super) fn truncate_unsent(&mut self, bytes: usize) {
        self.bytes.truncate(self.sent_bytes + bytes);
    }

    /// The buffer would otherwise grow by doubling.
    pub(super) fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve_exact(bytes);
    }

    fn message(&mut self, tag: u8, body: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.put_slice(&[tag, 0, 0, 0, 0]);
        let start = self.bytes.len() - 4;
        body(&mut self.bytes);
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    /// If `write` panics, takes back the message that it left half written, so that the session can go on.
    pub fn or_nothing(&mut self, write: impl FnOnce(&mut Self)) -> Result<()> {
        let before = self.bytes.len();
        catch_unwind(AssertUnwindSafe(|| write(self))).map_err(|_| {
            self.bytes.truncate(before);
            Error::internal("a row could not be written; the node's log says why")
        })
    }

    pub fn offer_sasl(&mut self, mechanisms: &[&str]) {
        self.authentication(10, &format!("{}\0\0", mechanisms.join("\0")));
    }

    pub fn continue_sasl(&mut self, challenge: &str) {
        self.authentication(11, challenge);
    }

    pub fn finish_sasl(&mut self, signature: &str) {
        self.authentication(12, signature);
    }

    fn authentication(&mut self, step: u32, data: &str) {
        self.message(b'R', |body| {
            body.put_u32(step);
            body.put_slice(data.as_bytes());
        });
    }

    /// Says that we speak version 3.0, without the extensions that the client named.
    pub fn negotiate_version(&mut self, unknown_options: &[&str]) {
        self.message(b'v', |body| {
            body.put_u32(3 << 16);
            body.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| string(option, body));
        });
    }

    pub fn welcome(&mut self, connection: i32, secret: i32) {
        self.authentication(0, "");
        self.message(b'K', |body| [connection, secret].into_iter().for_each(|number| body.put_i32(number)));
    }

    pub fn setting(&mut self, name: &str, value: &str) {
        self.message(b'S', |body| [name, value].into_iter().for_each(|text| string(text, body)));
    }

    /// `I`dle, in a `T`ransaction, or in one that met an `E`rror.
    pub fn ready(&mut self, status: u8) {
        self.message(b'Z', |body| body.push(status));
    }

    pub fn parsed(&mut self) {
        self.message(b'1', |_| {});
    }

    pub fn bound(&mut self) {
        self.message(b'2', |_| {});
    }

    pub fn closed(&mut self) {
        self.message(b'3', |_| {});
    }

    pub fn suspended(&mut self) {
        self.message(b's', |_| {});
    }

    /// An empty tag is that of an empty statement.
    pub fn complete(&mut self, tag: &str) {
        if tag.is_empty() { self.message(b'I', |_| {}) } else { self.message(b'C', |body| string(tag, body)) }
    }

    pub fn parameter_types(&mut self, oids: impl ExactSizeIterator<Item = u32>) {
        self.message(b't', |body| {
            body.put_u16(oids.len() as u16);
            oids.for_each(|oid| body.put_u32(oid));
        });
    }

    /// `None` for a statement that returns no rows.
    pub fn columns(&mut self, columns: Option<&[ResultColumn]>, formats: &Formats) {
        let Some(columns) = columns else { return self.message(b'n', |_| {}) };
        self.message(b'T', |body| {
            body.put_u16(columns.len() as u16);
            for (index, column) in columns.iter().enumerate() {
                string(&column.name, body);
                // The table and column that it comes from are not told.
                body.put_slice(&[0; 6]);
                body.put_u32(column.oid());
                body.put_i16(column.ty.size_bytes());
                body.put_i32(column.modifier());
                body.put_u16(formats.is_binary(index).into());
            }
        });
    }

    pub fn row(&mut self, body: impl FnOnce(&mut Vec<u8>)) {
        self.message(b'D', body);
    }

    pub fn begin_copy_in(&mut self, binary: bool, columns: usize) {
        self.begin_copy(b'G', binary, columns);
    }

    pub fn begin_copy_out(&mut self, binary: bool, columns: usize) {
        self.begin_copy(b'H', binary, columns);
    }

    fn begin_copy(&mut self, tag: u8, binary: bool, columns: usize) {
        self.message(tag, |body| {
            body.push(binary.into());
            body.put_u16(columns as u16);
            (0..columns).for_each(|_| body.put_u16(binary.into()));
        });
    }

    pub fn copy_data(&mut self, body: impl FnOnce(&mut Vec<u8>)) {
        self.message(b'd', body);
    }

    pub fn copy_done(&mut self) {
        self.message(b'c', |_| {});
    }

    pub fn error(&mut self, severity: Severity, error: &Error) {
        let severity = if severity == Severity::Fatal { "FATAL" } else { "ERROR" };
        let position = error.position().map(|position| position.to_string());
        // JDBC and asyncpg prepare a statement again only if the error names this routine of PostgreSQL's.
        let routine = (error.message == CHANGED_RESULT).then_some("RevalidateCachedQuery");
        let more = [(b'H', error.hint()), (b'P', position.as_deref()), (b'R', routine)];
        self.report(b'E', severity, error.sql_state().as_str(), &error.message, &more);
    }

    pub fn warning(&mut self, code: SqlState, message: &str) {
        self.report(b'N', "WARNING", code.as_str(), message, &[]);
    }

    pub fn notice(&mut self, message: &str) {
        self.report(b'N', "NOTICE", "00000", message, &[]);
    }

    fn report(&mut self, tag: u8, severity: &str, code: &str, message: &str, more: &[(u8, Option<&str>)]) {
        let message = &message[..message.floor_char_boundary(MAX_ERROR_BYTES)];
        self.message(tag, |body| {
            let more = more.iter().filter_map(|&(field, text)| Some((field, text?)));
            for (field, text) in
                [(b'S', severity), (b'V', severity), (b'C', code), (b'M', message)].into_iter().chain(more)
            {
                body.push(field);
                string(text, body);
            }
            body.push(0);
        });
    }
}

fn string(text: &str, body: &mut Vec<u8>) {
    body.extend(text.bytes().filter(|&byte| byte != 0));
    body.push(0);
}
