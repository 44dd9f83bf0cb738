//! Keeps whole files on their owners' disks, for the reads that no heat map can foresee.
//!
//! A look-up may want any page of its table, and where queries range over many small tables, any of them may be next.
//! Neither is worth memory, but a wait for the store is ten times the rest of such a query. So these files are copied,
//! in this order, for as long as there is room:
//!
//! 1. Those of every small table, once queries have scanned more small tables than the nodes keep in memory.
//! 2. Those of the tables that have had several look-ups miss the cache, the hottest table and its newest file first.
//!
//! Nothing waits for a copy. A job's files are copied as soon as it announces them, which is usually before the swap.

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Pool, Table};
use silt_core::{ErrorKind, Extent, ObjectName, Result};
use silt_store::ObjectCopies;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Loader;
use super::hot::{MAX_SMALL_TABLES, is_big};
use crate::reader::Part;

/// Files are copied together up to this many, and up to this many bytes of their pieces.
const FILES_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 32 << 20;
const PIECE_BYTES: u64 = 4 << 20;
/// A change of the catalog is acted on within this fraction of the interval between top-ups.
const PLANS_PER_TOP_UP: u32 = 8;
/// Planning visits every file, so with many files it is put off until it takes one part in this many of a core.
const PLANNING_SHARE: u32 = 100;
/// While there are copies, the plan is made this often even if the catalog is still, in case the disk has filled.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

impl Loader {
    /// Keeps this node's copies up to date, until the future is dropped. `owner_under` makes a test of whether this node
    /// owns the first block of a part, under a catalog.
    pub async fn keep_copies<T: Fn(&Part) -> bool>(&self, owner_under: impl Fn(&Catalog) -> T + Sync) -> Infallible {
        let Some(copies) = self.reader.copies() else { return std::future::pending().await };
        let least_pause = self.settings.top_up_interval / PLANS_PER_TOP_UP;
        let owner_under = &owner_under;
        let plans = stream::unfold((self.reader.watch_catalog(), least_pause), |(mut catalogs, pause)| async move {
            sleep(pause).await;
            timeout(RECHECK_INTERVAL, catalogs.changed()).await.ok();
            let catalog = catalogs.borrow_and_update().clone();
            let tables = copied_tables(self.reader.pool(&catalog));
            let capacity_bytes = if tables.is_empty() { 0 } else { copies.capacity_bytes().await };
            let began = Instant::now();
            self.reader.expect_copies_of(tables.iter().flat_map(|it| catalog.tablets_of(it)).map(|it| it.id).collect());
            let wanted = wanted_objects(&catalog, &tables, owner_under(&catalog), capacity_bytes);
            Some((wanted, (catalogs, least_pause.max(began.elapsed() * PLANNING_SHARE).min(least_pause * 40))))
        });
        let mut plans = plans.boxed();

        let free_from = Mutex::new(Instant::now());
        let mut queue = VecDeque::new();
        let mut running = FuturesUnordered::new();
        let mut running_bytes = 0;
        // These are being copied, or are lost from the store.
        let mut passed_over = HashSet::<ObjectName>::new();
        loop {
            tokio::select! {
                Some(wanted) = plans.next() => {
                    let names = HashSet::<_>::from_iter(wanted.iter().map(|whole| &whole.object));
                    copies.retain(|name| names.contains(name));
                    queue = VecDeque::from(wanted);
                }
                Some((name, piece_bytes, outcome)) = running.next() => {
                    running_bytes -= piece_bytes;
                    if !matches!(outcome, Err(silt_core::Error { kind: ErrorKind::Corrupt, .. })) {
                        passed_over.remove(&name);
                    }
                }
            }
            while running.len() < FILES_AT_ONCE
                && running_bytes < BYTES_AT_ONCE
                && let Some(whole) = queue.pop_front()
            {
                let name = whole.object.clone();
                if !copies.contains(&name) && passed_over.insert(name.clone()) {
                    let piece_bytes = whole.size_bytes().min(PIECE_BYTES);
                    running_bytes += piece_bytes;
                    running.push(self.copy(copies, whole, &free_from).map(move |outcome| (name, piece_bytes, outcome)));
                }
            }
        }
    }

    /// `free_from` is when the next piece may be asked for, if copying is to keep to its rate.
    async fn copy(&self, copies: &ObjectCopies, whole: Extent, free_from: &Mutex<Instant>) -> Result<()> {
        let store = &self.reader.paced_store();
        let read = |start: u64| {
            let piece = Extent { object: whole.object.clone(), bytes: start..whole.bytes.end.min(start + PIECE_BYTES) };
            let seconds = piece.size_bytes() as f64 / self.settings.max_copied_bytes_per_second.max(1) as f64;
            let mut free_from = free_from.lock();
            let turn = Instant::now().max(*free_from);
            *free_from = turn + Duration::from_secs_f64(seconds);
            async move {
                sleep_until(turn).await;
                store.get_extent(&piece).await
            }
        };
        let pieces = stream::iter(whole.bytes.clone().step_by(PIECE_BYTES as usize)).then(read);
        let outcome = copies.insert(whole.object.clone(), whole.size_bytes(), pieces).await;
        if let Err(error) = &outcome {
            tracing::debug!(%error, "could not copy a file");
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        outcome
    }
}

/// The tables whose files are worth copying, the most deserving first.
fn copied_tables(Pool { catalog, heat, .. }: Pool<'_>) -> Vec<&Arc<Table>> {
    let heated = || heat.tables.iter().filter_map(|(id, heat)| Some((catalog.tables.get(id)?, heat)));
    let mut scanned = heated().filter(|(table, heat)| heat.total() > 0 && !is_big(catalog, table));
    let small = scanned.nth(MAX_SMALL_TABLES).into_iter().flat_map(|_| catalog.tables.values());
    let looked_up = heated().filter(|(_, heat)| heat.has_many_lookups()).sorted_by_key(|it| Reverse(it.1.lookups));
    let tables = small.filter(|table| !is_big(catalog, table)).chain(looked_up.map(|(table, _)| table));
    tables.unique_by(|table| table.id).collect()
}

/// The whole of each object that this node should have a copy of, the most deserving first.
fn wanted_objects(
    catalog: &Catalog,
    tables: &[&Arc<Table>],
    is_own: impl Fn(&Part) -> bool,
    capacity_bytes: u64,
) -> Vec<Extent> {
    let outputs = catalog.jobs.values().filter_map(|job| Some((job.tablet, job.output.as_ref()?))).into_group_map();
    let mut wanted = Vec::new();
    let mut total_bytes = 0;
    for table in tables {
        let files = catalog.tablets_of(table).flat_map(|tablet| {
            let announced = outputs.get(&tablet.id).into_iter().flatten().flat_map(|output| &output.files);
            tablet.files.values().chain(announced).map(|file| (tablet.id, file))
        });
        for (tablet, file) in files.sorted_by_key(|(_, file)| Reverse(file.id)) {
            let is_own = Part::of_file(tablet, file, 0).is_some_and(|part| is_own(&part));
            let Some(footer) = file.footer.as_ref().filter(|_| is_own) else { continue };
            total_bytes += file.size_bytes();
            if total_bytes > capacity_bytes {
                return wanted;
            }
            wanted.push(Extent { object: footer.object.clone(), bytes: 0..file.size_bytes() });
        }
    }
    wanted
}
