//! Finds where a job's output holds the rows that have died since the job began.
//!
//! A busy tablet loses hundreds of thousands of rows during one fold, and every query would wait while the swap looked
//! them up. So they may be looked up earlier, without the tablet's lock. They are listed in the order of their deaths,
//! so the swap has the same result however many were found early, and replicas agree (I3).

use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::File;
use silt_core::{FileId, Lsn, Position, Result};
use silt_part::index::{IndexReader, Key};

use super::files::{self, BaseFile};
use super::tombstones::Tombstones;

pub struct Copies {
    output: Vec<BaseFile>,
    /// The position of the copy of each row that has died so far. A `None` means that the job lost a row.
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
        let keys = Vec::from_iter((self.places.len()..died.len()).map(|number| Key::of(&died[number])));
        self.places.extend(files::probe(self.output.iter(), files::NOW, &keys)?.iter().map(|probe| probe.live));
        Ok(())
    }

    pub(super) fn are_in(&self, output: &[Arc<File>]) -> bool {
        self.output.iter().map(|base| &base.file).eq(output)
    }

    pub(super) fn into_places(self) -> Vec<Option<(FileId, Position)>> {
        self.places
    }
}
