//! Clients that make materialized views and read them, at fresh snapshots and at old ones. The oracle works out each answer from its own rows.
//!
//! Two more query nodes run only these, so that some readers are not at a rollup's homes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use silt_core::access::RoleId;
use silt_core::{ColumnId, Result, Value};
use silt_log::CommitDelay;
use silt_scan::reader::ReadSnapshot;
use tokio::time::{sleep, timeout};

use super::sql::{ACCOUNTS, Client};
use crate::harness::Model;

/// Each table, with a column of integers that is never null and never altered.
pub const VIEWED: [(&str, &str, ColumnId); 3] =
    [(ACCOUNTS, "a", ColumnId(2)), ("plain", "k", ColumnId(1)), ("versioned", "v", ColumnId(4))];
/// So many that a group often loses its last row.
const GROUPS: i64 = 13;

impl Client {
    pub(super) async fn view(&mut self) -> Result<()> {
        let (table, column, column_id) = *VIEWED.choose(&mut self.random).unwrap();
        let view = format!("{table}_sums");
        let snapshot = self.engine.reader().snapshot().await?;
        if snapshot.catalog().view_named(&view.as_str().into()).is_none() {
            let sql = format!(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS SELECT k % {GROUPS} AS g, count(*) AS n,
                 CAST(sum({column}) AS BIGINT) AS total, CAST(max({column}) AS BIGINT) AS top FROM {table} GROUP BY 1"
            );
            let transaction = self.transactions.begin(RoleId::ADMIN, CommitDelay::Off);
            // Other DDL may get in its way, in any manner.
            self.sql_writer.execute_and_commit(transaction, &sql, &[], &Arc::default()).await.ok();
            return Ok(());
        }
        if self.random.random_bool(0.2) {
            sleep(Duration::from_secs(4).mul_f64(self.random.random())).await;
        }
        let uses = self.uses(&snapshot, &view).await?;
        let sql = format!("SELECT * FROM {view} ORDER BY g");
        let found = timeout(self.patience(), self.query(&snapshot, &sql)).await.map_err(|_| self.cancelled())??;
        let id = snapshot.catalog().table_named(table).unwrap().id;
        self.oracle().read_by_sql(id, snapshot.lsn(), move |model, at| {
            assert_eq!(found, expected(model, column_id), "{sql} at LSN {at}");
        });
        let is_used = self.uses(&snapshot, &view).await? != uses;
        self.oracle().note(if is_used { "views read from rollups" } else { "views scanned" }, ());
        Ok(())
    }

    async fn uses(&self, snapshot: &ReadSnapshot, view: &str) -> Result<Vec<Vec<Value>>> {
        self.query(snapshot, &format!("SELECT uses FROM silt.rollups WHERE name = '{view}'")).await
    }
}

fn expected(model: &Model, column: ColumnId) -> Vec<Vec<Value>> {
    let mut groups = BTreeMap::<i64, Vec<i64>>::new();
    for (key, row) in &model.rows {
        let Value::Int(value) = row[&column] else { panic!("row {key} has no integer") };
        groups.entry(key % GROUPS).or_default().push(value);
    }
    let row = |(group, values): (i64, Vec<i64>)| {
        [group, values.len() as i64, values.iter().sum(), *values.iter().max().unwrap()].map(Value::Int).to_vec()
    };
    groups.into_iter().map(row).collect_vec()
}
