//! The keys and values of the query node's cache, and their encoding for the disk cache and for peers.
//!
//! A key always means the same value, on every node, so nothing is ever invalidated. A value that grows therefore has
//! its length in its key, and [`super::prefixes`] remembers which length is cached. Tombstones may leave out
//! some of what their key means, and then say so themselves.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::{ColumnId, Epoch, Error, PartId, Result};
use silt_host::Reservation;
use silt_part::{FileLayout, PageDirectory, Vector};
use silt_store::{CacheKey, Cached, StoredValue};

use super::resolved::{ResolvedVector, ResolvedVectors};
use super::tombstones::{StoredTombstones, TombstonePrefix};

pub(super) type PartCache = silt_store::Cache<PartCacheKey, CacheEntry>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PartCacheKey {
    pub epoch: Epoch,
    pub part: PartId,
    /// Ties the key to a file's contents, and is zero for a chunk. A cluster that is put back to an earlier copy of its disks
    /// and bucket gives out the same ids again, and a query node's disk may be newer than that copy.
    pub stamp: u32,
    pub item: CacheItem,
    /// The number of rows in a vector, or the number of tombstones. It is zero for a footer or a directory.
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum CacheItem {
    Footer,
    Vector {
        block: u32,
        column: ColumnId,
    },
    Tombstones,
    PageDirectory {
        block: u32,
    },
    /// Some rows of a vector, which a look-up has read.
    Page {
        block: u32,
        column: ColumnId,
        first_row: u32,
    },
    /// The tombstones again, for the snapshots that are older than the count from which `Tombstones` starts, or that need blocks
    /// which it lacks. These have every block, and start from those snapshots' own bitmap, which has this many.
    OlderTombstones {
        published: u32,
    },
    /// The tombstones of one published bitmap, by a hash of its object's name. They are kept only on the disk.
    Bitmap {
        object: u64,
    },
    /// The tombstones of one block, without their order. Nothing is cached under this key: a peer cuts them out when it is asked.
    BlockTombstones {
        block: u32,
    },
}

impl CacheKey for PartCacheKey {
    fn group(&self) -> u64 {
        group_of(self.part)
    }
}

pub(super) fn group_of(part: PartId) -> u64 {
    xxhash_rust::xxh3::xxh3_64(postcard::to_slice(&part, &mut [0; 32]).expect("an id is a few numbers"))
}

impl PartCacheKey {
    /// The disk cache has checked that this build encoded it.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// Whether its value may be used after a restart. Only what is in the store has a name that is safe for that.
    pub fn lasts(&self) -> bool {
        let grows = matches!(self.item, CacheItem::Tombstones | CacheItem::OlderTombstones { .. });
        matches!(self.part, PartId::File(_)) && !grows
    }
}

#[derive(Clone)]
pub(super) enum CacheEntry {
    Footer(Arc<Footer>),
    /// The vector has the type that the column had when the part was written, which may since have been widened.
    Vector(Arc<Vector>),
    Tombstones(TombstonePrefix),
    /// `None` says that the file is too old to have one.
    PageDirectory(Option<Arc<PageDirectory>>),
}

/// A file's footer, and the rest of the file too if it is small.
pub struct Footer {
    pub layout: FileLayout,
    resolved: ResolvedVectors,
    checksum: u32,
    /// The last bytes of the object: the footer alone, or the whole of a small file.
    bytes: Bytes,
    /// The offset of the footer in `bytes`. It is zero unless they are the whole file.
    start: usize,
    /// Counts a whole file for as long as the cache or any scan holds it.
    _reservation: Option<Reservation>,
}

impl Footer {
    pub(super) fn parse(bytes: Bytes, start: usize, checksum: u32) -> Result<Self> {
        let footer = bytes.slice(start.min(bytes.len())..);
        let layout = FileLayout::parse(footer, checksum)?;
        Ok(Self { resolved: ResolvedVectors::new(&layout), layout, checksum, bytes, start, _reservation: None })
    }

    pub(super) fn resolved(&self, block: u32, column: ColumnId) -> Option<&ResolvedVector> {
        self.resolved.get(&self.layout, block, column)
    }

    pub(super) fn holding(self, reservation: Reservation) -> Self {
        Self { _reservation: Some(reservation), ..self }
    }

    pub(super) fn whole_file(&self) -> Option<&Bytes> {
        (self.start > 0).then_some(&self.bytes)
    }
}

impl CacheEntry {
    pub fn of_file_vector(vector: Vector) -> Self {
        Self::Vector(Arc::new(vector.with_clipped_sketch()))
    }

    /// A chunk is in no order, so nearly every scan tests all its rows against a window. It is soon folded, so a sketch for that
    /// takes little memory.
    pub fn of_chunk_vector(vector: Vector) -> Self {
        Self::Vector(Arc::new(vector.with_any_sketch()))
    }

    pub fn into_footer(self) -> Arc<Footer> {
        let Self::Footer(footer) = self else { unreachable!("a footer's key holds a footer") };
        footer
    }

    pub fn into_vector(self) -> Arc<Vector> {
        let Self::Vector(vector) = self else { unreachable!("a vector's key holds a vector") };
        vector
    }

    pub fn into_page_directory(self) -> Option<Arc<PageDirectory>> {
        let Self::PageDirectory(directory) = self else { unreachable!("a directory's key holds a directory") };
        directory
    }

    pub fn into_tombstones(self) -> TombstonePrefix {
        let Self::Tombstones(tombstones) = self else { unreachable!("the key of tombstones holds tombstones") };
        tombstones
    }
}

/// The bytes of a [`Footer`], where in them it starts, and its checksum.
pub(super) type StoredFooter = (Bytes, usize, u32);

const FOOTER: u8 = 0;
const VECTOR: u8 = 1;
const PAGE_DIRECTORY: u8 = 3;
/// Kinds 2 and 4 were earlier forms of tombstones.
const TOMBSTONES: u8 = 5;

impl CacheEntry {
    /// Only these rows of a vector that is on the disk.
    pub fn of_stored_rows(value: &mut StoredValue<'_>, rows: &[u32]) -> Option<Self> {
        let mut kind = Vec::new();
        value.copy_to(0..1, &mut kind).filter(|()| kind == [VECTOR])?;
        let size_bytes = value.size_bytes() - 1;
        let vector =
            Vector::decode_rows(size_bytes, rows, |bytes, out| value.copy_to(bytes.start + 1..bytes.end + 1, out));
        Some(Self::Vector(Arc::new(vector?)))
    }
}

impl Cached for CacheEntry {
    fn weight_bytes(&self) -> usize {
        match self {
            Self::Footer(footer) => footer.layout.size_bytes() + footer.bytes.len(),
            Self::Vector(vector) => vector.size_bytes(),
            Self::Tombstones(tombstones) => tombstones.size_bytes,
            Self::PageDirectory(directory) => directory.as_ref().map_or(0, |directory| directory.size_bytes()),
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        let written = match self {
            Self::Footer(footer) => postcard::to_io(&(FOOTER, &footer.bytes, footer.start, footer.checksum), out),
            Self::Tombstones(tombstones) => postcard::to_io(&(TOMBSTONES, StoredTombstones::from(tombstones)), out),
            Self::Vector(vector) => {
                out.push(VECTOR);
                return vector.encode(out);
            }
            Self::PageDirectory(directory) => {
                out.push(PAGE_DIRECTORY);
                return out.extend(directory.iter().flat_map(|directory| directory.encode()));
            }
        };
        written.expect("writing to memory cannot fail");
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(match bytes.split_first() {
            Some((&FOOTER, rest)) => {
                let (bytes, start, checksum) = postcard::from_bytes::<StoredFooter>(rest).map_err(Error::corrupt)?;
                Self::Footer(Arc::new(Footer::parse(bytes, start, checksum)?))
            }
            Some((&VECTOR, rest)) => Self::of_file_vector(Vector::decode(rest)?),
            Some((&TOMBSTONES, rest)) => {
                Self::Tombstones(postcard::from_bytes::<StoredTombstones>(rest).map_err(Error::corrupt)?.try_into()?)
            }
            Some((&PAGE_DIRECTORY, [])) => Self::PageDirectory(None),
            Some((&PAGE_DIRECTORY, rest)) => Self::PageDirectory(Some(Arc::new(PageDirectory::decode(rest)?))),
            _ => return Err(Error::corrupt("a cache entry of no known kind")),
        })
    }
}
