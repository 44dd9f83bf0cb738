//! The records that a session holds back, until it knows what became of their statements.

use std::sync::atomic::Ordering;

use crate::buffer::RecordedStatement;
use crate::history::QueryHistory;

/// A session may always hold so many, so that another's long transaction cannot hide what it does.
const FREE_STATEMENTS: usize = 16;

/// Beyond those few, all sessions together may hold as much as the history's buffer.
pub(crate) struct HeldStatements {
    history: QueryHistory,
    statements: Vec<RecordedStatement>,
}

impl HeldStatements {
    pub fn new(history: &QueryHistory) -> Self {
        Self { history: history.clone(), statements: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.statements.len()
    }

    pub fn push(&mut self, statement: RecordedStatement) {
        let held_bytes = self.history.held_bytes();
        if self.count() < FREE_STATEMENTS || held_bytes.load(Ordering::Relaxed) < self.history.settings().buffer_bytes {
            held_bytes.fetch_add(statement.size_bytes(), Ordering::Relaxed);
            self.statements.push(statement);
        } else {
            self.history.count_dropped();
        }
    }

    /// Gives up all but the first `kept`.
    pub fn take_after(&mut self, kept: usize) -> Vec<RecordedStatement> {
        let taken = if kept == 0 {
            std::mem::take(&mut self.statements)
        } else {
            self.statements.split_off(kept.min(self.count()))
        };
        for statement in &taken {
            self.history.held_bytes().fetch_sub(statement.size_bytes(), Ordering::Relaxed);
        }
        taken
    }
}

impl Drop for HeldStatements {
    fn drop(&mut self) {
        self.take_after(0);
    }
}
