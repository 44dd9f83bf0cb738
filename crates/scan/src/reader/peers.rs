//! Borrowing from other query nodes' caches, when the store is slow or away.
//!
//! A small query of a big table runs on only a few nodes, which then read some blocks that route to others. So a query
//! can be warm in the cluster, and yet cold where it runs. A key means the same value on every node (I7), so whoever has
//! it may lend it. The store is always asked first, and the borrowing races it.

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
use super::entry::{CacheEntry, CacheItem, CacheKey};

/// Hardly any read of a sound store takes this long.
const BORROW_AFTER: Duration = Duration::from_millis(700);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// When a large fleet is cold, most reads are slow and nobody has anything. Each would soon have asked every node.
const PEERS_ASKED_WITHOUT_DELAY: usize = 8;
const PEER_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct Borrow(Vec<CacheKey>);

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

    /// It never fetches, nor waits for a fetch, which may be the one that is borrowing.
    async fn cached_entry(&self, key: &CacheKey) -> Option<CacheEntry> {
        match key.item {
            CacheItem::Tombstones => {
                self.0.prefixes.peek(key)?.into_tombstones().first(key.length).map(CacheEntry::Tombstones)
            }
            CacheItem::Footer | CacheItem::Vector { .. } => self.0.cache.get_without_fetching(key).await,
        }
    }

    /// An entry for each key: from `read`, unless the peers have them all and are quicker.
    pub(super) async fn read_or_borrow(
        &self,
        keys: &[CacheKey],
        read: impl Future<Output = Result<Vec<CacheEntry>>>,
    ) -> Result<Vec<CacheEntry>> {
        tokio::select! {
            biased;
            read = read => read,
            Some(borrowed) = self.borrow(keys) => Ok(borrowed),
        }
    }

    /// Asks one node at a time for what is still lacking, so that nothing is sent twice.
    async fn borrow(&self, keys: &[CacheKey]) -> Option<Vec<CacheEntry>> {
        tokio::time::sleep(BORROW_AFTER).await;
        let catalog = self.latest_catalog();
        let mut peers = catalog.members_with(Role::Query).filter(|peer| peer.state == MemberState::Up).collect_vec();
        // Or everyone would ask the same few.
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
