//! Bounds on what a commit's DDL may cost to decide, send, keep and apply.
//!
//! A committed entry is decided by every log node and applied by every delta node, again at each restart. So one that
//! they cannot afford must never be accepted. The size of a proposal says little of that: each `ALTER` becomes an edit
//! with the whole schema, and each `TRUNCATE` makes every tablet anew. These bounds are therefore on the edits.
//!
//! ```text
//! one edit          its names, defaults and texts           check_edit     54000
//! one commit        what its edits cost                     CommitCost     54000
//! the catalog       its tables, tablets and definitions     DdlAccount     54000
//! the log           the edits that no checkpoint covers     DdlAccount     53000
//! ```
//!
//! Only growth is refused, so whatever is over a bound already can still be changed and dropped. Entries from before
//! there were bounds are not held to them. What rows cost is bounded by the leader's admission control.

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Edit};
use silt_core::envelope::encoded_bytes;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnDefault, Error, Result, Schema, Value};

const MAX_NAME_BYTES: u64 = 255;
/// A constraint's name may have been made from those of its table and columns.
const MAX_CONSTRAINT_NAME_BYTES: u64 = 4096;
const MAX_DEFAULT_BYTES: u64 = 1 << 20;
/// For the defaults, backfills and constraints of one table.
const MAX_SCHEMA_TEXT_BYTES: u64 = 4 << 20;
/// For a view, or for the comments of one relation or schema.
const MAX_TEXT_BYTES: u64 = 2 << 20;

pub(crate) const MAX_COMMIT_BYTES: u64 = 32 << 20;
/// About what an empty tablet takes on a delta node.
const TABLET_BYTES: u64 = 1024;
/// Making, dropping or renaming a relation searches the catalog. This many of its entries take about a second.
const MAX_COMMIT_VISITS: u64 = 1 << 26;

const MAX_TABLES: usize = 100_000;
/// Beyond this many, a new table can start with only one.
const MAX_TABLETS: usize = 1 << 17;
const MAX_DEFINITION_BYTES: u64 = 64 << 20;
/// A column takes far more memory than its encoding, so it counts for this much besides.
const COLUMN_BYTES: u64 = 32;
const MAX_UNCOVERED_BYTES: u64 = 96 << 20;

fn exceeded(message: String) -> Error {
    Error::invalid(SqlState::LIMIT_EXCEEDED, message)
}

pub(crate) fn too_much_ddl() -> Error {
    exceeded("the transaction changes too many definitions: divide it into several".into())
}

/// Refuses something that has grown from `before` to more than `most`.
fn check_size(what: &str, before: u64, after: u64, most: u64) -> Result<()> {
    if after > most.max(before) { Err(exceeded(format!("{what} can have at most {most} bytes"))) } else { Ok(()) }
}

fn check_name(name: &str) -> Result<()> {
    check_size("a name", 0, name.len() as u64, MAX_NAME_BYTES)
}

fn value_bytes(value: &Value) -> u64 {
    value.as_datum().length_bytes() as u64
}

fn default_bytes(column: &Column) -> u64 {
    match &column.default {
        ColumnDefault::Constant(value) => {
            value_bytes(value) + column.written_default.as_ref().map_or(0, String::len) as u64
        }
        ColumnDefault::Expression(sql) => sql.len() as u64,
        ColumnDefault::OldSequence(_) | ColumnDefault::Counter(_) => 0,
    }
}

/// Checks a value that a new column would give to the rows that exist.
pub fn check_backfill(value: &Value) -> Result<()> {
    check_size("a default", 0, value_bytes(value), MAX_DEFAULT_BYTES)
}

fn check_schema(old: Option<&Schema>, new: &Schema) -> Result<()> {
    let old_column = |column: &Column| old?.column(column.id);
    for column in &new.columns {
        if column.name.len() as u64 > MAX_NAME_BYTES && old_column(column).is_none_or(|old| old.name != column.name) {
            check_name(&column.name)?;
        }
        let given_bytes = column.sequence_name.as_ref().map_or(0, String::len) as u64;
        check_size("a sequence's name", 0, given_bytes, MAX_CONSTRAINT_NAME_BYTES)?;
        if default_bytes(column).max(value_bytes(&column.backfill)) > MAX_DEFAULT_BYTES {
            let old = old_column(column);
            check_size("a default", old.map_or(0, default_bytes), default_bytes(column), MAX_DEFAULT_BYTES)?;
            old.map_or_else(|| check_backfill(&column.backfill), |_| Ok(()))?;
        }
    }
    let longest = |schema: &Schema| schema.constraints.iter().map(|it| it.name.len() as u64).max().unwrap_or(0);
    check_size("a constraint's name", old.map_or(0, longest), longest(new), MAX_CONSTRAINT_NAME_BYTES)?;
    let text_bytes = |schema: &Schema| {
        let defaults = schema.columns.iter().map(|column| default_bytes(column) + value_bytes(&column.backfill));
        let checks = schema.checks().map(|(_, check)| check.size_bytes() as u64);
        defaults.chain(checks).chain(schema.constraints.iter().map(|it| it.name.len() as u64)).sum()
    };
    check_size("a table's defaults and constraints", old.map_or(0, text_bytes), text_bytes(new), MAX_SCHEMA_TEXT_BYTES)
}

/// Checks an edit that is about to be applied to `catalog`. A table from the past may be older than the limits on its definition.
pub(crate) fn check_edit(catalog: &Catalog, is_from_the_past: bool, edit: &Edit) -> Result<()> {
    match edit {
        Edit::CreateTable { name, schema, replicas, .. } => {
            if catalog.tables.len() >= MAX_TABLES {
                return Err(exceeded(format!("a cluster can have at most {MAX_TABLES} tables")));
            } else if replicas.len() > 1 && catalog.tablets.len() + replicas.len() > MAX_TABLETS {
                return Err(exceeded(format!("beyond {MAX_TABLETS} tablets, a new table can start with only one")));
            } else if is_from_the_past {
                return Ok(());
            }
            check_name(name.name())?;
            check_schema(None, schema)
        }
        Edit::AlterTable { table, schema, .. } => check_schema(Some(&catalog.tables[table].schema), schema),
        Edit::PutView { name, view } => match catalog.view_named(name) {
            // Its text must be able to follow the columns of its tables, even if that makes it longer.
            Some(old) if encoded_bytes(old) > MAX_TEXT_BYTES => {
                check_size("a view", 0, encoded_bytes(view), MAX_COMMIT_BYTES)
            }
            old => {
                old.map_or_else(|| check_name(name.name()), |_| Ok(()))?;
                check_size("a view", 0, encoded_bytes(view), MAX_TEXT_BYTES)
            }
        },
        Edit::Rename(renamed) => {
            renamed.iter().filter(|(from, to)| from.name() != to.name()).try_for_each(|(_, to)| check_name(to.name()))
        }
        Edit::Annotate { name, annotations } => {
            let before = catalog.annotations.get(name).map_or(0, encoded_bytes);
            check_size("a relation's comments", before, encoded_bytes(annotations), MAX_TEXT_BYTES)
        }
        Edit::PutNamespace { namespace, .. } if let Some(comment) = &namespace.comment => {
            let is_old = || catalog.namespaces.by_name.values().any(|old| old.comment.as_ref() == Some(comment));
            let size_bytes = comment.len() as u64;
            if size_bytes > MAX_TEXT_BYTES && is_old() {
                Ok(())
            } else {
                check_size("a comment", 0, size_bytes, MAX_TEXT_BYTES)
            }
        }
        Edit::SetUnusedSequence { name, unused: Some(_) } if catalog.namespaces.unused_sequence(name).is_none() => {
            // A sequence is often named for a table and one of its columns.
            check_size("a sequence's name", 0, name.name().len() as u64, 3 * MAX_NAME_BYTES)
        }
        _ => Ok(()),
    }
}

/// What the statements of one commit have cost so far.
#[derive(Default)]
pub(crate) struct CommitCost {
    /// The size of their edits, and of the tablets that those make. Drops are free, as they cost no more than they undo.
    bytes: u64,
    columns: u64,
    visits: u64,
}

impl CommitCost {
    /// Adds the edits of one statement, which are about to be applied to `catalog`. Only what the earlier statements cost
    /// can refuse it, so any one statement can run by itself.
    pub fn add(&mut self, catalog: &Catalog, is_from_the_past: bool, edits: &[Edit]) -> Result<()> {
        use Edit::*;
        if !edits.is_empty() && (self.bytes > MAX_COMMIT_BYTES || self.visits > MAX_COMMIT_VISITS) {
            return Err(too_much_ddl());
        }
        for edit in edits {
            check_edit(catalog, is_from_the_past, edit)?;
            let tablets = match edit {
                CreateTable { replicas, .. } => replicas.len(),
                TruncateTable { table } => catalog.tables[table].tablets.len(),
                DropTable { .. } | DropView { .. } | DropNamespace { .. } => continue,
                _ => 0,
            };
            if let CreateTable { schema, .. } | AlterTable { schema, .. } = edit {
                self.columns += schema.columns.len() as u64;
            }
            self.bytes += encoded_bytes(edit) + tablets as u64 * TABLET_BYTES;
        }
        self.visits += match edits.last() {
            _ if matches!(edits.first(), Some(CreateTable { .. })) => catalog.tablets.len(),
            Some(AlterTable { .. } | TruncateTable { .. } | Annotate { .. } | Counter(_) | Policy { .. }) | None => 0,
            Some(_) => catalog.names.len() / 4,
        } as u64;
        Ok(())
    }

    /// Adds the visits of a check that makes no edit.
    pub fn add_visits(&mut self, visits: usize) -> Result<()> {
        if self.visits > MAX_COMMIT_VISITS {
            return Err(too_much_ddl());
        }
        self.visits += visits as u64;
        Ok(())
    }
}

/// What the state machine remembers of the cost of earlier commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DdlAccount {
    /// The cost of all commits so far, and what that was at the open checkpoint and at the last finished one.
    spent_bytes: u64,
    spent_at_open: u64,
    spent_at_finished: u64,
    /// The size of the definitions when they were last counted, and of all edits since. It spares most commits a count.
    definition_bytes: Option<u64>,
}

impl DdlAccount {
    pub fn spent_bytes(&self) -> u64 {
        self.spent_bytes
    }

    /// The fraction of their budget that the edits since the last checkpoint take. Log nodes keep those in memory.
    pub fn pressure(&self) -> f64 {
        (self.spent_bytes - self.spent_at_finished) as f64 / MAX_UNCOVERED_BYTES as f64
    }

    /// The account after a commit that takes the catalog from `before` to `after`. `spent_before_entry` keeps a group of
    /// commits from costing much more than one may.
    pub fn with(&self, cost: &CommitCost, before: &Catalog, after: &Catalog, spent_before_entry: u64) -> Result<Self> {
        if cost.bytes == 0 {
            return Ok(self.clone());
        } else if self.pressure() >= 1.0 || self.spent_bytes - spent_before_entry > MAX_COMMIT_BYTES {
            let message =
                "the log is at its budget for changes to definitions; nothing was written, so wait and resend";
            return Err(Error::over_budget(message));
        }
        let estimate = self.definition_bytes.map(|bytes| bytes + cost.bytes + cost.columns * COLUMN_BYTES);
        let size_bytes = estimate.filter(|&it| it <= MAX_DEFINITION_BYTES).unwrap_or_else(|| definition_bytes(after));
        if size_bytes > MAX_DEFINITION_BYTES {
            check_size("a cluster's definitions", definition_bytes(before), size_bytes, MAX_DEFINITION_BYTES)?;
        }
        Ok(Self { spent_bytes: self.spent_bytes + cost.bytes, definition_bytes: Some(size_bytes), ..*self })
    }

    pub fn note(&mut self, edit: &Edit) {
        match edit {
            Edit::BeginCheckpoint => self.spent_at_open = self.spent_bytes,
            Edit::FinishCheckpoint(_) => self.spent_at_finished = self.spent_at_open,
            _ => {}
        }
    }
}

/// The size of the part of the catalog that DDL makes.
fn definition_bytes(catalog: &Catalog) -> u64 {
    let schemas = catalog.tables.values().map(|table| &table.schema);
    let tables: u64 = schemas.map(|schema| encoded_bytes(schema) + schema.columns.len() as u64 * COLUMN_BYTES).sum();
    let policies: u64 = catalog.policies().map(|(_, name, policy)| encoded_bytes(&(name, policy))).sum();
    tables
        + policies
        + encoded_bytes(&(
            &catalog.counters,
            &catalog.names,
            &catalog.namespaces,
            &catalog.annotations,
            &catalog.access,
        ))
}
