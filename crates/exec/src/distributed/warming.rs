//! Says when this node warms its cache, and under which rosters. [`silt_scan::warming`] does the loading.
//!
//! | when | what is loaded |
//! |---|---|
//! | The rosters give it a new share. | All of that share, before any of its work moves here. |
//! | A job announces its output. | Its blocks of the new files, while the job waits to swap them in. |
//! | Every few seconds, while the cluster has queries. | What its share has gained, so that a standby stays warm. |
//! | As often, if no other node has its blocks in memory. | The blocks of which it is the second holder, onto its disk. |
//! | Nodes are leaving, and only one copy will stay in memory. | The same under the next roster, before they go. |
//! | The catalog changes. | Copies of its new files, if they are of tables that call for them. |

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, File, Job, Member, MemberState, Pool, Roster};
use silt_core::{JobId, NodeName, PartId, Result};
use silt_host::memory::ElasticCache;
use silt_host::{Flight, WeakFlight};
use silt_log::WarmOutput;
use silt_scan::reader::{OwnBlocks, Part, ReadPriority};
use silt_scan::warming::{Holders, Loader, WhenFull, own_blocks};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Distribution;
use super::placement::Share;
use super::routing::Owners;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const MAX_JOBS_AT_ONCE: usize = 32;
const TOP_UPS_PER_FULL_ONE: u64 = 5;
/// A cache that gains this much memory in this time is filling. A slower load is not worth waiting for.
const FILLING_BYTES: u64 = 100 << 20;
const FILLING_WINDOW: Duration = Duration::from_secs(5);

pub(super) struct Warming {
    loader: Loader,
    /// How many loads of a new share are running. A top-up gives way to them, since it would fetch the same blocks.
    share_loads: watch::Sender<usize>,
    /// The jobs whose files are being loaded. A node hears of a job both from the catalog and from its runner.
    jobs: Mutex<HashMap<JobId, WeakFlight<()>>>,
    /// See [`silt_log::CacheReport::is_filling`].
    pub is_filling: AtomicBool,
}

impl Warming {
    pub fn new(loader: Loader) -> Self {
        Self { loader, share_loads: watch::Sender::new(0), jobs: Mutex::default(), is_filling: AtomicBool::new(false) }
    }

    /// Returns when a load has had its time: at the deadline, or once the cache has stopped filling if that is later. The hottest blocks
    /// come first, so they are then in, however large the node is.
    pub async fn until_overdue(&self, deadline: Instant, cache: Box<dyn ElasticCache>) {
        loop {
            let (before_bytes, next) = (cache.used_bytes(), Instant::now() + FILLING_WINDOW);
            if deadline < next && !self.is_filling.load(Ordering::Relaxed) {
                return sleep_until(deadline).await;
            }
            sleep_until(next).await;
            self.is_filling.store(cache.used_bytes() >= before_bytes + FILLING_BYTES, Ordering::Relaxed);
        }
    }
}

/// Counts in [`Warming::share_loads`] for as long as it lives.
struct ShareLoad<'a>(&'a watch::Sender<usize>);

impl<'a> ShareLoad<'a> {
    fn begin(count: &'a watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count)
    }
}

impl Drop for ShareLoad<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

/// The holders of each block under every roster of one pool, both serving and next.
struct RosterHolders {
    version: u64,
    share: Share,
    /// Each roster, and how many of its nodes hold each block.
    rosters: Vec<(Owners, usize)>,
    /// The roster whose second copies are kept on disk, if it has the only copy in memory.
    only_copy: Option<Owners>,
    running: BTreeMap<NodeName, Arc<Member>>,
}

impl RosterHolders {
    fn new(pool: Pool<'_>, node: &NodeName) -> Self {
        let rosters = pool.rosters.groups.iter().flat_map(|group| [&group.serving, group.latest()]).dedup();
        let running = pool.members().filter(|member| member.state != MemberState::Down);
        Self {
            only_copy: only_copy(pool.rosters.groups.iter().map(|group| &group.serving), pool.catalog),
            version: pool.rosters.version,
            share: Share::of(node, pool),
            rosters: rosters
                .map(|it| (Owners::new(it, pool.catalog), 1 + usize::from(it.has_second_holders)))
                .collect(),
            running: running.map(|member| (member.name.clone(), member.clone())).collect(),
        }
    }
}

/// The one of these rosters that has nodes, if it keeps each block in memory only once.
fn only_copy<'a>(rosters: impl Iterator<Item = &'a Roster>, catalog: &Catalog) -> Option<Owners> {
    let roster = rosters.filter(|roster| !roster.nodes.is_empty()).exactly_one().ok()?;
    (!roster.has_second_holders).then(|| Owners::new(roster, catalog))
}

/// Whether a node is waiting to leave, and the rosters that will do without it have been planned.
pub(super) fn is_shrinking(pool: Pool<'_>) -> bool {
    let stays = |node| pool.rosters.groups.iter().any(|group| group.latest().has(node));
    pool.members().any(|it| it.state == MemberState::Draining && pool.rosters.serves(&it.name) && !stays(&it.name))
}

impl Holders for RosterHolders {
    fn version(&self) -> u64 {
        self.version
    }

    fn includes_this_node(&self, part: &Part, block: u32) -> bool {
        self.share.holds(part, block)
    }

    fn of(&self, part: &Part, block: u32) -> Vec<Arc<Member>> {
        let names = self.rosters.iter().flat_map(|(owners, copies)| owners.holders(part, block).take(*copies));
        names.unique().filter_map(|name| self.running.get(name).cloned()).collect()
    }

    fn on_disk(&self, part: &Part, block: u32) -> Option<Arc<Member>> {
        self.running.get(self.only_copy.as_ref()?.holders(part, block).nth(1)?).cloned()
    }

    fn everyone(&self) -> Vec<Arc<Member>> {
        self.running.values().cloned().collect()
    }
}

impl Distribution {
    /// Loads the hot blocks that this node should hold under `catalog`. It returns once they are cached, or the cache is
    /// full, and retries until then. The future may be dropped at any time, and a later call fetches only what is missing.
    pub(super) async fn load_share(&self, catalog: &Catalog) {
        let Warming { loader, share_loads, .. } = &self.0.warming;
        let _load = ShareLoad::begin(share_loads);
        let holders = RosterHolders::new(self.pool(catalog), &self.0.me.name);
        let began = Instant::now();
        let load = async || {
            // The second pass finds the files that were swapped in during the first. Chunks go last, since they live for
            // only seconds.
            loader.load_files(&holders, WhenFull::EvictOthers, began).await?;
            loader.load_files(&holders, WhenFull::Stop, began).await?;
            loader.load_changes(&holders).await
        };
        while let Err(error) = load().await {
            tracing::debug!(%error, "loading this node's share again");
            sleep(self.0.host.random.jitter(RETRY_PAUSE)).await;
        }
    }

    /// Loads the second copies that this node is to keep on its disk once the next rosters serve. It returns when it has nearly all
    /// that fit, or when a pass gains nothing: the disk may be full, or folds may replace files as fast as they are loaded.
    pub(super) async fn load_next_disk_standby(&self, catalog: &Catalog) {
        let (pool, loader) = (self.pool(catalog), &self.0.warming.loader);
        let next = only_copy(pool.rosters.groups.iter().map(|group| group.latest()), catalog);
        let Some(next) = next.filter(|owners| owners.len() > 1 && owners.has(&self.0.me.name)) else { return };
        let holders = RosterHolders { only_copy: Some(next), ..RosterHolders::new(pool, &self.0.me.name) };
        let load = async {
            let mut held_before = None;
            loop {
                let found = loader.load_next_disk_standby(&holders).await?;
                if found.missing_bytes <= found.held_bytes / 16 || held_before >= Some(found.held_bytes) {
                    self.0.fleet.note_disk_standby(found.is_mostly_loaded());
                    return loader.load_changes_of_big_tables(&holders).await;
                }
                held_before = Some(found.held_bytes);
                sleep(RETRY_PAUSE).await;
            }
        };
        log_failure(load.await);
    }

    /// An estimate of the cache that one copy of all the hot blocks takes, or zero if this node has none yet.
    pub fn working_set_bytes(&self) -> u64 {
        self.0.warming.loader.working_set_bytes()
    }

    /// Keeps this node's share warm, and publishes the heat of its queries, until the future is dropped.
    pub fn keep_warm(&self) -> BoxFuture<'_, Infallible> {
        Box::pin(async move {
            tokio::select! {
                never = self.0.reader.keep_following() => never,
                never = self.follow_jobs() => never,
                never = self.keep_topping_up() => never,
                never = self.keep_disk_standby() => never,
                never = self.0.warming.loader.keep_copies(|catalog| owned_files(self.pool(catalog), &self.0.me.name)) => never,
                never = self.0.reader.publish_heat() => never,
            }
        })
    }

    async fn keep_topping_up(&self) -> Infallible {
        let Warming { loader, share_loads, .. } = &self.0.warming;
        let mut share_loads = share_loads.subscribe();
        let mut round = 0;
        loop {
            sleep(loader.settings.top_up_interval).await;
            let catalog = self.0.reader.latest_catalog();
            if !self.should_top_up(&catalog) {
                continue;
            }
            let holders = RosterHolders::new(self.pool(&catalog), &self.0.me.name);
            let top_up = async {
                // The first estimate of the working set should not wait for its round.
                if round % TOP_UPS_PER_FULL_ONE == 0 || loader.working_set_bytes() == 0 {
                    loader.load_changes(&holders).await?;
                    loader.load_files(&holders, WhenFull::Stop, Instant::now()).await
                } else {
                    loader.load_changes_of_big_tables(&holders).await
                }
            };
            tokio::select! {
                biased;
                _ = share_loads.wait_for(|count| *count > 0) => {}
                outcome = top_up => log_failure(outcome),
            }
            round += 1;
        }
    }

    fn should_top_up(&self, catalog: &Catalog) -> bool {
        let state = catalog.members.get(&self.0.me.name).map(|me| me.state);
        matches!(state, Some(MemberState::Up | MemberState::Draining)) && self.0.reader.has_pool_been_queried()
    }

    /// It rests while the fleet is changing or lacks a node, since the store and the peers then have more urgent loads.
    async fn keep_disk_standby(&self) -> Infallible {
        let loader = &self.0.warming.loader;
        let is_settled = |catalog: &Catalog| {
            let pool = self.pool(catalog);
            let is_up = |node| pool.member(node).is_some_and(|member| member.state == MemberState::Up);
            pool.rosters.groups.iter().all(|group| group.next.is_none() && group.serving.nodes.iter().all(is_up))
        };
        let mut catalogs = self.0.reader.watch_catalog();
        loop {
            sleep(loader.settings.top_up_interval * TOP_UPS_PER_FULL_ONE as u32).await;
            let catalog = self.0.reader.latest_catalog();
            if !self.should_top_up(&catalog) || !is_settled(&catalog) {
                continue;
            }
            let holders = RosterHolders::new(self.pool(&catalog), &self.0.me.name);
            tokio::select! {
                biased;
                _ = catalogs.wait_for(|catalog| !is_settled(catalog)) => {}
                outcome = loader.load_disk_standby(&holders) => {
                    log_failure(outcome.map(|found| self.0.fleet.note_disk_standby(found.is_mostly_loaded())));
                }
            }
        }
    }

    /// Loads the files of each job that announces its output. The runner asks for that too, but only of the nodes that
    /// have loaded a share, and only for as long as it can wait.
    async fn follow_jobs(&self) -> Infallible {
        let mut catalogs = self.0.reader.watch_catalog();
        let mut before = catalogs.borrow_and_update().clone();
        let mut loads = FuturesUnordered::new();
        loop {
            tokio::select! {
                Ok(()) = catalogs.changed() => {
                    let now = catalogs.borrow_and_update().clone();
                    if !before.members.ptr_eq(&now.members) {
                        self.close_unused_channels(&now);
                    }
                    let jobs = new_files(&before, &now).take(MAX_JOBS_AT_ONCE - loads.len());
                    loads.extend(jobs.map(|(job, files)| self.load_job(job, files).wait()));
                    before = now;
                }
                Some(outcome) = loads.next() => log_failure(outcome),
                else => std::future::pending().await,
            }
        }
    }

    /// Answers a runner that is waiting to swap its job's output in.
    pub(super) async fn warm_output(self, WarmOutput { job, output }: WarmOutput) -> Result<()> {
        let reader = &self.0.reader;
        let catalog = reader.latest_catalog();
        let Some(tablet) = catalog.tablets.get(&job.tablet) else { return Ok(()) };
        // These tombstones are about to leave the delta, and would then have to come from the store.
        let published = output.bitmaps.iter().filter(|(file, _)| reader.has_read(PartId::File(*file)));
        let published =
            published.filter_map(|(id, bitmap)| Part::of_file(tablet.id, tablet.files.get(id)?, bitmap.dead));
        let published = published.map(Arc::new).collect_vec();
        let context = reader.prefetch_context(job.begun).with_priority(ReadPriority::NewFile);
        tokio::try_join!(self.load_job(&job, output.files.clone()).wait(), context.follow_tombstones(&published))
            .map(drop)
    }

    /// Joins the load of a job's files, or starts it.
    fn load_job(&self, job: &Job, files: Vec<Arc<File>>) -> Flight<()> {
        let mut jobs = self.0.warming.jobs.lock();
        jobs.retain(|_, load| load.upgrade().is_some());
        if let Some(load) = jobs.get(&job.id).and_then(WeakFlight::upgrade) {
            return load;
        }
        let this = self.clone();
        let job = job.clone();
        let id = job.id;
        let load = Flight::new(async move {
            let holders = RosterHolders::new(this.pool(&this.0.reader.latest_catalog()), &this.0.me.name);
            this.0.warming.loader.load_new_files(&job, &files, &holders).await
        });
        jobs.insert(id, load.downgrade());
        load
    }
}

/// A test of whether the node owns a file's first block under a roster that is serving, and so should have its copy.
fn owned_files<'a>(pool: Pool<'_>, node: &'a NodeName) -> impl Fn(&Part) -> bool + use<'a> {
    let serving = pool.rosters.groups.iter().map(|group| &group.serving).filter(|roster| roster.has(node));
    let rosters = serving.map(|roster| Owners::new(roster, pool.catalog)).collect_vec();
    move |part| rosters.iter().any(|owners| owners.holders(part, 0).next() == Some(node))
}

/// The blocks of which the node is the owner or the second holder under any roster, whether it has them in memory or on disk.
pub(super) fn blocks_with_tombstones(pool: Pool<'_>, node: &NodeName) -> OwnBlocks {
    let rosters = pool.rosters.listing(node).map(|roster| Owners::new(roster, pool.catalog)).collect_vec();
    // A block's second holder depends on the zones too.
    let zones = pool.rosters.listing(node).flat_map(|it| &it.nodes).map(|it| pool.catalog.zone_of(it)).collect_vec();
    let version = BuildHasherDefault::<DefaultHasher>::default().hash_one((pool.rosters.version, zones));
    let node = node.clone();
    let holds = move |part: &Part, block| rosters.iter().any(|owners| owners.holders(part, block).contains(&node));
    own_blocks(pool.catalog, version, holds)
}

/// The files that were announced between two catalogs. A job may have been swapped in without our seeing it announce.
fn new_files<'a>(before: &'a Catalog, now: &'a Catalog) -> impl Iterator<Item = (&'a Arc<Job>, Vec<Arc<File>>)> {
    let was_announced = |id: &JobId| before.jobs.get(id).is_some_and(|job| job.output.is_some());
    let announced = now.jobs.values().filter_map(|job| Some((job, job.output.as_ref()?.files.clone())));
    let swapped = before.jobs.values().filter(|job| !now.jobs.contains_key(&job.id)).filter_map(|job| {
        let files = now.tablets.get(&job.tablet)?.files.values().filter(|file| file.id.job == job.id);
        Some((job, files.cloned().collect()))
    });
    announced.chain(swapped).filter(move |(job, _)| !was_announced(&job.id))
}

fn log_failure(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::debug!(%error, "left some rows cold");
    }
}
