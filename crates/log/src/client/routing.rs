//! Which log node a client reads from, when any of them could answer.
//!
//! The leader's link is the scarcest thing in the log, because every write arrives on it once and leaves twice. So what
//! grows with the number of nodes, which is the feed and the catalog's edits, is spread over the followers.
//!
//! Commits wait only for the quicker follower, so the other may be far behind. A client measures that in time: a node's
//! *lag* is how long the client had already known of a later LSN when the node answered. The connection to a follower
//! may also be too slow for the feed, which the feed's reader reports. No answer depends on any of this,
//! because a log node sends only what is committed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use silt_core::Lsn;
use tokio::time::Instant;

use crate::settings::POLL_WAIT;

/// A node is out of touch once it has answered no poll for this long.
pub(super) const SILENCE: Duration = POLL_WAIT.saturating_mul(3);
/// How long a node's failure, or its worst lag, counts against it.
const REMEMBERED: Duration = Duration::from_secs(5);
/// How long a connection counts as slow. Trying it again makes the reader fall behind for a moment.
const SLOW_REMEMBERED: Duration = Duration::from_secs(60);
/// A client leaves its own follower for one whose lag is less by this much.
const LAG_MARGIN: Duration = Duration::from_millis(50);
/// A follower that lags by this much is not used, even if the leader must take its place. The limit is generous, since
/// followers are late above all when the leader's link is full, and turning to the leader would keep it so.
const MAX_LAG: Duration = Duration::from_secs(2);
/// The resolution with which lag is measured.
const SIGHTING_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Routing {
    /// The nodes whose last poll was answered, by address.
    in_touch: BTreeMap<String, Contact>,
    failed: BTreeMap<String, Instant>,
    /// The followers from which the feed's reader has lost ground: when, and how long a full page took.
    slow: BTreeMap<String, (Instant, Duration)>,
    /// When this client first heard of some LSNs. Both rise, and it reaches back just past `MAX_LAG`.
    sightings: VecDeque<(Instant, Lsn)>,
    /// Clients with consecutive ranks prefer different followers.
    pub rank: usize,
}

struct Contact {
    answered: Instant,
    applied: Lsn,
    /// Its worst recent lag, and when that was measured.
    lag: (Duration, Instant),
}

impl Routing {
    pub fn new(rank: usize) -> Self {
        let (in_touch, failed, slow, sightings) = Default::default();
        Self { in_touch, failed, slow, sightings, rank }
    }

    /// Notes that a node has just answered, and how far it had applied the log.
    pub fn hear(&mut self, address: &str, applied: Lsn) {
        let now = Instant::now();
        let later = self.sightings.iter().find(|(_, lsn)| *lsn > applied);
        let lag = later.map_or(Duration::ZERO, |(at, _)| now - *at);
        let earlier = self.in_touch.get(address).map(|contact| contact.lag);
        let worse = earlier.filter(|&(worst, at)| worst > lag && now - at < REMEMBERED);
        self.in_touch.insert(address.to_owned(), Contact { answered: now, applied, lag: worse.unwrap_or((lag, now)) });

        if self.sightings.back().is_none_or(|&(at, lsn)| applied > lsn && now - at >= SIGHTING_INTERVAL) {
            self.sightings.push_back((now, applied));
        }
        while self.sightings.get(1).is_some_and(|(at, _)| now - *at > MAX_LAG) {
            self.sightings.pop_front();
        }
    }

    /// The node counts as out of touch until it next answers.
    pub fn lose_touch(&mut self, address: &str) {
        self.in_touch.remove(address);
    }

    /// The follower is not chosen for a while, even if it answers polls.
    pub fn avoid(&mut self, address: &str) {
        self.failed.retain(|_, at| at.elapsed() < REMEMBERED);
        self.failed.insert(address.to_owned(), Instant::now());
    }

    /// For a while, a follower is preferred that has not been found slow, or that sent its pages sooner.
    pub fn note_slow(&mut self, address: &str, page_time: Duration) {
        self.slow.retain(|_, (at, _)| at.elapsed() < SLOW_REMEMBERED);
        self.slow.insert(address.to_owned(), (Instant::now(), page_time));
    }

    pub fn last_answer(&self, address: &str) -> Option<Instant> {
        self.in_touch.get(address).map(|contact| contact.answered)
    }

    pub fn is_answering(&self, address: &str) -> bool {
        self.last_answer(address).is_some_and(|at| at.elapsed() < SILENCE)
    }

    /// The follower that this client should read from, if any will do.
    pub fn follower(&self, leader: Option<&str>) -> Option<&str> {
        let has_failed = |address: &str| self.failed.get(address).is_some_and(|at| at.elapsed() < REMEMBERED);
        let usable = self.others(leader).filter(|(address, contact)| contact.lag.0 < MAX_LAG && !has_failed(address));
        let mut usable: Vec<_> = usable.map(|(address, contact)| (address, contact.lag.0)).collect();
        let quickest = usable.iter().map(|(address, _)| self.slow_page_time(address)).min()?;
        usable.retain(|(address, _)| self.slow_page_time(address) <= quickest * 3 / 2);
        let least = usable.iter().map(|&(_, lag)| lag).min()?;
        usable.retain(|&(_, lag)| lag <= least + LAG_MARGIN);
        Some(usable[self.rank % usable.len()].0)
    }

    /// Zero unless the follower has lately been found slow.
    fn slow_page_time(&self, address: &str) -> Duration {
        let recent = self.slow.get(address).filter(|(at, _)| at.elapsed() < SLOW_REMEMBERED);
        recent.map_or(Duration::ZERO, |&(_, page_time)| page_time)
    }

    /// If the leader is out of touch, the node with the longest log among the others.
    pub fn stand_in(&self, leader: Option<&str>) -> Option<&str> {
        let furthest = self.others(leader).max_by_key(|(_, contact)| contact.applied).map(|(address, _)| address);
        furthest.filter(|_| !leader.is_some_and(|leader| self.is_answering(leader)))
    }

    fn others(&self, leader: Option<&str>) -> impl Iterator<Item = (&str, &Contact)> {
        let all = self.in_touch.iter().map(|(address, contact)| (address.as_str(), contact));
        all.filter(move |&(address, contact)| Some(address) != leader && contact.answered.elapsed() < SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// For a second, the leader applies an entry every 10 ms, and the followers are so many entries behind it.
    async fn run(routing: &mut Routing, lsn: &mut u64, behind: [u64; 2]) {
        for _ in 0..100 {
            advance(Duration::from_millis(10)).await;
            *lsn += 1;
            for (address, behind) in [("leader", 0), ("a", behind[0]), ("b", behind[1])] {
                routing.hear(address, Lsn(*lsn - behind));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_keeps_to_its_own_follower_unless_the_other_is_clearly_better() {
        let (mut routing, mut lsn) = (Routing::new(1), 1000);
        for (behind, seconds, expected) in [
            ([0, 3], 3, Some("b")),
            ([0, 20], 1, Some("a")),
            ([0, 0], 1, Some("a")),
            ([0, 0], 5, Some("b")),
            ([100, 100], 1, Some("b")),
            ([100, 300], 1, Some("a")),
            ([300, 300], 1, None),
        ] {
            for _ in 0..seconds {
                run(&mut routing, &mut lsn, behind).await;
            }
            assert_eq!(routing.follower(Some("leader")), expected, "{behind:?}");
        }
    }
}
