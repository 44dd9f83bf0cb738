//! ReadIndex: how the leader makes sure that a snapshot is not stale, without trusting a clock.
//!
//! After the read has arrived, the leader asks enough voters for their terms to make a majority with itself. If no term
//! is past its own, then no later leader had committed anything when the read arrived. So everything that anyone could
//! have seen is either in its state machine, or is a commit that it has announced to a follower and is about to apply.
//!
//! The state is read before that round, and not after it. Either would be correct, but the older LSN has had a round
//! trip in which to reach the delta nodes, so the query seldom has to wait for them.
//!
//! openraft would do this with a round of heartbeats, whose replies wait for the followers' disks. A term is in memory.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use silt_core::{Error, Result};
use tokio::time::sleep;

use crate::node::Voting;
use crate::node::applier::Applied;
use crate::node::raft::VoterId;

/// The voters who answered last time are asked first, and the rest only after this.
const HEDGE_AFTER: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Rounds {
    started: AtomicU64,
    /// Held for each round, so that the reads which arrive meanwhile share the next.
    last: tokio::sync::Mutex<Round>,
}

#[derive(Default)]
struct Round {
    number: u64,
    confirmed: bool,
    answered: Vec<VoterId>,
}

impl Voting {
    /// A linearizable read. The state machine must already have applied an entry of `term`, which this node leads.
    pub(super) async fn read<T>(&self, term: u64, rounds: &Rounds, read: impl FnOnce(&Applied) -> T) -> Result<T> {
        let announced = self.peers.announced_commit();
        self.applier.last_applied().wait_for(|applied| applied.index >= announced).await.ok();
        let value = read(&self.applier.applied());
        let too_early = rounds.started.load(Ordering::SeqCst);
        let mut last = rounds.last.lock().await;
        if last.number <= too_early {
            let number = rounds.started.fetch_add(1, Ordering::SeqCst) + 1;
            let answered = self.poll_terms(term, &last.answered).await;
            *last = Round { number, confirmed: answered.is_some(), answered: answered.unwrap_or_default() };
        }
        if !last.confirmed {
            return Err(Error::retry("the log's leader cannot reach a quorum"));
        }
        Ok(value)
    }

    /// Returns the voters that confirm the term, or `None` if they do not make a majority with this node.
    async fn poll_terms(&self, term: u64, first: &[VoterId]) -> Option<Vec<VoterId>> {
        let ask = |voter_id| async move {
            if !first.is_empty() && !first.contains(&voter_id) {
                sleep(HEDGE_AFTER).await;
            }
            self.peers.to(voter_id).term().await.is_some_and(|theirs| theirs <= term).then_some(voter_id)
        };
        let mut answers: FuturesUnordered<_> =
            (0..self.voters).filter(|&voter_id| voter_id != self.voter_id).map(ask).collect();
        let mut answered = Vec::new();
        while answered.len() < self.voters / 2 {
            answered.extend(answers.next().await?);
        }
        (self.peers.wal.standing().0 == term).then_some(answered)
    }
}
