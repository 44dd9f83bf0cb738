//! Decides, for each part that a node's scan wants, whether to scan it or go through a summary, and deals out the work.
//!
//! A **window** is a comparison with a constant that many blocks meet in every row, as their bounds show. It is usually
//! of the time that the table is sorted by, and its constant is never the same twice. So it is left out of the shapes,
//! and the blocks on its edge are scanned.

use std::sync::Arc;

use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use itertools::Itertools;

use super::cost::{Offer, Prices, choose};
use super::shape::{Role, Shape, is_of_scan};
use super::shelf::{Account, Habit};
use super::summary::Summary;
use super::{Question, Reuse};
use crate::fused::chain::Clause;
use crate::leaf::{Condition, Dealt, Wanted, rows_of};
use crate::reader::Part;

/// A partition is not worth waking for less.
const PARTITION_NS: f64 = 1e6;
/// A query may spend this much more than its scan would take, for the sake of later ones.
const SPARE_SHARE: f64 = 0.5;

pub struct Agenda {
    /// The exact shape and the cube, or the one if they are the same.
    pub candidates: Vec<Candidate>,
    /// One for each partition.
    pub shares: Vec<Share>,
}

pub struct Candidate {
    pub shape: Shape,
    pub habit: Arc<Habit>,
    is_new: bool,
    is_exact: bool,
}

#[derive(Default)]
pub struct Share {
    pub tasks: Vec<Task>,
    pub scanned: Vec<Wanted>,
}

/// Some blocks of one part, to be answered from a summary.
#[derive(Clone)]
pub struct Task {
    pub candidate: usize,
    pub blocks: Vec<Wanted>,
    /// Without one, it is made afresh.
    pub from: Option<Arc<Summary>>,
}

enum Work {
    Summarise(Task),
    Scan(Wanted),
}

impl Agenda {
    pub fn new(question: &Question, dealt: &Dealt) -> Self {
        let blocks = dealt.iter().flatten().collect_vec();
        let windows = windows(question, &blocks);
        let candidates = candidates(question, &windows);
        let windows = Condition::All(windows.into_iter().flatten().collect());
        let spec = question.chain.scan().spec();

        // Nothing is spent on a shape until it has been asked for twice, and the first time has shown what a scan costs.
        let row_ns = candidates.iter().find_map(|it| it.habit.rates.lock().scan_ns.get().filter(|_| !it.is_new));
        let Some(row_ns) = row_ns.or((question.mode == Reuse::Always).then_some(1.0)) else {
            return Self::scanning(candidates, dealt);
        };
        let spare_ns = SPARE_SHARE * rows_of(&blocks) as f64 * row_ns;
        let mut judge = Judge { question, candidates: &candidates, row_ns, spare_ns };
        let mut work = Vec::new();
        for part in blocks.chunk_by(|a, b| a.id.part.id == b.id.part.id && a.id.block < b.id.block) {
            let (inside, mut scanned): (Vec<_>, Vec<_>) =
                part.iter().map(|&block| block.clone()).partition(|block| block.lies_within(&windows, spec));
            match judge.decide(&inside) {
                Some((task, cost_ns)) => work.push((Work::Summarise(task), cost_ns)),
                None => scanned = part.iter().map(|&block| block.clone()).collect(),
            }
            let cost_ns = |block: &Wanted| f64::from(block.id.rows) * row_ns;
            work.extend(scanned.into_iter().map(|block| (cost_ns(&block), block)).map(|(ns, it)| (Work::Scan(it), ns)));
        }
        question.shelf.sweep(|part| question.chain.scan().reader().has_read(part));
        if work.iter().all(|(work, _)| matches!(work, Work::Scan(_))) {
            return Self::scanning(candidates, dealt);
        }
        Self { candidates, shares: deal(work, dealt.len()) }
    }

    fn scanning(candidates: Vec<Candidate>, dealt: &Dealt) -> Self {
        let share = |blocks: &Vec<Wanted>| Share { tasks: Vec::new(), scanned: blocks.clone() };
        Self { candidates, shares: dealt.iter().map(share).collect() }
    }
}

/// For each step of the chain, its condition if it is a window. Chunks have no say, since they come with no bounds.
fn windows(question: &Question, blocks: &[&Wanted]) -> Vec<Option<Condition>> {
    let spec = question.chain.scan().spec();
    let bounded = blocks.iter().filter(|block| block.id.footer.is_some()).count();
    let window = |clause| {
        let Clause::Filter(conjunct) = clause else { return None };
        let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
        let column = spec.columns.get(comparison.left().downcast_ref::<Column>()?.index())?;
        let constant = comparison.right().downcast_ref::<Literal>()?.value();
        let condition = Condition::comparing(column, *comparison.op(), constant)?;
        (4 * blocks.iter().filter(|block| block.lies_within(&condition, spec)).count() > bounded).then_some(condition)
    };
    question.chain.clauses().map(window).collect()
}

fn candidates(question: &Question, windows: &[Option<Condition>]) -> Vec<Candidate> {
    let Question { chain, shelf, .. } = question;
    let roles = |is_exact: bool| {
        let role = |(clause, window): (Clause, &Option<Condition>)| match clause {
            _ if window.is_some() => Role::Window,
            Clause::Filter(conjunct) if is_exact && is_of_scan(chain, conjunct) => Role::Kept,
            _ => Role::PutOff,
        };
        (is_exact, chain.clauses().zip(windows).map(role).collect_vec())
    };
    let candidate = |(is_exact, roles)| {
        let shape = Shape::new(question, roles)?;
        let (habit, is_new) = shelf.habit(&shape.name);
        Some(Candidate { shape, habit, is_new, is_exact })
    };
    [true, false].map(roles).into_iter().dedup_by(|a, b| a.1 == b.1).filter_map(candidate).collect()
}

struct Judge<'a> {
    question: &'a Question,
    candidates: &'a [Candidate],
    /// What a scan takes for a row.
    row_ns: f64,
    spare_ns: f64,
}

impl Judge<'_> {
    /// A task and its cost, unless these blocks had better be scanned.
    fn decide(&mut self, blocks: &[Wanted]) -> Option<(Task, f64)> {
        let (shelf, part) = (&self.question.shelf, &blocks.first()?.id.part);
        let task = |candidate, from| Task { candidate, blocks: blocks.to_vec(), from };
        if self.question.mode == Reuse::Always {
            let candidate =
                self.candidates.iter().position(|it| !it.is_new).or(self.candidates.len().checked_sub(1))?;
            let mut summaries = shelf.account(&self.candidates[candidate].habit, part.id).summaries.into_iter();
            return Some((task(candidate, summaries.find(|it| it.distance(blocks).is_some())), PARTITION_NS));
        }

        let known = self.candidates.iter().enumerate().filter(|(_, it)| !it.is_new);
        let offer = |(index, it): (usize, &Candidate)| {
            let (offer, from) = self.offer(it, shelf.account(&it.habit, part.id), blocks);
            (offer, (index, from))
        };
        let (mut offers, mut ways): (Vec<_>, Vec<_>) = known.map(offer).unzip();
        let chosen = choose(rows_of(blocks) as f64 * self.row_ns, &mut offers, &mut self.spare_ns);
        for (offer, &(index, _)) in offers.iter().zip(&ways) {
            shelf.amend(&self.candidates[index].habit, part.id, |account| {
                account.credit_ns = offer.credit_ns;
                account.changes_seen = account.changes_seen.max(Some(changes(part)));
            });
        }
        let (candidate, from) = ways.swap_remove(chosen?);
        // A shape's first summary is a trial. It may take many times longer than was guessed, and be of no use.
        if self.candidates[candidate].habit.rates.lock().tally_ns.get().is_none() {
            self.spare_ns = 0.0;
        }
        Some((task(candidate, from), offers[chosen?].now_ns))
    }

    /// With the summary that it would start from.
    fn offer(&self, candidate: &Candidate, account: Account, blocks: &[Wanted]) -> (Offer, Option<Arc<Summary>>) {
        let (part, rates) = (&blocks[0].id.part, *candidate.habit.rates.lock());
        let (columns, extremes) = (self.question.chain.scan().spec().columns.len(), self.question.measures.extremes());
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
            let share = changes(part).saturating_sub(seen) as f64 / f64::from(part.rows);
            prices.corrected_ns(blocks.iter().map(|block| share * f64::from(block.id.rows)))
        });
        (Offer { now_ns, kept_up_ns: kept_up_ns.min(now_ns), credit_ns: account.credit_ns }, from)
    }
}

fn changes(part: &Part) -> u64 {
    u64::from(part.rows) + u64::from(part.dead)
}

/// In even runs, so that neighbours stay together and their reads can be joined.
fn deal(work: Vec<(Work, f64)>, partitions: usize) -> Vec<Share> {
    let total_ns: f64 = work.iter().map(|(_, cost_ns)| cost_ns).sum();
    let used = ((total_ns / PARTITION_NS) as usize).clamp(1, partitions);
    let (mut shares, mut before_ns) = (Vec::from_iter((0..partitions).map(|_| Share::default())), 0.0);
    for (work, cost_ns) in work {
        let share = &mut shares[(((before_ns + cost_ns / 2.0) / total_ns * used as f64) as usize).min(used - 1)];
        before_ns += cost_ns;
        match work {
            Work::Summarise(task) => share.tasks.push(task),
            Work::Scan(block) => share.scanned.push(block),
        }
    }
    shares
}
