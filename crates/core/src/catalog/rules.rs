//! When the delta seals and compacts chunks.
//!
//! That decides the ids and positions of rows, so it is part of what the log means (I3). Two replicas with different
//! rules would send a reader different rows under one name. So the rules are no node's setting: they enter the catalog
//! when the cluster is bootstrapped, and no edit changes them.

use serde::{Deserialize, Serialize};

/// Only tests choose other than the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// A chunk is sealed at this many rows, which is at most a block,
    pub chunk_rows: u32,
    /// or when the rows have this many bytes.
    pub chunk_bytes: u64,
    /// A chunk with at least this many dead rows is compacted once they are three quarters of it,
    pub compact_dead_rows: u32,
    /// if its tablet has no more live rows than this in the delta. Bigger deltas are left to folds.
    pub compact_live_rows: u64,
}

impl Default for Rules {
    fn default() -> Self {
        Self { chunk_rows: 1 << 16, chunk_bytes: 32 << 20, compact_dead_rows: 1024, compact_live_rows: 1 << 17 }
    }
}
