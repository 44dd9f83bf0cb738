//! What each statement does.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::Maintenance;
use silt_query::{Query, ResultColumn, Sql};
use silt_sql::Parameter;
use silt_sql::types::output::Printer;
use silt_txn::Transaction;

use super::block::BlockState;
use super::cursor::ResultCursor;
use super::extended::Prepared;
use super::statement::Statement;
use super::{Session, resend, variables};
use crate::wire::Formats;

/// How often an interrupted write looks again at whether it may be stopped.
const RECHECK: Duration = Duration::from_millis(10);

/// Where a statement stands among those that the client sent together.
#[derive(Clone, Copy)]
pub(super) struct StatementPosition {
    pub is_first: bool,
    pub is_last: bool,
}

pub(super) enum StatementOutcome {
    /// It is finished, and this is its tag.
    Done(Cow<'static, str>),
    /// Its tag is the verb, and then for most the count of rows.
    Rows { cursor: ResultCursor, verb: &'static str },
    /// Rows of the portal of this name.
    Fetch { name: String, max_rows: u64 },
}

impl Session {
    pub(super) async fn perform(
        &mut self,
        statement: &Statement,
        parameters: &[Parameter],
        place: StatementPosition,
    ) -> Result<StatementOutcome> {
        self.refuse_if_failed(statement)?;
        let is_alone = place.is_first && place.is_last && self.block.state == BlockState::Implicit;
        let tag = match statement {
            Statement::Empty => "",
            Statement::Query(sql) => {
                return Ok(StatementOutcome::Rows {
                    cursor: Box::pin(self.query(sql, parameters)).await?,
                    verb: "SELECT",
                });
            }
            // Boxed, so that a `BEGIN` does not pay for moving their large futures.
            Statement::Write(sql) => return Box::pin(self.write(sql, parameters, place)).await,
            Statement::CopyIn(sql) => return Ok(copied(Box::pin(self.copy_in(sql)).await?)),
            Statement::CopyOut(sql) => return Ok(copied(Box::pin(self.copy_out(sql)).await?)),
            Statement::Begin(modes) => self.begin(*modes).map(|()| "BEGIN")?,
            Statement::Commit | Statement::Rollback => {
                if self.block.state == BlockState::Implicit {
                    self.client.replies.warning(SqlState::NO_TRANSACTION, "there is no transaction in progress");
                }
                if *statement == Statement::Commit && self.block.state != BlockState::Failed {
                    self.commit().await.map(|()| "COMMIT")?
                } else {
                    self.rollback();
                    "ROLLBACK"
                }
            }
            Statement::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT")?,
            Statement::Release(name) => self.release(name).map(|()| "RELEASE")?,
            Statement::RollbackTo(name) => self.roll_back_to(name).map(|()| "ROLLBACK")?,
            Statement::SetTransaction(modes) => self.set_modes(*modes).map(|()| "SET")?,
            Statement::SetDefaults(modes) => {
                if let Some(level) = modes.isolation {
                    self.set("default_transaction_isolation", Some(level.name()), false)?;
                }
                if let Some(read_only) = modes.read_only {
                    self.set("default_transaction_read_only", Some(&read_only.to_string()), false)?;
                }
                "SET"
            }
            Statement::Set { is_local: true, .. } if is_alone => {
                self.client
                    .replies
                    .warning(SqlState::NO_TRANSACTION, "SET LOCAL can only be used in transaction blocks");
                "SET"
            }
            Statement::Set { name, value, is_local } => self.set(name, value.as_deref(), *is_local).map(|()| "SET")?,
            Statement::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Statement::Reset(None) => self.reset_all().map(|()| "RESET")?,
            Statement::Show(name) => {
                if name.as_deref() == Some("folding") {
                    // Brings this node's catalog up to date.
                    self.client.watch(Box::pin(self.server.engine.log().snapshot())).await?;
                }
                return Ok(StatementOutcome::Rows { cursor: self.shown(name.as_deref())?, verb: "SHOW" });
            }
            Statement::DiscardAll => {
                self.refuse_in_block("DISCARD ALL")?;
                self.statements.clear();
                self.reset_all().map(|()| "DISCARD ALL")?
            }
            Statement::Checkpoint => {
                // `INSERT …; CHECKPOINT` in one string means to fold that insert.
                if self.block.writes.is_some() {
                    self.commit_if_implicit().await?;
                }
                self.client.watch(Box::pin(self.server.engine.log().fold_everything())).await.map(|()| "CHECKPOINT")?
            }
            Statement::SetFolding(folding) => {
                self.refuse_in_block("ALTER SYSTEM")?;
                Box::pin(self.server.engine.log().propose(Maintenance::SetFolding(*folding)))
                    .await
                    .map(|_| "ALTER SYSTEM")?
            }
            Statement::Prepare { name, types, statement } => {
                let prepared = Prepared::new((**statement).clone(), types.iter().map(|ty| ty.oid()).collect());
                self.keep_statement(name.clone(), prepared).map(|()| "PREPARE")?
            }
            Statement::Execute { name, arguments } => {
                let prepared = self.statement_named(name)?;
                let arguments = Box::pin(self.arguments(&prepared, arguments.as_ref(), parameters)).await?;
                return Box::pin(self.perform(&prepared.statement, &arguments, place)).await;
            }
            Statement::Deallocate(Some(name)) => {
                self.statement_named(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            Statement::Deallocate(None) => {
                self.statements.retain(|name, _| name.is_empty());
                "DEALLOCATE ALL"
            }
            Statement::Declare { name, query } => {
                let cursor = Box::pin(self.query(query, parameters)).await?;
                self.declare(name.clone(), cursor).map(|()| "DECLARE CURSOR")?
            }
            Statement::Fetch { name, max_rows } => {
                return Ok(StatementOutcome::Fetch { name: name.clone(), max_rows: *max_rows });
            }
            Statement::Close(closed) => {
                self.portals.retain(|name, _| closed.as_ref().is_some_and(|closed| closed != name));
                "CLOSE CURSOR"
            }
            Statement::Needless(tag) => tag,
        };
        Ok(StatementOutcome::Done(tag.into()))
    }

    pub(super) fn refuse_if_failed(&self, statement: &Statement) -> Result<()> {
        if self.block.state != BlockState::Failed
            || matches!(
                statement,
                Statement::Commit | Statement::Rollback | Statement::RollbackTo(_) | Statement::Empty
            )
        {
            return Ok(());
        }
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        Err(Error::invalid(SqlState::FAILED_TRANSACTION, message))
    }

    fn refuse_in_block(&self, what: &str) -> Result<()> {
        match self.block.state {
            BlockState::Implicit => Ok(()),
            _ => Err(Error::invalid(
                SqlState::ACTIVE_TRANSACTION,
                format!("{what} cannot run inside a transaction block"),
            )),
        }
    }

    fn reset_all(&mut self) -> Result<()> {
        let first = Arc::clone(&self.first_values);
        self.change_values(false, |_| Ok(Arc::clone(&first)))
    }

    pub(super) fn shown(&self, name: Option<&str>) -> Result<ResultCursor> {
        let Some(name) = name else {
            let (names, values) = self.values.all().iter().map(|(name, value)| (&**name, &**value)).unzip();
            return Ok(ResultCursor::of_text(vec![("name", names), ("setting", values)]));
        };
        let folding = || if self.server.engine.log().latest().catalog.folding { "on" } else { "off" }.to_owned();
        let value = if name == "folding" { folding() } else { self.show(name)? };
        Ok(ResultCursor::of_text(vec![(variables::heading(name), vec![&value])]))
    }

    pub(super) async fn request(&mut self, sql: &Arc<str>, parameters: &[Parameter]) -> Result<Query> {
        let scope = Box::pin(self.scope(sql)).await?;
        let settings = Arc::clone(&self.values.query);
        Ok(Query { sql: Sql::Text(Arc::clone(sql)), parameters: parameters.to_vec(), settings, scope })
    }

    pub(super) async fn query(&mut self, sql: &Arc<str>, parameters: &[Parameter]) -> Result<ResultCursor> {
        let query = self.request(sql, parameters).await?;
        ResultCursor::new(self.client.watch(self.server.engine.run(query)).await?, &self.values.query.time_zone)
    }

    /// The values in the parentheses of an `EXECUTE`.
    async fn arguments(
        &mut self,
        prepared: &Prepared,
        sql: Option<&Arc<str>>,
        parameters: &[Parameter],
    ) -> Result<Vec<Parameter>> {
        let Some(sql) = sql else { return Ok(Vec::new()) };
        let query = self.request(sql, parameters).await?;
        let mut rows = self.client.watch(self.server.engine.run(query)).await?;
        let row = self.client.watch(rows.try_next()).await?.ok_or_else(|| Error::internal("VALUES gave no row"))?;
        let arguments = rows.columns().iter().zip(row.columns()).enumerate().map(|(index, (column, value))| {
            let printer = Printer::new(column.ty, value, &self.values.query.time_zone)?;
            let mut text = Vec::new();
            let bytes = (!printer.is_null(0)).then(|| printer.text(0, &mut text)).map(|()| Bytes::from(text));
            Ok(Parameter { ty: prepared.parameter_type(index).or(Some(column.ty)), binary: false, bytes })
        });
        arguments.collect()
    }

    async fn write(
        &mut self,
        sql: &str,
        parameters: &[Parameter],
        place: StatementPosition,
    ) -> Result<StatementOutcome> {
        if self.block.resent.is_none() {
            let writes = self.take_writes()?;
            match self.add_write(writes, sql, parameters, place).await {
                Err(error) => self.excuse(error).await?,
                done => return done,
            }
        }
        Ok(StatementOutcome::Done(resend::tag_of(sql).into()))
    }

    async fn add_write(
        &mut self,
        mut writes: Transaction,
        sql: &str,
        parameters: &[Parameter],
        place: StatementPosition,
    ) -> Result<StatementOutcome> {
        let settings = Arc::clone(&self.values.query);
        let done = if place.is_last && self.block.state == BlockState::Implicit {
            if let Some(source) = self.source()? {
                writes.set_source(source);
            }
            let is_committing = writes.commit_in_flight();
            let sql_writer = &self.server.sql_writer;
            let mut work = pin!(sql_writer.execute_and_commit(writes, sql, parameters, &settings));
            let mut finished = false;
            let until_finished = async {
                let outcome = work.as_mut().await;
                finished = true;
                outcome
            };
            let outcome = self.client.watch(until_finished).await;
            // While the log is deciding, we cannot say that nothing was written.
            let done = 'decided: {
                while !finished && is_committing.load(Ordering::Relaxed) {
                    if let Ok(outcome) = tokio::time::timeout(RECHECK, work.as_mut()).await {
                        break 'decided outcome;
                    }
                }
                outcome
            }?;
            self.block.forget_source();
            done
        } else {
            let done = self.client.watch(self.server.sql_writer.execute(&mut writes, sql, parameters, &settings)).await;
            self.block.writes = Some(writes);
            done?
        };
        if let Some(notice) = &done.notice {
            self.client.replies.notice(notice);
        }
        Ok(match done.returned {
            Some(rows) => {
                StatementOutcome::Rows { cursor: ResultCursor::of_returned(rows, &settings.time_zone), verb: done.verb }
            }
            None => StatementOutcome::Done(done.tag().into()),
        })
    }

    pub(super) fn columns_of<'a>(&'a self, outcome: &'a StatementOutcome) -> Option<&'a [ResultColumn]> {
        match outcome {
            StatementOutcome::Done(_) => None,
            StatementOutcome::Rows { cursor, .. } => Some(&cursor.columns),
            StatementOutcome::Fetch { name, .. } => self.declared_columns(name),
        }
    }

    /// Sends its rows, if it has any. Returns its tag, or `None` if it stopped at `max_rows`.
    pub(super) async fn send(
        &mut self,
        outcome: &mut StatementOutcome,
        formats: &Formats,
        max_rows: u64,
    ) -> Result<Option<Cow<'static, str>>> {
        self.has_rows_to_send |= !matches!(outcome, StatementOutcome::Done(_));
        Ok(match outcome {
            StatementOutcome::Done(tag) => Some(tag.clone()),
            StatementOutcome::Rows { cursor, verb } => match cursor.send(&mut self.client, formats, max_rows).await? {
                rows if rows == max_rows && max_rows > 0 => None,
                _ if *verb == "SHOW" => Some((*verb).into()),
                rows => Some(format!("{verb} {rows}").into()),
            },
            StatementOutcome::Fetch { name, max_rows } => {
                Some(format!("FETCH {}", self.fetch(name, formats, *max_rows).await?).into())
            }
        })
    }
}

fn copied(rows: u64) -> StatementOutcome {
    StatementOutcome::Done(format!("COPY {rows}").into())
}
