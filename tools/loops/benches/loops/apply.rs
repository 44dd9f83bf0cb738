//! Apply: one replica of one tablet takes upserts of whole orders, most of which replace a row in one of its files.
//!
//! The floor finds the old row in an array with a slot for every id, notes its tombstone, and copies the new row's bytes. It makes no
//! columns. `crates/delta/examples/apply.rs` measures a whole node instead, with its queues, its folds and many tables.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use silt_core::catalog::{File, Rules};
use silt_core::change::{Action, Batch};
use silt_core::{
    ColumnId, Datum, Error, FileId, HashRange, JobId, KeyHash, Lsn, PartId, TableId, TabletId, UnixMillis,
};
use silt_delta::{BatchContext, ChunkMemory, DeltaTablet, Fetched, SpilledColumns, Tombstones, Want, Write};
use silt_part::index::IndexReader;
use silt_part::{Vector, prefetch_at};

use crate::index::index_of;
use crate::orders::{Order, Orders, TRANSACTION_ROWS, all_columns, key_of, schema_of, upserts};
use crate::timing::compare;

const FOLDED_ROWS: u32 = 4_000_000;
/// Their ranges of keys all overlap, as those of successive folds do.
const FILES: u64 = 4;
const CHANGES: usize = 500_000;
const TRANSACTIONS_AT_ONCE: usize = 8;
const LOADED_AT: Lsn = Lsn(1);
const NO_ROW: u32 = u32::MAX;
const PREFETCH_DISTANCE: usize = 16;

/// What the changes have left.
#[derive(Default, PartialEq)]
struct Applied {
    dead_in_files: usize,
    live_in_chunks: usize,
    sum_of_live_tags: i64,
}

pub fn run(seed: u64) -> Result<()> {
    let (orders, columns) = (Orders::new(seed, FOLDED_ROWS as usize).changes(CHANGES), all_columns());
    let schema = Arc::new(schema_of(&columns));
    let tag = schema.columns.last().context("the tag comes last")?.id;
    let batches = orders.chunks(TRANSACTION_ROWS).map(|orders| upserts(TableId(1), &columns, orders)).collect_vec();
    let (files, indexes): (Vec<_>, Vec<_>) = (0..FILES).map(file_of).collect::<Result<_>>()?;
    let rows = rows_of(&batches)?;
    let mut buffer = Vec::new();
    compare(
        "apply/upsert",
        CHANGES,
        |watch| {
            let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, LOADED_AT, schema.clone(), Rules::default());
            tablet.add_loaded(LOADED_AT, &files, indexes.clone(), vec![Tombstones::none(); files.len()]);
            let last = watch.time(|| apply(&mut tablet, &batches))?;
            read_back(&tablet, last, tag)
        },
        |watch| {
            let mut places = (0..FOLDED_ROWS).chain(std::iter::repeat_n(NO_ROW, CHANGES)).collect_vec();
            let dead = watch.time(|| floor(&orders, &rows, &mut places, &mut buffer));
            let is_live = |&(order, place): &(&Order, u32)| places[order.id as usize] == place;
            let live = orders.iter().zip(FOLDED_ROWS..).filter(is_live).map(|(order, _)| i64::from(order.tag));
            Applied {
                dead_in_files: dead.iter().filter(|&&place| place < FOLDED_ROWS).count(),
                live_in_chunks: live.clone().count(),
                sum_of_live_tags: live.sum(),
            }
        },
    )
}

/// Apply reads only a file's index, so the file has nothing else.
fn file_of(number: u64) -> Result<(Arc<File>, Arc<IndexReader>)> {
    let ids = (0..FOLDED_ROWS).filter(|&id| KeyHash::of(&key_of(id)).0 % FILES == number).collect_vec();
    let (reader, index) = index_of(&ids)?;
    let file = File {
        id: FileId { job: JobId(number + 1), serial: 0 },
        hashes: HashRange::ALL,
        rows: ids.len() as u32,
        block_bytes: 0,
        footer: None,
        footer_checksum: 0,
        index,
        columns: Vec::new().into(),
        bitmap: None,
        sorted_by: Vec::new(),
    };
    Ok((Arc::new(file), reader))
}

fn rows_of(batches: &[Batch]) -> Result<Vec<&[u8]>> {
    let rows = batches.iter().flat_map(Batch::iter).map(|change| match change?.1.action {
        Action::Upsert { row } => Ok(row),
        _ => bail!("the stream has only upserts"),
    });
    rows.collect()
}

/// Returns the last LSN.
fn apply(tablet: &mut DeltaTablet, batches: &[Batch]) -> Result<Lsn> {
    let mut lsn = LOADED_AT;
    for batches in batches.chunks(TRANSACTIONS_AT_ONCE) {
        let contexts = batches.iter().map(|_| BatchContext::new(true)).collect_vec();
        let writes = batches.iter().zip(&contexts).map(|(batch, shared)| {
            lsn.0 += 1;
            Write { lsn, at: UnixMillis::ZERO, batch, shared }
        });
        tablet.write(&writes.collect_vec(), &AmpleMemory)?;
    }
    Ok(lsn)
}

fn read_back(tablet: &DeltaTablet, at: Lsn, tag: ColumnId) -> Result<Applied> {
    let view = tablet.describe(at, &[])?;
    let dead_in_files = view.file_dead.iter().map(|&(_, dead)| dead as usize).sum();
    let mut applied = Applied { dead_in_files, ..Applied::default() };
    for chunk in view.chunks {
        let tags = Want::Rows { chunk: chunk.id, columns: vec![tag], rows: 0..chunk.rows };
        let dead = Want::Tombstones { part: PartId::Chunk(chunk.id), dead: 0..chunk.dead };
        let fetch = |want| tablet.fetch(at, want)?.load();
        let (Fetched::Rows(tags), Fetched::Tombstones(dead)) = (fetch(&tags)?, fetch(&dead)?) else {
            bail!("the tablet has sent something else");
        };
        let tags = Vector::decode(&tags[0])?;
        let tag_at = |row: u32| if let Datum::Int(tag) = tags.get(row as usize) { tag } else { 0 };
        applied.live_in_chunks += tags.len() - dead.len();
        applied.sum_of_live_tags += (0..chunk.rows).map(tag_at).sum::<i64>();
        applied.sum_of_live_tags -= dead.iter().map(|position| tag_at(position.0)).sum::<i64>();
    }
    Ok(applied)
}

/// Returns the places of the rows that died.
fn floor(orders: &[Order], rows: &[&[u8]], places: &mut [u32], buffer: &mut Vec<u8>) -> Vec<u32> {
    let mut dead = Vec::with_capacity(orders.len());
    buffer.clear();
    for (number, (order, row)) in orders.iter().zip(rows).enumerate() {
        if let Some(later) = orders.get(number + PREFETCH_DISTANCE) {
            prefetch_at(places, later.id as usize);
        }
        dead.push(std::mem::replace(&mut places[order.id as usize], FOLDED_ROWS + number as u32));
        buffer.extend_from_slice(row);
    }
    dead
}

struct AmpleMemory;

impl ChunkMemory for AmpleMemory {
    fn note(&self, _: u64, _: u64) {}

    fn is_exhausted(&self) -> bool {
        false
    }

    fn spill(&self, _: &[Vector]) -> silt_core::Result<Arc<dyn SpilledColumns>> {
        Err(Error::internal("nothing spills while there is memory"))
    }
}
