//! Loads the tables, and then plays the stream and the analysts together, and records what each query saw.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Context;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::model::{self, BATCH_INTERVAL, COLUMNS, Model, Progress, REPORTS, SITES, SOURCES};
use super::plan::VisitPlan;
use super::queries::{VisitQuery, VisitQueryKind};
use super::table::VisitTable;
use crate::client::{Connection, Failure};
use crate::history::NEVER;
use crate::workload::Micros;

/// A query that still has no connection this long after the run's end is never sent.
const OVERTIME: Duration = Duration::from_secs(10);
const LOADERS: u64 = 4;
const LOADED_AT_ONCE: u64 = 50_000;
/// A request that fails with a retryable error is sent again for this long.
const PERSISTENCE: Duration = Duration::from_secs(120);

/// One query, and what came back.
pub struct VisitAnswer {
    pub query: VisitQuery,
    /// What had been acknowledged before the query was sent.
    pub least: Progress,
    /// What the query's snapshot says it has.
    pub claimed: Progress,
    /// What had been sent before its reply came.
    pub most: Progress,
    pub lines: Vec<String>,
}

/// What the stream and the analysts did.
#[derive(Default)]
pub struct VisitHistory {
    /// For each batch that was sent in the measured time, how many rows it had, and how long after it was due it was acknowledged.
    pub batches: Vec<(usize, Micros)>,
    /// For each query that was due in the measured time, how long after that it was answered.
    pub waits: Vec<(VisitQueryKind, Micros)>,
    /// Those of the warm-up too.
    pub answers: Vec<VisitAnswer>,
    pub failures: Vec<String>,
    /// At the end.
    pub progress: Progress,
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

/// What [`RetryingClient::read_table`] must give.
pub fn checksum(table: &VisitTable) -> (u64, u64) {
    let rows = table.all().map(|visit| (1, xxh3_64(visit.line().as_bytes())));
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
    client.copy("visits_progress", (0..SOURCES).map(|source| format!("{source}\t0"))).await?;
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

/// A source's share of a batch, as text for `COPY`, and the number of its rows.
fn batch_text(model: Model, source: usize, batch: u64) -> (String, usize) {
    let versions = model.changed_by(source, batch).filter_map(|number| model.version(number, batch));
    let lines = versions.map(|(visit, is_deleted)| format!("{}\t{}\n", visit.line(), model::boolean(is_deleted)));
    let lines = lines.collect_vec();
    (lines.concat(), lines.len())
}

fn progress_of(batches: &[AtomicU64; SOURCES]) -> Progress {
    batches.each_ref().map(|batch| batch.load(SeqCst))
}

/// One run of the stream and the analysts.
pub struct VisitRun<'a> {
    plan: &'a VisitPlan,
    began: Instant,
    sent: [AtomicU64; SOURCES],
    acknowledged: [AtomicU64; SOURCES],
    arrivals: Mutex<std::vec::IntoIter<(Duration, VisitQuery)>>,
    history: Mutex<VisitHistory>,
}

impl<'a> VisitRun<'a> {
    /// The analysts' sessions have `settings`.
    pub async fn play(plan: &'a VisitPlan, addresses: &[String], settings: &[String]) -> Result<VisitHistory, Failure> {
        let run = Self {
            plan,
            arrivals: Mutex::new(plan.arrivals().into_iter()),
            began: Instant::now(),
            sent: Default::default(),
            acknowledged: Default::default(),
            history: Mutex::default(),
        };
        let client = |number: usize, settings| RetryingClient::new(&addresses[number % addresses.len()], settings);
        let sources = try_join_all((0..SOURCES).map(|source| run.stream(source, client(source, &[]))));
        let analysts = try_join_all((0..plan.connections).map(|analyst| run.ask(client(analyst, settings))));
        try_join(sources, analysts).await?;
        Ok(VisitHistory { progress: progress_of(&run.acknowledged), ..run.history.into_inner() })
    }

    /// Sends each batch when it is due, or as soon as the one before has been acknowledged.
    async fn stream(&self, source: usize, mut client: RetryingClient<'_>) -> Result<(), Failure> {
        let model = self.plan.model;
        let prepare = |batch| spawn_blocking(move || batch_text(model, source, batch));
        let mut next = prepare(1);
        for batch in 1.. {
            let (text, rows) = std::mem::replace(&mut next, prepare(batch + 1)).await.expect("making rows cannot fail");
            let due = self.began + BATCH_INTERVAL * batch as u32 - BATCH_INTERVAL * source as u32 / SOURCES as u32;
            sleep_until(due).await;
            let sent = self.began.elapsed();
            if sent >= self.plan.length() {
                break;
            }
            self.sent[source].store(batch, SeqCst);
            let send = async |connection: &mut Connection| {
                connection.queue(&format!(
                    "BEGIN; SET LOCAL silt.source = 'visits-{source}'; SET LOCAL silt.sequence = {batch}"
                ));
                queue_copy(connection, &format!("visits ({COLUMNS}, _deleted)"), &text);
                queue_copy(connection, "visits_progress", &format!("{source}\t{batch}\n"));
                connection.queue("COMMIT");
                connection.replies(|_, _| {}).await
            };
            client.persist(send).await?;
            self.acknowledged[source].store(batch, SeqCst);
            if sent >= self.plan.warm_up {
                self.history.lock().batches.push((rows, due.elapsed().as_micros() as Micros));
            }
        }
        Ok(())
    }

    /// Takes the next query whenever its connection is free.
    async fn ask(&self, mut client: RetryingClient<'_>) -> Result<(), Failure> {
        client.persist(async |_| Ok(())).await?;
        loop {
            let Some((due, query)) = self.arrivals.lock().next() else { return Ok(()) };
            sleep_until(self.began + due).await;
            let mut wait = NEVER;
            if self.began.elapsed() < self.plan.length() + OVERTIME {
                match self.answer(&mut client, query).await {
                    Ok(answer) => {
                        wait = (self.began + due).elapsed().as_micros() as Micros;
                        self.history.lock().answers.push(answer);
                    }
                    Err(failure) => self.history.lock().failures.push(format!("{} failed: {failure}", query.sql())),
                }
            }
            if due >= self.plan.warm_up {
                self.history.lock().waits.push((query.kind, wait));
            }
        }
    }

    async fn answer(&self, client: &mut RetryingClient<'_>, query: VisitQuery) -> anyhow::Result<VisitAnswer> {
        let least = progress_of(&self.acknowledged);
        let sql = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT batch FROM visits_progress ORDER BY id; {}; COMMIT",
            query.sql()
        );
        let rows = client.persist(async |connection| connection.query(&sql).await).await?;
        let mut lines = rows.into_iter().map(|fields| fields.join("\t"));
        let claimed = lines.by_ref().map_while(|batch| batch.parse().ok()).next_array();
        let claimed = claimed.context("its snapshot lacks a source's batch")?;
        Ok(VisitAnswer { query, least, claimed, most: progress_of(&self.sent), lines: lines.collect() })
    }
}
