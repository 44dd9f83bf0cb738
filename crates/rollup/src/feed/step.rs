//! The rows that were born and that died in one interval of LSNs, in narrow codes.
//!
//! Each row has its own LSN. So steps may be cut anywhere, by any node, and still serve every snapshot that falls inside them.
//! The rows lie in *groups* that a rollup sums or [skips](super::pairing) together, so it never looks at those that it skips.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use hashbrown::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_cells::RowChange;
use silt_core::{Column, ColumnType, Error, Lsn, Result};
use silt_delta::ChangeStamp;
use silt_part::Vector;

use super::pairing::ColumnSet;
use super::rows::{ChangedRows, decode_vectors};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RowGroup {
    stamp: ChangeStamp,
    /// The columns in which each of its rows equals its pair.
    unchanged: ColumnSet,
    rows: u32,
}

impl RowGroup {
    /// The values of rows that every rollup skips are left out.
    fn stored_rows(&self) -> u32 {
        if self.unchanged == ColumnSet::ALL { 0 } else { self.rows }
    }
}

#[derive(Default)]
pub struct GroupedRows {
    groups: Arc<[RowGroup]>,
    /// The stored rows of each group in turn.
    vectors: Vec<Vector>,
}

impl GroupedRows {
    pub fn of(rows: &ChangedRows, unchanged: &[ColumnSet]) -> Self {
        let mut places = HashMap::new();
        let mut groups = Vec::new();
        let place_of = |(&stamp, &unchanged): (&ChangeStamp, &ColumnSet)| {
            let place = *places.entry((stamp, unchanged)).or_insert(groups.len());
            if place == groups.len() {
                groups.push(RowGroup { stamp, unchanged, rows: 0 });
            }
            groups[place].rows += 1;
            place
        };
        let places = rows.stamps.iter().zip(unchanged).map(place_of).collect_vec();
        let mut members = groups.iter().map(|group| Vec::with_capacity(group.rows as usize)).collect_vec();
        (0..).zip(places).for_each(|(row, place)| members[place].push(row));
        let stored = groups.iter().zip(&members).map(|(group, members)| &members[..group.stored_rows() as usize]);
        Self { vectors: rows.values_of(&stored.collect_vec().concat()), groups: groups.into() }
    }
}

/// All of a table's changes after `after` and up to `until`.
pub struct FeedStep {
    pub after: Lsn,
    pub until: Lsn,
    /// `None` is a gap, whose changes only the plain difference of two snapshots can tell.
    rows: Option<GroupedRows>,
    /// Its memory, once it has been encoded too.
    pub size_bytes: u64,
    encoded: OnceLock<Vec<Bytes>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SentStep {
    after: Lsn,
    until: Lsn,
    rows: Option<(Arc<[RowGroup]>, Vec<Bytes>)>,
}

impl FeedStep {
    pub fn new(after: Lsn, until: Lsn, rows: Option<GroupedRows>) -> Self {
        let of_rows = |rows: &GroupedRows| {
            size_of_val(&*rows.groups) + 2 * rows.vectors.iter().map(Vector::size_bytes).sum::<usize>()
        };
        let size_bytes = (size_of::<Self>() + rows.as_ref().map_or(0, of_rows)) as u64;
        Self { after, until, rows, size_bytes, encoded: OnceLock::new() }
    }

    pub(super) fn received(SentStep { after, until, rows }: SentStep, columns: &[Column]) -> Result<Self> {
        let Some((groups, encoded)) = rows else { return Ok(Self::new(after, until, None)) };
        let vectors = decode_vectors(&encoded, columns, groups.iter().map(|group| group.stored_rows() as usize).sum())?;
        Ok(Self::new(after, until, Some(GroupedRows { groups, vectors })))
    }

    pub(super) fn to_send(&self) -> SentStep {
        let encode = |rows: &GroupedRows| {
            let encoded = self.encoded.get_or_init(|| rows.vectors.iter().map(Vector::to_bytes).collect());
            (rows.groups.clone(), encoded.clone())
        };
        SentStep { after: self.after, until: self.until, rows: self.rows.as_ref().map(encode) }
    }

    fn rows(&self) -> Result<&GroupedRows> {
        let gap = || Error::retry(format!("the changes from {} to {} cannot be listed", self.after, self.until));
        self.rows.as_ref().ok_or_else(gap)
    }

    /// The numbers of its rows that were born, or that died, after `after` and up to `until`, and that matter to a rollup which reads
    /// these columns. Also returns how many do not matter. A gap is an error (I7).
    pub fn select(&self, change: RowChange, after: Lsn, until: Lsn, read: ColumnSet) -> Result<(Vec<u32>, u64)> {
        let (mut selected, mut skipped_rows, mut start) = (Vec::new(), 0, 0);
        for group @ RowGroup { stamp, unchanged, rows } in &*self.rows()?.groups {
            if stamp.is_birth() == (change == RowChange::Born) && after < stamp.lsn() && stamp.lsn() <= until {
                match unchanged.includes(read) {
                    true => skipped_rows += u64::from(*rows),
                    false => selected.extend(start..start + rows),
                }
            }
            start += group.stored_rows();
        }
        Ok((selected, skipped_rows))
    }

    /// Decodes some rows of some of the feed's columns.
    pub fn batch(&self, rows: &[u32], columns: &[(usize, ColumnType)], schema: &SchemaRef) -> Result<RecordBatch> {
        let vectors = &self.rows()?.vectors;
        let arrays = columns.iter().map(|&(index, ty)| vectors[index].to_arrow_at(ty, rows)).try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(schema.clone(), arrays, &options).map_err(Error::retry)
    }
}
