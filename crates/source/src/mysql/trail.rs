//! Where a reader of the binary log is: in which file, how far into a transaction, and after which one.

use silt_core::Result;

use super::binlog::{self, BinlogEvent, EventHeader};
use super::gtids::Gtid;
use super::server::fingerprint;
use super::statement::StatementKind;

/// A place between two transactions, in one server's log.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct LogPlace {
    /// The fingerprint of the file's name.
    pub file: u64,
    /// It tells the file from a later one of its name.
    pub made_at_seconds: u64,
    pub offset: u64,
}

impl LogPlace {
    pub const FIRST_OFFSET: u64 = 4;
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct SeenTransaction {
    pub gtid: Gtid,
    /// The second of its first change, and a checksum of them all. It leaves out what differs on a replica: offsets, tables' ids,
    /// the time of the commit, and how rows are divided among events.
    pub digest: u64,
}

impl SeenTransaction {
    pub fn seconds(&self) -> u64 {
        self.digest >> 32
    }
}

#[derive(Default, PartialEq)]
enum TransactionStage {
    #[default]
    Between,
    /// It ends with its first statement, unless that is `BEGIN`.
    Announced,
    Open,
}

#[derive(Default)]
pub(super) struct LogTrail {
    pub place: LogPlace,
    pub last: Option<SeenTransaction>,
    next_file: u64,
    stage: TransactionStage,
    gtid: Gtid,
    first_change_seconds: Option<u64>,
    changes: crc32fast::Hasher,
}

impl LogTrail {
    pub fn at(place: LogPlace, last: Option<SeenTransaction>) -> Self {
        Self { place, last, ..Self::default() }
    }

    pub fn is_between(&self) -> bool {
        self.stage == TransactionStage::Between
    }

    pub fn pass(&mut self, event: &BinlogEvent, header: EventHeader) -> Result<()> {
        match event {
            BinlogEvent::NextFile(name) => self.next_file = fingerprint(name),
            // A stream that starts within a file is sent its beginning too.
            BinlogEvent::FileBegun { seconds } if self.next_file != self.place.file => {
                self.place =
                    LogPlace { file: self.next_file, made_at_seconds: *seconds, offset: LogPlace::FIRST_OFFSET }
            }
            BinlogEvent::Begin { gtid, is_open, .. } => {
                self.stage = if *is_open { TransactionStage::Open } else { TransactionStage::Announced };
                self.gtid = gtid.clone();
                self.first_change_seconds = None;
                self.changes.reset();
            }
            BinlogEvent::Rows { has_old, has_new, rows, .. } => {
                let mut rows = rows.clone();
                binlog::has_whole_rows(&mut rows, usize::from(*has_old) + usize::from(*has_new))?;
                self.add_change(&rows.0, header);
            }
            BinlogEvent::Statement { kind: StatementKind::Begin, .. } => self.stage = TransactionStage::Open,
            BinlogEvent::Statement { kind: StatementKind::Commit | StatementKind::Rollback, .. }
            | BinlogEvent::Commit
            | BinlogEvent::Prepared => self.end_transaction(header),
            BinlogEvent::Statement { text, .. } => {
                // A replica of MariaDB adds these words to the drop of a table or a sequence.
                text.splitn(2, " if exists").for_each(|part| self.add_change(part.as_bytes(), header));
                if self.stage == TransactionStage::Announced {
                    self.end_transaction(header);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add_change(&mut self, bytes: &[u8], header: EventHeader) {
        self.first_change_seconds.get_or_insert(header.seconds);
        self.changes.update(bytes);
    }

    fn end_transaction(&mut self, header: EventHeader) {
        let digest = self.first_change_seconds.unwrap_or(0) << 32 | u64::from(self.changes.clone().finalize());
        self.last = Some(SeenTransaction { gtid: self.gtid.clone(), digest });
        self.place.offset = header.end_offset;
        self.stage = TransactionStage::Between;
    }
}
