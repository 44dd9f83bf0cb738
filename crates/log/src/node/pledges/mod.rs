//! Pledges let a node restart while another voter is away.
//!
//! [Recovery](super::recovery) makes B wait for A, because B may have forgotten what it did with A. So once A has been away for a
//! while, B *pledges* to exchange Raft's messages only with its *partners*, which are the other voters, and C keeps that pledge:
//!
//! ```text
//! B    stores it ─▶ offers it          restarts ─▶ asks C ─▶ finds no revocation ─▶ goes on, under the same pledge
//! C                    └─▶ keeps it, in memory ───────┘
//! ```
//!
//! The invariant is that **while any process keeps a pledge, its maker has held to it, or the bucket has its
//! [revocation](revocations).** An offer says how far the maker's term and log had come. So a partner that keeps it, and has come as
//! far, can answer for the absent voters too. No clock is trusted, and a sound disk is not assumed. These rules uphold it:
//!
//! 1. A node is free of a pledge only when every partner has dropped it, or a majority has put its revocation. The first needs no
//!    store, and the second no partner.
//! 2. A node that starts takes on every pledge of its own that a peer keeps.
//! 3. An offer is not kept if, while it was on its way, a pledge was withdrawn or a node that is starting asked.
//! 4. A pledge names its partners' claims, and is of no use under others. Until a node is free of such a pledge, it gives no
//!    standing, so no replacement starts. The replaced process may still run, and would vouch for the pledge for ever.
//!
//! `tests/model` tries every order of these steps, and finds a lost write for each rule that is left out.

mod revocations;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_host::rpc::{Lane, Request, Routes};
use tokio::time::{Instant, sleep};

use self::revocations::{CheckPledge, RevokePledge};
use super::cluster::{AddressClaim, Pledge};
use super::raft::{LogId, VoterId};
use super::{LogNodeState, Voting};
use crate::messages::requests;

/// Voters ask each other about once a second, so one that has been silent for this long is away.
const AWAY_AFTER: Duration = Duration::from_secs(3);
const REVIEW_PAUSE: Duration = Duration::from_millis(100);
const WITHDRAW_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the partners have to drop a pledge, before it is revoked as well.
const REVOKE_AFTER: Duration = Duration::from_millis(300);

// Each is answered with the address of the node that has done it.
requests! {
    WithdrawPledge: "log.pledge.withdraw" on Quick -> String;
    RevokePledge: "log.pledge.revoke" on Quick -> String;
    CheckPledge: "log.pledge.check" on Quick -> String;
}

#[derive(Serialize, Deserialize)]
struct WithdrawPledge(u64);

/// A pledge, with its maker's term and last entry from just after it took effect.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PledgeOffer {
    pub pledge: Pledge,
    pub term: u64,
    pub last: LogId,
}

/// What a node knows of pledges, beside those on its disk, which bind it.
#[derive(Default)]
pub(super) struct Pledges(Mutex<PledgesState>);

#[derive(Default)]
struct PledgesState {
    offered: Option<PledgeOffer>,
    /// By their makers.
    kept: BTreeMap<VoterId, PledgeOffer>,
    round: OfferRound,
}

/// An offer is kept only in the round in which it was asked for.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct OfferRound(u64);

impl Pledges {
    pub fn offered(&self) -> Option<PledgeOffer> {
        self.0.lock().offered.clone()
    }

    pub fn offer(&self, offer: Option<PledgeOffer>) {
        self.0.lock().offered = offer;
    }

    pub fn round(&self) -> OfferRound {
        self.0.lock().round
    }

    /// Notes what this voter now offers.
    pub fn keep(&self, maker: VoterId, offer: Option<PledgeOffer>, asked_in: OfferRound) {
        let mut state = self.0.lock();
        if state.round == asked_in {
            state.kept.remove(&maker);
            state.kept.extend(offer.map(|offer| (maker, offer)));
            metrics::gauge!("silt_log_pledges_kept").set(state.kept.len() as f64);
        }
    }

    /// For a voter that is starting. No other pledge from before its start is kept after this.
    pub fn remind(&self, maker: VoterId) -> Option<PledgeOffer> {
        let mut state = self.0.lock();
        state.round.0 += 1;
        state.kept.get(&maker).cloned()
    }

    fn forget(&self, id: u64) {
        let mut state = self.0.lock();
        state.round.0 += 1;
        state.kept.retain(|_, offer| offer.pledge.id != id);
        metrics::gauge!("silt_log_pledges_kept").set(state.kept.len() as f64);
    }
}

pub(super) fn serve(node: &Arc<LogNodeState>, routes: &mut Routes) {
    routes.on(node, |node, WithdrawPledge(id)| async move {
        node.pledges.forget(id);
        Ok(node.me.rpc.clone())
    });
    routes
        .on(node, |node, RevokePledge(id)| async move { node.put_revocation(id).await.map(|()| node.me.rpc.clone()) });
    routes
        .on(node, |node, CheckPledge(id)| async move { node.check_unrevoked(id).await.map(|()| node.me.rpc.clone()) });
}

impl LogNodeState {
    /// Makes a pledge when the same minority has long been away, and ends it when that is no longer so.
    pub(super) async fn keep_pledging(self: Arc<Self>, voting: Arc<Voting>) -> Result<()> {
        let others = || (0..voting.voters).filter(|&other| other != voting.voter_id);
        let (mut away, mut away_since) = (BTreeSet::new(), Instant::now());
        loop {
            let silent = BTreeSet::from_iter(others().filter(|&other| self.contacts.silence(other) > AWAY_AFTER));
            if silent != away {
                (away, away_since) = (silent, Instant::now());
            }
            let is_minority = !away.is_empty() && 2 * away.len() < voting.voters;
            let is_due = is_minority && away_since.elapsed() + AWAY_AFTER >= self.settings.pledge_after;
            let identity = voting.identity_file.identity();
            for pledge in &identity.pledges {
                let ignored = BTreeSet::from_iter(others().filter(|other| !pledge.partners.contains_key(other)));
                let is_offered = self.pledges.offered().is_some_and(|offer| offer.pledge == *pledge);
                let fits = if is_due { ignored == away } else { ignored.is_subset(&away) };
                if !(is_offered && fits && identity.is_current(pledge)) {
                    self.try_to_end(pledge).await?;
                }
            }
            // Below its floor, a node's log says nothing of what it did before it started.
            if is_due && identity.pledges.is_empty() && voting.floor.is_reached() {
                let pledge = voting.identity_file.pledge_to_ignore(&away).await?;
                let (term, last) = voting.peers.wal.standing();
                self.pledges.offer(Some(PledgeOffer { pledge, term, last }));
                tracing::info!(?away, "pledged to ignore the voters that are away, so as to restart without them");
            }
            sleep(REVIEW_PAUSE).await;
        }
    }

    /// Rule 1. If it does not succeed, the pledge still binds this node, and is never offered again.
    pub(super) async fn try_to_end(&self, pledge: &Pledge) -> Result<()> {
        self.pledges.offer(None);
        let withdrawing = async {
            let request = WithdrawPledge(pledge.id);
            let partners = pledge.partners.values().filter(|claim| claim.address != self.me.rpc);
            !join_all(partners.map(|claim| self.is_done_by(claim, &request, WITHDRAW_TIMEOUT))).await.contains(&false)
        };
        let revoking = async {
            sleep(REVOKE_AFTER).await;
            self.revoke(pledge).await
        };
        if FuturesUnordered::from_iter([withdrawing.boxed(), revoking.boxed()]).any(ready).await {
            self.identity_file().change_pledges(|pledges| pledges.retain(|it| it != pledge)).await?;
            tracing::info!("ended a pledge");
        } else {
            tracing::warn!("this node ignores a log node that was away, until the others or the object store answer");
        }
        Ok(())
    }

    async fn is_done_by(&self, claim: &AddressClaim, request: &impl Request<Reply = String>, wait: Duration) -> bool {
        self.host.rpc.call(&claim.address, request, wait).await.is_ok_and(|address| address == claim.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::raft::genesis;

    #[test]
    fn an_offer_that_was_overtaken_by_its_withdrawal_or_its_makers_restart_is_not_kept() {
        let is_kept_after = |overtake: fn(&Pledges)| {
            let pledges = Pledges::default();
            let asked_in = pledges.round();
            overtake(&pledges);
            let pledge = Pledge { id: 7, partners: BTreeMap::new() };
            pledges.keep(1, Some(PledgeOffer { pledge, term: 1, last: genesis() }), asked_in);
            pledges.remind(1).is_some()
        };
        assert!(is_kept_after(|_| {}));
        assert!(!is_kept_after(|pledges| pledges.forget(7)));
        assert!(!is_kept_after(|pledges| drop(pledges.remind(1))));
    }
}
