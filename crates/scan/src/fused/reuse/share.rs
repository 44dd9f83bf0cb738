//! What upkeep knows of the files of one table that this node is given to read: its **share**.
//!
//! It learns of them only from queries, so it needs no snapshot, no roster and no call to the delta. The catalog says which are gone.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use silt_core::PartId;
use silt_core::catalog::{Catalog, Table};
use tokio::time::Instant;

use super::cost::{FileOutlook, RowRate};
use super::demands::FileSighting;
use super::rows::{FileAt, RowRanges};
use crate::reader::Part;

/// Until a file has been watched for this long, nothing is known of how fast its rows die.
const MIN_WATCHED_SECONDS: f64 = 0.2;
/// How long files are taken to last, until some have been seen to retire.
const GUESSED_LIFE_SECONDS: f64 = 600.0;

#[derive(Default)]
pub struct TableShare {
    pub files: BTreeMap<PartId, SeenFile>,
    /// How long the files that have retired were seen for.
    life_seconds: RowRate,
}

pub struct SeenFile {
    /// At the latest snapshot that any query has read it at.
    pub part: Arc<Part>,
    /// The same with its tombstones, unless no summary has had a use for them.
    pub latest: Option<FileAt>,
    /// What this node was given of it, by the query that had the most files. Smaller ones may have been another node's work.
    pub given: RowRanges,
    given_among: usize,
    pub first_seen: Instant,
    first_dead: u32,
    last_seen: Instant,
}

impl TableShare {
    /// Returns the files that have retired. One that the catalog has yet to list is forgotten too, until it is seen again.
    pub fn update(&mut self, sightings: &[Arc<FileSighting>], catalog: &Catalog, table: &Table) -> Vec<PartId> {
        let listed = catalog.tablets_of(table).flat_map(|tablet| tablet.files.keys().copied().map(PartId::File));
        let listed = HashSet::<_>::from_iter(listed);
        for sighting in sightings {
            for (file, given) in sighting.files.iter().filter(|(file, _)| listed.contains(&file.part.id)) {
                self.note(file, given, sighting);
            }
        }
        let retired = Vec::from_iter(self.files.extract_if(.., |id, _| !listed.contains(id)));
        for (_, file) in &retired {
            self.life_seconds.observe(file.age_seconds() * file.given.rows() as f64, file.given.rows());
        }
        retired.into_iter().map(|(id, _)| id).collect()
    }

    fn note(&mut self, file: &FileAt, given: &RowRanges, sighting: &FileSighting) {
        let seen = self.files.entry(file.part.id).or_insert_with(|| SeenFile {
            part: file.part.clone(),
            latest: None,
            given: RowRanges::default(),
            given_among: 0,
            first_seen: sighting.when,
            first_dead: file.part.dead,
            last_seen: sighting.when,
        });
        if file.part.dead >= seen.part.dead {
            (seen.part, seen.latest) = (file.part.clone(), Some(file.clone()));
            seen.last_seen = seen.last_seen.max(sighting.when);
        }
        if sighting.files.len() > seen.given_among {
            (seen.given, seen.given_among) = (given.clone(), sighting.files.len());
        }
    }

    /// A file that has outlived the others is expected to last as long again.
    pub fn outlook(&self, file: &SeenFile) -> Option<FileOutlook> {
        let watched = Some(file.last_seen.duration_since(file.first_seen).as_secs_f64());
        let watched = watched.filter(|&seconds| seconds >= MIN_WATCHED_SECONDS)?;
        Some(FileOutlook {
            seconds_left: file.age_seconds().max(self.life_seconds.get().unwrap_or(GUESSED_LIFE_SECONDS)),
            death_rate: f64::from(file.part.dead - file.first_dead) / f64::from(file.part.rows) / watched,
        })
    }

    /// Tombstones are counted in full, though the reader's cache usually shares them.
    pub fn size_bytes(&self) -> u64 {
        let tombstones = self.files.values().flat_map(|file| &file.latest).map(|it| it.tombstones.size_bytes());
        (self.files.len() * size_of::<SeenFile>() + tombstones.sum::<usize>()) as u64
    }
}

impl SeenFile {
    fn age_seconds(&self) -> f64 {
        self.first_seen.elapsed().as_secs_f64()
    }
}
