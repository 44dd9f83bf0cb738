//! The live rows of one input block, sorted into the order of the output.
//!
//! Each row gets a normalized *sort key*: bytes that compare as its `order_by` columns do, nulls last, followed by its
//! primary key. So one comparison serves every type, no two rows tie, and the keys for the index are already encoded.

use std::cmp::Ordering;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use silt_core::{Datum, Error, Result, Schema, key};
use silt_part::Vector;

pub struct SortedBlock {
    /// The columns, in the job's schema. They may still hold dead rows, to which no entry refers. A column that the
    /// input lacked has only one value, for all the rows: see [`place_in`].
    pub(super) vectors: Vec<Vector>,
    /// The live rows, sorted.
    pub(super) entries: Vec<SortEntry>,
    sort_keys: Vec<u8>,
    rows: Vec<RowLayout>,
}

/// The blocks of one part, in sort order.
pub struct SortedRun {
    pub inputs: BoxStream<'static, Result<SortedBlock>>,
    /// How many blocks are still to come. A run begins with at least one.
    pub count: u32,
}

/// A reference to a row, for sorting. Most comparisons are decided by the prefix of the sort key, and never read the
/// block.
#[derive(Clone, Copy)]
pub(super) struct SortEntry {
    prefix: [u64; 2],
    /// The index of the row's block among the inputs that are being merged.
    pub input: u32,
    pub row: u32,
}

/// Where a row's sort key is, and how big its values are.
#[derive(Clone, Copy, Default)]
struct RowLayout {
    start: usize,
    order_len: u32,
    key_len: u32,
    plain_bytes: u32,
}

impl SortedBlock {
    /// `live` lists the rows to keep, in rising order.
    pub fn new(schema: &Schema, mut vectors: Vec<Vector>, mut live: Vec<u32>) -> Self {
        // An output block keeps alive every input that it draws from, so a mostly dead input is compacted first.
        if live.len() < rows_of(&vectors) / 2 {
            let take = |vector: &Vector| if vector.len() == 1 { vector.clone() } else { vector.take(&live) };
            vectors = vectors.iter().map(take).collect();
            live = (0..live.len() as u32).collect();
        }
        let (sort_keys, mut rows) = sort_keys(schema, &vectors, &live);
        measure(&vectors, &live, &mut rows);
        let mut input = Self { vectors, entries: Vec::new(), sort_keys, rows };
        let mut entries: Vec<_> = live.iter().map(|&row| SortEntry::new(input.sort_key(row), row)).collect();
        entries.sort_unstable_by(|a, b| a.compare(b, || (&input, &input)));
        input.entries = entries;
        input
    }

    /// The memory that it holds, and that merging it will take.
    pub fn size_bytes(&self) -> u64 {
        let keys = self.sort_keys.len() + size_of_val(&self.rows[..]) + 2 * size_of_val(&self.entries[..]);
        (keys + self.vectors.iter().map(Vector::size_bytes).sum::<usize>()) as u64
    }

    /// The encoded primary key of each live row.
    pub fn live_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.entries.iter().map(|entry| self.key(entry.row))
    }

    pub(super) fn sort_key(&self, row: u32) -> &[u8] {
        let row = self.rows[row as usize];
        &self.sort_keys[row.start..][..row.order_len as usize + row.key_len as usize]
    }

    pub(super) fn key(&self, row: u32) -> &[u8] {
        &self.sort_key(row)[self.rows[row as usize].order_len as usize..]
    }

    /// The size of the row's values, with no dictionary or narrowing.
    pub(super) fn plain_bytes(&self, row: u32) -> u64 {
        self.rows[row as usize].plain_bytes.into()
    }
}

impl SortedRun {
    pub fn of(inputs: impl IntoIterator<Item = SortedBlock>) -> Self {
        let inputs = inputs.into_iter().map(Ok).collect_vec();
        Self { count: inputs.len() as u32, inputs: stream::iter(inputs).boxed() }
    }

    pub(super) async fn next_block(&mut self, index: usize) -> Result<(usize, SortedBlock)> {
        let input = self.inputs.try_next().await?.ok_or_else(|| Error::internal("a run ended early"))?;
        self.count -= 1;
        Ok((index, input))
    }
}

impl SortEntry {
    fn new(sort_key: &[u8], row: u32) -> Self {
        let len = sort_key.len().min(16);
        let mut prefix = [0; 16];
        prefix[..len].copy_from_slice(&sort_key[..len]);
        let prefix = u128::from_be_bytes(prefix);
        Self { prefix: [(prefix >> 64) as u64, prefix as u64], input: 0, row }
    }

    pub fn of_input(self, input: u32) -> Self {
        Self { input, ..self }
    }

    #[inline]
    pub fn compare<'a>(&self, other: &Self, inputs: impl FnOnce() -> (&'a SortedBlock, &'a SortedBlock)) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| {
            let (ours, theirs) = inputs();
            ours.sort_key(self.row).cmp(theirs.sort_key(other.row))
        })
    }
}

/// Where one of a block's vectors has a row's value.
pub(super) fn place_in(vector: &Vector, row: u32) -> u32 {
    if vector.len() == 1 { 0 } else { row }
}

fn rows_of(vectors: &[Vector]) -> usize {
    vectors.iter().map(Vector::len).max().unwrap_or(0)
}

fn sort_keys(schema: &Schema, vectors: &[Vector], live: &[u32]) -> (Vec<u8>, Vec<RowLayout>) {
    let key: Vec<_> = schema.key.iter().filter_map(|&id| Some(&vectors[schema.index_of(id)?])).collect();
    // Ties are broken by the key anyway, so an order that is a prefix of the key adds nothing.
    let order_by = if schema.key.starts_with(&schema.order_by) { &[][..] } else { &schema.order_by };
    let order_by = order_by.iter().filter_map(|&id| schema.index_of(id));
    let order_by: Vec<_> = order_by.map(|index| (&vectors[index], schema.columns[index].nullable)).collect();

    let mut bytes = Vec::with_capacity(live.len() * 24);
    let mut rows = vec![RowLayout::default(); rows_of(vectors)];
    for row in live.iter().map(|&row| row as usize) {
        let start = bytes.len();
        for &(vector, nullable) in &order_by {
            let datum = vector.get(row);
            if nullable {
                bytes.push(datum.is_null().into());
            }
            if !datum.is_null() {
                // Encoding an empty value after it gives text a terminator, so that a prefix sorts first.
                key::encode([datum, Datum::Bytes(b"")].into_iter(), &mut bytes);
            }
        }
        let key_start = bytes.len();
        key::encode(key.iter().map(|vector| vector.get(row)), &mut bytes);
        let (order_len, key_len) = ((key_start - start) as u32, (bytes.len() - key_start) as u32);
        rows[row] = RowLayout { start, order_len, key_len, plain_bytes: 8 * vectors.len() as u32 };
    }
    (bytes, rows)
}

fn measure(vectors: &[Vector], live: &[u32], rows: &mut [RowLayout]) {
    for vector in vectors.iter().filter(|vector| vector.class().has_any_length()) {
        for &row in live {
            let plain_bytes = &mut rows[row as usize].plain_bytes;
            *plain_bytes = plain_bytes.saturating_add(vector.get(place_in(vector, row) as usize).length_bytes() as u32);
        }
    }
}
