//! Parses SQL, and rewrites its syntax tree so that DataFusion reads it with PostgreSQL's meaning.
//!
//! Nothing here finds a table or runs a query: `silt-query` does that, and calls these passes in their order.
//!
//! | module | what it holds |
//! |---|---|
//! | [`tree`] | The parser, and tools for reading and building syntax trees. |
//! | [`checks`] | The lists of what a query may use. |
//! | [`dialect`] | Rewrites of the syntax that DataFusion lacks, or reads with another meaning. |
//! | [`numbers`] | The choice between the two forms of a `NUMERIC`. |
//! | [`former_roles`] | The names of roles in an older snapshot. |

pub mod checks;
pub mod dialect;
pub mod former_roles;
pub mod numbers;
pub mod tree;

/// The version of PostgreSQL that clients are told, and whose behaviour Silt follows.
pub const POSTGRES_VERSION: &str = "15.0";
