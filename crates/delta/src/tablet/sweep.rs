//! Frees the keys of folded chunks, a little at a time and apart from the log's steps. No answer depends on when.
//!
//! A swap leaves the keys in place. Statements that are under way still read at earlier LSNs, and without the keys each
//! of their look-ups would search every folded row. The keys cannot spill, though, so they do not wait for the horizon,
//! which a pin may hold back for an hour.

use silt_core::Lsn;

use super::{DeferredDrops, DeltaTablet};

/// How many sweeps the keys of a folded chunk outlast at most. Upkeep sweeps ten times a second.
pub const SWEEPS_TO_LINGER: u8 = 10;

/// The keys that one swap left behind.
pub struct Lingering {
    pub swapped_at: Lsn,
    pub before_serial: u64,
    pub sweeps_left: u8,
}

impl DeltaTablet {
    pub fn needs_sweeping(&self) -> bool {
        !self.lingering.is_empty() || !self.deferred_drops.is_empty() || self.keys.needs_sweeping()
    }

    pub fn sweep(&mut self) -> DeferredDrops {
        self.lingering.iter_mut().for_each(|lingering| lingering.sweeps_left -= 1);
        let is_over = |it: &mut Lingering| it.sweeps_left == 0 || it.swapped_at <= self.life.born;
        while let Some(Lingering { before_serial, .. }) = self.lingering.pop_front_if(is_over) {
            let lists = self.chunks.range_mut(..before_serial).map(|(_, chunk)| std::mem::take(&mut chunk.keys));
            self.deferred_drops.push(Box::new((Vec::from_iter(lists), self.keys.give_up_before(before_serial))));
        }
        self.keys.sweep();
        std::mem::take(&mut self.deferred_drops)
    }

    /// Gives up the keys of all its chunks.
    pub(super) fn take_keys(&mut self) -> impl Send + Sync + use<> {
        self.lingering.clear();
        let lists = Vec::from_iter(self.chunks.values_mut().map(|chunk| std::mem::take(&mut chunk.keys)));
        (lists, std::mem::take(&mut self.keys))
    }
}
