//! The expressions that need no planner: literals, parameters, casts of them, and `now()`.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, CastKind, Expr, FunctionArguments, Statement, UnaryOperator};
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, SearchPath, Table, refuse_system_schema};
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, no_such_relation};
use silt_core::{Column, ColumnType, Datum, Error, RelationName, Result, Value};
use silt_query::{Query, QueryScope, QuerySettings, StatementValues};
use silt_sql::types::{DateOrder, Parameter, PgType, TimeZone, declared, input};
use silt_sql::walk::{Tree, walk_expressions};

use super::{assign, syntax};

/// What a statement can refer to besides the catalog: its parameters, its session's settings, and the time.
#[derive(Clone)]
pub struct Bindings {
    pub parameters: Vec<Parameter>,
    pub settings: Arc<QuerySettings>,
    /// When the transaction began.
    pub now_micros: i64,
    pub statement: Arc<StatementValues>,
}

impl Bindings {
    pub fn query(&self, query: ast::Query, scope: &QueryScope) -> Query {
        let parameters = self.parameters.clone();
        let settings = Arc::new(QuerySettings {
            now_micros: Some(self.now_micros),
            statement: Arc::downgrade(&self.statement),
            ..QuerySettings::clone(&self.settings)
        });
        Query { sql: Statement::Query(Box::new(query)).into(), parameters, settings, scope: Some(scope.clone()) }
    }

    /// The bindings of another run of the statement.
    pub fn with(&self, parameters: Vec<Parameter>) -> Self {
        Self {
            parameters,
            settings: self.settings.clone(),
            now_micros: self.now_micros,
            statement: self.statement.clone(),
        }
    }

    /// The bindings for a query whose rows are to be written.
    pub fn storing(&self) -> Self {
        let mut bindings = self.clone();
        Arc::make_mut(&mut bindings.settings).is_stored = true;
        bindings
    }

    /// The same, for a query whose conditions choose rows to change or to delete.
    pub fn choosing_rows(&self) -> Self {
        let mut bindings = self.storing();
        Arc::make_mut(&mut bindings.settings).chooses_rows = true;
        bindings
    }

    /// The bindings for a query that may be run again on other rows, and must then get the same answers from its subqueries.
    /// No other query of the statement may have this name.
    pub fn rerun_as(&self, name: &'static str) -> Self {
        let mut bindings = self.clone();
        Arc::make_mut(&mut bindings.settings).rerun_as = Some(name);
        bindings
    }

    /// The table or view that a statement wants to change, if the session's search path leads to one.
    pub fn find(&self, catalog: &Catalog, written: &WrittenName) -> Result<Option<RelationName>> {
        let QuerySettings { search_path, role, .. } = &*self.settings;
        if let Some(schema) = &written.schema {
            if !(catalog.access.is_superuser(*role) && written.is_query_history()) {
                refuse_system_schema(schema)?;
            }
            if catalog.namespaces.contains(schema) {
                catalog.access.check_schema(*role, schema, Privileges::USAGE)?;
            }
        }
        search_path.find(catalog, *role, written)
    }

    /// The same as [`Self::find`], for a relation that must exist.
    pub fn existing(&self, catalog: &Catalog, written: &WrittenName) -> Result<RelationName> {
        self.find(catalog, written)?.ok_or_else(|| no_such_relation(written))
    }

    pub fn relation(&self, catalog: &Catalog, name: &ast::ObjectName) -> Result<RelationName> {
        self.existing(catalog, &syntax::written(name)?)
    }

    pub fn table(&self, catalog: &Catalog, name: &ast::ObjectName) -> Result<Arc<Table>> {
        syntax::table(catalog, &self.relation(catalog, name)?)
    }

    /// Bindings under which a view can be described even if this session could not query it, because it is another session's
    /// temporary view or has a date in another order. Such views must follow an `ALTER` of their tables like any others.
    pub fn able_to_describe(&self, view: &RelationName) -> Self {
        let mut bindings = self.clone();
        let settings = Arc::make_mut(&mut bindings.settings);
        settings.time_zone.date_order = DateOrder::default();
        if settings.search_path.hides(view.schema()) {
            settings.search_path = SearchPath::as_owner_of(view.schema());
        }
        bindings
    }

    pub fn zone(&self) -> &TimeZone {
        &self.settings.time_zone
    }

    /// Whether this is a parameter [whose spaces may not count](Parameter::has_open_spaces), and a condition names it too.
    /// That may make it a `CHAR`, whose spaces a column of texts does not take. Only the query can tell.
    pub fn may_lose_spaces(&self, expr: &Expr, column: &Column, condition: &Expr) -> bool {
        let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr else { return false };
        let find = |part: &Expr| if part == expr { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        parameter_index(name).and_then(|index| self.parameters.get(index)).is_some_and(Parameter::has_open_spaces)
            && matches!(column.ty, ColumnType::Text | ColumnType::Varchar { .. })
            && walk_expressions(condition, find).is_break()
    }

    /// `bytes || $1`, with a quoted literal for each parameter that is declared as a string. Joined as texts, the two would be read
    /// as the column's type afterwards, and so as other bytes than were sent.
    pub fn joined_for(&self, expr: &Expr, column: &Column) -> Result<Option<Expr>> {
        let Expr::BinaryOp { op: ast::BinaryOperator::StringConcat, .. } = bare(expr) else { return Ok(None) };
        let takes_texts = match PgType::from(column.ty) {
            ty @ PgType { is_array: true, .. } => PgType { is_array: false, ..ty }.arrow().is_string(),
            _ => !matches!(column.ty, ColumnType::Bytea | ColumnType::Jsonb),
        };
        if takes_texts {
            return Ok(None);
        }
        let mut joined = expr.clone();
        let mut operands = vec![&mut joined];
        while let Some(operand) = operands.pop() {
            let parameter = as_parameter(operand).and_then(|index| self.parameters.get(index));
            if let Some(parameter) = parameter.filter(|it| {
                it.is_declared_text
                    || it.ty.and_then(PgType::as_column).is_some_and(|ty| matches!(ty, ColumnType::Varchar { .. }))
            }) {
                let text = parameter.text(self.zone())?;
                *operand = Expr::value(text.map_or(ast::Value::Null, |it| ast::Value::SingleQuotedString(it.into())));
                continue;
            }
            match operand {
                Expr::Nested(inner) => operands.push(inner),
                Expr::BinaryOp { left, op: ast::BinaryOperator::StringConcat, right } => {
                    operands.extend([&mut **left, &mut **right]);
                }
                _ => {}
            }
        }
        Ok(Some(joined))
    }

    /// The expression's value as a `ty`, or `None` if it takes the engine to tell.
    pub fn literal(&self, expr: &Expr, ty: ColumnType) -> Result<Option<Value>> {
        match expr {
            Expr::Value(value) => self.value(&value.value, ty),
            Expr::Nested(inner) => self.literal(inner, ty),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match &**expr {
                Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
                    self.number(&format!("-{digits}"), ty)
                }
                _ => Ok(None),
            },
            Expr::TypedString(typed) => self.cast(&typed.data_type, ty, |via| self.value(&typed.value.value, via)),
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. } => {
                self.cast(data_type, ty, |via| self.literal(expr, via))
            }
            _ if is_now(expr) => self.assign(ColumnType::TimestampTz, Datum::Int(self.now_micros), ty).map(Some),
            _ => Ok(None),
        }
    }

    fn value(&self, value: &ast::Value, ty: ColumnType) -> Result<Option<Value>> {
        use ast::Value::*;
        match value {
            Null => Ok(Some(Value::Null)),
            Boolean(truth) => self.assign(ColumnType::Boolean, Datum::Int((*truth).into()), ty).map(Some),
            Number(digits, _) => self.number(digits, ty),
            SingleQuotedString(text)
            | EscapedStringLiteral(text)
            | UnicodeStringLiteral(text)
            | NationalStringLiteral(text)
            | DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                self.text(text.as_bytes(), ty).map(Some)
            }
            Placeholder(name) => {
                let parameter = parameter_index(name).and_then(|index| self.parameters.get(index));
                let absent = || Error::invalid(SqlState::SYNTAX_ERROR, format!("there is no parameter {name}"));
                self.parameter(parameter.ok_or_else(absent)?, ty)
            }
            _ => Ok(None),
        }
    }

    fn text(&self, text: &[u8], ty: ColumnType) -> Result<Value> {
        input::text(ty, text, self.zone(), &mut Vec::new()).map(Datum::to_value)
    }

    fn number(&self, digits: &str, ty: ColumnType) -> Result<Option<Value>> {
        match digits.parse() {
            Ok(int) => self.assign(ColumnType::BigInt, Datum::Int(int), ty).map(Some),
            _ if digits.contains('_') => self.number(&digits.replace('_', ""), ty),
            _ if assign::is_number(ty) && ty != ColumnType::AnyNumeric => {
                Ok(Some(match assign::number(digits.as_bytes(), ty, self.zone())? {
                    // `-0.0` is a `NUMERIC`, which has only one zero.
                    Datum::Float(float) => Value::Float(float + 0.0),
                    other => other.to_value(),
                }))
            }
            _ => self
                .assign(ColumnType::AnyNumeric, self.text(digits.as_bytes(), ColumnType::AnyNumeric)?.as_datum(), ty)
                .map(Some),
        }
    }

    fn parameter(&self, parameter: &Parameter, ty: ColumnType) -> Result<Option<Value>> {
        let Some(bytes) = &parameter.bytes else { return Ok(Some(Value::Null)) };
        let sent_as = parameter.ty.map_or(Some(ty), |declared| declared.as_column());
        let Some(sent_as) = sent_as.filter(|_| !parameter.is_regclass) else { return Ok(None) };
        let mut scratch = Vec::new();
        // A number is sent with a scale of its own, whatever the type of its place.
        let sent_as = if let ColumnType::Numeric { .. } = sent_as { ColumnType::AnyNumeric } else { sent_as };
        let sent = match parameter.binary {
            true => input::binary(sent_as, bytes, &mut scratch)?,
            false => input::text(sent_as, bytes, self.zone(), &mut scratch)?,
        };
        self.assign(sent_as, sent, ty).map(Some)
    }

    /// An explicit cast can do more than an assignment, so whatever an assignment refuses is left to the engine.
    fn cast(
        &self,
        via: &ast::DataType,
        ty: ColumnType,
        inner: impl FnOnce(ColumnType) -> Result<Option<Value>>,
    ) -> Result<Option<Value>> {
        let Ok(via) = declared::column_type(via) else { return Ok(None) };
        match inner(via) {
            Ok(Some(value)) => self.assign(via, value.as_datum(), ty).map(Some),
            Err(error) if ![SqlState::DATATYPE_MISMATCH, SqlState::STRING_TOO_LONG].contains(&error.sql_state()) => {
                Err(error)
            }
            _ => Ok(None),
        }
    }

    pub fn assign(&self, from: ColumnType, datum: Datum<'_>, to: ColumnType) -> Result<Value> {
        assign::value(from, datum, to, self.zone(), &mut Vec::new()).map(Datum::to_value)
    }
}

fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// `$1` is 0.
pub fn parameter_index(name: &str) -> Option<usize> {
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

pub fn is_now(expr: &Expr) -> bool {
    let Expr::Function(function) = expr else { return false };
    let has_arguments = match &function.args {
        FunctionArguments::None => false,
        FunctionArguments::List(list) => !list.args.is_empty(),
        FunctionArguments::Subquery(_) => true,
    };
    let name = function.name.to_string().to_ascii_lowercase();
    !has_arguments && ["now", "current_timestamp", "transaction_timestamp"].contains(&name.as_str())
}

pub fn as_parameter(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => parameter_index(name),
        _ => None,
    }
}

pub fn parameters_in(tree: &impl Tree) -> Vec<usize> {
    let mut indexes = Vec::new();
    let _ = walk_expressions(tree, |expr| {
        indexes.extend(as_parameter(expr));
        std::ops::ControlFlow::<()>::Continue(())
    });
    indexes
}
