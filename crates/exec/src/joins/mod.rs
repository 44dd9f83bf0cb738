//! Joins of big tables, made small before they run.
//!
//! DataFusion joins tables in the order written, and guesses their sizes. We neither keep statistics nor search for an
//! order. Instead a table's filters are carried to the tables that it is joined to, as sets of keys:
//!
//! ```text
//! region ──▶ nation ──▶ customer ──▶ orders ──▶ lineitem
//! 'ASIA'     5 of 25    1 in 5       1 in 35    1 in 35 of its rows leave the scan
//! ```
//!
//! Nearly every row that a scan then gives has a partner, so every order of joins is about as good, and little is
//! shuffled. The sets are found first, by small queries at the same snapshot, so they reach any node inside its scan.
//!
//! - [`partners`] says which scan's keys may filter which, without changing the answer.
//! - [`transfer`] chooses those that are worth finding, and finds them. [`scans`] is what it knows of each scan.
//! - [`limited`] first turns a subquery with a small `LIMIT` into a list of values, whose keys can then be transferred.
//! - [`sides`] chooses what each join builds its table from, by the counts that it saw or else by the tables' sizes.

mod limited;
mod partners;
mod scans;
mod sides;
mod transfer;

pub use self::limited::run_limited_inputs;
pub(crate) use self::limited::{has_large_scan, rows_of};
pub(crate) use self::partners::is_steady;
pub use self::sides::{ChooseSides, JoinOptions};
pub use self::transfer::{KeyScanner, transfer};
