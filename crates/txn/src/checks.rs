//! Enforcing `CHECK` constraints on the rows that a write leaves.
//!
//! A whole row is judged by itself, so an upsert stays blind. A partial update is judged by itself too if that is enough:
//!
//! | a check has | and so |
//! |---|---|
//! | only columns that the update sets | the proposed row decides |
//! | none of them | a stored row still meets it, and a new one is the proposed row |
//! | some of each | the merged row decides |
//!
//! In the last case, or if the proposed row would not do as a new one, the stored row is read, and must not change before the commit.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::Expr;
use futures::TryStreamExt;
use hashbrown::{HashMap, HashSet};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch};
use silt_core::error::SqlState;
use silt_core::{Check, Column, ColumnId, ColumnType, Datum, Error, ErrorKind, HIDDEN_KEY, Result, Schema, row};
use silt_query::QueryScope;
use silt_sql::types::DateOrder;

use crate::overlay::{self, KeyState, RowsByKey};
use crate::table_write::{ConflictRepair, KeySelection, TableWrite, keys_of};
use crate::values::{assign, rows, stored, syntax};
use crate::workspace::Workspace;
use crate::{buffer, convert};

const CHECKED: &str = "checked rows";

/// Each row has its number among the statement's.
type NumberedRows = Vec<(u64, Bytes)>;

/// The condition, with the present names of its columns.
pub fn condition(check: &Check, schema: &Schema) -> Result<Expr> {
    let spell = |id| format!("\"{}\"", schema.column(id).map_or("", |column| &column.name).replace('"', "\"\""));
    stored::expression(&check.sql(spell))
}

/// Makes a write the next step, if its rows meet their table's checks. Returns the number of its changes, with those that a
/// `version_column` will ignore.
pub async fn push(workspace: &mut Workspace, mut write: TableWrite) -> Result<u64> {
    let steps = workspace.writes().len();
    enforce(workspace, &mut write, steps).await?;
    let count = write.len() as u64;
    workspace.writes_mut().push(write);
    Ok(count)
}

/// Fails with `23514` unless the rows that a write leaves after the first `steps` meet the checks.
pub(crate) async fn enforce(workspace: &mut Workspace, write: &mut TableWrite, steps: usize) -> Result<()> {
    write.is_unchecked = false;
    if !write.table.schema.has_checks() || Box::pin(passes_as_proposed(workspace, write)).await? {
        return Ok(());
    }
    if let Some(ConflictRepair::Hint { is_checked, .. }) = write.basis.as_mut().map(|basis| &mut basis.repair) {
        *is_checked = true;
    }
    Box::pin(enforce_on_merged(workspace, write, steps)).await
}

/// The same for whole rows that are in no write set. `rows_before` is how many the statement had before them.
pub async fn enforce_on_batch(workspace: &mut Workspace, table: &Table, batch: &Batch, rows_before: u64) -> Result<()> {
    if !table.schema.has_checks() {
        return Ok(());
    }
    let mut rows = NumberedRows::new();
    for (number, change) in (rows_before + 1..).zip(batch.iter()) {
        if let Action::Upsert { row } | Action::Merge { row, .. } = change?.1.action {
            rows.push((number, batch.changes.slice_ref(row)));
        }
    }
    Box::pin(enforce_on_rows(workspace, table, rows)).await
}

/// Returns false if only the stored rows can tell.
async fn passes_as_proposed(workspace: &mut Workspace, write: &TableWrite) -> Result<bool> {
    let mut rows_before = 0;
    for buffered in &write.batches {
        let batch = write.load(buffered, &KeySelection::All, &workspace.resources().host.cores).await?;
        // The changes of one write all come from one statement, and so set the same columns.
        let mut is_final = true;
        if let Some(Action::Merge { named, .. }) = batch.iter().next().transpose()?.map(|(_, change)| change.action) {
            let schema = &write.table.schema;
            let is_set = |id| schema.index_of(id).is_some_and(|index| convert::is_named(named, index));
            for (_, check) in schema.checks().filter(|(_, check)| !check.columns().all(is_set)) {
                if !check.is_validated || check.columns().any(|id| is_set(id) && !schema.key.contains(&id)) {
                    return Ok(false);
                }
                is_final = false;
            }
        }
        match enforce_on_batch(workspace, &write.table, &batch, rows_before).await {
            Err(error) if !is_final && matches!(error.kind, ErrorKind::Invalid(_)) => return Ok(false),
            outcome => outcome?,
        }
        rows_before += batch.len() as u64;
    }
    Ok(true)
}

async fn enforce_on_merged(workspace: &mut Workspace, write: &TableWrite, steps: usize) -> Result<()> {
    let (table, snapshot, resources) = (&write.table, workspace.snapshot().await?, workspace.resources().clone());
    // A hint is the stored row, but knows neither the transaction's own changes nor the version of a deleted key.
    let has_hints = table.schema.version_column.is_none() && !workspace.overlay().has_written(table.id);
    let (memory, repeated) = (resources.budgets.working_memory(), HashSet::<_>::from_iter(write.repeated_hashes()));
    let mut latest = HashMap::<Bytes, KeyState>::new();
    let mut number = 0;
    for buffered in &write.batches {
        let batch = write.load(buffered, &KeySelection::All, &resources.host.cores).await?;
        let keys = keys_of(&batch)?;
        let mut stored = RowsByKey::new(steps, table, &snapshot, &keys).with_versions();
        let (mut rows, mut size_bytes) = (NumberedRows::new(), 0);
        for change in batch.iter() {
            let (hash, change) = change?;
            let state = match change.action {
                Action::Merge { hint, .. } if has_hints => KeyState::of(hint.map(|it| batch.changes.slice_ref(it))),
                _ => stored.next(workspace.overlay()).await?,
            };
            let mut state = latest.remove(change.key).unwrap_or(state);
            let is_ignored = state.outranks(&change);
            state.apply(change, &batch.changes, &table.schema)?;
            number += 1;
            if let Some(row) = state.row.clone().filter(|_| !is_ignored) {
                size_bytes += row.len();
                rows.push((number, row));
            }
            if repeated.contains(&hash) {
                buffer::reserve(&memory, (change.key.len() + state.row.as_ref().map_or(0, Bytes::len)) as u64)?;
                // Copied, so as not to keep a spilled batch in memory.
                state.row = state.row.map(|row| Bytes::copy_from_slice(&row));
                latest.insert(Bytes::copy_from_slice(change.key), state);
            }
            if size_bytes >= resources.settings.batch_bytes {
                size_bytes = 0;
                enforce_on_rows(workspace, table, std::mem::take(&mut rows)).await?;
            }
        }
        enforce_on_rows(workspace, table, rows).await?;
    }
    Ok(())
}

/// One query computes every condition. It reads only the rows that it is given, so it asks no other node.
async fn enforce_on_rows(workspace: &mut Workspace, table: &Table, rows: NumberedRows) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    let schema = &table.schema;
    // As in PostgreSQL, the first by name is reported.
    let checks = schema.checks().sorted_by_key(|&(name, _)| name).collect_vec();
    let used = checks.iter().flat_map(|(_, check)| check.columns()).unique().filter_map(|id| schema.index_of(id));
    let used = used.collect_vec();
    // No column of the table can have this name.
    let number = Column::new(ColumnId::ZERO, HIDDEN_KEY, ColumnType::BigInt);
    let mut outputs = vec![syntax::field(CHECKED, &number)];
    for (_, check) in &checks {
        outputs.push(condition(check, schema)?);
    }
    let columns = used.iter().map(|&index| schema.columns[index].clone()).chain([number]).collect_vec();
    let provider = overlay::table_from(&columns, &rows, |(number, bytes), values| {
        let mut all = Vec::with_capacity(schema.columns.len());
        row::decode(schema, bytes, &mut all)?;
        values.extend(used.iter().map(|&index| all[index]).chain([Datum::Int(*number as i64)]));
        Ok(())
    })?;
    let substitutes = vec![(syntax::private_name(CHECKED), provider)];
    let scope = QueryScope { substitutes, is_fresh: true, ..QueryScope::at(workspace.snapshot().await?) };
    let mut bindings = workspace.statement_bindings();
    Arc::make_mut(&mut bindings.settings).time_zone.date_order = DateOrder::default();
    let query = syntax::select(outputs, vec![syntax::from(syntax::private_name(CHECKED), CHECKED)], None);
    let mut results = workspace.resources().engine.run(bindings.query(query, &scope)).await?;
    let mut broken = Vec::new();
    while let Some(batch) = results.try_next().await? {
        let outputs = assign::outputs(&batch, bindings.zone())?;
        for (truths, (name, _)) in outputs[1..].iter().zip(&checks) {
            let first = (0..batch.num_rows()).find(|&row| truths.values.get(row) == Datum::Int(0));
            if let Some(Datum::Int(number)) = first.map(|row| outputs[0].values.get(row)) {
                broken.push((number as u64, *name));
            }
        }
    }
    let Some((number, name)) = broken.into_iter().min() else { return Ok(()) };
    // These are PostgreSQL's words, which some tools look for.
    let message = format!("new row for relation \"{}\" violates check constraint \"{name}\"", table.name.name());
    Err(rows::locate(&table.name, None, number, Error::invalid(SqlState::CHECK_VIOLATION, message)))
}
