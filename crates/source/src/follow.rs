//! Follows a slot. Each commit has all the whole transactions that have arrived since the one before.
//!
//! - Nothing is committed until the server has shown the [witness](crate::postgres::witness) of the source's position.
//! - No transaction is committed until a [look](crate::look) has seen it, and the stream has passed the DDL that the look found.
//! - A table that has been renamed can have no new copy, so it stops the source only once its last changes have been committed.
//! - PostgreSQL may forget its log only up to a position that the bucket has. So the slot is never ahead of Silt, even after a
//!   restore, and one that is shows a gap.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, OriginTable, SourceState};
use silt_core::{Error, Result, UnixMillis};
use silt_txn::Transaction;
use tokio::time::{Instant, sleep_until, timeout};

use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::doubts::{Doubts, NotedChange};
use crate::followed::FollowedTable;
use crate::look::{self, CatalogWatch};
use crate::postgres::connection::{OriginConnection, parse_position, position_text};
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::postgres::pgoutput::{SentShape, StreamEvent};
use crate::postgres::slot::{self, SlotState};
use crate::postgres::witness::{HistoryWitness, Proof, ProofStep};
use crate::run::{SourceRun, SourceSetback, StaleTables, cannot_follow};
use crate::socket::LONGEST_SILENCE;

const TICK: Duration = Duration::from_secs(1);
/// How often the position of idle tables is committed, so that the slot moves on.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// How often the server's settings and catalog are looked at, even if it sends nothing.
const SURVEY_INTERVAL: Duration = Duration::from_secs(4);
/// A commit that is full waits for DDL only if the stream will have passed that within so much of PostgreSQL's log.
const MAX_AWAITED_BYTES: u64 = 16 << 20;

/// The snapshot of a copy.
#[derive(Clone)]
pub(crate) struct CopyPoint {
    pub position: u64,
    /// It was written after the snapshot was taken.
    pub stamp: u64,
    /// All the source's tables, as the snapshot has them.
    pub tables: Vec<FoundTable>,
}

struct SlotFollower<'a> {
    applier: ChangeApplier<'a>,
    stream: OriginConnection,
    watch: CatalogWatch,
    /// By their oids. The changes of any other table are passed over: it is being copied, or has left the source.
    tables: BTreeMap<u32, FollowedTable>,
    /// What the last event described. If a row of another table follows, this is the partition that the row is in.
    just_described: Option<(u32, SentShape)>,
    /// Where it is to stop.
    goal: u64,
    /// Whether it must leave all its changes to the caller's commit.
    is_held: bool,
    /// Whether it reads on only to learn what became of a missed first row. It then commits nothing more.
    is_reading_ahead: bool,
    /// PostgreSQL's id for the transaction that is arriving.
    transaction: Option<u32>,
    /// Where that one's commit begins, and its digest.
    arriving: (u64, u64),
    /// Every transaction before this has been received whole, which is all that were committed by that time.
    received: u64,
    received_at: Option<UnixMillis>,
    /// That of `received`.
    witness: HistoryWitness,
    /// It is there until the stream has reached the position at which the source was.
    proof: Option<Proof>,
    /// The position by which the stream has passed all the DDL that has been found and not yet followed.
    awaited: Option<u64>,
    /// Where PostgreSQL's log ended at some time, until the stream gets there.
    known_end: Option<(u64, UnixMillis)>,
    surveyed_at: Instant,
    /// How far PostgreSQL has been told that it may forget its log.
    released: u64,
    /// How far the committed witness lets it, and the one that is being committed.
    releasable: u64,
    next_releasable: u64,
}

/// It returns once it has read ahead, to be called again.
pub(crate) async fn follow(run: &mut SourceRun, mut stream: OriginConnection) -> Result<(), SourceSetback> {
    let followed = Vec::from_iter(run.source.tables.iter().map(|table| table.origin.oid));
    run.slots().publish(&mut stream, &[], &followed).await?;
    let mut follower = SlotFollower::start(run, stream, u64::MAX, 0).await?;
    let outcome = follower.keep_following().await;
    follower.applier.conclude(outcome).await
}

fn follows_any(run: &SourceRun) -> bool {
    run.source.tables.iter().any(|table| table.state == MirrorState::Following)
}

/// Writes the stamp of a copy whose snapshot has just been taken.
pub(crate) async fn stamp_copy(run: &SourceRun, origin: &mut OriginConnection) -> Result<u64, SourceSetback> {
    let witness = HistoryWitness::read(&run.committed_witness().await?, run.position);
    if follows_any(run) && run.slots().last_stamp(origin).await? < witness.stamp {
        return Err(other_history(run));
    }
    Ok(run.slots().stamp(origin).await?.number)
}

/// Follows the tables that are not being copied up to `goal`. Returns the open transaction, which has the last of their changes.
pub(crate) async fn catch_up(run: &mut SourceRun, goal: CopyPoint) -> Result<Transaction, SourceSetback> {
    let (transaction, stamp);
    if !follows_any(run) {
        transaction = run.begin().await?;
        stamp = goal.stamp;
    } else {
        let stream = OriginConnection::for_replication(&run.address()?).await?;
        let mut follower = SlotFollower::start(run, stream, goal.position, goal.stamp).boxed().await?;
        let outcome = follower.reach_goal(&goal.tables).boxed().await;
        stamp = follower.witness.stamp;
        transaction = follower.applier.conclude(outcome).await?;
    }
    run.witness = HistoryWitness::stamped(goal.position, stamp).offsets();
    Ok(transaction)
}

fn other_history(run: &SourceRun) -> SourceSetback {
    let why = "the server no longer has the history that was followed, or its publication has been made anew".into();
    SourceSetback::Stale(StaleTables { places: Vec::from_iter(0..run.source.tables.len()), why })
}

impl<'a> SlotFollower<'a> {
    /// The server must have the `stamp`, and that of the source's witness.
    async fn start(
        run: &'a mut SourceRun,
        mut stream: OriginConnection,
        goal: u64,
        stamp: u64,
    ) -> Result<Self, SourceSetback> {
        let name = &run.source.slot.as_ref().expect("a source that follows has a slot").name;
        let mut side = OriginConnection::for_sql(&run.address()?).await?;
        if side.session != stream.session {
            return Err(Error::retry("two connections to its URL have not found the same server").into());
        }
        let mut witness = HistoryWitness::read(&run.committed_witness().await?, run.position);
        witness.stamp = witness.stamp.max(stamp);
        if run.source.tables.is_empty() {
            witness = HistoryWitness::stamped(run.position, 0);
        }
        if run.slots().last_stamp(&mut side).await? < witness.stamp {
            return Err(other_history(run));
        }
        run.slots().stream(&mut stream, name, witness.since).await?;
        // Only now is the slot held, so that nobody else can move it.
        let confirmed = match slot::state_of(&mut side, name, run.position).await? {
            SlotState::Confirmed(confirmed) => confirmed,
            SlotState::Flawed(flaw) => return Err(Error::retry(flaw).into()),
        };
        let followed = run.source.tables.iter().enumerate().filter(|(_, table)| table.state == MirrorState::Following);
        Ok(Self {
            stream,
            tables: followed.map(|(place, it)| (it.origin.oid, FollowedTable::new(place))).collect(),
            watch: Box::pin(CatalogWatch::start(run, side)).await?,
            just_described: None,
            goal,
            is_held: run.source.tables.iter().any(|table| table.state == MirrorState::Stale),
            is_reading_ahead: false,
            transaction: None,
            arriving: (0, 0),
            received: run.position,
            received_at: None,
            witness,
            proof: Proof::new(witness, confirmed, run.position),
            awaited: None,
            known_end: None,
            surveyed_at: Instant::now(),
            released: confirmed,
            releasable: witness.releasable(run.position),
            next_releasable: witness.releasable(run.position),
            applier: ChangeApplier::new(run),
        })
    }

    /// `at_goal` describes the source's tables there.
    async fn reach_goal(&mut self, at_goal: &[FoundTable]) -> Result<Transaction, SourceSetback> {
        self.keep_following().await?;
        self.look_if_behind().await?;
        Box::pin(self.seek_first_rows()).await?;
        for table in self.tables.values_mut() {
            at_goal.get(table.place).into_iter().for_each(|found| table.reach(&found.table));
        }
        Box::pin(self.prepare_commit()).await?;
        Ok(self.applier.take_settled().await?)
    }

    async fn keep_following(&mut self) -> Result<(), SourceSetback> {
        self.judge()?;
        Box::pin(self.survey()).await?;
        let (mut tick, mut heard) = (Instant::now(), Instant::now());
        // A busy stream may never pause between two transactions, so a commit that is due waits for the next such place.
        let mut is_due = false;
        loop {
            while let Some(message) = self.stream.take_arrived()? {
                let (b'd', body) = message else { return Err(Error::retry("PostgreSQL has ended the stream").into()) };
                let bytes = body.0.len();
                self.take(StreamEvent::read(body)?, bytes).await?;
                if self.received >= self.goal {
                    return Ok(());
                }
                if self.is_reading_ahead && self.has_passed_awaited() && Box::pin(self.end_reading_ahead()).await? {
                    return Ok(());
                }
                if (is_due || self.applier.is_full) && self.can_commit() {
                    self.commit().await?;
                    is_due = false;
                }
            }
            let next_commit = self.watch.delay(self.applier.last_commit + self.applier.run.node.commit_interval());
            let has_news = self.applier.has_open() || self.awaited.is_some();
            let is_waiting = has_news && !self.applier.is_committing() && !self.is_held;
            is_due = is_waiting && next_commit <= Instant::now();
            if is_due && self.can_commit() {
                self.commit().await?;
                is_due = false;
                continue;
            }
            if tick <= Instant::now() {
                Box::pin(self.tick()).await?;
                tick = Instant::now() + TICK;
                continue;
            }
            tokio::select! {
                biased;
                outcome = self.applier.settle(), if self.applier.is_committing() => outcome?,
                outcome = self.stream.socket.fill() => {
                    outcome?;
                    heard = Instant::now();
                }
                () = sleep_until(if is_waiting && !is_due { tick.min(next_commit) } else { tick }) => {
                    if heard.elapsed() > LONGEST_SILENCE {
                        return Err(Error::retry("PostgreSQL has sent nothing for 60 s").into());
                    }
                }
            }
        }
    }

    /// Whether the event is of the history that Silt already has.
    fn is_repeated(&mut self, event: &StreamEvent) -> Result<bool, SourceSetback> {
        match self.proof.as_mut().map(|proof| proof.take(event)) {
            Some(ProofStep::Refuted) => return Err(other_history(self.applier.run)),
            Some(ProofStep::Proved) => self.proof = None,
            Some(ProofStep::Repeated) | None => {}
        }
        Ok(self.proof.is_some())
    }

    async fn take(&mut self, event: StreamEvent, bytes: usize) -> Result<(), SourceSetback> {
        let is_repeated = self.is_repeated(&event)?;
        let just_described = self.just_described.take();
        match event {
            StreamEvent::Keepalive { position, wants_reply } => {
                self.just_described = just_described;
                if self.transaction.is_none() && !is_repeated {
                    self.received = self.received.max(position);
                    self.note_caught_up();
                }
                if wants_reply {
                    self.stream.send_status(self.received, 0, false).await?;
                }
            }
            // It is not sent again for the rows after the witness.
            StreamEvent::Relation { oid, shape } => {
                if let Some(table) = self.tables.get_mut(&oid) {
                    table.describe(shape.clone());
                }
                self.just_described = Some((oid, shape));
            }
            _ if is_repeated => {}
            StreamEvent::Begin { position, .. } if position >= self.goal => self.received = self.goal,
            StreamEvent::Begin { position, transaction, digest } => {
                self.transaction = Some(transaction);
                self.arriving = (position, digest);
                self.watch.note_sent(transaction);
            }
            StreamEvent::Commit { position, .. } if position <= self.received => {
                return Err(
                    cannot_follow(format!("a transaction came out of order, at {}", position_text(position))).into()
                );
            }
            StreamEvent::Commit { position, at } => {
                let (since, digest) = self.arriving;
                self.witness = HistoryWitness { since, transaction: Some(digest), ..self.witness };
                self.transaction = None;
                self.received = position;
                self.received_at = Some(at);
            }
            StreamEvent::Row { oid, old, new, is_insert } => {
                let partition = just_described.filter(|(described, _)| *described != oid);
                if let Some(own) = partition.as_ref().and_then(|(oid, _)| self.tables.get(oid)) {
                    return Err(self.stale(vec![(own.place, "has been a partition of another table")]));
                }
                let Some(&FollowedTable { place, is_checked, .. }) = self.tables.get(&oid) else { return Ok(()) };
                if !is_checked {
                    Box::pin(self.check_shape(oid)).await?;
                }
                let change = NotedChange { old: old.as_ref(), new: new.as_ref(), is_insert };
                let transaction = self.transaction.unwrap_or_default();
                self.with_table(oid, |table, known, _| table.note_change(known, &change, partition, transaction))?;
                if !self.is_reading_ahead {
                    self.applier.change(place, SentChange::new(old, new), bytes).await?;
                }
            }
            StreamEvent::Truncate(_) if self.is_reading_ahead => {}
            StreamEvent::Truncate(oids) => {
                for table in oids.iter().filter_map(|oid| self.tables.get(oid)) {
                    Box::pin(self.applier.truncate(table.place)).await?;
                }
            }
            StreamEvent::Remark => {}
        }
        Ok(())
    }

    fn note_caught_up(&mut self) {
        let Some((_, at)) = self.known_end.take_if(|(end, _)| *end <= self.received) else { return };
        self.received_at = self.received_at.max(Some(at));
        if !self.applier.has_open() && !self.applier.is_committing() && !self.is_held {
            self.applier.run.note_current(self.received_at);
        }
    }

    /// Calls `step` with a followed table, its mirror's description and the latest look's. An error makes the table stale.
    fn with_table<T>(
        &mut self,
        oid: u32,
        step: impl FnOnce(&mut FollowedTable, &OriginTable, &FoundTable) -> Result<T, &'static str>,
    ) -> Result<T, SourceSetback> {
        let table = self.tables.get_mut(&oid).expect("the table is followed");
        let place = table.place;
        let outcome = step(table, &self.applier.run.source.tables[place].origin, &self.watch.latest.tables[place]);
        outcome.map_err(|why| self.stale(vec![(place, why)]))
    }

    /// Gives a mirror the shape in which its rows are sent.
    async fn check_shape(&mut self, oid: u32) -> Result<(), SourceSetback> {
        let place = self.tables[&oid].place;
        if !self.tables[&oid].is_sent_as(self.known(place)) {
            self.look_if_behind().await?;
            let found = self.with_table(oid, |table, known, _| table.sent_shape(known))?;
            self.applier.describe(vec![(place, found)]).await?;
        }
        self.with_table(oid, FollowedTable::accept)
    }

    fn known(&self, place: usize) -> &OriginTable {
        &self.applier.run.source.tables[place].origin
    }

    fn stale(&self, tables: Vec<(usize, &str)>) -> SourceSetback {
        let why = format!("table {} {}", quoted_name(self.known(tables[0].0)), tables[0].1);
        SourceSetback::Stale(StaleTables { places: tables.into_iter().map(|(place, _)| place).collect(), why })
    }

    async fn look_if_behind(&mut self) -> Result<(), SourceSetback> {
        if self.watch.is_behind() { self.look().await } else { Ok(()) }
    }

    async fn look(&mut self) -> Result<(), SourceSetback> {
        Box::pin(self.watch.look(self.applier.run)).await?;
        self.judge()
    }

    fn judge(&mut self) -> Result<(), SourceSetback> {
        let source = &self.applier.run.source;
        let mut stale = Vec::new();
        for table in self.tables.values_mut() {
            let found = &self.watch.latest.tables[table.place];
            if !found.obstacles.is_empty() {
                return Err(cannot_follow(found.obstacles.join("; ")).into());
            }
            if let Err(why) = table.judge(&source.tables[table.place].origin, found, &source.options) {
                stale.push((table.place, why));
            }
        }
        if stale.is_empty() { Ok(()) } else { Err(self.stale(stale)) }
    }

    async fn survey(&mut self) -> Result<()> {
        self.surveyed_at = Instant::now();
        let run = &mut *self.applier.run;
        run.check_harmless(&mut self.watch.connection).await?;
        if !run.source.needs_copy() {
            let remark = look::remark(run, &mut self.watch.connection).await?;
            run.report(SourceState::Running, remark).await?;
        }
        Ok(())
    }

    /// Makes a stamp the witness. Returns a position that is after all that any look has seen, and that the stream will soon pass.
    async fn stamp(&mut self) -> Result<u64> {
        let stamp = Box::pin(self.applier.run.slots().stamp(&mut self.watch.connection)).await?;
        self.witness = HistoryWitness::stamped(self.received, stamp.number);
        Ok(stamp.position)
    }

    /// Finds out where the stream will have passed the DDL that has been found.
    async fn await_ddl(&mut self) -> Result<()> {
        let mut upcoming = self.tables.values().filter_map(|table| table.upcoming.as_ref());
        let position = if upcoming.any(|it| it.passed_at.is_none()) { self.stamp().await? } else { 0 };
        let upcoming = self.tables.values_mut().filter_map(|table| table.upcoming.as_mut());
        self.awaited = upcoming.map(|it| *it.passed_at.get_or_insert(position)).max().max(self.awaited);
        Ok(())
    }

    /// Fails once the stream has been committed up to where every table that is gone had gone.
    async fn stop_if_gone(&mut self) -> Result<()> {
        let absence = |table: &FollowedTable| self.watch.latest.tables[table.place].absence.clone();
        let gone = BTreeMap::from_iter(self.tables.iter().filter_map(|(&oid, table)| Some((oid, absence(table)?))));
        if gone.is_empty() || self.goal < u64::MAX {
            return Ok(());
        }
        if gone.keys().any(|oid| self.tables[oid].gone_by.is_none()) {
            let position = Some(self.stamp().await?);
            self.awaited = self.awaited.max(position);
            self.tables.iter_mut().filter(|(oid, _)| gone.contains_key(oid)).for_each(|(_, it)| it.gone_by = position);
        }
        self.settle().await?;
        match gone.keys().all(|oid| self.tables[oid].gone_by <= Some(self.applier.run.position)) {
            true => Err(cannot_follow(Vec::from_iter(gone.into_values()).join("; "))),
            false => Ok(()),
        }
    }

    /// A new partition's first row that is missing may have been changed since, so the stream is given time to say so.
    async fn seek_first_rows(&mut self) -> Result<()> {
        let CatalogWatch { connection, latest, .. } = &mut self.watch;
        let mut has_missed = false;
        for FollowedTable { doubts, place, .. } in self.tables.values_mut() {
            has_missed |= doubts
                .seek_first_rows(
                    connection,
                    &latest.tables[*place],
                    &latest.visibility,
                    &self.applier.run.surviving_rows,
                )
                .await?;
        }
        if has_missed {
            self.awaited = Some(self.stamp().await?);
        } else if self.has_passed_awaited() {
            self.tables.values_mut().for_each(|table| table.doubts.note_caught_up());
        }
        Ok(())
    }

    fn has_passed_awaited(&self) -> bool {
        self.transaction.is_none() && self.awaited.is_none_or(|awaited| awaited <= self.received)
    }

    /// Keeps what it has proved for the next pass, unless it has met further rows to wait for.
    async fn end_reading_ahead(&mut self) -> Result<bool, SourceSetback> {
        self.look_if_behind().await?;
        self.seek_first_rows().await?;
        if !self.has_passed_awaited() {
            return Ok(false);
        }
        self.check_doubts()?;
        self.applier.run.surviving_rows.extend(self.tables.values().flat_map(|table| table.doubts.survivors()));
        self.applier.settle().await?;
        self.applier.run.reread().await?;
        Ok(true)
    }

    fn check_doubts(&self) -> Result<(), SourceSetback> {
        let found = &self.watch.latest.tables;
        let stale = Vec::from_iter(
            self.tables.values().filter_map(|it| Some((it.place, it.doubts.staleness(&found[it.place])?))),
        );
        if stale.is_empty() { Ok(()) } else { Err(self.stale(stale)) }
    }

    /// Until the stream has passed DDL, there is no telling which of its transactions came before that, so they are committed together.
    fn can_commit(&self) -> bool {
        let is_clear_of = |awaited: u64| {
            let most_bytes = self.applier.run.node.manager.resources().settings.max_transaction_bytes;
            let ahead_bytes = awaited.saturating_sub(self.received);
            ahead_bytes == 0 || (self.applier.is_full && ahead_bytes > MAX_AWAITED_BYTES.min(most_bytes / 4))
        };
        self.transaction.is_none()
            && !self.is_held
            && !self.is_reading_ahead
            && self.proof.is_none()
            && self.awaited.is_none_or(is_clear_of)
    }

    /// Call it between two of PostgreSQL's transactions, once a look has seen them all.
    async fn prepare_commit(&mut self) -> Result<(), SourceSetback> {
        self.check_doubts()?;
        let mut changed = Vec::new();
        for table in self.tables.values_mut() {
            let place = table.place;
            table.doubts = Doubts::default();
            let known = &self.applier.run.source.tables[place].origin;
            changed.extend(table.shape_at(known, self.received).map(|found| (place, found)));
        }
        self.settle().await?;
        if !changed.is_empty() {
            Box::pin(self.applier.describe(changed)).await?;
        }
        Ok(())
    }

    /// Waits for the commit that is in flight. Backpressure can last for longer than PostgreSQL waits for a silent client.
    async fn settle(&mut self) -> Result<()> {
        while timeout(TICK, self.applier.settle()).await.ok().transpose()?.is_none() {
            self.stream.send_status(self.received, 0, false).await?;
        }
        Ok(())
    }

    /// Commits what has been received, unless the look for that finds DDL to wait for.
    async fn commit(&mut self) -> Result<(), SourceSetback> {
        self.look_if_behind().await?;
        Box::pin(self.seek_first_rows()).await?;
        self.await_ddl().await?;
        if !self.can_commit() {
            return Ok(());
        }
        let has_missed_row = self.tables.values().any(|table| table.doubts.has_missed_row());
        if has_missed_row && !self.has_passed_awaited() && self.goal == u64::MAX {
            self.is_reading_ahead = true;
            return Ok(());
        }
        Box::pin(self.prepare_commit()).await?;
        self.awaited = self.awaited.filter(|&awaited| awaited > self.received);
        self.releasable = std::mem::replace(&mut self.next_releasable, self.witness.releasable(self.received));
        self.applier.run.witness = self.witness.offsets();
        Ok(Box::pin(self.applier.commit(self.received, self.received_at)).await?)
    }

    async fn tick(&mut self) -> Result<(), SourceSetback> {
        if self.surveyed_at.elapsed() >= SURVEY_INTERVAL {
            self.look().await?;
            self.survey().await?;
        }
        if self.known_end.is_none() {
            let now = self.applier.run.now();
            let [end] = self.watch.connection.query_one("SELECT pg_current_wal_flush_lsn()").await?;
            self.known_end = Some((parse_position(&end)?, now));
        }
        if self.proof.is_none() {
            self.await_ddl().await?;
            Box::pin(self.stop_if_gone()).await?;
            let is_idle = self.applier.last_commit.elapsed() >= IDLE_INTERVAL && !self.applier.is_committing();
            if is_idle && self.received > self.applier.run.position && self.can_commit() {
                self.commit().await?;
            }
            self.release().await?;
        }
        // A server that is shutting down waits until the last saved position is its own, unless the last status gave none.
        Ok(self.stream.send_status(self.received, 0, true).await?)
    }

    /// Lets PostgreSQL forget what the bucket has, but for the witness.
    async fn release(&mut self) -> Result<(), SourceSetback> {
        let saved = self.applier.run.node.checkpointed(&self.applier.run.source);
        if self.witness.stamp == 0 || self.witness.releasable(self.received) < saved {
            self.stamp().await?;
        }
        if !self.applier.is_committing() {
            self.releasable = self.next_releasable;
        }
        if saved.min(self.releasable) > self.released {
            // The slot also keeps the old rows of the catalog that a look counts.
            self.look().await?;
            self.released = saved.min(self.releasable);
            self.stream.send_status(self.received, self.released, false).await?;
        }
        Ok(())
    }
}
