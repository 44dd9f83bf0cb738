//! How far the node has got with the log, for the leader's flow control.
//!
//! There may be two dispatchers (see [`catch_up`](super::catch_up)), and the heartbeat tells of whichever is behind.
//! While a dispatcher's checkpoint is being read, the copy of the [tail](super::tail) reads the log for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Lsn, Result};
use silt_log::{Feed, FilteredFeed, Progress, Record};
use silt_store::Store;
use tokio::time::Instant;

use super::{DeltaState, LogFeed};

/// Adopted tablets may still have work to apply, which the node's applied LSN shows only after the next upkeep.
const ADOPTION_TIME: Duration = Duration::from_secs(1);

pub struct ReadProgress {
    first: Mutex<Position>,
    second: Mutex<Option<Position>>,
    /// What the last second dispatcher needed, and when it ended.
    ended_second: Mutex<Option<(Lsn, Instant)>>,
    /// Of changes and checkpoints. The indexes count their own.
    received_bytes: Arc<AtomicU64>,
    is_resting: AtomicBool,
}

/// What one dispatcher still needs. The fields are those of [`Progress`].
#[derive(Clone, Copy)]
struct Position {
    needs_after: Lsn,
    read_through: Lsn,
}

impl ReadProgress {
    pub fn new() -> Self {
        Self {
            first: Mutex::new(Position { needs_after: Lsn::ZERO, read_through: Lsn::ZERO }),
            second: Mutex::new(None),
            ended_second: Mutex::new(None),
            received_bytes: Arc::default(),
            is_resting: AtomicBool::new(false),
        }
    }

    /// The first dispatcher starts again from the checkpoint at this LSN.
    pub fn restart_first(&self, checkpoint_lsn: Lsn) {
        *self.first.lock() = Position { needs_after: checkpoint_lsn, read_through: checkpoint_lsn };
    }

    pub fn advance_first(&self, read_through: Lsn) {
        self.first.lock().read_through = read_through;
    }

    /// The second dispatcher starts from the checkpoint at this LSN.
    pub fn start_second(&self, checkpoint_lsn: Lsn) {
        *self.second.lock() = Some(Position { needs_after: checkpoint_lsn, read_through: checkpoint_lsn });
    }

    pub fn advance_second(&self, read_through: Lsn) {
        if let Some(second) = &mut *self.second.lock() {
            second.read_through = second.read_through.max(read_through);
        }
    }

    pub fn end_second(&self) {
        if let Some(second) = self.second.lock().take() {
            *self.ended_second.lock() = Some((second.needs_after, Instant::now()));
        }
    }

    pub fn set_resting(&self, is_resting: bool) {
        self.is_resting.store(is_resting, Ordering::Relaxed);
    }

    /// The store, with whatever is read from it counted as received.
    pub fn counting(&self, store: &Store) -> Store {
        store.counting(self.received_bytes.clone())
    }

    pub fn count_received(&self, size_bytes: u64) {
        self.received_bytes.fetch_add(size_bytes, Ordering::Relaxed);
    }
}

impl DeltaState {
    /// `applied` is how far the tablets that it serves have got.
    pub(super) fn progress(&self, applied: Lsn) -> Progress {
        let first = *self.read_progress.first.lock();
        let first = Position { needs_after: first.needs_after.max(applied), ..first };
        let second = self.read_progress.second.lock().unwrap_or(first);
        let ended_second = self.read_progress.ended_second.lock().filter(|(_, at)| at.elapsed() < ADOPTION_TIME);
        Progress {
            needs_after: first.needs_after.min(ended_second.map_or(second.needs_after, |(lsn, _)| lsn)),
            read_through: first.read_through.min(second.read_through),
            is_resting: self.read_progress.is_resting.load(Ordering::Relaxed),
            received_bytes: self.read_progress.received_bytes.load(Ordering::Relaxed) + self.indexes.received_bytes(),
            budget_bytes: self.settings.budget_bytes,
        }
    }

    /// Reads the log, and counts what arrives.
    pub(super) async fn read_log(&self, log: &impl LogFeed, after: Lsn, scope: FeedScope) -> Result<Feed> {
        let FilteredFeed { feed, omitted_bytes } = match scope {
            FeedScope::Whole => log.follow(after).await?.into(),
            FeedScope::Placed => log.follow_for(&self.name, after).await?,
        };
        if let Feed::Records { records, .. } = &feed {
            self.read_progress.count_received(change_bytes(records) + omitted_bytes);
        }
        Ok(feed)
    }
}

/// Which writes a reader of the log needs.
#[derive(Clone, Copy)]
pub enum FeedScope {
    /// A tablet that has come to this node is rebuilt from writes that were made while it was elsewhere.
    Whole,
    /// Those to the tablets that were placed on this node when they were made.
    Placed,
}

pub fn change_bytes(records: &[Record]) -> u64 {
    records.iter().map(Record::change_bytes).sum()
}
