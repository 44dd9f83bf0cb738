//! A join to a small table on its integer key, as a look-up in an array.
//!
//! The table's columns stay narrow, and a joined row is only a number. So grouping by one of them uses its codes, just
//! as with a column of the scan.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use hashbrown::HashMap;
use itertools::Itertools;
use silt_part::vector::{Code, Values};
use silt_part::{Vector, with_codes};

use super::chain::Sifted;
use super::formula::{Frame, Input};

const NO_MATCH: u32 = u32::MAX;
/// An array is used unless it would have more than this many slots for each row.
const SLOTS_PER_ROW: u64 = 16;

/// Its live rows that passed its filters.
pub struct SmallTable {
    pub vectors: Vec<Arc<Vector>>,
    index: Index,
    _memory: MemoryReservation,
}

enum Index {
    Dense { min: i64, rows: Vec<u32> },
    Sparse(HashMap<i64, u32>),
}

impl SmallTable {
    pub async fn load(
        mut blocks: BoxStream<'static, Result<Sifted>>,
        columns: Vec<Input>,
        key: Input,
        memory: MemoryReservation,
    ) -> Result<Self> {
        let (mut sources, mut picks) = (Vec::new(), Vec::new());
        while let Some(block) = blocks.try_next().await? {
            let (source, vectors) = (sources.len() as u32, block.vectors.clone());
            memory.try_grow(vectors.iter().map(|vector| vector.size_bytes()).sum())?;
            for frame in block.frames() {
                picks.extend(frame?.rows[0].iter().map(|&row| (source, row)));
            }
            sources.push(vectors);
        }
        let gather = |column: &Input| {
            let sources = sources.iter().map(|vectors| &*vectors[column.vector]).collect_vec();
            Arc::new(Vector::interleave(column.ty.class(), &sources, &picks))
        };
        let vectors = columns.iter().map(gather).collect_vec();

        let (min, max, offsets) = integers(&vectors[key.vector]);
        let index = if max.abs_diff(min) / SLOTS_PER_ROW <= picks.len() as u64 {
            let slots = max.abs_diff(min) as usize + 1;
            memory.try_grow(slots * size_of::<u32>())?;
            let mut rows = vec![NO_MATCH; slots];
            with_codes!(offsets, offsets => (0..).zip(offsets).for_each(|(row, at)| rows[at.wide() as usize] = row));
            Index::Dense { min, rows }
        } else {
            memory.try_grow(picks.len() * 2 * size_of::<(i64, u32)>())?;
            Index::Sparse(
                (0..offsets.len()).map(|row| (min.wrapping_add_unsigned(offsets.get(row)), row as u32)).collect(),
            )
        };
        Ok(Self { vectors, index, _memory: memory })
    }

    /// Gives each row of the frame its match, and drops those that have none.
    pub fn join(&self, mut frame: Frame, key: Input) -> Frame {
        let (keys, rows) = frame.column(key);
        let (base, _, offsets) = integers(keys);
        let mut matches: Vec<u32> = with_codes!(offsets, offsets => {
            let keys = rows.iter().map(|&row| base.wrapping_add_unsigned(offsets[row as usize].wide()));
            match &self.index {
                // A key below `min` wraps round to far past the end.
                Index::Dense { min, rows } => {
                    keys.map(|key| rows.get(key.wrapping_sub(*min) as usize).copied().unwrap_or(NO_MATCH)).collect()
                }
                Index::Sparse(rows) => keys.map(|key| rows.get(&key).copied().unwrap_or(NO_MATCH)).collect(),
            }
        });
        if let Some(nulls) = keys.nulls() {
            matches
                .iter_mut()
                .zip(rows)
                .filter(|(_, row)| nulls.is_null(**row as usize))
                .for_each(|(it, _)| *it = NO_MATCH);
        }
        let matched = matches.contains(&NO_MATCH).then(|| matches.iter().positions(|&row| row != NO_MATCH));
        let matched = matched.map(|matched| matched.map(|index| index as u32).collect_vec());
        frame.rows.push(matches);
        match matched {
            Some(matched) => frame.pick(&matched),
            None => frame,
        }
    }
}

fn integers(vector: &Vector) -> (i64, i64, &silt_part::vector::Codes) {
    let Values::Ints { min, max, offsets } = vector.values() else { unreachable!("only integer keys are looked up") };
    (*min, *max, offsets)
}
