//! Groups in an array, found without hashing.
//!
//! A row's [digits](super::digit) are the digits of one number, its slot. Keys are evaluated only at the end, once for
//! each slot that got a row:
//!
//! ```text
//! GROUP BY country, upper(platform)     slot = country's digit × 8 + platform's digit     sums[slot] += amount
//! ```
//!
//! A table lasts for as many blocks as it can admit.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::{Itertools, izip};

use super::chain::Sifted;
use super::digit::Digit;
use super::formula::{Frame, retain, truths};
use super::grouping::{Call, Grouping};
use super::mask::Mask;
use super::tally::{Slots, Tally};

/// A frame's rows, slots and values all stay in the processor's first cache.
const FRAME_ROWS: usize = 2048;
/// Adding to a cell must wait for the last addition to it. So each of a few groups has several, which rows take in turn.
const LANES: usize = 4;
const MOST_GROUPS_IN_LANES: usize = 128;
const UNSEEN: u32 = u32::MAX;

pub struct Table {
    grouping: Arc<Grouping>,
    /// Each with the slots between two of its values.
    digits: Vec<(Digit, u32)>,
    lanes: usize,
    /// The rows in each slot.
    counts: Vec<i64>,
    /// One for each call.
    columns: Vec<Column>,
    /// For DataFusion's accumulators, if there are any: each slot's group, and how many have been numbered.
    numbers: Vec<u32>,
    numbered: usize,
    /// The memory of the last frame's rows and slots.
    spare_rows: Vec<u32>,
    spare_slots: Vec<u32>,
}

enum Column {
    Ours(Tally),
    Theirs(Box<dyn GroupsAccumulator>),
}

impl Table {
    /// How many slots these digits make.
    pub fn slots(digits: &[Digit]) -> usize {
        digits.iter().fold(1, |slots, digit| slots.saturating_mul(digit.radix as usize))
    }

    /// One that will admit this block, if its digits do.
    pub fn new(grouping: Arc<Grouping>, digits: Vec<Digit>, block: &Sifted) -> Result<Self> {
        let groups = Self::slots(&digits);
        let lanes = if (2..=MOST_GROUPS_IN_LANES).contains(&groups) { LANES } else { 1 };
        let slots = groups * lanes;
        let column = |call: &Call| {
            let tally =
                call.kernel.as_ref().and_then(|kernel| Tally::new(kernel, slots, &block.vectors, block.count()));
            tally.map_or_else(
                || call.function.create_groups_accumulator().map(Column::Theirs),
                |it| Ok(Column::Ours(it)),
            )
        };
        let columns: Vec<_> = grouping.calls.iter().map(column).try_collect()?;
        let has_theirs = columns.iter().any(|column| matches!(column, Column::Theirs(_)));
        let mut place = slots as u32;
        let digits = digits.into_iter().map(|digit| {
            place /= digit.radix;
            (digit, place)
        });
        let (digits, numbers) = (digits.collect(), vec![UNSEEN; if has_theirs { groups } else { 0 }]);
        let (spare_rows, spare_slots) = Default::default();
        Ok(Self {
            grouping,
            digits,
            lanes,
            counts: vec![0; slots],
            columns,
            numbers,
            numbered: 0,
            spare_rows,
            spare_slots,
        })
    }

    pub fn digits(&self) -> impl Iterator<Item = &Digit> {
        self.digits.iter().map(|(digit, _)| digit)
    }

    /// Gets ready for this block, if it can take it.
    pub fn admit(&mut self, block: &Sifted) -> bool {
        self.digits.iter_mut().all(|(digit, _)| digit.admit(&block.vectors))
            && self.columns.iter_mut().all(|column| match column {
                Column::Ours(tally) => tally.admit(&block.vectors, block.count()),
                Column::Theirs(_) => true,
            })
    }

    /// Takes the block that it has just admitted.
    pub fn add(&mut self, mut block: Sifted) -> Result<()> {
        let grouping = self.grouping.clone();
        let passing = |(call, column): (&Call, &Column)| match (&call.filter, column) {
            (Some((Some(sieve), predicate)), Column::Ours(_)) => block.passing(predicate, sieve),
            _ => None,
        };
        let masks = grouping.calls.iter().zip(&self.columns).map(passing).collect_vec();
        while let Some(mut frame) = block.next_frame(FRAME_ROWS, &mut self.spare_rows)? {
            let slots = self.slots_of(&frame);
            let numbers = if self.numbers.is_empty() { Vec::new() } else { self.number(&slots, frame.len()) };
            // The others may copy the counts, so the one that also counts the frame goes last.
            let mut counter = None;
            for (call, column, mask) in izip!(&grouping.calls, &mut self.columns, &masks) {
                match column {
                    Column::Ours(tally) => match taken(call, mask.as_ref(), &frame)? {
                        None if counter.is_none() && tally.can_count() => counter = Some(tally),
                        picks => tally.add(&frame, &slots, picks.as_deref(), &self.counts),
                    },
                    Column::Theirs(theirs) => call.accumulate(&mut **theirs, &frame, &numbers, self.numbered)?,
                }
            }
            match counter {
                Some(tally) => tally.combine(&frame, &slots, Some(&mut self.counts)),
                None => slots.count(frame.len(), &mut self.counts),
            }
            self.spare_rows = frame.rows.swap_remove(0);
            if let Slots::Each(slots) = slots {
                self.spare_slots = slots;
            }
        }
        Ok(())
    }

    fn slots_of(&mut self, frame: &Frame) -> Slots {
        let (mut shared, mut varying) = (0, Vec::new());
        for (digit, place) in &self.digits {
            match digit.constant(frame) {
                Some(value) => shared += value * place,
                None => varying.push((digit, *place)),
            }
        }
        if varying.is_empty() {
            return Slots::All(shared);
        }
        let last_lane = self.lanes as u32 - 1;
        let mut slots = std::mem::take(&mut self.spare_slots);
        slots.clear();
        slots.extend((0..frame.len() as u32).map(|row| shared + (row & last_lane)));
        varying.into_iter().for_each(|(digit, place)| digit.add_to(&mut slots, place, frame));
        Slots::Each(slots)
    }

    fn number(&mut self, slots: &Slots, rows: usize) -> Vec<usize> {
        let mut number = |slot: u32| {
            let number = &mut self.numbers[slot as usize >> self.lanes.trailing_zeros()];
            if *number == UNSEEN {
                *number = self.numbered as u32;
                self.numbered += 1;
            }
            *number as usize
        };
        match slots {
            &Slots::All(slot) => vec![number(slot); rows],
            Slots::Each(slots) => slots.iter().map(|&slot| number(slot)).collect(),
        }
    }

    /// The keys and then the partial states of each slot that has rows, in pieces of up to so many.
    pub fn finish(mut self, most_rows: usize) -> Result<Vec<Vec<ArrayRef>>> {
        let (lanes, counts) = (self.lanes, &self.counts);
        let firsts = match lanes {
            1 => retain((0..counts.len() as u32).collect(), |slot| counts[slot] > 0),
            _ => retain((0..counts.len() as u32).step_by(lanes).collect(), |first| {
                counts[first..][..lanes] != [0; LANES]
            }),
        };
        let theirs = self.columns.iter_mut().map(|column| match column {
            Column::Theirs(accumulator) if !firsts.is_empty() => accumulator.state(EmitTo::All),
            _ => Ok(Vec::new()),
        });
        let theirs: Vec<_> = theirs.try_collect()?;
        let piece = |firsts: &[u32]| {
            let values = |(digit, place): &(Digit, u32)| match digit.radix as usize == self.counts.len() {
                true => digit.values(firsts.to_vec()),
                false => digit.values(firsts.iter().map(|first| first / place % digit.radix).collect()),
            };
            let mut arrays =
                self.grouping.keys.evaluate_on(self.digits.iter().map(values).try_collect()?, firsts.len())?;
            for (column, states) in self.columns.iter().zip(&theirs) {
                arrays.extend(match column {
                    Column::Ours(tally) => tally.state(firsts, self.lanes, &self.counts)?,
                    Column::Theirs(_) => {
                        let numbers = firsts.iter().map(|&first| self.numbers[first as usize / self.lanes]);
                        take_arrays(states, &UInt32Array::from_iter_values(numbers), None)?
                    }
                });
            }
            Ok(arrays)
        };
        firsts.chunks(most_rows).map(piece).collect()
    }

    pub fn size_bytes(&self) -> usize {
        let columns = self.columns.iter().map(|column| match column {
            Column::Ours(tally) => tally.size_bytes(),
            Column::Theirs(accumulator) => accumulator.size(),
        });
        let parts = columns.chain(self.digits().map(Digit::size_bytes));
        size_of_val(&self.counts[..]) + size_of_val(&self.numbers[..]) + parts.sum::<usize>()
    }
}

/// The places of the frame's rows that pass a call's `FILTER` and have no null argument, unless all are sure to.
/// `passing` is the filter's answer for the whole block, if its codes could give that.
fn taken(call: &Call, passing: Option<&Mask>, frame: &Frame) -> Result<Option<Vec<u32>>> {
    let all = || Vec::from_iter(0..frame.len() as u32);
    let mut picks = match (passing, &call.filter) {
        (Some(mask), _) => Some(retain(all(), |pick| mask.contains(frame.rows[0][pick]))),
        (None, Some((_, predicate))) => Some(truths(&predicate.evaluate(frame)?[0]).set_indices_u32().collect()),
        (None, None) => None,
    };
    for (vector, rows) in call.arguments.inputs.iter().map(|&input| frame.column(input)) {
        if let Some(nulls) = vector.nulls() {
            picks = Some(retain(picks.unwrap_or_else(all), |pick| nulls.is_valid(rows[pick] as usize)));
        }
    }
    Ok(picks)
}
