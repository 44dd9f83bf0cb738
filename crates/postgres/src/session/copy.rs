//! The two sub-protocols of `COPY`. The transaction manager reads what comes in; what goes out is written here.
//!
//! A `COPY` from or to object storage needs neither, and is only handed to the transaction manager.

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, CopyTarget};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::{ParsePermit, Sql};
use silt_statements::{CopyFormat, CopyHeader, CopyOptions};
use silt_txn::Transaction;

use super::Session;
use super::block::BlockState;
use super::row_format::{BINARY_HEADER, LineWriter, RowFormat};
use super::words::StatementWords;
use crate::wire::{ClientMessage, violation};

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

    pub(super) async fn copy_out(&mut self, sql: &str) -> Result<u64> {
        let permit = self.client.watch(self.server.engine.admit(self.variables.query.role, sql)).await?;
        match parse_copy_out(sql)? {
            (query, CopyDestination::Client(options)) => self.send_copy(query, permit, options).await,
            (query, CopyDestination::Objects(url)) => self.export(query, permit, &url).await,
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
        let is_binary = options.format == CopyFormat::Binary;
        let lines = LineWriter { options };
        let mut cursor = self.query(query, &[]).await?;
        drop(permit);
        self.make_changes(&mut cursor).await?;
        let names = cursor.columns.iter().map(|column| &*column.name).collect_vec();
        let replies = &mut self.client.replies;
        replies.begin_copy_out(is_binary, names.len());
        if lines.options.header != CopyHeader::Absent {
            replies.copy_data(|out| {
                lines.write(&vec![false; names.len()], out, |column, out| {
                    out.extend(names[column].bytes());
                    Some(())
                })
            });
        }
        let forced = names.iter().map(|name| lines.options.forces_quotes(name)).collect_vec();
        let format = if is_binary { RowFormat::BinaryCopy } else { RowFormat::CopyLines(lines.into(), forced) };
        let rows = cursor.send_as(&mut self.client, self.server.engine.threads_for_brief_work(), format, 0).await?;
        if is_binary {
            let header = if rows == 0 { BINARY_HEADER } else { &[] };
            self.client.replies.copy_data(|out| out.extend(header.iter().chain(&[0xff, 0xff])));
        }
        self.client.replies.copy_done();
        Ok(rows)
    }
}
