//! How many key indexes the node's disk can hold, and what gives way when it is full.
//!
//! A tablet cannot apply the log without the index of each of its files, so it waits for them. That wait must not outlast its reason,
//! or no remedy would work: the entry that drops the table, moves the tablet or shrinks its files is behind the one at which it waits.
//!
//! A compaction frees room only after it has stored its output. So some is left for that, which neither folds nor moves may take.

use std::sync::atomic::Ordering;

use silt_core::catalog::Tablet;
use silt_core::{Error, HashRange, Lsn, Result, TableId, TabletId};
use silt_host::disk::headroom_bytes;
use silt_log::DiskReport;

use super::{DeltaState, LogFeed, Mailbox, Purpose};

/// A copy of a tablet that waits for a key index.
pub struct IndexWaiter {
    table: TableId,
    id: TabletId,
    hashes: HashRange,
    purpose: Purpose,
    at: Lsn,
}

impl IndexWaiter {
    pub fn restoring(tablet: &Tablet, purpose: Purpose, at: Lsn) -> Self {
        Self { table: tablet.table, id: tablet.id, hashes: tablet.hashes, purpose, at }
    }

    pub fn applying(mailbox: &Mailbox) -> Self {
        let Mailbox { table, id, hashes, purpose, .. } = *mailbox;
        Self { table, id, hashes, purpose, at: mailbox.pending().ok().flatten().unwrap_or(Lsn(u64::MAX)) }
    }

    fn lives_on_in(&self, tablet: &Tablet) -> bool {
        tablet.id == self.id || (tablet.parent.is_some() && tablet.hashes.overlaps(self.hashes))
    }
}

impl DeltaState {
    /// How many bytes of key indexes the disk could hold. What has spilled counts as room, since folds free it. It blocks.
    pub(super) fn measure_index_room(&self) -> u64 {
        let own_bytes = self.indexes.stored_bytes() + self.scratch.stored_bytes();
        let usable_bytes = self.host.disk.free_bytes().unwrap_or(u64::MAX).saturating_add(own_bytes);
        let room_bytes = usable_bytes - headroom_bytes(usable_bytes);
        self.index_room_bytes.store(room_bytes, Ordering::Relaxed);
        room_bytes
    }

    pub(super) fn disk_report(&self) -> DiskReport {
        DiskReport {
            index_room_bytes: self.index_room_bytes.load(Ordering::Relaxed),
            is_refusing: self.indexes.is_disk_refusing(),
        }
    }

    /// Fails if the disk is refusing key indexes, and this copy is better given up. The last rows of a table that is gone can still be
    /// [replayed](super::departures).
    pub(super) fn check_worth_waiting(&self, log: &impl LogFeed, waiter: &IndexWaiter) -> Result<()> {
        let catalog = log.catalog();
        if !self.indexes.is_disk_refusing() || waiter.id >= catalog.next.tablet {
            return Ok(());
        }
        let present = catalog.tables.get(&waiter.table).into_iter().flat_map(|table| catalog.tablets_of(table));
        let heirs = Vec::from_iter(present.filter(|tablet| waiter.lives_on_in(tablet)));
        let what = if heirs.is_empty() {
            "a table that is gone"
        } else if waiter.purpose == Purpose::Rehydrated {
            return Ok(());
        } else if !heirs.iter().any(|heir| heir.replicas.contains(&self.name)) {
            "a tablet that has moved away"
        } else if self.is_down_and_overtaken(log, waiter.at) {
            "a tablet, which may need fewer at a later checkpoint"
        } else {
            return Ok(());
        };
        Err(Error::retry(format!("{} has no room on its disk for the key indexes of {what}", self.name)))
    }
}
