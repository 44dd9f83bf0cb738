//! Asks the tiles of a dashboard: at once, on all the query nodes, and again after a passing failure.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{DriverState, back_off};
use crate::client::Failure;
use crate::fleet::Node;
use crate::history::{Answer, Audience, Wait};
use crate::workload::text::ORDER_COLUMNS;
use crate::workload::tiles::{Load, Tile};
use crate::workload::{Micros, Sequence, viewers};

/// A tile that has taken this long has failed.
const DEADLINE: Duration = Duration::from_secs(60);
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

impl DriverState {
    /// Runs the tiles of an analyst's load, and returns whether all of them were answered.
    pub async fn show(self: Arc<DriverState>, load: Load) -> bool {
        let wait = self.ask_all(&load, Audience::Analysts).await;
        if load.is_dashboard {
            self.history.lock().waits.push(wait);
            self.recent.lock().dashboards.push(wait.length());
        }
        wait.finished.is_some()
    }

    pub(super) async fn ask_all(&self, load: &Load, audience: Audience) -> Wait {
        let first_turn = rand::random::<u32>() as usize;
        let due = load.due;
        let ask = |(turn, &tile)| async move {
            let answered = tokio::time::timeout(DEADLINE, self.ask(tile, audience, due, turn)).await;
            answered.inspect_err(|_| self.note_failure("tile", &Failure::silence())).ok().flatten()
        };
        let replies = futures::future::join_all((first_turn..).zip(&load.tiles).map(ask)).await;
        Wait { due, finished: replies.into_iter().try_fold(due, |last, received| Some(last.max(received?))) }
    }

    /// Returns when the answer came, if one did.
    async fn ask(&self, tile: Tile, audience: Audience, due: Micros, turn: usize) -> Option<Micros> {
        let connections = match audience {
            Audience::Analysts => &self.tile_connections,
            Audience::Viewers => &self.viewer_connections,
        };
        let _connection = connections.acquire().await.ok()?;
        for attempt in 0.. {
            let node = self.fleet.pick(turn + attempt);
            // Boxed, so that tiles which still wait for a connection are small.
            match Box::pin(node.while_reachable(self.ask_node(&node, tile, audience, due))).await {
                Ok(received) => return Some(received),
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

    async fn ask_node(&self, node: &Node, tile: Tile, audience: Audience, due: Micros) -> Result<Micros, Failure> {
        let role = (self.plan.policies && audience == Audience::Viewers).then_some(viewers::ROLE);
        let mut connection = node.borrow_connection(role).await?;
        // Connections are shared, and some side runs switch reuse half-way, so the setting goes with the tile.
        if !self.reuse_aggregates.load(Relaxed) {
            connection.queue("SET silt.reuse_aggregates = off");
        } else if !self.plan.reuse_aggregates {
            connection.queue("SET silt.reuse_aggregates = on");
        }
        for setting in &self.plan.session_settings {
            connection.queue(&format!("SET {setting}"));
        }
        match audience {
            Audience::Analysts => connection.queue(&format!("{BEGIN}; {PROGRESS}; {}; COMMIT", self.sql(&tile))),
            Audience::Viewers => {
                let (sql, values) = viewers::prepared(&tile, self.plan.policies);
                if self.plan.policies {
                    connection.queue(&viewers::choice_of_game(&tile));
                }
                if !rand::random_ratio(1, self.plan.viewers_claim_one_in) {
                    connection.queue_prepared(sql, &values);
                    connection.replies(|_, _| {}).await?;
                    node.give_back(connection);
                    return Ok(self.now());
                }
                connection.queue(&format!("{BEGIN}; {PROGRESS}"));
                connection.queue_prepared(sql, &values);
                connection.queue("COMMIT");
            }
        }
        let (mut progress, mut rows) = (Vec::new(), Vec::new());
        let sent = self.now();
        connection.replies(|result, line| [&mut progress, &mut rows][result.min(1)].extend_from_slice(line)).await?;
        let received = self.now();
        node.give_back(connection);
        let claims = parse_claims(&progress, self.plan.shape.sources).unwrap_or_default();
        let rows = String::from_utf8_lossy(&rows).into_owned();
        let answer = Answer { tile, audience, node: node.address.clone(), due, sent, received, claims, rows };
        self.history.lock().answers.push(answer);
        Ok(received)
    }

    fn sql(&self, tile: &Tile) -> String {
        // The replay knows an order's columns, and not the random key that may come before them.
        match self.plan.shape.random_keys {
            true => tile.sql().replace("SELECT *", &format!("SELECT {ORDER_COLUMNS}")),
            false => tile.sql(),
        }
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
