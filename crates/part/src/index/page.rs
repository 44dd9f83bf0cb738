//! Sorted keys with three integers each, searched without being decoded.
//!
//! The prefix that all the keys share is held once. Integers are offsets from their column's least, in the fewest whole
//! bytes, which is none if all are equal. Keys of one length need no offsets.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::envelope::Format;
use silt_core::{Error, KeyHash, Result};

use super::filter::FilterBlock;
use crate::prefetch;

pub(crate) const FORMAT: Format = Format { name: "a page of a key index", magic: *b"SKIX" };
const COLUMNS: usize = 3;
/// Among 256 keys that are spread at random, a guess is off by more than half of this about once in twenty times.
const NEAR_KEYS: usize = 28;
/// Roughly what a page holds on to besides its body.
const ENVELOPE_BYTES: usize = 96;

/// Offsets are from the end of the header.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PageHeader {
    len: u32,
    prefix: Range<u32>,
    suffixes: Range<u32>,
    /// Where suffix `n` starts, less `n` times `stride`. It has one more value than there are keys.
    starts: Packed,
    stride: u32,
    columns: [Packed; COLUMNS],
    filter: Range<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Packed {
    at: u32,
    width: u8,
    least: i64,
}

impl Packed {
    fn write(values: impl Iterator<Item = i64> + Clone, body: &mut Vec<u8>) -> Self {
        let least = values.clone().min().unwrap_or(0);
        let span = values.clone().max().unwrap_or(0).wrapping_sub(least) as u64;
        let packed = Self { at: body.len() as u32, width: (64 - span.leading_zeros()).div_ceil(8) as u8, least };
        for value in values {
            body.extend_from_slice(&value.wrapping_sub(least).to_le_bytes()[..packed.width.into()]);
        }
        packed
    }

    fn fits(self, len: usize, body: &[u8]) -> bool {
        self.width <= 8 && self.at as usize + len * usize::from(self.width) <= body.len()
    }

    #[inline]
    fn get(self, body: &[u8], index: usize) -> i64 {
        let width = usize::from(self.width);
        if width == 0 {
            return self.least;
        }
        let bytes = &body[self.at as usize + index * width..][..width];
        self.least.wrapping_add(bytes.iter().rfold(0, |value, &byte| value << 8 | i64::from(byte)))
    }
}

#[derive(Debug, Default)]
pub(super) struct PageBuilder {
    keys: Vec<u8>,
    ends: Vec<usize>,
    pub values: Vec<[i64; COLUMNS]>,
}

impl PageBuilder {
    pub fn push(&mut self, key: &[u8], values: [i64; COLUMNS]) {
        self.keys.extend_from_slice(key);
        self.ends.push(self.keys.len());
        self.values.push(values);
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    pub fn key(&self, index: usize) -> &[u8] {
        &self.keys[index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]]
    }

    pub fn write(&self, filter: &[u8], out: &mut Vec<u8>) {
        let len = self.len();
        let (first, last) = if len == 0 { (&[][..], &[][..]) } else { (self.key(0), self.key(len - 1)) };
        let shared = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        let stride = (self.keys.len() - shared * len) / len.max(1);

        let mut body = first[..shared].to_vec();
        (0..len).for_each(|index| body.extend_from_slice(&self.key(index)[shared..]));
        let suffixes = shared as u32..body.len() as u32;
        let starts = [0].iter().chain(&self.ends).enumerate();
        let starts = Packed::write(starts.map(|(n, &at)| at as i64 - (n * (shared + stride)) as i64), &mut body);
        let columns = std::array::from_fn(|at| Packed::write(self.values.iter().map(|row| row[at]), &mut body));
        let filter_at = body.len() as u32;
        body.extend_from_slice(filter);

        let (prefix, filter) = (0..shared as u32, filter_at..body.len() as u32);
        let header = PageHeader { len: len as u32, prefix, suffixes, starts, stride: stride as u32, columns, filter };
        FORMAT.wrap(out, |out| {
            postcard::to_io(&header, &mut *out).expect("writing to memory cannot fail");
            out.extend_from_slice(&body);
        });
    }
}

/// One checked page of an index.
#[derive(Debug)]
pub struct Page {
    header: PageHeader,
    body: Bytes,
    /// The heads of its first and last suffixes, if all have one length.
    even: Option<(u64, u64)>,
}

impl Page {
    pub(super) fn decode(envelope: Bytes) -> Result<Self> {
        let malformed = || Error::corrupt(format!("{} is malformed", FORMAT.name));
        let (header, body): (PageHeader, _) = FORMAT.payload(&envelope)?.take()?;
        let len = header.len as usize;
        let inside = |range: &Range<u32>| range.start <= range.end && range.end as usize <= body.len();
        let sound = [&header.prefix, &header.suffixes, &header.filter].into_iter().all(inside)
            && len <= header.suffixes.len() + 1
            && header.starts.fits(len + 1, body)
            && header.columns.iter().all(|column| column.fits(len, body));
        if !sound {
            return Err(malformed());
        }
        let is_even = header.starts.width == 0 && len > 0 && len * header.stride as usize == header.suffixes.len();
        let mut page = Self { header, body: envelope.slice_ref(body), even: None };
        page.even = (is_even && page.header.stride > 0).then(|| (page.even_head(0), page.even_head(len - 1)));
        Ok(page)
    }

    pub fn size_bytes(&self) -> usize {
        ENVELOPE_BYTES + self.body.len()
    }

    pub(super) fn len(&self) -> usize {
        self.header.len as usize
    }

    #[inline]
    /// For the root: where the page directory of each block is.
    pub(super) fn directory_bounds(&self) -> impl Iterator<Item = Range<u64>> {
        let (offsets, _) = self.slice(&self.header.filter).as_chunks::<8>();
        offsets.as_chunks::<2>().0.iter().map(|&[start, end]| u64::from_le_bytes(start)..u64::from_le_bytes(end))
    }

    pub(super) fn filter_block(&self, hash: KeyHash) -> FilterBlock<'_> {
        FilterBlock::of(self.slice(&self.header.filter), hash)
    }

    /// Where the key would be if the keys were evenly spread. Asks for the memory that a search there will read.
    #[inline]
    pub(super) fn guess(&self, key: &[u8]) -> Range<usize> {
        let PageHeader { prefix, suffixes, stride, columns, .. } = &self.header;
        let Some((first, last)) = self.even else {
            prefetch(&self.body[..self.body.len().min(1 << 10)]);
            return 0..self.len();
        };
        let wanted = self.even_head_of(key.get(prefix.len()..).unwrap_or_default());
        let share = wanted.saturating_sub(first) as f32 / last.wrapping_sub(first) as f32;
        let end = (((share.min(1.0) * self.len() as f32) as usize) + NEAR_KEYS / 2).min(self.len());
        let near = end.saturating_sub(NEAR_KEYS)..end;
        let ask = |at: u32, width: usize| prefetch(&self.body[at as usize..][near.start * width..near.end * width]);
        prefetch(self.slice(prefix));
        ask(suffixes.start, *stride as usize);
        columns.iter().filter(|column| column.width > 0).for_each(|column| ask(column.at, column.width.into()));
        near
    }

    /// The [`head`] of each key.
    pub(super) fn heads(&self) -> Box<[u64]> {
        let mut key = Vec::new();
        let head_at = |index| {
            self.key_into(index, &mut key);
            head(&key)
        };
        (0..self.len()).map(head_at).collect()
    }

    #[inline]
    pub(super) fn value(&self, column: usize, index: usize) -> i64 {
        self.header.columns[column].get(&self.body, index)
    }

    pub(super) fn key_into(&self, index: usize, key: &mut Vec<u8>) {
        key.clear();
        key.extend_from_slice(self.slice(&self.header.prefix));
        key.extend_from_slice(self.suffix(index));
    }

    /// As [`slice::binary_search`].
    #[inline]
    pub(super) fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.search_near(key, 0..self.len())
    }

    /// The same, but quicker if the key is among those `near`.
    #[inline]
    pub(super) fn search_near(&self, key: &[u8], near: Range<usize>) -> Result<usize, usize> {
        let prefix = self.slice(&self.header.prefix);
        let (lead, tail) = key.split_at(prefix.len().min(key.len()));
        let (mut low, mut high) = match compare(lead, prefix) {
            Ordering::Less => return Err(0),
            Ordering::Greater => return Err(self.len()),
            Ordering::Equal => self.narrow(tail, near),
        };
        while low < high {
            let middle = (low + high) / 2;
            match compare(self.suffix(middle), tail) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal => return Ok(middle),
            }
        }
        Err(low)
    }

    /// The keys that `tail` cannot be told from by its [`head`]: seldom more than one. Where suffixes have one length,
    /// this compares integers and takes no branch that depends on them, so the searches of a batch overlap.
    #[inline]
    fn narrow(&self, tail: &[u8], near: Range<usize>) -> (usize, usize) {
        let len = self.len();
        if self.even.is_none() {
            return (0, len);
        }
        let (head_of, wanted) = (|index| self.even_head(index), self.even_head_of(tail));
        let (mut low, mut size) = if near.start > 0 && head_of(near.start) >= wanted {
            (0, near.start)
        } else if near.end < len && head_of(near.end - 1) < wanted {
            (near.end, len - near.end)
        } else {
            (near.start, near.len())
        };
        while size > 1 {
            let half = size / 2;
            low = select_unpredictable(head_of(low + half) < wanted, low + half, low);
            size -= half;
        }
        low += usize::from(head_of(low) < wanted);
        let ties = |index: usize| index < len && head_of(index) == wanted;
        (low, if ties(low + 1) { len } else { low + usize::from(ties(low)) })
    }

    /// The head of a suffix, where all have one length.
    #[inline]
    fn even_head(&self, index: usize) -> u64 {
        self.even_head_of(&self.body[self.header.suffixes.start as usize + index * self.header.stride as usize..])
    }

    #[inline]
    fn even_head_of(&self, bytes: &[u8]) -> u64 {
        head(bytes) & u64::MAX << (64 - 8 * self.header.stride.min(8))
    }

    #[inline]
    fn slice(&self, range: &Range<u32>) -> &[u8] {
        &self.body[range.start as usize..range.end as usize]
    }

    #[inline]
    fn suffix(&self, index: usize) -> &[u8] {
        let PageHeader { starts, stride, suffixes, .. } = &self.header;
        let start = |n: usize| (starts.get(&self.body, n) as usize).wrapping_add(n * *stride as usize);
        self.slice(suffixes).get(start(index)..start(index + 1)).unwrap_or_default()
    }
}

/// A key's first eight bytes, padded with zeros. If two keys' heads differ, the keys are in the same order.
#[inline]
pub fn head(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => key.iter().enumerate().fold(0, |head, (at, &byte)| head | u64::from(byte) << (56 - 8 * at)),
    }
}

/// Suffixes are short, or differ early, so this beats a call to `memcmp`.
#[inline]
fn compare(a: &[u8], b: &[u8]) -> Ordering {
    a.iter().zip(b).find(|(a, b)| a != b).map_or(a.len().cmp(&b.len()), |(a, b)| a.cmp(b))
}
