//! Decides which jobs to begin, and on which runners.
//!
//! Each tablet asks for at most one fold and one compaction. The requests are ranked by [`Reason`], and granted while
//! some runner has room.
//!
//! A fold writes two or three objects however little it holds, so only a large delta is folded often. A tablet that is
//! written every second but stays small waits for an hour, like one that is written once.
//!
//! A table's tablets fill at the same rate. If they folded together, they would briefly take most of the cores, and
//! queries would wait. So folds are staggered: each tablet has its own [phase](since_phase) within `fold_interval`.
//! Their files also become due for compaction together. So a runner does one big compaction at a time, and starts
//! another only for a tablet that is half way between two of its folds.
//!
//! A delta that has grown large, as in an outage of the store, is folded in [steps](fold_scope). Each frees its share of
//! the budget, and a failure loses only one step's work.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use silt_core::catalog::{Catalog, File, FoldScope, Tablet};
use silt_core::{FileId, JobId, NodeName, TabletId, UnixMillis};
use silt_log::JobPlan;

use super::compaction::{self, Candidate};
use crate::FoldSettings;

/// What the scheduler knows of a tablet, beyond the catalog.
#[derive(Clone, Debug, Default)]
pub struct PlanStats {
    /// Whether a thorough fold would find anything: chunks, markers or unpublished tombstones.
    pub has_delta: bool,
    /// All that such a fold would free, and the part of that which is live rows.
    pub delta_bytes: u64,
    pub live_bytes: u64,
    /// The rows of its chunks, live or dead, and those of them that are older than the split in progress.
    pub chunk_rows: u64,
    pub rows_before_split: u64,
    /// Its last fold was a step, during which it gained at least as many rows as the step took.
    pub is_outrunning_steps: bool,
    /// How long the oldest of it has waited, and how long it is since a fold began.
    pub waited: Duration,
    pub since_fold: Duration,
    /// How long ago the tablet's phase of the fold interval last came round.
    pub since_phase: Duration,
    /// A compaction began less than `fold_interval` ago.
    pub just_compacted: bool,
    /// The dead rows of each file that has more than its published bitmap says.
    pub dead: BTreeMap<FileId, u32>,
    /// A `CHECKPOINT` is waiting for this tablet.
    pub is_awaited: bool,
    /// A `VACUUM FULL` is waiting for it, and this is the first job to begin after that did.
    pub purge_before: Option<JobId>,
    pub folds: LastOutcome,
    pub compactions: LastOutcome,
    /// How many of its jobs have failed on each runner, since one last succeeded.
    pub failures: BTreeMap<NodeName, u32>,
}

/// How a tablet's last job of some kind went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LastOutcome {
    #[default]
    Good,
    /// It failed, and it is too soon for another.
    BackingOff,
    Failed,
}

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// A `CHECKPOINT` is waiting. It ranks first because it needs only one fold of each tablet, whereas steady writes
    /// produce the next two reasons without end and would starve it.
    Checkpoint,
    Pressure,
    Size,
    Split,
    Vacuum,
    Upkeep,
    Age,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobOrder {
    pub plan: JobPlan,
    pub reason: Reason,
    /// About how much it will read.
    pub input_bytes: u64,
    pub file_bytes: u64,
}

impl JobOrder {
    /// Whether it publishes every tombstone, and not only those that make a fair bitmap.
    pub fn is_thorough(&self) -> bool {
        matches!(self.reason, Reason::Pressure | Reason::Checkpoint | Reason::Age)
    }
}

pub struct JobPlanner<'a> {
    pub catalog: &'a Catalog,
    /// A tablet that is absent is left alone.
    pub plan_stats: &'a BTreeMap<TabletId, PlanStats>,
    pub runners: &'a [NodeName],
    pub running: &'a [&'a JobOrder],
    /// The share of its budget that the fullest delta node has used, and the smallest budget.
    pub pressure: f64,
    pub budget_bytes: u64,
    pub settings: &'a FoldSettings,
}

impl JobPlanner<'_> {
    pub fn orders(&self) -> Vec<JobOrder> {
        let heavy_bytes = self.heavy_bytes();
        let tablets =
            self.plan_stats.iter().filter_map(|(id, plan_stats)| Some((self.catalog.tablets.get(id)?, plan_stats)));
        let wanted = tablets.flat_map(|(tablet, plan_stats)| self.wanted(tablet, plan_stats, heavy_bytes));
        let mut granted: Vec<JobOrder> = Vec::new();
        for mut order in wanted.sorted_by_key(|order| (order.reason, Reverse(order.input_bytes))) {
            if granted.len() + self.running.len() >= self.runners.len() * self.settings.max_jobs_per_runner {
                break;
            }
            if let Some(runner) = self.runner_for(&order, &granted) {
                order.plan.runner = runner.clone();
                granted.push(order);
            }
        }
        granted
    }

    /// Whether the tablet needs no job now, and will need none until it is written or reaches its [`max_delta_age`].
    pub fn is_idle(&self, id: TabletId) -> bool {
        let (tablet, plan_stats) = (&self.catalog.tablets[&id], &self.plan_stats[&id]);
        let may_come_to_want = plan_stats.just_compacted
            || [plan_stats.folds, plan_stats.compactions].contains(&LastOutcome::BackingOff)
            || (self.catalog.folding && plan_stats.live_bytes >= self.settings.min_fold_bytes);
        let is_busy = tablet.split.is_some() || self.running.iter().any(|order| order.plan.tablet == id);
        !(may_come_to_want || is_busy || self.runners.is_empty()) && self.wanted(tablet, plan_stats, None).is_empty()
    }

    /// Under pressure, the size from which a tablet folds at once.
    fn heavy_bytes(&self) -> Option<u64> {
        let sizes =
            self.plan_stats.values().filter(|plan_stats| plan_stats.has_delta).map(|plan_stats| plan_stats.delta_bytes);
        let (count, total) = sizes.fold((0, 0), |(count, total), bytes| (count + 1, total + bytes));
        // If little can be folded, pins or lag are what fill the budget, and more folds would only make tiny files.
        (self.pressure >= self.settings.pressure_ratio && total > self.budget_bytes / 16).then(|| total / count)
    }

    fn wanted(&self, tablet: &Tablet, plan_stats: &PlanStats, heavy_bytes: Option<u64>) -> Vec<JobOrder> {
        let Some(runner) = self.runners.first() else { return Vec::new() };
        if !self.catalog.folding && !plan_stats.is_awaited && plan_stats.purge_before.is_none() {
            return Vec::new();
        }
        let open = self.running.iter().filter(|order| order.plan.tablet == tablet.id).collect_vec();
        let schema = &self.catalog.tables[&tablet.table].schema;
        let files = tablet.files.values().map(|file| {
            Candidate::new(
                file,
                plan_stats.dead.get(&file.id).map_or(0, |&dead| dead).max(file.published_dead()),
                schema,
            )
        });
        let mut free = files.collect_vec();
        let base_bytes = free.iter().map(Candidate::live_bytes).sum();
        free.retain(|file| !open.iter().any(|order| order.plan.files.contains(&file.id)));

        let file_bytes = compaction::file_bytes(base_bytes, self.settings);
        let order = |reason, folds_delta, files: Vec<FileId>| {
            let (scope, delta_bytes) =
                if folds_delta { fold_scope(tablet, plan_stats, self.settings) } else { Default::default() };
            let input_bytes = files.iter().map(|id| tablet.files[id].size_bytes()).sum::<u64>() + delta_bytes;
            let plan = JobPlan { tablet: tablet.id, folds_delta, scope, files, runner: runner.clone() };
            JobOrder { plan, reason, input_bytes, file_bytes }
        };

        let mut wanted = Vec::new();
        let may_fold = plan_stats.folds != LastOutcome::BackingOff && !open.iter().any(|order| order.plan.folds_delta);
        if may_fold && let Some(reason) = self.reason_to_fold(tablet, plan_stats, open.is_empty(), heavy_bytes) {
            // After a failure the files stay out, so that one bad object cannot keep the delta from folding.
            let takes_files = base_bytes <= self.settings.small_tablet_bytes && plan_stats.folds == LastOutcome::Good;
            let files = compaction::one_job(free.iter().copied().filter(|_| takes_files), file_bytes, self.settings);
            free.retain(|file| !files.contains(&file.id));
            wanted.push(order(reason, true, files));
        }
        let fits_one_file =
            base_bytes <= file_bytes / 2 && free.iter().all(|file| file.is_small(file_bytes, self.settings));
        let is_held = plan_stats.is_awaited || open.iter().any(|order| order.reason == Reason::Checkpoint);
        if let Some(files) = self.to_make_room(plan_stats, &free, file_bytes) {
            wanted.push(order(Reason::Upkeep, false, files));
        } else if !is_held && plan_stats.compactions != LastOutcome::BackingOff {
            let (reason, files) = if let Some(next_job) = plan_stats.purge_before {
                let is_purged = |file: &Candidate<'_>| may_hold_erased(&tablet.files[&file.id], next_job);
                (Reason::Vacuum, compaction::one_job(free.into_iter().filter(is_purged), file_bytes / 4, self.settings))
            } else if tablet.split.is_some() {
                // Nothing else is compacted meanwhile, or there might never be a moment with no job open.
                let straddles = |file: &Candidate<'_>| straddles(tablet, file.id);
                // A job holds an unfinished file for each split range, so it is given less to read.
                (Reason::Split, compaction::one_job(free.into_iter().filter(straddles), file_bytes / 4, self.settings))
            } else if !plan_stats.has_delta && free.len() > 1 && fits_one_file {
                (Reason::Upkeep, compaction::one_job(free, file_bytes, self.settings))
            } else {
                // Files in an older order come last, newest first, so that however many they are, the others are kept up.
                let (sorted, unsorted): (Vec<_>, Vec<_>) =
                    free.into_iter().partition(|file| tablet.files[&file.id].is_sorted_for(schema));
                let chosen = Some(compaction::choose(&sorted, file_bytes, self.settings)).filter(|it| !it.is_empty());
                let resorted = || compaction::one_job(unsorted.into_iter().rev(), file_bytes, self.settings);
                (Reason::Upkeep, chosen.unwrap_or_else(resorted))
            };
            // A small file whose rows are dying fast would be rewritten every few seconds. Waiting lets them die.
            let can_wait = |order: &JobOrder| {
                reason == Reason::Upkeep && plan_stats.just_compacted && order.input_bytes < file_bytes
            };
            if !files.is_empty() {
                let compaction = order(reason, false, files);
                if !can_wait(&compaction) {
                    wanted.push(compaction);
                }
            }
        }
        wanted
    }

    /// Folds may be failing because the replicas' disks are full of key indexes. So between them, whoever waits, files that are mostly
    /// dead are compacted.
    fn to_make_room(&self, plan_stats: &PlanStats, free: &[Candidate<'_>], file_bytes: u64) -> Option<Vec<FileId>> {
        if !self.catalog.folding || plan_stats.folds != LastOutcome::BackingOff {
            return None;
        }
        let most_files = match plan_stats.compactions {
            LastOutcome::Good => usize::MAX,
            LastOutcome::Failed => 1,
            LastOutcome::BackingOff => 0,
        };
        let mostly_dead = free
            .iter()
            .copied()
            .filter(|file| file.dead_fraction > 0.0 && file.dead_fraction >= self.settings.max_dead_ratio);
        let likeliest_to_fit = mostly_dead.sorted_by_key(Candidate::live_bytes).take(most_files);
        Some(compaction::one_job(likeliest_to_fit, file_bytes, self.settings)).filter(|files| !files.is_empty())
    }

    fn reason_to_fold(
        &self,
        tablet: &Tablet,
        plan_stats: &PlanStats,
        is_alone: bool,
        heavy: Option<u64>,
    ) -> Option<Reason> {
        let settings = self.settings;
        let is_due =
            plan_stats.since_fold >= plan_stats.since_phase + settings.fold_interval / 2 || plan_stats.is_awaited;
        let is_fair = plan_stats.live_bytes >= settings.min_fold_bytes && is_due;
        let is_heavy = heavy.is_some_and(|heavy| plan_stats.delta_bytes >= heavy);
        let is_full = plan_stats.live_bytes >= settings.immediate_fold_bytes;
        // A fold publishes no bitmap for another job's inputs, so it empties the delta only if no other job is open.
        if plan_stats.is_awaited && is_alone {
            Some(Reason::Checkpoint)
        } else if !self.catalog.folding {
            None
        } else if plan_stats.has_delta && is_heavy {
            Some(Reason::Pressure)
        } else if plan_stats.has_delta && (is_fair || is_full) {
            Some(Reason::Size)
        } else if tablet.split.is_some() && !tablet.is_delta_divided() {
            Some(Reason::Split)
        } else if plan_stats.has_delta && plan_stats.waited >= max_delta_age(tablet.id, settings) {
            Some(Reason::Age)
        } else {
            None
        }
    }

    /// The least busy runner that has room. Big folds and big compactions have room of their own, so that neither
    /// starves the other. One on which the tablet's jobs fail is the last choice, although that leaves it the least busy.
    fn runner_for(&self, order: &JobOrder, granted: &[JobOrder]) -> Option<&NodeName> {
        let is_big = |order: &JobOrder| order.input_bytes > self.settings.min_fold_bytes;
        let FoldSettings { fold_interval, scheduler_interval, max_big_jobs_per_runner, .. } = *self.settings;
        let half_way = fold_interval / 2..fold_interval / 2 + 2 * scheduler_interval;
        let can_wait =
            order.reason == Reason::Upkeep && !half_way.contains(&self.plan_stats[&order.plan.tablet].since_phase);
        let most_rivals = if can_wait { 1 } else { max_big_jobs_per_runner };
        let load_if_it_fits = |runner: &NodeName| {
            let jobs = self.running.iter().copied().chain(granted).filter(|other| other.plan.runner == *runner);
            let rivals = jobs.clone().filter(|other| is_big(other) && other.plan.folds_delta == order.plan.folds_delta);
            let fits = jobs.clone().count() < self.settings.max_jobs_per_runner
                && (!is_big(order) || rivals.count() < most_rivals);
            fits.then(|| jobs.map(|other| other.input_bytes + 1).sum::<u64>())
        };
        let failures = &self.plan_stats[&order.plan.tablet].failures;
        let choices =
            self.runners.iter().filter_map(|runner| Some((failures.get(runner), load_if_it_fits(runner)?, runner)));
        choices.min().map(|(.., runner)| runner)
    }
}

/// Which chunks the tablet's next fold takes, and about how many bytes they are.
fn fold_scope(tablet: &Tablet, plan_stats: &PlanStats, settings: &FoldSettings) -> (FoldScope, u64) {
    let PlanStats { delta_bytes, chunk_rows, rows_before_split, .. } = *plan_stats;
    let row_bytes = delta_bytes.div_ceil(chunk_rows.max(1)).max(1);
    let rows = settings.max_fold_bytes.div_ceil(row_bytes);
    // Only a fold of everything ends a `CHECKPOINT`, and steps that writes outrun would never come to one.
    if rows >= chunk_rows || (plan_stats.is_awaited && plan_stats.is_outrunning_steps) {
        (FoldScope::All, delta_bytes)
    } else if tablet.split.is_some() && !tablet.is_delta_divided() && rows >= rows_before_split {
        (FoldScope::BeforeSplit, rows_before_split * row_bytes)
    } else {
        (FoldScope::Oldest { rows }, rows * row_bytes)
    }
}

/// The age at which a tablet's delta is folded however small it is. It varies with the tablet, so that tablets which
/// were first written together do not all fold together.
pub fn max_delta_age(tablet: TabletId, settings: &FoldSettings) -> Duration {
    settings.max_delta_age.mul_f64(1.0 - f64::from(tablet.0 % 256) / 1024.0)
}

/// How long ago the tablet's phase last came round. Phases step by the golden ratio, which spreads consecutive ids
/// evenly, and the children of one split have consecutive ids.
pub fn since_phase(tablet: TabletId, now: UnixMillis, settings: &FoldSettings) -> Duration {
    let interval_ms = (settings.fold_interval.as_millis() as u64).max(1);
    let offset_ms = (u128::from(tablet.0.wrapping_mul(0x9e37_79b9)) * u128::from(interval_ms)) >> 32;
    Duration::from_millis((now.0 + offset_ms as u64) % interval_ms)
}

/// Whether a `VACUUM FULL` must rewrite the file, once every tombstone has been published. A rewrite also drops expired markers.
pub fn may_hold_erased(file: &File, next_job: JobId) -> bool {
    file.id.job < next_job && (file.published_dead() > 0 || file.index.markers > 0)
}

fn straddles(tablet: &Tablet, file: FileId) -> bool {
    !tablet.split_ranges().iter().any(|range| range.covers(tablet.files[&file].hashes))
}

/// Whether every part from before the tablet's split began has been rewritten.
pub fn can_finish_split(catalog: &Catalog, tablet: &Tablet) -> bool {
    tablet.is_delta_divided()
        && !tablet.files.keys().any(|&file| straddles(tablet, file))
        && catalog.jobs_of(tablet.id).next().is_none()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use silt_core::catalog::Edit;
    use silt_core::{ColumnType, Epoch, Lsn, Schema, TableId};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn holding(live_bytes: u64, seconds: u64) -> PlanStats {
        let waited = Duration::from_secs(seconds);
        PlanStats {
            has_delta: true,
            delta_bytes: live_bytes,
            live_bytes,
            waited,
            since_fold: waited,
            ..PlanStats::default()
        }
    }

    /// What begins on two runners, for tablets numbered from 1.
    fn orders(plan_stats: Vec<PlanStats>, running: &[&JobOrder], pressure: f64) -> Vec<JobOrder> {
        let mut catalog = Catalog::new(Epoch(1));
        let (schema, replicas) = (Arc::new(Schema::new(&[("k", ColumnType::Int)], 1)), vec![vec![]; plan_stats.len()]);
        catalog.apply(Lsn(1), &Edit::CreateTable { table: TableId(1), name: "t".into(), schema, replicas });
        let plan_stats = &(1..).map(TabletId).zip(plan_stats).collect();
        let (runners, settings) = (&["a".into(), "b".into()], &FoldSettings::default());
        JobPlanner { catalog: &catalog, plan_stats, runners, running, pressure, budget_bytes: 100 * MIB, settings }
            .orders()
    }

    fn reasons(orders: &[JobOrder]) -> Vec<(u32, Reason)> {
        orders.iter().map(|order| (order.plan.tablet.0, order.reason)).collect()
    }

    #[test]
    fn bytes_earn_a_fold_and_time_alone_takes_an_hour() {
        let plan_stats = vec![
            holding(20 * MIB, 5),
            holding(20 * MIB, 15),
            holding(200 * MIB, 1),
            holding(MIB, 600),
            holding(1, 3600),
        ];
        assert_eq!(reasons(&orders(plan_stats, &[], 0.1)), [(3, Reason::Size), (2, Reason::Size), (5, Reason::Age)]);
    }

    #[test]
    fn a_large_delta_folds_in_steps_unless_they_would_starve_a_checkpoint() {
        let step = |delta_bytes, is_awaited, is_outrunning_steps| {
            let chunk_rows = delta_bytes / 128;
            let plan_stats = PlanStats { chunk_rows, is_awaited, is_outrunning_steps, ..holding(delta_bytes, 1) };
            let order = orders(vec![plan_stats], &[], 0.1).remove(0);
            (order.plan.scope, order.input_bytes / MIB)
        };
        let oldest = (FoldScope::Oldest { rows: 4 << 20 }, 512);
        assert_eq!(step(512 * MIB, false, false), (FoldScope::All, 512));
        assert_eq!([step(20_000 * MIB, false, true), step(20_000 * MIB, true, false)], [oldest; 2]);
        assert_eq!(step(20_000 * MIB, true, true), (FoldScope::All, 20_000));
    }

    #[test]
    fn tablets_that_fill_together_fold_one_after_another() {
        let (mut last_folds, mut folds) = ([0; 8], Vec::new());
        for now in (0..60_000).step_by(500) {
            let plan_stats = (1..).zip(last_folds).map(|(id, last)| PlanStats {
                since_fold: Duration::from_millis(now - last),
                since_phase: since_phase(TabletId(id), UnixMillis(now), &FoldSettings::default()),
                ..holding(100 * MIB, 1)
            });
            for order in orders(plan_stats.collect(), &[], 0.1) {
                last_folds[order.plan.tablet.0 as usize - 1] = now;
                folds.extend((now >= 30_000).then_some(now));
            }
        }
        assert!(folds.len() == 16 && folds.windows(2).all(|pair| pair[1] - pair[0] >= 1000), "{folds:?}");
    }

    #[test]
    fn pressure_folds_the_heavy_but_makes_no_tiny_files() {
        let plan_stats = |heavy| vec![holding(1000, 1), holding(heavy, 1), holding(1000, 1)];
        assert_eq!(reasons(&orders(plan_stats(10 * MIB), &[], 0.6)), [(2, Reason::Pressure)]);
        assert_eq!(reasons(&orders(plan_stats(MIB), &[], 0.6)), []);
    }

    #[test]
    fn big_jobs_are_spread_and_bounded_and_small_ones_pass_them() {
        let plan_stats = [vec![holding(200 * MIB, 1); 10], vec![holding(1, 3600)]].concat();
        let first = orders(plan_stats.clone(), &[], 0.1);
        assert_eq!(first.iter().map(|order| &order.plan.runner).join(""), "ababababa");
        assert_eq!(reasons(&orders(plan_stats, &first[1..].iter().collect_vec(), 0.1)), [(1, Reason::Size)]);
    }

    #[test]
    fn a_second_big_compaction_waits_for_its_tablets_moment() {
        let mut order = orders(vec![holding(200 * MIB, 1)], &[], 0.1).remove(0);
        (order.reason, order.plan.folds_delta) = (Reason::Upkeep, false);
        let has_runner = |since_phase_ms, running: &[&JobOrder]| {
            let plan_stats = PlanStats { since_phase: Duration::from_millis(since_phase_ms), ..PlanStats::default() };
            let (catalog, plan_stats) = (&Catalog::new(Epoch(1)), &BTreeMap::from([(order.plan.tablet, plan_stats)]));
            let (runners, settings) = (&["a".into()], &FoldSettings::default());
            let planner =
                JobPlanner { catalog, plan_stats, runners, running, pressure: 0.0, budget_bytes: 0, settings };
            planner.runner_for(&order, &[]).is_some()
        };
        assert!(has_runner(0, &[]) && !has_runner(0, &[&order]));
        assert!(has_runner(8000, &[&order]) && !has_runner(8000, &[&order; 4]));
    }

    #[test]
    fn a_checkpoint_is_not_starved_by_busier_tablets() {
        let awaited = PlanStats { is_awaited: true, ..holding(100 * MIB, 1) };
        let plan_stats = [vec![holding(200 * MIB, 1); 10], vec![awaited]].concat();
        for pressure in [0.1, 0.6] {
            assert!(reasons(&orders(plan_stats.clone(), &[], pressure)).contains(&(11, Reason::Checkpoint)));
        }
    }

    #[test]
    fn a_checkpoint_waits_until_its_fold_would_be_alone() {
        let plan_stats = vec![PlanStats { is_awaited: true, ..holding(1, 1) }];
        let mut compaction = orders(plan_stats.clone(), &[], 0.0).remove(0);
        assert_eq!(compaction.reason, Reason::Checkpoint);
        (compaction.reason, compaction.plan.folds_delta) = (Reason::Upkeep, false);
        assert_eq!(orders(plan_stats, &[&compaction], 0.0), []);
    }
}
