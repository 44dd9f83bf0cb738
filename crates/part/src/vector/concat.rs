//! Vectors end to end: what a reader does each time that an open chunk has grown.
//!
//! That is a long vector and a short one, for every query. So codes that keep their meaning are only copied.

use arrow::array::NullBufferBuilder;
use arrow::buffer::{NullBuffer, ScalarBuffer};

use super::strings::WordInterner;
use super::{Code, Codes, Numerics, Values, Vector};
use crate::with_codes;

/// What becomes of one source's codes.
enum Recode {
    Shift(u64),
    /// All its rows are null, so its codes say nothing.
    Zero,
    Through(Vec<u32>),
}

impl Vector {
    /// All rows of each source in turn. There must be at least one.
    pub fn concat(sources: &[&Vector]) -> Self {
        let class = sources[0].class;
        if let Some(values) = ints(sources).or_else(|| dictionary(sources)).or_else(|| numerics(sources)) {
            return Self::new(class, nulls(sources), values);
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

fn ints(sources: &[&Vector]) -> Option<Values> {
    let (min, max, offsets) = join_ints(sources, |values| match values {
        Values::Ints { min, max, offsets } => Some((*min, *max, offsets)),
        _ => None,
    })?;
    Some(Values::Ints { min, max, offsets })
}

/// Only if every number has the same scale.
fn numerics(sources: &[&Vector]) -> Option<Values> {
    let Values::Numerics(Numerics { scale, .. }) = sources[0].values else { return None };
    let (min, max, offsets) = join_ints(sources, |values| match values {
        Values::Numerics(it @ Numerics { shown: None, exceptions: None, .. }) if it.scale == scale => {
            Some((it.min, it.max, &it.offsets))
        }
        _ => None,
    })?;
    Some(Values::Numerics(Numerics { min, max, offsets, scale, shown: None, exceptions: None }))
}

fn join_ints(
    sources: &[&Vector],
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
    Some((min, max, join(parts.collect(), max.abs_diff(min))))
}

fn dictionary(sources: &[&Vector]) -> Option<Values> {
    let (mut merged, mut parts) = (WordInterner::default(), Vec::new());
    for source in sources {
        let Values::Dictionary { words, codes } = &source.values else { return None };
        let recoded = Vec::from_iter(words.iter().map(|word| merged.code(word)));
        let is_unchanged = recoded.iter().copied().eq(0..recoded.len() as u32);
        parts.push((codes, if is_unchanged { Recode::Shift(0) } else { Recode::Through(recoded) }));
    }
    let (words, _) = merged.pay_for(sources.iter().map(|source| source.len()).sum()).then(|| merged.finish(&[]))?;
    Some(Values::Dictionary { codes: join(parts, words.len() as u64 - 1), words })
}

fn join(parts: Vec<(&Codes, Recode)>, highest: u64) -> Codes {
    fn join_as<C: Code>(parts: Vec<(&Codes, Recode)>) -> ScalarBuffer<C> {
        let mut joined = Vec::with_capacity(parts.iter().map(|(codes, _)| codes.len()).sum());
        for (codes, recode) in parts {
            with_codes!(codes, codes => match &recode {
                Recode::Zero => joined.resize(joined.len() + codes.len(), C::narrow(0)),
                &Recode::Shift(by) => joined.extend(codes.iter().map(|code| C::narrow(code.wide().wrapping_add(by)))),
                Recode::Through(new) => joined.extend(codes.iter().map(|code| C::narrow(new[code.wide() as usize].into()))),
            });
        }
        joined.into()
    }
    match Codes::narrowest(highest, std::iter::empty()) {
        Codes::U8(_) => Codes::U8(join_as(parts)),
        Codes::U16(_) => Codes::U16(join_as(parts)),
        Codes::U32(_) => Codes::U32(join_as(parts)),
        Codes::U64(_) => Codes::U64(join_as(parts)),
    }
}
