//! Vectors end to end: what a reader does each time that an open chunk has grown.
//!
//! That is a long vector and a short one, for every query. So codes that keep their meaning are only copied, and the
//! long vector's stay where they are if it has [room](super::room) after them.

use std::sync::Arc;

use arrow::array::NullBufferBuilder;
use arrow::buffer::{NullBuffer, ScalarBuffer};

use super::room::CodeRoom;
use super::strings::WordInterner;
use super::{Code, Codes, Numerics, Values, Vector};
use crate::{BLOCK_ROWS, with_codes};

/// A vector that has outgrown its room gets half as much again, and this many rows more.
const SPARE_ROWS: usize = 64;

/// What becomes of one source's codes.
enum Recode {
    Shift(u64),
    /// All its rows are null, so its codes say nothing.
    Zero,
    Through(Vec<u32>),
}

/// Where the codes are put together.
enum CodeJoiner {
    /// In memory of just their size.
    Exact,
    /// In the first source's room if that will do, and otherwise in a new one, which takes its place here.
    Growing(Option<Arc<CodeRoom>>),
}

impl Vector {
    /// All rows of each source in turn. There must be at least one.
    pub fn concat(sources: &[&Vector]) -> Self {
        Self::join(sources, CodeJoiner::Exact)
    }

    /// Its rows and then those of `tail`, for a vector that is likely to be extended again.
    #[must_use]
    pub fn extended(&self, tail: &Self) -> Self {
        Self::join(&[self, tail], CodeJoiner::Growing(self.room.clone()))
    }

    fn join(sources: &[&Vector], mut joiner: CodeJoiner) -> Self {
        let class = sources[0].class;
        if let Some(values) = [ints, dictionary, numerics].iter().find_map(|join| join(sources, &mut joiner)) {
            let room = if let CodeJoiner::Growing(room) = joiner { room } else { None };
            return Self { room, ..Self::new(class, nulls(sources), values) };
        }
        let rows = |(index, source): (u32, &&Vector)| (0..source.len() as u32).map(move |row| (index, row));
        Self::interleave(class, sources, &(0..).zip(sources).flat_map(rows).collect::<Vec<_>>())
    }
}

fn nulls(sources: &[&Vector]) -> Option<NullBuffer> {
    let mut nulls = NullBufferBuilder::new(0);
    for source in sources {
        match &source.nulls {
            Some(theirs) => nulls.append_buffer(theirs),
            None => nulls.append_n_non_nulls(source.len()),
        }
    }
    nulls.finish()
}

fn ints(sources: &[&Vector], joiner: &mut CodeJoiner) -> Option<Values> {
    let (min, max, offsets) = join_ints(sources, joiner, |values| match values {
        Values::Ints { min, max, offsets } => Some((*min, *max, offsets)),
        _ => None,
    })?;
    Some(Values::Ints { min, max, offsets })
}

/// Only if every number has the same scale.
fn numerics(sources: &[&Vector], joiner: &mut CodeJoiner) -> Option<Values> {
    let Values::Numerics(Numerics { scale, .. }) = sources[0].values else { return None };
    let (min, max, offsets) = join_ints(sources, joiner, |values| match values {
        Values::Numerics(it @ Numerics { shown: None, exceptions: None, .. }) if it.scale == scale => {
            Some((it.min, it.max, &it.offsets))
        }
        _ => None,
    })?;
    Some(Values::Numerics(Numerics { min, max, offsets, scale, shown: None, exceptions: None }))
}

fn join_ints(
    sources: &[&Vector],
    joiner: &mut CodeJoiner,
    ints_of: impl Fn(&Values) -> Option<(i64, i64, &Codes)>,
) -> Option<(i64, i64, Codes)> {
    let (mut bounds, mut parts) = (None, Vec::new());
    for source in sources {
        let (min, max, offsets) = ints_of(&source.values)?;
        let has_values = source.null_count() < source.len();
        if has_values {
            bounds = Some(bounds.map_or((min, max), |(low, high)| (min.min(low), max.max(high))));
        }
        parts.push((offsets, has_values.then_some(min)));
    }
    let (min, max) = bounds.unwrap_or((0, 0));
    let recode = |theirs: Option<i64>| theirs.map_or(Recode::Zero, |theirs| Recode::Shift(theirs.abs_diff(min)));
    let parts = parts.into_iter().map(|(offsets, theirs)| (offsets, recode(theirs)));
    Some((min, max, joiner.join(&Vec::from_iter(parts), max.abs_diff(min))))
}

fn dictionary(sources: &[&Vector], joiner: &mut CodeJoiner) -> Option<Values> {
    let (mut merged, mut parts) = (WordInterner::default(), Vec::new());
    for source in sources {
        let Values::Dictionary { words, codes } = &source.values else { return None };
        let recoded = Vec::from_iter(words.iter().map(|word| merged.code(word)));
        let is_unchanged = recoded.iter().copied().eq(0..recoded.len() as u32);
        parts.push((codes, if is_unchanged { Recode::Shift(0) } else { Recode::Through(recoded) }));
    }
    let (words, _) = merged.pay_for(sources.iter().map(|source| source.len()).sum()).then(|| merged.finish(&[]))?;
    Some(Values::Dictionary { codes: joiner.join(&parts, words.len() as u64 - 1), words })
}

impl CodeJoiner {
    fn join(&mut self, parts: &[(&Codes, Recode)], highest: u64) -> Codes {
        match Codes::narrowest(highest, std::iter::empty()) {
            Codes::U8(_) => Codes::U8(self.join_as(parts)),
            Codes::U16(_) => Codes::U16(self.join_as(parts)),
            Codes::U32(_) => Codes::U32(self.join_as(parts)),
            Codes::U64(_) => Codes::U64(self.join_as(parts)),
        }
    }

    fn join_as<C: Code>(&mut self, parts: &[(&Codes, Recode)]) -> ScalarBuffer<C> {
        let Self::Growing(room) = self else { return recoded(parts).into() };
        let (unchanged, more) = match parts {
            [(first, Recode::Shift(0)), rest @ ..] if first.as_bytes().len() == first.len() * size_of::<C>() => {
                (first.as_bytes(), recoded::<C>(rest))
            }
            _ => (&[][..], recoded(parts)),
        };
        if let Some(joined) = room.as_ref().and_then(|room| room.append(unchanged, &more)) {
            return joined;
        }
        let rows = unchanged.len() / size_of::<C>() + more.len();
        let most_rows = (rows + rows / 2 + SPARE_ROWS).min(rows.max(BLOCK_ROWS as usize));
        let room = room.insert(CodeRoom::new(most_rows * size_of::<C>()));
        let moved = room.append(&[], unchanged).and_then(|moved| room.append(&moved, &more));
        moved.expect("the room is new, and large enough")
    }
}

fn recoded<C: Code>(parts: &[(&Codes, Recode)]) -> Vec<C> {
    let mut joined = Vec::with_capacity(parts.iter().map(|(codes, _)| codes.len()).sum());
    for (codes, recode) in parts {
        with_codes!(codes, codes => match recode {
            Recode::Zero => joined.resize(joined.len() + codes.len(), C::narrow(0)),
            &Recode::Shift(by) => joined.extend(codes.iter().map(|code| C::narrow(code.wide().wrapping_add(by)))),
            Recode::Through(new) => joined.extend(codes.iter().map(|code| C::narrow(new[code.wide() as usize].into()))),
        });
    }
    joined
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use silt_core::{Class, Datum, Value};

    use super::*;

    fn tails() -> impl Strategy<Value = (Class, Vec<Vec<Value>>)> {
        let of = |class, value: BoxedStrategy<Value>| {
            let tail = prop::collection::vec(prop_oneof![1 => Just(Value::Null), 9 => value], 1..40);
            (Just(class), prop::collection::vec(tail, 2..30))
        };
        let ints = prop_oneof![400 => 0..100_i64, 2 => -70_000..70_000_i64, 1 => any::<i64>()];
        prop_oneof![
            of(Class::Int, ints.prop_map(Value::Int).boxed()),
            of(Class::Bytes, "[a-p]{0,2}".prop_map(|text| Value::Bytes(text.into())).boxed()),
        ]
    }

    proptest! {
        /// Now and then an earlier vector is extended a second time, with other rows.
        #[test]
        fn extending_a_vector_changes_no_other((class, tails) in tails(), steps_back in any::<[u8; 30]>()) {
            let vector_of = |values: &[Value]| Vector::from_datums(class, values.iter().map(Value::as_datum));
            let mut all = vec![(vector_of(&tails[0]), tails[0].clone())];
            for (tail, back) in tails[1..].iter().zip(steps_back) {
                let (vector, values) = &all[(all.len() - 1).saturating_sub(usize::from(back).saturating_sub(200) % 4)];
                all.push((vector.extended(&vector_of(tail)), [&values[..], tail].concat()));
            }
            for (vector, values) in &all {
                // Decoding checks that the codes have the width that the bounds call for, and lie within them.
                prop_assert_eq!(Vector::decode(&vector.to_bytes()).unwrap(), vector_of(values));
            }
        }
    }

    #[test]
    fn a_vector_that_grows_to_a_block_is_seldom_moved_and_ends_with_nothing_spare() {
        let tail = Vector::from_datums(Class::Int, (0..512).map(Datum::Int));
        let start = |vector: &Vector| vector.codes().unwrap().as_bytes().as_ptr();
        let (mut vector, mut moves) = (tail.clone(), 0);
        while vector.len() < BLOCK_ROWS as usize {
            let longer = vector.extended(&tail);
            moves += usize::from(start(&longer) != start(&vector));
            vector = longer;
        }
        assert!(moves <= 10, "{moves} moves");
        assert_eq!(vector.size_bytes(), Vector::concat(&[&vector]).size_bytes());
    }
}
