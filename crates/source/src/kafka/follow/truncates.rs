//! A `TRUNCATE` removes the rows of its own sender. Only an operator can tell whose the rows of mark 0 are.

use std::collections::BTreeSet;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::{GivenAnswer, OriginTable, QuestionKind, TopicAnswer, TopicSenders, UnmarkedRows};

use super::marking::KnownMarks;
use super::questions::Meaning;
use super::{FollowerEnding, TopicFollower};
use crate::kafka::cluster::EARLIEST;
use crate::kafka::own_rows;
use crate::kafka::stamp::RecordStamp;
use crate::run::cannot_follow;

impl TopicFollower<'_> {
    pub(super) async fn take_truncate(&mut self, index: usize, stamp: &RecordStamp) -> Result<Option<FollowerEnding>> {
        let place = self.readers[index].place;
        if !self.topics[place].taken.starts_from(&stamp.version) {
            let Some(removes_unmarked) = self.owns_unmarked_rows(index, stamp).await? else {
                let choices = [
                    (
                        "If they are all its own, or their tables are truncated with it",
                        Meaning::Answer(TopicAnswer::RemoveRows),
                    ),
                    ("If none is", Meaning::Answer(TopicAnswer::KeepRows)),
                    (
                        "If some are, delete the topic's records, have Debezium make a new snapshot, and run",
                        Meaning::Answer(TopicAnswer::Recopy),
                    ),
                ];
                let what = "one of the tables that may share the topic is truncated, and the table has rows of unknown senders";
                return self.ask(index, self.question(index, QuestionKind::Truncate), what, &choices).await.map(Some);
            };
            self.remove_rows_of(place, stamp.table, removes_unmarked).await?;
        }
        self.topics[place].senders.progress_mut(stamp.table).truncation = Some(stamp.version);
        Ok(None)
    }

    /// Whether the `TRUNCATE` leaves no row of mark 0, if that is known.
    async fn owns_unmarked_rows(&mut self, index: usize, stamp: &RecordStamp) -> Result<Option<bool>> {
        let place = self.readers[index].place;
        let topic = &self.topics[place];
        let is_alone = !topic.senders.have_others_rows(stamp.table) && !topic.taken.has_other_tables(stamp);
        if topic.senders.stored().unmarked == UnmarkedRows::None || (is_alone && stamp.has_own_topic) {
            return Ok(Some(true));
        }
        let asked = self.question(index, QuestionKind::Truncate);
        if let Some(given) = self.answer(place, asked.kind, |it: &GivenAnswer| it.question == asked) {
            return Ok(Some(given.answer == TopicAnswer::RemoveRows));
        }
        self.commit().await?;
        self.applier.settle().await?;
        let run = &*self.applier.run;
        let has_any =
            own_rows::has_any(run, run.source.tables[place].target(), Some(&BTreeSet::from([0]))).boxed().await?;
        Ok((!has_any).then_some(true))
    }

    pub(super) async fn remove_rows_of(&mut self, place: usize, sender: u32, removes_unmarked: bool) -> Result<()> {
        self.commit().await?;
        let senders = &mut self.topics[place].senders;
        if removes_unmarked && !senders.have_others_rows(sender) {
            self.applier.truncate(place).await?;
            self.applier.is_full = true;
        } else {
            let mut marks = senders.marks_of(sender);
            marks.extend(removes_unmarked.then_some(0));
            if !marks.is_empty() {
                self.applier.settle().await?;
                let target = self.applier.run.source.tables[place].target();
                let removed = own_rows::remove(self.applier.run, target, &marks).boxed().await;
                self.position = self.applier.run.position;
                removed?;
            }
        }
        senders.progress_mut(sender).first_sent_micros = None;
        if removes_unmarked {
            senders.set_unmarked(UnmarkedRows::None);
        }
        // The sender's next row must be noted as its first.
        self.topics[place].marks = KnownMarks::default();
        Ok(())
    }

    /// The table has changes from after the reader's next record, a `TRUNCATE`. A copy takes them in their order.
    pub(super) async fn copy_for_late_truncate(&mut self, index: usize, stamp: &RecordStamp) -> Result<FollowerEnding> {
        let place = self.readers[index].place;
        self.commit().await?;
        self.applier.settle().await?;
        let mut table = Box::new(OriginTable::clone(&self.applier.run.source.tables[place].origin));
        let is_whole = self.cluster.offsets_at(&table.topic.name, EARLIEST).await?.values().all(|&first| first == 0);
        let (reader, topic) = (&self.readers[index], &self.topics[place]);
        let can_copy_all = is_whole && table.topic.has_all_rows && !reader.is_copying;
        let TopicSenders { senders, unmarked, .. } = topic.senders.stored();
        let is_alone = senders.iter().all(|it| it.id == stamp.table) && !topic.taken.has_other_tables(stamp);
        if is_alone && (stamp.has_own_topic || (*unmarked == UnmarkedRows::None && !can_copy_all)) {
            table.topic.truncation = Some(stamp.version);
        } else if !can_copy_all {
            return Err(cannot_follow(format!(
                "this TRUNCATE of one of the tables that may share the topic has come after later changes of that table. To mend it, {}",
                reader.remedy()
            )));
        }
        Ok(FollowerEnding::NeedsCopy { place, table })
    }

    /// An upgrade ends every warning, so one about deleted rows becomes a question.
    pub(super) async fn ask_about_deleted_rows(&mut self, place: usize) -> Result<Option<FollowerEnding>> {
        if self.topics[place].senders.stored().unmarked != UnmarkedRows::MaybeDeleted {
            return Ok(None);
        }
        if self.answer(place, QuestionKind::DeletedRows, |_| true).is_some() {
            self.topics[place].senders.set_unmarked(UnmarkedRows::Upgraded);
            return Ok(None);
        }
        let choices = [
            ("If it does not", Meaning::Answer(TopicAnswer::KeepRows)),
            (
                "Otherwise delete the topic's records, have Debezium make a new snapshot, and run",
                Meaning::Answer(TopicAnswer::Recopy),
            ),
        ];
        let what =
            "since a snapshot or a TRUNCATE before the upgrade, the table may keep rows that its database has deleted";
        let index = self.topics[place].readers.start;
        self.ask(index, self.question(index, QuestionKind::DeletedRows), what, &choices).await.map(Some)
    }
}
