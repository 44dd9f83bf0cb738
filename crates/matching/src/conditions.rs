//! Comparisons with values, as slices of keys.
//!
//! A *value* is a literal or a placeholder. What a placeholder stands for is given to each method that needs it.

use std::ops::Bound::{Excluded, Included, Unbounded};

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, ScalarValue, internal_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use silt_cells::ValueSet;
use silt_scan::leaf::value_of;
use silt_sql::plan_walk::Walk;
use silt_sql::types::NUMERIC;

pub(crate) fn placeholder(index: usize, ty: &DataType) -> Expr {
    let field = Field::new("", ty.clone(), true);
    Expr::Placeholder(Placeholder::new_with_field(format!("${}", index + 1), Some(field.into())))
}

pub(crate) fn value_in<'a>(value: &'a Expr, values: &'a [ScalarValue]) -> Option<&'a ScalarValue> {
    match value {
        Expr::Placeholder(it) => values.get(it.id.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?),
        _ => value.as_literal(),
    }
}

/// `None` if some placeholder has no value.
pub(crate) fn with_values(expr: &Expr, values: &[ScalarValue]) -> Option<Expr> {
    let bind = |part: Expr| match (&part, value_in(&part, values)) {
        (Expr::Placeholder(_), Some(value)) => Ok(Transformed::yes(lit(value.clone()))),
        (Expr::Placeholder(_), None) => internal_err!("a placeholder has no value"),
        _ => Ok(Transformed::no(part)),
    };
    expr.clone().transform_up(bind).data().ok()
}

pub(crate) fn is_value(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..) | Expr::Placeholder(_))
}

/// The same for all expressions that differ only in their values.
pub(crate) fn without_values(expr: &Expr) -> Expr {
    let blank = |part| Ok(if is_value(&part) { Transformed::yes(Expr::default()) } else { Transformed::no(part) });
    expr.clone().transform_up(blank).data().expect("the walk cannot fail")
}

/// A condition that holds if any of some comparisons of one expression with values does.
#[derive(Clone)]
pub(crate) struct Comparison {
    pub subject: Expr,
    pub any_of: Vec<(Operator, Expr)>,
}

impl Comparison {
    pub fn of(condition: &Expr, schema: &DFSchema) -> Option<Self> {
        use Operator::*;
        let (subject, any_of) = match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Or, right }) => {
                let (mut both, right) = (Self::of(left, schema)?, Self::of(right, schema)?);
                both.any_of.extend(right.any_of);
                return (both.subject == right.subject).then_some(both);
            }
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) => {
                let (subject, op, value) = if is_value(left) { (right, op.swap()?, left) } else { (left, *op, right) };
                let ops = if op == NotEq { vec![Lt, Gt] } else { vec![op] };
                (subject, Vec::from_iter(ops.into_iter().map(|op| (op, Expr::clone(value)))))
            }
            Expr::InList(within) if !within.negated => {
                (&within.expr, within.list.iter().map(|value| (Eq, value.clone())).collect())
            }
            _ => return None,
        };
        // Equal values of the others may be stored differently.
        let ty = subject.get_type(schema).ok().filter(|ty| silt_rollup::is_plain(ty) && *ty != NUMERIC)?;
        let is_fit = |value: &Expr| is_value(value) && value.get_type(schema).is_ok_and(|own| own == ty);
        any_of.iter().all(|(_, value)| is_fit(value)).then(|| Self { subject: Expr::clone(subject), any_of })
    }

    pub fn is_equality(&self) -> bool {
        self.any_of.iter().all(|(op, _)| *op == Operator::Eq)
    }

    /// The subject's values for which it holds.
    pub fn value_set(&self, values: &[ScalarValue]) -> Option<ValueSet> {
        let mut ranges = Vec::new();
        for (op, value) in &self.any_of {
            let value = value_in(value, values)?;
            if !value.is_null() {
                let value = value_of(value)?;
                ranges.push(match op {
                    Operator::Eq => (Included(value.clone()), Included(value)),
                    Operator::Lt => (Unbounded, Excluded(value)),
                    Operator::LtEq => (Unbounded, Included(value)),
                    Operator::Gt => (Excluded(value), Unbounded),
                    _ => (Included(value), Unbounded),
                });
            }
        }
        Some(ValueSet { has_null: false, ranges })
    }
}
