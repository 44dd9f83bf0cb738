//! A restore in place: the cluster's log is lost, and its bucket is not.

use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Epoch, Error, Result};
use silt_fence::AbandonedLine;
use silt_host::{Cores, Random};
use silt_log::{count_restores, epoch_of, read_origin};
use silt_store::Store;

use crate::RestorePoint;

/// The latest cluster in a store, whose log has been seen to stand still.
pub struct LostCluster {
    store: Store,
    /// Those of its ancestors, and then its own.
    epochs: Vec<Epoch>,
    line: AbandonedLine,
    point: RestorePoint,
}

fn refusal(why: &str) -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, why)
}

impl LostCluster {
    /// Writes nothing. It watches the store for a few of the cluster's lease intervals.
    pub async fn find(store: &Store, cores: &Cores, lease_interval: Duration) -> Result<Self> {
        let (mut epochs, epoch, first_checkpoint) = match count_restores(store).await? {
            0 => {
                let absent = || refusal("it holds no cluster: its object `cluster` is absent or damaged");
                (Vec::new(), epoch_of(store, 0).await?.ok_or_else(absent)?, None)
            }
            restores => {
                let catalog = read_origin(store, restores).await?.catalog;
                (catalog.ancestors.clone(), catalog.epoch, catalog.checkpoint.clone())
            }
        };
        epochs.push(epoch);
        let line = AbandonedLine::watch(store, epoch, lease_interval).await?;
        // A restored cluster that has made no mark has deleted nothing.
        let checkpoint = line.spared().checkpoint.as_ref().or(first_checkpoint.as_ref()).ok_or_else(|| {
            refusal(
                "no mark in it names a checkpoint. The cluster never finished one, or last ran on a build from before data \
                 version 16",
            )
        })?;
        let point = RestorePoint::read(store, cores, checkpoint, Some(line.spared())).await?;
        Ok(Self { store: store.clone(), epochs, line, point })
    }

    /// Up to where the bucket goes.
    pub fn point(&self) -> &RestorePoint {
        &self.point
    }

    /// Gives up whatever came after [`Self::point`], for good. The next blank log nodes on this store found the new cluster.
    pub async fn restore(mut self, random: &Random) -> Result<()> {
        let spared = self.line.spared().clone();
        self.line.seal(random.next_u64()).await?;
        if *self.line.spared() != spared {
            return Err(refusal("the log made one more mark before it was shut out. Run the restore again"));
        }
        self.point.hands_over_slots = true;
        self.point.bequeath(&self.store, self.epochs, random).await
    }
}
