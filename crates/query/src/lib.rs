//! Plans and runs queries, on one node or on many, with DataFusion.
//!
//! Start at [`Engine`], which runs SQL at one snapshot. Each module uses only those below it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `engine` | Takes one query from its text to its rows. |
//! | `distributed` | Runs a plan on several nodes, and runs it again if one of them is lost. |
//! | `runtime` | The node's threads, memory budget and DataFusion sessions. |
//! | `planner` | Gives a query PostgreSQL's meaning. The workarounds for DataFusion's bugs are here. |
//! | `system`, `joins`, `sorts`, `windows` | The system tables, key filters and build sides for joins, and sorts and windows that count their memory. |
//! | `activity`, `rights` | The list of running queries, and the check that a role may read what its query reads. |
//! | `request`, `settings` | What a caller hands to the engine. |

mod activity;
mod distributed;
mod engine;
mod explain;
mod joins;
mod materialized;
mod planner;
mod request;
mod rights;
mod runtime;
mod settings;
mod sorts;
mod statement;
mod system;
mod windows;

pub use self::distributed::Distribution;
pub use self::engine::{Engine, RowStream};
pub use self::planner::{
    AS_ALTERED, LIKE_CLAUSE, MAYBE_TARGET, Naming, Overriding, TYPE_FROM_QUERY, TypedRows, copied_query, has_no_data,
    has_own_call, is_aggregate, narrow_aggregated, parse, parse_stored, pin_names, returns_set, table_named,
};
pub use self::request::{Query, QueryDescription, QueryScope, ResultColumn, Sql, arrow_schema};
pub use self::runtime::ParsePermit;
pub use self::settings::{
    Distribute, EngineSettings, Exactness, PlanCacheMode, QuerySettings, SettingChange, SettingChanges, WriteDemands,
    ZoneUse,
};
pub use self::statement::StatementValues;
pub use self::system::{FetchSettings, visit_regclass_names};

pub use silt_core::names::DATABASE;
use silt_scan::fused::Plan;

/// The version of PostgreSQL that clients are told, and whose behaviour Silt follows.
pub const POSTGRES_VERSION: &str = "15.0";
