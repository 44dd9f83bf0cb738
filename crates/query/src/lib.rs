//! Queries on DataFusion: catalog, scan leaf, routing and retry.
//!
//! Start at [`Engine`], which runs SQL at one snapshot. It plans with `planner`, and reads tables through a
//! [`reader::Reader`].

mod distributed;
mod engine;
pub mod error;
mod functions;
mod fused;
mod joins;
mod planner;
pub mod reader;
pub mod scan;
mod scratch;
mod system;
pub mod types;
mod windows;

pub use self::distributed::{Distribute, Distribution};
pub use self::engine::{Description, Engine, EngineSettings, Query, QuerySettings, Rows, Scope, Sql, arrow_schema};
pub use self::fused::Reuse;
pub use self::planner::generic::PlanCacheMode;
pub use self::planner::{ResultColumn, TypedRows, parse};
pub use self::types::{Parameter, PgType, TimeZone};

/// The name of the one database.
pub const DATABASE: &str = "silt";
/// The version of PostgreSQL that clients are told, and whose behaviour Silt follows.
pub const POSTGRES_VERSION: &str = "15.0";
