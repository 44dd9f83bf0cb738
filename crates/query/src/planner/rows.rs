//! Comparisons of rows, spelled out field by field. DataFusion would compare two structs, in which a null is just the
//! smallest value.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};
use itertools::Itertools;
use silt_core::Result;

use super::syntax::binary;

/// Each field of a compared row makes the tree deeper, and is copied.
const MAX_ROW_FIELDS: usize = 32;
const MAX_ROW_BYTES: usize = 16 << 10;

/// `(a, b) > (1, 2)` is `a > 1 OR (a = 1 AND b > 2)`.
pub(super) fn compare(left: &Expr, op: &BinaryOperator, right: &Expr) -> Result<Option<Expr>> {
    use BinaryOperator::*;
    let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) else { return Ok(None) };
    if left.len() != right.len() || !matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
        return Ok(None);
    }
    if left.iter().chain(right).map(|field| field.to_string().len()).sum::<usize>() > MAX_ROW_BYTES
        || left.len() > MAX_ROW_FIELDS
    {
        return Err(super::parse::too_complex());
    }
    let mut pairs = left.iter().zip(right).rev();
    let last = pairs.next().map(|(a, b)| binary(a.clone(), op.clone(), b.clone()));
    Ok(last.map(|last| {
        pairs.fold(last, |rest, (a, b)| {
            let first = |op| binary(a.clone(), op, b.clone());
            match op {
                Eq => binary(first(Eq), And, rest),
                NotEq => binary(first(NotEq), Or, rest),
                Lt | LtEq => binary(first(Lt), Or, binary(first(Eq), And, rest)),
                _ => binary(first(Gt), Or, binary(first(Eq), And, rest)),
            }
        })
    }))
}

/// `(a, b) IN ((1, 2), …)` is `(a = 1 AND b = 2) OR …`, in a tree that a long list does not make deep.
pub(super) fn among(row: &Expr, list: &[Expr], negated: bool) -> Result<Option<Expr>> {
    let matches =
        list.iter().map(|other| compare(row, &BinaryOperator::Eq, other)).collect::<Result<Option<Vec<_>>>>()?;
    let any = matches.and_then(|matches| matches.into_iter().tree_reduce(|a, b| binary(a, BinaryOperator::Or, b)));
    Ok(any.map(|any| if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: any.into() } } else { any }))
}
