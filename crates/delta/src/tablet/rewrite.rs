//! Folds, compactions and splits, as a tablet sees them. They commute with writes (I6).
//!
//! A job copies the rows that are live when it begins. Writes go on killing those rows where they are, and the tablet
//! notes their keys. Each is looked up in the new files' indexes ([`Copies`]), and the swap kills the copy too.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Job;
use silt_core::{Error, FileId, HashRange, JobId, KeyHash, Lsn, Result, TabletId};
use silt_part::index::IndexReader;

use super::DeltaTablet;
use super::copies::Copies;
use super::files::BaseFile;
use super::keys::Markers;
use super::tombstones::Tombstones;

/// How a job found the tablet. It is kept, and not worked out again, because a replica that was rebuilt from a later
/// cut knows nothing else of that LSN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStart {
    /// Those that it took, by serial, with their dead rows.
    pub chunks: Vec<(u64, u32)>,
    /// Of every file that had dead rows, taken or not.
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
    /// Only if this replica was told of the output in time.
    copies: Option<Copies>,
}

impl OpenJob {
    pub fn note_death(&mut self, key: Bytes) {
        self.died_bytes += (size_of::<Bytes>() + key.len()) as u64;
        self.died.push_back(key);
    }

    pub fn find_new_copies(&mut self) -> Result<()> {
        self.copies.as_mut().map_or(Ok(()), |copies| copies.find(&self.died))
    }

    pub fn size_bytes(&self) -> u64 {
        self.died_bytes
    }
}

impl DeltaTablet {
    pub fn begin_job(&mut self, job: &Job) {
        let mut inputs = JobStart { chunks: Vec::new(), file_dead: Vec::new(), markers_end: 0, live_rows: 0 };
        if job.folds_delta {
            self.seal_open_chunks();
            inputs.markers_end = self.markers.numbers().end;
            for (&serial, chunk) in self.chunks.iter().filter(|(_, chunk)| chunk.life.is_alive()) {
                inputs.chunks.push((serial, chunk.tombstones.count()));
                inputs.live_rows += u64::from(chunk.rows.now() - chunk.tombstones.count());
            }
        }
        for (&id, base) in self.files.iter().filter(|(_, base)| base.life.is_alive()) {
            let dead = base.tombstones.count();
            inputs.file_dead.extend((dead > 0).then_some((id, dead)));
            inputs.live_rows += if job.files.contains(&id) { u64::from(base.file.rows - dead) } else { 0 };
        }
        self.open_job(job, inputs);
    }

    pub(super) fn open_job(&mut self, job: &Job, inputs: JobStart) {
        inputs.chunks.iter().for_each(|&(serial, _)| self.chunk_mut(serial).job = Some(job.id));
        if let Some(&(last, _)) = inputs.chunks.last() {
            self.keys.freeze(last + 1);
        }
        job.files.iter().for_each(|&file| self.file_mut(file).job = Some(job.id));
        self.jobs.insert(job.id, OpenJob { inputs, died: imbl::Vector::new(), died_bytes: 0, copies: None });
    }

    pub fn abort_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
        let chunks = self.chunks.values_mut().map(|chunk| &mut chunk.job);
        for taken_by in chunks.chain(self.files.values_mut().map(|file| &mut file.job)) {
            *taken_by = taken_by.filter(|&other| other != job);
        }
    }

    /// The keys that a job's swap would have to look up just now. Cheap.
    pub fn deaths(&self, job: JobId) -> Option<imbl::Vector<Bytes>> {
        Some(self.jobs.get(&job)?.died.clone())
    }

    /// Takes the copies that were found of the first of those keys. From now on each write finds its own.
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
        let rows_out: u64 = output.files.iter().map(|file| u64::from(file.rows)).sum();
        if rows_out != inputs.live_rows {
            return Err(wrong(format!("{} live rows went in, and {rows_out} came out", inputs.live_rows)));
        }

        let found_ahead = copies.filter(|copies| copies.are_in(&output.files));
        let mut copies = found_ahead.unwrap_or_else(|| Copies::new(&output.files, &indexes));
        copies.find(&died)?;
        self.deferred_drops.push(Box::new(died));
        for (file, index) in output.files.iter().zip(indexes) {
            self.files.insert(file.id, BaseFile::new(file.clone(), index, lsn, Tombstones::none()));
        }
        for place in copies.into_places() {
            let (file, position) = place.ok_or_else(|| wrong("a row that went in did not come out".into()))?;
            self.file_mut(file).tombstones.push(lsn, position)?;
        }

        for &file in &job.files {
            self.file_mut(file).life.retired = Some(lsn);
        }
        inputs.chunks.iter().for_each(|&(serial, _)| drop(self.chunk_mut(serial).retire(lsn)));
        if !inputs.chunks.is_empty() {
            self.keys.drop_frozen();
        }
        for (file, bitmap) in &output.bitmaps {
            // As in the catalog: the file may have been rewritten since, or have a later bitmap.
            let Some(base) = self.files.get_mut(file).filter(|base| base.life.is_alive()) else { continue };
            if bitmap.dead > base.tombstones.count() {
                return Err(wrong(format!("the bitmap of {file} has rows that never died")));
            } else if bitmap.dead > base.published.now() {
                base.published.rise(lsn, bitmap.dead);
            }
        }
        if job.folds_delta {
            self.markers.keep_from(inputs.markers_end);
            self.unfolded_since = self.unfolded_since.map(|since| since.max(job.begun_at));
        }
        if self.usage().delta_bytes == 0 {
            self.unfolded_since = None;
        }
        Ok(())
    }

    pub fn begin_split(&mut self, split_ranges: &[HashRange]) {
        self.seal_open_chunks();
        self.split_ranges = split_ranges.iter().map(|&range| (range, None)).collect();
    }

    /// Hands each part to the child whose split range it lies in, and retires. `children` has an id for each split range.
    pub fn finish_split(&mut self, lsn: Lsn, children: &[TabletId]) -> Result<Vec<DeltaTablet>> {
        self.seal_open_chunks();
        let child = |(&id, &(range, _)): (&TabletId, &(HashRange, _))| {
            let markers = self.markers.list().iter().filter(|marker| range.contains(KeyHash::of(&marker.key)));
            DeltaTablet {
                next_serial: self.next_serial,
                unfolded_since: self.unfolded_since,
                markers: Markers::new(0, markers.cloned()),
                ..DeltaTablet::new(id, range, lsn, self.schema.clone(), self.rules)
            }
        };
        let mut children = Vec::from_iter(children.iter().zip(&self.split_ranges).map(child));
        let child_for = |hashes: HashRange| {
            let found = self.split_ranges.iter().position(|(range, _)| range.covers(hashes));
            found.ok_or_else(|| Error::internal(format!("a part straddles the split of tablet {}", self.id)))
        };
        for (&serial, chunk) in self.chunks.iter().filter(|(_, chunk)| chunk.life.is_alive()) {
            children[child_for(chunk.hashes)?].chunks.insert(serial, chunk.clone());
        }
        for (&id, base) in self.files.iter().filter(|(_, base)| base.life.is_alive()) {
            children[child_for(base.file.hashes)?].files.insert(id, base.clone());
        }
        for (hash, place) in self.keys.iter() {
            children[child_for(HashRange { first: hash, last: hash })?].keys.update(hash, None, Some(place));
        }
        self.retire(lsn);
        Ok(children)
    }
}
