//! The count of a blind write, less the changes that a `version_column` ignores.
//!
//! The delta's key indexes say which version each key has, and the transaction adds those of its own changes. The answer
//! decides only the count. Every change is still sent, nothing joins the read set, and a write that cannot learn the
//! versions goes on without them, and says so. So counting never makes a write conflict or fail: it has memory of its
//! own, and waits for at most half of the time that its statement has left.
//!
//! A key's version only rises, so a change that is left out of the count is also ignored at the commit. One that is counted
//! may yet lose to a higher version that commits first, and then stands as if that had overwritten it.

use futures::TryStreamExt;
use futures::stream::BoxStream;
use hashbrown::HashMap;
use silt_core::change::Batch;
use silt_core::{Error, KeyHash, Result, TableId};
use silt_host::Reservation;
use tokio::time::{Instant, timeout_at};

use crate::overlay::Overlay;
use crate::resources::Resources;
use crate::table_write::{KeySelection, TableWrite, keys_of};
use crate::write_set::WriteSet;

/// What a key costs in [`OwnVersions::highest`], with the room that the map needs to grow.
const ENTRY_BYTES: u64 = 48;

/// What a client is told of a blind write.
pub struct WriteCount {
    pub rows: u64,
    /// Present if the ignored changes could not be told, so that all are counted.
    pub notice: Option<String>,
}

/// Counts the blind writes of one transaction.
#[derive(Default)]
pub struct WriteCounter {
    tables: HashMap<TableId, OwnVersions>,
    /// Why a count has failed. The transaction's later statements then do not wait as well.
    failure: Option<Error>,
    /// When the statement times out.
    pub deadline: Option<Instant>,
}

/// The versions that a transaction has given to the keys of one table.
struct OwnVersions {
    highest: HashMap<KeyHash, i64>,
    /// How many of the transaction's batches for the table these come from.
    batches: usize,
    /// The changes to `highest` since the first savepoint, in order.
    raises: Vec<VersionRaise>,
    memory: Reservation,
}

struct VersionRaise {
    batch: usize,
    key: KeyHash,
    previous: Option<i64>,
}

impl WriteCounter {
    /// Call it when a table may have been emptied, or that may have been undone.
    pub fn forget_versions(&mut self) {
        self.tables.clear();
    }

    /// Forgets the batches that have been rolled back, and so are no longer among the `remaining`.
    pub fn roll_back_to(&mut self, remaining: Overlay<'_>) {
        self.tables.retain(|&table, own| {
            own.roll_back_to(remaining.own_writes(table).writes.iter().map(|write| write.batches.len()).sum());
            own.batches > 0
        });
    }

    /// Counts a write that is about to become the next step.
    pub async fn count(&mut self, resources: &Resources, writes: &WriteSet, write: &TableWrite) -> WriteCount {
        let mut rows = write.len() as u64;
        if write.table.schema.version_column.is_none() || rows == 0 {
            return WriteCount { rows, notice: None };
        }
        if self.failure.is_none() {
            match Box::pin(self.count_ignored(resources, writes, write)).await {
                Ok(ignored) => rows -= ignored,
                Err(error) => self.failure = Some(error),
            }
        }
        let notice = self.failure.as_ref().map(|failure| {
            self.tables.clear();
            notice_of(failure)
        });
        WriteCount { rows, notice }
    }

    /// Counts the `rows` that fill an empty table, by reading those of each tablet again in the order of the input. `memory`
    /// reserves the room for reading them.
    pub async fn count_bulk_load<T>(
        &self,
        resources: &Resources,
        rows: u64,
        memory: impl Future<Output = Result<T>>,
        tablets: Vec<BoxStream<'static, Result<Batch>>>,
    ) -> WriteCount {
        let subtract = async {
            let (_memory, mut counted) = (memory.await?, rows);
            for mut batches in tablets {
                let mut own = OwnVersions::new(resources);
                while let Some(batch) = batches.try_next().await? {
                    let added = resources.host.cores.background(move || (own.add(&batch, &[], false), own)).await;
                    counted -= added.0?;
                    own = added.1;
                }
            }
            Ok(counted)
        };
        let outcome = match self.halfway() {
            Some(halfway) => timeout_at(halfway, subtract).await.unwrap_or_else(|_| Err(Error::retry("time is short"))),
            None => subtract.await,
        };
        WriteCount { notice: outcome.as_ref().err().map(notice_of), rows: outcome.unwrap_or(rows) }
    }

    fn halfway(&self) -> Option<Instant> {
        self.deadline.map(|deadline| deadline - deadline.saturating_duration_since(Instant::now()) / 2)
    }

    async fn count_ignored(&mut self, resources: &Resources, writes: &WriteSet, write: &TableWrite) -> Result<u64> {
        let (table, cores) = (write.table.id, &resources.host.cores);
        let halfway = self.halfway();
        // It is put back only at the end, since the statement may be cancelled.
        let mut own = self.tables.remove(&table).unwrap_or_else(|| OwnVersions::new(resources));
        let (overlay, is_undoable) = (Overlay::new(resources, writes), writes.has_saved_steps());
        let earlier = overlay.own_writes(table);
        let mut known = own.batches;
        for write in earlier.writes {
            for buffered in write.batches.iter().skip(known) {
                own.add(&write.load(buffered, &KeySelection::All, cores).await?, &[], is_undoable)?;
            }
            known = known.saturating_sub(write.batches.len());
        }
        let mut ignored = 0;
        for buffered in &write.batches {
            let batch = write.load(buffered, &KeySelection::All, cores).await?;
            let mut stored = Vec::new();
            if earlier.keeps_stored {
                stored =
                    resources.stored_versions.of(resources.engine.reader(), table, &keys_of(&batch)?, halfway).await?;
            }
            ignored += own.add(&batch, &stored, is_undoable)?;
        }
        self.tables.insert(table, own);
        Ok(ignored)
    }
}

fn notice_of(failure: &Error) -> String {
    format!("the count may include changes that the version_column ignores: {}", failure.message)
}

impl OwnVersions {
    fn new(resources: &Resources) -> Self {
        Self { highest: HashMap::new(), batches: 0, raises: Vec::new(), memory: resources.budgets.counting_memory() }
    }

    /// Returns how many of the changes are outranked, by earlier ones or by the `stored` versions of their keys.
    fn add(&mut self, batch: &Batch, stored: &[Option<i64>], is_undoable: bool) -> Result<u64> {
        let entries = self.highest.len() + self.raises.len() + batch.len() * (1 + usize::from(is_undoable));
        if !self.memory.try_grow((entries as u64 * ENTRY_BYTES).saturating_sub(self.memory.bytes())) {
            return Err(Error::retry("there is too little memory for the versions of so many keys"));
        }
        let mut outranked = 0;
        for (index, change) in batch.iter().enumerate() {
            let (key, change) = change?;
            let Some(version) = change.version else { continue };
            let previous = self.highest.get(&key).copied();
            outranked += u64::from(Some(version) < previous.max(stored.get(index).copied().flatten()));
            if Some(version) > previous {
                self.highest.insert(key, version);
                self.raises.extend(is_undoable.then_some(VersionRaise { batch: self.batches, key, previous }));
            }
        }
        self.batches += 1;
        Ok(outranked)
    }

    fn roll_back_to(&mut self, batches: usize) {
        self.batches = self.batches.min(batches);
        while let Some(VersionRaise { key, previous, .. }) = self.raises.pop_if(|raise| raise.batch >= batches) {
            match previous {
                Some(version) => self.highest.insert(key, version),
                None => self.highest.remove(&key),
            };
        }
    }
}
