//! The tables that describe the database itself.
//!
//! Those of schema `silt` are made from the catalog when they are scanned ([`tables`]). `pg_catalog` and
//! `information_schema`, which psql and drivers read, are views over them (`views.sql`), helped by a few
//! [`functions`].

mod definitions;
mod functions;
mod names;
mod roles;
mod tables;

use async_trait::async_trait;
use futures::future::BoxFuture;
use silt_core::catalog::Member;
use silt_core::settings::ReportedSetting;
use silt_core::{NodeName, Result};
use silt_delta::DeltaClient;
use silt_log::LogClient;

pub(crate) use self::functions::function;
pub(crate) use self::names::looks_up_names;
pub(crate) use self::tables::table;
use crate::activity::RunningQuery;
use crate::request::{Query, QueryDescription};

/// Asks a node for its settings. The list is empty if the node does not answer soon.
pub type FetchSettings = Box<dyn Fn(&Member) -> BoxFuture<'static, Vec<ReportedSetting>> + Send + Sync>;

/// What the system tables ask of the node, beyond the catalog of the query's snapshot.
#[async_trait]
pub(crate) trait Introspection: Send + Sync {
    fn log(&self) -> &LogClient;

    fn delta(&self) -> &DeltaClient;

    /// What each query node is running. An engine that is not part of a cluster has no name.
    async fn running_queries(&self) -> Vec<(Option<NodeName>, Vec<RunningQuery>)>;

    /// An engine that is not part of a cluster cannot ask nodes for their settings.
    fn fetch_settings(&self) -> Option<&FetchSettings>;

    /// Plans a query without running it, which is how the columns of a view are found.
    async fn describe(&self, query: Query) -> Result<QueryDescription>;
}

/// The query of a view of `pg_catalog` or `information_schema`.
pub(crate) fn view(schema: &str, name: &str) -> Option<&'static str> {
    let (_, rest) = include_str!("views.sql").split_once(&format!("CREATE VIEW {schema}.{name} AS\n"))?;
    Some(rest.split_once(";\n")?.0)
}
