//! Arrays go to and from Parquet a slice of rows at a time. An item may take one byte in a vector, and twenty on its way
//! through Arrow, so a whole block of them can be more than a node's memory.

use std::sync::Mutex;

use arrow::array::ArrayRef;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::reader::ChunkReader;
use silt_core::{ColumnType, Datum, Error, Result};

use super::numerics;
use crate::Vector;

/// About how many items a slice has.
const SLICE_ITEMS: usize = 1 << 16;
/// A block with no more items than this is decoded whole.
const WHOLE_BLOCK_ITEMS: usize = 1 << 20;
/// Slices are sized by the block's average array, so one may have all of its items. A block with more than this many is
/// decoded a row at a time, which costs little because its rows are long.
const SLICED_BLOCK_ITEMS: usize = 1 << 22;
const HUGE_ARRAY_ITEMS: usize = 1 << 20;

/// One array cannot be divided, and no job has reserved what a huge one takes. So a process converts one at a time.
static HUGE_ARRAY: Mutex<()> = Mutex::new(());

pub(super) fn encode_in_slices(
    vector: &Vector,
    ty: ColumnType,
    mut write: impl FnMut(ArrayRef) -> Result<()>,
) -> Result<()> {
    let (mut rows, mut most_items) = (Vec::new(), 0);
    for (row, array) in (0..).zip(vector.iter()) {
        rows.push(row);
        most_items += if let Datum::Bytes(items) = array { items.len() } else { 0 };
        if most_items >= SLICE_ITEMS || row as usize + 1 == vector.len() {
            let _turn = (most_items > HUGE_ARRAY_ITEMS).then(|| HUGE_ARRAY.lock());
            write(vector.to_arrow_at(ty, &rows)?)?;
            rows.clear();
            most_items = 0;
        }
    }
    Ok(())
}

/// Decodes one column, whose `rows` have this many `items` together. A value that is no array is one item.
pub(super) fn decode_in_slices<T: ChunkReader + 'static>(
    reader: ParquetRecordBatchReaderBuilder<T>,
    rows: usize,
    items: usize,
    ty: ColumnType,
) -> Result<Vector> {
    let items_per_row = items.div_ceil(rows.max(1));
    let slice_rows = if items <= WHOLE_BLOCK_ITEMS {
        rows
    } else if items <= SLICED_BLOCK_ITEMS {
        SLICE_ITEMS / items_per_row
    } else {
        1
    };
    let _turn = (items_per_row > HUGE_ARRAY_ITEMS).then(|| HUGE_ARRAY.lock());
    let batches = reader.with_batch_size(slice_rows.max(1)).build().map_err(Error::corrupt)?;
    let slices = batches.map(|batch| numerics::from_stored(batch.map_err(Error::corrupt)?.column(0), ty));
    let mut slices = slices.collect::<Result<Vec<_>>>()?;
    if slices.is_empty() || slices.iter().map(Vector::len).sum::<usize>() != rows {
        return Err(Error::corrupt("has the wrong number of rows"));
    }
    Ok(if slices.len() == 1 { slices.remove(0) } else { Vector::concat(&Vec::from_iter(&slices)) })
}
