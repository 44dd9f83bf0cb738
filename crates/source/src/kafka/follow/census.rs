//! When a follower begins a [count of the rows that snapshots lack](crate::kafka::suspicions::snapshots), and what it makes of one.

use silt_core::Result;
use tokio::time::Instant;

use super::warnings::SEARCH_INTERVAL;
use super::{FollowedTopic, TopicFollower};
use crate::kafka::older_rows;
use crate::kafka::stamp::RecordStamp;

impl TopicFollower<'_> {
    /// The reader's next record, a row or a delete, has been written.
    pub(super) fn note_in_censuses(&mut self, index: usize, stamp: &RecordStamp) {
        let reader = &self.readers[index];
        let FollowedTopic { taken, columns, since_restart, since_doubt, had_rows, readers, .. } =
            &mut self.topics[reader.place];
        let readers = &self.readers[readers.clone()];
        let version = &stamp.version;
        if *had_rows {
            // The table may have rows that no snapshot could bring. An incremental one does not tell its end.
            if stamp.ends_snapshot || (version.is_snapshot && !stamp.is_of_one_read) {
                columns.trust_older_rows();
            }
            return;
        }
        let task_run = reader.first().and_then(|(record, _)| record.task_run).unwrap_or(0);
        let last_task_run = std::mem::replace(&mut since_restart.task_run, task_run);
        if version.is_snapshot && stamp.is_of_one_read {
            let may_dispel = since_restart.unsent_rows > 0 && !since_restart.has(stamp);
            let is_of_new_task_run =
                ![0, task_run].contains(&last_task_run) && !since_restart.has(stamp) && !taken.has_other_tables(stamp);
            // Each of several connectors sends only its own rows.
            if (may_dispel || taken.may_begin_anew(stamp, is_of_new_task_run))
                && (!taken.has_other_tables(stamp) || taken.has_only_log(version.log))
            {
                since_restart.begin(readers);
            }
        }
        if version.is_snapshot && !since_doubt.is_small() && since_doubt.is_of_another_snapshot(stamp, task_run) {
            since_doubt.begin(readers);
        }
        if version.is_snapshot && since_doubt.has_begun() {
            since_doubt.task_run = if stamp.is_of_one_read { 0 } else { task_run };
        }
        if std::mem::take(&mut columns.has_new_doubt) {
            since_doubt.end();
            since_doubt.begin(readers);
        }
        since_restart.note(stamp);
        since_doubt.note(stamp);
        if stamp.ends_snapshot && since_restart.has_begun() && !reader.is_copying {
            // The deletes that were made during a snapshot come just after it.
            self.next_search = self.next_search.max(Instant::now() + SEARCH_INTERVAL);
        }
    }

    pub(super) fn is_count_due(&self, place: usize) -> bool {
        let topic = &self.topics[place];
        let mut next = self.readers[topic.readers.clone()].iter().filter_map(|reader| reader.stamp);
        (topic.since_restart.is_ready() || topic.since_doubt.is_ready()) && !next.any(|stamp| stamp.version.is_snapshot)
    }

    pub(super) async fn count_unsent_rows(&mut self, place: usize) -> Result<()> {
        self.commit().await?;
        self.applier.settle().await?;
        let run = &*self.applier.run;
        let table = &run.source.tables[place];
        let table_rows = older_rows::count(run, table.target()).await?;
        let FollowedTopic { records, columns, since_restart, since_doubt, readers, .. } = &mut self.topics[place];
        let readers = &self.readers[readers.clone()];
        if since_restart.is_due {
            let sent_rows = since_restart.sent_rows(&mut self.cluster, &table.origin, records, readers, &[]).await?;
            since_restart.conclude(sent_rows.map_or(since_restart.unsent_rows, |sent| table_rows.saturating_sub(sent)));
        }
        if since_doubt.is_ready() {
            // A doubt must end with its snapshot, so where keys cannot be told apart, each record counts as a row.
            let mut sent_rows = None;
            if since_doubt.can_be_read_back() && since_doubt.records() >= table_rows {
                let doubted =
                    Vec::from_iter((0..table.origin.columns.len()).filter(|&it| columns.doubts_older_rows(it)));
                sent_rows = since_doubt.sent_rows(&mut self.cluster, &table.origin, records, readers, &doubted).await?;
            }
            since_doubt.conclude(table_rows.saturating_sub(sent_rows.unwrap_or(since_doubt.records())));
            if since_doubt.unsent_rows == 0 {
                columns.trust_older_rows();
            }
        }
        Ok(())
    }
}
