//! Decides, for one query on one node, which summary to read if any, and which blocks are left to scan. It also tells
//! [upkeep](super::upkeep) what the query wanted.

use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::Result;
use tokio::time::Instant;

use super::cost::{SummaryLedger, is_worth_reading, reading_ns};
use super::definition::{StepRole, SummaryDefinition, filter_hashes};
use super::demands::{DefinitionStats, DemandState, FileSighting, SummaryDemand};
use super::measures::Measure;
use super::recipe::{GroupMerger, Recipe};
use super::rows::{Coverage, FileAt, RowRanges};
use super::summary::{Difference, Summary};
use super::window::ScanWindow;
use super::{LEAST_ROWS, ReusableAggregate, Reuse};
use crate::leaf::{BlocksByPartition, ResolvedSlice, rows_of};

/// A partition is not worth waking for less.
const PARTITION_NS: f64 = 1e6;
/// A query is of a demand if their rows are at least this alike.
const MIN_LIKENESS: f64 = 0.5;

pub struct ReusePlan {
    pub scanned: BlocksByPartition,
    /// Where to note what the scan costs, if it is a fair sample.
    pub timed: Option<Arc<DefinitionStats>>,
    pub reused: Option<Arc<Reused>>,
}

/// A summary that is to stand for some of the query's rows.
pub struct Reused {
    pub definition: SummaryDefinition,
    pub demand: Arc<SummaryDemand>,
    pub summary: Arc<Summary>,
    pub difference: Difference,
    /// Those rows, in case they must be scanned after all.
    pub slices: Vec<ResolvedSlice>,
    pub saved_ns: f64,
}

impl ReusePlan {
    pub async fn new(query: &ReusableAggregate) -> Result<Self> {
        let scan = query.chain.scan();
        let mut slices = scan.resolve_slices().await?;
        let window = Arc::new(ScanWindow::of(&query.chain, &slices));
        let (wanted, scanned_rows) = window.inside_all(&slices);
        let least_rows = if query.mode == Reuse::Always { 1 } else { LEAST_ROWS };
        let (mut timed, mut reused) = (None, None);
        if scanned_rows >= least_rows
            && let Some((stats, candidates)) = candidates(query, &window)
        {
            // The first query of a definition only shows what a scan costs.
            let scan_ns = stats.scan_ns.lock().get().or((query.mode == Reuse::Always).then_some(1.0));
            if let Some(scan_ns) = scan_ns {
                let wanted = Arc::new(wanted);
                let asking = Asking { query, slices: &slices, window, wanted, scanned_rows, scan_ns };
                reused = asking.choose(candidates).await;
            }
            timed = Some(stats);
        }
        let (Some(mut reused), Some(stats)) = (reused, &timed) else {
            let scanned = scan.plan_slices(&slices, usize::MAX)?;
            let is_fair = 2 * scanned_rows >= scanned.iter().map(|blocks| rows_of(blocks)).sum();
            let timed = timed.filter(|stats| is_fair || stats.scan_ns.lock().get().is_none());
            return Ok(Self { scanned, timed, reused: None });
        };
        for shared in &reused.difference.shared {
            let whole = &mut slices[shared.slice];
            let part = whole.slice.part.clone();
            reused.slices.push(ResolvedSlice { slice: shared.ranges.slice_of(&part), ..whole.clone() });
            whole.slice = RowRanges::of_slice(&whole.slice).without(&shared.ranges).slice_of(&part);
        }
        slices.retain(|it| it.slice.rows_visited() > 0);
        let left_rows: u64 = slices.iter().map(|it| it.slice.rows_visited()).sum();
        let left_ns = left_rows as f64 * stats.scan_ns.lock().get().unwrap_or(PARTITION_NS);
        let scanned = scan.plan_slices(&slices, (left_ns / PARTITION_NS) as usize)?;
        Ok(Self { scanned, timed: None, reused: Some(Arc::new(reused)) })
    }
}

struct CandidateDefinition {
    definition: SummaryDefinition,
    stats: Arc<DefinitionStats>,
    is_new: bool,
}

/// The cube, and then the exact definition if that is another. Also what is known of all the queries that differ only in
/// their filters' values.
fn candidates(
    query: &ReusableAggregate,
    window: &ScanWindow,
) -> Option<(Arc<DefinitionStats>, Vec<CandidateDefinition>)> {
    let hashes = filter_hashes(query);
    let roles = |is_kept: &dyn Fn(&u64) -> bool| {
        let role = |(&is_window, hash): (&bool, &Option<u64>)| match hash {
            _ if is_window => StepRole::Window,
            Some(hash) if is_kept(hash) => StepRole::Kept,
            _ => StepRole::PutOff,
        };
        window.steps.iter().zip(&hashes).map(role).collect_vec()
    };
    let candidate = |roles| {
        let definition = SummaryDefinition::new(query, roles)?;
        let (stats, is_new) = query.cache.demands.stats(&definition.name);
        Some(CandidateDefinition { definition, stats, is_new })
    };
    let Some(widest) = candidate(roles(&|_| false)) else {
        let exact = candidate(roles(&|_| true))?;
        return Some((exact.stats.clone(), vec![exact]));
    };
    let stats = widest.stats.clone();
    let common = match &mut *stats.common_filters.lock() {
        Some(common) => {
            common.retain(|&hash| hashes.contains(&Some(hash)));
            common.clone()
        }
        unknown => {
            *unknown = Some(hashes.iter().flatten().copied().collect());
            Vec::new()
        }
    };
    let mut widest = Some(widest);
    let all = [roles(&|hash| common.contains(hash)), roles(&|_| true)].into_iter().dedup();
    let all = all.filter_map(|roles| widest.take_if(|it| it.definition.roles == roles).or_else(|| candidate(roles)));
    Some((stats, all.collect()))
}

/// One query, as it is weighed against each of its candidates.
struct Asking<'a> {
    query: &'a ReusableAggregate,
    slices: &'a [ResolvedSlice],
    window: Arc<ScanWindow>,
    wanted: Arc<Coverage>,
    /// How many of those a scan would read, and what it takes for each.
    scanned_rows: u64,
    scan_ns: f64,
}

impl Asking<'_> {
    async fn choose(&self, mut candidates: Vec<CandidateDefinition>) -> Option<Reused> {
        let ReusableAggregate { chain, cache, .. } = self.query;
        let is_forced = self.query.mode == Reuse::Always;
        if is_forced {
            let chosen = candidates.iter().rposition(|it| !it.is_new).unwrap_or(0);
            candidates = candidates.into_iter().skip(chosen).take(1).collect();
        }
        let now = Instant::now();
        let files = self.slices.iter().filter_map(|it| Some((FileAt::of(it)?, RowRanges::of_slice(&it.slice))));
        let sighting = Arc::new(FileSighting { when: now, files: files.collect() });
        let (rows, mut new_demands) = (self.wanted.rows(), Vec::new());
        let mut offers = Vec::<Reused>::new();
        let mut unmade = None;
        for CandidateDefinition { definition, stats, is_new } in candidates {
            // An exact summary is worth only what it saves over the cube.
            let saved_ns = offers.first().map_or(0.0, |cube| cube.saved_ns.max(0.0));
            let otherwise_ns = self.scanned_rows as f64 * self.scan_ns - saved_ns;
            let Some(demand) = self.demand_of(&stats, is_forced) else {
                let is_worth_noting = !is_new && saved_ns < otherwise_ns;
                let demand = (is_forced || is_worth_noting).then(|| self.new_demand(&definition, stats, &sighting));
                unmade = demand.clone().flatten().map(|demand| (definition, demand));
                new_demands.extend(demand.flatten());
                continue;
            };
            let summary = {
                let mut state = demand.state.lock();
                state.ledger.note_query(now, rows, self.scan_ns, otherwise_ns);
                if is_forced {
                    state.ledger.end_rest(now);
                }
                (state.wanted, state.window) = (self.wanted.clone(), self.window.clone());
                (state.sighting, state.is_forced) = (Some(sighting.clone()), is_forced);
                state.summary.clone().filter(|_| !state.is_spoiled)
            };
            match summary {
                Some(summary) => offers.push(self.offer(definition, demand, summary)),
                None => unmade = Some((definition, demand)),
            }
        }
        cache.demands.report(chain.scan(), sighting, new_demands);
        if let Some((definition, demand)) = unmade.filter(|_| is_forced) {
            Box::pin(cache.run_round(&self.query.pool)).await;
            let summary = demand.state.lock().summary.clone();
            offers.extend(summary.map(|summary| self.offer(definition, demand, summary)));
        }
        offers.into_iter().filter(|it| is_forced || it.saved_ns > 0.0).max_by(|a, b| a.saved_ns.total_cmp(&b.saved_ns))
    }

    fn demand_of(&self, stats: &Arc<DefinitionStats>, is_forced: bool) -> Option<Arc<SummaryDemand>> {
        let likeness = |demand: Arc<SummaryDemand>| {
            let wanted = demand.state.lock().wanted.clone();
            (wanted.likeness(&self.wanted), demand)
        };
        let demands = self
            .query
            .cache
            .demands
            .of_definition(self.query.chain.scan().spec().table, stats)
            .into_iter()
            .map(likeness);
        let (likeness, demand) = demands.max_by(|a, b| a.0.total_cmp(&b.0))?;
        (is_forced || likeness >= MIN_LIKENESS).then_some(demand)
    }

    fn new_demand(
        &self,
        definition: &SummaryDefinition,
        stats: Arc<DefinitionStats>,
        sighting: &Arc<FileSighting>,
    ) -> Option<Arc<SummaryDemand>> {
        let chain = &self.query.chain;
        let (recipe, merger) = (Recipe::of_summary(definition, chain)?, GroupMerger::new(definition, chain)?);
        let is_fragile = definition.measures.all.iter().any(Measure::is_fragile);
        let state = DemandState {
            wanted: self.wanted.clone(),
            window: self.window.clone(),
            sighting: Some(sighting.clone()),
            ledger: SummaryLedger::new(sighting.when, recipe.columns.len(), is_fragile),
            is_forced: self.query.mode == Reuse::Always,
            summary: None,
            is_spoiled: false,
        };
        Some(Arc::new(SummaryDemand { definition: stats, recipe, merger, state: Mutex::new(state) }))
    }

    fn offer(&self, definition: SummaryDefinition, demand: Arc<SummaryDemand>, summary: Arc<Summary>) -> Reused {
        let difference = summary.difference(self.slices, &self.wanted);
        let spared_rows = difference.shared_rows() as f64 * self.scanned_rows as f64 / self.wanted.rows() as f64;
        let mut state = demand.state.lock();
        let correcting_ns = difference.changed_rows() as f64 * state.ledger.correction_ns;
        state.ledger.note_correction(correcting_ns);
        drop(state);
        let saved_ns = (spared_rows - difference.surplus_rows() as f64) * self.scan_ns
            - reading_ns(summary.groups() as f64, self.scan_ns)
            - correcting_ns;
        let saved_ns = if is_worth_reading(summary.groups(), difference.shared_rows()) { saved_ns } else { 0.0 };
        Reused { definition, demand, summary, difference, slices: Vec::new(), saved_ns }
    }
}
