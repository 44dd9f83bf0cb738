//! Passes over the syntax tree that rewrite PostgreSQL's syntax as something that DataFusion reads with the same
//! meaning. They run before anything has a type. [`spellings`] walks the tree, and calls most of the others.

pub mod ambiguous_names;
pub mod casts;
pub mod catalog_calls;
pub mod collectors;
pub(crate) mod containers;
mod inner_names;
mod join_aliases;
pub mod key_groups;
pub mod lists;
pub mod named_windows;
pub mod namesakes;
pub mod outer_names;
pub mod quoted_cells;
mod quoted_conditions;
mod recursion;
pub mod repeated_names;
pub mod result_names;
pub mod row_in;
pub mod rows;
pub mod set_returning;
pub mod short_aliases;
pub mod spellings;
pub mod times;
pub mod whole_rows;
pub mod wildcards;
pub mod with_names;
