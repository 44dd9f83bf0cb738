//! The second workload, `visits`: web analytics over a table that is unlike Lanternfall's in every way that an engine could
//! come to rely on. `docs/benchmark.md` defines it.
//!
//! Its key is a random UUID, its files are sorted by a text and by a time that every update changes, and it has long texts,
//! decimals and nulls. Its queries count distinct texts, group by long ones, and outer-join a few rows to the primary key.
//!
//! [`model`] makes every row from the seed, [`drive`] sends them and records the answers, and [`queries`] computes what each
//! answer should have been. Every answer is checked, and so is the whole table at the end.

mod drive;
mod model;
mod queries;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{bail, ensure};
use itertools::{EitherOrBoth, Itertools};
use serde::Serialize;

use self::drive::{RetryingClient, VisitAnswer, VisitHistory, VisitRun};
use self::model::Model;
use self::queries::VisitQueryKind;
use crate::args::{Args, Reuse};
use crate::cluster::Cluster;
use crate::cores::Cores;
use crate::latency::Latency;
use crate::plan::Size;

/// What a size means for this workload.
struct VisitSize {
    preloaded: u64,
    added_by_batch: u64,
    analysts: u64,
    query_nodes: u32,
    seconds: u32,
}

impl VisitSize {
    fn of(size: Size) -> anyhow::Result<Self> {
        Ok(match size {
            Size::Smoke => Self { preloaded: 250_000, added_by_batch: 50, analysts: 2, query_nodes: 2, seconds: 6 },
            Size::Quick => Self { preloaded: 5_000_000, added_by_batch: 500, analysts: 4, query_nodes: 4, seconds: 60 },
            Size::Full => {
                Self { preloaded: 20_000_000, added_by_batch: 1000, analysts: 8, query_nodes: 4, seconds: 300 }
            }
            Size::Large => bail!("the workload `visits` has no size `large`"),
        })
    }
}

#[derive(Serialize)]
pub struct VisitReport {
    pub model: Model,
    /// Whether every answer was right, and the table at the end.
    pub valid: bool,
    answers_checked: usize,
    wrong: Vec<String>,
    changes_per_second: f64,
    acknowledgments: Latency,
    queries: BTreeMap<VisitQueryKind, Latency>,
}

pub async fn run(args: &Args, seed: u64, cores: &Cores) -> anyhow::Result<VisitReport> {
    let has_other_options = args.run.is_some() || args.search.is_some() || args.load_only || args.skip_load;
    ensure!(
        !has_other_options && args.reuse != Reuse::Both && args.record.is_none() && args.judge.is_empty(),
        "the workload `visits` makes one plain run"
    );
    let size = VisitSize::of(args.size)?;
    let model = Model { seed, preloaded: size.preloaded, added_by_batch: size.added_by_batch };
    eprintln!("Loading {} visits, with seed {seed}", model.preloaded);

    let cluster = args.connect.is_empty().then(|| Cluster::new(&args.cluster, size.query_nodes, cores.clone()));
    let cluster = cluster.transpose()?;
    let addresses = match &cluster {
        Some(cluster) => cluster.up(&[]).await.map(|()| cluster.last_status().sql_addresses())?,
        None => args.connect.clone(),
    };
    ensure!(!addresses.is_empty(), "no query node is up");
    drive::load(&model, &addresses).await?;

    let mut settings = args.session_setting.clone();
    settings.extend((args.reuse == Reuse::Off).then(|| "silt.reuse_aggregates=off".to_owned()));
    let length = Duration::from_secs(args.measure.unwrap_or(size.seconds).into());
    let history = VisitRun::play(&model, &addresses, &settings, size.analysts, length).await?;
    let table = RetryingClient::new(&addresses[0], &[]).read_table().await?;
    drop(cluster);
    Ok(VisitReport::of(model, &history, table))
}

impl VisitReport {
    /// `table` is the count and the checksum of the rows that were read at the end.
    fn of(model: Model, history: &VisitHistory, table: (u64, u64)) -> Self {
        let mut wrong = history.answers.iter().filter_map(|answer| fault_in(answer, &model)).collect_vec();
        let expected = drive::expected_table(&model, history.batches.len() as u64);
        if table != expected {
            wrong.push(format!("the table's rows and checksum are {table:?} at the end, and should be {expected:?}"));
        }
        let waits = history.answers.iter().map(|answer| (answer.query.kind, answer.wait)).into_group_map();
        let changes: usize = history.batches.iter().map(|batch| batch.0).sum();
        Self {
            model,
            valid: wrong.is_empty(),
            answers_checked: history.answers.len(),
            wrong,
            changes_per_second: changes as f64 / history.elapsed.as_secs_f64(),
            acknowledgments: Latency::of(history.batches.iter().map(|batch| batch.1)),
            queries: waits.into_iter().map(|(kind, waits)| (kind, Latency::of(waits))).collect(),
        }
    }
}

/// What is wrong with an answer, if anything is.
fn fault_in(answer: &VisitAnswer, model: &Model) -> Option<String> {
    let VisitAnswer { query, possible_batches: [least, most], claimed_batch, .. } = answer;
    let Some(batch) = claimed_batch.filter(|batch| (least..=most).contains(&batch)) else {
        return Some(format!("{} saw batch {claimed_batch:?}, which is not from {least} to {most}", query.sql()));
    };
    let expected = query.answer(model, batch);
    let mut pairs = answer.lines.iter().zip_longest(&expected).map(EitherOrBoth::left_and_right);
    let (got, wanted) = pairs.find(|(got, wanted)| got != wanted)?;
    Some(format!("{} gave {got:?} in place of {wanted:?}, after batch {batch}", query.sql()))
}

impl fmt::Display for VisitReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<16}{:>8}{:>10}{:>10}{:>10}", "", "count", "p50 ms", "p99 ms", "worst ms")?;
        let queries = self.queries.iter().map(|(kind, waits)| (format!("{kind:?}"), waits));
        for (name, waits) in queries.chain([("Acknowledgment".to_owned(), &self.acknowledgments)]) {
            let Latency { count, p50_ms, p99_ms, worst_ms } = waits;
            writeln!(f, "{name:<16}{count:>8}{p50_ms:>10.1}{p99_ms:>10.1}{worst_ms:>10.1}")?;
        }
        writeln!(f, "The stream had {:.0} changes a second.", self.changes_per_second)?;
        match self.wrong.first() {
            None => write!(f, "All {} answers were right, and so was the table at the end.", self.answers_checked),
            Some(first) => write!(f, "{} checks FAILED. The first: {first}", self.wrong.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::queries::VisitQuery;
    use super::*;

    const MODEL: Model = Model { seed: 3, preloaded: 2000, added_by_batch: 100 };

    fn answer(turn: u64, claimed: u64, computed_at: u64) -> VisitAnswer {
        let query = VisitQuery::draw(&MODEL, 0, turn, 40);
        let lines = query.answer(&MODEL, computed_at);
        VisitAnswer { query, possible_batches: [40, 41], claimed_batch: Some(claimed), lines, wait: 0 }
    }

    #[test]
    fn a_stale_answer_or_a_false_claim_of_any_query_is_caught() {
        for turn in 0..8 {
            assert_eq!(fault_in(&answer(turn, 41, 41), &MODEL), None);
            assert!(fault_in(&answer(turn, 41, 20), &MODEL).is_some(), "query {turn}");
            assert!(fault_in(&answer(turn, 39, 39), &MODEL).is_some(), "query {turn}");
        }
    }

    #[test]
    fn a_table_that_lacks_the_last_batch_is_caught() {
        let history = VisitHistory { batches: vec![(1, 0); 5], answers: Vec::new(), elapsed: Duration::from_secs(1) };
        assert!(VisitReport::of(MODEL, &history, drive::expected_table(&MODEL, 5)).valid);
        assert!(!VisitReport::of(MODEL, &history, drive::expected_table(&MODEL, 4)).valid);
    }
}
