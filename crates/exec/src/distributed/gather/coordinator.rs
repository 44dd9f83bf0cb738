//! The coordinator's side of a gather: it starts each assignment, [hedges](crate::distributed::hedging) it if it is late,
//! and reads its rows.
//!
//! A hedge divides the assignment's own slices among the nodes of its worker's standby, so it reads exactly the same rows.
//! These *portions* stand or fall together. The hedge has answered once every portion has returned a page, and it fails if any
//! portion does:
//!
//! ```text
//! primary   query-2: stripes 1 4 7 ──────────── (stopped) ─────────────╳ cancelled
//! hedge                            query-1: stripes 1 7 ─────── page ┬─ wins the assignment
//!                                  query-3: stripe 4 ─── page ───────┘
//! ```
//!
//! Whichever of the two answers first wins the assignment, and the other is cancelled before any of its rows is read. If
//! the winner fails later, its stream ends with the error, and that fails the whole attempt.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use metrics::counter;
use parking_lot::Mutex;
use silt_core::Result;
use silt_core::catalog::Member;
use silt_sql::error::{from_datafusion, to_datafusion};
use tokio::time::Instant;

use super::messages::RunAssignment;
use super::run::{AnsweredRun, FailedRun, then_call};
use super::worker::BatchStream;
use crate::Plan;
use crate::distributed::assignment::Assignment;
use crate::distributed::attempt::AttemptState;
use crate::distributed::hedging::{self, AfterFailure, Pace, Race, Racer, Timeliness, WorkerCondition};
use crate::settings::Hedge;

/// One assignment, and the node that runs it first.
#[derive(Clone)]
pub(super) struct GatherTask {
    pub member: Arc<Member>,
    pub assignment: Assignment,
    /// The plan that ran, with its metrics. It is set when the task ends, and only under `EXPLAIN ANALYZE`.
    pub report: Arc<OnceLock<String>>,
}

/// What the assignments of one gather have in common.
#[derive(Clone)]
pub(super) struct Gather {
    pub attempt: Arc<AttemptState>,
    pub fragment: Plan,
    pub encoded: Bytes,
    pub pace: Arc<Mutex<Pace>>,
    pub context: Arc<TaskContext>,
}

/// Why an assignment is hedged, from the weakest reason to the strongest. Each gives rise to at most one hedge.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// It is late, although its worker seemed healthy.
    Late,
    /// Its worker is known to be slow, and is behind the others again.
    Slow,
    Silent,
    /// The session has `silt.hedge = always`.
    Forced,
    /// Its worker is gone, so the hedge is a failover.
    Lost,
}

impl Cause {
    fn label(self) -> &'static str {
        match self {
            Self::Late => "late",
            Self::Slow => "slow",
            Self::Silent => "silent",
            Self::Forced => "forced",
            Self::Lost => "lost",
        }
    }

    /// Whether the primary is making progress, so that a hedge which needed the store would not be worth its requests.
    fn needs_warm_nodes(self) -> bool {
        matches!(self, Self::Late | Self::Slow)
    }
}

/// The primary, which has no cause, or a hedge.
#[derive(Clone, Copy)]
struct Entrant {
    racer: Racer,
    cause: Option<Cause>,
}

type Answer = Result<Vec<(Arc<Member>, AnsweredRun)>, FailedRun>;

/// One assignment, until it has a winner. At most one hedge runs at a time.
struct HedgedAssignment {
    gather: Gather,
    task: GatherTask,
    rows: u64,
    started: Instant,
    race: Race,
    running: FuturesUnordered<BoxFuture<'static, (Entrant, Answer)>>,
    /// The cause of the last hedge.
    hedged_for: Option<Cause>,
}

impl GatherTask {
    /// The task's rows. Nothing is sent or run until the stream is polled.
    pub fn rows(&self, gather: Gather) -> BatchStream {
        let task = self.clone();
        async move { HedgedAssignment::new(gather, task).run().await }.try_flatten_stream().boxed()
    }
}

impl HedgedAssignment {
    fn new(gather: Gather, task: GatherTask) -> Self {
        Self {
            gather,
            rows: task.assignment.rows_visited(),
            task,
            started: Instant::now(),
            race: Race::default(),
            running: FuturesUnordered::new(),
            hedged_for: None,
        }
    }

    /// Waits for a winner, and returns its rows. The other racer is dropped with the race, which cancels it.
    async fn run(mut self) -> Result<BatchStream> {
        let mode = self.gather.attempt.settings.hedge;
        self.gather.attempt.distribution.0.assignment_hedges.lock().earn(self.rows, self.started);
        self.enter(None, vec![(self.task.member.clone(), self.task.assignment.clone())]);
        if mode == Hedge::Always {
            self.hedge(Cause::Forced);
        }
        loop {
            let may_hedge = mode == Hedge::Auto && self.running.len() == 1;
            tokio::select! {
                biased;
                Some((entrant, answer)) = self.running.next() => match answer {
                    Ok(portions) => return self.win(entrant, portions),
                    Err(failure) => self.fail(entrant, failure)?,
                },
                () = hedging::next_check(self.started.elapsed()), if may_hedge => {
                    if let Some(cause) = self.cause_to_hedge() {
                        self.hedge(cause);
                    }
                }
            }
        }
    }

    fn timeliness(&self) -> Option<Timeliness> {
        self.gather.pace.lock().judge(self.rows, self.started.elapsed())
    }

    fn cause_to_hedge(&self) -> Option<Cause> {
        match self.gather.attempt.distribution.0.detector.condition(&self.task.member.name) {
            WorkerCondition::Silent(_) => Some(Cause::Silent),
            WorkerCondition::Slow => (self.timeliness() != Some(Timeliness::Ahead)).then_some(Cause::Slow),
            WorkerCondition::Healthy => (self.timeliness() >= Some(Timeliness::Late)).then_some(Cause::Late),
            // The primary's run is about to fail by itself.
            WorkerCondition::Lost => None,
        }
    }

    /// Starts a hedge, if there is a place and a budget for one. Returns whether it did.
    fn hedge(&mut self, cause: Cause) -> bool {
        if self.hedged_for >= Some(cause) {
            return false;
        }
        let attempt = &self.gather.attempt;
        let node = &attempt.distribution.0;
        let Some(standby) = attempt.distribution.standby(&self.task.member.name, &attempt.settings) else {
            return false;
        };
        // A pause is usually over before cold nodes could have fetched the rows, and fetching would evict their own.
        if !standby.is_warm && cause < Cause::Forced {
            return false;
        }
        if cause == Cause::Late && !node.assignment_hedges.lock().try_spend(self.rows) {
            return false;
        }
        let slices = standby.router.divide(&self.task.assignment.slices);
        let portions = self.task.assignment.in_portions(slices).into_iter();
        let portions = portions.map(|(index, portion)| (standby.router.members()[index].clone(), portion));
        // The coordinator comes last, so that the others are under way before it starts on its own portion.
        let portions = portions.sorted_by_key(|(member, _)| member.name == node.me.name).collect();
        counter!("silt_query_hedges_total", "cause" => cause.label()).increment(1);
        self.hedged_for = Some(cause);
        self.enter(Some(cause), portions);
        true
    }

    fn enter(&mut self, cause: Option<Cause>, portions: Vec<(Arc<Member>, Assignment)>) {
        let racer = self.race.enter().expect("the race ends as soon as it has a winner");
        let answer = self.gather.clone().answer(portions, cause.is_some_and(Cause::needs_warm_nodes));
        self.running.push(answer.map(move |answer| (Entrant { racer, cause }, answer)).boxed());
    }

    /// Returns an error if the failure is that of the whole assignment.
    fn fail(&mut self, entrant: Entrant, failure: FailedRun) -> Result<()> {
        match failure {
            // Any other node would meet the same error, or else it is for the attempt to deal with.
            FailedRun::Error(error) if entrant.cause.is_none() => return Err(error),
            FailedRun::Declined => counter!("silt_query_hedges_declined_total").increment(1),
            FailedRun::Error(_) | FailedRun::Lost(_) => {}
        }
        match self.race.fail(entrant.racer) {
            AfterFailure::OthersGoOn => Ok(()),
            AfterFailure::NobodyLeft => {
                self.race = Race::default();
                let may_fail_over = self.gather.attempt.settings.hedge != Hedge::Never;
                if may_fail_over && self.hedge(Cause::Lost) { Ok(()) } else { Err(failure.into_error()) }
            }
            AfterFailure::WinnerFailed => unreachable!("the race ends as soon as it has a winner"),
        }
    }

    fn win(mut self, entrant: Entrant, portions: Vec<(Arc<Member>, AnsweredRun)>) -> Result<BatchStream> {
        assert!(self.race.claim(entrant.racer), "the rows of two racers must never be mixed");
        self.record_outcome(entrant);
        let reports = portions.iter().map(|(member, run)| (member.name.clone(), run.report.clone())).collect_vec();
        let rows = self.gather.combine(portions.into_iter().map(|(_, run)| run.into_rows()).collect())?;
        if !self.gather.attempt.with_metrics {
            return Ok(rows);
        }
        let report = self.task.report;
        Ok(then_call(rows, move || {
            let mut reports = reports.iter().filter_map(|(name, text)| match entrant.cause {
                None => text.get().cloned(),
                Some(cause) => Some(format!("Hedged ({}) on {name}:\n{}", cause.label(), text.get()?)),
            });
            report.get_or_init(|| reports.join(""));
        }))
    }

    /// Lets the other assignments and later queries learn from how this one went.
    fn record_outcome(&self, winner: Entrant) {
        let timeliness = self.timeliness();
        match winner.cause {
            None => self.gather.pace.lock().record(self.rows, self.started.elapsed()),
            Some(cause) => counter!("silt_query_hedges_won_total", "cause" => cause.label()).increment(1),
        }
        let worker = &self.task.member.name;
        let mut health = self.gather.attempt.distribution.0.detector.health();
        match (winner.cause, timeliness) {
            (Some(Cause::Late | Cause::Slow | Cause::Silent), _) | (None, Some(Timeliness::VeryLate)) => {
                health.was_late(worker, Instant::now());
            }
            (None, Some(Timeliness::Ahead | Timeliness::Prompt)) => health.was_prompt(worker),
            _ => {}
        }
    }
}

impl Gather {
    /// Runs each portion on its node, until all have returned a page or one has failed.
    async fn answer(self, portions: Vec<(Arc<Member>, Assignment)>, only_if_warm: bool) -> Answer {
        let Self { attempt, encoded, context, .. } = &self;
        let start = |(member, assignment): (Arc<Member>, Assignment)| {
            let request = RunAssignment {
                query: attempt.query,
                attempt: attempt.id,
                task: attempt.new_task_id(),
                settings: attempt.settings.clone(),
                with_metrics: attempt.with_metrics,
                only_if_warm,
                fragment: encoded.clone(),
                assignment,
            };
            async move { Ok((member.clone(), AnsweredRun::start(attempt, &member, request, context).await?)) }
        };
        let runs: FuturesUnordered<_> = portions.into_iter().map(start).collect();
        let answer = runs.try_collect().await;
        if attempt.settings.hedge == Hedge::Always {
            hedging::random_handicap(&attempt.distribution.0.host.random).await;
        }
        answer
    }

    /// Makes one stream of the rows of an assignment's portions. If the fragment sorts them, they stay sorted.
    fn combine(&self, mut portions: Vec<BatchStream>) -> Result<BatchStream> {
        if portions.len() == 1 {
            return Ok(portions.remove(0));
        }
        let Some(sorted) = self.fragment.downcast_ref::<SortPreservingMergeExec>() else {
            return Ok(stream::select_all(portions).boxed());
        };
        let schema = self.fragment.schema();
        let adapt = |rows: BatchStream| {
            Box::pin(RecordBatchStreamAdapter::new(schema.clone(), rows.map_err(to_datafusion))) as _
        };
        let merged = StreamingMergeBuilder::new()
            .with_streams(portions.into_iter().map(adapt).collect())
            .with_schema(schema.clone())
            .with_expressions(sorted.expr())
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(self.context.session_config().batch_size())
            .with_reservation(MemoryConsumer::new("the portions of a hedge").register(self.context.memory_pool()))
            .build();
        Ok(merged.map_err(from_datafusion)?.map_err(from_datafusion).boxed())
    }
}
