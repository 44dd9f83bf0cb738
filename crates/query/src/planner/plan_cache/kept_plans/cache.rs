//! A cache whose entries may grow while they are in it.

use std::hash::{BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

/// Each has its share of the bytes, and keeps no entry that is larger than that.
const SHARDS: usize = 4;

/// Which plans are evicted decides which task runs a query, and a simulation must replay that. The caches are too small for
/// colliding keys to cost much.
pub(crate) type FixedHasher = BuildHasherDefault<DefaultHasher>;

/// A key or a value of [`KeptPlans`].
pub(crate) trait Kept {
    /// An estimate of the memory that it holds just now.
    fn held_bytes(&self) -> u64;
}

impl<T: Kept> Kept for Arc<T> {
    fn held_bytes(&self) -> u64 {
        T::held_bytes(self)
    }
}

/// Holds at most so many entries, and so many bytes. An entry is weighed again whenever it is found.
pub(crate) struct KeptPlans<K, V>(Cache<K, Weighed<V>, EntryWeighter, FixedHasher>);

#[derive(Clone)]
struct Weighed<V> {
    value: V,
    bytes: u64,
}

#[derive(Clone)]
struct EntryWeighter {
    least_bytes: u64,
}

impl<K: Kept, V> Weighter<K, Weighed<V>> for EntryWeighter {
    fn weight(&self, key: &K, weighed: &Weighed<V>) -> u64 {
        (key.held_bytes() + weighed.bytes).max(self.least_bytes)
    }
}

impl<K: Kept + Clone + Eq + Hash, V: Kept + Clone> KeptPlans<K, V> {
    pub(crate) fn new(entries: usize, bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(SHARDS).estimated_items_capacity(entries).weight_capacity(bytes);
        let options = options.build().expect("both capacities are given");
        let weighter = EntryWeighter { least_bytes: (bytes / entries as u64).max(1) };
        Self(Cache::with_options(options, weighter, FixedHasher::new(), Default::default()))
    }

    pub(crate) fn get(&self, key: &K) -> Option<V> {
        let Weighed { value, bytes } = self.0.get(key)?;
        let present_bytes = value.held_bytes();
        if present_bytes > bytes {
            // This fails only if it has just been evicted.
            self.0.replace(key.clone(), Weighed { value: value.clone(), bytes: present_bytes }, true).ok();
        }
        Some(value)
    }

    pub(crate) fn insert(&self, key: K, value: V) {
        self.0.insert(key, Weighed { bytes: value.held_bytes(), value });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    impl Kept for u32 {
        fn held_bytes(&self) -> u64 {
            0
        }
    }

    impl Kept for AtomicU64 {
        fn held_bytes(&self) -> u64 {
            self.load(Relaxed)
        }
    }

    #[test]
    fn entries_that_grow_are_evicted_to_fit() {
        let cache = KeptPlans::new(512, 1 << 20);
        let values = Vec::from_iter((0..1000).map(|_| Arc::new(AtomicU64::new(1))));
        let kept = || values.iter().filter(|it| Arc::strong_count(it) > 1);
        for (key, value) in (0_u32..).zip(&values) {
            cache.insert(key, value.clone());
        }
        assert!((400..=512).contains(&kept().count()));

        for bytes in [100 << 10, 2 << 20] {
            for (key, value) in (0_u32..).zip(&values) {
                value.store(bytes, Relaxed);
                cache.get(&key);
            }
            assert!(kept().count() as u64 * bytes <= 1 << 20);
            assert_eq!(kept().count() == 0, bytes > 1 << 20);
        }
    }

    #[test]
    fn keys_that_keep_coming_displace_those_that_no_longer_do() {
        let cache = KeptPlans::new(512, 1 << 20);
        let is_found = |key: u32| {
            let is_found = cache.get(&key).is_some();
            if !is_found {
                cache.insert(key, 0_u32);
            }
            is_found
        };
        for key in 0..700 {
            for _ in 0..3 {
                is_found(key);
            }
        }
        let found = Vec::from_iter((0..8).map(|_| (1000..1060).filter(|&key| is_found(key)).count()));
        assert_eq!(found.last(), Some(&60), "{found:?}");
    }
}
