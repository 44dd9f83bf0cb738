//! Looks keys up in an index, wherever its bytes are.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::{Error, KeyHash, Position, Result, UnixMillis};

use super::{DELETED_AT, Entry, MARKER, OFFSET, POSITION, Page, SIZE, VERSION};

/// The bytes of one index.
pub trait Source: Send + Sync {
    /// The range is within the index.
    fn read(&self, bytes: Range<u64>) -> Result<Bytes>;

    /// The page at this offset, from a cache if the source keeps one.
    fn cached(&self, _offset: u64, load: &dyn Fn() -> Result<Arc<Page>>) -> Result<Arc<Page>> {
        load()
    }
}

impl Source for Bytes {
    fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        Ok(self.slice(bytes.start as usize..bytes.end as usize))
    }
}

pub struct IndexReader {
    source: Box<dyn Source>,
    size_bytes: u64,
    root: Page,
}

impl IndexReader {
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let size_bytes = bytes.len() as u64;
        Self::open(bytes, size_bytes)
    }

    pub fn open(source: impl Source + 'static, size_bytes: u64) -> Result<Self> {
        let short = || Error::corrupt("a key index is cut short");
        let root_end = size_bytes.checked_sub(4).ok_or_else(short)?;
        let root_bytes = u32::from_le_bytes(*source.read(root_end..size_bytes)?.first_chunk().ok_or_else(short)?);
        let root_start = root_end.checked_sub(root_bytes.into()).ok_or_else(short)?;
        let root = Page::decode(source.read(root_start..root_end)?)?;
        Ok(Self { source: Box::new(source), size_bytes, root })
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { index: self, branch: None, leaf: None }
    }

    /// Visits every entry in key order, past any cache.
    pub fn for_each(&self, mut visit: impl FnMut(&[u8], Entry)) -> Result<()> {
        let mut key = Vec::new();
        self.for_each_leaf(|leaf| {
            for index in 0..leaf.len() {
                leaf.key_into(index, &mut key);
                visit(&key, entry(leaf, index));
            }
        })
    }

    /// Checks every checksum.
    pub fn verify(&self) -> Result<()> {
        self.for_each_leaf(|_| {})
    }

    fn for_each_leaf(&self, mut visit: impl FnMut(&Page)) -> Result<()> {
        for branch in 0..self.root.len() {
            let branch = self.read_child(&self.root, branch)?;
            for leaf in 0..branch.len() {
                visit(&self.read_child(&branch, leaf)?);
            }
        }
        Ok(())
    }

    fn read_child(&self, parent: &Page, index: usize) -> Result<Page> {
        let start = parent.value(OFFSET, index) as u64;
        let end = start.checked_add(parent.value(SIZE, index) as u64).filter(|&end| end <= self.size_bytes);
        Page::decode(self.source.read(start..end.ok_or_else(|| Error::corrupt("a key index points past its end"))?)?)
    }

    /// The child of `parent` that would hold `key`. `held` is the last one that was wanted, by its offset.
    fn descend<'a>(&self, parent: &Page, key: &[u8], held: &'a mut Held) -> Result<Option<&'a Page>> {
        let index = match parent.search(key) {
            Err(0) => return Ok(None),
            Err(after) => after - 1,
            Ok(index) => index,
        };
        let offset = parent.value(OFFSET, index) as u64;
        if held.as_ref().is_none_or(|(at, _)| *at != offset) {
            *held = Some((offset, self.source.cached(offset, &|| self.read_child(parent, index).map(Arc::new))?));
        }
        Ok(held.as_ref().map(|(_, page)| &**page))
    }
}

type Held = Option<(u64, Arc<Page>)>;

/// A batch of probes. It keeps the last pages that it used, so keys that are near each other are cheaper.
pub struct Cursor<'a> {
    index: &'a IndexReader,
    branch: Held,
    leaf: Held,
}

impl Cursor<'_> {
    pub fn get(&mut self, key: &[u8], hash: KeyHash) -> Result<Option<Entry>> {
        let branch = self.index.descend(&self.index.root, key, &mut self.branch)?;
        let Some(branch) = branch.filter(|branch| branch.may_contain(hash)) else { return Ok(None) };
        let Some(leaf) = self.index.descend(branch, key, &mut self.leaf)? else { return Ok(None) };
        Ok(leaf.search(key).ok().map(|index| entry(leaf, index)))
    }
}

fn entry(leaf: &Page, index: usize) -> Entry {
    let version = leaf.value(VERSION, index);
    match leaf.value(POSITION, index).wrapping_add(index as i64) {
        MARKER => Entry::Marker { version, deleted_at: UnixMillis(leaf.value(DELETED_AT, index) as u64) },
        position => Entry::Row { position: Position(position as u32), version },
    }
}
