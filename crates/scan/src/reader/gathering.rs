//! Reads scattered rows of many parts, dead or alive, as one vector for each column. Rollups take dead rows back with these.
//!
//! A busy table loses a few rows in each of a thousand blocks at a time. So the vectors of a block that is in memory are
//! found together, and not each by a look in the cache. A vector that is on the disk stays there, and only the pages with those rows are read. So memory goes
//! to what queries scan, however widely rows die. A block that the cache lacks is loaded whole, since more of its rows will die.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::SortKeyRange;
use silt_core::{Column, Error, Lsn, PartId, Result, TableId, TabletId, Value};
use silt_delta::{DeadRowsPart, TableChanges, TabletOrigin};
use silt_part::{BLOCK_ROWS, Vector, VectorBuilder};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::context::written;
use super::entry::{CacheEntry, CacheItem};
use super::parts::PartOrigin;
use super::{BlockId, Part, ReadContext, ReadSnapshot, TableReader};

/// How many blocks that are not in memory are read at once.
const COLD_BLOCKS_AT_ONCE: usize = 64;
/// With more rows than this, a block on the disk is cheaper to read whole, and is worth having in memory.
const MAX_ROWS_IN_PLACE: usize = 32;
/// The most text that one call returns for a column.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// After this long a block is sought in the cache again, so that the cache knows it to be in use.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

/// The vectors of the blocks in which rows have lately died. It keeps none of them in memory.
#[derive(Default)]
pub(super) struct GatheredBlocks(Mutex<(HashMap<GatheredBlock, WeakVectors>, Option<Instant>)>);

type WeakVectors = Box<[Weak<Vector>]>;

#[derive(PartialEq, Eq, Hash)]
struct GatheredBlock {
    part: PartId,
    block: u32,
    rows: u32,
    /// A hash of their meanings.
    columns: u64,
}

impl GatheredBlocks {
    fn find(&self, blocks: &[GatheredBlock]) -> Vec<Option<Vec<Arc<Vector>>>> {
        let (known, since) = &mut *self.0.lock();
        if since.is_none_or(|since| since.elapsed() >= REMEMBERED_FOR) {
            known.clear();
            *since = Some(Instant::now());
        }
        let found = blocks.iter().map(|block| known.get(block)).collect_vec();
        // The cache misses of plain reads overlap, but those of the atomic operations below would not.
        std::hint::black_box(found.iter().flatten().flat_map(|all| all.iter()).map(Weak::strong_count).sum::<usize>());
        found.into_iter().map(|vectors| vectors?.iter().map(Weak::upgrade).collect()).collect()
    }

    fn note(&self, block: GatheredBlock, vectors: &[Arc<Vector>]) {
        self.0.lock().0.insert(block, vectors.iter().map(Arc::downgrade).collect());
    }
}

/// One block's vectors, and which of their rows are wanted.
type PickedBlock = (Vec<Arc<Vector>>, Vec<u32>);

impl Part {
    /// A part in which rows have died. It has no tombstones, so it is only for [`ReadContext::gather`].
    pub fn of_dead_rows(tablet: TabletId, part: DeadRowsPart) -> Self {
        let (id, rows, origin) = match part {
            DeadRowsPart::File { id, rows, footer, checksum } => {
                (PartId::File(id), rows, PartOrigin::File { footer, checksum, bitmap: None })
            }
            DeadRowsPart::Chunk(chunk) => {
                let origin =
                    PartOrigin::Chunk { columns: chunk.columns, widest_bytes: chunk.widest_bytes, peeked: Vec::new() };
                (PartId::Chunk(chunk.id), chunk.rows, origin)
            }
        };
        Self { id, tablet, rows, dead: 0, origin }
    }
}

impl TableReader {
    /// See [`silt_delta::DeltaClient::changes`].
    pub fn changes<'a>(
        &'a self,
        tablets: &'a [TabletOrigin],
        columns: &'a [Column],
        after: Lsn,
        until: Lsn,
    ) -> BoxFuture<'a, Result<TableChanges>> {
        let columns = columns.iter().map(|column| (column.id, column.ty)).collect();
        Box::pin(async move { self.0.delta.changes(&self.latest_catalog(), tablets, columns, after, until).await })
    }

    /// The newest snapshot that this node has seen. It asks nobody, so it will not do for a query (I4).
    pub fn latest_snapshot(&self) -> ReadSnapshot {
        self.pin(self.0.log.latest())
    }

    /// Counts as one scan of these whole columns, so that their new files are loaded before rows die in them.
    pub fn keep_warm(&self, table: TableId, columns: &[Column]) {
        let everything = SortKeyRange::of_scan(Value::Null, Value::Null, None);
        self.record_heat(table, &everything, columns.iter().map(|column| column.id));
    }
}

impl ReadContext {
    /// The rows at these positions, in order and in the columns' present types. Each part's positions must rise.
    pub fn gather<'a>(
        &'a self,
        table: TableId,
        wanted: &'a [(Arc<Part>, Vec<u32>)],
        columns: &'a [Column],
    ) -> BoxFuture<'a, Result<Vec<Vector>>> {
        Box::pin(async move {
            self.touch(wanted.iter().map(|(part, _)| &**part));
            self.reader.usage().record(table, columns.iter().map(|column| column.id));
            let meanings = hash_of_meanings(columns);
            let (mut blocks, mut picks) = (Vec::new(), Vec::new());
            for (part, positions) in wanted {
                if !positions.is_sorted() || positions.last().is_some_and(|&last| last >= part.rows) {
                    return Err(Error::corrupt(format!("some dead rows are not in {}", part.id)));
                }
                for positions in positions.chunk_by(|a, b| a / BLOCK_ROWS == b / BLOCK_ROWS) {
                    let block = positions[0] / BLOCK_ROWS;
                    blocks.push(GatheredBlock {
                        part: part.id,
                        block,
                        rows: part.block_rows(block),
                        columns: meanings,
                    });
                    picks.push((part, positions.iter().map(|position| position % BLOCK_ROWS).collect_vec()));
                }
            }
            let remembered = &self.reader.0.gathered_blocks;
            let mut sources = Vec::<PickedBlock>::with_capacity(blocks.len());
            let mut cold = Vec::new();
            for (known, block, (part, rows)) in itertools::izip!(remembered.find(&blocks), blocks, picks) {
                if let Some(vectors) = known {
                    sources.push((vectors, rows));
                } else if let Some(vectors) = self.in_memory(part, block.block, columns) {
                    remembered.note(block, &vectors);
                    sources.push((vectors, rows));
                } else {
                    let id = BlockId { part: part.clone(), block: block.block, rows: block.rows, footer: None };
                    let index = sources.len();
                    cold.push(self.read_cold(id, rows, columns).map_ok(move |source| (index, source)));
                    sources.push(PickedBlock::default());
                }
            }
            metrics::counter!("silt_scan_gathered_blocks_total").increment(sources.len() as u64);
            metrics::counter!("silt_scan_gathered_cold_blocks_total").increment(cold.len() as u64);
            let mut cold = stream::iter(cold).buffer_unordered(COLD_BLOCKS_AT_ONCE);
            while let Some((index, source)) = cold.try_next().await? {
                sources[index] = source;
            }
            joined(&sources, columns)
        })
    }

    fn in_memory(&self, part: &Part, block: u32, columns: &[Column]) -> Option<Vec<Arc<Vector>>> {
        let footer = self.reader.0.cache.get(&self.key(part, CacheItem::Footer, 0))?.into_footer();
        let vector = |column: &Column| {
            footer.layout.column_type(column.id).filter(|written_as| written_as.is_held_like(column.ty))?;
            let key = self.key(part, CacheItem::Vector { block, column: column.id }, part.block_rows(block));
            Some(self.reader.0.cache.get_lightly(&key)?.into_vector())
        };
        columns.iter().map(vector).collect()
    }

    /// It returns only the wanted rows, so that a call holds few whole blocks at a time.
    async fn read_cold(&self, mut id: BlockId, rows: Vec<u32>, columns: &[Column]) -> Result<PickedBlock> {
        id.footer = Box::pin(self.footer(&id.part)).await?;
        let all = (0..rows.len() as u32).collect();
        if let Some(vectors) = Box::pin(self.read_in_place(&id, &rows, columns)).await {
            return Ok((vectors, all));
        }
        let context = Self { disk_queue: silt_store::DiskQueue::Rows, ..self.clone() };
        let vectors = Box::pin(context.vectors(std::slice::from_ref(&id), columns)).await?.remove(0);
        metrics::counter!("silt_scan_gathered_whole_blocks_total").increment(1);
        Ok((joined(&[(vectors, rows)], columns)?.into_iter().map(Arc::new).collect(), all))
    }

    /// A few rows of a file's block, if each of its vectors is in memory or on the disk.
    async fn read_in_place(&self, id: &BlockId, rows: &[u32], columns: &[Column]) -> Option<Vec<Arc<Vector>>> {
        if id.footer.is_none() || rows.len() > MAX_ROWS_IN_PLACE {
            return None;
        }
        let cache = &self.reader.0.cache;
        let (mut in_memory, mut elsewhere) = (Vec::new(), Vec::new());
        for (_, column) in written(std::slice::from_ref(id), columns) {
            let key = self.key(&id.part, CacheItem::Vector { block: id.block, column: column.id }, id.rows);
            let found = cache.get_lightly(&key);
            elsewhere.extend(found.is_none().then_some(key));
            in_memory.push(found);
        }
        let wanted = rows.to_vec();
        let on_disk = cache.read_in_place(&elsewhere, move |value| CacheEntry::of_stored_rows(value, &wanted)).await?;
        let mut on_disk = on_disk.into_iter();
        let mut picked = in_memory.into_iter().map(|found| match found {
            Some(whole) => Some(CacheEntry::Vector(Arc::new(whole.into_vector().copy_rows(rows)))),
            None => on_disk.next(),
        });
        let few = BlockId { rows: rows.len() as u32, ..id.clone() };
        columns.iter().map(|column| few.present(column, || picked.next().flatten())).collect()
    }
}

/// After a restore, a new column may have the id of an old one.
fn hash_of_meanings(columns: &[Column]) -> u64 {
    let meanings = columns.iter().map(|it| (it.id, it.ty, it.former_scale, &it.backfill)).collect_vec();
    xxh3_64(&postcard::to_stdvec(&meanings).expect("writing to memory cannot fail"))
}

fn joined(sources: &[PickedBlock], columns: &[Column]) -> Result<Vec<Vector>> {
    let mut picks = Vec::new();
    // Merging the dictionaries would cost more than the few rows of each block.
    let join = |(index, column): (usize, &Column)| {
        picks.clear();
        sources.iter().for_each(|(vectors, rows)| picks.extend(rows.iter().map(|&row| (&*vectors[index], row))));
        let mut values = VectorBuilder::new(column.ty.class());
        let mut text_bytes = 0;
        Vector::read_picked(&picks, |value| {
            text_bytes += value.length_bytes();
            if text_bytes <= MAX_TEXT_BYTES {
                values.push(value);
            }
        });
        if text_bytes > MAX_TEXT_BYTES {
            return Err(Error::retry("the rows that have died are too large to be read at once"));
        }
        Ok(values.finish())
    };
    columns.iter().enumerate().map(join).collect()
}
