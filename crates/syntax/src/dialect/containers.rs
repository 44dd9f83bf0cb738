//! The syntax of patterns, subscripts and the aggregates that collect values, respelled as calls of listed functions.

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, Ident, SelectItem, Subscript,
    UnaryOperator, Value,
};
use silt_core::{Error, Result};
use silt_sql::types::convert::array_items;

use super::set_returning;
use crate::tree::syntax::{
    ELEMENT_MARK, arguments, binary, call, case_when, cast, data_type, derived, last_name, literal, mark_as, number,
    quoted, select_from, select_of, string, string_in, take,
};

/// Changes `expr` in place, or returns what to put there.
pub fn respell(expr: &mut Expr) -> Result<Option<Expr>> {
    Ok(match expr {
        Expr::Like { negated, any: false, expr, pattern, escape_char } => {
            let op = if *negated { BinaryOperator::PGNotLikeMatch } else { BinaryOperator::PGLikeMatch };
            Some(binary(take(expr), op, with_backslashes(pattern, escape_char.take())))
        }
        Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
            let op = if *negated { BinaryOperator::PGNotILikeMatch } else { BinaryOperator::PGILikeMatch };
            Some(binary(take(expr), op, with_backslashes(pattern, escape_char.take())))
        }
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let regex =
                call("similar_to_escape", [take(pattern)].into_iter().chain(escape_char.take().map(Expr::Value)));
            let op = if *negated { BinaryOperator::PGRegexNotMatch } else { BinaryOperator::PGRegexMatch };
            Some(binary(take(expr), op, regex))
        }
        // Unlike `substring`, this never takes a pattern.
        Expr::Substring { expr, substring_from, substring_for, shorthand: true, .. } => {
            let bounds = [substring_from.take(), substring_for.take()].into_iter().flatten().map(|bound| *bound);
            Some(call("substr", [take(expr)].into_iter().chain(bounds)))
        }
        Expr::CompoundFieldAccess { root, access_chain } => Some(accessed(root, access_chain)?),
        _ => None,
    })
}

/// `ARRAY[a, b]::t[]` casts each element by itself, so the elements are never brought to a common type first.
pub(crate) fn cast_each_element(expr: &mut Expr) {
    let Expr::Cast { expr: value, data_type: DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)), .. } =
        expr
    else {
        return;
    };
    let mut value = &mut **value;
    while let Expr::Nested(inner) = value {
        value = inner;
    }
    let Expr::Array(ast::Array { elem: elements, .. }) = value else { return };
    let is_integer =
        |element: &Expr| matches!(literal(element), Some(Value::Number(digits, _)) if digits.parse::<i64>().is_ok());
    let share_a_type =
        elements.len() < 2 || elements.iter().all(is_integer) || elements.iter().all(|it| string_in(it).is_some());
    let has_dimensions = matches!(**item, DataType::Array(_)) || elements.iter().any(|it| matches!(it, Expr::Array(_)));
    if share_a_type || has_dimensions || matches!(**item, DataType::Custom(..)) {
        return;
    }
    for element in elements {
        let checked = if literal(element).is_some() { take(element) } else { mark_as(element, ELEMENT_MARK) };
        *element = cast(checked, (**item).clone());
    }
}

/// Prepares the operand of a cast to `"char"[]`. One that is written as single bytes stays a constant.
pub(crate) fn cut_to_bytes(array: &mut Expr) -> Result<()> {
    let is_byte = |text: &str| text.len() <= 1;
    match &*array {
        Expr::Array(array) if array.elem.iter().all(|item| string_in(item).is_some_and(is_byte)) => {}
        _ if let Some(text) = string_in(array) => {
            if !array_items(text)?.iter().flatten().all(|item| is_byte(item)) {
                *array = call("one_byte_each", [cast(take(array), data_type("text[]")?)]);
            }
        }
        _ if literal(array).is_some() => {}
        _ => *array = call("one_byte_each", [take(array)]),
    }
    Ok(())
}

fn with_backslashes(pattern: &mut Expr, escape: Option<ast::ValueWithSpan>) -> Expr {
    match escape {
        Some(escape) => call("like_escape", [take(pattern), Expr::Value(escape)]),
        None => take(pattern),
    }
}

/// The array of `LIKE ANY (array)` or `LIKE ALL (array)`, and whether it is the latter.
pub(crate) fn patterns_of(pattern: &Expr, is_any: bool) -> Option<(Expr, bool)> {
    match pattern.clone() {
        Expr::Nested(array) if is_any => Some((*array, false)),
        Expr::Function(mut all) if last_name(&all.name) == "all" => Some((take(arguments(&mut all).next()?), true)),
        _ => None,
    }
}

/// A chain of fields and subscripts, such as `t.a[1]` or `(f(x)).field`.
fn accessed(root: &mut Expr, mut chain: &mut [AccessExpr]) -> Result<Expr> {
    let mut value = take(root);
    let is_subscript = |access: &AccessExpr| matches!(access, AccessExpr::Subscript(_));
    while !chain.is_empty() {
        let length = chain.iter().take_while(|access| is_subscript(access)).count().max(1);
        let steps = chain.split_off_mut(..length).expect("the chain is that long");
        value = match (value, &*steps) {
            // The parser reads `t.a[1]` as `t`, then `.a`, then `[1]`.
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(name))]) => {
                Expr::CompoundIdentifier(vec![table, name.clone()])
            }
            (Expr::CompoundIdentifier(names), [AccessExpr::Dot(Expr::Identifier(name))]) => {
                Expr::CompoundIdentifier([names, vec![name.clone()]].concat())
            }
            (row, [AccessExpr::Dot(Expr::Identifier(name))]) => set_returning::field_of(row, name),
            (_, [AccessExpr::Dot(other)]) => {
                return Err(Error::unsupported(format!("{other} is not the name of a field")));
            }
            (array, _) => subscripted(array, steps)?,
        };
    }
    Ok(value)
}

fn subscripted(array: Expr, steps: &mut [AccessExpr]) -> Result<Expr> {
    let subscripts = steps.iter_mut().filter_map(|it| if let AccessExpr::Subscript(it) = it { Some(it) } else { None });
    let mut subscripts = Vec::from_iter(subscripts);
    if let [Subscript::Slice { lower_bound, upper_bound, stride: None }] = &mut subscripts[..] {
        // A bound is moved to the array's first subscript, which for an `int2vector` is 0.
        let first = lower_bound.take().unwrap_or_else(|| number(0));
        let last = upper_bound.take().unwrap_or_else(|| number(i32::MAX));
        return Ok(call("array_part", [array, first, last]));
    }
    let mut arguments = vec![array];
    for subscript in subscripts {
        let Subscript::Index { index } = subscript else {
            return Err(Error::unsupported("only a slice of the first dimension is supported"));
        };
        arguments.push(take(index));
    }
    Ok(call("array_subscript", arguments))
}

pub(crate) fn respell_call(function: &mut ast::Function) -> Option<Expr> {
    let name = last_name(&function.name);
    match &*name {
        "array_agg" => Some(call("rectangular", [collected(function), string("aggregated")])),
        "json_agg" | "jsonb_agg" => {
            function.name = Ident::new("array_agg").into();
            Some(call(if name == "json_agg" { "json_from_collected" } else { "to_jsonb" }, [collected(function)]))
        }
        // Each row becomes an object of one member, and those are collected and then merged.
        "json_object_agg" | "jsonb_object_agg" => {
            let member = call("json_build_object", arguments(function).map(take).collect::<Vec<_>>());
            let ast::FunctionArguments::List(list) = &mut function.args else { return None };
            list.args = vec![FunctionArg::Unnamed(FunctionArgExpr::Expr(cast(member, ast::DataType::Text)))];
            function.name = Ident::new("array_agg").into();
            let object = call("json_from_members", [collected(function)]);
            Some(if name == "json_object_agg" { object } else { call("jsonb", [object]) })
        }
        _ => None,
    }
}

fn collected(array_agg: &mut ast::Function) -> Expr {
    super::collectors::respell(array_agg).unwrap_or_else(|| Expr::Function(array_agg.clone()))
}

/// `value op ANY (array)` or `value op ALL (array)`, for an array that is computed.
pub(crate) fn quantified(value: &mut Expr, op: &BinaryOperator, array: &Expr, is_all: bool) -> Result<Expr> {
    use BinaryOperator::*;
    // It holds for all elements if its opposite holds for none.
    let tested = match (op, is_all) {
        (Eq | NotEq | Lt | LtEq | Gt | GtEq, false) => op.clone(),
        (Eq, true) => NotEq,
        (NotEq, true) => Eq,
        (Lt, true) => GtEq,
        (LtEq, true) => Gt,
        (Gt, true) => LtEq,
        (GtEq, true) => Lt,
        // Any other operator is applied to each element in a subquery.
        _ => {
            let element = Expr::Identifier(quoted("array element"));
            let elements = call("unnest", [call("array_flatten", [array.clone()])]);
            let elements =
                select_of(vec![SelectItem::ExprWithAlias { expr: elements, alias: quoted("array element") }])?;
            let test = SelectItem::UnnamedExpr(binary(take(value), op.clone(), element));
            let subquery = select_from(vec![test], derived(elements, "array elements", []))?;
            let decisive = Box::new(Expr::value(ast::Value::Boolean(!is_all)));
            let found = Expr::InSubquery { expr: decisive, subquery, negated: is_all };
            return Ok(case_when(Expr::IsNotNull(array.clone().into()), found));
        }
    };
    let any = call("compare_with_any", [take(value), array.clone(), string(tested.to_string())]);
    Ok(if is_all { Expr::UnaryOp { op: UnaryOperator::Not, expr: any.into() } } else { any })
}
