//! The key and the version of each row of a chunk. [`super::key_map`] leads the other way, from a key to its row.

use std::ops::Range;

use silt_core::Position;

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

/// Items `wanted` of a list whose first is numbered `first`.
pub fn excerpt<T: Clone>(list: &imbl::Vector<T>, first: u64, wanted: Range<u64>) -> Option<Vec<T>> {
    let (start, end) = (wanted.start.checked_sub(first)? as usize, wanted.end.checked_sub(first)? as usize);
    (start <= end && end <= list.len()).then(|| list.skip(start).iter().take(end - start).cloned().collect())
}
