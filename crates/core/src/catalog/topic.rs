//! What a source from Kafka has learned about one topic.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginTopic {
    pub name: String,
    /// It tells the topic from a later one of its name.
    pub id: String,
    /// Unused since data version 17.
    pub truncated_at_micros: Option<i64>,
    pub skipped: Vec<SkippedRecords>,
    /// They are from before data version 17, and move to `columns` when that is first filled.
    pub backfills: Vec<TopicBackfill>,
    /// For each of the table's columns, once a record has had a schema.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub columns: Vec<TopicColumn>,
    /// The `TRUNCATE` that has caused the present copy, which leaves out all that came before it.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub truncation: Option<ChangeVersion>,
    /// The times, by the database's clock, at which the positions in its log began anew.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub resets_at_micros: Vec<u64>,
    /// Whether every row of the table came from the topic, so that a copy of the whole topic loses none.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub has_all_rows: bool,
    /// Whether the source had the topic before its first record, so that its first copy may miss none.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub was_awaited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SkippedRecords {
    pub partition: i32,
    pub first: i64,
    pub last: i64,
}

/// The value of a column in the records that are older than it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopicBackfill {
    pub column: usize,
    pub text: String,
    pub added_by_micros: Option<i64>,
}

/// What the schemas of the records have told about a column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopicColumn {
    /// The first record that had it.
    pub added_by: Option<ChangeVersion>,
    /// The text of its value in the records before that.
    pub backfill: Option<String>,
    /// The place of the column that it may have been before a rename.
    pub renamed_from: Option<usize>,
    /// Whether later records have lacked it.
    pub is_gone: bool,
    /// Whether there have been records from before it.
    pub has_older_rows: bool,
    /// Whether the table has rows from those that have yet to be given their values.
    pub needs_fill: bool,
    /// Whether the table may have nulls in it, where the database has values.
    pub may_lack_values: bool,
    /// Whether its type has held the one that records declared. If not, a user has chosen it, and values are converted to it.
    pub follows_type: bool,
}

/// Where a change stands in the history of its database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeVersion {
    /// Positions can be compared only within one log. It is zero if the record has no position that Silt knows.
    pub log: u32,
    /// In PostgreSQL, the end of the commit before its own. In MySQL, its file and its place in that.
    pub position: u64,
    /// In PostgreSQL, its own LSN. In MySQL, its row in the event.
    pub step: u64,
    /// Its transaction's id or GTID, or zero.
    pub transaction: u64,
    /// By the database's clock.
    pub changed_at_micros: u64,
    /// By the clock of a worker of Kafka Connect.
    pub sent_at_micros: u64,
    /// Whether it is a row that a snapshot has read.
    pub is_snapshot: bool,
}
