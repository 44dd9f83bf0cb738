//! A rollup's data. A **cell** is some keys, and the sums of some integer *measures* over the rows that have those keys. The first
//! measure counts the rows. What cannot be subtracted, such as a maximum, is kept by making its argument a key.
//!
//! A **run** is an immutable list of cells, sorted by their keys. Rows that die are subtracted, so its sums may be negative. A rollup
//! at one snapshot is the sum of a few runs, in any order. Runs merge by adding, and a cell whose sums are all zero vanishes:
//!
//! ```text
//! game hour  rows cents      game hour  rows cents      game hour  rows cents
//!    1   09     2   300         1   09    -1  -100         1   09     1   200
//!    1   10     1    50   +     1   10    -1   -50   =     2   09     5   470
//!    2   09     4   400         2   09     1    70
//! ```
//!
//! Each module uses only those above it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `loops` | Loops over a column, in wide instructions. |
//! | `ranks` | A radix sort. |
//! | `key_column` | One key of a block, as narrow codes that sort as their values do. |
//! | `key_type` | Keys to and from Arrow. |
//! | `sums` | One measure of a block, and totals that are being added up. |
//! | `block` | Some thousands of cells, by column. |
//! | `adding` | Adds blocks up by their keys, in an array or by sorting. |
//! | `request` | What a reader asks for. |
//! | `layout` | The keys and measures of one rollup. |
//! | `search` | Finds the cells of a block that meet a request's conditions. |
//! | `ends` | Reads only the least and the greatest values of the last key. |
//! | `run` | A run, and the merging of several. |
//! | `wire` | A run as bytes. |
//! | `cells` | A rollup at one snapshot, and when its runs are merged. |
//! | `slice` | Answers a request. |
//!
//! `docs/architecture/cells.md` has the design.

mod adding;
mod block;
mod cells;
mod ends;
#[cfg(test)]
mod formats;
mod key_column;
mod key_type;
mod layout;
mod loops;
mod ranks;
mod request;
mod run;
mod search;
mod slice;
mod sums;
mod wire;

pub use self::cells::RollupCells;
pub use self::layout::{CellLayout, RowChange};
pub use self::request::{SliceRequest, ValueSet};
pub use self::run::CellRun;
