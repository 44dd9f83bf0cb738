//! The signs in a topic's records that its table may differ from the database's, by something for which Debezium sends nothing.
//!
//! Only a new snapshot can mend that, and a stop would keep it out. So the source goes on, and its `error` tells.
//! What has been noticed is committed with the offsets, and a new copy notices it for itself.

pub(super) mod columns;
pub(super) mod snapshots;
