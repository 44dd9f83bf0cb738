//! Reads scattered rows of many parts, dead or alive, as one vector for each column. Rollups take dead rows back with these.
//!
//! A busy table loses a few rows in each of a thousand blocks at a time. So a block that is in memory costs only one look in the cache for
//! each column. Any other is loaded whole, since more of its rows will die, unless it has been cut into [strips](super::strips).

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::SortKeyRange;
use silt_core::{Class, Column, Error, Lsn, PartId, Result, TableId, TabletId, Value};
use silt_delta::{DeadRowsPart, TableChanges, TabletOrigin};
use silt_part::{BLOCK_ROWS, Vector};

use super::entry::{CacheItem, Footer};
use super::parts::PartOrigin;
use super::{BlockId, Part, ReadContext, ReadSnapshot, TableReader};

/// How many blocks that are not in memory are read at once.
const COLD_BLOCKS_AT_ONCE: usize = 64;
/// The most text that one call returns for a column.
const MAX_TEXT_BYTES: usize = 64 << 20;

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
            let mut sources = Vec::<PickedBlock>::new();
            let mut cold = Vec::new();
            for (part, positions) in wanted {
                if !positions.is_sorted() || positions.last().is_some_and(|&last| last >= part.rows) {
                    return Err(Error::corrupt(format!("some dead rows are not in {}", part.id)));
                }
                let footer = self.reader.0.cache.get(&self.key(part, CacheItem::Footer, 0)).map(|it| it.into_footer());
                for positions in positions.chunk_by(|a, b| a / BLOCK_ROWS == b / BLOCK_ROWS) {
                    let block = positions[0] / BLOCK_ROWS;
                    let rows = positions.iter().map(|position| position % BLOCK_ROWS).collect();
                    match footer.as_ref().and_then(|footer| self.in_memory(part, footer, block, columns)) {
                        Some(vectors) => sources.push((vectors, rows)),
                        None => {
                            let id = BlockId { part: part.clone(), block, rows: part.block_rows(block), footer: None };
                            let index = sources.len();
                            cold.push(self.read_cold(id, rows, columns).map_ok(move |source| (index, source)));
                            sources.push(PickedBlock::default());
                        }
                    }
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

    fn in_memory(&self, part: &Part, footer: &Footer, block: u32, columns: &[Column]) -> Option<Vec<Arc<Vector>>> {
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
    let picks = (0..).zip(sources).flat_map(|(source, (_, rows))| rows.iter().map(move |&row| (source, row)));
    let picks = picks.collect_vec();
    let join = |(index, column): (usize, &Column)| {
        let vectors = sources.iter().map(|(vectors, _)| &*vectors[index]).collect_vec();
        if column.ty.class() != Class::Bytes {
            return Ok(Vector::interleave(column.ty.class(), &vectors, &picks));
        }
        // Merging the dictionaries would cost more than the few rows of each block.
        let values = picks.iter().map(|&(source, row)| vectors[source as usize].get(row as usize)).collect_vec();
        if values.iter().map(|value| value.length_bytes()).sum::<usize>() > MAX_TEXT_BYTES {
            return Err(Error::retry("the rows that have died are too large to be read at once"));
        }
        Ok(Vector::from_datums(Class::Bytes, values))
    };
    columns.iter().enumerate().map(join).collect()
}
