//! Where each record of the disk cache is, and which segment is to be overwritten next.
//!
//! The disk holds values that memory has evicted, and copies of values that it still has. A copy is of use only after a
//! restart, so it must not push out the only one of another value. A segment is *in use* if one of its values has lately
//! been evicted or read. Such segments are overwritten last, and never for copies.
//!
//! A record's hash begins with that of its [group](super::CacheKey::group), so a group's records are forgotten together.
//! Segments that this has emptied are overwritten first, which also keeps the folder small.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

use super::segment::RecordPlace;

const LATELY: Duration = Duration::from_secs(120);
/// The part of a record's hash that is its key's own. A collision in either part costs only a miss.
const OWN_BITS: u64 = (1 << 36) - 1;

pub(super) fn record_hash(group: u64, key_hash: u64) -> u64 {
    group & !OWN_BITS | key_hash & OWN_BITS
}

/// The hashes that begin as this one does.
fn alike(hash: u64) -> RangeInclusive<u64> {
    hash & !OWN_BITS..=hash | OWN_BITS
}

/// Why a value is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteCause {
    Evicted,
    Copied,
}

pub(super) struct Directory {
    /// By the hashes of the keys.
    places: BTreeMap<u64, RecordPlace>,
    segments: Vec<SegmentState>,
    /// The first hash of each group that has lost a record.
    overwritten: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct SegmentState {
    /// It is higher in a segment that was begun later.
    sequence: u64,
    hashes: Vec<u64>,
    /// How many of those records can still be found.
    live: usize,
    begun_at: Option<Instant>,
    used_at: Option<Instant>,
}

impl Directory {
    pub fn new(segments: u32) -> Self {
        let segments = vec![SegmentState::default(); segments as usize];
        Self { places: BTreeMap::new(), segments, overwritten: BTreeSet::new() }
    }

    /// Adds what an earlier process listed.
    pub fn recover(&mut self, segment: u32, sequence: u64, listed: Vec<(u64, RecordPlace)>) {
        self.segments[segment as usize].sequence = sequence;
        listed.into_iter().for_each(|(hash, place)| self.insert(hash, place));
    }

    pub fn peek(&self, hash: u64) -> Option<RecordPlace> {
        self.places.get(&hash).copied()
    }

    /// As [`Self::peek`], and notes that the segment is in use.
    pub fn touch(&mut self, hash: u64) -> Option<RecordPlace> {
        let place = self.peek(hash)?;
        self.segments[place.segment as usize].used_at = Some(Instant::now());
        Some(place)
    }

    pub fn insert(&mut self, hash: u64, place: RecordPlace) {
        if let Some(old) = self.places.insert(hash, place) {
            self.segments[old.segment as usize].live -= 1;
        }
        let segment = &mut self.segments[place.segment as usize];
        segment.hashes.push(hash);
        segment.live += 1;
    }

    /// The segment's sequence number, and the hash and place of each record that can still be found in it.
    pub fn records_in(&self, segment: u32) -> (u64, Vec<(u64, RecordPlace)>) {
        let SegmentState { sequence, hashes, .. } = &self.segments[segment as usize];
        let records = hashes.iter().filter_map(|&hash| Some((hash, self.peek(hash)?)));
        (*sequence, records.filter(|(_, place)| place.segment == segment).collect())
    }

    /// Forgets a record, unless its value has since been written to another segment.
    pub fn remove(&mut self, hash: u64, segment: u32) {
        if self.peek(hash).is_some_and(|place| place.segment == segment) {
            self.places.remove(&hash);
            self.segments[segment as usize].live -= 1;
            self.overwritten.insert(*alike(hash).start());
        }
    }

    pub fn remove_group(&mut self, group: u64) {
        for (_, place) in self.places.extract_if(alike(group), |_, _| true) {
            self.segments[place.segment as usize].live -= 1;
        }
    }

    /// The groups that have lost records since the last call.
    pub fn take_overwritten(&mut self) -> Vec<RangeInclusive<u64>> {
        std::mem::take(&mut self.overwritten).into_iter().map(alike).collect()
    }

    /// Forgets one segment's records, and returns its number and its new sequence number.
    pub fn reclaim(&mut self, cause: WriteCause) -> Option<(u32, u64)> {
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| time.elapsed() < LATELY);
        let worth = |(_, it): &(u32, &SegmentState)| match it.live {
            0 => (false, it.sequence == 0, 0, it.sequence),
            live => (true, is_recent(it.used_at), (4 * live).div_ceil(it.hashes.len()), it.sequence),
        };
        let (segment, state) = (0..).zip(&self.segments).min_by_key(worth)?;
        // Copies that overwrote each other would be written for ever.
        if cause == WriteCause::Copied && state.live > 0 && is_recent(state.used_at.max(state.begun_at)) {
            return None;
        }
        let sequence = self.segments.iter().map(|it| it.sequence).max()? + 1;
        let begun = SegmentState { sequence, begun_at: Some(Instant::now()), ..SegmentState::default() };
        for hash in std::mem::take(&mut self.segments[segment as usize].hashes) {
            self.remove(hash, segment);
        }
        self.segments[segment as usize] = begun;
        Some((segment, sequence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copies_give_way_to_evicted_values_and_never_push_one_out() {
        let mut directory = Directory::new(3);
        let mut write = |hash, cause| {
            let (segment, _) = directory.reclaim(cause)?;
            directory.insert(hash, RecordPlace { segment, offset: 0, length: 1 });
            if cause == WriteCause::Evicted {
                directory.touch(hash);
            }
            Some(segment)
        };
        let causes = [WriteCause::Evicted, WriteCause::Copied, WriteCause::Copied, WriteCause::Copied];
        assert_eq!(
            Vec::from_iter((0..).zip(causes).map(|(hash, cause)| write(hash, cause))),
            [Some(0), Some(1), Some(2), None]
        );
        assert_eq!([4, 5, 6].map(|hash| write(hash, WriteCause::Evicted)), [1, 2, 0].map(Some));
        assert_eq!(write(7, WriteCause::Copied), None);
        tokio::time::sleep(LATELY).await;
        assert_eq!(write(7, WriteCause::Copied), Some(1));
        assert_eq!([0, 4, 5].map(|hash| directory.peek(hash).is_some()), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn groups_that_come_and_go_use_one_segment_and_overwrite_none_that_stay() {
        let mut directory = Directory::new(4);
        for group in (0..100).map(|number| number << 40) {
            let (segment, _) = directory.reclaim(WriteCause::Evicted).unwrap();
            assert_eq!(segment, u32::from(group > 0));
            (0..3).for_each(|key| {
                directory.insert(record_hash(group, key), RecordPlace { segment, offset: 0, length: 1 })
            });
            if group > 0 {
                directory.remove_group(group);
            }
        }
        assert_eq!(Vec::from_iter(directory.places.keys().copied()), [0, 1, 2]);
        assert_eq!(directory.take_overwritten(), []);
    }
}
