//! A bounded cache of immutable values: decoded in memory, and encoded on disk once memory has no room for them.
//!
//! A key always means the same value (I7), so nothing is ever invalidated, and anything may be forgotten. Some keys
//! also *last*: they mean that value to any later process too. Their values are [saved](saving) to the disk.
//!
//! Concurrent misses share one load, which is a [`Flight`]. So a query that is cancelled or stalled cannot hold up
//! another.

mod allowance;
mod copies;
mod directory;
mod groups;
mod record;
mod saving;
mod scrub;
mod segment;
mod slowness;
mod spill;
mod threads;

use std::collections::HashMap;
use std::hash::Hash;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use serde::Serialize;
use silt_core::settings::{GIB, KIB, MIB};
use silt_core::{Error, Result};
use silt_host::memory::ElasticCache;
use silt_host::{Flight, WeakFlight};

pub use self::allowance::WriteAllowance;
pub use self::copies::ObjectCopies;
use self::directory::WriteCause;
use self::groups::Groups;
pub use self::record::StoredValue;
pub use self::spill::DiskQueue;
use self::spill::Spill;

/// A value larger than its shard is not kept, so a small cache has few shards.
const SMALLEST_SHARD_BYTES: u64 = 128 << 20;
const MOST_SHARDS: u64 = 64;
const TYPICAL_VALUE_BYTES: u64 = 64 << 10;
/// What an entry costs beside its value.
const ENTRY_BYTES: u64 = 224;
/// A value that is [offered](Cache::offer) is taken to stay once it has done so for one part in this many of `young_age`.
const OFFER_FRACTION: u32 = 5;
/// Memory is [lent](Cache::lend_memory) in steps of one part in this many, since each change visits every shard.
const LENDING_STEPS: u64 = 32;

pub trait CacheKey: Clone + Eq + Hash + Serialize + Send + Sync + 'static {
    /// A hash of what the value is a piece of, which is the same in every process. A group grows old, and is dropped, as one.
    fn group(&self) -> u64;
}

/// Each number is a group by itself.
impl CacheKey for u32 {
    fn group(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.to_le_bytes())
    }
}

/// Every hit is a clone, so make it cheap: an `Arc`, or an enum of them.
pub trait Cached: Clone + Send + Sync + 'static {
    /// The memory that it holds. It must never change.
    fn weight_bytes(&self) -> usize;
    fn encode(&self, out: &mut Vec<u8>);
    /// Sees only bytes that passed their checksum.
    fn decode(bytes: &[u8]) -> Result<Self>;
}

silt_core::settings! {
    #[derive(Copy)]
    pub struct CacheSettings {
        /// Memory for the cache, which may be zero. A node derives it from `--memory` and `--cache-size`.
        pub memory_bytes: u64 = GIB,
        // Zero only in this struct: a query node turns the disk on by default, with as much again as the cache has in
        // memory. It stays off if `--cache-size` fits in memory, which is used first. See journal/cache.md.
        /// Local disk for evicted values, which may be zero. A node derives it from `--memory` and `--cache-size`.
        pub disk_bytes: u64 = 0,
        // Zero only in this struct, as above. See journal/copies-of-files.md.
        /// Local disk for copies of whole files, which serve look-ups and small tables. A node derives it from `--memory` and `--cache-size`.
        pub copy_bytes: u64 = 0,
        /// The copies of young files may take this fraction of the cache's memory, and need then not be written.
        pub copy_memory_ratio: f64 = 0.25,
        /// A file is young for this long. Folds replace most files sooner, so little of a young one is written to the disk.
        pub young_age: Duration = Duration::from_secs(300),
        /// How fast young files are written all the same, for each of three uses: copies, second copies and the next restart. Each may save up for 512 s.
        pub young_bytes_per_second: u64 = 512 * KIB,
        /// Memory for evicted values that wait to be written to the disk. A node lowers it to a fraction of `--memory`.
        pub disk_buffer_bytes: u64 = 256 * MIB,
        /// Memory for data on its way to the cache, and for what scans have read ahead. A node derives it from
        /// `--memory`.
        pub in_flight_bytes: u64 = 512 * MIB,
        /// How often the cache's disk is cleared of files that no table has any more, once the cluster has had a `VACUUM FULL`.
        pub scrub_interval: Duration = Duration::from_secs(3600),
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Cache<K: CacheKey, V: Cached>(Arc<Tiers<K, V>>);

struct Tiers<K: CacheKey, V: Cached> {
    memory: quick_cache::sync::Cache<K, V, ValueWeighter, DefaultHashBuilder, ToDisk<K, V>>,
    to_disk: ToDisk<K, V>,
    disk: Option<Arc<Spill<K, V>>>,
    groups: Arc<Groups<K>>,
    capacity: Mutex<MemoryCapacity>,
    /// The room on the disk that copies of what is in memory must leave to [other values](Cache::set_disk_aside).
    set_aside_bytes: AtomicU64,
    loading: Mutex<HashMap<K, Loading<K, V>>>,
}

struct MemoryCapacity {
    /// What the node can spare just now.
    granted_bytes: u64,
    lent_bytes: u64,
}

type BatchLoad<V> = Flight<Arc<[V]>>;

/// The load that brings a value.
struct Loading<K, V> {
    load: WeakFlight<Arc<[V]>>,
    /// All of that load's keys, and the place of this one among them.
    keys: Arc<[K]>,
    index: usize,
}

impl<K: CacheKey, V: Cached> Cache<K, V> {
    /// Keeps `folder` for itself, and removes all that is there but the values of keys that last. If the disk cannot be
    /// used, it does without. It blocks.
    pub fn open(folder: &Path, settings: CacheSettings, lasts: fn(&K) -> bool) -> Self {
        let disk = Spill::open(folder, settings, lasts).unwrap_or_else(|error| {
            tracing::warn!(%error, folder = %folder.display(), "caching in memory only");
            None
        });
        let cache = Self::new(settings.memory_bytes, disk);
        if cache.0.disk.is_some()
            && let Err(error) = saving::start(Arc::downgrade(&cache.0), spill::steady_rate(&settings))
        {
            tracing::warn!(%error, "the cache will not be saved");
        }
        cache
    }

    pub fn in_memory(memory_bytes: u64) -> Self {
        Self::new(memory_bytes, None)
    }

    fn new(memory_bytes: u64, disk: Option<Arc<Spill<K, V>>>) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(memory_bytes)
            .estimated_items_capacity((memory_bytes / TYPICAL_VALUE_BYTES).clamp(64, 1 << 20) as usize)
            .shards(1 << (memory_bytes / SMALLEST_SHARD_BYTES).clamp(1, MOST_SHARDS).ilog2())
            .build()
            .expect("both capacities are given");
        let groups = Arc::new(Groups::new());
        let to_disk = ToDisk { disk: disk.clone(), groups: groups.clone() };
        let memory = quick_cache::sync::Cache::with_options(options, ValueWeighter, <_>::default(), to_disk.clone());
        let capacity = Mutex::new(MemoryCapacity { granted_bytes: memory_bytes, lent_bytes: 0 });
        let (set_aside_bytes, loading) = Default::default();
        Self(Arc::new(Tiers { memory, to_disk, disk, groups, capacity, set_aside_bytes, loading }))
    }

    /// Looks only in memory, and never waits.
    pub fn get(&self, key: &K) -> Option<V> {
        self.0.memory.get(key)
    }

    /// The same, but this does not count as a use.
    pub fn peek(&self, key: &K) -> Option<V> {
        self.0.memory.peek(key)
    }

    /// The same, for a caller that could as well [read it in place](Self::read_in_place). So this counts as a use only if the disk lacks it.
    pub fn get_lightly(&self, key: &K) -> Option<V> {
        let value = self.peek(key)?;
        if !self.0.disk.as_ref().is_some_and(|disk| disk.may_hold(key)) {
            self.get(key);
        }
        Some(value)
    }

    /// What `read` makes of some bytes of each value's encoding on the disk. Nothing comes into memory. It is `None` unless the disk has
    /// them all, and `read` makes something of each.
    pub async fn read_in_place<T: Send + 'static>(
        &self,
        keys: &[K],
        read: impl Fn(&mut StoredValue<'_>) -> Option<T> + Send + 'static,
    ) -> Option<Vec<T>> {
        if keys.is_empty() { Some(Vec::new()) } else { self.0.disk.as_ref()?.read_in_place(keys, read).await }
    }

    /// From memory or the disk.
    pub async fn get_without_fetching(&self, key: &K) -> Option<V> {
        match self.get(key) {
            None => self.0.disk.as_ref()?.read(key, DiskQueue::Rows).await,
            found => found,
        }
    }

    /// Whether it is in memory or, probably, on disk. This does not count as a use.
    pub fn contains(&self, key: &K) -> bool {
        self.0.memory.contains_key(key) || self.0.disk.as_ref().is_some_and(|disk| disk.may_hold(key))
    }

    /// Whether it is in memory. This does not count as a use.
    pub fn is_in_memory(&self, key: &K) -> bool {
        self.0.memory.contains_key(key)
    }

    pub fn insert(&self, key: K, value: V) {
        self.0.insert(key, value);
    }

    /// As [`Self::insert`], for a value that is about to be used. A full cache would otherwise evict it before any that has been.
    pub fn insert_wanted(&self, key: K, value: V) {
        self.insert(key.clone(), value);
        self.get(&key);
    }

    /// Puts a value on the disk alone, for a later process, unless it is there already.
    pub fn save(&self, key: K, value: impl FnOnce() -> Option<V>) {
        if let Some(disk) = self.0.disk.as_ref().filter(|disk| !disk.may_hold(&key))
            && let Some(value) = value()
        {
            disk.enqueue(key, value, WriteCause::Copied);
        }
    }

    /// As [`Self::save`], for a value that another of its group may soon supersede. If many do, it is saved only once it has been
    /// offered again and again.
    pub fn offer(&self, key: K, value: impl FnOnce() -> Option<V>) {
        let Some(disk) = self.0.disk.as_ref().filter(|disk| !disk.may_hold(&key)) else { return };
        let has_stayed = self.0.groups.offered_for(&key) >= disk.young_age / OFFER_FRACTION;
        if (has_stayed || disk.young.has_any())
            && let Some(value) = value()
        {
            disk.young.take(if has_stayed { 0 } else { value.weight_bytes() as u64 });
            disk.enqueue(key, value, WriteCause::Copied);
        }
    }

    /// The room on the disk for values that are to stay there, if this many bytes of others are in use.
    pub fn spare_disk_bytes(&self, in_use_bytes: u64) -> u64 {
        let evicted_bytes = in_use_bytes.saturating_sub(self.0.memory.capacity());
        self.0.disk.as_deref().map_or(0, saving::lasting_room_bytes).saturating_sub(evicted_bytes)
    }

    /// Keeps this much of that room for values that are only [saved](Self::save), ahead of the copies of what is in memory.
    pub fn set_disk_aside(&self, size_bytes: u64) {
        self.0.set_aside_bytes.store(size_bytes, Relaxed);
    }

    /// Leaves at least this much of its memory to another use, in place of what it left before.
    pub fn lend_memory(&self, size_bytes: u64) {
        let mut capacity = self.0.capacity.lock();
        let step_bytes = (capacity.granted_bytes / LENDING_STEPS).max(1);
        if size_bytes > capacity.lent_bytes || size_bytes + 3 * step_bytes < capacity.lent_bytes || size_bytes == 0 {
            let lent_bytes = size_bytes.next_multiple_of(step_bytes);
            if std::mem::replace(&mut capacity.lent_bytes, lent_bytes) != lent_bytes {
                self.0.resize(&capacity);
            }
        }
    }

    /// How much it can hold just now, in memory and on the disk together.
    pub fn present_capacity_bytes(&self) -> u64 {
        self.0.memory.capacity() + self.0.disk.as_ref().map_or(0, |disk| disk.capacity_bytes())
    }

    /// As [`Self::insert`], for a value that came from the store or a peer other than through [`Self::get_or_fetch`].
    pub fn insert_fetched(&self, key: K, value: V) {
        count_fetched(&value);
        self.insert(key, value);
    }

    /// The memory that a value holds, if it is in memory. This does not count as a use.
    pub fn weight_bytes(&self, key: &K) -> Option<u64> {
        self.0.memory.peek(key).map(|value| value.weight_bytes() as u64)
    }

    /// Whether inserting this many bytes would lose nothing. A twentieth is kept free, because shards fill unevenly. What
    /// memory evicts is not lost if there is a disk, and then the caller must keep its own count.
    pub fn has_room_for(&self, size_bytes: u64) -> bool {
        self.0.disk.is_some() || self.memory_bytes() + size_bytes < self.0.memory.capacity() / 20 * 19
    }

    /// Frees the memory of a value that nobody will ask for again.
    pub fn remove(&self, key: &K) {
        self.0.memory.remove(key);
        self.0.groups.remove(key);
    }

    /// The same for a whole [group](CacheKey::group), whose room on the disk is freed too. It visits no other key.
    pub fn remove_group(&self, group: u64) {
        self.0.groups.take(group).iter().for_each(|key| drop(self.0.memory.remove(key)));
        self.0.disk.iter().for_each(|disk| disk.directory.lock().remove_group(group));
        gauge!("silt_cache_memory_bytes").set(self.memory_bytes() as f64);
    }

    /// Forgets a value that has turned out to be damaged, on the disk too.
    pub fn discard(&self, key: &K) {
        self.remove(key);
        self.0.disk.iter().for_each(|disk| disk.forget(key));
    }

    /// As [`Self::remove`], for every key that is not to be kept. It visits them all.
    pub fn retain(&self, keep: impl Fn(&K) -> bool) {
        self.0.memory.retain(|key, _| {
            let is_kept = keep(key);
            if !is_kept {
                self.0.groups.remove(key);
            }
            is_kept
        });
        gauge!("silt_cache_memory_bytes").set(self.memory_bytes() as f64);
    }

    pub fn memory_bytes(&self) -> u64 {
        self.0.memory.weight()
    }

    /// From memory, a load that is under way, the disk, or else `fetch`.
    pub async fn get_or_fetch<F>(&self, key: K, fetch: impl FnOnce() -> F + Send + 'static) -> Result<V>
    where
        F: Future<Output = Result<V>> + Send + 'static,
    {
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let fetch = |_| fetch().map(|value| Ok(vec![value?]));
        Ok(self.get_or_fetch_by(DiskQueue::Rows, &[key], fetch).await?.remove(0))
    }

    /// As [`Self::get_or_fetch_by`], for a scan.
    pub async fn get_or_fetch_many<F>(
        &self,
        keys: &[K],
        fetch: impl FnOnce(Vec<K>) -> F + Send + 'static,
    ) -> Result<Vec<V>>
    where
        F: Future<Output = Result<Vec<V>>> + Send + 'static,
    {
        self.get_or_fetch_by(DiskQueue::Scans, keys, fetch).await
    }

    /// A value for each key. `fetch` is called at most once, with the keys that are nowhere to be found, and returns
    /// their values in that order. Its error goes to everyone who waits for those keys, and is not kept.
    pub async fn get_or_fetch_by<F>(
        &self,
        queue: DiskQueue,
        keys: &[K],
        fetch: impl FnOnce(Vec<K>) -> F + Send + 'static,
    ) -> Result<Vec<V>>
    where
        F: Future<Output = Result<Vec<V>>> + Send + 'static,
    {
        if let Some(values) = keys.iter().map(|key| self.get(key)).collect() {
            return Ok(values);
        }
        let (origins, loads) = self.find_or_claim(queue, keys, fetch);
        let loaded = try_join_all(loads.into_iter().map(Flight::wait)).await?;
        Ok(Vec::from_iter(origins.into_iter().map(|origin| match origin {
            ValueOrigin::Memory(value) => value,
            ValueOrigin::Load { load, index } => loaded[load][index].clone(),
        })))
    }

    /// Says where each value will come from. Load 0 is a new one, for the keys that nobody else is loading.
    fn find_or_claim<F>(
        &self,
        queue: DiskQueue,
        keys: &[K],
        fetch: impl FnOnce(Vec<K>) -> F + Send + 'static,
    ) -> (Vec<ValueOrigin<V>>, Vec<BatchLoad<V>>)
    where
        F: Future<Output = Result<Vec<V>>> + Send + 'static,
    {
        let (mut origins, mut loads, mut unclaimed) = (Vec::new(), Vec::new(), Vec::new());
        // A load fills memory before it gives up its claim, so under this lock a key cannot slip between the two.
        let mut loading = self.0.loading.lock();
        for key in keys {
            origins.push(if let Some(value) = self.get(key) {
                ValueOrigin::Memory(value)
            } else if let Some((load, index)) = loading.get(key).and_then(|it| Some((it.load.upgrade()?, it.index))) {
                loads.push(load);
                ValueOrigin::Load { load: loads.len(), index }
            } else {
                unclaimed.push(key.clone());
                ValueOrigin::Load { load: 0, index: unclaimed.len() - 1 }
            });
        }
        let keys: Arc<[K]> = unclaimed.into();
        let ours = Flight::new(ClaimedKeys { tiers: self.0.clone(), keys: keys.clone() }.load(queue, fetch));
        for (index, key) in keys.iter().enumerate() {
            loading.insert(key.clone(), Loading { load: ours.downgrade(), keys: keys.clone(), index });
        }
        loads.insert(0, ours);
        (origins, loads)
    }
}

impl<K: CacheKey, V: Cached> Tiers<K, V> {
    fn insert(&self, key: K, value: V) {
        let lasts = self.disk.as_ref().is_some_and(|disk| (disk.lasts)(&key));
        let mut evicted = self.memory.insert_with_lifecycle(key.clone(), value);
        // A value that has only been given another form comes out with those that were evicted.
        evicted.retain(|(other, _)| *other != key || !self.memory.contains_key(&key));
        self.groups.add(key, lasts);
        self.to_disk.end_request(evicted);
    }

    fn resize(&self, &MemoryCapacity { granted_bytes, lent_bytes }: &MemoryCapacity) {
        self.memory.set_capacity(granted_bytes - lent_bytes.min(granted_bytes / 2));
        gauge!("silt_cache_memory_bytes").set(self.memory.weight() as f64);
    }
}

fn count_fetched(value: &impl Cached) {
    counter!("silt_cache_loaded_bytes_total").increment(value.weight_bytes() as u64);
}

impl<K: CacheKey, V: Cached> ElasticCache for Cache<K, V> {
    fn used_bytes(&self) -> u64 {
        self.memory_bytes()
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.capacity.lock().granted_bytes
    }

    fn set_capacity(&self, bytes: u64) {
        let mut capacity = self.0.capacity.lock();
        capacity.granted_bytes = bytes;
        self.0.resize(&capacity);
    }
}

enum ValueOrigin<V> {
    Memory(V),
    Load { load: usize, index: usize },
}

/// Keys that one load has undertaken to bring.
struct ClaimedKeys<K: CacheKey, V: Cached> {
    tiers: Arc<Tiers<K, V>>,
    keys: Arc<[K]>,
}

impl<K: CacheKey, V: Cached> ClaimedKeys<K, V> {
    async fn load<F>(self, queue: DiskQueue, fetch: impl FnOnce(Vec<K>) -> F) -> Result<Arc<[V]>>
    where
        F: Future<Output = Result<Vec<V>>>,
    {
        let on_disk = match &self.tiers.disk {
            Some(disk) => join_all(self.keys.iter().map(|key| disk.read(key, queue))).await,
            None => vec![None; self.keys.len()],
        };
        let absent = self.keys.iter().zip(&on_disk).filter(|(_, value)| value.is_none());
        let absent = Vec::from_iter(absent.map(|(key, _)| key.clone()));
        let wanted = absent.len();
        counter!("silt_cache_disk_hits_total").increment((self.keys.len() - wanted) as u64);
        counter!("silt_cache_misses_total").increment(wanted as u64);

        let fetched = if wanted == 0 { Vec::new() } else { fetch(absent).await? };
        if fetched.len() != wanted {
            return Err(Error::internal(format!("fetched {} values for {wanted} keys", fetched.len())));
        }
        fetched.iter().for_each(count_fetched);
        if let Some(disk) = &self.tiers.disk {
            disk.note_miss(fetched.iter().map(|value| value.weight_bytes() as u64).sum());
        }
        let mut fetched = fetched.into_iter();
        let values: Arc<[V]> = on_disk.into_iter().filter_map(|value| value.or_else(|| fetched.next())).collect();
        for (key, value) in self.keys.iter().zip(values.iter()) {
            self.tiers.insert(key.clone(), value.clone());
        }
        gauge!("silt_cache_memory_bytes").set(self.tiers.memory.weight() as f64);
        Ok(values)
    }
}

/// A cancelled load is dropped a moment after its last waiter, by when another load may have claimed some of its keys.
impl<K: CacheKey, V: Cached> Drop for ClaimedKeys<K, V> {
    fn drop(&mut self) {
        let mut loading = self.tiers.loading.lock();
        for key in self.keys.iter() {
            if loading.get(key).is_some_and(|claimed| Arc::ptr_eq(&claimed.keys, &self.keys)) {
                loading.remove(key);
            }
        }
    }
}

#[derive(Clone)]
struct ValueWeighter;

impl<K, V: Cached> Weighter<K, V> for ValueWeighter {
    fn weight(&self, _: &K, value: &V) -> u64 {
        value.weight_bytes() as u64 + ENTRY_BYTES
    }
}

/// Hands evicted values to the disk, once their shard is unlocked.
#[derive(Clone)]
struct ToDisk<K, V> {
    disk: Option<Arc<Spill<K, V>>>,
    groups: Arc<Groups<K>>,
}

impl<K: CacheKey, V: Cached> Lifecycle<K, V> for ToDisk<K, V> {
    type RequestState = Vec<(K, V)>;

    fn begin_request(&self) -> Self::RequestState {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Self::RequestState, key: K, value: V) {
        evicted.push((key, value));
    }

    fn end_request(&self, evicted: Self::RequestState) {
        for (key, value) in evicted {
            self.groups.remove(&key);
            if let Some(disk) = &self.disk {
                disk.enqueue(key, value, WriteCause::Evicted);
            }
        }
    }
}
