//! A rollup in the store: its cells at one checkpoint, as one run, in a series of objects.
//!
//! Nothing refers to those objects, and nothing waits for them. They are found by listing. The last is put once the checkpoint has
//! finished, and names its manifest. Each has a checksum and its own name inside it. So a series that is incomplete, damaged or
//! from anywhere else is refused, and two nodes that save the same rollup at once do no harm.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use metrics::counter;
use serde::{Deserialize, Serialize};
use silt_cells::{CellRun, RollupCells};
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::envelope::Format;
use silt_core::version::{DATA_VERSION, PROTOCOL_VERSION};
use silt_core::{Error, Lsn, ObjectName, Result};
use silt_store::Store;

use crate::pages::CellPages;
use crate::shard::RollupShard;
use crate::summing::CellRecipe;

pub(crate) const FORMAT: Format = Format { name: "a saved rollup", magic: *b"SROL" };

const OBJECTS_READ_AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedPiece {
    name: ObjectName,
    /// Of data and of the protocol. In a build with others, an expression may have another value.
    versions: (u16, u16),
    /// One [page](CellPages).
    runs: Vec<Bytes>,
    /// Only the last piece has this.
    series: Option<SavedSeries>,
}

#[derive(Serialize, Deserialize)]
struct SavedSeries {
    checkpoint: Checkpoint,
    earlier: Vec<ObjectName>,
}

/// The objects of one shard. All of a rollup's shards have the same prefix.
pub(crate) struct RollupFolder {
    pub store: Store,
    pub prefix: ObjectName,
    pub shard: RollupShard,
}

/// What has been saved at checkpoints that are kept.
pub(crate) struct KeptSaves {
    /// The last object of the shard's newest series, and its checkpoint.
    pub newest: Option<(ObjectName, Checkpoint)>,
    /// Whether some part of it has been saved by itself.
    pub has_shards: bool,
}

/// A series that lacks only its last object.
pub(crate) struct OpenSeries {
    last: ObjectName,
    earlier: Vec<ObjectName>,
    runs: Vec<Bytes>,
}

impl RollupFolder {
    pub async fn begin(&self, cells: RollupCells, at: Lsn, attempt: u64) -> Result<OpenSeries> {
        let mut earlier = Vec::new();
        let (mut runs, mut rest) = CellPages::of(cells).next().await?;
        while let Some(pages) = rest {
            let name = self.prefix.in_rollup(at, self.shard.0, attempt, Some(earlier.len()));
            self.put(name.clone(), runs, None).await?;
            earlier.push(name);
            (runs, rest) = pages.next().await?;
        }
        Ok(OpenSeries { last: self.prefix.in_rollup(at, self.shard.0, attempt, None), earlier, runs })
    }

    /// Ends a series, and deletes those of earlier checkpoints.
    pub async fn finish(&self, OpenSeries { last, earlier, runs }: OpenSeries, checkpoint: Checkpoint) -> Result<()> {
        let at = checkpoint.lsn;
        self.put(last, runs, Some(SavedSeries { checkpoint, earlier })).await?;
        let names = self.store.list(&self.prefix).await?.into_iter().map(|listed| listed.name);
        let own = names.filter(|name| RollupShard(name.rollup_shard()) == self.shard);
        self.store.delete(&own.filter(|name| name.rollup_lsn().is_some_and(|lsn| lsn < at)).collect_vec()).await
    }

    async fn put(&self, name: ObjectName, runs: Vec<Bytes>, series: Option<SavedSeries>) -> Result<()> {
        let bytes =
            FORMAT.encode(&SavedPiece { name: name.clone(), versions: (DATA_VERSION, PROTOCOL_VERSION), runs, series });
        counter!("silt_rollup_saved_bytes_total").increment(bytes.len() as u64);
        self.store.background().put(&name, bytes.into()).await
    }

    pub async fn list(&self, catalog: &Catalog) -> Result<KeptSaves> {
        let mut saves = KeptSaves { newest: None, has_shards: false };
        let names = self.store.list(&self.prefix).await?.into_iter().map(|listed| listed.name);
        for name in names.filter(ObjectName::ends_rollup) {
            let Some(kept) = name.rollup_lsn().and_then(|lsn| catalog.history.checkpoints.get(&lsn)) else { continue };
            let shard = RollupShard(name.rollup_shard());
            saves.has_shards |= shard.is_part_of(self.shard);
            if shard == self.shard {
                saves.newest = Some((name, kept.checkpoint.clone()));
            }
        }
        Ok(saves)
    }

    pub async fn read(&self, last: ObjectName, checkpoint: &Checkpoint, recipe: &CellRecipe) -> Result<CellRun> {
        let (end, series) = self.get(last, recipe).await?;
        let series = series.filter(|series| series.checkpoint == *checkpoint);
        let series = series.ok_or_else(|| Error::corrupt("a saved rollup is of another checkpoint"))?;
        let pieces = stream::iter(series.earlier).map(|name| self.get(name, recipe)).buffered(OBJECTS_READ_AT_ONCE);
        let mut runs: Vec<_> = pieces.map_ok(|(run, _)| run).try_collect().await?;
        runs.push(end);
        Ok(CellRun::end_to_end(&runs))
    }

    async fn get(&self, name: ObjectName, recipe: &CellRecipe) -> Result<(CellRun, Option<SavedSeries>)> {
        let piece: SavedPiece = FORMAT.decode(&self.store.get(&name).await?)?;
        if piece.name != name || piece.versions != (DATA_VERSION, PROTOCOL_VERSION) {
            return Err(Error::corrupt(format!("{name} was written under another name, or by another release")));
        }
        Ok((CellPages::decode(&piece.runs, recipe)?, piece.series))
    }
}
