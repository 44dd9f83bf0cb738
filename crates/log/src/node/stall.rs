//! A leader whose disk has stalled gives way.
//!
//! A leader commits only what it has synced itself, so its disk can stop every write while its heartbeats keep the
//! others from electing anyone. When a majority has long had entries that it still lacks, it therefore falls silent.
//!
//! It compares its disk with theirs, and not with a fixed time. If all are slow, or a follower is away, no other leader
//! would do better, and an election would need those same disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::raft::{LogId, VoterId};

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Stall {
    max_lag: Duration,
    majority: usize,
    /// For each follower, an entry that it has synced, and since when. It is kept until the leader has that entry too.
    ahead: Arc<Mutex<BTreeMap<VoterId, (LogId, Instant)>>>,
}

impl Stall {
    pub fn new(voters: usize, max_lag: Duration) -> Self {
        Self { max_lag, majority: voters / 2 + 1, ahead: Arc::default() }
    }

    pub fn note(&self, follower: VoterId, theirs: LogId, ours: LogId) {
        let mut ahead = self.ahead.lock();
        if ahead.get(&follower).is_none_or(|&(entry, _)| entry <= ours) {
            ahead.insert(follower, (theirs, Instant::now()));
        }
    }

    pub fn is_on(&self, ours: LogId) -> bool {
        let is_long_ahead = |(entry, since): &&(LogId, Instant)| *entry > ours && since.elapsed() > self.max_lag;
        self.ahead.lock().values().filter(is_long_ahead).count() >= self.majority
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;
    use crate::node::raft::log_id;

    #[tokio::test(start_paused = true)]
    async fn only_a_disk_that_a_majority_has_long_overtaken_has_stalled() {
        let (second, [old, new, newer]) = (Duration::from_secs(1), [1, 2, 3].map(|index| log_id(1, index)));
        let stall = Stall::new(3, second);
        stall.note(1, new, old);
        advance(2 * second).await;
        assert!(!stall.is_on(old), "one follower cannot commit alone");
        stall.note(2, new, old);
        assert!(!stall.is_on(old));
        advance(2 * second).await;
        stall.note(2, newer, old);
        assert!(stall.is_on(old));
        assert!(!stall.is_on(new));
    }
}
