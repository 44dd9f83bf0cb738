//! A second form for blocks that memory has no room for, and in which rows go on dying.
//!
//! One dead row of a block on the disk would cost all of its vectors, which is a megabyte. So a block that has to be read back a second time is cut
//! across into *strips*, each with a thousand rows of all the wanted columns. Those go into the cache like anything else, and a dead row then costs one small read.

use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::{Class, Column, Datum, PartId};
use silt_part::Vector;
use xxhash_rust::xxh3::xxh3_64;

use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::{BlockId, ReadContext};

const STRIP_ROWS: u32 = 1024;
/// More strips than this cost as much as their block.
const MAX_STRIPS_READ: usize = 32;
/// A block with fewer rows than this, or with longer ones, is not cut.
const MIN_BLOCK_ROWS: u32 = 8 * STRIP_ROWS;
const MAX_ROW_BYTES: usize = 256;
const MAX_BLOCKS_REMEMBERED: usize = 1 << 18;

/// The blocks that have been read back from the disk once, for the sake of their dead rows.
pub(super) struct BlocksReadBack(Mutex<quick_cache::unsync::Cache<(PartId, u32), ()>>);

impl BlocksReadBack {
    pub fn new() -> Self {
        Self(Mutex::new(quick_cache::unsync::Cache::new(MAX_BLOCKS_REMEMBERED)))
    }

    fn is_second_time(&self, id: &BlockId) -> bool {
        let mut blocks = self.0.lock();
        let was_there = blocks.remove(&(id.part.id, id.block)).is_some();
        if !was_there {
            blocks.insert((id.part.id, id.block), ());
        }
        was_there
    }
}

/// Rising rows of a block, strip by strip, unless they are in too many.
fn by_strip(rows: &[u32]) -> Option<Vec<&[u32]>> {
    Some(rows.chunk_by(|a, b| a / STRIP_ROWS == b / STRIP_ROWS).collect_vec()).filter(|it| it.len() <= MAX_STRIPS_READ)
}

impl ReadContext {
    /// The strips that have these rising rows, each with the rows' numbers in it, if all are cached.
    pub(super) async fn strips_with(
        &self,
        id: &BlockId,
        rows: &[u32],
        columns: &[Column],
    ) -> Option<Vec<(Vec<Arc<Vector>>, Vec<u32>)>> {
        let read = async |rows: &[u32]| {
            let key = self.strip_key(id, rows[0] - rows[0] % STRIP_ROWS, columns);
            let strip = self.reader.0.cache.get_without_fetching(&key).await?.into_vector();
            let decode = |encoded| {
                let Datum::Bytes(encoded) = encoded else { return None };
                Vector::decode(encoded).ok().filter(|vector| vector.len() == key.length as usize).map(Arc::new)
            };
            let vectors = strip.iter().map(decode).collect::<Option<Vec<_>>>()?;
            (vectors.len() == columns.len()).then(|| (vectors, rows.iter().map(|row| row % STRIP_ROWS).collect()))
        };
        let reads = by_strip(rows)?.into_iter().map(read).collect_vec();
        join_all(reads).await.into_iter().collect()
    }

    /// Notes that these whole vectors were read back from the disk for only these rows, and cuts them into strips if that has happened before.
    pub(super) fn note_read_back(&self, id: &BlockId, rows: &[u32], columns: &[Column], vectors: &[Arc<Vector>]) {
        let size_bytes: usize = vectors.iter().map(|vector| vector.size_bytes()).sum();
        let would_gain = by_strip(rows).is_some() && id.rows >= MIN_BLOCK_ROWS;
        if !would_gain || size_bytes > MAX_ROW_BYTES * id.rows as usize || !self.reader.0.read_back.is_second_time(id) {
            return;
        }
        metrics::counter!("silt_scan_blocks_cut_total").increment(1);
        for first_row in (0..id.rows).step_by(STRIP_ROWS as usize) {
            let key = self.strip_key(id, first_row, columns);
            let rows = (first_row..first_row + key.length).collect_vec();
            let encoded = vectors.iter().map(|vector| vector.take(&rows).to_bytes()).collect_vec();
            let strip = Vector::from_datums(Class::Bytes, encoded.iter().map(|bytes| Datum::Bytes(bytes)));
            self.reader.0.cache.insert(key, CacheEntry::Vector(Arc::new(strip)));
        }
    }

    fn strip_key(&self, id: &BlockId, first_row: u32, columns: &[Column]) -> PartCacheKey {
        let item = CacheItem::Strip { block: id.block, first_row, columns: hash_of_meanings(columns) };
        self.key(&id.part, item, STRIP_ROWS.min(id.rows - first_row))
    }
}

/// A strip outlives a restore, after which a new column may have the id of an old one.
pub(super) fn hash_of_meanings(columns: &[Column]) -> u64 {
    let meanings = columns.iter().map(|it| (it.id, it.ty, it.former_scale, &it.backfill)).collect_vec();
    xxh3_64(&postcard::to_stdvec(&meanings).expect("writing to memory cannot fail"))
}
