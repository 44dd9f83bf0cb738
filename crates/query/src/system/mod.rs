//! The tables that describe the database itself.
//!
//! Those of schema `silt` are made from the catalog when they are scanned ([`tables`], [`objects`]). `pg_catalog` and
//! `information_schema`, which psql and drivers read, are views over them ([`catalogs`]), helped by [`functions`].

mod aliases;
mod catalogs;
mod constraints;
mod definitions;
mod functions;
mod long_names;
mod names;
mod objects;
mod policies;
mod regclass;
mod roles;
mod routines;
mod source;
mod tables;
mod variables;
mod view_columns;

use std::sync::Arc;

use futures::future::BoxFuture;
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, Member};
use silt_core::names::WrittenName;
use silt_core::settings::ReportedSetting;
use silt_core::{NodeName, Result};
use silt_delta::DeltaClient;
use silt_exec::activity::RunningQuery;
use silt_exec::settings::QuerySettings;
use silt_log::LogClient;
use silt_rollup::Rollups;

pub(crate) use self::aliases::map_items;
pub(crate) use self::catalogs::{SystemRelation, TABLE_OID_COLUMN, catalog};
pub(crate) use self::definitions::StoredParser;
pub(crate) use self::functions::{function, looks_up_names};
use self::names::{ListedRelation, NameContext};
pub(crate) use self::policies::condition_with_full_names;
pub(crate) use self::regclass::relation_operand;
pub use self::regclass::visit_regclass_names;
pub(crate) use self::roles::check_rights_shown;
pub use self::source::{Cell, RowSource, SuppliedTable, SystemRow};
pub(crate) use self::tables::{is_system_scan, shows_the_present, table};
pub(crate) use self::view_columns::ViewColumns;
use crate::request::{Query, QueryDescription};
use silt_sql::catalog_types as types;
pub(crate) use silt_sql::catalog_types::SystemType;

/// Asks a node for its settings. The list is empty if the node does not answer soon.
pub type FetchSettings = Box<dyn Fn(&Member) -> BoxFuture<'static, Vec<ReportedSetting>> + Send + Sync>;

/// What the system tables ask of the node, beyond the catalog of the query's snapshot.
pub(crate) trait Introspection: Send + Sync {
    fn log(&self) -> &LogClient;

    fn reader(&self) -> &silt_scan::reader::TableReader;
    fn delta(&self) -> &DeltaClient;

    /// What each query node is running. An engine that is not part of a cluster has no name.
    fn running_queries(&self) -> BoxFuture<'_, Vec<(Option<NodeName>, Vec<RunningQuery>)>>;

    /// An engine that is not part of a cluster cannot ask nodes for their settings.
    fn fetch_settings(&self) -> Option<&FetchSettings>;

    fn supplied_table(&self, name: &str) -> Option<&dyn SuppliedTable>;

    fn stored_parser(&self) -> StoredParser;

    /// Plans a query without running it, which is how the columns of a view are found.
    fn describe(&self, query: Query) -> BoxFuture<'_, Result<QueryDescription>>;

    fn rollups(&self) -> &Rollups;

    fn view_columns(&self) -> &ViewColumns;
}

/// If the name is that of a sequence, the query that gives its one row. It needs the right to read the sequence's table.
pub(crate) fn sequence_query(
    name: &WrittenName,
    catalog: &Arc<Catalog>,
    settings: &QuerySettings,
) -> Result<Option<String>> {
    let found = NameContext::new(Arc::clone(catalog), settings).resolve(name);
    let Some(sequence @ ListedRelation::Sequence(..)) = found else { return Ok(None) };
    catalog.access.check_named(settings.role, &sequence.guarded_by(), Privileges::SELECT)?;
    // Its last value would tell how many rows there are.
    catalog.table_named(sequence.guarded_by()).map_or(Ok(()), |table| catalog.check_unbound(settings.role, table))?;
    Ok(Some(format!(
        "SELECT last_value, 0::bigint AS log_cnt, is_called FROM silt.sequences WHERE oid = {}",
        sequence.oid()
    )))
}
