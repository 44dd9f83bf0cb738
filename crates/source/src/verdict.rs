//! What DDL in PostgreSQL means for a mirror.
//!
//! DDL sends no rows, so it is found by comparing a table's description with the last one. Any number of statements may lie between
//! the two. A mirror is altered in place only if no sequence of them could have changed its rows in another way. Otherwise it is copied again.
//!
//! ```text
//! what differs          because of, perhaps               verdict
//! the file              TRUNCATE, VACUUM FULL             the rows are as the log says
//! a column              SET STATISTICS, ADD, DROP         the same
//! both                  ALTER … TYPE … USING n + 1        stale
//! ```

use std::collections::BTreeSet;

use silt_core::catalog::{OriginColumn, OriginTable, SourceOptions};

use crate::postgres::describe::{FoundTable, MONEY_LABEL};

/// `TEXT` and `VARCHAR`.
const TEXT_TYPES: [u32; 2] = [25, 1043];
const LABELS_RENAMED: &str = "has an enum whose labels have been renamed";

/// Why only a new copy can bring the mirror of `known` up to date, if that is so.
pub(crate) fn staleness(known: &OriginTable, found: &FoundTable, options: &SourceOptions) -> Option<&'static str> {
    let now = &found.table;
    let has = |table: &OriginTable, partition| table.partitions.binary_search(partition).is_ok();
    let may_have_brought_rows = |it| !has(known, it) && !found.blank_partitions.contains(&it.oid);
    Some(if known.oid != now.oid {
        "has been replaced by another of its name"
    } else if found.has_lapsed_publication {
        "has had its publication altered"
    } else if known.file != now.file && (known.column_versions != now.column_versions || known.columns != now.columns) {
        "may have been rewritten by ALTER TABLE"
    } else if let Some(label) = lost_label(known, now) {
        match label.contains(MONEY_LABEL) {
            true => "has a column of money, and lc_monetary has changed",
            false => LABELS_RENAMED,
        }
    } else if found.has_renamed_new_label {
        LABELS_RENAMED
    } else if !known.partitions.iter().all(|it| has(now, it)) {
        "has had a partition removed, emptied or rewritten"
    } else if now.partitions.iter().any(may_have_brought_rows) {
        "has had a partition attached"
    } else if !key_of(known).eq(key_of(now)) {
        "has another key"
    } else if now.last_column < known.last_column {
        "has gone back to an earlier state"
    } else if known.columns != now.columns && !can_alter(known, found) {
        "has had its columns changed in a way that its log does not tell"
    } else if options.shard_column.is_some() && changes_old_rows(known, found) {
        "has a change of columns that must touch no other shard's rows"
    } else {
        return None;
    })
}

pub(crate) fn lost_label<'a>(known: &'a OriginTable, now: &OriginTable) -> Option<&'a String> {
    if known.labels == now.labels {
        return None;
    }
    let labels = BTreeSet::from_iter(&now.labels);
    let is_of_kept_column = |label: &str| now.columns.iter().any(|it| label.starts_with(&format!("{} ", it.number)));
    known.labels.iter().find(|it| !labels.contains(it) && is_of_kept_column(it))
}

/// Whether the table may have been without its key in between. Widening a column replaces the constraint, and `REINDEX` the file.
pub(crate) fn has_remade_key(known: &OriginTable, now: &OriginTable) -> bool {
    let (Some(old), Some(new)) = (known.key_version, now.key_version) else { return false };
    old.oid != new.oid && (old.file != new.file || new.file == 0)
}

fn key_of(table: &OriginTable) -> impl Iterator<Item = (i16, u16)> {
    table.columns.iter().filter_map(|column| Some((column.number, column.key_place?)))
}

fn can_alter(known: &OriginTable, found: &FoundTable) -> bool {
    let now = &found.table;
    let dropped =
        Vec::from_iter(known.columns.iter().filter(|old| now.columns.iter().all(|it| it.number != old.number)));
    let added = now.columns.iter().filter(|new| new.number > known.last_column);
    // The log tells columns only by name, type and place. So it could pass one that has come and gone for one that has stayed.
    if added.count() != (now.last_column - known.last_column) as usize {
        return false;
    }
    now.columns.iter().all(|new| {
        let takes_a_name = known.columns.iter().any(|old| old.name == new.name && old.number != new.number);
        let has_known_values = match known.columns.iter().find(|old| old.number == new.number) {
            Some(old) => keeps_values(old, new),
            // A column that has come back has values that were never sent.
            None if new.number <= known.last_column => false,
            None => !found.unsure_backfills.contains(&new.number) && !dropped.iter().any(|old| is_same_kind(old, new)),
        };
        has_known_values && !takes_a_name
    })
}

/// Whether a column's name has gone, or one has come that is not null in the older rows.
fn changes_old_rows(known: &OriginTable, found: &FoundTable) -> bool {
    let has = |table: &OriginTable, name: &str| table.columns.iter().any(|column| column.name == name);
    let mut columns = found.table.columns.iter().zip(&found.backfills);
    known.columns.iter().any(|old| !has(&found.table, &old.name))
        || columns.any(|(new, backfill)| backfill.is_some() && !has(known, &new.name))
}

fn is_same_kind(old: &OriginColumn, new: &OriginColumn) -> bool {
    old.type_oid == new.type_oid || [old, new].iter().all(|column| TEXT_TYPES.contains(&column.type_oid))
}

fn keeps_values(old: &OriginColumn, new: &OriginColumn) -> bool {
    is_same_kind(old, new)
        && old.held_as.widens_to(new.held_as)
        && (new.key_place.is_none() || old.held_as.is_held_like(new.held_as))
}
