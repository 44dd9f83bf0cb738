//! A literal such as `'t'::regclass` names a relation, so a view is bound to that as it is to the tables that it reads.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{DataType, Expr, Query, Value};
use silt_core::RelationName;
use silt_core::names::{WrittenName, quoted_in_full, split_names};
use silt_sql::walk::walk_expressions_mut;

/// Calls `meaning` with the name in each such literal. If that gives a relation, the literal gets its full name.
pub fn visit_regclass_names(query: &mut Query, mut meaning: impl FnMut(WrittenName) -> Option<RelationName>) {
    let _ = walk_expressions_mut(query, |expr| {
        if let Expr::Cast { expr: literal, data_type, .. } = expr
            && is_regclass(data_type)
            && let Expr::Value(literal) = &mut **literal
            && let Value::SingleQuotedString(text) = &mut literal.value
            && let Some(parts) = split_names(text, '.')
            && let Some(meant) = WrittenName::from_parts(&parts).ok().and_then(&mut meaning)
        {
            *text = quoted_in_full(&meant);
        }
        ControlFlow::<()>::Continue(())
    });
}

fn is_regclass(ty: &DataType) -> bool {
    match ty {
        DataType::Custom(name, _) => {
            name.0.last().and_then(|part| part.as_ident()).is_some_and(|it| it.value.eq_ignore_ascii_case("regclass"))
        }
        _ => *ty == DataType::Regclass,
    }
}
