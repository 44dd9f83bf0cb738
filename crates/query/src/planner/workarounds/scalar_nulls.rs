//! A scalar subquery is null if it has no row. DataFusion says that it cannot be null if its column cannot.
//!
//! The passes that unnest subqueries would believe it, and match such a value with `=` or leave out a test for null. So the
//! plan is corrected before they run.
//!
//! The tests of a subquery with no row, in `correlated.slt`, show when this can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery, lit, when};

use super::correlated::{self, Unnester};

/// Whether it is said never to be null, although it may have no row.
pub(crate) fn hides_null(query: &Subquery) -> bool {
    let mut rows = &*query.subquery;
    while let LogicalPlan::Projection(projection) = rows {
        rows = &projection.input;
    }
    let has_a_row = matches!(rows, LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty());
    !has_a_row && query.subquery.schema().fields().iter().any(|field| !field.is_nullable())
}

/// The same value, in a form that may be null. A correlated subquery gets such a form when it is recast or unnested.
pub(crate) fn admit_null(query: Subquery, schema: &DFSchema, unnester: Unnester) -> Result<Expr> {
    let is_correlated = !query.outer_ref_columns.is_empty();
    match Expr::ScalarSubquery(query) {
        value if !is_correlated => when(lit(true), value).end(),
        value if unnester == Unnester::DataFusion => correlated::recast(value, schema, false),
        value => Ok(value),
    }
}

/// A reference keeps what was said of its column when it was planned. That column may be such a subquery's.
pub(crate) fn outer_reference(field: &Field, column: Column) -> Expr {
    Expr::OuterReferenceColumn(Arc::new(field.clone().with_nullable(true)), column)
}
