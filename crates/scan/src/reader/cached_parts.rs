//! Tracks which parts this node has read, so that they can be evicted from the cache when a rewrite retires them.
//!
//! The cache would evict them in the end. But a busy table's chunks are read heavily for twenty seconds and then never
//! again, so they would first push out colder files that are still needed, and then be written to disk for nothing.
//!
//! A mistake here costs only a fetch: no answer depends on it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{Lsn, PartId, TabletId};

use super::Part;

/// A chunk that goes unread for this many sweeps is evicted, because the catalog does not say when the delta has
/// compacted one away.
const MAX_IDLE_SWEEPS: u32 = 720;

#[derive(Default)]
pub(super) struct CachedParts(Mutex<HashMap<PartId, CachedPart>>);

struct CachedPart {
    tablet: TabletId,
    /// The first snapshot at which it was read. If it is a chunk, any fold through a later LSN has retired it.
    alive_at: Lsn,
    idle_sweeps: u32,
}

impl CachedParts {
    pub fn touch<'a>(&self, at: Lsn, parts: impl Iterator<Item = &'a Part>) {
        let mut cached_parts = self.0.lock();
        for part in parts {
            let cached =
                cached_parts.entry(part.id).or_insert(CachedPart { tablet: part.tablet, alive_at: at, idle_sweeps: 0 });
            cached.tablet = part.tablet;
            cached.idle_sweeps = 0;
        }
    }

    pub fn contains(&self, part: PartId) -> bool {
        self.0.lock().contains_key(&part)
    }

    pub fn all(&self) -> hashbrown::HashSet<PartId> {
        self.0.lock().keys().copied().collect()
    }

    /// Forgets and returns the retired parts that nobody has read since the last sweep.
    pub fn sweep(&self, catalog: &Catalog) -> HashSet<PartId> {
        let mut cached_parts = self.0.lock();
        for cached in cached_parts.values_mut() {
            cached.idle_sweeps = cached.idle_sweeps.saturating_add(1);
        }
        let is_gone =
            |&part: &PartId, cached: &mut CachedPart| cached.idle_sweeps > 1 && cached.is_retired(part, catalog);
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

    /// The tablet that took the part over when its own tablet was split. For a chunk, any child of that tablet will do.
    fn successor<'a>(&self, part: PartId, catalog: &'a Catalog) -> Option<&'a Arc<Tablet>> {
        let mut successors = catalog.tablets.values().filter(|tablet| tablet.parent == Some(self.tablet));
        match part {
            PartId::File(file) => successors.find(|tablet| tablet.files.contains_key(&file)),
            PartId::Chunk(_) => successors.next(),
        }
    }
}
