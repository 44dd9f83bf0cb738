//! Runs a transaction that has arrived whole without waiting for a snapshot.
//!
//! ```text
//! BEGIN; SET LOCAL …    COPY a    data    COPY b    data    COMMIT
//! ```
//!
//! Its client has been told nothing yet, so it can be run on the catalog that the node has, which the log then checks. If that is
//! out of date, or any statement fails or is more than a blind write, all its replies are taken back and its messages are read again.

use silt_core::Result;
use silt_txn::needs_snapshot;

use super::Session;
use super::block::BlockState;
use super::words::StatementWords;
use crate::wire::ClientMessage;

/// After a failed try, so many transactions are run in the usual way, since a client's transactions tend to be alike.
const SKIPPED_AFTER_FAILURE: u8 = 16;

impl Session {
    /// Answers the first message of a transaction, and perhaps all the others. The last still needs its `ReadyForQuery`.
    pub(super) async fn first_query(&mut self, sql: &str) -> Result<()> {
        if self.tries_to_skip > 0 {
            self.tries_to_skip -= 1;
        } else if StatementWords::new(sql).eat_any(&["begin", "start"])
            && self.server.engine.log().is_busy()
            && self.client.try_bookmark(is_commit)
        {
            self.activity.begin_try();
            let outcome = Box::pin(self.run_tentatively(sql)).await;
            self.activity.end_try(outcome != Err(needs_snapshot()));
            if outcome != Err(needs_snapshot()) {
                self.client.drop_bookmark();
                return outcome;
            }
            self.rollback();
            self.client.rewind();
            self.tries_to_skip = SKIPPED_AFTER_FAILURE;
        }
        self.simple_query(sql).await
    }

    async fn run_tentatively(&mut self, first: &str) -> Result<()> {
        let reported_variables = self.reported_variables.clone();
        let outcome = match self.run_until_commit(first).await {
            Ok(commit) => self.simple_query(&commit).await,
            Err(error) if self.client.is_broken() => Err(error),
            Err(_) => Err(needs_snapshot()),
        };
        if outcome == Err(needs_snapshot()) {
            self.reported_variables = reported_variables;
        }
        outcome
    }

    /// Returns the text of the `COMMIT`.
    async fn run_until_commit(&mut self, first: &str) -> Result<String> {
        let mut sql = first.to_owned();
        loop {
            self.simple_query(&sql).await?;
            if self.block.state != BlockState::Explicit || self.block.resent.is_some() || self.client.is_full() {
                return Err(needs_snapshot());
            }
            self.ready();
            let ClientMessage::Query(next) = self.client.request().await? else { return Err(needs_snapshot()) };
            if is_commit(next.as_bytes()) {
                self.block.may_commit_tentatively = true;
                return Ok(next);
            }
            sql = next;
        }
    }
}

fn is_commit(sql: &[u8]) -> bool {
    sql.strip_suffix(b";").unwrap_or(sql).eq_ignore_ascii_case(b"commit")
}
