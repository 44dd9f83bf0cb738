//! Keeping the log's tail while a checkpoint is being read.
//!
//! Truncation waits for a rebuild only while that is fast enough and the log has room. Any other that takes longer than
//! the time between two checkpoints would find its tail gone, start again, and never finish. The tail is therefore
//! copied to local disk from the first moment.

use std::sync::Arc;

use silt_core::envelope::Format;
use silt_core::{Error, Lsn, Result};
use silt_log::{Feed, Record};
use tokio::sync::mpsc;

use super::dispatcher::{Dispatcher, DispatcherScope};
use super::progress::Second;
use super::spill::SpillFile;
use super::{DeltaState, LogFeed, Purpose};

pub(crate) const FORMAT: Format = Format { name: "the log's tail", magic: *b"STAL" };
/// Each is at most a few megabytes.
const MAX_FEEDS: usize = 2048;

/// A dispatcher that has been rebuilt from the last checkpoint, and has caught up with what came meanwhile.
pub async fn rebuild(node: &Arc<DeltaState>, log: &impl LogFeed, scope: DispatcherScope) -> Result<Dispatcher> {
    let checkpoint = log.catalog().checkpoint.clone();
    let checkpoint_lsn = checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn);
    let is_first = matches!(scope, DispatcherScope::Placed);
    let note_read = |through| match is_first {
        true => node.read_progress.set_first(through),
        false => node.read_progress.set_second(Some(Second::Rebuilding(through))),
    };
    note_read(checkpoint_lsn);
    let (keep, mut kept) = mpsc::channel::<SpillFile>(MAX_FEEDS);
    let replay = async {
        let mut dispatcher = Dispatcher::start(node, scope, Purpose::Following, checkpoint.as_ref()).await?;
        while let Ok(file) = kept.try_recv() {
            let (records, through) = node.host.cores.foreground(move || FORMAT.decode(&file.read_all()?)).await?;
            dispatcher.advance(records, through).await;
            if is_first {
                node.served.send_modify(|served| served.horizon = dispatcher.horizon());
            }
        }
        Ok(dispatcher)
    };
    tokio::select! {
        biased;
        dispatcher = replay => dispatcher,
        Err(error) = copy(node, log, checkpoint_lsn, keep, note_read) => Err(error),
    }
}

/// Copies the log to local files. If the disk fails, it stops without an error, because the log may still have the tail
/// when the dispatcher needs it.
async fn copy(
    node: &DeltaState,
    log: &impl LogFeed,
    mut after: Lsn,
    keep: mpsc::Sender<SpillFile>,
    note_read: impl Fn(Lsn),
) -> Result<()> {
    while let Ok(room) = keep.reserve().await {
        let (records, through, committed): (Vec<Record>, _, _) = match node.read_log(log, after).await {
            Ok(Feed::Records { records, through, committed }) => (records, through, committed),
            Ok(Feed::Truncated) => return Err(truncated(after)),
            Err(_) => (Vec::new(), after, after),
        };
        if through > after {
            let scratch = node.scratch.clone();
            let written = node.host.cores.foreground(move || scratch.write(&FORMAT.encode(&(records, through))));
            let Ok(file) = written.await else { break };
            room.send(file);
            after = through;
            note_read(through);
        }
        if after >= committed {
            node.pause().await;
        }
    }
    Ok(())
}

pub fn truncated(after: Lsn) -> Error {
    Error::retry(format!("the log no longer has what follows LSN {after}"))
}
