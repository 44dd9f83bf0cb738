//! How many queries are waiting for a core. This is the one signal by which the query tier is scaled.
//!
//! A query waits in two ways. Before it starts, it waits for admission or for a thread, and reports how long that took.
//! After it starts, it waits whenever every thread is busy and it shares them with other queries, and that is sampled.
//! Both give seconds of waiting, and seconds of waiting per second are the mean length of the queue (Little's law).
//!
//! Unlike a mean delay, a length is not diluted by a stream of tiny queries, and it adds up over nodes.

use std::time::{Duration, Instant};

use super::decaying_rate::DecayingRate;

/// Waiting counts for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A sample is taken to hold for the time since the last one, but for no longer than this.
const LONGEST_SAMPLE: Duration = Duration::from_millis(500);

pub(super) struct QueueLength {
    waiting: DecayingRate,
    sampled: Instant,
}

impl QueueLength {
    pub fn new(now: Instant) -> Self {
        Self { waiting: DecayingRate::new(now, HALF_LIFE), sampled: now }
    }

    pub fn add_wait(&mut self, now: Instant, wait: Duration) {
        self.waiting.add(now, wait);
    }

    /// The recent mean, given how many queries that have started are waiting at this moment.
    pub fn length(&mut self, now: Instant, waiting_now: u32) -> f64 {
        let interval = now.duration_since(self.sampled).min(LONGEST_SAMPLE);
        self.sampled = now;
        self.add_wait(now, interval * waiting_now);
        self.waiting.at(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_kinds_of_waiting_add_up_and_are_forgotten() {
        let (start, step) = (Instant::now(), Duration::from_millis(50));
        let (mut queue, mut length) = (QueueLength::new(start), 0.0);
        for now in (1..=200).map(|steps| start + step * steps) {
            queue.add_wait(now, 3 * step);
            (0..100).for_each(|_| queue.add_wait(now, Duration::ZERO));
            length = queue.length(now, 2);
        }
        assert!((4.9..5.2).contains(&length), "{length}");
        assert!(queue.length(start + step * 400, 0) < 0.01);
    }
}
