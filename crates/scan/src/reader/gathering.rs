//! Reads scattered rows of many parts, dead or alive, as one vector for each column. Rollups take dead rows back with these.
//!
//! A busy table loses a few rows in each of a thousand blocks at a time. So the vectors of a block that is in memory are
//! found together, and not each by a look in the cache. Any other is loaded whole, since more of its rows will die, unless it has been cut into [strips](super::strips).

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

use super::entry::CacheItem;
use super::parts::PartOrigin;
use super::strips::hash_of_meanings;
use super::{BlockId, Part, ReadContext, ReadSnapshot, TableReader};

/// How many blocks that are not in memory are read at once.
const COLD_BLOCKS_AT_ONCE: usize = 64;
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
                let origin = PartOrigin::Chunk { columns: chunk.columns, widest_bytes: chunk.widest_bytes };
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
            Some(self.reader.0.cache.get(&key)?.into_vector())
        };
        columns.iter().map(vector).collect()
    }

    /// It returns only the wanted rows, so that a call holds few whole blocks at a time.
    async fn read_cold(&self, mut id: BlockId, rows: Vec<u32>, columns: &[Column]) -> Result<PickedBlock> {
        let count = rows.len() as u32;
        let sources = match self.strips_with(&id, &rows, columns).await {
            Some(strips) => strips,
            None => {
                id.footer = Box::pin(self.footer(&id.part)).await?;
                let is_on_disk =
                    id.footer.is_some() && !self.needs_store(&id, columns) && !self.is_in_memory(&id, columns);
                let vectors = Box::pin(self.vectors(std::slice::from_ref(&id), columns)).await?.remove(0);
                if is_on_disk {
                    self.note_read_back(&id, &rows, columns, &vectors);
                }
                metrics::counter!("silt_scan_gathered_whole_blocks_total").increment(1);
                vec![(vectors, rows)]
            }
        };
        Ok((joined(&sources, columns)?.into_iter().map(Arc::new).collect(), (0..count).collect()))
    }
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
