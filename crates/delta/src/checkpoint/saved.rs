//! Reads what a manifest has of one tablet straight from the store, a part at a time. No delta node takes part.

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{File, Table, Tablet};
use silt_core::{ChunkId, ColumnId, ColumnType, Error, ErrorKind, Extent, Lsn, PartId, Result, TabletId};
use silt_host::Cores;
use silt_part::{DeleteBitmap, Vector};
use silt_store::Store;

use super::spans::PackSpan;
use super::{Manifest, StoredTablet, pack};
use crate::Marker;
use crate::tablet::image::{Items, Stream};

#[derive(Clone, Copy)]
pub struct SavedTablet<'a> {
    id: TabletId,
    stored: &'a StoredTablet,
    store: &'a Store,
}

pub struct SavedChunk {
    /// The columns that it was written with, and a vector for each.
    pub columns: Arc<[(ColumnId, ColumnType)]>,
    pub vectors: Vec<Vector>,
    pub rows: u32,
    pub dead: RoaringBitmap,
}

/// All that a manifest has of a tablet that it [carries](super::carried).
#[derive(Clone, Serialize, Deserialize)]
pub struct CarriedTablet {
    pub(crate) at: Lsn,
    pub(crate) table: Arc<Table>,
    pub(crate) entry: Arc<Tablet>,
    pub(crate) stored: StoredTablet,
}

impl CarriedTablet {
    /// About how much must be read to settle it.
    pub fn input_bytes(&self) -> u64 {
        self.stored.packed_bytes() + self.entry.index_bytes()
    }
}

/// The same tablet in new packs, with its steps of the log applied.
#[derive(Serialize, Deserialize)]
pub struct SettledTablet {
    pub(crate) id: TabletId,
    pub(crate) stored: StoredTablet,
}

impl SettledTablet {
    pub fn saved<'a>(&'a self, store: &'a Store) -> SavedTablet<'a> {
        SavedTablet { id: self.id, stored: &self.stored, store }
    }
}

/// Some bytes of a pack that a manifest relies on.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSpan(Stream, PackSpan);

impl SavedSpan {
    pub fn extent(&self) -> &Extent {
        &self.1.extent
    }

    pub fn pack_bytes(&self) -> u64 {
        self.1.pack_bytes
    }

    pub fn verify(&self, bytes: &[u8]) -> Result<()> {
        pack::decode(bytes, self.0, &self.1).map(drop)
    }
}

impl Manifest {
    /// Fails if it has part of the tablet as steps of the log, which only a delta node can apply.
    pub fn tablet<'a>(&'a self, id: TabletId, store: &'a Store) -> Result<SavedTablet<'a>> {
        let stored = &self.tablets[&id];
        let Some(log) = &stored.log else { return Ok(SavedTablet { id, stored, store }) };
        let message = format!("the table was damaged when that snapshot was taken: {}", log.damage);
        Err(Error::corrupt(message))
    }

    /// Such a tablet, for a delta node to settle.
    pub fn carried(&self, id: TabletId) -> Option<CarriedTablet> {
        let (stored, catalog) = (self.tablets.get(&id).filter(|stored| stored.log.is_some())?, &self.state.catalog);
        let entry = catalog.tablets[&id].clone();
        Some(CarriedTablet {
            at: self.state.lsn,
            table: catalog.tables[&entry.table].clone(),
            entry,
            stored: stored.clone(),
        })
    }

    pub fn spans(&self) -> impl Iterator<Item = SavedSpan> {
        self.streams().flat_map(|(stream, spans)| spans.iter().map(move |span| SavedSpan(stream, span.clone())))
    }
}

impl SavedTablet<'_> {
    /// Oldest first.
    pub fn chunk_ids(self) -> Vec<ChunkId> {
        let streams = self.stored.header.streams.iter();
        streams.filter_map(|(stream, _)| if let Stream::Rows(id) = stream { Some(*id) } else { None }).collect()
    }

    /// How many rows, tombstones and markers it has in packs, and their size there.
    pub fn packed_items_and_bytes(self) -> (u64, u64) {
        let spans = || self.stored.spans.iter().flatten();
        (spans().map(|it| it.items.end - it.items.start).sum(), spans().map(|it| it.extent.size_bytes()).sum())
    }

    pub async fn chunk(self, id: ChunkId, cores: &Cores) -> Result<SavedChunk> {
        let stream = Stream::Rows(id);
        let columns = self.stored.header.columns_of(id).ok_or_else(|| misfit(stream))?;
        let (_, spans) = self.read(stream).await?;
        let width = columns.len();
        let decode = move || {
            let decode = |span| match span {
                Items::Rows(encoded) if encoded.len() == width => encoded.iter().map(|it| Vector::decode(it)).collect(),
                _ => Err(misfit(stream)),
            };
            let spans: Vec<Vec<Vector>> = spans.into_iter().map(decode).try_collect()?;
            let column = |index| Vector::concat(&spans.iter().map(|span| &span[index]).collect_vec());
            Ok::<_, Error>((0..width).map(column).collect_vec())
        };
        let vectors = cores.background(decode).await?;
        let rows = vectors.first().map_or(0, Vector::len) as u32;
        let dead = self.add_tombstones(PartId::Chunk(id), rows, RoaringBitmap::new()).await?;
        Ok(SavedChunk { columns, vectors, rows, dead })
    }

    /// The file's published bitmap, and the tombstones that only the packs have.
    pub async fn dead_in(self, file: &File) -> Result<RoaringBitmap> {
        let part = PartId::File(file.id);
        let Some(bitmap) = &file.bitmap else {
            return self.add_tombstones(part, file.rows, RoaringBitmap::new()).await;
        };
        let decode = |bytes: bytes::Bytes| DeleteBitmap::decode(&bytes, part, bitmap);
        let published = match self.store.get_extent(&bitmap.extent).await.and_then(decode) {
            Err(damage) if damage.kind == ErrorKind::Corrupt => {
                let repair = self.store.get_if_present(&bitmap.extent.repair()).await?;
                decode(repair.ok_or_else(|| damage.context(&bitmap.extent.object))?)?
            }
            outcome => outcome?,
        };
        self.add_tombstones(part, file.rows, published.dead).await
    }

    pub async fn markers(self) -> Result<Vec<Marker>> {
        let stream = Stream::Markers(self.id);
        let (unneeded, spans) = self.read(stream).await?;
        let markers = spans
            .into_iter()
            .map(|it| if let Items::Markers(markers) = it { Ok(markers) } else { Err(misfit(stream)) });
        markers.flatten_ok().skip(unneeded).collect()
    }

    async fn add_tombstones(self, part: PartId, rows: u32, mut dead: RoaringBitmap) -> Result<RoaringBitmap> {
        let stream = Stream::Tombstones(part);
        let needed = self.stored.header.streams.iter().find(|(found, _)| *found == stream);
        let count = needed.map_or(dead.len(), |(_, items)| items.end);
        // The first span may begin with tombstones that the bitmap has too.
        for span in self.read(stream).await?.1 {
            let Items::Tombstones(positions) = span else { return Err(misfit(stream)) };
            dead.extend(positions.into_iter().map(|position| position.0));
        }
        if dead.len() != count || dead.max() >= Some(rows) {
            return Err(Error::corrupt(format!("{part} should have {count} of {rows} rows dead, not {}", dead.len())));
        }
        Ok(dead)
    }

    /// A stream's spans, and how many of their first items are not needed.
    async fn read(self, stream: Stream) -> Result<(usize, Vec<Items>)> {
        let mut streams = self.stored.header.streams.iter().zip(&self.stored.spans);
        let Some(((_, needed), spans)) = streams.find(|((found, _), _)| *found == stream) else {
            return Ok((0, Vec::new()));
        };
        let found = self.store.get_extents(&spans.iter().map(|span| span.extent.clone()).collect_vec()).await?;
        let items = spans.iter().zip(found).map(|(span, bytes)| pack::decode(&bytes, stream, span)).try_collect()?;
        Ok((spans.first().map_or(0, |first| needed.start.saturating_sub(first.items.start) as usize), items))
    }
}

fn misfit(stream: Stream) -> Error {
    Error::corrupt(format!("a span of {stream:?} holds something else"))
}
