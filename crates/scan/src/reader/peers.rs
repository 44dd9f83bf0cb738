//! Reads from other query nodes' caches: for a node that is warming its own, and for a query that misses.
//!
//! What a query lacks is often cached elsewhere. Its node may have joined lately, and have loaded only what is hot. Or it
//! may be reading a small file that routes to another node. A cache key means the same value on every node (I7), so any
//! node that has the value may lend it. Three sources race, and the first to have everything wins:
//!
//! | source | is asked |
//! |---|---|
//! | the other holders of the blocks | at once |
//! | the object store | when those lack something, or are slow to answer |
//! | every other node of the pool | when the store is slow too, or unreachable |

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_core::catalog::{Member, MemberState};
use silt_host::rpc::{Lane, Request, Routes};
use silt_store::Cached;
use tokio::time::Instant;

use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::{Part, ReadContext, ReadPriority, TableReader, TombstonePrefix};

/// How long a read waits for the blocks' holders before it also asks the store.
const HOLDERS_PATIENCE: Duration = Duration::from_millis(80);
/// How many reads of one node may be borrowing from holders at once. It keeps a cold node from filling their links.
pub(super) const MAX_READS_FROM_HOLDERS: usize = 4;
/// How long a read waits for the store before it also asks all its peers. A healthy store hardly ever takes this long.
const BORROW_AFTER: Duration = Duration::from_millis(700);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many peers, a read waits [`PEER_INTERVAL`] before each further one. When a large cluster is cold, most
/// reads are slow and no peer has anything, so each read would otherwise soon ask every node.
const PEERS_ASKED_WITHOUT_DELAY: usize = 8;
const PEER_INTERVAL: Duration = Duration::from_millis(100);
/// A node refuses a loader rather than keep it waiting for longer than this.
const MAX_LENDING_DELAY: Duration = Duration::from_millis(400);

/// A node lends at its full rate until its queries are this near to saturating it.
const LENDS_FREELY_UNTIL: f64 = 0.5;
/// A saturated node still lends at this fraction of its rate, so that loaders get on while the store is away.
const LEAST_LENDING_FRACTION: f64 = 0.1;

/// Says which other nodes may have a block cached, the likeliest first.
pub(super) type FindLenders = Box<dyn Fn(&Part, u32) -> Vec<Arc<Member>> + Send + Sync>;

/// Asks a peer for whichever of these entries it has cached. An empty reply says that it is too busy to lend them.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow(Vec<PartCacheKey>, Urgency);

impl Request for Borrow {
    const METHOD: &'static str = "query.borrow";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Option<Bytes>>;
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Urgency {
    /// A query or a swap is waiting, and wants little or has nowhere else to turn.
    Now,
    /// A node is loading its share, or can ask the store. It may be delayed or refused, so that the lender's own queries are
    /// not slowed.
    CanWait,
}

/// Bounds the rate at which a node lends to loaders, by giving each reply a slot of time that suits its size.
struct LendingRate {
    bytes_per_second: u64,
    free_from: Mutex<Instant>,
}

impl LendingRate {
    /// Returns when a reply of this size may be sent, or `None` if that is too far off. Sending takes the same cores as
    /// queries do, so the rate falls as their `saturation` nears 1.
    fn reserve(&self, size_bytes: usize, saturation: f64) -> Option<Instant> {
        let fraction = ((1.0 - saturation) / (1.0 - LENDS_FREELY_UNTIL)).clamp(LEAST_LENDING_FRACTION, 1.0);
        let mut free_from = self.free_from.lock();
        let start = Instant::now().max(*free_from);
        if start > Instant::now() + MAX_LENDING_DELAY {
            return None;
        }
        *free_from = start + Duration::from_secs_f64(size_bytes as f64 / (fraction * self.bytes_per_second as f64));
        Some(start)
    }
}

impl TableReader {
    /// From now on, a query that misses the cache first asks the nodes that `find_lenders` names.
    pub fn borrow_from_holders(&self, find_lenders: impl Fn(&Part, u32) -> Vec<Arc<Member>> + Send + Sync + 'static) {
        assert!(self.0.find_lenders.set(Box::new(find_lenders)).is_ok(), "a reader serves one node");
    }

    /// Answers peers that borrow. Those that can wait get at most `bytes_per_second` between them. `saturation` says how busy
    /// this node's queries are keeping its cores, where 1 is fully.
    pub fn lend_to_peers(
        &self,
        routes: &mut Routes,
        bytes_per_second: u64,
        saturation: impl Fn() -> f64 + Send + Sync + 'static,
    ) {
        let rate = Arc::new(LendingRate { bytes_per_second, free_from: Mutex::new(Instant::now()) });
        routes.on(
            &(self.clone(), rate, Arc::new(saturation)),
            |(reader, rate, saturation), Borrow(keys, urgency)| async move {
                let entries = join_all(keys.iter().map(|key| reader.cached_entry(key))).await;
                let size_bytes: usize = entries.iter().flatten().map(Cached::weight_bytes).sum();
                if entries.iter().all(Option::is_none) || urgency == Urgency::CanWait && rate.bytes_per_second == 0 {
                    return Ok(vec![None; keys.len()]);
                } else if urgency == Urgency::CanWait {
                    let Some(slot) = rate.reserve(size_bytes, saturation()) else { return Ok(Vec::new()) };
                    tokio::time::sleep_until(slot).await;
                }
                metrics::counter!("silt_scan_lent_bytes_total").increment(size_bytes as u64);
                let encode = |entry: CacheEntry| {
                    let mut bytes = Vec::new();
                    entry.encode(&mut bytes);
                    Bytes::from(bytes)
                };
                Ok(reader
                    .compute(urgency == Urgency::CanWait, move || {
                        entries.into_iter().map(|it| it.map(encode)).collect()
                    })
                    .await)
            },
        );
    }

    /// Returns, for each key, the entry that this peer has lent. Returns `None` if the peer is busy or does not answer.
    pub(super) async fn borrow_from(
        &self,
        peer: &Member,
        keys: Vec<PartCacheKey>,
        urgency: Urgency,
    ) -> Option<Vec<Option<CacheEntry>>> {
        let wanted = keys.len();
        let lent = self.0.rpc.call(&peer.rpc, &Borrow(keys, urgency), PEER_TIMEOUT).await.unwrap_or_default();
        if lent.len() != wanted {
            return None;
        }
        let decode = || lent.into_iter().map(|bytes| CacheEntry::decode(&bytes?).ok()).collect();
        Some(self.compute(urgency == Urgency::CanWait, decode).await)
    }

    /// Returns an entry only if it is already cached. It must not wait for a fetch, because that fetch may be the very
    /// one that is asking this node.
    async fn cached_entry(&self, key: &PartCacheKey) -> Option<CacheEntry> {
        match key.item {
            CacheItem::BlockTombstones { block } => {
                let all = PartCacheKey { item: CacheItem::Tombstones, ..*key };
                self.as_bitmap(&all, |it| it == block).filter(|it| it.has([block])).map(CacheEntry::Tombstones)
            }
            CacheItem::Tombstones | CacheItem::OlderTombstones { .. } | CacheItem::Bitmap { .. } => None,
            CacheItem::Footer | CacheItem::Vector { .. } | CacheItem::PageDirectory { .. } | CacheItem::Page { .. } => {
                self.0.cache.get_without_fetching(key).await
            }
        }
    }

    /// These tombstones as a bitmap would give them, for those of some blocks that are in memory.
    pub(super) fn as_bitmap(&self, key: &PartCacheKey, keep: impl Fn(u32) -> bool) -> Option<TombstonePrefix> {
        self.0.prefixes.peek(key)?.into_tombstones().first(key.length)?.without_order(keep).ok()
    }

    /// Asks each entry's first lender for it, then the second for those that are still missing, and so on.
    async fn borrow_each(&self, keys: &[PartCacheKey], lenders: &[Vec<Arc<Member>>]) -> Option<Vec<CacheEntry>> {
        if lenders.iter().any(Vec::is_empty) {
            return None;
        }
        let _permit = self.0.reads_from_holders.acquire().await.ok()?;
        // Vectors count against the lender's rate, or a large cold group could fill the links of a small warm one.
        let has_vectors = keys.iter().any(|key| matches!(key.item, CacheItem::Vector { .. }));
        let urgency = if has_vectors { Urgency::CanWait } else { Urgency::Now };
        let mut found = vec![None; keys.len()];
        for round in 0.. {
            let lacking = found.iter().positions(Option::is_none);
            let asked: Vec<_> =
                lacking.map(|index| Some((lenders[index].get(round)?, index))).collect::<Option<_>>()?;
            if asked.is_empty() {
                break;
            }
            let by_lender = asked.into_iter().sorted_by_key(|(lender, _)| &lender.name).collect_vec();
            let ask = async |asked: &[(&Arc<Member>, usize)]| {
                let keys = asked.iter().map(|&(_, index)| keys[index]).collect();
                let lent = self.borrow_from(asked[0].0, keys, urgency).await.unwrap_or_default();
                asked.iter().map(|&(_, index)| index).zip(lent).collect_vec()
            };
            let calls = by_lender.chunk_by(|a, b| a.0.name == b.0.name).map(ask).collect_vec();
            for (index, entry) in join_all(calls).await.into_iter().flatten() {
                found[index] = entry;
            }
        }
        metrics::counter!("silt_scan_borrowed_total", "from" => "holder").increment(keys.len() as u64);
        found.into_iter().collect()
    }

    /// Asks one peer at a time for the entries that are still missing, so that none is sent twice.
    async fn borrow_from_anyone(&self, keys: &[PartCacheKey]) -> Option<Vec<CacheEntry>> {
        tokio::time::sleep(BORROW_AFTER).await;
        let catalog = self.latest_catalog();
        let mut peers = self.pool(&catalog).members().filter(|peer| peer.state == MemberState::Up).collect_vec();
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
            for (index, entry) in lacking.into_iter().zip(lent.into_iter().flatten()) {
                found[index] = entry;
            }
            if found.iter().all(Option::is_some) {
                metrics::counter!("silt_scan_borrowed_total", "from" => "anyone").increment(keys.len() as u64);
                break;
            }
        }
        found.into_iter().collect()
    }
}

impl ReadContext {
    /// The nodes to ask for an entry of this block before the store. Only a query has any: warming has asked its peers already.
    pub(super) fn lenders(&self, part: &Part, block: u32) -> Vec<Arc<Member>> {
        let find = self.reader.0.find_lenders.get().filter(|_| self.priority <= ReadPriority::Query);
        find.map_or(Vec::new(), |find| find(part, block))
    }

    /// The same for a file's footer or vectors. If it is small and has a copy, that is as quick, and surer to be there.
    pub(super) fn lenders_of_file(&self, part: &Part, block: u32) -> Vec<Arc<Member>> {
        if self.expects_whole_copy(part) { Vec::new() } else { self.lenders(part, block) }
    }

    /// Returns an entry for each key. They come from `read`, unless the peers have them all and answer sooner. Each key has
    /// its own list of [lenders](Self::lenders).
    pub(super) async fn read_or_borrow(
        &self,
        keys: &[PartCacheKey],
        lenders: Vec<Vec<Arc<Member>>>,
        read: impl Future<Output = Result<Vec<CacheEntry>>>,
    ) -> Result<Vec<CacheEntry>> {
        assert_eq!(keys.len(), lenders.len(), "each key has its lenders");
        let mut from_holders = self.reader.borrow_each(keys, &lenders).boxed().fuse();
        if let Ok(Some(borrowed)) = tokio::time::timeout(HOLDERS_PATIENCE, &mut from_holders).await {
            return Ok(borrowed);
        }
        tokio::select! {
            biased;
            read = read => read,
            Some(borrowed) = from_holders => Ok(borrowed),
            Some(borrowed) = self.reader.borrow_from_anyone(keys), if self.priority != ReadPriority::Warming => Ok(borrowed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lending_gives_way_to_queries_but_never_stops() {
        let replies_at_once = |saturation| {
            let rate = LendingRate { bytes_per_second: 1000, free_from: Mutex::new(Instant::now()) };
            (0..).take_while(|_| rate.reserve(3, saturation).is_some()).count()
        };
        assert_eq!([0.0, 0.5, 0.75, 1.4].map(replies_at_once), [134, 134, 67, 14]);
    }
}
