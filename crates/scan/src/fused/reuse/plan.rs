//! Decides, for each part that a node's scan wants, whether to scan it or go through a summary, and divides the work.
//!
//! A **window** is a comparison with a constant that many blocks meet in every row, as their bounds show. It is usually
//! of the time that the table is sorted by, and its constant is never the same twice. So it is left out of the definitions,
//! and the blocks on its edge are scanned.

use std::sync::Arc;

use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use itertools::Itertools;

use super::cache::{DefinitionStats, PartAccount};
use super::cost::{Offer, Prices, choose};
use super::definition::{StepRole, SummaryDefinition, is_of_scan};
use super::summary::Summary;
use super::{ReusableAggregate, Reuse};
use crate::fused::chain::Clause;
use crate::leaf::{BlocksByPartition, Condition, PlannedBlock, rows_of};
use crate::reader::Part;

/// A partition is not worth waking for less.
const PARTITION_NS: f64 = 1e6;
/// A query may spend this much more than its scan would take, for the sake of later ones.
const SPARE_FRACTION: f64 = 0.5;

pub struct ReusePlan {
    /// The exact definition and the cube, or the one if they are the same.
    pub candidates: Vec<CandidateDefinition>,
    pub tasks_by_partition: Vec<Vec<SummaryTask>>,
    pub scanned: BlocksByPartition,
}

pub struct CandidateDefinition {
    pub definition: SummaryDefinition,
    pub stats: Arc<DefinitionStats>,
    is_new: bool,
    is_exact: bool,
}

/// Some blocks of one part, to be answered from a summary.
#[derive(Clone)]
pub struct SummaryTask {
    pub candidate: usize,
    pub blocks: Vec<PlannedBlock>,
    /// Without one, it is made afresh.
    pub from: Option<Arc<Summary>>,
    /// Whether the part may have changed since the last such query, and so is likely to again before the next.
    pub is_changing: bool,
}

impl ReusePlan {
    pub fn new(query: &ReusableAggregate, by_partition: &BlocksByPartition) -> Self {
        let blocks = by_partition.iter().flatten().collect_vec();
        let windows = windows(query, &blocks);
        let candidates = candidates(query, &windows);
        let windows = Condition::All(windows.into_iter().flatten().collect());
        let spec = query.chain.scan().spec();

        // Nothing is spent on a definition until its second query. The first shows what a scan costs.
        let row_ns = candidates.iter().find_map(|it| it.stats.rates.lock().scan_ns.get().filter(|_| !it.is_new));
        let Some(row_ns) = row_ns.or((query.mode == Reuse::Always).then_some(1.0)) else {
            return Self::scanning(candidates, by_partition);
        };
        let spare_ns = SPARE_FRACTION * rows_of(&blocks) as f64 * row_ns;
        let mut chooser = Chooser { query, candidates: &candidates, row_ns, spare_ns };
        let (mut tasks, mut scanned) = (Vec::new(), Vec::with_capacity(blocks.len()));
        for part in blocks.chunk_by(|a, b| a.id.part.id == b.id.part.id && a.id.block < b.id.block) {
            let (inside, edges): (Vec<_>, Vec<_>) = part.iter().partition(|block| block.lies_within(&windows, spec));
            let task = chooser.decide(&inside);
            scanned.extend_from_slice(if task.is_some() { &edges } else { part });
            tasks.extend(task);
        }
        query.cache.sweep(|| query.chain.scan().reader().parts_read());
        if tasks.is_empty() {
            return Self::scanning(candidates, by_partition);
        }
        let scanned = scanned.into_iter().map(|block| (block.clone(), f64::from(block.id.rows) * row_ns)).collect_vec();
        let used = (((total_ns(&tasks) + total_ns(&scanned)) / PARTITION_NS) as usize).clamp(1, by_partition.len());
        Self {
            candidates,
            tasks_by_partition: divide(tasks, used, by_partition.len()),
            scanned: divide(scanned, used, by_partition.len()).into(),
        }
    }

    fn scanning(candidates: Vec<CandidateDefinition>, by_partition: &BlocksByPartition) -> Self {
        Self { candidates, tasks_by_partition: vec![Vec::new(); by_partition.len()], scanned: by_partition.clone() }
    }
}

/// For each step of the chain, its condition if it is a window. Chunks have no say, since they come with no bounds.
fn windows(query: &ReusableAggregate, blocks: &[&PlannedBlock]) -> Vec<Option<Condition>> {
    let spec = query.chain.scan().spec();
    let bounded = blocks.iter().filter(|block| block.id.footer.is_some()).count();
    let window = |clause| {
        let Clause::Filter(conjunct) = clause else { return None };
        let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
        let column = spec.columns.get(comparison.left().downcast_ref::<Column>()?.index())?;
        let constant = comparison.right().downcast_ref::<Literal>()?.value();
        let condition = Condition::comparing(column, *comparison.op(), constant)?;
        (4 * blocks.iter().filter(|block| block.lies_within(&condition, spec)).count() > bounded).then_some(condition)
    };
    query.chain.clauses().map(window).collect()
}

fn candidates(query: &ReusableAggregate, windows: &[Option<Condition>]) -> Vec<CandidateDefinition> {
    let ReusableAggregate { chain, cache, .. } = query;
    let roles = |is_exact: bool| {
        let role = |(clause, window): (Clause, &Option<Condition>)| match clause {
            _ if window.is_some() => StepRole::Window,
            Clause::Filter(conjunct) if is_exact && is_of_scan(chain, conjunct) => StepRole::Kept,
            _ => StepRole::PutOff,
        };
        (is_exact, chain.clauses().zip(windows).map(role).collect_vec())
    };
    let candidate = |(is_exact, roles)| {
        let definition = SummaryDefinition::new(query, roles)?;
        let (stats, is_new) = cache.stats(&definition.name);
        Some(CandidateDefinition { definition, stats, is_new, is_exact })
    };
    [true, false].map(roles).into_iter().dedup_by(|a, b| a.1 == b.1).filter_map(candidate).collect()
}

struct Chooser<'a> {
    query: &'a ReusableAggregate,
    candidates: &'a [CandidateDefinition],
    /// What a scan takes for a row.
    row_ns: f64,
    spare_ns: f64,
}

impl Chooser<'_> {
    /// A task and its cost, unless these blocks had better be scanned.
    fn decide(&mut self, blocks: &[&PlannedBlock]) -> Option<(SummaryTask, f64)> {
        let cache = &self.query.cache;
        let part = &blocks.first()?.id.part;
        let task = |candidate, from, is_changing| SummaryTask {
            candidate,
            blocks: blocks.iter().copied().cloned().collect(),
            from,
            is_changing,
        };
        if self.query.mode == Reuse::Always {
            let candidate =
                self.candidates.iter().position(|it| !it.is_new).or(self.candidates.len().checked_sub(1))?;
            let mut summaries = cache.account(&self.candidates[candidate].stats, part.id).summaries.into_iter();
            return Some((task(candidate, summaries.find(|it| it.distance(blocks).is_some()), true), PARTITION_NS));
        }

        let known = self.candidates.iter().enumerate().filter(|(_, it)| !it.is_new);
        let offer = |(index, it): (usize, &CandidateDefinition)| {
            let account = cache.account(&it.stats, part.id);
            let is_changing = account.changes_seen != Some(changes(part));
            let (offer, from) = self.offer(it, account, blocks);
            (offer, (index, from, is_changing))
        };
        let (mut offers, mut ways): (Vec<_>, Vec<_>) = known.map(offer).unzip();
        let chosen = choose(rows_of(blocks) as f64 * self.row_ns, &mut offers, &mut self.spare_ns);
        for (offer, &(index, ..)) in offers.iter().zip(&ways) {
            cache.amend(&self.candidates[index].stats, part.id, |account| {
                account.credit_ns = offer.credit_ns;
                account.changes_seen = account.changes_seen.max(Some(changes(part)));
            });
        }
        let (candidate, from, is_changing) = ways.swap_remove(chosen?);
        // A definition's first summary is a trial. It may take many times longer than was guessed, and be of no use.
        if self.candidates[candidate].stats.rates.lock().aggregate_ns.get().is_none() {
            self.spare_ns = 0.0;
        }
        Some((task(candidate, from, is_changing), offers[chosen?].now_ns))
    }

    /// With the summary that it would start from.
    fn offer(
        &self,
        candidate: &CandidateDefinition,
        account: PartAccount,
        blocks: &[&PlannedBlock],
    ) -> (Offer, Option<Arc<Summary>>) {
        let part = &blocks[0].id.part;
        let rates = *candidate.stats.rates.lock();
        let columns = self.query.chain.scan().spec().columns.len();
        let extremes = self.query.measures.extremes();
        let like_scan = candidate.is_exact.then_some(self.row_ns);
        let mut prices = Prices::new(rates, like_scan, rows_of(blocks), columns, extremes.count());
        if let Some(summary) = account.summaries.first() {
            prices = prices.knowing_groups(summary.groups());
        }

        let corrected = account.summaries.into_iter().filter_map(|summary| {
            Some((prices.corrected_ns(summary.distance(blocks)?.into_iter().map(f64::from)), Some(summary)))
        });
        let (now_ns, from) = corrected.fold((prices.afresh_ns(), None), |a, b| if b.0 < a.0 { b } else { a });
        // How fast its rows die is not known until the second time, and many parts do not live to see that.
        let kept_up_ns = account.changes_seen.map_or(now_ns, |seen| {
            let fraction = changes(part).saturating_sub(seen) as f64 / f64::from(part.rows);
            prices.corrected_ns(blocks.iter().map(|block| fraction * f64::from(block.id.rows)))
        });
        (Offer { now_ns, kept_up_ns: kept_up_ns.min(now_ns), credit_ns: account.credit_ns }, from)
    }
}

fn changes(part: &Part) -> u64 {
    u64::from(part.rows) + u64::from(part.dead)
}

fn total_ns<T>(work: &[(T, f64)]) -> f64 {
    work.iter().map(|(_, cost_ns)| cost_ns).sum()
}

/// Divides the work evenly among the first `used` partitions. Neighbours stay together, so that their reads can be joined.
fn divide<T: Clone>(work: Vec<(T, f64)>, used: usize, partitions: usize) -> Vec<Vec<T>> {
    let total_ns = total_ns(&work);
    let mut by_partition = vec![Vec::new(); partitions];
    let mut before_ns = 0.0;
    for (item, cost_ns) in work {
        by_partition[(((before_ns + cost_ns / 2.0) / total_ns * used as f64) as usize).min(used - 1)].push(item);
        before_ns += cost_ns;
    }
    by_partition
}
