//! Lists the parts of a table at one snapshot. The files come from the catalog, and the chunks and the counts of
//! tombstones come from the delta.
//!
//! The list depends only on the table's last write and on its tablets. So queries that agree on those share one request
//! (single-flight), and a table that has not changed needs none.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Bitmap, ColumnStats, File, Table, Tablet};
use silt_core::{ColumnId, ColumnType, Extent, FileId, Lsn, PartId, Result, TableId, TabletId, Value};
use silt_delta::{ChunkView, TabletView};
use silt_host::Flight;
use silt_host::stall::waiting_for;
use silt_part::BLOCK_ROWS;
use tokio::time::Instant;

use super::file_tree::FileTree;
use super::{ReadSnapshot, TableReader};

const MAX_TABLES_REMEMBERED: usize = 8192;
/// Concurrent queries do not arrive in the order of their snapshots. So a new listing does not replace the few that were asked
/// for just before it.
const MAX_LISTINGS_PER_TABLE: usize = 8;
const CONCURRENT_WITHIN: Duration = Duration::from_millis(50);

/// One part at one snapshot: its first `rows` rows, less those named by its first `dead` tombstones. It has at least
/// one row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub id: PartId,
    pub tablet: TabletId,
    pub rows: u32,
    pub dead: u32,
    pub(super) origin: PartOrigin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum PartOrigin {
    File {
        footer: Extent,
        checksum: u32,
        bitmap: Option<Bitmap>,
    },
    /// Only the part that is made up for [peeked](super::peeks) rows carries any.
    Chunk {
        columns: Arc<[(ColumnId, ColumnType)]>,
        widest_bytes: u64,
        peeked: Vec<Vec<Value>>,
    },
}

impl Part {
    /// Returns `None` for a file that holds only markers, since it has no rows to read.
    pub fn of_file(tablet: TabletId, file: &File, dead: u32) -> Option<Self> {
        let footer = file.footer.clone().filter(|_| file.rows > 0)?;
        let origin = PartOrigin::File { footer, checksum: file.footer_checksum, bitmap: file.bitmap.clone() };
        Some(Self { id: PartId::File(file.id), tablet, rows: file.rows, dead, origin })
    }

    /// A part that has no contents, for tests of routing and pruning.
    pub fn made_up(job: u64, rows: u32) -> Self {
        let id = PartId::File(silt_core::FileId { job: silt_core::JobId(job), serial: 0 });
        Self {
            id,
            tablet: TabletId(1),
            rows,
            dead: 0,
            origin: PartOrigin::Chunk { columns: Arc::new([]), widest_bytes: 0, peeked: Vec::new() },
        }
    }

    pub fn live_rows(&self) -> u32 {
        self.rows.saturating_sub(self.dead)
    }

    /// The number of rows in one of its blocks, dead or alive. Only the last block can be short.
    pub fn block_rows(&self, block: u32) -> u32 {
        (self.rows - block * BLOCK_ROWS).min(BLOCK_ROWS)
    }

    pub(super) fn bitmap(&self) -> Option<&Bitmap> {
        match &self.origin {
            PartOrigin::File { bitmap, .. } => bitmap.as_ref(),
            PartOrigin::Chunk { .. } => None,
        }
    }
}

/// A part as the planner sees it, before it has decided to read it.
#[derive(Clone, Copy)]
pub struct PartView<'a> {
    tablet: &'a TabletView,
    kind: PartKind<'a>,
}

#[derive(Clone, Copy)]
enum PartKind<'a> {
    File(&'a File),
    Chunk(&'a ChunkView),
}

impl<'a> PartView<'a> {
    pub fn id(self) -> PartId {
        match self.kind {
            PartKind::File(file) => PartId::File(file.id),
            PartKind::Chunk(chunk) => PartId::Chunk(chunk.id),
        }
    }

    pub fn rows(self) -> u32 {
        match self.kind {
            PartKind::File(file) => file.rows,
            PartKind::Chunk(chunk) => chunk.rows,
        }
    }

    /// Whether it is a chunk that is still growing. Its statistics may then also cover rows written after the snapshot.
    pub fn is_open(self) -> bool {
        matches!(self.kind, PartKind::Chunk(chunk) if !chunk.sealed)
    }

    /// Whether the column was added after the part was written.
    pub fn predates(self, column: ColumnId) -> bool {
        match self.kind {
            PartKind::File(file) => file.columns.predates(column),
            PartKind::Chunk(chunk) => chunk.columns.iter().all(|&(id, _)| id != column),
        }
    }

    /// A column's minimum, maximum and count of nulls. A chunk has them only for the columns that the listing asked
    /// for, and a wide file only for those that fit its budget.
    pub fn stats(self, column: ColumnId) -> Option<&'a ColumnStats> {
        match self.kind {
            PartKind::File(file) => file.columns.get(column),
            PartKind::Chunk(chunk) => chunk.stats.iter().find(|stats| stats.id == column),
        }
    }

    /// If it is a file: how many of its rows are dead, and how many of those its bitmap has.
    pub(crate) fn dead_in_file(self) -> Option<(FileId, (u32, u32))> {
        let PartKind::File(file) = self.kind else { return None };
        Some((file.id, (self.tablet.dead_in(file), file.published_dead())))
    }

    pub fn to_part(self) -> Option<Part> {
        let tablet = self.tablet.tablet;
        match self.kind {
            PartKind::File(file) => Part::of_file(tablet, file, self.tablet.dead_in(file)),
            PartKind::Chunk(chunk) => {
                let origin = PartOrigin::Chunk {
                    columns: chunk.columns.clone(),
                    widest_bytes: chunk.widest_bytes,
                    peeked: Vec::new(),
                };
                Some(Part { id: self.id(), tablet, rows: chunk.rows, dead: chunk.dead, origin })
            }
        }
    }
}

/// Every part of one table. Cheap to clone.
#[derive(Clone)]
pub struct TableView {
    tablets: Arc<[Arc<Tablet>]>,
    trees: Arc<[LazyTree]>,
    sort_column: Option<ColumnId>,
    views: Arc<[TabletView]>,
}

/// It is shared by all the listings that have the same files for its tablet, and built by the first scan.
type LazyTree = Arc<OnceLock<FileTree>>;

impl TableView {
    pub fn parts(&self) -> impl Iterator<Item = PartView<'_>> {
        self.parts_within(&|_| true)
    }

    /// Every chunk, and at least those files whose bounds of the sort column `may_match`. That must hold of any wider bounds too.
    pub fn parts_within<'a>(
        &'a self,
        may_match: &'a (dyn Fn(&ColumnStats) -> bool + Sync),
    ) -> impl Iterator<Item = PartView<'a>> {
        self.trees().zip(self.views.iter()).flat_map(move |(tree, view)| with_chunks(tree.find(may_match), view))
    }

    /// Every chunk, and at least those of these files that the table has.
    pub fn parts_among<'a>(&'a self, files: &'a [FileId]) -> impl Iterator<Item = PartView<'a>> {
        self.tablets.iter().zip(self.views.iter()).flat_map(move |(tablet, view)| {
            let found = match files.len() < tablet.files.len() {
                true => files.iter().filter_map(|id| tablet.files.get(id)).map(Arc::as_ref).collect(),
                false => tablet.files.values().map(Arc::as_ref).collect(),
            };
            with_chunks(found, view)
        })
    }

    pub fn part_count(&self) -> usize {
        self.trees().zip(self.views.iter()).map(|(tree, view)| tree.files + view.chunks.len()).sum()
    }

    /// It visits only the files that have lost rows since their bitmaps were published.
    pub fn live_rows(&self) -> u64 {
        let of_tablet = |((tree, view), tablet): ((&FileTree, &TabletView), &Arc<Tablet>)| {
            let unpublished = |(id, dead): &(_, u32)| Some(dead.saturating_sub(tablet.files.get(id)?.published_dead()));
            let in_chunks = view.chunks.iter().map(|chunk| u64::from(chunk.rows - chunk.dead)).sum::<u64>();
            (tree.rows + in_chunks).saturating_sub(view.file_dead.iter().filter_map(unpublished).map(u64::from).sum())
        };
        self.trees().zip(self.views.iter()).zip(self.tablets.iter()).map(of_tablet).sum()
    }

    /// The [newest value](newest_value) of the table's sort column, which the listing must have bounds for.
    pub fn newest(&self, column: ColumnId) -> Option<i64> {
        newest_value(self.trees().zip(self.views.iter()).map(|(tree, view)| {
            with_chunks(Vec::new(), view).filter_map(|chunk| Some(&chunk.stats(column)?.max)).chain(&tree.newest)
        }))
    }

    fn trees(&self) -> impl Iterator<Item = &FileTree> {
        let trees = self.trees.iter().zip(self.tablets.iter());
        trees.map(|(tree, tablet)| tree.get_or_init(|| FileTree::new(tablet, self.sort_column)))
    }
}

fn with_chunks<'a>(files: Vec<&'a File>, tablet: &'a TabletView) -> impl Iterator<Item = PartView<'a>> {
    let kinds = files.into_iter().map(PartKind::File).chain(tablet.chunks.iter().map(PartKind::Chunk));
    kinds.map(move |kind| PartView { tablet, kind })
}

/// Where a table's sort column has got to, given the maximum of each part of each tablet. It is `None` unless the column
/// is held as integers. Rows are spread over tablets by hash, so all tablets end at about the same value. Taking their
/// median keeps one stray row, such as a date in the year 9999, from counting as the present.
pub(crate) fn newest_value<'a>(tablets: impl Iterator<Item = impl Iterator<Item = &'a Value>>) -> Option<i64> {
    let as_int = |value: &Value| if let Value::Int(int) = value { Some(*int) } else { None };
    let highest = tablets.filter_map(|maxima| maxima.filter_map(as_int).max()).sorted().collect_vec();
    highest.get(highest.len().checked_sub(1)? / 2).copied()
}

/// The most recent listings of each table's parts, in the order of their snapshots.
pub(super) struct PartListings(Mutex<quick_cache::unsync::Cache<TableId, Vec<PartListing>>>);

/// One request to the delta for a table's parts, finished or still in flight, and the state that it is valid for.
#[derive(Clone)]
struct PartListing {
    at: Lsn,
    asked_at: Instant,
    last_write: Lsn,
    tablets: Arc<[Arc<Tablet>]>,
    trees: Arc<[LazyTree]>,
    /// The columns that its chunks have bounds for. The set only grows, so that queries with different filters share.
    bounded: Arc<[ColumnId]>,
    views: Flight<Arc<[TabletView]>>,
}

impl PartListings {
    pub fn new() -> Self {
        Self(Mutex::new(quick_cache::unsync::Cache::new(MAX_TABLES_REMEMBERED)))
    }

    pub async fn describe(
        &self,
        reader: &TableReader,
        snapshot: &ReadSnapshot,
        table: &Table,
        bounded: &[ColumnId],
    ) -> Result<TableView> {
        let PartListing { tablets, trees, views, .. } = self.find_or_ask(reader, snapshot, table, bounded);
        let views = waiting_for(|| format!("the list of parts of table {}", table.name), views.wait()).await?;
        Ok(TableView { tablets, trees, sort_column: table.schema.order_by.first().copied(), views })
    }

    /// Starts a listing that nobody is waiting for yet, with the bounds that the last one had.
    pub fn ask_ahead(&self, reader: &TableReader, snapshot: &ReadSnapshot, table: &Table) {
        self.find_or_ask(reader, snapshot, table, &[]).views.start();
    }

    /// Returns the cached listing if it is valid for this snapshot, and otherwise starts a new request.
    fn find_or_ask(
        &self,
        reader: &TableReader,
        snapshot: &ReadSnapshot,
        table: &Table,
        bounded: &[ColumnId],
    ) -> PartListing {
        let at = snapshot.lsn();
        let last_write = snapshot.last_write(table.id);
        let catalog = snapshot.catalog();
        let mut tables = self.0.lock();
        let is_valid = |known: &&PartListing| {
            known.last_write == last_write
                && known.tablets.iter().map(Arc::as_ptr).eq(catalog.tablets_of(table).map(Arc::as_ptr))
                && bounded.iter().all(|column| known.bounded.contains(column))
                && !matches!(known.views.peek(), Some(Err(_)))
        };
        if let Some(known) = tables.get(&table.id).and_then(|listings| listings.iter().rfind(is_valid)) {
            return known.clone();
        }
        let mut listings = tables.remove(&table.id).map_or_else(Vec::new, |(_, listings)| listings);
        let before = listings.iter().flat_map(|known| known.bounded.iter());
        let bounded: Arc<[_]> = before.chain(bounded).copied().sorted().dedup().collect();
        let views = {
            let reader = reader.clone();
            let catalog = snapshot.catalog_for_delta();
            let table = table.id;
            let bounded = bounded.clone();
            Flight::new(async move {
                Ok(reader.with_growth(table, at, reader.0.delta.describe(&catalog, table, at, &bounded)).await?.into())
            })
        };
        let tablets: Arc<[_]> = catalog.tablets_of(table).cloned().collect();
        let tree_of = |(index, tablet): (usize, &Arc<Tablet>)| {
            let known =
                listings.last().filter(|known| known.tablets.get(index).is_some_and(|old| Arc::ptr_eq(old, tablet)));
            known.map_or_else(LazyTree::default, |known| known.trees[index].clone())
        };
        let trees = tablets.iter().enumerate().map(tree_of).collect();
        let asked = PartListing { at, asked_at: Instant::now(), last_write, tablets, trees, bounded, views };
        listings.insert(listings.partition_point(|known| known.at <= at), asked.clone());
        let latest = listings.pop();
        listings.retain(|known| known.asked_at.elapsed() < CONCURRENT_WITHIN);
        listings.extend(latest);
        listings.drain(..listings.len().saturating_sub(MAX_LISTINGS_PER_TABLE));
        tables.insert(table.id, listings);
        asked
    }

    pub fn forget(&self, table: TableId) {
        self.0.lock().remove(&table);
    }
}
