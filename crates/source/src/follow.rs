//! Follows a slot. Each commit has all the whole transactions that have arrived since the one before.
//!
//! PostgreSQL may forget its log only up to a position that the bucket has. So the slot is never ahead of Silt, even after a
//! restore, and one that is shows a gap.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, OriginTable, SourceState};
use silt_core::{Error, Result, UnixMillis};
use silt_txn::Transaction;
use tokio::time::{Instant, sleep_until, timeout};

use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::look::{CatalogLook, CatalogWatch};
use crate::postgres::connection::{OriginConnection, position_text};
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::postgres::pgoutput::{SentColumns, StreamEvent};
use crate::postgres::slot;
use crate::run::{SourceRun, SourceSetback, StaleTables, cannot_follow};
use crate::socket::LONGEST_SILENCE;
use crate::verdict;

const TICK: Duration = Duration::from_secs(1);
/// How often the position of idle tables is committed, so that the slot moves on.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

struct SlotFollower<'a> {
    applier: ChangeApplier<'a>,
    stream: OriginConnection,
    watch: CatalogWatch,
    /// By their oids. The changes of any other table are passed over: it is being copied, or has left the source.
    tables: BTreeMap<u32, FollowedTable>,
    /// The partitioned table that has just been described. The next description is of the partition that has changed.
    last_root: Option<u32>,
    /// Where it is to stop.
    goal: u64,
    /// Whether it must leave all its changes to the caller's commit.
    is_held: bool,
    is_in_transaction: bool,
    /// PostgreSQL's id for the latest transaction.
    transaction: Option<u32>,
    /// Every transaction before this has been received whole, which is all that were committed by that time.
    received: u64,
    received_at: Option<UnixMillis>,
    /// Where PostgreSQL's log ended at the last look.
    known_end: u64,
    /// Whether a table has been described since the last look. PostgreSQL does that after any DDL.
    needs_look: bool,
    /// How far PostgreSQL has been told that it may forget its log.
    released: u64,
}

#[derive(Default)]
struct FollowedTable {
    place: usize,
    /// Whether the rows that come have the columns that the mirror has.
    is_described: bool,
    /// Those that have had changes since the last look.
    changed_partitions: Vec<u32>,
    /// What a look has found, and the position by which the stream will have passed its DDL.
    upcoming: Option<(u64, FoundTable)>,
}

pub(crate) async fn follow(run: &mut SourceRun, mut stream: OriginConnection) -> Result<Infallible, SourceSetback> {
    let followed = Vec::from_iter(run.source.tables.iter().map(|table| table.origin.oid));
    run.slots().publish(&mut stream, &[], &followed).await?;
    SlotFollower::start(run, stream, u64::MAX).await?.reach_goal().await?;
    Err(Error::internal("PostgreSQL's log has no more positions").into())
}

/// Follows the tables that are not being copied up to `goal`. Returns the open transaction, which has the last of their changes.
pub(crate) async fn catch_up(run: &mut SourceRun, goal: u64) -> Result<Transaction, SourceSetback> {
    if run.source.tables.iter().all(|table| table.state != MirrorState::Following) {
        return Ok(run.begin().await?);
    }
    let stream = OriginConnection::for_replication(&run.address()?).await?;
    SlotFollower::start(run, stream, goal).await?.reach_goal().boxed().await
}

fn is_sent_as(table: &OriginTable, columns: &SentColumns, key: Option<&[usize]>) -> bool {
    let known = table.columns.iter().map(|it| (&it.name, it.type_oid, it.type_modifier));
    let known_key = (0..table.columns.len()).filter(|&index| table.columns[index].key_place.is_some());
    known.eq(columns.iter().map(|(name, ty, modifier)| (name, *ty, *modifier)))
        && key.is_none_or(|key| known_key.eq(key.iter().copied()))
}

impl<'a> SlotFollower<'a> {
    async fn start(run: &'a mut SourceRun, mut stream: OriginConnection, goal: u64) -> Result<Self> {
        let name = &run.source.slot.as_ref().expect("a source that follows has a slot").name;
        let mut side = OriginConnection::for_sql(&run.address()?).await?;
        run.slots().stream(&mut stream, name, run.position).await?;
        // Only now is the slot held, so that nobody else can move it.
        if let Some(flaw) = slot::flaw_of(&mut side, name, run.position).await? {
            return Err(Error::retry(flaw));
        }
        let followed = run.source.tables.iter().enumerate().filter(|(_, table)| table.state == MirrorState::Following);
        Ok(Self {
            stream,
            watch: CatalogWatch::new(side),
            tables: followed
                .map(|(place, it)| (it.origin.oid, FollowedTable { place, ..FollowedTable::default() }))
                .collect(),
            last_root: None,
            goal,
            is_held: run.source.tables.iter().any(|table| table.state == MirrorState::Stale),
            is_in_transaction: false,
            transaction: None,
            received: run.position,
            received_at: None,
            known_end: u64::MAX,
            needs_look: false,
            released: 0,
            applier: ChangeApplier::new(run),
        })
    }

    async fn reach_goal(mut self) -> Result<Transaction, SourceSetback> {
        let outcome = self.keep_following().await;
        self.applier.conclude(outcome).await
    }

    async fn keep_following(&mut self) -> Result<Transaction, SourceSetback> {
        self.look_now().await?;
        let (mut tick, mut heard) = (Instant::now(), Instant::now());
        // A busy stream may never pause between two transactions, so a commit that is due waits for the next such place.
        let mut is_due = false;
        loop {
            while let Some(message) = self.stream.take_arrived()? {
                let (b'd', body) = message else { return Err(Error::retry("PostgreSQL has ended the stream").into()) };
                let bytes = body.0.len();
                self.take(StreamEvent::read(body)?, bytes).await?;
                if self.received >= self.goal {
                    self.prepare_commit().await?;
                    return Ok(self.applier.take_settled().await?);
                }
                if (is_due || self.applier.is_full) && self.can_commit() {
                    self.commit().await?;
                    is_due = false;
                }
            }
            let next_commit = self.applier.last_commit + self.applier.run.node.commit_interval();
            let is_waiting = self.applier.has_open() && !self.applier.is_committing() && !self.is_held;
            is_due = is_waiting && next_commit <= Instant::now();
            if is_due && self.can_commit() {
                self.commit().await?;
                is_due = false;
                continue;
            }
            if tick <= Instant::now() {
                self.tick().await?;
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

    async fn take(&mut self, event: StreamEvent, bytes: usize) -> Result<(), SourceSetback> {
        match event {
            StreamEvent::Keepalive { position, wants_reply } => {
                if !self.is_in_transaction {
                    self.received = self.received.max(position);
                    if position >= self.known_end {
                        self.note_caught_up();
                    }
                }
                if wants_reply {
                    self.stream.send_status(self.received, 0, false).await?;
                }
            }
            StreamEvent::Begin { position, .. } if position >= self.goal => self.received = self.goal,
            StreamEvent::Begin { transaction, .. } => {
                self.is_in_transaction = true;
                self.transaction = Some(transaction);
            }
            StreamEvent::Commit { position, .. } if position <= self.received => {
                return Err(
                    cannot_follow(format!("a transaction came out of order, at {}", position_text(position))).into()
                );
            }
            StreamEvent::Commit { position, at } => {
                self.is_in_transaction = false;
                self.received = position;
                self.received_at = Some(at);
            }
            StreamEvent::Relation { oid, columns, key } => {
                Box::pin(self.take_description(oid, &columns, key.as_deref())).await?
            }
            StreamEvent::Row { oid, old, new } => {
                self.last_root = None;
                match self.tables.get(&oid) {
                    Some(table) if table.is_described => {
                        self.applier.change(table.place, SentChange::new(old, new), bytes).await?
                    }
                    Some(table) => return Err(self.stale(vec![(table.place, "has rows that lack its latest columns")])),
                    None => {}
                }
            }
            StreamEvent::Truncate(oids) => {
                self.last_root = None;
                for table in oids.iter().filter_map(|oid| self.tables.get(oid)) {
                    Box::pin(self.applier.truncate(table.place)).await?;
                }
            }
            StreamEvent::Remark => {}
        }
        Ok(())
    }

    fn note_caught_up(&mut self) {
        self.received_at = Some(self.applier.run.now());
        if !self.applier.has_open() && !self.applier.is_committing() && !self.is_held {
            self.applier.run.note_current(self.received_at);
        }
    }

    async fn take_description(
        &mut self,
        oid: u32,
        columns: &SentColumns,
        key: Option<&[usize]>,
    ) -> Result<(), SourceSetback> {
        let Some(place) = self.tables.get(&oid).map(|table| table.place) else {
            if let Some(root) = self.last_root.take().and_then(|root| self.tables.get_mut(&root)) {
                root.changed_partitions.push(oid);
            }
            return Ok(());
        };
        let is_known = is_sent_as(self.known(place), columns, key);
        if !is_known {
            self.look_now().await?;
        }
        self.needs_look = true;
        self.last_root = (self.known(place).file == 0).then_some(oid);
        let table = self.tables.get_mut(&oid).expect("it has just been found");
        table.is_described = true;
        match table.upcoming.take_if(|(_, found)| !is_known && is_sent_as(&found.table, columns, key)) {
            Some((_, found)) => Ok(self.applier.describe(vec![(place, found)]).await?),
            None if is_known => Ok(()),
            None => {
                Err(self.stale(vec![(place, "has had its columns changed again before the last change was followed")]))
            }
        }
    }

    fn known(&self, place: usize) -> &OriginTable {
        &self.applier.run.source.tables[place].origin
    }

    fn stale(&self, tables: Vec<(usize, &str)>) -> SourceSetback {
        let why = format!("table {} {}", quoted_name(self.known(tables[0].0)), tables[0].1);
        SourceSetback::Stale(StaleTables { places: tables.into_iter().map(|(place, _)| place).collect(), why })
    }

    async fn look_now(&mut self) -> Result<(), SourceSetback> {
        let look = Box::pin(self.watch.look_now(self.applier.run, self.transaction)).await?;
        self.needs_look = false;
        let mut lost = Vec::new();
        for table in self.tables.values_mut() {
            let is_there = |oid| look.tables[table.place].table.partitions.iter().any(|it| it.oid == oid);
            if !table.changed_partitions.drain(..).all(is_there) {
                lost.push((table.place, "has had a partition removed"));
            }
        }
        self.judge(look).await?;
        if lost.is_empty() { Ok(()) } else { Err(self.stale(lost)) }
    }

    async fn judge(&mut self, mut look: CatalogLook) -> Result<(), SourceSetback> {
        let source = &self.applier.run.source;
        let mut stale = Vec::new();
        for table in self.tables.values_mut() {
            let (known, found) = (&source.tables[table.place].origin, std::mem::take(&mut look.tables[table.place]));
            if !found.obstacles.is_empty() {
                return Err(cannot_follow(found.obstacles.join("; ")).into());
            }
            if found.table == **known {
                table.upcoming = None;
            } else if let Some(why) = verdict::staleness(known, &found, &source.options) {
                stale.push((table.place, why));
            } else if table.upcoming.as_ref().is_none_or(|(_, earlier)| *earlier != found) {
                table.upcoming = Some((if found.table.columns == known.columns { 0 } else { look.position }, found));
            }
        }
        if !stale.is_empty() {
            return Err(self.stale(stale));
        }
        self.known_end = look.position;
        if !source.needs_copy() {
            Box::pin(self.applier.run.report(SourceState::Running, look.remark)).await?;
        }
        Ok(())
    }

    fn can_commit(&self) -> bool {
        !self.is_in_transaction && !self.is_held
    }

    /// Call it between two of PostgreSQL's transactions.
    async fn prepare_commit(&mut self) -> Result<(), SourceSetback> {
        if self.needs_look {
            Box::pin(self.look_now()).await?;
            self.follow_passed_ddl().await?;
        }
        // Backpressure can last for longer than PostgreSQL waits for a silent client.
        while timeout(TICK, self.applier.settle()).await.ok().transpose()?.is_none() {
            self.stream.send_status(self.received, 0, false).await?;
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<(), SourceSetback> {
        self.prepare_commit().await?;
        Ok(Box::pin(self.applier.commit(self.received, self.received_at)).await?)
    }

    /// Follows the DDL that the stream has passed without a row of its table.
    async fn follow_passed_ddl(&mut self) -> Result<()> {
        let mut passed = Vec::new();
        for table in self.tables.values_mut() {
            if let Some((_, found)) = table.upcoming.take_if(|(position, _)| *position <= self.received) {
                table.is_described &= found.table.columns == self.applier.run.source.tables[table.place].origin.columns;
                passed.push((table.place, found));
            }
        }
        if passed.is_empty() { Ok(()) } else { Box::pin(self.applier.describe(passed)).await }
    }

    async fn tick(&mut self) -> Result<(), SourceSetback> {
        if let Some(look) = self.watch.poll(self.applier.run).await? {
            self.judge(look).await?;
        }
        // The columns of a transaction's rows are told before them, so this is safe in the middle of one too.
        self.follow_passed_ddl().await?;
        let is_idle = self.applier.last_commit.elapsed() >= IDLE_INTERVAL && !self.applier.is_committing();
        if is_idle && self.received > self.applier.run.position && self.can_commit() {
            self.commit().await?;
        }
        let run = &*self.applier.run;
        let saved = run.node.checkpointed(&run.source);
        if saved > self.released {
            self.released = saved;
            self.stream.send_status(self.received, saved, false).await?;
        }
        // A server that is shutting down waits until the last saved position is its own, unless the last status gave none.
        Ok(self.stream.send_status(self.received, 0, true).await?)
    }
}
