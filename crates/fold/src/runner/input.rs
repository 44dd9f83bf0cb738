//! A job's inputs, as they were when it began and in the schema that it writes.
//!
//! The delta says how many rows of each part were dead at `begun`. Whatever is then read, from the delta or the store,
//! must add up to exactly that many, or the job fails (I7).

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use itertools::Itertools;
use roaring::RoaringBitmap;
use silt_core::catalog::{Bitmap, Catalog, File, Job};
use silt_core::{Error, ErrorKind, Extent, PartId, Result};
use silt_delta::{ChunkView, Fetched, JobInput, Marker, ReplayedJob, TabletView, Want};
use silt_part::index::{Entry, IndexReader};
use silt_part::{DeleteBitmap, Vector};

use crate::Context;
use crate::rewrite::{SortedBlock, SortedRun, file_run, sorted_block};

const CHUNKS_AT_ONCE: usize = 4;

/// Reads a job's inputs. It is cheap to clone.
#[derive(Clone)]
pub(super) struct JobReader {
    pub context: Context,
    pub job: Arc<Job>,
    pub view: Arc<TabletView>,
    files: Arc<[Arc<File>]>,
    /// It stands in for the replicas, if the job is being done again.
    replayed: Option<ReplayedJob>,
}

impl JobReader {
    /// Also returns the markers that the job takes from the delta.
    pub async fn open(context: &Context, catalog: &Catalog, job: &Arc<Job>) -> Result<(Self, Vec<Marker>)> {
        Ok(Self::new(context, catalog, job, context.delta.job_input(catalog, job).await?))
    }

    /// The same for a job that has been swapped in.
    pub async fn open_again(context: &Context, replayed: ReplayedJob) -> Result<(Self, Vec<Marker>)> {
        let (reader, markers) = Self::new(context, &replayed.catalog, &replayed.job, replayed.input().await?);
        Ok((Self { replayed: Some(replayed), ..reader }, markers))
    }

    fn new(context: &Context, catalog: &Catalog, job: &Arc<Job>, mut input: JobInput) -> (Self, Vec<Marker>) {
        // The delta has their times by a wall clock, which may have been wrong. So a marker begins to age only in a file.
        if let Some(now) = job.steady_time {
            input.markers.iter_mut().for_each(|marker| marker.deleted_at = now);
        }
        let files = job.files.iter().map(|id| catalog.tablets[&job.tablet].files[id].clone()).collect();
        let view = Arc::new(input.view);
        (Self { context: context.clone(), job: job.clone(), view, files, replayed: None }, input.markers)
    }

    pub fn files(&self) -> &[Arc<File>] {
        &self.files
    }

    pub fn live_rows(&self) -> u64 {
        let in_files = self.files.iter().map(|file| file.rows - self.view.dead_in(file));
        in_files.chain(self.view.chunks.iter().map(|chunk| chunk.rows - chunk.dead)).map(u64::from).sum()
    }

    /// The files that are in the job's order, as runs, and the blocks of the other files and of the chunks.
    pub async fn runs_and_blocks(&self) -> Result<(Vec<SortedRun>, BoxStream<'static, Result<SortedBlock>>)> {
        let (sorted, unsorted) = futures::try_join!(self.file_runs(true), self.file_runs(false))?;
        let blocks = stream::iter(unsorted.into_iter().map(|run| run.inputs).collect_vec()).flatten();
        Ok((sorted, blocks.chain(self.chunk_blocks()).boxed()))
    }

    /// A run for each file that has a live row, and is or is not in the job's order.
    async fn file_runs(&self, are_sorted: bool) -> Result<Vec<SortedRun>> {
        let files =
            self.files.iter().map(Arc::as_ref).filter(|file| file.is_sorted_for(&self.job.schema) == are_sorted);
        let live = files.filter(|file| self.view.dead_in(file) < file.rows);
        let Context { store, host, .. } = &self.context;
        let run =
            |file| file_run(store.clone(), host.cores.clone(), self.job.schema.clone(), file, self.dead_in_file(file));
        futures::future::try_join_all(live.map(run).collect_vec()).await
    }

    /// The chunks that have a live row, oldest first.
    fn chunk_blocks(&self) -> BoxStream<'static, Result<SortedBlock>> {
        let live = self.view.chunks.iter().filter(|chunk| chunk.dead < chunk.rows);
        let reads = live.map(|chunk| self.clone().chunk_block(chunk.clone())).collect_vec();
        stream::iter(reads).buffered(CHUNKS_AT_ONCE).boxed()
    }

    /// The markers in a file's index that have not expired.
    pub async fn markers_of(&self, file: &File) -> Result<Vec<Marker>> {
        if file.index.markers == 0 {
            return Ok(Vec::new());
        }
        let Context { host, store, settings, .. } = &self.context;
        let now = self.job.steady_time.unwrap_or(self.job.begun_at);
        let oldest = now.0.saturating_sub(settings.marker_lifetime.as_millis() as u64);
        let index =
            store.get_extent(&Extent { object: file.index.object.clone(), bytes: 0..file.index.size_bytes }).await?;
        let read = move || {
            let mut markers = Vec::new();
            IndexReader::from_bytes(index)?.for_each(|key, entry| match entry {
                Entry::Marker { version, deleted_at } if deleted_at.0 >= oldest => {
                    markers.push(Marker { key: Bytes::copy_from_slice(key), version, deleted_at });
                }
                _ => {}
            })?;
            Ok(markers)
        };
        host.cores.background(read).await
    }

    /// The file's published bitmap, and then the tombstones that only the delta has.
    pub async fn dead_in_file(&self, file: &File) -> Result<RoaringBitmap> {
        let part = PartId::File(file.id);
        let store = &self.context.store;
        let published = match &file.bitmap {
            Some(bitmap) => match store
                .get_extent(&bitmap.extent)
                .await
                .and_then(|bytes| DeleteBitmap::decode(&bytes, part, bitmap))
            {
                Err(error) if error.kind == ErrorKind::Corrupt && self.replayed.is_none() => {
                    tracing::warn!(%error, "a bitmap cannot be read, so its rows are taken from the delta");
                    self.repair(file, bitmap).await?
                }
                outcome => outcome?.dead,
            },
            None => RoaringBitmap::new(),
        };
        self.add_tombstones(part, file.rows, published, self.view.dead_in(file)).await
    }

    /// Makes a damaged bitmap again from what the replicas know, and stores it. This job's output will replace it for queries, but
    /// a rebuild begins at the last checkpoint, which may still name it.
    async fn repair(&self, file: &File, bitmap: &Bitmap) -> Result<RoaringBitmap> {
        let (Context { store, delta, log, .. }, part) = (&self.context, PartId::File(file.id));
        let dead = delta.dead_rows(&log.latest().catalog, &self.job, file).await?;
        let dead = RoaringBitmap::from_iter(dead.into_iter().map(|position| position.0))
            - self.tombstones(part, bitmap.dead..self.view.dead_in(file)).await?;
        let mut bytes = Vec::new();
        DeleteBitmap { part, as_of: bitmap.as_of, dead }.encode(&mut bytes);
        let checked = DeleteBitmap::decode(&bytes, part, bitmap)?;
        store.put_if_absent(&bitmap.extent.repair(), bytes.into()).await?;
        Ok(checked.dead)
    }

    /// Given a part's first tombstones in `dead`, fetches the rest of its first `count` from the delta.
    async fn add_tombstones(
        &self,
        part: PartId,
        rows: u32,
        mut dead: RoaringBitmap,
        count: u32,
    ) -> Result<RoaringBitmap> {
        dead |= self.tombstones(part, dead.len() as u32..count).await?;
        if dead.len() != u64::from(count) || dead.max() >= Some(rows) {
            return Err(Error::corrupt(format!("{part} should have {count} of {rows} rows dead, not {}", dead.len())));
        }
        Ok(dead)
    }

    async fn tombstones(&self, part: PartId, numbers: Range<u32>) -> Result<RoaringBitmap> {
        if numbers.is_empty() {
            return Ok(RoaringBitmap::new());
        }
        match self.fetch(Want::Tombstones { part, dead: numbers }).await? {
            Fetched::Tombstones(positions) => Ok(positions.iter().map(|position| position.0).collect()),
            _ => Err(Error::retry(format!("the tombstones of {part} have left the delta"))),
        }
    }

    async fn fetch(&self, want: Want) -> Result<Fetched> {
        if let Some(replayed) = &self.replayed {
            return replayed.fetch(want).await;
        }
        // Replicas may have moved since the job began.
        let catalog = self.context.log.latest().catalog;
        let mut answers = self.context.delta.fetch(&catalog, self.job.begun, vec![(self.job.tablet, want)]).await?;
        answers.pop().ok_or_else(|| Error::corrupt("the delta left a request unanswered"))
    }

    async fn chunk_block(self, chunk: ChunkView) -> Result<SortedBlock> {
        let schema = self.job.schema.clone();
        let columns = chunk.columns.iter().copied().filter(|(id, _)| schema.column(*id).is_some()).collect_vec();
        let ids = columns.iter().map(|&(id, _)| id).collect();
        let rows = self.columns(Want::Rows { chunk: chunk.id, columns: ids, rows: 0..chunk.rows });
        let dead = self.add_tombstones(PartId::Chunk(chunk.id), chunk.rows, RoaringBitmap::new(), chunk.dead);
        let (vectors, dead) = futures::try_join!(rows, dead)?;
        self.context.host.cores.background(move || sorted_block(&schema, &columns, vectors, 0..chunk.rows, &dead)).await
    }

    /// A runner is usually one of the tablet's replicas, and then shares their memory.
    async fn columns(&self, rows: Want) -> Result<Vec<Vector>> {
        if let Some(node) = &self.context.local
            && let Some(vectors) = node.columns(self.job.tablet, self.job.begun, rows.clone()).await
        {
            return Ok(vectors);
        }
        let Fetched::Rows(encoded) = self.fetch(rows).await? else {
            return Err(Error::retry(format!("a chunk of tablet {} has left the delta", self.job.tablet)));
        };
        self.context.host.cores.background(move || encoded.iter().map(|bytes| Vector::decode(bytes)).collect()).await
    }
}
