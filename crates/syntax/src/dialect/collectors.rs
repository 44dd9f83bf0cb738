//! Aggregates that need all their values, respelled as `array_agg` and then a function of each array.
//!
//! In PostgreSQL `array_agg(DISTINCT x)` is sorted, asked or not. DataFusion's is not, and when asked it may sort the
//! wrong way, to share a sort with another aggregate.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::{self as logical, ExprSchemable};
use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, Expr, Function, FunctionArgumentClause, FunctionArguments, OrderByExpr, Query,
    SelectItem, Value,
};
use itertools::Itertools;
use silt_core::Error;
use silt_core::error::SqlState;
use silt_sql::functions::aggregates::collected::{JOINED_PAIRS, TOTAL_IN_ORDER, WITH_SEPARATOR};
use silt_sql::walk::{walk_expressions, walk_expressions_mut};

use crate::tree::syntax::{
    arguments, binary, call, case_when, derived, last_name, literal, name_of, narrow, quoted, select_from, string,
    string_in, take,
};

pub fn respell(function: &mut Function) -> Option<Expr> {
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
    if is_distinct && name == "array_agg" {
        super::whole_rows::spell_tables_in(function);
    }
    let sorted = |value: &Expr, filter| sorted_array(value, is_distinct, filter, order.as_ref());
    let is_by = |value: &Expr| is_distinct && order.as_ref().is_none_or(|key| are_alike(&key.expr, value));
    Some(match (&*name, &arguments(function).collect::<Vec<_>>()[..]) {
        ("array_agg", [value]) if is_by(value) => sorted(value, filter),
        ("string_agg", [value, separator]) if is_by(value) => {
            call("joined", [sorted(value, filter), (*separator).clone()])
        }
        ("percentile_disc", [fraction]) => {
            call("discrete_percentile_of", [sorted(&order.as_ref()?.expr, filter), (*fraction).clone()])
        }
        ("mode", []) => call("mode_of", [sorted(&order.as_ref()?.expr, filter)]),
        ("percentile_cont", [fraction]) => {
            call("percentile_of", [sorted(&order.as_ref()?.expr, filter), (*fraction).clone()])
        }
        _ => return None,
    })
}

/// `arg_max(value, by)` is the first value in the order of `by`, among the rows that have one.
pub fn value_at_extreme(function: &mut Function, is_max: bool) -> silt_core::Result<Expr> {
    let name = last_name(&function.name);
    let is_plain = matches!(&function.args, FunctionArguments::List(list) if list.clauses.is_empty() && list.duplicate_treatment != Some(DuplicateTreatment::Distinct));
    if !is_plain || function.over.is_some() || !function.within_group.is_empty() || function.null_treatment.is_some() {
        return Err(Error::unsupported(format!("{name} takes no DISTINCT, ORDER BY or OVER")));
    }
    let Some([mut value, by]) = arguments(function).map(take).collect_array() else {
        return Err(Error::invalid(
            SqlState::UNDEFINED_FUNCTION,
            format!("{name} takes a value, and what to rank it by"),
        ));
    };
    narrow(&mut value);
    // A row with a null field is not null, although it also fails `IS NOT NULL`.
    let has_rank = Expr::IsNotTrue(Expr::Nested(Expr::IsNull(Expr::Nested(by.clone().into()).into()).into()).into());
    let mut first = call("first_in_order", [value]);
    if let Expr::Function(Function { args: FunctionArguments::List(list), filter, .. }) = &mut first {
        let options = ast::OrderByOptions { asc: Some(!is_max), nulls_first: None };
        if literal(&by).is_none() {
            list.clauses.push(FunctionArgumentClause::OrderBy(vec![OrderByExpr {
                expr: by,
                options,
                with_fill: None,
            }]));
        }
        let own = function.filter.take().map(Expr::Nested);
        *filter =
            Some(Box::new(own.into_iter().fold(has_rank, |ranked, own| binary(own, ast::BinaryOperator::And, ranked))));
    }
    Ok(first)
}

/// Whether two expressions differ only in parentheses, in how their names are quoted, and in tables that one leaves out.
pub fn are_alike(a: &Expr, b: &Expr) -> bool {
    let [(a, a_tables), (b, b_tables)] = [a, b].map(|expr| {
        let (mut bare, mut tables) = (expr.clone(), Vec::new());
        let _ = walk_expressions_mut(&mut bare, |part| {
            let names = match part {
                Expr::Identifier(name) => std::slice::from_ref(name),
                Expr::CompoundIdentifier(names) => &names[..],
                _ => &[],
            };
            if let [before @ .., name] = names {
                tables.push(before.last().map(name_of));
                *part = Expr::Identifier(quoted(name_of(name)));
            } else if let Expr::Nested(inner) = part {
                *part = take(inner);
            }
            ControlFlow::<()>::Continue(())
        });
        (bare, tables)
    });
    a == b && a_tables.iter().zip(&b_tables).all(|(a, b)| a.is_none() || b.is_none() || a == b)
}

/// A number in an aggregate's `ORDER BY` is a constant, which sorts nothing. DataFusion would take it for the position of a table's column.
pub(crate) fn drop_constant_keys(function: &mut Function) {
    let FunctionArguments::List(list) = &mut function.args else { return };
    list.clauses.retain_mut(|clause| {
        let FunctionArgumentClause::OrderBy(keys) = clause else { return true };
        // With `DISTINCT`, a key must be an argument, so a constant is an error.
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        keys.retain(|key| is_distinct || !matches!(literal(&key.expr), Some(Value::Number(..))));
        !keys.is_empty()
    });
}

/// Makes a literal of a constant separator, such as `','::text`, so that [`adjust_string_agg`] need not collect it with each value.
pub(crate) fn fold_separator(expr: &mut Expr) {
    if let Expr::Function(function) = expr
        && last_name(&function.name) == "string_agg"
        && let Some(separator) = arguments(function).nth(1)
        && string_in(separator).is_none()
        && let Some(text) = constant_text(separator)
    {
        *separator = string(text);
    }
}

fn constant_text(expr: &mut Expr) -> Option<String> {
    use ast::DataType::{CharacterVarying, Text, Varchar};
    match expr {
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, data_type: Text | Varchar(None) | CharacterVarying(None), .. } => {
            constant_text(inner)
        }
        Expr::Function(function) if last_name(&function.name) == "chr" => {
            let Value::Number(digits, _) = literal(arguments(function).exactly_one().ok()?)? else { return None };
            char::from_u32(digits.parse().ok()?).filter(|&it| it != '\0').map(String::from)
        }
        _ => string_in(expr).map(str::to_owned),
    }
}

/// Makes an `INT` of each small integer whose type an aggregate or a window function would give to its result. A view is
/// stored with these casts, so that one from before them keeps its types. So it is with [`type_by_default`].
pub fn narrow_aggregated(query: &mut Query) {
    const KEEP_THE_TYPE: [&str; 9] =
        ["min", "max", "array_agg", "bit_and", "bit_or", "bit_xor", "first_value", "last_value", "nth_value"];
    let _ = walk_expressions_mut(query, |expr| {
        let Expr::Function(function) = expr else { return ControlFlow::<()>::Continue(()) };
        let name = last_name(&function.name);
        if ["mode", "percentile_disc"].contains(&&*name) {
            function.within_group.iter_mut().for_each(|key| narrow(&mut key.expr));
        } else if ["lag", "lead"].contains(&&*name) {
            type_by_default(function);
        } else if KEEP_THE_TYPE.contains(&&*name) {
            arguments(function).take(1).for_each(narrow);
            // With `DISTINCT`, a key must stay like its argument.
            if let FunctionArguments::List(list) = &mut function.args
                && list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
                && let [FunctionArgumentClause::OrderBy(keys)] = &mut list.clauses[..]
            {
                keys.iter_mut().for_each(|key| narrow(&mut key.expr));
            }
        }
        ControlFlow::Continue(())
    });
}

/// Gives the quoted value of `lag` or `lead` the type of its default, as `CASE WHEN false THEN default ELSE value END`.
fn type_by_default(function: &mut Function) {
    let mut given = arguments(function);
    let (Some(value), Some(default)) = (given.next(), given.nth(1)) else { return };
    // A call within the default would be copied again at each level.
    let has_window = walk_expressions(&*default, |expr| match expr {
        Expr::Function(inner) if ["lag", "lead"].contains(&&*last_name(&inner.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    let is_untyped = string_in(default).is_some() || literal(default) == Some(&Value::Null);
    if string_in(value).is_some() && !is_untyped && has_window.is_continue() {
        let mut typed = case_when(Expr::value(Value::Boolean(false)), default.clone());
        if let Expr::Case { else_result, .. } = &mut typed {
            *else_result = Some(Box::new(take(value)));
        }
        *value = typed;
    }
}

/// `ARRAY(query)`, as a subquery that aggregates the query's rows. `workarounds/ordering.rs` keeps their order.
pub(crate) fn array_of(query: Box<Query>) -> silt_core::Result<Expr> {
    let element = || quoted("array element");
    let array = call("rectangular", [call("array_agg", [Expr::Identifier(element())]), string("aggregated")]);
    let collected = select_from(vec![SelectItem::UnnamedExpr(array)], derived(query, "array elements", [element()]))?;
    Ok(call("or_empty_array", [Expr::Subquery(collected)]))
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
    let sorted = call("array_sort", [array].into_iter().chain(words.map(string)));
    // Values of `JSONB` whose texts differ may be equal, so `typing/text_types.rs` must know that they are to be distinct.
    if is_distinct { call("named_cast", [sorted, string("DISTINCT")]) } else { sorted }
}

pub(crate) fn has_order(function: &Function) -> bool {
    function.over.is_none() && matches!(&function.args, FunctionArguments::List(list) if !list.clauses.is_empty())
}

/// Adjusts a call of `string_agg`, or one of `sum` or `avg` that may have an order, now that its arguments have types.
pub fn adjust(call: logical::Expr, schema: &DFSchema) -> Result<logical::Expr> {
    let mut total = match call {
        logical::Expr::AggregateFunction(total) if total.func.name() != "string_agg" => total,
        other => return adjust_string_agg(other, schema),
    };
    // Only a sum of floats depends on the order of its terms.
    let is_of_floats =
        matches!(&total.params.args[..], [value] if value.get_type(schema).is_ok_and(|ty| ty.is_floating()));
    if !is_of_floats || total.params.order_by.is_empty() {
        return Ok(logical::Expr::AggregateFunction(total));
    }
    let flags = [total.func.name() == "avg", std::mem::take(&mut total.params.distinct)].map(logical::lit);
    total.func = array_agg_udaf();
    Ok(TOTAL_IN_ORDER.call([logical::Expr::AggregateFunction(total)].into_iter().chain(flags).collect()))
}

/// DataFusion's `string_agg` takes only text and a constant separator, and cannot follow a moving frame. Other calls
/// collect each value with its separator, and join them afterwards.
fn adjust_string_agg(mut call: logical::Expr, schema: &DFSchema) -> Result<logical::Expr> {
    let (arguments, frame_moves) = match &call {
        logical::Expr::AggregateFunction(call) if !call.params.distinct => (&call.params.args, false),
        logical::Expr::WindowFunction(call) => (&call.params.args, !call.params.window_frame.is_ever_expanding()),
        _ => return Ok(call),
    };
    let [value, separator] = &arguments[..] else { return Ok(call) };
    // A quoted literal takes the type of the separator.
    let is_quoted = matches!(value, logical::Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Null, _));
    let value = match separator.get_type(schema) {
        Ok(DataType::Binary) if is_quoted => logical::cast(value.clone(), DataType::Binary),
        _ => value.clone(),
    };
    let is_bytes = match value.get_type(schema) {
        Ok(DataType::Binary) => true,
        Ok(ty) if !ty.is_string() && !ty.is_null() => return plan_err!("No function matches string_agg({ty}, …)"),
        _ => false,
    };
    if !is_bytes && !frame_moves && matches!(separator, logical::Expr::Literal(..)) {
        return Ok(call);
    }
    let pairs = vec![WITH_SEPARATOR.call(vec![value, separator.clone()])];
    match &mut call {
        logical::Expr::AggregateFunction(call) => (call.func, call.params.args) = (array_agg_udaf(), pairs),
        logical::Expr::WindowFunction(call) => (call.fun, call.params.args) = (array_agg_udaf().into(), pairs),
        _ => unreachable!("it was matched above"),
    }
    let typed_null = if is_bytes { ScalarValue::Binary(None) } else { ScalarValue::Utf8View(None) };
    Ok(JOINED_PAIRS.call(vec![call, logical::lit(typed_null)]))
}
