//! Every size and interval of a delta node.

use std::time::Duration;

use silt_core::settings::{GIB, MIB};

/// How often the node counts its bytes, spills, and frees what the horizon has passed.
pub(crate) const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);
/// The pause before the log or the object store is tried again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often a tablet that waits for a key index asks whether it is still needed.
pub(crate) const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);

silt_core::settings! {
    pub struct DeltaSettings {
        /// How much the delta may hold, in memory and on disk together. Writers are slowed as it fills, and then
        /// refused. `--delta-budget` sets it too. A node whose disk is too small for it takes less.
        pub budget_bytes: u64 = 8 * GIB,
        /// Memory for the part of the delta that cannot spill: keys, their index and tombstones. It is a
        /// second budget, for which writers are slowed and refused in the same way.
        pub unspillable_bytes: u64 = 8 * GIB,
        /// Memory for the folds and compactions that the node runs. Beyond it they wait, and with less than 2 GiB they
        /// write smaller files.
        pub job_memory_bytes: u64 = 8 * GIB,
        /// Memory for the columns of chunks, open or sealed. Beyond it, they spill to local disk.
        pub chunk_memory_bytes: u64 = 2 * GIB,
        /// Memory for the changes of large transactions that are staged but not yet committed. Beyond it, they spill to
        /// local disk.
        pub staged_memory_bytes: u64 = 512 * MIB,
        /// Memory for the pages of key indexes, their filters included. It gains three eighths of a node's memory beyond 16 GiB.
        pub index_cache_bytes: u64 = GIB,
        /// A tablet's key indexes are merged once searching them one by one has wasted this fraction of the time that merging takes.
        /// With zero, they always are.
        pub merge_indexes_ratio: f64 = 1.0,
        /// How many key indexes are kept open. Any other is opened again when one of its pages is needed. A node
        /// that may open over 1,024 files takes a quarter of those, up to 32,768.
        pub max_open_indexes: usize = 256,
        /// Memory for the bitmaps that say which rows of base files are dead. Beyond it, their cold pages go to local
        /// disk. It gains an eighth of a node's memory beyond 16 GiB.
        pub dead_set_bytes: u64 = 256 * MIB,
        /// Memory for pages that were read back from spilled chunks.
        pub spill_cache_bytes: u64 = 256 * MIB,
        /// Memory for log entries that wait to be applied. When it is full, the node stops reading the log.
        pub queue_bytes: u64 = 512 * MIB,
        /// The size at which a checkpoint closes one pack and starts another.
        pub pack_bytes: u64 = 32 * MIB,
        /// How long a read waits for its tablet to apply the log up to the read's LSN.
        pub read_timeout: Duration = Duration::from_secs(60),
    }
}

impl DeltaSettings {
    /// These settings, with a budget that the node can hold if its disk takes this much. Writers go by the budget while the
    /// node is away, and what no replica can hold could never be folded.
    #[must_use]
    pub fn within_disk(mut self, disk_bytes: u64) -> Self {
        let most_bytes = disk_bytes.saturating_add(self.chunk_memory_bytes).saturating_add(self.unspillable_bytes);
        if self.budget_bytes > most_bytes {
            tracing::warn!(most_bytes, "this node's disk is too small for delta.budget_bytes, so its budget is less");
            self.budget_bytes = most_bytes;
        }
        self
    }
}
