//! Follows a binary log. Each commit has all the whole transactions that have arrived since the one before.
//!
//! An XA transaction's rows are logged when it is prepared, and its locks keep all others from them until it is decided. So they join
//! the open transaction at once, and nothing is committed until then. No position is ever between the two halves of one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use silt_core::catalog::{MirrorState, SourceSlot, SourceState};
use silt_core::{Result, UnixMillis};
use silt_log::ddl::SourceEvent;
use silt_txn::Transaction;
use tokio::time::{Instant, sleep_until};

use super::binlog::{self, BinlogEvent, LoggedRows};
use super::cascades::CascadeQueue;
use super::connection::{MysqlConnection, is_gap};
use super::copy::snapshot;
use super::describe::{executed, identity, lacks, names_behind, schemas_behind};
use super::gtids::GtidSet;
use super::values::LoggedType;
use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::install::install;
use crate::run::{SourceRun, SourceSetback, StaleTables, cannot_follow};

/// How often the position of idle tables is committed, so that the server's old logs are not needed.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// Once XA transactions have held up its commits for this long, the source says so.
const XA_PATIENCE: Duration = Duration::from_secs(3);

/// Copies the tables that need it, or else follows them all until one does.
pub(crate) async fn mirror(run: &mut SourceRun) -> Result<(), SourceSetback> {
    let mut origin = MysqlConnection::open(&run.address()?).await?;
    let schemas = schemas_behind(run.source.tables.iter().map(|table| &*table.origin));
    let lacks = lacks(&mut origin, &schemas).await?;
    if !lacks.is_empty() {
        return Err(cannot_follow(lacks.join("; ")).into());
    }
    let is_same_server = identity(&mut origin).await? == run.source.server.identity;
    if run.source.slot.is_some() && !executed(&mut origin).await?.covers(&known_gtids(run)?) {
        return Ok(copy_all(run, is_same_server, "the server lacks some of its transactions").await?);
    }
    let outcome = if run.source.needs_copy() {
        let (goal, rows) = snapshot(run, &mut origin).await?;
        let name = run.source.slot.as_ref().map_or_else(|| run.slots().own(), |slot| slot.name.clone());
        let slot = SourceSlot { name, timeline: goal.text() };
        install(run, rows, slot, goal.position(), |run| catch_up(run, goal).boxed()).boxed().await
    } else {
        run.report(SourceState::Running, None).await?;
        follow(run, origin, None).boxed().await.map(drop)
    };
    match outcome {
        Err(SourceSetback::Error(error)) if is_gap(&error) => Ok(copy_all(run, is_same_server, &error.message).await?),
        outcome => outcome,
    }
}

/// After a failover, another server can be followed on. One that cannot may have nothing to do with this source.
async fn copy_all(run: &mut SourceRun, is_same_server: bool, why: &str) -> Result<()> {
    if is_same_server {
        return run.abandon_slot(why).await;
    }
    Err(cannot_follow(format!(
        "its URL leads to another server ({why}): if that is meant, give it again by ALTER SOURCE … CONNECTION"
    )))
}

fn known_gtids(run: &SourceRun) -> Result<GtidSet> {
    Ok(GtidSet::parse(run.source.slot.as_ref().map_or("", |slot| &slot.timeline))?.advanced_to(run.position))
}

async fn catch_up(run: &mut SourceRun, goal: GtidSet) -> Result<Transaction, SourceSetback> {
    if run.source.tables.iter().all(|table| table.state != MirrorState::Following) || known_gtids(run)?.covers(&goal) {
        return Ok(run.begin().await?);
    }
    let origin = MysqlConnection::open(&run.address()?).await?;
    follow(run, origin, Some(goal)).await
}

async fn follow(
    run: &mut SourceRun,
    mut origin: MysqlConnection,
    goal: Option<GtidSet>,
) -> Result<Transaction, SourceSetback> {
    let received = known_gtids(run)?;
    binlog::request(&mut origin, &received, run.node.manager.resources().host.random.next_u64() as u32 | 1 << 31)
        .await?;
    let followed = run.source.tables.iter().enumerate().filter(|(_, table)| table.state == MirrorState::Following);
    let mut follower = BinlogFollower {
        places: followed
            .map(|(place, it)| ([it.origin.schema.clone().into(), it.origin.name.clone().into()], place))
            .collect(),
        is_held: run.source.tables.iter().any(|table| table.state == MirrorState::Stale),
        cascades: CascadeQueue::new(&run.source),
        applier: ChangeApplier::new(run),
        xa: XaTransactions::default(),
        mapped: BTreeMap::new(),
        received,
        received_at: None,
        has_new_origin: false,
        stage: TransactionStage::Between,
    };
    let outcome = follower.reach(&mut origin, goal.as_ref()).await;
    follower.applier.conclude(outcome).await
}

#[derive(PartialEq)]
enum TransactionStage {
    Between,
    /// It ends with its first statement, unless that is `BEGIN`.
    Announced,
    Open,
}

/// A table that is followed, or whose changes can cascade to one that is.
struct MappedTable {
    place: Option<usize>,
    cascades: Vec<usize>,
    types: Vec<LoggedType>,
}

#[derive(Default)]
struct XaTransactions {
    /// The id of the one that is about to be prepared, as the log spells it.
    ended: String,
    /// By their ids, the places of the tables that each may have changed.
    undecided: BTreeMap<String, Vec<usize>>,
    /// Since when there have always been some.
    since: Option<Instant>,
}

struct BinlogFollower<'a> {
    applier: ChangeApplier<'a>,
    /// Of the tables that are followed, by their schemas and names.
    places: BTreeMap<[Bytes; 2], usize>,
    /// By the ids that the present transaction has given them.
    mapped: BTreeMap<u64, MappedTable>,
    cascades: CascadeQueue,
    xa: XaTransactions,
    /// Whether it must leave all its changes to the caller's commit.
    is_held: bool,
    /// It has the present transaction too.
    received: GtidSet,
    received_at: Option<UnixMillis>,
    /// Whether the next commit must put the set in the catalog.
    has_new_origin: bool,
    stage: TransactionStage,
}

impl BinlogFollower<'_> {
    async fn reach(
        &mut self,
        origin: &mut MysqlConnection,
        goal: Option<&GtidSet>,
    ) -> Result<Transaction, SourceSetback> {
        let mut is_due = false;
        loop {
            while let Some(packet) = origin.take_arrived()? {
                self.take(BinlogEvent::read(packet)?).await?;
                if let Some(goal) =
                    goal.filter(|goal| self.stage == TransactionStage::Between && self.received.covers(goal))
                {
                    if !goal.covers(&self.received) {
                        return Err(self.all_stale("transactions in another order than their commits"));
                    }
                    if !self.xa.undecided.is_empty() {
                        let places = self.xa.undecided.values().flatten().copied();
                        return Err(stale(places, "an XA transaction that was undecided as a copy began"));
                    }
                    self.cascades.drain(&mut self.applier).boxed().await?;
                    return Ok(self.applier.take_settled().await?);
                }
                if (is_due || self.applier.is_full) && self.commit().await? {
                    is_due = false;
                }
            }
            if goal.is_none() {
                self.report_undecided().await?;
            }
            let interval = if self.has_changes() { self.applier.run.node.commit_interval() } else { IDLE_INTERVAL };
            let next_commit = self.applier.last_commit + interval;
            let is_waiting =
                self.received.position() > self.applier.run.position && !self.applier.is_committing() && !self.is_held;
            is_due = is_waiting && next_commit <= Instant::now();
            if is_due && self.commit().await? {
                is_due = false;
                continue;
            }
            tokio::select! {
                biased;
                outcome = self.applier.settle(), if self.applier.is_committing() => outcome?,
                outcome = origin.socket.fill() => outcome?,
                () = sleep_until(next_commit), if is_waiting && !is_due => {}
            }
        }
    }

    fn has_changes(&self) -> bool {
        self.applier.has_open() || !self.cascades.is_empty()
    }

    async fn report_undecided(&mut self) -> Result<()> {
        let is_long = self.xa.since.is_some_and(|since| since.elapsed() > XA_PATIENCE);
        if is_long == self.applier.run.source.error.is_some() {
            return Ok(());
        }
        let id = self.xa.undecided.keys().next().filter(|_| is_long);
        let why = id.map(|id| format!("it waits for XA COMMIT or XA ROLLBACK of the prepared transaction {id}"));
        self.applier.run.report(SourceState::Running, why).boxed().await
    }

    /// Returns whether it could.
    async fn commit(&mut self) -> Result<bool, SourceSetback> {
        if self.is_held || self.stage != TransactionStage::Between || !self.xa.undecided.is_empty() {
            return Ok(false);
        }
        self.cascades.drain(&mut self.applier).boxed().await?;
        if std::mem::take(&mut self.has_new_origin) {
            self.applier.add_event(SourceEvent::Timeline(self.received.text())).boxed().await?;
        }
        self.applier.commit(self.received.position(), self.received_at).boxed().await?;
        Ok(true)
    }

    fn all_stale(&self, what: &str) -> SourceSetback {
        stale(self.places.values().copied(), what)
    }

    /// The places of the tables that a change to this one may change.
    fn reached_from(&self, table: &MappedTable) -> Vec<usize> {
        table.place.into_iter().chain(self.cascades.reached_by(&table.cascades)).collect()
    }

    async fn take(&mut self, event: BinlogEvent) -> Result<(), SourceSetback> {
        match event {
            BinlogEvent::Heartbeat if !self.has_changes() && !self.applier.is_committing() && !self.is_held => {
                self.applier.run.note_current(Some(self.applier.run.now()));
            }
            BinlogEvent::Begin { gtid, is_open, at } => {
                let added = self.received.add(gtid).filter(|_| self.stage == TransactionStage::Between);
                self.has_new_origin |= added.ok_or_else(|| self.all_stale("a transaction that is out of order"))?;
                self.stage = if is_open { TransactionStage::Open } else { TransactionStage::Announced };
                self.received_at = Some(at);
                self.mapped.clear();
            }
            BinlogEvent::Statement { schema, text } => self.take_statement(&schema, &text)?,
            BinlogEvent::Prepared if !self.mapped.is_empty() => {
                let places = self.mapped.values().flat_map(|table| self.reached_from(table)).collect();
                self.xa.undecided.insert(std::mem::take(&mut self.xa.ended), places);
                self.xa.since.get_or_insert_with(Instant::now);
                self.stage = TransactionStage::Between;
            }
            BinlogEvent::Commit | BinlogEvent::Prepared => self.stage = TransactionStage::Between,
            BinlogEvent::Table { id, schema, name, types } => {
                let name = [schema, name];
                let (place, cascades) = (self.places.get(&name).copied(), self.cascades.of_parent(&name));
                if place.is_some() || !cascades.is_empty() {
                    self.mapped.insert(id, MappedTable { place, cascades, types: binlog::column_types(types)? });
                }
            }
            BinlogEvent::Rows(rows) => self.take_rows(rows).await?,
            BinlogEvent::UnreadableRows { table } if let Some(table) = self.mapped.get(&table) => {
                return Err(stale(self.reached_from(table), "rows that are compressed or partial"));
            }
            BinlogEvent::Unfollowable(what) => return Err(self.all_stale(what)),
            BinlogEvent::Heartbeat | BinlogEvent::UnreadableRows { .. } | BinlogEvent::Remark => {}
        }
        Ok(())
    }

    async fn take_rows(&mut self, logged: LoggedRows) -> Result<(), SourceSetback> {
        let LoggedRows { table, has_old, has_new, obeys_foreign_keys, mut rows } = logged;
        let Some(table @ MappedTable { place, cascades, types }) = self.mapped.get(&table) else { return Ok(()) };
        let can_cascade = has_old && obeys_foreign_keys && !cascades.is_empty();
        if place.is_none() && !can_cascade {
            return Ok(());
        }
        let source = self.applier.run.source.clone();
        if !binlog::has_whole_rows(&mut rows, usize::from(has_old) + usize::from(has_new))?
            || place.is_some_and(|place| types.len() < source.tables[place].origin.columns.len())
        {
            return Err(stale(self.reached_from(table), "rows that lack some of their columns"));
        }
        while !rows.0.is_empty() {
            let (bytes_before, images) = (rows.0.len(), can_cascade.then(|| rows.clone()));
            if let Some(place) = *place {
                let [old, new] = [(has_old, true), (has_new, false)].map(|(has, is_old)| {
                    has.then(|| binlog::next_row(&mut rows, types, &source.tables[place].origin, is_old)).transpose()
                });
                let change = SentChange::new(old?, new?);
                self.cascades.add_logged(&mut self.applier, place, change, bytes_before - rows.0.len()).await?;
            }
            if let Some(images) = images {
                rows = images;
                self.cascades.add_parent(&source, cascades, types, &mut rows, has_new)?;
            }
            self.cascades.make_room(&mut self.applier).await?;
        }
        Ok(())
    }

    /// The text is in lower case.
    fn take_statement(&mut self, schema: &[u8], text: &str) -> Result<(), SourceSetback> {
        let mut rest = text.trim_start();
        while let Some((_, after)) = rest.split_once(if rest.starts_with("/*") { "*/" } else { "\n" })
            && ["/* ", "-- ", "#"].iter().any(|opening| rest.starts_with(opening))
        {
            rest = after.trim_start();
        }
        let words = Vec::from_iter(
            rest.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|word| !word.is_empty()).take(2),
        );
        let mut is_open = self.stage == TransactionStage::Open;
        match words[..] {
            ["begin"] | ["xa", "start"] => is_open = true,
            ["commit"] => is_open = false,
            ["xa", verb @ ("end" | "commit" | "rollback")] => {
                let id = rest.split_once(verb).map_or("", |(_, id)| id.trim());
                is_open = verb == "end";
                if is_open {
                    id.clone_into(&mut self.xa.ended);
                } else if let (Some(places), "rollback") = (self.xa.undecided.remove(id), verb) {
                    return Err(stale(places, "an XA transaction that was prepared, and then rolled back"));
                }
                self.xa.since = self.xa.since.filter(|_| !self.xa.undecided.is_empty());
            }
            ["create" | "drop", "index"] | ["set", "password" | "default"] => {}
            ["savepoint" | "xa" | "grant" | "revoke" | "flush" | "analyze" | "optimize", ..] => {}
            ["create" | "alter" | "drop" | "rename" | "truncate" | "repair", ..] => {
                let tables = &self.applier.run.source.tables;
                let places = Vec::from_iter(
                    self.places
                        .values()
                        .copied()
                        .filter(|&it| names_behind(&tables[it].origin).any(|name| may_concern(text, schema, name))),
                );
                if let Some(&first) = places.first() {
                    return Err(stale(
                        places,
                        &format!("DDL that may concern table \"{}\"", tables[first].origin.name),
                    ));
                }
            }
            _ => return Err(self.all_stale("a statement in place of its rows")),
        }
        self.stage = if is_open { TransactionStage::Open } else { TransactionStage::Between };
        Ok(())
    }
}

fn stale(places: impl IntoIterator<Item = usize>, what: &str) -> SourceSetback {
    let places = Vec::from_iter(BTreeSet::from_iter(places));
    SourceSetback::Stale(StaleTables { places, why: format!("the server's log has {what}") })
}

/// It errs towards yes. A name that quoting or an encoding could respell is taken to be there.
fn may_concern(text: &str, current_schema: &[u8], [schema, name]: [&String; 2]) -> bool {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    let has = |name: &str| {
        !name.chars().all(is_plain)
            || text.split(|letter| !is_plain(letter)).any(|word| word.eq_ignore_ascii_case(name))
    };
    let is_in_schema = current_schema == schema.as_bytes() || has(schema);
    (is_in_schema && has(name)) || (has(schema) && (has("database") || has("schema")))
}
