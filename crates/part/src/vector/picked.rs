//! A few rows from each of many vectors, none of which is in the processor's cache.
//!
//! Read one at a time, a word costs four misses in a row: its vector, its code, its offset and its bytes. Here each of those is a pass over
//! all the rows, in which no branch waits for memory. So the misses overlap.

use silt_core::Datum;

use super::{Values, Vector};
use crate::{prefetch, prefetch_at, with_codes};

/// What is fetched for this many rows stays in the second-level cache.
const ROWS_AT_ONCE: usize = 512;

impl Vector {
    /// Calls `take` with the value of each of these rows in turn.
    pub fn read_picked<'a>(picks: &[(&'a Self, u32)], mut take: impl FnMut(Datum<'a>)) {
        for picks in picks.chunks(ROWS_AT_ONCE) {
            let picks = picks.iter().map(|&(vector, row)| (vector, row as usize));
            picks.clone().for_each(|(vector, _)| prefetch(vector));
            let mut has_words = false;
            for (vector, row) in picks.clone() {
                if let Values::Ints { offsets: codes, .. } | Values::Dictionary { codes, .. } = &vector.values {
                    with_codes!(codes, codes => prefetch_at(codes, row));
                }
                if let Some(nulls) = &vector.nulls {
                    prefetch_at(nulls.validity(), (nulls.offset() + row) / 8);
                }
                has_words |= matches!(vector.values, Values::Dictionary { .. });
            }
            if has_words {
                let words = picks.clone().filter_map(|(vector, row)| match &vector.values {
                    Values::Dictionary { words, codes } => Some((words, codes.get(row) as usize)),
                    _ => None,
                });
                words.clone().for_each(|(words, code)| prefetch_at(words.offsets(), code));
                words.for_each(|(words, code)| prefetch_at(words.data(), words.offsets()[code] as usize));
            }
            picks.for_each(|(vector, row)| take(vector.get(row)));
        }
    }
}
