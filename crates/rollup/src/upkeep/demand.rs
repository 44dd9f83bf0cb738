//! Whether a rollup is read enough on a node to be worth a copy there, and how closely a copy should follow its table.
//!
//! Both ways cost CPU, which is counted here in changes summed. A copy sums the whole stream. Without one, each read is a call, and
//! loads the holder.

use std::time::Duration;

use tokio::time::Instant;

use super::messages::RollupSize;
use crate::step_sums::ChangeCounts;

const HALF_LIFE: Duration = Duration::from_secs(5);
const CHANGES_PER_CALL: u64 = 2000;
const CELLS_VISITED_PER_CHANGE: u64 = 16;
/// A copy must pay for its transfer within this many seconds.
const PAYBACK_SECONDS: f64 = 30.0;
/// A copy is given up once it saves less than this fraction of its cost.
const MIN_SAVING_RATIO: f64 = 0.25;

/// Beats are powers of two, so that slow ones fall on quick ones.
pub(super) const QUICKEST_BEAT: Duration = Duration::from_millis(32);
pub(super) const SLOWEST_BEAT: Duration = Duration::from_millis(1024);
/// About how many changes may gather between beats. A reader must wait while they are summed, but more at once are cheaper.
const BEAT_CHANGES_IF_READ: f64 = 32_000.0;
const BEAT_CHANGES_IF_UNREAD: f64 = 256_000.0;
const READ_LATELY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Demand {
    savings: RecentRate,
    /// The changes that it sums, and those that the feed brings.
    changes: RecentRate,
    fed: RecentRate,
    /// The readers that find the copy behind their snapshots.
    waits: RecentRate,
    read_at: Option<Instant>,
}

/// An amount a second, with the recent past counting most.
#[derive(Default)]
struct RecentRate(Option<(f64, Instant)>);

impl RecentRate {
    fn at(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(rate, then)| rate * (-(now - then).div_duration_f64(HALF_LIFE)).exp2())
    }

    fn add(&mut self, amount: u64, now: Instant) {
        self.0 = Some((self.at(now) + amount as f64 * std::f64::consts::LN_2 / HALF_LIFE.as_secs_f64(), now));
    }
}

impl Demand {
    /// Notes a read by one of this node's own queries, wherever it was answered.
    pub fn note_own_read(&mut self, cells_visited: u64, cells_returned: u64, now: Instant) {
        self.savings.add(CHANGES_PER_CALL + cells_visited / CELLS_VISITED_PER_CHANGE + cells_returned, now);
    }

    /// Notes a read of this node's copy, for whichever node.
    pub fn note_served_read(&mut self, now: Instant) {
        self.read_at = Some(now);
    }

    /// Notes that a reader would have to wait, and returns how many a second do.
    pub fn note_wait(&mut self, now: Instant) -> f64 {
        self.waits.add(1, now);
        self.waits.at(now)
    }

    pub fn note_changes(&mut self, counts: ChangeCounts, now: Instant) {
        self.changes.add(counts.summed, now);
        self.fed.add(counts.summed + counts.skipped, now);
    }

    pub fn changes_per_second(&self, now: Instant) -> u64 {
        self.changes.at(now) as u64
    }

    pub fn is_worth_copying(&self, size: RollupSize, now: Instant) -> bool {
        self.savings.at(now) > cost_of(size)
    }

    pub fn is_worth_keeping(&self, size: RollupSize, now: Instant) -> bool {
        self.savings.at(now) > MIN_SAVING_RATIO * cost_of(size)
    }

    pub fn beat(&self, now: Instant) -> Duration {
        let is_read = self.read_at.is_some_and(|then| now - then < READ_LATELY);
        let max_changes = if is_read { BEAT_CHANGES_IF_READ } else { BEAT_CHANGES_IF_UNREAD };
        let mut beat = SLOWEST_BEAT;
        while beat > QUICKEST_BEAT && self.fed.at(now) * beat.as_secs_f64() > max_changes {
            beat /= 2;
        }
        beat
    }
}

fn cost_of(size: RollupSize) -> f64 {
    1.0 + size.changes_per_second as f64 + size.cells as f64 / PAYBACK_SECONDS
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: RollupSize = RollupSize { cells: 1_000_000, bytes: 0, changes_per_second: 600_000 };

    fn after_a_minute_of(reads_per_second: u32) -> (Demand, Instant) {
        let mut demand = Demand::default();
        let mut now = Instant::now();
        for _ in 0..60 * reads_per_second {
            now += Duration::from_secs(1) / reads_per_second;
            demand.note_own_read(1000, 100, now);
            let summed = BUSY.changes_per_second / u64::from(reads_per_second);
            demand.note_changes(ChangeCounts { summed, skipped: 0 }, now);
        }
        (demand, now)
    }

    #[test]
    fn a_copy_must_save_more_than_its_stream_costs() {
        let (rare, now) = after_a_minute_of(2);
        assert!(!rare.is_worth_keeping(BUSY, now));
        assert!(rare.is_worth_copying(RollupSize { cells: 1000, changes_per_second: 100, ..BUSY }, now));
        let (popular, now) = after_a_minute_of(500);
        assert!(popular.is_worth_copying(BUSY, now));
        assert!(popular.is_worth_keeping(BUSY, now + 2 * HALF_LIFE));
        assert!(!popular.is_worth_keeping(BUSY, now + 4 * HALF_LIFE));
    }

    #[test]
    fn only_a_busy_rollup_that_is_read_has_a_quick_beat() {
        let (mut demand, now) = after_a_minute_of(1);
        assert_eq!(demand.beat(now), Duration::from_millis(256));
        demand.note_served_read(now);
        assert_eq!(demand.beat(now), QUICKEST_BEAT);
        assert_eq!(demand.beat(now + READ_LATELY / 2), SLOWEST_BEAT);
    }
}
