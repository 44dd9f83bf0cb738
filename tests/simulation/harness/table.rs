//! One table's only writer. It resends until it knows the outcome, so its [`Model`] is always exact.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::ColumnType::{BigInt, Int, Text};
use silt_core::catalog::{Catalog, MemberState};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnId, Lsn, Result, Schema, TableId, row};
use silt_delta::Location;
use silt_log::{Alteration, CommitRequest, Ddl, Op, Outcome, ReadSet, ReadSetKind, Snapshot, SourcePosition};

use super::model::{Model, encode_key, key_of};
use super::{Cluster, Row, Rows, Write, eventually, read_table};

pub struct Table {
    pub id: TableId,
    name: String,
    pub model: Model,
    pub sequence: u64,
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
    pub async fn create(cluster: &Cluster, name: &str, is_versioned: bool) -> Self {
        let schema = first_schema(is_versioned);
        let mut table =
            Self { id: TableId::ZERO, name: name.into(), model: Model::new(Arc::new(schema.clone())), sequence: 0 };
        table.commit(cluster, CommitRequest::of([Ddl::create_table(name, schema, 1).into()])).await;
        table.id = cluster.snapshot().await.catalog.table_named(name).unwrap().id;
        table
    }

    pub async fn alter(&mut self, cluster: &Cluster, alteration: Alteration) {
        let alter =
            Ddl::AlterTable { name: self.name.as_str().into(), if_exists: false, alterations: vec![alteration] };
        self.commit(cluster, CommitRequest::of([alter.into()])).await;
        self.model.alter(cluster.snapshot().await.catalog.tables[&self.id].schema.clone());
    }

    pub async fn truncate(&mut self, cluster: &Cluster) {
        self.commit(cluster, CommitRequest::of([Ddl::Truncate { name: self.name.as_str().into() }.into()])).await;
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
        let batch = batch(self.id, &self.model.schema, writes, read.map(|read| &read.model.rows));
        let read_set = |read: &Moment| {
            let keys = Some(batch.hashes.clone());
            ReadSet { table: self.id, since: read.snapshot.lsn, keys, kind: ReadSetKind::HintsFresh }
        };
        let read_sets = read.map(read_set).into_iter().collect();
        let is_committed =
            self.commit(cluster, CommitRequest { read_sets, ..CommitRequest::of([Op::Write(batch)]) }).await;
        writes.iter().filter(|_| is_committed).for_each(|write| self.model.write(write));
        is_committed
    }

    pub async fn now(&self, cluster: &Cluster) -> Moment {
        let snapshot = cluster.snapshot().await;
        Moment { pin: Some(cluster.pins.pin(snapshot.lsn)), snapshot, table: self.id, model: self.model.clone() }
    }

    /// Checks what the table holds now, waiting for replicas if need be.
    pub async fn check(&self, cluster: &Cluster) -> Vec<(Location, Row)> {
        eventually("a scan", async || self.now(cluster).await.check(cluster).await).await
    }

    async fn commit(&mut self, cluster: &Cluster, mut transaction: CommitRequest) -> bool {
        transaction.source =
            Some(SourcePosition { name: self.name.as_str().into(), sequence: self.sequence + 1, previous: None });
        match eventually("a commit", async || cluster.client.log.commit(transaction.clone()).await).await {
            Outcome::Committed(_) | Outcome::Resent => self.sequence += 1,
            Outcome::Conflict { .. } => return false,
            Outcome::SchemaChanged(_) | Outcome::CatalogChanged => panic!("nobody else alters this table"),
        }
        true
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
            let found = read_table(&cluster.client, &catalog, self.table, self.snapshot.lsn).await?;
            self.model
                .assert_has(&found.iter().map(|(_, row)| (key_of(row), row.clone())).collect(), self.snapshot.lsn);
            readings.push(found);
        }
        assert!(readings.iter().all_equal(), "replicas disagree on where rows are");
        Ok(readings.remove(0))
    }
}

/// `(k BIGINT PRIMARY KEY, a INT, b TEXT)`, ordered by `a`, and perhaps with the version column `v`.
pub fn first_schema(is_versioned: bool) -> Schema {
    let columns = [("k", BigInt), ("a", Int), ("b", Text), ("v", BigInt)];
    let mut schema = Schema::new(&columns[..3 + usize::from(is_versioned)], 1);
    schema.order_by = vec![ColumnId(2)];
    if is_versioned {
        (schema.columns[3].nullable, schema.version_column) = (false, Some(ColumnId(4)));
    }
    schema
}

/// Partial updates take their hints from `read`.
pub fn batch(table: TableId, schema: &Schema, writes: &[Write], read: Option<&Rows>) -> Batch {
    let encode = |values: &Row| {
        let mut bytes = Vec::new();
        row::encode(schema.columns.iter().map(|column| values[&column.id].as_datum()), &mut bytes);
        bytes
    };
    let mut batch = BatchBuilder::default();
    for write in writes {
        let row = &encode(&write.whole_row(schema));
        let hint = read.and_then(|read| read.get(&write.key())).map(encode);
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
    batch.finish(table, schema.version)
}
