//! A run as bytes, for other nodes and for the store: its columns as they lie in memory, checked on the way back in.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::envelope::Format;
use silt_core::{Error, Result};
use silt_host::ByteBudget;
use silt_part::vector::{Code, Codes};
use silt_part::with_codes;

use crate::block::{BLOCK_CELLS, CellBlock};
use crate::key_column::{CodedKey, KeyDomain, MAX_SPAN};
use crate::layout::CellLayout;
use crate::run::CellRun;
use crate::sums::CellSums;

pub(crate) const FORMAT: Format = Format { name: "a rollup's run", magic: *b"SRUN" };

const _: () = assert!(cfg!(target_endian = "little"), "columns are stored as they lie in memory");

/// The width of a column's codes follows from its length.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredCells {
    cells: u32,
    keys: Vec<(StoredDomain, Bytes)>,
    measures: Vec<StoredSums>,
}

#[derive(Serialize, Deserialize)]
enum StoredDomain {
    Span { first: i64, len: u32 },
    Integers(Bytes),
    Words { lengths: Vec<u32>, bytes: Bytes },
}

#[derive(Serialize, Deserialize)]
enum StoredSums {
    Narrow { min: i64, offsets: Bytes },
    Wide(Bytes),
}

impl CellRun {
    pub fn to_bytes(&self) -> Bytes {
        FORMAT.encode(&self.blocks.iter().map(|block| StoredCells::of(block)).collect_vec()).into()
    }

    pub fn from_bytes(layout: &CellLayout, bytes: &[u8], budget: &ByteBudget) -> Result<Self> {
        let block = |stored: StoredCells| {
            let block = stored.into_block().filter(|block| layout.describes(block));
            block.ok_or_else(|| Error::corrupt("a run is malformed, or is of another rollup"))?.kept_in(budget)
        };
        FORMAT.decode::<Vec<StoredCells>>(bytes)?.into_iter().map(block).process_results(|blocks| Self::of(blocks))
    }
}

impl StoredCells {
    fn of(block: &CellBlock) -> Self {
        let codes = |codes: &Codes| with_codes!(codes, codes => bytes_of(codes));
        let domain = |domain: &KeyDomain| match *domain {
            KeyDomain::Span { first, len } => StoredDomain::Span { first, len },
            KeyDomain::Integers(ref integers) => StoredDomain::Integers(bytes_of(integers)),
            KeyDomain::Words(ref words) => StoredDomain::Words {
                lengths: words.iter().map(|word| word.len() as u32).collect(),
                bytes: words.iter().collect_vec().concat().into(),
            },
        };
        let sums = |sums: &CellSums| match sums {
            CellSums::Narrow { min, offsets, .. } => StoredSums::Narrow { min: *min, offsets: codes(offsets) },
            CellSums::Wide(sums) => StoredSums::Wide(bytes_of(sums)),
        };
        Self {
            cells: block.cells as u32,
            keys: block.keys.iter().map(|key| (domain(&key.domain), codes(&key.codes))).collect(),
            measures: block.measures.iter().map(sums).collect(),
        }
    }

    fn into_block(self) -> Option<CellBlock> {
        let cells = Some(self.cells as usize).filter(|cells| (1..=BLOCK_CELLS).contains(cells))?;
        let key = |(domain, codes): (StoredDomain, Bytes)| {
            let domain = domain.into_domain()?;
            let (codes, highest) = codes_of(&codes, cells)?;
            let null = u64::from(domain.len());
            (highest <= null).then_some(CodedKey { domain, codes, has_nulls: highest == null })
        };
        let sums = |sums| match sums {
            StoredSums::Narrow { min, offsets } => {
                let (offsets, highest) = codes_of(&offsets, cells)?;
                Some(CellSums::Narrow { min, max: min.checked_add_unsigned(highest)?, offsets })
            }
            StoredSums::Wide(sums) => values_of(&sums, cells).map(CellSums::Wide),
        };
        let keys = self.keys.into_iter().map(key).collect::<Option<_>>()?;
        Some(CellBlock::new(cells, keys, self.measures.into_iter().map(sums).collect::<Option<_>>()?))
    }
}

impl StoredDomain {
    fn into_domain(self) -> Option<KeyDomain> {
        match self {
            Self::Span { first, len } => {
                let fits = u64::from(len) <= MAX_SPAN && first.checked_add(len.saturating_sub(1).into()).is_some();
                fits.then_some(KeyDomain::Span { first, len })
            }
            Self::Integers(bytes) => {
                let integers = values_of::<i64>(&bytes, bytes.len() / size_of::<i64>())?;
                integers.is_sorted_by(|a, b| a < b).then(|| KeyDomain::Integers(integers[..].into()))
            }
            Self::Words { lengths, bytes } => {
                let mut rest = &bytes[..];
                let words =
                    lengths.iter().map(|&length| rest.split_off(..length as usize)).collect::<Option<Vec<_>>>()?;
                words.is_sorted_by(|a, b| a < b).then(|| KeyDomain::Words(Arc::new(words.into_iter().collect())))
            }
        }
    }
}

fn bytes_of<T: bytemuck::Pod>(values: &[T]) -> Bytes {
    Bytes::copy_from_slice(bytemuck::cast_slice(values))
}

fn values_of<T: ArrowNativeType + bytemuck::Pod>(bytes: &[u8], count: usize) -> Option<ScalarBuffer<T>> {
    (bytes.len() == count * size_of::<T>()).then(|| bytemuck::pod_collect_to_vec::<u8, T>(bytes).into())
}

/// The codes, and the highest of them.
fn codes_of(bytes: &[u8], cells: usize) -> Option<(Codes, u64)> {
    let codes = match bytes.len() / cells {
        1 => Codes::U8(values_of(bytes, cells)?),
        2 => Codes::U16(values_of(bytes, cells)?),
        4 => Codes::U32(values_of(bytes, cells)?),
        _ => Codes::U64(values_of(bytes, cells)?),
    };
    let highest = with_codes!(&codes, codes => codes.iter().copied().max()?.wide());
    Some((codes, highest))
}
