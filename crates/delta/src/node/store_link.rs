//! Notices that this node cannot reach the store, so that others are given the work that needs it.
//!
//! Such a node is given no jobs, turns down packs, and keeps no swap waiting for its indexes. It might then never send
//! another request, so it probes the store until that answers.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use silt_core::{Error, ObjectName, Result};
use tokio::time::{sleep, timeout};

use super::DeltaState;

const PAUSE: Duration = Duration::from_secs(1);
/// A store that only fails many requests answers a probe within this share of a request's time, which by default is three seconds.
const PROBE_WAIT_RATIO: f64 = 0.15;

pub(super) async fn watch(node: &DeltaState) -> Infallible {
    loop {
        sleep(PAUSE).await;
        if node.store.problem().is_none() {
            continue;
        }
        let mut until_answered = pin!(async {
            while node.store.list(&ObjectName::cluster()).await.is_err() {
                sleep(PAUSE).await;
            }
        });
        if timeout(node.store.request_timeout().mul_f64(PROBE_WAIT_RATIO), &mut until_answered).await.is_err() {
            node.lacks_store.send_replace(true);
            until_answered.await;
            node.lacks_store.send_replace(false);
        }
    }
}

impl DeltaState {
    /// Gives `work` up as soon as the store is known to be out of reach.
    pub(super) async fn while_store_answers<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut lacks_store = self.lacks_store.subscribe();
        tokio::select! {
            biased;
            _ = lacks_store.wait_for(|&lacks_store| lacks_store) => {
                let why = self.store.problem().map_or("no reply".into(), |problem| problem.to_string());
                Err(Error::retry(format!("the object store is away: {why}")))
            }
            outcome = work => outcome,
        }
    }
}
