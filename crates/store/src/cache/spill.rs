//! The cache's disk tier, on foyer, which checksums each entry and compares its whole key.
//!
//! Nothing here can fail a query: a write that the disk cannot keep up with is dropped, and a bad read is a miss.
//! It starts empty, so what an earlier process left in the folder never matters.
#![allow(clippy::disallowed_methods, reason = "this is the real disk; a simulation caches in memory")]

use std::io::{Read, Write};
use std::path::Path;

use foyer::{
    BlockEngineConfig, Code, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder, Load, RecoverMode,
};
use serde::Serialize;
use silt_core::{Error, Result};

use super::Cached;

/// The disk is reclaimed a segment at a time. Each is an open file, and bounds the size of a value.
const FEWEST_SEGMENTS: u64 = 8;
const SMALLEST_SEGMENT_BYTES: u64 = 64 << 10;
const LARGEST_SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub(crate) struct Spill<V: Cached>(HybridCache<Vec<u8>, Encoded<V>>);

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
        let builder = HybridCacheBuilder::new().with_flush_on_close(false).memory(1).with_shards(1).storage();
        let built = builder.with_engine_config(engine).with_recover_mode(RecoverMode::None).build().await;
        Ok(Some(Self(built.map_err(Error::internal)?)))
    }

    pub fn may_hold(&self, key: &impl Serialize) -> bool {
        self.0.storage().may_contains(&encode_key(key))
    }

    /// Only queues the value; it is encoded later, on another task.
    pub fn write(&self, key: &impl Serialize, value: V) {
        if !self.may_hold(key) {
            self.0.storage_writer(encode_key(key)).insert(Encoded(value));
        }
    }

    pub async fn read(&self, key: &impl Serialize) -> Option<V> {
        let key = encode_key(key);
        match self.0.storage().load(&key).await {
            Ok(Load::Entry { value, .. }) => Some(value.0),
            Ok(Load::Piece { piece, .. }) => Some(piece.value().0.clone()),
            Ok(Load::Miss | Load::Throttled) => None,
            Err(error) => {
                tracing::warn!(%error, "dropping an entry of the disk cache");
                self.0.storage().delete(&key);
                None
            }
        }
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
