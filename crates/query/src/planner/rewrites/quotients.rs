//! Makes a division part of what reads its quotient, where that costs less.
//!
//! - A filter's comparison becomes a [function](QUOTIENT_ORDER) that seldom needs to divide exactly.
//! - A sum or an average becomes [one](SUM_OF_QUOTIENTS) that takes the dividend and the divisor.
//!
//! It changes the operators and not the logical plan, so that views and rollups still match the query as it was written.

use std::sync::Arc;

use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use itertools::Itertools;
use silt_sql::functions::LazyUdf;
use silt_sql::functions::numeric::{
    AVG_OF_QUOTIENTS, NUMERIC_DIV, NUMERIC_KEY, QUOTIENT_ORDER, SUM_OF_QUOTIENTS, is_exact,
};
use silt_sql::plan_walk::Walk;

use super::RewriteOptions;
use crate::Plan;

pub fn absorb_divisions(plan: Plan, options: &ConfigOptions) -> Result<Plan> {
    if options.extensions.get::<RewriteOptions>().is_some_and(|options| options.is_off) {
        return Ok(plan);
    }
    let absorb = |plan: Plan| {
        let changed = match plan.downcast_ref() {
            Some(filter) => in_filter(filter)?,
            None => plan.downcast_ref().and_then(in_aggregate),
        };
        Ok(changed.map_or(Transformed::no(plan), Transformed::yes))
    };
    Ok(plan.transform_up(absorb)?.data)
}

fn in_filter(filter: &FilterExec) -> Result<Option<Plan>> {
    let schema = filter.input().schema();
    let by_order = |expr| Ok(by_order(&expr, &schema).map_or(Transformed::no(expr), Transformed::yes));
    Ok(match filter.predicate().clone().transform_up(by_order)? {
        Transformed { data, transformed: true, .. } => {
            Some(Arc::new(FilterExecBuilder::from(filter).with_predicate(data).build()?))
        }
        _ => None,
    })
}

/// A step that merges states keeps its calls, since the states are the same.
fn in_aggregate(aggregate: &AggregateExec) -> Option<Plan> {
    if aggregate.mode().input_mode() != AggregateInputMode::Raw {
        return None;
    }
    let (calls, schema) = (aggregate.aggr_expr(), aggregate.input_schema());
    let changed = calls.iter().map(|call| of_operands(call, &schema).map(Arc::new)).collect_vec();
    changed.iter().flatten().next()?;
    let calls = changed.into_iter().zip(calls).map(|(changed, call)| changed.unwrap_or_else(|| Arc::clone(call)));
    Some(Arc::new(aggregate.with_new_aggr_exprs(calls.collect_vec())))
}

fn of_operands(call: &AggregateFunctionExpr, schema: &SchemaRef) -> Option<AggregateFunctionExpr> {
    let function = match call.fun().name() {
        _ if call.is_distinct() => return None,
        "sum" => &SUM_OF_QUOTIENTS,
        "avg" => &AVG_OF_QUOTIENTS,
        _ => return None,
    };
    let arguments = call.expressions();
    let operands @ [dividend, divisor] = arguments_of(arguments.first()?, &NUMERIC_DIV)? else { return None };
    if !operands.iter().all(|operand| operand.data_type(schema).is_ok_and(|ty| is_exact(&ty))) {
        return None;
    }
    let changed = AggregateExprBuilder::new(Arc::clone(function), operands.to_vec())
        .schema(Arc::clone(schema))
        .alias(call.name())
        .human_display(format!("{}({dividend}, {divisor})", function.name()))
        .human_display_alias(call.name());
    changed.build().ok().filter(|changed| changed.field() == call.field())
}

fn by_order(expr: &PhysicalExprRef, schema: &Schema) -> Option<PhysicalExprRef> {
    use Operator::*;
    let both = expr.downcast_ref::<BinaryExpr>().filter(|it| matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq))?;
    let (op, operands, bound) = match (quotient_in(both.left()), quotient_in(both.right())) {
        (Some(operands), _) => (*both.op(), operands, both.right()),
        (_, operands) => (both.op().swap()?, operands?, both.left()),
    };
    // A key is a number too, but it is slower to read.
    let bound = arguments_of(bound, &NUMERIC_KEY).map_or(bound, |arguments| &arguments[0]);
    let arguments = operands.iter().chain([bound]).cloned().collect();
    let order = ScalarFunctionExpr::try_new(Arc::clone(&QUOTIENT_ORDER), arguments, schema, Arc::default()).ok()?;
    Some(Arc::new(BinaryExpr::new(Arc::new(order), op, lit(0_i8))))
}

fn quotient_in(key: &PhysicalExprRef) -> Option<&[PhysicalExprRef]> {
    arguments_of(&arguments_of(key, &NUMERIC_KEY)?[0], &NUMERIC_DIV)
}

fn arguments_of<'a>(expr: &'a PhysicalExprRef, function: &LazyUdf) -> Option<&'a [PhysicalExprRef]> {
    expr.downcast_ref::<ScalarFunctionExpr>().filter(|call| *call.fun() == ***function).map(ScalarFunctionExpr::args)
}
