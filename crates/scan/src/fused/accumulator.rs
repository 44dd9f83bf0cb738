//! Accumulators for `count`, `sum`, `avg`, `min` and `max` of a [`Term`], with one 64-bit total for each bucket.
//!
//! A sum is not checked for overflow row by row. Before each block, the accumulator sets aside the most that the block
//! could add to one total. When there is no room left for that, it refuses the block, and the caller emits the totals
//! and starts a new array.
//!
//! The totals of a [`PlainTerm`] are held at the greatest scale of any block so far.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt64Array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use silt_part::Vector;
use silt_sql::functions::bitmaps::{BITMAP_BIT, bit_of};
use silt_sql::types::NUMERIC;

use super::block_totals::{NarrowTerm, Reduction};
use super::chain::FilteredBlock;
use super::formula::{Frame, FrameFormula};
use super::occupancy::{Occupancy, RowBuckets};
use super::plain_term::{PlainTerm, Scales};
use super::strip::{Strip, scatter};
use super::term::{Linear, Term, array_of, digits_of};

const MAX_ROOM: u64 = i64::MAX as u64;

/// An aggregate function that we can compute ourselves.
pub struct AggregateKernel {
    operation: AggregateOperation,
    argument: KernelArgument,
    /// The type of its partial state.
    state: DataType,
}

enum KernelArgument {
    Fixed(Term),
    Plain(PlainTerm),
}

#[derive(Clone, Copy, PartialEq)]
enum AggregateOperation {
    Count,
    Sum,
    Average,
    Min,
    Max,
    /// One word of the bitmap of its values.
    Bits,
}

impl AggregateKernel {
    /// Whether its state includes the number of its rows.
    pub fn needs_counts(&self) -> bool {
        matches!(self.operation, AggregateOperation::Count | AggregateOperation::Average)
    }

    /// What it adds up, if it is a sum or an average of a linear function of one column.
    pub fn linear_sum(&self) -> Option<Linear> {
        let adds = matches!(self.operation, AggregateOperation::Sum | AggregateOperation::Average);
        let KernelArgument::Fixed(term) = &self.argument else { return None };
        term.as_linear().filter(|linear| adds && linear.column.is_some())
    }

    pub fn read(function: &AggregateFunctionExpr, arguments: &FrameFormula) -> Option<Self> {
        let [argument] = arguments.expressions() else { return None };
        let ty = arguments.type_of(argument)?;
        let state = function.state_fields().ok()?.first()?.data_type().clone();
        let is_number = digits_of(&ty).is_some();
        let is_plain_column = ty == NUMERIC && argument.is::<Column>();
        let is_ordered = is_number || is_plain_column || matches!(ty, DataType::Date32 | DataType::Timestamp(..));
        let is_there = argument.downcast_ref::<Literal>().is_some_and(|literal| !literal.value().is_null());
        let operation = match function.fun().name() {
            _ if function.is_distinct() => return None,
            "count" if is_there || argument.is::<Column>() => {
                return Some(Self {
                    operation: AggregateOperation::Count,
                    argument: KernelArgument::Fixed(Term::Constant(0)),
                    state,
                });
            }
            "sum" if is_number || ty == NUMERIC => AggregateOperation::Sum,
            "avg" if is_number || ty == NUMERIC => AggregateOperation::Average,
            "min" if is_ordered => AggregateOperation::Min,
            "max" if is_ordered => AggregateOperation::Max,
            "bit_or" => {
                let bit = argument.downcast_ref::<ScalarFunctionExpr>().filter(|it| *it.fun() == **BITMAP_BIT)?;
                return Some(Self {
                    operation: AggregateOperation::Bits,
                    argument: KernelArgument::Fixed(Term::read(&bit.args()[0], arguments)?),
                    state,
                });
            }
            _ => return None,
        };
        let argument = match ty {
            NUMERIC => KernelArgument::Plain(PlainTerm::read(argument, arguments)?),
            _ => KernelArgument::Fixed(Term::read(argument, arguments)?),
        };
        Some(Self { operation, argument, state })
    }
}

impl AggregateOperation {
    fn identity(self) -> i64 {
        match self {
            Self::Count | Self::Sum | Self::Average | Self::Bits => 0,
            Self::Min => i64::MAX,
            Self::Max => i64::MIN,
        }
    }

    fn combine(self, a: i64, b: i64) -> i64 {
        match self {
            Self::Count | Self::Sum | Self::Average => a + b,
            Self::Min => a.min(b),
            Self::Max => a.max(b),
            Self::Bits => a | b,
        }
    }
}

/// What an accumulator takes from a block's totals, beside the counts.
pub struct BlockNeeds<'a> {
    pub measure: Option<NarrowTerm<'a>>,
    /// The places that all the block's values show, if they are plain `NUMERIC`s.
    pub places: u8,
}

pub struct ArrayAccumulator {
    kernel: Arc<AggregateKernel>,
    /// One total for each bucket. It is empty for `count`.
    totals: Vec<i64>,
    /// How many rows it has taken in each bucket. It is `None`, and the array's own counts are used, until it leaves a
    /// row out.
    counts: Option<Vec<i64>>,
    /// What can still be added to any total.
    room: u64,
    /// What computes the values of the block that was last admitted.
    term: Term,
    /// Only for a plain `NUMERIC`.
    scales: Option<Scales>,
}

impl ArrayAccumulator {
    /// Returns `None` if even an empty accumulator might overflow on this block.
    pub fn new(kernel: &Arc<AggregateKernel>, buckets: usize, vectors: &[Arc<Vector>], rows: usize) -> Option<Self> {
        let (term, scales) = match &kernel.argument {
            KernelArgument::Fixed(term) => (term.clone(), None),
            KernelArgument::Plain(_) => (Term::Constant(0), Some(Scales::new(buckets))),
        };
        let mut accumulator =
            Self { kernel: kernel.clone(), totals: Vec::new(), counts: None, room: MAX_ROOM, term, scales };
        accumulator.rescale(vectors)?;
        accumulator.need(vectors, rows).filter(|&need| need <= accumulator.room)?;
        if kernel.operation != AggregateOperation::Count {
            accumulator.totals = vec![kernel.operation.identity(); buckets];
        }
        Some(accumulator)
    }

    /// Brings the totals and this block's values to one scale, if they are plain `NUMERIC`s. `None` if that cannot be done.
    fn rescale(&mut self, vectors: &[Arc<Vector>]) -> Option<()> {
        let (KernelArgument::Plain(plain), Some(scales)) = (&self.kernel.argument, &mut self.scales) else {
            return Some(());
        };
        let (term, scale) = plain.in_block(vectors)?;
        if matches!(self.kernel.operation, AggregateOperation::Min | AggregateOperation::Max) {
            // An extreme is one of the values, so it shows their places only if they all show the same.
            if !plain.shows_its_scale(vectors) || !self.totals.is_empty() && scale != scales.held {
                return None;
            }
            scales.held = scale;
        } else if scale > scales.held {
            let factor = 10_u64.pow((scale - scales.held).into());
            self.room = MAX_ROOM.checked_sub((MAX_ROOM - self.room).checked_mul(factor)?)?;
            self.totals.iter_mut().for_each(|total| *total *= factor as i64);
            scales.held = scale;
        }
        self.term = term.shifted((scales.held - scale).into())?;
        Some(())
    }

    fn need(&self, vectors: &[Arc<Vector>], rows: usize) -> Option<u64> {
        let (min, max) = self.term.bounds(vectors)?;
        let adds = matches!(self.kernel.operation, AggregateOperation::Sum | AggregateOperation::Average);
        min.unsigned_abs().max(max.unsigned_abs()).checked_mul(if adds { rows as u64 } else { 0 })
    }

    /// Sets aside room for up to `rows` rows of this block. Returns false if they might overflow a total.
    pub fn admit(&mut self, vectors: &[Arc<Vector>], rows: usize) -> bool {
        let need = self.rescale(vectors).and_then(|()| self.need(vectors, rows));
        let room = need.and_then(|need| self.room.checked_sub(need));
        let Some(room) = room else { return false };
        self.room = room;
        true
    }

    /// Adds the rows at `picks`, or all rows if it is `None`. `before` is the array's occupancy before this frame.
    pub fn add(&mut self, frame: &Frame, buckets: &RowBuckets, picks: Option<&[u32]>, before: &Occupancy) {
        let mut own = self.counts.take().or_else(|| picks.map(|_| before.to_counts()));
        match picks {
            Some(picks) => self.combine(&frame.pick(picks), &buckets.pick(picks), own.as_deref_mut()),
            None => self.combine(frame, buckets, own.as_deref_mut()),
        }
        self.counts = own;
    }

    /// Adds the rows at `picks` to a sum, and takes every other row for a zero, except those at `nulls`.
    pub fn add_or_zero(
        &mut self,
        frame: &Frame,
        buckets: &RowBuckets,
        picks: &[u32],
        nulls: &[u32],
        before: &Occupancy,
    ) {
        if self.counts.is_none() && !nulls.is_empty() {
            self.counts = Some(before.to_counts());
        }
        if let Some(own) = &mut self.counts {
            buckets.count(frame.len(), own);
            nulls.iter().for_each(|&row| own[buckets.of_row(row)] -= 1);
        }
        self.combine(&frame.pick(picks), &buckets.pick(picks), None);
    }

    /// What it needs of an admitted block's [totals](super::block_totals), or `None` if those cannot serve it. Its argument
    /// must be of the scanned table's columns.
    pub fn needs_of(&self, block: &FilteredBlock) -> Option<BlockNeeds<'_>> {
        let reduction = match self.kernel.operation {
            AggregateOperation::Count => return Some(BlockNeeds { measure: None, places: 0 }),
            AggregateOperation::Sum | AggregateOperation::Average => Reduction::Sum,
            AggregateOperation::Min => Reduction::Min,
            AggregateOperation::Max => Reduction::Max,
            AggregateOperation::Bits => return None,
        };
        let places = match &self.kernel.argument {
            KernelArgument::Fixed(_) => 0,
            KernelArgument::Plain(plain) => plain.shown_by_all(&block.vectors)?,
        };
        Some(BlockNeeds { measure: Some(NarrowTerm::new(reduction, &self.term, block)?), places })
    }

    /// The least that its values in an admitted block can be, if it can take them [packed](Self::add_packed).
    pub fn least_if_packable(&self, vectors: &[Arc<Vector>]) -> Option<i64> {
        let (least, greatest) = self.term.bounds(vectors).filter(|_| self.counts.is_none() && self.scales.is_none())?;
        u32::try_from(greatest.abs_diff(least)).is_ok().then_some(least)
    }

    pub fn prefetch(&self, buckets: &RowBuckets) {
        buckets.prefetch(&self.totals);
    }

    /// Takes all the rows of a strip. Its argument must be of the scanned table's columns, and have no nulls.
    pub fn add_packed(
        &mut self,
        strip: &Strip<'_>,
        buckets: &[u32],
        least: i64,
        buffer: &mut [u32],
        spare: &mut Vec<Vec<u32>>,
    ) {
        #[inline(never)]
        fn add(totals: &mut [i64], buckets: &[u32], codes: &[u32], by: impl Fn(i64, u32) -> i64) {
            scatter(buckets, codes, |bucket, code| totals[bucket as usize] = by(totals[bucket as usize], code));
        }
        if self.kernel.operation == AggregateOperation::Count {
            return;
        }
        let shift = strip.evaluate(&self.term, buffer, spare).wrapping_sub(least as u32);
        let value = |code: u32| least.wrapping_add(code.wrapping_add(shift).into());
        let (totals, codes) = (&mut self.totals[..], &buffer[..strip.rows]);
        match self.kernel.operation {
            AggregateOperation::Count => {}
            AggregateOperation::Sum | AggregateOperation::Average => {
                add(totals, buckets, codes, |total, code| total.wrapping_add(value(code)));
            }
            AggregateOperation::Min => add(totals, buckets, codes, |total, code| total.min(value(code))),
            AggregateOperation::Max => add(totals, buckets, codes, |total, code| total.max(value(code))),
            AggregateOperation::Bits => add(totals, buckets, codes, |word, code| word | bit_of(value(code))),
        }
    }

    /// Starts to keep counts of its own, because it is about to leave rows out.
    pub fn count_apart(&mut self, before: &Occupancy) {
        self.counts.get_or_insert_with(|| before.to_counts());
    }

    /// Takes some rows of one bucket at once, by the total of its measure if it has one.
    #[inline]
    pub fn add_total(&mut self, bucket: usize, rows: i64, total: Option<i64>, places: u8) {
        if let Some(total) = total {
            self.totals[bucket] = self.kernel.operation.combine(self.totals[bucket], total);
        }
        if let Some(counts) = &mut self.counts {
            counts[bucket] += rows;
        }
        if let Some(scales) = &mut self.scales {
            scales.note_places(bucket, places);
        }
    }

    /// The totals that this accumulator would have had if it had taken the rows that `base` took. Both are
    /// [linear sums](AggregateKernel::linear_sum) of one column, and the factor of `base` is one. Every block was admitted, so
    /// the totals fit, and it does not matter if a step on the way to them wraps.
    pub fn derived_from(&self, base: &Self, counts: &[i64]) -> Self {
        let (own, of_base) = self.kernel.linear_sum().zip(base.kernel.linear_sum()).expect("both are linear");
        assert_eq!(of_base.factor, 1, "the base's totals give the column's");
        let for_each_row = own.offset.wrapping_sub(own.factor.wrapping_mul(of_base.offset));
        let totals = base.totals.iter().zip(base.counts.as_deref().unwrap_or(counts));
        let totals =
            totals.map(|(total, &rows)| total.wrapping_mul(own.factor).wrapping_add(for_each_row.wrapping_mul(rows)));
        Self {
            kernel: self.kernel.clone(),
            totals: totals.collect(),
            counts: base.counts.clone(),
            room: self.room,
            term: self.term.clone(),
            scales: None,
        }
    }

    /// Whether it has totals, and has left no row out so far.
    pub fn can_count(&self) -> bool {
        !self.totals.is_empty() && self.counts.is_none()
    }

    /// Takes all the rows, and counts them too if asked. That costs less in the same loop than in one of its own.
    pub fn combine(&mut self, frame: &Frame, buckets: &RowBuckets, counts: Option<&mut [i64]>) {
        if let (KernelArgument::Plain(plain), Some(scales)) = (&self.kernel.argument, &mut self.scales) {
            scales.note(plain, frame, buckets);
        }
        match self.kernel.operation {
            AggregateOperation::Count => counts.into_iter().for_each(|counts| buckets.count(frame.len(), counts)),
            AggregateOperation::Sum | AggregateOperation::Average => {
                self.combine_by(frame, buckets, counts, i64::wrapping_add)
            }
            AggregateOperation::Min => self.combine_by(frame, buckets, counts, i64::min),
            AggregateOperation::Max => self.combine_by(frame, buckets, counts, i64::max),
            AggregateOperation::Bits => self.combine_by(frame, buckets, counts, |word, value| word | bit_of(value)),
        }
    }

    #[inline(never)]
    fn combine_by(
        &mut self,
        frame: &Frame,
        buckets: &RowBuckets,
        counts: Option<&mut [i64]>,
        by: impl Fn(i64, i64) -> i64,
    ) {
        let term = &self.term;
        let totals = &mut self.totals[..];
        buckets.prefetch(totals);
        counts.iter().for_each(|counts| buckets.prefetch(counts));
        match (buckets, counts) {
            (&RowBuckets::All(bucket), counts) => {
                let mut total = totals[bucket as usize];
                term.zip(frame, 0..frame.len(), |_, value| total = by(total, value));
                totals[bucket as usize] = total;
                counts.into_iter().for_each(|counts| buckets.count(frame.len(), counts));
            }
            (RowBuckets::Each(buckets), None) => term.zip(frame, buckets.iter(), |&bucket, value| {
                totals[bucket as usize] = by(totals[bucket as usize], value);
            }),
            (RowBuckets::Each(buckets), Some(counts)) => {
                let counts = &mut counts[..totals.len()];
                term.zip(frame, buckets.iter(), |&bucket, value| {
                    totals[bucket as usize] = by(totals[bucket as usize], value);
                    counts[bucket as usize] += 1;
                });
            }
        }
    }

    /// For each bucket that has rows, an integer that is ordered as its state is, if that is one sum or count and is never null.
    /// `counts` are the array's own.
    pub fn ordered_totals<'a>(&'a self, counts: &'a [i64]) -> Option<&'a [i64]> {
        match self.kernel.operation {
            _ if self.counts.is_some() || self.scales.is_some() => None,
            AggregateOperation::Count => Some(counts),
            AggregateOperation::Sum => Some(&self.totals),
            _ => None,
        }
    }

    /// DataFusion's partial state, for the groups that have `lanes` buckets from each of `firsts`. `counts` are the
    /// array's own, and may be empty unless the kernel [needs them](AggregateKernel::needs_counts).
    pub fn state(&self, firsts: &[u32], lanes: usize, counts: &[i64]) -> Result<Vec<ArrayRef>> {
        let gather = |totals: &[i64], operation: AggregateOperation| -> Vec<i64> {
            if lanes == 1 {
                return firsts.iter().map(|&bucket| totals[bucket as usize]).collect();
            }
            let lanes = firsts.iter().map(|&first| &totals[first as usize..][..lanes]);
            lanes.map(|lanes| lanes[1..].iter().fold(lanes[0], |a, &b| operation.combine(a, b))).collect()
        };
        let AggregateKernel { operation, ref state, .. } = *self.kernel;
        let counts = || gather(self.counts.as_deref().unwrap_or(counts), AggregateOperation::Count);
        if operation == AggregateOperation::Count {
            return Ok(vec![array_of(state, counts(), None)?]);
        }
        let valid = self.counts.is_some().then(|| counts().into_iter().map(|count| count > 0).collect());
        let totals = gather(&self.totals, operation);
        let mut states = vec![match &self.scales {
            Some(scales) => scales.numbers(&totals, firsts, lanes, valid),
            None => array_of(state, totals, valid)?,
        }];
        if operation == AggregateOperation::Average {
            states.push(Arc::new(UInt64Array::from_iter_values(counts().into_iter().map(i64::unsigned_abs))));
        }
        Ok(states)
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.totals[..])
            + size_of_val(self.counts.as_deref().unwrap_or_default())
            + self.scales.as_ref().map_or(0, Scales::size_bytes)
    }
}
