//! Aggregation in an array, with no hashing.
//!
//! A row's *bucket* is its index in the array. It is a mixed-radix number, made from the row's ordinal in each [group
//! key](super::group_key):
//!
//! ```text
//! GROUP BY country, upper(platform)
//!
//! bucket = platform's ordinal × 64 + country's ordinal    sums[bucket] += amount
//! ```
//!
//! The grouping expressions are evaluated only at the end, once for each bucket that got a row. An array is used until
//! a block comes whose values its keys have no room for, or whose sums might overflow.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::{Itertools, izip};
use silt_part::vector::Codes;

use super::accumulator::ArrayAccumulator;
use super::block_totals::{BlockTotals, Digit, MAX_CELLS};
use super::chain::FilteredBlock;
use super::formula::{Frame, retain, truths};
use super::group_key::GroupKey;
use super::grouping::{AggregateCall, Grouping};
use super::mask::SelectionMask;
use super::occupancy::{Occupancy, RowBuckets};
use super::packed_rows;

/// A frame's rows, buckets and values all stay in the processor's first cache.
const FRAME_ROWS: usize = 2048;
/// An addition must wait for the previous one to the same bucket. So when there are few groups, each has this many
/// buckets, which successive rows use in rotation.
const LANES: usize = 4;
const MAX_GROUPS_IN_LANES: usize = 128;
/// Up to this many counts cost no more than bits would.
const MAX_FREE_COUNTS: usize = 1 << 12;
const UNSEEN: u32 = u32::MAX;

pub struct GroupArray {
    grouping: Arc<Grouping>,
    /// Each key with its stride: the distance between the buckets of two successive ordinals.
    keys: Vec<(GroupKey, u32)>,
    lanes: usize,
    occupancy: Occupancy,
    /// The accumulator of each aggregate call.
    columns: Vec<CallAccumulator>,
    /// For each call, the one that its totals will be derived from, if it is to take no rows itself.
    bases: Vec<Option<usize>>,
    /// For DataFusion's accumulators, if there are any: each bucket's group, and how many have been numbered.
    numbers: Vec<u32>,
    numbered: usize,
    /// The memory of the last frame's rows and buckets.
    spare_rows: Vec<u32>,
    spare_buckets: Vec<u32>,
    block_totals: BlockTotals,
}

enum CallAccumulator {
    Native(ArrayAccumulator),
    DataFusion(Box<dyn GroupsAccumulator>),
}

/// How a key's part of a bucket's number follows from a cell's digits.
struct KeyInCells {
    digit: usize,
    /// The digit that is zero where the key is null, if it ever is.
    validity: Option<usize>,
    ordinals: Vec<u32>,
    stride: u32,
}

/// What an aggregate call takes from a cell.
struct CallInCells {
    call: usize,
    measure: Option<usize>,
    /// The digit that is zero in the rows that it leaves out, if there are any.
    filter: Option<usize>,
    /// Whether those rows count all the same, as zeros.
    is_zero_otherwise: bool,
    places: u8,
}

impl GroupArray {
    /// How many buckets these keys need, before each is multiplied into lanes.
    pub fn buckets(keys: &[GroupKey]) -> usize {
        keys.iter().fold(1, |buckets, key| buckets.saturating_mul(key.radix as usize))
    }

    /// Makes an array that will admit this block, provided that its keys do.
    pub fn new(grouping: Arc<Grouping>, keys: Vec<GroupKey>, block: &FilteredBlock) -> Result<Self> {
        let groups = Self::buckets(&keys);
        let lanes = if (2..=MAX_GROUPS_IN_LANES).contains(&groups) { LANES } else { 1 };
        let buckets = groups * lanes;
        let column = |call: &AggregateCall| {
            let accumulator = call
                .kernel
                .as_ref()
                .and_then(|kernel| ArrayAccumulator::new(kernel, buckets, &block.vectors, block.count()));
            accumulator.map_or_else(
                || call.function.create_groups_accumulator().map(CallAccumulator::DataFusion),
                |it| Ok(CallAccumulator::Native(it)),
            )
        };
        let columns: Vec<_> = grouping.calls.iter().map(column).try_collect()?;
        let is_native = |index: usize| matches!(columns[index], CallAccumulator::Native(_));
        let base =
            |(index, call): (usize, &AggregateCall)| call.derived_from.filter(|&it| is_native(it) && is_native(index));
        let bases = grouping.calls.iter().enumerate().map(base).collect();
        let has_fallback = columns.iter().any(|column| matches!(column, CallAccumulator::DataFusion(_)));
        // The key with the most values varies fastest, so that groups are emitted in the long stretches that make them
        // cheap to [merge](super::merge).
        let mut keys = keys.into_iter().map(|key| (key, 0)).collect_vec();
        let mut stride = buckets as u32;
        for (key, own_stride) in keys.iter_mut().sorted_by_key(|(key, _)| key.radix) {
            stride /= key.radix;
            *own_stride = stride;
        }
        let numbers = vec![UNSEEN; if has_fallback { groups } else { 0 }];
        let needs_counts = |call: &AggregateCall| {
            call.derived_from.is_some() || call.kernel.as_ref().is_some_and(|kernel| kernel.needs_counts())
        };
        let occupancy = match buckets <= MAX_FREE_COUNTS || grouping.calls.iter().any(needs_counts) {
            true => Occupancy::Counts(vec![0; buckets]),
            false => Occupancy::Bits(vec![0; buckets.div_ceil(64)]),
        };
        Ok(Self {
            grouping,
            keys,
            lanes,
            occupancy,
            columns,
            bases,
            numbers,
            numbered: 0,
            spare_rows: Vec::new(),
            spare_buckets: Vec::new(),
            block_totals: BlockTotals::default(),
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = &GroupKey> {
        self.keys.iter().map(|(key, _)| key)
    }

    /// Prepares for this block. Returns false if the array cannot take it.
    pub fn admit(&mut self, block: &FilteredBlock) -> bool {
        self.keys.iter_mut().all(|(key, _)| key.admit(&block.vectors))
            && self.columns.iter_mut().all(|column| match column {
                CallAccumulator::Native(accumulator) => accumulator.admit(&block.vectors, block.count()),
                CallAccumulator::DataFusion(_) => true,
            })
    }

    /// Takes the block that it has just admitted.
    pub fn add(&mut self, mut block: FilteredBlock) -> Result<()> {
        // Clipping only narrows a vector's bounds, so what was admitted stays so. It takes rows out of their order, which some of
        // DataFusion's accumulators would show.
        if self.numbers.is_empty()
            && let Some(outliers) = block.clip()
        {
            self.add_rows(outliers)?;
        }
        self.add_rows(block)
    }

    fn add_rows(&mut self, mut block: FilteredBlock) -> Result<()> {
        let grouping = self.grouping.clone();
        let passing = |(call, column): (&AggregateCall, &CallAccumulator)| match (call.kernel_filter(), column) {
            (Some((Some(code_filter), predicate)), CallAccumulator::Native(_)) => block.passing(predicate, code_filter),
            _ => None,
        };
        let masks = grouping.calls.iter().zip(&self.columns).map(passing).collect_vec();
        if self.add_by_cells(&mut block, &masks).or_else(|| self.add_packed(&block)).is_some() {
            return Ok(());
        }
        while let Some(mut frame) = block.next_frame(FRAME_ROWS, &mut self.spare_rows)? {
            let buckets = self.buckets_of(&frame);
            let numbers = if self.numbers.is_empty() { Vec::new() } else { self.number(&buckets, frame.len()) };
            // Other accumulators may copy the counts as they were before this frame, so the one that also updates them
            // goes last.
            let mut counter = None;
            for (call, column, mask, base) in izip!(&grouping.calls, &mut self.columns, &masks, &self.bases) {
                match column {
                    CallAccumulator::Native(_) if base.is_some() => {}
                    CallAccumulator::Native(accumulator)
                        if call.case.as_ref().is_some_and(|it| it.is_zero_otherwise) =>
                    {
                        let passing = passing_rows(call, mask.as_ref(), &frame)?.expect("a case has a condition");
                        let (picks, nulls) = split_off_nulls(call, passing, &frame);
                        accumulator.add_or_zero(&frame, &buckets, &picks, &nulls, &self.occupancy);
                    }
                    CallAccumulator::Native(accumulator) => match taken(call, mask.as_ref(), &frame)? {
                        None if counter.is_none() && accumulator.can_count() => counter = Some(accumulator),
                        picks => accumulator.add(&frame, &buckets, picks.as_deref(), &self.occupancy),
                    },
                    CallAccumulator::DataFusion(fallback) => {
                        call.accumulate(&mut **fallback, &frame, &numbers, self.numbered)?
                    }
                }
            }
            match (counter, &mut self.occupancy) {
                (Some(accumulator), Occupancy::Counts(counts)) => accumulator.combine(&frame, &buckets, Some(counts)),
                (counter, occupancy) => {
                    counter.into_iter().for_each(|accumulator| accumulator.combine(&frame, &buckets, None));
                    occupancy.add(&buckets, frame.len());
                }
            }
            self.spare_rows = frame.rows.swap_remove(0);
            if let RowBuckets::Each(buckets) = buckets {
                self.spare_buckets = buckets;
            }
        }
        Ok(())
    }

    /// Takes a whole block by its [totals](super::block_totals). Returns `None`, and has taken nothing, if that cannot be
    /// done or would not pay. `masks` has the rows that pass each call's filter, if the codes could tell.
    fn add_by_cells(&mut self, block: &mut FilteredBlock, masks: &[Option<SelectionMask>]) -> Option<()> {
        let joins = BlockTotals::suits(block, 1).then(|| block.direct_joins())??;
        let mut digits = Vec::new();
        let keys = self.keys.iter().map(|(key, stride)| key_in_cells(key, *stride, block, &joins, &mut digits));
        let keys: Vec<_> = keys.collect::<Option<_>>()?;

        let (mut calls, mut measures) = (Vec::new(), Vec::new());
        for (index, call) in self.grouping.calls.iter().enumerate().filter(|(index, _)| self.bases[*index].is_none()) {
            let CallAccumulator::Native(accumulator) = &self.columns[index] else { return None };
            let is_zero_otherwise = call.case.as_ref().is_some_and(|case| case.is_zero_otherwise);
            let mut taken = if call.kernel_filter().is_some() { Some(masks[index].clone()?) } else { None };
            for input in call.kernel_inputs() {
                match block.vectors[input.vector].nulls() {
                    _ if input.table != 0 => return None,
                    Some(_) if is_zero_otherwise => return None,
                    Some(valid) => taken.get_or_insert_with(|| block.mask.clone()).keep_valid(valid),
                    None => {}
                }
            }
            let needs = accumulator.needs_of(block)?;
            let filter = match taken.filter(|taken| taken.count() < block.count()) {
                Some(taken) => Some(push_mask(&mut digits, &taken, block)?),
                None => None,
            };
            let measure = needs.measure.is_some().then_some(measures.len());
            measures.extend(needs.measure);
            calls.push(CallInCells { call: index, measure, filter, is_zero_otherwise, places: needs.places });
        }

        block.keep_matched();
        self.block_totals.add_up(block, &digits, measures);
        self.take_cells(&digits, &keys, &calls);
        Some(())
    }

    /// Takes a whole block as [packed rows](packed_rows), if every call takes every row. Otherwise as [`Self::add_by_cells`].
    fn add_packed(&mut self, block: &FilteredBlock) -> Option<()> {
        // An array with lanes has so few groups that its rows would wait for each other.
        block.direct_joins().filter(|joins| joins.is_empty() && self.lanes == 1 && !self.keys.is_empty())?;
        let mut accumulators = Vec::new();
        for (call, column, _) in izip!(&self.grouping.calls, &mut self.columns, &self.bases).filter(|it| it.2.is_none())
        {
            let has_nulls = call.kernel_inputs().iter().any(|input| block.vectors[input.vector].nulls().is_some());
            match column {
                CallAccumulator::Native(own) if call.kernel_filter().is_none() && !has_nulls => accumulators.push(own),
                _ => return None,
            }
        }
        packed_rows::add(block, &self.keys, accumulators, &mut self.occupancy)
    }

    fn take_cells(&mut self, digits: &[Digit], keys: &[KeyInCells], calls: &[CallInCells]) {
        for call in calls.iter().filter(|call| call.filter.is_some() && !call.is_zero_otherwise) {
            self.columns[call.call].as_native().count_apart(&self.occupancy);
        }
        let mut codes = vec![0; digits.len()];
        for (cell, rows) in self.block_totals.occupied() {
            let mut rest = cell as u32;
            for (code, digit) in codes.iter_mut().zip(digits) {
                *code = (rest % digit.radix as u32) as usize;
                rest /= digit.radix as u32;
            }
            let is_set = |digit: Option<usize>| digit.is_none_or(|digit| codes[digit] == 1);
            let valid_keys = keys.iter().filter(|key| is_set(key.validity));
            let bucket: u32 = valid_keys.map(|key| key.ordinals[codes[key.digit]] * key.stride).sum();
            for call in calls {
                let accumulator = self.columns[call.call].as_native();
                if is_set(call.filter) {
                    let total = call.measure.map(|measure| self.block_totals.total(measure, cell));
                    accumulator.add_total(bucket as usize, rows, total, call.places);
                } else if call.is_zero_otherwise {
                    accumulator.add_total(bucket as usize, rows, None, 0);
                }
            }
            self.occupancy.add(&RowBuckets::All(bucket), rows as usize);
        }
    }

    fn buckets_of(&mut self, frame: &Frame) -> RowBuckets {
        let mut shared = 0;
        let mut varying = Vec::new();
        for (key, stride) in &self.keys {
            match key.constant(frame) {
                Some(value) => shared += value * stride,
                None => varying.push((key, *stride)),
            }
        }
        if varying.is_empty() {
            return RowBuckets::All(shared);
        }
        let last_lane = self.lanes as u32 - 1;
        let mut buckets = std::mem::take(&mut self.spare_buckets);
        buckets.clear();
        buckets.extend((0..frame.len() as u32).map(|row| shared + (row & last_lane)));
        varying.into_iter().for_each(|(key, stride)| key.add_to(&mut buckets, stride, frame));
        RowBuckets::Each(buckets)
    }

    fn number(&mut self, buckets: &RowBuckets, rows: usize) -> Vec<usize> {
        let mut number = |bucket: u32| {
            let number = &mut self.numbers[bucket as usize >> self.lanes.trailing_zeros()];
            if *number == UNSEEN {
                *number = self.numbered as u32;
                self.numbered += 1;
            }
            *number as usize
        };
        match buckets {
            &RowBuckets::All(bucket) => vec![number(bucket); rows],
            RowBuckets::Each(buckets) => buckets.iter().map(|&bucket| number(bucket)).collect(),
        }
    }

    pub fn finish(self) -> Result<FinishedArray> {
        let size_bytes = self.size_bytes();
        let Self { grouping, keys, lanes, occupancy, mut columns, bases, numbers, .. } = self;
        let (occupied, counts) = occupancy.into_occupied(lanes);
        for (index, base) in bases.into_iter().enumerate().filter_map(|(index, base)| Some((index, base?))) {
            if let (CallAccumulator::Native(own), CallAccumulator::Native(base)) = (&columns[index], &columns[base]) {
                columns[index] = CallAccumulator::Native(own.derived_from(base, &counts));
            }
        }
        let states = columns.into_iter().map(|column| match column {
            CallAccumulator::Native(accumulator) => Ok(CallStates::Native(accumulator)),
            CallAccumulator::DataFusion(_) if occupied.is_empty() => Ok(CallStates::Numbered(Vec::new())),
            CallAccumulator::DataFusion(mut accumulator) => accumulator.state(EmitTo::All).map(CallStates::Numbered),
        });
        let states = states.try_collect()?;
        let size_bytes = size_bytes + size_of_val(&occupied[..]);
        Ok(FinishedArray { grouping, keys, lanes, occupied, counts, states, numbers, size_bytes })
    }

    pub fn size_bytes(&self) -> usize {
        let columns = self.columns.iter().map(|column| match column {
            CallAccumulator::Native(accumulator) => accumulator.size_bytes(),
            CallAccumulator::DataFusion(accumulator) => accumulator.size(),
        });
        let parts = columns.chain(self.keys().map(GroupKey::size_bytes));
        self.occupancy.size_bytes() + size_of_val(&self.numbers[..]) + parts.sum::<usize>()
    }
}

impl CallAccumulator {
    fn as_native(&mut self) -> &mut ArrayAccumulator {
        let Self::Native(accumulator) = self else { unreachable!("only native accumulators take cells") };
        accumulator
    }
}

/// Adds the digits that tell a key's ordinal. Returns `None` if it has none that are worth having.
fn key_in_cells(
    key: &GroupKey,
    stride: u32,
    block: &FilteredBlock,
    joins: &[(Codes, u32)],
    digits: &mut Vec<Digit>,
) -> Option<KeyInCells> {
    let vector = &block.vectors[key.column().vector];
    let through = key.column().table.checked_sub(1).map(|join| joins[join].clone());
    let validity = match vector.nulls() {
        Some(_) if through.is_some() => return None,
        Some(nulls) => {
            let mut valid = block.mask.clone();
            valid.keep_valid(nulls);
            if valid.count() < block.count() { Some(push_mask(digits, &valid, block)?) } else { None }
        }
        None => None,
    };
    let (codes, ordinals) = key.codes_of(vector, MAX_CELLS, block.count())?;
    let digit = push_digit(digits, Digit { codes, through, radix: ordinals.len() }, block)?;
    Some(KeyInCells { digit, validity, ordinals, stride })
}

fn push_mask(digits: &mut Vec<Digit>, mask: &SelectionMask, block: &FilteredBlock) -> Option<usize> {
    push_digit(digits, Digit { codes: mask.to_codes(), through: None, radix: 2 }, block)
}

/// Returns the digit's index, or `None` if it makes more cells than the block is worth.
fn push_digit(digits: &mut Vec<Digit>, digit: Digit, block: &FilteredBlock) -> Option<usize> {
    digits.push(digit);
    BlockTotals::suits(block, digits.iter().map(|digit| digit.radix).product()).then(|| digits.len() - 1)
}

/// An array that takes no more rows. Its groups can be read in any order, each by its first bucket.
pub struct FinishedArray {
    grouping: Arc<Grouping>,
    keys: Vec<(GroupKey, u32)>,
    lanes: usize,
    occupied: Vec<u32>,
    counts: Vec<i64>,
    states: Vec<CallStates>,
    numbers: Vec<u32>,
    size_bytes: usize,
}

enum CallStates {
    Native(ArrayAccumulator),
    /// The states of one of DataFusion's accumulators, by the groups' numbers.
    Numbered(Vec<ArrayRef>),
}

impl FinishedArray {
    /// The first bucket of each group that has rows, in ascending order.
    pub fn occupied(&self) -> &[u32] {
        &self.occupied
    }

    pub fn has_unique_keys(&self) -> bool {
        self.grouping.is_one_to_one
    }

    /// The keys and then the partial states of these groups.
    pub fn columns(&self, firsts: &[u32]) -> Result<Vec<ArrayRef>> {
        let values = |(key, stride): &(GroupKey, u32)| match self.keys.len() == 1 && *stride == 1 {
            true => key.values(firsts.to_vec()),
            false => key.values(ordinals_in(firsts, *stride, key.radix)),
        };
        let mut arrays = self.grouping.keys.evaluate_on(self.keys.iter().map(values).try_collect()?, firsts.len())?;
        for states in &self.states {
            arrays.extend(self.states_of(states, firsts)?);
        }
        Ok(arrays)
    }

    /// One of the [columns](Self::columns), which must not be a key.
    pub fn state_column(&self, column: usize, firsts: &[u32]) -> Result<ArrayRef> {
        let (states, index) = self.states_with(column)?;
        Ok(self.states_of(states, firsts)?.swap_remove(index))
    }

    /// For each bucket, an integer that is ordered as its value in such a column is, if the array has those.
    pub fn ordered_totals(&self, column: usize) -> Option<&[i64]> {
        match self.states_with(column).ok()? {
            (CallStates::Native(accumulator), 0) if self.lanes == 1 => accumulator.ordered_totals(&self.counts),
            _ => None,
        }
    }

    /// The states that a column is among, and its place there.
    fn states_with(&self, column: usize) -> Result<(&CallStates, usize)> {
        let mut index = column - self.grouping.keys.expressions().len();
        for (call, states) in self.grouping.calls.iter().zip(&self.states) {
            match index.checked_sub(call.function.state_fields()?.len()) {
                Some(later) => index = later,
                None => return Ok((states, index)),
            }
        }
        unreachable!("the aggregate has no column {column}")
    }

    fn states_of(&self, states: &CallStates, firsts: &[u32]) -> Result<Vec<ArrayRef>> {
        match states {
            CallStates::Native(accumulator) => accumulator.state(firsts, self.lanes, &self.counts),
            CallStates::Numbered(states) => {
                let numbers = firsts.iter().map(|&first| self.numbers[first as usize / self.lanes]);
                Ok(take_arrays(states, &UInt32Array::from_iter_values(numbers), None)?)
            }
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

/// `bucket / stride % radix` for each bucket. Where they ascend, it seldom has to divide.
fn ordinals_in(buckets: &[u32], stride: u32, radix: u32) -> Vec<u32> {
    // Each of these buckets has the ordinal of the first, or with a stride of one, one more than the last.
    let (mut stretch, mut first) = (0..0, 0);
    let ordinal = |&bucket: &u32| {
        if !stretch.contains(&bucket) {
            let length = if stride == 1 { radix } else { stride };
            let start = bucket - bucket % length;
            (stretch, first) = (start..start + length, start / stride % radix);
        }
        if stride == 1 { bucket - stretch.start } else { first }
    };
    buckets.iter().map(ordinal).collect()
}

/// The places of the frame's rows that pass a call's filter and have no null argument, unless all are sure to.
fn taken(call: &AggregateCall, passing: Option<&SelectionMask>, frame: &Frame) -> Result<Option<Vec<u32>>> {
    let mut picks = passing_rows(call, passing, frame)?;
    for (vector, rows) in call.kernel_inputs().iter().map(|&input| frame.column(input)) {
        if let Some(nulls) = vector.nulls() {
            let candidates = picks.unwrap_or_else(|| (0..frame.len() as u32).collect());
            picks = Some(retain(candidates, |pick| nulls.is_valid(rows[pick] as usize)));
        }
    }
    Ok(picks)
}

/// The places of the frame's rows that pass a call's filter, if it has one. `passing` is the filter's answer for the whole
/// block, if its codes could give that.
fn passing_rows(call: &AggregateCall, passing: Option<&SelectionMask>, frame: &Frame) -> Result<Option<Vec<u32>>> {
    Ok(match (passing, call.kernel_filter()) {
        (Some(mask), _) => Some(retain((0..frame.len() as u32).collect(), |pick| mask.contains(frame.rows[0][pick]))),
        (None, Some((_, predicate))) => Some(truths(&predicate.evaluate(frame)?[0]).set_indices_u32().collect()),
        (None, None) => None,
    })
}

/// Divides these places into those where the call's value is not null, and those where it is.
fn split_off_nulls(call: &AggregateCall, picks: Vec<u32>, frame: &Frame) -> (Vec<u32>, Vec<u32>) {
    let inputs = || call.kernel_inputs().iter().map(|&input| frame.column(input));
    if inputs().all(|(vector, _)| vector.nulls().is_none()) {
        return (picks, Vec::new());
    }
    picks.into_iter().partition(|&pick| inputs().all(|(vector, rows)| !vector.is_null(rows[pick as usize] as usize)))
}
