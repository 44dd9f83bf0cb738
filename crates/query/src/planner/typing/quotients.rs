//! Which quotients of integers keep their fraction.
//!
//! `sum(bigint)` and `extract(month …)` are integers here, because those are faster to group, sort
//! and send. In PostgreSQL they are not, and that shows in one place: `sum(cents) / count(*)` is not truncated. So the
//! operands of a division are traced, through subqueries, views and arrays, to the type that PostgreSQL would give them.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator};

/// Columns that are computed from each other can be reached by very many paths.
const MAX_STEPS: usize = 10_000;

/// In the order in which PostgreSQL widens them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Width {
    Int,
    BigInt,
    Fraction,
    Float,
}

/// `None` if it is too hard to tell.
pub(crate) fn keeps_fraction(
    operands: [&Expr; 2],
    inputs: &[&LogicalPlan],
    outer: &OuterWidths,
    schema: &DFSchema,
) -> Option<bool> {
    Some(Trace { steps: MAX_STEPS, outer }.widest(operands, inputs, schema)? >= Width::Fraction)
}

/// Whether PostgreSQL computes as a float what is an integer or a decimal here.
pub(crate) fn is_float(expr: &Expr, inputs: &[&LogicalPlan], outer: &OuterWidths, schema: &DFSchema) -> bool {
    Trace { steps: MAX_STEPS, outer }.expr(expr, inputs, schema) == Some(Width::Float)
}

/// The type that PostgreSQL gives to an expression that has the type `ty` here. `None` if it is too hard to tell.
pub(crate) fn true_type(
    expr: &Expr,
    ty: DataType,
    inputs: &[&LogicalPlan],
    outer: &OuterWidths,
    schema: &DFSchema,
) -> Option<DataType> {
    widened(ty, || Trace { steps: MAX_STEPS, outer }.expr(expr, inputs, schema))
}

fn widened(ty: DataType, width: impl FnOnce() -> Option<Width>) -> Option<DataType> {
    Some(match if ty.is_integer() { width()? } else { Width::Int } {
        Width::Int | Width::BigInt => ty,
        Width::Fraction => DataType::Decimal128(38, 0),
        Width::Float => DataType::Float64,
    })
}

/// What a node may read that is not among its inputs. A width is `None` if it is too hard to tell.
#[derive(Default)]
pub(crate) struct OuterWidths {
    /// The columns that subqueries refer to.
    columns: HashMap<Column, Option<Width>>,
    /// The columns of the last round of each recursive query, by its name and their index.
    rounds: HashMap<(String, usize), Option<Width>>,
}

/// The inputs of a node that has a subquery, and the scope that the node itself is in.
struct OuterInputs<'a> {
    inputs: &'a [&'a LogicalPlan],
    outer: Option<&'a OuterInputs<'a>>,
}

impl OuterWidths {
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Self> {
        let mut widths = Self::default();
        widths.note(plan, None).map(|_| widths)
    }

    /// The [`true_type`] of a column of a plan.
    pub(crate) fn type_of_column(&self, plan: &LogicalPlan, index: usize) -> Option<DataType> {
        widened(plan.schema().fields().get(index)?.data_type().clone(), || self.trace(plan, index))
    }

    fn note(&mut self, node: &LogicalPlan, outer: Option<&OuterInputs<'_>>) -> Result<TreeNodeRecursion> {
        let inputs = node.inputs();
        for (index, input) in inputs.iter().enumerate() {
            match node {
                // A lateral subquery sees the other side of its join.
                LogicalPlan::Join(_) if index > 0 => {
                    self.note(input, Some(&OuterInputs { inputs: &inputs[..1], outer }))?
                }
                _ => self.note(input, outer)?,
            };
            if let (LogicalPlan::RecursiveQuery(query), 0) = (node, index) {
                for column in 0..input.schema().fields().len() {
                    let width = self.trace(input, column);
                    merge(self.rounds.entry((query.name.clone(), column)).or_insert(width), width);
                }
            }
        }
        if outer.is_some() {
            node.apply_expressions(|root| root.apply(|expr| Ok(self.note_reference(expr, outer))))?;
        }
        node.apply_subqueries(|subquery| self.note(subquery, Some(&OuterInputs { inputs: &inputs, outer })))
    }

    fn note_reference(&mut self, expr: &Expr, scope: Option<&OuterInputs<'_>>) -> TreeNodeRecursion {
        let mut visible = std::iter::successors(scope, |scope| scope.outer).flat_map(|scope| scope.inputs);
        if let Expr::OuterReferenceColumn(_, column) = expr
            && let Some((input, index)) = visible.find_map(|it| Some((it, it.schema().maybe_index_of_column(column)?)))
        {
            let width = self.trace(input, index);
            merge(self.columns.entry(column.clone()).or_insert(width), width);
        }
        TreeNodeRecursion::Continue
    }

    fn trace(&self, plan: &LogicalPlan, index: usize) -> Option<Width> {
        Trace { steps: MAX_STEPS, outer: self }.output(plan, index)
    }
}

/// Two parts of a query may use one name for different columns, and then must agree on whether it has a fraction.
fn merge(known: &mut Option<Width>, other: Option<Width>) {
    let both = known.zip(other).filter(|&(a, b)| (a >= Width::Fraction) == (b >= Width::Fraction));
    *known = both.map(|(a, b)| a.max(b));
}

struct Trace<'o> {
    steps: usize,
    outer: &'o OuterWidths,
}

impl Trace<'_> {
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
            Expr::OuterReferenceColumn(_, column) => {
                return *self.outer.columns.get(column).unwrap_or(&Some(Width::Int));
            }
            // It only tells a function the type of its result.
            Expr::Literal(value, _) if value.is_null() => return Some(Width::Int),
            // A cast that the query itself wrote is inside a `named_cast`, unless it is of a literal.
            Expr::Cast(cast) if cast.field.data_type().is_list() && cast.expr.as_literal().is_none() => {
                return self.expr(&cast.expr, inputs, schema);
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
            _ if name.starts_with("extract_whole") => Width::Fraction,
            _ if name.starts_with("date_part_whole") => Width::Float,
            "typed_case" => self.widest(&arguments[..1], inputs, schema)?,
            "sum" => match self.widest(arguments, inputs, schema)? {
                Width::Int => Width::BigInt,
                width => width.max(Width::Fraction),
            },
            "abs" | "coalesce" | "nullif" | "greatest" | "least" | "min" | "max" | "lag" | "lead" | "first_value"
            | "last_value" | "nth_value" | "only_row" => self.widest(arguments, inputs, schema)?,
            // These are never integers, but may stand for floats.
            "avg" | "numeric_div" | "numeric_mul" => match self.widest(arguments, inputs, schema) {
                Some(Width::Float) => Width::Float,
                _ => Width::Int,
            },
            "named_cast" if !matches!(arguments[0], Expr::Cast(_)) => self.widest(&arguments[..1], inputs, schema)?,
            _ => {
                let ty = expr.get_type(schema).unwrap_or(DataType::Null);
                let is_array = |argument: &&Expr| argument.get_type(schema).is_ok_and(|ty| ty.is_list());
                // An array, and an element that is taken from one, are as wide as what went into it.
                match of_type(&ty) {
                    width if width == Width::Int || ["", "named_cast"].contains(&name) => width,
                    _ if name.starts_with("ordinals") => Width::BigInt,
                    _ if ty.is_list() => self.widest(arguments, inputs, schema)?,
                    width => arguments.iter().find(is_array).map_or(Some(width), |it| self.expr(it, inputs, schema))?,
                }
            }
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
            LogicalPlan::TableScan(scan)
                if source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>()) =>
            {
                return *self.outer.rounds.get(&(scan.table_name.table().to_owned(), index))?;
            }
            LogicalPlan::Unnest(unnest) => return self.output(&unnest.input, unnest.dependency_indices[index]),
            LogicalPlan::Subquery(query) => return self.output(&query.subquery, index),
            _ if inputs.is_empty() => return Some(of_type(plan.schema().field(index).data_type())),
            _ => None,
        };
        match computed {
            Some(expr) => self.expr(expr, &inputs, &merge_schema(&inputs)),
            None => self.column(&plan.schema().qualified_field(index).into(), &inputs),
        }
    }
}

/// Whether anything in the plan can give a number more decimal places than it was written or stored with.
pub(crate) fn adds_places(plan: &LogicalPlan) -> Result<bool> {
    const INEXACT: [&str; 8] = ["numeric_div", "numeric_mul", "power", "^", "sqrt", "exp", "ln", "log"];
    let adds = |expr: &Expr| {
        Ok(match expr {
            Expr::BinaryExpr(binary) => binary.op == Operator::Multiply,
            Expr::ScalarFunction(call) => INEXACT.iter().any(|name| call.name().starts_with(name)),
            Expr::AggregateFunction(call) => call.func.name() == "avg",
            Expr::WindowFunction(call) => call.fun.name() == "avg",
            _ => false,
        })
    };
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let walked = plan.apply_with_subqueries(|node| node.apply_expressions(|root| root.exists(adds).map(stop_at)))?;
    Ok(walked == TreeNodeRecursion::Stop)
}

/// The expression for a column, if it is among the plan's last ones, which these are.
fn last<'a>(exprs: &'a [Expr], plan: &LogicalPlan, index: usize) -> Option<&'a Expr> {
    exprs.get((index + exprs.len()).checked_sub(plan.schema().fields().len())?)
}

fn of_type(ty: &DataType) -> Width {
    match ty {
        DataType::List(item) => of_type(item.data_type()),
        DataType::Int64 | DataType::UInt64 => Width::BigInt,
        _ => Width::Int,
    }
}
