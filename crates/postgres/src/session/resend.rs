//! A resend whose statements no longer work.
//!
//! Usually only the log notices a resend, at its commit. But the first sending may have made the second impossible:
//!
//! ```text
//! sequence 7: ALTER TABLE t ADD COLUMN x INT      committed, and the reply is lost
//! sequence 7: ALTER TABLE t ADD COLUMN x INT      42701, for ever
//! ```
//!
//! So when a numbered transaction's write fails, and only then, the log is asked. If the number has been committed,
//! that write and the rest are skipped, and each reports no rows.

use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result};

use super::Session;
use super::words::StatementWords;

impl Session {
    /// Returns a write's error, unless the block turns out to be a resend. In that case its writes are dropped.
    pub(super) async fn fail_unless_resend(&mut self, error: Error) -> Result<()> {
        let would_recur = matches!(error.kind, ErrorKind::Invalid(code) if code != SqlState::CANCELLED);
        let role = self.role();
        if would_recur
            && !self.client.is_broken()
            && let Ok(Some(source)) = self.source()
            && self.client.watch(Box::pin(self.server.transactions.is_resend(role, source.clone()))).await?
        {
            self.block.writes = None;
            self.block.resent = Some(source);
            return Ok(());
        }
        Err(error)
    }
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
