//! Lets a durably pinned snapshot outlast an outage of all of a tablet's replicas, since an error would end its transaction.
//!
//! A request to the delta gives up after a few seconds, whoever made it. Other queries may share it, and it may hold memory that
//! others are queueing for. So the wait is each reader's own, outside any such request: it pauses, and then begins again.

use std::time::Duration;

use silt_core::catalog::Table;
use silt_core::{Lsn, Result, TabletId};
use tokio::time::{Instant, sleep};

use super::TableReader;

const PAUSE: Duration = Duration::from_millis(100);

impl TableReader {
    /// Runs `read` again until it has failed twice in a row with replicas that can be reached. Once is not enough, since they may
    /// have taken the place of those that it asked.
    pub(super) async fn despite_outage<T, F: Future<Output = Result<T>>>(
        &self,
        at: Lsn,
        tablets: impl Fn() -> Vec<TabletId>,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut first_failure = None;
        let mut were_reachable = false;
        loop {
            match read().await {
                Err(error) if error.is_retry() => {
                    let waited = first_failure.get_or_insert_with(Instant::now).elapsed();
                    let are_reachable = !self.0.delta.is_any_unreachable(&self.latest_catalog(), &tablets(), at);
                    if !self.0.delta.may_wait(at, waited) || (were_reachable && are_reachable) {
                        return Err(error);
                    }
                    were_reachable = are_reachable;
                }
                outcome => return outcome,
            }
            Box::pin(sleep(PAUSE)).await;
        }
    }
}

pub(super) fn tablets_of(table: &Table) -> impl Fn() -> Vec<TabletId> {
    || table.tablets.values().copied().collect()
}
