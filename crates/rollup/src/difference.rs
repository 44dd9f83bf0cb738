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

use crate::context::RollupContext;
use crate::definition::RollupDefinition;
use crate::key::RollupKey;
use crate::summing::{CellRecipe, ChangeSum, merge_due};

const BATCH_ROWS: usize = 4096;
/// A task has about this many rows, so that little is lost with its node.
const TASK_ROWS: u64 = 1 << 21;
/// A task with fewer changes than this does not queue behind builds.
const FEW_CHANGES: u64 = 1 << 18;
/// Nobody has asked for one of Silt's own rollups, so its build has only this fraction of the threads that a view's has.
const AUTOMATIC_BUILD_DIVISOR: usize = 6;
const TASK_TIMEOUT: Duration = Duration::from_secs(1800);
/// Rows are routed this many times, each without the owners that have been lost.
const MAX_ATTEMPTS: usize = 6;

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

    fn is_build(&self) -> bool {
        self.before.at == self.after.at
    }

    /// At most how many rows differ.
    fn rows(&self) -> u64 {
        let changed = |pair: [Option<PartSlice>; 2]| match pair.map(|slice| slice.map(|slice| slice.part)) {
            [Some(old), Some(new)] => u64::from(old.rows.abs_diff(new.rows)) + u64::from(old.dead.abs_diff(new.dead)),
            only => only.iter().flatten().map(|part| u64::from(part.live_rows())).sum(),
        };
        by_part(self.before.slices.clone(), self.after.slices.clone()).map(changed).sum()
    }

    /// Has the owners of the blocks sum it, and adds their runs to `cells`.
    pub async fn add_to(
        self,
        cells: &mut RollupCells,
        context: &Arc<RollupContext>,
        rollup: RollupKey,
        recipe: &CellRecipe,
    ) -> Result<()> {
        let divisor = if self.is_build() && rollup.is_automatic() { AUTOMATIC_BUILD_DIVISOR } else { 1 };
        let at_once = context.sums_at_once.div_ceil(divisor);
        let mut left = vec![self];
        let mut attempts = 0;
        while !left.is_empty() {
            attempts += 1;
            let router = context.fleet.router();
            let mut by_owner = vec![Vec::new(); router.members().len()];
            left.drain(..).for_each(|difference| difference.divide(&router, &mut by_owner));
            let mut outcomes = stream::SelectAll::new();
            for (owner, tasks) in router.members().iter().zip(by_owner) {
                let run = |task: Self| async move { (task.sum_on(owner, context, rollup, recipe).await, task) }.boxed();
                outcomes.push(stream::iter(tasks.into_iter().map(run).collect_vec()).buffer_unordered(at_once));
            }
            while let Some((outcome, task)) = outcomes.next().await {
                match outcome {
                    Ok(runs) => runs.into_iter().for_each(|run| cells.push(run)),
                    Err(error) if error.is_retry() && attempts < MAX_ATTEMPTS => left.push(task),
                    Err(error) => return Err(error),
                }
                merge_due(cells).await?;
            }
        }
        Ok(())
    }

    /// Adds tasks to each owner's list. Both sides of a block are in the same task.
    fn divide(&self, router: &Router, by_owner: &mut [Vec<Self>]) {
        let sides = router.divide(&self.before.slices).into_iter().zip(router.divide(&self.after.slices));
        for ((before, after), tasks) in sides.zip(by_owner) {
            let mut rows = TASK_ROWS;
            for [old, new] in by_part(before, after) {
                if rows >= TASK_ROWS {
                    tasks.push(Self { before: self.before.of(Vec::new()), after: self.after.of(Vec::new()) });
                    rows = 0;
                }
                rows += new.as_ref().or(old.as_ref()).map_or(0, PartSlice::rows_visited);
                let task = tasks.last_mut().expect("the first part starts one");
                task.before.slices.extend(old);
                task.after.slices.extend(new);
            }
        }
    }

    async fn sum_on(
        &self,
        owner: &Arc<Member>,
        context: &Arc<RollupContext>,
        rollup: RollupKey,
        recipe: &CellRecipe,
    ) -> Result<Vec<CellRun>> {
        if context.fleet.is_me(owner) {
            return self.clone().sum_here(context, recipe.clone(), |run| run).await;
        }
        let request = SumDifference { rollup, difference: self.clone() };
        let runs = context.fleet.call(owner, &request, CallPatience::UntilLost, TASK_TIMEOUT).await?;
        runs.iter().map(|run| recipe.decode(run)).collect()
    }

    /// Sums it on this node, and gives each run to `finish`. Readers wait for a bridge, but they scan during a build, which therefore gives way.
    pub async fn sum_here<T: Send + 'static>(
        self,
        context: &Arc<RollupContext>,
        recipe: CellRecipe,
        finish: fn(CellRun) -> T,
    ) -> Result<Vec<T>> {
        let is_build = self.is_build();
        let summing = self.sum(context.clone(), recipe).boxed();
        let summing = async move { Ok(summing.await?.into_iter().map(finish).collect()) };
        if is_build { context.spawn_background(summing).await } else { context.spawn_large(summing).await }
    }

    async fn sum(self, context: Arc<RollupContext>, recipe: CellRecipe) -> Result<Vec<CellRun>> {
        let scan = |spec| {
            let spec = ScanSpec { columns: recipe.definition.columns.clone(), ..spec };
            ScanExec::new(context.reader.clone(), Arc::new(spec), None)
        };
        let [before, after] = [self.before, self.after].map(scan);
        let (old, new) = try_join(before.plan_blocks(), after.plan_blocks()).await?;
        let [old, new] = [old, new].map(|partitions| partitions.concat());
        let sides = [(RowChange::Died, before, only_in(&old, &new)), (RowChange::Born, after, only_in(&new, &old))];
        let rows = sides.iter().flat_map(|(.., blocks)| blocks).map(|block| u64::from(block.live_rows)).sum();
        let _permit = if rows > FEW_CHANGES { context.sum_permits.acquire().await.ok() } else { None };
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
