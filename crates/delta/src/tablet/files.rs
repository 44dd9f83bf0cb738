//! A tablet's files, as apply sees them: an index to probe, and tombstones. It never reads their rows.

use std::sync::Arc;

use silt_core::catalog::File;
use silt_core::{Error, HashRange, JobId, Lsn, Result};
use silt_part::index::{IndexReader, head};

use super::tombstones::Tombstones;
use super::versioned::{Lifetime, VersionedCount};

#[derive(Clone)]
pub struct BaseFile {
    pub file: Arc<File>,
    index: Option<Arc<IndexReader>>,
    pub life: Lifetime,
    pub tombstones: Tombstones,
    /// How many of its tombstones a bitmap in the store covers.
    pub published: VersionedCount,
    /// The open job that has taken it.
    pub job: Option<JobId>,
    /// The leading bytes of its first and last keys, which rule out most keys without a probe.
    pub heads: (u64, u64),
    pub hashes: HashRange,
}

impl BaseFile {
    /// `tombstones` are the published ones.
    pub fn new(file: Arc<File>, index: Arc<IndexReader>, born: Lsn, tombstones: Tombstones) -> Self {
        let published = VersionedCount::new(tombstones.count());
        let heads = (head(&file.index.first_key), head(&file.index.last_key));
        let index = Some(index);
        Self { hashes: file.hashes, file, index, life: Lifetime::from(born), tombstones, published, job: None, heads }
    }

    pub fn index(&self) -> Result<&Arc<IndexReader>> {
        self.index.as_ref().ok_or_else(|| Error::retry("this copy of the tablet has let go of its key indexes"))
    }

    pub fn forget_index(&mut self) {
        self.index = None;
    }
}
