//! Transactions too large for one entry: their batches go ahead in pieces, and a small commit then names them.
//!
//! An open staging delays the next checkpoint, so it is leased. The client renews the leases of its stagings every
//! second or so, and the leader aborts a staging whose lease has run out.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_core::change::{Batch, BatchBuilder, Footprint};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result, SchemaVersion, TableId};
use silt_host::stall::note_progress;
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use super::LogClient;
use super::link::{Delivery, LeaderLink, unexpected};
use crate::messages::{AdmissionOptions, RenewStagings};
use crate::proposal::{Command, ProposalBuilder, Reply, StagingPiece};
use crate::settings::STAGING_IDLE_TIMEOUT;
use crate::{CommitRequest, DeltaReport, LockId, Op, SourcePosition, StagingId};

/// A piece this large is one enormous row, and would keep the log nodes from hearing one another.
const MAX_PIECE_BYTES: u64 = 256 << 20;

/// The stagings of one transaction. They stay open while it lives, and dropping it aborts those not committed.
pub struct Stager {
    client: LogClient,
    total_bytes: u64,
    source: Option<SourcePosition>,
    /// The table lock that the transaction has, if any. Its stagings then do not wait for a checkpoint to begin. That
    /// would deadlock if the checkpoint were waiting for a staging whose commit is queued behind this lock.
    pub lock: Option<LockId>,
    /// What the whole transaction adds to the part of the delta that cannot spill. Without it, the leader takes all its rows
    /// to be like the first.
    pub unspillable_bytes: Option<u64>,
    first: Option<StagingId>,
    opened: Vec<StagingId>,
}

/// The stagings of one client.
#[derive(Default)]
pub(super) struct Stagings {
    kept: Mutex<BTreeSet<StagingId>>,
    dropped: Mutex<Vec<StagingId>>,
    changed: Notify,
}

impl LogClient {
    /// Makes a stager for a transaction that will stage about `total_bytes` in all. If `source` shows the transaction
    /// to be a resend, nothing is staged, and so it is never refused for want of room.
    pub fn stager(&self, total_bytes: u64, source: Option<SourcePosition>) -> Stager {
        Stager {
            client: self.clone(),
            total_bytes,
            source,
            lock: None,
            unspillable_bytes: None,
            first: None,
            opened: Vec::new(),
        }
    }

    /// Turns writes into stagings until the rest fit in one proposal.
    pub(super) async fn stage_writes(&self, transaction: &mut CommitRequest) -> Result<Stager> {
        let mut stager =
            self.stager(transaction.size_bytes() as u64 + transaction.growth.bytes, transaction.source.clone());
        let batches =
            transaction.ops.iter().filter_map(|op| if let Op::Write(batch) = op { Some(batch) } else { None });
        let unspillable =
            |batch: &Batch| DeltaReport::unspillable_bytes_of(batch.len(), Footprint::of(batch).extra_key_bytes);
        stager.unspillable_bytes = Some(transaction.growth.unspillable_bytes + batches.map(unspillable).sum::<u64>());
        stager.lock = transaction.lock;
        stager.first =
            transaction.ops.iter().find_map(|op| if let Op::Staged { id, .. } = op { Some(*id) } else { None });
        let mut room_bytes = self.link().settings.proposal_bytes;
        let mut ops = std::mem::take(&mut transaction.ops).into_iter().peekable();
        while ops.peek().is_some() {
            // Between two other ops, only the order within each table matters.
            let mut by_table = BTreeMap::<(TableId, SchemaVersion), Vec<Batch>>::new();
            while let Some(Op::Write(batch)) = ops.next_if(|op| matches!(op, Op::Write(_))) {
                by_table.entry((batch.table, batch.schema)).or_default().push(batch);
            }
            for batches in by_table.into_values() {
                if let Some(left) = room_bytes.checked_sub(batches.iter().map(Batch::size_bytes).sum()) {
                    room_bytes = left;
                    transaction.ops.extend(batches.into_iter().map(Op::Write));
                } else {
                    let id = stager.stage(stream::iter(batches.into_iter().map(Ok))).await?;
                    transaction.ops.push(Op::Staged { id, void: Vec::new() });
                }
            }
            transaction.ops.extend(ops.next());
        }
        Ok(stager)
    }
}

impl Stager {
    /// Puts one or more batches, of one table and schema version, in the log for an [`Op::Staged`](crate::Op::Staged).
    ///
    /// Only a transaction's first staging can be refused for want of room.
    pub async fn stage(&mut self, batches: impl Stream<Item = Result<Batch>> + Send) -> Result<StagingId> {
        let link = self.client.link();
        let staging = StagingId(link.host.random.next_u64());
        let first = *self.first.get_or_insert(staging);
        let total_bytes = self.total_bytes;
        self.opened.push(staging);
        self.client.0.stagings.kept.lock().insert(staging);

        // The next piece is compressed while this one is in flight.
        let (packed, mut to_send) = mpsc::channel(1);
        let pack = async move {
            let piece_bytes = link.settings.proposal_bytes;
            let mut batches = pin!(batches.map_ok(|it| stream::iter(split(it, piece_bytes))).try_flatten().peekable());
            for number in 0.. {
                let mut builder = ProposalBuilder::default();
                let mut batch_headers = Vec::new();
                while builder.size_bytes() < piece_bytes as u64
                    && let Some(batch) = batches.next().await
                {
                    batch_headers.push(builder.batch_header(&batch?));
                }
                if builder.size_bytes() > MAX_PIECE_BYTES {
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "a row is larger than 256 MiB"));
                }
                let body = link.compress(builder).await;
                let piece = StagingPiece { staging, number, first, total_bytes, batches: batch_headers };
                if packed.send((piece, body)).await.is_err() || batches.as_mut().peek().await.is_none() {
                    break;
                }
            }
            Ok(())
        };
        let send = async {
            while let Some((piece, body)) = to_send.recv().await {
                let options = AdmissionOptions {
                    source: self.source.clone(),
                    lock: self.lock,
                    unspillable_bytes: self.unspillable_bytes,
                    ..AdmissionOptions::default()
                };
                match link.propose(Command::Stage(piece), body, options).await? {
                    Delivery::Decided(Reply::Stage(result)) => result?,
                    Delivery::Resent => {
                        to_send.close();
                        // A resend's commit never looks at its stagings. Any other commit must not find a part of one.
                        return Ok(StagingId(link.host.random.next_u64()));
                    }
                    other => return Err(unexpected(&other)),
                }
                note_progress();
            }
            Ok(staging)
        };
        match futures::future::try_join(send, pack).await {
            Ok((staging, ())) => Ok(staging),
            // Whether or not the piece landed, nothing has been committed.
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => Err(Error::retry(error)),
            Err(error) => Err(error),
        }
    }
}

impl Drop for Stager {
    fn drop(&mut self) {
        let stagings = &self.client.0.stagings;
        for id in &self.opened {
            stagings.kept.lock().remove(id);
        }
        stagings.dropped.lock().append(&mut self.opened);
        stagings.changed.notify_one();
    }
}

impl Stagings {
    pub async fn renew_stagings(self: Arc<Self>, link: Arc<LeaderLink>) {
        loop {
            timeout(STAGING_IDLE_TIMEOUT / 5, self.changed.notified()).await.ok();
            let keep: Vec<_> = self.kept.lock().iter().copied().collect();
            let abort = std::mem::take(&mut *self.dropped.lock());
            if !keep.is_empty() || !abort.is_empty() {
                link.try_leader(&RenewStagings { keep, abort }).await.ok();
            }
        }
    }
}

/// Divides a batch into pieces, but only if it is far too large, because that takes work for each row.
fn split(batch: Batch, piece_bytes: usize) -> Vec<Result<Batch>> {
    if batch.size_bytes() <= 4 * piece_bytes {
        return vec![Ok(batch)];
    }
    let mut pieces = Vec::new();
    let mut piece = BatchBuilder::default();
    for change in batch.iter() {
        if piece.size_bytes() >= piece_bytes {
            pieces.push(Ok(std::mem::take(&mut piece).finish(batch.table, batch.schema)));
        }
        match change {
            Ok((_, change)) => piece.push(change),
            Err(error) => return vec![Err(error)],
        }
    }
    pieces.push(Ok(piece.finish(batch.table, batch.schema)));
    pieces
}
