//! The way from one scan up to an aggregate, with every expression in terms of the table's own columns.
//!
//! Those have no qualifier, and the columns of whatever is joined to the table have one. Each step on the way treats a row of
//! the table in the same way whatever other rows it has. So rows that the steps cannot tell apart may be added up first.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, TableReference};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, Filter, Join, Limit, LogicalPlan, Projection, TableScan, ident};
use silt_sql::plan_walk::Walk;

/// Nested projections can double an expression's size at each level.
const MAX_EXPRESSION_NODES: usize = 4096;

pub(crate) struct TableRows {
    pub scan: TableScan,
    /// All of the table's columns.
    pub schema: DFSchema,
    /// What its rows must pass before any join, in the order in which they are tested.
    pub conditions: Vec<Expr>,
    pub steps: Vec<RowStep>,
}

#[derive(Clone)]
pub(crate) enum RowStep {
    Filter(Expr),
    /// The input on the table's side is out of date, as is the schema.
    Join {
        join: Join,
        is_table_left: bool,
    },
}

impl TableRows {
    /// The way from `scan` to `plan`, and what each column of `plan` is. `None` if anything else lies between them.
    pub fn of(plan: &LogicalPlan, scan: &TableScan) -> Option<(Self, Vec<Expr>)> {
        match plan {
            LogicalPlan::TableScan(found) if std::ptr::eq(found, scan) && scan.fetch.is_none() => {
                let schema = DFSchema::try_from(scan.source.schema()).ok()?;
                let columns = scan.projected_schema.fields().iter().map(|field| ident(field.name())).collect();
                // The scan's filters are inexact, so a filter above it has them too.
                Some((Self { scan: scan.clone(), schema, conditions: Vec::new(), steps: Vec::new() }, columns))
            }
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input, scan),
            // This is a security barrier. The steps keep their order, and an error in the subtotals only makes the query scan.
            LogicalPlan::Limit(Limit { skip: None, fetch: None, input }) => Self::of(input, scan),
            LogicalPlan::Projection(Projection { expr, input, .. }) => {
                let (rows, columns) = Self::of(input, scan)?;
                Some((rows, expr.iter().map(|it| expanded(it, input.schema(), &columns)).collect::<Option<_>>()?))
            }
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                let (mut rows, columns) = Self::of(input, scan)?;
                let predicate = expanded(predicate, input.schema(), &columns)?;
                if rows.steps.is_empty() {
                    rows.conditions.extend(split_conjunction_owned(predicate));
                } else {
                    rows.steps.push(RowStep::Filter(predicate));
                }
                Some((rows, columns))
            }
            LogicalPlan::Join(join) if !join.null_aware => Self::of_join(join, scan),
            _ => None,
        }
    }

    fn of_join(old: &Join, scan: &TableScan) -> Option<(Self, Vec<Expr>)> {
        use JoinType::*;
        let from_left = Self::of(&old.left, scan);
        let is_table_left = from_left.is_some();
        let (mut rows, ours) = from_left.or_else(|| Self::of(&old.right, scan))?;
        let keeps_both = match (old.join_type, is_table_left) {
            (Inner, _) | (Left, true) | (Right, false) => true,
            (LeftSemi | LeftAnti, true) | (RightSemi | RightAnti, false) => false,
            _ => return None,
        };
        let mut join = old.clone();
        let other = if is_table_left { &mut join.right } else { &mut join.left };
        *other = Arc::new(requalified(other, rows.steps.len()).ok()?);
        let theirs = Vec::from_iter(other.schema().columns().into_iter().map(Expr::Column));
        let [left, right] = if is_table_left { [&ours[..], &theirs] } else { [&theirs[..], &ours] };
        for (a, b) in &mut join.on {
            *a = expanded(a, old.left.schema(), left)?;
            *b = expanded(b, old.right.schema(), right)?;
        }
        let both = [left, right].concat();
        if let Some(filter) = &mut join.filter {
            *filter = expanded(filter, &old.left.schema().join(old.right.schema()).ok()?, &both)?;
        }
        rows.steps.push(RowStep::Join { join, is_table_left });
        Some((rows, if keeps_both { both } else { ours }))
    }
}

impl RowStep {
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Filter(predicate) => vec![predicate],
            Self::Join { join, .. } => join.on.iter_mut().flat_map(|(a, b)| [a, b]).chain(&mut join.filter).collect(),
        }
    }

    pub fn over(self, input: LogicalPlan) -> Result<LogicalPlan> {
        match self {
            Self::Filter(predicate) => Filter::try_new(predicate, input.into()).map(LogicalPlan::Filter),
            Self::Join { join, is_table_left } => {
                let Join { left, right, on, filter, join_type, join_constraint, null_equality, .. } = join;
                let [left, right] = if is_table_left { [input.into(), right] } else { [left, input.into()] };
                Join::try_new(left, right, on, filter, join_type, join_constraint, null_equality, false)
                    .map(LogicalPlan::Join)
            }
        }
    }
}

/// The scans that may have a way to this plan.
pub(crate) fn scans_under(plan: &LogicalPlan) -> Vec<&TableScan> {
    use LogicalPlan::*;
    match plan {
        TableScan(scan) => vec![scan],
        SubqueryAlias(_) | Projection(_) | Filter(_) | Join(_) | Limit(_) => {
            plan.inputs().into_iter().flat_map(scans_under).collect()
        }
        _ => Vec::new(),
    }
}

/// Each column gets a qualifier of its own, since the projections and aliases that kept their names apart are gone.
fn requalified(plan: &Arc<LogicalPlan>, step: usize) -> Result<LogicalPlan> {
    let columns = plan.schema().columns().into_iter().enumerate().map(|(at, column)| {
        let name = column.name.clone();
        Expr::Column(column).alias_qualified(Some(TableReference::bare(format!("joined {step} {at}"))), name)
    });
    Projection::try_new(columns.collect(), Arc::clone(plan)).map(LogicalPlan::Projection)
}

/// Puts `columns` in place of those of `schema`, and drops aliases. `None` if it depends on anything but its row and values.
pub(crate) fn expanded(expr: &Expr, schema: &DFSchema, columns: &[Expr]) -> Option<Expr> {
    let mut nodes = 0;
    let meaning = |column: &Column| schema.index_of_column(column).map(|at| &columns[at]);
    let is_unfit = |part: &Expr| {
        use Expr::*;
        nodes += 1;
        if let Column(column) = part {
            meaning(column)?.apply(|_| {
                nodes += 1;
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let is_subquery = matches!(part, ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_));
        let is_foreign = matches!(part, OuterReferenceColumn(..) | GroupingSet(_)) || part.is_volatile_node();
        Ok(is_subquery || is_foreign || nodes > MAX_EXPRESSION_NODES)
    };
    if expr.exists(is_unfit).ok()? {
        return None;
    }
    let expand = |part| {
        Ok(match part {
            Expr::Alias(alias) => Transformed::yes(*alias.expr),
            Expr::Column(column) => Transformed::yes(meaning(&column)?.clone()),
            other => Transformed::no(other),
        })
    };
    expr.clone().transform_up(expand).data().ok()
}
