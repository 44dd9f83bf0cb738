//! A log node, a delta node and a query engine on simulated machines, so that all of their work is on one thread. Nothing folds.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::util::display::array_value_to_string;
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::memory::InMemory;
use silt_core::access::RoleId;
use silt_core::catalog::{Member, MemberState, Role};
use silt_delta::{DeltaClient, DeltaNode};
use silt_host::simulated::{Serving, World};
use silt_log::{CommitRequest, Ddl, LogClient, LogNode, Op};
use silt_query::{Engine, EngineSettings, Query, QuerySettings};
use silt_scan::fused::Reuse;
use silt_scan::reader::TableReader;
use silt_store::Store;

use crate::orders::{Order, schema_of, upserts};

const BATCH_ROWS: usize = 8000;
/// In simulated time.
const STARTING_TIME: Duration = Duration::from_secs(10);

pub struct Database {
    engine: Engine,
    _serving: [Serving; 2],
}

impl Database {
    /// The nodes run until the runtime is dropped.
    pub async fn start() -> Result<Self> {
        let world = World::new(0);
        let store = Store::new(Arc::new(InMemory::new()), world.random.clone());
        let [log_host, delta_host, host] = ["log", "delta", "query"].map(|name| world.host(name, &world.disk()));
        let join = vec!["log".to_owned()];

        let (me, mut routes) = (member("log", Role::Log), log_host.rpc.routes());
        let (_, running) = LogNode::start(log_host, store.clone(), me, join.clone(), <_>::default(), &mut routes);
        let serving_log = world.network.serve("log", routes);
        tokio::spawn(async { running.await.expect("the log runs") });

        let (me, mut routes) = (member("delta", Role::Delta), delta_host.rpc.routes());
        let feed = LogClient::connect(&delta_host, &join, <_>::default()).await;
        let (_, running) = DeltaNode::start(&delta_host, store.clone(), feed, me, <_>::default(), &mut routes);
        let serving_delta = world.network.serve("delta", routes);
        tokio::spawn(running);
        tokio::time::sleep(STARTING_TIME).await;

        let log = LogClient::connect(&host, &join, <_>::default()).await;
        let delta = DeltaClient::new(&host, <_>::default());
        let reader = TableReader::open(&host, store, log.clone(), delta.clone(), Path::new(""), <_>::default()).await;
        let settings = EngineSettings { threads: 1, auto_rollup_ratio: 0.0, ..EngineSettings::default() };
        Ok(Self { engine: Engine::new(reader, log, delta, settings, None)?, _serving: [serving_log, serving_delta] })
    }

    /// Creates the table `orders`, and upserts these versions in turn.
    pub async fn load(&self, columns: &[usize], versions: &[Order]) -> Result<()> {
        let log = self.engine.log();
        let create = Ddl::CreateTable {
            name: "orders".into(),
            schema: schema_of(columns),
            tablets: None,
            if_not_exists: false,
            alias: Ddl::alias(0),
            is_from_the_past: false,
        };
        log.commit(CommitRequest::of([Op::Ddl(Box::new(create))])).await?;
        let table = *log.snapshot().await?.catalog.tables.keys().next().context("the table is missing")?;
        for orders in versions.chunks(BATCH_ROWS) {
            log.commit(CommitRequest::of([Op::Write(upserts(table, columns, orders))])).await?;
        }
        Ok(())
    }

    /// It reads every row, and reuses no earlier query's sums.
    pub async fn query(&self, sql: &str) -> Result<Vec<RecordBatch>> {
        let settings = QuerySettings { role: RoleId::ADMIN, reuse_aggregates: Reuse::Off, ..QuerySettings::default() };
        let query = Query { sql: sql.into(), parameters: Vec::new(), settings: Arc::new(settings), scope: None };
        Ok(self.engine.run(query).await?.try_collect().await?)
    }
}

fn member(name: &str, role: Role) -> Member {
    Member {
        name: name.into(),
        role,
        state: MemberState::Starting,
        rpc: name.into(),
        http: String::new(),
        sql: None,
        zone: None,
        pool: <_>::default(),
    }
}

/// Each row's values with spaces between them. The lines are sorted.
pub fn lines_of(batches: &[RecordBatch]) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for batch in batches {
        for row in 0..batch.num_rows() {
            let values = batch.columns().iter().map(|column| array_value_to_string(column, row));
            lines.push(values.process_results(|mut values| values.join(" "))?);
        }
    }
    lines.sort_unstable();
    Ok(lines)
}
