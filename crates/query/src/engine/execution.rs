//! Takes a logical plan to rows: it optimises the plan, chooses where it runs, runs it, and runs it again if a worker
//! lags or is lost, if its rows are too wide for its [batches](silt_sql::batch_rows), if a broadcast proves too large, or if other
//! queries crowd it out of memory.
//!
//! A query's subqueries and key filters are queries in their own right. They go through the same [`Execution`], so they
//! share its settings and its memory pool.

use std::future::pending;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::common::DataFusionError;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::TryStreamExt;
use futures::future::{BoxFuture, Either, select};
use silt_core::{Error, Result};
use silt_exec::distributed::{self, Attempt, AttemptOutcome, Distribution, FailedAttempt, ResultRace};
use silt_exec::explain::{self, Timings};
use silt_exec::joins::{self, KeyScanner};
use silt_exec::runtime::sessions::QuerySession;
use silt_exec::runtime::{
    CpuAccount, DeliveryGate, MemoryClaim, QueryId, QueryProgress, batch_row_limit, execute_counted,
    is_large_broadcast, sessions,
};
use silt_exec::settings::{Distribute, QuerySettings};
use silt_exec::{pruning, shortcut, sorts, windows};
use silt_scan::fused::Reuse;
use silt_scan::leaf::{Estimate, Parallelism};
use silt_sql::error::from_datafusion;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::subtotals::{Answering, EdgeRunner, RolledUpTables, RollupAnswer, RollupUse};
use super::{Engine, subqueries};
use crate::planner::plan_cache::BoundPlan;
use crate::planner::{ExplainOptions, WantedResult};
use crate::request::QueryScope;

/// A query is attempted at most this many times, each without the workers that the earlier attempts lost.
const MAX_ATTEMPTS: usize = 6;
/// How long a query that starts again waits for its last run's tasks to give back their memory, and how often it looks.
const MAX_RELEASE_WAIT: Duration = Duration::from_secs(3);
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// A physical plan, and where it runs.
enum PlacedPlan {
    Local(Arc<dyn ExecutionPlan>),
    Distributed(Attempt),
}

/// One query's state and memory, which its subqueries share.
pub(super) struct Execution {
    engine: Engine,
    settings: Arc<QuerySettings>,
    session: QuerySession,
    context: Arc<TaskContext>,
    cpu: CpuAccount,
    /// A query gets an id only when it is first distributed.
    id: Arc<OnceLock<QueryId>>,
    subquery_values: Arc<subqueries::SubqueryValues>,
    rollup_use: RollupUse,
}

impl Execution {
    pub(super) fn new(engine: Engine, session: QuerySession) -> Self {
        let settings: Arc<QuerySettings> =
            session.config().get_extension().expect("a query's session has its settings");
        let context = sessions::context(session.config().clone(), engine.0.memory.for_query(settings.role));
        let cpu = CpuAccount::of(&context).expect("a query's session has its account");
        Self {
            engine,
            settings,
            session,
            context,
            cpu,
            id: Arc::default(),
            subquery_values: Arc::default(),
            rollup_use: RollupUse::default(),
        }
    }

    /// For a query that is not from the plan cache, and so may be explained, or be in a transaction that has written.
    pub(super) fn within(self, scope: Option<&QueryScope>, wanted: WantedResult) -> Self {
        Self { rollup_use: RollupUse::new(scope, wanted), ..self }
    }

    /// The same query, for a plan that may read one table at two snapshots. Workers and rollups know a table by its id alone.
    pub(super) fn alone(self) -> Self {
        let settings = QuerySettings::clone(&self.settings);
        self.with_settings(QuerySettings { distribute: Distribute::Never, reuse_aggregates: Reuse::Off, ..settings })
    }

    fn with_settings(&self, settings: QuerySettings) -> Self {
        let settings = Arc::new(settings);
        let session = self.session.with_settings(&settings);
        let context = sessions::context(session.config().clone(), self.context.runtime_env());
        Self {
            engine: self.engine.clone(),
            settings,
            session,
            context,
            cpu: self.cpu.clone(),
            id: self.id.clone(),
            subquery_values: self.subquery_values.clone(),
            rollup_use: self.rollup_use.clone(),
        }
    }

    pub(super) fn context(&self) -> &TaskContext {
        &self.context
    }

    /// Optimises and runs a plan, and sends its rows to `batches`.
    pub(super) async fn send_rows(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        let plan = Box::pin(self.optimise(plan, &mut Timings::default())).await?;
        self.run(plan, batches).await
    }

    /// As [`Self::send_rows`], for a plan from the plan cache, which is already optimised.
    pub(super) async fn send_bound_rows(&self, bound: BoundPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        metrics::counter!("silt_query_generic_plans_total").increment(1);
        match shortcut::rows_of(&bound.plan).filter(|_| !self.is_forced()) {
            Some(rows) => {
                bound.generic.note_shortcut();
                self.send_shortcut(rows, batches).await
            }
            None => Box::pin(self.run_bound(bound, batches)).await,
        }
    }

    /// Sends the rows of a [`shortcut`].
    pub(super) fn send_shortcut(
        &self,
        rows: SendableRecordBatchStream,
        batches: mpsc::Sender<RecordBatch>,
    ) -> impl Future<Output = Result<()>> + use<> {
        metrics::counter!("silt_query_shortcuts_total").increment(1);
        self.send_stream(|_| Ok(rows), batches, DeliveryGate::default())
    }

    async fn run_bound(&self, bound: BoundPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        let bound = match self.with_rollups(&bound.plan, Some(&bound)).await {
            Some(RollupAnswer::Rows(rows)) => {
                if rows.num_rows() > 0 {
                    batches.send(rows).await.ok();
                }
                return Ok(());
            }
            Some(RollupAnswer::Bound(answered)) => answered,
            _ => bound,
        };
        let (plan, has_new_operators) = self.with_scans_narrowed(bound.plan.clone()).await?;
        // The cached operators are those of the plan as it was.
        let unchanged = (!has_new_operators).then_some(&bound);
        self.stream(&plan, unchanged, batches, false).await.map(drop)
    }

    /// As [`Self::send_rows`], for a plan that has been through DataFusion's optimiser.
    pub(super) async fn send_optimised_rows(
        &self,
        plan: LogicalPlan,
        batches: mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let plan = self.narrow(plan).await?;
        self.run(plan, batches).await
    }

    /// Sends the result of `EXPLAIN`. For `EXPLAIN ANALYZE` it runs the query first, and discards its rows.
    pub(super) async fn send_plan(
        &self,
        plan: LogicalPlan,
        options: ExplainOptions,
        mut timings: Timings,
        to: mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let optimised = Box::pin(self.optimise_logically(plan, &mut timings)).await?;
        let plan = Box::pin(self.narrow_timed(optimised.clone(), &mut timings)).await?;
        let began = Instant::now();
        let physical = if options.analyze {
            let (batches, mut unwanted) = mpsc::channel(1);
            let discard_rows = async { while unwanted.recv().await.is_some() {} };
            let (physical, ()) = tokio::join!(self.stream(&plan, None, batches, true), discard_rows);
            physical?
        } else {
            match self.place(&plan, None, self.settings.distribute, false).await? {
                PlacedPlan::Local(physical) => physical,
                PlacedPlan::Distributed(attempt) => attempt.plan().clone(),
            }
        };
        timings.execution = began.elapsed();
        let mut notes = self.rollup_use.notes();
        let lines = if options.is_json
            || options.hides_details
            || options.hides_rows
            || (options.analyze && !options.verbose)
        {
            let mut operators = match options.hides_rows {
                true => vec![explain::ShownOperator::of_logical(&optimised)],
                false => distributed::operators(&physical, options.analyze).await?,
            };
            if options.hides_details {
                operators.iter_mut().for_each(explain::ShownOperator::hide_details);
            }
            let timings = options.analyze.then_some(&timings);
            if options.is_json {
                vec![explain::json(&operators, timings, std::mem::take(&mut notes))]
            } else {
                explain::text(&operators, timings)
            }
        } else {
            distributed::explain(&physical, options.analyze).await?.lines().map(str::to_owned).collect()
        };
        let lines: ArrayRef = Arc::new(StringViewArray::from_iter_values(lines.into_iter().chain(notes)));
        to.send(RecordBatch::try_from_iter([("plan", lines)]).map_err(Error::internal)?).await.ok();
        Ok(())
    }

    async fn optimise(&self, plan: LogicalPlan, timings: &mut Timings) -> Result<LogicalPlan> {
        let plan = self.optimise_logically(plan, timings).await?;
        self.narrow_timed(plan, timings).await
    }

    /// The steps that know nothing of the stored rows but what the query's own subqueries return.
    async fn optimise_logically(&self, plan: LogicalPlan, timings: &mut Timings) -> Result<LogicalPlan> {
        let began = Instant::now();
        subqueries::materialize(&plan, self, &self.context).await?;
        let plan = subqueries::evaluate(plan, self, &self.subquery_values).await?;
        let evaluated = Instant::now();
        let plan = crate::planner::optimise(plan, self.session.state()).map_err(from_optimiser)?;
        timings.planning += evaluated.elapsed();
        timings.subqueries = evaluated - began;
        Ok(plan)
    }

    async fn narrow_timed(&self, plan: LogicalPlan, timings: &mut Timings) -> Result<LogicalPlan> {
        let began = Instant::now();
        let plan = self.narrow(plan).await?;
        timings.subqueries += began.elapsed();
        Ok(plan)
    }

    /// What takes the place of a plan, if rollups answer some of its aggregates.
    async fn with_rollups(&self, plan: &LogicalPlan, bound: Option<&BoundPlan>) -> Option<RollupAnswer> {
        if self.settings.reuse_aggregates == Reuse::Off {
            return None;
        }
        let (allowed, zone) = (&self.rollup_use, &self.settings.time_zone);
        let demands = self.engine.0.demands.as_ref();
        let tables = RolledUpTables::of(plan, &self.engine.0.rollups, allowed, demands.is_some())?;
        Box::pin(
            Answering { plan, bound, tables, allowed, demands, zone, context: &self.context, runner: self }.answer(),
        )
        .await
    }

    /// Puts rollups in place of an optimised plan's scans, and narrows the big sides of its joins.
    async fn narrow(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan =
            if let Some(RollupAnswer::Plan(answered)) = self.with_rollups(&plan, None).await { answered } else { plan };
        Ok(self.with_scans_narrowed(plan).await?.0)
    }

    /// Gives a plan's scans all that they can prune and filter by. It also says whether that has changed the plan's operators.
    async fn with_scans_narrowed(&self, plan: LogicalPlan) -> Result<(LogicalPlan, bool)> {
        let (zone, is_forced) = (&self.settings.time_zone, self.is_forced());
        let plan = pruning::with_column_bounds(plan, zone)?;
        if !self.may_filter_by_keys() {
            return Ok((plan, false));
        }
        let mut changed = joins::run_limited_inputs(&plan, is_forced, self).await?;
        changed = pruning::with_ends_found(changed.as_ref().unwrap_or(&plan), zone, is_forced, self).await?.or(changed);
        changed =
            pruning::with_joined_ranges(changed.as_ref().unwrap_or(&plan), zone, is_forced, self).await?.or(changed);
        let has_new_operators = changed.is_some();
        Ok((joins::transfer(changed.unwrap_or(plan), is_forced, self).await?, has_new_operators))
    }

    fn may_filter_by_keys(&self) -> bool {
        self.settings.key_filters && !self.settings.worst_join_sides
    }

    /// Whether to take every step that is allowed, as tests with tiny tables want.
    fn is_forced(&self) -> bool {
        self.settings.distribute.is_forced()
    }

    /// The name by which the query's tasks find its memory, on this node and on others.
    fn id(&self, distribution: &Distribution) -> QueryId {
        *self.id.get_or_init(|| {
            let id = distribution.new_query_id();
            self.engine.0.memory.register(id, self.context.memory_pool());
            id
        })
    }

    /// Chooses the nodes for one attempt at an optimised plan, and makes a physical plan for them.
    async fn place(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        mode: Distribute,
        with_metrics: bool,
    ) -> Result<PlacedPlan> {
        let estimate = Estimate::of(plan, self.settings.prune_blocks).await?;
        let distribution = self.engine.0.distribution.get();
        let workers =
            distribution.and_then(|distribution| distribution.choose_workers(&estimate, mode, self.settings.hedge));

        let mut parallelism =
            estimate.parallelism(self.session.config(), workers.as_ref().map_or(1, |workers| workers.size()));
        if workers.as_ref().is_some_and(|workers| workers.may_gather()) && estimate.is_summed() {
            // One thread merges so few groups sooner than they could be repartitioned among several.
            // The exchange gains only with many groups, so it stays on for other queries, and `MergeExec` makes up for
            // a wrong guess. Its gain was not measured alone. See journal/spreading-a-query.md.
            parallelism.repartitions_groups = false;
        }
        let physical = self.physical_plan(plan, bound, parallelism, &estimate).await.map_err(from_datafusion)?;

        let Some((distribution, workers)) = distribution.zip(workers) else { return Ok(PlacedPlan::Local(physical)) };
        let query = self.id(distribution);
        let state = || self.session.state_for(parallelism);
        let attempt =
            distribution.plan_attempt(query, physical.clone(), workers, &state, &self.context, with_metrics).await?;
        Ok(attempt.map_or(PlacedPlan::Local(physical), PlacedPlan::Distributed))
    }

    /// Takes the operators from the plan cache or from DataFusion's planner, and then adds Silt's own.
    async fn physical_plan(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        parallelism: Parallelism,
        estimate: &Estimate,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        let cached = match bound {
            Some(bound) => bound.operators(plan, &self.session, parallelism).await?,
            None => None,
        };
        let physical = match cached {
            Some(physical) => physical,
            None => crate::planner::physical_plan(plan, &Box::new(self.session.state_for(parallelism))).await?,
        };
        let physical = if self.settings.rewrites { windows::keep_leaders(physical)? } else { physical };
        let mut physical = sorts::bound_memory(physical, self.settings.batch_rows)?;
        if self.settings.fuse {
            // If groups are not repartitioned, a gather merges them, and finds out how many they are.
            let may_spill = estimate.may_be_large() && parallelism.repartitions_groups;
            physical = silt_scan::fused::fuse(physical, estimate.groups, may_spill, self.settings.batch_rows)?;
        }
        windows::count_memory(silt_scan::join_output::wrap_joins(physical, self.settings.batch_rows)?)
    }

    /// Runs an optimised plan until it ends or its receiver is dropped, and returns the physical plan that ran, with
    /// its metrics. The tables in `plan` keep its snapshot readable meanwhile, for every node and every attempt.
    async fn stream(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        batches: mpsc::Sender<RecordBatch>,
        with_metrics: bool,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (limit, pool) = (batch_row_limit(&self.context), self.context.memory_pool());
        limit.note_constants(plan).map_err(from_datafusion)?;
        let (mut shuffles_joins, mut claim) = (false, MemoryClaim::none(&self.context));
        loop {
            let (rows, reserved_bytes, delivery) = (limit.rows(), pool.reserved(), DeliveryGate::default());
            let changed = (rows < self.settings.batch_rows || shuffles_joins).then(|| {
                let batch_rows = rows.min(self.settings.batch_rows);
                Box::new(self.with_settings(QuerySettings {
                    batch_rows,
                    shuffles_joins,
                    ..QuerySettings::clone(&self.settings)
                }))
            });
            // The cached operators have the usual batches and joins.
            let (execution, bound) = changed.as_deref().map_or((self, bound), |changed| (changed, None));
            let too_wide = async {
                limit.until_below(rows).await;
                if !delivery.try_abandon() {
                    pending().await
                }
            };
            let failure = tokio::select! {
                biased;
                outcome = execution.attempt_until_done(plan, bound, (batches.clone(), &delivery), with_metrics) => {
                    let Err(error) = outcome else { return outcome };
                    let may_shuffle = !shuffles_joins && is_large_broadcast(&error);
                    if !(limit.rows() < rows || may_shuffle || claim.may_cure(&error)) || !delivery.try_abandon() {
                        return Err(error);
                    }
                    shuffles_joins |= may_shuffle;
                    Some(error)
                }
                () = too_wide => None,
            };
            let deadline = Instant::now() + MAX_RELEASE_WAIT;
            while pool.reserved() > reserved_bytes && Instant::now() < deadline {
                sleep(RELEASE_CHECK_INTERVAL).await;
            }
            match failure {
                _ if limit.rows() < rows => metrics::counter!("silt_query_wide_restarts_total").increment(1),
                Some(error) if claim.may_cure(&error) => {
                    if !Box::pin(claim.enlarge()).await {
                        return Err(error);
                    }
                    metrics::counter!("silt_query_crowded_restarts_total").increment(1);
                }
                _ => metrics::counter!("silt_query_broadcast_restarts_total").increment(1),
            }
        }
    }

    async fn attempt_until_done(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        (batches, delivery): (mpsc::Sender<RecordBatch>, &DeliveryGate),
        with_metrics: bool,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let mut mode = self.settings.distribute;
        let mut attempts = 0;
        loop {
            let attempt = match self.place(plan, bound, mode, with_metrics).await? {
                PlacedPlan::Local(physical) => return self.stream_locally(physical, batches, delivery.clone()).await,
                PlacedPlan::Distributed(attempt) => attempt,
            };
            let place_again = || Box::pin(self.place(plan, bound, mode, with_metrics));
            attempts += 1;
            match Box::pin(self.run_hedged(attempt, place_again, &batches, delivery)).await {
                Ok(physical) => return Ok(physical),
                Err(FailedAttempt::LostWorker(_)) if attempts < MAX_ATTEMPTS => {}
                Err(FailedAttempt::Transient(_)) if attempts == 1 => {}
                Err(FailedAttempt::Unsendable(why)) => {
                    tracing::warn!(%why, "running a query on one node, because it cannot be sent to others");
                    mode = Distribute::Never;
                }
                Err(
                    FailedAttempt::LostWorker(error) | FailedAttempt::Transient(error) | FailedAttempt::Final(error),
                ) => return Err(error),
            }
        }
    }

    /// Runs an attempt. If a worker holds it up, runs a second one beside it, and the first to have rows for the client
    /// goes on. Fails only once neither can succeed.
    async fn run_hedged<F: Future<Output = Result<PlacedPlan>>>(
        &self,
        primary: Attempt,
        place_again: impl FnOnce() -> F,
        batches: &mpsc::Sender<RecordBatch>,
        delivery: &DeliveryGate,
    ) -> Result<Arc<dyn ExecutionPlan>, FailedAttempt> {
        let threads = &self.engine.0.threads;
        let result = ResultRace::default();
        let late = primary.until_late(&result);
        let primary = primary.enter(&result).expect("the result is new");
        let work = self.watched(batches, primary.send_rows(batches.clone(), delivery.clone()));
        let primary =
            pin!(primary.supervise(threads.run_large(&self.cpu, QueryProgress::of(&self.context), batches, work)));

        let hedge = pin!(async {
            late.await;
            let attempt = place_again().await.ok().and_then(|placement| self.attempt_of(placement));
            let Some(hedge) = attempt.and_then(|attempt| attempt.enter(&result)) else {
                return Ok(AttemptOutcome::Yielded);
            };
            metrics::counter!("silt_query_hedged_attempts_total").increment(1);
            let work = self.watched(batches, hedge.send_rows(batches.clone(), delivery.clone()));
            hedge.supervise(threads.run_admitted(work)).await
        });

        let outcome = match select(primary, hedge).await {
            Either::Left((Ok(AttemptOutcome::Yielded), hedge)) => hedge.await,
            Either::Right((Ok(AttemptOutcome::Yielded), primary)) => primary.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        };
        match outcome? {
            AttemptOutcome::Complete(physical) => Ok(physical),
            AttemptOutcome::Yielded => unreachable!("an attempt yields only to one that is still running"),
        }
    }

    /// Makes `work`, which sends rows to `output`, fail if it stalls.
    fn watched<F: Future<Output = Result<()>>>(
        &self,
        output: &mpsc::Sender<RecordBatch>,
        work: F,
    ) -> impl Future<Output = Result<()>> + use<F> {
        let output = output.clone();
        QueryProgress::of(&self.context).watch(
            self.engine.0.settings.stall_timeout,
            move || output.capacity() == 0,
            work,
        )
    }

    fn attempt_of(&self, placement: PlacedPlan) -> Option<Attempt> {
        let distribution = self.engine.0.distribution.get()?;
        Some(match placement {
            PlacedPlan::Distributed(attempt) => attempt,
            PlacedPlan::Local(physical) => distribution.attempt_alone(self.id(distribution), physical, &self.context),
        })
    }

    /// Runs a plan on this node alone. A small one stays on the thread that planned it, and a large one goes through
    /// admission control.
    async fn stream_locally(
        &self,
        physical: Arc<dyn ExecutionPlan>,
        batches: mpsc::Sender<RecordBatch>,
        delivery: DeliveryGate,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let running = Arc::clone(&physical);
        let output = batches.clone();
        let work = self.send_stream(|context| execute_stream(running, context), batches, delivery);
        if rows_handled(&*physical) <= self.engine.0.settings.small_query_rows {
            work.await?;
        } else {
            self.engine.0.threads.run_large(&self.cpu, QueryProgress::of(&self.context), &output, work).await?;
        }
        Ok(physical)
    }

    /// Starts a stream on this node, and sends its rows to `batches`.
    fn send_stream<S: FnOnce(Arc<TaskContext>) -> datafusion::common::Result<SendableRecordBatchStream>>(
        &self,
        start: S,
        batches: mpsc::Sender<RecordBatch>,
        delivery: DeliveryGate,
    ) -> impl Future<Output = Result<()>> + use<S> {
        let context = Arc::clone(&self.context);
        self.watched(&batches.clone(), async move {
            let mut stream = execute_counted(&context, || start(context.clone())).map_err(from_datafusion)?;
            while let Some(batch) = stream.try_next().await.map_err(from_datafusion)? {
                if batch.num_rows() > 0 && (!delivery.try_begin() || batches.send(batch).await.is_err()) {
                    break;
                }
            }
            Ok(())
        })
    }
}

impl subqueries::SubqueryRunner for Execution {
    async fn run_subquery(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.send_rows(plan, batches).await
    }
}

impl EdgeRunner for Execution {
    fn run_edge<'a>(
        &'a self,
        plan: &'a LogicalPlan,
        bound: Option<&'a BoundPlan>,
        batches: mpsc::Sender<RecordBatch>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.stream(plan, bound, batches, false).await.map(drop) })
    }

    fn state(&self) -> &datafusion::execution::SessionState {
        self.session.state()
    }
}

impl KeyScanner for Execution {
    async fn run(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.stream(&plan, None, batches, false).await.map(drop)
    }

    fn narrow(&self, plan: LogicalPlan) -> BoxFuture<'_, Result<LogicalPlan>> {
        Box::pin(async move { Ok(self.with_scans_narrowed(plan).await?.0) })
    }

    fn reservation(&self) -> MemoryReservation {
        MemoryConsumer::new("a key filter").register(self.context.memory_pool())
    }
}

/// All the query's names have been found by now. If the optimiser misses a column, it has lost it itself.
fn from_optimiser(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::SchemaError(details, _) => {
            tracing::warn!(%details, "the optimiser has lost or repeated a column");
            Error::unsupported("this form of query cannot be optimised: try writing it in another way")
        }
        _ => from_datafusion(error),
    }
}

/// Roughly how many rows a plan works through. What is not known is taken to be very many.
fn rows_handled(plan: &dyn ExecutionPlan) -> usize {
    let inputs = plan.children().into_iter().map(|input| rows_handled(&**input));
    if plan.is::<RecursiveQueryExec>() {
        usize::MAX
    } else if plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>() {
        inputs.fold(1, |product, rows| product.saturating_mul(rows.max(1)))
    } else {
        inputs.reduce(usize::saturating_add).unwrap_or_else(|| {
            let statistics = StatisticsContext::new().compute(plan, &StatisticsArgs::new());
            statistics.ok().and_then(|statistics| statistics.num_rows.get_value().copied()).unwrap_or(usize::MAX)
        })
    }
}
