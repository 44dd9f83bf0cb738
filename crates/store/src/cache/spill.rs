//! The cache's disk tier, on foyer, which checksums each entry and compares its whole key.
//!
//! Nothing here can fail a query: a write that the disk cannot keep up with is dropped, and a bad read is a miss.
//! So is a read that takes seconds, and the disk then goes unused until that read has returned. Nothing is written that
//! would take the disk's [headroom](silt_host::disk).
//!
//! It starts empty, so what an earlier process left in the folder never matters.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::io::{Read, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foyer::{
    BlockEngineConfig, Code, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder, Load, RecoverMode,
    Spawner,
};
use serde::Serialize;
use silt_core::{Error, Result};
use silt_host::ByteBudget;
use silt_host::disk::check_headroom;
use tokio::time::{sleep, timeout};

use super::Cached;

/// The disk is reclaimed a segment at a time. Each is an open file, and bounds the size of a value.
const FEWEST_SEGMENTS: u64 = 8;
const SMALLEST_SEGMENT_BYTES: u64 = 64 << 10;
const LARGEST_SEGMENT_BYTES: u64 = 64 << 20;
/// It is long, because a node that is only busy must not turn to the store as well.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const HEADROOM_INTERVAL: Duration = Duration::from_millis(100);
const DISK_THREADS: usize = 4;

#[derive(Clone)]
pub(crate) struct Spill<V: Cached> {
    cache: HybridCache<Vec<u8>, Encoded<V>>,
    /// Counts the reads that have timed out, and have still not returned.
    late_reads: ByteBudget,
    has_headroom: Arc<AtomicBool>,
}

impl<V: Cached> Spill<V> {
    /// `None` if the space is too small to be of use. Values that wait to be written take up to `buffer_bytes`.
    pub async fn open(folder: &Path, size_bytes: u64, buffer_bytes: u64) -> Result<Option<Self>> {
        if folder.exists() {
            std::fs::remove_dir_all(folder).or_else(|_| std::fs::remove_file(folder))?;
        }
        if size_bytes < FEWEST_SEGMENTS * SMALLEST_SEGMENT_BYTES {
            return Ok(None);
        }
        std::fs::create_dir_all(folder)?;
        let segment_bytes = LARGEST_SEGMENT_BYTES.min(1 << (size_bytes / FEWEST_SEGMENTS).ilog2()) as usize;
        let device =
            FsDeviceBuilder::new(folder).with_capacity(size_bytes as usize).build().map_err(Error::internal)?;
        // foyer fills one buffer while it writes another, and has a queue of twice that size before them.
        let one_buffer_bytes = segment_bytes.min(1 << (buffer_bytes / 4).max(SMALLEST_SEGMENT_BYTES).ilog2());
        let engine = BlockEngineConfig::new(device)
            .with_block_size(segment_bytes)
            .with_buffer_pool_size(one_buffer_bytes)
            .with_submit_queue_size_threshold(2 * one_buffer_bytes);
        // Its own memory tier goes unused.
        // Flushing and recovery are off. They would spare a restarted node a cold start, which was not measured, but
        // would keep only what memory had thrown out, and trust a folder that may be old. Turn them on only if that
        // folder can be checked. See journal/cache.md.
        let builder = HybridCacheBuilder::new().with_flush_on_close(false).memory(1).with_shards(1).storage();
        let builder = builder.with_engine_config(engine).with_recover_mode(RecoverMode::None);
        let threads = own_threads()?;
        let has_headroom = Arc::new(AtomicBool::new(true));
        threads.spawn(watch_headroom(std::fs::File::open(folder)?, Arc::downgrade(&has_headroom)));
        let cache = builder.with_spawner(threads).build().await.map_err(Error::internal)?;
        Ok(Some(Self { cache, late_reads: ByteBudget::default(), has_headroom }))
    }

    pub fn may_hold(&self, key: &impl Serialize) -> bool {
        self.cache.storage().may_contains(&encode_key(key))
    }

    fn is_hung(&self) -> bool {
        self.late_reads.used_bytes() > 0
    }

    /// Only queues the value; it is encoded later, on another task.
    pub fn write(&self, key: &impl Serialize, value: V) {
        if self.has_headroom.load(Relaxed) && !self.is_hung() && !self.may_hold(key) {
            self.cache.storage_writer(encode_key(key)).insert(Encoded(value));
        }
    }

    pub async fn read(&self, key: &impl Serialize) -> Option<V> {
        if self.is_hung() {
            return None;
        }
        let mut load = Box::pin(self.clone().load(encode_key(key)));
        if let Ok(value) = timeout(READ_TIMEOUT, &mut load).await {
            return value;
        }
        if !self.is_hung() {
            tracing::warn!("doing without the disk cache until its disk answers");
        }
        let late = self.late_reads.reserve(1);
        self.cache.storage().spawner().spawn(async move {
            load.await;
            drop(late);
        });
        None
    }

    async fn load(self, key: Vec<u8>) -> Option<V> {
        match self.cache.storage().load(&key).await {
            Ok(Load::Entry { value, .. }) => Some(value.0),
            Ok(Load::Piece { piece, .. }) => Some(piece.value().0.clone()),
            Ok(Load::Miss | Load::Throttled) => None,
            Err(error) => {
                tracing::warn!(%error, "dropping an entry of the disk cache");
                self.cache.storage().delete(&key);
                None
            }
        }
    }
}

/// A hung disk takes every thread that calls it, and the rest of the node needs its own.
fn own_threads() -> Result<Spawner> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).max_blocking_threads(DISK_THREADS).thread_name("disk-cache").enable_time();
    Ok(runtime.build()?.into())
}

/// Values are evicted on threads that must not call the disk, so it is asked here.
async fn watch_headroom(folder: std::fs::File, has_headroom: Weak<AtomicBool>) {
    while let Some(has_headroom) = has_headroom.upgrade() {
        has_headroom.store(tokio::task::block_in_place(|| check_headroom(&folder, 0).is_ok()), Relaxed);
        sleep(HEADROOM_INTERVAL).await;
    }
}

fn encode_key(key: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(key).expect("writing to memory cannot fail")
}

struct Encoded<V>(V);

impl<V: Cached> Code for Encoded<V> {
    fn encode(&self, writer: &mut impl Write) -> foyer::Result<()> {
        let mut bytes = Vec::with_capacity(self.0.weight_bytes());
        self.0.encode(&mut bytes);
        metrics::counter!("silt_cache_disk_written_bytes_total").increment(bytes.len() as u64);
        writer.write_all(&bytes).map_err(foyer::Error::io_error)
    }

    fn decode(reader: &mut impl Read) -> foyer::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map_err(foyer::Error::io_error)?;
        metrics::counter!("silt_cache_disk_read_bytes_total").increment(bytes.len() as u64);
        V::decode(&bytes).map(Self).map_err(|error| foyer::Error::new(foyer::ErrorKind::Parse, error.message))
    }

    fn estimated_size(&self) -> usize {
        self.0.weight_bytes()
    }
}
