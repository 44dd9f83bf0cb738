//! Holds the staged batches of big transactions, from their arrival until their commit has been applied.
//!
//! Every tablet of the table needs each batch. So a spilled batch that has been read back stays in memory until the
//! last tablet has applied it, if there is room.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use silt_core::Result;
use silt_core::change::Batch;
use silt_core::envelope::Format;
use silt_host::Cores;

use super::spill::{Scratch, SpillFile};

pub(crate) const FORMAT: Format = Format { name: "a staged batch", magic: *b"SSTG" };
/// Batches that were read back from disk may take this fraction of the memory limit, on top of it.
const READ_BACK_DIVISOR: u64 = 4;

pub struct StagedBatches {
    scratch: Arc<Scratch>,
    in_memory: Arc<ByteCounter>,
    on_disk: Arc<ByteCounter>,
    read_back: Arc<ByteCounter>,
}

pub struct StagedBatch {
    kept: StagedData,
    reservation: StagedBytes,
}

enum StagedData {
    InMemory(Batch),
    OnDisk { file: SpillFile, read_back: Arc<ByteCounter>, copy: Mutex<Option<(Batch, StagedBytes)>> },
}

struct ByteCounter {
    bytes: AtomicU64,
    limit_bytes: u64,
}

/// Bytes that count toward a [`ByteCounter`] until this is dropped.
struct StagedBytes {
    counter: Arc<ByteCounter>,
    bytes: u64,
}

impl ByteCounter {
    fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { bytes: AtomicU64::new(0), limit_bytes })
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.bytes.load(Ordering::Relaxed) + bytes <= self.limit_bytes
    }

    fn add(self: &Arc<Self>, bytes: u64) -> StagedBytes {
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        StagedBytes { counter: self.clone(), bytes }
    }
}

impl Drop for StagedBytes {
    fn drop(&mut self) {
        self.counter.bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl StagedBatches {
    pub fn new(scratch: Arc<Scratch>, memory_limit_bytes: u64) -> Self {
        let [in_memory, on_disk, read_back] =
            [memory_limit_bytes, u64::MAX, memory_limit_bytes / READ_BACK_DIVISOR].map(ByteCounter::new);
        Self { scratch, in_memory, on_disk, read_back }
    }

    pub fn size_bytes(&self) -> u64 {
        self.in_memory.bytes.load(Ordering::Relaxed) + self.on_disk.bytes.load(Ordering::Relaxed)
    }

    pub async fn keep(&self, cores: &Cores, batch: Batch) -> StagedBatch {
        let size_bytes = batch.size_bytes() as u64;
        let kept = if self.in_memory.has_room_for(size_bytes) {
            StagedData::InMemory(batch)
        } else {
            let (scratch, read_back) = (self.scratch.clone(), self.read_back.clone());
            cores.foreground(move || spill(&scratch, read_back, batch)).await
        };
        let total = if matches!(kept, StagedData::InMemory(_)) { &self.in_memory } else { &self.on_disk };
        StagedBatch { kept, reservation: total.add(size_bytes) }
    }
}

fn spill(scratch: &Arc<Scratch>, read_back: Arc<ByteCounter>, batch: Batch) -> StagedData {
    match scratch.write(&FORMAT.encode(&batch)) {
        Ok(file) => StagedData::OnDisk { file, read_back, copy: Mutex::default() },
        Err(error) => {
            // The budget still bounds it.
            tracing::warn!(%error, "cannot spill a staged batch");
            StagedData::InMemory(batch)
        }
    }
}

impl StagedBatch {
    pub fn size_bytes(&self) -> usize {
        self.reservation.bytes as usize
    }

    /// It may block.
    pub fn load(&self) -> Result<Batch> {
        match &self.kept {
            StagedData::InMemory(batch) => Ok(batch.clone()),
            StagedData::OnDisk { file, read_back, copy } => {
                let mut copy = copy.lock();
                if let Some((batch, _)) = &*copy {
                    return Ok(batch.clone());
                }
                let batch: Batch = FORMAT.decode(&file.read_all()?)?;
                let bytes = self.reservation.bytes;
                if read_back.has_room_for(bytes) {
                    *copy = Some((batch.clone(), read_back.add(bytes)));
                }
                Ok(batch)
            }
        }
    }
}
