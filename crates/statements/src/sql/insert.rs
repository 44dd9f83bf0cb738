//! `INSERT`: rows from `VALUES` or a query, as upserts. [`on_conflict`](super::on_conflict) may then turn them into
//! something else.

use std::borrow::Cow;
use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{self, Expr, Insert, OnConflictAction, OnInsert, SetExpr, TableObject};
use futures::TryStreamExt;
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, Table};
use silt_core::{Column, ColumnType, Error, Result, Value, key};
use silt_query::{Overriding, StatementClause};
use silt_sql::types::{Parameter, PgType};
use silt_sql::walk::walk_expressions;
use silt_txn::checks;
use silt_txn::defaults::{Assigned, inserted, is_overridden, refill};
use silt_txn::read_ahead::{MAX_READ_AHEAD_KEYS, read_ahead};
use silt_txn::table_write::TableWrite;
use silt_txn::values::assign;
use silt_txn::values::literal::{Bindings, as_parameter, parameters_in};
use silt_txn::values::rows::{self, RowWriter};
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;
use silt_txn::{buffer, generated_keys};

use super::Done;
use super::on_conflict::{self, OnConflict, apply_on_conflict};
use super::parameters::{ParameterPlaces, both_text_and_char};
use super::request::UpdateRequest;

/// How many rows of `VALUES` are evaluated together, and how many expressions one query to the engine takes.
const ROWS_AT_A_TIME: usize = 256;
const EXPRESSIONS_AT_A_TIME: usize = 256;

struct InsertTarget<'a> {
    table: Arc<Table>,
    columns: Vec<usize>,
    /// Without a column list, there may be fewer values than columns.
    has_list: bool,
    source: InsertSource<'a>,
    /// The queries that the expressions of `VALUES` may name.
    with: Option<ast::With>,
}

enum InsertSource<'a> {
    Values(Vec<&'a [Expr]>),
    Query(Box<ast::Query>),
}

impl<'a> InsertTarget<'a> {
    fn read(catalog: &Catalog, insert: &'a Insert, with: Option<&ast::With>, bindings: &Bindings) -> Result<Self> {
        syntax::refuse(insert.output.is_some(), "OUTPUT")?;
        let is_foreign = insert.or.is_some() || insert.ignore || insert.overwrite || insert.replace_into;
        syntax::refuse(is_foreign || insert.partitioned.is_some() || !insert.assignments.is_empty(), "this INSERT")?;
        let TableObject::TableName(name) = &insert.table else { return Err(syntax::unsupported("this INSERT")) };
        let table = bindings.table(catalog, name)?;
        let has_list = !insert.columns.is_empty();
        let columns = match has_list {
            true => syntax::columns(&table, insert.columns.iter().map(|name| syntax::parts(name).join(".")))?,
            false => (0..table.schema.visible_columns().len()).collect(),
        };
        let inner_with = insert.source.as_ref().and_then(|query| query.with.as_ref());
        syntax::refuse(with.is_some() && inner_with.is_some(), "WITH both before and inside an INSERT")?;
        let with = with.or(inner_with).cloned();
        let source = match insert.source.as_deref() {
            None => InsertSource::Values(vec![&[]]),
            Some(ast::Query { body, order_by: None, limit_clause: None, fetch: None, .. })
                if let SetExpr::Values(values) = &**body =>
            {
                InsertSource::Values(values.rows.iter().map(|row| &row.content[..]).collect())
            }
            Some(query) => InsertSource::Query(Box::new(ast::Query { with: with.clone(), ..query.clone() })),
        };
        Ok(Self { table, columns, has_list, source, with })
    }

    /// The columns that rows of this many values fill.
    fn given(&self, values: usize) -> Result<&[usize]> {
        match self.columns.get(..values) {
            None => Err(syntax::syntax_error("INSERT has more expressions than target columns")),
            Some(_) if self.has_list && values < self.columns.len() => {
                Err(syntax::syntax_error("INSERT has more target columns than expressions"))
            }
            Some(given) => Ok(given),
        }
    }

    /// A query of one row, which has the values of these expressions.
    fn select(&self, expressions: Vec<Expr>) -> ast::Query {
        ast::Query { with: self.with.clone(), ..syntax::select(expressions, vec![], None) }
    }

    /// The keys of the rows of `VALUES`, as far as it takes no query to tell them.
    fn constant_keys(&self, bindings: &Bindings) -> Vec<Bytes> {
        let InsertSource::Values(rows) = &self.source else { return Vec::new() };
        let key_of = |row: &&[Expr]| {
            let value = |&id| {
                let (expr, column) = row.iter().zip(self.schema_columns()).find(|(_, column)| column.id == id)?;
                bindings.literal(expr, column.ty).ok()?.filter(|value| *value != Value::Null)
            };
            let values = self.table.schema.key.iter().map(value).collect::<Option<Vec<_>>>()?;
            let mut key = Vec::new();
            key::encode(values.iter().map(Value::as_datum), &mut key);
            Some(key.into())
        };
        rows.iter().filter_map(key_of).collect()
    }

    fn schema_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().map(|&index| &self.table.schema.columns[index])
    }
}

pub(super) fn places(
    catalog: &Catalog,
    insert: &Insert,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<ParameterPlaces> {
    let target = InsertTarget::read(catalog, insert, with, bindings)?;
    let mut places = ParameterPlaces::default();
    match &target.source {
        InsertSource::Values(rows) => {
            for row in rows {
                places.add_values(row.iter().zip(target.schema_columns()), |values| Ok(target.select(values)))?;
            }
        }
        InsertSource::Query(query) => {
            let stored_as = target.schema_columns().map(|column| column.ty.into()).collect();
            places.clauses.push(StatementClause { query: (**query).clone(), stored_as });
        }
    }
    if let OnConflict::Update { request, .. } = OnConflict::read(&target.table, insert, with, false)? {
        request.add_values(&mut places)?;
        request.add_choice(&mut places)?;
        places.substitutes.push(on_conflict::no_proposed_rows(&target.table)?);
    }
    Ok(places)
}

/// The bindings for `DO UPDATE`, if a parameter has been made a `CHAR` or a text as a plain value of `VALUES`. That matters if it
/// ends in a space, or is in the condition.
fn typed_by_values(target: &InsertTarget<'_>, update: &UpdateRequest<'_>, bindings: &Bindings) -> Option<Bindings> {
    let InsertSource::Values(rows) = &target.source else { return None };
    let compared = update.filter.as_ref().map(parameters_in).unwrap_or_default();
    let matters = |index: &usize| {
        bindings
            .parameters
            .get(*index)
            .is_some_and(|it| it.has_open_spaces() || (it.is_open() && compared.contains(index)))
    };
    let mut typed = (0..bindings.parameters.len()).any(|index| matters(&index)).then(|| bindings.clone())?;
    let cells = || rows.iter().flat_map(|row| row.iter().zip(target.schema_columns()));
    // The expressions of a row are typed before its plain values are.
    let expressions = cells().filter(|(cell, _)| as_parameter(cell).is_none());
    let mut seen: HashSet<_> = expressions.flat_map(|(cell, _)| parameters_in(cell)).collect();
    for (cell, column) in cells() {
        let first = as_parameter(cell).filter(|&index| seen.insert(index));
        match (first.filter(matters).map(|index| &mut typed.parameters[index]), column.ty) {
            (Some(parameter), ColumnType::Char { .. }) => parameter.ty = Some(PgType::of_column(ColumnType::BPCHAR)),
            (Some(parameter), ColumnType::Text) => parameter.is_declared_text = true,
            _ => {}
        }
    }
    Some(typed)
}

/// The condition of `DO UPDATE` is a query of its own, so it would make a `CHAR` of a parameter that an earlier value has made another string.
fn refuse_second_meaning(target: &InsertTarget<'_>, update: &UpdateRequest<'_>, bindings: &Bindings) -> Result<()> {
    let has_spaces = bindings.parameters.iter().any(Parameter::has_open_spaces);
    let Some(condition) = update.filter.as_ref().filter(|_| has_spaces) else { return Ok(()) };
    let schema = &target.table.schema;
    let is_char = |name: &ast::Ident| {
        schema.column_named(&syntax::name(name)).is_some_and(|it| matches!(it.ty, ColumnType::Char { .. }))
    };
    let mut at_risk = Vec::new();
    let _ = walk_expressions(condition, |part| {
        let is_logic = matches!(
            part,
            Expr::Nested(_) | Expr::BinaryOp { op: ast::BinaryOperator::And | ast::BinaryOperator::Or, .. }
        );
        let find_char = |expr: &Expr| match expr {
            Expr::CompoundIdentifier(path) if path.last().is_some_and(is_char) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if !is_logic && walk_expressions(part, find_char).is_break() {
            at_risk.extend(parameters_in(part));
        }
        ControlFlow::<()>::Continue(())
    });
    at_risk.retain(|&index| bindings.parameters.get(index).is_some_and(Parameter::has_open_spaces));
    let rows = if let InsertSource::Values(rows) = &target.source { &rows[..] } else { &[] };
    let cells = rows.iter().flat_map(|row| row.iter().zip(target.schema_columns()));
    let assigned = update.assignments.iter().flatten().map(|&(index, value)| (value, &schema.columns[index]));
    let strings =
        cells.chain(assigned).filter(|(_, column)| matches!(column.ty, ColumnType::Text | ColumnType::Varchar { .. }));
    let Some(index) = strings.flat_map(|(value, _)| parameters_in(value)).find(|it| at_risk.contains(it)) else {
        return Ok(());
    };
    Err(both_text_and_char(index))
}

pub(super) async fn insert(
    workspace: &mut Workspace,
    insert: &Insert,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<Done> {
    Ok(Done::counted("INSERT 0", insert_runs(workspace, insert, with, InsertRuns::Statement(bindings)).await?))
}

pub(super) enum InsertRuns<'a> {
    Statement(&'a Bindings),
    /// They have not been begun as statements, so not even a single one may run a query.
    Repeats(&'a [Bindings]),
}

fn not_together() -> Error {
    Error::unsupported("these runs of an INSERT must be carried out one at a time")
}

/// Writes the `VALUES` of several runs as if they were one list, and counts them. It fails if they might depend on each other.
pub(super) async fn insert_runs(
    workspace: &mut Workspace,
    insert: &Insert,
    with: Option<&ast::With>,
    runs: InsertRuns<'_>,
) -> Result<u64> {
    let (runs, are_repeats) = match runs {
        InsertRuns::Statement(bindings) => (std::slice::from_ref(bindings), false),
        InsertRuns::Repeats(runs) => (runs, true),
    };
    let bindings = &runs[0];
    let target = InsertTarget::read(&*workspace.fresh_catalog().await?, insert, with, bindings)?;
    let mut on_conflict = OnConflict::read(&target.table, insert, with, false)?;
    workspace.authorize(&target.table, privileges_for(insert)).await?;
    if are_repeats && matches!(on_conflict, OnConflict::Nothing | OnConflict::Update { .. }) {
        return Err(not_together());
    }
    if !matches!(on_conflict, OnConflict::Replace | OnConflict::SetAll) && !workspace.upcoming().is_empty() {
        let runs = [&bindings.parameters].into_iter().chain(workspace.upcoming());
        let keys = runs.flat_map(|parameters| target.constant_keys(&bindings.with(parameters.clone())));
        let keys = Vec::from_iter(keys.take(MAX_READ_AHEAD_KEYS));
        Box::pin(read_ahead(workspace, &target.table, &keys)).await?;
    }
    // Other writers can fill the delta, and so end an ordinary snapshot. They must not fail a lone statement while it finds its rows.
    let reads = matches!(target.source, InsertSource::Query(_)) || matches!(on_conflict, OnConflict::Update { .. });
    let mut _durable_pin = None;
    if workspace.is_lone() && insert.on.is_some() && reads {
        let snapshot = workspace.snapshot().await?;
        _durable_pin = Some(workspace.resources().engine.reader().pin_durably(snapshot));
    }
    let mut write = TableWrite::new(&target.table, None);
    let resources = workspace.resources().clone();
    let start = |values| -> Result<_> {
        let given = target.given(values)?;
        let mut writer = RowWriter::new(&target.table, given, bindings.zone(), &resources.settings);
        let missing = on_conflict.may_leave_out(&target.table.schema, given);
        writer.excuse(&missing);
        Ok((writer, given, missing.first().map(|&index| target.table.schema.columns[index].id)))
    };
    let overriding = Overriding::of_insert(insert);
    let (mut writer, given, missing);
    match &target.source {
        InsertSource::Values(rows) => {
            let width = rows.first().map_or(0, |row| row.len());
            if rows.iter().any(|row| row.len() != width) {
                return Err(syntax::syntax_error("VALUES lists must all be the same length"));
            }
            if target.with.is_some() {
                // The engine must check the queries of `WITH` even if no value uses them.
                drop(workspace.query(target.select(vec![Expr::value(ast::Value::Null)]), bindings).await?);
            }
            (writer, given, missing) = start(width)?;
            for (bindings, rows) in itertools::iproduct!(runs, rows.chunks(ROWS_AT_A_TIME)) {
                let cells = ValueCells { given, writer: &writer, bindings };
                let (mut values, computed) = cells.literals(rows, overriding)?;
                match computed.len() {
                    0 => {}
                    _ if are_repeats => return Err(not_together()),
                    _ => Box::pin(cells.compute(workspace, &target, &computed, &mut values)).await?,
                }
                for row in 0..rows.len() {
                    for (&column, value) in given.iter().zip(&values[row * width..]) {
                        match value {
                            Some(value) => writer.set(column, value.as_datum()),
                            None => writer.generate(column),
                        }
                    }
                    refill(workspace, &mut writer, &mut write, bindings).await?;
                    writer.upsert()?;
                }
            }
        }
        InsertSource::Query(_) if are_repeats => return Err(not_together()),
        InsertSource::Query(query) => {
            let mut rows = workspace.query((**query).clone(), &bindings.storing()).await?;
            (writer, given, missing) = start(rows.columns().len())?;
            let overridden = given.iter().map(|&index| is_overridden(&target.table.schema.columns[index], overriding));
            let overridden = overridden.collect::<Result<Vec<_>>>()?;
            while let Some(batch) = rows.try_next().await? {
                let outputs = assign::results(&batch, rows.columns(), bindings.zone())?;
                for row in 0..batch.num_rows() {
                    for ((&column, output), is_overridden) in given.iter().zip(&outputs).zip(&overridden) {
                        match is_overridden {
                            false => writer.set_output(column, output, row)?,
                            true => writer.generate(column),
                        }
                    }
                    if writer.needs_refill() {
                        refill(workspace, &mut writer, &mut write, bindings).await?;
                    }
                    writer.upsert()?;
                }
            }
        }
    }
    workspace.keep(&mut write, writer.take_batch()).await?;
    if insert.on.is_none() {
        generated_keys::require_new(workspace, writer.take_generated_keys(), &mut write).await?;
    }
    // The stored key may have the other zero.
    if writer.has_zero_in_key {
        on_conflict = OnConflict::read(&target.table, insert, with, true)?;
    }
    let mut typed = None;
    if let OnConflict::Update { request: update, .. } = &on_conflict {
        typed = typed_by_values(&target, update, bindings);
        refuse_second_meaning(&target, update, typed.as_ref().unwrap_or(bindings))?;
    }
    let write = apply_on_conflict(
        workspace,
        on_conflict,
        write,
        missing,
        insert.returning.is_some(),
        typed.as_ref().unwrap_or(bindings),
    )
    .await?;
    checks::push(workspace, write).await
}

/// What an `INSERT` needs on its own table. The engine checks whatever else it reads.
fn privileges_for(insert: &Insert) -> Privileges {
    match &insert.on {
        Some(OnInsert::OnConflict(clause)) if clause.action != OnConflictAction::DoNothing => {
            Privileges::INSERT | Privileges::UPDATE | Privileges::SELECT
        }
        _ => Privileges::INSERT,
    }
}

/// Some rows of `VALUES` that a writer is about to take. A cell's position counts along one row after another.
struct ValueCells<'a> {
    given: &'a [usize],
    writer: &'a RowWriter,
    bindings: &'a Bindings,
}

type ComputedCell<'a> = (usize, Cow<'a, Expr>);

impl ValueCells<'_> {
    fn column_of(&self, position: usize) -> &Column {
        &self.writer.table.schema.columns[self.given[position % self.given.len()]]
    }

    fn at(&self, position: usize, error: Error) -> Error {
        let row = self.writer.rows_ended + (position / self.given.len()) as u64 + 1;
        rows::locate(&self.writer.table.name, Some(&self.column_of(position).name), row, error)
    }

    /// The values, and the cells that only the engine can compute. Those are `None`, as are the values to be generated.
    fn literals<'a>(
        &self,
        rows: &[&'a [Expr]],
        overriding: Overriding,
    ) -> Result<(Vec<Option<Value>>, Vec<ComputedCell<'a>>)> {
        let mut values = Vec::with_capacity(rows.len() * self.given.len());
        let mut computed = Vec::new();
        for (position, expr) in rows.iter().copied().flatten().enumerate() {
            let assigned = inserted(expr, self.column_of(position), overriding, self.bindings);
            values.push(match assigned.map_err(|error| self.at(position, error))? {
                Assigned::Value(value) => Some(value),
                Assigned::Generated => None,
                Assigned::Expression(value) => {
                    syntax::refuse_aggregates(expr, "VALUES")?;
                    computed.push((position, value));
                    None
                }
            });
        }
        Ok((values, computed))
    }

    async fn compute(
        &self,
        workspace: &mut Workspace,
        target: &InsertTarget<'_>,
        computed: &[ComputedCell<'_>],
        values: &mut [Option<Value>],
    ) -> Result<()> {
        let bindings = self.bindings;
        let memory = workspace.resources().budgets.working_memory();
        for computed in computed.chunks(EXPRESSIONS_AT_A_TIME) {
            let query = target.select(computed.iter().map(|(_, expr)| Expr::clone(expr)).collect());
            let result = workspace.query(query, &bindings.storing()).await?;
            let columns = result.columns().to_vec();
            let batches: Vec<_> = result.try_collect().await?;
            let batches: Vec<_> = batches.iter().filter(|batch| batch.num_rows() > 0).collect();
            let batch = batches.first().filter(|batch| batches.len() == 1 && batch.num_rows() == 1);
            let batch = batch.ok_or_else(|| Error::unsupported("an expression in VALUES must give exactly one row"))?;
            for (&(position, _), output) in computed.iter().zip(assign::results(batch, &columns, bindings.zone())?) {
                let value = output.value_for(0, self.column_of(position), bindings.zone());
                let value = value.map_err(|error| self.at(position, error))?;
                buffer::reserve(&memory, value.as_datum().length_bytes() as u64)?;
                values[position] = Some(value);
            }
        }
        Ok(())
    }
}
