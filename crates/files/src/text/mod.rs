//! From a file's bytes to UTF-8. Both steps take their input in pieces that may end anywhere.

mod charset;
mod gzip;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub use self::charset::{Charset, Transcoder};
pub use self::gzip::{Gunzip, is_gzip};

/// The part of a name after its last dot, in lower case, and before any `.gz`.
pub fn extension(name: &str) -> String {
    let name = if is_gzip(name) { &name[..name.len() - ".gz".len()] } else { name };
    name.rsplit_once('.').map_or("", |(_, extension)| extension).to_ascii_lowercase()
}

/// The index of the first byte that is one of `wanted`, or else the length. Fields are too short to repay a call to `memchr`.
#[inline]
pub fn find_any<const N: usize>(bytes: &[u8], wanted: [u8; N]) -> usize {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    // Exact up to and including the first match, which is all that is used.
    let matches = |word: u64, byte: u8| {
        let zeroed = word ^ (ONES * u64::from(byte));
        zeroed.wrapping_sub(ONES) & !zeroed & (ONES << 7)
    };
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, &word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(word);
        let found = wanted.iter().fold(0, |found, &byte| found | matches(word, byte));
        if found != 0 {
            return 8 * index + found.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + tail.iter().take_while(|byte| !wanted.contains(byte)).count()
}

/// Whether a field is the text for null. That is usually empty, and `==` would hand its dangling address to `memcmp`, which then
/// takes 100 ns on some processors. See journal/one-reader-for-files.md.
#[inline]
pub fn spells_null(field: &[u8], null: &str) -> bool {
    field.len() == null.len() && field.iter().eq(null.as_bytes())
}

/// The top bit of each of a word's bytes that is `byte`.
#[inline]
pub(crate) fn matching_bytes(word: u64, byte: u8) -> u64 {
    const LOW_BITS: u64 = u64::from_ne_bytes([0x7f; 8]);
    let zeroed = word ^ u64::from_ne_bytes([byte; 8]);
    !(((zeroed & LOW_BITS) + LOW_BITS) | zeroed | LOW_BITS)
}

/// Keeps a long row that comes in small pieces from taking quadratic time: it is parsed again only once it is half as long again.
#[derive(Default)]
pub(crate) struct Patience {
    tried_bytes: usize,
}

impl Patience {
    #[inline]
    pub fn is_worth_trying(&self, input: &[u8], is_last: bool) -> bool {
        is_last || input.len() >= self.tried_bytes + self.tried_bytes / 2
    }

    #[inline]
    pub fn note(&mut self, input: &[u8], is_whole: bool) {
        self.tried_bytes = if is_whole { 0 } else { input.len() };
    }
}

/// Adds the remedy to the refusal of a text, if that is because it is not UTF-8.
#[cold]
pub fn advise_on_encoding(error: Error, text: &[u8]) -> Error {
    match error.sql_state() == SqlState::INVALID_ENCODING && str::from_utf8(text).is_err() {
        true => Error::new(error.kind, format!("{}; if the file has another encoding, give --encoding", error.message)),
        false => error,
    }
}

/// The text, if a column can hold it.
pub(crate) fn utf8(text: &[u8]) -> Result<&str> {
    str::from_utf8(text).ok().filter(|_| !text.contains(&0)).ok_or_else(|| {
        let message = format!("\"{}\" is not UTF-8, or has a zero byte", crate::shown(text));
        advise_on_encoding(Error::invalid(SqlState::INVALID_ENCODING, message), text)
    })
}
