//! Followers that have lost their leader elect another sooner than Raft's timers would.
//!
//! Each follower keeps a long poll open to the leader, which needs neither Raft nor a disk. It has *lost* the leader once the leader's
//! address refuses it, which a kill shows at once, or once nothing at all has come from there for an election timeout. It then asks the
//! other followers. If a majority have lost that leader, the one with the longest log acts as if the leader had
//! [handed over](super::handover) to it. Votes are therefore seldom split, and a follower that is alone in its trouble changes nothing.
//!
//! This cuts openraft's lease short, which is safe because no [read](super::leader) relies on that lease. Whatever this misses, such as a
//! leader that answers polls and sends no heartbeats, is left to the timers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::pending;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::raft::TransferLeaderRequest;
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_host::rpc::{CallError, Lane, Request, Routes};
use tokio::time::{Instant, sleep, timeout_at};

use super::raft::{LogId, Vote, VoterId};
use super::runtime::seeded;
use super::{LogNodeState, Voting, not_ready};
use crate::messages::requests;

const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

requests! {
    PollLeader: "log.failover.poll" on Quick -> ();
    HasLostLeader: "log.failover.lost" on Quick -> Option<LogId>;
}

/// It is answered after a heartbeat's interval if it is long, and otherwise at once.
#[derive(Serialize, Deserialize)]
struct PollLeader {
    term: u64,
    is_long: bool,
}

/// A node that has lost the leader of this term answers with its last entry.
#[derive(Serialize, Deserialize)]
struct HasLostLeader(u64);

pub(super) fn serve(node: &Arc<LogNodeState>, routes: &mut Routes) {
    routes.on(node, |node, PollLeader { term, is_long }| async move {
        if term <= node.voting()?.term_at_start {
            return Err(Error::retry("this node has restarted since it led that term"));
        }
        if is_long {
            sleep(node.settings.raft_heartbeat_interval).await;
        }
        Ok(())
    });
    routes.on(node, |node, HasLostLeader(term)| async move { Ok(node.voting()?.last_entry_if_lost(term)) });
}

impl LogNodeState {
    pub(super) async fn keep_watching_the_leader(self: Arc<Self>, voting: Arc<Voting>) -> Result<()> {
        let mut leaders = voting.leader.subscribe();
        loop {
            let followed = leaders.borrow_and_update().filter(|&(_, leader)| leader != voting.voter_id);
            let watching = async {
                let Some((term, leader)) = followed else { return pending().await };
                tokio::select! {
                    biased;
                    outcome = self.keep_polling(&voting, term, leader) => outcome,
                    () = voting.take_over_once_lost(term, leader) => Ok(()),
                }
            };
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                outcome = watching => outcome?,
            }
            voting.lost_term.send_replace(None);
        }
    }

    async fn keep_polling(&self, voting: &Voting, term: u64, leader: VoterId) -> Result<()> {
        let (patience, interval) = (self.settings.election_timeout, self.settings.raft_heartbeat_interval);
        let (mut answered, mut is_long) = (Instant::now(), true);
        loop {
            let address = voting.identity_file.claim(leader).ok_or_else(not_ready)?.address;
            let silence = |answered: Instant| answered.elapsed().min(self.contacts.silence(leader));
            // The poll that decides begins after the timeout, since it may be this node that has been paused.
            let was_silent = silence(answered) >= patience;
            let wait = patience.saturating_sub(silence(answered)).max(interval);
            let reply = self.host.rpc.call(&address, &PollLeader { term, is_long }, wait).await;
            is_long = reply.is_ok();
            let is_lost = match reply {
                Ok(()) => {
                    answered = Instant::now();
                    false
                }
                Err(CallError::Lost(_)) => was_silent && silence(answered) >= patience,
                Err(CallError::NotSent(_) | CallError::Refused(_)) => true,
            };
            let lost_term = is_lost.then_some(term);
            voting.lost_term.send_if_modified(|it| std::mem::replace(it, lost_term) != lost_term);
            if !is_long {
                pause_after(answered).await;
            }
        }
    }
}

/// The longer the trouble has lasted, the less often a node tries.
async fn pause_after(began: Instant) {
    sleep((began.elapsed() / 100).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
}

impl Voting {
    /// Returns a while after it has called an election.
    async fn take_over_once_lost(&self, term: u64, leader: VoterId) {
        let (mut lost_term, mut lost_at) = (self.lost_term.subscribe(), Instant::now());
        while !self.is_next_in_line(term, leader).await {
            if *lost_term.borrow_and_update() == Some(term) {
                pause_after(lost_at).await;
            } else {
                lost_term.changed().await.ok();
                lost_at = Instant::now();
            }
        }
        tracing::info!(term, leader, "most log nodes have lost their leader, so this one calls an election");
        let request = TransferLeaderRequest::new(Vote::new_committed(term, leader), self.voter_id, None);
        // It fails if another election has begun, or if Raft has stopped, which the node is about to learn with its reason.
        seeded(&self.host.random, self.raft.handle_transfer_leader(request)).await.ok();
        sleep(self.settings.raft_heartbeat_interval).await;
    }

    fn last_entry_if_lost(&self, term: u64) -> Option<LogId> {
        let (own_term, last) = self.peers.wal.standing();
        (own_term == term && *self.lost_term.borrow() == Some(term)).then_some(last)
    }

    async fn is_next_in_line(&self, term: u64, leader: VoterId) -> bool {
        // Clause 3 of recovery: no node campaigns below its floor.
        if !self.floor.is_reached() || self.last_entry_if_lost(term).is_none() {
            return false;
        }
        let wait = 2 * self.settings.raft_heartbeat_interval;
        let until_lost = |voter_id| async move {
            let address = self.identity_file.partner(voter_id)?.address;
            loop {
                match self.host.rpc.call(&address, &HasLostLeader(term), wait).await.ok()? {
                    Some(last) => return Some((last, voter_id)),
                    None => sleep(SHORTEST_PAUSE).await,
                }
            }
        };
        let followers = (0..self.voters).filter(|&voter_id| voter_id != leader && voter_id != self.voter_id);
        let mut answers = FuturesUnordered::from_iter(followers.map(until_lost));
        let (mut others, mut deadline) = (Vec::new(), Instant::now() + wait);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            others.extend(answer);
            // Of five voters, one more may have been lost with the leader.
            if others.len() >= self.voters / 2 {
                deadline = deadline.min(Instant::now() + 2 * SHORTEST_PAUSE);
            }
        }
        let is_first = |last| others.iter().all(|&other| other < (last, self.voter_id));
        others.len() >= self.voters / 2 && self.last_entry_if_lost(term).is_some_and(is_first)
    }
}
