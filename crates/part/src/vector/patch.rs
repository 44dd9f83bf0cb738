//! A copy of a vector in which a few rows have new values: a join's table, brought to another snapshot.
//!
//! The other rows' codes are copied as they are, or widened if the new values need that. As with
//! [`Vector::scatter`], the bounds and the words of the result still cover the values that were replaced.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use hashbrown::HashMap;
use silt_core::Datum;

use super::{Code, Codes, Strings, Values, Vector};
use crate::with_codes;

impl Vector {
    /// Returns a vector of `len` rows, in which each of `changes` has replaced a row. A row that is added at the end, and
    /// is not among the changes, holds any value. Returns `None` if the vector's coding cannot hold the new values.
    pub fn patched(&self, len: usize, changes: &[(u32, Datum<'_>)]) -> Option<Self> {
        assert!(len >= self.len(), "a patch never shortens a vector");
        let present = || changes.iter().copied().filter(|(_, datum)| !datum.is_null());
        let values = match &self.values {
            &Values::Ints { min, max, ref offsets } => {
                let ints = present().map(|(row, datum)| Some((row, int_of(datum)?))).collect::<Option<Vec<_>>>()?;
                let new_min = ints.iter().map(|&(_, int)| int).fold(min, i64::min);
                let new_max = ints.iter().map(|&(_, int)| int).fold(max, i64::max);
                let changed = Vec::from_iter(ints.into_iter().map(|(row, int)| (row, int.abs_diff(new_min))));
                let offsets = patch_codes(offsets, min.abs_diff(new_min), new_max.abs_diff(new_min), len, &changed);
                Values::Ints { min: new_min, max: new_max, offsets }
            }
            Values::Dictionary { words, codes } => {
                let texts = present().map(|(row, datum)| Some((row, bytes_of(datum)?))).collect::<Option<Vec<_>>>()?;
                let (words, changed) = with_words(words, &texts);
                Values::Dictionary { codes: patch_codes(codes, 0, words.len() as u64 - 1, len, &changed), words }
            }
            Values::Floats(floats) => {
                let mut floats = floats.to_vec();
                floats.resize(len, 0.0);
                for (row, datum) in present() {
                    let Datum::Float(float) = datum else { return None };
                    floats[row as usize] = float;
                }
                Values::Floats(floats.into())
            }
            Values::Decimals(_) | Values::Strings(_) | Values::Numerics(_) | Values::EncodedNumerics(_) => return None,
        };
        Some(Self::new(self.class, self.patched_nulls(len, changes), values))
    }

    fn patched_nulls(&self, len: usize, changes: &[(u32, Datum<'_>)]) -> Option<NullBuffer> {
        if self.nulls.is_none() && changes.iter().all(|(_, datum)| !datum.is_null()) {
            return None;
        }
        let mut valid = BooleanBufferBuilder::new(len);
        if let Some(nulls) = &self.nulls {
            valid.append_buffer(nulls.inner());
        }
        valid.append_n(len - valid.len(), true);
        for (row, datum) in changes {
            valid.set_bit(*row as usize, !datum.is_null());
        }
        Some(NullBuffer::new(valid.finish()))
    }
}

fn int_of(datum: Datum<'_>) -> Option<i64> {
    match datum {
        Datum::Int(int) => Some(int),
        Datum::Decimal(decimal) => decimal.try_into().ok(),
        _ => None,
    }
}

fn bytes_of(datum: Datum<'_>) -> Option<&[u8]> {
    let Datum::Bytes(bytes) = datum else { return None };
    Some(bytes)
}

/// Adds the texts that the dictionary lacks, and returns it with each row's code. Only the texts are put in a hash table,
/// since they are few and the dictionary may be large.
fn with_words(words: &Strings, texts: &[(u32, &[u8])]) -> (Strings, Vec<(u32, u64)>) {
    let mut codes: HashMap<&[u8], Option<u64>> = texts.iter().map(|&(_, text)| (text, None)).collect();
    for (code, word) in (0..).zip(words.iter()) {
        if let Some(known) = codes.get_mut(word) {
            *known = Some(code);
        }
    }
    let mut added = Vec::new();
    let mut changed = Vec::with_capacity(texts.len());
    for &(row, text) in texts {
        let code = codes.get_mut(text).expect("every text was put in").get_or_insert_with(|| {
            added.push(text);
            (words.len() + added.len() - 1) as u64
        });
        changed.push((row, *code));
    }
    let words = if added.is_empty() { words.clone() } else { words.iter().chain(added).collect() };
    (words, changed)
}

/// Copies the codes with `shift` added to each, in the width that `highest` needs, and then makes the changes.
fn patch_codes(codes: &Codes, shift: u64, highest: u64, len: usize, changes: &[(u32, u64)]) -> Codes {
    fn copy<C: Code>(codes: &Codes, shift: u64, len: usize, changes: &[(u32, u64)]) -> Vec<C> {
        let mut out = Vec::with_capacity(len);
        with_codes!(codes, codes => out.extend(codes.iter().map(|code| C::narrow(code.wide().wrapping_add(shift)))));
        out.resize(len, C::narrow(0));
        for &(row, code) in changes {
            out[row as usize] = C::narrow(code);
        }
        out
    }
    match Codes::narrowest(highest, std::iter::empty()) {
        Codes::U8(_) => Codes::U8(copy(codes, shift, len, changes).into()),
        Codes::U16(_) => Codes::U16(copy(codes, shift, len, changes).into()),
        Codes::U32(_) => Codes::U32(copy(codes, shift, len, changes).into()),
        Codes::U64(_) => Codes::U64(copy(codes, shift, len, changes).into()),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use silt_core::{Class, Value};

    use super::*;

    /// A class, and values of it, of which the first few make a vector and the rest are patched in.
    fn values() -> impl Strategy<Value = (Class, Vec<Value>)> {
        let of = |class, value: BoxedStrategy<Value>| {
            (Just(class), prop::collection::vec(prop_oneof![1 => Just(Value::Null), 9 => value], 20..400))
        };
        let ints = || prop_oneof![8 => -100..100_i64, 1 => -70_000..70_000_i64, 1 => any::<i64>()];
        prop_oneof![
            of(Class::Int, ints().prop_map(Value::Int).boxed()),
            of(Class::Decimal, ints().prop_map(|int| Value::Decimal(int.into())).boxed()),
            of(Class::Float, any::<f64>().prop_map(Value::Float).boxed()),
            of(Class::Bytes, "[a-z]{0,2}".prop_map(|text| Value::Bytes(text.into())).boxed()),
        ]
    }

    proptest! {
        #[test]
        fn each_patch_changes_its_rows_and_no_others((class, values) in values(), rows in any::<[u8; 400]>()) {
            let (first, later) = values.split_at(10);
            let mut vector = Vector::from_datums(class, first.iter().map(Value::as_datum));
            let mut expected = Vec::from_iter(first.iter().map(Some));
            for (values, rows) in later.chunks(7).zip(rows.chunks(7)) {
                let mut changes = Vec::new();
                for (value, &row) in values.iter().zip(rows) {
                    expected.resize(expected.len().max(usize::from(row) + 1), None);
                    expected[usize::from(row)] = Some(value);
                    changes.push((row.into(), value.as_datum()));
                }
                vector = vector.patched(expected.len(), &changes).unwrap();
                // Decoding checks that the codes have the width that the bounds call for, and lie within them.
                let decoded = Vector::decode(&vector.to_bytes()).unwrap();
                for (found, expected) in decoded.iter().zip(&expected) {
                    prop_assert!(expected.is_none_or(|expected| found.total_cmp(expected.as_datum()).is_eq()));
                }
            }
        }
    }
}
