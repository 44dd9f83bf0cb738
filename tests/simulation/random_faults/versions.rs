//! SQL clients whose transactions stay open while a table with a `version_column` splits and moves.
//!
//! Keys are deleted all the time, and many inserts are too old to bring them back. An insert must be counted exactly if its snapshot
//! allows it, and must then take effect.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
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
        if stays_open {
            self.count_of(&mut transaction, &format!("DELETE FROM {LEDGER} WHERE k = -1")).await?;
            sleep(LONGEST_OPEN.mul_f64(self.random.random())).await;
            self.note_moves_since(&transaction);
        }
        let (mut intent, count) = (Intent::default(), self.random.random_range(1..6));
        for key in (0..self.workload.keys).choose_multiple(&mut self.random, count) {
            let effect = match !stays_open && self.random.random() {
                true => self.delete(&mut transaction, key).await?,
                false => self.insert(&mut transaction, key, stays_open).await?,
            };
            intent.effects.extend(effect.map(|effect| (LEDGER, effect)));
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

    /// Returns its effect, if it counted a row.
    async fn delete(&mut self, transaction: &mut Transaction, key: i64) -> Result<Option<Effect>> {
        let is_counted = self.count_of(transaction, &format!("DELETE FROM {LEDGER} WHERE k = {key}")).await? == Some(1);
        let effect = move |model: &mut Model| model.write(&Write::Delete(model.rows[&key].clone()));
        Ok(is_counted.then(|| Box::new(effect) as Effect))
    }

    async fn insert(&mut self, transaction: &mut Transaction, key: i64, is_late: bool) -> Result<Option<Effect>> {
        let now = self.oracle().next_number() as i64;
        let version = if is_late { self.random.random_range(0..=now) } else { now };
        let sql = format!("INSERT INTO {LEDGER} VALUES ({key}, {now}, '{now}', {version}) ON CONFLICT DO NOTHING");
        let is_counted = self.count_of(transaction, &sql).await? == Some(1);
        let takes_effect = move |model: &mut Model| {
            let mut new = row(key, now);
            new.insert(VERSION, Value::Int(version));
            let was_absent = !model.rows.contains_key(&key);
            model.write(&Write::Upsert(new));
            was_absent && model.rows.contains_key(&key)
        };
        if let Some(snapshot) = transaction.repeated_snapshot() {
            let table = snapshot.catalog().table_named(LEDGER).unwrap().id;
            self.oracle().read_by_sql(table, snapshot.lsn(), move |model, at| {
                assert_eq!(is_counted, takes_effect(&mut model.clone()), "whether {sql} counts a row at LSN {at}");
            });
        }
        let effect = move |model: &mut Model| assert!(takes_effect(model), "key {key} was counted, but not inserted");
        Ok(is_counted.then(|| Box::new(effect) as Effect))
    }
}
