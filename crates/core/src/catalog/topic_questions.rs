//! The records that two histories of a database would both have sent, and what an operator has said that they mean.
//!
//! A source stops before such a record. It finds each question again from the records, so one that is cleared without an answer is
//! only asked again. Answers are kept for later copies.

use serde::{Deserialize, Serialize};

use super::change_version::ChangeVersion;
use crate::marks::Fill;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuestionKind {
    /// A snapshot of one reading begins, from a sender that has rows. It may be of only some rows, or follow deletes that were lost.
    Snapshot,
    /// A change follows such a snapshot, and may have been made before that was read.
    Replay,
    /// A `TRUNCATE` meets rows whose sender is not known.
    Truncate,
    /// A column is gone, unless a neighbor was dropped and it has taken that one's name.
    Drop,
    /// A null may stand for a large value that has not changed.
    Null,
    /// A text comes for a column of another type, and nothing tells whether a user chose that.
    Text,
    /// A change has an early position and a new time.
    Rewind,
    /// A release before data version 18 had warned that the table may keep rows which its database has deleted.
    DeletedRows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TopicAnswer {
    Recopy,
    SkipSnapshot,
    MergeSnapshot,
    Still,
    RemoveRows,
    KeepRows,
    Dropped,
    Renamed,
    TrueNull,
    AlwaysNull,
    ChosenType,
    NoLoss,
}

impl TopicAnswer {
    pub fn word(self) -> &'static str {
        match self {
            Self::Recopy => "RECOPY",
            Self::SkipSnapshot => "SKIP_SNAPSHOT",
            Self::MergeSnapshot => "MERGE_SNAPSHOT",
            Self::Still => "STILL",
            Self::RemoveRows => "REMOVE_ROWS",
            Self::KeepRows => "KEEP_ROWS",
            Self::Dropped => "DROPPED",
            Self::Renamed => "RENAMED",
            Self::TrueNull => "TRUE_NULL",
            Self::AlwaysNull => "ALWAYS_NULL",
            Self::ChosenType => "CHOSEN_TYPE",
            Self::NoLoss => "NO_LOSS",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopicQuestion {
    pub kind: QuestionKind,
    pub partition: i32,
    pub offset: i64,
    /// That of the record, or for a replay that of the snapshot.
    pub version: ChangeVersion,
    /// See [`TopicSender`](super::TopicSender) for both.
    pub sender: u32,
    pub connector: u32,
    /// The columns whose values are in doubt.
    pub columns: Vec<String>,
    /// For a drop, the columns that are gone, each with its [generation](super::ColumnLife::generation).
    pub gone: Vec<(String, u32)>,
}

impl TopicQuestion {
    pub fn answers(&self) -> &'static [TopicAnswer] {
        use TopicAnswer::*;
        match self.kind {
            QuestionKind::Snapshot => &[SkipSnapshot, MergeSnapshot, Recopy],
            QuestionKind::Replay => &[Still, Recopy],
            QuestionKind::Truncate => &[RemoveRows, KeepRows],
            QuestionKind::Drop => &[Dropped, Renamed],
            QuestionKind::Null => &[TrueNull, AlwaysNull],
            QuestionKind::Text => &[ChosenType, Recopy],
            QuestionKind::Rewind => &[NoLoss, Recopy],
            QuestionKind::DeletedRows => &[KeepRows, Recopy],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GivenAnswer {
    pub question: TopicQuestion,
    pub answer: TopicAnswer,
    /// The column and the value of the `FILL` that was the answer, if one was.
    pub fill: Option<(String, Fill)>,
}
