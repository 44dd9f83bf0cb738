//! The keys and values of the query node's cache, and their encoding for the disk cache and for peers.
//!
//! A key always means the same value, on every node, so nothing is ever invalidated. A value that grows therefore has
//! its length in its key, and [`super::prefixes`] remembers which length is cached.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::{ColumnId, Epoch, Error, PartId, Result};
use silt_host::Reservation;
use silt_part::{FileLayout, PageDirectory, Vector};
use silt_store::Cached;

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
    /// The tombstones again, for the snapshots that are older than the bitmap from which `Tombstones` starts. These start
    /// from those snapshots' own bitmap, which has this many.
    OlderTombstones {
        published: u32,
    },
    /// The tombstones of one published bitmap, by a hash of its object's name. They are kept only on the disk.
    Bitmap {
        object: u64,
    },
    /// Some rows of several columns, whose definitions have this hash. Its vector has each column's encoding as one value.
    Strip {
        block: u32,
        first_row: u32,
        columns: u64,
    },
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
        Ok(Self { layout: FileLayout::parse(footer, checksum)?, checksum, bytes, start, _reservation: None })
    }

    pub(super) fn holding(self, reservation: Reservation) -> Self {
        Self { _reservation: Some(reservation), ..self }
    }

    pub(super) fn whole_file(&self) -> Option<&Bytes> {
        (self.start > 0).then_some(&self.bytes)
    }
}

impl CacheEntry {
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
/// Kind 2 was tombstones without their order.
const TOMBSTONES: u8 = 4;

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
            Some((&VECTOR, rest)) => Self::Vector(Arc::new(Vector::decode(rest)?)),
            Some((&TOMBSTONES, rest)) => {
                Self::Tombstones(postcard::from_bytes::<StoredTombstones>(rest).map_err(Error::corrupt)?.try_into()?)
            }
            Some((&PAGE_DIRECTORY, [])) => Self::PageDirectory(None),
            Some((&PAGE_DIRECTORY, rest)) => Self::PageDirectory(Some(Arc::new(PageDirectory::decode(rest)?))),
            _ => return Err(Error::corrupt("a cache entry of no known kind")),
        })
    }
}
