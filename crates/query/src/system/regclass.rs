//! The places where a text names a relation. A view is bound to one that a literal names as a `regclass`, as it is to the tables
//! that it reads.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, Query, Value,
};
use silt_core::RelationName;
use silt_core::names::{WrittenName, quoted_in_full, split_names};
use silt_sql::walk::walk_expressions_mut;

use super::catalogs::catalog;

/// The functions whose first argument is a `regclass`.
const SIZES: [&str; 4] = ["pg_relation_size", "pg_table_size", "pg_total_relation_size", "pg_indexes_size"];

/// The argument of a catalog function that is the name or the OID of a relation.
pub(crate) fn relation_argument(call: &mut Function) -> Option<&mut Expr> {
    let FunctionArguments::List(list) = &mut call.args else { return None };
    let is_any = |names: &[&str]| names.iter().any(|name| is_named(&call.name, name));
    let position = if is_any(&SIZES) || is_any(&["pg_get_viewdef", "pg_get_serial_sequence"]) {
        0
    } else if is_any(&["has_table_privilege", "has_any_column_privilege", "has_sequence_privilege"]) {
        list.args.len().checked_sub(2)?
    } else {
        list.args.len().checked_sub(3).filter(|_| is_any(&["has_column_privilege"]))?
    };
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = list.args.get_mut(position)? {
        Some(value)
    } else {
        None
    }
}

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

fn is_named(name: &ObjectName, wanted: &str) -> bool {
    name.0.last().and_then(|part| part.as_ident()).is_some_and(|it| it.value.eq_ignore_ascii_case(wanted))
}
