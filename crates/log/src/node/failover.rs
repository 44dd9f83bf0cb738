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

use futures::future::{join_all, pending};
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_host::rpc::{CallError, Lane, Request, Routes};
use tokio::time::{Instant, sleep};

use super::raft::{LogId, Vote, VoterId};
use super::runtime::seeded;
use super::{LogNodeState, Voting, not_ready};
use crate::messages::requests;

const RETRY_PAUSE: Duration = Duration::from_millis(10);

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
                self.watch_leader(&voting, term, leader).await
            };
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                outcome = watching => outcome?,
            }
        }
    }

    /// Returns a while after it has called an election.
    async fn watch_leader(&self, voting: &Voting, term: u64, leader: VoterId) -> Result<()> {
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
            *voting.lost_term.write() = is_lost.then_some(term);
            if voting.is_next_in_line(term, leader).await {
                tracing::info!(term, leader, "most log nodes have lost their leader, so this one calls an election");
                let leaders_vote = Vote::new_committed(term, leader);
                let request = openraft::raft::TransferLeaderRequest::new(leaders_vote, voting.voter_id, None);
                let calling = seeded(&self.host.random, voting.raft.handle_transfer_leader(request));
                // It fails if another election has begun, or if Raft has stopped, which the node is about to learn with its reason.
                calling.await.ok();
                sleep(interval).await;
                return Ok(());
            }
            if !is_long {
                sleep((answered.elapsed() / 50).clamp(RETRY_PAUSE, patience.max(RETRY_PAUSE))).await;
            }
        }
    }
}

impl Voting {
    fn last_entry_if_lost(&self, term: u64) -> Option<LogId> {
        let (own_term, last) = self.peers.wal.standing();
        (own_term == term && *self.lost_term.read() == Some(term)).then_some(last)
    }

    async fn is_next_in_line(&self, term: u64, leader: VoterId) -> bool {
        // Clause 3 of recovery: no node campaigns below its floor.
        if !self.floor.is_reached() || self.last_entry_if_lost(term).is_none() {
            return false;
        }
        let ask = |voter_id| async move {
            let address = self.identity_file.partner(voter_id)?.address;
            let wait = 2 * self.settings.raft_heartbeat_interval;
            Some((self.host.rpc.call(&address, &HasLostLeader(term), wait).await.ok()??, voter_id))
        };
        let followers = (0..self.voters).filter(|&voter_id| voter_id != leader && voter_id != self.voter_id);
        let others = Vec::from_iter(join_all(followers.map(ask)).await.into_iter().flatten());
        let is_first = |last| others.iter().all(|&other| other < (last, self.voter_id));
        others.len() >= self.voters / 2 && self.last_entry_if_lost(term).is_some_and(is_first)
    }
}
