//! Parsing, and the tools that every pass over the syntax tree uses. Nothing here depends on a pass.

pub(crate) mod columns;
pub(crate) mod create_table;
pub(crate) mod enclosed_wildcards;
pub(crate) mod grammar;
pub(crate) mod names;
pub(crate) mod outlines;
pub(crate) mod parse;
mod rare_clauses;
pub(crate) mod scopes;
pub(crate) mod syntax;
pub(crate) mod writes;
