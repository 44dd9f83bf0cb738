//! The latest changes of recent keys, and how they are read back from the topic after a start.

use std::collections::{BTreeMap, HashMap};

use silt_core::catalog::ChangeVersion;

use super::{Mark, SNAPSHOTS, TRUNCATES, TakenChanges};
use crate::kafka::stamp::{RecordKind, RecordStamp, compare_at_best, precedes};

/// The latest change of each key that has had one since the `floors`.
#[derive(Default)]
pub(super) struct RecentKeys {
    pub capacity: usize,
    pub newer: HashMap<u64, ChangeVersion>,
    pub older: HashMap<u64, ChangeVersion>,
    /// By log.
    pub floors: BTreeMap<u32, Mark>,
    pub has_forgotten: bool,
}

impl RecentKeys {
    pub fn get(&self, key: u64) -> Option<&ChangeVersion> {
        self.newer.get(&key).or_else(|| self.older.get(&key))
    }

    pub fn insert(&mut self, key: u64, version: ChangeVersion) {
        if self.newer.len() >= self.capacity {
            for (key, version) in std::mem::replace(&mut self.older, std::mem::take(&mut self.newer)) {
                if !self.older.contains_key(&key) {
                    self.raise_floor(&version);
                    self.has_forgotten = true;
                }
            }
        }
        self.newer.insert(key, version);
    }

    pub fn raise_floor(&mut self, version: &ChangeVersion) {
        self.floors.entry(version.log).or_default().raise(version, 0);
    }

    pub fn reaches(&self, version: &ChangeVersion) -> bool {
        self.floors.get(&version.log).is_none_or(|floor| precedes(&floor.version, version))
    }
}

/// When Debezium sent the latest rows of incremental snapshots, by their keys.
#[derive(Default)]
pub(super) struct RecentRows {
    newer: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
}

impl RecentRows {
    pub fn sent_at_micros(&self, key: u64) -> Option<u64> {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    pub fn insert(&mut self, key: u64, sent_at_micros: u64, capacity: usize) {
        if self.newer.len() >= capacity {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, sent_at_micros.max(self.sent_at_micros(key).unwrap_or(0)));
    }
}

impl TakenChanges {
    /// How many of each partition's last records [`Self::recall`] has room for.
    pub fn records_to_recall(&self) -> i64 {
        self.recent.capacity.div_ceil(self.partitions).max(4) as i64
    }

    /// Which tables have rows in the topic, and which snapshot was the last, if no marks tell that.
    fn recall_senders(&mut self, tails: &[PartitionTail]) {
        let stamps = tails.iter().flat_map(|tail| &tail.stamps);
        let truncations = stamps.clone().filter(|it| it.kind == RecordKind::Truncate);
        let last_truncation = truncations
            .map(|it| &it.version)
            .reduce(|last, it| if compare_at_best(it, last).is_gt() { it } else { last });
        for stamp in stamps.filter(|it| it.kind == RecordKind::Upsert) {
            if last_truncation.is_none_or(|truncation| compare_at_best(&stamp.version, truncation).is_gt()) {
                self.note_rows_of(stamp);
            }
            if stamp.version.is_snapshot && stamp.version.log != 0 {
                self.raise_mark(SNAPSHOTS, &stamp.version);
            }
        }
    }

    /// Learns the recent keys anew, from the last records that each partition has passed.
    pub fn recall(&mut self, tails: Vec<PartitionTail>) {
        if self.lacks_marks {
            self.recall_senders(&tails);
        }
        tails.iter().flat_map(|tail| &tail.stamps).for_each(|stamp| self.note_incremental_row(stamp));
        self.recent = RecentKeys { capacity: self.recent.capacity, ..RecentKeys::default() };
        for PartitionTail { partition, is_whole, stamps } in tails {
            let mut seen = BTreeMap::<u32, Mark>::new();
            for (at, RecordStamp { kind, key, version, .. }) in stamps.iter().enumerate() {
                match (kind, *key) {
                    (RecordKind::Truncate, _) if self.lacks_marks => self.raise_mark(TRUNCATES, version),
                    (RecordKind::Tombstone, Some(key)) if at > 0 && stamps[at - 1].key != Some(key) => {
                        self.recent.insert(key, *version)
                    }
                    (RecordKind::Upsert | RecordKind::Delete, Some(key))
                        if version.log != 0 && !version.is_snapshot =>
                    {
                        if !is_whole && !seen.contains_key(&version.log) {
                            self.recent.raise_floor(version);
                        }
                        seen.entry(version.log).or_default().raise(version, 0);
                        // One that is past the mark was not written here, and may have been put off.
                        let mark = self.marks.get(&(partition, version.log)).filter(|_| !self.lacks_marks);
                        if mark.is_some_and(|mark| precedes(&mark.version, version)) {
                            continue;
                        }
                        // Without marks, every record was written, so the table has the last and not the greatest.
                        if self.lacks_marks || self.recent.get(key).is_none_or(|last| !precedes(version, last)) {
                            self.recent.insert(key, *version);
                        }
                        if self.lacks_marks {
                            self.raise_mark(partition, version);
                        }
                    }
                    _ => {}
                }
            }
            // The tail may be all repeats, or Kafka may have deleted it.
            let is_unseen = |mark: &&ChangeVersion| seen.get(&mark.log).is_none_or(|it| precedes(&it.version, mark));
            for mark in Vec::from_iter(self.marks_of(partition).filter(is_unseen).copied()) {
                self.recent.raise_floor(&mark);
            }
        }
        self.may_recall = false;
        if !self.lacks_marks {
            self.recalled_marks = self.marks.range((0, 0)..).map(|(_, mark)| mark.version).collect();
        }
        self.lacks_marks = false;
    }
}

pub(in crate::kafka) struct PartitionTail {
    pub partition: i32,
    /// Whether the partition has never had an earlier record.
    pub is_whole: bool,
    pub stamps: Vec<RecordStamp>,
}
