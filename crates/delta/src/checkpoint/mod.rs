//! Checkpoints: the whole database as of one LSN, in the bucket, so that the log before that LSN can be truncated.
//!
//! ```text
//! manifest ─┬─ the catalog (and so the files) and the sources' sequences, at the checkpoint LSN
//!           └─ for each tablet, a header and the spans of its streams ──▶ packs, new and inherited
//! ```
//!
//! One replica of each tablet uploads what is new into packs, which many tablets share. The number of objects therefore
//! grows with the bytes written, and not with the number of tables. [`spans`] decides what must be written, and
//! [`pack`] is its format. The delta node writes the packs and restores tablets from them.
//!
//! A pinned snapshot that a checkpoint is about to pass gets a manifest of its own, made of mostly the same spans. So do the
//! tables that have been dropped or truncated since the last checkpoint. [`SavedTablet`] reads a manifest without a delta node.

mod carried;
mod departed;
#[cfg(test)]
mod fuzz;
pub(crate) mod pack;
mod saved;
pub(crate) mod saved_log;
pub(crate) mod spans;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Checkpoint, File};
use silt_core::envelope::{Format, Payload};
use silt_core::object::Publisher;
use silt_core::version::DATA_VERSION;
use silt_core::{Error, ErrorKind, Lsn, ObjectName, Result, TableId, TabletId};
use silt_host::Cores;
use silt_log::{CheckpointState, LogClient};
use silt_store::Store;

pub use self::carried::CarriedTablets;
use self::carried::Carrier;
pub use self::departed::DepartedPacks;
use self::pack::Pack;
pub use self::saved::{CarriedTablet, SavedChunk, SavedSpan, SavedTablet, SettledTablet};
use self::saved_log::SavedLog;
use self::spans::PackSpan;
use crate::DeltaClient;
use crate::tablet::image::{ImageHeader, Stream};

pub(crate) const FORMAT: Format = Format { name: "a checkpoint's manifest", magic: *b"SMAN" };

/// Has the replicas write packs for an open checkpoint, and writes the manifest. The caller then proposes
/// `FinishCheckpoint`.
pub async fn write(delta: &DeltaClient, store: &Store, state: CheckpointState) -> Result<Checkpoint> {
    let answers = ask_replicas(delta, &state.catalog, &state, pack_for(&state)).await?;
    let (tablets, lsn) = (answers.with(&CarriedTablets::default())?, state.lsn);
    put(delta, store, Arc::new(Manifest { state, tablets, version: DATA_VERSION }), lsn).await
}

/// The same, although some tablets may be damaged.
pub async fn write_carrying(
    delta: &DeltaClient,
    store: &Store,
    log: &LogClient,
    state: CheckpointState,
) -> Result<(Checkpoint, CarriedTablets)> {
    let answers = ask_replicas(delta, &state.catalog, &state, pack_for(&state)).await?;
    let carried =
        Carrier { host: &delta.replicas.host, log, store, open: &state }.carry(answers.damaged.clone()).await?;
    let (tablets, lsn) = (answers.with(&carried)?, state.lsn);
    Ok((put(delta, store, Arc::new(Manifest { state, tablets, version: DATA_VERSION }), lsn).await?, carried))
}

fn pack_for(CheckpointState { lsn, catalog, .. }: &CheckpointState) -> Pack {
    let others = Vec::from_iter(catalog.checkpoint.clone());
    Pack { open_checkpoint: *lsn, others, repack_before: catalog.history.vacuumed_at, has_departed: false }
}

/// Writes the manifest of a pin, while a later checkpoint is open. The caller then proposes `SavePin`.
///
/// It shares what it can with `others`, each of which must be the last checkpoint, or have been written for this
/// checkpoint.
pub async fn write_pin(
    delta: &DeltaClient,
    store: &Store,
    latest: &Catalog,
    (at, catalog): (Lsn, Arc<Catalog>),
    open_checkpoint: Lsn,
    others: Vec<Checkpoint>,
    carried: &CarriedTablets,
) -> Result<Checkpoint> {
    let state =
        CheckpointState { lsn: at, catalog, sources: Vec::new(), at: None, steady_time: None, emptied: Vec::new() };
    let pack = Pack { open_checkpoint, others, repack_before: Lsn::ZERO, has_departed: false };
    let tablets = ask_replicas(delta, latest, &state, pack).await?.with(carried)?;
    put(delta, store, Arc::new(Manifest { state, tablets, version: DATA_VERSION }), open_checkpoint).await
}

#[derive(Default)]
struct Answers {
    stored: BTreeMap<TabletId, StoredTablet>,
    damaged: BTreeMap<TabletId, Error>,
}

impl Answers {
    /// Fails for a damaged tablet that is not carried.
    fn with(mut self, carried: &CarriedTablets) -> Result<BTreeMap<TabletId, StoredTablet>> {
        for (id, damage) in self.damaged {
            self.stored.insert(id, carried.0.get(&id).cloned().ok_or(damage)?);
        }
        Ok(self.stored)
    }
}

/// Has the packs for `state` written. The `latest` catalog says which replicas to ask.
async fn ask_replicas(delta: &DeltaClient, latest: &Catalog, state: &CheckpointState, pack: Pack) -> Result<Answers> {
    let catalog = state.catalog.clone();
    let checkpoint_lsn = state.lsn;
    // Each request goes to one replica. Most bytes are in tables that have split, so their tablets are divided between
    // two requests, which spreads the work.
    // Temporary tables get requests, and so packs, of their own, because a backup copies packs whole.
    let request_of = |id: &TabletId| {
        let tablet = &catalog.tablets[id];
        (catalog.tables[&tablet.table].name.is_temporary(), tablet.parent.is_some() && id.0 % 2 == 1)
    };
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    catalog.tablets.keys().for_each(|id| requests.entry(request_of(id)).or_default().push(*id));
    let ask = |tablets: &Vec<TabletId>| {
        let questions = tablets.iter().map(|&id| (id, pack.clone())).collect();
        let tablets = tablets.clone();
        async move {
            let mut answers = Answers::default();
            for (id, answer) in tablets.into_iter().zip(delta.ask_each(latest, checkpoint_lsn, questions).await) {
                match answer {
                    Err(damage) if damage.kind == ErrorKind::Corrupt => drop(answers.damaged.insert(id, damage)),
                    stored => drop(answers.stored.insert(id, stored?)),
                }
            }
            Ok::<_, Error>(answers)
        }
    };
    let mut all = Answers::default();
    for answers in futures::future::try_join_all(Vec::from_iter(requests.values().map(ask))).await? {
        all.stored.extend(answers.stored);
        all.damaged.extend(answers.damaged);
    }
    Ok(all)
}

async fn put(delta: &DeltaClient, store: &Store, manifest: Arc<Manifest>, open_checkpoint: Lsn) -> Result<Checkpoint> {
    let host = &delta.replicas.host;
    let (epoch, lsn) = (manifest.state.catalog.epoch, manifest.state.lsn);
    let bytes = host.cores.foreground(move || manifest.encode()).await;
    let name =
        ObjectName::new(epoch, Publisher::Checkpoint { lsn: open_checkpoint }, host.random.next_u64(), 0, "manifest");
    store.put(&name, bytes.into()).await?;
    Ok(Checkpoint { lsn, manifest: name })
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub state: CheckpointState,
    pub(crate) tablets: BTreeMap<TabletId, StoredTablet>,
    /// The data version that it was written with.
    #[serde(skip, default = "silt_core::version::being_read")]
    pub version: u16,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredTablet {
    pub header: ImageHeader,
    /// For each of the header's streams, in order and with no gaps.
    pub spans: Vec<Vec<PackSpan>>,
    /// What must still be applied, up to the manifest's LSN.
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    pub log: Option<Box<SavedLog>>,
}

impl StoredTablet {
    pub fn packed_bytes(&self) -> u64 {
        let steps = self.log.iter().flat_map(|log| &log.spans);
        self.spans.iter().flatten().chain(steps).map(|span| span.extent.size_bytes()).sum()
    }
}

impl Manifest {
    pub async fn read(store: &Store, checkpoint: &Checkpoint) -> Result<Self> {
        Self::decode(&store.get(&checkpoint.manifest).await?, checkpoint)
    }

    /// The same without what is [in no history](Catalog::drop_transient).
    pub async fn read_as_history(store: &Store, cores: &Cores, checkpoint: &Checkpoint) -> Result<Self> {
        let (bytes, checkpoint) = (store.get(&checkpoint.manifest).await?, checkpoint.clone());
        let decode = move || {
            let Self { mut state, mut tablets, version } = Self::decode(&bytes, &checkpoint)?;
            Arc::make_mut(&mut state.catalog).drop_transient();
            tablets.retain(|id, _| state.catalog.tablets.contains_key(id));
            Ok(Self { state, tablets, version })
        };
        cores.foreground(decode).await
    }

    /// Leaves out the tablets of the other tables.
    pub fn retain_tables(&mut self, is_wanted: impl Fn(TableId) -> bool) {
        let unwanted = self.state.catalog.tablets.values().filter(|tablet| !is_wanted(tablet.table));
        for id in Vec::from_iter(unwanted.map(|tablet| tablet.id)) {
            Arc::make_mut(&mut self.state.catalog).tablets.remove(&id);
            self.tablets.remove(&id);
        }
    }

    /// Every object that recovery from it needs, but for the manifest itself: packs, and files.
    pub fn objects(&self) -> BTreeSet<ObjectName> {
        let catalog = &self.state.catalog;
        let announced = catalog.jobs.values().filter_map(|job| job.output.as_ref()).flat_map(|output| output.objects());
        let replayed = self.files_to_replay().flat_map(|file| file.objects());
        catalog.file_objects().chain(announced).chain(replayed).chain(self.packs()).cloned().collect()
    }

    fn saved_logs(&self) -> impl Iterator<Item = &SavedLog> {
        self.tablets.values().filter_map(|stored| stored.log.as_deref())
    }

    /// The files that its [carried] tablets need. The catalog may have retired them long ago.
    pub fn files_to_replay(&self) -> impl Iterator<Item = &Arc<File>> {
        self.saved_logs().flat_map(SavedLog::files)
    }

    /// The pack of each span.
    pub fn packs(&self) -> impl Iterator<Item = &ObjectName> {
        self.pack_extents().map(|extent| &extent.object)
    }

    pub fn pack_extents(&self) -> impl Iterator<Item = &silt_core::Extent> {
        self.streams().flat_map(|(_, spans)| spans).map(|span| &span.extent)
    }

    pub(crate) fn streams(&self) -> impl Iterator<Item = (Stream, &[PackSpan])> {
        let streams = self.tablets.values().flat_map(|stored| stored.header.streams.iter().zip(&stored.spans));
        let steps = self.saved_logs().map(|log| (log.stream(), &log.spans[..]));
        streams.map(|((stream, _), spans)| (*stream, &spans[..])).chain(steps)
    }

    /// Compressed, because thousands of tables repeat the same few pack names and columns.
    pub fn encode(&self) -> Vec<u8> {
        let plain = postcard::to_stdvec(self).expect("writing to memory cannot fail");
        let mut out = Vec::new();
        FORMAT.wrap(&mut out, |out| out.extend(lz4_flex::compress_prepend_size(&plain)));
        out
    }

    pub(crate) fn decode(bytes: &[u8], checkpoint: &Checkpoint) -> Result<Self> {
        let corrupt = |why: &dyn std::fmt::Display| Error::corrupt(format!("{}: {why}", checkpoint.manifest));
        let compressed = FORMAT.payload(bytes).map_err(|error| error.context(&checkpoint.manifest))?;
        let (size, block) = lz4_flex::block::uncompressed_size(compressed.bytes).map_err(|error| corrupt(&error))?;
        // No block expands more than this, so a false size cannot ask for much memory.
        let plain = lz4_flex::decompress(block, size.min(256 * block.len())).map_err(|error| corrupt(&error))?;
        let manifest: Self = Payload { bytes: &plain, ..compressed }.decode().map_err(|error| corrupt(&error))?;
        let is_whole = manifest.tablets.keys().eq(manifest.state.catalog.tablets.keys());
        if manifest.state.lsn != checkpoint.lsn || !is_whole {
            return Err(corrupt(&"it is not the manifest of this checkpoint"));
        }
        Ok(manifest)
    }
}
