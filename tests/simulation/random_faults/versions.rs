//! SQL clients whose transactions stay open while a table with a `version_column` splits and moves.
//!
//! Keys are deleted all the time, and many inserts are too old to bring them back. An insert that is counted must take effect.

use std::time::Duration;

use rand::Rng;
use silt_core::access::RoleId;
use silt_core::{ColumnId, Result, Value};
use silt_log::CommitDelay;
use silt_txn::Transaction;
use tokio::time::sleep;

use super::oracle::{Effect, Intent};
use super::sql::{Client, row};
use crate::harness::{Model, Write};

pub const LEDGER: &str = "ledger";
const VERSION: ColumnId = ColumnId(4);
const LONGEST_OPEN: Duration = Duration::from_secs(4);

impl Client {
    /// Deletes and inserts a few keys. If `stays_open`, its snapshot is some seconds old by then.
    pub(super) async fn write_versions(&mut self, stays_open: bool) -> Result<()> {
        let mut transaction =
            self.transactions.begin(RoleId::ADMIN, CommitDelay::Off).with_repeatable_reads(stays_open);
        let mut intent = Intent::default();
        if stays_open {
            self.count_of(&mut transaction, &format!("DELETE FROM {LEDGER} WHERE k = -1")).await?;
            sleep(LONGEST_OPEN.mul_f64(self.random.random())).await;
            self.note_moves_since(&transaction);
        }
        for _ in 0..self.random.random_range(1..6) {
            let (sql, effect) = self.change_of_a_key(stays_open);
            if self.count_of(&mut transaction, &sql).await? == Some(1) {
                intent.effects.push((LEDGER, effect));
            }
        }
        self.commit_with_a_receipt(transaction, intent).await
    }

    async fn count_of(&mut self, transaction: &mut Transaction, sql: &str) -> Result<Option<u64>> {
        Ok(self.sql_writer.execute(transaction, sql, &[], &<_>::default()).await?.rows)
    }

    fn note_moves_since(&self, transaction: &Transaction) {
        let (snapshot, now) =
            (transaction.repeated_snapshot().expect("it has read"), self.engine.log().latest().catalog);
        for tablet in snapshot.catalog().tablets_of(snapshot.catalog().table_named(LEDGER).unwrap()) {
            match now.tablets.get(&tablet.id) {
                None => self.oracle().note("splits under open writes", tablet.id),
                Some(later) if tablet.replicas.iter().any(|name| !later.replicas.contains(name)) => {
                    self.oracle().note("moves under open writes", tablet.id);
                }
                Some(_) => {}
            }
        }
    }

    /// A statement, and what it does if it counts a row.
    fn change_of_a_key(&mut self, is_late: bool) -> (String, Effect) {
        let key = self.random.random_range(0..self.workload.keys);
        if !is_late && self.random.random() {
            let delete = move |model: &mut Model| model.write(&Write::Delete(model.rows[&key].clone()));
            return (format!("DELETE FROM {LEDGER} WHERE k = {key}"), Box::new(delete));
        }
        let now = self.oracle().next_number() as i64;
        let version = if is_late { self.random.random_range(0..=now) } else { now };
        let insert = move |model: &mut Model| {
            let mut new = row(key, now);
            new.insert(VERSION, Value::Int(version));
            assert!(!model.rows.contains_key(&key), "an insert of key {key} was counted, but it had a row");
            model.write(&Write::Upsert(new));
            assert!(model.rows.contains_key(&key), "an insert of key {key} was counted, but its version was too low");
        };
        (
            format!("INSERT INTO {LEDGER} VALUES ({key}, {now}, '{now}', {version}) ON CONFLICT DO NOTHING"),
            Box::new(insert),
        )
    }
}
