//! Lets a large join on an integer use an array in place of a hash table, although its keys have gaps.
//!
//! DataFusion uses an array only if the keys fill much of their range. An exchange or a filter leaves a build side only some of
//! a table's ids, and then each row costs several misses of the processor's cache. So both sides join on the key's *rank* among
//! the build side's keys, which a bitmap of two bits for each possible key tells:
//!
//! ```text
//! build keys  103 110 105 110  →  0 2 1 2          probe keys  105 104 null  →  1 absent null
//! ```
//!
//! Two keys have the same rank only if they are equal or both absent, so the join's rows are the same.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::{cast, max, min};
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema, UInt32Type};
use datafusion::common::{NullEquality, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;

use crate::Plan;

/// A hash table of fewer rows stays in the cache.
const MIN_ROWS: usize = 1 << 14;
/// How many possible keys there may be for each row. With fewer, DataFusion uses an array by itself.
const KEYS_PER_ROW: std::ops::Range<u64> = 6..256;
/// It is beyond the end of the array.
const ABSENT: u32 = u32::MAX;

/// The same join by ranks, if that suits these batches of its build side and `memory` can grow to hold them.
pub(crate) fn by_ranks(join: &Plan, built: &[RecordBatch], memory: &MemoryReservation) -> Result<Option<Plan>> {
    let rows: usize = built.iter().map(RecordBatch::num_rows).sum();
    let Some(join) = join.downcast_ref::<HashJoinExec>().filter(|_| (MIN_ROWS..ABSENT as usize).contains(&rows)) else {
        return Ok(None);
    };
    let [(left, right)] = join.on() else { return Ok(None) };
    if !left.data_type(&join.left().schema())?.is_signed_integer() || is_volatile(left) {
        return Ok(None);
    }

    let (mut least, mut greatest) = (i64::MAX, i64::MIN);
    for batch in built {
        let keys = integers(left, batch)?;
        // An array has no place for a null that must be found.
        if keys.null_count() > 0 && join.null_equality() == NullEquality::NullEqualsNull {
            return Ok(None);
        }
        least = least.min(min(&keys).unwrap_or(least));
        greatest = greatest.max(max(&keys).unwrap_or(greatest));
    }
    let range = greatest.abs_diff(least);
    let words = (range / 32) as usize + 1;
    if !KEYS_PER_ROW.contains(&(range / rows as u64)) || memory.try_grow(words * size_of::<RankedWord>()).is_err() {
        return Ok(None);
    }

    let mut ranks = Ranks { least, words: vec![RankedWord::default(); words] };
    for batch in built {
        integers(left, batch)?.iter().flatten().for_each(|key| ranks.insert(key));
    }
    let ranks = Arc::new(ranks.counted());
    let ranked = |key: &PhysicalExprRef| Arc::new(RankOf { key: key.clone(), ranks: ranks.clone() }) as PhysicalExprRef;
    join.builder().with_on(vec![(ranked(left), ranked(right))]).build_exec().map(Some)
}

fn integers(key: &PhysicalExprRef, batch: &RecordBatch) -> Result<Int64Array> {
    let keys = key.evaluate(batch)?.into_array(batch.num_rows())?;
    Ok(cast(&keys, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

struct Ranks {
    least: i64,
    words: Vec<RankedWord>,
}

#[derive(Clone, Copy, Default)]
struct RankedWord {
    /// Which of 32 keys are present.
    bits: u32,
    keys_before: u32,
}

impl Ranks {
    fn insert(&mut self, key: i64) {
        let place = key.abs_diff(self.least);
        self.words[(place / 32) as usize].bits |= 1 << (place % 32);
    }

    fn counted(mut self) -> Self {
        let mut keys = 0;
        for word in &mut self.words {
            word.keys_before = keys;
            keys += word.bits.count_ones();
        }
        self
    }

    /// A key below the least wraps round to past the greatest.
    #[inline]
    fn of(&self, key: i64) -> u32 {
        let place = key.wrapping_sub(self.least).cast_unsigned();
        let RankedWord { bits, keys_before } = self.words.get((place / 32) as usize).copied().unwrap_or_default();
        let bit = 1 << (place % 32);
        std::hint::select_unpredictable(bits & bit == 0, ABSENT, keys_before + (bits & (bit - 1)).count_ones())
    }
}

struct RankOf {
    key: PhysicalExprRef,
    ranks: Arc<Ranks>,
}

impl PhysicalExpr for RankOf {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::UInt32)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.key.nullable(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Array(Arc::new(integers(&self.key, batch)?.unary::<_, UInt32Type>(|key| self.ranks.of(key)))))
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.key]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self { key: children.remove(0), ranks: self.ranks.clone() }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl PartialEq for RankOf {
    fn eq(&self, other: &Self) -> bool {
        self.key.eq(&other.key) && Arc::ptr_eq(&self.ranks, &other.ranks)
    }
}

impl Eq for RankOf {}

impl Hash for RankOf {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}

impl fmt::Display for RankOf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rank({})", self.key)
    }
}

impl fmt::Debug for RankOf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
