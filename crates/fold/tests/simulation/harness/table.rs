//! One table's only writer. It resends until it knows the outcome, so its [`Model`] is always exact.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use silt_core::ColumnType::{BigInt, Int, Text};
use silt_core::catalog::{Catalog, MemberState};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnId, Datum, KeyHash, Lsn, Result, Schema, TableId, key, row};
use silt_delta::Location;
use silt_log::{Alteration, Ddl, Guard, GuardKind, Op, Outcome, Snapshot, Source, Transaction};

use super::model::{Model, int};
use super::scan::Scan;
use super::{Cluster, Row, Write, eventually};

pub struct Table {
    pub id: TableId,
    name: String,
    pub model: Model,
    sequence: u64,
}

/// A pinned snapshot, and what the table holds in it.
#[derive(Clone)]
pub struct Moment {
    pub snapshot: Snapshot,
    pub table: TableId,
    pub model: Model,
    pub pin: Option<Arc<Lsn>>,
}

impl Table {
    /// `(k BIGINT PRIMARY KEY, a INT, b TEXT)`, ordered by `a`, and perhaps with the version column `v`.
    pub async fn create(cluster: &Cluster, name: &str, is_versioned: bool) -> Self {
        let columns = [("k", BigInt), ("a", Int), ("b", Text), ("v", BigInt)];
        let mut schema = Schema::new(&columns[..3 + usize::from(is_versioned)], 1);
        schema.order_by = vec![ColumnId(2)];
        if is_versioned {
            (schema.columns[3].nullable, schema.version_column) = (false, Some(ColumnId(4)));
        }
        let mut table =
            Self { id: TableId::ZERO, name: name.into(), model: Model::new(Arc::new(schema.clone())), sequence: 0 };
        table.commit(cluster, Transaction::of([Ddl::create_table(name, schema, 1).into()])).await;
        table.id = cluster.snapshot().await.catalog.table_named(name).unwrap().id;
        table
    }

    pub async fn alter(&mut self, cluster: &Cluster, alteration: Alteration) {
        let alter = Ddl::AlterTable { name: self.name.clone(), if_exists: false, alterations: vec![alteration] };
        self.commit(cluster, Transaction::of([alter.into()])).await;
        self.model.alter(cluster.snapshot().await.catalog.tables[&self.id].schema.clone());
    }

    pub async fn truncate(&mut self, cluster: &Cluster) {
        self.commit(cluster, Transaction::of([Ddl::Truncate { name: self.name.clone() }.into()])).await;
        self.model = Model::new(self.model.schema.clone());
    }

    /// One transaction.
    pub async fn write(&mut self, cluster: &Cluster, writes: &[Write]) {
        if !writes.iter().any(|write| matches!(write, Write::Merge(_))) {
            assert!(self.write_hinted(cluster, writes, None).await);
            return;
        }
        while !self.write_hinted(cluster, writes, Some(&self.now(cluster).await)).await {}
    }

    /// Partial updates bring the rows of `read` as their hints. False if the log finds those too old.
    pub async fn write_hinted(&mut self, cluster: &Cluster, writes: &[Write], read: Option<&Moment>) -> bool {
        let batch = self.batch(writes, read.map(|read| &read.model));
        let guard = |read: &Moment| {
            let keys = Some(batch.hashes.clone());
            Guard { table: self.id, since: read.snapshot.lsn, keys, kind: GuardKind::HintsFresh }
        };
        let guards = read.map(guard).into_iter().collect();
        let is_committed = self.commit(cluster, Transaction { guards, ..Transaction::of([Op::Write(batch)]) }).await;
        writes.iter().filter(|_| is_committed).for_each(|write| self.model.write(write));
        is_committed
    }

    pub async fn now(&self, cluster: &Cluster) -> Moment {
        let snapshot = cluster.snapshot().await;
        Moment { pin: Some(cluster.pin(snapshot.lsn)), snapshot, table: self.id, model: self.model.clone() }
    }

    /// Checks what the table holds now, waiting for replicas if need be.
    pub async fn check(&self, cluster: &Cluster) -> Vec<(Location, Row)> {
        eventually("a scan", async || self.now(cluster).await.check(cluster).await).await
    }

    async fn commit(&mut self, cluster: &Cluster, mut transaction: Transaction) -> bool {
        transaction.source = Some(Source { name: self.name.clone(), sequence: self.sequence + 1, previous: None });
        match eventually("a commit", async || cluster.client.log.commit(transaction.clone()).await).await {
            Outcome::Committed(_) | Outcome::Resent => self.sequence += 1,
            Outcome::Conflict { .. } => return false,
            Outcome::SchemaChanged(_) => panic!("nobody else alters this table"),
        }
        true
    }

    fn batch(&self, writes: &[Write], read: Option<&Model>) -> Batch {
        let schema = &self.model.schema;
        let encode = |values: &Row| {
            let mut bytes = Vec::new();
            row::encode(schema.columns.iter().map(|column| values[&column.id].as_datum()), &mut bytes);
            bytes
        };
        let mut batch = BatchBuilder::default();
        for write in writes {
            let row = &encode(&write.whole_row(schema));
            let hint = read.and_then(|read| read.rows.get(&write.key())).map(encode);
            let mut named = vec![0; schema.columns.len().div_ceil(8)];
            let indexes = write.values().keys().filter_map(|&id| schema.index_of(id));
            indexes.for_each(|index| named[index / 8] |= 1 << (index % 8));
            let action = match write {
                Write::Upsert(_) => Action::Upsert { row },
                Write::Merge(_) => Action::Merge { row, named: &named, hint: hint.as_deref() },
                Write::Delete(_) => Action::Delete,
            };
            batch.push(Change { key: &encode_key(write.key()), version: write.version(schema), action });
        }
        batch.finish(self.id, schema.version)
    }
}

impl Moment {
    /// Reads the table from each replica that is up. A read may fail, but one that is wrong panics.
    pub async fn check(&self, cluster: &Cluster) -> Result<Vec<(Location, Row)>> {
        let (mut readings, latest) = (Vec::new(), cluster.client.log.latest().catalog);
        let is_up = |name: &&_| latest.members.get(*name).is_some_and(|member| member.state == MemberState::Up);
        for turn in 0..2 {
            let mut catalog = Catalog::clone(&self.snapshot.catalog);
            for id in self.snapshot.catalog.tables[&self.table].tablets.values() {
                let replicas = &mut Arc::make_mut(&mut catalog.tablets[id]).replicas;
                *replicas = replicas.iter().filter(is_up).cycle().nth(turn).cloned().into_iter().collect();
            }
            readings.push(self.read(cluster, &catalog).await?);
        }
        assert!(readings.iter().all_equal(), "replicas disagree on where rows are");
        Ok(readings.remove(0))
    }

    async fn read(&self, cluster: &Cluster, catalog: &Catalog) -> Result<Vec<(Location, Row)>> {
        let (client, at, schema) = (&cluster.client, self.snapshot.lsn, &*self.model.schema);
        let mut found = Vec::new();
        for view in &client.delta.describe(catalog, self.table, at, &[]).await? {
            let rows = Scan { client, catalog, at, schema, view }.rows().await?;
            let hashes = catalog.tablets[&view.tablet].hashes;
            assert!(
                rows.iter().all(|(_, row)| hashes.contains(KeyHash::of(&encode_key(key_of(row))))),
                "a row has strayed"
            );
            found.extend(rows);
        }
        let rows: BTreeMap<_, _> = found.iter().map(|(_, row)| (key_of(row), row)).collect();
        assert_eq!(rows.len(), found.len(), "a key has two live rows at LSN {at}");
        for key in rows.keys().chain(self.model.rows.keys()) {
            assert_eq!(rows.get(key).copied(), self.model.rows.get(key), "key {key} at LSN {at}");
        }

        // The key indexes must agree with the scan.
        let keys = found.iter().map(|(_, row)| encode_key(key_of(row))).collect_vec();
        let located = client.delta.locate(catalog, self.table, &keys, at).await?;
        assert!(
            located.into_iter().eq(found.iter().map(|(location, _)| Some(*location))),
            "an index is wrong at LSN {at}"
        );
        Ok(found)
    }
}

fn key_of(row: &Row) -> i64 {
    int(&row[&ColumnId(1)])
}

fn encode_key(key: i64) -> Bytes {
    let mut bytes = Vec::new();
    key::encode([Datum::Int(key)].into_iter(), &mut bytes);
    bytes.into()
}
