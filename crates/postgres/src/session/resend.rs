//! A resend whose statements no longer work.
//!
//! Usually only the log notices a resend, at its commit. But the first sending may have made the second impossible:
//!
//! ```text
//! sequence 7: ALTER TABLE t ADD COLUMN x INT      committed, and the reply is lost
//! sequence 7: ALTER TABLE t ADD COLUMN x INT      42701, for ever
//! ```
//!
//! So when a numbered transaction's write fails, the log is asked. If the number has been committed,
//! that write and the rest are skipped, and each reports no rows.
//!
//! The log is also asked before a `RETURNING`, because a resend would return rows that it does not write, with generated
//! keys that no row has. So a resend returns none, and a transaction that has returned some is never acknowledged as one.
//! A `SELECT` of `currval`, `lastval` or `setval` after a write gives the same keys, and counts as a `RETURNING`.
//!
//! It is asked before a query of a table that the block has written, too. A resend would otherwise see its changes twice, once
//! from each sending, which is a state that the database never has. So it reads such a table as it is committed.

use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result};

use silt_log::SourcePosition;
use silt_txn::Transaction;

use super::Session;
use super::statement::uses_sequence;
use super::words::StatementWords;

const RETURNING: &str = "returning";

/// What a block has shown of its own writes so far.
#[derive(Default)]
pub(super) struct ReturningState {
    /// Whose position the log was last asked about, which it was, and whether it had been committed.
    asked: Option<(RoleId, SourcePosition, bool)>,
    has_returned_rows: bool,
    has_hidden_rows: bool,
}

impl Session {
    /// Call this before a write. Says whether it has a `RETURNING` that must give no rows, because the block is a resend.
    pub(super) async fn hides_returned_rows(&mut self, sql: &str) -> Result<bool> {
        let has_written = self.block.writes.as_ref().is_some_and(|writes| !writes.is_empty());
        if !(has_returning(sql) || has_written && reads_generated_key(sql)) {
            return Ok(false);
        }
        self.is_resend_before_rows().await
    }

    /// Call this before a query that would see the block's writes. Says whether it must not, because the block is a resend.
    pub(super) async fn hides_own_writes(&mut self) -> Result<bool> {
        // Until it has a number it is a transaction like any other, which may yet be rolled back.
        if matches!(self.source(), Ok(Some(_))) { self.is_resend_before_rows().await } else { Ok(false) }
    }

    /// Whether the block is a resend. This notes whether the client is therefore shown its writes.
    async fn is_resend_before_rows(&mut self) -> Result<bool> {
        let is_resend = self.is_known_resend().await?;
        self.block.returning.has_returned_rows |= !is_resend;
        self.block.returning.has_hidden_rows |= is_resend;
        Ok(is_resend)
    }

    /// Call this before a commit. Writes that were hidden from the client must not take effect under another number, or none.
    pub(super) async fn refuse_if_renumbered(&mut self) -> Result<()> {
        if self.block.returning.has_hidden_rows && !self.is_known_resend().await? { Err(renumbered()) } else { Ok(()) }
    }

    /// The role whose source numbers the block. Each role has its own sources, and `SET ROLE` may come after a write.
    fn source_owner(&self) -> RoleId {
        self.block.writes.as_ref().map_or_else(|| self.role(), Transaction::role)
    }

    /// Whether the block's number had been committed when the log was first asked about it.
    async fn is_known_resend(&mut self) -> Result<bool> {
        let role = self.source_owner();
        Ok(match (self.source().ok().flatten(), &self.block.returning.asked) {
            (None, _) => false,
            (Some(source), Some((owner, asked, is_resend))) if role == *owner && source == *asked => *is_resend,
            (Some(source), _) => {
                let asking = Box::pin(self.server.transactions.is_resend(role, source.clone()));
                let is_resend = self.client.watch(asking).await?;
                self.block.returning.asked = Some((role, source, is_resend));
                is_resend
            }
        })
    }

    /// Call this before a numbered commit, so that the history does not list a resend's DDL as a change. The commit cannot
    /// tell: it gets the same answer when the log has lost its first reply. `last` is a write that commits as it runs.
    pub(super) async fn note_resent_ddl(
        &mut self,
        role: RoleId,
        source: &SourcePosition,
        last: Option<&str>,
    ) -> Result<()> {
        let may_be_ddl = |sql| !StatementWords::new(sql).eat_any(&["insert", "update", "delete", "merge", "with"]);
        if (self.activity.savepoint() > 0 || last.is_some_and(may_be_ddl))
            && self.client.watch(Box::pin(self.server.transactions.is_resend(role, source.clone()))).await?
        {
            self.activity.close_ddl();
            self.has_ended_resend = true;
        }
        Ok(())
    }

    /// What the block must fail with if it turns out to be a resend after all.
    pub(super) fn error_if_resent(&self) -> Option<Error> {
        let message = "this sequence number has been committed, so the rows that were returned may not be those stored";
        self.block.returning.has_returned_rows.then(|| match self.block.returning.asked {
            // The log had not seen it when it was asked, so it may even have been this sending that committed.
            Some(_) => Error::outcome_unknown(message),
            None => Error::invalid(SqlState::OUT_OF_SEQUENCE, message)
                .with_hint("Set silt.source and silt.sequence before the first write."),
        })
    }

    /// What to say in place of this error, if a resend has asked for a table or a column that only its first sending had. No rows
    /// would be right, so its client is told that the transaction has committed.
    pub(super) fn refusal_of_resend(&self, error: &Error) -> Option<Error> {
        // The block may have been given another number since, which its client must not skip.
        let present = (self.source_owner(), self.source().ok().flatten()?);
        let is_resend = self.block.resent.as_ref() == Some(&present.1)
            || matches!(&self.block.returning.asked, Some((role, source, true)) if (role, source) == (&present.0, &present.1));
        (is_resend && [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN].contains(&error.sql_state())).then(|| {
            let message = format!(
                "this sequence number has been committed, and a resend cannot run this query: {}",
                error.message
            );
            Error::unsupported(message).with_hint("Roll back, and go on with the next number.")
        })
    }

    /// Returns a write's error, unless the block turns out to be a resend. In that case its writes are dropped.
    pub(super) async fn fail_unless_resend(&mut self, error: Error) -> Result<()> {
        let would_recur = matches!(error.kind, ErrorKind::Invalid(code) if code != SqlState::CANCELLED);
        let role = self.source_owner();
        if would_recur
            && !self.client.is_broken()
            && let Ok(Some(source)) = self.source()
            && self.client.watch(Box::pin(self.server.transactions.is_resend(role, source.clone()))).await?
        {
            if let Some(error) = self.error_if_resent() {
                return Err(error);
            }
            self.block.writes = None;
            self.activity.close_ddl();
            self.block.resent = Some(source);
            return Ok(());
        }
        Err(error)
    }
}

pub(super) fn renumbered() -> Error {
    let message = "silt.source and silt.sequence were changed after the transaction was taken for a resend";
    Error::invalid(SqlState::INVALID_PARAMETER, message)
}

fn has_returning(sql: &str) -> bool {
    // Few writes have the word at all, and searching for it is quicker than splitting a long statement into words.
    let has_word = sql.as_bytes().windows(RETURNING.len()).any(|it| it.eq_ignore_ascii_case(RETURNING.as_bytes()));
    has_word && StatementWords::new(sql).find_outermost(&[RETURNING]).is_some()
}

fn reads_generated_key(sql: &str) -> bool {
    uses_sequence(sql) && StatementWords::new(sql).find_outermost(&["currval", "lastval", "setval"]).is_some()
}

/// The tag of a write that was skipped.
pub(super) fn tag_of(sql: &str) -> String {
    let mut words = StatementWords::new(sql);
    match words.find_outermost(&["INSERT", "UPDATE", "DELETE", "MERGE", "TRUNCATE", "CREATE", "ALTER", "DROP"]) {
        Some("INSERT") => "INSERT 0 0".to_owned(),
        Some(verb @ ("UPDATE" | "DELETE" | "MERGE")) => format!("{verb} 0"),
        verb => format!("{} {}", verb.unwrap_or_default(), words.find_outermost(&["TABLE", "VIEW"]).unwrap_or("TABLE")),
    }
}

/// How many parameters a write has, without planning it.
pub(super) fn parameters_in(sql: &str) -> usize {
    StatementWords::new(sql).filter_map(|word| word.strip_prefix('$')?.parse::<u16>().ok()).max().unwrap_or(0).into()
}
