//! Flow control: keeping writers from outrunning a delta node.
//!
//! A finished checkpoint truncates the log, and lets old packs and key indexes be deleted. A delta node that still
//! needed them must rebuild, which takes more of its link than following did, so under a load it would never recover.
//! So each node's heartbeats say what it still needs, as a replication slot does in PostgreSQL. While the node is
//! *awaited*, no checkpoint finishes ahead of what it has read, and none of its objects is deleted, however full the log
//! or the delta may be. It is the writers that give way.
//!
//! | the node | is awaited | writes |
//! |---|---|---|
//! | keeps up, or is gaining on the log | yes | pass |
//! | has lost much ground | yes | are throttled until it has caught up |
//! | has missed a few heartbeats, or has yet to reach a new leader | yes | pass |
//! | is broken, or has been silent for several seconds | no | pass |
//!
//! While writes are throttled they get half of what the node receives, so it gains on the log. Its link stays busy
//! throughout, so over time a load goes at the speed of that link. The throttle ends when the lag does, because a node
//! with no lag receives only what was just written, which says nothing of its speed.
//!
//! One broken node must not stop a cluster. A node is therefore *given up* if it keeps restarting, or if it is behind and
//! receives less than a fair speed. That is the floor in the settings, which is far below any working link, or twice the
//! speed of the writes if that is less. Such a node does not begin a rebuild until it has been taken back. For that it must
//! show half as much again as a fair speed, so a link that is close to the limit does not alternate between the two.
//!
//! None of this is replicated, and no answer depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_core::{Lsn, NodeName};
use tokio::time::Instant;

use crate::{LogSettings, Progress};

/// The period over which a delta node's speed is measured.
const REPLICA_WINDOW: Duration = Duration::from_secs(10);
/// Heavy writes are throttled once a delta node falls further behind by this fraction of its budget, or of the log's.
const THROTTLE_LAG_RATIO: f64 = 0.125;
/// A node is near the log's end when its lag is this fraction of the lag that is far.
const NEAR_DIVISOR: u64 = 8;
/// Until the load ends, a node that is given up is ignored for two windows, and twice as long each further time, up to
/// this many doublings.
const MOST_DOUBLINGS: u32 = 6;
/// A silent node is awaited for this many times as long as it takes to be marked down. Heartbeats are often late on a
/// link that is full, which is just when the node has the most to lose.
const PATIENCE_FACTOR: u32 = 4;
/// A node is given up when it has restarted this often without once catching up.
const MAX_RESTARTS: u32 = 4;

pub(super) struct FlowControl {
    listening_since: Instant,
    nodes: BTreeMap<NodeName, Replica>,
}

/// The least [`Progress`] of the awaited nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Awaited {
    pub read_through: Lsn,
    pub needs_after: Lsn,
}

/// Where the log stands when a heartbeat comes.
#[derive(Clone, Copy)]
pub(super) struct ReplicaLag {
    pub end: Lsn,
    /// What the entries that the node has yet to read will cost it.
    pub lag_bytes: u64,
    /// The same cost for all the entries that this leader has applied, which only ever grows.
    pub written_bytes: u64,
    /// Whether the node says that it has caught up.
    pub is_up: bool,
}

/// Heavy writes are the first to wait while writers are throttled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteWeight {
    Heavy,
    Light,
}

/// What writers may still send while they are throttled. One large write may overdraw it.
///
/// Light writes have an account of their own, so that they never wait for a heavy write's debt to be paid off. That
/// account matters only for a load that is spread over so many tables that none of them is heavy.
#[derive(Default)]
struct Credit {
    all_bytes: i64,
    light_bytes: i64,
}

struct Replica {
    heard_at: Instant,
    progress: Progress,
    window: SpeedWindow,
    is_hopeless: bool,
    /// How often it has been given up since it last kept up, and when it may next be given another chance.
    times_given_up: u32,
    next_chance: Instant,
    /// How often it has restarted since it was last up.
    restarts: u32,
    /// The closest that it has come to the log's end, since it last went back to a checkpoint.
    least_lag_bytes: u64,
    /// Present while writers are throttled for this node.
    credit: Option<Credit>,
}

/// How things stood when the present measurement began.
struct SpeedWindow {
    began: Instant,
    log_end: Lsn,
    received_bytes: u64,
    written_bytes: u64,
}

impl FlowControl {
    pub fn new() -> Self {
        Self { listening_since: Instant::now(), nodes: BTreeMap::new() }
    }

    pub fn hear(&mut self, name: &NodeName, progress: Progress, position: ReplicaLag, settings: &LogSettings) {
        let replica = self.nodes.entry(name.clone()).or_insert_with(|| Replica::new(progress, position));
        let has_restarted = progress.received_bytes < replica.progress.received_bytes;
        if has_restarted {
            *replica = Replica { restarts: replica.restarts + 1, ..Replica::new(progress, position) };
            if replica.restarts >= MAX_RESTARTS {
                tracing::warn!(node = %name, "a delta node keeps restarting, and is no longer waited for");
                replica.give_up();
            }
        }
        if position.is_up {
            replica.restarts = 0;
        }
        if replica.heard_at.elapsed() >= patience(settings) {
            // A node that was paused or cut off has not shown that its link is slow.
            replica.window = SpeedWindow::new(progress, position);
        }
        replica.judge(name, progress, position, settings);
        replica.throttle(name, progress, position, settings);
        (replica.heard_at, replica.progress) = (Instant::now(), progress);
    }

    pub fn forget(&mut self, name: &NodeName) {
        self.nodes.remove(name);
    }

    /// What the awaited nodes among `delta_nodes` still need. One that a new leader has yet to hear may need anything.
    pub fn awaited<'a>(
        &self,
        delta_nodes: impl IntoIterator<Item = &'a NodeName>,
        settings: &LogSettings,
    ) -> Option<Awaited> {
        let needs = |name| match self.nodes.get(name) {
            Some(replica @ Replica { progress: Progress { read_through, needs_after, .. }, .. }) => replica
                .is_awaited(settings)
                .then_some(Awaited { read_through: *read_through, needs_after: *needs_after }),
            None => (self.listening_since.elapsed() < patience(settings))
                .then_some(Awaited { read_through: Lsn::ZERO, needs_after: Lsn::ZERO }),
        };
        delta_nodes.into_iter().filter_map(needs).reduce(|least, next| Awaited {
            read_through: least.read_through.min(next.read_through),
            needs_after: least.needs_after.min(next.needs_after),
        })
    }

    /// See [`Reports::given_up`](crate::Reports::given_up).
    pub fn given_up(&self) -> Vec<NodeName> {
        self.names_where(|replica| replica.is_hopeless)
    }

    /// See [`Reports::lagging`](crate::Reports::lagging).
    pub fn lagging(&self) -> Vec<NodeName> {
        self.names_where(|replica| replica.is_hopeless || replica.credit.is_some())
    }

    fn names_where(&self, is_wanted: impl Fn(&Replica) -> bool) -> Vec<NodeName> {
        self.nodes.iter().filter(|(_, replica)| is_wanted(replica)).map(|(name, _)| name.clone()).collect()
    }

    /// Whether a write may go now. If so, it is charged for.
    pub fn try_spend(&mut self, size_bytes: u64, weight: WriteWeight, settings: &LogSettings) -> bool {
        let heard = self.nodes.values_mut().filter(|replica| replica.heard_at.elapsed() < settings.down_after);
        let credits = Vec::from_iter(heard.filter_map(|replica| replica.credit.as_mut()));
        if !credits.iter().all(|credit| credit.allows(weight)) {
            return false;
        }
        for credit in credits {
            credit.spend(size_bytes, weight);
        }
        true
    }
}

impl Replica {
    fn new(progress: Progress, position: ReplicaLag) -> Self {
        Self {
            heard_at: Instant::now(),
            progress,
            window: SpeedWindow::new(progress, position),
            is_hopeless: false,
            times_given_up: 0,
            next_chance: Instant::now(),
            restarts: 0,
            least_lag_bytes: position.lag_bytes,
            credit: None,
        }
    }

    fn is_awaited(&self, settings: &LogSettings) -> bool {
        !self.is_hopeless && self.heard_at.elapsed() < patience(settings)
    }

    /// At the end of each window, decides whether it is worth waiting for.
    fn judge(&mut self, name: &NodeName, progress: Progress, position: ReplicaLag, settings: &LogSettings) {
        if self.window.began.elapsed() < REPLICA_WINDOW {
            return;
        }
        let window = std::mem::replace(&mut self.window, SpeedWindow::new(progress, position));
        let received_bytes = progress.received_bytes - window.received_bytes;
        let written_bytes = position.written_bytes.saturating_sub(window.written_bytes);
        let fair_bytes = least_bytes_in(window.began.elapsed(), settings).min(2 * written_bytes);
        if progress.read_through >= window.log_end {
            if !self.is_hopeless || self.may_be_taken_back(written_bytes) {
                self.is_hopeless = false;
                if self.next_chance.elapsed() > REPLICA_WINDOW * (1 << MOST_DOUBLINGS) {
                    self.times_given_up = 0;
                }
            }
        } else if self.is_hopeless {
            let is_fast_enough = received_bytes >= fair_bytes + fair_bytes / 2;
            let is_stuck = received_bytes == 0 && !progress.is_resting;
            if is_fast_enough && !is_stuck && self.may_be_taken_back(written_bytes) {
                tracing::info!(node = %name, received_bytes, "a delta node is worth waiting for again");
                self.is_hopeless = false;
            }
        } else if received_bytes < fair_bytes.max(1) {
            tracing::warn!(node = %name, received_bytes, "a delta node is behind, and too slow to be waited for");
            self.give_up();
        }
    }

    fn give_up(&mut self) {
        metrics::counter!("silt_log_replicas_given_up_total").increment(1);
        self.is_hopeless = true;
        self.times_given_up += 1;
        self.next_chance = Instant::now() + REPLICA_WINDOW * (1 << self.times_given_up.min(MOST_DOUBLINGS));
    }

    /// The backoff protects writers, so it does not apply while there are none.
    fn may_be_taken_back(&self, written_bytes: u64) -> bool {
        written_bytes == 0 || Instant::now() >= self.next_chance
    }

    /// Starts or ends the throttling, and gives writers their fraction of what has arrived since the last heartbeat.
    fn throttle(&mut self, name: &NodeName, progress: Progress, position: ReplicaLag, settings: &LogSettings) {
        let budget_bytes = progress.budget_bytes.min(settings.budget_bytes);
        let far_bytes = (budget_bytes as f64 * THROTTLE_LAG_RATIO) as u64;
        let has_caught_up = position.lag_bytes <= far_bytes / NEAR_DIVISOR;
        // A rebuild begins far behind, and needs no help unless it then loses ground.
        let has_gone_back = progress.read_through < self.progress.read_through;
        if has_gone_back || position.lag_bytes < self.least_lag_bytes {
            self.least_lag_bytes = position.lag_bytes;
        }
        if self.is_hopeless || has_caught_up {
            self.credit = None;
        } else if let Some(credit) = &mut self.credit {
            let received_bytes = progress.received_bytes - self.progress.received_bytes;
            let earned_bytes = received_bytes.max(least_bytes_in(self.heard_at.elapsed(), settings));
            credit.earn(earned_bytes / 2);
        } else if position.lag_bytes > self.least_lag_bytes + far_bytes {
            tracing::info!(node = %name, position.lag_bytes, "throttling writes until a delta node catches up");
            self.credit = Some(Credit { all_bytes: 0, light_bytes: 1 });
        }
    }
}

impl Credit {
    fn allows(&self, weight: WriteWeight) -> bool {
        match weight {
            WriteWeight::Heavy => self.all_bytes > 0,
            WriteWeight::Light => self.light_bytes > 0,
        }
    }

    fn spend(&mut self, size_bytes: u64, weight: WriteWeight) {
        self.all_bytes = self.all_bytes.saturating_sub_unsigned(size_bytes);
        if weight == WriteWeight::Light {
            self.light_bytes = self.light_bytes.saturating_sub_unsigned(size_bytes);
        }
    }

    /// Credit that was not used lapses, or a pause in the load would be followed by a burst. Light writes may take only
    /// three quarters of it, so they cannot starve the heavy ones.
    fn earn(&mut self, size_bytes: u64) {
        self.all_bytes = self.all_bytes.min(0).saturating_add_unsigned(size_bytes);
        self.light_bytes = self.light_bytes.min(0).saturating_add_unsigned(size_bytes / 4 * 3);
    }
}

impl SpeedWindow {
    fn new(progress: Progress, position: ReplicaLag) -> Self {
        Self {
            began: Instant::now(),
            log_end: position.end,
            received_bytes: progress.received_bytes,
            written_bytes: position.written_bytes,
        }
    }
}

fn patience(settings: &LogSettings) -> Duration {
    settings.down_after * PATIENCE_FACTOR
}

fn least_bytes_in(time: Duration, settings: &LogSettings) -> u64 {
    (settings.min_replica_bytes_per_second as f64 * time.as_secs_f64()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// One node that stays at LSN 1 while the log ends at 100, under a load of 100 MiB a second.
    struct Laggard {
        flow: FlowControl,
        settings: LogSettings,
        received_bytes: u64,
        written_bytes: u64,
        has_load_ended: bool,
    }

    impl Default for Laggard {
        fn default() -> Self {
            let settings = LogSettings { min_replica_bytes_per_second: 8 * MIB, ..LogSettings::default() };
            Self { flow: FlowControl::new(), settings, received_bytes: 0, written_bytes: 0, has_load_ended: false }
        }
    }

    impl Laggard {
        /// Sends a heartbeat each second.
        async fn receives(&mut self, seconds: u32, mib_per_second: u64, lag_mib: u64) {
            for _ in 0..seconds {
                tokio::time::advance(Duration::from_secs(1)).await;
                self.received_bytes += mib_per_second * MIB;
                self.written_bytes += if self.has_load_ended { 0 } else { 100 * MIB };
                let progress = Progress {
                    needs_after: Lsn(1),
                    read_through: Lsn(1),
                    is_resting: false,
                    received_bytes: self.received_bytes,
                    budget_bytes: 8 << 30,
                };
                let position = ReplicaLag {
                    end: Lsn(100),
                    lag_bytes: lag_mib * MIB,
                    written_bytes: self.written_bytes,
                    is_up: false,
                };
                self.flow.hear(&"a".into(), progress, position, &self.settings);
            }
        }

        /// How many writes of one MiB pass at once, up to a thousand.
        fn passing_writes(&mut self) -> usize {
            (0..1000).take_while(|_| self.flow.try_spend(MIB, WriteWeight::Heavy, &self.settings)).count()
        }

        fn is_awaited(&self) -> bool {
            self.flow.awaited([&"a".into()], &self.settings).is_some()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writers_get_half_from_when_it_is_far_behind_until_it_has_caught_up() {
        let mut node = Laggard::default();
        for (lag_mib, passing) in [(0, 1000), (1000, 1000), (1100, 30), (200, 30), (100, 1000), (200, 1000)] {
            node.receives(5, 60, lag_mib).await;
            assert_eq!((node.passing_writes(), node.is_awaited()), (passing, true), "at a lag of {lag_mib} MiB");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stalls_never_stops_writers_and_is_given_up_for_longer_each_time() {
        let mut node = Laggard::default();
        node.receives(1, 0, 0).await;
        for seconds_ignored in [20, 40] {
            node.receives(9, 0, 2000).await;
            assert_eq!((node.passing_writes(), node.is_awaited()), (4, true));
            node.receives(1, 0, 2000).await;
            node.receives(seconds_ignored - 1, 60, 2000).await;
            assert_eq!((node.passing_writes(), node.is_awaited()), (1000, false));
            node.receives(1, 60, 2000).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_starts_far_behind_slows_nobody_unless_it_loses_ground() {
        let mut node = Laggard::default();
        for (lag_mib, passing) in [(3000, 1000), (2000, 1000), (3100, 30)] {
            node.receives(5, 60, lag_mib).await;
            assert_eq!(node.passing_writes(), passing, "at a lag of {lag_mib} MiB");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_hovers_around_the_floor_stays_given_up_until_the_load_ends() {
        let mut node = Laggard::default();
        node.receives(11, 7, 2000).await;
        for mib_per_second in [9, 7, 11, 9] {
            node.receives(100, mib_per_second, 2000).await;
            assert_eq!(node.flow.given_up(), ["a".into()]);
        }
        node.has_load_ended = true;
        node.receives(10, 7, 2000).await;
        assert!(node.is_awaited());
    }

    #[tokio::test(start_paused = true)]
    async fn light_writes_have_a_bound_but_do_not_wait_for_heavy_ones() {
        let mut node = Laggard::default();
        node.receives(1, 64, 0).await;
        node.receives(5, 64, 2000).await;
        assert!(node.flow.try_spend(1000 * MIB, WriteWeight::Heavy, &node.settings));
        let light_writes = (0..1000).take_while(|_| node.flow.try_spend(MIB, WriteWeight::Light, &node.settings));
        assert_eq!(light_writes.count(), 24);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_stops_throttling_writers_at_once_but_is_awaited_for_a_while() {
        let mut node = Laggard::default();
        node.receives(1, 60, 0).await;
        node.receives(5, 60, 2000).await;
        tokio::time::advance(node.settings.down_after).await;
        assert_eq!((node.passing_writes(), node.is_awaited()), (1000, true));
        tokio::time::advance(patience(&node.settings) - node.settings.down_after).await;
        assert_eq!((node.passing_writes(), node.is_awaited()), (1000, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_awaits_the_nodes_that_it_has_yet_to_hear() {
        let node = Laggard::default();
        assert!(node.is_awaited());
        tokio::time::advance(patience(&node.settings)).await;
        assert!(!node.is_awaited());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_restarting_is_given_up() {
        let mut node = Laggard::default();
        for restarts in 0..=MAX_RESTARTS {
            node.received_bytes = 0;
            node.receives(5, 60, 2000).await;
            assert_eq!(node.is_awaited(), restarts < MAX_RESTARTS);
        }
    }
}
