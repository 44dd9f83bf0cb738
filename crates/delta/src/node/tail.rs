//! Keeping the log's tail while a checkpoint is being read.
//!
//! A rebuild may take far longer than the log can be kept. So the entries after its checkpoint are copied to local disk
//! from the first moment, and later checkpoints wait only for that copy.
//!
//! A node that rebuilds some tablets while it serves others is already reading the new entries. Reading them twice would
//! halve its link, and it might never draw level. So it fetches only the old entries again, and the first dispatcher
//! hands it the new ones through a [`Relay`]:
//!
//! ```text
//! checkpoint LSN ──── fetched from the log ────▶ the rebuild began ──── relayed ────▶ now
//! ```
//!
//! What has been copied counts as read, so it slows no writer. The copy therefore ends if its replay is not gaining on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use silt_core::catalog::Checkpoint;
use silt_core::envelope::Format;
use silt_core::{Error, Lsn, Result};
use silt_log::{Feed, Record};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::dispatcher::{Dispatcher, DispatcherScope};
use super::progress::{FeedScope, change_bytes};
use super::spill::SpillFile;
use super::{DeltaState, LogFeed, Purpose};
use crate::settings::UPKEEP_INTERVAL;

pub(crate) const FORMAT: Format = Format { name: "the log's tail", magic: *b"STAL" };
/// The most files in a copy of the tail. Each is at most a few megabytes.
const MAX_FILES: usize = 2048;
/// Relayed pages are gathered into one file until it has this many bytes, or for this long.
const RELAYED_FILE_BYTES: u64 = 4 << 20;
const RELAYED_FILE_INTERVAL: Duration = Duration::from_millis(500);
const RELAYED_PAGES_IN_MEMORY: usize = 4;
/// The speed of a replay is judged at least this often.
const MAX_FILES_IN_ROUND: usize = 16;

/// Consecutive records, and the LSN that they reach.
type TailPage = (Vec<Record>, Lsn);

/// Hands what the first dispatcher reads to the rebuild that is under way, if there is one.
pub struct Relay {
    passing: Mutex<(Lsn, Option<mpsc::Sender<TailPage>>)>,
    /// The rebuild could not keep up with the relayed pages, and has yet to end.
    pub has_outrun: AtomicBool,
}

impl Relay {
    pub fn after(lsn: Lsn) -> Self {
        Self { passing: Mutex::new((lsn, None)), has_outrun: AtomicBool::new(false) }
    }

    /// The rebuild must be polled meanwhile, because this waits while it is writing earlier pages.
    pub async fn pass_on(&self, records: &[Record], through: Lsn) {
        let listener = {
            let (passed_through, listener) = &mut *self.passing.lock();
            *passed_through = through.max(*passed_through);
            listener.take_if(|listener| listener.is_closed());
            listener.clone()
        };
        if let Some(listener) = listener {
            listener.send((records.to_vec(), through)).await.ok();
        }
    }

    /// Returns an LSN, and the pages that follow it.
    fn listen(&self) -> (Lsn, mpsc::Receiver<TailPage>) {
        let (sender, pages) = mpsc::channel(RELAYED_PAGES_IN_MEMORY);
        let (passed_through, listener) = &mut *self.passing.lock();
        *listener = Some(sender);
        (*passed_through, pages)
    }
}

/// Rebuilds every tablet that is placed on the node from the last checkpoint, and replays what came meanwhile.
pub async fn rebuild_all(node: &Arc<DeltaState>, log: &impl LogFeed) -> Result<Dispatcher> {
    let (checkpoint, checkpoint_lsn) = last_checkpoint(log);
    node.read_progress.restart_first(checkpoint_lsn);
    let (keep, mut kept) = mpsc::channel(MAX_FILES);
    let rebuild = async {
        let scope = DispatcherScope::Placed;
        let starting = Dispatcher::start(node, log, scope, Purpose::Following, checkpoint.as_ref());
        let mut dispatcher = making_room(node, [&mut kept], starting).await?;
        replay_while_gaining(node, &mut dispatcher, &mut kept, |dispatcher, _| {
            node.served.send_modify(|served| served.horizon = dispatcher.horizon());
        })
        .await?;
        Ok(dispatcher)
    };
    let note_read = |through| node.read_progress.advance_first(through);
    tokio::select! {
        biased;
        dispatcher = rebuild => dispatcher,
        Err(error) = copy_log(node, log, FeedScope::Placed, checkpoint_lsn, Lsn(u64::MAX), keep, note_read) => Err(error),
    }
}

/// The same for some tablets, while the first dispatcher goes on serving the others. A retry of tablets that are
/// [set aside](super::damage) ends early if all are still damaged, since the log may by now be long.
pub async fn rebuild_some(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    scope: DispatcherScope,
    relay: &Relay,
    is_retry: bool,
) -> Result<Dispatcher> {
    let (checkpoint, checkpoint_lsn) = last_checkpoint(log);
    node.read_progress.start_second(checkpoint_lsn);
    let (began_at, pages) = relay.listen();
    let (keep_old, mut old) = mpsc::channel(MAX_FILES);
    let (keep_new, mut new) = mpsc::channel(MAX_FILES);
    let rebuild = async {
        let starting = Dispatcher::start(node, log, scope, Purpose::Following, checkpoint.as_ref());
        let mut dispatcher = making_room(node, [&mut old, &mut new], starting).await?;
        let damage: Option<Vec<_>> = dispatcher.mailboxes.values().map(|mailbox| mailbox.damage_in_store()).collect();
        if let Some(error) = damage.and_then(|mut errors| errors.pop()).filter(|_| is_retry) {
            return Err(error);
        }
        while has_room(node).await
            && let Some(file) = old.recv().await
        {
            replay(node, &mut dispatcher, file).await?;
        }
        // If the disk failed, there is a gap before the relayed pages.
        if dispatcher.through >= began_at {
            let note = |_: &Dispatcher, has_copy_ended| relay.has_outrun.store(has_copy_ended, Ordering::Relaxed);
            replay_while_gaining(node, &mut dispatcher, &mut new, note).await?;
        }
        Ok(dispatcher)
    };
    // The relayed pages count as read only once there is no gap before them.
    let copied = Mutex::new((checkpoint_lsn, began_at));
    let note_read = |change: &dyn Fn(&mut (Lsn, Lsn))| {
        let mut copied = copied.lock();
        change(&mut copied);
        let (old_through, new_through) = *copied;
        node.read_progress.advance_second(if old_through < began_at { old_through } else { new_through });
    };
    let copy_old = copy_log(node, log, FeedScope::Whole, checkpoint_lsn, began_at, keep_old, |lsn| {
        note_read(&|copied| copied.0 = lsn)
    });
    let copy_new = copy_relayed(node, pages, keep_new, |lsn| note_read(&|copied| copied.1 = lsn));
    tokio::select! {
        biased;
        dispatcher = rebuild => dispatcher,
        Err(error) = try_join(copy_old, copy_new.map(Ok)) => Err(error),
    }
}

/// Runs a restore. If that runs out of room, the copies of the tail give it theirs, and the entries are read from the log again.
async fn making_room<T, const N: usize>(
    node: &DeltaState,
    copies: [&mut mpsc::Receiver<SpillFile>; N],
    restore: impl Future<Output = T>,
) -> T {
    let give_way = async {
        while !node.is_out_of_memory() {
            sleep(UPKEEP_INTERVAL).await;
        }
        for files in copies {
            // The channel is replaced, and not only emptied, so that no later file can follow the gap.
            let discarded = std::mem::replace(files, mpsc::channel(1).1);
            node.host.cores.foreground(move || drop(discarded)).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        restored = restore => restored,
        never = give_way => never,
    }
}

/// Waits for chunks to spill. If the disk refuses them, the rest of the copy is better given up, which makes room.
async fn has_room(node: &DeltaState) -> bool {
    while node.lacks_room() && !node.is_out_of_memory() {
        sleep(UPKEEP_INTERVAL).await;
    }
    !node.is_out_of_memory()
}

fn last_checkpoint(log: &impl LogFeed) -> (Option<Checkpoint>, Lsn) {
    let checkpoint = log.catalog().checkpoint.clone();
    let lsn = checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn);
    (checkpoint, lsn)
}

/// Replays a copy that is still growing, in rounds. It ends the copy if more than three files have come for every four
/// that a round has replayed. The node's lag then shows, and writers are slowed to the speed of the replay.
///
/// `after_file` is told whether the copy has ended.
async fn replay_while_gaining(
    node: &DeltaState,
    dispatcher: &mut Dispatcher,
    files: &mut mpsc::Receiver<SpillFile>,
    after_file: impl Fn(&Dispatcher, bool),
) -> Result<()> {
    let (mut most_files, mut left_in_round) = (usize::MAX, 0);
    while has_room(node).await && !files.is_empty() {
        if left_in_round == 0 {
            let backlog = files.len();
            if backlog > most_files {
                files.close();
            }
            left_in_round = backlog.min(MAX_FILES_IN_ROUND);
            most_files = backlog - left_in_round.div_ceil(4);
        }
        let Ok(file) = files.try_recv() else { break };
        left_in_round -= 1;
        let size_bytes = replay(node, dispatcher, file).await?;
        if files.is_closed() {
            node.read_progress.count_received(size_bytes);
        }
        after_file(dispatcher, files.is_closed());
    }
    Ok(())
}

/// Dispatches the records of one file, except those that the dispatcher has had already, and returns their size.
async fn replay(node: &DeltaState, dispatcher: &mut Dispatcher, file: SpillFile) -> Result<u64> {
    let (mut records, through): TailPage = node.host.cores.foreground(move || FORMAT.decode(&file.read_all()?)).await?;
    records.retain(|record| record.lsn > dispatcher.through);
    let size_bytes = change_bytes(&records);
    dispatcher.advance(records, through).await;
    Ok(size_bytes)
}

/// Copies the log to local files, at least as far as `until`. If the disk fails, it stops without an error, because the
/// log is kept for the dispatcher too.
async fn copy_log(
    node: &DeltaState,
    log: &impl LogFeed,
    scope: FeedScope,
    mut after: Lsn,
    until: Lsn,
    keep: mpsc::Sender<SpillFile>,
    note_read: impl Fn(Lsn),
) -> Result<()> {
    while after < until
        && let Ok(room) = keep.reserve().await
    {
        let (records, through, committed) = match node.read_log(log, after, scope).await {
            Ok(Feed::Records { records, through, committed }) => (records, through, committed),
            Ok(Feed::Truncated) => return Err(truncated(after)),
            Err(_) => (Vec::new(), after, after),
        };
        if through > after {
            let Ok(file) = write_page(node, (records, through)).await else { break };
            room.send(file);
            after = through;
            note_read(through);
        }
        if after >= committed && after < until {
            node.pause().await;
        }
    }
    Ok(())
}

/// Copies relayed pages to local files. It stops if they are too many or the disk fails, because the first dispatcher
/// must not be kept waiting. The rebuild then fetches the rest from the log.
async fn copy_relayed(
    node: &DeltaState,
    mut pages: mpsc::Receiver<TailPage>,
    keep: mpsc::Sender<SpillFile>,
    note_read: impl Fn(Lsn),
) {
    while let Ok(room) = keep.try_reserve()
        && let Some((mut records, mut through)) = pages.recv().await
    {
        let (deadline, mut size_bytes) = (Instant::now() + RELAYED_FILE_INTERVAL, change_bytes(&records));
        while size_bytes < RELAYED_FILE_BYTES
            && let Ok(Some((more, later))) = timeout_at(deadline, pages.recv()).await
        {
            size_bytes += change_bytes(&more);
            records.extend(more);
            through = through.max(later);
        }
        let Ok(file) = write_page(node, (records, through)).await else { return };
        room.send(file);
        note_read(through);
    }
}

async fn write_page(node: &DeltaState, page: TailPage) -> Result<SpillFile> {
    let scratch = node.scratch.clone();
    node.host.cores.foreground(move || scratch.write(&FORMAT.encode(&page))).await
}

pub fn truncated(after: Lsn) -> Error {
    Error::retry(format!("the log no longer has what follows LSN {after}"))
}
