//! Which of a database's tables have sent a topic's records, with which columns, and so what the mark of each row means.
//!
//! This is committed with the rows. Marks and the history of columns outlast a copy, whose older records are then merely late.

use serde::{Deserialize, Serialize};

use super::change_version::ChangeVersion;
use crate::ColumnType;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicSenders {
    /// In the order of their ids.
    pub senders: Vec<TopicSender>,
    /// The first is mark 1. None is ever removed.
    pub marks: Vec<SenderMark>,
    /// By the places of the table's columns.
    pub columns: Vec<ColumnLife>,
    /// What the rows of mark 0 are, in the table that the records are written to.
    pub unmarked: UnmarkedRows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnmarkedRows {
    #[default]
    None,
    /// The table had them before its source.
    Given,
    /// A release before data version 18 wrote them.
    Upgraded,
    /// The same, and it had warned that the database may have deleted some.
    MaybeDeleted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SenderMark {
    pub sender: u32,
    /// The places of the columns whose present values its rows did not get from a record, in order. Each comes with the number of
    /// the first of that column's [gaps](crate::marks::ColumnGap) that they are in.
    pub lacking: Vec<(u16, u32)>,
}

/// One of the database's tables. Several share a topic if they are partitions or shards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicSender {
    /// A digest of the names of its connector, database, schema and table.
    pub id: u32,
    /// A digest of the first two, or zero if that is not known yet.
    pub connector: u32,
    /// Those of its latest record, in their order.
    pub columns: Vec<SentColumn>,
    /// The first record with those, and the first with the ones before.
    pub since: TopicPlace,
    pub formerly_since: TopicPlace,
    /// The places of the columns that it is known to have had, and to lack now.
    pub dropped: Vec<u16>,
    /// By the places of the columns, the last [generation](ColumnLife::generation) of each that it has shown.
    pub generations: Vec<u32>,
    pub taken: SenderProgress,
}

/// What the table that the records are written to has taken from one sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SenderProgress {
    /// When Debezium sent its first row since its last `TRUNCATE`, if it has sent any.
    pub first_sent_micros: Option<u64>,
    pub truncation: Option<ChangeVersion>,
    pub reading: Option<SnapshotReading>,
}

/// A snapshot that reads all its rows at once, as an incremental one does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotReading {
    pub first_row: ChangeVersion,
    /// When Debezium sent its last row.
    pub ended_at_micros: Option<u64>,
    pub is_skipped: bool,
    /// Whether changes from before it may follow it.
    pub may_be_blocking: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentColumn {
    /// In the table.
    pub place: u16,
    /// As its schema declared it, if it had one.
    pub ty: Option<ColumnType>,
    /// Whether it declared a time with at most three decimal places.
    pub is_in_millis: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicPlace {
    pub version: ChangeVersion,
    pub partition: i32,
    pub offset: i64,
}

/// A record that has shown a change to a column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnEvent {
    pub at: TopicPlace,
    pub sender: u32,
    pub connector: u32,
}

/// A column has returned, moved or been given another type, so its older values count no longer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnRenewal {
    pub event: ColumnEvent,
    /// Whether it holds for the sender's siblings too, as it does unless one of them had shown it already.
    pub is_first: bool,
    /// The number of the gap that it has opened.
    pub gap: u32,
}

/// What the records have told about one name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnLife {
    pub presence: ColumnPresence,
    /// Whether the topic's first record had it.
    pub is_original: bool,
    /// The first record that had it, unless it is original or from before an upgrade.
    pub arrival: Option<TopicPlace>,
    pub renewals: Vec<ColumnRenewal>,
    /// How often it has been renewed, if what siblings show in turn is counted once.
    pub generation: u32,
    /// The number of its latest gap. The first is that of its arrival.
    pub last_gap: u32,
    /// The first drop of its present generation.
    pub drop: Option<ColumnEvent>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnPresence {
    #[default]
    Unseen,
    /// The table had it at an upgrade, and no record tells whether the database had.
    Inherited,
    InSnapshots,
    /// Only snapshots have had it, and a change of PostgreSQL has not: it is dropped, generated or not published.
    Missed,
    /// The same, and another snapshot has had it since.
    MissedAgain,
    InChanges,
}
