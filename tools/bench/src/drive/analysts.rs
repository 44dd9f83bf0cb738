//! The analysts: dashboards whose tiles run at once, on all the query nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tokio::task::JoinSet;

use super::{DriverState, back_off};
use crate::client::Failure;
use crate::fleet::Node;
use crate::history::{Answer, Wait};
use crate::plan::{Driver, Side};
use crate::workload::text::ORDER_COLUMNS;
use crate::workload::tiles::{Analysts, Load, Tile};
use crate::workload::{Micros, Purpose, Sequence, SplitMix};

/// A tile that has taken this long has failed.
const DEADLINE: Duration = Duration::from_secs(60);

pub async fn run(run: Arc<DriverState>, driver: Driver) {
    let (plan, mut loads) = (&run.plan, JoinSet::new());
    run.sleep_until(plan.resumed_at).await;
    let groups = (0..plan.dashboards_at_once).map(|group| group * driver.of + driver.index);
    run.saturate(groups, run.end()).await;
    // Arrivals at the highest rate are thinned to the present one, which leaves a Poisson process.
    let rates = plan.fleets.iter().filter_map(|phase| phase.dashboards_per_second);
    let highest = rates.fold(plan.dashboards_per_second, f64::max);
    let (rate, mut random) = (highest / f64::from(driver.of), SplitMix::new(plan.shape.seed, Purpose::Thinning, 0, 0));
    let arrivals = Analysts::new(&run.workload, driver.index).arrivals(rate, plan.bursts && driver.index == 0);
    for mut load in arrivals.skip_while(|load| load.due < plan.resumed_at) {
        run.sleep_until(load.due.min(run.end())).await;
        if load.due >= run.end() {
            break;
        }
        let demand = *run.demand.lock();
        let is_wanted =
            if load.is_dashboard { random.unit() * highest < demand.dashboards_per_second } else { demand.bursts };
        if plan.side == Some(Side::Calm) {
            load.tiles.retain(Tile::sums_a_long_window);
        }
        if is_wanted && !load.tiles.is_empty() {
            run.note_lateness(load.due);
            loads.spawn(run.clone().show(load).map(drop));
        }
        while loads.try_join_next().is_some() {}
    }
    loads.join_all().await;
}

impl DriverState {
    /// Keeps one dashboard going for each of these groups of analysts, until `end`.
    pub async fn saturate(self: &Arc<DriverState>, groups: impl Iterator<Item = u32>, end: Micros) {
        let one_after_another = |group| {
            let run = self.clone();
            async move {
                let mut analysts = Analysts::new(&run.workload, group);
                while run.now() < end {
                    run.clone().show(analysts.dashboard(run.now())).await;
                }
            }
        };
        JoinSet::from_iter(groups.map(one_after_another)).join_all().await;
    }

    /// Runs the tiles of a load, and returns whether all of them were answered.
    pub async fn show(self: Arc<DriverState>, load: Load) -> bool {
        let first_turn = rand::random::<u32>() as usize;
        let (run, due) = (&*self, load.due);
        let ask = |(turn, &tile)| async move {
            let answered = tokio::time::timeout(DEADLINE, run.ask(tile, due, turn)).await;
            answered.inspect_err(|_| run.note_failure("tile", &Failure::silence())).ok().flatten()
        };
        let replies = futures::future::join_all((first_turn..).zip(&load.tiles).map(ask)).await;
        let finished = replies.into_iter().try_fold(load.due, |last, received| Some(last.max(received?)));
        if load.is_dashboard {
            let wait = Wait { due, finished };
            self.history.lock().waits.push(wait);
            self.recent.lock().dashboards.push(wait.length());
        }
        finished.is_some()
    }

    /// Returns when the answer came, if one did.
    async fn ask(&self, tile: Tile, due: Micros, turn: usize) -> Option<Micros> {
        let _connection = self.tile_connections.acquire().await.ok()?;
        for attempt in 0.. {
            let node = self.fleet.pick(turn + attempt);
            match node.while_reachable(self.ask_node(&node, tile, due)).await {
                Ok(answer) => {
                    let received = answer.received;
                    self.history.lock().answers.push(answer);
                    return Some(received);
                }
                Err(failure) => {
                    self.note_failure("tile", &failure);
                    if !failure.is_transient() {
                        break;
                    }
                }
            }
            back_off(attempt).await;
        }
        None
    }

    async fn ask_node(&self, node: &Node, tile: Tile, due: Micros) -> Result<Answer, Failure> {
        let mut connection = node.borrow_connection().await?;
        // Connections are shared, and some side runs switch reuse half-way, so the setting goes with the tile.
        if !self.reuse_aggregates.load(Relaxed) {
            connection.queue("SET silt.reuse_aggregates = off");
        } else if !self.plan.reuse_aggregates {
            connection.queue("SET silt.reuse_aggregates = on");
        }
        for setting in &self.plan.session_settings {
            connection.queue(&format!("SET {setting}"));
        }
        // The replay knows an order's columns, and not the random key that may come before them.
        let sql = if self.plan.shape.random_keys {
            tile.sql().replace("SELECT *", &format!("SELECT {ORDER_COLUMNS}"))
        } else {
            tile.sql()
        };
        connection.queue(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {PROGRESS}; {sql}; COMMIT"));
        let (mut progress, mut rows) = (Vec::new(), Vec::new());
        let sent = self.now();
        connection.replies(|result, line| [&mut progress, &mut rows][result.min(1)].extend_from_slice(line)).await?;
        let received = self.now();
        node.give_back(connection);
        let claims = parse_claims(&progress, self.plan.shape.sources).unwrap_or_default();
        let rows = String::from_utf8_lossy(&rows).into_owned();
        Ok(Answer { tile, node: node.address.clone(), due, sent, received, claims, rows })
    }
}

pub const PROGRESS: &str = "SELECT source_id, seq FROM progress";

/// `None` unless there is exactly one row for each source.
pub fn parse_claims(lines: &[u8], sources: u32) -> Option<Vec<Sequence>> {
    let mut claims = vec![None; sources as usize];
    for line in str::from_utf8(lines).ok()?.lines() {
        let (source, sequence) = line.split_once('\t')?;
        if claims.get_mut(source.parse::<usize>().ok()?)?.replace(sequence.parse().ok()?).is_some() {
            return None;
        }
    }
    claims.into_iter().collect()
}
