//! Some thousands of cells, by column.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;
use silt_core::{Error, Result};
use silt_host::{ByteBudget, Reservation};
use silt_part::vector::Codes;
use silt_part::with_codes;

use crate::key_column::{CodedKey, KeyValue};
use crate::loops::gathered;
use crate::sums::CellSums;

/// The most cells in a block of a run. All that is needed to make one stays in the processor's second-level cache.
pub(crate) const BLOCK_CELLS: usize = 1 << 15;
/// What the allocator and Arrow keep beside each column.
const COLUMN_OVERHEAD_BYTES: usize = 160;

/// Some cells of a block, in order.
pub(crate) enum CellPicks {
    Ranges(Vec<Range<usize>>),
    Listed(Vec<u32>),
}

impl CellPicks {
    pub fn range(cells: Range<usize>) -> Self {
        Self::Ranges(Vec::from([cells]))
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Ranges(ranges) => ranges.iter().map(Range::len).sum(),
            Self::Listed(cells) => cells.len(),
        }
    }

    fn of<T: ArrowNativeType>(&self, buffer: &ScalarBuffer<T>) -> ScalarBuffer<T> {
        let values: &[T] = buffer;
        match self {
            Self::Ranges(ranges) if let [only] = &ranges[..] => buffer.slice(only.start, only.len()),
            Self::Ranges(ranges) => {
                let mut picked = Vec::with_capacity(self.len());
                ranges.iter().for_each(|range| picked.extend_from_slice(&values[range.clone()]));
                picked.into()
            }
            Self::Listed(cells) => gathered(values, cells).into(),
        }
    }

    fn of_codes(&self, codes: &Codes) -> Codes {
        match codes {
            Codes::U8(codes) => Codes::U8(self.of(codes)),
            Codes::U16(codes) => Codes::U16(self.of(codes)),
            Codes::U32(codes) => Codes::U32(self.of(codes)),
            Codes::U64(codes) => Codes::U64(self.of(codes)),
        }
    }
}

/// It is never empty. In a run its cells are sorted and distinct, but on their way there they need not be.
#[derive(Clone, Debug)]
pub(crate) struct CellBlock {
    pub cells: usize,
    pub keys: Vec<CodedKey>,
    pub measures: Vec<CellSums>,
    /// Whether it was picked from a larger block, whose values and memory it may still hold.
    pub is_picked: bool,
    memory: Option<Arc<Reservation>>,
}

impl CellBlock {
    pub fn new(cells: usize, keys: Vec<CodedKey>, measures: Vec<CellSums>) -> Self {
        Self { cells, keys, measures, is_picked: false, memory: None }
    }

    /// Counts it in the budget, for as long as it or any block that is picked from it lives.
    pub fn kept_in(self, budget: &ByteBudget) -> Result<Arc<Self>> {
        let bytes_of = |codes: &Codes| with_codes!(codes, codes => size_of_val(codes));
        let keys = self.keys.iter().map(|key| key.domain.size_bytes() + bytes_of(&key.codes));
        let measures = self.measures.iter().map(|sums| match sums {
            CellSums::Narrow { offsets, .. } => bytes_of(offsets),
            CellSums::Wide(sums) => sums.inner().len(),
        });
        let bytes: usize = keys.chain(measures).chain([0]).map(|bytes| bytes + COLUMN_OVERHEAD_BYTES).sum();
        let memory = budget.reserve(0);
        if !memory.try_grow(bytes as u64) {
            let limit = budget.limit_bytes();
            return Err(Error::over_budget(format!("it needs more than is left of {limit} bytes of memory")));
        }
        Ok(Arc::new(Self { memory: Some(Arc::new(memory)), ..self }))
    }

    pub fn size_bytes(&self) -> u64 {
        self.memory.as_ref().map_or(0, |memory| memory.bytes())
    }

    pub fn key_at(&self, cell: usize) -> impl Iterator<Item = KeyValue<'_>> + Clone {
        self.keys.iter().map(move |key| key.get(cell))
    }

    /// Some cells of some columns.
    pub fn picked(
        &self,
        picks: &CellPicks,
        keys: impl Iterator<Item = usize>,
        measures: impl Iterator<Item = usize>,
    ) -> Self {
        let key = |key: &CodedKey| CodedKey { domain: key.domain.clone(), codes: picks.of_codes(&key.codes), ..*key };
        let sums = |sums: &CellSums| match *sums {
            CellSums::Narrow { min, max, ref offsets } => {
                CellSums::Narrow { min, max, offsets: picks.of_codes(offsets) }
            }
            CellSums::Wide(ref sums) => CellSums::Wide(picks.of(sums)),
        };
        Self {
            cells: picks.len(),
            keys: keys.map(|at| key(&self.keys[at])).collect(),
            measures: measures.map(|at| sums(&self.measures[at])).collect(),
            is_picked: true,
            memory: self.memory.clone(),
        }
    }

    pub fn slice(&self, cells: Range<usize>) -> Self {
        self.picked(&CellPicks::range(cells), 0..self.keys.len(), 0..self.measures.len())
    }
}

/// No total of this measure over some cells of these blocks is further from zero than this.
pub(crate) fn bound_of<'a>(blocks: impl Iterator<Item = &'a CellBlock>, measure: usize) -> u64 {
    blocks.map(|block| block.measures[measure].bound()).fold(0, u64::saturating_add)
}
