//! Keys that are in more than one stretch of a load's input.
//!
//! Each stretch has been written with one row for each of its keys. Merging the key indexes of a tablet's files then shows
//! which rows lose to a row of another stretch: one with a higher version, or with the same version and later in the input.
//! Only the files that have such rows are written again, without them.
//!
//! Files whose key ranges do not overlap cannot share a key. So an input that is in the order of its keys needs no work here.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Bitmap, File, KeyIndex};
use silt_core::object::Publisher;
use silt_core::{Error, Extent, FileId, Lsn, ObjectName, PartId, Result};
use silt_host::NamelessFile;
use silt_host::rpc::{Lane, Request};
use silt_part::DeleteBitmap;
use silt_part::index::{Entry, IndexReader, PageBudget, Source};

use super::tasks::{LoadTask, TableLoader};
use crate::Context;
use crate::rewrite::{OutputShape, file_run};

const READ_BYTES: u64 = 4 << 20;
const REQUESTS_AT_ONCE: usize = 8;
/// What the merge holds for one index: a page of each level.
const CURSOR_BYTES: u64 = 64 << 10;
/// What a row costs while its file's key index is built.
const INDEXED_ROW_BYTES: u64 = 64;

/// Finds the rows that lose to a row of another of these files.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindDuplicates {
    /// In the order of the input, each with its number of rows.
    files: Vec<(FileId, KeyIndex, u32)>,
}

impl Request for FindDuplicates {
    const METHOD: &'static str = "load.find_duplicates";
    const LANE: Lane = Lane::Bulk;
    /// A delete bitmap for each file that has such rows.
    type Reply = Vec<(FileId, Bitmap)>;
}

impl LoadTask for FindDuplicates {
    fn memory_bytes(&self) -> u64 {
        let losers_bytes: u64 = self.files.iter().map(|&(.., rows)| u64::from(rows) / 8).sum();
        losers_bytes + merging_bytes(self.files.len(), self.input_bytes())
    }

    fn input_bytes(&self) -> u64 {
        self.files.iter().map(|(_, index, _)| index.size_bytes).sum()
    }
}

/// The memory that it takes to merge this many indexes, of this size in all.
pub(super) fn merging_bytes(indexes: usize, size_bytes: u64) -> u64 {
    CURSOR_BYTES * indexes as u64 + size_bytes.min(2 * READ_BYTES * REQUESTS_AT_ONCE as u64)
}

/// Writes a file again without the rows of its bitmap.
#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveDuplicates {
    pub(super) shape: OutputShape,
    pub(super) file: Arc<File>,
    pub(super) losers: Bitmap,
}

impl Request for RemoveDuplicates {
    const METHOD: &'static str = "load.remove_duplicates";
    type Reply = Vec<Arc<File>>;
}

impl LoadTask for RemoveDuplicates {
    fn memory_bytes(&self) -> u64 {
        2 * self.input_bytes() + 8 * self.file.block_bytes + INDEXED_ROW_BYTES * u64::from(self.file.rows)
    }

    fn input_bytes(&self) -> u64 {
        self.file.size_bytes()
    }
}

/// The searches that one tablet needs, given the files of each of its stretches in order. There is one for each set of files
/// whose key ranges overlap, unless they are all of one stretch.
pub(super) fn searches<'a>(stretches: impl Iterator<Item = &'a Vec<Arc<File>>>) -> Vec<FindDuplicates> {
    let files = stretches.enumerate().flat_map(|(stretch, files)| files.iter().map(move |file| (stretch, file)));
    let mut overlapping: Vec<Vec<_>> = Vec::new();
    let mut reach = None;
    for (stretch, file) in files.sorted_by_key(|(_, file)| &file.index.first_key) {
        match overlapping.last_mut().filter(|_| reach >= Some(&file.index.first_key)) {
            Some(files) => files.push((stretch, file)),
            None => overlapping.push(vec![(stretch, file)]),
        }
        reach = reach.max(Some(&file.index.last_key));
    }
    overlapping.retain(|files| !files.iter().map(|(stretch, _)| stretch).all_equal());
    let search = |files: Vec<(usize, &Arc<File>)>| {
        let in_order = files.into_iter().sorted_by_key(|&(stretch, _)| stretch);
        FindDuplicates { files: in_order.map(|(_, file)| (file.id, file.index.clone(), file.rows)).collect() }
    };
    overlapping.into_iter().map(search).collect()
}

pub(super) async fn find(loader: TableLoader, task: FindDuplicates) -> Result<Vec<(FileId, Bitmap)>> {
    let _memory = loader.reserve(task.memory_bytes()).await?;
    let Context { host, log, store, .. } = &loader.context;
    let copies = copy_to_disk(&loader.context, task.files.iter().map(|(_, index, _)| index).collect()).await?;
    let losers = host.cores.background(move || losers(&open_all(copies)?)).await?;

    let (epoch, attempt) = (log.latest().catalog.epoch, host.random.next_u64());
    let losers = task.files.iter().map(|&(file, ..)| file).zip(losers).filter(|(_, dead)| !dead.is_empty());
    let uploads = losers.map(|(file, dead)| async move {
        let (mut bytes, count) = (Vec::new(), dead.len() as u32);
        DeleteBitmap { part: PartId::File(file), as_of: Lsn::ZERO, dead }.encode(&mut bytes);
        let object = ObjectName::new(epoch, Publisher::Job(file.job), attempt, file.serial, "bitmaps");
        let extent = Extent { object, bytes: 0..bytes.len() as u64 };
        store.put(&extent.object, bytes.into()).await?;
        Ok((file, Bitmap { extent, as_of: Lsn::ZERO, dead: count }))
    });
    stream::iter(uploads.collect_vec()).buffered(REQUESTS_AT_ONCE).try_collect().await
}

pub(super) async fn remove(loader: TableLoader, task: RemoveDuplicates) -> Result<Vec<Arc<File>>> {
    let _memory = loader.reserve(task.memory_bytes()).await?;
    let Context { host, store, .. } = &loader.context;
    let RemoveDuplicates { shape, file, losers } = task;
    let dead = async {
        let bytes = super::read_back(store, &losers.extent).await?;
        Ok(DeleteBitmap::decode(&bytes, PartId::File(file.id), &losers)?.dead)
    };
    let run = file_run(store.clone(), host.cores.clone(), shape.schema.clone(), &file, dead).await?;
    loader.rewrite(shape, vec![run], file.size_bytes(), (file.rows - losers.dead).into()).await
}

/// Merges indexes that are in the order of the input, and returns the positions of the rows that lose in each.
fn losers(indexes: &[IndexReader]) -> Result<Vec<RoaringBitmap>> {
    let mut cursors: Vec<_> = indexes.iter().map(IndexReader::cursor).try_collect()?;
    let mut advance = |index: usize, key: &mut Vec<u8>| match cursors[index].advance(key)? {
        Some(Entry::Row { position, version }) => Ok(Some((version, position))),
        Some(Entry::Marker { .. }) => Err(Error::corrupt("a loaded file has a marker")),
        None => Ok(None),
    };
    // The rows of one key come off the heap from the worst to the best, so each but the last loses.
    let mut heap = BinaryHeap::new();
    for index in 0..indexes.len() {
        let mut key = Vec::new();
        let first = advance(index, &mut key)?;
        heap.extend(first.map(|(version, position)| Reverse((key, version, index, position))));
    }
    let mut losers = vec![RoaringBitmap::new(); indexes.len()];
    let mut last_key = Vec::new();
    let mut last_row: Option<(usize, u32)> = None;
    while let Some(mut least) = heap.peek_mut() {
        let Reverse((key, version, index, position)) = &mut *least;
        if let Some((index, position)) = last_row.replace((*index, position.0)).filter(|_| *key == last_key) {
            losers[index].insert(position);
        }
        std::mem::swap(key, &mut last_key);
        match advance(*index, key)? {
            Some(next) => (*version, *position) = next,
            None => drop(PeekMut::pop(least)),
        }
    }
    Ok(losers)
}

/// One of the indexes in a scratch file.
pub(super) struct IndexCopy {
    file: Arc<NamelessFile>,
    bytes: Range<u64>,
}

impl Source for IndexCopy {
    fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        Ok(self.file.read_at(self.bytes.start + bytes.start, (bytes.end - bytes.start) as usize)?.into())
    }
}

/// It blocks.
pub(super) fn open_all(copies: Vec<IndexCopy>) -> Result<Vec<IndexReader>> {
    let open = |copy: IndexCopy| {
        let size_bytes = copy.bytes.end - copy.bytes.start;
        IndexReader::open(copy, size_bytes, PageBudget::new(0))
    };
    copies.into_iter().map(open).collect()
}

/// A tablet's indexes may not fit in memory, so they are merged from the local disk.
pub(super) async fn copy_to_disk(context: &Context, indexes: Vec<&KeyIndex>) -> Result<Vec<IndexCopy>> {
    let Context { host, store, .. } = context;
    let file = NamelessFile::create(host).await?;

    let mut copies = Vec::<IndexCopy>::new();
    let mut reads = Vec::new();
    for index in indexes {
        let offset = copies.last().map_or(0, |last| last.bytes.end);
        copies.push(IndexCopy { file: file.clone(), bytes: offset..offset + index.size_bytes });
        for start in (0..index.size_bytes).step_by(READ_BYTES as usize) {
            let extent =
                Extent { object: index.object.clone(), bytes: start..index.size_bytes.min(start + READ_BYTES) };
            let file = file.clone();
            reads.push(async move {
                let bytes = super::read_back(store, &extent).await?;
                host.cores.spill(move || file.write_at(offset + start, &bytes).map_err(Error::of_spill)).await
            });
        }
    }
    stream::iter(reads).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
    Ok(copies)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use silt_core::Position;
    use silt_part::index::IndexWriter;

    use super::*;

    proptest! {
        #[test]
        fn every_row_but_the_best_of_its_key_loses(
            files in prop::collection::vec(prop::collection::btree_map(0_u16..600, -1_i64..2, 1..400), 1..5),
        ) {
            let index_of = |rows: &BTreeMap<u16, i64>| {
                let mut writer = IndexWriter::default();
                for (&key, &version) in rows {
                    writer.push(&key.to_be_bytes(), Entry::Row { position: Position(key.into()), version }).unwrap();
                }
                IndexReader::from_bytes(writer.finish("index".into()).0).unwrap()
            };
            let found = losers(&files.iter().map(index_of).collect_vec()).unwrap();
            for (number, rows) in files.iter().enumerate() {
                let loses = |(key, version): &(&u16, &i64)| {
                    files.iter().enumerate().any(|(other, rows)| rows.get(key).map(|it| (it, other)) > Some((version, number)))
                };
                let expected = RoaringBitmap::from_iter(rows.iter().filter(loses).map(|(&key, _)| u32::from(key)));
                prop_assert_eq!(&found[number], &expected);
            }
        }
    }
}
