//! Byte strings laid end to end, and the dictionaries that are made of them.

use std::sync::OnceLock;

use arrow::array::{Array, BinaryArray, StringArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use hashbrown::HashMap;

use super::Codes;
use crate::{BLOCK_ROWS, prefetch};

const FETCH_AHEAD: usize = 16;

#[derive(Clone, Debug)]
pub struct Strings {
    array: BinaryArray,
    is_text: OnceLock<bool>,
}

impl Strings {
    pub(super) fn new(array: BinaryArray) -> Self {
        Self { array, is_text: OnceLock::new() }
    }

    /// A copy of the strings that end at `ends` in `data`. The first starts at `start`.
    pub(super) fn copied(data: &[u8], start: u32, ends: &[u32]) -> Self {
        let offsets = std::iter::once(0).chain(ends.iter().map(|end| (end - start) as i32));
        let data = data[start as usize..ends.last().map_or(start, |&end| end) as usize].to_vec();
        Self::new(BinaryArray::new(OffsetBuffer::new(offsets.collect()), Buffer::from_vec(data), None))
    }

    pub fn len(&self) -> usize {
        self.array.len()
    }

    pub fn is_empty(&self) -> bool {
        self.array.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        self.array.value(index)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn size_bytes(&self) -> usize {
        self.array.get_buffer_memory_size()
    }

    /// Where each string starts in [`Self::data`], and where the last one ends.
    pub(super) fn offsets(&self) -> &[i32] {
        self.array.value_offsets()
    }

    pub(super) fn data(&self) -> &Buffer {
        self.array.values()
    }

    /// Whether every string is UTF-8. Checked once, however many scans ask.
    pub(super) fn is_text(&self) -> bool {
        *self.is_text.get_or_init(|| StringArray::try_from_binary(self.array.clone()).is_ok())
    }
}

impl<'a> FromIterator<&'a [u8]> for Strings {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(strings: I) -> Self {
        let strings: Vec<_> = strings.into_iter().collect();
        let offsets = OffsetBuffer::from_lengths(strings.iter().map(|string| string.len()));
        let mut data = Vec::with_capacity(offsets[strings.len()] as usize);
        for (index, string) in strings.iter().enumerate() {
            // In a fold they come from all over memory.
            strings.get(index + FETCH_AHEAD).inspect(|later| prefetch(&later[..later.len().min(128)]));
            data.extend_from_slice(string);
        }
        Self::new(BinaryArray::new(offsets, Buffer::from_vec(data), None))
    }
}

/// Numbers distinct strings in the order of their first appearance.
#[derive(Default)]
pub(super) struct WordInterner<'a> {
    codes: HashMap<&'a [u8], u32>,
    words: Vec<&'a [u8]>,
}

impl<'a> WordInterner<'a> {
    #[inline]
    pub fn code(&mut self, word: &'a [u8]) -> u32 {
        *self.codes.entry(word).or_insert_with(|| {
            self.words.push(word);
            self.words.len() as u32 - 1
        })
    }

    /// Numbers these in turn, whether they are new or not, and returns the first number.
    pub fn append(&mut self, words: impl Iterator<Item = &'a [u8]>) -> u32 {
        let first = self.words.len() as u32;
        self.words.extend(words);
        first
    }

    pub fn pay_for(&self, rows: usize) -> bool {
        is_worth_a_dictionary(self.words.len(), rows)
    }

    pub fn finish(mut self, codes: &[u32]) -> (Strings, Codes) {
        if self.words.is_empty() {
            self.words.push(b"");
        }
        let codes = Codes::narrowest(self.words.len() as u64 - 1, codes.iter().map(|&code| code.into()));
        (self.words.into_iter().collect(), codes)
    }
}

/// A small dictionary is always worth having, since it lets a scan group by code.
pub(super) fn is_worth_a_dictionary(words: usize, rows: usize) -> bool {
    words <= (rows / 3).clamp(256, BLOCK_ROWS as usize)
}

/// Words and codes, unless there are too many words.
pub(super) fn dictionary<'a>(strings: impl ExactSizeIterator<Item = &'a [u8]>) -> Option<(Strings, Codes)> {
    /// If the first so many rows have more than so many words, do not hash the rest. Even the most words that pay,
    /// evenly drawn, repeat about as often as the first of these.
    const SAMPLES: [(usize, usize); 2] = [(2048, 1950), (8192, 6300)];
    let rows = strings.len();
    let (mut words, mut codes) = (WordInterner::default(), Vec::with_capacity(rows));
    for (row, string) in strings.enumerate() {
        codes.push(words.code(string));
        if !words.pay_for(rows) || SAMPLES.iter().any(|&(rows, most)| row == rows && words.words.len() > most) {
            return None;
        }
    }
    Some(words.finish(&codes))
}
