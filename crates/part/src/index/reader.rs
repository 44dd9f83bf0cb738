//! Looks keys up in an index, wherever its bytes are.

use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use bytes::Bytes;
use silt_core::{Error, KeyHash, Position, Result, UnixMillis};

use super::page::Page;
use super::resident::{Children, Resident, Room};
use super::{DELETED_AT, Entry, FilterBlock, MARKER, OFFSET, POSITION, SIZE, VERSION};

/// The bytes of one index.
pub trait Source: Send + Sync {
    /// The range is within the index.
    fn read(&self, bytes: Range<u64>) -> Result<Bytes>;

    /// Hears that a page which a probe needed could not be read.
    fn note_damage(&self) {}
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
    /// Probes share the lock, and add pages under it. Only dropping pages excludes them.
    branches: RwLock<Children>,
    room: Arc<Room>,
}

impl IndexReader {
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let size_bytes = bytes.len() as u64;
        Self::open(bytes, size_bytes, Room::new(0))
    }

    pub fn open(source: impl Source + 'static, size_bytes: u64, room: Arc<Room>) -> Result<Self> {
        let short = || Error::corrupt("a key index is cut short");
        let root_end = size_bytes.checked_sub(4).ok_or_else(short)?;
        let root_bytes = u32::from_le_bytes(*source.read(root_end..size_bytes)?.first_chunk().ok_or_else(short)?);
        let root_start = root_end.checked_sub(root_bytes.into()).ok_or_else(short)?;
        let root = Page::decode(source.read(root_start..root_end)?)?;
        let branches = RwLock::new(Children::new(root.len()));
        Ok(Self { source: Box::new(source), size_bytes, root, branches, room })
    }

    pub fn cursor(&self) -> Cursor<'_> {
        let branches = self.branches.read().unwrap_or_else(PoisonError::into_inner);
        Cursor { index: self, branches, passing: [None, None] }
    }

    /// Drops the pages that have not been used lately. It leaves alone an index that is being probed just now.
    pub fn cool(&self) {
        if let Ok(mut branches) = self.branches.try_write() {
            branches.cool();
        }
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

    /// The child of `parent` that would hold `key`.
    #[inline]
    fn descend<'a>(
        &self,
        parent: Reached<'a>,
        key: &[u8],
        level: Level,
        passing: &'a mut Passing,
    ) -> Result<Option<Reached<'a>>> {
        let Some(index) = child_for(parent.page, key) else { return Ok(None) };
        match parent.children.and_then(|children| children.get(index)) {
            Some(child) => Ok(Some(child.into())),
            None => self.load(parent, index, level, passing).map(Some),
        }
    }

    #[cold]
    fn load<'a>(
        &self,
        parent: Reached<'a>,
        index: usize,
        level: Level,
        passing: &'a mut Passing,
    ) -> Result<Reached<'a>> {
        let offset = parent.page.value(OFFSET, index);
        let held = match passing.take().filter(|held| held.0 == offset) {
            Some(held) => held,
            None => {
                let mut page = self.read_child(parent.page, index).inspect_err(|_| self.source.note_damage())?;
                if let Some(children) = parent.children {
                    let count = if level == Level::Branch { page.len() } else { 0 };
                    match children.keep(index, page, count, &self.room) {
                        Ok(kept) => return Ok(kept.into()),
                        Err(refused) => page = refused,
                    }
                }
                Box::new((offset, page))
            }
        };
        Ok(Reached { page: &passing.insert(held).1, children: None })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Level {
    Branch,
    Leaf,
}

/// A page on the way to a key. It has places for its children only if it is resident.
#[derive(Clone, Copy)]
struct Reached<'a> {
    page: &'a Page,
    children: Option<&'a Children>,
}

impl<'a> From<&'a Resident> for Reached<'a> {
    fn from(resident: &'a Resident) -> Self {
        Self { page: &resident.page, children: Some(&resident.children) }
    }
}

/// The last page of its level for which there was no room, by its offset.
type Passing = Option<Box<(i64, Page)>>;

/// A batch of probes. Even with no room for pages, keys that are near each other share their reads.
pub struct Cursor<'a> {
    index: &'a IndexReader,
    branches: RwLockReadGuard<'a, Children>,
    passing: [Passing; 2],
}

impl Cursor<'_> {
    /// What the filters that are in memory say of a key. Find the blocks of a whole batch before testing any, and the
    /// processor waits for all their cache misses at once.
    #[inline]
    pub fn filter_block(&self, key: &[u8], hash: KeyHash) -> FilterBlock<'_> {
        let Some(index) = child_for(&self.index.root, key) else { return FilterBlock::ABSENT };
        self.branches.get(index).map_or(FilterBlock::UNKNOWN, |branch| branch.page.filter_block(hash))
    }

    pub fn get(&mut self, key: &[u8], hash: KeyHash) -> Result<Option<Entry>> {
        let (root, [branch, leaf]) =
            (Reached { page: &self.index.root, children: Some(&self.branches) }, &mut self.passing);
        let branch = self.index.descend(root, key, Level::Branch, branch)?;
        let Some(branch) = branch.filter(|branch| branch.page.may_contain(hash)) else { return Ok(None) };
        let Some(leaf) = self.index.descend(branch, key, Level::Leaf, leaf)? else { return Ok(None) };
        leaf.page.prefetch();
        Ok(leaf.page.search(key).ok().map(|index| entry(leaf.page, index)))
    }
}

#[inline]
fn child_for(parent: &Page, key: &[u8]) -> Option<usize> {
    parent.search(key).map_or_else(|after| after.checked_sub(1), Some)
}

fn entry(leaf: &Page, index: usize) -> Entry {
    let version = leaf.value(VERSION, index);
    match leaf.value(POSITION, index).wrapping_add(index as i64) {
        MARKER => Entry::Marker { version, deleted_at: UnixMillis(leaf.value(DELETED_AT, index) as u64) },
        position => Entry::Row { position: Position(position as u32), version },
    }
}
