//! Whether a node is caught up now, and not only was once.
//!
//! A leader that has a quorum answers each heartbeat with the end of its log. A node is caught up while it has reached one such end
//! from the last few seconds. So one that is cut off, or that hears the leader but falls behind, soon is not.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::Lsn;
use tokio::time::Instant;

/// Clones share one state.
#[derive(Clone)]
pub struct RecentEnds {
    lifetime: Duration,
    /// Each with the time at which its heartbeat was sent.
    ends: Arc<Mutex<VecDeque<(Instant, Lsn)>>>,
}

impl RecentEnds {
    /// An election should not make every node unready, so an end counts for several times as long as a node may be silent.
    pub(super) fn new(down_after: Duration) -> Self {
        Self { lifetime: 3 * down_after, ends: Arc::default() }
    }

    pub(super) fn add(&self, asked: Instant, end: Lsn) {
        let mut ends = self.ends.lock();
        ends.retain(|(asked, _)| asked.elapsed() < self.lifetime);
        ends.push_back((asked, end));
    }

    /// Whether a node that has applied the log this far is caught up.
    pub fn is_reached_by(&self, applied: Lsn) -> bool {
        self.ends.lock().iter().any(|&(asked, end)| asked.elapsed() < self.lifetime && end <= applied)
    }
}
