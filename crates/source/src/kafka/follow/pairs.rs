//! How a follower takes the two halves of a [change of key](crate::kafka::key_changes), and checks that a delete means its row.

use futures::FutureExt;
use silt_core::{Result, UnixMillis};
use tokio::time::Instant;

use super::marking::RowMarking;
use super::{FollowedTopic, TopicFollower, Turn};
use crate::kafka::batches::{KafkaRecord, KeyChangeHalf};
use crate::kafka::envelope::TopicChange;
use crate::kafka::key_changes::{PAIR_RECORDS, WaitingHalf};
use crate::kafka::stamp::{RecordKind, RecordStamp};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::cannot_follow;

impl TopicFollower<'_> {
    /// Checks the reader's next record, a delete, if its table's replica identity is not its key. A change of key has a `new` row.
    pub(super) async fn check_delete(&mut self, index: usize, new: Option<&SentRow>) -> Result<()> {
        let reader = &self.readers[index];
        let Some((record, stamp)) = reader.first().filter(|(_, stamp)| stamp.lsn > 0) else { return Ok(()) };
        let FollowedTopic { records, taken, .. } = &mut self.topics[reader.place];
        let Some((old, has_blank_key)) = records.deleted_row(record)? else { return Ok(()) };
        let table = self.applier.run.source.tables[reader.place].origin.clone();
        if taken.has_snapshot_after(&stamp.version) {
            return Ok(());
        }
        if has_blank_key && !self.applier.has_row(reader.place, &old).boxed().await? {
            return Err(cannot_follow(format!(
                "Debezium has made up the key of this delete, since the table's replica identity lacks it. Give the table \
                 REPLICA IDENTITY DEFAULT or FULL, {}",
                reader.remedy()
            )));
        }
        // A table that was there before its first copy may have later rows.
        let Some(new) = new.filter(|_| table.topic.has_all_rows || !reader.is_copying) else { return Ok(()) };
        let key =
            new.iter().zip(&table.columns).map(|(value, it)| it.key_place.map_or(SentValue::Null, |_| value.clone()));
        if self.applier.has_row(reader.place, &key.collect()).boxed().await? {
            return Err(cannot_follow(format!(
                "a row has taken the key of another, as only a DEFERRABLE key allows. Give the table a plain key, {}",
                reader.remedy()
            )));
        }
        Ok(())
    }

    /// Whether the other half of the reader's next record may be in a partition that has only just been added.
    pub(super) async fn may_lack_partition(&mut self, index: usize) -> Result<bool> {
        let reader = &self.readers[index];
        let counted_at = &mut self.topics[reader.place].partitions_counted_at;
        if reader.first().map(|(record, _)| record.arrival.at) < *counted_at {
            return Ok(false);
        }
        *counted_at = Some(Instant::now());
        self.cluster.has_new_partitions(&reader.topic).await
    }

    /// The reader's next record, if that is half of a change of key.
    pub(super) fn half_of(&self, index: usize) -> Option<WaitingHalf> {
        let reader = &self.readers[index];
        let (record, &stamp) = reader.first()?;
        let half =
            record.half.filter(|_| stamp.lsn > 0 && matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete))?;
        // A record that has only just come may be far older than that, as after a long transaction.
        let now = self.applier.run.now();
        let sent_at =
            if record.offset < reader.backlog_end { now.min(UnixMillis(record.unix_millis as u64)) } else { now };
        Some(WaitingHalf { half, stamp, sent_at, since: Instant::now() })
    }

    /// Writes a change of key if its other half has been reached.
    pub(super) async fn meet(&mut self, index: usize, own: WaitingHalf) -> Result<Turn> {
        let place = self.readers[index].place;
        let next = self.record_after_first(index)?;
        let is_own_create = |(record, stamp): &&(KafkaRecord, RecordStamp)| {
            (own.half, record.half, stamp.kind)
                == (KeyChangeHalf::Delete, Some(KeyChangeHalf::Create), RecordKind::Upsert)
                && stamp.lsn == own.stamp.lsn
        };
        let (partner, other) = match next.as_ref().filter(is_own_create) {
            Some((record, _)) => (index, record.clone()),
            None if let Some(partner) = self.waiting.take_partner(self.topics[place].readers.clone(), own) => {
                (partner, self.readers[partner].peek(0)?.expect("it waits at its half").clone())
            }
            None => return Ok(Turn::Waits),
        };
        let other_offset = other.offset;
        // The table grows before either half is passed. An error of the other half comes again when that is taken.
        let other = self.topics[place].records.read(&other, &own.stamp.version).unwrap_or(TopicChange::Nothing);
        let other = (other, self.topics[place].records.sent_columns.clone());
        let first = (self.read_first(index)?, self.topics[place].records.sent_columns.clone());
        let (mut created, mut old_key) = (None, None);
        for (change, columns) in [first, other] {
            match change {
                TopicChange::Outgrown(declared) => {
                    return Ok(match self.grow(index, declared).boxed().await? {
                        Turn::Done if partner != index => Turn::Met(partner),
                        turn => turn,
                    });
                }
                TopicChange::Upsert(row) => created = Some((row, columns)),
                TopicChange::Delete(key) => old_key = Some(key),
                _ => {}
            }
        }
        // Either of these may commit, so they come before the halves are passed.
        let mut marking = RowMarking::default();
        if let Some((row, columns)) = &created {
            if let Some(ending) = self.follow_columns(index, columns, None).boxed().await? {
                return Ok(Turn::Ends(ending));
            }
            marking = self.marking(index, columns, old_key.as_ref(), row).boxed().await?;
        }
        let [deleting, creating] = if own.half == KeyChangeHalf::Delete { [index, partner] } else { [partner, index] };
        // A second try must reach both halves, to meet the same error.
        self.readers[partner].tried = other_offset + 1;
        self.check_delete(deleting, created.as_ref().map(|(row, _)| row)).await?;
        let old = self.take_half(deleting)?;
        let new = self.take_half(creating)?;
        self.write(place, marking.change(Some(old), new)).await?;
        Ok(if partner == index { Turn::Done } else { Turn::Met(partner) })
    }

    /// It looks past its tombstone, which may have been sent several times.
    fn record_after_first(&mut self, index: usize) -> Result<Option<(KafkaRecord, RecordStamp)>> {
        let reader = &mut self.readers[index];
        let records = &mut self.topics[reader.place].records;
        reader.peek(PAIR_RECORDS - 1)?;
        let key = reader.peek(0)?.and_then(|first| first.key.clone());
        let mut ahead = 1;
        while reader.peek(ahead)?.is_some_and(|next| next.value.is_none() && next.key == key) {
            ahead += 1;
        }
        Ok(reader.peek(ahead)?.map(|next| (next.clone(), records.stamp(next))))
    }

    /// Moves past a reader's half, and returns its row.
    fn take_half(&mut self, index: usize) -> Result<SentRow> {
        self.stamp_first(index)?;
        let (TopicChange::Upsert(row) | TopicChange::Delete(row)) = self.read_first(index)? else {
            return Err(cannot_follow("it is not half of a change of key, as its header says"));
        };
        self.pass(index);
        Ok(row)
    }
}
