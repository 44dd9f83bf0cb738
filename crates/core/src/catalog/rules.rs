//! When the delta seals and compacts chunks.
//!
//! That decides the ids and positions of rows, so it is part of what the log means (I3). Two replicas with different
//! rules would send a reader different rows under one name. So the rules cannot differ by node: they enter the catalog
//! when the cluster is bootstrapped, and no edit changes them.

use serde::{Deserialize, Serialize};

crate::settings! {
    /// Only tests choose other than the default.
    #[derive(Copy, PartialEq, Eq, Serialize, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    pub struct Rules {
        /// A chunk is sealed when it has this many rows, which must fit in one block.
        pub chunk_rows: u32 = 1 << 16,
        /// A chunk is also sealed when its rows have this many bytes.
        pub chunk_bytes: u64 = 32 << 20,
        /// A chunk is compacted in memory once three quarters of its rows are dead, if that is at least this many.
        pub compact_dead_rows: u32 = 1024,
        /// Chunks are compacted only in a tablet whose delta has at most this many live rows. Larger deltas are left to
        /// folds.
        pub compact_live_rows: u64 = 1 << 17,
    }
}
