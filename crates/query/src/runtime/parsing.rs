//! The node's budget for syntax trees.
//!
//! A tree is about a hundred times the size of its text, so a few hundred clients that each send a long `VALUES` list would
//! fill any node. Its blocks are small and nothing can interrupt the parser, so its size is estimated and reserved first.

use std::sync::Arc;
use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::stall::waiting_for;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What one token costs, in the list of tokens and in the tree together.
const TOKEN_BYTES: u64 = 200;
/// The text is copied for the parser, into the tokens, and into the tree.
const TEXT_COPIES: u64 = 3;
/// A tree no larger than this counts as part of its connection.
const FREE_BYTES: u64 = 64 << 10;
const MAX_WAIT: Duration = Duration::from_secs(30);

pub(crate) struct ParseBudget {
    /// Each permit is one KiB.
    free: Arc<Semaphore>,
    limit_kib: u32,
}

/// Room for one statement's syntax tree, which is given back when this is dropped.
pub struct ParsePermit {
    _held: Option<OwnedSemaphorePermit>,
}

impl ParseBudget {
    pub(crate) fn new(limit_bytes: u64) -> Self {
        let limit_kib = u32::try_from(limit_bytes >> 10).unwrap_or(u32::MAX);
        Self { free: Arc::new(Semaphore::new(limit_kib as usize)), limit_kib }
    }

    pub(crate) async fn reserve(&self, sql: &str) -> Result<ParsePermit> {
        let bytes = tree_bytes(sql);
        if bytes <= FREE_BYTES {
            return Ok(ParsePermit { _held: None });
        }
        let Some(kib) = u32::try_from(bytes >> 10).ok().filter(|&kib| kib <= self.limit_kib) else {
            let message = "the statement is too long for this node's memory: divide it, or use COPY";
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        };
        let acquired = waiting_for(|| "memory to parse in".to_owned(), self.free.clone().acquire_many_owned(kib));
        match tokio::time::timeout(MAX_WAIT, acquired).await {
            Ok(permit) => Ok(ParsePermit { _held: permit.ok() }),
            Err(_) => Err(Error::over_budget("other long statements fill this node's memory; nothing was written")),
        }
    }
}

/// Estimates the memory that parsing takes. A word, a number or a quoted string is one token, and so is any other character.
fn tree_bytes(sql: &str) -> u64 {
    let mut tokens = 0;
    let mut is_quoted = false;
    let mut was_in_token = false;
    for byte in sql.bytes() {
        is_quoted ^= byte == b'\'';
        let is_in_token =
            is_quoted || byte == b'\'' || byte == b'_' || !byte.is_ascii() || byte.is_ascii_alphanumeric();
        tokens += u64::from(!(is_in_token && was_in_token));
        was_in_token = is_in_token;
    }
    tokens * TOKEN_BYTES + sql.len() as u64 * TEXT_COPIES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_tokens_wait_or_are_refused_but_one_long_string_fits() {
        let budget = ParseBudget::new(1 << 20);
        let values = |rows| format!("VALUES {}", "(1),".repeat(rows));
        let refusal = async |sql: &str| budget.reserve(sql).await.err().map(|error| format!("{:?}", error.sql_state()));
        assert_eq!(refusal(&format!("SELECT '{}'", values(10_000))).await, None);
        assert_eq!(refusal(&values(10_000)).await.unwrap(), "54000");
        let _held = budget.reserve(&values(1000)).await.unwrap();
        assert_eq!(refusal(&values(1000)).await.unwrap(), "53000");
    }
}
