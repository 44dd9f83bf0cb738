//! View matching: which rollups a materialized view has, and which queries they answer.
//!
//! An aggregate is split into **subtotals** of one table, and the rest of its work: joins, and adding the subtotals up.
//!
//! ```text
//! SELECT title, avg(cents) FROM orders JOIN games USING (game) WHERE at >= '09:41' AND country = 'NZ' GROUP BY title
//!
//! subtotals   game, sum(cents), count(cents) of the orders that pass    from 10:00: a slice of an hourly rollup
//!                                                                       09:41 to 10:00: a scan, the window's *edge*
//! the rest    join them to games, add them up by title, and divide
//! ```
//!
//! A view is split in the same way, and its subtotals are what its rollups hold. Matching reads optimised plans, and never
//! the values of their placeholders, so it is done once for a cached plan. Each query then chooses by its own values.
//!
//! Each module uses only those above it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `buckets` | The expressions that round a time, and spans. |
//! | `bins` | The expressions that put a number in bins. |
//! | `conditions` | Comparisons with values, as slices of keys. |
//! | `windows` | The columns that a query bounds, and the keys that answer them. |
//! | `file_ranges` | How many rows lie in a range of a column. |
//! | `rows` | The way from a scan up to an aggregate, in terms of the table's columns. |
//! | `subtotals` | How an aggregate's calls are taken in two steps. |
//! | `leaf` | The operator that gives a plan its subtotals. |
//! | `split` | One aggregate, split. |
//! | `view` | A view's rollups, or why it can have none. |
//! | `cell_columns` | Expressions of the table, as expressions of a rollup's cells. |
//! | `guards` | Whether a query's conditions imply a rollup's. |
//! | `thresholds` | A maximum from a rollup of only the large values. |
//! | `fit` | How one rollup gives some subtotals, or why it cannot. |
//! | `wanted` | The rollup that would answer an aggregate whatever its values are. |
//! | `choice` | The cheapest pieces, of rollups and of the table, for one query. |
//! | `matches` | The aggregates of a whole plan. |
//!
//! `docs/architecture/matching.md` has the design.

mod bins;
mod buckets;
mod cell_columns;
mod choice;
mod conditions;
mod file_ranges;
mod fit;
mod guards;
mod leaf;
mod matches;
mod rows;
mod split;
mod subtotals;
mod thresholds;
mod view;
mod wanted;
mod windows;

pub use self::choice::{
    CELL_COST, ChosenPieces, Edge, NamedRollup, Piece, RollupSlice, SCAN_START_COST, is_worth_learning,
};
pub use self::file_ranges::FileRanges;
pub use self::leaf::{SubtotalsExec, SubtotalsTable};
pub use self::matches::{MatchedAggregate, Matches};
pub use self::view::{ViewRollups, cannot_keep, period_of, rollups_of_view};
pub use self::wanted::{BUCKET_UNITS, Expense, RollupDesign, WantedRollup};
