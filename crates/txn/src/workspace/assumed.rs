//! Blind writes that take no snapshot at all.
//!
//! A blind write needs its snapshot only to see all the DDL that was acknowledged before it was sent, and there seldom is any. So a
//! transaction whose client hears nothing before its commit may *assume* that its node's catalog is current, and have the log
//! check that. It saves one of its two round trips.
//!
//! Nothing that such a transaction finds counts unless it commits. After an error of any statement, or [`needs_snapshot`] from its
//! commit, whoever began it must run it again in the usual way. Reading rows and drawing from a sequence fail for that reason.

use silt_core::{Error, Lsn, Result};

use super::Workspace;

/// No client is ever shown it.
pub fn needs_snapshot() -> Error {
    Error::retry("the transaction must be run again with a snapshot; nothing was written")
}

impl Workspace {
    /// Call it before the first statement. Returns whether the catalog is now assumed.
    ///
    /// That is only done on a busy node. Any other may have lost the log, and would then leave a commit in doubt where a
    /// snapshot would have failed cleanly.
    pub async fn assume_catalog(&mut self) -> bool {
        let log = self.resources.engine.log();
        if self.view.is_none() && !self.is_repeatable && log.is_busy() && log.has_counters() {
            let latest = log.latest();
            let lsn = latest.lsn;
            self.assumed = Box::pin(self.move_to(latest)).await.is_ok().then_some(lsn);
            self.writes.names.are_fixed = self.assumed.is_some();
        }
        self.assumed.is_some()
    }

    /// The LSN of the catalog that it assumes.
    pub fn assumed(&self) -> Option<Lsn> {
        self.assumed
    }

    pub fn refuse_if_assumed(&self) -> Result<()> {
        self.assumed.map_or(Ok(()), |_| Err(needs_snapshot()))
    }
}
