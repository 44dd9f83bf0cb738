//! Compares the mirrors' rows with the server's, once that has restarted or been replaced.
//!
//! A [witness](super::witness) proves only the log. Meanwhile the server may have run without it, or had its tables put back, and a
//! replica may have skipped transactions or had its own. No lock is taken: the log brings two snapshots to one position.
//!
//! ```text
//! the log   ──────┬──────────────────────────┬───────────────────────────┬────▶
//!           the mirror has   earlier   the server's snapshot   later   neither has
//!           all up to here             has all up to here              any from here
//! ```
//!
//! A row that was written `earlier` counts for the mirror as the log has it. One that was written `later` counts for neither.

use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{MirroredTable, SourceState};
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::binlog::LogStart;
use super::connection::{MysqlConnection, is_one_too_many};
use super::copy::{KeyRange, SnapshotReader};
use super::describe::{describe, has_same_columns};
use super::follow::{commit_numbers, follow, known_gtids};
use super::gtids::GtidSet;
use super::patch::{TablePatch, read_patches};
use super::server::{ServerState, executed, log_end};
use super::witness::{BinlogWitness, LogProbe, LogReader};
use crate::changes::MirrorRows;
use crate::copy_rows::{RangeReader, fill};
use crate::row_sum::{RowSum, StoredKeys, scan_mirror};
use crate::run::{SourceRun, SourceSetback, table_in};
use crate::socket::{malformed, number};

/// Beside the witness's numbers, this is 1 until a comparison has ended.
pub(super) const UNCOMPARED: &str = "uncompared";
/// A comparison that takes longer goes on while the source follows.
const LONGEST_HOLD: Duration = Duration::from_secs(20);
/// A try that fails is followed by a rest of so many times its length.
const REST_RATIO: u32 = 3;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const COMPARING: &str = "comparing its rows with those of the server, which has restarted or been replaced";

enum TableVerdict {
    Same,
    /// The log is then trusted for none of the tables that have yet to be compared.
    OtherRows,
    /// That may be the work of DDL which the source has yet to read.
    OtherDefinition,
    /// The follower must give up its own for a while.
    NeedsConnection,
}

/// If it returns before the comparison has ended, the next call goes on from there.
pub(super) async fn compare(run: &mut SourceRun, witness: BinlogWitness) -> Result<(), SourceSetback> {
    let has_ended = CancellationToken::new();
    let may_follow = has_ended.child_token();
    let ending = has_ended.clone().drop_guard();
    let comparing = first_difference(run.clone(), witness.server, may_follow.clone()).boxed();
    let comparing = AbortOnDropHandle::new(tokio::spawn(async move {
        let _ending = ending;
        comparing.await
    }));
    if timeout(LONGEST_HOLD, may_follow.cancelled()).await.is_err() {
        run.report(SourceState::Running, Some(COMPARING.into())).await?;
    }
    if !has_ended.is_cancelled() {
        let origin = witness.server.connect(&run.address()?).await?;
        follow(run, origin, witness, Some(has_ended)).boxed().await?;
    }
    let (place, verdict) = comparing.await.map_err(Error::internal)??;
    run.reread().await?;
    run.compared_tables = place;
    let source = run.source.clone();
    let why = |what: &str| format!("the server's table \"{}\" has {what}", source.tables[place].origin.name);
    match verdict {
        TableVerdict::Same => {}
        TableVerdict::OtherRows => {
            let stale = SourceEvent::Stale((place..source.tables.len()).collect());
            run.start_over(stale, &why("other rows than its log gave")).await?
        }
        TableVerdict::OtherDefinition => {
            return Ok(run.start_over(SourceEvent::Stale(vec![place]), &why("been altered")).await?);
        }
        TableVerdict::NeedsConnection => return Ok(()),
    }
    Ok(commit_numbers(run, vec![(UNCOMPARED.into(), 0)]).await?)
}

async fn first_difference(
    mut run: SourceRun,
    server: ServerState,
    may_follow: CancellationToken,
) -> Result<(usize, TableVerdict)> {
    let mut place = run.compared_tables;
    while place < run.source.tables.len() {
        let node = run.node.clone();
        let turn = node.comparers.acquire().await.map_err(Error::internal)?;
        let began = Instant::now();
        let outcome = is_same(&mut run, server, place).boxed().await;
        drop(turn);
        match outcome {
            Ok(TableVerdict::Same) => place += 1,
            Ok(verdict) => return Ok((place, verdict)),
            Err(error) => {
                let needs_connection = is_one_too_many(&error);
                run.report(SourceState::Running, Some(error.context(COMPARING).message)).await?;
                may_follow.cancel();
                sleep((REST_RATIO * began.elapsed()).max(SHORTEST_REST)).await;
                if needs_connection {
                    return Ok((place, TableVerdict::NeedsConnection));
                }
            }
        }
    }
    Ok((place, TableVerdict::Same))
}

async fn is_same(run: &mut SourceRun, server: ServerState, place: usize) -> Result<TableVerdict> {
    run.position = run.node.position(&run.source).await?;
    run.reread().await?;
    let followed = known_gtids(run)?;
    let MirroredTable { origin: table, mirror, .. } = &run.source.tables[place];
    let mut search = run.begin().await?;
    let mirror = table_in(search.workspace(), *mirror).await?;
    let scan = scan_mirror(run, search.workspace(), &mirror, table).boxed().await?;

    let mut reader = SnapshotReader::new(server.connect(&run.address()?).await?).await?;
    let visible = begin(&mut reader).await?;
    let found = describe(&mut reader.origin, [table.schema.clone(), table.name.clone()]).await?;
    if !found.obstacles.is_empty() || !has_same_columns(table, &found.table) {
        return Ok(TableVerdict::OtherDefinition);
    }
    let end = log_end(&mut reader.origin).await?;
    if !visible.covers(&followed) {
        return Err(Error::retry("the server has yet to commit a transaction that it sent"));
    }

    let behind = || Error::retry("the source has yet to catch up");
    let mut log = LogProbe { run, server }.read(LogStart::Near(&followed)).await?;
    let has_visible = |_: &LogReader, gtids: &GtidSet| gtids.covers(&visible);
    let (gtids, earlier) = read_patches(&mut log, followed, has_visible, &[table]).await?.ok_or_else(behind)?;
    // What MySQL cannot send yet, no snapshot has.
    let has_all = |log: &LogReader, _: &GtidSet| log.has_ended || log.has_reached(&end);
    let (_, later) = read_patches(&mut log, gtids, has_all, &[table]).await?.ok_or_else(behind)?;
    drop(log);

    let mut rows = MirrorRows::new(run, &mirror, table)?;
    let (mut of_mirror, mut of_server) = (RowSum::default(), RowSum::default());
    let later_keys = keys_of(&later[0], &mut rows)?;
    let mut logged_keys = keys_of(&earlier[0], &mut rows)?;
    logged_keys.extend(later_keys.iter().cloned());
    of_mirror.add(&earlier[0].encode(&mut rows)?, &later_keys)?;
    of_mirror.add_scan(scan, &mut rows, &logged_keys).await?;
    drop(search);

    let sql = reader.prepare(table, &KeyRange::whole()).await?;
    reader.ask(&sql).await?;
    while !fill(&mut reader, table, &mut rows).await? {
        of_server.add(&rows.take_batch(), &later_keys)?;
    }
    of_server.add(&rows.take_batch(), &later_keys)?;
    reader.finish().await?;
    Ok(if of_mirror == of_server { TableVerdict::Same } else { TableVerdict::OtherRows })
}

fn keys_of(patch: &TablePatch, rows: &mut MirrorRows) -> Result<StoredKeys> {
    patch.encode(rows)?.iter().map(|change| Ok(change?.1.key.to_vec())).collect()
}

/// Begins a snapshot, and returns transactions that it is sure to have.
async fn begin(reader: &mut SnapshotReader) -> Result<GtidSet> {
    let gtids = executed(&mut reader.origin).await?;
    let end = log_end(&mut reader.origin).await?;
    let began = Instant::now();
    reader.begin().await?;
    // MariaDB counts a transaction once it is logged, which is before it commits.
    while reader.origin.is_mariadb && !snapshot_reaches(&mut reader.origin, &end).await? {
        if began.elapsed() > LONGEST_HOLD {
            return Err(Error::retry("the server is slow to commit what it has logged"));
        }
        sleep(began.elapsed().min(SHORTEST_REST)).await;
        reader.begin().await?;
    }
    Ok(gtids)
}

async fn snapshot_reaches(origin: &mut MysqlConnection, (end_file, end_offset): &(String, u64)) -> Result<bool> {
    let status = origin.query("SHOW SESSION STATUS LIKE 'binlog_snapshot_%'").await?;
    let [[_, file], [_, offset]] = status.try_into().map_err(|_| malformed())?;
    Ok((file.len(), &file, number(&offset)?) >= (end_file.len(), end_file, *end_offset))
}
