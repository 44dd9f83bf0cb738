//! How an aggregate's calls are taken in two steps: subtotals of groups of the table's rows, and then totals of those.
//!
//! | call | subtotal | total |
//! |---|---|---|
//! | `count`, `sum` | the same | their sum |
//! | `avg` | a sum and a count | the quotient of their sums |
//! | `min`, `max` and others that ignore repeats | the same | the same |
//! | a `DISTINCT` one | its argument, as one more key | the same |
//!
//! A `FILTER` becomes a `CASE` around the argument, since all of these ignore nulls. For the same reason a row may leave out
//! some subtotals, as nulls, if other rows have them.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, internal_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Case, Expr, ExprSchemable, cast, lit, when};
use silt_rollup::{is_plain, sum_type};
use silt_sql::functions::numeric::{NUMERIC_DIV, NUMERIC_MUL};
use silt_sql::functions::sum::{EXACT_SUM, MOST_AVERAGED_DIGITS};
use silt_sql::plan_walk::Walk;
use silt_sql::types::NUMERIC;

pub(crate) const QUALIFIER: &str = "subtotals";

#[derive(Clone, PartialEq)]
pub(crate) enum Additive {
    Count,
    /// It has the type of the sum.
    Sum(DataType),
}

#[derive(Clone, PartialEq)]
pub(crate) enum SubtotalKind {
    Key,
    Distinct,
    Extreme(Arc<AggregateUDF>),
    Additive(Additive),
}

/// One column of the subtotals. The expression is of the table's columns.
#[derive(Clone, PartialEq)]
pub(crate) struct Subtotal {
    pub kind: SubtotalKind,
    pub expr: Expr,
}

/// What is known of each of some groups of a table's rows.
pub(crate) trait Grouped {
    /// The count or sum of `argument`, if it is at hand.
    fn kept(&mut self, additive: &Additive, argument: &Expr) -> Option<Expr>;

    /// The value of an expression, if it is the same for all the rows of a group.
    fn shared(&mut self, expr: &Expr) -> Option<Expr>;

    /// The count or sum of `argument`, if it follows from those. A count of nothing may be null.
    fn total(&mut self, additive: &Additive, argument: &Expr) -> Option<Expr> {
        if let Some(kept) = self.kept(additive, argument) {
            return Some(kept);
        }
        if let Expr::Case(Case { expr, when_then_expr, else_expr }) = argument {
            let mut case = Case::new(expr.clone(), when_then_expr.clone(), else_expr.clone());
            for part in case.expr.iter_mut().chain(case.when_then_expr.iter_mut().map(|(when, _)| when)) {
                **part = self.shared(part)?;
            }
            for part in case.else_expr.iter_mut().chain(case.when_then_expr.iter_mut().map(|(_, then)| then)) {
                **part = self.total(additive, part)?;
            }
            return Some(Expr::Case(case));
        }
        let value = self.shared(argument)?;
        let rows = self.kept(&Additive::Count, &every_row())?;
        match additive {
            Additive::Count => when(value.is_not_null(), rows).end().ok(),
            Additive::Sum(NUMERIC) => Some(NUMERIC_MUL.call(vec![value, rows])),
            Additive::Sum(ty) => Some(cast(value, ty.clone()) * cast(rows, DataType::Decimal128(19, 0))),
        }
    }
}

/// The argument of `count(*)`.
pub(crate) fn every_row() -> Expr {
    lit(1_i64)
}

/// The value and the condition of `CASE WHEN condition THEN value END`, or else the whole expression.
pub(crate) fn unguarded(expr: &Expr) -> (&Expr, Option<&Expr>) {
    match expr {
        Expr::Case(Case { expr: None, when_then_expr, else_expr: None })
            if let [(when, then)] = &when_then_expr[..] =>
        {
            (then, Some(when))
        }
        _ => (expr, None),
    }
}

/// Replaces the largest parts of an expression that `known` knows. `None` if it is left with a column of the table.
pub(crate) fn replace_known(expr: &Expr, known: &mut dyn FnMut(&Expr) -> Option<Expr>) -> Option<Expr> {
    let replace = |part: Expr| match known(&part) {
        Some(known) => Ok(Transformed::new(known, true, TreeNodeRecursion::Jump)),
        None if matches!(part, Expr::Column(Column { relation: None, .. })) => internal_err!("an unknown column"),
        None => Ok(Transformed::no(part)),
    };
    expr.clone().transform_down(replace).data().ok()
}

/// The subtotals that an aggregate has been found to need so far.
pub(crate) struct NeededSubtotals<'a> {
    pub schema: &'a DFSchema,
    pub columns: Vec<Subtotal>,
}

pub(crate) fn column_name(index: usize, subtotal: &Subtotal) -> String {
    let kind = match &subtotal.kind {
        SubtotalKind::Key | SubtotalKind::Distinct => subtotal.expr.try_as_col().map_or("key", |it| &it.name),
        SubtotalKind::Extreme(function) => function.name(),
        SubtotalKind::Additive(Additive::Count) => "count",
        SubtotalKind::Additive(Additive::Sum(_)) => "sum",
    };
    format!("{kind}_{index}")
}

impl NeededSubtotals<'_> {
    fn column(&mut self, kind: SubtotalKind, expr: &Expr) -> Expr {
        let wanted = Subtotal { kind, expr: expr.clone() };
        let at = self.columns.iter().position(|it| *it == wanted).unwrap_or(self.columns.len());
        if at == self.columns.len() {
            self.columns.push(wanted);
        }
        Expr::Column(Column::new(Some(QUALIFIER), column_name(at, &self.columns[at])))
    }

    /// The type of an expression that depends on the table's row, and on nothing else.
    fn own_type(&self, expr: &Expr) -> Option<DataType> {
        let is_foreign = |part: &Expr| {
            use Expr::*;
            Ok(matches!(part, Placeholder(_) | LambdaVariable(_))
                || part.try_as_col().is_some_and(|it| it.relation.is_some()))
        };
        let is_own = !matches!(expr, Expr::Lambda(_)) && expr.any_column_refs() && !expr.exists(is_foreign).ok()?;
        if is_own { expr.get_type(self.schema).ok() } else { None }
    }

    /// What the totals are grouped by in place of `key`.
    pub fn group_key(&mut self, key: &Expr) -> Option<Expr> {
        // To group by a float loses the sign of its zero, but so would the totals.
        let is_float = self.own_type(key).is_some_and(|ty| ty.is_floating());
        if is_float { Some(self.column(SubtotalKind::Key, key)) } else { self.shared(key) }
    }

    /// The result of a call, as an expression of calls of the subtotals. `ty` is the type of its argument, and `keys` make its groups.
    pub fn result(&mut self, call: &AggregateFunction, ty: &DataType, keys: &[Expr]) -> Result<Expr, String> {
        let (name, params) = (call.func.name(), &call.params);
        let ([argument], []) = (&params.args[..], &params.order_by[..]) else {
            return Err(
                "an aggregate has several arguments, or must sort its values, as max() of intervals does".into()
            );
        };
        let argument = match params.filter.as_deref() {
            Some(filter) if unguarded(argument).1 != Some(filter) => {
                Expr::Case(Case::new(None, vec![(filter.clone().into(), argument.clone().into())], None))
            }
            _ => argument.clone(),
        };
        let result = match (name, params.distinct, sum_type(ty)) {
            ("count", false, _) => self.sum_of(Additive::Count, &argument).and_then(|count| {
                when(count.clone().is_not_null(), cast(count, DataType::Int64)).otherwise(lit(0_i64)).ok()
            }),
            ("sum", false, Some(total)) => {
                let sum = self.sum_of(Additive::Sum(total), &argument);
                if *ty == DataType::Int32 { sum.map(|sum| cast(sum, DataType::Int64)) } else { sum }
            }
            // Their total may have more digits than a sum can, so it is taken as a plain `NUMERIC`.
            ("avg", false, Some(total)) if matches!(*ty, DataType::Decimal128(digits, _) if digits > MOST_AVERAGED_DIGITS) =>
            {
                let total = self.total(&Additive::Sum(total), &argument);
                let sum = total.map(|total| EXACT_SUM.call(vec![NUMERIC_MUL.call(vec![total, lit(1_i64)])]));
                sum.zip(self.sum_of(Additive::Count, &argument)).map(|(sum, count)| NUMERIC_DIV.call(vec![sum, count]))
            }
            ("avg", false, Some(total)) => {
                let parts = [Additive::Sum(total), Additive::Count].map(|part| self.sum_of(part, &argument));
                parts.into_iter().collect::<Option<_>>().map(|parts| NUMERIC_DIV.call(parts))
            }
            ("sum" | "avg", ..) if ty.is_floating() => {
                return Err(format!("{name}() of floats cannot be subtracted exactly, so cast them to NUMERIC"));
            }
            ("count" | "count_texts", true, _) if is_plain(ty) => self.again(call, SubtotalKind::Distinct, &argument),
            // Each would skip its own nulls, so their values could come from different rows.
            ("first_value", ..) if !keys.iter().any(|key| stands_for(key, &argument)) => {
                return Err("it takes one whole row of each group, as DISTINCT ON does".into());
            }
            ("min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "any_value" | "first_value", ..)
                if is_plain(ty) =>
            {
                self.again(call, SubtotalKind::Extreme(Arc::clone(&call.func)), &argument)
            }
            ("float_min" | "float_max", ..) => {
                self.again(call, SubtotalKind::Extreme(Arc::clone(&call.func)), &argument)
            }
            ("count" | "sum" | "avg" | "min" | "max", ..) => None,
            _ => return Err(format!("{name}() is not a count, a sum, an average, a minimum or a maximum")),
        };
        let distinct = if params.distinct { "DISTINCT " } else { "" };
        result.ok_or_else(|| format!("{name}({distinct}…) of this type is not supported"))
    }

    fn sum_of(&mut self, additive: Additive, argument: &Expr) -> Option<Expr> {
        Some(EXACT_SUM.call(vec![self.total(&additive, argument)?]))
    }

    /// The same call, of a subtotal of this kind.
    fn again(&mut self, call: &AggregateFunction, kind: SubtotalKind, argument: &Expr) -> Option<Expr> {
        let value =
            if self.own_type(argument).is_some() { self.column(kind, argument) } else { self.shared(argument)? };
        let mut call = call.clone();
        call.params.filter = null_filter(&call.func, &value).map(Box::new);
        call.params.args = vec![value];
        Some(Expr::AggregateFunction(call))
    }
}

/// Whether the planner groups by `key` in place of `value`, and shows the `first_value` of those equal values, such as padded strings.
fn stands_for(key: &Expr, value: &Expr) -> bool {
    matches!(key.clone().unalias(), Expr::ScalarFunction(call)
        if matches!(call.name(), "rtrim" | "jsonb_key") && call.args == std::slice::from_ref(value))
}

/// The filter that this function needs to ignore nulls.
pub(crate) fn null_filter(function: &AggregateUDF, value: &Expr) -> Option<Expr> {
    (function.name() == "first_value").then(|| value.clone().is_not_null())
}

impl Grouped for NeededSubtotals<'_> {
    fn kept(&mut self, additive: &Additive, argument: &Expr) -> Option<Expr> {
        let kind = SubtotalKind::Additive(additive.clone());
        let is_simple = matches!(argument, Expr::Literal(..) | Expr::Column(Column { relation: None, .. }));
        if *additive == Additive::Count && is_simple && !argument.nullable(self.schema).ok()? {
            return Some(self.column(kind, &every_row()));
        }
        let ty = self.own_type(argument)?;
        // A wider integer has the same sum.
        if let Expr::Cast(widened) = argument
            && let Some(narrow) = self.own_type(&widened.expr)
            && narrow.is_signed_integer()
            && ty.is_signed_integer()
            && narrow.primitive_width() <= ty.primitive_width()
        {
            return self.kept(additive, &widened.expr);
        }
        Some(self.column(kind, argument))
    }

    fn shared(&mut self, expr: &Expr) -> Option<Expr> {
        replace_known(expr, &mut |part| {
            self.own_type(part).filter(is_plain).map(|_| self.column(SubtotalKind::Key, part))
        })
    }
}
