//! What others have really done to some keys, from the log's own entries.
//!
//! Hashes say only that a key may have been written, and two snapshots only how its row ended up. Neither shows that a row was
//! written back with the same bytes, or deleted and inserted again, nor that a change was ignored for its version.

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use silt_core::change::{Action, Batch};
use silt_core::{KeyHash, Lsn, Result, TableId};
use silt_log::{LogClient, SearchExtent};
use silt_scan::reader::ReadSnapshot;

/// Stands for a key, which can be long. The checksum tells apart the keys that have one hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct KeyId(pub KeyHash, u32);

impl KeyId {
    pub fn of(key: &[u8]) -> Self {
        Self(KeyHash::of(key), crc32fast::hash(key))
    }
}

#[derive(Clone, Copy)]
pub(super) struct LoggedChange {
    pub lsn: Lsn,
    pub version: Option<i64>,
}

/// Of the changes to one key, those that no earlier one outranked. The row that they met may still have.
#[derive(Clone, Copy)]
pub(super) struct KeyChanges {
    pub last: LoggedChange,
    pub last_delete: Option<LoggedChange>,
}

pub(super) type ChangesByKey = HashMap<KeyId, KeyChanges>;

/// The changes after `since`, at least up to `until`. `earlier` is from no later than `since`.
pub(super) async fn search(
    log: &LogClient,
    table: TableId,
    earlier: &ReadSnapshot,
    (since, until): (Lsn, Lsn),
    wants: impl Fn(&KeyHash) -> bool + Sync,
) -> Result<(ChangesByKey, SearchExtent)> {
    metrics::counter!("silt_txn_log_searches_total").increment(1);
    let pick = |batch: &Batch| {
        let mut picked = Vec::new();
        if batch.hashes.iter().any(|hash| wants(&hash)) {
            for change in batch.iter() {
                let (hash, change) = change?;
                if wants(&hash) {
                    picked.push((KeyId::of(change.key), change.version, change.action == Action::Delete));
                }
            }
        }
        Ok(picked)
    };
    let mut found = ChangesByKey::new();
    let keep = |lsn, picked: Vec<(KeyId, Option<i64>, bool)>, void: &[Bytes]| {
        let void = HashSet::<_>::from_iter(void.iter().map(|key| KeyId::of(key)));
        for (key, version, is_delete) in picked.into_iter().filter(|(key, ..)| !void.contains(key)) {
            let change = LoggedChange { lsn, version };
            let changes = found.entry(key).or_insert(KeyChanges { last: change, last_delete: None });
            if version >= changes.last.version {
                changes.last = change;
                changes.last_delete = if is_delete { Some(change) } else { changes.last_delete };
            }
        }
        // The search counts in hashes, and an entry takes the room of several.
        found.len() * size_of::<(KeyId, KeyChanges)>() / (2 * size_of::<KeyHash>())
    };
    let extent = log.search_writes(table, earlier.catalog(), since, until, pick, keep).await?;
    Ok((found, extent))
}
