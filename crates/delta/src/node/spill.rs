//! Local files for what does not fit in memory. None outlives its owner, and none is trusted after a restart.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use silt_core::{Error, Result};
use silt_host::disk::DiskFile;
use silt_host::{ByteBudget, Disk, Reservation};

use super::cold_reads::ColdReads;
use crate::tablet::{LevelFile, PageFile};

const PREFIX: &str = "spill-";

/// Every call blocks.
pub struct Scratch {
    disk: Arc<dyn Disk>,
    pub cold_reads: Arc<ColdReads>,
    next_id: AtomicU64,
    stored: ByteBudget,
}

impl Scratch {
    pub fn new(disk: Arc<dyn Disk>, random: u64) -> Self {
        Self { disk, cold_reads: Arc::default(), next_id: AtomicU64::new(random >> 1), stored: ByteBudget::default() }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored.used_bytes()
    }

    pub fn remove_leftovers(&self) {
        let names = self.disk.list().unwrap_or_default();
        names.iter().filter(|name| name.starts_with(PREFIX)).for_each(|name| self.remove(name));
    }

    /// The bytes must carry their own checksums.
    pub fn write(self: &Arc<Self>, bytes: &[u8]) -> Result<SpillFile> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let file = SpillFile { scratch: self.clone(), id, stored: self.stored.reserve(bytes.len() as u64) };
        self.disk.create(&file.name())?.spill_at(0, bytes)?;
        metrics::counter!("silt_delta_spilled_bytes_total").increment(bytes.len() as u64);
        Ok(file)
    }

    pub fn page_file(self: &Arc<Self>) -> Result<Arc<dyn PageFile>> {
        Ok(Arc::new(self.write(&[])?))
    }

    pub fn level_file(self: &Arc<Self>) -> Result<Box<dyn LevelFile>> {
        Ok(Box::new(self.write(&[])?))
    }

    fn remove(&self, name: &str) {
        if let Err(error) = self.disk.remove(name) {
            tracing::warn!(name, %error, "cannot remove a spill file");
        }
    }
}

/// It is opened for each read, because there may be many thousands.
pub struct SpillFile {
    scratch: Arc<Scratch>,
    id: u64,
    stored: Reservation,
}

impl SpillFile {
    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0..self.stored.bytes())
    }

    pub fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        Ok(self.read_each(&[bytes])?.remove(0))
    }

    pub fn open(&self) -> Result<Arc<dyn DiskFile>> {
        self.scratch.disk.open(&self.name()).map_err(|error| self.lost(&error))?.ok_or_else(|| self.lost(&"gone"))
    }

    pub fn lost(&self, why: &dyn std::fmt::Display) -> Error {
        Error::corrupt(format!("{}: {why}", self.name()))
    }

    pub fn size_bytes(&self) -> u64 {
        self.stored.bytes()
    }

    fn spill_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let gone = || Error::corrupt(format!("{} is gone", self.name()));
        Ok(self.scratch.disk.open(&self.name())?.ok_or_else(gone)?.spill_at(offset, bytes)?)
    }

    fn name(&self) -> String {
        format!("{PREFIX}{:016x}", self.id)
    }
}

impl PageFile for SpillFile {
    fn read_at(&self, offset: u64, len: u64) -> Result<Vec<u8>> {
        metrics::counter!("silt_delta_dead_pages_read_total").increment(1);
        self.read(offset..offset + len)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.spill_at(offset, bytes)
    }
}

impl LevelFile for SpillFile {
    fn serial(&self) -> u64 {
        self.id
    }

    fn append(&self, bytes: &[u8]) -> Result<()> {
        self.spill_at(self.stored.bytes(), bytes)?;
        self.stored.grow(bytes.len() as u64);
        metrics::counter!("silt_delta_merged_index_written_bytes_total").increment(bytes.len() as u64);
        Ok(())
    }

    fn read_each(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        let file = self.open()?;
        if ranges.len() > 1 && self.scratch.cold_reads.are_likely() {
            ranges.iter().for_each(|bytes| file.will_read(bytes.clone()));
        }
        let read = |bytes: &Range<u64>| file.read_at(bytes.start, (bytes.end - bytes.start) as usize);
        ranges.iter().map(|bytes| read(bytes).map_err(|error| self.lost(&error))).collect()
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.scratch.remove(&self.name());
    }
}
