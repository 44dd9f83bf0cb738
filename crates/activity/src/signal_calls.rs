//! `pg_cancel_backend` and `pg_terminate_backend`.
//!
//! A plan may compute a function for rows that it then discards, as it does below an `ORDER BY … LIMIT 1`. So these are not
//! computed in the plan. The query is run with each call's argument in place of the call, and the signals go to the sessions
//! that its *result* names:
//!
//! ```text
//! SELECT pg_cancel_backend(pid) FROM …          ─▶  SELECT pid FROM …              ─▶  signals  ─▶  true or false
//! SELECT count(pg_cancel_backend(pid)) FROM …   ─▶  SELECT array_agg(pid) FROM …   ─▶  signals  ─▶  their number
//! ```
//!
//! The console adds `since => 1799524305000000`, the microseconds of the `state_changed_at` that it showed. A session that
//! has gone on to something else is then left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use datafusion::arrow::datatypes::Int32Type;
use datafusion::sql::sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SelectItem};
use silt_core::access::RoleId;
use silt_core::{ColumnType, Error, Result};
use silt_query::ResultColumn;
use silt_sql::functions::misplaced_signal;
use silt_sql::walk::walk_expressions;

use crate::cluster::ClusterSessions;
use crate::session::SessionSignal;

const FUNCTIONS: [(&str, SessionSignal); 2] =
    [("pg_cancel_backend", SessionSignal::Cancel), ("pg_terminate_backend", SessionSignal::Terminate)];

/// The calls that have been taken out of one query.
pub struct SignalCalls(Vec<SignalColumn>);

struct SignalColumn {
    /// By which it is found in the result, since a `*` before it may stand for any number of columns.
    name: String,
    signal: SessionSignal,
    is_counted: bool,
    since: Option<i64>,
}

fn name_of(word: &Ident) -> String {
    if word.quote_style.is_some() { word.value.clone() } else { word.value.to_ascii_lowercase() }
}

fn function_of(expr: &Expr) -> Option<String> {
    let Expr::Function(call) = expr else { return None };
    match &Vec::from_iter(call.name.0.iter().filter_map(|part| part.as_ident().map(name_of)))[..] {
        [name] => Some(name.clone()),
        [schema, name] if schema == "pg_catalog" => Some(name.clone()),
        _ => None,
    }
}

fn signal_of(expr: &Expr) -> Option<SessionSignal> {
    let name = function_of(expr)?;
    FUNCTIONS.iter().find(|(known, _)| *known == name).map(|&(_, signal)| signal)
}

/// The one argument of a call that has no other clause.
fn only_argument(expr: &mut Expr) -> Option<&mut Expr> {
    let Expr::Function(ast::Function { args: FunctionArguments::List(list), filter: None, over: None, .. }) = expr
    else {
        return None;
    };
    let is_plain = list.clauses.is_empty() && list.duplicate_treatment.is_none();
    match &mut list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] if is_plain => Some(argument),
        _ => None,
    }
}

/// A session that has been terminated does nothing more, so there is no need to wait for its end.
fn drop_timeout(call: &mut Expr) {
    if let Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) = call
        && let [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(timeout)))] = &list.args[..]
        && matches!(timeout.value, ast::Value::Number(..))
    {
        list.args.pop();
    }
}

fn take_since(call: &mut Expr) -> Option<i64> {
    let Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) = call else { return None };
    let (name, value) = match list.args.last()? {
        FunctionArg::Named { name, arg, .. } | FunctionArg::ExprNamed { name: Expr::Identifier(name), arg, .. } => {
            (name, arg)
        }
        _ => return None,
    };
    let since = value.to_string().parse().ok().filter(|_| name_of(name) == "since")?;
    list.args.pop();
    Some(since)
}

/// If it is one of the calls, puts its argument in its place, and returns its signal and its `since`.
fn take_call(expr: &mut Expr) -> Option<(SessionSignal, Option<i64>)> {
    let signal = signal_of(expr)?;
    let since = take_since(expr);
    if signal == SessionSignal::Terminate {
        drop_timeout(expr);
    }
    let pid = Box::new(only_argument(expr)?.clone());
    let data_type = ast::DataType::Int(None);
    *expr = Expr::Cast { kind: ast::CastKind::Cast, expr: pid, data_type, array: false, format: None };
    Some((signal, since))
}

fn take_item(item: &mut SelectItem) -> Option<SignalColumn> {
    let (mut expr, alias) = match &*item {
        SelectItem::UnnamedExpr(expr) => (expr.clone(), Ident::new(function_of(expr)?)),
        SelectItem::ExprWithAlias { expr, alias } => (expr.clone(), alias.clone()),
        _ => return None,
    };
    let is_counted = function_of(&expr)? == "count";
    let (signal, since) = take_call(if is_counted { only_argument(&mut expr)? } else { &mut expr })?;
    if let Expr::Function(count) = &mut expr {
        count.name = vec![Ident::new("array_agg")].into();
    }
    let name = name_of(&alias);
    *item = SelectItem::ExprWithAlias { expr, alias };
    Some(SignalColumn { name, signal, is_counted, since })
}

impl SignalCalls {
    /// A quick test, which every query must pass through.
    pub fn may_be_in(sql: &str) -> bool {
        const ENDING: &[u8] = b"_backend";
        let begins_here =
            |at: usize| sql.as_bytes()[at..].get(..ENDING.len()).is_some_and(|it| it.eq_ignore_ascii_case(ENDING));
        memchr::memchr_iter(b'_', sql.as_bytes()).any(begins_here)
    }

    /// `None` if it has none, and so is unchanged.
    pub fn take_from(statement: &mut ast::Statement) -> Result<Option<Self>> {
        let ast::Statement::Query(query) = statement else { return Ok(None) };
        let columns = match &mut *query.body {
            ast::SetExpr::Select(select) if select.distinct.is_none() => {
                select.projection.iter_mut().filter_map(take_item).collect()
            }
            _ => Vec::new(),
        };
        let is_call = |expr: &Expr| signal_of(expr).map_or(ControlFlow::Continue(()), ControlFlow::Break);
        if walk_expressions(query, is_call).is_break() {
            return Err(misplaced_signal());
        }
        Ok((!columns.is_empty()).then_some(Self(columns)))
    }

    /// Sends the signals that a result asks for, and makes it the result of the query as it was written. Returns the numbers
    /// that belong to no session.
    pub async fn carry_out(
        &self,
        sessions: &ClusterSessions,
        role: RoleId,
        columns: &mut [ResultColumn],
        batches: &mut [RecordBatch],
    ) -> Result<Vec<i32>> {
        let places = self.places_in(columns)?;
        let since = self.0.iter().find_map(|call| call.since);
        if self.0.iter().any(|call| call.since != since) {
            return Err(Error::unsupported("the calls of one query that signal sessions must have the same since"));
        }
        let mut signals = BTreeMap::new();
        for (call, &place) in self.0.iter().zip(&places) {
            for pid in batches.iter().flat_map(|batch| call.pids(batch.column(place))).flatten() {
                let signal = signals.entry(pid).or_insert(call.signal);
                if call.signal == SessionSignal::Terminate {
                    *signal = call.signal;
                }
            }
        }
        let asked = Vec::from_iter(signals.keys().copied());
        let found = sessions.signal(role, signals, since).await?;
        for (call, &place) in self.0.iter().zip(&places) {
            columns[place].ty = if call.is_counted { ColumnType::BigInt } else { ColumnType::Boolean }.into();
            for batch in &mut *batches {
                let mut arrays = batch.columns().to_vec();
                arrays[place] = call.results(&arrays[place], &found);
                *batch =
                    RecordBatch::try_from_iter(arrays.into_iter().map(|array| ("", array))).map_err(Error::internal)?;
            }
        }
        Ok(asked.into_iter().filter(|pid| since.is_none() && !found.contains(pid)).collect())
    }

    fn places_in(&self, columns: &[ResultColumn]) -> Result<Vec<usize>> {
        let is_call = |&place: &usize| self.0.iter().any(|call| call.name == columns[place].name);
        let places = Vec::from_iter((0..columns.len()).filter(is_call));
        if places.len() != self.0.len() {
            return Err(Error::unsupported("a call that signals a session needs a name that no other column has"));
        }
        Ok(places)
    }
}

impl SignalColumn {
    /// Those of each row.
    fn pids(&self, column: &ArrayRef) -> Vec<Vec<i32>> {
        let given = |pids: ArrayRef| pids.as_primitive::<Int32Type>().iter().flatten().collect();
        if self.is_counted {
            column.as_list::<i32>().iter().map(|pids| pids.map_or_else(Vec::new, given)).collect()
        } else {
            (0..column.len()).map(|row| given(column.slice(row, 1))).collect()
        }
    }

    fn results(&self, column: &ArrayRef, found: &BTreeSet<i32>) -> ArrayRef {
        let rows = self.pids(column).into_iter();
        if self.is_counted {
            Arc::new(Int64Array::from_iter_values(rows.map(|pids| pids.len() as i64)))
        } else {
            Arc::new(BooleanArray::from_iter(rows.map(|pids| Some(found.contains(pids.first()?)))))
        }
    }
}
