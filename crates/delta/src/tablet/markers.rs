//! The deletes of a table with a `version_column` that no fold has written out yet, as of any LSN from the horizon on.
//!
//! Markers are numbered from the tablet's birth, and are only appended. A swap takes those that its fold wrote out, and the end of
//! the tablet takes all. Each of those ends a *generation*, which is kept until the horizon passes it, as a retired chunk is.
//!
//! ```text
//! LSN 10  delete k1 at version 5    generation A: k1=5
//! LSN 11  a fold begins
//! LSN 12  delete k2 at version 7    generation A: k1=5 k2=7     LSN 11 sees only the first
//! LSN 13  the fold's swap           generation B: k2=7          LSN 12 still reads A, and not the new file
//! ```

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;
use silt_core::Lsn;

use super::keys::excerpt;
use super::versioned::VersionedCount;
use crate::Marker;

pub struct Markers {
    present: MarkerGeneration,
    /// Oldest first, each with the first LSN that no longer sees it.
    ended: VecDeque<(Lsn, MarkerGeneration)>,
    /// While a fold is open, the markers that it has not taken, so that its swap need not go through them.
    untaken: Option<MarkerIndex>,
}

struct MarkerGeneration {
    first: u64,
    list: imbl::Vector<Marker>,
    count: VersionedCount,
    index: MarkerIndex,
}

/// Finds the numbers of a key's markers.
#[derive(Default)]
struct MarkerIndex {
    latest: HashMap<Bytes, u64>,
    /// For a marker whose key had one already, the number of that one.
    earlier: HashMap<u64, u64>,
    size_bytes: u64,
}

impl MarkerIndex {
    fn note(&mut self, number: u64, marker: &Marker) {
        self.size_bytes += (marker.key.len() + 2 * size_of::<Marker>()) as u64;
        if let Some(earlier) = self.latest.insert(marker.key.clone(), number) {
            self.earlier.insert(number, earlier);
        }
    }
}

impl MarkerGeneration {
    fn new(first: u64, list: imbl::Vector<Marker>, index: MarkerIndex) -> Self {
        Self { first, count: VersionedCount::new(list.len() as u32), list, index }
    }

    fn numbers_at(&self, lsn: Lsn) -> Range<u64> {
        self.first..self.first + u64::from(self.count.at(lsn))
    }

    /// The version of the key's last marker before number `end`.
    fn version_before(&self, end: u64, key: &[u8]) -> Option<i64> {
        let mut number = *self.index.latest.get(key)?;
        while number >= end {
            number = *self.index.earlier.get(&number)?;
        }
        Some(self.list[(number - self.first) as usize].version)
    }
}

impl Markers {
    pub fn new(first: u64) -> Self {
        let present = MarkerGeneration::new(first, imbl::Vector::new(), MarkerIndex::default());
        Self { present, ended: VecDeque::new(), untaken: None }
    }

    pub fn push(&mut self, lsn: Lsn, marker: Marker) {
        let number = self.numbers().end;
        self.present.index.note(number, &marker);
        if let Some(untaken) = &mut self.untaken {
            untaken.note(number, &marker);
        }
        self.present.list.push_back(marker);
        self.present.count.rise(lsn, self.present.list.len() as u32);
    }

    /// The version of the key's last marker, as apply needs it.
    #[inline]
    pub fn version(&self, key: &[u8]) -> Option<i64> {
        if self.present.list.is_empty() { None } else { self.present.version_before(u64::MAX, key) }
    }

    /// The same at an LSN that is not below the horizon.
    pub fn version_at(&self, lsn: Lsn, key: &[u8]) -> Option<i64> {
        let generation = self.generation_at(lsn);
        generation.version_before(generation.numbers_at(lsn).end, key)
    }

    pub fn numbers(&self) -> Range<u64> {
        self.present.first..self.present.first + self.present.list.len() as u64
    }

    pub fn numbers_at(&self, lsn: Lsn) -> Range<u64> {
        self.generation_at(lsn).numbers_at(lsn)
    }

    fn generation_at(&self, lsn: Lsn) -> &MarkerGeneration {
        let ended = self.ended.get(self.ended.partition_point(|&(until, _)| until <= lsn));
        ended.map_or(&self.present, |(_, generation)| generation)
    }

    pub fn list(&self) -> &imbl::Vector<Marker> {
        &self.present.list
    }

    /// Those with these numbers, if one generation still has them all.
    pub fn get(&self, numbers: &Range<u64>) -> Option<Vec<Marker>> {
        let mut generations = self.ended.iter().map(|(_, generation)| generation).chain([&self.present]);
        generations.find_map(|generation| excerpt(&generation.list, generation.first, numbers.clone()))
    }

    /// Notes that a fold has taken all that there are so far.
    pub fn begin_fold(&mut self) {
        self.untaken = Some(MarkerIndex::default());
    }

    /// Hides from `lsn` on those that the last fold took, which are those before `number`.
    pub fn end_fold(&mut self, lsn: Lsn, number: u64) {
        let list = self.present.list.skip((number - self.present.first) as usize);
        // A tablet that was restored since the fold began has not kept them apart.
        let index = self.untaken.take().unwrap_or_else(|| {
            let mut index = MarkerIndex::default();
            (number..).zip(&list).for_each(|(number, marker)| index.note(number, marker));
            index
        });
        self.begin_generation(lsn, MarkerGeneration::new(number, list, index));
    }

    /// Hides them all from `lsn` on.
    pub fn retire(&mut self, lsn: Lsn) {
        self.untaken = Some(MarkerIndex::default());
        self.end_fold(lsn, self.numbers().end);
    }

    fn begin_generation(&mut self, lsn: Lsn, next: MarkerGeneration) {
        if next.first > self.present.first {
            self.ended.push_back((lsn, std::mem::replace(&mut self.present, next)));
        }
    }

    /// Gives up what only snapshots before `horizon` need.
    pub fn release(&mut self, horizon: Lsn) -> impl Send + Sync + use<> {
        self.present.count.truncate_history(horizon);
        Vec::from_iter(std::iter::from_fn(|| self.ended.pop_front_if(|(until, _)| *until <= horizon)))
    }

    /// The bytes that the latest snapshot needs, and those that only older ones do.
    pub fn size_bytes(&self) -> (u64, u64) {
        let ended = self.ended.iter().map(|(_, it)| it.index.size_bytes + it.count.size_bytes());
        (self.present.index.size_bytes, self.present.count.size_bytes() + ended.sum::<u64>())
    }
}

#[cfg(test)]
mod tests {
    use silt_core::UnixMillis;

    use super::*;

    #[test]
    fn each_snapshot_keeps_its_markers_until_the_horizon_passes_it() {
        let mut markers = Markers::new(0);
        let delete = |markers: &mut Markers, lsn, key: &'static str, version| {
            markers.push(Lsn(lsn), Marker { key: key.into(), version, deleted_at: UnixMillis::ZERO });
        };
        delete(&mut markers, 2, "a", 5);
        delete(&mut markers, 3, "a", 6);
        markers.begin_fold();
        delete(&mut markers, 4, "b", 7);
        delete(&mut markers, 5, "b", 8);
        markers.end_fold(Lsn(6), 2);
        delete(&mut markers, 7, "b", 9);
        markers.retire(Lsn(8));

        let seen = |markers: &Markers, lsn| {
            let [a, b] = [b"a", b"b"].map(|key| markers.version_at(Lsn(lsn), key).unwrap_or(0));
            (a, b, markers.get(&markers.numbers_at(Lsn(lsn))).unwrap().len())
        };
        let expected = [(0, 0, 0), (5, 0, 1), (6, 0, 2), (6, 7, 3), (6, 8, 4), (0, 8, 2), (0, 9, 3), (0, 0, 0)];
        for horizon in 1..=8 {
            assert!(markers.size_bytes().1 > 0);
            drop(markers.release(Lsn(horizon)));
            let found = Vec::from_iter((horizon..=8).map(|lsn| seen(&markers, lsn)));
            assert_eq!(found, expected[horizon as usize - 1..]);
        }
        assert_eq!(markers.size_bytes(), (0, 0));
    }
}
