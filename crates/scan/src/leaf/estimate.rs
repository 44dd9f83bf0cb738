//! Estimates how much a query will read and how many groups it will make, before its physical plan is chosen.
//!
//! Each partition and each node has a fixed cost that dwarfs a small query, so their number is chosen from the rows to
//! be scanned, and from what the plan does with each. Estimating also lists the parts of all the query's tables concurrently, and physical planning reuses
//! those lists. Only live rows count, so updates change no plan. No answer depends on an estimate.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Sort, TableScan};
use datafusion::prelude::SessionConfig;
use futures::future::try_join_all;
use silt_core::Result;
use silt_sql::error::from_datafusion;
use silt_sql::functions::bitmaps::{BITMAP_WORD, WORD_BITS};
use silt_sql::plan_walk::{Walk, WalkPlan};

use super::parallelism::Parallelism;
use super::spec::ScanSpec;
use super::table::SiltTable;

/// A partition is a task, and in most plans a hash table and a channel to every other. It should have this many rows.
const PARTITION_ROWS: u64 = 1 << 19;
/// The same for rows that go straight into a fused aggregate, which cost far less each.
const SUMMED_PARTITION_ROWS: u64 = 1 << 21;
/// A partition should have this many rows for each group. It passes all its groups on, and merging one costs about as
/// much as summing a tenth of this many rows.
const ROWS_PER_GROUP: u64 = 512;
/// If only the top groups are wanted, a partition passes few of them on, and a group costs it little more than a row.
const GROUPS_PER_RANKED_ROW: u64 = 2;
const MAX_PARTITION_ROWS: u64 = 1 << 23;
const FEW_GROUPS: u64 = 1 << 14;
/// Up to this many groups are kept in an array, if their keys allow.
pub const ARRAY_GROUPS: u64 = 1 << 22;

/// What parts of a plan add to the cost of a row, where a plain sum costs one.
const JOIN_COST: u64 = 2;
const LONG_VALUE_COST: u64 = 8;
/// This is for a window, or an aggregate that must hash its rows.
const HASHING_COST: u64 = 24;
/// Expressions cost one for every few of their nodes, beyond those that a simple query has.
const NODES_PER_COST: u64 = 8;
const FREE_NODES: u64 = 64;
const MIN_PARTITION_ROWS: u64 = 1 << 16;
/// A column of long values is taken to have this many, if the scan has as many rows.
const LONG_VALUES: u64 = 1 << 17;

pub struct Estimate {
    /// The pruned parts of each scan of a stored table.
    pub scans: Vec<Arc<ScanSpec>>,
    /// An estimate of the most groups that any of the query's aggregates makes.
    pub groups: u64,
    /// Whether the rows scanned are a fair measure of the work. They are not for a cross join, a recursive query or a
    /// generated series.
    is_complete: bool,
    /// Whether some aggregate is sure to use hash tables, however few its groups.
    is_hashed: bool,
    /// Whether only the top groups of an aggregate are wanted, and all the rows in the scan's window are added to it.
    ranks_every_row: bool,
    /// The rows of the scan that leads to the most work, and the cost of each, where a plain sum costs one.
    costliest_rows: u64,
    row_cost: u64,
}

impl Estimate {
    /// `prunes_blocks` is the setting `silt.prune_blocks`.
    pub async fn of(plan: &LogicalPlan, prunes_blocks: bool) -> Result<Self> {
        let mut scans = Vec::new();
        let mut aggregates = Vec::new();
        let (mut is_complete, mut is_ranked) = (true, false);
        let (mut joins, mut windows, mut nodes) = (0_u64, 0, 0_u64);
        let visited = plan.apply(|node| {
            joins += u64::from(matches!(node, LogicalPlan::Join(_)));
            windows += u64::from(matches!(node, LogicalPlan::Window(_)));
            nodes += expression_nodes(node)?;
            match node {
                LogicalPlan::TableScan(scan) => {
                    match source_as_provider(&scan.source).ok().and_then(SiltTable::from_provider) {
                        Some(table) => scans.push((table, scan)),
                        None => is_complete &= has_few_rows(scan),
                    }
                }
                LogicalPlan::Aggregate(aggregate) => aggregates.push(aggregate),
                LogicalPlan::Sort(sort) => is_ranked |= ranks_groups(sort),
                LogicalPlan::Join(join) if join.on.is_empty() => is_complete = false,
                LogicalPlan::RecursiveQuery(_) | LogicalPlan::Unnest(_) => is_complete = false,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.map_err(from_datafusion)?;
        let specs = scans.iter().map(|(table, scan)| async move {
            if prunes_blocks { table.prune_blocks(&scan.filters).await } else { table.prune(&scan.filters).await }
        });
        let specs = try_join_all(specs.collect::<Vec<_>>()).await?;
        // A scan with a limit stops after its first few blocks, so it says nothing of the rest.
        for ((table, scan), spec) in scans.iter().zip(&specs).filter(|((_, scan), _)| scan.fetch.is_none()) {
            table.record_heat(spec, scan.projection.as_ref());
        }
        let rows = specs.iter().map(|scan| scan.live_rows()).sum();
        let tables = || scans.iter().map(|scan| &*scan.0);
        let is_long = |name: &str| {
            tables().zip(&specs).any(|(table, spec)| spec.live_rows() >= LONG_VALUES && table.has_long_values(name))
        };
        let groups = aggregates.iter().map(|aggregate| groups_of(aggregate, tables(), is_long)).max().unwrap_or(0);
        let is_hashed = aggregates.iter().any(|aggregate| is_hashed(aggregate, is_long));

        let plan_cost = joins.saturating_sub(1) * JOIN_COST
            + nodes.saturating_sub(FREE_NODES) / NODES_PER_COST
            + (windows.min(1) + u64::from(is_hashed || groups > ARRAY_GROUPS)) * HASHING_COST;
        let work = scans.iter().zip(&specs).map(|((table, scan), spec)| {
            let long_columns = scan.projected_schema.fields().iter().filter(|it| table.has_long_values(it.name()));
            let cost = plan_cost + long_columns.take(2).count() as u64 * LONG_VALUE_COST;
            let rows = spec.live_rows();
            (rows + table.expected_rows().unwrap_or(rows).min(rows) * cost, rows)
        });
        let (work, costliest_rows) = work.max().unwrap_or_default();
        let row_cost = (work / costliest_rows.max(1)).max(1);
        let ranks_every_row = is_ranked && scans.iter().all(|(table, scan)| has_only_a_window(table, scan));
        let groups = groups.min(rows);
        Ok(Self { scans: specs, groups, is_complete, is_hashed, ranks_every_row, costliest_rows, row_cost })
    }

    /// How many rows justify one more partition on a worker.
    pub fn partition_rows(&self) -> u64 {
        self.costly_partition_rows(self.plain_partition_rows(true))
    }

    fn costly_partition_rows(&self, plain: u64) -> u64 {
        (plain.max(SUMMED_PARTITION_ROWS) / self.row_cost).clamp(MIN_PARTITION_ROWS, plain)
    }

    /// The same, if they had no [cost](Self::row_cost) beyond the usual. Only workers pick out their top groups.
    fn plain_partition_rows(&self, is_spread: bool) -> u64 {
        let is_ranked = is_spread && self.ranks_every_row && !self.is_summed();
        match &self.scans[..] {
            [scan] if is_ranked && self.sums_into((scan.live_rows() / 2).min(ARRAY_GROUPS)) => {
                (self.groups / GROUPS_PER_RANKED_ROW).max(PARTITION_ROWS)
            }
            [scan] if self.sums_into((scan.live_rows() / 2).min(ARRAY_GROUPS)) => {
                (self.groups * ROWS_PER_GROUP).clamp(SUMMED_PARTITION_ROWS, MAX_PARTITION_ROWS)
            }
            _ if self.is_summed() => SUMMED_PARTITION_ROWS,
            _ => PARTITION_ROWS,
        }
    }

    /// Whether it may read enough rows for their groups to outgrow its memory, whatever [`Self::groups`] says.
    pub fn may_be_large(&self) -> bool {
        !self.is_complete || self.scans.iter().map(|scan| scan.live_rows()).sum::<u64>() > MIN_PARTITION_ROWS
    }

    /// Whether the query aggregates at most one big table into a few groups.
    pub fn is_summed(&self) -> bool {
        self.sums_into(FEW_GROUPS)
    }

    fn sums_into(&self, most_groups: u64) -> bool {
        let big_tables = self.scans.iter().filter(|scan| scan.is_of_big_table()).count();
        self.is_complete && !self.is_hashed && (1..=most_groups).contains(&self.groups) && big_tables <= 1
    }

    /// Sizes the plan for running on this many nodes, in a session with this configuration.
    pub fn parallelism(&self, config: &SessionConfig, nodes: usize) -> Parallelism {
        let rows: u64 = self.scans.iter().map(|scan| scan.live_rows()).sum();
        let mut chosen = Parallelism::of(config);
        if self.is_complete {
            let plain = self.plain_partition_rows(nodes > 1);
            let for_all_rows = (rows / nodes as u64).div_ceil(plain);
            let for_costliest = (self.costliest_rows / nodes as u64).div_ceil(self.costly_partition_rows(plain));
            let worth_having = for_all_rows.max(for_costliest) as usize;
            chosen.partitions = worth_having.clamp(1, chosen.partitions);
            // Scans divide their own rows evenly.
            // So dealing them out again would gain nothing. It stays on for a plan on one node whose estimate is not
            // complete, and needs turning on nowhere else. It was not measured, and no journal entry covers it.
            chosen.repartitions_rows = false;
        }
        if nodes > 1 {
            // An operator over a single partition assumes that it sees every row, so it could not run on one node's
            // assignment.
            chosen.partitions = chosen.partitions.max(2);
            // Off for every spread plan, as above. No gain was measured, and no journal entry covers it.
            chosen.repartitions_rows = false;
            chosen.will_be_divided = true;
        }
        chosen
    }
}

/// Whether it keeps the groups of an aggregate that are highest in one of its results.
fn ranks_groups(sort: &Sort) -> bool {
    let input = if let LogicalPlan::Projection(projection) = &*sort.input { &projection.input } else { &sort.input };
    let descends = sort.expr.first().is_some_and(|first| !first.asc);
    sort.fetch.is_some() && descends && matches!(**input, LogicalPlan::Aggregate(_))
}

/// Whether the scan has no filter but on its table's sort key. Of any other, nothing tells how many rows will pass.
fn has_only_a_window(table: &SiltTable, scan: &TableScan) -> bool {
    let schema = table.stored_schema();
    let sort_column = schema.order_by.first().and_then(|&id| schema.column(id));
    let mut filtered = scan.filters.iter().flat_map(Expr::column_refs);
    filtered.all(|column| sort_column.is_some_and(|sort_column| sort_column.name == column.name))
}

/// Whether a table that is not stored says that it has too few rows to be worth a partition.
fn has_few_rows(scan: &TableScan) -> bool {
    let rows = || source_as_provider(&scan.source).ok()?.statistics()?.num_rows.get_value().copied();
    rows().is_some_and(|rows| rows as u64 <= MIN_PARTITION_ROWS)
}

/// How many nodes an operator's expressions have, other than plain columns. A scan's filters are also those of the operator
/// above it, and a list of constants costs little however long it is.
fn expression_nodes(operator: &LogicalPlan) -> datafusion::common::Result<u64> {
    let mut nodes = 0;
    if matches!(operator, LogicalPlan::Aggregate(_) | LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) {
        operator.apply_exprs(|root| {
            root.apply(|expr| {
                nodes += u64::from(!matches!(expr, Expr::Column(_) | Expr::Alias(_)));
                Ok(if matches!(expr, Expr::InList(_)) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
            })
        })?;
    }
    Ok(nodes)
}

fn is_hashed(aggregate: &Aggregate, is_long: impl Fn(&str) -> bool) -> bool {
    aggregate.group_expr.iter().chain(&aggregate.aggr_expr).any(|expr| match expr.clone().unalias() {
        Expr::Column(key) => is_long(&key.name),
        Expr::AggregateFunction(call) => call.params.distinct,
        other => matches!(other, Expr::GroupingSet(_)),
    })
}

/// Estimates an aggregate's groups as the product of its keys' distinct values. Columns are matched to tables by name.
/// An expression, or a column of which nothing is known, is taken to have few values.
fn groups_of<'a>(
    aggregate: &Aggregate,
    tables: impl Iterator<Item = &'a SiltTable> + Clone,
    is_long: impl Fn(&str) -> bool,
) -> u64 {
    let values = |expr: &Expr| {
        let (column, step) = match expr.clone().unalias() {
            Expr::ScalarFunction(mut call) if call.func == *BITMAP_WORD => (call.args.pop()?, WORD_BITS as u64),
            other => (other, 1),
        };
        let Expr::Column(column) = column else { return None };
        let bounded = tables.clone().filter_map(|table| table.most_values(&column.name, step)).max();
        bounded.or_else(|| is_long(&column.name).then_some(LONG_VALUES))
    };
    aggregate.group_expr.iter().filter_map(values).fold(1, u64::saturating_mul)
}
