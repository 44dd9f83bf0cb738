//! The time limit of a query whose client is not waiting for it.
//!
//! A session times only its statements. But the query of a cursor computes ahead between them, and could do so for ever.
//! So it is stopped if it goes on working for a whole limit, while it gives no batch and is asked for none. A query that
//! only waits for its client is left alone, however long that takes.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use silt_core::Error;
use silt_core::error::SqlState;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::sleep;

use crate::runtime::CpuAccount;

/// A query is still working if it uses a tenth of a core over this time.
const SAMPLE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Watchdog {
    pub limit: SetOnce<Duration>,
    pub cpu: OnceLock<CpuAccount>,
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
            let is_working = room() > 0 || used() - used_before > SAMPLE / 10;
            if is_working && before == (self.requests.load(Relaxed), room()) {
                return Error::invalid(SqlState::CANCELLED, "canceling statement due to statement timeout");
            }
        }
    }
}
