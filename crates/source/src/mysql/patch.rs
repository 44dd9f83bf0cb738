//! Brings snapshots that began at different instants to one position, with the rows that the log has for that time.
//!
//! ```text
//! the log   ────┬──────────┬─────┬─────┬──────┬────▶
//!             start       the snapshots      end
//! ```
//!
//! A row that was written between the start and the end is taken from the log. Any other is the same in every snapshot.

use std::collections::BTreeMap;

use silt_core::catalog::OriginTable;
use silt_core::change::Batch;
use silt_core::{Result, Value, key};
use silt_sql::types::{TimeZone, input};

use super::binlog::{self, BinlogEvent};
use super::gtids::GtidSet;
use super::statement::{StatementKind, may_concern};
use super::witness::LogReader;
use crate::changes::MirrorRows;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::socket::malformed;

const MAX_PATCH_BYTES: usize = 32 << 20;

/// What became of each row of one table that was written, by its key.
#[derive(Clone, Default)]
pub(super) struct TablePatch(BTreeMap<Vec<u8>, LastChange>);

#[derive(Clone)]
struct LastChange {
    row: SentRow,
    is_delete: bool,
}

impl TablePatch {
    pub fn replaces(&self, table: &OriginTable, row: &SentRow) -> Result<bool> {
        Ok(!self.0.is_empty() && self.0.contains_key(&key_of(table, row)?))
    }

    pub fn rows(&self) -> Vec<SentRow> {
        self.0.values().filter(|it| !it.is_delete).map(|it| it.row.clone()).collect()
    }

    pub fn encode(&self, rows: &mut MirrorRows) -> Result<Batch> {
        self.0.values().try_for_each(|it| rows.add(&it.row, it.is_delete)).map(|()| rows.take_batch())
    }
}

/// A query and the log may spell one value differently.
fn key_of(table: &OriginTable, row: &SentRow) -> Result<Vec<u8>> {
    let mut values = Vec::new();
    for (column, value) in table.columns.iter().zip(row).filter(|(column, _)| column.key_place.is_some()) {
        let SentValue::Text(text) = value else { return Err(malformed()) };
        values.push(input::text(column.held_as, text, &TimeZone::utc(), &mut Vec::new())?.to_value());
    }
    let mut key = Vec::new();
    key::encode(values.iter().map(Value::as_datum), &mut key);
    Ok(key)
}

/// Reads the log from after `gtids` until it `is_done`. Returns the set there and each table's patch, unless the log has too much
/// for the tables, or more than rows.
pub(super) async fn read_patches(
    log: &mut LogReader,
    mut gtids: GtidSet,
    is_done: impl Fn(&LogReader, &GtidSet) -> bool,
    tables: &[&OriginTable],
) -> Result<Option<(GtidSet, Vec<TablePatch>)>> {
    let mut patches = vec![TablePatch::default(); tables.len()];
    let mut mapped = BTreeMap::new();
    let mut bytes = 0;
    while !(log.trail.is_between() && is_done(log, &gtids)) {
        let Some(event) = log.next().await? else { return Ok(is_done(log, &gtids).then_some((gtids, patches))) };
        let is_usable = match event {
            BinlogEvent::Begin { gtid, .. } => {
                mapped.clear();
                gtids.add(gtid).is_some()
            }
            BinlogEvent::Table { id, schema, name, types } => {
                let Some(at) = tables.iter().position(|it| it.schema == schema && it.name == name) else { continue };
                let types = binlog::column_types(types)?;
                let is_suited = binlog::types_suit(&types, tables[at]);
                mapped.insert(id, (at, types));
                is_suited
            }
            BinlogEvent::Rows { table, has_old, has_new, mut rows } => {
                let Some((at, types)) = mapped.get(&table) else { continue };
                let is_whole = binlog::has_whole_rows(&mut rows, usize::from(has_old) + usize::from(has_new))?;
                // A slice would keep all that arrived with it.
                rows.0 = rows.0.to_vec().into();
                bytes += rows.0.len();
                while is_whole && !rows.0.is_empty() && bytes <= MAX_PATCH_BYTES {
                    let change = binlog::next_change(&mut rows, types, tables[*at], has_old, has_new)?;
                    if let Some(old) = change.old {
                        patches[*at].0.insert(key_of(tables[*at], &old)?, LastChange { row: old, is_delete: true });
                    }
                    if let Some(new) = change.new {
                        patches[*at].0.insert(key_of(tables[*at], &new)?, LastChange { row: new, is_delete: false });
                    }
                    bytes += (types.len() + 2) * size_of::<SentValue>();
                }
                is_whole && bytes <= MAX_PATCH_BYTES
            }
            BinlogEvent::Statement { schema, text, kind: StatementKind::Ddl } => {
                !tables.iter().any(|table| may_concern(&text, &schema, table))
            }
            BinlogEvent::Statement { kind: StatementKind::Other, .. } | BinlogEvent::Unfollowable(_) => false,
            BinlogEvent::UnreadableRows { table } => !mapped.contains_key(&table),
            BinlogEvent::Statement { kind: StatementKind::Rollback | StatementKind::RollbackToSavepoint, .. }
            | BinlogEvent::Prepared => mapped.is_empty(),
            _ => true,
        };
        if !is_usable {
            return Ok(None);
        }
    }
    Ok(Some((gtids, patches)))
}
