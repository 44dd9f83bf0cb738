//! The types of the strings that `USING` merges. They decide which side a merged column stands for, and show only in a plan.

use std::cell::LazyCell;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, ExprSchema};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, JoinType, LogicalPlan};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Query};
use itertools::Itertools;
use silt_sql::plan_walk::WalkPlan;
use silt_sql::walk::walk_expressions_mut;

use super::nominal::{Nominal, TextType};
use crate::planner::tree::columns::StringType;
use crate::planner::tree::syntax::{MERGED_MARK, WIDER_MARK, arguments, quoted};

/// Two strings of one name that a join equates, left and right.
pub(crate) struct JoinedStrings {
    join_type: JoinType,
    columns: [Column; 2],
    /// `None` if a type is not known.
    types: [Option<TextType>; 2],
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
                pairs.push(JoinedStrings {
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
    let keeps_right = |pair: &JoinedStrings| {
        pair.join_type == JoinType::Inner
            && matches!(
                pair.types.map(Option::flatten),
                [Some(Nominal::Char { max_chars: Some(_) }), Some(Nominal::Char { max_chars: None })]
            )
    };
    // In a chain of joins, the merged column has no length after the first whose sides differ.
    let unlike = strings.iter().rev().filter(|pair| pair.types[0] != pair.types[1]);
    let first = unlike.unique_by(|&pair| &pair.columns[0]).filter(|pair| keeps_right(pair));
    // The syntax tree has only the names, which another join may use for other types.
    let is_sure = |pair: &&JoinedStrings| strings.iter().filter(|it| it.columns == pair.columns).all(keeps_right);
    let spelled = |column: &Column| {
        Some(Expr::CompoundIdentifier(vec![quoted(column.relation.as_ref()?.table()), quoted(&column.name)]))
    };
    first.filter(is_sure).filter_map(|pair| pair.columns.iter().filter_map(spelled).collect_array()).collect()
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
