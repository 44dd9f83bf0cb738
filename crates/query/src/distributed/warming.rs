//! Fetching rows before a query needs them, on the node that they route to.
//!
//! There are three occasions: a job announces files that are about to be swapped in, this node joins, or another
//! leaves it a share. Only the columns that were scanned lately are fetched. Nothing depends on it, so what fails or
//! does not fit is left for a query to fetch. A job does wait to hear that we are warm, so that its swap cannot make a
//! warm query depend on the store.

use std::collections::{BTreeMap, BTreeSet};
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
use super::routing::Fleet;

const PEERS_ASKED: usize = 3;
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A share that takes longer than this is finished by the queries.
const LONGEST_WARM_UP: Duration = Duration::from_secs(30);
const MAX_OCCASIONS_AT_ONCE: usize = 32;
const PARTS_AT_ONCE: usize = 16;
const BLOCKS_AT_ONCE: usize = 8;

/// Bounds the blocks that are on their way, however many occasions overlap, as they do when many nodes leave.
pub(super) struct Turns {
    for_shares: Semaphore,
    /// Apart, because a job waits for these.
    for_new_files: Semaphore,
}

impl Default for Turns {
    fn default() -> Self {
        Self { for_shares: Semaphore::new(4), for_new_files: Semaphore::new(8) }
    }
}

/// Asks a node what it has scanned lately.
#[derive(Serialize, Deserialize)]
pub struct ScannedLately;

impl Request for ScannedLately {
    const METHOD: &'static str = "query.scanned_lately";
    type Reply = Vec<TableUse>;
}

/// The blocks that route to this node under `now`, and did not under `before`.
struct Gain<'a> {
    now: Fleet,
    before: Fleet,
    turns: &'a Semaphore,
}

impl Distribution {
    /// Fetches this node's share of what its peers have been scanning. Call it before reporting `Up`.
    pub async fn warm_up(&self) {
        let node = &self.0;
        let peers = Fleet::up_in(&node.reader.latest_catalog()).filter(|peer| peer.name != node.me.name).collect_vec();
        let ask =
            peers.iter().take(PEERS_ASKED).map(|peer| node.host.rpc.call(&peer.rpc, &ScannedLately, PEER_TIMEOUT));
        for used in join_all(ask.collect_vec()).await.into_iter().flatten().flatten() {
            node.reader.usage().record(used.table, used.columns.into_iter(), used.is_spread);
        }
        self.warm_tables(Fleet::new(peers.into_iter().chain([node.me.clone()])), Fleet::new([])).await;
    }

    /// Follows the catalog until it is dropped.
    pub async fn keep_warm(&self) -> Infallible {
        let mut catalogs = self.0.reader.watch_catalog();
        let mut before = catalogs.borrow_and_update().clone();
        let mut occasions = FuturesUnordered::new();
        loop {
            tokio::select! {
                Ok(()) = catalogs.changed() => {
                    let now = catalogs.borrow_and_update().clone();
                    let room = MAX_OCCASIONS_AT_ONCE - occasions.len();
                    occasions.extend(self.occasions(&before, &now).into_iter().take(room));
                    before = now;
                }
                Some(()) = occasions.next() => {}
                else => std::future::pending().await,
            }
        }
    }

    fn occasions(&self, before: &Catalog, now: &Arc<Catalog>) -> Vec<BoxFuture<'_, ()>> {
        let mut occasions = Vec::new();
        let up = |catalog| Fleet::new(Fleet::up_in(catalog));
        if !before.members.ptr_eq(&now.members) {
            self.forget_strangers(now);
            let names = |catalog| Fleet::up_in(catalog).map(|member| member.name.clone()).collect::<BTreeSet<_>>();
            if !names(before).is_subset(&names(now)) {
                occasions.push(self.warm_tables(up(now), up(before)).boxed());
            }
        }
        for (tablet, files) in new_files(before, now).into_values() {
            let table = now.tablets.get(&tablet).map(|tablet| tablet.table);
            let Some(used) = table.and_then(|table| self.0.reader.usage().of(table)) else { continue };
            let parts = files.iter().filter_map(|file| Part::of_file(tablet, file, 0).map(Arc::new)).collect_vec();
            let (gain, now) = (self.new_files_in(now), now.clone());
            let reading = self.0.reader.prefetch_context(now.horizon);
            occasions.push(async move { note(self.warm(&reading, &now, &used, parts, &gain).await) }.boxed());
        }
        occasions
    }

    /// For a job that is waiting to swap. What [`Self::keep_warm`] is already fetching is not fetched twice.
    pub(super) async fn warm_output(self, WarmOutput { job, output }: WarmOutput) -> Result<()> {
        let (reader, catalog) = (&self.0.reader, self.0.reader.latest_catalog());
        let Some(tablet) = catalog.tablets.get(&job.tablet) else { return Ok(()) };
        let Some(used) = reader.usage().of(tablet.table) else { return Ok(()) };
        let reading = reader.prefetch_context(job.begun);
        let new = output.files.iter().filter_map(|file| Part::of_file(tablet.id, file, 0).map(Arc::new)).collect();
        let gain = self.new_files_in(&catalog);
        // These tombstones are about to leave the delta, and would then have to come from the store.
        let published = output.bitmaps.iter().filter(|(file, _)| reader.has_read(PartId::File(*file)));
        let published =
            published.filter_map(|(id, bitmap)| Part::of_file(tablet.id, tablet.files.get(id)?, bitmap.dead));
        let published = published.map(Arc::new).collect_vec();
        tokio::try_join!(self.warm(&reading, &catalog, &used, new, &gain), reading.tombstones(&published)).map(drop)
    }

    fn new_files_in(&self, catalog: &Catalog) -> Gain<'_> {
        Gain { now: Fleet::new(Fleet::up_in(catalog)), before: Fleet::new([]), turns: &self.0.warming.for_new_files }
    }

    async fn warm_tables(&self, now: Fleet, before: Fleet) {
        let (reader, gain) = (&self.0.reader, Gain { now, before, turns: &self.0.warming.for_shares });
        let warm_all = async {
            let snapshot = reader.snapshot().await?;
            let reading = reader.prefetch_context(snapshot.lsn());
            // Small tables are many, and are a request or two each. They can wait for their queries.
            for used in reader.usage().lately().iter().filter(|used| used.is_spread) {
                let Ok(table) = snapshot.table(used.table) else { continue };
                let view = reader.describe(&snapshot, table, &[]).await?;
                let parts =
                    view.parts().filter_map(|part| part.to_part().map(Arc::new)).sorted_by_key(|part| age(part.id));
                self.warm(&reading, snapshot.catalog(), used, parts.collect(), &gain).await?;
            }
            Ok(())
        };
        note(tokio::time::timeout(LONGEST_WARM_UP, warm_all).await.unwrap_or(Ok(())));
    }

    async fn warm(
        &self,
        reading: &ReadContext,
        catalog: &Catalog,
        used: &TableUse,
        parts: Vec<Arc<Part>>,
        gain: &Gain<'_>,
    ) -> Result<()> {
        let (me, Some(table)) = (&self.0.me.name, catalog.tables.get(&used.table)) else { return Ok(()) };
        let columns = &used.columns.iter().filter_map(|&id| table.schema.column(id).cloned()).collect_vec();
        // Past this, it would push out what it has just fetched.
        let has_room = || reading.bytes_fetched() < self.0.reader.cache_bytes() / 4;
        let warm_part = |part: Arc<Part>| async move {
            let is_gained = |&block: &u32| {
                !used.is_spread || gain.now.routes_to(&part, block, me) && !gain.before.routes_to(&part, block, me)
            };
            let blocks = (0..part.rows.div_ceil(BLOCK_ROWS)).filter(is_gained).collect_vec();
            if blocks.is_empty() || !has_room() {
                return Ok(());
            }
            reading.touch(std::iter::once(&*part));
            let (footer, _) = tokio::try_join!(reading.footer(&part), reading.tombstones(std::slice::from_ref(&part)))?;
            let id = |&block: &u32| BlockId {
                part: part.clone(),
                block,
                rows: part.block_rows(block),
                footer: footer.clone(),
            };
            for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
                let _turn = gain.turns.acquire().await;
                if has_room() {
                    reading.vectors(&blocks.iter().map(id).collect_vec(), columns).await?;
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

/// Recent rows are the likeliest to be asked for.
fn age(part: PartId) -> u64 {
    match part {
        PartId::Chunk(_) => 0,
        PartId::File(file) => u64::MAX - file.job.0,
    }
}

fn note(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::debug!(%error, "left some rows cold");
    }
}
