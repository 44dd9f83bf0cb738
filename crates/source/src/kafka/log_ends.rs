//! Notices that PostgreSQL's log has gone back, by the changes of all a source's partitions together.
//!
//! A partition's own [mark](super::repeats) shows a restore only if the partition had a late change before it, and gets an early one
//! after it. With few changes, no partition may have both:
//!
//! ```text
//! partition 0    100         │ 200     it is behind the 300, but was made later
//! partition 1         300    │      400
//! ```
//!
//! Partitions are read at their own pace, so a lower position alone says nothing. Nor does it in MySQL, where a change has the time
//! at which its statement began.

use std::collections::BTreeMap;

use silt_core::catalog::ChangeVersion;

use super::stamp::{RecordStamp, is_postgres, precedes};

/// A commit takes its time just before its position, so the two orders may differ by so much.
const COMMIT_MICROS: u64 = 1_000_000;

pub(super) struct LogEnds {
    /// By log, the change with the highest position.
    furthest: BTreeMap<u32, ChangeVersion>,
    /// The source has already stopped for the changes from before this.
    last_reset_micros: u64,
}

impl LogEnds {
    pub fn new(last_reset_micros: u64) -> Self {
        Self { furthest: BTreeMap::new(), last_reset_micros }
    }

    pub fn note(&mut self, change: &ChangeVersion) {
        if is_postgres(change) && !change.is_snapshot && change.changed_at_micros >= self.last_reset_micros {
            let furthest = self.furthest.entry(change.log).or_insert(*change);
            if precedes(furthest, change) {
                *furthest = *change;
            }
        }
    }

    pub fn has_gone_back(&self, RecordStamp { version, is_understated, .. }: &RecordStamp) -> bool {
        self.furthest.get(&version.log).is_some_and(|furthest| {
            !(version.is_snapshot || *is_understated)
                && version.position.max(version.step) < furthest.position
                && version.changed_at_micros > furthest.changed_at_micros.saturating_add(COMMIT_MICROS)
                && version.sent_at_micros > furthest.sent_at_micros
        })
    }
}
