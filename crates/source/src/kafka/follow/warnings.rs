//! How a follower gathers its [suspicions](crate::kafka::suspicions), and words them for the source's `error`.

use std::cmp::Ordering;
use std::time::Duration;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::{OriginTable, TopicColumn};
use tokio::time::Instant;

use super::{FollowedTopic, TopicFollower};
use crate::kafka::envelope::TopicReader;
use crate::kafka::older_rows;
use crate::kafka::shapes::redescribe;
use crate::kafka::stamp::{RecordKind, RecordStamp, compare_at_best, is_postgres};
use crate::postgres::pgoutput::{SentRow, SentValue};

pub(super) const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
/// After a start or a new column, so many updates are checked for what they tell of older rows. A look at the table counts for more.
pub(super) const CHECKED_UPDATES: usize = 10_000;
const UPDATES_PER_LOOK: usize = 300;

impl TopicFollower<'_> {
    /// Call it before the record is noted as taken.
    pub(super) fn note_signs(&mut self, index: usize, stamp: &RecordStamp) {
        let place = self.readers[index].place;
        let FollowedTopic { records, columns, .. } = &mut self.topics[place];
        if matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete) {
            columns.note(&self.applier.run.source.tables[place].origin, &records.sent_columns, stamp);
            self.note_in_censuses(index, stamp);
            self.note_replay(index, stamp);
        }
    }

    /// What is wrong in a column stays wrong under the name that it has in the grown table.
    pub(super) async fn hand_down_doubts(&mut self, index: usize, grown: &OriginTable) -> Result<()> {
        let place = self.readers[index].place;
        let stamp = self.readers[index].stamp.expect("its record has outgrown the table");
        let known = self.applier.run.source.tables[place].origin.clone();
        for (column, history) in grown.topic.columns.iter().enumerate() {
            let is_new =
                history.added_by.is_some() && known.topic.columns.get(column).is_none_or(|it| it.added_by.is_none());
            let Some(old) = history.renamed_from.filter(|_| is_new) else { continue };
            let mut is_doubtful = self.topics[place].columns.doubts_older_rows(old);
            if !is_doubtful && known.topic.columns.get(old).is_some_and(|it| it.may_lack_values) {
                self.commit().await?;
                self.applier.settle().await?;
                is_doubtful = older_rows::lacks_values(self.applier.run, place, old).boxed().await?;
            }
            if is_doubtful {
                let FollowedTopic { columns, since_doubt, readers, .. } = &mut self.topics[place];
                columns.suspect_older_rows(&stamp, column);
                since_doubt.begin(&self.readers[readers.clone()]);
                // A fill ends this follower, and the doubt is stored only by a commit that moves the position.
                self.position += 1;
            }
        }
        Ok(())
    }

    /// A column that is thought to have all its values, though this change has it under its former name.
    pub(super) fn renamed_since(&self, place: usize, stamp: &RecordStamp) -> Option<usize> {
        self.applier.run.source.tables[place].origin.topic.columns.iter().position(|it| {
            it.renamed_from.is_some()
                && it.backfill.is_none()
                && !(it.is_gone || it.may_lack_values)
                && it.added_by.is_some_and(|first| compare_at_best(&stamp.version, &first) == Ordering::Less)
        })
    }

    pub(super) async fn expect_nulls(&mut self, place: usize, column: usize) -> Result<()> {
        self.commit().await?;
        self.applier.settle().await?;
        redescribe(self.applier.run, place, |origin| origin.topic.columns[column].may_lack_values = true, []).await?;
        let source = &self.applier.run.source;
        self.topics[place].records = TopicReader::new(&source.tables[place].origin, &source.options);
        Ok(())
    }

    /// An update that comes with its whole old row shows whether that was given the right values for newer columns.
    pub(super) async fn check_older_row(&mut self, index: usize, new: &SentRow) -> Result<()> {
        let reader = &self.readers[index];
        let place = reader.place;
        let table = self.applier.run.source.tables[place].origin.clone();
        let FollowedTopic { records, taken, updates_to_check, .. } = &mut self.topics[place];
        let is_newer = |it: &TopicColumn| it.has_older_rows && !it.is_gone;
        if !table.topic.columns.iter().any(|it| it.has_older_rows || it.is_gone) {
            *updates_to_check = 0;
            return Ok(());
        }
        let Some((record, &stamp)) = reader.first() else { return Ok(()) };
        let has_that_row = stamp.version.log != 0
            && !stamp.version.is_snapshot
            && record.offset >= reader.taken.holes_until
            && (table.topic.has_all_rows || !reader.is_copying)
            && !taken.has_snapshot_after(&stamp.version);
        if !has_that_row {
            return Ok(());
        }
        *updates_to_check -= 1;
        // Nothing else needs the old row, so one that cannot be read stops nothing.
        let Ok(Some(old)) = records.updated_row(record) else { return Ok(()) };
        let last_change = taken.last_change_of(&stamp);
        let key = old.iter().zip(&table.columns).map(|(value, it)| match it.key_place {
            Some(_) => matches!(value, SentValue::Text(_)).then(|| value.clone()),
            None => Some(SentValue::Null),
        });
        let Some(key) = key.collect::<Option<SentRow>>() else { return Ok(()) };
        for (column, history) in table.topic.columns.iter().enumerate().filter(|(_, it)| is_newer(it)) {
            let Some(added_by) = &history.added_by else { continue };
            let SentValue::Text(text) = &old[column] else { continue };
            // Debezium makes up the old values outside a replica identity, so only one that the new row confirms is believed.
            if old[column] != new[column]
                || history.backfill.as_ref().is_some_and(|backfill| text == backfill)
                || last_change.is_some_and(|last| compare_at_best(&last, added_by) != Ordering::Less)
                || self.topics[place].updates_to_check < UPDATES_PER_LOOK
            {
                continue;
            }
            self.topics[place].updates_to_check -= UPDATES_PER_LOOK;
            if !self.has_value(place, &key, column, &old[column]).await? && self.applier.has_row(place, &key).await? {
                self.topics[place].columns.suspect_older_rows(&stamp, column);
            }
        }
        let FollowedTopic { columns, updates_to_check, .. } = &mut self.topics[place];
        let dropped = columns.dropped(&stamp);
        if dropped.is_empty() || *updates_to_check < UPDATES_PER_LOOK || columns.is_in_last_shape(&stamp, last_change) {
            return Ok(());
        }
        *updates_to_check -= UPDATES_PER_LOOK;
        let believed = old.iter().zip(new).zip(&key).map(|((old, new), key)| match is_postgres(&stamp.version) {
            true if old != new => key.clone(),
            _ => old.clone(),
        });
        self.check_heirs(place, &stamp, &key, &believed.collect(), &dropped).await
    }

    /// A column has taken another's name if the table has its `old` value in a column that seemed to be dropped.
    async fn check_heirs(
        &mut self,
        place: usize,
        stamp: &RecordStamp,
        key: &SentRow,
        old: &SentRow,
        dropped: &[usize],
    ) -> Result<()> {
        if self.applier.has_row(place, old).await? || !self.applier.has_row(place, key).await? {
            return Ok(());
        }
        for (column, value) in old.iter().enumerate() {
            if self.has_value(place, key, column, value).await? {
                continue;
            }
            for &former in dropped {
                if self.has_value(place, key, former, value).await? {
                    self.topics[place].columns.suspect_older_rows(stamp, column);
                }
            }
        }
        Ok(())
    }

    async fn has_value(&mut self, place: usize, key: &SentRow, column: usize, value: &SentValue) -> Result<bool> {
        let mut wanted = key.clone();
        wanted[column] = value.clone();
        self.applier.has_row(place, &wanted).await
    }

    /// Why a table may differ from its database's, if any may.
    pub(super) async fn warning(&mut self) -> Result<Option<String>> {
        let may_lack_values = self.applier.run.source.tables.iter().any(|it| older_rows::may_lack_values(&it.origin));
        let due = Vec::from_iter((0..self.topics.len()).filter(|&place| self.is_count_due(place)));
        if !may_lack_values {
            self.lacking_values = None;
        }
        if (may_lack_values || !due.is_empty())
            && self.next_search <= Instant::now()
            && self.replay_deadline().is_none()
        {
            let began = Instant::now();
            for place in due {
                self.count_unsent_rows(place).boxed().await?;
            }
            self.commit().await?;
            self.applier.settle().await?;
            self.lacking_values = older_rows::lacking_values(self.applier.run).boxed().await?;
            self.next_search = Instant::now() + SEARCH_INTERVAL.max(began.elapsed() * 20);
        }
        let mut tables = self.topics.iter().zip(&self.applier.run.source.tables);
        let of_rows = self.topics.iter().find_map(|topic| self.warning_of_rows(topic));
        Ok(of_rows
            .or_else(|| self.lacking_values.clone())
            .or_else(|| tables.find_map(|(topic, table)| self.warning_of_columns(topic, &table.origin))))
    }

    fn warning_of_columns(&self, topic: &FollowedTopic, table: &OriginTable) -> Option<String> {
        let warning = topic.columns.warning(table)?;
        Some(match self.readers.get(topic.readers.start).filter(|_| topic.since_doubt.unsent_rows > 0) {
            Some(reader) => {
                format!(
                    "{warning}. Snapshots so far lack some of the table's rows. If those were deleted, {}",
                    reader.remedy()
                )
            }
            None => warning,
        })
    }

    fn warning_of_rows(&self, topic: &FollowedTopic) -> Option<String> {
        let reader = self.readers.get(topic.readers.start)?;
        let what = match topic.since_restart.unsent_rows {
            _ if topic.taken.has_truncated_rows() => {
                format!("one of the tables that share topic '{}' was truncated, and its rows remain", reader.topic)
            }
            0 => return None,
            rows => format!(
                "Debezium has begun topic '{}' anew, with a snapshot that lacks {rows} of the table's rows, which may have been \
                 deleted",
                reader.topic
            ),
        };
        Some(format!("{what}. To remove them, {}", reader.remedy()))
    }
}
