//! Runs the filtered inputs of a join for their keys alone, the smallest first, and filters the scans by them.
//!
//! Each step leaves a plan with the same answer, so any may be left out. One is if it fails, or finds too many keys to
//! be of use.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result as DataFusionResult;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, TableScan};
use futures::future::try_join_all;
use itertools::Itertools;
use silt_core::Result;
use silt_scan::leaf::{KeyFilter, ScanSpec, SiltTable};
use silt_sql::error::from_datafusion;
use tokio::sync::mpsc;

use super::partners::{JoinInput, PartnerLink, Partners};

const MOST_INPUTS: usize = 32;
/// An input that gives more rows than this is given up. So is one whose keys do not fit in the query's memory.
const MOST_ROWS: u64 = 1 << 22;
/// A filter that passes more than this fraction of a table saves less than it costs.
const USEFUL_FRACTION: f64 = 0.6;
/// What a table's own filters are taken to pass, until it has been run.
const GUESSED_FRACTION: f64 = 0.25;
/// Scanning this many rows for their keys costs about as much as shuffling and joining one.
const SCANS_PER_JOIN: u64 = 12;

pub trait KeyScanner: Sync {
    /// Sends the rows of an optimised plan, until nobody listens.
    fn run(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> impl Future<Output = Result<()>> + Send;

    /// An empty reservation in the query's memory.
    fn reservation(&self) -> MemoryReservation;
}

/// `is_forced` takes every step that is allowed, for testing with tiny tables.
pub async fn transfer(plan: LogicalPlan, is_forced: bool, runner: &impl KeyScanner) -> Result<LogicalPlan> {
    let Partners { inputs, mut links } = Partners::of(&plan);
    if links.is_empty() || inputs.len() > MOST_INPUTS {
        return Ok(plan);
    }
    let scans = try_join_all(inputs.iter().map(|input| Scan::of(input.plan))).await?;
    let scans: HashMap<_, _> = scans.into_iter().enumerate().filter_map(|(at, scan)| Some((at, scan?))).collect();
    // One big table and a small one or two are joined inside the scan, which needs no help.
    let big = scans.values().filter(|scan| scan.spec.is_of_big_table()).count();
    if !is_forced && (big == 0 || big == 1 && inputs.len() <= 3) {
        return Ok(plan);
    }
    // Another kind of table may give other rows when it is read again.
    let is_ours = |input: usize| inputs[input].scans.iter().all(|scan| scans.contains_key(scan));
    links.retain(|link| is_ours(link.from.input) && is_ours(link.to.input));

    let mut transfer = Transfer { inputs, links, scans, was_run: HashSet::new(), is_forced };
    while let Some((source, links)) = transfer.next_step() {
        transfer.step(source, links, runner).await;
    }
    let every_scan = transfer.inputs.iter().positions(|input| matches!(input.plan, LogicalPlan::TableScan(_)));
    transfer.narrowed(&plan, &every_scan.collect_vec()).map_err(from_datafusion)
}

struct Transfer<'a> {
    inputs: Vec<JoinInput<'a>>,
    links: Vec<PartnerLink>,
    /// Those of the inputs that scan a table of ours.
    scans: HashMap<usize, Scan<'a>>,
    was_run: HashSet<usize>,
    is_forced: bool,
}

impl Transfer<'_> {
    /// The smallest input that is worth running, and its links to the scans that have not been run.
    fn next_step(&self) -> Option<(usize, Vec<PartnerLink>)> {
        let is_open =
            |link: &PartnerLink| !self.was_run.contains(&link.from.input) && !self.was_run.contains(&link.to.input);
        let steps = self.links.iter().copied().filter(is_open).into_group_map_by(|link| link.from.input);
        let worth_it = steps.into_iter().filter(|(source, links)| self.is_forced || self.is_worth_it(*source, links));
        worth_it.min_by_key(|&(source, _)| (self.sum(&self.inputs[source].scans, Scan::expected_rows), source))
    }

    fn is_worth_it(&self, source: usize, links: &[PartnerLink]) -> bool {
        let own = &self.inputs[source].scans;
        let helped = links.iter().map(|link| link.to.input).filter(|scan| !own.contains(scan)).unique().collect_vec();
        match self.scans.get(&source) {
            Some(scan) => {
                let saved = self.sum(&helped, |scan| scan.spec.rows_visited());
                scan.is_filtered() && scan.spec.rows_visited() <= SCANS_PER_JOIN * saved
            }
            None => self.sum(own, Scan::expected_rows) <= self.sum(&helped, Scan::expected_rows),
        }
    }

    fn sum<'a>(&'a self, scans: &[usize], rows: impl Fn(&Scan<'a>) -> u64) -> u64 {
        scans.iter().map(|scan| rows(&self.scans[scan])).sum()
    }

    async fn step(&mut self, source: usize, links: Vec<PartnerLink>, runner: &impl KeyScanner) -> Option<()> {
        self.was_run.insert(source);
        let columns = links.iter().map(|link| link.from.column).unique().collect_vec();
        let plan = self.keys_of(source, &columns).ok()?;
        let of_whole_table = self.scans.get(&source).filter(|scan| !self.is_forced && !scan.spec.is_lookup());
        let useful_rows =
            of_whole_table.map_or(MOST_ROWS, |scan| (scan.spec.table_rows as f64 * USEFUL_FRACTION) as u64);

        let (sender, batches) = mpsc::channel(16);
        let gathered = gather(batches, &columns, useful_rows.min(MOST_ROWS), runner.reservation());
        let (ran, (rows, found)) = tokio::join!(runner.run(plan, sender), gathered);
        ran.ok()?;
        if let Some(scan) = self.scans.get_mut(&source) {
            scan.counted = Some(if found.is_some() { rows } else { rows.max(scan.expected_rows()) });
        }

        let found = found?;
        for PartnerLink { from, to } in links {
            let (keys, values) = (&found[&from.column], self.scans[&to.input].most_values(to.column));
            let values = self.scans.get(&source).map_or(values, |scan| scan.most_values(from.column).min(values));
            let fraction = (keys.keys() as f64 / values.max(1) as f64).min(1.0);
            let filters = &mut self.scans.get_mut(&to.input)?.key_filters;
            let is_tighter = filters.iter().all(|old| old.column != to.column || keys.keys() < old.keys.keys());
            if is_tighter && (self.is_forced || fraction <= USEFUL_FRACTION) {
                filters.push(Gained { column: to.column, keys: keys.clone(), fraction });
            }
        }
        Some(())
    }

    /// The query for some columns of an input.
    fn keys_of(&self, source: usize, columns: &[usize]) -> DataFusionResult<LogicalPlan> {
        let JoinInput { plan, scans } = &self.inputs[source];
        let mut plan = LogicalPlanBuilder::from(self.narrowed(plan, scans)?);
        if let Some(filters) = self.scans.get(&source).and_then(|scan| conjunction(scan.node.filters.clone())) {
            plan = plan.filter(filters)?;
        }
        plan.select(columns.iter().copied())?.build()
    }

    /// A plan that has these scans, with the filters that they have gained so far.
    fn narrowed(&self, plan: &LogicalPlan, scans: &[usize]) -> DataFusionResult<LogicalPlan> {
        let mut scans = scans.iter().map(|scan| self.scans.get(scan));
        let narrow = |node| match node {
            LogicalPlan::TableScan(_) if let Some(Some(scan)) = scans.next() => Ok(Transformed::yes(scan.narrowed())),
            _ => Ok(Transformed::no(node)),
        };
        plan.clone().transform_down(narrow).data()
    }
}

/// A scan of a table of ours, and what is known of it so far.
struct Scan<'a> {
    node: &'a TableScan,
    table: Arc<SiltTable>,
    spec: Arc<ScanSpec>,
    key_filters: Vec<Gained>,
    counted: Option<u64>,
}

struct Gained {
    column: usize,
    keys: Arc<KeyFilter>,
    /// Of the scan's rows, that it is expected to pass.
    fraction: f64,
}

impl<'a> Scan<'a> {
    async fn of(plan: &'a LogicalPlan) -> Result<Option<Self>> {
        let LogicalPlan::TableScan(node) = plan else { return Ok(None) };
        let Some(table) = source_as_provider(&node.source).ok().and_then(SiltTable::from_provider) else {
            return Ok(None);
        };
        let spec = table.prune(&node.filters).await?;
        Ok(Some(Self { node, table, spec, key_filters: Vec::new(), counted: None }))
    }

    fn name_of(&self, column: usize) -> &str {
        self.node.projected_schema.field(column).name()
    }

    fn most_values(&self, column: usize) -> u64 {
        self.table.most_values(self.name_of(column), 1).filter(|&values| values > 0).unwrap_or(self.spec.table_rows)
    }

    fn is_filtered(&self) -> bool {
        !self.node.filters.is_empty() || !self.key_filters.is_empty()
    }

    fn expected_rows(&self) -> u64 {
        let own_fraction = if self.node.filters.is_empty() { 1.0 } else { GUESSED_FRACTION };
        // Filters on two columns often come from one table, and pass the same rows.
        let fraction = self.key_filters.iter().map(|filter| filter.fraction).fold(1.0, f64::min) * own_fraction;
        self.counted.unwrap_or((self.spec.live_rows() as f64 * fraction) as u64)
    }

    fn narrowed(&self) -> LogicalPlan {
        let tightest_first = self.key_filters.iter().sorted_by(|a, b| a.fraction.total_cmp(&b.fraction));
        let filters = tightest_first.map(|it| (self.name_of(it.column).to_owned(), it.keys.clone()));
        let source = provider_as_source(Arc::new(self.table.narrowed(filters.collect(), self.expected_rows())));
        LogicalPlan::TableScan(TableScan { source, ..self.node.clone() })
    }
}

/// How many rows came, and a filter of each column's values unless there were too many.
async fn gather(
    mut batches: mpsc::Receiver<RecordBatch>,
    columns: &[usize],
    most_rows: u64,
    memory: MemoryReservation,
) -> (u64, Option<HashMap<usize, Arc<KeyFilter>>>) {
    let (mut rows, mut keys) = (0, vec![Vec::new(); columns.len()]);
    while let Some(batch) = batches.recv().await {
        rows += batch.num_rows() as u64;
        let fits = memory.try_grow(batch.num_rows() * columns.len() * size_of::<i64>()).is_ok();
        for (keys, column) in keys.iter_mut().zip(batch.columns()) {
            match cast(column, &DataType::Int64).ok().filter(|_| fits && rows <= most_rows) {
                Some(values) => keys.push(values.as_primitive::<Int64Type>().clone()),
                None => return (rows, None),
            }
        }
    }
    (rows, Some(columns.iter().copied().zip(keys.iter().map(|keys| Arc::new(KeyFilter::of(keys)))).collect()))
}
