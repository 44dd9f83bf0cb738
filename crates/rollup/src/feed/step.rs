//! The rows that were born and that died in one interval of LSNs, in narrow codes.
//!
//! Each row has its own LSN. So steps may be cut anywhere, by any node, and still serve every snapshot that falls inside them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_cells::RowChange;
use silt_core::{Column, ColumnType, Error, Lsn, Result};
use silt_delta::ChangeStamp;
use silt_part::Vector;

/// Some changed rows, with a vector for each of the feed's columns. It may have no vectors if it has no rows.
#[derive(Default)]
pub(super) struct ChangedRows {
    pub stamps: Arc<[ChangeStamp]>,
    pub vectors: Vec<Vector>,
}

impl ChangedRows {
    pub fn decode(stamps: Arc<[ChangeStamp]>, encoded: &[Bytes], columns: &[Column]) -> Result<Self> {
        let vectors: Vec<_> = encoded.iter().map(|bytes| Vector::decode(bytes)).try_collect()?;
        let expected = columns.iter().map(|column| (column.ty.class(), stamps.len()));
        if !stamps.is_empty() && !vectors.iter().map(|vector| (vector.class(), vector.len())).eq(expected) {
            return Err(Error::corrupt("some changed rows lack their values"));
        }
        Ok(Self { stamps, vectors })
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
}

/// All of a table's changes after `after` and up to `until`.
pub(crate) struct FeedStep {
    pub after: Lsn,
    pub until: Lsn,
    /// `None` is a gap, whose changes only the plain difference of two snapshots can tell.
    rows: Option<ChangedRows>,
    encoded: OnceLock<Vec<Bytes>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SentStep {
    after: Lsn,
    until: Lsn,
    rows: Option<(Arc<[ChangeStamp]>, Vec<Bytes>)>,
}

impl FeedStep {
    pub(super) fn new(after: Lsn, until: Lsn, rows: Option<ChangedRows>) -> Self {
        Self { after, until, rows, encoded: OnceLock::new() }
    }

    pub(super) fn received(SentStep { after, until, rows }: SentStep, columns: &[Column]) -> Result<Self> {
        let rows = rows.map(|(stamps, encoded)| ChangedRows::decode(stamps, &encoded, columns)).transpose()?;
        Ok(Self::new(after, until, rows))
    }

    pub(super) fn to_send(&self) -> SentStep {
        let encode = |rows: &ChangedRows| {
            let encoded = self.encoded.get_or_init(|| rows.vectors.iter().map(Vector::to_bytes).collect());
            (rows.stamps.clone(), encoded.clone())
        };
        SentStep { after: self.after, until: self.until, rows: self.rows.as_ref().map(encode) }
    }

    /// Its memory, once it has been encoded too.
    pub(super) fn size_bytes(&self) -> u64 {
        let of_rows = |rows: &ChangedRows| {
            size_of_val(&*rows.stamps) + 2 * rows.vectors.iter().map(Vector::size_bytes).sum::<usize>()
        };
        (size_of::<Self>() + self.rows.as_ref().map_or(0, of_rows)) as u64
    }

    fn rows(&self) -> Result<&ChangedRows> {
        let gap = || Error::retry(format!("the changes from {} to {} cannot be listed", self.after, self.until));
        self.rows.as_ref().ok_or_else(gap)
    }

    /// The numbers of its rows that were born, or that died, after `after` and up to `until`. A gap is an error (I7).
    pub fn select(&self, change: RowChange, after: Lsn, until: Lsn) -> Result<Vec<u32>> {
        let is_birth = matches!(change, RowChange::Born);
        let is_wanted =
            |stamp: &ChangeStamp| stamp.is_birth() == is_birth && after < stamp.lsn() && stamp.lsn() <= until;
        Ok(self.rows()?.stamps.iter().positions(is_wanted).map(|row| row as u32).collect())
    }

    /// Decodes some rows of some of the feed's columns.
    pub fn batch(&self, rows: &[u32], columns: &[(usize, ColumnType)], schema: &SchemaRef) -> Result<RecordBatch> {
        let vectors = &self.rows()?.vectors;
        let arrays = columns.iter().map(|&(index, ty)| vectors[index].to_arrow_at(ty, rows)).try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(schema.clone(), arrays, &options).map_err(Error::retry)
    }
}
