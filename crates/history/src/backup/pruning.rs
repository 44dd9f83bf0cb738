//! Dropping old snapshots, while other backups may be running.
//!
//! A command may be paused for any time between choosing an object and deleting it. So it may choose only what no later entry can name:
//!
//! - Its own entry, which is put first, has a [`Frontier`]. It deletes only objects behind that, and none of that entry's.
//! - Each entry is built on the one before. It names an object behind that one's frontier only if that one does.
//!
//! An old file may return to the cluster, as by `UNDROP`. It is then copied again, under a name that has the new entry's number.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use silt_core::object::Publisher;
use silt_core::{Epoch, ErrorKind, JobId, Lsn, ObjectName, Result};

use super::{Backup, NewSnapshot, entry_name, number_of_copy};

/// For each epoch, the first job and the first checkpoint whose objects have never been open to deletion.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Frontier(BTreeMap<Epoch, (JobId, Lsn)>);

impl Frontier {
    pub fn has_passed(&self, name: &ObjectName) -> bool {
        match (name.epoch().and_then(|epoch| self.0.get(&epoch)), name.publisher()) {
            (Some(&(first, _)), Some(Publisher::Job(job))) => job < first,
            (Some(&(_, first)), Some(Publisher::Checkpoint { lsn })) => lsn < first,
            _ => false,
        }
    }

    pub fn advance(&mut self, epoch: Epoch, job: JobId, lsn: Lsn) {
        let first = self.0.entry(epoch).or_insert((job, lsn));
        *first = (first.0.max(job), first.1.max(lsn));
    }

    pub fn pass(&mut self, name: &ObjectName) {
        match name.epoch().zip(name.publisher()) {
            Some((epoch, Publisher::Job(job))) => self.advance(epoch, job.next(), Lsn::ZERO),
            Some((epoch, Publisher::Checkpoint { lsn })) => self.advance(epoch, JobId(0), lsn.next()),
            None => {}
        }
    }
}

#[derive(Default)]
pub struct Pruned {
    pub dropped: usize,
    /// How many more would have gone, had they not been another cluster's.
    pub spared: usize,
    /// How many more would have gone, had they not been the last before a restart, which may be the start of an image.
    pub unlinked: usize,
}

impl Backup {
    /// Drops the snapshots before one that has been committed, except as many as it was to keep, and deletes the objects that the rest
    /// do not need.
    pub async fn prune(&self, NewSnapshot { number, entry, keep, .. }: &NewSnapshot) -> Result<Option<Pruned>> {
        let Some(keep) = keep else { return Ok(None) };
        let (present, mut earlier) = (self.sizes().await?, self.numbers().await?);
        earlier.retain(|it| it < number);
        let (mut needed, mut old) = (BTreeSet::from_iter(entry.stored_names()), Vec::new());
        let mut pruned = Pruned::default();
        for (age, &number) in (1..).zip(earlier.iter().rev()) {
            let is_old = age >= keep.get();
            match self.entry_if_present(number).await {
                Ok(None) => {}
                Ok(Some(it)) => {
                    if is_old && !entry.owns(number, &it) {
                        pruned.spared += 1;
                    } else if is_old && entry.ownership.continuity.spares(number) {
                        pruned.unlinked += 1;
                    } else if is_old {
                        old.push(entry_name(number));
                        continue;
                    }
                    needed.extend(it.stored_names());
                }
                Err(damage) if is_old && damage.kind == ErrorKind::Corrupt => old.push(entry_name(number)),
                Err(error) => return Err(error),
            }
        }
        self.store.delete(&old).await?;
        let is_behind =
            |name: &ObjectName| number_of_copy(name).map_or(entry.frontier.has_passed(name), |it| it <= *number);
        let garbage = present.into_keys().filter(|name| is_behind(name) && !needed.contains(name));
        self.store.delete(&Vec::from_iter(garbage)).await?;
        Ok(Some(Pruned { dropped: old.len(), ..pruned }))
    }
}
