//! Runs one statement of any kind. Both protocols end up here.

use std::sync::Arc;

use futures::FutureExt;
use silt_core::error::SqlState;
use silt_core::{Error, ForeignKeys, Result};
use silt_sql::Parameter;
use silt_txn::EffectInFlight;

use super::Session;
use super::block::BlockState;
use super::cursor::ExpectedResult;
use super::portal::StatementOutcome;
use super::prepared::Prepared;
use super::statement::Statement;
use super::variables::{AS_OF, SessionVariables};

/// Where a statement stands among those that the client sent together.
#[derive(Clone, Copy)]
pub(super) struct StatementPosition {
    pub is_first: bool,
    pub is_last: bool,
}

fn copied(rows: u64) -> StatementOutcome {
    StatementOutcome::Done(format!("COPY {rows}").into())
}

impl Session {
    /// Runs a statement up to the point where its rows, if it has any, can be sent.
    ///
    /// Large futures are boxed, so that a cheap statement such as `BEGIN` does not pay for moving them.
    pub(super) async fn perform(
        &mut self,
        statement: &Statement,
        parameters: &[Parameter],
        position: StatementPosition,
        expected: ExpectedResult<'_>,
    ) -> Result<StatementOutcome> {
        self.refuse_if_failed(statement)?;
        if self.client.is_tentative() {
            self.prepare_tentatively(statement).await?;
        }
        let is_alone = position.is_first && position.is_last && self.block.state == BlockState::Implicit;
        let tag = match statement {
            Statement::Empty => "",
            Statement::Query(sql) => {
                let cursor = Box::pin(self.query(sql, parameters)).await?;
                return Ok(StatementOutcome::Rows { cursor, verb: "SELECT" });
            }
            Statement::Write(sql) => return Box::pin(self.write(sql, parameters, position.is_last, expected)).await,
            Statement::Command(sql) => return Box::pin(self.command(sql, position.is_last)).await,
            Statement::Lock { sql, excludes_writers } => {
                if is_alone {
                    self.refuse_outside_block("LOCK TABLE")?;
                }
                if *excludes_writers {
                    return Box::pin(self.lock(sql)).await;
                }
                "LOCK TABLE"
            }
            Statement::CopyIn(sql) => return Ok(copied(Box::pin(self.copy_in(sql)).await?)),
            Statement::Load(sql) => return Ok(copied(Box::pin(self.load(sql, position.is_last)).await?)),
            Statement::CopyOut(sql) => return Ok(copied(Box::pin(self.copy_out(sql, position.is_last)).await?)),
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
            Statement::Set { name, value, is_local } if name == "role" => {
                Box::pin(self.set_role(value.as_deref(), *is_local)).await.map(|()| "SET")?
            }
            Statement::Set { name, value: Some(value), is_local } if name == AS_OF && !value.is_empty() => {
                Box::pin(self.choose_checkpoint(value)).await?;
                self.set(name, Some(value), *is_local).map(|()| "SET")?
            }
            Statement::Reset(Some(name)) if name == "role" => {
                Box::pin(self.set_role(None, false)).await.map(|()| "RESET")?
            }
            Statement::Set { name, value, is_local } => self.set(name, value.as_deref(), *is_local).map(|()| "SET")?,
            Statement::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Statement::Reset(None) => {
                // As in PostgreSQL, this keeps the role.
                let first = Arc::clone(&self.initial_variables);
                let reset = |now: &SessionVariables| {
                    Ok(first.with_role(now.query.role, now.get("role")?, now.get("is_superuser")? == "on"))
                };
                self.change_variables(false, reset).map(|()| "RESET")?
            }
            Statement::Show(name) => {
                if matches!(name.as_deref(), Some("folding" | "expiry" | ForeignKeys::SETTING)) {
                    // The answer is in the catalog, and taking a snapshot brings this node's copy of that up to date.
                    self.client.watch(Box::pin(self.server.engine.log().snapshot())).await?;
                }
                return Ok(StatementOutcome::Rows { cursor: self.show_rows(name.as_deref())?, verb: "SHOW" });
            }
            Statement::DiscardAll => {
                self.refuse_in_block("DISCARD ALL")?;
                Box::pin(self.discard_temporary_tables(position.is_last)).await?;
                self.statements.clear();
                self.current_values.forget();
                self.reset_all().map(|()| "DISCARD ALL")?
            }
            Statement::DiscardSequences => {
                self.current_values.forget();
                "DISCARD SEQUENCES"
            }
            Statement::DiscardTemporary => {
                self.refuse_in_block("DISCARD TEMP")?;
                Box::pin(self.discard_temporary_tables(position.is_last)).await.map(|()| "DISCARD TEMP")?
            }
            Statement::Checkpoint => {
                let role = self.confirmed_role().await?;
                // A client that ends a string with `CHECKPOINT` expects the string's writes to be folded. Anywhere else,
                // they must wait for the statements that follow.
                if self.block.writes.is_some() && position.is_last && self.block.state == BlockState::Implicit {
                    self.client.watch(Box::pin(self.server.transactions.authorize_checkpoint(role))).await?;
                    self.commit_early().await?;
                }
                self.client.watch(Box::pin(self.server.transactions.checkpoint(role))).await.map(|()| "CHECKPOINT")?
            }
            Statement::AlterSystem { folding, expiry, foreign_keys } => {
                self.refuse_in_block("ALTER SYSTEM")?;
                let role = self.confirmed_role().await?;
                let (in_flight, transactions) = (self.follow(EffectInFlight::default()), &self.server.transactions);
                if self.source()?.is_some() {
                    in_flight.note_number();
                }
                let changes = [
                    folding.map(|is_on| transactions.set_folding(role, is_on).boxed()),
                    expiry.map(|is_on| transactions.set_expiry(role, is_on).boxed()),
                    foreign_keys.map(|choice| transactions.set_foreign_keys(role, choice).boxed()),
                ];
                for change in changes.into_iter().flatten() {
                    in_flight.take_effect(change).await.map_err(|error| in_flight.truthful(error))?;
                }
                self.warn_of_lasting_effect("ALTER SYSTEM", position.is_last);
                "ALTER SYSTEM"
            }
            Statement::Prepare { name, type_oids, statement, text_bytes } => {
                let prepared = Prepared::new((**statement).clone(), type_oids.clone());
                Box::pin(self.keep_statement(name.clone(), prepared, *text_bytes)).await.map(|()| "PREPARE")?
            }
            Statement::Execute { name, arguments } => {
                let prepared = self.statement_named(name)?;
                // The protocol's `Parse` can give a name to an `EXECUTE`, even to one of that same name.
                if matches!(prepared.statement, Statement::Execute { .. }) {
                    return Err(Error::unsupported("EXECUTE cannot run another EXECUTE"));
                }
                let arguments = Box::pin(self.arguments(&prepared, arguments.as_ref(), parameters)).await?;
                // As in PostgreSQL, a statement that has no parameters ignores any arguments.
                if ![0, arguments.len()].contains(&prepared.parameter_count()) {
                    let message = format!("wrong number of parameters for prepared statement \"{name}\"");
                    return Err(Error::invalid(SqlState::SYNTAX_ERROR, message));
                }
                return Box::pin(self.perform(&prepared.statement, &arguments, position, expected)).await;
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
                Box::pin(self.declare(name.clone(), cursor)).await.map(|()| "DECLARE CURSOR")?
            }
            Statement::Fetch { name, max_rows } => {
                return Ok(StatementOutcome::Fetch { name: name.clone(), max_rows: *max_rows });
            }
            Statement::Close(closed) => {
                self.portals.retain(|name, _| closed.as_ref().is_some_and(|closed| closed != name));
                "CLOSE CURSOR"
            }
            Statement::Needless(tag @ ("ANALYZE" | "VACUUM")) => {
                if *tag == "ANALYZE" && !is_alone {
                    Box::pin(self.choose_snapshot()).await?;
                }
                self.client
                    .replies
                    .notice(&format!("{tag} does nothing: Silt compacts tables and keeps their statistics by itself"));
                tag
            }
            Statement::Needless(tag) => tag,
        };
        Ok(StatementOutcome::Done(tag.into()))
    }

    /// For a statement that takes effect by itself, in a block that may yet be rolled back. The console reads this code.
    pub(super) fn warn_of_lasting_effect(&mut self, what: &str, is_last: bool) {
        if !is_last || self.block.state != BlockState::Implicit {
            let message = format!("{what} takes effect at once, and a rollback does not undo it");
            self.client.replies.warning(SqlState::ACTIVE_TRANSACTION, &message);
        }
    }

    fn reset_all(&mut self) -> Result<()> {
        let first = Arc::clone(&self.initial_variables);
        self.change_variables(false, |_| Ok(Arc::clone(&first)))
    }
}
