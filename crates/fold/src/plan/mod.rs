//! Decides what to do next, as pure functions of the catalog and of what the delta nodes report.
//!
//! A plan is only advice. The log's state machine checks each step against the current catalog, so stale or wrong
//! statistics can waste work but cannot change an answer. [`garbage`] is the exception: what it names is deleted.

mod balance;
pub mod cluster_tasks;
pub mod compaction;
pub mod garbage;
pub mod horizon;
pub mod jobs;
pub mod key_room;
pub mod placement;
pub mod rosters;
pub mod split;
