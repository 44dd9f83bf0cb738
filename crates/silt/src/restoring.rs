//! What `silt restore` and `silt node --restore-from` share.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use silt_history::{Backup, ObjectTransfer, RestorePoint};
use silt_host::{Cores, Random};
use silt_store::Store;

use crate::progress::with_progress;

/// Opens a store that is only to be read, and so makes no folder.
pub fn open_existing(place: &str, variables: &BTreeMap<String, String>) -> Result<Store> {
    ensure!(place.contains("://") || std::path::Path::new(place).is_dir(), "there is no folder {place}");
    Ok(Store::open_with(place, variables)?.for_transfers())
}

/// Copies a snapshot of a backup to an empty store, in which the next blank log nodes then found a cluster.
pub async fn fill_store(backup: Store, snapshot: Option<u64>, store: &Store) -> Result<()> {
    let (backup, transfer) = (Backup::new(backup), ObjectTransfer::new(Cores::threads()?));
    let (number, entry) = backup.choose(snapshot).await?;
    describe(&format!("Snapshot {number} of the backup"), &backup.point(&entry, &transfer).await?);
    if entry.is_of_a_successor() {
        println!("  It is of a cluster that was restored or copied from the one that made the earlier snapshots.");
    }
    Ok(with_progress(
        "Copying",
        &transfer,
        backup.restore(&entry, &store.for_transfers(), &Random::from_os(), &transfer),
    )
    .await?)
}

pub fn describe(what: &str, point: &RestorePoint) {
    let state = point.state();
    println!("{what} goes up to {point}.");
    let tables = state.catalog.tables.values().filter(|table| !table.name.is_query_history()).count();
    println!("  It has every transaction up to then, whole (tables: {tables}).");
    println!("  All that came later is lost: writes and DDL, and also each REVOKE and change of password.");
    println!("  Writers must resend from their sequence in silt.sources (sources: {}).", state.sources.len());
    println!("  SERIAL and identity columns skip ahead.");
}
