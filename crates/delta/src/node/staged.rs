//! The pieces of big transactions, between their arrival and the end of their commit's apply.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use silt_core::Result;
use silt_core::change::Batch;
use silt_core::envelope::Format;
use silt_host::Cores;

use super::spill::{Scratch, SpillFile};

const FORMAT: Format = Format { name: "a staged batch", magic: *b"SSTG", version: 1 };

pub struct Staging {
    scratch: Arc<Scratch>,
    memory_limit_bytes: u64,
    in_memory: Arc<AtomicU64>,
    on_disk: Arc<AtomicU64>,
}

pub struct StagedBatch {
    kept: Kept,
    size_bytes: u64,
    /// The total that it counts towards.
    total: Arc<AtomicU64>,
}

enum Kept {
    InMemory(Batch),
    OnDisk(SpillFile),
}

impl Staging {
    pub fn new(scratch: Arc<Scratch>, memory_limit_bytes: u64) -> Self {
        Self { scratch, memory_limit_bytes, in_memory: Arc::default(), on_disk: Arc::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.in_memory.load(Ordering::Relaxed) + self.on_disk.load(Ordering::Relaxed)
    }

    pub async fn keep(&self, cores: &Cores, batch: Batch) -> StagedBatch {
        let size_bytes = batch.size_bytes() as u64;
        let kept = if self.in_memory.load(Ordering::Relaxed) + size_bytes <= self.memory_limit_bytes {
            Kept::InMemory(batch)
        } else {
            let scratch = self.scratch.clone();
            cores.foreground(move || spill(&scratch, batch)).await
        };
        let total = if matches!(kept, Kept::InMemory(_)) { &self.in_memory } else { &self.on_disk };
        total.fetch_add(size_bytes, Ordering::Relaxed);
        StagedBatch { kept, size_bytes, total: total.clone() }
    }
}

fn spill(scratch: &Arc<Scratch>, batch: Batch) -> Kept {
    match scratch.write(&FORMAT.encode(&batch)) {
        Ok(file) => Kept::OnDisk(file),
        Err(error) => {
            // The budget still bounds it.
            tracing::warn!(%error, "cannot spill a staged batch");
            Kept::InMemory(batch)
        }
    }
}

impl StagedBatch {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes as usize
    }

    /// It may block.
    pub fn load(&self) -> Result<Batch> {
        match &self.kept {
            Kept::InMemory(batch) => Ok(batch.clone()),
            Kept::OnDisk(file) => FORMAT.decode(&file.read_all()?),
        }
    }
}

impl Drop for StagedBatch {
    fn drop(&mut self) {
        self.total.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}
