//! Fetches what the loader has planned, from the object store and from the caches of other nodes.
//!
//! Neither source is always the better. The store has ample bandwidth but allows few requests. A peer takes any number of
//! requests, but its link also serves queries, so it lends only at a bounded rate. So a share is loaded from both at
//! once: some *lanes* read from the store and some from peers, and each takes the next run when it is free.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Member, MemberState};
use silt_core::{ErrorKind, PartId, Result};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::plan::{HotBlock, Run};
use super::{Holders, Loader};
use crate::reader::{Footer, Part, ReadContext, Urgency};

/// How many nodes that are loading, and how many that are serving, are asked for a block before giving up for now.
const PEERS_ASKED_OF_EACH_KIND: usize = 2;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(200);
/// A run that the peers did not lend goes back this far from the front of the queue.
const PLACES_LOST: usize = 16;
/// After this many tries, a run is read from the store even by a lane for peers.
const MAX_REFUSALS: u32 = 20;
/// One in this many holders of a new block reads it from the store, and lends it to the rest.
const HOLDERS_PER_STORE_READ: usize = 4;
/// How long the rest wait for that, in all, before they go to the store themselves.
const NEW_FILE_PATIENCE: Duration = Duration::from_millis(1500);
/// A lender that has been stopped costs each later run only this much.
const LAST_TRY_TIMEOUT: Duration = Duration::from_millis(300);
const NEW_FILE_POLL: Duration = Duration::from_millis(80);

/// One pass of the loader.
pub(super) struct Fetcher<'a> {
    pub loader: &'a Loader,
    pub holders: &'a dyn Holders,
    pub context: ReadContext,
}

impl Fetcher<'_> {
    /// Fetches the runs in about their order, and skips those for which the cache has no room.
    pub async fn runs(&self, runs: Vec<Run>) -> Result<()> {
        // A run is put back only while others are queued, so a queue that is once empty stays empty.
        let queue = Mutex::new(VecDeque::from_iter(runs.into_iter().map(|run| (run, 0))));
        let next = || std::iter::from_fn(|| queue.lock().pop_front()).find(|(run, _)| self.is_still_wanted(run));
        // A throttled store may hold its last runs long after all the others are in. Those are asked of the peers too.
        let from_store = async |run: Run| {
            let from_peers = async {
                sleep(PAUSE_AFTER_REFUSAL).await;
                let is_last = || queue.lock().is_empty();
                while !(is_last() && self.run_from_peers(&run).await) {
                    sleep(PAUSE_AFTER_REFUSAL).await;
                }
            };
            tokio::select! {
                biased;
                outcome = self.run_from_store(&run) => outcome,
                () = from_peers => Ok(()),
            }
        };
        let store_lane = async || {
            while let Some((run, _)) = next() {
                from_store(run).await?;
            }
            Ok(())
        };
        let peer_lane = async || {
            while let Some((run, refusals)) = next() {
                if self.run_from_peers(&run).await {
                    continue;
                }
                let kept = match &mut *queue.lock() {
                    queue if queue.is_empty() || refusals == MAX_REFUSALS => Some(run),
                    queue => {
                        queue.insert(queue.len().min(PLACES_LOST), (run, refusals + 1));
                        None
                    }
                };
                match kept {
                    Some(run) => from_store(run).await?,
                    None => sleep(self.loader.random.jitter(PAUSE_AFTER_REFUSAL)).await,
                }
            }
            Ok(())
        };
        let settings = &self.loader.settings;
        let store_lanes = try_join_all((0..settings.store_lanes).map(|_| store_lane()));
        try_join(store_lanes, try_join_all((0..settings.peer_lanes).map(|_| peer_lane()))).await.map(drop)
    }

    /// A long load outlives some of its files, and may fill the cache.
    fn is_still_wanted(&self, run: &Run) -> bool {
        let (reader, part) = (&self.loader.reader, &run[0].id.part);
        let PartId::File(file) = part.id else { unreachable!("a run is of a file") };
        let is_live = reader.latest_catalog().tablets.get(&part.tablet).is_some_and(|it| it.files.contains_key(&file));
        is_live && reader.has_room_for(run.iter().map(|block| block.size_bytes).sum())
    }

    async fn run_from_store(&self, run: &[HotBlock]) -> Result<()> {
        let vectors = run.iter().flat_map(|block| &block.vectors).cloned().collect_vec();
        if unless_corrupt(self.context.preload_from_store(&vectors).await)?.is_some() {
            count_blocks("store", run.len());
        }
        Ok(())
    }

    async fn run_from_peers(&self, run: &Run) -> bool {
        'blocks: for block in run {
            for peer in self.lenders(&block.id.part, block.id.block, block.is_of_big_table) {
                if self.context.copy_vectors(&peer, &block.vectors, Urgency::CanWait).await {
                    continue 'blocks;
                }
            }
            return false;
        }
        count_blocks("peer", run.len());
        true
    }

    /// The file's footer, from the holders of `block` if they have it.
    pub async fn footer(&self, part: &Part, block: u32, is_big: bool) -> Result<Arc<Footer>> {
        if !self.context.has_footer(part) {
            for peer in self.lenders(part, block, is_big) {
                if self.context.copy_footer(&peer, part, Urgency::CanWait).await {
                    break;
                }
            }
        }
        self.footer_from_store(part).await
    }

    async fn footer_from_store(&self, part: &Part) -> Result<Arc<Footer>> {
        Ok(self.context.footer(part).await?.expect("a file has a footer"))
    }

    /// Tries to spare the store a read of the part's delete bitmap.
    pub async fn bitmap_from_peers(&self, part: &Part, block: u32, is_big: bool) {
        for peer in self.lenders(part, block, is_big) {
            if self.context.copy_bitmap(&peer, part).await {
                break;
            }
        }
    }

    /// A few other holders, at random. Those that are loading too come first, because they have no queries to slow.
    fn lenders(&self, part: &Part, block: u32, is_big: bool) -> Vec<Arc<Member>> {
        if self.loader.settings.peer_lanes == 0 {
            return Vec::new();
        }
        let others = self.all_holders(part, block, is_big).into_iter().filter(|it| it.name != self.loader.node);
        let (loading, serving): (Vec<_>, Vec<_>) = others
            .sorted_by_cached_key(|_| self.loader.random.next_u64())
            .partition(|member| member.state == MemberState::Starting);
        [loading, serving].into_iter().flat_map(|peers| peers.into_iter().take(PEERS_ASKED_OF_EACH_KIND)).collect()
    }

    fn all_holders(&self, part: &Part, block: u32, is_big: bool) -> Vec<Arc<Member>> {
        if is_big { self.holders.of(part, block) } else { self.holders.everyone() }
    }

    /// The holder from which this node is to copy a block of a new file, or `None` if it is to read the store itself. All
    /// the holders put themselves in the same order, so they agree on this without a message.
    pub fn lender_of_new(&self, part: &Part, block: u32, is_big: bool) -> Option<Arc<Member>> {
        let PartId::File(file) = part.id else { unreachable!("a job writes files") };
        let mut holders = self.all_holders(part, block, is_big);
        holders.sort_by_cached_key(|member| xxh3_64_with_seed(member.name.as_str().as_bytes(), file.job.0));
        let place = holders.iter().position(|member| member.name == self.loader.node)?;
        let lender = place - place % HOLDERS_PER_STORE_READ;
        (lender != place && self.loader.settings.peer_lanes > 0).then(|| holders.swap_remove(lender))
    }

    pub async fn new_footer(&self, part: &Part, lender: Option<&Member>, began: Instant) -> Result<Arc<Footer>> {
        if let Some(lender) = lender.filter(|_| !self.context.has_footer(part)) {
            patiently(began, || self.context.copy_footer(lender, part, Urgency::Now)).await;
        }
        self.footer_from_store(part).await
    }

    pub async fn new_run(&self, run: &[HotBlock], lender: Option<&Member>, began: Instant) -> Result<()> {
        let vectors = run.iter().flat_map(|block| &block.vectors).cloned().collect_vec();
        match lender {
            Some(lender) if patiently(began, || self.context.copy_vectors(lender, &vectors, Urgency::Now)).await => {
                count_blocks("peer", run.len());
                Ok(())
            }
            _ => self.run_from_store(run).await,
        }
    }
}

/// Asks a peer that is itself still fetching, at least once, and again until it has what is wanted or time is up.
async fn patiently<F: Future<Output = bool>>(began: Instant, copy: impl Fn() -> F) -> bool {
    let allowed = || NEW_FILE_PATIENCE.saturating_sub(began.elapsed()).max(LAST_TRY_TIMEOUT);
    while timeout(allowed(), copy()).await != Ok(true) {
        if began.elapsed() > NEW_FILE_PATIENCE {
            return false;
        }
        sleep(NEW_FILE_POLL).await;
    }
    true
}

/// Passes over an object that is damaged or lost. Trying again would not help, and the rest of the share is still worth
/// loading. The queries that need the object will report it.
pub(super) fn unless_corrupt<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind == ErrorKind::Corrupt => {
            tracing::debug!(%error, "left a damaged part cold");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

fn count_blocks(source: &'static str, blocks: usize) {
    metrics::counter!("silt_scan_blocks_warmed_total", "source" => source).increment(blocks as u64);
}
