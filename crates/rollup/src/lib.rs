//! Rollups: the aggregates behind materialized views.
//!
//! **A rollup at one snapshot, plus the signed changes since, is the table at another.** So it is never stale. It is only a
//! faster way to the same answer: if it is missing, or anything fails, the query scans. No write waits for one.
//!
//! Each module uses only those above it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `changes` | The rows that died and were born between two snapshots. |
//! | `definition` | What a rollup holds. |
//! | `rollup` | One rollup on one node, and how it follows its table. |
//! | `registry` | A node's rollups. |
//!
//! `docs/architecture/rollups.md` has the design.

mod changes;
mod definition;
mod registry;
mod rollup;

pub use self::definition::{RollupDefinition, RollupShape, SumPlace, is_plain, sum_type};
pub use self::registry::Rollups;
pub use self::rollup::{Rollup, RollupStatus};
