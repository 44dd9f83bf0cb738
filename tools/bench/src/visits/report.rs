//! Checks every answer against a replay of the stream, and reports the waits.

use std::collections::BTreeMap;
use std::fmt;

use itertools::{EitherOrBoth, Itertools, izip};
use rayon::prelude::*;
use serde::Serialize;

use super::drive::{self, VisitAnswer, VisitHistory};
use super::model::Model;
use super::plan::VisitPlan;
use super::queries::VisitQueryKind;
use super::table::VisitTable;
use crate::history::NEVER;
use crate::latency::Latency;

#[derive(Serialize)]
pub struct VisitReport {
    pub model: Model,
    /// Whether no query failed, every answer was right, and so was the table at the end.
    pub valid: bool,
    answers_checked: usize,
    wrong: Vec<String>,
    changes_per_second: f64,
    queries_per_second: f64,
    /// Those that failed, and those that still waited for a connection when the run was given up.
    unanswered: usize,
    acknowledgments: Latency,
    all_queries: Latency,
    queries: BTreeMap<VisitQueryKind, Latency>,
}

impl VisitReport {
    /// `found` is the count and the checksum of the rows that were read at the end.
    pub fn of(plan: &VisitPlan, mut history: VisitHistory, found: (u64, u64)) -> Self {
        let mut table = VisitTable::preloaded(plan.model);
        let mut wrong = faults_in(&mut history.answers, &mut table);
        let expected = table.advance(history.progress).then(|| drive::checksum(&table));
        if Some(found) != expected {
            wrong.push(format!("the table's rows and checksum are {found:?} at the end, and should be {expected:?}"));
        }
        wrong.extend(history.failures);
        let changes: usize = history.batches.iter().map(|batch| batch.0).sum();
        let unanswered = history.waits.iter().filter(|(_, wait)| *wait == NEVER).count();
        let by_kind = history.waits.iter().copied().into_group_map();
        Self {
            model: plan.model,
            valid: wrong.is_empty(),
            answers_checked: history.answers.len(),
            wrong,
            changes_per_second: changes as f64 / plan.measured.as_secs_f64(),
            queries_per_second: (history.waits.len() - unanswered) as f64 / plan.measured.as_secs_f64(),
            unanswered,
            acknowledgments: Latency::of(history.batches.iter().map(|batch| batch.1)),
            all_queries: Latency::of(history.waits.iter().map(|(_, wait)| *wait)),
            queries: by_kind.into_iter().map(|(kind, waits)| (kind, Latency::of(waits))).collect(),
        }
    }
}

/// Snapshots are in one order, so each has all the batches of any that has fewer.
fn faults_in(answers: &mut [VisitAnswer], table: &mut VisitTable) -> Vec<String> {
    answers.sort_by_key(|answer| (answer.claimed.iter().sum::<u64>(), answer.claimed));
    let (possible, impossible): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| {
        izip!(answer.least, answer.claimed, answer.most).all(|(least, batch, most)| (least..=most).contains(&batch))
    });
    let mut faults =
        Vec::from_iter(impossible.into_iter().map(|VisitAnswer { query, least, claimed, most, .. }| {
            format!("{} saw the batches {claimed:?}, which are not from {least:?} to {most:?}", query.sql())
        }));
    for alike in possible.chunk_by(|a, b| a.claimed == b.claimed) {
        if table.advance(alike[0].claimed) {
            faults.par_extend(alike.par_iter().filter_map(|answer| difference(answer, table)));
        } else {
            faults.push(format!("a query saw the batches {:?}, and another saw one that it lacks", alike[0].claimed));
        }
    }
    faults
}

fn difference(VisitAnswer { query, claimed, lines, .. }: &VisitAnswer, table: &VisitTable) -> Option<String> {
    let expected = query.answer(table);
    let mut pairs = lines.iter().zip_longest(&expected).map(EitherOrBoth::left_and_right);
    let (got, wanted) = pairs.find(|(got, wanted)| got != wanted)?;
    Some(format!("{} gave {got:?} in place of {wanted:?}, after the batches {claimed:?}", query.sql()))
}

impl fmt::Display for VisitReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<16}{:>8}{:>10}{:>10}{:>10}", "", "count", "p50 ms", "p99 ms", "worst ms")?;
        let queries = self.queries.iter().map(|(kind, waits)| (format!("{kind:?}"), waits));
        let totals = [("All queries".into(), &self.all_queries), ("Acknowledgment".into(), &self.acknowledgments)];
        for (name, Latency { count, p50_ms, p99_ms, worst_ms }) in queries.chain(totals) {
            writeln!(f, "{name:<16}{count:>8}{p50_ms:>10.1}{p99_ms:>10.1}{worst_ms:>10.1}")?;
        }
        writeln!(
            f,
            "Each second had {:.0} changes and {:.1} answers. {} queries had no answer.",
            self.changes_per_second, self.queries_per_second, self.unanswered
        )?;
        match self.wrong.first() {
            None => write!(f, "All {} answers were right, and so was the table at the end.", self.answers_checked),
            Some(first) => write!(f, "{} checks FAILED. The first: {first}", self.wrong.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::super::model::{Progress, SOURCES};
    use super::super::queries::VisitQuery;
    use super::*;
    use crate::plan::Size;

    const MODEL: Model = Model { seed: 3, preloaded: 20_000, added_by_batch: 500 };

    fn table_at(progress: Progress) -> VisitTable {
        let mut table = VisitTable::preloaded(MODEL);
        assert!(table.advance(progress));
        table
    }

    fn answer(kind: VisitQueryKind, claimed: Progress, table: &VisitTable) -> VisitAnswer {
        let query = VisitQuery::draw(&MODEL, kind, 0, 40);
        VisitAnswer { query, least: [40; SOURCES], claimed, most: [41; SOURCES], lines: query.answer(table) }
    }

    #[test]
    fn a_stale_answer_or_a_false_claim_of_any_query_is_caught() {
        let kinds = VisitQueryKind::value_variants();
        for (claimed, computed_at, faults) in [(41, 41, 0), (41, 20, kinds.len()), (39, 39, kinds.len())] {
            let table = table_at([computed_at; SOURCES]);
            let mut answers = kinds.iter().map(|&kind| answer(kind, [claimed; SOURCES], &table)).collect_vec();
            assert_eq!(faults_in(&mut answers, &mut VisitTable::preloaded(MODEL)).len(), faults);
        }
    }

    #[test]
    fn two_snapshots_that_each_lack_a_batch_of_the_other_are_caught() {
        let mut answers = [0, 1].map(|ahead| {
            let progress = std::array::from_fn(|source| 40 + u64::from(source == ahead));
            answer(VisitQueryKind::Depth, progress, &table_at(progress))
        });
        assert_eq!(faults_in(&mut answers, &mut VisitTable::preloaded(MODEL)).len(), 1);
    }

    #[test]
    fn a_table_that_lacks_the_last_batch_is_caught() {
        let plan = VisitPlan { model: MODEL, ..VisitPlan::of_size(Size::Smoke, 0).unwrap() };
        let is_valid = |batch| {
            let history = VisitHistory { progress: [5; SOURCES], ..VisitHistory::default() };
            VisitReport::of(&plan, history, drive::checksum(&table_at([batch; SOURCES]))).valid
        };
        assert!(is_valid(5) && !is_valid(4));
    }
}
