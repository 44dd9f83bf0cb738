//! Rule 1: every answer is right. A pure function of the workload and the history.
//!
//! Each tile claims a snapshot, as one sequence number for each source. Three things must hold:
//! 1. the claims could be true ([`claims`]);
//! 2. the rows are exactly those of the stream replayed to the claim ([`answers`]);
//! 3. at the end every table holds exactly what was acknowledged ([`tables`]).

mod answers;
mod claims;
mod query;
mod replay;
pub mod tables;

use itertools::Itertools;
use serde::Serialize;

use crate::history::{Answer, History};
use crate::workload::Workload;

const FEWEST_REPLAYED: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// `progress` did not have one row for each source.
    BadProgress,
    /// A snapshot lacks a write that was acknowledged before it was asked for.
    Stale,
    /// A snapshot has a write that had not been sent.
    Unsent,
    /// Each of two snapshots has a write that the other lacks.
    Unordered,
    /// A snapshot lacks a write that an earlier query had already seen.
    Backwards,
    WrongRows,
    WrongTable,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub fault: Fault,
    pub detail: String,
}

#[derive(Debug, Default)]
pub struct Findings {
    pub answers_checked: usize,
    /// The rows compared at the end, if the tables were read then.
    pub rows_compared: Option<u64>,
    pub violations: Vec<Violation>,
}

/// Checks every claim, and replays one answer in `one_in`, but at least a hundred.
pub fn check(workload: &Workload, history: &History, one_in: u32) -> Findings {
    let mut violations = Vec::new();
    let mut ordered = claims::check(workload, history, &mut violations);
    let wanted = ordered.len().div_ceil(one_in as usize).max(FEWEST_REPLAYED).min(ordered.len());
    let chosen = rand::seq::index::sample(&mut rand::rng(), ordered.len(), wanted);
    ordered = chosen.into_iter().sorted().map(|index| ordered[index]).collect();
    answers::check(workload, &ordered, &mut violations);
    let rows_compared = history.ending.as_ref().map(|ending| tables::check(workload, history, ending, &mut violations));
    Findings { answers_checked: ordered.len(), rows_compared, violations }
}

fn describe(answer: &Answer) -> String {
    let (sent, received) = (answer.sent as f64 / 1e6, answer.received as f64 / 1e6);
    format!("`{}` on {} from {sent:.3} s to {received:.3} s", answer.tile.sql(), answer.node)
}

#[cfg(test)]
mod tests;
