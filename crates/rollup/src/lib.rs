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
//! | `measure` | One aggregate of one group, in a form from which rows can be taken back. |
//! | `definition` | What a view's rollup holds, or why it cannot have one. |
//! | `cells` | The groups of a rollup, and the rows that they give. |
//! | `rollup` | One rollup on one node, and how it follows its table. |
//! | `registry` | A node's rollups, and their use in a query's plan. |
//!
//! `docs/architecture/rollups.md` has the design.

mod cells;
mod changes;
mod definition;
mod measure;
mod registry;
mod rollup;

pub use self::definition::{RollupDefinition, cannot_keep};
pub use self::registry::Rollups;
pub use self::rollup::{Rollup, RollupStatus};
