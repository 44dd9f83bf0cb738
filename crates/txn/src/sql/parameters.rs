//! Finding where a statement's parameters stand, which gives them their types.

use datafusion::sql::sqlparser::ast::{self, Expr};
use silt_core::Column;
use silt_sql::types::PgType;

use crate::overlay::Substitute;
use crate::values::literal;

/// Where a statement's parameters stand: straight in a column, or somewhere in a query that it would run.
#[derive(Default)]
pub(super) struct ParameterPlaces {
    pub parameters: Vec<(usize, PgType)>,
    pub queries: Vec<ast::Query>,
    pub substitutes: Vec<Substitute>,
}

impl ParameterPlaces {
    /// Notes the expression if it is just a parameter.
    pub fn take(&mut self, expr: &Expr, column: &Column) -> bool {
        let index = literal::as_parameter(expr);
        self.parameters.extend(index.map(|index| (index, column.ty.into())));
        index.is_some()
    }
}
