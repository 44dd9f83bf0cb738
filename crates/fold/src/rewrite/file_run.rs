//! A base file as the input of a rewrite.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use roaring::RoaringBitmap;
use silt_core::catalog::File;
use silt_core::{ColumnId, ColumnType, Error, Extent, Result, Schema};
use silt_host::Cores;
use silt_part::{BLOCK_ROWS, FileLayout, Vector};
use silt_store::Store;
use tokio_util::task::AbortOnDropHandle;

use super::sorted_block::{SortedBlock, SortedRun};

/// How many blocks of each file are on their way from the store.
const READ_AHEAD: usize = 2;

/// Reads the rows of a file that are not `dead`, a block at a time, in the given schema.
pub async fn file_run(
    store: Store,
    cores: Cores,
    schema: Arc<Schema>,
    file: &File,
    dead: impl Future<Output = Result<RoaringBitmap>>,
) -> Result<SortedRun> {
    let footer = file.footer.clone().ok_or_else(|| Error::corrupt(format!("{} has rows and no footer", file.id)))?;
    let (footer_bytes, dead) = futures::try_join!(store.get_extent(&footer), dead)?;
    // A panic in the Parquet library would end a delta node, except on a background thread.
    let checksum = file.footer_checksum;
    let layout = Arc::new(cores.background(move || FileLayout::parse(footer_bytes, checksum)).await?);
    let dead = Arc::new(dead);

    let columns = schema.columns.iter().filter_map(|column| Some((column.id, layout.column_type(column.id)?)));
    let columns: Arc<[_]> = columns.collect();
    let blocks = (0..layout.blocks()).filter_map(|block| {
        let rows = block * BLOCK_ROWS..block * BLOCK_ROWS + layout.block_rows(block);
        let ranges = columns.iter().filter_map(|&(id, _)| layout.byte_range(block, id));
        let extents = ranges.map(|bytes| Extent { object: footer.object.clone(), bytes }).collect_vec();
        (!dead.contains_range(rows.clone())).then_some((block, rows, extents))
    });
    let blocks = blocks.collect_vec();
    let count = blocks.len() as u32;

    // Each read is a task, so that it goes on while the merge attends to other runs.
    let reads = stream::iter(blocks).map(move |(block, rows, extents)| {
        let store = store.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            Ok::<_, Error>((block, rows, store.get_extents(&extents).await?))
        }))
    });
    let inputs =
        reads.buffered(READ_AHEAD).map(|read| read.map_err(Error::internal)?).and_then(move |(block, rows, bytes)| {
            let (cores, schema, layout) = (cores.clone(), schema.clone(), layout.clone());
            let (columns, dead) = (columns.clone(), dead.clone());
            let decode = move || {
                let vectors = columns.iter().zip(bytes).map(|(&(id, _), bytes)| layout.decode(block, id, bytes));
                sorted_block(&schema, &columns, vectors.try_collect()?, rows, &dead)
            };
            async move { cores.background(decode).await }
        });
    Ok(SortedRun { inputs: inputs.boxed(), count })
}

/// Converts a block to the job's schema, and sorts its live rows. The block has the `rows` of a part that was written
/// with these `columns`.
pub fn sorted_block(
    schema: &Schema,
    columns: &[(ColumnId, ColumnType)],
    vectors: Vec<Vector>,
    rows: std::ops::Range<u32>,
    dead: &RoaringBitmap,
) -> Result<SortedBlock> {
    let fits =
        |(vector, (_, ty)): (&Vector, &(_, ColumnType))| vector.len() == rows.len() && vector.class() == ty.class();
    if vectors.len() != columns.len() || !vectors.iter().zip(columns).all(fits) {
        return Err(Error::corrupt("a block is not of the shape that its part claims"));
    }
    let vectors = schema.columns.iter().map(|column| match columns.iter().position(|(id, _)| *id == column.id) {
        Some(index) => vectors[index].widen(columns[index].1, column),
        None => {
            let is_read_by_row =
                schema.key.iter().chain(&schema.order_by).chain(&schema.version_column).contains(&column.id);
            Vector::constant(column.ty.class(), column.backfill.as_datum(), if is_read_by_row { rows.len() } else { 1 })
        }
    });
    let mut live = RoaringBitmap::new();
    live.insert_range(rows.clone());
    live -= dead;
    Ok(SortedBlock::new(schema, vectors.collect(), live.iter().map(|position| position - rows.start).collect()))
}
