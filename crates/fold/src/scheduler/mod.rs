//! The scheduler: a dozen loops, in the process of the log's leader, that act on the [plans](crate::plan).
//!
//! The loops do not wait for each other, so an unavailable store or a lagging delta node delays only the work that
//! needs it. None keeps state that the next leader would miss.

mod active_set;
mod checkpoints;
mod cluster_tasks;
mod collector;
mod departed;
mod history;
mod horizon;
mod inquiries;
mod kept_objects;
mod key_sizes;
mod loads;
mod lost_objects;
mod monitor;
mod placement;
mod rewrites;
mod rosters;
mod traffic;
mod vacuums;
mod verification;

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Lsn, Result};
use silt_fence::BucketLease;
use silt_host::rpc::Routes;
use silt_host::watch;
use silt_log::{FoldEverything, Maintenance, RenewLease, VacuumTable};
use silt_store::WritePermit;
use tokio::sync::watch::Receiver;
use tokio::time::timeout;

pub use self::checkpoints::save_pin;
pub use self::collector::Collector;
use self::loads::SeenLoads;
use self::traffic::Traffic;
use self::vacuums::Vacuums;
use crate::{Context, FoldSettings, HistorySettings, RosterSettings};

/// Every log node has one. It works only while its node leads.
#[derive(Clone)]
pub struct Scheduler {
    leading: Receiver<bool>,
    requests: FoldRequests,
}

impl Scheduler {
    /// Answers `CHECKPOINT` on `routes`.
    pub fn new(leading: Receiver<bool>, routes: &mut Routes) -> Self {
        let scheduler = Self { leading, requests: FoldRequests::default() };
        routes.on(&scheduler, Self::fold_everything);
        routes.on(&scheduler, Self::renew_lease);
        routes.on(&scheduler, Self::vacuum);
        scheduler
    }

    /// Returns when the log node has stopped, or with the reason why it must: the bucket is another log's.
    pub async fn run(
        mut self,
        context: Context,
        roster_settings: RosterSettings,
        history_settings: HistorySettings,
    ) -> Result<()> {
        let checked = Context { store: context.store.background(), ..context };
        let fence = checked.fence();
        let lease = BucketLease::new(fence.clone()).await;
        while self.leading.wait_for(|&leading| leading).await.is_ok() {
            tracing::info!(node = %checked.name, "the scheduler starts");
            let permit = WritePermit::default();
            let context = Context { store: checked.store.writing_with(&permit), ..checked.clone() };
            let housekeeping = Housekeeping::default();
            let traffic = Traffic::default();
            let key_sizes = key_sizes::KeySizes::default();
            let seen_loads = SeenLoads::default();
            let collector = Collector::new(&context);
            let uploads = async {
                // These have other nodes write, under names that no other log uses. If the store is away they begin
                // all the same, so that their failures are reported.
                timeout(lease.longest_watch(), permit.granted()).await.ok();
                futures::join!(
                    rewrites::run(&context, &self.requests, &traffic, &key_sizes),
                    checkpoints::run(&context, &housekeeping, &seen_loads)
                )
            };
            let work = async {
                futures::join!(
                    uploads,
                    horizon::run(&context, &housekeeping),
                    history::run(&context, &housekeeping, &history_settings),
                    collector.run(&housekeeping),
                    loads::run(&context, &collector, &seen_loads),
                    cluster_tasks::run(&context),
                    placement::run(&context, &traffic, &key_sizes),
                    rosters::run(&context, &roster_settings),
                    fence.keep_objections(),
                )
            };
            // Whoever runs `CHECKPOINT` may be about to stop the cluster, so that too brings a renewal forward.
            let holding = lease.hold(&permit, self.requests.wanted.subscribe(), |error| note_failure("lease", error));
            tokio::select! {
                biased;
                _ = self.leading.wait_for(|&leading| !leading) => {}
                mismatch = holding => return Err(mismatch.into()),
                _ = work => {}
            }
        }
        Ok(())
    }

    fn check_leading(&self) -> Result<()> {
        if *self.leading.borrow() { Ok(()) } else { Err(Error::retry("this log node does not lead")) }
    }

    async fn renew_lease(self, _: RenewLease) -> Result<()> {
        self.check_leading()?;
        self.requests.wanted.send_modify(|_| ());
        Ok(())
    }

    async fn vacuum(self, request: VacuumTable) -> Result<u64> {
        self.check_leading()?;
        self.requests.vacuums.ask(request)
    }

    async fn fold_everything(self, request: FoldEverything) -> Result<bool> {
        self.check_leading()?;
        let through = Some(request.through);
        self.requests.wanted.send_if_modified(|wanted| {
            let is_later = through > *wanted;
            *wanted = through.max(*wanted);
            is_later
        });
        let mut progress = self.requests.progress.subscribe();
        let is_done = |progress: &FoldProgress| progress.folded_through >= through;
        let is_done = timeout(FoldEverything::MAX_WAIT, progress.wait_for(is_done)).await.is_ok();
        match &progress.borrow().stuck {
            Some(error) if !is_done => Err(error.clone().context("CHECKPOINT")),
            _ => Ok(is_done),
        }
    }
}

/// How far `CHECKPOINT`s want everything folded, and how far it is.
#[derive(Clone, Default)]
struct FoldRequests {
    wanted: watch::Sender<Option<Lsn>>,
    progress: watch::Sender<FoldProgress>,
    vacuums: Vacuums,
}

#[derive(Clone, Default, PartialEq)]
struct FoldProgress {
    folded_through: Option<Lsn>,
    /// Why it has long got no further.
    stuck: Option<Error>,
}

/// The LSNs of the entries that the scheduler wrote only for housekeeping.
///
/// Beginning a checkpoint is a log entry, and so is raising the horizon. If each counted as a change that calls for the
/// other, the log of an idle cluster would grow for ever.
#[derive(Default)]
struct Housekeeping(Mutex<BTreeSet<Lsn>>);

impl Housekeeping {
    async fn propose(&self, context: &Context, command: Maintenance) -> Result<Lsn> {
        let lsn = context.log.propose(command).await?.lsn;
        self.note(lsn);
        Ok(lsn)
    }

    fn note(&self, lsn: Lsn) {
        self.0.lock().insert(lsn);
    }

    /// The last entry, up to `lsn`, that was not housekeeping.
    fn last_real_entry(&self, mut lsn: Lsn) -> Lsn {
        let mut housekeeping = self.0.lock();
        while housekeeping.contains(&lsn) {
            lsn.0 -= 1;
        }
        *housekeeping = housekeeping.split_off(&lsn);
        lsn
    }
}

/// How long to leave something alone that has failed this many times in a row.
fn backoff(failures: u32, settings: &FoldSettings) -> Duration {
    settings.scheduler_interval * (1 << failures.saturating_sub(1).min(5))
}

/// How long to wait for something that has failed this many times in a row. A request can be lost without a sound, so
/// the first wait is short. It then doubles, so that work which is merely slow gets done in the end.
fn escalating_timeout(at_first: Duration, failures: u32) -> Duration {
    at_first * (1 << failures.min(6))
}

/// Every failure of a loop's round ends here. The next round starts afresh.
fn note_failure(duty: &'static str, error: &Error) {
    metrics::counter!("silt_scheduler_failures_total", "duty" => duty).increment(1);
    tracing::warn!(duty, %error, "the scheduler will try again");
}
