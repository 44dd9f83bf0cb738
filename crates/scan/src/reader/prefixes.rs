//! Single-flight loading of values that only grow: a chunk's columns, and a part's tombstones.
//!
//! Each query may need a different length, and a longer prefix serves a query that needs a shorter one. A query that
//! needs more than is cached *or already being fetched* asks only for the rest, and does not wait for the earlier
//! fetches before it starts its own:
//!
//! ```text
//! cached 100    A needs 120: fetches 100..120     B needs 110: waits for A     C needs 130: fetches 120..130
//! ```
//!
//! So each byte crosses the network once, however many queries run. Each fetch is a [`Flight`], which belongs to no one
//! query, so cancelling A does not fail B or C.

use std::sync::Arc;

use futures::future::join_all;
use hashbrown::HashMap;
use parking_lot::Mutex;
use silt_core::{Error, PartId, Result};
use silt_host::{Flight, WeakFlight};
use tokio::runtime::Handle;

use super::entry::{CacheEntry, CacheItem, PartCache, PartCacheKey};

pub(super) struct Prefixes {
    cache: PartCache,
    tips: Mutex<HashMap<(PartId, CacheItem), Tip>>,
}

/// What is known of the longest prefix of one value.
#[derive(Default)]
struct Tip {
    /// The longest prefix that was put in the cache, which may have dropped it since.
    held: Option<PartCacheKey>,
    /// The longest prefix being fetched: its length, the load that brings it, and its index in that load's result.
    arriving: Option<(u32, WeakFlight<LoadedEntries>, usize)>,
}

/// The result of one load, which may extend several values at once.
type LoadedEntries = Arc<[CacheEntry]>;

/// A prefix that is cached, or is being fetched.
#[derive(Clone)]
pub(super) struct Prefix {
    pub length: u32,
    source: PrefixSource,
}

#[derive(Clone)]
enum PrefixSource {
    Here(CacheEntry),
    Arriving(Flight<LoadedEntries>, usize),
}

impl Prefix {
    fn entry_if_here(&self) -> Option<CacheEntry> {
        let PrefixSource::Here(entry) = &self.source else { return None };
        Some(entry.clone())
    }

    fn start(&self) {
        if let PrefixSource::Arriving(load, _) = &self.source {
            load.start();
        }
    }

    pub async fn entry(self) -> Result<CacheEntry> {
        match self.source {
            PrefixSource::Here(entry) => Ok(entry),
            PrefixSource::Arriving(load, index) => Ok(load.wait().await?[index].clone()),
        }
    }
}

/// The missing end of one requested prefix: everything after `before`, or all of it if there is no `before`.
pub(super) struct Gap {
    /// The index of the request in the `wants` of [`Prefixes::get`].
    pub want: usize,
    pub before: Option<Prefix>,
}

impl Prefixes {
    pub fn new(cache: PartCache) -> Arc<Self> {
        Arc::new(Self { cache, tips: Mutex::default() })
    }

    /// Returns, for each key, a prefix of at least the key's length. `fill` is called at most once, and must return for
    /// each gap the whole prefix of exactly the requested length.
    pub async fn get<F>(
        self: &Arc<Self>,
        wants: &[PartCacheKey],
        fill: impl FnOnce(Vec<Gap>) -> F,
    ) -> Result<Vec<CacheEntry>>
    where
        F: Future<Output = Result<Vec<CacheEntry>>> + Send + 'static,
    {
        self.get_on(None, wants, fill).await
    }

    /// As [`Self::get`], but the load runs on `runtime` if there is one, and not on the caller's.
    pub async fn get_on<F>(
        self: &Arc<Self>,
        runtime: Option<&Handle>,
        wants: &[PartCacheKey],
        fill: impl FnOnce(Vec<Gap>) -> F,
    ) -> Result<Vec<CacheEntry>>
    where
        F: Future<Output = Result<Vec<CacheEntry>>> + Send + 'static,
    {
        let held = self.held(wants).await;
        let is_all_cached = held.iter().zip(wants).all(|(held, want)| covers(held.as_ref(), want));
        let prefixes: Vec<_> =
            if is_all_cached { held.into_iter().flatten().collect() } else { self.claim(wants, held, fill) };
        assert_eq!(prefixes.len(), wants.len(), "callers match prefixes to their keys by position");
        if let Some(entries) = prefixes.iter().map(Prefix::entry_if_here).collect() {
            return Ok(entries);
        }
        {
            let _entered = runtime.map(Handle::enter);
            prefixes.iter().for_each(Prefix::start);
        }
        // Hundreds of values come from the same few loads, so waiting for them in turn takes only a few waits.
        let mut entries = Vec::with_capacity(prefixes.len());
        for prefix in prefixes {
            entries.push(prefix.entry().await?);
        }
        Ok(entries)
    }

    /// Returns the cached prefix, if it is in memory and long enough. It never fetches.
    pub fn peek(&self, want: &PartCacheKey) -> Option<CacheEntry> {
        let held = self.tips.lock().get(&(want.part, want.item))?.held?;
        self.cache.get(&held).filter(|_| held.length >= want.length)
    }

    /// The longest prefix of a value, if it is in memory and no longer one is on its way.
    pub fn at_rest(&self, part: PartId, item: CacheItem) -> Option<(PartCacheKey, CacheEntry)> {
        let tips = self.tips.lock();
        let tip = tips.get(&(part, item))?;
        let held = tip.held.filter(|held| tip.arriving.as_ref().is_none_or(|(length, ..)| *length <= held.length))?;
        Some((held, self.cache.get(&held)?))
    }

    /// How much longer each of these is than the prefix that was last cached or is on its way. It is only a hint.
    pub fn shortfalls(&self, wants: impl Iterator<Item = PartCacheKey>) -> Vec<u32> {
        let tips = self.tips.lock();
        let length = |tip: &Tip| tip.held.map(|key| key.length).max(tip.arriving.as_ref().map(|it| it.0));
        let shortfall = |want: PartCacheKey| {
            want.length.saturating_sub(tips.get(&(want.part, want.item)).and_then(length).unwrap_or(0))
        };
        wants.map(shortfall).collect()
    }

    /// The longest prefix of each part's tombstones, in the order of the parts. This does not count as a use.
    pub fn tombstones_in_memory(&self) -> Vec<(PartCacheKey, CacheEntry)> {
        let mut keys = Vec::from_iter(self.tips.lock().values().filter_map(|tip| tip.held));
        keys.retain(|key| matches!(key.item, CacheItem::Tombstones | CacheItem::OlderTombstones { .. }));
        keys.sort_unstable_by_key(|key| (key.part, key.length));
        keys.into_iter().filter_map(|key| Some((key, self.cache.peek(&key)?))).collect()
    }

    /// Caches another form of a prefix, unless a longer one has taken its place.
    pub fn exchange(&self, key: PartCacheKey, entry: CacheEntry) {
        let tips = self.tips.lock();
        if tips.get(&(key.part, key.item)).is_some_and(|tip| tip.held == Some(key)) {
            self.cache.insert(key, entry);
        }
    }

    /// Caches a prefix in place of the one that is held, even if that is longer.
    pub fn replace(&self, key: PartCacheKey, entry: CacheEntry) {
        let mut tips = self.tips.lock();
        self.cache.insert(key, entry);
        if let Some(old) = tips.entry((key.part, key.item)).or_default().held.replace(key).filter(|old| *old != key) {
            self.cache.remove(&old);
        }
    }

    pub fn forget(&self, key: &PartCacheKey) {
        let mut tips = self.tips.lock();
        if tips.get(&(key.part, key.item)).is_some_and(|tip| tip.held == Some(*key) && tip.arriving.is_none()) {
            tips.remove(&(key.part, key.item));
            self.cache.remove(key);
        }
    }

    pub fn retain(&self, keep: impl Fn(PartId) -> bool) {
        self.tips.lock().retain(|&(part, _), _| keep(part));
    }

    /// Returns the prefix that the cache has of each value, in memory or on disk, however short.
    async fn held(&self, wants: &[PartCacheKey]) -> Vec<Option<Prefix>> {
        let keys: Vec<_> = {
            let tips = self.tips.lock();
            wants.iter().map(|want| tips.get(&(want.part, want.item))?.held).collect()
        };
        let in_memory = |key: &Option<PartCacheKey>| match key {
            Some(key) => Some(Some(Prefix { length: key.length, source: PrefixSource::Here(self.cache.get(key)?) })),
            None => Some(None),
        };
        if let Some(held) = keys.iter().map(in_memory).collect() {
            return held;
        }
        let read = async |key: Option<PartCacheKey>| {
            let entry = self.cache.get_or_fetch(key?, async || Err(Error::retry("it has left the cache"))).await;
            Some(Prefix { length: key?.length, source: PrefixSource::Here(entry.ok()?) })
        };
        join_all(keys.into_iter().map(read)).await
    }

    /// Finds the longest prefix of each value, and starts one load for all that are too short. It holds the lock
    /// throughout, so that two queries never start loads of the same range.
    fn claim<F>(
        self: &Arc<Self>,
        wants: &[PartCacheKey],
        held: Vec<Option<Prefix>>,
        fill: impl FnOnce(Vec<Gap>) -> F,
    ) -> Vec<Prefix>
    where
        F: Future<Output = Result<Vec<CacheEntry>>> + Send + 'static,
    {
        let mut tips = self.tips.lock();
        let longest = |(want, held): (&PartCacheKey, Option<Prefix>)| {
            let newer = tips.get(&(want.part, want.item)).into_iter().flat_map(|tip| self.candidates(tip));
            newer.chain(held).max_by_key(|prefix| prefix.length)
        };
        let mut found: Vec<_> = wants.iter().zip(held).map(longest).collect();
        let lacking: Vec<_> = (0..wants.len()).filter(|&want| !covers(found[want].as_ref(), &wants[want])).collect();
        if !lacking.is_empty() {
            let filled = fill(lacking.iter().map(|&want| Gap { want, before: found[want].take() }).collect());
            let keys = lacking.iter().map(|&want| wants[want]).collect();
            let load = Flight::new(self.clone().insert_loaded(keys, filled));
            for (index, want) in lacking.into_iter().enumerate() {
                let PartCacheKey { part, item, length, .. } = wants[want];
                tips.entry((part, item)).or_default().arriving = Some((length, load.downgrade(), index));
                found[want] = Some(Prefix { length, source: PrefixSource::Arriving(load.clone(), index) });
            }
        }
        found.into_iter().flatten().collect()
    }

    fn candidates(&self, tip: &Tip) -> impl Iterator<Item = Prefix> + use<> {
        let arriving = tip.arriving.as_ref().and_then(|(length, load, index)| {
            Some(Prefix { length: *length, source: PrefixSource::Arriving(load.upgrade()?, *index) })
        });
        let held = tip
            .held
            .and_then(|key| Some(Prefix { length: key.length, source: PrefixSource::Here(self.cache.get(&key)?) }));
        arriving.into_iter().chain(held)
    }

    /// Waits for a load and caches its entries.
    async fn insert_loaded(
        self: Arc<Self>,
        keys: Vec<PartCacheKey>,
        filled: impl Future<Output = Result<Vec<CacheEntry>>>,
    ) -> Result<LoadedEntries> {
        let entries = filled.await;
        if let Ok(entries) = &entries {
            self.insert(&keys, entries);
        }
        let mut tips = self.tips.lock();
        for key in keys {
            tips.entry((key.part, key.item)).or_default().arriving.take_if(|(length, ..)| *length == key.length);
        }
        Ok(entries?.into())
    }

    /// Caches each entry in place of the shorter prefix that it extends.
    pub fn insert(&self, keys: &[PartCacheKey], entries: &[CacheEntry]) {
        for (key, entry) in keys.iter().zip(entries) {
            self.cache.insert_wanted(*key, entry.clone());
        }
        let mut tips = self.tips.lock();
        for &key in keys {
            let tip = tips.entry((key.part, key.item)).or_default();
            // Loads can finish out of order. Only the longer of the two prefixes stays in the cache.
            if tip.held.is_some_and(|held| held.length > key.length && self.cache.contains(&held)) {
                self.cache.remove(&key);
            } else if let Some(old) = tip.held.replace(key)
                && old != key
            {
                self.cache.remove(&old);
            }
        }
    }
}

fn covers(prefix: Option<&Prefix>, want: &PartCacheKey) -> bool {
    prefix.is_some_and(|prefix| prefix.length >= want.length)
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use std::ops::Range;
    use std::time::Duration;

    use futures::FutureExt;
    use silt_core::{ChunkId, Class, ColumnId, Datum, Epoch, TabletId};
    use silt_part::Vector;

    use super::*;

    /// A column whose row `i` is `i`, a second away.
    struct TestColumn {
        prefixes: Arc<Prefixes>,
        fetched: Arc<Mutex<Vec<Range<u32>>>>,
    }

    impl TestColumn {
        fn new(cache_bytes: u64) -> Self {
            Self { prefixes: Prefixes::new(PartCache::in_memory(cache_bytes)), fetched: Arc::default() }
        }

        async fn read(&self, length: u32, fails: bool) -> Result<()> {
            let part = PartId::Chunk(ChunkId { tablet: TabletId(1), serial: 1 });
            let key = PartCacheKey {
                epoch: Epoch(1),
                part,
                stamp: 0,
                item: CacheItem::Vector { block: 0, column: ColumnId(1) },
                length,
            };
            let fetched = self.fetched.clone();
            let fill = async move |mut gaps: Vec<Gap>| {
                let before = gaps.remove(0).before;
                let rows = before.as_ref().map_or(0, |before| before.length)..length;
                fetched.lock().push(rows.clone());
                tokio::time::sleep(Duration::from_secs(1)).await;
                let mut vector = Vector::from_datums(Class::Int, rows.map(|row| Datum::Int(row.into())));
                if let Some(before) = before {
                    vector = Vector::concat(&[&*before.entry().await?.into_vector(), &vector]);
                }
                if fails { Err(Error::retry("away")) } else { Ok(vec![CacheEntry::Vector(Arc::new(vector))]) }
            };
            let vector = self.prefixes.get(&[key], fill).await?.remove(0).into_vector();
            assert!(vector.iter().take(length as usize).eq((0..length).map(|row| Datum::Int(row.into()))));
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_row_is_fetched_once_and_nobody_queues() {
        let column = TestColumn::new(1 << 20);
        column.read(100, false).await.unwrap();
        let started = tokio::time::Instant::now();
        try_join_all([120, 110, 130, 90, 130].map(|length| column.read(length, false))).await.unwrap();
        assert_eq!(started.elapsed(), Duration::from_secs(1));
        column.read(125, false).await.unwrap();
        assert_eq!(*column.fetched.lock(), [0..100, 100..120, 120..130]);
    }

    #[tokio::test(start_paused = true)]
    async fn loads_that_wait_behind_a_slow_one_do_not_poll_it_again_and_again() {
        let (prefixes, polls) = (Prefixes::new(PartCache::in_memory(1 << 20)), Arc::new(Mutex::new(0)));
        let read = async |length: u32| {
            let part = PartId::Chunk(ChunkId { tablet: TabletId(1), serial: 1 });
            let key = |id| PartCacheKey {
                epoch: Epoch(1),
                part,
                stamp: 0,
                item: CacheItem::Vector { block: 0, column: ColumnId(id) },
                length,
            };
            let polls = polls.clone();
            let fill = async move |gaps: Vec<Gap>| {
                let mut fetch = Box::pin(tokio::time::sleep(Duration::from_secs(1)));
                let counted = std::future::poll_fn(|context| {
                    *polls.lock() += 1;
                    fetch.poll_unpin(context)
                });
                let before = try_join_all(gaps.into_iter().flat_map(|gap| gap.before).map(Prefix::entry));
                futures::future::join(counted, before).await.1?;
                Ok(vec![CacheEntry::Vector(Arc::new(Vector::constant(Class::Int, Datum::Int(0), length as usize))); 2])
            };
            prefixes.get(&[key(1), key(2)], fill).await
        };
        try_join_all((1..=12).map(read)).await.unwrap();
        assert!(*polls.lock() < 200, "{} polls", polls.lock());
    }

    /// Whichever reader comes second either joins the first one's load, or chains a load of its own behind it.
    #[test]
    fn no_reader_hangs_under_any_interleaving() {
        let schedules = silt_host::simulated::explore(1, |schedule| {
            let prefixes = Prefixes::new(PartCache::in_memory(1 << 20));
            let read = |length: u32| {
                let part = PartId::Chunk(ChunkId { tablet: TabletId(1), serial: 1 });
                let key = PartCacheKey {
                    epoch: Epoch(1),
                    part,
                    stamp: 0,
                    item: CacheItem::Vector { block: 0, column: ColumnId(1) },
                    length,
                };
                let (prefixes, fetch) = (prefixes.clone(), schedule.fetch());
                let fill = async move |gaps: Vec<Gap>| {
                    fetch.await;
                    try_join_all(gaps.into_iter().flat_map(|gap| gap.before).map(Prefix::entry)).await?;
                    Ok(vec![CacheEntry::Vector(Arc::new(Vector::constant(Class::Int, Datum::Int(0), length as usize)))])
                };
                let read = async move {
                    let vector = prefixes.get(&[key], fill).await.unwrap().remove(0).into_vector();
                    assert!(vector.len() >= length as usize);
                };
                read.boxed()
            };
            vec![read(10), read(20)]
        });
        println!("{} schedules", schedules.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn a_fetch_that_fails_or_is_abandoned_leaves_what_was_held() {
        let column = TestColumn::new(1 << 20);
        column.read(100, false).await.unwrap();
        column.read(120, true).await.unwrap_err();
        tokio::time::timeout(Duration::from_millis(1), column.read(130, false)).await.unwrap_err();
        column.read(110, false).await.unwrap();
        assert_eq!(*column.fetched.lock(), [0..100, 100..120, 100..130, 100..110]);
    }

    #[tokio::test(start_paused = true)]
    async fn what_the_cache_has_dropped_is_fetched_from_its_start() {
        let column = TestColumn::new(0);
        column.read(100, false).await.unwrap();
        column.read(50, false).await.unwrap();
        assert_eq!(*column.fetched.lock(), [0..100, 0..50]);
    }
}
