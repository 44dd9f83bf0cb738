//! Writes a new level of a merged index, from older levels and the key indexes of more files.
//!
//! It is an external sort, a step at a time and without the tablet's lock. The files' hashes are sorted in memory, and go to
//! temporary pages if they are too many. Then all inputs are merged, one *window* of hashes after another.

use std::sync::Arc;

use silt_core::{Error, KeyHash, Result};
use silt_part::index::IndexReader;

use super::pages::{HASH_BITS, HashEntry, HashPages, HashPagesWriter, LevelFile, short_hash};
use super::{IndexLevel, MergedFile, MergedIndex};

/// A step ends once it has handled this many entries. A file counts for at least `MIN_FILE_ENTRIES`.
const ENTRIES_PER_STEP: usize = 1 << 20;
const MIN_FILE_ENTRIES: usize = 1 << 12;
/// A window is as small as it can be without making the reads of its inputs small.
const WINDOW_ENTRIES_PER_INPUT: usize = 1 << 14;
/// In place of the number of a file that has retired.
const LEFT_OUT: u32 = u32::MAX;

pub type NewLevelFile<'a> = &'a dyn Fn() -> Result<Box<dyn LevelFile>>;

pub struct IndexMerge {
    /// The index without the new level.
    kept: Vec<IndexLevel>,
    rewritten_entries: u64,
    /// Those of the new level, in order.
    files: Arc<[MergedFile]>,
    /// The indexes that have yet to be read, with their files' numbers.
    unread: Vec<(u32, Arc<IndexReader>)>,
    max_sorted: usize,
    unsorted: Vec<HashEntry>,
    inputs: Vec<MergeInput>,
    output: Option<MergeOutput>,
}

struct MergeInput {
    /// Absent if all its entries are `pending`.
    pages: Option<Arc<HashPages>>,
    next_page: u64,
    /// The new number of each of its files. Absent if they are the same.
    numbers: Option<Vec<u32>>,
    /// What has been read, and how much of that has been taken.
    pending: Vec<HashEntry>,
    taken: usize,
}

struct MergeOutput {
    writer: HashPagesWriter,
    windows: u64,
    next_window: u64,
}

impl IndexMerge {
    /// The new level has `files`, each of which is in one of the `old` levels or is `added`.
    pub(super) fn new(
        kept: &[IndexLevel],
        old: &[IndexLevel],
        mut files: Vec<MergedFile>,
        added: Vec<(MergedFile, Arc<IndexReader>)>,
        rewritten_entries: u64,
        memory_bytes: u64,
    ) -> Self {
        files.sort_by_key(|file| file.id);
        let number = |of: &MergedFile| files.binary_search_by_key(&of.id, |it| it.id).map_or(LEFT_OUT, |at| at as u32);
        let input = |level: &IndexLevel| {
            let numbers = Vec::from_iter(level.files.iter().map(number));
            let is_needed = numbers.iter().any(|&number| number != LEFT_OUT);
            is_needed.then(|| MergeInput { numbers: Some(numbers), ..MergeInput::of(Some(level.pages.clone())) })
        };
        Self {
            kept: kept.to_vec(),
            rewritten_entries,
            unread: added.into_iter().map(|(file, index)| (number(&file), index)).collect(),
            max_sorted: (memory_bytes as usize / size_of::<HashEntry>()).max(MIN_FILE_ENTRIES),
            unsorted: Vec::new(),
            inputs: old.iter().filter_map(input).collect(),
            output: None,
            files: files.into(),
        }
    }

    /// How many entries the new level will have.
    pub fn entries(&self) -> u64 {
        self.files.iter().map(|file| file.keys).sum()
    }

    /// Does a fraction of a second's work, and returns the index if it is then complete. It blocks.
    pub fn step(&mut self, new_file: NewLevelFile<'_>) -> Result<Option<MergedIndex>> {
        let mut handled = 0;
        while handled < ENTRIES_PER_STEP {
            if let Some((number, index)) = self.unread.pop() {
                handled += self.read_index(number, &index, new_file)?.max(MIN_FILE_ENTRIES);
            } else if self.files.is_empty() {
                return Ok(Some(MergedIndex::new(std::mem::take(&mut self.kept), self.rewritten_entries)));
            } else if self.output.is_none() {
                handled += self.begin_output(new_file)?;
            } else if let Some(output) = self.output.take_if(|output| output.next_window == output.windows) {
                return self.finish(output.writer.finish()?).map(Some);
            } else {
                handled += self.merge_window()?;
            }
        }
        Ok(None)
    }

    fn read_index(&mut self, number: u32, index: &IndexReader, new_file: NewLevelFile<'_>) -> Result<usize> {
        let keys = self.files[number as usize].keys as usize;
        if !self.unsorted.is_empty() && self.unsorted.len() + keys > self.max_sorted {
            self.unsorted.sort_unstable();
            let mut writer = HashPagesWriter::new(new_file()?, self.unsorted.len() as u64, self.files.len());
            writer.extend(&self.unsorted)?;
            self.inputs.push(MergeInput::of(Some(Arc::new(writer.finish()?))));
            self.unsorted.clear();
        }
        self.unsorted.reserve(keys);
        index.for_each(|key, _| self.unsorted.push(HashEntry::new(short_hash(KeyHash::of(key)), number)))?;
        Ok(keys)
    }

    fn begin_output(&mut self, new_file: NewLevelFile<'_>) -> Result<usize> {
        let (mut pending, entries) = (std::mem::take(&mut self.unsorted), self.entries());
        pending.sort_unstable();
        let sorted = pending.len();
        self.inputs.push(MergeInput { pending, ..MergeInput::of(None) });
        let windows = entries.div_ceil((self.inputs.len() * WINDOW_ENTRIES_PER_INPUT).min(self.max_sorted) as u64);
        let writer = HashPagesWriter::new(new_file()?, entries, self.files.len());
        self.output = Some(MergeOutput { writer, windows: windows.max(1), next_window: 0 });
        Ok(sorted)
    }

    fn merge_window(&mut self) -> Result<usize> {
        let MergeOutput { writer, windows, next_window } = self.output.as_mut().expect("it has begun");
        *next_window += 1;
        let end = ((u128::from(*next_window) << HASH_BITS) / u128::from(*windows)) as u64;
        self.unsorted.clear();
        for input in &mut self.inputs {
            input.take_before(end, *windows, &mut self.unsorted)?;
        }
        // The stable sort finds the inputs' runs, and merges them.
        self.unsorted.sort();
        writer.extend(&self.unsorted)?;
        Ok(self.unsorted.len())
    }

    fn finish(&mut self, pages: HashPages) -> Result<MergedIndex> {
        // A key that it lacked would be taken for a new one, and have two live rows.
        if pages.entries() != self.entries() {
            return Err(Error::internal(format!("{} keys were merged, of {}", pages.entries(), self.entries())));
        }
        self.kept.push(IndexLevel { pages: Arc::new(pages), files: self.files.clone() });
        Ok(MergedIndex::new(std::mem::take(&mut self.kept), self.rewritten_entries))
    }
}

impl MergeInput {
    fn of(pages: Option<Arc<HashPages>>) -> Self {
        Self { pages, next_page: 0, numbers: None, pending: Vec::new(), taken: 0 }
    }

    /// Moves to `out` its next entries, whose short hashes are below `end`. It reads about a window's worth at a time.
    fn take_before(&mut self, end: u64, windows: u64, out: &mut Vec<HashEntry>) -> Result<()> {
        loop {
            let rest = &self.pending[self.taken..];
            let wanted = rest.partition_point(|entry| entry.short_hash() < end);
            out.extend_from_slice(&rest[..wanted]);
            self.taken += wanted;
            let has_more = |pages: &&Arc<HashPages>| wanted == rest.len() && self.next_page < pages.pages();
            let Some(pages) = self.pages.as_ref().filter(has_more) else { return Ok(()) };
            let next = self.next_page..pages.pages().min(self.next_page + pages.pages().div_ceil(windows));
            (self.next_page, self.taken) = (next.end, 0);
            self.pending.clear();
            pages.for_each(next, |entry| {
                let file = self.numbers.as_ref().map_or(entry.file(), |numbers| numbers[entry.file() as usize]);
                if file != LEFT_OUT {
                    self.pending.push(HashEntry::new(entry.short_hash(), file));
                }
            })?;
        }
    }
}
