//! Runs the filtered inputs of a join for their keys alone, the smallest first, and filters the scans by them.
//!
//! Each step leaves a plan with the same answer, so any may be left out. One is if it fails, or finds too many keys to
//! be of use. A few keys that are whole primary keys of their table make its scan a look-up.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result as DataFusionResult;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use futures::future::{BoxFuture, try_join_all};
use itertools::Itertools;
use silt_core::Result;
use silt_scan::leaf::{KeyFilter, MAX_KEYS, SCANS_PER_LOOK_UP};
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::Walk;
use tokio::sync::mpsc;

use super::partners::{JoinInput, PartnerLink, Partners};
use super::scans::{Gained, Scan};

const MOST_INPUTS: usize = 64;
/// An input that gives more rows than this is given up. So is one whose keys do not fit in the query's memory.
const MOST_ROWS: u64 = 1 << 22;
/// A filter that passes more than this fraction of a table saves less than it costs.
const USEFUL_FRACTION: f64 = 0.6;
/// An input with no filter is run if it has at most one row for this many values that its partner may have.
const VALUES_PER_KEY: u64 = 8;

/// The keys of an input of up to this many rows are kept as they came, in case they can be looked up.
const MOST_LISTED_ROWS: u64 = MAX_KEYS as u64;
/// Scanning this many rows for their keys costs about as much as shuffling and joining one.
const SCANS_PER_JOIN: u64 = 12;
/// Keys that may not prune are found anyway if that reads one row for this many of their partner's.
const SCANS_PER_GUESS: u64 = 64;

pub trait KeyScanner: Sync {
    /// Sends the rows of an optimised plan, until nobody listens.
    fn run(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> impl Future<Output = Result<()>> + Send;

    /// Does to a part of a plan all that is done to a whole one before it is run.
    fn narrow(&self, plan: LogicalPlan) -> BoxFuture<'_, Result<LogicalPlan>>;

    /// An empty reservation in the query's memory.
    fn reservation(&self) -> MemoryReservation;
}

/// `is_forced` takes every step that is allowed, for testing with tiny tables.
pub async fn transfer(plan: LogicalPlan, is_forced: bool, runner: &impl KeyScanner) -> Result<LogicalPlan> {
    let Partners { inputs, mut links, has_unfused_join } = Partners::of(&plan);
    if links.is_empty() || inputs.len() > MOST_INPUTS {
        return Ok(plan);
    }
    let scans = try_join_all(inputs.iter().map(|input| Scan::of(input.plan))).await?;
    let scans: HashMap<_, _> = scans.into_iter().enumerate().filter_map(|(at, scan)| Some((at, scan?))).collect();
    let is_fused = !is_forced && !has_unfused_join && is_small_star(inputs.len(), &scans, &links);
    if is_fused {
        links.retain(|link| may_prune(&scans, link));
    }
    if !is_forced && (links.is_empty() || !scans.values().any(Scan::is_large)) {
        return Ok(plan);
    }
    // Another kind of table may give other rows when it is read again.
    let is_ours = |input: usize| inputs[input].scans.iter().all(|scan| scans.contains_key(scan));
    links.retain(|link| is_ours(link.from.input) && is_ours(link.to.input));

    let mut transfer = Transfer { inputs, links, scans, was_run: HashSet::new(), is_forced, is_fused };
    while let Some((source, links)) = transfer.next_step() {
        transfer.step(source, links, runner).await;
    }
    if transfer.was_run.is_empty() && !transfer.scans.values().any(|scan| scan.spec.is_of_big_table()) {
        return Ok(plan.clone());
    }
    let every_scan = transfer.inputs.iter().positions(|input| matches!(input.plan, LogicalPlan::TableScan(_)));
    transfer.narrowed(&plan, &every_scan.collect_vec()).map_err(from_datafusion)
}

/// Whether one table is joined to a small one or two by their integer keys, and not on its own key too. That is done inside its
/// scan, which keys help only if they prune it.
fn is_small_star(inputs: usize, scans: &HashMap<usize, Scan<'_>>, links: &[PartnerLink]) -> bool {
    let Some((&centre, largest)) = scans.iter().max_by_key(|&(input, scan)| (scan.spec.table_rows, input)) else {
        return false;
    };
    let is_from_small_key = |PartnerLink { from, to, .. }: &PartnerLink| {
        let is_small_key = |scan: &Scan<'_>| {
            !scan.spec.is_of_big_table() && scan.is_unique(from.column) && scan.has_integers(from.column)
        };
        scans.get(&from.input).is_some_and(is_small_key) && !largest.is_unique(to.column)
    };
    inputs <= 3 && links.iter().filter(|link| link.to.input == centre).all(is_from_small_key)
}

/// Whether the keys of a filtered table are likely to rule out most blocks of a larger one, or else cost little to find.
fn may_prune(scans: &HashMap<usize, Scan<'_>>, PartnerLink { from, to, .. }: &PartnerLink) -> bool {
    scans.get(&from.input).zip(scans.get(&to.input)).is_some_and(|(source, target)| {
        let is_cheap = source.spec.rows_visited() * SCANS_PER_GUESS <= target.spec.rows_visited();
        let is_larger = target.is_large() && target.spec.table_rows > source.spec.table_rows;
        is_larger
            && target.is_ordered_by(to.column)
            && source.is_filtered()
            && (is_cheap || source.is_filtered_in_order())
    })
}

struct Transfer<'a> {
    inputs: Vec<JoinInput<'a>>,
    links: Vec<PartnerLink>,
    /// Those of the inputs that scan a table of ours.
    scans: HashMap<usize, Scan<'a>>,
    was_run: HashSet<usize>,
    is_forced: bool,
    /// Whether the joins run inside a scan, and are to stay there.
    is_fused: bool,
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
                let may_narrow = scan.is_filtered() || scan.spec.live_rows() * VALUES_PER_KEY <= self.most_keys(links);
                may_narrow && scan.spec.rows_visited() <= SCANS_PER_JOIN * saved
            }
            None => self.sum(own, Scan::expected_rows) <= self.sum(&helped, Scan::expected_rows),
        }
    }

    /// The most combinations of values that the linked columns of any large scan may have.
    fn most_keys(&self, links: &[PartnerLink]) -> u64 {
        let columns = links.iter().map(|link| (link.to.input, link.to.column)).unique().into_group_map();
        let large =
            columns.into_iter().map(|(scan, columns)| (&self.scans[&scan], columns)).filter(|it| it.0.is_large());
        let keys = large.map(|(scan, columns)| {
            columns
                .into_iter()
                .map(|column| scan.most_values(column))
                .fold(1, u64::saturating_mul)
                .min(scan.spec.table_rows)
        });
        keys.max().unwrap_or(0)
    }

    fn sum<'a>(&'a self, scans: &[usize], rows: impl Fn(&Scan<'a>) -> u64) -> u64 {
        scans.iter().map(|scan| rows(&self.scans[scan])).sum()
    }

    async fn step(&mut self, source: usize, links: Vec<PartnerLink>, runner: &impl KeyScanner) -> Option<()> {
        self.was_run.insert(source);
        let columns = links.iter().map(|link| link.from.column).unique().collect_vec();
        let plan = self.keys_of(source, &columns).ok()?;
        // Most of a table's keys are no filter, unless the table is far smaller than its partner.
        let few_keys = self.most_keys(&links) / VALUES_PER_KEY;
        let useful_rows = match self.scans.get(&source).filter(|scan| !self.is_forced && !scan.spec.is_lookup()) {
            Some(scan) => ((scan.spec.table_rows as f64 * USEFUL_FRACTION) as u64).max(few_keys),
            None => MOST_ROWS,
        };

        let (sender, batches) = mpsc::channel(16);
        let gathered = gather(batches, columns.len(), useful_rows.min(MOST_ROWS), runner.reservation());
        let (ran, (rows, found)) = tokio::join!(runner.run(plan, sender), gathered);
        ran.ok()?;
        if let Some(scan) = self.scans.get_mut(&source) {
            scan.counted = Some(if found.is_some() { rows } else { rows.max(scan.expected_rows()) });
        }

        let FoundKeys { filters, listed } = found?;
        let place =
            |link: &PartnerLink| columns.iter().position(|&it| it == link.from.column).expect("it was asked for");
        let is_sound = |link: &PartnerLink| !link.is_null_aware || !filters[place(link)].has_null();
        let links = links.into_iter().filter(is_sound).collect_vec();
        for link in &links {
            self.add_filter(link, &filters[place(link)]);
        }
        let listed = listed.filter(|_| !self.is_fused)?;
        for (target, links) in links.iter().into_group_map_by(|link| link.to.input) {
            let scan = self.scans.get_mut(&target)?;
            if self.is_forced || rows * SCANS_PER_LOOK_UP <= scan.spec.rows_visited() {
                scan.look_up(&Vec::from_iter(links.into_iter().map(|link| (link.to.column, &listed[place(link)]))))
                    .await;
            }
        }
        Some(())
    }

    fn add_filter(&mut self, &PartnerLink { from, to, is_null_aware }: &PartnerLink, keys: &Arc<KeyFilter>) {
        let target = &self.scans[&to.input];
        let most_values = target.most_values(to.column);
        // A column that is not a key may well have only the values that the other table has, however wide its range.
        let source = self.scans.get(&from.input).filter(|_| !target.is_unique(to.column));
        let likely_values = source.map_or(most_values, |scan| scan.most_values(from.column).min(most_values));
        let share_of = |values: u64| (keys.keys() as f64 / values.max(1) as f64).min(1.0);
        let is_tighter = target.key_filters.iter().all(|old| old.column != to.column || keys.keys() < old.keys.keys());
        let is_useful = match self.is_fused {
            true => target.is_pruned_by(to.column, keys),
            false => self.is_forced || share_of(most_values) <= USEFUL_FRACTION,
        };
        if is_tighter && is_useful {
            let keys = if is_null_aware { Arc::new(keys.with_null()) } else { keys.clone() };
            let gained = Gained { column: to.column, keys, fraction: share_of(likely_values) };
            self.scans.get_mut(&to.input).expect("it was just read").key_filters.push(gained);
        }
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
            LogicalPlan::TableScan(_) if let Some(Some(scan)) = scans.next() => {
                Ok(Transformed::yes(scan.narrowed(!self.is_fused)))
            }
            _ => Ok(Transformed::no(node)),
        };
        plan.clone().transform_down(narrow).data()
    }
}

/// The keys of some columns of an input.
struct FoundKeys {
    filters: Vec<Arc<KeyFilter>>,
    /// The columns themselves, if the rows are few.
    listed: Option<Vec<ArrayRef>>,
}

/// How many rows came, and their keys unless there were too many.
async fn gather(
    mut batches: mpsc::Receiver<RecordBatch>,
    columns: usize,
    most_rows: u64,
    memory: MemoryReservation,
) -> (u64, Option<FoundKeys>) {
    let (mut rows, mut keys, mut first_batches) = (0, vec![Vec::new(); columns], Vec::new());
    let mut byte_ranges = vec![Some(Vec::new()); columns];
    while let Some(batch) = batches.recv().await {
        rows += batch.num_rows() as u64;
        let fits = rows <= most_rows && memory.try_grow(batch.num_rows() * columns * size_of::<i64>()).is_ok();
        for (keys, column) in keys.iter_mut().zip(batch.columns()) {
            match KeyFilter::integers_of(column).filter(|_| fits) {
                Some(values) => keys.push(values),
                None => return (rows, None),
            }
        }
        for (ranges, column) in byte_ranges.iter_mut().zip(batch.columns()) {
            let more = KeyFilter::byte_ranges_of(column, rows <= MOST_LISTED_ROWS);
            *ranges = ranges.take().zip(more).map(|(mut all, more)| {
                all.extend(more);
                all
            });
        }
        first_batches.extend((rows <= MOST_LISTED_ROWS).then_some(batch));
    }
    let schema = first_batches.first().filter(|_| rows <= MOST_LISTED_ROWS).map(RecordBatch::schema);
    let listed = schema.and_then(|schema| concat_batches(&schema, &first_batches).ok());
    let filters = keys.iter().zip(byte_ranges).map(|(keys, ranges)| match ranges {
        Some(ranges) => Arc::new(KeyFilter::of(keys).within(ranges)),
        None => Arc::new(KeyFilter::of(keys)),
    });
    let filters = filters.collect();
    (rows, Some(FoundKeys { filters, listed: listed.map(|batch| batch.columns().to_vec()) }))
}
