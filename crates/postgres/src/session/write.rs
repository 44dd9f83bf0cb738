//! Statements that write, and the commit of their block.
//!
//! A write usually only adds to its block's write set. If it is the last statement of an implicit block, the transaction
//! manager runs and commits it in one call, so that it can run the statement again after a conflict.
//!
//! An error tells the client that nothing was written. So all that can refuse a statement comes before its commit, and
//! after that it either succeeds or ends the session.

use std::time::Duration;

use futures::FutureExt;
use silt_core::Result;
use silt_log::SourcePosition;
use silt_sql::Parameter;
use silt_statements::{Done, Returned};
use silt_txn::{EffectInFlight, Transaction};
use tokio::time::timeout;

use super::block::BlockState;
use super::cursor::{ExpectedResult, ResultCursor};
use super::portal::StatementOutcome;
use super::words::StatementWords;
use super::{Session, resend};

/// How often a cancelled write checks whether its commit is still in flight.
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Session {
    /// Runs DML or DDL. `is_last` says that the client sent no more statements with this one.
    pub(super) async fn write(
        &mut self,
        sql: &str,
        parameters: &[Parameter],
        is_last: bool,
        expected: ExpectedResult<'_>,
    ) -> Result<StatementOutcome> {
        if self.block.resent.is_none() {
            let hides_rows = self.hides_returned_rows(sql).await?;
            let writes = self.take_writes()?;
            self.block.has_run_write = true;
            let done = if is_last && self.block.state == BlockState::Implicit {
                self.write_and_commit(writes, sql, Some((parameters, expected))).await
            } else {
                self.add_write(writes, sql, parameters).await
            };
            match done {
                Ok(mut done) => {
                    done.returned.iter_mut().filter(|_| hides_rows).for_each(Returned::drop_rows);
                    return Ok(self.outcome_of(done));
                }
                Err(error) => self.fail_unless_resend(error).await?,
            }
        }
        // The block is a resend, so the write is skipped.
        Ok(StatementOutcome::Done(resend::tag_of(sql).into()))
    }

    /// Runs a [`Statement::Command`](super::statement::Statement::Command).
    pub(super) async fn command(&mut self, sql: &str, is_last: bool) -> Result<StatementOutcome> {
        self.block.has_run_write = true;
        self.run_command(sql, is_last).await
    }

    async fn run_command(&mut self, sql: &str, is_last: bool) -> Result<StatementOutcome> {
        if self.block.resent.is_none() {
            let mut writes = self.take_writes()?;
            let done = if is_last && self.block.state == BlockState::Implicit {
                self.write_and_commit(writes, sql, None).await
            } else {
                let work = self.server.sql_writer.execute_command(&mut writes, sql, &self.variables.query);
                let done = self.client.watch(work).await;
                self.block.writes = Some(writes);
                done
            };
            match done {
                Ok(done) => return Ok(self.outcome_of(done)),
                Err(error) => self.fail_unless_resend(error).await?,
            }
        }
        Ok(StatementOutcome::Done(StatementWords::new(sql).next().unwrap_or_default().to_uppercase().into()))
    }

    /// Runs a `LOCK` that keeps writers out. As in PostgreSQL, it does not choose the snapshot of a `REPEATABLE READ` block.
    pub(super) async fn lock(&mut self, sql: &str) -> Result<StatementOutcome> {
        let has_only_locked = self.block.writes.is_none() || self.block.has_only_locked;
        let had_snapshot = self.block.writes.as_ref().and_then(Transaction::repeated_snapshot).is_some();
        let locked = self.run_command(sql, false).await;
        if let Some(writes) = self.block.writes.as_mut().filter(|_| !had_snapshot) {
            writes.forget_repeated_snapshot();
        }
        self.block.has_only_locked = has_only_locked;
        locked
    }

    async fn add_write(&mut self, mut writes: Transaction, sql: &str, parameters: &[Parameter]) -> Result<Done> {
        let settings = self.statement_settings();
        let work = self.server.sql_writer.execute(&mut writes, sql, parameters, &settings);
        let done = self.client.watch(work).await;
        self.block.writes = Some(writes);
        done
    }

    /// A command has no `parameters`, and no result that could be other than expected.
    async fn write_and_commit(
        &mut self,
        mut writes: Transaction,
        sql: &str,
        parameters: Option<(&[Parameter], ExpectedResult<'_>)>,
    ) -> Result<Done> {
        self.refuse_if_renumbered().await?;
        if let Some(source) = self.source()? {
            self.note_resent_ddl(writes.role(), &source, Some(sql)).await?;
            self.number(&mut writes, source);
        }
        let settings = self.statement_settings();
        let in_flight = self.follow(writes.in_flight());
        let mut work = match parameters {
            Some((parameters, expected)) => {
                let (zone, budgets) = (&settings.time_zone, self.client.budgets.clone());
                let check = move |done: &Done| expected.check_returned(done.returned.as_ref(), zone, &budgets);
                self.server.sql_writer.execute_check_and_commit(writes, sql, parameters, &settings, check).boxed()
            }
            None => self.server.sql_writer.execute_command_and_commit(writes, sql, &settings).boxed(),
        };
        self.activity.begin_commit();
        let mut is_finished = false;
        let until_finished = async {
            let done = work.as_mut().await;
            is_finished = true;
            done
        };
        let mut done = self.client.watch(until_finished).await;
        // The statement may have been cancelled, or have timed out, while the log was deciding on its commit. Reporting
        // that would claim that nothing was written, so wait for the decision instead.
        if !is_finished && let Err(error) = &done {
            in_flight.interrupt(error.clone());
        }
        while !is_finished && in_flight.is_set() {
            if let Ok(decided) = timeout(COMMIT_POLL_INTERVAL, work.as_mut()).await {
                done = decided;
                is_finished = true;
            }
        }
        let done = done.map_err(|error| in_flight.truthful(error));
        self.activity.end_commit(done.as_ref().err());
        if done.is_ok() {
            self.block.forget_source();
            self.has_committed = true;
            self.client.stop_interrupting();
        }
        done
    }

    /// Call this before a statement can take effect, so that a termination is not reported as a refusal.
    pub(super) fn follow(&mut self, in_flight: EffectInFlight) -> EffectInFlight {
        self.in_flight.insert(in_flight).clone()
    }

    fn number(&self, writes: &mut Transaction, source: SourcePosition) {
        writes.set_source(source);
        if let Some(error) = self.error_if_resent() {
            writes.fail_if_resent(error);
        }
    }

    /// Commits an implicit block before its last statement runs.
    pub(super) async fn commit_early(&mut self) -> Result<()> {
        self.commit().await?;
        self.has_committed = true;
        Ok(())
    }

    fn outcome_of(&mut self, done: Done) -> StatementOutcome {
        if let Some(notice) = &done.notice {
            self.client.replies.notice(notice);
        }
        self.block.tags_of_repeats = done.tags_of_repeats();
        match done.returned {
            Some(rows) => {
                let cursor = ResultCursor::of_returned(rows, &self.variables.query.time_zone);
                StatementOutcome::Rows { cursor, verb: done.verb }
            }
            None => StatementOutcome::Done(done.tag().into()),
        }
    }

    pub(super) async fn commit_if_implicit(&mut self) -> Result<()> {
        if self.block.state == BlockState::Implicit { self.commit().await } else { Ok(()) }
    }

    /// Commits the block, which ends even if that fails. A cancellation does not interrupt the commit, because only the log
    /// can say how it ended.
    pub(super) async fn commit(&mut self) -> Result<()> {
        self.activity.begin_commit();
        let committed = Box::pin(self.commit_writes()).await;
        self.activity.end_commit(committed.as_ref().err());
        self.end(committed.is_ok());
        committed
    }

    async fn commit_writes(&mut self) -> Result<()> {
        let source = self.source()?;
        if self.block.resent.is_some() {
            // Under another sequence number, the writes that were skipped would be acknowledged and lost.
            if source != self.block.resent {
                return Err(resend::renumbered());
            }
            self.has_ended_resend = true;
            return Ok(());
        }
        self.refuse_if_renumbered().await?;
        let Some(source) = source else {
            return match self.block.writes.take() {
                Some(writes) => {
                    self.follow(writes.in_flight());
                    writes.commit().await
                }
                None => Ok(()),
            };
        };
        // A numbered transaction is committed even if it wrote nothing, so that its sequence number is used up.
        let mut writes = self.take_writes()?;
        self.note_resent_ddl(writes.role(), &source, None).await?;
        self.number(&mut writes, source);
        self.follow(writes.in_flight());
        match writes.commit().await {
            Ok(()) => Ok(()),
            // The first sending may have committed while this one was repairing a conflict.
            Err(error) => self.fail_unless_resend(error).await,
        }
    }
}
