//! Rollups: the aggregates behind materialized views.
//!
//! **A rollup at one snapshot, plus the signed changes since, is the table at another.** So it is never stale. It is only a
//! faster way to the same answer: if it is missing, or anything fails, the query scans. No write waits for one.
//!
//! Each module uses only those above it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `shard` | A share of a rollup's cells. |
//! | `definition` | What a rollup holds. |
//! | `key` | The name by which nodes know one. |
//! | `context` | What upkeep has of its node. |
//! | `summing` | Turns changed rows into runs of cells. |
//! | `pages`, `saved` | A whole rollup as bytes, and in the store. |
//! | `difference` | The plain difference of two snapshots, summed by the owners of the blocks. It builds rollups, and bridges gaps. |
//! | `feed` | The signed changes of a table, made once in the cluster. |
//! | `step_sums` | Turns those changes into runs. |
//! | `versions` | One copy of a rollup, at each LSN that readers want. |
//! | `upkeep` | Which nodes hold a rollup or its shards, how each builds and follows them, and how the others read it. |
//! | `service` | Runs a node's upkeep, and answers other nodes. |
//! | `rollup`, `registry` | Rollups and their views, as queries see them. |
//!
//! `docs/architecture/rollups.md` has the design.

mod context;
mod definition;
mod difference;
mod feed;
#[cfg(test)]
mod formats;
mod key;
mod pages;
mod registry;
mod rollup;
mod saved;
mod service;
mod shard;
mod step_sums;
mod summing;
mod upkeep;
mod versions;

pub use self::context::RollupContext;
pub use self::definition::{RollupDefinition, RollupShape, SumPlace, is_plain, sum_type};
pub use self::registry::{RollupStatus, Rollups};
pub use self::rollup::Rollup;

/// The stages of a step, for the benchmarks in `tools/loops`.
pub mod stages {
    pub use crate::feed::{ChangedRows, ColumnSet, FeedStep, GroupedRows, Pairing};
    pub use crate::summing::{CellRecipe, ChangeSum};
}
