//! The order of the changes that a source reads from Kafka.

use serde::{Deserialize, Serialize};

/// Where a change stands in the history of its database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeVersion {
    /// Positions can be compared only within one log. It is zero if the record has no position that Silt knows.
    pub log: u32,
    /// In PostgreSQL, the end of the commit before its own. In MySQL, its file and its place in that.
    pub position: u64,
    /// In PostgreSQL, its own LSN. In MySQL, its row in the event.
    pub step: u64,
    /// Its transaction's id or GTID, or zero.
    pub transaction: u64,
    /// By the database's clock.
    pub changed_at_micros: u64,
    /// By the clock of a worker of Kafka Connect.
    pub sent_at_micros: u64,
    /// Whether it is a row that a snapshot has read.
    pub is_snapshot: bool,
}
