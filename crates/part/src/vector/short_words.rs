//! A dictionary that is made as its rows arrive, for the commonest text: a few short words.
//!
//! Each word is one integer, so finding its code follows no pointer and compares no bytes. Such a column is never
//! held as plain text, and never hashed again, however often it is read while it grows.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use hashbrown::HashMap;
use silt_core::Class;

use super::{Codes, Values, Vector, strings};

const LONGEST_BYTES: usize = 15;
const MOST_WORDS: usize = 2048;

#[derive(Clone, Debug, Default)]
pub(super) struct ShortWords {
    codes: Vec<u16>,
    /// The bytes, then zeros, then the length.
    words: Vec<[u8; 16]>,
    code_of: HashMap<u128, u16>,
}

impl ShortWords {
    pub fn len(&self) -> usize {
        self.codes.len()
    }

    /// Adds the first `len` of `bytes`, unless that is too long a word, or one too many.
    #[inline]
    pub fn push(&mut self, bytes: &[u8], len: usize) -> bool {
        if len > LONGEST_BYTES {
            return false;
        }
        let padded = match bytes.first_chunk() {
            Some(&bytes) => u128::from_le_bytes(bytes) & ((1 << (8 * len)) - 1),
            None => bytes[..len].iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)),
        };
        let word = padded | (len as u128) << (8 * LONGEST_BYTES);
        let code = self.code_of.get(&word).copied().or_else(|| self.add(word));
        code.inspect(|&code| self.codes.push(code)).is_some()
    }

    #[cold]
    fn add(&mut self, word: u128) -> Option<u16> {
        let code = (self.words.len() < MOST_WORDS).then_some(self.words.len() as u16)?;
        self.words.push(word.to_le_bytes());
        self.code_of.insert(word, code);
        Some(code)
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let word = &self.words[usize::from(self.codes[row])];
        &word[..word[LONGEST_BYTES].into()]
    }

    /// With only the words that these rows use.
    pub fn slice(&self, rows: Range<usize>, nulls: Option<NullBuffer>) -> Vector {
        const UNSEEN: u16 = u16::MAX;
        let (mut recoded, mut words) = (vec![UNSEEN; self.words.len()], Vec::new());
        for (row, &code) in rows.clone().zip(&self.codes[rows.clone()]) {
            if recoded[usize::from(code)] == UNSEEN {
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
