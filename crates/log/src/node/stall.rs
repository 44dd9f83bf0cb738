//! A leader whose disk or link has stalled gives way.
//!
//! A leader commits only what it has synced itself, so its disk can stop every write while its heartbeats keep the
//! others from electing anyone. When a majority has long had entries that it still lacks, it therefore falls silent.
//!
//! It compares its disk with theirs, and not with a fixed time. If all are slow, or a follower is away, no other leader
//! would do better, and an election would need those same disks.
//!
//! A link that drops only large packets stops every write too, and lets the heartbeats through. So a leader also falls
//! silent when a majority answer its heartbeats, and have each missed its entries several times in a row. A silent
//! leader cannot learn that its link has been mended, so this silence lasts only as long as an election or two.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::raft::{LogId, VoterId};
use crate::LogSettings;

/// An append that was sent just before a partition healed is lost too, so one proves nothing.
const MISSES_OF_A_BAD_LINK: u32 = 2;
/// A follower that has answered a heartbeat this recently is neither away nor waiting for its disk.
const RECENTLY: Duration = Duration::from_secs(1);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Stall {
    max_lag: Duration,
    majority: usize,
    /// For each follower, an entry that it has synced, and since when. It is kept until the leader has that entry too.
    ahead: Arc<Mutex<BTreeMap<VoterId, (LogId, Instant)>>>,
    silence: Duration,
    links: Arc<Mutex<Links>>,
}

#[derive(Default)]
struct Links {
    last_heartbeats: BTreeMap<VoterId, Instant>,
    /// For each follower, how many appends in a row it has missed although it answered heartbeats.
    misses: BTreeMap<VoterId, u32>,
    silent_since: Option<Instant>,
}

impl Stall {
    pub fn new(voters: usize, settings: &LogSettings) -> Self {
        let (max_lag, silence) = (settings.max_disk_lag, 4 * settings.election_timeout);
        Self { max_lag, majority: voters / 2 + 1, ahead: Arc::default(), silence, links: Arc::default() }
    }

    pub fn note_heartbeat(&self, follower: VoterId) {
        self.links.lock().last_heartbeats.insert(follower, Instant::now());
    }

    pub fn note_append(&self, follower: VoterId, is_answered: bool) {
        let mut links = self.links.lock();
        let is_there = links.last_heartbeats.get(&follower).is_some_and(|at| at.elapsed() < RECENTLY);
        let misses = links.misses.entry(follower).or_default();
        *misses = if is_there && !is_answered { *misses + 1 } else { 0 };
        if links.misses.values().filter(|&&misses| misses >= MISSES_OF_A_BAD_LINK).count() >= self.majority {
            tracing::warn!("the other log nodes get this leader's heartbeats but not its entries, so it gives way");
            *links = Links { silent_since: Some(Instant::now()), ..Links::default() };
        }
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
            || self.links.lock().silent_since.is_some_and(|since| since.elapsed() < self.silence)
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
        let stall = Stall::new(3, &LogSettings { max_disk_lag: second, ..LogSettings::default() });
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
