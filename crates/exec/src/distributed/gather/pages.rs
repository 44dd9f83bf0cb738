//! Rows on their way from a worker, a page at a time.
//!
//! A page is a list of streams in Arrow's format. The first has the rows' own schema, and usually all of the rows. A large batch
//! is sent with [narrow](super::narrow) columns, so a further stream begins wherever the columns' types change.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::arrow::error::ArrowError;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::arrow::ipc::root_as_message;
use datafusion::arrow::ipc::writer::StreamWriter;
use futures::{Stream, TryStreamExt};
use itertools::Itertools;
use silt_core::error::contain_panics;
use silt_core::{Error, Result};
use tokio::time::{Instant, timeout_at};

use super::narrow::{compacted, narrowed, widened};

/// The coordinator holds one page from each worker at a time.
const PAGE_BYTES: usize = 1 << 20;
/// A page that is not full is sent this long after its first row, since a `LIMIT` above may need no more rows.
const LINGER: Duration = Duration::from_millis(100);
/// The batches that are narrowed. A smaller one would not repay the schema of a new stream. The upper limit bounds what a
/// damaged page can make its reader allocate.
const NARROWED_ROWS: RangeInclusive<usize> = 1 << 10..=1 << 16;

pub struct RowPage {
    /// The page's streams. There are none if there are no rows.
    pub rows: Vec<Bytes>,
    pub is_last: bool,
}

/// Encodes rows until the page is full, the rows end, or [`LINGER`] has passed. An operator can also end the page, by
/// emitting an empty batch.
pub async fn fill(rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin)) -> Result<RowPage> {
    let Some(first) = rows.try_next().await? else { return Ok(RowPage { rows: Vec::new(), is_last: true }) };
    let mut page = PageWriter::new(first.schema()).map_err(Error::internal)?;
    let deadline = Instant::now() + LINGER;
    let mut batch = first;
    let is_last = loop {
        page.write(&batch).map_err(Error::internal)?;
        if page.size_bytes() >= PAGE_BYTES {
            break false;
        }
        let Ok(next) = timeout_at(deadline, rows.try_next()).await else { break false };
        let Some(next) = next? else { break true };
        if next.num_rows() == 0 {
            break false;
        }
        batch = next;
    };
    Ok(RowPage { rows: page.finish().map_err(Error::internal)?, is_last })
}

struct PageWriter {
    finished: Vec<Bytes>,
    stream: StreamWriter<Vec<u8>>,
    /// The schema of the stream that is being written.
    schema: SchemaRef,
}

impl PageWriter {
    fn new(schema: SchemaRef) -> Result<Self, ArrowError> {
        Ok(Self { finished: Vec::new(), stream: StreamWriter::try_new(Vec::new(), &schema)?, schema })
    }

    fn write(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        let form = if NARROWED_ROWS.contains(&batch.num_rows()) { narrowed } else { compacted };
        let columns = batch.columns().iter().map(form).collect_vec();
        let types = columns.iter().map(|column| column.data_type());
        if types.clone().ne(self.schema.fields().iter().map(|field| field.data_type())) {
            self.schema = Arc::new(Schema::new(types.map(|ty| Field::new("", ty.clone(), true)).collect_vec()));
            let finished = std::mem::replace(&mut self.stream, StreamWriter::try_new(Vec::new(), &self.schema)?);
            self.finished.push(finished.into_inner()?.into());
        }
        self.stream.write(&batch_of(&self.schema, columns, batch.num_rows())?)
    }

    fn size_bytes(&self) -> usize {
        self.finished.iter().map(Bytes::len).sum::<usize>() + self.stream.get_ref().len()
    }

    fn finish(mut self) -> Result<Vec<Bytes>, ArrowError> {
        self.finished.push(self.stream.into_inner()?.into());
        Ok(self.finished)
    }
}

fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_new_with_options(schema.clone(), columns, &RecordBatchOptions::new().with_row_count(Some(rows)))
}

/// The batches of a page. Each is widened only when it is reached.
pub fn read(page: Vec<Bytes>) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
    let mut schema = None;
    let mut batches = Vec::new();
    for stream in page {
        let own = contain_panics("a page of rows", || read_stream(stream, &mut batches))?;
        schema.get_or_insert(own);
    }
    Ok(batches.into_iter().map(move |batch| {
        contain_panics("a page of rows", || widen(batch, schema.as_ref().expect("every stream has a schema")))
    }))
}

/// `StreamReader` would allocate whatever a message claims to need. This decoder only takes slices of the stream.
fn read_stream(stream: Bytes, batches: &mut Vec<RecordBatch>) -> Result<SchemaRef> {
    if is_uncompressed(&stream) != Some(true) {
        return Err(Error::corrupt("a stream of rows is compressed, or its messages do not add up"));
    }
    let mut rest = Buffer::from(stream);
    let mut decoder = StreamDecoder::new();
    while !rest.is_empty() {
        batches.extend(decoder.decode(&mut rest).map_err(Error::corrupt)?);
    }
    decoder.finish().map_err(Error::corrupt)?;
    decoder.schema().ok_or_else(|| Error::corrupt("a stream of rows has no schema"))
}

/// No page is compressed. The decoder would allocate whatever a damaged one claimed to expand to.
fn is_uncompressed(mut stream: &[u8]) -> Option<bool> {
    loop {
        let (length, rest) = stream.strip_prefix(&[u8::MAX; 4])?.split_first_chunk()?;
        let (header, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        if header.is_empty() {
            return Some(rest.is_empty());
        }
        let message = root_as_message(header).ok()?;
        let batch = message.header_as_record_batch().or_else(|| message.header_as_dictionary_batch()?.data());
        if batch.is_some_and(|batch| batch.compression().is_some()) {
            return Some(false);
        }
        stream = rest.get(usize::try_from(message.bodyLength()).ok()?..)?;
    }
}

fn widen(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    if batch.schema_ref() == schema {
        return Ok(batch);
    }
    let widen = |(column, field): (&ArrayRef, &Arc<Field>)| match column.data_type() == field.data_type() {
        false if !NARROWED_ROWS.contains(&column.len()) => Err(Error::corrupt("a column of a page has the wrong type")),
        _ => widened(column, field.data_type()).map_err(Error::corrupt),
    };
    let columns = batch.columns().iter().zip(schema.fields()).map(widen).try_collect()?;
    batch_of(schema, columns, batch.num_rows()).map_err(Error::corrupt)
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Int64Array, StringViewArray};

    use super::*;

    fn batches_of(page: Vec<Bytes>) -> Result<Vec<RecordBatch>> {
        read(page)?.collect()
    }

    #[tokio::test]
    async fn fuzz_page_of_rows() {
        let batch = |numbers: Int64Array, texts: StringViewArray| {
            let columns = [("number", Arc::new(numbers) as ArrayRef, true), ("text", Arc::new(texts), true)];
            RecordBatch::try_from_iter_with_nullable(columns).unwrap()
        };
        let small = batch(vec![Some(1), None].into(), vec!["short", "too long to lie in the view"].into());
        let large = batch((0..1024).map(|row| row % 100).collect(), [vec!["a"; 1000], vec!["b"; 24]].concat().into());
        let batches = [small.clone(), large, small];
        let page = fill(&mut futures::stream::iter(batches.clone().map(Ok))).await.unwrap().rows;
        assert_eq!(batches_of(page.clone()).unwrap(), batches);
        assert!(page[1].len() < 2 * 1024, "the large batch takes under two bytes a row");
        assert_eq!(batches_of(Vec::new()).unwrap(), []);
        silt_fuzz::fuzz(&[page[0].clone().into(), page[1].clone().into()], |input| {
            batches_of(vec![Bytes::copy_from_slice(input)]).ok();
            batches_of(vec![page[0].clone(), Bytes::copy_from_slice(input)]).ok();
        });
    }
}
