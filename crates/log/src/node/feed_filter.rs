//! Cuts a page of the feed down to the changes that one delta node applies.
//!
//! Each row is kept by two delta nodes. If every node read the whole log, more nodes would not spare any node's link, and the
//! followers' links would have to carry a copy for each.
//!
//! A change is left out only if its tablet is not on that node now, and has been neither born nor moved since the change's
//! entry. So it was not on that node then either. A tablet that comes to the node later is rebuilt from the whole feed. Edits
//! and staged batches are never left out, and a page reaches its LSN even if nothing is left of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{KeyHash, Lsn, NodeName, Result, TableId, TabletId};

use crate::messages::{Decided, FeedEntries};
use crate::record::{PackedRecords, RowForm};
use crate::{Record, Step};

/// Readers that keep up are only milliseconds apart.
const MAX_UNPACKED_BYTES: u64 = 16 << 20;
const MAX_UNPACKED_ENTRIES: usize = 256;

/// Where the tablets are, at an LSN that is not before any entry of the page.
pub(super) struct FeedFilter {
    pub reader: NodeName,
    pub catalog: Arc<Catalog>,
    pub last_moves: OrdMap<TabletId, Lsn>,
}

/// The latest entries that have been decompressed, and their size, so that all readers share that work.
#[derive(Default)]
pub(super) struct UnpackedEntries(Mutex<(BTreeMap<Lsn, Arc<Record>>, u64)>);

impl UnpackedEntries {
    fn get(&self, entry: &Decided) -> Result<Arc<Record>> {
        let (records, size_bytes) = &mut *self.0.lock();
        if let Some(record) = records.get(&entry.lsn) {
            return Ok(record.clone());
        }
        let record = Arc::new(entry.record(RowForm::Rows)?);
        *size_bytes += record.change_bytes();
        records.insert(entry.lsn, record.clone());
        while (*size_bytes > MAX_UNPACKED_BYTES || records.len() > MAX_UNPACKED_ENTRIES)
            && let Some((_, oldest)) = records.pop_first()
        {
            *size_bytes -= oldest.change_bytes();
        }
        Ok(record)
    }
}

impl FeedFilter {
    /// It blocks.
    pub fn apply(&self, entries: &[Decided], unpacked: &UnpackedEntries) -> Result<FeedEntries> {
        let (mut records, mut omitted_bytes) = (Vec::new(), 0);
        let mut needs = BTreeMap::new();
        for entry in entries {
            let whole = unpacked.get(entry)?;
            let mut record = Record { steps: Vec::new(), ..*whole };
            for step in &whole.steps {
                let Step::Write(batch) = step else {
                    record.steps.push(step.clone());
                    continue;
                };
                let needs = needs.entry(batch.table).or_insert_with(|| self.needs(batch.table));
                let kept = batch.filtered(|hash| {
                    let tablet = needs.partition_point(|&(last_hash, _)| last_hash < hash);
                    needs.get(tablet).is_none_or(|&(_, needed_through)| entry.lsn <= needed_through)
                })?;
                omitted_bytes += (batch.size_bytes() - kept.size_bytes()) as u64;
                record.steps.extend((!kept.is_empty() || batch.is_empty()).then_some(Step::Write(kept)));
            }
            records.extend((!record.steps.is_empty()).then_some(record));
        }
        Ok(FeedEntries::Filtered { records: PackedRecords::pack(&records), omitted_bytes })
    }

    /// For each tablet in order, its last hash and the last entry whose changes to it the reader may need. A table that
    /// has been dropped has none, and so loses no changes.
    fn needs(&self, table: TableId) -> Vec<(KeyHash, Lsn)> {
        let needed_through = |tablet: &Tablet| match tablet.replicas.contains(&self.reader) {
            true => Lsn(u64::MAX),
            false => self.last_moves.get(&tablet.id).copied().unwrap_or(tablet.born),
        };
        let tablets = self.catalog.tables.get(&table).into_iter().flat_map(|table| self.catalog.tablets_of(table));
        tablets.map(|tablet| (tablet.hashes.last, needed_through(tablet))).collect()
    }
}
