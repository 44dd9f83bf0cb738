//! Queries on DataFusion: catalog, scan leaf, routing and retry.
//!
//! Start at [`Engine`], which runs SQL at one snapshot. It plans with `planner`, and reads tables through a
//! [`silt_scan::reader::TableReader`].

mod distributed;
mod engine;
mod joins;
mod planner;
mod system;
mod windows;

pub use self::distributed::{Distribute, Distribution};
pub use self::engine::{Description, Engine, EngineSettings, Query, QuerySettings, Rows, Scope, Sql, arrow_schema};
pub use self::planner::generic::PlanCacheMode;
pub use self::planner::{ResultColumn, TypedRows, parse};

/// The name of the one database.
pub const DATABASE: &str = "silt";
/// The version of PostgreSQL that clients are told, and whose behaviour Silt follows.
pub const POSTGRES_VERSION: &str = "15.0";
