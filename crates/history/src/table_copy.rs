//! A table from a kept manifest, which is how `CLONE`, `RESTORE TABLE` and `UNDROP` all begin.
//!
//! ```text
//! base files ─────────────────────────▶ the same objects, under new ids
//! their bitmaps and later tombstones ─▶ new bitmaps, since a bitmap names its file
//! chunks and markers, from the packs ─▶ new files, as a fold would write them
//! a damaged tablet's saved log ───────▶ first to packs, by a delta node
//! ```
//!
//! The result is published as a bulk load's is. The ids must be new because caches know a file's tombstones by its id, and from here
//! on the two tables lose different rows.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use silt_core::catalog::{Bitmap, Checkpoint, File, Table, TableCopy, Tablet};
use silt_core::object::Publisher;
use silt_core::{Error, Extent, FileId, JobId, ObjectName, PartId, Result, TableId};
use silt_delta::checkpoint::{Manifest, SavedChunk, SavedTablet, SettledTablet};
use silt_fence::{Confirmed, LoadFiles};
use silt_fold::Context;
use silt_fold::load::TableLoader;
use silt_fold::rewrite::{OutputShape, Rewrite, sorted_block};
use silt_log::{LoadPhase, OpenLoad};
use silt_part::DeleteBitmap;
use silt_store::Store;

const TABLETS_AT_ONCE: usize = 16;
const CHUNKS_AT_ONCE: usize = 4;
const BITMAPS_AT_ONCE: usize = 16;
const FILES_PER_LOOK: usize = 1024;
/// A bitmap takes at most about half a megabyte.
const BITMAPS_PER_OBJECT: usize = 32;
/// About what a fold holds for each row, and for each byte that a pack has of it.
const MEMORY_PER_ITEM: u64 = 200;
const MEMORY_PER_PACKED_BYTE: u64 = 8;

/// Returns a load that is ready to be adopted. `table` is one of the manifest's, perhaps without some columns. Its transaction has made
/// so many copies that it `follows`.
pub fn copy_table<'a>(
    loader: &'a TableLoader,
    checkpoint: &'a Checkpoint,
    manifest: &'a Manifest,
    table: &'a Table,
    replaces: Option<TableId>,
    follows: u32,
) -> BoxFuture<'a, Result<(OpenLoad, Confirmed<LoadFiles>)>> {
    Box::pin(async move {
        let Context { log, name, store, .. } = &loader.context;
        let tablets = Vec::from_iter(manifest.state.catalog.tablets_of(table));
        let terms = TableCopy {
            manifest: checkpoint.manifest.clone(),
            hash_ranges: tablets.iter().map(|tablet| tablet.hashes).collect(),
            family: table.family(),
            replaces,
            follows: Some(follows),
        };
        let open = log.begin_copy(name.clone(), table.family(), terms).await?;
        open.note_progress(|it| (it.phase, it.tasks) = (LoadPhase::Writing, tablets.len() as u64));
        let copier = Copier { loader, manifest, table, open: &open };
        let copying = async {
            let (files, ()) = futures::try_join!(copier.copy_all(&tablets), check_present(store, &tablets))?;
            loader.announce(&open, files).await
        };
        let outcome = copying.await;
        // The objects of a snapshot that has ended are rightly gone.
        if !log.snapshot().await?.catalog.history.keeps(&checkpoint.manifest) {
            return Err(Error::retry("the snapshot expired or was dropped meanwhile; nothing was written"));
        }
        outcome.map(|confirmed| (open, confirmed))
    })
}

/// Fails as corrupt if the store lacks an object that the copy would share. They are not new, so no witness need look for them.
async fn check_present(store: &Store, tablets: &[&Arc<Tablet>]) -> Result<()> {
    for files in Vec::from_iter(tablets.iter().flat_map(|tablet| tablet.files.values())).chunks(FILES_PER_LOOK) {
        let mut first_bytes = Vec::new();
        for file in files {
            let names = file.footer.iter().map(|footer| &footer.object).chain([&file.index.object]);
            first_bytes.extend(names.map(|name| Extent { object: name.clone(), bytes: 0..1 }));
        }
        store.get_extents(&first_bytes).await?;
        silt_host::stall::note_progress();
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Copier<'a> {
    loader: &'a TableLoader,
    manifest: &'a Manifest,
    table: &'a Table,
    open: &'a OpenLoad,
}

impl Copier<'_> {
    fn load(self) -> JobId {
        self.open.load.id
    }

    async fn copy_all(self, tablets: &[&Arc<Tablet>]) -> Result<Vec<Arc<File>>> {
        let (mut copies, mut next_serial) = (Vec::new(), 0);
        for tablet in tablets {
            copies.push(self.copy(tablet, next_serial).boxed());
            next_serial += tablet.files.len() as u32;
        }
        let copied: Vec<_> = stream::iter(copies).buffer_unordered(TABLETS_AT_ONCE).try_collect().await?;
        let (shared, folded): (Vec<_>, Vec<_>) = copied.into_iter().unzip();
        let number = |(file, serial)| File { id: FileId { job: self.load(), serial }, ..Arc::unwrap_or_clone(file) };
        let folded = folded.into_iter().flatten().zip(next_serial..).map(number);
        Ok(shared.into_iter().flatten().chain(folded).map(Arc::new).collect())
    }

    /// The tablet's shared files, numbered from `first_serial`, and its new ones, which are yet to be numbered.
    async fn copy(self, tablet: &Tablet, first_serial: u32) -> Result<(Vec<File>, Vec<Arc<File>>)> {
        let (store, settled) = (&self.loader.context.store, self.settle(tablet).await?);
        let saved = match &settled {
            Some(settled) => settled.saved(store),
            None => self.manifest.tablet(tablet.id, store)?,
        };
        let (items, packed_bytes) = saved.packed_items_and_bytes();
        let bitmap_bytes: u64 = tablet.files.values().take(BITMAPS_PER_OBJECT).map(|it| u64::from(it.rows) / 4).sum();
        let memory_bytes = items * MEMORY_PER_ITEM + packed_bytes * MEMORY_PER_PACKED_BYTE + bitmap_bytes;
        let _memory = self.loader.reserve(memory_bytes).await?;
        let sharing = async {
            let mut shared = Vec::new();
            for files in Vec::from_iter(tablet.files.values()).chunks(BITMAPS_PER_OBJECT) {
                shared.extend(self.share(saved, files, first_serial + shared.len() as u32).await?);
            }
            Ok(shared)
        };
        let files = futures::try_join!(sharing, self.fold(saved, tablet))?;
        self.open.note_progress(|it| it.tasks_done += 1);
        silt_host::stall::note_progress();
        Ok(files)
    }

    /// Nothing, unless the tablet was damaged when the manifest was written.
    async fn settle(self, tablet: &Tablet) -> Result<Option<SettledTablet>> {
        let Some(carried) = self.manifest.carried(tablet.id) else { return Ok(None) };
        self.loader.settle(self.open, carried).await.map(Some)
    }

    async fn share(self, saved: SavedTablet<'_>, files: &[&Arc<File>], first_serial: u32) -> Result<Vec<File>> {
        let Context { log, host, store, .. } = &self.loader.context;
        let reads = Vec::from_iter(files.iter().map(|file| saved.dead_in(file).boxed()));
        let dead_rows: Vec<_> = stream::iter(reads).buffered(BITMAPS_AT_ONCE).try_collect().await?;
        let (epoch, as_of) = (log.latest().catalog.epoch, self.manifest.state.lsn);
        let object = ObjectName::new(epoch, Publisher::Job(self.load()), host.random.next_u64(), 0, "bitmaps");
        let (mut shared, mut bytes) = (Vec::new(), Vec::new());
        for ((file, dead), serial) in files.iter().zip(dead_rows).zip(first_serial..) {
            let mut file = File { id: FileId { job: self.load(), serial }, bitmap: None, ..File::clone(file) };
            if !dead.is_empty() {
                let (start, count) = (bytes.len() as u64, dead.len() as u32);
                DeleteBitmap { part: PartId::File(file.id), as_of, dead }.encode(&mut bytes);
                let extent = Extent { object: object.clone(), bytes: start..bytes.len() as u64 };
                file.bitmap = Some(Bitmap { extent, as_of, dead: count });
            }
            shared.push(file);
        }
        if !bytes.is_empty() {
            store.put(&object, bytes.into()).await?;
        }
        Ok(shared)
    }

    async fn fold(self, saved: SavedTablet<'_>, tablet: &Tablet) -> Result<Vec<Arc<File>>> {
        let Context { log, host, store, settings, .. } = &self.loader.context;
        let settings = Arc::new(settings.within(self.loader.settings.memory_bytes));
        let shape =
            OutputShape { job: self.load(), schema: self.table.schema.clone(), split_ranges: vec![tablet.hashes] };
        let epoch = log.latest().catalog.epoch;
        let mut rewrite = Rewrite::new(shape, epoch, settings.min_file_bytes, host, store.clone(), settings);
        let sort = |id| async move {
            let SavedChunk { columns, vectors, rows, dead } = saved.chunk(id, &host.cores).await?;
            let (schema, has_live_rows) = (self.table.schema.clone(), dead.len() < u64::from(rows));
            let sort = move || has_live_rows.then(|| sorted_block(&schema, &columns, vectors, 0..rows, &dead));
            host.cores.background(sort).await.transpose()
        };
        let blocks = stream::iter(Vec::from_iter(saved.chunk_ids().into_iter().map(|id| sort(id).boxed())));
        let blocks = blocks.buffered(CHUNKS_AT_ONCE).try_filter_map(futures::future::ok);
        rewrite.merge_with_blocks(Vec::new(), blocks.boxed()).await?;

        // As in a fold, a marker begins to age only in a file.
        let mut markers = saved.markers().await?;
        if let Some(now) = self.manifest.state.steady_time {
            markers.iter_mut().for_each(|marker| marker.deleted_at = now);
        }
        rewrite.add_markers(markers).await?;
        rewrite.finish().await
    }
}
