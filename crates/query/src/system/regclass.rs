//! The places where a text names a relation. A view is bound to one that a literal names as a `regclass`, as it is to the tables
//! that it reads.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{DataType, Expr, Query, Value};
use silt_core::RelationName;
use silt_core::names::{WrittenName, quoted_in_full, split_names};
use silt_sql::walk::walk_expressions_mut;
use silt_syntax::tree::relation_arguments::{SIZES, is_named, relation_argument};

use super::catalogs::catalog;

/// The operand of a cast to `regclass`, or the [argument](relation_argument) of a call.
pub(crate) fn relation_operand(expr: &mut Expr) -> Option<&mut Expr> {
    match expr {
        Expr::Cast { expr, data_type, .. } if is_regclass(data_type) => Some(expr),
        Expr::Function(call) => relation_argument(call),
        _ => None,
    }
}

/// Calls `meaning` with the name in each literal that is a `regclass`, but for the system's relations. If that gives a relation, the literal gets its full name.
pub fn visit_regclass_names(query: &mut Query, mut meaning: impl FnMut(WrittenName) -> Option<RelationName>) {
    let _ = walk_expressions_mut(query, |expr| {
        // The other functions take a text, which PostgreSQL looks up for each reader too.
        if !matches!(expr, Expr::Function(call) if !SIZES.iter().any(|name| is_named(&call.name, name)))
            && let Some(Expr::Value(literal)) = relation_operand(expr)
            && let Value::SingleQuotedString(text) = &mut literal.value
            && !(text == "-" || text.parse::<i64>().is_ok())
            && let Some(parts) = split_names(text, '.')
            && let Some(meant) = WrittenName::from_parts(&parts).ok().filter(|it| !is_system(it)).and_then(&mut meaning)
        {
            *text = quoted_in_full(&meant);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// The catalogs come before the search path.
fn is_system(written: &WrittenName) -> bool {
    catalog(written.schema.as_deref().unwrap_or("pg_catalog"), &written.name).is_some()
}

fn is_regclass(ty: &DataType) -> bool {
    *ty == DataType::Regclass || matches!(ty, DataType::Custom(name, _) if is_named(name, "regclass"))
}
