//! Clients that ask the same few aggregates again and again, at fresh snapshots and at old ones, with reuse forced on. The oracle
//! works out each answer from its own rows.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_core::{ColumnId, Result, Value};
use silt_query::QuerySettings;
use silt_scan::fused::Reuse;
use tokio::time::{sleep, timeout};

use super::rollups::VIEWED;
use super::sql::Client;
use crate::harness::Model;

/// So many that a group often loses its last row.
const GROUPS: i64 = 7;

#[derive(Clone, Copy)]
struct Asked {
    column: ColumnId,
    /// It is a window in some files, and a filter that is put off in others.
    least_key: i64,
    has_maximum: bool,
}

impl Client {
    pub(super) async fn summarise(&mut self) -> Result<()> {
        let (table, name, column) = *VIEWED.choose(&mut self.random).unwrap();
        let least_key = *[-1, -1, 0, 2, 5].choose(&mut self.random).unwrap();
        let asked = Asked { column, least_key, has_maximum: self.random.random_bool(0.2) };
        let last = if asked.has_maximum { format!("max({name})") } else { format!("sum({name})") };
        let sql = format!(
            "SELECT k % {GROUPS}, count(*), CAST({last} AS BIGINT) FROM {table} WHERE k >= {least_key} GROUP BY 1 ORDER BY 1"
        );
        let snapshot = self.engine.reader().snapshot().await?;
        if self.random.random_bool(0.2) {
            sleep(Duration::from_secs(3).mul_f64(self.random.random())).await;
        }
        let settings = QuerySettings { reuse_aggregates: Reuse::Always, ..QuerySettings::default() };
        if self.random.random_bool(0.2) {
            let plan = self.query_with(settings.clone(), &snapshot, &format!("EXPLAIN ANALYZE VERBOSE {sql}")).await?;
            let text = |line: &Value| {
                if let Value::Bytes(line) = line { String::from_utf8_lossy(line).into_owned() } else { String::new() }
            };
            let plan = String::from_iter(plan.iter().flatten().map(text));
            for (counter, what) in [("summaries_reused=", "summaries read"), ("rows_corrected=", "summaries corrected")]
            {
                if plan.split_once(counter).is_some_and(|(_, count)| !count.starts_with('0')) {
                    self.oracle().note(what, ());
                }
            }
        }
        let patience = self.patience();
        let found =
            timeout(patience, self.query_with(settings, &snapshot, &sql)).await.map_err(|_| self.cancelled())??;
        let id = snapshot.catalog().table_named(table).unwrap().id;
        self.oracle().read_by_sql(id, snapshot.lsn(), move |model, at| {
            assert_eq!(found, expected(model, asked), "{sql} at LSN {at}");
        });
        Ok(())
    }
}

fn expected(model: &Model, asked: Asked) -> Vec<Vec<Value>> {
    let mut groups = BTreeMap::<i64, Vec<i64>>::new();
    for (key, row) in model.rows.range(asked.least_key..) {
        let Value::Int(value) = row[&asked.column] else { panic!("row {key} has no integer") };
        groups.entry(key % GROUPS).or_default().push(value);
    }
    let row = |(group, values): (i64, Vec<i64>)| {
        let last = if asked.has_maximum { *values.iter().max().unwrap() } else { values.iter().sum() };
        [group, values.len() as i64, last].map(Value::Int).to_vec()
    };
    groups.into_iter().map(row).collect()
}
