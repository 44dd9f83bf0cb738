//! The rollups that Silt has made for itself. They have no names in any schema, and keep no table from being changed or dropped.
//!
//! No answer depends on them. One whose expressions a release cannot read, or that no longer fits its table, is just dropped.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{TableId, UnixMillis};

/// Every node holds them all in its catalog.
const MAX_ROLLUPS: usize = 256;
const MAX_SHAPE_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AutoRollup {
    pub table: TableId,
    /// Its conditions, keys, counts and sums, as DataFusion encodes expressions.
    pub shape: [Vec<Bytes>; 4],
    /// The memory that it was expected to take.
    pub expected_bytes: u64,
    pub lease: RollupLease,
    /// How far its queries look back, if it has only recent rows. Its first condition then says since when.
    pub reach_micros: Option<i64>,
}

/// The query nodes that use a rollup renew this now and then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollupLease {
    pub renewed: UnixMillis,
    pub expires: UnixMillis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AutoRollups {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_id: OrdMap<u64, Arc<AutoRollup>>,
    /// The lowest id that has never been used.
    pub next_id: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AutoRollupEdit {
    /// The id must be the next, so that no node makes a rollup without having heard of all the others.
    Create(u64, Arc<AutoRollup>),
    Renew(u64, RollupLease),
    Drop(u64),
}

impl AutoRollup {
    pub fn means_the_same_as(&self, other: &Self) -> bool {
        self.table == other.table && self.shape == other.shape
    }
}

impl AutoRollups {
    /// What it is known by among the ids of views, and its name.
    pub fn as_view(id: u64) -> (u64, String) {
        (u64::MAX - id, format!("auto_{id}"))
    }

    /// Whether the edit may be applied. `has_table` says whether a table exists.
    pub fn allows(&self, edit: &AutoRollupEdit, has_table: impl Fn(&TableId) -> bool) -> bool {
        match edit {
            AutoRollupEdit::Create(id, rollup) => {
                let is_small = rollup.shape.iter().flatten().map(Bytes::len).sum::<usize>() <= MAX_SHAPE_BYTES;
                *id == self.next_id && self.by_id.len() < MAX_ROLLUPS && is_small && has_table(&rollup.table)
            }
            AutoRollupEdit::Renew(id, _) | AutoRollupEdit::Drop(id) => self.by_id.contains_key(id),
        }
    }

    pub(super) fn apply(&mut self, edit: &AutoRollupEdit) {
        match edit {
            AutoRollupEdit::Create(id, rollup) => {
                self.next_id = id + 1;
                self.by_id.insert(*id, rollup.clone());
            }
            AutoRollupEdit::Renew(id, lease) => Arc::make_mut(&mut self.by_id[id]).lease = *lease,
            AutoRollupEdit::Drop(id) => _ = self.by_id.remove(id),
        }
    }

    pub(super) fn drop_table(&mut self, table: TableId) {
        for (id, _) in self.by_id.clone().iter().filter(|(_, rollup)| rollup.table == table) {
            self.by_id.remove(id);
        }
    }
}
