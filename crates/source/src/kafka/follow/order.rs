//! Whose turn it is among the readers of a topic.

use std::time::Duration;

use futures::FutureExt;
use silt_core::Result;
use tokio::time::Instant;

use super::{FollowedTopic, FollowerEnding, TopicFollower, Turn};
use crate::kafka::merge::TopicMerge;
use crate::kafka::partition::{FetchTime, PartitionReader};
use crate::kafka::repeats::RecordVerdict;
use crate::kafka::stamp::is_postgres;

/// While a half waits, the topic is searched for [rewinds](crate::kafka::rewinds) so often.
pub(super) const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// A producer's records reach their partitions up to this much out of order.
const DELIVERY_SKEW: Duration = Duration::from_secs(2);

/// Why it is a reader's turn.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TurnReason {
    Earliest,
    /// It is the earliest, but was sent after a later one, behind which there may be earlier ones still.
    SentLate,
    /// It is a half that need wait no longer.
    Forsaken,
}

impl TopicFollower<'_> {
    /// Takes every record of a topic that has been fetched, and need not wait for another.
    pub(super) async fn take_arrived(&mut self, place: usize) -> Result<Option<FollowerEnding>> {
        let topic = self.topics[place].readers.clone();
        let mut merge = self.begin_merge(place)?;
        loop {
            let is_held_up = |index| self.waiting.hold_up(topic.clone(), &self.readers[index]);
            let (index, turn) = match merge.pop(&self.readers, is_held_up) {
                Some(index) => {
                    let is_late = merge.has_any_sent_before(&self.readers[index]);
                    let reason = if is_late { TurnReason::SentLate } else { TurnReason::Earliest };
                    (index, self.take_turn(index, reason).await?)
                }
                None if let Some(index) = self.waiting.forsaken(topic.clone(), &self.readers) => {
                    merge.withdraw(index);
                    match self.forsake(index).boxed().await? {
                        Turn::Waits => return Ok(None),
                        turn => (index, turn),
                    }
                }
                None if merge.awaits_fetch(&self.readers) => return Ok(None),
                None if let Some(index) = self.waiting.earliest_if_older(topic.clone(), SEARCH_INTERVAL) => {
                    if !self.uncover(index, u64::MAX, |at| at.instant.elapsed() < SEARCH_INTERVAL).boxed().await? {
                        return Ok(None);
                    }
                    (index, Turn::Uncovered)
                }
                None => return Ok(None),
            };
            match turn {
                Turn::Done => {}
                Turn::Met(partner) => {
                    merge.withdraw(partner);
                    self.offer(partner, &mut merge)?;
                }
                Turn::Waits => continue,
                Turn::Uncovered => {
                    self.waiting.0.retain(|index, _| !topic.contains(index));
                    merge = self.begin_merge(place)?;
                    continue;
                }
                Turn::Ends(ending) => return Ok(Some(ending)),
            }
            self.waiting.0.remove(&index);
            let is_full = self.applier.is_full && self.replay_deadline().is_none();
            if is_full || self.changes_per_commit.is_some_and(|most| self.open_changes >= most) {
                self.commit().boxed().await?;
            }
            self.suspect = None;
            self.offer(index, &mut merge)?;
            tokio::task::consume_budget().await;
        }
    }

    fn begin_merge(&mut self, place: usize) -> Result<TopicMerge> {
        let mut merge = TopicMerge::default();
        // Any partition's record may be the first to show that the topic has positions.
        self.topics[place].readers.clone().try_for_each(|index| self.stamp_first(index))?;
        self.topics[place].readers.clone().try_for_each(|index| self.offer(index, &mut merge))?;
        Ok(merge)
    }

    fn offer(&mut self, index: usize, merge: &mut TopicMerge) -> Result<()> {
        self.stamp_first(index)?;
        merge.offer(index, &self.readers[index]);
        Ok(())
    }

    /// Moves past the changes that are put off and the tombstones of deletes, and reads the stamp of the next record.
    pub(super) fn stamp_first(&mut self, index: usize) -> Result<()> {
        let reader = &mut self.readers[index];
        let topic = &mut self.topics[reader.place];
        loop {
            if reader.stamp.is_none() {
                reader.stamp = reader.peek(0)?.map(|record| topic.records.stamp(record));
            }
            let Some((record, stamp)) = reader.first() else { return Ok(()) };
            topic.has_positions |= stamp.version.log != 0;
            let follows_delete = record.value.is_none() && record.key_digest() == reader.taken.deleted_key;
            if !follows_delete && !reader.passes_over(record.offset, stamp, topic.has_positions) {
                return Ok(());
            }
            reader.pass_over();
        }
    }

    /// A half that waits may have been overtaken by a repeat of itself.
    fn is_new_in_postgres(&self, index: usize) -> bool {
        let reader = &self.readers[index];
        reader.stamp.is_some_and(|stamp| {
            is_postgres(&stamp.version)
                && matches!(self.topics[reader.place].taken.judge(reader, &stamp), Ok(RecordVerdict::New))
        })
    }

    /// Writes a half alone, once it is known that the other is not behind one of the records that have got past it.
    async fn forsake(&mut self, index: usize) -> Result<Turn> {
        let place = self.readers[index].place;
        let topic = self.topics[place].readers.clone();
        if self.is_new_in_postgres(index) {
            let firsts = self.readers[topic.clone()].iter().filter_map(PartitionReader::first);
            let arrived_at = firsts.clone().map(|(record, _)| record.arrival.at).max().unwrap_or_else(Instant::now);
            let sent_at_millis = firsts.map(|(record, _)| record.unix_millis.max(0) as u64).max().unwrap_or(0);
            let is_final = |at: FetchTime| {
                at.instant > arrived_at + DELIVERY_SKEW
                    || at.unix_millis.0 > sent_at_millis + DELIVERY_SKEW.as_millis() as u64
            };
            if self.uncover(index, u64::MAX, |at| is_final(at) || at.instant.elapsed() < SEARCH_INTERVAL).await? {
                return Ok(Turn::Uncovered);
            }
            if !self.topics[place].rewinds.searched_at(&self.readers[topic]).is_some_and(is_final) {
                return Ok(Turn::Waits);
            }
        }
        self.take_turn(index, TurnReason::Forsaken).await
    }

    /// Whether changes have been put off for the sake of the reader's next one. It searches unless the last search `serves`.
    pub(super) async fn uncover(
        &mut self,
        index: usize,
        sent_before_micros: u64,
        serves: impl Fn(FetchTime) -> bool,
    ) -> Result<bool> {
        if !self.is_new_in_postgres(index) {
            return Ok(false);
        }
        let place = self.readers[index].place;
        let FollowedTopic { records, rewinds, readers: topic, .. } = &mut self.topics[place];
        let readers = &mut self.readers[topic.clone()];
        if !rewinds.searched_at(readers).is_some_and(serves) {
            let run = &*self.applier.run;
            rewinds.search(&mut self.cluster, &run.source.tables[place].origin, records, readers, run.now()).await?;
        }
        Ok(rewinds.uncover(readers, index - topic.start, sent_before_micros))
    }
}
