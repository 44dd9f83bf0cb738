//! Byte strings laid end to end, and the dictionaries that are made of them.

use std::sync::OnceLock;

use arrow::array::{Array, BinaryArray, StringArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use hashbrown::HashMap;

use super::Codes;
use crate::BLOCK_ROWS;

#[derive(Clone, Debug)]
pub struct Strings {
    array: BinaryArray,
    is_text: OnceLock<bool>,
}

impl Strings {
    pub(super) fn new(array: BinaryArray) -> Self {
        Self { array, is_text: OnceLock::new() }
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

    pub(super) fn size_bytes(&self) -> usize {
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
        Self::new(BinaryArray::new(offsets, Buffer::from_vec(strings.concat()), None))
    }
}

/// Numbers distinct strings in the order of their first appearance.
#[derive(Default)]
pub(super) struct Words<'a> {
    codes: HashMap<&'a [u8], u32>,
    words: Vec<&'a [u8]>,
}

impl<'a> Words<'a> {
    #[inline]
    pub fn code(&mut self, word: &'a [u8]) -> u32 {
        *self.codes.entry(word).or_insert_with(|| {
            self.words.push(word);
            self.words.len() as u32 - 1
        })
    }

    /// Whether a dictionary of this size is still worth having for so many rows. A small one always is, since it lets
    /// a scan group by code.
    pub fn pay_for(&self, rows: usize) -> bool {
        self.words.len() <= (rows / 3).clamp(256, BLOCK_ROWS as usize)
    }

    pub fn finish(mut self, codes: &[u32]) -> (Strings, Codes) {
        if self.words.is_empty() {
            self.words.push(b"");
        }
        let codes = Codes::narrowest(self.words.len() as u64 - 1, codes.iter().map(|&code| code.into()));
        (self.words.into_iter().collect(), codes)
    }
}

/// Words and codes, unless there are too many words.
pub(super) fn dictionary<'a>(strings: impl ExactSizeIterator<Item = &'a [u8]>) -> Option<(Strings, Codes)> {
    /// If hardly any of this many rows repeat, do not hash the rest.
    const SAMPLE_ROWS: usize = 2048;
    let rows = strings.len();
    let (mut words, mut codes) = (Words::default(), Vec::with_capacity(rows));
    for (row, string) in strings.enumerate() {
        codes.push(words.code(string));
        if !words.pay_for(rows) || (row == SAMPLE_ROWS && words.words.len() > SAMPLE_ROWS * 19 / 20) {
            return None;
        }
    }
    Some(words.finish(&codes))
}
