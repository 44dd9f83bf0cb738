//! The arguments of catalog functions that name a relation.

use datafusion::sql::sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName};

/// The functions whose first argument is a `regclass`.
pub const SIZES: [&str; 4] = ["pg_relation_size", "pg_table_size", "pg_total_relation_size", "pg_indexes_size"];

/// The argument of a catalog function that is the name or the OID of a relation.
pub fn relation_argument(call: &mut Function) -> Option<&mut Expr> {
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

pub fn is_named(name: &ObjectName, wanted: &str) -> bool {
    name.0.last().and_then(|part| part.as_ident()).is_some_and(|it| it.value.eq_ignore_ascii_case(wanted))
}
