//! Letting requests gather, when nobody is in a hurry.
//!
//! A round of replication, or a confirmed read, costs about the same for one request as for a hundred. Left to
//! themselves, rounds follow one another as fast as the machines allow, so the log takes whatever cores are idle. But to
//! delay a writer whose next transaction waits for this one would cut its throughput. So each request has a [`CommitDelay`]:
//!
//! ```text
//! arrivals   p    p  p p      p h        p         p is patient, and h is hurried
//! rounds     |───────────|──────|           |      no sooner than a beat after the last, unless for an h
//! ```

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// Senders past this many wait to join the queue.
const QUEUE_LENGTH: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitDelay {
    #[default]
    Off,
    /// It may wait a few milliseconds for company.
    On,
}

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

    /// The requests of the next round, in order. `None` once there are no senders.
    pub async fn next(&mut self) -> Option<Vec<T>> {
        let (first, mut commit_delay) = self.queue.recv().await?;
        let mut round = vec![first];
        while round.len() < QUEUE_LENGTH {
            let another = match commit_delay == CommitDelay::On && Instant::now() < self.due {
                true => timeout_at(self.due, self.queue.recv()).await.ok().flatten(),
                false => self.queue.try_recv().ok(),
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
    /// Of two that go together.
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
    async fn only_the_patient_wait_and_only_for_the_rest_of_a_beat() {
        let ((sender, mut queue), began) = (GroupQueue::new(Duration::from_millis(10)), Instant::now());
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
