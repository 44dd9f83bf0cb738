//! Trailing spaces do not count in a `CHAR(n)`. Its own values have none, so only the values that it meets must lose them.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::Operator::{self, *};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection, Subquery};

use super::nominal::Nominal;
use super::system_types::listed_call;

const COMPARISONS: [Operator; 8] = [Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom];
/// The aggregates and windows that give one of the values of their first argument.
const PICKERS: [&str; 8] = ["min", "max", "any_value", "first_value", "last_value", "nth_value", "lag", "lead"];
/// The type of a value that is chosen among `CHAR(n)`s.
const ANY_CHAR: Nominal = Nominal::Char { max_chars: None };

type Typed<'a> = (&'a mut Expr, Option<Nominal>);

/// Trims what the expression compares or mixes with a `CHAR(n)`, and returns its type if that is one too. `types` are those of
/// its children, in order.
pub(super) fn apply(expr: &mut Expr, types: &[Option<Nominal>]) -> Option<Nominal> {
    if !types.iter().any(|&ty| is_char(ty)) {
        return None;
    }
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
            results.extend(case.else_expr.as_deref_mut().map(typed));
            (tests, results)
        }
        Expr::ScalarFunction(call) if ["coalesce", "nullif", "greatest", "least"].contains(&call.name()) => {
            (Vec::new(), call.args.iter_mut().map(typed).collect())
        }
        Expr::AggregateFunction(call) if PICKERS.contains(&call.func.name()) => {
            (Vec::new(), call.params.args.iter_mut().take(1).map(typed).collect())
        }
        Expr::WindowFunction(call) if PICKERS.contains(&call.fun.name()) => {
            (Vec::new(), call.params.args.iter_mut().map(typed).step_by(2).collect())
        }
        _ => return None,
    };
    if compared.iter().any(|&(_, ty)| is_char(ty)) {
        compared.into_iter().for_each(|(value, ty)| trim(value, ty));
    }
    let is_open = |(value, ty): &Typed<'_>| is_char(*ty) || value.as_literal().is_some();
    if !chosen.iter().any(|&(_, ty)| is_char(ty)) || !chosen.iter().all(is_open) {
        return None;
    }
    chosen.into_iter().for_each(|(value, ty)| trim(value, ty));
    Some(ANY_CHAR)
}

/// The same, for a value that is compared with the rows of a subquery.
pub(super) fn apply_to_rows((value, ty): Typed<'_>, rows: &mut Subquery, row_type: Option<Nominal>) -> Result<()> {
    if is_char(row_type) {
        trim(value, ty);
    } else if is_char(ty) && matches!(row_type, Some(Nominal::Varchar { .. })) {
        let mut item = Expr::from(rows.subquery.schema().qualified_field(0));
        trim(&mut item, row_type);
        let trimmed = Projection::try_new(vec![item.alias("__trimmed")], Arc::clone(&rows.subquery))?;
        rows.subquery = Arc::new(LogicalPlan::Projection(trimmed));
    }
    Ok(())
}

/// The same, for the quoted literals in the sides of a set operation. `sides` has the columns of each.
pub(super) fn apply_to_sides(node: &mut LogicalPlan, sides: &[(DFSchemaRef, Vec<Option<Nominal>>)]) {
    let plans = match node {
        LogicalPlan::Union(union) => union.inputs.iter_mut().collect(),
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            vec![&mut join.left, &mut join.right]
        }
        _ => Vec::new(),
    };
    for plan in plans {
        for index in 0..plan.schema().fields().len() {
            if sides.iter().any(|(_, types)| is_char(types[index])) {
                trim_column(plan, index);
            }
        }
    }
}

/// The type of a union's column, if its sides have `CHAR(n)`s there and otherwise only literals.
pub(super) fn of_union(sides: &[(DFSchemaRef, Vec<Option<Nominal>>)], index: usize) -> Option<Nominal> {
    let is_literal = |schema: &DFSchemaRef| matches!(schema.field(index).data_type(), DataType::Utf8 | DataType::Null);
    let typed = sides.iter().filter(|(schema, types)| types[index].is_some() || !is_literal(schema));
    let types = Vec::from_iter(typed.map(|(_, types)| types[index]));
    (!types.is_empty() && types.into_iter().all(is_char)).then_some(ANY_CHAR)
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
        _ if matches!(value, Expr::Placeholder(_)) || matches!(ty, Some(Nominal::Varchar { .. })) => {
            *value = listed_call("rtrim", vec![std::mem::take(value)]);
        }
        _ => {}
    }
}

fn is_char(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::Char { .. }))
}
