//! Where each record of the disk cache is, and which segment is to be overwritten next.
//!
//! The disk holds values that memory has evicted, and copies of values that it still has. A copy is of use only after a
//! restart, so it must not push out the only one of another value. A segment is *in use* if one of its values has lately
//! been evicted or read. Such segments are overwritten last, and never for copies.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use super::segment::RecordPlace;

const LATELY: Duration = Duration::from_secs(120);

/// Why a value is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteCause {
    Evicted,
    Copied,
}

pub(super) struct Directory {
    /// By the hashes of the keys.
    places: HashMap<u64, RecordPlace>,
    segments: Vec<SegmentState>,
}

#[derive(Clone, Default)]
struct SegmentState {
    /// It is higher in a segment that was begun later.
    sequence: u64,
    hashes: Vec<u64>,
    begun_at: Option<Instant>,
    used_at: Option<Instant>,
}

impl Directory {
    pub fn new(segments: u32) -> Self {
        Self { places: HashMap::new(), segments: vec![SegmentState::default(); segments as usize] }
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
        self.places.insert(hash, place);
        self.segments[place.segment as usize].hashes.push(hash);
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
        }
    }

    /// Forgets one segment's records, and returns its number and its new sequence number.
    pub fn reclaim(&mut self, cause: WriteCause) -> Option<(u32, u64)> {
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| time.elapsed() < LATELY);
        let worth = |(_, it): &(u32, &SegmentState)| (!it.hashes.is_empty(), is_recent(it.used_at), it.sequence);
        let (segment, state) = (0..).zip(&self.segments).min_by_key(worth)?;
        // Copies that overwrote each other would be written for ever.
        if cause == WriteCause::Copied && !state.hashes.is_empty() && is_recent(state.used_at.max(state.begun_at)) {
            return None;
        }
        let sequence = self.segments.iter().map(|it| it.sequence).max()? + 1;
        let begun = SegmentState { sequence, begun_at: Some(Instant::now()), ..SegmentState::default() };
        for hash in std::mem::replace(&mut self.segments[segment as usize], begun).hashes {
            self.remove(hash, segment);
        }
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
}
