//! A client that takes, reads, clones, restores and drops snapshots, and brings back departed tables, while the others write.
//!
//! The oracle is told of which table, and which LSN, each copy is. So a copy with a row too many, or without a marker, shows in a later
//! read. An object may be absent only if its snapshot is no longer kept.

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Lsn, Result, Schema, TableId};
use silt_delta::checkpoint::Manifest;
use silt_fold::Context;
use silt_fold::load::TableLoader;
use silt_history::{copy_table, snapshots};
use silt_log::{Adoption, Ddl, HistoryCommand, Maintenance, Op, Outcome};

use super::clients::{Client, Draft, TABLES, WRITERS, assert_passing};
use super::durable_pins::steered;
use super::oracle::{Oracle, RECEIPTS};
use crate::harness::{batch, eventually, is_passing, key_of, read_table};

/// One table of a kept manifest, and where the oracle has its rows.
struct Original {
    checkpoint: Checkpoint,
    id_in_manifest: TableId,
    table: TableId,
    at: Lsn,
}

pub async fn keep_using_history(mut client: Client, loader: TableLoader) {
    loop {
        let outcome = match client.random.random_range(0..10) {
            0 => take_or_drop(&mut client).await,
            1..4 => read_any(&mut client).await,
            4..8 => copy_any(&mut client, &loader).await,
            _ => write_to_clone(&mut client).await,
        };
        outcome.inspect_err(assert_passing).ok();
        client.rest().await;
    }
}

/// Every table of every snapshot must be readable, and right. Then the names are dropped.
pub async fn check_and_end(client: &Context, oracle: &Mutex<Oracle>) {
    let catalog = eventually("a catalog", async || client.log.snapshot().await).await.catalog;
    for kept in catalog.history.checkpoints.values() {
        eventually("a kept snapshot", async || read(client, oracle, &kept.checkpoint).await).await;
    }
    for name in catalog.history.names.keys() {
        eventually("a snapshot to be dropped", async || unname(client, name).await).await;
    }
}

async fn take_or_drop(client: &mut Client) -> Result<()> {
    let before = client.snapshot().await?;
    let names = &before.catalog.history.names;
    if names.len() >= 3 {
        return unname(&client.node, names.keys().choose(&mut client.random).unwrap()).await;
    }
    let name = client.random.random::<u64>().to_string();
    let kept = snapshots::create(&client.node.log, &name, None, std::future::pending()).await?;
    assert!(kept.checkpoint.lsn >= before.lsn, "a snapshot lacks what was acknowledged before it");
    client.workload.oracle.lock().note("snapshots taken", kept.checkpoint.lsn);
    Ok(())
}

async fn unname(client: &Context, name: &str) -> Result<()> {
    match client.log.propose(Maintenance::History(HistoryCommand::Unname { name: name.into() })).await {
        Err(error) if error.kind == ErrorKind::Invalid(SqlState::UNDEFINED_OBJECT) => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// Any error is excused once the checkpoint has expired.
async fn while_kept(client: &Context, checkpoint: &Checkpoint, work: impl Future<Output = Result<()>>) -> Result<()> {
    let Err(error) = work.await else { return Ok(()) };
    if client.log.snapshot().await?.catalog.history.keeps(&checkpoint.manifest) {
        assert!(is_passing(&error), "the snapshot at {} is kept, but: {error}", checkpoint.lsn);
        return Err(error);
    }
    let is_gone = matches!(error.kind, ErrorKind::Invalid(SqlState::OUT_OF_SEQUENCE))
        || error.message.contains("is not in the object store");
    assert!(is_gone || is_passing(&error), "the snapshot at {} has only expired, but: {error:?}", checkpoint.lsn);
    Ok(())
}

async fn read_any(client: &mut Client) -> Result<()> {
    let catalog = client.snapshot().await?.catalog;
    let Some(kept) = catalog.history.checkpoints.values().choose(&mut client.random) else { return Ok(()) };
    read(&client.node, &client.workload.oracle, &kept.checkpoint).await
}

async fn read(client: &Context, oracle: &Mutex<Oracle>, checkpoint: &Checkpoint) -> Result<()> {
    let reading = async {
        let then = Manifest::read_as_history(&client.store, &client.host.cores, checkpoint).await?.state.catalog;
        for &table in then.tables.keys() {
            let found =
                read_table(client, &steered(&then, &client.log.latest().catalog), table, checkpoint.lsn).await?;
            let mut oracle = oracle.lock();
            oracle.read(table, checkpoint.lsn, &found.into_iter().map(|(_, row)| (key_of(&row), row)).collect());
            oracle.note("reads of the past", ());
        }
        Ok(())
    };
    while_kept(client, checkpoint, reading).await
}

fn choose_original(client: &mut Client, catalog: &Catalog) -> Option<Original> {
    let saved = catalog.history.departed.values().filter(|table| table.saved().is_some());
    if client.random.random()
        && let Some(departed) = saved.choose(&mut client.random)
    {
        let (checkpoint, at) = (departed.saved()?.clone(), Lsn(departed.at.0 - 1));
        return Some(Original { checkpoint, id_in_manifest: departed.stand_in, table: departed.table, at });
    }
    let checkpoint = catalog.history.checkpoints.values().choose(&mut client.random)?.checkpoint.clone();
    let table = *catalog.tables.keys().filter(|&&table| table != RECEIPTS).choose(&mut client.random)?;
    Some(Original { at: checkpoint.lsn, checkpoint, id_in_manifest: table, table })
}

fn name_of_clone(client: &Client) -> String {
    format!("clone_of_{}", client.node.name.as_str().replace('-', "_"))
}

/// Into a table that the others write, if one has the same columns, and otherwise in place of this node's clone.
async fn copy_any(client: &mut Client, loader: &TableLoader) -> Result<()> {
    let (now, node) = (client.snapshot().await?.catalog, client.node.clone());
    let Some(Original { checkpoint, id_in_manifest, table, at }) = choose_original(client, &now) else { return Ok(()) };
    let copying = async {
        let manifest = Manifest::read_as_history(&node.store, &node.host.cores, &checkpoint).await?;
        let Some(original) = manifest.state.catalog.tables.get(&id_in_manifest) else { return Ok(()) };
        let (_open, files) = copy_table(loader, &checkpoint, &manifest, original, None, 0).await?;
        client.workload.oracle.lock().originals.insert(files.load, (table, at));
        client.rest().await;

        let mut draft = Draft::default();
        draft.intent.copies_a_snapshot = true;
        let mut written = TABLES.iter().map(|&(name, _)| now.table_named(name).unwrap());
        let (name, what) = match written.find(|it| it.schema == original.schema).filter(|_| client.random.random()) {
            Some(present) => {
                // A write under this schema goes first, so it is refused if the table has been altered.
                draft.transaction.ops.push(Op::Write(batch(present.id, &present.schema, &[], None)));
                (present.name.clone(), "tables restored")
            }
            None => {
                let name = name_of_clone(client);
                let drop = Ddl::DropTable { name: name.as_str().into(), if_exists: true, cascade: false };
                let create = Ddl::create_table(&name, Schema::clone(&original.schema), 1);
                draft.transaction.ops.extend([drop, create].map(Op::from));
                (name.as_str().into(), "clones")
            }
        };
        draft.transaction.ops.push(Ddl::Adopt(Adoption::new(name, files.load)).into());
        if let Outcome::Committed(lsn) = client.commit(WRITERS, draft).await? {
            client.workload.oracle.lock().note(if at == checkpoint.lsn { what } else { "departed tables back" }, lsn);
        }
        Ok(())
    };
    while_kept(&node, &checkpoint, copying).await
}

async fn write_to_clone(client: &mut Client) -> Result<()> {
    let (catalog, mut draft) = (client.snapshot().await?.catalog, Draft::default());
    let table = catalog.table_named(name_of_clone(client).as_str()).ok_or_else(|| Error::retry("no clone yet"))?;
    draft.write(table, client.whole_writes(&table.schema, 1..30), None);
    client.commit(WRITERS, draft).await.map(drop)
}
