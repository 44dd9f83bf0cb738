//! Which of a tablet's chunks are in memory. Replicas differ in that, and no answer depends on it.
//!
//! Upkeep spills a few times a second, which is enough for most writes. But rows can take a hundred times more in a chunk
//! than in the log, and upkeep cannot reach a tablet while a write has its lock. So a tablet that is growing also tells the
//! node's [`ChunkMemory`] at each chunk, and spills its own rows if that is far over its limit.

use std::sync::Arc;

use silt_core::{Lsn, Result};
use silt_part::Vector;

use super::{DeltaTablet, SpilledColumns};

/// A growing tablet leaves less than this to upkeep, so that a trickle of writes does not make a file for each.
const LEAST_SPILL_BYTES: u64 = 64 << 10;
/// Readers wait while a tablet spills its own rows, so it stops after this much if that has made room.
const ENOUGH_SPILL_BYTES: u64 = 8 << 20;

/// The memory for the columns of all of a node's chunks.
pub trait ChunkMemory {
    /// Notes that a tablet has gone from holding `before` to `after`.
    fn note(&self, before_bytes: u64, after_bytes: u64);
    fn is_exhausted(&self) -> bool;
    /// It blocks.
    fn spill(&self, vectors: &[Vector]) -> Result<Arc<dyn SpilledColumns>>;
}

/// A run of a chunk that is in memory.
pub struct Spillable {
    pub serial: u64,
    pub run: usize,
    pub life: (Lsn, Option<Lsn>),
    pub size_bytes: u64,
    pub vectors: Arc<[Vector]>,
}

impl DeltaTablet {
    /// The memory of the open chunks' builders, and of the spare ones.
    pub fn building_bytes(&self) -> u64 {
        let open = self.split_ranges.iter().filter_map(|(_, open)| self.chunks.get(open.as_ref()?));
        let spare = self.spare.iter().map(|builder| builder.size_bytes() as u64);
        open.map(|chunk| chunk.building_bytes()).chain(spare).sum()
    }

    /// All the memory that spilling could free.
    pub fn spillable_bytes(&self) -> u64 {
        self.building_bytes() + self.chunks.values().map(|chunk| chunk.spillable_bytes()).sum::<u64>()
    }

    /// Lets the rows of the open chunks spill too.
    pub fn end_runs(&mut self) {
        self.spare = Vec::new();
        for serial in self.split_ranges.iter().filter_map(|(_, open)| *open) {
            self.chunks.get_mut(&serial).expect("an open chunk exists").end_run();
        }
    }

    pub fn spillable(&self) -> impl Iterator<Item = Spillable> {
        self.chunks.iter().flat_map(|(&serial, chunk)| {
            let life = (chunk.life.born, chunk.life.retired);
            chunk.spillable().map(move |(run, size_bytes, vectors)| Spillable {
                serial,
                run,
                life,
                size_bytes,
                vectors: vectors.clone(),
            })
        })
    }

    pub fn spill(&mut self, run: &Spillable, spilled: Arc<dyn SpilledColumns>) {
        if let Some(chunk) = self.chunks.get_mut(&run.serial) {
            chunk.spill(run.run, spilled);
        }
    }

    /// Tells `memory` how the tablet has grown since it held `noted_bytes`, and spills if it must. Returns what it now holds.
    /// Pending values are in no builder yet, so they go to the next run.
    pub fn stay_within(&mut self, memory: &dyn ChunkMemory, noted_bytes: u64) -> u64 {
        let held_bytes = self.spillable_bytes();
        memory.note(noted_bytes, held_bytes);
        if held_bytes < LEAST_SPILL_BYTES || !memory.is_exhausted() {
            return held_bytes;
        }
        self.end_runs();
        let mut left_bytes = self.spillable_bytes();
        memory.note(held_bytes, left_bytes);
        for run in Vec::from_iter(self.spillable()) {
            if left_bytes + ENOUGH_SPILL_BYTES <= held_bytes && !memory.is_exhausted() {
                break;
            }
            // Upkeep tries again, and reports the error.
            let Ok(spilled) = memory.spill(&run.vectors) else { break };
            self.spill(&run, spilled);
            memory.note(left_bytes, left_bytes - run.size_bytes);
            left_bytes -= run.size_bytes;
        }
        left_bytes
    }
}
