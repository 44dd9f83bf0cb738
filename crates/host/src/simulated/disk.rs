//! A simulated disk that guarantees no more than a real one: a crash loses a random fraction of what was not synced.

use std::collections::BTreeMap;
use std::io::{Error, ErrorKind, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::Random;
use crate::disk::{Disk, DiskFile};

/// Each sector of an unsynced write survives a crash, or not, by itself.
const SECTOR_BYTES: usize = 512;

/// Clones share one disk.
#[derive(Clone)]
pub struct MemoryDisk {
    names: Arc<Mutex<Names>>,
    faults: Arc<DiskFaults>,
    random: Random,
}

type Files = BTreeMap<String, Arc<MemoryFile>>;

#[derive(Default)]
struct Names {
    present: Files,
    synced: Files,
}

#[derive(Default)]
struct DiskFaults {
    writes: AtomicBool,
    syncs: AtomicBool,
    writeback: AtomicBool,
}

struct MemoryFile {
    contents: Mutex<FileContents>,
    faults: Arc<DiskFaults>,
}

#[derive(Default)]
struct FileContents {
    present: Vec<u8>,
    synced: Vec<u8>,
    /// The two agree below this offset.
    clean_bytes: usize,
}

impl MemoryDisk {
    pub fn new(random: Random) -> Self {
        Self { names: Arc::default(), faults: Arc::default(), random }
    }

    /// The disk as it would be found after a power cut now. Whatever still holds this one cannot touch it.
    #[must_use]
    pub fn crash(&self) -> Self {
        let names = self.names.lock();
        let survives = || self.random.next_u64().is_multiple_of(2);
        let mut found = names.synced.clone();
        found.retain(|name, _| names.present.contains_key(name) || survives());
        found.extend(names.present.clone().into_iter().filter(|_| survives()));
        self.with_files(found.into_iter().map(|(name, file)| (name, file.contents.lock().after_crash(survives))))
    }

    /// A separate disk with the same contents. Start a node on it later to roll that node back.
    #[must_use]
    pub fn copy(&self) -> Self {
        let names = self.names.lock();
        self.with_files(names.present.iter().map(|(name, file)| (name.clone(), file.contents.lock().present.clone())))
    }

    /// Makes writes fail as they would on a full disk.
    pub fn fail_writes(&self, fail: bool) {
        self.faults.writes.store(fail, Ordering::Relaxed);
    }

    pub fn fail_syncs(&self, fail: bool) {
        self.faults.syncs.store(fail, Ordering::Relaxed);
    }

    /// Makes the syncs of files fail as they do on Linux: what they should have stored stays readable and counts as
    /// clean, so no later sync stores it, and a crash loses it.
    pub fn fail_writeback(&self, fail: bool) {
        self.faults.writeback.store(fail, Ordering::Relaxed);
    }

    /// Damages a file for good.
    pub fn flip_bit(&self, name: &str, offset: usize) {
        let file = self.names.lock().present[name].clone();
        let FileContents { present, synced, .. } = &mut *file.contents.lock();
        for byte in [present.get_mut(offset), synced.get_mut(offset)].into_iter().flatten() {
            *byte ^= 1;
        }
    }

    fn with_files(&self, files: impl Iterator<Item = (String, Vec<u8>)>) -> Self {
        let disk = Self::new(self.random.clone());
        let file = |bytes: Vec<u8>| {
            let contents = FileContents { clean_bytes: bytes.len(), synced: bytes.clone(), present: bytes };
            Arc::new(MemoryFile { contents: Mutex::new(contents), faults: disk.faults.clone() })
        };
        let present: Files = files.map(|(name, bytes)| (name, file(bytes))).collect();
        *disk.names.lock() = Names { synced: present.clone(), present };
        disk
    }
}

impl FileContents {
    fn after_crash(&self, survives: impl Fn() -> bool) -> Vec<u8> {
        let mut found = self.synced.clone();
        if survives() {
            found.resize(self.present.len(), 0);
        }
        let end = found.len().min(self.present.len());
        for start in (self.clean_bytes / SECTOR_BYTES * SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
            let sector = start..end.min(start + SECTOR_BYTES);
            if survives() {
                found[sector.clone()].copy_from_slice(&self.present[sector]);
            }
        }
        found
    }
}

fn check(fault: &AtomicBool, kind: ErrorKind) -> Result<()> {
    if fault.load(Ordering::Relaxed) { Err(Error::new(kind, "the simulated disk failed")) } else { Ok(()) }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        check(&self.faults.writes, ErrorKind::StorageFull)?;
        let file = Arc::new(MemoryFile { contents: Mutex::default(), faults: self.faults.clone() });
        self.names.lock().present.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn open(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.names.lock().present.get(name).map(|file| file.clone() as Arc<dyn DiskFile>))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        let mut names = self.names.lock();
        let file = names.present.remove(from).ok_or(ErrorKind::NotFound)?;
        names.present.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.names.lock().present.remove(name);
        Ok(())
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(self.names.lock().present.keys().cloned().collect())
    }

    fn sync_names(&self) -> Result<()> {
        check(&self.faults.syncs, ErrorKind::Other)?;
        let Names { present, synced } = &mut *self.names.lock();
        synced.clone_from(present);
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let contents = self.contents.lock();
        let bytes = contents.present.get(offset as usize..).and_then(|rest| rest.get(..len));
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        check(&self.faults.writes, ErrorKind::StorageFull)?;
        let FileContents { present, clean_bytes, .. } = &mut *self.contents.lock();
        let range = offset as usize..offset as usize + bytes.len();
        *clean_bytes = range.start.min(*clean_bytes);
        present.resize(range.end.max(present.len()), 0);
        present[range].copy_from_slice(bytes);
        Ok(())
    }

    fn size_bytes(&self) -> Result<u64> {
        Ok(self.contents.lock().present.len() as u64)
    }

    fn truncate(&self, size_bytes: u64) -> Result<()> {
        let FileContents { present, clean_bytes, .. } = &mut *self.contents.lock();
        *clean_bytes = (size_bytes as usize).min(*clean_bytes);
        present.resize(size_bytes as usize, 0);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        check(&self.faults.syncs, ErrorKind::Other)?;
        let FileContents { present, synced, clean_bytes } = &mut *self.contents.lock();
        if let Err(error) = check(&self.faults.writeback, ErrorKind::Other) {
            synced.resize(present.len(), 0);
            *clean_bytes = present.len();
            return Err(error);
        }
        synced.truncate(*clean_bytes);
        synced.extend_from_slice(&present[*clean_bytes..]);
        *clean_bytes = present.len();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_crash_keeps_what_was_synced_and_any_share_of_the_rest() {
        let disk = MemoryDisk::new(Random::seeded(1));
        disk.replace("file", &[1; SECTOR_BYTES]).unwrap();
        disk.open("file").unwrap().unwrap().write_at(SECTOR_BYTES as u64, &[2; 2 * SECTOR_BYTES]).unwrap();
        let sectors = |_| disk.crash().read("file").unwrap().unwrap().into_iter().step_by(SECTOR_BYTES).collect();
        let found: BTreeSet<Vec<u8>> = (0..200).map(sectors).collect();
        assert_eq!(found, BTreeSet::from([vec![1], vec![1, 0, 0], vec![1, 0, 2], vec![1, 2, 0], vec![1, 2, 2]]));
    }
}
