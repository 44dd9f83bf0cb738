//! How many bytes each row of a batch would take in a batch of its own. Buffers that rows share say nothing of that.

use datafusion::arrow::array::{Array, AsArray, OffsetSizeTrait, RecordBatch};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::DataType;

pub(super) fn row_sizes(batch: &RecordBatch) -> Vec<usize> {
    let mut sizes = vec![0; batch.num_rows()];
    batch.columns().iter().for_each(|column| add_sizes(column, &mut sizes));
    sizes
}

fn add_sizes(column: &dyn Array, sizes: &mut [usize]) {
    let of_view = |view: &u128| size_of::<u128>() + *view as u32 as usize;
    match column.data_type() {
        DataType::Utf8View => add(sizes, column.as_string_view().views().iter().map(of_view)),
        DataType::BinaryView => add(sizes, column.as_binary_view().views().iter().map(of_view)),
        DataType::Utf8 => add(sizes, lengths(column.as_string::<i32>().offsets())),
        DataType::LargeUtf8 => add(sizes, lengths(column.as_string::<i64>().offsets())),
        DataType::Binary => add(sizes, lengths(column.as_binary::<i32>().offsets())),
        DataType::LargeBinary => add(sizes, lengths(column.as_binary::<i64>().offsets())),
        DataType::Struct(_) => column.as_struct().columns().iter().for_each(|field| add_sizes(field, sizes)),
        DataType::List(_) => {
            let lists = column.as_list::<i32>();
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            let mut items = vec![0; end - start];
            add_sizes(&lists.values().slice(start, end - start), &mut items);
            let mut items = items.into_iter();
            let of_list = |len| size_of::<i32>() + items.by_ref().take(len).sum::<usize>();
            add(sizes, lists.offsets().lengths().map(of_list));
        }
        _ => {
            let average = column.to_data().get_slice_memory_size().unwrap_or(0).div_ceil(column.len().max(1));
            add(sizes, std::iter::repeat(average));
        }
    }
}

fn lengths<O: OffsetSizeTrait>(offsets: &OffsetBuffer<O>) -> impl Iterator<Item = usize> {
    offsets.lengths().map(|len| size_of::<O>() + len)
}

fn add(sizes: &mut [usize], more: impl Iterator<Item = usize>) {
    sizes.iter_mut().zip(more).for_each(|(size, more)| *size += more);
}
