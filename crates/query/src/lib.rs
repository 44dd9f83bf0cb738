//! Queries on DataFusion: catalog, scan leaf, routing and retry.

pub mod reader;
pub mod scan;
