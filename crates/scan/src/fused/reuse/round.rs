//! Takes all of a table's summaries on one node from one view of its files to a later one.
//!
//! They move together, so each dead row is gathered once for all of them. Whatever fails costs a summary, and never an answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use metrics::counter;
use silt_core::Column;
use silt_part::BLOCK_ROWS;
use tokio::time::Instant;

use super::cost::{MERGED_GROUP_NS, SummaryLedger, VALUE_NS, first_to_merge, timed};
use super::demands::{DemandState, SummaryDemand};
use super::reading::{FileRows, RowBatch, died_between};
use super::recipe::{GroupRun, Sign, SignedSum};
use super::rows::{Coverage, FileAt, FilesAt, RowRanges};
use super::share::TableShare;
use super::summary::Summary;
use crate::yielding::TimeSlice;

/// A round spends about this long on counting more rows, so that a build of any size leaves the other summaries fresh.
const ADDING_NS: f64 = 100e6;
/// A round also visits each file for each summary, in about a microsecond. Where that is much, it counts rows for a few times as long.
const ADDING_NS_PER_VISIT: f64 = 4000.0;
const MAX_ADDING_NS: f64 = 1e9;

/// What one summary does in a round.
struct SummaryStep<'a> {
    demand: &'a SummaryDemand,
    from: Option<Arc<Summary>>,
    ledger: SummaryLedger,
    is_forced: bool,
    /// The rows that it goes on counting, those that it takes back, and those that it could add.
    kept: Coverage,
    removed: Vec<(FileAt, RowRanges)>,
    added: Vec<(FileAt, RowRanges)>,
    /// It is an error once anything has failed.
    dead: Result<SignedSum<'a>>,
    dead_rows: u64,
    dead_ns: f64,
}

pub struct UpkeepRound<'a> {
    pub share: &'a TableShare,
    /// What the summaries have counted, and what they will have.
    pub before: &'a Arc<FilesAt>,
    pub after: &'a Arc<FilesAt>,
    pub rows: &'a FileRows,
    pub memory: &'a MemoryReservation,
}

impl<'a> UpkeepRound<'a> {
    /// Returns whether there are more rows to count at once.
    pub async fn run(&self, demands: &'a [(Arc<SummaryDemand>, DemandState)]) -> bool {
        let mut time_slice = TimeSlice::start();
        let mut steps = Vec::new();
        for (demand, state) in demands {
            steps.extend(self.plan(demand, state));
            time_slice.yield_if_over().await;
        }
        let visits: usize = demands.iter().map(|(_, state)| state.wanted.0.len()).sum();
        let has_more = ration(&mut steps, (visits as f64 * ADDING_NS_PER_VISIT).clamp(ADDING_NS, MAX_ADDING_NS));
        if let Err(error) = self.take_back_dead(&mut steps).await {
            tracing::debug!(%error, "the dead rows of summaries cannot be read");
            steps.iter().for_each(|step| lose(step.demand));
            return false;
        }
        for step in steps {
            let demand = step.demand;
            if let Err(error) = self.finish(step).await {
                tracing::debug!(%error, "a summary is given up");
                lose(demand);
            }
            time_slice.yield_if_over().await;
        }
        has_more
    }

    fn plan(&self, demand: &'a SummaryDemand, state: &DemandState) -> Option<SummaryStep<'a>> {
        let DemandState { wanted, ledger, is_forced, .. } = state;
        let mut step = SummaryStep {
            demand,
            from: state.summary.clone(),
            ledger: ledger.clone(),
            is_forced: *is_forced,
            kept: Coverage::default(),
            removed: Vec::new(),
            added: Vec::new(),
            dead: Ok(demand.recipe.start(Sign::TakenBack, self.memory)),
            dead_rows: 0,
            dead_ns: 0.0,
        };
        // Tombstones may lack the blocks that this node has stopped reading.
        let readable = |id, ranges: &RowRanges| self.after.get(id).filter(|it| it.tombstones.has(ranges.blocks()));
        if let Some(from) = &state.summary {
            let mut dying = 0;
            for (id, counted) in &from.counted.0 {
                let mut kept = counted.within(wanted.of(*id));
                match readable(id, &kept) {
                    Some(file) => dying += file.changes_from(&from.files[id], &kept),
                    None => kept = RowRanges::default(),
                }
                step.removed.extend((kept != *counted).then(|| (from.files[id].clone(), counted.without(&kept))));
                step.kept.0.extend((!kept.is_empty()).then_some((*id, kept)));
            }
            let (kept, removed) = (step.kept.rows(), rows_of(&step.removed));
            let is_dear = removed as f64 + dying as f64 * ledger.death_cost_ns() / ledger.row_cost_ns() > kept as f64;
            // A round that was cut short has left some summaries behind.
            if !Arc::ptr_eq(&from.files, self.before) || kept == 0 || is_dear && !is_forced {
                (step.from, step.kept, step.removed) = (None, Coverage::default(), Vec::new());
                demand.state.lock().summary = None;
            }
        }
        let now = Instant::now();
        if *is_forced || ledger.affordable_rows(ADDING_NS) > 0 {
            for (id, ranges) in wanted.0.iter().filter(|(id, ranges)| *ranges != step.kept.of(**id)) {
                let outlook = || self.share.outlook(self.share.files.get(id)?);
                if *is_forced || outlook().is_some_and(|outlook| ledger.admits(now, outlook)) {
                    let lacking = ranges.without(step.kept.of(*id));
                    let file = readable(id, &lacking).filter(|_| !lacking.is_empty());
                    step.added.extend(file.map(|file| (file.clone(), lacking)));
                }
            }
        }
        (step.from.is_some() || !step.added.is_empty()).then_some(step)
    }

    /// A block is read only in the columns of the summaries that count it, since others may be in no cache.
    async fn take_back_dead(&self, steps: &mut [SummaryStep<'a>]) -> Result<()> {
        let mut columns = Vec::<Column>::new();
        let mut place = |column: &Column| {
            columns.iter().position(|known| known == column).unwrap_or_else(|| {
                columns.push(column.clone());
                columns.len() - 1
            })
        };
        let places = steps.iter().map(|step| step.demand.recipe.columns.iter().map(&mut place).collect_vec());
        let places = places.collect_vec();
        let mut batches = BTreeMap::<Vec<bool>, RowBatch>::new();
        let mut time_slice = TimeSlice::start();
        for (id, after) in self.after.iter() {
            let Some(before) = self.before.get(id).filter(|before| before.part.dead != after.part.dead) else {
                continue;
            };
            let kept = steps.iter().flat_map(|step| step.kept.of(*id).iter()).collect();
            let died = died_between(before, after, &kept)?;
            let mut needs = vec![vec![false; columns.len()]; after.part.rows.div_ceil(BLOCK_ROWS) as usize];
            for (step, places) in steps.iter().zip(&places) {
                for block in step.kept.of(*id).blocks() {
                    places.iter().for_each(|&place| needs[block as usize][place] = true);
                }
            }
            for positions in died.chunk_by(|a, b| a / BLOCK_ROWS == b / BLOCK_ROWS).collect_vec() {
                let needed = &needs[(positions[0] / BLOCK_ROWS) as usize];
                if let Some(full) = batches.entry(needed.clone()).or_default().push(&after.part, positions) {
                    self.take_back(&full, needed, &columns, steps).await?;
                }
            }
            time_slice.yield_if_over().await;
        }
        for (needed, batch) in &batches {
            self.take_back(batch, needed, &columns, steps).await?;
        }
        Ok(())
    }

    async fn take_back(
        &self,
        batch: &RowBatch,
        needed: &[bool],
        columns: &[Column],
        steps: &mut [SummaryStep<'a>],
    ) -> Result<()> {
        let columns = columns.iter().zip(needed).filter(|(_, is_needed)| **is_needed);
        let columns = columns.map(|(column, _)| column.clone()).collect_vec();
        let (vectors, gathering_ns) = timed(self.rows.gather(batch, &columns)).await;
        let vectors = vectors?;
        note_work("gathered", batch.rows as u64, gathering_ns);
        let mut time_slice = TimeSlice::start();
        for step in steps {
            let Ok(sum) = &mut step.dead else { continue };
            let mut picked = BooleanBufferBuilder::new(batch.rows);
            let (mut start, mut rows) = (0, 0);
            for (part, positions) in &batch.pieces {
                for places in step.kept.of(part.id).places_in(positions) {
                    picked.append_n(start + places.start - picked.len(), false);
                    picked.append_n(places.len(), true);
                    rows += places.len();
                }
                start += positions.len();
            }
            if rows == 0 {
                continue;
            }
            picked.append_n(batch.rows - picked.len(), false);
            let vector = |column| vectors[columns.iter().position(|it| it == column).expect("it was needed")].clone();
            let own = sum.columns().iter().map(vector).collect();
            let (outcome, spent_ns) = timed(async { sum.add(batch.rows, Some(&picked.finish()), own) }).await;
            step.dead_rows += rows as u64;
            step.dead_ns += spent_ns;
            if let Err(error) = outcome {
                step.dead = Err(error);
            }
            time_slice.yield_if_over().await;
        }
        Ok(())
    }

    /// Sums the rest, and publishes the summary.
    async fn finish(&self, step: SummaryStep<'a>) -> Result<()> {
        let SummaryStep { demand, from, mut kept, removed, added, dead, dead_rows, dead_ns, .. } = step;
        let (dead, finishing_ns) = timed(async { dead?.finish() }).await;
        let (dead, dead_ns) = (dead?, dead_ns + finishing_ns);
        let sum = async |pieces: &[(FileAt, RowRanges)], sign| {
            let mut sum = demand.recipe.start(sign, self.memory);
            self.rows.add_live(pieces, &mut sum).await?;
            sum.finish()
        };
        let (taken_back, removing_ns) = timed(sum(&removed, Sign::TakenBack)).await;
        let (counted, adding_ns) = timed(sum(&added, Sign::Added)).await;
        let (taken_back, counted) = (taken_back?, counted?);
        let (moved_rows, moving_ns) = (rows_of(&removed) + rows_of(&added), removing_ns + adding_ns);
        let (dead_groups, moved_groups) = (dead.groups(), taken_back.groups() + counted.groups());

        let mut runs = from.as_ref().map_or(Vec::new(), |from| from.runs.clone());
        runs.extend([counted, taken_back, dead].into_iter().filter(|run| run.groups() > 0));
        let mut merging_ns = 0.0;
        if let Some(first) = first_to_merge(&runs.iter().map(GroupRun::groups).collect_vec()) {
            let inputs = runs.split_off(first);
            let merged;
            (merged, merging_ns) = timed(demand.merger.merge(&inputs, first == 0, self.memory)).await;
            runs.push(merged?);
            note_work("merged", inputs.iter().map(|run| run.groups() as u64).sum(), merging_ns);
        }
        for (file, ranges) in added {
            let all = kept.of(file.part.id).iter().chain(ranges.iter()).collect();
            kept.0.insert(file.part.id, all);
        }
        note_work("dead", dead_rows, dead_ns);
        note_work("moved", moved_rows, moving_ns);
        counter!("silt_reuse_summaries_made_total").increment(from.is_none().into());

        let summary = Summary { files: self.after.clone(), counted: kept, runs };
        let gathering_ns = dead_rows as f64 * demand.recipe.columns.len() as f64 * VALUE_NS / 2.0;
        let mut state = demand.state.lock();
        let ledger = &mut state.ledger;
        ledger.spend(gathering_ns + dead_ns + moving_ns + merging_ns);
        ledger.death_ns.observe(gathering_ns + dead_ns + dead_groups as f64 * MERGED_GROUP_NS, dead_rows);
        if moved_rows > 0 {
            ledger.row_ns.observe(moving_ns + moved_groups as f64 * MERGED_GROUP_NS, moved_rows);
        }
        ledger.size = Some((summary.runs.iter().map(GroupRun::groups).max().unwrap_or(0), summary.counted.rows()));
        state.summary = Some(Arc::new(summary));
        Ok(())
    }
}

/// Cuts what the steps add down to what their credit and the round allow. Those with the least to add go first, so that a long build
/// holds up no new file of another summary. Returns whether the round was the limit.
fn ration(steps: &mut Vec<SummaryStep<'_>>, adding_ns: f64) -> bool {
    let cost_ns =
        |it: &SummaryStep| if it.is_forced { 0.0 } else { rows_of(&it.added) as f64 * it.ledger.row_cost_ns() };
    steps.sort_by_cached_key(|step| cost_ns(step) as u64);
    let (mut left_ns, mut has_more) = (adding_ns, false);
    for step in steps.iter_mut().filter(|step| !step.is_forced) {
        let most_rows = step.ledger.affordable_rows(left_ns);
        let (offered, mut rows) = (step.added.len(), 0);
        step.added.retain(|(_, ranges)| {
            let fits = rows < most_rows;
            rows += if fits { ranges.rows() } else { 0 };
            fits
        });
        has_more |= step.added.len() < offered && rows < step.ledger.affordable_rows(f64::MAX);
        left_ns -= cost_ns(step);
    }
    steps.retain(|step| step.from.is_some() || !step.added.is_empty());
    has_more
}

fn rows_of(pieces: &[(FileAt, RowRanges)]) -> u64 {
    pieces.iter().map(|(_, ranges)| ranges.rows()).sum()
}

fn lose(demand: &SummaryDemand) {
    demand.state.lock().lose_summary(Instant::now());
}

fn note_work(stage: &'static str, rows: u64, spent_ns: f64) {
    counter!("silt_reuse_upkeep_rows_total", "stage" => stage).increment(rows);
    counter!("silt_reuse_upkeep_nanoseconds_total", "stage" => stage).increment(spent_ns as u64);
}
