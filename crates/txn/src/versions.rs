//! The count of a blind write, less the changes that a `version_column` ignores.
//!
//! The delta's key indexes say which version each key has, and the transaction adds those of its own changes. The answer
//! decides only the count. Every change is still sent, nothing joins the read set, and a write that cannot learn the
//! versions goes on without them, and says so. So counting never makes a write conflict or fail.
//!
//! A key's version only rises, so a change that is left out of the count is also ignored at the commit. One that is counted
//! may yet lose to a higher version that commits first, and then stands as if that had overwritten it.

use std::time::Duration;

use hashbrown::HashMap;
use silt_core::catalog::{Catalog, MemberState, Table};
use silt_core::change::Batch;
use silt_core::{Error, KeyHash, NodeName, Result, TableId};
use silt_host::Reservation;
use tokio::time::timeout;

use crate::overlay::Overlay;
use crate::resources::Resources;
use crate::table_write::{KeySelection, TableWrite, keys_of};

/// How long the delta has to answer for one batch.
const VERSIONS_TIMEOUT: Duration = Duration::from_secs(2);
/// What a key costs in [`OwnVersions::highest`], with the room that the map needs to grow.
const ENTRY_BYTES: u64 = 48;

/// What a client is told of a blind write.
pub(crate) struct WriteCount {
    pub rows: u64,
    /// Present if ignored changes may be among them.
    pub notice: Option<String>,
}

/// Counts the blind writes of one transaction.
#[derive(Default)]
pub(crate) struct WriteCounter {
    tables: HashMap<TableId, OwnVersions>,
    /// Why a count has failed. The transaction's later statements then do not wait as well.
    failure: Option<Error>,
}

/// The versions that a transaction has given to the keys of one table.
struct OwnVersions {
    highest: HashMap<KeyHash, i64>,
    /// How many of the transaction's batches for the table these come from.
    batches: usize,
    memory: Reservation,
}

impl WriteCounter {
    /// Call it when steps are rolled back, or a table may have been emptied.
    pub fn forget_versions(&mut self) {
        self.tables.clear();
    }

    /// Counts a write that is about to become the next step.
    pub async fn count(&mut self, resources: &Resources, overlay: Overlay<'_>, write: &TableWrite) -> WriteCount {
        let mut rows = write.len() as u64;
        if write.table.schema.version_column.is_none() || rows == 0 {
            return WriteCount { rows, notice: None };
        }
        if self.failure.is_none() {
            self.failure = Box::pin(self.subtract_ignored(resources, overlay, write, &mut rows)).await.err();
        }
        let notice = self.failure.as_ref().map(|failure| {
            self.tables.clear();
            format!("the count may include changes that the version_column ignores: {}", failure.message)
        });
        WriteCount { rows, notice }
    }

    async fn subtract_ignored(
        &mut self,
        resources: &Resources,
        overlay: Overlay<'_>,
        write: &TableWrite,
        rows: &mut u64,
    ) -> Result<()> {
        let (table, cores) = (write.table.id, &resources.host.cores);
        // It is put back only at the end, since the statement may be cancelled.
        let mut own = self.tables.remove(&table).unwrap_or_else(|| OwnVersions {
            highest: HashMap::new(),
            batches: 0,
            memory: resources.budgets.working_memory(),
        });
        let earlier = overlay.own_writes(table);
        let mut known = own.batches;
        for write in earlier.writes {
            for buffered in write.batches.iter().skip(known) {
                own.add(&write.load(buffered, &KeySelection::All, cores).await?, &[])?;
            }
            known = known.saturating_sub(write.batches.len());
        }
        for buffered in &write.batches {
            let batch = write.load(buffered, &KeySelection::All, cores).await?;
            let mut stored = Vec::new();
            if earlier.keeps_stored {
                let answer = timeout(VERSIONS_TIMEOUT, stored_versions(resources, &batch)).await;
                stored = answer.map_err(|_| Error::retry("the delta nodes did not answer in time"))??;
            }
            *rows -= own.add(&batch, &stored)?;
        }
        self.tables.insert(table, own);
        Ok(())
    }
}

impl OwnVersions {
    /// Returns how many of the changes are outranked, by earlier ones or by the `stored` versions of their keys.
    fn add(&mut self, batch: &Batch, stored: &[Option<i64>]) -> Result<u64> {
        let budget = self.memory.budget();
        let wanted_bytes =
            ((self.highest.len() + batch.len()) as u64 * ENTRY_BYTES).saturating_sub(self.memory.bytes());
        // The other half is left to the writes themselves.
        if budget.used_bytes() + wanted_bytes > budget.limit_bytes() / 2 {
            return Err(Error::retry("there is too little memory for the versions of so many keys"));
        }
        self.memory.grow(wanted_bytes);
        let mut outranked = 0;
        for (index, change) in batch.iter().enumerate() {
            let (hash, change) = change?;
            let Some(version) = change.version else { continue };
            let highest = self.highest.entry(hash).or_insert(version);
            *highest = version.max(*highest);
            outranked += u64::from(version < *highest || Some(version) < stored.get(index).copied().flatten());
        }
        self.batches += 1;
        Ok(outranked)
    }
}

/// Each batch takes a new snapshot, because a `COPY` may have begun too long ago for its own to be read.
async fn stored_versions(resources: &Resources, batch: &Batch) -> Result<Vec<Option<i64>>> {
    let reader = resources.engine.reader();
    let snapshot = reader.snapshot().await?;
    if !has_replicas_up(snapshot.catalog(), snapshot.table(batch.table)?) {
        return Err(Error::retry("a tablet has no delta node that is up"));
    }
    reader.last_versions(&snapshot, batch.table, &keys_of(batch)?).await
}

fn has_replicas_up(catalog: &Catalog, table: &Table) -> bool {
    let may_answer = |name: &NodeName| catalog.members.get(name).is_some_and(|node| node.state != MemberState::Down);
    catalog.tablets_of(table).all(|tablet| tablet.replicas.iter().any(may_answer))
}
