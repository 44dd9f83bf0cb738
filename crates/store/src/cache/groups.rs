//! The keys that are in memory, by [group](CacheKey::group), so that neither dropping a group nor saving the new ones visits the rest.
//!
//! It is kept beside the cache and under another lock, so a race may leave a key out. That value is then neither saved nor
//! dropped with its group, and is evicted in time like any other.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::CacheKey;

pub(super) struct Groups<K>(Mutex<BTreeMap<u64, Group<K>>>);

struct Group<K> {
    keys: HashSet<K>,
    since: Instant,
    may_have_unsaved: bool,
    /// The room that its saved values took on the disk, when the saver last looked.
    saved_bytes: u64,
    /// The key that was last [offered](Groups::offered_for), and when it first was.
    offered: Option<(K, Instant)>,
}

impl<K: CacheKey> Groups<K> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn add(&self, key: K, is_to_be_saved: bool) {
        let new = || Group {
            keys: HashSet::new(),
            since: Instant::now(),
            may_have_unsaved: false,
            saved_bytes: 0,
            offered: None,
        };
        let mut groups = self.0.lock();
        let group = groups.entry(key.group()).or_insert_with(new);
        group.may_have_unsaved |= is_to_be_saved;
        group.keys.insert(key);
    }

    pub fn remove(&self, key: &K) {
        if let Entry::Occupied(mut group) = self.0.lock().entry(key.group()) {
            group.get_mut().keys.remove(key);
            if group.get().keys.is_empty() {
                group.remove();
            }
        }
    }

    /// Forgets a group, and returns its keys.
    pub fn take(&self, group: u64) -> HashSet<K> {
        self.0.lock().remove(&group).map(|group| group.keys).unwrap_or_default()
    }

    /// For how long this has been the key that is offered in its group.
    pub fn offered_for(&self, key: &K) -> Duration {
        let mut groups = self.0.lock();
        let Some(group) = groups.get_mut(&key.group()) else { return Duration::ZERO };
        group.offered.take_if(|(offered, _)| offered != key);
        group.offered.get_or_insert_with(|| (key.clone(), Instant::now())).1.elapsed()
    }

    pub fn mark_unsaved(&self, groups: RangeInclusive<u64>) {
        self.0.lock().range_mut(groups).for_each(|(_, group)| group.may_have_unsaved = true);
    }

    /// The groups that may have unsaved values, each with when it came into memory, the oldest first.
    pub fn unsaved(&self) -> Vec<(Instant, u64)> {
        let unsaved = |(&id, group): (&u64, &Group<K>)| group.may_have_unsaved.then_some((group.since, id));
        let mut unsaved = Vec::from_iter(self.0.lock().iter().filter_map(unsaved));
        unsaved.sort_unstable();
        unsaved
    }

    /// Returns the group's keys, and takes all of them to be saved from now on.
    pub fn begin_saving(&self, group: u64) -> Vec<K> {
        let mut groups = self.0.lock();
        let Some(group) = groups.get_mut(&group) else { return Vec::new() };
        group.may_have_unsaved = false;
        group.keys.iter().cloned().collect()
    }

    pub fn end_saving(&self, group: u64, saved_bytes: u64, is_complete: bool) {
        if let Some(group) = self.0.lock().get_mut(&group) {
            group.saved_bytes = saved_bytes;
            group.may_have_unsaved |= !is_complete;
        }
    }

    pub fn count_keys(&self, among: &[(Instant, u64)]) -> usize {
        let groups = self.0.lock();
        among.iter().filter_map(|(_, id)| groups.get(id)).map(|group| group.keys.len()).sum()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.0.lock().values().map(|group| group.saved_bytes).sum()
    }
}
