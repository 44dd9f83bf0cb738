//! What a source from Kafka has learned about one topic.

use serde::{Deserialize, Serialize};

use super::change_version::ChangeVersion;
use super::topic_questions::{GivenAnswer, QuestionKind, TopicAnswer, TopicQuestion};
use super::topic_senders::TopicSenders;
use crate::marks::Fill;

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
    /// It is absent until the table's first run, and until the first one after an upgrade.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub senders: Option<TopicSenders>,
    /// About the record before which the source has stopped.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub question: Option<TopicQuestion>,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub answers: Vec<GivenAnswer>,
}

impl OriginTopic {
    /// Ends the open question, if there is one. An answer that it does not take is not kept.
    pub fn answer(&mut self, answer: TopicAnswer) {
        let Some(question) = self.question.take().filter(|it| it.answers().contains(&answer)) else { return };
        match question.kind {
            QuestionKind::Rewind => self.resets_at_micros.push(question.version.changed_at_micros),
            _ => self.answers.push(GivenAnswer { question, answer, fill: None }),
        }
    }

    /// Returns whether the open question is a drop that this `FILL` answers.
    pub fn answer_by_fill(&mut self, column: &str, fill: Fill) -> bool {
        let is_about_it =
            |it: &mut TopicQuestion| it.kind == QuestionKind::Drop && it.columns.iter().any(|it| it == column);
        let Some(question) = self.question.take_if(is_about_it) else { return false };
        self.answers.push(GivenAnswer {
            question,
            answer: TopicAnswer::Renamed,
            fill: Some((column.to_owned(), fill)),
        });
        true
    }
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

/// What the schemas of the records have told about a column. Since data version 18, all but `follows_type` is read only at an upgrade.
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
