//! `MERGE`: one [query](request) decides what each source row does, and the rows are written back by key.
//!
//! Every key that it writes is in its read set, so a key that it found absent and inserted must still be absent at the commit.
//! After a conflict a lone `MERGE` starts over, because a new row may match source rows that have nothing to do with its key.
//! Inside `BEGIN`, the commit fails if one of those rows has really changed.

mod request;

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, Expr};
use futures::TryStreamExt;
use silt_core::error::SqlState;
use silt_core::{Datum, Error, Result, key};
use silt_host::Reservation;
use silt_sql::walk::walk_expressions;
use silt_txn::buffer::{self, KeySet};
use silt_txn::checks;
use silt_txn::defaults::{self, refill};
use silt_txn::generated_keys;
use silt_txn::table_write::{self, KeySelection, ReadBasis, TableWrite};
use silt_txn::values::assign::{self, OutputColumn};
use silt_txn::values::literal::Bindings;
use silt_txn::values::rows::RowWriter;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

pub(super) use self::request::MergeRequest;
use self::request::RowAction;
use super::column_source::ColumnSource;
use super::{Done, target};

/// How many keys are looked up in one request.
const KEYS_AT_A_TIME: usize = 8192;

/// How the outputs of the query become rows. The first output is the number of the clause.
struct MergePlan {
    outputs: Vec<Expr>,
    /// The columns of the key, and the version column, each with the output that is its old value.
    old_key: Vec<(usize, usize)>,
    old_version: Option<(usize, usize)>,
    /// Each clause's action and, if that writes a row, the source of every column.
    clauses: Vec<(RowAction, Vec<ColumnSource>)>,
}

impl MergePlan {
    fn new(request: &MergeRequest<'_>, bindings: &Bindings, memory: &Reservation) -> Result<Self> {
        let schema = &request.table.schema;
        let mut outputs = vec![request.clause_number()];
        let choice = request.choice();
        let conditions_bytes = tree_bytes(&outputs[0]);
        let mut old_outputs = vec![None; schema.columns.len()];
        let mut old = |column: usize, outputs: &mut Vec<Expr>| {
            *old_outputs[column].get_or_insert_with(|| push(outputs, request.old_value(column)))
        };
        let old_key = request.key_columns().into_iter().map(|column| (column, old(column, &mut outputs))).collect();
        let version = schema.version_column.and_then(|id| schema.index_of(id));
        let old_version = version.map(|column| (column, old(column, &mut outputs)));
        let default = Expr::Identifier("DEFAULT".into());
        let mut clauses = Vec::new();
        for (number, clause) in request.clauses.iter().enumerate() {
            let mut sources = Vec::new();
            for (index, column) in schema.columns.iter().enumerate() {
                let given = clause.assignments.iter().find(|(assigned, _)| *assigned == index).map(|(_, expr)| expr);
                let assigned = match (clause.action, given) {
                    (RowAction::Nothing | RowAction::Delete, _) => break,
                    (RowAction::Update, None) => {
                        sources.push(ColumnSource::Kept(old(index, &mut outputs)));
                        continue;
                    }
                    (_, Some(expr))
                        if [request.on(), &choice].iter().any(|it| bindings.may_lose_spaces(expr, column, it)) =>
                    {
                        Ok(defaults::Assigned::Expression(Cow::Borrowed(expr)))
                    }
                    (RowAction::Update, Some(expr)) => defaults::assigned(expr, column, bindings),
                    (RowAction::Insert(_), _) if index == schema.visible_columns().len() => {
                        Ok(defaults::Assigned::Generated)
                    }
                    (RowAction::Insert(overriding), _) => {
                        defaults::inserted(given.unwrap_or(&default), column, overriding, bindings)
                    }
                };
                let assigned =
                    assigned.map_err(|error| error.context(format_args!("{}.{}", request.table.name, column.name)))?;
                if matches!(assigned, defaults::Assigned::Expression(_)) {
                    buffer::reserve(memory, conditions_bytes).map_err(|error| {
                        error.context("a MERGE repeats its conditions for each value that it computes")
                    })?;
                }
                sources.push(ColumnSource::of(assigned, |expr| push(&mut outputs, request.only_for(number, expr))));
            }
            clauses.push((clause.action, sources));
        }
        Ok(Self { outputs, old_key, old_version, clauses })
    }
}

/// About how much memory a copy takes.
fn tree_bytes(expr: &Expr) -> u64 {
    let mut bytes = expr.to_string().len();
    let _ = walk_expressions(expr, |_| {
        bytes += size_of::<Expr>();
        ControlFlow::<()>::Continue(())
    });
    bytes as u64
}

fn push(outputs: &mut Vec<Expr>, expr: Expr) -> usize {
    outputs.push(expr);
    outputs.len() - 1
}

pub(super) async fn merge(
    workspace: &mut Workspace,
    merge: &ast::Merge,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<Done> {
    let request = MergeRequest::read(&*workspace.fresh_catalog().await?, merge, with, bindings)?;
    let table = &request.table;
    workspace.authorize(table, request.privileges()).await?;
    request.refuse_second_meaning(bindings)?;
    let query_memory = workspace.resources().budgets.working_memory();
    let mut plan = MergePlan::new(&request, bindings, &query_memory)?;
    let query = request.deciding_query(std::mem::take(&mut plan.outputs))?;
    let mut scope = workspace.scope_of(&query).await?;
    scope.substitutes.extend(target::rows_with_key(workspace, table).await?);
    let engine = workspace.resources().engine.clone();
    // Other writers can fill the delta, and so end an ordinary snapshot. They must not fail a lone statement.
    let _durable_pin = workspace.is_lone().then(|| engine.reader().pin_durably(scope.snapshot.clone()));
    let repair = workspace.repair_as_whole();
    let mut merger = Merger::new(workspace, &request, ReadBasis::new(&scope.snapshot, repair), bindings);

    let mut taken = vec![0; plan.clauses.len()];
    let mut rows = engine.run(bindings.choosing_rows().query(query, &scope)).await?;
    drop(query_memory);
    while let Some(batch) = rows.try_next().await? {
        let outputs = assign::results(&batch, rows.columns(), bindings.zone())?;
        for row in 0..batch.num_rows() {
            if let Datum::Int(clause) = outputs[0].values.get(row) {
                let has_written = merger.apply(workspace, &plan, clause as usize, &outputs, row).await?;
                taken[clause as usize] += u64::from(has_written);
            }
        }
    }
    let ignored = merger.finish(workspace).await?;

    // The read set has keys, and so cannot say that no row matches some other condition. A lone statement can afford to watch
    // the whole table instead, since a needless conflict only makes it start over.
    let is_unwatched = |(clause, &rows): (&request::WhenClause, &u64)| {
        rows > 0 && matches!(clause.action, RowAction::Insert(_)) && !request.inserts_the_key_it_sought(clause)
    };
    if workspace.is_lone() && request.clauses.iter().zip(&taken).any(is_unwatched) {
        workspace.read_whole_table(table.id).await?;
    }
    Ok(Done::counted("MERGE", taken.iter().sum::<u64>() - ignored))
}

/// Turns the rows of the query into changes.
struct Merger<'a> {
    bindings: &'a Bindings,
    /// The new rows, and what encodes them.
    write: TableWrite,
    writer: RowWriter,
    /// The deletes, those of keys that rows have moved from included. They come before the new rows.
    departures: TableWrite,
    leaver: RowWriter,
    /// The keys of the target rows that have been updated or deleted, and those of them that no longer have their rows.
    changed: KeySet,
    vacated: KeySet,
    /// The keys that rows have been inserted at or moved to, other than hidden ones.
    arrivals: KeySet,
    old_key: Vec<u8>,
}

impl<'a> Merger<'a> {
    fn new(workspace: &Workspace, request: &MergeRequest<'_>, basis: ReadBasis, bindings: &'a Bindings) -> Self {
        let (table, resources) = (&request.table, workspace.resources());
        let every_column = Vec::from_iter(0..table.schema.columns.len());
        let [write, departures] = [(); 2].map(|()| TableWrite::new(table, Some(basis.clone())));
        let [writer, leaver] =
            [(); 2].map(|()| RowWriter::new(table, &every_column, bindings.zone(), &resources.settings));
        let [changed, vacated, arrivals] = [(); 3].map(|()| KeySet::new(&resources.budgets));
        Self { bindings, write, writer, departures, leaver, changed, vacated, arrivals, old_key: Vec::new() }
    }

    /// Does a clause's action for one row of the query. Returns whether that counts as a change.
    async fn apply(
        &mut self,
        workspace: &mut Workspace,
        plan: &MergePlan,
        clause: usize,
        outputs: &[OutputColumn],
        row: usize,
    ) -> Result<bool> {
        let (action, sources) = &plan.clauses[clause];
        let old = |&(_, output): &(usize, usize)| outputs[output].values.get(row);
        match action {
            RowAction::Nothing => return Ok(false),
            RowAction::Insert(_) => {}
            RowAction::Update | RowAction::Delete => {
                self.old_key.clear();
                key::encode(plan.old_key.iter().map(old), &mut self.old_key);
                if !self.changed.insert(&self.old_key)? {
                    let message =
                        format!("MERGE cannot change a row of {} twice; nothing was written", self.write.table.name);
                    return Err(Error::invalid(SqlState::CARDINALITY_VIOLATION, message));
                }
            }
        }
        if *action != RowAction::Delete {
            for (column, source) in sources.iter().enumerate() {
                source.set(&mut self.writer, column, outputs, row)?;
            }
            // Apply would ignore it, so it must not be counted.
            if let Some(Datum::Int(old)) = plan.old_version.as_ref().map(old)
                && self.writer.version().is_some_and(|new| new < old)
            {
                self.writer.skip();
                return Ok(false);
            }
            if self.writer.needs_refill() {
                refill(workspace, &mut self.writer, &mut self.write, self.bindings).await?;
            }
            self.writer.upsert()?;
            if *action == RowAction::Update && self.writer.last_key() == self.old_key {
                return Ok(true);
            }
            if !self.write.table.schema.has_hidden_key() && !self.arrivals.insert(self.writer.last_key())? {
                return Err(self.duplicate_key());
            }
            if *action != RowAction::Update {
                return Ok(true);
            }
            // The new key may remember a higher version, and the row would be deleted but never arrive.
            syntax::refuse(plan.old_version.is_some(), "changing a key in a table with a version_column")?;
            self.departures.rekeys = true;
        }
        plan.old_key.iter().chain(&plan.old_version).for_each(|pair| self.leaver.set(pair.0, old(pair)));
        self.leaver.delete()?;
        self.vacated.insert(&self.old_key)?;
        if self.leaver.is_full() {
            refill(workspace, &mut self.leaver, &mut self.departures, self.bindings).await?;
        }
        Ok(true)
    }

    /// Checks that no row lands on another, and adds the changes to the write set. Returns how many of its inserts are void.
    async fn finish(mut self, workspace: &mut Workspace) -> Result<u64> {
        let snapshot = workspace.snapshot().await?;
        for keys in self.arrivals.without(&self.vacated).chunks(KEYS_AT_A_TIME) {
            let keys = Vec::from_iter(keys.iter().map(|key| Bytes::copy_from_slice(key)));
            let rows = workspace
                .overlay()
                .presence_after(workspace.writes().len(), &self.write.table, &snapshot, &keys)
                .await?;
            if rows.iter().any(|entry| entry.row.is_some()) {
                return Err(self.duplicate_key());
            }
        }
        workspace.keep(&mut self.departures, self.leaver.take_batch()).await?;
        workspace.keep(&mut self.write, self.writer.take_batch()).await?;
        workspace.writes_mut().push(self.departures);
        let ignored = void_outranked(workspace, &mut self.write, self.writer.take_generated_keys()).await?;
        checks::push(workspace, self.write).await?;
        Ok(ignored)
    }

    fn duplicate_key(&self) -> Error {
        let message =
            format!("the MERGE would give two rows of {} the same key; nothing was written", self.write.table.name);
        Error::invalid(SqlState::UNIQUE_VIOLATION, message)
    }
}

/// Takes out the rows whose keys were deleted at higher versions, and returns their number. Apply would ignore them, so they
/// must not be counted. If such a key was `generated`, its row is no late change of an old one, and the statement fails.
async fn void_outranked(
    workspace: &mut Workspace,
    write: &mut TableWrite,
    generated: Option<KeySelection>,
) -> Result<u64> {
    let mut outranked = Vec::new();
    let snapshot = workspace.snapshot().await?;
    for buffered in write.batches.iter().filter(|_| write.table.schema.version_column.is_some()) {
        let batch = write.load(buffered, &KeySelection::All, &workspace.resources().host.cores).await?;
        let keys = table_write::keys_of(&batch)?;
        let entries =
            workspace.overlay().presence_after(workspace.writes().len(), &write.table, &snapshot, &keys).await?;
        for ((entry, key), change) in entries.iter().zip(keys).zip(batch.iter()) {
            let (hash, change) = change?;
            if entry.outranks(&change) {
                if generated.as_ref().is_some_and(|generated| generated.contains(hash)) {
                    return Err(generated_keys::was_deleted(&write.table));
                }
                outranked.push(key);
            }
        }
    }
    let count = outranked.len() as u64;
    write.make_void(outranked);
    Ok(count)
}
