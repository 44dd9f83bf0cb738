//! Sorts the rows that are held in memory, all at once.
//!
//! What is sorted is one integer for each row, its *entry*: twelve bytes of its key, and then its place. Bytes in which all keys agree
//! are left out, such as the high bytes of an id or the start of a URL, so those twelve are usually the whole key:
//!
//! ```text
//! key     01 80 00 00 00 00 0c 35 07   01 80 06 2a 9b 41 d3 10 00      a customer and a time
//! entry                     0c 35 07            2a 9b 41 d3 10 00      and the slice and the row
//! ```
//!
//! Rows whose entries tie are sorted again by the next bytes in which they differ. No key is the start of another, so if one of them
//! has no more bytes, all are equal. Equal keys stay in the order in which they came.

use std::ops::Range;

use datafusion::arrow::array::{BinaryArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::physical_plan::metrics::{ScopedTimerGuard, Time};
use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_join::compact_strings;
use tokio::task::yield_now;

use super::merge::{BatchBounds, SortedBatches, keys_of};
use super::row_sizes::row_sizes;

const ROW_BITS: u32 = 13;
pub(super) const MAX_SLICE_ROWS: usize = 1 << ROW_BITS;
pub(super) const MAX_SLICES: usize = 1 << (u32::BITS - ROW_BITS);
const ENTRY_KEY_BYTES: usize = 12;
/// How many bytes of the keys are searched at a time for those that differ.
const SEARCHED_BYTES: usize = 64;
/// So few tied rows are sorted by comparing their keys.
const FEW_TIES: usize = 16;
/// Other tasks get their turn after about this many entries.
const ENTRIES_IN_A_TURN: usize = 1 << 18;

/// Some rows in the order in which they came, with their keys as the last column.
pub(super) struct HeldSlice {
    rows: RecordBatch,
    widest_bytes: usize,
    /// It is empty if the widest row can stand for them all.
    sizes: Vec<usize>,
}

impl HeldSlice {
    pub fn new(rows: RecordBatch) -> Self {
        assert!(rows.num_rows() <= MAX_SLICE_ROWS, "an entry has no room for such a row");
        let sizes = row_sizes(&rows);
        let widest_bytes = sizes.iter().copied().max().unwrap_or(0);
        let are_even = widest_bytes * sizes.len() <= 2 * sizes.iter().sum::<usize>();
        Self { rows, widest_bytes, sizes: if are_even { Vec::new() } else { sizes } }
    }

    /// What it takes to hold and to sort.
    pub fn size_bytes(&self) -> usize {
        const BOOKKEEPING_BYTES: usize = 512;
        let entries_bytes = self.rows.num_rows() * size_of::<u128>();
        self.rows.get_array_memory_size() + size_of_val(&self.sizes[..]) + entries_bytes + BOOKKEEPING_BYTES
    }
}

/// The first `fetch` rows in order. They have the columns of `schema`, which may leave out the keys.
pub(super) async fn sort(
    slices: Vec<HeldSlice>,
    schema: SchemaRef,
    bounds: BatchBounds,
    fetch: usize,
    busy: Time,
) -> SortedBatches {
    assert!(slices.len() <= MAX_SLICES, "an entry has no room for such a slice");
    let mut entries = Vec::with_capacity(slices.iter().map(|slice| slice.rows.num_rows()).sum());
    for (number, slice) in slices.iter().enumerate() {
        entries.extend((0..slice.rows.num_rows()).map(|row| (number << ROW_BITS | row) as u128));
    }
    let keys = slices.iter().map(|slice| keys_of(&slice.rows).clone()).collect();
    EntrySorter { keys, timer: busy.timer(), entries_in_turn: 0 }.sort(&mut entries).await;
    entries.truncate(fetch);
    let sources = vec![None; slices.len()];
    let reader = SortedEntries { slices, entries: entries.into_iter(), sources, schema, bounds, busy };
    let next = async |mut reader: SortedEntries| {
        if reader.entries.len() == 0 {
            return Ok(None);
        }
        let batch = reader.next_batch()?;
        if reader.entries.len() > 0 {
            yield_now().await;
        }
        Ok(Some((batch, reader)))
    };
    stream::try_unfold(reader, next).boxed()
}

/// The slice and the row.
fn place_of(entry: u128) -> (usize, usize) {
    ((entry as u32 >> ROW_BITS) as usize, entry as usize % MAX_SLICE_ROWS)
}

struct EntrySorter<'a> {
    keys: Vec<BinaryArray>,
    timer: ScopedTimerGuard<'a>,
    entries_in_turn: usize,
}

impl EntrySorter<'_> {
    #[inline]
    fn key(&self, entry: u128) -> &[u8] {
        let (slice, row) = place_of(entry);
        self.keys[slice].value(row)
    }

    async fn sort(mut self, all: &mut [u128]) {
        // Each range's keys agree up to its offset.
        let mut unsorted: Vec<(Range<usize>, usize)> = vec![(0..all.len(), 0)];
        while let Some((range, offset)) = unsorted.pop() {
            let entries = &mut all[range.clone()];
            if entries.len() <= FEW_TIES {
                self.sort_by_keys(entries, offset);
                continue;
            }
            let rest = self.fill(entries, offset).await;
            self.sort_as_integers(entries).await;
            let Some(rest) = rest else { continue };
            let mut start = range.start;
            for ties in entries.chunk_by_mut(|a, b| a >> u32::BITS == b >> u32::BITS) {
                if ties.len() <= FEW_TIES {
                    self.sort_by_keys(ties, rest);
                } else if self.key(ties[0]).len() > rest {
                    unsorted.push((start..start + ties.len(), rest));
                }
                start += ties.len();
                self.note_work(ties.len()).await;
            }
        }
    }

    fn sort_by_keys(&self, ties: &mut [u128], offset: usize) {
        ties.sort_unstable_by_key(|&entry| (&self.key(entry)[offset..], entry));
    }

    /// Gives the entries the next bytes in which their keys differ. Returns where the rest of the keys starts, if any has a rest.
    async fn fill(&mut self, entries: &mut [u128], offset: usize) -> Option<usize> {
        let mut differences = [0; SEARCHED_BYTES];
        let (mut shortest, mut longest) = (SEARCHED_BYTES, 0);
        for turn in entries.chunks(ENTRIES_IN_A_TURN) {
            let first = &self.key(entries[0])[offset..];
            for key in turn.iter().map(|&entry| &self.key(entry)[offset..]) {
                (shortest, longest) = (shortest.min(key.len()), longest.max(key.len()));
                itertools::izip!(&mut differences, first, key).for_each(|(bits, a, b)| *bits |= a ^ b);
            }
            self.note_work(turn.len()).await;
        }
        assert!(shortest > 0 || longest == 0, "no key is the start of another");
        let mut differing = differences[..shortest].iter().positions(|&bits| bits != 0);
        let taken = differing.by_ref().take(ENTRY_KEY_BYTES).map(|position| offset + position).collect_vec();
        let covered = differing.next().unwrap_or(shortest);
        for turn in entries.chunks_mut(ENTRIES_IN_A_TURN) {
            for entry in turn.iter_mut() {
                let key = self.key(*entry);
                let bytes = taken.iter().fold(0, |bytes, &position| bytes << 8 | u128::from(key[position]));
                *entry = bytes << u32::BITS | u128::from(*entry as u32);
            }
            self.note_work(turn.len()).await;
        }
        (covered < longest).then_some(offset + covered)
    }

    /// It halves the entries until a half can be sorted in one turn.
    async fn sort_as_integers(&mut self, entries: &mut [u128]) {
        let mut pieces = vec![entries];
        while let Some(piece) = pieces.pop() {
            let count = piece.len();
            if count <= ENTRIES_IN_A_TURN {
                piece.sort_unstable();
            } else if !piece.is_sorted() {
                let (low, _, high) = piece.select_nth_unstable(count / 2);
                pieces.extend([high, low]);
            }
            self.note_work(count).await;
        }
    }

    async fn note_work(&mut self, entries: usize) {
        self.entries_in_turn += entries;
        if self.entries_in_turn >= ENTRIES_IN_A_TURN {
            self.entries_in_turn = 0;
            self.timer.stop();
            yield_now().await;
            self.timer.restart();
        }
    }
}

struct SortedEntries {
    slices: Vec<HeldSlice>,
    entries: std::vec::IntoIter<u128>,
    /// For each slice that the next batch draws on, its number among those.
    sources: Vec<Option<usize>>,
    schema: SchemaRef,
    bounds: BatchBounds,
    busy: Time,
}

impl SortedEntries {
    fn next_batch(&mut self) -> Result<RecordBatch> {
        let _timer = self.busy.timer();
        let mut picked = Vec::with_capacity(self.bounds.rows.min(self.entries.len()));
        let (mut used, mut bytes) = (Vec::new(), 0);
        while picked.len() < self.bounds.rows && bytes < self.bounds.bytes {
            let Some((number, row)) = self.entries.next().map(place_of) else { break };
            let source = *self.sources[number].get_or_insert_with(|| {
                used.push(number);
                used.len() - 1
            });
            picked.push((source, row));
            let slice = &self.slices[number];
            bytes += slice.sizes.get(row).unwrap_or(&slice.widest_bytes);
        }
        used.iter().for_each(|&number| self.sources[number] = None);
        let column = |index| {
            interleave(&used.iter().map(|&number| &**self.slices[number].rows.column(index)).collect_vec(), &picked)
        };
        let columns = (0..self.schema.fields().len()).map(column).try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(picked.len()));
        compact_strings(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}
