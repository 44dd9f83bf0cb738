//! Parsing, and the tools that every pass over the syntax tree uses. Nothing here depends on a pass.

pub mod columns;
pub mod create_table;
pub mod enclosed_wildcards;
pub mod grammar;
mod lexical;
pub mod names;
pub mod nodes;
pub mod outlines;
pub mod parse;
mod rare_clauses;
pub mod scopes;
pub mod writes;
