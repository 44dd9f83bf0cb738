//! PostgreSQL's types and functions, on Arrow arrays.
//!
//! [`types`] reads and writes values in the forms that clients use. [`functions`] has every function, operator and cast
//! that SQL can reach. [`error`] carries Silt's errors through DataFusion, and gives DataFusion's their SQLSTATEs.
//!
//! Nothing here knows of tables, snapshots or other nodes.

pub mod batch_rows;
pub mod cancel;
pub mod catalog_types;
pub mod deep_subqueries;
pub mod error;
pub mod functions;
pub mod lexical;
pub mod plan_walk;
pub mod print;
pub mod scratch;
pub mod stored_dates;
pub mod types;
pub mod walk;

pub use self::types::{Parameter, PgType, TimeZone};
