//! Replays the stream to each answer's claim, and demands the same rows.
//!
//! The loops are turned inside out. Instead of holding every order and scanning them for one tile after another, a
//! core takes one source, walks it through the claims of a whole batch of tiles, and adds that source's share to each.
//! The rows that it scans stay in its cache, no core waits for another, and memory does not grow with the table.

use std::sync::Mutex;

use rayon::prelude::*;

use super::query::{PartialResult, Query};
use super::replay::{SmallTables, SourceOrders};
use super::{Fault, Violation, describe};
use crate::history::Answer;
use crate::workload::Workload;

/// What the tiles of a batch may hold while they are added up. Each batch replays the stream from the preload.
const BATCH_BYTES: u64 = 3 << 30;

/// `answers` must be in the order of their claims.
pub fn check(workload: &Workload, mut answers: &[&Answer], violations: &mut Vec<Violation>) {
    let mut small = SmallTables::preloaded(workload);
    while !answers.is_empty() {
        let (mut queries, mut bytes) = (Vec::new(), 0);
        while let Some(answer) = answers.get(queries.len()).filter(|_| bytes < BATCH_BYTES) {
            small.advance_to(&answer.claims);
            let query = Query::new(answer.tile, &small);
            bytes += query.bytes_needed(workload);
            queries.push(query);
        }
        let batch;
        (batch, answers) = answers.split_at(queries.len());
        let totals = add_up(workload, batch, &queries);
        let wrong = batch.par_iter().zip(queries).zip(totals);
        violations.par_extend(wrong.filter_map(|((answer, query), total)| compare(answer, &query.finish(total))));
    }
}

fn add_up(workload: &Workload, batch: &[&Answer], queries: &[Query]) -> Vec<PartialResult> {
    let totals: Vec<Mutex<PartialResult>> = queries.iter().map(|_| Mutex::default()).collect();
    // A bridge hands sources out in order, and so the busiest first.
    (0..workload.shape.sources).par_bridge().for_each(|source| {
        let mut orders = SourceOrders::preloaded(workload, source);
        for ((answer, query), total) in batch.iter().zip(queries).zip(&totals) {
            orders.advance_to(answer.claims[source as usize]);
            let share = query.scan(&orders);
            total.lock().expect("no core panicked").add(share);
        }
    });
    totals.into_iter().map(|total| total.into_inner().expect("no core panicked")).collect()
}

fn compare(answer: &Answer, expected: &str) -> Option<Violation> {
    if answer.rows == expected {
        return None;
    }
    let row = answer.rows.lines().zip(expected.lines()).take_while(|(got, wanted)| got == wanted).count();
    let show =
        |rows: &str| rows.lines().nth(row).map_or("nothing".to_owned(), |row| format!("({})", row.replace('\t', ", ")));
    let detail =
        format!("{}: row {} is {} but should be {}", describe(answer), row + 1, show(&answer.rows), show(expected));
    Some(Violation { fault: Fault::WrongRows, detail })
}
