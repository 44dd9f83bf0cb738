//! What is in the bucket, and under which names.
//!
//! ```text
//! cluster                                    the epoch and first voters, put once
//! restores/{n}.origin                        the epoch and first checkpoint of the nth restored cluster, put once
//! restores/{n}.cluster                       that cluster's `cluster`
//! revoked/{pledge}                           says that a log node no longer holds to that pledge
//! line/{epoch}/{number}-{renewal}            the latest marks of the log that owns the bucket
//! {epoch}/jobs/{job}/{attempt}-{n}.parquet       a base file
//! {epoch}/jobs/{job}/{attempt}-{n}.index         its key index
//! {epoch}/jobs/{job}/{attempt}-{n}.bitmaps       delete bitmaps of other files
//! {epoch}/jobs/{job}/{attempt}-{n}.bitmaps-{offset}.repair   one of those, written again because it was damaged
//! {epoch}/jobs/{job}/{attempt}-{n}.shuffle       rows that a load passes from one node to another
//! {epoch}/checkpoints/{lsn}/{attempt}-{n}.pack   new rows and tombstones of many tablets
//! {epoch}/checkpoints/{lsn}/{attempt}-{n}.manifest
//! {epoch}/checkpoints/{lsn}/{attempt}-{n}.manifest.state   its catalog again, for the log of a restored cluster
//! {epoch}/rollups/{hash}/{lsn}/{attempt}-{n}.cells   part of a rollup at a checkpoint; the last part's n is `last`
//! ```
//!
//! `job` is two digits of a hash of the job's number, a hyphen, and the number. S3 divides its rate among ranges of names, and the
//! newest files would otherwise share one range. Before data version 18 it was the number alone.
//!
//! `attempt` is a random number that each attempt draws, so no name is written twice. Every name says which job or
//! checkpoint may publish the object. Once that job or checkpoint is closed, an object that nothing refers to is garbage,
//! even if its upload finished later. A [repair](Extent::repair) is the exception: any job may write it, always with the same
//! contents, and it is garbage once the object that it repairs is.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Epoch, JobId, Lsn};

/// An object's path below the store's prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName(Arc<str>);

/// The job or checkpoint that may publish an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Publisher {
    Job(JobId),
    Checkpoint { lsn: Lsn },
}

impl ObjectName {
    pub fn cluster() -> Self {
        Self::from("cluster")
    }

    /// Only a backup has it.
    pub fn backup() -> Self {
        Self::from("silt-backup")
    }

    /// The record of the cluster that has so many ancestors.
    pub fn cluster_after(restores: u32) -> Self {
        if restores == 0 { Self::cluster() } else { Self(format!("restores/{restores:08}.cluster").into()) }
    }

    /// What that cluster starts from.
    pub fn origin(restores: u32) -> Self {
        Self(format!("restores/{restores:08}.origin").into())
    }

    /// It says that a log node no longer holds to this pledge, and is never deleted.
    pub fn revocation(pledge: u64) -> Self {
        Self(format!("revoked/{pledge:016x}").into())
    }

    /// The folder of the marks of this epoch's log.
    pub fn line_prefix(epoch: Epoch) -> Self {
        Self(format!("line/{}", Self::epoch_prefix(epoch)).into())
    }

    /// The names sort as their places do.
    pub fn in_line(epoch: Epoch, (number, renewal): (u64, u64)) -> Self {
        Self(format!("{}/{number:016}-{renewal:012}", Self::line_prefix(epoch)).into())
    }

    /// The last name that sorts before this place of the line, unless that is the first place.
    pub fn before_in_line(epoch: Epoch, (number, renewal): (u64, u64)) -> Option<Self> {
        const LAST_RENEWAL: u64 = 10u64.pow(12) - 1;
        let place = if renewal > 0 { (number, renewal - 1) } else { (number.checked_sub(1)?, LAST_RENEWAL) };
        Some(Self::in_line(epoch, place))
    }

    /// The number and the renewal in a name from [`Self::in_line`].
    pub fn place_in_line(&self) -> Option<(u64, u64)> {
        let (number, renewal) = self.0.rsplit('/').next()?.split_once('-')?;
        number.parse().ok().zip(renewal.parse().ok())
    }

    /// The folder of everything that this epoch's jobs and checkpoints write.
    pub fn epoch_prefix(epoch: Epoch) -> Self {
        Self(format!("{:016x}", epoch.0).into())
    }

    /// The folder of this epoch's packs and manifests.
    pub fn checkpoints_prefix(epoch: Epoch) -> Self {
        Self(format!("{}/checkpoints", Self::epoch_prefix(epoch)).into())
    }

    /// The folder of the checkpoint at this LSN. It sorts just before the objects in it.
    pub fn checkpoint_prefix(epoch: Epoch, lsn: Lsn) -> Self {
        Self(format!("{}/{:016}", Self::checkpoints_prefix(epoch), lsn.0).into())
    }

    /// The folder of one job's or one load's objects.
    pub fn job_prefix(epoch: Epoch, job: JobId) -> Self {
        let hash = job.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        Self(format!("{}/jobs/{hash:02x}-{:016}", Self::epoch_prefix(epoch), job.0).into())
    }

    pub fn new(epoch: Epoch, publisher: Publisher, attempt: u64, serial: u32, extension: &str) -> Self {
        let folder = match publisher {
            Publisher::Job(job) => Self::job_prefix(epoch, job),
            Publisher::Checkpoint { lsn } => Self::checkpoint_prefix(epoch, lsn),
        };
        Self(format!("{folder}/{attempt:016x}-{serial}.{extension}").into())
    }

    /// The folder of the rollup whose meaning has this hash.
    pub fn rollup_prefix(epoch: Epoch, meaning: u128) -> Self {
        Self(format!("{}/rollups/{meaning:032x}", Self::epoch_prefix(epoch)).into())
    }

    /// In such a folder, one of the objects that have a shard's cells at a checkpoint. The last has no serial.
    pub fn in_rollup(&self, checkpoint: Lsn, shard: u16, attempt: u64, serial: Option<usize>) -> Self {
        let shard = if shard == 0 { String::new() } else { format!("{shard}_") };
        let serial = serial.map_or("last".to_owned(), |serial| serial.to_string());
        Self(format!("{self}/{:016}/{shard}{attempt:016x}-{serial}.cells", checkpoint.0).into())
    }

    /// The checkpoint in a name from [`Self::in_rollup`].
    pub fn rollup_lsn(&self) -> Option<Lsn> {
        let mut steps = self.0.split('/');
        steps.nth(1).filter(|&folder| folder == "rollups")?;
        steps.nth(1)?.parse().ok().map(Lsn)
    }

    /// The shard in such a name. Zero is the whole rollup.
    pub fn rollup_shard(&self) -> u16 {
        let file = self.0.rsplit('/').next();
        file.and_then(|file| file.split_once('_')?.0.parse().ok()).unwrap_or(0)
    }

    pub fn ends_rollup(&self) -> bool {
        self.0.ends_with("-last.cells")
    }

    /// The epoch of the job or checkpoint that wrote it.
    pub fn epoch(&self) -> Option<Epoch> {
        u64::from_str_radix(self.0.split_once('/')?.0, 16).ok().map(Epoch)
    }

    pub fn publisher(&self) -> Option<Publisher> {
        let mut steps = self.0.split('/').skip(1);
        match (steps.next()?, steps.next()?) {
            ("jobs", job) => {
                let is_hash = |text: &str| text.len() == 2 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
                let number = job.split_once('-').filter(|(hash, _)| is_hash(hash)).map_or(job, |(_, number)| number);
                Some(Publisher::Job(JobId(number.parse().ok()?)))
            }
            ("checkpoints", lsn) => Some(Publisher::Checkpoint { lsn: Lsn(lsn.parse().ok()?) }),
            _ => None,
        }
    }

    /// Where a restore leaves the state of this manifest, in a form that the log can read.
    pub fn first_state(&self) -> Self {
        Self(format!("{self}.state").into())
    }

    /// The object that this one lives and dies with, if it is a [repair](Extent::repair) or a [first state](Self::first_state).
    pub fn principal(&self) -> Option<Self> {
        let repaired = || Some(self.0.strip_suffix(".repair")?.rsplit_once('-')?.0);
        self.0.strip_suffix(".state").or_else(repaired).map(Self::from)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for ObjectName {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Some bytes of an object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectName,
    pub bytes: Range<u64>,
}

impl Extent {
    pub fn size_bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Where a job that has found these bytes damaged writes them again. Their own object may have others that are sound.
    pub fn repair(&self) -> ObjectName {
        ObjectName(format!("{}-{}.repair", self.object, self.bytes.start).into())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn successive_jobs_are_spread_over_the_names_and_each_name_gives_its_job() {
        let jobs = Vec::from_iter((5000..5032).map(|job| Publisher::Job(JobId(job))));
        let names = Vec::from_iter(jobs.iter().map(|&job| ObjectName::new(Epoch(1), job, 7, 0, "parquet")));
        assert!(names.iter().map(ObjectName::publisher).eq(jobs.into_iter().map(Some)));
        let first_digit = |name: &ObjectName| name.as_str().split_once("/jobs/").unwrap().1.chars().next();
        assert_eq!(BTreeSet::from_iter(names.iter().map(first_digit)).len(), 16);
    }
}
