//! Which rows of a part are dead, and since when.
//!
//! Tombstones are only appended, in LSN order, so every snapshot is a prefix:
//!
//! ```text
//! LSN        12  12  15  19
//! position    7  40   3   8      dead at LSN 15 = {3, 7, 40}
//! ```
//!
//! A position appears at most once: a row can die only once. Those that a published bitmap covers are forgotten one by
//! one, but stay in the set, which tells a probe whether the row that it found is live.

use std::cell::OnceCell;
use std::ops::Range;

use roaring::RoaringBitmap;
use silt_core::{Error, Lsn, Position, Result};

use super::dead::DeadRows;
use super::versioned::VersionedCount;

#[derive(Clone)]
pub struct Tombstones {
    /// How many have been forgotten.
    first: u32,
    positions: Vec<Position>,
    count: VersionedCount,
    pub dead: DeadRows,
}

impl Tombstones {
    pub fn after(published: RoaringBitmap) -> Self {
        let (first, mut dead) = (published.len() as u32, DeadRows::default());
        // The last comes first, so that there is one allocation for each page.
        published.into_iter().rev().for_each(|row| _ = dead.insert(row).expect("no page has left memory"));
        Self { first, positions: Vec::new(), count: VersionedCount::new(first), dead }
    }

    pub fn none() -> Self {
        Self::after(RoaringBitmap::new())
    }

    #[inline]
    pub fn push(&mut self, lsn: Lsn, position: Position) -> Result<()> {
        if !self.dead.insert(position.0)? {
            return Err(Error::internal(format!("row {position} died twice")));
        }
        self.positions.push(position);
        self.count.rise(lsn, self.first + self.positions.len() as u32);
        Ok(())
    }

    /// Has all of them die at `lsn`.
    pub fn date_all(&mut self, lsn: Lsn) {
        self.count = VersionedCount::new(self.first);
        if !self.positions.is_empty() {
            self.count.rise(lsn, self.first + self.positions.len() as u32);
        }
    }

    /// A row of a file must have been [fetched](DeadRows::fetch), as a probe does for each that it finds.
    #[inline]
    pub fn contains(&self, position: Position) -> bool {
        self.dead.contains(position.0)
    }

    pub fn count(&self) -> u32 {
        self.count.now()
    }

    pub fn count_at(&self, lsn: Lsn) -> u32 {
        self.count.at(lsn)
    }

    /// The numbers of those that are not forgotten.
    pub fn held(&self) -> Range<u32> {
        self.first..self.count()
    }

    pub fn get(&self, numbers: Range<u32>) -> Option<&[Position]> {
        self.positions
            .get(numbers.start.checked_sub(self.first)? as usize..numbers.end.checked_sub(self.first)? as usize)
    }

    /// The rows that died after `lsn`, which must not be below the horizon.
    pub fn since(&self, lsn: Lsn) -> &[Position] {
        &self.positions[(self.count_at(lsn) - self.first) as usize..]
    }

    /// The rows that died after `after`, which must not be below the horizon, and up to `until`, with when each died.
    pub fn between(&self, after: Lsn, until: Lsn) -> impl Iterator<Item = (Position, Lsn)> {
        self.count.between(after, until).flat_map(|(lsn, numbers)| {
            self.get(numbers).expect("those since the horizon are held").iter().map(move |&position| (position, lsn))
        })
    }

    /// Tells whether a row was dead at `lsn`.
    pub fn dead_at(&self, lsn: Lsn) -> impl Fn(Position) -> bool {
        let later = OnceCell::new();
        let collect = move || self.since(lsn).iter().map(|position| position.0).collect::<RoaringBitmap>();
        move |position| self.contains(position) && !later.get_or_init(collect).contains(position.0)
    }

    /// Forgets the order of events up to `horizon`, and the `published` first tombstones.
    pub fn release(&mut self, horizon: Lsn, published: u32) {
        self.count.truncate_history(horizon);
        if published > self.first {
            self.positions = self.positions.split_off((published - self.first) as usize);
            self.first = published;
        }
    }

    /// The bytes of those held from this number on, and the rest: what only older snapshots need.
    pub fn size_bytes(&self, from: u32) -> (u64, u64) {
        let bytes = |count: u32| u64::from(count) * size_of::<Position>() as u64;
        (bytes(self.count() - from), bytes(from - self.first) + self.count.size_bytes())
    }
}
