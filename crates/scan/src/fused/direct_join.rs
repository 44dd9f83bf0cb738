//! A direct-address join to a small table on its integer primary key, where finding a match is a subtraction.
//!
//! The table's columns stay narrow, and a joined row is only a number. So grouping by one of them uses its codes, just
//! as with a column of the scan. If the keys lie close together, each row is put in the place that its key says, and
//! there is nothing to look up:
//!
//! ```text
//! keys 12 10 13, tiers gold tin tin     →     least 10, tiers [tin, ?, gold, tin], filled 1 0 1 1
//! ```

use std::sync::Arc;

use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use hashbrown::HashMap;
use itertools::Itertools;
use silt_part::vector::Scattered;
use silt_part::{Vector, with_codes};

use super::formula::{Frame, StoredColumn, code_at, integers, retain};

const NO_MATCH: u32 = u32::MAX;
/// Rows are placed by key unless that would take more than this many places for each that was read.
const PLACES_PER_ROW: u64 = 4;
const FREE_PLACES: u64 = 1 << 14;

/// The build side of the join: the small table's live rows that passed its filters.
pub struct SmallTable {
    pub vectors: Vec<Arc<Vector>>,
    index: JoinIndex,
    _memory: MemoryReservation,
}

enum JoinIndex {
    /// `filled` is absent if every place is.
    ByKey {
        least: i64,
        greatest: i64,
        filled: Option<BooleanBuffer>,
    },
    Hashed(HashMap<i64, u32>),
}

impl SmallTable {
    /// Lays out the rows of `frames` by `key`. `rows_read` also counts the rows that were dead or failed a filter.
    pub fn build(
        frames: &[Frame],
        rows_read: u64,
        columns: &[StoredColumn],
        key: StoredColumn,
        memory: MemoryReservation,
    ) -> Result<Self> {
        let rows: usize = frames.iter().map(Frame::len).sum();
        let bounds = frames.iter().map(|frame| integers(frame.column(key).0)).map(|(min, max, _)| (min, max));
        let (least, greatest) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or((0, 0));

        let is_dense = greatest.abs_diff(least) < (rows_read * PLACES_PER_ROW + FREE_PLACES).min(NO_MATCH.into());
        let (len, places, index) = if is_dense {
            let len = greatest.abs_diff(least) as usize + 1;
            memory.try_grow(len * columns.len() * size_of::<u64>())?;
            let places = frames.iter().map(|frame| place(frame, key, |key| key.abs_diff(least) as u32)).collect_vec();
            let filled = (rows < len).then(|| {
                let mut filled = vec![false; len];
                places.iter().flatten().for_each(|&place| filled[place as usize] = true);
                BooleanBuffer::collect_bool(len, |place| filled[place])
            });
            (len, places, JoinIndex::ByKey { least, greatest, filled })
        } else {
            memory.try_grow(rows * (2 * size_of::<(i64, u32)>() + columns.len() * size_of::<u64>()))?;
            let mut index = HashMap::with_capacity(rows);
            let mut next = |key| {
                let place = index.len() as u32;
                *index.entry(key).or_insert(place)
            };
            (rows, frames.iter().map(|frame| place(frame, key, &mut next)).collect(), JoinIndex::Hashed(index))
        };
        let lay_out = |&column: &StoredColumn| {
            let sources = frames.iter().map(|frame| frame.column(column)).zip(&places);
            let sources = sources.map(|((vector, rows), places)| Scattered { vector, rows, places }).collect_vec();
            Arc::new(Vector::scatter(column.ty.class(), len, &sources))
        };
        Ok(Self { vectors: columns.iter().map(lay_out).collect(), index, _memory: memory })
    }

    /// Gives each row of the frame its match, and drops those that have none.
    pub fn join(&self, mut frame: Frame, key: StoredColumn) -> Frame {
        let (keys, rows) = frame.column(key);
        let (min, max, _) = integers(keys);
        let mut matches = match self.index {
            JoinIndex::ByKey { least, greatest, filled: None } if least <= min && max <= greatest => {
                place(&frame, key, |key| key.wrapping_sub(least) as u32)
            }
            JoinIndex::ByKey { least, greatest, ref filled } => place(&frame, key, |key| {
                // A key below the least wraps round to far past the end.
                let place = key.wrapping_sub(least) as u64;
                let last = greatest.abs_diff(least);
                let is_filled = filled.as_ref().is_none_or(|filled| filled.value(place.min(last) as usize));
                std::hint::select_unpredictable(is_filled & (place <= last), place as u32, NO_MATCH)
            }),
            JoinIndex::Hashed(ref places) => place(&frame, key, |key| places.get(&key).copied().unwrap_or(NO_MATCH)),
        };
        if let Some(nulls) = keys.nulls() {
            let nulls = matches.iter_mut().zip(rows).filter(|(_, row)| nulls.is_null(**row as usize));
            nulls.for_each(|(it, _)| *it = NO_MATCH);
        }
        let is_matched = |index: usize| matches[index] != NO_MATCH;
        let matched = matches.contains(&NO_MATCH).then(|| retain((0..matches.len() as u32).collect(), is_matched));
        frame.rows.push(matches);
        match matched {
            Some(matched) => frame.pick(&matched),
            None => frame,
        }
    }
}

/// The place of each row's key.
fn place(frame: &Frame, key: StoredColumn, mut place: impl FnMut(i64) -> u32) -> Vec<u32> {
    let (keys, rows) = frame.column(key);
    let (min, _, offsets) = integers(keys);
    with_codes!(offsets, offsets => {
        rows.iter().map(|&row| place(min.wrapping_add_unsigned(code_at(offsets, row)))).collect()
    })
}
