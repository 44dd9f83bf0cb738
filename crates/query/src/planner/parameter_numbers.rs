//! Whether a parameter that is a number may have a fraction, and whether one that is a time may have a time of day.
//!
//! Drivers convert a value to the type that is described, and some cut off its fraction without a word. DataFusion's guess may be
//! wrong, since it reads the places of a parameter from the top of the plan, where PostgreSQL goes by the one that it reads first.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use itertools::{Either, Itertools};
use silt_sql::functions::overloads::Overloads;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::PgType;

use super::checks::listed::OF_ONE_TYPE;
use super::numbers::{is_number, operands_of};
use super::parameter_peers::{common_type, parameter_in};
use super::parameter_places::index_in;

pub(super) fn item_of(ty: PgType) -> DataType {
    PgType { is_array: false, ..ty }.arrow()
}

/// The parameters whose places are all beside numbers or times, and either all beside integers or none.
pub(super) fn agreed_types(plan: &LogicalPlan) -> Result<Vec<(usize, PgType)>> {
    let (mut counts, mut found) = (HashMap::<usize, usize>::new(), Vec::new());
    plan.apply_throughout(|node| {
        let inputs = node.inputs();
        let schema = merge_schema(&inputs);
        let mut note = |parameters: Vec<&Expr>, types: Vec<Option<DataType>>| {
            let types = types.into_iter().collect::<Option<Vec<_>>>();
            let ty = types
                .and_then(|it| common_type(it.into_iter()))
                .filter(|&ty| is_number(&item_of(ty)) || item_of(ty).is_temporal());
            found.extend(parameters.into_iter().filter_map(|it| index_in(parameter_in(it)?).zip(ty)));
        };
        if let LogicalPlan::Union(union) = node {
            for index in 0..union.schema.fields().len() {
                let (parameters, others): (Vec<_>, Vec<_>) = inputs.iter().partition_map(|&side| match side {
                    LogicalPlan::Projection(list)
                        if let Some(item) = list.expr.get(index).filter(|it| is_marked(it)) =>
                    {
                        Either::Left(item)
                    }
                    _ => Either::Right(side),
                });
                if !parameters.is_empty() {
                    note(parameters, others.into_iter().map(|side| type_of_column(side, index)).collect());
                }
            }
        }
        node.apply_exprs(|root| {
            root.apply(|expr| {
                let compared = match expr {
                    Expr::Placeholder(placeholder) => {
                        index_in(&placeholder.id).into_iter().for_each(|index| *counts.entry(index).or_default() += 1);
                        None
                    }
                    Expr::InSubquery(it) => Some((&*it.expr, &it.subquery.subquery)),
                    Expr::SetComparison(it) => Some((&*it.expr, &it.subquery.subquery)),
                    _ => None,
                };
                if let Some((value @ Expr::Placeholder(_), query)) = compared {
                    note(vec![value], vec![type_of_column(query, 0)]);
                }
                for peers in peers_in(expr) {
                    let (parameters, others): (Vec<_>, Vec<_>) =
                        peers.into_iter().partition(|it| matches!(it, Expr::Placeholder(_)));
                    if !parameters.is_empty() {
                        note(parameters, others.into_iter().map(|it| it.get_type(&schema).ok()).collect());
                    }
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    let agree = |(index, types): (usize, Vec<PgType>)| {
        let are_alike = types.iter().map(|&ty| item_of(ty).is_integer()).all_equal();
        (are_alike && counts.get(&index) == Some(&types.len())).then(|| (index, types[0]))
    };
    Ok(found.into_iter().into_group_map().into_iter().filter_map(agree).collect())
}

/// The parameters that calls take as integers.
pub(super) fn integer_arguments(plan: &LogicalPlan) -> Result<Vec<(usize, PgType)>> {
    let mut found = Vec::new();
    plan.apply_throughout(|node| {
        let mut note = |expr: &Expr| {
            if let Expr::ScalarFunction(call) = expr
                && call.args.iter().any(|it| matches!(it, Expr::Placeholder(_)))
                && let Some(overloads) = Overloads::of(&call.func)
            {
                let wanted = overloads.wanted_types(&call.args, &merge_schema(&node.inputs())).unwrap_or_default();
                let integers = call
                    .args
                    .iter()
                    .zip(wanted)
                    .filter(|(it, ty)| matches!(it, Expr::Placeholder(_)) && ty.is_integer());
                found.extend(integers.filter_map(|(it, ty)| Some((index_in(parameter_in(it)?)?, PgType::of(&ty)))));
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_exprs(|root| root.apply(&mut note))
    })?;
    Ok(found)
}

fn type_of_column(plan: &LogicalPlan, index: usize) -> Option<DataType> {
    Some(plan.schema().fields().get(index)?.data_type().clone())
}

/// Whether it is a parameter that is a whole column of a set operation.
fn is_marked(item: &Expr) -> bool {
    parameter_in(item).is_some() && !matches!(item.clone().unalias(), Expr::Cast(_))
}

/// The groups of operands in which a parameter takes the common type of the others.
fn peers_in(expr: &Expr) -> Vec<Vec<&Expr>> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(it) => match it.op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | Plus | Minus | Multiply
            | Divide | Modulo => vec![vec![&*it.left, &*it.right]],
            _ => Vec::new(),
        },
        _ if let Some(operands) = operands_of(expr) => vec![operands.iter().collect()],
        Expr::Between(it) if matches!(*it.expr, Expr::Placeholder(_)) => vec![vec![&*it.expr, &*it.low]],
        Expr::Between(it) => vec![vec![&*it.expr, &*it.low], vec![&*it.expr, &*it.high]],
        Expr::InList(it) if matches!(*it.expr, Expr::Placeholder(_)) && it.list.iter().any(Expr::any_column_refs) => {
            vec![vec![&*it.expr, &it.list[0]]]
        }
        // PostgreSQL compares each item that reads a column by itself.
        Expr::InList(it) => vec![it.list.iter().filter(|item| !item.any_column_refs()).chain([&*it.expr]).collect()],
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref());
            let tests = case.when_then_expr.iter().filter_map(|(when, _)| Some(vec![case.expr.as_deref()?, &**when]));
            tests.chain([results.collect()]).collect()
        }
        Expr::ScalarFunction(call) if OF_ONE_TYPE.contains(&call.name()) => vec![call.args.iter().collect()],
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            vec![call.params.args.iter().step_by(2).collect()]
        }
        _ => Vec::new(),
    }
}
