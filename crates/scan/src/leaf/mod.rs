//! The scan operator at the foot of every plan. A scan is a part's rows minus its tombstones, so it never merges parts
//! or compares keys (I5).
//!
//! It works in three steps:
//!
//! 1. [`table`] turns the query's filters into a [`Condition`], and prunes the parts whose minimum and maximum values
//!    rule it out. If the filters name whole primary keys, it looks those up instead. The result is a [`ScanSpec`].
//! 2. [`blocks`] reads the footers and tombstones of the spec's parts, prunes blocks in the same way, and reads the
//!    others. Each comes out as vectors of narrow codes with a mask of its live rows. Partitions may share that work by [`stealing`].
//! 3. [`exec`] decodes the live rows into Arrow batches.
//!
//! The first step runs on the coordinator, and the others on whichever nodes the spec is sent to. A fused operator,
//! which can work on narrow codes, skips the last step by calling [`ScanExec::blocks`]. [`estimate`] takes the first
//! step before physical planning, to size the plan. So that it wakes only the nodes that have something to read, it also
//! prunes the blocks of a few files, which are the scan's [`edges`].

mod blocks;
mod boxed_scan;
mod condition;
mod counters;
mod edges;
mod estimate;
mod exec;
mod key_filter;
mod one_row;
mod order;
mod parallelism;
mod read_ahead;
mod spec;
mod stealing;
mod table;
mod without_inputs;

pub use self::blocks::PlannedBlock;
pub(crate) use self::blocks::{BlocksByPartition, ResolvedSlice, ScanBlock, rows_of, zone_map};
pub(crate) use self::condition::Condition;
pub use self::condition::{MAX_KEYS, SCANS_PER_LOOK_UP, value_of};
pub use self::estimate::{ARRAY_GROUPS, Estimate};
pub use self::exec::{ScanExec, arrow_schema_of};
pub use self::key_filter::KeyFilter;
pub use self::one_row::{OneRow, OneRowPlan};
pub use self::parallelism::Parallelism;
pub use self::spec::{PartSlice, SMALL_TABLE_ROWS, ScanSpec, SliceRows};
pub use self::table::SiltTable;
