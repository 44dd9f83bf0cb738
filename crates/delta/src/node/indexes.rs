//! The key indexes of this node's files: whole on local disk, and their hot pages in memory, within one bound.
//!
//! A local copy is never trusted. It is checked from end to end before use, so one from an earlier run is kept if it is
//! intact, and each page is checked again whenever it is read.
//!
//! If the store's copy is damaged and a job has replaced its file, it is [made again](super::reindex), on local disk only.
//!
//! A node may hold far more indexes than it may have files open. So no reader owns a descriptor: they share a bounded
//! cache of them, which is consulted only for a page that is not in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silt_core::catalog::{Catalog, File, KeyIndex, Retired};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Extent, ObjectName, Result, Schema};
use silt_host::{ByteBudget, Host, Reservation, disk};
use silt_part::index::{IndexReader, PageBudget, Source};
use silt_store::Store;
use tokio::sync::{Semaphore, SetOnce};
use tokio_util::task::AbortOnDropHandle;

use super::cold_reads::ColdReads;
use super::reindex::reindex;
use crate::DeltaSettings;
use crate::settings::RETRY_INTERVAL;

const PREFIX: &str = "index-";
const DOWNLOADS_AT_ONCE: usize = 32;
const READ_BYTES: u64 = 8 << 20;
/// The errors `ENFILE` and `EMFILE`, for which `io::ErrorKind` has no name.
const OUT_OF_DESCRIPTORS: [i32; 2] = [23, 24];
const FEWEST_OPEN_FILES: u64 = 16;

pub struct Indexes {
    shared: Arc<IndexContext>,
    /// By the name of the local file.
    downloads: Mutex<BTreeMap<String, Arc<Download>>>,
    swept_leftovers: AtomicBool,
    /// Whether any may have been let go since the last sweep.
    has_changed: AtomicBool,
    /// The clock's hand: the name of the index that was cooled last.
    cooled: Mutex<String>,
}

struct IndexContext {
    host: Host,
    store: Store,
    retry_interval: Duration,
    download_permits: Semaphore,
    /// How many of those permits a large index takes, so that a small node has fewer large reads in memory.
    permits_if_large: u32,
    room: Arc<PageBudget>,
    cold_reads: Arc<ColdReads>,
    /// By the serial number of an [`OnDisk`]. A name would not do, because a damaged file is replaced under its name.
    open_files: Cache<u64, Arc<dyn disk::DiskFile>>,
    next_serial: AtomicU64,
    received_bytes: Arc<AtomicU64>,
    /// Counts the downloads whose last attempt the disk refused.
    refused: ByteBudget,
    refusals: AtomicU64,
    /// The size of those that are whole on the disk.
    stored: ByteBudget,
    /// The objects that the log no longer referred to when the last rebuild began.
    retired: Mutex<imbl::Vector<Retired>>,
    /// Those that it has forgotten too, but that a saved log needs.
    forgotten: Mutex<BTreeSet<ObjectName>>,
    /// Making an index again takes about the memory of a job, so one is made at a time.
    reindexing: Semaphore,
}

impl IndexContext {
    /// Opens a file. If the process has no descriptor left, it closes the indexes, and from then on keeps fewer open.
    fn with_descriptor<T>(&self, open: impl Fn(&dyn disk::Disk) -> io::Result<T>) -> io::Result<T> {
        match open(&*self.host.disk) {
            Err(error) if error.raw_os_error().is_some_and(|code| OUT_OF_DESCRIPTORS.contains(&code)) => {
                let most = self.open_files.len() as u64 / 2;
                self.open_files.clear();
                // With so few open, something else has the descriptors, or another thread has just closed the indexes.
                if most >= FEWEST_OPEN_FILES {
                    tracing::warn!(%error, most, "keeping fewer key indexes open");
                    self.open_files.set_capacity(most);
                }
                open(&*self.host.disk)
            }
            outcome => outcome,
        }
    }
}

/// An index that is on its way to the disk, or there.
pub struct Download {
    outcome: Arc<SetOnce<Result<Arc<IndexReader>>>>,
    damaged: Arc<AtomicBool>,
    /// The first failure that was not an outage, such as a full disk.
    setback: Arc<SetOnce<Error>>,
    _task: AbortOnDropHandle<()>,
}

impl Download {
    pub fn outcome(&self) -> Option<Result<Arc<IndexReader>>> {
        self.outcome.get().cloned()
    }

    /// Waits for the download, through any outage of the store. It fails if the object is gone or corrupt.
    pub async fn finished(&self) -> Result<Arc<IndexReader>> {
        self.outcome.wait().await.clone()
    }

    /// Like [`Self::finished`], but it also fails on a local problem such as a full disk. A job that is waiting to swap
    /// must not wait for someone to repair this node.
    pub async fn finished_or_set_back(&self) -> Result<Arc<IndexReader>> {
        tokio::select! {
            biased;
            outcome = self.finished() => outcome,
            error = self.setback.wait() => Err(error.clone()),
        }
    }

    fn is_sound(&self) -> bool {
        !self.damaged.load(Ordering::Relaxed) && self.outcome.get().is_none_or(Result::is_ok)
    }

    fn is_read(&self) -> bool {
        matches!(self.outcome.get(), Some(Ok(reader)) if Arc::strong_count(reader) > 1)
    }
}

impl Indexes {
    pub fn new(host: &Host, store: Store, settings: &DeltaSettings, cold_reads: Arc<ColdReads>) -> Self {
        let shared = IndexContext {
            host: host.clone(),
            store,
            retry_interval: RETRY_INTERVAL,
            download_permits: Semaphore::new(DOWNLOADS_AT_ONCE),
            permits_if_large: (4 * READ_BYTES * DOWNLOADS_AT_ONCE as u64 / settings.index_cache_bytes.max(1))
                .clamp(1, 16) as u32,
            room: PageBudget::new(settings.index_cache_bytes),
            cold_reads,
            open_files: Cache::new(settings.max_open_indexes),
            next_serial: AtomicU64::new(0),
            received_bytes: Arc::default(),
            refused: ByteBudget::default(),
            refusals: AtomicU64::new(0),
            stored: ByteBudget::default(),
            retired: Mutex::default(),
            forgotten: Mutex::default(),
            reindexing: Semaphore::new(1),
        };
        Self {
            shared: Arc::new(shared),
            downloads: Mutex::default(),
            swept_leftovers: AtomicBool::new(false),
            has_changed: AtomicBool::new(true),
            cooled: Mutex::default(),
        }
    }

    /// Starts fetching it, unless that is done or under way. It stays for as long as the download or its reader is
    /// held.
    pub fn want(&self, index: &KeyIndex) -> Arc<Download> {
        self.start(index, None)
    }

    /// The same, for a file that a job may have replaced by now. `schema` is any of its table's.
    pub fn want_for(&self, file: &Arc<File>, schema: &Arc<Schema>) -> Arc<Download> {
        self.start(&file.index, Some((file.clone(), schema.clone())))
    }

    /// A rebuild is about to begin, and this is the log's latest catalog.
    pub fn note_retired(&self, latest: &Catalog) {
        self.shared.retired.lock().clone_from(&latest.retired);
    }

    /// A job has replaced this file, perhaps many checkpoints ago.
    pub fn note_replaced(&self, file: &File) {
        self.shared.forgotten.lock().insert(file.index.object.clone());
    }

    fn start(&self, index: &KeyIndex, origin: Option<(Arc<File>, Arc<Schema>)>) -> Arc<Download> {
        let name = format!("{PREFIX}{}", index.object.as_str().replace('/', "_"));
        let mut downloads = self.downloads.lock();
        self.note_change();
        if let Some(download) = downloads.get(&name).filter(|download| download.is_sound()) {
            return download.clone();
        }
        let (outcome, (damaged, setback)) = (Arc::new(SetOnce::new()), Default::default());
        let copy = LocalCopy {
            shared: self.shared.clone(),
            name: name.clone(),
            index: index.clone(),
            origin,
            damaged,
            setback,
        };
        let (damaged, setback, done) = (copy.damaged.clone(), copy.setback.clone(), outcome.clone());
        let task = tokio::spawn(async move { drop(done.set(Arc::new(copy).obtain().await.map(Arc::new))) });
        let download = Arc::new(Download { outcome, damaged, setback, _task: AbortOnDropHandle::new(task) });
        downloads.insert(name, download.clone());
        download
    }

    /// Some tablet has gained or lost files.
    pub fn note_change(&self) {
        self.has_changed.store(true, Ordering::Relaxed);
    }

    /// Removes the files that nobody holds. It blocks.
    pub fn sweep(&self) {
        if !self.has_changed.swap(false, Ordering::Relaxed) {
            return;
        }
        let disk = &self.shared.host.disk;
        let is_first = !self.swept_leftovers.swap(true, Ordering::Relaxed);
        let mut unused = BTreeSet::from_iter(if is_first { disk.list().unwrap_or_default() } else { Vec::new() });
        self.downloads.lock().retain(|name, download| {
            let is_awaited = Arc::strong_count(download) > 1;
            self.has_changed.fetch_or(is_awaited, Ordering::Relaxed);
            let is_held = is_awaited || download.is_read();
            if is_held {
                unused.remove(name)
            } else {
                unused.insert(name.clone())
            };
            is_held
        });
        for name in unused.iter().filter(|name| name.starts_with(PREFIX)) {
            self.remove_unless_wanted(name);
        }
    }

    /// The lock keeps a new download from adopting a file that is about to go.
    fn remove_unless_wanted(&self, name: &str) {
        let disk = &self.shared.host.disk;
        // Freeing a file's blocks is slow. While it is open, that is put off until after the lock has been released.
        let _open = disk.open(name);
        let downloads = self.downloads.lock();
        if !downloads.contains_key(name)
            && let Err(error) = disk.remove(name)
        {
            tracing::warn!(name, %error, "cannot remove an index");
        }
    }

    /// Drops cold pages until there is room for more. It goes round at most once, so that hot pages can warm again.
    pub fn make_room(&self) {
        if !self.shared.room.is_nearly_full() {
            return;
        }
        let mut cooled = self.cooled.lock();
        let mut all = Vec::from_iter(self.downloads.lock().clone());
        let next = all.partition_point(|(name, _)| *name <= *cooled);
        all.rotate_left(next);
        for (name, download) in all.into_iter().take_while(|_| self.shared.room.is_nearly_full()) {
            if let Some(Ok(reader)) = download.outcome.get() {
                reader.cool();
            }
            *cooled = name;
        }
    }

    /// All that has been downloaded since the node started.
    pub fn received_bytes(&self) -> u64 {
        self.shared.received_bytes.load(Ordering::Relaxed)
    }

    /// Returns once nothing has been downloaded for as long as a request to the store may take.
    pub async fn until_stalled(&self) -> Error {
        let store = &self.shared.store;
        loop {
            let before = self.received_bytes();
            tokio::time::sleep(store.request_timeout()).await;
            if self.received_bytes() == before {
                let why = store.problem().map_or("no reply".into(), |problem| problem.to_string());
                return Error::retry(format!("a delta node cannot read key indexes from the object store: {why}"));
            }
        }
    }

    /// Whether some index cannot be fetched because the disk does not take it.
    pub fn is_disk_refusing(&self) -> bool {
        self.shared.refused.used_bytes() > 0
    }

    /// How often it has refused one since the node started.
    pub fn refusals(&self) -> u64 {
        self.shared.refusals.load(Ordering::Relaxed)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.shared.stored.used_bytes()
    }

    pub fn cached_bytes(&self) -> u64 {
        self.shared.room.used_bytes()
    }
}

struct LocalCopy {
    shared: Arc<IndexContext>,
    name: String,
    index: KeyIndex,
    origin: Option<(Arc<File>, Arc<Schema>)>,
    damaged: Arc<AtomicBool>,
    setback: Arc<SetOnce<Error>>,
}

/// Why one attempt at a download failed.
enum DownloadFailure {
    Disk(io::Error),
    Object(Error),
}

impl DownloadFailure {
    fn into_error(self) -> Error {
        match self {
            Self::Disk(error) => {
                let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
                let message = format!("the node's disk does not take a key index: {error}");
                Error::invalid(if is_full { SqlState::DISK_FULL } else { SqlState::IO_ERROR }, message)
            }
            Self::Object(error) => error,
        }
    }
}

impl LocalCopy {
    async fn obtain(self: Arc<Self>) -> Result<IndexReader> {
        let IndexContext { host, download_permits, permits_if_large, retry_interval, .. } = &*self.shared;
        let permits = if self.index.size_bytes > READ_BYTES / 8 { *permits_if_large } else { 1 };
        let mut held = download_permits.acquire_many(permits).await;
        let this = self.clone();
        let reuse =
            move || this.open(this.shared.with_descriptor(|disk| disk.open(&this.name)).ok()??, &this.index).ok();
        if let Some(reader) = host.cores.foreground(reuse).await {
            return Ok(reader);
        }
        let mut _refusal: Option<Reservation> = None;
        loop {
            let attempt = match self.download().await {
                Err(DownloadFailure::Object(damage)) if damage.kind == ErrorKind::Corrupt => {
                    self.make_again(damage).await
                }
                attempt => attempt,
            };
            let is_refused = matches!(attempt, Err(DownloadFailure::Disk(_)));
            _refusal = is_refused.then(|| self.shared.refused.reserve(1));
            self.shared.refusals.fetch_add(is_refused.into(), Ordering::Relaxed);
            match attempt.map_err(DownloadFailure::into_error) {
                Err(error) if error.kind != ErrorKind::Corrupt => {
                    tracing::warn!(object = %self.index.object, %error, "cannot fetch an index yet");
                    if !error.is_retry() {
                        self.setback.set(error).ok();
                    }
                    // Downloads that keep failing must not keep the others from trying, and from reporting their own setbacks.
                    drop(held);
                    tokio::time::sleep(host.random.jitter(*retry_interval)).await;
                    held = download_permits.acquire_many(permits).await;
                }
                outcome => return outcome.map_err(|error| error.context(&self.index.object)),
            }
        }
    }

    async fn download(self: &Arc<Self>) -> Result<IndexReader, DownloadFailure> {
        let (IndexContext { host, store, .. }, KeyIndex { object, size_bytes, .. }) = (&*self.shared, &self.index);
        // A node that fetches the same index again and again, as with a full disk, must not seem to be making progress.
        let is_set_back = self.setback.get().is_some();
        let store = if is_set_back { store.clone() } else { store.counting(self.shared.received_bytes.clone()) };
        let this = self.clone();
        let create = move || this.shared.with_descriptor(|disk| disk.create(&this.name));
        let file = host.cores.foreground(create).await.map_err(DownloadFailure::Disk)?;
        for start in (0..*size_bytes).step_by(READ_BYTES as usize) {
            let extent = Extent { object: object.clone(), bytes: start..(start + READ_BYTES).min(*size_bytes) };
            let (bytes, file) = (store.get_extent(&extent).await.map_err(DownloadFailure::Object)?, file.clone());
            let write = move || file.write_at(start, &bytes).map(|()| file.write_back_later(extent.bytes));
            host.cores.foreground(write).await.map_err(DownloadFailure::Disk)?;
        }
        metrics::counter!("silt_delta_index_fetched_bytes_total").increment(*size_bytes);
        let this = self.clone();
        host.cores.foreground(move || this.open(file, &this.index)).await.map_err(DownloadFailure::Object)
    }

    /// It fails with the `damage` if that cannot be done. An index that is still in use is not made again, so that its loss shows.
    async fn make_again(self: &Arc<Self>, damage: Error) -> Result<IndexReader, DownloadFailure> {
        let IndexContext { host, store, retired, forgotten, reindexing, received_bytes, .. } = &*self.shared;
        let is_retired = retired.lock().iter().any(|retired| retired.object == self.index.object)
            || forgotten.lock().contains(&self.index.object);
        let Some((file, schema)) = self.origin.as_ref().filter(|_| is_retired) else {
            return Err(DownloadFailure::Object(damage));
        };
        let _turn = reindexing.acquire().await;
        let made = reindex(&store.counting(received_bytes.clone()), &host.cores, file, schema).await;
        let (bytes, index) =
            made.map_err(|error| DownloadFailure::Object(if error.is_retry() { error } else { damage }))?;
        tracing::warn!(object = %index.object, "a replaced file's key index is damaged, and has been made again");
        let this = self.clone();
        let keep = move || {
            let file = this.shared.with_descriptor(|disk| disk.create(&this.name)).map_err(DownloadFailure::Disk)?;
            file.write_at(0, &bytes).map_err(DownloadFailure::Disk)?;
            this.open(file, &index).map_err(DownloadFailure::Object)
        };
        host.cores.foreground(keep).await
    }

    fn open(&self, file: Arc<dyn disk::DiskFile>, index: &KeyIndex) -> Result<IndexReader> {
        let serial = self.shared.next_serial.fetch_add(1, Ordering::Relaxed);
        self.shared.open_files.insert(serial, file);
        let source = OnDisk {
            shared: self.shared.clone(),
            serial,
            name: self.name.clone(),
            damaged: self.damaged.clone(),
            _stored: self.shared.stored.reserve(index.size_bytes),
        };
        if let Some(digest) = index.digest
            && digest != KeyIndex::digest_of(index.size_bytes, |bytes| source.read(bytes))?
        {
            return Err(Error::corrupt("the key index is damaged, or is another file's"));
        }
        let reader = IndexReader::open(source, index.size_bytes, self.shared.room.clone())?;
        reader.verify().map(|()| reader)
    }
}

struct OnDisk {
    shared: Arc<IndexContext>,
    serial: u64,
    name: String,
    damaged: Arc<AtomicBool>,
    _stored: Reservation,
}

impl OnDisk {
    fn file(&self) -> Result<Arc<dyn disk::DiskFile>> {
        self.shared.open_files.get_or_insert_with(&self.serial, || {
            metrics::counter!("silt_delta_index_reopens_total").increment(1);
            let file = self.shared.with_descriptor(|disk| disk.open(&self.name)).map_err(Error::corrupt)?;
            file.ok_or_else(|| Error::corrupt(format!("{} is gone", self.name)))
        })
    }
}

impl Drop for OnDisk {
    /// A file that has been removed takes up its space until it is closed.
    fn drop(&mut self) {
        self.shared.open_files.remove(&self.serial);
    }
}

impl Source for OnDisk {
    fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        self.file()?.read_at(bytes.start, (bytes.end - bytes.start) as usize).map(Bytes::from).map_err(Error::corrupt)
    }

    fn is_cold(&self) -> bool {
        self.shared.cold_reads.are_likely()
    }

    fn will_read(&self, bytes: Range<u64>) {
        if let Ok(file) = self.file() {
            file.will_read(bytes);
        }
    }

    fn note_damage(&self) {
        self.damaged.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use silt_core::{ObjectName, Position};
    use silt_host::simulated::World;
    use silt_part::index::{Entry, IndexWriter};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_download_onto_a_full_disk_reports_its_setback_however_many_there_are() {
        let world = World::new(0);
        let disk = world.disk();
        let store = Store::new(Arc::new(InMemory::new()), world.random.clone());
        let indexes =
            Indexes::new(&world.host("delta-1", &disk), store.clone(), &DeltaSettings::default(), Arc::default());
        disk.fail_writes(true);
        let mut downloads = Vec::new();
        for number in 0..2 * DOWNLOADS_AT_ONCE {
            let object = ObjectName::from(format!("{number}.index").as_str());
            store.put(&object, "index".into()).await.unwrap();
            let index = KeyIndex {
                object,
                size_bytes: 5,
                markers: 0,
                first_key: Bytes::new(),
                last_key: Bytes::new(),
                digest: None,
            };
            let download = indexes.want(&index);
            let outcome = tokio::time::timeout(Duration::from_secs(60), download.finished_or_set_back()).await;
            assert!(matches!(outcome, Ok(Err(_))), "download {number} reported nothing");
            downloads.push(download);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_sound_index_of_another_file_is_not_trusted() {
        let world = World::new(0);
        let host = world.host("delta-1", &world.disk());
        let store = Store::new(Arc::new(InMemory::new()), world.random.clone());
        let [(ours, index), (theirs, _)] = [b"a", b"b"].map(|key| {
            let mut writer = IndexWriter::default();
            writer.push(key, Entry::Row { position: Position(0), version: 0 }).unwrap();
            writer.finish("x".into())
        });
        assert_eq!(ours.len(), theirs.len());
        let indexes = Indexes::new(&host, store.clone(), &DeltaSettings::default(), Arc::default());
        store.put(&index.object, theirs.clone()).await.unwrap();
        assert!(indexes.want(&index).finished().await.is_err_and(|error| error.kind == ErrorKind::Corrupt));

        // The other index is still on the node's disk.
        assert_eq!(host.disk.read("index-x").unwrap().unwrap(), theirs);
        store.delete(std::slice::from_ref(&index.object)).await.unwrap();
        store.put(&index.object, ours).await.unwrap();
        indexes.want(&index).finished().await.unwrap().for_each(|key, _| assert_eq!(key, b"a")).unwrap();
    }
}
