//! Looks keys up in an index, wherever its bytes are.

use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use silt_core::{Error, KeyHash, Position, Result, UnixMillis};

use super::page::{Page, head};
use super::resident::{Children, PageBudget, ResidentPage};
use super::{DELETED_AT, DIRECTORY, Entry, MARKER, OFFSET, POSITION, SIZE, VERSION};
use crate::prefetch;

/// How many keys descend the tree together (group prefetching). What is prefetched for them fits in the L1 cache.
const KEYS_PER_GROUP: usize = 128;
const MIN_ANNOUNCED_KEYS: usize = 4;

/// The bytes of one index.
pub trait Source: Send + Sync {
    /// The range is within the index.
    fn read(&self, bytes: Range<u64>) -> Result<Bytes>;

    /// Whether reads are likely to wait for a device. Those of a batch are then [announced](Self::will_read) first.
    fn is_cold(&self) -> bool {
        false
    }

    fn will_read(&self, _bytes: Range<u64>) {}

    /// Called when a page that a probe needed could not be read.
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
    root: Range<u64>,
    /// The link to the root. Probes share the lock, and add pages under it. Only dropping pages excludes them.
    top: RwLock<Children>,
    budget: Arc<PageBudget>,
}

impl IndexReader {
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let size_bytes = bytes.len() as u64;
        Self::open(bytes, size_bytes, PageBudget::new(0))
    }

    pub fn open(source: impl Source + 'static, size_bytes: u64, budget: Arc<PageBudget>) -> Result<Self> {
        let short = || Error::corrupt("a key index is cut short");
        let root_end = size_bytes.checked_sub(4).ok_or_else(short)?;
        let root_bytes = u32::from_le_bytes(*source.read(root_end..size_bytes)?.first_chunk().ok_or_else(short)?);
        let root_start = root_end.checked_sub(root_bytes.into()).ok_or_else(short)?;
        let top = RwLock::new(Children::lone());
        Ok(Self { source: Box::new(source), size_bytes, root: root_start..root_end, top, budget })
    }

    /// Adds to `found` the place in `keys` of each one that the index has, in no particular order.
    pub fn get_all(&self, keys: &[Key<'_>], found: &mut Vec<(usize, Entry)>) -> Result<()> {
        self.get_some(keys, 0, found, &mut Vec::new()).map(drop)
    }

    /// The same, for a caller that has another way to rule keys out. While memory is scarce, a root or a branch is read only if
    /// `keys_per_read` keys in a row need it, and otherwise their places are added to `unanswered`. Returns how many were read.
    pub fn get_some(
        &self,
        keys: &[Key<'_>],
        keys_per_read: usize,
        found: &mut Vec<(usize, Entry)>,
        unanswered: &mut Vec<usize>,
    ) -> Result<usize> {
        let keys_per_read = if keys_per_read > 0 && self.budget.is_half_full() { keys_per_read } else { 0 };
        let top = self.top.read().unwrap_or_else(PoisonError::into_inner);
        let (root, root_reads) = match top.get(0) {
            Some(root) => (Ok(root), 0),
            None if keys.len() < keys_per_read => {
                unanswered.extend(0..keys.len());
                return Ok(0);
            }
            None => (top.keep(0, self.noting_damage(self.read_root())?, true, &self.budget), 1),
        };
        let root = root.as_ref().map_or_else(|page| VisitedPage { page, children: None }, |&root| root.into());
        let mut batch = ProbeBatch { index: self, root, uncached: [None, None] };
        Ok(root_reads + batch.get_some(keys, keys_per_read, found, unanswered)?)
    }

    pub fn is_cold(&self) -> bool {
        self.source.is_cold()
    }

    /// Announces the reads of one level that looking these keys up will need, and makes those of the levels above. A caller with
    /// many indexes takes all of them down one level at a time. Any error is left to the look-up.
    pub fn will_get(&self, keys: &[Key<'_>], level: TreeLevel) {
        let top = self.top.read().unwrap_or_else(PoisonError::into_inner);
        let root = match top.peek(0) {
            Some(root) => Ok(root),
            None if level == TreeLevel::Root => return self.source.will_read(self.root.clone()),
            None => match self.read_root() {
                Ok(page) => top.keep(0, page, true, &self.budget),
                Err(_) => return,
            },
        };
        let root = root.as_ref().map_or_else(|page| VisitedPage { page, children: None }, |&root| root.into());
        ProbeBatch { index: self, root, uncached: [None, None] }.will_get(keys.iter(), level);
    }

    /// Drops the pages that have not been used lately. It leaves alone an index that is being probed just now.
    pub fn cool(&self) {
        if let Ok(mut top) = self.top.try_write() {
            top.cool();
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

    /// A cursor at the first entry, for merging several indexes in key order. It holds one page of each level.
    pub fn cursor(&self) -> Result<IndexCursor<'_>> {
        Ok(IndexCursor { index: self, path: vec![(self.read_root()?, 0)] })
    }

    /// The encoded page directory of one of the file's blocks, or `None` if the index is too old to have any.
    pub fn page_directory(&self, block: u32) -> Result<Option<Bytes>> {
        let bounds = self.noting_damage(self.read_root())?.directory_bounds().nth(block as usize);
        self.noting_damage(bounds.map(|bounds| self.read_directory(bounds)).transpose())
    }

    /// Checks every checksum.
    pub fn verify(&self) -> Result<()> {
        for bounds in self.read_root()?.directory_bounds() {
            self.read_directory(bounds)?;
        }
        self.for_each_leaf(|_| {})
    }

    fn read_directory(&self, bounds: Range<u64>) -> Result<Bytes> {
        if bounds.is_empty() || bounds.end > self.size_bytes {
            return Err(Error::corrupt("a key index points past its end"));
        }
        let bytes = self.source.read(bounds)?;
        DIRECTORY.payload(&bytes)?;
        Ok(bytes)
    }

    fn for_each_leaf(&self, mut visit: impl FnMut(&Page)) -> Result<()> {
        let root = self.read_root()?;
        for branch in 0..root.len() {
            let branch = self.read_child(&root, branch)?;
            for leaf in 0..branch.len() {
                visit(&self.read_child(&branch, leaf)?);
            }
        }
        Ok(())
    }

    fn noting_damage<T>(&self, page: Result<T>) -> Result<T> {
        if page.is_err() {
            self.source.note_damage();
        }
        page
    }

    fn read_root(&self) -> Result<Page> {
        Page::decode(self.source.read(self.root.clone())?)
    }

    fn read_child(&self, parent: &Page, index: usize) -> Result<Page> {
        Page::decode(self.source.read(self.bytes_of_child(parent, index)?)?)
    }

    fn bytes_of_child(&self, parent: &Page, index: usize) -> Result<Range<u64>> {
        let start = parent.value(OFFSET, index) as u64;
        let end = start.checked_add(parent.value(SIZE, index) as u64).filter(|&end| end <= self.size_bytes);
        Ok(start..end.ok_or_else(|| Error::corrupt("a key index points past its end"))?)
    }

    /// The child of `parent` that would hold `key`.
    #[inline]
    fn descend<'a>(
        &self,
        parent: VisitedPage<'a>,
        key: &Key<'_>,
        level: TreeLevel,
        uncached: &'a mut UncachedPage,
    ) -> Result<Option<VisitedPage<'a>>> {
        let Some(index) = parent.child_for(key) else { return Ok(None) };
        match parent.children.and_then(|children| children.get(index)) {
            Some(child) => Ok(Some(child.into())),
            None => self.load(parent, index, level, uncached).map(Some),
        }
    }

    #[cold]
    fn load<'a>(
        &self,
        parent: VisitedPage<'a>,
        index: usize,
        level: TreeLevel,
        uncached: &'a mut UncachedPage,
    ) -> Result<VisitedPage<'a>> {
        let offset = parent.page.value(OFFSET, index);
        let held = match uncached.take().filter(|held| held.0 == offset) {
            Some(held) => held,
            None => {
                let mut page = self.noting_damage(self.read_child(parent.page, index))?;
                if let Some(children) = parent.children {
                    match children.keep(index, page, level == TreeLevel::Branch, &self.budget) {
                        Ok(kept) => return Ok(kept.into()),
                        Err(refused) => page = refused,
                    }
                }
                Box::new((offset, page))
            }
        };
        Ok(VisitedPage { page: &uncached.insert(held).1, children: None })
    }
}

/// Reads an index's entries in key order, past any cache.
pub struct IndexCursor<'a> {
    index: &'a IndexReader,
    /// The pages from the root down, each with the number of its next item.
    path: Vec<(Page, usize)>,
}

impl IndexCursor<'_> {
    /// The root, a branch and a leaf.
    const LEVELS: usize = 3;

    /// Returns the next entry, and puts its key in `key`.
    pub fn advance(&mut self, key: &mut Vec<u8>) -> Result<Option<Entry>> {
        loop {
            let is_leaf = self.path.len() == Self::LEVELS;
            let Some((page, next)) = self.path.last_mut() else { return Ok(None) };
            let item = std::mem::replace(next, *next + 1);
            if item == page.len() {
                self.path.pop();
            } else if is_leaf {
                page.key_into(item, key);
                return Ok(Some(entry(page, item)));
            } else {
                let child = self.index.read_child(page, item)?;
                self.path.push((child, 0));
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum TreeLevel {
    Root,
    Branch,
    Leaf,
}

/// A page on the way to a key. It has links to its children only if it is resident.
#[derive(Clone, Copy)]
struct VisitedPage<'a> {
    page: &'a Page,
    children: Option<&'a Children>,
}

impl VisitedPage<'_> {
    #[inline]
    fn child_for(self, key: &Key<'_>) -> Option<usize> {
        if let Some(heads) = self.children.map(Children::heads) {
            let after = heads.partition_point(|&head| head < key.head);
            if heads.get(after) != Some(&key.head) {
                return after.checked_sub(1);
            }
        }
        self.page.search(key.bytes).map_or_else(|after| after.checked_sub(1), Some)
    }
}

impl<'a> From<&'a ResidentPage> for VisitedPage<'a> {
    fn from(resident: &'a ResidentPage) -> Self {
        Self { page: &resident.page, children: Some(&resident.children) }
    }
}

/// The last page of its level for which there was no room, by its offset.
type UncachedPage = Option<Box<(i64, Page)>>;

/// A key to look up. Its hash and [`head`] are computed once, for all the indexes that it is probed in.
#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub bytes: &'a [u8],
    pub hash: KeyHash,
    pub head: u64,
}

impl<'a> Key<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], hash: KeyHash) -> Self {
        Self { bytes, hash, head: head(bytes) }
    }

    pub fn of(bytes: &'a [u8]) -> Self {
        Self::new(bytes, KeyHash::of(bytes))
    }
}

/// A batch of probes. Even with no room for pages, keys that are near each other share their reads.
struct ProbeBatch<'a> {
    index: &'a IndexReader,
    root: VisitedPage<'a>,
    uncached: [UncachedPage; 2],
}

impl ProbeBatch<'_> {
    /// The keys of a group descend one level at a time, so that their cache misses overlap. A key that meets a page
    /// which is not in memory is looked up alone afterwards.
    fn get_some(
        &mut self,
        keys: &[Key<'_>],
        keys_per_read: usize,
        found: &mut Vec<(usize, Entry)>,
        unanswered: &mut Vec<usize>,
    ) -> Result<usize> {
        let mut stragglers = Vec::new();
        for (start, keys) in (0..).step_by(KEYS_PER_GROUP).zip(keys.chunks(KEYS_PER_GROUP)) {
            self.get_resident(keys, |at| stragglers.push(start + at), |at, entry| found.push((start + at, entry)));
        }
        stragglers.sort_unstable();
        let with_branch = |at: usize| Some((self.root.child_for(&keys[at])?, at));
        let (stragglers, mut reads) = (Vec::from_iter(stragglers.into_iter().filter_map(with_branch)), 0);
        let mut wanted = Vec::with_capacity(stragglers.len());
        for same_branch in stragglers.chunk_by(|a, b| a.0 == b.0) {
            let needs_read = self.root.children.and_then(|branches| branches.peek(same_branch[0].0)).is_none();
            let is_wanted = !needs_read || same_branch.len() >= keys_per_read;
            reads += usize::from(needs_read && is_wanted);
            if is_wanted { &mut wanted } else { &mut *unanswered }.extend(same_branch.iter().map(|&(_, at)| at));
        }
        if wanted.len() >= MIN_ANNOUNCED_KEYS && self.index.is_cold() {
            for level in [TreeLevel::Branch, TreeLevel::Leaf] {
                self.will_get(wanted.iter().map(|&at| &keys[at]), level);
            }
        }
        for at in wanted {
            found.extend(self.get(&keys[at])?.map(|entry| (at, entry)));
        }
        Ok(reads)
    }

    #[inline]
    fn get_resident(&self, keys: &[Key<'_>], mut straggle: impl FnMut(usize), mut found: impl FnMut(usize, Entry)) {
        let Some(branches) = self.root.children else { return (0..keys.len()).for_each(straggle) };
        let mut at_root = Vec::with_capacity(keys.len());
        for (at, key) in keys.iter().enumerate() {
            let Some(index) = self.root.child_for(key) else { continue };
            match branches.peek(index) {
                Some(branch) => {
                    prefetch(branch);
                    at_root.push((at, branch));
                }
                None => straggle(at),
            }
        }
        let mut at_branches = Vec::from_iter(at_root.into_iter().map(|(at, branch)| {
            branch.warm();
            let block = branch.page.filter_block(keys[at].hash);
            block.prefetch();
            (at, branch, block)
        }));
        // Keep the keys that pass their Bloom filters. The loop has no branch on the result, which would predict badly.
        let mut passed = 0;
        for index in 0..at_branches.len() {
            let (at, branch, block) = at_branches[index];
            at_branches[passed] = (at, branch, block);
            passed += usize::from(block.may_contain(keys[at].hash));
        }
        if passed == 0 {
            return;
        }
        at_branches[..passed].iter().for_each(|(_, branch, _)| prefetch(branch.children.heads()));

        let mut at_links = Vec::with_capacity(passed);
        for &(at, branch, _) in &at_branches[..passed] {
            let Some(index) = VisitedPage::from(branch).child_for(&keys[at]) else { continue };
            branch.children.prefetch(index);
            at_links.push((at, branch, index));
        }
        let mut at_leaves = Vec::with_capacity(passed);
        for (at, branch, index) in at_links {
            match branch.children.peek(index) {
                Some(leaf) => {
                    prefetch(leaf);
                    at_leaves.push((at, leaf, 0..0));
                }
                None => straggle(at),
            }
        }
        for (at, leaf, near) in &mut at_leaves {
            leaf.warm();
            *near = leaf.page.guess(keys[*at].bytes);
        }
        for (at, leaf, near) in at_leaves {
            if let Ok(index) = leaf.page.search_near(keys[at].bytes, near) {
                found(at, entry(&leaf.page, index));
            }
        }
    }

    fn will_get<'k>(&mut self, keys: impl Iterator<Item = &'k Key<'k>>, level: TreeLevel) {
        let mut last = 0..0;
        for key in keys {
            let parent = match level {
                TreeLevel::Root => return,
                TreeLevel::Branch => self.root,
                TreeLevel::Leaf => match self.index.descend(self.root, key, TreeLevel::Branch, &mut self.uncached[0]) {
                    Ok(Some(branch)) if branch.page.filter_block(key.hash).may_contain(key.hash) => branch,
                    _ => continue,
                },
            };
            let is_absent = |&index: &usize| parent.children.and_then(|children| children.peek(index)).is_none();
            if let Some(index) = parent.child_for(key).filter(is_absent)
                && let Ok(bytes) = self.index.bytes_of_child(parent.page, index)
                && bytes != last
            {
                self.index.source.will_read(bytes.clone());
                last = bytes;
            }
        }
    }

    fn get(&mut self, key: &Key<'_>) -> Result<Option<Entry>> {
        let (root, [branch, leaf]) = (self.root, &mut self.uncached);
        let branch = self.index.descend(root, key, TreeLevel::Branch, branch)?;
        let may_contain = |branch: &VisitedPage<'_>| branch.page.filter_block(key.hash).may_contain(key.hash);
        let Some(branch) = branch.filter(may_contain) else { return Ok(None) };
        let Some(leaf) = self.index.descend(branch, key, TreeLevel::Leaf, leaf)? else { return Ok(None) };
        Ok(leaf.page.search(key.bytes).ok().map(|index| entry(leaf.page, index)))
    }
}

#[inline]
fn entry(leaf: &Page, index: usize) -> Entry {
    let version = leaf.value(VERSION, index);
    match leaf.value(POSITION, index).wrapping_add(index as i64) {
        MARKER => Entry::Marker { version, deleted_at: UnixMillis(leaf.value(DELETED_AT, index) as u64) },
        position => Entry::Row { position: Position(position as u32), version },
    }
}
