//! Publishing the tombstones of the files that a fold does not rewrite, so that they can leave the delta.
//!
//! Each new bitmap is whole: the one that was published before, and every tombstone since, up to the fold's start.
//!
//! The inputs of open jobs are skipped. A bitmap is a set, and cannot be taken back to an earlier LSN, so a compaction
//! that began before this fold could no longer tell which of its rows were live.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Bitmap, Catalog, File};
use silt_core::object::Publisher;
use silt_core::{Extent, FileId, ObjectName, PartId, Result};
use silt_part::DeleteBitmap;

use super::input::JobReader;

const FILES_AT_ONCE: usize = 16;
/// An object lives as long as any bitmap in it does, so it should not be large.
const OBJECT_BYTES: usize = 8 << 20;

pub(super) async fn publish(inputs: &JobReader, catalog: &Catalog, is_thorough: bool) -> Result<Vec<(FileId, Bitmap)>> {
    let JobReader { context, job, view, .. } = inputs;
    let is_due = |file: &&Arc<File>| {
        // A big bitmap is not written again for a small gain.
        let fair = context.settings.min_bitmap_tombstones.max(file.published_dead() / 8);
        let gain = view.dead_in(file).saturating_sub(file.published_dead());
        job.folds_delta && gain > 0 && (is_thorough || gain >= fair)
    };
    let is_free = |file: &&Arc<File>| catalog.jobs_of(job.tablet).all(|open| !open.files.contains(&file.id));
    let due = catalog.tablets[&job.tablet].files.values().filter(is_due).filter(is_free).collect_vec();
    let reads = due.iter().map(|file| inputs.dead_in_file(file)).collect_vec();
    let mut dead_rows = stream::iter(reads).buffered(FILES_AT_ONCE);

    let mut published = Vec::new();
    let mut bytes = Vec::new();
    let mut serial = 0;
    let attempt = context.host.random.next_u64();
    while let Some(dead) = dead_rows.try_next().await? {
        let file = due[published.len()].id;
        let start = bytes.len() as u64;
        let count = dead.len() as u32;
        DeleteBitmap { part: PartId::File(file), as_of: job.begun, dead }.encode(&mut bytes);
        let object = ObjectName::new(catalog.epoch, Publisher::Job(job.id), attempt, serial, "bitmaps");
        let extent = Extent { object: object.clone(), bytes: start..bytes.len() as u64 };
        published.push((file, Bitmap { extent, as_of: job.begun, dead: count }));
        if bytes.len() >= OBJECT_BYTES || published.len() == due.len() {
            context.store.put(&object, std::mem::take(&mut bytes).into()).await?;
            serial += 1;
        }
    }
    Ok(published)
}
