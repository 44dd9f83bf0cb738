//! Holds: making a table's other writers wait, for one round of a statement that keeps losing to them.
//!
//! A round may take minutes, but a holder that has died must not stop the table for that long. So the leader grants a
//! short lease, and the holder renews it until the time that it asked for is up.

use std::collections::BTreeSet;
use std::time::Duration;

use silt_core::{Lsn, Result};
use silt_host::stall::waiting_for;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::LogClient;
use crate::messages::{GrantedLock, LockTables, ReleaseLock, RenewLock};
use crate::{Conflict, LockId, ReadSet, too_busy};

/// No statement's snapshot lasts longer.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// Once it is dropped, it runs out within one lease.
pub struct TableLock {
    pub id: LockId,
    /// Nothing that was in flight can land after this. The conflicts are those of the guards as of then.
    pub checked: Lsn,
    pub conflicts: Vec<Conflict>,
    _renewal: Option<AbortOnDropHandle<()>>,
}

impl LogClient {
    /// Parks other writes to the guards' tables for up to `duration`, once those in flight have landed.
    pub async fn lock_tables(&self, read_sets: Vec<ReadSet>, duration: Duration) -> Result<TableLock> {
        let (request, began) = (LockTables { read_sets, duration_ms: duration.as_millis() as u64 }, Instant::now());
        while began.elapsed() < LONGEST_WAIT {
            let asked = waiting_for(|| self.describe_lock(&request.read_sets), self.link().ask(&request));
            if let Some(GrantedLock { id, checked, conflicts }) = asked.await? {
                let renew = || AbortOnDropHandle::new(tokio::spawn(self.clone().keep_renewing(id, duration)));
                let _renewal =
                    (Duration::from_millis(request.duration_ms) > self.link().settings.lock_lease).then(renew);
                return Ok(TableLock { id, checked, conflicts, _renewal });
            }
        }
        Err(too_busy())
    }

    fn describe_lock(&self, read_sets: &[ReadSet]) -> String {
        let catalog = self.latest().catalog;
        let names = read_sets.iter().filter_map(|read_set| Some(catalog.tables.get(&read_set.table)?.name.as_str()));
        format!("a lock on table {}", Vec::from_iter(BTreeSet::from_iter(names)).join(", "))
    }

    async fn keep_renewing(self, lock: LockId, duration: Duration) {
        let (lease, began) = (self.link().settings.lock_lease, Instant::now());
        while began.elapsed() < duration {
            sleep(lease / 4).await;
            timeout(lease / 4, self.link().try_leader(&RenewLock(lock))).await.ok();
        }
    }

    /// Ends a hold that no commit will present.
    pub async fn unlock_tables(&self, lock: TableLock) {
        // If this is lost, the hold runs out by itself.
        self.link().try_leader(&ReleaseLock(lock.id)).await.ok();
    }
}
