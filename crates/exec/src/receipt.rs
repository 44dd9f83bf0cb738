//! What a client's statement has cost, and what it has to tell that client. Its queries fill this in, and its session reads it.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QueryCost {
    /// The time for which threads ran it, added up.
    pub cpu: Duration,
    /// The size of the columns that its scans went through, whether or not they were cached.
    pub bytes_read: u64,
    /// The most memory that it held on one node.
    pub peak_bytes: u64,
}

impl QueryCost {
    #[must_use]
    pub fn with(self, more: Self) -> Self {
        Self {
            cpu: self.cpu + more.cpu,
            bytes_read: self.bytes_read + more.bytes_read,
            peak_bytes: self.peak_bytes.max(more.peak_bytes),
        }
    }
}

/// A worker may report after the statement has ended, so the cost is read as late as it can be.
#[derive(Debug, Default)]
pub struct StatementReceipt {
    cost: Mutex<QueryCost>,
    notices: Mutex<BTreeSet<String>>,
}

impl StatementReceipt {
    pub fn add(&self, more: QueryCost) {
        let mut cost = self.cost.lock();
        *cost = cost.with(more);
    }

    pub fn cost(&self) -> QueryCost {
        *self.cost.lock()
    }

    pub fn notify(&self, notice: String) {
        self.notices.lock().insert(notice);
    }

    pub fn take_notices(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.notices.lock())
    }
}
