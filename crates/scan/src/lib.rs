//! Reading tables on a query node.
//!
//! The modules are layers, and each uses only those before it:
//!
//! 1. [`reader`] fetches parts from the object store and the delta nodes, and caches them.
//! 2. [`leaf`] is the scan operator at the foot of every plan. It prunes parts and blocks, and drops dead rows.
//! 3. [`join_output`] wraps DataFusion's joins, so that they can be cancelled and their output stays small.
//!    [`known_order`] stands below its sorts, windows and aggregates, so that they believe no false order.
//! 4. [`fused`] does the work of the filters, joins and aggregates above a scan, before its columns are decoded.
//! 5. [`warming`] fills the cache before queries need it.
//!
//! `docs/architecture/scan.md` follows one query through them.

mod buckets;
pub mod fused;
pub mod join_output;
pub mod known_order;
pub mod leaf;
pub mod reader;
mod string_buffers;
pub mod warming;
mod yielding;
