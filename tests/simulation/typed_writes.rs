//! The transaction manager's typed API, which writes rows, Arrow batches and DDL without any SQL text.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use datafusion::arrow::util::display::array_value_to_string;
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::access::{Object, Privileges, RoleId};
use silt_core::{ColumnId, ColumnType, RelationName, Schema, Value};
use silt_log::{AccessDdl, Alteration, CommitDelay, Ddl, NamingDdl, SourcePosition};
use silt_query::{Engine, Query, QuerySettings};
use silt_scan::reader::TableReader;
use silt_txn::WriteMode::{Delete, PartialUpdate, Upsert};
use silt_txn::{Transaction, TransactionManager};

use crate::harness::{Cluster, simulate};

const ALL: &[&str] = &["k", "n", "s"];

/// A cluster with the empty table `t (k BIGINT PRIMARY KEY, n SMALLINT, s TEXT)`.
struct Database {
    cluster: Cluster,
    engine: Engine,
    transactions: TransactionManager,
}

impl Database {
    async fn start() -> Self {
        let cluster = Cluster::start(0, Default::default()).await;
        let node = cluster.client.clone();
        let (log, delta) = (node.log, node.delta);
        let reader =
            TableReader::open(&node.host, node.store, log.clone(), delta.clone(), Path::new(""), Default::default())
                .await;
        let engine = Engine::new(reader, log, delta, Default::default(), None).unwrap();
        let transactions = TransactionManager::new(engine.clone(), node.host, Default::default());
        let database = Self { cluster, engine, transactions };

        let schema = Schema::new(&[("k", ColumnType::BigInt), ("n", ColumnType::SmallInt), ("s", ColumnType::Text)], 1);
        let create = Ddl::CreateTable {
            name: "t".into(),
            schema,
            tablets: None,
            if_not_exists: false,
            alias: Ddl::alias(0),
            is_from_the_past: false,
        };
        let mut transaction = database.begin();
        assert!(silt_statements::apply_ddl(&mut transaction, create).await.unwrap());
        transaction.commit().await.unwrap();
        database
    }

    fn begin(&self) -> Transaction {
        self.transactions.begin(RoleId::ADMIN, CommitDelay::Off)
    }

    async fn rows(&self) -> Vec<String> {
        let sql = "SELECT * FROM t ORDER BY k".into();
        let query = Query {
            sql,
            parameters: Vec::new(),
            settings: Arc::new(QuerySettings { role: RoleId::ADMIN, ..QuerySettings::default() }),
            scope: None,
        };
        let batches: Vec<_> = self.engine.run(query).await.unwrap().try_collect().await.unwrap();
        let line = |batch: &RecordBatch, row| {
            batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap()).join(",")
        };
        batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| line(batch, row))).collect()
    }
}

fn row(k: i64, n: i64, s: &str) -> [Value; 3] {
    [Value::Int(k), Value::Int(n), Value::Bytes(s.as_bytes().to_vec().into())]
}

fn ints(values: &[i32]) -> ArrayRef {
    Arc::new(Int32Array::from(values.to_vec()))
}

#[test]
fn rows_are_upserted_updated_and_deleted_in_order() {
    simulate(async {
        let database = Database::start().await;
        let mut transaction = database.begin();
        let rows = [row(1, 10, "a"), row(2, 20, "b"), row(3, 30, "c")];
        assert_eq!(transaction.write_rows("t", Upsert, ALL, &rows).await, Ok(3));
        transaction.write_rows("t", PartialUpdate, &["n", "k"], &[[11, 1].map(Value::Int)]).await.unwrap();
        transaction.write_rows("t", Delete, &["k"], &[[Value::Int(2)]]).await.unwrap();
        let savepoint = transaction.savepoint();
        transaction.write_rows("t", Delete, &["k"], &[[Value::Int(3)]]).await.unwrap();
        transaction.roll_back_to(savepoint);
        assert!(database.rows().await.is_empty());
        transaction.commit().await.unwrap();
        assert_eq!(database.rows().await, ["1,11,a", "3,30,c"]);
    });
}

#[test]
fn arrow_batches_are_cast_and_a_partial_update_keeps_a_racing_write() {
    simulate(async {
        let database = Database::start().await;
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None, Some("c")]));
        let batch = RecordBatch::try_from_iter([("s", texts), ("k", ints(&[1, 2, 3]))]).unwrap();
        let mut load = database.begin();
        assert_eq!(load.write_batch("t", Upsert, &batch).await, Ok(3));
        load.commit().await.unwrap();
        database.cluster.fold_everything().await;

        let mut slow = database.begin();
        let updates = RecordBatch::try_from_iter([("k", ints(&[1, 4])), ("n", ints(&[7, 8]))]).unwrap();
        slow.write_batch("t", PartialUpdate, &updates).await.unwrap();
        slow.write_batch("t", Delete, &RecordBatch::try_from_iter([("k", ints(&[3]))]).unwrap()).await.unwrap();
        let mut racer = database.begin();
        racer.write_rows("t", Upsert, ALL, &[row(1, 0, "raced")]).await.unwrap();
        racer.commit().await.unwrap();
        slow.commit().await.unwrap();
        assert_eq!(database.rows().await, ["1,7,raced", "2,,", "4,8,"]);
    });
}

#[test]
fn a_source_position_makes_a_commit_idempotent() {
    simulate(async {
        let database = Database::start().await;
        for text in ["first", "resent"] {
            let mut transaction = database.begin();
            transaction.write_rows("t", Upsert, ALL, &[row(1, 1, text)]).await.unwrap();
            transaction.set_source(SourcePosition { name: "feed".into(), sequence: 1, previous: None });
            transaction.commit().await.unwrap();
        }
        assert_eq!(database.rows().await, ["1,1,first"]);
    });
}

#[test]
fn values_and_constraints_are_checked() {
    simulate(async {
        let database = Database::start().await;
        let mut transaction = database.begin();
        let one = || Value::Int(1);
        for (values, code) in [
            (row(1, 1 << 20, "").to_vec(), "22003"),
            (vec![one(), one(), one()], "42804"),
            (vec![Value::Null, one(), Value::Null], "23502"),
            (vec![one()], "22023"),
        ] {
            let error = transaction.write_rows("t", Upsert, ALL, &[values]).await.unwrap_err();
            assert_eq!(error.sql_state().as_str(), code, "{error}");
        }
        assert!(transaction.is_empty());

        transaction.write_rows("t", Upsert, &["k"], &[[one()]]).await.unwrap();
        let table = transaction.catalog().await.unwrap().table_named("t").unwrap().id;
        let alterations = vec![Alteration::SetNotNull { table, column: ColumnId(2), name: "n".into() }];
        let alter = Ddl::AlterTable { name: "t".into(), if_exists: false, alterations };
        assert_eq!(
            silt_statements::apply_ddl(&mut transaction, alter).await.unwrap_err().sql_state().as_str(),
            "23502"
        );
    });
}

#[test]
fn the_typed_api_needs_the_same_privileges_as_sql() {
    simulate(async {
        let database = Database::start().await;
        let mut setup = database.begin();
        let grant = AccessDdl::SetPrivileges {
            object: Object::Relation("t".into()),
            privileges: Some(Privileges::INSERT),
            grantee: "feed".into(),
            is_granted: true,
        };
        for change in [AccessDdl::CreateRole { name: "feed".into(), options: Vec::new() }, grant] {
            silt_statements::apply_ddl(&mut setup, Ddl::Access(change)).await.unwrap();
        }
        setup.commit().await.unwrap();
        let feed = database.begin().catalog().await.unwrap().access.id_of("feed").unwrap();

        let mut transaction = database.transactions.begin(feed, CommitDelay::Off);
        for mode in [PartialUpdate, Delete] {
            let error = transaction.write_rows("t", mode, ALL, &[row(1, 1, "a")]).await.unwrap_err();
            assert_eq!(error.sql_state().as_str(), "42501");
        }
        let error = silt_statements::apply_ddl(&mut transaction, Ddl::Truncate { name: "t".into() }).await.unwrap_err();
        assert_eq!(error.sql_state().as_str(), "42501");
        transaction.write_rows("t", Upsert, ALL, &[row(1, 1, "a")]).await.unwrap();
        transaction.commit().await.unwrap();
        assert_eq!(database.rows().await, ["1,1,a"]);
    });
}

fn create_table(name: RelationName) -> Ddl {
    let schema = Schema::new(&[("k", ColumnType::BigInt)], 1);
    Ddl::CreateTable {
        name,
        schema,
        tablets: None,
        if_not_exists: false,
        alias: Ddl::alias(0),
        is_from_the_past: false,
    }
}

/// Replaces `t` with a new table that has only this key.
async fn swap_in(mut transaction: Transaction, key: i64) -> silt_core::Result<()> {
    let rename = |name: &str, to: &str| Ddl::Naming(NamingDdl::Rename { name: name.into(), to: to.into() });
    silt_statements::apply_ddl(&mut transaction, create_table("new".into())).await?;
    transaction.write_rows("new", Upsert, &["k"], &[[Value::Int(key)]]).await?;
    let drop_old = Ddl::DropTable { name: "old".into(), if_exists: false, cascade: true };
    for ddl in [rename("t", "old"), rename("new", "t"), drop_old] {
        silt_statements::apply_ddl(&mut transaction, ddl).await?;
    }
    transaction.commit().await
}

#[test]
fn racing_swaps_are_atomic_whenever_the_leader_is_lost() {
    simulate(async {
        let mut database = Database::start().await;
        swap_in(database.begin(), 0).await.unwrap();
        for round in 1..=12 {
            let mut possible = database.rows().await;
            let leader = database.cluster.leader().await;
            let keys = [2 * round, 2 * round + 1];
            let swaps = futures::future::join_all(keys.map(|key| swap_in(database.begin(), key)));
            let crash = async {
                tokio::time::sleep(Duration::from_millis(2 * round as u64 - 2)).await;
                database.cluster.machines.kill(&leader).await;
            };
            let (outcomes, ()) = futures::join!(swaps, crash);
            database.cluster.machines.start(&leader);
            tokio::time::sleep(Duration::from_secs(5)).await;
            if outcomes.iter().any(Result::is_ok) {
                possible.clear();
            }
            for (key, outcome) in keys.iter().zip(outcomes) {
                match outcome.map_err(|error| error.sql_state()).as_ref().map_err(|state| state.as_str()) {
                    Ok(()) | Err("40003") => possible.push(key.to_string()),
                    Err(state) => assert_eq!(state, "40001"),
                }
            }
            let found = database.rows().await;
            assert!(found.len() == 1 && possible.contains(&found[0]), "{found:?} is not one of {possible:?}");
            assert_eq!(database.cluster.snapshot().await.catalog.tables.len(), 1);
        }
    });
}

#[test]
fn a_new_leader_drops_the_temporary_tables_of_a_node_that_is_gone() {
    simulate(async {
        let mut database = Database::start().await;
        let mut transaction = database.begin();
        let schema = NamingDdl::CreateTemporarySchema { name: "pg_temp_1".into(), node: "gone".into() };
        for ddl in [Ddl::Naming(schema), create_table(RelationName::new("pg_temp_1", "t"))] {
            silt_statements::apply_ddl(&mut transaction, ddl).await.unwrap();
        }
        transaction.commit().await.unwrap();
        let leader = database.cluster.leader().await;
        database.cluster.machines.kill(&leader).await;
        assert_eq!(database.cluster.snapshot().await.catalog.tables.len(), 2);
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert_eq!(Vec::from_iter(database.cluster.snapshot().await.catalog.names.keys()), [&"t".into()]);
    });
}
