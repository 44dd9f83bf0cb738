//! How far the node has got with the log, for the leader's flow control.
//!
//! There may be two dispatchers (see [`catch_up`](super::catch_up)), and the heartbeat tells of whichever is behind.
//! While a dispatcher's checkpoint is being read, the copy of the [tail](super::tail) reads the log for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use silt_core::{Lsn, Result};
use silt_log::{Feed, Progress, Step};
use silt_store::Store;

use super::{DeltaState, LogFeed};

pub struct ReadProgress {
    first_read_through: Mutex<Lsn>,
    second: Mutex<Option<Second>>,
    /// Of changes and checkpoints. The indexes count their own.
    received_bytes: Arc<AtomicU64>,
    is_resting: AtomicBool,
}

/// What the second dispatcher is doing, and how far the log has been read for it.
#[derive(Clone, Copy)]
pub enum Second {
    Rebuilding(Lsn),
    Chasing(Lsn),
}

impl ReadProgress {
    pub fn new() -> Self {
        Self {
            first_read_through: Mutex::new(Lsn::ZERO),
            second: Mutex::new(None),
            received_bytes: Arc::default(),
            is_resting: AtomicBool::new(false),
        }
    }

    pub fn set_first(&self, read_through: Lsn) {
        *self.first_read_through.lock() = read_through;
    }

    pub fn set_second(&self, second: Option<Second>) {
        *self.second.lock() = second;
    }

    pub fn set_resting(&self, is_resting: bool) {
        self.is_resting.store(is_resting, Ordering::Relaxed);
    }

    /// The store, with whatever is read from it counted as received.
    pub fn counting(&self, store: &Store) -> Store {
        store.counting(self.received_bytes.clone())
    }

    fn count_received(&self, size_bytes: u64) {
        self.received_bytes.fetch_add(size_bytes, Ordering::Relaxed);
    }
}

impl DeltaState {
    /// `applied` is how far the tablets that it serves have got.
    pub(super) fn progress(&self, applied: Lsn) -> Progress {
        let first = *self.read_progress.first_read_through.lock();
        let second = *self.read_progress.second.lock();
        let (needs_after, read_through) = match second {
            None => (applied, first),
            Some(Second::Rebuilding(through)) => (Lsn::ZERO, first.min(through)),
            Some(Second::Chasing(through)) => (applied.min(through), first.min(through)),
        };
        Progress {
            needs_after,
            read_through,
            is_chasing: matches!(second, Some(Second::Chasing(_))),
            is_resting: self.read_progress.is_resting.load(Ordering::Relaxed),
            received_bytes: self.read_progress.received_bytes.load(Ordering::Relaxed) + self.indexes.received_bytes(),
            budget_bytes: self.settings.budget_bytes,
        }
    }

    /// Reads the log, and counts what arrives.
    pub(super) async fn read_log(&self, log: &impl LogFeed, after: Lsn) -> Result<Feed> {
        let feed = log.follow(after).await?;
        if let Feed::Records { records, .. } = &feed {
            let size_bytes = |step: &Step| match step {
                Step::Write(batch) | Step::Stage { batch, .. } => batch.size_bytes() as u64,
                _ => 0,
            };
            self.read_progress.count_received(records.iter().flat_map(|record| &record.steps).map(size_bytes).sum());
        }
        Ok(feed)
    }
}
