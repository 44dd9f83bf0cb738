//! Decides whether this node holds a rollup, and keeps its copy close to the present.
//!
//! Its two [homes](super::homes) always hold it. Any other node does while its own
//! [demand](super::demand) pays for that. A node gets its copy from a holder. The first home builds one, or else the second if the first has no room, and only when no node has any.
//! Nodes that disagree on the homes do some work twice, and no more.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use itertools::Itertools;
use metrics::counter;
use silt_cells::RollupCells;
use silt_core::catalog::{Member, MemberState};
use silt_core::{Error, ErrorKind, Result};
use silt_exec::distributed::{Attendance, CallPatience};
use silt_scan::reader::ReadSnapshot;
use tokio::time::{Instant, sleep, timeout};

use super::building::Anchor;
use super::copying::take_copy;
use super::demand::{QUICKEST_BEAT, SLOWEST_BEAT};
use super::homes::HOMES;
use super::messages::{AskPresence, Presence, RollupSize};
use super::saving::LoadEnd;
use super::{RollupStanding, Upkeep};
use crate::feed::TableAt;
use crate::versions::RollupVersions;

const PRESENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node without a copy asks after the holders this often at first, and ever less often while nothing changes.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(4);
const MIN_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_SUSPENSION: Duration = Duration::from_secs(600);
/// A rollup is suspended for at least this many times as long as the work that failed took.
const SUSPENSION_FACTOR: u32 = 10;
/// A node that is no home takes a copy only if the rollups' memory would be at most this full, and gives it up past the second fraction.
const MAX_RATIO_TO_COPY: f64 = 0.5;
const MAX_RATIO_TO_KEEP: f64 = 0.8;

/// What some other nodes have of the rollup, the highest ranked first.
struct HolderSurvey(Vec<(Arc<Member>, Presence)>);

impl HolderSurvey {
    fn held(&self) -> impl Iterator<Item = (&Arc<Member>, RollupSize)> {
        self.0.iter().filter_map(|(node, presence)| match presence {
            Presence::Held(size) | Presence::Divided(Some(size)) => Some((node, *size)),
            _ => None,
        })
    }

    fn has_builder(&self) -> bool {
        self.0.iter().any(|(_, presence)| matches!(presence, Presence::Building))
    }

    fn is_first_crowded(&self) -> bool {
        matches!(self.0.first(), Some((_, Presence::Crowded(_))))
    }

    /// That of a node without a copy, whose own last try may have failed.
    fn standing(&self, failure: Option<&String>) -> RollupStanding {
        if let Some((_, size)) = self.held().next() {
            let holders = self.held().map(|(node, _)| node.clone()).sorted_by_key(|node| is_loading(node));
            return RollupStanding::Remote { holders: holders.collect(), size };
        }
        let heard = self.0.iter().find_map(|(_, presence)| match presence {
            Presence::Suspended(why) | Presence::Crowded(why) => Some(why),
            _ => None,
        });
        match failure {
            _ if self.has_builder() => RollupStanding::Awaited(None),
            Some(reason) => RollupStanding::Suspended(reason.clone()),
            None => RollupStanding::Awaited(heard.cloned()),
        }
    }
}

/// Such a holder is busy with its cache, so readers are left to any other.
fn is_loading(node: &Member) -> bool {
    node.state == MemberState::Starting
}

/// Frees the cells of a rollup that has been dropped or divided, although a cached plan may still refer to it.
struct ReleaseOnDrop<'a>(&'a Upkeep);

impl Drop for ReleaseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.copies.forget_all();
        self.0.standing.send_replace(RollupStanding::Released);
    }
}

impl Upkeep {
    /// Does this node's part for the undivided cells, until the future is dropped.
    pub(super) async fn run_undivided(self: &Arc<Self>) {
        let _release = ReleaseOnDrop(self);
        loop {
            let this = self.clone();
            // It ends only by a panic, or when its node is out of memory.
            let Err(error) =
                self.context.spawn_small(async move { Ok(join(this.keep(), this.keep_saving()).await) }).await;
            self.stand(RollupStanding::Suspended(error.message));
            sleep(SUSPENSION_FACTOR * MIN_SUSPENSION).await;
        }
    }

    async fn keep(&self) -> Infallible {
        let mut suspension = MIN_SUSPENSION;
        let mut failure: Option<(String, Instant)> = None;
        let mut interval = MIN_SURVEY_INTERVAL;
        loop {
            self.feeds.sweep();
            self.copies.forget_old();
            failure.take_if(|(_, until)| *until <= Instant::now());
            let survey = self.survey(self.likely_holders()).await;
            let may_build =
                failure.is_none() && (self.is_first_home() || (survey.is_first_crowded() && self.is_home()));
            self.stand(survey.standing(failure.as_ref().map(|(reason, _)| reason)));

            let began = Instant::now();
            let held = survey.held().next();
            let obtained = match held {
                _ if self.is_divided() => None,
                Some((holder, size)) if failure.is_none() && self.wants_copy(size) => {
                    Some(self.copy_from(holder).await)
                }
                None if may_build && !survey.has_builder() => self.find_or_build().boxed().await,
                _ => None,
            };
            let Some(obtained) = obtained else {
                let longest = if held.is_some() { MAX_SURVEY_INTERVAL } else { SLOWEST_BEAT };
                sleep(MIN_SURVEY_INTERVAL).await;
                timeout(interval.min(longest) - MIN_SURVEY_INTERVAL, self.poked.notified()).await.ok();
                interval = (2 * interval).min(longest);
                continue;
            };
            interval = MIN_SURVEY_INTERVAL;
            let cost = began.elapsed();
            let outcome = match obtained {
                Ok(anchor) => self.hold(anchor, cost).boxed().await,
                Err(error) => Err(error),
            };
            let Some(error) = outcome.err().filter(|_| !self.is_divided()) else { continue };
            tracing::info!(error = error.without_values(), table = %self.recipe.definition.table, "a rollup is suspended");
            counter!("silt_rollup_suspensions_total").increment(1);
            if began.elapsed() > cost + MAX_SUSPENSION {
                suspension = MIN_SUSPENSION;
            }
            if error.kind != ErrorKind::Retry {
                suspension = (2 * suspension).max(SUSPENSION_FACTOR * cost).min(MAX_SUSPENSION);
            }
            if !matches!(*self.standing.borrow(), RollupStanding::Remote { .. }) {
                self.stand(RollupStanding::Suspended(error.message.clone()));
            }
            failure = Some((error.message, Instant::now() + suspension));
        }
    }

    /// Whether this home is the first, or the first has no copy.
    pub(super) async fn is_first_holder(&self) -> bool {
        self.is_first_home() || self.survey(self.homes()).await.held().next().is_none()
    }

    fn likely_holders(&self) -> Vec<Arc<Member>> {
        let mut nodes = self.homes();
        if let RollupStanding::Remote { holders, .. } = &*self.standing.borrow() {
            nodes.extend(holders.iter().cloned());
        }
        nodes
    }

    async fn survey(&self, nodes: Vec<Arc<Member>>) -> HolderSurvey {
        let fleet = &self.context.fleet;
        let ask = async |node: Arc<Member>| {
            let presence = fleet.call(&node, &AskPresence(self.key), CallPatience::UntilLost, PRESENCE_TIMEOUT).await;
            (node, presence.unwrap_or(Presence::Absent))
        };
        let others = nodes.into_iter().filter(|node| !fleet.is_me(node)).unique_by(|node| node.name.clone());
        let calls = others.map(ask).collect_vec();
        let presences = join_all(calls).await;
        if presences.iter().any(|(_, presence)| matches!(presence, Presence::Divided(_))) {
            self.divide();
        }
        HolderSurvey(presences)
    }

    fn budget_ratio(&self, more_bytes: u64) -> f64 {
        (self.context.budget.used_bytes() + more_bytes) as f64 / self.context.budget.limit_bytes() as f64
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.budget_ratio(0) > MAX_RATIO_TO_COPY
    }

    fn wants_copy(&self, size: RollupSize) -> bool {
        self.is_home()
            || (self.budget_ratio(size.bytes) <= MAX_RATIO_TO_COPY
                && self.demand.lock().is_worth_copying(size, Instant::now()))
    }

    /// Takes a snapshot in which the columns that the rollup reads are still what they were.
    pub(super) async fn snapshot(&self) -> Result<(ReadSnapshot, TableAt)> {
        let definition = &self.recipe.definition;
        let snapshot = self.context.recent_snapshot().await?;
        let schema = &snapshot.table(definition.table)?.schema;
        if !definition.columns.iter().all(|read| schema.column(read.id).is_some_and(|column| column.ty == read.ty)) {
            return Err(Error::retry("its table has been altered"));
        }
        let table = TableAt::new(&snapshot, definition.table)?;
        Ok((snapshot, table))
    }

    async fn copy_from(&self, holder: &Arc<Member>) -> Result<Anchor> {
        let (snapshot, table) = self.snapshot().await?;
        let mut cells = self.recipe.no_cells();
        cells.push(take_copy(&self.context, holder, self.key, table, &self.recipe).await?);
        counter!("silt_rollup_copies_total").increment(1);
        Ok(Anchor { snapshot, cells: Arc::new(cells) })
    }

    /// A build reads the whole table, so every node is asked first. Returns `None` if that is left to another node, or to shards.
    async fn find_or_build(&self) -> Option<Result<Anchor>> {
        let ranked = self.context.fleet.ranked(self.key.hash()).into_iter();
        let running = ranked.filter(|&(_, attendance)| attendance > Attendance::Awaited).map(|(node, _)| node);
        let survey = self.survey(running.collect()).await;
        if let Some((holder, _)) = survey.held().next() {
            self.stand(survey.standing(None));
            return Some(self.copy_from(holder).await);
        }
        // The survey may have shown that most of the pool is still to come.
        if survey.has_builder() || self.is_divided() || !self.is_home() {
            return None;
        }
        self.stand(RollupStanding::Building);
        match self.load().boxed().await {
            LoadEnd::Loaded(anchor) => {
                counter!("silt_rollup_loads_total").increment(1);
                Some(Ok(anchor))
            }
            LoadEnd::LeftToOthers => None,
            LoadEnd::Failed(error) => Some(Err(error)),
            LoadEnd::MustBuild => {
                counter!("silt_rollup_builds_total").increment(1);
                Some(self.bridge(None).await)
            }
        }
    }

    /// Serves the rollup until this node need not. `age` is how long ago the anchor's snapshot was taken.
    async fn hold(&self, mut anchor: Anchor, mut age: Duration) -> Result<()> {
        loop {
            let table = TableAt::new(&anchor.snapshot, self.recipe.definition.table)?;
            let cells = RollupCells::clone(&anchor.cells);
            let versions =
                RollupVersions::new(self.context.clone(), self.feeds.clone(), self.recipe.clone(), &table, cells);
            // They go on during a bridge, in case the feed has only had a passing failure.
            let mut tasks = pin!(versions.start());
            // Readers have been waiting for the bridge. After a build they scan until it has caught up.
            if matches!(self.standing(), RollupStanding::Held { .. }) {
                self.stand(RollupStanding::Held { versions: versions.clone(), anchored_at: table.lsn });
                sleep(QUICKEST_BEAT).await;
            }
            let end = tokio::select! {
                biased;
                error = &mut tasks => return Err(error),
                () = self.found_wrong.notified() => return Err(Error::internal("its cells were inconsistent")),
                end = self.follow(&versions, &mut anchor, age) => end?,
            };
            let FollowEnd::Gap(why) = end else { return Ok(()) };
            tracing::debug!(%why, "bridging a gap in a rollup's changes");
            counter!("silt_rollup_bridges_total").increment(1);
            let began = Instant::now();
            anchor = self.bridge(Some(anchor)).await?;
            age = began.elapsed();
        }
    }

    /// Moves the head and the anchor to a new snapshot at every beat.
    async fn follow(
        &self,
        versions: &Arc<RollupVersions>,
        anchor: &mut Anchor,
        mut age: Duration,
    ) -> Result<FollowEnd> {
        let mut reviewed_at = Instant::now();
        loop {
            let began = Instant::now();
            // While the log is away nothing is written, and the copy stays as good as it is.
            match self.snapshot().await {
                Err(error) if error.is_retry() => tracing::debug!(%error, "a rollup misses a beat"),
                Err(error) => return Err(error),
                Ok((snapshot, table)) => {
                    // Each round sums what was written during the last. One that takes longer is losing ground.
                    let cells = timeout(self.context.max_lag.max(age), versions.at(&table)).await;
                    let too_slow = |_| Error::unsupported("its table changes faster than it can follow");
                    match cells.map_err(too_slow)? {
                        Ok(cells) => *anchor = Anchor { snapshot, cells },
                        Err(error) => return Ok(FollowEnd::Gap(error)),
                    }
                    self.stand(RollupStanding::Held { versions: versions.clone(), anchored_at: table.lsn });
                    age = began.elapsed();
                }
            }
            self.demand.lock().note_changes(versions.tidy(), Instant::now());
            self.feeds.sweep();
            self.copies.forget_old();
            if reviewed_at.elapsed() >= MAX_SURVEY_INTERVAL {
                reviewed_at = Instant::now();
                self.divide_if_grown(&anchor.cells);
                if self.hand_back(versions).await {
                    return Ok(FollowEnd::NotNeeded);
                }
            }
            let beat = self.demand.lock().beat(Instant::now());
            tokio::select! {
                biased;
                () = self.context.next_beat(beat) => {}
                () = self.poked.notified() => {}
            }
        }
    }

    /// Gives the copy up if it is not worth its cost, but only once every home has one, and has loaded its cache.
    async fn hand_back(&self, versions: &RollupVersions) -> bool {
        let size = self.size_of(versions);
        let is_worth_it = self.demand.lock().is_worth_keeping(size, Instant::now());
        if (is_worth_it && self.budget_ratio(0) <= MAX_RATIO_TO_KEEP) || self.is_home() {
            return false;
        }
        let survey = self.survey(self.homes()).await;
        let is_safe = survey.held().filter(|(node, _)| !is_loading(node)).count() == HOMES;
        if is_safe {
            self.stand(survey.standing(None));
        }
        is_safe
    }
}

enum FollowEnd {
    NotNeeded,
    /// The feed cannot bring the head any further.
    Gap(Error),
}
