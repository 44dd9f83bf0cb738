//! Rows on their way from a worker, a page at a time, in Arrow's stream format.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::error::ArrowError;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::arrow::ipc::writer::StreamWriter;
use futures::{Stream, TryStreamExt};
use silt_core::error::contain_panics;
use silt_core::{Error, Result};
use tokio::time::{Instant, timeout_at};

/// The coordinator holds one page from each worker at a time.
const PAGE_BYTES: usize = 1 << 20;
/// A page that is not full is sent this long after its first row, since a `LIMIT` above may need no more rows.
const LINGER: Duration = Duration::from_millis(100);

pub struct RowPage {
    /// This is empty if there are no rows.
    pub rows: Bytes,
    pub is_last: bool,
}

/// Encodes rows until the page is full, the rows end, or [`LINGER`] has passed. An operator can also end the page, by
/// emitting an empty batch.
pub async fn fill(rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin)) -> Result<RowPage> {
    let Some(first) = rows.try_next().await? else { return Ok(RowPage { rows: Bytes::new(), is_last: true }) };
    let mut page = StreamWriter::try_new(Vec::new(), first.schema_ref()).map_err(Error::internal)?;
    let deadline = Instant::now() + LINGER;
    let mut batch = first;
    let is_last = loop {
        compact(&batch).and_then(|batch| page.write(&batch)).map_err(Error::internal)?;
        if page.get_ref().len() >= PAGE_BYTES {
            break false;
        }
        let Ok(next) = timeout_at(deadline, rows.try_next()).await else { break false };
        let Some(next) = next? else { break true };
        if next.num_rows() == 0 {
            break false;
        }
        batch = next;
    };
    Ok(RowPage { rows: page.into_inner().map_err(Error::internal)?.into(), is_last })
}

/// Copies the strings that the batch uses. A few of them may point into the buffers of a whole block, which would
/// otherwise all be sent.
fn compact(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let compact = |column: &ArrayRef| match (column.as_string_view_opt(), column.as_binary_view_opt()) {
        (Some(text), _) => Arc::new(text.gc()) as ArrayRef,
        (_, Some(bytes)) => Arc::new(bytes.gc()),
        _ => column.clone(),
    };
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(batch.schema(), batch.columns().iter().map(compact).collect(), &options)
}

/// `StreamReader` would allocate whatever a message claims to need. This decoder only takes slices of the page.
pub fn read(page: Bytes) -> Result<Vec<RecordBatch>> {
    contain_panics("a page of rows", || {
        let mut rest = Buffer::from(page);
        let mut decoder = StreamDecoder::new();
        let mut batches = Vec::new();
        while !rest.is_empty() {
            batches.extend(decoder.decode(&mut rest).map_err(Error::corrupt)?);
        }
        decoder.finish().map_err(Error::corrupt)?;
        Ok(batches)
    })
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Int64Array, StringViewArray};

    use super::*;

    #[tokio::test]
    async fn fuzz_page_of_rows() {
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![Some(1), None]));
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec!["short", "too long to lie in the view"]));
        let batch = RecordBatch::try_from_iter([("number", numbers), ("text", texts)]).unwrap();
        let page = fill(&mut futures::stream::iter([Ok(batch.clone())])).await.unwrap();
        assert_eq!(read(page.rows.clone()).unwrap(), [batch]);
        assert_eq!(read(Bytes::new()).unwrap(), []);
        silt_fuzz::fuzz(&[page.rows.into()], |input| {
            read(Bytes::copy_from_slice(input)).ok();
        });
    }
}
