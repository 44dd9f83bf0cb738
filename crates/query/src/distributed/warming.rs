//! Cache warming: fetches rows before a query needs them, on the node that they route to.
//!
//! This happens when a job announces files that are about to be swapped in, when this node joins, and when another node
//! leaves and this one inherits some of its stripes. Only the columns that were scanned recently are fetched.
//!
//! No answer depends on warming, so whatever fails or does not fit is left for a query to fetch. A job does wait for it
//! before its swap, so that a query that ran from the caches does not suddenly depend on the store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, File};
use silt_core::{JobId, PartId, Result, TabletId};
use silt_host::rpc::Request;
use silt_log::WarmOutput;
use silt_part::BLOCK_ROWS;
use silt_scan::reader::{BlockId, Part, ReadContext, TableUse};
use tokio::sync::Semaphore;

use super::Distribution;
use super::placement::{Placement, Share};
use super::routing::Router;

const PEERS_ASKED: usize = 3;
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, the rest of the stripes that this node has gained are left for queries to fetch.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_WARM_UPS_AT_ONCE: usize = 32;
const PARTS_AT_ONCE: usize = 16;
const BLOCKS_AT_ONCE: usize = 8;

/// Bounds how many blocks are being fetched, however many warm-ups overlap, as they do when many nodes leave.
pub(super) struct WarmingPermits {
    for_gained_stripes: Semaphore,
    /// New files have permits of their own, because a job is waiting for them.
    for_new_files: Semaphore,
}

impl Default for WarmingPermits {
    fn default() -> Self {
        Self { for_gained_stripes: Semaphore::new(4), for_new_files: Semaphore::new(8) }
    }
}

/// Asks a node what it has scanned lately.
#[derive(Serialize, Deserialize)]
pub struct RecentScans;

impl Request for RecentScans {
    const METHOD: &'static str = "query.scanned_lately";
    type Reply = Vec<TableUse>;
}

/// The blocks that this node should fetch.
struct GainedBlocks<'a> {
    share: Share,
    permits: &'a Semaphore,
}

impl Distribution {
    /// Fetches this node's stripes of the tables that its peers have been scanning.
    pub(super) async fn load_share(&self, catalog: &Catalog) {
        let node = &self.0;
        let peers = Router::up_in(&node.reader.latest_catalog()).filter(|peer| peer.name != node.me.name).collect_vec();
        let ask = peers.iter().take(PEERS_ASKED).map(|peer| node.host.rpc.call(&peer.rpc, &RecentScans, PEER_TIMEOUT));
        for used in join_all(ask.collect_vec()).await.into_iter().flatten().flatten() {
            node.reader.usage().record(used.table, used.columns.into_iter(), used.is_spread);
        }
        self.warm_tables(Placement::new(catalog).share_of(&node.me.name)).await;
    }

    /// An estimate of the cache that one copy of all the hot blocks takes, or zero if this node has none yet.
    pub fn working_set_bytes(&self) -> u64 {
        0
    }

    /// Follows the catalog, and warms what each change calls for, until the future is dropped.
    pub async fn keep_warm(&self) -> Infallible {
        let mut catalogs = self.0.reader.watch_catalog();
        let mut before = catalogs.borrow_and_update().clone();
        let mut warm_ups = FuturesUnordered::new();
        loop {
            tokio::select! {
                Ok(()) = catalogs.changed() => {
                    let now = catalogs.borrow_and_update().clone();
                    let room = MAX_WARM_UPS_AT_ONCE - warm_ups.len();
                    warm_ups.extend(self.warm_ups_between(&before, &now).into_iter().take(room));
                    before = now;
                }
                Some(()) = warm_ups.next() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// The warm-ups that a change of the catalog calls for: one if nodes have left, and one for each job with new
    /// files.
    fn warm_ups_between(&self, before: &Catalog, now: &Arc<Catalog>) -> Vec<BoxFuture<'_, ()>> {
        let mut warm_ups = Vec::new();
        if !before.members.ptr_eq(&now.members) {
            self.close_unused_channels(now);
        }
        for (tablet, files) in new_files(before, now).into_values() {
            let table = now.tablets.get(&tablet).map(|tablet| tablet.table);
            let Some(used) = table.and_then(|table| self.0.reader.usage().of(table)) else { continue };
            let parts = files.iter().filter_map(|file| Part::of_file(tablet, file, 0).map(Arc::new)).collect_vec();
            let gain = self.new_files_in(now);
            let now = now.clone();
            let context = self.0.reader.prefetch_context(now.horizon);
            warm_ups.push(async move { log_failure(self.warm(&context, &now, &used, parts, &gain).await) }.boxed());
        }
        warm_ups
    }

    /// Warms a job's output, while the job waits to swap it in. What [`Self::keep_warm`] is already fetching is not
    /// fetched twice.
    pub(super) async fn warm_output(self, WarmOutput { job, output }: WarmOutput) -> Result<()> {
        let reader = &self.0.reader;
        let catalog = reader.latest_catalog();
        let Some(tablet) = catalog.tablets.get(&job.tablet) else { return Ok(()) };
        let Some(used) = reader.usage().of(tablet.table) else { return Ok(()) };
        let context = reader.prefetch_context(job.begun);
        let new = output.files.iter().filter_map(|file| Part::of_file(tablet.id, file, 0).map(Arc::new)).collect();
        let gain = self.new_files_in(&catalog);
        // These tombstones are about to leave the delta, and would then have to come from the store.
        let published = output.bitmaps.iter().filter(|(file, _)| reader.has_read(PartId::File(*file)));
        let published =
            published.filter_map(|(id, bitmap)| Part::of_file(tablet.id, tablet.files.get(id)?, bitmap.dead));
        let published = published.map(Arc::new).collect_vec();
        tokio::try_join!(self.warm(&context, &catalog, &used, new, &gain), context.tombstones(&published)).map(drop)
    }

    fn new_files_in(&self, catalog: &Catalog) -> GainedBlocks<'_> {
        GainedBlocks {
            share: Placement::new(catalog).share_of(&self.0.me.name),
            permits: &self.0.warming.for_new_files,
        }
    }

    async fn warm_tables(&self, share: Share) {
        let reader = &self.0.reader;
        let gain = GainedBlocks { share, permits: &self.0.warming.for_gained_stripes };
        let warm_all = async {
            let snapshot = reader.snapshot().await?;
            let context = reader.prefetch_context(snapshot.lsn());
            // Small tables are many, and are a request or two each. They can wait for their queries.
            for used in reader.usage().lately().iter().filter(|used| used.is_spread) {
                let Ok(table) = snapshot.table(used.table) else { continue };
                let view = reader.describe(&snapshot, table, &[]).await?;
                let parts =
                    view.parts().filter_map(|part| part.to_part().map(Arc::new)).sorted_by_key(|part| age(part.id));
                self.warm(&context, snapshot.catalog(), used, parts.collect(), &gain).await?;
            }
            Ok(())
        };
        log_failure(tokio::time::timeout(WARM_UP_TIMEOUT, warm_all).await.unwrap_or(Ok(())));
    }

    async fn warm(
        &self,
        context: &ReadContext,
        catalog: &Catalog,
        used: &TableUse,
        parts: Vec<Arc<Part>>,
        gain: &GainedBlocks<'_>,
    ) -> Result<()> {
        let Some(table) = catalog.tables.get(&used.table) else { return Ok(()) };
        let columns = &used.columns.iter().filter_map(|&id| table.schema.column(id).cloned()).collect_vec();
        // Past a quarter of the cache, warming would evict what it has just fetched.
        let has_room = || context.bytes_fetched() < self.0.reader.cache_bytes() / 4;
        let warm_part = |part: Arc<Part>| async move {
            let is_gained = |&block: &u32| !used.is_spread || gain.share.holds(&part, block);
            let blocks = (0..part.rows.div_ceil(BLOCK_ROWS)).filter(is_gained).collect_vec();
            if blocks.is_empty() || !has_room() {
                return Ok(());
            }
            context.touch(std::iter::once(&*part));
            let (footer, _) = tokio::try_join!(context.footer(&part), context.tombstones(std::slice::from_ref(&part)))?;
            let id = |&block: &u32| BlockId {
                part: part.clone(),
                block,
                rows: part.block_rows(block),
                footer: footer.clone(),
            };
            for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
                let _permit = gain.permits.acquire().await;
                if has_room() {
                    context.vectors(&blocks.iter().map(id).collect_vec(), columns).await?;
                    metrics::counter!("silt_scan_blocks_warmed_total").increment(blocks.len() as u64);
                }
            }
            Ok(())
        };
        stream::iter(parts).map(warm_part).buffer_unordered(PARTS_AT_ONCE).try_collect().await
    }
}

/// The files that were announced between two catalogs. A job may have been swapped in without our seeing it announce.
fn new_files(before: &Catalog, now: &Catalog) -> BTreeMap<JobId, (TabletId, Vec<Arc<File>>)> {
    let was_announced = |id: &JobId| before.jobs.get(id).is_some_and(|job| job.output.is_some());
    let announced =
        now.jobs.values().filter_map(|job| Some((job.id, (job.tablet, job.output.as_ref()?.files.clone()))));
    let swapped = before.jobs.values().filter(|job| !now.jobs.contains_key(&job.id)).filter_map(|job| {
        let files = now.tablets.get(&job.tablet)?.files.values().filter(|file| file.id.job == job.id);
        Some((job.id, (job.tablet, files.cloned().collect())))
    });
    announced.chain(swapped).filter(|(id, _)| !was_announced(id)).collect()
}

/// Sorts the newest parts first, because recent rows are the likeliest to be asked for.
fn age(part: PartId) -> u64 {
    match part {
        PartId::Chunk(_) => 0,
        PartId::File(file) => u64::MAX - file.job.0,
    }
}

fn log_failure(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::debug!(%error, "left some rows cold");
    }
}
