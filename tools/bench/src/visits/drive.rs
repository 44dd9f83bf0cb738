//! Loads the tables, and then plays the stream and the analysts together, and records what each query saw.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use rayon::prelude::*;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::model::{self, COLUMNS, Model, REPORTS, SITES};
use super::queries::VisitQuery;
use crate::client::{Connection, Failure};
use crate::workload::Micros;

const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// An analyst waits this long between an answer and the next query.
const THINKING_TIME: Duration = Duration::from_millis(200);
const LOADERS: u64 = 4;
const LOADED_AT_ONCE: u64 = 50_000;
/// A request that fails with a retryable error is sent again for this long.
const PERSISTENCE: Duration = Duration::from_secs(120);

/// One query, and what came back.
pub struct VisitAnswer {
    pub query: VisitQuery,
    /// The last batch that was acknowledged before the query was sent, and the last that was sent before its reply came.
    pub possible_batches: [u64; 2],
    /// The batch that the query's snapshot says it has.
    pub claimed_batch: Option<u64>,
    pub lines: Vec<String>,
    pub wait: Micros,
}

/// What the stream and the analysts did.
pub struct VisitHistory {
    /// For each batch, how many rows it had, and how long after it was due it was acknowledged.
    pub batches: Vec<(usize, Micros)>,
    pub answers: Vec<VisitAnswer>,
    pub elapsed: Duration,
}

/// A connection to one query node, which is opened again after a failure.
pub struct RetryingClient<'a> {
    address: &'a str,
    settings: &'a [String],
    connection: Option<Connection>,
}

impl<'a> RetryingClient<'a> {
    /// Each setting is a `NAME=VALUE`.
    pub fn new(address: &'a str, settings: &'a [String]) -> Self {
        Self { address, settings, connection: None }
    }

    /// Repeats `request` while it fails with a retryable error.
    async fn persist<T>(&mut self, request: impl AsyncFn(&mut Connection) -> Result<T, Failure>) -> Result<T, Failure> {
        let deadline = Instant::now() + PERSISTENCE;
        loop {
            let attempt = async {
                let mut connection = match self.connection.take() {
                    Some(connection) => connection,
                    None => self.connect().await?,
                };
                let outcome = request(&mut connection).await?;
                self.connection = Some(connection);
                Ok::<_, Failure>(outcome)
            };
            match attempt.await {
                Err(failure) if failure.is_transient() && Instant::now() < deadline => sleep(BATCH_INTERVAL).await,
                outcome => return outcome,
            }
        }
    }

    async fn connect(&self) -> Result<Connection, Failure> {
        let mut connection = Connection::open(self.address).await?;
        for setting in self.settings {
            connection.query(&format!("SET {setting}")).await?;
        }
        Ok(connection)
    }

    async fn copy(&mut self, table: &str, lines: impl Iterator<Item = String>) -> Result<(), Failure> {
        let text = String::from_iter(lines.map(|line| line + "\n"));
        self.persist(async |connection| {
            queue_copy(connection, table, &text);
            connection.replies(|_, _| {}).await
        })
        .await
    }

    /// The number of rows in `visits`, and the sum of their lines' hashes.
    pub async fn read_table(&mut self) -> Result<(u64, u64), Failure> {
        self.persist(async |connection| {
            let (mut rows, mut sum) = (0, 0_u64);
            connection.queue(&format!("SELECT {COLUMNS} FROM visits"));
            let on_row = |_, line: &[u8]| {
                rows += 1;
                sum = sum.wrapping_add(xxh3_64(line.trim_ascii_end()));
            };
            connection.replies(on_row).await.map(|()| (rows, sum))
        })
        .await
    }
}

/// What [`RetryingClient::read_table`] must give after `batch`.
pub fn expected_table(model: &Model, batch: u64) -> (u64, u64) {
    let rows = model.table(batch).map(|visit| (1, xxh3_64(visit.line().as_bytes())));
    rows.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1.wrapping_add(b.1)))
}

fn queue_copy(connection: &mut Connection, table: &str, text: &str) {
    connection.queue(&format!("COPY {table} FROM STDIN"));
    connection.queue_copy_data(text.as_bytes());
    connection.queue_copy_done();
}

pub async fn load(model: &Model, addresses: &[String]) -> Result<(), Failure> {
    let mut client = RetryingClient::new(&addresses[0], &[]);
    client.connect().await?.query(include_str!("schema.sql")).await?;
    let site = |site| format!("{}\t{}", model::site_name(site), model::plan_of(site));
    client.copy("sites", (0..SITES).map(site)).await?;
    let report = |report| {
        let (number, reason) = model.report(report);
        format!("{report}\t{}\t{reason}", model::uuid(model.id_of(number)))
    };
    client.copy("reports", (0..REPORTS).map(report)).await?;

    let loader = async |loader: u64| {
        let mut client = RetryingClient::new(&addresses[loader as usize % addresses.len()], &[]);
        for first in (loader * LOADED_AT_ONCE..model.preloaded).step_by((LOADERS * LOADED_AT_ONCE) as usize) {
            let numbers = (first..model.preloaded.min(first + LOADED_AT_ONCE)).into_par_iter();
            let lines: Vec<_> = numbers.filter_map(|number| Some(model.live(number, 0)?.line())).collect();
            client.copy("visits", lines.into_iter()).await?;
        }
        Ok::<_, Failure>(())
    };
    try_join_all((0..LOADERS).map(loader)).await?;
    client.persist(async |connection| connection.query("CHECKPOINT").await.map(drop)).await
}

/// One run of the stream and the analysts.
pub struct VisitRun<'a> {
    model: &'a Model,
    began: Instant,
    length: Duration,
    batches_sent: AtomicU64,
    batches_acknowledged: AtomicU64,
}

impl<'a> VisitRun<'a> {
    /// The analysts' sessions have `settings`.
    pub async fn play(
        model: &'a Model,
        addresses: &[String],
        settings: &[String],
        analysts: u64,
        length: Duration,
    ) -> Result<VisitHistory, Failure> {
        let run = Self { model, began: Instant::now(), length, batches_sent: 0.into(), batches_acknowledged: 0.into() };
        let analyst = |analyst: u64| {
            run.ask(analyst, RetryingClient::new(&addresses[(analyst as usize + 1) % addresses.len()], settings))
        };
        let stream = run.stream(RetryingClient::new(&addresses[0], &[]));
        let (batches, answers) = try_join(stream, try_join_all((0..analysts).map(analyst))).await?;
        Ok(VisitHistory { batches, answers: answers.into_iter().flatten().collect(), elapsed: run.began.elapsed() })
    }

    /// Sends each batch when it is due, or as soon as the one before has been acknowledged.
    async fn stream(&self, mut client: RetryingClient<'_>) -> Result<Vec<(usize, Micros)>, Failure> {
        let mut batches = Vec::new();
        while self.began.elapsed() < self.length {
            let batch = batches.len() as u64 + 1;
            let versions = self.model.changed_by(batch).filter_map(|number| self.model.version(number, batch));
            let lines =
                versions.map(|(visit, is_deleted)| format!("{}\t{}\n", visit.line(), model::boolean(is_deleted)));
            let text = String::from_iter(lines);
            let due = self.began + BATCH_INTERVAL * batch as u32;
            sleep_until(due).await;
            self.batches_sent.store(batch, SeqCst);
            let send = async |connection: &mut Connection| {
                connection
                    .queue(&format!("BEGIN; SET LOCAL silt.source = 'visits'; SET LOCAL silt.sequence = {batch}"));
                queue_copy(connection, &format!("visits ({COLUMNS}, _deleted)"), &text);
                queue_copy(connection, "visits_progress", &format!("0\t{batch}\n"));
                connection.queue("COMMIT");
                connection.replies(|_, _| {}).await
            };
            client.persist(send).await?;
            self.batches_acknowledged.store(batch, SeqCst);
            batches.push((self.model.changed_by(batch).count(), due.elapsed().as_micros() as Micros));
        }
        Ok(batches)
    }

    async fn ask(&self, analyst: u64, mut client: RetryingClient<'_>) -> Result<Vec<VisitAnswer>, Failure> {
        let mut answers = Vec::new();
        while self.began.elapsed() < self.length {
            let least_batch = self.batches_acknowledged.load(SeqCst);
            let query = VisitQuery::draw(self.model, analyst, answers.len() as u64, least_batch);
            let sql = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT batch FROM visits_progress; {}; COMMIT",
                query.sql()
            );
            let sent = Instant::now();
            let rows = client.persist(async |connection| connection.query(&sql).await).await?;
            let wait = sent.elapsed().as_micros() as Micros;
            let mut lines = rows.into_iter().map(|fields| fields.join("\t"));
            let claimed_batch = lines.next().and_then(|batch| batch.parse().ok());
            let possible_batches = [least_batch, self.batches_sent.load(SeqCst)];
            answers.push(VisitAnswer { query, possible_batches, claimed_batch, lines: lines.collect(), wait });
            sleep(THINKING_TIME).await;
        }
        Ok(answers)
    }
}
