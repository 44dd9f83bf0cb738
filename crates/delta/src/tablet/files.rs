//! A tablet's files, as apply sees them: an index to probe, and tombstones. It never reads their rows.

use std::sync::Arc;

use silt_core::catalog::File;
use silt_core::{FileId, JobId, KeyHash, Lsn, Position, Result};
use silt_part::index::{Entry, IndexReader};

use super::growth::{Growth, Lifetime};
use super::tombstones::Tombstones;

/// Past everything that has been applied.
pub const NOW: Lsn = Lsn(u64::MAX);

#[derive(Clone)]
pub struct BaseFile {
    pub file: Arc<File>,
    pub index: Arc<IndexReader>,
    pub life: Lifetime,
    pub tombstones: Tombstones,
    /// How many of its tombstones a bitmap in the store covers.
    pub published: Growth,
    /// The open job that has taken it.
    pub job: Option<JobId>,
}

impl BaseFile {
    /// `tombstones` are the published ones.
    pub fn new(file: Arc<File>, index: Arc<IndexReader>, born: Lsn, tombstones: Tombstones) -> Self {
        let published = Growth::new(tombstones.count());
        Self { file, index, life: Lifetime::from(born), tombstones, published, job: None }
    }
}

/// One key of a batch, and what the files have said of it so far.
pub struct Probe<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
    pub live: Option<(FileId, Position)>,
    /// The live row's version, or else the highest of any dead row or marker.
    pub version: Option<i64>,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8], hash: KeyHash) -> Self {
        Self { key, hash, live: None, version: None }
    }
}

/// Looks for the row of each key that is live at `at`, a file at a time.
///
/// The newest file goes first, as the likeliest. But a compaction puts old rows in a new file, so a dead row does not
/// end the search; only a live one does.
pub fn probe<'a>(
    files: impl DoubleEndedIterator<Item = &'a BaseFile>,
    at: Lsn,
    probes: &mut [Probe<'_>],
) -> Result<()> {
    let mut sought = Vec::from_iter(probes);
    for base in files.rev().filter(|base| base.life.contains(at)) {
        if sought.is_empty() {
            break;
        }
        let (file, mut cursor, is_dead) = (&base.file, base.index.cursor(), base.tombstones.dead_at(at));
        for probe in &mut sought {
            let in_range = probe.key <= &file.index.last_key[..] && probe.key >= &file.index.first_key[..];
            if !in_range || !file.hashes.contains(probe.hash) {
                continue;
            }
            match cursor.get(probe.key, probe.hash).map_err(|error| error.context(&file.index.object))? {
                Some(Entry::Row { position, version }) if !is_dead(position) => {
                    (probe.live, probe.version) = (Some((file.id, position)), Some(version));
                }
                Some(Entry::Row { version, .. } | Entry::Marker { version, .. }) => {
                    probe.version = probe.version.max(Some(version));
                }
                None => {}
            }
        }
        sought.retain(|probe| probe.live.is_none());
    }
    Ok(())
}
