//! Replays the stream to each answer's claim, and demands the same rows.
//!
//! The loops are turned inside out. Instead of holding every order and scanning them for one tile after another, a
//! core takes one shard of a source, walks it through the claims of a whole batch of tiles, and adds its share to each.
//! The rows that it scans stay in its cache, no core waits for another, and memory does not grow with the table.

use std::sync::Mutex;

use rayon::prelude::*;

use super::query::{PartialResult, Query};
use super::replay::{SHARD_ORDERS, Shard, SmallTables, SourceOrders};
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
        let totals = add_up(workload, batch, &queries, SHARD_ORDERS);
        let wrong = batch.par_iter().zip(queries).zip(totals);
        violations.par_extend(wrong.filter_map(|((answer, query), total)| compare(answer, &query.finish(total))));
    }
}

fn add_up(workload: &Workload, batch: &[&Answer], queries: &[Query], shard_orders: usize) -> Vec<PartialResult> {
    let totals: Vec<Mutex<PartialResult>> = queries.iter().map(|_| Mutex::default()).collect();
    // A bridge hands shards out in order, and so the largest first.
    Shard::all(workload, shard_orders).par_bridge().for_each(|shard| {
        let mut orders = SourceOrders::preloaded(workload, shard);
        for ((answer, query), total) in batch.iter().zip(queries).zip(&totals) {
            orders.advance_to(answer.claims[orders.source as usize]);
            let share = query.scan(&orders);
            query.add(&mut total.lock().expect("no core panicked"), share);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Plan, Side, Size};
    use crate::workload::tiles::{Analysts, Filter, Kind, Window};
    use crate::workload::{Sequence, TICK};

    #[test]
    fn every_tile_has_the_same_rows_however_the_sources_are_cut() {
        let mut plan = Plan::new(Size::Smoke, 5);
        (plan.shape.tables, plan.shape.players, plan.shape.purges) = (5, 300, true);
        plan.resize(20_000, 4000.0);
        let workload = &Workload::new(plan.shape);
        let (small, mut analysts) = (SmallTables::preloaded(workload), Analysts::new(workload, 0));
        let tiles = analysts.every_tile();
        let answer = |(sequence, (kind, window, filter)): (Sequence, _)| Answer {
            tile: analysts.tile(kind, window, filter, u64::from(sequence / 4) * TICK),
            claims: vec![sequence / 4; 8],
            audience: <_>::default(),
            node: String::new(),
            due: 0,
            sent: 0,
            received: 0,
            rows: String::new(),
        };
        let answers = Vec::from_iter((0..).zip(tiles).map(answer));
        let rows = |shard_orders| {
            let queries = Vec::from_iter(answers.iter().map(|answer| Query::new(answer.tile, &small)));
            let totals = add_up(workload, &Vec::from_iter(&answers), &queries, shard_orders);
            Vec::from_iter(queries.into_iter().zip(totals).map(|(query, total)| query.finish(total)))
        };
        assert_eq!(rows(97), rows(SHARD_ORDERS));
    }

    #[test]
    fn a_tile_of_ten_billion_orders_takes_little_of_a_batch() {
        let mut plan = Plan::new(Size::Quick, 5);
        plan.shape.tables = 5;
        plan.scale_for(Some(Side::Model), Some(10_000_000_000));
        let workload = &Workload::new(plan.shape);
        let tile = Analysts::new(workload, 0).tile(Kind::Buyers, Window::Day, Filter::Everything, 0);
        assert!(Query::new(tile, &SmallTables::preloaded(workload)).bytes_needed(workload) < BATCH_BYTES / 30);
    }
}
