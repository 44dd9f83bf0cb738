//! PostgreSQL's spellings that DataFusion lacks, or reads with another meaning, respelled in the syntax tree.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::sync::Arc;

use chrono::DateTime;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, LimitClause, Select, SelectItem, SetExpr, SetOperator, SetQuantifier,
    TableFactor, UnaryOperator, Value, VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer::Span;
use itertools::Itertools;
use silt_core::access::Access;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_exec::settings::QuerySettings;
use silt_exec::statement::StatementValues;
use silt_sql::types::convert::array_items;
use silt_sql::types::declared::column_type;
use silt_sql::walk::walk_mut;

use super::casts::{is_name, item_type, normalise_type, numeric, respell_cast, uncast_varchars};
use super::named_windows::{self, NamedWindows};
use super::{
    collectors, containers, join_aliases, quoted_cells, quoted_conditions, recursion, row_in, rows, set_returning,
    times,
};
use crate::checks::listed;
use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{
    CELL_MARK, LIST_MARK, MAX_COPIED_BYTES, NEGATED_MARK, POSITIVE_MARK, arguments, binary, call, cast, data_type,
    flow, has_mark, integer_in, is_volatile, last_name, literal, mark, mark_as, name_of, narrow, null, number,
    operator, outcome, string, string_in, take,
};

pub fn respell(query: &mut ast::Query, session: &SessionInputs) -> Result<()> {
    outcome(walk_mut(query, &mut Dialect { session, windows: Vec::new() }))
}

/// What a query may ask of its session and the clock. Having been asked, its plan is of no use to another.
pub struct SessionInputs {
    /// With the roles as they are now.
    pub settings: Arc<QuerySettings>,
    statement: Arc<StatementValues>,
    pub was_asked: Cell<bool>,
    /// The roles of an older snapshot and of the present, while a user's view of that snapshot is planned.
    pub roles_then_and_now: RefCell<Option<[Arc<Access>; 2]>>,
}

impl SessionInputs {
    pub fn new(settings: Arc<QuerySettings>, statement: Arc<StatementValues>) -> Self {
        Self { settings, statement, was_asked: Cell::new(false), roles_then_and_now: RefCell::default() }
    }

    fn settings(&self) -> &QuerySettings {
        self.was_asked.set(true);
        &self.settings
    }

    fn current_user(&self) -> Option<&str> {
        let chosen = self.settings().variable("role").filter(|&role| role != "none");
        chosen.or(self.settings.variable("session_authorization"))
    }

    fn role_name(&self, name: Option<&str>) -> Result<Option<String>> {
        let in_its_time = |name| match &*self.roles_then_and_now.borrow() {
            Some([then, now]) => crate::former_roles::former_role_name(name, then, now),
            None => Ok(name.to_owned()),
        };
        name.map(in_its_time).transpose()
    }

    /// What a setting was in its snapshot's time, if it names a role that has been renamed since. A computed name may be any.
    fn renamed_role_setting(&self, asked: Option<&str>) -> Result<Option<String>> {
        let may_be_asked = |setting: &&str| asked.is_none_or(|asked| asked.eq_ignore_ascii_case(setting));
        for setting in ["role", "session_authorization"].into_iter().filter(may_be_asked) {
            let name = self.settings().variable(setting);
            let former = self.role_name(name)?;
            if former.as_deref() != name {
                return asked.map(|_| former).ok_or_else(crate::former_roles::changed_since);
            }
        }
        Ok(None)
    }

    /// The time that a function of this name gives.
    fn now(&self, function: &str) -> String {
        self.was_asked.set(true);
        let of_transaction = self.settings.now_micros.and_then(DateTime::from_timestamp_micros);
        let of_transaction = of_transaction.filter(|_| !["clock_timestamp", "statement_timestamp"].contains(&function));
        of_transaction.unwrap_or_else(|| self.statement.now()).format(times::INSTANT_FORMAT).to_string()
    }
}

struct Dialect<'a> {
    session: &'a SessionInputs,
    /// The `WINDOW` clause of each enclosing query, innermost last. It outlasts its `SELECT`, for `ORDER BY` to use.
    windows: Vec<NamedWindows>,
}

impl VisitorMut for Dialect<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.windows.push(NamedWindows::default());
        flow(respell_query(query))
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        query.with.iter_mut().for_each(recursion::mark_columns);
        self.windows.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        if select.into.is_some() {
            return ControlFlow::Break(Error::unsupported("SELECT INTO is not allowed inside another statement"));
        }
        flow(select.selection.as_mut().map_or(Ok(()), row_in::respell))?;
        quoted_conditions::read_in_clauses(select);
        flow(set_returning::list_columns(select))?;
        names::name_columns(select);
        for item in &mut select.projection {
            if let SelectItem::ExprWithAlias { expr, .. } = item {
                narrow(expr);
            }
        }
        let mut windows = NamedWindows::default();
        for mut definition in std::mem::take(&mut select.named_window) {
            named_windows::keys_of(&mut definition).try_for_each(|key| walk_mut(key, self))?;
            flow(windows.define(definition))?;
        }
        *self.windows.last_mut().expect("a SELECT is in a query") = windows;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(row_in::respell_value(expr))?;
        flow(self.read_listed_settings(expr))?;
        flow(super::lists::respell(expr))?;
        collectors::fold_separator(expr);
        if let Expr::Cast { data_type, .. } = expr {
            flow(normalise_type(data_type))?;
        }
        containers::cast_each_element(expr);
        // Without its minus, the least BIGINT is not one.
        if let Expr::UnaryOp { op: UnaryOperator::Minus, expr: digits } = expr
            && matches!(literal(digits), Some(Value::Number(digits, _)) if digits.parse() == Ok(i64::MIN.unsigned_abs()))
        {
            *expr = cast(string(i64::MIN.to_string()), DataType::BigInt(None));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        // DataFusion would ignore it.
        if let TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } = factor {
            return ControlFlow::Break(Error::unsupported("TABLESAMPLE is not supported"));
        }
        flow(join_aliases::respell(factor))?;
        flow(set_returning::respell_factor(factor))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(self.respell(expr).map(|respelled| {
            if let Some(respelled) = respelled {
                *expr = respelled;
            }
        }))
    }
}

impl Dialect<'_> {
    /// A setting is among the constants of an `IN` list, so it must be one before those get their common type.
    fn read_listed_settings(&self, expr: &mut Expr) -> Result<()> {
        let Expr::InList { list, .. } = expr else { return Ok(()) };
        for item in list {
            if let Expr::Function(call) = item
                && call.over.is_none()
                && last_name(&call.name) == "current_setting"
                && let Some(value) = self.respell_call(call)?
            {
                *item = value;
            }
        }
        Ok(())
    }

    /// Changes `expr` in place, or returns what to put there.
    fn respell(&self, expr: &mut Expr) -> Result<Option<Expr>> {
        use BinaryOperator::*;
        let is_case_blind = matches!(expr, Expr::ILike { .. });
        quoted_conditions::read_in_operands(expr);
        Ok(match expr {
            Expr::Value(value) => respell_literal(&mut value.value)?,
            Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right } => {
                [left, right].into_iter().for_each(|operand| narrow(operand));
                None
            }
            Expr::BinaryOp { op, .. } if let PGCustomBinaryOperator(name) = &*op => {
                // Tools write an operator with its schema, as in `OPERATOR(pg_catalog.~)`.
                let Some(plain) = name.last().and_then(|symbol| operator(symbol)) else { return Ok(None) };
                *op = plain;
                None
            }
            // The parser takes this keyword for a column.
            Expr::Identifier(word) if word.quote_style.is_none() && name_of(word) == "current_role" => {
                self.session.role_name(self.session.current_user())?.map(string)
            }
            Expr::Identifier(word) if word.quote_style.is_none() && name_of(word) == "current_schema" => {
                Some(call("current_schema", []))
            }
            // DataFusion would negate only the first of a literal interval's parts.
            Expr::UnaryOp { expr, .. } if matches!(**expr, Expr::Interval(_)) => {
                **expr = Expr::Nested(take(expr).into());
                None
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } if literal(expr).is_none() => {
                Some(mark_as(expr, NEGATED_MARK))
            }
            Expr::UnaryOp { op: UnaryOperator::Plus, expr }
                if literal(expr).is_none() && integer_in(expr).is_none() =>
            {
                Some(mark_as(expr, POSITIVE_MARK))
            }
            Expr::UnaryOp { op, expr } => listed::respell_prefix(op, expr),
            Expr::Case { conditions, else_result, .. } => {
                conditions.iter_mut().map(|when| &mut when.result).chain(else_result.as_deref_mut()).for_each(narrow);
                Some(mark(expr))
            }
            Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => Some(mark(expr)),
            Expr::Between { expr, negated, low, high } => two_comparisons(expr, low, high, *negated),
            Expr::InList { list, .. } => {
                if let Some(item) = list.iter_mut().find(|item| may_be_rounded(item)) {
                    *item = call("named_cast", [take(item), string(LIST_MARK)]);
                }
                None
            }
            Expr::Array(array) => {
                array.elem.iter_mut().for_each(narrow);
                None
            }
            Expr::Cast { expr: value, data_type, .. } => {
                let respelled = respell_cast(value, data_type)?;
                // Arrow's type does not say that these were declared, so `typing/text_types.rs` reads it from the name.
                let declares = matches!(
                    item_type(data_type),
                    Some(ColumnType::Varchar { .. } | ColumnType::Char { .. } | ColumnType::Numeric { .. })
                );
                if is_name(data_type) && !matches!(data_type, DataType::Array(_)) {
                    Some(call("named_cast", [respelled.unwrap_or_else(|| take(expr)), string("name")]))
                } else if declares || respelled.is_none() && literal(value).is_none() {
                    let name = string(data_type.to_string());
                    Some(call("named_cast", [respelled.unwrap_or_else(|| take(expr)), name]))
                } else {
                    respelled
                }
            }
            Expr::TypedString(typed)
                if matches!(
                    item_type(&typed.data_type),
                    Some(ColumnType::Varchar { .. } | ColumnType::Char { .. })
                ) =>
            {
                let ty = match &typed.data_type {
                    // Only in a cast is `char` the same as `char(1)`.
                    DataType::Char(None) | DataType::Character(None) => data_type("bpchar")?,
                    ty => ty.clone(),
                };
                let mut text = Expr::Value(typed.value.clone());
                let text = self.respell(&mut text)?.unwrap_or(text);
                self.respell(&mut cast(text, ty))?
            }
            Expr::TypedString(typed) => {
                let mut text = Expr::Value(typed.value.clone());
                respell_cast(&mut text, &mut typed.data_type)?
            }
            Expr::Interval(interval) => Some(times::respell_interval(interval)?),
            Expr::Extract { field, expr, .. } => Some(times::respell_field(&field.to_string(), take(expr))),
            Expr::AtTimeZone { timestamp, time_zone } => Some(call("timezone", [take(time_zone), take(timestamp)])),
            Expr::AnyOp { left, compare_op, right, .. } => quantified(left, compare_op, right, false)?,
            Expr::AllOp { left, compare_op, right } => quantified(left, compare_op, right, true)?,
            // Text always compares by its bytes.
            Expr::Collate { expr, collation }
                if ["C", "POSIX", "default", "ucs_basic"].contains(&&*last_name(collation)) =>
            {
                Some(take(expr))
            }
            Expr::Collate { collation, .. } => {
                return Err(Error::unsupported(format!(
                    "collation {collation} is not supported: text compares as in \"C\""
                )));
            }
            // The parser leaves `ANY` and `ALL` after `LIKE` to the pattern.
            Expr::Like { negated, any, expr, pattern, escape_char: None }
            | Expr::ILike { negated, any, expr, pattern, escape_char: None }
                if let Some((array, is_all)) = containers::patterns_of(pattern, *any) =>
            {
                let op = match (is_case_blind, *negated) {
                    (false, false) => PGLikeMatch,
                    (false, true) => PGNotLikeMatch,
                    (true, false) => PGILikeMatch,
                    (true, true) => PGNotILikeMatch,
                };
                quantified(expr, &op, &array, is_all)?
            }
            Expr::Function(function) => self.respell_call(function)?,
            _ => containers::respell(expr)?,
        })
    }

    fn respell_call(&self, function: &mut ast::Function) -> Result<Option<Expr>> {
        function.name.0.drain(..function.name.0.len() - 1);
        if let Some(window) = &mut function.over {
            self.windows.last().expect("a call is in a query").spell_out(window)?;
        }
        collectors::drop_constant_keys(function);
        let name = last_name(&function.name);
        if let Some(time) = times::respell_call(&name, function, || string(self.session.now(&name)))? {
            return Ok(Some(time));
        }
        if name == "current_setting"
            && let Some(former) =
                self.session.renamed_role_setting(arguments(function).next().and_then(|it| string_in(it)))?
        {
            return Ok(Some(string(former)));
        }
        // A bare literal would lose its last spaces beside a `CHAR(n)`, where a text keeps them.
        let text = |value: &str| if value.ends_with(' ') { cast(string(value), DataType::Text) } else { string(value) };
        let variable = |name: &str| self.session.settings().variable(&name.to_lowercase()).map(text);
        Ok(match &*last_name(&function.name) {
            "current_user" | "user" | "current_role" => {
                self.session.role_name(self.session.current_user())?.map(string)
            }
            "session_user" => {
                self.session.role_name(self.session.settings().variable("session_authorization"))?.map(string)
            }
            "current_database" | "current_catalog" => Some(string(silt_core::names::DATABASE)),
            // It may be written without parentheses.
            "current_schema" => Some(call("current_schema", [])),
            "pg_backend_pid" => Some(cast(number(self.session.settings().connection), DataType::Int(None))),
            "version" => {
                let (postgres, silt) = (crate::POSTGRES_VERSION, env!("CARGO_PKG_VERSION"));
                Some(string(format!("PostgreSQL {postgres} (Silt {silt})")))
            }
            "current_setting" if let [Some(name)] = arguments(function).map(|it| string_in(it)).collect_vec()[..] => {
                // The query may change it as it runs.
                variable(name).filter(|_| self.session.settings().changes.is_none())
            }
            "percentile_cont" | "percentile_disc" | "mode" => collectors::respell(function),
            "arg_max" | "max_by" => Some(collectors::value_at_extreme(function, true)?),
            "arg_min" | "min_by" => Some(collectors::value_at_extreme(function, false)?),
            "string_agg" => collectors::respell(function).or(Some(mark(&mut Expr::Function(function.clone())))),
            "sum" | "avg" => {
                arguments(function).for_each(narrow);
                let is_marked = collectors::has_order(function)
                    || function.over.is_none() && arguments(function).any(|it| has_mark(it));
                is_marked.then(|| mark(&mut Expr::Function(function.clone())))
            }
            "median" | "approx_median" | "approx_percentile_cont" => {
                let measured = |value: &mut Expr| *value = call("as_measured", [take(value)]);
                match function.within_group.first_mut() {
                    Some(key) => measured(&mut key.expr),
                    None => arguments(function).take(1).for_each(measured),
                }
                None
            }
            "lag" | "lead" => {
                arguments(function).step_by(2).for_each(narrow);
                (arguments(function).count() == 3).then(|| mark(&mut Expr::Function(function.clone())))
            }
            "array" => match &function.args {
                ast::FunctionArguments::Subquery(query) => Some(collectors::array_of(query.clone())?),
                _ => {
                    return Err(Error::invalid(
                        SqlState::SYNTAX_ERROR,
                        "ARRAY takes a subquery, or a list in brackets",
                    ));
                }
            },
            // DataFusion's are unsigned, and would make decimals of the integers beside them.
            "row_number" | "rank" | "dense_rank" => {
                Some(cast(Expr::Function(function.clone()), DataType::BigInt(None)))
            }
            "gen_random_uuid" => Some(cast(call("uuid", []), DataType::Uuid)),
            "mod" => match &mut arguments(function).collect::<Vec<_>>()[..] {
                [left, right] => {
                    [&mut **left, &mut **right].into_iter().for_each(narrow);
                    Some(binary(take(left), BinaryOperator::Modulo, take(right)))
                }
                _ => None,
            },
            "coalesce" | "nullif" | "greatest" | "least" => {
                arguments(function).for_each(narrow);
                Some(mark(&mut Expr::Function(function.clone())))
            }
            "pg_typeof" => {
                arguments(function).for_each(narrow);
                None
            }
            _ => set_returning::respell_call(function)?.or_else(|| containers::respell_call(function)),
        })
    }
}

fn respell_query(query: &mut ast::Query) -> Result<()> {
    crate::tree::enclosed_queries::drop_parentheses(query);
    if !query.locks.is_empty() {
        return Err(Error::unsupported("rows cannot be locked: FOR UPDATE and FOR SHARE are not supported"));
    }
    if let Some(fetch) = query.fetch.take_if(|fetch| !fetch.with_ties && !fetch.percent) {
        let offset = match query.limit_clause.take() {
            Some(LimitClause::LimitOffset { offset, .. }) => offset,
            _ => None,
        };
        let limit = Some(fetch.quantity.unwrap_or_else(|| number(1)));
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
    }
    // A count is computed once, and must be known when the query is planned.
    if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
        for count in limit.iter_mut().chain(offset.as_mut().map(|offset| &mut offset.value)) {
            times::stop_clock(count, &call("statement_timestamp", []));
        }
    }
    query.with.as_mut().map_or(Ok(()), recursion::respell)?;
    set_returning::check_distinct_on(query)?;
    set_returning::sort_by_position(query);
    let mut bodies = vec![&mut *query.body];
    while let Some(body) = bodies.pop() {
        match body {
            // DataFusion plans these as semi and anti joins, which do not count copies.
            SetExpr::SetOperation {
                op: op @ (SetOperator::Intersect | SetOperator::Except),
                set_quantifier: SetQuantifier::All,
                ..
            } => return Err(Error::unsupported(format!("{op} ALL is not supported"))),
            SetExpr::SetOperation { left, right, .. } => bodies.extend([&mut **left, &mut **right]),
            SetExpr::Values(values) => {
                quoted_cells::hide(values);
                let has_many = values.rows.len() > 1;
                for cell in values.rows.iter_mut().flat_map(|row| row.iter_mut()) {
                    if has_many && may_be_plain_numeric(cell) {
                        *cell = mark_as(cell, CELL_MARK);
                    }
                    narrow(cell);
                }
            }
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Table(_) => {}
            _ => return Err(Error::unsupported("a query cannot contain a write")),
        }
    }
    Ok(())
}

fn may_be_plain_numeric(cell: &Expr) -> bool {
    match literal(cell) {
        Some(Value::Number(digits, _)) => digits.len() > 38 || digits.contains(['e', 'E']),
        Some(_) => false,
        None => integer_in(cell).is_none(),
    }
}

/// Whether it may be a number that a `REAL` cannot hold.
fn may_be_rounded(item: &Expr) -> bool {
    match literal(item) {
        Some(Value::Number(digits, _)) => {
            !digits.parse::<u32>().is_ok_and(|number| number <= 1 << f32::MANTISSA_DIGITS)
        }
        Some(_) => false,
        None => match item {
            Expr::UnaryOp { expr, .. } | Expr::Nested(expr) => may_be_rounded(expr),
            Expr::Cast { data_type, .. } => {
                matches!(
                    column_type(data_type),
                    Ok(ColumnType::Numeric { .. } | ColumnType::AnyNumeric | ColumnType::Int | ColumnType::BigInt)
                )
            }
            Expr::Function(function) => last_name(&function.name) != "row",
            _ => matches!(item, Expr::BinaryOp { .. }),
        },
    }
}

fn respell_literal(value: &mut Value) -> Result<Option<Expr>> {
    Ok(match value {
        // It keeps its place in the text, which tells it from a parameter.
        Value::EscapedStringLiteral(text)
        | Value::UnicodeStringLiteral(text)
        | Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
            *value = Value::SingleQuotedString(std::mem::take(text));
            None
        }
        Value::Number(digits, _) if digits.parse::<i64>().is_err() => Some(numeric(&digits.replace('_', ""))?),
        _ => None,
    })
}

/// As in PostgreSQL, `BETWEEN` is two comparisons, each with its own types. It stays whole only if its subject must not be copied.
fn two_comparisons(subject: &Expr, low: &mut Expr, high: &mut Expr, negated: bool) -> Option<Expr> {
    // A parameter has one type at both ends. Ranges that are nested double at each level.
    if may_be_parameter(subject) || is_volatile(subject) || subject.to_string().len() > MAX_COPIED_BYTES / 8 {
        return None;
    }
    Some(super::lists::as_comparisons(subject, low, high, negated))
}

/// A parameter's value, unlike a literal, has no place in the query's text.
fn may_be_parameter(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => may_be_parameter(inner),
        Expr::Value(it) => matches!(it.value, Value::Placeholder(_) | Value::Null) || it.span == Span::empty(),
        _ => false,
    }
}

/// `x = ANY('{1,2}')` is `x IN ('1', '2')`, whose items take the type of `x`, and by which scans can prune.
/// With other operators it is a chain of comparisons, since DataFusion's own way takes null for false.
fn quantified(left: &mut Expr, op: &BinaryOperator, array: &Expr, is_all: bool) -> Result<Option<Expr>> {
    let is_in = *op == if is_all { BinaryOperator::NotEq } else { BinaryOperator::Eq };
    let list = match uncast_varchars(array).unwrap_or(array) {
        Expr::Array(array) if !array.elem.iter().any(|element| matches!(element, Expr::Array(_))) => {
            // An array of nothing but quoted literals is one of texts, whose spaces count even beside a `CHAR(n)`.
            let is_of_texts = array.elem.iter().all(|item| literal(item).is_some());
            let typed = |item: &Expr| match string_in(item) {
                Some(text) if is_of_texts && text.ends_with(' ') => cast(item.clone(), DataType::Text),
                _ => item.clone(),
            };
            array.elem.iter().map(typed).collect()
        }
        Expr::Cast { expr, data_type: DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item_type, _)), .. }
            if let Some(text) = string_in(expr) =>
        {
            let typed = |item: Option<String>| {
                // Like a quoted literal, a `VARCHAR` loses its trailing spaces beside a `CHAR(n)`.
                if let (Some(item), Ok(ColumnType::Varchar { max_chars: None })) = (&item, column_type(item_type)) {
                    return Ok(string(item.clone()));
                }
                let (mut item, mut ty) = (item.map_or_else(null, string), (**item_type).clone());
                Ok(respell_cast(&mut item, &mut ty)?.unwrap_or_else(|| cast(item, ty)))
            };
            array_items(text)?.into_iter().map(typed).collect::<Result<_>>()?
        }
        _ if let Some(text) = string_in(array) => {
            array_items(text)?.into_iter().map(|item| item.map_or_else(null, string)).collect()
        }
        _ if literal(array) == Some(&Value::Null) => vec![null()],
        Expr::Subquery(_) => return Ok(None),
        _ => return containers::quantified(left, op, array, is_all).map(Some),
    };
    // The items of an array are values, so a row is compared with them as one.
    rows::make_value(left);
    if is_in && !list.is_empty() {
        return Ok(Some(Expr::InList { expr: take(left).into(), list, negated: is_all }));
    }
    if list.len() > 1 && is_volatile(left) {
        return containers::quantified(left, op, array, is_all).map(Some);
    }
    if left.to_string().len().saturating_mul(list.len()) > MAX_COPIED_BYTES {
        return Err(too_complex());
    }
    let join = if is_all { BinaryOperator::And } else { BinaryOperator::Or };
    let tests = list.into_iter().map(|item| binary(left.clone(), op.clone(), item));
    Ok(Some(tests.tree_reduce(|a, b| binary(a, join.clone(), b)).unwrap_or(Expr::value(Value::Boolean(is_all)))))
}
