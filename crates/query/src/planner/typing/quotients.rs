//! Which quotients of integers keep their fraction.
//!
//! `sum(bigint)` and `extract(month …)` are integers here, because those are faster to group, sort
//! and send. In PostgreSQL they are not, and that shows in one place: `sum(cents) / count(*)` is not truncated. So the
//! operands of a division are traced, through subqueries and views, to the type that PostgreSQL would give them.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan};

/// Columns that are computed from each other can be reached by very many paths.
const MAX_STEPS: usize = 10_000;

/// In the order in which PostgreSQL widens them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Width {
    Int,
    BigInt,
    Fraction,
}

/// `None` if it is too hard to tell.
pub(crate) fn keeps_fraction(operands: [&Expr; 2], inputs: &[&LogicalPlan], schema: &DFSchema) -> Option<bool> {
    Some(Trace { steps: MAX_STEPS }.widest(operands, inputs, schema)? == Width::Fraction)
}

struct Trace {
    steps: usize,
}

impl Trace {
    fn widest<'a>(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
        inputs: &[&LogicalPlan],
        schema: &DFSchema,
    ) -> Option<Width> {
        exprs.into_iter().try_fold(Width::Int, |widest, expr| Some(widest.max(self.expr(expr, inputs, schema)?)))
    }

    fn expr(&mut self, expr: &Expr, inputs: &[&LogicalPlan], schema: &DFSchema) -> Option<Width> {
        self.steps = self.steps.checked_sub(1)?;
        let (name, arguments) = match expr {
            Expr::Column(column) => return self.column(column, inputs),
            Expr::Literal(ScalarValue::Int64(Some(value)), _) if i32::try_from(*value).is_ok() => {
                return Some(Width::Int);
            }
            Expr::ScalarSubquery(query) => return self.output(&query.subquery, 0),
            Expr::Alias(alias) => return self.expr(&alias.expr, inputs, schema),
            Expr::Negative(operand) => return self.expr(operand, inputs, schema),
            Expr::BinaryExpr(binary) => return self.widest([&*binary.left, &binary.right], inputs, schema),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref());
                return self.widest(results, inputs, schema);
            }
            Expr::ScalarFunction(call) => (call.name(), &call.args[..]),
            Expr::AggregateFunction(call) => (call.func.name(), &call.params.args[..]),
            Expr::WindowFunction(call) => (call.fun.name(), &call.params.args[..]),
            _ => ("", &[][..]),
        };
        Some(match name {
            _ if name.starts_with("extract_whole(") || name.starts_with("date_part_whole(") => Width::Fraction,
            "typed_case" => self.widest(&arguments[..1], inputs, schema)?,
            "sum" if self.widest(arguments, inputs, schema)? == Width::Int => Width::BigInt,
            "sum" => Width::Fraction,
            "abs" | "coalesce" | "nullif" | "greatest" | "least" | "min" | "max" | "lag" | "lead" | "first_value"
            | "last_value" | "nth_value" | "only_row" => self.widest(arguments, inputs, schema)?,
            _ => expr.get_type(schema).map_or(Width::Int, |ty| of_type(&ty)),
        })
    }

    fn column(&mut self, column: &Column, inputs: &[&LogicalPlan]) -> Option<Width> {
        let found = inputs.iter().find_map(|input| Some((input, input.schema().maybe_index_of_column(column)?)));
        found.map_or(Some(Width::Int), |(input, index)| self.output(input, index))
    }

    fn output(&mut self, plan: &LogicalPlan, index: usize) -> Option<Width> {
        let inputs = plan.inputs();
        let computed = match plan {
            LogicalPlan::Projection(projection) => projection.expr.get(index),
            LogicalPlan::Distinct(Distinct::On(distinct)) => distinct.select_expr.get(index),
            LogicalPlan::Window(window) => last(&window.window_expr, plan, index),
            LogicalPlan::Aggregate(totals) => last(&totals.aggr_expr, plan, index)
                .or_else(|| grouping_set_to_exprlist(&totals.group_expr).ok()?.get(index).copied()),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                return inputs
                    .iter()
                    .try_fold(Width::Int, |widest, input| Some(widest.max(self.output(input, index)?)));
            }
            LogicalPlan::TableScan(scan) if scan.table_name.table().starts_with("generate_series(") => {
                return Some(Width::Int);
            }
            _ if inputs.is_empty() => return Some(of_type(plan.schema().field(index).data_type())),
            _ => None,
        };
        match computed {
            Some(expr) => self.expr(expr, &inputs, &merge_schema(&inputs)),
            None => self.column(&plan.schema().qualified_field(index).into(), &inputs),
        }
    }
}

/// The expression for a column, if it is among the plan's last ones, which these are.
fn last<'a>(exprs: &'a [Expr], plan: &LogicalPlan, index: usize) -> Option<&'a Expr> {
    exprs.get((index + exprs.len()).checked_sub(plan.schema().fields().len())?)
}

fn of_type(ty: &DataType) -> Width {
    if matches!(ty, DataType::Int64 | DataType::UInt64) { Width::BigInt } else { Width::Int }
}
