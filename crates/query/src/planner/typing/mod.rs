//! Passes over the logical plan that give expressions PostgreSQL's types, and its checked arithmetic and casts.

pub(crate) mod calls;
mod jsonb_keys;
pub(crate) mod limits;
pub(crate) mod nominal;
pub(crate) mod operands;
pub(crate) mod quotients;
pub(crate) mod strict;
mod system_types;
pub(crate) mod text_types;
