//! The types of the columns of `UNION`, `INTERSECT`, `EXCEPT` and recursive queries.
//!
//! Until it is analysed, DataFusion gives such a node the types of its first side. Literals, quotients and calls above it are
//! settled before that, so they must be told of the other sides.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, NullEquality, Result, TableReference, not_impl_err};
use datafusion::logical_expr::type_coercion::binary::binary_numeric_coercion;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, Union, cast, lit,
};
use silt_sql::plan_walk::Walk;
use silt_sql::types::NUMERIC;
use silt_syntax::checks::listed;

use super::cells;
use super::targets::{Use, quoted, target, with_quoted_numbers};

/// Gives the set operation that an item of `FROM` or a subquery stands for, if any, the types of all its sides.
pub(crate) fn settle_item(item: LogicalPlan) -> Result<LogicalPlan> {
    // The copies of a `WITH` query are known by the nodes that they share, so none is built again without need.
    let settled = settle(item.clone(), true)?;
    Ok(if settled.transformed { settled.data } else { item })
}

/// Below a union, whatever has a name has already been settled as an item.
fn settle(node: LogicalPlan, is_above_union: bool) -> Result<Transformed<LogicalPlan>> {
    let is_column = |expr: &Expr| expr.clone().unalias().try_as_col().is_some();
    let passes_columns_on = match &node {
        LogicalPlan::Union(_) => {
            let LogicalPlan::Union(union) = node.map_children(|side| settle(side, false))?.data else {
                unreachable!("only its sides have changed")
            };
            let schema = with_common_types(&union.schema, &union.inputs)?;
            let has_changed = schema != *union.schema;
            return Ok(Transformed::new_transformed(
                LogicalPlan::Union(Union { schema: schema.into(), ..union }),
                has_changed,
            ));
        }
        LogicalPlan::Join(Join { null_equality: NullEquality::NullEqualsNull, .. }) => {
            let join = node.map_children(|side| settle(side, false))?.map_data(LogicalPlan::recompute_schema)?;
            return Ok(align_matched(&join.data)?.map_or(join, Transformed::yes));
        }
        LogicalPlan::Values(values) => {
            return Ok(cells::widened(values)?.map_or(Transformed::no(node), Transformed::yes));
        }
        LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => true,
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => is_above_union,
        LogicalPlan::Projection(projection) => is_above_union && projection.expr.iter().all(is_column),
        _ => false,
    };
    if !passes_columns_on {
        return Ok(Transformed::no(node));
    }
    let node = node.map_children(|input| settle(input, is_above_union))?;
    if node.transformed { node.map_data(LogicalPlan::recompute_schema) } else { Ok(node) }
}

pub(super) fn align_union(union: Union, is_stale: &mut bool) -> Result<LogicalPlan> {
    let inputs = align(union.inputs)?;
    let schema = with_common_types(&union.schema, &inputs)?;
    *is_stale |= schema != *union.schema;
    Ok(LogicalPlan::Union(Union { inputs, schema: schema.into() }))
}

/// `INTERSECT` and `EXCEPT` are planned as joins in which nulls match. Returns `None` if there is nothing to cast.
pub(super) fn align_matched(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { null_equality: NullEquality::NullEqualsNull, .. }) = node else {
        return Ok(None);
    };
    let sides = align(vec![Arc::clone(&join.left), Arc::clone(&join.right)])?;
    let (left, right) = (Arc::clone(&sides[0]), Arc::clone(&sides[1]));
    if Arc::ptr_eq(&left, &join.left) && Arc::ptr_eq(&right, &join.right) {
        return Ok(None);
    }
    LogicalPlan::Join(Join { left, right, ..join.clone() }).recompute_schema().map(Some)
}

/// Casts those columns of the sides for which DataFusion would choose badly.
fn align(sides: Vec<Arc<LogicalPlan>>) -> Result<Vec<Arc<LogicalPlan>>> {
    let mut rows: Vec<Vec<Expr>> =
        sides.iter().map(|side| side.schema().columns().into_iter().map(Expr::Column).collect()).collect();
    for index in 0..rows[0].len() {
        let known = known_types(&sides, index)?;
        listed::check_common_type(&known)?;
        for (row, side) in rows.iter_mut().zip(&sides) {
            let ty = side.schema().field(index).data_type();
            if let Some(target) = target(ty, literal_in(side, index), &known, Use::Chosen)?.filter(|it| it != ty) {
                let (table, name) = row[index].qualified_name();
                let value = literal_in(side, index).filter(|_| target.is_list()).map_or(row[index].clone(), lit);
                row[index] = cast(value, target).alias_qualified(table, name);
            }
        }
    }
    let project =
        |(side, row): (Arc<LogicalPlan>, Vec<Expr>)| match row.iter().all(|expr| matches!(expr, Expr::Column(_))) {
            true => Ok(side),
            false => LogicalPlanBuilder::from(side).project(row)?.build().map(Arc::new),
        };
    sides.into_iter().zip(rows).map(project).collect()
}

/// The types of one column in the sides that have more than a quoted literal for it.
fn known_types(sides: &[Arc<LogicalPlan>], index: usize) -> Result<Vec<DataType>> {
    let typed = sides.iter().filter(|side| literal_in(side, index).is_none());
    let known = typed.map(|side| side.schema().field(index).data_type().clone()).collect();
    with_quoted_numbers(known, sides.iter().filter_map(|side| literal_in(side, index)))
}

pub(super) fn literal_in(side: &LogicalPlan, index: usize) -> Option<&str> {
    match side {
        LogicalPlan::Projection(projection) => quoted(unaliased(&projection.expr[index])),
        // The planning of `INTERSECT` and `EXCEPT` adds these.
        LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::SubqueryAlias(_) => literal_in(side.inputs()[0], index),
        _ => None,
    }
}

fn unaliased(expr: &Expr) -> &Expr {
    if let Expr::Alias(alias) = expr { unaliased(&alias.expr) } else { expr }
}

fn with_common_types(union: &DFSchema, sides: &[Arc<LogicalPlan>]) -> Result<DFSchema> {
    let field = |(index, (table, field)): (usize, (Option<&TableReference>, &Arc<Field>))| {
        let known = known_types(sides, index)?;
        let mut types = Vec::new();
        for side in sides {
            let ty = side.schema().field(index).data_type();
            let ty = target(ty, literal_in(side, index), &known, Use::Chosen)?.unwrap_or_else(|| ty.clone());
            types.extend((!ty.is_null()).then_some(ty));
        }
        let common = types.into_iter().map(Some).reduce(|common, ty| match common == ty {
            true => common,
            false => binary_numeric_coercion(&common?, &ty?),
        });
        let is_nullable = sides.iter().any(|side| side.schema().field(index).is_nullable());
        let field = Field::clone(field).with_data_type(common.flatten().unwrap_or_else(|| field.data_type().clone()));
        Ok((table.cloned(), Arc::new(field.with_nullable(is_nullable))))
    };
    DFSchema::new_with_metadata(union.iter().enumerate().map(field).collect::<Result<_>>()?, union.metadata().clone())
}

/// DataFusion casts the recursive term to the types of the first term, whatever that loses. A cast that the query itself wrote
/// is inside a `named_cast`, so a bare one here is DataFusion's.
pub(super) fn check_rounds(query: &RecursiveQuery) -> Result<()> {
    for (index, first) in query.static_term.schema().fields().iter().enumerate() {
        let later = match super::keys::unmarked_term(&query.recursive_term) {
            LogicalPlan::Projection(projection) => match unaliased(&projection.expr[index]) {
                Expr::Cast(cast) => cast.expr.get_type(projection.input.schema())?,
                other => other.get_type(projection.input.schema())?,
            },
            term => term.schema().field(index).data_type().clone(),
        };
        if is_lossy(&later, first.data_type()) {
            return not_impl_err!(
                "column {} of a recursive query does not fit the type that its first term gives it: \
                 cast it there to a wider type, such as NUMERIC or INTERVAL",
                index + 1
            );
        }
    }
    Ok(())
}

/// Whether a cast can change a value without failing.
fn is_lossy(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (List(from), List(to)) => is_lossy(from.data_type(), to.data_type()),
        (Struct(from), Struct(to)) => from.iter().zip(to).any(|(from, to)| is_lossy(from.data_type(), to.data_type())),
        (Decimal128(_, from), Decimal128(_, to)) => from > to,
        (Decimal128(_, scale), to) => *scale > 0 && to.is_integer(),
        (from, Null) => !from.is_null(),
        (Float64, Float32) | (Timestamp(..), Date32) | (Interval(_), Duration(_)) => true,
        (Float32 | Float64, to) => to.is_integer() || to.is_decimal() || *to == NUMERIC,
        _ => false,
    }
}
