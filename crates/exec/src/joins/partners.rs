//! Which scanned columns must have a partner in which others, for their rows to matter.
//!
//! Each column of each operator gets two lists of columns below it, from the leaves up. Its *sources* each have every
//! value that it has. Its *dependants* are scanned, and can lose all their rows outside any set of values: the operator
//! then loses only rows that are outside that set. Where a join ignores one side's unmatched rows, the other side's
//! sources may filter that side's dependants.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Window};
use itertools::Itertools;
use silt_scan::leaf::KeyFilter;
use silt_sql::plan_walk::Walk;

/// A plan that can be run for its keys: a scan, a list of values, or groups with a `HAVING`.
pub struct JoinInput<'a> {
    pub plan: &'a LogicalPlan,
    /// Its scans, as numbers of inputs.
    pub scans: Vec<usize>,
}

/// A column of an input.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ScanColumn {
    pub input: usize,
    pub column: usize,
}

/// The rows of `to` whose values `from` lacks can be dropped. All the links from one input to another come from the one join
/// where the two meet, so a row can also be dropped unless one row of `from` has all of its linked values together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PartnerLink {
    pub from: ScanColumn,
    pub to: ScanColumn,
    /// Whether the join is a `NOT IN`. Then a null on either side matters although it equals nothing: those of `to` must
    /// stay, and if `from` has one then every row of `to` must.
    pub is_null_aware: bool,
}

#[derive(Default)]
pub struct Partners<'a> {
    /// The scans among them are in the order that a walk of the plan meets them.
    pub inputs: Vec<JoinInput<'a>>,
    pub links: Vec<PartnerLink>,
    /// Whether some join is of a kind that never runs inside a scan.
    pub has_unfused_join: bool,
}

#[derive(Clone, Default)]
struct Lineage {
    sources: Vec<ScanColumn>,
    dependants: Vec<ScanColumn>,
}

impl<'a> Partners<'a> {
    pub fn of(plan: &'a LogicalPlan) -> Self {
        let mut partners = Self::default();
        partners.trace(plan);
        partners.links = partners.links.into_iter().unique().collect();
        partners
    }

    /// One for each of the plan's columns.
    fn trace(&mut self, plan: &'a LogicalPlan) -> Vec<Lineage> {
        let first = self.inputs.len();
        let mut inputs = plan.inputs().into_iter().map(|input| self.trace(input)).collect_vec();
        let through = |exprs: &[Expr], input: &LogicalPlan| {
            let lineage = |expr| column_of(expr, input.schema()).map(|column| inputs[0][column].clone());
            exprs.iter().map(|expr| lineage(expr).unwrap_or_default()).collect_vec()
        };
        let mut columns = match plan {
            LogicalPlan::TableScan(_) | LogicalPlan::Values(_) => self.leaf(plan),
            LogicalPlan::Filter(filter) if matches!(*filter.input, LogicalPlan::Aggregate(_)) && is_steady(plan) => {
                self.having(plan, first, inputs.remove(0))
            }
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => inputs.remove(0),
            LogicalPlan::Projection(projection) => through(&projection.expr, &projection.input),
            LogicalPlan::Aggregate(totals) if !totals.group_expr.iter().any(is_grouping_set) => {
                through(&totals.group_expr, &totals.input)
            }
            LogicalPlan::Join(join) => {
                self.has_unfused_join |= join.join_type != JoinType::Inner || join.on.len() != 1;
                let (left, right) = (inputs.remove(0), inputs.remove(0));
                if join.null_aware { self.not_in(join, left, &right) } else { self.join(join, left, right) }
            }
            LogicalPlan::Union(_) => united(inputs),
            LogicalPlan::Window(window) => windowed(window, inputs.remove(0)),
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => inputs.remove(0),
            // Under a limit, one row's fate depends on the others.
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => without_dependants(inputs.remove(0)),
            _ => Vec::new(),
        };
        columns.resize(plan.schema().fields().len(), Lineage::default());
        columns
    }

    fn leaf(&mut self, plan: &'a LogicalPlan) -> Vec<Lineage> {
        let input = self.inputs.len();
        let is_scan = matches!(plan, LogicalPlan::TableScan(_));
        self.inputs.push(JoinInput { plan, scans: Vec::from_iter(is_scan.then_some(input)) });
        let is_steady = is_steady(plan);
        let lineage = |(column, ty): (usize, &DataType)| {
            let sources = Vec::from_iter((is_steady && KeyFilter::takes(ty)).then_some(ScanColumn { input, column }));
            Lineage { dependants: if is_scan { sources.clone() } else { Vec::new() }, sources }
        };
        plan.schema().fields().iter().map(|field| field.data_type()).enumerate().map(lineage).collect()
    }

    /// Its keys filter its own scans too, so that running it a second time costs little.
    fn having(&mut self, plan: &'a LogicalPlan, first: usize, mut columns: Vec<Lineage>) -> Vec<Lineage> {
        let input = self.inputs.len();
        let scans = (first..input).filter(|&below| matches!(self.inputs[below].plan, LogicalPlan::TableScan(_)));
        self.inputs.push(JoinInput { plan, scans: scans.collect() });
        for (column, lineage) in columns.iter_mut().enumerate().filter(|(_, it)| !it.sources.is_empty()) {
            let itself = Lineage { sources: vec![ScanColumn { input, column }], dependants: Vec::new() };
            self.link(&itself, lineage);
            lineage.absorb(&itself);
        }
        columns
    }

    fn join(&mut self, join: &Join, mut left: Vec<Lineage>, mut right: Vec<Lineage>) -> Vec<Lineage> {
        use JoinType::*;
        let (needs_left_partner, needs_right_partner) = match join.join_type {
            Inner | LeftSemi | RightSemi => (true, true),
            Left | LeftAnti | LeftMark => (true, false),
            Right | RightAnti | RightMark => (false, true),
            Full => (false, false),
        };
        let keys = join.on.iter().filter(|_| join.null_equality == NullEquality::NullEqualsNothing);
        let keys = keys.filter_map(|(l, r)| column_of(l, join.left.schema()).zip(column_of(r, join.right.schema())));
        let (below_left, below_right) = (left.clone(), right.clone());
        for (l, r) in keys {
            let (below_left, below_right) = (&below_left[l], &below_right[r]);
            if needs_left_partner {
                self.link(below_left, below_right);
            }
            if needs_right_partner {
                self.link(below_right, below_left);
            }
            if needs_left_partner && needs_right_partner {
                left[l].absorb(below_right);
                right[r].absorb(below_left);
            }
        }
        // Dropping a row of an outer join's optional side would make a row of nulls.
        let optional = without_dependants;
        match join.join_type {
            Inner => [left, right].concat(),
            Left => [left, optional(right)].concat(),
            Right => [optional(left), right].concat(),
            Full => [optional(left), optional(right)].concat(),
            LeftSemi | LeftAnti | LeftMark => left,
            RightSemi | RightAnti | RightMark => right,
        }
    }

    /// The left side's keys may filter the subquery only if they show whether the left side has a null. A join below could
    /// make one that no scan has.
    fn not_in(&mut self, join: &Join, left: Vec<Lineage>, right: &[Lineage]) -> Vec<Lineage> {
        let has_join = join.left.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).unwrap_or(true);
        if let ([(l, r)], None, JoinType::LeftAnti, false) = (&join.on[..], &join.filter, join.join_type, has_join)
            && let Some((l, r)) = column_of(l, join.left.schema()).zip(column_of(r, join.right.schema()))
        {
            let first = self.links.len();
            self.link(&left[l], &right[r]);
            self.links[first..].iter_mut().for_each(|link| link.is_null_aware = true);
        }
        if join.join_type == JoinType::LeftAnti { left } else { Vec::new() }
    }

    fn link(&mut self, from: &Lineage, to: &Lineage) {
        let pairs = from.sources.iter().cartesian_product(&to.dependants);
        self.links.extend(pairs.map(|(&from, &to)| PartnerLink { from, to, is_null_aware: false }));
    }
}

fn without_dependants(columns: Vec<Lineage>) -> Vec<Lineage> {
    columns.into_iter().map(|it| Lineage { dependants: Vec::new(), ..it }).collect()
}

/// No branch of a union has all of its values, but each can lose rows.
fn united(branches: Vec<Vec<Lineage>>) -> Vec<Lineage> {
    let mut columns = vec![Lineage::default(); branches[0].len()];
    for branch in branches {
        columns.iter_mut().zip(branch).for_each(|(column, own)| column.dependants.extend(own.dependants));
    }
    columns
}

/// A window's input can lose only whole partitions.
fn windowed(window: &Window, mut columns: Vec<Lineage>) -> Vec<Lineage> {
    let partitions_by = |call: &Expr, column: usize| match call.clone().unalias() {
        Expr::WindowFunction(call) => {
            call.params.partition_by.iter().any(|key| column_of(key, window.input.schema()) == Some(column))
        }
        _ => false,
    };
    for (column, lineage) in columns.iter_mut().enumerate() {
        if !window.window_expr.iter().all(|call| partitions_by(call, column)) {
            lineage.dependants.clear();
        }
    }
    columns
}

impl Lineage {
    /// For a column that now equals the other in every row.
    fn absorb(&mut self, other: &Self) {
        self.sources = self.sources.iter().chain(&other.sources).copied().unique().collect();
        self.dependants = self.dependants.iter().chain(&other.dependants).copied().unique().collect();
    }
}

/// Whether it gives the same rows each time. A sum of floats, or a limit, depends on the order in which they come.
pub(crate) fn is_steady(plan: &LogicalPlan) -> bool {
    let is_exact = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(call) => ["count", "sum", "avg", "min", "max"].contains(&call.func.name()),
        _ => false,
    };
    let varies = |node: &LogicalPlan| {
        let is_known = match node {
            LogicalPlan::Aggregate(totals) => {
                let has_floats = totals.schema.fields().iter().any(|field| field.data_type().is_floating());
                !has_floats && totals.aggr_expr.iter().all(is_exact)
            }
            LogicalPlan::TableScan(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::EmptyRelation(_) => true,
            _ => matches!(node, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Values(_)),
        };
        Ok(!is_known || node.expressions().iter().any(Expr::is_volatile))
    };
    plan.exists(varies).is_ok_and(|varies| !varies)
}

fn is_grouping_set(key: &Expr) -> bool {
    matches!(key.clone().unalias(), Expr::GroupingSet(_))
}

/// The column whose values an expression has.
fn column_of(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    let is_integer = |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| ty.is_signed_integer());
    match expr {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => column_of(&alias.expr, schema),
        Expr::Cast(cast) if is_integer(expr) && is_integer(&cast.expr) => column_of(&cast.expr, schema),
        _ => None,
    }
}
