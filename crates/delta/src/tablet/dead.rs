//! The set of a part's dead rows: a bit a row, in pages that can leave memory.
//!
//! A compressed set would take less room, but several cache misses and a move of kilobytes for each death. A bit a row
//! would grow with the base, so the cold pages of files go to local disk, by the clock algorithm. Pages leave only
//! through `&mut self`, so one that has been [fetched](DeadRows::fetch) stays for as long as the tablet is borrowed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use silt_core::{Error, Result};
use silt_part::prefetch_at;

/// A chunk has one page.
const PAGE_ROWS: u32 = silt_part::BLOCK_ROWS;
const PAGE_BYTES: u64 = PAGE_ROWS as u64 / 8;

/// A local file, which goes when it is dropped.
pub trait PageFile: Send + Sync {
    fn read_at(&self, offset: u64, len: u64) -> Result<Vec<u8>>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;
}

pub type NewPageFile<'a> = &'a dyn Fn() -> Result<Arc<dyn PageFile>>;

#[derive(Default)]
pub struct DeadRows {
    pages: Vec<BitPage>,
    /// A clone shares it, until either has something to write.
    file: Option<Arc<dyn PageFile>>,
    resident_pages: AtomicU64,
}

/// With neither words nor a checksum, it has no dead row.
#[derive(Default)]
struct BitPage {
    /// Up to the last dead row.
    words: OnceLock<Vec<u64>>,
    /// Of what the file has, if that is up to date.
    checksum: Option<u32>,
    is_warm: AtomicBool,
}

impl DeadRows {
    /// Brings the row's page into memory. A chunk's never leaves it.
    #[inline]
    pub fn fetch(&self, row: u32) -> Result<()> {
        let number = (row / PAGE_ROWS) as usize;
        let Some(page) = self.pages.get(number) else { return Ok(()) };
        if !page.is_warm.load(Relaxed) {
            page.is_warm.store(true, Relaxed);
        }
        if page.checksum.is_some() && page.words.get().is_none() { self.load(number) } else { Ok(()) }
    }

    /// Asks the processor for the row's bit, if that is in memory.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        if let Some(words) = self.pages.get((row / PAGE_ROWS) as usize).and_then(|page| page.words.get()) {
            prefetch_at(words, (row % PAGE_ROWS / 64) as usize);
        }
    }

    /// The row must have been fetched.
    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        let Some(page) = self.pages.get((row / PAGE_ROWS) as usize) else { return false };
        let Some(words) = page.words.get() else {
            assert!(page.checksum.is_none(), "row {row} was not fetched");
            return false;
        };
        words.get((row % PAGE_ROWS / 64) as usize).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    /// Says whether the row was live.
    #[inline]
    pub fn insert(&mut self, row: u32) -> Result<bool> {
        let (number, word, bit) = ((row / PAGE_ROWS) as usize, (row % PAGE_ROWS / 64) as usize, 1 << (row % 64));
        loop {
            if let Some(BitPage { words, checksum, .. }) = self.pages.get_mut(number)
                && let Some(word) = words.get_mut().and_then(|words| words.get_mut(word))
            {
                *checksum = None;
                return Ok(std::mem::replace(word, *word | bit) & bit == 0);
            }
            self.make_word(number, word)?;
        }
    }

    /// At most.
    pub fn resident_bytes(&self) -> u64 {
        self.resident_pages.load(Relaxed) * PAGE_BYTES
    }

    /// One pass of the clock, or as much of one as frees `excess_bytes`, which it counts down.
    pub fn cool(&mut self, excess_bytes: &mut u64, new_file: NewPageFile<'_>) -> Result<()> {
        for number in 0..self.pages.len() {
            let page = &mut self.pages[number];
            if *excess_bytes == 0 || *self.resident_pages.get_mut() == 0 {
                break;
            } else if std::mem::take(page.is_warm.get_mut()) {
                continue;
            }
            let Some(words) = page.words.get() else { continue };
            if page.checksum.is_none() {
                let mut bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
                bytes.resize(PAGE_BYTES as usize, 0);
                self.own_file(new_file)?.write_at(number as u64 * PAGE_BYTES, &bytes)?;
                self.pages[number].checksum = Some(crc32fast::hash(&bytes));
            }
            self.pages[number].words.take();
            *self.resident_pages.get_mut() -= 1;
            *excess_bytes = excess_bytes.saturating_sub(PAGE_BYTES);
        }
        Ok(())
    }

    #[cold]
    fn make_word(&mut self, number: usize, word: usize) -> Result<()> {
        self.pages.resize_with(self.pages.len().max(number + 1), BitPage::default);
        let page = &mut self.pages[number];
        match page.words.get_mut() {
            Some(words) => words.resize((word + 1).next_power_of_two(), 0),
            None if page.checksum.is_some() => self.load(number)?,
            None => {
                page.words = Vec::new().into();
                *self.resident_pages.get_mut() += 1;
            }
        }
        Ok(())
    }

    #[cold]
    fn load(&self, number: usize) -> Result<()> {
        let bytes = self.read(number)?;
        let words = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect();
        if self.pages[number].words.set(words).is_ok() {
            self.resident_pages.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    fn read(&self, number: usize) -> Result<Vec<u8>> {
        let file = self.file.as_ref().expect("a page with a checksum has been written");
        let bytes = file.read_at(number as u64 * PAGE_BYTES, PAGE_BYTES)?;
        let is_sound = self.pages[number].checksum == Some(crc32fast::hash(&bytes));
        is_sound.then_some(bytes).ok_or_else(|| Error::corrupt("a page of dead rows fails its checksum"))
    }

    fn own_file(&mut self, new_file: NewPageFile<'_>) -> Result<&Arc<dyn PageFile>> {
        if self.file.as_ref().is_none_or(|file| Arc::strong_count(file) > 1) {
            let own = new_file()?;
            for number in (0..self.pages.len()).filter(|&number| self.pages[number].checksum.is_some()) {
                own.write_at(number as u64 * PAGE_BYTES, &self.read(number)?)?;
            }
            self.file = Some(own);
        }
        Ok(self.file.as_ref().expect("it has one now"))
    }
}

impl Clone for DeadRows {
    fn clone(&self) -> Self {
        let page =
            |page: &BitPage| BitPage { words: page.words.clone(), checksum: page.checksum, is_warm: false.into() };
        let pages = Vec::from_iter(self.pages.iter().map(page));
        let resident_pages = pages.iter().filter(|page| page.words.get().is_some()).count() as u64;
        Self { pages, file: self.file.clone(), resident_pages: resident_pages.into() }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    impl PageFile for Mutex<Vec<u8>> {
        fn read_at(&self, offset: u64, len: u64) -> Result<Vec<u8>> {
            Ok(self.lock()[offset as usize..][..len as usize].to_vec())
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
            self.lock()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            Ok(())
        }
    }

    fn cool(rows: &mut DeadRows) {
        rows.cool(&mut { u64::MAX }, &|| Ok(Arc::new(Mutex::new(vec![0_u8; 1 << 20])))).unwrap();
    }

    fn kill(rows: &mut DeadRows, row: u32) {
        rows.fetch(row).unwrap();
        assert!(rows.insert(row).unwrap() && !rows.insert(row).unwrap());
    }

    fn dead_among(rows: &DeadRows, candidates: &[u32]) -> Vec<u32> {
        candidates.iter().copied().filter(|&row| rows.fetch(row).map(|()| rows.contains(row)).unwrap()).collect()
    }

    #[test]
    fn cold_pages_leave_and_a_clone_goes_its_own_way() {
        let (mut parent, far) = (DeadRows::default(), 5 * PAGE_ROWS + 70);
        [3, far].into_iter().for_each(|row| kill(&mut parent, row));
        cool(&mut parent);
        parent.fetch(far).unwrap();
        cool(&mut parent);
        assert_eq!(parent.resident_bytes(), PAGE_BYTES);
        cool(&mut parent);

        let mut child = parent.clone();
        kill(&mut child, 4);
        (0..2).for_each(|_| cool(&mut child));
        assert_eq!((parent.resident_bytes(), child.resident_bytes()), (0, 0));
        let candidates = [3, 4, PAGE_ROWS + 3, far, far + PAGE_ROWS];
        assert_eq!(
            (dead_among(&parent, &candidates), dead_among(&child, &candidates)),
            (vec![3, far], vec![3, 4, far])
        );
    }

    #[test]
    fn a_damaged_page_is_not_taken_for_an_empty_one() {
        let mut rows = DeadRows::default();
        rows.insert(3).unwrap();
        cool(&mut rows);
        rows.file.as_ref().unwrap().write_at(0, &[0]).unwrap();
        assert!(rows.fetch(3).is_err());
    }
}
