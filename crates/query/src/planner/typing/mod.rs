//! Passes over the logical plan that give expressions PostgreSQL's types, and its checked arithmetic and casts.

pub(crate) mod calls;
mod cells;
pub(crate) mod instants;
mod json_rules;
mod json_sides;
mod jsonb_rows;
pub(crate) mod keys;
pub(crate) mod limits;
pub(crate) mod merged_strings;
pub(crate) mod nominal;
pub(crate) mod operands;
mod padding;
mod pairs;
pub(crate) mod sides;
pub(crate) mod strict;
mod system_types;
mod targets;
pub(crate) mod text_types;
mod thresholds;
mod trimmed_fields;
mod zero_sums;
