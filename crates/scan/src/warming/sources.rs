//! Fetches what the loader has planned, from the object store and from the caches of other nodes.
//!
//! Neither source is always the better. The store has ample bandwidth but allows few requests. A peer takes any number of
//! requests, but its link also serves queries, so it lends only at a bounded rate. So a share is loaded from both at
//! once: some *lanes* read from the store and some from peers, and each takes the next run when it is free.
//!
//! Loaders find the store's rate only by exceeding it, and some reads of queries are refused meanwhile. So if the peers alone
//! can lend everything soon enough, they are given a *head start*, in which the store is asked only for what they lack.
//! That ends early if they fall behind, as they do when they are busy with queries.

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
use crate::reader::{CacheTier, Footer, Loan, Part, ReadContext, Urgency};

/// How many nodes that are loading, and how many that are serving, are asked for a block before giving up for now.
const PEERS_ASKED_OF_EACH_KIND: usize = 2;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(200);
/// A run that the peers did not lend goes back this far from the front of the queue.
const PLACES_LOST: usize = 16;
/// After this many tries, a run is read from the store even by a lane for peers.
const MAX_REFUSALS: u32 = 20;
/// The peers have a head start of this length, if they can lend all that the fleet's loaders want within it.
const HEAD_START: Duration = Duration::from_secs(30);
/// It ends once they are this far behind the speed that would finish within it.
const HEAD_START_SLACK: Duration = Duration::from_secs(5);
const HEAD_START_POLL: Duration = Duration::from_millis(50);
/// For this long, a pass asks busy peers again for footers and bitmaps. How much it will want is not known until it has them.
const METADATA_HEAD_START: Duration = Duration::from_secs(3);
/// One in this many holders of a new block reads it from the store, and lends it to the rest.
const HOLDERS_PER_STORE_READ: usize = 4;
/// How long the rest wait for that, in all, before they go to the store themselves.
const NEW_FILE_PATIENCE: Duration = Duration::from_millis(1500);
/// A lender that has been stopped costs each later run only this much.
const LAST_TRY_TIMEOUT: Duration = Duration::from_millis(300);
const NEW_FILE_POLL: Duration = Duration::from_millis(80);

/// One pass of the loader.
pub(super) struct Fetcher<'a> {
    loader: &'a Loader,
    holders: &'a dyn Holders,
    pub context: ReadContext,
    began: Instant,
    tier: CacheTier,
}

impl<'a> Fetcher<'a> {
    pub fn new(loader: &'a Loader, holders: &'a dyn Holders, context: ReadContext) -> Self {
        Self { loader, holders, context, began: Instant::now(), tier: CacheTier::Memory }
    }

    /// The same, but the vectors that it fetches take no memory.
    pub fn onto_disk(self) -> Self {
        Self { tier: CacheTier::Disk, ..self }
    }

    /// Fetches the runs in about their order, and skips those for which the cache has no room. All the passes of one load
    /// share one head start, which counts from `load_began`.
    pub async fn runs(&self, runs: Vec<Run>, load_began: Instant) -> Result<()> {
        let head_start = self.head_start(&runs, HEAD_START.saturating_sub(load_began.elapsed()));
        let (began, all_runs) = (Instant::now(), runs.len().max(1));
        // A lane that puts a run back goes on, so no run is left in the queue when the other lanes have ended.
        let queue = Mutex::new(VecDeque::from_iter(runs.into_iter().map(|run| (run, 0))));
        let is_in_head_start = || {
            let earned = head_start.mul_f64(1.0 - queue.lock().len() as f64 / all_runs as f64);
            began.elapsed() < head_start.min(earned + HEAD_START_SLACK)
        };
        let next = || std::iter::from_fn(|| queue.lock().pop_front()).find(|(run, _)| self.is_still_wanted(run));
        // A throttled store may hold its last runs long after all the others are in. Those are asked of the peers too.
        let from_store = async |run: Run| {
            let from_peers = async {
                sleep(PAUSE_AFTER_REFUSAL).await;
                let is_last = || queue.lock().is_empty();
                while !(is_last() && self.run_from_peers(&run).await == Loan::Copied) {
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
            while is_in_head_start() && !queue.lock().is_empty() {
                sleep(HEAD_START_POLL).await;
            }
            while let Some((run, _)) = next() {
                from_store(run).await?;
            }
            Ok(())
        };
        let peer_lane = async || {
            while let Some((run, refusals)) = next() {
                let loan = self.run_from_peers(&run).await;
                // This locks the queue too.
                let may_use_store = !is_in_head_start();
                let kept = match &mut *queue.lock() {
                    _ if loan == Loan::Copied => continue,
                    _ if loan == Loan::Lacking => Some(run),
                    queue if may_use_store && (queue.is_empty() || refusals >= MAX_REFUSALS) => Some(run),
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

    /// How long the peers are left to lend these runs by themselves: all of `time_left`, or none. Every loader is taken to
    /// want as much as this one.
    fn head_start(&self, runs: &[Run], time_left: Duration) -> Duration {
        let others = self.holders.everyone().into_iter().filter(|member| member.name != self.loader.node);
        let (loading, serving): (Vec<_>, Vec<_>) = others.partition(|member| member.state == MemberState::Starting);
        let wanted_bytes =
            runs.iter().flatten().map(|block| block.size_bytes).sum::<u64>() * (1 + loading.len() as u64);
        let settings = &self.loader.settings;
        let lent_bytes = settings.max_lent_bytes_per_second.saturating_mul(serving.len() as u64 * time_left.as_secs());
        if settings.peer_lanes > 0 && wanted_bytes < lent_bytes { time_left } else { Duration::ZERO }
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
        if unless_corrupt(self.context.preload_from_store(&vectors, self.tier).await)?.is_some() {
            count_blocks("store", run.len());
        }
        Ok(())
    }

    async fn run_from_peers(&self, run: &Run) -> Loan {
        for block in run {
            let lenders = self.lenders(&block.id.part, block.id.block, block.is_of_big_table);
            let copy = |peer: Arc<Member>| async move {
                self.context.copy_vectors(&peer, &block.vectors, Urgency::CanWait, self.tier).await
            };
            let loan = ask_in_turn(lenders, copy).await;
            if loan != Loan::Copied {
                return loan;
            }
        }
        count_blocks("peer", run.len());
        Loan::Copied
    }

    /// The file's footer, from the holders of `block` if they have it.
    pub async fn footer(&self, part: &Part, block: u32, is_big: bool) -> Result<Arc<Footer>> {
        let copy =
            |peer: Arc<Member>| async move { self.context.copy_footer(&peer, part, Urgency::CanWait, self.tier).await };
        let is_cached = self.context.has_footer(part) || self.copy_metadata(part, block, is_big, copy).await;
        let context = if is_cached { self.context.unpaced() } else { self.context.after_turn().await };
        footer_of(&context, part).await
    }

    /// The same, but it takes no memory, since a small file comes whole with its footer. It is `None` if no holder lends it.
    pub async fn footer_onto_disk(&self, part: &Part, block: u32) -> Option<Arc<Footer>> {
        let copy = |peer: Arc<Member>| async move {
            self.context.copy_footer(&peer, part, Urgency::CanWait, CacheTier::Disk).await
        };
        if !self.context.has_footer(part) {
            self.copy_metadata(part, block, true, copy).await;
        }
        self.context.peek_footer(part).await
    }

    /// Loads the tombstones of those blocks of a part for which its delete bitmap is not cached, from their holders if they have them.
    pub async fn bitmap(&self, part: &Arc<Part>, blocks: &[u32], is_big: bool) -> Result<()> {
        let pieces = self.context.bitmap_pieces(part, blocks);
        while let Some(&block) = pieces.lacking().first() {
            let pieces = &pieces;
            let copy = |peer: Arc<Member>| async move { pieces.copy(&peer, block).await };
            if !self.copy_metadata(part, block, is_big, copy).await {
                break;
            }
        }
        if !(pieces.lacking().is_empty() && pieces.keep()) {
            let (context, parts) = (self.context.after_turn().await, std::slice::from_ref(part));
            unless_corrupt(context.catch_up(parts, &|_, held| held.has(blocks.iter().copied()), &[]).await)?;
        }
        Ok(())
    }

    /// Returns whether a holder of the block has lent what `copy` asks for.
    async fn copy_metadata<F>(&self, part: &Part, block: u32, is_big: bool, copy: impl Fn(Arc<Member>) -> F) -> bool
    where
        F: Future<Output = Loan>,
    {
        loop {
            let loan = ask_in_turn(self.lenders(part, block, is_big), &copy).await;
            if loan != Loan::Busy || self.began.elapsed() > METADATA_HEAD_START {
                return loan == Loan::Copied;
            }
            sleep(self.loader.random.jitter(PAUSE_AFTER_REFUSAL)).await;
        }
    }

    /// A few other holders, at random. Those that are loading too come first, because they have no queries to slow.
    fn lenders(&self, part: &Part, block: u32, is_big: bool) -> Vec<Arc<Member>> {
        if self.loader.settings.peer_lanes == 0 {
            return Vec::new();
        }
        let on_disk = self.holders.on_disk(part, block).filter(|_| is_big);
        let others = self.all_holders(part, block, is_big).into_iter().chain(on_disk);
        let others = others.filter(|member| member.name != self.loader.node);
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

    pub async fn new_footer(&self, part: &Part, lender: Option<&Member>, extra_time: Duration) -> Result<Arc<Footer>> {
        if let Some(lender) = lender.filter(|_| !self.context.has_footer(part)) {
            patiently(self.began, extra_time, || self.context.copy_footer(lender, part, Urgency::Now, self.tier)).await;
        }
        footer_of(&self.context, part).await
    }

    pub async fn new_run(&self, run: &[HotBlock], lender: Option<&Member>, extra_time: Duration) -> Result<()> {
        let vectors = run.iter().flat_map(|block| &block.vectors).cloned().collect_vec();
        if let Some(lender) = lender
            && patiently(self.began, extra_time, || {
                self.context.copy_vectors(lender, &vectors, Urgency::Now, self.tier)
            })
            .await
        {
            count_blocks("peer", run.len());
            return Ok(());
        }
        self.run_from_store(run).await
    }
}

async fn footer_of(context: &ReadContext, part: &Part) -> Result<Arc<Footer>> {
    Ok(context.footer(part).await?.expect("a file has a footer"))
}

/// Asks one peer after another until one has lent what is wanted, and returns the best outcome.
async fn ask_in_turn<F: Future<Output = Loan>>(peers: Vec<Arc<Member>>, copy: impl Fn(Arc<Member>) -> F) -> Loan {
    let mut best = Loan::Lacking;
    for peer in peers {
        best = best.max(copy(peer).await);
        if best == Loan::Copied {
            break;
        }
    }
    best
}

/// Asks a peer that is itself still fetching, at least once, and again until it has what is wanted or time is up.
///
/// A peer that answers gets `extra_time`. It is most likely waiting for a throttled store, which would only be slower if all
/// of its borrowers asked too.
async fn patiently<F: Future<Output = Loan>>(began: Instant, extra_time: Duration, copy: impl Fn() -> F) -> bool {
    loop {
        let allowed = NEW_FILE_PATIENCE.saturating_sub(began.elapsed()).max(LAST_TRY_TIMEOUT);
        let patience = match timeout(allowed, copy()).await {
            Ok(Loan::Copied) => return true,
            Ok(Loan::Lacking) => NEW_FILE_PATIENCE + extra_time,
            Ok(Loan::Busy) | Err(_) => NEW_FILE_PATIENCE,
        };
        if began.elapsed() > patience {
            return false;
        }
        sleep(NEW_FILE_POLL.max(began.elapsed() / 8)).await;
    }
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

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lender_that_is_still_fetching_is_waited_for_longer_than_one_that_is_silent() {
        let extra_time = 10 * NEW_FILE_PATIENCE;
        let began = Instant::now();
        let slow = || ready(if began.elapsed() < extra_time { Loan::Lacking } else { Loan::Copied });
        assert!(patiently(began, extra_time, slow).await);
        let began = Instant::now();
        assert!(!patiently(began, extra_time, pending).await && began.elapsed() < 2 * NEW_FILE_PATIENCE);
    }
}
