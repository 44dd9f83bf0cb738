//! Where a table stands in one partition. The log keeps that as a few numbers, which are committed with the rows.

use std::collections::BTreeMap;

use silt_core::{TableId, UnixMillis};

const PARTS: [&str; 14] = [
    "",
    " epoch",
    " witness offset",
    " witness",
    " deleted key",
    " whole at",
    " thinned",
    " holes",
    " put off log",
    " put off from",
    " put off until",
    " put off position",
    " put off micros",
    " put off step",
];

#[derive(Clone, Copy, PartialEq)]
pub(super) struct PartitionPosition {
    pub next_offset: i64,
    /// That of the record before, or -1. By this, the broker tells whether it still has that record.
    pub leader_epoch: i32,
    /// The offset and the digest of the last record. A cluster that is restored from its disks uses the same epochs again.
    pub witness: Option<(i64, u64)>,
    /// The digest of the last record's key if that was a delete, or else zero. The tombstone that follows it means nothing more.
    pub deleted_key: u64,
    /// Every record that the partition had at this time is before the position.
    pub whole_at: UnixMillis,
    /// A record before this offset may have taken the place of one that compaction removed unread.
    pub thinned_until: i64,
    /// The same, but the first reply of a copy counts too, and so do the records that Kafka had deleted before that began.
    pub holes_until: i64,
    /// The last changes that were left for [Connect to send again](super::rewinds).
    pub put_off: PutOffChanges,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct PutOffChanges {
    pub log: u32,
    pub from: i64,
    pub until: i64,
    /// The [`sort_key`](super::stamp::sort_key) of the latest that has been passed, here or before.
    pub latest: [u64; 3],
}

impl PartitionPosition {
    pub fn at(next_offset: i64) -> Self {
        Self {
            next_offset,
            leader_epoch: -1,
            witness: None,
            deleted_key: 0,
            whole_at: UnixMillis(0),
            thinned_until: 0,
            holes_until: 0,
            put_off: PutOffChanges::default(),
        }
    }

    /// They belong to the table, so a new copy has its own.
    pub fn names(table: TableId, partition: i32) -> [String; PARTS.len()] {
        PARTS.map(|part| format!("{} {partition}{part}", table.0))
    }

    pub fn take_from(stored: &mut BTreeMap<String, u64>, names: &[String; PARTS.len()]) -> Option<Self> {
        let [
            offset,
            epoch,
            witness_offset,
            witness,
            deleted_key,
            whole_at,
            thinned_until,
            holes_until,
            log,
            from,
            until,
            latest @ ..,
        ] = names.each_ref().map(|name| stored.remove(name).unwrap_or(0));
        (offset > 0).then(|| Self {
            next_offset: (offset - 1) as i64,
            leader_epoch: (epoch as i64 - 1) as i32,
            witness: (witness > 0).then_some((witness_offset as i64, witness)),
            deleted_key,
            whole_at: UnixMillis(whole_at),
            thinned_until: thinned_until as i64,
            holes_until: holes_until.max(thinned_until) as i64,
            put_off: PutOffChanges { log: log as u32, from: from as i64, until: until as i64, latest },
        })
    }

    pub fn stored(self) -> [u64; PARTS.len()] {
        let epoch = (i64::from(self.leader_epoch.max(-1)) + 1) as u64;
        let [position, micros, step] = self.put_off.latest;
        let (witness_offset, witness) = self.witness.unwrap_or_default();
        [
            self.next_offset as u64 + 1,
            epoch,
            witness_offset as u64,
            witness,
            self.deleted_key,
            self.whole_at.0,
            self.thinned_until as u64,
            self.holes_until as u64,
            self.put_off.log.into(),
            self.put_off.from as u64,
            self.put_off.until as u64,
            position,
            micros,
            step,
        ]
    }
}
