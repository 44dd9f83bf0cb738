//! Sorts the rows that are in memory.
//!
//! Each row becomes one number: the first twelve bytes of its key that are not the same in all rows, and then its place. For most keys that
//! is all of them, and sorting never looks at a row. The numbers are sorted a piece at a time, as rows are asked for, so no step is long and
//! a limit saves the rest.

use std::cmp::Ordering;
use std::ops::Range;

use datafusion::arrow::array::{Array, BinaryArray, RecordBatch};
use datafusion::arrow::compute::interleave_record_batch;
use datafusion::common::Result;
use datafusion::physical_plan::metrics::Time;
use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_scan::join_output::compact_strings;
use tokio::task::coop::consume_budget;
use tokio::task::yield_now;

use super::merge::{BatchBounds, SortedBatches, keys_of};
use super::row_sizes::row_sizes;

/// A place has this many bits for the row, and the rest of 32 for its slice.
const ROW_BITS: u32 = 13;
pub(super) const MAX_SLICE_ROWS: usize = 1 << ROW_BITS;
pub(super) const MAX_SLICES: usize = 1 << (u32::BITS - ROW_BITS);
/// What sorting takes for each row: its number, and its size.
pub(super) const BYTES_PER_ROW: usize = size_of::<u128>() + size_of::<usize>();
const NUMBER_KEY_BYTES: usize = 12;
/// Bytes are chosen from among this many at the start of each key.
const HEAD_BYTES: usize = 64;
/// A piece of up to this many rows is sorted at once. A longer one is first divided.
const PIECE_ROWS: usize = 1 << 18;

struct HeldRows {
    slices: Vec<RecordBatch>,
    keys: Vec<BinaryArray>,
    /// It is empty if no batch could be too large.
    sizes: Vec<Vec<usize>>,
    numbers: Vec<u128>,
    /// Whether rows with the same bytes in their numbers have the same key.
    is_exact: bool,
    /// Those numbers that are in order, and have yet to be returned.
    sorted: Range<usize>,
    /// The ends of the pieces after those, last first. Each piece has only lower numbers than the next.
    ends: Vec<usize>,
    bounds: BatchBounds,
    rows_left: usize,
    busy: Time,
}

/// The first `fetch` rows of these slices, whose last column is their keys. Of equal keys, the earlier row comes first. Only the first so many
/// `columns` are returned.
pub(super) async fn sort(
    slices: Vec<RecordBatch>,
    columns: usize,
    bounds: BatchBounds,
    fetch: usize,
    busy: Time,
) -> SortedBatches {
    let keys = slices.iter().map(|slice| keys_of(slice).clone()).collect_vec();
    let first = keys.first().map_or([0; HEAD_BYTES], |keys| head_of(keys.value(0)));
    let (mut differences, mut longest, mut sizes) = ([0; HEAD_BYTES], 0, Vec::new());
    for (slice, keys) in slices.iter().zip(&keys) {
        let timer = busy.timer();
        for key in keys.iter().flatten() {
            longest = longest.max(key.len());
            let head = head_of(key);
            (0..HEAD_BYTES).for_each(|at| differences[at] |= head[at] ^ first[at]);
        }
        sizes.push(row_sizes(slice));
        timer.done();
        consume_budget().await;
    }
    if sizes.iter().flatten().all(|size| size * bounds.rows <= bounds.bytes) {
        sizes = Vec::new();
    }
    let mut chosen = differences.iter().positions(|&bits| bits != 0).collect_vec();
    let is_exact = chosen.len() <= NUMBER_KEY_BYTES && longest <= HEAD_BYTES;
    chosen.truncate(NUMBER_KEY_BYTES);

    let mut numbers = Vec::with_capacity(keys.iter().map(|keys| keys.len()).sum());
    for (slice, keys) in (0_u32..).zip(&keys) {
        let timer = busy.timer();
        numbers.extend(keys.iter().flatten().zip(slice << ROW_BITS..).map(|(key, place)| {
            let bytes = chosen.iter().fold(0, |bytes, &at| bytes << 8 | u128::from(key.get(at).copied().unwrap_or(0)));
            bytes << u32::BITS | u128::from(place)
        }));
        timer.done();
        consume_budget().await;
    }
    let wanted = Vec::from_iter(0..columns);
    let slices = slices.iter().map(|slice| slice.project(&wanted).expect("it has those columns")).collect();
    let (ends, rows_left) = (vec![numbers.len()], fetch.min(numbers.len()));
    let rows = HeldRows { slices, keys, sizes, numbers, is_exact, sorted: 0..0, ends, bounds, rows_left, busy };
    stream::try_unfold(rows, async |mut rows| Ok(rows.next_batch().await?.map(|batch| (batch, rows)))).boxed()
}

/// No key is the start of another, so zeros after its end decide nothing.
#[inline]
fn head_of(key: &[u8]) -> [u8; HEAD_BYTES] {
    let (mut head, length) = ([0; HEAD_BYTES], key.len().min(HEAD_BYTES));
    head[..length].copy_from_slice(&key[..length]);
    head
}

fn place_of(number: u128) -> (usize, usize) {
    let place = number as u32 as usize;
    (place >> ROW_BITS, place % MAX_SLICE_ROWS)
}

impl HeldRows {
    async fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        if self.rows_left == 0 {
            return Ok(None);
        }
        while self.sorted.is_empty() {
            self.work_on_next_piece();
            if self.numbers.len() > MAX_SLICE_ROWS {
                yield_now().await;
            }
        }
        let timer = self.busy.timer();
        let (mut sources, mut picked, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut source_of = vec![None; self.slices.len()];
        for &number in self.numbers[self.sorted.clone()].iter().take(self.bounds.rows.min(self.rows_left)) {
            let (slice, row) = place_of(number);
            let source = *source_of[slice].get_or_insert_with(|| {
                sources.push(&self.slices[slice]);
                sources.len() - 1
            });
            picked.push((source, row));
            bytes += self.sizes.get(slice).map_or(0, |sizes| sizes[row]);
            if bytes >= self.bounds.bytes {
                break;
            }
        }
        self.sorted.start += picked.len();
        self.rows_left -= picked.len();
        let batch = compact_strings(interleave_record_batch(&sources, &picked)?)?;
        timer.done();
        if self.rows_left > 0 {
            yield_now().await;
        }
        Ok(Some(batch))
    }

    /// Sorts it, or divides it in two.
    fn work_on_next_piece(&mut self) {
        let _timer = self.busy.timer();
        let (start, end) = (self.sorted.end, *self.ends.last().expect("some rows are left"));
        let piece = &mut self.numbers[start..end];
        let key_of = |number: u128| {
            let (slice, row) = place_of(number);
            self.keys[slice].value(row)
        };
        let by_whole_keys = |&a: &u128, &b: &u128| match (a >> u32::BITS).cmp(&(b >> u32::BITS)) {
            Ordering::Equal => key_of(a).cmp(key_of(b)).then(a.cmp(&b)),
            unequal => unequal,
        };
        if piece.len() > PIECE_ROWS {
            let middle = piece.len() / 2;
            match self.is_exact {
                true => piece.select_nth_unstable(middle),
                false => piece.select_nth_unstable_by(middle, by_whole_keys),
            };
            self.ends.push(start + middle);
            return;
        }
        piece.sort_unstable();
        if !self.is_exact {
            piece
                .chunk_by_mut(|a, b| a >> u32::BITS == b >> u32::BITS)
                .for_each(|ties| ties.sort_unstable_by(by_whole_keys));
        }
        self.ends.pop();
        self.sorted = start..end;
    }
}
