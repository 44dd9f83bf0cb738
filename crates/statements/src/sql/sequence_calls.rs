//! A `SELECT` of `nextval`, `setval`, `currval` or `lastval`.
//!
//! A query never writes, and knows nothing of its session's earlier writes. So these are write statements, and every item of
//! their select list must be such a call. The rest of the `SELECT` computes the arguments, as in
//! `SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr};
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::access::Privileges;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result, Value};
use silt_query::ResultColumn;
use silt_txn::buffer;
use silt_txn::values::literal::Bindings;
use silt_txn::values::{assign, syntax};
use silt_txn::workspace::Workspace;

use super::parameters::ParameterPlaces;
use super::{Done, Returned};
use crate::ddl::counters::SettableCounter;
use crate::ddl::sequence::{arguments_of, named_by};
use silt_query::StatementClause;

/// The types of the arguments: the sequence's name, the value to set, and whether that value counts as used.
const ARGUMENT_TYPES: [ColumnType; 3] = [ColumnType::Text, ColumnType::BigInt, ColumnType::Boolean];
/// Each call of `setval` is a step of the transaction, and the result is held whole.
const MAX_ROWS: usize = 100_000;

#[derive(Clone, Copy, PartialEq)]
enum SequenceFunction {
    Next,
    Set,
    Current,
    Last,
}

pub(super) struct SequenceCalls {
    pub columns: Vec<ResultColumn>,
    calls: Vec<(SequenceFunction, Vec<Expr>)>,
    /// It gives the arguments of all the calls, one after another.
    query: ast::Query,
}

impl SequenceCalls {
    pub fn read(query: &ast::Query) -> Result<Self> {
        let refusal = || syntax::unsupported("a SELECT of a function on sequences together with anything else");
        let mut query = query.clone();
        let SetExpr::Select(select) = &mut *query.body else { return Err(refusal()) };
        let (mut columns, mut calls) = (Vec::new(), Vec::new());
        for item in &select.projection {
            let (call, alias) = match item {
                SelectItem::UnnamedExpr(Expr::Function(call)) => (call, None),
                SelectItem::ExprWithAlias { expr: Expr::Function(call), alias } => (call, Some(syntax::name(alias))),
                _ => return Err(refusal()),
            };
            let name = syntax::parts(&call.name).pop().unwrap_or_default();
            let arguments = arguments_of(call).ok_or_else(refusal)?;
            let function = match (name.as_str(), arguments.len()) {
                ("nextval", 1) => SequenceFunction::Next,
                ("setval", 2 | 3) => SequenceFunction::Set,
                ("currval", 1) => SequenceFunction::Current,
                ("lastval", 0) => SequenceFunction::Last,
                _ => return Err(refusal()),
            };
            calls.push((function, arguments));
            columns.push(ResultColumn::new(alias.unwrap_or(name), ColumnType::BigInt.into()));
        }
        syntax::refuse(
            select.distinct.is_some() || query.order_by.is_some(),
            "DISTINCT or ORDER BY with a function on sequences",
        )?;
        // The null at the end gives the query a column even if no call has an argument.
        let arguments =
            calls.iter().flat_map(|(_, arguments)| arguments).cloned().chain([Expr::value(ast::Value::Null)]);
        select.projection =
            syntax::select_of(&mut syntax::select(arguments.collect(), Vec::new(), None)).projection.split_off(0);
        Ok(Self { columns, calls, query })
    }

    pub fn places(&self) -> ParameterPlaces {
        let types = self.calls.iter().flat_map(|(_, arguments)| ARGUMENT_TYPES.into_iter().take(arguments.len()));
        let clause = StatementClause { query: self.query.clone(), stored_as: types.map(Into::into).collect() };
        ParameterPlaces { clauses: vec![clause], columns: Some(self.columns.clone()), ..Default::default() }
    }

    pub async fn run(self, workspace: &mut Workspace, bindings: &Bindings) -> Result<Done> {
        let mut rows = workspace.query(self.query, bindings).await?;
        let mut results = vec![Vec::new(); self.calls.len()];
        let memory = workspace.resources().budgets.working_memory();
        while let Some(batch) = rows.try_next().await? {
            if results[0].len() + batch.num_rows() > MAX_ROWS {
                let message = format!("a SELECT of a function on sequences may have at most {MAX_ROWS} rows");
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
            }
            // A vector may have twice the room that it uses.
            buffer::reserve(&memory, (2 * size_of::<Option<i64>>() * results.len() * batch.num_rows()) as u64)?;
            let outputs = assign::outputs(&batch, bindings.zone())?;
            for row in 0..batch.num_rows() {
                // Few calls have to wait, and other connections need this thread too.
                tokio::task::coop::consume_budget().await;
                let mut outputs = outputs.iter();
                for ((function, arguments), results) in self.calls.iter().zip(&mut results) {
                    let typed = ARGUMENT_TYPES[..arguments.len()].iter().zip(&mut outputs);
                    let values: Vec<_> =
                        typed.map(|(&ty, it)| bindings.assign(it.ty, it.values.get(row), ty)).try_collect()?;
                    results.push(call(workspace, *function, &values, bindings).await?);
                }
            }
        }
        let arrays = results.into_iter().map(|values| ("value", Arc::new(Int64Array::from(values)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(arrays).map_err(Error::internal)?;
        drop(memory);
        let done = Done::counted("SELECT", batch.num_rows() as u64);
        Ok(Done { returned: Some(Returned::new(workspace, self.columns, batch)?), ..done })
    }
}

async fn call(
    workspace: &mut Workspace,
    function: SequenceFunction,
    arguments: &[Value],
    bindings: &Bindings,
) -> Result<Option<i64>> {
    let session = workspace.current_values.clone().unwrap_or_default();
    let undefined =
        |what: &str| Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("{what} is not yet defined in this session"));
    if function == SequenceFunction::Last {
        return session.of_last_used().map(Some).ok_or_else(|| undefined("lastval"));
    }
    let [Value::Bytes(name), rest @ ..] = arguments else { return Ok(None) };
    let catalog = workspace.fresh_catalog().await?;
    let (table, column, pointer) = named_by(&catalog, &String::from_utf8_lossy(name), bindings)?.in_use()?;
    let name = table.sequence_name(column);
    match *rest {
        [] if function == SequenceFunction::Current => {
            session.of(pointer.id).map(Some).ok_or_else(|| undefined(&format!("currval of sequence \"{name}\"")))
        }
        [] => {
            workspace.authorize(table, Privileges::INSERT).await?;
            let value = workspace.borrow_values(table, column, 1).await?.take();
            value.map(Some).map_err(|error| error.context(format_args!("{}.{}", table.name, column.name)))
        }
        [Value::Int(value)] | [Value::Int(value), Value::Int(_)] => {
            let is_used = rest.get(1) != Some(&Value::Int(0));
            let ddl = SettableCounter::of(workspace, &catalog, table, column)?.set(workspace, value, is_used)?;
            workspace.push_ddl(ddl).await?;
            if is_used {
                session.set(pointer.id, value);
            }
            Ok(Some(value))
        }
        _ => Ok(None),
    }
}
