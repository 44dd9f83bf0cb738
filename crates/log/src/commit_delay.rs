//! The commit delay: a request may wait a few milliseconds, so that more requests share one round trip.
//!
//! A round of replication, or a linearizable read, costs about the same for one request as for a hundred. With no
//! delay, rounds follow one another as fast as the machines allow, and the log uses whatever cores are idle. But a
//! delay lowers the throughput of a writer whose next transaction waits for this one. So each request says whether it
//! may be delayed, and one request that may not starts the round at once:
//!
//! ```text
//! arrivals   d    d  d d      d n        d         d allows the delay, and n does not
//! rounds     |───────────|──────|           |      one interval after the last round, or at once for an n
//! ```

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// When this many requests are queued, further senders wait.
const QUEUE_LENGTH: usize = 4096;

/// Whether a commit, or a request for a snapshot, may wait for others to share its round.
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
    due: Instant,
}

impl<T> GroupQueue<T> {
    pub fn new(interval: Duration) -> (mpsc::Sender<(T, CommitDelay)>, Self) {
        let (sender, queue) = mpsc::channel(QUEUE_LENGTH);
        (sender, Self { queue, interval, due: Instant::now() })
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
        self.due = Instant::now() + self.interval;
        Some(round)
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
}
