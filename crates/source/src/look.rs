//! A look at PostgreSQL's catalog, for what its stream does not tell. It runs beside the stream, on a connection of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use silt_core::{Error, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::postgres::connection::{OriginConnection, parse_position};
use crate::postgres::describe::{FoundTable, describe};
use crate::postgres::inspect;
use crate::run::SourceRun;
use crate::socket::LONGEST_SILENCE;

const LOOK_INTERVAL: Duration = Duration::from_secs(4);

pub(crate) struct CatalogLook {
    /// One for each of the source's tables.
    pub tables: Vec<FoundTable>,
    /// Where PostgreSQL's log ended just afterwards.
    pub position: u64,
    pub remark: Option<String>,
}

/// Takes a look every few seconds, without holding up the stream.
pub(crate) struct CatalogWatch {
    connection: Arc<Mutex<OriginConnection>>,
    running: Option<AbortOnDropHandle<Result<CatalogLook>>>,
    last: Instant,
}

impl CatalogWatch {
    pub fn new(connection: OriginConnection) -> Self {
        Self { connection: Arc::new(Mutex::new(connection)), running: None, last: Instant::now() }
    }

    /// Returns a look that has finished, and begins one that is due.
    pub async fn poll(&mut self, run: &SourceRun) -> Result<Option<CatalogLook>> {
        if let Some(finished) = self.running.take_if(|running| running.is_finished()) {
            return finished.await.map_err(Error::internal)?.map(Some);
        }
        if self.running.is_none() && self.last.elapsed() >= LOOK_INTERVAL {
            let (run, connection) = (run.clone(), self.connection.clone());
            let looking = async move { look(&run, &mut *connection.lock().await, None).await };
            self.running = Some(AbortOnDropHandle::new(tokio::spawn(looking)));
            self.last = Instant::now();
        }
        Ok(None)
    }

    /// A look that is running is discarded, so that no look is older than the one before it.
    pub async fn look_now(&mut self, run: &SourceRun, after: Option<u32>) -> Result<CatalogLook> {
        if let Some(running) = self.running.take() {
            running.await.map_err(Error::internal)??;
        }
        self.last = Instant::now();
        look(run, &mut *self.connection.lock().await, after).await
    }
}

/// What it finds includes the DDL of the transaction `after`.
pub(crate) async fn look(run: &SourceRun, origin: &mut OriginConnection, after: Option<u32>) -> Result<CatalogLook> {
    if let Some(transaction) = after {
        until_visible(origin, transaction).await?;
    }
    run.check_harmless(origin).await?;
    let names = run.names();
    origin.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let tables = describe(origin, &names, &run.source.publication).await?;
    let all = if run.source.options.is_all_tables { inspect::user_tables(origin).await? } else { Vec::new() };
    let [position] = origin.query_one("COMMIT; SELECT pg_current_wal_flush_lsn()").await?;
    let names = BTreeSet::from_iter(names);
    let remark = all.iter().find(|name| !names.contains(*name)).map(|[schema, name]| {
        format!(
            "tables made since CREATE SOURCE, such as {schema}.{name}, are not followed until ALTER SOURCE … ADD TABLE"
        )
    });
    Ok(CatalogLook { tables, position: parse_position(&position)?, remark })
}

/// The stream can have a commit before other sessions see it, above all while that waits for a synchronous standby.
async fn until_visible(origin: &mut OriginConnection, transaction: u32) -> Result<()> {
    let sql = format!("SELECT FROM pg_locks WHERE transactionid = '{transaction}' AND mode = 'ExclusiveLock'");
    let began = Instant::now();
    while !origin.query::<0>(&sql).await?.is_empty() {
        if began.elapsed() > LONGEST_SILENCE / 2 {
            return Err(Error::retry(format!(
                "PostgreSQL's transaction {transaction} is slow to end; is a synchronous standby away?"
            )));
        }
        sleep(began.elapsed().min(Duration::from_secs(1))).await;
    }
    Ok(())
}
