//! Hedged reads from other query nodes' caches, for when the object store is slow or unreachable.
//!
//! A small query of a big table runs on only a few nodes, which then read some blocks that normally route to others. So
//! the data may be cached somewhere in the cluster, but not where the query runs. A cache key means the same value on
//! every node (I7), so any node that has the value may lend it. The store is always asked first. Peers are asked only
//! after a delay, and whichever answers first wins.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_core::catalog::{MemberState, Role};
use silt_host::rpc::{Lane, Request, Routes};
use silt_store::Cached;

use super::TableReader;
use super::entry::{CacheEntry, CacheItem, PartCacheKey};

/// How long a read waits for the store before it also asks peers. A healthy store hardly ever takes this long.
const BORROW_AFTER: Duration = Duration::from_millis(700);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many peers, a read waits [`PEER_INTERVAL`] before each further one. When a large cluster is cold, most
/// reads are slow and no peer has anything, so each read would otherwise soon ask every node.
const PEERS_ASKED_WITHOUT_DELAY: usize = 8;
const PEER_INTERVAL: Duration = Duration::from_millis(100);

/// Asks a peer for whichever of these entries it has cached.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow(Vec<PartCacheKey>);

impl Request for Borrow {
    const METHOD: &'static str = "query.borrow";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Option<Bytes>>;
}

impl TableReader {
    pub fn lend_to_peers(&self, routes: &mut Routes) {
        routes.on(self, |reader, Borrow(keys)| async move {
            let entries = join_all(keys.iter().map(|key| reader.cached_entry(key))).await;
            let encode = |entry: CacheEntry| {
                let mut bytes = Vec::new();
                entry.encode(&mut bytes);
                Bytes::from(bytes)
            };
            Ok(reader.0.cores.foreground(move || entries.into_iter().map(|it| it.map(encode)).collect()).await)
        });
    }

    /// Returns an entry only if it is already cached. It must not wait for a fetch, because that fetch may be the very
    /// one that is asking this node.
    async fn cached_entry(&self, key: &PartCacheKey) -> Option<CacheEntry> {
        match key.item {
            CacheItem::Tombstones => {
                self.0.prefixes.peek(key)?.into_tombstones().first(key.length).map(CacheEntry::Tombstones)
            }
            CacheItem::Footer | CacheItem::Vector { .. } => self.0.cache.get_without_fetching(key).await,
        }
    }

    /// Returns an entry for each key. They come from `read`, unless the peers have them all and answer sooner.
    pub(super) async fn read_or_borrow(
        &self,
        keys: &[PartCacheKey],
        read: impl Future<Output = Result<Vec<CacheEntry>>>,
    ) -> Result<Vec<CacheEntry>> {
        tokio::select! {
            biased;
            read = read => read,
            Some(borrowed) = self.borrow(keys) => Ok(borrowed),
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
            let request = Borrow(lacking.iter().map(|&index| keys[index]).collect());
            let lent = self.0.rpc.call(&peer.rpc, &request, PEER_TIMEOUT).await.unwrap_or_default();
            for (index, bytes) in lacking.into_iter().zip(lent) {
                found[index] = bytes.and_then(|bytes| CacheEntry::decode(&bytes).ok());
            }
            if found.iter().all(Option::is_some) {
                metrics::counter!("silt_scan_borrowed_total").increment(keys.len() as u64);
                break;
            }
        }
        found.into_iter().collect()
    }
}
