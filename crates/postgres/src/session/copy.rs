//! The two sub-protocols of `COPY`. The transaction manager reads what comes in; what goes out is written here.
//!
//! A `COPY` from or to object storage needs neither, and is only handed to the transaction manager.

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, CopyTarget};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::{ParsePermit, Sql};
use silt_sql::types::output::Printer;
use silt_statements::{CopyFormat, CopyHeader, CopyOptions};
use silt_txn::Transaction;

use super::Session;
use super::block::BlockState;
use super::cursor::write_fields;
use super::words::StatementWords;
use crate::wire::{ClientMessage, violation};

/// A signature, then no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

/// How far a `COPY … FROM STDIN` has got, so that the rest of it can be skipped.
#[derive(PartialEq)]
enum Stage {
    Unannounced,
    Receiving,
    Received,
}

pub(super) enum CopyDestination {
    Client(CopyOptions),
    Objects(String),
}

/// The query of a `COPY … TO`, and where its rows go.
pub(super) fn parse_copy_out(sql: &str) -> Result<(Sql, CopyDestination)> {
    // The options are read as they are for `COPY … FROM`, so only the text before them goes to the SQL parser.
    let mut words = StatementWords::new(sql);
    words.find_outermost(&["to"]);
    words.eat("program");
    words.next();
    let options = words.rest();
    let head = &sql[..sql.len() - options.len()];
    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
    let ast::Statement::Copy { source, target, .. } = silt_query::parse(head)? else {
        return Err(Error::internal("a COPY was parsed as something else"));
    };
    let query = Sql::Within(ast::Statement::Query(silt_query::copied_query(source)?).into(), head.into());
    match target {
        CopyTarget::Stdout => Ok((query, CopyDestination::Client(CopyOptions::for_copy_to(options)?))),
        CopyTarget::File { filename } if filename.contains("://") => {
            CopyOptions::check_for_export(options).map(|()| (query, CopyDestination::Objects(filename)))
        }
        _ => {
            let message = "COPY writes only to STDOUT or to s3://…; psql's \\copy writes a file";
            Err(Error::invalid(SqlState::NOT_ALLOWED, message))
        }
    }
}

impl Session {
    /// After an error the client may still send data, which the session's main loop drops.
    pub(super) async fn copy_in(&mut self, sql: &str) -> Result<u64> {
        let mut stage = Stage::Unannounced;
        if self.block.resent.is_none() {
            let mut writes = self.take_writes()?;
            self.block.has_run_write = true;
            let copied = self.add_copy(&mut writes, sql, &mut stage).await;
            self.block.writes = Some(writes);
            match copied {
                Err(error) => self.fail_unless_resend(error).await?,
                done => return done,
            }
        }
        if stage == Stage::Unannounced {
            let _permit = self.client.watch(self.server.engine.admit(self.variables.query.role, sql)).await?;
            let (is_binary, columns) = self.server.sql_writer.copy_format(sql)?;
            self.client.replies.begin_copy_in(is_binary, columns);
        }
        while stage != Stage::Received && self.copy_data().await?.is_some() {}
        Ok(0)
    }

    /// Runs a `COPY … FROM 's3://…'`. `is_last` says that the client sent no more statements with it.
    pub(super) async fn load(&mut self, sql: &str, is_last: bool) -> Result<u64> {
        if self.block.resent.is_none() {
            let mut writes = self.take_writes()?;
            self.block.has_run_write = true;
            let is_last = is_last && self.block.state == BlockState::Implicit;
            let settings = self.statement_settings();
            let loading = self.server.sql_writer.load(&mut writes, sql, &settings, is_last);
            let loaded = self.client.watch(loading).await;
            self.block.writes = Some(writes);
            match loaded {
                Err(error) => self.fail_unless_resend(error).await?,
                Ok(rows) => return Ok(rows),
            }
        }
        Ok(0)
    }

    async fn add_copy(&mut self, writes: &mut Transaction, sql: &str, stage: &mut Stage) -> Result<u64> {
        let settings = self.statement_settings();
        let mut copy = self.client.watch(self.server.sql_writer.copy_in(writes, sql, &settings)).await?;
        self.client.replies.begin_copy_in(copy.is_binary(), copy.columns());
        *stage = Stage::Receiving;
        while let Some(data) = self.copy_data().await? {
            self.client.watch(copy.write(writes, data)).await?;
        }
        *stage = Stage::Received;
        self.client.watch(Box::pin(copy.finish(writes))).await
    }

    /// Returns the client's next piece of data, or `None` at the end of the `COPY`.
    async fn copy_data(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.client.watched_request().await? {
                ClientMessage::CopyData(data) => return Ok(Some(data)),
                ClientMessage::CopyDone => return Ok(None),
                ClientMessage::CopyFail(reason) => {
                    return Err(Error::invalid(SqlState::CANCELLED, format!("COPY from stdin failed: {reason}")));
                }
                // Drivers send these without knowing that the statement was a `COPY`.
                ClientMessage::Flush | ClientMessage::Sync => {}
                _ => return Err(self.client.fatal(violation("a message other than COPY's came during a COPY"))),
            }
        }
    }

    pub(super) async fn copy_out(&mut self, sql: &str, is_last: bool) -> Result<u64> {
        let permit = self.client.watch(self.server.engine.admit(self.variables.query.role, sql)).await?;
        match parse_copy_out(sql)? {
            (query, CopyDestination::Client(options)) => self.send_copy(query, permit, options).await,
            (query, CopyDestination::Objects(url)) => {
                let rows = self.export(query, permit, &url).await?;
                self.warn_of_lasting_effect("an export", is_last);
                Ok(rows)
            }
        }
    }

    async fn export(&mut self, query: Sql, permit: ParsePermit, url: &str) -> Result<u64> {
        let role = self.confirmed_role().await?;
        let export = self.client.watch(silt_statements::export(&self.server.transactions, role, url)).await?;
        let query = self.query_request(query, &[]).await?;
        let rows = self.client.watch(self.server.engine.run(query)).await?;
        drop(permit);
        self.client.watch(export.write(rows, &self.variables.query.time_zone)).await
    }

    async fn send_copy(&mut self, query: Sql, permit: ParsePermit, options: CopyOptions) -> Result<u64> {
        let lines = LineWriter { options: &options };
        let mut cursor = self.query(query, &[]).await?;
        drop(permit);
        self.make_changes(&mut cursor).await?;
        let names = cursor.columns.iter().map(|column| &*column.name).collect_vec();
        let replies = &mut self.client.replies;
        replies.begin_copy_out(options.format == CopyFormat::Binary, names.len());
        if options.header != CopyHeader::Absent {
            replies.copy_data(|out| {
                lines.line(names.len(), out, |column, out| {
                    out.extend(names[column].bytes());
                    Some(())
                })
            });
        }
        let forced = names.iter().map(|name| options.forces_quotes(name)).collect_vec();
        // Drivers expect the binary header in the same message as the first row.
        let mut header = BINARY_HEADER;
        let rows = cursor.for_each(&mut self.client, 0, |printers, row, replies| {
            replies.copy_data(|out| match options.format {
                CopyFormat::Binary => {
                    out.extend_from_slice(std::mem::take(&mut header));
                    write_fields(printers, row, |_| true, out);
                }
                _ => lines.row(printers, row, &forced, out),
            });
        });
        let rows = rows.await?;
        if options.format == CopyFormat::Binary {
            self.client.replies.copy_data(|out| out.extend(header.iter().chain(&[0xff, 0xff])));
        }
        self.client.replies.copy_done();
        Ok(rows)
    }
}

/// Writes the lines of `COPY … TO` in the text and CSV formats.
struct LineWriter<'a> {
    options: &'a CopyOptions,
}

impl LineWriter<'_> {
    fn row(&self, printers: &[Printer], row: usize, forced: &[bool], out: &mut Vec<u8>) {
        self.fields(forced, out, |column, out| {
            (!printers[column].is_null(row)).then(|| printers[column].text(row, out))
        });
    }

    fn line(&self, columns: usize, out: &mut Vec<u8>, write: impl Fn(usize, &mut Vec<u8>) -> Option<()>) {
        self.fields(&vec![false; columns], out, write);
    }

    /// `write` appends a column's plain text, or returns `None` for null. Most text needs no escaping, and stays put.
    fn fields(&self, forced: &[bool], out: &mut Vec<u8>, write: impl Fn(usize, &mut Vec<u8>) -> Option<()>) {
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
        let is_special = |byte: &u8| [self.options.delimiter, self.options.quote, b'\n', b'\r'].contains(byte);
        if is_forced || text == self.options.null.as_bytes() || text == b"\\." || text.iter().any(is_special) {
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
        if out[start..].iter().any(|&byte| escaped(byte).is_some()) {
            for byte in out.split_off(start) {
                match escaped(byte) {
                    Some(letter) => out.extend([b'\\', letter]),
                    None => out.push(byte),
                }
            }
        }
    }
}
