//! Keeps the rounding of a plain `NUMERIC` from choosing which rows are written.
//!
//! A cast to that type rounds what looks like a float or a quotient, which sums and ordinary columns can bear. A key cannot: two keys
//! would become one. Nor can the condition of a `DELETE`. So each output of a write's query is traced down the plan, and a cast or a
//! division that must be [exact](Exactness) fails where it would have rounded.
//!
//! Most comparisons have been given [all the digits](super::unbounded) by now. This pass sees to those that have not.
//!
//! A cast that is compared at once with a constant needs no such refusal, because its text can be [compared](compare_text) instead.
//! One that is compared with it later fails only if it is rounded onto that constant, and so does a quotient. Feeds are full of numbers such as
//! `0.30000000000000004`, so those are refused beside another column only if that is a key. Any other has been rounded alike.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Case, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, binary_expr, lit,
};
use silt_exec::settings::{Exactness, WriteDemands};
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, QUOTIENT_SCALE, UNROUNDED_DIV, UNROUNDED_MUL};
use silt_sql::functions::casts::{COMPARE_NUMBER, IS_CLEAR, NAMED_CAST, TO_NUMERIC, UNROUNDED};
use silt_sql::functions::unbounded::{BOUNDED, UNBOUNDED};

use super::formulas;
use super::targets::quoted;
use crate::planner::rewrite;

pub(crate) fn apply(plan: LogicalPlan, demands: &WriteDemands) -> Result<LogicalPlan> {
    let mut trace = DemandTrace { demands, exact: HashMap::new(), bounds: Vec::new(), outer: HashMap::new() };
    trace.node(&plan, &demands.outputs)?;
    if trace.exact.is_empty() {
        return Ok(plan);
    }
    // Equal expressions change together, so that the readers of a `WITH` query still have equal plans.
    let change = |expr| {
        Ok(match trace.exact.get(&expr) {
            // A constant may be among the bounds, and must not be given itself as one without end.
            Some(&demand) if is_constant(&expr) => {
                Transformed::yes(without_rounding(expr, demand.max(Exactness::Casts), &[]))
            }
            Some(&demand) => Transformed::yes(without_rounding(expr, demand, &trace.bounds)),
            None => Transformed::no(expr),
        })
    };
    let each_node = |node| rewrite::each_root(node, |root| Ok(root.transform_down(change)?.data));
    Ok(plan.transform_up_with_subqueries(each_node)?.data)
}

fn without_rounding(mut expr: Expr, demand: Exactness, bounds: &[Expr]) -> Expr {
    let value = match &mut expr {
        // The check goes into the divisor, so that it is still a quotient for the arithmetic that reads it.
        Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV && demand == Exactness::Bounds => {
            let digits = UNBOUNDED.call([&[lit("/")], &call.args[..]].concat());
            let is_clear = IS_CLEAR.call([&[digits], bounds].concat());
            let divisor = std::mem::take(&mut call.args[1]);
            call.args[1] = Expr::Case(Case::new(None, vec![(is_clear.into(), divisor.into())], None));
            return expr;
        }
        Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV => return UNROUNDED_DIV.call(call.args.split_off(0)),
        Expr::ScalarFunction(call) if call.func == *NUMERIC_MUL => return UNROUNDED_MUL.call(call.args.split_off(0)),
        Expr::ScalarFunction(call) => &mut call.args[0],
        Expr::Cast(cast) => &mut *cast.expr,
        _ => return expr,
    };
    let mut arguments = vec![std::mem::take(value)];
    if demand < Exactness::Casts {
        arguments.push(lit(demand == Exactness::LongNumbers));
        arguments.extend_from_slice(bounds);
    }
    *value = UNROUNDED.call(arguments);
    expr
}

/// `text::numeric > 0.3` as `compare_number(text, 0.3) > 0`, which sees all the digits of the text.
pub(super) fn compare_text(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let compare = |value: &Expr, op, constant: &Expr| {
        let text = text_of_cast(value, schema).filter(|_| is_constant(constant))?;
        let is_decimal = matches!(constant.get_type(schema), Ok(DataType::Decimal128(..)));
        is_decimal.then(|| binary_expr(COMPARE_NUMBER.call(vec![text.clone(), constant.clone()]), op, lit(0_i32)))
    };
    match expr {
        Expr::BinaryExpr(it) if is_range(it.op) || matches!(it.op, Operator::Eq | Operator::NotEq) => {
            compare(&it.left, it.op, &it.right).or_else(|| compare(&it.right, it.op.swap()?, &it.left))
        }
        Expr::Between(it) if text_of_cast(&it.expr, schema).is_some() && !expr.is_volatile() => {
            let within = compare(&it.expr, Operator::GtEq, &it.low)?.and(compare(&it.expr, Operator::LtEq, &it.high)?);
            Some(if it.negated { !within } else { within })
        }
        _ => None,
    }
}

/// The text that an expression casts to a plain `NUMERIC`, and then perhaps to more places.
fn text_of_cast<'a>(expr: &'a Expr, schema: &DFSchema) -> Option<&'a Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST => text_of_cast(&call.args[0], schema),
        Expr::ScalarFunction(call) if call.func == *TO_NUMERIC => {
            Some(&call.args[0]).filter(|text| text.get_type(schema).is_ok_and(|ty| ty.is_string()))
        }
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Decimal128(38, scale) if *scale > QUOTIENT_SCALE) => {
            text_of_cast(&cast.expr, schema)
        }
        _ => None,
    }
}

pub(super) fn is_constant(expr: &Expr) -> bool {
    let is_subquery = |part: &Expr| Ok(matches!(part, Expr::ScalarSubquery(_)));
    !expr.any_column_refs() && !expr.contains_outer() && !expr.exists(is_subquery).unwrap_or(true)
}

/// Whether a second copy of an expression is sure to have the same value, and can be planned.
pub(super) fn is_repeatable(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    let is_subquery =
        |part: &Expr| Ok(matches!(part, ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_)));
    !expr.is_volatile() && !expr.exists(is_subquery).unwrap_or(true)
}

fn is_range(op: Operator) -> bool {
    matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
}

fn decimal_scale(ty: &DataType) -> Option<i8> {
    match ty {
        DataType::Decimal128(_, scale) => Some(*scale),
        DataType::List(item) => decimal_scale(item.data_type()),
        _ => None,
    }
}

/// What is asked of each of some columns.
type ColumnDemands = HashMap<Column, Exactness>;

fn ask(demands: &mut ColumnDemands, column: Column, demand: Exactness) {
    let known = demands.entry(column).or_default();
    *known = demand.max(*known);
}

struct DemandTrace<'a> {
    demands: &'a WriteDemands,
    /// The casts and operations that must not round.
    exact: HashMap<Expr, Exactness>,
    /// The constants that decimals are compared with.
    bounds: Vec<Expr>,
    /// What subqueries ask of the columns outside them.
    outer: ColumnDemands,
}

impl DemandTrace<'_> {
    fn node(&mut self, plan: &LogicalPlan, outputs: &[Exactness]) -> Result<()> {
        silt_host::memory::stop_point();
        let output = |index: usize| outputs.get(index).copied().unwrap_or_default();
        let (inputs, columns) = (plan.inputs(), plan.schema().columns());
        let schema = merge_schema(&inputs);
        let mut asked = ColumnDemands::new();
        let keys = &self.demands.keys;
        let mut trace = |expr: &Expr, demand| self.expr(expr, demand, &schema, &mut asked);
        // These give its last columns, and the others pass through it.
        let computed: Vec<&Expr> = match plan {
            LogicalPlan::Projection(it) => it.expr.iter().collect(),
            LogicalPlan::Distinct(Distinct::On(it)) => it.select_expr.iter().collect(),
            LogicalPlan::Window(it) => it.window_expr.iter().collect(),
            LogicalPlan::Aggregate(it) => it.aggr_expr.iter().collect(),
            _ => Vec::new(),
        };
        let passed = columns.len() - computed.len();
        computed.iter().enumerate().try_for_each(|(index, expr)| trace(expr, output(passed + index)))?;
        match plan {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                return inputs.iter().try_for_each(|input| self.node(input, outputs));
            }
            LogicalPlan::Subquery(it) => return self.node(&it.subquery, outputs),
            // Any column of one round may feed any column of the next.
            LogicalPlan::RecursiveQuery(_) => {
                let outputs = vec![outputs.iter().copied().max().unwrap_or_default(); columns.len()];
                return inputs.iter().try_for_each(|input| self.node(input, &outputs));
            }
            LogicalPlan::Values(it) => {
                let mut cells = it.values.iter().flat_map(|row| row.iter().enumerate());
                cells.try_for_each(|(index, cell)| trace(cell, output(index)))?;
            }
            LogicalPlan::Aggregate(it) => {
                let groups = grouping_set_to_exprlist(&it.group_expr)?;
                groups.iter().enumerate().try_for_each(|(index, key)| trace(key, output(index)))?;
            }
            LogicalPlan::Distinct(Distinct::On(it)) => {
                it.on_expr.iter().try_for_each(|key| trace(key, Exactness::LongNumbers))?
            }
            LogicalPlan::Filter(it) => trace(&it.predicate, Exactness::Condition)?,
            LogicalPlan::Join(it) => {
                for (left, right) in &it.on {
                    trace(left, demand_beside(right, keys))?;
                    trace(right, demand_beside(left, keys))?;
                }
                it.filter.iter().try_for_each(|filter| trace(filter, Exactness::Condition))?;
            }
            _ => {}
        }
        for (index, column) in columns.into_iter().enumerate().take(passed) {
            match plan {
                LogicalPlan::Aggregate(_) => {}
                LogicalPlan::Unnest(it) => {
                    ask(
                        &mut asked,
                        it.input.schema().qualified_field(it.dependency_indices[index]).into(),
                        output(index),
                    );
                }
                _ => ask(&mut asked, column, output(index)),
            }
        }
        // The right side of a join comes first, because a lateral one asks for columns of the left.
        for input in inputs.into_iter().rev() {
            let demand = |column| asked.get(column).max(self.outer.get(column)).copied().unwrap_or_default();
            let demands = Vec::from_iter(input.schema().columns().iter().map(demand));
            self.node(input, &demands)?;
        }
        Ok(())
    }

    fn expr(&mut self, expr: &Expr, demand: Exactness, schema: &DFSchema, asked: &mut ColumnDemands) -> Result<()> {
        let mut demand = self.demand_below(expr, demand, schema);
        if demand >= Exactness::Bounds && is_comparison(expr, schema) {
            let most = if is_ordering(expr) { Exactness::Casts } else { Exactness::Arithmetic };
            for operand in operands(expr) {
                if !is_constant(operand) {
                    let beside = demand_beside(operand, &self.demands.keys).min(most);
                    demand = if beside >= Exactness::Casts { demand.max(beside) } else { demand };
                } else if !operand.is_volatile()
                    && operand.get_type(schema).is_ok_and(|ty| ty.is_decimal() || ty.is_floating())
                {
                    self.bounds.push(operand.clone());
                }
            }
        }
        let mut subquery = |query: &Subquery, demand| self.node(&query.subquery, &[demand]);
        match expr {
            Expr::Column(column) => ask(asked, column.clone(), demand),
            Expr::ScalarSubquery(query) => subquery(query, demand)?,
            Expr::InSubquery(it) => subquery(&it.subquery, demand)?,
            Expr::SetComparison(it) => subquery(&it.subquery, demand)?,
            Expr::Exists(it) => subquery(&it.subquery, Exactness::Approximate)?,
            Expr::OuterReferenceColumn(_, column) => ask(&mut self.outer, column.clone(), demand),
            _ if demand == Exactness::Bounds && is_plain_quotient(expr)
                || demand >= Exactness::Bounds
                    && least_to_refuse(expr, schema).is_some_and(|least| demand >= least) =>
            {
                let known = self.exact.entry(expr.clone()).or_default();
                *known = demand.max(*known);
            }
            _ => {}
        }
        let traced = expr.apply_children(|child| {
            let demand = match demand {
                _ if demand >= Exactness::Condition && is_matched(child, expr) => demand.max(Exactness::LongNumbers),
                // A formula keeps the digits of a small quotient.
                Exactness::Bounds if formulas::is_rounded(expr) && is_plain_quotient(child) => Exactness::LongNumbers,
                _ if is_sorted(child, expr) => demand.min(Exactness::LongNumbers),
                _ => demand,
            };
            self.expr(child, demand, schema, asked)?;
            Ok(TreeNodeRecursion::Continue)
        });
        traced.map(drop)
    }

    /// What an expression asks of its operands.
    fn demand_below(&self, expr: &Expr, demand: Exactness, schema: &DFSchema) -> Exactness {
        let chooses_rows = self.demands.chooses_rows;
        let has_one_variable = || operands(expr).into_iter().filter(|operand| !is_constant(operand)).count() < 2;
        let compared = |is_exact: bool| match is_exact {
            true if has_one_variable() => Exactness::Bounds,
            true => Exactness::LongNumbers,
            false => Exactness::Condition,
        };
        let is_short = |ty: &DataType| ty.is_integer() || decimal_scale(ty).is_some_and(|scale| scale < QUOTIENT_SCALE);
        let is_rounding = |name: &str| ["round", "trunc", "floor", "ceil"].iter().any(|it| name.starts_with(it));
        match expr {
            _ if demand == Exactness::Approximate => demand,
            _ if compare_text(expr, schema).is_some() => Exactness::Condition,
            // A row that equals another is skipped or replaced, even by an `INSERT`.
            Expr::BinaryExpr(it) if matches!(it.op, Operator::Eq | Operator::IsNotDistinctFrom) => {
                compared(chooses_rows || !has_one_variable())
            }
            Expr::InSubquery(_) | Expr::SetComparison(_) => Exactness::LongNumbers,
            Expr::BinaryExpr(it) if is_range(it.op) => compared(chooses_rows),
            Expr::Between(_) | Expr::InList(_) => compared(chooses_rows),
            // A test for a change must round a value as its column did.
            Expr::BinaryExpr(it) if matches!(it.op, Operator::NotEq | Operator::IsDistinctFrom) => {
                let has_key =
                    || operands(expr).iter().any(|it| demand_beside(it, &self.demands.keys) >= Exactness::Casts);
                compared(demand > Exactness::Condition || chooses_rows && (has_one_variable() || has_key()))
            }
            Expr::Not(_) | Expr::IsFalse(_) | Expr::IsNotTrue(_) => compared(chooses_rows),
            Expr::ScalarFunction(_) if chooses_rows && is_test(expr, schema) => demand.max(Exactness::LongNumbers),
            // Arithmetic may take a number onto a constant from anywhere.
            Expr::BinaryExpr(it) if demand == Exactness::Bounds && it.op.is_numerical_operators() => {
                Exactness::LongNumbers
            }
            Expr::ScalarFunction(call) if demand == Exactness::Bounds && call.func == *UNBOUNDED => {
                Exactness::LongNumbers
            }
            Expr::ScalarFunction(call) if call.func == *BOUNDED => Exactness::Condition,
            Expr::ScalarFunction(call) if ["to_char", "width_bucket"].iter().any(|it| call.name().starts_with(it)) => {
                demand.min(Exactness::LongNumbers)
            }
            Expr::IsNull(_) | Expr::IsNotNull(_) => Exactness::Condition,
            // The query itself has asked for fewer places, or for a total.
            Expr::Cast(cast) if is_short(cast.field.data_type()) => Exactness::Condition,
            Expr::ScalarFunction(call)
                if is_rounding(call.name()) && expr.get_type(schema).is_ok_and(|ty| is_short(&ty)) =>
            {
                Exactness::Condition
            }
            Expr::ScalarFunction(call)
                if call.func == *NAMED_CAST
                    && call.args.last().and_then(quoted).is_some_and(|ty| ty.contains(",16)")) =>
            {
                Exactness::Condition
            }
            Expr::AggregateFunction(call)
                if demand < Exactness::Arithmetic && ["sum", "avg", "count"].contains(&call.func.name()) =>
            {
                Exactness::Condition
            }
            _ => demand,
        }
    }
}

/// What is asked of a value that must equal this operand. A key has never been rounded, so it asks for more than other columns.
fn demand_beside(operand: &Expr, keys: &[(String, Exactness)]) -> Exactness {
    match operand {
        Expr::Cast(cast) => demand_beside(&cast.expr, keys),
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column)
            if let Some((_, demand)) = keys.iter().find(|(name, _)| *name == column.name) =>
        {
            Exactness::Casts.max(*demand)
        }
        _ => Exactness::LongNumbers,
    }
}

fn operands(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::BinaryExpr(it) => vec![&it.left, &it.right],
        Expr::Between(it) => vec![&it.expr, &it.low, &it.high],
        Expr::InList(it) => std::iter::once(&*it.expr).chain(&it.list).collect(),
        Expr::InSubquery(it) => vec![&it.expr],
        Expr::SetComparison(it) => vec![&it.expr],
        Expr::ScalarFunction(call) => call.args.iter().collect(),
        _ => Vec::new(),
    }
}

fn is_comparison(expr: &Expr, schema: &DFSchema) -> bool {
    match expr {
        Expr::BinaryExpr(it) => {
            use Operator::*;
            is_range(it.op) || matches!(it.op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom)
        }
        Expr::ScalarFunction(_) => is_test(expr, schema),
        _ => true,
    }
}

/// Whether it may ask which of its operands is the greater.
fn is_ordering(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(it) => is_range(it.op),
        Expr::SetComparison(it) => is_range(it.op),
        _ => matches!(expr, Expr::Between(_) | Expr::ScalarFunction(_)),
    }
}

/// Whether an expression looks for values that equal this operand, as `CASE x WHEN y` and `PARTITION BY` do.
fn is_matched(operand: &Expr, expr: &Expr) -> bool {
    let is_operand = |other: &Expr| std::ptr::eq(other, operand);
    match expr {
        Expr::Case(case) if let Some(subject) = &case.expr => {
            is_operand(subject) || case.when_then_expr.iter().any(|(when, _)| is_operand(when))
        }
        Expr::WindowFunction(call) => call.params.partition_by.iter().any(is_operand),
        _ => false,
    }
}

/// Whether an expression only orders its rows by this operand.
fn is_sorted(operand: &Expr, expr: &Expr) -> bool {
    let order = match expr {
        Expr::WindowFunction(call) => &call.params.order_by,
        Expr::AggregateFunction(call) if call.func.name().ends_with("_agg") => &call.params.order_by,
        _ => return false,
    };
    order.iter().any(|sort| std::ptr::eq(&sort.expr, operand))
}

/// Whether it is a function that compares values, such as `nullif` or a search of an array.
fn is_test(expr: &Expr, schema: &DFSchema) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let is_truth = |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| ty == DataType::Boolean);
    ["nullif", "array_position", "array_remove"].iter().any(|name| call.name().starts_with(name))
        || is_truth(expr) && !call.args.first().is_some_and(is_truth)
}

/// Whether it is a quotient that varies, of operands that have not been rounded and can be computed twice.
fn is_plain_quotient(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let is_plain = |operand: &Expr| !formulas::is_rounded(operand);
    call.func == *NUMERIC_DIV && !is_constant(expr) && is_repeatable(expr) && call.args.iter().all(is_plain)
}

/// The least demand under which an expression must not round, if it can round to the places of a plain `NUMERIC`.
fn least_to_refuse(expr: &Expr, schema: &DFSchema) -> Option<Exactness> {
    let value = match expr {
        Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV || call.func == *NUMERIC_MUL => {
            return Some(Exactness::Arithmetic);
        }
        Expr::ScalarFunction(call) if call.func == *TO_NUMERIC => &call.args[0],
        Expr::Cast(cast) if decimal_scale(cast.field.data_type()) == Some(QUOTIENT_SCALE) => &*cast.expr,
        _ => return None,
    };
    let ty = value.get_type(schema).ok()?;
    let item = if let DataType::List(item) = &ty { item.data_type() } else { &ty };
    match item {
        _ if item.is_floating() => Some(Exactness::Arithmetic),
        DataType::Decimal128(_, scale) if *scale > QUOTIENT_SCALE && matches!(expr, Expr::Cast(_)) => {
            Some(Exactness::Bounds)
        }
        _ => item.is_string().then_some(Exactness::Bounds),
    }
}
