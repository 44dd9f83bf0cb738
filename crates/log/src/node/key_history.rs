//! The hashes of the keys that were written in the last half minute, which a slow transaction can ask about.
//!
//! The state machine validates a read set only against its own ring of keys. That must stay small, because it is part of every Raft
//! snapshot, and all commits wait while it is searched. Under a fast stream it covers a second or two. This history is sized in
//! seconds instead. It is only in memory, decides nothing, and is searched on another thread. A transaction that has learned which
//! of its keys were written repairs those, and so moves its read set up to where the ring can validate it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashSet;
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, Lsn, TableId};
use tokio::time::Instant;

use crate::LogSettings;

/// What an entry costs beyond its hashes.
const ENTRY_BYTES: usize = 128;

pub(super) struct KeyHistory {
    /// It has every write after this.
    start: Lsn,
    entries: VecDeque<Arc<EntryKeys>>,
    size_bytes: u64,
    max_bytes: u64,
    max_age: Duration,
}

pub(super) struct EntryKeys {
    lsn: Lsn,
    applied: Instant,
    /// Each is [mixed](mix) with its table. Most batches have a row or two, so a list of them would be as large again.
    hashes: Box<[u64]>,
    /// Any key of these may have been written.
    whole_tables: Vec<TableId>,
}

/// Mixing twice gives the hash back.
fn mix(table: TableId, hash: u64) -> u64 {
    hash ^ u64::from(table.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl EntryKeys {
    fn size_bytes(&self) -> u64 {
        (ENTRY_BYTES + size_of_val(&*self.hashes) + size_of_val(&*self.whole_tables)) as u64
    }
}

impl KeyHistory {
    pub fn after(start: Lsn, settings: &LogSettings) -> Self {
        Self {
            start,
            entries: VecDeque::new(),
            size_bytes: 0,
            max_bytes: settings.key_history_bytes,
            max_age: settings.key_history,
        }
    }

    /// Adds the writes of the next entry. `None` stands for every key of its table.
    pub fn push<'a>(&mut self, lsn: Lsn, writes: impl Iterator<Item = (TableId, Option<&'a KeyHashes>)>) {
        let (mut hashes, mut whole_tables) = (Vec::new(), Vec::new());
        for (table, keys) in writes {
            match keys {
                Some(keys) => hashes.extend(keys.iter().map(|hash| mix(table, hash.0))),
                None => whole_tables.push(table),
            }
        }
        if !hashes.is_empty() || !whole_tables.is_empty() {
            // This copies them, because the allocator would not give back the spare room of the list.
            let entry = EntryKeys { lsn, applied: Instant::now(), hashes: hashes[..].into(), whole_tables };
            self.size_bytes += entry.size_bytes();
            self.entries.push_back(Arc::new(entry));
        }
        self.trim();
    }

    pub fn trim(&mut self) {
        while let Some(oldest) =
            self.entries.pop_front_if(|it| self.size_bytes > self.max_bytes || it.applied.elapsed() >= self.max_age)
        {
            self.size_bytes -= oldest.size_bytes();
            self.start = oldest.lsn;
        }
    }

    /// `None` if some of them have been forgotten.
    pub fn between(&self, after: Lsn, through: Lsn) -> Option<Vec<Arc<EntryKeys>>> {
        let later = self.entries.range(self.entries.partition_point(|entry| entry.lsn <= after)..);
        (after >= self.start).then(|| later.take_while(|entry| entry.lsn <= through).cloned().collect())
    }
}

/// Those of a table's keys that these entries may have written, sorted. `None` if that may be any. It blocks.
pub(super) fn search(entries: &[Arc<EntryKeys>], table: TableId, keys: &KeyHashes) -> Option<KeyHashes> {
    if entries.iter().any(|entry| entry.whole_tables.contains(&table)) {
        return None;
    }
    let mut unwritten = HashSet::<u64>::from_iter(keys.iter().map(|hash| mix(table, hash.0)));
    let mut written = Vec::new();
    for hash in entries.iter().flat_map(|entry| &entry.hashes) {
        if unwritten.remove(hash) {
            written.push(KeyHash(mix(table, *hash)));
        }
    }
    written.sort_unstable();
    Some(written.into_iter().collect())
}
