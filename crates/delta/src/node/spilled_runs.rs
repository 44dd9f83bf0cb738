//! Keeps the chunks' columns within their memory, by moving runs of rows to local disk.
//!
//! A run's file has its columns as they are encoded for the network. A scan reads a whole column, which has a checksum of its own. A
//! look-up or a partial update [picks](Vector::decode_rows) its rows out of the *pages* that have them, so its cost does not depend on
//! the size of the run. The pages' checksums stay in memory, at a thousandth of the file's size.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use quick_cache::sync::Cache;
use silt_core::Result;
use silt_host::disk::DiskFile;
use silt_part::Vector;

use super::spill::{Scratch, SpillFile};
use crate::tablet::{ChunkMemory, LevelFile, SpilledColumns};

const OFFSET_BYTES: usize = 8;
const PAGE_BYTES: usize = 4096;

/// Pages that were read back, by the serial of their file and their number.
type PageCache = Cache<(u64, usize), Arc<Vec<u8>>>;

/// How much the chunks' columns hold in memory. Upkeep counts it, and growing tablets keep it up to date in between.
pub struct ResidentChunks {
    scratch: Arc<Scratch>,
    pages: Arc<PageCache>,
    limit_bytes: u64,
    size_bytes: AtomicI64,
    /// How much the chunks must grow before a tablet tries again to spill its own. A run is encoded before the disk can
    /// refuse it, and to do that at every small write would all but stop the node.
    backoff_bytes: AtomicI64,
}

impl ResidentChunks {
    pub fn new(scratch: Arc<Scratch>, limit_bytes: u64, cache_bytes: u64) -> Self {
        let pages = Arc::new(PageCache::new(cache_bytes as usize / PAGE_BYTES));
        Self { scratch, pages, limit_bytes, size_bytes: AtomicI64::new(0), backoff_bytes: AtomicI64::new(0) }
    }

    pub fn size_bytes(&self) -> i64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Replaces the figure from before a count with what that found. What tablets noted during the count is kept.
    pub fn correct(&self, before_bytes: i64, counted_bytes: u64) {
        self.size_bytes.fetch_add(counted_bytes as i64 - before_bytes, Ordering::Relaxed);
    }

    /// The file begins with the offsets of the columns. A wide table's would take much memory, once for each run.
    fn write_run(&self, vectors: &[Vector]) -> Result<Arc<dyn SpilledColumns>> {
        let mut bytes = vec![0; OFFSET_BYTES * (vectors.len() + 1)];
        for column in 0..=vectors.len() {
            let start = bytes.len() as u64;
            bytes[OFFSET_BYTES * column..][..OFFSET_BYTES].copy_from_slice(&start.to_le_bytes());
            vectors.get(column).inspect(|vector| vector.encode(&mut bytes));
        }
        let file = self.scratch.write(&bytes)?;
        let checksums = bytes.chunks(PAGE_BYTES).map(crc32fast::hash).collect();
        Ok(Arc::new(SpilledChunkRun { file, checksums, pages: self.pages.clone() }))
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
        let spilled = self.write_run(vectors);
        let wasted_bytes = if spilled.is_ok() { 0 } else { vectors.iter().map(Vector::size_bytes).sum() };
        self.backoff_bytes.store(wasted_bytes as i64, Ordering::Relaxed);
        spilled
    }
}

struct SpilledChunkRun {
    file: SpillFile,
    checksums: Box<[u32]>,
    pages: Arc<PageCache>,
}

impl SpilledColumns for SpilledChunkRun {
    fn read(&self, column: usize) -> Result<Vector> {
        let bytes = PageReader::new(self).bytes_of(column)?;
        Vector::decode(&self.file.read(bytes.start as u64..bytes.end as u64)?)
    }

    fn pick(&self, columns: &[usize], rows: &[u32]) -> Result<Vec<Vector>> {
        let mut reader = PageReader::new(self);
        columns.iter().map(|&column| reader.pick(column, rows)).collect()
    }
}

/// Reads any bytes of a run's file, and checks them. It opens the file only for a page that is not cached.
struct PageReader<'a> {
    run: &'a SpilledChunkRun,
    opened: Option<Arc<dyn DiskFile>>,
    last_page: Option<(usize, Arc<Vec<u8>>)>,
}

impl<'a> PageReader<'a> {
    fn new(run: &'a SpilledChunkRun) -> Self {
        Self { run, opened: None, last_page: None }
    }

    fn pick(&mut self, column: usize, rows: &[u32]) -> Result<Vector> {
        let (all, mut failure) = (self.bytes_of(column)?, None);
        let picked = Vector::decode_rows(all.len(), rows, |bytes, out| {
            failure = self.copy(all.start + bytes.start..all.start + bytes.end, out).err();
            failure.is_none().then_some(())
        });
        picked.ok_or_else(|| failure.unwrap_or_else(|| self.run.file.lost(&"a column is malformed")))
    }

    fn bytes_of(&mut self, column: usize) -> Result<Range<usize>> {
        let mut bytes = Vec::new();
        self.copy(OFFSET_BYTES * column..OFFSET_BYTES * (column + 2), &mut bytes)?;
        let offsets = bytes.as_chunks().0;
        Ok(u64::from_le_bytes(offsets[0]) as usize..u64::from_le_bytes(offsets[1]) as usize)
    }

    fn copy(&mut self, mut bytes: Range<usize>, out: &mut Vec<u8>) -> Result<()> {
        while !bytes.is_empty() {
            let rest = &self.page(bytes.start / PAGE_BYTES)?[bytes.start % PAGE_BYTES..];
            let taken = &rest[..rest.len().min(bytes.len())];
            assert!(!taken.is_empty(), "checked offsets lie within their file");
            out.extend_from_slice(taken);
            bytes.start += taken.len();
        }
        Ok(())
    }

    fn page(&mut self, number: usize) -> Result<&[u8]> {
        let page = match self.last_page.take() {
            Some((last, page)) if last == number => page,
            _ => self.run.pages.get(&(self.run.file.serial(), number)).map_or_else(|| self.load(number), Ok)?,
        };
        Ok(&self.last_page.insert((number, page)).1)
    }

    fn load(&mut self, number: usize) -> Result<Arc<Vec<u8>>> {
        let SpilledChunkRun { file, checksums, pages } = self.run;
        let opened = match &self.opened {
            Some(opened) => opened,
            None => self.opened.insert(file.open()?),
        };
        let start = (number * PAGE_BYTES) as u64;
        let page = opened.read_at(start, PAGE_BYTES.min((file.size_bytes() - start) as usize));
        let page = Arc::new(page.map_err(|error| file.lost(&error))?);
        if crc32fast::hash(&page) != checksums[number] {
            return Err(file.lost(&"a page fails its checksum"));
        }
        pages.insert((file.serial(), number), page.clone());
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Datum};
    use silt_host::Disk;
    use silt_host::disk::Folder;

    use super::*;

    #[test]
    fn a_refused_spill_is_tried_again_only_once_the_chunks_have_grown_by_as_much() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        folder.close().unwrap();
        let scratch = Scratch::new(disk, 0);
        let memory = ResidentChunks::new(Arc::new(scratch), 0, 0);
        let run = [Vector::from_datums(Class::Int, (0..1000).map(Datum::Int))];
        let run_bytes = run[0].size_bytes() as u64;

        memory.note(0, run_bytes);
        assert!(memory.is_exhausted() && memory.spill(&run).is_err());
        memory.note(run_bytes, 2 * run_bytes - 1);
        assert!(!memory.is_exhausted());
        memory.note(2 * run_bytes - 1, 2 * run_bytes);
        assert!(memory.is_exhausted());
    }

    #[test]
    fn picking_a_row_reads_only_its_own_pages_and_notices_damage_to_them() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        let memory = ResidentChunks::new(Arc::new(Scratch::new(disk.clone(), 0)), 0, 0);
        let texts = Vec::from_iter((0..1000).map(|row| format!("<{row:0998}>")));
        let run = [
            Vector::from_datums(Class::Int, (0..1000).map(Datum::Int)),
            Vector::from_datums(Class::Bytes, texts.iter().map(|text| Datum::Bytes(text.as_bytes()))),
        ];
        let spilled = memory.spill(&run).unwrap();
        assert_eq!(spilled.read(1).unwrap(), run[1]);

        let name = disk.list().unwrap().remove(0);
        let bytes = disk.read(&name).unwrap().unwrap();
        let damaged = bytes.windows(1000).position(|window| window == texts[500].as_bytes()).unwrap();
        disk.open(&name).unwrap().unwrap().write_at(damaged as u64, b"x").unwrap();
        let rows = [0, 490, 510, 999];
        assert_eq!(spilled.pick(&[1, 0], &rows).unwrap(), [run[1].take(&rows), run[0].take(&rows)]);
        for refusal in [spilled.pick(&[1], &[500]).unwrap_err(), spilled.read(1).unwrap_err()] {
            assert_eq!(refusal.kind, silt_core::ErrorKind::Corrupt);
        }
    }
}
