//! Parsing, and the tools that every pass over the syntax tree uses. Nothing here depends on a pass.

pub mod columns;
pub mod create_table;
pub(crate) mod enclosed_queries;
pub(crate) mod enclosed_wildcards;
pub mod grammar;
pub mod names;
pub mod outlines;
pub mod parse;
pub mod policy_columns;
mod rare_clauses;
pub mod reading_order;
pub mod relation_arguments;
pub mod scopes;
pub mod syntax;
pub mod writes;
