//! The types of the strings that `USING` merges. They decide which side a merged column stands for, and show only in a plan.

use std::cell::LazyCell;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, ExprSchema};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, Distinct, JoinType, LogicalPlan};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Query};
use itertools::Itertools;
use silt_core::{Error, Result};
use silt_sql::functions::casts::NAMED_CAST;
use silt_sql::plan_walk::WalkPlan;
use silt_sql::walk::walk_expressions_mut;
use silt_syntax::tree::columns::StringType;
use silt_syntax::tree::syntax::{MERGED_MARK, WIDER_MARK, arguments, quoted};

use super::nominal::{Nominal, TextType};

/// Two strings of one name that a join equates, left and right.
pub(crate) struct JoinedStrings {
    join_type: JoinType,
    columns: [Column; 2],
    /// `None` if a type is not known.
    types: [Option<TextType>; 2],
    /// Whether either is a `CHAR(n)` whose length PostgreSQL may have dropped.
    has_unsure_length: bool,
    /// The first table of its chain of joins, which tells that from a chain with the same aliases.
    chain: *const LogicalPlan,
}

/// Lists those of each join before those of its sides. Arrow's types do not tell strings apart, so `types_of` gives the type of
/// each column of a plan.
pub(crate) fn joined_strings(
    plan: &LogicalPlan,
    types_of: impl Fn(&LogicalPlan) -> Vec<TextType>,
) -> Vec<JoinedStrings> {
    let mut pairs = Vec::new();
    let _ = plan.apply_throughout(|node| {
        let LogicalPlan::Join(join) = node else { return Ok(TreeNodeRecursion::Continue) };
        let types = LazyCell::new(|| types_of(node));
        let is_string = |column: &&Column| join.schema.data_type(column).is_ok_and(DataType::is_string);
        for columns in join.filter.iter().flat_map(split_conjunction).map(logical::Expr::column_refs) {
            if columns.iter().all(is_string)
                && columns.iter().map(|column| &column.name).all_equal()
                && let Some(places) =
                    columns.iter().filter_map(|it| join.schema.maybe_index_of_column(it)).sorted().collect_array()
            {
                let is_unsure = |&place: &usize| {
                    matches!(types.get(place), Some(Some(Nominal::Char { max_chars: Some(_) })))
                        && !is_declared(node, place)
                };
                pairs.push(JoinedStrings {
                    chain: first_table(node),
                    has_unsure_length: places.iter().any(is_unsure),
                    join_type: join.join_type,
                    columns: places.map(|place| Column::from(join.schema.qualified_field(place))),
                    types: places.map(|place| types.get(place).copied()),
                });
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    pairs
}

fn first_table(plan: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Join(join) = plan { first_table(&join.left) } else { plan }
}

/// Whether a column of the plan is a table's column or a cast, passed on as it is.
fn is_declared(plan: &LogicalPlan, index: usize) -> bool {
    let passed_on = |column: &Column| {
        plan.inputs()
            .into_iter()
            .any(|input| input.schema().maybe_index_of_column(column).is_some_and(|at| is_declared(input, at)))
    };
    let is_plain = |value: &logical::Expr| match value.clone().unalias() {
        logical::Expr::Column(column) => passed_on(&column),
        other => matches!(other, logical::Expr::ScalarFunction(call) if call.func == *NAMED_CAST),
    };
    match plan {
        LogicalPlan::TableScan(_) => true,
        LogicalPlan::Projection(items) => is_plain(&items.expr[index]),
        LogicalPlan::Distinct(Distinct::On(on)) => is_plain(&on.select_expr[index]),
        LogicalPlan::Values(values) => values.values.iter().all(|row| is_plain(&row[index])),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            plan.inputs().into_iter().all(|it| is_declared(it, index))
        }
        LogicalPlan::Unnest(_) => false,
        _ => passed_on(&Column::from(plan.schema().qualified_field(index))),
    }
}

/// Refuses an inner join whose merged `CHAR` could be taken from the wrong side, and so have other trailing spaces. `is_merged` says
/// whether the query may merge the columns of a name.
pub(crate) fn refuse_unsure_sides(strings: &[JoinedStrings], is_merged: impl Fn(&str) -> bool) -> Result<()> {
    let is_of_chars = |pair: &&JoinedStrings| {
        pair.join_type == JoinType::Inner && pair.types.iter().all(|ty| matches!(ty, Some(Some(Nominal::Char { .. }))))
    };
    let merged = strings.iter().filter(is_of_chars).filter(|pair| is_merged(&pair.columns[0].name));
    // In a chain of joins, each has the first table's column on its left.
    for ((_, column), chain) in merged.into_group_map_by(|pair| (pair.chain, &pair.columns[0])) {
        let has_unsure_side =
            chain.iter().any(|it| it.has_unsure_length) && chain.iter().any(|it| it.types[0] != it.types[1]);
        // The syntax tree has only the names, which another join may use for other types.
        let has_namesake =
            |pair: &&JoinedStrings| strings.iter().any(|it| it.columns == pair.columns && !keeps_right(it));
        if has_unsure_side || chain.iter().any(|pair| keeps_right(pair) && has_namesake(pair)) {
            return Err(unsure_side(&column.name));
        }
    }
    Ok(())
}

fn unsure_side(column: &str) -> Error {
    Error::unsupported(format!("USING cannot merge \"{column}\" here, since its sides are CHARs of different lengths"))
        .with_hint("Join with ON, or cast both sides to one type.")
}

fn keeps_right(pair: &JoinedStrings) -> bool {
    pair.join_type == JoinType::Inner
        && matches!(
            pair.types.map(Option::flatten),
            [Some(Nominal::Char { max_chars: Some(_) }), Some(Nominal::Char { max_chars: None })]
        )
}

/// The types, left and right, of those that right joins equate.
pub(crate) fn types_in_right_joins(strings: &[JoinedStrings]) -> Vec<[Option<StringType>; 2]> {
    let without_length = |ty: Option<TextType>| match ty? {
        None => Some(StringType::Text),
        Some(Nominal::Varchar { .. }) => Some(StringType::Varchar),
        Some(Nominal::Char { .. }) => Some(StringType::Char),
        Some(_) => None,
    };
    strings.iter().filter(|pair| pair.join_type == JoinType::Right).map(|pair| pair.types.map(without_length)).collect()
}

/// The columns of each inner join that merges a `CHAR(n)` with a `BPCHAR` on its right. PostgreSQL keeps the `BPCHAR`, which
/// needs no cast, and the two may differ in their trailing spaces.
pub(crate) fn with_right_side_kept(strings: &[JoinedStrings]) -> Vec<[Expr; 2]> {
    // In a chain of joins, the merged column has no length after the first whose sides differ.
    let unlike = strings.iter().rev().filter(|pair| pair.types[0] != pair.types[1]);
    let first = unlike.unique_by(|&pair| (pair.chain, &pair.columns[0])).filter(|pair| keeps_right(pair));
    let spelled = |column: &Column| {
        Some(Expr::CompoundIdentifier(vec![quoted(column.relation.as_ref()?.table()), quoted(&column.name)]))
    };
    first.filter_map(|pair| pair.columns.iter().filter_map(spelled).collect_array()).collect()
}

/// Makes each column that is merged of one of these pairs stand for the right one.
pub(crate) fn keep_right_sides(query: &mut Query, pairs: &[[Expr; 2]]) {
    fn sides_of(merged: &mut Expr) -> Option<[&mut Expr; 2]> {
        let Expr::Nested(marked) = merged else { return None };
        let Expr::BinaryOp { left, op: BinaryOperator::Custom(mark), .. } = &mut **marked else { return None };
        let Expr::Function(call) = &mut **left else { return None };
        arguments(call).collect_array().filter(|_| [WIDER_MARK, MERGED_MARK].contains(&mark.as_str()))
    }
    fn kept_side(merged: &mut Expr) -> Expr {
        sides_of(merged).map(|[kept, _]| kept_side(kept)).unwrap_or_else(|| merged.clone())
    }
    if pairs.is_empty() {
        return;
    }
    let _ = walk_expressions_mut(query, |expr| {
        if let Some([left, right]) = sides_of(expr)
            && pairs.contains(&[kept_side(left), kept_side(right)])
        {
            std::mem::swap(left, right);
        }
        ControlFlow::<()>::Continue(())
    });
}
