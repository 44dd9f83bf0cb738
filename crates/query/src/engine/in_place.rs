//! Answers a query on its caller's own task, if its cached plan is known to have a [shortcut](silt_exec::shortcut).
//!
//! Such a query computes next to nothing, and handing it to another thread and back would cost more than all the rest.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use futures::FutureExt;
use silt_core::{Error, Result};
use silt_exec::shortcut;
use silt_scan::leaf::OneRow;
use tokio::time::timeout;

use super::execution::Execution;
use super::{Engine, RowStream, cacheable_sql};
use crate::planner::plan_cache::{GenericPlan, QueryShape, QueryText};
use crate::request::Query;

/// A longer text is not split into tokens on a thread that serves the network.
const MAX_TEXT_BYTES: usize = 2 << 10;
/// Setting up the watch for stalls costs as much as a look-up, so that is done only for one that has taken this long.
const UNWATCHED_TIME: Duration = Duration::from_millis(250);

impl Engine {
    /// The cached plan of a short query, and its shape if that had to be found.
    pub(super) fn glance_at_cache(&self, query: &Query) -> (Option<Arc<GenericPlan>>, Option<QueryShape>) {
        let Some(sql) = cacheable_sql(query).filter(|sql| sql.len() <= MAX_TEXT_BYTES) else { return (None, None) };
        let cache = &self.0.plan_cache;
        let reader = self.reader_class(&query.settings);
        let of_text =
            QueryText::of(sql, &query.parameters, &query.settings, reader).and_then(|text| cache.find_text(&text));
        let shape =
            if of_text.is_some() { None } else { cache.shape_of(sql, &query.parameters, &query.settings, reader) };
        (of_text.or_else(|| cache.find_made(shape.as_ref()?)), shape)
    }

    /// Returns `None` if the query must be run in the usual way. A snapshot that this takes is left in `query`.
    pub(super) async fn run_in_place(
        &self,
        plan: Arc<GenericPlan>,
        shape: Option<&QueryShape>,
        query: &mut Query,
    ) -> Result<Option<RowStream>> {
        let settings = query.settings.clone();
        if settings.distribute.is_forced() {
            return Ok(None);
        }
        let run = Box::pin(async {
            let _registration = self.0.activity.register(query.sql.text().cloned(), &settings);
            let rights = self.rights_to_run(query).await?;
            if let Some(bound) = plan.without_snapshot() {
                return Ok(shortcut::constant_row(&bound.plan).map(|row| answer(&plan, row)));
            }
            let scope = self.scope_of(&mut query.scope, &settings).await?;
            if !plan.holds_in(&scope.catalog, &settings) {
                return Ok(None);
            }
            rights.check(&plan.reads, &scope.catalog)?;
            match plan.one_row(shape, &settings, &self.0.reader, scope) {
                Some(row) => self.look_up(&plan, row, query).await.map(Some),
                None => Ok(shortcut::constant_row(&plan.plan).map(|row| answer(&plan, row))),
            }
        });
        let outcome = AssertUnwindSafe(self.0.memory.new_account().run(run)).catch_unwind().await;
        outcome.unwrap_or_else(|_| Err(Error::internal("the query panicked")))
    }

    async fn look_up(&self, plan: &GenericPlan, row: OneRow, query: &Query) -> Result<RowStream> {
        let schema = row.schema();
        let mut fetch = Box::pin(row.fetch());
        if let Ok(row) = timeout(UNWATCHED_TIME, &mut fetch).await {
            return Ok(answer(plan, row?));
        }
        metrics::counter!("silt_query_generic_plans_total").increment(1);
        let (batches, stream) = RowStream::for_one_batch(plan.columns.clone());
        let execution = Execution::new(self.clone(), self.0.sessions.open(&query.settings));
        Box::pin(execution.send_shortcut(shortcut::stream_of(schema, fetch), batches)).await?;
        Ok(stream)
    }
}

fn answer(plan: &GenericPlan, row: RecordBatch) -> RowStream {
    metrics::counter!("silt_query_generic_plans_total").increment(1);
    metrics::counter!("silt_query_shortcuts_total").increment(1);
    let (batches, stream) = RowStream::for_one_batch(plan.columns.clone());
    if row.num_rows() > 0 {
        batches.try_send(row).expect("it has room for one batch");
    }
    stream
}
