//! How large an expression becomes once the optimiser has written out its operands.
//!
//! The simplifier turns `coalesce(a, b)` into a `CASE` that has `a` twice, so forty nested calls would have it a trillion
//! times. It does that in one step which nothing can stop, so the size is worked out first, in linear time. The usual kinds of
//! nesting are then hidden from it, by the planner's `workarounds::copies`, and the rest are refused.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use silt_sql::deep_subqueries::checked_nodes;
use silt_sql::error::to_datafusion;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::walk::{Tree, walk, walk_expressions};

use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{integer_in, last_name, name_of};

/// A plan's expressions may grow to this many times their size, and by this many nodes besides.
const MAX_GROWTH: u64 = 8;
const SPARE_NODES: u64 = 100_000;
/// A long literal counts as one node for each this many bytes.
const NODE_BYTES: u64 = 100;
/// An operand is not copied again once copies have added more nodes to it than this.
const MAX_ADDED_NODES: u64 = 50;
/// A condition is not moved if that would add more nodes to it than this.
const MAX_MOVED_NODES: u64 = 500;
/// DataFusion would check this many nodes in 25 levels of small subqueries.
const MAX_CHECKED_NODES: u64 = 1 << 28;
/// This many take about five seconds.
const MAX_PARTITION_CALLS: usize = 200;

/// Refuses a plan whose expressions would grow too much.
pub fn check(plan: &LogicalPlan) -> Result<()> {
    let (mut before, mut after) = (0_u64, 0_u64);
    plan.apply_throughout(|node| {
        let schema = LazyCell::new(|| merge_schema(&node.inputs()));
        node.apply_exprs(|root| {
            before += plain_size(root);
            after = after.saturating_add(size(root, &|expr, position| copies(expr, position, &|| &schema), &|_| 1));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    check_sizes(before, after)
}

pub fn has_grown(operand: &Expr, schema: &DFSchema) -> bool {
    size(operand, &|expr, position| copies(expr, position, &|| schema), &|_| 1) > plain_size(operand) + MAX_ADDED_NODES
}

/// As [`check`], for an expression that is simplified on its own.
pub fn check_expression(root: &Expr) -> Result<()> {
    let schema = DFSchema::empty();
    check_sizes(plain_size(root), size(root, &|expr, position| copies(expr, position, &|| &schema), &|_| 1))
}

/// Refuses calls that are nested too deeply under other names than their own. DataFusion gives each such call an alias that spells out
/// its arguments, aliases and all, while it builds the plan.
pub fn check_aliases(query: &ast::Query, is_alias: impl Fn(&str) -> bool) -> Result<()> {
    struct AliasCounter<F> {
        is_alias: F,
        /// How often the text of each open expression is there.
        open: Vec<u64>,
        before: u64,
        after: u64,
    }

    impl<F: Fn(&str) -> bool> ast::Visitor for AliasCounter<F> {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
            let copies = self.open.last().copied().unwrap_or(1);
            let weight = weight_of(expr);
            self.before += weight;
            self.after = self.after.saturating_add(copies.saturating_mul(weight));
            let doubles = matches!(expr, ast::Expr::Function(call) if (self.is_alias)(&last_name(&call.name)));
            self.open.push(copies.saturating_mul(1 + u64::from(doubles)));
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
            self.open.pop();
            ControlFlow::Continue(())
        }
    }

    let mut sizes = AliasCounter { is_alias, open: Vec::new(), before: 0, after: 0 };
    let _ = walk(query, &mut sizes);
    check_sizes(sizes.before, sizes.after)
}

/// Refuses a `GROUP BY` or a `HAVING` that names large items of its select list too often. DataFusion copies an item for each
/// mention of its alias or its position.
pub fn check_named_items(query: &ast::Query) -> Result<()> {
    #[derive(Default)]
    struct CopyCounter {
        before: u64,
        after: u64,
    }

    impl ast::Visitor for CopyCounter {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
            self.before += weight_of(expr);
            ControlFlow::Continue(())
        }

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
            self.after = self.after.saturating_add(copied_size(select));
            ControlFlow::Continue(())
        }
    }

    let mut sizes = CopyCounter::default();
    let _ = walk(query, &mut sizes);
    check_sizes(sizes.before, sizes.after)
}

fn copied_size(select: &ast::Select) -> u64 {
    let keys = if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
    let positions = keys.iter().filter_map(integer_in).counts();
    let mut mentions = HashMap::<String, usize>::new();
    for clause in keys.iter().chain(&select.having).chain(&select.qualify) {
        each_name(clause, |name| *mentions.entry(name).or_default() += 1);
    }
    // A name that the select list reads is a column's, which an alias does not hide.
    each_name(&select.projection, |name| _ = mentions.remove(&name));
    // After a wildcard, any position may mean any item.
    let has_wildcard = select.projection.iter().any(|item| names::of_item(item).is_none());
    let all_positions = has_wildcard.then(|| positions.values().max().copied().unwrap_or(0));
    let mut size = 0_u64;
    for (position, item) in (1..).zip(&select.projection) {
        let by_position = all_positions.or(positions.get(&position).copied());
        let by_alias = names::of_item(item).and_then(|name| mentions.get(&name).copied());
        let copies = (by_position.unwrap_or(0) + by_alias.unwrap_or(0)) as u64;
        if copies > 0 {
            let _ = walk_expressions(item, |expr| {
                size = size.saturating_add(copies * weight_of(expr));
                ControlFlow::<()>::Continue(())
            });
        }
    }
    size
}

fn each_name(tree: &impl Tree, mut look: impl FnMut(String)) {
    let _ = walk_expressions(tree, |expr| {
        if let ast::Expr::Identifier(name) = expr {
            look(name_of(name));
        }
        ControlFlow::<()>::Continue(())
    });
}

fn weight_of(expr: &ast::Expr) -> u64 {
    if let ast::Expr::Value(value) = expr { 1 + value.to_string().len() as u64 / NODE_BYTES } else { 1 }
}

/// Refuses subqueries that are nested absurdly [deep](silt_sql::deep_subqueries).
pub fn check_subqueries(plan: &LogicalPlan) -> Result<()> {
    if checked_nodes(plan)? > MAX_CHECKED_NODES { Err(to_datafusion(too_complex())) } else { Ok(()) }
}

/// Refuses a window with too many aggregates of whole partitions. DataFusion takes each for one more order of the rows, and compares
/// all those with each other whenever it adds one. It cannot be stopped meanwhile.
pub fn check_windows(plan: &LogicalPlan) -> Result<()> {
    let is_of_partition = |call: &&Expr| {
        let call = if let Expr::Alias(named) = call { &*named.expr } else { *call };
        let Expr::WindowFunction(call) = call else { return false };
        let (partition, frame) = (&call.params.partition_by, &call.params.window_frame);
        !partition.is_empty() && frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
    };
    let checked = plan.apply_throughout(|node| match node {
        LogicalPlan::Window(window)
            if window.window_expr.iter().filter(is_of_partition).count() > MAX_PARTITION_CALLS =>
        {
            Err(to_datafusion(too_complex()))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    });
    checked.map(drop)
}

fn check_sizes(before: u64, after: u64) -> Result<()> {
    if after > MAX_GROWTH * before + SPARE_NODES { Err(to_datafusion(too_complex())) } else { Ok(()) }
}

/// Whether a condition stays small if `items` are put in the place of its columns, which are the first of `schema`.
pub fn stays_small_below(condition: &Expr, items: &[Expr], schema: &DFSchema) -> bool {
    let item_size = |leaf: &Expr| {
        let index = leaf.try_as_col().and_then(|column| schema.maybe_index_of_column(column));
        match index.and_then(|index| items.get(index)) {
            Some(Expr::Alias(alias)) => plain_size(&alias.expr),
            Some(item) => plain_size(item),
            None => 1,
        }
    };
    size(condition, &|_, _| 1, &item_size) <= plain_size(condition) + MAX_MOVED_NODES
}

fn plain_size(expr: &Expr) -> u64 {
    size(expr, &|_, _| 1, &|_| 1)
}

/// The number of nodes, if each operand is there as often as `copies` says, and each node counts for its `weight`.
fn size(expr: &Expr, copies: &dyn Fn(&Expr, usize) -> u64, weight: &dyn Fn(&Expr) -> u64) -> u64 {
    let (mut total, mut position) = (weight(expr), 0);
    let _ = expr.apply_children(|operand| {
        total = total.saturating_add(copies(expr, position).saturating_mul(size(operand, copies, weight)));
        position += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    total
}

/// The most times that the simplifier writes out the operand at this position.
fn copies<'a>(expr: &Expr, position: usize, schema: &dyn Fn() -> &'a DFSchema) -> u64 {
    let is_condition =
        |case: &Case| case.expr.is_none() && position.is_multiple_of(2) && position / 2 < case.when_then_expr.len();
    let may_be_boolean = |case: &Case| {
        matches!(case.when_then_expr[0].1.get_type(schema()), Ok(DataType::Boolean | DataType::Null) | Err(_))
    };
    let gives_literals = |case: &Case| case.when_then_expr.iter().all(|(_, result)| !result.any_column_refs());
    match expr {
        Expr::Between(_) | Expr::Like(_) if position == 0 => 2,
        Expr::SetComparison(_) => 2,
        // This is not copied, but the physical plan works out its type twice, which costs as much time.
        Expr::Cast(cast) if matches!(*cast.expr, Expr::ScalarFunction(_)) => 1,
        Expr::Cast(cast) if matches!(cast.expr.get_type(schema()), Ok(DataType::Boolean)) => 2,
        // A boolean `CASE` becomes an `OR`, each of whose terms denies the conditions before it.
        // So does a `CASE` of literals, if it is compared with a literal.
        Expr::Case(case) if is_condition(case) && (gives_literals(case) || may_be_boolean(case)) => 3,
        Expr::ScalarFunction(call) => match call.name() {
            "coalesce" | "nvl" if position + 1 < call.args.len() => 2,
            // A comparison with one of these becomes a range of its argument.
            "floor" | "date_part" => 2,
            _ => 1,
        },
        _ => 1,
    }
}
