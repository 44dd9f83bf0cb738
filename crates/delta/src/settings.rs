//! Every size and interval of a delta node.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// What the delta may hold, in memory and on disk together. The log's leader enforces it.
    pub budget_bytes: u64,
    /// Past this, sealed chunks go to local disk.
    pub chunk_memory_bytes: u64,
    /// Past this, the pieces of staged transactions do.
    pub staged_memory_bytes: u64,
    /// The hot pages of key indexes, filters included.
    pub index_cache_bytes: u64,
    /// How many key indexes are kept open. Any other is opened again when one of its pages is needed.
    pub open_indexes: usize,
    /// The hot pages of the sets of files' dead rows, at a bit a row.
    pub dead_set_bytes: u64,
    /// Columns read back from spilled chunks.
    pub spill_cache_bytes: u64,
    /// With this much waiting to be applied, the node stops reading the log.
    pub queue_bytes: u64,
    /// A pack is closed once it is this big.
    pub pack_bytes: u64,
    /// How often the node counts its bytes, spills, and frees what the horizon has passed.
    pub upkeep_interval_ms: u64,
    /// The longest that a read waits for its tablet to reach its LSN.
    pub read_wait_ms: u64,
    /// The pause before trying the log or the store again.
    pub retry_interval_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            budget_bytes: 8 << 30,
            chunk_memory_bytes: 2 << 30,
            staged_memory_bytes: 512 << 20,
            index_cache_bytes: 1 << 30,
            open_indexes: 256,
            dead_set_bytes: 256 << 20,
            spill_cache_bytes: 256 << 20,
            queue_bytes: 512 << 20,
            pack_bytes: 32 << 20,
            upkeep_interval_ms: 100,
            read_wait_ms: 60_000,
            retry_interval_ms: 200,
        }
    }
}
