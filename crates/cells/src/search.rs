//! Finds the cells of a block that meet a request's conditions.
//!
//! A condition is first put to the block's domain, which gives ranges of codes, or rules the block out. Then comes a skip scan.
//! Wherever the earlier keys are constant a key is sorted, so its ranges are found by searching:
//!
//! ```text
//! game   1  1  1  1  2  2  2  2
//! hour  07 08 09 10 07 08 09 10       hour >= 09 is two searches, one in each game
//! ```
//!
//! Once such stretches are too short to be worth a search, the remaining conditions test each cell.

use std::ops::{Bound, Range};
use std::sync::Arc;

use itertools::Itertools;
use silt_core::{Result, Value};
use silt_part::vector::{Code, Codes};
use silt_part::{prefetch, with_codes};

use crate::block::{CellBlock, CellPicks};
use crate::key_column::{KeyDomain, KeyValue, partition_point};
use crate::key_type::KeyCut;
use crate::layout::CellLayout;
use crate::loops::those_passing;
use crate::request::{SliceRequest, ValueSet};

/// Finding a stretch and searching it costs about as much as testing this many cells.
const CELLS_PER_SEARCH: usize = 96;
const MAX_PREFETCHED_CELLS: usize = 4096;

/// Codes, in ranges that are sorted and apart.
type CodeRanges = Vec<Range<u32>>;

struct KeyCondition {
    column: usize,
    has_null: bool,
    /// `None` is no bound.
    ranges: Vec<(Option<KeyCut>, Option<KeyCut>)>,
}

impl KeyCondition {
    fn ranges_in(&self, domain: &KeyDomain) -> impl Iterator<Item = Range<u32>> {
        let null = domain.len();
        let ranges = self.ranges.iter().map(move |(low, high)| {
            low.as_ref().map_or(0, |low| codes_before(low, domain))
                ..high.as_ref().map_or(null, |it| codes_before(it, domain))
        });
        ranges.chain(self.has_null.then_some(null..null + 1)).filter(|codes| !codes.is_empty())
    }

    fn codes_in(&self, domain: &KeyDomain) -> CodeRanges {
        let joined = |low: Range<u32>, high: Range<u32>| {
            if high.start <= low.end { Ok(low.start..low.end.max(high.end)) } else { Err((low, high)) }
        };
        self.ranges_in(domain).sorted_by_key(|codes| codes.start).coalesce(joined).collect()
    }
}

fn codes_before(cut: &KeyCut, domain: &KeyDomain) -> u32 {
    match (domain, cut) {
        (&KeyDomain::Span { first, len }, KeyCut::Integer(cut)) => {
            cut.saturating_sub(first.into()).clamp(0, len.into()) as u32
        }
        (KeyDomain::Integers(all), &KeyCut::Integer(cut)) => all.partition_point(|&it| i128::from(it) < cut) as u32,
        (KeyDomain::Words(all), KeyCut::Word(cut)) => partition_point(0..all.len(), |at| all.get(at) < &cut[..]) as u32,
        _ => unreachable!("a key is of words in every block, or in none"),
    }
}

pub(crate) struct CellSearch {
    /// In the order of the keys.
    conditions: Vec<KeyCondition>,
    /// No cell of an earlier period meets them.
    first_period: Option<i64>,
}

/// The cells that searching has left of one block, and the tests that they have yet to pass.
#[derive(Clone)]
pub(crate) struct FoundCells<'a> {
    pub block: &'a CellBlock,
    ranges: Vec<Range<usize>>,
    /// In each range, the keys before this one are constant.
    sorted_column: usize,
    tests: Vec<(usize, CodeRanges)>,
}

impl CellSearch {
    pub fn new(layout: &CellLayout, request: &SliceRequest) -> Result<Self> {
        layout.check(request)?;
        let condition = |&(key, ref set): &(usize, ValueSet)| {
            let cut = |bound: &Bound<Value>, is_high: bool| match bound {
                Bound::Included(value) => layout.key_type(key).cut(value, is_high).map(Some),
                Bound::Excluded(value) => layout.key_type(key).cut(value, !is_high).map(Some),
                Bound::Unbounded => Ok(None),
            };
            let ranges = set.ranges.iter().map(|(low, high)| Ok((cut(low, false)?, cut(high, true)?)));
            let ranges = ranges.collect::<Result<_>>()?;
            Ok(KeyCondition { column: layout.column_of(key), has_null: set.has_null, ranges })
        };
        let sorted = request.conditions.iter().sorted_by_key(|(key, _)| key);
        let conditions: Vec<_> = sorted.clone().map(condition).collect::<Result<_>>()?;
        let first_period = sorted.zip(&conditions).find_map(|(&(key, _), condition)| match condition.ranges[..] {
            [(Some(KeyCut::Integer(low)), _)] if !condition.has_null => layout.period_of(key, low),
            _ => None,
        });
        Ok(Self { conditions, first_period })
    }

    /// The blocks of a run that may have such cells.
    pub fn blocks_of<'a>(&self, blocks: &'a [Arc<CellBlock>]) -> impl Iterator<Item = &'a CellBlock> {
        let ends_before = |block: &CellBlock, period| block.keys[0].get(block.cells - 1) < KeyValue::Integer(period);
        let first_period = self.first_period.filter(|_| blocks.len() > 1);
        let start = first_period.map_or(0, |period| blocks.partition_point(|block| ends_before(block, period)));
        blocks[start..].iter().map(|block| &**block).filter(|block| self.may_match(block))
    }

    /// Whether the block's domains have values that meet each condition.
    fn may_match(&self, block: &CellBlock) -> bool {
        self.conditions
            .iter()
            .all(|condition| condition.ranges_in(&block.keys[condition.column].domain).next().is_some())
    }

    /// Asks for the keys of a small block that will be searched. Each step of a search would otherwise wait for memory in turn.
    pub fn prefetch(&self, block: &CellBlock) {
        let Some(last) = self.conditions.last().filter(|_| block.cells <= MAX_PREFETCHED_CELLS) else { return };
        for key in &block.keys[..=last.column] {
            with_codes!(&key.codes, codes => prefetch(codes));
        }
    }

    pub fn search<'a>(&self, block: &'a CellBlock) -> FoundCells<'a> {
        let mut found =
            FoundCells { block, ranges: Vec::from_iter(Some(0..block.cells)), sorted_column: 0, tests: Vec::new() };
        for condition in &self.conditions {
            let key = &block.keys[condition.column];
            let wanted = condition.codes_in(&key.domain);
            if !key.has_nulls && wanted.first().is_some_and(|all| all.start == 0 && all.end >= key.domain.len()) {
                continue;
            }
            found.tests.push((condition.column, wanted));
        }
        found.search_while_over(CELLS_PER_SEARCH);
        found
    }
}

impl FoundCells<'_> {
    pub fn cells(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }

    /// Searches in place of testing, for as long as the stretches have so many cells on average.
    fn search_while_over(&mut self, cells: usize) {
        while self.tests.first().map(|test| test.0).is_some_and(|column| self.split_before(column, cells)) {
            let (column, wanted) = self.tests.remove(0);
            self.ranges = with_codes!(&self.block.keys[column].codes, codes => narrowed(codes, &self.ranges, &wanted));
        }
    }

    /// Divides the ranges until this key is sorted in each, unless that leaves them fewer cells than this on average.
    fn split_before(&mut self, column: usize, cells: usize) -> bool {
        let most = self.ranges.len().max(self.cells() / cells);
        for key in &self.block.keys[self.sorted_column..column] {
            let Some(split) = with_codes!(&key.codes, codes => stretches(codes, &self.ranges, most)) else {
                return false;
            };
            self.ranges = split;
            self.sorted_column += 1;
        }
        true
    }

    /// Exactly the cells that meet the conditions, in stretches that differ only in the last key, if those are so long on average.
    pub fn stretches_over(&mut self, cells: usize) -> Option<&[Range<usize>]> {
        self.search_while_over(cells);
        (self.tests.is_empty() && self.split_before(self.block.keys.len() - 1, cells)).then_some(&self.ranges)
    }

    /// Exactly the cells that meet the conditions.
    pub fn into_picks(self) -> CellPicks {
        let test = |picks, (column, wanted): &(usize, CodeRanges)| {
            let key = &self.block.keys[*column];
            CellPicks::Listed(match &wanted[..] {
                &[Range { start, end }] => passing(&key.codes, &picks, |code| code.wrapping_sub(start) < end - start),
                _ if (key.domain.len() as usize) < 64 * picks.len() => {
                    let mut is_wanted = vec![false; key.domain.len() as usize + 1];
                    wanted.iter().for_each(|codes| is_wanted[codes.start as usize..codes.end as usize].fill(true));
                    passing(&key.codes, &picks, |code| is_wanted[code as usize])
                }
                _ => passing(&key.codes, &picks, |code| reaching(wanted, code).is_some_and(|it| it.start <= code)),
            })
        };
        self.tests.iter().fold(CellPicks::Ranges(self.ranges), test)
    }
}

/// The first of the ranges that has this code or a higher one.
fn reaching(wanted: &[Range<u32>], code: u32) -> Option<&Range<u32>> {
    wanted.get(wanted.partition_point(|codes| codes.end <= code))
}

/// The first cell whose code is at least `code`. It looks nearby first, so a short stretch costs little.
fn seek<C: Code>(codes: &[C], within: Range<usize>, code: u32) -> usize {
    let (sorted, code) = (&codes[within.clone()], u64::from(code));
    // A key is often constant in a whole range, and each step of a search would miss the processor's cache.
    if sorted.last().is_none_or(|last| last.wide() < code) {
        return within.end;
    }
    let mut reach = 32;
    while sorted.get(reach).is_some_and(|it| it.wide() < code) {
        reach *= 8;
    }
    within.start + sorted[..reach.min(sorted.len())].partition_point(|it| it.wide() < code)
}

fn stretches<C: Code>(codes: &[C], ranges: &[Range<usize>], most: usize) -> Option<Vec<Range<usize>>> {
    let mut stretches = Vec::new();
    for mut rest in ranges.iter().cloned() {
        while !rest.is_empty() {
            if stretches.len() == most {
                return None;
            }
            let end = seek(codes, rest.clone(), codes[rest.start].wide() as u32 + 1);
            stretches.push(rest.start..end);
            rest.start = end;
        }
    }
    Some(stretches)
}

/// The codes must be sorted within each range.
fn narrowed<C: Code>(codes: &[C], ranges: &[Range<usize>], wanted: &[Range<u32>]) -> Vec<Range<usize>> {
    let mut narrowed = Vec::new();
    for mut rest in ranges.iter().cloned() {
        while !rest.is_empty()
            && let Some(next) = reaching(wanted, codes[rest.start].wide() as u32)
        {
            let start = seek(codes, rest.clone(), next.start);
            rest.start = seek(codes, start..rest.end, next.end);
            narrowed.extend((start < rest.start).then_some(start..rest.start));
        }
    }
    narrowed
}

fn passing(codes: &Codes, picks: &CellPicks, passes: impl Fn(u32) -> bool) -> Vec<u32> {
    with_codes!(codes, codes => {
        let tested = |cell: usize| (cell as u32, passes(codes[cell].wide() as u32));
        match picks {
            CellPicks::Ranges(ranges) => those_passing(picks.len(), ranges.iter().cloned().flatten().map(tested)),
            CellPicks::Listed(cells) => those_passing(cells.len(), cells.iter().map(|&cell| tested(cell as usize))),
        }
    })
}
