//! Queries on DataFusion: catalog, scan leaf, routing and retry.
