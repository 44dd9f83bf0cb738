//! The logical rules that may run, and the fences that keep them from what they get wrong.
//!
//! A rule of DataFusion's runs only if [`rules`] names it, and a test fails if an upgrade brings one that has not been judged.
//!
//! | rule | takes | for |
//! |---|---|---|
//! | simplifying | `a IN (1, b) AND a IN (2, 3)` | false, as if lists were sets of distinct values and `a` never null |
//! | | `f = 0 AND f <> '-0'` | `f = 0`, as if different literals were different values |
//! | reordering joins | `=` beside a join on `IS NOT DISTINCT FROM` | the same kind of equality |
//! | | the key of `ON a.x + b.x = c.x` | unwanted, if no join of the new order has it for a key |
//! | | a volatile condition of one join | that of any other |
//! | propagating emptiness | some `ROLLUP`s of no rows | empty, though they have a total |
//! | sharing expressions | a `TIMESTAMP` literal | the `TIMESTAMPTZ` that is stored as the same number |
//!
//! The queries in `random_finds.slt` and `lookalikes.slt` show when each of these can go.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, JoinType, LogicalPlan, Operator, Projection, binary_expr, lit, when,
};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use itertools::Itertools;
use silt_sql::functions::casts::NAMED_CAST;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::NUMERIC;

use super::correlated_casts::ComputeCorrelatedCasts;
use super::dependencies::{ForgetDependencies, forget};
use super::filters::{self, has_sets};
use super::ordering::{DropRepeatedKeys, SkipEmptySorts};
use super::signed_zeros::with_signs_of_zeros;
use super::union_nulls::RefreshUnionNulls;
use super::window_keys::ComputeWindowKeys;
use super::{barriers, union_sides};
use crate::planner::rewrite::each_expr;
use crate::planner::rewrites::RewriteRule;

/// An alias that keeps the simplifier from seeing that two lists are side by side.
const SCREEN: &str = "__screen";
/// To reorder joins, DataFusion builds each again for every one above it, and cannot be stopped meanwhile. This many columns take
/// about a second, as in a join of 100 tables of 50 columns. Larger joins keep the order in which they were written.
const MAX_REBUILT_COLUMNS: usize = 1 << 23;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
type RuleWrapper = fn(&Rule, LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

// Those that are off are in `TURNED_OFF` below, with what each would gain and when to turn it on.
/// The rules in their order, each with why it is trusted.
pub(crate) fn rules() -> Vec<Rule> {
    let all = Optimizer::new().rules;
    let stock = |name: &str| Arc::clone(all.iter().find(|rule| rule.name() == name).expect("DataFusion has this rule"));
    let fenced = |name: &str, fence: RuleWrapper| Arc::new(WrappedRule(stock(name), fence)) as Rule;
    let listed = vec![
        // It spells out `ANY` and `ALL` by their definition, which nothing else could run.
        stock("rewrite_set_comparison"),
        // It only flattens nested unions, whose sides have the names that it looks for.
        fenced("optimize_unions", |rule, node, config| rule.rewrite(union_sides::name_nested(node)?, config)),
        // Functions depend on it to be run at all. What it misjudges is screened here, or hidden by `typing::strict`.
        fenced("simplify_expressions", simplify),
        Arc::new(ForgetDependencies),
        // With no dependency to go by, it turns each `DISTINCT` into groups, which nothing else could run.
        fenced("replace_distinct_aggregate", without_dependencies),
        Arc::new(ComputeCorrelatedCasts),
        // These three get only the correlated subqueries that `decorrelation::simple` has passed.
        stock("decorrelate_predicate_subquery"),
        stock("scalar_subquery_to_join"),
        stock("decorrelate_lateral_join"),
        // It only moves equalities from a join's condition to its keys.
        fenced("extract_equijoin_predicate", extract_join_keys),
        Arc::new(ForgetDependencies),
        // With no dependency to go by, it drops only a key that is repeated.
        fenced("eliminate_duplicated_expr", without_dependencies),
        // It looks only at a filter that is a literal.
        stock("eliminate_filter"),
        // Inner joins commute. It is kept from the plans whose conditions it would lose or move.
        fenced("eliminate_cross_join", reorder_joins),
        // It looks only at `LIMIT 0`, and at an `OFFSET 0` with no limit.
        fenced("eliminate_limit", unless_barrier),
        // It acts only on an input that is empty whatever the tables hold.
        fenced("propagate_empty_relation", propagate_emptiness),
        // It acts only on a list of conditions that are never true of a null.
        stock("eliminate_outer_join"),
        // A limit passes only a projection, and becomes part of the sort just below it. Below a union or a join it is a copy.
        fenced("push_down_limit", unless_barrier),
        // It is given only the conditions that mean the same below the node.
        fenced("push_down_filter", |rule, node, config| {
            barriers::pass(node)?.transform_data(|node| filters::push_down(&**rule, node, config))
        }),
        Arc::new(RewriteRule),
        // Grouping by a value first is what `DISTINCT` means in an aggregate.
        fenced("single_distinct_aggregation_to_group_by", count_distinct),
        // It goes by the keys' own expressions, and leaves a key, so that no rows still make no group.
        stock("eliminate_group_by_constant"),
        // It shares only equal expressions that are neither volatile nor conditional.
        fenced("common_sub_expression_eliminate", share_expressions),
        Arc::new(ComputeWindowKeys),
        Arc::new(ForgetDependencies),
        // With no dependency to go by, it drops only the columns that nothing reads.
        stock("optimize_projections"),
        Arc::new(DropRepeatedKeys),
        Arc::new(SkipEmptySorts),
        Arc::new(RefreshUnionNulls),
    ];
    let with_stop_point = |rule: &Rule, node, config: &dyn OptimizerConfig| {
        silt_host::memory::stop_point();
        rule.rewrite(node, config)
    };
    listed.into_iter().map(|rule| Arc::new(WrappedRule(rule, with_stop_point)) as Rule).collect()
}

#[derive(Debug)]
struct WrappedRule(Rule, RuleWrapper);

impl OptimizerRule for WrappedRule {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        self.1(&self.0, node, config)
    }
}

fn unless_barrier(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if barriers::behind(&node).is_some() { Ok(Transformed::no(node)) } else { rule.rewrite(node, config) }
}

/// A rule that builds a group lower in the plan gives the nodes above it new dependencies, which it would meet in the same pass.
fn without_dependencies(
    rule: &Rule,
    node: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    rule.rewrite(node.map_children(forget)?.data, config)
}

/// A join in which nulls match becomes an ordinary one, on keys with their nulls filled in, and then a filter.
fn extract_join_keys(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Join(_)) {
        return Ok(Transformed::no(node));
    }
    // A volatile key would be drawn once for each row, and not for each pair of rows.
    let mut extracted = filters::with_join_screened(node, false, |node| rule.rewrite(node, config))?;
    if let LogicalPlan::Join(join) = &mut extracted.data
        && extracted.transformed
        && join.null_equality == NullEquality::NullEqualsNull
    {
        for (left, right) in std::mem::take(&mut join.on) {
            let filler = ScalarValue::new_default(&left.get_type(join.left.schema())?)?;
            // A key that has no type has nothing but nulls, and so matches every row.
            if filler == ScalarValue::Null {
                continue;
            }
            let filled = |key: &Expr| when(key.clone().is_null(), lit(filler.clone())).otherwise(key.clone());
            join.on.push((filled(&left)?, filled(&right)?));
            join.filter = conjunction(join.filter.take().into_iter().chain([binary_expr(
                left,
                Operator::IsNotDistinctFrom,
                right,
            )]));
        }
        join.null_equality = NullEquality::NullEqualsNothing;
    }
    Ok(extracted)
}

/// It is given the whole plan.
fn reorder_joins(rule: &Rule, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let spans_tables = |key: &Expr| {
        let columns = key.column_refs();
        columns.len() != 1 && !matches!(columns.iter().map(|column| &column.relation).all_equal_value(), Ok(Some(_)))
    };
    let mut rebuilt = 0;
    let found = plan.apply_throughout(|node| {
        rebuilt += columns_of_joins(node);
        Ok(match node {
            _ if rebuilt > MAX_REBUILT_COLUMNS => TreeNodeRecursion::Stop,
            LogicalPlan::Join(join) if join.on.iter().any(|(a, b)| spans_tables(a) || spans_tables(b)) => {
                TreeNodeRecursion::Stop
            }
            _ if filters::has_volatile_condition(node) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    })?;
    if found == TreeNodeRecursion::Stop { Ok(Transformed::no(plan)) } else { rule.rewrite(plan, config) }
}

/// Those of an inner join, and of all the inner joins directly below it.
fn columns_of_joins(node: &LogicalPlan) -> usize {
    match node {
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            join.schema.fields().len() + columns_of_joins(&join.left) + columns_of_joins(&join.right)
        }
        _ => 0,
    }
}

fn propagate_emptiness(
    rule: &Rule,
    node: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    match node {
        LogicalPlan::Aggregate(ref totals) if has_sets(totals) => Ok(Transformed::no(node)),
        LogicalPlan::Union(union) => rule.rewrite(LogicalPlan::Union(union_sides::name_successor(union)?), config),
        _ => rule.rewrite(node, config),
    }
}

fn count_distinct(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    // A count is the same whichever zero it is given.
    let shows_values = |call: &Expr| {
        call.exists(|part| {
            Ok(matches!(part, Expr::AggregateFunction(it) if it.params.distinct && it.func.name() != "count"))
        })
    };
    let needs_signs = match &node {
        LogicalPlan::Aggregate(totals) => totals.aggr_expr.iter().map(shows_values).fold_ok(false, |a, b| a || b)?,
        _ => false,
    };
    // The rule gives its own columns names such as `alias1` and `group_alias_0`, whether or not a key has one of them.
    let is_taken = |name: &str| name.trim_start_matches("group_").starts_with("alias");
    let may_clash = node.schema().fields().iter().any(|field| is_taken(field.name()));
    // It would group plain `NUMERIC`s by their bytes, and so add both `1.0` and `1.00`.
    let has_numerics = needs_signs && has_distinct_numerics(&node)?;
    // It takes a call that has one value twice for a call of one argument (DataFusion #25417).
    let is_of_pairs =
        |call: &Expr| matches!(call, Expr::AggregateFunction(it) if it.params.distinct && it.params.args.len() > 1);
    let has_pairs = matches!(&node, LogicalPlan::Aggregate(totals) if totals.aggr_expr.iter().any(is_of_pairs));
    let schema = Arc::clone(node.schema());
    let is_unsafe = may_clash || has_numerics || has_pairs;
    let mut grouped = if is_unsafe { Transformed::no(node) } else { rule.rewrite(node, config)? };
    if grouped.transformed && needs_signs {
        // The rule makes a projection of the totals of a grouping, which would show each distinct zero as 0.
        let signed = |groups| Ok(Transformed::yes(with_signs_of_zeros(&groups)?.unwrap_or(groups)));
        grouped.data = grouped.data.map_children(|totals| totals.map_children(signed))?.data;
    }
    if let (true, LogicalPlan::Projection(results)) = (grouped.transformed, &grouped.data)
        && results.schema.iter().zip(schema.iter()).any(|((_, new), (_, old))| new.data_type() != old.data_type())
    {
        // It adds up a sum in two steps, and the second makes a `NUMERIC` of a `BIGINT`.
        let typed = results.expr.iter().zip(schema.iter()).map(|(result, (table, field))| {
            let typed = result.clone().unalias().cast_to(field.data_type(), results.input.schema())?;
            Ok(typed.alias_qualified(table.cloned(), field.name()))
        });
        let typed = Projection::try_new(typed.collect::<Result<_>>()?, Arc::clone(&results.input))?;
        grouped.data = LogicalPlan::Projection(typed);
    }
    grouped.transform_data(super::distinct_texts::rewrite)
}

/// Whether the node has a distinct aggregate of plain `NUMERIC`s.
fn has_distinct_numerics(node: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Aggregate(totals) = node else { return Ok(false) };
    let is_numeric = |value: &Expr| value.get_type(totals.input.schema()).is_ok_and(|ty| ty == NUMERIC);
    let is_distinct = |part: &Expr| {
        Ok(matches!(part, Expr::AggregateFunction(it) if it.params.distinct && it.params.args.iter().any(is_numeric)))
    };
    totals.aggr_expr.iter().map(|call| call.exists(is_distinct)).fold_ok(false, |a, b| a || b)
}

/// It is given the whole plan.
fn share_expressions(rule: &Rule, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let mut timestamps = Vec::new();
    let mut note = |expr: &Expr| {
        if let Expr::Literal(value, _) = expr
            && matches!(value.data_type(), DataType::Timestamp(..))
        {
            timestamps.push(value.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_throughout(|node| node.apply_exprs(|root| root.apply(&mut note)))?;
    let types_by_value = timestamps.into_iter().into_group_map_by(ScalarValue::clone);
    let are_told_apart = types_by_value.values().all(|equal| equal.iter().map(ScalarValue::data_type).all_equal());
    // It would move a window function that is there twice to a projection, which cannot compute one. It takes windows that lie
    // directly on one another together.
    let mut calls = HashSet::new();
    let repeats_window = plan.apply_throughout(|node| {
        let LogicalPlan::Window(window) = node else {
            calls.clear();
            return Ok(TreeNodeRecursion::Continue);
        };
        let are_unique = window.window_expr.iter().all(|call| calls.insert(with_one_list(call)));
        Ok(if are_unique { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    })? == TreeNodeRecursion::Stop;
    if are_told_apart && !repeats_window { rule.rewrite(plan, config) } else { Ok(Transformed::no(plan)) }
}

/// A window call as that rule compares it, which overlooks where its arguments end, and where its `PARTITION BY` does.
fn with_one_list(call: &Expr) -> Expr {
    let mut call = call.clone().unalias_nested().data;
    if let Expr::WindowFunction(window) = &mut call {
        let params = &mut window.params;
        params.args.extend(params.partition_by.drain(..).chain(params.order_by.drain(..).map(|key| key.expr)));
    }
    call
}

fn simplify(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let mut is_at_risk = false;
    node.apply_exprs(|root| {
        is_at_risk |= equates_a_subject_twice(root)?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !is_at_risk {
        return rule.rewrite(node, config);
    }
    let screened = each_expr(node, |expr| match expr {
        Expr::InList(_) => Ok(expr.alias(SCREEN)),
        // This hides a list just as well, and each alias inside a call doubles the work of finding its type.
        Expr::ScalarFunction(ref call) if call.func == *NAMED_CAST => {
            Ok(expr.map_children(|operand| Ok(Transformed::yes(unscreened(operand))))?.data)
        }
        // It makes a list of `a = 1 OR a = 2`, and so of `NOT (a <> 1 AND a <> 2)`.
        _ => {
            let outer = operator_of(&expr);
            let screen = |operand: Expr| match (outer, operator_of(&operand)) {
                (Some(Operator::Or), Some(Operator::Or)) => Transformed::no(operand),
                (_, Some(Operator::Or | Operator::NotEq)) => Transformed::yes(operand.alias(SCREEN)),
                _ if matches!(operand, Expr::Not(_)) => Transformed::yes(operand.alias(SCREEN)),
                _ => Transformed::no(operand),
            };
            if outer.is_some() || matches!(expr, Expr::Not(_) | Expr::Case(_)) {
                Ok(expr.map_children(|operand| Ok(screen(operand)))?.data)
            } else {
                Ok(expr)
            }
        }
    })?;
    each_expr(rule.rewrite(screened.data, config)?.data, |expr| Ok(unscreened(expr)))
}

fn unscreened(expr: Expr) -> Expr {
    match expr {
        Expr::Alias(alias) if alias.name == SCREEN => *alias.expr,
        _ => expr,
    }
}

fn operator_of(expr: &Expr) -> Option<Operator> {
    if let Expr::BinaryExpr(binary) = expr { Some(binary.op) } else { None }
}

fn equates_a_subject_twice(root: &Expr) -> Result<bool> {
    let mut subjects = Vec::new();
    root.apply(|expr| {
        match expr {
            Expr::InList(within) => subjects.extend(within.expr.column_refs()),
            Expr::BinaryExpr(BinaryExpr { op: Operator::Eq | Operator::NotEq, left, right })
                if !left.any_column_refs() || !right.any_column_refs() =>
            {
                subjects.extend(expr.column_refs());
            }
            Expr::BinaryExpr(BinaryExpr { op: Operator::Or, right, .. })
                if operator_of(right) == Some(Operator::Eq) =>
            {
                subjects.extend(right.column_refs());
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(root.contains_outer() || !subjects.into_iter().all_unique())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rules of DataFusion's that do not run.
    const TURNED_OFF: [&str; 5] = [
        // It drops joins on the word of functional dependencies.
        // It would skip a join to a grouped subquery whose columns are not read; that gain was not measured. Turn it on
        // only once dependencies are dropped where they no longer hold. See journal/bugs/q-1-false-dependencies.md.
        "eliminate_join",
        // These two are off in DataFusion too.
        // The first would read a table once for a union of its filters, and the second drop null keys before a join.
        // Neither was measured, and no journal entry covers them. Turn one on only once it is judged sound and shown to
        // gain.
        "unions_to_filter",
        "filter_null_join_keys",
        // These two move expressions towards scans that can compute them, which Silt's cannot.
        // So they would gain nothing until Silt's scans can, which is when to turn them on. They were not measured, and
        // no journal entry covers them.
        "extract_leaf_expressions",
        "push_down_leaf_projections",
    ];

    #[test]
    fn every_logical_rule_has_been_judged() {
        let running = rules();
        for rule in Optimizer::new().rules {
            let runs = running.iter().any(|listed| listed.name() == rule.name());
            assert_ne!(runs, TURNED_OFF.contains(&rule.name()), "{} must be on one list", rule.name());
        }
        let analysers = datafusion::optimizer::Analyzer::new().rules;
        assert_eq!(
            analysers.iter().map(|rule| rule.name()).collect_vec(),
            ["resolve_grouping_function", "type_coercion"]
        );
    }
}
