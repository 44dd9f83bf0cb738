//! `SELECT nextval(…)` and `SELECT setval(…)`.
//!
//! A query never writes, so these are write statements, and every item of their select list must be such a call. The rest of
//! the `SELECT` computes the arguments, as in `SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::sql::sqlparser::ast::{
    self, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, SetExpr,
};
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, split_names};
use silt_core::{Column, ColumnType, Error, Result, Sequence, Value};
use silt_query::ResultColumn;

use super::parameters::ParameterPlaces;
use super::{Done, Returned};
use crate::ddl::identity;
use crate::values::literal::{self, Bindings};
use crate::values::{assign, syntax};
use crate::workspace::Workspace;

/// The types of the arguments: the sequence's name, the value to set, and whether that value counts as used.
const ARGUMENT_TYPES: [ColumnType; 3] = [ColumnType::Text, ColumnType::BigInt, ColumnType::Boolean];
/// Each call of `setval` is a step of the transaction, and the result is held whole.
const MAX_ROWS: usize = 100_000;

pub(super) struct SequenceCalls {
    pub columns: Vec<ResultColumn>,
    /// The arguments of each call. One argument means `nextval`.
    calls: Vec<Vec<Expr>>,
    /// It gives the arguments of all the calls, one after another.
    query: ast::Query,
}

impl SequenceCalls {
    pub fn read(query: &ast::Query) -> Result<Self> {
        let refusal = || syntax::unsupported("a SELECT of nextval or setval together with anything else");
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
            match (name.as_str(), arguments_of(call)) {
                ("nextval", Some(arguments)) if arguments.len() == 1 => calls.push(arguments),
                ("setval", Some(arguments)) if (2..=3).contains(&arguments.len()) => calls.push(arguments),
                _ => return Err(refusal()),
            }
            columns.push(ResultColumn::new(alias.unwrap_or(name), ColumnType::BigInt.into()));
        }
        syntax::refuse(
            select.distinct.is_some() || query.order_by.is_some(),
            "DISTINCT or ORDER BY with nextval or setval",
        )?;
        select.projection =
            syntax::select_of(&mut syntax::select(calls.concat(), Vec::new(), None)).projection.split_off(0);
        Ok(Self { columns, calls, query })
    }

    pub fn places(&self) -> ParameterPlaces {
        let arguments = self.calls.iter().flat_map(|arguments| arguments.iter().zip(ARGUMENT_TYPES));
        let parameters = arguments.filter_map(|(expr, ty)| Some((literal::as_parameter(expr)?, ty.into()))).collect();
        ParameterPlaces { parameters, queries: vec![self.query.clone()], substitutes: Vec::new() }
    }

    pub async fn run(self, workspace: &mut Workspace, bindings: &Bindings) -> Result<Done> {
        let mut rows = workspace.query(self.query, bindings).await?;
        let mut results = vec![Vec::new(); self.calls.len()];
        while let Some(batch) = rows.try_next().await? {
            if results[0].len() + batch.num_rows() > MAX_ROWS {
                let message = format!("a SELECT of nextval or setval may have at most {MAX_ROWS} rows");
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
            }
            let outputs = assign::outputs(&batch, bindings.zone())?;
            for row in 0..batch.num_rows() {
                let mut outputs = outputs.iter();
                for (arguments, results) in self.calls.iter().zip(&mut results) {
                    let typed = ARGUMENT_TYPES[..arguments.len()].iter().zip(&mut outputs);
                    let values: Vec<_> =
                        typed.map(|(&ty, it)| bindings.assign(it.ty, it.values.get(row), ty)).try_collect()?;
                    results.push(call(workspace, &values, bindings).await?);
                }
            }
        }
        let arrays = results.into_iter().map(|values| ("value", Arc::new(Int64Array::from(values)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(arrays).map_err(Error::internal)?;
        let done = Done::counted("SELECT", batch.num_rows() as u64);
        Ok(Done { returned: Some(Returned::new(workspace, self.columns, batch)?), ..done })
    }
}

/// A sequence is known by its name alone, so a cast to `regclass` is left out.
fn arguments_of(call: &ast::Function) -> Option<Vec<Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let argument = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Cast { expr, data_type: DataType::Regclass, .. })) => {
            Some(Expr::clone(expr))
        }
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    };
    list.args.iter().map(argument).collect::<Option<_>>().filter(|_| call.over.is_none() && call.filter.is_none())
}

async fn call(workspace: &mut Workspace, arguments: &[Value], bindings: &Bindings) -> Result<Option<i64>> {
    let [Value::Bytes(name), rest @ ..] = arguments else { return Ok(None) };
    let catalog = workspace.fresh_catalog().await?;
    let (table, column, sequence) = find(&catalog, &String::from_utf8_lossy(name), bindings)?;
    match *rest {
        [] => {
            workspace.authorize(table, Privileges::INSERT).await?;
            let value = workspace.borrow_values(table.id, sequence, 1).await?.take();
            value.map(Some).map_err(|error| error.context(format_args!("{}.{}", table.name, column.name)))
        }
        [Value::Int(value)] | [Value::Int(value), Value::Int(_)] => {
            identity::check_within(table, column, value)?;
            let skipped = if rest.get(1) == Some(&Value::Int(0)) { 0 } else { sequence.increment };
            let ddl = identity::renumber(workspace, table, column, i128::from(value) + i128::from(skipped));
            workspace.push_ddl(ddl).await.map(|_| Some(value))
        }
        _ => Ok(None),
    }
}

/// Finds a sequence by its name, which is looked for along the search path as a table's is.
fn find<'a>(catalog: &'a Catalog, text: &str, bindings: &Bindings) -> Result<(&'a Table, &'a Column, &'a Sequence)> {
    let absent = || Error::invalid(SqlState::UNDEFINED_TABLE, format!("sequence \"{text}\" does not exist"));
    let written = WrittenName::from_parts(&split_names(text, '.').ok_or_else(absent)?)?;
    let schemas = bindings.settings.search_path.searched(catalog, bindings.settings.role, &written)?;
    let columns = catalog.tables.values().flat_map(|table| table.schema.columns.iter().map(move |it| (&**table, it)));
    let sequences = columns.filter_map(|(table, column)| Some((table, column, column.sequence()?)));
    let named = sequences.filter(|(table, column, _)| table.sequence_name(column).name() == written.name).collect_vec();
    for schema in schemas {
        let found = named.iter().filter(|(table, ..)| table.name.schema() == schema).at_most_one();
        let ambiguous =
            || syntax::unsupported(format_args!("naming \"{text}\", which is the sequence of two columns,"));
        if let Some(found) = found.map_err(|_| ambiguous())? {
            return Ok(*found);
        }
    }
    Err(absent())
}
