//! Local files for what does not fit in memory. None outlives its owner, and none is trusted after a restart.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_core::{Error, Result};
use silt_host::{ByteBudget, Disk, Host, Reservation};
use silt_part::Vector;

use super::cold_reads::ColdReads;
use crate::tablet::{ChunkMemory, LevelFile, PageFile, SpilledColumns, VECTOR_OVERHEAD_BYTES};

const PREFIX: &str = "spill-";
const OFFSET_BYTES: usize = 8;
/// The cache divides itself into shards by this, and a shard must have room for the widest column.
const TYPICAL_COLUMN_BYTES: u64 = 1 << 20;

/// Every call blocks.
pub struct Scratch {
    disk: Arc<dyn Disk>,
    pub cold_reads: Arc<ColdReads>,
    next_id: AtomicU64,
    stored: ByteBudget,
    /// Columns that were read back, by file and number. A partial update of a spilled row needs all of its chunk's.
    columns: Cache<(u64, usize), Vector, VectorBytes>,
}

#[derive(Clone)]
struct VectorBytes;

impl Weighter<(u64, usize), Vector> for VectorBytes {
    fn weight(&self, _: &(u64, usize), vector: &Vector) -> u64 {
        vector.size_bytes() as u64 + VECTOR_OVERHEAD_BYTES
    }
}

impl Scratch {
    pub fn new(host: &Host, cache_bytes: u64) -> Self {
        let columns =
            Cache::with_weighter((cache_bytes / TYPICAL_COLUMN_BYTES).max(1) as usize, cache_bytes, VectorBytes);
        Self {
            disk: host.disk.clone(),
            cold_reads: Arc::default(),
            next_id: AtomicU64::new(host.random.next_u64() >> 1),
            stored: ByteBudget::default(),
            columns,
        }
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

    /// The file begins with the offsets of the columns. A wide table's would take much memory, once for each run.
    fn write_chunk(self: &Arc<Self>, vectors: &[Vector]) -> Result<Arc<dyn SpilledColumns>> {
        let mut bytes = vec![0; OFFSET_BYTES * (vectors.len() + 1)];
        for column in 0..=vectors.len() {
            let start = bytes.len() as u64;
            bytes[OFFSET_BYTES * column..][..OFFSET_BYTES].copy_from_slice(&start.to_le_bytes());
            vectors.get(column).inspect(|vector| vector.encode(&mut bytes));
        }
        Ok(Arc::new(SpilledChunk { file: self.write(&bytes)?, columns: vectors.len() }))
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

/// How much the chunks' columns hold in memory. Upkeep counts it, and growing tablets keep it up to date in between.
pub struct ResidentChunks {
    scratch: Arc<Scratch>,
    limit_bytes: u64,
    size_bytes: AtomicI64,
    /// How much the chunks must grow before a tablet tries again to spill its own. A run is encoded before the disk can
    /// refuse it, and to do that at every small write would all but stop the node.
    backoff_bytes: AtomicI64,
}

impl ResidentChunks {
    pub fn new(scratch: Arc<Scratch>, limit_bytes: u64) -> Self {
        Self { scratch, limit_bytes, size_bytes: AtomicI64::new(0), backoff_bytes: AtomicI64::new(0) }
    }

    pub fn size_bytes(&self) -> i64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Replaces the figure from before a count with what that found. What tablets noted during the count is kept.
    pub fn correct(&self, before_bytes: i64, counted_bytes: u64) {
        self.size_bytes.fetch_add(counted_bytes as i64 - before_bytes, Ordering::Relaxed);
    }
}

impl ChunkMemory for ResidentChunks {
    fn note(&self, before_bytes: u64, after_bytes: u64) {
        self.correct(before_bytes as i64, after_bytes);
        if self.backoff_bytes.load(Ordering::Relaxed) > 0 {
            self.backoff_bytes.fetch_sub(after_bytes.saturating_sub(before_bytes) as i64, Ordering::Relaxed);
        }
    }

    fn is_exhausted(&self) -> bool {
        self.size_bytes().max(0) as u64 > self.limit_bytes.saturating_add(self.limit_bytes / 4)
            && self.backoff_bytes.load(Ordering::Relaxed) <= 0
    }

    fn spill(&self, vectors: &[Vector]) -> Result<Arc<dyn SpilledColumns>> {
        let spilled = self.scratch.write_chunk(vectors);
        let wasted_bytes = if spilled.is_ok() { 0 } else { vectors.iter().map(Vector::size_bytes).sum() };
        self.backoff_bytes.store(wasted_bytes as i64, Ordering::Relaxed);
        spilled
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

    fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        Ok(self.read_each(&[bytes])?.remove(0))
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
        let lost = |why: &dyn std::fmt::Display| Error::corrupt(format!("{}: {why}", self.name()));
        let file = self.scratch.disk.open(&self.name()).map_err(|error| lost(&error))?.ok_or_else(|| lost(&"gone"))?;
        if ranges.len() > 1 && self.scratch.cold_reads.are_likely() {
            ranges.iter().for_each(|bytes| file.will_read(bytes.clone()));
        }
        let read = |bytes: &Range<u64>| file.read_at(bytes.start, (bytes.end - bytes.start) as usize);
        ranges.iter().map(|bytes| read(bytes).map_err(|error| lost(&error))).collect()
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.scratch.remove(&self.name());
    }
}

struct SpilledChunk {
    file: SpillFile,
    columns: usize,
}

impl SpilledChunk {
    fn load(&self, column: usize) -> Result<Vector> {
        let at = (OFFSET_BYTES * column) as u64;
        let offsets = self.file.read(at..at + 2 * OFFSET_BYTES as u64)?;
        match Vec::from_iter(offsets.as_chunks().0.iter().map(|&offset| u64::from_le_bytes(offset)))[..] {
            // Wrong offsets that pass this fail the vector's checksum.
            [start, end] if start <= end && end <= self.file.stored.bytes() => {
                Vector::decode(&self.file.read(start..end)?)
            }
            _ => Err(Error::corrupt(format!("{} has damaged offsets", self.file.name()))),
        }
    }
}

impl SpilledColumns for SpilledChunk {
    fn read(&self, column: usize) -> Result<Vector> {
        self.file.scratch.columns.get_or_insert_with(&(self.file.id, column), || self.load(column))
    }
}

impl Drop for SpilledChunk {
    fn drop(&mut self) {
        (0..self.columns).for_each(|column| drop(self.file.scratch.columns.remove(&(self.file.id, column))));
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Datum};
    use silt_host::disk::Folder;

    use super::*;

    #[test]
    fn a_refused_spill_is_tried_again_only_once_the_chunks_have_grown_by_as_much() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        folder.close().unwrap();
        let scratch = Scratch {
            disk,
            cold_reads: Arc::default(),
            next_id: AtomicU64::new(0),
            stored: ByteBudget::default(),
            columns: Cache::with_weighter(1, 1, VectorBytes),
        };
        let memory = ResidentChunks::new(Arc::new(scratch), 0);
        let run = [Vector::from_datums(Class::Int, (0..1000).map(Datum::Int))];
        let run_bytes = run[0].size_bytes() as u64;

        memory.note(0, run_bytes);
        assert!(memory.is_exhausted() && memory.spill(&run).is_err());
        memory.note(run_bytes, 2 * run_bytes - 1);
        assert!(!memory.is_exhausted());
        memory.note(2 * run_bytes - 1, 2 * run_bytes);
        assert!(memory.is_exhausted());
    }
}
