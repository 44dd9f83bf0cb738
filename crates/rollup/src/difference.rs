//! The plain difference of two snapshots, summed by the nodes that own the blocks. A build is the difference from nothing.
//!
//! A position in a part always holds the same row. So the rows that died are the positions that are live only in the first
//! snapshot, and those that were born are live only in the second. That is right for any two snapshots, whatever lies between them, so it
//! bridges every gap in the [feed](crate::feed). A row that a fold has moved dies in one part and is born in another, which costs time and
//! changes nothing. A snapshot that can no longer be read is an error, and is never taken for no change (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::buffer::BooleanBuffer;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use metrics::counter;
use serde::{Deserialize, Serialize};
use silt_cells::{CellRun, RollupCells, RowChange};
use silt_core::catalog::Member;
use silt_core::{PartId, Result};
use silt_exec::distributed::{CallPatience, Router};
use silt_host::rpc::{Lane, Request};
use silt_scan::leaf::{PartSlice, PlannedBlock, ScanExec, ScanSpec, SiltTable};
use silt_scan::reader::{ReadSnapshot, TableReader};
use tokio::time::sleep;

use crate::context::RollupContext;
use crate::definition::RollupDefinition;
use crate::key::RollupKey;
use crate::summing::{CellRecipe, ChangeSum, merge_due};

const BATCH_ROWS: usize = 4096;
/// A task has about this many rows, so that little is lost with its node.
const TASK_ROWS: u64 = 1 << 21;
/// A task with fewer changes than this does not queue behind builds.
const FEW_CHANGES: u64 = 1 << 18;
const TASK_TIMEOUT: Duration = Duration::from_secs(1800);
/// Rows are routed this many times, each without the owners that have been lost.
const MAX_ATTEMPTS: u32 = 6;
/// A big table's work is dear to lose, so each attempt waits this much longer than the last.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Two scans of a table, of only the parts in which they differ. Somebody must have pinned both snapshots.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PlainDifference {
    before: ScanSpec,
    after: ScanSpec,
}

/// Asks for the runs of a difference.
#[derive(Serialize, Deserialize)]
pub(crate) struct SumDifference {
    pub rollup: RollupKey,
    pub difference: PlainDifference,
    pub gives_way: bool,
}

/// The rollup that a difference is summed for.
#[derive(Clone, Copy)]
pub(crate) struct SumTarget<'a> {
    pub context: &'a Arc<RollupContext>,
    pub rollup: RollupKey,
    pub recipe: &'a CellRecipe,
    /// Whether its large tasks give way to queries.
    pub gives_way: bool,
}

impl Request for SumDifference {
    const METHOD: &'static str = "rollup.sum";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Bytes>;
}

/// Every part of a table that has live rows, unless they are all from before the rollup's start.
pub(crate) async fn parts_at(
    reader: &TableReader,
    snapshot: &ReadSnapshot,
    rollup: &RollupDefinition,
) -> Result<Arc<ScanSpec>> {
    let table = SiltTable::from_provider(SiltTable::provider(reader, snapshot, rollup.table)?);
    let table = table.expect("it was made as one");
    // The condition goes by a name, which may be another column's in this snapshot.
    let start = rollup.shape().start().filter(|_| rollup.fits(&table)).map(|(condition, ..)| condition.clone());
    table.prune(start.as_slice()).boxed().await
}

impl PlainDifference {
    pub fn from_nothing(after: &ScanSpec) -> Self {
        Self { before: after.of(Vec::new()), after: after.clone() }
    }

    pub fn between(before: &ScanSpec, after: &ScanSpec) -> Self {
        let unlike = |own: &ScanSpec, other: &ScanSpec| {
            let counts = |slice: &PartSlice| (slice.part.id, slice.part.rows, slice.part.dead);
            let same = BTreeSet::from_iter(other.slices.iter().map(counts));
            own.of(own.slices.iter().filter(|slice| !same.contains(&counts(slice))).cloned().collect())
        };
        Self { before: unlike(before, after), after: unlike(after, before) }
    }

    /// Whether to sum this rather than the whole table. After a `TRUNCATE`, there is less to read by starting again.
    pub fn beats_a_build_of(&self, table: &ScanSpec) -> bool {
        self.rows() <= table.live_rows().max(BATCH_ROWS as u64)
    }

    /// At most how many rows differ.
    fn rows(&self) -> u64 {
        let changed = |pair: [Option<PartSlice>; 2]| match pair.map(|slice| slice.map(|slice| slice.part)) {
            [Some(old), Some(new)] => u64::from(old.rows.abs_diff(new.rows)) + u64::from(old.dead.abs_diff(new.dead)),
            only => only.iter().flatten().map(|part| u64::from(part.live_rows())).sum(),
        };
        by_part(self.before.slices.clone(), self.after.slices.clone()).map(changed).sum()
    }

    pub fn is_from_nothing(&self) -> bool {
        self.before.slices.is_empty()
    }

    fn part_ids(&self) -> BTreeSet<PartId> {
        self.before.slices.iter().chain(&self.after.slices).map(|slice| slice.part.id).collect()
    }

    pub fn parts(&self) -> usize {
        self.part_ids().len()
    }

    /// Those of a scan's parts that it does not have.
    pub fn rest_of(&self, scan: &ScanSpec) -> ScanSpec {
        let own = self.part_ids();
        scan.of(scan.slices.iter().filter(|slice| !own.contains(&slice.part.id)).cloned().collect())
    }

    /// Takes parts of about so many rows from it, and at least `least_parts`.
    ///
    /// If it has more, they are those from where this node's last large sum began. So rollups that are built or loaded at the same
    /// time go round the table together, and a block that comes from the disk or the store serves them all.
    pub fn take_wave(&mut self, context: &RollupContext, rows: u64, least_parts: usize) -> Self {
        let last_summed = context.last_summed.lock()[usize::from(self.is_from_nothing())];
        let first = last_summed.filter(|&(table, _)| table == self.after.table).map(|(_, part)| part);
        let (mut passed, mut ahead): (Vec<_>, Vec<_>) =
            by_part(std::mem::take(&mut self.before.slices), std::mem::take(&mut self.after.slices))
                .partition(|pair| pair.iter().flatten().any(|slice| Some(slice.part.id) < first));
        if ahead.len() < least_parts || passed.iter().chain(&ahead).map(rows_of).sum::<u64>() <= rows {
            ahead.append(&mut passed);
        }
        let (mut wave, mut taken_rows) = (self.clone(), 0);
        for (place, pair) in ahead.into_iter().enumerate() {
            let side = if place < least_parts || taken_rows < rows { &mut wave } else { &mut *self };
            taken_rows += rows_of(&pair);
            side.push(pair);
        }
        passed.into_iter().for_each(|pair| self.push(pair));
        wave
    }

    fn push(&mut self, [old, new]: [Option<PartSlice>; 2]) {
        self.before.slices.extend(old);
        self.after.slices.extend(new);
    }

    /// Has the owners of the blocks sum it, and adds their runs to `cells`. It stops if `check` fails on those.
    pub async fn add_to(
        self,
        cells: &mut RollupCells,
        target: SumTarget<'_>,
        check: &(dyn Fn(&RollupCells) -> Result<()> + Sync),
    ) -> Result<()> {
        let (context, is_big) = (target.context, self.after.is_of_big_table());
        let mut left = vec![self];
        let mut attempts = 0;
        while !left.is_empty() {
            if is_big && attempts > 1 {
                sleep(RETRY_PAUSE * (attempts - 1)).await;
            }
            attempts += 1;
            let router = context.fleet.router();
            let mut by_owner = vec![Vec::new(); router.members().len()];
            left.drain(..).for_each(|difference| difference.divide(&router, &mut by_owner));
            let mut outcomes = stream::SelectAll::new();
            for (owner, tasks) in router.members().iter().zip(by_owner) {
                let run = |task: Self| async move { (task.sum_on(owner, target).await, task) }.boxed();
                outcomes.push(
                    stream::iter(tasks.into_iter().map(run).collect_vec()).buffer_unordered(context.sums_at_once),
                );
            }
            while let Some((outcome, task)) = outcomes.next().await {
                match outcome {
                    Ok(runs) => runs.into_iter().for_each(|run| cells.push(run)),
                    Err(error) if error.is_retry() && attempts < MAX_ATTEMPTS => left.push(task),
                    Err(error) => return Err(error),
                }
                merge_due(cells).await?;
                check(cells)?;
            }
        }
        Ok(())
    }

    /// Adds tasks to each owner's list. Both sides of a block are in the same task.
    fn divide(&self, router: &Router, by_owner: &mut [Vec<Self>]) {
        let sides = router.divide(&self.before.slices).into_iter().zip(router.divide(&self.after.slices));
        for ((before, after), tasks) in sides.zip(by_owner) {
            let mut rows = TASK_ROWS;
            for pair in by_part(before, after) {
                if rows >= TASK_ROWS {
                    tasks.push(Self { before: self.before.of(Vec::new()), after: self.after.of(Vec::new()) });
                    rows = 0;
                }
                rows += rows_of(&pair);
                tasks.last_mut().expect("the first part starts one").push(pair);
            }
        }
    }

    async fn sum_on(&self, owner: &Arc<Member>, target: SumTarget<'_>) -> Result<Vec<CellRun>> {
        let SumTarget { context, rollup, recipe, gives_way } = target;
        if context.fleet.is_me(owner) {
            return self.clone().sum(context, recipe.clone(), gives_way, |runs| runs).await;
        }
        let request = SumDifference { rollup, difference: self.clone(), gives_way };
        let runs = context.fleet.call(owner, &request, CallPatience::UntilLost, TASK_TIMEOUT).await?;
        runs.iter().map(|run| recipe.decode(run)).collect()
    }

    /// Sums it on this node, and calls `finish` on the same threads.
    pub async fn sum<T: Send + 'static>(
        self,
        context: &Arc<RollupContext>,
        recipe: CellRecipe,
        gives_way: bool,
        finish: fn(Vec<CellRun>) -> T,
    ) -> Result<T> {
        let gives_way = gives_way && self.is_from_nothing() && self.after.rows_visited() > FEW_CHANGES;
        let summing = self.sum_here(context.clone(), recipe, gives_way).map(move |runs| runs.map(finish)).boxed();
        if gives_way { context.spawn_giving_way(summing).await } else { context.spawn_large(summing).await }
    }

    async fn sum_here(self, context: Arc<RollupContext>, recipe: CellRecipe, gives_way: bool) -> Result<Vec<CellRun>> {
        let permits = if gives_way { &context.build_permits } else { &context.sum_permits };
        if let Some(first) = self.after.slices.first().filter(|_| self.after.is_of_big_table()) {
            context.last_summed.lock()[usize::from(self.is_from_nothing())] = Some((self.after.table, first.part.id));
        }
        let scan = |spec| {
            let spec = ScanSpec { columns: recipe.definition.columns.clone(), ..spec };
            ScanExec::new(context.reader.clone(), Arc::new(spec), None)
        };
        let [before, after] = [self.before, self.after].map(scan);
        let (old, new) = try_join(before.plan_blocks(), after.plan_blocks()).await?;
        let [old, new] = [old, new].map(|partitions| partitions.concat());
        let sides = [(RowChange::Died, before, only_in(&old, &new)), (RowChange::Born, after, only_in(&new, &old))];
        let rows = sides.iter().flat_map(|(.., blocks)| blocks).map(|block| u64::from(block.live_rows)).sum();
        let _permit = if rows > FEW_CHANGES { permits.acquire().await.ok() } else { None };
        let mut sum = ChangeSum::new(&recipe);
        for (change, scan, blocks) in sides {
            if !blocks.is_empty() {
                sum.add(change, scan.read_batches(blocks, BATCH_ROWS)).await?;
            }
        }
        counter!("silt_rollup_scanned_rows_total").increment(rows);
        sum.finish()
    }
}

fn rows_of([old, new]: &[Option<PartSlice>; 2]) -> u64 {
    new.as_ref().or(old.as_ref()).map_or(0, PartSlice::rows_visited)
}

/// Each part's slice before and after.
fn by_part(before: Vec<PartSlice>, after: Vec<PartSlice>) -> impl Iterator<Item = [Option<PartSlice>; 2]> {
    let mut pairs = BTreeMap::<PartId, [Option<PartSlice>; 2]>::new();
    for (side, slices) in [before, after].into_iter().enumerate() {
        for slice in slices {
            let pair = pairs.entry(slice.part.id).or_default();
            assert!(pair[side].replace(slice).is_none(), "a scan has at most one slice of a part");
        }
    }
    pairs.into_values()
}

/// These blocks, masked to the rows that are not live in `others`.
fn only_in(blocks: &[PlannedBlock], others: &[PlannedBlock]) -> Vec<PlannedBlock> {
    let place = |it: &PlannedBlock| (it.id.part.id, it.id.block);
    let others = BTreeMap::from_iter(others.iter().map(|other| (place(other), other)));
    let remainder = |block: &PlannedBlock| {
        let Some(other) = others.get(&place(block)) else { return Some(block.clone()) };
        let live = &live_mask(block, block.id.rows) & &!&live_mask(other, block.id.rows);
        let live_rows = live.count_set_bits() as u32;
        (live_rows > 0).then(|| PlannedBlock { live: Some(live), live_rows, ..block.clone() })
    };
    blocks.iter().filter_map(remainder).collect()
}

/// Which of a block's first `rows` positions are live. An open chunk may have fewer than that, or more.
fn live_mask(block: &PlannedBlock, rows: u32) -> BooleanBuffer {
    match &block.live {
        Some(live) if live.len() == rows as usize => live.clone(),
        live => BooleanBuffer::collect_bool(rows as usize, |row| {
            row < block.id.rows as usize && live.as_ref().is_none_or(|live| live.value(row))
        }),
    }
}
