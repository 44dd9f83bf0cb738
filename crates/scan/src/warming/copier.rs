//! Keeps whole files on their owners, for the reads that no heat map can foresee.
//!
//! A look-up may want any page of its table, and where queries range over many small tables, any of them may be next.
//! Neither is worth keeping decoded, but a wait for the store is ten times the rest of such a query. So these files are copied,
//! in this order, for as long as there is room:
//!
//! 1. Those of every small table, once queries have scanned more small tables than the nodes keep in memory.
//! 2. Those of the tables that have had several look-ups miss the cache, the hottest table and its newest file first.
//!
//! The files of a busy table's folds are compacted within minutes. So while they are [young](super::ages) they are kept in memory, if
//! there is room, and only those that grow old move to the disk. A compaction's files last longer, and are written at once. So are
//! all the files of a node that has few new ones, which spares its memory.
//!
//! A job's files are copied as soon as it announces them, and its swap waits a little for the large ones.

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, File, Job, Pool, Table};
use silt_core::{ErrorKind, Extent, JobId, ObjectName, Result};
use silt_host::Reservation;
use silt_store::{ObjectCopies, WriteAllowance};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Loader;
use super::hot::{MAX_SMALL_TABLES, is_big};
use crate::reader::Part;

/// Each lane copies files together up to this many, and up to this many bytes of their pieces.
const FILES_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 32 << 20;
const PIECE_BYTES: u64 = 4 << 20;
const PIECES_AT_ONCE: u64 = 4;
/// A change of the catalog is acted on within this fraction of the interval between top-ups.
const PLANS_PER_TOP_UP: u32 = 8;
/// Planning visits every file, so with many files it is put off until it takes one part in this many of a core.
const PLANNING_SHARE: u32 = 100;
/// While there are copies, the plan is made this often even if the catalog is still, in case the disk has filled.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// A swap waits this long for the copies of its files, unless they are so small that few look-ups would meet them meanwhile.
const SWAP_PATIENCE: Duration = Duration::from_secs(3);
const MIN_AWAITED_BYTES: u64 = 4 << 20;
const SWAP_POLL: Duration = Duration::from_millis(25);
/// Every replica group copies the same files, so a wave of joiners would otherwise take all of the store's bandwidth.
const NODES_AT_FULL_RATE: f64 = 16.0;

/// A file that this node should have a copy of.
struct WantedCopy {
    whole: Extent,
    job: JobId,
}

/// How far the copier has come with the jobs that are waiting to swap.
#[derive(Default)]
pub(super) struct CopyProgress {
    /// Those that had announced their files when the last plan was made.
    planned_jobs: HashSet<JobId>,
    /// The files of theirs that it wants.
    wanted: HashSet<ObjectName>,
}

struct CopyPlan {
    /// The files that may be in memory, and the others. The most deserving come first.
    young: VecDeque<Extent>,
    old: VecDeque<Extent>,
    progress: CopyProgress,
}

/// Young files have a lane of their own, so that they wait neither for a slow disk nor for the first copies of a whole table.
#[derive(Default)]
struct CopyLane {
    queue: VecDeque<Extent>,
    running: usize,
    running_bytes: u64,
}

impl CopyLane {
    fn next(&mut self) -> Option<Extent> {
        self.queue.pop_front_if(|_| self.running < FILES_AT_ONCE && self.running_bytes < BYTES_AT_ONCE)
    }
}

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
            let plan = self.plan_copies(copies, &catalog, wanted);
            Some((plan, (catalogs, least_pause.max(began.elapsed() * PLANNING_SHARE).min(least_pause * 40))))
        });
        let mut plans = plans.boxed();

        let young_writes = WriteAllowance::for_young(self.reader.cache_settings());
        let free_from = [Instant::now(); 2].map(Mutex::new);
        let mut lanes = <[CopyLane; 2]>::default();
        let mut running = FuturesUnordered::new();
        // These are being copied, or are lost from the store.
        let mut passed_over = HashSet::<ObjectName>::new();
        loop {
            tokio::select! {
                Some(CopyPlan { young, old, progress }) = plans.next() => {
                    let names = HashSet::<_>::from_iter(young.iter().chain(&old).map(|whole| &whole.object));
                    copies.retain(|name| names.contains(name));
                    (lanes[0].queue, lanes[1].queue, *self.copy_progress.lock()) = (young, old, progress);
                }
                Some((lane, name, piece_bytes, outcome)) = running.next() => {
                    let lane: &mut CopyLane = &mut lanes[lane as usize];
                    lane.running -= 1;
                    lane.running_bytes -= piece_bytes;
                    if !matches!(outcome, Err(silt_core::Error { kind: ErrorKind::Corrupt, .. })) {
                        passed_over.remove(&name);
                    }
                }
            }
            for ((lane, free_from), is_old) in lanes.iter_mut().zip(&free_from).zip([false, true]) {
                while let Some(whole) = lane.next() {
                    let (name, size_bytes) = (whole.object.clone(), whole.size_bytes());
                    let is_done = if is_old { copies.is_on_disk(&name) } else { copies.contains(&name) };
                    if is_done || !passed_over.insert(name.clone()) {
                        continue;
                    }
                    let is_written = is_old || young_writes.try_take(size_bytes);
                    let most_bytes = if is_written { 0 } else { self.spare_memory_bytes() };
                    let room = copies.reserve_memory(size_bytes, most_bytes);
                    let piece_bytes = size_bytes.min(PIECES_AT_ONCE * PIECE_BYTES);
                    lane.running += 1;
                    lane.running_bytes += piece_bytes;
                    let copy = self.copy(copies, whole, room, free_from);
                    running.push(copy.map(move |outcome| (is_old, name, piece_bytes, outcome)));
                }
            }
            self.reader.borrow_memory_for_copies();
        }
    }

    /// The memory that copies may borrow. A hot block that made way for them would be read back from the disk by every scan.
    fn spare_memory_bytes(&self) -> u64 {
        self.reader.copy_memory_bytes(self.share_bytes.load(Ordering::Relaxed))
    }

    fn plan_copies(&self, copies: &ObjectCopies, catalog: &Catalog, wanted: Vec<WantedCopy>) -> CopyPlan {
        let first_young = self.first_young_job(catalog);
        let is_compaction = |job| catalog.jobs.get(&job).is_some_and(|job| !job.folds_delta);
        let may_be_in_memory =
            |it: &&WantedCopy| it.job >= first_young && !is_compaction(it.job) && !copies.is_on_disk(&it.whole.object);
        // If new files crowded out earlier ones, then once memory was too small, every file would be written before it died.
        let rank = |it: &&WantedCopy| Reverse((copies.is_in_memory(&it.whole.object), it.job));
        let mut left_bytes = self.spare_memory_bytes();
        let fitting = wanted.iter().filter(may_be_in_memory).sorted_by_cached_key(rank).filter(|it| {
            let fits = it.whole.size_bytes() <= left_bytes;
            left_bytes -= if fits { it.whole.size_bytes() } else { 0 };
            fits
        });
        let fitting: HashSet<_> = fitting.map(|it| it.whole.object.clone()).collect();

        let planned_jobs: HashSet<_> = catalog.jobs.values().filter(|it| it.output.is_some()).map(|it| it.id).collect();
        let awaited = wanted.iter().filter(|it| planned_jobs.contains(&it.job)).map(|it| it.whole.object.clone());
        let progress = CopyProgress { wanted: awaited.collect(), planned_jobs };
        let (young, old) = wanted.into_iter().map(|it| it.whole).partition(|whole| fitting.contains(&whole.object));
        CopyPlan { young, old, progress }
    }

    /// Returns once this node has the copies that it wants of a job's files, or has had time enough since the job `announced` them.
    pub(super) async fn await_copies(&self, job: &Job, files: &[Arc<File>], announced: Instant) {
        let Some(copies) = self.reader.copies().filter(|_| self.reader.expects_copies_of(job.tablet)) else { return };
        let large = files.iter().filter(|file| file.size_bytes() >= MIN_AWAITED_BYTES);
        let names = large.filter_map(|file| Some(&file.footer.as_ref()?.object)).collect_vec();
        let is_settled = |name: &&ObjectName| {
            let progress = self.copy_progress.lock();
            copies.contains(name) || progress.planned_jobs.contains(&job.id) && !progress.wanted.contains(name)
        };
        while !names.iter().all(is_settled) && announced.elapsed() < SWAP_PATIENCE {
            sleep(SWAP_POLL).await;
        }
    }

    /// Copies a file into this `room` in memory, or else onto the disk. `free_from` is when the next piece may be asked for, if
    /// copying is to keep to its rate.
    async fn copy(
        &self,
        copies: &ObjectCopies,
        whole: Extent,
        room: Option<Reservation>,
        free_from: &Mutex<Instant>,
    ) -> Result<()> {
        let store = &self.reader.paced_store();
        let nodes = self.reader.pool(&self.reader.latest_catalog()).members().count();
        let bytes_per_second = copying_rate(self.settings.max_copied_bytes_per_second, nodes);
        let read = |start: u64| {
            let piece = Extent { object: whole.object.clone(), bytes: start..whole.bytes.end.min(start + PIECE_BYTES) };
            let seconds = piece.size_bytes() as f64 / bytes_per_second;
            let mut free_from = free_from.lock();
            let turn = Instant::now().max(*free_from);
            *free_from = turn + Duration::from_secs_f64(seconds);
            let store = store.clone();
            // A piece that nobody polled, while the one before it waits for the disk, would keep its turn at the store.
            let fetch = AbortOnDropHandle::new(tokio::spawn(async move {
                sleep_until(turn).await;
                store.get_extent(&piece).await
            }));
            fetch.map(|piece| piece.map_err(silt_core::Error::internal)?)
        };
        let starts = stream::iter(whole.bytes.clone().step_by(PIECE_BYTES as usize));
        let (name, pieces) = (whole.object.clone(), starts.map(read).buffered(PIECES_AT_ONCE as usize));
        let outcome = match room {
            Some(room) => copies.insert_in_memory(name, room, pieces).await,
            None if copies.is_in_memory(&name) => copies.move_to_disk(name).await,
            None => copies.insert(name, whole.size_bytes(), pieces).await,
        };
        if let Err(error) = &outcome {
            tracing::debug!(%error, "could not copy a file");
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        outcome
    }
}

fn copying_rate(max_bytes_per_second: u64, nodes: usize) -> f64 {
    max_bytes_per_second.max(1) as f64 * (NODES_AT_FULL_RATE / nodes as f64).min(1.0)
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

/// The most deserving come first.
fn wanted_objects(
    catalog: &Catalog,
    tables: &[&Arc<Table>],
    is_own: impl Fn(&Part) -> bool,
    capacity_bytes: u64,
) -> Vec<WantedCopy> {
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
            let whole = Extent { object: footer.object.clone(), bytes: 0..file.size_bytes() };
            wanted.push(WantedCopy { whole, job: file.id.job });
        }
    }
    wanted
}
