//! The task that counts the line breaks of one range of a large text object, so that it can be [divided](silt_files::csv::row_starts).

use std::ops::Range;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_files::csv::{CsvDialect, LineCounts};
use silt_fold::load::LoadTask;
use silt_host::rpc::Request;
use silt_store::{BucketLocation, ExternalObject, ExternalStore};
use silt_txn::resources::Resources;

use super::access;

/// How much text is fetched at a time, and how many such reads are in flight.
const READ_BYTES: u64 = 4 << 20;
const READS_AT_ONCE: usize = 3;
/// The memory that reading text takes, with the decoder's own copy.
pub(super) const TEXT_MEMORY_BYTES: u64 = READ_BYTES * (READS_AT_ONCE as u64 + 3);

#[derive(Serialize, Deserialize)]
pub(super) struct CountLines {
    pub location: BucketLocation,
    pub object: ExternalObject,
    pub bytes: Range<u64>,
    /// Absent for JSON.
    pub dialect: Option<CsvDialect>,
}

impl Request for CountLines {
    const METHOD: &'static str = "load.count_lines";
    type Reply = LineCounts;
}

impl LoadTask for CountLines {
    fn memory_bytes(&self) -> u64 {
        TEXT_MEMORY_BYTES
    }

    fn input_bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

/// These bytes of an object, a few megabytes at a time.
pub(super) fn read_text<'a>(
    store: &'a ExternalStore,
    object: &'a ExternalObject,
    bytes: Range<u64>,
) -> impl Stream<Item = Result<bytes::Bytes>> + 'a {
    stream::iter(ranges(bytes, READ_BYTES)).map(|bytes| store.read(object, bytes)).buffered(READS_AT_ONCE)
}

pub(super) async fn count_lines(resources: Arc<Resources>, task: CountLines) -> Result<LineCounts> {
    let (loader, store) = access::open(&resources, &task.location)?;
    let _memory = loader.reserve(task.memory_bytes()).await?;
    let (mut counts, mut offset) = (LineCounts::default(), task.bytes.start);
    let mut texts = read_text(&store, &task.object, task.bytes.clone()).boxed();
    while let Some(text) = texts.try_next().await? {
        let at = offset;
        offset += text.len() as u64;
        let count = move || {
            counts.add(&text, at, task.dialect);
            counts
        };
        counts = loader.context.host.cores.background(count).await;
    }
    Ok(counts)
}

pub(super) fn ranges(bytes: Range<u64>, range_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = bytes.end;
    bytes.step_by(range_bytes as usize).map(move |start| start..end.min(start + range_bytes))
}
