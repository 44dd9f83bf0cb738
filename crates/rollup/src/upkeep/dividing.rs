//! Divides a rollup that is too large into [shards](crate::shard), each with an upkeep, homes and saves of its own.
//!
//! Any node that holds or builds it may decide to. The others learn of that from its presence, from any request that names one of the shards,
//! or from their saves. It is never undone. Whoever holds the undivided cells serves them until the shards are ready.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use itertools::Itertools;
use silt_cells::{RollupCells, SliceRequest};
use silt_core::{Error, Result};
use tokio::time::sleep;

use super::demand::SLOWEST_BEAT;
use super::holding::MAX_SURVEY_INTERVAL;
use super::{Readiness, RollupStanding, Upkeep};
use crate::feed::TableAt;
use crate::key::RollupKey;
use crate::shard::RollupShard;
use crate::summing::CellRecipe;

/// Cells that are held are divided only when they are this many times too large, so that none are just after a build or a load.
const GROWTH_FACTOR: u64 = 2;
/// Fewer cells than this are large because their keys are.
const MIN_DIVIDED_CELLS: u64 = 16;

impl Upkeep {
    /// Does this node's part for the rollup and its shards, until the future is dropped.
    pub fn run(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let undivided = async {
                tokio::select! {
                    biased;
                    () = self.run_undivided() => {}
                    () = self.until_replaced() => {}
                }
            };
            let shards = async {
                let shards = self.shards.wait().await;
                join_all(shards.iter().cloned().map(Self::run).collect_vec()).await
            };
            join(undivided, shards).await;
        })
    }

    async fn until_replaced(&self) {
        self.shards.wait().await;
        while self.serving_shards().is_none() {
            sleep(SLOWEST_BEAT).await;
        }
        // Other nodes may not yet know that the shards are ready.
        if matches!(self.standing(), RollupStanding::Held { .. }) {
            sleep(MAX_SURVEY_INTERVAL).await;
        }
    }

    pub(super) fn is_divided(&self) -> bool {
        self.shards.get().is_some()
    }

    /// It does nothing if the rollup cannot be divided further.
    pub(super) fn divide(&self) {
        if self.is_divided() || !self.recipe.definition.can_be_divided() {
            return;
        }
        let upkeep_of = |shard| {
            let recipe = CellRecipe { definition: Arc::new(self.recipe.definition.of(shard)), ..self.recipe.clone() };
            Arc::new(Self::new(RollupKey { shard, ..self.key }, recipe, self.context.clone(), self.feeds.clone()))
        };
        let shards = self.key.shard.children().map(upkeep_of).collect_vec();
        if !shards.is_empty() && self.shards.set(shards).is_ok() {
            metrics::counter!("silt_rollup_divisions_total").increment(1);
        }
    }

    /// Call it on a whole rollup. Another node has named this shard, so all above it have been divided.
    pub fn shard(self: &Arc<Self>, shard: RollupShard) -> Option<Arc<Self>> {
        let Some((parent, place)) = shard.parent() else { return Some(self.clone()) };
        let parent = self.shard(parent)?;
        parent.divide();
        parent.shards.get().map(|shards| shards[place].clone())
    }

    /// Only the largest run counts, since the others may be about to cancel.
    fn divide_if_larger(&self, cells: &RollupCells, factor: u64) {
        let max_bytes = self.context.max_shard_bytes.saturating_mul(factor);
        if cells.runs().any(|run| run.cells() >= factor * MIN_DIVIDED_CELLS && run.size_bytes() > max_bytes) {
            self.divide();
        }
    }

    pub(super) fn divide_if_grown(&self, cells: &RollupCells) {
        self.divide_if_larger(cells, GROWTH_FACTOR);
    }

    /// Fails if the build should be left to shards.
    pub(super) fn check_size_of_build(&self, cells: &RollupCells) -> Result<()> {
        self.divide_if_larger(cells, 1);
        if self.is_divided() { Err(Error::retry("it has been divided")) } else { Ok(()) }
    }

    /// The shards, if readers should use those.
    pub(super) fn serving_shards(&self) -> Option<&[Arc<Self>]> {
        let shards = self.shards.get()?;
        let is_served = matches!(self.standing(), RollupStanding::Held { .. } | RollupStanding::Remote { .. });
        (!is_served || matches!(readiness_of(shards), Readiness::Ready { .. })).then_some(&shards[..])
    }
}

/// Shards are in the worst state of any.
pub(super) fn readiness_of(shards: &[Arc<Upkeep>]) -> Readiness {
    shards.iter().map(|shard| shard.readiness()).fold(Readiness::Ready { bytes: 0 }, |all, own| match (all, own) {
        (Readiness::Ready { bytes }, Readiness::Ready { bytes: more }) => Readiness::Ready { bytes: bytes + more },
        (Readiness::Suspended(reason), _) | (_, Readiness::Suspended(reason)) => Readiness::Suspended(reason),
        _ => Readiness::Building,
    })
}

/// Reads all the shards at once, each on a thread of its own if this node holds it.
pub(super) fn slice_of<'a>(
    shards: &'a [Arc<Upkeep>],
    table: TableAt,
    request: &'a SliceRequest,
) -> BoxFuture<'a, Result<Vec<RecordBatch>>> {
    let read = |shard: &Arc<Upkeep>| {
        let (own, table, request) = (shard.clone(), table.clone(), request.clone());
        let slice = async move {
            own.slice(table, &request).await?.ok_or_else(|| Error::retry("a shard cannot be read at this snapshot"))
        };
        shard.context.spawn_small(slice).boxed()
    };
    let slices = try_join_all(shards.iter().map(read).collect_vec());
    slices.map(|slices| Ok(slices?.concat())).boxed()
}
