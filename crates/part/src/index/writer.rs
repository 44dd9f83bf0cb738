//! Writes an index from sorted keys. Besides its output, it holds one branch's hashes and one leaf.

use std::mem::take;

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use silt_core::catalog::KeyIndex;
use silt_core::{Error, KeyHash, ObjectName, Result};

use super::page::PageBuilder;
use super::{DELETED_AT, Entry, MARKER, POSITION, filter};

const KEY_PREFIX_BYTES: usize = 128;

const LEAF_KEYS: usize = 256;
/// Ends a leaf of long keys early, so that a probe never reads much.
const LEAF_KEY_BYTES: usize = 8 << 10;
const BRANCH_KEYS: usize = 8192;

#[derive(Debug, Default)]
pub struct IndexWriter {
    out: Vec<u8>,
    leaf: PageBuilder,
    branch: PageBuilder,
    root: PageBuilder,
    branch_hashes: Vec<KeyHash>,
    first_key: Option<Bytes>,
    last_key: Vec<u8>,
    markers: u32,
    directories: Vec<Vec<u8>>,
}

impl IndexWriter {
    /// Keys must rise strictly. Of a key's row and its markers, give the row; of several markers, the highest.
    pub fn push(&mut self, key: &[u8], entry: Entry) -> Result<()> {
        match self.first_key {
            None => self.first_key = Some(Bytes::copy_from_slice(key)),
            Some(_) if key <= &self.last_key[..] => return Err(Error::internal("an index's keys must rise")),
            Some(_) => {}
        }
        key.clone_into(&mut self.last_key);
        let (position, version, deleted_at) = match entry {
            Entry::Row { position, version } => (position.0.into(), version, 0),
            Entry::Marker { version, deleted_at } => (MARKER, version, deleted_at.0 as i64),
        };
        self.markers += u32::from(position == MARKER);
        self.leaf.push(key, [position, version, deleted_at]);
        self.branch_hashes.push(KeyHash::of(key));
        if self.branch_hashes.len() == BRANCH_KEYS {
            self.end_branch();
        } else if self.leaf.len() == LEAF_KEYS || self.leaf.key_bytes() >= LEAF_KEY_BYTES {
            self.end_leaf();
        }
        Ok(())
    }

    /// Gives the encoded page directory of each of the file's blocks, in order.
    pub fn set_directories(&mut self, directories: Vec<Vec<u8>>) {
        self.directories = directories;
    }

    /// The index, and what the catalog should say of it once it is stored as `object`.
    pub fn finish(mut self, object: ObjectName) -> (Bytes, KeyIndex) {
        self.end_branch();
        let directory_bounds = self.write_directories();
        let start = self.out.len();
        self.root.write(&directory_bounds, &mut self.out);
        let root_bytes = (self.out.len() - start) as u32;
        self.out.extend_from_slice(&root_bytes.to_le_bytes());
        let piece = |bytes: Range<u64>| Ok::<_, Infallible>(&self.out[bytes.start as usize..bytes.end as usize]);
        // Every node holds the catalog in memory, so it keeps only enough of a key to tell which files may overlap.
        let prefix = |key: &[u8]| Bytes::copy_from_slice(&key[..key.len().min(KEY_PREFIX_BYTES)]);
        let index = KeyIndex {
            digest: KeyIndex::digest_of(self.out.len() as u64, piece).ok(),
            object,
            size_bytes: self.out.len() as u64,
            markers: self.markers,
            first_key: prefix(&self.first_key.unwrap_or_default()),
            last_key: prefix(&self.last_key),
        };
        (self.out.into(), index)
    }

    /// Returns the offsets at which each directory starts and ends, as eight bytes each.
    fn write_directories(&mut self) -> Vec<u8> {
        let mut bounds = Vec::new();
        for directory in &self.directories {
            bounds.extend_from_slice(&(self.out.len() as u64).to_le_bytes());
            self.out.extend_from_slice(directory);
            bounds.extend_from_slice(&(self.out.len() as u64).to_le_bytes());
        }
        bounds
    }

    fn end_leaf(&mut self) {
        let mut leaf = take(&mut self.leaf);
        // Rows have no time of deletion. Lending them a marker's keeps the column narrow.
        let filler =
            leaf.values.iter().find(|values| values[POSITION] == MARKER).map_or(0, |values| values[DELETED_AT]);
        for (index, values) in leaf.values.iter_mut().enumerate() {
            if values[POSITION] != MARKER {
                values[DELETED_AT] = filler;
            }
            values[POSITION] -= index as i64;
        }
        write_child(&leaf, &[], &mut self.branch, &mut self.out);
    }

    fn end_branch(&mut self) {
        self.end_leaf();
        let filter = filter::build(&self.branch_hashes);
        self.branch_hashes.clear();
        write_child(&take(&mut self.branch), &filter, &mut self.root, &mut self.out);
    }
}

fn write_child(child: &PageBuilder, filter: &[u8], parent: &mut PageBuilder, out: &mut Vec<u8>) {
    if child.len() > 0 {
        let start = out.len();
        child.write(filter, out);
        parent.push(child.key(0), [start as i64, (out.len() - start) as i64, 0]);
    }
}
