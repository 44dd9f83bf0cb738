//! A semi, anti or mark join asks of one side only whether it has a key. DataFusion's still visits every pair of equal keys, which
//! takes hours if one key is common on both sides. So that side's repeats of its common keys are dropped first.

use std::future::ready;

use datafusion::arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{filter_record_batch, take_arrays};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::{StreamExt, TryStreamExt};
use hashbrown::HashSet;
use itertools::Itertools;

use super::Batches;
use crate::buckets::hashes_of;
use crate::join_output::JoinCondition;

/// A key is common once it leads the others of its slot by this many rows.
const COMMON_ROWS: u32 = 40;
const SLOTS: usize = 1 << 12;
/// Past this, the keys that have been seen are forgotten, and so each passes once more.
const MAX_SEEN_BYTES: usize = 256 << 10;
/// A side is sampled in this many places. Each gives fewer than [`COMMON_ROWS`], so one cluster of equal keys is not enough.
const SAMPLES: usize = 64;
const SAMPLE_ROWS: usize = 32;
/// A side of fewer rows is not worth sampling.
const FEW_ROWS: usize = 1 << 12;

/// The expressions that one side is joined by.
pub(super) struct SideKeys(Vec<PhysicalExprRef>);

impl SideKeys {
    pub fn of(join: &HashJoinExec, side: JoinSide) -> Self {
        Self(join.on().iter().map(|(left, right)| if side == JoinSide::Left { left } else { right }).cloned().collect())
    }

    /// Each row's keys, and their hash.
    pub fn hashed(&self, batch: &RecordBatch, seed: u64) -> Result<(Vec<ArrayRef>, Vec<u64>)> {
        let keys: Vec<_> = self.0.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows())).try_collect()?;
        let hashes = hashes_of(&keys, batch.num_rows(), seed)?;
        Ok((keys, hashes))
    }
}

/// The side of which the join needs only the distinct keys.
pub(super) fn tested_side(join: &HashJoinExec) -> Option<JoinSide> {
    use JoinType::*;
    let side = match join.join_type() {
        LeftSemi | LeftAnti | LeftMark => JoinSide::Right,
        RightSemi | RightAnti | RightMark => JoinSide::Left,
        Inner | Left | Right | Full => return None,
    };
    let is_by_keys = join.filter().is_none_or(|filter| JoinCondition::inside(filter.expression()).is::<Literal>());
    let is_flat =
        |(key, _): &(PhysicalExprRef, _)| key.data_type(&join.left().schema()).is_ok_and(|ty| !ty.is_nested());
    (is_by_keys && join.on().iter().all(is_flat)).then_some(side)
}

/// Whether a sample shows that some key has about a fiftieth of these rows, or more.
pub(super) fn has_common_key(join: &HashJoinExec, side: JoinSide, batches: &[RecordBatch]) -> Result<bool> {
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    if rows < FEW_ROWS {
        return Ok(false);
    }
    let (keys, step) = (SideKeys::of(join, side), rows / SAMPLES);
    let (mut hashes, mut start) = (Vec::new(), 0);
    for batch in batches {
        while start < batch.num_rows() {
            hashes.extend(keys.hashed(&batch.slice(start, SAMPLE_ROWS.min(batch.num_rows() - start)), 0)?.1);
            start += step;
        }
        start -= batch.num_rows();
    }
    hashes.sort_unstable();
    Ok(hashes.chunk_by(u64::eq).any(|equal| equal.len() >= COMMON_ROWS as usize))
}

/// Drops rows whose keys it has already passed on. Hashes only choose the rows that are worth comparing.
pub(super) struct Repeats {
    keys: SideKeys,
    /// The hash that leads in each slot, and by how many rows.
    leaders: Vec<(u64, u32)>,
    converter: RowConverter,
    seen: HashSet<Box<[u8]>>,
    seen_bytes: usize,
}

impl Repeats {
    pub fn dropped(join: &HashJoinExec, side: JoinSide, rows: Batches) -> Result<Batches> {
        let keys = SideKeys::of(join, side);
        let schema = if side == JoinSide::Left { join.left() } else { join.right() }.schema();
        let converter =
            RowConverter::new(keys.0.iter().map(|key| key.data_type(&schema).map(SortField::new)).try_collect()?)?;
        let mut repeats = Self { keys, leaders: vec![(0, 0); SLOTS], converter, seen: HashSet::new(), seen_bytes: 0 };
        Ok(rows.and_then(move |batch| ready(repeats.thin(batch))).boxed())
    }

    fn thin(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let (keys, hashes) = self.keys.hashed(&batch, u64::MAX)?;
        let common = hashes.into_iter().positions(|hash| self.is_common(hash));
        let common = UInt32Array::from_iter_values(common.map(|row| row as u32));
        if common.is_empty() {
            return Ok(batch);
        }
        if self.seen_bytes > MAX_SEEN_BYTES {
            self.seen.clear();
            self.seen_bytes = 0;
        }
        let mut is_kept = vec![true; batch.num_rows()];
        let keys = self.converter.convert_columns(&take_arrays(&keys, &common, None)?)?;
        for (&row, key) in common.values().iter().zip(&keys) {
            if self.seen.contains(key.data()) {
                is_kept[row as usize] = false;
            } else {
                self.seen_bytes += key.data().len() + size_of::<Box<[u8]>>();
                self.seen.insert(key.data().into());
            }
        }
        Ok(filter_record_batch(&batch, &BooleanArray::from(is_kept))?)
    }

    fn is_common(&mut self, hash: u64) -> bool {
        let (leader, lead) = &mut self.leaders[hash as usize % SLOTS];
        if *lead == 0 {
            *leader = hash;
        }
        *lead = if *leader == hash { lead.saturating_add(1) } else { *lead - 1 };
        *leader == hash && *lead >= COMMON_ROWS
    }
}
