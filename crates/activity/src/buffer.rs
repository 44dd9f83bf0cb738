//! The statements that wait to be written to the history.
//!
//! The less a statement matters, the sooner the buffer counts as full for it. So a flood of errors cannot hide who dropped a table.

use std::sync::Arc;
use std::time::Duration;

use silt_core::error::SqlState;
use silt_query::StatementReceipt;

use crate::session::SessionReport;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordReason {
    Ddl,
    /// DDL that was rolled back.
    Undone,
    Failed,
    Slow,
    Sample,
}

impl RecordReason {
    pub const ALL: [Self; 5] = [Self::Ddl, Self::Undone, Self::Failed, Self::Slow, Self::Sample];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ddl => "ddl",
            Self::Undone => "undone",
            Self::Failed => "failed",
            Self::Slow => "slow",
            Self::Sample => "sample",
        }
    }

    pub fn share_of(self, buffer_bytes: usize) -> usize {
        let eighths = match self {
            Self::Ddl => 8,
            Self::Slow => 7,
            Self::Failed | Self::Undone => 6,
            Self::Sample => 4,
        };
        buffer_bytes / 8 * eighths
    }
}

pub(crate) struct RecordedStatement {
    /// The key of its row.
    pub id: i64,
    pub reason: RecordReason,
    pub session: SessionReport,
    pub role: Option<String>,
    pub login: Option<String>,
    pub took: Duration,
    pub receipt: Arc<StatementReceipt>,
    pub tag: Option<String>,
    pub sql_state: Option<SqlState>,
    pub error: Option<String>,
}

pub(crate) fn new_id() -> i64 {
    rand::random_range(1..i64::MAX)
}

/// About what the short texts of one statement take together.
const NAMES_BYTES: usize = 128;

impl RecordedStatement {
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + NAMES_BYTES + self.session.work.text.len() + self.error.as_ref().map_or(0, String::len)
    }
}

#[derive(Default)]
pub(crate) struct StatementBuffer {
    pub statements: Vec<RecordedStatement>,
    pub size_bytes: usize,
    pub dropped: u64,
}

impl StatementBuffer {
    pub fn push(&mut self, statement: RecordedStatement) {
        self.size_bytes += statement.size_bytes();
        self.statements.push(statement);
    }
}
