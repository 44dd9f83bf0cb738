//! Sorted runs of rows in; files in the store out.
//!
//! ```text
//! pieces ──▶ merge ──▶ gather and encode ──▶ append to the cell's draft ──▶ index and upload
//!            (one core)  (a few blocks at once)                             (a few files at once)
//! ```
//!
//! Every arrow pushes back. So a rewrite holds a piece of each run, a few blocks and a few files, however long the
//! runs are.

mod draft;
mod merge;
mod piece;

use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use silt_core::catalog::{File, Job};
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, FileId, ObjectName, Result, Schema};
use silt_delta::Marker;
use silt_host::{Cores, Host};
use silt_part::{BlockEncoder, EncodedBlock, FileWriter, Vector};
use silt_store::Store;
use tokio::task::JoinSet;

use self::draft::Draft;
use self::merge::{Block, Merge, cell_of};
pub use self::piece::Piece;
use crate::Settings;

const PIECES_AT_ONCE: usize = 8;
const BLOCKS_AT_ONCE: usize = 3;
const UPLOADS_AT_ONCE: usize = 3;

/// The pieces of one part, in order.
pub struct Run {
    pub pieces: BoxStream<'static, Result<Piece>>,
    /// How many there are. At least one.
    pub count: u32,
}

pub struct Rewrite {
    job: Arc<Job>,
    epoch: Epoch,
    /// Sets this attempt's names apart from those of any other at the same job.
    attempt: u64,
    file_bytes: u64,
    cores: Cores,
    store: Store,
    settings: Arc<Settings>,
    /// The file that each cell is filling.
    drafts: Vec<Option<Draft>>,
    uploads: JoinSet<Result<File>>,
    uploaded: Vec<Arc<File>>,
}

impl Rewrite {
    /// Its files end at about `file_bytes`.
    pub fn new(
        job: Arc<Job>,
        epoch: Epoch,
        file_bytes: u64,
        host: &Host,
        store: Store,
        settings: Arc<Settings>,
    ) -> Self {
        Self {
            drafts: job.cells.iter().map(|_| None).collect(),
            job,
            epoch,
            attempt: host.random.next_u64(),
            file_bytes,
            cores: host.cores.clone(),
            store,
            settings,
            uploads: JoinSet::new(),
            uploaded: Vec::new(),
        }
    }

    /// Merges the runs into files that do not overlap each other. Another call makes other files.
    pub async fn merge(&mut self, runs: Vec<Run>) -> Result<()> {
        self.drafts.iter_mut().flatten().for_each(Draft::end_rows);
        let (cores, schema) = (self.cores.clone(), self.job.schema.clone());
        let encoder = FileWriter::new(&schema)?.encoder();
        let merge = Merge::new(runs.len(), self.job.cells.clone(), self.settings.block_bytes);
        let encoded = blocks(merge, runs, cores.clone()).map_ok(move |block| {
            let (cores, schema, encoder) = (cores.clone(), schema.clone(), encoder.clone());
            async move { cores.background(move || Ok((encode(&block, &schema, &encoder)?, block))).await }
        });
        let mut encoded = pin!(encoded.try_buffered(BLOCKS_AT_ONCE));
        while let Some((encoded, block)) = encoded.try_next().await? {
            let (cell, file_bytes, file_keys) = (block.cell, self.file_bytes, self.settings.file_keys);
            let mut draft = self.draft(cell, |draft| draft.has_room_for_rows(file_bytes, file_keys)).await?;
            let append = move || draft.append(encoded, &block, file_bytes).map(|()| draft);
            self.drafts[cell] = Some(self.cores.background(append).await?);
        }
        Ok(())
    }

    /// Markers go into the index of their cell's last file, while it has room, and then into indexes of their own.
    pub async fn add_markers(&mut self, markers: Vec<Marker>) -> Result<()> {
        let file_keys = self.settings.file_keys;
        for marker in markers {
            let cell = cell_of(&self.job.cells, &marker.key);
            let mut draft = self.draft(cell, |draft| draft.keys() < file_keys).await?;
            draft.add_marker(&marker);
            self.drafts[cell] = Some(draft);
        }
        Ok(())
    }

    /// Returns once everything is in the store.
    pub async fn finish(mut self) -> Result<Vec<Arc<File>>> {
        for draft in std::mem::take(&mut self.drafts).into_iter().flatten() {
            self.upload(draft).await?;
        }
        self.await_uploads(0).await?;
        self.uploaded.sort_by_key(|file| file.id);
        Ok(self.uploaded)
    }

    /// Takes the cell's draft if it will do. Otherwise sends it off, and starts another.
    async fn draft(&mut self, cell: usize, will_do: impl FnOnce(&Draft) -> bool) -> Result<Draft> {
        if let Some(draft) = self.drafts[cell].take() {
            if will_do(&draft) {
                return Ok(draft);
            }
            self.upload(draft).await?;
        }
        Draft::new(self.job.schema.clone(), self.job.cells[cell])
    }

    async fn upload(&mut self, draft: Draft) -> Result<()> {
        self.await_uploads(UPLOADS_AT_ONCE - 1).await?;
        let id = FileId { job: self.job.id, serial: (self.uploaded.len() + self.uploads.len()) as u32 };
        let name = |extension| ObjectName::new(self.epoch, Publisher::Job(id.job), self.attempt, id.serial, extension);
        let (parquet_name, index_name) = (name("parquet"), name("index"));
        let (cores, store) = (self.cores.clone(), self.store.clone());
        self.uploads.spawn(async move {
            let (file, objects) = cores.background(move || draft.finish(id, parquet_name, index_name)).await?;
            let puts = objects.iter().map(|(name, bytes)| store.put(name, bytes.clone())).collect_vec();
            futures::future::try_join_all(puts).await?;
            Ok(file)
        });
        Ok(())
    }

    async fn await_uploads(&mut self, leaving: usize) -> Result<()> {
        while self.uploads.len() > leaving
            && let Some(upload) = self.uploads.join_next().await
        {
            self.uploaded.push(Arc::new(upload.map_err(Error::internal)??));
        }
        Ok(())
    }
}

fn blocks(merge: Merge, runs: Vec<Run>, cores: Cores) -> impl Stream<Item = Result<Block>> {
    let steps = stream::try_unfold((merge, runs, cores), |(mut merge, mut runs, cores)| async move {
        let starved = merge.starved();
        if starved.is_empty() {
            return Ok::<_, Error>(None);
        }
        let loads = runs.iter_mut().enumerate().filter(|(index, _)| starved.contains(index));
        let loads = loads.map(|(index, run)| run.next_piece(index)).collect_vec();
        let pieces: Vec<_> = stream::iter(loads).buffered(PIECES_AT_ONCE).try_collect().await?;
        pieces.into_iter().for_each(|(run, piece)| merge.feed(run, piece, runs[run].count == 0));
        let (blocks, merge) = cores.background(move || (merge.step(), merge)).await;
        Ok(Some((stream::iter(blocks).map(Ok), (merge, runs, cores))))
    });
    steps.try_flatten()
}

impl Run {
    pub fn of(pieces: impl IntoIterator<Item = Piece>) -> Self {
        let pieces = pieces.into_iter().map(Ok).collect_vec();
        Self { count: pieces.len() as u32, pieces: stream::iter(pieces).boxed() }
    }

    async fn next_piece(&mut self, index: usize) -> Result<(usize, Piece)> {
        let piece = self.pieces.try_next().await?.ok_or_else(|| Error::internal("a run ended early"))?;
        self.count -= 1;
        Ok((index, piece))
    }
}

fn encode(block: &Block, schema: &Schema, encoder: &BlockEncoder) -> Result<EncodedBlock> {
    let vectors = schema.columns.iter().enumerate().map(|(index, column)| {
        let sources = block.pieces.iter().map(|piece| &piece.vectors[index]).collect_vec();
        Vector::interleave(column.ty.class(), &sources, &block.picks)
    });
    encoder.encode(&vectors.collect_vec())
}
