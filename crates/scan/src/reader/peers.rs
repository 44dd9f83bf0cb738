//! Reads from other query nodes' caches: for a node that is warming its own, and as a hedge for a query when the object
//! store is slow or unreachable.
//!
//! A small query of a big table runs on only a few nodes, which then read some blocks that normally route to others. So
//! the data may be cached somewhere in the cluster, but not where the query runs. A cache key means the same value on
//! every node (I7), so any node that has the value may lend it. A query always asks the store first. It asks peers
//! only after a delay, and whichever answers first wins.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_core::catalog::{Member, MemberState, Role};
use silt_host::rpc::{Lane, Request, Routes};
use silt_store::Cached;
use tokio::time::Instant;

use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::{ReadContext, TableReader};

/// How long a read waits for the store before it also asks peers. A healthy store hardly ever takes this long.
const BORROW_AFTER: Duration = Duration::from_millis(700);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many peers, a read waits [`PEER_INTERVAL`] before each further one. When a large cluster is cold, most
/// reads are slow and no peer has anything, so each read would otherwise soon ask every node.
const PEERS_ASKED_WITHOUT_DELAY: usize = 8;
const PEER_INTERVAL: Duration = Duration::from_millis(100);
/// A node refuses a loader rather than keep it waiting for longer than this.
const MAX_LENDING_DELAY: Duration = Duration::from_millis(400);

/// Asks a peer for whichever of these entries it has cached.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow(Vec<PartCacheKey>, Urgency);

impl Request for Borrow {
    const METHOD: &'static str = "query.borrow";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Option<Bytes>>;
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Urgency {
    /// A query or a swap is waiting.
    Now,
    /// A node is loading its share. It may be delayed or refused, so that the lender's own queries are not slowed.
    CanWait,
}

/// Bounds the rate at which a node lends to loaders, by giving each reply a slot of time that suits its size.
struct LendingRate {
    bytes_per_second: u64,
    free_from: Mutex<Instant>,
}

impl LendingRate {
    /// Returns when a reply of this size may be sent, or `None` if that is too far off.
    fn reserve(&self, size_bytes: usize) -> Option<Instant> {
        let mut free_from = self.free_from.lock();
        let start = Instant::now().max(*free_from);
        if self.bytes_per_second == 0 || start > Instant::now() + MAX_LENDING_DELAY {
            return None;
        }
        *free_from = start + Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second as f64);
        Some(start)
    }
}

impl TableReader {
    /// Answers peers that borrow. Those that can wait get `bytes_per_second` between them.
    pub fn lend_to_peers(&self, routes: &mut Routes, bytes_per_second: u64) {
        let rate = Arc::new(LendingRate { bytes_per_second, free_from: Mutex::new(Instant::now()) });
        routes.on(&(self.clone(), rate), |(reader, rate), Borrow(keys, urgency)| async move {
            let entries = join_all(keys.iter().map(|key| reader.cached_entry(key))).await;
            let size_bytes: usize = entries.iter().flatten().map(Cached::weight_bytes).sum();
            if entries.iter().all(Option::is_none) {
                return Ok(Vec::new());
            } else if urgency == Urgency::CanWait {
                let Some(slot) = rate.reserve(size_bytes) else { return Ok(Vec::new()) };
                tokio::time::sleep_until(slot).await;
            }
            metrics::counter!("silt_scan_lent_bytes_total").increment(size_bytes as u64);
            let encode = |entry: CacheEntry| {
                let mut bytes = Vec::new();
                entry.encode(&mut bytes);
                Bytes::from(bytes)
            };
            Ok(reader
                .compute(urgency == Urgency::CanWait, move || entries.into_iter().map(|it| it.map(encode)).collect())
                .await)
        });
    }

    /// Returns, for each key, the entry that this peer has lent. A peer that does not answer has lent nothing.
    pub(super) async fn borrow_from(
        &self,
        peer: &Member,
        keys: Vec<PartCacheKey>,
        urgency: Urgency,
    ) -> Vec<Option<CacheEntry>> {
        let wanted = keys.len();
        let lent = self.0.rpc.call(&peer.rpc, &Borrow(keys, urgency), PEER_TIMEOUT).await.unwrap_or_default();
        if lent.len() != wanted {
            return vec![None; wanted];
        }
        self.compute(urgency == Urgency::CanWait, || {
            lent.into_iter().map(|bytes| CacheEntry::decode(&bytes?).ok()).collect()
        })
        .await
    }

    /// Returns an entry only if it is already cached. It must not wait for a fetch, because that fetch may be the very
    /// one that is asking this node.
    async fn cached_entry(&self, key: &PartCacheKey) -> Option<CacheEntry> {
        match key.item {
            CacheItem::Tombstones => {
                self.0.prefixes.peek(key)?.into_tombstones().first(key.length).map(CacheEntry::Tombstones)
            }
            CacheItem::Footer | CacheItem::Vector { .. } | CacheItem::PageDirectory { .. } | CacheItem::Page { .. } => {
                self.0.cache.get_without_fetching(key).await
            }
        }
    }

    /// Asks one peer at a time for the entries that are still missing, so that none is sent twice.
    async fn borrow(&self, keys: &[PartCacheKey]) -> Option<Vec<CacheEntry>> {
        tokio::time::sleep(BORROW_AFTER).await;
        let catalog = self.latest_catalog();
        let mut peers = catalog.members_with(Role::Query).filter(|peer| peer.state == MemberState::Up).collect_vec();
        // Start at a random peer, or every node would ask the same few.
        let first = self.0.random.next_u64() as usize % peers.len().max(1);
        peers.rotate_left(first);
        let mut found = vec![None; keys.len()];
        for (asked, peer) in peers.into_iter().enumerate() {
            if asked >= PEERS_ASKED_WITHOUT_DELAY {
                tokio::time::sleep(PEER_INTERVAL).await;
            }
            let lacking = found.iter().positions(Option::is_none).collect_vec();
            let lent = self.borrow_from(peer, lacking.iter().map(|&index| keys[index]).collect(), Urgency::Now).await;
            for (index, entry) in lacking.into_iter().zip(lent) {
                found[index] = entry;
            }
            if found.iter().all(Option::is_some) {
                metrics::counter!("silt_scan_borrowed_total").increment(keys.len() as u64);
                break;
            }
        }
        found.into_iter().collect()
    }
}

impl ReadContext {
    /// Returns an entry for each key. They come from `read`, unless the peers have them all and answer sooner.
    pub(super) async fn read_or_borrow(
        &self,
        keys: &[PartCacheKey],
        read: impl Future<Output = Result<Vec<CacheEntry>>>,
    ) -> Result<Vec<CacheEntry>> {
        tokio::select! {
            biased;
            read = read => read,
            // A paced read is slow on purpose, and its loader has asked the likely peers already.
            Some(borrowed) = self.reader.borrow(keys), if !self.store.is_paced() => Ok(borrowed),
        }
    }
}
