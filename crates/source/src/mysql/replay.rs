//! Brings what an interrupted copy has read of MySQL's tables up to the snapshot of its [next try](crate::resume).
//!
//! The log has whole rows, so its changes are written in their order. A key's last change decides it, so a replay may be repeated.

use std::sync::Arc;

use futures::FutureExt;
use silt_core::{Error, Result};

use super::binlog::{LogStart, OldValues};
use super::connection::is_unreadable_log;
use super::excerpt::{ExcerptStep, LogExcerpt};
use super::gtids::GtidSet;
use super::server::ServerState;
use super::witness::LogProbe;
use crate::apply::ChangeApplier;
use crate::copy_rows::TableToCopy;
use crate::resume::CopyNotes;
use crate::run::{SourceRun, commit_in_order, is_lasting};

/// Returns the places of tables that cannot be brought to the `goal`. If there are any, nor are the others there yet.
pub(super) async fn replay(
    run: &SourceRun,
    notes: CopyNotes,
    server: ServerState,
    tables: &[TableToCopy],
    goal: &GtidSet,
) -> Result<Vec<usize>> {
    let resumed = Vec::from_iter(tables.iter().filter(|table| run.source.partial_table(table.place).is_some()));
    // In this one, the tables have the columns of their copies.
    let mut run = run.clone();
    for table in &resumed {
        Arc::make_mut(&mut run.source).tables[table.place].origin = Arc::new(table.found.table.clone());
    }
    let places = Vec::from_iter(resumed.iter().map(|table| table.place));
    match write_changes(&mut run, notes, server, &places, goal).boxed().await {
        // A new start may well not meet it, as when the row that Silt cannot hold is gone.
        Err(error) if is_lasting(&error) || is_unreadable_log(&error) => Ok(places),
        outcome => outcome,
    }
}

async fn write_changes(
    run: &mut SourceRun,
    mut notes: CopyNotes,
    server: ServerState,
    places: &[usize],
    goal: &GtidSet,
) -> Result<Vec<usize>> {
    let start = GtidSet::parse(&notes.partial.slot.timeline)?;
    if !goal.covers(&start) {
        return Err(Error::retry("the server has yet to commit a transaction that it sent"));
    }
    let source = run.source.clone();
    let tables = Vec::from_iter(places.iter().map(|&place| &*source.tables[place].origin));
    let log = LogProbe { run, server }.read(LogStart::Near(&start)).await?;
    let mut excerpt = LogExcerpt::new(log, start, &tables, OldValues::Key);
    let mut applier = ChangeApplier::new(run);
    while !excerpt.gtids.covers(goal) {
        while let Some(step) = excerpt.next(|_, gtids| gtids.covers(goal) || notes.is_due()).await? {
            let (table, changes, bytes) = match step {
                ExcerptStep::Changes { table, changes, bytes } => (table, changes, bytes),
                ExcerptStep::Untold(untold) => return Ok(untold.into_iter().map(|table| places[table]).collect()),
            };
            let change_bytes = bytes / changes.len().max(1);
            for change in changes {
                applier.change(places[table], change, change_bytes).await?;
            }
            if std::mem::take(&mut applier.is_full) {
                commit_in_order(applier.take_settled().await?).await?;
            }
        }
        if !goal.covers(&excerpt.gtids) {
            return Ok(places.to_vec());
        }
        commit_in_order(applier.take_settled().await?).await?;
        notes.partial.slot.timeline = excerpt.gtids.text();
        notes.partial.position = excerpt.gtids.position();
        notes.commit(applier.run).await?;
    }
    Ok(Vec::new())
}
