//! Holds the staged batches of big transactions, from their arrival until their commit has been applied.
//!
//! Every tablet of the table needs each batch. So a spilled batch that has been read back stays in memory until the
//! last tablet has applied it, if there is room. Half of each key's hash always stays there, so that a [peek](super::peeks) reads
//! only the batches that have its keys.

use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::change::{Batch, Footprint};
use silt_core::envelope::Format;
use silt_core::{KeyHash, Result};
use silt_host::{ByteBudget, Cores, Reservation};
use silt_log::DeltaReport;

use super::spill::{Scratch, SpillFile};

pub(crate) const FORMAT: Format = Format { name: "a staged batch", magic: *b"SSTG" };
/// Batches that were read back from disk may take this fraction of the memory limit, on top of it.
const READ_BACK_DIVISOR: u64 = 4;

pub struct StagedBatches {
    scratch: Arc<Scratch>,
    in_memory: ByteBudget,
    on_disk: ByteBudget,
    read_back: ByteBudget,
    unspillable: ByteBudget,
}

pub struct StagedBatch {
    kept: StagedData,
    /// Sorted, and each once. They take a tenth of what is reserved for the keys.
    fingerprints: Box<[u32]>,
    reservation: Reservation,
    _unspillable: Reservation,
}

enum StagedData {
    InMemory(Batch),
    OnDisk { file: SpillFile, read_back: ByteBudget, copy: Mutex<Option<(Batch, Reservation)>> },
}

impl StagedBatches {
    pub fn new(scratch: Arc<Scratch>, memory_limit_bytes: u64) -> Self {
        let [in_memory, on_disk, read_back] =
            [memory_limit_bytes, u64::MAX, memory_limit_bytes / READ_BACK_DIVISOR].map(ByteBudget::new);
        Self { scratch, in_memory, on_disk, read_back, unspillable: ByteBudget::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.in_memory.used_bytes() + self.on_disk.used_bytes()
    }

    /// The memory that the batches' keys will need once they are committed, and that of batches that the disk refused.
    pub fn unspillable_bytes(&self) -> u64 {
        self.unspillable.used_bytes() + self.in_memory.used_bytes().saturating_sub(self.in_memory.limit_bytes())
    }

    pub async fn keep(&self, cores: &Cores, batch: Batch) -> StagedBatch {
        let size_bytes = batch.size_bytes() as u64;
        let unspillable_bytes = DeltaReport::unspillable_bytes_of(batch.len(), Footprint::of(&batch).extra_key_bytes);
        let _unspillable = self.unspillable.reserve(unspillable_bytes);
        let fingerprints = fingerprints_of(&batch);
        let kept = if self.in_memory.has_room_for(size_bytes) {
            StagedData::InMemory(batch)
        } else {
            let (scratch, read_back) = (self.scratch.clone(), self.read_back.clone());
            cores.foreground(move || spill(&scratch, read_back, batch)).await
        };
        let total = if matches!(kept, StagedData::InMemory(_)) { &self.in_memory } else { &self.on_disk };
        StagedBatch { kept, fingerprints, reservation: total.reserve(size_bytes), _unspillable }
    }
}

/// The high bits of a hash say which tablet has its key, so a batch may not vary in those.
fn fingerprint(hash: KeyHash) -> u32 {
    hash.0 as u32
}

fn fingerprints_of(batch: &Batch) -> Box<[u32]> {
    let mut fingerprints = Vec::from_iter(batch.hashes.iter().map(fingerprint));
    fingerprints.sort_unstable();
    fingerprints.dedup();
    fingerprints.into()
}

fn spill(scratch: &Arc<Scratch>, read_back: ByteBudget, batch: Batch) -> StagedData {
    match scratch.write(&FORMAT.encode(&batch)) {
        Ok(file) => StagedData::OnDisk { file, read_back, copy: Mutex::default() },
        Err(error) => {
            tracing::warn!(%error, "cannot spill a staged batch");
            StagedData::InMemory(batch)
        }
    }
}

impl StagedBatch {
    pub fn size_bytes(&self) -> usize {
        self.reservation.bytes() as usize
    }

    pub fn may_have_any(&self, hashes: &[KeyHash]) -> bool {
        let all = &self.fingerprints;
        hashes.iter().map(|&hash| fingerprint(hash)).any(|sought| {
            // They are spread evenly, so this is within a few cache lines of it. A binary search would miss the cache at each step.
            let (below, above) = all.split_at(((u64::from(sought) * all.len() as u64) >> 32) as usize);
            below.iter().rfind(|&&it| it <= sought) == Some(&sought)
                || above.iter().find(|&&it| it >= sought) == Some(&sought)
        })
    }

    /// As [`Self::load`], but it keeps no copy for the tablets, which may be far from this batch.
    pub fn read(&self) -> Result<Batch> {
        match &self.kept {
            StagedData::InMemory(batch) => Ok(batch.clone()),
            StagedData::OnDisk { file, .. } => FORMAT.decode(&file.read_all()?),
        }
    }

    /// It may block.
    pub fn load(&self) -> Result<Batch> {
        match &self.kept {
            StagedData::InMemory(batch) => Ok(batch.clone()),
            StagedData::OnDisk { read_back, copy, .. } => {
                let mut copy = copy.lock();
                if let Some((batch, _)) = &*copy {
                    return Ok(batch.clone());
                }
                let batch = self.read()?;
                let bytes = self.reservation.bytes();
                if read_back.has_room_for(bytes) {
                    *copy = Some((batch.clone(), read_back.reserve(bytes)));
                }
                Ok(batch)
            }
        }
    }
}
