//! The scan leaf: rows minus bitmap, with no merging and no comparing of keys (I5).
//!
//! ```text
//! table      filters → condition → the parts that it cannot rule out, or the places of its keys → a spec
//! blocks     spec → footers and masks → the blocks that it cannot rule out → narrow vectors and a live mask
//! exec       blocks → Arrow batches of their live rows
//! ```
//!
//! The first step runs on the coordinator and the others wherever the spec is sent. An operator that can work on
//! narrow codes skips the last, by taking [`ScanExec::blocks`] from its child. [`estimate`] takes the first step early,
//! to size the plan.

mod blocks;
mod condition;
mod counters;
mod estimate;
mod exec;
mod key_filter;
mod spec;
mod table;

pub(crate) use self::blocks::{BlocksByPartition, PlannedBlock, ScanBlock, rows_of};
pub(crate) use self::condition::Condition;
pub use self::estimate::{ARRAY_GROUPS, Estimate};
pub use self::exec::ScanExec;
pub use self::key_filter::KeyFilter;
pub use self::spec::{PartSlice, SMALL_TABLE_ROWS, ScanSpec, SliceRows};
pub use self::table::SiltTable;
