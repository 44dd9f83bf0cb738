//! What the delta knows of keys besides [where they are](super::key_map): each row's, and which were deleted at which
//! version.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashMap;
use silt_core::Position;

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

    pub fn is_empty(&self) -> bool {
        self.len == 0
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

/// The deletes of a table with a `version_column` that no fold has written out yet, numbered from the tablet's birth.
///
/// A key's last version only rises, so a marker never has to be taken back: whoever finds several takes the highest.
#[derive(Default)]
pub struct Markers {
    first: u64,
    list: imbl::Vector<Marker>,
    all: HighestVersions,
    /// While a fold is open, the markers that it has not taken, so that its swap need not go through them.
    untaken: Option<HighestVersions>,
}

#[derive(Default)]
struct HighestVersions {
    by_key: HashMap<Bytes, i64>,
    size_bytes: u64,
}

impl HighestVersions {
    fn note(&mut self, marker: &Marker) {
        self.size_bytes += (marker.key.len() + 2 * size_of::<Marker>()) as u64;
        self.by_key.insert(marker.key.clone(), marker.version);
    }
}

impl Markers {
    pub fn new(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    pub fn push(&mut self, marker: Marker) {
        self.all.note(&marker);
        if let Some(untaken) = &mut self.untaken {
            untaken.note(&marker);
        }
        self.list.push_back(marker);
    }

    #[inline]
    pub fn version(&self, key: &[u8]) -> Option<i64> {
        if self.list.is_empty() { None } else { self.all.by_key.get(key).copied() }
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.list.len() as u64
    }

    /// Cheap to clone.
    pub fn list(&self) -> &imbl::Vector<Marker> {
        &self.list
    }

    /// Notes that a fold has taken all that there are so far.
    pub fn begin_fold(&mut self) {
        self.untaken = Some(HighestVersions::default());
    }

    /// Gives up those that the last fold took, which are those before `number`.
    pub fn end_fold(&mut self, number: u64) -> impl Send + Sync + use<> {
        let list = self.list.split_off((number - self.first) as usize);
        // A tablet that was restored since the fold began has not kept them apart.
        let all = self.untaken.take().unwrap_or_else(|| {
            let mut all = HighestVersions::default();
            list.iter().for_each(|marker| all.note(marker));
            all
        });
        std::mem::replace(self, Self { first: number, list, all, untaken: None })
    }

    pub fn size_bytes(&self) -> u64 {
        self.all.size_bytes
    }
}

/// Items `wanted` of a list whose first is numbered `first`.
pub fn excerpt<T: Clone>(list: &imbl::Vector<T>, first: u64, wanted: Range<u64>) -> Option<Vec<T>> {
    let (start, end) = (wanted.start.checked_sub(first)? as usize, wanted.end.checked_sub(first)? as usize);
    (start <= end && end <= list.len()).then(|| list.skip(start).iter().take(end - start).cloned().collect())
}
