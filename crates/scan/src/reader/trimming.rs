//! Keeps a node's memory for dead rows in proportion to its own blocks, however old its files are.
//!
//! Each sweep replaces a file's cached tombstones with a smaller value that serves the same queries:
//!
//! - Once the horizon has passed a published bitmap, the order of the tombstones in it is forgotten. Only a kept checkpoint or a
//!   saved pin is older, and those read a bitmap of their own.
//! - The blocks that other nodes hold are dropped, unless a query has read them here lately.
//!
//! A query that finds too little [fetches it again](super::tails), so no answer depends on what is kept.

use std::collections::{HashMap, HashSet};

use silt_core::catalog::{Catalog, File};
use silt_core::{FileId, Lsn, PartId, TabletId};
use silt_part::BLOCK_ROWS;
use silt_store::Cached;

use super::entry::{CacheEntry, CacheItem};
use super::{Part, TableReader};

/// The blocks of files whose tombstones a node keeps, under one catalog.
pub struct OwnBlocks {
    /// It changes whenever `includes` does.
    pub version: u64,
    pub includes: IncludesBlock,
    /// All of their blocks count as well.
    pub whole_tablets: HashSet<TabletId>,
    /// Another block is kept until it has gone unread for more sweeps than this.
    pub idle_sweeps: u8,
}

type IncludesBlock = Box<dyn Fn(&Part, u32) -> bool>;
pub(super) type FindOwnBlocks = Box<dyn Fn(&Catalog) -> OwnBlocks + Send + Sync>;

/// What one sweep leaves for the next, for each file whose tombstones are in memory.
#[derive(Default)]
pub(super) struct TrimmedFiles(HashMap<FileId, TrimmedFile>);

#[derive(Default)]
struct TrimmedFile {
    /// The LSN and the count of a bitmap that the horizon has yet to pass. A busy file has a newer one by then.
    next_base: Option<(Lsn, u32)>,
    /// Whether each block is the node's own, under a version of the [`OwnBlocks`].
    own: Option<(u64, Vec<bool>)>,
}

impl TrimmedFile {
    /// How many of the file's tombstones every snapshot from the horizon on is known to have.
    fn base(&mut self, file: &File, horizon: Lsn) -> u32 {
        let latest = file.bitmap.as_ref().map(|bitmap| (bitmap.as_of, bitmap.dead));
        let passed = [latest, self.next_base].into_iter().flatten().find(|&(as_of, _)| as_of <= horizon);
        if passed.is_some() || self.next_base.is_none() {
            self.next_base = latest;
        }
        passed.map_or(0, |(_, dead)| dead)
    }

    fn own_blocks(&mut self, tablet: TabletId, file: &File, own: &OwnBlocks) -> &[bool] {
        self.own.take_if(|(version, _)| *version != own.version);
        let find = || {
            let Some(part) = Part::of_file(tablet, file, 0) else { return Vec::new() };
            (0..part.rows.div_ceil(BLOCK_ROWS)).map(|block| (own.includes)(&part, block)).collect()
        };
        &self.own.get_or_insert_with(|| (own.version, find())).1
    }
}

impl TableReader {
    /// From now on it keeps the tombstones of only these blocks. Until then it keeps those of all.
    pub fn keep_tombstones_of(&self, find: impl Fn(&Catalog) -> OwnBlocks + Send + Sync + 'static) {
        assert!(self.0.find_own_blocks.set(Box::new(find)).is_ok(), "a reader serves one node");
    }

    pub(super) fn trim_tombstones(&self, before: &mut TrimmedFiles) {
        let (catalog, prefixes) = (self.latest_catalog(), &self.0.prefixes);
        let own = self.0.find_own_blocks.get().map(|find| find(&catalog));
        let is_recent = |sweeps: Option<u8>| sweeps.zip(own.as_ref()).is_some_and(|(it, own)| it <= own.idle_sweeps);
        let (mut held, mut size_bytes) = (HashMap::new(), 0);
        for (key, entry) in prefixes.tombstones_in_memory() {
            size_bytes += entry.weight_bytes();
            let (PartId::File(file), tombstones) = (key.part, entry.into_tombstones()) else { continue };
            let is_in_use = is_recent(tombstones.note_sweep());
            if key.item == CacheItem::Tombstones {
                held.insert(file, (key, tombstones));
            } else if own.is_some() && !is_in_use {
                prefixes.forget(&key);
            }
        }
        metrics::gauge!("silt_cache_tombstone_bytes").set(size_bytes as f64);

        let mut swept = HashMap::with_capacity(held.len());
        for (tablet, file) in catalog.tablets.values().flat_map(|it| it.files.values().map(|file| (it.id, file))) {
            let Some((key, tombstones)) = held.remove(&file.id) else { continue };
            let state = swept.entry(file.id).or_insert(before.0.remove(&file.id).unwrap_or_default());
            let base = state.base(file, catalog.horizon);
            let own = own.as_ref().filter(|own| !own.whole_tablets.contains(&tablet));
            let is_own = own.map_or(&[][..], |own| state.own_blocks(tablet, file, own));
            let keep = |block, sweeps| is_own.get(block as usize) != Some(&false) || is_recent(sweeps);
            // The queries that need damaged tombstones will report them.
            if let Ok(Some(trimmed)) = tombstones.trimmed(base, keep) {
                prefixes.exchange(key, CacheEntry::Tombstones(trimmed));
            }
        }
        before.0 = swept;
    }
}
