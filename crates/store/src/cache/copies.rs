//! Copies of whole objects on a node's local disk or in its memory, for small reads that should not wait for the store.
//!
//! The caller says which objects to keep and where, and nothing is evicted behind its back. A copy has no checksum of its own,
//! because every piece of a file has one: a reader that finds a piece damaged asks the store instead.
//!
//! Nothing here can fail a read or hold up the node. A copy that cannot be read is a miss, and the disk is called on
//! threads that nothing else needs.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation keeps no copies"
)]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use silt_core::{Error, Extent, ObjectName, Result};
use silt_host::disk::{self, DiskFile, spare_bytes};
use silt_host::{ByteBudget, Reservation};
use tokio::sync::Semaphore;

use super::threads::DiskThreads;

/// There are as many threads again for writes, so a read never queues behind one.
const READ_THREADS: usize = 4;
const MOVED_PIECE_BYTES: usize = 4 << 20;
const BACKLOG_PAUSE: Duration = Duration::from_millis(50);
const REMOVAL_STEP_BYTES: u64 = 16 << 20;
const REMOVAL_PAUSE: Duration = Duration::from_millis(50);

pub struct ObjectCopies {
    folder: PathBuf,
    max_bytes: u64,
    copies: Mutex<BTreeMap<ObjectName, Arc<CopyFile>>>,
    in_memory: Mutex<BTreeMap<ObjectName, Arc<MemoryCopy>>>,
    /// It also counts the copies that are on their way, and those that are being moved to the disk.
    memory: ByteBudget,
    next_serial: AtomicU64,
    threads: Arc<DiskThreads>,
    /// One thread, so that files are removed one at a time.
    remover: Arc<DiskThreads>,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
}

/// A file that is removed once it is neither kept, nor being written or read.
struct CopyFile {
    path: PathBuf,
    size_bytes: u64,
    remover: Arc<DiskThreads>,
}

struct MemoryCopy {
    bytes: Vec<u8>,
    _room: Reservation,
}

impl ObjectCopies {
    /// Empties `folder`, and keeps up to `max_bytes` there.
    pub fn open(folder: &Path, max_bytes: u64) -> Result<Self> {
        if folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        Ok(Self {
            folder: folder.to_owned(),
            max_bytes,
            copies: Mutex::default(),
            in_memory: Mutex::default(),
            memory: ByteBudget::default(),
            next_serial: AtomicU64::new(0),
            threads: Arc::new(DiskThreads::new(2 * READ_THREADS)?),
            remover: Arc::new(DiskThreads::new(1)?),
            reads: Arc::new(Semaphore::new(READ_THREADS)),
            writes: Arc::new(Semaphore::new(READ_THREADS)),
        })
    }

    /// How much the copies may take just now. They leave as much of the disk free as they use, since others may need it more.
    pub async fn capacity_bytes(&self) -> u64 {
        let folder = self.folder.clone();
        let spare = self.call_disk(&self.writes, move || {
            fs::create_dir_all(&folder)?;
            Ok(spare_bytes(File::open(&folder)?))
        });
        spare.await.map_or(0, |spare_bytes| self.max_bytes.min(spare_bytes.midpoint(self.used_bytes())))
    }

    fn used_bytes(&self) -> u64 {
        self.copies.lock().values().map(|copy| copy.size_bytes).sum()
    }

    pub fn contains(&self, name: &ObjectName) -> bool {
        self.is_in_memory(name) || self.is_on_disk(name)
    }

    pub fn is_on_disk(&self, name: &ObjectName) -> bool {
        self.copies.lock().contains_key(name)
    }

    pub fn is_in_memory(&self, name: &ObjectName) -> bool {
        self.in_memory.lock().contains_key(name)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    pub fn retain(&self, keep: impl Fn(&ObjectName) -> bool) {
        self.copies.lock().retain(|name, _| keep(name));
        self.in_memory.lock().retain(|name, _| keep(name));
        self.report();
    }

    /// Drops copies from memory until they take no more than this.
    pub fn shrink_memory(&self, most_bytes: u64) {
        while self.memory_bytes() > most_bytes && self.in_memory.lock().pop_first().is_some() {}
        self.report();
    }

    fn report(&self) {
        let in_memory: usize = self.in_memory.lock().values().map(|copy| copy.bytes.len()).sum();
        gauge!("silt_cache_copy_memory_bytes").set(in_memory as f64);
        gauge!("silt_cache_copy_bytes").set(self.used_bytes() as f64 + in_memory as f64);
    }

    /// Room in memory for a copy of this size, unless all would then take more than `most_bytes`.
    pub fn reserve_memory(&self, size_bytes: u64, most_bytes: u64) -> Option<Reservation> {
        (self.memory_bytes() + size_bytes <= most_bytes).then(|| self.memory.reserve(size_bytes))
    }

    /// Keeps an object in memory, whose size is that of the `room`.
    pub async fn insert_in_memory(
        &self,
        name: ObjectName,
        room: Reservation,
        pieces: impl Stream<Item = Result<Bytes>>,
    ) -> Result<()> {
        let append = async |mut bytes: Vec<u8>, piece: Bytes| {
            bytes.extend_from_slice(&piece);
            Ok(bytes)
        };
        let bytes = pieces.try_fold(Vec::with_capacity(room.bytes() as usize), append).await?;
        assert_eq!(bytes.len() as u64, room.bytes(), "the pieces are the whole object");
        counter!("silt_cache_copied_bytes_total").increment(room.bytes());
        self.in_memory.lock().insert(name, Arc::new(MemoryCopy { bytes, _room: room }));
        self.report();
        Ok(())
    }

    /// The copy can be read throughout.
    pub async fn move_to_disk(&self, name: ObjectName) -> Result<()> {
        let Some(copy) = self.in_memory.lock().get(&name).cloned() else { return Ok(()) };
        let pieces = copy.bytes.chunks(MOVED_PIECE_BYTES).map(Bytes::copy_from_slice).map(Ok);
        self.write(name.clone(), copy.bytes.len() as u64, stream::iter(pieces)).await?;
        self.in_memory.lock().remove(&name);
        self.report();
        Ok(())
    }

    /// Keeps an object of this size on the disk, whose bytes are `pieces`. It can be read once all of them have been written.
    pub async fn insert(
        &self,
        name: ObjectName,
        size_bytes: u64,
        pieces: impl Stream<Item = Result<Bytes>>,
    ) -> Result<()> {
        self.write(name, size_bytes, pieces).await?;
        counter!("silt_cache_copied_bytes_total").increment(size_bytes);
        self.report();
        Ok(())
    }

    async fn write(&self, name: ObjectName, size_bytes: u64, pieces: impl Stream<Item = Result<Bytes>>) -> Result<()> {
        let path = self.folder.join(self.next_serial.fetch_add(1, Ordering::Relaxed).to_string());
        let copy = Arc::new(CopyFile { path, size_bytes, remover: self.remover.clone() });
        let append = |offset: u64, piece: Bytes| {
            let copy = copy.clone();
            async move {
                while disk::is_behind() {
                    tokio::time::sleep(BACKLOG_PAUSE).await;
                }
                counter!("silt_cache_copy_written_bytes_total").increment(piece.len() as u64);
                let write = move || copy.write_at(offset, &piece).map(|()| offset + piece.len() as u64);
                self.call_disk(&self.writes, write).await
            }
        };
        assert_eq!(pieces.try_fold(0, append).await?, size_bytes, "the pieces are the whole object");
        self.copies.lock().insert(name, copy);
        Ok(())
    }

    /// The bytes of each extent, or `None` unless all of them are here. It waits for as long as the disk does.
    pub async fn read(&self, extents: &[Extent]) -> Option<Vec<Bytes>> {
        // A piece is copied out, or whoever kept it would keep the whole object.
        let from_memory = |extent: &Extent| {
            let copy = self.in_memory.lock().get(&extent.object)?.clone();
            copy.bytes.get(extent.bytes.start as usize..extent.bytes.end as usize).map(Bytes::copy_from_slice)
        };
        if let Some(pieces) = extents.iter().map(from_memory).collect() {
            return Some(pieces);
        }
        let find = |extent: &Extent| {
            let copy = self.copies.lock().get(&extent.object)?.clone();
            let length = extent.bytes.end.checked_sub(extent.bytes.start)?;
            (extent.bytes.end <= copy.size_bytes).then_some((copy, extent.bytes.start, length as usize))
        };
        let found: Vec<_> = extents.iter().map(find).collect::<Option<_>>()?;
        let read = move || {
            let mut pieces = Vec::with_capacity(found.len());
            for of_one_copy in found.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0)) {
                let file = File::open(&of_one_copy[0].0.path)?;
                for &(_, offset, length) in of_one_copy {
                    pieces.push(file.read_at(offset, length)?.into());
                }
            }
            Ok(pieces)
        };
        let pieces = self.call_disk(&self.reads, read).await;
        if let Err(error) = &pieces {
            tracing::warn!(%error, "dropping the copy of an object");
            self.retain(|name| extents.iter().all(|extent| extent.object != *name));
        }
        pieces.ok()
    }

    /// A call keeps its permit until it returns, even if nobody waits for it any more. So calls do not pile up on a hung disk.
    async fn call_disk<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        call: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = permits.clone().acquire_owned().await.map_err(Error::internal)?;
        let outcome = self.threads.spawn_blocking(move || {
            let _permit = permit;
            call()
        });
        Ok(outcome.await.map_err(Error::internal)??)
    }
}

impl CopyFile {
    /// A copy need not survive a crash, so it is never synced.
    fn write_at(&self, offset: u64, piece: &[u8]) -> std::io::Result<()> {
        let file = File::options().write(true).create(offset == 0).truncate(false).open(&self.path)?;
        file.spill_at(offset, piece)
    }
}

impl Drop for CopyFile {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        self.remover.spawn_blocking(move || {
            shrink_slowly(&path).ok();
            fs::remove_file(path).ok()
        });
    }
}

/// A file system may discard freed blocks as it commits, and a log on the same disk would wait for all of them.
fn shrink_slowly(path: &Path) -> std::io::Result<()> {
    let file = File::options().write(true).open(path)?;
    while let Some(rest_bytes) = file.size_bytes()?.checked_sub(REMOVAL_STEP_BYTES) {
        file.set_len(rest_bytes)?;
        std::thread::sleep(REMOVAL_PAUSE);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn extent(object: &str, bytes: Range<u64>) -> Extent {
        Extent { object: object.into(), bytes }
    }

    #[tokio::test]
    async fn only_whole_copies_are_read_and_nothing_else_stays_on_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let copies = ObjectCopies::open(folder.path(), 100).unwrap();
        assert_eq!(copies.capacity_bytes().await, 100);
        copies.insert("a".into(), 5, stream::iter([Ok("abc".into()), Ok("de".into())])).await.unwrap();
        copies.insert("b".into(), 5, stream::iter([Ok("abc".into()), Err(Error::retry("away"))])).await.unwrap_err();
        assert_eq!(copies.read(&[extent("a", 2..5), extent("a", 0..0)]).await.unwrap(), ["cde", ""]);
        for absent in [extent("a", 2..6), extent("a", Range { start: 3, end: 2 }), extent("b", 0..1)] {
            assert_eq!(copies.read(&[extent("a", 0..1), absent]).await, None);
        }
        copies.retain(|_| false);
        let emptied = async {
            while fs::read_dir(folder.path()).unwrap().count() > 0 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), emptied).await.unwrap();
    }

    #[tokio::test]
    async fn a_copy_in_memory_writes_nothing_until_it_is_moved_and_then_frees_its_room() {
        let folder = tempfile::tempdir().unwrap();
        let copies = ObjectCopies::open(folder.path(), 100).unwrap();
        copies.capacity_bytes().await;
        for name in ["a", "b"] {
            let pieces = stream::iter([Ok("abc".into()), Ok("de".into())]);
            copies.insert_in_memory(name.into(), copies.reserve_memory(5, 12).unwrap(), pieces).await.unwrap();
        }
        assert!(copies.reserve_memory(5, 12).is_none() && fs::read_dir(folder.path()).unwrap().count() == 0);
        assert_eq!(copies.read(&[extent("a", 2..5)]).await.unwrap(), ["cde"]);
        assert_eq!(copies.read(&[extent("a", 2..6)]).await, None);

        copies.move_to_disk("a".into()).await.unwrap();
        assert_eq!(copies.memory_bytes(), 5);
        copies.shrink_memory(4);
        assert_eq!(copies.read(&[extent("a", 2..5)]).await.unwrap(), ["cde"]);
        assert_eq!((copies.memory_bytes(), copies.contains(&"b".into())), (0, false));
    }
}
