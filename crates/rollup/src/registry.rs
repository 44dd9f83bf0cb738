//! A node's rollups, and their use in a query's plan.
//!
//! A rollup replaces an aggregate that is equal to its definition, over a table with the same id and columns, at the snapshot
//! of that table. So no answer depends on whether the registry has yet heard of some DDL.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, Result as DataFusionResult};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::Result;
use silt_sql::TimeZone;
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::WalkPlan;
use silt_sql::types::DateOrder;

use crate::definition::RollupDefinition;
use crate::rollup::{Rollup, RollupStatus};

/// The rollup of each materialized view, by the view's id, or the reason why it can no longer have one.
pub struct Rollups {
    by_view: Mutex<BTreeMap<u64, Result<Arc<Rollup>>>>,
    max_bytes: u64,
}

impl Rollups {
    /// The budget is divided evenly among the views.
    pub fn new(max_bytes: u64) -> Self {
        Self { by_view: Mutex::default(), max_bytes }
    }

    /// Makes these the node's views, and returns the rollups that the caller must [follow](Rollup::follow). A view whose
    /// definition is unchanged keeps its rollup.
    pub fn declare(&self, views: Vec<(u64, Result<RollupDefinition>)>) -> Vec<Arc<Rollup>> {
        let mut by_view = self.by_view.lock();
        let mut old = std::mem::take(&mut *by_view);
        for (id, definition) in views {
            let rollup = definition.map(|definition| match old.remove(&id) {
                Some(Ok(old)) if old.definition.is_same_as(&definition) => old,
                _ => Arc::new(Rollup::new(definition)),
            });
            by_view.insert(id, rollup);
        }
        let rollups = by_view.values().flatten().cloned().collect_vec();
        rollups.iter().for_each(|rollup| rollup.max_bytes.store(self.max_bytes / rollups.len() as u64, Relaxed));
        rollups
    }

    pub fn status_of(&self, view: u64) -> RollupStatus {
        match self.by_view.lock().get(&view) {
            None => RollupStatus::BUILDING,
            Some(Ok(rollup)) => rollup.status(),
            Some(Err(error)) => RollupStatus::suspended(error.message.clone()),
        }
    }

    /// Puts the rows of these views' rollups in place of their aggregates, in a plan that has not been optimised.
    pub fn answer<'a>(
        &'a self,
        plan: LogicalPlan,
        views: &'a [u64],
        zone: &'a TimeZone,
    ) -> BoxFuture<'a, Result<LogicalPlan>> {
        Box::pin(async move {
            let mut plan = plan;
            for view in views {
                let Some(Ok(rollup)) = self.by_view.lock().get(view).cloned() else { continue };
                if zone.date_order == DateOrder::default() && (zone.is_utc() || !rollup.definition.uses_zone) {
                    plan = answered_by(&rollup, plan).await.map_err(from_datafusion)?;
                }
            }
            Ok(plan)
        })
    }
}

async fn answered_by(rollup: &Rollup, plan: LogicalPlan) -> DataFusionResult<LogicalPlan> {
    let mut table = None;
    plan.apply_throughout(|node| {
        table = rollup.definition.table_of(node);
        Ok(if table.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    let Some(table) = table else { return Ok(plan) };
    let at = table.snapshot().lsn();
    // If the fault is in the rows, the scan finds it again, and reports it as it would for any view.
    let rows = rollup.rows_at(table).await.inspect_err(|error| tracing::debug!(%error, "a rollup cannot be used"));
    let Ok(Some(rows)) = rows else { return Ok(plan) };
    let replaced = plan.transform_down_throughout(|node| match rollup.definition.table_of(&node) {
        Some(table) if table.snapshot().lsn() == at => scan_of(rows.clone(), &node).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(replaced.data)
}

/// A plan that gives these rows, with the names that `aggregate` has for its columns.
fn scan_of(rows: Vec<RecordBatch>, aggregate: &LogicalPlan) -> DataFusionResult<LogicalPlan> {
    let schema = aggregate.schema();
    let table = Arc::new(MemTable::try_new(Arc::clone(schema.inner()), vec![rows])?);
    let columns = schema.iter().map(|(qualifier, field)| {
        Expr::Column(Column::new(Some("rollup"), field.name())).alias_qualified(qualifier.cloned(), field.name())
    });
    LogicalPlanBuilder::scan("rollup", provider_as_source(table), None)?.project(columns.collect_vec())?.build()
}
