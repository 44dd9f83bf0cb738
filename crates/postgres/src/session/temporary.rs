//! Dropping temporary tables once their sessions are over.
//!
//! A session does not clean up after itself, because it may end in any state, even with a commit still on its way. Instead
//! the node compares the temporary schemas that the catalog gives it with the sessions that it has. That also finds the
//! schemas that an earlier process of this node left. If the node itself is lost, the log's leader drops them.

use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::{Server, Session};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

impl Server {
    pub async fn keep_dropping_abandoned_tables(&self) -> ! {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.drop_abandoned_tables().await;
        }
    }

    pub async fn drop_abandoned_tables(&self) {
        // A session is listed before it can create its schema, so the catalog must be read first.
        let catalog = self.engine.log().latest().catalog;
        let here = catalog.namespaces.temporary().filter(|&(_, node)| *node == self.node);
        let abandoned = self.sessions.without_sessions(here.map(|(name, _)| name.clone()).collect());
        if !abandoned.is_empty()
            && let Err(error) = self.transactions.drop_temporary_schemas(abandoned).await
        {
            tracing::debug!(%error, "could not drop temporary tables, and will try again");
        }
    }
}

impl Session {
    /// `DISCARD TEMP`. It takes effect at once, and costs nothing if the session has never had a temporary table.
    pub(super) async fn discard_temporary_tables(&mut self, is_last: bool) -> Result<()> {
        if self.block.writes.is_some() {
            // The writes may be to the tables that are about to go, and must not commit without the statements that follow.
            if !is_last {
                let message = "DISCARD cannot run between a write and further statements that were sent with it";
                return Err(Error::invalid(SqlState::ACTIVE_TRANSACTION, message));
            }
            self.commit_early().await?;
        }
        if let Some(schema) = self.variables.query.search_path.temporary.as_ref().filter(|it| it.is_created()) {
            self.server.transactions.drop_temporary_schemas(vec![schema.name.clone()]).await?;
            schema.set_created(false);
        }
        Ok(())
    }
}
