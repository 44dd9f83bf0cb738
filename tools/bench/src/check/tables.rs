//! The comparison of every row of every table, once the stream has stopped.
//!
//! Neither side is sorted or kept. Each adds up a hash of every row's text, for each small table and each million
//! order ids, and the sums must agree.

use rayon::prelude::*;

use super::replay::{SmallTables, SourceOrders};
use super::{Fault, Violation, claims};
use crate::history::{Digest, FinalState, History};
use crate::workload::text::{ORDER_COLUMNS, Row, small_columns, table_name};
use crate::workload::{Micros, Sequence, Workload};

const IDS_PER_QUERY: u64 = 1_000_000;

/// Queries that together read every row that could exist: the pieces of `orders`, then each smaller table.
pub fn queries(workload: &Workload, claims: &[Sequence]) -> Vec<String> {
    let pieces = order_pieces(workload, claims);
    let orders = (0..pieces).map(|piece| {
        let from = if piece == 0 { "TRUE".to_owned() } else { format!("order_id >= {}", piece * IDS_PER_QUERY) };
        let to = if piece + 1 == pieces {
            String::new()
        } else {
            format!(" AND order_id < {}", (piece + 1) * IDS_PER_QUERY)
        };
        format!("SELECT {ORDER_COLUMNS} FROM orders WHERE {from}{to}")
    });
    let small =
        (0..workload.shape.tables).map(|table| format!("SELECT {} FROM {}", small_columns(table), table_name(table)));
    orders.chain(small).collect()
}

fn order_pieces(workload: &Workload, claims: &[Sequence]) -> u64 {
    let ends =
        (0..workload.shape.sources).zip(claims).map(|(source, &claim)| workload.moment(workload.due(source, claim)));
    ends.max().unwrap_or(0) / IDS_PER_QUERY + 1
}

/// Returns the number of rows compared.
pub(super) fn check(
    workload: &Workload,
    history: &History,
    ending: &FinalState,
    violations: &mut Vec<Violation>,
) -> u64 {
    if let Some(Violation { fault, detail }) =
        claims::outside_bounds(workload, history, &ending.claims, Micros::MAX, Micros::MAX)
    {
        violations.push(Violation { fault, detail: format!("the database at the end: {detail}") });
        return 0;
    }
    let expected = [order_digests(workload, &ending.claims), small_digests(workload, &ending.claims)].concat();
    for (query, expected) in queries(workload, &ending.claims).iter().zip(&expected) {
        let found = ending.digests.get(query).copied().unwrap_or_default();
        if found != *expected {
            let rows = query.split_once(" FROM ").map_or(query.as_str(), |(_, rows)| rows);
            let detail = match found.rows == expected.rows {
                true => format!("{rows} has the right number of rows, {}, but not the right ones", found.rows),
                false => format!("{rows} has {} rows but should have {}", found.rows, expected.rows),
            };
            violations.push(Violation { fault: Fault::WrongTable, detail });
        }
    }
    expected.iter().map(|digest| digest.rows).sum()
}

fn order_digests(workload: &Workload, claims: &[Sequence]) -> Vec<Digest> {
    let empty = || vec![Digest::default(); order_pieces(workload, claims) as usize];
    let of_source = |source: u32| {
        let mut orders = SourceOrders::preloaded(workload, source);
        orders.advance_to(claims[source as usize]);
        let (mut digests, mut text) = (empty(), Vec::new());
        for (index, details) in orders.details.iter().enumerate() {
            if let Some(version) = orders.version(index) {
                text.clear();
                workload.write_order(&mut Row(&mut text), details.id, &details.facts, &version);
                Row(&mut text).end();
                digests[(details.id / IDS_PER_QUERY) as usize].add(&text);
            }
        }
        digests
    };
    let join = |a: Vec<Digest>, b: Vec<Digest>| a.into_iter().zip(b).map(|(a, b)| a.joined(b)).collect();
    (0..workload.shape.sources).par_bridge().map(of_source).reduce(empty, join)
}

fn small_digests(workload: &Workload, claims: &[Sequence]) -> Vec<Digest> {
    let mut small = SmallTables::preloaded(workload);
    small.advance_to(claims);
    let of_table = |table: u32| {
        let (mut digest, mut text) = (Digest::default(), Vec::new());
        for (&key, &stamp) in &small.rows[table as usize] {
            text.clear();
            workload.write_small(&mut Row(&mut text), table, key, stamp);
            Row(&mut text).end();
            digest.add(&text);
        }
        digest
    };
    (0..workload.shape.tables).into_par_iter().map(of_table).collect()
}
