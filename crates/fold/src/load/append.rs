//! A bulk load into a table that has rows. Its commit gives the new tablets the table's files too, and they start with empty deltas.
//!
//! That loses nothing, and leaves one row for each key, if three things hold once the table's last job has ended:
//!
//! - The table is *at rest*: its files and their bitmaps have all its rows, markers and tombstones.
//! - No index of those files has any of the load's keys. A dead row or a marker counts too, since it may have a version.
//! - A checkpoint has those files. Until then a lost one is made again by replaying its tablet, which the commit retires.
//!
//! The log's state machine sees to it that none of that changes before the commit.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{BulkLoad, Catalog, File, KeyIndex, Table};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Lsn, Result, TableId};
use silt_host::rpc::{Lane, Request};
use silt_host::stall::waiting_for;
use silt_log::{LoadPhase, OpenLoad, Snapshot};
use silt_part::index::IndexReader;
use tokio::time::{Instant, sleep};

use super::duplicates::{copy_to_disk, merging_bytes, open_all};
use super::tasks::{LoadTask, TableLoader};

/// A compaction that was running during the last write may need a second.
const MAX_FOLDS: usize = 3;
/// A wait fails after this many times `job_timeout`, which is five minutes by default, beyond when a checkpoint is due.
const JOB_TIMEOUTS_PER_WAIT: u32 = 10;
/// A search reads at most about this much of the table's indexes, so that the nodes share the work.
const OLD_BYTES_PER_SEARCH: u64 = 1 << 30;

/// Whether one of the old indexes has a key that one of the new ones has.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindOldKey {
    old: Vec<KeyIndex>,
    new: Vec<KeyIndex>,
}

impl Request for FindOldKey {
    const METHOD: &'static str = "load.find_old_key";
    const LANE: Lane = Lane::Bulk;
    type Reply = bool;
}

impl LoadTask for FindOldKey {
    fn memory_bytes(&self) -> u64 {
        merging_bytes(self.old.len() + self.new.len(), self.input_bytes())
    }

    fn input_bytes(&self) -> u64 {
        self.old.iter().chain(&self.new).map(|index| index.size_bytes).sum()
    }
}

impl TableLoader {
    /// Brings the table to rest, by a fold if need be, and begins a load that appends rows of its schema.
    pub async fn begin_append(&self, table: &Table) -> Result<OpenLoad> {
        let crate::Context { log, name, .. } = &self.context;
        for folds in 0..=MAX_FOLDS {
            if folds > 0 {
                log.fold_everything().await?;
            }
            let mut snapshot = log.snapshot().await?;
            // A job that began before the last write may bring files that have dead rows.
            let (last_write, since) = (snapshot.last_write(table.id), Instant::now());
            while first_job(&snapshot.catalog, table.id).is_some_and(|begun| begun <= last_write) {
                snapshot = self.later_snapshot("the table's jobs to end", since).await?;
            }
            if self.is_at_rest(&snapshot, table.id).await? {
                let tablets = snapshot.catalog.tables[&table.id].tablets.len() as u32;
                let terms = BulkLoad { empty_at: snapshot.lsn, schema: table.schema.version, tablets };
                return log.begin_append(name.clone(), table.id, terms).await;
            }
        }
        Err(not_at_rest(table))
    }

    /// Returns once the three things hold for these new files.
    pub(super) async fn check_can_append(&self, open: &OpenLoad, files: &[Arc<File>]) -> Result<()> {
        let id = open.load.table;
        let mut snapshot = self.context.log.snapshot().await?;
        self.check_can_commit(open, &snapshot)?;
        let since = Instant::now();
        while first_job(&snapshot.catalog, id).is_some() {
            snapshot = self.later_snapshot("the table's jobs to end", since).await?;
            self.check_can_commit(open, &snapshot)?;
        }
        let table = &snapshot.catalog.tables[&id];
        if !self.is_at_rest(&snapshot, id).await? {
            return Err(not_at_rest(table));
        }
        let name = &table.name;
        let refuse = |is_found: &bool| {
            let message =
                format!("the input has a key that {name} has or has had; nothing was written. Load it without APPEND");
            if *is_found { Err(Error::invalid(SqlState::UNIQUE_VIOLATION, message)) } else { Ok(()) }
        };
        let mut tasks = Vec::new();
        for tablet in snapshot.catalog.tablets_of(table) {
            let new = files.iter().filter(|file| tablet.hashes.covers(file.hashes));
            tasks.extend(searches(tablet.files.values().collect(), new.collect()));
        }
        self.run_phase(open, LoadPhase::FindingDuplicates, &tasks, refuse).await?;

        let (mut now, since) = (snapshot.clone(), Instant::now());
        while !self.is_checkpointed(&now.catalog, id).await? {
            now = self.later_snapshot("a checkpoint", since).await?;
            self.check_can_commit(open, &now)?;
        }
        Ok(())
    }

    async fn is_checkpointed(&self, now: &Catalog, table: TableId) -> Result<bool> {
        let Some(last) = &now.checkpoint else { return Ok(now.files_of(table).next().is_none()) };
        match self.context.log.catalog_at(last.lsn).await {
            Ok(then) => Ok(then.files_of(table).eq(now.files_of(table))),
            // Another checkpoint has just passed it.
            Err(error) if error.kind == ErrorKind::Invalid(SqlState::OUT_OF_SEQUENCE) => Ok(false),
            Err(error) if error.is_retry() => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn is_at_rest(&self, snapshot: &Snapshot, table: TableId) -> Result<bool> {
        let (catalog, dropped) = (&snapshot.catalog, "the table was dropped during the load; nothing was written");
        let table = catalog.tables.get(&table).ok_or_else(|| Error::retry(dropped))?;
        let all_stats = self.context.delta.table_stats(catalog, table, snapshot.lsn).await?;
        Ok(catalog.tablets_of(table).zip_eq(all_stats).all(|(tablet, stats)| {
            let is_published =
                |(id, dead): &(_, u32)| tablet.files.get(id).is_some_and(|it| it.published_dead() == *dead);
            stats.chunk_rows == 0 && stats.markers == 0 && stats.file_dead.iter().all(is_published)
        }))
    }

    /// One more step of a wait that has gone on `since` then.
    async fn later_snapshot(&self, awaited: &'static str, since: Instant) -> Result<Snapshot> {
        let settings = &self.context.settings;
        if since.elapsed().saturating_sub(settings.checkpoint_interval) > settings.job_timeout * JOB_TIMEOUTS_PER_WAIT {
            return Err(Error::retry(format!(
                "the load has waited too long for {awaited}; nothing was written. Is the object store away?"
            )));
        }
        waiting_for(|| awaited.to_owned(), sleep(settings.scheduler_interval)).await;
        self.context.log.snapshot().await
    }
}

/// When the oldest of the table's open jobs began.
fn first_job(catalog: &Catalog, table: TableId) -> Option<Lsn> {
    catalog.jobs.values().filter(|job| catalog.tablets[&job.tablet].table == table).map(|job| job.begun).min()
}

fn not_at_rest(table: &Table) -> Error {
    Error::retry(format!("{} was written during the load; nothing was written", table.name))
}

/// The searches that one tablet needs. Where keys rise from load to load, there are none.
fn searches(old: Vec<&Arc<File>>, new: Vec<&Arc<File>>) -> Vec<FindOldKey> {
    let overlap = |a: &KeyIndex, b: &KeyIndex| a.first_key <= b.last_key && b.first_key <= a.last_key;
    let old = old.iter().map(|file| &file.index).filter(|old| new.iter().any(|new| overlap(old, &new.index)));
    let mut size_bytes = 0;
    let by_size = old.sorted_by_key(|old| &old.first_key).chunk_by(|old| {
        size_bytes += old.size_bytes;
        size_bytes / OLD_BYTES_PER_SEARCH
    });
    let search = |old: Vec<KeyIndex>| {
        let new = new.iter().map(|file| &file.index).filter(|new| old.iter().any(|old| overlap(old, new)));
        FindOldKey { new: new.cloned().collect(), old }
    };
    by_size.into_iter().map(|(_, old)| search(old.cloned().collect())).collect()
}

pub(super) async fn find_old_key(loader: TableLoader, task: FindOldKey) -> Result<bool> {
    let _memory = loader.reserve(task.memory_bytes()).await?;
    let copies = copy_to_disk(&loader.context, task.old.iter().chain(&task.new).collect()).await?;
    loader.context.host.cores.background(move || share_a_key(&open_all(copies)?, task.old.len())).await
}

/// Whether one of the first `old` indexes has a key that a later one has.
fn share_a_key(indexes: &[IndexReader], old: usize) -> Result<bool> {
    let mut cursors: Vec<_> = indexes.iter().map(IndexReader::cursor).try_collect()?;
    let mut heap = BinaryHeap::new();
    for (index, cursor) in cursors.iter_mut().enumerate() {
        let mut key = Vec::new();
        heap.extend(cursor.advance(&mut key)?.map(|_| Reverse((key, index))));
    }
    // The old entries of a key come off the heap first.
    let (mut last_key, mut last_was_old) = (Vec::new(), false);
    while let Some(mut least) = heap.peek_mut() {
        let Reverse((key, index)) = &mut *least;
        if last_was_old && *index >= old && *key == last_key {
            return Ok(true);
        }
        last_was_old = *index < old;
        std::mem::swap(key, &mut last_key);
        if cursors[*index].advance(key)?.is_none() {
            PeekMut::pop(least);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use silt_core::UnixMillis;
    use silt_part::index::{Entry, IndexWriter};

    use super::*;

    proptest! {
        #[test]
        fn a_shared_key_is_found_only_between_an_old_index_and_a_new_one(
            files in prop::collection::vec(prop::collection::btree_set(0_u16..400, 0..25), 2..6),
            old in 0..3_usize,
        ) {
            let index_of = |keys: &BTreeSet<u16>| {
                let (mut writer, entry) = (IndexWriter::default(), Entry::Marker { version: 0, deleted_at: UnixMillis::ZERO });
                keys.iter().for_each(|key| writer.push(&key.to_be_bytes(), entry).unwrap());
                IndexReader::from_bytes(writer.finish("index".into()).0).unwrap()
            };
            let expected = files[..old].iter().any(|keys| files[old..].iter().any(|new| !new.is_disjoint(keys)));
            prop_assert_eq!(share_a_key(&files.iter().map(index_of).collect_vec(), old).unwrap(), expected);
        }
    }
}
