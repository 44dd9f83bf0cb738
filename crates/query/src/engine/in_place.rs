//! Answers a query on its caller's own task, if its cached plan is known to have a [shortcut](silt_exec::shortcut).
//!
//! Such a query computes next to nothing, and handing it to another thread and back would cost more than all the rest.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use silt_core::{Error, Result};
use silt_exec::shortcut;

use super::execution::Execution;
use super::{Engine, RowStream, cacheable_sql};
use crate::planner::plan_cache::{BoundPlan, QueryShape, QueryText};
use crate::request::Query;
use crate::rights::Rights;

/// A longer text is not split into tokens on a thread that serves the network.
const MAX_TEXT_BYTES: usize = 2 << 10;

impl Engine {
    /// Returns `None` if the query must be run in the usual way. A snapshot that this takes is left in `query`.
    pub(super) async fn run_in_place(&self, query: &mut Query) -> Result<Option<RowStream>> {
        let Some(sql) = cacheable_sql(query).filter(|sql| sql.len() <= MAX_TEXT_BYTES) else { return Ok(None) };
        let (cache, settings) = (&self.0.plan_cache, query.settings.clone());
        let of_text = QueryText::of(sql, &query.parameters, &settings).and_then(|text| cache.find_text(&text));
        let shape = if of_text.is_some() { None } else { QueryShape::of(sql, &query.parameters, &settings) };
        let plan = of_text.or_else(|| cache.find_made(shape.as_ref()?));
        let Some(plan) = plan.filter(|plan| plan.has_taken_shortcut() && !settings.distribute.is_forced()) else {
            return Ok(None);
        };
        let run = Box::pin(async {
            let _registration = self.0.activity.register(query.sql.text().cloned(), &settings);
            let rights = Rights::of(query, &self.0.log).await?;
            if let Some(bound) = plan.without_snapshot() {
                return self.take_shortcut(bound, query).await;
            }
            let scope = self.scope_of(&mut query.scope, &settings).await?;
            if !plan.holds_in(&scope.catalog, &settings) {
                return Ok(None);
            }
            rights.check(&plan.reads, &scope.catalog)?;
            let bound = match &shape {
                Some(shape) => plan.bind(shape, &settings.time_zone, &self.0.reader, &scope.snapshot),
                None => plan.bind_values(Vec::new(), &self.0.reader, &scope.snapshot),
            };
            let Some(bound) = bound else { return Ok(None) };
            self.take_shortcut(bound, query).await
        });
        let outcome = AssertUnwindSafe(self.0.memory.new_account().run(run)).catch_unwind().await;
        outcome.unwrap_or_else(|_| Err(Error::internal("the query panicked")))
    }

    async fn take_shortcut(&self, bound: BoundPlan, query: &Query) -> Result<Option<RowStream>> {
        let Some(rows) = shortcut::rows_of(&bound.plan) else { return Ok(None) };
        metrics::counter!("silt_query_generic_plans_total").increment(1);
        let (batches, stream) = RowStream::for_one_batch(bound.generic.columns.clone());
        Execution::new(self.clone(), self.0.sessions.open(&query.settings)).send_shortcut(rows, batches).await?;
        Ok(Some(stream))
    }
}
