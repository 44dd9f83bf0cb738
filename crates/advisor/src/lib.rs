//! Makes and drops Silt's own rollups, from the queries that recur.
//!
//! Each query node counts what its dear aggregates cost, by the rollup that would have answered them. Every few seconds it weighs
//! the dearest against the table's rate of change and the memory that is left, and may put one rollup in the catalog. From there
//! on that is kept and used as a view's is. No answer depends on anything here.
//!
//! | module | what it holds |
//! |---|---|
//! | `demand` | What this node's queries have paid for want of each rollup, and have saved by those that there are. |
//! | `table_facts` | How fast a table changes, how its values are spread, and how many cells a rollup of it would have. |
//! | `upkeep_cost` | What one more rollup of a table would cost to keep. |
//! | `balance` | Whether the reads of a rollup have paid for its upkeep. |
//! | `candidate` | Which demands one rollup would serve. |
//! | `stored` | A rollup's expressions, as the catalog has them. |
//! | `reach` | Rollups of only the recent rows, and their successors. |
//! | `proposals` | The best form for a rollup that is wanted. |
//! | `advisor` | One round of making, renewing and dropping. |
//!
//! `docs/architecture/matching.md` has the design.

mod advisor;
mod balance;
mod candidate;
mod demand;
mod proposals;
mod reach;
mod stored;
mod table_facts;
mod upkeep_cost;

pub use self::advisor::Advisor;
pub use self::demand::Demands;
pub use self::stored::definition_of;
