//! The key index of the delta: where each live row is, and which keys were deleted at which version.
//!
//! The map holds no keys. An entry is a hash and a place, 16 bytes, and a match is confirmed against the key list of
//! the chunk that it points into.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::{HashMap, HashTable};
use silt_core::{KeyHash, Position};

use super::chunk::Chunk;
use crate::Marker;

/// The keys of a chunk's rows, and their versions if the table has any.
#[derive(Clone, Debug, Default)]
pub struct KeyList {
    bytes: Vec<u8>,
    /// Empty while all keys are `width` long.
    ends: Vec<u32>,
    width: usize,
    len: usize,
    versions: Vec<i64>,
}

impl KeyList {
    #[inline]
    pub fn push(&mut self, key: &[u8], version: Option<i64>) {
        self.bytes.extend_from_slice(key);
        if self.len == 0 {
            self.width = key.len();
        }
        if key.len() != self.width || !self.ends.is_empty() {
            self.ends.extend((self.ends.len()..self.len).map(|row| ((row + 1) * self.width) as u32));
            self.ends.push(self.bytes.len() as u32);
        }
        self.len += 1;
        self.versions.extend(version);
    }

    #[inline]
    pub fn get(&self, position: Position) -> &[u8] {
        let row = position.0 as usize;
        match self.ends.get(row) {
            None => &self.bytes[row * self.width..][..self.width],
            Some(&end) => &self.bytes[row.checked_sub(1).map_or(0, |before| self.ends[before]) as usize..end as usize],
        }
    }

    pub fn version(&self, position: Position) -> Option<i64> {
        self.versions.get(position.0 as usize).copied()
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
        self.versions.shrink_to_fit();
    }

    pub fn size_bytes(&self) -> u64 {
        (self.bytes.len() + 4 * self.ends.len() + 8 * self.versions.len()) as u64
    }
}

/// A row of the delta: its chunk's serial, and 16 bits of position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(u64);

impl Place {
    pub fn new(serial: u64, position: Position) -> Self {
        Self(serial << 16 | u64::from(position.0))
    }

    pub fn serial(self) -> u64 {
        self.0 >> 16
    }

    pub fn position(self) -> Position {
        Position(self.0 as u16 as u32)
    }
}

/// Every live row of a tablet's chunks.
#[derive(Default)]
pub struct KeyMap(HashTable<(KeyHash, Place)>);

/// The table tags its entries with a hash's top bits, which all the keys of a tablet share.
#[inline]
fn spread(hash: KeyHash) -> u64 {
    hash.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl KeyMap {
    #[inline]
    pub fn get(&self, hash: KeyHash, key: &[u8], chunks: &BTreeMap<u64, Chunk>) -> Option<Place> {
        let is_it = |&(other, place): &(KeyHash, Place)| {
            other == hash && chunks[&place.serial()].keys.get(place.position()) == key
        };
        self.0.find(spread(hash), is_it).map(|&(_, place)| place)
    }

    /// Records that the key that was at `old`, if anywhere, is now at `new`, if anywhere.
    #[inline]
    pub fn update(&mut self, hash: KeyHash, old: Option<Place>, new: Option<Place>) {
        let entry = old.map(|old| self.0.find_entry(spread(hash), |&(_, place)| place == old).ok());
        match (entry.map(|entry| entry.expect("a live row is in the map")), new) {
            (Some(mut entry), Some(new)) => entry.get_mut().1 = new,
            (Some(entry), None) => drop(entry.remove()),
            (None, Some(new)) => drop(self.0.insert_unique(spread(hash), (hash, new), |&(hash, _)| spread(hash))),
            (None, None) => {}
        }
    }

    /// Forgets the rows of chunks before this one.
    pub fn keep_from(&mut self, serial: u64) {
        let before = self.len();
        self.0.retain(|(_, place)| place.serial() >= serial);
        // A busy tablet will fill the table again at once, and an idle one never.
        let expected = if self.0.is_empty() { 0 } else { before };
        self.0.shrink_to(expected, |&(hash, _)| spread(hash));
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyHash, Place)> {
        self.0.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// With the table's slack, on average.
    pub fn size_bytes(&self) -> u64 {
        26 * self.len() as u64
    }
}

/// The deletes of a table with a `version_column` that no fold has written out yet, numbered from the tablet's birth.
///
/// A key's last version only rises, so a marker never has to be taken back: whoever finds several takes the highest.
#[derive(Default)]
pub struct Markers {
    first: u64,
    list: imbl::Vector<Marker>,
    highest: HashMap<Bytes, i64>,
    size_bytes: u64,
}

impl Markers {
    pub fn new(first: u64, list: impl IntoIterator<Item = Marker>) -> Self {
        let mut markers = Self { first, ..Self::default() };
        list.into_iter().for_each(|marker| markers.push(marker));
        markers
    }

    pub fn push(&mut self, marker: Marker) {
        self.size_bytes += (marker.key.len() + 2 * size_of::<Marker>()) as u64;
        self.highest.insert(marker.key.clone(), marker.version);
        self.list.push_back(marker);
    }

    #[inline]
    pub fn version(&self, key: &[u8]) -> Option<i64> {
        if self.list.is_empty() { None } else { self.highest.get(key).copied() }
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.list.len() as u64
    }

    /// Cheap to clone.
    pub fn list(&self) -> &imbl::Vector<Marker> {
        &self.list
    }

    pub fn keep_from(&mut self, number: u64) {
        *self = Self::new(number, self.list.skip((number - self.first) as usize));
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }
}

/// Items `wanted` of a list whose first is numbered `first`.
pub fn excerpt<T: Clone>(list: &imbl::Vector<T>, first: u64, wanted: Range<u64>) -> Option<Vec<T>> {
    let (start, end) = (wanted.start.checked_sub(first)? as usize, wanted.end.checked_sub(first)? as usize);
    (start <= end && end <= list.len()).then(|| list.skip(start).iter().take(end - start).cloned().collect())
}
