//! How a follower stops before a record with two meanings, and finds what an operator has answered.

use std::collections::BTreeSet;

use postgres_protocol::escape::escape_identifier;
use silt_core::Result;
use silt_core::catalog::{GivenAnswer, OriginTable, QuestionKind, TopicAnswer, TopicQuestion};

use super::{FollowerEnding, TopicFollower};
use crate::kafka::partition::PartitionReader;
use crate::postgres::pgoutput::{SentRow, SentValue};

/// One meaning of a record, by the statement that chooses it.
pub(super) enum Meaning {
    Answer(TopicAnswer),
    /// The first column gets the values of the second.
    Fill(String, String),
    Skip,
}

/// The nulls that an operator has declared to be true ones.
#[derive(Default)]
pub(super) struct TrueNulls {
    records: BTreeSet<(i32, i64)>,
    columns: Vec<usize>,
}

impl TrueNulls {
    pub fn of(table: &OriginTable) -> Self {
        let mut nulls = Self::default();
        for GivenAnswer { question, answer, .. } in &table.topic.answers {
            match answer {
                TopicAnswer::TrueNull => drop(nulls.records.insert((question.partition, question.offset))),
                TopicAnswer::AlwaysNull => nulls
                    .columns
                    .extend((0..table.columns.len()).filter(|&at| question.columns.contains(&table.columns[at].name))),
                _ => {}
            }
        }
        nulls
    }

    pub fn confirm(&self, partition: i32, offset: i64, row: &mut SentRow) {
        if self.records.is_empty() && self.columns.is_empty() {
            return;
        }
        let is_whole = self.records.contains(&(partition, offset));
        for (at, value) in row.iter_mut().enumerate() {
            if *value == SentValue::NullOrUnchanged && (is_whole || self.columns.contains(&at)) {
                *value = SentValue::Null;
            }
        }
    }
}

impl TopicFollower<'_> {
    /// About the reader's next record.
    pub(super) fn question(&self, index: usize, kind: QuestionKind) -> TopicQuestion {
        let reader = &self.readers[index];
        let stamp = reader.stamp.unwrap_or_default();
        TopicQuestion {
            kind,
            partition: reader.number,
            offset: reader.first().map_or(reader.taken.next_offset, |(record, _)| record.offset),
            version: stamp.version,
            sender: stamp.table,
            connector: stamp.connector,
            columns: Vec::new(),
            gone: Vec::new(),
        }
    }

    /// The latest answer to a question of this kind that was about the same thing.
    pub(super) fn answer(
        &self,
        place: usize,
        kind: QuestionKind,
        is_same: impl Fn(&GivenAnswer) -> bool,
    ) -> Option<&GivenAnswer> {
        self.applier.run.source.tables[place]
            .origin
            .topic
            .answers
            .iter()
            .rfind(|it| it.question.kind == kind && is_same(it))
    }

    /// Commits every earlier record. Each choice comes with the condition under which it is right.
    pub(super) async fn ask(
        &mut self,
        index: usize,
        question: TopicQuestion,
        what: &str,
        choices: &[(&str, Meaning)],
    ) -> Result<FollowerEnding> {
        self.commit().await?;
        Ok(self.asked(index, question, what, choices))
    }

    fn asked(&self, index: usize, question: TopicQuestion, what: &str, choices: &[(&str, Meaning)]) -> FollowerEnding {
        let reader = &self.readers[index];
        let PartitionReader { place, table, .. } = reader;
        let TopicQuestion { partition, offset, .. } = question;
        let source = &self.applier.run.source.name;
        let is_plain = source.starts_with(|it: char| it.is_ascii_lowercase())
            && source.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_');
        let source = if is_plain { source.clone() } else { escape_identifier(source) };
        let mut message = format!("{}, offset {offset}: {what}.", reader.place_text());
        for (condition, choice) in choices {
            let statement = match choice {
                Meaning::Answer(TopicAnswer::Recopy) => format!("RECOPY TABLE {table}"),
                Meaning::Answer(answer) => format!("RESUME TABLE {table} WITH {}", answer.word()),
                Meaning::Fill(column, from) => {
                    format!("FILL {table}.{} WITH COLUMN {}", escape_identifier(column), escape_identifier(from))
                }
                Meaning::Skip => format!("SKIP TABLE {table} PARTITION {partition} OFFSET {offset}"),
            };
            message += &format!(" {condition}: ALTER SOURCE {source} {statement};");
        }
        FollowerEnding::Asked { place: *place, question: Box::new(question), message }
    }

    /// Only the write of a record shows this doubt, which is `what`. Every earlier record has been committed by itself.
    pub(super) fn ask_about_null(&self, index: usize, offset: i64, what: &str) -> FollowerEnding {
        let table = &self.applier.run.source.tables[self.readers[index].place].origin;
        let names = table.columns.iter().map(|column| column.name.clone());
        let columns = names.filter(|name| what.contains(&format!("{}.{name} is null,", table.name))).collect();
        let choices = [
            ("If the update has made it null", Meaning::Answer(TopicAnswer::TrueNull)),
            (
                "If its type is an array of texts, JSON, bytes, UUIDs, dates, INT or BIGINT, for which Debezium has a placeholder",
                Meaning::Answer(TopicAnswer::AlwaysNull),
            ),
            (
                "Otherwise give the table REPLICA IDENTITY FULL, have Debezium make an incremental snapshot, and do without this update",
                Meaning::Skip,
            ),
        ];
        self.asked(index, TopicQuestion { offset, columns, ..self.question(index, QuestionKind::Null) }, what, &choices)
    }

    pub(super) async fn ask_about_rewind(&mut self, index: usize) -> Result<FollowerEnding> {
        let choices = [
            (
                "If that has lost no change, or another connector has the same name",
                Meaning::Answer(TopicAnswer::NoLoss),
            ),
            (
                "If it has, then for every table of that database delete the topic's records, have Debezium make a new snapshot, and run",
                Meaning::Answer(TopicAnswer::Recopy),
            ),
            ("If this is only a late change, whose row a TRUNCATE has since removed", Meaning::Skip),
        ];
        let what = "the database's log has gone back, as after a restore or a move to another server";
        self.ask(index, self.question(index, QuestionKind::Rewind), what, &choices).await
    }
}
