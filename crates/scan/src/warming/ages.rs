//! Which files are young, and so likely to be replaced before it would pay to write them to this node's disk.
//!
//! The catalog does not say when a file was made. But jobs are numbered in order, so it is enough to note the next number now and then.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::JobId;
use tokio::time::Instant;

const NOTE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct JobAges(Mutex<VecDeque<(Instant, JobId)>>);

impl JobAges {
    /// The first job whose files are young, given the one that is to begin next. Those from before the first call are all old.
    pub fn first_young(&self, next_job: JobId, young_age: Duration) -> JobId {
        let mut notes = self.0.lock();
        if notes.back().is_none_or(|(at, _)| at.elapsed() >= NOTE_INTERVAL.min(young_age)) {
            notes.push_back((Instant::now(), next_job));
        }
        while notes.get(1).is_some_and(|(at, _)| at.elapsed() >= young_age) {
            notes.pop_front();
        }
        notes[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn files_grow_old_in_the_order_of_their_jobs() {
        let (ages, mut first_young) = (JobAges::default(), Vec::new());
        for next_job in [10, 20, 30, 30, 30, 40] {
            first_young.push(ages.first_young(JobId(next_job), Duration::from_secs(20)).0);
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(first_young, [10, 10, 10, 20, 30, 30]);
    }
}
