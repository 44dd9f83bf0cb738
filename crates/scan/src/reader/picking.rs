//! Reads the rows of one block that a look-up by key has found, in the cheapest way.
//!
//! | the rows are | they are read |
//! |---|---|
//! | a few of a chunk | one by one from the delta, so that a node that only writes does not cache the delta |
//! | a few of a large file | from single [pages](super::pages) |
//! | many, or in a small or an old file, or in vectors that are cached | from whole vectors, as a scan reads them |

use std::sync::Arc;

use itertools::Itertools;
use silt_core::{Column, Result, TableId};
use silt_part::{BLOCK_ROWS, Vector};

use super::context::SMALL_FILE_BYTES;
use super::entry::{CacheItem, PartCacheKey};
use super::parts::PartOrigin;
use super::{BlockId, Part, ReadContext};

/// More rows than this would touch most of a block's pages.
const FEW_ROWS: usize = 64;
/// A file of up to this size is fetched whole with its footer. That is one wait too, and serves every later look-up.
const WHOLE_FILE_BYTES: u64 = 1 << 20;

/// Some rows of one block.
pub struct BlockRows {
    pub table: TableId,
    pub part: Arc<Part>,
    pub block: u32,
    /// Their numbers in the block. There is at least one, and they never fall.
    pub rows: Vec<u32>,
}

impl ReadContext {
    /// Returns a vector of only the wanted rows for each column, in the column's present type.
    pub async fn pick_rows(&self, wanted: &BlockRows, columns: &[Column]) -> Result<Vec<Vector>> {
        assert!(wanted.rows.is_sorted() && wanted.rows.last().is_some_and(|&last| last < BLOCK_ROWS));
        let BlockRows { part, block, .. } = wanted;
        let mut id = BlockId { part: part.clone(), block: *block, rows: part.block_rows(*block), footer: None };
        let key = |column: &Column| self.key(part, CacheItem::Vector { block: *block, column: column.id }, id.rows);
        let is_few = wanted.rows.len() <= FEW_ROWS;
        match &part.origin {
            _ if columns.is_empty() => return Ok(Vec::new()),
            PartOrigin::Chunk { peeked, .. } if !peeked.is_empty() => {
                return Ok(columns.iter().map(|column| pick_carried(&id, &wanted.rows, column)).collect());
            }
            PartOrigin::Chunk { .. } => {
                if is_few && !columns.iter().all(|column| self.reader.0.prefixes.peek(&key(column)).is_some()) {
                    return Box::pin(self.rows_from_delta(&id, &wanted.rows, columns)).await;
                }
            }
            PartOrigin::File { footer, .. } => {
                let cache = &self.reader.0.cache;
                let is_cached = cache.contains(&self.key(part, CacheItem::Footer, 0))
                    && (footer.bytes.end <= SMALL_FILE_BYTES
                        || columns.iter().all(|column| cache.contains(&key(column))));
                if is_few
                    && footer.bytes.end > WHOLE_FILE_BYTES
                    && !is_cached
                    && let Some(directory) = Box::pin(self.page_directory(part, *block)).await?
                {
                    return Box::pin(self.rows_from_pages(wanted, &directory, columns)).await;
                }
            }
        }
        id.footer = self.footer(part).await?;
        let vectors = self.vectors(std::slice::from_ref(&id), columns).await?.remove(0);
        if id.footer.is_some() {
            let scanned = self.reader.0.usage.of(wanted.table).map_or(Vec::new(), |used| used.columns);
            let unscanned = columns.iter().zip(&vectors).filter(|(column, _)| !scanned.contains(&column.id));
            let size_bytes = unscanned.clone().map(|(_, vector)| vector.size_bytes() as u64).sum();
            let keys = unscanned.map(|(column, _)| self.vector_key(&(id.clone(), column.id))).collect();
            self.put_on_probation(wanted, keys, size_bytes);
        }
        Ok(vectors.iter().map(|vector| vector.copy_rows(&wanted.rows)).collect())
    }

    /// Records that only a look-up has use for these entries. See [`super::probation`].
    pub(super) fn put_on_probation(&self, wanted: &BlockRows, keys: Vec<PartCacheKey>, size_bytes: u64) {
        for key in self.reader.0.probation.note((wanted.part.id, wanted.block), keys, size_bytes) {
            self.reader.0.cache.remove(&key);
        }
    }

    async fn rows_from_delta(&self, id: &BlockId, rows: &[u32], columns: &[Column]) -> Result<Vec<Vector>> {
        let written = columns.iter().filter(|column| id.written_as(column.id).is_some()).collect_vec();
        let ranges =
            rows.iter().cartesian_product(&written).map(|(&row, column)| (id.part.clone(), column.id, row..row + 1));
        let fetched = self.fetch_rows(ranges.collect()).await?;
        let present = |column: &Column| {
            let Some((index, written_as)) =
                written.iter().position(|it| it.id == column.id).zip(id.written_as(column.id))
            else {
                return Vector::constant(column.ty.class(), column.backfill.as_datum(), rows.len());
            };
            let values = fetched[index..].iter().step_by(written.len());
            Vector::from_datums(column.ty.class(), values.map(|value| column.widen(written_as, value.get(0))))
        };
        Ok(columns.iter().map(present).collect())
    }
}

/// One column of some rows of a part that carries them, in the column's present type.
fn pick_carried(id: &BlockId, rows: &[u32], column: &Column) -> Vector {
    let PartOrigin::Chunk { columns, peeked, .. } = &id.part.origin else { unreachable!("a file carries no rows") };
    let Some(index) = columns.iter().position(|&(id, _)| id == column.id) else {
        return Vector::constant(column.ty.class(), column.backfill.as_datum(), rows.len());
    };
    let value = |&row: &u32| column.widen(columns[index].1, peeked[row as usize][index].as_datum());
    Vector::from_datums(column.ty.class(), rows.iter().map(value))
}
