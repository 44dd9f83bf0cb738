//! The load: sources, analysts and viewers, each on a schedule of its own.
//!
//! It is open-loop. What is due does not depend on how the database is doing, and everything is timed from when it
//! was due, so a stall is charged to all the work that it delayed.

pub mod ageing;
mod alarms;
mod analysts;
pub mod bulk;
pub mod ending;
pub mod preload;
pub mod rest;
mod stream;
mod tiles;
mod viewers;
pub mod views;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::alarms::Alarms;
use crate::client::Failure;
use crate::fleet::Fleet;
use crate::history::{Errors, History};
use crate::latency::Latency;
use crate::plan::{Driver, Phase, Plan, Side};
use crate::workload::{Micros, Workload};

/// Fifty analysts with eight tiles each, and a burst. Tiles beyond that wait their turn, on the clock.
const TILE_CONNECTIONS: usize = 450;
/// A fleet of many nodes serves more analysts than that, and so is allowed this many connections for each node.
const TILE_CONNECTIONS_A_NODE: usize = 8;

/// How much the analysts ask for. A side run may change it as it goes.
#[derive(Clone, Copy)]
pub struct Demand {
    pub dashboards_per_second: f64,
    pub bursts: bool,
}

impl Demand {
    pub const NONE: Demand = Demand { dashboards_per_second: 0.0, bursts: false };

    pub fn of(plan: &Plan) -> Demand {
        Demand { dashboards_per_second: plan.dashboards_per_second, bursts: plan.bursts }
    }

    /// A fleet that has a rate of its own gets no bursts.
    pub fn during(plan: &Plan, phase: &Phase) -> Demand {
        let own = |dashboards_per_second| Demand { dashboards_per_second, bursts: false };
        phase.dashboards_per_second.map_or(Demand::of(plan), own)
    }

    pub fn at_first(plan: &Plan) -> Demand {
        match plan.fleets.first() {
            _ if matches!(plan.side, Some(Side::Capacity | Side::Slope)) => Demand::NONE,
            Some(first) => Demand::during(plan, first),
            None => Demand::of(plan),
        }
    }
}

/// What the clients of one run share.
pub struct DriverState {
    pub plan: Plan,
    pub workload: Arc<Workload>,
    pub fleet: Arc<Fleet>,
    pub history: Mutex<History>,
    pub reuse_aggregates: AtomicBool,
    pub changes_acknowledged: AtomicU64,
    /// When the latest transaction to be acknowledged more than half a second late was.
    pub last_late_write: AtomicU64,
    demand: Mutex<Demand>,
    recent: Mutex<Recent>,
    tile_connections: Semaphore,
    viewer_connections: Semaphore,
    began: Instant,
    alarms: Alarms,
    /// No dashboard falls due from here on.
    end: AtomicU64,
}

/// What has happened since the last line of progress.
#[derive(Default)]
struct Recent {
    since: Micros,
    changes: u64,
    acknowledgments: Vec<Micros>,
    dashboards: Vec<Micros>,
    viewers: Vec<Micros>,
    errors: u64,
}

impl DriverState {
    pub fn new(
        plan: Plan,
        workload: Arc<Workload>,
        fleet: Arc<Fleet>,
        began: Instant,
        end: Micros,
    ) -> Arc<DriverState> {
        let writes = vec![Vec::new(); plan.shape.sources as usize];
        let largest_fleet = plan.fleets.iter().map(|phase| phase.nodes as usize).max().unwrap_or(0);
        Arc::new(DriverState {
            reuse_aggregates: AtomicBool::new(plan.reuse_aggregates),
            recent: Mutex::new(Recent { since: plan.resumed_at, ..Recent::default() }),
            demand: Mutex::new(Demand::at_first(&plan)),
            plan,
            workload,
            fleet,
            history: Mutex::new(History { writes, ..History::default() }),
            changes_acknowledged: AtomicU64::new(0),
            last_late_write: AtomicU64::new(0),
            tile_connections: Semaphore::new(TILE_CONNECTIONS.max(largest_fleet * TILE_CONNECTIONS_A_NODE)),
            viewer_connections: Semaphore::new(viewers::CONNECTIONS),
            began,
            alarms: Alarms::start(),
            end: AtomicU64::new(end),
        })
    }

    /// Runs a driver's sources and analysts until the end, and until what they have in flight is settled.
    pub async fn drive(self: &Arc<DriverState>, driver: Driver) {
        let mut clients = JoinSet::new();
        for source in (0..self.plan.shape.sources).filter(|&source| driver.takes(source.into())) {
            clients.spawn(stream::run_source(self.clone(), source));
        }
        clients.spawn(analysts::run(self.clone(), driver));
        if self.plan.viewers > 0 {
            clients.spawn(viewers::run(self.clone(), driver));
        }
        clients.join_all().await;
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn end(&self) -> Micros {
        self.end.load(Relaxed)
    }

    /// When the stream's last transaction falls due.
    fn end_of_stream(&self) -> Micros {
        self.end().saturating_add(self.plan.stream_alone)
    }

    pub fn end_at(&self, end: Micros) {
        self.end.store(end, Relaxed);
    }

    /// Returns the demand that it replaces.
    pub fn set_demand(&self, demand: Demand) -> Demand {
        std::mem::replace(&mut self.demand.lock(), demand)
    }

    pub async fn sleep_until(&self, at: Micros) {
        self.alarms.sleep_until(self.began.into_std() + Duration::from_micros(at)).await;
    }

    /// Rates and waits since this was last called.
    pub fn progress_line(&self) -> String {
        let now = self.now();
        let recent = std::mem::replace(&mut *self.recent.lock(), Recent { since: now, ..Recent::default() });
        let seconds = now.saturating_sub(recent.since).max(1) as f64 / 1e6;
        let (acks, waits) = (Latency::of(recent.acknowledgments), Latency::of(recent.dashboards));
        let viewers = match Latency::of(recent.viewers) {
            Latency { count: 0, .. } => String::new(),
            waits => format!(" | {:4.0} of viewers, p99 {:4.0} ms", waits.count as f64 / seconds, waits.p99_ms),
        };
        format!(
            "{:5.0} s {:7.0} changes/s, acknowledged p50 {:4.0} p99 {:4.0} ms | \
             {:4.1} dashboards/s, p50 {:4.0} worst {:4.0} ms{viewers}{}",
            now.saturating_sub(self.plan.resumed_at) as f64 / 1e6,
            recent.changes as f64 / seconds,
            acks.p50_ms,
            acks.p99_ms,
            waits.count as f64 / seconds,
            waits.p50_ms,
            waits.worst_ms,
            if recent.errors > 0 { format!(" | {} errors", recent.errors) } else { String::new() },
        )
    }

    fn note_lateness(&self, due: Micros) {
        self.history.lock().lateness.push(self.now().saturating_sub(due).try_into().unwrap_or(u32::MAX));
    }

    pub fn note_failure(&self, what: &str, failure: &Failure) {
        self.recent.lock().errors += 1;
        let first = || Errors { count: 0, first_at: self.now(), first_message: failure.to_string() };
        self.history.lock().errors.entry(format!("{what} {}", failure.sqlstate())).or_insert_with(first).count += 1;
    }
}

/// Waits before another attempt: briefly at first, since there may be another node, and never for long.
pub async fn back_off(attempt: usize) {
    tokio::time::sleep(Duration::from_millis(5 << attempt.min(5))).await;
}
