//! Holds a query to the lists of functions, operators and casts in [`silt_sql::functions::lists`].
//!
//! Names are checked in the text, before the planner adds calls of internal functions. Types are checked in the plan.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, CastKind, TableFactor, UnaryOperator, Visitor};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::error::{similar_names, to_datafusion};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::overloads::Overloads;
use silt_sql::functions::signature::Type;
use silt_sql::types::PgType;
use silt_sql::types::declared::column_type;
use silt_sql::walk::walk;

use crate::tree::syntax::{call, flow, is_mark, last_name, outcome, take};

/// What the name of a call begins with, if it stands for an operator before its operand.
pub const PREFIX_OPERATOR: &str = "operator ";

/// The functions whose arguments are all brought to one type.
pub const OF_ONE_TYPE: [&str; 5] = ["coalesce", "nullif", "greatest", "least", "make_array"];

pub fn check_names(query: &ast::Query, is_view: bool) -> Result<()> {
    struct NameChecker {
        is_view: bool,
    }
    impl Visitor for NameChecker {
        type Break = Error;

        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Error> {
            // A view that is already stored keeps its casts.
            if let ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) = expr
                && !self.is_view
            {
                flow(check_type_size(data_type))?;
            }
            flow(check_syntax(expr))
        }

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
            flow(match factor {
                TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } => {
                    check_function(name)
                }
                _ => Ok(()),
            })
        }
    }
    outcome(walk(query, &mut NameChecker { is_view }))
}

fn check_syntax(expr: &ast::Expr) -> Result<()> {
    use ast::Expr::*;
    match expr {
        // The parser takes the end of `LIKE ALL (array)` for a call.
        Function(function) if last_name(&function.name) == "all" => Ok(()),
        Function(function) => check_function(&function.name),
        // DataFusion reads these from other dialects of SQL.
        Cast { kind: CastKind::TryCast | CastKind::SafeCast, .. }
        | Struct { .. }
        | Dictionary(_)
        | Map(_)
        | Lambda(_) => Err(Error::unsupported(format!("this syntax is not supported: {expr}"))),
        Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. }) => check_type_name(data_type),
        _ => Ok(()),
    }
}

fn check_function(name: &ast::ObjectName) -> Result<()> {
    let name = last_name(name);
    if LISTS.is_public(&name) { Ok(()) } else { Err(no_such_function(&name)) }
}

pub fn no_such_function(name: &str) -> Error {
    let known = LISTS.public_names();
    let hint = similar_names("function", name, known.iter().map(|known| (&**known, known.clone())));
    Error::invalid(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist"))
        .with_hint(hint.unwrap_or_else(|| "The table silt.functions lists the functions that Silt has.".to_owned()))
}

fn check_type_size(ty: &ast::DataType) -> Result<()> {
    use ast::DataType::*;
    match ty {
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => check_type_size(item),
        Varchar(_) | CharacterVarying(_) | Char(_) | Character(_) => column_type(ty).map(drop),
        Float(ast::ExactNumberInfo::Precision(0 | 54..)) => {
            Err(Error::invalid(SqlState::INVALID_PARAMETER, format!("{ty}: the precision must be from 1 to 53 bits")))
        }
        _ => Ok(()),
    }
}

fn check_type_name(ty: &ast::DataType) -> Result<()> {
    let name = match ty {
        ast::DataType::Array(
            ast::ArrayElemTypeDef::SquareBracket(item, _) | ast::ArrayElemTypeDef::AngleBracket(item),
        ) => return check_type_name(item),
        _ if let Some(usual) = silt_sql::types::declared::usual_spelling(ty) => return check_type_name(&usual),
        ast::DataType::Custom(name, _) => last_name(name),
        ast::DataType::Numeric(ast::ExactNumberInfo::PrecisionAndScale(_, ..0))
        | ast::DataType::Decimal(ast::ExactNumberInfo::PrecisionAndScale(_, ..0)) => {
            return Err(Error::unsupported(format!("{ty}: a scale cannot be negative")));
        }
        ast::DataType::Interval { .. } => "interval".to_owned(),
        // Every other piece is a length or a precision, as in `timestamp(3) with time zone`.
        _ => ty.to_string().to_lowercase().split(['(', ')']).step_by(2).collect(),
    };
    if LISTS.has_type_name(&name) { Ok(()) } else { Err(Error::unsupported(format!("type {name} is not supported"))) }
}

/// DataFusion plans only `NOT`, `+` and `-` before an operand. Any other such operator becomes a call.
pub(crate) fn respell_prefix(op: &UnaryOperator, operand: &mut ast::Expr) -> Option<ast::Expr> {
    let is_native = matches!(op, UnaryOperator::Not | UnaryOperator::Plus | UnaryOperator::Minus);
    (!is_native && LISTS.overloaded(Kind::Operator, &op.to_string()).is_some())
        .then(|| call(&format!("{PREFIX_OPERATOR}{op}"), [take(operand)]))
}

/// Checks one expression of DataFusion's first plan, and chooses the overload of a call.
pub fn resolve(expr: Expr, schema: &DFSchema) -> DataFusionResult<Expr> {
    match expr {
        Expr::ScalarFunction(call) if let Some(overloads) = Overloads::of(&Arc::clone(&call.func)) => {
            overloads.resolve(call.args, schema)
        }
        Expr::Cast(ref cast) => {
            if let Ok(from) = cast.expr.get_type(schema) {
                check_cast(&from, cast.field.data_type()).map_err(to_datafusion)?;
            }
            Ok(expr)
        }
        _ => {
            check_operands(&expr, schema)?;
            Ok(expr)
        }
    }
}

/// PostgreSQL joins these as texts, and then refuses the result wherever bytes are wanted. Silt would read it as hexadecimal digits there.
fn refuse_text_beside_bytes(operands: [&Expr; 2], schema: &DFSchema) -> Result<()> {
    let typed =
        operands.into_iter().filter(|it| !matches!(it, Expr::Literal(ScalarValue::Utf8(_), _) | Expr::Placeholder(_)));
    let types = typed.filter_map(|it| it.get_type(schema).ok()).collect_vec();
    if types.contains(&DataType::Binary) && types.iter().any(DataType::is_string) {
        let refusal = Error::unsupported("|| between bytea and text is not supported");
        return Err(refusal.with_hint("Use convert_to for the text, or cast the bytes to text."));
    }
    Ok(())
}

fn check_cast(from: &DataType, to: &DataType) -> Result<()> {
    match (from, to) {
        (DataType::Null, _) => Ok(()),
        (DataType::List(from), DataType::List(to)) => check_cast(from.data_type(), to.data_type()),
        _ if LISTS.has_cast(Type::of(from), Type::of(to)) => Ok(()),
        _ => {
            let message = format!("cannot cast type {} to {}", PgType::of(from), PgType::of(to));
            Err(Error::invalid(SqlState::CANNOT_COERCE, message))
        }
    }
}

/// Checks the syntax that applies an operator, or that needs a common type, without passing through [`ListedOperators`].
/// DataFusion would find a common type for almost anything, most often text.
fn check_operands(expr: &Expr, schema: &DFSchema) -> DataFusionResult<()> {
    let check = |name: &str, operands: &[&Expr]| is_native(name, operands, schema).map(drop);
    match expr {
        Expr::Negative(operand) => check("-", &[operand]),
        Expr::Like(like) => check(if like.case_insensitive { "~~*" } else { "~~" }, &[&like.expr, &like.pattern]),
        Expr::Between(range) => [&range.low, &range.high].iter().try_for_each(|end| check("<=", &[&range.expr, end])),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom | Operator::IsNotDistinctFrom, right }) => {
            check("=", &[left, right])
        }
        Expr::Case(case) => {
            if let Some(subject) = &case.expr {
                case.when_then_expr.iter().try_for_each(|(when, _)| check("=", &[subject, when]))?;
            }
            check_alike(case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref()), schema)
        }
        Expr::ScalarFunction(call) if OF_ONE_TYPE.contains(&call.name()) => check_alike(call.args.iter(), schema),
        Expr::InList(within) => {
            let unlike = within.list.iter().dedup_by(|a, b| a.get_type(schema).ok() == b.get_type(schema).ok());
            unlike.into_iter().try_for_each(|item| check("=", &[&within.expr, item]))
        }
        _ => Ok(()),
    }
}

fn check_alike<'a>(values: impl Iterator<Item = &'a Expr>, schema: &DFSchema) -> DataFusionResult<()> {
    let is_quoted = |value: &Expr| matches!(value, Expr::Literal(ScalarValue::Utf8(_), _));
    check_common_type(&values.filter(|value| !is_quoted(value)).flat_map(|value| value.get_type(schema)).collect_vec())
}

/// Values that share a column must all convert implicitly to the type of one of them.
pub fn check_common_type(types: &[DataType]) -> DataFusionResult<()> {
    let known = types.iter().filter(|ty| !ty.is_null());
    let Some(widest) = known.clone().max_by_key(|ty| Type::of(ty)) else { return Ok(()) };
    let Some(other) = known.into_iter().find(|ty| !Type::of(ty).converts_to(Type::of(widest))) else { return Ok(()) };
    let message = format!("types {} and {} cannot be matched", PgType::of(other), PgType::of(widest));
    Err(to_datafusion(Error::invalid(SqlState::DATATYPE_MISMATCH, message)))
}

/// Whether an operator stays DataFusion's for these operands. It is an error if it is not listed for them.
pub fn is_native(name: &str, operands: &[&Expr], schema: &DFSchema) -> DataFusionResult<bool> {
    let function = LISTS.overloaded(Kind::Operator, name).ok_or_else(|| {
        to_datafusion(Error::invalid(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {name}")))
    })?;
    // An operand that has no type yet names a result column by its alias, or is an error that DataFusion will report.
    if operands.iter().any(|operand| operand.get_type(schema).is_err()) {
        return Ok(Overloads::of(&function).is_some_and(Overloads::has_native));
    }
    Overloads::of(&function).map_or(Ok(true), |overloads| overloads.is_native(operands, schema))
}

/// The first of the expression planners. It sends operators, and the calls that have a syntax of their own, such as
/// `position(a IN b)`, to their entries. What has no overloads goes on to DataFusion's planners.
#[derive(Debug)]
pub struct ListedOperators;

impl ExprPlanner for ListedOperators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> DataFusionResult<PlannerResult<RawBinaryExpr>> {
        if matches!(raw.op, BinaryOperator::And | BinaryOperator::Or) || is_mark(&raw.op) {
            return Ok(PlannerResult::Original(raw));
        }
        if raw.op == BinaryOperator::StringConcat {
            refuse_text_beside_bytes([&raw.left, &raw.right], schema).map_err(to_datafusion)?;
        }
        let name = raw.op.to_string();
        let stays = is_native(&name, &[&raw.left, &raw.right], schema)?;
        Ok(match LISTS.overloaded(Kind::Operator, &name).filter(|_| !stays) {
            Some(function) => PlannerResult::Planned(function.call(vec![raw.left, raw.right])),
            None => PlannerResult::Original(raw),
        })
    }

    /// The text comes first, and then what is looked for in it.
    fn plan_position(&self, arguments: Vec<Expr>) -> DataFusionResult<PlannerResult<Vec<Expr>>> {
        Ok(plan_call("position", arguments))
    }

    fn plan_extract(&self, arguments: Vec<Expr>) -> DataFusionResult<PlannerResult<Vec<Expr>>> {
        Ok(plan_call("extract", arguments))
    }

    fn plan_substring(&self, arguments: Vec<Expr>) -> DataFusionResult<PlannerResult<Vec<Expr>>> {
        Ok(plan_call("substring", arguments))
    }

    fn plan_overlay(&self, arguments: Vec<Expr>) -> DataFusionResult<PlannerResult<Vec<Expr>>> {
        Ok(plan_call("overlay", arguments))
    }
}

fn plan_call(name: &str, arguments: Vec<Expr>) -> PlannerResult<Vec<Expr>> {
    match LISTS.overloaded(Kind::Function, name) {
        Some(function) => PlannerResult::Planned(function.call(arguments)),
        None => PlannerResult::Original(arguments),
    }
}
