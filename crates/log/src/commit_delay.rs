//! The commit delay: a commit may wait a few milliseconds, so that more of them share one round of replication.
//!
//! A round costs about the same for one request as for a hundred. With no
//! delay, rounds follow one another as fast as the machines allow, and the log uses whatever cores are idle. But a
//! delay lowers the throughput of a writer whose next transaction waits for this one. So each request says whether it
//! may be delayed, and one request that may not starts the round at once:
//!
//! ```text
//! arrivals   d    d  d d      d n        d         d allows the delay, and n does not
//! rounds     |───────────|──────|           |      one interval after the last round, or at once for an n
//! ```
//!
//! A commit should wait only once. It does so on its query node, where that also makes fewer and larger proposals. The leader
//! spaces its rounds only when proposals come faster than two such nodes would send them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// When this many requests are queued, further senders wait.
const QUEUE_LENGTH: usize = 4096;

/// Whether a commit may wait for others to share its round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitDelay {
    #[default]
    Off,
    /// It may wait a few milliseconds.
    On,
}

/// A queue whose requests are taken a group at a time.
pub(crate) struct GroupQueue<T> {
    queue: mpsc::Receiver<(T, CommitDelay)>,
    interval: Duration,
    /// After a lull, rounds may run ahead of their interval by this much in all.
    slack: Duration,
    due: Instant,
}

impl<T> GroupQueue<T> {
    pub fn new(interval: Duration) -> (mpsc::Sender<(T, CommitDelay)>, Self) {
        let (sender, queue) = mpsc::channel(QUEUE_LENGTH);
        (sender, Self { queue, interval, slack: Duration::ZERO, due: Instant::now() })
    }

    pub fn of_leader(commit_delay: Duration) -> (mpsc::Sender<(T, CommitDelay)>, Self) {
        let (sender, queue) = Self::new(commit_delay / 2);
        (sender, Self { slack: 2 * commit_delay, ..queue })
    }

    /// Returns the requests of the next round in order of arrival, or `None` once there are no senders.
    pub async fn next(&mut self) -> Option<Vec<T>> {
        let (first, mut commit_delay) = self.queue.recv().await?;
        let mut round = vec![first];
        while round.len() < QUEUE_LENGTH {
            let another = if commit_delay == CommitDelay::On && Instant::now() < self.due {
                timeout_at(self.due, self.queue.recv()).await.ok().flatten()
            } else {
                self.queue.try_recv().ok()
            };
            let Some((request, its_delay)) = another else { break };
            round.push(request);
            commit_delay = commit_delay.with(its_delay);
        }
        let now = Instant::now();
        self.due = now - now.saturating_duration_since(self.due).min(self.slack) + self.interval;
        Some(round)
    }

    /// Takes a request that has come since the round began.
    pub fn take_late(&mut self) -> Option<T> {
        self.queue.try_recv().ok().map(|(request, _)| request)
    }
}

impl CommitDelay {
    /// The delay of a group that has both requests. It is delayed only if both allow that.
    pub(crate) fn with(self, other: Self) -> Self {
        if self == other { self } else { Self::Off }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep_until;

    use super::CommitDelay::{Off, On};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_requests_that_allow_a_delay_wait_and_only_for_the_rest_of_the_interval() {
        let (sender, mut queue) = GroupQueue::new(Duration::from_millis(10));
        let began = Instant::now();
        tokio::spawn(async move {
            for (at, commit_delay) in [(0, On), (2, On), (7, On), (12, On), (14, Off), (30, On)] {
                sleep_until(began + Duration::from_millis(at)).await;
                sender.send((at, commit_delay)).await.unwrap();
            }
        });
        for expected in [(0, vec![0]), (10, vec![2, 7]), (14, vec![12, 14]), (30, vec![30])] {
            let round = queue.next().await.unwrap();
            assert_eq!((began.elapsed().as_millis(), round), expected);
        }
    }

    /// How many rounds the leader has, and the longest wait, if so many nodes each send 100 groups 10 ms apart.
    async fn rounds_of_leader(nodes: u64) -> (u64, Duration) {
        let (sender, mut queue) = GroupQueue::of_leader(Duration::from_millis(10));
        let began = Instant::now() + Duration::from_secs(1);
        tokio::spawn(async move {
            for (group, node) in itertools::iproduct!(0..100, 0..nodes) {
                sleep_until(began + Duration::from_millis(10 * group + node)).await;
                sender.send((Instant::now(), On)).await.unwrap();
            }
        });
        let (mut rounds, mut longest) = (0, Duration::ZERO);
        while let Some(round) = queue.next().await {
            rounds += 1;
            longest = longest.max(round[0].elapsed());
        }
        (rounds, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn the_leader_delays_only_the_groups_of_more_than_two_nodes() {
        assert_eq!(rounds_of_leader(2).await, (200, Duration::ZERO));
        let (rounds, longest) = rounds_of_leader(10).await;
        assert!(rounds < 210 && longest <= Duration::from_millis(5), "{rounds} rounds, and a wait of {longest:?}");
    }
}
