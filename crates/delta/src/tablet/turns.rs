//! Applies batches in short turns, between which the tablet can be read.
//!
//! What takes long only reads the tablet: selecting the changes, looking their keys up, reading spilled rows, and narrowing a full
//! chunk's columns. So each turn is *prepared* while readers go on, and keeps them out only while it appends and tombstones.
//!
//! A turn may end within a batch. Nobody reads at that batch's LSN until all of it has been applied, and earlier snapshots are
//! prefixes. Where turns end changes no result (I3). Upkeep may run between them, but no other step of the log.

use silt_core::Result;

use super::chunk::{Chunk, FinishedRun};
use super::lookahead::{LookedUp, OwnChange, Write};
use super::old_rows::OldRows;
use super::{ChunkMemory, DeltaTablet};

/// This many changes are looked up together, so that they share the pages of indexes.
const CHANGES_AT_ONCE: usize = 1024;

/// Batches that one tablet is part of the way through.
pub struct Applying<'a> {
    pub(super) writes: &'a [Write<'a>],
    pub(super) changes: Vec<OwnChange<'a>>,
    pub(super) applied: usize,
    /// For the last changes before `looked_up_end`.
    pub(super) looked_up: Vec<LookedUp>,
    pub(super) looked_up_end: usize,
    pub(super) old_rows: OldRows,
    /// What the last turn has left to the next: chunks to compact when their batch ends, and the split range of one to seal.
    pub(super) mostly_dead: Vec<u64>,
    pub(super) filled: Option<usize>,
    pub(super) finished_runs: Vec<FinishedRun>,
}

impl Applying<'_> {
    pub fn is_done(&self) -> bool {
        self.applied == self.changes.len() && self.filled.is_none()
    }
}

impl DeltaTablet {
    /// Applies, in log order, those changes of the batches whose keys belong to this tablet.
    pub fn write(&mut self, writes: &[Write<'_>], memory: &dyn ChunkMemory) -> Result<()> {
        let mut applying = self.begin_applying(writes)?;
        while !applying.is_done() {
            self.prepare_turn(&mut applying)?;
            self.take_turn(&mut applying, memory, || true)?;
        }
        Ok(())
    }

    pub fn begin_applying<'a>(&self, writes: &'a [Write<'a>]) -> Result<Applying<'a>> {
        assert!(writes.is_sorted_by_key(|write| write.lsn), "batches are applied in log order");
        assert!(self.has_keys, "a tablet that has forgotten its keys is only read");
        Ok(Applying {
            writes,
            changes: self.select_changes(writes)?,
            applied: 0,
            looked_up: Vec::new(),
            looked_up_end: 0,
            old_rows: OldRows::new(),
            mostly_dead: Vec::new(),
            filled: None,
            finished_runs: Vec::new(),
        })
    }

    pub fn prepare_turn(&self, applying: &mut Applying<'_>) -> Result<()> {
        if let Some(serial) = applying.filled.and_then(|range| self.split_ranges[range].1) {
            applying.finished_runs.extend(self.chunks[&serial].finish_run());
        }
        if applying.applied == applying.looked_up_end {
            let next = &applying.changes[applying.applied..];
            let next = &next[..next.len().min(CHANGES_AT_ONCE)];
            applying.looked_up = self.look_up(next)?;
            applying.old_rows = self.read_old_rows(next, &mut applying.looked_up)?;
            applying.looked_up_end = applying.applied + applying.looked_up.len();
        }
        Ok(())
    }

    /// The slow part of sealing the open chunks, for [`Self::end_runs_as`].
    pub fn finish_runs(&self) -> Vec<FinishedRun> {
        let open = self.split_ranges.iter().filter_map(|(_, open)| self.chunks.get(open.as_ref()?));
        open.filter_map(Chunk::finish_run).collect()
    }

    pub fn end_runs_as(&mut self, runs: Vec<FinishedRun>) {
        runs.into_iter().for_each(|run| self.chunk_mut(run.serial).end_run_as(run));
    }
}
