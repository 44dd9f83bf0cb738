//! Writes this node's tablets into packs for a checkpoint.
//!
//! Busy tablets and quiet ones get different packs. A busy tablet's rows are folded within the minute, and its pack can
//! then be deleted whole.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt, stream};
use silt_core::object::Publisher;
use silt_core::{Error, Extent, Lsn, ObjectName, Result, TabletId};
use silt_store::Store;

use super::{DeltaState, Mailbox, damage};
use crate::checkpoint::pack::{self, Pack};
use crate::checkpoint::spans::{self, PackSpan};
use crate::checkpoint::{Manifest, StoredTablet};
use crate::messages::Ask;
use crate::tablet::image::Stream;

/// A tablet is busy if it has this many new rows and tombstones.
const BUSY_ITEMS: u64 = 1 << 16;
/// These packs are most of the memory that a checkpoint takes, and each goes up over several connections.
const UPLOADS_AT_ONCE: usize = 4;

/// A span to be written, and where in the reply it goes.
struct Planned {
    answer: usize,
    stream_index: usize,
    mailbox: Arc<Mailbox>,
    stream: Stream,
    items: Range<u64>,
    busy: bool,
}

pub async fn write(node: Arc<DeltaState>, ask: Ask<Pack>) -> Result<Vec<Result<StoredTablet>>> {
    let checkpoint_lsn = ask.at;
    let tablets = Vec::from_iter(ask.questions.iter().map(|(tablet, _)| *tablet));
    let is_pin = ask.questions.iter().any(|(_, pack)| pack.open_checkpoint != checkpoint_lsn);
    let rehydrated = if is_pin && ask.may_replay { node.rehydrate(checkpoint_lsn, true, &tablets).await } else { None };
    let mut mailboxes = match rehydrated {
        Some(mailboxes) => mailboxes,
        None => reach_mended(&node, checkpoint_lsn, tablets).await?,
    };
    if ask.questions.iter().any(|(_, pack)| pack.has_departed) {
        let tablets = ask.questions.iter().map(|(tablet, _)| *tablet);
        mailboxes = or_replayed(&node, checkpoint_lsn, tablets.zip(mailboxes).collect()).await;
    }
    let Some((_, Pack { open_checkpoint, others, repack_before, .. })) = ask.questions.into_iter().next() else {
        return Ok(Vec::new());
    };
    let manifests = try_join_all(others.iter().map(|other| node.store.get_if_present(&other.manifest))).await?;
    let planning = node.host.cores.foreground(move || {
        // An earlier manifest only saves writing its spans again, so one that is lost or damaged is done without.
        let others =
            manifests.iter().zip(&others).filter_map(|(bytes, other)| Manifest::decode(bytes.as_ref()?, other).ok());
        plan(checkpoint_lsn, is_pin, mailboxes, &Vec::from_iter(others), repack_before)
    });
    let (answers, planned) = planning.await;
    write_planned(node, checkpoint_lsn, Publisher::Checkpoint { lsn: open_checkpoint }, answers, planned).await
}

/// Writes all of one tablet's image at `at`, and inherits nothing.
pub async fn write_whole(
    node: Arc<DeltaState>,
    mailbox: Arc<Mailbox>,
    at: Lsn,
    publisher: Publisher,
) -> Result<StoredTablet> {
    let (answers, planned) =
        node.host.cores.foreground(move || plan(at, false, vec![Ok(mailbox)], &[], Lsn::ZERO)).await;
    write_planned(node, at, publisher, answers, planned).await?.remove(0)
}

/// Adds the spans that it writes to the `answers`.
async fn write_planned(
    node: Arc<DeltaState>,
    checkpoint_lsn: Lsn,
    publisher: Publisher,
    mut answers: Vec<Result<StoredTablet>>,
    planned: VecDeque<Planned>,
) -> Result<Vec<Result<StoredTablet>>> {
    let attempt = node.host.random.next_u64();
    let packs = stream::try_unfold((node, 0, planned), move |(node, serial, mut planned)| async move {
        if planned.is_empty() {
            return Ok::<_, Error>(None);
        }
        let name = ObjectName::new(node.epoch, publisher, attempt, serial, "pack");
        let pack_bytes = node.settings.pack_bytes;
        let (pack, planned) =
            node.host.cores.foreground(move || (fill(checkpoint_lsn, &mut planned, pack_bytes), planned)).await;
        Ok(Some((upload(node.store.clone(), name, pack?).boxed(), (node, serial + 1, planned))))
    });
    let written: Vec<_> = packs.try_buffer_unordered(UPLOADS_AT_ONCE).try_concat().boxed().await?;
    for (planned, span) in written {
        if let Ok(stored) = &mut answers[planned.answer] {
            let spans = &mut stored.spans[planned.stream_index];
            spans.insert(spans.partition_point(|other| other.items.start < span.items.start), span);
        }
    }
    Ok(answers)
}

/// Replays each of these departed tablets whose last state the node does not hold.
async fn or_replayed(
    node: &DeltaState,
    checkpoint_lsn: Lsn,
    mailboxes: Vec<(TabletId, Result<Arc<Mailbox>>)>,
) -> Vec<Result<Arc<Mailbox>>> {
    let with_image =
        move |mailbox: Arc<Mailbox>| mailbox.read(|it| it.header(checkpoint_lsn).map(drop)).map(|()| mailbox);
    let check = move || Vec::from_iter(mailboxes.into_iter().map(|(id, mailbox)| (id, mailbox.and_then(with_image))));
    let held = node.host.cores.foreground(check).await;
    let lacking = held.iter().filter(|(_, mailbox)| mailbox.is_err()).map(|(id, _)| *id).collect();
    let replayed = node.departures.recover(lacking).await;
    let instead = |id, error| replayed.as_ref().map_err(Error::clone)?.get(&id).cloned().unwrap_or(Err(error));
    held.into_iter().map(|(id, mailbox)| mailbox.or_else(|error| instead(id, error))).collect()
}

/// First tries again to rebuild the tablets that are set aside, so that none is carried for damage that has been mended.
async fn reach_mended(node: &DeltaState, at: Lsn, tablets: Vec<TabletId>) -> Result<Vec<Result<Arc<Mailbox>>>> {
    let damaged = node.served.borrow().damaged.clone();
    damage::try_again(node, &tablets).await;
    let mailboxes = node.reach(at, tablets.clone()).await?.into_iter().zip(tablets);
    // One that fails late in its replay is not yet set aside again, and every request would find it so.
    Ok(mailboxes.map(|(mailbox, id)| mailbox.map_err(|error| damaged.get(&id).cloned().unwrap_or(error))).collect())
}

fn plan(
    checkpoint_lsn: Lsn,
    is_pin: bool,
    mailboxes: Vec<Result<Arc<Mailbox>>>,
    others: &[Manifest],
    repack_before: Lsn,
) -> (Vec<Result<StoredTablet>>, VecDeque<Planned>) {
    let others = Vec::from_iter(others.iter().map(|other| BTreeMap::from_iter(other.streams())));
    // A pin ends too soon for it to be worth copying spans out of mostly dead packs.
    let tidied = others.iter().filter(|_| !is_pin);
    let tidied = tidied.flat_map(BTreeMap::values).copied().flatten();
    let mut mostly_dead = spans::mostly_dead(tidied.clone());
    let is_old =
        |pack: &&ObjectName| matches!(pack.publisher(), Some(Publisher::Checkpoint { lsn }) if lsn < repack_before);
    mostly_dead.extend(BTreeSet::from_iter(tidied.map(|span| &span.extent.object)).into_iter().filter(is_old).cloned());
    let mut planned = Vec::new();
    let answers = Vec::from_iter(mailboxes.into_iter().enumerate().map(|(answer, mailbox)| {
        let mailbox = mailbox?;
        let header = mailbox.read(|tablet| {
            if is_pin { tablet.header_for_reading(checkpoint_lsn) } else { tablet.header(checkpoint_lsn).cloned() }
        })?;
        let plans = header.streams.iter().map(|(stream, needed)| {
            let old = others.iter().filter_map(|other| Some(spans::usable(needed, other.get(stream)?)));
            let longest = old.max_by_key(|old| old.last().map(|span| span.items.end));
            spans::plan(needed, longest.unwrap_or_default(), &mostly_dead)
        });
        let (kept, new): (Vec<_>, Vec<_>) = plans.unzip();
        let busy = new.iter().flatten().map(|items| items.end - items.start).sum::<u64>() >= BUSY_ITEMS;
        for (stream_index, ((stream, _), new)) in header.streams.iter().zip(new).enumerate() {
            let plan = |items| Planned { answer, stream_index, mailbox: mailbox.clone(), stream: *stream, items, busy };
            planned.extend(new.into_iter().map(plan));
        }
        Ok(StoredTablet { header, spans: kept, log: None })
    }));
    planned.sort_by_key(|planned| planned.busy);
    (answers, planned.into())
}

struct Filled {
    bytes: Vec<u8>,
    spans: Vec<(Planned, Range<u64>)>,
}

/// Takes one pack's worth off the front.
fn fill(checkpoint_lsn: Lsn, planned: &mut VecDeque<Planned>, pack_bytes: u64) -> Result<Filled> {
    let busy = planned[0].busy;
    let mut encoded = Vec::new();
    let mut spans = Vec::new();
    let mut end = 0;
    while let Some(next) = planned.pop_front_if(|next| next.busy == busy && end <= pack_bytes) {
        let excerpt = next.mailbox.read(|tablet| tablet.excerpt(checkpoint_lsn, next.stream, next.items.clone()))?;
        let items = next.mailbox.check_disk(excerpt.load())?;
        let bytes = pack::encode(&(next.stream, next.items.clone(), items))?;
        let start = end;
        end += bytes.len() as u64;
        encoded.push(bytes);
        spans.push((next, start..end));
    }
    // The spans are joined only now, because a buffer that grew by doubling could take twice the pack's size.
    Ok(Filled { bytes: encoded.concat(), spans })
}

async fn upload(store: Store, name: ObjectName, pack: Filled) -> Result<Vec<(Planned, PackSpan)>> {
    let pack_bytes = pack.bytes.len() as u64;
    store.put(&name, pack.bytes.into()).await?;
    metrics::counter!("silt_delta_packs_total").increment(1);
    metrics::counter!("silt_delta_pack_bytes_total").increment(pack_bytes);
    let spans = pack.spans.into_iter().map(|(planned, bytes)| {
        let span =
            PackSpan { items: planned.items.clone(), extent: Extent { object: name.clone(), bytes }, pack_bytes };
        (planned, span)
    });
    Ok(spans.collect())
}
