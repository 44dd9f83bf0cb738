//! A dictionary that is made as its rows arrive, for the commonest text: a few short words.
//!
//! Each word is one integer, so finding its code follows no pointer and compares no bytes. Such a column is never
//! held as plain text, and never hashed again, however often it is read while it grows.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use silt_core::Class;
use silt_core::row::{SHORT_WORD_BYTES, short_word};

use super::{Codes, Values, Vector, strings};

const MOST_WORDS: usize = 2048;
/// So few of the slots are full that a word is nearly always in the first that it tries.
const SLOTS_PER_WORD: usize = 8;
const NO_CODE: u16 = u16::MAX;

#[derive(Clone, Debug, Default)]
pub(super) struct ShortWords {
    codes: Vec<u16>,
    /// The bytes, then zeros, then the length.
    words: Vec<[u8; 16]>,
    /// Each word's code, at its hash or soon after. None, or a power of two.
    slots: Vec<u16>,
}

impl ShortWords {
    pub fn len(&self) -> usize {
        self.codes.len()
    }

    pub fn size_bytes(&self) -> usize {
        2 * (self.codes.capacity() + self.slots.capacity()) + 16 * self.words.capacity()
    }

    /// Adds the first `len` of `bytes`, unless that is too long a word, or one too many.
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8], len: usize) -> bool {
        if len > SHORT_WORD_BYTES {
            return false;
        }
        let word = short_word(bytes, len);
        let code = self.find(word.to_le_bytes()).ok().or_else(|| self.add(word.to_le_bytes()));
        code.inspect(|&code| self.codes.push(code)).is_some()
    }

    /// Its code, or else the slot for it.
    #[inline(always)]
    fn find(&self, word: [u8; 16]) -> Result<u16, usize> {
        let bits = u128::from_le_bytes(word);
        let product = u128::from(bits as u64 ^ 0x243f_6a88_85a3_08d3) * (bits >> 64 ^ 0x9e37_79b9_7f4a_7c15);
        let mut slot = (product as u64 ^ (product >> 64) as u64) as usize;
        loop {
            slot &= self.slots.len().wrapping_sub(1);
            match self.slots.get(slot) {
                None | Some(&NO_CODE) => return Err(slot),
                Some(&code) if self.words[usize::from(code)] == word => return Ok(code),
                Some(_) => slot += 1,
            }
        }
    }

    #[cold]
    fn add(&mut self, word: [u8; 16]) -> Option<u16> {
        let code = (self.words.len() < MOST_WORDS).then_some(self.words.len())?;
        self.words.push(word);
        let must_grow = self.slots.len() < self.words.len() * SLOTS_PER_WORD;
        if must_grow {
            self.slots = vec![NO_CODE; (self.words.len() * SLOTS_PER_WORD).next_power_of_two()];
        }
        for code in if must_grow { 0 } else { code }..=code {
            let slot = self.find(self.words[code]).expect_err("it has no slot yet");
            self.slots[slot] = code as u16;
        }
        Some(code as u16)
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let word = &self.words[usize::from(self.codes[row])];
        &word[..word[SHORT_WORD_BYTES].into()]
    }

    /// With only the words that these rows use.
    pub fn slice(&self, rows: Range<usize>, nulls: Option<NullBuffer>) -> Vector {
        let (mut recoded, mut words) = (vec![NO_CODE; self.words.len()], Vec::new());
        for (row, &code) in rows.clone().zip(&self.codes[rows.clone()]) {
            if recoded[usize::from(code)] == NO_CODE {
                recoded[usize::from(code)] = words.len() as u16;
                words.push(self.get(row));
            }
        }
        if words.is_empty() || !strings::is_worth_a_dictionary(words.len(), rows.len()) {
            return Vector::from_strings(rows.map(|row| self.get(row)), nulls);
        }
        let codes = self.codes[rows].iter().map(|&code| recoded[usize::from(code)].into());
        let codes = Codes::narrowest(words.len() as u64 - 1, codes);
        Vector::new(Class::Bytes, nulls, Values::Dictionary { words: words.into_iter().collect(), codes })
    }
}
