//! Finds the rows that keys had at some LSN.
//!
//! The key map has only rows that have no tombstone. A row that has died since the LSN is found among the later
//! tombstones, which are few for a fresh snapshot. A chunk that has given up its keys must be searched row by row. That
//! may take long, so it is a step of its own, which needs no lock on the tablet.

use bytes::Bytes;
use hashbrown::HashMap;
use silt_core::{ChunkId, KeyHash, Lsn, PartId, Position, Result};
use silt_part::index::Key;

use super::DeltaTablet;
use super::chunk::{Slice, key_into};
use super::key_map::RowPointer;
use crate::Location;

/// A look-up that is under way.
pub struct Locating<'a> {
    keys: &'a [Bytes],
    at: Lsn,
    found: HashMap<&'a [u8], Option<Location>>,
    /// The key columns of the chunks that have yet to be searched.
    unsearched: Vec<(ChunkId, Vec<Slice>)>,
    /// The rows of those chunks that have one of the keys. They may be dead.
    candidates: Vec<(&'a [u8], ChunkId, Position)>,
}

impl DeltaTablet {
    /// If the result [needs a search](Locating::needs_search), call that and then [`Self::keep_live`].
    pub fn locate<'a>(&self, at: Lsn, keys: &'a [Bytes]) -> Result<Locating<'a>> {
        let snapshot = self.snapshot(at)?;
        let mut found: HashMap<&[u8], Option<Location>> = HashMap::with_capacity(keys.len());
        let mut sought = Vec::new();
        for key in keys {
            let hash = KeyHash::of(key);
            let place = self.keys.find(hash, |place| self.had_key_at(place, key, at));
            found.insert(key, place.map(|place| (PartId::Chunk(self.chunks[&place.serial()].id), place.position())));
            if place.is_none() {
                sought.push(Key::new(key, hash));
            }
        }
        let probes = snapshot.probe(&sought)?;
        let in_files = probes.iter().map(|probe| probe.live.map(|(file, row)| (PartId::File(file), row)));
        found.extend(sought.iter().map(|key| key.bytes).zip(in_files));

        let mut unsearched = Vec::new();
        let unsettled = probes.iter().any(|probe| probe.live.is_none());
        for chunk in snapshot.chunks().filter(|_| unsettled) {
            let rows = chunk.rows.at(at);
            if chunk.keys.is_empty() {
                unsearched.push((chunk.id, chunk.key_columns(rows, &self.schema)));
                continue;
            }
            for &position in chunk.tombstones.since(at).iter().filter(|position| position.0 < rows) {
                if let Some(location) = found.get_mut(chunk.keys.get(position)) {
                    *location = Some((PartId::Chunk(chunk.id), position));
                }
            }
        }
        Ok(Locating { keys, at, found, unsearched, candidates: Vec::new() })
    }

    /// Accepts those rows that the search found which were live.
    pub fn keep_live(&self, locating: &mut Locating<'_>) -> Result<()> {
        self.snapshot(locating.at)?;
        for rows in locating.candidates.chunk_by(|a, b| a.1 == b.1) {
            let is_dead = self.chunks[&rows[0].1.serial].tombstones.dead_at(locating.at);
            for &(key, chunk, position) in rows.iter().filter(|&&(.., position)| !is_dead(position)) {
                locating.found.insert(key, Some((PartId::Chunk(chunk), position)));
            }
        }
        Ok(())
    }

    fn had_key_at(&self, place: RowPointer, key: &[u8], at: Lsn) -> bool {
        self.chunks.get(&place.serial()).is_some_and(|chunk| {
            let was_there = chunk.life.contains(at) && place.position().0 < chunk.rows.at(at);
            was_there && !chunk.keys.is_empty() && chunk.keys.get(place.position()) == key
        })
    }
}

impl Locating<'_> {
    pub fn needs_search(&self) -> bool {
        !self.unsearched.is_empty() && self.found.values().any(Option::is_none)
    }

    /// It blocks.
    pub fn search(&mut self) -> Result<()> {
        let mut key = Vec::new();
        for (chunk, slices) in std::mem::take(&mut self.unsearched) {
            let columns = slices.into_iter().map(Slice::load).collect::<Result<Vec<_>>>()?;
            for row in 0..columns.first().map_or(0, |column| column.len()) {
                key_into(columns.iter(), row, &mut key);
                if let Some((&key, _)) = self.found.get_key_value(&key[..]) {
                    self.candidates.push((key, chunk, Position(row as u32)));
                }
            }
        }
        Ok(())
    }

    /// One for each key, in order.
    pub fn locations(&self) -> Vec<Option<Location>> {
        self.keys.iter().map(|key| self.found[&key[..]]).collect()
    }
}
