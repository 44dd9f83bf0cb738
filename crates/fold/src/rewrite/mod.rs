//! The inner loop of a job: it merges sorted runs of rows into Parquet files and key indexes, and uploads them.
//!
//! ```text
//! sorted blocks ──▶ merge ──▶ gather and encode ──▶ append to a file ──▶ index and upload
//!                 (one core)  (a few blocks at once)                     (a few files at once)
//! ```
//!
//! Every stage applies backpressure to the one before it. So a rewrite holds only one block of each run, a few output
//! blocks and a few files, however long the runs are.

mod file_builder;
mod file_run;
mod merge;
mod originals;
mod sorted_block;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{File, Job};
use silt_core::object::Publisher;
use silt_core::version::{DATA_VERSION, writing_as};
use silt_core::{Epoch, Error, FileId, HashRange, JobId, ObjectName, Result, Schema};
use silt_delta::Marker;
use silt_host::{Cores, Host};
use silt_part::{BlockEncoder, EncodedBlock, FileWriter, Vector};
use silt_store::Store;
use tokio::task::JoinSet;

use self::file_builder::FileBuilder;
pub use self::file_run::{file_run, sorted_block};
use self::merge::{Merge, OutputBlock, range_of};
use self::originals::Originals;
use self::sorted_block::place_in;
pub use self::sorted_block::{SortedBlock, SortedRun};
use crate::FoldSettings;

const INPUT_BLOCKS_AT_ONCE: usize = 8;
const BLOCKS_AT_ONCE: usize = 3;
const UPLOADS_AT_ONCE: usize = 3;

/// What shapes the files of a rewrite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputShape {
    /// The job or the load that may publish them.
    pub job: JobId,
    pub schema: Arc<Schema>,
    /// No file straddles two of these.
    pub split_ranges: Vec<HashRange>,
}

impl From<&Job> for OutputShape {
    fn from(job: &Job) -> Self {
        Self { job: job.id, schema: job.schema.clone(), split_ranges: job.split_ranges.clone() }
    }
}

pub struct Rewrite {
    shape: OutputShape,
    epoch: Epoch,
    /// Sets this attempt's names apart from those of any other at the same job.
    attempt: u64,
    file_bytes: u64,
    cores: Cores,
    store: Store,
    settings: Arc<FoldSettings>,
    /// The file that each split range is filling.
    builders: Vec<Option<FileBuilder>>,
    uploads: JoinSet<Result<File>>,
    uploaded: Vec<Arc<File>>,
    originals: Option<Arc<Originals>>,
}

impl Rewrite {
    /// Its files end at about `file_bytes`.
    pub fn new(
        shape: OutputShape,
        epoch: Epoch,
        file_bytes: u64,
        host: &Host,
        store: Store,
        settings: Arc<FoldSettings>,
    ) -> Self {
        Self {
            builders: shape.split_ranges.iter().map(|_| None).collect(),
            shape,
            epoch,
            attempt: host.random.next_u64(),
            file_bytes,
            cores: host.cores.clone(),
            store,
            settings,
            uploads: JoinSet::new(),
            uploaded: Vec::new(),
            originals: None,
        }
    }

    /// It must give these files again, byte for byte, and puts only their `lost` objects.
    pub fn repeating(self, files: Vec<Arc<File>>, lost: BTreeSet<ObjectName>, version: u16) -> Self {
        Self { originals: Some(Arc::new(Originals { files, lost, version })), ..self }
    }

    /// The data version whose bytes it writes.
    fn version(&self) -> u16 {
        self.originals.as_ref().map_or(DATA_VERSION, |originals| originals.version)
    }

    /// Merges the runs into files that do not overlap each other. Another call makes other files.
    pub async fn merge(&mut self, runs: Vec<SortedRun>) -> Result<()> {
        self.builders.iter_mut().flatten().for_each(FileBuilder::end_rows);
        let cores = self.cores.clone();
        let schema = self.shape.schema.clone();
        let encoder = FileWriter::new(&schema)?.encoder().as_of(self.version());
        let merge = Merge::new(runs.len(), self.shape.split_ranges.clone(), self.settings.max_block_bytes);
        let encoded = blocks(merge, runs, cores.clone()).map_ok(move |block| {
            let (cores, schema, encoder) = (cores.clone(), schema.clone(), encoder.clone());
            async move { cores.background(move || Ok((encode(&block, &schema, &encoder)?, block))).await }
        });
        let mut encoded = pin!(encoded.try_buffered(BLOCKS_AT_ONCE));
        while let Some((encoded, block)) = encoded.try_next().await? {
            let range = block.range;
            let file_bytes = self.file_bytes;
            let file_keys = self.settings.max_file_keys;
            let originals = self.originals.clone();
            let has_room = |builder: &FileBuilder| match originals {
                Some(originals) => builder.has_room_for_rows(u64::MAX, u64::MAX) && !originals.end_at(builder),
                None => builder.has_room_for_rows(file_bytes, file_keys),
            };
            let mut builder = self.builder(range, has_room).await?;
            let append = move || -> Result<FileBuilder> {
                builder.append(encoded, &block, file_bytes)?;
                Ok(builder)
            };
            self.builders[range] = Some(self.cores.background(append).await?);
        }
        Ok(())
    }

    /// Merges the runs and some chunks. To bound memory, those are merged a bounded slice at a time. The resulting files overlap,
    /// until a compaction.
    pub async fn merge_with_blocks(
        &mut self,
        mut runs: Vec<SortedRun>,
        mut chunks: stream::BoxStream<'_, Result<SortedBlock>>,
    ) -> Result<()> {
        let mut slice_bytes = 0;
        while let Some(input) = chunks.try_next().await? {
            if slice_bytes >= self.settings.sort_buffer_bytes {
                self.merge(std::mem::take(&mut runs)).await?;
                slice_bytes = 0;
            }
            slice_bytes += input.size_bytes();
            runs.push(SortedRun::of([input]));
        }
        if runs.is_empty() { Ok(()) } else { self.merge(runs).await }
    }

    /// Markers go into the index of their split range's last file, while it has room, and then into indexes of their
    /// own.
    pub async fn add_markers(&mut self, markers: Vec<Marker>) -> Result<()> {
        let file_keys = self.settings.max_file_keys;
        for marker in markers {
            let range = range_of(&self.shape.split_ranges, &marker.key);
            let mut builder = self.builder(range, |builder| builder.keys() < file_keys).await?;
            builder.add_marker(&marker);
            self.builders[range] = Some(builder);
        }
        Ok(())
    }

    /// Returns once everything is in the store.
    pub async fn finish(mut self) -> Result<Vec<Arc<File>>> {
        for builder in std::mem::take(&mut self.builders).into_iter().flatten() {
            self.upload(builder).await?;
        }
        self.await_uploads(0).await?;
        self.uploaded.sort_by_key(|file| file.id);
        Ok(self.uploaded)
    }

    /// Takes the file that a split range is filling, if it has room. Otherwise that file is uploaded and a new one
    /// begun.
    async fn builder(&mut self, range: usize, has_room: impl FnOnce(&FileBuilder) -> bool) -> Result<FileBuilder> {
        if let Some(builder) = self.builders[range].take() {
            if has_room(&builder) {
                return Ok(builder);
            }
            self.upload(builder).await?;
        }
        FileBuilder::new(self.shape.schema.clone(), self.shape.split_ranges[range])
    }

    async fn upload(&mut self, builder: FileBuilder) -> Result<()> {
        self.await_uploads(UPLOADS_AT_ONCE - 1).await?;
        let id = FileId { job: self.shape.job, serial: (self.uploaded.len() + self.uploads.len()) as u32 };
        let name = |extension| ObjectName::new(self.epoch, Publisher::Job(id.job), self.attempt, id.serial, extension);
        let (parquet_name, index_name) = (name("parquet"), name("index"));
        let (cores, store) = (self.cores.clone(), self.store.clone());
        let (originals, version) = (self.originals.clone(), self.version());
        self.uploads.spawn(async move {
            let finish = move || writing_as(version, || builder.finish(id, parquet_name, index_name));
            let (file, objects) = cores.background(finish).await?;
            if let Some(originals) = originals {
                for (name, bytes) in originals.lost_among(&file, objects)? {
                    store.put_again(&name, bytes).await?;
                }
                return Ok(file);
            }
            let puts = objects.iter().map(|(name, bytes)| store.put(name, bytes.clone())).collect_vec();
            futures::future::try_join_all(puts).await?;
            Ok(file)
        });
        Ok(())
    }

    /// Waits until at most `leaving` uploads are still in flight.
    async fn await_uploads(&mut self, leaving: usize) -> Result<()> {
        while self.uploads.len() > leaving
            && let Some(upload) = self.uploads.join_next().await
        {
            self.uploaded.push(Arc::new(upload.map_err(Error::internal)??));
        }
        Ok(())
    }
}

/// Drives the merge: it feeds the runs that need a block, takes one step on a background thread, and repeats.
fn blocks(merge: Merge, runs: Vec<SortedRun>, cores: Cores) -> impl Stream<Item = Result<OutputBlock>> {
    let steps = stream::try_unfold((merge, runs, cores), |(mut merge, mut runs, cores)| async move {
        let starved = merge.runs_needing_input();
        if starved.is_empty() {
            return Ok::<_, Error>(None);
        }
        let loads = runs.iter_mut().enumerate().filter(|(index, _)| starved.contains(index));
        let loads = loads.map(|(index, run)| run.next_block(index)).collect_vec();
        let inputs: Vec<_> = stream::iter(loads).buffered(INPUT_BLOCKS_AT_ONCE).try_collect().await?;
        for (run, input) in inputs {
            let is_last = runs[run].count == 0;
            merge.feed(run, input, is_last);
        }
        let (blocks, merge) = cores
            .background(move || {
                let blocks = merge.step();
                (blocks, merge)
            })
            .await;
        Ok(Some((stream::iter(blocks).map(Ok), (merge, runs, cores))))
    });
    steps.try_flatten()
}

fn encode(block: &OutputBlock, schema: &Schema, encoder: &BlockEncoder) -> Result<EncodedBlock> {
    let vectors = schema.columns.iter().enumerate().map(|(index, column)| {
        let sources = block.inputs.iter().map(|input| &input.vectors[index]).collect_vec();
        if sources.iter().all(|source| source.len() > 1) {
            return Vector::interleave(column.ty.class(), &sources, &block.picks);
        }
        let picks = block.picks.iter().map(|&(input, row)| (input, place_in(sources[input as usize], row)));
        Vector::interleave(column.ty.class(), &sources, &picks.collect_vec())
    });
    encoder.encode(&vectors.collect_vec())
}
