//! This node's copy of the log and its vote: openraft's storage.
//!
//! ```text
//! purged │ on disk only │ on disk, and in memory │ in memory, waiting for the next sync
//! ```
//!
//! Appending only queues an entry. One task writes whatever has gathered and syncs once, so the busier the log, the
//! more entries share a sync. After any failed write the node stops, because a sync that has failed once may later
//! report a false success. For the same reason, the next start writes the last file again.

mod erasure;
mod segment_file;
mod segments;
mod spares;
#[cfg(test)]
mod tests;
mod watermark;

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use silt_core::envelope::Format;
use silt_core::{Error, Result};
use silt_host::{Host, watch};
use tokio::sync::Notify;

#[cfg(test)]
pub(super) use self::segments::ENTRY;
use self::segments::{EntryLocation, Segments};
use self::spares::Spares;
use self::watermark::Watermark;
#[cfg(test)]
pub(super) use self::watermark::{StoredMark, WATERMARK, WATERMARK_FILE};
use super::raft::{LogId, RaftEntry, Types, Vote, genesis};
use crate::LogSettings;

pub(super) const VOTE: Format = Format { name: "the vote", magic: *b"SVOT" };
pub(super) const VOTE_FILE: &str = "vote";
/// What an entry costs in memory beyond its proposal.
const ENTRY_BYTES: u64 = 128;
const WATERMARK_SYNC_PAUSE: Duration = Duration::from_secs(1);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Wal(Arc<WalShared>);

struct WalShared {
    host: Host,
    settings: LogSettings,
    state: Mutex<WalState>,
    /// Held for each write, so that they reach the disk in order. `None` after one has failed.
    segments: tokio::sync::Mutex<Option<Segments>>,
    appended: Notify,
    extended: Notify,
    spares: Arc<Spares>,
    watermark: Arc<Watermark>,
    synced: watch::Sender<LogId>,
}

struct WalState {
    vote: Option<Vote>,
    purged: LogId,
    /// One for each entry after `purged`.
    ids: VecDeque<LogId>,
    /// Where the synced entries lie on disk. They are a prefix of `ids`.
    places: VecDeque<EntryLocation>,
    /// The entries that are in memory. They are a suffix of `ids`, which includes every entry that is not synced.
    tail: VecDeque<RaftEntry>,
    tail_bytes: u64,
    awaiting_sync: Vec<IOFlushed<Types>>,
}

pub(super) fn size_bytes(entry: &RaftEntry) -> u64 {
    ENTRY_BYTES + if let EntryPayload::Normal(stamped) = &entry.payload { stamped.proposal.size_bytes() } else { 0 }
}

fn disk_failed() -> Error {
    Error::internal("the log's disk has failed")
}

impl WalState {
    fn last(&self) -> LogId {
        self.ids.back().copied().unwrap_or(self.purged)
    }

    /// The positions in `ids` of those of these indexes that are here.
    fn positions(&self, indexes: impl RangeBounds<u64>) -> Range<usize> {
        let position = |index: u64| (index.saturating_sub(self.purged.index + 1) as usize).min(self.ids.len());
        let start = match indexes.start_bound() {
            Bound::Included(&index) => position(index),
            Bound::Excluded(&index) => position(index + 1),
            Bound::Unbounded => 0,
        };
        let end = match indexes.end_bound() {
            Bound::Included(&index) => position(index + 1),
            Bound::Excluded(&index) => position(index),
            Bound::Unbounded => self.ids.len(),
        };
        start..end.max(start)
    }

    fn tail_start(&self) -> usize {
        self.ids.len() - self.tail.len()
    }

    fn evict_while(&mut self, condition: impl Fn(&Self) -> bool) {
        while condition(self)
            && let Some(entry) = self.tail.pop_front()
        {
            self.tail_bytes -= size_bytes(&entry);
        }
    }
}

impl Wal {
    /// `snapshot` is `None` if nothing shows that the files on this disk are this cluster's.
    pub async fn open(host: &Host, settings: &LogSettings, snapshot: impl Into<Option<LogId>>) -> Result<Self> {
        let snapshot = snapshot.into();
        let spares = Arc::<Spares>::default();
        let watermark = Arc::<Watermark>::default();
        let its_watermark = watermark.clone();
        let its_host = host.clone();
        let its_spares = spares.clone();
        let segment_bytes = settings.segment_bytes;
        let open = move || {
            // A damaged vote is a forgotten one, which recovery makes good.
            let vote = VOTE.decode_unless_damaged(&its_host.disk.read(VOTE_FILE)?.unwrap_or_default())?;
            Ok::<_, Error>((vote, Segments::open(its_host, its_spares, &its_watermark, segment_bytes, snapshot)?))
        };
        let (vote, (segments, found)) = host.cores.foreground(open).await?;
        let (ids, places) = found.into_iter().unzip();
        let (tail, awaiting_sync) = Default::default();
        let purged = snapshot.unwrap_or_else(genesis);
        let state = WalState { vote, purged, ids, places, tail, tail_bytes: 0, awaiting_sync };
        Ok(Self(Arc::new(WalShared {
            host: host.clone(),
            settings: settings.clone(),
            synced: watch::Sender::new(state.last()),
            state: Mutex::new(state),
            segments: tokio::sync::Mutex::new(Some(segments)),
            appended: Notify::new(),
            extended: Notify::new(),
            spares,
            watermark,
        })))
    }

    /// The highest term that this node has seen, and its last entry, whether or not they are synced.
    pub fn standing(&self) -> (u64, LogId) {
        let state = self.0.state.lock();
        let voted = state.vote.map_or(0, |vote| vote.leader_id.term);
        (voted.max(state.last().leader_id.term), state.last())
    }

    /// Waits until the log reaches this entry, synced or not.
    pub async fn until_appended(&self, entry: Option<LogId>) {
        loop {
            let extended = self.0.extended.notified();
            if Some(self.0.state.lock().last()) >= entry {
                return;
            }
            extended.await;
        }
    }

    /// The last entry that this disk may have synced and then lost, until [`Self::limit_loss`] rules that out.
    pub fn lost(&self) -> Option<LogId> {
        *self.0.watermark.lost.lock()
    }

    /// Stores that nothing which this disk has lost after `through` is to be waited for.
    pub async fn limit_loss(&self, through: LogId) -> Result<()> {
        let mut slot = self.0.segments.lock().await;
        let segments = slot.take().ok_or_else(disk_failed)?;
        let (disk, watermark, synced) = (self.0.host.disk.clone(), self.0.watermark.clone(), *self.0.synced.borrow());
        let lost = self.lost().map(|lost| lost.min(through)).filter(|&lost| lost > synced);
        *watermark.lost.lock() = lost;
        self.0.host.cores.foreground(move || watermark.reset(&*disk, synced)).await?;
        *slot = Some(segments);
        Ok(())
    }

    /// The last synced entry.
    pub fn synced(&self) -> watch::Receiver<LogId> {
        self.0.synced.subscribe()
    }

    pub async fn keep_syncing(self) -> Result<()> {
        loop {
            self.0.appended.notified().await;
            self.flush(&mut *self.0.segments.lock().await).await?;
        }
    }

    pub async fn keep_watermark(self) -> Result<()> {
        let mut synced = self.synced();
        while synced.changed().await.is_ok() {
            tokio::time::sleep(WATERMARK_SYNC_PAUSE).await;
            synced.mark_unchanged();
            let watermark = self.0.watermark.clone();
            self.0.host.cores.foreground(move || watermark.sync()).await?;
        }
        Ok(())
    }

    pub async fn keep_spares(self) -> Result<()> {
        self.0.spares.recycle(&self.0.host).await
    }

    /// The first of these entries that come to about `max_bytes`, and at least one. None if the first is not here.
    pub async fn read(&self, indexes: Range<u64>, max_bytes: u64) -> Result<Vec<RaftEntry>> {
        let mut taken_bytes = 0;
        let mut fits = |size_bytes: u64| {
            taken_bytes += size_bytes;
            taken_bytes - size_bytes < max_bytes
        };
        let places: Vec<_> = {
            let state = self.0.state.lock();
            let (Range { start, end }, tail_start) = (state.positions(indexes.clone()), state.tail_start());
            if indexes.start <= state.purged.index {
                return Ok(Vec::new());
            } else if start >= tail_start {
                let entries = state.tail.range(start - tail_start..end - tail_start);
                return Ok(entries.take_while(|entry| fits(size_bytes(entry))).cloned().collect());
            }
            let places = state.places.range(start..end.min(tail_start));
            places.take_while(|place| fits(place.size_bytes.into())).cloned().collect()
        };
        self.0.host.cores.foreground(move || segments::read(&places)).await
    }

    /// As [`Self::read`], for a range that may be truncated meanwhile. That is not damage.
    async fn read_uncommitted(&self, indexes: Range<u64>, max_bytes: u64) -> io::Result<Vec<RaftEntry>> {
        if let Ok(entries) = self.read(indexes.clone(), max_bytes).await {
            return Ok(entries);
        }
        let _no_writes = self.0.segments.lock().await;
        self.read(indexes, max_bytes).await.map_err(io::Error::other)
    }

    async fn write<T: Send + 'static>(
        &self,
        slot: &mut Option<Segments>,
        work: impl FnOnce(&mut Segments) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut segments = slot.take().ok_or_else(disk_failed)?;
        let work = move || (segments.clear_leftovers().and_then(|()| work(&mut segments)), segments);
        let (result, segments) = self.0.host.cores.foreground(work).await;
        *slot = result.is_ok().then_some(segments);
        result.map_err(|error| error.context("cannot write the log"))
    }

    async fn flush(&self, segments: &mut Option<Segments>) -> Result<()> {
        segments.as_ref().ok_or_else(disk_failed)?;
        let (entries, awaiting): (Vec<_>, _) = {
            let mut state = self.0.state.lock();
            let unwritten = state.tail.range(state.places.len() - state.tail_start()..).cloned().collect();
            (unwritten, std::mem::take(&mut state.awaiting_sync))
        };
        if let Some(last) = entries.last().map(|entry| entry.log_id) {
            let began = tokio::time::Instant::now();
            let watermark = self.0.watermark.clone();
            let append = move |segments: &mut Segments| {
                let places = segments.append(&entries)?;
                watermark.set(last)?;
                Ok(places)
            };
            let places = self.write(segments, append).await?;
            metrics::histogram!("silt_log_sync_seconds").record(began.elapsed());
            metrics::counter!("silt_log_written_bytes_total")
                .increment(places.iter().map(|it| u64::from(it.size_bytes)).sum());
            let mut state = self.0.state.lock();
            state.places.extend(places);
            assert!(state.places.len() <= state.ids.len(), "no entry is truncated while it is being written");
            state.evict_while(|it| it.tail_bytes > self.0.settings.tail_bytes && it.tail_start() < it.places.len());
            self.0.synced.send_replace(last);
        }
        awaiting.into_iter().for_each(|callback| callback.io_completed(Ok(())));
        Ok(())
    }

    /// The files, once all that was appended is in them.
    async fn settled(&self) -> io::Result<tokio::sync::MutexGuard<'_, Option<Segments>>> {
        let mut segments = self.0.segments.lock().await;
        self.flush(&mut segments).await.map_err(io::Error::other)?;
        Ok(segments)
    }
}

impl RaftLogReader<Types> for Wal {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let Range { mut start, end } = {
            let state = self.0.state.lock();
            let positions = state.positions(range);
            let first = state.purged.index + 1;
            first + positions.start as u64..first + positions.end as u64
        };
        let mut entries = Vec::new();
        loop {
            let more = self.read_uncommitted(start..end, u64::MAX).await?;
            if more.is_empty() {
                return Ok(entries);
            }
            start += more.len() as u64;
            entries.extend(more);
        }
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<RaftEntry>> {
        self.read_uncommitted(start..end, self.0.settings.message_bytes).await
    }

    /// Only their ids. openraft gathers all that it is about to apply in memory, which after a restart is the whole
    /// log. So the [`Applier`](super::applier::Applier) reads the proposals for itself, a few at a time.
    async fn entries_stream<R>(&mut self, range: R) -> impl Stream<Item = io::Result<RaftEntry>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let state = self.0.state.lock();
        let id_only = |&log_id| Ok(RaftEntry { log_id, payload: EntryPayload::Blank });
        stream::iter(state.ids.range(state.positions(range)).map(id_only).collect::<Vec<_>>())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.state.lock().vote)
    }
}

impl RaftLogStorage<Types> for Wal {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.0.state.lock();
        Ok(LogState { last_purged_log_id: Some(state.purged), last_log_id: Some(state.last()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.state.lock().vote = Some(*vote);
        let disk = self.0.host.disk.clone();
        let bytes = VOTE.encode(vote);
        let mut segments = self.settled().await?;
        self.write(&mut segments, move |_| Ok(disk.replace(VOTE_FILE, &bytes)?)).await.map_err(io::Error::other)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let mut state = self.0.state.lock();
        for entry in entries {
            assert_eq!(entry.log_id.index, state.last().index + 1, "the log has no holes");
            state.ids.push_back(entry.log_id);
            state.tail_bytes += size_bytes(&entry);
            state.tail.push_back(entry);
        }
        state.awaiting_sync.push(callback);
        self.0.appended.notify_one();
        self.0.extended.notify_waiters();
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let mut segments = self.settled().await?;
        let (last, place) = {
            let state = &mut *self.0.state.lock();
            let kept = state.positions(..=last.map_or(0, |last| last.index)).end;
            let Some(place) = state.places.get(kept).cloned() else { return Ok(()) };
            let removed = state.tail.drain(kept.saturating_sub(state.tail_start())..);
            state.tail_bytes -= removed.map(|entry| size_bytes(&entry)).sum::<u64>();
            state.ids.truncate(kept);
            state.places.truncate(kept);
            self.0.synced.send_replace(state.last());
            (state.last(), place)
        };
        let watermark = self.0.watermark.clone();
        let truncate = move |segments: &mut Segments| {
            watermark.set(last)?;
            watermark.sync()?;
            segments.truncate(last.index + 1, &place)
        };
        self.write(&mut segments, truncate).await.map_err(io::Error::other)
    }

    /// openraft calls this only once the snapshot that covers them is on disk.
    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let mut segments = self.settled().await?;
        let overtaken = {
            let state = &mut *self.0.state.lock();
            let count = state.positions(..=through.index).end;
            let overtaken = through.index > state.last().index;
            state.evict_while(|state| state.tail_start() < count);
            state.ids.drain(..count);
            state.places.drain(..count);
            state.purged = state.purged.max(through);
            segments.iter_mut().for_each(|files| files.release_through(through.index));
            overtaken
        };
        if overtaken {
            let watermark = self.0.watermark.clone();
            let clear = move |segments: &mut Segments| segments.clear().and_then(|()| watermark.set(through));
            self.write(&mut segments, clear).await.map_err(io::Error::other)?;
            self.0.synced.send_replace(through);
        }
        Ok(())
    }
}
