//! Turns a tablet that some manifest [carries](crate::checkpoint::CarriedTablet) into packs that can be read without a delta node.
//!
//! The manifest stays as it is. The packs belong to the copy that has asked for them, and are collected when it ends.

use std::sync::Arc;

use silt_core::catalog::{Catalog, Tablet};
use silt_core::object::Publisher;
use silt_core::{JobId, Result};

use super::restore::{RestoreTerms, restore_carried};
use super::{DeltaState, LogFeed, Purpose, pack_writer};
use crate::checkpoint::{CarriedTablet, SettledTablet};

/// Fails as corrupt, and names the object, while the store still lacks what the tablet needs.
pub async fn settle(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    carried: CarriedTablet,
    load: JobId,
) -> Result<SettledTablet> {
    let CarriedTablet { at, table, entry, stored } = carried;
    // A manifest of departed tables has the table under a stand-in, and the saved log under its own id.
    let id = stored.log.as_ref().map_or(entry.table, |saved| saved.start.entry.table);
    let entry = Tablet { table: id, ..Arc::unwrap_or_clone(entry) };
    let catalog = Catalog { tables: [(id, table)].into_iter().collect(), ..node.genesis.clone() };
    let terms = RestoreTerms { purpose: Purpose::Rehydrated, needs_keys: true, checkpoint_lsn: at, is_bounded: true };
    let mailbox = restore_carried(node, log, &catalog, &entry, stored, terms).await?;
    let capturing = mailbox.clone();
    node.host.cores.foreground(move || capturing.change(|tablet| tablet.capture_image(at))).await;
    let stored = pack_writer::write_whole(node.clone(), mailbox, at, Publisher::Job(load)).await?;
    Ok(SettledTablet { id: entry.id, stored })
}
