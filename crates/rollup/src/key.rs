//! The name by which nodes know a rollup.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::definition::RollupDefinition;
use crate::shard::RollupShard;

/// Two nodes have the same key only if their cells mean the same. So one that has not yet heard of some DDL is refused, and cannot mislead another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RollupKey {
    pub view: u64,
    pub meaning: u128,
    pub shard: RollupShard,
}

impl RollupKey {
    pub fn new(view: u64, definition: &RollupDefinition) -> Self {
        let meaning = postcard::to_stdvec(&(view, definition.table, &definition.columns, definition.fingerprint()));
        Self { view, meaning: xxh3_128(&meaning.expect("writing to memory cannot fail")), shard: RollupShard::WHOLE }
    }

    /// Whether Silt made it by itself. The ids of those count down from the highest, and those of views count up.
    pub fn is_automatic(self) -> bool {
        self.view > u64::MAX / 2
    }

    /// What its homes are chosen by.
    pub fn hash(self) -> u64 {
        self.meaning as u64 ^ if self.shard == RollupShard::WHOLE { 0 } else { xxh3_64(&self.shard.0.to_le_bytes()) }
    }
}
