//! What to do next, as pure functions of the catalog and of what the delta nodes report.
//!
//! A plan is only advice. The ledger checks each step against the catalog of the moment, so figures that are stale
//! or wrong cost work, never an answer. [`garbage`] is the exception: what it names is deleted.

mod balance;
pub mod compaction;
pub mod garbage;
pub mod horizon;
pub mod jobs;
pub mod placement;
pub mod split;
