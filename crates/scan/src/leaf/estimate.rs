//! Estimates how much a query will read and how many groups it will make, before its physical plan is chosen.
//!
//! Each partition and each node has a fixed cost that dwarfs a small query, so their number is chosen from the rows to
//! be scanned. Estimating also lists the parts of all the query's tables concurrently, and physical planning reuses
//! those lists. No answer depends on an estimate.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use datafusion::prelude::SessionConfig;
use futures::future::try_join_all;
use silt_core::Result;
use silt_sql::error::from_datafusion;
use silt_sql::functions::bitmaps::{BITMAP_WORD, WORD_BITS};

use super::spec::ScanSpec;
use super::table::{SiltTable, WillBeDivided};

/// A partition is a task, and in most plans a hash table and a channel to every other. It should have this many rows.
const PARTITION_ROWS: u64 = 1 << 19;
/// The same for rows that go straight into a fused aggregate, which cost far less each.
const SUMMED_PARTITION_ROWS: u64 = 1 << 21;
/// A partition should have this many rows for each group. It passes all its groups on, and merging one costs about as
/// much as summing a tenth of this many rows.
const ROWS_PER_GROUP: u64 = 512;
const MAX_PARTITION_ROWS: u64 = 1 << 23;
const FEW_GROUPS: u64 = 1 << 14;
/// Up to this many groups are kept in an array, if their keys allow.
pub const ARRAY_GROUPS: u64 = 1 << 22;
/// The build side of a join is collected whole, rather than shuffled with the other side, up to this size.
const COLLECTED_BYTES: usize = 64 << 20;

pub struct Estimate {
    /// The pruned parts of each scan of a stored table.
    pub scans: Vec<Arc<ScanSpec>>,
    /// An estimate of the most groups that any of the query's aggregates makes.
    pub groups: u64,
    /// Whether the rows scanned are a fair measure of the work. They are not for a cross join, a recursive query or a
    /// generated series.
    is_complete: bool,
}

impl Estimate {
    /// `prunes_blocks` is the setting `silt.prune_blocks`.
    pub async fn of(plan: &LogicalPlan, prunes_blocks: bool) -> Result<Self> {
        let mut scans = Vec::new();
        let mut aggregates = Vec::new();
        let mut is_complete = true;
        let visited = plan.apply(|node| {
            match node {
                LogicalPlan::TableScan(scan) => {
                    match source_as_provider(&scan.source).ok().and_then(SiltTable::from_provider) {
                        Some(table) => scans.push((table, scan)),
                        None => is_complete = false,
                    }
                }
                LogicalPlan::Aggregate(aggregate) => aggregates.push(aggregate),
                LogicalPlan::Join(join) if join.on.is_empty() => is_complete = false,
                LogicalPlan::RecursiveQuery(_) | LogicalPlan::Unnest(_) => is_complete = false,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.map_err(from_datafusion)?;
        let groups = aggregates.iter().map(|aggregate| groups_of(aggregate, scans.iter().map(|scan| &*scan.0))).max();
        let specs = scans.iter().map(|(table, scan)| async move {
            if prunes_blocks { table.prune_blocks(&scan.filters).await } else { table.prune(&scan.filters).await }
        });
        let specs = try_join_all(specs.collect::<Vec<_>>()).await?;
        // A scan with a limit stops after its first few blocks, so it says nothing of the rest.
        for ((table, scan), spec) in scans.iter().zip(&specs).filter(|((_, scan), _)| scan.fetch.is_none()) {
            table.record_heat(spec, scan.projection.as_ref());
        }
        let scans = specs;
        let rows = scans.iter().map(|scan| scan.rows_visited()).sum();
        Ok(Self { scans, groups: groups.unwrap_or(0).min(rows), is_complete })
    }

    /// How many rows justify one more partition.
    pub fn partition_rows(&self) -> u64 {
        match &self.scans[..] {
            [scan] if self.sums_into((scan.rows_visited() / 2).min(ARRAY_GROUPS)) => {
                (self.groups * ROWS_PER_GROUP).clamp(SUMMED_PARTITION_ROWS, MAX_PARTITION_ROWS)
            }
            _ if self.is_summed() => SUMMED_PARTITION_ROWS,
            _ => PARTITION_ROWS,
        }
    }

    /// Whether the query aggregates at most one big table into a few groups.
    pub fn is_summed(&self) -> bool {
        self.sums_into(FEW_GROUPS)
    }

    fn sums_into(&self, most_groups: u64) -> bool {
        let big_tables = self.scans.iter().filter(|scan| scan.is_of_big_table()).count();
        self.is_complete && (1..=most_groups).contains(&self.groups) && big_tables <= 1
    }

    /// Sizes the plan for running on this many nodes.
    pub fn configure(&self, config: &mut SessionConfig, nodes: usize) {
        let rows: u64 = self.scans.iter().map(|scan| scan.rows_visited()).sum();
        let options = config.options_mut();
        options.optimizer.hash_join_single_partition_threshold = COLLECTED_BYTES;
        if self.is_complete {
            let worth_having = (rows / nodes as u64).div_ceil(self.partition_rows()) as usize;
            options.execution.target_partitions = worth_having.clamp(1, options.execution.target_partitions);
            // Scans divide their own rows evenly.
            options.optimizer.enable_round_robin_repartition = false;
        }
        if nodes > 1 {
            // An operator over a single partition assumes that it sees every row, so it could not run on one node's
            // assignment.
            options.execution.target_partitions = options.execution.target_partitions.max(2);
            options.optimizer.enable_round_robin_repartition = false;
            config.set_extension(Arc::new(WillBeDivided));
        }
    }
}

/// Estimates an aggregate's groups as the product of its keys' distinct values. Columns are matched to tables by name.
/// An expression, or a column of which nothing is known, is taken to have few values.
fn groups_of<'a>(aggregate: &Aggregate, tables: impl Iterator<Item = &'a SiltTable> + Clone) -> u64 {
    let values = |expr: &Expr| {
        let (column, step) = match expr.clone().unalias() {
            Expr::ScalarFunction(mut call) if call.func == *BITMAP_WORD => (call.args.pop()?, WORD_BITS as u64),
            other => (other, 1),
        };
        let Expr::Column(column) = column else { return None };
        tables.clone().filter_map(|table| table.most_values(&column.name, step)).max()
    };
    aggregate.group_expr.iter().filter_map(values).fold(1, u64::saturating_mul)
}
