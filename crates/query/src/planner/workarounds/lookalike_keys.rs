//! Refuses keys of grouping sets that PostgreSQL tells apart otherwise than DataFusion, so that other values would be null.
//!
//! | keys | in PostgreSQL | in DataFusion |
//! |---|---|---|
//! | `k`, `+k` | two | one |
//! | `n`, `n::bigint` of a `BIGINT` | one | two |
//! | `i`, `i::bigint` of an `INT` | `coalesce(i, 0::bigint)` reads the second | it reads the first |

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast;
use silt_core::{Error, Result};
use silt_sql::error::to_datafusion;
use silt_sql::types::PgType;

use crate::planner::dialect::collectors::are_alike;
use crate::planner::tree::syntax::without_plus;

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
