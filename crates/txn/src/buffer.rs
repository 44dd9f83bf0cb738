//! Where open transactions keep their changes: in memory while there is room, and otherwise on disk.
//!
//! The bounds are the node's, not only each transaction's, so a thousand clients cannot add up to more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::change::{Batch, KeyHashes};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::disk::File;
use silt_host::{Cores, Host};

use super::TxnSettings;

/// What things cost besides their own bytes, roughly.
const PIECE_OVERHEAD_BYTES: u64 = 256;
const MAP_ENTRY_BYTES: u64 = 48;

pub(super) struct Pools {
    memory: Arc<Pool>,
    disk: Arc<Pool>,
    working: Arc<Pool>,
}

struct Pool {
    used_bytes: AtomicU64,
    limit_bytes: u64,
}

impl Pools {
    pub fn new(settings: &TxnSettings) -> Self {
        let pool = |limit_bytes| Arc::new(Pool { used_bytes: AtomicU64::new(0), limit_bytes });
        Self {
            memory: pool(settings.buffer_bytes),
            disk: pool(settings.spill_bytes),
            working: pool(settings.working_bytes),
        }
    }

    pub fn working_memory(&self) -> Share {
        Share::of(&self.working)
    }
}

/// Part of a pool, given back when it is dropped.
pub(super) struct Share {
    pool: Arc<Pool>,
    bytes: u64,
}

impl Share {
    fn of(pool: &Arc<Pool>) -> Self {
        Self { pool: pool.clone(), bytes: 0 }
    }

    fn try_grow(&mut self, bytes: u64) -> bool {
        let grown = |used: u64| Some(used + bytes).filter(|&used| used <= self.pool.limit_bytes);
        self.pool.used_bytes.fetch_update(Relaxed, Relaxed, grown).map(|_| self.bytes += bytes).is_ok()
    }

    /// Whether it is worth waiting for room depends on who has taken it.
    pub fn grow(&mut self, bytes: u64) -> Result<()> {
        if self.try_grow(bytes) {
            Ok(())
        } else if self.bytes + bytes > self.pool.limit_bytes / 2 {
            Err(too_large())
        } else {
            Err(Error::over_budget("other open transactions fill this node's buffers; nothing was written"))
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

fn too_large() -> Error {
    Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction is too large: divide it into several")
}

/// Keys that a statement must remember, in working memory.
pub(super) struct KeySet {
    keys: HashSet<Box<[u8]>>,
    memory: Share,
}

impl KeySet {
    pub fn new(pools: &Pools) -> Self {
        Self { keys: HashSet::new(), memory: pools.working_memory() }
    }

    /// Whether it is new.
    pub fn insert(&mut self, key: &[u8]) -> Result<bool> {
        let is_new = self.keys.insert(key.into());
        self.memory.grow(if is_new { key.len() as u64 + MAP_ENTRY_BYTES } else { 0 })?;
        Ok(is_new)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.contains(key)
    }
}

/// One transaction's space. It only grows.
pub(super) struct Buffer {
    memory: Share,
    disk: Share,
    hashes: Share,
    file: Option<Arc<dyn File>>,
    max_bytes: u64,
}

impl Buffer {
    pub fn new(pools: &Pools, settings: &TxnSettings) -> Self {
        let (memory, disk, hashes) = (Share::of(&pools.memory), Share::of(&pools.disk), pools.working_memory());
        Self { memory, disk, hashes, file: None, max_bytes: settings.max_transaction_bytes }
    }

    pub async fn keep(&mut self, host: &Host, batch: Batch) -> Result<Piece> {
        let (len, changes) = (batch.changes.len() as u64, batch.changes);
        if self.memory.bytes + self.disk.bytes + self.hashes.bytes + len > self.max_bytes {
            return Err(too_large());
        }
        self.hashes.grow(8 * batch.hashes.len() as u64 + PIECE_OVERHEAD_BYTES)?;
        if self.memory.bytes + len <= self.memory.pool.limit_bytes / 8 && self.memory.try_grow(len) {
            return Ok(Piece { hashes: batch.hashes, changes: Kept::InMemory(changes) });
        }
        let offset = self.disk.bytes;
        self.disk.grow(len)?;
        let (disk, file, name) =
            (host.disk.clone(), self.file.clone(), format!("spill-{:016x}", host.random.next_u64()));
        let spill = move || -> Result<_> {
            // The file has no name from the start, so that not even a crash leaves it behind.
            let file =
                file.map_or_else(|| disk.create(&name).and_then(|file| disk.remove(&name).map(|()| file)), Ok)?;
            file.write_at(offset, &changes)?;
            Ok((file, crc32fast::hash(&changes)))
        };
        let (file, checksum) = host.cores.foreground(spill).await?;
        metrics::counter!("silt_gateway_spilled_bytes_total").increment(len);
        self.file = Some(file.clone());
        Ok(Piece { hashes: batch.hashes, changes: Kept::OnDisk { file, offset, len: len as usize, checksum } })
    }
}

/// A batch that is being kept. Its hashes stay in memory, for guards and to find keys without reading it.
#[derive(Clone)]
pub(super) struct Piece {
    pub hashes: KeyHashes,
    changes: Kept,
}

#[derive(Clone)]
enum Kept {
    InMemory(Bytes),
    OnDisk { file: Arc<dyn File>, offset: u64, len: usize, checksum: u32 },
}

impl Piece {
    pub fn size_bytes(&self) -> u64 {
        let changes = match &self.changes {
            Kept::InMemory(changes) => changes.len(),
            Kept::OnDisk { len, .. } => *len,
        };
        (8 * self.hashes.len() + changes) as u64
    }

    pub async fn changes(&self, cores: &Cores) -> Result<Bytes> {
        match self.changes.clone() {
            Kept::InMemory(changes) => Ok(changes),
            Kept::OnDisk { file, offset, len, checksum } => {
                let read = move || match file.read_at(offset, len)? {
                    changes if crc32fast::hash(&changes) == checksum => Ok(changes.into()),
                    _ => Err(Error::corrupt("spilled changes fail their checksum; nothing was written")),
                };
                cores.foreground(read).await
            }
        }
    }
}
