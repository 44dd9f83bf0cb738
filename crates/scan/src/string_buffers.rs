//! Keeps the buffer lists of string-view arrays from multiplying from one join to the next.
//!
//! A string-view array has a view for each row, and a list of the buffers that the views point into. A hash join
//! concatenates the batches of its build side, which appends their lists, and then gives every output batch a copy of
//! the whole list. So a join that builds on another join's `n` batches makes lists `n` times as long:
//!
//! ```text
//! join      1     2       3          4
//! buffers   1   123   15,129   1,860,867     in each of 123 batches, though all are the same buffer
//! ```
//!
//! DataFusion counts each distinct buffer once, and never counts the lists. After [`prune`], an array's list is
//! short, or else has no more entries than the array has rows.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, ByteView, GenericByteViewArray, ListArray, MAX_INLINE_VIEW_LEN, RecordBatch,
    RecordBatchOptions, StructArray,
};
use datafusion::arrow::datatypes::{ByteViewType, DataType};
use datafusion::common::Result;
use hashbrown::HashMap;

/// A list of this many buffers is not worth a pass over the views.
const FEW_BUFFERS: usize = 16;

/// The same rows, without the buffers that are listed twice or that no row uses. No string is copied.
pub fn prune(batch: RecordBatch) -> Result<RecordBatch> {
    match pruned_columns(batch.columns()) {
        Some(columns) => Ok(RecordBatch::try_new(batch.schema(), columns)?),
        None => Ok(batch),
    }
}

/// The same rows, with their strings copied out of buffers that are mostly other rows'. An operator that keeps batches counts
/// all the buffers of each, so it would count those of a block once for each of the block's batches.
pub fn compact_strings(batch: RecordBatch) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    prune(RecordBatch::try_new_with_options(batch.schema(), batch.columns().iter().map(compacted).collect(), &options)?)
}

fn compacted(column: &ArrayRef) -> ArrayRef {
    fn compacted_views<T: ByteViewType>(array: &GenericByteViewArray<T>) -> ArrayRef {
        let held_bytes: usize = array.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
        Arc::new(if array.total_buffer_bytes_used() < held_bytes / 2 { array.gc() } else { array.clone() })
    }
    match column.data_type() {
        DataType::Utf8View => compacted_views(column.as_string_view()),
        DataType::BinaryView => compacted_views(column.as_binary_view()),
        DataType::List(item) => {
            let lists = column.as_list::<i32>();
            let items = compacted(lists.values());
            Arc::new(ListArray::new(item.clone(), lists.offsets().clone(), items, lists.nulls().cloned()))
        }
        DataType::Struct(fields) if !fields.is_empty() => {
            let columns = column.as_struct().columns().iter().map(compacted).collect();
            Arc::new(StructArray::new(fields.clone(), columns, column.nulls().cloned()))
        }
        _ => column.clone(),
    }
}

/// Like the functions below, it returns `None` if there is nothing to prune.
fn pruned_columns(columns: &[ArrayRef]) -> Option<Vec<ArrayRef>> {
    let mut pruned = None;
    for (index, column) in columns.iter().enumerate() {
        if let Some(column) = pruned_column(column) {
            pruned.get_or_insert_with(|| columns.to_vec())[index] = column;
        }
    }
    pruned
}

fn pruned_column(column: &ArrayRef) -> Option<ArrayRef> {
    match column.data_type() {
        DataType::Utf8View => pruned_views(column.as_string_view()),
        DataType::BinaryView => pruned_views(column.as_binary_view()),
        DataType::List(item) => {
            let lists = column.as_list::<i32>();
            let items = pruned_column(lists.values())?;
            Some(Arc::new(ListArray::new(item.clone(), lists.offsets().clone(), items, lists.nulls().cloned())))
        }
        DataType::Struct(fields) => {
            let columns = pruned_columns(column.as_struct().columns())?;
            Some(Arc::new(StructArray::new(fields.clone(), columns, column.nulls().cloned())))
        }
        _ => None,
    }
}

fn pruned_views<T: ByteViewType>(array: &GenericByteViewArray<T>) -> Option<ArrayRef> {
    let buffers = array.data_buffers();
    if buffers.len() <= FEW_BUFFERS {
        return None;
    }
    let mut kept = Vec::new();
    let mut new_index_by_extent = HashMap::new();
    let mut new_indexes = vec![None; buffers.len()];
    let renumber = |(row, &raw): (usize, &u128)| {
        let view = ByteView::from(raw);
        if array.is_null(row) {
            return 0;
        } else if view.length <= MAX_INLINE_VIEW_LEN {
            return raw;
        }
        let old_index = view.buffer_index as usize;
        let new_index = new_indexes[old_index].get_or_insert_with(|| {
            let buffer = &buffers[old_index];
            *new_index_by_extent.entry((buffer.as_ptr(), buffer.len())).or_insert_with(|| {
                kept.push(buffer.clone());
                kept.len() as u32 - 1
            })
        });
        view.with_buffer_index(*new_index).as_u128()
    };
    let views = array.views().iter().enumerate().map(renumber).collect();
    // SAFETY: each view is empty, or is inline as before, or names a buffer with the address and length of its old one.
    Some(Arc::new(unsafe { GenericByteViewArray::<T>::new_unchecked(views, kept, array.nulls().cloned()) }))
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::StringViewArray;
    use datafusion::arrow::compute::concat;
    use datafusion::arrow::datatypes::Field;

    use super::*;

    #[test]
    fn each_buffer_in_use_is_listed_once_and_the_rows_are_the_same() {
        let unused = StringViewArray::from(vec!["a string that is sliced away"]);
        let first = StringViewArray::from(vec![Some("the first long string"), None, Some("short")]);
        let second = StringViewArray::from(vec!["the second long string"]);
        let mut pieces: Vec<&dyn Array> = vec![&unused];
        (0..FEW_BUFFERS).for_each(|_| pieces.extend([&first as &dyn Array, &second]));
        let texts = concat(&pieces).unwrap().slice(1, 4 * FEW_BUFFERS);
        let field = Arc::new(Field::new("text", DataType::Utf8View, true));
        let rows: ArrayRef = Arc::new(StructArray::from(vec![(field, texts.clone())]));
        let batch = RecordBatch::try_from_iter([("texts", texts), ("rows", rows)]).unwrap();

        let pruned = prune(batch.clone()).unwrap();
        assert_eq!(pruned, batch);
        for texts in [pruned.column(0), pruned.column(1).as_struct().column(0)] {
            texts.to_data().validate_full().unwrap();
            assert_eq!(texts.as_string_view().data_buffers().len(), 2);
        }
    }
}
