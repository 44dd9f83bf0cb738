//! Plans and runs queries, on one node or on many, with DataFusion.
//!
//! Start at [`Engine`], which runs SQL at one snapshot. Each module uses only those below it in this table.
//!
//! | module | what it holds |
//! |---|---|
//! | `engine` | Takes one query from its text to its rows. |
//! | `planner` | Gives a query PostgreSQL's meaning. The workarounds for DataFusion's bugs are here. |
//! | `system` | The system tables. |
//! | `rights` | The check that a role may read what its query reads. |
//! | `source_lag` | The check that the mirrors which it reads are not stale. |
//! | `request` | What a caller hands to the engine. |
//!
//! The plan then runs on what [`silt_exec`] provides.

mod engine;
mod planner;
mod request;
mod rights;
mod source_lag;
mod system;

pub use self::engine::{Engine, RowStream};
pub use self::planner::{
    AS_ALTERED, LIKE_CLAUSE, MAYBE_TARGET, Naming, Overriding, ParameterTypes, TYPE_FROM_QUERY, TypedRows,
    check_qualifiers, copied_query, has_no_data, has_own_call, is_aggregate, narrow_aggregated, parse, parse_stored,
    pin_names, repeated_untyped, returns_set, table_named,
};
pub use self::request::{Query, QueryDescription, QueryScope, ResultColumn, Sql, StatementClause, arrow_schema};
pub use self::system::{Cell, FetchSettings, RowSource, SuppliedTable, SystemRow, visit_regclass_names};
pub use silt_exec::distributed::Distribution;
pub use silt_exec::distributed::Fleet;
pub use silt_exec::receipt::StatementReceipt;
pub use silt_exec::runtime::ParsePermit;
pub use silt_exec::settings::{
    Distribute, EngineSettings, PlanCacheMode, QuerySettings, SettingChange, SettingChanges, ZoneUse,
};
pub use silt_exec::statement::StatementValues;
pub use silt_syntax::POSTGRES_VERSION;
pub use silt_syntax::tree::policy_columns;

pub use silt_core::names::DATABASE;
use silt_scan::fused::Plan;
