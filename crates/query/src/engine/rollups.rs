//! Plans the materialized views for [`silt_rollup`], and runs their upkeep on the engine's threads.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use futures::future::BoxFuture;
use silt_advisor::{Advisor, Demands, definition_of};
use silt_core::access::RoleId;
use silt_core::catalog::{AutoRollups, Catalog};
use silt_core::names::quoted_in_full;
use silt_core::{RelationName, Result};
use silt_exec::distributed::Fleet;
use silt_exec::explain::Timings;
use silt_exec::runtime::keep_summaries;
use silt_exec::settings::QuerySettings;
use silt_host::Clock;
use silt_host::rpc::Routes;
use silt_matching::{ViewRollups, cannot_keep, rollups_of_view};
use silt_rollup::{RollupContext, RollupDefinition};

use super::{Engine, EngineState};
use crate::planner::plan_cache::table_of_scan;
use crate::planner::{self, Relations};
use crate::request::{Query, QueryScope};
use crate::rights::Rights;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Engine {
    /// Fails with `0A000` and the reason, unless a materialized view can have this query. It reads no rows. It returns the
    /// columns of which a read of the view would visit each value in each group.
    pub fn check_materialized(&self, mut query: Query) -> BoxFuture<'_, Result<Vec<String>>> {
        // What a transaction has written is no part of the definition.
        for (_, table) in query.scope.iter_mut().flat_map(|scope| &mut scope.substitutes) {
            *table = Arc::new(EmptyTable::new(table.schema()));
        }
        let (engine, role, account) = (self.clone(), query.settings.role, self.0.memory.new_account());
        let check = Box::pin(async move {
            let rights = Rights::of(&mut query, &engine.0.log).await?;
            let (syntax, _, scope) = engine
                .parse_and_take_snapshot(query.sql, query.scope, &query.settings, &mut Timings::default())
                .await?;
            let state = engine.0.sessions.for_query(&query.settings);
            let relations = Relations::new(engine.sources(), &state, &query.settings, scope.as_ref());
            let (plan, _) = planner::plan(syntax, &[], &relations)?;
            if relations.depends_on_session() {
                return Err(cannot_keep("it depends on the time, on the connection or on a system table"));
            }
            let scope = scope.as_ref().filter(|_| !relations.named().all.is_empty());
            let scope = scope.ok_or_else(|| cannot_keep("it reads no table"))?;
            // Its rollups take memory and time, whether or not anyone reads it.
            rights.check_privileges(&relations.named().reads, &scope.catalog)?;
            rollups_of(&plan, scope, &state).map(|rollups| rollups.itemized)
        });
        Box::pin(self.0.threads.spawn_small(role, async move { account.run(check).await }))
    }

    /// Takes part in keeping the rollups of the materialized views, until the future is dropped. While there is none, it only waits for a new view.
    pub fn keep_rollups(self, fleet: Fleet, routes: &mut Routes) -> BoxFuture<'static, Infallible> {
        let node = &self.0;
        node.rollups.start(
            RollupContext::new(node.reader.clone(), fleet, &node.threads, node.memory.clone(), &node.settings),
            routes,
        );
        Box::pin(async move {
            let mut catalogs = self.0.reader.watch_catalog();
            let mut had_views = false;
            loop {
                let seen = Arc::clone(&catalogs.borrow_and_update());
                let has_views =
                    !seen.auto_rollups.by_id.is_empty() || seen.views().any(|(_, view)| view.is_materialized);
                if has_views || had_views {
                    let engine = self.clone();
                    let declare = async move { engine.0.memory.new_account().run(engine.declare_rollups()).await };
                    if self.0.threads.spawn_small(RoleId::ADMIN, declare).await.is_err() {
                        tokio::time::sleep(RETRY_INTERVAL).await;
                        continue;
                    }
                }
                had_views = has_views;
                let matters = |new: &Arc<Catalog>| {
                    new.next.view != seen.next.view
                        || !new.auto_rollups.by_id.keys().eq(seen.auto_rollups.by_id.keys())
                        || (has_views && is_altered(&seen, new))
                };
                if catalogs.wait_for(matters).await.is_err() {
                    pending().await
                }
            }
        })
    }

    /// Keeps this node's summaries close to the present, until the future is dropped.
    pub fn keep_summaries(&self) -> BoxFuture<'static, Infallible> {
        Box::pin(keep_summaries(self.0.memory.clone(), self.0.threads.clone()))
    }

    async fn declare_rollups(&self) -> Result<()> {
        let scope = QueryScope::at(self.0.reader.snapshot().await?);
        let views = scope.catalog.views().filter(|(_, view)| view.is_materialized);
        let views = views.filter_map(|(name, view)| {
            Some((view.id?, name.to_string().into(), self.rollup_definitions(name, &scope)))
        });
        self.0.rollups.declare(views.chain(self.auto_rollups(&scope.catalog)).collect());
        Ok(())
    }

    fn auto_rollups<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (u64, Arc<str>, Result<Vec<RollupDefinition>>)> {
        let properties = self.default_properties();
        catalog.auto_rollups.by_id.iter().map(move |(&id, rollup)| {
            let (id, name) = AutoRollups::as_view(id);
            let definition = definition_of(rollup, catalog, self.0.sessions.functions(), &properties);
            (id, name.into(), definition.map(|definition| vec![definition]))
        })
    }

    fn default_properties(&self) -> ExecutionProps {
        self.0.sessions.for_query(&Arc::default()).execution_props().clone()
    }

    /// Makes and drops Silt's own rollups, until the future is dropped.
    pub fn advise(self, clock: Clock) -> BoxFuture<'static, Infallible> {
        let EngineState { settings, reader, log, sessions, .. } = &*self.0;
        let functions = Arc::clone(sessions.functions());
        let advisor = Advisor::new(settings, reader.clone(), log.clone(), clock, functions, self.default_properties());
        let advisor = Arc::new(tokio::sync::Mutex::new(advisor));
        Box::pin(async move {
            loop {
                tokio::time::sleep(self.0.settings.auto_rollup_interval).await;
                let (node, advisor) = (Arc::clone(&self.0), Arc::clone(&advisor));
                if node.demands.as_ref().is_none_or(Demands::is_empty)
                    && node.reader.latest_catalog().auto_rollups.by_id.is_empty()
                {
                    continue;
                }
                let round = async move {
                    node.memory
                        .new_account()
                        .run(advisor.lock().await.run_round(node.demands.as_ref(), &node.rollups))
                        .await
                };
                if let Err(error) = self.0.threads.spawn_small(RoleId::ADMIN, round).await {
                    tracing::debug!(%error, "a round of the advisor has failed");
                }
            }
        })
    }

    fn rollup_definitions(&self, view: &RelationName, scope: &QueryScope) -> Result<Vec<RollupDefinition>> {
        let settings = Arc::new(QuerySettings::default());
        let state = self.0.sessions.for_query(&settings);
        let relations = Relations::new(self.sources(), &state, &settings, Some(scope));
        #[expect(clippy::disallowed_methods, reason = "the text has only a quoted name")]
        let (syntax, _) = planner::query_of(planner::parse(&format!("SELECT * FROM {}", quoted_in_full(view)))?)?;
        let (plan, _) = planner::plan(syntax, &[], &relations)?;
        rollups_of(&plan, scope, &state).map(|rollups| rollups.definitions)
    }
}

fn rollups_of(view: &LogicalPlan, scope: &QueryScope, state: &SessionState) -> Result<ViewRollups> {
    let table_of = |scan: &TableScan| {
        let read = source_as_provider(&scan.source).ok()?;
        match scope.substitutes.iter().find(|(_, substitute)| Arc::ptr_eq(substitute, &read)) {
            Some((name, _)) => scope.catalog.table_named(name).cloned(),
            None => scope.catalog.tables.get(&table_of_scan(scan)?).cloned(),
        }
    };
    rollups_of_view(view, &table_of, &|plan| planner::optimise(plan, state), state.execution_props())
}

/// Whether some name, view or column is not as it was.
fn is_altered(old: &Catalog, new: &Catalog) -> bool {
    let has_same_schemas = || old.tables.values().map(|it| &it.schema).eq(new.tables.values().map(|it| &it.schema));
    !old.names.ptr_eq(&new.names) || !(old.tables.ptr_eq(&new.tables) || has_same_schemas())
}
