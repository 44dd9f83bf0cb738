//! The comparison of every row of every table, once the stream has stopped.
//!
//! Neither side is sorted or kept. Each adds up a hash of every row's text, for each small table and each million
//! order ids, and the sums must agree.
//!
//! A billion orders are too much text to send to one client. Then only some ranges of ids are read, and the database
//! adds up a checksum of every range. The checksum multiplies each key by its tag, which is new in every version of a
//! row, so it exposes a missing, duplicated or stale row. Only the ranges that are read vouch for the text columns.

use std::collections::BTreeSet;

use rayon::prelude::*;

use super::replay::{SHARD_ORDERS, Shard, SmallTables, SourceOrders};
use super::{Fault, Violation, claims};
use crate::history::{Checksums, Digest, FinalState, History};
use crate::workload::orders::{Facts, Version};
use crate::workload::text::{ORDER_COLUMNS, Row, small_columns, table_name};
use crate::workload::{Micros, Sequence, Workload};

const IDS_PER_QUERY: u64 = 1_000_000;
/// A prime that is small enough for a checksum's products, and the sum of a range, to fit in a `BIGINT`.
const MODULUS: u64 = (1 << 31) - 1;

/// The queries for one piece of `orders` in `one_in`, and then for each smaller table. With all the pieces, they read
/// every row that could exist.
pub fn queries(workload: &Workload, claims: &[Sequence], one_in: u32) -> Vec<String> {
    let pieces = order_pieces(workload, claims);
    let orders = (0..pieces).filter(|&piece| is_read(piece, pieces, one_in)).map(|piece| {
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

/// The pieces are counted from the newest, in which the stream has changed the most.
fn is_read(piece: u64, pieces: u64, one_in: u32) -> bool {
    (pieces - 1 - piece).is_multiple_of(one_in.into())
}

/// Returns the number of each piece of `orders`, its rows, and the sum of their [`checksum`]s.
pub fn checksum_query() -> String {
    format!(
        "SELECT order_id / {IDS_PER_QUERY}, count(*), sum((order_id % {MODULUS} + 1) \
         * ((tag + 3 * amount_cents + 5 * player_id + 7 * game_id + 11 * length(status)) % {MODULUS}) % {MODULUS}) \
         FROM orders GROUP BY 1"
    )
}

fn checksum(id: u64, facts: &Facts, version: &Version) -> u64 {
    let values = u64::from(version.tag)
        + 3 * u64::from(version.amount_cents)
        + 5 * u64::from(facts.player)
        + 7 * u64::from(facts.game)
        + 11 * version.status.name().len() as u64;
    (id % MODULUS + 1) * (values % MODULUS) % MODULUS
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
    let one_in = ending.checksums.as_ref().map_or(1, |checksums| checksums.read_one_in);
    let pieces = replay_orders(workload, &ending.claims, one_in);
    let small = small_digests(workload, &ending.claims);
    let mut compare = |what: &str, found: Option<&Digest>, expected: Digest| {
        let found = found.copied().unwrap_or_default();
        if found != expected {
            let detail = match found.rows == expected.rows {
                true => format!("{what} has the right number of rows, {}, but not the right ones", found.rows),
                false => format!("{what} has {} rows but should have {}", found.rows, expected.rows),
            };
            violations.push(Violation { fault: Fault::WrongTable, detail });
        }
    };
    let read = (0..).zip(&pieces).filter(|&(piece, _)| is_read(piece, pieces.len() as u64, one_in));
    let expected = read.map(|(_, piece)| piece.text).chain(small.iter().copied());
    for (query, expected) in queries(workload, &ending.claims, one_in).iter().zip(expected) {
        let rows = query.split_once(" FROM ").map_or(query.as_str(), |(_, rows)| rows);
        compare(rows, ending.digests.get(query), expected);
    }
    if let Some(Checksums { ranges, .. }) = &ending.checksums {
        // The database may also name ranges that should not exist.
        for piece in BTreeSet::from_iter((0..pieces.len() as u64).chain(ranges.keys().copied())) {
            let expected = pieces.get(piece as usize).map_or(Digest::default(), |piece| piece.checksum);
            compare(&format!("the range of orders from {}", piece * IDS_PER_QUERY), ranges.get(&piece), expected);
        }
    }
    pieces.iter().map(|piece| &piece.checksum).chain(&small).map(|digest| digest.rows).sum()
}

/// What a million order ids should hold.
#[derive(Clone, Copy, Default)]
struct Piece {
    /// Empty unless the piece is read row by row.
    text: Digest,
    checksum: Digest,
}

fn replay_orders(workload: &Workload, claims: &[Sequence], one_in: u32) -> Vec<Piece> {
    let count = order_pieces(workload, claims);
    let empty = || vec![Piece::default(); count as usize];
    let of_shard = |shard| {
        let mut orders = SourceOrders::preloaded(workload, shard);
        orders.advance_to(claims[orders.source as usize]);
        let (mut pieces, mut text) = (empty(), Vec::new());
        for (index, details) in orders.details.iter().enumerate() {
            let Some(version) = orders.version(index) else { continue };
            let number = details.id / IDS_PER_QUERY;
            let piece = &mut pieces[number as usize];
            piece.checksum =
                piece.checksum.joined(Digest { rows: 1, sum: checksum(details.id, &details.facts, &version) });
            if is_read(number, count, one_in) {
                text.clear();
                workload.write_order(&mut Row(&mut text), details.id, &details.facts, &version);
                Row(&mut text).end();
                piece.text.add(&text);
            }
        }
        pieces
    };
    let join = |(a, b): (Piece, Piece)| Piece { text: a.text.joined(b.text), checksum: a.checksum.joined(b.checksum) };
    let join_all = |a: Vec<Piece>, b: Vec<Piece>| a.into_iter().zip(b).map(join).collect();
    Shard::all(workload, SHARD_ORDERS).par_bridge().map(of_shard).reduce(empty, join_all)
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
