//! How much more a write set will take in the delta than in the log. Admission control needs it, and never sees a row.
//!
//! - A null is one bit in the log, but has its column's width in a chunk.
//! - One row can begin a chunk, which keeps the bounds of every column in memory.
//! - A partial update becomes a whole row. Its hint pays for that if the row is a stored one, but not if the transaction has
//!   itself written the row before.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use silt_core::change::{Action, Change};
use silt_core::{Class, ColumnId, Datum, KeyHash, Result, Schema, row};
use silt_host::Reservation;
use silt_log::{Ddl, Growth, ReadSet, ReadSetKind};
use silt_part::Bounds;
use silt_scan::reader::ReadSnapshot;

use crate::overlay::RowsByKey;
use crate::resources::Resources;
use crate::table_write::{KeySelection, TableWrite, keys_of};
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
/// What a chunk takes besides its rows and the bounds of its columns, roughly.
const CHUNK_BYTES: u64 = 1024;

type LongRows = HashMap<KeyHash, LongValues>;

/// Where the count could be far too low if someone else wrote a key first, it adds a read set of such keys. That covers no
/// step, so a conflict on it needs no repair. The workspace then `has_moved` to a new snapshot, whose rows are measured.
pub(super) async fn measure(
    workspace: &mut Workspace,
    has_moved: bool,
    read_sets: &mut Vec<ReadSet>,
) -> Result<Growth> {
    let snapshot = if has_moved { Some(workspace.snapshot().await?) } else { None };
    let (workspace, resources) = (&*workspace, workspace.resources());
    let unspillable_bytes = chunk_bytes(workspace.writes().steps()).saturating_sub(Growth::UNCOUNTED_CHUNK_BYTES);
    let mut bytes = unspillable_bytes;
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for step in workspace.writes().steps() {
        if let WriteStep::Write(write) = step {
            let rows: u64 = write.batches.iter().map(|buffered| buffered.footprint.rows).sum();
            bytes += (rows * narrowest_row_bytes(&write.table.schema)).saturating_sub(write.size_bytes());
            tables.entry(write.table.id).or_default().push(write);
        }
    }
    for (table, writes) in tables {
        let bases = writes.iter().filter_map(|write| write.basis.as_ref());
        let hinted = bases.filter(|basis| basis.is_of_hints);
        let Some(hinted_since) = hinted.map(|basis| basis.since).min() else { continue };
        let hashes = writes.iter().flat_map(|write| write.live_hashes()).sorted_unstable();
        let repeats = Vec::from_iter(hashes.tuple_windows().filter(|(a, b)| a == b).map(|(hash, _)| hash));
        if repeats.is_empty() || !writes.iter().any(|write| has_long_values(&write.table.schema)) {
            continue;
        }
        let repeated = HashSet::from_iter(repeats.iter().copied());
        let needs_unchanged = repeats.len() >= MANY_REPEATS && !Ddl::is_alias(table);
        if needs_unchanged {
            let keys =
                (repeated.len() <= resources.settings.max_read_set_keys).then(|| repeats.into_iter().dedup().collect());
            let since = snapshot.as_ref().map_or(hinted_since, ReadSnapshot::lsn);
            read_sets.push(ReadSet { table, since, keys, kind: ReadSetKind::Unchanged });
        }
        let (repeated, memory) = (KeySelection::Only(repeated), resources.budgets.working_memory());
        let stored = match snapshot.as_ref().filter(|_| needs_unchanged && workspace.overlay().keeps_stored(table)) {
            Some(snapshot) => Box::pin(stored_rows(workspace, snapshot, &writes, &repeated, &memory)).await?,
            None => LongRows::new(),
        };
        bytes += Box::pin(copied_bytes(resources, &writes, &repeated, stored, &memory)).await?;
    }
    Ok(Growth { bytes, unspillable_bytes })
}

/// The most that the chunks which these steps begin keep in memory. Each tablet begins one after `ALTER` or `TRUNCATE`.
fn chunk_bytes(steps: &[WriteStep]) -> u64 {
    let mut begun = HashMap::new();
    let mut bytes = 0;
    for step in steps {
        match step {
            WriteStep::Write(write) => {
                let schema = &write.table.schema;
                let (version, chunks) = begun.entry(write.table.id).or_insert((schema.version, 0));
                if *version != schema.version {
                    (*version, *chunks) = (schema.version, 0);
                }
                let rows: u64 = write.batches.iter().map(|buffered| buffered.footprint.rows).sum();
                let more = rows.min((write.table.tablets.len() as u64).saturating_sub(*chunks));
                *chunks += more;
                bytes += more * (CHUNK_BYTES + (schema.columns.len() * size_of::<Bounds>()) as u64);
            }
            WriteStep::Ddl(_, Some(truncated)) => _ = begun.remove(truncated),
            WriteStep::Ddl(_, None) => {}
        }
    }
    bytes
}

/// Whether a partial update can copy a value of any length.
fn has_long_values(schema: &Schema) -> bool {
    schema.columns.iter().any(|column| column.ty.class().has_any_length() && !schema.key.contains(&column.id))
}

/// The long values that these keys have in the snapshot.
async fn stored_rows(
    workspace: &Workspace,
    snapshot: &ReadSnapshot,
    writes: &[&TableWrite],
    selection: &KeySelection,
    memory: &Reservation,
) -> Result<LongRows> {
    let mut keys = HashSet::new();
    for write in writes {
        for buffered in &write.batches {
            for key in keys_of(&write.load(buffered, selection, &workspace.resources().host.cores).await?)? {
                if !keys.contains(&key) {
                    buffer::reserve(memory, key.len() as u64 + VALUE_BYTES)?;
                    keys.insert(Bytes::copy_from_slice(&key));
                }
            }
        }
    }
    let (table, keys) = (&writes[0].table, Vec::from_iter(keys.into_iter().sorted_unstable()));
    let mut rows = LongRows::new();
    let mut stored = RowsByKey::new(0, table, snapshot, &keys);
    for key in &keys {
        let Some(row) = stored.next(workspace.overlay()).await?.row else { continue };
        let mut values = LongValues::default();
        values.apply(&table.schema, Change { key, version: None, action: Action::Upsert { row: &row } })?;
        buffer::reserve(memory, values.0.capacity() as u64 * VALUE_BYTES)?;
        rows.extend((values.0.capacity() > 0).then_some((KeyHash::of(key), values)));
    }
    Ok(rows)
}

/// A sealed chunk narrows every class of values but floats.
fn narrowest_row_bytes(schema: &Schema) -> u64 {
    schema.columns.iter().map(|column| if column.ty.class() == Class::Float { 8 } else { 1 }).sum()
}

/// What the partial updates of these keys will copy from earlier changes. It fails if that would make a row too long.
async fn copied_bytes(
    resources: &Resources,
    writes: &[&TableWrite],
    keys: &KeySelection,
    mut rows: LongRows,
    memory: &Reservation,
) -> Result<u64> {
    let mut copied_bytes = 0;
    for write in writes {
        let schema = &write.table.schema;
        // The rows that were written before a column was added read its backfill.
        let added = schema.columns.iter().filter(|column| column.id >= writes[0].table.schema.next_column);
        let backfill_bytes: usize = added.map(|column| column.backfill.as_datum().length_bytes()).sum();
        for buffered in &write.batches {
            for change in write.load(buffered, keys, &resources.host.cores).await?.iter() {
                let (hash, change) = change?;
                let mut values = rows.remove(&hash).unwrap_or_default();
                let room = values.0.capacity();
                values.apply(schema, change)?;
                buffer::reserve(memory, (values.0.capacity() - room) as u64 * VALUE_BYTES)?;
                // One that sets every column copies nothing, as an upsert does not.
                if let Action::Merge { row, named, hint } = change.action
                    && !(0..schema.columns.len()).all(|index| convert::is_named(named, index))
                {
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
        let texts = || schema.columns.iter().enumerate().filter(|(_, column)| column.ty.class().has_any_length());
        let long_bytes = UNCOUNTED_ROW_BYTES / texts().count().max(1);
        for (index, column) in texts() {
            let length_in = |values: &[Datum<'_>]| values.get(index).copied().map_or(0, Datum::length_bytes);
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
