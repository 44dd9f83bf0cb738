//! Compares the mirrors' rows with the server's, once that has restarted or been replaced. Nothing is followed until it has ended.
//!
//! A [witness](super::witness) proves only the log. Meanwhile the server may have run without it, or had its tables put back, and a
//! replica may have skipped transactions or had its own. No lock is taken: the log brings both sides' checksums to one position.
//!
//! ```text
//! the log   ──────┬──────────────────────────┬───────────────────────────┬────▶
//!           the mirror has             the server's snapshot      neither has any from
//!           all up to here             has all up to here         here, so both go there
//! ```
//!
//! The mirror's sum loses each old row of the log and gains each new one, so a backlog of any length takes no memory. An old row
//! that the mirror never had spoils the sum, as it should. The snapshot is [patched](super::patch), as that of a copy is.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, MirroredTable, OriginTable, SourceState};
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;
use tokio::time::{Instant, sleep};

use super::binlog::{LogStart, OldValues};
use super::connection::MysqlConnection;
use super::copy::{KeyRange, SnapshotReader};
use super::describe::{describe, has_same_columns};
use super::excerpt::{ExcerptStep, LogExcerpt};
use super::follow::{commit_numbers, known_gtids};
use super::gtids::GtidSet;
use super::patch::{MAX_PATCH_BYTES, TablePatch};
use super::server::{ServerState, executed_text, log_end};
use super::witness::{FollowedPart, LogProbe, LogReader};
use crate::changes::{MirrorRows, SentChange};
use crate::copy_rows::{RangeReader, fill};
use crate::lease::LeasedReader;
use crate::row_sum::{RowSum, scan_mirror};
use crate::run::{SourceRun, is_lasting, table_in};
use crate::socket::{malformed, number};

/// Among the witness's numbers. The mirrors whose ids are at least one less than this have yet to be compared, unless it is zero.
pub(super) const UNCOMPARED: &str = "uncompared";
pub(super) const ALL_MIRRORS: u64 = 1;
/// How often it commits how far it has got.
const NOTE_INTERVAL: Duration = Duration::from_secs(2);
const LONGEST_COMMIT: Duration = Duration::from_secs(20);
const COMPARING: &str = "comparing its rows with those of the server, which may have restarted or been replaced";

struct MirrorComparison<'a> {
    run: &'a mut SourceRun,
    server: ServerState,
    /// A sum has no order, so it cannot tell that a change comes too late.
    followed: FollowedPart,
    /// The places of the tables that are left, of which the last is next.
    places: Vec<usize>,
    /// How far the log has been read. It is read only once, for all the tables.
    gtids: GtidSet,
    /// What that has added to the sums of those that it has changed, by their places.
    gains: BTreeMap<usize, (MirrorRows, RowSum)>,
}

/// Makes every table stale that it cannot find the same.
pub(super) async fn compare(run: &mut SourceRun, server: ServerState, uncompared: u64) -> Result<()> {
    let tables = run.source.tables.clone();
    let mark = |place: &usize| u64::from(tables[*place].mirror.0) + 1;
    let is_left = |place: &usize| tables[*place].state == MirrorState::Following && mark(place) >= uncompared;
    let mut places = Vec::from_iter((0..tables.len()).filter(is_left));
    places.sort_by_key(|place| std::cmp::Reverse(mark(place)));
    let is_told = |run: &SourceRun| run.source.error.as_ref().is_some_and(|error| error.starts_with(COMPARING));
    if !places.is_empty() && !is_told(run) {
        run.report(SourceState::Running, Some(COMPARING.into())).await?;
    }
    let gtids = known_gtids(run)?;
    let followed = LogProbe { run, server }.followed_part(&gtids).boxed().await?;
    let mut comparison = MirrorComparison { run, server, followed, places, gtids, gains: BTreeMap::new() };
    let mut noted_at = Instant::now();
    while let Some(&place) = comparison.places.last() {
        if noted_at.elapsed() > NOTE_INTERVAL {
            commit_numbers(comparison.run, vec![(UNCOMPARED.into(), mark(&place))]).await?;
            noted_at = Instant::now();
        }
        // No `ALTER SOURCE` is needed to put any of its errors right.
        comparison.judge(place).boxed().await.map_err(|error| Error::retry(error).context(COMPARING))?;
        comparison.places.retain(|it| *it != place);
    }
    commit_numbers(run, vec![(UNCOMPARED.into(), 0)]).await?;
    if is_told(run) { run.report(SourceState::Running, None).await } else { Ok(()) }
}

impl MirrorComparison<'_> {
    async fn judge(&mut self, place: usize) -> Result<()> {
        // A server or a proxy may end a connection that is idle. So the backlog is read before the snapshot, and the mirror after it.
        self.read_log(place, None).boxed().await?;
        if !self.places.contains(&place) {
            return Ok(());
        }
        let MirroredTable { origin: table, mirror, .. } = self.run.source.tables[place].clone();
        let mut reader = SnapshotReader::new(self.server.connect(&self.run.address()?).await?).await?;
        let visible = begin(&mut reader, &self.gtids).await?;
        let end = log_end(&mut reader.origin).await?;
        let found = describe(&mut reader.origin, [table.schema.clone(), table.name.clone()]).await?;
        if !found.obstacles.is_empty() || !has_same_columns(&table, &found.table) {
            return self.give_up(vec![place], "been altered").await;
        }
        let reader = LeasedReader::new(self.run, reader);
        let patch = self.read_log(place, Some((&visible, &end))).boxed().await?;
        if !self.places.contains(&place) {
            return Ok(());
        }

        // Another shard may alter the table meanwhile, so all its sums are of rows as one version of it encodes them.
        self.add_gain(place, &[]).await?;
        let (mut rows, mut of_mirror) = self.gains.remove(&place).expect("it has just been given a gain");
        match sum_of_server(reader.into_inner().await?, &table, patch, &mut rows).await {
            Ok((of_server, is_large)) => {
                let _turn = if is_large { Some(self.run.node.comparers.acquire().await) } else { None };
                let mut search = self.run.begin().await?;
                let mirror = table_in(search.workspace(), mirror).await?;
                let scan = scan_mirror(self.run, search.workspace(), &mirror, &table).boxed().await?;
                of_mirror.add_scan(scan, &mut rows).await?;
                if of_server == of_mirror {
                    return Ok(());
                }
            }
            Err(error) if !is_lasting(&error) => return Err(error),
            Err(_) => {}
        }
        // The log is then trusted for none of the others.
        self.give_up(self.places.clone(), "other rows than its log gave").await
    }

    /// Reads on to the log's end. A `snapshot` has the transactions that it is sure to see, and a nearer end. The changes to this table
    /// between those two are returned.
    async fn read_log(&mut self, place: usize, snapshot: Option<(&GtidSet, &(String, u64))>) -> Result<TablePatch> {
        let source = self.run.source.clone();
        let places = self.places.clone();
        let tables = Vec::from_iter(places.iter().map(|&place| &*source.tables[place].origin));
        let log = LogProbe { run: self.run, server: self.server }.read(LogStart::Near(&self.gtids)).await?;
        let mut excerpt = LogExcerpt::new(log, self.gtids.clone(), &tables, OldValues::All);
        let mut patch = TablePatch::default();
        let mut patch_bytes = 0;
        for is_patching in [false, true] {
            let is_done = |log: &LogReader, gtids: &GtidSet| match snapshot {
                // What MySQL cannot send yet, no snapshot has.
                Some((visible, end)) => {
                    gtids.covers(visible) && (!is_patching || log.has_ended || log.has_reached(end))
                }
                None => log.has_ended,
            };
            while !self.places.is_empty()
                && let Some(step) = excerpt.next(is_done).await?
            {
                match step {
                    ExcerptStep::Changes { table, .. } if self.followed.has(excerpt.log.event_end) => {
                        self.give_up(vec![places[table]], "had changes of its own while the server was a replica")
                            .await?
                    }
                    ExcerptStep::Changes { table, changes, bytes } => {
                        self.add_gain(places[table], &changes).await?;
                        if is_patching && places[table] == place {
                            patch.add(tables[table], changes)?;
                            patch_bytes += bytes;
                        }
                    }
                    ExcerptStep::Untold(untold) => {
                        let untold = untold.into_iter().map(|table| places[table]).collect();
                        self.give_up(untold, "had DDL, or changes for which its log has no rows").await?
                    }
                }
                if patch_bytes > MAX_PATCH_BYTES {
                    return Err(Error::retry("too much was written just as it began"));
                }
            }
        }
        self.gtids = excerpt.gtids;
        Ok(patch)
    }

    async fn add_gain(&mut self, place: usize, changes: &[SentChange]) -> Result<()> {
        let (rows, gain) = match self.gains.entry(place) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(absent) => {
                let MirroredTable { origin, mirror, .. } = &self.run.source.tables[place];
                let mirror = table_in(self.run.begin().await?.workspace(), *mirror).await?;
                absent.insert((MirrorRows::new(self.run, &mirror, origin)?, RowSum::default()))
            }
        };
        match gain.add_changes(changes, rows) {
            Ok(()) => Ok(()),
            Err(_) => self.give_up(vec![place], "had a value that Silt cannot hold").await,
        }
    }

    /// `what` is said of the last of them.
    async fn give_up(&mut self, mut places: Vec<usize>, what: &str) -> Result<()> {
        places.retain(|place| self.places.contains(place));
        self.places.retain(|place| !places.contains(place));
        let Some(&last) = places.last() else { return Ok(()) };
        let why = format!("the server's table \"{}\" has {what}", self.run.source.tables[last].origin.name);
        self.run.start_over(SourceEvent::Stale(places), &why).boxed().await
    }
}

/// Also returns whether it has more than one batch of rows.
async fn sum_of_server(
    mut reader: SnapshotReader,
    table: &OriginTable,
    patch: TablePatch,
    rows: &mut MirrorRows,
) -> Result<(RowSum, bool)> {
    let sql = reader.prepare(table, &KeyRange::whole(patch)).await?;
    reader.ask(&sql).await?;
    let mut sum = RowSum::default();
    let mut is_large = false;
    while !fill(&mut reader, table, rows).await? {
        is_large = true;
        sum.add(&rows.take_batch())?;
    }
    sum.add(&rows.take_batch())?;
    reader.finish().await.map(|()| (sum, is_large))
}

/// Begins a snapshot that has all the `sent` transactions, and returns those that it is sure to have.
async fn begin(reader: &mut SnapshotReader, sent: &GtidSet) -> Result<GtidSet> {
    let began = Instant::now();
    let rest = async || {
        sleep(began.elapsed().min(Duration::from_secs(1))).await;
        match began.elapsed() < LONGEST_COMMIT {
            true => Ok(()),
            false => Err(Error::retry("the server is slow to commit what it has logged")),
        }
    };
    // MySQL sends a transaction before it counts it, and its set has gaps while transactions commit side by side.
    let gtids = loop {
        match GtidSet::parse(&executed_text(&mut reader.origin).await?) {
            Ok(gtids) if gtids.covers(sent) => break gtids,
            _ => rest().await?,
        }
    };
    let end = log_end(&mut reader.origin).await?;
    reader.begin().await?;
    // MariaDB counts a transaction once it is logged, which is before it commits.
    while reader.origin.is_mariadb && !snapshot_reaches(&mut reader.origin, &end).await? {
        rest().await?;
        reader.begin().await?;
    }
    Ok(gtids)
}

async fn snapshot_reaches(origin: &mut MysqlConnection, (end_file, end_offset): &(String, u64)) -> Result<bool> {
    let status = origin.query("SHOW SESSION STATUS LIKE 'binlog_snapshot_%'").await?;
    let [[_, file], [_, offset]] = status.try_into().map_err(|_| malformed())?;
    Ok((file.len(), &file, number(&offset)?) >= (end_file.len(), end_file, *end_offset))
}
