//! A tablet's files, as apply sees them: an index to probe, and tombstones. It never reads their rows.

use std::sync::Arc;

use silt_core::catalog::File;
use silt_core::{FileId, JobId, KeyHash, Lsn, Position, Result};
use silt_part::index::{Entry, IndexReader, head};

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
    /// The heads of its first and last keys.
    heads: (u64, u64),
}

impl BaseFile {
    /// `tombstones` are the published ones.
    pub fn new(file: Arc<File>, index: Arc<IndexReader>, born: Lsn, tombstones: Tombstones) -> Self {
        let published = Growth::new(tombstones.count());
        let heads = (head(&file.index.first_key), head(&file.index.last_key));
        Self { file, index, life: Lifetime::from(born), tombstones, published, job: None, heads }
    }

    #[inline]
    fn spans(&self, probe: &Probe<'_>) -> bool {
        let ((first, last), index) = (self.heads, &self.file.index);
        if probe.head == first || probe.head == last {
            return (&index.first_key[..]..=&index.last_key[..]).contains(&probe.key);
        }
        (first < probe.head) & (probe.head < last) & self.file.hashes.contains(probe.hash)
    }
}

/// One key of a batch, and what the files have said of it so far.
pub struct Probe<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
    pub head: u64,
    pub live: Option<(FileId, Position)>,
    /// The live row's version, or else the highest of any dead row or marker.
    pub version: Option<i64>,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8], hash: KeyHash) -> Self {
        Self { key, hash, head: head(key), live: None, version: None }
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
    let (mut sought, mut likely) = (Vec::from_iter(0..probes.len()), Vec::with_capacity(probes.len()));
    for base in files.rev().filter(|base| base.life.contains(at)) {
        if sought.is_empty() {
            break;
        }
        likely.clone_from(&sought);
        sift(&mut likely, |index| base.spans(&probes[index]));
        if likely.is_empty() {
            continue;
        }
        let (file, mut cursor, is_dead) = (&base.file, base.index.cursor(), base.tombstones.dead_at(at));
        let blocks = likely.iter().map(|&index| cursor.filter_block(probes[index].key, probes[index].hash));
        let mut blocks = Vec::from_iter(blocks).into_iter();
        sift(&mut likely, |index| blocks.next().is_none_or(|block| block.may_contain(probes[index].hash)));
        for &index in &likely {
            let probe = &mut probes[index];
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
        if !likely.is_empty() {
            sift(&mut sought, |index| probes[index].live.is_none());
        }
    }
    Ok(())
}

/// As [`Vec::retain`], but with no branch on the test, which would be a guess, and would stall the next key's loads.
#[inline]
fn sift(indexes: &mut Vec<usize>, mut keep: impl FnMut(usize) -> bool) {
    let mut kept = 0;
    for at in 0..indexes.len() {
        let index = indexes[at];
        indexes[kept] = index;
        kept += usize::from(keep(index));
    }
    indexes.truncate(kept);
}
