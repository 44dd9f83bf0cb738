//! Ending a pledge through the bucket, when a partner that may keep it does not answer.
//!
//! A revocation is an object that is named for its pledge, and is never deleted. Its presence only makes a node wait for more voters.
//! So a put whose reply was lost does no harm, whenever it lands.
//!
//! A node's store may be the wrong one. So a majority each put the revocation in their own, and all the partners, which are a
//! majority too, each look in their own. A store counts only if it has this cluster's record.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use silt_core::{Error, ObjectName, Result};

use crate::node::cluster::{Pledge, epoch_of};
use crate::node::{LogNodeState, not_ready};

const STORE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(super) struct RevokePledge(pub u64);

/// It fails unless the store shows that the pledge has not been revoked.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckPledge(pub u64);

impl LogNodeState {
    /// Returns whether a majority have put the revocation.
    pub(super) async fn revoke(&self, pledge: &Pledge) -> bool {
        let Some(cluster) = self.identity_file().cluster() else { return false };
        let (request, majority) = (RevokePledge(pledge.id), cluster.voters.len() / 2 + 1);
        let puts = cluster.voters.iter().map(|voter| self.is_done_by(&voter.claim, &request, STORE_TIMEOUT));
        FuturesUnordered::from_iter(puts).filter(|&is_done| ready(is_done)).take(majority).count().await == majority
    }

    /// Whether every partner finds no revocation, in reads that begin now.
    pub(in crate::node) async fn is_unrevoked(&self, pledge: &Pledge) -> bool {
        let request = CheckPledge(pledge.id);
        let checks = pledge.partners.values().map(|claim| self.is_done_by(claim, &request, STORE_TIMEOUT));
        !join_all(checks).await.contains(&false)
    }

    pub(super) async fn put_revocation(&self, id: u64) -> Result<()> {
        self.check_store().await?;
        self.store.put(&ObjectName::revocation(id), Bytes::from_static(b"revoked")).await?;
        self.check_store().await
    }

    pub(super) async fn check_unrevoked(&self, id: u64) -> Result<()> {
        self.check_store().await?;
        if self.store.get_if_present(&ObjectName::revocation(id)).await?.is_some() {
            return Err(Error::retry("the pledge has been revoked"));
        }
        self.check_store().await
    }

    async fn check_store(&self) -> Result<()> {
        let cluster = self.identity_file.get().and_then(|file| file.cluster()).ok_or_else(not_ready)?;
        if epoch_of(&self.store, cluster.restores).await? != Some(cluster.epoch) {
            return Err(Error::retry("the store lacks this cluster's record"));
        }
        Ok(())
    }
}
