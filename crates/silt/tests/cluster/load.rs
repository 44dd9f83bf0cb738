//! Writers and readers to keep running while a test breaks things. Every answer is checked.
//!
//! Step `n` of a writer inserts row `n`, and every third also deletes row `n / 3`, which by then is usually in a file.
//! So its rows are exactly those above `n / 3` and up to `n`. A lost write leaves a hole, a lost delete leaves a
//! straggler, and a stale answer has too low an `n`. Any request may fail: [`Load::goes_on`] says when they must not.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};

use crate::harness::{Cluster, connect, eventually, rows_with_retry, try_rows};

const WRITERS: usize = 4;
const QUERY_NODES: usize = 2;
const PAUSE: Duration = Duration::from_millis(10);
const SUMMARY: &str = "SELECT writer, max(step), min(step), count(*), sum(step), sum(echo) FROM steps GROUP BY writer";

/// Folds, bitmaps, checkpoints and collection, all many times in one short test.
pub const HURRIED: &[&str] = &[
    "--set=fold.scheduler_interval=100ms",
    "--set=fold.min_fold_bytes=1",
    "--set=fold.fold_interval=700ms",
    "--set=fold.min_bitmap_tombstones=1",
    "--set=fold.small_tablet_bytes=0",
    "--set=fold.checkpoint_interval=700ms",
    "--set=fold.gc_interval=500ms",
    "--set=history.retention=0s",
    "--set=log.segment_bytes=20000",
    "--set=log.tail_bytes=0",
    "--set=log.retention_bytes=0",
];

pub struct Load {
    counts: Arc<Counts>,
    tasks: JoinSet<()>,
}

#[derive(Default)]
struct Counts {
    /// Each writer's last acknowledged step.
    steps: [AtomicU64; WRITERS],
    /// How many right answers each query node has given.
    answers: [AtomicU64; QUERY_NODES],
}

impl Load {
    pub async fn start(cluster: &Cluster) -> Self {
        let create = "CREATE TABLE steps (writer INT, step BIGINT, echo BIGINT, PRIMARY KEY (writer, step))";
        rows_with_retry(&cluster.client(0).await, &format!("{create} WITH (tablets = 2)")).await;
        let mut load = Self { counts: Arc::default(), tasks: JoinSet::new() };
        for writer in 0..WRITERS {
            let (url, counts) = (cluster.url(writer % QUERY_NODES), load.counts.clone());
            load.tasks.spawn(async move {
                loop {
                    if let Ok(client) = connect(&url).await {
                        while counts.write(&client, writer).await.is_ok() {
                            sleep(PAUSE).await;
                        }
                    }
                    sleep(PAUSE).await;
                }
            });
        }
        for node in 0..QUERY_NODES {
            let (url, counts) = (cluster.url(node), load.counts.clone());
            load.tasks.spawn(async move {
                loop {
                    if let Ok(client) = connect(&url).await {
                        while counts.read(&client, node).await.is_ok() {
                            sleep(PAUSE).await;
                        }
                    }
                    sleep(PAUSE).await;
                }
            });
        }
        load.goes_on().await;
        load
    }

    /// Until every writer has been acknowledged many more times, and then every query node has answered again.
    pub async fn goes_on(&mut self) {
        let counts = self.counts.clone();
        self.wait_for("writes", &counts.steps, 15).await;
        self.wait_for("answers", &counts.answers, 2).await;
    }

    /// Lets it run for a while, whether or not it gets anywhere.
    pub async fn tries_for(&mut self, duration: Duration) {
        sleep(duration).await;
        self.check();
    }

    async fn wait_for(&mut self, what: &str, counts: &[AtomicU64], more: u64) {
        let goals = Vec::from_iter(counts.iter().map(|count| count.load(SeqCst) + more));
        eventually(what, async || {
            self.check();
            counts.iter().zip(&goals).all(|(count, &goal)| count.load(SeqCst) >= goal).then_some(())
        })
        .await;
    }

    fn check(&mut self) {
        if let Some(ended) = self.tasks.try_join_next() {
            panic!("a client has found a fault: {ended:?}");
        }
    }
}

impl Counts {
    async fn write(&self, client: &Client, writer: usize) -> Result<(), Error> {
        let step = self.steps[writer].load(SeqCst) + 1;
        let mut sql = format!("BEGIN; SET LOCAL silt.source = 'w{writer}'; SET LOCAL silt.sequence = {step};");
        sql += &format!("INSERT INTO steps VALUES ({writer}, {step}, -{step});");
        if step.is_multiple_of(3) {
            sql += &format!("DELETE FROM steps WHERE writer = {writer} AND step = {};", step / 3);
        }
        try_rows(client, &(sql + "COMMIT")).await.inspect_err(|error| {
            let skips_ahead = error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
            assert!(!skips_ahead, "the log has forgotten writer {writer}'s steps before {step}");
        })?;
        self.steps[writer].store(step, SeqCst);
        Ok(())
    }

    async fn read(&self, client: &Client, node: usize) -> Result<(), Error> {
        let steps = || self.steps.each_ref().map(|step| step.load(SeqCst));
        let (before, found, after) = (steps(), try_rows(client, SUMMARY).await?, steps());
        for writer in 0..WRITERS {
            let summary_at = |step: u64| {
                let (first, count) = (step / 3 + 1, step - step / 3);
                let sum = (first + step) * count / 2;
                (step > 0).then(|| format!("{writer}|{step}|{first}|{count}|{sum}|-{sum}"))
            };
            let (found, possible) =
                (found.iter().find(|row| row.starts_with(&format!("{writer}|"))), before[writer]..=after[writer] + 1);
            assert!(possible.clone().any(|step| summary_at(step).as_ref() == found), "{found:?} at steps {possible:?}");
        }
        self.answers[node].fetch_add(1, SeqCst);
        Ok(())
    }
}
