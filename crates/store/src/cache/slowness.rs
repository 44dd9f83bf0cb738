//! Tells a cache disk that has become much slower than the store, although it still answers.
//!
//! Only a read's own call is timed, and not its wait for a thread. One pause of the node slows only the reads that are under way, so it
//! takes a slow read that began after another had ended.

use std::time::Duration;

use tokio::time::Instant;

const SLOW_READ: Duration = Duration::from_millis(500);
/// The disk goes unused once every read has been slow for this long.
const SLOW_SPELL: Duration = Duration::from_secs(3);
/// Then it is tried again after this long, and one more slow read is enough.
const REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct DiskSlowness {
    /// When the first slow read ended, since the last quick one.
    since: Option<Instant>,
    rests_until: Option<Instant>,
}

impl DiskSlowness {
    pub fn note_read(&mut self, began: Instant, ended: Instant) {
        if ended - began < SLOW_READ {
            self.since = None;
            return;
        }
        let since = *self.since.get_or_insert(ended);
        if began >= since && ended - since >= SLOW_SPELL && !self.is_resting(ended) {
            tracing::warn!(took = ?(ended - began), "doing without the disk cache for a minute, since its reads are slow");
            self.rests_until = Some(ended + REST);
        }
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        self.rests_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each read is given by the seconds at which it began and ended.
    fn rests_at(now: u64, reads: &[(u64, u64)]) -> bool {
        let (start, mut slowness) = (Instant::now(), DiskSlowness::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        reads.iter().for_each(|&(began, ended)| slowness.note_read(at(began), at(ended)));
        slowness.is_resting(at(now))
    }

    #[test]
    fn a_disk_rests_after_a_spell_of_slow_reads_but_not_after_a_pause() {
        assert!(rests_at(9, &[(0, 4), (4, 8)]));
        assert!(!rests_at(70, &[(0, 4), (4, 8)]));
        assert!(rests_at(75, &[(0, 4), (4, 8), (70, 74)]));
        assert!(!rests_at(9, &[(0, 4), (0, 8)]));
        assert!(!rests_at(9, &[(0, 4), (4, 4), (4, 8)]));
    }
}
