//! A client that empties a table and bulk loads it, again and again, while the others write, alter and read it.
//!
//! It makes its rows up instead of reading objects, and from the shuffle on everything is real. The oracle is told that the
//! load is its rows upserted in order. So a wrong winner among duplicates, or a commit that overlooks a row or a marker,
//! shows in the next read.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnId, ColumnType, Error, ErrorKind, Result, Value};
use silt_fold::load::{ShuffleWriter, TableLoader};
use silt_host::rpc::Routes;
use silt_log::{Alteration, Ddl, Maintenance, Op, Outcome, Snapshot};
use silt_node::Node;

use super::clients::{Client, Draft, TABLES, WRITERS, assert_passing};
use crate::harness::{Write, batch};

pub fn keep_loading(mut node: Node, mut client: Client, routes: &mut Routes) -> impl Future<Output = ()> + use<> {
    // A few kilobytes make a stretch of a few rows.
    node.settings.load.memory_bytes = *[3000, 20_000, 1 << 30].choose(&mut client.random).unwrap();
    let loader = node.loader(client.node.log.clone(), 1);
    loader.serve(routes);
    async move {
        loop {
            if let Err(error) = load_once(&mut client, &loader).await {
                note_refusal(&client, &error);
            }
            client.rest().await;
        }
    }
}

fn note_refusal(client: &Client, error: &Error) {
    if client.workload.has_appends && error.kind == ErrorKind::Invalid(SqlState::UNIQUE_VIOLATION) {
        return client.workload.oracle.lock().note("appends of old keys", ());
    }
    // Duplicates are settled through a spill file, and a node whose disk is being made to fail must refuse that.
    if !error.message.ends_with("cannot use a spill file: the simulated disk failed") {
        assert_passing(error);
    }
    let causes = [
        ("was written during", "loads overtaken by a write"),
        ("was altered during", "loads overtaken by DDL"),
        ("was split during", "loads overtaken by a split"),
    ];
    for (_, what) in causes.into_iter().filter(|(words, _)| error.message.contains(words)) {
        client.workload.oracle.lock().note(what, ());
    }
}

async fn load_once(client: &mut Client, loader: &TableLoader) -> Result<()> {
    let snapshot = client.snapshot().await?;
    let name = TABLES[client.workload.quiet_table()].0;
    let table = snapshot.catalog.table_named(name).unwrap();
    let is_append = !loader.is_empty(&snapshot, table).await?;
    let open = if !is_append {
        let terms = loader.bulk_terms(&snapshot, table, client.random.random_range(0..20));
        client.node.log.begin_load(client.node.name.clone(), table.id, Some(terms)).await?
    } else if client.workload.has_appends && client.random.random_bool(0.8) {
        loader.begin_append(table).await?
    } else {
        return empty(client, &snapshot, table).await;
    };
    // Most keys of an append are beyond those that other clients write.
    let first_key = if is_append { client.workload.keys * client.random.random_range(1..20) } else { 0 };

    let (mut rows, mut shuffled) = (Vec::new(), Vec::new());
    for _task in 0..client.random.random_range(0..4) {
        let mut shuffle = ShuffleWriter::new(loader, loader.shuffle_target(&open), &table.schema);
        for _ in 0..client.random.random_range(1..3) {
            let writes = client.whole_writes(&table.schema, 1..15);
            let upserts = Vec::from_iter(writes.iter().map(|write| {
                let mut values = write.values().clone();
                if let Some(Value::Int(key)) = values.get_mut(&ColumnId(1))
                    && (!is_append || client.random.random_bool(0.99))
                {
                    *key += first_key;
                }
                Write::Upsert(values)
            }));
            shuffle.write(batch(table.id, &table.schema, &upserts, None)).await?;
            rows.extend(upserts);
        }
        shuffled.extend(shuffle.finish().await?);
    }
    let confirmed = loader.prepare(&open, &table.schema, &shuffled).await?;
    match client.random.random_range(0..20) {
        0 => return Ok(()),
        1..4 => client.rest().await,
        4 => begin_split(client, &snapshot, table).await,
        5 => alter(client, table).await?,
        _ => {}
    }

    let files = client.node.log.latest().catalog.loads.get(&open.load.id).map(|load| load.files.clone());
    // Files are numbered as they are written, so a gap shows that one was written again or dropped.
    let had_duplicates = files.is_some_and(|files| files.keys().zip(0..).any(|(id, serial)| id.serial != serial));
    let mut draft = Draft::default();
    draft.transaction.ops.push(Op::Load(confirmed.load));
    draft.intent.writes.push((name.into(), rows));
    if client.random.random_bool(0.3) {
        // These must find the loaded rows at the very LSN at which those appear.
        draft.write(table, client.whole_writes(&table.schema, 1..10), None);
    }
    let is_committed = matches!(client.commit(WRITERS, draft).await?, Outcome::Committed(_));
    if is_committed && had_duplicates {
        client.workload.oracle.lock().note("loads with duplicates", ());
    }
    if is_committed && is_append {
        client.workload.oracle.lock().note("appends", open.load.id);
    }
    Ok(())
}

/// Deleting the rows leaves dead ones, or markers, which truncating does not.
async fn empty(client: &mut Client, snapshot: &Snapshot, table: &Table) -> Result<()> {
    let mut draft = Draft::default();
    match client.random.random_range(0..10) {
        // A table that has just been loaded is often left to its readers and to the fold.
        0..4 => return Ok(()),
        4..7 => {
            let is_needed =
                |id: &ColumnId, _: &mut Value| *id == ColumnId(1) || table.schema.version_column == Some(*id);
            let deletes = client.read(snapshot, table.id).await?.into_values().map(|mut row| {
                row.retain(is_needed);
                Write::Delete(row)
            });
            draft.write(table, deletes.collect(), None);
        }
        _ => draft.transaction.ops.push(Ddl::Truncate { name: table.name.clone() }.into()),
    }
    client.commit(WRITERS, draft).await.map(drop)
}

/// The scheduler seldom splits a tablet that is empty.
async fn begin_split(client: &Client, snapshot: &Snapshot, table: &Table) {
    let tablet = snapshot.catalog.tablets_of(table).next().unwrap();
    if table.tablets.len() < 6 {
        let split = Maintenance::BeginSplit { tablet: tablet.id, split_ranges: tablet.hashes.divide(2) };
        client.node.log.propose(split).await.ok();
    }
}

/// The other clients write to a table whenever they alter it, so their DDL never decides a load's fate.
async fn alter(client: &mut Client, table: &Table) -> Result<()> {
    let column = Column::new(ColumnId::ZERO, "added", ColumnType::Int);
    let alterations = vec![Alteration::AddColumn { column, if_not_exists: true }];
    let mut draft = Draft::default();
    draft.transaction.ops.push(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations }.into());
    client.commit(WRITERS, draft).await.map(drop)
}
