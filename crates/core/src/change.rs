//! What a write carries: keyed changes to one table, in order.
//!
//! Key hashes are kept apart from the changes. The log never looks at a change, but it can still tell which keys a
//! transaction touches; and a tablet can pick out its own changes without hashing anything.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::SqlState;
use crate::{Error, KeyHash, Result, SchemaVersion, TableId, varint};

/// One change to one key. Rows are in the [`row`](crate::row) encoding, keys in the [`key`](crate::key) encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub key: &'a [u8],
    /// Present exactly when the table has a `version_column`.
    pub version: Option<i64>,
    pub action: Action<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// Replaces the key's whole row.
    Upsert {
        row: &'a [u8],
    },
    Delete,
    /// A partial update. If the key is live when this is applied, the `named` columns come from `row` and the others
    /// keep their values. If it is not, `row` is inserted.
    Merge {
        row: &'a [u8],
        /// A bit for each column, in schema order, lowest bit first.
        named: &'a [u8],
        /// The key's row as the writer last saw it. Apply uses it in place of a live version that lies in a file,
        /// and so never reads the object store. The log has checked that the two are the same.
        hint: Option<&'a [u8]>,
    },
}

/// The longest new key. Keys stay in the memory of delta nodes until they are folded. A row that was written before there
/// was a limit may have a longer one.
pub const MAX_KEY_BYTES: usize = 8192;

pub fn key_too_long() -> Error {
    let message = format!("a primary key may have at most {MAX_KEY_BYTES} bytes; nothing was written");
    Error::invalid(SqlState::LIMIT_EXCEEDED, message)
}

/// A tag, a version and two lengths.
pub const USUAL_FRAMING_BYTES: usize = 16;

pub const UPSERT: u8 = 0;
pub const DELETE: u8 = 1;
pub const MERGE: u8 = 2;
pub const HINTED_MERGE: u8 = 3;
pub const VERSIONED: u8 = 0x80;

impl<'a> Change<'a> {
    #[inline]
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let (tag, fields) = match self.action {
            Action::Upsert { row } => (UPSERT, [Some(row), None, None]),
            Action::Delete => (DELETE, [None; 3]),
            Action::Merge { row, named, hint } => {
                (if hint.is_some() { HINTED_MERGE } else { MERGE }, [Some(row), Some(named), hint])
            }
        };
        out.reserve(USUAL_FRAMING_BYTES + self.key.len() + fields[0].map_or(0, <[u8]>::len));
        out.push(if self.version.is_some() { tag | VERSIONED } else { tag });
        varint::put_bytes(out, self.key);
        if let Some(version) = self.version {
            varint::put_signed(out, version);
        }
        for field in &fields {
            field.inspect(|field| varint::put_bytes(out, field));
        }
    }

    #[inline(always)]
    fn decode(input: &mut &'a [u8]) -> Result<Self> {
        let [tag] = varint::take_array(input)?;
        let key = varint::take_bytes(input)?;
        let version = if tag & VERSIONED != 0 { Some(varint::take_signed(input)?) } else { None };
        let mut field = || varint::take_bytes(input);
        let action = match tag & !VERSIONED {
            UPSERT => Action::Upsert { row: field()? },
            DELETE => Action::Delete,
            MERGE => Action::Merge { row: field()?, named: field()?, hint: None },
            HINTED_MERGE => Action::Merge { row: field()?, named: field()?, hint: Some(field()?) },
            _ => return Err(Error::corrupt(format!("a change has the unknown tag {tag}"))),
        };
        Ok(Self { key, version, action })
    }
}

/// Key hashes, packed so that they are cheap to clone, store and send.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHashes(Bytes);

impl KeyHashes {
    pub fn len(&self) -> usize {
        self.0.len() / 8
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = KeyHash> + '_ {
        self.0.as_chunks().0.iter().map(|&bytes| KeyHash(u64::from_le_bytes(bytes)))
    }
}

impl FromIterator<KeyHash> for KeyHashes {
    fn from_iter<I: IntoIterator<Item = KeyHash>>(hashes: I) -> Self {
        Self(hashes.into_iter().flat_map(|hash| hash.0.to_le_bytes()).collect())
    }
}

/// Changes to one table, encoded under one version of its schema. If several change one key, the last wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub table: TableId,
    pub schema: SchemaVersion,
    /// One for each change.
    pub hashes: KeyHashes,
    pub changes: Bytes,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.hashes.0.len() + self.changes.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Result<(KeyHash, Change<'_>)>> {
        let mut input = &self.changes[..];
        self.hashes.iter().map(move |hash| Ok((hash, Change::decode(&mut input)?)))
    }

    /// The byte offset of each change, which lets a tablet decode only the changes to its own keys.
    pub fn starts(&self) -> Result<Vec<u32>> {
        let mut input = &self.changes[..];
        let mut starts = Vec::with_capacity(self.len());
        for _ in 0..self.len() {
            starts.push((self.changes.len() - input.len()) as u32);
            Change::decode(&mut input)?;
        }
        Ok(starts)
    }

    /// The changes to the wanted keys, in the same order.
    pub fn filtered(&self, is_wanted: impl Fn(KeyHash) -> bool) -> Result<Self> {
        let (mut input, mut kept) = (&self.changes[..], BatchBuilder::default());
        for hash in self.hashes.iter() {
            let from_change = input;
            Change::decode(&mut input)?;
            if is_wanted(hash) {
                kept.hashes.extend_from_slice(&hash.0.to_le_bytes());
                kept.changes.extend_from_slice(&from_change[..from_change.len() - input.len()]);
            }
        }
        Ok(kept.finish(self.table, self.schema))
    }

    #[inline]
    pub fn change_at(&self, start: u32) -> Result<Change<'_>> {
        Change::decode(&mut self.changes.get(start as usize..).unwrap_or_default())
    }
}

/// What decides the memory that a batch takes on a delta node, apart from its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// The changes that are not deletes.
    pub rows: u64,
    /// What its keys take beyond the allowance for a short one, which every change has.
    pub extra_key_bytes: u64,
    pub longest_key_bytes: usize,
}

impl Footprint {
    const SHORT_KEY_BYTES: usize = 16;
    /// A delete that has a version leaves a marker, which is larger than an entry of the key index.
    const MARKER_BYTES: u64 = 64;

    /// It counts up to the first change that cannot be decoded. Whoever uses the changes reports that.
    pub fn of(batch: &Batch) -> Self {
        let mut sum = Self::default();
        for (_, Change { key, version, action }) in batch.iter().map_while(Result::ok) {
            let is_delete = matches!(action, Action::Delete);
            sum.rows += u64::from(!is_delete);
            sum.extra_key_bytes += key.len().saturating_sub(Self::SHORT_KEY_BYTES) as u64;
            sum.extra_key_bytes += if is_delete && version.is_some() { Self::MARKER_BYTES } else { 0 };
            sum.longest_key_bytes = sum.longest_key_bytes.max(key.len());
        }
        sum
    }
}

#[derive(Debug, Default)]
pub struct BatchBuilder {
    hashes: Vec<u8>,
    changes: Vec<u8>,
}

impl BatchBuilder {
    pub fn push(&mut self, change: Change<'_>) {
        self.push_hashed(KeyHash::of(change.key), change);
    }

    pub(crate) fn push_hashed(&mut self, hash: KeyHash, change: Change<'_>) {
        self.hashes.extend_from_slice(&hash.0.to_le_bytes());
        change.encode(&mut self.changes);
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.hashes.len() + self.changes.len()
    }

    pub fn reserve(&mut self, change_bytes: usize) {
        self.changes.reserve(change_bytes);
    }

    pub fn finish(mut self, table: TableId, schema: SchemaVersion) -> Batch {
        // Whoever keeps the batch counts only its size.
        if self.changes.capacity() > 2 * (self.changes.len() + USUAL_FRAMING_BYTES) {
            self.changes = self.changes.clone();
        }
        Batch { table, schema, hashes: KeyHashes(self.hashes.into()), changes: self.changes.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_action_comes_back() {
        let actions = [
            Action::Upsert { row: b"row" },
            Action::Delete,
            Action::Merge { row: b"row", named: &[2], hint: None },
            Action::Merge { row: b"row", named: &[2], hint: Some(b"old") },
        ];
        let changes: Vec<_> = [None, Some(i64::MIN)]
            .into_iter()
            .flat_map(|version| actions.map(|action| Change { key: b"k", version, action }))
            .collect();
        let mut builder = BatchBuilder::default();
        changes.iter().for_each(|&change| builder.push(change));
        let batch = builder.finish(TableId(1), SchemaVersion::ZERO);
        let expected: Vec<_> = changes.iter().map(|&change| Ok((KeyHash::of(b"k"), change))).collect();
        assert_eq!(batch.iter().collect::<Vec<_>>(), expected);
    }
}
