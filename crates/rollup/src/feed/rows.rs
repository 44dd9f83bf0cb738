//! Rows that were born or that died, as the delta and the owners of blocks give them.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use silt_core::{Column, Error, Result};
use silt_delta::ChangeStamp;
use silt_part::Vector;

/// Some changed rows, with a vector for each of the feed's columns. It may have no vectors if it has no rows.
#[derive(Default)]
pub struct ChangedRows {
    pub stamps: Arc<[ChangeStamp]>,
    pub vectors: Vec<Vector>,
}

impl ChangedRows {
    pub fn decode(stamps: Arc<[ChangeStamp]>, encoded: &[Bytes], columns: &[Column]) -> Result<Self> {
        Ok(Self { vectors: decode_vectors(encoded, columns, stamps.len())?, stamps })
    }

    pub fn concat(mut pieces: Vec<Self>) -> Self {
        pieces.retain(|piece| !piece.stamps.is_empty());
        let Some(first) = pieces.first() else { return Self::default() };
        let column = |index| Vector::concat(&pieces.iter().map(|piece| &piece.vectors[index]).collect_vec());
        Self {
            stamps: pieces.iter().map(|piece| &piece.stamps[..]).collect_vec().concat().into(),
            vectors: (0..first.vectors.len()).map(column).collect(),
        }
    }

    pub fn take(&self, rows: &[u32]) -> Self {
        Self { stamps: rows.iter().map(|&row| self.stamps[row as usize]).collect(), vectors: self.values_of(rows) }
    }

    pub fn values_of(&self, rows: &[u32]) -> Vec<Vector> {
        self.vectors.iter().filter(|_| !rows.is_empty()).map(|vector| vector.take(rows)).collect()
    }
}

pub(super) fn decode_vectors(encoded: &[Bytes], columns: &[Column], rows: usize) -> Result<Vec<Vector>> {
    let vectors: Vec<_> = encoded.iter().map(|bytes| Vector::decode(bytes)).try_collect()?;
    let expected = columns.iter().map(|column| (column.ty.class(), rows));
    if rows > 0 && !vectors.iter().map(|vector| (vector.class(), vector.len())).eq(expected) {
        return Err(Error::corrupt("some changed rows lack their values"));
    }
    Ok(vectors)
}
