//! Beginning jobs and splits, and seeing them through.
//!
//! A job lives exactly as long as the steward's call to its runner. An open job with no such call, because it failed,
//! timed out, lost its runner or belongs to an earlier leader, is aborted in the next round. Nothing else need be told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::{Either, Itertools};
use silt_core::catalog::{Catalog, Job, MemberState, Role};
use silt_core::{Error, JobId, Lsn, Result, TabletId, UnixMillis};
use silt_log::{Maintenance, Reports, Snapshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::agenda::Agenda;
use super::traffic::Traffic;
use super::watched::Watched;
use super::{Demand, Progress, note_failure, patience};
use crate::Context;
use crate::plan::jobs::{Order, Situation, can_finish_split};
use crate::plan::split;
use crate::runner::{HasJob, RunJob};

pub(super) async fn run(context: &Context, demand: &Demand, traffic: &Traffic) {
    let mut rewrites = Rewrites {
        context,
        traffic,
        watched: BTreeMap::new(),
        agenda: Agenda::default(),
        folded_through: None,
        running: BTreeMap::new(),
        calls: FuturesUnordered::new(),
        silent_rounds: 0,
        last_hope: Instant::now(),
    };
    let mut wanted = demand.wanted.subscribe();
    loop {
        let through = *wanted.borrow_and_update();
        match rewrites.round(through).await {
            Ok(progress) => drop(demand.progress.send_replace(progress)),
            Err(error) => note_failure("jobs", &error),
        }
        tokio::select! {
            biased;
            Some((job, outcome)) = rewrites.calls.next() => rewrites.end(job, outcome),
            _ = wanted.changed() => {}
            () = sleep(context.settings.tick) => {}
        }
        while let Some(Some((job, outcome))) = rewrites.calls.next().now_or_never() {
            rewrites.end(job, outcome);
        }
    }
}

struct Rewrites<'a> {
    context: &'a Context,
    traffic: &'a Traffic,
    watched: BTreeMap<TabletId, Watched>,
    agenda: Agenda,
    /// As of the last `CHECKPOINT`.
    folded_through: Option<Lsn>,
    running: BTreeMap<JobId, Running>,
    calls: FuturesUnordered<BoxFuture<'static, (JobId, Result<()>)>>,
    /// How often, of late, the delta has given no figures in time.
    silent_rounds: u32,
    /// When no `CHECKPOINT` was last waiting only for tablets that cannot fold.
    last_hope: Instant,
}

struct Running {
    order: Order,
    begun: Lsn,
    since: Instant,
}

impl Rewrites<'_> {
    async fn round(&mut self, wanted: Option<Lsn>) -> Result<Progress> {
        let Context { log, host, settings, .. } = self.context;
        let snapshot = log.snapshot().await?;
        let catalog = &*snapshot.catalog;
        let reports = log.reports().await?;
        self.wake(&snapshot, &reports, wanted);
        let mut known = self.observe(&snapshot).await;
        let progress = self.progress(catalog, &known, wanted, snapshot.lsn);

        // What these commands change is left for the next round's catalog to show.
        let commands = self.commands(catalog, &known, &reports);
        commands.iter().for_each(|(tablet, _)| _ = known.remove(tablet));
        let outcomes = join_all(commands.into_iter().map(|(_, command)| log.propose(command)).collect_vec()).await;
        outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).for_each(|error| note_failure("jobs", error));

        // A tablet that came after a `CHECKPOINT` had ended is not awaited, though it has never been seen clean.
        let (now, wanted) = (host.clock.now(), wanted.filter(|_| self.folded_through < wanted));
        let budgets = reports.members.iter().filter_map(|report| Some(report.delta.as_ref()?.budget_bytes));
        let runners = catalog.members_with(Role::Delta).filter(|member| member.state == MemberState::Up);
        let situation = Situation {
            catalog,
            figures: &known.iter().map(|&id| (id, self.watched[&id].figures(now, wanted, settings))).collect(),
            runners: &runners.map(|member| member.name.clone()).collect_vec(),
            running: &self.running.values().map(|running| &running.order).collect_vec(),
            pressure: reports.delta_pressure,
            budget_bytes: budgets.min().unwrap_or(u64::MAX),
            settings,
        };
        let orders = situation.orders();
        if reports.delta_pressure < settings.pressure_share && wanted.is_none() {
            for id in known.into_iter().filter(|id| self.watched[id].is_still() && situation.is_content(*id)) {
                self.agenda.put_to_sleep(id, self.watched[&id].ripe_at(settings).filter(|_| catalog.folding));
            }
        }
        if !orders.is_empty() {
            self.begin(catalog, orders).await?;
        }
        Ok(progress)
    }

    /// Puts on the agenda whatever may have come to want something.
    fn wake(&mut self, snapshot: &Snapshot, reports: &Reports, wanted: Option<Lsn>) {
        let (Context { host, settings, .. }, catalog) = (self.context, &snapshot.catalog);
        let is_pressed = reports.delta_pressure >= settings.pressure_share;
        let mut woken = self.agenda.changed(snapshot);
        woken.extend(self.agenda.alarms_until(if is_pressed { UnixMillis(u64::MAX) } else { host.clock.now() }));
        let incoming = reports.members.iter().flat_map(|report| &report.incoming);
        let loaded = incoming.filter_map(|(table, _)| catalog.tables.get(table));
        woken.extend(loaded.flat_map(|table| table.tablets.values()));
        let seen = self.agenda.seen.replace(snapshot.clone());
        if self.folded_through < wanted || seen.as_ref().is_some_and(|seen| seen.catalog.folding != catalog.folding) {
            woken.extend(catalog.tablets.keys());
        }
        for id in woken {
            let was_asleep = self.agenda.wake(id);
            if !catalog.tablets.contains_key(&id) {
                self.agenda.put_to_sleep(id, None);
                self.watched.remove(&id);
            } else if let (true, Some(watched), Some(seen)) = (was_asleep, self.watched.get_mut(&id), &seen) {
                watched.wake(seen.lsn, settings);
            }
        }
        metrics::counter!("silt_steward_rounds_total").increment(1);
        metrics::counter!("silt_steward_visits_total").increment(self.agenda.awake.len() as u64);
    }

    /// Asks the delta about the tablets that have changed, and returns those whose figures are now the snapshot's.
    async fn observe(&mut self, snapshot: &Snapshot) -> BTreeSet<TabletId> {
        let Snapshot { catalog, lsn, .. } = snapshot;
        let is_current = |id: &TabletId| self.watched.get(id).is_some_and(|watched| watched.is_current(snapshot));
        let (mut known, changed): (BTreeSet<_>, Vec<_>) = self
            .agenda
            .awake
            .iter()
            .partition_map(|&id| if is_current(&id) { Either::Left(id) } else { Either::Right(id) });
        let allowed = patience(self.context.settings.reply_timeout, self.silent_rounds);
        let answers = timeout(allowed, self.context.delta.stats_of(catalog, changed, *lsn)).await;
        self.silent_rounds =
            if answers.is_ok() { self.silent_rounds.saturating_sub(1) } else { self.silent_rounds + 1 };
        for (id, stats) in answers.unwrap_or_default() {
            let tablet = catalog.tablets[&id].clone();
            match self.watched.get_mut(&id) {
                Some(watched) => {
                    self.traffic.note(id, watched.changes_until(&stats));
                    watched.update(tablet, stats, *lsn);
                }
                None => drop(self.watched.insert(id, Watched::new(tablet, stats, *lsn))),
            }
            known.insert(id);
        }
        for &id in &known {
            self.watched.entry(id).and_modify(|watched| watched.confirm(*lsn, &self.context.settings));
        }
        known
    }

    fn progress(&mut self, catalog: &Catalog, known: &BTreeSet<TabletId>, wanted: Option<Lsn>, lsn: Lsn) -> Progress {
        if self.folded_through >= wanted {
            self.last_hope = Instant::now();
            return Progress { folded_through: self.folded_through, stuck: None };
        }
        let clean_through = |id: &TabletId| {
            let tablet = &catalog.tablets[id];
            let born_empty = tablet.parent.is_none().then(|| Lsn(tablet.born.0.saturating_sub(1)));
            self.watched.get(id).and_then(|watched| watched.clean_through).max(born_empty)
        };
        let troubles =
            catalog.tablets.keys().filter(|id| clean_through(id) < wanted).map(|id| match self.watched.get(id) {
                Some(watched) if known.contains(id) => watched.trouble().cloned(),
                _ => Some(Error::retry(format!("no replica of tablet {id} answers"))),
            });
        let trouble = troubles.collect::<Option<Vec<_>>>().and_then(|mut troubles| troubles.pop());
        if trouble.is_none() {
            self.last_hope = Instant::now();
        }
        self.folded_through = catalog.tablets.keys().map(clean_through).min().unwrap_or(Some(lsn));
        Progress {
            folded_through: self.folded_through,
            stuck: trouble.filter(|_| self.last_hope.elapsed() > self.context.settings.job_timeout),
        }
    }

    /// Aborts, and the two ends of splits.
    fn commands(
        &self,
        catalog: &Catalog,
        known: &BTreeSet<TabletId>,
        reports: &Reports,
    ) -> Vec<(TabletId, Maintenance)> {
        let settings = &self.context.settings;
        let incoming = reports.members.iter().flat_map(|report| &report.incoming).collect_vec();
        let strays = catalog.jobs.values().filter(|job| !self.running.contains_key(&job.id));
        let aborts = strays.map(|job| (job.tablet, Maintenance::AbortJob { job: job.id }));
        let splits = known.iter().filter_map(|&id| {
            let (tablet, watched) = (&catalog.tablets[&id], &self.watched[&id]);
            if tablet.split.is_some() || !catalog.folding {
                return can_finish_split(catalog, tablet).then_some((id, Maintenance::FinishSplit { tablet: id }));
            }
            let coming = incoming.iter().filter(|(table, _)| *table == tablet.table).map(|(_, changes)| changes);
            let cells = split::cells_for_load(tablet.hashes, watched.recent_changes() + coming.sum::<u64>(), settings)
                .or_else(|| split::cells(tablet.hashes, watched.live_rows(), watched.changes_per_second(), settings))?;
            tracing::info!(tablet = %id, pieces = cells.len(), "splitting");
            Some((id, Maintenance::BeginSplit { tablet: id, cells }))
        });
        aborts.chain(splits).collect()
    }

    async fn begin(&mut self, catalog: &Catalog, orders: Vec<Order>) -> Result<()> {
        let plans = orders.iter().map(|order| order.plan.clone()).collect();
        let accepted = self.context.log.propose(Maintenance::BeginJobs(plans)).await?;
        for order in orders {
            let is_ours =
                |job: &&Arc<Job>| (job.tablet, job.folds_delta) == (order.plan.tablet, order.plan.folds_delta);
            let Some(job) = accepted.jobs().find(is_ours).map(|job| job.id) else { continue };
            let Some(watched) = self.watched.get_mut(&order.plan.tablet) else { continue };
            let allowed = watched.job_began(&order, &self.context.settings);
            let address = catalog.members[&order.plan.runner].rpc.clone();
            let call =
                AbortOnDropHandle::new(tokio::spawn(call(self.context.clone(), address, job, order.clone(), allowed)));
            self.calls.push(call.map(move |ended| (job, ended.map_err(Error::internal).flatten())).boxed());
            self.running.insert(job, Running { order, begun: accepted.lsn, since: Instant::now() });
        }
        Ok(())
    }

    fn end(&mut self, job: JobId, outcome: Result<()>) {
        let Some(Running { order, begun, since }) = self.running.remove(&job) else { return };
        let Order { plan, reason, input_bytes, .. } = &order;
        let (kind, took) = (if plan.folds_delta { "fold" } else { "compaction" }, since.elapsed());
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
        self.watched.entry(plan.tablet).and_modify(|watched| watched.job_ended(&order, begun, outcome));
    }
}

/// Has the runner run the job, for as long as there is hope that it will.
async fn call(context: Context, address: String, job: JobId, order: Order, allowed: Duration) -> Result<()> {
    let request = RunJob { job, file_bytes: order.file_bytes, is_thorough: order.is_thorough() };
    let is_hopeless = |catalog: &Catalog| {
        catalog.members.get(&order.plan.runner).is_none_or(|runner| runner.state == MemberState::Down)
            || !catalog.tablets.contains_key(&order.plan.tablet)
    };
    let despair = async {
        while !is_hopeless(&context.log.latest().catalog) {
            sleep(context.settings.tick).await;
        }
    };
    // A job may rightly take minutes, and holds the horizon back all the while. One that never arrived must not.
    let doubt = async {
        let wait = context.settings.reply_timeout;
        sleep(wait).await;
        while context.host.rpc.call(&address, &HasJob(job), wait).await != Ok(false) {
            sleep(wait).await;
        }
        // It may have just finished.
        sleep(context.settings.tick).await;
    };
    tokio::select! {
        biased;
        reply = context.host.rpc.call(&address, &request, allowed) => Ok(reply?),
        () = despair => Err(Error::retry("its runner is down, or its tablet is gone")),
        () = doubt => Err(Error::retry("the request, or its reply, was lost")),
    }
}
