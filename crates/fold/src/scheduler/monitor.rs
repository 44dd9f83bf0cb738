//! What the scheduler has observed of one tablet: its statistics, its rate of change and its jobs' failures.
//!
//! None of it is durable. Losing it can only delay a fold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{File, FoldScope, Tablet};
use silt_core::{Error, Lsn, NodeName, UnixMillis};
use silt_delta::TabletStats;
use silt_log::Snapshot;
use tokio::time::Instant;

use super::{backoff, escalating_timeout};
use crate::FoldSettings;
use crate::plan::jobs::{JobOrder, LastOutcome, PlanStats, Reason, max_delta_age, since_phase};

/// Once a table has split, this many rows with new keys count as one change.
const NEW_KEYS_PER_CHANGE: u64 = 4;
const LASTING_FAILURES: u32 = 6;
/// A job that has failed is tried again sooner than this.
const RECENT: Duration = Duration::from_secs(30);

pub(super) struct TabletMonitor {
    /// The tablet and its figures, both as of `seen`.
    tablet: Arc<Tablet>,
    stats: TabletStats,
    pub seen: Lsn,
    /// Every write up to here is wholly in the store.
    pub clean_through: Option<Lsn>,
    last_fold: Instant,
    /// How many rows its chunks had when its last fold began, if that was a step and has not failed.
    rows_at_last_step: Option<u64>,
    last_compaction: Option<Instant>,
    rate: Rate,
    folds: Failures,
    compactions: Failures,
    failures_by_runner: BTreeMap<NodeName, u32>,
}

struct Rate {
    since: Instant,
    rows: u64,
    /// Over the last whole window.
    per_second: f64,
}

#[derive(Default)]
struct Failures {
    count: u32,
    last: Option<(Instant, Error)>,
}

impl TabletMonitor {
    pub fn new(tablet: Arc<Tablet>, stats: TabletStats, seen: Lsn) -> Self {
        let (last_fold, rate) = (Instant::now(), Rate { since: Instant::now(), rows: 0, per_second: 0.0 });
        let (folds, compactions, failures_by_runner) = Default::default();
        Self {
            tablet,
            stats,
            seen,
            clean_through: None,
            last_fold,
            rows_at_last_step: None,
            last_compaction: None,
            rate,
            folds,
            compactions,
            failures_by_runner,
        }
    }

    /// Whether nothing has happened to it since its figures were taken. An idle tablet is never asked again.
    pub fn is_current(&self, snapshot: &Snapshot) -> bool {
        snapshot.catalog.tablets.get(&self.tablet.id).is_some_and(|tablet| Arc::ptr_eq(tablet, &self.tablet))
            && snapshot.last_write(self.tablet.table) <= self.seen
    }

    /// About how many changes lie between its figures and these later ones. An update adds a row and kills one, an
    /// insert only adds and a delete only kills. Those in the round of a swap are mostly missed.
    pub fn changes_until(&self, later: &TabletStats) -> u64 {
        let dead = |stats: &TabletStats| {
            stats.chunk_dead + stats.file_dead.iter().map(|&(_, dead)| u64::from(dead)).sum::<u64>()
        };
        later.chunk_rows.saturating_sub(self.stats.chunk_rows).max(dead(later).saturating_sub(dead(&self.stats)))
    }

    pub fn update(&mut self, tablet: Arc<Tablet>, stats: TabletStats, seen: Lsn) {
        let rows = stats.chunk_rows.saturating_sub(self.stats.chunk_rows);
        let were_live = self.live_rows();
        self.tablet = tablet;
        self.stats = stats;
        self.seen = seen;
        // New keys count for less after a split. Otherwise a fast load would split its tablets again, and be rewritten,
        // for a rate that is about to end.
        let new_keys =
            if self.tablet.parent.is_some() { self.live_rows().saturating_sub(were_live).min(rows) } else { 0 };
        self.rate.rows += rows - new_keys + new_keys.div_ceil(NEW_KEYS_PER_CHANGE);
    }

    /// Notes that its figures are still those of `lsn`.
    pub fn confirm(&mut self, lsn: Lsn, settings: &FoldSettings) {
        if !self.has_delta() {
            self.clean_through = self.clean_through.max(Some(lsn));
            self.last_fold = Instant::now();
        }
        let window = self.rate.since.elapsed();
        if window >= settings.rate_window {
            self.rate =
                Rate { since: Instant::now(), rows: 0, per_second: self.rate.rows as f64 / window.as_secs_f64() };
        }
    }

    /// After a sleep, through which its figures were those of `lsn`.
    pub fn wake(&mut self, lsn: Lsn, settings: &FoldSettings) {
        self.rate.since = Instant::now();
        self.confirm(lsn, settings);
    }

    /// Whether a whole window has gone by with no new row.
    pub fn is_still(&self) -> bool {
        self.rate.rows == 0 && self.rate.per_second == 0.0
    }

    /// When what it holds will have waited long enough to be folded.
    pub fn fold_deadline(&self, settings: &FoldSettings) -> Option<UnixMillis> {
        let since = self.stats.unfolded_since.filter(|_| self.has_delta())?;
        Some(UnixMillis(since.0 + max_delta_age(self.tablet.id, settings).as_millis() as u64))
    }

    /// Returns how long the job may take.
    pub fn job_began(&mut self, order: &JobOrder, settings: &FoldSettings) -> Duration {
        if order.plan.folds_delta {
            self.last_fold = Instant::now();
            self.rows_at_last_step = (order.plan.scope != FoldScope::All).then_some(self.stats.chunk_rows);
        } else {
            self.last_compaction = Some(Instant::now());
        }
        let failures = if order.plan.folds_delta { &self.folds } else { &self.compactions };
        escalating_timeout(settings.job_timeout + Duration::from_secs(order.input_bytes >> 20), failures.count)
    }

    pub fn job_ended(&mut self, order: &JobOrder, begun: Lsn, outcome: Result<(), Error>) {
        if outcome.is_ok() && order.reason == Reason::Checkpoint && order.plan.scope == FoldScope::All {
            self.clean_through = self.clean_through.max(Some(begun));
        }
        if outcome.is_err() && order.plan.folds_delta {
            self.rows_at_last_step = None;
        }
        match outcome {
            Ok(()) => self.failures_by_runner.clear(),
            Err(_) => *self.failures_by_runner.entry(order.plan.runner.clone()).or_default() += 1,
        }
        let failures = if order.plan.folds_delta { &mut self.folds } else { &mut self.compactions };
        *failures = match outcome {
            Ok(()) => Failures::default(),
            Err(error) => Failures { count: failures.count + 1, last: Some((Instant::now(), error)) },
        };
    }

    /// Why its last fold failed, if it did.
    pub fn fold_error(&self) -> Option<&Error> {
        self.folds.last.as_ref().map(|(_, error)| error)
    }

    /// Why its jobs fail, if several of one kind have just done so in a row.
    pub fn lasting_error(&self) -> Option<&Error> {
        let lasting =
            [&self.folds, &self.compactions].into_iter().filter(|failures| failures.count >= LASTING_FAILURES);
        lasting
            .filter_map(|failures| failures.last.as_ref())
            .find(|(at, _)| at.elapsed() < RECENT)
            .map(|(_, error)| error)
    }

    pub fn changes_per_second(&self) -> f64 {
        self.rate.per_second
    }

    /// In the window that is still being measured.
    pub fn recent_changes(&self) -> u64 {
        self.rate.rows
    }

    pub fn live_rows(&self) -> u64 {
        let in_files = self.tablet.files.values().map(|file| u64::from(file.rows - self.dead_in(file)));
        in_files.sum::<u64>() + self.stats.chunk_rows - self.stats.chunk_dead
    }

    pub fn plan_stats(&self, now: UnixMillis, wanted: Option<Lsn>, settings: &FoldSettings) -> PlanStats {
        let stats = &self.stats;
        let live_fraction = (stats.chunk_rows - stats.chunk_dead) as f64 / stats.chunk_rows.max(1) as f64;
        let record = |failures: &Failures| match &failures.last {
            None => LastOutcome::Good,
            Some((at, _)) if at.elapsed() < backoff(failures.count, settings) => LastOutcome::BackingOff,
            Some(_) => LastOutcome::Failed,
        };
        PlanStats {
            has_delta: self.has_delta(),
            delta_bytes: stats.delta_bytes,
            live_bytes: (stats.chunk_bytes as f64 * live_fraction) as u64,
            chunk_rows: stats.chunk_rows,
            rows_before_split: stats.rows_before_split,
            is_outrunning_steps: self.rows_at_last_step.is_some_and(|rows| stats.chunk_rows >= rows),
            waited: Duration::from_millis(stats.unfolded_since.map_or(0, |since| now.0.saturating_sub(since.0))),
            since_fold: self.last_fold.elapsed(),
            since_phase: since_phase(self.tablet.id, now, settings),
            just_compacted: self.last_compaction.is_some_and(|at| at.elapsed() < settings.fold_interval),
            dead: stats.file_dead.iter().copied().collect(),
            is_awaited: self.clean_through < wanted,
            purge_before: None,
            folds: record(&self.folds),
            compactions: record(&self.compactions),
            failures: self.failures_by_runner.clone(),
        }
    }

    fn dead_in(&self, file: &File) -> u32 {
        let found = self.stats.file_dead.binary_search_by_key(&file.id, |&(id, _)| id);
        found.map_or(0, |index| self.stats.file_dead[index].1).max(file.published_dead())
    }

    fn has_delta(&self) -> bool {
        let has_tombstones = || self.tablet.files.values().any(|file| self.dead_in(file) > file.published_dead());
        self.stats.chunk_rows > 0 || self.stats.markers > 0 || has_tombstones()
    }
}
