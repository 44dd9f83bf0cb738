//! Durable pins: snapshots that are pinned in the log, and so outlast the loss of any node's memory.
//!
//! A client proposes nothing to end a pin. Each of its heartbeats lists the pins that it no longer holds, and the
//! scheduler removes them. That one rule also covers a proposal that lands after its sender gave up, and the pins that
//! the node made before it was restarted.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Error, Lsn, NodeName, Result};

use super::LogClient;
use crate::Maintenance;

#[derive(Default)]
pub(super) struct HeldPins {
    /// The name that this client's heartbeats go by.
    holder: OnceLock<NodeName>,
    counts: Mutex<BTreeMap<Lsn, usize>>,
}

impl HeldPins {
    /// The holder's pins that are in the catalog but no longer held. A pin is counted before it is proposed, so this
    /// never includes a new one.
    pub fn ended(&self, holder: &NodeName, catalog: &Catalog) -> Vec<Lsn> {
        self.holder.get_or_init(|| holder.clone());
        let counts = self.counts.lock();
        let ended = catalog.pins.iter().filter(|(_, pin)| pin.holder == *holder && !counts.contains_key(&pin.at));
        ended.map(|(&made, _)| made).collect()
    }
}

/// Its snapshot stays readable until it is dropped, or for five minutes at the least.
pub struct DurablePin(Arc<HeldPins>, Lsn);

impl Drop for DurablePin {
    fn drop(&mut self) {
        let mut counts = self.0.counts.lock();
        let count = counts.get_mut(&self.1).expect("a pin is counted until it is dropped");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.1);
        }
    }
}

impl LogClient {
    /// Pins a snapshot that was taken in the last second or so. The client must be [sending
    /// heartbeats](Self::keep_reporting).
    pub async fn pin(&self, at: Lsn) -> Result<DurablePin> {
        let held = &self.0.durable_pins;
        let holder =
            held.holder.get().cloned().ok_or_else(|| Error::retry("this node has yet to report to the log"))?;
        *held.counts.lock().entry(at).or_default() += 1;
        let pin = DurablePin(held.clone(), at);
        self.propose(Maintenance::Pin { at, holder }).await.map(|_| pin)
    }
}
