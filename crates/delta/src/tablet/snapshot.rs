//! A tablet as it was at one LSN.
//!
//! Past the horizon, or after the tablet's end, its parts would seem merely to be absent: no rows, and no deleted keys. So a reader gets at
//! them only through a [`TabletSnapshot`], and where there can be none it gets [`Forgotten`], which no one can take for an answer (I7).

use std::ops::Range;

use silt_core::{Error, FileId, Lsn, Result, TabletId};
use silt_part::index::Key;

use super::DeltaTablet;
use super::chunk::Chunk;
use super::files::BaseFile;
use super::probe::Probe;

/// Why this replica does not know a tablet at some LSN. Another may, or a rehydrated copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forgotten {
    BeforeHorizon { at: Lsn, horizon: Lsn },
    AfterEnd { at: Lsn, tablet: TabletId },
}

impl From<Forgotten> for Error {
    fn from(forgotten: Forgotten) -> Self {
        Self::retry(match forgotten {
            Forgotten::BeforeHorizon { at, horizon } => format!("the snapshot is too old: {at} is before {horizon}"),
            Forgotten::AfterEnd { at, tablet } => format!("tablet {tablet} is no longer here at {at}"),
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct TabletSnapshot<'a> {
    tablet: &'a DeltaTablet,
    at: Lsn,
}

impl DeltaTablet {
    pub(super) fn snapshot(&self, at: Lsn) -> Result<TabletSnapshot<'_>, Forgotten> {
        if at < self.life.born {
            Err(Forgotten::BeforeHorizon { at, horizon: self.life.born })
        } else if self.life.ended_by(at) {
            Err(Forgotten::AfterEnd { at, tablet: self.id })
        } else {
            Ok(TabletSnapshot { tablet: self, at })
        }
    }

    /// As it is now, at an LSN that it is applying.
    pub(super) fn present(&self, lsn: Lsn) -> TabletSnapshot<'_> {
        TabletSnapshot { tablet: self, at: lsn }
    }
}

impl<'a> TabletSnapshot<'a> {
    pub fn lsn(self) -> Lsn {
        self.at
    }

    /// Oldest first.
    pub fn chunks(self) -> impl Iterator<Item = &'a Chunk> {
        self.tablet.chunks.values().filter(move |chunk| chunk.life.contains(self.at))
    }

    pub fn files(self) -> impl Iterator<Item = (FileId, &'a BaseFile)> {
        self.tablet.files.iter().filter(move |(_, base)| base.life.contains(self.at)).map(|(&id, base)| (id, base))
    }

    /// How many tombstones each file has that has any besides the published ones.
    pub fn file_dead(self) -> Vec<(FileId, u32)> {
        let dead = self.files().map(|(id, base)| (id, base.tombstones.count_at(self.at), base.published.at(self.at)));
        dead.filter(|(_, dead, published)| dead > published).map(|(id, dead, _)| (id, dead)).collect()
    }

    pub fn marker_numbers(self) -> Range<u64> {
        self.tablet.markers.numbers_at(self.at)
    }

    pub fn marker_version(self, key: &[u8]) -> Option<i64> {
        self.tablet.markers.version_at(self.at, key)
    }

    pub fn probe(self, keys: &[Key<'_>]) -> Result<Vec<Probe>> {
        self.tablet.probe(self.at, keys)
    }
}
