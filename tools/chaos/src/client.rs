//! A PostgreSQL client that sorts every answer into acknowledged, refused or unknown, and records it.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use tokio_postgres::{NoTls, SimpleQueryMessage};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::history::{Call, History, Outcome};

/// Far longer than any fault lasts, so that to pass it is to break "no request waits forever".
const PATIENCE: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// How often a client moves to another node, so that it reads on one what it wrote on another.
const MOVE_SHARE: f64 = 0.05;

/// What all clients share.
#[derive(Clone)]
pub struct ClientContext {
    pub seed: u64,
    pub history: Arc<History>,
    /// The `host:port` of each query node that a client might try.
    pub addresses: Arc<[String]>,
    /// Set once the faults are over and the cluster is whole again.
    pub stop: CancellationToken,
}

pub struct Client {
    pub random: StdRng,
    name: String,
    run: ClientContext,
    connection: Option<Connection>,
}

struct Connection {
    node: String,
    sql: Sql,
    _task: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

pub type SqlResult<T> = Result<T, tokio_postgres::Error>;

#[derive(Clone)]
pub struct Sql(pub Arc<tokio_postgres::Client>);

impl ClientContext {
    pub fn client(&self, name: String) -> Client {
        let seed = name.bytes().fold(self.seed, |seed, byte| seed.wrapping_mul(257).wrapping_add(byte.into()));
        Client { random: StdRng::seed_from_u64(seed), name, run: self.clone(), connection: None }
    }
}

impl Client {
    /// Sends one request, which `send` turns into SQL.
    pub async fn call<Request: Serialize, Reply: Serialize, F: Future<Output = SqlResult<Reply>>>(
        &mut self,
        request: Request,
        send: impl FnOnce(Sql) -> F,
    ) -> Call<Request, Reply> {
        let connection = self.connect().await;
        let history = &self.run.history;
        let broke = |promise: String| {
            history.violation(format!("{} on {}: {promise}", self.name, connection.node));
            Outcome::Unknown(promise)
        };
        let start = history.now();
        let outcome = match timeout(PATIENCE, send(connection.sql.clone())).await {
            Ok(Ok(reply)) => Outcome::Acknowledged(reply),
            Ok(Err(error)) => match error.as_db_error().map(|error| (error.code().code(), error.message())) {
                Some((code @ ("40001" | "53000"), why)) => Outcome::Refused(format!("{code} {why}")),
                // The second is a draining node closing the connection.
                Some((code @ ("40003" | "57P01"), why)) => Outcome::Unknown(format!("{code} {why}")),
                Some((code, why)) => broke(format!("a valid request failed with {code} {why}")),
                None => Outcome::Unknown(error.to_string()),
            },
            Err(_) => broke(format!("no answer in {PATIENCE:?}")),
        };
        let call = Call { node: connection.node.clone(), start, end: history.now(), request, outcome };
        history.call(&self.name, &call);
        if call.reply().is_none() {
            sleep(PAUSE_AFTER_ERROR).await;
        } else if !self.random.random_bool(MOVE_SHARE) {
            self.connection = Some(connection);
        }
        call
    }

    /// Repeats statements that are safe to repeat, until they are acknowledged. Returns their rows.
    pub async fn insist(&mut self, statements: &str) -> Vec<Vec<i64>> {
        loop {
            let call = self.call(statements, |sql| async move { sql.rows(statements).await }).await;
            if let Outcome::Acknowledged(rows) = call.outcome {
                return rows;
            }
        }
    }

    /// Waits up to so long, and says whether the run goes on.
    pub async fn rest(&mut self, most_ms: u64) -> bool {
        sleep(Duration::from_millis(self.random.random_range(0..=most_ms))).await;
        !self.run.stop.is_cancelled()
    }

    async fn connect(&mut self) -> Connection {
        loop {
            if let Some(connection) = self.connection.take().filter(|connection| !connection.sql.0.is_closed()) {
                return connection;
            }
            let node = self.run.addresses.choose(&mut self.random).expect("there are query nodes").clone();
            let url = format!("postgres://silt@{node}/silt");
            match timeout(CONNECT_TIMEOUT, tokio_postgres::connect(&url, NoTls)).await {
                Ok(Ok((client, task))) => {
                    let task = AbortOnDropHandle::new(tokio::spawn(task));
                    self.connection = Some(Connection { node, sql: Sql(Arc::new(client)), _task: task });
                }
                _ => sleep(PAUSE_AFTER_ERROR).await,
            }
        }
    }
}

impl Sql {
    /// Stands for a null, or for anything else that is not an integer. No workload stores it.
    pub const NOT_A_NUMBER: i64 = i64::MIN;

    /// The rows of all the statements.
    pub async fn rows(&self, statements: &str) -> SqlResult<Vec<Vec<i64>>> {
        let number = |text: Option<&str>| text.and_then(|text| text.parse().ok()).unwrap_or(Self::NOT_A_NUMBER);
        let rows = self.0.simple_query(statements).await?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|column| number(row.get(column))).collect()),
            _ => None,
        });
        Ok(rows.collect())
    }

    /// The same as text, in sorted order.
    pub async fn sorted_lines(&self, statements: &str) -> SqlResult<Vec<String>> {
        let mut lines = Vec::new();
        for message in self.0.simple_query(statements).await? {
            if let SimpleQueryMessage::Row(row) = message {
                lines.push(Vec::from_iter((0..row.len()).map(|column| row.get(column).unwrap_or("null"))).join("|"));
            }
        }
        lines.sort();
        Ok(lines)
    }

    /// The row count of one statement, sent by the extended protocol.
    pub async fn count(&self, statement: &str) -> SqlResult<u64> {
        self.0.execute(statement, &[]).await
    }
}
