//! Aggregates of sorted values, respelled as `array_agg` and then a sort of each array.
//!
//! In PostgreSQL `array_agg(DISTINCT x)` is sorted, asked or not. DataFusion's is not, and when asked it may sort the
//! wrong way, to share a sort with another aggregate.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArgumentClause, FunctionArguments, OrderByExpr,
};

use super::syntax::{arguments, binary, call, last_name, string};

pub(super) fn respell(function: &mut Function) -> Option<Expr> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    let order = match (&list.clauses[..], &function.within_group[..]) {
        _ if function.over.is_some() => return None,
        ([], []) => None,
        ([], [key]) => Some(key.clone()),
        ([FunctionArgumentClause::OrderBy(keys)], []) if keys.len() == 1 => Some(keys[0].clone()),
        _ => return None,
    };
    let (name, filter) = (last_name(&function.name), function.filter.clone().map(|filter| *filter));
    let sorted = |value: &Expr, filter| sorted_array(value, is_distinct, filter, order.as_ref());
    let is_by = |value: &Expr| is_distinct && order.as_ref().is_none_or(|key| key.expr == *value);
    Some(match (&*name, &arguments(function).collect::<Vec<_>>()[..]) {
        ("array_agg", [value]) if is_by(value) => sorted(value, filter),
        ("string_agg", [value, separator]) if is_by(value) => {
            // Of nothing but nulls it is null, not empty.
            let is_there = Expr::IsNotNull(Box::new((*value).clone()));
            let filter = filter.into_iter().fold(is_there, |a, b| binary(a, BinaryOperator::And, b));
            call("array_to_string", [sorted(value, Some(filter)), (*separator).clone()])
        }
        ("percentile_cont", [fraction]) => {
            call("percentile_of", [sorted(&order.as_ref()?.expr, filter), (*fraction).clone()])
        }
        _ => return None,
    })
}

fn sorted_array(value: &Expr, is_distinct: bool, filter: Option<Expr>, order: Option<&OrderByExpr>) -> Expr {
    let mut array = call("array_agg", [value.clone()]);
    if let Expr::Function(Function { args: FunctionArguments::List(list), filter: its_filter, .. }) = &mut array {
        list.duplicate_treatment = is_distinct.then_some(DuplicateTreatment::Distinct);
        *its_filter = filter.map(Box::new);
    }
    let descends = order.is_some_and(|key| key.options.asc == Some(false));
    let nulls_first = order.and_then(|key| key.options.nulls_first).unwrap_or(descends);
    let words = [if descends { "DESC" } else { "ASC" }, if nulls_first { "NULLS FIRST" } else { "NULLS LAST" }];
    call("array_sort", [array].into_iter().chain(words.map(string)))
}
