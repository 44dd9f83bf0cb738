//! Each voter keeps a long poll open to every other. So it learns at once that a process has died, or has made a pledge.
//!
//! A poll only says when to look. Offers are still made and kept through the questions of [recovery](crate::node::recovery).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_host::rpc::CallError;
use tokio::time::{Instant, sleep, timeout};

use super::REVIEW_PAUSE;
use crate::node::failover::pause_after;
use crate::node::raft::VoterId;
use crate::node::{LogNodeState, Voting, not_ready};

const POLL_WAIT: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(super) struct PollPeer {
    asker: VoterId,
    /// The answer waits a little for this to change.
    known: Option<PollPeerReply>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct PollPeerReply {
    offered_id: Option<u64>,
    ignores_asker: bool,
}

pub(super) async fn answer(node: Arc<LogNodeState>, PollPeer { asker, known }: PollPeer) -> Result<PollPeerReply> {
    node.voting()?;
    node.contacts.hear(asker);
    let mut offered_id = node.pledges.offered_id.subscribe();
    if let Some(known) = known {
        timeout(POLL_WAIT, offered_id.wait_for(|id| *id != known.offered_id)).await.ok();
    }
    let ignores_asker = node.identity_file().identity().pledges.iter().any(|it| !it.partners.contains_key(&asker));
    Ok(PollPeerReply { offered_id: *offered_id.borrow(), ignores_asker })
}

impl LogNodeState {
    pub(in crate::node) async fn keep_polling_peer(self: Arc<Self>, me: VoterId, peer: VoterId) -> Result<()> {
        let (mut known, mut answered_at) = (None, Instant::now());
        loop {
            let reply = self.poll(peer, &PollPeer { asker: me, known }).await;
            self.contacts.note_refusing(peer, matches!(reply, Err(CallError::NotSent(_))));
            known = reply.ok();
            let Some(PollPeerReply { offered_id, .. }) = known else {
                self.pledges.review.notify_one();
                pause_after(answered_at).await;
                continue;
            };
            answered_at = Instant::now();
            self.contacts.hear(peer);
            if offered_id != self.pledges.kept_id(peer) {
                self.hear_from(self.identity_file().claim(peer).ok_or_else(not_ready)?.address, me).await?;
            }
        }
    }

    /// Until then, the loss of another voter would stop the log for as long as the store is away.
    pub(in crate::node) async fn until_ignored_by_none(&self, voting: &Voting) {
        let request = PollPeer { asker: voting.voter_id, known: None };
        let ask_all = || join_all(voting.others().map(|peer| self.poll(peer, &request)));
        while ask_all().await.iter().flatten().any(|presence| presence.ignores_asker) {
            sleep(REVIEW_PAUSE / 4).await;
        }
    }

    async fn poll(&self, peer: VoterId, request: &PollPeer) -> Result<PollPeerReply, CallError> {
        let claim = self.identity_file().claim(peer).ok_or_else(|| CallError::Refused(not_ready()))?;
        self.host.rpc.call(&claim.address, request, POLL_TIMEOUT).await
    }
}
