//! A copy of PostgreSQL's tables. It reads them by ranges of their pages, in the snapshot of a new slot.

use std::collections::VecDeque;

use futures::FutureExt;
use postgres_protocol::escape::escape_literal;
use silt_core::catalog::{MirrorState, MirroredTable, OriginTable, PartialCopy, SourceSlot};
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;

use crate::copy_rows::{EstimatedSize, MAX_CONNECTIONS, RowCopy, TableRange, TableToCopy};
use crate::follow::{CopyPoint, catch_up, stamp_copy};
use crate::install::install;
use crate::leaf_range::LeafRange;
use crate::lease::LeasedReader;
use crate::look::look;
use crate::mend::{forget_unmendable, mend};
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, describe};
use crate::postgres::updates::has_renamed_new_label;
use crate::resume::{self, CopyNotes};
use crate::run::{SourceRun, SourceSetback, cannot_follow};
use crate::socket::number;
use crate::verdict;

/// 32 MiB, with PostgreSQL's usual pages.
const RANGE_PAGES: u64 = 4096;

pub(crate) async fn copy(
    run: &mut SourceRun,
    mut exporter: OriginConnection,
    timeline: String,
) -> Result<(), SourceSetback> {
    let mut reader = OriginConnection::for_sql(&run.address()?).await?;
    run.enlist(&mut reader).await?;
    let earlier = look(run, &mut reader).await?.tables;
    let has_other_timeline = run.source.partial_copy.as_ref().is_some_and(|it| it.slot.timeline != timeline);
    if resume::forget(run, |_| has_other_timeline).await?
        || forget_unmendable(run, &mut reader, &earlier).boxed().await?
    {
        return Ok(());
    }
    publish(run, &mut reader, &earlier).await?;
    let known_slot = run.source.slot_in_use().cloned();
    let taken_at = run.now();
    let snapshot = run.slots().create(&mut exporter, known_slot.is_some()).await?;
    let stamp = stamp_copy(run, &mut reader).await?;
    import(&mut reader, &snapshot.name).await?;
    // Nothing can renew the exporter's lease without ending its snapshot, so the reader passes that on from here.
    let mut stream = run.source.partial_copy.is_some().then_some(exporter);
    if let Some(stream) = &mut stream {
        run.slots().drop_temporary(stream).await?;
    }
    let described = describe(&mut reader, &run.names(), &run.source.publication).await?;
    let point = CopyPoint { position: snapshot.position, stamp, tables: described.clone() };
    let mut tables = Vec::new();
    for (place, found) in described.into_iter().enumerate() {
        if is_followed(&run.source.tables[place]) {
            continue;
        }
        if !found.obstacles.is_empty()
            || found.table.publication_version.is_empty()
            || resume::has_changed(run, place, &found.table)
            || is_relabelled(run, &mut reader, &earlier[place].table, &found.table).await?
        {
            return Err(Error::retry(format!("table \"{}\" was changed as its copy began", found.table.name)).into());
        }
        tables.push(TableToCopy { place, found });
    }
    let mut rows = divide(run, reader, &tables).await?;
    rows.skip_read_ranges(run);
    if let Some((notes, stream)) = CopyNotes::resume(run, stamp).await?.zip(stream) {
        let spoiled = mend(run, notes, stream, &rows.connections[0], &tables, snapshot.position).boxed().await?;
        if resume::forget(run, |place| spoiled.contains(&place)).await? {
            return Ok(());
        }
    }

    let slot = known_slot.unwrap_or_else(|| SourceSlot { name: run.slots().own(), timeline });
    let snapshot = PartialCopy { slot, position: snapshot.position, history: stamp, tables: Vec::new() };
    install(run, rows, snapshot, taken_at, |run| catch_up(run, point).boxed()).boxed().await
}

fn is_followed(table: &MirroredTable) -> bool {
    table.state == MirrorState::Following
}

/// A transaction that began while the slot was being made may commit after its snapshot, and be sent with the names of before.
async fn is_relabelled(
    run: &SourceRun,
    origin: &mut OriginConnection,
    earlier: &OriginTable,
    now: &OriginTable,
) -> Result<bool> {
    Ok(verdict::lost_label(earlier, now).is_some()
        || has_renamed_new_label(origin, &run.source.publication, earlier, now).await?)
}

/// Publishes the tables to copy. Any other that has gone stale joins them now, and not after a copy that it would spoil.
/// A look has just `found` all the source's tables.
async fn publish(run: &mut SourceRun, origin: &mut OriginConnection, found: &[FoundTable]) -> Result<()> {
    // Publishing a table that has lost its key would make its own updates fail.
    if let Some(unusable) = found.iter().find(|found| !found.obstacles.is_empty()) {
        return Err(cannot_follow(unusable.obstacles.join("; ")));
    }
    let has_gone_stale = |&place: &usize| {
        let known = &run.source.tables[place];
        is_followed(known) && verdict::staleness(&known.origin, &found[place], &run.source.options).is_some()
    };
    let stale = Vec::from_iter((0..found.len()).filter(has_gone_stale));
    if !stale.is_empty() {
        run.note(SourceEvent::Stale(stale)).await?;
    }
    let (mut added, mut kept) = (Vec::new(), Vec::new());
    for (place, FoundTable { table, .. }) in found.iter().enumerate() {
        let needs_its_changes = is_followed(&run.source.tables[place]) || run.source.partial_table(place).is_some();
        if needs_its_changes { kept.push(table.oid) } else { added.push(table) }
    }
    // A table that is gone may have taken the name of one that needs a copy.
    let is_added = |found: &&FoundTable| added.iter().any(|it| it.oid == found.table.oid);
    if let Some(absence) =
        found.iter().filter(|it| it.absence.is_some()).find(is_added).and_then(|it| it.absence.as_ref())
    {
        return Err(cannot_follow(absence));
    }
    run.slots().publish(origin, &added, &kept).await
}

async fn import(origin: &mut OriginConnection, snapshot_name: &str) -> Result<()> {
    let name = escape_literal(snapshot_name);
    let sql = format!(
        "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {name}; SET LOCAL enable_seqscan = off"
    );
    origin.execute(&sql).await
}

/// `first` has imported the snapshot. Once this returns, all the other connections have too.
async fn divide(
    run: &SourceRun,
    mut first: OriginConnection,
    tables: &[TableToCopy],
) -> Result<RowCopy<OriginConnection>> {
    let leaves = Vec::from_iter(
        tables.iter().enumerate().flat_map(|(at, it)| it.found.leaves.iter().map(move |leaf| (at, leaf))),
    );
    let oids = Vec::from_iter(leaves.iter().map(|(_, leaf)| leaf.oid.to_string())).join(",");
    let sql = format!(
            "SELECT pages, (pages * CASE WHEN reltuples > 0 AND relpages > 0 THEN reltuples / relpages ELSE 50 END)::bigint, coalesce(pg_table_size(oid), 0)
            FROM unnest('{{{oids}}}'::oid[]) WITH ORDINALITY w (oid, place) JOIN pg_class USING (oid),
                coalesce(pg_relation_size(oid) / current_setting('block_size')::int, 0) AS pages ORDER BY place"
        );
    let (mut ranges, mut sizes, mut all_pages) = (VecDeque::new(), vec![EstimatedSize::default(); tables.len()], 0);
    for ((table, leaf), [pages, rows, bytes]) in leaves.into_iter().zip(first.query(&sql).await?) {
        let pages: u64 = number(&pages)?;
        all_pages += pages;
        sizes[table].rows += number::<u64>(&rows)?;
        sizes[table].bytes += number::<u64>(&bytes)?;
        // Even one that seems empty is read, since that may be the work of a later TRUNCATE.
        for first in (0..pages.max(1)).step_by(RANGE_PAGES as usize) {
            let next = first + RANGE_PAGES;
            let condition = format!("ctid >= '({first},0)' AND ctid < '({next},0)'");
            // The leaves are in the order of their oids. A row leaves its page only by a change that the log has.
            let end = u64::from(leaf.oid) << 32 | if next < pages { next } else { u32::MAX.into() };
            ranges.push_back(TableRange { table, end, range: LeafRange { leaf: leaf.clone(), condition } });
        }
    }
    let [snapshot_name] = first.query_one("SELECT pg_export_snapshot()").await?;
    let mut connections = vec![LeasedReader::new(run, first)];
    for _ in 1..all_pages.div_ceil(RANGE_PAGES).min(MAX_CONNECTIONS) {
        // A server that has no more connections to give is read over fewer.
        let Ok(mut connection) = OriginConnection::for_sql(&run.address()?).await else { break };
        run.slots().enlist(&mut connection).await?;
        import(&mut connection, &snapshot_name).await?;
        connections.push(LeasedReader::new(run, connection));
    }
    Ok(RowCopy { tables: tables.to_vec(), sizes, ranges, connections })
}
