//! Which parts this node has read, so that their memory is freed when they retire.
//!
//! The cache would evict them in the end. But a hot table's chunks are read hard for twenty seconds and then never
//! again, so they would first push out colder files that are still wanted, and then be written to disk for nothing.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{Lsn, PartId, TabletId};

use super::Part;

/// The catalog does not say when the delta compacts a chunk away, so one that sits unread for this many sweeps goes.
const MAX_IDLE_SWEEPS: u32 = 720;

#[derive(Default)]
pub(super) struct CachedParts(Mutex<HashMap<PartId, CachedPart>>);

struct CachedPart {
    tablet: TabletId,
    /// The first snapshot that it was read at. A fold that began later has taken it, if it is a chunk.
    alive_at: Lsn,
    idle_sweeps: u32,
}

impl CachedParts {
    pub fn touch<'a>(&self, at: Lsn, parts: impl Iterator<Item = &'a Part>) {
        let mut cached_parts = self.0.lock();
        for part in parts {
            let cached =
                cached_parts.entry(part.id).or_insert(CachedPart { tablet: part.tablet, alive_at: at, idle_sweeps: 0 });
            (cached.tablet, cached.idle_sweeps) = (part.tablet, 0);
        }
    }

    pub fn contains(&self, part: PartId) -> bool {
        self.0.lock().contains_key(&part)
    }

    /// Forgets and returns the retired parts that nobody has read since the last sweep.
    pub fn sweep(&self, catalog: &Catalog) -> HashSet<PartId> {
        let mut cached_parts = self.0.lock();
        let is_gone = |&part: &PartId, cached: &mut CachedPart| {
            cached.idle_sweeps = cached.idle_sweeps.saturating_add(1);
            cached.idle_sweeps > 1 && cached.is_retired(part, catalog)
        };
        cached_parts.extract_if(is_gone).map(|(part, _)| part).collect()
    }
}

impl CachedPart {
    fn is_retired(&self, part: PartId, catalog: &Catalog) -> bool {
        match (part, catalog.tablets.get(&self.tablet).or_else(|| self.successor(part, catalog))) {
            (PartId::File(file), _) if catalog.jobs.contains_key(&file.job) => false,
            (PartId::File(file), Some(tablet)) => !tablet.files.contains_key(&file),
            (PartId::Chunk(_), Some(tablet)) => {
                self.alive_at < tablet.folded_through || self.idle_sweeps > MAX_IDLE_SWEEPS
            }
            (_, None) => true,
        }
    }

    /// The tablet that a split handed it to. For a chunk, any of them will do.
    fn successor<'a>(&self, part: PartId, catalog: &'a Catalog) -> Option<&'a Arc<Tablet>> {
        let mut successors = catalog.tablets.values().filter(|tablet| tablet.parent == Some(self.tablet));
        match part {
            PartId::File(file) => successors.find(|tablet| tablet.files.contains_key(&file)),
            PartId::Chunk(_) => successors.next(),
        }
    }
}
