//! Refuses keys of grouping sets that PostgreSQL tells apart otherwise than DataFusion, so that other values would be null.
//!
//! | keys | in PostgreSQL | in DataFusion |
//! |---|---|---|
//! | `k`, `+k` | two | one |
//! | `n`, `n::bigint` of a `BIGINT` | one | two |
//! | `i`, `i::bigint` of an `INT` | `coalesce(i, 0::bigint)` reads the second | it reads the first |
//! | `k`, `k IS NULL` | `+k IS NULL` reads the first, and `k::int IS NULL` the second | the reverse |

use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use silt_core::{Error, Result};
use silt_sql::error::to_datafusion;
use silt_sql::types::PgType;
use silt_sql::walk::{Tree, walk_expressions, walk_expressions_mut};
use silt_syntax::dialect::collectors::are_alike;
use silt_syntax::tree::outlines::shape_of;
use silt_syntax::tree::syntax::{POSITIVE_MARK, arguments, last_name, take, without_plus};

fn refusal() -> Error {
    Error::unsupported(
        "two keys of grouping sets cannot differ only in a plus sign, or a cast to the same kind of type",
    )
    .with_hint("Compute one of them in a subquery.")
}

/// DataFusion drops a plus sign, so this looks at the syntax.
pub(super) fn refuse_signs(keys: &[ast::Expr]) -> Result<()> {
    let unsigned = Vec::from_iter(keys.iter().cloned().map(without_plus));
    for (key, bare) in keys.iter().zip(&unsigned).filter(|(key, bare)| key != bare) {
        if keys.iter().zip(&unsigned).any(|(other, other_bare)| are_alike(bare, other_bare) && !are_alike(key, other)) {
            return Err(refusal());
        }
    }
    Ok(())
}

/// If one key is computed from another, a value may be read from either. That must not hang on a plus sign or a cast.
pub(super) fn refuse_near_copies(select: &ast::Select, values: &impl Tree) -> Result<()> {
    let ast::GroupByExpr::Expressions(elements, _) = &select.group_by else { return Ok(()) };
    let [ast::Expr::GroupingSets(sets)] = &elements[..] else { return Ok(()) };
    let keys = sets.iter().flatten().unique().map(|key| unwrapped(shape_of(key.clone()))).collect_vec();
    let bare_keys = keys.iter().cloned().map(bare).collect_vec();
    let stop_if = |is_found| if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    for (key, bare_key) in keys.iter().zip(&bare_keys) {
        let is_inner_key = |part: &ast::Expr| part != bare_key && bare_keys.contains(part);
        let is_near_copy = |part: &ast::Expr| {
            let shape = (discriminant(part) == discriminant(key)).then(|| shape_of(part.clone()));
            shape.is_some_and(|shape| unwrapped(shape.clone()) != *key && bare(shape) == *bare_key)
        };
        if walk_expressions(bare_key, |part| stop_if(is_inner_key(part))).is_break()
            && walk_expressions(values, |part| stop_if(is_near_copy(part))).is_break()
        {
            let message = "a value cannot differ from a computed key of grouping sets only in a plus sign or a cast";
            return Err(Error::unsupported(message).with_hint("Compute one of them in a subquery."));
        }
    }
    Ok(())
}

/// The value inside any plus signs and casts around it.
fn unwrapped(mut value: ast::Expr) -> ast::Expr {
    let inner = match &mut value {
        ast::Expr::Cast { expr, .. } | ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr } => Some(take(expr)),
        ast::Expr::BinaryOp { left, op: ast::BinaryOperator::Custom(mark), .. } if mark == POSITIVE_MARK => {
            Some(take(left))
        }
        ast::Expr::Function(call) if last_name(&call.name) == "named_cast" => arguments(call).next().map(take),
        _ => None,
    };
    inner.map_or(value, unwrapped)
}

fn bare(mut value: ast::Expr) -> ast::Expr {
    let _ = walk_expressions_mut(&mut value, |part| {
        *part = unwrapped(take(part));
        ControlFlow::<()>::Continue(())
    });
    value
}

pub(super) fn refuse_casts(totals: &Aggregate) -> datafusion::common::Result<()> {
    let [Expr::GroupingSet(_)] = &totals.group_expr[..] else { return Ok(()) };
    let (schema, mut spellings) = (totals.input.schema(), HashMap::new());
    for key in grouping_set_to_exprlist(&totals.group_expr)?.into_iter().map(unmarked) {
        let value = uncast(key, false);
        if is_same_kind(&value.get_type(schema)?, &key.get_type(schema)?)
            && *spellings.entry(value).or_insert(key) != key
        {
            return Err(to_datafusion(refusal()));
        }
    }
    Ok(())
}

/// A key that two items share has [a number](super::grouping) to tell them apart.
fn unmarked(key: &Expr) -> &Expr {
    match key {
        Expr::ScalarFunction(call)
            if let ("named_cast", [value, Expr::Literal(mark, _)]) = (call.name(), &call.args[..])
                && mark.data_type().is_integer() =>
        {
            value
        }
        _ => key,
    }
}

/// Inside a `named_cast`, a cast to a string with a length is spelled with `left` and `rtrim`.
fn uncast(key: &Expr, is_named: bool) -> &Expr {
    match key {
        Expr::Cast(cast) => uncast(&cast.expr, false),
        Expr::ScalarFunction(call) if let Some(value) = call.args.first() => match call.name() {
            "named_cast" => uncast(value, true),
            "left" | "rtrim" if is_named => uncast(value, true),
            "numeric" | "jsonb" => uncast(value, false),
            _ => key,
        },
        _ => key,
    }
}

/// Whether PostgreSQL may drop a cast between these types, or add one by itself.
fn is_same_kind(from: &DataType, to: &DataType) -> bool {
    let is_number = |ty: &DataType| ty.is_numeric() || PgType::of(ty).name() == "numeric";
    PgType::of(from) == PgType::of(to)
        || (is_number(from) && is_number(to))
        || PgType::of(to).keeps_more_than(PgType::of(from))
}
