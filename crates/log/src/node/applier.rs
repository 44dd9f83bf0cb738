//! Applies committed Raft entries to the [`StateMachine`], and saves and restores it as Raft's snapshot.
//!
//! Raft's snapshot is always the state machine at the LSN of a finished checkpoint. A node that restarts from that
//! snapshot, or is sent it, decides every later entry again. So it can serve the feed from exactly the point at which
//! the checkpoint in the object store ends.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Edit};
use silt_core::envelope::Format;
use silt_core::error::SqlState;
use silt_core::{Error, Lsn, NodeName, Result};
use silt_host::lone_thread::{step_aside, step_aside_if};
use silt_host::{Host, watch};
use silt_store::Store;

use super::checkpointed::CheckpointedSequences;
use super::cluster::Cluster;
use super::damage::aside_name;
use super::feed_filter::{FeedFilter, UnpackedEntries};
use super::history::{History, Totals};
use super::key_history::KeyHistory;
use super::origin::{read_first_state, read_origin};
use super::raft::{LogId, RaftEntry, Types, genesis, log_id, snapshot_meta};
use super::wal::Wal;
use crate::messages::{Decided, FeedEntries, FeedPage, SeenEntry};
use crate::proposal::{Command, ProposalHeader, Reply};
use crate::snapshot::{CatalogDownload, LastWrites, News, SnapshotUpdate};
use crate::{LogSettings, Maintenance, Op, ReadSet, StateMachine};

pub(super) const IMAGE: Format = Format { name: "the state machine's snapshot", magic: *b"SLDG" };
pub(super) const IMAGE_FILE: &str = "snapshot";
const MAX_FEED_ENTRIES: usize = 4096;
/// The keys of so many bytes of writes are searched in about a millisecond.
const MAX_QUICK_SEARCH_BYTES: u64 = 4 << 20;
const MAX_TERMS: usize = 1024;

/// The state machine after one entry.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StateImage {
    pub last: LogId,
    pub state: StateMachine,
    /// For each of its sources in order, the sequence that a restore would have. Only a snapshot has them.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    checkpointed_sequences: Vec<u64>,
}

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Applier(Arc<ApplierState>);

struct ApplierState {
    host: Host,
    wal: Wal,
    voters: usize,
    settings: LogSettings,
    applied: Mutex<Applied>,
    unpacked: UnpackedEntries,
    last_applied: watch::Sender<LogId>,
    last_edit: watch::Sender<Lsn>,
    /// The last entry of the image on disk. Held while that is written or read.
    saved: tokio::sync::Mutex<LogId>,
}

pub(super) struct Applied {
    pub now: StateImage,
    pub history: History,
    pub keys: KeyHistory,
    /// The state at the latest checkpoint to have begun.
    pub at_checkpoint: StateImage,
    /// The state at the latest finished checkpoint, until it has been saved as Raft's snapshot.
    checkpointed: Option<StateImage>,
    /// The LSN and the catalog of the latest finished checkpoint.
    origin: (Lsn, Arc<Catalog>),
    /// The latest terms, by the first entry of each that was applied.
    terms: BTreeMap<Lsn, u64>,
    pub sequences: CheckpointedSequences,
}

impl StateImage {
    /// Loads the snapshot from disk, if there is a sound one.
    pub async fn load(host: &Host, cluster: &Cluster) -> Result<Option<Self>> {
        let disk = host.disk.clone();
        let load = move || IMAGE.decode_unless_damaged::<Self>(&disk.read(IMAGE_FILE)?.unwrap_or_default());
        let image = host.cores.foreground(load).await?;
        match image.as_ref().map(|image| image.state.catalog().epoch) {
            Some(epoch) if epoch != cluster.epoch => Err(Error::internal(format!(
                "this folder holds the log of another cluster, of epoch {epoch} and not {}: refusing to start. Bring \
                 back this node's own folder, or give it an empty one",
                cluster.epoch
            ))),
            _ => Ok(image),
        }
    }

    pub fn empty(cluster: &Cluster) -> Self {
        let state = StateMachine::with_limits(cluster.epoch, cluster.limits);
        Self { last: genesis(), state, checkpointed_sequences: Vec::new() }
    }

    /// The state before the cluster's first entry. That of a restored cluster is in the store.
    pub async fn first(store: &Store, cluster: &Cluster) -> Result<Self> {
        if cluster.restores == 0 {
            return Ok(Self::empty(cluster));
        }
        let origin = read_origin(store, cluster.restores).await?;
        if origin.catalog.epoch != cluster.epoch {
            return Err(Error::internal("the store belongs to another cluster than the log does. Check --store"));
        }
        let Some(first) = read_first_state(store, &origin).await? else {
            // The cluster has gone on since, so this node will be sent a later snapshot, as one with an empty disk always is.
            let catalog = Arc::new(Catalog { checkpoint: None, ..Catalog::clone(&origin.catalog) });
            let state =
                StateMachine::restored(crate::CheckpointState { lsn: Lsn::ZERO, catalog, ..origin }, cluster.limits);
            return Ok(Self { state, ..Self::empty(cluster) });
        };
        let state = StateMachine::restored(first, cluster.limits);
        let checkpointed_sequences = state.sequences().values().copied().collect();
        Ok(Self { last: log_id(0, state.lsn().0), state, checkpointed_sequences })
    }

    /// Saves it in place of a snapshot that is missing or damaged.
    pub async fn create(self, host: &Host) -> Result<Self> {
        let (disk, image) = (host.disk.clone(), self);
        let create = move || {
            if disk.open(IMAGE_FILE)?.is_some() {
                disk.rename(IMAGE_FILE, &aside_name(&*disk, IMAGE_FILE)?)?;
            }
            disk.replace(IMAGE_FILE, &IMAGE.encode(&image))?;
            Ok(image)
        };
        host.cores.foreground(create).await
    }
}

impl Applied {
    fn at(mut image: StateImage, settings: &LogSettings) -> Self {
        let sequences = CheckpointedSequences::load(&image.state, std::mem::take(&mut image.checkpointed_sequences));
        let origin = (image.state.lsn(), image.state.catalog().clone());
        let (history, terms) = (History::after(origin.0), BTreeMap::from([(origin.0, image.last.leader_id.term)]));
        let keys = KeyHistory::after(origin.0, settings);
        Self { history, keys, at_checkpoint: image.clone(), now: image, checkpointed: None, origin, terms, sequences }
    }

    pub fn position(&self) -> SeenEntry {
        SeenEntry { lsn: self.state().lsn(), term: self.now.last.leader_id.term, at: self.state().now() }
    }

    /// Whether `seen` cannot be a committed entry of the log that this node has applied.
    pub fn contradicts(&self, seen: SeenEntry) -> bool {
        if seen.lsn > self.state().lsn() {
            return seen.term < self.now.last.leader_id.term;
        }
        let term = self.terms.range(..=seen.lsn).next_back().map(|(_, term)| *term);
        term.is_some_and(|term| term != seen.term) || self.history.time_of(seen.lsn).is_some_and(|at| at != seen.at)
    }

    pub fn state(&self) -> &StateMachine {
        &self.now.state
    }

    /// The totals of the entries after the last finished checkpoint. Only another checkpoint can free them.
    pub fn untruncated(&self) -> Totals {
        self.history.totals_after(self.state().catalog().checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn))
    }

    /// Rebuilds the catalog at an earlier LSN. That scans every entry since the last checkpoint, so it should be called
    /// seldom.
    pub fn catalog_at(&self, at: Lsn) -> Result<Arc<Catalog>> {
        let (checkpoint_lsn, mut catalog) = self.origin.clone();
        if at > self.state().lsn() {
            return Err(Error::retry(format!("this node has not reached {at}")));
        } else if at < checkpoint_lsn {
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("a checkpoint has passed {at}")));
        }
        self.history
            .edits_between(checkpoint_lsn, at)
            .for_each(|(lsn, edit)| Arc::make_mut(&mut catalog).apply(lsn, edit));
        Ok(catalog)
    }

    pub fn news(&self, known: Lsn) -> News {
        match self.history.recent_edits_after(known) {
            Some(edits) => News::Update(self.update(known, edits)),
            None => News::TooMuch(self.state().lsn()),
        }
    }

    pub fn download(&self, known: Option<Lsn>) -> CatalogDownload {
        let state = self.state();
        match known.and_then(|known| Some(self.update(known, self.history.all_edits_after(known)?))) {
            Some(update) => CatalogDownload::Edits(update),
            None => {
                let last_writes = LastWrites::pack(state.written_since(Lsn::ZERO), state.lsn());
                CatalogDownload::Whole { lsn: state.lsn(), catalog: state.catalog().clone(), last_writes }
            }
        }
    }

    fn update(&self, known: Lsn, edits: Vec<(Lsn, Edit)>) -> SnapshotUpdate {
        let lsn = self.state().lsn();
        SnapshotUpdate { lsn, edits, last_writes: LastWrites::pack(self.state().written_since(known), lsn) }
    }

    /// Whether deciding it may cost more than its size, because it may edit the catalog or search far back among the recent writes.
    fn may_take_long(&self, command: &Command) -> bool {
        let is_old = |read: &ReadSet| self.history.totals_after(read.since).cost_bytes > MAX_QUICK_SEARCH_BYTES;
        let edits = |op: &Op<_>| matches!(op, Op::Ddl(_) | Op::Load(_));
        matches!(command, Command::Maintain(_))
            || command
                .commits()
                .iter()
                .any(|commit| commit.ops.iter().any(edits) || commit.read_sets.iter().any(is_old))
    }

    /// `header` is that of the entry's proposal, if it has one.
    fn apply(&mut self, entry: RaftEntry, header: Option<ProposalHeader>) -> Option<Reply> {
        let state = &mut self.now.state;
        assert_eq!(entry.log_id.index, state.lsn().next().0, "an LSN is a Raft index");
        if entry.log_id.leader_id != self.now.last.leader_id {
            self.terms.insert(Lsn(entry.log_id.index), entry.log_id.leader_id.term);
            if self.terms.len() > MAX_TERMS {
                self.terms.pop_first();
            }
        }
        self.now.last = entry.log_id;
        let (EntryPayload::Normal(stamped), Some(header)) = (entry.payload, header) else {
            state.skip();
            self.history.push(state.now(), Vec::new(), Totals::default());
            return None;
        };
        let open_checkpoint = state.catalog().open_checkpoint;
        let mut totals = Totals::of(&header.command, stamped.proposal.size_bytes());
        let writes = Vec::from_iter(header.command.batch_headers().map(|it| (it.table, it.hashes.len() as u64)));
        metrics::counter!("silt_log_changes_total").increment(writes.iter().map(|(_, changes)| changes).sum());
        let is_routine = matches!(&header.command, Command::Maintain(command) if command.is_routine());
        if let Command::Maintain(Maintenance::NoteMarked(checkpoint)) = header.command {
            self.sequences.note_marked(checkpoint);
        }
        state.set_steady_clock(stamped.tenure);
        state.set_clock(stamped.at);
        let (reply, decisions) = state.decide(header);
        let chunk_bytes = self.history.new_chunks.charge(state.catalog(), &decisions, &writes);
        totals.growth_bytes += chunk_bytes;
        totals.unspillable_bytes += chunk_bytes;
        self.history.push(state.now(), decisions, totals);
        self.keys.push(state.lsn(), state.last_written_keys());
        if !is_routine {
            self.history.last_change = state.lsn();
        }
        match state.catalog().open_checkpoint {
            same if same == open_checkpoint => {}
            // This entry began a checkpoint.
            Some(_) => {
                let checkpointed_sequences = self.sequences.save(state);
                self.at_checkpoint = StateImage { checkpointed_sequences, ..self.now.clone() };
            }
            // This entry finished the open checkpoint.
            None => {
                assert_eq!(
                    open_checkpoint,
                    Some(self.at_checkpoint.state.lsn()),
                    "the state was kept when the checkpoint began"
                );
                self.origin = (self.at_checkpoint.state.lsn(), self.at_checkpoint.state.catalog().clone());
                self.sequences.note_finished(&self.at_checkpoint.state);
                self.checkpointed = Some(self.at_checkpoint.clone());
            }
        }
        Some(reply)
    }
}

impl Applier {
    pub fn new(host: &Host, settings: &LogSettings, wal: Wal, voters: usize, image: StateImage) -> Self {
        Self(Arc::new(ApplierState {
            host: host.clone(),
            wal,
            voters,
            settings: settings.clone(),
            last_applied: watch::Sender::new(image.last),
            last_edit: watch::Sender::new(image.state.lsn()),
            saved: tokio::sync::Mutex::new(image.last),
            applied: Mutex::new(Applied::at(image, settings)),
            unpacked: UnpackedEntries::default(),
        }))
    }

    /// The caller must hold no other lock, since a long entry may be being applied.
    pub fn applied(&self) -> MutexGuard<'_, Applied> {
        self.0.applied.try_lock().unwrap_or_else(|| step_aside(|| self.0.applied.lock()))
    }

    pub fn last_applied(&self) -> watch::Receiver<LogId> {
        self.0.last_applied.subscribe()
    }

    pub fn last_edit(&self) -> watch::Receiver<Lsn> {
        self.0.last_edit.subscribe()
    }

    /// The next entries of the feed, or `None` if they are gone.
    pub async fn page(&self, after: Lsn, only_for: Option<NodeName>) -> Result<Option<FeedPage>> {
        let (verdicts, committed, filter) = {
            let Applied { history, now: StateImage { state, .. }, .. } = &*self.applied();
            let filter = |reader| FeedFilter {
                reader,
                catalog: state.catalog().clone(),
                last_moves: history.last_moves.clone(),
            };
            (
                history.verdicts_after(after, MAX_FEED_ENTRIES, self.0.settings.message_bytes),
                state.lsn(),
                only_for.map(filter),
            )
        };
        let Some(verdicts) = verdicts else { return Ok(None) };
        if verdicts.is_empty() {
            return Ok(Some(FeedPage { entries: FeedEntries::Whole(Vec::new()), through: after, committed }));
        }
        let entries = self.0.wal.read(after.0 + 1..after.0 + 1 + verdicts.len() as u64, u64::MAX).await?;
        let Some(through) = entries.last().map(|entry| Lsn(entry.log_id.index)) else { return Ok(None) };
        let entries = entries.into_iter().zip(verdicts).filter_map(|(entry, verdict)| match entry.payload {
            EntryPayload::Normal(stamped) if !verdict.decisions.is_empty() => {
                let lsn = Lsn(entry.log_id.index);
                Some(Decided { lsn, at: verdict.at, proposal: stamped.proposal, decisions: verdict.decisions })
            }
            _ => None,
        });
        let (entries, shared) = (Vec::from_iter(entries), self.0.clone());
        let entries = match filter {
            Some(filter) => self.0.host.cores.foreground(move || filter.apply(&entries, &shared.unpacked)).await?,
            None => FeedEntries::Whole(entries),
        };
        Ok(Some(FeedPage { entries, through, committed }))
    }

    fn announce(&self, applied: &Applied) {
        self.0.last_applied.send_replace(applied.now.last);
        let last_edit = applied.history.last_edit();
        self.0.last_edit.send_if_modified(|known| std::mem::replace(known, last_edit) != last_edit);
    }

    /// Writes a snapshot to disk, unless a later one has been installed meanwhile.
    async fn save(&self, last: LogId, bytes: Bytes) -> io::Result<()> {
        let mut saved = self.0.saved.lock().await;
        let disk = self.0.host.disk.clone();
        if last > *saved {
            self.0.host.cores.foreground(move || disk.replace(IMAGE_FILE, &bytes)).await?;
            *saved = last;
        }
        Ok(())
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotSaver;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = snapshot_meta(self.applied().now.last, self.0.voters);
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, ids_only: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        // These entries have only their ids (see `Wal::entries_stream`), so the proposals are read from the WAL here.
        let ids_only: Vec<_> = ids_only.try_collect().await?;
        let mut responders = ids_only.into_iter().map(|(entry, responder)| (entry.log_id, responder)).peekable();
        while let Some(start) = responders.peek().map(|(next, _)| next.index) {
            let indexes = start..start + responders.len() as u64;
            let entries = self.0.wal.read(indexes, self.0.settings.message_bytes).await.map_err(io::Error::other)?;
            if entries.is_empty() {
                return Err(io::Error::other(Error::corrupt(format!("entry {start} is committed but missing"))));
            }
            for (entry, (log_id, responder)) in entries.into_iter().zip(&mut responders) {
                assert_eq!(entry.log_id, log_id, "a committed entry never changes");
                let header = match &entry.payload {
                    EntryPayload::Normal(stamped) => Some(stamped.proposal.header().map_err(io::Error::other)?),
                    _ => None,
                };
                let is_long = header.as_ref().is_some_and(|header| self.applied().may_take_long(&header.command));
                let reply = step_aside_if(is_long, || self.applied().apply(entry, header));
                if let Some(responder) = responder {
                    responder.send(reply);
                }
            }
            self.announce(&self.applied());
            if responders.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, _force: bool) -> Option<SnapshotSaver> {
        let image = self.applied().checkpointed.take()?;
        Some(SnapshotSaver { applier: self.clone(), image })
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotSaver {
        unreachable!("openraft only calls try_create_snapshot_builder")
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, bytes: Bytes) -> io::Result<()> {
        let sent = bytes.clone();
        let image: StateImage =
            self.0.host.cores.foreground(move || IMAGE.decode(&sent)).await.map_err(io::Error::other)?;
        self.save(image.last, bytes).await?;
        step_aside(|| {
            let mut applied = self.applied();
            *applied = Applied::at(image, &self.0.settings);
            self.announce(&applied);
        });
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Bytes>>> {
        let saved = self.0.saved.lock().await;
        let disk = self.0.host.disk.clone();
        let read = move || {
            let bytes = disk.read(IMAGE_FILE)?.unwrap_or_default();
            IMAGE.payload(&bytes).map_err(io::Error::other)?;
            io::Result::Ok(bytes)
        };
        let snapshot = self.0.host.cores.foreground(read).await?.into();
        Ok(Some(openraft::Snapshot { meta: snapshot_meta(*saved, self.0.voters), snapshot }))
    }
}

pub(super) struct SnapshotSaver {
    applier: Applier,
    image: StateImage,
}

impl RaftSnapshotBuilder<Types> for SnapshotSaver {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Bytes>> {
        let shared = &self.applier.0;
        let image = self.image.clone();
        let snapshot = Bytes::from(shared.host.cores.background(move || IMAGE.encode(&image)).await);
        self.applier.save(self.image.last, snapshot.clone()).await?;
        Ok(openraft::Snapshot { meta: snapshot_meta(self.image.last, shared.voters), snapshot })
    }
}
