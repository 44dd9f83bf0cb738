//! The node's disk, with a list of the calls that have yet to return, from which [`health`](super::health) can tell that
//! it hangs.

use std::collections::BTreeSet;
use std::io::Result;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use silt_host::disk::{Disk, DiskFile};

#[derive(Default)]
pub struct DiskCalls {
    next_serial: AtomicU64,
    running: Mutex<BTreeSet<u64>>,
}

impl DiskCalls {
    pub fn watch(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched { inner: disk, calls: self.clone() })
    }

    /// The serial of the call that has been running for longest.
    pub fn oldest(&self) -> Option<u64> {
        self.running.lock().first().copied()
    }
}

struct Watched<T: ?Sized> {
    inner: Arc<T>,
    calls: Arc<DiskCalls>,
}

impl<T: ?Sized> Watched<T> {
    fn call<R>(&self, call: impl FnOnce(&T) -> R) -> R {
        let serial = self.calls.next_serial.fetch_add(1, Ordering::Relaxed);
        self.calls.running.lock().insert(serial);
        let outcome = call(&self.inner);
        self.calls.running.lock().remove(&serial);
        outcome
    }

    fn file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(Watched { inner: file, calls: self.calls.clone() })
    }
}

impl Disk for Watched<dyn Disk> {
    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        Ok(self.file(self.call(|disk| disk.create(name))?))
    }

    fn open(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.call(|disk| disk.open(name))?.map(|file| self.file(file)))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.call(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.call(|disk| disk.remove(name))
    }

    fn list(&self) -> Result<Vec<String>> {
        self.call(|disk| disk.list())
    }

    fn sync_names(&self) -> Result<()> {
        self.call(|disk| disk.sync_names())
    }

    fn free_bytes(&self) -> Option<u64> {
        self.call(|disk| disk.free_bytes())
    }

    fn device_reads(&self) -> u64 {
        self.inner.device_reads()
    }
}

impl DiskFile for Watched<dyn DiskFile> {
    fn read_at(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        self.call(|file| file.read_at(offset, len))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.call(|file| file.write_at(offset, bytes))
    }

    fn spill_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.call(|file| file.spill_at(offset, bytes))
    }

    fn write_back_later(&self, bytes: Range<u64>) {
        self.call(|file| file.write_back_later(bytes));
    }

    fn will_read(&self, bytes: Range<u64>) {
        self.call(|file| file.will_read(bytes));
    }

    fn size_bytes(&self) -> Result<u64> {
        self.call(|file| file.size_bytes())
    }

    fn truncate(&self, size_bytes: u64) -> Result<()> {
        self.call(|file| file.truncate(size_bytes))
    }

    fn sync(&self) -> Result<()> {
        self.call(|file| file.sync())
    }
}
