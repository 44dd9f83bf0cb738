//! Whether a delta node has the memory for the unfolded keys of one more tablet.
//!
//! Keys cannot spill, and a rebuild cannot stop half way. So a node is given only as many tablets at a time as fit. That fills it past the
//! mark at which folds begin, and those make room for the next ones. Meanwhile a tablet stays on the nodes that have it.

use std::collections::BTreeMap;

use silt_core::{NodeName, TabletId};

/// While folds can make room, moves leave the rest of the budget to writers.
const MOST_FILLED_RATIO: f64 = 0.75;

/// What the scheduler knows of the memory that keys take.
#[derive(Clone, Debug, Default)]
pub struct KeyMemory {
    /// A tablet that is not listed has none.
    pub tablets: BTreeMap<TabletId, TabletKeys>,
    /// A node that is not listed has no limit.
    pub nodes: BTreeMap<NodeName, KeyRoom>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TabletKeys {
    pub size_bytes: u64,
    /// The most since the last checkpoint. A rebuild replays from there, and so needs this much.
    pub peak_bytes: u64,
}

/// One node's budget, and what is placed on it.
#[derive(Clone, Copy, Debug)]
pub struct KeyRoom {
    budget_bytes: u64,
    /// It has what is kept for old snapshots too, but may be a heartbeat old.
    reported_bytes: u64,
    held_bytes: u64,
    coming_bytes: u64,
}

impl KeyRoom {
    pub fn new(budget_bytes: u64, reported_bytes: u64) -> Self {
        Self { budget_bytes, reported_bytes, held_bytes: 0, coming_bytes: 0 }
    }

    /// That of a node which has yet to report to this leader. It takes no keys.
    pub fn unknown() -> Self {
        Self::new(0, 1)
    }

    pub fn add(&mut self, keys: TabletKeys, is_catching_up: bool) {
        if is_catching_up {
            self.coming_bytes += keys.peak_bytes;
        } else {
            self.held_bytes += keys.size_bytes;
        }
    }

    /// `pressure_ratio` is how full a node must be for folds to make room, or `None` if folding is off. Below that, a node takes any one
    /// tablet, since waiting would gain nothing.
    pub fn fits(&self, keys: TabletKeys, pressure_ratio: Option<f64>) -> bool {
        let is_within = |more_bytes: u64, ratio: f64| {
            let used_bytes = self.reported_bytes.max(self.held_bytes) + self.coming_bytes;
            (used_bytes + more_bytes) as f64 <= ratio * self.budget_bytes as f64
        };
        keys.peak_bytes == 0
            || match pressure_ratio {
                Some(ratio) => is_within(keys.peak_bytes, MOST_FILLED_RATIO) || is_within(0, ratio.min(1.0)),
                None => is_within(keys.peak_bytes, 1.0),
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tablets_taken(reported_bytes: u64, peak_bytes: u64, pressure_ratio: Option<f64>) -> usize {
        let (mut room, keys, mut taken) =
            (KeyRoom::new(100, reported_bytes), TabletKeys { size_bytes: 0, peak_bytes }, 0);
        while room.fits(keys, pressure_ratio) {
            room.add(keys, true);
            taken += 1;
        }
        taken
    }

    #[test]
    fn a_node_is_filled_until_folds_begin_and_little_further() {
        assert_eq!(tablets_taken(20, 10, Some(0.5)), 5);
        assert_eq!(tablets_taken(45, 60, Some(0.5)), 1);
        assert_eq!(tablets_taken(70, 10, Some(0.5)), 0);
        assert_eq!(tablets_taken(70, 10, None), 3);
    }
}
