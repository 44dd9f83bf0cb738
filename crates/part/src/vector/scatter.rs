//! A new vector in which the rows of others go to places of the caller's choosing: a join's table, laid out by its key.
//!
//! Each source is read in order and recoded as a whole, so a row costs one load and one store. The result is not as
//! tight as it could be. Its bounds and its words cover rows that were left out.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use silt_core::{Class, Datum};

use super::strings::WordInterner;
use super::{Code, Codes, Values, Vector};
use crate::with_codes;

/// Some rows of a vector, and the place of each.
#[derive(Clone, Copy)]
pub struct Scattered<'a> {
    pub vector: &'a Vector,
    pub rows: &'a [u32],
    pub places: &'a [u32],
}

/// How a source's rows become codes of the result.
enum Recoding<'a> {
    Shifted(&'a Codes, u64),
    LookedUp(&'a Codes, Vec<u32>),
    /// They are numbered from this.
    Numbered(u64),
}

impl Vector {
    /// A place that no row goes to holds any value. Text always comes out as a dictionary, whose words may repeat.
    pub fn scatter(class: Class, len: usize, sources: &[Scattered<'_>]) -> Self {
        let Some(values) = ints(len, sources).or_else(|| text(len, sources)) else {
            let mut datums = vec![Datum::Null; len];
            for Scattered { vector, rows, places } in sources {
                rows.iter().zip(*places).for_each(|(&row, &place)| datums[place as usize] = vector.get(row as usize));
            }
            return Self::from_datums(class, datums);
        };
        let nulls = sources.iter().any(|source| source.vector.nulls.is_some()).then(|| {
            let mut valid = vec![true; len];
            for Scattered { vector, rows, places } in sources {
                rows.iter().zip(*places).for_each(|(&row, &at)| valid[at as usize] = !vector.is_null(row as usize));
            }
            NullBuffer::new(BooleanBuffer::collect_bool(len, |place| valid[place]))
        });
        Self::new(class, nulls, values)
    }
}

fn ints(len: usize, sources: &[Scattered<'_>]) -> Option<Values> {
    let ints = sources.iter().map(|source| match &source.vector.values {
        Values::Ints { min, max, offsets } => Some((*min, *max, offsets)),
        _ => None,
    });
    let ints = ints.collect::<Option<Vec<_>>>()?;
    let (min, max) = (ints.iter().map(|it| it.0).min()?, ints.iter().map(|it| it.1).max()?);
    let recodings = Vec::from_iter(ints.iter().map(|it| Recoding::Shifted(it.2, it.0.abs_diff(min))));
    Some(Values::Ints { min, max, offsets: recode(len, max.abs_diff(min), sources, &recodings) })
}

fn text(len: usize, sources: &[Scattered<'_>]) -> Option<Values> {
    let (mut merged, mut recodings) = (WordInterner::default(), Vec::new());
    for source in sources {
        recodings.push(match &source.vector.values {
            Values::Dictionary { words, codes } => {
                Recoding::LookedUp(codes, words.iter().map(|word| merged.code(word)).collect())
            }
            Values::Strings(strings) => {
                Recoding::Numbered(merged.append(source.rows.iter().map(|&row| strings.get(row as usize))).into())
            }
            _ => return None,
        });
    }
    let (words, _) = recodings.first().map(|_| merged.finish(&[]))?;
    Some(Values::Dictionary { codes: recode(len, words.len() as u64 - 1, sources, &recodings), words })
}

fn recode(len: usize, highest: u64, sources: &[Scattered<'_>], recodings: &[Recoding<'_>]) -> Codes {
    fn fill<C: Code>(len: usize, sources: &[Scattered<'_>], recodings: &[Recoding<'_>]) -> Vec<C> {
        let mut out = bytemuck::zeroed_vec(len);
        for (source, recoding) in sources.iter().zip(recodings) {
            let moves = source.rows.iter().zip(source.places).map(|(&row, &place)| (row as usize, place as usize));
            let out = &mut out[..];
            match *recoding {
                Recoding::Shifted(codes, shift) => with_codes!(codes, codes => {
                    moves.for_each(|(row, place)| out[place] = C::narrow(codes[row].wide() + shift));
                }),
                Recoding::LookedUp(codes, ref new) => with_codes!(codes, codes => {
                    moves.for_each(|(row, place)| out[place] = C::narrow(new[codes[row].wide() as usize].into()));
                }),
                Recoding::Numbered(first) => {
                    moves.zip(first..).for_each(|((_, place), code)| out[place] = C::narrow(code));
                }
            }
        }
        out
    }
    match Codes::narrowest(highest, std::iter::empty()) {
        Codes::U8(_) => Codes::U8(fill(len, sources, recodings).into()),
        Codes::U16(_) => Codes::U16(fill(len, sources, recodings).into()),
        Codes::U32(_) => Codes::U32(fill(len, sources, recodings).into()),
        Codes::U64(_) => Codes::U64(fill(len, sources, recodings).into()),
    }
}
