//! The time limit of a query whose client is not waiting for it.
//!
//! A session times only its statements. But the query of a cursor computes ahead between them, and could do so for ever.
//! So it is stopped if it goes on working for a whole limit, while it gives no batch and is asked for none. A query that
//! only waits for its client is left alone, however long that takes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use silt_core::Error;
use silt_core::error::SqlState;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::sleep;

use super::{CpuAccount, QueryProgress};

/// A query is still working if it uses a tenth of a core over this time.
const SAMPLE: Duration = Duration::from_millis(200);
/// Workers are heard from only at heartbeats, so their sample is longer, and begins only once the last one's news is in.
const WORKERS_SAMPLE: Duration = Duration::from_secs(2);
/// This many [advances](QueryProgress) are a tenth of a core over that time.
const WORKERS_ADVANCES: u64 = 4;

#[derive(Default)]
pub struct Watchdog {
    pub limit: SetOnce<Duration>,
    pub cpu: OnceLock<CpuAccount>,
    pub progress: OnceLock<Arc<QueryProgress>>,
    requests: AtomicU64,
}

impl Watchdog {
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Relaxed);
    }

    /// Returns once the query that sends to `batches` must be stopped.
    pub async fn overrun(&self, batches: mpsc::WeakSender<RecordBatch>) -> Error {
        let limit = *self.limit.wait().await;
        let room = || batches.upgrade().map_or(0, |batches| batches.capacity());
        let used = || self.cpu.get().map_or(Duration::ZERO, CpuAccount::used);
        loop {
            let before = (self.requests.load(Relaxed), room());
            sleep(limit).await;
            let used_before = used();
            sleep(SAMPLE).await;
            // Even with no room for its next batch, it may be computing that batch or another branch of its plan.
            let is_working = room() > 0 || used() - used_before > SAMPLE / 10 || self.works_elsewhere().await;
            if is_working && before == (self.requests.load(Relaxed), room()) {
                return Error::invalid(SqlState::CANCELLED, "canceling statement due to statement timeout");
            }
        }
    }

    async fn works_elsewhere(&self) -> bool {
        let advances = || self.progress.get().map_or(0, |progress| progress.advances_elsewhere());
        if advances() == 0 {
            return false;
        }
        sleep(WORKERS_SAMPLE).await;
        let before = advances();
        sleep(WORKERS_SAMPLE).await;
        advances() - before >= WORKERS_ADVANCES
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::datatypes::Schema;
    use tokio::time::timeout;

    use super::*;
    use crate::runtime::ProgressReport;

    #[tokio::test(start_paused = true)]
    async fn a_query_whose_batches_wait_is_stopped_only_if_its_workers_go_on() {
        for (working_seconds, is_stopped) in [(10, false), (100, true)] {
            let progress = Arc::new(QueryProgress::unlimited());
            let watchdog = Watchdog { progress: progress.clone().into(), ..Watchdog::default() };
            watchdog.limit.set(Duration::from_secs(10)).unwrap();
            let (batches, _unread) = mpsc::channel(1);
            batches.try_send(RecordBatch::new_empty(Schema::empty().into())).unwrap();
            let heartbeats = async {
                for second in 0..100 {
                    progress.hear_from(&"query-2".into(), Some(ProgressReport::of(20 * second.min(working_seconds))));
                    sleep(Duration::from_secs(1)).await;
                }
            };
            let watched = timeout(Duration::from_secs(90), watchdog.overrun(batches.downgrade()));
            assert_eq!(tokio::join!(watched, heartbeats).0.is_ok(), is_stopped);
        }
    }
}
