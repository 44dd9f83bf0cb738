//! How a follower takes the DDL that a record shows.
//!
//! A column is held in the commit that adds it, or in one before the first record that shows its change.

use std::collections::BTreeSet;

use futures::FutureExt;
use silt_core::catalog::{
    ColumnPresence, MirrorState, MirroredTable, OriginTable, QuestionKind, SentColumn, TopicAnswer, TopicPlace,
    TopicQuestion,
};
use silt_core::error::SqlState;
use silt_core::marks::{Fill, HoldReason};
use silt_core::{ColumnType, Error, Result};

use super::marking::KnownMarks;
use super::questions::Meaning;
use super::{FollowedTopic, FollowerEnding, TopicFollower, Turn};
use crate::apply::{GapNews, ToldDefault};
use crate::kafka::envelope::{TopicChange, TopicReader};
use crate::kafka::retyping;
use crate::kafka::senders::{ColumnChanges, NewGap, SentRecord};
use crate::kafka::shapes::{self, DeclaredColumn};
use crate::kafka::stamp::{RecordKind, RecordStamp};
use crate::postgres::describe::FoundTable;

/// The `FILL` that has answered a drop, by the place of its column.
type AnsweredFill = Option<(u16, Fill)>;

fn news_of(table: &OriginTable, NewGap { column, number, marks, reason, is_moot }: NewGap) -> GapNews {
    let column = table.columns[usize::from(column)].name.clone();
    let answer = is_moot.then(|| Fill::Column(column.clone()));
    GapNews { column, number, marks, reason, told: ToldDefault::Unusable, answer }
}

impl TopicFollower<'_> {
    pub(super) fn sent_record<'c>(&self, index: usize, columns: &'c [SentColumn]) -> SentRecord<'c> {
        let reader = &self.readers[index];
        let (record, stamp) = reader.first().expect("it has just been read");
        SentRecord {
            at: TopicPlace { version: stamp.version, partition: reader.number, offset: record.offset },
            sender: stamp.table,
            connector: stamp.connector,
            is_understated: stamp.is_understated,
            columns,
        }
    }

    /// Makes the table hold the reader's next record, which declares these columns.
    pub(super) async fn grow(&mut self, index: usize, declared: Vec<DeclaredColumn>) -> Result<Turn> {
        let place = self.readers[index].place;
        self.commit().await?;
        self.applier.settle().await?;
        let source = self.applier.run.source.clone();
        let known = &source.tables[place].origin;
        if let Some(found) = shapes::grown(known, &declared, source.options.shard_column.is_some())? {
            if retyping::needs_copy(self.applier.run, &mut self.cluster, &self.readers[index], &found.table).await? {
                return Ok(Turn::Ends(FollowerEnding::NeedsCopy {
                    place,
                    table: retyping::for_copy(known, &found.table),
                }));
            }
            let columns = shapes::sent_columns(&found.table, &declared);
            if let Some(ending) = self.follow_columns(index, &columns, Some((found, &declared))).await? {
                return Ok(Turn::Ends(ending));
            }
        }
        let source = &self.applier.run.source;
        self.topics[place].records = TopicReader::new(&source.tables[place].origin, &source.options);
        Ok(Turn::Done)
    }

    /// Takes the DDL that the reader's next record shows. That may need the table to be `grown`, for the columns that it declares.
    pub(super) async fn follow_columns(
        &mut self,
        index: usize,
        columns: &[SentColumn],
        grown: Option<(FoundTable, &[DeclaredColumn])>,
    ) -> Result<Option<FollowerEnding>> {
        let place = self.readers[index].place;
        let record = self.sent_record(index, columns);
        if columns.is_empty() || (grown.is_none() && self.topics[place].senders.shows_nothing(&record)) {
            return Ok(None);
        }
        let known = self.applier.run.source.tables[place].origin.clone();
        let table = grown.as_ref().map_or(&*known, |(found, _)| &found.table);
        if let Some(ending) = self.ask_about_texts(index, table, columns).await? {
            return Ok(Some(ending));
        }
        // A table that has been taken over is written in place, and no earlier record can show a column going.
        let is_first = self.topics[place].senders.stored().senders.iter().all(|it| it.columns.is_empty());
        if is_first && self.applier.run.source.tables[place].state != MirrorState::Stale {
            let is_unsent = |column: &u16| columns.iter().all(|it| it.place != *column);
            let unsent = Vec::from_iter((0..known.columns.len() as u16).filter(is_unsent));
            self.check_policies(place, &unsent).await?;
        }
        // The history must not be committed before the holds that follow from it.
        let mut history = self.topics[place].senders.clone();
        let last = self.readers[index].stamp.and_then(|stamp| self.topics[place].taken.last_change_from(&stamp));
        let (gaps, answered) = match last.filter(|last| history.is_overtaken(&record, last)) {
            Some(last) => (history.follow_overtaken(table, known.columns.len(), &record, last), None),
            None => {
                let mut changes = history.changes(table, &record);
                self.check_policies(place, &changes.gone).await?;
                let Some(answered) = self.settle_heirs(index, table, &mut changes) else {
                    return self.ask_about_drop(index, table, &changes).await.map(Some);
                };
                (history.follow(table, known.columns.len(), &record, &changes), answered)
            }
        };
        let needs_ddl = !gaps.is_empty() || grown.is_some();
        if needs_ddl {
            self.commit().await?;
        }
        self.topics[place].senders = history;
        self.topics[place].marks = KnownMarks::default();
        let own =
            self.readers[index].first().and_then(|(record, _)| DeclaredColumn::of_record(record)).unwrap_or_default();
        let declared = grown.as_ref().map_or(&own[..], |(_, declared)| declared);
        let news = Vec::from_iter(gaps.into_iter().map(|gap| {
            let answer = answered.clone().filter(|(filled, _)| *filled == gap.column).map(|(_, fill)| fill);
            let news = news_of(table, gap);
            let told = declared.iter().find(|it| it.name == news.column).map(|it| it.default.clone());
            GapNews { told: told.unwrap_or(ToldDefault::Unusable), answer: answer.or(news.answer), ..news }
        }));
        if let Some((mut found, _)) = grown {
            found.table.topic.senders = Some(self.topics[place].senders.stored().clone());
            self.applier.describe(vec![(place, found)]).boxed().await?;
        }
        for gap in news {
            self.applier.hold(place, gap).boxed().await?;
        }
        if needs_ddl {
            self.commit().await?;
            self.applier.settle().await?;
        }
        if answered.is_some() {
            self.release_renamed_columns(place).await?;
        }
        Ok(None)
    }

    /// Fails if a policy uses one of these columns, which are about to be null. A null may well pass it.
    pub(super) async fn check_policies(&mut self, place: usize, gone: &[u16]) -> Result<()> {
        let run = &*self.applier.run;
        let MirroredTable { origin, mirror, .. } = &run.source.tables[place];
        let names = Vec::from_iter(gone.iter().map(|&column| &origin.columns[usize::from(column)].name));
        if names.is_empty() {
            return Ok(());
        }
        let catalog = run.node.log().snapshot().await?.catalog;
        let Some(table) = catalog.tables.get(mirror) else { return Ok(()) };
        for name in names {
            if let Some(policy) = (run.node.rules.policy_using)(&catalog, table, name)? {
                let message = format!(
                    "{}.{name} is no longer sent, and would be null for {policy}: alter or drop that, and run ALTER SOURCE with RESUME",
                    origin.name
                );
                return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
            }
        }
        Ok(())
    }

    /// Moves past a record whose row is not wanted. Its columns may still show DDL.
    pub(super) async fn skip_record(&mut self, index: usize) -> Result<Turn> {
        match self.read_first(index) {
            Ok(TopicChange::Outgrown(declared)) => return self.grow(index, declared).await,
            Ok(_) => {
                let columns = self.topics[self.readers[index].place].records.sent_columns.clone();
                if let Some(ending) = self.follow_columns(index, &columns, None).await? {
                    return Ok(Turn::Ends(ending));
                }
            }
            // The row is not needed.
            Err(_) => {}
        }
        self.readers[index].advance();
        Ok(Turn::Done)
    }

    /// Whether the reader's next record, which a later change of its key has overtaken, has columns that no other record has shown.
    pub(super) fn shows_overtaken_ddl(&mut self, index: usize, stamp: &RecordStamp) -> bool {
        let place = self.readers[index].place;
        let is_change = matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete) && !stamp.version.is_snapshot;
        if !is_change
            || self.topics[place].readers.len() == 1
            || !matches!(self.read_first(index), Ok(TopicChange::Upsert(_) | TopicChange::Delete(_)))
        {
            return false;
        }
        let FollowedTopic { records, taken, senders, .. } = &self.topics[place];
        let record = self.sent_record(index, &records.sent_columns);
        !record.columns.is_empty()
            && taken.last_change_from(stamp).is_some_and(|last| senders.is_overtaken(&record, &last))
    }

    async fn ask_about_texts(
        &mut self,
        index: usize,
        table: &OriginTable,
        columns: &[SentColumn],
    ) -> Result<Option<FollowerEnding>> {
        let place = self.readers[index].place;
        let lives = &self.topics[place].senders.stored().columns;
        let is_doubted = |sent: &&SentColumn| {
            let at = usize::from(sent.place);
            lives.get(at).is_some_and(|life| life.presence == ColumnPresence::Inherited)
                && sent.ty.is_some_and(|ty| ty.item() == ColumnType::Text)
                && !table.topic.columns[at].follows_type
                && !table.columns[at].held_as.item().widens_to(ColumnType::Text)
        };
        let doubted = Vec::from_iter(columns.iter().filter(is_doubted).map(|it| &table.columns[usize::from(it.place)]));
        let is_chosen =
            |name: &String| self.answer(place, QuestionKind::Text, |it| it.question.columns.contains(name)).is_some();
        let Some(column) = doubted.into_iter().find(|it| !is_chosen(&it.name)) else { return Ok(None) };
        let choices = [
            ("If that type was chosen for such texts", Meaning::Answer(TopicAnswer::ChosenType)),
            (
                "If the column has become a text, delete the topic's records, have Debezium make a new snapshot, and run",
                Meaning::Answer(TopicAnswer::Recopy),
            ),
        ];
        let what = format!(
            "{}.{} is {}, but is sent as text, and Kafka has no record from before the upgrade that would tell why",
            table.name, column.name, column.held_as
        );
        let question = TopicQuestion { columns: vec![column.name.clone()], ..self.question(index, QuestionKind::Text) };
        self.ask(index, question, &what, &choices).await.map(Some)
    }

    fn question_of_drop(&self, index: usize, table: &OriginTable, changes: &ColumnChanges) -> TopicQuestion {
        let lives = &self.topics[self.readers[index].place].senders.stored().columns;
        let name = |&column: &u16| table.columns[usize::from(column)].name.clone();
        TopicQuestion {
            columns: changes.heirs.iter().map(name).collect(),
            gone: changes.gone.iter().map(|column| (name(column), lives[usize::from(*column)].generation)).collect(),
            ..self.question(index, QuestionKind::Drop)
        }
    }

    /// Leaves only the heirs that an operator has not ruled out, unless none has answered. One answer serves for all senders.
    fn settle_heirs(&self, index: usize, table: &OriginTable, changes: &mut ColumnChanges) -> Option<AnsweredFill> {
        if changes.heirs.is_empty() {
            return Some(None);
        }
        let asked = self.question_of_drop(index, table, changes);
        let place = self.readers[index].place;
        let given = self.answer(place, asked.kind, |it| {
            (&it.question.gone, &it.question.columns) == (&asked.gone, &asked.columns)
        })?;
        let Some((name, fill)) = &given.fill else {
            changes.heirs.retain(|_| given.answer == TopicAnswer::Renamed);
            return Some(None);
        };
        let filled = table.columns.iter().position(|it| it.name == *name)? as u16;
        // Only this tells the whole of the DDL.
        if matches!((fill, &asked.gone[..]), (Fill::Column(from), [(gone, _)]) if from == gone) {
            changes.heirs = BTreeSet::from([filled]);
        }
        Some(Some((filled, fill.clone())))
    }

    async fn ask_about_drop(
        &mut self,
        index: usize,
        table: &OriginTable,
        changes: &ColumnChanges,
    ) -> Result<FollowerEnding> {
        let question = self.question_of_drop(index, table, changes);
        let listed =
            |names: Vec<&String>| Vec::from_iter(names.iter().map(|name| format!("{}.{name}", table.name))).join(", ");
        let what = format!(
            "{} is gone, and {} may have taken its values, by a drop and a rename",
            listed(question.gone.iter().map(|(name, _)| name).collect()),
            listed(question.columns.iter().collect())
        );
        let mut choices =
            vec![("If every name that is left has kept its own values", Meaning::Answer(TopicAnswer::Dropped))];
        if let ([heir], [(gone, _)]) = (&question.columns[..], &question.gone[..]) {
            choices.push(("If it has", Meaning::Fill(heir.clone(), gone.clone())));
        }
        choices.push(("To hold whatever may have, until a FILL or a snapshot", Meaning::Answer(TopicAnswer::Renamed)));
        self.ask(index, question, &what, &choices).await
    }

    /// A column that only snapshots have had is not generated if a `FILL` says that another has taken its place.
    pub(super) async fn release_renamed_columns(&mut self, place: usize) -> Result<()> {
        let table = self.applier.run.source.tables[place].origin.clone();
        let mut renamed = Vec::new();
        for (at, gap) in self.gaps(place, |gap| gap.answer().is_some()).await? {
            if let (Some(Fill::Column(from)), HoldReason::Replacing | HoldReason::Moved) = (gap.answer(), gap.reason) {
                renamed.extend(table.columns.iter().position(|it| it.name == *from).filter(|&from| from != at));
            }
        }
        let gaps =
            Vec::from_iter(renamed.into_iter().filter_map(|column| self.topics[place].senders.note_renamed(column)));
        self.open_gaps(place, gaps).await
    }

    /// The history has just been given them, so nothing may have been committed since.
    pub(super) async fn open_gaps(&mut self, place: usize, gaps: Vec<NewGap>) -> Result<()> {
        if gaps.is_empty() {
            return Ok(());
        }
        let table = self.applier.run.source.tables[place].origin.clone();
        self.topics[place].marks = KnownMarks::default();
        for gap in gaps {
            self.applier.hold(place, news_of(&table, gap)).await?;
        }
        self.commit().await?;
        self.applier.settle().await
    }
}
