//! One key of a block, as narrow codes that sort as their values do.
//!
//! A code is a position in the column's *domain*, which is sorted. The code just past the domain is null.
//!
//! ```text
//! 1500 1520 null 1499      →   every integer from 1499 to 1520     codes 1 21 22 0
//! 10:00 09:00 10:00        →   the list 09:00, 10:00               codes 1 0 1
//! ```
//!
//! So whatever a key's type, sorting, searching, filtering and grouping see only small integers.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{max, min};
use hashbrown::HashMap;
use itertools::{Either, Itertools};
use silt_core::{Error, Result};
use silt_part::vector::{Code, Codes, Strings};
use silt_part::with_codes;

use crate::loops::{coded, ends_of, folded, mapped, update_each};

/// Integers that lie further apart than this are listed. Buckets of time are, and so get codes of one or two bytes.
pub(crate) const MAX_SPAN: u64 = 1 << 25;
/// A span up to this long may be listed whole, without asking which of its integers are used.
const MAX_LISTED_SPAN: u32 = 256;
/// The most bytes of words that are sorted at once, which is some kilobytes for each of a block's.
const MAX_WORDS_BYTES: usize = 64 << 20;
const COMPARED_DOMAINS: usize = 8;
const RECENT_VALUES: usize = 1024;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
/// After this many codes, a short domain has often been seen whole.
const FEW_CODES: usize = 512;

#[derive(Clone, Debug)]
pub(crate) enum KeyDomain {
    Span { first: i64, len: u32 },
    Integers(Arc<[i64]>),
    Words(Arc<Strings>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyValue<'a> {
    Integer(i64),
    Word(&'a [u8]),
    Null,
}

/// How the codes of one domain become those of a larger one.
#[derive(Clone)]
pub(crate) enum KeyRecoding {
    Shift { by: u32, null: u32, new_null: u32 },
    Table(Vec<u32>),
}

impl KeyDomain {
    /// How many values it has, which is also the code of null.
    pub fn len(&self) -> u32 {
        match self {
            Self::Span { len, .. } => *len,
            Self::Integers(integers) => integers.len() as u32,
            Self::Words(words) => words.len() as u32,
        }
    }

    pub fn listed_values(&self) -> usize {
        if let Self::Span { .. } = self { 0 } else { self.len() as usize }
    }

    fn could_be_span(&self) -> bool {
        matches!(self, Self::Integers(all) if all.is_empty() || span(all[0], all[all.len() - 1]).is_some())
    }

    pub fn get(&self, code: u32) -> KeyValue<'_> {
        match self {
            _ if code == self.len() => KeyValue::Null,
            Self::Span { first, .. } => KeyValue::Integer(first + i64::from(code)),
            Self::Integers(integers) => KeyValue::Integer(integers[code as usize]),
            Self::Words(words) => KeyValue::Word(words.get(code as usize)),
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Span { .. } => 0,
            Self::Integers(integers) => size_of_val(&**integers),
            Self::Words(words) => size_of::<Strings>() + words.size_bytes(),
        }
    }

    /// Fails if these are too many bytes of words for one domain.
    pub fn check_bytes(bytes: impl Iterator<Item = usize>) -> Result<()> {
        if bytes.sum::<usize>() > MAX_WORDS_BYTES { Err(Error::unsupported("its keys are too long")) } else { Ok(()) }
    }

    /// A domain with the values of all these, and the way from each to it. `None` if a long span would have to be listed.
    pub fn union<'a>(domains: &[&'a Self]) -> Option<(Self, Vec<KeyRecoding>)> {
        let shift = |domain: &Self, by, new_null| KeyRecoding::Shift { by, null: domain.len(), new_null };
        if let &[only] = domains {
            return Some((only.clone(), vec![shift(only, 0, only.len())]));
        }
        if let Some((first, len)) = Self::span_over(domains) {
            let recoding = |&domain: &&Self| match domain.get(0) {
                KeyValue::Integer(own) => shift(domain, (own - first) as u32, len),
                _ => shift(domain, 0, len),
            };
            return Some((Self::Span { first, len }, domains.iter().map(recoding).collect()));
        }
        // A key with few values has much the same ones in every run.
        let mut distinct = Vec::<&Self>::new();
        let place_of = |&domain: &&'a Self| {
            let latest = distinct.iter().rev().take(COMPARED_DOMAINS).position(|other| domain.is_same_as(other));
            distinct.extend(latest.is_none().then_some(domain));
            distinct.len() - 1 - latest.unwrap_or(0)
        };
        let places = domains.iter().map(place_of).collect_vec();
        if distinct.len() < domains.len() {
            let (all, recodings) = Self::union(&distinct)?;
            return Some((all, places.into_iter().map(|place| recodings[place].clone()).collect()));
        }
        let (mut integers, mut words) = (Vec::new(), Vec::new());
        for domain in domains {
            match domain {
                Self::Span { len, .. } if *len > MAX_LISTED_SPAN => return None,
                Self::Span { first, len } => integers.extend((0..*len).map(|code| first + i64::from(code))),
                Self::Integers(own) => integers.extend_from_slice(own),
                Self::Words(own) => words.extend(own.iter()),
            }
        }
        let (all, ranks) =
            if let Self::Words(_) = domains[0] { Self::of_words(words) } else { Self::of_integers(integers) };
        let mut ranks = ranks.into_iter();
        let table = |own: &&Self| KeyRecoding::of(ranks.by_ref().take(own.len() as usize).chain([all.len()]).collect());
        let recodings = domains.iter().map(table).collect();
        Some((all, recodings))
    }

    fn is_same_as(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Integers(own), Self::Integers(others)) => own == others,
            (Self::Words(own), Self::Words(others)) => own.len() == others.len() && own.iter().eq(others.iter()),
            _ => false,
        }
    }

    fn span_over(domains: &[&Self]) -> Option<(i64, u32)> {
        let (mut min, mut max) = (i64::MAX, i64::MIN);
        for domain in domains {
            let &Self::Span { first, len } = *domain else { return None };
            if len > 0 {
                min = min.min(first);
                max = max.max(first + i64::from(len - 1));
            }
        }
        span(min, max)
    }

    fn of_integers(integers: Vec<i64>) -> (Self, Vec<u32>) {
        let (sorted, ranks) = ranked(integers.into_iter());
        (Self::Integers(sorted.into()), ranks)
    }

    fn of_words(words: Vec<&[u8]>) -> (Self, Vec<u32>) {
        // Most comparisons are decided by the first eight bytes, with no call and no cache miss.
        let head = |word: &[u8]| u64::from_be_bytes(std::array::from_fn(|at| word.get(at).copied().unwrap_or(0)));
        let (sorted, ranks) = ranked(words.into_iter().map(|word| (head(word), word)));
        (Self::Words(Arc::new(sorted.into_iter().map(|(_, word)| word).collect())), ranks)
    }
}

/// The first integer and the length of the span from `min` to `max`, unless it is too long. It is empty if they are reversed.
fn span(min: i64, max: i64) -> Option<(i64, u32)> {
    if min > max { Some((0, 0)) } else { (max.abs_diff(min) < MAX_SPAN).then(|| (min, (max - min) as u32 + 1)) }
}

/// The distinct values as they first come, and for each given value its position among them, from 1. That of a null is 0.
pub(crate) fn numbered<T>(values: &[T], nulls: Option<&NullBuffer>) -> (Vec<T>, Vec<u32>)
where
    T: Hash + Eq + Copy + Default + Into<i128>,
{
    let (mut known, mut distinct) = (HashMap::with_capacity(values.len().min(200)), Vec::new());
    // Most columns have few values. A table with no probing finds those in a third of the map's time.
    let bits = (2 * values.len()).clamp(2, RECENT_VALUES).ilog2();
    let mut recent = vec![(T::default(), 0); 1 << bits];
    let mut number_of = |value: T| {
        let wide: i128 = value.into();
        let hash = ((wide >> 64) as u64).wrapping_mul(GOLDEN_RATIO) ^ wide as u64;
        let entry = &mut recent[((hash ^ hash >> 32).wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - bits)) as usize];
        if entry.0 != value || entry.1 == 0 {
            *entry = (value, number_in(&mut known, &mut distinct, value));
        }
        entry.1
    };
    let mut numbers = vec![0; values.len()];
    let valid = nulls.map_or(Either::Left([(0, values.len())].into_iter()), |it| Either::Right(it.valid_slices()));
    for (start, end) in valid {
        numbers[start..end].iter_mut().zip(&values[start..end]).for_each(|(number, &value)| *number = number_of(value));
    }
    (distinct, numbers)
}

#[inline(never)]
fn number_in<T: Hash + Eq + Copy>(known: &mut HashMap<T, u32>, distinct: &mut Vec<T>, value: T) -> u32 {
    *known.entry(value).or_insert_with(|| {
        distinct.push(value);
        distinct.len() as u32
    })
}

/// The distinct values in order, and the position of each given value among them.
fn ranked<T: Ord + Copy>(values: impl Iterator<Item = T>) -> (Vec<T>, Vec<u32>) {
    let mut placed = values.zip(0_u32..).collect_vec();
    // They are often a few sorted lists, which this sort only merges.
    placed.sort_by_key(|&(value, _)| value);
    let (mut distinct, mut ranks) = (Vec::with_capacity(placed.len()), vec![0; placed.len()]);
    for (value, place) in placed {
        if distinct.last() != Some(&value) {
            distinct.push(value);
        }
        ranks[place as usize] = distinct.len() as u32 - 1;
    }
    (distinct, ranks)
}

impl KeyRecoding {
    /// Calls `put` with each target, and the new code of the cell at its position.
    #[inline]
    pub fn apply<T>(&self, codes: &Codes, targets: &mut [T], put: impl Fn(&mut T, u32)) {
        with_codes!(codes, codes => match *self {
            Self::Shift { by, null, new_null } => update_each(targets, codes, move |target, code| {
                let code = code.wide() as u32;
                put(target, if code == null { new_null } else { code.wrapping_add(by) });
            }),
            Self::Table(ref table) => {
                let table = &table[..];
                update_each(targets, codes, move |target, code| put(target, table[code.wide() as usize]));
            }
        });
    }

    /// From the new code of each old one, null's last. A shift is several times quicker than a table.
    fn of(table: Vec<u32>) -> Self {
        let (&new_null, codes) = table.split_last().expect("it has the code of null");
        let by = codes.first().copied().unwrap_or(0);
        let null = codes.len() as u32;
        if codes.iter().copied().eq(by..by + null) { Self::Shift { by, null, new_null } } else { Self::Table(table) }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct CodedKey {
    pub domain: KeyDomain,
    pub codes: Codes,
    /// If this is false, no cell is null.
    pub has_nulls: bool,
}

impl CodedKey {
    pub fn new<A: Copy>(domain: KeyDomain, values: &[A], code: impl Fn(A) -> u32) -> Self {
        let null = u64::from(domain.len());
        let codes = coded(values, null, move |value| code(value).into());
        Self { has_nulls: with_codes!(&codes, codes => folded(codes, 0, Ord::max).wide() == null), domain, codes }
    }

    pub fn of_integers(integers: &Int64Array) -> Self {
        let values = integers.values();
        let ends = match integers.nulls() {
            None => ends_of(values),
            Some(_) => min(integers).zip(max(integers)).unwrap_or((1, 0)),
        };
        let Some((first, len)) = span(ends.0, ends.1) else { return Self::listing(integers) };
        let (domain, code) = (KeyDomain::Span { first, len }, move |value: i64| value.wrapping_sub(first) as u32);
        let Some(nulls) = integers.nulls() else { return Self::new(domain, values, code) };
        let mut codes = mapped(values, code);
        (!nulls.inner()).set_indices().for_each(|row| codes[row] = len);
        Self::new(domain, &codes, |code| code)
    }

    fn listing(integers: &Int64Array) -> Self {
        let (distinct, numbers) = numbered(integers.values(), integers.nulls());
        Self::of_numbered(KeyDomain::of_integers(distinct), &numbers)
    }

    /// The words and the numbers are as [`numbered`] gives them, but a word may come several times.
    pub fn of_words(words: Vec<&[u8]>, numbers: &[u32]) -> Result<Self> {
        KeyDomain::check_bytes(words.iter().map(|word| word.len()))?;
        Ok(Self::of_numbered(KeyDomain::of_words(words), numbers))
    }

    fn of_numbered((domain, mut ranks): (KeyDomain, Vec<u32>), numbers: &[u32]) -> Self {
        ranks.insert(0, domain.len());
        let ranks = &ranks[..];
        Self::new(domain, numbers, move |number| ranks[number as usize])
    }

    /// A column of these codes, whose own domain has no value that they do not need.
    pub fn pruned(domain: &KeyDomain, codes: &[u32]) -> Self {
        let null = domain.len();
        if let KeyDomain::Span { first, .. } = *domain {
            let (low, end) = folded(codes, (null, 0), move |(low, end), code| {
                (code.min(low), if code == null { 0 } else { code.wrapping_add(1) }.max(end))
            });
            let len = end.saturating_sub(low);
            let first = if len == 0 { 0 } else { first + i64::from(low) };
            return Self::new(KeyDomain::Span { first, len }, codes, move |code| code.wrapping_sub(low).min(len));
        }
        let mut table = vec![0_u32; null as usize + 1];
        for some in codes.chunks(FEW_CODES.max(4 * table.len())) {
            some.iter().for_each(|&code| table[code as usize] = 1);
            if !table[..null as usize].contains(&0) && !domain.could_be_span() {
                return Self::new(domain.clone(), codes, |code| code);
            }
        }
        let used = table[..null as usize].iter().positions(|&is_used| is_used == 1).collect_vec();
        used.iter().zip(0..).for_each(|(&old, new)| table[old] = new);
        let domain = match domain {
            KeyDomain::Integers(_) if used.is_empty() => KeyDomain::Span { first: 0, len: 0 },
            KeyDomain::Integers(all) if let Some((first, len)) = span(all[used[0]], all[used[used.len() - 1]]) => {
                used.iter().for_each(|&old| table[old] = (all[old] - first) as u32);
                KeyDomain::Span { first, len }
            }
            KeyDomain::Integers(all) if used.len() < all.len() => {
                KeyDomain::Integers(used.iter().map(|&old| all[old]).collect())
            }
            KeyDomain::Words(all) if used.len() < all.len() => {
                KeyDomain::Words(Arc::new(used.iter().map(|&old| all.get(old)).collect()))
            }
            whole => whole.clone(),
        };
        table[null as usize] = domain.len();
        let table = &table[..];
        Self::new(domain, codes, move |code| table[code as usize])
    }

    /// The same values, with a domain that is not much longer than the column.
    pub fn tightened(&self) -> Option<Self> {
        let is_loose = self.domain.listed_values() > 2 * self.codes.len();
        is_loose.then(|| Self::pruned(&self.domain, &self.wide_codes()))
    }

    /// The same values, with a domain that is no span.
    pub fn listed(&self) -> Self {
        let KeyDomain::Span { first, len } = self.domain else { return self.clone() };
        let value = |code: u32| (code < len).then(|| first + i64::from(code));
        Self::listing(&self.wide_codes().into_iter().map(value).collect())
    }

    pub fn wide_codes(&self) -> Vec<u32> {
        with_codes!(&self.codes, codes => mapped(codes, |code| code.wide() as u32))
    }

    pub fn get(&self, cell: usize) -> KeyValue<'_> {
        self.domain.get(self.codes.get(cell) as u32)
    }
}

/// The first position in `within` that is not before the one sought. All that are before it come first.
pub(crate) fn partition_point(within: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let Range { mut start, mut end } = within;
    while start < end {
        let middle = start.midpoint(end);
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}
