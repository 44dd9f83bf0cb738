//! Whether the node's reads are missing the system's cache.
//!
//! A batch of look-ups makes thousands of small reads. From a device, one after another, they would take a hundred times longer than
//! from memory, so they are then all announced first. That doubles the calls, which is a loss while the cache has everything.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use silt_host::Disk;

const ROUNDS_TO_STAY_COLD: u8 = 3;

#[derive(Default)]
pub struct ColdReads {
    device_reads: AtomicU64,
    rounds_left: AtomicU8,
}

impl ColdReads {
    /// For each round of upkeep.
    pub fn measure(&self, disk: &dyn Disk) {
        let reads = disk.device_reads();
        let has_missed = self.device_reads.swap(reads, Relaxed) != reads;
        let rounds_left =
            if has_missed { ROUNDS_TO_STAY_COLD } else { self.rounds_left.load(Relaxed).saturating_sub(1) };
        self.rounds_left.store(rounds_left, Relaxed);
    }

    pub fn are_likely(&self) -> bool {
        self.rounds_left.load(Relaxed) > 0
    }
}
