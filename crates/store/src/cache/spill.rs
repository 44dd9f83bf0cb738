//! The cache's disk tier: a log of [segments](super::segment), which outlives the process.
//!
//! Nothing here can fail a query: a write that the disk refuses or cannot keep up with is dropped, and a bad read is a miss.
//! So is a read that takes seconds, and the disk then goes unused until that read has returned. A [slow one](super::slowness) goes unused too.
//! Nothing is written that
//! would take the disk's [headroom](silt_host::disk).
//!
//! Evictions may rewrite the whole disk at once, but after that only at a steady rate, and by as much as queries read back or have had to
//! fetch. So a disk that is of use takes all that it is given, and one that is not leaves the log in peace.
//!
//! A key is stored with the build's versions, so no other release finds its value. One that does not *last* is also stored
//! with a random number, so no other process does.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use silt_core::Result;
use silt_core::version::{DATA_VERSION, PROTOCOL_VERSION};
use silt_host::{ByteBudget, Reservation};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::allowance::WriteAllowance;
use super::directory::{Directory, WriteCause, record_hash};
use super::record::{self, StoredValue};
use super::segment::{self, OpenSegment, RecordPlace, SegmentFolder};
use super::slowness::DiskSlowness;
use super::threads::DiskThreads;
use super::{CacheKey, CacheSettings, Cached};

/// The disk is reclaimed a segment at a time. A segment also bounds the size of a value.
const FEWEST_SEGMENTS: u64 = 8;
const SMALLEST_SEGMENT_BYTES: u64 = 64 << 10;
const LARGEST_SEGMENT_BYTES: u64 = 64 << 20;
/// A higher sequence number is damage.
const HIGHEST_SEQUENCE: u64 = 1 << 40;
/// It is long, because a node that is only busy must not turn to the store as well.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const FEWEST_READING_THREADS: usize = 4;
const STEADY_BYTES_PER_SECOND: u64 = 6_000_000;
/// A large disk has a higher steady rate, which would fill it in this time.
const FILLING_SECONDS: u64 = 1800;

/// Each has threads of its own, so that the few rows which a rollup or a peer waits for do not queue behind a scan.
#[derive(Clone, Copy)]
pub enum DiskQueue {
    Scans,
    Rows,
}

pub(super) struct Spill<K, V> {
    pub lasts: fn(&K) -> bool,
    process: u64,
    pub segments: SegmentFolder,
    pub directory: Mutex<Directory>,
    /// It is locked for the whole of a write.
    pub open: Mutex<Option<OpenSegment>>,
    /// The values that wait to be written, by their stored keys.
    waiting: Mutex<HashMap<Vec<u8>, V>>,
    waiting_bytes: ByteBudget,
    queue: mpsc::Sender<(K, V, WriteCause, Reservation)>,
    evictions: WriteAllowance,
    pub young: WriteAllowance,
    pub young_age: Duration,
    readers: [DiskThreads; 2],
    /// Counts the reads that have timed out, and have still not returned.
    late_reads: ByteBudget,
    slowness: Mutex<DiskSlowness>,
}

/// How many bytes a second may be written for as long as one likes.
pub(super) fn steady_rate(settings: &CacheSettings) -> u64 {
    STEADY_BYTES_PER_SECOND.max(settings.disk_bytes / FILLING_SECONDS)
}

impl<K: CacheKey, V: Cached> Spill<K, V> {
    /// `None` if the space is too small to be of use. It blocks.
    pub fn open(folder: &Path, settings: CacheSettings, lasts: fn(&K) -> bool) -> Result<Option<Arc<Self>>> {
        let segment_bytes = LARGEST_SEGMENT_BYTES.min(settings.disk_bytes / FEWEST_SEGMENTS);
        let count = if segment_bytes < SMALLEST_SEGMENT_BYTES { 0 } else { settings.disk_bytes / segment_bytes };
        let segments = SegmentFolder { folder: folder.to_owned(), count: count.min(1 << 20) as u32, segment_bytes };
        segments.remove_strays()?;
        if count == 0 {
            return Ok(None);
        }
        std::fs::create_dir_all(folder)?;
        let mut directory = Directory::new(segments.count);
        for segment in 0..segments.count {
            if let Some((sequence @ ..HIGHEST_SEQUENCE, listed)) = segments.read_list(segment) {
                directory.recover(segment, sequence, listed);
            }
        }
        let (queue, queued) = mpsc::channel();
        // A thread both waits for the disk and decodes, and is started only once it is needed.
        let threads = std::thread::available_parallelism().map_or(1, usize::from).max(FEWEST_READING_THREADS);
        let spill = Arc::new(Self {
            lasts,
            process: RandomState::new().hash_one(()),
            segments,
            directory: Mutex::new(directory),
            open: Mutex::default(),
            waiting: Mutex::default(),
            waiting_bytes: ByteBudget::new(settings.disk_buffer_bytes),
            queue,
            evictions: WriteAllowance::new(settings.disk_bytes, steady_rate(&settings)),
            young: WriteAllowance::for_young(&settings),
            young_age: settings.young_age,
            readers: [DiskThreads::new(threads)?, DiskThreads::new(threads)?],
            late_reads: ByteBudget::default(),
            slowness: Mutex::default(),
        });
        let weak = Arc::downgrade(&spill);
        std::thread::Builder::new().name("disk-cache".into()).spawn(move || Self::write_queued(&weak, queued))?;
        Ok(Some(spill))
    }

    pub fn capacity_bytes(&self) -> u64 {
        u64::from(self.segments.count) * self.segments.segment_bytes
    }

    pub fn may_hold(&self, key: &K) -> bool {
        let (key, hash) = self.stored_key(key);
        let is_waiting = self.waiting.lock().contains_key(&key);
        is_waiting || self.directory.lock().peek(hash).is_some()
    }

    /// How much of the disk the key's value takes, if it has been written.
    pub fn room_bytes(&self, key: &K) -> Option<u64> {
        let (_, hash) = self.stored_key(key);
        self.directory.lock().peek(hash).map(|place| segment::room_bytes(place.length as usize))
    }

    pub fn forget(&self, key: &K) {
        let (hash, mut directory) = (self.stored_key(key).1, self.directory.lock());
        if let Some(place) = directory.peek(hash) {
            directory.remove(hash, place.segment);
        }
    }

    /// Notes that a query has had to fetch this much, which the disk might have spared it.
    pub fn note_miss(&self, size_bytes: u64) {
        self.evictions.give(size_bytes);
    }

    /// Only queues the value, for another thread to write.
    pub fn enqueue(&self, key: K, value: V, cause: WriteCause) {
        let (stored_key, hash) = self.stored_key(&key);
        if self.directory.lock().touch(hash).is_some() {
            return;
        }
        let (room, size_bytes) = (self.waiting_bytes.reserve(0), value.weight_bytes());
        let is_allowed = || cause != WriteCause::Evicted || self.evictions.try_take(size_bytes as u64);
        if self.is_unused() || !room.try_grow(segment::room_bytes(size_bytes)) || !is_allowed() {
            return counter!("silt_cache_disk_dropped_bytes_total").increment(size_bytes as u64);
        }
        if let Entry::Vacant(entry) = self.waiting.lock().entry(stored_key) {
            entry.insert(value.clone());
            self.queue.send((key, value, cause, room)).ok();
        }
    }

    fn write_queued(this: &Weak<Self>, queued: mpsc::Receiver<(K, V, WriteCause, Reservation)>) {
        for (key, value, cause, _room) in queued {
            let Some(this) = this.upgrade() else { return };
            this.write(&key, &value, cause);
            this.waiting.lock().remove(&this.stored_key(&key).0);
        }
    }

    /// Returns how much of the disk the value took, or `None` if the disk takes nothing just now. It blocks.
    pub fn write(&self, key: &K, value: &V, cause: WriteCause) -> Option<u64> {
        if self.is_unused() {
            return None;
        }
        let (stored_key, hash) = self.stored_key(key);
        let mut encoded = Vec::with_capacity(value.weight_bytes());
        value.encode(&mut encoded);
        let record = record::encode(&stored_key, &encoded);
        drop(encoded);
        if !self.segments.can_hold(&record) {
            return Some(0);
        }
        let count_failure = |_: &std::io::Error| counter!("silt_cache_disk_failed_writes_total").increment(1);
        let mut open = self.open.lock();
        if !open.as_ref().is_some_and(|open| open.has_room_for(&record)) {
            let (segment, sequence) = self.directory.lock().reclaim(cause)?;
            *open = self.segments.begin(segment, sequence).inspect_err(count_failure).ok();
        }
        let listed_under = (self.lasts)(key).then_some(hash);
        let place = open.as_mut()?.append(&record, listed_under).inspect_err(count_failure).ok()?;
        let mut directory = self.directory.lock();
        directory.insert(hash, place);
        if cause == WriteCause::Evicted {
            directory.touch(hash);
            counter!("silt_cache_disk_evicted_bytes_total").increment(record.len() as u64);
        }
        counter!("silt_cache_disk_written_bytes_total").increment(record.len() as u64);
        Some(segment::room_bytes(record.len()))
    }

    pub async fn read(self: &Arc<Self>, key: &K, queue: DiskQueue) -> Option<V> {
        let (key, hash) = self.stored_key(key);
        if let Some(value) = self.waiting.lock().get(&key) {
            return Some(value.clone());
        }
        let place = self.directory.lock().touch(hash).filter(|_| !self.is_unused())?;
        let read = move |this: &Self| {
            let record = this.timed(|| this.segments.read_record(place));
            let value = record.ok().and_then(|record| V::decode(record::value_of(&record, &key)?).ok());
            this.note_read(hash, place, place.length as usize, value.is_none());
            value
        };
        self.on_reader(queue, read).await
    }

    /// What `read` makes of each key's value, if all are on the disk and it can read them.
    pub async fn read_in_place<T: Send + 'static>(
        self: &Arc<Self>,
        keys: &[K],
        read: impl Fn(&mut StoredValue<'_>) -> Option<T> + Send + 'static,
    ) -> Option<Vec<T>> {
        let find = |key| {
            let (key, hash) = self.stored_key(key);
            Some((key, hash, self.directory.lock().touch(hash)?))
        };
        let records: Vec<_> = keys.iter().map(find).collect::<Option<_>>().filter(|_| !self.is_unused())?;
        let read_all = move |this: &Self| {
            let mut found = Vec::with_capacity(records.len());
            for neighbours in records.chunk_by(|a, b| a.2.segment == b.2.segment) {
                let file = this.segments.read_records(neighbours[0].2.segment).ok();
                for (key, hash, place) in neighbours {
                    let mut value = file.as_ref().and_then(|file| StoredValue::open(file, *place, key));
                    let made = value.as_mut().and_then(&read);
                    let (read_bytes, is_bad) = value.map_or((0, true), |value| (value.read_bytes, value.is_damaged));
                    this.note_read(*hash, *place, read_bytes, is_bad);
                    found.push(made?);
                }
            }
            Some(found)
        };
        self.on_reader(DiskQueue::Rows, move |this| this.timed(|| read_all(this))).await
    }

    /// Runs `read` on one of the queue's threads, and gives it up if that takes seconds.
    async fn on_reader<T: Send + 'static>(
        self: &Arc<Self>,
        queue: DiskQueue,
        read: impl FnOnce(&Self) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let this = self.clone();
        let mut reading = self.readers[queue as usize].spawn_blocking(move || {
            // It may have been in the queue behind the reads that showed the disk to be slow.
            let is_resting = this.slowness.lock().is_resting(Instant::now());
            if is_resting { None } else { read(&this) }
        });
        let Ok(value) = timeout(READ_TIMEOUT, &mut reading).await else {
            if !self.is_unused() {
                tracing::warn!("doing without the disk cache until its disk answers");
            }
            let late = self.late_reads.reserve(1);
            tokio::spawn(async move { drop((reading.await, late)) });
            return None;
        };
        value.ok().flatten()
    }

    fn timed<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = read();
        self.slowness.lock().note_read(began, Instant::now());
        outcome
    }

    fn note_read(&self, hash: u64, place: RecordPlace, size_bytes: usize, is_bad: bool) {
        self.evictions.give(size_bytes as u64);
        counter!("silt_cache_disk_read_bytes_total").increment(size_bytes as u64);
        if is_bad {
            counter!("silt_cache_disk_bad_reads_total").increment(1);
            self.directory.lock().remove(hash, place.segment);
        }
    }

    fn is_unused(&self) -> bool {
        self.late_reads.used_bytes() > 0 || self.slowness.lock().is_resting(Instant::now())
    }

    /// The encoding of the key itself, if this process could have stored it so.
    pub fn key_in<'a>(&self, stored_key: &'a [u8]) -> Option<&'a [u8]> {
        let prefix = |process: Option<u64>| postcard::to_stdvec(&(DATA_VERSION, PROTOCOL_VERSION, process)).ok();
        [None, Some(self.process)].into_iter().find_map(|process| stored_key.strip_prefix(&prefix(process)?[..]))
    }

    /// The key as its record has it, and the hash under which the directory does.
    fn stored_key(&self, key: &K) -> (Vec<u8>, u64) {
        let process = (!(self.lasts)(key)).then_some(self.process);
        let stored = postcard::to_extend(&(DATA_VERSION, PROTOCOL_VERSION, process, key), Vec::with_capacity(64))
            .expect("writing to memory cannot fail");
        let hash = record_hash(key.group(), xxh3_64(&stored));
        (stored, hash)
    }
}
