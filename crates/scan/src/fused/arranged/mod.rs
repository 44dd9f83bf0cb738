//! Lets an aggregate under a selective filter read only the rows that pass.
//!
//! A scan waits for memory. If one row in ten passes, those rows still lie in nearly every cache line of every column. So a block
//! that keeps being filtered on a column of one-byte codes gets an **arrangement** by that column, its *key*. That is the
//! block's rows in the order of their codes, and each other column that such queries read, in the same order:
//!
//! ```text
//! the block          row  0  1  2  3  4        arranged by game    row  1  4 │ 0  2 │ 3
//!                   game  7  5  7  9  5                           game    5  │   7  │ 9
//!                 amount 10 20 30 40 50                         amount 20 50 │10 30 │40
//! ```
//!
//! `game = 7` is then one short range of each column. The steps that follow are given those ranges as a small block, whose mask is
//! picked out of the whole block's.
//!
//! An arrangement has every row, dead or alive, and follows from vectors that never change. So it has no snapshot and no upkeep.
//! Scans make it a piece at a time, as they pass. [`order`] is the first piece, and [`cache`] decides which pieces are kept.
//! A filter for one of very many integers gets only the [`members`] of its column, which is all that is on by default.

mod cache;
mod members;
mod order;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use datafusion::execution::TaskContext;
use silt_core::{Class, Datum};
use silt_part::vector::{Subset, Values};
use silt_part::{BLOCK_ROWS, Vector};

pub use self::cache::ArrangementCache;
use self::cache::{Allowance, Arrangement};
use self::order::RowOrder;
use super::filter::CodeFilter;
use super::formula::{FrameFormula, StoredColumn};
use super::group_key::KeyColumn;
use super::mask::SelectionMask;

/// A shorter block is read whole in about the time that finding its arrangement takes.
const MIN_BLOCK_ROWS: usize = 1 << 14;
/// A filter is worth an arrangement if at most one of this many codes passes it.
const MIN_CODES_PER_PASSING: usize = 3;
/// The arrangement is then read if at most one of this many rows passes.
const MIN_ROWS_PER_PASSING: usize = 2;
/// If dead rows and earlier filters have left fewer than one row in this many, the block has few lines to read as it is.
const MAX_ROWS_PER_WANTED: usize = 8;

/// A vector whose integers span fewer values than this for each row has too many of them for its members to rule much out.
const MIN_VALUES_PER_ROW: u64 = 2;

/// It stands for each column that no later step reads.
static UNREAD: LazyLock<Arc<Vector>> = LazyLock::new(|| Arc::new(Vector::constant(Class::Int, Datum::Int(0), 0)));

/// The steps that a scan's blocks go through.
pub trait FilterSteps {
    /// The filters that may be able to work on codes, each with its place among the steps.
    fn code_filters(&self) -> impl Iterator<Item = (usize, &FrameFormula, &CodeFilter)>;

    /// The columns that the steps at some places read.
    fn inputs_of(&self, is_wanted: impl Fn(usize) -> bool) -> impl Iterator<Item = &StoredColumn>;
}

/// What an aggregate needs of one of the scan's columns.
#[derive(Clone, Copy)]
pub enum ColumnUse {
    Unread,
    /// Only its keys read it, and they truncate it.
    Stepped(KeyColumn),
    Whole,
}

/// Reads arrangements for one scan. Its partitions share it.
pub struct Arranger {
    cache: Arc<ArrangementCache>,
    /// It is absent unless blocks are arranged, and the rows go to an aggregate that cannot show their order.
    uses: Option<Vec<ColumnUse>>,
    allowance: Allowance,
}

impl Arranger {
    /// Returns `None` if no filter could be a key. If it `is_forced`, every block gets everything at once.
    pub fn new(
        chain: &impl FilterSteps,
        uses: impl FnOnce() -> Option<Vec<ColumnUse>>,
        is_forced: bool,
        context: &TaskContext,
    ) -> Option<Self> {
        let cache = context.session_config().get_extension::<ArrangementCache>().filter(|cache| cache.has_memory())?;
        chain.code_filters().next()?;
        cache.sweep_if_due();
        let uses = (cache.makes_orders || is_forced).then(uses).flatten();
        Some(Self { cache, uses, allowance: Allowance::new(is_forced) })
    }

    pub fn may_narrow(&self) -> bool {
        self.uses.is_some()
    }

    /// Whether some filter wants a single integer, which the block is known to lack.
    pub fn rules_out(&self, chain: &impl FilterSteps, vectors: &[Arc<Vector>]) -> bool {
        static BLOCKS: LazyLock<metrics::Counter> =
            LazyLock::new(|| metrics::counter!("silt_scan_ruled_out_blocks_total"));
        let lacks = |key: &Arc<Vector>, value: Option<i64>| {
            let &Values::Ints { min, max, ref offsets } = key.values() else { return None };
            let offset = value.filter(|value| (min..=max).contains(value))?.abs_diff(min);
            let is_sparse = key.len() >= MIN_BLOCK_ROWS && max.abs_diff(min) >= MIN_VALUES_PER_ROW * key.len() as u64;
            if !self.allowance.is_unbounded() && (!is_sparse || key.is_sorted()) {
                return None;
            }
            self.allowance.earn();
            let arrangement = self.cache.visit(key)?;
            Some(!self.cache.members(&arrangement, offsets, &self.allowance)?.may_have(offset))
        };
        let is_ruled_out = chain.code_filters().any(|(_, predicate, filter)| {
            let key = &vectors[predicate.inputs[0].vector];
            lacks(key, filter.only_value_in(key)) == Some(true)
        });
        if is_ruled_out {
            BLOCKS.increment(1);
        }
        is_ruled_out
    }

    /// Puts the rows that pass one more of the chain's filters in place of a block of `rows` rows, and marks that filter as done. If
    /// the block has no arrangement for that, or it would not pay, it changes nothing and returns `None`.
    pub fn narrow(
        &self,
        chain: &impl FilterSteps,
        rows: usize,
        vectors: &mut Vec<Arc<Vector>>,
        mask: &mut SelectionMask,
        is_left: &mut [bool],
    ) -> Option<()> {
        static BLOCKS: LazyLock<metrics::Counter> =
            LazyLock::new(|| metrics::counter!("silt_scan_arranged_blocks_total"));
        let is_forced = self.allowance.is_unbounded();
        let is_worth_it = is_forced || rows >= MIN_BLOCK_ROWS && rows <= mask.count() * MAX_ROWS_PER_WANTED;
        // The vectors of an open chunk may go on past its rows, each by a different number.
        if !is_worth_it || rows > BLOCK_ROWS as usize || vectors.iter().any(|vector| vector.len() != rows) {
            return None;
        }
        let mut uses = self.uses.clone()?;
        let (step, key, passes) = best_key(chain, vectors, is_left, is_forced)?;
        for input in chain.inputs_of(|other| other != step && is_left[other]).filter(|input| input.table == 0) {
            uses[input.vector] = ColumnUse::Whole;
        }
        let is_fit = |(vector, usage): (&Arc<Vector>, &ColumnUse)| {
            matches!(usage, ColumnUse::Unread) || vector.subset_bytes().is_some()
        };
        if !vectors.iter().zip(&uses).all(is_fit) {
            return None;
        }

        self.allowance.earn();
        let arrangement = self.cache.visit(&vectors[key])?;
        let order = self.cache.order(&arrangement, &vectors[key], &self.allowance)?;
        let ranges = order.ranges(&passes);
        if ranges.iter().map(Range::len).sum::<usize>() * MIN_ROWS_PER_PASSING > rows && !is_forced {
            return None;
        }
        let passing = PassingRows { arrangement: &arrangement, order: &order, rows: order.rows_in(&ranges), ranges };
        let narrowed = mask.at_rows(&passing.rows, rows);
        is_left[step] = false;
        if narrowed.count() == 0 {
            mask.keep_rows(0..0);
        } else {
            *vectors = vectors.iter().zip(uses).map(|(vector, usage)| self.read(&passing, vector, usage)).collect();
            *mask = narrowed;
        }
        BLOCKS.increment(1);
        Some(())
    }

    fn read(&self, passing: &PassingRows<'_>, vector: &Arc<Vector>, usage: ColumnUse) -> Arc<Vector> {
        let steps = match usage {
            ColumnUse::Unread => return UNREAD.clone(),
            ColumnUse::Stepped(key) if key.span(vector).is_some() => passing.arrangement.steps(vector, key.step),
            ColumnUse::Stepped(_) | ColumnUse::Whole => None,
        };
        if let Some(steps) = steps {
            return Arc::new(vector.stepped(&steps, &passing.rows));
        }
        let subset = match self.cache.column(passing.arrangement, passing.order, vector, &self.allowance) {
            Some(arranged) => arranged.subset(Subset::Ranges(&passing.ranges)),
            None => vector.subset(Subset::Rows(&passing.rows)),
        };
        Arc::new(subset.expect("its rows are of one size"))
    }
}

/// The rows of a block that pass a filter on the key of one of its arrangements.
struct PassingRows<'a> {
    arrangement: &'a Arrangement,
    order: &'a RowOrder,
    /// Their places in the arrangement, and their rows in the block.
    ranges: Vec<Range<usize>>,
    rows: Cow<'a, [u16]>,
}

/// Of the filters that are left, the one that the smallest share of its column's codes pass: its step, its column's vector, and
/// whether each code passes.
fn best_key(
    chain: &impl FilterSteps,
    vectors: &[Arc<Vector>],
    is_left: &[bool],
    is_forced: bool,
) -> Option<(usize, usize, Vec<bool>)> {
    let filters = chain.code_filters().filter(|&(step, ..)| is_left[step]);
    let keys = filters.filter_map(|(step, predicate, filter)| {
        let key = predicate.inputs[0].vector;
        order::key_codes(&vectors[key])?;
        let passes = filter.passing_codes(predicate, &vectors[key])?;
        let (codes, passing) = (passes.len() - 1, passes.iter().filter(|&&passes| passes).count());
        let is_selective = passing > 0 && passing * MIN_CODES_PER_PASSING <= codes;
        (is_selective || is_forced).then_some(((passing << 16) / codes, (step, key, passes)))
    });
    keys.min_by_key(|(share, _)| *share).map(|(_, key)| key)
}
