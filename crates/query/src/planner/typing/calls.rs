//! Functions that DataFusion has under PostgreSQL's name, but with another meaning for some arguments.

use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};

use silt_sql::functions::arrays::RECTANGULAR;

/// Before DataFusion's coercion, while the arguments have their own types.
pub(crate) fn adapt(call: ScalarFunction, schema: &DFSchema) -> Expr {
    let is_nested = |argument: &Expr| argument.get_type(schema).is_ok_and(|ty| ty.is_nested());
    if call.name() == "make_array" && call.args.iter().any(is_nested) {
        return RECTANGULAR.call(vec![Expr::ScalarFunction(call)]);
    }
    Expr::ScalarFunction(call)
}
