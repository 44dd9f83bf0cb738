//! The domain of a subquery: the outer values for which it is computed.
//!
//! The outer rows are read twice, once for the domain and once to be joined to the results. The invariant is that the
//! domain has every value that the second reading finds. So rows that might differ from one reading to the next, as
//! those below a `LIMIT` may, are computed once and [kept](Materialized).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Column, DFSchema, NullEquality, Result, not_impl_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Filter, Join, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
    Projection, SortExpr, TableScan, Window, WindowFrame, binary_expr, cast, lit,
};
use silt_core::Error;
use silt_core::error::SqlState;
use silt_exec::materialized::Materialized;
use silt_sql::error::to_datafusion;

use super::references::{draws_for_each_row, each_subexpression, free_references, scalar_subquery};
use crate::planner::workarounds::barriers;
use crate::system::shows_the_present;

/// Outer rows that hold more domains than this are computed once, rather than copied for another.
const MAX_COPIED_DOMAINS: usize = 4;

/// Makes names for the columns that this pass adds. No two are alike, so no query can hide one with its own.
#[derive(Default)]
pub(super) struct FreshNames(Cell<usize>);

impl FreshNames {
    /// Makes none of these, whatever an earlier pass has made.
    pub fn after<'a>(taken: impl Iterator<Item = &'a str>) -> Self {
        let number = |name: &str| name.strip_prefix("__")?.rsplit_once(' ')?.1.parse::<u32>().ok();
        Self(Cell::new(taken.filter_map(number).max().unwrap_or(0) as usize))
    }

    pub fn fresh(&self, purpose: &str) -> String {
        self.0.update(|count| count + 1);
        format!("__{purpose} {}", self.0.get())
    }
}

pub(super) struct Domain {
    pub rows: LogicalPlan,
    /// For each outer column that the subquery refers to, the same value as a reference to the domain.
    pub renamed: BTreeMap<Column, Expr>,
    /// Whether each outer row is a row of the domain. If not, outer rows with equal values share one.
    pub has_all_rows: bool,
    /// What each of its columns is in the outer row.
    sources: Vec<Expr>,
}

impl Domain {
    /// The distinct values of the outer rows for which `guard` is true. It may replace `outer` with rows that are computed once.
    pub fn of_distinct_values(
        outer: &mut LogicalPlan,
        subquery: &LogicalPlan,
        guard: Option<&Expr>,
        names: &FreshNames,
    ) -> Result<Self> {
        let OuterColumns { mut sources, mut aliases, renamed } = bind(outer.schema(), subquery, true, names)?;
        // Outer rows with equal values must not share a draw, so each is given a number of its own.
        let has_all_rows = draws_for_each_row(subquery);
        if has_all_rows {
            let number = names.fresh("position");
            *outer = numbered(outer.clone(), Vec::new(), Vec::new(), &number)?;
            sources.push(column(&number));
            aliases.push(names.fresh("outer"));
        }
        let needed = Vec::from_iter(sources.iter().chain(guard).flat_map(Expr::column_refs));
        if reads_work_table(origin(outer, &needed)) {
            return not_impl_err!("this subquery cannot refer to the rows of the recursive query that it is in");
        }
        // A guard may read the results of earlier subqueries, each of which has a copy of all those before it.
        let (copied, unguarded) =
            (origin(outer, &needed), origin(outer, &Vec::from_iter(sources.iter().flat_map(Expr::column_refs))));
        if !is_repeatable(copied) || (!std::ptr::eq(copied, unguarded) && count_domains(copied) > MAX_COPIED_DOMAINS) {
            *outer = materialized(outer.clone(), names)?;
        }
        let mut rows = LogicalPlanBuilder::from(origin(outer, &needed).clone());
        if let Some(guard) = guard {
            rows = rows.filter(guard.clone())?;
        }
        let values = sources.iter().zip(&aliases).map(|(source, name)| source.clone().alias(name));
        let rows = LogicalPlanBuilder::from(projected(rows.build()?, values)?).distinct()?.build()?;
        Ok(Self { rows, renamed, has_all_rows, sources })
    }

    /// The outer rows themselves, under new names. It also returns the expressions that restore the old names.
    pub fn of_all_rows(outer: LogicalPlan, subquery: &LogicalPlan, names: &FreshNames) -> Result<(Self, Vec<Expr>)> {
        let OuterColumns { mut sources, mut aliases, renamed } = bind(outer.schema(), subquery, false, names)?;
        let mut restored = Vec::new();
        for own in outer.schema().columns() {
            let name = names.fresh("outer");
            restored.push(column(&name).alias_qualified(own.relation.clone(), &own.name));
            sources.push(Expr::Column(own));
            aliases.push(name);
        }
        let rows = projected(outer, sources.iter().zip(&aliases).map(|(source, name)| source.clone().alias(name)))?;
        Ok((Self { rows, renamed, has_all_rows: true, sources }, restored))
    }

    pub fn columns(&self) -> Vec<Expr> {
        columns_of(self.rows.schema())
    }

    /// The conditions under which a row of the results belongs to an outer row.
    pub fn matches_outer_row(&self) -> impl Iterator<Item = Expr> {
        self.matches(self.sources.clone())
    }

    /// The conditions under which the domain's columns hold these values.
    pub fn matches(&self, values: Vec<Expr>) -> impl Iterator<Item = Expr> {
        let fields = self.rows.schema().fields().iter();
        fields.zip(values).map(|(field, value)| {
            let op = if field.is_nullable() { Operator::IsNotDistinctFrom } else { Operator::Eq };
            binary_expr(value, op, column(field.name()))
        })
    }
}

/// A test that the engine settles before it optimises the query.
pub(super) fn has_rows(uncorrelated: LogicalPlan, names: &FreshNames) -> Result<Expr> {
    let first = LogicalPlanBuilder::from(uncorrelated).limit(0, Some(1))?;
    let counted = first.aggregate(Vec::<Expr>::new(), [count(lit(1)).alias(names.fresh("count"))])?;
    Ok(scalar_subquery(counted.build()?).gt(lit(0_i64)))
}

/// For each column that a subquery refers to: its value in the outer row, and its name in the domain.
#[derive(Default)]
struct OuterColumns {
    sources: Vec<Expr>,
    aliases: Vec<String>,
    renamed: BTreeMap<Column, Expr>,
}

fn bind(outer: &DFSchema, subquery: &LogicalPlan, is_grouped: bool, names: &FreshNames) -> Result<OuterColumns> {
    let mut bindings = OuterColumns::default();
    for (wanted, reference) in free_references(subquery) {
        let Ok((_, actual)) = outer.qualified_field_from_column(&wanted) else {
            let message = format!("subquery uses ungrouped column \"{wanted}\" from outer query");
            return Err(to_datafusion(Error::invalid(SqlState::GROUPING_ERROR, message)));
        };
        // A union or a quotient may have changed the column's type since the subquery was planned.
        let (was, is) = (reference.field.data_type(), actual.data_type());
        let value = Expr::Column(wanted.clone());
        let value = match was {
            _ if was == is => value,
            _ if (was.is_integer() && is.is_integer()) || (was.is_string() && is.is_string()) => {
                cast(value, was.clone())
            }
            _ => return not_impl_err!("a subquery cannot refer to {wanted} here: cast it where it is made"),
        };
        // Grouping takes -0 and 0 for one value, and a subquery can tell them apart. So a float is carried as text.
        let carried = if is_grouped && was.is_floating() { DataType::Utf8View } else { was.clone() };
        let name = names.fresh("outer");
        let field = Arc::new(Field::new(&name, carried.clone(), true));
        let in_domain = Expr::OuterReferenceColumn(field, Column::new_unqualified(&name));
        let (source, in_domain) =
            if carried == *was { (value, in_domain) } else { (cast(value, carried), cast(in_domain, was.clone())) };
        bindings.sources.push(source);
        bindings.aliases.push(name);
        bindings.renamed.insert(wanted, in_domain);
    }
    Ok(bindings)
}

/// The smallest part of a plan that has every combination of values that the plan has in these columns.
fn origin<'a>(plan: &'a LogicalPlan, columns: &[&Column]) -> &'a LogicalPlan {
    let LogicalPlan::Join(join) = plan else { return plan };
    let has_all = |side: &LogicalPlan| columns.iter().all(|column| side.schema().has_column(column));
    let is_cross = join.join_type == JoinType::Inner && join.on.is_empty() && join.filter.is_none();
    if (is_cross || join.join_type == JoinType::Left) && has_all(&join.left) {
        origin(&join.left, columns)
    } else if is_cross && has_all(&join.right) {
        origin(&join.right, columns)
    } else {
        plan
    }
}

pub(super) fn is_work_table(scan: &TableScan) -> bool {
    source_as_provider(&scan.source).is_ok_and(|table| table.is::<CteWorkTable>())
}

/// Whether it reads the last round of a recursive query that encloses it. Those rows can be read only once.
pub(crate) fn reads_work_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::RecursiveQuery(_) => false,
        LogicalPlan::TableScan(scan) => is_work_table(scan),
        _ => plan.inputs().into_iter().any(reads_work_table),
    }
}

/// Whether the plan is sure to give the same rows each time that it runs at one snapshot. A scalar subquery always
/// does, because the engine runs it once however many copies of it a plan has.
fn is_repeatable(plan: &LogicalPlan) -> bool {
    let mut is_sure = is_repeatable_step(plan);
    each_subexpression(plan, |expr| {
        if let Expr::InSubquery(within) = expr {
            is_sure &= is_repeatable(&within.subquery.subquery);
        }
    });
    is_sure && plan.inputs().into_iter().all(is_repeatable)
}

/// Whether a node is sure to give the same rows each time, if its inputs and its subqueries do.
pub(crate) fn is_repeatable_step(plan: &LogicalPlan) -> bool {
    const EXACT: [&str; 7] = ["count", "min", "max", "float_min", "float_max", "bool_and", "bool_or"];
    let mut is_sure = match plan {
        LogicalPlan::Limit(_) => barriers::behind(plan).is_some(),
        LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => false,
        LogicalPlan::TableScan(scan) => !source_as_provider(&scan.source).is_ok_and(|table| shows_the_present(&*table)),
        _ => true,
    };
    each_subexpression(plan, |expr| match expr {
        Expr::AggregateFunction(call) => {
            let is_float = |value: &Expr| value.get_type(plan.inputs()[0].schema()).is_ok_and(|ty| ty.is_floating());
            let is_exact_sum = ["sum", "avg"].contains(&call.func.name()) && !call.params.args.iter().any(is_float);
            is_sure &= is_exact_sum || EXACT.contains(&call.func.name());
        }
        other => is_sure &= !other.is_volatile_node(),
    });
    is_sure
}

fn count_domains(plan: &LogicalPlan) -> usize {
    let is_outer = |field: &FieldRef| field.name().starts_with("__outer ");
    let is_one = matches!(plan, LogicalPlan::Distinct(_)) && plan.schema().fields().iter().any(is_outer);
    usize::from(is_one) + plan.inputs().into_iter().map(count_domains).sum::<usize>()
}

/// The same rows, computed once before the rest of the query.
fn materialized(rows: LogicalPlan, names: &FreshNames) -> Result<LogicalPlan> {
    let schema = Arc::clone(rows.schema());
    let renamed = projected(rows, columns_of(&schema).into_iter().map(|own| own.alias(names.fresh("kept"))))?;
    let table = provider_as_source(Arc::new(Materialized::new(renamed)));
    let scan = LogicalPlanBuilder::scan(names.fresh("rows"), table, None)?.build()?;
    let columns = scan.schema().columns();
    relabelled(scan, columns, &schema, Vec::new())
}

/// Adds a column that numbers the rows of each partition from 1.
pub(super) fn numbered(
    rows: LogicalPlan,
    partition: Vec<Expr>,
    order: Vec<SortExpr>,
    name: &str,
) -> Result<LogicalPlan> {
    let Expr::WindowFunction(mut call) = row_number() else { unreachable!("it is a window function") };
    call.params.window_frame = WindowFrame::new((!order.is_empty()).then_some(true));
    (call.params.partition_by, call.params.order_by) = (partition, order);
    Window::try_new(vec![Expr::WindowFunction(call).alias(name)], Arc::new(rows)).map(LogicalPlan::Window)
}

pub(super) fn column(name: &str) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

pub(super) fn columns_of(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

pub(super) fn projected(rows: LogicalPlan, values: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    Projection::try_new(values.into_iter().collect(), Arc::new(rows)).map(LogicalPlan::Projection)
}

pub(super) fn filtered(rows: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    Filter::try_new(condition, Arc::new(rows)).map(LogicalPlan::Filter)
}

/// These columns of `rows` under the names that `schema` has in the same places, and then the `others`.
pub(super) fn relabelled(
    rows: LogicalPlan,
    columns: Vec<Column>,
    schema: &DFSchema,
    others: Vec<Expr>,
) -> Result<LogicalPlan> {
    let relabel = |(old, new): (Column, Column)| Expr::Column(old).alias_qualified(new.relation, new.name);
    projected(rows, columns.into_iter().zip(schema.columns()).map(relabel).chain(others))
}

pub(super) fn joined(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: JoinType,
    conditions: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlan> {
    let condition = conjunction(conditions).or((kind != JoinType::Inner).then(|| lit(true)));
    let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
    Join::try_new(left, right, Vec::new(), condition, kind, JoinConstraint::On, nulls, false).map(LogicalPlan::Join)
}
