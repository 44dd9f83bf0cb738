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
use silt_core::{Result, Value, key};
use silt_sql::types::{TimeZone, input};

use super::binlog::OldValues;
use super::excerpt::{ExcerptStep, LogExcerpt};
use super::gtids::GtidSet;
use super::witness::LogReader;
use crate::changes::SentChange;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::socket::malformed;

pub(super) const MAX_PATCH_BYTES: usize = 32 << 20;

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

    pub fn add(&mut self, table: &OriginTable, changes: Vec<SentChange>) -> Result<()> {
        for SentChange { old, new, .. } in changes {
            if let Some(row) = old {
                self.0.insert(key_of(table, &row)?, LastChange { row, is_delete: true });
            }
            if let Some(row) = new {
                self.0.insert(key_of(table, &row)?, LastChange { row, is_delete: false });
            }
        }
        Ok(())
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

/// Reads the log from after `gtids` to the `end`. Returns the set there and each table's patch, unless the log has too much for the
/// tables, or more than rows.
pub(super) async fn read_patches(
    log: LogReader,
    gtids: GtidSet,
    end: &(String, u64),
    tables: &[&OriginTable],
) -> Result<Option<(GtidSet, Vec<TablePatch>)>> {
    let mut excerpt = LogExcerpt::new(log, gtids, tables, OldValues::Key);
    let mut patches = vec![TablePatch::default(); tables.len()];
    let mut all_bytes = 0;
    while let Some(step) = excerpt.next(|log, _| log.has_ended || log.has_reached(end)).await? {
        match step {
            ExcerptStep::Changes { table, changes, bytes } if all_bytes + bytes <= MAX_PATCH_BYTES => {
                all_bytes += bytes;
                patches[table].add(tables[table], changes)?;
            }
            _ => return Ok(None),
        }
    }
    Ok(excerpt.log.has_reached(end).then_some((excerpt.gtids, patches)))
}
