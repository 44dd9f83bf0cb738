//! Deadlines by the leader's own clock, so that a commit or a command cannot enter the log after its sender has given up on it.
//!
//! A proposal can lie in a socket for minutes. If it were then logged, it would undo what its client had written since being
//! told `40003`. So each attempt has a deadline, and that error is held back until the last deadline has passed.
//!
//! No two clocks need to agree on the time. The leader tells how long it has led, and the client adds what has passed since
//! it was told. That sum is never ahead of the leader, unless the clocks run at different rates.

use std::time::Duration;

use tokio::time::Instant;

use crate::state_machine::Tenure;

/// A reading is used for so long, and a deadline is early by so much, that the rates may differ by nearly 1%.
const READING_LIFETIME: Duration = Duration::from_secs(60);
const DRIFT_MARGIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct LeaderClock(Option<(Tenure, Instant)>);

impl LeaderClock {
    pub fn set(&mut self, reading: Tenure) {
        self.0 = Some((reading, Instant::now()));
    }

    /// A time that the leader will have passed once `wait` is over. It is `None` if its clock must be read again.
    pub fn deadline(&self, wait: Duration) -> Option<Tenure> {
        let (reading, received) = self.0.filter(|(_, received)| received.elapsed() < READING_LIFETIME)?;
        let ahead = (received.elapsed() + wait).saturating_sub(DRIFT_MARGIN);
        Some(Tenure { elapsed_ms: reading.elapsed_ms + ahead.as_millis() as u64, ..reading })
    }
}
