//! Captures a tablet's state for a checkpoint, and restores a tablet from one.
//!
//! Everything big in a tablet is an append-only [`Stream`], such as a chunk's rows or a part's tombstones. So its state
//! at the checkpoint LSN is a small [`ImageHeader`], which says how long each stream was. Apply records only that. The
//! streams are copied out afterwards, and only as far as earlier checkpoints lack them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{self, Catalog};
use silt_core::{
    ChunkId, Error, FileId, HashRange, JobId, KeyHash, Lsn, PartId, Position, Result, TableId, TabletId, UnixMillis,
};
use silt_part::Vector;
use silt_part::index::IndexReader;

use super::DeltaTablet;
use super::chunk::{Chunk, ColumnTypes, Slice};
use super::files::BaseFile;
use super::key_map::RowPointer;
use super::keys::{self, KeyList};
use super::markers::Markers;
use super::partition::Partition;
use super::rewrite::JobStart;
use super::snapshot::TabletSnapshot;
use super::steps::SavedStep;
use super::tombstones::Tombstones;
use crate::{Marker, TabletStats};

/// Names do not depend on which tablet has the part, so the children of a split find their parent's spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    Rows(ChunkId),
    Tombstones(PartId),
    Markers(TabletId),
    Died(JobId),
    /// Only a saved log has it. Its spans are numbered by LSN.
    Steps(TableId),
}

/// Some of a stream.
#[derive(Debug, Serialize, Deserialize)]
pub enum Items {
    /// An encoded vector for each column.
    Rows(Vec<Bytes>),
    Tombstones(Vec<Position>),
    Markers(Vec<Marker>),
    Died(Vec<Bytes>),
    Steps(Vec<SavedStep>),
}

/// [`Items`], but for the work that needs no lock.
pub enum Excerpt {
    Rows(Vec<Slice>),
    Ready(Items),
}

impl Excerpt {
    pub fn load(self) -> Result<Items> {
        match self {
            Self::Rows(slices) => Slice::encode_all(slices).map(Items::Rows),
            Self::Ready(items) => Ok(items),
        }
    }
}

/// The streams' lengths at the checkpoint LSN. With the streams and that LSN's catalog, this is the whole tablet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ImageHeader {
    next_serial: u64,
    chunks: Vec<ChunkHeader>,
    jobs: Vec<(JobId, JobStart)>,
    first_marker: u64,
    unfolded_since: Option<UnixMillis>,
    /// The items that are needed, of each stream that has any.
    pub streams: Vec<(Stream, Range<u64>)>,
}

impl ImageHeader {
    pub fn columns_of(&self, chunk: ChunkId) -> Option<ColumnTypes> {
        self.chunks.iter().find(|header| header.id == chunk).map(|header| header.column_types.clone())
    }

    /// The counts that the tablet would give if it were restored. It has no sizes.
    pub fn stats(&self) -> TabletStats {
        let mut stats = TabletStats::default();
        for (stream, items) in &self.streams {
            match *stream {
                Stream::Rows(_) => stats.chunk_rows += items.end,
                Stream::Tombstones(PartId::Chunk(_)) => stats.chunk_dead += items.end,
                Stream::Tombstones(PartId::File(file)) => stats.file_dead.push((file, items.end as u32)),
                Stream::Markers(_) => stats.markers = items.end - items.start,
                Stream::Died(_) | Stream::Steps(_) => {}
            }
        }
        stats
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ChunkHeader {
    id: ChunkId,
    hashes: HashRange,
    column_types: ColumnTypes,
    open: bool,
}

/// What a tablet keeps for an open checkpoint. Rows, tombstones and markers stay in the tablet until the checkpoint
/// ends. A swap may drop a job's dead keys before then, so the image has its own references to those.
pub struct TabletImage {
    pub checkpoint_lsn: Lsn,
    header: ImageHeader,
    died: BTreeMap<JobId, imbl::Vector<Bytes>>,
}

impl DeltaTablet {
    /// Retires a tablet whose table has been dropped or truncated, and keeps its last state for the next checkpoint.
    pub fn depart(&mut self, lsn: Lsn) {
        self.jobs.clear();
        self.last_image = Some(Box::new(self.image_at(lsn)));
        self.retire(lsn);
    }

    pub fn capture_image(&mut self, checkpoint_lsn: Lsn) {
        self.image = Some(self.image_at(checkpoint_lsn));
    }

    fn image_at(&self, checkpoint_lsn: Lsn) -> TabletImage {
        let ImageHeader { chunks, first_marker, mut streams, .. } = self.parts_of(self.present(checkpoint_lsn));
        streams.extend(self.jobs.iter().map(|(&id, job)| (Stream::Died(id), 0..job.died.len() as u64)));
        streams.retain(|(_, items)| !items.is_empty());
        let header = ImageHeader {
            next_serial: self.next_serial,
            chunks,
            jobs: self.jobs.iter().map(|(&id, job)| (id, job.inputs.clone())).collect(),
            first_marker,
            unfolded_since: self.unfolded_since,
            streams,
        };
        let died = self.jobs.iter().map(|(&id, job)| (id, job.died.clone())).collect();
        TabletImage { checkpoint_lsn, header, died }
    }

    pub fn header(&self, checkpoint_lsn: Lsn) -> Result<&ImageHeader> {
        Ok(&self.image(checkpoint_lsn)?.header)
    }

    /// The header for a pin's LSN, at which no image was captured. It omits jobs, so a tablet restored from it can only
    /// be read.
    pub fn header_for_reading(&self, at: Lsn) -> Result<ImageHeader> {
        Ok(self.parts_of(self.snapshot(at)?))
    }

    fn parts_of(&self, snapshot: TabletSnapshot<'_>) -> ImageHeader {
        let (at, markers) = (snapshot.lsn(), snapshot.marker_numbers());
        let mut streams = vec![(Stream::Markers(self.id), markers.clone())];
        let mut chunks = Vec::new();
        for chunk in snapshot.chunks() {
            let (id, hashes, column_types, rows) =
                (chunk.id, chunk.hashes, chunk.column_types.clone(), chunk.rows.at(at));
            chunks.push(ChunkHeader { id, hashes, column_types, open: chunk.is_open() || rows < chunk.rows.now() });
            streams.push((Stream::Rows(id), 0..rows.into()));
            streams.push((Stream::Tombstones(PartId::Chunk(id)), 0..chunk.tombstones.count_at(at).into()));
        }
        for (id, base) in snapshot.files() {
            let unpublished = base.published.at(at).into()..base.tombstones.count_at(at).into();
            streams.push((Stream::Tombstones(PartId::File(id)), unpublished));
        }
        streams.retain(|(_, items)| !items.is_empty());
        ImageHeader {
            next_serial: self.next_serial,
            chunks,
            jobs: Vec::new(),
            first_marker: markers.start,
            unfolded_since: None,
            streams,
        }
    }

    /// Some of the items that the header of this checkpoint needs.
    pub fn excerpt(&self, checkpoint_lsn: Lsn, stream: Stream, items: Range<u64>) -> Result<Excerpt> {
        let narrow = items.start as u32..items.end as u32;
        let excerpt = match stream {
            Stream::Rows(id) => self.chunk(id).map(|chunk| {
                Excerpt::Rows((0..chunk.column_types.len()).map(|column| chunk.slice(column, narrow.clone())).collect())
            }),
            Stream::Tombstones(part) => {
                let positions = self.tombstones(part).and_then(|tombstones| tombstones.get(narrow));
                positions.map(|positions| Excerpt::Ready(Items::Tombstones(positions.to_vec())))
            }
            Stream::Markers(_) => self.markers.get(&items).map(Items::Markers).map(Excerpt::Ready),
            Stream::Died(job) => self
                .image(checkpoint_lsn)?
                .died
                .get(&job)
                .and_then(|died| keys::excerpt(died, 0, items))
                .map(Items::Died)
                .map(Excerpt::Ready),
            Stream::Steps(_) => None,
        };
        excerpt.ok_or_else(|| Error::retry(format!("tablet {} no longer has {stream:?}", self.id)))
    }

    fn image(&self, checkpoint_lsn: Lsn) -> Result<&TabletImage> {
        let image = self.image.as_ref().filter(|image| image.checkpoint_lsn == checkpoint_lsn);
        let image = image.or(self.last_image.as_deref().filter(|image| image.checkpoint_lsn < checkpoint_lsn));
        image.ok_or_else(|| Error::retry(format!("tablet {} has no image at LSN {checkpoint_lsn}", self.id)))
    }

    /// A tablet with all its parts, but none of its streams: [`Self::restore_stream`] each in the header's order, then
    /// [`Self::finish_restoring`]. `file` gives the index and the published tombstones of each of the tablet's files.
    pub fn restore(
        catalog: &Catalog,
        checkpoint_lsn: Lsn,
        entry: &catalog::Tablet,
        header: &ImageHeader,
        mut file: impl FnMut(FileId) -> (Arc<IndexReader>, Tombstones),
    ) -> Self {
        let mut tablet = Self::new(
            entry.id,
            entry.hashes,
            checkpoint_lsn,
            catalog.tables[&entry.table].schema.clone(),
            catalog.rules,
        );
        tablet.next_serial = header.next_serial;
        tablet.unfolded_since = header.unfolded_since;
        tablet.markers = Markers::new(header.first_marker);
        let open_in = |range| header.chunks.iter().find(|chunk| chunk.open && chunk.hashes == range);
        tablet.split_ranges =
            entry.split_ranges().iter().map(|&range| (range, open_in(range).map(|chunk| chunk.id.serial))).collect();
        for ChunkHeader { id, hashes, column_types, .. } in &header.chunks {
            tablet.chunks.insert(id.serial, Chunk::open(*id, *hashes, checkpoint_lsn, column_types.clone()));
        }
        if entry.split.is_some() {
            let first_divided = tablet.chunks_before_split().last().map_or(0, |chunk| chunk.id.serial + 1);
            tablet.keys.begin_generation(first_divided, Partition::new(entry.split_ranges().iter().copied()));
        }
        for (&id, entry) in &entry.files {
            let (index, published) = file(id);
            tablet.files.insert(id, BaseFile::new(entry.clone(), index, checkpoint_lsn, published));
        }
        for (job, inputs) in &header.jobs {
            tablet.open_job(&catalog.jobs[job], inputs.clone());
        }
        tablet
    }

    /// `spans` follow one another, and the first `skip` of their items are not needed.
    pub fn restore_stream(&mut self, stream: Stream, mut skip: usize, spans: Vec<Items>) -> Result<()> {
        let mut rows = Vec::new();
        for span in spans {
            let skip = std::mem::take(&mut skip);
            match (stream, span) {
                (Stream::Rows(_), Items::Rows(columns)) => {
                    rows.push(columns.iter().map(|bytes| Vector::decode(bytes)).collect::<Result<Vec<_>>>()?);
                }
                (Stream::Tombstones(part), Items::Tombstones(positions)) => {
                    let tombstones = match part {
                        PartId::Chunk(id) => &mut self.chunk_mut(id.serial).tombstones,
                        PartId::File(id) => &mut self.file_mut(id).tombstones,
                    };
                    positions.into_iter().skip(skip).try_for_each(|position| tombstones.push(Lsn::ZERO, position))?;
                }
                (Stream::Markers(_), Items::Markers(markers)) => {
                    markers.into_iter().skip(skip).for_each(|marker| self.markers.push(Lsn::ZERO, marker));
                }
                (Stream::Died(job), Items::Died(keys)) => {
                    let job = self.jobs.get_mut(&job).expect("the header has its jobs");
                    keys.into_iter().for_each(|key| job.note_death(key));
                }
                _ => return Err(Error::corrupt(format!("a span of {stream:?} holds something else"))),
            }
        }
        if let (Stream::Rows(id), Some(first)) = (stream, rows.first()) {
            let column = |index| Vector::concat(&Vec::from_iter(rows.iter().map(|span| &span[index])));
            let vectors = if rows.len() == 1 { first.clone() } else { (0..first.len()).map(column).collect() };
            let (open, schema) =
                (self.split_ranges.iter().any(|&(_, open)| open == Some(id.serial)), self.schema.clone());
            self.chunk_mut(id.serial).refill(vectors, open, &schema);
            if !self.has_keys {
                self.chunk_mut(id.serial).keys = KeyList::default();
            }
        }
        Ok(())
    }

    /// Builds the key map, and checks that the tablet is now what the header said.
    pub fn finish_restoring(&mut self, header: &ImageHeader) -> Result<()> {
        for (&serial, chunk) in self.chunks.iter().filter(|_| self.has_keys) {
            for position in (0..chunk.rows.now()).map(Position).filter(|&row| !chunk.tombstones.contains(row)) {
                let key = chunk.keys.get(position);
                self.keys.update(KeyHash::of(key), None, Some(RowPointer::new(serial, position, key)));
            }
        }
        self.capture_image(self.life.born);
        match self.image.take() {
            Some(image) if image.header == *header => Ok(()),
            _ => Err(Error::corrupt(format!("the packs of tablet {} do not match its header", self.id))),
        }
    }
}
