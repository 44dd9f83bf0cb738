//! Recognising an `UPDATE` or `DELETE` that can match only one key, such as `WHERE id = $1 AND n > 0`.
//!
//! Its whole predicate still runs. So it is enough that no *other* key can match, and when in doubt, all can.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use silt_core::{Column, ColumnType, KeyHash, Value, key};
use silt_sql::types::input::unpadded;
use silt_sql::walk::walk_relations;
use silt_txn::table_write::KeySelection;
use silt_txn::values::assign::{is_integer, is_text};
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::syntax;

use super::request::UpdateRequest;

/// The keys whose rows can matter to a request's query.
pub(super) fn keys_read(query: &ast::Query, request: &UpdateRequest<'_>, bindings: &Bindings) -> KeySelection {
    let UpdateRequest { table, alias, others, filter, is_given_rows, .. } = request;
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
    let value = |&id| required_value(filter, alias, table.schema.column(id)?, bindings);
    let Some(values) = table.schema.key.iter().map(value).collect::<Option<Vec<_>>>() else { return KeySelection::All };
    let mut key = Vec::new();
    key::encode(values.iter().map(Value::as_datum), &mut key);
    KeySelection::Only([KeyHash::of(&key)].into())
}

fn required_value(filter: &Expr, alias: &str, column: &Column, bindings: &Bindings) -> Option<Value> {
    let is_column = |expr: &Expr| match expr {
        Expr::Identifier(name) => syntax::name(name) == column.name,
        Expr::CompoundIdentifier(path) => path.iter().map(syntax::name).eq([alias, &column.name]),
        _ => false,
    };
    let mut conditions = vec![filter];
    while let Some(condition) = conditions.pop() {
        match condition {
            Expr::Nested(inner) => conditions.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => conditions.extend([&**left, right]),
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                if is_column(left) && is_exact(right, column.ty, bindings) =>
            {
                return match bindings.literal(right, column.ty).ok()?? {
                    Value::Null => None,
                    // In a key, it has no padding.
                    Value::Bytes(text) if column.ty == ColumnType::BPCHAR => {
                        Some(Value::Bytes(unpadded(&text).to_vec().into()))
                    }
                    value => Some(value),
                };
            }
            _ => {}
        }
    }
    None
}

/// Whether the column is compared with it as it is. As floats, say, several keys could equal one value.
fn is_exact(expr: &Expr, ty: ColumnType, bindings: &Bindings) -> bool {
    let is_alike = |other| match other {
        // It equals each `VARCHAR` that differs from it only in trailing spaces.
        ColumnType::BPCHAR => matches!(ty, ColumnType::Char { .. }),
        _ => other == ty || (is_integer(other) && is_integer(ty)) || (is_text(other) && is_text(ty)),
    };
    let is_plain = is_integer(ty) || is_text(ty) || matches!(ty, ColumnType::Uuid | ColumnType::Date);
    let Expr::Value(value) = expr else { return false };
    is_plain
        && match &value.value {
            ast::Value::Number(digits, _) => is_integer(ty) && digits.parse::<i64>().is_ok(),
            ast::Value::SingleQuotedString(_) => true,
            _ => literal::as_parameter(expr)
                .and_then(|index| bindings.parameters.get(index))
                .is_some_and(|parameter| parameter.ty.is_none_or(|sent| sent.as_column().is_some_and(is_alike))),
        }
}
