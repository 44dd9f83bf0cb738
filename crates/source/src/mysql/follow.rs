//! Follows a binary log. Each commit has all the whole transactions that have arrived since the one before.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, pending};
use futures::{FutureExt, StreamExt};
use silt_core::catalog::MirrorState;
use silt_core::{Result, UnixMillis};
use silt_log::ddl::SourceEvent;
use silt_txn::Transaction;
use tokio::time::{Instant, sleep_until};

use super::binlog::{self, BinlogEvent, LogStart, OldValues};
use super::connection::{MysqlConnection, MysqlPacket};
use super::describe::{describe, has_same_columns};
use super::gtids::GtidSet;
use super::statement::{StatementKind, may_concern};
use super::trail::LogTrail;
use super::values::LoggedType;
use super::watch::{LogEnd, watch};
use super::witness::BinlogWitness;
use crate::apply::ChangeApplier;
use crate::run::{SourceRun, SourceSetback, StaleTables, cannot_follow};

/// How often the position of idle tables is committed, so that the server's old logs are not needed.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn known_gtids(run: &SourceRun) -> Result<GtidSet> {
    Ok(GtidSet::parse(run.source.slot.as_ref().map_or("", |slot| &slot.timeline))?.advanced_to(run.position))
}

/// Stores them with the position, which stays as it is.
pub(super) async fn commit_numbers(run: &mut SourceRun, numbers: Vec<(String, u64)>) -> Result<()> {
    let mut transaction = run.begin().await?;
    run.add_event(&mut transaction, SourceEvent::Timeline(known_gtids(run)?.text())).await?;
    transaction.workspace().offsets = numbers;
    run.commit_ddl(transaction, run.position).await
}

/// The server must have shown the witness, here and below.
pub(super) async fn follow(
    run: &mut SourceRun,
    mut origin: MysqlConnection,
    witness: BinlogWitness,
) -> Result<(), SourceSetback> {
    let server = witness.server;
    let mut follower = BinlogFollower::start(run, &mut origin, witness).await?;
    let run = &follower.applier.run;
    follower.ends = watch(SourceRun::clone(run), server.connect(&run.address()?).await?, server);
    let outcome = follower.reach(&mut origin, None).await;
    follower.applier.conclude(outcome).await
}

/// Returns the open transaction that has the last changes up to the goal.
pub(super) async fn follow_to(
    run: &mut SourceRun,
    mut origin: MysqlConnection,
    witness: BinlogWitness,
    goal: GtidSet,
) -> Result<Transaction, SourceSetback> {
    let mut follower = BinlogFollower::start(run, &mut origin, witness).await?;
    let outcome = async {
        follower.reach(&mut origin, Some(&goal)).await?;
        Ok(follower.applier.take_settled().await?)
    };
    let outcome = outcome.await;
    follower.applier.conclude(outcome).await
}

struct BinlogFollower<'a> {
    applier: ChangeApplier<'a>,
    /// Of the tables that are followed, by their schemas and names.
    places: BTreeMap<[Bytes; 2], usize>,
    /// Those of them that the present transaction has given ids.
    mapped: BTreeMap<u64, (usize, Vec<LoggedType>)>,
    /// Whether it must leave all its changes to the caller's commit.
    is_held: bool,
    /// It has the present transaction too.
    received: GtidSet,
    /// It lacks that one.
    received_before: GtidSet,
    received_at: Option<UnixMillis>,
    /// Whether the next commit must put the set in the catalog.
    has_new_origin: bool,
    /// For tables that the server was found to have given hidden columns, how many they have in all.
    widths: BTreeMap<usize, usize>,
    trail: LogTrail,
    /// That of the last commit.
    witness: BinlogWitness,
    ends: BoxStream<'static, Result<LogEnd>>,
    awaited_end: Option<LogEnd>,
}

impl<'a> BinlogFollower<'a> {
    async fn start(run: &'a mut SourceRun, origin: &mut MysqlConnection, witness: BinlogWitness) -> Result<Self> {
        let received = known_gtids(run)?;
        binlog::request(run, origin, LogStart::After(&received)).await?;
        let followed = run.source.tables.iter().enumerate().filter(|(_, table)| table.state == MirrorState::Following);
        Ok(Self {
            places: followed
                .map(|(place, it)| ([it.origin.schema.clone().into(), it.origin.name.clone().into()], place))
                .collect(),
            is_held: run.source.tables.iter().any(|table| table.state == MirrorState::Stale),
            applier: ChangeApplier::new(run),
            mapped: BTreeMap::new(),
            received_before: received.clone(),
            received,
            received_at: None,
            has_new_origin: false,
            widths: BTreeMap::new(),
            trail: LogTrail::at(witness.place, witness.last.clone()),
            witness,
            ends: pending().boxed(),
            awaited_end: None,
        })
    }

    async fn reach(&mut self, origin: &mut MysqlConnection, goal: Option<&GtidSet>) -> Result<(), SourceSetback> {
        let mut is_due = false;
        loop {
            while let Some(packet) = origin.take_arrived()? {
                self.take(packet, origin.was_cut_short).await?;
                if let Some(goal) = goal.filter(|goal| self.trail.is_between() && self.received.covers(goal)) {
                    if !goal.covers(&self.received) {
                        return Err(self.all_stale("transactions in another order than their commits"));
                    }
                    return Ok(());
                }
                if (is_due || self.applier.is_full) && self.commit().await? {
                    is_due = false;
                }
            }
            self.note_if_current();
            // The file before may be purged at any time.
            let has_new_file = self.has_new_file();
            let is_urgent = self.applier.has_open() || has_new_file;
            let interval = if is_urgent { self.applier.run.node.commit_interval() } else { IDLE_INTERVAL };
            let next_commit = self.applier.last_commit + interval;
            let has_moved = has_new_file || self.received.position() > self.applier.run.position;
            let is_waiting = has_moved && !self.applier.is_committing() && !self.is_held;
            is_due = is_waiting && next_commit <= Instant::now();
            if is_due && self.commit().await? {
                is_due = false;
                continue;
            }
            tokio::select! {
                biased;
                outcome = self.applier.settle(), if self.applier.is_committing() => outcome?,
                Some(end) = self.ends.next() => {
                    self.awaited_end.get_or_insert(end?);
                }
                outcome = origin.socket.fill() => outcome?,
                () = sleep_until(next_commit), if is_waiting && !is_due => {}
            }
        }
    }

    fn has_new_file(&self) -> bool {
        self.trail.place.file != self.witness.place.file
    }

    fn note_if_current(&mut self) {
        let is_all_committed = self.trail.is_between() && !self.applier.has_open() && !self.applier.is_committing();
        if is_all_committed
            && !self.is_held
            && let Some(end) = self.awaited_end.take_if(|end| self.received.covers(&end.gtids))
        {
            self.applier.run.note_current(Some(end.at));
        }
    }

    /// Returns whether it could.
    async fn commit(&mut self) -> Result<bool> {
        if self.is_held || !self.trail.is_between() {
            return Ok(false);
        }
        self.commit_received().await.map(|()| true)
    }

    /// A table that is dropped can have no new copy, so what came before a statement is committed before that makes any table stale.
    async fn commit_earlier(&mut self) -> Result<()> {
        if self.is_held || self.trail.is_between() || !self.mapped.is_empty() || !self.applier.has_open() {
            return Ok(());
        }
        self.received = self.received_before.clone();
        self.commit_received().await
    }

    async fn commit_received(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_new_origin) || self.has_new_file() {
            self.applier.add_event(SourceEvent::Timeline(self.received.text())).boxed().await?;
        }
        self.witness.place = self.trail.place;
        self.witness.last.clone_from(&self.trail.last);
        self.applier.set_offsets(self.witness.numbers()).await?;
        self.applier.commit(self.received.position(), self.received_at).boxed().await
    }

    fn all_stale(&self, what: &str) -> SourceSetback {
        stale(self.places.values().copied().collect(), what)
    }

    async fn take(&mut self, packet: MysqlPacket, is_cut_short: bool) -> Result<(), SourceSetback> {
        let (event, header) = BinlogEvent::read(packet, is_cut_short)?;
        if let BinlogEvent::Statement { schema, text, kind } = &event
            && let Err(setback) = self.take_statement(schema, text, *kind)
        {
            self.commit_earlier().boxed().await?;
            return Err(setback);
        }
        let was_between = self.trail.is_between();
        self.trail.pass(&event, header)?;
        match event {
            BinlogEvent::Begin { gtid, at, .. } => {
                if !self.witness.server.logs_replicated && self.received.has_gap_before(&gtid) {
                    return Err(self.all_stale("a gap in its GTIDs"));
                }
                self.received_before = self.received.clone();
                let added = self.received.add(gtid).filter(|_| was_between);
                self.has_new_origin |= added.ok_or_else(|| self.all_stale("a transaction that is out of order"))?;
                self.received_at = Some(at);
                self.mapped.clear();
            }
            BinlogEvent::Prepared if !self.mapped.is_empty() => {
                return Err(cannot_follow(
                    "one of its tables was written by an XA transaction, which is not supported",
                )
                .into());
            }
            BinlogEvent::Table { id, schema, name, types } => {
                if let Some(&place) = self.places.get(&[schema, name]) {
                    let types = binlog::column_types(types)?;
                    if !self.has_known_columns(place, &types).await? {
                        return Err(stale(vec![place], "rows with other columns than their table had"));
                    }
                    self.mapped.insert(id, (place, types));
                }
            }
            BinlogEvent::Rows { table, has_old, has_new, mut rows } => {
                let Some((place, types)) = self.mapped.get(&table) else { return Ok(()) };
                let origin = self.applier.run.source.tables[*place].origin.clone();
                if !binlog::has_whole_rows(&mut rows, usize::from(has_old) + usize::from(has_new))? {
                    return Err(stale(vec![*place], "rows that lack some of their columns"));
                }
                while !rows.0.is_empty() {
                    let bytes_before = rows.0.len();
                    let change =
                        binlog::next_change(&mut rows, types, &origin, has_old.then_some(OldValues::Key), has_new)?;
                    self.applier.change(*place, change, bytes_before - rows.0.len()).await?;
                }
            }
            BinlogEvent::UnreadableRows { table } if let Some((place, _)) = self.mapped.get(&table) => {
                return Err(stale(vec![*place], "rows that are compressed, partial or of over 128 MiB"));
            }
            BinlogEvent::Unfollowable(what) => return Err(self.all_stale(what)),
            _ => {}
        }
        Ok(())
    }

    /// DDL that was kept from the log must not spoil the rows after it.
    async fn has_known_columns(&mut self, place: usize, types: &[LoggedType]) -> Result<bool> {
        let known = &self.applier.run.source.tables[place].origin;
        if !binlog::types_suit(types, known) {
            return Ok(false);
        }
        if types.len() == known.columns.len() || self.widths.insert(place, types.len()) == Some(types.len()) {
            return Ok(true);
        }
        // This connection takes the place of the watch's.
        self.ends = pending().boxed();
        let mut origin = self.witness.server.connect(&self.applier.run.address()?).boxed().await?;
        let found = describe(&mut origin, [known.schema.clone(), known.name.clone()]).boxed().await?;
        self.ends = watch(self.applier.run.clone(), origin, self.witness.server);
        Ok(has_same_columns(known, &found.table))
    }

    fn take_statement(&self, schema: &[u8], text: &str, kind: StatementKind) -> Result<(), SourceSetback> {
        match kind {
            StatementKind::Begin | StatementKind::Commit | StatementKind::Harmless => Ok(()),
            StatementKind::Rollback | StatementKind::RollbackToSavepoint if self.mapped.is_empty() => Ok(()),
            StatementKind::Rollback | StatementKind::RollbackToSavepoint => {
                Err(stale(self.mapped.values().map(|(place, _)| *place).collect(), "rows that were rolled back"))
            }
            StatementKind::Other => Err(self.all_stale("a statement in place of its rows")),
            StatementKind::Ddl => {
                let tables = &self.applier.run.source.tables;
                let places = Vec::from_iter(
                    self.places.values().copied().filter(|&it| may_concern(text, schema, &tables[it].origin)),
                );
                let Some(&first) = places.first() else { return Ok(()) };
                Err(stale(places, &format!("DDL that may concern table \"{}\"", tables[first].origin.name)))
            }
        }
    }
}

fn stale(places: Vec<usize>, what: &str) -> SourceSetback {
    SourceSetback::Stale(StaleTables { places, why: format!("the server's log has {what}") })
}
