//! Computes a subquery for its whole domain at once, by pushing the join with the domain down through it.
//!
//! The invariant is that each node, once pushed through, has all its own columns and also those of the domain. Its rows
//! for one row of the domain are exactly those that it would give for those outer values. So an aggregate also groups
//! by the domain's columns, a window partitions by them, and a `LIMIT` counts within each of their values.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, NullEquality, Result, ScalarValue, not_impl_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, Join, JoinType, Limit, LogicalPlan, LogicalPlanBuilder, Operator,
    RecursiveQuery, SortExpr, TableScan, Union, Unnest, Values, Window, binary_expr, cast, lit, when,
};
use silt_sql::functions::arrays::ORDINALS;
use silt_sql::plan_walk::Walk;

use super::domain::{Domain, FreshNames, column, columns_of, filtered, is_work_table, joined, projected, relabelled};
use super::references::{self, as_lateral, is_correlated, is_lateral};
use crate::planner::numbering::numbered;
use crate::planner::rewrite::each_expr;
use crate::planner::workarounds::ordering::missing_order;

/// The rows of `subquery` for each row of the domain.
pub(super) fn through(subquery: LogicalPlan, domain: &Domain, names: &FreshNames) -> Result<LogicalPlan> {
    Ok(Pusher { domain, names }.push(references::rename(subquery, &domain.renamed)?)?.rows)
}

/// Whether no node of the subquery needs to know which of its rows belong to one outer row, or reads the domain twice.
pub(super) fn treats_rows_singly(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        _ if !is_correlated(plan) => true,
        Values(_) => true,
        Projection(_) | Filter(_) | Unnest(_) | SubqueryAlias(_) | Subquery(_) => treats_rows_singly(plan.inputs()[0]),
        Join(join) => match sides_to_push(join) {
            Sides::Left => treats_rows_singly(&join.left),
            Sides::Right => treats_rows_singly(&join.right),
            Sides::Both => false,
        },
        _ => false,
    }
}

enum Sides {
    Left,
    Right,
    Both,
}

/// One side is enough if every row of the join comes from a row of that side, and the other side is the same for all
/// outer rows. A `LATERAL` subquery can find the outer values in the left side.
fn sides_to_push(join: &Join) -> Sides {
    use JoinType::*;
    match join.join_type {
        Inner | Left | LeftSemi | LeftAnti if !is_correlated(&join.right) || is_lateral(join) => Sides::Left,
        Inner | Right if !is_correlated(&join.left) => Sides::Right,
        _ => Sides::Both,
    }
}

struct Pushed {
    rows: LogicalPlan,
    /// The order of the rows that belong to one outer row, if they have one. Its keys are extra columns of `rows`.
    order: Vec<SortExpr>,
}

impl From<LogicalPlan> for Pushed {
    fn from(rows: LogicalPlan) -> Self {
        Self { rows, order: Vec::new() }
    }
}

struct Pusher<'a> {
    domain: &'a Domain,
    names: &'a FreshNames,
}

impl Pusher<'_> {
    fn push(&self, node: LogicalPlan) -> Result<Pushed> {
        if !is_correlated(&node) && !is_sorted(&node) {
            return Ok(match node {
                LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => self.domain.rows.clone().into(),
                node => joined(self.domain.rows.clone(), node, JoinType::Inner, [])?.into(),
            });
        }
        if !self.domain.has_all_rows && node.expressions().iter().any(Expr::is_volatile) {
            return not_impl_err!("random values are not supported in this correlated subquery");
        }
        if let LogicalPlan::Distinct(Distinct::On(on)) = node {
            return self.push(distinct_on_as_window(on, self.names)?);
        }
        // The subqueries of this node keep their references, and will find the domain's columns in its input.
        let node = each_expr(node, |expr| match expr {
            Expr::OuterReferenceColumn(_, outer) => Ok(Expr::Column(outer)),
            other => Ok(other),
        })?;
        match node.data {
            LogicalPlan::Subquery(lateral) => self.push_input(&lateral.subquery),
            LogicalPlan::SubqueryAlias(alias) => {
                let input = self.push_input(&alias.input)?;
                let carried = self.carried(&input);
                let rows = relabelled(input.rows, alias.input.schema().columns(), &alias.schema, carried)?;
                Ok(Pushed { rows, order: input.order })
            }
            LogicalPlan::Projection(projection) => {
                let input = self.push_input(&projection.input)?;
                let values = [projection.expr, self.carried(&input)].concat();
                Ok(Pushed { rows: projected(input.rows, values)?, order: input.order })
            }
            LogicalPlan::Filter(filter) => {
                let input = self.push_input(&filter.input)?;
                Ok(Pushed { rows: filtered(input.rows, filter.predicate)?, order: input.order })
            }
            LogicalPlan::Sort(sort) => {
                let input = references::with_hidden_sort_columns(LogicalPlan::Sort(sort.clone()))?.inputs()[0].clone();
                let rows = self.push(input)?.rows;
                let keys = Vec::from_iter(sort.expr.iter().map(|key| (key, self.names.fresh("key"))));
                let values = keys.iter().map(|(key, name)| key.expr.clone().unalias().alias(name));
                let values = columns_of(rows.schema()).into_iter().chain(values);
                let order = keys.iter().map(|(key, name)| key.with_expr(column(name))).collect();
                Ok(Pushed { rows: projected(rows, values)?, order })
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let values = [columns_of(input.schema()), self.domain.columns()].concat();
                let rows = projected(self.push_input(&input)?.rows, values)?;
                Ok(LogicalPlan::Distinct(Distinct::All(Arc::new(rows))).into())
            }
            LogicalPlan::Limit(limit) => self.limit(limit),
            LogicalPlan::Aggregate(totals) => self.aggregate(totals).map(Pushed::from),
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Unnest(unnest) => self.unnest(unnest),
            LogicalPlan::Join(join) => self.join(join).map(Pushed::from),
            LogicalPlan::Values(values) => values_over(self.domain.rows.clone(), &values, self.names).map(Pushed::from),
            LogicalPlan::Union(union) => {
                let push_side =
                    |side: &Arc<LogicalPlan>| Ok((self.push(with_own_names(side)?)?.rows, side.schema().columns()));
                let sides = union.inputs.iter().map(push_side).collect::<Result<Vec<_>>>()?;
                let rows = union_of(sides.into_iter(), &self.domain.columns())?;
                let columns = rows.schema().columns();
                relabelled(rows, columns, &union.schema, self.domain.columns()).map(Pushed::from)
            }
            LogicalPlan::RecursiveQuery(query) => self.recursive_query(query).map(Pushed::from),
            other => not_impl_err!("{} cannot refer to an outer query", other.display()),
        }
    }

    /// The rows of each round carry the domain's columns into the next. The work table is filtered by those, which makes it
    /// one more correlated part of the recursive term.
    fn recursive_query(&self, query: RecursiveQuery) -> Result<LogicalPlan> {
        let with_domain = |term: LogicalPlan| {
            let values = [columns_of(term.schema()), self.domain.columns()].concat();
            projected(self.push(term)?.rows, values).map(Arc::new)
        };
        let later_rounds = Arc::unwrap_or_clone(query.recursive_term).transform_up(|node| match node {
            LogicalPlan::TableScan(scan) if is_work_table(&scan) && scan.table_name.table() == query.name => {
                self.work_table(&scan).map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        })?;
        let terms = (with_domain(Arc::unwrap_or_clone(query.static_term))?, with_domain(later_rounds.data)?);
        let rows =
            LogicalPlan::RecursiveQuery(RecursiveQuery::try_new(query.name, terms.0, terms.1, query.is_distinct)?);
        let columns = rows.schema().columns();
        relabelled(rows, columns, &query.schema, self.domain.columns())
    }

    /// The rows of the last round that belong to the outer row.
    fn work_table(&self, scan: &TableScan) -> Result<LogicalPlan> {
        let mut fields = scan.source.schema().fields().to_vec();
        let mut conditions = Vec::new();
        for outer in self.domain.rows.schema().fields() {
            let name = self.names.fresh("carried");
            fields.push(Arc::new(Field::new(&name, outer.data_type().clone(), true)));
            let reference = Expr::OuterReferenceColumn(Arc::clone(outer), Column::new_unqualified(outer.name()));
            let carried = Expr::Column(Column::new(Some(scan.table_name.clone()), name));
            conditions.push(binary_expr(carried, Operator::IsNotDistinctFrom, reference));
        }
        let table = CteWorkTable::new(scan.table_name.table(), Arc::new(Schema::new(fields)));
        let rows =
            LogicalPlanBuilder::scan(scan.table_name.clone(), provider_as_source(Arc::new(table)), None)?.build()?;
        projected(conjunction(conditions).into_iter().try_fold(rows, filtered)?, columns_of(&scan.projected_schema))
    }

    fn push_input(&self, input: &Arc<LogicalPlan>) -> Result<Pushed> {
        self.push(LogicalPlan::clone(input))
    }

    /// The columns that a projection must pass on besides its own.
    fn carried(&self, input: &Pushed) -> Vec<Expr> {
        self.domain.columns().into_iter().chain(input.order.iter().map(|key| key.expr.clone())).collect()
    }

    fn limit(&self, limit: Limit) -> Result<Pushed> {
        let Pushed { rows, order } = self.push_input(&limit.input)?;
        let name = self.names.fresh("position");
        let rows = numbered(rows, self.domain.columns(), order, &name)?;
        // A null count is no count at all. The cast fails for a negative one.
        let count = |count: Option<Box<Expr>>, otherwise: i64| {
            let count = count.map_or(lit(otherwise), |count| count.unalias());
            when(count.clone().is_null(), lit(otherwise)).otherwise(count).map(|count| cast(count, DataType::UInt64))
        };
        let (skipped, fetched) = (count(limit.skip, 0)?, count(limit.fetch, i64::MAX)?);
        let is_kept = column(&name).gt(skipped.clone()).and(column(&name).lt_eq(skipped + fetched));
        Ok(Pushed { rows: filtered(rows, is_kept)?, order: vec![column(&name).sort(true, false)] })
    }

    fn aggregate(&self, totals: Aggregate) -> Result<LogicalPlan> {
        if matches!(totals.group_expr[..], [Expr::GroupingSet(_)]) {
            return not_impl_err!("grouping sets are not supported in a correlated subquery");
        }
        let input = self.push_input(&totals.input)?;
        let totals = with_order(LogicalPlan::Aggregate(totals), &input.order)?;
        let LogicalPlan::Aggregate(totals) = totals else { unreachable!("only its expressions were changed") };
        let keys = [self.domain.columns(), totals.group_expr.clone()].concat();
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input.rows), keys, totals.aggr_expr.clone())?);
        if !totals.group_expr.is_empty() {
            return Ok(groups);
        }
        // Without `GROUP BY` there is a row even for the outer values that have no input. Its counts are zero.
        let (groups, copies) = self.with_domain_renamed(groups)?;
        let rows = joined(self.domain.rows.clone(), groups, JoinType::Left, self.domain.matches(copies))?;
        let mut values = self.domain.columns();
        for (call, (table, field)) in totals.aggr_expr.iter().zip(totals.schema.iter()) {
            let total = Expr::from((table, field));
            let is_count = |name| ["count", "regr_count", "approx_distinct"].contains(&name);
            values.push(match call.clone().unalias_nested().data {
                Expr::AggregateFunction(call) if is_count(call.func.name()) => {
                    let zero = lit(ScalarValue::new_zero(field.data_type())?);
                    when(total.clone().is_null(), zero).otherwise(total)?.alias_qualified(table.cloned(), field.name())
                }
                _ => total,
            });
        }
        projected(rows, values)
    }

    fn window(&self, window: Window) -> Result<Pushed> {
        let input = self.push_input(&window.input)?;
        let partitioned = each_expr(with_order(LogicalPlan::Window(window), &input.order)?, |mut expr| {
            if let Expr::WindowFunction(call) = &mut expr {
                call.params.partition_by.splice(..0, self.domain.columns());
            }
            Ok(expr)
        })?;
        let rows = Window::try_new(partitioned.data.expressions(), Arc::new(input.rows))?;
        Ok(Pushed { rows: LogicalPlan::Window(rows), order: input.order })
    }

    /// The position of each element is kept, because queries rely on the order of `unnest`, as `string_agg` over it does.
    fn unnest(&self, unnest: Unnest) -> Result<Pushed> {
        let Pushed { rows, mut order } = self.push_input(&unnest.input)?;
        let name = self.names.fresh("position");
        let positions = ORDINALS.call(unnest.exec_columns.iter().cloned().map(Expr::Column).collect()).alias(&name);
        let values = columns_of(rows.schema()).into_iter().chain([positions]);
        let arrays = [unnest.exec_columns, vec![Column::new_unqualified(&name)]].concat();
        let rows =
            LogicalPlanBuilder::from(projected(rows, values)?).unnest_columns_with_options(arrays, unnest.options)?;
        order.push(column(&name).sort(true, false));
        Ok(Pushed { rows: rows.build()?, order })
    }

    fn join(&self, mut join: Join) -> Result<LogicalPlan> {
        let mut domain_values = self.domain.columns();
        match sides_to_push(&join) {
            Sides::Left => {
                if is_correlated(&join.right) {
                    join.right = Arc::new(as_lateral(Arc::unwrap_or_clone(join.right)));
                }
                join.left = Arc::new(self.push_input(&join.left)?.rows);
            }
            Sides::Right => join.right = Arc::new(self.push_input(&join.right)?.rows),
            Sides::Both if join.join_type == JoinType::Full => {
                return not_impl_err!("a full join is not supported in this correlated subquery");
            }
            Sides::Both => {
                let (right, copies) = self.with_domain_renamed(self.push_input(&join.right)?.rows)?;
                (join.left, join.right) = (Arc::new(self.push_input(&join.left)?.rows), Arc::new(right));
                if join.join_type == JoinType::Right {
                    let restore = |(copy, own): (&Expr, Expr)| copy.clone().alias(own.qualified_name().1);
                    domain_values = copies.iter().zip(domain_values).map(restore).collect();
                }
                // `INTERSECT` and `EXCEPT` are joins whose keys match if both are null.
                if join.null_equality == NullEquality::NullEqualsNull {
                    join.on.extend(self.domain.columns().into_iter().zip(copies));
                } else {
                    join.filter = conjunction(self.domain.matches(copies).chain(join.filter));
                }
            }
        }
        let values = [columns_of(&join.schema), domain_values].concat();
        projected(LogicalPlan::Join(join).recompute_schema()?, values)
    }

    /// Renames the domain's columns, so that the rows can be joined to others that have them too.
    fn with_domain_renamed(&self, rows: LogicalPlan) -> Result<(LogicalPlan, Vec<Expr>)> {
        let own = self.domain.columns();
        let names = Vec::from_iter(own.iter().map(|_| self.names.fresh("outer")));
        let others = columns_of(rows.schema()).into_iter().filter(|column| !own.contains(column));
        let values = Vec::from_iter(others.chain(own.iter().zip(&names).map(|(own, name)| own.clone().alias(name))));
        Ok((projected(rows, values)?, names.iter().map(|name| column(name)).collect()))
    }
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => {
            is_sorted(plan.inputs()[0])
        }
        _ => false,
    }
}

/// Gives the order of the input to the node's calls that depend on it, such as `array_agg`.
fn with_order(node: LogicalPlan, order: &[SortExpr]) -> Result<LogicalPlan> {
    let ordered = each_expr(node, |mut expr| {
        missing_order(&mut expr).into_iter().for_each(|missing| missing.extend_from_slice(order));
        Ok(expr)
    })?;
    Ok(ordered.data)
}

pub(super) fn distinct_on_as_window(on: DistinctOn, names: &FreshNames) -> Result<LogicalPlan> {
    let name = names.fresh("position");
    let keys = on.on_expr.into_iter().map(Expr::unalias).collect();
    let order = on.sort_expr.iter().flatten().map(|key| key.with_expr(key.expr.clone().unalias()));
    let order = Vec::from_iter(order);
    let rows = numbered(Arc::unwrap_or_clone(on.input), keys, order.clone(), &name)?;
    let firsts = filtered(rows, column(&name).eq(lit(1_u64)))?;
    if order.is_empty() {
        return projected(firsts, on.select_expr);
    }
    // The sort comes after the select list, whose subqueries will become joins that keep no order.
    let key_names = Vec::from_iter(order.iter().map(|_| names.fresh("key")));
    let keys = order.iter().zip(&key_names).map(|(key, name)| key.expr.clone().alias(name));
    let selected = LogicalPlanBuilder::from(projected(firsts, on.select_expr.into_iter().chain(keys))?);
    let sorted = selected.sort(order.iter().zip(&key_names).map(|(key, name)| key.with_expr(column(name))))?;
    projected(sorted.build()?, columns_of(&on.schema))
}

/// The rows of `VALUES`, computed for each of `rows`. The result has the columns of both.
pub(super) fn values_over(rows: LogicalPlan, values: &Values, names: &FreshNames) -> Result<LogicalPlan> {
    let name = names.fresh("row");
    let numbers = LogicalPlanBuilder::values((0..values.values.len() as i64).map(|row| vec![lit(row)]).collect())?;
    let numbers = numbers.project([column("column1").alias(&name)])?.build()?;
    let mut columns = columns_of(rows.schema());
    for (index, (table, field)) in values.schema.iter().enumerate() {
        let cell = |row: &Vec<Expr>| cast(row[index].clone().unalias(), field.data_type().clone());
        let cells = (0_i64..).zip(&values.values).map(|(number, row)| (lit(number).into(), cell(row).into()));
        let chosen = Expr::Case(Case::new(Some(column(&name).into()), cells.collect(), None));
        columns.push(chosen.alias_qualified(table.cloned(), field.name()));
    }
    projected(joined(rows, numbers, JoinType::Inner, [])?, columns)
}

/// DataFusion's analyser declares a union's side to have the union's column names, whatever it selects. Anything else that
/// reads the side by those names would lose them at the next change, and so here they become aliases.
pub(super) fn with_own_names(side: &LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(projection) = side else { return Ok(side.clone()) };
    let named = |(value, own): (&Expr, Column)| match value.qualified_name() {
        (table, name) if table == own.relation && name == own.name => value.clone(),
        _ => value.clone().unalias().alias_qualified(own.relation, own.name),
    };
    projected(LogicalPlan::clone(&projection.input), projection.expr.iter().zip(side.schema().columns()).map(named))
}

/// The union of the given columns of each side, followed by the `shared` ones that all sides have.
pub(super) fn union_of(
    sides: impl Iterator<Item = (LogicalPlan, Vec<Column>)>,
    shared: &[Expr],
) -> Result<LogicalPlan> {
    let by_position = |(rows, columns): (LogicalPlan, Vec<Column>)| {
        let named =
            columns.into_iter().enumerate().map(|(index, it)| Expr::Column(it).alias(format!("__column {index}")));
        projected(rows, named.chain(shared.iter().cloned())).map(Arc::new)
    };
    Union::try_new_with_loose_types(sides.map(by_position).collect::<Result<_>>()?).map(LogicalPlan::Union)
}
