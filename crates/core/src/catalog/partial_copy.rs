//! How far a source's copy from PostgreSQL or MySQL has got, so that a later try can go on with it.
//!
//! Its rows may be of several snapshots. What holds is this, for every key that the server's log has not changed since `position`:
//! if the copy has a row for it, that row is right, and it has one if the server has one in the ranges that have been read.

use serde::{Deserialize, Serialize};

use super::{DatabaseSource, SourceSlot};
use crate::TableId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialCopy {
    /// With these two, the server's log can be read from there on.
    pub slot: SourceSlot,
    pub position: u64,
    /// It shows that a server still has the history of every snapshot that was read: a stamp in PostgreSQL, and a life in MySQL.
    pub history: u64,
    pub tables: Vec<PartialTable>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialTable {
    /// The hidden table, or that of a shard's rewrite.
    pub target: TableId,
    /// The digest of the table's description, which all the snapshots share.
    pub description: u64,
    /// Every range that ends by this has been read.
    pub read_to: u64,
    /// How many those had.
    pub rows: u64,
}

impl DatabaseSource {
    /// Its own, or else that of its first copy.
    pub fn slot_in_use(&self) -> Option<&SourceSlot> {
        self.slot.as_ref().or(self.partial_copy.as_ref().map(|copy| &copy.slot))
    }

    /// What an earlier try has read of the table at this place.
    pub fn partial_table(&self, place: usize) -> Option<&PartialTable> {
        self.partial_table_in(self.tables[place].target())
    }

    pub fn partial_table_in(&self, target: TableId) -> Option<&PartialTable> {
        self.partial_copy.as_ref()?.tables.iter().find(|table| table.target == target)
    }

    /// The next copy of the table at this place starts over.
    pub fn forget_partial_table(&mut self, place: usize) {
        let target = self.tables[place].target();
        self.partial_copy.iter_mut().for_each(|copy| copy.tables.retain(|table| table.target != target));
        self.partial_copy.take_if(|copy| copy.tables.is_empty());
    }
}
