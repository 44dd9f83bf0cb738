//! Reading a few rows of a file without reading their whole block.
//!
//! The block's page directory comes from a delta node, and says which page of each column has a row. Each column is then
//! taken from the first of these that has it: this node's cache, the cache of the block's [holder](super::holders), the
//! file's [copy](super::copies), and the store. All the pages that the store must supply are asked for at once, so there is at most one wait for it.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use silt_core::{Column, ColumnId, Error, Extent, PartId, Result};
use silt_delta::{Fetched, Want};
use silt_host::stall::waiting_for;
use silt_part::{ColumnPages, PageDirectory, PageLocation, Vector};

use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::parts::PartOrigin;
use super::picking::BlockRows;
use super::{Part, ReadContext};

/// Pages this close together are read with one request. It is less than for a scan, since most of a block is gaps.
const GAP_BYTES: u64 = 64 << 10;
/// A page takes about this many times its stored size while it is decoded.
const DECODING_FACTOR: u64 = 4;

/// One page that a look-up needs.
#[derive(Clone)]
struct WantedPage {
    key: PartCacheKey,
    column: ColumnId,
    location: PageLocation,
}

fn directory_entry(bytes: Option<Bytes>) -> Result<CacheEntry> {
    let directory = bytes.map(|bytes| PageDirectory::decode(&bytes)).transpose()?;
    Ok(CacheEntry::PageDirectory(directory.map(Arc::new)))
}

impl ReadContext {
    /// Caches a directory that came with another answer of the delta.
    pub(super) fn keep_page_directory(&self, part: &Part, block: u32, bytes: Option<Bytes>) -> Result<()> {
        let key = self.key(part, CacheItem::PageDirectory { block }, 0);
        if !self.reader.0.cache.is_in_memory(&key) {
            self.reader.0.cache.insert(key, directory_entry(bytes)?);
        }
        Ok(())
    }

    /// Returns `None` for a file that was written before files had page directories.
    pub(super) async fn page_directory(&self, part: &Part, block: u32) -> Result<Option<Arc<PageDirectory>>> {
        let PartId::File(file) = part.id else { unreachable!("only files have pages") };
        let (this, tablet) = (self.clone(), part.tablet);
        let fetch =
            async move || match this.read_delta(vec![(tablet, Want::PageDirectory { file, block })]).await?.pop() {
                Some(Fetched::PageDirectory(bytes)) => directory_entry(bytes),
                _ => Err(Error::corrupt("the delta answered with something other than a page directory")),
            };
        let entry = self.reader.0.cache.get_or_fetch(self.key(part, CacheItem::PageDirectory { block }, 0), fetch);
        Ok(waiting_for(|| self.describe_parts([part]), entry).await?.into_page_directory())
    }

    /// Returns the wanted rows of each column, in the column's present type.
    pub(super) async fn rows_from_pages(
        &self,
        wanted: &BlockRows,
        directory: &Arc<PageDirectory>,
        columns: &[Column],
    ) -> Result<Vec<Vector>> {
        let written = columns.iter().filter_map(|column| Some((column.id, directory.column(column.id)?))).collect_vec();
        let pages: Vec<_> = written.iter().map(|&(id, pages)| self.pages_for(wanted, id, pages)).try_collect()?;
        let mut found =
            Vec::from_iter(written.iter().zip(&pages).map(|(&(id, _), pages)| self.cached(wanted, id, pages)));
        self.counters.cache_hits.add(found.iter().flatten().count());

        let missing = found.iter().positions(Option::is_none).collect_vec();
        self.counters.cache_misses.add(missing.len());
        if !missing.is_empty() {
            let keys = missing.iter().map(|&index| self.whole_vector_key(wanted, written[index].0)).collect();
            let lent = self.reader.ask_holder(&wanted.part, wanted.block, keys, &wanted.rows).await;
            for (index, vector) in missing.into_iter().zip(lent) {
                found[index] = vector;
            }
        }

        let missing = found.iter().positions(Option::is_none).collect_vec();
        let missing_pages = missing.iter().flat_map(|&index| pages[index].clone()).collect();
        let mut fetched = self.fetch_pages(wanted, directory, missing_pages).await?.into_iter();
        for index in missing {
            let vectors = fetched.by_ref().take(pages[index].len()).collect_vec();
            found[index] = Some(pick_from_pages(&wanted.rows, &pages[index], &vectors));
        }

        let mut found = found.into_iter().flatten();
        let present = |column: &Column| match directory.column(column.id).map(ColumnPages::column_type) {
            Some(written_as) => found.next().expect("each was found or fetched").widen(written_as, column),
            None => Vector::constant(column.ty.class(), column.backfill.as_datum(), wanted.rows.len()),
        };
        Ok(columns.iter().map(present).collect())
    }

    fn pages_for(&self, wanted: &BlockRows, column: ColumnId, pages: &ColumnPages) -> Result<Vec<WantedPage>> {
        let mut needed = Vec::<WantedPage>::new();
        for row in &wanted.rows {
            if needed.last().is_none_or(|last| !last.location.rows.contains(row)) {
                let location = pages.page_of(*row)?;
                let item = CacheItem::Page { block: wanted.block, column, first_row: location.rows.start };
                needed.push(WantedPage {
                    key: self.key(&wanted.part, item, location.rows.len() as u32),
                    column,
                    location,
                });
            }
        }
        Ok(needed)
    }

    fn whole_vector_key(&self, wanted: &BlockRows, column: ColumnId) -> PartCacheKey {
        self.key(&wanted.part, CacheItem::Vector { block: wanted.block, column }, wanted.part.block_rows(wanted.block))
    }

    /// The wanted rows of a column, if this node has its whole vector in memory, or all of these pages.
    fn cached(&self, wanted: &BlockRows, column: ColumnId, pages: &[WantedPage]) -> Option<Vector> {
        let get = |key| self.reader.0.cache.get(&key).map(CacheEntry::into_vector);
        if let Some(whole) = get(self.whole_vector_key(wanted, column)) {
            return Some(whole.copy_rows(&wanted.rows));
        }
        let vectors: Vec<_> = pages.iter().map(|page| get(page.key)).collect::<Option<_>>()?;
        Some(pick_from_pages(&wanted.rows, pages, &vectors))
    }

    async fn fetch_pages(
        &self,
        wanted: &BlockRows,
        directory: &Arc<PageDirectory>,
        pages: Vec<WantedPage>,
    ) -> Result<Vec<Arc<Vector>>> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        self.reader.record_lookup(wanted.table);
        let keys = pages.iter().map(|page| page.key).collect_vec();
        let stored_bytes: u64 =
            pages.iter().flat_map(|page| page.extents(&wanted.part)).map(|it| it.size_bytes()).sum();
        let _permit = self.reserve_fetch(stored_bytes * DECODING_FACTOR).await;
        let (this, part, directory) = (self.clone(), wanted.part.clone(), directory.clone());
        let fetch = async move |absent: Vec<PartCacheKey>| {
            let pages = pages.into_iter().filter(|page| absent.contains(&page.key)).collect();
            this.decode_pages(&part, directory, pages).await.map_err(|error| error.context(part.id))
        };
        let entries = self.reader.0.cache.get_or_fetch_many(&keys, fetch);
        let entries = waiting_for(|| self.describe_parts([&*wanted.part]), entries).await?;
        let vectors = entries.into_iter().map(CacheEntry::into_vector).collect_vec();
        self.put_on_probation(wanted, keys, vectors.iter().map(|vector| vector.size_bytes() as u64).sum());
        Ok(vectors)
    }

    async fn decode_pages(
        &self,
        part: &Part,
        directory: Arc<PageDirectory>,
        pages: Vec<WantedPage>,
    ) -> Result<Vec<CacheEntry>> {
        let extents = pages.iter().flat_map(|page| page.extents(part)).collect_vec();
        let from_store = self.await_store(&extents, self.store.get_extents_with_gaps(&extents, GAP_BYTES));
        let decode = |fetched: Vec<Bytes>| {
            let (pages, directory) = (pages.clone(), directory.clone());
            self.reader.compute(false, move || {
                let decoded = pages.iter().zip_eq(fetched.iter().tuples()).map(|(page, (dictionary, bytes))| {
                    let column = directory.column(page.column).expect("the page was found there");
                    Ok(CacheEntry::Vector(Arc::new(column.decode(&page.location, dictionary, bytes)?)))
                });
                decoded.collect()
            })
        };
        self.read_files(&vec![part; extents.len()], &extents, from_store, decode).await
    }
}

impl WantedPage {
    /// Where its column's dictionary page is, and where it is itself.
    fn extents(&self, part: &Part) -> [Extent; 2] {
        let PartOrigin::File { footer, .. } = &part.origin else { unreachable!("only files have pages") };
        [&self.location.dictionary_bytes, &self.location.bytes]
            .map(|bytes| Extent { object: footer.object.clone(), bytes: bytes.clone() })
    }
}

/// Copies these rows of a block out of the pages that hold them.
fn pick_from_pages(rows: &[u32], pages: &[WantedPage], vectors: &[Arc<Vector>]) -> Vector {
    let datums = rows.iter().map(|&row| {
        let index = pages.partition_point(|page| page.location.rows.end <= row);
        vectors[index].get((row - pages[index].location.rows.start) as usize)
    });
    Vector::from_datums(vectors[0].class(), datums)
}
