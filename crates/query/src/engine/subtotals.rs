//! Answers a plan's aggregates from rollups, where [`silt_matching`] finds that they can.
//!
//! The slices and the edges are read first, all at once, and at the plan's snapshot. An edge is a query in its own right, so it
//! is spread over the nodes as any scan is. If any of that fails, the aggregate stays as it was. A fault that lies in the rows
//! is then found again by its scan, and reported as it would be with no rollup.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::catalog::TableProvider;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::{BoxFuture, try_join_all};
use futures::{TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_advisor::Demands;
use silt_core::{Error, Result, TableId};
use silt_exec::runtime::execute_counted;
use silt_exec::small_plan::SmallPlan;
use silt_matching::{
    ChosenPieces, MatchedAggregate, Matches, NamedRollup, Piece, SubtotalsExec, SubtotalsTable, is_worth_learning,
};
use silt_rollup::Rollups;
use silt_scan::leaf::{Parallelism, SiltTable};
use silt_sql::TimeZone;
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::Walk;
use tokio::sync::mpsc;

use crate::planner::plan_cache::{BoundPlan, DerivedKind, GenericPlan, table_of_scan, with_values};
use crate::planner::{WantedResult, physical_plan};
use crate::request::QueryScope;

/// How one query may use rollups.
#[derive(Clone, Default)]
pub(super) struct RollupUse {
    /// The tables that its transaction has written.
    written: Vec<TableId>,
    /// It is only being explained, so nothing is to be read.
    is_dry_run: bool,
    /// The lines for `EXPLAIN`, if it may show any.
    notes: Option<Arc<Mutex<Vec<String>>>>,
    /// The rollups that have failed it, and why. It waits for none of them again.
    given_up: Arc<Mutex<Vec<(NamedRollup, Error)>>>,
}

impl RollupUse {
    pub fn new(scope: Option<&QueryScope>, wanted: WantedResult) -> Self {
        let written =
            scope.iter().flat_map(|it| it.substitutes.iter().filter_map(|(name, _)| it.catalog.table_named(name)));
        let explained = if let WantedResult::Plan(options) = wanted { Some(options) } else { None };
        Self {
            written: written.map(|table| table.id).collect(),
            is_dry_run: explained.is_some_and(|it| !it.analyze),
            notes: explained.filter(|it| !it.hides_details && !it.hides_rows).map(|_| Arc::default()),
            given_up: Arc::default(),
        }
    }

    pub fn notes(&self) -> Vec<String> {
        self.notes.iter().flat_map(|notes| notes.lock().clone()).unique().collect()
    }
}

/// Runs an edge with the settings and the memory of its query.
pub(super) trait EdgeRunner: Sync {
    fn run_edge<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        bound: Option<&'a BoundPlan>,
        batches: mpsc::Sender<RecordBatch>,
    ) -> BoxFuture<'a, Result<()>>;

    fn state(&self) -> &SessionState;
}

/// The tables of a plan that have rollups, or might be given some.
pub(super) struct RolledUpTables(Vec<(Arc<SiltTable>, Vec<NamedRollup>)>);

impl RolledUpTables {
    /// This is all that a query pays if there are none.
    pub fn of(plan: &LogicalPlan, rollups: &Rollups, allowed: &RollupUse, learns: bool) -> Option<Self> {
        let (mut tables, mut has_aggregate) = (Vec::new(), false);
        let visited = plan.apply(|node| {
            has_aggregate |= matches!(node, LogicalPlan::Aggregate(_));
            if let (true, LogicalPlan::TableScan(scan)) = (has_aggregate, node)
                && let Some(table) = SiltTable::from_provider(source_as_provider(&scan.source)?)
                && !allowed.written.contains(&table.id())
            {
                let mut rollups = rollups.of_table(table.id());
                rollups.retain(|(_, it)| it.definition().fits(&table));
                rollups.retain(|(_, it)| table.check_not_held(it.definition().columns_read()).is_ok());
                if !rollups.is_empty() || (learns && is_worth_learning(&table)) {
                    tables.push((table, rollups));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        });
        (visited.is_ok() && !tables.is_empty()).then_some(Self(tables))
    }
}

pub(super) struct Answering<'a> {
    pub plan: &'a LogicalPlan,
    /// The same plan, if it is from the cache.
    pub bound: Option<&'a BoundPlan>,
    pub tables: RolledUpTables,
    pub allowed: &'a RollupUse,
    pub demands: Option<&'a Demands>,
    pub zone: &'a TimeZone,
    pub context: &'a TaskContext,
    pub runner: &'a dyn EdgeRunner,
}

/// What takes the place of a plan.
pub(super) enum RollupAnswer {
    Plan(LogicalPlan),
    /// These two are for a plan from the cache.
    Bound(BoundPlan),
    Rows(RecordBatch),
}

impl Answering<'_> {
    pub async fn answer(self) -> Option<RollupAnswer> {
        let find = |plan| Matches::find(plan, &table_of_scan, self.zone, self.runner.state().execution_props());
        let own;
        let matches = match self.bound {
            Some(bound) => bound.generic.derived.matches.get_or_init(|| find(&bound.generic.plan)),
            None => {
                own = find(self.plan);
                &own
            }
        };
        let mut answered: Vec<SubtotalsTable> = Vec::new();
        for aggregate in &matches.aggregates {
            if let Some((table, rollups)) = self.tables.0.iter().find(|(table, _)| table.id() == aggregate.table)
                && !answered.iter().any(|earlier| aggregate.is_within(&matches.aggregates[earlier.aggregate]))
            {
                answered.extend(self.chosen_subtotals(aggregate, table, rollups).await);
            }
        }
        if answered.is_empty() {
            return None;
        }
        let planned = |plan, subtotals: &[_]| {
            matches
                .answered(plan, subtotals)
                .inspect_err(|error| tracing::warn!(%error, "subtotals cannot be added up"))
        };
        let Some(bound) = self.bound else { return planned(self.plan, &answered).ok().map(RollupAnswer::Plan) };
        let kind = DerivedKind::Totals(answered.iter().map(|it| it.aggregate).collect());
        let empty = || Vec::from_iter(answered.iter().map(SubtotalsTable::without_rows));
        let generic = bound.generic.derive(kind, &[], || planned(&bound.generic.plan, &empty()).ok())?;
        if let [subtotals] = &answered[..]
            && let Some(rows) = self.rows_of_few(&generic, subtotals).await
        {
            metrics::counter!("silt_query_small_plans_total").increment(1);
            return Some(RollupAnswer::Rows(rows));
        }
        let table = &self.tables.0[0].0;
        generic.bind_with(bound.values.clone(), answered, table.reader(), table.snapshot()).map(RollupAnswer::Bound)
    }

    /// The whole result, if the plan reads only a few subtotals. If it fails, the operators are run, and say why.
    async fn rows_of_few(&self, totals: &GenericPlan, subtotals: &SubtotalsTable) -> Option<RecordBatch> {
        if subtotals.row_count() > SmallPlan::MAX_ROWS.min(self.context.session_config().batch_size()) {
            return None;
        }
        if totals.derived.small.get().is_none() {
            totals.derived.small.set(Box::pin(self.small_plan(&totals.plan)).await).ok();
        }
        let plan = totals.derived.small.get()?.clone()?;
        let rows = concat_batches(&subtotals.schema(), subtotals.rows()).ok()?;
        let result = stream::once(async move { plan.run(rows) });
        let result = RecordBatchStreamAdapter::new(totals.plan.schema().inner().clone(), result);
        execute_counted(self.context, || Ok(Box::pin(result))).ok()?.try_next().await.ok()?
    }

    async fn small_plan(&self, plan: &LogicalPlan) -> Option<Arc<SmallPlan>> {
        let mut state = self.runner.state().clone();
        Parallelism { partitions: 1, ..Parallelism::of(state.config()) }.apply_to(state.config_mut());
        SmallPlan::of::<SubtotalsExec>(&physical_plan(plan, &state).await.ok()?).map(Arc::new)
    }

    async fn chosen_subtotals(
        &self,
        aggregate: &MatchedAggregate,
        table: &Arc<SiltTable>,
        rollups: &[NamedRollup],
    ) -> Option<SubtotalsTable> {
        let demands = self.demands.filter(|_| !self.allowed.is_dry_run);
        let learn = demands.map(|demands| |expense| demands.record(table.id(), expense));
        for allows_thresholds in [true, false] {
            let choice =
                aggregate.choose(table, rollups, self.values(), allows_thresholds, learn.as_ref().map(|it| it as _));
            let Some(choice) = choice else { break };
            let subtotals = self.subtotals(aggregate, table, &choice).await;
            if let Some(demands) = demands.filter(|_| subtotals.is_some()) {
                demands.record_use(&choice);
            }
            if subtotals.is_some() || !choice.has_thresholds {
                return subtotals;
            }
        }
        self.note(|| aggregate.reasons(table, rollups, self.values()));
        None
    }

    fn values(&self) -> &[ScalarValue] {
        self.bound.map_or(&[], |bound| &bound.values)
    }

    fn note(&self, lines: impl FnOnce() -> Vec<String>) {
        if let Some(notes) = &self.allowed.notes {
            notes.lock().extend(lines());
        }
    }

    async fn subtotals(
        &self,
        aggregate: &MatchedAggregate,
        table: &Arc<SiltTable>,
        choice: &ChosenPieces,
    ) -> Option<SubtotalsTable> {
        let memory = MemoryConsumer::new("the subtotals from rollups").register(self.context.memory_pool());
        let pieces = if self.allowed.is_dry_run { &[] } else { &choice.pieces[..] };
        let pieces = Vec::from_iter(pieces.iter().map(|piece| self.read(aggregate, table, piece, &memory)));
        let checked = |rows: Vec<_>| aggregate.check(choice, &rows, self.values()).map(|()| rows);
        match try_join_all(pieces).await.and_then(|rows| if self.allowed.is_dry_run { Ok(rows) } else { checked(rows) })
        {
            Ok(rows) => {
                self.note(|| aggregate.describe(choice));
                Some(aggregate.no_subtotals().with_rows(rows.concat(), memory))
            }
            Err(error) => {
                tracing::debug!(%error, "a query scans, though it has a rollup");
                metrics::counter!("silt_rollup_fallbacks_total").increment(1);
                self.note(|| vec![format!("Rollups were tried, and given up: {}", error.message)]);
                None
            }
        }
    }

    async fn read(
        &self,
        aggregate: &MatchedAggregate,
        table: &Arc<SiltTable>,
        piece: &Piece,
        memory: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let counted = |rows: RecordBatch| memory.try_grow(rows.get_array_memory_size()).map(|()| rows);
        let edge = match piece {
            Piece::Edge(edge) => edge,
            Piece::Slice(slice) => {
                let given_up = &self.allowed.given_up;
                if let Some((_, error)) = given_up.lock().iter().find(|(it, _)| Arc::ptr_eq(&it.1, &slice.rollup.1)) {
                    return Err(error.clone());
                }
                let rows = aggregate.read(slice, Arc::clone(table), self.values()).await;
                if let Err(error) = &rows {
                    given_up.lock().push((slice.rollup.clone(), error.clone()));
                }
                let rows = rows?;
                let rows = execute_counted(self.context, || Ok(rows)).map_err(from_datafusion)?;
                return rows
                    .and_then(|rows| std::future::ready(counted(rows)))
                    .try_collect()
                    .await
                    .map_err(from_datafusion);
            }
        };
        metrics::counter!("silt_rollup_edges_total").increment(1);
        let (values, planned) =
            ([self.values(), &edge.ends].concat(), || aggregate.edge_plan(edge, self.values().len()));
        let (sender, mut batches) = mpsc::channel(1);
        let scan = async {
            let Some(bound) = self.bound else {
                let plan = planned().and_then(|plan| with_values(plan, &values)).map_err(from_datafusion)?;
                return self.runner.run_edge(&plan, None, sender).await;
            };
            let generic =
                bound.generic.derive(DerivedKind::Edge(aggregate.index, edge.kind), &edge.ends, || planned().ok());
            let bound = generic.and_then(|generic| generic.bind_values(values, table.reader(), table.snapshot()));
            let bound = bound.ok_or_else(|| Error::internal("an edge cannot be planned"))?;
            self.runner.run_edge(&bound.plan, Some(&bound), sender).await
        };
        let collect = async {
            let mut subtotals = Vec::new();
            while let Some(rows) = batches.recv().await {
                subtotals.push(aggregate.subtotals_of(edge, &rows).and_then(counted).map_err(from_datafusion)?);
            }
            Ok(subtotals)
        };
        Ok(tokio::try_join!(biased; Box::pin(scan), collect)?.1)
    }
}
