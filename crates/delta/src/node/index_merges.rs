//! Keeps the tablets' [merged indexes](crate::tablet::MergedIndex), in the background.
//!
//! They only save time, so they are the first to give way on a full disk, and a merge that fails is simply tried again later.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_core::{Error, Lsn, Result};
use silt_host::disk::headroom_bytes;
use tokio::time::{Instant, sleep_until};

use super::{DeltaState, LogFeed, Mailbox};
use crate::tablet::{IndexMerge, MergeTerms, MergedIndex};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// A merge's temporary pages and its new level take about this much of the disk.
const DISK_BYTES_PER_ENTRY: u64 = 10;
const MAX_SORT_BYTES: u64 = 128 << 20;

/// The tablets that have had several files, by the serials of their mailboxes.
#[derive(Default)]
pub struct IndexMerges(Mutex<BTreeMap<u64, WatchedTablet>>);

#[derive(Clone)]
struct WatchedTablet {
    mailbox: Weak<Mailbox>,
    is_merging: bool,
    retry_at: Option<Instant>,
    /// The last `VACUUM FULL` after which the hashes of retired files have been purged, as a key can be guessed from its hash.
    purged_after: Lsn,
}

impl IndexMerges {
    pub fn watch(&self, mailbox: &Arc<Mailbox>) {
        let new = || WatchedTablet {
            mailbox: Arc::downgrade(mailbox),
            is_merging: false,
            retry_at: None,
            purged_after: Lsn::ZERO,
        };
        self.0.lock().entry(mailbox.serial).or_insert_with(new);
    }

    fn update(&self, serial: u64, change: impl FnOnce(&mut WatchedTablet)) {
        self.0.lock().entry(serial).and_modify(change);
    }
}

pub async fn run(node: &Arc<DeltaState>, log: &impl LogFeed) -> Infallible {
    let (mut merges, mut review_at, mut last_begun) = (FuturesUnordered::new(), Instant::now(), 0);
    loop {
        tokio::select! {
            biased;
            Some(()) = merges.next() => {}
            () = sleep_until(review_at) => {}
        }
        review_at = Instant::now() + REVIEW_INTERVAL;
        if node.index_merges.0.lock().is_empty() {
            continue;
        }
        let (shared, room, vacuumed_at) =
            (node.clone(), most_at_once(node) - merges.len(), log.catalog().history.vacuumed_at);
        let begun = node.host.cores.foreground(move || review(&shared, last_begun, room, vacuumed_at)).await;
        for (serial, mailbox, work) in begun {
            merges.push(merge(node, serial, mailbox, work));
            last_begun = serial;
        }
    }
}

/// Returns up to `room` merges to begin. Tablets take turns, from the one after `last_begun`.
fn review(node: &DeltaState, last_begun: u64, room: usize, vacuumed_at: Lsn) -> Vec<(u64, Weak<Mailbox>, IndexMerge)> {
    let (merges, now) = (&node.index_merges, Instant::now());
    merges.0.lock().retain(|_, watched| watched.mailbox.strong_count() > 0);
    let mut all = Vec::from_iter(merges.0.lock().clone());
    let next = all.partition_point(|&(serial, _)| serial <= last_begun);
    all.rotate_left(next);

    let (is_disk_full, mut begun) = (is_disk_full(node), Vec::new());
    let memory_bytes = (node.settings.index_cache_bytes / 8 / most_at_once(node) as u64).min(MAX_SORT_BYTES);
    let mut spare_bytes = node.host.disk.free_bytes().map_or(u64::MAX, |free| free - headroom_bytes(free));
    let has_applied_vacuum = node.is_up() && node.status.lock().report.applied >= vacuumed_at;
    for (serial, watched) in all {
        let Some(mailbox) = watched.mailbox.upgrade() else { continue };
        if is_disk_full && mailbox.read(|tablet| Ok(tablet.has_merged_index())) == Ok(true) {
            install(&mailbox, MergedIndex::default());
            merges.update(serial, |watched| watched.retry_at = Some(now + RETRY_INTERVAL));
        }
        if is_disk_full || watched.is_merging || watched.retry_at > Some(now) || begun.len() == room {
            continue;
        }
        let is_purge = has_applied_vacuum && watched.purged_after < vacuumed_at;
        let terms = MergeTerms { waste_ratio: node.settings.merge_indexes_ratio, is_purge, memory_bytes };
        let work = mailbox.read(|tablet| tablet.plan_index_merge(terms)).ok().flatten();
        let needed_bytes = work.as_ref().map_or(0, |work| work.entries() * DISK_BYTES_PER_ENTRY);
        if needed_bytes > spare_bytes {
            if is_purge {
                install(&mailbox, MergedIndex::default());
            }
            merges.update(serial, |watched| watched.retry_at = Some(now + RETRY_INTERVAL));
            continue;
        }
        spare_bytes -= needed_bytes;
        merges.update(serial, |watched| {
            watched.is_merging = work.is_some();
            watched.purged_after = if is_purge { vacuumed_at } else { watched.purged_after };
        });
        begun.extend(work.map(|work| (serial, watched.mailbox, work)));
    }
    begun
}

fn most_at_once(node: &DeltaState) -> usize {
    node.host.cores.background_threads().div_ceil(2)
}

fn is_disk_full(node: &DeltaState) -> bool {
    node.indexes.is_disk_refusing() || node.status.lock().cannot_spill
}

async fn merge(node: &Arc<DeltaState>, serial: u64, mailbox: Weak<Mailbox>, work: IndexMerge) {
    let mut work = Some(work);
    let outcome = loop {
        let (shared, mailbox, unfinished) = (node.clone(), mailbox.clone(), work.take().expect("it is unfinished"));
        match node.host.cores.background(move || step(&shared, &mailbox, unfinished)).await {
            Ok(Some(unfinished)) => work = Some(unfinished),
            outcome => break outcome.map(drop),
        }
    };
    if let Err(error) = &outcome {
        tracing::warn!(%error, "cannot merge a tablet's key indexes yet");
        // Either the disk needs the room, or a level may be damaged where every later merge would meet it again.
        if let Some(mailbox) = mailbox.upgrade() {
            node.host.cores.foreground(move || install(&mailbox, MergedIndex::default())).await;
        }
    }
    node.index_merges.update(serial, |watched| {
        watched.is_merging = false;
        watched.retry_at = outcome.is_err().then(|| Instant::now() + RETRY_INTERVAL);
    });
}

/// Returns the work if it is unfinished. Otherwise its files are removed here, since that blocks.
fn step(node: &DeltaState, mailbox: &Weak<Mailbox>, mut work: IndexMerge) -> Result<Option<IndexMerge>> {
    let Some(mailbox) = mailbox.upgrade().filter(|mailbox| !mailbox.has_failed()) else { return Ok(None) };
    if is_disk_full(node) {
        return Err(Error::retry("the node's disk is full"));
    }
    let Some(merged) = work.step(&|| node.scratch.level_file())? else { return Ok(Some(work)) };
    metrics::counter!("silt_delta_index_merges_total").increment(1);
    install(&mailbox, merged);
    Ok(None)
}

fn install(mailbox: &Mailbox, merged: MergedIndex) {
    let mut _old = None;
    mailbox.change(|tablet| _old = Some(tablet.replace_merged_index(merged)));
}
