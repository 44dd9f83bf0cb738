//! `UPDATE` and `DELETE`: a query whose rows are written back by key.
//!
//! ```text
//! UPDATE t SET n = n + 1, s = 'x' FROM u WHERE …     SELECT t.id, n + 1, t.other FROM t, u WHERE …
//! ```
//!
//! To check some rows again, the same query runs in the same scope, with only its target replaced by those rows as
//! they now are. So subqueries and other tables are as first read, which is PostgreSQL's `READ COMMITTED`.
//! [`recheck`](super::recheck) spares it the parts whose result cannot have changed. A row that has been deleted is left alone,
//! even if another has since been inserted with its key. If a subquery need not give the same rows twice, the statement starts over instead.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, Statement};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use silt_core::access::Privileges;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::error::SqlState;
use silt_core::{Datum, Error, Result, key};
use silt_host::Reservation;
use silt_query::QueryScope;
use silt_scan::reader::DeferredPin;
use silt_scan::reader::ReadSnapshot;
use silt_txn::buffer::KeySet;
use silt_txn::defaults::{self, refill};
use silt_txn::overlay::{self, RowsByKey, Substitute};
use silt_txn::table_write::{ConflictRepair, KeySelection, ReadBasis, TableWrite, keys_of};
use silt_txn::values::literal::Bindings;
use silt_txn::values::rows::RowWriter;
use silt_txn::values::{assign, syntax};
use silt_txn::workspace::overtaking::{self, Deleted};
use silt_txn::workspace::{Redo, Workspace};
use silt_txn::{checks, convert};

use super::column_source::ColumnSource;
use super::recheck::{Recheck, RecheckRules};
use super::request::UpdateRequest;
use super::shared_with::has_subquery;
use super::{Done, by_key, point, target};

/// The relation that takes the target's place when only some of its rows are read.
const CHOSEN: &str = "chosen rows";
/// A query costs as much for one row as for many if it has subqueries, so the rows of a recheck are gathered up to this size.
const RECHECK_BYTES: usize = 32 << 20;

/// The rows for which all or a part of the query must run again.
struct RowsToRecheck {
    /// Their condition still holds.
    matching: Vec<Bytes>,
    unsure: Vec<Bytes>,
    memory: Reservation,
}

/// A request that is ready to run, and to run again.
pub(super) struct PreparedUpdate {
    table: Arc<Table>,
    alias: String,
    /// Its first outputs are the old key.
    query: ast::Query,
    columns: Vec<(usize, ColumnSource)>,
    /// The output that is the row's old version, if the statement sets a new one.
    old_version: Option<usize>,
    deletes: bool,
    moves_keys: bool,
    /// A join can give a target row more than once. As in PostgreSQL, only one of them counts.
    joins: bool,
    keeps_subqueries: AtomicBool,
    scope: QueryScope,
    bindings: Bindings,
    /// Other writers can fill the delta, and so end an ordinary snapshot. They must not fail a lone statement.
    _durable_pin: Option<DeferredPin>,
}

pub(super) async fn update(
    workspace: &mut Workspace,
    statement: &Statement,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<Done> {
    let request = UpdateRequest::read(&*workspace.fresh_catalog().await?, statement, with, bindings)?;
    let needed = if request.assignments.is_some() { Privileges::UPDATE } else { Privileges::DELETE };
    workspace.authorize(&request.table, needed).await?;
    let count = match by_key::change(workspace, &request, bindings).await? {
        Some(count) => count,
        None => Box::pin(update_by_query(workspace, &request, bindings)).await?,
    };
    Ok(Done::counted(if request.assignments.is_some() { "UPDATE" } else { "DELETE" }, count))
}

/// Runs a `DELETE` for no more than `limit` of its rows, whichever it finds first.
pub(super) async fn delete_at_most(
    workspace: &mut Workspace,
    statement: &Statement,
    limit: ast::Expr,
    bindings: &Bindings,
) -> Result<u64> {
    let request = UpdateRequest::read(&*workspace.catalog().await?, statement, None, bindings)?;
    workspace.authorize(&request.table, Privileges::DELETE).await?;
    let mut update = prepare(workspace, &request, bindings).await?;
    update.query.limit_clause =
        Some(ast::LimitClause::LimitOffset { limit: Some(limit), offset: None, limit_by: Vec::new() });
    run(workspace, Arc::new(update)).await
}

async fn update_by_query(workspace: &mut Workspace, request: &UpdateRequest<'_>, bindings: &Bindings) -> Result<u64> {
    let update = Arc::new(prepare(workspace, request, bindings).await?);
    run(workspace, update).await
}

async fn run(workspace: &mut Workspace, update: Arc<PreparedUpdate>) -> Result<u64> {
    let repair = if update.moves_keys { workspace.repair_as_whole() } else { workspace.repair_by_key() };
    if let ConflictRepair::Redo = repair {
        workspace.set_redo(update.clone());
    }
    let basis = ReadBasis::new(&update.scope.snapshot, repair);
    let [mut departures, mut write] = [(); 2].map(|()| TableWrite::new(&update.table, Some(basis.clone())));
    let old_keys =
        write_back(workspace, &update, update.query.clone(), &update.scope, &mut write, &mut departures).await?;
    if update.moves_keys {
        check_arrivals(workspace, &write, &old_keys).await?;
    }
    let count = write.len() as u64;
    // All leave before any arrives, so that `SET id = id + 1` does not delete what it has just written.
    departures.rekeys = true;
    workspace.writes_mut().push(departures);
    checks::push(workspace, write).await?;
    Ok(count)
}

pub(super) async fn prepare(
    workspace: &mut Workspace,
    request: &UpdateRequest<'_>,
    bindings: &Bindings,
) -> Result<PreparedUpdate> {
    let UpdateRequest { table, alias, assignments, .. } = request;
    let mut outputs = request.key_fields();
    let mut columns = Vec::new();
    let mut moves_keys = false;
    for (index, column) in table.schema.columns.iter().enumerate() {
        let key_output = table.schema.key.iter().position(|&id| id == column.id);
        let mut output = |expr| {
            outputs.push(expr);
            outputs.len() - 1
        };
        let source = match (assignments.iter().flatten().find(|&&(assigned, _)| assigned == index), key_output) {
            (Some((_, expr)), None)
                if request.filter.as_ref().is_some_and(|it| bindings.may_lose_spaces(expr, column, it)) =>
            {
                ColumnSource::of(defaults::Assigned::Expression(Cow::Borrowed(expr)), output)
            }
            (Some((_, expr)), _) => {
                // An upsert can assign only the equal key of its proposed row.
                moves_keys |= key_output.is_some() && !request.is_given_rows;
                let place = || format!("{}.{}", table.name, column.name);
                ColumnSource::of(
                    defaults::assigned(expr, column, bindings).map_err(|error| error.context(place()))?,
                    output,
                )
            }
            (None, Some(key_output)) => ColumnSource::Kept(key_output),
            (None, None) if assignments.is_none() && table.schema.version_column != Some(column.id) => continue,
            (None, None) => ColumnSource::Kept(output(syntax::field(alias, column))),
        };
        columns.push((index, source));
    }
    let mut assigned = assignments.iter().flatten().map(|&(index, _)| &table.schema.columns[index]);
    let old_version = assigned.find(|column| Some(column.id) == table.schema.version_column).map(|column| {
        outputs.push(syntax::field(alias, column));
        outputs.len() - 1
    });
    let query = request.query(outputs)?;
    // A statement such as `DELETE FROM t` shows its client nothing of the rows, so it needs no SELECT privilege.
    let computes = columns.iter().any(|(_, source)| matches!(source, ColumnSource::Computed(_)));
    let shows_nothing = !computes && request.filter.is_none() && request.others.is_empty() && request.with.is_none();
    if !shows_nothing && table.schema.has_hidden_key() {
        workspace.authorize(table, Privileges::SELECT).await?;
    }
    // So that the cost of a statement on one key does not grow with the transaction's other changes.
    let keys = point::keys_read(&query, request, bindings);
    let mut scope = workspace.scope_for(&query, &keys).await?;
    scope.unchecked_read = shows_nothing.then(|| table.name.clone());
    scope.substitutes.extend(target::rows_with_key(workspace, table).await?);
    Ok(PreparedUpdate {
        _durable_pin: workspace
            .is_lone()
            .then(|| workspace.resources().engine.reader().pin_durably(scope.snapshot.clone())),
        table: table.clone(),
        alias: alias.clone(),
        scope,
        query,
        columns,
        old_version,
        deletes: assignments.is_none(),
        moves_keys,
        joins: !request.others.is_empty(),
        keeps_subqueries: AtomicBool::new(false),
        bindings: bindings.clone(),
    })
}

/// Does the update for these rows alone.
pub(super) async fn update_rows(
    workspace: &mut Workspace,
    update: &PreparedUpdate,
    rows: &[Bytes],
    other: Option<Substitute>,
    write: &mut TableWrite,
) -> Result<()> {
    run_on_rows(workspace, update, update.query.clone(), rows, other, write).await
}

async fn run_on_rows(
    workspace: &mut Workspace,
    update: &PreparedUpdate,
    mut query: ast::Query,
    rows: &[Bytes],
    other: Option<Substitute>,
    write: &mut TableWrite,
) -> Result<()> {
    if !rows.is_empty() {
        let mut scope = update.scope.clone();
        syntax::select_of(&mut query).from[0] = syntax::from(syntax::private_name(CHOSEN), &update.alias);
        let schema = &update.table.schema;
        scope.substitutes.push((syntax::private_name(CHOSEN), overlay::table_of(&schema.columns, schema, rows)?));
        scope.substitutes.extend(other);
        write_back(workspace, update, query, &scope, write, &mut TableWrite::new(&update.table, None)).await?;
    }
    Ok(())
}

/// Puts the new rows or the deletes in `write`, and deletes of the keys that rows have moved from in `departures`.
/// If keys may move, returns all the old ones.
async fn write_back(
    workspace: &mut Workspace,
    update: &PreparedUpdate,
    query: ast::Query,
    scope: &QueryScope,
    write: &mut TableWrite,
    departures: &mut TableWrite,
) -> Result<KeySet> {
    let PreparedUpdate { table, bindings, .. } = update;
    let key: Vec<_> = table.schema.key.iter().filter_map(|&id| table.schema.index_of(id)).collect();
    let every_column: Vec<_> = (0..table.schema.columns.len()).collect();
    let [mut writer, mut leaver] =
        [(); 2].map(|()| RowWriter::new(table, &every_column, bindings.zone(), &workspace.resources().settings));
    let mut old_keys = KeySet::new(&workspace.resources().budgets);
    let mut old_key = Vec::new();
    let choosing = bindings.choosing_rows();
    let is_kept = update.keeps_subqueries.load(Ordering::Relaxed);
    let query = if is_kept { choosing.rerun_as("SET") } else { choosing }.query(query, scope);
    let mut rows = workspace.resources().engine.run(query).await?;
    while let Some(batch) = rows.try_next().await? {
        let outputs = assign::results(&batch, rows.columns(), bindings.zone())?;
        for row in 0..batch.num_rows() {
            let old_values = || outputs[..key.len()].iter().map(|output| output.values.get(row));
            if update.joins || update.moves_keys {
                old_key.clear();
                key::encode(old_values(), &mut old_key);
                if !old_keys.insert(&old_key)? {
                    continue;
                }
            }
            for (column, source) in &update.columns {
                source.set(&mut writer, *column, &outputs, row)?;
            }
            // Apply would ignore it, so it must not be counted.
            if let Some(Datum::Int(old)) = update.old_version.map(|output| outputs[output].values.get(row))
                && writer.version().is_some_and(|new| new < old)
            {
                writer.skip();
                continue;
            }
            if writer.needs_refill() {
                refill(workspace, &mut writer, write, bindings).await?;
            }
            if update.deletes { writer.delete() } else { writer.upsert() }?;
            if update.moves_keys && writer.last_key() != old_key {
                // The new key may remember a higher version, and the row would be deleted but never arrive.
                syntax::refuse(
                    table.schema.version_column.is_some(),
                    "changing a key in a table with a version_column",
                )?;
                key.iter().zip(old_values()).for_each(|(&column, datum)| leaver.set(column, datum));
                leaver.delete()?;
            }
            if leaver.is_full() {
                refill(workspace, &mut leaver, departures, bindings).await?;
            }
        }
    }
    workspace.keep(write, writer.take_batch()).await?;
    workspace.keep(departures, leaver.take_batch()).await?;
    Ok(old_keys)
}

/// A row that moves must not land on another, which would silently be lost.
async fn check_arrivals(workspace: &mut Workspace, write: &TableWrite, old_keys: &KeySet) -> Result<()> {
    let snapshot = workspace.snapshot().await?;
    let mut new_keys = KeySet::new(&workspace.resources().budgets);
    for buffered in &write.batches {
        let mut keys = write.keys_in(buffered, &workspace.resources().host.cores).await?;
        let are_distinct = keys.iter().try_fold(true, |all, key| Ok::<_, Error>(all & new_keys.insert(key)?))?;
        keys.retain(|key| !old_keys.contains(key));
        let present =
            workspace.overlay().presence_after(workspace.writes().len(), &write.table, &snapshot, &keys).await?;
        if !are_distinct || present.iter().any(|entry| entry.row.is_some()) {
            let message =
                format!("the UPDATE would give two rows of {} the same key; nothing was written", write.table.name);
            return Err(Error::invalid(SqlState::UNIQUE_VIOLATION, message));
        }
    }
    Ok(())
}

impl PreparedUpdate {
    /// Makes all later runs of its query share the answers of their subqueries.
    pub fn keep_subqueries(&self) {
        self.keeps_subqueries.store(true, Ordering::Relaxed);
    }

    /// Whether another run of its query is sure to have the same answers from its subqueries as the earlier ones.
    pub fn may_run_again(&self) -> bool {
        !self.bindings.statement.has_unkept_subquery()
    }

    /// Rows that still match need only the assignments, which may have no subquery.
    fn may_recheck(&self, rows: &RowsToRecheck) -> bool {
        let assigns_subquery = || match &*self.query.body {
            ast::SetExpr::Select(select) => has_subquery(&select.projection),
            _ => true,
        };
        self.may_run_again() || (rows.unsure.is_empty() && (rows.matching.is_empty() || !assigns_subquery()))
    }

    /// Whether a table that its subqueries or joins read has been written since.
    fn has_outdated_inputs(&self, workspace: &Workspace, now: &ReadSnapshot) -> bool {
        let mut rest = self.query.clone();
        syntax::select_of(&mut rest).from.remove(0);
        let tables = workspace.tables_behind(&rest, &self.scope.catalog);
        tables.iter().any(|table| now.last_write(table.id) > self.scope.snapshot.lsn())
    }

    /// `batch` has changes that were computed from the rows at `first_read`.
    async fn redo_batch(
        &self,
        workspace: &mut Workspace,
        batch: &Batch,
        rules: &RecheckRules,
        deleted: &Deleted,
        first_read: &ReadSnapshot,
        (redone, rows): (&mut TableWrite, &mut RowsToRecheck),
    ) -> Result<()> {
        let (table, schema) = (&self.table, &self.table.schema);
        let (now, keys) = (workspace.snapshot().await?, keys_of(batch)?);
        let [mut old_rows, mut new_rows] = [first_read, &now].map(|snapshot| RowsByKey::new(0, table, snapshot, &keys));
        let assigned = convert::named_bits(schema, |index, _| {
            self.columns.iter().any(|(column, source)| *column == index && !matches!(source, ColumnSource::Kept(_)))
        });
        let mut changes = batch.iter();
        let mut has_old_rows = rules.has_shortcut();
        while let Some(piece) = new_rows.next_piece(workspace.overlay()).await? {
            let mut kept = BatchBuilder::default();
            for (new, change) in piece.into_iter().zip(&mut changes) {
                // The snapshot of a later round has no durable pin. The statement can do without it.
                let old = if has_old_rows { old_rows.next(workspace.overlay()).await.ok() } else { None };
                has_old_rows = old.is_some();
                let (_, change) = change?;
                let Some(new) = new.row.filter(|_| !deleted.contains(change.key)) else { continue };
                let needed = old.and_then(|old| old.row).map(|old| rules.needed(schema, &old, &new)).transpose()?;
                match (needed.unwrap_or(Recheck::Everything), change.action) {
                    (Recheck::Nothing, Action::Delete) => kept.push(change),
                    (Recheck::Nothing, Action::Upsert { row })
                        if change.key.len() + row.len() + new.len() <= workspace.resources().settings.max_row_bytes =>
                    {
                        let row = &overlay::merged(schema, &new, row, &assigned)?;
                        kept.push(Change { action: Action::Upsert { row }, ..change });
                    }
                    (needed, _) => {
                        rows.memory.grow((new.len() + size_of::<Bytes>()) as u64);
                        if let Recheck::Assignments = needed { &mut rows.matching } else { &mut rows.unsure }.push(new);
                    }
                }
                if kept.size_bytes() >= workspace.resources().settings.batch_bytes {
                    workspace.keep(redone, std::mem::take(&mut kept).finish(table.id, schema.version)).await?;
                }
            }
            workspace.keep(redone, kept.finish(table.id, schema.version)).await?;
            if rows.memory.bytes() >= RECHECK_BYTES as u64 && self.may_recheck(rows) {
                self.recheck(workspace, rows, redone).await?;
            }
        }
        Ok(())
    }

    async fn recheck(
        &self,
        workspace: &mut Workspace,
        rows: &mut RowsToRecheck,
        redone: &mut TableWrite,
    ) -> Result<()> {
        let mut unconditional = self.query.clone();
        syntax::select_of(&mut unconditional).selection = None;
        run_on_rows(workspace, self, unconditional, &std::mem::take(&mut rows.matching), None, redone).await?;
        metrics::counter!("silt_txn_rechecked_rows_total").increment(rows.unsure.len() as u64);
        update_rows(workspace, self, &std::mem::take(&mut rows.unsure), None, redone).await?;
        rows.memory.shrink(rows.memory.bytes());
        Ok(())
    }
}

impl Redo for PreparedUpdate {
    fn redo<'a>(
        &'a self,
        workspace: &'a mut Workspace,
        step: usize,
        conflicting: &'a TableWrite,
        first_read: &'a ReadSnapshot,
    ) -> BoxFuture<'a, Result<Option<TableWrite>>> {
        Box::pin(async move {
            let resources = workspace.resources().clone();
            let table = &conflicting.table;
            let now = workspace.snapshot().await?;
            // If someone has changed keys in the table, the statement's rows may now be under other keys.
            if now.catalog().tables.get(&table.id).is_some_and(|table| table.rekeyed_at > first_read.lsn()) {
                return Ok(None);
            }
            let deleted = match overtaking::deleted_since(workspace, step, conflicting).await? {
                Some(deleted) => deleted,
                // To change a row that was inserted again is right only if the statement would have done so afterwards too.
                None if self.has_outdated_inputs(workspace, &now) => return Ok(None),
                None => Deleted::default(),
            };
            let mut redone = TableWrite::new(table, Some(ReadBasis::new(&now, ConflictRepair::Redo)));
            let rules = RecheckRules::of(&self.query, &self.alias, &table.schema, &self.columns);
            let mut rows =
                RowsToRecheck { matching: vec![], unsure: vec![], memory: resources.budgets.working_memory() };
            for buffered in &conflicting.batches {
                let batch = conflicting.load(buffered, &KeySelection::All, &resources.host.cores).await?;
                self.redo_batch(workspace, &batch, &rules, &deleted, first_read, (&mut redone, &mut rows)).await?;
                if !self.may_recheck(&rows) {
                    return Ok(None);
                }
            }
            self.recheck(workspace, &mut rows, &mut redone).await?;
            Ok(Some(redone))
        })
    }
}
