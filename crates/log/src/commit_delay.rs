//! The commit delay: a commit may wait a few milliseconds, so that more of them share one round of replication.
//!
//! A round costs about the same for one request as for a hundred. With no
//! delay, rounds follow one another as fast as the machines allow, and the log uses whatever cores are idle. But a
//! delay lowers the throughput of a writer whose next transaction waits for this one. So each request says whether it
//! may be delayed, and one request that may not starts the round at once:
//!
//! ```text
//! beats      :           :           :           :
//! arrivals    d    d  d d     d n              d     d allows the delay, and n does not
//! rounds      |──────────|──────|              |     once in each beat, or at once for an n
//! ```
//!
//! A commit should wait only once. It does so on its query node, where that also makes fewer and larger proposals. A *beat* is one
//! delay long, and is counted by the wall clock, so busy nodes all send at the same moment. The leader starts its round when as
//! many proposals have come as did in the last beat. If a node has nothing to send, it waits a quarter of a beat for it. However
//! the clocks differ, it has at most two rounds in a beat on average.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_host::{Alarm, Clock};
use tokio::sync::mpsc;
use tokio::time::Instant;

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
    beat: Duration,
    clock: Clock,
    alarm: Alarm,
    /// A round that may be delayed starts no sooner.
    due: Instant,
    pace: GroupPace,
}

enum GroupPace {
    OfClient,
    /// How many requests that allow a delay have come in a beat, and in the one before.
    OfLeader {
        beat: u128,
        count: usize,
        last_count: usize,
    },
}

type GroupSender<T> = mpsc::Sender<(T, CommitDelay)>;

impl<T> GroupQueue<T> {
    pub fn of_client(commit_delay: Duration, clock: &Clock) -> (GroupSender<T>, Self) {
        Self::new(commit_delay, clock, GroupPace::OfClient)
    }

    pub fn of_leader(commit_delay: Duration, clock: &Clock) -> (GroupSender<T>, Self) {
        Self::new(commit_delay, clock, GroupPace::OfLeader { beat: 0, count: 0, last_count: 0 })
    }

    fn new(beat: Duration, clock: &Clock, pace: GroupPace) -> (GroupSender<T>, Self) {
        let (sender, queue) = mpsc::channel(QUEUE_LENGTH);
        (sender, Self { queue, beat, clock: clock.clone(), alarm: clock.alarm(), due: Instant::now(), pace })
    }

    /// Returns the requests of the next round in order of arrival, or `None` once there are no senders.
    pub async fn next(&mut self) -> Option<Vec<T>> {
        let mut next = Some(self.queue.recv().await?);
        let (mut round, mut may_wait, patience) = (Vec::new(), true, Instant::now() + self.beat / 4);
        while let Some((request, commit_delay)) = next {
            round.push(request);
            may_wait &= commit_delay == CommitDelay::On;
            let expects_more = commit_delay == CommitDelay::On && self.count_and_expect_more();
            let due = if expects_more { self.due.max(patience) } else { self.due };
            next = match round.len() {
                QUEUE_LENGTH.. => None,
                _ if may_wait && Instant::now() < due => tokio::select! {
                    biased;
                    next = self.queue.recv() => next,
                    () = self.alarm.ring_at(due) => None,
                },
                _ => self.queue.try_recv().ok(),
            };
        }
        let now = Instant::now();
        self.due = match self.pace {
            GroupPace::OfClient => now + self.present_beat().1,
            // After a lull, a few rounds may follow one another at once.
            GroupPace::OfLeader { .. } => {
                now - now.saturating_duration_since(self.due).min(2 * self.beat) + self.beat / 2
            }
        };
        Some(round)
    }

    /// Its number, and what is left of it.
    fn present_beat(&self) -> (u128, Duration) {
        let (now, beat) = (self.clock.now_micros() as u128, self.beat.as_micros().max(1));
        (now / beat, self.beat.saturating_sub(Duration::from_micros((now % beat) as u64)))
    }

    /// On the leader, counts a request that allows a delay, and says whether more came in the last beat.
    fn count_and_expect_more(&mut self) -> bool {
        let (present, _) = self.present_beat();
        let GroupPace::OfLeader { beat, count, last_count } = &mut self.pace else { return false };
        if present != *beat {
            *last_count = if present == beat.wrapping_add(1) { *count } else { 0 };
            (*beat, *count) = (present, 0);
        }
        *count += 1;
        count < last_count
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
    use silt_core::UnixMillis;
    use tokio::time::sleep_until;

    use super::CommitDelay::{Off, On};
    use super::*;

    const BEAT: Duration = Duration::from_millis(10);

    fn clock_from(began: Instant) -> Clock {
        Clock::new(move || UnixMillis(began.elapsed().as_millis() as u64))
    }

    #[tokio::test(start_paused = true)]
    async fn only_requests_that_allow_a_delay_wait_and_only_for_the_rest_of_the_beat() {
        let began = Instant::now();
        let (sender, mut queue) = GroupQueue::of_client(BEAT, &clock_from(began));
        tokio::spawn(async move {
            for (at, commit_delay) in [(0, On), (2, On), (7, On), (12, On), (14, Off), (17, On), (30, On)] {
                sleep_until(began + Duration::from_millis(at)).await;
                sender.send((at, commit_delay)).await.unwrap();
            }
        });
        for expected in [(0, vec![0]), (10, vec![2, 7]), (14, vec![12, 14]), (20, vec![17]), (30, vec![30])] {
            let round = queue.next().await.unwrap();
            assert_eq!((began.elapsed().as_millis(), round), expected);
        }
    }

    /// How many rounds the leader has, and the longest wait, if so many nodes each send a group in 100 beats, so many ms after
    /// the node before.
    async fn rounds_of_leader(nodes: u64, apart_ms: u64) -> (u64, Duration) {
        let began = Instant::now();
        let (sender, mut queue) = GroupQueue::of_leader(BEAT, &clock_from(began));
        tokio::spawn(async move {
            for (group, node) in itertools::iproduct!(100..200, 0..nodes) {
                sleep_until(began + Duration::from_millis(10 * group + node * apart_ms)).await;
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
    async fn the_leader_waits_only_for_the_nodes_that_sent_in_the_last_beat() {
        assert_eq!(rounds_of_leader(1, 0).await, (100, Duration::ZERO));
        // Nothing is expected of the first beat, so it has more rounds.
        assert_eq!(rounds_of_leader(2, 1).await, (101, Duration::from_millis(1)));
        let (rounds, longest) = rounds_of_leader(3, 1).await;
        assert!(rounds <= 102 && longest <= BEAT / 2, "{rounds} rounds, and a wait of {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_whose_clocks_differ_get_two_rounds_in_a_beat() {
        let (rounds, longest) = rounds_of_leader(10, 1).await;
        assert!(rounds < 210 && longest <= BEAT / 2, "{rounds} rounds, and a wait of {longest:?}");
    }
}
