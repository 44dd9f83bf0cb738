//! Locks, the fallback from optimistic concurrency control. A statement that keeps conflicting makes the other writers of its
//! keys, or of its tables, wait during its next attempt.
//!
//! An attempt may take minutes, but a holder that has died must not stop the table for that long. So the leader grants
//! a short lease, and the holder renews it until the time that it asked for is up. A lock only helps a commit to
//! succeed: the commit's read sets are still validated, so losing a lock never gives a wrong answer.

use std::collections::BTreeSet;
use std::time::Duration;

use silt_core::{Lsn, Result};
use silt_host::stall::waiting_for;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::LogClient;
use crate::messages::{GrantedLock, LockTables, ReleaseLock, RenewLock};
use crate::{Conflict, LockId, LockScope, ReadSet, too_busy};

/// No statement's snapshot lasts longer.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// A granted lock. Once this is dropped, the lock expires within one lease.
pub struct TableLock {
    pub id: LockId,
    /// The LSN at which the lock was granted. Every earlier write to what it covers had been applied by then, and
    /// `conflicts` has the read sets that were invalid at that point.
    pub checked: Lsn,
    pub conflicts: Vec<Conflict>,
    _renewal: Option<AbortOnDropHandle<()>>,
}

impl LogClient {
    /// Waits for the writes in flight to the read sets' tables, and then blocks further ones for up to `duration`.
    pub async fn lock_tables(&self, read_sets: Vec<ReadSet>, duration: Duration) -> Result<TableLock> {
        self.lock(read_sets, LockScope::Tables, duration).await
    }

    /// The same for either scope.
    pub async fn lock(&self, read_sets: Vec<ReadSet>, scope: LockScope, duration: Duration) -> Result<TableLock> {
        let request = LockTables { read_sets, scope, duration_ms: duration.as_millis() as u64 };
        let began = Instant::now();
        while began.elapsed() < LONGEST_WAIT {
            let asked = waiting_for(|| self.describe_lock(&request.read_sets), self.link().ask(&request));
            if let Some(GrantedLock { id, checked, conflicts }) = asked.await? {
                let _renewal = if Duration::from_millis(request.duration_ms) > self.link().settings.lock_lease {
                    Some(AbortOnDropHandle::new(tokio::spawn(self.clone().keep_renewing(id, duration))))
                } else {
                    None
                };
                return Ok(TableLock { id, checked, conflicts, _renewal });
            }
        }
        Err(too_busy())
    }

    fn describe_lock(&self, read_sets: &[ReadSet]) -> String {
        let catalog = self.latest().catalog;
        let names = read_sets.iter().filter_map(|read_set| Some(catalog.tables.get(&read_set.table)?.name.to_string()));
        format!("a lock on table {}", Vec::from_iter(BTreeSet::from_iter(names)).join(", "))
    }

    async fn keep_renewing(self, lock: LockId, duration: Duration) {
        let lease = self.link().settings.lock_lease;
        let began = Instant::now();
        while began.elapsed() < duration {
            sleep(lease / 4).await;
            timeout(lease / 4, self.link().try_leader(&RenewLock(lock))).await.ok();
        }
    }

    /// Releases a lock that will not be used for a commit.
    pub async fn unlock_tables(&self, lock: TableLock) {
        // If this request is lost, the lock's lease runs out.
        self.link().try_leader(&ReleaseLock(lock.id)).await.ok();
    }
}
