//! Aggregate and window functions that replace DataFusion's, whose answers differ from PostgreSQL's.

pub(super) mod buckets;
pub mod collected;
pub(super) mod digest;
pub(super) mod first_in_order;
mod moments;
pub(super) mod offsets;
pub(super) mod statistics;
