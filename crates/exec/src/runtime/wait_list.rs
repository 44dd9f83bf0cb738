//! The queries that are waiting for something, in order of arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct WaitList(Arc<Mutex<Entries>>);

#[derive(Default)]
struct Entries {
    /// When each one joined, and how many had left the list by then.
    waiting: BTreeMap<u64, (Instant, u64)>,
    departures: u64,
}

/// The query that has waited longest.
pub(super) struct Head {
    pub since: Instant,
    /// How many have left the list since then.
    pub served: u64,
    /// How many are waiting, with this one.
    pub length: usize,
}

/// Its query leaves the list when it is dropped.
pub(super) struct PlaceInList(Arc<Mutex<Entries>>, u64);

impl WaitList {
    pub fn join(&self) -> PlaceInList {
        let Entries { waiting, departures } = &mut *self.0.lock();
        let number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(number, (Instant::now(), *departures));
        PlaceInList(self.0.clone(), number)
    }

    pub fn head(&self) -> Option<Head> {
        let Entries { waiting, departures } = &*self.0.lock();
        let &(since, departed) = waiting.values().next()?;
        Some(Head { since, served: departures - departed, length: waiting.len() })
    }
}

impl Drop for PlaceInList {
    fn drop(&mut self) {
        let mut entries = self.0.lock();
        entries.waiting.remove(&self.1);
        entries.departures += 1;
    }
}
