//! The replies to the latest proposals, which make proposals idempotent. A client that hears nothing sends its proposal
//! again, and the second copy gets the reply that the first one got.
//!
//! Only a bounded number are kept. A proposal says after which LSN it was first sent, so the state machine knows when a
//! copy of it could be among those forgotten. It then refuses the proposal rather than risk applying it twice.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use silt_core::Lsn;
use silt_core::catalog::{Edit, PoolEdit};

use crate::Outcome;
use crate::proposal::{ProposalHeader, Reply};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Replies {
    #[serde(deserialize_with = "silt_core::envelope::bounded_map")]
    by_id: OrdMap<u128, Arc<Reply>>,
    oldest_first: Vector<(Lsn, u128)>,
    forgotten_through: Lsn,
    capacity: usize,
}

impl Replies {
    pub fn new(capacity: usize) -> Self {
        Self { by_id: OrdMap::new(), oldest_first: Vector::new(), forgotten_through: Lsn::ZERO, capacity }
    }

    /// `None` if the proposal is certainly new.
    pub fn recall(&self, header: &ProposalHeader) -> Option<Reply> {
        let remembered = self.by_id.get(&header.id).map(|reply| Reply::clone(reply));
        remembered.or((header.after < self.forgotten_through).then_some(Reply::Expired))
    }

    pub fn remember(&mut self, id: u128, lsn: Lsn, reply: &Reply) {
        let mut reply = reply.clone();
        if let Reply::Commit(outcomes) = &mut reply {
            for outcome in outcomes {
                // The conflicting keys can take megabytes, and it is always safe to say that all keys conflict.
                if let Ok(Outcome::Conflict { conflicts, .. }) = outcome {
                    conflicts.iter_mut().for_each(|conflict| conflict.conflicting_keys = None);
                }
            }
        }
        if let Reply::Maintain(Ok(accepted)) = &mut reply {
            // A snapshot would hold a schema for each job. A proposer that is not told of its jobs aborts them.
            accepted.edits.retain(|edit| !matches!(edit, Edit::BeginJob(job) if job.large_schema_bytes() > 0));
        }
        self.by_id.insert(id, reply.into());
        self.oldest_first.push_back((lsn, id));
        self.forget_through(Lsn::ZERO);
    }

    /// Leaves out the edits that describe files or heat, whose bounds may be an erased row's values. No proposer reads those.
    pub fn forget_bounds(&mut self) {
        let has_bounds = |edit: &Edit| {
            matches!(
                edit,
                Edit::AnnounceOutput { .. }
                    | Edit::AnnounceLoad { .. }
                    | Edit::AddHeat { .. }
                    | Edit::Pool { edit: PoolEdit::AddHeat(_), .. }
            )
        };
        for (id, reply) in &self.by_id.clone() {
            if let Reply::Maintain(Ok(accepted)) = &**reply
                && accepted.edits.iter().any(has_bounds)
            {
                let mut accepted = accepted.clone();
                accepted.edits.retain(|edit| !has_bounds(edit));
                self.by_id.insert(*id, Reply::Maintain(Ok(accepted)).into());
            }
        }
    }

    /// Drops the replies up to `stale`, and as many more as it takes to fit the capacity.
    pub fn forget_through(&mut self, stale: Lsn) {
        while self.oldest_first.front().is_some_and(|(lsn, _)| *lsn <= stale || self.oldest_first.len() > self.capacity)
            && let Some((lsn, id)) = self.oldest_first.pop_front()
        {
            self.by_id.remove(&id);
            self.forgotten_through = lsn;
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::{Heat, HeatMap, SortKeyRange};
    use silt_core::{TableId, Value};

    use super::*;
    use crate::Accepted;

    /// Replies last for five to ten minutes, and are in the snapshots of log nodes.
    #[test]
    fn the_reply_to_published_heat_holds_a_key_until_bounds_are_forgotten() {
        const KEY: &[u8] = b"erased@example.com";
        let (mut heat, key) = (HeatMap::default(), Value::Bytes(KEY.into()));
        heat.record(TableId(1), &SortKeyRange::Fixed { low: key.clone(), high: key }, &Heat::of_scan([]));
        let edits = vec![Edit::Pool {
            name: "default".parse().unwrap(),
            edit: PoolEdit::AddHeat(heat),
            now: silt_core::UnixMillis::ZERO,
        }];
        let mut replies = Replies::new(8);
        replies.remember(1, Lsn(1), &Reply::Maintain(Ok(Accepted { lsn: Lsn(1), edits })));
        let has_key = |replies: &Replies| postcard::to_stdvec(replies).unwrap().windows(KEY.len()).any(|it| it == KEY);
        assert!(has_key(&replies));
        replies.forget_bounds();
        assert!(!has_key(&replies));
    }
}
