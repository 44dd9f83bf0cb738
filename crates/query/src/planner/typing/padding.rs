//! Trailing spaces do not count in a `CHAR(n)`. Its own values have none, so only the values that it meets must lose them.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::Operator::{self, *};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Projection, Subquery, cast, lit};

use super::nominal::Nominal;
use super::system_types::listed_call;

const COMPARISONS: [Operator; 8] = [Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom];
/// The aggregates and windows that give one of the values of their first argument.
const PICKERS: [&str; 8] = ["min", "max", "any_value", "first_value", "last_value", "nth_value", "lag", "lead"];
/// The type of a value that is chosen among `CHAR(n)`s.
const ANY_CHAR: Nominal = Nominal::Char { max_chars: None };
const ANY_VARCHAR: Nominal = Nominal::Varchar { max_chars: None };

type Typed<'a> = (&'a mut Expr, Option<Nominal>);

/// Trims what the expression compares or mixes with a `CHAR(n)`, and returns its type if that is one too. `types` are those of
/// its children, in order.
pub(super) fn apply(expr: &mut Expr, types: &[Option<Nominal>], schema: &DFSchema) -> Option<Nominal> {
    if !types.iter().any(|&ty| is_char(ty)) {
        return None;
    }
    let is_array = |value: &Expr| value.get_type(schema).is_ok_and(|ty| ty.is_list());
    let mut each = types.iter().copied();
    let mut typed = |value| (value, each.next().flatten());
    let (compared, chosen): (Vec<Typed<'_>>, Vec<Typed<'_>>) = match expr {
        Expr::BinaryExpr(binary) if COMPARISONS.contains(&binary.op) => {
            (vec![typed(&mut *binary.left), typed(&mut *binary.right)], Vec::new())
        }
        Expr::InList(within) => {
            ([&mut *within.expr].into_iter().chain(&mut within.list).map(typed).collect(), Vec::new())
        }
        Expr::Between(range) => ([&mut *range.expr, &mut *range.low, &mut *range.high].map(typed).into(), Vec::new()),
        Expr::Case(case) => {
            let (mut tests, mut results) = (Vec::from_iter(case.expr.as_deref_mut().map(&mut typed)), Vec::new());
            for (when, then) in &mut case.when_then_expr {
                tests.push(typed(when));
                results.push(typed(then));
            }
            // PostgreSQL looks at the type of `ELSE` first.
            results.splice(..0, case.else_expr.as_deref_mut().map(typed));
            (tests, results)
        }
        Expr::ScalarFunction(call) => {
            let (name, mut values) = (call.func.name(), Vec::from_iter(call.args.iter_mut().map(typed)));
            let has_text = values.iter().any(|(value, ty)| ty.is_none() && value.as_literal().is_none());
            match (name, &mut values[..]) {
                ("array_subscript", [(_, ty), ..]) => return ty.filter(|&ty| is_char(Some(ty))),
                ("compare_with_any", [item, array, _])
                | ("array_position" | "array_positions" | "array_remove", [array, item, ..]) => {
                    trim(item.0, item.1);
                    trim_items(array.0, array.1);
                    return None;
                }
                ("@>" | "<@" | "&&" | "<" | "<=" | ">" | ">=", _) => (values, Vec::new()),
                ("coalesce" | "greatest" | "least", _) => (Vec::new(), values),
                ("nullif", _) if !has_text => {
                    values.sort_by_key(|&(_, ty)| !is_char(ty));
                    (Vec::new(), values)
                }
                _ => return None,
            }
        }
        Expr::AggregateFunction(call) if PICKERS.contains(&call.func.name()) => {
            (Vec::new(), call.params.args.iter_mut().take(1).map(typed).collect())
        }
        Expr::WindowFunction(call) if PICKERS.contains(&call.fun.name()) => {
            (Vec::new(), call.params.args.iter_mut().map(typed).step_by(2).collect())
        }
        _ => return None,
    };
    let are_arrays = compared.iter().chain(&chosen).any(|(value, _)| is_array(value));
    let trim_any = |(value, ty): Typed<'_>| if are_arrays { trim_items(value, ty) } else { trim(value, ty) };
    if compared.iter().any(|&(_, ty)| is_char(ty)) {
        compared.into_iter().for_each(trim_any);
    }
    // Among strings, the first that has a type gives it to the rest.
    chosen.iter().find(|(value, _)| value.as_literal().is_none()).filter(|&&(_, ty)| is_char(ty))?;
    for (value, ty) in chosen {
        let is_text = ty.is_none() && value.get_type(schema).is_ok_and(|ty| ty.is_string());
        trim_any((value, if is_text { Some(ANY_VARCHAR) } else { ty }));
    }
    Some(ANY_CHAR)
}

/// The same, for a value that is compared with the rows of a subquery.
pub(super) fn apply_to_rows((value, ty): Typed<'_>, rows: &mut Subquery, row_type: Option<Nominal>) -> Result<()> {
    if is_char(row_type) {
        trim(value, ty);
    } else if is_char(ty) && is_varchar(row_type) {
        let mut item = Expr::from(rows.subquery.schema().qualified_field(0));
        trim(&mut item, row_type);
        let trimmed = Projection::try_new(vec![item.alias("__trimmed")], Arc::clone(&rows.subquery))?;
        rows.subquery = Arc::new(LogicalPlan::Projection(trimmed));
    }
    Ok(())
}

/// The same, for the sides of a set operation. `sides` has the columns of each.
pub(super) fn apply_to_sides(node: &mut LogicalPlan, sides: &[(DFSchemaRef, Vec<Option<Nominal>>)]) -> Result<()> {
    let plans = match node {
        LogicalPlan::Union(union) => union.inputs.iter_mut().collect(),
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            vec![&mut join.left, &mut join.right]
        }
        _ => Vec::new(),
    };
    for (plan, (_, own)) in plans.into_iter().zip(sides) {
        for (index, &ty) in own.iter().enumerate() {
            let is_text = !is_char(ty) && *plan.schema().field(index).data_type() == DataType::Utf8View;
            if is_text && of_union(sides, index).is_some() {
                let mut columns = Vec::from_iter(plan.schema().columns().into_iter().map(Expr::Column));
                let (table, name) = columns[index].qualified_name();
                trim(&mut columns[index], Some(ANY_VARCHAR));
                columns[index] = std::mem::take(&mut columns[index]).alias_qualified(table, name);
                *plan = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(plan))?));
            } else if sides.iter().any(|(_, types)| is_char(types[index])) {
                trim_column(plan, index);
            }
        }
    }
    Ok(())
}

/// The type of a union's column, if the first side that has more than a literal there has a `CHAR(n)`.
pub(super) fn of_union(sides: &[(DFSchemaRef, Vec<Option<Nominal>>)], index: usize) -> Option<Nominal> {
    let is_literal = |schema: &DFSchemaRef| matches!(schema.field(index).data_type(), DataType::Utf8 | DataType::Null);
    let (_, first) = sides.iter().find(|(schema, types)| types[index].is_some() || !is_literal(schema))?;
    is_char(first[index]).then_some(ANY_CHAR)
}

fn trim_column(side: &mut Arc<LogicalPlan>, index: usize) {
    match Arc::make_mut(side) {
        LogicalPlan::Projection(projection) => {
            if let Expr::Alias(alias) = &mut projection.expr[index] {
                trim(&mut alias.expr, None);
            }
        }
        LogicalPlan::Distinct(Distinct::All(input)) => trim_column(input, index),
        LogicalPlan::SubqueryAlias(alias) => trim_column(&mut alias.input, index),
        _ => {}
    }
}

/// A `TEXT` is left as it is, because PostgreSQL compares it with a `CHAR(n)` as a text, whose spaces count.
fn trim(value: &mut Expr, ty: Option<Nominal>) {
    match value {
        Expr::Alias(alias) => trim(&mut alias.expr, ty),
        Expr::Literal(ScalarValue::Utf8(Some(text)), _) => text.truncate(text.trim_end_matches(' ').len()),
        _ if matches!(value, Expr::Placeholder(_)) || is_varchar(ty) => {
            *value = listed_call("rtrim", vec![std::mem::take(value)]);
        }
        _ => {}
    }
}

/// The same, for the items of an array.
fn trim_items(array: &mut Expr, ty: Option<Nominal>) {
    // A quoted literal may already have been cast to the type of its neighbour.
    let written = if let Expr::Cast(cast) = &*array { &*cast.expr } else { &*array };
    if is_varchar(ty) || matches!(written, Expr::Placeholder(_) | Expr::Literal(ScalarValue::Utf8(_), _)) {
        let texts = cast(std::mem::take(array), DataType::new_list(DataType::Utf8View, true));
        *array = listed_call("cut_elements", vec![texts, lit(i32::MAX), lit(true)]);
    }
}

fn is_varchar(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::Varchar { .. }))
}

fn is_char(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::Char { .. }))
}
