//! Runs a plan, on one node or on many. It knows no SQL text: `silt-query` makes the plans.
//!
//! Each module uses only those below it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | [`distributed`] | Runs a plan on several nodes, and runs it again if one of them is lost. |
//! | [`runtime`] | The node's threads, memory budget and DataFusion sessions. |
//! | [`pruning`] | Finds more for a plan's scans to prune by. |
//! | [`joins`], [`sorts`], [`windows`] | Key filters and build sides for joins, and sorts and windows that count their memory. |
//! | [`small_plan`] | Runs a plan over a few rows, without starting its operators. |
//! | [`activity`], [`explain`] | The list of running queries, and what `EXPLAIN` prints. |
//! | [`settings`] | The settings of the engine, and those of a query. |
//! | [`receipt`] | What a statement has cost, and its notices. |
//! | [`statement`], [`materialized`] | What the queries of one statement share, and the rows of a `WITH` query that is computed once. |

pub mod activity;
pub mod distributed;
pub mod explain;
pub mod joins;
pub mod materialized;
pub mod pruning;
pub mod receipt;
pub mod runtime;
pub mod settings;
pub mod shortcut;
pub mod small_plan;
pub mod sorts;
pub mod statement;
pub mod windows;

use silt_scan::fused::Plan;
