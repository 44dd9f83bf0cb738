//! The signed changes of a table, as the plain difference of two snapshots.
//!
//! A position in a part always holds the same row. So the rows that died are the positions that are live only in the first
//! snapshot, and those that were born are live only in the second. That is right for any two snapshots, in either order and
//! whatever lies between them. A row that a fold has moved dies in one part and is born in another, which costs time and
//! changes nothing. A snapshot that can no longer be read is an error, and is never taken for no change (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::BooleanBuffer;
use futures::future::try_join;
use futures::stream::BoxStream;
use silt_cells::RowChange;
use silt_core::{Column, PartId, Result, TabletId};
use silt_scan::leaf::{PartSlice, PlannedBlock, ScanExec, ScanSpec, SiltTable};

const BATCH_ROWS: usize = 4096;

/// The parts of a table at one snapshot, which stays pinned.
pub(crate) struct TableParts {
    pub table: Arc<SiltTable>,
    spec: Arc<ScanSpec>,
}

impl TableParts {
    pub async fn of(table: Arc<SiltTable>) -> Result<Self> {
        Ok(Self { spec: table.prune(&[]).await?, table })
    }

    pub fn live_rows(&self) -> u64 {
        self.spec.live_rows()
    }

    /// A scan of the parts that `other` lacks, or has with other counts of rows or tombstones.
    fn scan_unlike(&self, other: Option<&Self>, columns: &[Column]) -> ScanExec {
        let counts = |slice: &PartSlice| (slice.part.tablet, slice.part.id, slice.part.rows, slice.part.dead);
        let same = BTreeSet::from_iter(other.iter().flat_map(|other| &other.spec.slices).map(counts));
        let slices = self.spec.slices.iter().filter(|slice| !same.contains(&counts(slice))).cloned().collect();
        let spec = ScanSpec { columns: columns.to_vec(), ..self.spec.of(slices) };
        ScanExec::new(self.table.reader().clone(), Arc::new(spec), None)
    }
}

/// The changes between two snapshots, located but not yet read.
pub(crate) struct SignedChanges(Vec<(RowChange, ScanExec, Vec<PlannedBlock>)>);

impl SignedChanges {
    /// With no `from`, every row is born. The columns must be the same in both snapshots.
    pub async fn between(from: Option<&TableParts>, to: &TableParts, columns: &[Column]) -> Result<Self> {
        let after = to.scan_unlike(from, columns);
        let Some(from) = from else {
            let blocks = after.plan_blocks().await?.concat();
            return Ok(Self(vec![(RowChange::Born, after, blocks)]));
        };
        let before = from.scan_unlike(Some(to), columns);
        let (old, new) = try_join(before.plan_blocks(), after.plan_blocks()).await?;
        let (old, new) = (old.concat(), new.concat());
        Ok(Self(vec![(RowChange::Died, before, only_in(&old, &new)), (RowChange::Born, after, only_in(&new, &old))]))
    }

    pub fn rows(&self) -> u64 {
        self.0.iter().flat_map(|(.., blocks)| blocks).map(|block| u64::from(block.live_rows)).sum()
    }

    /// The deaths come first, so no count is ever below zero.
    pub fn read(self) -> Vec<(RowChange, BoxStream<'static, Result<RecordBatch>>)> {
        let sides = self.0.into_iter().filter(|(.., blocks)| !blocks.is_empty());
        sides.map(|(change, scan, blocks)| (change, scan.read_batches(blocks, BATCH_ROWS))).collect()
    }
}

/// These blocks, masked to the rows that are not live in `others`.
fn only_in(blocks: &[PlannedBlock], others: &[PlannedBlock]) -> Vec<PlannedBlock> {
    let place = |it: &PlannedBlock| -> (TabletId, PartId, u32) { (it.id.part.tablet, it.id.part.id, it.id.block) };
    let others = BTreeMap::from_iter(others.iter().map(|other| (place(other), other)));
    let remainder = |block: &PlannedBlock| {
        let Some(other) = others.get(&place(block)) else { return Some(block.clone()) };
        let live = &live_mask(block, block.id.rows) & &!&live_mask(other, block.id.rows);
        let live_rows = live.count_set_bits() as u32;
        (live_rows > 0).then(|| PlannedBlock { live: Some(live), live_rows, ..block.clone() })
    };
    blocks.iter().filter_map(remainder).collect()
}

/// Which of a block's first `rows` positions are live. An open chunk may have fewer than that, or more.
fn live_mask(block: &PlannedBlock, rows: u32) -> BooleanBuffer {
    match &block.live {
        Some(live) if live.len() == rows as usize => live.clone(),
        live => BooleanBuffer::collect_bool(rows as usize, |row| {
            row < block.id.rows as usize && live.as_ref().is_none_or(|live| live.value(row))
        }),
    }
}
