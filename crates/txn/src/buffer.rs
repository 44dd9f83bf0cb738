//! Where open transactions keep their changes: in memory while there is room, and otherwise on disk.
//!
//! The bounds are the node's, not only each transaction's, so a thousand clients cannot add up to more.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::access::RoleId;
use silt_core::change::{Batch, Footprint, KeyHashes};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::{ByteBudget, Cores, Host, NamelessFile, Reservation, RoleShares};

use super::TxnSettings;

/// What things cost besides their own bytes, roughly.
const BATCH_OVERHEAD_BYTES: u64 = 256;
const MAP_ENTRY_BYTES: u64 = 48;
/// The batches of successive statements are joined up to this size.
const MAX_JOINED_BYTES: u64 = 64 << 10;

/// The node's bounds on what all its open transactions hold.
#[derive(Clone)]
pub struct Budgets {
    memory: ByteBudget,
    disk: ByteBudget,
    working: ByteBudget,
    /// A write fails without `disk` or `working`, so one role must not take all of either.
    disk_shares: RoleShares,
    working_shares: RoleShares,
}

impl Budgets {
    pub fn new(settings: &TxnSettings) -> Self {
        let [disk, working] = [settings.spill_bytes, settings.working_bytes].map(ByteBudget::new);
        Self {
            memory: ByteBudget::new(settings.buffer_bytes),
            disk_shares: RoleShares::new(disk.clone()),
            working_shares: RoleShares::new(working.clone()),
            disk,
            working,
        }
    }

    pub fn of_role(&self, role: RoleId) -> Self {
        Self { disk: self.disk_shares.of(role), working: self.working_shares.of(role), ..self.clone() }
    }

    /// An empty reservation, for what cannot spill.
    pub fn working_memory(&self) -> Reservation {
        self.working.reserve(0)
    }
}

/// Grows a reservation or fails. The error is retryable only if it is mostly other transactions that fill the budget.
pub fn reserve(reservation: &Reservation, bytes: u64) -> Result<()> {
    if reservation.try_grow(bytes) {
        Ok(())
    } else if reservation.bytes() + bytes > reservation.budget().limit_bytes() / 2 {
        Err(too_large())
    } else {
        Err(Error::over_budget("other open transactions fill this node's buffers; nothing was written"))
    }
}

pub fn too_large() -> Error {
    Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction is too large: divide it into several")
}

/// Keys that a statement must remember, in working memory.
pub struct KeySet {
    keys: HashSet<Box<[u8]>>,
    memory: Reservation,
}

impl KeySet {
    pub fn new(budgets: &Budgets) -> Self {
        Self { keys: HashSet::new(), memory: budgets.working_memory() }
    }

    /// Whether it is new.
    pub fn insert(&mut self, key: &[u8]) -> Result<bool> {
        let is_new = self.keys.insert(key.into());
        reserve(&self.memory, if is_new { key.len() as u64 + MAP_ENTRY_BYTES } else { 0 })?;
        Ok(is_new)
    }

    pub fn remove(&mut self, key: &[u8]) {
        if self.keys.remove(key) {
            self.memory.shrink(key.len() as u64 + MAP_ENTRY_BYTES);
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.contains(key)
    }

    /// The keys that `other` lacks, in order.
    pub fn without<'a>(&'a self, other: &'a Self) -> Vec<&'a [u8]> {
        let mut keys = Vec::from_iter(self.keys.difference(&other.keys).map(|key| &**key));
        keys.sort_unstable();
        keys
    }
}

/// One transaction's space. It only grows.
pub struct Buffer {
    memory: Reservation,
    disk: Reservation,
    hashes: Reservation,
    file: Option<Arc<NamelessFile>>,
    max_bytes: u64,
}

impl Buffer {
    pub fn new(budgets: &Budgets, settings: &TxnSettings) -> Self {
        Self {
            memory: budgets.memory.reserve(0),
            disk: budgets.disk.reserve(0),
            hashes: budgets.working_memory(),
            file: None,
            max_bytes: settings.max_transaction_bytes,
        }
    }

    /// Stops counting these bytes against the limit of a transaction, because a repair replaces them.
    pub fn discount(&mut self, bytes: u64) {
        self.max_bytes = self.max_bytes.saturating_add(bytes);
    }

    pub async fn keep(&mut self, host: &Host, batch: Batch) -> Result<BufferedBatch> {
        let footprint = Footprint::of(&batch);
        let changes = batch.changes;
        let len = changes.len() as u64;
        if self.memory.bytes() + self.disk.bytes() + self.hashes.bytes() + len > self.max_bytes {
            return Err(too_large());
        }
        reserve(&self.hashes, 8 * batch.hashes.len() as u64 + BATCH_OVERHEAD_BYTES)?;
        if self.memory.bytes() + len <= self.memory.budget().limit_bytes() / 8 && self.memory.try_grow(len) {
            return Ok(BufferedBatch { hashes: batch.hashes, footprint, changes: BatchLocation::InMemory(changes) });
        }
        let offset = self.disk.bytes();
        reserve(&self.disk, len)?;
        let file = match &self.file {
            Some(file) => file.clone(),
            None => self.file.insert(NamelessFile::create(host).await?).clone(),
        };
        let written = file.clone();
        let spill = move || {
            written.spill_at(offset, &changes).map_err(Error::of_spill)?;
            Ok(crc32fast::hash(&changes))
        };
        let checksum = host.cores.spill(spill).await?;
        metrics::counter!("silt_txn_spilled_bytes_total").increment(len);
        Ok(BufferedBatch {
            hashes: batch.hashes,
            footprint,
            changes: BatchLocation::OnDisk { file, offset, len: len as usize, checksum },
        })
    }
}

/// A batch that is being kept. Its hashes stay in memory, for read sets and to find keys without reading it.
#[derive(Clone)]
pub struct BufferedBatch {
    pub hashes: KeyHashes,
    pub footprint: Footprint,
    changes: BatchLocation,
}

#[derive(Clone)]
enum BatchLocation {
    InMemory(Bytes),
    OnDisk { file: Arc<NamelessFile>, offset: u64, len: usize, checksum: u32 },
}

impl BufferedBatch {
    pub fn size_bytes(&self) -> u64 {
        let changes = match &self.changes {
            BatchLocation::InMemory(changes) => changes.len(),
            BatchLocation::OnDisk { len, .. } => *len,
        };
        (8 * self.hashes.len() + changes) as u64
    }

    /// The two as one batch, if they are small. This one must not be much the larger, so that no change is copied often.
    pub fn joined(&self, next: &Self) -> Option<Self> {
        let (BatchLocation::InMemory(first), BatchLocation::InMemory(second)) = (&self.changes, &next.changes) else {
            return None;
        };
        if self.size_bytes() + next.size_bytes() > MAX_JOINED_BYTES || self.size_bytes() > 4 * next.size_bytes() {
            return None;
        }
        let footprint = Footprint {
            rows: self.footprint.rows + next.footprint.rows,
            extra_key_bytes: self.footprint.extra_key_bytes + next.footprint.extra_key_bytes,
            longest_key_bytes: self.footprint.longest_key_bytes.max(next.footprint.longest_key_bytes),
        };
        let changes = BatchLocation::InMemory([&first[..], second].concat().into());
        Some(Self { hashes: self.hashes.iter().chain(next.hashes.iter()).collect(), footprint, changes })
    }

    pub async fn changes(&self, cores: &Cores) -> Result<Bytes> {
        match self.changes.clone() {
            BatchLocation::InMemory(changes) => Ok(changes),
            BatchLocation::OnDisk { file, offset, len, checksum } => {
                let read = move || match file.read_at(offset, len).map_err(Error::of_spill)? {
                    changes if crc32fast::hash(&changes) == checksum => Ok(changes.into()),
                    _ => Err(Error::corrupt("spilled changes fail their checksum; nothing was written")),
                };
                cores.spill(read).await
            }
        }
    }
}
