//! Contended keys are linearizable: every kind of one-row statement, from many clients, on one key at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use rand::Rng;
use serde::Serialize;

use crate::client::{Client, ClientContext};
use crate::history::Call;
use crate::linearizable::{MOST_CALLS, Model, is_linearizable};

pub const TABLES: &str =
    "CREATE TABLE IF NOT EXISTS registers (k BIGINT PRIMARY KEY, a BIGINT NOT NULL, b BIGINT NOT NULL)";
const CLIENTS: usize = 6;

#[derive(Clone, Copy, Debug, Serialize)]
enum Op {
    Read,
    Put(i64),
    /// A partial update, which must leave `b` as it is.
    MergeA(i64),
    InsertIfAbsent(i64),
    SwapA {
        from: i64,
        to: i64,
    },
    IncrementB,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
enum Reply {
    Rows(Vec<Vec<i64>>),
    Count(u64),
}

/// The row `(a, b)`, if there is one.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Register(Option<(i64, i64)>);

impl Model for Register {
    type Request = (i64, Op);
    type Reply = Reply;

    fn apply(&mut self, &(_, op): &(i64, Op)) -> Reply {
        self.0 = match (op, self.0) {
            (Op::Read, row) => return Reply::Rows(row.iter().map(|&(a, b)| vec![a, b]).collect()),
            (Op::Put(value), _) | (Op::MergeA(value) | Op::InsertIfAbsent(value), None) => Some((value, value)),
            (Op::MergeA(a), Some((_, b))) => Some((a, b)),
            (Op::SwapA { from, to }, Some((a, b))) if a == from => Some((to, b)),
            (Op::IncrementB, Some((a, b))) => Some((a, b + 1)),
            (Op::Delete, Some(_)) => None,
            _ => return Reply::Count(0),
        };
        Reply::Count(1)
    }
}

fn statement(key: i64, op: Op) -> String {
    let insert = |value| format!("INSERT INTO registers VALUES ({key}, {value}, {value})");
    match op {
        Op::Read => format!("SELECT a, b FROM registers WHERE k = {key}"),
        Op::Put(value) => insert(value),
        Op::MergeA(value) => insert(value) + " ON CONFLICT (k) DO UPDATE SET a = EXCLUDED.a",
        Op::InsertIfAbsent(value) => insert(value) + " ON CONFLICT DO NOTHING",
        Op::SwapA { from, to } => format!("UPDATE registers SET a = {to} WHERE k = {key} AND a = {from}"),
        Op::IncrementB => format!("UPDATE registers SET b = b + 1 WHERE k = {key}"),
        Op::Delete => format!("DELETE FROM registers WHERE k = {key}"),
    }
}

pub async fn run(run: &ClientContext) -> Vec<String> {
    let tickets = Arc::new(AtomicI64::new(0));
    let calls = super::clients(run, "register", CLIENTS, |_, client| contend(client, tickets.clone())).await;
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    calls.into_iter().flatten().for_each(|call| by_key.entry(call.request.0).or_default().push(call));
    let broken = by_key.iter().filter(|(_, calls)| !is_linearizable::<Register>(calls));
    broken.map(|(key, _)| format!("the calls on registers, key {key}, are not linearizable")).collect()
}

/// Each ticket is one call. Its number picks the key, so that no key has too many to check, and is the value written.
async fn contend(mut client: Client, tickets: Arc<AtomicI64>) -> Vec<Call<(i64, Op), Reply>> {
    let (mut calls, mut last_seen) = (Vec::new(), 0);
    while client.rest(60).await {
        let ticket = tickets.fetch_add(1, Ordering::Relaxed);
        let (key, value) = (ticket / MOST_CALLS as i64, ticket * 1000);
        let op = match client.random.random_range(0..14) {
            0 => Op::Put(value),
            1 | 2 => Op::MergeA(value),
            3 => Op::InsertIfAbsent(value),
            4 | 5 => Op::SwapA { from: last_seen, to: value },
            6 | 7 => Op::IncrementB,
            8 => Op::Delete,
            _ => Op::Read,
        };
        let send = |sql: crate::client::Sql| async move {
            match op {
                Op::Read => sql.rows(&statement(key, op)).await.map(Reply::Rows),
                _ => sql.count(&statement(key, op)).await.map(Reply::Count),
            }
        };
        let call = client.call((key, op), send).await;
        if let Some(Reply::Rows(rows)) = call.reply() {
            last_seen = rows.first().map_or(last_seen, |row| row[0]);
        }
        calls.push(call);
    }
    calls
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Outcome::{self, Acknowledged, Refused, Unknown};

    fn explained(calls: &[(u64, u64, Op, Outcome<Reply>)]) -> bool {
        let call = |(start, end, op, outcome)| Call { node: String::new(), start, end, request: (0, op), outcome };
        is_linearizable::<Register>(&calls.iter().cloned().map(call).collect::<Vec<_>>())
    }

    fn saw(rows: &[[i64; 2]]) -> Outcome<Reply> {
        Acknowledged(Reply::Rows(rows.iter().map(|row| row.to_vec()).collect()))
    }

    const DONE: Outcome<Reply> = Acknowledged(Reply::Count(1));

    #[test]
    fn a_read_may_miss_only_a_write_that_it_overlaps() {
        assert!(explained(&[(0, 5, Op::Put(7), DONE), (4, 6, Op::Read, saw(&[]))]));
        assert!(!explained(&[(0, 3, Op::Put(7), DONE), (4, 6, Op::Read, saw(&[]))]));
    }

    #[test]
    fn a_lost_update_and_a_duplicate_are_caught() {
        let race = |rows| {
            let increment = (2, 5, Op::IncrementB, DONE);
            explained(&[(0, 1, Op::Put(7), DONE), increment, (2, 5, Op::MergeA(9), DONE), (6, 7, Op::Read, saw(rows))])
        };
        assert!(race(&[[9, 8]]));
        assert!(!race(&[[9, 7]]) && !race(&[[7, 8]]) && !race(&[[9, 8], [9, 8]]));
    }

    #[test]
    fn an_unknown_write_may_land_late_but_once_and_a_refused_one_never() {
        let (absent, present) = ((2, 3, Op::Read, saw(&[])), (4, 5, Op::Read, saw(&[[7, 7]])));
        let unknown = (0, 1, Op::Put(7), Unknown(String::new()));
        assert!(explained(&[unknown.clone(), absent.clone()]));
        assert!(explained(&[unknown.clone(), absent, present.clone()]));
        assert!(!explained(&[unknown, present.clone(), (6, 7, Op::Read, saw(&[]))]));
        assert!(!explained(&[(0, 1, Op::Put(7), Refused(String::new())), present]));
    }
}
