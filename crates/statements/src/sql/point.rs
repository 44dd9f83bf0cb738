//! Recognising an `UPDATE` or `DELETE` that can match only one key, such as `WHERE id = $1 AND n > 0`.
//!
//! Its whole predicate still runs. So it is enough that no *other* key can match, and when in doubt, all can.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, CastKind, Expr};
use silt_core::{ColumnType, KeyHash, Value, key};
use silt_sql::types::declared;
use silt_sql::types::input::unpadded;
use silt_sql::walk::walk_relations;
use silt_txn::table_write::KeySelection;
use silt_txn::values::assign::{is_integer, is_text};
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::syntax;

use super::request::UpdateRequest;

/// The keys whose rows can matter to a request's query.
pub(super) fn keys_read(query: &ast::Query, request: &UpdateRequest<'_>, bindings: &Bindings) -> KeySelection {
    let UpdateRequest { table, others, filter, is_given_rows, .. } = request;
    let mut relations = 0;
    let _ = walk_relations(query, |_| {
        relations += 1;
        ControlFlow::<()>::Continue(())
    });
    // The target and `EXCLUDED`, and no subquery.
    if *is_given_rows && relations == 2 {
        return KeySelection::Only([].into());
    }
    let Some(filter) = filter.as_ref().filter(|_| relations == 1 && others.is_empty()) else {
        return KeySelection::All;
    };
    let value = |&id| required_value(filter, request, table.schema.index_of(id)?, bindings);
    let Some(values) = table.schema.key.iter().map(value).collect::<Option<Vec<_>>>() else { return KeySelection::All };
    let mut key = Vec::new();
    key::encode(values.iter().map(Value::as_datum), &mut key);
    KeySelection::Only([KeyHash::of(&key)].into())
}

fn required_value(filter: &Expr, request: &UpdateRequest<'_>, column: usize, bindings: &Bindings) -> Option<Value> {
    let ty = request.table.schema.columns[column].ty;
    let value = conjuncts(filter).find_map(|condition| match condition {
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            (named_column(left, request) == Some(column) && is_exact(right, ty, bindings)).then_some(right)
        }
        _ => None,
    })?;
    match bindings.literal(value, ty).ok()?? {
        Value::Null => None,
        // In a key, it has no padding.
        Value::Bytes(text) if ty == ColumnType::BPCHAR => Some(Value::Bytes(unpadded(&text).to_vec().into())),
        value => Some(value),
    }
}

/// The conditions that `AND` joins.
pub(super) fn conjuncts(filter: &Expr) -> impl Iterator<Item = &Expr> {
    let mut conditions = vec![filter];
    std::iter::from_fn(move || {
        loop {
            match conditions.pop()? {
                Expr::Nested(inner) => conditions.push(inner),
                Expr::BinaryOp { left, op: BinaryOperator::And, right } => conditions.extend([&**left, right]),
                condition => return Some(condition),
            }
        }
    })
}

/// The index of the target's column that this is, if it is one.
pub(super) fn named_column(expr: &Expr, request: &UpdateRequest<'_>) -> Option<usize> {
    let name = match expr {
        Expr::Identifier(name) => name,
        Expr::CompoundIdentifier(path) if path.len() == 2 && syntax::name(&path[0]) == request.alias => &path[1],
        _ => return None,
    };
    let name = syntax::name(name);
    request.table.schema.visible_columns().iter().position(|column| column.name == name)
}

/// Whether the column is compared with it as it is. As floats, say, several keys could equal one value.
pub(super) fn is_exact(expr: &Expr, ty: ColumnType, bindings: &Bindings) -> bool {
    let is_alike = |other| match other {
        // It equals each `VARCHAR` that differs from it only in trailing spaces.
        ColumnType::BPCHAR => matches!(ty, ColumnType::Char { .. }),
        _ => other == ty || (is_integer(other) && is_integer(ty)) || (is_text(other) && is_text(ty)),
    };
    let is_plain = is_integer(ty) || is_text(ty) || matches!(ty, ColumnType::Uuid | ColumnType::Date);
    let value = match expr {
        Expr::Value(value) => value,
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, data_type, .. } => {
            return ty == ColumnType::Uuid && declared::column_type(data_type).is_ok_and(|cast| cast == ty);
        }
        _ => return false,
    };
    is_plain
        && match &value.value {
            ast::Value::Number(digits, _) => is_integer(ty) && digits.parse::<i64>().is_ok(),
            ast::Value::SingleQuotedString(_) => true,
            _ => literal::as_parameter(expr)
                .and_then(|index| bindings.parameters.get(index))
                .is_some_and(|parameter| parameter.ty.is_none_or(|sent| sent.as_column().is_some_and(is_alike))),
        }
}
