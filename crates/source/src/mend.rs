//! Brings what an interrupted copy has read of PostgreSQL's tables up to the snapshot of its [next try](crate::resume).
//!
//! The slot tells only which keys have changed in between. Their rows are read in the new snapshot, since the stream leaves out large
//! values that the copy may lack, and has rows of partitions that are gone. So every write gives a key what that snapshot has for it,
//! and neither their order nor a repeat matters.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::catalog::{OriginTable, PartialCopy};
use silt_core::{Error, Result};
use silt_txn::table_write::keys_of;
use tokio::time::{Instant, timeout};

use crate::changes::MirrorRows;
use crate::copy_rows::{RangeReader, TableToCopy, commit_batch, fill};
use crate::followed::{FollowedTable, has_key_of};
use crate::leaf_range::LeafRange;
use crate::lease::LeasedReader;
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::FoundTable;
use crate::postgres::pgoutput::{SentRow, SentShape, SentValue, StreamEvent};
use crate::postgres::slot::{self, SlotState};
use crate::resume::{self, CopyNotes};
use crate::run::{SourceRun, is_lasting, table_in};
use crate::socket::{LONGEST_SILENCE, number};

const TICK: Duration = Duration::from_secs(1);
/// So much of changed keys is gathered before their rows are read.
const GATHERED_BYTES: usize = 1 << 20;
/// What a key takes besides its text.
const KEY_BYTES: usize = 128;

/// Gives up the tables that it can tell beforehand not to be mendable, and returns whether there were any. `found` has all the source's.
pub(crate) async fn forget_unmendable(
    run: &mut SourceRun,
    origin: &mut OriginConnection,
    found: &[FoundTable],
) -> Result<bool> {
    let Some(PartialCopy { slot, position, history, .. }) = &run.source.partial_copy else { return Ok(false) };
    let sql =
        "SELECT count(*) < current_setting('max_replication_slots')::int FROM pg_replication_slots WHERE NOT temporary";
    // A first copy that starts over needs no second slot.
    let is_sound = (run.source.slot.is_some() || origin.query_one(sql).await? == ["t"])
        && run.slots().last_stamp(origin).await? >= *history
        && matches!(slot::state_of(origin, &slot.name, *position).await?, SlotState::Confirmed(_));
    let keys =
        |found: &FoundTable| Vec::from_iter(key_columns(&found.table).map(|at| found.table.columns[at].type_oid));
    let types = BTreeSet::from_iter(found.iter().flat_map(keys).map(|oid| oid.to_string()));
    // The operators of any other type are not on the search path.
    let sql = format!(
        "SELECT oid FROM pg_type WHERE oid = ANY ('{{{}}}') AND (typtype = 'e' OR coalesce(nullif(typbasetype, 0), oid) < 10000)",
        Vec::from_iter(types).join(",")
    );
    let comparable = origin.query(&sql).await?.iter().map(|[oid]| number(oid)).collect::<Result<BTreeSet<u32>>>()?;
    let spoiled = Vec::from_iter(found.iter().enumerate().map(|(place, found)| {
        resume::has_changed(run, place, &found.table) || !keys(found).iter().all(|oid| comparable.contains(oid))
    }));
    resume::forget(run, |place| !is_sound || spoiled[place]).await
}

fn key_columns(table: &OriginTable) -> impl Iterator<Item = usize> {
    (0..table.columns.len()).filter(|&at| table.columns[at].key_place.is_some())
}

/// `reader` has the snapshot, which is at `goal`. Returns the places of tables that cannot be mended. If there are any, nor are the others yet.
pub(crate) async fn mend(
    run: &SourceRun,
    mut notes: CopyNotes,
    mut stream: OriginConnection,
    reader: &LeasedReader<OriginConnection>,
    tables: &[TableToCopy],
    goal: u64,
) -> Result<Vec<usize>> {
    let [sender] = stream.query_one("SELECT pg_backend_pid()").await?;
    let end_sender = format!("SELECT pg_terminate_backend({}, 5000)", number::<u32>(&sender)?);
    let PartialCopy { slot, position, .. } = &notes.partial;
    run.slots().stream(&mut stream, &slot.name, *position).await?;
    // Only now is the slot held, so that nobody else can move it.
    if let SlotState::Flawed(flaw) = slot::state_of(&mut *reader.lock().await?, &slot.name, *position).await? {
        return Err(Error::retry(flaw));
    }
    let resumed = tables.iter().filter(|table| run.source.partial_table(table.place).is_some());
    let mut changes = KeysToMend {
        tables: resumed.map(|table| (table.found.table.oid, MendedTable::new(table))).collect(),
        just_described: None,
        is_in_transaction: false,
        received: *position,
        goal,
        bytes: 0,
    };
    let outcome = changes.mend_all(run, &mut notes, &mut stream, reader).boxed().await;
    let mut reader = reader.lock().await?;
    let spoiled = match outcome {
        // A new start may well not meet it, as when the row that Silt cannot hold is gone.
        Err(error) if is_lasting(&error) || stream.has_lasting_error || reader.has_lasting_error => {
            // The reader may be of no more use. The sender then ends with its connection.
            reader.execute(&end_sender).await.ok();
            return Ok(tables.iter().map(|table| table.place).collect());
        }
        outcome => Vec::from_iter(outcome?),
    };
    // The other tables are about to be followed by the same slot.
    reader.execute(&end_sender).await?;
    Ok(spoiled)
}

struct KeysToMend<'a> {
    /// By their oids.
    tables: BTreeMap<u32, MendedTable<'a>>,
    /// What the last event described. If a row of another table follows, this is the partition that the row is in.
    just_described: Option<(u32, SentShape)>,
    is_in_transaction: bool,
    /// Every transaction before this has been received whole.
    received: u64,
    goal: u64,
    bytes: usize,
}

impl KeysToMend<'_> {
    /// Returns the place of a table whose changes cannot be told by its key, here and below.
    async fn mend_all(
        &mut self,
        run: &SourceRun,
        notes: &mut CopyNotes,
        stream: &mut OriginConnection,
        reader: &LeasedReader<OriginConnection>,
    ) -> Result<Option<usize>> {
        let (mut heard_at, mut asked_at) = (Instant::now(), Instant::now());
        while self.received < self.goal {
            if let Ok(message) = timeout(TICK, stream.receive()).await {
                let (b'd', body) = message? else { return Err(Error::retry("PostgreSQL has ended the stream")) };
                if let Some(spoiled) = self.take(StreamEvent::read(body)?) {
                    return Ok(Some(spoiled));
                }
                let is_due = self.received >= self.goal || (notes.is_due() && self.received > notes.partial.position);
                if is_due || self.bytes > GATHERED_BYTES {
                    // Backpressure can last for longer than PostgreSQL waits for a silent client.
                    let mut mending = pin!(self.mend_gathered(run, reader));
                    while timeout(TICK, &mut mending).await.ok().transpose()?.is_none() {
                        stream.send_status(notes.partial.position, 0, false).await?;
                    }
                }
                if is_due {
                    notes.partial.position = self.received;
                    notes.commit(run).await?;
                }
                heard_at = Instant::now();
            } else if heard_at.elapsed() > LONGEST_SILENCE {
                return Err(Error::retry("PostgreSQL has sent nothing for 60 s"));
            }
            if asked_at.elapsed() >= TICK {
                stream.send_status(self.received, 0, true).await?;
                asked_at = Instant::now();
            }
        }
        Ok(None)
    }

    fn take(&mut self, event: StreamEvent) -> Option<usize> {
        let just_described = self.just_described.take();
        match event {
            StreamEvent::Keepalive { position, .. } => {
                self.just_described = just_described;
                if !self.is_in_transaction {
                    self.received = position.clamp(self.received, self.goal);
                }
            }
            StreamEvent::Begin { position, .. } if position >= self.goal => self.received = self.goal,
            StreamEvent::Begin { .. } => self.is_in_transaction = true,
            StreamEvent::Commit { position, .. } => {
                self.is_in_transaction = false;
                self.received = position.clamp(self.received, self.goal);
            }
            StreamEvent::Relation { oid, shape } => {
                if let Some(table) = self.tables.get_mut(&oid) {
                    table.sent.describe(shape.clone());
                }
                self.just_described = Some((oid, shape));
            }
            StreamEvent::Row { oid, old, new, .. } => {
                let partition = just_described.filter(|(described, _)| *described != oid);
                if let Some(own) = partition.as_ref().and_then(|(oid, _)| self.tables.get(oid)) {
                    return Some(own.sent.place);
                }
                let table = self.tables.get_mut(&oid)?;
                let origin = &table.found.table;
                table.sent.is_checked = (table.sent.is_checked || table.sent.is_sent_as(origin))
                    && partition.is_none_or(|(_, shape)| has_key_of(origin, &shape));
                for row in old.iter().chain(&new) {
                    let Some(key) = key_of(origin, row, old.as_ref()).filter(|_| table.sent.is_checked) else {
                        return Some(table.sent.place);
                    };
                    let bytes = KEY_BYTES + key.iter().map(Bytes::len).sum::<usize>();
                    if table.keys.insert(key) {
                        self.bytes += bytes;
                    }
                }
            }
            StreamEvent::Truncate(oids) => return Some(oids.iter().find_map(|oid| self.tables.get(oid))?.sent.place),
            StreamEvent::Remark => {}
        }
        None
    }

    async fn mend_gathered(&mut self, run: &SourceRun, reader: &LeasedReader<OriginConnection>) -> Result<()> {
        for table in self.tables.values_mut().filter(|table| !table.keys.is_empty()) {
            table.mend(run, reader).boxed().await?;
        }
        self.bytes = 0;
        Ok(())
    }
}

/// An update leaves out a large key that it has not changed, and then has its old row.
fn key_of(table: &OriginTable, row: &SentRow, old: Option<&SentRow>) -> Option<Vec<Bytes>> {
    let text = |at: usize| match (row.get(at)?, old.and_then(|old| old.get(at))) {
        // A slice would keep all that arrived with it.
        (SentValue::Text(text), _) | (SentValue::Unchanged, Some(SentValue::Text(text))) => Some(text.to_vec().into()),
        _ => None,
    };
    key_columns(table).map(text).collect()
}

struct MendedTable<'a> {
    found: &'a FoundTable,
    sent: FollowedTable,
    /// The text of each column of the keys that have yet to be mended.
    keys: BTreeSet<Vec<Bytes>>,
}

impl<'a> MendedTable<'a> {
    fn new(table: &'a TableToCopy) -> Self {
        Self { found: &table.found, sent: FollowedTable::new(table.place), keys: BTreeSet::new() }
    }

    async fn mend(&mut self, run: &SourceRun, reader: &LeasedReader<OriginConnection>) -> Result<()> {
        let origin = &self.found.table;
        let keys = std::mem::take(&mut self.keys);
        let columns = Vec::from_iter(key_columns(origin));
        let names = Vec::from_iter(columns.iter().map(|&at| escape_identifier(&origin.columns[at].name)));
        let literals = |key: &Vec<Bytes>| {
            Vec::from_iter(key.iter().map(|text| escape_literal(&String::from_utf8_lossy(text)))).join(",")
        };
        let values = Vec::from_iter(keys.iter().map(literals)).join("),(");
        let table = table_in(run.begin().await?.workspace(), run.source.tables[self.sent.place].target()).await?;
        let mut rows = MirrorRows::new(run, &table, origin)?;
        let mut living = HashSet::new();
        for leaf in &self.found.leaves {
            // This row gives the others their types.
            let types =
                Vec::from_iter(names.iter().map(|name| format!("(NULL::{}).{name}", leaf.quoted_name))).join(",");
            let condition = format!("({}) IN (VALUES ({types}),({values}))", names.join(","));
            let reader = &mut *reader.lock().await?;
            let sql = reader.prepare(origin, &LeafRange { leaf: leaf.clone(), condition }).await?;
            reader.ask(&sql).await?;
            let mut is_done = false;
            while !is_done {
                is_done = fill(reader, origin, &mut rows).await?;
                let batch = rows.take_batch();
                living.extend(keys_of(&batch)?.iter().map(|key| key.to_vec()));
                commit_batch(run, &table, batch).await?;
            }
        }
        // Two texts can be one key, as 1.0 and 1.00 are, so they are compared as the mirror stores them.
        keys.iter().try_for_each(|key| rows.delete(&columns, key))?;
        for (key, stored) in keys.iter().zip(keys_of(&rows.take_batch())?) {
            if !living.contains(&stored[..]) {
                rows.delete(&columns, key)?;
            }
        }
        commit_batch(run, &table, rows.take_batch()).await
    }
}
