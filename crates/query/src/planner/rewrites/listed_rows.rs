//! A long `(a, b) IN ((1, 2), …)`, as a semi join to those rows. As it is spelled out, each row would be tried against each pair.
//!
//! `NOT IN` is an anti join, if no column can be null.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::{Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Operator, TableScan, Values,
};
use itertools::Itertools;

const MIN_ROWS: usize = 32;
/// The scan still prunes by a list of up to this many, or looks its keys up. A longer one would be slow to carry through the optimiser.
const MAX_ROWS_FOR_SCAN: usize = 1024;

/// Some columns, and rows of a literal for each.
struct ListOfRows<'a> {
    columns: Vec<&'a Column>,
    rows: Vec<Vec<Expr>>,
}

/// The same rows, if the filter of a scan has such a list.
pub(super) fn as_join<'a>(filter: &'a Filter) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::TableScan(scan) = &*filter.input else { return Ok(None) };
    let (schema, tests) = (&scan.projected_schema, split_conjunction(&filter.predicate));
    let as_list = |test: &'a Expr| match test {
        Expr::Not(any) => {
            let has_no_nulls = |listed: &ListOfRows| {
                listed.columns.iter().all(|&it| Expr::Column(it.clone()).nullable(schema).is_ok_and(|is| !is))
            };
            Some((test, ListOfRows::of(any, schema).filter(has_no_nulls)?, JoinType::LeftAnti))
        }
        any => Some((test, ListOfRows::of(any, schema)?, JoinType::LeftSemi)),
    };
    let Some((joined, listed, kind)) = tests.iter().copied().find_map(as_list) else { return Ok(None) };

    let is_dropped =
        |test: &Expr| (kind == JoinType::LeftAnti || listed.rows.len() > MAX_ROWS_FOR_SCAN) && test == joined;
    let filters = scan.filters.iter().filter(|test| !is_dropped(test)).cloned().collect();
    let mut rows = LogicalPlan::TableScan(TableScan { filters, ..scan.clone() });
    if let Some(rest) = conjunction(tests.into_iter().filter(|test| *test != joined).cloned()) {
        rows = LogicalPlan::Filter(Filter::try_new(rest, rows.into())?);
    }
    let field = |(index, value): (usize, &Expr)| {
        Ok(Field::new(format!("listed field {index}"), value.get_type(schema)?, false))
    };
    let fields = listed.rows[0].iter().enumerate().map(field).collect::<Result<Vec<_>>>()?;
    let list = DFSchema::from_unqualified_fields(fields.into(), HashMap::new())?;
    let on = listed
        .columns
        .into_iter()
        .zip(list.columns())
        .map(|(own, listed)| (own.clone().into(), listed.into()))
        .collect();
    let list = Arc::new(LogicalPlan::Values(Values { schema: list.into(), values: listed.rows }));
    let join =
        Join::try_new(rows.into(), list, on, None, kind, JoinConstraint::On, NullEquality::NullEqualsNothing, false);
    join.map(LogicalPlan::Join).map(Some)
}

impl<'a> ListOfRows<'a> {
    /// Reads `(a = 1 AND b = 2) OR …`, if each of many rows has the same two or more columns.
    fn of(any: &'a Expr, schema: &DFSchema) -> Option<Self> {
        let field = |test: &'a Expr| {
            let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return None };
            let (column, value) = (left.try_as_col()?, right.as_literal().filter(|value| !value.is_null())?);
            // A join tells the zeros of floats apart by rules of its own.
            let ty = left.get_type(schema).ok().filter(|ty| !ty.is_floating() && !ty.is_nested())?;
            (ty == value.data_type()).then(|| (column, Expr::clone(right)))
        };
        let rows = Some(split_binary(any, Operator::Or)).filter(|rows| rows.len() >= MIN_ROWS)?;
        let rows = rows
            .into_iter()
            .map(|row| split_conjunction(row).into_iter().map(field).collect::<Option<(Vec<_>, Vec<_>)>>());
        let (columns, rows) = rows.collect::<Option<(Vec<_>, Vec<_>)>>()?;
        let columns = columns.into_iter().all_equal_value().ok()?;
        (columns.len() > 1 && columns.iter().all_unique()).then_some(Self { columns, rows })
    }
}
