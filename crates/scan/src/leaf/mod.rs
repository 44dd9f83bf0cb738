//! The scan leaf: rows minus bitmap, with no merging and no comparing of keys (I5).
//!
//! ```text
//! table      filters → condition → the parts that it cannot rule out, or the places of its keys → a spec
//! blocks     spec → footers and masks → the blocks that it cannot rule out → narrow vectors and a live mask
//! exec       blocks → Arrow batches of their live rows
//! ```
//!
//! The first step runs on the coordinator and the others wherever the spec is sent. An operator that can work on
//! narrow codes skips the last, by taking [`ScanExec::blocks`] from its child. [`forecast`] takes the first step early,
//! to size the plan.

mod blocks;
mod condition;
mod counters;
mod exec;
mod forecast;
mod key_filter;
mod pace;
mod spec;
mod string_buffers;
mod table;
mod yield_exec;

pub use self::blocks::{Block, Dealt, Wanted, rows_of};
pub use self::condition::Condition;
pub use self::exec::ScanExec;
pub use self::forecast::{ARRAY_GROUPS, Forecast};
pub use self::key_filter::KeyFilter;
pub use self::pace::paced;
pub use self::spec::{Rows, SMALL_TABLE_ROWS, ScanSpec, Slice};
pub use self::table::SiltTable;
pub use self::yield_exec::{YieldExec, yield_above_joins};
