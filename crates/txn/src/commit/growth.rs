//! How much more a write set will take in the delta than in the log. Admission control needs it, and never sees a row.
//!
//! Two things grow. A null is one bit in the log, but has its column's width in a chunk. And a partial update becomes a whole
//! row. Its hint pays for that if the row is a stored one, but not if the transaction has itself written the row before.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use silt_core::change::{Action, Change};
use silt_core::{Class, ColumnId, Datum, KeyHash, Result, Schema, TableId, row};

use crate::resources::Resources;
use crate::table_write::{ConflictRepair, KeySelection, TableWrite};
use crate::values::rows;
use crate::workspace::Workspace;
use crate::write_set::WriteStep;
use crate::{buffer, convert};

/// Short values are not followed. Those of one row come to less than this.
const UNCOUNTED_ROW_BYTES: usize = 1024;
/// What it takes to follow one long value, roughly.
const VALUE_BYTES: u64 = 80;
/// From this many changes to keys that it has already changed, a transaction must know what rows they are merged with.
const MANY_REPEATS: usize = 1024;

#[derive(Default)]
pub(super) struct Growth {
    pub bytes: u64,
    /// The tables for which the count could be far too low if someone else wrote one of the keys first.
    pub needs_unchanged: BTreeSet<TableId>,
}

pub(super) async fn growth(workspace: &Workspace) -> Result<Growth> {
    let mut growth = Growth::default();
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for step in workspace.writes().steps() {
        if let WriteStep::Write(write) = step {
            let rows: u64 = write.batches.iter().map(|buffered| buffered.footprint.rows).sum();
            growth.bytes += (rows * narrowest_row_bytes(&write.table.schema)).saturating_sub(write.size_bytes());
            tables.entry(write.table.id).or_default().push(write);
        }
    }
    let merges =
        |write: &&TableWrite| write.basis.as_ref().is_some_and(|it| matches!(it.repair, ConflictRepair::Hint { .. }));
    for (table, writes) in tables.into_iter().filter(|(_, writes)| writes.iter().any(merges)) {
        let mut hashes = Vec::from_iter(writes.iter().flat_map(|write| write.live_hashes()));
        hashes.sort_unstable();
        let repeats = || hashes.iter().tuple_windows().filter(|(a, b)| a == b).map(|(hash, _)| *hash);
        if repeats().count() >= MANY_REPEATS {
            growth.needs_unchanged.insert(table);
        }
        let repeated = HashSet::from_iter(repeats());
        drop(hashes);
        if !repeated.is_empty() {
            growth.bytes += Box::pin(copied_bytes(workspace.resources(), &writes, repeated)).await?;
        }
    }
    Ok(growth)
}

/// A sealed chunk narrows every class of values but floats.
fn narrowest_row_bytes(schema: &Schema) -> u64 {
    schema.columns.iter().map(|column| if column.ty.class() == Class::Float { 8 } else { 1 }).sum()
}

/// What the partial updates of these keys will copy from earlier changes. It fails if that would make a row too long.
async fn copied_bytes(resources: &Resources, writes: &[&TableWrite], keys: HashSet<KeyHash>) -> Result<u64> {
    let keys = KeySelection::Only(keys);
    let memory = resources.budgets.working_memory();
    let mut rows = HashMap::<KeyHash, LongValues>::new();
    let mut copied_bytes = 0;
    for write in writes {
        let schema = &write.table.schema;
        // The rows that were written before a column was added read its backfill.
        let added = schema.columns.iter().filter(|column| column.id >= writes[0].table.schema.next_column);
        let backfill_bytes: usize = added.map(|column| length(column.backfill.as_datum())).sum();
        for buffered in &write.batches {
            for change in write.load(buffered, &keys, &resources.host.cores).await?.iter() {
                let (hash, change) = change?;
                let mut values = rows.remove(&hash).unwrap_or_default();
                let room = values.0.capacity();
                values.apply(schema, change)?;
                buffer::reserve(&memory, (values.0.capacity() - room) as u64 * VALUE_BYTES)?;
                if let Action::Merge { row, hint, .. } = change.action {
                    let hint_bytes = hint.map_or(0, <[u8]>::len);
                    let most_bytes = resources.settings.max_row_bytes.max(hint_bytes);
                    if values.size_bytes() > most_bytes {
                        return Err(rows::too_long(most_bytes).context(&write.table.name));
                    }
                    copied_bytes +=
                        (values.size_bytes() + backfill_bytes).saturating_sub(row.len() + hint_bytes) as u64;
                }
                rows.extend((values.0.capacity() > 0).then_some((hash, values)));
            }
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(copied_bytes)
}

fn length(datum: Datum<'_>) -> usize {
    if let Datum::Bytes(bytes) = datum { bytes.len() } else { 0 }
}

/// The most that each long value of one row may have.
#[derive(Default)]
struct LongValues(Vec<(ColumnId, usize)>);

impl LongValues {
    fn size_bytes(&self) -> usize {
        self.0.iter().map(|(_, bytes)| bytes).sum()
    }

    fn apply(&mut self, schema: &Schema, change: Change<'_>) -> Result<()> {
        let (mut new, mut stored) = (Vec::new(), Vec::new());
        let mut named = None;
        match change.action {
            Action::Delete => {}
            Action::Upsert { row } => row::decode(schema, row, &mut new)?,
            Action::Merge { row, named: bits, hint } => {
                row::decode(schema, row, &mut new)?;
                hint.map(|hint| row::decode(schema, hint, &mut stored)).transpose()?;
                named = Some(bits);
            }
        }
        let before = BTreeMap::from_iter(self.0.drain(..));
        let texts = || schema.columns.iter().enumerate().filter(|(_, column)| column.ty.class() == Class::Bytes);
        let long_bytes = UNCOUNTED_ROW_BYTES / texts().count().max(1);
        for (index, column) in texts() {
            let length_in = |values: &[Datum<'_>]| values.get(index).copied().map_or(0, length);
            // A change with a version may be ignored, so it is not certain to replace anything.
            let replaces = change.version.is_none() && named.is_none_or(|bits| convert::is_named(bits, index));
            let kept = if replaces { 0 } else { before.get(&column.id).copied().unwrap_or(length_in(&stored)) };
            let bytes = kept.max(length_in(&new));
            if bytes > long_bytes {
                self.0.reserve_exact(1);
                self.0.push((column.id, bytes));
            }
        }
        Ok(())
    }
}
