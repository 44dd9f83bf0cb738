//! A client that empties a table and bulk loads it, again and again, while the others write, alter and read it.
//!
//! It makes its rows up instead of reading objects, and from the shuffle on everything is real. The oracle is told that the
//! load is its rows upserted in order. So a wrong winner among duplicates, or a commit that overlooks a row or a marker,
//! shows in the next read.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_core::catalog::Table;
use silt_core::{Column, ColumnId, ColumnType, Error, Result, Value};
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
    assert_passing(error);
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
    if !loader.is_empty(&snapshot, table).await? {
        return empty(client, &snapshot, table).await;
    }
    let terms = loader.bulk_terms(&snapshot, table, client.random.random_range(0..20));
    let open = client.node.log.begin_load(client.node.name.clone(), table.id, Some(terms)).await?;

    let (mut rows, mut shuffled) = (Vec::new(), Vec::new());
    for _task in 0..client.random.random_range(0..4) {
        let mut shuffle = ShuffleWriter::new(loader, loader.shuffle_target(&open), &table.schema);
        for _ in 0..client.random.random_range(1..3) {
            let writes = client.whole_writes(&table.schema, 1..15);
            let upserts = Vec::from_iter(writes.iter().map(|write| Write::Upsert(write.values().clone())));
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
    if matches!(client.commit(WRITERS, draft).await?, Outcome::Committed(_)) && had_duplicates {
        client.workload.oracle.lock().note("loads with duplicates", ());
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
