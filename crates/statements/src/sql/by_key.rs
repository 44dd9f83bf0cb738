//! An `UPDATE` or `DELETE` of one row by its key, which needs no query.
//!
//! ```text
//! UPDATE t SET s = $1, n = n + 1 WHERE id = $2 AND version = $3
//! ```
//!
//! Planning a query takes a hundred times as long as changing the row. So a statement is run here if its condition is only
//! equalities with constants, which cover the key, and each of its values is a constant or an integer column plus or minus one.
//! Any other takes [the general way](super::update), and so does one whose values have an error, which is reported there.

use bytes::Bytes;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement};
use hashbrown::HashSet;
use silt_core::access::Privileges;
use silt_core::{ColumnType, Datum, KeyHash, Result, Value, key, row};
use silt_txn::checks;
use silt_txn::read_ahead::{find_ahead, read_ahead};
use silt_txn::table_write::{KeySelection, ReadBasis, TableWrite};
use silt_txn::values::assign::is_integer;
use silt_txn::values::literal::Bindings;
use silt_txn::values::rows::RowWriter;
use silt_txn::workspace::Workspace;

use super::point::{conjuncts, is_exact, named_column};
use super::request::UpdateRequest;

/// Each column of the condition, by its index, with what it must equal.
struct Equalities<'a>(Vec<(usize, &'a Expr)>);

enum NewValue {
    Constant(Value),
    Sum { column: usize, addend: i64 },
}

/// One run of the statement.
struct KeyedRun {
    key: Bytes,
    required: Vec<Value>,
    assigned: Vec<(usize, NewValue)>,
}

/// Returns the statement's count, or `None`, with nothing written, if it must take the general way.
pub(super) async fn change(
    workspace: &mut Workspace,
    request: &UpdateRequest<'_>,
    bindings: &Bindings,
) -> Result<Option<u64>> {
    let mut counts = Vec::new();
    change_each(workspace, request, std::slice::from_ref(bindings), &mut counts).await?;
    Ok(counts.pop())
}

/// Carries out the first of the statement's [repeats](super::repeats). Even after an error, `counts` has one for each that is done.
pub(super) async fn repeat(
    workspace: &mut Workspace,
    statement: &Statement,
    runs: &[Bindings],
    counts: &mut Vec<u64>,
) -> Result<()> {
    let request = UpdateRequest::read(&*workspace.catalog().await?, statement, None, &runs[0])?;
    change_each(workspace, &request, runs, counts).await
}

/// It stops at the first run that must take the general way.
async fn change_each(
    workspace: &mut Workspace,
    request: &UpdateRequest<'_>,
    runs: &[Bindings],
    counts: &mut Vec<u64>,
) -> Result<()> {
    let (table, first) = (&request.table, &runs[0]);
    let Some(equalities) = Equalities::of(request).filter(|it| it.run(request, first).is_some()) else { return Ok(()) };
    if workspace.catalog().await?.access.check_named(workspace.role(), &table.name, Privileges::SELECT).is_err() {
        return Ok(());
    }
    let snapshot = workspace.snapshot().await?;
    workspace.note_read(table, &snapshot)?;
    // The equalities cover the key, so with as many as it has columns they ask nothing else of the row.
    let needs_rows = request.assignments.is_some() || equalities.0.len() > table.schema.key.len();
    if !workspace.upcoming().is_empty() {
        let runs = [&first.parameters].into_iter().chain(workspace.upcoming());
        let keys = Vec::from_iter(runs.filter_map(|it| Some(equalities.values(request, &first.with(it.clone()))?.0)));
        match needs_rows {
            true => Box::pin(read_ahead(workspace, table, &keys)).await?,
            false => Box::pin(find_ahead(workspace, table, &keys)).await?,
        }
    }
    // Other writers can fill the delta, and so end an ordinary snapshot. They must not fail a lone statement.
    let _durable_pin = workspace.is_lone().then(|| workspace.resources().engine.reader().pin_durably(snapshot.clone()));
    let every_column = Vec::from_iter(0..table.schema.columns.len());
    let mut writer = RowWriter::new(table, &every_column, first.zone(), &workspace.resources().settings);
    let may_be_overtaken = workspace.has_verified_writes(table);
    // These are of the runs whose changes are still in the writer.
    let (mut new_keys, mut new_counts) = (HashSet::new(), Vec::new());
    for bindings in runs {
        let Some(run) = equalities.run(request, bindings) else { break };
        if writer.is_full() || new_keys.contains(&run.key) {
            Box::pin(push(workspace, &mut writer)).await?;
            new_keys.clear();
            counts.append(&mut new_counts);
        }
        if may_be_overtaken {
            workspace.check_writes_stand(table, &KeySelection::Only([KeyHash::of(&run.key)].into())).await?;
        }
        let count = if needs_rows {
            let old_row = workspace.overlay().row(table, &snapshot, run.key.clone()).await?;
            old_row.map_or(Ok(Some(0)), |old| run.write(&old, &equalities, request, bindings, &mut writer))?
        } else if workspace.overlay().has_row(table, &snapshot, run.key.clone()).await? {
            run.delete_key(&equalities, &mut writer)?;
            Some(1)
        } else {
            Some(0)
        };
        let Some(count) = count else { break };
        new_keys.insert(run.key);
        new_counts.push(count);
    }
    Box::pin(push(workspace, &mut writer)).await?;
    counts.append(&mut new_counts);
    Ok(())
}

async fn push(workspace: &mut Workspace, writer: &mut RowWriter) -> Result<()> {
    let repair = workspace.repair_as_whole();
    let mut write = TableWrite::new(&writer.table, Some(ReadBasis::new(&workspace.snapshot().await?, repair)));
    workspace.keep(&mut write, writer.take_batch()).await?;
    checks::push(workspace, write).await.map(drop)
}

impl KeyedRun {
    fn delete_key(&self, equalities: &Equalities<'_>, writer: &mut RowWriter) -> Result<()> {
        equalities.0.iter().zip(&self.required).for_each(|(&(column, _), value)| writer.set(column, value.as_datum()));
        writer.delete()
    }

    /// Returns its count, or `None` if it must take the general way.
    fn write(
        &self,
        old_row: &[u8],
        equalities: &Equalities<'_>,
        request: &UpdateRequest<'_>,
        bindings: &Bindings,
        writer: &mut RowWriter,
    ) -> Result<Option<u64>> {
        let schema = &request.table.schema;
        let mut old = Vec::with_capacity(schema.columns.len());
        row::decode(schema, old_row, &mut old)?;
        if equalities.0.iter().zip(&self.required).any(|(&(column, _), value)| old[column] != value.as_datum()) {
            return Ok(Some(0));
        }
        let is_needed =
            |&column: &usize| request.assignments.is_some() || schema.key.contains(&schema.columns[column].id);
        (0..old.len()).filter(is_needed).for_each(|column| writer.set(column, old[column]));
        for &(target, ref value) in &self.assigned {
            match *value {
                NewValue::Constant(ref value) => writer.set(target, value.as_datum()),
                NewValue::Sum { column, addend } => {
                    let types = [column, target].map(|index| schema.columns[index].ty);
                    let Some(sum) = sum(old[column], addend, types, bindings) else { return Ok(None) };
                    writer.set(target, sum.as_datum());
                }
            }
        }
        if request.assignments.is_some() { writer.upsert() } else { writer.delete() }?;
        Ok(Some(1))
    }
}

impl<'a> Equalities<'a> {
    fn of(request: &'a UpdateRequest<'_>) -> Option<Self> {
        let is_plain =
            request.with.is_none() && request.others.is_empty() && request.table.schema.version_column.is_none();
        let equality = |condition: &'a Expr| match condition {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => Some((named_column(left, request)?, &**right)),
            _ => None,
        };
        conjuncts(request.filter.as_ref().filter(|_| is_plain)?).map(equality).collect::<Option<_>>().map(Self)
    }

    fn run(&self, request: &UpdateRequest<'_>, bindings: &Bindings) -> Option<KeyedRun> {
        let (key, required) = self.values(request, bindings)?;
        Some(KeyedRun { key, required, assigned: new_values(request, bindings)? })
    }

    /// The encoded key, and the value of each equality. A row meets one exactly if it has that very value.
    fn values(&self, request: &UpdateRequest<'_>, bindings: &Bindings) -> Option<(Bytes, Vec<Value>)> {
        let schema = &request.table.schema;
        let value = |&(column, expr): &(usize, &Expr)| {
            let ty = match schema.columns[column].ty {
                ColumnType::Char { .. } => return None,
                // An assignment would cut off the spaces that do not fit.
                ColumnType::Varchar { .. } => ColumnType::Text,
                other => other,
            };
            let value = is_exact(expr, ty, bindings).then(|| bindings.literal(expr, ty))?.ok()??;
            (value != Value::Null).then_some(value)
        };
        let values = self.0.iter().map(value).collect::<Option<Vec<_>>>()?;
        let of_key = |&id| Some(values[self.0.iter().position(|it| schema.columns[it.0].id == id)?].as_datum());
        let mut key = Vec::new();
        key::encode(schema.key.iter().map(of_key).collect::<Option<Vec<_>>>()?.into_iter(), &mut key);
        Some((key.into(), values))
    }
}

fn new_values(request: &UpdateRequest<'_>, bindings: &Bindings) -> Option<Vec<(usize, NewValue)>> {
    let schema = &request.table.schema;
    let new_value = |&(target, expr): &(usize, &Expr)| {
        let column = &schema.columns[target];
        if schema.key.contains(&column.id) || bindings.may_lose_spaces(expr, column, request.filter.as_ref()?) {
            return None;
        }
        match bindings.literal(expr, column.ty).ok()? {
            Some(value) => Some((target, NewValue::Constant(value))),
            None => Some((target, as_sum(expr, request, bindings).filter(|_| is_integer(column.ty))?)),
        }
    };
    request.assignments.iter().flatten().map(new_value).collect()
}

fn as_sum(expr: &Expr, request: &UpdateRequest<'_>, bindings: &Bindings) -> Option<NewValue> {
    let (left, right, sign) = match expr {
        Expr::Nested(inner) => return as_sum(inner, request, bindings),
        Expr::BinaryOp { left, op: BinaryOperator::Plus, right } => (left, right, 1),
        Expr::BinaryOp { left, op: BinaryOperator::Minus, right } => (left, right, -1),
        _ => return None,
    };
    let column = named_column(left, request)?;
    let ty = request.table.schema.columns[column].ty;
    match (is_integer(ty) && is_exact(right, ty, bindings)).then(|| bindings.literal(right, ty))?.ok()?? {
        Value::Int(addend) => Some(NewValue::Sum { column, addend: addend.checked_mul(sign)? }),
        _ => None,
    }
}

/// Returns `None` unless the sum fits both types.
fn sum(old: Datum<'_>, addend: i64, types: [ColumnType; 2], bindings: &Bindings) -> Option<Value> {
    let Datum::Int(old) = old else { return Some(Value::Null) };
    let sum = old.checked_add(addend)?;
    types.iter().all(|&ty| bindings.assign(ColumnType::BigInt, Datum::Int(sum), ty).is_ok()).then_some(Value::Int(sum))
}
