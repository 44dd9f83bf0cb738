//! Tombstones a job's copies of the rows that have died since the job began.
//!
//! A busy tablet loses hundreds of thousands of rows during one fold, and every query would wait while the swap looked
//! them up. So that may be done earlier, without the tablet's lock. They are tombstoned in the order of their deaths,
//! so the swap has the same result however many were found early, and replicas agree (I3).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use silt_core::catalog::File;
use silt_core::{Error, FileId, Lsn, Position, Result};
use silt_part::index::{IndexReader, Key};

use super::files::BaseFile;
use super::merged::MergedIndex;
use super::partition::Partition;
use super::probe::{NOW, probe};
use super::tombstones::Tombstones;
use super::versioned::Lifetime;

/// This many keys are sorted and looked up together.
const KEYS_AT_ONCE: usize = 1 << 16;

pub struct Copies {
    output: BTreeMap<FileId, BaseFile>,
    partition: Partition,
    /// How many deaths have been looked up.
    seen: usize,
    /// Whether the job lost a row. That is an error only if the job is swapped in.
    lacks_a_row: bool,
}

impl Copies {
    pub fn new(output: &[Arc<File>], indexes: &[Arc<IndexReader>]) -> Self {
        let base = |(file, index): (&Arc<File>, &Arc<IndexReader>)| {
            (file.id, BaseFile::new(file.clone(), index.clone(), Lsn::ZERO, Tombstones::none()))
        };
        let partition = Partition::new(output.iter().map(|file| file.hashes));
        Self { output: output.iter().zip(indexes).map(base).collect(), partition, seen: 0, lacks_a_row: false }
    }

    /// Looks up those of the job's dead keys that it has not seen before, and returns how many they were.
    pub fn find(&mut self, died: &imbl::Vector<Bytes>) -> Result<usize> {
        let unseen = self.seen..died.len();
        if unseen.is_empty() {
            return Ok(0);
        }
        for keys in &died.focus().narrow(unseen.clone()).into_iter().chunks(KEYS_AT_ONCE) {
            let keys = Vec::from_iter(keys.map(|key| Key::of(key)));
            for probe in probe(&self.output, &MergedIndex::default(), &self.partition, NOW, &keys)? {
                let Some((file, position)) = probe.live else {
                    self.lacks_a_row = true;
                    continue;
                };
                self.output.get_mut(&file).expect("a probe finds only these").tombstones.push(Lsn::ZERO, position)?;
            }
            self.seen += keys.len();
        }
        Ok(unseen.len())
    }

    /// Where a key's row has been copied to.
    pub(super) fn place_of(&self, key: &[u8]) -> Result<Option<(&BaseFile, Position)>> {
        let probes = probe(&self.output, &MergedIndex::default(), &self.partition, NOW, &[Key::of(key)])?;
        Ok(probes[0].live.map(|(file, position)| (&self.output[&file], position)))
    }

    pub(super) fn are_in(&self, output: &[Arc<File>]) -> bool {
        let has = |file: &Arc<File>| self.output.get(&file.id).is_some_and(|base| base.file == *file);
        self.output.len() == output.len() && output.iter().all(has)
    }

    /// The output, with its tombstones, as it is born at `lsn`.
    pub(super) fn into_files(mut self, lsn: Lsn) -> Result<BTreeMap<FileId, BaseFile>> {
        if self.lacks_a_row {
            return Err(Error::internal("a row that went in did not come out"));
        }
        for base in self.output.values_mut() {
            base.life = Lifetime::from(lsn);
            base.tombstones.date_all(lsn);
        }
        Ok(self.output)
    }
}
