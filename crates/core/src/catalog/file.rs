//! What the catalog knows of a base file: enough to prune it, and to find its rows, index and delete bitmap.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::file_columns::FileColumns;
use crate::object::Publisher;
use crate::{ColumnId, Extent, FileId, HashRange, Lsn, ObjectName, Schema};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    /// Every key in it hashes into this range.
    pub hashes: HashRange,
    /// The number of rows, live or dead. It is zero if the file is only an index of markers of deleted keys.
    pub rows: u32,
    /// The plain size of its largest block, which is about the memory that it takes to read the file in order.
    pub block_bytes: u64,
    /// The Parquet footer, which ends the object. Absent when there are no rows.
    pub footer: Option<Extent>,
    /// CRC-32 of the footer, which in turn has one for each column of each block.
    pub footer_checksum: u32,
    pub index: KeyIndex,
    pub columns: FileColumns,
    /// The file's oldest tombstones, if a fold has published any. Later tombstones are in the delta.
    pub bitmap: Option<Bitmap>,
    /// The sort key that it was written under. It is empty in files from before data version 18.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub sorted_by: Vec<ColumnId>,
}

impl File {
    /// Whether its rows are in the order that this schema asks for. Only speed depends on that.
    pub fn is_sorted_for(&self, schema: &Schema) -> bool {
        let is_in_first_order = self.sorted_by.is_empty() && !schema.is_reordered;
        self.rows == 0 || is_in_first_order || self.sorted_by.starts_with(&schema.order_by)
    }

    /// The size of the Parquet object.
    pub fn size_bytes(&self) -> u64 {
        self.footer.as_ref().map_or(0, |footer| footer.bytes.end)
    }

    /// About the size of this entry when it is encoded.
    pub fn entry_bytes(&self) -> u64 {
        const NAMES_AND_NUMBERS_BYTES: usize = 256;
        let keys_bytes = self.index.first_key.len() + self.index.last_key.len();
        (NAMES_AND_NUMBERS_BYTES + keys_bytes + self.columns.encoded_bytes()) as u64
    }

    /// How many of its tombstones are in the store.
    pub fn published_dead(&self) -> u32 {
        self.bitmap.as_ref().map_or(0, |bitmap| bitmap.dead)
    }

    pub fn objects(&self) -> impl Iterator<Item = &ObjectName> {
        let parquet = self.footer.as_ref().map(|footer| &footer.object);
        let bitmap = self.bitmap.as_ref().map(|bitmap| &bitmap.extent.object);
        [Some(&self.index.object), parquet, bitmap].into_iter().flatten()
    }

    /// Whether a copy has taken its rows and its index from a kept manifest, under a new id.
    pub fn is_shared(&self) -> bool {
        self.index.object.publisher() != Some(Publisher::Job(self.id.job))
    }

    /// Those that were written for this file. What it shares has passed the fence before, and no log could make it again.
    pub fn own_objects(&self) -> impl Iterator<Item = &ObjectName> {
        let bitmap = self.bitmap.as_ref().map(|bitmap| &bitmap.extent.object);
        self.objects().filter(move |&name| !self.is_shared() || Some(name) == bitmap)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyIndex {
    pub object: ObjectName,
    pub size_bytes: u64,
    /// How many of its entries are `(key, version)` markers of deleted keys.
    pub markers: u32,
    /// The leading bytes of its first and last keys.
    pub first_key: Bytes,
    pub last_key: Bytes,
    /// Ties the object to its file. The checksums of its pages would hold in any other index too.
    #[serde(deserialize_with = "crate::version::since::<12, _, _>")]
    pub digest: Option<u64>,
}

impl KeyIndex {
    const DIGEST_PIECE_BYTES: u64 = 256 << 10;

    /// The digest of an index of this size, which is read a piece at a time.
    ///
    /// A CRC would not do: that of pages which each end with their own CRC depends only on their lengths.
    pub fn digest_of<T: AsRef<[u8]>, E>(size_bytes: u64, read: impl Fn(Range<u64>) -> Result<T, E>) -> Result<u64, E> {
        (0..size_bytes).step_by(Self::DIGEST_PIECE_BYTES as usize).try_fold(0, |digest, start| {
            let piece = read(start..size_bytes.min(start + Self::DIGEST_PIECE_BYTES))?;
            Ok(xxhash_rust::xxh3::xxh3_64_with_seed(piece.as_ref(), digest))
        })
    }
}

/// A published delete bitmap: the file's first `dead` tombstones, which are all those up to `as_of`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bitmap {
    pub extent: Extent,
    pub as_of: Lsn,
    pub dead: u32,
}
