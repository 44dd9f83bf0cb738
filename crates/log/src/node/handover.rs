//! A leader that is about to stop asks a follower to call an election at once, which saves writers the timeout.
//! So does one that no query node can reach, though they reach a follower: Raft alone would see nothing wrong.
//! And so does one whose [disk is slow](super::slow_disk).
//!
//! It is only an early election, so [`recovery`](super::recovery) needs no new clause: every ballot still passes the
//! voters' floors. But it would bypass the switch that keeps a node from campaigning below its own floor, so a node
//! that is not yet up refuses it.

use silt_core::NodeName;
use silt_core::catalog::MemberState;
use tokio::time::timeout;

use super::raft::VoterId;
use super::{LogNode, Voting};

impl LogNode {
    /// Returns once another node leads, at once if there is nobody to ask, and at worst after an election timeout.
    pub async fn hand_over(&self) {
        self.hand_over_to(|_| true).await;
    }

    /// The same, but only a follower that is fit may be asked.
    pub async fn hand_over_to(&self, is_fit: impl Fn(&NodeName) -> bool) {
        if let Ok(voting) = self.0.voting() {
            voting.hand_over(is_fit).await;
        }
    }
}

impl Voting {
    pub(super) async fn hand_over(&self, is_fit: impl Fn(&NodeName) -> bool) {
        let Some(heir) = heir(self, is_fit) else { return };
        let mut leader = self.leader.subscribe();
        let handing_over = async {
            self.raft.trigger().transfer_leader(heir).await.ok()?;
            leader.wait_for(|leader| leader.is_some_and(|(_, voter_id)| voter_id != self.voter_id)).await.ok()
        };
        let is_done = matches!(timeout(self.settings.election_timeout, handing_over).await, Ok(Some(())));
        tracing::info!(heir, is_done, "handed over");
    }

    pub(super) async fn hand_over_if_disk_is_slow(&self, term: u64) {
        let winners = self.peers.disk_races.winners(term);
        let Some(cluster) = self.identity_file.cluster().filter(|_| !winners.is_empty()) else { return };
        tracing::warn!("this leader's disk is much slower than those of the other log nodes, so it gives way");
        // If no election comes of it, trying again at once would only hold up the writers again.
        self.peers.disk_races.note_giving_way();
        self.hand_over(|name| winners.iter().any(|&winner| cluster.voters[winner].name == *name)).await;
    }
}

/// If this node leads, the fit follower that is up and has the most of its log.
fn heir(voting: &Voting, is_fit: impl Fn(&NodeName) -> bool) -> Option<VoterId> {
    let cluster = voting.identity_file.cluster()?;
    let catalog = voting.applier.applied().state().catalog().clone();
    let is_up = |voter_id: VoterId| {
        catalog.members.get(&cluster.voters[voter_id].name).is_some_and(|it| it.state == MemberState::Up)
    };
    let matched = voting.raft.metrics().borrow().replication.clone()?;
    let followers = matched.into_iter().filter(|&(voter_id, _)| {
        voter_id != voting.voter_id && is_up(voter_id) && is_fit(&cluster.voters[voter_id].name)
    });
    followers.max_by_key(|&(_, last)| last).map(|(voter_id, _)| voter_id)
}
