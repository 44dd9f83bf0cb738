//! One tablet, as a pure function of the log (I3).
//!
//! A [`DeltaTablet`] receives the log's steps in order, as calls, and has no clock, queue or lock. It is
//! multi-versioned (MVCC): everything in it is either append-only or has a [`Lifetime`]. So it can answer for any LSN
//! from its horizon on while it goes on applying.
//!
//! ```text
//! upsert k1=a k2=b      chunk c1.0: k1=a k2=b
//! fold begins           c1.0 is sealed, and taken
//! upsert k1=c           chunk c1.1: k1=c      tombstone (c1.0, 0); the job notes that k1 died
//! swap                  file f1.0: k1=a k2=b  tombstone (f1.0, 0), found through the file's index; c1.0 retires
//! ```
//!
//! Read [`write`] first, then [`rewrite`], [`read`] and [`image`]. An error from a call that changes the tablet leaves
//! it half changed: the caller must drop it, and rebuild.

mod changes;
mod chunk;
mod copies;
mod dead;
mod files;
pub mod image;
mod key_map;
mod keys;
mod locate;
mod lookahead;
mod markers;
mod merged;
mod old_rows;
mod partition;
mod peek;
mod pending_rows;
mod probe;
mod read;
mod rewrite;
mod snapshot;
mod spilling;
pub mod steps;
mod sweep;
#[cfg(test)]
mod tests;
mod tombstones;
mod turns;
mod versioned;
mod write;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silt_core::catalog::Rules;
use silt_core::{FileId, HashRange, JobId, Lsn, Result, Schema, TabletId, UnixMillis};
use silt_part::VectorBuilder;

use self::chunk::{Chunk, ColumnTypes};
pub use self::chunk::{Slice, SpilledColumns};
pub use self::copies::Copies;
pub use self::dead::{NewPageFile, PageFile};
use self::files::BaseFile;
use self::image::TabletImage;
use self::key_map::KeyMap;
pub use self::lookahead::{BatchContext, Write};
use self::markers::Markers;
pub use self::merged::{IndexMerge, LevelFile, MergeTerms, MergedIndex};
pub use self::peek::{PeekBudget, WaitingStep, must_wait};
pub use self::read::Found;
use self::rewrite::OpenJob;
pub use self::spilling::{ChunkMemory, Spillable};
use self::sweep::Lingering;
pub use self::tombstones::Tombstones;
use self::versioned::Lifetime;

pub struct DeltaTablet {
    id: TabletId,
    hashes: HashRange,
    rules: Rules,
    /// The LSNs that it can answer for. The horizon moves its start.
    life: Lifetime,
    schema: Arc<Schema>,
    column_types: ColumnTypes,
    /// The hash ranges that no new chunk may straddle, each with the serial of its open chunk. There is only one,
    /// unless the tablet is being split.
    split_ranges: Vec<(HashRange, Option<u64>)>,
    /// Keyed by serial. The children of a split continue their parent's numbering, so a newer chunk has a higher
    /// serial.
    chunks: BTreeMap<u64, Chunk>,
    next_serial: u64,
    /// The builders of the last chunk that filled. The next chunk reuses their memory, which saves page faults.
    spare: Vec<VectorBuilder>,
    keys: KeyMap,
    lingering: VecDeque<Lingering>,
    /// False once it has [forgotten](Self::forget_keys) them.
    has_keys: bool,
    markers: Markers,
    files: BTreeMap<FileId, BaseFile>,
    merged: MergedIndex,
    jobs: BTreeMap<JobId, OpenJob>,
    unfolded_since: Option<UnixMillis>,
    /// The tablet's state at the LSN of the last checkpoint that began.
    image: Option<TabletImage>,
    /// Its state when it [departed](Self::depart), which stands for it in any later checkpoint.
    last_image: Option<Box<TabletImage>>,
    deferred_drops: DeferredDrops,
}

/// Memory that a tablet no longer needs. Freeing it takes milliseconds, so upkeep does that outside the tablet's lock.
pub type DeferredDrops = Vec<Box<dyn Send + Sync>>;

/// How many bytes a tablet holds. Spilled chunks count too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TabletUsage {
    /// The bytes that the latest snapshot needs.
    pub delta_bytes: u64,
    /// The part of `delta_bytes` that is the chunks' columns.
    pub chunk_bytes: u64,
    /// What only older snapshots need.
    pub retained_bytes: u64,
    /// The memory of the chunks' columns that spilling could free, whichever snapshots need them.
    pub spillable_bytes: u64,
    /// The bytes of all the chunks' columns, in memory or on disk. The rest of the delta can never spill.
    pub column_bytes: u64,
    /// The bytes of the files' dead-row bitmaps that are in memory. They are not counted in any other field.
    pub dead_set_bytes: u64,
    pub files: usize,
    pub needs_sweeping: bool,
}

impl DeltaTablet {
    pub fn new(id: TabletId, hashes: HashRange, born: Lsn, schema: Arc<Schema>, rules: Rules) -> Self {
        assert!(rules.chunk_rows <= silt_part::BLOCK_ROWS, "a chunk is at most a block");
        Self {
            id,
            hashes,
            rules,
            life: Lifetime::from(born),
            column_types: column_types_of(&schema),
            schema,
            split_ranges: vec![(hashes, None)],
            chunks: BTreeMap::new(),
            next_serial: 0,
            spare: Vec::new(),
            keys: KeyMap::default(),
            lingering: VecDeque::new(),
            has_keys: true,
            markers: Markers::new(0),
            files: BTreeMap::new(),
            merged: MergedIndex::default(),
            jobs: BTreeMap::new(),
            unfolded_since: None,
            image: None,
            last_image: None,
            deferred_drops: Vec::new(),
        }
    }

    pub fn alter(&mut self, schema: Arc<Schema>) {
        let column_types = column_types_of(&schema);
        if column_types != self.column_types {
            self.seal_open_chunks();
        }
        self.schema = schema;
        self.column_types = column_types;
    }

    /// Frees the keys of its chunks, which cannot spill, for a tablet that will never be written again. A look-up then
    /// searches the chunks' columns.
    pub fn forget_keys(&mut self) {
        self.has_keys = false;
        drop(self.take_keys());
    }

    /// Lets go of its files' key indexes. It can still be saved, but whatever needs one of them fails.
    pub fn forget_indexes(&mut self) {
        self.files.values_mut().for_each(BaseFile::forget_index);
        self.merged = MergedIndex::default();
    }

    /// Ends its life here: it was dropped, truncated, split or placed elsewhere. Older snapshots are still served.
    pub fn retire(&mut self, lsn: Lsn) {
        self.seal_open_chunks();
        for chunk in self.chunks.values_mut().filter(|chunk| chunk.life.is_alive()) {
            chunk.retire(lsn);
        }
        for file in self.files.values_mut().filter(|file| file.life.is_alive()) {
            file.life.retired = Some(lsn);
        }
        self.markers.retire(lsn);
        let unneeded = (self.take_keys(), std::mem::take(&mut self.jobs));
        self.deferred_drops.push(Box::new(unneeded));
        self.life.retired = Some(lsn);
    }

    /// Gives up what only snapshots before `horizon` need. Replicas do this at different times, so nothing that
    /// applying the log decides may depend on it.
    pub fn release(&mut self, horizon: Lsn) -> DeferredDrops {
        self.life.born = self.life.born.max(horizon);
        let image = self.image.take_if(|image| image.checkpoint_lsn < horizon);
        for chunk in self.chunks.values_mut() {
            chunk.rows.truncate_history(horizon);
            chunk.tombstones.release(horizon, 0);
        }
        for file in self.files.values_mut() {
            let published = file.published.truncate_history(horizon);
            file.tombstones.release(horizon, published);
        }
        let chunks = self.chunks.extract_if(.., |_, chunk| chunk.life.ended_by(horizon));
        let files = self.files.extract_if(.., |_, file| file.life.ended_by(horizon));
        let markers = self.markers.release(horizon);
        self.deferred_drops.push(Box::new((image, Vec::from_iter(chunks), Vec::from_iter(files), markers)));
        std::mem::take(&mut self.deferred_drops)
    }

    /// Whether it has retired, and the horizon has passed that.
    pub fn is_expired(&self) -> bool {
        self.life.ended_by(self.life.born)
    }

    pub fn usage(&self) -> TabletUsage {
        let mut usage = TabletUsage { needs_sweeping: self.needs_sweeping(), ..TabletUsage::default() };
        let mut count = |life: Lifetime, (current, history): (u64, u64)| {
            if life.is_alive() {
                usage.delta_bytes += current;
            } else {
                usage.retained_bytes += current;
            }
            usage.retained_bytes += history;
        };
        count(self.life, self.keys.size_bytes());
        count(self.life, self.markers.size_bytes());
        for file in self.files.values() {
            count(file.life, file.tombstones.size_bytes(file.published.now()));
        }
        for chunk in self.chunks.values() {
            let body_bytes = if chunk.is_inherited { 0 } else { chunk.body_bytes() };
            count(chunk.life, (body_bytes + chunk.overhead_bytes() + chunk.keys.size_bytes(), chunk.rows.size_bytes()));
            count(chunk.life, chunk.tombstones.size_bytes(0));
            usage.chunk_bytes += if chunk.life.is_alive() { body_bytes } else { 0 };
            usage.column_bytes += body_bytes;
        }
        usage.spillable_bytes = self.spillable_bytes();
        if !self.life.is_alive() {
            // Each `TRUNCATE` leaves its tablets behind until the horizon passes them, even empty ones.
            usage.retained_bytes += (2 * size_of::<Self>() + size_of_val(&*self.column_types)) as u64;
        }
        usage.dead_set_bytes = self.files.values().map(|file| file.tombstones.dead.resident_bytes()).sum();
        usage.files = self.files.len();
        usage.delta_bytes += self.jobs.values().map(OpenJob::size_bytes).sum::<u64>();
        usage
    }

    /// Pages out cold dead rows, those of the oldest files first, and counts `excess_bytes` down.
    pub fn cool(&mut self, excess_bytes: &mut u64, new_file: NewPageFile<'_>) -> Result<()> {
        self.files.values_mut().try_for_each(|file| file.tombstones.dead.cool(excess_bytes, new_file))
    }

    fn seal_open_chunks(&mut self) {
        self.spare = Vec::new();
        for serial in self.split_ranges.iter_mut().filter_map(|(_, open)| open.take()) {
            self.chunks.get_mut(&serial).expect("an open chunk exists").seal();
        }
    }

    fn chunk_mut(&mut self, serial: u64) -> &mut Chunk {
        self.chunks.get_mut(&serial).expect("a chunk that is alive exists")
    }

    fn file_mut(&mut self, id: FileId) -> &mut BaseFile {
        self.files.get_mut(&id).expect("a file that is alive exists")
    }
}

fn column_types_of(schema: &Schema) -> ColumnTypes {
    schema.columns.iter().map(|column| (column.id, column.ty)).collect()
}
