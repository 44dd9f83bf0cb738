//! Merging sorted runs, a piece of each at a time, into the blocks of each cell.
//!
//! The run whose piece ends first says how far it is safe to go. Everything up to there is taken from every run and
//! sorted, and that run then needs its next piece:
//!
//! ```text
//! run 0   [1 4 6] [9 …        the bound is 6:   1 2 3 4 5 6  go out,
//! run 1   [2 3 8] [12 …                         run 0 is refilled
//! run 2   [5 7]                                 (a run's last piece bounds nothing)
//! ```
//!
//! Every entry of every piece goes out exactly once, whatever their order. So a run that is not sorted, because its
//! file was written under another `order_by`, makes for a file that prunes badly, and nothing worse.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::{HashRange, KeyHash};
use silt_part::BLOCK_ROWS;

use super::piece::{Entry, Piece};

pub(super) struct Merge {
    runs: Vec<Option<Cursor>>,
    cells: Vec<HashRange>,
    /// The block that each cell is filling.
    filling: Vec<Block>,
    block_bytes: u64,
}

struct Cursor {
    piece: Arc<Piece>,
    taken: usize,
    is_last: bool,
}

/// The rows of one output block, still where they were read.
#[derive(Default)]
pub(super) struct Block {
    pub cell: usize,
    pub pieces: Vec<Arc<Piece>>,
    /// An index into `pieces`, and a row there.
    pub picks: Vec<(u32, u32)>,
    pub plain_bytes: u64,
}

impl Merge {
    pub fn new(runs: usize, cells: Vec<HashRange>, block_bytes: u64) -> Self {
        let filling = (0..cells.len()).map(|cell| Block { cell, ..Block::default() }).collect();
        Self { runs: (0..runs).map(|_| None).collect(), cells, filling, block_bytes }
    }

    /// The runs that need a piece before the next [`Self::step`]. None do when the merge is over.
    pub fn starved(&self) -> Vec<usize> {
        let is_spent = |cursor: &Cursor| !cursor.is_last && cursor.rest().is_empty();
        self.runs.iter().positions(|run| run.as_ref().is_none_or(is_spent)).collect()
    }

    pub fn feed(&mut self, run: usize, piece: Piece, is_last: bool) {
        self.runs[run] = Some(Cursor { piece: Arc::new(piece), taken: 0, is_last });
    }

    /// Goes as far as is safe, and returns the blocks that this filled. The last step returns the short ones too.
    pub fn step(&mut self) -> Vec<Block> {
        if !self.starved().is_empty() {
            return Vec::new();
        }
        let pieces = self.runs.iter().flatten().map(|cursor| cursor.piece.clone()).collect_vec();
        let unfinished = self.runs.iter().flatten().zip(&pieces).filter(|(cursor, _)| !cursor.is_last);
        let bound = unfinished.filter_map(|(_, piece)| Some(piece.sort_key(piece.entries.last()?.row))).min();

        let mut entries = Vec::new();
        for (cursor, piece) in self.runs.iter_mut().flatten().zip(0..) {
            let is_due = |entry: &Entry| bound.is_none_or(|bound| cursor.piece.sort_key(entry.row) <= bound);
            let due = cursor.rest().partition_point(is_due);
            entries.extend(cursor.rest()[..due].iter().map(|entry| entry.of_piece(piece)));
            cursor.taken += due;
        }
        // The stable sort finds the runs, and only merges them.
        entries.sort_by(|a, b| a.compare(b, || (&pieces[a.piece as usize], &pieces[b.piece as usize])));

        let mut blocks = self.deal(&pieces, &entries);
        if bound.is_none() {
            blocks.extend(self.filling.drain(..).filter(|block| !block.picks.is_empty()));
        }
        blocks
    }

    fn deal(&mut self, pieces: &[Arc<Piece>], entries: &[Entry]) -> Vec<Block> {
        let mut full = Vec::new();
        // For each cell, what its block calls each piece.
        let mut slots = vec![vec![None; pieces.len()]; self.cells.len()];
        for entry in entries {
            let piece = &pieces[entry.piece as usize];
            let cell = if self.cells.len() == 1 { 0 } else { cell_of(&self.cells, piece.key(entry.row)) };
            let block = &mut self.filling[cell];
            let slot = *slots[cell][entry.piece as usize].get_or_insert_with(|| block.slot_of(piece));
            block.picks.push((slot, entry.row));
            block.plain_bytes += piece.plain_bytes(entry.row);
            if block.picks.len() == BLOCK_ROWS as usize || block.plain_bytes >= self.block_bytes {
                full.push(std::mem::replace(block, Block { cell, ..Block::default() }));
                slots[cell].fill(None);
            }
        }
        full
    }
}

/// Which of a tablet's cells holds one of its keys.
pub(super) fn cell_of(cells: &[HashRange], key: &[u8]) -> usize {
    let hash = KeyHash::of(key);
    cells.partition_point(|cell| cell.last < hash).min(cells.len() - 1)
}

impl Cursor {
    fn rest(&self) -> &[Entry] {
        &self.piece.entries[self.taken..]
    }
}

impl Block {
    fn slot_of(&mut self, piece: &Arc<Piece>) -> u32 {
        let known = self.pieces.iter().position(|ours| Arc::ptr_eq(ours, piece));
        known.unwrap_or_else(|| {
            self.pieces.push(piece.clone());
            self.pieces.len() - 1
        }) as u32
    }
}
