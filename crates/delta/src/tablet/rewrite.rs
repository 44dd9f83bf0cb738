//! Folds, compactions and splits, as a tablet sees them. They commute with writes (I6).
//!
//! A job copies the rows that are live when it begins. Meanwhile, writes go on tombstoning the original rows, and the
//! tablet records their keys. Each such key is looked up in the new files' indexes ([`Copies`]), and the swap
//! tombstones the copy too. So no deleted row comes back, and no updated row appears twice.
//!
//! Every query of the tablet waits for a swap or a split, so they visit parts and never rows. What they leave behind is
//! [swept](super::sweep) later.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{File, FoldScope, Job};
use silt_core::{Error, FileId, HashRange, JobId, KeyHash, Lsn, Result, TabletId};
use silt_part::index::IndexReader;

use super::DeltaTablet;
use super::chunk::Chunk;
use super::copies::Copies;
use super::files::BaseFile;
use super::partition::Partition;
use super::sweep::{Lingering, SWEEPS_TO_LINGER};
use super::tombstones::Tombstones;

/// The state of the tablet when a job began. It is stored and not recomputed, because a replica that was rebuilt from a
/// later checkpoint knows nothing else about that LSN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStart {
    /// The serial of each chunk that the job took, and how many of its rows were dead.
    pub chunks: Vec<(u64, u32)>,
    /// The number of dead rows of every file that had any, whether or not the job took it.
    pub file_dead: Vec<(FileId, u32)>,
    /// It took the markers before this number.
    pub markers_end: u64,
    pub live_rows: u64,
}

pub struct OpenJob {
    pub inputs: JobStart,
    /// The keys of its input rows that have died since it began.
    pub died: imbl::Vector<Bytes>,
    died_bytes: u64,
    /// Where the output has those keys. It is present only if this replica learned of the output before the swap.
    copies: Option<Copies>,
}

impl OpenJob {
    pub fn note_death(&mut self, key: Bytes) {
        self.died_bytes += (size_of::<Bytes>() + key.len()) as u64;
        self.died.push_back(key);
    }

    pub fn find_new_copies(&mut self) -> Result<()> {
        self.copies.as_mut().map_or(Ok(()), |copies| copies.find(&self.died).map(drop))
    }

    pub fn size_bytes(&self) -> u64 {
        self.died_bytes
    }
}

impl DeltaTablet {
    /// Records the job's inputs.
    pub fn begin_job(&mut self, job: &Job) {
        let mut inputs = JobStart { chunks: Vec::new(), file_dead: Vec::new(), markers_end: 0, live_rows: 0 };
        if job.folds_delta {
            // Even a step takes every marker. One that stayed would hide a later row of its key that had gone to a file.
            inputs.markers_end = self.markers.numbers().end;
            self.markers.begin_fold();
            for serial in self.take_chunks(job.scope) {
                inputs.chunks.push((serial, self.chunks[&serial].tombstones.count()));
                inputs.live_rows += u64::from(self.chunks[&serial].live_rows());
            }
        }
        for (&id, base) in self.files.iter().filter(|(_, base)| base.life.is_alive()) {
            let dead = base.tombstones.count();
            if dead > 0 {
                inputs.file_dead.push((id, dead));
            }
            if job.files.contains(&id) {
                inputs.live_rows += u64::from(base.file.rows - dead);
            }
        }
        self.open_job(job, inputs);
    }

    /// The serials of the chunks that a fold takes. They are sealed, so later writes go to others.
    fn take_chunks(&mut self, scope: FoldScope) -> Vec<u64> {
        let count = match scope {
            FoldScope::All => usize::MAX,
            FoldScope::BeforeSplit => self.chunks_before_split().count(),
            FoldScope::Oldest { rows } => {
                let rows_through = self.live_chunks().scan(0, |sum, chunk| {
                    *sum += u64::from(chunk.rows.now());
                    Some(*sum)
                });
                rows_through.take_while(|&sum| sum < rows).count() + 1
            }
        };
        if scope == FoldScope::All || self.live_chunks().take(count).any(Chunk::is_open) {
            self.seal_open_chunks();
        }
        if scope == FoldScope::All {
            self.keys.begin_fold(self.next_serial);
        }
        self.live_chunks().take(count).map(|chunk| chunk.id.serial).collect()
    }

    /// Oldest first.
    fn live_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.values().filter(|chunk| chunk.life.is_alive())
    }

    /// The live chunks that straddle split ranges. They are older than all others.
    pub(super) fn chunks_before_split(&self) -> impl Iterator<Item = &Chunk> {
        self.live_chunks().take_while(|chunk| self.straddles_split(chunk))
    }

    pub(super) fn straddles_split(&self, chunk: &Chunk) -> bool {
        !self.split_ranges.iter().any(|(range, _)| range.covers(chunk.hashes))
    }

    pub(super) fn open_job(&mut self, job: &Job, inputs: JobStart) {
        assert!(!self.jobs.contains_key(&job.id), "job {} begins only once", job.id);
        for &(serial, _) in &inputs.chunks {
            self.chunk_mut(serial).job = Some(job.id);
        }
        for &file in &job.files {
            let taken_by = self.file_mut(file).job.replace(job.id);
            assert!(taken_by.is_none(), "{file} is the input of two open jobs");
        }
        self.jobs.insert(job.id, OpenJob { inputs, died: imbl::Vector::new(), died_bytes: 0, copies: None });
    }

    pub fn abort_job(&mut self, job: JobId) {
        self.deferred_drops.push(Box::new(self.jobs.remove(&job)));
        let chunks = self.chunks.values_mut().map(|chunk| &mut chunk.job);
        for taken_by in chunks.chain(self.files.values_mut().map(|file| &mut file.job)) {
            *taken_by = taken_by.filter(|&other| other != job);
        }
    }

    /// The keys of the job's input rows that have died so far. The list is persistent, so this copies nothing.
    pub fn deaths(&self, job: JobId) -> Option<imbl::Vector<Bytes>> {
        Some(self.jobs.get(&job)?.died.clone())
    }

    /// Accepts the copies that were found ahead of the swap. From now on, each write looks up the keys that it adds.
    pub fn expect_swap(&mut self, job: JobId, copies: Copies) {
        if let Some(job) = self.jobs.get_mut(&job) {
            job.copies = Some(copies);
        }
    }

    /// Puts the job's announced output in the place of its inputs. `indexes` are those of its files, in order.
    pub fn swap(&mut self, lsn: Lsn, job: &Job, indexes: Vec<Arc<IndexReader>>) -> Result<()> {
        let wrong = |what: String| Error::internal(format!("the swap of job {}: {what}", job.id));
        let output = job.output.as_ref().expect("output is announced before its swap");
        let OpenJob { inputs, died, copies, .. } = self.jobs.remove(&job.id).expect("only an open job is swapped");
        assert_eq!(indexes.len(), output.files.len(), "each output file has one index");
        let rows_out: u64 = output.files.iter().map(|file| u64::from(file.rows)).sum();
        if rows_out != inputs.live_rows {
            return Err(wrong(format!("{} live rows went in, and {rows_out} came out", inputs.live_rows)));
        }

        // Add the new files, and tombstone their copies of the rows that died while the job ran.
        let found_ahead = copies.filter(|copies| copies.are_in(&output.files));
        let mut copies = found_ahead.unwrap_or_else(|| Copies::new(&output.files, &indexes));
        let found_now = copies.find(&died)?;
        metrics::counter!("silt_delta_swap_lookups_total").increment(found_now as u64);
        self.deferred_drops.push(Box::new(died));
        self.files.extend(copies.into_files(lsn).map_err(|error| wrong(error.to_string()))?);

        // Retire the inputs. Older snapshots can read them until the horizon passes this LSN.
        for &file in &job.files {
            self.file_mut(file).life.retired = Some(lsn);
        }
        for (file, bitmap) in &output.bitmaps {
            // The catalog applies the same rule: the file may have been rewritten since, or have a later bitmap.
            let Some(base) = self.files.get_mut(file).filter(|base| base.life.is_alive()) else { continue };
            if bitmap.dead > base.tombstones.count() {
                return Err(wrong(format!("the bitmap of {file} has rows that never died")));
            } else if bitmap.dead > base.published.now() {
                base.published.rise(lsn, bitmap.dead);
            }
        }
        if job.folds_delta {
            self.retire_folded(lsn, &inputs);
        }
        if job.folds_delta && job.scope == FoldScope::All {
            self.unfolded_since = self.unfolded_since.map(|since| since.max(job.begun_at));
        }
        if self.usage().delta_bytes == 0 {
            self.unfolded_since = None;
        }
        Ok(())
    }

    /// Retires the chunks and markers that a fold took.
    fn retire_folded(&mut self, lsn: Lsn, inputs: &JobStart) {
        let mut live_rows = 0;
        for &(serial, _) in &inputs.chunks {
            self.chunk_mut(serial).retire(lsn);
            live_rows += self.chunks[&serial].live_rows() as usize;
        }
        let before_serial = self.live_chunks().next().map_or(self.next_serial, |chunk| chunk.id.serial);
        self.keys.end_fold(before_serial, live_rows);
        self.lingering.push_back(Lingering { swapped_at: lsn, before_serial, sweeps_left: SWEEPS_TO_LINGER });
        self.markers.end_fold(lsn, inputs.markers_end);
    }

    /// Gives a tablet the files of the load that it was born of. `indexes` and `dead` are those of the files, in order.
    pub fn add_loaded(&mut self, lsn: Lsn, files: &[Arc<File>], indexes: Vec<Arc<IndexReader>>, dead: Vec<Tombstones>) {
        assert!(self.chunks.is_empty() && self.files.is_empty(), "a load's files are its tablet's first parts");
        assert_eq!([indexes.len(), dead.len()], [files.len(); 2], "each loaded file has its index and its tombstones");
        for ((file, index), dead) in files.iter().zip(indexes).zip(dead) {
            self.files.insert(file.id, BaseFile::new(file.clone(), index, lsn, dead));
        }
    }

    pub fn begin_split(&mut self, split_ranges: &[HashRange]) {
        self.seal_open_chunks();
        self.split_ranges = split_ranges.iter().map(|&range| (range, None)).collect();
        self.keys.begin_generation(self.next_serial, Partition::new(split_ranges.iter().copied()));
    }

    /// Ends a split. Each part goes to the child whose range holds it, and this tablet retires. No row is copied.
    pub fn finish_split(&mut self, lsn: Lsn, children: &[TabletId]) -> Result<Vec<DeltaTablet>> {
        assert_eq!(children.len(), self.split_ranges.len(), "a split has one child for each of its ranges");
        self.seal_open_chunks();
        let child = |(&id, &(range, _)): (&TabletId, &(HashRange, _))| DeltaTablet {
            next_serial: self.next_serial,
            unfolded_since: self.unfolded_since,
            ..DeltaTablet::new(id, range, lsn, self.schema.clone(), self.rules)
        };
        let mut children = Vec::from_iter(children.iter().zip(&self.split_ranges).map(child));
        let child_for = |hashes: HashRange| {
            let found = self.split_ranges.iter().position(|(range, _)| range.covers(hashes));
            found.ok_or_else(|| Error::internal(format!("a part straddles the split of tablet {}", self.id)))
        };
        for (&serial, chunk) in self.chunks.iter_mut().filter(|(_, chunk)| chunk.life.is_alive()) {
            let keys = std::mem::take(&mut chunk.keys);
            let mut inherited = chunk.clone();
            inherited.keys = keys;
            chunk.is_inherited = true;
            children[child_for(chunk.hashes)?].chunks.insert(serial, inherited);
        }
        for (&id, base) in self.files.iter().filter(|(_, base)| base.life.is_alive()) {
            children[child_for(base.file.hashes)?].files.insert(id, base.clone());
        }
        for marker in self.markers.list() {
            children[self.keys.partition().range_of(KeyHash::of(&marker.key))].markers.push(lsn, marker.clone());
        }
        for (range, child) in children.iter_mut().enumerate() {
            child.keys = self.keys.take_child(range, child.live_chunks().map(|chunk| chunk.live_rows() as usize).sum());
        }
        self.retire(lsn);
        Ok(children)
    }
}
