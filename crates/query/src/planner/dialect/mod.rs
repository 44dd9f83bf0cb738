//! Passes over the syntax tree that rewrite PostgreSQL's syntax as something that DataFusion reads with the same
//! meaning. They run before anything has a type. [`spellings`] walks the tree, and calls most of the others.

pub(crate) mod ambiguous_names;
pub(crate) mod casts;
pub(crate) mod catalog_calls;
pub(crate) mod collectors;
pub(crate) mod containers;
mod inner_names;
mod join_aliases;
pub(crate) mod key_groups;
pub(crate) mod lists;
pub(crate) mod named_windows;
pub(crate) mod namesakes;
pub(crate) mod outer_names;
pub(crate) mod quoted_cells;
mod quoted_conditions;
mod recursion;
pub(crate) mod repeated_names;
pub(crate) mod result_names;
pub(crate) mod row_in;
pub(crate) mod rows;
pub(crate) mod set_returning;
pub(crate) mod short_aliases;
pub(crate) mod spellings;
pub(crate) mod times;
pub(crate) mod whole_rows;
pub(crate) mod wildcards;
pub(crate) mod with_names;
