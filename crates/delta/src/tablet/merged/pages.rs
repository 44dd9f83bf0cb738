//! Entries in the order of their hashes, in checksummed pages on local disk. Finding one takes no memory, and one read.
//!
//! Hashes are spread evenly, so a hash's *home* page is found by proportion. Pages are seven eighths full on average. What
//! does not fit goes to the next page, and the full one is marked as *continued*:
//!
//! ```text
//! page   0          1                2
//! homes  0 0 0      1 1 1 1  ─▶      1 2 2
//! ```
//!
//! A page holds each entry as its distance from the page's first, in the fewest whole bytes. That is usually four.

use std::ops::Range;

use itertools::Itertools;
use silt_core::{Error, KeyHash, Result};

/// Among three billion keys, one absent key in 350 has the short hash of another.
pub const HASH_BITS: u32 = 40;
const FILE_BITS: u32 = u64::BITS - HASH_BITS;
pub const MAX_FILES: usize = 1 << FILE_BITS;

const PAGE_BYTES: usize = 1024;
/// The rest is the first entry (8), the count (2), whether the page is continued (2) and the checksum (4).
const BODY_BYTES: usize = PAGE_BYTES - 16;
const WRITE_BYTES: usize = 1 << 20;
const PAGES_PER_READ: usize = 256;

/// A local file, which goes when it is dropped. Every call blocks.
pub trait LevelFile: Send + Sync {
    /// Tells it from the node's other files.
    fn serial(&self) -> u64;
    fn append(&self, bytes: &[u8]) -> Result<()>;
    fn read_each(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>>;
}

/// Says that the file of some number has a key with some short hash. Entries sort by hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HashEntry(u64);

impl HashEntry {
    #[inline]
    pub fn new(short_hash: u64, file: u32) -> Self {
        Self(short_hash << FILE_BITS | u64::from(file))
    }

    #[inline]
    pub fn short_hash(self) -> u64 {
        self.0 >> FILE_BITS
    }

    #[inline]
    pub fn file(self) -> u32 {
        (self.0 % MAX_FILES as u64) as u32
    }
}

/// The low bits, because all the keys of a tablet share the high ones.
#[inline]
pub fn short_hash(hash: KeyHash) -> u64 {
    hash.0 % (1 << HASH_BITS)
}

#[derive(Clone, Copy)]
struct HashPageLayout {
    home_pages: u64,
    file_bits: u32,
    entry_bytes: usize,
}

impl HashPageLayout {
    fn of(entries: u64, files: usize) -> Self {
        let file_bits = files.next_power_of_two().ilog2();
        let with = |entry_bytes: usize| {
            let home_pages = entries.div_ceil((BODY_BYTES / entry_bytes * 7 / 8) as u64).max(1);
            Self { home_pages, file_bits, entry_bytes }
        };
        // A page must be able to span the hashes of two, or it could not take what its neighbour has left over.
        let fits = |it: &Self| (HASH_BITS + file_bits + 1).saturating_sub(it.home_pages.ilog2()) <= it.entry_bits();
        (1..8).map(with).find(fits).unwrap_or(with(8))
    }

    fn entry_bits(self) -> u32 {
        8 * self.entry_bytes as u32
    }

    #[inline]
    fn farthest(self) -> u64 {
        u64::MAX >> (u64::BITS - self.entry_bits())
    }

    #[inline]
    fn home(self, short_hash: u64) -> u64 {
        ((u128::from(short_hash) * u128::from(self.home_pages)) >> HASH_BITS) as u64
    }
}

pub struct HashPages {
    file: Box<dyn LevelFile>,
    layout: HashPageLayout,
    pages: u64,
    entries: u64,
}

impl HashPages {
    pub fn entries(&self) -> u64 {
        self.entries
    }

    pub fn pages(&self) -> u64 {
        self.pages
    }

    pub fn size_bytes(&self) -> u64 {
        self.pages * PAGE_BYTES as u64
    }

    /// Calls `found` with the place in `short_hashes` and the file of each entry that has one of them. They must be in order.
    pub fn find(&self, short_hashes: &[u64], mut found: impl FnMut(usize, u32)) -> Result<()> {
        let mut wanted = Vec::from_iter(short_hashes.iter().map(|&hash| self.layout.home(hash)).zip(0_usize..));
        while !wanted.is_empty() {
            let mut continued = Vec::new();
            for wanted in wanted.chunks(PAGES_PER_READ) {
                let by_page = || wanted.chunk_by(|a, b| a.0 == b.0);
                let ranges = by_page().map(|same| bytes_of(same[0].0..same[0].0 + 1)).collect_vec();
                for (same, bytes) in by_page().zip_eq(self.file.read_each(&ranges)?) {
                    let page = self.check(same[0].0, &bytes)?;
                    for &(number, place) in same {
                        if page.find(short_hashes[place], |file| found(place, file)) {
                            continued.push((number + 1, place));
                        }
                    }
                }
            }
            wanted = continued;
        }
        Ok(())
    }

    /// Visits the entries of these pages, in order.
    pub fn for_each(&self, pages: Range<u64>, mut visit: impl FnMut(HashEntry)) -> Result<()> {
        let bytes = self.file.read_each(&[bytes_of(pages.clone())])?.remove(0);
        for (number, start) in pages.zip((0..).step_by(PAGE_BYTES)) {
            let page = self.check(number, bytes.get(start..).unwrap_or_default())?;
            (0..page.count).for_each(|index| visit(page.entry(index)));
        }
        Ok(())
    }

    fn check<'a>(&self, number: u64, bytes: &'a [u8]) -> Result<HashPage<'a>> {
        let damaged = || Error::corrupt("a page of a merged index fails its checksum");
        let bytes: &[u8; PAGE_BYTES] = bytes.first_chunk().ok_or_else(damaged)?;
        let (first, last) = (word_at(bytes, BODY_BYTES), word_at(bytes, BODY_BYTES + 8));
        if (last >> 32) as u32 != checksum(&*self.file, number, bytes) {
            return Err(damaged());
        }
        let (count, is_continued) = (last as u16 as usize, (last >> 16) as u16 != 0);
        Ok(HashPage { bytes, layout: self.layout, first, count, is_continued })
    }
}

struct HashPage<'a> {
    bytes: &'a [u8; PAGE_BYTES],
    layout: HashPageLayout,
    first: u64,
    count: usize,
    is_continued: bool,
}

impl HashPage<'_> {
    #[inline]
    fn entry(&self, index: usize) -> HashEntry {
        let HashPageLayout { file_bits, entry_bytes, .. } = self.layout;
        let packed = self.first + (word_at(self.bytes, index * entry_bytes) & self.layout.farthest());
        HashEntry::new(packed >> file_bits, (packed & ((1 << file_bits) - 1)) as u32)
    }

    /// Returns whether the next page must be searched too.
    fn find(&self, short_hash: u64, mut found: impl FnMut(u32)) -> bool {
        let (mut low, mut size) = (0, self.count);
        while size > 1 {
            let half = size / 2;
            low = std::hint::select_unpredictable(self.entry(low + half).short_hash() < short_hash, low + half, low);
            size -= half;
        }
        for entry in (low..self.count).map(|index| self.entry(index)) {
            if entry.short_hash() > short_hash {
                return false;
            } else if entry.short_hash() == short_hash {
                found(entry.file());
            }
        }
        self.is_continued
    }
}

pub struct HashPagesWriter {
    written: HashPages,
    unwritten: Vec<u8>,
    page: Box<[u8; PAGE_BYTES]>,
    first: u64,
    used_bytes: usize,
}

impl HashPagesWriter {
    /// It will be given this many entries, of files that are numbered below `files`.
    pub fn new(file: Box<dyn LevelFile>, entries: u64, files: usize) -> Self {
        let written = HashPages { file, layout: HashPageLayout::of(entries, files), pages: 0, entries: 0 };
        Self { written, unwritten: Vec::new(), page: Box::new([0; PAGE_BYTES]), first: 0, used_bytes: 0 }
    }

    /// The entries must be in order, and must follow all earlier ones.
    pub fn extend(&mut self, entries: &[HashEntry]) -> Result<()> {
        let layout = self.written.layout;
        for &entry in entries {
            let packed = entry.short_hash() << layout.file_bits | u64::from(entry.file());
            while self.written.pages < layout.home(entry.short_hash()) {
                self.end_page(false)?;
            }
            let distance = packed.checked_sub(self.first).expect("entries are in order");
            if self.used_bytes + layout.entry_bytes > BODY_BYTES
                || (self.used_bytes > 0 && distance > layout.farthest())
            {
                self.end_page(true)?;
            }
            if self.used_bytes == 0 {
                self.first = packed;
            }
            self.page[self.used_bytes..][..8].copy_from_slice(&(packed - self.first).to_le_bytes());
            self.used_bytes += layout.entry_bytes;
        }
        self.written.entries += entries.len() as u64;
        Ok(())
    }

    pub fn finish(mut self) -> Result<HashPages> {
        while self.used_bytes > 0 || self.written.pages < self.written.layout.home_pages {
            self.end_page(false)?;
        }
        self.written.file.append(&self.unwritten)?;
        Ok(self.written)
    }

    fn end_page(&mut self, is_continued: bool) -> Result<()> {
        let count = (self.used_bytes / self.written.layout.entry_bytes) as u32;
        self.page[self.used_bytes..].fill(0);
        self.page[BODY_BYTES..][..8].copy_from_slice(&self.first.to_le_bytes());
        self.page[BODY_BYTES + 8..][..4].copy_from_slice(&(u32::from(is_continued) << 16 | count).to_le_bytes());
        let sum = checksum(&*self.written.file, self.written.pages, &self.page);
        self.page[BODY_BYTES + 12..].copy_from_slice(&sum.to_le_bytes());
        self.unwritten.extend_from_slice(&*self.page);
        self.written.pages += 1;
        self.used_bytes = 0;
        if self.unwritten.len() >= WRITE_BYTES {
            self.written.file.append(&self.unwritten)?;
            self.unwritten.clear();
        }
        Ok(())
    }
}

fn bytes_of(pages: Range<u64>) -> Range<u64> {
    pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64
}

#[inline]
fn word_at(page: &[u8; PAGE_BYTES], at: usize) -> u64 {
    u64::from_le_bytes(*page[at..].first_chunk().expect("the body is followed by more than a word"))
}

/// It covers where the page belongs, since a sound page in the wrong place would hide keys too.
fn checksum(file: &dyn LevelFile, number: u64, page: &[u8; PAGE_BYTES]) -> u32 {
    let place = (file.serial().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) ^ number;
    let mut hasher = crc32fast::Hasher::new_with_initial(place as u32);
    hasher.update(&page[..PAGE_BYTES - 4]);
    hasher.finalize()
}
