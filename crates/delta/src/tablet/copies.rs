//! Where a job's output holds the rows that have died since the job began.
//!
//! A busy tablet loses hundreds of thousands of rows during one fold, and every query would wait while the swap looked
//! them up. So they may be found ahead of it, without the tablet's lock. They are listed in the order of their deaths,
//! so the swap does the same however many were found ahead, and replicas agree (I3).

use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::File;
use silt_core::{FileId, KeyHash, Lsn, Position, Result};
use silt_part::index::IndexReader;

use super::files::{self, BaseFile, Probe};
use super::tombstones::Tombstones;

pub struct Copies {
    output: Vec<BaseFile>,
    /// One for each death so far. None is missing unless the job is wrong.
    places: Vec<Option<(FileId, Position)>>,
}

impl Copies {
    pub fn new(output: &[Arc<File>], indexes: &[Arc<IndexReader>]) -> Self {
        let base = |(file, index): (&Arc<File>, &Arc<IndexReader>)| {
            BaseFile::new(file.clone(), index.clone(), Lsn::ZERO, Tombstones::none())
        };
        Self { output: output.iter().zip(indexes).map(base).collect(), places: Vec::new() }
    }

    /// Looks up those of the job's dead keys that it has not seen before.
    pub fn find(&mut self, died: &imbl::Vector<Bytes>) -> Result<()> {
        let keys = (self.places.len()..died.len()).map(|number| &died[number]);
        // In key order, so that each page is read once even if there is no room to keep it.
        let mut sorted = Vec::from_iter(keys.map(|key| Probe::new(key, KeyHash::of(key))).zip(self.places.len()..));
        sorted.sort_unstable_by_key(|(probe, _)| (probe.head, probe.key));
        let (mut probes, numbers): (Vec<_>, Vec<_>) = sorted.into_iter().unzip();
        files::probe(self.output.iter(), files::NOW, &mut probes)?;
        self.places.resize(self.places.len() + probes.len(), None);
        numbers.into_iter().zip(probes).for_each(|(number, probe)| self.places[number] = probe.live);
        Ok(())
    }

    pub(super) fn are_in(&self, output: &[Arc<File>]) -> bool {
        self.output.iter().map(|base| &base.file).eq(output)
    }

    pub(super) fn into_places(self) -> Vec<Option<(FileId, Position)>> {
        self.places
    }
}
