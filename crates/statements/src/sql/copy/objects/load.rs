//! `COPY … FROM 's3://…'`, on the node that coordinates it.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use silt_core::catalog::{Catalog, OnCommit, Table};
use silt_core::error::SqlState;
use silt_core::{Column, Error, ErrorKind, Result};
use silt_fold::load::{ShuffleObject, TableLoader};
use silt_log::{LoadCommand, LoadPhase, OpenLoad, Premise, Snapshot};
use silt_store::{ExternalObject, ExternalStore};
use silt_txn::table_write::{KeySelection, TableWrite};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;
use silt_txn::{buffer, generated_keys, jsonb_keys};

use super::read::{LoadStatement, ReadSections};
use super::sections::{InputSurvey, OBJECTS_AT_ONCE, Section};
use super::{access, uploads};
use crate::sql::copy::file::FileLoad;
use crate::sql::copy::statement::CopyStatement;

/// A task reads its sections one after another, so it is given no more than this many, however small they are.
const MAX_SECTIONS_PER_TASK: usize = 16;

/// Adds the objects' rows to the transaction, and counts them. `is_last` says that it commits straight afterwards.
pub(crate) fn load<'a>(
    workspace: &'a mut Workspace,
    sql: &'a str,
    bindings: &'a Bindings,
    is_last: bool,
) -> BoxFuture<'a, Result<u64>> {
    Box::pin(async move {
        let outcome = Box::pin(load_objects(workspace, sql, bindings, is_last)).await;
        // The input also seems to be absent or changed if this node's endpoint leads to a copy, which is no fault of the statement's.
        let blames_input = |error: &Error| {
            ExternalStore::is_change(error) || error.kind == ErrorKind::Invalid(SqlState::UNDEFINED_FILE)
        };
        if outcome.as_ref().is_err_and(blames_input)
            && let Some(objects) = workspace.resources().objects.get()
        {
            objects.loader.context.fence().check_still_shared().await?;
        }
        outcome
    })
}

async fn load_objects(workspace: &mut Workspace, sql: &str, bindings: &Bindings, is_last: bool) -> Result<u64> {
    let resources = workspace.resources().clone();
    let statement = {
        let _permit = resources.engine.admit(workspace.role(), sql).await?;
        Arc::new(CopyStatement::parse(sql)?)
    };
    let location = statement.location.as_ref().ok_or_else(|| syntax::syntax_error("COPY needs a location here"))?;
    let snapshot = resources.engine.log().snapshot().await?;
    let catalog = workspace.move_to(snapshot.clone()).await?;
    access::check_role(&snapshot.catalog, workspace.role())?;
    let (loader, store) = access::open(&resources, location)?;
    let table = syntax::table(&catalog, &bindings.existing(&catalog, &statement.table)?)?;
    let load = FileLoad::new(&statement, &table, bindings.zone(), &resources.settings);
    let privileges = load.row(&statement.columns)?.privileges();
    workspace.authorize(&table, privileges).await?;
    let may_be_bulk = may_be_bulk(workspace, &snapshot, &table);
    let is_empty = may_be_bulk && loader.is_empty(&snapshot, &table).await?;

    let objects = silt_files::list_objects(&store, location, statement.is_folder).await?;
    Box::pin(uploads::refuse_unfinished_exports(&store, location, &objects)).await?;
    // Rows that differ only in a partition would replace each other.
    if statement.options.file.detects || !table.schema.has_hidden_key() {
        load.target.check_paths(objects.iter().map(|object| store.url_of(&object.key)))?;
    }
    let survey = Box::pin(InputSurvey::of(loader, &store, &objects, &load)).await?;
    let input_bytes: u64 = objects.iter().map(|object| object.size_bytes).sum();
    let (appends, has_jsonb_key) = (statement.options.file.appends, jsonb_keys::is_in(&table.schema));
    if appends {
        syntax::refuse(!may_be_bulk, "APPEND after DDL or a write of its table, or with ON COMMIT DELETE ROWS,")?;
        syntax::refuse(survey.may_delete, "APPEND with _deleted")?;
        syntax::refuse(has_jsonb_key, "APPEND to a table whose key has JSONB")?;
    }
    // A bulk load's keys do not pass through this node, which must check those that have `JSONB`.
    let is_bulk = appends
        || (is_empty
            && !survey.may_delete
            && !has_jsonb_key
            && (is_last || input_bytes >= loader.settings.min_bulk_in_block_bytes));
    let generates_keys = check_generated(workspace, &catalog, &snapshot, &table, &survey.generated)?;
    let open = if appends && !is_empty {
        Box::pin(loader.begin_append(&table)).await?
    } else {
        let bulk = is_bulk.then(|| loader.bulk_terms(&snapshot, &table, survey.rows));
        loader.context.log.begin_load(loader.context.name.clone(), table.id, bulk).await?
    };
    let sections = confirm_change(&store, &objects, survey.divide(loader, &open, location).await).await?;

    let common = LoadStatement {
        sql: sql.into(),
        table: table.clone(),
        role: workspace.role(),
        settings: bindings.settings.clone(),
        now_micros: bindings.now_micros,
    };
    let max_bytes = if is_bulk { u64::MAX } else { resources.settings.max_transaction_bytes };
    let shuffled = read(loader, &open, &common, sections, max_bytes).await;
    let shuffled = confirm_change(&store, &objects, shuffled).await?;
    let rows: u64 = shuffled.iter().map(ShuffleObject::rows).sum();
    // A copy of the store may have only a part of the input. With no rows, there are no files or shuffle that would show it.
    if rows == 0 && access::shares_the_clusters_endpoint(&resources) {
        Box::pin(loader.context.fence().confirm_endpoint()).await?;
    }
    if is_bulk {
        let files = loader.prepare(&open, &table.schema, &shuffled).await?;
        check_unchanged(&store, &objects).await?;
        workspace.writes_mut().push_load(&table, open, files);
    } else {
        let mut write = gather(loader, &open, workspace, &table, &shuffled).await?;
        if generates_keys {
            generated_keys::require_absent(workspace, KeySelection::All, &mut write).await?;
        }
        // A bulk load confirms its files instead.
        if rows > 0 && access::shares_the_clusters_endpoint(&resources) {
            Box::pin(loader.confirm_shuffled(&shuffled)).await?;
        }
        check_unchanged(&store, &objects).await?;
        workspace.writes_mut().push(write);
        // If this is lost, the scheduler does it once the handle has been dropped.
        loader.context.log.advance_load(LoadCommand::Abort { load: open.load.id }).await.ok();
    }
    metrics::counter!("silt_load_rows_total", "method" => if is_bulk { "bulk" } else { "log" }).increment(rows);
    Ok(rows)
}

/// Whether the transaction has done nothing that a bulk load could not precede.
fn may_be_bulk(workspace: &Workspace, snapshot: &Snapshot, table: &Table) -> bool {
    // `ON COMMIT DELETE ROWS` works by leaving writes out of the commit, and a bulk load is not among those.
    let keeps_rows =
        snapshot.catalog.annotations.get(&table.name).is_none_or(|it| it.on_commit == OnCommit::PreserveRows);
    keeps_rows && workspace.writes().may_bulk_load(table.id)
}

/// Checks that other nodes can take values from the counters of these columns, and has the commit rely on those as its own draws
/// would. Returns whether one is a part of the key.
fn check_generated(
    workspace: &mut Workspace,
    own: &Catalog,
    snapshot: &Snapshot,
    table: &Table,
    generated: &[usize],
) -> Result<bool> {
    let mut columns = generated.iter().map(|&index| &table.schema.columns[index]);
    for pointer in columns.clone().filter_map(Column::counter) {
        let premise = Premise::counter(own, pointer.id);
        let is_private = premise.check(&snapshot.catalog).is_err();
        syntax::refuse(is_private, "loading values from a sequence that this transaction has created or set")?;
        workspace.rely_on([premise]);
    }
    Ok(columns.any(|column| table.schema.key.contains(&column.id)))
}

/// Has the query nodes read the sections. It stops as soon as their rows come to more than `max_bytes`.
async fn read(
    loader: &TableLoader,
    open: &OpenLoad,
    statement: &LoadStatement,
    sections: Vec<Section>,
    max_bytes: u64,
) -> Result<Vec<ShuffleObject>> {
    let mut tasks = Vec::<ReadSections>::new();
    for section in sections {
        let has_room = |task: &&mut ReadSections| {
            let size_bytes: u64 = task.sections.iter().chain([&section]).map(Section::size_bytes).sum();
            size_bytes <= loader.settings.task_input_bytes && task.sections.len() < MAX_SECTIONS_PER_TASK
        };
        match tasks.last_mut().filter(has_room) {
            Some(task) => task.sections.push(section),
            None => {
                let target = loader.shuffle_target(open);
                tasks.push(ReadSections { statement: statement.clone(), target, sections: vec![section] });
            }
        }
    }
    let mut size_bytes = 0;
    let count = |objects: &Vec<ShuffleObject>| {
        open.note_progress(|it| it.rows_read += objects.iter().map(ShuffleObject::rows).sum::<u64>());
        size_bytes += objects.iter().map(ShuffleObject::plain_bytes).sum::<u64>();
        if size_bytes > max_bytes { Err(buffer::too_large()) } else { Ok(()) }
    };
    Ok(loader.run_phase(open, LoadPhase::Reading, &tasks, count).await?.into_iter().flatten().collect())
}

/// Reads the shuffled rows back in order, into the transaction's buffer.
async fn gather(
    loader: &TableLoader,
    open: &OpenLoad,
    workspace: &mut Workspace,
    table: &Arc<Table>,
    shuffled: &[ShuffleObject],
) -> Result<TableWrite> {
    open.note_progress(|it| (it.phase, it.tasks_done, it.tasks) = (LoadPhase::Writing, 0, shuffled.len() as u64));
    let _memory = loader.reserve(loader.shuffle_target(open).memory_bytes() * 2).await?;
    let mut write = TableWrite::new(table, None);
    let mut batches = loader.read_shuffled(shuffled);
    loop {
        match batches.try_next().await {
            Ok(Some(batch)) => workspace.keep(&mut write, batch).await?,
            Ok(None) => return Ok(write),
            Err(error) => return Err(loader.explain(open, error).await),
        }
        open.note_progress(|it| it.tasks_done += 1);
    }
}

/// Each read has checked its own object. This catches one that changed after its last read.
async fn check_unchanged(store: &ExternalStore, objects: &[ExternalObject]) -> Result<()> {
    let checks = Vec::from_iter(objects.iter().map(|object| store.check_unchanged(object)));
    stream::iter(checks).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
}

/// A task's node may find an object changed only because its endpoint leads to another store than this node's.
async fn confirm_change<T>(store: &ExternalStore, objects: &[ExternalObject], outcome: Result<T>) -> Result<T> {
    if !outcome.as_ref().is_err_and(ExternalStore::is_change) {
        return outcome;
    }
    check_unchanged(store, objects).await?;
    Err(Error::retry(
        "the query nodes do not all see the same input; nothing was written. Make every node's endpoint lead to the same store",
    ))
}
