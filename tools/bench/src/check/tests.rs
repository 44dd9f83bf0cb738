//! The checker against a toy database with one fault planted in it.
//!
//! The toy shares nothing with the replay: it keeps lines of `COPY` text under their first field.

use std::collections::{BTreeMap, BTreeSet};

use super::tables;
use super::*;
use crate::history::Write;
use crate::history::{Checksums, Digest, FinalState};
use crate::plan::{Plan, Size};
use crate::workload::text::Rows;
use crate::workload::tiles::{Filter, Kind, Tile, Window};
use crate::workload::{Sequence, TICK};

const TICKS: Sequence = 12;
/// Faults are planted in this transaction of source 0.
const PLANTED_AT: Sequence = 6;

#[derive(Clone, Copy, PartialEq)]
enum Plant {
    Nothing,
    /// Acknowledged, and then gone, its row of `progress` too.
    LostTransaction,
    /// An update leaves the old version alive beside the new.
    Duplicate,
    /// A deleted order is there again.
    ResurrectedRow,
    /// One tile is answered, consistently, from the snapshot before.
    StaleNode,
    /// One tile sees a transaction's row of `progress`, but only half of its orders.
    TornTransaction,
    /// One tile claims a transaction that is in flight, and does not show its rows.
    FalseClaim,
    /// Its rows are there, but it claims one more that was never sent.
    ImpossibleClaim,
    /// Only a table that no tile reads misses a change.
    LostSmallChange,
}

#[derive(Clone, Default)]
struct Toy {
    /// By table and key.
    rows: BTreeMap<(String, String), String>,
}

impl Toy {
    fn copy(&mut self, rows: &Rows, lines: usize, plant: Option<Plant>) {
        for line in str::from_utf8(&rows.text).unwrap().lines().take(lines) {
            let (row, deleted) = if rows.with_deletes { line.rsplit_once('\t').unwrap() } else { (line, "f") };
            let key = (rows.table.clone(), row.split('\t').next().unwrap().to_owned());
            let old =
                if deleted == "t" { self.rows.remove(&key) } else { self.rows.insert(key.clone(), row.to_owned()) };
            match (plant, old) {
                (Some(Plant::Duplicate), Some(old)) if deleted == "f" => {
                    self.rows.insert((key.0, key.1 + " again"), old)
                }
                (Some(Plant::ResurrectedRow), Some(old)) if deleted == "t" => self.rows.insert(key, old),
                _ => None,
            };
        }
    }

    fn table<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a String> {
        let from = (name.to_owned(), String::new());
        self.rows.range(from..).take_while(move |((table, _), _)| table == name).map(|(_, row)| row)
    }

    fn column(&self, table: &str, column: usize) -> Vec<u64> {
        self.table(table).map(|row| row.split('\t').nth(column).unwrap().parse().unwrap()).collect()
    }

    fn claims(&self) -> Vec<Sequence> {
        self.column("progress", 1).into_iter().map(|sequence| sequence as Sequence).collect()
    }

    /// What `tables::checksum_query` asks for. The toy's ids all fall in the first range.
    fn checksums(&self) -> Checksums {
        let of_row = |row: &String| {
            let fields = Vec::from_iter(row.split('\t'));
            let [id, player, game, amount, tag] =
                [0, 2, 3, 11, 18].map(|column| fields[column].parse::<u64>().unwrap());
            let values = tag + 3 * amount + 5 * player + 7 * game + 11 * fields[9].len() as u64;
            Digest { rows: 1, sum: (id + 1) * (values % 2_147_483_647) % 2_147_483_647 }
        };
        let all = self.table("orders").map(of_row).fold(Digest::default(), Digest::joined);
        Checksums { read_one_in: 1, ranges: BTreeMap::from([(0, all)]) }
    }

    fn totals(&self, at: u64) -> Answer {
        let (amounts, tags) = (self.column("orders", 11), self.column("orders", 18));
        let rows = format!("{}\t{}\t{}\n", amounts.len(), amounts.iter().sum::<u64>(), tags.iter().sum::<u64>());
        let tile = Tile { kind: Kind::Totals, window: Window::All, filter: Filter::Everything, now: 0, subject: 0 };
        Answer {
            tile,
            audience: <_>::default(),
            node: "toy".to_owned(),
            due: at,
            sent: at,
            received: at + 1,
            claims: self.claims(),
            rows,
        }
    }
}

fn workload() -> Workload {
    let mut plan = Plan::new(Size::Smoke, 11);
    plan.shape.tables = 5;
    plan.resize(5000, 4000.0);
    Workload::new(plan.shape)
}

/// In each tick every source sends, a tile is asked, they commit, and another tile is asked.
fn history(workload: &Workload, plant: Plant) -> History {
    let (mut toy, mut history) = (Toy::default(), History { writes: vec![Vec::new(); 8], ..History::default() });
    toy.copy(&workload.preloaded_orders_text(workload.preloaded_ids()).0, usize::MAX, None);
    toy.copy(&workload.preloaded_progress_text(), usize::MAX, None);
    let mut others = Toy::default();
    (0..workload.shape.tables).for_each(|table| others.copy(&workload.preloaded_table_text(table), usize::MAX, None));

    for sequence in 1..=TICKS {
        let (began, before) = (u64::from(sequence) * TICK, toy.clone());
        let planted = (sequence == PLANTED_AT).then_some(plant);
        let mut in_flight = toy.totals(began + 10);
        for source in 0..8 {
            let (copies, planted) =
                (workload.transaction_text(&workload.transaction(source, sequence)), planted.filter(|_| source == 0));
            history.writes[source as usize].push(Write {
                changes: 1,
                sent: Some(began),
                acknowledged: Some(began + 20),
            });
            for rows in copies.iter().filter(|_| planted != Some(Plant::LostTransaction)) {
                match rows.table.as_str() {
                    "orders" => toy.copy(rows, usize::MAX, planted),
                    "progress" => toy.copy(rows, usize::MAX, None),
                    _ if planted == Some(Plant::LostSmallChange) => {}
                    _ => others.copy(rows, usize::MAX, None),
                }
            }
            if planted == Some(Plant::TornTransaction) {
                let mut torn = before.clone();
                torn.copy(&copies[0], copies[0].text.iter().filter(|&&byte| byte == b'\n').count() / 2, None);
                torn.copy(&copies[copies.len() - 1], 1, None);
                in_flight = torn.totals(began + 10);
            }
        }
        let mut settled = if planted == Some(Plant::StaleNode) { &before } else { &toy }.totals(began + 30);
        in_flight.claims[0] += Sequence::from(planted == Some(Plant::FalseClaim));
        settled.claims[0] += Sequence::from(planted == Some(Plant::ImpossibleClaim));
        history.answers.extend([in_flight, settled]);
    }

    let digest = |query: String| {
        let (name, mut digest) = (query.split(" FROM ").nth(1).unwrap().split(' ').next().unwrap(), Digest::default());
        toy.table(name).chain(others.table(name)).for_each(|row| digest.add(format!("{row}\n").as_bytes()));
        (query, digest)
    };
    let digests = tables::queries(workload, &toy.claims(), 1).into_iter().map(digest).collect();
    History { ending: Some(FinalState { claims: toy.claims(), digests, checksums: Some(toy.checksums()) }), ..history }
}

fn faults(workload: &Workload, history: &History) -> Vec<Fault> {
    let found: BTreeSet<Fault> =
        check(workload, history, 1).violations.iter().map(|violation| violation.fault).collect();
    found.into_iter().collect()
}

fn faults_with(plant: Plant) -> Vec<Fault> {
    let workload = workload();
    faults(&workload, &history(&workload, plant))
}

#[test]
fn a_sound_database_passes() {
    let workload = workload();
    let findings = check(&workload, &history(&workload, Plant::Nothing), 1);
    assert!(findings.violations.is_empty(), "{:#?}", findings.violations);
    assert_eq!(findings.answers_checked, 2 * TICKS as usize);
    assert!(findings.rows_compared > Some(1_025_000));
}

#[test]
fn a_lost_transaction_is_caught() {
    assert_eq!(faults_with(Plant::LostTransaction), [Fault::Stale, Fault::WrongRows, Fault::WrongTable]);
}

#[test]
fn a_duplicate_is_caught() {
    assert_eq!(faults_with(Plant::Duplicate), [Fault::WrongRows, Fault::WrongTable]);
}

#[test]
fn a_resurrected_row_is_caught() {
    assert_eq!(faults_with(Plant::ResurrectedRow), [Fault::WrongRows, Fault::WrongTable]);
}

#[test]
fn checksums_alone_catch_wrong_orders() {
    let workload = workload();
    let sound = history(&workload, Plant::Nothing).ending.unwrap();
    for plant in [Plant::LostTransaction, Plant::Duplicate, Plant::ResurrectedRow] {
        let planted = history(&workload, plant);
        let ending = FinalState { digests: sound.digests.clone(), ..planted.ending.unwrap() };
        let history = History { answers: Vec::new(), ending: Some(ending), ..planted };
        assert_eq!(faults(&workload, &history), [Fault::WrongTable]);
    }
}

#[test]
fn a_stale_node_is_caught() {
    assert_eq!(faults_with(Plant::StaleNode), [Fault::Stale]);
}

#[test]
fn a_torn_transaction_is_caught() {
    assert_eq!(faults_with(Plant::TornTransaction), [Fault::WrongRows]);
}

#[test]
fn a_false_claim_is_caught() {
    assert_eq!(faults_with(Plant::FalseClaim), [Fault::WrongRows]);
    assert_eq!(faults_with(Plant::ImpossibleClaim), [Fault::Unsent]);
}

#[test]
fn a_change_that_no_tile_reads_is_missed_at_the_end() {
    assert_eq!(faults_with(Plant::LostSmallChange), [Fault::WrongTable]);
}

/// Two sources have their first transactions in flight for ever, so any claim of them is within its bounds.
fn claim_faults(answers: &[(u64, u64, [Sequence; 2])]) -> Vec<Fault> {
    let workload = Workload::new(crate::workload::Shape { sources: 2, ..workload().shape });
    let writes = vec![vec![Write { changes: 1, sent: Some(0), acknowledged: None }]; 2];
    let answer = |&(sent, received, claims): &(u64, u64, [Sequence; 2])| Answer {
        audience: <_>::default(),
        sent,
        received,
        claims: claims.to_vec(),
        ..Toy::default().totals(0)
    };
    let (history, mut found) =
        (History { writes, answers: answers.iter().map(answer).collect(), ..History::default() }, Vec::new());
    claims::check(&workload, &history, &mut found);
    found.into_iter().map(|violation| violation.fault).collect()
}

#[test]
fn snapshots_must_form_one_chain_in_step_with_time() {
    assert_eq!(claim_faults(&[(1, 9, [1, 0]), (2, 8, [0, 1])]), [Fault::Unordered]);
    assert_eq!(claim_faults(&[(1, 2, [1, 1]), (1, 9, [1, 0]), (3, 4, [0, 0])]), [Fault::Backwards]);
    assert_eq!(claim_faults(&[(1, 3, [1, 1]), (2, 4, [0, 0]), (5, 6, [1, 1]), (7, 8, [1, 1])]), []);
}
