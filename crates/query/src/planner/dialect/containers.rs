//! The syntax of patterns, subscripts and set-returning functions, respelled as calls of listed functions.

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, Ident, Subscript, TableFactor, UnaryOperator,
};
use silt_core::{Error, Result};

use crate::planner::tree::syntax::{arguments, binary, call, last_name, number, string, take};

/// Each of these is listed as a function that returns an array, and the planner makes rows of that.
const SET_RETURNING: [&str; 8] = [
    "regexp_matches",
    "regexp_split_to_table",
    "string_to_table",
    "json_array_elements",
    "json_array_elements_text",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
    "jsonb_object_keys",
];

/// Changes `expr` in place, or returns what to put there.
pub(crate) fn respell(expr: &mut Expr) -> Result<Option<Expr>> {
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
        Expr::CompoundFieldAccess { root, access_chain } => subscripted(root, access_chain)?,
        _ => None,
    })
}

fn with_backslashes(pattern: &mut Expr, escape: Option<ast::ValueWithSpan>) -> Expr {
    match escape {
        Some(escape) => call("like_escape", [take(pattern), Expr::Value(escape)]),
        None => take(pattern),
    }
}

fn subscripted(root: &mut Expr, chain: &mut [AccessExpr]) -> Result<Option<Expr>> {
    // The parser reads `t.a[1]` as `t`, then `.a`, then `[1]`.
    let mut names: Vec<Ident> = Vec::new();
    let mut subscripts = Vec::new();
    for access in chain {
        match access {
            AccessExpr::Dot(Expr::Identifier(name)) if subscripts.is_empty() => names.push(name.clone()),
            AccessExpr::Subscript(subscript) => subscripts.push(subscript),
            AccessExpr::Dot(_) => return Ok(None),
        }
    }
    let array = match root {
        _ if subscripts.is_empty() => return Ok(None),
        _ if names.is_empty() => take(root),
        Expr::Identifier(table) => Expr::CompoundIdentifier([vec![table.clone()], names].concat()),
        _ => return Err(Error::unsupported("a subscript of a row's field is not supported")),
    };
    if let [Subscript::Slice { lower_bound, upper_bound, stride: None }] = &mut subscripts[..] {
        let first = lower_bound.take().unwrap_or_else(|| number(1));
        let last = upper_bound.take().unwrap_or_else(|| number(i32::MAX));
        return Ok(Some(call("array_part", [array, first, last])));
    }
    let mut arguments = vec![array];
    for subscript in subscripts {
        let Subscript::Index { index } = subscript else {
            return Err(Error::unsupported("only a slice of the first dimension is supported"));
        };
        arguments.push(take(index));
    }
    Ok(Some(call("array_subscript", arguments)))
}

pub(crate) fn respell_call(function: &mut ast::Function) -> Option<Expr> {
    let name = last_name(&function.name);
    match &*name {
        "unnest" => {
            arguments(function).for_each(flatten);
            None
        }
        "array_agg" => Some(call("rectangular", [collected(function), string("aggregated")])),
        "json_agg" | "jsonb_agg" => {
            function.name = Ident::new("array_agg").into();
            Some(call(if name == "json_agg" { "json_from_collected" } else { "to_jsonb" }, [collected(function)]))
        }
        _ => SET_RETURNING.contains(&&*name).then(|| call("unnest", [Expr::Function(function.clone())])),
    }
}

fn collected(array_agg: &mut ast::Function) -> Expr {
    super::collectors::respell(array_agg).unwrap_or_else(|| Expr::Function(array_agg.clone()))
}

/// It runs after the factor's arguments have been respelled, and after it has been given an alias.
pub(crate) fn respell_factor(factor: &mut TableFactor) {
    match factor {
        TableFactor::UNNEST { array_exprs, .. } => array_exprs.iter_mut().for_each(flatten),
        TableFactor::Table { name, args: Some(args), alias, .. } if SET_RETURNING.contains(&&*last_name(name)) => {
            let arguments = args.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Some(take(argument)),
                _ => None,
            });
            *factor = TableFactor::UNNEST {
                array_exprs: vec![call(&last_name(name), arguments)],
                alias: alias.take(),
                with_offset: false,
                with_offset_alias: None,
                with_ordinality: false,
            };
        }
        _ => {}
    }
}

/// `unnest` gives the elements of an array, however many dimensions it has.
fn flatten(array: &mut Expr) {
    *array = call("array_flatten", [take(array)]);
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
        _ => return Err(Error::unsupported(format!("{op} ANY and {op} ALL take only an array that is written out"))),
    };
    let any = call("compare_with_any", [take(value), array.clone(), string(tested.to_string())]);
    Ok(if is_all { Expr::UnaryOp { op: UnaryOperator::Not, expr: any.into() } } else { any })
}
