//! Follows a slot. Each commit has all the whole transactions that have arrived since the one before.
//!
//! PostgreSQL may forget its log only up to a position that a finished checkpoint has. So the slot is never ahead of Silt, and one
//! that is shows a gap.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use silt_core::catalog::{FirstCopy, OriginTable};
use silt_core::{Error, Lsn, Result, TableId};
use silt_log::Ddl;
use silt_txn::Transaction;
use tokio::time::{Instant, timeout, timeout_at};

use crate::changes::GatheredChanges;
use crate::connection::{OriginConnection, malformed, parse_position, position_text};
use crate::inspect::{self, quoted_name};
use crate::pgoutput::StreamEvent;
use crate::run::{SourceRun, cannot_follow};

const TICK: Duration = Duration::from_secs(1);
/// How often the catalog is compared, and the position of idle tables is committed.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// So much of the stream is gathered before it is written to the transaction. That is then committed as soon as it can be.
const GATHERED_BYTES: usize = 2 << 20;
const MAX_UNSAVED: usize = 1024;

struct SlotFollower<'a> {
    run: &'a mut SourceRun,
    copy: &'a FirstCopy,
    stream: OriginConnection,
    /// For queries, which a streaming connection cannot run.
    side: OriginConnection,
    /// The index of each table among the source's, by its oid.
    places: BTreeMap<u32, usize>,
    open: Option<Transaction>,
    gathered: BTreeMap<TableId, GatheredChanges>,
    gathered_bytes: usize,
    is_full: bool,
    is_in_transaction: bool,
    /// Every transaction before this has been received whole.
    received: u64,
    /// Whether a table has been described since the catalog was compared. PostgreSQL does that after any DDL.
    needs_check: bool,
    /// Committed positions that wait for a checkpoint, each with the LSN that it must reach.
    unsaved: VecDeque<(Lsn, u64)>,
    /// The latest position that has joined those.
    noted: u64,
}

pub(crate) async fn follow(run: &mut SourceRun, copy: &FirstCopy) -> Result<Infallible> {
    let (mut stream, mut side) = (run.connect().await?, OriginConnection::for_sql(&run.source.origin.url).await?);
    run.clear_earlier_runs(&mut side, &copy.slot).await?;
    let confirmed = check_slot(&mut side, &copy.slot, run.position).await?;
    let (position, publication) = (position_text(run.position), &run.source.origin.publication);
    let options = format!("proto_version '1', publication_names '{publication}'");
    stream.start(&format!("START_REPLICATION SLOT {} LOGICAL {position} ({options})", copy.slot)).await?;
    if stream.receive().await?.0 != b'W' {
        return Err(malformed());
    }
    // Only now is the slot held, so that nobody else can move it.
    check_slot(&mut side, &copy.slot, run.position).await?;
    let mut follower = SlotFollower {
        places: run.source.origin.tables.iter().enumerate().map(|(place, table)| (table.oid, place)).collect(),
        received: run.position,
        run,
        copy,
        stream,
        side,
        open: None,
        gathered: BTreeMap::new(),
        gathered_bytes: 0,
        is_full: false,
        is_in_transaction: false,
        needs_check: false,
        unsaved: VecDeque::new(),
        noted: confirmed,
    };
    follower.check().await?;
    follower.keep_following().await
}

/// Returns the slot's own position. PostgreSQL would start from that without a word, if it were the later one.
async fn check_slot(origin: &mut OriginConnection, slot: &str, position: u64) -> Result<u64> {
    let sql = format!("SELECT wal_status, confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{slot}'");
    match origin.query(&sql).await?.pop() {
        None => Err(cannot_follow(format!("its slot {slot} is gone"))),
        Some([status, _]) if status == "lost" => {
            Err(cannot_follow(format!("its slot {slot} is lost, having fallen behind by max_slot_wal_keep_size")))
        }
        Some([_, confirmed]) if parse_position(&confirmed)? > position => {
            Err(cannot_follow(format!("there is a gap, since its slot {slot} has moved on to {confirmed}")))
        }
        Some([_, confirmed]) => {
            let [end] = origin.query_one("SELECT pg_current_wal_lsn()").await?;
            if parse_position(&end)? < position {
                return Err(cannot_follow(format!("the server has gone back, and its log ends at {end}")));
            }
            parse_position(&confirmed)
        }
    }
}

impl SlotFollower<'_> {
    async fn keep_following(&mut self) -> Result<Infallible> {
        let (mut ticked, mut checked, mut heard) = (Instant::now(), Instant::now(), Instant::now());
        loop {
            if let Ok(message) = timeout_at(ticked + TICK, self.stream.receive()).await {
                let (b'd', body) = message? else { return Err(Error::retry("PostgreSQL has ended the stream")) };
                self.gathered_bytes += body.0.len();
                self.take(StreamEvent::read(body)?).await?;
                heard = Instant::now();
            } else if heard.elapsed() > LONGEST_SILENCE {
                return Err(Error::retry("PostgreSQL has sent nothing for 60 s"));
            }
            if self.gathered_bytes > GATHERED_BYTES {
                self.write_gathered().await?;
                self.is_full = self.open.is_some();
            }
            if self.open.is_some() && !self.is_in_transaction && (self.is_full || !self.stream.has_message()?) {
                self.commit().await?;
            }
            if ticked.elapsed() >= TICK {
                if checked.elapsed() >= CHECK_INTERVAL {
                    self.check().await?;
                    if !self.is_in_transaction {
                        self.commit().await?;
                    }
                    checked = Instant::now();
                }
                self.release_log().await?;
                ticked = Instant::now();
            }
        }
    }

    fn table(&self, oid: u32) -> Result<(&OriginTable, TableId)> {
        let place = *self.places.get(&oid).ok_or_else(|| cannot_follow("its publication has gained a table"))?;
        Ok((&self.run.source.origin.tables[place], self.run.source.tables[place]))
    }

    async fn take(&mut self, event: StreamEvent) -> Result<()> {
        let dropped = || Error::retry("the source has been dropped");
        match event {
            StreamEvent::Keepalive { position, wants_reply } => {
                if !self.is_in_transaction {
                    self.received = self.received.max(position);
                }
                if wants_reply {
                    self.stream.send_status(self.received, 0, false).await?;
                }
            }
            StreamEvent::Begin => self.is_in_transaction = true,
            StreamEvent::Commit { position } if position <= self.received => {
                return Err(cannot_follow(format!("a transaction came out of order, at {}", position_text(position))));
            }
            StreamEvent::Commit { position } => (self.is_in_transaction, self.received) = (false, position),
            StreamEvent::Relation { oid, columns, key } => {
                let (table, _) = self.table(oid)?;
                let known = table.columns.iter().map(|it| (it.name.clone(), it.type_oid, it.type_modifier));
                let known_key = (0..table.columns.len()).filter(|&index| table.columns[index].key_place.is_some());
                if !known.eq(columns) || key.is_some_and(|key| !known_key.eq(key)) {
                    return Err(cannot_follow(format!(
                        "table {} has other columns or another key",
                        quoted_name(table)
                    )));
                }
                self.needs_check = true;
            }
            StreamEvent::Row { oid, old, new } => {
                let (_, id) = self.table(oid)?;
                if !self.gathered.contains_key(&id) {
                    let catalog = self.open.get_or_insert_with(|| self.run.begin()).workspace().catalog().await?;
                    self.gathered.insert(id, GatheredChanges::new(catalog.tables.get(&id).ok_or_else(dropped)?));
                }
                self.gathered.get_mut(&id).expect("it was just added").add(old, new)?;
            }
            StreamEvent::Truncate(oids) => {
                for oid in oids {
                    let (_, id) = self.table(oid)?;
                    self.gathered.remove(&id);
                    let transaction = self.open.get_or_insert_with(|| self.run.begin());
                    let name = transaction.catalog().await?.tables.get(&id).ok_or_else(dropped)?.name.clone();
                    transaction.workspace().push_ddl(Ddl::Truncate { name }).await?;
                }
            }
            StreamEvent::Remark => {}
        }
        Ok(())
    }

    async fn write_gathered(&mut self) -> Result<()> {
        // A long transaction may have outlived its first snapshot.
        let is_long = self.is_full || self.is_in_transaction;
        if let Some(workspace) = self.open.as_mut().map(Transaction::workspace) {
            if is_long {
                workspace.expire_snapshot();
            }
            while let Some((_, changes)) = self.gathered.pop_first() {
                let place = format!("writing table \"{}\"", changes.table.name);
                changes.write(workspace).await.map_err(|error| error.context(place))?;
            }
        }
        self.gathered_bytes = 0;
        Ok(())
    }

    /// With no changes it commits the position alone, so that the slot moves on while the tables are idle.
    async fn commit(&mut self) -> Result<()> {
        if self.received == self.run.position {
            return Ok(());
        }
        if self.needs_check {
            self.check().await?;
        }
        self.write_gathered().await?;
        self.is_full = false;
        let transaction = self.open.take().unwrap_or_else(|| self.run.begin());
        self.run.commit(transaction, self.received).await
    }

    /// Looks for what the stream does not tell.
    async fn check(&mut self) -> Result<()> {
        let Self { run, side, copy, places, .. } = self;
        let look = async {
            run.check_tables(side).await?;
            let publication = &run.source.origin.publication;
            if inspect::publication_version(side, publication).await?.as_ref() != Some(&copy.publication_version) {
                return Err(cannot_follow(format!("its publication {publication} has been changed or dropped")));
            }
            run.check_harmless(side).await?;
            let mut others =
                if run.source.origin.is_all_tables { inspect::user_tables(side).await? } else { Vec::new() };
            others.retain(|oid| !places.contains_key(oid));
            let Some(&first) = others.iter().min() else { return Ok(None) };
            let name = inspect::describe(side, &[first]).await?.pop_first().map(|(_, it)| quoted_name(&it.table));
            Ok(name.map(|name| {
                format!("tables made since CREATE SOURCE, such as {name}, are not followed: give them another source")
            }))
        };
        let remark =
            timeout(LONGEST_SILENCE, look).await.map_err(|_| Error::retry("PostgreSQL did not answer in 60 s"))??;
        self.needs_check = false;
        self.run.report(remark, false).await
    }

    /// Lets PostgreSQL forget what a finished checkpoint has.
    async fn release_log(&mut self) -> Result<()> {
        if self.noted < self.run.position && self.unsaved.len() < MAX_UNSAVED {
            self.unsaved.push_back((self.run.log().snapshot().await?.lsn, self.run.position));
            self.noted = self.run.position;
        }
        let checkpoint = self.run.log().latest().catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.lsn);
        let count = self.unsaved.iter().take_while(|(lsn, _)| Some(*lsn) <= checkpoint).count();
        if let Some((_, saved)) = self.unsaved.drain(..count).next_back() {
            self.stream.send_status(self.received, saved, false).await?;
        }
        // A server that is shutting down waits until the last saved position is its own, unless the last status gave none.
        self.stream.send_status(self.received, 0, true).await
    }
}
