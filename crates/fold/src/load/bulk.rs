//! The coordinator of a bulk load, from finding that the table is empty to having the load ready to commit.
//!
//! Nothing here is durable, and nothing here is trusted to be current. The log's state machine decides at the commit whether
//! the table is still as the load found it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use silt_core::catalog::{BulkLoad, File, Load, MemberState, Role, Table};
use silt_core::{Error, ErrorKind, FileId, HashRange, NodeName, Result, Schema};
use silt_delta::checkpoint::{CarriedTablet, SettledTablet};
use silt_fence::{Confirmed, LoadFiles};
use silt_log::{LoadCommand, LoadPhase, OpenLoad, Snapshot, open_load};

use super::duplicates::{self, RemoveDuplicates};
use super::shuffle::ShuffleObject;
use super::tasks::TableLoader;
use super::write::{self, WriteFiles};
use crate::plan::split;
use crate::rewrite::OutputShape;
use crate::runner::SettleTablet;

/// How many files one entry of the log announces.
const FILES_PER_ANNOUNCEMENT: usize = 256;

impl TableLoader {
    /// Whether a table has no rows and no markers at a snapshot that was just taken. A write since then may go unnoticed,
    /// but it also keeps a bulk load from committing.
    pub async fn is_empty(&self, snapshot: &Snapshot, table: &Table) -> Result<bool> {
        let (delta, catalog) = (&self.context.delta, &snapshot.catalog);
        for (tablet, stats) in catalog.tablets_of(table).zip(delta.table_stats(catalog, table, snapshot.lsn).await?) {
            let dead: BTreeMap<_, _> = stats.file_dead.iter().copied().collect();
            let has_rows = |file: &Arc<File>| file.rows > dead.get(&file.id).copied().unwrap_or(file.published_dead());
            if stats.chunk_rows > stats.chunk_dead || stats.markers > 0 || tablet.files.values().any(has_rows) {
                return Ok(false);
            }
        }
        Ok(catalog.files_of(table.id).all(|file| file.index.markers == 0))
    }

    /// The terms of a bulk load of about this many rows, into a table that [is empty](Self::is_empty) at the snapshot. The
    /// table gets as many tablets as splits would have given it, and never fewer than it has.
    pub fn bulk_terms(&self, snapshot: &Snapshot, table: &Table, rows: u64) -> BulkLoad {
        // The estimate may be low, and a table that split just after its load would be written twice.
        let tablets = split::settled_tablets(rows.saturating_mul(2), 0.0, &self.context.settings);
        BulkLoad {
            empty_at: snapshot.lsn,
            schema: table.schema.version,
            tablets: tablets.max(table.tablets.len() as u32),
        }
    }

    /// Turns a bulk load's shuffled rows into announced files whose replicas have their indexes. What is left is to commit
    /// it with an [`Op::Load`](silt_log::Op::Load).
    pub async fn prepare(
        &self,
        open: &OpenLoad,
        schema: &Arc<Schema>,
        shuffled: &[ShuffleObject],
    ) -> Result<Confirmed<LoadFiles>> {
        let load = open.load.id;
        let shape = |hashes| OutputShape { job: load, schema: schema.clone(), split_ranges: vec![hashes] };
        let mut serials = 0..;
        // Each task numbers its files from zero. No object holds its file's id, so they can be numbered again.
        let mut number = |files: Vec<Arc<File>>| {
            let numbered = |(file, serial): (Arc<File>, u32)| {
                Arc::new(File { id: FileId { job: load, serial }, ..Arc::unwrap_or_clone(file) })
            };
            files.into_iter().zip(&mut serials).map(numbered).collect_vec()
        };

        let writes = self.stretches(&open.load, shuffled, shape);
        let written = self.run_phase(open, LoadPhase::Writing, &writes, |_| Ok(())).await?;
        let written = written.into_iter().map(&mut number).collect_vec();

        let by_tablet = writes.iter().zip(&written).chunk_by(|(task, _)| task.shape.split_ranges[0]);
        let searches =
            by_tablet.into_iter().flat_map(|(_, tablet)| duplicates::searches(tablet.map(|(_, files)| files)));
        let searches = searches.collect_vec();
        drop(by_tablet);
        let losers = self.run_phase(open, LoadPhase::FindingDuplicates, &searches, |_| Ok(())).await?;
        let mut losers: BTreeMap<_, _> = losers.into_iter().flatten().collect();

        let (mut files, mut removals) = (Vec::new(), Vec::new());
        for file in written.into_iter().flatten() {
            match losers.remove(&file.id) {
                None => files.push(file),
                Some(losers) if losers.dead == file.rows => {}
                Some(losers) => removals.push(RemoveDuplicates { shape: shape(file.hashes), file, losers }),
            }
        }
        let rewritten = self.run_phase(open, LoadPhase::RemovingDuplicates, &removals, |_| Ok(())).await?;
        files.extend(rewritten.into_iter().flat_map(number));
        if open.load.appends_to.is_some() {
            self.check_can_append(open, &files).await?;
        }
        self.announce(open, files).await
    }

    /// Has some delta node apply the saved log of a tablet that a copy needs.
    pub async fn settle(&self, open: &OpenLoad, carried: CarriedTablet) -> Result<SettledTablet> {
        let crate::Context { log, host, settings, .. } = &self.context;
        let (input_bytes, first_turn) = (carried.input_bytes(), host.random.next_u64() as u32 as usize);
        let (request, mut failures) = (SettleTablet { load: open.load.id, carried }, 0);
        loop {
            let catalog = log.latest().catalog;
            let runners = catalog.members_with(Role::Delta).filter(|it| it.state != MemberState::Down).collect_vec();
            let runner = runners.get((first_turn + failures as usize) % runners.len().max(1));
            let runner = runner.ok_or_else(|| Error::retry("no delta node is running; nothing was written"))?;
            let call = host.rpc.call(&runner.rpc, &request, self.time_allowed(input_bytes, failures));
            match self.unless_lost(runner, async { Ok(call.await?) }).await {
                Err(error) if error.is_retry() && failures + 1 < self.settings.max_task_attempts => {
                    tokio::time::sleep(settings.scheduler_interval * (1 << failures.min(6))).await;
                    failures += 1;
                }
                outcome => return outcome,
            }
        }
    }

    /// Tells the log of all the files of a bulk load or a copy, and returns once it is ready to commit.
    pub async fn announce(&self, open: &OpenLoad, files: Vec<Arc<File>>) -> Result<Confirmed<LoadFiles>> {
        let load = open.load.id;
        for files in files.chunks(FILES_PER_ANNOUNCEMENT) {
            self.context.log.advance_load(LoadCommand::Announce { load, files: files.to_vec() }).await?;
            silt_host::stall::note_progress();
        }
        self.place(open).await?;
        let files = self.context.fence().confirm(LoadFiles { load, files }).await?;
        open.note_progress(|it| (it.phase, it.tasks_done, it.tasks) = (LoadPhase::Committing, 0, 1));
        Ok(files)
    }

    /// The writing tasks, tablet by tablet and in the order of the input.
    fn stretches(
        &self,
        load: &Load,
        shuffled: &[ShuffleObject],
        shape: impl Fn(HashRange) -> OutputShape,
    ) -> Vec<WriteFiles> {
        let max_bytes = write::max_stretch_bytes(self.settings.memory_bytes);
        let mut tasks = Vec::new();
        for (tablet, hashes) in load.hash_ranges().into_iter().enumerate() {
            let parcels = shuffled.iter().filter_map(|object| object.parcel(tablet)).collect();
            let stretches = write::stretches(parcels, &shape(hashes).schema, max_bytes).into_iter();
            tasks.extend(stretches.map(|parcels| WriteFiles { shape: shape(hashes), parcels }));
        }
        tasks
    }

    /// Has the log choose the replicas, and waits until they have the indexes. If one fails, the log chooses again.
    async fn place(&self, open: &OpenLoad) -> Result<()> {
        let mut failures = 0;
        loop {
            match self.try_placing(open, failures).await {
                Err(error) if error.is_retry() && failures + 1 < self.settings.max_task_attempts => {
                    tracing::warn!(load = %open.load.id, %error, "a load's replicas are not ready");
                    open_load(&self.context.log.snapshot().await?.catalog, open.load.id)?;
                    tokio::time::sleep(self.context.settings.scheduler_interval * (1 << failures.min(6))).await;
                    failures += 1;
                }
                outcome => return outcome,
            }
        }
    }

    /// A replica that is not up is not waited for, because it will restore the tablet before it serves. Each tablet needs at
    /// least one that is. Once the log has had a second choice, one replica that has the indexes is enough, as it is for a swap.
    async fn try_placing(&self, open: &OpenLoad, failures: u32) -> Result<()> {
        let crate::Context { log, delta, .. } = &self.context;
        let placed_at = log.advance_load(LoadCommand::Place { load: open.load.id }).await?.lsn;
        let catalog = log.snapshot().await?.catalog;
        let load = open_load(&catalog, open.load.id)?;
        let up = |name| catalog.members.get(name).filter(|member| member.state == MemberState::Up);
        if load.replicas.iter().any(|replicas| replicas.iter().all(|name| up(name).is_none())) {
            return Err(Error::retry("too few delta nodes are up to hold the load; nothing was written"));
        }
        let replicas = load.replicas.iter().flatten().sorted().dedup().filter_map(up).collect_vec();
        open.note_progress(|it| (it.phase, it.tasks_done, it.tasks) = (LoadPhase::Indexing, 0, replicas.len() as u64));
        let fetches = replicas.iter().map(|node| async move {
            let index_bytes = load.files_for(&node.name).iter().map(|file| file.index.size_bytes).sum();
            let fetch = delta.await_load(node, load, placed_at, self.time_allowed(index_bytes, failures));
            self.unless_lost(node, fetch).await?;
            open.note_progress(|it| it.tasks_done += 1);
            Ok(())
        });
        let outcomes: Vec<Result<()>> = join_all(fetches.collect_vec()).await;
        let is_ready =
            |name: &NodeName| replicas.iter().zip(&outcomes).any(|(node, it)| node.name == *name && it.is_ok());
        if failures > 0 && load.replicas.iter().all(|replicas| replicas.iter().any(is_ready)) {
            return Ok(());
        }
        // A load that is run again writes new indexes, but a copy would share the same ones.
        let is_final = load.copy.is_some() && failures + 1 >= self.settings.max_task_attempts;
        let reported =
            |error: Error| if is_final && error.kind == ErrorKind::Corrupt { error } else { Error::retry(error) };
        outcomes.into_iter().try_for_each(|outcome| outcome.map_err(reported))
    }
}
