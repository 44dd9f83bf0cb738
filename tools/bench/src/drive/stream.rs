//! A source: one connection, one transaction in flight, and the overdue ones waiting behind it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{DriverState, back_off};
use crate::client::{Connection, Failure};
use crate::fleet::Node;
use crate::history::Write;
use crate::latency::ACK_LIMIT;
use crate::workload::text::Rows;
use crate::workload::{Micros, SECOND, Sequence, Transaction};

/// After the end, overdue transactions are still sent for this long.
const CATCH_UP: Micros = 5 * SECOND;
/// After the end, the one in flight is still retried for this long.
const SETTLE: Micros = 60 * SECOND;

struct Source {
    run: Arc<DriverState>,
    /// Chooses its node.
    turn: usize,
    connection: Option<(Arc<Node>, Connection)>,
}

pub async fn run_source(run: Arc<DriverState>, id: u32) {
    let mut source = Source { run: run.clone(), turn: id as usize, connection: None };
    // Connecting is no part of the first transaction. If it fails, that will try again.
    let node = run.fleet.pick(source.turn);
    source.connection =
        node.while_reachable(Connection::open(&node.address)).await.ok().map(|connection| (node, connection));

    let (mut stopped, played) = (false, run.history.lock().writes[id as usize].len());
    for sequence in played as Sequence + 1.. {
        let due = run.workload.due(id, sequence);
        if due >= run.end_of_stream() {
            break;
        }
        let was_idle = run.now() < due;
        run.sleep_until(due).await;
        let transaction = run.workload.transaction(id, sequence);
        let mut write = Write { changes: transaction.changes(), sent: None, acknowledged: None };
        stopped |= run.now().saturating_sub(run.end_of_stream()) > CATCH_UP;
        if !stopped {
            let copies = run.workload.transaction_text(&transaction);
            if was_idle {
                run.note_lateness(due);
            }
            write.sent = Some(run.now());
            if source.commit(&transaction, &copies).await {
                write.acknowledged = Some(run.now());
                note_acknowledged(&run, due, write.changes, &copies);
            }
            stopped =
                write.acknowledged.is_none() || transaction.sent_twice && !source.commit(&transaction, &copies).await;
        }
        run.history.lock().writes[id as usize].push(write);
    }
}

fn note_acknowledged(run: &DriverState, due: Micros, changes: u32, copies: &[Rows]) {
    let now = run.now();
    run.changes_acknowledged.fetch_add(changes.into(), Relaxed);
    if now - due > ACK_LIMIT {
        run.last_late_write.fetch_max(now, Relaxed);
    }
    run.history.lock().stream_bytes += copies.iter().map(|rows| rows.text.len() as u64).sum::<u64>();
    let mut recent = run.recent.lock();
    recent.changes += u64::from(changes);
    recent.acknowledgments.push(now - due);
}

impl Source {
    /// Sends a transaction until it is acknowledged, which its sequence number makes safe. False if it never was.
    async fn commit(&mut self, transaction: &Transaction, copies: &[Rows]) -> bool {
        let run = self.run.clone();
        let what = if transaction.purge.is_some() { "purge" } else { "write" };
        let retry = async {
            for attempt in 0.. {
                let Err(failure) = self.send(transaction, copies).await else { return true };
                run.note_failure(what, &failure);
                if !failure.is_transient() {
                    break;
                }
                if !self.connection.as_ref().is_some_and(|(_, connection)| connection.is_idle()) {
                    self.connection = None;
                }
                back_off(attempt).await;
            }
            false
        };
        let given_up = async {
            while run.now().saturating_sub(run.end_of_stream()) < SETTLE {
                run.sleep_until(run.now() + SECOND).await;
            }
        };
        tokio::select! {
            acknowledged = retry => acknowledged,
            () = given_up => false,
        }
    }

    async fn send(&mut self, transaction: &Transaction, copies: &[Rows]) -> Result<(), Failure> {
        let node = self.run.fleet.pick(self.turn);
        let mut connection = match self.connection.take().filter(|(old, _)| Arc::ptr_eq(old, &node)) {
            Some((_, connection)) => connection,
            None => node.while_reachable(Connection::open(&node.address)).await?,
        };
        let Transaction { source, sequence, .. } = transaction;
        connection.queue(&format!("BEGIN; SET LOCAL silt.source = 'db{source}'; SET LOCAL silt.sequence = {sequence}"));
        if let Some(purge) = &transaction.purge {
            connection.queue(&purge.sql());
        }
        copies.iter().for_each(|rows| connection.queue_copy(rows));
        connection.queue("COMMIT");
        let outcome = node.while_reachable(connection.replies(|_, _| {})).await;
        self.connection = Some((node, connection));
        outcome
    }
}
