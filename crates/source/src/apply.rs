//! The transactions of a source that follows. One is being built while the one before it is being committed.
//!
//! Only blind writes overlap so. Whatever reads the mirror or changes the catalog first waits for the commit in flight.

mod gaps;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::FutureExt;
use silt_core::error::SqlState;
use silt_core::{Error, Result, UnixMillis};
use silt_log::Ddl;
use silt_log::ddl::SourceEvent;
use silt_txn::Transaction;
use silt_txn::workspace::Workspace;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::gaps::{GapNews, ToldDefault};
use crate::changes::{MirrorChanges, SentChange};
use crate::postgres::describe::FoundTable;
use crate::postgres::pgoutput::SentRow;
use crate::run::{SourceRun, SourceSetback, StaleTables, commit_patiently, table_in};
use crate::{columns, rewrite, shards};

/// By the place of each table, how much of the stream a transaction has for it.
pub(crate) type StreamBytes = BTreeMap<usize, usize>;

pub(crate) struct ChangeApplier<'a> {
    pub run: &'a mut SourceRun,
    open: Option<Transaction>,
    open_bytes: StreamBytes,
    open_changes: u64,
    /// What has yet to be moved to the open transaction.
    changes: BTreeMap<usize, MirrorChanges>,
    gathered_bytes: usize,
    /// Whether the open transaction is large enough to be committed at the first chance.
    pub is_full: bool,
    in_flight: Option<CommitInFlight>,
    pub last_commit: Instant,
}

struct CommitInFlight {
    outcome: AbortOnDropHandle<Result<()>>,
    position: u64,
    current_at: Option<UnixMillis>,
    bytes: StreamBytes,
    changes: u64,
}

impl<'a> ChangeApplier<'a> {
    pub fn new(run: &'a mut SourceRun) -> Self {
        Self {
            run,
            open: None,
            open_bytes: BTreeMap::new(),
            open_changes: 0,
            changes: BTreeMap::new(),
            gathered_bytes: 0,
            is_full: false,
            in_flight: None,
            last_commit: Instant::now(),
        }
    }

    pub fn has_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn is_committing(&self) -> bool {
        self.in_flight.is_some()
    }

    async fn begin(&mut self) -> Result<()> {
        if self.open.is_none() {
            self.open = Some(Box::pin(self.run.begin()).await?);
        }
        Ok(())
    }

    /// That of the open transaction, which may lack the latest changes.
    pub async fn workspace(&mut self) -> Result<&mut Workspace> {
        self.begin().await?;
        Ok(self.open.as_mut().expect("it has just been begun").workspace())
    }

    async fn changes_of(&mut self, place: usize) -> Result<(&mut MirrorChanges, &mut Workspace)> {
        self.begin().await?;
        let workspace = self.open.as_mut().expect("it has just been begun").workspace();
        let changes = match self.changes.entry(place) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(absent) => {
                let table = &self.run.source.tables[place];
                absent.insert(MirrorChanges::new(self.run, &table_in(workspace, table.target()).await?, &table.origin)?)
            }
        };
        Ok((changes, workspace))
    }

    pub async fn change(&mut self, place: usize, change: SentChange, bytes: usize) -> Result<()> {
        *self.open_bytes.entry(place).or_default() += bytes;
        self.open_changes += 1;
        let (mut changes, mut workspace) = self.changes_of(place).await?;
        if changes.must_hold_again(&change) {
            Box::pin(self.hold_again(place, change.mark)).await?;
            (changes, workspace) = self.changes_of(place).await?;
        } else if changes.must_be_written_before(&change) {
            Box::pin(self.write_changes()).await?;
            (changes, workspace) = self.changes_of(place).await?;
        }
        changes.add(change)?;
        changes.make_room(workspace).await?;
        self.gathered_bytes += bytes;
        if self.gathered_bytes > self.run.node.gathered_bytes() {
            self.is_full = true;
            Box::pin(self.write_changes()).await?;
        }
        Ok(())
    }

    async fn write_changes(&mut self) -> Result<()> {
        if self.changes.values().any(MirrorChanges::reads_rows) {
            self.settle().await?;
        }
        while let Some((place, changes)) = self.changes.pop_first() {
            let workspace = self.open.as_mut().expect("changes belong to a transaction").workspace();
            let name = &self.run.source.tables[place].origin.name;
            changes
                .write(self.run, workspace)
                .boxed()
                .await
                .map_err(|error| error.context(format!("writing table \"{name}\"")))?;
        }
        self.gathered_bytes = 0;
        Ok(())
    }

    /// Takes the open transaction, with every change so far, once its next snapshot will have every earlier commit.
    pub async fn take_settled(&mut self) -> Result<Transaction> {
        self.write_changes().await?;
        self.settle().await?;
        self.begin().await?;
        let mut transaction = self.open.take().expect("it has just been begun");
        transaction.workspace().expire_snapshot();
        Ok(transaction)
    }

    /// Whether the changes so far leave a row like this one, whose nulls match anything.
    pub async fn has_row(&mut self, place: usize, row: &SentRow) -> Result<bool> {
        let (changes, workspace) = self.reader_of(place).await?;
        changes.finds(workspace, row).await
    }

    /// The mark of the row that the changes so far leave under this one's key.
    pub async fn stored_mark(&mut self, place: usize, row: &SentRow) -> Result<Option<u32>> {
        let (changes, workspace) = self.reader_of(place).await?;
        changes.stored_mark(workspace, row).await
    }

    async fn reader_of(&mut self, place: usize) -> Result<(MirrorChanges, &mut Workspace)> {
        let transaction = self.take_settled().await?;
        let workspace = self.open.insert(transaction).workspace();
        workspace.forget_view();
        let table = &self.run.source.tables[place];
        Ok((MirrorChanges::new(self.run, &table_in(workspace, table.target()).await?, &table.origin)?, workspace))
    }

    pub fn put_back(&mut self, transaction: Transaction) {
        self.open = Some(transaction);
    }

    /// They go with the next commit.
    pub async fn set_offsets(&mut self, offsets: Vec<(String, u64)>) -> Result<()> {
        self.workspace().await?.offsets = offsets;
        Ok(())
    }

    pub async fn truncate(&mut self, place: usize) -> Result<()> {
        self.changes.remove(&place);
        let mut transaction = self.take_settled().await?;
        let workspace = transaction.workspace();
        let mirror = table_in(workspace, self.run.source.tables[place].target()).await?;
        if self.run.source.options.shard_column.is_some() {
            let bytes = rewrite::truncate(self.run, &mut transaction, &mirror).boxed().await;
            // If no commit can hold the deletes, this is a table to copy.
            *self.open_bytes.entry(place).or_default() +=
                *bytes.as_ref().unwrap_or(&shards::room_bytes(self.run)) as usize;
            bytes?;
        } else {
            workspace.push_ddl(Ddl::Truncate { name: mirror.name.clone() }).await?;
        }
        self.open = Some(transaction);
        Ok(())
    }

    /// Follows DDL that has left the tables' rows as the log tells them.
    pub async fn describe(&mut self, tables: Vec<(usize, FoundTable)>) -> Result<()> {
        let mut transaction = self.take_settled().await?;
        let mut described = Vec::new();
        for (place, found) in tables {
            let known = &self.run.source.tables[place];
            match &self.run.source.options.shard_column {
                Some(shard_column) => {
                    shards::alter(self.run, &mut transaction, known, &found.table, shard_column).await?
                }
                None => {
                    for table in known.copy.into_iter().chain([known.mirror]) {
                        self.run
                            .alter(&mut transaction, table, columns::alterations(&known.origin, &found, true)?)
                            .await?;
                    }
                }
            }
            let origin = Arc::new(found.table);
            Arc::make_mut(&mut self.run.source).tables[place].origin = origin.clone();
            described.push((place, origin));
        }
        self.run.add_event(&mut transaction, SourceEvent::Described(described)).await?;
        self.open = Some(transaction);
        Ok(())
    }

    pub async fn add_event(&mut self, event: SourceEvent) -> Result<()> {
        let transaction = self.take_settled().await?;
        self.run.add_event(self.open.insert(transaction), event).await
    }

    /// Starts to commit. With no changes it commits the position alone.
    pub async fn commit(&mut self, position: u64, current_at: Option<UnixMillis>) -> Result<()> {
        let mut transaction = self.take_settled().await?;
        self.is_full = false;
        self.last_commit = Instant::now();
        let outcome = if transaction.workspace().writes().has_ddl() {
            let outcome = self.run.commit_ddl(transaction, position).await;
            if outcome.is_ok() {
                rewrite::finish(self.run).await?;
            }
            tokio::spawn(std::future::ready(outcome))
        } else {
            self.run.set_position(&mut transaction, position);
            tokio::spawn(commit_patiently(transaction))
        };
        let (bytes, changes) = (std::mem::take(&mut self.open_bytes), std::mem::take(&mut self.open_changes));
        self.in_flight =
            Some(CommitInFlight { outcome: AbortOnDropHandle::new(outcome), position, current_at, bytes, changes });
        Ok(())
    }

    /// Waits for the commit in flight. Nothing is lost if this is cancelled.
    pub async fn settle(&mut self) -> Result<()> {
        let Some(commit) = &mut self.in_flight else { return Ok(()) };
        if let Err(error) = (&mut commit.outcome).await.map_err(Error::internal).flatten() {
            self.open_bytes = std::mem::take(&mut commit.bytes);
            self.in_flight = None;
            return Err(error);
        }
        self.run.position = commit.position;
        self.run.note_current(commit.current_at);
        metrics::counter!("silt_source_changes_total").increment(commit.changes);
        metrics::counter!("silt_source_commits_total").increment(1);
        self.in_flight = None;
        Ok(())
    }

    /// Call it when the following has ended, for whatever reason.
    pub async fn conclude<T>(mut self, outcome: Result<T, SourceSetback>) -> Result<T, SourceSetback> {
        let outcome = outcome.map_err(|setback| copy_if_too_large(setback, &self.open_bytes));
        if let Err(SourceSetback::Stale(_)) = outcome {
            // The run goes on, so it must know its position.
            self.settle().await.map_err(|error| copy_if_too_large(error.into(), &self.open_bytes))?;
        }
        outcome
    }
}

/// A transaction that no commit can hold is made up for by a copy of the tables that it changed most.
pub(crate) fn copy_if_too_large(setback: SourceSetback, changed: &StreamBytes) -> SourceSetback {
    match (setback, changed.values().max()) {
        (SourceSetback::Error(error), Some(&most)) if error.sql_state() == SqlState::LIMIT_EXCEEDED => {
            let places = changed.iter().filter(|(_, bytes)| **bytes >= most / 16).map(|(place, _)| *place);
            SourceSetback::Stale(StaleTables {
                places: places.collect(),
                why: format!("no commit can hold what follows ({error})"),
            })
        }
        (setback, _) => setback,
    }
}
