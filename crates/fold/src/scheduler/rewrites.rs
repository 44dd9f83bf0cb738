//! Begins jobs and splits, and supervises them.
//!
//! A job lives exactly as long as the scheduler's call to its runner. An open job may have no such call because it
//! failed, timed out, lost its runner or belongs to an earlier leader. Whatever the cause, the next round aborts it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::{Either, Itertools};
use silt_core::catalog::{Catalog, Job, MemberState, Role};
use silt_core::{Error, JobId, Lsn, NodeName, Result, TabletId, UnixMillis};
use silt_log::{Maintenance, Reports, Snapshot};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::active_set::ActiveSet;
use super::inquiries::{Inquiries, Observation};
use super::key_sizes::KeySizes;
use super::monitor::TabletMonitor;
use super::traffic::Traffic;
use super::vacuums::Vacuums;
use super::{FoldProgress, FoldRequests, note_failure};
use crate::Context;
use crate::plan::jobs::{JobOrder, JobPlanner, PlanStats, can_finish_split};
use crate::plan::split;
use crate::runner::{HasJob, RunJob};

pub(super) async fn run(context: &Context, requests: &FoldRequests, traffic: &Traffic, key_sizes: &KeySizes) {
    let mut rewrites = Rewrites {
        context,
        traffic,
        key_sizes,
        monitors: BTreeMap::new(),
        active: ActiveSet::default(),
        // The requests outlive a term as leader, and one that has been met must not fold everything again in the next.
        folded_through: requests.progress.borrow().folded_through,
        running: BTreeMap::new(),
        calls: FuturesUnordered::new(),
        inquiries: Inquiries::default(),
        last_unblocked: Instant::now(),
    };
    let mut wanted = requests.wanted.subscribe();
    loop {
        let through = *wanted.borrow_and_update();
        match rewrites.round(through, &requests.vacuums).await {
            Ok(progress) => drop(requests.progress.send_replace(progress)),
            Err(error) => note_failure("jobs", &error),
        }
        tokio::select! {
            biased;
            Some((job, outcome)) = rewrites.calls.next() => rewrites.end(job, outcome),
            _ = wanted.changed() => {}
            () = sleep(context.settings.scheduler_interval) => {}
        }
        while let Some(Some((job, outcome))) = rewrites.calls.next().now_or_never() {
            rewrites.end(job, outcome);
        }
    }
}

struct Rewrites<'a> {
    context: &'a Context,
    traffic: &'a Traffic,
    key_sizes: &'a KeySizes,
    monitors: BTreeMap<TabletId, TabletMonitor>,
    active: ActiveSet,
    /// As of the last `CHECKPOINT`.
    folded_through: Option<Lsn>,
    running: BTreeMap<JobId, RunningJob>,
    calls: FuturesUnordered<BoxFuture<'static, (JobId, Result<()>)>>,
    inquiries: Inquiries,
    /// The last time at which a `CHECKPOINT` was either not waiting, or waiting for some tablet that can still fold.
    last_unblocked: Instant,
}

struct RunningJob {
    order: JobOrder,
    begun: Lsn,
    since: Instant,
    cancelled: CancellationToken,
}

impl Rewrites<'_> {
    async fn round(&mut self, wanted: Option<Lsn>, vacuums: &Vacuums) -> Result<FoldProgress> {
        let Context { log, host, settings, .. } = self.context;
        let snapshot = log.snapshot().await?;
        let catalog = &*snapshot.catalog;
        let reports = log.reports().await?;
        let vacuumed = vacuums.review(&snapshot, &self.monitors);
        self.wake(&snapshot, &reports, wanted, vacuumed.keys().copied());
        let mut known = self.observe(&snapshot).await;
        let runners = runners(catalog, &reports);
        let progress = self.progress(&snapshot, &known, !runners.is_empty(), wanted);

        // What these commands change is left for the next round's catalog to show.
        let commands = self.commands(catalog, &known, &reports);
        for (tablet, _) in &commands {
            known.remove(tablet);
        }
        let outcomes = join_all(commands.into_iter().map(|(_, command)| log.propose(command)).collect_vec()).await;
        outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).for_each(|error| note_failure("jobs", error));

        // A tablet that came after a `CHECKPOINT` had ended is not awaited, though it has never been seen clean.
        let wanted = wanted.filter(|_| self.folded_through < wanted);
        let now = host.clock.now();
        let deltas = || reports.members.iter().filter_map(|report| report.delta.as_ref());
        let budgets = deltas().map(|delta| delta.budget_bytes.min(delta.unspillable_budget_bytes));
        let settings = &settings.within(deltas().map(|delta| delta.job_memory_bytes).min().unwrap_or(u64::MAX));
        self.end_jobs_of_spared_runners(&runners, &reports);
        let plan_stats = |id: TabletId| {
            let (through, purge_before) = vacuumed.get(&id).map(|vacuum| (vacuum.through, vacuum.next_job)).unzip();
            PlanStats { purge_before, ..self.monitors[&id].plan_stats(now, wanted.max(through), settings) }
        };
        let planner = JobPlanner {
            catalog,
            plan_stats: &known.iter().map(|&id| (id, plan_stats(id))).collect(),
            runners: &runners,
            running: &self.running.values().map(|running| &running.order).collect_vec(),
            pressure: reports.delta_pressure,
            budget_bytes: budgets.min().unwrap_or(u64::MAX),
            settings,
        };
        let mut orders = within_schema_bytes(catalog, planner.orders());
        orders
            .retain(|it| it.plan.folds_delta || !catalog.is_being_appended_to(catalog.tablets[&it.plan.tablet].table));
        if reports.delta_pressure < settings.pressure_ratio && wanted.is_none() {
            let is_still = |monitor: &TabletMonitor| monitor.is_still() && monitor.is_current(&snapshot);
            for id in known.into_iter().filter(|id| is_still(&self.monitors[id]) && planner.is_idle(*id)) {
                self.active.put_to_sleep(id, self.monitors[&id].fold_deadline(settings).filter(|_| catalog.folding));
            }
        }
        if !orders.is_empty() {
            self.begin(catalog, orders).await?;
        }
        Ok(progress)
    }

    /// Adds to the active set every tablet that may now need a job.
    fn wake(
        &mut self,
        snapshot: &Snapshot,
        reports: &Reports,
        wanted: Option<Lsn>,
        vacuumed: impl Iterator<Item = TabletId>,
    ) {
        let (Context { host, settings, .. }, catalog) = (self.context, &snapshot.catalog);
        let is_pressed = reports.delta_pressure >= settings.pressure_ratio;
        let mut woken = self.active.changed(snapshot);
        woken.extend(vacuumed);
        woken.extend(self.active.alarms_until(if is_pressed { UnixMillis(u64::MAX) } else { host.clock.now() }));
        let incoming = reports.members.iter().flat_map(|report| &report.incoming);
        let loaded = incoming.filter_map(|(table, _)| catalog.tables.get(table));
        woken.extend(loaded.flat_map(|table| table.tablets.values()));
        let seen = self.active.seen.replace(snapshot.clone());
        if self.folded_through < wanted || seen.as_ref().is_some_and(|seen| seen.catalog.folding != catalog.folding) {
            woken.extend(catalog.tablets.keys());
        }
        for id in woken {
            let was_asleep = self.active.wake(id);
            if !catalog.tablets.contains_key(&id) {
                self.active.put_to_sleep(id, None);
                self.monitors.remove(&id);
            } else if let (true, Some(monitor), Some(seen)) = (was_asleep, self.monitors.get_mut(&id), &seen) {
                monitor.wake(seen.lsn, settings);
            }
        }
        metrics::counter!("silt_scheduler_rounds_total").increment(1);
        metrics::counter!("silt_scheduler_visits_total").increment(self.active.awake.len() as u64);
    }

    /// Asks the delta about the tablets that have changed, and returns those that can be planned for: their figures are the
    /// snapshot's, or have just come and lack only its latest writes.
    async fn observe(&mut self, snapshot: &Snapshot) -> BTreeSet<TabletId> {
        let is_current = |id: &TabletId| self.monitors.get(id).is_some_and(|monitor| monitor.is_current(snapshot));
        let (mut known, changed): (BTreeSet<_>, Vec<_>) = self
            .active
            .awake
            .iter()
            .partition_map(|&id| if is_current(&id) { Either::Left(id) } else { Either::Right(id) });
        for Observation { tablet, stats, at } in self.inquiries.ask(self.context, snapshot, changed).await {
            let id = tablet.id;
            let Some(latest) = snapshot.catalog.tablets.get(&id) else { continue };
            if Arc::ptr_eq(latest, &tablet) {
                known.insert(id);
            }
            self.key_sizes.note(id, &stats, at);
            match self.monitors.get_mut(&id) {
                Some(monitor) => {
                    self.traffic.note(id, monitor.changes_until(&stats));
                    monitor.update(tablet, stats, at);
                }
                None => drop(self.monitors.insert(id, TabletMonitor::new(tablet, stats, at))),
            }
        }
        for &id in &known {
            self.monitors.entry(id).and_modify(|monitor| {
                let lsn = if monitor.is_current(snapshot) { snapshot.lsn } else { monitor.seen };
                monitor.confirm(lsn, &self.context.settings);
            });
        }
        known
    }

    fn progress(
        &mut self,
        Snapshot { catalog, lsn, .. }: &Snapshot,
        known: &BTreeSet<TabletId>,
        has_runner: bool,
        wanted: Option<Lsn>,
    ) -> FoldProgress {
        if self.folded_through >= wanted {
            self.last_unblocked = Instant::now();
            return FoldProgress { folded_through: self.folded_through, stuck: None };
        }
        let clean_through = |id: &TabletId| {
            let tablet = &catalog.tablets[id];
            let born_empty = tablet.parent.is_none().then(|| Lsn(tablet.born.0.saturating_sub(1)));
            self.monitors.get(id).and_then(|monitor| monitor.clean_through).max(born_empty)
        };
        let busy = BTreeSet::from_iter(self.running.values().map(|running| running.order.plan.tablet));
        let obstacle = |id: &TabletId| {
            let table = &catalog.tables[&catalog.tablets[id].table].name;
            let waits_for = |what: String| Some(Error::retry(format!("table {table} waits for {what}")));
            let fold_error = self.monitors.get(id).and_then(TabletMonitor::fold_error).cloned();
            if busy.contains(id) {
                fold_error
            } else if !known.contains(id) {
                let replicas = catalog.tablets[id].replicas.iter().join(" or ");
                waits_for(format!("{replicas} to answer for tablet {id} at LSN {lsn}"))
            } else if !has_runner {
                waits_for("a delta node that is up".to_owned())
            } else {
                fold_error
            }
        };
        let obstacles = catalog.tablets.keys().filter(|id| clean_through(id) < wanted).map(obstacle);
        let obstacle = obstacles.collect::<Option<Vec<_>>>().and_then(|mut obstacles| obstacles.pop());
        if obstacle.is_none() {
            self.last_unblocked = Instant::now();
        }
        self.folded_through = catalog.tablets.keys().map(clean_through).min().unwrap_or(Some(*lsn));
        FoldProgress {
            folded_through: self.folded_through,
            stuck: obstacle.filter(|_| self.last_unblocked.elapsed() > self.context.settings.job_timeout),
        }
    }

    /// The commands that abort orphaned jobs, and that begin or finish splits.
    fn commands(
        &self,
        catalog: &Catalog,
        known: &BTreeSet<TabletId>,
        reports: &Reports,
    ) -> Vec<(TabletId, Maintenance)> {
        let settings = &self.context.settings;
        let incoming = reports.members.iter().flat_map(|report| &report.incoming).collect_vec();
        let orphaned = catalog.jobs.values().filter(|job| !self.running.contains_key(&job.id));
        let aborts = orphaned.map(|job| (job.tablet, Maintenance::AbortJob { job: job.id }));
        let splits = known.iter().filter_map(|&id| {
            let (tablet, monitor) = (&catalog.tablets[&id], &self.monitors[&id]);
            if catalog.is_being_appended_to(tablet.table) {
                return None;
            } else if tablet.split.is_some() || !catalog.folding {
                return can_finish_split(catalog, tablet).then_some((id, Maintenance::FinishSplit { tablet: id }));
            }
            let coming = incoming.iter().filter(|(table, _)| *table == tablet.table).map(|(_, changes)| changes);
            let split_ranges = split::ranges_for_load(tablet.hashes, monitor.recent_changes(), coming.sum(), settings)
                .or_else(|| {
                    split::split_ranges(tablet.hashes, monitor.live_rows(), monitor.changes_per_second(), settings)
                })?;
            tracing::info!(tablet = %id, children = split_ranges.len(), "splitting");
            Some((id, Maintenance::BeginSplit { tablet: id, split_ranges }))
        });
        aborts.chain(splits).collect()
    }

    async fn begin(&mut self, catalog: &Catalog, orders: Vec<JobOrder>) -> Result<()> {
        let plans = orders.iter().map(|order| order.plan.clone()).collect();
        let accepted = self.context.log.propose(Maintenance::BeginJobs(plans)).await?;
        for order in orders {
            let is_ours =
                |job: &&Arc<Job>| (job.tablet, job.folds_delta) == (order.plan.tablet, order.plan.folds_delta);
            let Some(job) = accepted.jobs().find(is_ours).map(|job| job.id) else { continue };
            let Some(monitor) = self.monitors.get_mut(&order.plan.tablet) else { continue };
            let allowed = monitor.job_began(&order, &self.context.settings);
            let address = catalog.members[&order.plan.runner].rpc.clone();
            let cancelled = CancellationToken::new();
            let call = call(self.context.clone(), address, job, order.clone(), allowed);
            let call = cancelled.clone().run_until_cancelled_owned(call);
            let call = call.map(|ended| {
                ended.unwrap_or_else(|| Err(Error::retry("its runner lags behind the log, or lacks the store")))
            });
            let call = AbortOnDropHandle::new(tokio::spawn(call));
            self.calls.push(call.map(move |ended| (job, ended.map_err(Error::internal).flatten())).boxed());
            self.running.insert(job, RunningJob { order, begun: accepted.lsn, since: Instant::now(), cancelled });
        }
        Ok(())
    }

    /// A job on a slow link may take many minutes, and it holds the horizon back for every node meanwhile. One whose
    /// runner lacks the store would only wait for its timeout.
    fn end_jobs_of_spared_runners(&self, runners: &[NodeName], reports: &Reports) {
        for running in self.running.values() {
            let runner = &running.order.plan.runner;
            let is_slow =
                reports.lagging.contains(runner) && running.since.elapsed() >= self.context.settings.job_timeout;
            if !runners.contains(runner) && (is_slow || lacks_store(reports, runner)) {
                running.cancelled.cancel();
            }
        }
    }

    fn end(&mut self, job: JobId, outcome: Result<()>) {
        let Some(RunningJob { order, begun, since, .. }) = self.running.remove(&job) else { return };
        let JobOrder { plan, reason, input_bytes, .. } = &order;
        let kind = if plan.folds_delta { "fold" } else { "compaction" };
        let took = since.elapsed();
        match &outcome {
            Ok(()) => {
                tracing::debug!(%job, tablet = %plan.tablet, kind, ?reason, files = plan.files.len(), input_bytes, ?took, "swapped")
            }
            Err(error) => {
                tracing::warn!(%job, tablet = %plan.tablet, kind, runner = %plan.runner, %error, "a job failed")
            }
        }
        let ending = if outcome.is_ok() { "swapped" } else { "failed" };
        metrics::counter!("silt_jobs_total", "kind" => kind, "outcome" => ending).increment(1);
        metrics::histogram!("silt_job_seconds", "kind" => kind).record(took);
        self.monitors.entry(plan.tablet).and_modify(|monitor| monitor.job_ended(&order, begun, outcome));
    }
}

/// The delta nodes that may be given jobs. One that lags is spared if there are others, because a job's input would take
/// the bandwidth that it needs to catch up, and the job would be slow too. One that lacks the store is the last choice.
fn runners(catalog: &Catalog, reports: &Reports) -> Vec<NodeName> {
    let up = catalog.members_with(Role::Delta).filter(|member| member.state == MemberState::Up);
    up.map(|member| member.name.clone())
        .min_set_by_key(|name| (lacks_store(reports, name), reports.lagging.contains(name)))
}

fn lacks_store(reports: &Reports, name: &NodeName) -> bool {
    reports.members.iter().any(|report| report.lacks_store && report.member.name == *name)
}

/// Asks the runner to run the job, and waits until it ends, times out, or turns out to be lost.
async fn call(context: Context, address: String, job: JobId, order: JobOrder, allowed: Duration) -> Result<()> {
    let request =
        RunJob { job, input_bytes: order.input_bytes, file_bytes: order.file_bytes, is_thorough: order.is_thorough() };
    let cannot_finish = |catalog: &Catalog| {
        catalog.members.get(&order.plan.runner).is_none_or(|runner| runner.state == MemberState::Down)
            || !catalog.tablets.contains_key(&order.plan.tablet)
    };
    let runner_lost = async {
        while !cannot_finish(&context.log.latest().catalog) {
            sleep(context.settings.scheduler_interval).await;
        }
    };
    // A job may take minutes, and holds the horizon back meanwhile. So a lost request must be noticed sooner than that.
    let request_lost = async {
        let wait = context.settings.reply_timeout;
        sleep(wait).await;
        while context.host.rpc.call(&address, &HasJob(job), wait).await != Ok(false) {
            sleep(wait).await;
        }
        // It may have just finished.
        sleep(context.settings.scheduler_interval).await;
    };
    tokio::select! {
        biased;
        reply = context.host.rpc.call(&address, &request, allowed) => Ok(reply?),
        () = runner_lost => Err(Error::retry("its runner is down, or its tablet is gone")),
        () = request_lost => Err(Error::retry("the request, or its reply, was lost")),
    }
}

/// Puts off the orders that would take the schemas of the open jobs past a bound. Each job has a copy of its table's, in the
/// log and in the catalog.
fn within_schema_bytes(catalog: &Catalog, mut orders: Vec<JobOrder>) -> Vec<JobOrder> {
    const MAX_BYTES: u64 = 4 << 20;
    if orders.is_empty() {
        return orders;
    }
    let mut open_bytes: u64 = catalog.jobs.values().map(|job| job.large_schema_bytes()).sum();
    orders.retain(|order| {
        let bytes = Job::bytes_if_large(&catalog.tables[&catalog.tablets[&order.plan.tablet].table].schema);
        let has_room = bytes == 0 || open_bytes < MAX_BYTES;
        open_bytes += bytes;
        has_room
    });
    orders
}
