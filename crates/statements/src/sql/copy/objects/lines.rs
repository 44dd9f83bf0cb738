//! Divides large text objects into sections of whole lines.
//!
//! A line break in CSV may be inside quotes, and only what comes before it can tell. So each range of an object is first
//! read on some node, which counts its line breaks both ways: as if the range began outside quotes, and inside them. The
//! coordinator then goes through the counts in order, and knows at each range which way is true.
//!
//! ```text
//! 1,"a⏎ │ b"⏎2,c⏎3, │ d⏎        The first range has an odd number of quotes, so the second begins inside them.
//!           ▲          ▲        A section starts after the first true line break of each range.
//! ```

use std::ops::Range;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_fold::load::{LoadTask, TableLoader};
use silt_host::rpc::Request;
use silt_log::{LoadPhase, OpenLoad};
use silt_store::{BucketLocation, ExternalObject, ExternalStore};
use silt_txn::resources::Resources;

use super::access;
use super::gzip::is_gzip;
use super::section::Section;
use crate::sql::copy::options::{CopyFormat, CopyHeader, CopyOptions};

/// How much text is fetched at a time, and how many such reads are in flight.
const READ_BYTES: u64 = 4 << 20;
const READS_AT_ONCE: usize = 3;
/// The memory that reading text takes, with the decoder's own copy.
pub(super) const TEXT_MEMORY_BYTES: u64 = READ_BYTES * (READS_AT_ONCE as u64 + 3);

#[derive(Serialize, Deserialize)]
pub(super) struct CountLines {
    location: BucketLocation,
    object: ExternalObject,
    bytes: Range<u64>,
    /// Absent for JSON, whose strings cannot hold a line break.
    quote: Option<u8>,
}

/// The line breaks of one range.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct LineCounts {
    has_odd_quotes: bool,
    /// Those that end a line if the range begins outside quotes, and those that do if it begins inside them.
    breaks: [LineBreaks; 2],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct LineBreaks {
    count: u64,
    /// The offset in the object just after the first.
    after_first: Option<u64>,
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

impl LineCounts {
    /// Counts more text, which is at `offset` in its object.
    fn add(&mut self, text: &[u8], offset: u64, quote: Option<u8>) {
        for at in memchr::memchr2_iter(b'\n', quote.unwrap_or(b'\n'), text) {
            if text[at] == b'\n' {
                let breaks = &mut self.breaks[usize::from(self.has_odd_quotes)];
                breaks.count += 1;
                breaks.after_first.get_or_insert(offset + at as u64 + 1);
            } else {
                self.has_odd_quotes = !self.has_odd_quotes;
            }
        }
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
            counts.add(&text, at, task.quote);
            counts
        };
        counts = loader.context.host.cores.background(count).await;
    }
    Ok(counts)
}

/// Divides objects that are not Parquet into sections, in order.
pub(super) async fn divide(
    loader: &TableLoader,
    open: &OpenLoad,
    location: &BucketLocation,
    objects: &[ExternalObject],
    options: &CopyOptions,
) -> Result<Vec<Section>> {
    // With escapes, or in the other formats, counting quotes does not show where rows end. Such an object is one section.
    let (is_divisible, quote) = match options.format {
        CopyFormat::Csv => (options.escape == options.quote, Some(options.quote)),
        format => (format == CopyFormat::Json, None),
    };
    let range_bytes = loader.settings.task_input_bytes.max(1);
    let ranges_of = |object: &ExternalObject| {
        let is_divided = is_divisible && !is_gzip(object) && object.size_bytes > range_bytes;
        ranges(0..if is_divided { object.size_bytes } else { 0 }, range_bytes)
    };
    let tasks = objects.iter().flat_map(|object| {
        ranges_of(object).map(move |bytes| CountLines {
            location: location.clone(),
            object: object.clone(),
            bytes,
            quote,
        })
    });
    let tasks = Vec::from_iter(tasks);
    let mut counts = loader.run_phase(open, LoadPhase::Dividing, &tasks, |_| Ok(())).await?.into_iter();
    let has_header = options.header != CopyHeader::Absent;
    let mut divided = Vec::new();
    for object in objects {
        divided.extend(sections(object, counts.by_ref().take(ranges_of(object).count()), has_header));
    }
    Ok(divided)
}

fn sections(object: &ExternalObject, counts: impl Iterator<Item = LineCounts>, has_header: bool) -> Vec<Section> {
    let section = |start, rows_before| Section {
        object: object.clone(),
        bytes: start..object.size_bytes,
        rows_before,
        row_groups: 0..0,
    };
    let mut sections = vec![section(0, 0)];
    let (mut is_in_quotes, mut lines) = (false, 0);
    for (range, counts) in counts.enumerate() {
        let breaks = counts.breaks[usize::from(is_in_quotes)];
        if let Some(start) = breaks.after_first.filter(|&start| range > 0 && start < object.size_bytes) {
            sections.last_mut().expect("there is one from the start").bytes.end = start;
            sections.push(section(start, lines + 1 - u64::from(has_header)));
        }
        is_in_quotes ^= counts.has_odd_quotes;
        lines += breaks.count;
    }
    sections
}

fn ranges(bytes: Range<u64>, range_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = bytes.end;
    bytes.step_by(range_bytes as usize).map(move |start| start..end.min(start + range_bytes))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_section_starts_at_a_row_and_knows_its_number(
            fields in prop::collection::vec("[a\"\n,]{0,6}", 1..20),
            range_bytes in 1_u64..30,
        ) {
            let lines = Vec::from_iter(fields.iter().map(|field| format!("1,\"{}\"\n", field.replace('"', "\"\""))));
            let text = lines.concat();
            let object = serde_json::json!({"key": "x", "size_bytes": text.len(), "e_tag": ""});
            let object: ExternalObject = serde_json::from_value(object).unwrap();
            let counts = ranges(0..object.size_bytes, range_bytes).map(|bytes| {
                let mut counts = LineCounts::default();
                counts.add(&text.as_bytes()[bytes.start as usize..bytes.end as usize], bytes.start, Some(b'"'));
                counts
            });
            let sections = sections(&object, counts, false);
            let mut end = 0;
            for section in &sections {
                prop_assert_eq!(section.bytes.start, end);
                prop_assert_eq!(end as usize, lines[..section.rows_before as usize].concat().len());
                // No line is longer than 17 bytes.
                prop_assert!(section.size_bytes() <= 2 * range_bytes + 34);
                end = section.bytes.end;
            }
            prop_assert_eq!(end, object.size_bytes);
        }
    }
}
