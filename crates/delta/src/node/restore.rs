//! Restores tablets from a checkpoint, as they were at its LSN. Replaying the log then brings them up to date (I3).
//!
//! Spans are read some tens of megabytes at a time, into tablets that the node's upkeep can already spill. So a delta
//! far bigger than memory can be restored. While the disk refuses them, the restore waits.
//!
//! A tablet that needs a missing or damaged object fails alone: its mailbox has the error. But a bitmap may have a
//! [substitute], and the key index of a file that has been replaced is [made again](super::reindex).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use roaring::RoaringBitmap;
use silt_core::catalog::{self, Catalog, Checkpoint, File};
use silt_core::{ErrorKind, Extent, Lsn, PartId, Result, TabletId};
use silt_part::DeleteBitmap;
use tokio::time::timeout;

use super::bitmaps::BitmapDownload;
use super::disk_room::IndexWaiter;
use super::indexes::Download;
use super::saved_steps::StepReplay;
use super::{DeltaState, LogFeed, Mailbox, Purpose};
use crate::checkpoint::spans::PackSpan;
use crate::checkpoint::{Manifest, StoredTablet, pack};
use crate::settings::DOWNLOAD_CHECK_INTERVAL;
use crate::tablet::image::{Items, Stream};
use crate::tablet::{DeltaTablet, Tombstones};

const READS_AT_ONCE: usize = 4;
const BITMAPS_AT_ONCE: usize = 512;
/// One lost pack may leave thousands of small tablets carried.
const SMALL_CARRIED_AT_ONCE: usize = 64;
const SMALL_CARRIED_BYTES: u64 = 1 << 20;

/// One stream of one tablet.
struct StreamToLoad {
    mailbox: Arc<Mailbox>,
    stream: Stream,
    first_item: u64,
    spans: Vec<PackSpan>,
}

/// The catalog at the checkpoint LSN, and those of its tablets that `holds` picks. Only those that are to apply the log
/// need their keys.
pub async fn restore(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    checkpoint: &Checkpoint,
    purpose: Purpose,
    needs_keys: bool,
    holds: impl Fn(&catalog::Tablet) -> bool,
) -> Result<(Catalog, BTreeMap<TabletId, Arc<Mailbox>>)> {
    let store = node.read_progress.counting(&node.store);
    let bytes = read(node, || store.get(&checkpoint.manifest)).await?;
    let of = checkpoint.clone();
    let Manifest { state, mut tablets, .. } = node.host.cores.foreground(move || Manifest::decode(&bytes, &of)).await?;
    if matches!(purpose, Purpose::Following) {
        node.forget_lost_manifest();
    }
    let held = state.catalog.tablets.values().filter(|tablet| holds(tablet));
    let held =
        held.map(|entry| (entry, tablets.remove(&entry.id).expect("a manifest has every tablet of its catalog")));
    let (carried, whole): (Vec<_>, Vec<_>) = held.partition(|(_, stored)| stored.log.is_some());
    let terms = RestoreTerms { purpose, needs_keys, checkpoint_lsn: checkpoint.lsn, is_bounded: false };
    let mut rebuilt = restore_images(node, log, &state.catalog, state.lsn, whole, terms).await?;
    let (small, large): (Vec<_>, Vec<_>) =
        carried.into_iter().partition(|(_, stored)| stored.packed_bytes() < SMALL_CARRIED_BYTES);
    for (tablets, at_once) in [(small, SMALL_CARRIED_AT_ONCE), (large, 1)] {
        let mut restores = Vec::new();
        for (entry, stored) in tablets {
            let restoring = restore_carried(node, log, &state.catalog, entry, stored, terms);
            let fail = move |error| {
                let failed = node.new_mailbox(entry, None, purpose);
                failed.fail(error);
                failed
            };
            restores.push(async move { (entry.id, restoring.await.unwrap_or_else(fail)) }.boxed());
        }
        rebuilt.extend(stream::iter(restores).buffer_unordered(at_once).collect::<Vec<_>>().await);
    }
    Ok((Catalog::clone(&state.catalog), rebuilt))
}

#[derive(Clone, Copy)]
pub struct RestoreTerms {
    pub purpose: Purpose,
    pub needs_keys: bool,
    pub checkpoint_lsn: Lsn,
    /// Whether a carried tablet fails, once its saved log has given it more keys than the node may hold.
    pub is_bounded: bool,
}

/// Restores a tablet as it was before it was damaged, and applies what the checkpoints since have saved of the log.
pub async fn restore_carried(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    catalog: &Catalog,
    entry: &catalog::Tablet,
    mut stored: StoredTablet,
    terms: RestoreTerms,
) -> Result<Arc<Mailbox>> {
    let saved = stored.log.take().expect("it is carried");
    saved.files().filter(|it| !entry.files.contains_key(&it.id)).for_each(|it| node.indexes.note_replaced(it));
    let (start, stream) = (&saved.start, saved.stream());
    let (then, with_keys) = (start.catalog(catalog), RestoreTerms { needs_keys: true, ..terms });
    let restored = restore_images(node, log, &then, start.lsn, vec![(&start.entry, stored)], with_keys).await?;
    let mut replay = StepReplay::new(node, entry, restored.into_values().next().expect("it was asked for"), start.lsn);
    replay.reach(start.lsn).await?;
    let store = node.read_progress.counting(&node.store);
    for span in saved.spans.clone() {
        node.until_room(log, terms.purpose, terms.checkpoint_lsn).await?;
        let bytes = read(node, || store.get_extent(&span.extent)).await?;
        let size_bytes = bytes.len();
        let mut steps = node.host.cores.foreground(move || pack::decode_steps(&bytes, stream, &span)).await?;
        // A pin's manifest has the steps of the checkpoint after it.
        steps.retain(|step| step.lsn <= terms.checkpoint_lsn);
        replay.apply(steps, size_bytes).await?;
        if terms.is_bounded {
            replay.check_keys_fit().await?;
        }
    }
    replay.finish(terms.checkpoint_lsn).await
}

/// Restores tablets from their headers and spans, which are of this catalog and LSN.
async fn restore_images(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    catalog: &Catalog,
    lsn: Lsn,
    tablets: Vec<(&Arc<catalog::Tablet>, StoredTablet)>,
    RestoreTerms { purpose, needs_keys, checkpoint_lsn, .. }: RestoreTerms,
) -> Result<BTreeMap<TabletId, Arc<Mailbox>>> {
    let held = tablets.iter().map(|(entry, _)| *entry).collect_vec();
    let mut tablets = BTreeMap::from_iter(tablets.into_iter().map(|(entry, stored)| (entry.id, stored)));
    let files = held.iter().flat_map(|tablet| tablet.files.values()).collect_vec();
    let of_files = held.iter().flat_map(|&tablet| tablet.files.values().map(move |file| (&**tablet, file)));
    let downloads =
        of_files.map(|(tablet, file)| (tablet, Ok(node.indexes.want_for(file, &catalog.tables[&tablet.table].schema))));
    let mut downloads = downloads.collect_vec();
    let mut published = published(node, &files).await?.into_iter();
    until_downloaded(node, log, &mut downloads, |tablet| IndexWaiter::restoring(tablet, purpose, checkpoint_lsn)).await;
    let mut opened = BTreeMap::new();
    let owners = held.iter().flat_map(|tablet| tablet.files.values().map(|_| &tablets[&tablet.id])).collect_vec();
    for ((file, (_, download)), stored) in files.iter().zip(downloads).zip(owners) {
        let tombstones = match published.next().expect("there is one for each") {
            Err(damage) => substitute(node, log, file, stored).await?.map(Tombstones::after).ok_or(damage),
            sound => sound,
        };
        let index = download.and_then(|download| download.outcome().expect("it has been waited for"));
        opened.insert(file.id, index.and_then(|index| Ok((index, tombstones?))));
    }

    let (mut rebuilt, mut mailboxes, mut wanted) = (BTreeMap::new(), Vec::new(), Vec::new());
    for entry in held {
        let stored = tablets.remove(&entry.id).expect("there is one for each");
        if let Some(error) = entry.files.keys().find_map(|id| opened[id].as_ref().err()) {
            rebuilt.entry(entry.id).or_insert(node.new_mailbox(entry, None, purpose)).fail(error.clone());
            continue;
        }
        let file = |id| opened.remove(&id).and_then(Result::ok).expect("every file was opened");
        let mut tablet = DeltaTablet::restore(catalog, lsn, entry, &stored.header, file);
        if !needs_keys {
            tablet.forget_keys();
        }
        let mailbox = node.new_mailbox(entry, Some(tablet), purpose);
        for ((stream, items), spans) in stored.header.streams.iter().zip(stored.spans) {
            wanted.push(StreamToLoad { mailbox: mailbox.clone(), stream: *stream, first_item: items.start, spans });
        }
        mailboxes.push((mailbox, stored.header));
    }

    // No stream depends on another, so they may come back in any order.
    let until_room = || node.until_room(log, purpose, checkpoint_lsn);
    let loads =
        batches(wanted, node.settings.pack_bytes).into_iter().map(|batch| load(node, batch, until_room)).collect_vec();
    stream::iter(loads).buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;

    rebuilt.extend(mailboxes.iter().map(|(mailbox, _)| (mailbox.id, mailbox.clone())));
    mailboxes.retain(|(mailbox, _)| !mailbox.has_failed());
    let mailboxes = Arc::new(parking_lot::Mutex::new(mailboxes));
    let finishing = (0..node.host.cores.background_threads()).map(|_| {
        let mailboxes = mailboxes.clone();
        let mut next = std::iter::from_fn(move || mailboxes.lock().pop());
        node.host.cores.foreground(move || {
            next.try_for_each(|(mailbox, header)| mailbox.update(|it| it.finish_restoring(&header)))
        })
    });
    try_join_all(finishing.collect_vec()).await?;
    Ok(rebuilt)
}

/// Waits until each download has ended, or has been replaced by the reason why its tablet need not wait. Those let go of the room
/// that they have on the disk, which the others may be waiting for.
async fn until_downloaded(
    node: &DeltaState,
    log: &impl LogFeed,
    downloads: &mut [(&catalog::Tablet, Result<Arc<Download>>)],
    waiter: impl Fn(&catalog::Tablet) -> IndexWaiter,
) {
    for next in 0..downloads.len() {
        while let Ok(download) = downloads[next].1.clone()
            && timeout(DOWNLOAD_CHECK_INTERVAL, download.finished()).await.is_err()
        {
            for (tablet, download) in downloads.iter_mut().filter(|_| node.indexes.is_disk_refusing()) {
                if let Err(error) = node.check_worth_waiting(log, &waiter(tablet)) {
                    *download = Err(error);
                }
            }
        }
    }
}

/// Begins to fetch the tombstones that a copy's files are born with.
pub fn fetch_bitmaps(node: &Arc<DeltaState>, files: Vec<Arc<File>>) -> BitmapDownload {
    if files.iter().all(|file| file.bitmap.is_none()) {
        return BitmapDownload::of_nothing(files.len());
    }
    let node = node.clone();
    BitmapDownload::start(async move { published(&node, &files.iter().collect_vec()).await?.into_iter().collect() })
}

/// The published tombstones of each file. Those that do not fit in memory go straight to local disk.
async fn published(node: &Arc<DeltaState>, files: &[&Arc<File>]) -> Result<Vec<Result<Tombstones>>> {
    let mut all = Vec::<Result<Tombstones>>::new();
    for files in files.chunks(BITMAPS_AT_ONCE) {
        let extents = files.iter().filter_map(|file| Some(file.bitmap.as_ref()?.extent.clone())).collect_vec();
        let mut bitmaps = read_each(node, &extents).await?.into_iter();
        let mut resident_bytes: u64 = all.iter().flatten().map(|tombstones| tombstones.dead.resident_bytes()).sum();
        let (shared, files) = (node.clone(), files.iter().copied().cloned().collect_vec());
        let decode = move |file: Arc<File>| {
            let Some(bitmap) = &file.bitmap else { return Ok(Tombstones::none()) };
            let decoded =
                DeleteBitmap::decode(&bitmaps.next().expect("there is one for each")?, PartId::File(file.id), bitmap);
            let mut tombstones = Tombstones::after(decoded.map_err(|error| error.context(&bitmap.extent.object))?.dead);
            let mut excess_bytes =
                (resident_bytes + tombstones.dead.resident_bytes()).saturating_sub(shared.settings.dead_set_bytes);
            // With no disk they stay in memory, and upkeep tries again.
            tombstones.dead.cool(&mut excess_bytes, &|| shared.scratch.page_file()).ok();
            resident_bytes += tombstones.dead.resident_bytes();
            Ok(tombstones)
        };
        all.extend(node.host.cores.foreground(move || files.into_iter().map(decode).collect_vec()).await);
    }
    Ok(all)
}

/// Exactly the rows of a file's damaged bitmap, if they are to be had elsewhere.
///
/// A job that has met the damage has left a repair. Failing that, the file may have a later bitmap by now, which has these rows,
/// then the checkpoint's tombstones, and then whatever has died since. The count shows whether anything has.
async fn substitute(
    node: &DeltaState,
    log: &impl LogFeed,
    file: &File,
    stored: &StoredTablet,
) -> Result<Option<RoaringBitmap>> {
    let (part, store) = (PartId::File(file.id), node.read_progress.counting(&node.store));
    let Some(damaged) = &file.bitmap else { return Ok(None) };
    let name = damaged.extent.repair();
    let repair = read(node, || store.get_if_present(&name)).await?;
    if let Some(repair) = repair.and_then(|bytes| DeleteBitmap::decode(&bytes, part, damaged).ok()) {
        return Ok(Some(repair.dead));
    }

    let later = log.catalog().tablets.values().find_map(|tablet| tablet.files.get(&file.id)?.bitmap.clone());
    let Some(later) = later.filter(|later| later.dead > damaged.dead) else { return Ok(None) };
    let stream = Stream::Tombstones(part);
    let spans = stored.header.streams.iter().zip(&stored.spans).find(|((found, _), _)| *found == stream);
    let Some(((_, items), spans)) = spans else { return Ok(None) };
    let extents = [&later.extent].into_iter().chain(spans.iter().map(|span| &span.extent)).cloned().collect_vec();
    let Ok(bytes) = read_each(node, &extents).await?.into_iter().collect::<Result<Vec<_>>>() else { return Ok(None) };
    let Ok(DeleteBitmap { mut dead, .. }) = DeleteBitmap::decode(&bytes[0], part, &later) else { return Ok(None) };
    for (span, bytes) in spans.iter().zip(&bytes[1..]) {
        let Ok(Items::Tombstones(positions)) = pack::decode(bytes, stream, span) else { return Ok(None) };
        // A span may begin with tombstones that the damaged bitmap has too.
        let unpublished = span.items.clone().zip(positions).filter(|(number, _)| items.contains(number));
        dead -= RoaringBitmap::from_iter(unpublished.map(|(_, position)| position.0));
    }
    Ok(Some(dead).filter(|dead| dead.len() == u64::from(damaged.dead)))
}

fn batches(wanted: Vec<StreamToLoad>, batch_bytes: u64) -> Vec<Vec<StreamToLoad>> {
    let (mut batches, mut bytes) = (vec![Vec::new()], 0);
    for next in wanted {
        if bytes > batch_bytes {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += next.spans.iter().map(|span| span.extent.size_bytes()).sum::<u64>();
        batches.last_mut().expect("there is one").push(next);
    }
    batches
}

/// A few megabytes of a pack can be hundreds in memory, so there must be room before each stream.
async fn load<F: Future<Output = Result<()>>>(
    node: &Arc<DeltaState>,
    batch: Vec<StreamToLoad>,
    until_room: impl Fn() -> F,
) -> Result<()> {
    let extents: Vec<Extent> = batch.iter().flat_map(|wanted| &wanted.spans).map(|span| span.extent.clone()).collect();
    let mut found = read_each(node, &extents).await?.into_iter();
    let with_bytes = |wanted: StreamToLoad| (found.by_ref().take(wanted.spans.len()).collect_vec(), wanted);
    let mut left = VecDeque::from_iter(batch.into_iter().map(with_bytes));
    while !left.is_empty() {
        until_room().await?;
        let shared = node.clone();
        let load_some = move || -> Result<_> {
            while let Some((bytes, wanted)) = left.pop_front_if(|_| !shared.lacks_room()) {
                load_stream(&shared, wanted, bytes)?;
            }
            Ok(left)
        };
        left = node.host.cores.foreground(load_some).await?;
    }
    Ok(())
}

fn load_stream(node: &DeltaState, wanted: StreamToLoad, bytes: Vec<Result<Bytes>>) -> Result<()> {
    let StreamToLoad { mailbox, stream, first_item, spans } = wanted;
    let skip = spans.first().map_or(0, |span| first_item.saturating_sub(span.items.start));
    let items = spans.iter().zip(bytes).map(|(span, bytes)| pack::decode(&bytes?, stream, span));
    match items.collect::<Result<_>>() {
        Ok(_) if mailbox.has_failed() => {}
        Ok(items) => mailbox.update(|tablet| {
            let noted_bytes = tablet.spillable_bytes();
            tablet.restore_stream(stream, skip as usize, items)?;
            tablet.stay_within(&*node.resident_chunks, noted_bytes);
            Ok(())
        })?,
        Err(error) => mailbox.fail(error),
    }
    Ok(())
}

/// The bytes of each extent, or the error if its own object is missing or short.
async fn read_each(node: &DeltaState, extents: &[Extent]) -> Result<Vec<Result<Bytes>>> {
    let store = node.read_progress.counting(&node.store);
    match read(node, || store.get_extents(extents)).await {
        Err(error) if error.kind == ErrorKind::Corrupt => {}
        outcome => return Ok(outcome?.into_iter().map(Ok).collect()),
    }
    let store = &store;
    let reads = extents.iter().map(|extent| async move {
        match read(node, || store.get_extent(extent)).await {
            Err(error) if error.kind != ErrorKind::Corrupt => Err(error),
            outcome => Ok(outcome),
        }
    });
    stream::iter(reads.collect_vec()).buffered(4 * READS_AT_ONCE).try_collect().await
}

/// Waits out an outage of the store, so that it does not cost what has been read so far.
async fn read<T, F: Future<Output = Result<T>>>(node: &DeltaState, attempt: impl Fn() -> F) -> Result<T> {
    loop {
        match attempt().await {
            Err(error) if error.is_retry() => node.pause().await,
            outcome => return outcome,
        }
    }
}
