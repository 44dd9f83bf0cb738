//! Notices a log that has gone back, from what its clients have seen of it.
//!
//! If most of the log's disks are put back to an earlier time, the log nodes cannot tell. They would use LSNs again, and
//! a delta node would skip the entries that it thinks it has. So each client keeps the latest committed [`SeenEntry`]
//! that it has been told of, and sends it with its polls, reads and proposals. A committed entry never changes, so the
//! log has gone back if:
//!
//! - this node has applied another entry at that LSN;
//! - it has applied an entry of a later term at an earlier LSN; or
//! - it leads, and a linearizable read ends before that LSN.
//!
//! The client then gets no answer, and all the log nodes stop. They note why on their disks, since the witness may be
//! gone by their next start, and [`recovery`](super::recovery) then waits for the operator's consent.

use std::future::pending;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_host::rpc::{Lane, Request, Routes};

use super::recovery::ASK_TIMEOUT;
use super::{LogNodeState, Voting};
use crate::messages::{SeenEntry, Witnessed, requests};

requests! {
    GoneBack: "log.gone_back" on Quick -> ();
}

/// Tells a log node to stop, with the position that was lost.
#[derive(Serialize, Deserialize)]
struct GoneBack(SeenEntry);

pub(super) fn serve(node: &Arc<LogNodeState>, routes: &mut Routes) {
    routes.on(node, |node, GoneBack(seen)| async move {
        node.lost_position.send_replace(Some(seen));
        Ok(())
    });
}

impl LogNodeState {
    /// Answers a client's request, unless the client has seen what this log lacks.
    pub(super) async fn witness<R, T, F: Future<Output = Result<T>>>(
        &self,
        Witnessed { seen, request }: Witnessed<R>,
        answer: impl FnOnce(Arc<Voting>, R) -> F,
    ) -> Result<(T, SeenEntry)> {
        let voting = self.voting()?;
        if !voting.applier.applied().contradicts(seen) && !voting.leads_without(seen.lsn).await? {
            let reply = answer(voting.clone(), request).await?;
            // During a long poll this node may have passed that LSN.
            let applied = voting.applier.applied();
            if !applied.contradicts(seen) {
                return Ok((reply, applied.position()));
            }
        }
        self.lost_position.send_replace(Some(seen));
        pending().await
    }

    /// Waits until the log is known to have gone back, and then silences this node.
    pub(super) async fn until_gone_back(&self) -> SeenEntry {
        let mut lost = self.lost_position.subscribe();
        lost.wait_for(Option::is_some).await.ok();
        self.stopped.cancel();
        self.voting.write().take();
        lost.borrow().expect("it has been set")
    }

    /// Tells the other log nodes, and returns the error to stop with.
    pub(super) async fn record_gone_back(&self, seen: SeenEntry) -> Result<Error> {
        if let Some(identity_file) = self.identity_file.get() {
            let (voters, request) = (identity_file.cluster().into_iter().flat_map(|it| it.voters), GoneBack(seen));
            let others = Vec::from_iter(voters.filter(|voter| voter.name != self.me.name));
            let tell = join_all(others.iter().map(|it| self.host.rpc.call(&it.claim.address, &request, ASK_TIMEOUT)));
            futures::join!(tell, identity_file.set_gone_back(true)).1?;
        }
        Ok(Error::internal(format!(
            "the log has gone back: a node has seen entry {} of term {} committed, and the log no longer has it. Most \
             log nodes must have been started on old copies of their folders. Stop every node, and bring back the \
             newest ones. If they are gone, see \"When the log has lost writes\" in docs/deploy.md",
            seen.lsn.0, seen.term
        )))
    }
}
