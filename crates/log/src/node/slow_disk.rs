//! Tells when a leader's disk is steadily much slower than those of a majority, so that it should [hand over](super::handover).
//!
//! Every commit waits for the leader's own sync, but only for the quicker of its followers. So a disk that is slow, and never
//! [stalls](super::stall), costs every write while its node leads, and nothing while it follows.
//!
//! Each append is a race between the follower's answer and the leader's own sync of the same entries. Disks that are slow alike
//! finish together, and one hiccup loses only a few races, so neither brings an election.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::raft::VoterId;
use crate::LogSettings;

/// The leader loses a race if it takes this many times as long as the follower. It may have to wait for two syncs where the
/// follower waited for one, so this is well over two.
const SLOWER_RATIO: u32 = 4;
/// It must also be later by this fraction of `log.max_disk_lag`, or an election would cost more than it gains.
const MIN_LAG_FRACTION: u32 = 20;
/// A lost race adds one to the follower's score, and any other takes off this much.
const SCORE_OF_A_DRAW: u32 = 3;
/// It is more than the appends that can be in flight together.
const MIN_SCORE: u32 = 8;
const MAX_SCORE: u32 = 2 * MIN_SCORE;
/// The score must have been above zero for this many times `log.max_disk_lag`.
const STEADY_LAGS: u32 = 3;
/// A node gives way at most once in this long, in case it is leading that makes any node slow.
const MIN_INTERVAL: Duration = Duration::from_secs(60);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct DiskRaces {
    max_lag: Duration,
    majority: usize,
    state: Arc<Mutex<RacesState>>,
}

#[derive(Default)]
struct RacesState {
    term: u64,
    scores: BTreeMap<VoterId, Score>,
    gave_way_at: Option<Instant>,
}

struct Score {
    points: u32,
    since: Instant,
    updated: Instant,
}

impl DiskRaces {
    pub fn new(voters: usize, settings: &LogSettings) -> Self {
        Self { max_lag: settings.max_disk_lag, majority: voters / 2 + 1, state: Arc::default() }
    }

    /// Both times count from when the append was sent.
    pub fn note(&self, term: u64, follower: VoterId, theirs: Duration, ours: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if std::mem::replace(&mut state.term, term) != term {
            state.scores.clear();
        }
        let score = state.scores.entry(follower).or_insert(Score { points: 0, since: now, updated: now });
        let is_lost = ours > theirs * SLOWER_RATIO && ours > theirs + self.max_lag / MIN_LAG_FRACTION;
        *score = Score {
            points: if is_lost {
                MAX_SCORE.min(score.points + 1)
            } else {
                score.points.saturating_sub(SCORE_OF_A_DRAW)
            },
            since: if score.points == 0 { now } else { score.since },
            updated: now,
        };
    }

    /// The followers that would lead better, if they are enough to commit without this node.
    pub fn winners(&self, term: u64) -> Vec<VoterId> {
        let (state, steady) = (self.state.lock(), self.max_lag.saturating_mul(STEADY_LAGS));
        let has_won =
            |it: &Score| it.points >= MIN_SCORE && it.updated - it.since >= steady && it.updated.elapsed() < steady;
        let winners = Vec::from_iter(state.scores.iter().filter(|(_, score)| has_won(score)).map(|(&id, _)| id));
        let is_due = state.term == term && state.gave_way_at.is_none_or(|at| at.elapsed() >= MIN_INTERVAL);
        if is_due && winners.len() >= self.majority { winners } else { Vec::new() }
    }

    pub fn note_giving_way(&self) {
        self.state.lock().gave_way_at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Runs a race with these followers every 100 ms for ten seconds. Returns whether the leader should ever give way.
    async fn gives_way(races: &DiskRaces, followers: &[VoterId], times_ms: impl Fn(u64) -> [u64; 2]) -> bool {
        let mut has_winners = false;
        for [theirs, ours] in (0..100).map(|race| times_ms(race).map(Duration::from_millis)) {
            followers.iter().for_each(|&follower| races.note(1, follower, theirs, ours));
            advance(Duration::from_millis(100)).await;
            has_winners |= !races.winners(1).is_empty();
        }
        has_winners
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_disk_that_is_steadily_much_slower_than_a_majority_gives_way_and_not_twice_in_a_row() {
        let new = || DiskRaces::new(3, &LogSettings::default());
        assert!(!gives_way(&new(), &[1], |_| [2, 400]).await, "one follower cannot commit alone");
        assert!(!gives_way(&new(), &[1, 2], |_| [400, 900]).await, "all are slow");
        assert!(!gives_way(&new(), &[1, 2], |_| [1, 20]).await, "there is little to gain");
        assert!(!gives_way(&new(), &[1, 2], |race| [2, if race % 50 < 20 { 400 } else { 2 }]).await, "it passes");
        let races = new();
        assert!(gives_way(&races, &[1, 2], |race| [2, if race % 10 > 0 { 400 } else { 2 }]).await);
        assert!(races.winners(2).is_empty(), "a new term starts afresh");
        races.note_giving_way();
        assert!(!gives_way(&races, &[1, 2], |_| [2, 400]).await);
    }
}
